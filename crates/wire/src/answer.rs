//! What a node says: answers to calls, and notices of its own.

use bytes::Bytes;
use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId, EpochId, Fact, FactId, OwnSecrets, Proposal};
use serde::{Deserialize, Serialize};

use crate::{
    ChatId, Checkpoint, Failure, LogHash, MessageId, NodeId, NodeList, Pending, Receipt, Run, Rung,
    Seat, Stored, Tip,
};

/// A frame from a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromNode {
    /// The one answer to a call.
    Answer {
        /// The call's id.
        id: u64,
        /// How it ended.
        result: Result<Answer, Failure>,
    },
    /// Unasked.
    Notice(Notice),
}

/// What a node tells a device unasked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// An entry was saved. The connection that sent it may get only its answer.
    Entry(Stored),
    /// The account's facts or proposals changed.
    Account {
        /// How many facts the store holds now.
        facts: u64,
    },
    /// This session's key is out. It may still read its account's facts, to see why.
    Out,
    /// Pushes may have been missed: ask `Moved`, and for the account's facts.
    Resync,
    /// These nodes are silent, slow or cut off: leave them, and dial others first. The list
    /// replaces this node's last one, and may name the node itself.
    Shun(Vec<NodeId>),
    /// This node is stopping, or has too many of the account's devices: use another.
    GoAway,
    /// The node can't go on with this connection, and closes it.
    Closing(Failure),
    /// The node list has changed.
    Nodes {
        /// The list's version, to be compared for equality only.
        version: u64,
        /// The whole list.
        nodes: NodeList,
    },
    /// This session's device has been barred, or its bar lifted: sign in again.
    Role,
}

/// A successful answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// Nothing more to say.
    Done,
    /// Signed in.
    Welcome(Welcome),
    /// The account that was looked for.
    Account(AccountId),
    /// A link offer.
    Offer(Bytes),
    /// Facts.
    Facts(Facts),
    /// The secrets of those asked-for epochs that the store has.
    Secrets(Vec<(EpochId, OwnSecrets)>),
    /// Nothing was added: a batch that brings in a holder must leave one head. These are facts
    /// that the batch does not descend from.
    Missed(Vec<Fact>),
    /// Every waiting proposal.
    Proposals(Vec<Proposal>),
    /// The state of the account's removals.
    Removal(Removal),
    /// Each registered account's published epoch, in the order asked.
    Published(Vec<(AccountId, EpochId)>),
    /// A majority holds the entry with this id, now or from before.
    Saved(Saved),
    /// This copy of the entry was not added, and never will be.
    Stale(Stale),
    /// A conversation's present state.
    Chat(Box<ChatState>),
    /// Entries.
    Page(Page),
    /// The end of an out device's chain.
    Proof(Box<Proof>),
    /// Conversations that have grown.
    Moved(Moved),
    /// Whether a following backup holds a conversation.
    BackedUp(BackedUp),
    /// Which checkpoints a log has.
    Checked(Checked),
    /// The device's latest run.
    Run(Run),
    /// What waits at the account. In answer to facts, it means that none was added.
    Pending(Pending),
    /// The account exists, and this is for its first fact.
    Receipt(Receipt),
    /// The next few accounts of a list, ascending.
    Accounts(Vec<AccountId>),
    /// A place in the order of an account's stances.
    Turn(u64),
    /// What a page of that conversation would hold, in rising order.
    Rungs(ChatId, Vec<Rung>),
}

/// What a signed-in key may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Everything.
    Member,
    /// Read and add to its account's journal.
    Recovery,
    /// Read its account's facts.
    Out,
    /// Read its account's journal, and answer the removal that is pending (S7).
    Barred {
        /// The device that asked for the removal.
        by: DeviceId,
    },
}

/// The answer to a sign-in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    /// What the key may do.
    pub role: Role,
    /// False if a replica with no majority answered, so that the rest may be old.
    pub current: bool,
    /// This node.
    pub node: NodeId,
    /// The node that leads the account's shard, if known.
    pub home: Option<NodeId>,
    /// Changes when the cluster is restored from a backup: see [`ERA_SHIFT`](crate::ERA_SHIFT).
    /// Cursors from another era mean nothing, and its entries may be gone.
    pub era: u64,
    /// The version of the node list.
    pub nodes_version: u64,
    /// The node list, unless the device has this version.
    pub nodes: NodeList,
    /// How many facts the account has.
    pub facts: u64,
    /// The root commitment of the store's own reduction of those facts. No device relies on it.
    pub root: Hash,
    /// How many proposals wait.
    pub proposals: u32,
    /// Whether a removal is not yet confirmed.
    pub removing: bool,
    /// The device's latest run.
    pub run: Run,
    /// The time by which this node dates entries, in Unix milliseconds.
    pub now_ms: u64,
}

/// A run of an account's facts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts {
    /// Parents first.
    pub facts: Vec<Fact>,
    /// For the latest of them, if they are the caller's own account's.
    pub receipts: Vec<(FactId, Receipt)>,
    /// What to pass as `after` next time.
    pub next: u64,
    /// Whether the page was full.
    pub more: bool,
    /// False if a replica with no majority answered.
    pub current: bool,
}

/// How far an account's removals have come. They are confirmed once nothing is left.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// How many of the account's facts this speaks for.
    pub facts: u64,
    /// Which keys those facts put out, as a [digest](lanternpost_identity::Journal::out_digest).
    pub out: Hash,
    /// Whether the account needs a rotation before it has an epoch to publish.
    pub unsettled: bool,
    /// Conversations that have not yet barred the out devices and taken the new epoch.
    pub untold: u32,
    /// Cuts for a member device to append.
    pub cuts: Vec<MissingCut>,
    /// Once nothing is left: whether a following backup holds the removals.
    pub backed_up: BackedUp,
}

/// Whether a change would outlast a restore from the backup that follows the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackedUp {
    /// No backup follows this cluster.
    #[default]
    Unfollowed,
    /// The backup holds it.
    Yes,
    /// The backup has stopped.
    No,
}

impl Removal {
    /// Whether the removal of every key in [`Removal::out`] is confirmed.
    pub fn is_confirmed(&self) -> bool {
        !self.unsettled && self.untold == 0 && self.cuts.is_empty()
    }
}

/// A barred device's chain that no cut ends yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingCut {
    /// The conversation.
    pub chat: ChatId,
    /// The barred device.
    pub device: DeviceId,
    /// The end of its chain.
    pub tip: Tip,
    /// The end of the caller's own chain there, which the cut follows.
    pub own_tip: Tip,
    /// The caller's attempt number there.
    pub attempt: u32,
}

/// Where an entry is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// Its place in the log.
    pub seq: u64,
    /// When the store took it.
    pub at_ms: u64,
    /// The log's running hash with it.
    pub hash: LogHash,
    /// Its `n` and hash as stored, which differ from this copy's if an earlier one was saved.
    pub tip: Tip,
}

/// Why an entry must be written again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stale {
    /// The end of the device's chain.
    pub tip: Tip,
    /// The device's attempt number.
    pub attempt: u32,
    /// The current generation, or 0 if there is none. Someone who has left gets the one of that time.
    pub generation: u64,
    /// The place of the current key record, or 0 if the author is no member.
    pub generation_seq: u64,
    /// The first check that failed.
    pub reason: StaleReason,
}

/// The checks on an entry that a retry can pass, in the order made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StaleReason {
    /// A fence has ended this attempt.
    Attempt,
    /// `n` and `prev` don't follow the tip.
    Chain,
    /// A message is not under the current generation, or a key record is not the next.
    Generation,
    /// A key record seats these accounts, which must be registered first.
    Unregistered(Vec<AccountId>),
    /// The caller is to write a key record with these seats.
    Roster(Vec<Seat>),
    /// Another sender has been asked to write the key record.
    Wait {
        /// When to try again, if the record has not been pushed by then.
        retry_ms: u32,
    },
    /// A cut's device is not barred yet, or its tip is another, or it has a cut already.
    Cut,
    /// A key record that changes no member must wait: its account has replaced the key too often, or
    /// the admin is changing the members.
    TooSoon {
        /// When to try again.
        retry_ms: u32,
    },
    /// Another copy of the home has ended the message's run.
    Run {
        /// The lowest number that is still taken.
        least: u64,
    },
}

/// A conversation as one device needs to see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChatState {
    /// The last place that the account may read.
    pub head: u64,
    /// The running hash there.
    pub head_hash: LogHash,
    /// The end of the device's chain.
    pub tip: Tip,
    /// The device's attempt number.
    pub attempt: u32,
    /// The device's latest entries, oldest first, as far as the store remembers their ids.
    pub recent: Vec<(MessageId, Saved)>,
    /// The current key record, if the account is a member.
    pub key: Option<Stored>,
    /// The current members at their published epochs, if they differ from that record's roster.
    pub reseat: Option<Vec<Seat>>,
}

/// Every entry with `after < seq <= until` that matches the filter and that the account may read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The exclusive start of the range that this page covers.
    pub after: u64,
    /// Its inclusive end.
    pub until: u64,
    /// The last place that the account may read, as far as the answering replica knows.
    pub head: u64,
    /// The running hash there.
    pub head_hash: LogHash,
    /// In rising order.
    pub entries: Vec<Stored>,
}

/// A log as of a moment after it was asked about, against what a device has seen of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checked {
    /// The last place that the account may read. The start, if there is none.
    pub head: Checkpoint,
    /// For each checkpoint, in the order asked, whether the log has it at a place that the account
    /// may read.
    pub held: Vec<bool>,
}

/// Shows that the entries of an out device that a reader holds lead to its cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// The digest of each later entry of that device, in order. Of a long chain, only the last.
    pub digests: Vec<Hash>,
    /// The cut, once it is written. For a device of the caller's own account that is not barred,
    /// its latest message, if that is later than the entries held.
    pub cut: Option<Stored>,
    /// The entry that `digests` follow, unless the reader holds it. The next page ends there.
    pub rest: Option<ChainPlace>,
}

/// An entry of a device's chain, and where the log has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainPlace {
    /// Its place in the log.
    pub seq: u64,
    /// Its place in the chain.
    pub tip: Tip,
}

/// Conversations that have grown since a cursor.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moved {
    /// Each one, most recently active first.
    pub heads: Vec<Head>,
    /// To be kept once `heads` are. It passes no shard that was not scanned. It is empty if the
    /// store no longer has all that the last one covered, so that any conversation may have changed.
    pub cursor: Bytes,
    /// False if some shard did not answer, or there is more: ask again with the new cursor.
    pub complete: bool,
    /// The last few entries of some of those conversations, one after another, each in rising order.
    pub backlog: Vec<Stored>,
    /// Where the conversations end that a block keeps out of `heads`. A new device needs that to
    /// tell their history from news, and any device to know that they have not been lost.
    pub muted: Vec<Head>,
}

/// The end of a conversation, for one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The conversation.
    pub chat: ChatId,
    /// The last place that the account may read.
    pub seq: u64,
    /// The running hash there.
    pub hash: LogHash,
    /// When the store took that entry.
    pub at_ms: u64,
}
