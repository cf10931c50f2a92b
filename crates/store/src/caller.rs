//! Who gave a command, and when.

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A signed-in member device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Caller {
    /// Its account.
    #[n(0)]
    pub account: AccountId,
    /// The device.
    #[n(1)]
    pub device: DeviceId,
}

/// The gateway's reading of the cluster's running time. A shard has no clock of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Times {
    /// The present.
    #[n(0)]
    pub now_ms: u64,
    /// Where the count began at the last restore from a backup, or 0. No two restores share one.
    #[n(1)]
    pub restored_ms: u64,
}

impl Times {
    /// How long something has waited that began at `then_ms`. A restore starts every wait again.
    pub(crate) fn waited_ms(self, then_ms: u64) -> u64 {
        self.now_ms.saturating_sub(then_ms.max(self.restored_ms))
    }
}

/// What one device's word is worth in a resignation (G9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Say {
    /// It joined in the last three days, so a thief may have linked it.
    #[n(0)]
    Newcomer,
    /// It has been in for longer, or is the account's first.
    #[n(1)]
    Settled,
    /// The recovery shares have just been used on it.
    #[n(2)]
    Final,
}

/// What the gateway has found out about the device that resigns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Resigner {
    /// As its account's shard has answered.
    #[n(0)]
    pub say: Say,
    /// The cluster's running time.
    #[n(1)]
    pub times: Times,
}

/// Where facts come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Origin {
    /// Nothing shows that the cluster has held them before.
    #[n(0)]
    New,
    /// The gateway has checked a receipt for each.
    #[n(1)]
    Lost,
    /// As `Lost`, and they come from this device of the account.
    #[n(2)]
    Vouched(#[n(0)] DeviceId),
    /// This holder says that the cluster has held them, and has no receipts.
    #[n(3)]
    Claimed(#[n(0)] DeviceId),
}

impl Origin {
    pub(crate) fn has_receipts(self) -> bool {
        matches!(self, Self::Lost | Self::Vouched(_))
    }
}

impl Times {
    /// Whether devices still have time to give back what the last restore lost.
    pub fn is_soon_after_restore(self) -> bool {
        self.restored_ms != 0 && self.now_ms < self.restored_ms + REMOVAL_WAIT_MS
    }
}
