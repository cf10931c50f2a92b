//! Replicas that are damaged or lost while another is too, or while their shard is being moved.

use lanternpost_replica::{Admin, DiskError, MemoryDisk, NodeId, ShardStatus};

use crate::world::World;

/// One shard on three nodes, which scrub all the time.
fn scrubbing(seed: u64) -> World {
    let mut world = World::new(seed, 3, 1, 3);
    world.config.tuning.scrub_every_ms = 1;
    (1..=3).for_each(|id| world.start(id));
    world.settle();
    world.run(1_500);
    world
}

/// The shard is on nodes 1 to 3 and belongs on 1, 4 and 5, but the last two have no room yet.
fn moving(seed: u64) -> World {
    let mut world = scrubbing(seed);
    [4, 5].into_iter().for_each(|id| world.start(id));
    world.run(1_000);
    [4, 5].into_iter().for_each(|id| world.node(id).disk.set_fault(Some(DiskError::Full)));
    world.run(500);
    for id in [2, 3] {
        world.host(1).admin(Admin::Drain(id));
    }
    world.run(2_000);
    let shard = replica(&mut world, 1).unwrap();
    assert_eq!((shard.voters, shard.healthy_voters, shard.in_place), (vec![1, 2, 3], 3, false));
    world
}

fn finish_move(world: &mut World) {
    [4, 5].into_iter().for_each(|id| world.node(id).disk.set_fault(None));
    world.settle();
}

fn replica(world: &mut World, id: NodeId) -> Option<ShardStatus> {
    world.host(id).status().shards.pop()
}

/// Damages nodes 2 and 3, and runs until the shard has stopped for want of them.
fn lose_majority(world: &mut World) {
    [2, 3].into_iter().for_each(|id| world.node(id).disk.damage_deep());
    world.run_until(1_000, |world| [2, 3].into_iter().all(|id| replica(world, id).is_none()));
}

#[test]
fn two_damaged_replicas_stop_their_shard_only_once() {
    for seed in 0..60 {
        let mut world = scrubbing(seed);
        lose_majority(&mut world);
        let stopped_ms = world.run_until(20_000, World::is_whole);
        assert!(stopped_ms < 6_000, "seed {seed}: it waited twice for a damaged vote");
    }
}

#[test]
fn damage_found_just_as_another_replica_gives_up_needs_no_operator() {
    let mut together = 0;
    for seed in 0..60 {
        let mut world = scrubbing(seed);
        lose_majority(&mut world);
        // One is rebuilt, and then the other gives up. At that moment the first is damaged again.
        let is_mended = |world: &mut World, id| {
            replica(world, id).is_some() && world.host(id).status().waiting.is_empty()
        };
        world.run_until(20_000, |world| is_mended(world, 2) || is_mended(world, 3));
        let (first, other) = if is_mended(&mut world, 2) { (2, 3) } else { (3, 2) };
        world.run_until(5_000, |world| replica(world, other).is_none() || is_mended(world, other));
        world.node(first).disk.damage_deep();
        world.run(1_000);
        together += usize::from(world.host(1).leader(0).is_none());
        world.settle();
    }
    assert!(together > 10, "only {together} seeds reached the case");
}

#[test]
fn damaged_voters_keep_their_data_while_they_are_moved_away() {
    for seed in 0..30 {
        let mut world = moving(seed);
        [2, 3].into_iter().for_each(|id| world.node(id).disk.damage_deep());
        world.run(1_000);
        finish_move(&mut world);
    }
}

#[test]
fn a_leaving_voter_never_counts_for_a_replica_that_it_has_lost() {
    for seed in 0..20 {
        let mut world = moving(seed);
        world.load = 0.0;
        world.run(500);
        if seed % 2 == 0 {
            world.kill(2);
            world.node(2).disk = MemoryDisk::new();
            world.start(2);
        } else {
            // Its first report is lost, and the leader of an idle shard sends it nothing.
            world.isolate(2);
            world.node(2).disk.damage(0);
            world.run(1_000);
            world.close(1, 2);
            world.cuts.clear();
        }
        world.run(20);
        assert!(replica(&mut world, 2).is_none());
        world.run_until(1_000, |world| {
            let shard = replica(world, 1).unwrap();
            assert!(shard.healthy_voters < 3, "seed {seed}: the shard looks whole");
            shard.voters == [1, 3]
        });
        finish_move(&mut world);
    }
}

#[test]
fn beside_a_dead_node_a_damaged_replica_gets_its_vote_back_and_keeps_it() {
    for seed in 0..100 {
        let mut world = scrubbing(seed);
        let leader = world.host(1).leader(0).unwrap();
        let (dead, damaged) = (leader % 3 + 1, (leader + 1) % 3 + 1);
        world.kill(dead);
        world.run(500 + seed % 50);
        world.node(damaged).disk.damage_deep();
        world.run(5_000);
        let saved = world.checker.saved;
        world.run(500);
        assert!(world.checker.saved > saved, "seed {seed}: the shard has stopped");
        assert_eq!(replica(&mut world, leader).unwrap().voters.len(), 3, "seed {seed}");
    }
}

#[test]
fn a_damaged_replica_is_not_removed_while_the_third_cannot_store_that() {
    for seed in 0..10 {
        let mut world = scrubbing(seed);
        let leader = world.host(1).leader(0).unwrap();
        let (hung, damaged) = (leader % 3 + 1, (leader + 1) % 3 + 1);
        world.node(hung).disk.set_hung(true);
        world.run(1_500);
        world.node(damaged).disk.damage_deep();
        world.run(1_000);
        world.kill(hung);
        world.run(5_000);
        let saved = world.checker.saved;
        world.run(500);
        assert!(world.checker.saved > saved, "seed {seed}: the shard has stopped");
    }
}

#[test]
#[should_panic(expected = "the shard has stopped")]
fn known_issue_a_shard_goes_on_although_its_third_voter_dies_while_a_damaged_one_is_removed() {
    for seed in 0..10 {
        let mut world = scrubbing(seed);
        let leader = world.host(1).leader(0).unwrap();
        let (third, damaged) = (leader % 3 + 1, (leader + 1) % 3 + 1);
        world.load = 0.0;
        world.run(200);
        world.node(damaged).disk.damage_deep();
        world.run_until(5_000, |world| replica(world, damaged).is_none());
        // The leader still counts on it, and it never gets the removal.
        world.node(third).paused = true;
        world.run(100);
        world.kill(third);
        world.load = 0.2;
        world.run(5_000);
        let saved = world.checker.saved;
        world.run(500);
        assert!(world.checker.saved > saved, "seed {seed}: the shard has stopped");
    }
}
