//! What hosts send each other. A frame is a row of CBOR values: a [`Header`], and then [`Item`]s.

use std::collections::BTreeSet;

use bytes::Bytes;
use lanternpost_cbor as cbor;
use lanternpost_cbor::bytes::Blob;
use minicbor::{Decode, Encode};
use raft::eraftpb::{Entry, EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};

use crate::incarnation::{Incarnation, IncarnationTable};
use crate::kv::{Damage, KeyRead, Lent};
use crate::patch::Excerpt;
use crate::speed::{Stamp, Vote};
use crate::stored::{Charter, Checkpoint, Mark, Members, Position, ReplicaId};
use crate::transfer::{Part, Summary};
use crate::{Admin, AdminError, ClusterMap, NodeId, ShardId, Version};

#[derive(Encode, Decode)]
pub(crate) struct Header {
    /// The newest version that the sender speaks.
    #[n(0)]
    pub version: Version,
    /// The cluster's active version. The receiver stores it ahead of anything in the frame.
    #[n(1)]
    pub active: Version,
    #[n(2)]
    pub cluster: Option<u32>,
    #[n(3)]
    pub mark: Mark,
    #[n(4)]
    pub incarnation: Incarnation,
    /// What the sender knows of other nodes' incarnations, on a new link and after each change.
    #[cbor(n(5), with = "cbor::option")]
    pub incarnation_table: Option<IncarnationTable>,
    /// A frame that may wait for a later one has none.
    #[cbor(n(6), with = "cbor::option")]
    pub stamp: Option<Stamp>,
    /// Later frames may have passed this one, so it says nothing of its sender's present state.
    #[n(7)]
    pub is_bulk: bool,
}

#[derive(Encode, Decode)]
pub(crate) enum Item {
    #[n(0)]
    Heartbeat(#[n(0)] Box<Heartbeat>),
    #[n(1)]
    Raft(#[n(0)] ShardId, #[n(1)] RaftMessage),
    /// The sender has no such replica. If that is another node's, an operator has given it up.
    #[n(2)]
    Missing(#[n(0)] ShardId, #[n(1)] ReplicaId),
    /// Where does your replica stand? Asked in the named round, by one that has applied this much.
    #[n(3)]
    Ask(#[n(0)] ShardId, #[n(1)] u32, #[n(2)] Position),
    #[n(4)]
    Answer(#[n(0)] ShardId, #[n(1)] u32, #[n(2)] Answer),
    #[n(5)]
    Cluster(#[n(0)] Box<(Charter, ClusterMap)>),
    #[n(6)]
    Admin(#[n(0)] u64, #[n(1)] Admin, #[n(2)] Option<minicbor::bytes::ByteVec>),
    #[n(7)]
    AdminAnswer(#[n(0)] u64, #[n(1)] Result<(), AdminError>),
    #[n(8)]
    Chunk(#[n(0)] Box<Chunk>),
    /// The answer to the last chunk of the numbered copy.
    #[n(9)]
    ChunkAnswer(#[n(0)] u64, #[n(1)] Box<ChunkAnswer>),
    /// The sender can't read these records.
    #[n(10)]
    AskRecords(#[n(0)] ShardId, #[n(1)] Damage),
    #[n(11)]
    Records(#[n(0)] ShardId, #[n(1)] Damage, #[n(2)] Vec<(u64, Blob)>),
    /// The sender has applied this much, and its next command needs keys that it can't read.
    #[n(12)]
    AskKeys(#[n(0)] ShardId, #[n(1)] Position, #[n(2)] KeyRead),
    #[n(13)]
    Keys(#[n(0)] ShardId, #[n(1)] Position, #[n(2)] Lent),
    /// Pin your state once you have applied just this much, and tell the voters its digest.
    #[n(14)]
    Compare(#[n(0)] ShardId, #[n(1)] Position),
    #[n(15)]
    Digest(#[n(0)] ShardId, #[n(1)] Position, #[n(2)] [u8; 16]),
    /// The sender can't read its keys from this one on, and its shard needs a copy.
    #[n(16)]
    AskExcerpt(#[n(0)] ShardId, #[n(1)] Blob),
    #[n(17)]
    Excerpt(#[n(0)] ShardId, #[n(1)] Position, #[n(2)] Excerpt),
    /// From the leaders of all groups that have just fallen quiet.
    #[n(30)]
    Commits(#[n(0)] Vec<CommitNotice>),
}

/// The first version with [`Item::Commits`].
pub(crate) const COMMITS_VERSION: Version = 6;

/// The first with [`Item::Compare`].
pub(crate) const COMPARISONS_VERSION: Version = 7;

/// A heartbeat of Raft's that is not answered.
#[derive(Clone, Copy, Encode, Decode)]
pub(crate) struct CommitNotice {
    #[n(0)]
    pub shard: ShardId,
    #[n(1)]
    pub to: ReplicaId,
    #[n(2)]
    pub from: ReplicaId,
    #[n(3)]
    pub term: u64,
    /// The receiver has acknowledged the log up to here.
    #[n(4)]
    pub commit: u64,
}

/// A frame's header, and those of its items that this program knows.
pub(crate) fn parse(frame: &[u8]) -> Result<(Header, Vec<Item>), cbor::Error> {
    let mut from = minicbor::Decoder::new(frame);
    Ok((from.decode()?, cbor::open::all_known(&mut from)?))
}

impl Item {
    pub(crate) fn records(shard: ShardId, asked: Damage, records: Vec<(u64, Bytes)>) -> Self {
        Self::Records(shard, asked, records.into_iter().map(|(at, it)| (at, Blob(it))).collect())
    }

    /// Whether no one waits for it.
    pub(crate) fn is_routine(&self) -> bool {
        match self {
            Self::Raft(_, message) => message.is_routine(),
            other => matches!(other, Self::Commits(_)),
        }
    }

    /// Whether it can be large, and may come late.
    pub(crate) fn is_bulk(&self) -> bool {
        match self {
            Self::Chunk(chunk) => !matches!(chunk.body, ChunkBody::Offer | ChunkBody::OfferOf(_)),
            Self::ChunkAnswer(_, answer) => matches!(**answer, ChunkAnswer::Wants(_)),
            Self::Records(..) | Self::Keys(..) | Self::Excerpt(..) => true,
            _ => false,
        }
    }
}

/// What a node tells a peer that has been away, before they link.
#[derive(Encode, Decode)]
pub(crate) struct Briefing {
    #[n(0)]
    pub cluster: Option<u32>,
    #[n(1)]
    pub incarnation_table: IncarnationTable,
    /// The members of its groups that have jumped.
    #[n(2)]
    pub lists: Vec<(ShardId, Members)>,
    #[n(3)]
    pub era: u64,
    #[n(4)]
    pub active: Version,
}

/// One node's heartbeat to another, for all groups at once.
#[derive(Clone, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Heartbeat {
    /// The receiver's run, if the sender hears it.
    #[n(0)]
    pub hears: Option<u32>,
    /// How many writes the sender saw the receiver's earlier runs reach.
    #[n(1)]
    pub saw: Vec<(Incarnation, u64)>,
    #[n(2)]
    pub map_version: u64,
    /// The era of the latest operator's word that the sender knows of, or 0.
    #[n(3)]
    pub era: u64,
    /// The sender has never been in a cluster, so it may found one.
    #[n(4)]
    pub is_new: bool,
    /// Before founding: the backup that the disk was restored from.
    #[cbor(n(5), with = "cbor::option")]
    pub restored: Option<Restored>,
    #[n(6)]
    pub disk_full: bool,
    /// It is too full to take any entry, even where it is needed.
    #[n(7)]
    pub reserve_spent: bool,
    /// A write to the sender's disk is overdue.
    #[n(8)]
    pub disk_hung: bool,
    /// The sender is about to stop.
    #[n(9)]
    pub stopping: bool,
    /// The sender leads a group that is short of a healthy voter, or has damaged history.
    #[n(10)]
    pub degraded: bool,
    /// The nodes whose voters are far behind in a group that the sender leads.
    #[n(11)]
    pub behind: BTreeSet<NodeId>,
    /// The nodes of its map that the sender has no working link to.
    #[n(12)]
    pub unreached: BTreeSet<NodeId>,
    /// The sender should not be handed leadership.
    #[n(13)]
    pub unfit: bool,
    /// It only lacks a link, so it still leads better than a node that is full or stopping.
    #[n(14)]
    pub is_only_cut: bool,
    /// How long the sender may fall quiet without having failed. It is longer under overload.
    #[n(15)]
    pub silence_ms: u64,
    /// The same in calm, by the sender's settings.
    #[n(16)]
    pub usual_silence_ms: u64,
    /// The peers that the sender finds slow.
    #[n(17)]
    pub suspects: Vec<Vote>,
    #[n(18)]
    pub claims: Vec<Claim>,
    /// The shards whose replicas on the sender take no part yet, in order.
    #[n(19)]
    pub waiting: Vec<ShardId>,
    /// The shards of which the sender should have a replica and has none that works, in order.
    #[n(20)]
    pub lacking: Vec<ShardId>,
    /// The shards whose replicas on the sender are damaged, and kept for their votes, in order.
    #[n(21)]
    pub voting_damaged: Vec<ShardId>,
    /// The copies that the sender has begun. It finishes them even if another node comes to lead.
    #[cbor(n(22), default)]
    pub copying: Vec<Copying>,
    /// Before founding: the disks of its node's lanes after the first.
    #[n(23)]
    pub later_disks: Option<Vec<u32>>,
    /// The sender keeps links to hosts in other lanes than its own.
    #[cbor(n(24), default)]
    pub needs_all_lanes: bool,
    /// How many lanes its node runs. The map may not have heard yet.
    #[n(25)]
    pub running_lanes: Option<u8>,
    /// How much more its disk could take. It says so only while some node is missing.
    #[n(26)]
    pub capacity: Option<Capacity>,
}

/// What decides whether a node has room for further replicas.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Capacity {
    #[n(0)]
    pub free_bytes: u64,
    /// The mean size of the sender's replicas.
    #[n(1)]
    pub replica_bytes: u64,
}

/// A copy of a shard as it was at this `index`, on its way `to` a replica.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Copying {
    #[n(0)]
    pub shard: ShardId,
    #[n(1)]
    pub to: ReplicaId,
    #[n(2)]
    pub index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Restored {
    #[n(0)]
    pub era: u64,
    #[n(1)]
    pub shards: u16,
}

/// A leader that hears a majority. It holds off elections.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Claim {
    #[n(0)]
    pub shard: ShardId,
    #[n(1)]
    pub term: u64,
    /// It has applied all earlier terms, is not handing over, and does not wait for a second copy.
    #[n(2)]
    pub serving: bool,
    /// It hears as many voters as the shard should have.
    #[n(3)]
    pub whole: bool,
    /// The voters with room on their disks are no majority.
    #[n(4)]
    pub disks_full: bool,
}

/// What a node has of a shard.
#[derive(Clone, Encode, Decode)]
pub(crate) enum Answer {
    #[n(0)]
    Stands(#[n(0)] ReplicaStatus),
    /// Its replica is set aside, and may come back for its vote.
    #[n(1)]
    Damaged,
    #[n(2)]
    Absent,
}

impl Answer {
    pub(crate) fn replica_status(&self) -> Option<&ReplicaStatus> {
        if let Self::Stands(replica_status) = self { Some(replica_status) } else { None }
    }
}

/// Where a replica stands.
#[derive(Clone, Encode, Decode)]
pub(crate) struct ReplicaStatus {
    #[n(0)]
    pub id: ReplicaId,
    #[n(1)]
    pub term: u64,
    #[n(2)]
    pub last: Position,
    #[n(3)]
    pub members: Members,
    /// The members after each change that is in its log, and not yet applied.
    #[n(4)]
    pub proposed: Vec<Members>,
    /// It has forgotten nothing, or has caught up since.
    #[n(5)]
    pub trusted: bool,
    /// It is known to have forgotten something.
    #[n(6)]
    pub is_old: bool,
    /// See [`Host::unvouched_term`](crate::Host::unvouched_term).
    #[n(7)]
    pub unvouched_term: Option<u64>,
}

/// Part of a copy of a shard.
#[derive(Encode, Decode)]
pub(crate) struct Chunk {
    #[n(0)]
    pub shard: ShardId,
    #[n(1)]
    pub to: ReplicaId,
    #[n(2)]
    pub copy: u64,
    #[n(3)]
    pub body: ChunkBody,
}

#[derive(Encode, Decode)]
pub(crate) enum ChunkBody {
    #[n(0)]
    Offer,
    /// What the last summary lacked of the state at this checkpoint.
    #[n(1)]
    Part(#[n(0)] Part, #[n(1)] Box<Checkpoint>),
    /// The last summary had records that the sender has not.
    #[n(2)]
    Diverged,
    /// The next bytes of the pieces of a part that takes several frames.
    #[n(3)]
    Front(#[cbor(n(0), with = "cbor::bytes")] Bytes),
    /// An offer of the state after just so many commands, which other senders may have begun on.
    #[n(4)]
    OfferOf(#[n(0)] u64),
}

#[derive(Encode, Decode)]
pub(crate) enum ChunkAnswer {
    /// All before this summary is on the receiver's disk.
    #[n(0)]
    Wants(#[n(0)] Summary),
    #[n(1)]
    Whole,
    #[n(2)]
    Refused,
    /// The last [`ChunkBody::Front`] has arrived.
    #[n(3)]
    More,
}

/// The fields of a Raft message that this host uses.
#[derive(Encode, Decode)]
pub(crate) struct RaftMessage {
    #[n(0)]
    kind: u8,
    #[n(1)]
    pub to: ReplicaId,
    #[n(2)]
    pub from: ReplicaId,
    #[n(3)]
    term: u64,
    #[n(4)]
    log_term: u64,
    #[n(5)]
    index: u64,
    #[n(6)]
    commit: u64,
    #[n(7)]
    commit_term: u64,
    #[n(8)]
    rejected_at: Option<u64>,
    #[cbor(n(9), with = "cbor::bytes")]
    context: Bytes,
    /// From a leader: every replica has the log up to here.
    #[n(10)]
    pub shared: u64,
    /// Term, whether it changes the members, and data. Their indexes follow `index`.
    #[n(11)]
    entries: Vec<(u64, bool, Blob)>,
}

const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
    MessageType::MsgTimeoutNow,
];

impl RaftMessage {
    pub(crate) fn pack(message: Message, shared: u64) -> Option<Self> {
        let entries = message.entries.into_iter();
        Some(Self {
            kind: KINDS.iter().position(|kind| *kind == message.msg_type)? as u8,
            to: message.to,
            from: message.from,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            rejected_at: message.reject.then_some(message.reject_hint),
            context: message.context,
            shared,
            entries: entries
                .map(|entry| {
                    (entry.term, entry.entry_type != EntryType::EntryNormal, Blob(entry.data))
                })
                .collect(),
        })
    }

    /// Whether it is a heartbeat, or the answer to one, that no read waits for.
    fn is_routine(&self) -> bool {
        let kind = KINDS.get(usize::from(self.kind));
        self.context.is_empty()
            && matches!(kind, Some(MessageType::MsgHeartbeat | MessageType::MsgHeartbeatResponse))
    }

    pub(crate) fn unpack(self) -> Option<Message> {
        let entries = self.entries.into_iter().zip(self.index + 1..).map(
            |((term, members, Blob(data)), index)| {
                let entry_type =
                    if members { EntryType::EntryConfChange } else { EntryType::EntryNormal };
                Entry { entry_type, term, index, data, ..Entry::default() }
            },
        );
        Some(Message {
            msg_type: *KINDS.get(usize::from(self.kind))?,
            to: self.to,
            from: self.from,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.rejected_at.is_some(),
            reject_hint: self.rejected_at.unwrap_or(0),
            context: self.context,
            entries: entries.collect(),
            ..Message::default()
        })
    }
}
