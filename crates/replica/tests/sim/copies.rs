//! Copies, repairs and scrubs that do no more than they must.

use std::fs;

use lanternpost_replica::{MemoryDisk, NodeId, Role, ShardId};
use rand::RngExt;
use tempfile::TempDir;

use crate::real_disk::{self, files, folder};
use crate::toy::{COLD_COMMAND_BYTES, HUGE_COMMAND_BYTES};
use crate::world::World;

const COMMAND_BYTES: u64 = 50_000;

/// Writes about `bytes`, and says how much it was.
fn write(world: &mut World, bytes: u64) -> u64 {
    let stored = |world: &World| world.checker.length(0) * COMMAND_BYTES;
    let before = stored(world);
    (world.command_bytes, world.load) = (COMMAND_BYTES as usize, 0.1);
    world.run_until(60_000, |world| stored(world) >= before + bytes);
    world.load = 0.0;
    world.run(1_500);
    stored(world) - before
}

/// One shard on real disks, with `bytes` of history.
fn filled(root: &TempDir, bytes: u64) -> (World, u64) {
    let mut world = World::new(1, 3, 1, 3);
    (world.load, world.config.tuning.copy_bytes_per_s) = (0.0, 10 << 20);
    (world.config.tuning.regroup_after_bytes, world.config.tuning.regroup_growth) = (500_000, 3);
    (1..=3).for_each(|id| real_disk::start(&mut world, root, id));
    world.settle();
    let stored = write(&mut world, bytes);
    (world, stored)
}

fn copied(world: &mut World) -> u64 {
    world.running().into_iter().map(|id| world.host(id).status().copied_bytes).sum()
}

fn shards(world: &mut World, id: NodeId) -> Vec<ShardId> {
    world.host(id).status().shards.iter().map(|it| it.shard).collect()
}

fn wipe(world: &mut World, root: &TempDir, id: NodeId) {
    world.kill(id);
    fs::remove_dir_all(folder(root, id)).unwrap();
    real_disk::start(world, root, id);
}

fn a_follower(world: &mut World) -> NodeId {
    let follows = |id: &NodeId| world.host(*id).status().shards[0].role != Role::Leader;
    (1..=3).rev().find(follows).expect("a follower")
}

#[test]
fn a_replica_that_is_behind_the_log_gets_only_what_it_missed() {
    let root = TempDir::new().unwrap();
    let (mut world, _) = filled(&root, 20_000_000);
    let away = a_follower(&mut world);
    world.kill(away);
    let missed = write(&mut world, 3_000_000);
    real_disk::start(&mut world, &root, away);
    world.settle();
    let copied = copied(&mut world);
    assert!((missed / 2..missed * 12 / 10).contains(&copied), "{copied} for {missed}");
}

#[test]
fn a_node_that_was_replaced_gets_its_shards_back_and_only_what_it_missed() {
    let mut world = World::serving(1, 6, 12, 3);
    (world.command_bytes, world.load) = (2_000, 0.5);
    world.run(10_000);
    world.load = 0.0;
    world.settle();
    let (before, held) = (world.host(1).map().unwrap().placement.clone(), shards(&mut world, 6));
    let stored =
        |world: &World| held.iter().map(|it| world.checker.length(*it) * 2_000).sum::<u64>();
    // What it had not flushed would be sent again too.
    world.run(1_500);
    world.kill(6);
    let had = stored(&world);
    world.load = 0.5;
    world.run(2_000);
    world.load = 0.0;
    world.run_until(30_000, |world| world.host(1).map().unwrap().placement != before);
    world.settle();

    let (missed, replacing) = (stored(&world) - had, copied(&mut world));
    assert!(replacing > had);
    world.start(6);
    world.run(7_000);
    world.settle();
    assert_eq!(shards(&mut world, 6), held);
    let copied = copied(&mut world) - replacing;
    assert!((missed..missed * 12 / 10).contains(&copied), "{copied} for {missed}");
}

/// Whether a wiped node gets a copy of `keys` keys within 30 s, while its links break each second.
fn is_copied_over_breaking_links(keys: u64) -> bool {
    let mut world = World::serving(1, 3, 1, 3);
    world.config.tuning.replace_after_ms = 600_000;
    (world.command_bytes, world.load) = (COLD_COMMAND_BYTES, 0.0);
    let (leader, wiped) = (world.host(1).leader(0).expect("a leader"), a_follower(&mut world));
    while world.checker.length(0) < keys {
        (0..100).for_each(|_| _ = world.propose(leader, 0));
        world.run(20);
    }
    world.run(2_000);
    world.kill(wiped);
    (world.node(wiped).disk, world.node(wiped).drag.delay_ms) = (MemoryDisk::new(), 140);
    world.start(wiped);
    (0..30).any(|_| {
        world.run(1_000);
        (1..=3).for_each(|other| world.close(wiped, other));
        world.host(wiped).applied(0) == Some(world.checker.length(0))
    })
}

#[test]
fn a_copy_ends_although_its_link_breaks_before_all_that_it_has_is_compared() {
    assert!(is_copied_over_breaking_links(5_000), "a small copy does not resume either");
    assert!(is_copied_over_breaking_links(20_000), "the copy does not end");
}

#[test]
fn a_copy_resumes_after_a_pause_a_restart_and_a_new_leader() {
    let root = TempDir::new().unwrap();
    let (mut world, stored) = filled(&root, 30_000_000);
    let wiped = a_follower(&mut world);
    wipe(&mut world, &root, wiped);

    world.run_until(20_000, |world| copied(world) > stored / 4);
    world.node(wiped).paused = true;
    world.run(1_000);
    world.node(wiped).paused = false;
    world.run_until(20_000, |world| copied(world) > stored / 2);
    world.reboot(wiped);
    real_disk::start(&mut world, &root, wiped);
    world.run_until(20_000, |world| copied(world) > stored * 3 / 4);
    let leader = world.host(wiped).leader(0).expect("a leader");
    let by_first_leader = world.host(leader).status().copied_bytes;
    world.kill(leader);
    real_disk::start(&mut world, &root, leader);
    world.settle();

    let copied = by_first_leader + copied(&mut world);
    assert!((stored..stored * 12 / 10).contains(&copied), "{copied} for {stored}");
}

#[test]
fn a_value_of_any_size_is_copied_in_small_frames() {
    let root = TempDir::new().unwrap();
    let (mut world, _) = filled(&root, 2_000_000);
    let (leader, wiped) = (world.host(1).leader(0).unwrap(), a_follower(&mut world));
    world.command_bytes = HUGE_COMMAND_BYTES;
    world.propose(leader, 0).unwrap();
    write(&mut world, 1_000_000);
    wipe(&mut world, &root, wiped);
    // The first try is broken off in the middle of the value.
    world.run_until(20_000, |world| copied(world) > 20_000_000);
    world.run(30);
    world.close(leader, wiped);
    world.compare_states();
    assert!(world.largest_frame_bytes < 4 << 20, "a frame had {}", world.largest_frame_bytes);
}

#[test]
fn a_copy_resumes_after_its_receiver_has_failed_to_read() {
    let mut world = World::serving(1, 3, 1, 3);
    let (stored, wiped) = (write(&mut world, 30_000_000), a_follower(&mut world));
    world.kill(wiped);
    world.node(wiped).disk = MemoryDisk::new();
    world.start(wiped);
    world.run_until(20_000, |world| copied(world) > 10_000_000);
    world.node(wiped).disk.set_read_errors(1.0, 1);
    world.run(200);
    world.node(wiped).disk.set_read_errors(0.0, 1);
    world.settle();
    assert!(copied(&mut world) < stored * 12 / 10, "{} for {stored}", copied(&mut world));
}

#[test]
fn a_copy_ends_although_compaction_never_does() {
    let mut world = World::serving(1, 3, 1, 3);
    (1..=3).for_each(|id| world.node(id).disk.compact_for_ever());
    write(&mut world, 10_000_000);
    let wiped = a_follower(&mut world);
    world.kill(wiped);
    world.node(wiped).disk = MemoryDisk::new();
    world.node(wiped).disk.compact_for_ever();
    world.start(wiped);
    world.settle();
    assert!(copied(&mut world) > 5_000_000, "it caught up without a copy");
}

#[test]
fn copies_end_however_low_their_rate_is() {
    let mut world = World::new(1, 3, 8, 3);
    (world.command_bytes, world.config.tuning.copy_bytes_per_s) = (COMMAND_BYTES as usize, 30_000);
    (1..=3).for_each(|id| world.start(id));
    world.run_until(60_000, |world| (0..8).all(|shard| world.checker.length(shard) > 50));
    world.load = 0.0;
    world.run(1_500);
    let stored: u64 = (0..8).map(|shard| world.checker.length(shard) * COMMAND_BYTES).sum();
    world.kill(3);
    world.node(3).disk = MemoryDisk::new();
    world.start(3);
    // A part then takes longer than a copy's patience, so each is broken off again and again.
    world.run_until(2 * stored / 30, World::is_whole);
    assert!(copied(&mut world) < stored * 12 / 10);
}

/// Flips one bit, so many tenths into the node's largest file of history.
fn flip(root: &TempDir, id: NodeId, tenths: usize) {
    let history = files(&folder(root, id).join("state/history"));
    let path = history.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(path).unwrap();
    let at = bytes.len() * tenths / 10;
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn damage_that_only_a_backup_meets_is_repaired_for_its_next_try() {
    let root = TempDir::new().unwrap();
    let (mut world, _) = filled(&root, 3_000_000);
    flip(&root, 1, 5);
    let back_up = |world: &mut World| world.host(1).export(0).unwrap().increment(Vec::new());
    assert!(back_up(&mut world).is_err());
    assert_eq!(world.host(1).status().awaits_repair, 1);
    world.run(500);
    assert!(back_up(&mut world).is_ok());
}

#[test]
fn a_command_that_needs_damaged_history_waits_for_its_repair() {
    let root = TempDir::new().unwrap();
    let (mut world, stored) = filled(&root, 3_000_000);
    // The next commands read the second half of what there is, and nothing else does for now.
    world.config.tuning.regroup_after_bytes = u64::MAX;
    world.kill(1);
    real_disk::start(&mut world, &root, 1);
    world.run(2_000);
    (0..10).for_each(|tenths| flip(&root, 1, tenths));
    write(&mut world, stored);
    assert!(world.host(1).status().repairs > 0);
    assert_eq!(copied(&mut world), 0);
}

#[test]
fn a_wiped_node_is_rebuilt_from_two_that_are_damaged_in_different_places() {
    let root = TempDir::new().unwrap();
    let (mut world, _) = filled(&root, 3_000_000);
    flip(&root, 1, 1);
    flip(&root, 2, 8);
    wipe(&mut world, &root, 3);
    world.run_until(30_000, World::is_whole);
    world.kill(1);
    world.kill(2);
    (1..=2).for_each(|id| real_disk::start(&mut world, &root, id));
    world.run(3_000);
    world.compare_states();
}

#[test]
fn flipped_bits_in_history_are_repaired_without_a_copy() {
    let root = TempDir::new().unwrap();
    let (mut world, _) = filled(&root, 6_000_000);
    (1..=3).for_each(|id| world.kill(id));
    // Every replica is damaged, each in other places.
    let mut flips = 0;
    for path in (1..=3).flat_map(|id| files(&folder(&root, id).join("state/history"))) {
        let mut bytes = fs::read(&path).unwrap();
        let at = world.rng.random_range(0..bytes.len());
        bytes[at] ^= 1;
        fs::write(path, bytes).unwrap();
        flips += 1;
    }
    (1..=3).for_each(|id| real_disk::start(&mut world, &root, id));
    let repairs =
        |world: &mut World| (1..=3).map(|id| world.host(id).status().repairs).sum::<u64>();
    world.run_until(10_000, |world| flips == repairs(world));
    world.settle();
    assert_eq!((flips >= 3, copied(&mut world)), (true, 0));
}

#[test]
fn a_scrub_that_restarts_often_still_reaches_the_end() {
    let root = TempDir::new().unwrap();
    let mut world = World::new(1, 1, 1, 1);
    world.load = 0.0;
    real_disk::start(&mut world, &root, 1);
    world.settle();
    write(&mut world, 110_000_000);
    world.kill(1);
    // The last bytes of the largest file are of the last log, which is read last.
    let history = files(&folder(&root, 1).join("state/history"));
    let path = history.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();

    // A pass takes 11 s, and no run lasts that long.
    let mut notices = |_: &u8| {
        real_disk::start(&mut world, &root, 1);
        world.run(9_000);
        let is_waiting = world.host(1).status().awaits_repair == 1;
        world.kill(1);
        is_waiting
    };
    assert_eq!([0, 1].iter().map(&mut notices).collect::<Vec<_>>(), [false, true]);
}

#[test]
fn a_copy_ends_at_the_highest_rate_that_settings_can_hold() {
    let mut world = World::new(1, 3, 2, 3);
    world.config.tuning.copy_bytes_per_s = i64::MAX as u64;
    (1..=3).for_each(|id| world.start(id));
    world.settle();
    world.kill(3);
    world.node(3).disk = MemoryDisk::new();
    world.start(3);
    world.settle();
}

#[test]
fn a_follower_that_can_take_no_copy_does_not_hold_up_another() {
    for seed in 0..25 {
        let mut world = World::new(seed, 5, 1, 5);
        world.config.tuning.replace_after_ms = 600_000;
        (1..=5).for_each(|id| world.start(id));
        world.settle();
        world.run(1_500);
        let leader = world.host(1).leader(0).unwrap();
        let (full, away) = (leader % 5 + 1, (leader + 1) % 5 + 1);
        world.node(full).disk.set_free_bytes(Some(0));
        // Its answer to each heartbeat may be the last to arrive within a tick.
        world.node(full).drag.delay_ms = seed % 5 * 4;
        world.kill(away);
        write(&mut world, 500_000);
        world.run(seed * 2);
        world.start(away);
        let length = world.checker.length(0);
        world.run_until(2_000, |world| world.host(away).applied(0) >= Some(length));
    }
}

#[test]
fn copies_to_a_hung_disk_do_not_hold_up_those_to_a_sound_one() {
    let mut world = World::new(1, 3, 60, 3);
    world.config.tuning.replace_after_ms = 600_000;
    (1..=3).for_each(|id| world.start(id));
    world.settle();
    world.start(4);
    world.run_until(2_000, |world| {
        world.host(4).map().is_some_and(|map| map.nodes.contains_key(&4))
    });
    world.node(4).disk.set_hung(true);
    world.run(2_000);
    let placement = &world.host(1).map().unwrap().placement;
    let due = placement.iter().filter(|homes| homes.contains(&3)).count();
    world.kill(3);
    world.node(3).disk = MemoryDisk::new();
    world.start(3);
    // The copies that were begun before the disk was known to hang first have to time out.
    world.run_until(45_000, |world| shards(world, 3).len() == due);
}

#[test]
fn history_that_no_node_can_read_for_a_while_costs_no_replica() {
    let root = TempDir::new().unwrap();
    let (mut world, _) = filled(&root, 3_000_000);
    // This stands for an outage of shared storage, whose errors are treated like damaged history.
    let history = (1..=3).flat_map(|id| files(&folder(&root, id).join("state/history")));
    let history: Vec<_> = history.map(|path| (fs::read(&path).unwrap(), path)).collect();
    history.iter().for_each(|(bytes, path)| fs::write(path, vec![0; bytes.len()]).unwrap());
    for id in 1..=3 {
        world.kill(id);
        real_disk::start(&mut world, &root, id);
    }
    for _ in 0..300 {
        world.run(100);
        assert!((1..=3).all(|id| shards(&mut world, id) == [0]), "a replica was given up");
    }
    assert!((1..=3).all(|id| world.host(id).status().awaits_repair == 1));
    history.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    world.run(2_000);
    world.compare_states();
    assert_eq!(copied(&mut world), 0);
}

#[test]
fn a_disk_that_hangs_during_a_repair_costs_no_replica() {
    let root = TempDir::new().unwrap();
    let (mut world, _) = filled(&root, 3_000_000);
    let id = a_follower(&mut world);
    world.kill(id);
    for path in files(&folder(&root, id).join("state/history")) {
        fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
    }
    real_disk::start(&mut world, &root, id);
    world.run_until(30_000, |world| world.host(id).status().awaits_repair == 1);
    world.node(id).disk.set_hung(true);
    world.run(30_000);
    assert_eq!(shards(&mut world, id), [0], "the replica was given up");
    world.node(id).disk.set_hung(false);
    world.run(60_000);
    world.compare_states();
    assert_eq!(copied(&mut world), 0);
}

#[test]
fn a_replica_that_no_answer_repairs_is_rebuilt_once_every_fellow_is_in_reach() {
    let mut world = World::new(1, 3, 1, 3);
    (world.config.tuning.scrub_every_ms, world.config.tuning.replace_after_ms) = (2_000, 600_000);
    (1..=3).for_each(|id| world.start(id));
    world.settle();
    world.run(1_500);
    let id = a_follower(&mut world);
    let away = id % 3 + 1;
    world.kill(away);
    world.node(id).disk.damage_record();
    world.run_until(30_000, |world| world.host(id).status().awaits_repair == 1);
    for _ in 0..300 {
        world.run(100);
        assert_eq!(shards(&mut world, id), [0], "it was given up without the word of all");
    }
    world.start(away);
    world.run_until(15_000, |world| shards(world, id).is_empty());
    world.settle();
    world.run(10_000);
    world.settle();
    let status = world.host(id).status();
    assert_eq!((status.awaits_repair, status.repairs), (0, 0));
}

#[test]
fn a_fellow_that_is_behind_is_no_reason_to_give_up_a_replica() {
    let root = TempDir::new().unwrap();
    let mut world = World::new(1, 3, 1, 3);
    (world.load, world.config.tuning.replace_after_ms) = (0.0, 600_000);
    (1..=2).for_each(|id| real_disk::start(&mut world, &root, id));
    world.start(3);
    world.settle();
    world.node(3).disk.set_free_bytes(Some(0));
    world.kill(3);
    write(&mut world, 3_000_000);
    let history = (1..=2).flat_map(|id| files(&folder(&root, id).join("state/history")));
    let history: Vec<_> = history.map(|path| (fs::read(&path).unwrap(), path)).collect();
    history.iter().for_each(|(bytes, path)| fs::write(path, vec![0; bytes.len()]).unwrap());
    for id in 1..=2 {
        world.kill(id);
        real_disk::start(&mut world, &root, id);
    }
    world.start(3);
    for _ in 0..400 {
        world.run(100);
        assert!((1..=2).all(|id| shards(&mut world, id) == [0]), "a replica was given up");
    }
    assert!((1..=2).all(|id| world.host(id).status().awaits_repair == 1));
    history.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    world.node(3).disk.set_free_bytes(None);
    world.run(2_000);
    world.settle();
}

#[test]
fn a_disk_that_was_hung_and_is_slow_is_no_reason_to_give_up_a_replica() {
    let root = TempDir::new().unwrap();
    let mut world = World::new(1, 3, 1, 3);
    (world.load, world.config.tuning.replace_after_ms) = (0.0, 600_000);
    (1..=3).for_each(|id| real_disk::start(&mut world, &root, id));
    world.settle();
    write(&mut world, 100_000);
    world.run(5_000);
    (1..=3).for_each(|id| world.kill(id));
    for path in files(&folder(&root, 1).join("state/history")) {
        fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
    }
    real_disk::start(&mut world, &root, 1);
    world.run_until(5_000, |world| world.host(1).status().awaits_repair == 1);
    world.node(1).disk.set_hung(true);
    world.run(90_000);
    world.node(1).drag.disk_ms = 600;
    world.node(1).disk.set_hung(false);
    (2..=3).for_each(|id| real_disk::start(&mut world, &root, id));
    world.run_until(90_000, |world| {
        assert_eq!(shards(world, 1), [0], "the replica was given up");
        world.host(1).status().repairs > 0
    });
}

#[test]
fn a_copy_is_finished_by_its_sender_although_another_node_has_come_to_lead() {
    let mut world = World::new(1, 3, 1, 3);
    world.config.tuning.copy_bytes_per_s = 1 << 20;
    (1..=3).for_each(|id| world.start(id));
    world.settle();
    let (sender, away) = (world.host(1).leader(0).unwrap(), a_follower(&mut world));
    let heir = 6 - sender - away;
    world.config.tuning.replace_after_ms = 600_000;
    world.kill(away);
    write(&mut world, 15_000_000);
    world.start(away);
    world.run_until(10_000, |world| copied(world) > 3_000_000);
    (world.command_bytes, world.load, world.node(sender).drag.disk_ms) = (8, 0.01, 100);
    world.run_until(5_000, |world| world.host(heir).leader(0) == Some(heir));
    assert!(copied(&mut world) < 10_000_000, "the copy ended too soon to show anything");
    world.node(sender).drag.disk_ms = 0;
    let length = world.checker.length(0);
    world.run_until(30_000, |world| world.host(away).applied(0) >= Some(length));
    assert_eq!(world.host(heir).status().copied_bytes, 0);
    world.compare_states();
}

#[test]
fn one_shards_old_entries_keep_none_of_the_others_on_the_disk() {
    let root = TempDir::new().unwrap();
    let mut world = World::new(1, 1, 16, 1);
    (world.config.tuning.retain_log_bytes, world.config.tuning.flush_every_ms) = (1 << 30, 100);
    world.config.tuning.write_gap_ms = 20;
    real_disk::start(&mut world, &root, 1);
    world.settle();
    world.host(1).keep_logs(|shard| (shard == 0).then_some(0));
    (world.command_bytes, world.load) = (8_000, 0.9);
    world.run_until(60_000, |world| world.checker.length(0) > 1_000);
    let log_bytes = world.host(1).status().log_bytes;
    assert!((8_000_000..60_000_000).contains(&log_bytes), "{log_bytes} of 128 MB are kept");
    world.kill(1);
    real_disk::start(&mut world, &root, 1);
    world.settle();
}
