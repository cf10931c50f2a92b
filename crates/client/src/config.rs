//! How a device behaves.

use crate::JournalPool;

/// A device's settings. The defaults suit a person's device.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// The most message bodies kept for each conversation. `None` keeps all.
    ///
    /// The ids of all messages are kept in any case, so that none is reported twice.
    pub keep_messages: Option<usize>,
    /// Whether messages that load as history are reported as events too.
    pub report_history: bool,
    /// How the device learns that its node has fallen silent.
    pub failover: Failover,
    /// Keeps new recovery shares until [`Client::shares_shown`](crate::Client::shares_shown), not
    /// just until their reply has left. For callers that may die before they have shown them.
    pub hold_shares: bool,
    /// Shares contacts' journals with the process's other devices.
    pub journal_pool: Option<JournalPool>,
    /// Plays a thief: once removed, the device keeps listening and really attempts its sends.
    #[cfg(feature = "testing")]
    pub ignore_removal: bool,
}

impl Config {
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
    /// For devices that no one is looking at: about 2 s if a call is open, and up to 17 s if not.
    Background,
}
