//! What a node says: answers to calls, and notices of its own.

use bytes::Bytes;
use lanternpost_cbor as cbor;
use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId, EpochId, Fact, FactId, OwnSecrets, Proposal};
use minicbor::{Decode, Decoder, Encode};
use serde::{Deserialize, Serialize};

use crate::cbor::Error;
use crate::cbor::open::known;
use crate::request::ChainPlace;
use crate::{
    ChatId, Checkpoint, Failure, GroupFacts, HistoryCheckpoint, LogHash, MessageId, NodeId,
    NodeList, Pending, Receipt, RosterEntry, SenderSession, Stored, Tip, Version,
};

/// A frame from a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum FromNode {
    /// The one answer to a call.
    #[n(0)]
    Answer {
        /// The call's id.
        #[n(0)]
        id: u64,
        /// How it ended.
        #[cbor(n(1), decode_with = "decode_result")]
        result: Result<Answer, Failure>,
    },
    /// Unasked.
    #[n(1)]
    Notice(#[cbor(n(0), with = "cbor::open")] Notice),
}

/// What a node tells a device unasked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Notice {
    /// An entry was saved. The connection that sent it may get only its answer.
    #[n(0)]
    Entry(#[n(0)] Stored),
    /// The account's facts or proposals changed.
    #[n(1)]
    Account {
        /// How many facts the store holds now.
        #[n(0)]
        facts: u64,
    },
    /// This session's key is out. It may still read its account's facts, to see why.
    #[n(2)]
    Out,
    /// Pushes may have been missed: ask `ChangesSince`, and for the account's facts.
    #[n(3)]
    Resync,
    /// These nodes are silent, slow or cut off: leave them, and dial others first. The list
    /// replaces this node's last one, and may name the node itself.
    #[n(4)]
    Avoid(#[n(0)] Vec<NodeId>),
    /// This node is stopping, or has too many of the account's devices: use another.
    #[n(5)]
    GoAway,
    /// The node can't go on with this connection, and closes it.
    #[n(6)]
    Closing(#[n(0)] Failure),
    /// The node list has changed.
    #[n(7)]
    Nodes {
        /// The list's version, to be compared for equality only.
        #[n(0)]
        version: u64,
        /// The whole list.
        #[n(1)]
        nodes: NodeList,
    },
    /// This session's device has been barred, or its bar lifted: sign in again.
    #[n(8)]
    Role,
    /// A call waits for its turn, which may take long. It will be answered, so there is no need to
    /// repeat it or to doubt the node.
    #[n(20)]
    Queued {
        /// Its id.
        #[n(0)]
        call: u64,
    },
    /// This node leads the account's shard again. The device should move there once it is idle.
    #[n(21)]
    Home(#[n(0)] NodeId),
    /// A notice of a newer version, which is passed over.
    #[n(65535)]
    Unknown(#[n(0)] cbor::Unknown),
    /// The cluster's active version has been raised to this.
    #[n(9)]
    Active(#[n(0)] Version),
    /// Another account's signal, in a conversation that this connection watches.
    #[n(130)]
    Signal(#[n(0)] crate::Signal),
    /// The node hears nothing of these shards, so it can't push what they may be saving. The list
    /// replaces its last one.
    #[n(140)]
    Silent(#[n(0)] crate::SomeShards),
    /// The pushes that follow may have overtaken those of the account's chat with itself by more than
    /// [`PUSH_LEASE_MS`]. A session is told so once after each time that it has opened that chat.
    #[n(150)]
    LeaseLapsed,
    /// This standby is pushed the last moments' entries, and all that follow. Some may be missing or
    /// repeated, so the device is not current until it has signed in here and asked what has changed.
    #[n(160)]
    TakenOver {
        /// How long a device that has nothing else to do should wait with that.
        #[n(0)]
        wait_ms: u32,
    },
    /// The device should ask `ChangesSince` again, since its cursor is getting too old for its homes'
    /// inboxes. It has missed nothing. On a standby that has taken over, this ends the wait.
    #[n(161)]
    RenewCursor,
    /// A sign of life, every [`PULSE_MS`], for a device that has asked for them.
    #[n(170)]
    Pulse,
}

/// The time from one [`Notice::Pulse`] to the next.
pub const PULSE_MS: u64 = 2_500;
/// From this version on, a device can ask for them.
pub const PULSE_VERSION: Version = 7;

/// The longest that a standby which has [taken over](Notice::TakenOver) has its device wait.
pub const LONGEST_REST_MS: u64 = 300_000;

/// From this version on, a standby can sign in and [take over](Notice::TakenOver).
pub const TAKEOVER_VERSION: Version = 6;
/// From this version on, nodes send [`Notice::LeaseLapsed`].
pub const PUSH_LEASE_VERSION: Version = 6;
/// Until that notice, an entry is pushed only after all that the reader's chat with itself had saved
/// this long before the entry was sent.
pub const PUSH_LEASE_MS: u64 = 900;

/// A successful answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Answer {
    /// Nothing more to say.
    #[n(0)]
    Done,
    /// Signed in.
    #[n(1)]
    Welcome(#[n(0)] Welcome),
    /// The account that was looked for.
    #[n(2)]
    Account(#[n(0)] AccountId),
    /// A link offer.
    #[n(3)]
    Offer(#[cbor(n(0), with = "cbor::bytes")] Bytes),
    /// Facts.
    #[n(4)]
    Facts(#[n(0)] Facts),
    /// The secrets of those asked-for epochs that the store has.
    #[n(5)]
    Secrets(#[n(0)] Vec<(EpochId, OwnSecrets)>),
    /// Nothing was added: a batch that brings in a holder must leave one head. These are facts
    /// that the batch does not descend from.
    #[n(6)]
    Missed(#[n(0)] Vec<Fact>),
    /// Every waiting proposal.
    #[n(7)]
    Proposals(#[n(0)] Vec<Proposal>),
    /// The state of the account's removals.
    #[n(8)]
    Removal(#[n(0)] Removal),
    /// Each registered account's published epoch, in the order asked.
    #[n(9)]
    Published(#[n(0)] Vec<(AccountId, EpochId)>),
    /// A majority holds the entry with this id, now or from before.
    #[n(10)]
    Saved(#[n(0)] Saved),
    /// This copy of the entry was not added, and never will be.
    #[n(11)]
    Stale(#[n(0)] Stale),
    /// A conversation's present state.
    #[n(12)]
    Chat(#[n(0)] Box<ChatState>),
    /// Entries.
    #[n(13)]
    Page(#[n(0)] Page),
    /// The end of an out device's chain.
    #[n(14)]
    Proof(#[n(0)] Box<Proof>),
    /// Conversations that have grown.
    #[n(15)]
    ChangesSince(#[n(0)] ChangesSince),
    /// Whether a following backup holds a conversation.
    #[n(16)]
    BackedUp(#[n(0)] BackedUp),
    /// Which checkpoints a log has.
    #[n(17)]
    Checked(#[n(0)] Checked),
    /// The device's latest sender session.
    #[n(18)]
    SenderSession(#[n(0)] SenderSession),
    /// What waits at the account. In answer to facts, it means that none was added.
    #[n(19)]
    Pending(#[n(0)] Pending),
    /// The account exists, and this is for its first fact.
    #[n(20)]
    Receipt(#[n(0)] Receipt),
    /// The next few accounts that there is a stance on, ascending.
    #[n(21)]
    Acquaintances(#[n(0)] Vec<crate::Acquaintance>),
    /// A place in the order of an account's stances.
    #[n(22)]
    Turn(#[n(0)] u64),
    /// What a page of that conversation would hold, in rising order.
    #[n(23)]
    HistoryCheckpoints(#[n(0)] ChatId, #[n(1)] Vec<HistoryCheckpoint>),
    /// Some of a group's facts.
    #[n(40)]
    GroupFacts(#[n(0)] GroupFacts),
    /// Edits and deletions that the caller has missed.
    #[n(41)]
    Amendments(#[n(0)] crate::AmendmentNotices),
    /// Requests for the account's resignation that still stand.
    #[n(45)]
    Resignations(#[n(0)] Vec<crate::WaitingResignation>),
    /// Devices, each with the milliseconds for which the cluster has run since it was linked.
    #[n(47)]
    LinkAges(#[n(0)] Vec<(lanternpost_identity::DeviceId, u64)>),
    /// The pieces of a file that are yet to be put, by index.
    #[n(70)]
    MissingPieces(#[n(0)] Vec<u32>),
    /// A piece of a file.
    #[n(71)]
    Piece(#[cbor(n(0), with = "cbor::bytes")] Bytes),
    /// The uncompressed P-256 point by which push services know the cluster (RFC 8292).
    #[n(120)]
    PushKey(#[cbor(n(0), with = "cbor::bytes")] Bytes),
    /// The conversations whose signals were not passed on, and may be offered again.
    #[n(130)]
    Shed(#[n(0)] Vec<ChatId>),
    /// The latest receipt of each device of the other members, as far as the cluster remembers.
    #[n(131)]
    Signals(#[n(0)] Vec<crate::Signal>),
    /// A standby has signed in.
    #[n(160)]
    StandingBy {
        /// If it is lost, this node's other standbys may be too. Its successor should then be dialled
        /// at a random time within this long.
        #[n(0)]
        spread_ms: u32,
    },
}

/// What a signed-in key may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Role {
    /// Everything.
    #[n(0)]
    Member,
    /// Read and add to its account's journal.
    #[n(1)]
    Recovery,
    /// Read its account's facts.
    #[n(2)]
    Out,
    /// Read its account's journal, and answer the removal that is pending (S7).
    #[n(3)]
    Barred {
        /// The device that asked for the removal.
        #[n(0)]
        by: DeviceId,
    },
}

/// The answer to a sign-in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Welcome {
    /// What the key may do.
    #[n(0)]
    pub role: Role,
    /// False if a replica with no majority answered, so that the rest may be old.
    #[n(1)]
    pub current: bool,
    /// This node.
    #[n(2)]
    pub node: NodeId,
    /// The node that leads the account's shard, if known.
    #[n(3)]
    pub home: Option<NodeId>,
    /// Changes when the cluster is restored from a backup: see [`ERA_SHIFT`](crate::ERA_SHIFT).
    /// Cursors from another era mean nothing, and its entries may be gone.
    #[n(4)]
    pub era: u64,
    /// The version of the node list.
    #[n(5)]
    pub nodes_version: u64,
    /// The node list, unless the device has this version.
    #[n(6)]
    pub nodes: Box<NodeList>,
    /// How many facts the account has.
    #[n(7)]
    pub facts: u64,
    /// The root commitment of the store's own reduction of those facts. No device relies on it.
    #[n(8)]
    pub root: Hash,
    /// How many proposals wait.
    #[n(9)]
    pub proposals: u32,
    /// Whether a removal is not yet confirmed.
    #[n(10)]
    pub removing: bool,
    /// The device's latest sender session.
    #[n(11)]
    pub run: SenderSession,
    /// The time by which this node dates entries, in Unix milliseconds.
    #[n(12)]
    pub now_ms: u64,
    /// The cluster's active version. It takes no call or entry of a later one.
    #[n(13)]
    pub active: Version,
    /// The [digest](crate::Ballots::digest) of the account's ballots.
    #[n(14)]
    pub ballots: Option<Hash>,
    /// Set for three days after a restore.
    #[n(15)]
    #[serde(skip)]
    pub attendance: Option<Box<crate::Attendance>>,
    /// The cluster's, if this node knows it.
    #[n(16)]
    #[serde(skip)]
    pub uptime: Option<crate::Uptime>,
    /// Those of the account's latest facts that have come back without their secrets, if there are any.
    #[n(17)]
    #[serde(skip)]
    pub bare: Option<Box<Vec<FactId>>>,
    /// The best place for a standby: another of the first two replicas of the account's shard.
    #[n(18)]
    #[serde(skip)]
    pub standby: Option<NodeId>,
}

/// A sender session of an account's facts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Facts {
    /// Parents first.
    #[n(0)]
    pub facts: Vec<Fact>,
    /// For the latest of them, if they are the caller's own account's.
    #[n(1)]
    pub receipts: Vec<(FactId, Receipt)>,
    /// What to pass as `after` next time.
    #[n(2)]
    pub next: u64,
    /// Whether the page was full.
    #[n(3)]
    pub more: bool,
    /// False if a replica with no majority answered.
    #[n(4)]
    pub current: bool,
}

/// How far an account's removals have come. They are confirmed once nothing is left.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Removal {
    /// How many of the account's facts this speaks for.
    #[n(0)]
    pub facts: u64,
    /// Which keys those facts put out, as a [digest](lanternpost_identity::Journal::out_digest).
    #[n(1)]
    pub out: Hash,
    /// Whether the account needs a rotation before it has an epoch to publish.
    #[n(2)]
    pub unsettled: bool,
    /// Conversations that have not yet barred the out devices and taken the new epoch.
    #[n(3)]
    pub untold: u32,
    /// Cuts for a member device to append.
    #[n(4)]
    pub cuts: Vec<MissingChainEnd>,
    /// Once nothing is left: whether a following backup holds the removals.
    #[n(5)]
    pub backed_up: BackedUp,
}

/// Whether a change would outlast a restore from the backup that follows the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum BackedUp {
    /// No backup follows this cluster.
    #[default]
    #[n(0)]
    Unfollowed,
    /// The backup holds it.
    #[n(1)]
    Yes,
    /// The backup has stopped.
    #[n(2)]
    No,
}

impl Removal {
    /// Whether the removal of every key in [`Removal::out`] is confirmed.
    pub fn is_confirmed(&self) -> bool {
        !self.unsettled && self.untold == 0 && self.cuts.is_empty()
    }
}

/// A barred device's chain that no chain end ends yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct MissingChainEnd {
    /// The conversation.
    #[n(0)]
    pub chat: ChatId,
    /// The barred device.
    #[n(1)]
    pub device: DeviceId,
    /// The end of its chain.
    #[n(2)]
    pub tip: Tip,
    /// The end of the caller's own chain there, which the chain end follows.
    #[n(3)]
    pub own_tip: Tip,
    /// The caller's attempt number there.
    #[n(4)]
    pub attempt: u32,
    /// The last fact that the barred device signed as an admin there.
    #[n(5)]
    pub last_fact: Option<crate::GroupFactId>,
}

/// Where an entry is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Saved {
    /// Its place in the log.
    #[n(0)]
    pub seq: u64,
    /// When the store took it.
    #[n(1)]
    pub at_ms: u64,
    /// The log's running hash with it.
    #[n(2)]
    pub hash: LogHash,
    /// Its `n` and hash as stored, which differ from this copy's if an earlier one was saved.
    #[n(3)]
    pub tip: Tip,
}

/// Why an entry must be written again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Stale {
    /// The end of the device's chain.
    #[n(0)]
    pub tip: Tip,
    /// The device's attempt number.
    #[n(1)]
    pub attempt: u32,
    /// The current generation, or 0 if there is none. Someone who has left gets the one of that time.
    #[n(2)]
    pub generation: u64,
    /// The place of the current key record, or 0 if the author is no member.
    #[n(3)]
    pub generation_seq: u64,
    /// The first check that failed.
    #[n(4)]
    pub reason: StaleReason,
}

/// The checks on an entry that a retry can pass, in the order made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum StaleReason {
    /// A fence has ended this attempt.
    #[n(0)]
    Attempt,
    /// `n` and `prev` don't follow the tip.
    #[n(1)]
    Chain,
    /// A message is not under the current generation, or a key record is not the next.
    #[n(2)]
    Generation,
    /// A key record seats these accounts, which must be registered first.
    #[n(3)]
    Unregistered(#[n(0)] Vec<AccountId>),
    /// The caller is to write a key record with these seats.
    #[n(4)]
    Roster(#[n(0)] Vec<RosterEntry>),
    /// Another sender has been asked to write the key record.
    #[n(5)]
    Wait {
        /// When to try again, if the record has not been pushed by then.
        #[n(0)]
        retry_ms: u32,
    },
    /// A chain end's device is not barred yet, or its tip is another, or it has a chain end already.
    #[n(6)]
    ChainEnd,
    /// A key record that changes no member must wait: its account has replaced the key too often, or
    /// the admin is changing the members.
    #[n(7)]
    TooSoon {
        /// When to try again.
        #[n(0)]
        retry_ms: u32,
    },
    /// Another copy of the home has ended the message's sender session.
    #[n(8)]
    SenderSession {
        /// The lowest number that is still taken.
        #[n(0)]
        least: u64,
    },
    /// A key record or a change is not on the group's present heads.
    #[n(9)]
    Heads,
    /// These members are barred, and would miss the message. See [`Amending`](crate::Amending).
    #[n(10)]
    Barred(#[n(0)] Vec<AccountId>),
}

/// A conversation as one device needs to see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ChatState {
    /// The last place that the account may read.
    #[n(0)]
    pub head: u64,
    /// The running hash there.
    #[n(1)]
    pub head_hash: LogHash,
    /// The end of the device's chain.
    #[n(2)]
    pub tip: Tip,
    /// The device's attempt number.
    #[n(3)]
    pub attempt: u32,
    /// The device's latest entries, oldest first, as far as the store remembers their ids.
    #[n(4)]
    pub recent: Vec<(MessageId, Saved)>,
    /// The current key record, if the account is a member.
    #[cbor(n(5), with = "cbor::option")]
    pub key: Option<Stored>,
    /// The current members at their published epochs, if they differ from that record's roster.
    #[cbor(n(6), with = "cbor::option")]
    pub reseat: Option<Vec<RosterEntry>>,
    /// When the shard last went on from disks that may have been old ones, in Unix milliseconds.
    #[n(7)]
    pub skipped_at_ms: Option<u64>,
}

/// Every entry with `after < seq <= until` that matches the filter and that the account may read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Page {
    /// The exclusive start of the range that this page covers.
    #[n(0)]
    pub after: u64,
    /// Its inclusive end.
    #[n(1)]
    pub until: u64,
    /// The last place that the account may read, as far as the answering replica knows.
    #[n(2)]
    pub head: u64,
    /// The running hash there.
    #[n(3)]
    pub head_hash: LogHash,
    /// In rising order.
    #[n(4)]
    pub entries: Vec<Stored>,
}

/// A log as of a moment after it was asked about, against what a device has seen of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Checked {
    /// The last place that the account may read. The start, if there is none.
    #[n(0)]
    pub head: Checkpoint,
    /// For each checkpoint, in the order asked, whether the log has it at a place that the account
    /// may read.
    #[n(1)]
    pub held: Vec<bool>,
    /// For each checkpoint, whether the log skips its place, so that no entry has it or ever will. Where
    /// the account may not read, it says only whether the shard has ever skipped any.
    #[n(2)]
    pub skipped: Option<Vec<bool>>,
}

/// Shows that the entries of an out device that a reader holds lead to its chain end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Proof {
    /// The digest of each later entry of that device, in order. Of a long chain, only the last.
    #[n(0)]
    pub digests: Vec<Hash>,
    /// The chain end, once it is written. For a device of the caller's own account that is not barred,
    /// its latest message, if that is later than the entries held.
    #[cbor(n(1), with = "cbor::option")]
    pub cut: Option<Stored>,
    /// The entry that `digests` follow, unless the reader holds it. The next page ends there.
    #[cbor(n(2), with = "cbor::option")]
    pub rest: Option<ChainPlace>,
}

/// Conversations that have grown since a cursor.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct ChangesSince {
    /// Each one, most recently active first.
    #[n(0)]
    pub heads: Vec<Head>,
    /// To be kept once `heads` are. It passes no shard that was not scanned. It is empty if the
    /// store no longer has all that the last one covered, so that any conversation may have changed.
    #[cbor(n(1), with = "cbor::bytes")]
    pub cursor: Bytes,
    /// False if some shard did not answer, or there is more: ask again with the new cursor.
    #[n(2)]
    pub complete: bool,
    /// The last few entries of some of those conversations, one after another, each in rising order.
    #[n(3)]
    pub backlog: Vec<Stored>,
    /// Where the conversations end that a block keeps out of `heads`. A new device needs that to
    /// tell their history from news, and any device to know that they have not been lost.
    #[n(4)]
    pub muted: Vec<Head>,
}

/// The end of a conversation, for one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Head {
    /// The conversation.
    #[n(0)]
    pub chat: ChatId,
    /// The last place that the account may read.
    #[n(1)]
    pub seq: u64,
    /// The running hash there.
    #[n(2)]
    pub hash: LogHash,
    /// When the store took that entry.
    #[n(3)]
    pub at_ms: u64,
    /// When it took the latest message, if that is known and the account is a member.
    #[n(4)]
    #[serde(skip)]
    pub uptime: Option<crate::Uptime>,
}

impl Head {
    /// Where the log ends.
    pub fn end(&self) -> Checkpoint {
        Checkpoint { seq: self.seq, hash: self.hash }
    }
}

impl Page {
    /// Where the log ends.
    pub fn end(&self) -> Checkpoint {
        Checkpoint { seq: self.head, hash: self.head_hash }
    }
}

impl ChatState {
    /// Where the log ends.
    pub fn end(&self) -> Checkpoint {
        Checkpoint { seq: self.head, hash: self.head_hash }
    }
}

/// A result that can't be understood says nothing about whether the call took effect.
fn decode_result<C>(from: &mut Decoder<'_>, cx: &mut C) -> Result<Result<Answer, Failure>, Error> {
    Ok(known(from, cx)?.unwrap_or(Err(Failure::Unknown)))
}
