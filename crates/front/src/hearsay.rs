//! What a front makes of its nodes' beats: which nodes are to watch over it, which to doubt, and which
//! other fronts are lost.
//!
//! Ten beats a second on every link would grow with fronts times nodes. So only three nodes watch over
//! each front that closely, and two of them are believed. Nodes watch each other anyway.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use lanternpost_edge::{Attention, NodeBeat, is_credible};
use lanternpost_wire::{FrontId, NodeId};

const WATCHERS: usize = 3;
/// One node with a bad line must not move all of a front's devices, or have all fronts ask a sound node.
const WITNESSES: usize = 2;

/// The last beats of the nodes that speak.
pub(crate) struct Hearsay<'a>(pub Vec<&'a NodeBeat>);

impl Hearsay<'_> {
    /// How many fronts serve, as far as any node knows.
    pub fn fronts(&self) -> u32 {
        self.0.iter().map(|it| it.fronts.serving).max().unwrap_or(0)
    }

    /// The fronts that most nodes have lost, or that their watchers miss unless too many are missed.
    pub fn lost_fronts(&self) -> BTreeSet<FrontId> {
        let mut lost = self.named_by(self.0.len() / 2 + 1, |it| &it.fronts.lost);
        let missed = self.named_by(WITNESSES, |it| &it.fronts.missed);
        if is_credible(missed.len(), missed.len().max(self.fronts() as usize)) {
            lost.extend(missed);
        }
        lost
    }

    /// What the front `own` is to give each node. Those that are left out get [`Attention::Slight`].
    pub fn attention(&self, own: FrontId) -> BTreeMap<NodeId, Attention> {
        let suspects = self.named_by(WITNESSES, |it| &it.silent_nodes);
        let suspects = suspects.into_iter().map(|node| (node, Attention::Suspicious));
        suspects.chain(self.watchers(own).map(|node| (node, Attention::Mutual))).collect()
    }

    /// They are in different zones if they can be, so that two outlast the loss of the front's own. Each
    /// front has its own order of the nodes, which spreads the work, and keeps its choice as others come and go.
    fn watchers(&self, own: FrontId) -> impl Iterator<Item = NodeId> {
        let mut all = self.0.clone();
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        all.sort_by_cached_key(|it| hasher.hash_one((own, it.node)));
        let mut taken = BTreeMap::<&str, usize>::new();
        all.sort_by_cached_key(|it| *taken.entry(&it.zone).and_modify(|n| *n += 1).or_default());
        all.into_iter().take(WATCHERS).map(|it| it.node)
    }

    fn named_by<T: Copy + Ord>(&self, least: usize, list: fn(&NodeBeat) -> &Vec<T>) -> BTreeSet<T> {
        let mut counts = BTreeMap::<T, usize>::new();
        self.0.iter().flat_map(|it| list(it)).for_each(|it| *counts.entry(*it).or_default() += 1);
        counts.into_iter().filter(|(_, count)| *count >= least).map(|(it, _)| it).collect()
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_edge::OfFronts;

    use super::*;

    /// Nodes 0 to 11, in three zones, which hear 30 fronts.
    fn beats() -> Vec<NodeBeat> {
        let fronts = OfFronts { serving: 30, ..OfFronts::default() };
        let beat = |node: NodeId| NodeBeat {
            node,
            zone: (node % 3).to_string(),
            silent_nodes: Vec::new(),
            fronts: fronts.clone(),
        };
        (0..12).map(beat).collect()
    }

    #[test]
    fn a_front_is_lost_once_most_nodes_or_two_watchers_say_so() {
        let mut all = beats();
        all[..7].iter_mut().for_each(|it| it.fronts.lost.push(1));
        all[..6].iter_mut().for_each(|it| it.fronts.lost.push(2));
        (all[0].fronts.missed, all[1].fronts.missed) = (vec![3, 4], vec![3]);
        assert_eq!(Hearsay(all.iter().collect()).lost_fronts(), [1, 3].into());
        all[..2].iter_mut().for_each(|it| it.fronts.missed.extend(10..22));
        assert_eq!(Hearsay(all.iter().collect()).lost_fronts(), [1].into());
    }

    #[test]
    fn each_front_has_a_watcher_in_each_zone_and_replaces_only_one_that_goes() {
        let (all, mut chosen) = (beats(), BTreeSet::new());
        for front in 0..50 {
            let first = BTreeSet::from_iter(Hearsay(all.iter().collect()).watchers(front));
            assert_eq!(BTreeSet::from_iter(first.iter().map(|it| it % 3)).len(), 3);
            let rest = all.iter().filter(|it| Some(&it.node) != first.first());
            let second = BTreeSet::from_iter(Hearsay(rest.collect()).watchers(front));
            assert_eq!((second.len(), (&first & &second).len()), (3, 2));
            chosen.extend(first);
        }
        assert_eq!(chosen.len(), all.len());
        let one_zone = all.iter().step_by(3);
        assert_eq!(Hearsay(one_zone.collect()).watchers(1).count(), 3);
    }

    #[test]
    fn a_node_is_suspected_once_two_others_miss_it() {
        let mut all = beats();
        (all[0].silent_nodes, all[1].silent_nodes) = (vec![20, 21], vec![21]);
        let attention = Hearsay(all.iter().collect()).attention(1);
        assert_eq!([20, 21].map(|it| attention.get(&it)), [None, Some(&Attention::Suspicious)]);
    }
}
