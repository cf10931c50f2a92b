//! Nodes that back up to a bucket by themselves.

use std::collections::BTreeMap;

use lanternpost_backup::Halt;
use lanternpost_bucket::{CUTS, Cut, Error, Pace};
use lanternpost_node::LedgerStage;
use lanternpost_sim::{BUCKET, BucketCopy, Setup, Who, World};
use lanternpost_wire::{Failure, Outage};

use crate::files::{save, scene};

pub fn chatting(seed: u64, shards: u16, pace: Pace) -> (World, [Who; 2]) {
    let mut world = World::with(seed, Setup { shards, ..Setup::default() });
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(ada, "@bob", "first");
    world.back_up_to_bucket(pace);
    (world, [ada, bob])
}

/// How many objects of each kind the backup has, and their size.
pub fn objects(world: &mut World) -> BTreeMap<String, (usize, usize)> {
    let mut kinds = BTreeMap::<String, (usize, usize)>::new();
    for (name, bytes) in &world.ledger_store(BUCKET).0 {
        if let Some((kind, _)) = name.strip_prefix("backup/").and_then(|it| it.split_once('/')) {
            let (count, size) = kinds.entry(kind.into()).or_default();
            (*count, *size) = (*count + 1, *size + bytes.len());
        }
    }
    kinds
}

pub fn caught_up(world: &mut World) -> BucketCopy {
    assert!(world.await_bucket_backup(60_000), "{:?}", world.bucket_ages_ms());
    world.bucket_now().expect("the bucket has every shard")
}

pub fn restored_texts(world: &mut World, copy: &BucketCopy, [ada, bob]: [Who; 2]) -> Vec<String> {
    [ada, bob].into_iter().for_each(|who| world.crash(who));
    assert!(world.restore_from_bucket(copy, true));
    world.run_for(3_000);
    world.rebuild(bob);
    world.texts(bob, "@ada")
}

#[test]
fn a_node_makes_two_puts_a_second_however_many_of_its_shards_are_busy_and_none_while_they_are_idle()
{
    let (mut world, [ada, _]) = chatting(1, 16, Pace::default());
    let groups = Vec::from_iter((0..24).map(|n| format!("g{n}")));
    groups.iter().for_each(|title| _ = world.create_group(ada, title, &["bob"]));
    caught_up(&mut world);
    let (before, began_ms) = (objects(&mut world), world.now_ms());
    let puts_before = world.bucket_requests("PUT");
    for title in groups.iter().cycle().take(480) {
        world.say(ada, title, "busy");
        world.run_for(20);
        assert!(world.bucket_ages_ms().values().all(|age_ms| *age_ms < 1_100));
    }
    let (mut after, seconds) = (objects(&mut world), (world.now_ms() - began_ms) as usize / 1_000);
    let packs = after.insert("packs".into(), before["packs"]).unwrap().0 - before["packs"].0;
    println!("{:?} became {:?} in {seconds} s", before["packs"], objects(&mut world)["packs"]);
    assert!(packs <= 3 * (seconds + 1), "{packs} packs in {seconds} s");
    // A pack and its receipt.
    assert!(world.bucket_requests("PUT") - puts_before <= 2 * 3 * (seconds + 1));
    assert_eq!(after, before);
    world.run_for(20_000);
    let idle = (objects(&mut world), world.bucket_requests("PUT"));
    world.run_for(60_000);
    assert_eq!((objects(&mut world), world.bucket_requests("PUT")), idle);
}

#[test]
fn a_new_leader_goes_on_from_the_last_ones_head_and_copies_nothing_again() {
    let (mut world, people @ [ada, _]) = chatting(2, 4, Pace::default());
    let (bases, mut texts) = (objects(&mut world)["bases"], vec!["first".to_owned()]);
    for node in [1, 2, 3, 1, 2, 3] {
        texts.push(format!("before {}", texts.len()));
        world.say(ada, "@bob", &texts[texts.len() - 1]);
        world.kill_node(node);
        world.run_for(3_000);
        world.start_node(node);
        world.run_for(3_000);
    }
    let copy = caught_up(&mut world);
    assert_eq!(objects(&mut world)["bases"], bases);
    assert_eq!(restored_texts(&mut world, &copy, people), texts);
}

#[test]
fn after_an_outage_or_a_restore_only_rows_are_copied_again() {
    let pace = Pace { fold_ms: 2_000, backlog_bytes: 100_000, ..Pace::default() };
    let (mut world, people @ [ada, _]) = chatting(3, 1, pace);
    let noise = |n: u64| (0..400).map(|it| (it * 7_919 + n).to_string()).collect::<String>();
    let history = |world: &mut World| objects(world)["history"].1;
    let mut texts = vec!["first".to_owned()];
    for (is_up, count) in [(true, 200), (false, 100)] {
        world.set_ledger_up(BUCKET, is_up);
        for n in 0..count {
            texts.push(noise(n));
            world.say(ada, "@bob", &noise(n));
            world.run_for(50);
        }
        world.run_for(3_000);
    }
    let before = history(&mut world);
    world.set_ledger_up(BUCKET, true);
    let copy = caught_up(&mut world);
    let after_outage = history(&mut world);
    assert!((before * 5 / 4..before * 7 / 4).contains(&after_outage), "{before}, {after_outage}");
    assert_eq!(restored_texts(&mut world, &copy, people), texts);
    caught_up(&mut world);
    assert!(history(&mut world) < after_outage + before / 10);
}

#[test]
fn a_cluster_that_was_restored_from_an_earlier_cut_keeps_none_of_the_later_history() {
    let (mut world, people @ [ada, bob]) =
        chatting(4, 1, Pace { fold_ms: 1_000, ..Pace::default() });
    let early = caught_up(&mut world);
    (0..600).for_each(|_| _ = world.say(ada, "@bob", "lost"));
    world.run_for(5_000);
    assert_eq!(restored_texts(&mut world, &early, people), ["first"]);
    world.say(bob, "@ada", "after");
    world.crash(bob);
    // Housekeeping may write after the cut, so the shard must be the same before it and after.
    let cut_while_still = |_| {
        let (state, copy) = (world.state_of(0), caught_up(&mut world));
        (state == world.state_of(0)).then_some(copy)
    };
    let copy = (0..3).find_map(cut_while_still).expect("the shard comes to rest");
    assert_eq!(copy.state(0).ok(), world.state_of(0));
    assert_eq!(restored_texts(&mut world, &copy, people), ["first", "after"]);
}

#[test]
fn disks_that_lack_only_messages_never_serve_and_the_bucket_keeps_those() {
    for is_trusted in [false, true] {
        let (mut world, people @ [ada, bob]) = chatting(5, 1, Pace::default());
        let disks = world.copy_disks();
        world.say(ada, "@bob", "only in the bucket");
        caught_up(&mut world);
        [ada, bob].into_iter().for_each(|who| world.crash(who));
        world.boot_on(disks);
        assert!(world.run_until(10_000, |world| {
            assert!(world.shard_ledgers().values().all(|it| !it.serves));
            world.is_ledger(LedgerStage::Halted(Halt::Forked))
        }));
        world.run_for(10_000);
        let (copy, texts) = if is_trusted {
            world.trust_disks(&[]);
            world.await_whole_ledger();
            (caught_up(&mut world), &["first"][..])
        } else {
            (world.bucket_now().unwrap(), &["first", "only in the bucket"][..])
        };
        assert_eq!(restored_texts(&mut world, &copy, people), texts);
    }
}

#[test]
fn machines_that_go_back_with_their_memory_do_not_outrank_what_the_bucket_has() {
    let (mut world, people @ [ada, bob]) = chatting(7, 1, Pace::default());
    let disks = world.copy_disks();
    world.say(ada, "@bob", "only in the bucket");
    caught_up(&mut world);
    [ada, bob].into_iter().for_each(|who| world.crash(who));
    world.resume_on(disks);
    assert!(world.run_until(10_000, |it| it.is_ledger(LedgerStage::Halted(Halt::Forked))));
    let copy = world.bucket_now().unwrap();
    assert_eq!(restored_texts(&mut world, &copy, people), ["first", "only in the bucket"]);
}

#[test]
fn a_leader_that_is_cut_off_does_not_call_its_shard_backed_up() {
    let (mut world, _) = chatting(8, 1, Pace::default());
    let leader = world.leader(0).unwrap();
    world.node_ids().into_iter().filter(|id| *id != leader).for_each(|id| world.cut_power(id));
    world.run_for(5_000);
    assert!(world.bucket_ages_ms().values().all(|age_ms| *age_ms > 4_000));
}

#[test]
fn a_power_cut_is_no_fork() {
    for seed in 0..8 {
        let mut setup = Setup { shards: 2, ..Setup::default() };
        setup.tuning.flush_every_ms = [200, 30_000][seed % 2];
        let mut world = World::with(seed as u64, setup);
        let people @ [ada, _] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        world.back_up_to_bucket(Pace::default());
        world.say(ada, "@bob", "before");
        world.run_for(150 * seed as u64);
        world.node_ids().into_iter().for_each(|id| world.cut_power(id));
        world.node_ids().into_iter().for_each(|id| world.start_node(id));
        world.await_whole_ledger();
        world.say(ada, "@bob", "after");
        let copy = caught_up(&mut world);
        assert_eq!(restored_texts(&mut world, &copy, people), ["before", "after"]);
    }
}

#[test]
fn a_files_message_waits_for_the_bucket_and_a_restore_has_the_file() {
    let (mut world, early, bob) = scene(Setup::default());
    save(&mut world, &early);
    world.back_up_to_bucket(Pace::default());
    let late = world.another_upload(&early, 2);
    world.set_ledger_up(BUCKET, false);
    let refusal = late.complete(&mut world, 1).and_then(|()| late.send(&mut world, 1));
    assert!(
        matches!(refusal, Err(Failure::Unavailable { why: Outage::BackupBehind, .. })),
        "{refusal:?}"
    );
    world.set_ledger_up(BUCKET, true);
    save(&mut world, &late);
    assert_eq!(objects(&mut world)["files"].0, 5);
    let copy = caught_up(&mut world).copied().unwrap();
    world.crash(bob);
    world.restore_from_bucket(&copy, true);
    world.run_for(3_000);
    assert_eq!([early, late].map(|it| it.fetch(&mut world, 1)), [Ok(()), Ok(())]);
}

#[test]
fn any_object_of_a_copy_that_is_changed_or_missing_is_found() {
    let (mut world, upload, bob) = scene(Setup { shards: 2, ..Setup::default() });
    world.back_up_to_bucket(Pace { fold_ms: 3_000, ..Pace::default() });
    save(&mut world, &upload);
    for _ in 0..5 {
        world.say(bob, "@ada", "more");
        world.run_for(1_000);
    }
    let BucketCopy { objects, .. } = caught_up(&mut world).copied().unwrap();
    let verify = || Cut::latest(&*objects).and_then(|it| it.verify(&*objects));
    let all = objects.lock().unwrap().0.clone();
    // A receipt is empty, and a restore needs none.
    for (name, bytes) in all.into_iter().filter(|it| !it.0.starts_with("receipts/")) {
        let flipped = Vec::from_iter(bytes.iter().map(|byte| byte ^ 1));
        objects.lock().unwrap().0.insert(name.clone(), flipped.into());
        assert_eq!(verify(), Err(Error::Damaged(name.clone())));
        objects.lock().unwrap().0.remove(&name);
        assert!(verify().is_err(), "{name}");
        objects.lock().unwrap().0.insert(name, bytes);
    }
    assert!(verify().is_ok());
}

#[test]
fn a_leader_that_finds_its_history_damaged_copies_the_shard_anew() {
    let (mut world, people @ [ada, _]) =
        chatting(6, 1, Pace { fold_ms: 2_000, folds_per_copy: 0, ..Pace::default() });
    world.ledger_store(BUCKET).0.retain(|name, _| !name.starts_with("backup/bases/"));
    world.say(ada, "@bob", "second");
    world.run_for(10_000);
    let copy = caught_up(&mut world);
    assert_eq!(restored_texts(&mut world, &copy, people), ["first", "second"]);
}

/// Removes the object that sorts first in `folder`, and returns its name.
fn lose_newest(copy: &BucketCopy, folder: &str) -> String {
    let mut objects = copy.objects.lock().expect("nothing has panicked");
    let name = objects.0.keys().find(|it| it.starts_with(folder)).expect("one is there").clone();
    objects.0.remove(&name);
    name
}

fn verified(copy: &BucketCopy) -> Result<(), String> {
    let found = Cut::latest(&*copy.objects).and_then(|it| it.verify(&*copy.objects));
    found.map(drop).map_err(|it| it.to_string())
}

/// Two states of a bucket. The nodes' clocks are set back by an hour between them.
fn early_and_late(shards: u16) -> (BucketCopy, BucketCopy) {
    let (mut world, [ada, _]) = chatting(9, shards, Pace::default());
    let early = caught_up(&mut world);
    world.node_ids().into_iter().for_each(|id| world.skew_clock(id, -3_600_000));
    for title in (0..12).map(|n| format!("g{n}")) {
        world.create_group(ada, &title, &["bob"]);
    }
    (early, caught_up(&mut world))
}

#[test]
fn no_clock_decides_which_cut_is_the_latest() {
    let (early, late) = early_and_late(1);
    let copies = early.copied().unwrap();
    for (from, to) in [(&early, &late), (&late, &copies), (&late, &early)] {
        from.cut.copy(&*from.objects, &*to.objects).unwrap();
        assert_eq!(Cut::latest(&*to.objects).unwrap().commands(), late.cut.commands());
        assert_eq!(verified(to), Ok(()));
    }
}

#[test]
fn a_copied_cut_does_not_silently_stand_in_for_an_unfinished_backup() {
    for uncopied in ["heads/00000/", "heads/00001/"] {
        let (early, late) = early_and_late(2);
        early.cut.copy(&*early.objects, &*late.objects).unwrap();
        late.objects.lock().unwrap().0.retain(|name, _| !name.contains(uncopied));
        assert!(verified(&late).unwrap_err().contains("later messages"));
        assert_eq!(Cut::latest(&*late.objects).unwrap().commands(), early.cut.commands());
    }
}

#[test]
fn the_loss_of_a_newest_pointer_pack_or_cut_is_found() {
    let (mut world, [ada, _]) = chatting(10, 1, Pace::default());
    let (early, leader) = (caught_up(&mut world), world.leader(0).unwrap());
    world.kill_node(leader);
    world.run_for(5_000);
    let before = world.ledger_store(BUCKET).0.clone();
    world.say(ada, "@bob", "second");
    let late = caught_up(&mut world);
    let is_new_pack = |it: &&String| it.starts_with("backup/packs/") && !before.contains_key(*it);
    let pack = world.ledger_store(BUCKET).0.keys().find(is_new_pack).unwrap().clone();
    let copies = early.copied().unwrap();
    late.cut.copy(&*late.objects, &*copies.objects).unwrap();
    let places = [(late, "backup/heads/"), (world.bucket_now().unwrap(), &pack), (copies, CUTS)];
    let is_found = places.map(|(copy, folder)| {
        assert_eq!(verified(&copy), Ok(()));
        let name = lose_newest(&copy, folder);
        verified(&copy).is_err_and(|it| it.contains(&name))
    });
    assert_eq!(is_found, [true; 3]);
}

#[test]
fn a_backup_is_as_old_as_its_oldest_shard() {
    let (mut world, [ada, _]) = chatting(11, 4, Pace::default());
    let groups = Vec::from_iter((0..16).map(|n| format!("g{n}")));
    groups.iter().for_each(|title| _ = world.create_group(ada, title, &["bob"]));
    caught_up(&mut world);
    let leader = world.leader(0).unwrap();
    world.set_cut_from_ledger(leader, true);
    let cut_ms = world.node(leader).unwrap().time().unix_ms;
    world.run_for(5_000);
    groups.iter().for_each(|title| _ = world.say(ada, title, "late"));
    world.run_for(3_000);
    let taken_at_ms = world.bucket_now().unwrap().cut.taken_at_ms();
    assert!((cut_ms - 10_000..=cut_ms).contains(&taken_at_ms), "{taken_at_ms}, {cut_ms}");
}

#[test]
fn disks_from_before_the_backup_began_never_serve_until_they_are_trusted() {
    let mut world = World::with(12, Setup { shards: 1, ..Setup::default() });
    let people @ [ada, _] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(ada, "@bob", "first");
    world.use_bucket_ledger();
    let disks = world.copy_disks();
    world.back_up_to_bucket(Pace::default());
    world.say(ada, "@bob", "only in the bucket");
    caught_up(&mut world);
    people.into_iter().for_each(|who| world.crash(who));
    world.forget_bucket_backup();
    world.boot_on(disks);
    assert!(world.run_until(10_000, |world| {
        assert!(world.shard_ledgers().values().all(|it| !it.serves));
        world.is_ledger(LedgerStage::Halted(Halt::Forked))
    }));
    world.trust_disks(&[]);
    world.await_whole_ledger();
    let disks = world.copy_disks();
    world.boot_on(disks);
    world.await_whole_ledger();
}
