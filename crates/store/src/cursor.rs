//! How far a device has come in one shard.

use lanternpost_cbor as cbor;
use lanternpost_wire::{ChatId, Head, LogHash, Position};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// How far one account's conversations at one shard have been listed. The default is not at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ShardCursor {
    #[cbor(n(0), with = "cbor::option")]
    pub(crate) listed: Option<Listed>,
    /// The shard's last entry at the time, for an account with too many conversations to look at each.
    #[cbor(n(1), with = "cbor::option")]
    pub(crate) scanned: Option<Commit>,
}

/// The last head that was listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Listed {
    #[n(0)]
    pub(crate) chat: ChatId,
    #[n(1)]
    pub(crate) seq: u64,
    #[n(2)]
    pub(crate) commit: Commit,
}

/// An entry, as no other history of the shard has it.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
pub struct Commit {
    /// The shard's index.
    #[n(0)]
    pub index: u64,
    /// Its conversation's running hash.
    #[n(1)]
    pub hash: LogHash,
}

impl ShardCursor {
    /// One that has listed all up to `head`, whose entry is at the shard's `index`.
    pub fn at(&Head { chat, seq, hash, .. }: &Head, index: u64) -> Self {
        Self { listed: Some(Listed { chat, seq, commit: Commit { index, hash } }), scanned: None }
    }

    /// The last head that was listed, if any was.
    pub fn listed(&self) -> Option<(Position, Commit)> {
        self.listed.map(|Listed { chat, seq, commit }| (Position { chat, seq }, commit))
    }
}
