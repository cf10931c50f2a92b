//! A bucket that damages objects, goes back, or can't take some.

use bytes::Bytes;
use lanternpost_backup::Halt;
use lanternpost_bucket::{CUTS, Cut, Error, Pace};
use lanternpost_node::LedgerStage;
use lanternpost_sim::{BUCKET, BucketCopy, Setup, World};

use crate::bucket_backups::{caught_up, chatting, objects, restored_texts};
use crate::files::{await_pieces, save, scene};

/// Runs `act`, and returns the newest pack that it has led to.
fn pack_of(world: &mut World, act: impl FnOnce(&mut World)) -> String {
    caught_up(world);
    let before = world.ledger_store(BUCKET).0.clone();
    act(world);
    caught_up(world);
    let is_new = |it: &&String| it.starts_with("backup/packs/") && !before.contains_key(*it);
    world.ledger_store(BUCKET).0.keys().find(is_new).expect("a pack was written").clone()
}

fn empty(world: &mut World, name: &str) {
    assert!(world.ledger_store(BUCKET).0.insert(name.into(), Bytes::new()).is_some());
}

fn is_whole(world: &mut World) -> bool {
    world
        .bucket_now()
        .is_ok_and(|it| it.cut.check_is_latest().and(it.cut.verify(&*it.objects)).is_ok())
}

#[test]
fn old_disks_never_serve_although_the_only_object_that_shows_them_up_is_damaged() {
    for is_receipt_lost in [false, true] {
        let (mut world, people @ [ada, _]) = chatting(1, 1, Pace::default());
        caught_up(&mut world);
        let disks = world.copy_disks();
        let pack = pack_of(&mut world, |world| _ = world.say(ada, "@bob", "only in the bucket"));
        people.into_iter().for_each(|who| world.crash(who));
        world.boot_on(disks);
        empty(&mut world, &pack);
        if is_receipt_lost {
            world.ledger_store(BUCKET).0.insert(format!("receipts/{pack}"), "damaged".into());
        }
        assert!(!world.run_until(20_000, |it| it.shard_ledgers().values().any(|it| it.serves)));
        assert_eq!(world.is_ledger(LedgerStage::Halted(Halt::Forked)), !is_receipt_lost);
        world.trust_disks(&[]);
        world.await_whole_ledger();
        caught_up(&mut world);
        assert!(is_whole(&mut world));
    }
}

#[test]
fn a_power_cut_beside_one_damaged_object_stops_nothing_and_mends_the_backup() {
    let (mut world, people @ [ada, _]) = chatting(2, 1, Pace::default());
    let pack = pack_of(&mut world, |world| _ = world.say(ada, "@bob", "second"));
    world.node_ids().into_iter().for_each(|id| world.cut_power(id));
    empty(&mut world, &pack);
    world.node_ids().into_iter().for_each(|id| world.start_node(id));
    world.await_whole_ledger();
    let copy = caught_up(&mut world);
    assert_eq!(restored_texts(&mut world, &copy, people), ["first", "second"]);
}

#[test]
fn a_damaged_pack_leaves_the_state_before_it_to_be_restored_on_request() {
    for is_newest in [true, false] {
        let (mut world, people @ [ada, _]) = chatting(3, 1, Pace::default());
        pack_of(&mut world, |world| _ = world.say(ada, "@bob", "second"));
        let pack = pack_of(&mut world, |world| _ = world.say(ada, "@bob", "third"));
        if !is_newest {
            pack_of(&mut world, |world| _ = world.say(ada, "@bob", "fourth"));
        }
        empty(&mut world, &pack);
        let BucketCopy { cut, objects } = world.bucket_now().unwrap();
        let cut = cut.or_earlier(&*objects).unwrap();
        assert!(matches!(cut.check_is_latest(), Err(Error::Short(why)) if why.contains(&pack)));
        let copy = BucketCopy { cut, objects };
        assert_eq!(restored_texts(&mut world, &copy, people), ["first", "second"]);
    }
}

#[test]
fn a_damaged_cut_matters_only_if_it_may_be_the_latest() {
    let (mut world, [ada, _]) = chatting(4, 1, Pace::default());
    let early = caught_up(&mut world);
    world.say(ada, "@bob", "second");
    let late = caught_up(&mut world);
    for (from, to, is_latest) in [(&early, &late, true), (&late, &early, false)] {
        let mut copy = from.copied().unwrap().objects.lock().unwrap().0.clone();
        copy.iter_mut().filter(|it| it.0.starts_with(CUTS)).for_each(|it| it.1.truncate(9));
        let mut store = to.objects.lock().unwrap().clone();
        store.0.extend(copy.into_iter().filter(|it| it.0.contains(CUTS)));
        let found = Cut::latest(&std::sync::Mutex::new(store)).unwrap();
        assert_eq!(found.commands(), to.cut.commands());
        assert_eq!(found.check_is_latest().is_ok(), is_latest);
    }
}

#[test]
fn what_is_saved_after_trust_disk_outranks_a_longer_history_from_before() {
    let (mut world, people @ [ada, bob]) = chatting(5, 1, Pace::default());
    let disks = world.copy_disks();
    (0..200).for_each(|_| _ = world.say(ada, "@bob", "given up"));
    let before = caught_up(&mut world).copied().unwrap();
    people.into_iter().for_each(|who| world.crash(who));
    world.boot_on(disks);
    world.run_for(5_000);
    world.trust_disks(&[]);
    world.await_whole_ledger();
    world.rebuild(bob);
    world.say(bob, "@ada", "after");
    let after = caught_up(&mut world);
    assert!(after.cut.commands() < before.cut.commands());
    for to in [after.clone(), after.copied().unwrap()] {
        to.objects.lock().unwrap().0.extend(before.objects.lock().unwrap().0.clone());
        let found = Cut::latest(&*to.objects).unwrap();
        assert_eq!((found.commands(), found.check_is_latest()), (after.cut.commands(), Ok(())));
    }
}

#[test]
fn a_rehearsals_cut_never_hides_the_live_backup_and_the_nodes_report_it() {
    let pace = Pace { trim_ms: 5_000, ..Pace::default() };
    let (mut trial, _) = chatting(16, 1, pace);
    let copy = caught_up(&mut trial);
    trial.restore_from_bucket(&copy, true);
    let rehearsed = caught_up(&mut trial).copied().unwrap();

    let (mut world, _) = chatting(6, 1, pace);
    world.ledger_store(BUCKET).0.extend(rehearsed.objects.lock().unwrap().0.clone());
    let found = caught_up(&mut world).cut;
    assert!(found.era() != rehearsed.cut.era() && found.check_is_latest().is_err());
    assert!(world.run_until(10_000, |it| it.bucket_upkeep().iter().any(|it| it.rival.is_some())));
}

#[test]
fn a_bucket_that_goes_back_by_minutes_is_mended_within_one() {
    for is_idle in [true, false] {
        let (mut world, people @ [ada, _]) = chatting(7, 2, Pace::default());
        let earlier = caught_up(&mut world).objects.lock().unwrap().clone();
        let mut texts = vec!["first", "second"];
        world.say(ada, "@bob", "second");
        world.run_for(200_000);
        *world.ledger_store(BUCKET) = earlier;
        if !is_idle {
            world.say(ada, "@bob", "third");
            texts.push("third");
        }
        world.run_for(65_000);
        assert!(is_whole(&mut world));
        let copy = world.bucket_now().unwrap();
        assert_eq!(restored_texts(&mut world, &copy, people), texts);
    }
}

#[test]
fn a_piece_that_was_taken_for_lost_is_copied_once_its_node_is_back() {
    let (mut world, upload, _) = scene(Setup { shards: 1, ..Setup::default() });
    save(&mut world, &upload);
    await_pieces(&mut world, 3);
    world.kill_node(3);
    [1, 2].into_iter().for_each(|id| world.damage_pieces(id));
    world.run_for(3_000);
    world.back_up_to_bucket(Pace::default());
    let count = |world: &mut World, folder: &str| {
        world.ledger_store(BUCKET).0.keys().filter(|it| it.starts_with(folder)).count()
    };
    assert_eq!(count(&mut world, "backup/lost/"), 3);
    world.start_node(3);
    world.run_for(130_000);
    assert_eq!(["backup/files/", "backup/lost/"].map(|it| count(&mut world, it)), [3, 0]);
}

#[test]
fn no_object_is_larger_than_a_store_must_take() {
    let pace = Pace { fold_ms: 8_000, folds_per_copy: 1, ..Pace::default() };
    let (mut world, people @ [ada, _]) = chatting(8, 1, pace);
    let mut texts = vec!["first".to_owned()];
    world.set_ledger_up(BUCKET, false);
    for n in 0..150 {
        texts.push(format!("{n} {}", "long ".repeat(6_000)));
        world.say(ada, "@bob", &texts[texts.len() - 1]);
    }
    world.set_ledger_up(BUCKET, true);
    let packed = caught_up(&mut world);
    world.run_for(20_000);
    let sizes = Vec::from_iter(world.ledger_store(BUCKET).0.values().map(Bytes::len));
    assert!(sizes.iter().sum::<usize>() > 8 << 20 && sizes.iter().all(|it| *it <= 2 << 20));
    assert!(is_whole(&mut world));
    assert_eq!(restored_texts(&mut world, &packed, people), texts);
}

#[test]
fn a_bucket_that_takes_no_write_is_still_trimmed_after_a_restart() {
    let pace = Pace { fold_ms: 1_000, trim_ms: 30_000, ..Pace::default() };
    let (mut world, [ada, _]) = chatting(9, 1, pace);
    for _ in 0..8 {
        world.say(ada, "@bob", "more");
        world.run_for(1_000);
    }
    world.hold_ledger_puts();
    for id in world.node_ids() {
        world.kill_node(id);
        world.run_for(2_000);
        world.start_node(id);
        world.run_for(2_000);
    }
    assert_eq!(world.bucket_requests("DELETE"), 0);
    assert!(world.run_until(40_000, |it| it.bucket_requests("DELETE") > 0));
}

#[test]
fn the_backup_keeps_up_through_changes_of_lanes() {
    let mut setup = Setup { shards: 2, ..Setup::default() };
    setup.tuning.copy_bytes_per_s = 20_000;
    let mut world = World::with(10, setup);
    let [ada, _] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    let groups = Vec::from_iter((0..6).map(|n| format!("g{n}")));
    groups.iter().for_each(|title| _ = world.create_group(ada, title, &["bob"]));
    groups.iter().cycle().take(60).for_each(|it| _ = world.say(ada, it, &"long ".repeat(2_000)));
    world.back_up_to_bucket(Pace::default());
    for lanes in [2, 1] {
        for id in world.node_ids() {
            world.kill_node(id);
            world.set_lanes(id, lanes);
        }
        world.node_ids().into_iter().for_each(|id| world.start_node(id));
        world.run_for(2_000);
        for _ in 0..60 {
            groups.iter().for_each(|title| _ = world.say(ada, title, "more"));
            assert!(world.await_bucket_backup(4_000), "{:?}", world.bucket_ages_ms());
        }
        assert!(world.run_until(120_000, |it| it.are_lanes_settled()));
    }
    let copy = caught_up(&mut world);
    assert!((0..2).all(|shard| copy.state(shard).ok().map(|it| it.records)
        == world.state_of(shard).map(|it| it.records)));
}

#[test]
fn an_outdated_copy_is_known_by_the_bucket_that_has_more() {
    let (mut world, [ada, _]) = chatting(11, 2, Pace::default());
    let early = caught_up(&mut world).cut.extent();
    world.run_for(10_000);
    world.say(ada, "@bob", "second");
    let BucketCopy { cut, objects } = caught_up(&mut world);
    assert_eq!([early, cut.extent()].map(|it| it.is_outrun_in(&*objects)), [Ok(true), Ok(false)]);
}

#[test]
fn a_bucket_says_where_the_nodes_are() {
    let (mut world, _) = chatting(12, 1, Pace::default());
    let BucketCopy { cut, objects } = caught_up(&mut world);
    let map = world.node(1).unwrap().host().map().unwrap();
    let addresses = Vec::from_iter(map.nodes.values().map(|it| it.info.addr.clone()));
    assert_eq!((addresses.len(), cut.addresses(&*objects)), (3, Ok(addresses)));
}

#[test]
fn a_restart_stores_no_history_a_second_time() {
    let (mut world, people @ [ada, _]) =
        chatting(13, 1, Pace { fold_ms: 1_000, ..Pace::default() });
    let mut texts = vec!["first".to_owned()];
    texts.extend((0..10).map(|n| format!("{n} {}", "long ".repeat(2_000))));
    texts[1..].iter().for_each(|text| _ = world.say(ada, "@bob", text));
    world.run_for(3_000);
    let before = objects(&mut world)["history"].1;
    world.set_ledger_up(BUCKET, false);
    texts.push("last".into());
    world.say(ada, "@bob", "last");
    for id in world.node_ids() {
        world.kill_node(id);
        world.run_for(1_000);
        world.start_node(id);
        world.run_for(1_000);
    }
    world.set_ledger_up(BUCKET, true);
    world.run_for(10_000);
    let copy = caught_up(&mut world);
    assert!((before + 1..before + 10_000).contains(&objects(&mut world)["history"].1));
    assert_eq!(restored_texts(&mut world, &copy, people), texts);
}

#[test]
#[should_panic(expected = "an earlier state passes for the latest")]
fn known_issue_a_newest_pack_that_is_lost_with_its_receipt_goes_unnoticed_at_first() {
    let (mut world, people @ [ada, _]) = chatting(14, 1, Pace::default());
    let pack = pack_of(&mut world, |world| _ = world.say(ada, "@bob", "second"));
    world.ledger_store(BUCKET).0.retain(|name, _| !name.ends_with(&pack));
    let (is_whole, copy) = (is_whole(&mut world), world.bucket_now().unwrap());
    let has_all = restored_texts(&mut world, &copy, people) == ["first", "second"];
    assert!(has_all || !is_whole, "an earlier state passes for the latest");
}
