//! Frames in and out, liveness, and the directory of leaders.

use std::collections::BTreeMap;

use super::{Context, NodeControl, Order};
use crate::frame::{Claim, Header, Heartbeat, Item};
use crate::{Event, Liveness, Machine, NodeId, NodeInfo, Priority, ShardId};

/// By then, the leaders have said whether a peer that has come up is behind.
const REPORTED_MS: u64 = 250;
/// A peer counts as caught up after this long, so that one stuck replica can't keep it from leading.
const CATCH_UP_MS: u64 = 60_000;

impl NodeControl {
    pub fn link_up(&mut self, cx: &mut Context<impl Machine>, peer: NodeId) {
        let link = self.links.entry(peer, self.now_ms);
        (link.linked, link.heartbeat_due, link.has_incarnation_table) = (true, true, false);
        self.speeds.forget_link(peer);
        self.judge_peers(cx);
    }

    pub fn link_down(&mut self, cx: &mut Context<impl Machine>, peer: NodeId) {
        self.links.entry(peer, self.now_ms).close();
        cx.shared.outboxes.forget(peer);
        self.speeds.forget_link(peer);
        self.judge_peers(cx);
    }

    pub fn liveness(&self, node: NodeId) -> Liveness {
        let known = self.links.peers.get(&node).map_or(Liveness::Down, |peer| peer.liveness);
        if node == self.me() { Liveness::Up } else { known }
    }

    pub fn other_address(&self, peer: NodeId) -> Option<&str> {
        let (nodes, config) = (&self.cluster_map()?.nodes, &self.config);
        let me = NodeInfo { id: self.node(), ..config.me.clone() };
        let differs =
            |node: &NodeInfo| nodes.get(&node.id).is_some_and(|it| it.info.addr != node.addr);
        let seed = config.founders.iter().find(|node| node.id == crate::node_of_host(peer))?;
        (differs(&me) && differs(seed)).then_some(&seed.addr)
    }

    pub fn is_alone(&self) -> bool {
        let is_own = |peer: &NodeInfo| crate::node_of_host(peer.id) == self.node();
        self.peers().iter().all(|peer| is_own(peer) || self.liveness(peer.id) == Liveness::Down)
    }

    /// Acts on the header of a frame, and returns those of its items that count.
    pub fn open_frame(
        &mut self,
        cx: &mut Context<impl Machine>,
        from: NodeId,
        parsed: Result<(Header, Vec<Item>), lanternpost_cbor::Error>,
    ) -> Vec<Item> {
        let ours = self.cluster_id();
        let Some(peer) = self.links.peers.get_mut(&from).filter(|peer| peer.linked) else {
            return Vec::new();
        };
        let (header, items) = match parsed {
            Ok(parsed) => parsed,
            Err(_) if std::mem::replace(&mut peer.foreign, true) => return Vec::new(),
            Err(error) => {
                tracing::error!(from, %error, "a peer's frame is malformed");
                return Vec::new();
            }
        };
        peer.foreign = header.cluster.zip(ours).is_some_and(|(theirs, ours)| theirs != ours);
        if peer.foreign || cx.shared.has_failed() {
            return Vec::new();
        }
        peer.version = Some(header.version.min(self.config.version));
        self.learn_version(cx, header.active);
        let counts = match header.is_bulk {
            _ if cx.shared.has_failed() => false,
            true => self.incarnations.others.get(&from) == Some(&header.incarnation),
            false => self.take_header(cx, from, header),
        };
        if counts { items } else { Vec::new() }
    }

    /// Says whether the frame is from the latest incarnation of its node.
    fn take_header(
        &mut self,
        cx: &mut Context<impl Machine>,
        from: NodeId,
        header: Header,
    ) -> bool {
        let Header { incarnation, mark, .. } = header;
        // Only a machine that was put back together with its memory counts its writes backwards.
        let latest = self.links.entry(from, self.now_ms).latest;
        let went_back = latest.is_some_and(|it| it.0 == incarnation && it.1.writes > mark.writes);
        self.learn(cx, from, if went_back { incarnation.ended() } else { incarnation });
        self.take_incarnation_table(cx, header.incarnation_table.unwrap_or_default());
        if self.incarnations.others.get(&from) != Some(&incarnation) {
            return false;
        }
        let peer = self.links.entry(from, self.now_ms);
        let has_restarted = peer.hear(incarnation, mark, self.now_ms);
        self.links.has_news |= peer.heartbeat_due;
        if has_restarted {
            self.order(cx, Order::Reprobe { node: from, has_restarted: true });
            self.judge_peers(cx);
        }
        header.stamp.into_iter().for_each(|stamp| self.speeds.hear(from, stamp));
        true
    }

    pub fn take_heartbeat(
        &mut self,
        cx: &mut Context<impl Machine>,
        from: NodeId,
        heartbeat: Heartbeat,
    ) {
        self.learn_era(cx, heartbeat.era);
        if let Some(cluster) =
            self.cluster.as_ref().filter(|(_, map)| map.version > heartbeat.map_version)
        {
            cx.shared.outboxes.send(&self.links, from, &Item::Cluster(Box::new(cluster.clone())));
        }
        let peer = self.links.entry(from, self.now_ms);
        if peer.heartbeat == heartbeat {
            return;
        }
        cx.shared.must_review = true;
        cx.shared.must_ask |= peer.heartbeat.map_version == 0;
        let sightings = if heartbeat.hears == Some(cx.shared.log.mark.run) {
            heartbeat.saw.clone()
        } else {
            Vec::new()
        };
        if peer.heartbeat.disk_hung != heartbeat.disk_hung {
            peer.since_ms = self.now_ms;
        }
        peer.heartbeat = heartbeat;
        self.judge_peers(cx);
        for (incarnation, writes) in sightings {
            self.weigh_sighting(cx, incarnation, writes);
        }
    }

    pub(super) fn judge_peers(&mut self, cx: &mut Context<impl Machine>) {
        let (now_ms, silence_ms) = (self.now_ms, self.config.tuning.silence_ms);
        let (own_ms, mut turned) = (self.silence_ms(), Vec::new());
        self.links.has_news = true;
        for (&node, peer) in &mut self.links.peers {
            let liveness = peer.judge(cx.shared.log.mark.run, now_ms, silence_ms, own_ms);
            let before = std::mem::replace(&mut peer.liveness, liveness);
            if before == liveness {
                continue;
            }
            if before == Liveness::Up || liveness == Liveness::Up {
                (peer.since_ms, peer.has_caught_up) = (now_ms, false);
                turned.push(node);
            }
            if (before, liveness) == (Liveness::Up, Liveness::Silent) {
                tracing::warn!(node, limit_ms = peer.limit_ms, "a peer has gone silent");
            }
            cx.shared.must_ask |= liveness == Liveness::Up;
            cx.shared.must_review = true;
            cx.shared.events.push_back(Event::Peer { node, liveness });
        }
        for node in turned {
            self.order(cx, Order::Reprobe { node, has_restarted: false });
        }
    }

    /// Lets shards go back to the peers that have come up, once all their replicas have caught up.
    pub(super) fn note_caught_up(&mut self) {
        let Some(map) = self.map() else { return };
        let ready = self.links.peers.iter().filter(|(node, peer)| {
            let is_behind = || {
                peer.heartbeat.unfit
                    || !peer.heartbeat.lacking.is_empty()
                    || self.is_called_behind(**node)
            };
            let wait_ms = || if is_behind() { CATCH_UP_MS } else { REPORTED_MS };
            peer.liveness == Liveness::Up
                && !peer.has_caught_up
                && self.now_ms >= peer.since_ms + wait_ms()
        });
        let share = |node| map.placement.iter().filter(|homes| homes.first() == Some(node)).count();
        for (node, shards) in Vec::from_iter(ready.map(|(node, _)| (*node, share(node)))) {
            self.links.entry(node, self.now_ms).has_caught_up = true;
            self.speeds.begin_return(node, shards);
        }
    }

    /// Refreshes what heartbeats say, given what the `replicas` have to say, and sends them at once.
    pub fn publish(&mut self, cx: &mut Context<impl Machine>, replicas: Heartbeat) {
        cx.shared.news = false;
        self.heartbeat = Heartbeat {
            hears: None,
            saw: Vec::new(),
            map_version: self.map().map_or(0, |map| map.version),
            era: self.era,
            is_new: !self.has_past(cx.shared),
            restored: self.restored.filter(|_| self.cluster.is_none()),
            later_disks: self.later_disks().filter(|_| self.cluster.is_none()),
            running_lanes: Some(self.lane.running).filter(|lanes| *lanes > 1),
            needs_all_lanes: self.needs_all_lanes(),
            disk_full: self.disk_full,
            reserve_spent: cx.shared.reserve_spent,
            disk_hung: self.disk_hung,
            stopping: self.stopping,
            unreached: self.unreached(),
            unfit: self.unfit || replicas.unfit,
            is_only_cut: self.is_only_cut,
            silence_ms: self.silence_ms(),
            usual_silence_ms: self.config.tuning.silence_ms,
            suspects: self.speeds.votes(),
            capacity: self.heartbeat.capacity,
            ..replicas
        };
        self.links.heartbeat_soon();
        self.rebuild_directory(cx);
    }

    pub fn rebuild_directory(&mut self, cx: &mut Context<impl Machine>) {
        let up = self.links.peers.iter().filter(|(_, peer)| peer.liveness == Liveness::Up);
        let heartbeats =
            up.map(|(node, peer)| (*node, &peer.heartbeat)).chain([(self.me(), &self.heartbeat)]);
        let mut directory: BTreeMap<ShardId, (NodeId, Claim)> = BTreeMap::new();
        for (node, claim) in heartbeats
            .flat_map(|(node, heartbeat)| heartbeat.claims.iter().map(move |claim| (node, *claim)))
        {
            let best = directory.entry(claim.shard).or_insert((node, claim));
            if claim.term > best.1.term {
                *best = (node, claim);
            }
        }
        let before = std::mem::replace(&mut self.directory, directory);
        let serving = |entry: Option<&(NodeId, Claim)>| {
            entry.filter(|(_, claim)| claim.serving).map(|(node, claim)| (*node, claim.term))
        };
        let gone = before.keys().filter(|shard| !self.directory.contains_key(shard));
        let changed = gone.chain(self.directory.keys());
        let changed = changed
            .filter(|shard| serving(before.get(shard)) != serving(self.directory.get(shard)));
        for shard in changed.copied().collect::<Vec<_>>() {
            cx.shared.report(shard, Event::Leader { shard, leader: self.leader(shard) });
        }
    }

    /// Packets are the cost in a large cluster, so what isn't urgent waits for the next frame.
    pub fn send_frames(&mut self, cx: &mut Context<impl Machine>, is_tick: bool) {
        if cx.shared.log.mark.writes < cx.shared.log.speak_after_write {
            return;
        }
        let mut peers = std::mem::take(&mut cx.shared.outboxes.urgent);
        if std::mem::take(&mut self.links.has_news) || is_tick {
            peers.extend(self.links.peers.keys());
        }
        peers.sort_unstable();
        peers.dedup();
        peers.drain(..).for_each(|to| self.send_frames_to(cx, to, is_tick));
        cx.shared.outboxes.urgent = peers;
    }

    fn send_frames_to(&mut self, cx: &mut Context<impl Machine>, to: NodeId, is_tick: bool) {
        let Some(peer) = self.links.peers.get_mut(&to) else { return };
        let outbox = cx.shared.outboxes.of(to);
        let is_awaited = std::mem::take(&mut outbox.urgent);
        if !peer.linked {
            return;
        }
        let has_news = std::mem::take(&mut peer.heartbeat_due);
        let is_round = is_tick && self.ticks.is_multiple_of(2);
        let is_quiet = is_round && !std::mem::take(&mut peer.spoken_to);
        // A quiet link's heartbeat is all that times it, so it must not wait.
        let urgent = is_awaited || has_news || is_quiet;
        if !urgent && !is_round {
            return;
        }
        let is_spoken_to = has_news || !outbox.live.is_empty();
        peer.spoken_to = !is_round && (is_spoken_to || peer.spoken_to);
        // A heartbeat's content is repeated now and then, since it is what asks for a newer map.
        if has_news || is_quiet || is_tick && self.ticks.is_multiple_of(16) {
            let hears = peer.heard_ms.and(peer.latest).map(|(_, mark)| mark.run);
            let saw = peer.earlier.clone();
            outbox
                .push(&Item::Heartbeat(Heartbeat { hears, saw, ..self.heartbeat.clone() }.into()));
        }
        let priority = if urgent { Priority::Urgent } else { Priority::Lazy };
        let (mut live, bulk) = (std::mem::take(&mut outbox.live), std::mem::take(&mut outbox.bulk));
        live.drain(..).for_each(|body| self.send_frame(cx, to, &body, priority));
        cx.shared.outboxes.of(to).live = live;
        bulk.iter().for_each(|body| self.send_frame(cx, to, body, Priority::Bulk));
    }

    pub fn time_link(&mut self, cx: &mut Context<impl Machine>, peer: NodeId) {
        let may_speak = cx.shared.log.mark.writes >= cx.shared.log.speak_after_write;
        if may_speak && self.speeds.is_stamp_due(peer) && self.links.up(peer).is_some() {
            self.send_frame(cx, peer, &[], Priority::Urgent);
        }
    }

    fn send_frame(
        &mut self,
        cx: &mut Context<impl Machine>,
        to: NodeId,
        body: &[u8],
        priority: Priority,
    ) {
        let is_bulk = priority == Priority::Bulk;
        let peer = self.links.entry(to, self.now_ms);
        let is_told = is_bulk || std::mem::replace(&mut peer.has_incarnation_table, true);
        let header = Header {
            version: self.config.version,
            active: self.active_version,
            cluster: self.cluster_id(),
            mark: cx.shared.log.mark,
            incarnation: self.incarnations.own,
            incarnation_table: (!is_told).then(|| self.incarnations.others.clone()),
            stamp: (priority == Priority::Urgent).then(|| self.speeds.stamp(to)),
            is_bulk,
        };
        let mut frame = Vec::with_capacity(body.len() + 96);
        lanternpost_cbor::append(&mut frame, &header);
        frame.extend_from_slice(body);
        cx.shared.events.push_back(Event::Send { to, frame: frame.into(), priority });
    }
}
