//! Which hosts a lane deals with, and what it takes from its node's other lanes.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::{Context, NodeControl};
use crate::ids::{MAX_LANES, host_id, lane_of_host, node_of_host};
use crate::lane::{LANES_VERSION, LaneState};
use crate::map::Lanes;
use crate::{DiskError, Event, HostId, Machine, NodeId, NodeState, ShardId};

impl NodeControl {
    pub fn node(&self) -> NodeId {
        node_of_host(self.me())
    }

    /// Whether it keeps links to every lane of every node. One that the map has yet to catch up
    /// with does so whatever that says, since the map may have no leader to be told.
    pub fn needs_all_lanes(&self) -> bool {
        self.is_ahead_of_map() || self.cluster_map().is_some_and(|map| map.has_mixed_lanes())
    }

    /// It has a replica that belongs elsewhere, or its node reaches shards through it that the map gives
    /// to another lane.
    fn is_ahead_of_map(&self) -> bool {
        let listed = self.cluster_map().and_then(|map| map.nodes.get(&self.node()));
        self.has_strays
            || self.lane.index < self.lane.count
                && listed.is_some_and(|it| {
                    it.state != NodeState::Reserved && it.lane_count() != self.lane.count
                })
    }

    /// To be called whenever the map or [`Self::has_strays`] has changed.
    pub(super) fn list_hosts(&mut self) {
        let (own, needs_all) = (self.lane.index, self.needs_all_lanes());
        self.hosts = self.cluster_map().map(|map| {
            let listed = map.nodes.get(&self.node()).map_or(1, |it| it.running_lanes());
            let takes_part = own < listed || self.is_ahead_of_map();
            map.of_hosts(|lane| takes_part && (needs_all || lane == own))
        });
    }

    /// Whether neither end of a link has a use for it any more.
    pub fn is_needless(&self, peer: HostId) -> bool {
        let is_unlisted = self.map().is_some_and(|map| !map.nodes.contains_key(&peer));
        is_unlisted
            && (lane_of_host(peer) != 0 || self.lane.index != 0)
            && self.links.up(peer).is_some_and(|it| {
                !it.heartbeat.needs_all_lanes
                    && Some(it.heartbeat.map_version) == self.map().map(|map| map.version)
            })
    }

    /// The lanes of the nodes `gone`, and those that their nodes no longer run.
    pub fn hosts_gone_with(&self, gone: &[NodeId]) -> Vec<HostId> {
        let is_known = |host: &HostId| {
            lane_of_host(*host) == self.lane.index
                || self.incarnations.others.contains_key(host)
                || self.map().is_some_and(|map| map.nodes.contains_key(host))
        };
        let named = gone.iter().flat_map(|node| (0..MAX_LANES).map(|lane| host_id(*node, lane)));
        let listed = self.map().into_iter().flat_map(|map| map.nodes.keys());
        let ended = listed.chain(self.incarnations.others.keys()).copied();
        named.filter(is_known).chain(ended.filter(|host| self.has_ended(*host))).collect()
    }

    /// Whether `host` is a lane that its node, which is up, does not run.
    pub fn has_ended(&self, host: HostId) -> bool {
        let lane = lane_of_host(host);
        lane != 0
            && !self.is_up(host)
            && self.lane.board().peers.get(&node_of_host(host)).is_some_and(|it| lane >= *it)
    }

    /// Fences off a lane that [has ended](Self::has_ended), as it would itself on an empty disk.
    pub fn fence_ended_lane(&mut self, cx: &mut Context<impl Machine>, host: HostId) {
        let known = self.incarnations.others.get(&host).copied().unwrap_or_default();
        self.learn(cx, host, known.vacated());
    }

    /// Whether this lane judges the speed of the node of `host` by that lane of it: by its own
    /// counterpart, or else by the first. So each node has one ballot, and takes one verdict.
    pub(super) fn stands_for_its_node(&self, host: HostId) -> bool {
        let counterpart = host_id(node_of_host(host), self.lane.index);
        let has_counterpart = self.map().is_some_and(|map| map.nodes.contains_key(&counterpart));
        host == if has_counterpart { counterpart } else { node_of_host(host) }
    }

    /// What the map should say of this node's lanes.
    pub(super) fn own_lanes(&self) -> Option<Lanes> {
        let is_moving = self.lane.board().lanes.iter().any(|it| it.has_strays);
        Lanes::of(self.lane.count, is_moving.then_some(self.lane.running))
    }

    /// The disks of the lanes after the first, if there are any.
    pub(super) fn later_disks(&self) -> Option<Vec<u32>> {
        let board = self.lane.board();
        let later = board.lanes.get(1..self.lane.count.into()).filter(|it| !it.is_empty())?;
        later.iter().map(|it| it.disk).collect()
    }

    /// Whether every shard of the cluster has a leader that one of this node's lanes reaches.
    pub fn is_cluster_served(&self) -> bool {
        let board = self.lane.board();
        let mut others = (0..).zip(&board.lanes).filter(|(index, _)| *index != self.lane.index);
        self.is_served() && others.all(|(_, it)| it.is_served)
    }

    fn is_served(&self) -> bool {
        self.map().is_some() && self.leaderless() == 0
    }

    pub fn leaderless(&self) -> usize {
        let shards = self.map().map_or(self.config.shards, |map| map.placement.len() as ShardId);
        (0..shards).filter(|shard| self.lane.has(*shard) && self.leader(*shard).is_none()).count()
    }

    /// Tells the node's other lanes how this one stands. Returns whether any of their disks hangs.
    pub fn tell_lanes(
        &mut self,
        cx: &mut Context<impl Machine>,
        has_strays: bool,
        is_hung: bool,
    ) -> bool {
        if std::mem::replace(&mut self.has_strays, has_strays) != has_strays {
            self.list_hosts();
            cx.shared.events.push_back(Event::MapChanged);
            cx.shared.news = true;
        }
        let (disk, is_served) = (Some(cx.shared.log.mark.disk), self.is_served());
        let mut board = self.lane.board();
        board.lanes[usize::from(self.lane.index)] =
            LaneState { disk, has_strays, is_hung, is_served };
        if self.lane.index == 0 {
            let heard = self.links.peers.keys().filter_map(|id| Some((*id, self.links.up(*id)?)));
            let running = heard.map(|(id, it)| (id, it.heartbeat.running_lanes.unwrap_or(1)));
            board.peers = running.chain([(self.me(), self.lane.running)]).collect();
        }
        board.era =
            std::cmp::max_by_key(board.era, self.era, |it| crate::era::date_of_recovery(*it));
        let known = board.cluster.as_ref().map(|it| it.1.version);
        if let Some(own) = self.cluster.as_ref().filter(|it| Some(it.1.version) > known) {
            board.cluster = Some(Arc::new(own.clone()));
        }
        board.lanes.iter().any(|it| it.is_hung)
    }

    pub fn hear_lanes_version(&mut self, cx: &mut Context<impl Machine>) {
        self.learn_version(cx, self.lane.active_version.fetch_max(self.active_version, SeqCst));
    }

    /// Takes from them what a peer could have said too.
    pub fn hear_lanes(&mut self, cx: &mut Context<impl Machine>) {
        let (cluster, era) = {
            let board = self.lane.board();
            (board.cluster.clone(), board.era)
        };
        self.hear_lanes_version(cx);
        self.hear_of_old_disk(cx);
        let Some((charter, map)) = cluster.as_deref() else { return };
        let fault = if self.cluster_id().is_some_and(|id| id != charter.id) {
            "its lanes hold the data of two clusters"
        } else if self.lane.running > 1 && self.active_version < LANES_VERSION {
            "its cluster is yet to be upgraded, and until then a node has `lanes = 1`"
        } else {
            self.learn_era(cx, era);
            if self.map().is_none_or(|own| own.version < map.version) {
                self.adopt_cluster(cx, charter.clone(), map.clone());
            }
            return;
        };
        cx.shared.fail(DiskError::Failed(fault.into()));
    }
}
