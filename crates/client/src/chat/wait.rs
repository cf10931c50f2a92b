//! Why an entry can't be accepted yet.

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{Target, Tip};

pub use crate::calls::Waiter;
use crate::chat::common::facts::Author;

/// What is missing. It decides what the store is asked, and the tries start afresh when it changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// An earlier entry of the same device, at or before this `seq`.
    Gap { until: u64 },
    /// A fact of this account.
    Facts(AccountId),
    /// A key record or a leaving.
    Record,
    /// An exchange of the group's facts with the store.
    GroupFacts,
    /// The line of admins before a joiner's record.
    Succession,
    /// A proof that an entry leads to its author's chain end: the one that put this account out, or an edit
    /// that was made while it was out.
    Departure { account: AccountId, device: DeviceId, at: Tip },
    /// A version of the program that knows the entry that has stopped the conversation.
    Update,
    /// A repair of its key, until this time.
    Key { until_ms: u64 },
    /// This out device's chain end, or an entry on the way to it. Those may lie where this account
    /// can't read, if it has ever left, and the store is then asked for a proof instead.
    ChainEnd { of: Author, by_proof: bool },
    /// A message of this device in another conversation.
    Hint { device: DeviceId, target: Target },
    /// An earlier message of another device in the same backlog, which lacks only what is on its way.
    Turn,
}
