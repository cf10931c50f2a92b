//! What a gateway may know of the cluster without asking. None of it names a replica's state, and
//! every core holds a copy.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternpost_replica::{ClusterMap, Liveness, ShardId, Slow};
use lanternpost_store::Times;
use lanternpost_wire::{Failure, NodeId, Outage, Retired, Version};

use crate::{
    Host, backup::Coverage, links::Links, outage::unavailable, removals::Removals, time::Moment,
};

/// The part of the view that seldom changes.
pub(crate) struct Snapshot {
    pub map: Option<Arc<ClusterMap>>,
    retired: Retired,
    leaders: Vec<Option<NodeId>>,
    liveness: BTreeMap<NodeId, Liveness>,
    slow_nodes: Vec<Slow>,
    distance_ms: u64,
    patience: u64,
    era: u64,
    active_version: Version,
    backups: Coverage,
}

impl Snapshot {
    /// `map` is a copy of the host's, if there is one at hand.
    pub fn of(
        host: &Host,
        map: Option<Arc<ClusterMap>>,
        backups: &Coverage,
        links: &Links,
        removals: &Removals,
    ) -> Self {
        let map = map.or_else(|| host.map().cloned().map(Arc::new));
        let shards = map.as_ref().map_or(0, |map| map.placement.len() as ShardId);
        let nodes = map.iter().flat_map(|map| map.nodes.keys().copied()).chain(links.nodes());
        Self {
            retired: host.map().map(|map| removals.retired(map)).unwrap_or_default(),
            leaders: (0..shards).map(|shard| host.leader(shard)).collect(),
            liveness: nodes.map(|node| (node, host.liveness(node))).collect(),
            slow_nodes: host.slow_nodes().collect(),
            distance_ms: host.distance_ms(),
            patience: host.patience(),
            era: host.era(),
            active_version: host.active_version(),
            backups: backups.clone(),
            map,
        }
    }

    /// Whether the host has changed in a way that no event tells of.
    pub fn is_behind(&self, host: &Host) -> bool {
        (self.era, self.active_version) != (host.era(), host.active_version())
    }
}

/// The map, the leaders, liveness, the time, and what backups hold.
#[derive(Clone, Copy)]
pub(crate) struct ClusterView<'a> {
    snapshot: &'a Snapshot,
    moment: &'a Moment,
    pub backups: &'a Coverage,
}

impl<'a> ClusterView<'a> {
    pub fn new(snapshot: &'a Snapshot, moment: &'a Moment) -> Self {
        Self { snapshot, moment, backups: &snapshot.backups }
    }

    pub fn map(self) -> Option<&'a ClusterMap> {
        self.snapshot.map.as_deref()
    }

    /// The nodes whose certificates no longer count.
    pub fn retired(self) -> Retired {
        self.snapshot.retired.clone()
    }

    /// How many shards there are, once the node has the map.
    pub fn shards(self) -> Result<u16, Failure> {
        Ok(self.map().ok_or(unavailable(Outage::NoMajority))?.placement.len() as u16)
    }

    pub fn leader(self, shard: ShardId) -> Option<NodeId> {
        *self.snapshot.leaders.get(usize::from(shard))?
    }

    pub fn liveness(self, node: NodeId) -> Liveness {
        self.snapshot.liveness.get(&node).copied().unwrap_or(Liveness::Down)
    }

    pub fn slow_nodes(self) -> impl Iterator<Item = Slow> {
        self.snapshot.slow_nodes.iter().copied()
    }

    pub fn distance_ms(self) -> u64 {
        self.snapshot.distance_ms
    }

    pub fn patience(self) -> u64 {
        self.snapshot.patience
    }

    pub fn era(self) -> u64 {
        self.snapshot.era
    }

    pub fn active_version(self) -> Version {
        self.snapshot.active_version
    }

    /// The Unix time, as far as it is known.
    pub fn unix_ms(self) -> u64 {
        self.moment.unix_ms
    }

    /// The Unix time, if it is sure enough to label something that is kept.
    pub fn date(self) -> Result<u64, Failure> {
        self.moment.is_sure.then_some(self.moment.unix_ms).ok_or(unavailable(Outage::NoMajority))
    }

    /// It is as sure as [`Self::date`].
    pub fn uptime(self) -> Option<lanternpost_wire::Uptime> {
        self.moment.uptime
    }

    /// The running time, if it is current.
    pub fn times(self) -> Result<Times, Failure> {
        self.moment.times.ok_or(unavailable(Outage::NoMajority))
    }
}
