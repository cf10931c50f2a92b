//! Feeds the measurements of speed, and acts on their verdicts.

use super::Host;
use crate::{Liveness, Machine, NodeId, NodeState, Slow};

impl<M: Machine> Host<M> {
    /// The nodes that most of their peers find slow. This one may be among them.
    pub fn slow_nodes(&self) -> impl Iterator<Item = Slow> {
        self.cx.speeds.verdicts()
    }

    /// Says whether this node has more work than it can do. Its peers then don't count it as slow.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.cx.speeds.set_busy(is_busy);
    }

    /// Begins a round that is `late_ms` late.
    pub(super) fn time_round(&mut self, late_ms: u64) {
        let is_over = self.cx.speeds.advance(self.clock_ms, late_ms);
        self.cx.speeds.note_write(self.storage.write_under_way());
        if is_over {
            let nodes = self.cx.cluster.as_ref().map(|(_, map)| &map.nodes);
            let member = |node| nodes.and_then(|nodes| nodes.get(&node));
            self.cx.speeds.close_window(|node| member(node).map_or("", |it| &it.info.zone));
            if self.beat.suspects != self.cx.speeds.votes() {
                (self.cx.news, self.must_review) = (true, true);
            }
            self.note_caught_up();
        }
    }

    pub(super) fn count_votes(&mut self) {
        let Some((_, map)) = &self.cx.cluster else { return };
        let members = map
            .nodes
            .iter()
            .filter(|(_, member)| matches!(member.state, NodeState::Active | NodeState::Draining));
        let (me, own) = (self.cx.me(), self.cx.speeds.votes());
        // A slow node is often silent for a moment, which must not end its verdict.
        let ballot = |(&node, _): (&NodeId, _)| match self.cx.links.peers.get(&node) {
            _ if node == me => Some((node, &own[..])),
            Some(peer) if peer.liveness == Liveness::Up => Some((node, &peer.beat.suspects[..])),
            Some(peer) if peer.linked && self.cx.speeds.is_slow(node) => Some((node, &[][..])),
            _ => None,
        };
        let ballots: Vec<_> = members.clone().filter_map(ballot).collect();
        for node in self.cx.speeds.count(&ballots, members.count()) {
            match self.slow_nodes().find(|slow| slow.node == node) {
                Some(slow) => tracing::warn!(node, "most of its peers find a node slow; {slow}"),
                None => tracing::info!(node, "a node no longer counts as slow"),
            }
            self.cx.news = true;
        }
    }
}
