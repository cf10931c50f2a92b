//! An account's devices and published epoch, as other shards hold them.

use lanternpost_crypto::PublicKey;
use lanternpost_identity::{AccountId, DeviceId, EpochId};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// What conversations need to know of an account (S3).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct DeviceSet {
    /// As [`crate::Session::index`]. Only a higher one applies.
    #[n(0)]
    pub index: u64,
    /// The published epoch.
    #[n(1)]
    pub epoch: EpochId,
    /// The members at that index.
    #[n(2)]
    pub devices: Vec<DeviceId>,
}

impl DeviceSet {
    /// Whether a device that was a member at index `membership_index` is known to be out.
    pub fn bars(&self, device: &DeviceId, membership_index: u64) -> bool {
        membership_index <= self.index && !self.devices.contains(device)
    }
}

/// A change to an account's facts or proposals.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct AccountChange {
    /// The account.
    #[n(0)]
    pub account: AccountId,
    /// The shard's index at its last fact or change of bars, not counting one that this vote makes.
    #[n(1)]
    pub index: u64,
    /// How many facts it has now.
    #[n(2)]
    pub facts: u64,
    /// Devices and recovery keys that have just gone out.
    #[n(3)]
    pub out: Vec<PublicKey>,
    /// Devices that have just been barred, each with the device that did it, or whose bar has ended.
    #[n(4)]
    pub bars: Vec<(DeviceId, Option<DeviceId>)>,
}

/// A device that its account's shard had barred at `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Bar {
    /// Its account.
    #[n(0)]
    pub account: AccountId,
    /// The device.
    #[n(1)]
    pub device: DeviceId,
    /// The device that barred it.
    #[n(2)]
    pub by: DeviceId,
    /// As [`DeviceSet::index`](crate::DeviceSet::index).
    #[n(3)]
    pub index: u64,
}
