//! Judges which nodes are unfit for devices: those that are silent or slow, and this one while it is cut off.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_replica::{Cause, Liveness, NodeState, lane_of_host};
use lanternpost_wire::NodeId;

use crate::view::ClusterView;

/// A node speaks of others only while it has heard from half the cluster within this long. One that is
/// cut off finds its peers silent one by one, and would otherwise blame the first.
const LATELY_MS: u64 = 90;
/// How long a node is isolated before it says so.
const ISOLATED_MS: u64 = 50;

#[derive(Debug, Default)]
pub(crate) struct Fitness {
    heard_ms: BTreeMap<NodeId, u64>,
    isolated_since_ms: Option<u64>,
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
        let heard_ms = &self.heard_ms;
        let is_lively = |node: &&NodeId| {
            **node == me || heard_ms.get(node).is_some_and(|at_ms| now_ms < at_ms + LATELY_MS)
        };
        let is_sure = 2 * reached.iter().filter(is_lively).count() >= all;
        // A gateway writes nothing for its devices, so a slow disk is no reason to leave it.
        let slow = cluster
            .slow_nodes()
            .filter(|slow| slow.cause != Cause::Disk && lane_of_host(slow.node) == 0);
        let slow: BTreeSet<_> = slow.map(|slow| slow.node).collect();
        if slow.contains(&me) {
            return Some(slow);
        }
        // A peer that is heard, but doesn't hear this node, is no worse for devices than this one.
        let is_gone =
            |node: &&NodeId| cluster.liveness(**node) == Liveness::Down || !is_lively(node);
        let gone = Vec::from_iter(silent.iter().filter(is_gone).copied());
        (is_sure || gone.is_empty()).then(|| slow.into_iter().chain(gone).collect())
    }
}
