//! Random faults, one schedule per seed. `SEEDS=FIRST..END` runs others.

use lanternpost_replica::{Admin, DiskError, MemoryDisk, NodeId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::world::World;

fn any_node(world: &mut World) -> NodeId {
    world.rng.random_range(1..=world.nodes.len() as NodeId)
}

/// A fault that loses nothing that a disk has synced. Any number may strike at once.
fn disturb(world: &mut World) {
    let (a, b) = (any_node(world), any_node(world));
    match world.rng.random_range(0..16) {
        0 | 1 => world.kill(a),
        2 => world.running().into_iter().for_each(|id| world.kill(id)),
        3 => world.isolate(a),
        4 => drop(world.cuts.insert((a, b))),
        5 => world.close(a, b),
        6 => world.node(a).paused = true,
        7 => world.node(a).disk.set_fault(Some(DiskError::Full)),
        8 => world.node(a).disk.set_fault(Some(DiskError::Failed("fsync".into()))),
        9 => world.disk_ms = *[0, 3, 40].choose(&mut world.rng).expect("a choice"),
        10 => {
            let request = if world.rng.random() { Admin::Drain(b) } else { Admin::Resume(b) };
            world.node(a).host.as_mut().map(|host| host.admin(request));
        }
        11 if world.nodes.len() < 7 => world.start(world.nodes.len() as NodeId + 1),
        12 => world.cuts.clear(),
        13 => heal(world),
        _ => revive(world, a),
    }
}

fn revive(world: &mut World, id: NodeId) {
    world.node(id).paused = false;
    world.node(id).disk.set_fault(None);
    if world.node(id).host.is_none() {
        world.start(id);
    }
}

fn heal(world: &mut World) {
    world.cuts.clear();
    world.disk_ms = 3;
    (1..=world.nodes.len() as NodeId).for_each(|id| revive(world, id));
}

/// Loses some of one disk, which only a whole cluster is sure to survive.
fn lose_data(world: &mut World) {
    let (victim, other) = (any_node(world), any_node(world));
    let kind = world.rng.random_range(0..4);
    if kind == 0 {
        let pick = world.rng.random_range(0..100);
        return world.node(victim).disk.damage(pick);
    }
    let old = if kind == 1 { MemoryDisk::new() } else { world.node(victim).disk.copy() };
    if kind == 3 {
        world.isolate(other);
    }
    let ms = world.rng.random_range(400..2_000);
    world.run(ms);
    world.kill(victim);
    world.node(victim).disk = old;
    world.cuts.clear();
}

fn run(seed: u64) -> World {
    let (nodes, replicas) = [(3, 3), (3, 3), (4, 3), (5, 3), (5, 5)][seed as usize % 5];
    // The first round's faults strike while the cluster is being founded.
    let mut world = World::new(seed, nodes, 4, replicas);
    // Damage must be found within its round, or the next round's lost disk would be a second one.
    world.config.tuning.scrub_every_ms = 4_000;
    (1..=nodes).for_each(|id| world.start(id));
    for round in 0..3 {
        if round > 0 && world.rng.random_bool(0.7) {
            lose_data(&mut world);
        }
        for _ in 0..12 {
            disturb(&mut world);
            let longest_ms = *[10, 200, if round == 0 { 50 } else { 1_500 }]
                .choose(&mut world.rng)
                .expect("a choice");
            let ms = world.rng.random_range(0..longest_ms);
            world.run(ms);
        }
        heal(&mut world);
        // Long enough for open requests to end and for nodes given up as dead to be taken back.
        world.run(11_000);
        world.settle();
    }
    world
}

#[test]
fn random_faults_lose_nothing_and_heal() {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..40".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    let seeds = first.parse().expect("a number")..end.parse().expect("a number");
    let failed: Vec<u64> = seeds
        .filter(|seed| {
            std::panic::catch_unwind(|| assert!(run(*seed).checker.saved > 500)).is_err()
        })
        .collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn a_seed_repeats_exactly() {
    assert_eq!(run(3).trace.finalize(), run(3).trace.finalize());
}

#[test]
#[should_panic(expected = "lost commands")]
fn the_checker_notices_disks_that_ignore_syncs() {
    let mut world = World::serving(1, 3, 4, 3);
    world.nodes.values().for_each(|node| node.disk.ignore_syncs());
    world.run(500);
    (1..=3).for_each(|id| world.kill(id));
    heal(&mut world);
    world.run(2_000);
}
