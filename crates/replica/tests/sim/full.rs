//! Disks that are down to their reserve: what goes on, and how more nodes cure them.

use lanternpost_replica::{Admin, NodeId, Refusal};

use crate::world::World;

/// Fills the disks one after the other, under load, so that the first is left behind.
fn filled(seed: u64, shards: u16, full: &[NodeId]) -> World {
    let mut world = World::serving(seed, 3, shards, 3);
    world.config.tuning.replace_after_ms = 600_000;
    world.load = 1.0;
    for &id in full {
        world.node(id).disk.set_free_bytes(Some(15 << 20));
        world.run(seed % 4 * 200);
    }
    world.run(500);
    world.load = 0.2;
    world
}

fn join(world: &mut World, id: NodeId) {
    world.start(id);
    world.run_until(2_000, |world| {
        world.host(id).map().is_some_and(|it| it.nodes.contains_key(&id))
    });
}

fn empty(world: &mut World, leaving: &[NodeId]) {
    leaving.iter().for_each(|id| _ = world.host(*id).admin(Admin::Drain(*id)));
    world.run_until(30_000, |world| {
        leaving.iter().all(|id| {
            let status = world.host(*id).status();
            status.shards.is_empty() && !status.keeps_map
        })
    });
}

#[test]
fn a_full_node_is_emptied_onto_a_new_one() {
    for seed in 0..8 {
        let mut world = filled(seed, 6, &[3]);
        join(&mut world, 4);
        empty(&mut world, &[3]);
    }
}

#[test]
fn a_full_cluster_is_emptied_onto_new_nodes() {
    for seed in 0..16 {
        let mut world = filled(seed, 6, &[1, 2, 3]);
        (4..=6).for_each(|id| join(&mut world, id));
        empty(&mut world, &[1, 2, 3]);
        (1..=3).for_each(|id| world.kill(id));
        let saved = world.checker.saved;
        world.settle();
        world.run(500);
        assert!(world.checker.saved > saved);
    }
}

#[test]
fn a_full_leader_makes_way_for_the_only_node_with_room() {
    let mut world = filled(0, 1, &[1, 2, 3]);
    let leader = world.host(1).leader(0).unwrap();
    join(&mut world, 4);
    empty(&mut world, &[leader]);
}

#[test]
fn a_full_cluster_serves_reads_after_each_restart() {
    for seed in 0..16 {
        let mut world = filled(seed, 6, &[1, 2, 3]);
        let saved = world.checker.saved;
        for id in [1, 2, 3, 2] {
            world.kill(id);
            world.run(seed * 50);
            world.start(id);
            world.run(1_500);
            for shard in 0..6 {
                let leader = world.host(id).leader(shard).expect("a leader");
                assert_eq!(world.propose(leader, shard), Err(Refusal::DiskFull));
                world.barrier(leader, shard).unwrap();
                assert_eq!(world.host(leader).applied(shard), Some(world.checker.length(shard)));
            }
        }
        assert_eq!(world.checker.saved, saved);
    }
}

#[test]
fn a_full_node_that_is_far_behind_keeps_most_of_its_reserve() {
    let mut world = World::new(1, 3, 1, 3);
    (world.command_bytes, world.config.tuning.retain_log_bytes) = (20_000, 1 << 30);
    (1..=3).for_each(|id| world.start(id));
    world.settle();
    world.node(3).disk.set_free_bytes(Some(15 << 20));
    world.run_until(20_000, |world| world.checker.saved > 1_000);
    let had = world.host(3).applied(0).unwrap();
    world.kill(2);
    world.run(3_000);
    let taken = world.host(3).applied(0).unwrap() - had;
    assert!(taken > 0 && taken * 20_000 < 5 << 20, "it took {taken} commands");
}

/// Node 3 is full and far behind. The load ends, and the leader dies `idle_ms` later. Returns the third.
fn lose_leader_beside_a_full_node(seed: u64, idle_ms: u64) -> (World, NodeId) {
    let mut world = filled(seed, 1, &[3]);
    world.run(3_000);
    world.load = 0.0;
    world.run(idle_ms);
    let leader = world.host(1).leader(0).unwrap();
    world.kill(leader);
    world.run(5_000);
    (world, 3 - leader)
}

#[test]
fn an_idle_shard_serves_reads_with_one_node_dead_and_one_full_and_far_behind() {
    for seed in 0..8 {
        let (mut world, left) = lose_leader_beside_a_full_node(seed, 500);
        assert!(world.host(3).applied(0) < Some(world.checker.length(0)));
        assert_eq!(world.host(3).leader(0), Some(left), "the shard serves no reads");
        assert_eq!(world.propose(left, 0), Err(Refusal::DiskFull));
        let reads = world.checker.reads;
        world.barrier(left, 0).unwrap();
        world.run(100);
        assert_eq!(world.checker.reads, reads + 1);

        match seed % 2 {
            0 => world.start(3 - left),
            _ => world.node(3).disk.set_free_bytes(None),
        }
        let saved = world.checker.saved;
        world.load = 0.2;
        world.run_until(10_000, |world| world.checker.saved > saved);
    }
}

#[test]
fn a_leader_that_cannot_commit_serves_no_reads_that_lack_a_saved_command() {
    let mut waits = 0;
    for seed in 0..32 {
        let (mut world, left) = lose_leader_beside_a_full_node(seed, seed);
        match world.host(left).leader(0) {
            Some(_) => assert_eq!(world.host(left).applied(0), Some(world.checker.length(0))),
            None => waits += 1,
        }
    }
    assert!(waits > 0, "no leader died with a command under way");
}

#[test]
#[should_panic(expected = "the shard serves no reads")]
fn known_issue_a_shard_serves_reads_with_one_node_dead_and_one_full_and_far_behind() {
    let mut world = filled(0, 1, &[3]);
    world.run(3_000);
    let leader = world.host(1).leader(0).unwrap();
    world.kill(leader);
    world.run(5_000);
    assert!(world.host(3 - leader).leader(0).is_some(), "the shard serves no reads");
}

#[test]
fn a_replica_that_flushed_ahead_of_its_full_log_keeps_its_vote_after_a_kill() {
    for seed in 0..40 {
        let mut world = World::new(seed, 3, 2, 3);
        world.config.tuning.flush_every_ms = 1;
        (1..=3).for_each(|id| world.start(id));
        world.settle();
        world.load = 1.0;
        world.run(200);
        world.node(3).disk.set_fault(Some(lanternpost_replica::DiskError::Full));
        world.run(20 + seed * 7);
        world.node(3).disk.set_fault(None);
        world.run(5 + seed % 4 * 20);
        [1, 3].into_iter().for_each(|id| world.kill(id));
        world.start(3);
        let before = [0, 1].map(|shard| world.checker.length(shard));
        world.run_until(10_000, |world| {
            (0..).zip(before).all(|(shard, length)| world.checker.length(shard) > length + 100)
        });
    }
}

/// A cluster with the default bound on its log, whose commands take 100 KB each.
fn with_large_commands(seed: u64, nodes: NodeId, shards: u16) -> World {
    let mut world = World::new(seed, nodes, shards, 3);
    world.config.tuning.retain_log_bytes = 1 << 30;
    (1..=nodes).for_each(|id| world.start(id));
    world.settle();
    world.command_bytes = 100_000;
    world
}

fn save(world: &mut World, commands: usize) {
    let before = world.checker.saved;
    world.run_until(60_000, |world| (before..world.checker.saved).count() >= commands);
}

fn run_with_room(world: &mut World, nodes: &[NodeId], ms: u64) {
    for _ in 0..ms / 50 {
        world.run(50);
        assert!(nodes.iter().all(|id| !world.host(*id).status().disk_full), "a disk has filled");
    }
}

#[test]
fn log_that_is_kept_for_a_dead_node_fills_no_disk() {
    let mut world = with_large_commands(1, 3, 3);
    world.kill(3);
    (1..=2).for_each(|id| world.node(id).disk.leave_room(150 << 20));
    let before = world.checker.saved;
    while world.checker.saved < before + 1_000 {
        save(&mut world, 1);
        run_with_room(&mut world, &[1, 2], 50);
    }
}

#[test]
fn a_disk_with_no_room_for_a_flush_gives_up_the_log_that_it_keeps() {
    let mut world = with_large_commands(1, 3, 3);
    world.kill(3);
    save(&mut world, 800);
    (1..=2).for_each(|id| world.node(id).disk.leave_room(4 << 20));
    world.run(1_000);
    save(&mut world, 100);
}

#[test]
fn replicas_that_do_not_fit_are_rebuilt_only_once_there_is_room() {
    for room_mib in [20, 30, 45] {
        let mut world = with_large_commands(room_mib, 4, 8);
        save(&mut world, 1_600);
        world.command_bytes = 8;
        world.run(3_000);
        (1..=3).for_each(|id| world.node(id).disk.leave_room(room_mib << 20));
        world.kill(4);
        run_with_room(&mut world, &[1, 2, 3], 15_000);
        save(&mut world, 100);
        (1..=3).for_each(|id| world.node(id).disk.leave_room(1 << 30));
        world
            .run_until(30_000, |world| (1..=3).all(|id| world.host(id).status().shards.len() == 8));
    }
}

#[test]
fn disks_that_fill_in_turn_under_a_long_backlog_take_a_new_node() {
    let mut world = with_large_commands(1, 4, 12);
    for id in 1..=4 {
        world.node(id).disk.set_free_bytes(Some(15 << 20));
        world.run(4_000);
    }
    join(&mut world, 5);
    world.run_until(30_000, |world| !world.host(5).status().shards.is_empty());
}

#[test]
fn a_node_that_missed_little_catches_up_on_disks_with_no_room_for_a_copy() {
    catch_up_on_tight_disks(&[]);
}

#[test]
fn a_node_that_missed_little_catches_up_on_tight_disks_after_the_others_restart() {
    catch_up_on_tight_disks(&[1, 2]);
}

fn catch_up_on_tight_disks(restarted: &[lanternpost_replica::NodeId]) {
    let mut world = with_large_commands(1, 3, 1);
    world.config.tuning.replace_after_ms = 600_000;
    (1..=3).for_each(|id| world.start(id));
    save(&mut world, 180);
    world.command_bytes = 8;
    world.run(3_000);
    for id in 1..=3 {
        world.node(id).disk.set_log_overhead(16 << 20);
        world.node(id).disk.leave_room(22 << 20);
    }
    world.kill(3);
    save(&mut world, 8);
    world.run(3_000);
    for &id in restarted {
        world.kill(id);
        world.start(id);
        world.run(3_000);
    }
    world.start(3);
    world.settle();
}

/// Node 3 misses a little, and space runs short only after `meanwhile`.
fn catch_up_on_disks_that_grow_tight(before: fn(&mut World), meanwhile: fn(&mut World)) -> World {
    let mut world = with_large_commands(1, 3, 1);
    world.config.tuning.replace_after_ms = 600_000;
    (1..=3).for_each(|id| world.start(id));
    before(&mut world);
    save(&mut world, 180);
    world.command_bytes = 8;
    world.run(3_000);
    world.kill(3);
    save(&mut world, 8);
    world.run(3_000);
    meanwhile(&mut world);
    for id in 1..=3 {
        world.node(id).disk.set_log_overhead(16 << 20);
        world.node(id).disk.leave_room(22 << 20);
    }
    world.run(3_000);
    world.start(3);
    world.run(3_000);
    world
}

#[test]
fn a_short_backlog_is_kept_if_space_runs_short_after_a_restart() {
    let restart = |world: &mut World| {
        for id in 1..=2 {
            world.kill(id);
            world.start(id);
            world.run(3_000);
        }
    };
    catch_up_on_disks_that_grow_tight(|_| (), restart).settle();
}

#[test]
fn a_short_backlog_is_kept_when_a_followers_long_one_is_dropped() {
    let hold = |world: &mut World| (1..=3).for_each(|id| world.host(id).keep_logs(|_| Some(0)));
    let mut world = catch_up_on_disks_that_grow_tight(hold, |_| ());
    world.settle();
    assert!((1..=3).all(|id| world.host(id).status().copied_bytes == 0), "it needed a copy");
}

fn write_much(world: &mut World) {
    world.command_bytes = 60_000;
    save(world, 180);
    world.command_bytes = 8;
    world.run(3_000);
}

#[test]
#[should_panic(expected = "it waits for room")]
fn known_issue_a_node_that_missed_ten_mebibytes_catches_up_on_tight_disks() {
    let mut world = catch_up_on_disks_that_grow_tight(|_| (), write_much);
    assert!(!world.host(3).status().waiting.concat().contains("no room"), "it waits for room");
}

#[test]
fn a_replica_that_is_too_far_behind_says_that_its_copy_does_not_fit() {
    let mut world = catch_up_on_disks_that_grow_tight(|_| (), write_much);
    assert!(world.host(3).status().waiting.concat().contains("has no room for 1 replicas"));
    world.node(3).disk.leave_room(1 << 30);
    world.settle();
}
