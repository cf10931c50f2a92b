//! Machines whose hosts withhold from a twentieth to a third of their time.
//!
//! `NODES=36 cargo test -p lanternpost-replica --test sim noise::sweep -- --ignored --nocapture` counts the alarms.

use std::collections::BTreeSet;

use lanternpost_replica::{Liveness, NodeId};
use rand::RngExt;

use crate::world::World;

/// Each machine's shortest stall. One stall in eight is twice as long, one in 64 four times, and so on.
const STALLS_MS: [u64; 12] = [8, 12, 45, 10, 20, 8, 14, 32, 10, 12, 24, 10];

/// What the nodes made of a spell of noise.
#[derive(Debug, Default)]
struct Alarms {
    /// How many were demoted, added up over each second.
    demoted_s: usize,
    /// How often a node gave a peer up.
    silences: usize,
}

/// About five times a second, each machine is frozen or its frames queue.
fn endure(world: &mut World, nodes: NodeId, secs: u64, percent: u64) -> Alarms {
    let (mut alarms, mut silent) = (Alarms::default(), BTreeSet::new());
    let mut changes_ms = vec![0; nodes.into()];
    for step_ms in (0..secs * 1_000).step_by(2) {
        for (id, change_ms) in (1..).zip(&mut changes_ms).filter(|it| *it.1 <= step_ms) {
            let luck = world.rng.random_range(1e-4..1.0_f64);
            let stall_ms =
                ((STALLS_MS[usize::from(id) % 12] * percent / 100) as f64 / luck.cbrt()) as u64;
            let (gap_ms, is_freeze) = (world.rng.random_range(0..340), world.rng.random_bool(0.5));
            let node = world.node(id);
            let stalls = !node.paused && node.drag.delay_ms == 0;
            node.paused = stalls && is_freeze;
            node.drag.delay_ms = if stalls && !is_freeze { stall_ms } else { 0 };
            *change_ms = step_ms + if stalls { stall_ms } else { gap_ms };
        }
        world.run(2);
        if step_ms % 20 == 0 {
            let pairs = (1..=nodes).flat_map(|a| (1..=nodes).map(move |b| (a, b)));
            let now = pairs.filter(|(a, b)| world.host(*a).liveness(*b) != Liveness::Up);
            let now = BTreeSet::from_iter(now);
            alarms.silences += now.difference(&silent).count();
            silent = now;
        }
        if step_ms % 1_000 == 0 {
            alarms.demoted_s += world.host(1).slow_nodes().count();
        }
    }
    alarms
}

fn in_zones(seed: u64, nodes: NodeId) -> World {
    let mut world = World::new(seed, nodes, 2 * nodes, 3);
    world.set_zones(3, 0, 0);
    (1..=nodes).for_each(|id| world.start(id));
    world.settle();
    world.load = 0.2;
    world
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn sweep() {
    let nodes = std::env::var("NODES").map_or(12, |it| it.parse().unwrap());
    for percent in [50, 100, 150] {
        let mut world = in_zones(percent, nodes);
        let onset = endure(&mut world, nodes, 40, percent);
        println!(
            "{percent}%: {onset:?} in 40 s, then {:?} in 120 s",
            endure(&mut world, nodes, 120, percent)
        );
    }
}

#[test]
fn uneven_noise_demotes_no_one_and_hides_no_late_node() {
    let mut world = in_zones(100, 12);
    endure(&mut world, 12, 40, 100);
    assert_eq!(endure(&mut world, 12, 60, 100).demoted_s, 0);
    world.queues_ms.extend((2..=12).map(|id| ((1, id), 150)));
    endure(&mut world, 12, 2, 100);
    assert_eq!(world.host(1).leading(), 0);
}

#[test]
fn a_node_that_often_stalls_may_be_quiet_for_longer_than_a_steady_one() {
    let mut world = in_zones(1, 12);
    endure(&mut world, 12, 20, 100);
    (1..=12).for_each(|id| (world.node(id).paused, world.node(id).drag.delay_ms) = (false, 0));
    world.run(200);
    let (steady, noisy) = (5, 2);
    [steady, noisy].into_iter().for_each(|id| world.node(id).paused = true);
    world.run(380);
    let found = [steady, noisy].map(|id| world.host(12).liveness(id));
    assert_eq!(found, [Liveness::Silent, Liveness::Up]);
}
