//! A node that has lost history does not pass for whole until it has all of it again.

use std::fs;

use lanternpost_replica::NodeId;
use tempfile::TempDir;

use crate::real_disk::{self, files, folder};
use crate::world::World;

const SHARDS: u16 = 3;

/// An idle cluster on real disks, whose shards each have more history than the scrub reads at once.
fn filled(root: &TempDir) -> World {
    let mut world = World::new(1, 3, SHARDS, 3);
    (world.command_bytes, world.load) = (50_000, 0.1);
    (1..=3).for_each(|id| real_disk::start(&mut world, root, id));
    world.run_until(60_000, |world| (0..SHARDS).all(|shard| world.checker.length(shard) > 50));
    world.load = 0.0;
    world.run(1_500);
    world.settle();
    world
}

fn restart_without_history(world: &mut World, root: &TempDir, id: NodeId) {
    world.kill(id);
    fs::remove_dir_all(folder(root, id).join("state/history")).unwrap();
    real_disk::start(world, root, id);
}

/// Runs until the node has nothing to report, by when it must be able to read all that it holds.
fn await_whole(world: &mut World, id: NodeId) {
    world.run_until(120_000, |world| world.host(id).status().waiting.is_empty());
    for shard in 0..SHARDS {
        let export = world.host(id).export(shard).unwrap();
        assert!(export.increment(Vec::new()).is_ok(), "it passed for whole without its history");
    }
}

#[test]
fn a_rolling_restart_that_drops_each_nodes_history_loses_nothing() {
    let root = TempDir::new().unwrap();
    let mut world = filled(&root);
    for id in 1..=3 {
        restart_without_history(&mut world, &root, id);
        await_whole(&mut world, id);
    }
    world.settle();
}

#[test]
fn a_file_that_is_cut_short_is_reported_before_any_read_meets_it() {
    let root = TempDir::new().unwrap();
    let mut world = filled(&root);
    world.kill(1);
    let path = files(&folder(&root, 1).join("state/history")).pop().unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    file.set_len(file.metadata().unwrap().len() - 1).unwrap();
    real_disk::start(&mut world, &root, 1);
    world.run(100);
    assert!(world.host(1).status().catching_up, "it would be called ready");
    assert!((1..=3).all(|id| world.host(id).status().any_degraded), "it would be safe to stop");
    await_whole(&mut world, 1);
    world.run_until(1_000, |world| (1..=3).all(|id| !world.host(id).status().any_degraded));
    assert!(!world.host(1).status().catching_up);
}

#[test]
fn files_of_zeros_are_reported_until_the_last_run_is_back() {
    let root = TempDir::new().unwrap();
    let mut world = filled(&root);
    world.kill(1);
    for path in files(&folder(&root, 1).join("state/history")) {
        fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
    }
    real_disk::start(&mut world, &root, 1);
    world.run_until(1_000, |world| world.host(1).status().awaits_repair > 0);
    await_whole(&mut world, 1);
}

#[test]
fn history_that_no_node_has_is_reported_and_stops_nothing_else() {
    let root = TempDir::new().unwrap();
    let mut world = filled(&root);
    (1..=3).for_each(|id| restart_without_history(&mut world, &root, id));
    world.run(15_000);
    for id in 1..=3 {
        let status = world.host(id).status();
        assert!(status.waiting.concat().contains("no other replica"), "{:?}", status.waiting);
        assert!(!status.catching_up && status.leaderless == 0, "it would never be ready");
    }
}

#[test]
fn a_sound_node_has_nothing_to_read_again_after_a_restart() {
    let root = TempDir::new().unwrap();
    let mut world = real_disk::serving(1, &root);
    for _ in 0..10 {
        world.run(730);
        world.kill(1);
        real_disk::start(&mut world, &root, 1);
        assert!(!world.host(1).status().waiting.concat().contains("history"));
    }
}
