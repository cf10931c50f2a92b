//! The numbers that name things.

/// A node's number: from 1, and never reused within a cluster.
pub type NodeId = u16;

/// A shard's number: from 0, below [`Config::shards`](crate::Config::shards).
pub type ShardId = u16;

/// A version of the protocol, which covers frames and commands alike.
pub type Version = u16;

/// Names one replica's data on one disk. A copy of a shard is received into a new slot, so that
/// switching to it is one write to the log.
pub(crate) type Slot = u32;

/// The group that keeps the map.
pub(crate) const MAP_GROUP: ShardId = ShardId::MAX;
