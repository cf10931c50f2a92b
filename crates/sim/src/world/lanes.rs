//! A node's lanes, each with its own part of the disk and its own count of writes.

use lanternpost_node::{Host, NodeLane};
use lanternpost_replica::{
    Config, Kv, LANES_VERSION, Lane, MemoryDisk, OpenError, Outside, ShardId, Status,
};
use lanternpost_store::Shard;
use lanternpost_wire::NodeId;

use super::World;
use super::nodes::Process;

impl Process {
    /// Looks at its replica of a shard. During a change of lanes that is the one that has come furthest.
    pub fn read<R>(
        &mut self,
        shard: ShardId,
        look: impl FnOnce(&mut Shard, &Kv) -> R,
    ) -> Option<R> {
        let lane = self.lanes.iter_mut().max_by_key(|it| it.host().applied(shard))?;
        lane.host_mut().read(shard, look)
    }
}

impl World {
    /// Sets a node's number of lanes. That takes effect when it next starts.
    pub fn set_lanes(&mut self, id: NodeId, lanes: u8) {
        self.note(format_args!("node {id} is given {lanes} lanes"));
        self.slot(id).lanes = Some(lanes);
    }

    /// All the lanes of a node, if it is running.
    pub fn lanes(&self, id: NodeId) -> &[NodeLane] {
        self.process(id).map_or(&[], |process| &process.lanes)
    }

    /// What a running node's lanes report together.
    pub fn node_status(&self, id: NodeId) -> Option<Status> {
        let mut lanes = self.lanes(id).iter().map(|lane| lane.host().status());
        let mut status = lanes.next()?;
        lanes.for_each(|lane| status.add_lane(lane));
        Some(status)
    }

    /// How many groups a node leads, in all its lanes.
    pub fn leading(&self, id: NodeId) -> usize {
        self.lanes(id).iter().map(|lane| lane.host().leading()).sum()
    }

    /// Whether every running node's map says that all replicas are in like lanes.
    pub fn are_lanes_settled(&self) -> bool {
        self.node_ids().into_iter().flat_map(|id| self.lanes(id)).all(|lane| {
            let host = lane.host();
            let own = |map: &lanternpost_replica::ClusterMap| {
                map.nodes.get(&host.status().node).map(|it| it.lane_count())
            };
            host.map().is_some_and(|it| !it.has_mixed_lanes() && own(it) == Some(host.lane().count))
        })
    }

    /// Kills a node, and starts it with one lane's folder as it is on `other`.
    pub fn put_lane_back(&mut self, id: NodeId, lane: u8, other: &MemoryDisk) {
        self.kill_node(id);
        self.note(format_args!("lane {lane} of node {id} is put back"));
        self.disk(id).put_lane_back(lane, other);
        self.start_node(id);
    }

    /// Does something to each of a node's lanes, as its operator or runtime would.
    pub fn operate_lanes(&mut self, id: NodeId, input: impl Fn(&mut NodeLane) + 'static) {
        if let Some(run) = self.process(id).map(|process| process.run) {
            self.feed(id, run, move |process| {
                for lane in &mut process.lanes {
                    process.workers.wake_lane(lane.lane());
                    input(lane);
                }
            });
        }
    }

    /// Opens the lanes that a node is to have, and any further ones that still hold replicas.
    pub(super) fn open_lanes(
        &mut self,
        id: NodeId,
        config: &Config,
        steady_ms: u64,
    ) -> Result<Vec<Host>, OpenError> {
        let (store, miss_rate, usual) = (self.setup.store, self.setup.miss_rate, self.setup.lanes);
        let mut maps =
            self.nodes.values().filter_map(|it| it.process.as_ref()).map(|it| it.lanes[0].host());
        let is_old = maps.any(|it| it.map().is_some() && it.active_version() < LANES_VERSION)
            || self.version.min(config.version) < LANES_VERSION && self.nodes[&id].lanes.is_none();
        let slot = self.slot(id);
        let disk = slot.disk.clone();
        let count =
            if is_old || disk.disk().is_before_lanes() { 1 } else { slot.lanes.unwrap_or(usual) };
        let held = (0..disk.lanes()).rfind(|lane| !disk.lane(*lane).disk().is_vacant());
        let lanes = Lane::all(count, held.map_or(1, |last| last + 1));
        for surplus in lanes[0].running..disk.lanes() {
            disk.put_lane_back(surplus, &MemoryDisk::new());
        }
        while slot.outside.len() < lanes.len() {
            let followers = slot.outside.first().cloned().unwrap_or_default().followers;
            slot.outside.push(Outside { followers, ..Outside::default() });
        }
        slot.most_lanes = slot.most_lanes.max(lanes[0].running);
        disk.lane(lanes[0].running - 1);
        disk.set_miss_rate(miss_rate, config.seed);
        let open = |(lane, outside): (Lane, &Outside)| {
            let disk = disk.lane(lane.index).disk();
            Host::open_lane(config.clone(), store, disk, outside.clone(), lane, steady_ms)
        };
        lanes.into_iter().zip(&slot.outside).map(open).collect()
    }
}
