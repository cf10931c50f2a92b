//! Switches that break one protocol rule on the current thread, to show that tests notice.
//!
//! Without the `sabotage` feature nothing can be switched, and [`broken`] is a constant.

/// A rule that can be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A removal counts only if it is on the best-ranked branch.
    J3,
    /// A grant stays in force whatever becomes of its signers.
    J4,
    /// Facts carry no links.
    K1,
    /// The store lets an add leave several heads, and no device merges them.
    S2,
    /// The store admits sends without checking for barred devices and stale keys.
    S4,
    /// Nodes let groups be written as version 0.3.0 wrote them, with no facts.
    S5,
    /// The store lets one device remove any number of others.
    S7,
    /// The store takes no account of a restore when it judges facts.
    S8,
    /// Devices show an out device's entries without waiting for its cut.
    D2,
    /// Devices forget the changes of members that a restore lost.
    D7,
    /// Devices say that they are current while they hold a message back.
    D8,
    /// A home that may be a copy sends without finding its earlier messages.
    D9,
    /// Devices take a log that has forked for the one that they read.
    D10,
    /// A gateway that changes its source takes the summary as whole, whatever it has missed.
    D11,
    /// A standby keeps its role, whatever becomes of its key.
    T1,
    /// A shard applies a change before its ledger has it.
    L1,
    /// A restore without a ledger takes accounts and names from no later moment than messages.
    L13,
    /// History leaves the disks as soon as the bucket has it.
    H1,
}

#[cfg(feature = "sabotage")]
thread_local! {
    static BROKEN: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) };
}

/// Breaks `rule` on this thread, and mends any other.
#[cfg(feature = "sabotage")]
pub fn set(rule: Option<Rule>) {
    BROKEN.set(rule);
}

/// Whether `rule` is broken on this thread.
#[cfg(feature = "sabotage")]
pub fn broken(rule: Rule) -> bool {
    BROKEN.get() == Some(rule)
}

/// Whether a rule is broken: never, in this build.
#[cfg(not(feature = "sabotage"))]
pub const fn broken(_: Rule) -> bool {
    false
}
