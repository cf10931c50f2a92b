//! How far a device is in step with its cluster.

use lanternpost_identity::DeviceId;
use serde::{Deserialize, Serialize};

/// Whether a device is current, and if it is not, why. The device decides this, and reports each
/// change as [`Event::State`](crate::Event::State).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncState {
    /// It is not signed in at a node. It reconnects by itself.
    #[default]
    Offline,
    /// It is signed in, and has yet to read all that it has missed.
    CatchingUp,
    /// The cluster keeps messages from it, and trying harder would not help.
    Blocked(Blocker),
    /// It had caught up on this connection, but has lagged for a second, as when a shard is out of reach.
    Behind,
    /// It had caught up, and has lost its node. Another pushes messages, and has given it a time to sign in.
    Resting,
    /// It has shown every saved message, but for those that it has reported as held.
    Holding,
    /// It has shown every saved message.
    Current,
}

/// Why the cluster keeps messages from a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Blocker {
    /// The operator has suspended the account.
    Suspended,
    /// A restore may have lost the removal of one of the account's devices.
    Quarantine,
    /// This device's removal is pending.
    Barred {
        /// The device that asked for it.
        by: DeviceId,
    },
    /// The operator has closed the account, or a restore has lost it and the cluster does not take it back.
    Closed,
    /// This device is out of its account.
    Removed,
}

impl SyncState {
    /// Whether the device is signed in as a member.
    pub fn is_connected(self) -> bool {
        match self {
            Self::Offline => false,
            Self::Blocked(blocker) => matches!(blocker, Blocker::Suspended | Blocker::Quarantine),
            Self::CatchingUp | Self::Behind | Self::Resting | Self::Holding | Self::Current => true,
        }
    }

    /// Whether it has caught up since it connected or was last blocked, although it may lag now.
    pub fn has_synced(self) -> bool {
        matches!(self, Self::Behind | Self::Resting) || self.is_caught_up()
    }

    /// Whether it is current, but for what it has reported as held.
    pub fn is_caught_up(self) -> bool {
        matches!(self, Self::Holding | Self::Current)
    }

    /// Whether it has shown every saved message.
    pub fn is_current(self) -> bool {
        self == Self::Current
    }

    /// Why it is blocked, if it is.
    pub fn blocker(self) -> Option<Blocker> {
        if let Self::Blocked(blocker) = self { Some(blocker) } else { None }
    }
}
