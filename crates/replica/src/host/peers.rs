//! Frames in and out, liveness, and the directory of leaders.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Host;
use crate::frame::{self, Beat, Claim, Header, Item};
use crate::stored::node_of;
use crate::{Event, Liveness, Machine, NodeId, NodeInfo, Priority, ShardId};

/// By then, the leaders have said whether a peer that has come up is behind.
const REPORTED_MS: u64 = 250;
/// A peer counts as caught up after this long, so that one stuck replica can't keep it from leading.
const CATCH_UP_MS: u64 = 60_000;

impl<M: Machine> Host<M> {
    /// A link to `peer` is open.
    pub fn link_up(&mut self, peer: NodeId) {
        let link = self.cx.links.entry(peer, self.cx.now_ms);
        (link.linked, link.beat_due, link.has_fences) = (true, true, false);
        self.cx.speeds.forget_link(peer);
        self.judge_peers();
    }

    /// The link to `peer` was closed from the other end, or broke. This starts failover at once.
    pub fn link_down(&mut self, peer: NodeId) {
        self.cx.links.entry(peer, self.cx.now_ms).close();
        self.cx.speeds.forget_link(peer);
        self.judge_peers();
    }

    /// A peer's liveness. A node counts itself as up.
    pub fn liveness(&self, node: NodeId) -> Liveness {
        let known = self.cx.links.peers.get(&node).map_or(Liveness::Down, |peer| peer.liveness);
        if node == self.cx.me() { Liveness::Up } else { known }
    }

    /// Where else to look for a peer while the map has yet to learn of this node's own move. If all
    /// nodes have moved, only their settings can say where they are.
    pub fn other_address(&self, peer: NodeId) -> Option<&str> {
        let (nodes, config) = (&self.cx.map()?.nodes, &self.cx.config);
        let differs =
            |node: &NodeInfo| nodes.get(&node.id).is_some_and(|it| it.info.addr != node.addr);
        let seed = config.founders.iter().find(|node| node.id == peer)?;
        (differs(&config.me) && differs(seed)).then_some(&seed.addr)
    }

    /// Whether no link to a peer is open. A peer that is only silent may speak again at any moment.
    pub fn is_alone(&self) -> bool {
        self.peers().iter().all(|peer| self.liveness(peer.id) == Liveness::Down)
    }

    /// Takes a frame from a peer. One that is malformed, or of another cluster, is dropped whole.
    pub fn receive(&mut self, from: NodeId, frame: Bytes) {
        let ours = self.cluster_id();
        let Some(peer) = self.cx.links.peers.get_mut(&from).filter(|peer| peer.linked) else {
            return;
        };
        let (header, items) = match frame::parse(&frame) {
            Ok(parsed) => parsed,
            Err(_) if std::mem::replace(&mut peer.foreign, true) => return,
            Err(error) => return tracing::error!(from, %error, "a peer's frame is malformed"),
        };
        peer.foreign = header.cluster.zip(ours).is_some_and(|(theirs, ours)| theirs != ours);
        if peer.foreign || self.storage.has_failed() {
            return;
        }
        peer.version = Some(header.version.min(self.cx.config.version));
        self.learn_version(header.active);
        let counts = match header.is_bulk {
            _ if self.storage.has_failed() => false,
            true => self.cx.incarnations.others.get(&from) == Some(&header.incarnation),
            false => self.take_header(from, header),
        };
        if counts {
            items.into_iter().for_each(|item| self.take_item(from, item));
        }
    }

    /// Says whether the frame is from the latest incarnation of its node.
    fn take_header(&mut self, from: NodeId, header: Header) -> bool {
        let Header { incarnation, mark, .. } = header;
        // Only a machine that was put back together with its memory counts its writes backwards.
        let latest = self.cx.links.entry(from, self.cx.now_ms).latest;
        let went_back = latest.is_some_and(|it| it.0 == incarnation && it.1.writes > mark.writes);
        self.learn(from, if went_back { incarnation.ended() } else { incarnation });
        self.take_fences(header.fences.unwrap_or_default());
        if self.cx.incarnations.others.get(&from) != Some(&incarnation) {
            return false;
        }
        if self.cx.links.entry(from, self.cx.now_ms).hear(incarnation, mark, self.cx.now_ms) {
            self.groups.values_mut().for_each(|group| group.reprobe(from, true));
            self.judge_peers();
        }
        header.stamp.into_iter().for_each(|stamp| self.cx.speeds.hear(from, stamp));
        true
    }

    pub(super) fn take_item(&mut self, from: NodeId, item: Item) {
        match item {
            Item::Beat(beat) => self.take_beat(from, beat),
            Item::Cluster(cluster) => self.adopt_cluster(cluster.0, cluster.1),
            // Until it has heard of the cluster, it can't tell which replicas it should have.
            _ if self.cx.cluster.is_none() => {}
            Item::Raft(shard, message) if node_of(message.from) == from => {
                if self.groups.get(&shard).is_some_and(|group| group.record.id == message.to) {
                    self.with_group(shard, |group, cx| group.receive(cx, message));
                } else {
                    self.cx.links.send(from, &Item::Missing(shard, message.to));
                }
            }
            Item::Raft(..) => {}
            Item::Missing(shard, id) if node_of(id) != from => {
                self.with_group(shard, |group, _| group.note_overruled(id));
            }
            Item::Missing(shard, id) => self.with_group(shard, |group, _| group.note_missing(id)),
            Item::Ask(shard, round, applied) => self.take_question(from, shard, round, applied),
            Item::Answer(shard, round, answer) if round == self.cx.round => {
                answer.standing().iter().for_each(|it| self.drop_retired(shard, &it.members));
                self.with_group(shard, |group, _| group.take_answer(from, answer));
            }
            Item::Answer(..) => {}
            Item::Admin(token, request) => self.take_admin(from, token, &request),
            Item::AdminAnswer(token, result) => self.end_wish(token, result),
            Item::Chunk(chunk) => self.take_chunk(from, *chunk),
            Item::ChunkAnswer(copy, answer) => self.take_chunk_answer(copy, *answer),
            Item::AskRecords(shard, asked) => self.take_records_question(from, shard, asked),
            Item::Records(shard, asked, records) => {
                let records = records.into_iter().map(|(at, record)| (at, record.0));
                self.take_records(shard, asked, records.collect())
            }
        }
    }

    fn take_beat(&mut self, from: NodeId, beat: Beat) {
        self.learn_era(beat.era);
        if let Some(cluster) =
            self.cx.cluster.as_ref().filter(|(_, map)| map.version > beat.map_version)
        {
            self.cx.links.send(from, &Item::Cluster(Box::new(cluster.clone())));
        }
        let peer = self.cx.links.entry(from, self.cx.now_ms);
        if peer.beat == beat {
            return;
        }
        self.must_review = true;
        self.must_ask |= peer.beat.map_version == 0;
        let sightings =
            if beat.hears == Some(self.mark.run) { beat.saw.clone() } else { Vec::new() };
        if peer.beat.disk_hung != beat.disk_hung {
            peer.since_ms = self.cx.now_ms;
        }
        peer.beat = beat;
        self.judge_peers();
        for (incarnation, writes) in sightings {
            self.weigh_sighting(incarnation, writes);
        }
    }

    pub(super) fn judge_peers(&mut self) {
        let (now_ms, silence_ms) = (self.cx.now_ms, self.cx.config.tuning.silence_ms);
        let own_ms = self.cx.silence_ms();
        for (&node, peer) in &mut self.cx.links.peers {
            let liveness = peer.judge(self.mark.run, now_ms, silence_ms, own_ms);
            let before = std::mem::replace(&mut peer.liveness, liveness);
            if before == liveness {
                continue;
            }
            if before == Liveness::Up || liveness == Liveness::Up {
                (peer.since_ms, peer.has_caught_up) = (now_ms, false);
                self.groups.values_mut().for_each(|group| group.reprobe(node, false));
            }
            if (before, liveness) == (Liveness::Up, Liveness::Silent) {
                tracing::warn!(node, limit_ms = peer.limit_ms, "a peer has gone silent");
            }
            self.must_ask |= liveness == Liveness::Up;
            self.must_review = true;
            self.cx.events.push_back(Event::Peer { node, liveness });
        }
    }

    /// Lets shards go back to the peers that have come up, once all their replicas have caught up.
    pub(super) fn note_caught_up(&mut self) {
        let Some(map) = self.cx.map() else { return };
        let ready = self.cx.links.peers.iter().filter(|(node, peer)| {
            let is_behind = || {
                peer.beat.unfit || !peer.beat.lacking.is_empty() || self.is_called_behind(**node)
            };
            let wait_ms = || if is_behind() { CATCH_UP_MS } else { REPORTED_MS };
            peer.liveness == Liveness::Up
                && !peer.has_caught_up
                && self.cx.now_ms >= peer.since_ms + wait_ms()
        });
        let share = |node| map.placement.iter().filter(|homes| homes.first() == Some(node)).count();
        for (node, shards) in Vec::from_iter(ready.map(|(node, _)| (*node, share(node)))) {
            self.cx.links.entry(node, self.cx.now_ms).has_caught_up = true;
            self.cx.speeds.begin_return(node, shards);
        }
    }

    /// Refreshes what heartbeats say, and sends them at once.
    pub(super) fn publish(&mut self) {
        self.cx.news = false;
        let waiting = self.groups.iter().filter(|(_, group)| group.doubt.is_waiting());
        self.beat = Beat {
            hears: None,
            saw: Vec::new(),
            map_version: self.cx.map().map_or(0, |map| map.version),
            era: self.cx.era,
            is_new: !self.has_past(),
            restored: self.restored.filter(|_| self.cx.cluster.is_none()),
            disk_full: self.cx.disk_full,
            reserve_spent: self.cx.reserve_spent,
            disk_hung: self.cx.disk_hung,
            stopping: self.cx.stopping,
            degraded: self.knows_of_degraded(),
            behind: self.laggards(),
            unreached: self.unreached(),
            unfit: self.shuns_leadership(),
            is_only_cut: self.cx.is_only_cut,
            silence_ms: self.cx.silence_ms(),
            usual_silence_ms: self.cx.config.tuning.silence_ms,
            suspects: self.cx.speeds.votes(),
            claims: self.groups.values().filter_map(|group| group.election.claim).collect(),
            waiting: waiting.map(|(shard, _)| *shard).collect(),
            lacking: self.lacking().collect(),
            limping: self.groups.values().filter(|it| it.limping).map(|it| it.shard()).collect(),
        };
        self.cx.links.beat_soon();
        self.rebuild_directory();
    }

    pub(super) fn rebuild_directory(&mut self) {
        let up = self.cx.links.peers.iter().filter(|(_, peer)| peer.liveness == Liveness::Up);
        let beats = up.map(|(node, peer)| (*node, &peer.beat)).chain([(self.cx.me(), &self.beat)]);
        let mut directory: BTreeMap<ShardId, (NodeId, Claim)> = BTreeMap::new();
        for (node, claim) in
            beats.flat_map(|(node, beat)| beat.claims.iter().map(move |claim| (node, *claim)))
        {
            let best = directory.entry(claim.shard).or_insert((node, claim));
            if claim.term > best.1.term {
                *best = (node, claim);
            }
        }
        let before = std::mem::replace(&mut self.cx.directory, directory);
        let serving = |entry: Option<&(NodeId, Claim)>| {
            entry.filter(|(_, claim)| claim.serving).map(|(node, claim)| (*node, claim.term))
        };
        let gone = before.keys().filter(|shard| !self.cx.directory.contains_key(shard));
        let changed = gone.chain(self.cx.directory.keys());
        let changed = changed
            .filter(|shard| serving(before.get(shard)) != serving(self.cx.directory.get(shard)));
        for shard in changed.copied().collect::<Vec<_>>() {
            self.cx.report(shard, Event::Leader { shard, leader: self.leader(shard) });
        }
    }

    /// Packets are the cost in a large cluster, so what isn't urgent waits for the next frame.
    pub(super) fn send_frames(&mut self, is_tick: bool) {
        if self.mark.writes < self.storage.speak_after_write {
            return;
        }
        let mut leaving = Vec::new();
        for (&to, peer) in self.cx.links.peers.iter_mut().filter(|(_, peer)| peer.linked) {
            let has_news = std::mem::take(&mut peer.beat_due);
            let is_round = is_tick && self.ticks.is_multiple_of(2);
            let is_quiet = is_round && !std::mem::take(&mut peer.spoken_to);
            // A quiet link's heartbeat is all that times it, so it must not wait.
            let urgent = std::mem::take(&mut peer.urgent) || has_news || is_quiet;
            if !urgent && !is_round {
                continue;
            }
            let is_spoken_to = has_news || !peer.outbox.is_empty();
            peer.spoken_to = !is_round && (is_spoken_to || peer.spoken_to);
            // A heartbeat's content is repeated now and then, since it is what asks for a newer map.
            if has_news || is_quiet || is_tick && self.ticks.is_multiple_of(16) {
                let hears = peer.heard_ms.and(peer.latest).map(|(_, mark)| mark.run);
                let saw = peer.earlier.clone();
                peer.push(&Item::Beat(Beat { hears, saw, ..self.beat.clone() }));
            }
            let live = if urgent { Priority::Urgent } else { Priority::Lazy };
            let bulk = peer.bulk_outbox.drain(..).map(|body| (body, Priority::Bulk));
            let bodies = peer.outbox.drain(..).map(|body| (body, live)).chain(bulk);
            leaving.extend(bodies.map(|(body, priority)| (to, body, priority)));
        }
        leaving.into_iter().for_each(|(to, body, priority)| self.send_frame(to, &body, priority));
    }

    /// Says that other traffic leaves for `peer` at once, which a stamp can ride with. Heartbeats
    /// alone are too far apart to meet a short stall.
    pub fn time_link(&mut self, peer: NodeId) {
        let may_speak = self.mark.writes >= self.storage.speak_after_write;
        if may_speak && self.cx.speeds.is_stamp_due(peer) && self.cx.links.up(peer).is_some() {
            self.send_frame(peer, &[], Priority::Urgent);
        }
    }

    fn send_frame(&mut self, to: NodeId, body: &[u8], priority: Priority) {
        let is_bulk = priority == Priority::Bulk;
        let peer = self.cx.links.entry(to, self.cx.now_ms);
        let is_told = is_bulk || std::mem::replace(&mut peer.has_fences, true);
        let header = Header {
            version: self.cx.config.version,
            active: self.cx.active_version,
            cluster: self.cluster_id(),
            mark: self.mark,
            incarnation: self.cx.incarnations.own,
            fences: (!is_told).then(|| self.cx.incarnations.others.clone()),
            stamp: (priority == Priority::Urgent).then(|| self.cx.speeds.stamp(to)),
            is_bulk,
        };
        let mut frame = Vec::with_capacity(body.len() + 96);
        lanternpost_cbor::append(&mut frame, &header);
        frame.extend_from_slice(body);
        self.cx.events.push_back(Event::Send { to, frame: frame.into(), priority });
    }
}
