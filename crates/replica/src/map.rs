//! The list of nodes, and where each shard belongs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// How to reach a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    /// Its number.
    pub id: NodeId,
    /// Its name, for people.
    pub name: String,
    /// Its address. The host only passes it on.
    pub addr: String,
    /// Its failure domain, or empty.
    pub zone: String,
}

/// Whether a node should hold replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeState {
    /// It takes its share.
    Active,
    /// An operator is emptying it.
    Draining,
    /// It stayed out of reach, so others take its share until it returns.
    Dead,
    /// It has left for good.
    Removed,
}

/// A node as the map records it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// How to reach it.
    pub info: NodeInfo,
    /// Whether it should hold replicas.
    pub state: NodeState,
}

/// The state of the map group. Every node keeps the newest version that it has heard of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Grows with every change.
    pub version: u64,
    /// Grows with every restore from a backup.
    pub era: u64,
    /// How many replicas each shard should have.
    pub replicas: u8,
    /// Every node that ever joined.
    pub nodes: BTreeMap<NodeId, Member>,
    /// For each shard, the nodes that should hold it, with the one that should lead it first.
    pub placement: Vec<Vec<NodeId>>,
}

/// A change to the list of nodes. Asking twice does no harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admin {
    /// Adds a node, or updates its address. A node asks this for itself when it starts.
    Join(NodeInfo),
    /// Moves all replicas off a node.
    Drain(NodeId),
    /// Ends a drain.
    Resume(NodeId),
    /// Moves all replicas off a node, and retires its number.
    Remove(NodeId),
}

/// Why an [`Admin`] request failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdminError {
    /// The node never joined, or was removed.
    #[error("the cluster has no such node")]
    NoSuchNode,
    /// The remaining nodes could not hold every replica.
    #[error("too few nodes would be left to hold every replica; add one first")]
    TooFewNodes,
    /// The map group did not answer in time.
    #[error("the nodes that keep the map did not answer; the change may still happen")]
    TimedOut,
}
