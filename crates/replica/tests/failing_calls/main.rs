//! A node on a real folder, on which each system call fails in its turn.
//!
//! The node is alone, so whatever it gives up is lost. `EVERY=1` leaves no call out.
#![cfg(all(target_os = "linux", target_env = "gnu"))]
#![allow(clippy::unwrap_used)]

mod calls;
#[allow(dead_code)]
#[path = "../sim/checker.rs"]
mod checker;
#[path = "../sim/toy.rs"]
mod toy;
#[allow(dead_code)]
#[path = "../sim/world.rs"]
mod world;

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use lanternpost_replica::{Disk, JobQueue};
use tempfile::TempDir;

use crate::calls::Kind;
use crate::world::World;

/// A test would see the calls of another beside it.
static TURN: Mutex<()> = Mutex::new(());

fn new_world(seed: u64) -> World {
    let mut world = World::new(seed, 1, 2, 1);
    (world.command_bytes, world.load) = (300, 0.05);
    let tuning = &mut world.config.tuning;
    (tuning.flush_every_ms, tuning.regroup_after_bytes, tuning.regroup_growth) = (200, 1_000, 3);
    world
}

fn every() -> u64 {
    std::env::var("EVERY").map_or(17, |every| every.parse().unwrap())
}

/// The folder of a node that has run and been killed.
fn lived_in() -> (TempDir, World) {
    let (dir, mut world) = (TempDir::new().unwrap(), new_world(1));
    world.start_on(1, Disk::open(dir.path()).unwrap());
    world.run(1_100);
    world.settle();
    world.kill(1);
    (dir, world)
}

/// A copy of such a folder, and a world that knows what it must hold.
fn clone_of(base: &TempDir, first: &World) -> (TempDir, World) {
    let (dir, mut world) = (TempDir::new().unwrap(), new_world(2));
    copy(base.path(), dir.path());
    world.checker.outputs = first.checker.outputs.clone();
    (dir, world)
}

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let to = to.join(entry.file_name());
        if entry.path().is_dir() {
            copy(&entry.path(), &to);
        } else if entry.file_name() == "spare-0" {
            fs::write(to, []).unwrap();
        } else {
            fs::copy(entry.path(), to).unwrap();
        }
    }
}

/// A start, and then enough work for flushes, a compaction, a purge and some regrouping. Says
/// whether the node was still running at the end.
fn live(world: &mut World, dir: &Path) -> bool {
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        if Disk::open_with_cache(dir, 0).is_ok_and(|disk| world.try_start_on(1, disk).is_ok()) {
            world.run(900);
        }
        let is_running = !world.running().is_empty();
        world.kill(1);
        is_running
    }));
    outcome.unwrap_or(false)
}

#[test]
fn a_new_data_folder_is_durable_with_all_that_leads_to_it() {
    let (_turn, root) = (TURN.lock(), TempDir::new().unwrap());
    let root = root.path().canonicalize().unwrap();
    let synced = calls::synced(|| drop(Disk::open(&root.join("a/b/data")).unwrap()));
    for folder in ["", "a", "a/b", "a/b/data", "a/b/data/log", "a/b/data/state"] {
        assert!(synced.contains(&root.join(folder)), "{folder:?} is not among {synced:?}");
    }
}

#[test]
fn no_failing_call_costs_any_data() {
    let _turn = TURN.lock();
    let (base, first) = lived_in();
    let mut losses = Vec::new();
    // One call fails, or a few in a row, or all from there on.
    for (errno, lasts, kind) in [
        (libc::EIO, 1, Kind::Any),
        (libc::EIO, 1 << 30, Kind::Read),
        (libc::EIO, 3, Kind::Look),
        (libc::EMFILE, 3, Kind::Open),
        (libc::ENOSPC, 1, Kind::Any),
        (libc::ENOSPC, 1 << 30, Kind::TableWrite),
        (libc::ENOSPC, 1 << 30, Kind::ManifestWrite),
    ] {
        for nth in (0..).filter(|nth| *nth < 30 || nth % every() == 0) {
            let (dir, mut world) = clone_of(&base, &first);
            let mut ran_on = false;
            let work = || ran_on = live(&mut world, dir.path());
            if calls::failing(nth..nth + lasts, errno, kind, work) <= nth {
                assert!(nth > 30 && world.checker.saved > 20, "only {nth} calls were seen");
                println!("{nth} calls of the kind {kind:?}");
                break;
            }
            let restart = catch_unwind(AssertUnwindSafe(|| {
                world.kill(1);
                let tables = || dir.path().join("state/tree/tables").read_dir().unwrap().count();
                let before = tables();
                world.start_on(1, Disk::open(dir.path()).unwrap());
                assert!(!dir.path().join("damaged").exists(), "data was set aside");
                let must_tidy = ran_on && matches!(kind, Kind::TableWrite | Kind::ManifestWrite);
                assert!(!must_tidy || tables() == before, "half-written tables waited for a start");
                world.settle();
            }));
            losses.extend(restart.is_err().then_some((errno, kind, nth)));
        }
    }
    assert!(losses.is_empty(), "{} of these errors and calls cost data: {losses:?}", losses.len());
}

#[test]
fn a_disk_that_fills_during_a_flush_and_a_compaction_costs_no_data() {
    let _turn = TURN.lock();
    let (dir, mut world) = lived_in();
    // Regrouping would wait for the compaction.
    world.config.tuning.regroup_after_bytes = 1 << 30;
    world.start_on(1, Disk::open(dir.path()).unwrap());
    world.node(1).holds_compaction = true;
    // So much that the compaction writes while it merges. Its last write is under a lock that flushes need.
    (world.command_bytes, world.load) = (toy::COLD_COMMAND_BYTES, 0.5);
    world.run(2_000);
    let (_, compaction) = world.node(1).jobs.remove(&JobQueue::Bulk).unwrap();
    let ((has_begun, begun), (go_on, told)) = (mpsc::channel(), mpsc::channel::<()>());
    // The compaction stops at its first write, until `go_on` is dropped.
    let pause = move |_: &Path| {
        has_begun.send(()).ok();
        told.recv_timeout(Duration::from_secs(60)).ok();
    };
    // The disk is full once a flush has switched to its new manifest, and syncs that.
    let mut go_on = Some(go_on);
    let fill = move |file: &Path| {
        if file.ends_with("tree/current") {
            calls::fail_from_now();
            go_on.take();
        }
    };
    calls::failing(0..0, libc::ENOSPC, Kind::ManifestWrite, || {
        let compacting = std::thread::spawn(|| calls::watched(pause, || drop(compaction.run())));
        begun.recv().expect("there is something to compact");
        calls::watched(fill, || _ = world.run_until(1_000, |world| world.running().is_empty()));
        compacting.join().unwrap();
    });
    Disk::open(dir.path()).unwrap();
    assert!(!dir.path().join("damaged").exists(), "data was set aside");
}

#[test]
fn a_flush_that_is_tried_again_and_again_takes_no_more_space() {
    let _turn = TURN.lock();
    let (dir, mut world) = lived_in();
    world.start_on(1, Disk::open(dir.path()).unwrap());
    world.run(500);
    let history_bytes = || -> u64 {
        let slots = dir.path().join("state/history").read_dir().unwrap();
        let files = slots.flat_map(|slot| slot.unwrap().path().read_dir().unwrap());
        files.map(|file| file.unwrap().metadata().unwrap().len()).sum()
    };
    let (before, saved) = (history_bytes(), world.checker.saved);
    world.load = 0.5;
    // As under a quota, the disk goes on showing free space.
    let tries = calls::failing(0..u64::MAX, libc::EDQUOT, Kind::TableWrite, || world.run(3_000));
    assert!(tries > 5 && world.checker.saved > saved);
    assert!(history_bytes() <= before, "{before} bytes have become {}", history_bytes());
    world.run(1_000);
    world.kill(1);
    world.start_on(1, Disk::open(dir.path()).unwrap());
    world.settle();
}

#[test]
fn no_failing_call_makes_a_salvage_give_up_what_is_sound() {
    let _turn = TURN.lock();
    let (base, first) = lived_in();
    fs::write(base.path().join("state/condemned"), "").unwrap();
    for (errno, lasts, kind) in [(libc::EIO, 3, Kind::Read), (libc::ENOSPC, 1, Kind::Any)] {
        for nth in (0..).step_by(every() as usize) {
            let (dir, mut world) = clone_of(&base, &first);
            let work = || drop(catch_unwind(|| Disk::open(dir.path()).is_ok()));
            if calls::failing(nth..nth + lasts, errno, kind, work) <= nth {
                assert!(nth > 100, "only {nth} calls were seen");
                break;
            }
            println!("call {nth} of the kind {kind:?} has failed");
            world.start_on(1, Disk::open(dir.path()).unwrap());
            world.settle();
        }
    }
}
