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
    /// The store lets an add leave several heads.
    S2,
    /// The store admits sends without checking for barred devices and stale keys.
    S4,
    /// Devices show an out device's entries without waiting for its cut.
    D2,
    /// Devices forget the changes of members that a restore lost.
    D7,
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
