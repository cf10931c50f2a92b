//! Waking a device that is not connected, through its push service (RFC 8030).

use std::fmt;

use bytes::Bytes;
use lanternpost_cbor as cbor;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::ChatId;

/// The longest address of a subscription.
pub const MAX_ENDPOINT_BYTES: usize = 1024;
/// The most conversations that an account can mute.
pub const MAX_MUTED_CHATS: usize = 4096;
/// Every wake-up is padded to this size, so that a push service can't tell one from another.
pub const WAKEUP_BYTES: usize = 2048;
/// The longest entry that a wake-up carries.
pub const MAX_CARRIED_BYTES: usize = WAKEUP_BYTES - 64;

/// Where a device is woken, and the keys to encrypt to (RFC 8291).
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Subscription {
    /// The address at the push service.
    #[n(0)]
    pub endpoint: String,
    /// An uncompressed P-256 point.
    #[cbor(n(1), with = "cbor::bytes")]
    pub p256dh: Bytes,
    /// The authentication secret.
    #[cbor(n(2), with = "cbor::bytes")]
    pub auth: [u8; 16],
}

impl fmt::Debug for Subscription {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Subscription(..)")
    }
}

/// What a device is woken for.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Wakeup {
    /// One or more messages have come.
    #[n(0)]
    Messages {
        /// The conversation of the latest.
        #[n(0)]
        chat: ChatId,
        /// That one's encoded [`Entry`](crate::Entry), if it is short and has only just been saved.
        #[cbor(n(1), with = "cbor::bytes")]
        entry: Option<Bytes>,
    },
    /// A device of the account has been removed or barred, or its recovery shares have been replaced.
    #[n(1)]
    Alert,
    /// A message in a muted group mentions someone. Only a device can tell whom.
    #[n(2)]
    Mention {
        /// The group.
        #[n(0)]
        chat: ChatId,
        /// Its encoded [`Entry`](crate::Entry), unless it is long or this stands for several.
        #[cbor(n(1), with = "cbor::bytes")]
        entry: Option<Bytes>,
        /// Whether it has waited, and so may have been edited or deleted.
        #[n(2)]
        is_late: bool,
    },
}

impl Wakeup {
    /// The plaintext of the push message.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = cbor::to_vec(self);
        bytes.resize(WAKEUP_BYTES.max(bytes.len()), 0);
        bytes
    }

    /// `None` if it is garbled, or of a kind that only a later version knows.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        minicbor::decode(bytes.get(..WAKEUP_BYTES)?).ok()
    }
}
