//! How a device behaves.

use lanternpost_crypto::OperatorKey;
use lanternpost_wire::{VERSION, Version};

use crate::JournalPool;

/// A device's settings. The defaults suit a person's device.
#[derive(Clone, Debug, Default)]
pub struct Config {
    // A bound lets one process hold tens of thousands of devices; the saving was not measured by
    // itself. It is off because a person expects their whole history. Set it in a load generator.
    // See journal/decisions/copies-of-a-home.md for what is still kept.
    /// The most message bodies kept for each conversation. `None` keeps all.
    ///
    /// The ids of all messages are kept in any case, so that none is reported twice.
    pub keep_messages: Option<usize>,
    // It lets a checker see all that a new device loads, which has no figure. It is off because a
    // bot would answer old messages again. Turn it on to check or to copy a history. See
    // journal/decisions/end-of-history.md for what counts as history.
    /// Whether messages that load as history are reported as events too.
    pub report_history: bool,
    // It keeps the wake-ups that a visit would cancel, which has no figure. It is off because most
    // programs handle each message that comes. Turn it on in one that does not. See
    // journal/bugs/model-review-wake-ups.md.
    /// Whether new messages are shown to no one, so that the cluster is still to wake the device.
    pub background: bool,
    /// How the device learns that its node has fallen silent.
    pub failover: Failover,
    /// What the closing of an account must be signed with. A [`Client`](crate::Client) takes it from
    /// the cluster's certificate.
    pub operator_key: OperatorKey,
    // The shares then survive a crash before they are shown, which has no figure. It is off because
    // they would stay on the device of a caller that never says that they were shown. Turn it on if
    // yours does, as the app does. See journal/bugs/bug-10-shares-lost-before-shown.md.
    /// Keeps new recovery shares until [`Client::shares_shown`](crate::Client::shares_shown), not
    /// just until their reply has left. For callers that may die before they have shown them.
    pub hold_shares: bool,
    // A warning then survives a crash after its event, which has no figure. It is off because a caller
    // that never says what it has shown would get each warning at every start. Turn it on if yours
    // shows them after its handler has returned, as the app does. See
    // journal/bugs/bug-0.4-killed-sync-loses-a-warning.md.
    /// Repeats a warning at each start until [`Command::WarningsShown`](crate::Command) names it, not
    /// just until its event has been handled.
    pub hold_warnings: bool,
    // A true block then has no gap when its device is removed, which has no figure. It is off because
    // a thief's block would last. Turn it on if you tell the cluster every stance again after a
    // removal, as the app does. See journal/bugs/bug-52-thiefs-block-outlasts-recovery.md.
    /// Leaves it to the caller to end the blocks that a removed device has set.
    pub keeps_stances: bool,
    // It saves each device checking and holding the same journals; the saving was not measured by
    // itself. It is off because most processes have one device. Set it in a load generator. No
    // journal entry weighs it; journal/measurements/measuring.md describes the generator.
    /// Shares contacts' journals with the process's other devices.
    pub journal_pool: Option<JournalPool>,
    // A reloaded page then sends while another chat's shard is down. It is off because a caller who
    // is wrong about `ended` can have messages shown out of order. Set it if your process gets no time
    // to stop. See journal/bugs/bug-0.4-reload-stops-sends.md.
    /// Lets a witness of the last process's end stand in for [`Device::stop`](crate::Device::stop).
    pub lineage: Option<Lineage>,
    // A home then sends after a crash while another chat's shard is down. It is off because it needs a
    // witness of each rest, and the runtime sets it where it has one. See journal/bugs/bug-0.4-crash-stops-sends.md.
    /// Gives each rest between sends its own id in `lineage`: see [`Device::at_rest`](crate::Device::at_rest).
    pub counts_rests: bool,
    // It lets a test mix devices of several versions, which has no figure. It is off because a
    // program has one version. Set it only in tests. See journal/decisions/envelope.md.
    /// The newest version of the protocol that the device speaks, if not this program's.
    pub version: Option<Version>,
    // It shows that the cluster itself shuts a removed device out, which has no figure. It is off
    // because an honest device stops once removed. Turn it on only in tests. See
    // journal/decisions/simulator.md.
    /// Plays a thief: once removed, the device keeps listening and really attempts its sends.
    #[cfg(feature = "testing")]
    pub ignore_removal: bool,
}

/// Random ids of the processes that run a home.
#[derive(Clone, Copy, Debug)]
pub struct Lineage {
    /// This one.
    pub this: u64,
    /// One that was just seen to end, on this very home and not on a copy.
    pub ended: Option<u64>,
}

impl Config {
    /// The newest version of the protocol that the device speaks.
    pub fn version(&self) -> Version {
        self.version.unwrap_or(VERSION)
    }

    pub(crate) fn plays_thief(&self) -> bool {
        #[cfg(feature = "testing")]
        return self.ignore_removal;
        #[cfg(not(feature = "testing"))]
        false
    }
}

/// How a device learns that its node has fallen silent. A node that closes the connection is
/// replaced at once in any case.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Failover {
    /// A second node, to which the device holds an idle connection, tells it.
    #[default]
    Standby,
    // It saves the nodes a second connection for each device, which was not measured by itself. It
    // is off because a standby got past a frozen node in at most 460 ms. Choose it for idle devices
    // in great numbers. See journal/decisions/moving-off-a-silent-node.md.
    /// For devices that no one is looking at: about 2 s if a call is open, and up to 17 s if not.
    Background,
}
