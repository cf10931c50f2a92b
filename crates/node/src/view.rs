//! What a gateway may know of the cluster without asking. None of it names a replica's state, so
//! every core of a node could hold a copy.

use lanternpost_replica::{ClusterMap, Liveness, ShardId, Slow};
use lanternpost_store::Times;
use lanternpost_wire::{Failure, NodeId, Outage, Version};

use crate::{Host, backup::Coverage, outage::unavailable, time::Timekeeper};

/// The map, the leaders, liveness, the time, and what backups hold.
#[derive(Clone, Copy)]
pub(crate) struct ClusterView<'a> {
    host: &'a Host,
    time: &'a Timekeeper,
    pub backups: &'a Coverage,
}

impl<'a> ClusterView<'a> {
    pub fn new(host: &'a Host, time: &'a Timekeeper, backups: &'a Coverage) -> Self {
        Self { host, time, backups }
    }

    pub fn map(self) -> Option<&'a ClusterMap> {
        self.host.map()
    }

    /// How many shards there are, once the node has the map.
    pub fn shards(self) -> Result<u16, Failure> {
        Ok(self.map().ok_or(unavailable(Outage::NoMajority))?.placement.len() as u16)
    }

    pub fn leader(self, shard: ShardId) -> Option<NodeId> {
        self.host.leader(shard)
    }

    pub fn liveness(self, node: NodeId) -> Liveness {
        self.host.liveness(node)
    }

    pub fn slow_nodes(self) -> impl Iterator<Item = Slow> {
        self.host.slow_nodes()
    }

    pub fn distance_ms(self) -> u64 {
        self.host.distance_ms()
    }

    pub fn era(self) -> u64 {
        self.host.era()
    }

    pub fn active_version(self) -> Version {
        self.host.active_version()
    }

    /// The Unix time, as far as it is known.
    pub fn unix_ms(self) -> u64 {
        self.time.clocks.unix_ms(self.time.now)
    }

    /// The Unix time, if it is sure enough to label something that is kept.
    pub fn date(self) -> Result<u64, Failure> {
        self.time.clocks.date(self.time.now)
    }

    /// The running time, if it is current.
    pub fn times(self) -> Result<Times, Failure> {
        self.time.running.times(self.map())
    }
}
