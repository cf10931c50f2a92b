//! State that is not in memory.

use lanternpost_replica::{Disk, Loaded, NodeId, Role};
use tempfile::TempDir;

use crate::real_disk::{folder, serving};
use crate::toy::KEYED_COMMAND_BYTES;
use crate::world::World;

/// Three nodes, on which every read of flushed state misses.
fn cold(seed: u64) -> World {
    let mut world = World::new(seed, 3, 2, 3);
    world.miss_rate = 1.0;
    (1..=3).for_each(|id| world.start(id));
    world.run(2_000);
    world.settle();
    world
}

fn applied(world: &mut World, id: NodeId) -> u64 {
    world.host(id).status().shards.iter().map(|shard| shard.applied).sum()
}

/// The calls that this thread has made to read a file.
#[cfg(target_os = "linux")]
fn file_reads() -> u64 {
    use std::os::unix::fs::FileExt;
    let mut text = [0; 512];
    let length = std::fs::File::open("/proc/thread-self/io").unwrap().read_at(&mut text, 0);
    let text = std::str::from_utf8(&text[..length.unwrap()]).unwrap();
    text.lines().find_map(|line| line.strip_prefix("syscr: ")).unwrap().parse().unwrap()
}

#[test]
fn a_replica_that_waits_for_a_read_still_votes_and_stores() {
    let mut world = cold(1);
    let leader = world.host(1).leader(0).unwrap();
    let [waiting, other] = [leader % 3 + 1, (leader + 1) % 3 + 1];
    world.node(waiting).holds_loads = true;
    world.run(100);
    let (stuck_at, saved) = (applied(&mut world, waiting), world.checker.length(0));
    world.kill(other);
    world.run(1_000);
    assert_eq!(applied(&mut world, waiting), stuck_at);
    assert!(world.checker.length(0) > saved + 20);
    assert!(world.host(waiting).status().shards.iter().all(|shard| shard.role != Role::Waiting));

    world.node(waiting).holds_loads = false;
    world.start(other);
    world.settle();
}

#[test]
fn most_of_a_leaders_reads_are_loaded_before_their_entry_is_committed() {
    let mut world = World::new(2, 3, 1, 3);
    world.miss_rate = 1.0;
    (1..=3).for_each(|id| world.start(id));
    world.run(2_000);
    world.settle();
    (world.load, world.disk_ms) = (0.01, 40);
    let leader = world.host(1).leader(0).unwrap();
    let counts =
        |world: &mut World| (applied(world, leader), world.host(leader).status().reads.waits);
    let before = counts(&mut world);
    world.run(90_000);
    let after = counts(&mut world);
    let (commands, waits) = (after.0 - before.0, after.1 - before.1);
    assert!(commands > 500 && waits < commands / 2, "{waits} waits in {commands} commands");
}

#[test]
fn a_saturated_node_applies_more_than_one_cold_entry_in_each_of_its_long_rounds() {
    let mut world = World::new(6, 3, 1, 3);
    (world.miss_rate, world.command_bytes) = (1.0, KEYED_COMMAND_BYTES);
    (1..=3).for_each(|id| world.start(id));
    world.run(2_000);
    let busy = world.host(1).leader(0).unwrap() % 3 + 1;
    world.host(busy).set_busy(true);
    world.node(busy).drag.stutter_ms = Some((14, 15));
    world.run(20_000);
    let (lacks, copied) = (
        world.checker.length(0) - applied(&mut world, busy),
        (1..=3).map(|id| world.host(id).status().copied_bytes).sum::<u64>(),
    );
    assert!(lacks < 200 && copied == 0, "it lacks {lacks} commands, and was sent {copied} bytes");
}

#[test]
fn a_replica_that_cannot_apply_takes_no_more_than_it_can_hold() {
    let mut world = cold(3);
    let leader = world.host(1).leader(0).unwrap();
    (world.node(leader).holds_loads, world.command_bytes) = (true, 100_000);
    world.load = 0.0;
    let refused = (0..100).find(|_| {
        world.run(20);
        world.propose(leader, 0).is_err()
    });
    assert!(refused.is_some_and(|nth| nth > 30), "{refused:?}");
    world.node(leader).holds_loads = false;
    world.settle();
}

#[test]
fn what_was_loaded_before_a_flush_is_not_used_after_it() {
    let mut world = cold(4);
    world.load = 0.0;
    world.run(1_500);
    let chain = |world: &mut World, loaded| {
        world.host(1).try_read(0, loaded, |_, kv| kv.get(b"chain")).unwrap()
    };
    let load = |world: &mut World| chain(world, Loaded::default()).unwrap_err().run();
    let [first, stale] = [(); 2].map(|()| load(&mut world));
    let before = chain(&mut world, first).unwrap();

    world.load = 0.2;
    world.run(1_500);
    world.load = 0.0;
    world.run(1_500);
    let loaded = chain(&mut world, stale).unwrap_err().run();
    assert_ne!(chain(&mut world, loaded).unwrap(), before);
}

#[test]
#[cfg(target_os = "linux")]
fn a_host_reads_no_file_on_its_own_thread() {
    let root = TempDir::new().unwrap();
    let mut world = serving(5, &root);
    world.config.tuning.retain_log_bytes = 1 << 30;
    for id in 1..=3 {
        world.kill(id);
        world.start_on(id, Disk::open_with_cache(&folder(&root, id), 0).unwrap());
    }
    world.run_until(30_000, World::is_whole);
    world.file_reads = Some((file_reads, 0));
    // One node falls behind what the others have in memory, over more than one term.
    world.command_bytes = 20_000;
    for id in [3, 1] {
        world.isolate(id);
        world.run(2_500);
        world.cuts.clear();
    }
    world.run(3_000);
    // Once in a process's life, glibc's allocator reads a setting from `/proc`.
    let (_, reads) = world.file_reads.take().unwrap();
    assert!(reads <= 1, "{reads} reads");
    for id in 1..=3 {
        let status = world.host(id).status();
        assert!(status.reads.misses > 100 && status.copied_bytes == 0, "{status:?}");
    }
    world.settle();
}
