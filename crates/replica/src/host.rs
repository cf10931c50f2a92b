//! The host.
#![allow(unused_variables, dead_code)]
use crate::*;
use bytes::Bytes;
/// All of one node's replicas. Times are milliseconds on any clock that never goes back.
pub struct Host<M: Machine>(Vec<M>, M::Config);
impl<M: Machine> Host<M> {
    /// Loads what the disk holds.
    pub fn open(
        config: Config,
        machines: M::Config,
        disk: Disk,
        now_ms: u64,
    ) -> Result<Self, DiskError> {
        todo!()
    }
    /// Takes a frame from a peer.
    pub fn receive(&mut self, from: NodeId, frame: Bytes) {
        todo!()
    }
    /// A link to `peer` is open.
    pub fn link_up(&mut self, peer: NodeId) {
        todo!()
    }
    /// The link to `peer` closed.
    pub fn link_down(&mut self, peer: NodeId) {
        todo!()
    }
    /// Takes a job's result.
    pub fn job_done(&mut self, done: Done) {
        todo!()
    }
    /// Proposes a command.
    pub fn propose(&mut self, shard: ShardId, command: Bytes) -> Result<Token, Refusal> {
        todo!()
    }
    /// Asks for a linearizable read, on the leader.
    pub fn read_barrier(&mut self, shard: ShardId) -> Result<Token, Refusal> {
        todo!()
    }
    /// Acts on all input since the last call, and on timers.
    pub fn advance(&mut self, now_ms: u64) {
        todo!()
    }
    /// The next event.
    pub fn next_event(&mut self) -> Option<Event<M::Output>> {
        todo!()
    }
    /// When `advance` is due if nothing else happens.
    pub fn wake_at_ms(&self) -> u64 {
        todo!()
    }
    /// Looks at the local replica, which may be behind. `None` if there is none.
    pub fn read<R>(&mut self, shard: ShardId, look: impl FnOnce(&mut M, &Kv) -> R) -> Option<R> {
        todo!()
    }
    /// How many commands the local replica has applied.
    pub fn applied(&self, shard: ShardId) -> Option<u64> {
        todo!()
    }
    /// Who leads a shard.
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        todo!()
    }
    /// A peer's liveness.
    pub fn liveness(&self, node: NodeId) -> Liveness {
        todo!()
    }
    /// The nodes to keep links to.
    pub fn peers(&self) -> Vec<NodeInfo> {
        todo!()
    }
    /// The map, once the cluster is founded and this node has heard of it.
    pub fn map(&self) -> Option<&ClusterMap> {
        todo!()
    }
    /// Asks, from any node, for a change to the list of nodes.
    pub fn admin(&mut self, request: Admin) -> Token {
        todo!()
    }
    /// Starts handing over all leadership, before a stop.
    pub fn step_aside(&mut self) {
        todo!()
    }
    /// How many groups this node leads.
    pub fn leading(&self) -> usize {
        todo!()
    }
    /// An operator's word that this disk is not an old one.
    pub fn trust_disk(&mut self) {
        todo!()
    }
    /// Metrics and health.
    pub fn status(&self) -> Status {
        todo!()
    }
}
