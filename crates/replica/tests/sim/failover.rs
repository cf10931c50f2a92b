//! Particular failures, with the outcome that each must have.

use lanternpost_replica::{Admin, DiskError, MemoryDisk, NodeId, Refusal, Role};

use rand::RngExt;

use crate::world::World;

fn is_served_without(world: &mut World, gone: NodeId) -> bool {
    let others: Vec<_> = world.running().into_iter().filter(|id| *id != gone).collect();
    let shards = world.config.shards;
    others.into_iter().all(|id| {
        (0..shards).all(|shard| world.host(id).leader(shard).is_some_and(|leader| leader != gone))
    })
}

fn elections(world: &mut World) -> u64 {
    world.running().into_iter().map(|id| world.host(id).status().elections_won).sum()
}

#[test]
fn failover_is_quick() {
    for seed in 0..10 {
        let mut world = World::serving(seed, 3 + seed as NodeId % 3, 16, 3);
        world.kill(1);
        let killed_ms = world.run_until(120, |world| is_served_without(world, 1));
        world.start(1);
        world.settle();
        world.node(2).paused = true;
        let frozen_ms = world.run_until(440, |world| is_served_without(world, 2));
        println!("all shards served {killed_ms} ms after a kill, {frozen_ms} ms after a freeze");
    }
}

#[test]
fn a_successor_whose_write_ends_stands_without_waiting_for_a_tick() {
    let took_ms = |phase_ms: u64| {
        let mut world = World::serving(1, 3, 1, 3);
        world.load = 0.0;
        world.run(200 + phase_ms);
        let homes = world.host(1).map().unwrap().placement[0].clone();
        world.node(homes[1]).holds_log = true;
        world.propose(homes[0], 0).unwrap();
        world.run(20);
        world.kill(homes[0]);
        world.run(15);
        world.node(homes[1]).holds_log = false;
        world.run_until(120, |world| is_served_without(world, homes[0]))
    };
    let all_ms = Vec::from_iter((0..50).step_by(5).map(took_ms));
    assert!(all_ms.iter().all(|ms| *ms <= 30), "{all_ms:?}");
}

#[test]
fn slow_disks_and_shared_stalls_cause_no_election() {
    slow_all_disks_and_stall(5);
}

#[test]
#[should_panic(expected = "a needless election")]
fn known_issue_slow_disks_cause_no_election_on_another_schedule() {
    slow_all_disks_and_stall(6);
}

fn slow_all_disks_and_stall(version: u16) {
    let mut world = World::new(1, 3, 8, 3).serving_in(version);
    let before = elections(&mut world);
    world.disk_ms = 400;
    world.run(5_000);
    world.now_ms += 2_000;
    world.run(5_000);
    assert_eq!(elections(&mut world), before, "a needless election");
}

#[test]
fn starved_nodes_stop_electing_and_are_quick_again_in_calm() {
    let mut world = World::serving(1, 5, 16, 3);
    let mut starve = |ms: u64| {
        let before = elections(&mut world);
        // Each node is stalled nearly all the time, for about 400 ms at a stretch.
        for _ in 0..ms / 10 {
            for id in 1..=5 {
                world.node(id).paused = !world.rng.random_bool(0.025);
            }
            world.run(10);
        }
        elections(&mut world) - before
    };
    starve(10_000);
    assert_eq!(starve(30_000), 0);
    (1..=5).for_each(|id| world.node(id).paused = false);
    world.run(30_000);
    world.settle();
    world.node(2).paused = true;
    world.run_until(440, |world| is_served_without(world, 2));
}

#[test]
fn an_idle_cluster_writes_nothing() {
    let mut world = World::serving(1, 3, 8, 3);
    world.load = 0.0;
    world.run(3_000);
    let before = world.host(1).status().log_writes;
    world.run(3_000);
    assert_eq!(world.host(1).status().log_writes, before);
}

#[test]
fn with_two_killed_it_refuses_and_with_one_back_it_resumes() {
    let mut world = World::serving(1, 3, 6, 3);
    world.kill(2);
    world.kill(3);
    world.run(10);
    (0..6).for_each(|shard| assert_eq!(world.propose(1, shard), Err(Refusal::NoMajority)));
    world.run(2_000);
    world.start(2);
    world.run_until(1_000, |world| is_served_without(world, 3));
}

/// Node 2's disk goes back to before commands that only it and node 1 have. Then node 1 is cut off.
fn roll_back(stop_to_copy: bool) -> World {
    let mut world = World::serving(1, 3, 6, 3);
    if stop_to_copy {
        world.kill(2);
        world.run(100);
    }
    let old = world.node(2).disk.copy();
    world.isolate(3);
    if stop_to_copy {
        world.start(2);
    }
    let saved = world.checker.saved;
    world.run(2_000);
    assert!(world.checker.saved > saved + 100);
    world.kill(2);
    world.node(2).disk = old;
    world.cuts.clear();
    world.isolate(1);
    world.start(2);
    world
}

#[test]
fn two_stale_replicas_are_no_majority() {
    for stop_to_copy in [false, true] {
        let mut world = roll_back(stop_to_copy);
        world.run(3_000);
        assert_eq!(world.host(3).status().leaderless, 6);
        assert!(world.host(2).status().waiting[0].contains("nodes {1} answer"));
        assert_eq!(world.host(2).applied(0), None);
        world.cuts.clear();
        world.settle();
    }
}

#[test]
#[should_panic(expected = "lost commands")]
fn trusting_an_old_disk_loses_commands() {
    let mut world = roll_back(false);
    world.run(1_000);
    let era = world.begin_era();
    world.host(2).trust_disk(&[1], era);
    world.run(3_000);
}

#[test]
fn an_old_disk_beside_an_empty_one_waits() {
    let mut world = World::serving(1, 3, 6, 3);
    let old = world.node(2).disk.copy();
    world.run(500);
    [1, 2].into_iter().for_each(|id| world.kill(id));
    (world.node(1).disk, world.node(2).disk) = (MemoryDisk::new(), old);
    [1, 2].into_iter().for_each(|id| world.start(id));
    world.run(3_000);
    assert_eq!(world.host(3).status().leaderless, 6);
}

#[test]
fn a_node_that_once_had_an_old_disk_can_replace_a_dead_one() {
    let mut world = World::serving(1, 4, 8, 3);
    let old = world.node(2).disk.copy();
    world.run(500);
    world.kill(2);
    world.node(2).disk = old;
    world.start(2);
    world.settle();
    world.kill(1);
    world.run(5_000);
    world.settle();
}

#[test]
fn two_old_disks_wait_for_an_operator_and_then_recover_from_the_third() {
    let mut world = World::serving(1, 3, 6, 3);
    let old = [world.node(1).disk.copy(), world.node(2).disk.copy()];
    world.run(2_000);
    world.load = 0.0;
    world.settle();
    (1..=3).for_each(|id| world.kill(id));
    [world.node(1).disk, world.node(2).disk] = old;
    (1..=3).for_each(|id| world.start(id));
    // The two may have saved commands that the third never got.
    world.run(3_000);
    assert_eq!(world.host(3).status().leaderless, 6);
    world.trust_disks(&[]);
    world.settle();
}

#[test]
fn waiting_for_a_log_that_is_then_lost_ends() {
    for seed in 0..30 {
        let mut world = World::serving(seed, 3, 6, 3);
        // A leader sends entries before its own disk has them, so node 2 may get more than node 1 keeps.
        (world.disk_ms, world.load) = (40, 1.0);
        let old = world.node(2).disk.copy();
        world.run(500);
        [1, 3].into_iter().for_each(|id| world.kill(id));
        world.start(3);
        world.cuts.extend([(2, 3), (3, 2)]);
        world.kill(2);
        (world.disk_ms, world.load) = (3, 0.0);
        [1, 2].into_iter().for_each(|id| world.start(id));
        world.run_until(1_000, |world| {
            world.host(1).status().waiting.iter().all(|why| why.contains("caught up"))
        });
        world.kill(2);
        world.node(2).disk = old;
        world.cuts.clear();
        world.start(2);
        world.run_until(5_000, World::is_whole);
    }
}

#[test]
fn a_node_that_was_away_catches_up_from_the_log() {
    let mut world = World::new(1, 3, 4, 3);
    (world.command_bytes, world.load, world.config.tuning.retain_log_bytes) =
        (2_000, 1.0, u64::MAX);
    (1..=3).for_each(|id| world.start(id));
    world.settle();
    world.kill(1);
    world.run(10_000);
    world.load = 0.0;
    world.start(1);
    world.run_until(500, |world| {
        (0..4).all(|shard| world.host(1).applied(shard) == Some(world.checker.length(shard)))
    });
    world.settle();
    assert!((2..=3).all(|id| world.host(id).status().copied_bytes == 0));
}

#[test]
fn an_empty_disk_is_rebuilt_under_the_rate_limit() {
    let mut world = World::new(1, 3, 2, 3);
    (world.command_bytes, world.config.tuning.copy_bytes_per_s) = (20_000, 2 << 20);
    (1..=3).for_each(|id| world.start(id));
    world.run_until(10_000, |world| world.checker.saved >= 500);
    world.load = 0.0;
    world.kill(1);
    world.node(1).disk = MemoryDisk::new();
    world.start(1);
    assert!(world.run_until(10_000, World::is_whole) > 1_500);
    world.settle();
}

#[test]
fn full_disks_refuse_writes_and_serve_reads() {
    let mut world = World::serving(1, 3, 6, 3);
    world.node(1).disk.set_fault(Some(DiskError::Full));
    world.run(2_000);
    assert!(is_served_without(&mut world, 1));
    world.node(2).disk.set_fault(Some(DiskError::Full));
    world.load = 0.0;
    world.run(4_000);
    for shard in 0..6 {
        let leader = world.host(1).leader(shard).unwrap();
        assert_eq!(world.propose(leader, shard), Err(Refusal::DiskFull));
        world.barrier(leader, shard).unwrap();
    }
    world.run_until(50, |world| world.checker.open.is_empty());
    (1..=2).for_each(|id| world.node(id).disk.set_fault(None));
    world.settle();
}

#[test]
fn a_lost_majority_waits_for_an_operator() {
    let mut world = World::serving(1, 3, 6, 3);
    world.load = 0.0;
    world.settle();
    for id in [1, 2] {
        world.kill(id);
        world.node(id).disk = MemoryDisk::new();
    }
    [1, 2].into_iter().for_each(|id| world.start(id));
    world.run(3_000);
    assert_eq!(world.host(3).status().leaderless, 6);
    assert!(world.host(3).status().waiting[0].contains("7 shards have lost most of their disks"));
    let era = world.begin_era();
    world.host(3).trust_disk(&[], era);
    world.settle();
}

#[test]
fn a_wiped_node_never_counts_for_a_replica_that_it_lacks() {
    for seed in 0..10 {
        let mut world = World::serving(seed, 3, 6, 3);
        world.load = 0.0;
        world.settle();
        world.kill(1);
        world.node(1).disk = MemoryDisk::new();
        world.run(1_000);
        world.start(1);
        world.run_until(10_000, |world| {
            let wiped = world.host(1).status();
            assert!(wiped.shards.len() == 6 || !wiped.waiting.is_empty(), "it reports no trouble");
            for seen in [2, 3].into_iter().flat_map(|id| world.host(id).status().shards) {
                let is_held = wiped.shards.iter().any(|held| held.shard == seen.shard);
                assert!(is_held || seen.healthy_voters < 3, "shard {} looks whole", seen.shard);
            }
            world.is_whole()
        });
    }
}

#[test]
fn a_failed_fsync_stops_the_node() {
    let mut world = World::serving(1, 3, 6, 3);
    world.node(1).disk.set_fault(Some(DiskError::Failed("fsync".into())));
    world.run_until(100, |world| world.node(1).host.is_none());
}

#[test]
fn a_rolling_restart_leaves_no_proposal_in_doubt() {
    let mut world = World::serving(1, 3, 12, 3);
    for id in 1..=3 {
        world.host(id).step_aside();
        world.run_until(200, |world| world.host(id).leading() == 0);
        assert!(world.checker.open.keys().all(|(node, _)| *node != id));
        world.kill(id);
        world.run(200);
        world.start(id);
        world.settle();
    }
}

#[test]
fn a_cluster_grows_shrinks_and_replaces_the_dead() {
    let mut world = World::serving(1, 1, 24, 3);
    (2..=8).for_each(|id| world.start(id));
    world.run(3_000);
    world.settle();
    world.run(2_000);
    for id in 1..=8 {
        let shards = world.host(id).status().shards;
        assert_eq!(
            (shards.len(), shards.iter().filter(|shard| shard.role == Role::Leader).count()),
            (9, 3)
        );
    }
    for id in 1..=4 {
        world.host(8).admin(Admin::Drain(id));
    }
    world.run_until(20_000, |world| (1..=4).all(|id| world.host(id).status().shards.is_empty()));
    world.settle();
    (1..=5).for_each(|id| world.kill(id));
    world.run(5_000);
    world.settle();
}

/// A split vote would add 100 ms or more.
#[test]
fn replicas_that_stand_at_the_same_moment_do_not_split_the_vote() {
    for seed in 60..210 {
        let mut world = World::serving(seed, 5, 16, 3);
        world.run(500 + seed * 7 % 200);
        world.node(2).paused = true;
        world.run_until(410, |world| is_served_without(world, 2));
    }
}

/// An idle cluster in which leadership has settled where the map wants it.
fn idle(seed: u64) -> World {
    let mut world = World::serving(seed, 3, 12, 3);
    world.load = 0.0;
    world.run(3_000);
    world
}

#[test]
fn idle_shards_are_handed_over_after_a_link_has_healed() {
    let mut world = idle(1);
    world.cuts.insert((1, 3));
    world.run(1_000);
    world.cuts.clear();
    world.run(5_000);
    world.host(1).step_aside();
    world.run_until(200, |world| world.host(1).leading() == 0);
}

#[test]
fn a_hand_over_that_a_broken_link_interrupts_is_tried_again() {
    let mut world = idle(1);
    world.node(3).paused = true;
    world.host(1).step_aside();
    world.run(100);
    world.close(1, 3);
    world.node(3).paused = false;
    world.run_until(3_000, |world| world.host(1).leading() == 0);
}

#[test]
fn a_node_that_allows_less_silence_than_its_peers_can_be_drained() {
    let mut world = World::new(1, 3, 8, 3);
    world.config.tuning.silence_ms = 600;
    (1..=3).for_each(|id| world.start(id));
    world.settle();
    world.config.tuning.silence_ms = 300;
    world.start(4);
    world.run_until(10_000, |world| world.host(4).leading() == 2);
    world.host(1).admin(Admin::Drain(4));
    world.run_until(10_000, |world| world.host(4).status().shards.is_empty());
}

#[test]
fn a_stopping_node_waits_for_peers_that_are_only_silent() {
    let mut world = idle(1);
    [2, 3].into_iter().for_each(|id| world.node(id).paused = true);
    world.host(1).step_aside();
    world.run(500);
    assert!(world.host(1).leading() > 0 && !world.host(1).is_alone());
    [2, 3].into_iter().for_each(|id| world.node(id).paused = false);
    world.run_until(2_500, |world| world.host(1).leading() == 0);
    [2, 3].into_iter().for_each(|id| world.kill(id));
    world.run_until(50, |world| world.host(1).is_alone());
}

#[test]
fn a_stall_beside_two_kills_does_not_keep_the_majority_down() {
    for stalled in [2, 3] {
        let mut world = World::serving(1, 3, 6, 3);
        world.kill(1);
        world.node(stalled).paused = true;
        world.run(500);
        world.kill(2);
        world.run(500);
        world.node(stalled).paused = false;
        world.start(1);
        world.run_until(1_000, |world| is_served_without(world, 2));
    }
}

#[test]
fn nodes_that_have_all_moved_look_for_each_other_where_their_settings_say() {
    let mut world = World::serving(1, 3, 1, 3);
    (1..=3).for_each(|id| world.kill(id));
    world.config.founders.iter_mut().for_each(|node| node.addr = format!("new-{}", node.id));
    (1..=3).for_each(|id| world.start(id));
    assert_eq!(world.host(1).other_address(2), Some("new-2"));
    world.run_until(2_000, |world| world.host(1).peers().iter().all(|it| it.addr.contains("new")));
    assert_eq!(world.host(1).other_address(2), None);
}

#[test]
fn elections_end_soon_after_a_power_cut_with_slow_syncs_on_most_disks() {
    for seed in 0..4 {
        let mut world = World::serving(seed, 3, 32, 3);
        world.load = 0.0;
        world.run(500);
        (1..=3).for_each(|id| world.kill(id));
        (1..=2).for_each(|id| world.node(id).drag.disk_ms = 300);
        (1..=3).for_each(|id| world.start(id));
        let ms = world.run_until(3_000, |world| is_served_without(world, 4));
        println!("all shards served after {ms} ms");
    }
}

#[test]
fn a_kill_under_load_stops_no_shard_for_over_40_ms() {
    let took_ms = |seed| {
        let mut world = World::serving(seed, 3, 16, 3);
        world.load = 1.0;
        world.run(200 + seed);
        world.kill(1);
        world.run_until(120, |world| is_served_without(world, 1))
    };
    let all_ms = Vec::from_iter((0..20).map(took_ms));
    assert!(all_ms.iter().all(|ms| *ms <= 40), "{all_ms:?}");
}
