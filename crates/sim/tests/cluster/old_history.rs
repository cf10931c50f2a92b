//! History that has moved from the disks to a bucket.

use lanternpost_bucket::Pace;
use lanternpost_client::{ChatCommand, ChatRef, Command, Event, SendStatus};
use lanternpost_replica::MemoryDisk;
use lanternpost_sim::{BUCKET, LedgerWeather, Setup, Who, World};
use lanternpost_store::{HistoryStep, Holdup};
use lanternpost_wire::limits::MAX_CHECKPOINTS;
use lanternpost_wire::{
    Answer, Append, ChatId, Checkpoint, End, Failure, Filter, Outage, Page, Position, Read,
    Request, Stored, VERSION,
};

const WAIT_MS: u64 = 20_000;

struct Scene {
    world: World,
    ada: Who,
    bob: Who,
    chat: ChatId,
    texts: Vec<String>,
}

fn noise(n: usize) -> String {
    (0..100).map(|it| (it * 7_919 + n).to_string()).collect()
}

impl Scene {
    /// One shard, and a conversation with `count` messages of about 800 bytes.
    fn new(seed: u64, count: usize) -> Self {
        Self::founded_by(VERSION, seed, count)
    }

    fn founded_by(version: u16, seed: u64, count: usize) -> Self {
        let mut setup = Setup { shards: 1, ..Setup::default() };
        (setup.tuning.flush_every_ms, setup.tuning.recent_history_bytes) = (200, 0);
        (setup.tuning.retain_log_bytes, setup.limits.old_history_bytes) = (4_096, 0);
        let mut world = World::founded_by(version, seed, setup);
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let ticket = world.start_send_under(ada, "@bob", "first", Some("key"));
        let chat = world.finish_send(ticket).chat;
        let mut scene = Self { world, ada, bob, chat, texts: vec!["first".into()] };
        scene.talk(count);
        if version < VERSION {
            scene.world.upgrade_all();
        }
        scene.world.back_up_to_bucket(Pace::default());
        scene
    }

    /// The same with messages of about 12 KB.
    fn with_long_messages(seed: u64, count: usize) -> Self {
        let mut scene = Self::new(seed, 0);
        scene.texts.extend((0..count).map(|n| noise(n).repeat(20)));
        scene.texts[1..].iter().for_each(|text| _ = scene.world.say(scene.ada, "@bob", text));
        scene
    }

    fn talk(&mut self, count: usize) {
        for _ in 0..count {
            let text = noise(self.texts.len());
            self.world.say(self.ada, "@bob", &text);
            self.texts.push(text);
        }
    }

    fn moved_bytes(&mut self) -> u64 {
        self.world.old_history().get(&0).map_or(0, |it| it.moved_bytes)
    }

    fn move_all(mut self) -> Self {
        self.world.move_history(true, WAIT_MS);
        self.world.run_for(WAIT_MS + 8_000);
        assert!(self.moved_bytes() > 500 * self.texts.len() as u64);
        self
    }

    fn read(&mut self, after: u64) -> Result<Page, Failure> {
        let (account, keys) = self.world.keys(self.bob);
        let (chat, from, filter) = (self.chat, End::Oldest, Filter::All);
        let read = Read { chat, after, until: u64::MAX, from, filter, limit: 4_096, bytes: None };
        match self.world.ask(1, account, &keys, Request::Read(read))? {
            Answer::Page(page) => Ok(page),
            other => panic!("{other:?}"),
        }
    }

    fn read_all(&mut self) -> Vec<Stored> {
        let mut page = self.read(0).expect("the bucket answers");
        let mut all = std::mem::take(&mut page.entries);
        while page.until < page.head {
            page = self.read(page.until).expect("the bucket answers");
            all.append(&mut page.entries);
        }
        all
    }

    #[track_caller]
    fn assert_all_is_read(&mut self) {
        self.world.rebuild(self.bob);
        assert_eq!(self.world.texts(self.bob, "@ada"), self.texts);
    }

    fn on_disks(&mut self) -> Vec<u64> {
        let ids = self.world.node_ids().into_iter();
        ids.map(|id| self.world.disk(id).history_bytes()).collect()
    }
}

const OUT_OF_REACH: Failure = Failure::Unavailable { why: Outage::OldHistory, retry_ms: 1_000 };

#[test]
fn history_from_before_an_upgrade_leaves_every_disk_and_reads_the_same() {
    let mut scene = Scene::founded_by(5, 1, 200);
    let (page, before) = (scene.read(0), scene.on_disks());
    let mut scene = scene.move_all();
    let after = scene.on_disks();
    assert!(before.iter().zip(&after).all(|(before, after)| after * 10 < *before), "{after:?}");
    assert_eq!(scene.read(0), page);
    scene.talk(3);
    scene.assert_all_is_read();
}

#[test]
fn nothing_leaves_before_its_wait_whatever_the_clocks_say_nor_without_another_store() {
    let mut scene = Scene::new(2, 50);
    scene.world.move_history(false, WAIT_MS);
    scene.world.run_for(2 * WAIT_MS);
    let standing = &scene.world.old_history()[&0];
    assert_eq!((standing.moved_bytes, standing.holdup), (0, Some(Holdup::NotCopied)));

    let mut scene = Scene::new(2, 50);
    scene.world.follow();
    scene.world.move_history(false, WAIT_MS);
    scene.world.run_for(3_000);
    let id = scene.world.old_segments(0)[0].id;
    let run = scene.world.copier().run;
    scene.world.history_step(0, HistoryStep::CopiedBy(0, id, run));
    scene.world.node_ids().into_iter().for_each(|id| scene.world.skew_clock(id, 1 << 30));
    scene.world.run_for(WAIT_MS - 5_000);
    assert_eq!(scene.moved_bytes(), 0);
    scene.world.run_for(8_000);
    assert!(scene.moved_bytes() > 0);
}

#[test]
fn a_copy_counts_only_while_the_follower_that_has_it_runs() {
    let mut scene = Scene::new(2, 50);
    scene.world.follow();
    scene.world.move_history(false, WAIT_MS);
    scene.world.run_for(3_000);
    let (id, run) = (scene.world.old_segments(0)[0].id, scene.world.copier().run);
    scene.world.history_step(0, HistoryStep::CopiedBy(0, id, run));
    scene.world.stop_following();
    scene.world.run_for(2 * WAIT_MS);
    assert_eq!(scene.moved_bytes(), 0);
    scene.world.follow();
    scene.world.history_step(0, HistoryStep::Copied(0, id));
    scene.world.run_for(WAIT_MS);
    let standing = &scene.world.old_history()[&0];
    assert_eq!((standing.moved_bytes, standing.holdup), (0, Some(Holdup::NotCopied)));
    let run = scene.world.copier().run;
    scene.world.history_step(0, HistoryStep::CopiedBy(0, id, run));
    scene.world.run_for(8_000);
    assert!(scene.moved_bytes() > 0);
}

#[test]
fn a_segment_that_is_lost_or_damaged_during_its_wait_is_stored_again_and_waits_anew() {
    for is_lost in [false, true] {
        let mut scene = Scene::new(3, 50);
        scene.world.move_history(true, WAIT_MS);
        scene.world.run_for(3_000);
        let name = scene.world.old_objects().remove(0);
        let objects = &mut scene.world.ledger_store(BUCKET).0;
        let mut bytes = objects.remove(&name).unwrap().to_vec();
        bytes[500] ^= 1;
        objects.extend((!is_lost).then(|| (name, bytes.into())));
        scene.world.run_for(2 * WAIT_MS - 5_000);
        assert_eq!(scene.moved_bytes(), 0);
        scene.world.run_for(WAIT_MS);
        assert!(scene.moved_bytes() > 0);
        scene.assert_all_is_read();
    }
}

#[test]
fn a_query_takes_round_trips_to_the_bucket_by_its_bytes_and_not_by_its_entries() {
    let mut scene = Scene::with_long_messages(4, 100).move_all();
    let all = scene.read_all();
    let Scene { mut world, ada, bob, chat, .. } = scene;
    let (reader, writer) = (world.keys(bob), world.keys(ada));
    let laptop = world.link(&[ada]);
    world.remove(&[laptop], ada);
    world.ledger_weather = LedgerWeather { late: 1.0, late_ms: 100, ..Default::default() };
    let mut ask = |(account, keys): &(_, _), request| {
        let began_ms = world.now_ms();
        let answer = world.ask(1, *account, keys, request).unwrap();
        // A round trip takes up to 200 ms, and the log has 1.2 MB in over 30 runs.
        assert!(world.now_ms() - began_ms < 700, "{} ms", world.now_ms() - began_ms);
        answer
    };

    let request = Request::Proof { chat, device: writer.1.id(), after_n: 0, until: None };
    let Answer::Proof(proof) = ask(&reader, request) else { panic!() };
    assert_eq!(proof.digests, Vec::from_iter(all.iter().map(|it| it.entry.digest())));

    let request = Request::EarlierEntries(Position { chat, seq: 102 });
    let Answer::Chat(state) = ask(&writer, request) else { panic!() };
    assert!(state.recent.iter().map(|it| it.0).eq(all[..101].iter().map(|it| it.entry.id)));

    let places = all.iter().step_by(3).map(|it| Checkpoint { seq: it.seq, hash: it.hash });
    let request = Request::Check { chat, checkpoints: places.collect() };
    let Answer::Checked(checked) = ask(&reader, request) else { panic!() };
    assert_eq!(checked.held, [true; 34]);
}

#[test]
fn a_new_device_becomes_current_however_slow_the_bucket_is() {
    for late_ms in [400, 3_000, 12_000] {
        let mut scene = Scene::new(17, 0);
        let Scene { world, ada, bob, .. } = &mut scene;
        let (ada, bob) = (*ada, *bob);
        let group = world.create_group(ada, "team", &["bob"]);
        let phone = world.link(&[ada]);
        world.say(phone, "team", "early");
        world.sync(bob);
        world.chat(bob, ChatCommand::LeaveGroup(ChatRef::Id(group)));
        // Only a proof of all these shows that the first was written before the removal.
        (0..200).for_each(|n| _ = world.say(phone, "team", &noise(n).repeat(20)));
        scene.talk(100);
        let Scene { mut world, texts, .. } = scene.move_all();
        world.remove(&[ada], phone);
        let new = world.link(&[bob]);
        world.ledger_weather = LedgerWeather { late: 1.0, late_ms, ..Default::default() };
        world.rebuild(new);
        let began_ms = world.now_ms();
        while world.call(new, Command::Sync).is_err() {
            assert!(world.now_ms() - began_ms < 20 * late_ms + 10_000, "{late_ms}");
            world.run_for(100);
        }
        assert_eq!(world.texts(new, &group.to_string()), ["early"]);
        assert_eq!(world.texts(new, "@ada"), texts);
    }
}

#[test]
fn a_cold_page_takes_one_round_trip_to_the_bucket() {
    let mut scene = Scene::new(4, 300).move_all();
    let took_ms = [290 + 11, 0].map(|after| {
        let began_ms = scene.world.now_ms();
        assert_eq!(scene.read(after).unwrap().until, 302);
        scene.world.now_ms() - began_ms
    });
    // A request takes up to 4 ms, and the page has eight runs.
    assert!(took_ms[1] <= took_ms[0] + 12, "{took_ms:?}");
}

#[test]
fn without_the_bucket_sends_and_recent_history_go_on_and_no_device_is_current_without_the_rest() {
    for is_silent in [false, true] {
        let mut scene = Scene::new(5, 400).move_all();
        scene.world.check_current(true);
        scene.world.set_ledger_up(BUCKET, false);
        for id in scene.world.node_ids() {
            // No node remembers who wrote what.
            scene.world.kill_node(id);
            scene.world.start_node(id);
            scene.world.set_cut_from_ledger(id, is_silent);
            scene.world.run_for(3_000);
        }
        scene.world.crash(scene.ada);
        scene.world.restart(scene.ada);
        // About one send in 256 has the fingerprint of an id that has moved.
        scene.talk(if is_silent { 5 } else { 1_500 });
        assert_eq!(scene.read(402).unwrap().entries[0].seq, 403);
        assert_eq!(scene.read(0), Err(OUT_OF_REACH));
        assert_eq!(scene.world.texts(scene.bob, "@ada"), scene.texts);
        assert!(scene.world.old_history_troubles() > 0);

        scene.world.rebuild(scene.bob);
        assert!(scene.world.call(scene.bob, Command::Sync).is_err());
        scene.world.say(scene.bob, "@ada", "from a device that lacks the old messages");
        scene.texts.push("from a device that lacks the old messages".into());
        scene.world.set_ledger_up(BUCKET, true);
        scene
            .world
            .node_ids()
            .into_iter()
            .for_each(|id| scene.world.set_cut_from_ledger(id, false));
        scene.world.run_for(6_000);
        assert_eq!(scene.world.texts(scene.bob, "@ada"), scene.texts);
    }
}

#[test]
fn a_device_whose_cursor_has_moved_is_current_without_the_bucket_if_it_has_the_messages() {
    let mut scene = Scene::new(6, 0);
    scene.world.create_group(scene.ada, "quiet", &["bob"]);
    scene.talk(1);
    scene.world.sync(scene.bob);
    scene.talk(60);
    let mut scene = scene.move_all();
    scene.world.set_ledger_up(BUCKET, false);
    scene.world.set_online(scene.bob, false);
    for id in scene.world.node_ids() {
        scene.world.kill_node(id);
        scene.world.start_node(id);
        scene.world.run_for(3_000);
    }
    scene.talk(2);
    scene.world.set_online(scene.bob, true);
    assert_eq!(scene.world.texts(scene.bob, "@ada"), scene.texts);
}

#[test]
fn the_seals_of_replaced_keys_move_too_and_sends_need_none_of_them() {
    let mut scene = Scene::new(11, 0);
    let group = scene.world.create_group(scene.ada, "team", &["bob"]);
    for _ in 0..12 {
        scene.world.change(&[scene.bob], Command::Rotate);
        scene.talk(1);
        scene.world.say(scene.ada, "team", "hello");
    }
    // Records count only once they have been flushed.
    scene.world.run_for(1_000);
    let before = scene.on_disks()[0];
    let mut scene = scene.move_all();
    assert!(scene.moved_bytes() > 24 * 1_170);
    assert!(scene.on_disks()[0] < before - 20 * 1_170);
    scene.world.set_ledger_up(BUCKET, false);
    for who in [scene.ada, scene.bob] {
        scene.world.crash(who);
        scene.world.restart(who);
        scene.world.say(who, "team", "hello");
    }
    scene.talk(1);
    assert_eq!(scene.world.texts(scene.bob, "@ada"), scene.texts);
    scene.world.set_ledger_up(BUCKET, true);
    scene.world.rebuild(scene.bob);
    scene.world.run_for(3_000);
    assert_eq!(scene.world.texts(scene.bob, &group.to_string()), ["hello"; 14]);
}

#[test]
fn a_device_that_was_away_sends_and_is_shown_other_conversations_without_the_bucket() {
    let mut scene = Scene::new(12, 1);
    let cyd = scene.world.sign_up("cyd").0;
    scene.world.say(cyd, "@bob", "before");
    scene.world.sync(scene.bob);
    scene.world.set_online(scene.bob, false);
    scene.talk(60);
    let mut scene = scene.move_all();
    scene.world.check_current(true);
    scene.world.set_ledger_up(BUCKET, false);
    scene.world.say(cyd, "@bob", "while away");
    for id in scene.world.node_ids() {
        scene.world.kill_node(id);
        scene.world.start_node(id);
        scene.world.run_for(3_000);
    }
    scene.world.set_online(scene.bob, true);
    assert!(scene.world.call(scene.bob, Command::Sync).is_err());
    scene.world.say(cyd, "@bob", "live");
    scene.world.run_for(100);
    assert!(scene.world.shown(scene.bob).ends_with(&["while away".into(), "live".into()]));
    scene.world.say(scene.bob, "@ada", "answer");
    let is_told =
        |it: &&Event| matches!(it, Event::Warning(it) if it.to_string().contains("out of reach"));
    assert_eq!(scene.world.events(scene.bob).iter().filter(is_told).count(), 1);
    scene.texts.push("answer".into());
    scene.world.set_ledger_up(BUCKET, true);
    assert_eq!(scene.world.texts(scene.bob, "@ada"), scene.texts);
}

#[test]
fn a_process_that_starts_with_a_moved_backlog_sends_elsewhere_while_the_bucket_is_silent() {
    let mut scene = Scene::new(15, 1);
    scene.world.create_group(scene.ada, "quiet", &["bob"]);
    scene.world.say(scene.bob, "@ada", "before");
    scene.talk(1);
    scene.world.sync(scene.bob);
    scene.world.stop(scene.bob);
    scene.talk(60);
    let mut scene = scene.move_all();
    for id in scene.world.node_ids() {
        scene.world.kill_node(id);
        scene.world.start_node(id);
        scene.world.set_cut_from_ledger(id, true);
        scene.world.run_for(3_000);
    }
    let began_ms = scene.world.now_ms();
    scene.world.restart(scene.bob);
    scene.world.say(scene.bob, "quiet", "hello");
    let took_ms = scene.world.now_ms() - began_ms;
    assert!(took_ms < 2_500, "{took_ms} ms");
    // Only the first read has waited for the bucket.
    assert_eq!(scene.read(0), Err(OUT_OF_REACH));
    assert!(scene.world.now_ms() - began_ms < took_ms + 100);
}

#[test]
fn a_device_with_a_moved_backlog_goes_on_sending_in_that_conversation_without_the_bucket() {
    for (restarts, is_silent) in [(true, false), (false, false), (true, true)] {
        let mut scene = Scene::new(16, 1);
        scene.world.say(scene.bob, "@ada", "before");
        scene.texts.push("before".into());
        scene.talk(1);
        scene.world.sync(scene.bob);
        scene.world.stop(scene.bob);
        scene.talk(60);
        let mut scene = scene.move_all();
        scene.world.check_current(true);
        scene.world.set_ledger_up(BUCKET, false);
        for id in scene.world.node_ids() {
            scene.world.kill_node(id);
            scene.world.start_node(id);
            scene.world.set_cut_from_ledger(id, is_silent);
            scene.world.run_for(3_000);
        }
        scene.world.restart(scene.bob);
        // Each round leaves checkpoints that can't be linked, and there is room for only so many.
        for round in 0..MAX_CHECKPOINTS {
            let text = format!("answer {round}");
            scene.world.say(scene.bob, "@ada", &text);
            scene.texts.push(text);
            if restarts {
                scene.world.stop(scene.bob);
            }
            scene.talk(1);
            if restarts {
                scene.world.restart(scene.bob);
            }
        }
        assert!(scene.world.call(scene.bob, Command::Sync).is_err());
        assert_eq!(scene.world.texts(scene.ada, "@bob"), scene.texts);
        scene.world.set_ledger_up(BUCKET, true);
        for id in scene.world.node_ids() {
            scene.world.set_cut_from_ledger(id, false);
        }
        scene.world.run_for(12_000);
        assert_eq!(scene.world.texts(scene.bob, "@ada"), scene.texts);
    }
}

#[test]
fn a_device_that_doubts_a_log_is_sure_again_without_the_bucket() {
    let mut scene = Scene::new(13, 1);
    scene.world.sync(scene.bob);
    scene.talk(60);
    let mut scene = scene.move_all();
    scene.world.set_ledger_up(BUCKET, false);
    scene.talk(1);
    // A repeated key has the device check that the log still has its first copy.
    let ticket = scene.world.start_send_under(scene.ada, "@bob", "first", Some("key"));
    assert_eq!(scene.world.finish_send(ticket).status, SendStatus::Saved);
    scene.talk(1);
    assert_eq!(scene.world.texts(scene.ada, "@bob"), scene.texts);
}

#[test]
fn a_repeated_entry_whose_first_copy_has_moved_is_given_that_ones_place() {
    let mut scene = Scene::new(14, 60);
    let (first, (account, keys)) =
        (scene.read(0).unwrap().entries.remove(5), scene.world.keys(scene.ada));
    let mut scene = scene.move_all();
    let (attempt, seals, hints, key_record, run, is_quiet, read_to, file, amends) =
        Default::default();
    let entry = first.entry;
    let append =
        Append { attempt, entry, seals, hints, key_record, run, is_quiet, read_to, file, amends };
    let mut repeat = |is_up| {
        scene.world.set_ledger_up(BUCKET, is_up);
        scene.world.ask(1, account, &keys, Request::Append(append.clone()))
    };
    assert_eq!(repeat(false), Err(Failure::Unknown));
    assert!(
        matches!(repeat(true), Ok(Answer::Saved(it)) if (it.seq, it.hash) == (first.seq, first.hash))
    );
}

#[test]
fn a_damaged_run_is_out_of_reach_and_the_others_are_read() {
    let mut scene = Scene::new(7, 200).move_all();
    let name = scene.world.old_objects().remove(0);
    let sound = scene.world.ledger_store(BUCKET).0[&name].clone();
    let mut bytes = sound.to_vec();
    bytes[100] ^= 1;
    scene.world.ledger_store(BUCKET).0.insert(name.clone(), bytes.into());
    assert_eq!(scene.read(0), Err(OUT_OF_REACH));
    assert_eq!(scene.read(100).unwrap().entries.len(), 102);
    assert!(scene.world.bucket_now().is_ok_and(|it| it.cut.verify(&*it.objects).is_err()));
    // The damage is reported in spite of later reads, and no longer than it lasts.
    assert_eq!(scene.world.old_history_troubles(), 1);
    scene.world.ledger_store(BUCKET).0.insert(name, sound);
    assert!(scene.world.run_until(8_000, |it| it.old_history_troubles() == 0));
    scene.assert_all_is_read();
}

#[test]
fn a_send_that_is_repeated_after_its_first_copy_has_moved_is_saved_once() {
    let mut scene = Scene::new(8, 50).move_all();
    let ticket = scene.world.start_send_under(scene.ada, "@bob", "first", Some("key"));
    assert_eq!(scene.world.finish_send(ticket).status, SendStatus::Saved);
    scene.assert_all_is_read();
}

#[test]
fn a_rebuild_and_a_restore_take_only_what_has_not_moved() {
    let mut scene = Scene::new(9, 400);
    let before = scene.on_disks()[0];
    let mut scene = scene.move_all();
    scene.world.kill_node(2);
    *scene.world.disk(2) = MemoryDisk::new();
    scene.world.start_node(2);
    let mut most = 0;
    scene.world.run_until(10_000, |world| {
        most = world.disk(2).history_bytes().max(most);
        false
    });
    assert!((1..before / 10).contains(&most), "{most} of {before}");

    assert!(scene.world.await_bucket_backup(60_000));
    let copy = scene.world.bucket_now().unwrap().copied().unwrap();
    assert!(copy.cut.verify(&*copy.objects).unwrap().bytes > before);
    let loaded: usize = copy.state(0).unwrap().records.values().map(|it| it.len()).sum();
    assert!((loaded as u64) < before / 10, "{loaded} of {before}");
    [scene.ada, scene.bob].into_iter().for_each(|who| scene.world.crash(who));
    assert!(scene.world.restore_from_bucket(&copy, true));
    scene.world.run_for(3_000);
    scene.assert_all_is_read();
}

#[test]
fn a_disk_that_has_given_up_more_than_a_trusted_one_gets_those_records_back() {
    let mut scene = Scene::new(10, 100);
    scene.world.move_history(true, WAIT_MS);
    let old = scene.world.copy_disks();
    let mut scene = scene.move_all();
    scene.world.node_ids().into_iter().for_each(|id| scene.world.cut_power(id));
    for id in [1, 2] {
        *scene.world.disk(id) = old[usize::from(id) - 1].copy();
        scene.world.start_node(id);
    }
    scene.world.run_for(2_000);
    scene.world.trust_disks(&[3]);
    scene.world.run_for(4_000);
    scene.world.start_node(3);
    scene.world.run_for(8_000);
    let sizes = scene.on_disks();
    assert!(scene.moved_bytes() == 0 && sizes.iter().all(|it| *it == sizes[0]), "{sizes:?}");
}
