//! Judges which nodes are unfit for devices: those that are silent or slow, and this one while it is cut off.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_replica::{Cause, Liveness, NodeState, Slow, lane_of_host};
use lanternpost_wire::NodeId;

use crate::view::ClusterView;

/// A node speaks of others only while it has heard from half the cluster within this long. One that is
/// cut off finds its peers silent one by one, and would otherwise blame the first.
const LATELY_MS: u64 = 90;
/// How long a node is isolated before it says so.
const ISOLATED_MS: u64 = 50;
/// For each thousand connections of a node, a demotion has to last this long before devices leave for it.
const DEMOTED_MS_PER_THOUSAND: u64 = 500;
/// It need not last if the node delays every frame, and no other has begun for so many times as long.
const CALM_TIMES: u64 = 5;

#[derive(Debug, Default)]
pub(crate) struct Fitness {
    heard_ms: BTreeMap<NodeId, u64>,
    isolated_since_ms: Option<u64>,
    /// Since when each node has been demoted, or `None` once its devices are to leave.
    demoted_ms: BTreeMap<NodeId, Option<u64>>,
    /// When the last two demotions began, with the later one first.
    began_ms: [Option<u64>; 2],
    /// This node's, which stand for any other's.
    pub connections: u64,
    /// Whether the last judgement may be out of date.
    pub is_due: bool,
}

impl Fitness {
    /// Some frame has come from `peer`.
    pub fn hear(&mut self, peer: NodeId, now_ms: u64) {
        self.heard_ms.insert(peer, now_ms);
    }

    /// `None` while this node can't tell whether the trouble is its own.
    pub fn unfit_nodes(
        &mut self,
        me: NodeId,
        now_ms: u64,
        cluster: ClusterView,
    ) -> Option<BTreeSet<NodeId>> {
        let members = cluster.map().into_iter().flat_map(|map| map.nodes.values());
        let serving =
            members.filter(|node| matches!(node.state, NodeState::Active | NodeState::Draining));
        let (reached, silent): (BTreeSet<_>, BTreeSet<_>) = serving
            .map(|node| node.info.id)
            .partition(|node| *node == me || cluster.liveness(*node) == Liveness::Up);
        let all = reached.len() + silent.len();
        if all == 0 || 2 * reached.len() < all {
            let since_ms = *self.isolated_since_ms.get_or_insert(now_ms);
            // Whatever it still reaches is cut off with it.
            return (now_ms >= since_ms + ISOLATED_MS).then(|| &reached | &[me].into());
        }
        self.isolated_since_ms = None;
        // A gateway writes nothing for its devices, so a slow disk is no reason to leave it.
        let slow = cluster
            .slow_nodes()
            .filter(|slow| slow.cause != Cause::Disk && lane_of_host(slow.node) == 0);
        let slow = self.worth_leaving(&Vec::from_iter(slow), now_ms);
        let heard_ms = &self.heard_ms;
        let is_lively = |node: &&NodeId| {
            **node == me || heard_ms.get(node).is_some_and(|at_ms| now_ms < at_ms + LATELY_MS)
        };
        let is_sure = 2 * reached.iter().filter(is_lively).count() >= all;
        if slow.contains(&me) {
            return Some(slow);
        }
        // A peer that is heard, but doesn't hear this node, is no worse for devices than this one.
        let is_gone =
            |node: &&NodeId| cluster.liveness(**node) == Liveness::Down || !is_lively(node);
        let gone = Vec::from_iter(silent.iter().filter(is_gone).copied());
        (is_sure || gone.is_empty()).then(|| slow.into_iter().chain(gone).collect())
    }

    /// Noise demotes one node after another, and moving a large crowd for each would make more noise. So
    /// a crowd leaves only a node that stays slow, or that delays every frame after a time of calm.
    fn worth_leaving(&mut self, all: &[Slow], now_ms: u64) -> BTreeSet<NodeId> {
        self.demoted_ms.retain(|node, _| all.iter().any(|slow| slow.node == *node));
        for slow in all {
            self.demoted_ms.entry(slow.node).or_insert_with(|| {
                self.began_ms = [Some(now_ms), self.began_ms[0]];
                Some(now_ms)
            });
        }
        let ([last_ms, before_ms], thousands) = (self.began_ms, self.connections / 1_000);
        let wait_ms = thousands * DEMOTED_MS_PER_THOUSAND;
        let was_calm = before_ms.is_none_or(|ms| last_ms >= Some(ms + CALM_TIMES * wait_ms));
        let is_worth = |slow: &&Slow| {
            let since_ms = self.demoted_ms.entry(slow.node).or_default();
            since_ms.take_if(|since_ms| {
                let is_sudden = was_calm && last_ms == Some(*since_ms) && slow.is_far_behind();
                let is_due = is_sudden || now_ms >= *since_ms + wait_ms;
                wait_ms == 0 || is_due && !slow.is_recovering
            });
            since_ms.is_none()
        };
        all.iter().filter(is_worth).map(|slow| slow.node).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_leaves_only_a_node_that_stays_slow_or_turns_late_in_calm() {
        let slow = |node, cause| Slow { node, cause, took_ms: 150, is_recovering: false };
        let (late, pausing) = (slow(1, Cause::Link), slow(2, Cause::Pauses));
        let recovering = Slow { is_recovering: true, ..pausing };
        let crowded = || Fitness { connections: 100_000, ..Fitness::default() };
        assert_eq!(Fitness::default().worth_leaving(&[late, pausing], 0), [1, 2].into());
        assert_eq!(crowded().worth_leaving(&[late], 0), [1].into());
        let mut fitness = crowded();
        assert_eq!(fitness.worth_leaving(&[late, pausing], 0), [].into());
        assert_eq!(fitness.worth_leaving(&[late, recovering], 50_000), [1].into());
        assert_eq!(fitness.worth_leaving(&[pausing], 51_000), [2].into());
        assert_eq!(fitness.worth_leaving(&[recovering], 70_000), [2].into());
        assert_eq!(fitness.worth_leaving(&[late], 100_000), [].into());
        assert_eq!(fitness.worth_leaving(&[], 130_000), [].into());
        assert_eq!(fitness.worth_leaving(&[late], 350_000), [1].into());
    }
}
