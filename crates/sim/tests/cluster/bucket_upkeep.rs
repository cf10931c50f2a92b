//! Trimming a bucket, and mending what it loses.

use std::collections::BTreeSet;
use std::sync::Mutex;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use lanternpost_backup::{Op, Reply};
use lanternpost_bucket::{Cut, Hold, Objects, Pace, old};
use lanternpost_sim::{BUCKET, BucketCopy, Setup, Who, World};

use crate::bucket_backups::{caught_up, chatting, objects, restored_texts};
use crate::files::{save, scene};

fn trimming() -> Pace {
    Pace { fold_ms: 2_000, folds_per_copy: 3, trim_ms: 3_000, ..Pace::default() }
}

fn scrubbing() -> Pace {
    Pace { fold_ms: 3_000, settle_ms: 4_000, scrub_ms: 20_000, scrub_gap_ms: 10, ..Pace::default() }
}

/// Five messages a second.
fn talk(world: &mut World, ada: Who, texts: &mut Vec<String>, seconds: usize) {
    for _ in 0..5 * seconds {
        texts.push(format!("number {}", texts.len()));
        world.say(ada, "@bob", &texts[texts.len() - 1]);
        world.run_for(200);
    }
}

fn names(world: &mut World, folder: &str) -> BTreeSet<String> {
    world.ledger_store(BUCKET).0.keys().filter(|it| it.starts_with(folder)).cloned().collect()
}

fn is_whole(world: &mut World) -> bool {
    world.bucket_now().is_ok_and(|it| it.cut.verify(&*it.objects).is_ok())
}

fn still_verifies(world: &mut World, cut: &Cut) -> bool {
    world.bucket_now().is_ok_and(|it| cut.verify(&*it.objects).is_ok())
}

#[test]
fn a_steady_clusters_bucket_grows_only_by_its_history() {
    let (mut world, people @ [ada, _]) = chatting(1, 2, trimming());
    let mut texts = vec!["first".to_owned()];
    let mut most_after = |world: &mut World, seconds: usize| {
        let counts = (0..seconds).map(|_| {
            talk(world, ada, &mut texts, 1);
            assert!(is_whole(world));
            names(world, "backup/").len() + names(world, "receipts/").len()
                - names(world, "backup/history/").len()
        });
        counts.max().unwrap()
    };
    let (early, late) = (most_after(&mut world, 40), most_after(&mut world, 120));
    assert!(late <= early * 5 / 4, "{early} objects became {late}");
    assert_eq!(world.bucket_upkeep().iter().map(|it| it.damaged).sum::<u64>(), 0);
    let copy = caught_up(&mut world);
    assert_eq!(restored_texts(&mut world, &copy, people), texts);
}

#[test]
fn a_hold_keeps_a_cut_until_it_is_ended_or_a_week_old() {
    for is_ended in [true, false] {
        let (mut world, [ada, _]) = chatting(2, 1, trimming());
        let now_ms = world.node(1).unwrap().time().unix_ms;
        let hold = Hold::new(now_ms - 7 * 24 * 3_600_000 + 45_000, 1);
        world.ledger_store(BUCKET).run(&hold.begin());
        let BucketCopy { cut, .. } = caught_up(&mut world);
        talk(&mut world, ada, &mut Vec::new(), 25);
        assert!(still_verifies(&mut world, &cut));
        if is_ended {
            world.ledger_store(BUCKET).run(&hold.end());
        }
        talk(&mut world, ada, &mut Vec::new(), if is_ended { 8 } else { 28 });
        assert!(!still_verifies(&mut world, &cut) && is_whole(&mut world));
        assert_eq!(names(&mut world, "backup/holds/"), BTreeSet::new());
    }
}

#[test]
fn a_cut_that_was_copied_to_the_bucket_stays_whole() {
    let (mut world, [ada, _]) = chatting(3, 1, trimming());
    talk(&mut world, ada, &mut Vec::new(), 3);
    let copy = caught_up(&mut world).copied().unwrap();
    world.ledger_store(BUCKET).0.extend(copy.objects.lock().unwrap().0.clone());
    talk(&mut world, ada, &mut Vec::new(), 25);
    assert!(world.bucket_requests("DELETE") > 0 && still_verifies(&mut world, &copy.cut));
}

#[test]
fn nothing_is_trimmed_from_under_a_later_leader_that_has_yet_to_write() {
    let (mut world, [ada, _]) = chatting(4, 1, trimming());
    let announcement = Op::Put { name: "backup/leads/00000/0".into(), bytes: Bytes::new() };
    world.ledger_store(BUCKET).run(&announcement);
    let BucketCopy { cut, .. } = caught_up(&mut world);
    talk(&mut world, ada, &mut Vec::new(), 25);
    assert!(still_verifies(&mut world, &cut));
}

#[test]
fn every_delete_may_land_again_at_any_later_time() {
    let (mut world, people @ [ada, _]) = chatting(5, 2, trimming());
    let (mut texts, mut seen, mut deleted) =
        (vec!["first".to_owned()], BTreeSet::new(), BTreeSet::new());
    for second in 0..60 {
        talk(&mut world, ada, &mut texts, 1);
        if second % 10 == 9 {
            let leader = world.leader(second / 10 % 2).unwrap();
            world.kill_node(leader);
            world.run_for(2_000);
            world.start_node(leader);
        }
        let now = names(&mut world, "");
        deleted.extend(std::mem::replace(&mut seen, now.clone()).difference(&now).cloned());
        world.ledger_store(BUCKET).0.retain(|name, _| !deleted.contains(name));
        assert!(is_whole(&mut world));
    }
    assert!(
        ["rows", "bases", "packs", "heads"]
            .iter()
            .all(|kind| { deleted.iter().any(|it| it.starts_with(&format!("backup/{kind}/"))) })
    );
    let copy = caught_up(&mut world);
    assert_eq!(restored_texts(&mut world, &copy, people), texts);
}

#[test]
fn the_scrub_finds_and_mends_any_object_that_the_backup_needs() {
    let (mut world, upload, bob) = scene(Setup { shards: 1, ..Setup::default() });
    world.back_up_to_bucket(scrubbing());
    save(&mut world, &upload);
    let mut found = 0;
    for kind in ["history", "rows", "bases", "heads", "packs", "files"] {
        for spoil in [None, Some(0), Some(1)] {
            world.say(bob, "@ada", "more");
            world.run_for(10_000);
            let needed = caught_up(&mut world).copied().unwrap().objects.lock().unwrap().0.clone();
            let all = names(&mut world, &format!("backup/{kind}/"));
            let name = all.iter().find(|it| needed.contains_key(*it)).or(all.first()).unwrap();
            let store = &mut world.ledger_store(BUCKET).0;
            let object = store.remove(name).unwrap();
            let flipped = |share| object.iter().map(|it| it ^ 1).take(share * object.len());
            store.extend(spoil.map(|share| (name.clone(), flipped(share).collect())));
            assert!(!is_whole(&mut world), "{name}");
            world.run_for(25_000);
            assert!(is_whole(&mut world), "{name} is {spoil:?}");
            let counted = world.bucket_upkeep().iter().map(|it| it.damaged).sum();
            assert_eq!(std::mem::replace(&mut found, counted) + 1, counted, "{name}");
        }
    }
}

#[test]
fn a_power_cut_of_the_bucket_is_mended_long_before_the_next_scrub() {
    for seed in 0..12 {
        let cache_bytes = [0, 64 << 20][seed as usize % 2];
        let pace = Pace { scrub_ms: 3_600_000, cache_bytes, ..scrubbing() };
        let (mut world, people @ [ada, _]) = chatting(seed, 2, pace);
        let mut texts = vec!["first".to_owned()];
        talk(&mut world, ada, &mut texts, 8);
        world.cut_bucket_power_after(3_500);
        talk(&mut world, ada, &mut texts, 3);
        world.run_for(600);
        if seed % 3 == 2 {
            world.node_ids().into_iter().for_each(|id| world.cut_power(id));
            world.node_ids().into_iter().for_each(|id| world.start_node(id));
        }
        world.run_for(15_000);
        assert!(is_whole(&mut world), "seed {seed}");
        let copy = caught_up(&mut world);
        assert_eq!(restored_texts(&mut world, &copy, people), texts, "seed {seed}");
    }
}

#[test]
fn a_new_leader_finds_a_lost_pack_that_has_no_link() {
    let pace = Pace { fold_ms: 3_600_000, scrub_ms: 3_600_000, part_bytes: 20_000, ..scrubbing() };
    let (mut world, people @ [ada, _]) = chatting(8, 1, pace);
    let texts = vec!["first".to_owned(), "long ".repeat(10_000) + "text"];
    world.say(ada, "@bob", &texts[1]);
    let BucketCopy { cut, objects } = caught_up(&mut world);
    let has_only_writes = |name: &String| {
        let rest = Mutex::new(objects.lock().unwrap().clone());
        rest.lock().unwrap().0.remove(name);
        cut.check_links(&rest).is_ok() && cut.verify(&rest).is_err()
    };
    let name = names(&mut world, "backup/packs/").into_iter().find(has_only_writes).unwrap();
    let writer = world.leader(0).unwrap();
    world.kill_node(writer);
    world.ledger_store(BUCKET).0.remove(&name);
    world.run_for(15_000);
    assert!(is_whole(&mut world));
    let copy = caught_up(&mut world);
    assert_eq!(restored_texts(&mut world, &copy, people), texts);
}

#[test]
fn a_reading_asks_for_each_pack_once_and_ahead() {
    /// Notes each request for a pack when it is made, and an empty name when it is awaited.
    struct Noting(BucketCopy, Mutex<Vec<String>>);
    impl Objects for Noting {
        fn run(&self, op: Op) -> BoxFuture<'_, Result<Reply, String>> {
            let (Op::Get { name } | Op::Read { name, .. }) = op.clone() else { panic!("{op:?}") };
            let is_pack = name.contains("/packs/");
            let note = move |it| self.1.lock().unwrap().extend(is_pack.then_some(it));
            note(name);
            self.0.objects.run(op).inspect(move |_| note(String::new())).boxed()
        }
    }
    let (mut world, [ada, _]) = chatting(9, 4, Pace::default());
    talk(&mut world, ada, &mut Vec::new(), 60);
    let store = Noting(caught_up(&mut world), Mutex::default());
    store.0.cut.verify(&store).unwrap();
    let notes = store.1.into_inner().unwrap();
    let asked = Vec::from_iter(notes.iter().filter(|it| !it.is_empty()));
    assert!(asked.len() >= 60 && BTreeSet::from_iter(&asked).len() == asked.len());
    assert!(notes.split(String::is_empty).any(|in_a_row| in_a_row.len() >= 32));
}

#[test]
fn a_nodes_scrub_keeps_its_pace() {
    let pace = Pace { fold_ms: 1_000, settle_ms: 60_000, scrub_gap_ms: 1_000, ..Pace::default() };
    let (mut world, [ada, _]) = chatting(6, 1, pace);
    talk(&mut world, ada, &mut Vec::new(), 40);
    world.run_for(22_000);
    let parts = objects(&mut world)["history"].0 + objects(&mut world)["rows"].0;
    let checked = |it: &World| it.bucket_upkeep().iter().map(|it| it.checked_bytes).sum::<u64>();
    let reads = (0..1_000).filter(|_| {
        let before = checked(&world);
        world.run_for(20);
        checked(&world) > before
    });
    assert!(parts > 40 && (15..=21).contains(&reads.count()));
    world.run_for(120_000);
    let requests = world.bucket_requests("GET");
    world.run_for(600_000);
    // Only the ledger is looked at, about once a minute.
    assert!(world.bucket_requests("GET") <= requests + 20);
}

#[test]
fn lost_history_is_stored_again_while_the_disks_have_it_and_is_reported_afterwards() {
    let mut setup = Setup { shards: 1, ..Setup::default() };
    setup.tuning.flush_every_ms = 200;
    let mut world = World::with(7, setup);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    let mut texts = Vec::new();
    talk(&mut world, ada, &mut texts, 30);
    world.back_up_to_bucket(Pace { least_log_bytes: 1, ..scrubbing() });
    world.lose_unsynced_history_after(2_000);
    world.move_history(false, 10_000);
    world.run_for(1_000);
    let first = world.old_segments(0);
    world.run_for(8_000);
    let (segments, upkeep) = (world.old_segments(0), world.bucket_upkeep());
    assert!(first[0].id != segments[0].id && upkeep.iter().all(|it| it.lost == 0));

    world.move_history(true, 10_000);
    world.run_for(15_000);
    let other = caught_up(&mut world).copied().unwrap();
    world.ledger_store(BUCKET).0.insert(segments[0].name(0), Bytes::new());
    let wanted =
        |it: &World| Vec::from_iter(it.bucket_upkeep().into_iter().flat_map(|it| it.wanted));
    assert!(world.run_until(25_000, |it| wanted(it) == [(0, segments[0])]));
    let bucket = Mutex::new(world.ledger_store(BUCKET).clone());
    assert_eq!(old::mend(0, &segments[..1], &*other.objects, &bucket).unwrap(), 1);
    *world.ledger_store(BUCKET) = bucket.into_inner().unwrap();
    assert!(world.run_until(6_000, |it| wanted(it).is_empty()));
    world.rebuild(bob);
    assert_eq!(world.texts(bob, "@ada"), texts);
}
