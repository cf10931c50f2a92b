//! What a host reports for metrics and health checks.

use serde::{Deserialize, Serialize};

use crate::{Liveness, NodeId, ShardId, Slow, Version};

/// One node's view of itself and the cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// This node.
    pub node: NodeId,
    /// Among how many lanes it divides its shards. A release that has none says 0.
    #[serde(default)]
    pub lanes: u8,
    /// The newest version that it speaks.
    pub version: Version,
    /// The cluster's active version, as far as it has heard.
    pub active_version: Version,
    /// Each peer's liveness.
    pub peers: Vec<(NodeId, Liveness)>,
    /// The local replicas.
    pub shards: Vec<ShardStatus>,
    /// How many of the cluster's shards have no leader within reach.
    pub leaderless: usize,
    /// Each shard's leader, if it serves and is within reach.
    pub leaders: Vec<Option<NodeId>>,
    /// How many shards led here have fewer healthy voters than the cluster was founded with.
    pub degraded: usize,
    /// Whether any node within reach leads such a shard, or a map that is short of a voter, or has
    /// damaged history.
    pub any_degraded: bool,
    /// The nodes that should keep the map, as far as this node knows.
    pub map_voters: Vec<NodeId>,
    /// Whether this node has just the part in the map group that it should, among whole peer replicas.
    pub map_is_whole: bool,
    /// Whether this node still has a replica of the map group.
    pub keeps_map: bool,
    /// Whether the disk is full.
    pub disk_full: bool,
    /// Whether a write to the disk is overdue.
    pub disk_hung: bool,
    /// The nodes that most of their peers find slow.
    pub slow: Vec<Slow>,
    /// Whether some replica that the map gives this node doesn't vote yet, is far behind, or is
    /// being repaired.
    pub catching_up: bool,
    /// The shards whose replicas here have stopped, since they lack entries that a backup has.
    #[serde(default)]
    pub forked: Vec<ShardId>,
    /// Why the node is not fully serving, in words for an operator. Empty when all is well.
    pub waiting: Vec<String>,
    /// Elections that this node has won since it started, hand-overs included.
    pub elections_won: u64,
    /// Writes to the log since it started.
    pub log_writes: u64,
    /// Bytes of commands in the log now.
    pub log_bytes: u64,
    /// Bytes of shard copies sent since it started.
    pub copied_bytes: u64,
    /// Damaged runs of history that were replaced from other replicas since it started.
    pub repairs: u64,
    /// How often a comparison has found that a replica here differs, since it started.
    #[serde(default)]
    pub differences: u64,
    /// Replicas with such a run that is yet to be replaced.
    pub awaits_repair: usize,
    /// The shards whose replicas here have such a run, or have yet to be searched for more.
    pub damaged_histories: Vec<ShardId>,
    /// How its reads have gone since it started.
    pub reads: ReadCounts,
}

impl Status {
    /// Adds what a later lane of the same node reports.
    pub fn add_lane(&mut self, lane: Self) {
        for (node, theirs) in lane.peers.into_iter().filter(|it| it.1 != Liveness::Up) {
            let own = self.peers.iter_mut().find(|it| *it == &(node, Liveness::Up));
            own.into_iter().for_each(|it| it.1 = theirs);
        }
        // While a replica changes lanes there are two, and the one that does more speaks for the node.
        self.shards.extend(lane.shards);
        self.shards.sort_by_key(|it| (it.shard, it.role as u8));
        self.shards.dedup_by_key(|it| it.shard);
        self.leaders.iter_mut().zip(lane.leaders).for_each(|(own, theirs)| *own = own.or(theirs));
        self.slow.extend(lane.slow);
        self.slow.sort_by_key(|it| it.node);
        self.slow.dedup_by_key(|it| it.node);
        for trouble in lane.waiting {
            if !self.waiting.contains(&trouble) {
                self.waiting.push(trouble);
            }
        }
        self.forked.extend(lane.forked);
        self.damaged_histories.extend(lane.damaged_histories);
        self.any_degraded |= lane.any_degraded;
        self.disk_full |= lane.disk_full;
        self.disk_hung |= lane.disk_hung;
        self.catching_up |= lane.catching_up;
        self.leaderless += lane.leaderless;
        self.degraded += lane.degraded;
        self.elections_won += lane.elections_won;
        self.log_writes += lane.log_writes;
        self.log_bytes += lane.log_bytes;
        self.copied_bytes += lane.copied_bytes;
        self.repairs += lane.repairs;
        self.differences += lane.differences;
        self.awaits_repair += lane.awaits_repair;
        self.reads.misses += lane.reads.misses;
        self.reads.waits += lane.reads.waits;
        self.reads.blocking += lane.reads.blocking;
    }
}

/// Reads that memory could not answer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReadCounts {
    /// Those that were left to another thread.
    pub misses: u64,
    /// Times that a committed entry or a query had to wait for some of those.
    pub waits: u64,
    /// Those that the host's own thread has waited for.
    pub blocking: u64,
}

/// One local replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    /// The shard.
    pub shard: ShardId,
    /// What the replica does.
    pub role: Role,
    /// Its Raft term, shortened after a `trust-disk`.
    pub term: u64,
    /// How many commands it has applied.
    pub applied: u64,
    /// The nodes that vote.
    pub voters: Vec<NodeId>,
    /// On the leader: how many voters are within reach, stay, keep up, and have disks that take writes.
    pub healthy_voters: usize,
    /// Whether the voters are just the nodes that the map names.
    pub in_place: bool,
}

impl ShardStatus {
    /// On how many machines its voters are. A node that is changing its lanes can have two.
    pub fn machines(&self) -> usize {
        std::collections::BTreeSet::from_iter(&self.voters).len()
    }
}

/// What a replica does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It takes proposals.
    Leader,
    /// It votes.
    Follower,
    /// It is catching up, and doesn't vote yet.
    Learner,
    /// It has restarted, and can't yet rule out that its disk is an old one.
    Waiting,
}
