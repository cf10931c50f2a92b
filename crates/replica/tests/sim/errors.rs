//! Reads and writes that fail for a while, on disks that lose nothing.

use lanternpost_replica::{DiskError, Loaded, NodeId};
use rand::RngExt;

use crate::world::World;

/// Three nodes, on which every read of flushed state goes to the disk.
fn cold(seed: u64) -> World {
    let mut world = World::new(seed, 3, 2, 3);
    world.miss_rate = 1.0;
    world.config.tuning.retain_log_bytes = 1 << 30;
    (1..=3).for_each(|id| world.start(id));
    world.run(2_000);
    world.settle();
    world
}

fn fail_reads(world: &mut World, id: NodeId, chance: f64) {
    let seed = world.rng.random();
    world.node(id).disk.set_read_errors(chance, seed);
}

/// Runs, and checks all the while that no running node gives up a replica.
fn run_keeping_replicas(world: &mut World, ms: u64) {
    for _ in 0..ms / 5 {
        world.run(5);
        for id in world.running() {
            assert_eq!(world.host(id).status().shards.len(), 2, "node {id} gave up a replica");
        }
    }
}

#[test]
fn reads_that_fail_on_every_node_at_once_cost_only_time() {
    let mut world = cold(1);
    (1..=3).for_each(|id| fail_reads(&mut world, id, 1.0));
    run_keeping_replicas(&mut world, 5_000);
    (1..=3).for_each(|id| fail_reads(&mut world, id, 0.0));
    world.settle();
    world.compare_states();
    assert!((1..=3).all(|id| world.host(id).status().copied_bytes == 0));
}

#[test]
fn a_leader_that_cannot_read_says_so_and_hands_over() {
    let mut world = cold(2);
    let leader = world.host(1).leader(0).unwrap();
    fail_reads(&mut world, leader, 1.0);
    run_keeping_replicas(&mut world, 2_000);
    assert!(world.host(leader).status().disk_hung);
    let length = world.checker.length(0);
    run_keeping_replicas(&mut world, 1_000);
    assert!(world.checker.length(0) > length + 20);
    fail_reads(&mut world, leader, 0.0);
    world.settle();
    assert!(!world.host(leader).status().disk_hung);
}

#[test]
fn a_query_whose_read_fails_gets_no_answer_and_the_next_one_does() {
    let mut world = cold(3);
    let ask = |world: &mut World| {
        let mut chain = |loaded| world.host(1).try_read(0, loaded, |_, kv| kv.get(b"chain"));
        let loaded = chain(Loaded::default())?.unwrap_err().run();
        chain(loaded).map(|it| it.unwrap())
    };
    fail_reads(&mut world, 1, 1.0);
    assert_eq!(ask(&mut world), None);
    fail_reads(&mut world, 1, 0.0);
    assert!(ask(&mut world).is_some_and(|chain| chain.is_some()));
}

#[test]
fn a_scrub_that_cannot_read_is_reported() {
    let mut world = World::new(4, 3, 1, 3);
    world.config.tuning.scrub_every_ms = 1_000;
    (1..=3).for_each(|id| world.start(id));
    world.run(2_000);
    world.load = 0.0;
    world.settle();
    fail_reads(&mut world, 1, 1.0);
    world.run_until(65_000, |world| world.host(1).status().disk_hung);
    fail_reads(&mut world, 1, 0.0);
    world.run_until(1_000, |world| !world.host(1).status().disk_hung);
}

#[test]
fn random_errors_cost_no_replica_and_leave_all_states_equal() {
    for seed in 0..30 {
        let mut world = cold(seed);
        // No node is away for long enough to be replaced.
        world.config.tuning.replace_after_ms = 600_000;
        (1..=3).for_each(|id| world.kill(id));
        for _ in 0..40 {
            let id = world.rng.random_range(1..=3);
            match world.rng.random_range(0..8) {
                0 => world.kill(id),
                1 => world.node(id).disk.set_fault(Some(DiskError::Full)),
                2 => world.node(id).disk.set_fault(Some(DiskError::Failed("write".into()))),
                3 => fail_reads(&mut world, id, 0.05),
                4 => fail_reads(&mut world, id, 0.5),
                5 => fail_reads(&mut world, id, 0.0),
                _ => world.node(id).disk.set_fault(None),
            }
            for id in 1..=3 {
                if world.node(id).host.is_none() {
                    let disk = world.node(id).disk.disk();
                    let _refused = world.try_start_on(id, disk);
                }
            }
            run_keeping_replicas(&mut world, 200);
        }
        for id in 1..=3 {
            fail_reads(&mut world, id, 0.0);
            world.node(id).disk.set_fault(None);
            if world.node(id).host.is_none() {
                world.start(id);
            }
        }
        world.settle();
        world.compare_states();
    }
}

#[test]
fn a_leader_hands_over_for_as_long_as_a_querys_read_would_fail() {
    let mut world = cold(4);
    world.load = 0.0;
    world.run(2_000);
    let leader = world.host(1).leader(0).unwrap();
    fail_reads(&mut world, leader, 1.0);
    let missed = world.host(leader).try_read(0, Loaded::default(), |_, kv| kv.get(b"chain"));
    missed.unwrap().unwrap_err().run();
    for _ in 0..3 {
        run_keeping_replicas(&mut world, 2_000);
        assert!(world.host(leader).status().disk_hung && world.host(leader).leading() == 0);
    }
    fail_reads(&mut world, leader, 0.0);
    world.run_until(1_000, |world| !world.host(leader).status().disk_hung);
}

#[test]
fn a_leader_hands_over_for_as_long_as_a_read_of_history_hangs() {
    let mut world = World::serving(4, 3, 2, 3);
    world.load = 0.0;
    world.run(2_000);
    let leader = world.host(1).leader(0).unwrap();
    let history = world.host(leader).read(0, |_, kv| kv.history()).unwrap();
    let barrier = world.node(leader).disk.hang_history();
    let reader = std::thread::spawn(move || history.records(u64::MAX, 0..9, 0));
    barrier.wait();
    run_keeping_replicas(&mut world, 7_000);
    assert!(world.host(leader).status().disk_hung && world.host(leader).leading() == 0);
    barrier.wait();
    reader.join().unwrap().unwrap();
    world.run_until(1_000, |world| !world.host(leader).status().disk_hung);
}

#[test]
fn a_disk_counts_as_hung_once_its_compaction_has_hung_for_minutes() {
    let mut world = World::serving(4, 3, 1, 3);
    world.node(1).holds_compaction = true;
    world.run(2_000);
    world.load = 0.0;
    assert!(world.run_until(310_000, |world| world.host(1).is_disk_hung()) > 290_000);
}
