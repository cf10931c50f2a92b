//! What a gateway may know of the cluster without asking. None of it names a replica's state, and
//! every worker holds a copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lanternpost_replica::{
    ClusterMap, HostId, Lane, Liveness, ShardId, Slow, lane_of, node_of_host,
};
use lanternpost_store::Times;
use lanternpost_wire::{Failure, NodeId, Outage, Retired, Version};

use crate::{
    Host, backup::Coverage, links::Links, outage::unavailable, removals::Removals, time::Moment,
};

/// The part of one lane's view that seldom changes.
pub(crate) struct Snapshot {
    lane: Lane,
    map: Option<Arc<ClusterMap>>,
    hosts: Option<Arc<ClusterMap>>,
    retired: Retired,
    leaders: Vec<Option<NodeId>>,
    liveness: BTreeMap<NodeId, Liveness>,
    slow_nodes: Vec<Slow>,
    still_slow: BTreeSet<NodeId>,
    distance_ms: u64,
    patience: u64,
    era: u64,
    active_version: Version,
    backups: Coverage,
}

impl Snapshot {
    /// It shares the maps of the one `before`, if they still hold.
    pub fn of(
        host: &Host,
        before: Option<&Self>,
        backups: &Coverage,
        links: &Links,
        removals: &Removals,
    ) -> Self {
        let copy = |now: Option<&ClusterMap>, kept: Option<&Arc<ClusterMap>>| {
            kept.filter(|it| Some(&***it) == now).cloned().or_else(|| now.cloned().map(Arc::new))
        };
        let map = copy(host.map(), before.and_then(|it| it.map.as_ref()));
        let hosts = copy(host.map_of_hosts(), before.and_then(|it| it.hosts.as_ref()));
        let shards = map.as_ref().map_or(0, |map| map.placement.len() as ShardId);
        let nodes = hosts.iter().flat_map(|map| map.nodes.keys().copied()).chain(links.nodes());
        Self {
            retired: host.map().map(|map| removals.retired(map)).unwrap_or_default(),
            leaders: (0..shards).map(|shard| host.leader(shard)).collect(),
            liveness: nodes.map(|node| (node, host.liveness(node))).collect(),
            slow_nodes: host.slow_nodes().collect(),
            still_slow: host.still_slow().clone(),
            distance_ms: host.distance_ms(),
            patience: host.patience(),
            era: host.era(),
            active_version: host.active_version(),
            backups: backups.clone(),
            lane: host.lane().clone(),
            map,
            hosts,
        }
    }

    /// Whether the host has changed in a way that no event tells of.
    pub fn is_behind(&self, host: &Host) -> bool {
        (self.era, self.active_version) != (host.era(), host.active_version())
    }
}

/// The map, the leaders, liveness, the time, and what backups hold.
///
/// Peers are hosts, each of which is one lane of a node. A worker sees them as its first lane does, whose
/// peers have their nodes' numbers. Whatever concerns a shard's hosts is asked of [`Self::of`] it.
#[derive(Clone, Copy)]
pub(crate) struct ClusterView<'a> {
    snapshot: &'a Snapshot,
    lanes: &'a [Arc<Snapshot>],
    moment: &'a Moment,
    pub backups: &'a Coverage,
}

impl<'a> ClusterView<'a> {
    /// A worker has each lane's snapshot, and a lane has only its own.
    pub fn new(lanes: &'a [Arc<Snapshot>], moment: &'a Moment) -> Self {
        Self { snapshot: &lanes[0], lanes, moment, backups: &lanes[0].backups }
    }

    /// As the lane sees it through which this node reaches `shard`.
    pub fn of(self, shard: ShardId) -> Self {
        Self { snapshot: &self.lanes[usize::from(lane_of(shard, self.lanes.len() as u8))], ..self }
    }

    pub fn each_lane(self) -> impl Iterator<Item = Self> {
        self.lanes.iter().map(move |snapshot| Self { snapshot, ..self })
    }

    /// Whose view it is.
    pub fn lane(self) -> &'a Lane {
        &self.snapshot.lane
    }

    /// The hosts that should hold a shard, with the one that should lead it first.
    pub fn hosts_of(self, shard: ShardId) -> Option<&'a [HostId]> {
        Some(self.of(shard).snapshot.hosts.as_ref()?.placement.get(usize::from(shard))?)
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

    pub fn leader(self, shard: ShardId) -> Option<HostId> {
        *self.of(shard).snapshot.leaders.get(usize::from(shard))?
    }

    /// The node of that leader, as devices know it.
    pub fn leading_node(self, shard: ShardId) -> Option<NodeId> {
        self.leader(shard).map(node_of_host)
    }

    pub fn liveness(self, node: NodeId) -> Liveness {
        self.snapshot.liveness.get(&node).copied().unwrap_or(Liveness::Down)
    }

    pub fn slow_nodes(self) -> impl Iterator<Item = Slow> {
        self.snapshot.slow_nodes.iter().copied()
    }

    pub fn is_still_slow(self, node: NodeId) -> bool {
        self.snapshot.still_slow.contains(&node)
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
        self.lanes.iter().map(|it| it.active_version).max().unwrap_or_default()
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
