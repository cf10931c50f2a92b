//! What this app says inside a message, beyond plain text.

use bytes::Bytes;
use lanternpost_client::{ChatId, Content, Message, MessageId};
use lanternpost_identity::AccountId;
use serde::{Deserialize, Serialize};

use crate::Standing;
use crate::index::HeldShare;

const KIND: u8 = Content::FIRST_APP_KIND;
/// Room for the longest emoji sequences.
pub(crate) const MAX_EMOJI_BYTES: usize = 64;

/// Variants are encoded by position: add new ones at the end. An older version shows them as
/// placeholders.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Note {
    Reply {
        to: Target,
        text: String,
    },
    Mark {
        on: Target,
        kind: MarkKind,
        value: String,
    },
    Setting(Setting),
    /// A recovery share, sealed so that the sender's own devices cannot open it.
    Share {
        keeper: AccountId,
        sealed: Bytes,
    },
    /// Sent to the account's conversation with itself, after a restore of the cluster.
    Kept(Vec<Kept>),
}

/// Something that the account's devices share, and that a restore may have lost. It has its first
/// place with it, so it overrides nothing later.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Kept {
    Setting { seq: u64, setting: Setting },
    Share { owner: AccountId, share: HeldShare },
}

/// A message's place at the store, which is the same for every device.
pub(crate) fn place(seq: u64) -> u64 {
    seq % (1 << Message::RELAPSE_SHIFT)
}

/// A message of the same conversation. Its place finds it, and its id confirms it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Target {
    pub seq: u64,
    pub id: MessageId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum MarkKind {
    Edit,
    Reaction,
    Delete,
}

/// Sent to the account's conversation with itself, so every device, and any recovered one, has it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Setting {
    Read { chat: ChatId, seq: u64 },
    Accept(ChatId),
    Person { account: AccountId, name: String, standing: Standing },
}

impl Note {
    pub(crate) fn parse(content: &Content) -> Option<Self> {
        match content {
            Content::App { kind: KIND, bytes } => postcard::from_bytes(bytes).ok(),
            _ => None,
        }
    }
}

impl From<Note> for Content {
    fn from(note: Note) -> Self {
        Self::App { kind: KIND, bytes: postcard::to_stdvec(&note).expect("a note fits in memory") }
    }
}
