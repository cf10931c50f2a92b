//! Frames in and out, liveness, and the directory of leaders.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Host;
use crate::frame::{Beat, Claim, Header, Item, Sighting, VERSION};
use crate::group::Evidence;
use crate::stored::{Mark, node_of};
use crate::{Event, Liveness, Machine, NodeId, ShardId};

impl<M: Machine> Host<M> {
    /// A link to `peer` is open.
    pub fn link_up(&mut self, peer: NodeId) {
        let link = self.cx.links.entry(peer, self.cx.now_ms);
        (link.linked, link.beat_due) = (true, true);
        self.judge_peers();
    }

    /// The link to `peer` was closed from the other end, or broke. This starts failover at once.
    pub fn link_down(&mut self, peer: NodeId) {
        self.cx.links.entry(peer, self.cx.now_ms).close();
        self.judge_peers();
    }

    /// A peer's liveness. A node counts itself as up.
    pub fn liveness(&self, node: NodeId) -> Liveness {
        let known = self.cx.links.peers.get(&node).map_or(Liveness::Down, |peer| peer.liveness);
        if node == self.cx.me() { Liveness::Up } else { known }
    }

    /// Takes a frame from a peer. One of another version or cluster is dropped.
    pub fn receive(&mut self, from: NodeId, frame: Bytes) {
        let Ok((header, mut rest)) = postcard::take_from_bytes::<Header>(&frame) else { return };
        let is_foreign =
            header.cluster.zip(self.cluster_id()).is_some_and(|(theirs, ours)| theirs != ours);
        let Some(peer) = self.cx.links.peers.get_mut(&from).filter(|peer| peer.linked) else {
            return;
        };
        peer.foreign = header.version != VERSION || is_foreign;
        if peer.foreign || self.storage.has_failed() {
            return;
        }
        if peer.hear(header.mark, self.cx.now_ms) {
            self.groups.values_mut().for_each(|group| group.reprobe(from, true));
            self.judge_peers();
        }
        while let Ok((item, after)) = postcard::take_from_bytes(rest) {
            rest = after;
            self.take_item(from, item);
        }
    }

    fn take_item(&mut self, from: NodeId, item: Item) {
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
            Item::Missing(shard, id) => self.with_group(shard, |group, _| group.note_missing(id)),
            Item::Ask(shard, run, applied) => {
                match self.groups.get_mut(&shard).map(|group| group.standing(from, applied)) {
                    Some(None) => {}
                    standing => {
                        self.cx.links.send(from, &Item::Answer(shard, run, standing.flatten()))
                    }
                }
                self.enqueue(shard);
            }
            Item::Answer(shard, run, answer) if run == self.mark.run => {
                answer.iter().for_each(|answer| self.drop_retired(shard, &answer.members));
                self.with_group(shard, |group, _| group.take_answer(from, answer));
            }
            Item::Answer(..) => {}
            Item::Admin(token, request) => self.take_admin(from, token, &request),
            Item::AdminAnswer(token, result) => self.end_wish(token, result),
            Item::Chunk(chunk) => self.take_chunk(from, *chunk),
            Item::ChunkAnswer(copy, is_stored) => self.take_chunk_answer(copy, is_stored),
        }
    }

    fn take_beat(&mut self, from: NodeId, beat: Beat) {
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
        let sighting = beat.saw.filter(|_| beat.hears == Some(self.mark.run));
        peer.beat = beat;
        self.judge_peers();
        if let Some(sighting) = sighting.filter(|sighting| sighting.mark.disk == self.found.disk) {
            self.weigh_sighting(from, sighting);
        }
    }

    /// Compares what a peer saw of an earlier run with what the disk held at this start.
    fn weigh_sighting(&mut self, from: NodeId, Sighting { mark, watched_stop }: Sighting) {
        if mark.writes > self.found.writes {
            if std::mem::replace(&mut self.evidence, Evidence::RolledBack) != Evidence::RolledBack {
                tracing::warn!(
                    peer = from,
                    seen = mark.writes,
                    found = self.found.writes,
                    "this disk is an old one"
                );
                self.groups.values_mut().for_each(|group| group.distrust(&mut self.cx));
                self.must_ask = true;
            }
        } else if watched_stop
            && mark.run == self.found.run
            // Later writes would mean that the link broke while the node ran on.
            && self.found.uptime_ms <= mark.uptime_ms + self.cx.config.tuning.silence_ms
        {
            self.vouched_ms.get_or_insert(self.cx.now_ms);
        }
    }

    pub(super) fn judge_peers(&mut self) {
        let (now_ms, silence_ms) = (self.cx.now_ms, self.cx.config.tuning.silence_ms);
        let (own_ms, mut fell_quiet) = (self.cx.silence_ms(), false);
        for (&node, peer) in &mut self.cx.links.peers {
            let was_prompt = peer.is_prompt;
            let liveness = peer.judge(self.mark.run, now_ms, silence_ms, own_ms);
            fell_quiet |= was_prompt && !peer.is_prompt;
            let before = std::mem::replace(&mut peer.liveness, liveness);
            if before == liveness {
                continue;
            }
            if before == Liveness::Up || liveness == Liveness::Up {
                peer.since_ms = now_ms;
                self.groups.values_mut().for_each(|group| group.reprobe(node, false));
            }
            if (before, liveness) == (Liveness::Up, Liveness::Silent) {
                tracing::warn!(node, limit_ms = peer.limit_ms, "a peer has gone silent");
            }
            self.must_ask |= liveness == Liveness::Up;
            self.must_review = true;
            self.cx.events.push_back(Event::Peer { node, liveness });
        }
        if fell_quiet && self.cx.links.peers.values().all(|peer| !peer.is_prompt) {
            self.cx.links.forget_stops();
        }
        // A witness is believed only once other peers have had time to contradict it.
        if self.evidence == Evidence::None
            && self.vouched_ms.is_some_and(|at_ms| now_ms >= at_ms + silence_ms)
        {
            self.evidence = Evidence::Witnessed;
        }
    }

    /// Refreshes what heartbeats say, and sends them at once.
    pub(super) fn publish(&mut self) {
        self.cx.news = false;
        let waiting = self.groups.iter().filter(|(_, group)| group.doubt.is_waiting());
        self.beat = Beat {
            hears: None,
            saw: None,
            map_version: self.cx.map().map_or(0, |map| map.version),
            is_new: self.cx.cluster.is_none() && !self.cx.disk.was_damaged,
            restored: self.restored.filter(|_| self.cx.cluster.is_none()),
            disk_full: self.cx.disk_full,
            unfit: self.shuns_leadership(),
            silence_ms: self.cx.silence_ms(),
            claims: self.groups.values().filter_map(|group| group.election.claim).collect(),
            waiting: waiting.map(|(shard, _)| *shard).collect(),
            lacking: self.lacking().collect(),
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
        let serving =
            |entry: Option<&(NodeId, Claim)>| entry.copied().filter(|(_, claim)| claim.serving);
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
        let mark = Mark { uptime_ms: self.clock_ms - self.started_ms, ..self.mark };
        let header = Header { version: VERSION, cluster: self.cluster_id(), mark };
        for (&to, peer) in self.cx.links.peers.iter_mut().filter(|(_, peer)| peer.linked) {
            let has_news = std::mem::take(&mut peer.beat_due);
            let urgent = std::mem::take(&mut peer.urgent) || has_news;
            let is_round = is_tick && self.ticks.is_multiple_of(2);
            let is_quiet = is_round && !std::mem::take(&mut peer.spoken_to);
            if !urgent && !is_round {
                continue;
            }
            peer.spoken_to = !is_round;
            // A heartbeat's content is repeated now and then, since it is what asks for a newer map.
            if has_news || is_quiet || is_tick && self.ticks.is_multiple_of(16) {
                let hears = peer.heard_ms.and(peer.latest).map(|latest| latest.mark.run);
                peer.push(&Item::Beat(Beat { hears, saw: peer.earlier, ..self.beat.clone() }));
            }
            for body in peer.outbox.drain(..) {
                let mut frame = Vec::with_capacity(body.len() + 48);
                postcard::to_io(&header, &mut frame).expect("a header always serialises");
                frame.extend_from_slice(&body);
                self.cx.events.push_back(Event::Send { to, frame: frame.into(), urgent });
            }
        }
    }
}
