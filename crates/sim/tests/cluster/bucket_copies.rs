//! A copy never spoils the backup that its target has, and one backup can take the place of another.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, ready};
use lanternpost_backup::{MemoryStore, Op, Reply};
use lanternpost_bucket::{Cut, Objects, Pace};
use lanternpost_sim::{BucketCopy, Setup};

use crate::bucket_backups::caught_up;
use crate::files::{save, scene};

type Store = Mutex<MemoryStore>;

/// Copies of two states of a bucket. The later has further messages, and a file.
fn early_and_late() -> [BucketCopy; 2] {
    let (mut world, upload, bob) = scene(Setup { shards: 2, ..Setup::default() });
    world.back_up_to_bucket(Pace { fold_ms: 3_000, ..Pace::default() });
    let early = caught_up(&mut world);
    save(&mut world, &upload);
    for _ in 0..5 {
        world.say(bob, "@ada", "more");
        world.run_for(1_000);
    }
    [early, caught_up(&mut world)].map(|it| it.copied().expect("it is whole"))
}

fn contents(copy: &BucketCopy) -> MemoryStore {
    copy.objects.lock().expect("nothing has panicked").clone()
}

/// The commands of the whole backup in `store`.
#[track_caller]
fn restorable(store: &Store) -> u64 {
    let cut = Cut::latest(store).expect("it has a cut");
    cut.verify(store).map(|_| cut.commands()).expect("its latest cut is whole")
}

fn flipped(mut store: MemoryStore, name: &str) -> Store {
    store.0.entry(name.into()).and_modify(|it| *it = it.iter().map(|byte| byte ^ 1).collect());
    store.into()
}

/// The objects that only the later state needs.
fn further([early, late]: &[BucketCopy; 2]) -> Vec<String> {
    let is_part = |name: &String| !name.contains("backup/cuts/");
    let names = contents(late).0.into_keys().filter(is_part);
    let names = Vec::from_iter(names.filter(|it| !contents(early).0.contains_key(it)));
    assert!(names.iter().any(|it| it.contains("/files/")) && names.len() > 3, "{names:?}");
    names
}

#[test]
fn a_copy_of_a_damaged_backup_leaves_the_earlier_one_and_can_be_repeated() {
    let states @ [early, late] = &early_and_late();
    for name in further(states) {
        let target = Store::new(contents(early));
        assert!(late.cut.copy(&flipped(contents(late), &name), &target).is_err(), "{name}");
        assert_eq!(restorable(&target), early.cut.commands(), "{name}");
        late.cut.copy(&*late.objects, &target).unwrap();
        assert_eq!(restorable(&target), late.cut.commands(), "{name}");
    }
}

#[test]
fn a_copy_replaces_what_its_target_has_damaged() {
    let states @ [early, late] = &early_and_late();
    for name in further(states) {
        let mut target = contents(early);
        target.0.insert(name.clone(), contents(late).0[&name].clone());
        let target = flipped(target, &name);
        late.cut.copy(&*late.objects, &target).unwrap();
        assert_eq!(restorable(&target), late.cut.commands(), "{name}");
    }
}

/// Says that it has stored the object with this number, and has not.
struct Forgetful(Store, AtomicUsize);

impl Objects for Forgetful {
    fn run(&self, op: Op) -> BoxFuture<'_, Result<Reply, String>> {
        let is_part = matches!(&op, Op::Put { name, .. } if !name.contains("backup/cuts/"));
        match is_part && self.1.fetch_sub(1, Ordering::Relaxed) == 0 {
            true => ready(Ok(Reply::Stored)).boxed(),
            false => self.0.run(op),
        }
    }
}

#[test]
fn a_cut_is_added_only_once_its_target_gives_back_all_that_it_needs() {
    let states @ [early, late] = &early_and_late();
    for number in 0..further(states).len() {
        let target = Forgetful(contents(early).into(), number.into());
        late.cut.copy(&*late.objects, &target).unwrap();
        assert_eq!(restorable(&target.0), late.cut.commands(), "{number}");
    }
}

#[test]
fn a_follower_that_a_bucket_has_replaced_is_not_reported_once_it_is_retired() {
    let (mut world, ..) = scene(Setup { shards: 2, ..Setup::default() });
    world.follow();
    world.back_up_to_bucket(Pace::default());
    world.stop_following();
    world.run_for(10_000);
    assert!(world.node(1).unwrap().backup_lag().is_some_and(|it| it.stopped_shards == 2));
    world.retire_followers(1);
    world.run_for(1_000);
    for id in world.node_ids() {
        assert_eq!(world.node(id).unwrap().backup_lag(), None);
    }
}
