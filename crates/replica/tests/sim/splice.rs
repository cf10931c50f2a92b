//! Keys that are damaged on two nodes, in different places, while the third has lost its disk.

use std::fs;

use lanternpost_replica::{MemoryDisk, NodeId};
use rand::RngExt;
use rand::seq::IteratorRandom;
use tempfile::TempDir;

use crate::chaos;
use crate::real_disk::{self, files, folder};
use crate::toy::{
    COLD_COMMAND_BYTES, DELETE_COMMAND_BYTES, LOGS, OVERWRITE_COMMAND_BYTES, RECALL_COMMAND_BYTES,
    RECALLED, cold_key,
};
use crate::world::World;

/// Stores some megabytes of keys that only a copy or the scrub reads, and comes to rest.
fn fill(world: &mut World) {
    (world.command_bytes, world.load) = (COLD_COMMAND_BYTES, 1.0);
    world.run_until(60_000, |world| world.checker.length(0) > 4_000);
    world.load = 0.0;
    world.run(1_500);
}

fn damaged_at(seed: u64, places: [u64; 2]) -> World {
    let mut world = World::serving(seed, 3, 1, 3);
    fill(&mut world);
    (1..).zip(places).for_each(|(id, at)| world.node(id).disk.damage_key(&cold_key(at)));
    world.kill(3);
    world.node(3).disk = MemoryDisk::new();
    world.start(3);
    world.load = 0.2;
    world
}

/// The damaged replicas are rebuilt last, and only then can all be compared.
fn heal(world: &mut World) {
    world.run_until(60_000, World::is_whole);
    world.compare_states();
    check_keys(world);
}

fn check_keys(world: &mut World) {
    // They are rebuilt from the pieced copy, so all would agree on a key that it had lost.
    for (id, shard) in world.running().into_iter().flat_map(|id| [(id, 0), (id, 1)]) {
        let is_right = world.host(id).read(shard, |_, kv| {
            let records = (0..LOGS).flat_map(|log| kv.records(log, 0..u64::MAX, usize::MAX));
            let cold = records.filter(|(_, command)| command.len() == COLD_COMMAND_BYTES);
            let mut due: Vec<_> = cold.map(|(at, it)| (cold_key(at).into(), it)).collect();
            due.sort();
            kv.scan(b"w", None, usize::MAX) == due
        });
        assert_ne!(is_right, Some(false), "the keys are not those that the commands wrote");
    }
}

#[test]
fn a_copy_is_pieced_together_from_two_replicas_with_damaged_keys() {
    let places = [[1_000, 3_500], [3_500, 1_000], [2_000, 2_001], [2_001, 2_000]];
    for (seed, places) in (0..12).zip(places.into_iter().cycle()) {
        heal(&mut damaged_at(seed, places));
    }
}

/// From version 7, patches and piecing together run side by side.
#[test]
fn random_faults_while_replicas_are_patched_lose_nothing() {
    chaos::for_each_seed(|seed| {
        let mut world = World::new(seed, 3, 1, 3);
        world.config.tuning.scrub_every_ms = 20_000;
        let mut world = world.serving_in(7);
        fill(&mut world);
        (1..)
            .zip([1_000, 2_500])
            .for_each(|(id, at)| world.node(id).disk.damage_key(&cold_key(at)));
        world.kill(3);
        world.node(3).disk = MemoryDisk::new();
        world.start(3);
        world.load = 0.2;
        world.run(seed * 499 % 8_000);
        chaos::shake(&mut world, 4);
        chaos::heal(&mut world);
        // Only the scrub finds the damage of a replica that has had nothing to send.
        world.run(40_000);
        heal(&mut world);
    });
}

#[test]
fn no_copy_passes_over_a_key_that_is_damaged_on_both() {
    let mut world = damaged_at(1, [2_000, 2_000]);
    for _ in 0..300 {
        world.run(100);
        assert_eq!(world.host(3).applied(0), None);
    }
}

#[test]
fn a_copy_for_a_node_that_was_away_is_pieced_together_too() {
    for (seed, places) in (0..6).zip([[1_000, 3_000], [3_000, 1_000]].into_iter().cycle()) {
        let mut world = World::serving(seed, 3, 1, 3);
        world.kill(3);
        fill(&mut world);
        (1..).zip(places).for_each(|(id, at)| world.node(id).disk.damage_key(&cold_key(at)));
        world.start(3);
        world.load = 0.2;
        heal(&mut world);
    }
}

#[test]
fn random_faults_beside_keys_that_are_damaged_on_every_node_lose_nothing_and_heal() {
    chaos::for_each_seed(damage_every_node);
}

#[test]
fn a_damaged_sender_does_not_wait_for_a_voter_that_needs_a_copy_too() {
    damage_every_node(5_097);
}

fn damage_every_node(seed: u64) {
    let mut world = World::new(seed, 3, 1 + (seed % 2) as u16, 3);
    world.config.tuning.scrub_every_ms = 4_000;
    (1..=3).for_each(|id| world.start(id));
    world.settle();
    world.command_bytes = COLD_COMMAND_BYTES;
    world.run_until(30_000, |world| {
        (0..world.config.shards).all(|shard| world.checker.length(shard) > 100)
    });
    world.command_bytes = 8;
    world.run(1_500);
    for (id, at) in (1..).zip((60..100).sample(&mut world.rng, 3)) {
        world.node(id).disk.damage_key(&cold_key(at));
    }
    if !seed.is_multiple_of(3) {
        world.kill(3);
        world.node(3).disk = MemoryDisk::new();
        world.start(3);
    }
    chaos::shake(&mut world, 12);
    chaos::heal(&mut world);
    world.run(40_000);
    heal(&mut world);
}

#[test]
fn random_faults_during_a_pieced_copy_lose_nothing_and_heal() {
    chaos::for_each_seed(disturb_a_pieced_copy);
}

#[test]
fn a_damaged_sender_does_not_wait_for_a_commit_that_needs_the_copy() {
    disturb_a_pieced_copy(20_291);
}

#[test]
fn a_follower_that_missed_a_fellows_return_counts_it_again() {
    disturb_a_pieced_copy(20_227);
}

/// The copy has several parts, its receiver may have old keys, and the faults strike while it is made.
fn disturb_a_pieced_copy(seed: u64) {
    let (nodes, replicas) = [(3, 3), (3, 3), (4, 3), (5, 5)][seed as usize % 4];
    let mut world = World::serving(seed, nodes, 1, replicas);
    world.config.tuning.copy_bytes_per_s = 4 << 20;
    let mut homes = world.running();
    homes.retain(|id| world.host(*id).applied(0).is_some());
    let needy = homes.swap_remove(world.rng.random_range(0..homes.len()));
    let (first, away_at) = (world.checker.length(0) + 50, world.rng.random_range(0..3_000));
    (world.command_bytes, world.load) = (COLD_COMMAND_BYTES, 1.0);
    world.run_until(60_000, |world| world.checker.length(0) > away_at);
    world.kill(needy);
    fill(&mut world);
    for (id, at) in homes.into_iter().zip((first..4_000).sample(&mut world.rng, 4)) {
        world.node(id).disk.damage_key(&cold_key(at));
    }
    if world.rng.random() {
        world.node(needy).disk = MemoryDisk::new();
    }
    world.start(needy);
    world.load = 0.05;
    for _ in 0..4 {
        let ms = world.rng.random_range(0..8_000);
        world.run(ms);
        chaos::shake(&mut world, 2);
        chaos::heal(&mut world);
    }
    world.run_until(100_000, World::is_whole);
    // No copy may have come upon some of the damage, so the scrub must find it.
    world.config.tuning.scrub_every_ms = 4_000;
    for id in world.running() {
        world.kill(id);
        world.start(id);
    }
    world.run(40_000);
    heal(&mut world);
}

/// Flips a bit in the value of a cold key, in the table that has it.
fn flip(root: &TempDir, id: NodeId, command: u64) {
    let mut flips = 0;
    for path in files(&folder(root, id).join("state/tree/tables")) {
        let (mut bytes, value) = (fs::read(&path).unwrap(), [&command.to_be_bytes()[..], &[7; 99]]);
        let value = value.concat();
        if let Some(at) = bytes.windows(value.len()).position(|window| window == value) {
            bytes[at + 50] ^= 1;
            fs::write(path, bytes).unwrap();
            flips += 1;
        }
    }
    assert!(flips > 0, "no table has the value");
}

fn damaged_tables(root: &TempDir) -> World {
    let mut world = World::new(1, 3, 1, 3);
    // No compaction comes upon the damage, as none does among the old keys of a large tree.
    (world.config.tuning.flush_every_ms, world.config.tuning.flush_after_bytes) =
        (600_000, 3 << 20);
    (1..=3).for_each(|id| real_disk::start(&mut world, root, id));
    fill(&mut world);
    (1..)
        .zip([RECALLED as usize - 1, 2_000])
        .for_each(|(id, nth)| flip(root, id, world.checker.outputs[&0][nth].0));
    world.kill(3);
    fs::remove_dir_all(folder(root, 3)).unwrap();
    world
}

#[test]
fn a_copy_is_pieced_together_from_two_real_trees() {
    let root = TempDir::new().unwrap();
    let mut world = damaged_tables(&root);
    real_disk::start(&mut world, &root, 3);
    world.run_until(60_000, |world| world.host(3).applied(0).is_some());
    let has_all = world.host(3).read(0, |_, kv| {
        (1..=4_000).all(|index| kv.get(&cold_key(index)).is_some_and(|it| it[8..] == [7; 991]))
    });
    assert_eq!(has_all, Some(true));
}

#[test]
fn a_copy_is_pieced_together_from_two_trees_that_were_salvaged() {
    let root = TempDir::new().unwrap();
    let mut world = damaged_tables(&root);
    (1..=2).for_each(|id| world.kill(id));
    (1..=3).for_each(|id| real_disk::start(&mut world, &root, id));
    world.run(30_000);
    for id in 1..=2 {
        assert!(folder(&root, id).join("damaged/0/tree").exists(), "the old tree is gone");
    }
    assert!(world.host(3).leader(0).is_some(), "the shard has stopped");
    heal(&mut world);
}

/// One node also has a bad bit in the table of its last flush, where `place` says.
fn salvage_with_more_damage(id: NodeId, place: impl Fn(&[u8]) -> Option<usize>) {
    let root = TempDir::new().unwrap();
    let mut world = damaged_tables(&root);
    (1..=2).for_each(|id| world.kill(id));
    let mut tables = files(&folder(&root, id).join("state/tree/tables")).into_iter();
    let newest = tables.rfind(|it| place(&fs::read(it).unwrap()).is_some()).unwrap();
    let mut bytes = fs::read(&newest).unwrap();
    let at = place(&bytes).unwrap();
    bytes[at] ^= 1;
    fs::write(newest, bytes).unwrap();
    (1..=3).for_each(|id| real_disk::start(&mut world, &root, id));
    world.run(60_000);
    assert!(world.host(3).applied(0).is_some(), "the shard has stopped");
    // The bad block may also hold all of that node's map, which has then lost two replicas of three.
    world.run_until(60_000, |world| (1..=3).all(|id| world.host(id).status().degraded == 0));
    check_keys(&mut world);
}

#[test]
fn a_copy_is_pieced_together_although_a_checkpoint_is_damaged_too() {
    // The first key shares a block with the checkpoint.
    salvage_with_more_damage(1, |table| table.windows(5).position(|it| it == b"chain"));
}

#[test]
fn a_copy_is_pieced_together_although_an_index_of_history_is_damaged_too() {
    // The index follows the last key.
    salvage_with_more_damage(2, |table| {
        Some(table.windows(99).rposition(|it| it == [7; 99])? + 200)
    });
}

#[test]
fn a_copy_is_pieced_together_although_a_committed_command_needs_a_damaged_key() {
    let root = TempDir::new().unwrap();
    let mut world = damaged_tables(&root);
    let (leader, before) = (world.host(1).leader(0).unwrap(), world.checker.length(0));
    world.command_bytes = RECALL_COMMAND_BYTES;
    world.propose(leader, 0).unwrap();
    // Only the second node can apply it.
    world.run_until(10_000, |world| world.checker.length(0) > before);
    real_disk::start(&mut world, &root, 3);
    world.run(60_000);
    assert!((1..=2).all(|id| !folder(&root, id).join("damaged").exists()), "a tree was salvaged");
    assert_eq!(world.host(3).applied(0), Some(before + 1), "the shard has stopped");
}

/// The third node has lost its disk, and commands need the key that node 1 can't read.
fn needing_damaged_keys(seed: u64, flush_every_ms: u64) -> World {
    let mut world = World::new(seed, 3, 1, 3);
    world.config.tuning.flush_every_ms = flush_every_ms;
    (1..=3).for_each(|id| world.start(id));
    world.settle();
    fill(&mut world);
    world.run(flush_every_ms + seed * 997 % flush_every_ms);
    world.kill(3);
    world.node(3).disk = MemoryDisk::new();
    world.run_until(5_000, |world| world.host(1).leader(0).is_some_and(|it| it != 3));
    world.run(500);
    (1..).zip([RECALLED, 2_000]).for_each(|(id, at)| world.node(id).disk.damage_key(&cold_key(at)));
    let leader = world.host(1).leader(0).unwrap();
    for bytes in [8, RECALL_COMMAND_BYTES, 8, RECALL_COMMAND_BYTES] {
        world.command_bytes = bytes;
        world.propose(leader, 0).unwrap();
    }
    world.command_bytes = 8;
    world
}

#[test]
fn a_fellow_lends_a_damaged_key_whenever_its_flush_is_due() {
    for seed in 0..12 {
        let mut world = needing_damaged_keys(seed, 2_000);
        let before = world.checker.length(0);
        world.run(seed * 1_000);
        world.start(3);
        world.load = 0.05;
        heal(&mut world);
        assert!(world.checker.length(0) >= before + 4);
    }
}

#[test]
fn random_faults_while_a_key_is_lent_lose_nothing() {
    chaos::for_each_seed(|seed| {
        let mut world = needing_damaged_keys(seed, 2_000);
        world.start(3);
        world.load = 0.05;
        world.run(seed * 499 % 6_000);
        chaos::shake(&mut world, 4);
        chaos::heal(&mut world);
        // The checker compares each command's result between the replicas, with that key in it.
        world.run(30_000);
    });
}

/// Node 1 misses commands that read its damaged key, and node 2 flushes them `flushes` times.
fn flushed_past(flushes: u64, bytes: usize) -> World {
    flush_past(World::serving(1, 3, 1, 3), flushes, bytes)
}

fn flush_past(mut world: World, flushes: u64, bytes: usize) -> World {
    fill(&mut world);
    world.kill(1);
    world.run_until(5_000, |world| world.host(2).leader(0).is_some_and(|it| it != 1));
    for bytes in [RECALL_COMMAND_BYTES].into_iter().chain((1..flushes).map(|_| bytes)) {
        let leader = world.host(2).leader(0).unwrap();
        world.command_bytes = bytes;
        world.propose(leader, 0).unwrap();
        world.run(2 * world.config.tuning.flush_every_ms);
    }
    world.command_bytes = 8;
    (1..).zip([RECALLED, 2_000]).for_each(|(id, at)| world.node(id).disk.damage_key(&cold_key(at)));
    [2, 3].into_iter().for_each(|id| world.kill(id));
    world.node(3).disk = MemoryDisk::new();
    (1..=3).for_each(|id| world.start(id));
    world
}

#[test]
fn an_unchanged_key_is_lent_by_a_replica_that_has_flushed_past_the_command_and_restarted() {
    for flushes in [1, 5, 14] {
        heal(&mut flushed_past(flushes, RECALL_COMMAND_BYTES));
    }
}

/// The checker compares each command's result between the replicas, with the lent keys in it.
#[test]
fn a_key_is_not_lent_as_it_is_once_it_has_been_overwritten_or_deleted() {
    for bytes in [OVERWRITE_COMMAND_BYTES, DELETE_COMMAND_BYTES] {
        let mut world = flushed_past(2, bytes);
        world.run(60_000);
        assert!(world.host(1).applied(0) < Some(world.checker.length(0)));
    }
}

#[test]
fn from_version_7_a_replica_that_has_overwritten_or_deleted_it_is_patched_instead() {
    for (seed, bytes) in (0..6).zip([OVERWRITE_COMMAND_BYTES, DELETE_COMMAND_BYTES].repeat(3)) {
        let mut world = flush_past(World::new(seed, 3, 1, 3).serving_in(7), 2, bytes);
        let unchanged = world.node(1).disk.keys().split_off(&cold_key(RECALLED + 100)[..]);
        world.run_until(60_000, World::is_whole);
        world.compare_states();
        world.run(2 * world.config.tuning.flush_every_ms);
        assert_eq!(world.node(3).disk.keys().split_off(&cold_key(RECALLED + 100)[..]), unchanged);
    }
}

#[test]
fn a_replica_whose_tree_has_a_bad_block_is_patched() {
    let root = TempDir::new().unwrap();
    let mut world = World::new(1, 3, 1, 3);
    world.config.version = 7;
    (1..=3).for_each(|id| real_disk::start(&mut world, &root, id));
    world.settle();
    fill(&mut world);
    world.kill(1);
    world.run_until(5_000, |world| world.host(2).leader(0).is_some_and(|it| it != 1));
    for bytes in [RECALL_COMMAND_BYTES, OVERWRITE_COMMAND_BYTES] {
        let leader = world.host(2).leader(0).unwrap();
        world.command_bytes = bytes;
        world.propose(leader, 0).unwrap();
        world.run(2 * world.config.tuning.flush_every_ms);
    }
    let before = world.checker.length(0);
    [2, 3].into_iter().for_each(|id| world.kill(id));
    for (id, nth) in (1..).zip([RECALLED as usize - 1, 2_000]) {
        flip(&root, id, world.checker.outputs[&0][nth].0);
    }
    fs::remove_dir_all(folder(&root, 3)).unwrap();
    (1..=3).for_each(|id| real_disk::start(&mut world, &root, id));
    world.run_until(60_000, |world| world.host(3).applied(0) == Some(before));
    let has_all = world.host(3).read(0, |_, kv| {
        let is_cold = |index| kv.get(&cold_key(index)).is_some_and(|it| it.ends_with(&[7; 991]));
        (1..=4_000).all(|index| is_cold(index) == (index != RECALLED))
    });
    assert_eq!(has_all, Some(true));
}

#[test]
#[should_panic(expected = "the shard has stopped")]
fn known_issue_a_key_is_lent_by_a_replica_that_has_flushed_many_times_since() {
    let mut world = flushed_past(20, 8);
    world.run(60_000);
    assert!(world.host(3).applied(0).is_some(), "the shard has stopped");
}
