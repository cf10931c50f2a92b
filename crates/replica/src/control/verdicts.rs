//! Feeds the measurements of speed, and acts on their verdicts.

use super::{Context, NodeControl};
use crate::links::Peer;
use crate::{Event, Liveness, Machine, NodeId, NodeState, Slow};

impl NodeControl {
    pub fn slow_nodes(&self) -> impl Iterator<Item = Slow> {
        self.speeds.verdicts()
    }

    pub fn distance_ms(&self) -> u64 {
        self.speeds.distance_ms()
    }

    pub fn set_busy(&mut self, is_busy: bool) {
        self.speeds.set_busy(is_busy);
    }

    pub fn set_filling(&mut self, is_filling: bool) {
        self.speeds.set_filling(is_filling);
    }

    /// Begins a round that is `late_ms` late.
    pub(super) fn time_round(&mut self, cx: &mut Context<impl Machine>, late_ms: u64) {
        let is_over = self.speeds.advance(self.clock_ms, late_ms);
        self.lane.pass_trips(self.speeds.trips_ms());
        self.speeds.note_write(cx.shared.log.under_way());
        let nodes = self.hosts.as_ref().map(|map| &map.nodes);
        let zone = |node| nodes.and_then(|it| it.get(&node)).map_or("", |it| &it.info.zone);
        let is_settled = |node| self.links.up(node).is_some_and(|peer| peer.has_caught_up);
        if self.speeds.find_delays(zone, is_settled, |it| self.lane.share_delays(it)) {
            (cx.shared.news, cx.shared.must_review) = (true, true);
        }
        if is_over {
            let behind = Vec::from_iter(self.peers_behind());
            self.speeds.find_lags(|node| behind.contains(&node));
            self.speeds.add_trips(self.lane.take_trips());
            self.speeds.close_window(zone);
            for (node, peer) in &mut self.links.peers {
                peer.tail_ms = self.speeds.tail_ms(*node);
            }
            if self.heartbeat.suspects != self.speeds.votes() {
                (cx.shared.news, cx.shared.must_review) = (true, true);
            }
            self.note_caught_up();
        }
    }

    /// The peers whose replicas are behind, but not for a return or a fault that they report themselves.
    fn peers_behind(&self) -> impl Iterator<Item = NodeId> {
        self.links.peers.keys().copied().filter(|node| {
            self.links.up(*node).is_some_and(|Peer { heartbeat, has_caught_up, .. }| {
                let is_failing = heartbeat.disk_full
                    || heartbeat.disk_hung
                    || !heartbeat.voting_damaged.is_empty();
                let is_excused =
                    is_failing || heartbeat.stopping || heartbeat.is_only_cut || !has_caught_up;
                !is_excused && (heartbeat.unfit || self.is_called_behind(*node))
            })
        })
    }

    pub fn count_votes(&mut self, cx: &mut Context<impl Machine>) {
        let Some(map) = &self.hosts else { return };
        let members = map
            .nodes
            .iter()
            .filter(|(_, member)| matches!(member.state, NodeState::Active | NodeState::Draining))
            .filter(|(host, _)| self.stands_for_its_node(**host));
        let (me, own) = (self.me(), self.speeds.votes());
        // A slow node is often silent for a moment, which must not end its verdict.
        let ballot = |(&node, _): (&NodeId, _)| match self.links.peers.get(&node) {
            _ if node == me => Some((node, &own[..])),
            Some(peer) if peer.liveness == Liveness::Up => {
                Some((node, &peer.heartbeat.suspects[..]))
            }
            Some(peer) if peer.linked && self.speeds.is_slow(node) => Some((node, &[][..])),
            _ => None,
        };
        let ballots: Vec<_> = members.clone().filter_map(ballot).collect();
        let (still_slow, members) = (self.speeds.still_slow.clone(), members.count());
        let changed = self.speeds.count(&ballots, members);
        if !changed.is_empty() || still_slow != self.speeds.still_slow {
            cx.shared.events.push_back(Event::Verdict);
        }
        for node in changed {
            match self.slow_nodes().find(|slow| slow.node == node) {
                Some(slow) => tracing::warn!(node, "most of its peers find a node slow; {slow}"),
                None => tracing::info!(node, "a node no longer counts as slow"),
            }
            cx.shared.news = true;
        }
    }
}
