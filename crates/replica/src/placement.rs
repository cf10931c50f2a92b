//! Spreads replicas and leaders over nodes and zones, moving few of them.

use std::collections::{BTreeMap, VecDeque};

use crate::NodeId;

/// The nodes that may hold replicas, with their zones.
type Zones<'a> = BTreeMap<NodeId, &'a str>;
type Counts = BTreeMap<NodeId, usize>;

/// Rewrites `rows`, each a shard's nodes with its leader first.
///
/// Distinct zones come first, then equal numbers of replicas, then equal numbers of leaders.
pub(crate) fn rebalance(rows: &mut [Vec<NodeId>], zones: &Zones, replicas: usize) {
    let mut load: Counts = zones.keys().map(|node| (*node, 0)).collect();
    for row in rows.iter_mut() {
        row.retain(|node| load.get_mut(node).map(|count| *count += 1).is_some());
    }
    for (shard, row) in rows.iter_mut().enumerate() {
        while row.len() < replicas
            && let Some((_, node)) = best(shard, row, zones, &load)
        {
            row.push(node);
            *load.entry(node).or_default() += 1;
        }
    }
    // Zone clashes go first. Then the fullest nodes give first, so that no replica moves twice.
    let mut heavy = usize::MAX;
    loop {
        let moves = (0..rows.len())
            .filter(|shard| improve(*shard, &mut rows[*shard], zones, &mut load, heavy));
        // Each move lowers the clashes, or else the sum of the squared loads, so this ends.
        if moves.count() == 0 {
            let Some(next) = load.values().copied().filter(|count| *count < heavy).max() else {
                break;
            };
            heavy = next;
        }
    }
    while shift_leaders(rows, zones) {}
    for (shard, row) in rows.iter_mut().enumerate().filter(|(_, row)| !row.is_empty()) {
        // The second node takes over from the first, so a dead node's shards must scatter.
        row[1..].sort_by_key(|node| scatter(shard, *node));
    }
}

fn scatter(shard: usize, node: NodeId) -> u64 {
    let mixed = ((shard as u64) << 16 | u64::from(node)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

fn clashes(node: NodeId, others: &[NodeId], zones: &Zones) -> usize {
    others.iter().filter(|other| !zones[&node].is_empty() && zones[other] == zones[&node]).count()
}

/// The best node to add to `others`, with its zone clashes and load.
fn best(
    shard: usize,
    others: &[NodeId],
    zones: &Zones,
    load: &Counts,
) -> Option<((usize, usize), NodeId)> {
    let free = load.iter().filter(|(node, _)| !others.contains(node));
    let costs = free.map(|(node, count)| ((clashes(*node, others, zones), *count), *node));
    costs.min_by_key(|(cost, node)| (*cost, scatter(shard, *node)))
}

/// Makes the one move within a row that helps most, if any helps, off a clashing or `heavy` node.
fn improve(
    shard: usize,
    row: &mut [NodeId],
    zones: &Zones,
    load: &mut Counts,
    heavy: usize,
) -> bool {
    let moves = (0..row.len())
        .filter(|at| load[&row[*at]] >= heavy || clashes(row[*at], row, zones) > 1)
        .filter_map(|at| {
            let others = [&row[..at], &row[at + 1..]].concat();
            let now = (clashes(row[at], &others, zones), load[&row[at]] - 1);
            best(shard, &others, zones, load)
                .filter(|(cost, _)| *cost < now)
                .map(|(_, node)| (now, at, node))
        });
    let Some((_, at, node)) = moves.max() else { return false };
    *load.entry(row[at]).or_default() -= 1;
    *load.entry(node).or_default() += 1;
    row[at] = node;
    true
}

/// Passes one leadership along a chain of shards, from some node to one that leads two fewer.
fn shift_leaders(rows: &mut [Vec<NodeId>], zones: &Zones) -> bool {
    let mut led: BTreeMap<NodeId, Vec<usize>> =
        zones.keys().map(|node| (*node, Vec::new())).collect();
    for (shard, row) in rows.iter().enumerate().filter(|(_, row)| !row.is_empty()) {
        led.entry(row[0]).or_default().push(shard);
    }
    let least = led.values().map(Vec::len).min().unwrap_or(0);
    for (&start, shards) in led.iter().filter(|(_, shards)| shards.len() >= least + 2) {
        let mut reached_by = BTreeMap::from([(start, None)]);
        let mut queue = VecDeque::from([start]);
        while let Some(mut node) = queue.pop_front() {
            if led[&node].len() + 2 <= shards.len() {
                while let Some((shard, at)) = reached_by[&node] {
                    let row: &mut Vec<NodeId> = &mut rows[shard];
                    node = row[0];
                    row.swap(0, at);
                }
                return true;
            }
            for &shard in &led[&node] {
                for (at, next) in rows[shard].iter().enumerate() {
                    reached_by.entry(*next).or_insert_with(|| {
                        queue.push_back(*next);
                        Some((shard, at))
                    });
                }
            }
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spread<'a>(nodes: impl Iterator<Item = &'a NodeId>, zones: &Zones) -> usize {
        let mut counts: Counts = zones.keys().map(|node| (*node, 0)).collect();
        nodes.for_each(|node| *counts.get_mut(node).unwrap() += 1);
        counts.values().max().unwrap() - counts.values().min().unwrap()
    }

    #[test]
    fn growing_and_shrinking_stays_even_and_moves_little() {
        let mut rows = vec![Vec::new(); 256];
        for count in (3..=24).chain((5..24).rev()) {
            let zones: Zones = (1..=count).map(|node| (node, "")).collect();
            let before = rows.clone();
            rebalance(&mut rows, &zones, 3);
            assert!(spread(rows.iter().flatten(), &zones) <= 1, "{count} nodes");
            assert!(spread(rows.iter().map(|row| &row[0]), &zones) <= 1, "{count} nodes");
            let moved = rows
                .iter()
                .zip(&before)
                .flat_map(|(row, old)| row.iter().filter(|node| !old.contains(node)));
            assert!(
                count == 3 || moved.count() <= 768 / usize::from(count) * 5 / 4,
                "{count} nodes"
            );
        }
    }

    #[test]
    fn replicas_sit_in_different_zones_once_there_are_enough() {
        let mut rows = vec![Vec::new(); 60];
        let mut zones = Zones::from([(1, "a"), (2, "a"), (3, "b"), (4, "b")]);
        rebalance(&mut rows, &zones, 3);
        zones.insert(5, "c");
        rebalance(&mut rows, &zones, 3);
        for row in rows {
            let mut used: Vec<_> = row.iter().map(|node| zones[node]).collect();
            used.sort_unstable();
            assert_eq!(used, ["a", "b", "c"]);
        }
    }
}
