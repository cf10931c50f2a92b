//! Founding a cluster, spreading its map, and changing it.

use std::collections::BTreeMap;

use minicbor::bytes::ByteVec;
use rand::RngExt;

use super::{Context, NodeControl, Order};
use crate::disk::LogOp;
use crate::frame::Item;
use crate::ids::{MAX_LANES, host_id};
use crate::lane::LANES_VERSION;
use crate::shared::Shared;
use crate::stored::{self, CLUSTER_KEY, Charter, MAP_GROUP, NODE_SLOT, RESTORED_KEY};
use crate::{
    Admin, AdminError, ClusterMap, Disk, Event, Lanes, Machine, NodeId, NodeInfo, NodeState,
    ShardId, Token,
};

const ADMIN_TIMEOUT_MS: u64 = 10_000;
/// The first version in which the map's leader asks for an operator's signature.
const SIGNATURES_VERSION: crate::Version = 6;

/// How many maps are remembered, so that a node that returns gets back the shards that it still has.
const EARLIER_MAPS: usize = 64;

/// Operators' requests that are still open, by token, with their signatures and deadlines.
pub(super) type OpenRequests = BTreeMap<u64, (Admin, Option<ByteVec>, u64)>;

impl Disk {
    /// Whether a restore has filled it, and has finished.
    pub fn is_restored(&self) -> bool {
        self.log.get(NODE_SLOT, RESTORED_KEY).is_some()
    }

    /// Whether it holds no replica, nor any state that may be one's.
    pub fn is_vacant(&self) -> bool {
        !self.was_damaged
            && self.log.slots().iter().all(|slot| *slot == NODE_SLOT)
            && self.state.slots().is_ok_and(|slots| slots.is_empty())
    }

    /// Whether it holds a cluster, or a backup of one, whose version has no lanes.
    pub fn is_before_lanes(&self) -> bool {
        let version = self.log.get(NODE_SLOT, stored::ACTIVE_VERSION_KEY);
        let version = version.and_then(|bytes| stored::decode::<crate::Version>(&bytes).ok());
        (self.is_restored() || self.log.get(NODE_SLOT, CLUSTER_KEY).is_some())
            && version < Some(LANES_VERSION)
    }
}

impl NodeControl {
    pub fn peers(&self) -> Vec<NodeInfo> {
        let mut nodes = match self.map() {
            // A removed node may still be handing over its replicas, for as long as it stays up.
            Some(map) => map
                .nodes
                .values()
                .filter(|member| member.state.is_in_cluster() || self.is_up(member.info.id))
                .map(|member| member.info.clone())
                .collect(),
            None if self.lane.index == 0 => self.config.founders.clone(),
            None => Vec::new(),
        };
        nodes.retain(|node| node.id != self.me());
        nodes
    }

    pub fn admin(
        &mut self,
        cx: &mut Context<impl Machine>,
        request: Admin,
        signature: Option<ByteVec>,
    ) -> Token {
        let token = cx.shared.token();
        self.open_requests.insert(token.0, (request, signature, self.now_ms + ADMIN_TIMEOUT_MS));
        token
    }

    pub fn cluster_id(&self) -> Option<u32> {
        self.cluster.as_ref().map(|(charter, _)| charter.id)
    }

    pub fn is_second_founding(&self, peer: NodeId, cluster: u32) -> bool {
        self.cluster.as_ref().is_some_and(|(charter, map)| {
            charter.id != cluster
                && !map.nodes.contains_key(&peer)
                && map.nodes.keys().eq(charter.map.nodes.keys())
        })
    }

    /// Whether the node has been in a cluster, though its disk may no longer show it.
    pub fn has_past(&self, shared: &Shared<impl Machine>) -> bool {
        self.cluster.is_some()
            || self.identity.outside.has_joined
            || shared.disk.was_damaged
            || self.identity.was_counted && self.restored.is_none()
    }

    pub fn tick_cluster(&mut self, cx: &mut Context<impl Machine>) {
        if self.lane.index != 0 {
            return;
        }
        let Some(map) = self.cluster_map() else {
            if !self.identity.outside.awaits_order {
                self.found(cx, cx.shared.log.mark.disk);
            }
            return;
        };
        if !self.ticks.is_multiple_of(2) {
            return;
        }
        let (me, lanes) = (&self.config.me, self.own_lanes());
        let is_listed = (map.nodes.get(&me.id)).is_some_and(|it| {
            it.info == *me && it.lanes == lanes && it.state != NodeState::Reserved
        });
        // No token is 0, so the answer to a node's own request to join goes nowhere.
        let request = || match lanes {
            Some(lanes) => Admin::JoinWithLanes(me.clone(), lanes),
            None => Admin::Join(me.clone()),
        };
        let join = (!is_listed).then(|| (0, (request(), None, u64::MAX)));
        for (token, (request, signature, deadline_ms)) in
            self.open_requests.clone().into_iter().chain(join)
        {
            match self.leader(MAP_GROUP) {
                _ if self.now_ms >= deadline_ms => {
                    self.end_open_request(cx, token, Err(AdminError::TimedOut))
                }
                Some(node) if node == self.me() => {
                    self.take_admin(cx, node, token, &request, signature.as_ref())
                }
                Some(node) => cx.shared.outboxes.send(
                    &self.links,
                    node,
                    &Item::Admin(token, request, signature),
                ),
                None => {}
            }
        }
        self.time_absences();
        self.watch_nodes(cx);
    }

    pub fn founding_disk(&self, shared: &Shared<impl Machine>) -> Option<u32> {
        self.founders_disks(shared).map(|_| shared.log.mark.disk)
    }

    /// On the first founder, once all founders are there and none knows of a cluster.
    fn founders_disks(&self, shared: &Shared<impl Machine>) -> Option<BTreeMap<NodeId, u32>> {
        let (config, outside) = (&self.config, &self.identity.outside);
        if self.has_past(shared)
            || !self.heartbeat.is_new
            || outside.needs_backup && self.restored.is_none()
            || config.founders.iter().map(|node| node.id).min() != Some(config.me.id)
        {
            return None;
        }
        let disk_of = |node: NodeId| {
            let is_blank = |peer: &&crate::links::Peer| {
                peer.heartbeat.is_new && peer.heartbeat.restored == self.restored
            };
            let mark = if node == config.me.id {
                shared.log.mark
            } else {
                self.links.up(node).filter(is_blank)?.latest?.1
            };
            Some((node, mark.disk))
        };
        config.founders.iter().map(|node| disk_of(node.id)).collect()
    }

    pub fn found(&mut self, cx: &mut Context<impl Machine>, disk: u32) {
        let Some(mut disks) =
            self.founders_disks(cx.shared).filter(|_| disk == cx.shared.log.mark.disk)
        else {
            return;
        };
        let shared = disks.keys().filter_map(|node| self.version_with(*node)).min();
        if let Some(version) = shared.filter(|_| self.restored.is_none()) {
            self.learn_version(cx, version);
        }
        let config = &self.config;
        let (shards, era) =
            self.restored.map_or((config.shards, 0), |restored| (restored.shards, restored.era));
        let mut map = ClusterMap::found(&config.founders, shards, config.replicas, era);
        // A restore fills only the first lane, from which the replicas then move.
        let has_lanes = self.restored.is_none() && self.active_version >= LANES_VERSION;
        for (&node, member) in map.nodes.iter_mut().filter(|_| has_lanes) {
            let later = match self.links.up(node) {
                Some(peer) => peer.heartbeat.later_disks.clone(),
                None => self.later_disks(),
            };
            let later = Vec::from_iter((1..MAX_LANES).zip(later.unwrap_or_default()));
            member.lanes = Lanes::of(1 + later.len() as u8, None);
            disks.extend(later.into_iter().map(|(lane, disk)| (host_id(node, lane), disk)));
        }
        let charter = Charter { id: cx.shared.rng.random(), disks, map: map.clone() };
        self.adopt_cluster(cx, charter, map);
    }

    pub fn adopt_cluster(
        &mut self,
        cx: &mut Context<impl Machine>,
        charter: Charter,
        map: ClusterMap,
    ) {
        if self.cluster.is_some() {
            return self.adopt_map(cx, map);
        }
        if charter.disks.get(&self.me()) == Some(&cx.shared.log.mark.disk) {
            let first = charter.map.of_hosts(|_| true);
            for shard in (0..first.placement.len() as ShardId).chain([MAP_GROUP]) {
                self.order(cx, Order::Found(shard, first.homes(shard)));
            }
        }
        self.cluster = Some((charter, ClusterMap { version: 0, ..map.clone() }));
        self.list_hosts();
        cx.shared.log.speak_after_write = cx.shared.log.next_write;
        self.adopt_map(cx, map);
    }

    /// Only committed maps are ever passed on, so the newest is right whoever it comes from.
    pub fn adopt_map(&mut self, cx: &mut Context<impl Machine>, map: ClusterMap) {
        let Some(cluster) = self.cluster.as_mut().filter(|(_, known)| known.version < map.version)
        else {
            return;
        };
        let earlier = std::mem::replace(&mut cluster.1, map);
        if self.earlier_maps.len() == EARLIER_MAPS {
            self.earlier_maps.pop_front();
        }
        self.earlier_maps.push_back(earlier);
        self.map_changed_ms = self.now_ms;
        cx.shared.log.ops.push(LogOp::Put(NODE_SLOT, CLUSTER_KEY, stored::encode_tagged(cluster)));
        self.list_hosts();
        cx.shared.events.push_back(Event::MapChanged);
        cx.shared.news = true;
    }

    /// The map, if this node leads its group and no change to it is under way.
    pub(super) fn map_to_change(&self, cx: &Context<impl Machine>) -> Option<&ClusterMap> {
        let is_quiet = cx.replicas.map_group().is_quiet;
        self.cluster_map().filter(|_| is_quiet && cx.shared.applied_map.is_none())
    }

    /// Proposes a change, or answers once there is none left to make. The asker repeats itself.
    pub fn take_admin(
        &mut self,
        cx: &mut Context<impl Machine>,
        from: NodeId,
        token: u64,
        request: &Admin,
        signature: Option<&ByteVec>,
    ) {
        let Some(map) = self.map_to_change(cx) else { return };
        let is_allowed = match (request, &self.signature_check) {
            (Admin::Join(node) | Admin::JoinWithLanes(node, _), _) if node.id != from => return,
            (Admin::Join(_) | Admin::JoinWithLanes(..), _) => true,
            (_, Some(check)) if self.active_version >= SIGNATURES_VERSION => {
                signature.is_some_and(|it| check(&request.signed_bytes(map.era), it))
            }
            _ => true,
        };
        let result = match map.after(request) {
            _ if !is_allowed => Err(AdminError::Unsigned),
            Ok(Some(next)) => return self.propose_map(cx, &next),
            outcome => outcome.map(|_| ()),
        };
        if from == self.me() {
            self.end_open_request(cx, token, result);
        } else {
            cx.shared.outboxes.send(&self.links, from, &Item::AdminAnswer(token, result));
        }
    }

    pub fn end_open_request(
        &mut self,
        cx: &mut Context<impl Machine>,
        token: u64,
        result: Result<(), AdminError>,
    ) {
        if self.open_requests.remove(&token).is_some() {
            cx.shared.events.push_back(Event::AdminDone { token: Token(token), result });
        }
    }

    pub(super) fn propose_map(&mut self, cx: &mut Context<impl Machine>, map: &ClusterMap) {
        let map = ClusterMap {
            version: map.version.max(cx.replicas.map_group().least_version),
            ..map.clone()
        };
        // If it is refused or lost, whatever asked for it will ask again.
        self.order(cx, Order::ProposeMap(&map));
    }
}
