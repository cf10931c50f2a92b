//! Messages between the parts of a device.

use lanternpost_identity::AccountId;
use lanternpost_wire::{ChatId, ChatState, MissingChainEnd};

use crate::{Command, CommandId, Error};

/// Where a conversation stood when this device was linked.
#[derive(Clone, Copy)]
pub struct NotedHead {
    pub chat: ChatId,
    pub seq: u64,
    pub hash: Option<lanternpost_wire::LogHash>,
    /// A time of the store's that is no earlier than that entry, or zero in a note of version 0.2.0.
    pub by_ms: u64,
    /// Whether it is among those that get history checkpoints, and the note may lack some.
    pub lacks_history_checkpoints: bool,
}

/// Where history ends for a device that has just joined.
pub(crate) enum Boundary {
    /// At these heads, and at the start of any other conversation.
    Heads(Vec<NotedHead>),
    /// Where the conversations stood when a recovery began. If it has been interrupted since, only
    /// the store's times can tell where that was.
    Recovery { began: crate::cluster_time::ClusterTime, was_interrupted: bool },
}

/// A word from one part of the device to another, delivered once the speaker has returned.
pub(crate) enum Signal {
    /// A sign-in has just been made. If it is a member's, a question may follow it at once.
    SigningIn {
        is_member: bool,
    },
    /// Signed in as a member, with the account's facts fetched.
    Online,
    Offline,
    /// Conversations should catch up now.
    Refresh,
    /// This account's facts or keys grew, or a fetch of them ended.
    Journal(AccountId),
    /// A name was looked up.
    Name(String, Result<AccountId, Error>),
    /// A removal waits for these chain ends.
    ChainEnds(Vec<MissingChainEnd>),
    /// Every shard knows of new shares, and the keys that the old ones open are to be replaced.
    SharesReplaced,
    /// Without this, history ends wherever the conversations stand at the first catch-up.
    Boundary(Boundary),
    /// This device is out, and the store has said how its chain ends in this conversation.
    LastEntries(ChatId, Box<ChatState>),
    WantOwnFacts,
    /// A command, with its deadline, that had to wait until the device had joined.
    Resume(CommandId, u64, Box<Command>),
}
