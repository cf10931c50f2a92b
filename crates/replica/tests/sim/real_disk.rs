//! The same hosts on real data folders.

use std::fs;
use std::path::{Path, PathBuf};

use crate::toy::Toy;
use lanternpost_replica::{Admin, Config, Disk, DiskError, NodeId, Restore};
use rand::RngExt;
use tempfile::TempDir;

use crate::world::{World, info};

pub fn folder(root: &TempDir, id: NodeId) -> PathBuf {
    root.path().join(id.to_string())
}

pub fn start(world: &mut World, root: &TempDir, id: NodeId) {
    world.start_on(id, Disk::open(&folder(root, id)).unwrap());
}

pub fn serving(seed: u64, root: &TempDir) -> World {
    let mut world = World::new(seed, 3, 3, 3);
    (world.command_bytes, world.load) = (300, 0.05);
    // History is being regrouped at every tier, whatever else happens.
    (world.config.tuning.regroup_after_bytes, world.config.tuning.regroup_growth) = (1_000, 3);
    (1..=3).for_each(|id| start(&mut world, root, id));
    world.run(2_500);
    world.settle();
    world
}

pub fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .filter(|path| !path.ends_with("damaged"));
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

#[test]
fn restarts_and_a_wipe_lose_nothing() {
    let root = TempDir::new().unwrap();
    let mut world = serving(1, &root);
    world.run(300);
    (1..=3).for_each(|id| world.kill(id));
    (1..=3).for_each(|id| start(&mut world, &root, id));
    world.settle();
    world.kill(2);
    fs::remove_dir_all(folder(&root, 2)).unwrap();
    start(&mut world, &root, 2);
    world.settle();
    world.kill(3);
    world.run(3_000);
    start(&mut world, &root, 3);
    world.settle();
    assert!(world.checker.saved > 150);
}

#[test]
fn old_entries_in_reused_log_files_stay_dead() {
    let root = TempDir::new().unwrap();
    let mut world = serving(7, &root);
    (world.command_bytes, world.load) = (100_000, 0.1);
    for _ in 0..3 {
        world.run(2_000);
        (1..=3).for_each(|id| world.kill(id));
        (1..=3).for_each(|id| start(&mut world, &root, id));
    }
    world.settle();
    assert!(world.checker.saved > 400);
    assert!((1..=3).all(|id| !folder(&root, id).join("damaged").exists()));
}

#[test]
fn flipped_bits_in_any_file_give_no_wrong_answer() {
    let root = TempDir::new().unwrap();
    let mut world = serving(2, &root);
    for _ in 0..std::env::var("FLIPS").map_or(12, |rounds| rounds.parse().unwrap()) {
        world.kill(1);
        let mut files = files(&folder(&root, 1));
        files.retain(|path| {
            path.metadata().unwrap().len() > 0 && !path.to_string_lossy().contains("spare")
        });
        let path = &files[world.rng.random_range(0..files.len())];
        let mut bytes = fs::read(path).unwrap();
        let at = world.rng.random_range(0..bytes.len());
        bytes[at] ^= 1 << world.rng.random_range(0..8);
        println!("flipping a bit at {at} of {} in {}", bytes.len(), path.display());
        fs::write(path, bytes).unwrap();
        start(&mut world, &root, 1);
        world.run(1_000);
        world.settle();
    }
}

#[test]
fn two_damaged_histories_are_rebuilt_from_the_third() {
    let root = TempDir::new().unwrap();
    let mut world = serving(5, &root);
    world.load = 0.0;
    world.run(1_500);
    (1..=3).for_each(|id| world.kill(id));
    for path in [1, 2].into_iter().flat_map(|id| files(&folder(&root, id).join("state/history"))) {
        let mut bytes = fs::read(&path).unwrap();
        bytes[100] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    (1..=3).for_each(|id| start(&mut world, &root, id));
    world.run(3_000);
    world.settle();
    assert!((1..=3).all(|id| {
        (0..3).all(|shard| world.host(id).export(shard).unwrap().increment(Vec::new()).is_ok())
    }));
}

#[test]
fn a_folder_in_use_is_refused_and_left_alone() {
    let root = TempDir::new().unwrap();
    let _first = Disk::open(root.path()).unwrap();
    assert!(matches!(Disk::open(root.path()), Err(DiskError::Failed(_))));
    assert!(!root.path().join("damaged").exists());
}

#[test]
fn a_damaged_founder_does_not_found_a_new_cluster() {
    let root = TempDir::new().unwrap();
    let mut world = World::new(6, 1, 1, 3);
    start(&mut world, &root, 1);
    world.settle();
    world.kill(1);
    fs::write(folder(&root, 1).join("state/tree/current"), "junk").unwrap();
    start(&mut world, &root, 1);
    world.run(2_000);
    assert!(world.host(1).map().is_none());
    assert!(folder(&root, 1).join("damaged/0/log").exists());
}

#[test]
fn a_backup_founds_a_cluster_of_another_size() {
    let (root, new_root) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let mut old = serving(3, &root);
    let exports: Vec<_> = (0..3).map(|shard| old.host(1).export(shard).unwrap()).collect();
    let mut world = World::new(4, 4, 3, 3);
    world.checker.outputs = old.checker.outputs.clone();
    old.run(1_500);
    let chunks = |export: &lanternpost_replica::Export| {
        let [pieces, _] = export.increment(Vec::new()).unwrap().unwrap();
        [export.header()].into_iter().chain(pieces).map(Ok).collect()
    };
    let backup: Vec<Vec<_>> = exports.iter().map(chunks).collect();
    for id in 1..=4 {
        let config = Config { me: info(id), ..world.config.clone() };
        let disk = Disk::open(&folder(&new_root, id)).unwrap();
        Restore::<Toy>::begin(disk.clone(), &config, &(), 1, None, &mut |shard| {
            Box::new(backup[usize::from(shard)].clone().into_iter())
        })
        .and_then(Restore::finish)
        .unwrap();
        world.start_on(id, disk);
    }
    world.run(500);
    world.settle();
    assert_eq!(world.host(4).map().unwrap().era, 1);
    assert!(world.checker.saved > 0);
}

#[test]
fn state_without_its_own_log_stops_the_start_and_is_left_alone() {
    let root = TempDir::new().unwrap();
    let mut world = serving(8, &root);
    (1..=3).for_each(|id| world.kill(id));
    let (data, away) = (folder(&root, 1), root.path().join("away"));
    let (log, before) = (data.join("log"), files(&data));
    let refusal = || match Disk::open(&data) {
        Err(DiskError::Failed(cause)) => assert!(cause.contains(log.to_str().unwrap()), "{cause}"),
        _ => panic!("it was not refused"),
    };
    fs::rename(&log, &away).unwrap();
    refusal();
    fs::create_dir(&log).unwrap();
    refusal();
    fs::remove_dir(&log).expect("nothing was written under the mount point");
    // The log of a time when the node ran on other folders.
    drop(Disk::open(&folder(&root, 9)).unwrap());
    fs::rename(folder(&root, 9).join("log"), &log).unwrap();
    refusal();
    fs::remove_dir_all(&log).unwrap();
    fs::rename(&away, &log).unwrap();
    assert_eq!(files(&data), before);
    (1..=3).for_each(|id| start(&mut world, &root, id));
    world.settle();
    assert_eq!((1..=3).map(|id| world.host(id).status().copied_bytes).sum::<u64>(), 0);
}

#[test]
fn a_tree_without_its_manifest_keeps_its_tables() {
    let root = TempDir::new().unwrap();
    let mut world = serving(9, &root);
    world.kill(1);
    let data = folder(&root, 1);
    let tables = files(&data.join("state/tree/tables")).len();
    fs::remove_file(data.join("state/tree/current")).unwrap();
    (0..2).for_each(|_| drop(Disk::open(&data).unwrap()));
    assert_eq!(files(&data.join("damaged/0/state/tree/tables")).len(), tables);
}

/// Four nodes, of which the last has been away for so long that its replicas were replaced.
fn with_a_replaced_node(root: &TempDir) -> World {
    let mut world = World::new(11, 4, 4, 3);
    (world.command_bytes, world.load) = (300, 0.05);
    (1..=4).for_each(|id| start(&mut world, root, id));
    world.run(2_500);
    world.settle();
    world.kill(4);
    world.run(8_000);
    world.load = 0.0;
    world.settle();
    world
}

#[test]
fn state_from_before_a_rebuild_is_not_taken_for_the_rebuilt_one() {
    let root = TempDir::new().unwrap();
    let mut world = with_a_replaced_node(&root);
    let (state, away) = (folder(&root, 4).join("state"), root.path().join("away"));
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-r").args([&state, &away]).status().unwrap().success());
    // A flush would trim the log, which gives the old state away.
    world.config.tuning.flush_every_ms = 600_000;
    start(&mut world, &root, 4);
    world.run(8_000);
    world.settle();
    assert_eq!(world.host(4).status().shards.len(), 3);
    world.kill(4);
    fs::remove_dir_all(&state).unwrap();
    fs::rename(&away, &state).unwrap();
    start(&mut world, &root, 4);
    world.compare_states();
}

#[test]
fn no_slot_is_used_twice_so_that_old_state_cannot_pass_for_another_shards() {
    let root = TempDir::new().unwrap();
    let mut world = with_a_replaced_node(&root);
    let slots = || -> Vec<_> {
        let history = files(&folder(&root, 4).join("state/history"));
        history.iter().filter_map(|file| Some(file.parent()?.to_owned())).collect()
    };
    let old = slots();
    world.host(1).admin(Admin::Drain(4));
    start(&mut world, &root, 4);
    world.run_until(60_000, |_| slots().is_empty());
    world.run(2_000);
    world.kill(4);
    start(&mut world, &root, 4);
    world.host(1).admin(Admin::Resume(4));
    world.run_until(60_000, |_| !slots().is_empty());
    assert!(!old.is_empty() && slots().iter().all(|slot| !old.contains(slot)));
}

#[test]
fn state_that_an_older_log_does_not_name_stays_until_every_shard_serves() {
    let root = TempDir::new().unwrap();
    let mut world = World::new(10, 3, 3, 3);
    let (data, away) = (folder(&root, 1), root.path().join("away"));
    // The log as it was before its first write, and then before the cluster was founded.
    let keep_log = |name: &str| {
        fs::create_dir_all(away.join(name)).unwrap();
        for file in files(&data.join("log")) {
            fs::copy(&file, away.join(name).join(file.file_name().unwrap())).unwrap();
        }
    };
    start(&mut world, &root, 1);
    keep_log("unwritten");
    world.run(100);
    keep_log("unfounded");
    (2..=3).for_each(|id| start(&mut world, &root, id));
    world.run(2_500);
    (1..=3).for_each(|id| world.kill(id));
    let history = files(&data.join("state/history"));
    assert!(!history.is_empty());
    let put_back = |name: &str| {
        fs::remove_dir_all(data.join("log")).unwrap();
        fs::rename(away.join(name), data.join("log")).unwrap();
        Disk::open(&data).unwrap()
    };
    assert!(world.try_start_on(1, put_back("unwritten")).is_err());
    world.start_on(1, put_back("unfounded"));
    world.run(3_000);
    assert_eq!(files(&data.join("state/history")), history);
    (2..=3).for_each(|id| start(&mut world, &root, id));
    world.settle();
    assert!(history.iter().all(|file| !file.exists()));
}
