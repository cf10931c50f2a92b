//! The same schedules under this project's rule and under "largest hash wins", by which, of the
//! facts that share a parent, the one with the largest id stands and the others are dropped.
//! `--nocapture` prints the table.

use lanternpost_identity::{DeviceId, FactId};

use crate::properties::{Schedule, seeds};
use crate::reference::{Reference, Set};

/// The facts that stand. Each is judged on its own past, as ours are.
fn largest_hash_wins(reference: &Reference) -> Set {
    let mut standing = Set::new();
    let next = |standing: &Set| -> Option<FactId> {
        // A fact that merges a dropped branch is kept, which is kinder to the rule than it need be.
        let tip = standing.iter().max_by_key(|id| reference.rank(**id));
        let mut children = reference.0.iter().filter(|(_, valid)| match tip {
            Some(tip) => valid.fact.parents().contains(tip),
            None => valid.past.is_empty(),
        });
        children.next_back().map(|(id, _)| *id)
    };
    while let Some(id) = next(&standing) {
        standing.insert(id);
    }
    standing
}

#[test]
fn only_largest_hash_wins_lets_a_removed_device_back_in() {
    println!(
        "stale views | removed devices | back in: ours, theirs | added, never removed | not members: ours, theirs"
    );
    for stale in [0.05, 0.2, 0.5] {
        let (mut removals, mut adds, mut back_in, mut left_out) = (0, 0, [0, 0], [0, 0]);
        for seed in seeds(100) {
            let schedule = Schedule::new(seed, 20, stale);
            let valid = || schedule.reference.0.values();
            let changes = |set: &Set| -> (Vec<DeviceId>, Vec<DeviceId>) {
                let changes = || {
                    valid().filter(|v| set.contains(&v.fact.id())).filter_map(|v| v.fact.change())
                };
                let mut removed: Vec<_> =
                    changes().flat_map(|change| change.removed()).copied().collect();
                let mut kept: Vec<_> =
                    changes().filter_map(|change| Some(change.device()?.id)).collect();
                kept.retain(|id| !removed.contains(id));
                for ids in [&mut removed, &mut kept] {
                    ids.sort();
                    ids.dedup();
                }
                (removed, kept)
            };
            let (removed, kept) = changes(&schedule.reference.all());
            let members = [
                schedule.journal(&schedule.facts).members(),
                changes(&largest_hash_wins(&schedule.reference)).1,
            ];
            removals += removed.len();
            adds += kept.len();
            for (rule, members) in members.iter().enumerate() {
                back_in[rule] += removed.iter().filter(|id| members.contains(id)).count();
                left_out[rule] += kept.iter().filter(|id| !members.contains(id)).count();
            }
        }
        println!("{stale} | {removals} | {back_in:?} | {adds} | {left_out:?}");
        assert_eq!(back_in[0], 0);
        assert!(back_in[1] > 0);
    }
}
