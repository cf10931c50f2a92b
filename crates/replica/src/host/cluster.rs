//! Founding a cluster, spreading its map, and changing it.

use std::collections::BTreeMap;

use rand::RngExt;

use super::Host;
use crate::backup::restored_slot;
use crate::disk::LogOp;
use crate::frame::Item;
use crate::stored::{
    self, CLUSTER_KEY, Charter, Checkpoint, MAP_GROUP, Members, NODE_SLOT, ORIGIN, RESTORED_KEY,
    RUNNING_TIME_KEY, ReplicaRecord, replica_id,
};
use crate::{
    Admin, AdminError, ClusterMap, Disk, Event, Machine, Member, NodeId, NodeInfo, NodeState,
    ShardId, Token,
};

const ADMIN_TIMEOUT_MS: u64 = 10_000;
/// How long a node that was given up for dead must stay up before it takes shards again.
const PROBATION_MS: u64 = 5_000;

/// How many maps are remembered, so that a node that returns gets back the shards that it still has.
const EARLIER_MAPS: usize = 64;

/// Operators' requests that are still open, by token, with their deadlines.
pub(super) type Wishes = BTreeMap<u64, (Admin, u64)>;

impl Disk {
    /// Whether a restore has filled it, and has finished.
    pub fn is_restored(&self) -> bool {
        self.log.get(NODE_SLOT, RESTORED_KEY).is_some()
    }
}

impl<M: Machine> Host<M> {
    /// The nodes to keep links to. Links from others, such as joining nodes, are welcome too.
    pub fn peers(&self) -> Vec<NodeInfo> {
        let mut nodes = match self.cx.map() {
            // A removed node may still be handing over its replicas, for as long as it stays up.
            Some(map) => map
                .nodes
                .values()
                .filter(|member| member.state.is_in_cluster() || self.cx.is_up(member.info.id))
                .map(|member| member.info.clone())
                .collect(),
            None => self.cx.config.founders.clone(),
        };
        nodes.retain(|node| node.id != self.cx.me());
        nodes
    }

    /// Asks, from any node, for a change to the list of nodes. It ends in [`Event::AdminDone`].
    pub fn admin(&mut self, request: Admin) -> Token {
        let token = self.token();
        self.wishes.insert(token.0, (request, self.cx.now_ms + ADMIN_TIMEOUT_MS));
        token
    }

    /// The number that was drawn when its cluster was founded.
    pub fn cluster_id(&self) -> Option<u32> {
        self.cx.cluster.as_ref().map(|(charter, _)| charter.id)
    }

    /// Records how long the cluster has served, after that count's generation. A backup does not carry that.
    pub fn save_running_time(&mut self, count: (u64, u64)) {
        self.cx.ops.push(LogOp::Put(NODE_SLOT, RUNNING_TIME_KEY, stored::encode(&count)));
    }

    /// That record, or zeros.
    pub fn saved_running_time(&self) -> (u64, u64) {
        let saved = self.cx.disk.log.get(NODE_SLOT, RUNNING_TIME_KEY);
        saved.and_then(|bytes| stored::decode(&bytes).ok()).unwrap_or_default()
    }

    /// Whether a call from `peer`, which is of this era and of `cluster`, shows that this node's
    /// cluster is a second one.
    ///
    /// A node calls only those in its map, so this one has been in the caller's cluster. Its
    /// founders must have lost all that they had, and founded again without the nodes added since.
    pub fn is_second_founding(&self, peer: NodeId, cluster: u32) -> bool {
        self.cx.cluster.as_ref().is_some_and(|(charter, map)| {
            charter.id != cluster
                && !map.nodes.contains_key(&peer)
                && map.nodes.keys().eq(charter.map.nodes.keys())
        })
    }

    /// Whether the node has been in a cluster, though its disk may no longer show it.
    pub(super) fn has_past(&self) -> bool {
        self.cx.cluster.is_some()
            || self.identity.outside.has_joined
            || self.cx.disk.was_damaged
            || self.identity.was_counted && self.restored.is_none()
    }

    pub(super) fn tick_cluster(&mut self) {
        let Some(map) = self.cx.map() else {
            if !self.identity.outside.awaits_order {
                self.found(self.mark.disk);
            }
            return;
        };
        if !self.ticks.is_multiple_of(2) {
            return;
        }
        let me = &self.cx.config.me;
        let is_listed = (map.nodes.get(&me.id))
            .is_some_and(|it| it.info == *me && it.state != NodeState::Reserved);
        // No token is 0, so the answer to a node's own request to join goes nowhere.
        let join = (!is_listed).then(|| (0, (Admin::Join(me.clone()), u64::MAX)));
        for (token, (request, deadline_ms)) in self.wishes.clone().into_iter().chain(join) {
            match self.leader(MAP_GROUP) {
                _ if self.cx.now_ms >= deadline_ms => {
                    self.end_wish(token, Err(AdminError::TimedOut))
                }
                Some(node) if node == self.cx.me() => self.take_admin(node, token, &request),
                Some(node) => self.cx.links.send(node, &Item::Admin(token, request)),
                None => {}
            }
        }
        self.time_absences();
        self.watch_nodes();
    }

    /// Its disk's number, if it is the first founder and could [found](Host::found) a cluster now.
    pub fn founding_disk(&self) -> Option<u32> {
        self.founders_disks().map(|_| self.mark.disk)
    }

    /// On the first founder, once all founders are there and none knows of a cluster.
    fn founders_disks(&self) -> Option<BTreeMap<NodeId, u32>> {
        let (config, outside) = (&self.cx.config, &self.identity.outside);
        if self.has_past()
            || !self.beat.is_new
            || outside.needs_backup && self.restored.is_none()
            || config.founders.iter().map(|node| node.id).min() != Some(config.me.id)
        {
            return None;
        }
        let disk_of = |node: NodeId| {
            let is_blank = |peer: &&crate::links::Peer| {
                peer.beat.is_new && peer.beat.restored == self.restored
            };
            let mark = if node == config.me.id {
                self.mark
            } else {
                self.cx.links.up(node).filter(is_blank)?.latest?.1
            };
            Some((node, mark.disk))
        };
        config.founders.iter().map(|node| disk_of(node.id)).collect()
    }

    /// Founds the cluster, if `disk` is its [`Host::founding_disk`].
    pub fn found(&mut self, disk: u32) {
        let Some(disks) = self.founders_disks().filter(|_| disk == self.mark.disk) else { return };
        let shared = disks.keys().filter_map(|node| self.version_with(*node)).min();
        if let Some(version) = shared.filter(|_| self.restored.is_none()) {
            self.learn_version(version);
        }
        let config = &self.cx.config;
        let (shards, era) =
            self.restored.map_or((config.shards, 0), |restored| (restored.shards, restored.era));
        let map = ClusterMap::found(&config.founders, shards, config.replicas, era);
        let charter = Charter { id: self.cx.rng.random(), disks, map: map.clone() };
        self.adopt_cluster(charter, map);
    }

    pub(super) fn adopt_cluster(&mut self, charter: Charter, map: ClusterMap) {
        if self.cx.cluster.is_some() {
            return self.adopt_map(map);
        }
        if charter.disks.get(&self.cx.me()) == Some(&self.mark.disk) {
            for shard in (0..charter.map.placement.len() as ShardId).chain([MAP_GROUP]) {
                self.found_group(shard, charter.map.homes(shard));
            }
        }
        self.cx.cluster = Some((charter, ClusterMap { version: 0, ..map.clone() }));
        self.storage.speak_after_write = self.cx.next_write;
        self.adopt_map(map);
    }

    fn found_group(&mut self, shard: ShardId, homes: &[NodeId]) {
        if !homes.contains(&self.cx.me()) {
            return;
        }
        let mut voters: Vec<_> = homes.iter().map(|node| replica_id(*node, ORIGIN.index)).collect();
        voters.sort_unstable();
        let members = Members { date: ORIGIN.index, voters, learners: Vec::new() };
        let (slot, commands) = if self.restored.is_some() && shard != MAP_GROUP {
            let checkpoint = match self.cx.disk.state.checkpoint(restored_slot(shard)) {
                Err(error @ crate::DiskError::Failed(_)) => return self.fail(error),
                checkpoint => checkpoint.ok().flatten(),
            };
            // Without its restored state it stays missing, and gets a copy.
            let Some(restored) =
                checkpoint.and_then(|bytes| stored::decode::<Checkpoint>(&bytes).ok())
            else {
                return;
            };
            (restored_slot(shard), restored.commands)
        } else {
            (self.storage.new_slot(), 0)
        };
        let base = Checkpoint { at: ORIGIN, commands, members };
        self.open_group(
            slot,
            ReplicaRecord::new(shard, replica_id(self.cx.me(), ORIGIN.index), base),
        );
    }

    /// Only committed maps are ever passed on, so the newest is right whoever it comes from.
    pub(super) fn adopt_map(&mut self, map: ClusterMap) {
        let Some(cluster) =
            self.cx.cluster.as_mut().filter(|(_, known)| known.version < map.version)
        else {
            return;
        };
        let earlier = std::mem::replace(&mut cluster.1, map);
        if self.earlier_maps.len() == EARLIER_MAPS {
            self.earlier_maps.pop_front();
        }
        self.earlier_maps.push_back(earlier);
        self.map_changed_ms = self.cx.now_ms;
        self.cx.ops.push(LogOp::Put(NODE_SLOT, CLUSTER_KEY, stored::encode_tagged(cluster)));
        self.cx.events.push_back(Event::MapChanged);
        self.cx.news = true;
    }

    /// The map, if this node leads its group and no change to it is under way.
    fn map_to_change(&self) -> Option<&ClusterMap> {
        let group = self.groups.get(&MAP_GROUP)?;
        let is_quiet = group.is_serving() && !group.has_batch() && group.last() == group.applied.at;
        self.cx.map().filter(|_| is_quiet && self.cx.applied_map.is_none())
    }

    /// Proposes a change, or answers once there is none left to make. The asker repeats itself.
    pub(super) fn take_admin(&mut self, from: NodeId, token: u64, request: &Admin) {
        if matches!(request, Admin::Join(node) if node.id != from) {
            return;
        }
        let result = match self.map_to_change().map(|map| map.after(request)) {
            None => return,
            Some(Ok(Some(next))) => return self.propose_map(&next),
            Some(outcome) => outcome.map(|_| ()),
        };
        if from == self.cx.me() {
            self.end_wish(token, result);
        } else {
            self.cx.links.send(from, &Item::AdminAnswer(token, result));
        }
    }

    pub(super) fn end_wish(&mut self, token: u64, result: Result<(), AdminError>) {
        if self.wishes.remove(&token).is_some() {
            self.cx.events.push_back(Event::AdminDone { token: Token(token), result });
        }
    }

    fn propose_map(&mut self, map: &ClusterMap) {
        let map = ClusterMap { version: map.version.max(self.least_map_version()), ..map.clone() };
        // If it is refused or lost, whatever asked for it will ask again.
        self.propose(MAP_GROUP, stored::encode_tagged(&map).into()).ok();
    }

    fn least_map_version(&self) -> u64 {
        self.groups.get(&MAP_GROUP).map_or(0, |group| group.least_map_version())
    }

    /// While this node hears no leader of the map, the fault may be its own or everyone's. That time
    /// counts against no peer.
    fn time_absences(&mut self) {
        let (counts, me, now_ms) = (self.leader(MAP_GROUP).is_some(), self.cx.me(), self.cx.now_ms);
        let members = self.cx.cluster.iter().flat_map(|(_, map)| &map.nodes);
        for (node, _) in members.filter(|(node, it)| **node != me && it.state.is_in_cluster()) {
            self.cx.links.entry(*node, now_ms).time_absence(now_ms, counts);
        }
    }

    /// Gives up nodes that stay out of reach or whose disks stay hung, and takes back those that return.
    fn watch_nodes(&mut self) {
        let Some(map) = self.map_to_change() else { return };
        if map.version < self.least_map_version() {
            return self.propose_map(&map.clone());
        }
        let next = map.nodes.values().find_map(|member| {
            let id = member.info.id;
            let (is_working, since_ms, missed_ms) = match self.cx.links.peers.get(&id) {
                Some(peer) => (peer.is_working(), peer.since_ms, peer.missed_ms),
                None => (id == self.cx.me(), self.map_changed_ms, 0),
            };
            let state = match (member.state, is_working) {
                (NodeState::Active, false)
                    if missed_ms >= self.cx.config.tuning.replace_after_ms =>
                {
                    NodeState::Dead
                }
                (NodeState::Dead, true) if self.cx.now_ms >= since_ms + PROBATION_MS => {
                    NodeState::Active
                }
                _ => return None,
            };
            let next = map.with(Member { state, ..member.clone() }).ok().flatten()?;
            let has_returned = state == NodeState::Active;
            Some(if has_returned { next.placed_as_before(self.earlier_maps.iter()) } else { next })
        });
        next.iter().for_each(|map| self.propose_map(map));
    }
}
