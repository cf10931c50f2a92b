//! Receipts and word of typing, which nodes pass on and never save. See `journal/decisions/receipts-and-typing.md`.

use bytes::Bytes;
use lanternpost_cbor as cbor;
use lanternpost_identity::{AccountId, DeviceId};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::{ChatId, Denial};

/// A conversation with more members has no signals, whose number would grow with the square of its size.
pub const MAX_SIGNAL_MEMBERS: usize = 32;
/// The most signals in one call.
pub const MAX_SIGNALS: usize = 64;
/// The longest ciphertext of one.
pub const MAX_SIGNAL_BYTES: usize = 256;
/// A connection is pushed the signals of the conversations that it last asked about, up to so many.
pub const MAX_WATCHED_CHATS: usize = 16;
/// The least time between a device's calls with read receipts.
pub const READ_RECEIPT_GAP_MS: u64 = 1_000;
/// The same before a call that tells only of deliveries.
pub const DELIVERY_RECEIPT_GAP_MS: u64 = 5_000;
/// How often a device repeats that its user is typing.
pub const TYPING_GAP_MS: u64 = 10_000;

/// One device's word to the other members of a conversation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Signal {
    /// The conversation.
    #[n(0)]
    pub chat: ChatId,
    /// The author's account.
    #[n(1)]
    pub account: AccountId,
    /// The author.
    #[n(2)]
    pub device: DeviceId,
    /// The generation of the channel key.
    #[n(3)]
    pub generation: u64,
    /// Whether nodes are to remember it, in place of the author's last.
    #[n(4)]
    pub is_receipt: bool,
    /// Nonce, ciphertext and tag.
    #[cbor(n(5), with = "cbor::bytes")]
    pub ciphertext: Bytes,
}

impl Signal {
    /// Refuses a call with too many, or with one that is too long.
    pub fn check_limits(all: &[Self]) -> Result<(), Denial> {
        let longest = all.iter().map(|it| it.ciphertext.len()).max().unwrap_or(0);
        Denial::check_limit("a signal's bytes", longest, MAX_SIGNAL_BYTES)?;
        Denial::check_limit("the number of signals", all.len(), MAX_SIGNALS)
    }
}
