//! Judges which nodes are unfit for devices: those that are silent or slow, and this one while it is cut off.
//!
//! Moving a large crowd costs more than a short fault does, and makes other nodes late. So a node with a
//! crowd is first only doubted, which moves no idle device, and costs next to nothing to take back.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_replica::{Cause, Liveness, NodeState, Stage, lane_of_host, variant};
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
/// A slow node is doubted at once if no other has turned slow for this long, and else once its trouble lasts.
const CALM_MS: u64 = 30_000;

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

/// How a node has fared since its demotion.
#[derive(Clone, Copy, Debug)]
enum Doubt {
    NotYet,
    First,
    Lifted,
    /// Each change is news for all its devices' standbys, so this one outlasts lulls.
    Again,
}

#[derive(Debug, Default)]
pub(crate) struct Fitness {
    heard_ms: BTreeMap<NodeId, u64>,
    isolated_since_ms: Option<u64>,
    silent_since_ms: BTreeMap<NodeId, u64>,
    demoted: BTreeMap<NodeId, Doubt>,
    calm_from_ms: u64,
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
            .filter_map(|slow| Some((slow.node, cluster.slow_stage(slow.node)?)));
        let slow = BTreeMap::from_iter(slow);
        let doubted = self.worth_doubting(&slow, now_ms);
        let now = slow.iter().filter(|it| *it.1 < Stage::Lull && !variant('p')).map(|it| *it.0);
        let doubted = if variant('d') { doubted } else { now.collect() };
        let mut unfit = match has_crowd || !variant('d') {
            true => Unfit { lost: still_lost, doubted },
            false => Unfit { lost: slow.into_keys().collect(), ..Unfit::default() },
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

    /// A verdict stands for long after the trouble, and noise brings one after another. So of the `slow`
    /// nodes, one is doubted only while it is slow now, and has been for long or turned so in calm.
    fn worth_doubting(&mut self, slow: &BTreeMap<NodeId, Stage>, now_ms: u64) -> BTreeSet<NodeId> {
        self.demoted.retain(|node, _| slow.contains_key(node));
        let is_worth = |&(node, stage): &(&NodeId, &Stage)| {
            let doubt = self.demoted.entry(*node).or_insert_with(|| {
                let was_calm =
                    std::mem::replace(&mut self.calm_from_ms, now_ms + CALM_MS) <= now_ms;
                if was_calm { Doubt::First } else { Doubt::NotYet }
            });
            *doubt = match (*doubt, *stage) {
                (Doubt::NotYet, Stage::Lasting) => Doubt::First,
                (Doubt::First, Stage::Lull) | (Doubt::First | Doubt::Again, Stage::Recovering) => {
                    Doubt::Lifted
                }
                (Doubt::Lifted, Stage::Lasting | Stage::Slow) => Doubt::Again,
                (doubt, _) => doubt,
            };
            matches!(doubt, Doubt::First | Doubt::Again)
        };
        slow.iter().filter(is_worth).map(|(node, _)| *node).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_doubted_only_while_it_is_slow_and_has_been_for_long_or_turned_so_in_calm() {
        use Stage::{Lasting, Lull, Recovering, Slow};
        let mut fitness = Fitness::default();
        let mut doubted = |secs: u64, slow: &[(NodeId, Stage)]| {
            Vec::from_iter(fitness.worth_doubting(&slow.iter().copied().collect(), secs * 1_000))
        };
        assert_eq!(doubted(0, &[(1, Slow)]), [1]);
        assert!(doubted(5, &[(1, Lull), (2, Slow)]).is_empty());
        assert_eq!(doubted(12, &[(1, Slow), (2, Lasting)]), [1, 2]);
        assert_eq!(doubted(13, &[(1, Lull), (2, Lull)]), [1]);
        assert!(doubted(30, &[(1, Recovering)]).is_empty());
        assert!(doubted(34, &[(3, Slow)]).is_empty());
        assert_eq!(doubted(64, &[(3, Slow), (4, Slow)]), [4]);
    }
}
