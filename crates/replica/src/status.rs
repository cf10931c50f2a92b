//! What a host reports for metrics and health checks.

use serde::{Deserialize, Serialize};

use crate::{Liveness, NodeId, ShardId};

/// One node's view of itself and the cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// This node.
    pub node: NodeId,
    /// Each peer's liveness.
    pub peers: Vec<(NodeId, Liveness)>,
    /// The local replicas.
    pub shards: Vec<ShardStatus>,
    /// How many of the cluster's shards have no leader within reach.
    pub leaderless: usize,
    /// The nodes that should keep the map, as far as this node knows.
    pub map_voters: Vec<NodeId>,
    /// Whether this node has just the part in the map group that it should, among whole fellows.
    pub map_is_whole: bool,
    /// Whether this node still has a replica of the map group.
    pub keeps_map: bool,
    /// Whether the disk is full.
    pub disk_full: bool,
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
}

/// One local replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    /// The shard.
    pub shard: ShardId,
    /// What the replica does.
    pub role: Role,
    /// Its Raft term.
    pub term: u64,
    /// How many commands it has applied.
    pub applied: u64,
    /// The nodes that vote.
    pub voters: Vec<NodeId>,
    /// On the leader: how many voters are within reach and have their disks.
    pub healthy_voters: usize,
    /// Whether the voters are just the nodes that the map names.
    pub in_place: bool,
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
