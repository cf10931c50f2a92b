//! Judges which nodes are unfit for devices: those that are silent or slow, and this one while it is cut off.
//!
//! Moving a large crowd costs more than a short fault does, and makes other nodes late. So a node with a
//! crowd is first only doubted, which moves no idle device, and costs next to nothing to take back.
//! Only a silence that lasts moves those too.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_replica::{Cause, Liveness, NodeState, lane_of_host};
use lanternpost_wire::NodeId;

use crate::{Limits, view::ClusterView};

/// A node speaks of others only while it has heard from half the cluster within this long. One that is
/// cut off finds its peers silent one by one, and would otherwise blame the first.
const LATELY_MS: u64 = 90;
/// How long a node is isolated before it says so.
const ISOLATED_MS: u64 = 50;
/// Devices that can all be moved in less than this are no crowd.
const CROWD_MS: u64 = 1_000;
/// How long a silent node with a crowd is only doubted. Its idle devices have no second link meanwhile.
const SILENT_MS: u64 = 2_000;

/// The nodes that devices should leave.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Unfit {
    /// All their devices should, and standbys too.
    pub lost: BTreeSet<NodeId>,
    /// Only devices that have news, or something to do.
    pub doubted: BTreeSet<NodeId>,
}

impl Unfit {
    /// The nodes whose devices may move to `me`. A node that is lost itself can't tell who has failed.
    pub fn blamed_by(&self, me: NodeId) -> BTreeSet<NodeId> {
        let others = self.lost.union(&self.doubted).filter(|node| **node != me);
        others.filter(|_| !self.lost.contains(&me)).copied().collect()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Fitness {
    heard_ms: BTreeMap<NodeId, u64>,
    isolated_since_ms: Option<u64>,
    silent_since_ms: BTreeMap<NodeId, u64>,
    limits: Limits,
    /// This node's, which stand for any other's.
    pub connections: u64,
    /// Whether the last judgement may be out of date.
    pub is_due: bool,
}

impl Fitness {
    pub fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    /// Some frame has come from `peer`.
    pub fn hear(&mut self, peer: NodeId, now_ms: u64) {
        self.heard_ms.insert(peer, now_ms);
    }

    /// `None` while this node can't tell whether the trouble is its own.
    pub fn unfit_nodes(&mut self, me: NodeId, now_ms: u64, cluster: ClusterView) -> Option<Unfit> {
        let members = cluster.map().into_iter().flat_map(|map| map.nodes.values());
        let serving =
            members.filter(|node| matches!(node.state, NodeState::Active | NodeState::Draining));
        let (reached, silent): (BTreeSet<_>, BTreeSet<_>) = serving
            .map(|node| node.info.id)
            .partition(|node| *node == me || cluster.liveness(*node) == Liveness::Up);
        let all = reached.len() + silent.len();
        let has_crowd = self.limits.leaving_ms(self.connections) >= CROWD_MS;
        let has_lasted = |since_ms: u64| !has_crowd || now_ms >= since_ms + SILENT_MS;
        self.silent_since_ms.retain(|node, _| silent.contains(node));
        // What it found while it could tell still holds. Taking that back would be news for every device.
        let lasted = self.silent_since_ms.iter().filter(|it| has_crowd && has_lasted(*it.1));
        let still_lost = BTreeSet::from_iter(lasted.map(|(node, _)| *node));
        if all == 0 || 2 * reached.len() < all {
            let since_ms = *self.isolated_since_ms.get_or_insert(now_ms);
            return (now_ms >= since_ms + ISOLATED_MS).then(|| match has_lasted(since_ms) {
                // Whatever it still reaches is cut off with it.
                true => Unfit { lost: &reached | &[me].into(), ..Unfit::default() },
                false => Unfit { lost: still_lost, doubted: [me].into() },
            });
        }
        self.isolated_since_ms = None;
        // A gateway writes nothing for its devices, so a slow disk is no reason to leave it.
        let slow = cluster
            .slow_nodes()
            .filter(|slow| slow.cause != Cause::Disk && lane_of_host(slow.node) == 0)
            .map(|slow| slow.node);
        let mut unfit = match has_crowd {
            // A verdict stands for long after the trouble.
            true => Unfit {
                lost: still_lost,
                doubted: slow.filter(|it| cluster.is_still_slow(*it)).collect(),
            },
            false => Unfit { lost: slow.collect(), ..Unfit::default() },
        };
        if unfit.lost.contains(&me) {
            return Some(unfit);
        }
        // It is no better than another slow node. But standbys stay here, and must hear of a silent one.
        if unfit.doubted.contains(&me) {
            unfit.doubted = [me].into();
        }
        let heard_ms = &self.heard_ms;
        let is_lively = |node: &&NodeId| {
            **node == me || heard_ms.get(node).is_some_and(|at_ms| now_ms < at_ms + LATELY_MS)
        };
        let is_sure = 2 * reached.iter().filter(is_lively).count() >= all;
        // A peer that is heard, but doesn't hear this node, is no worse for devices than this one.
        let is_down = |node: NodeId| cluster.liveness(node) == Liveness::Down;
        let gone = Vec::from_iter(silent.iter().filter(|node| is_down(**node) || !is_lively(node)));
        if !is_sure && !gone.is_empty() {
            return None;
        }
        self.silent_since_ms.retain(|node, _| gone.contains(&node));
        for &node in gone {
            // A process that has died has closed its devices' connections too.
            let since_ms = *self.silent_since_ms.entry(node).or_insert(now_ms);
            let is_lost = is_down(node) || has_lasted(since_ms);
            if is_lost { &mut unfit.lost } else { &mut unfit.doubted }.insert(node);
        }
        Some(Unfit { doubted: &unfit.doubted - &unfit.lost, ..unfit })
    }
}
