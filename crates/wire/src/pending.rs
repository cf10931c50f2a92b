//! Removals that one device has asked for alone, and that wait (S7).

use lanternpost_identity::{DeviceId, Fact, FactId, FactSecrets};
use serde::{Deserialize, Serialize};

/// What waits at an account because one device has acted alone, or the cluster was restored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pending {
    /// In ascending order of device.
    pub removals: Vec<PendingRemoval>,
    /// Set while adding a device takes two signatures however few members are left. That lasts
    /// this long, and then until no device is barred.
    pub grants_wait_ms: Option<u64>,
    /// The devices whose signatures count meanwhile. Empty if there is no dispute, when all do.
    pub voters: Vec<DeviceId>,
    /// How often the device that is answered has voted.
    pub turn: u64,
}

/// A member whose removal has been asked for. No key has changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingRemoval {
    /// The member.
    pub device: DeviceId,
    /// Who has asked, ascending.
    pub signed_by: Vec<DeviceId>,
    /// Whether the cluster keeps it from reading and sending meanwhile.
    pub is_barred: bool,
    /// Whether that will be so once the last shard has heard of it.
    pub is_being_barred: bool,
    /// How long until a signer may write the fact. `None` if only signatures or the shares will do.
    pub wait_ms: Option<u64>,
}

/// What a device does about pending removals, other than by writing a fact.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    /// Signs them. This is for a device that is out, and so can write no fact.
    Sign,
    /// Takes its signature back.
    Withdraw {
        /// As in [`Pending`]. If the device has voted since, its signature stays.
        turn: u64,
        /// Its facts that ask for these removals. They no longer count, however late they come.
        facts: Vec<FactId>,
    },
}

/// The cluster's word that it once held a fact. Only its nodes can make or check one (S8).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt(
    /// The tag.
    pub [u8; 32],
    /// For an account's first fact, the invitation that it was made with. Otherwise empty.
    pub bytes::Bytes,
);

/// A fact that the cluster has lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostFact {
    /// The fact.
    pub fact: Fact,
    /// All its seals, its links and its note.
    pub secrets: FactSecrets,
    /// From before it was lost.
    pub receipt: Receipt,
}
