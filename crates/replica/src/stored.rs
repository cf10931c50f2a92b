//! The host's own records on disk.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_cbor::Tagged;
use minicbor::{Decode, Encode};
use raft::eraftpb::ConfState;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

pub(crate) use crate::ids::MAP_GROUP;
use crate::ids::Slot;
use crate::legacy::v2_map;
use crate::{ClusterMap, DiskError, NodeId, ShardId, node_of_host};

/// The first byte of every record, after which it is in the postcard format. A program reads a disk's
/// [`Mark`] first, and stops at a later format than its own. So a release that a node can go back from
/// keeps this number, and puts what it adds under new keys.
const FORMAT: u8 = 3;

/// The log slot for what concerns the whole node, and its keys.
pub(crate) const NODE_SLOT: Slot = 0;
pub(crate) const MARK_KEY: u8 = b'm';
pub(crate) const CLUSTER_KEY: u8 = b'c';
pub(crate) const RESTORED_KEY: u8 = b'b';
/// A restore has begun to fill this disk.
pub(crate) const RESTORING_KEY: u8 = b'R';
pub(crate) const OWNER_KEY: u8 = b'o';
pub(crate) const INCARNATIONS_KEY: u8 = b'i';
/// How far the disk had come in the incarnations that ended with a start.
pub(crate) const ENDS_KEY: u8 = b'e';
/// The meetings that the node had had, and that this disk had missed, when it last started.
pub(crate) const MISSED_MEETINGS_KEY: u8 = b'M';
/// How often this lane knows its node's disk to have been found old.
pub(crate) const TIMES_OLD_KEY: u8 = b'O';
pub(crate) const ACTIVE_VERSION_KEY: u8 = b'v';
pub(crate) const ERA_KEY: u8 = b'E';
pub(crate) const BRIEFING_KEY: u8 = b'Q';
pub(crate) const FOLLOWED_KEY: u8 = b'B';
pub(crate) const FOLLOWERS_KEY: u8 = b'W';
pub(crate) const RUNNING_TIME_KEY: u8 = b't';
pub(crate) const SCRUB_KEY: u8 = b's';
/// No slot up to this one is used again, so old state can't be taken for another shard's.
pub(crate) const LAST_SLOT_KEY: u8 = b'l';
/// The key of the shard that a partial copy is of, in its own slot, unless that has a replica.
pub(crate) const PARTIAL_KEY: u8 = b'p';
/// The key of a [`ReplicaRecord`] in its own slot.
pub(crate) const REPLICA_KEY: u8 = b'r';
/// Beside it: the incarnation in which the replica was last known to have forgotten nothing.
pub(crate) const WHOLE_IN_KEY: u8 = b'w';
/// And whether it may not serve as its shard's only voter.
pub(crate) const WENT_ALONE_KEY: u8 = b'a';
/// And which keys each of its latest flushes has written.
pub(crate) const REWRITES_KEYS: std::ops::Range<u8> = 128..144;
/// And whether a backup has shown that its shard has lost entries.
pub(crate) const FORKED_KEY: u8 = b'f';
/// And the latest term after which its shard went on with too few to vouch for its disks.
pub(crate) const UNVOUCHED_KEY: u8 = b'u';
/// And the size of the flushed entries that its log kept for others, as of some index.
pub(crate) const KEPT_KEY: u8 = b'k';

/// Stands in a partial copy for its checkpoint, and decodes as damage.
pub(crate) const NO_CHECKPOINT: &[u8] = &[FORMAT];

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT]).expect("the host's types always serialise")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DiskError> {
    match bytes.split_first() {
        Some((1..=FORMAT, body)) => {
            postcard::from_bytes(body).map_err(|error| DiskError::Damaged(error.to_string()))
        }
        _ => Err(DiskError::Failed(
            "the data was written by a newer version; upgrade this node".into(),
        )),
    }
}

/// For the map, which nodes of different versions share, and to which a later one may add fields.
pub(crate) fn encode_tagged(value: &impl Encode<()>) -> Vec<u8> {
    encode(&Tagged(value))
}

pub(crate) fn decode_tagged<T>(bytes: &[u8]) -> Result<T, DiskError>
where
    T: DeserializeOwned + for<'b> Decode<'b, ()>,
{
    if v2_map::is_untagged(bytes) {
        decode(bytes)
    } else {
        decode(bytes).map(|Tagged(value)| value)
    }
}

/// A Raft id: the node, and the date of the list that added the replica. So none is ever reused.
pub(crate) type ReplicaId = u64;

pub(crate) fn replica_id(node: NodeId, added_at: u64) -> ReplicaId {
    added_at << NodeId::BITS | u64::from(node)
}

pub(crate) fn node_of(id: ReplicaId) -> NodeId {
    id as NodeId
}

/// On how many machines these replicas are. Two in one node's lanes are one copy.
pub(crate) fn machines<'a>(ids: impl IntoIterator<Item = &'a ReplicaId>) -> usize {
    BTreeSet::from_iter(ids.into_iter().map(|id| node_of_host(node_of(*id)))).len()
}

pub(crate) fn added_at(id: ReplicaId) -> u64 {
    id >> NodeId::BITS
}

/// How far a node's log has come. It is in every write to the log and every frame to a peer.
///
/// On disks of version 0.2.0 one more number follows it, which decoding ignores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Mark {
    /// Drawn when the disk was empty.
    #[n(0)]
    pub disk: u32,
    /// Drawn when the process started, or gave up its incarnation.
    #[n(1)]
    pub run: u32,
    /// How many writes the disk's log has had.
    #[n(2)]
    pub writes: u64,
}

/// The node whose data a disk holds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Owner {
    pub authority: u64,
    pub node: NodeId,
}

/// How a cluster began.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Charter {
    #[n(0)]
    pub id: u32,
    /// Only these disks may create the first replicas.
    #[n(1)]
    pub disks: BTreeMap<NodeId, u32>,
    #[n(2)]
    pub map: ClusterMap,
}

/// A place in a group's log, ordered as Raft compares logs.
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
pub struct Position {
    /// The term of the entry.
    #[n(0)]
    pub term: u64,
    /// Its index.
    #[n(1)]
    pub index: u64,
}

/// Where every group's log starts.
pub(crate) const ORIGIN: Position = Position { term: 1, index: 1 };

/// A group's replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Members {
    /// The index of the entry that made the list, until the group jumps. From then on it is past
    /// every index, and grows by one with each change.
    #[n(0)]
    pub date: u64,
    #[n(1)]
    pub voters: Vec<ReplicaId>,
    #[n(2)]
    pub learners: Vec<ReplicaId>,
    /// A stored list ends before this unless there is one, so the list must end its record.
    #[n(3)]
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "unless_ended")]
    pub swap: Option<Swap>,
}

/// Two voters, of which one is taking the other's place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Swap {
    #[n(0)]
    pub leaver: ReplicaId,
    #[n(1)]
    pub joiner: ReplicaId,
}

fn unless_ended<'a, D: Deserializer<'a>>(rest: D) -> Result<Option<Swap>, D::Error> {
    Ok(Deserialize::deserialize(rest).unwrap_or_default())
}

impl Members {
    pub(crate) fn all(&self) -> impl Iterator<Item = ReplicaId> + '_ {
        self.voters.iter().chain(&self.learners).copied()
    }

    /// Whether a replica was added by now, and is no member any more.
    pub(crate) fn have_removed(&self, id: ReplicaId) -> bool {
        self.date >= added_at(id) && !self.all().any(|member| member == id)
    }

    pub(crate) fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    /// Whether the voters that pass `test` can elect a leader and commit.
    pub(crate) fn is_quorum(&self, test: impl Fn(ReplicaId) -> bool) -> bool {
        let is_majority_without = |out: Option<ReplicaId>| {
            let voters = self.voters.iter().filter(|id| Some(**id) != out);
            voters.clone().filter(|id| test(**id)).count() > voters.count() / 2
        };
        is_majority_without(self.swap.map(|it| it.leaver))
            && self.swap.is_none_or(|it| is_majority_without(Some(it.joiner)))
    }

    pub(crate) fn conf_state(&self) -> ConfState {
        let plain = (self.voters.clone(), self.learners.clone()).into();
        let Some(swap) = self.swap else { return plain };
        let without = |out| self.voters.iter().copied().filter(|id| *id != out).collect();
        ConfState {
            voters: without(swap.leaver),
            voters_outgoing: without(swap.joiner),
            learners_next: vec![swap.leaver],
            ..plain
        }
    }
}

/// What a replica's applied state reflects. It is flushed with that state.
#[derive(Clone, Debug, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Checkpoint {
    #[n(0)]
    pub at: Position,
    #[n(1)]
    pub commands: u64,
    #[n(2)]
    pub members: Members,
}

impl Checkpoint {
    /// Whether a group could start from it: it has a voter, names no one twice, and can count on.
    pub(crate) fn is_sound(&self) -> bool {
        let (ids, numbers) = (self.members.all(), [self.at.term, self.at.index, self.commands]);
        let votes = |id| self.members.voters.contains(&id);
        let is_pair = |it: Swap| it.leaver != it.joiner && votes(it.leaver) && votes(it.joiner);
        !self.members.voters.is_empty()
            && self.members.swap.is_none_or(is_pair)
            && BTreeSet::from_iter(ids.filter(|id| *id != 0)).len() == self.members.all().count()
            && numbers.iter().all(|number| *number < u64::MAX - u64::from(u32::MAX))
    }
}

/// A replica's identity and promises, in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaRecord {
    pub shard: ShardId,
    pub id: ReplicaId,
    pub term: u64,
    pub vote: ReplicaId,
    pub commit: u64,
    /// Set while the replica may have forgotten something, even within one incarnation.
    pub recovering: bool,
    /// The last entry that the log no longer holds.
    pub trimmed: Position,
    /// The state that the replica was created with.
    pub base: Checkpoint,
}

impl ReplicaRecord {
    /// A replica that starts from `base`. Nothing is known of what its id may have promised before.
    pub(crate) fn new(shard: ShardId, id: ReplicaId, base: Checkpoint) -> Self {
        Self {
            shard,
            id,
            term: base.at.term,
            vote: id,
            commit: base.at.index,
            recovering: true,
            trimmed: base.at,
            base,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_with_no_swap_is_stored_as_0_4_0_stored_it() {
        let mut members = Members { date: 9, voters: vec![1, 2, 3, 4], ..Members::default() };
        assert_eq!(encode(&members), [FORMAT, 9, 4, 1, 2, 3, 4, 0]);
        for swap in [None, Some(Swap { leaver: 1, joiner: 4 })] {
            members.swap = swap;
            let base = Checkpoint { at: ORIGIN, commands: 0, members: members.clone() };
            let read: ReplicaRecord = decode(&encode(&ReplicaRecord::new(0, 1, base))).unwrap();
            assert_eq!(read.base.members, members);
        }
    }

    #[test]
    fn a_swaps_quorums_meet_those_of_every_list_that_can_come_before_or_after_it() {
        for count in [4, 6] {
            let without = |out| Members {
                voters: (1..=count).filter(|id| *id != out).collect(),
                ..Members::default()
            };
            let joint = Members { swap: Some(Swap { leaver: 1, joiner: 2 }), ..without(0) };
            for set in 0..1 << count {
                let has = |id| set >> (id - 1) & 1 == 1;
                assert!(joint.is_quorum(has) || !without(0).is_quorum(has));
                for other in [without(0), without(1), without(2), joint.clone()] {
                    assert!(!(joint.is_quorum(has) && other.is_quorum(|id| !has(id))));
                }
            }
        }
    }
}
