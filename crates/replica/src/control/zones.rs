//! Gives up a whole zone sooner than one node. One node may only be pausing, or its link resending a
//! packet, but several don't do that at once.

use super::NodeControl;
use crate::NodeId;

/// With this many nodes in it, a zone is judged by its steadiest. See `journal/measurements/faults-at-full-size.md`.
const MANY_NODES: usize = 3;

/// A peer that has not been given up.
#[derive(Clone, Copy)]
struct Heard<'a> {
    node: NodeId,
    zone: &'a str,
    at_ms: u64,
    /// How long it may stay quiet, if this node is not late itself.
    limit_ms: u64,
}

impl NodeControl {
    pub(super) fn judge_zones(&mut self) {
        for node in self.in_lost_zones() {
            self.links.entry(node, self.now_ms).give_up();
        }
    }

    fn in_lost_zones(&self) -> Vec<NodeId> {
        let Some(map) = &self.hosts else { return Vec::new() };
        let zone = |node| map.nodes.get(&node).map(|it| it.info.zone.as_str());
        let heard = self.links.peers.iter().filter_map(|(&node, peer)| {
            let limit_ms = peer.allowed_ms(self.config.tuning.silence_ms);
            Some(Heard { node, at_ms: peer.heard_ms?, zone: zone(node)?, limit_ms })
        });
        // An idle link may skip a heartbeat.
        let quiet_ms = |limit_ms: u64| (limit_ms / 2).max(3 * self.config.tuning.heartbeat_ms);
        let is_lost = |peer: &Heard| {
            let (within, mut others): (Vec<_>, Vec<_>) =
                heard.clone().partition(|it| it.zone.eq_ignore_ascii_case(peer.zone));
            let is_overdue =
                |it: &Heard| self.now_ms >= it.at_ms + quiet_ms(it.limit_ms.max(self.silence_ms()));
            // A starved node is allowed seconds, and a large zone usually has one. If that is this
            // node, the time by which it has heard most others shows how far it has read.
            others.sort_by_key(|it| it.at_ms);
            let read_ms = others.get(others.len().saturating_sub(1) / 2).map_or(0, |it| it.at_ms);
            let least_ms = within.iter().map(|it| quiet_ms(it.limit_ms)).min().unwrap_or(0);
            // If nothing else has come meanwhile either, this node's own line may have stalled.
            let is_line_up = |it: &Heard| {
                others
                    .last()
                    .is_some_and(|last| last.at_ms >= it.at_ms + self.config.tuning.heartbeat_ms)
            };
            within.len() > 1 && within.iter().all(|it| is_overdue(it) && is_line_up(it))
                || within.len() >= MANY_NODES
                    && within.iter().all(|it| read_ms >= it.at_ms + least_ms)
        };
        let is_elsewhere =
            |it: &Heard| zone(self.me()).is_none_or(|own| !own.eq_ignore_ascii_case(it.zone));
        let quiet = heard.clone().filter(|it| self.now_ms >= it.at_ms + quiet_ms(0));
        quiet.filter(is_elsewhere).filter(is_lost).map(|it| it.node).collect()
    }
}
