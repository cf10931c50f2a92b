//! Crashes in the middle of a move.

use rand::RngExt;

use super::*;
use crate::chaos::{for_each_seed, heal, shake};

#[test]
fn a_power_cut_just_after_a_replica_has_left_stops_no_shard() {
    for (seed, replicas) in (0..20).flat_map(|seed| [(seed, 1), (seed, 3)]) {
        let mut world = World::serving(seed, 4, 1, replicas);
        let has_replica = |world: &mut World, id| !voters(world, id).is_empty();
        let leaver = (1..=4).find(|id| has_replica(&mut world, *id)).unwrap();
        let stayers = Vec::from_iter((1..=4).filter(|id| *id != leaver));
        stayers.iter().for_each(|id| world.node(*id).drag.disk_ms = 30);
        world.host(leaver).admin(Admin::Drain(leaver));
        let load = std::mem::take(&mut world.load);
        world.run_until(20_000, |world| !has_replica(world, leaver));
        let cut = Vec::from_iter((1..=4).filter(|id| *id != leaver || seed % 2 == 0));
        for id in &cut {
            world.reboot(*id);
            world.kill(*id);
        }
        cut.iter().for_each(|id| world.start(*id));
        world.load = load;
        world.run(3_000);
        let before = world.checker.saved;
        world.run_until(1_500, |world| world.checker.saved > before);
    }
}

#[test]
fn a_shard_outlasts_the_loss_of_the_zone_in_which_it_moves() {
    for seed in 0..10 {
        let mut world = World::new(seed, 6, 1, 3);
        world.set_zones(3, 0, 0);
        (1..=6).for_each(|id| world.start(id));
        world.settle();
        world.run(1_500);
        let leader = world.host(1).leader(0).unwrap();
        let neighbour = (leader + 2) % 6 + 1;
        world.host(leader).admin(Admin::Drain(leader));
        world.run_until(30_000, |world| voters(world, neighbour).contains(&neighbour));
        [leader, neighbour].into_iter().for_each(|id| world.kill(id));
        world.run(15_000);
        assert!(saves(&mut world), "seed {seed}: the shard has stopped");
    }
}

/// Drains one of a shard's nodes, and returns it and the other in its zone once that has a copy.
fn moving(seed: u64, version: u16) -> (World, [NodeId; 2]) {
    let mut world = World::new(seed, 6, 1, 3);
    world.set_zones(3, 0, 0);
    let mut world = world.serving_in(version);
    let leader = world.host(1).leader(0).unwrap();
    let leaver = voters(&mut world, leader)[seed as usize % 3];
    let joiner = (leaver + 2) % 6 + 1;
    (1..=6).for_each(|id| world.node(id).drag.disk_ms = world.rng.random_range(0..8));
    world.host(leaver).admin(Admin::Drain(leaver));
    world.run_until(30_000, |world| !voters(world, joiner).is_empty());
    (world, [leaver, joiner])
}

#[test]
fn a_moving_shard_outlasts_the_loss_of_any_zone_at_any_moment() {
    for_each_seed(|seed| {
        let (mut world, pair) = moving(seed, 5);
        let (ms, other) = (world.rng.random_range(0..150), world.rng.random_range(1..=3));
        world.run(ms);
        let zone = if seed % 2 == 0 { pair } else { [other, other + 3] };
        zone.into_iter().for_each(|id| world.reboot(id));
        world.run(1_000);
        assert!(saves(&mut world), "the shard has stopped");
        zone.into_iter().for_each(|id| world.start(id));
        world.compare_states();
    });
}

#[test]
fn a_swap_heals_whatever_strikes_while_both_vote() {
    for_each_seed(|seed| {
        let (mut world, [leaver, joiner]) = moving(seed, 5 - u16::from(seed % 7 == 0));
        world.run_until(5_000, |world| (1..=6).any(|id| voters(world, id).contains(&joiner)));
        if world.rng.random() {
            world.host(leaver).admin(Admin::Resume(leaver));
        }
        let victim = world.rng.random_range(1..=6);
        match world.rng.random_range(0..4) {
            0 => (1..=6).for_each(|id| world.reboot(id)),
            1 => restart_on(&mut world, victim, MemoryDisk::new()),
            2 => partition(&mut world, &[leaver, joiner]),
            _ => world.kill(victim),
        }
        shake(&mut world, 4);
        heal(&mut world);
        world.run(11_000);
        world.compare_states();
    });
}
