//! What hosts send each other. A frame is a [`Header`] and then [`Item`]s to its end.

use std::collections::BTreeSet;

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};

use crate::incarnation::{Fences, Incarnation};
use crate::kv::Damage;
use crate::speed::{Slow, Stamp};
use crate::stored::{Charter, Checkpoint, Mark, Members, Position, ReplicaId};
use crate::transfer::{Part, Summary};
use crate::{Admin, AdminError, ClusterMap, NodeId, ShardId};

pub(crate) const VERSION: u8 = 2;

#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    pub version: u8,
    pub cluster: Option<u32>,
    pub mark: Mark,
    pub incarnation: Incarnation,
    /// What the sender knows of other nodes' incarnations, on a new link and after each change.
    pub fences: Option<Fences>,
    /// A frame that may wait for a later one has none.
    pub stamp: Option<Stamp>,
    /// Later frames may have passed this one, so it says nothing of its sender's present state.
    pub is_bulk: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Item {
    Beat(Beat),
    Raft(ShardId, RaftMessage),
    /// The sender has no such replica. If that is another node's, an operator has given it up.
    Missing(ShardId, ReplicaId),
    /// Where does your replica stand? Asked in the named round, by one that has applied this much.
    Ask(ShardId, u32, Position),
    Answer(ShardId, u32, Answer),
    Cluster(Box<(Charter, ClusterMap)>),
    Admin(u64, Admin),
    AdminAnswer(u64, Result<(), AdminError>),
    Chunk(Box<Chunk>),
    /// The answer to the last chunk of the numbered copy.
    ChunkAnswer(u64, Box<ChunkAnswer>),
    /// The sender can't read these records.
    AskRecords(ShardId, Damage),
    Records(ShardId, Damage, Vec<(u64, Bytes)>),
}

impl Item {
    /// Whether it can be large, and may come late.
    pub(crate) fn is_bulk(&self) -> bool {
        match self {
            Self::Chunk(chunk) => !matches!(chunk.body, ChunkBody::Offer | ChunkBody::OfferOf(_)),
            Self::ChunkAnswer(_, answer) => matches!(**answer, ChunkAnswer::Wants(_)),
            Self::Records(..) => true,
            _ => false,
        }
    }
}

/// One node's heartbeat to another, for all groups at once.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Beat {
    /// The receiver's run, if the sender hears it.
    pub hears: Option<u32>,
    /// How many writes the sender saw the receiver's earlier runs reach.
    pub saw: Vec<(Incarnation, u64)>,
    pub map_version: u64,
    /// The era of the latest operator's word that the sender knows of, or 0.
    pub era: u64,
    /// The sender has never been in a cluster, so it may found one.
    pub is_new: bool,
    /// Before founding: the backup that the disk was restored from.
    pub restored: Option<Restored>,
    pub disk_full: bool,
    /// It is too full to take any entry, even where it is needed.
    pub reserve_spent: bool,
    /// A write to the sender's disk is overdue.
    pub disk_hung: bool,
    /// The sender is about to stop.
    pub stopping: bool,
    /// The sender leads a group that is short of a healthy voter, or has damaged history.
    pub degraded: bool,
    /// The nodes whose voters are far behind in a group that the sender leads.
    pub behind: BTreeSet<NodeId>,
    /// The nodes of its map that the sender has no working link to.
    pub unreached: BTreeSet<NodeId>,
    /// The sender should not be handed leadership.
    pub unfit: bool,
    /// It only lacks a link, so it still leads better than a node that is full or stopping.
    pub is_only_cut: bool,
    /// How long the sender may fall quiet without having failed. It is longer under overload.
    pub silence_ms: u64,
    /// The same in calm, by the sender's settings.
    pub usual_silence_ms: u64,
    /// The peers that the sender finds slow.
    pub suspects: Vec<Slow>,
    pub claims: Vec<Claim>,
    /// The shards whose replicas on the sender take no part yet, in order.
    pub waiting: Vec<ShardId>,
    /// The shards of which the sender should have a replica and has none that works, in order.
    pub lacking: Vec<ShardId>,
    /// The shards whose replicas on the sender are damaged, and kept for their votes, in order.
    pub limping: Vec<ShardId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Restored {
    pub era: u64,
    pub shards: u16,
}

/// A leader that hears a majority. It holds off elections.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub shard: ShardId,
    pub term: u64,
    /// It has applied all earlier terms, is not handing over, and does not wait for a second copy.
    pub serving: bool,
    /// It hears as many voters as the shard should have.
    pub whole: bool,
    /// The voters with room on their disks are no majority.
    pub disks_full: bool,
}

/// What a node has of a shard.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Answer {
    Stands(Standing),
    /// Its replica is set aside, and may come back for its vote.
    Damaged,
    Absent,
}

impl Answer {
    pub(crate) fn standing(&self) -> Option<&Standing> {
        if let Self::Stands(standing) = self { Some(standing) } else { None }
    }
}

/// Where a replica stands.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Standing {
    pub id: ReplicaId,
    pub term: u64,
    pub last: Position,
    pub members: Members,
    /// The members after each change that is in its log, and not yet applied.
    pub proposed: Vec<Members>,
    /// It has forgotten nothing, or has caught up since.
    pub trusted: bool,
    /// It is known to have forgotten something.
    pub is_old: bool,
}

/// Part of a copy of a shard.
#[derive(Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub shard: ShardId,
    pub to: ReplicaId,
    pub copy: u64,
    pub body: ChunkBody,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ChunkBody {
    Offer,
    /// What the last summary lacked of the state at this checkpoint.
    Part(Part, Checkpoint),
    /// The last summary had records that the sender has not.
    Diverged,
    /// The next bytes of the pieces of a part that takes several frames.
    Front(Bytes),
    /// An offer of the state after just so many commands, which other senders may have begun on.
    OfferOf(u64),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ChunkAnswer {
    /// All before this summary is on the receiver's disk.
    Wants(Summary),
    Whole,
    Refused,
    /// The last [`ChunkBody::Front`] has arrived.
    More,
}

/// The fields of a Raft message that this host uses.
#[derive(Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    kind: u8,
    pub to: ReplicaId,
    pub from: ReplicaId,
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    rejected_at: Option<u64>,
    context: Bytes,
    /// From a leader: every replica has the log up to here.
    pub shared: u64,
    /// Term, whether it changes the members, and data. Their indexes follow `index`.
    entries: Vec<(u64, bool, Bytes)>,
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
                .map(|entry| (entry.term, entry.entry_type != EntryType::EntryNormal, entry.data))
                .collect(),
        })
    }

    /// Whether it is a heartbeat, or the answer to one, that no read waits for.
    pub(crate) fn is_routine(&self) -> bool {
        let kind = KINDS.get(usize::from(self.kind));
        self.context.is_empty()
            && matches!(kind, Some(MessageType::MsgHeartbeat | MessageType::MsgHeartbeatResponse))
    }

    pub(crate) fn unpack(self) -> Option<Message> {
        let entries =
            self.entries.into_iter().zip(self.index + 1..).map(|((term, members, data), index)| {
                let entry_type =
                    if members { EntryType::EntryConfChange } else { EntryType::EntryNormal };
                Entry { entry_type, term, index, data, ..Entry::default() }
            });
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
