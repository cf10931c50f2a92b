//! What an edit or a deletion tells the store of itself, for members who are out of the group.
//!
//! They can never have the key of that entry. So when they return, they are told only that one of the
//! messages that they hold has been changed, on its author's signature.

use lanternpost_crypto::{Hash, Signature, SigningKey};
use lanternpost_identity::{AccountId, DeviceId, EpochId};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{ChatId, Entry, MessageId, Version, to_bytes};

/// From this version on, a message may say what it amends.
pub const AMENDS_VERSION: Version = 6;
const CONTEXT: &str = "lanternpost 1 amends";

/// What goes beside a group's quiet message, which may be an edit, a deletion or a reaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Amending {
    /// For an edit or a deletion that a member may miss.
    #[n(0)]
    pub notice: Option<Amends>,
    /// Stands for the members that the sender knows to be barred. While others are, the store answers
    /// [`StaleReason::Barred`](crate::StaleReason::Barred).
    #[n(1)]
    barred: Option<Hash>,
}

/// The earlier message that a message edits or deletes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Amends {
    /// Its place.
    #[n(0)]
    pub seq: u64,
    /// Its id.
    #[n(1)]
    pub id: MessageId,
    /// False for an edit.
    #[n(2)]
    pub is_deletion: bool,
    /// By the device that has written the amendment.
    #[n(3)]
    pub signature: Signature,
}

/// An edit or a deletion, as someone who can't read it is told of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[expect(missing_docs, reason = "they are those of its entry")]
pub struct AmendmentNotice {
    #[n(0)]
    pub amends: Amends,
    #[n(1)]
    pub seq: u64,
    #[n(2)]
    pub at_ms: u64,
    #[n(3)]
    pub account: AccountId,
    #[n(4)]
    pub device: DeviceId,
    #[n(5)]
    pub epoch: EpochId,
    #[n(6)]
    pub n: u64,
    #[n(7)]
    pub id: MessageId,
}

/// A page of notices, in the order of the messages that they amend.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct AmendmentNotices {
    /// It may be empty although more follow.
    #[n(0)]
    pub notices: Vec<AmendmentNotice>,
    /// Where the next page begins, unless this is the last.
    #[n(1)]
    pub next: Option<(u64, AccountId)>,
}

impl Amending {
    /// By a sender to whom the store last named these members as `barred`.
    pub fn new(notice: Option<Amends>, barred: &[AccountId]) -> Self {
        Self { notice, barred: (!barred.is_empty()).then(|| digest(barred)) }
    }

    /// Whether its sender knows that the `barred` will miss it.
    pub fn heeds(&self, barred: &[AccountId]) -> bool {
        barred.is_empty() || self.barred == Some(digest(barred))
    }
}

fn digest(barred: &[AccountId]) -> Hash {
    Hash::of("lanternpost 1 barred members", &[&to_bytes(&barred)])
}

impl Amends {
    /// Says that `entry` amends the message with this place and id.
    pub fn sign(
        entry: &Entry,
        (seq, id): (u64, MessageId),
        is_deletion: bool,
        key: &SigningKey,
    ) -> Self {
        let unsigned = Self { seq, id, is_deletion, signature: Signature::default() };
        let signature = key.sign(CONTEXT, &unsigned.statement(entry.chat, entry.id));
        Self { signature, ..unsigned }
    }

    fn statement(&self, chat: ChatId, amendment: MessageId) -> Vec<u8> {
        to_bytes(&(chat, amendment, self.seq, self.id, self.is_deletion))
    }
}

impl AmendmentNotice {
    /// Whether the device that it names has said so in `chat`.
    pub fn is_signed(&self, chat: ChatId) -> bool {
        let statement = self.amends.statement(chat, self.id);
        self.device.key().verify(CONTEXT, &statement, &self.amends.signature)
    }
}
