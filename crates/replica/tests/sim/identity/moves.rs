//! Crashes in the middle of a move.

use super::*;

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
#[should_panic(expected = "the shard has stopped")]
fn known_issue_a_shard_outlasts_the_loss_of_the_zone_in_which_it_moves() {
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
