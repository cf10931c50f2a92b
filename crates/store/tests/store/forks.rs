//! Telling a shard's history from another that began the same. Two worlds of one seed play both.

use lanternpost_identity::Change;
use lanternpost_replica::{Kv, Machine};
use lanternpost_store::{Command, Config, Moment, Outcome, Placed, Query, Shard, ShardCursor};
use lanternpost_wire::{
    Answer, Append, Body, ChatId, Checked, Checkpoint, LogHash, SenderSession, StaleReason,
};

use crate::people::{Pen, Person, group, saved, stale};
use crate::world::{SHARDS, World};

/// One account's pens in `count` conversations of shard 0.
fn world_with(count: usize) -> (World, Vec<Pen>) {
    let mut world = World::new(1);
    let ann = Person::new(&mut world, 1);
    let pens = std::iter::repeat_with(|| group(&mut world, [&ann])).flatten();
    let pens = pens.filter(|pen| pen.chat.shard(SHARDS) == 0).take(count).collect();
    (world, pens)
}

fn end(world: &mut World, pen: &Pen) -> Checkpoint {
    check(world, pen, &[]).head
}

fn check(world: &mut World, pen: &Pen, checkpoints: &[Checkpoint]) -> Checked {
    let (account, chat) = (pen.caller.account, pen.chat);
    match world.ask(Query::Check {
        asker: Default::default(),
        account,
        chat,
        checkpoints: checkpoints.to_vec(),
    }) {
        Ok(Answer::Checked(checked)) => checked,
        other => panic!("not checked: {other:?}"),
    }
}

fn is_forked(world: &mut World, pen: &Pen, cursor: ShardCursor) -> bool {
    let query = Query::ChangesSince {
        asker: Default::default(),
        shard: 0,
        account: pen.caller.account,
        cursor,
        backlog: None,
    };
    world.query(query) == Ok(Outcome::Forked)
}

#[test]
fn a_log_has_only_the_checkpoints_from_before_it_forked() {
    let [(mut old, mut lost), (mut new, mut pens)] = [1, 1].map(world_with);
    let mut seen = vec![end(&mut old, &lost[0])];
    for _ in 0..3 {
        saved(lost[0].say(&mut old));
        seen.push(end(&mut old, &lost[0]));
    }
    assert_eq!(check(&mut old, &lost[0], &seen).held, [true; 4]);
    // The very same entries, but that the second is saved a moment later.
    for written in 1..=4 {
        saved(pens[0].say(&mut new));
        new.now_ms += 1;
        let checked = check(&mut new, &pens[0], &seen);
        assert_eq!((checked.head.seq, checked.held), (written + 1, vec![true, true, false, false]));
    }
}

/// A copy between replicas compares nothing else of the history that the receiver has.
#[test]
fn the_last_record_of_each_log_shows_an_earlier_fork() {
    let [old, new] = [0, 1].map(|later_ms| {
        let (mut world, mut pens) = world_with(1);
        world.now_ms += later_ms;
        saved(pens[0].say(&mut world));
        world.now_ms += 1 - later_ms;
        pens[0].rekey(&mut world, &[], &[]);
        world.last_records(0)
    });
    let differing = old.iter().filter(|last| !new.contains(last));
    assert_eq!(differing.count(), 2, "its entries and its controls must both differ");
}

#[test]
fn a_reader_can_check_only_what_it_may_read() {
    let w = &mut World::new(2);
    let [ann, bob, eve] = [(); 3].map(|()| Person::new(w, 1));
    let [mut a, mut b] = group(w, [&ann, &bob]);
    saved(b.write(w, Body::Leave));
    let left = end(w, &a);
    a.rekey(w, &[], &[]);
    let seen = [left, end(w, &a)];
    assert_eq!(
        check(w, &b, &seen),
        Checked { head: left, held: vec![true, false], skipped: Some(vec![false; 2]) }
    );
    let stranger = eve.pen(w, 0, a.chat);
    assert_eq!(
        check(w, &stranger, &seen),
        Checked { held: vec![false; 2], skipped: Some(vec![false; 2]), ..Checked::default() }
    );
}

#[test]
fn a_cursor_is_refused_once_its_last_entry_is_gone_however_far_the_shard_has_come() {
    // With many conversations, the shard first looks among its latest entries.
    for count in [3, 40] {
        let [(mut old, mut lost), (mut new, mut pens)] = [count; 2].map(world_with);
        let account = pens[0].caller.account;
        let (_, before) = old.moved(0, account, ShardCursor::default());
        saved(lost[0].say(&mut old));
        let (_, cursor) = old.moved(0, account, before);
        assert!(!is_forked(&mut old, &lost[0], cursor));

        assert!(is_forked(&mut new, &pens[0], cursor));
        for _ in 0..3 {
            saved(pens[1].say(&mut new));
            assert!(is_forked(&mut new, &pens[0], cursor));
        }
        assert_eq!(new.moved(0, account, before).0.len(), 1);
        // The same, once the cursor's own conversation has grown past it.
        (0..3).for_each(|_| _ = saved(pens[0].say(&mut new)));
        assert!(is_forked(&mut new, &pens[0], cursor));
    }
}

#[test]
fn a_cursor_is_refused_if_another_entry_has_taken_its_index() {
    let [(mut old, mut lost), (mut new, mut pens)] = [1, 1].map(world_with);
    saved(lost[0].say(&mut old));
    let (_, cursor) = old.moved(0, pens[0].caller.account, ShardCursor::default());
    new.now_ms += 1;
    saved(pens[0].say(&mut new));
    assert!(is_forked(&mut new, &pens[0], cursor));
}

#[test]
fn a_log_from_before_there_were_hashes_goes_on_from_zero() {
    let mut world = World::new(3);
    let w = &mut world;
    w.is_before_upgrade = true;
    let ann = Person::new(w, 1);
    let [mut a] = group(w, [&ann]);
    saved(a.say(w));
    let (old, shard) = (end(w, &a), a.chat.shard(SHARDS));
    assert_eq!(old, Checkpoint { seq: 2, hash: LogHash::default() });
    let (_, cursor) = w.moved(shard, ann.id, ShardCursor::default());
    assert_eq!(w.moved(shard, ann.id, cursor).0, []);

    w.is_before_upgrade = false;
    saved(a.say(w));
    let page = w.read(ann.id, crate::world::everything(a.chat)).unwrap();
    assert_eq!(old.next(3, page.entries[2].step()).hash, page.head_hash);
    assert_eq!(check(w, &a, &[old, Checkpoint { seq: 3, ..old }]).held, [true, false]);
    assert_eq!(w.moved(shard, ann.id, cursor).0[0].hash, page.head_hash);
}

#[test]
fn a_run_begins_only_after_the_latest() {
    let (mut world, pens) = world_with(1);
    let [first, second, twin] =
        [(1, 1), (2, 2), (2, 3)].map(|(number, tag)| SenderSession { number, tag: [tag; 8] });
    let mut begin =
        |after, run| world.run(Command::BeginSenderSession { caller: pens[0].caller, after, run });
    assert_eq!(begin(SenderSession::default(), first), Ok(Answer::SenderSession(first)));
    assert_eq!(begin(first, second), Ok(Answer::SenderSession(second)));
    for (after, run) in [(first, second), (first, twin), (SenderSession::default(), first)] {
        assert_eq!(begin(after, run), Ok(Answer::SenderSession(second)));
    }
}

#[test]
fn a_shard_whose_registration_is_overtaken_takes_no_message_of_an_ended_run() {
    let w = &mut World::new(2);
    let (ann, mut bob) = (Person::new(w, 1), Person::new(w, 1));
    let chat = ChatId::direct(&ann.id, &bob.id);
    let caller = bob.pen(w, 0, chat).caller;
    let [first, second] = [1, 2].map(|number| SenderSession { number, tag: [1; 8] });
    w.run(Command::BeginSenderSession { caller, after: SenderSession::default(), run: first })
        .unwrap();
    let _late = w.begin_registration(bob.id, chat.shard(SHARDS));
    bob.change(w, Change::EpochRotated);
    // Replicas that are opened again must owe the same as those that are not.
    for _ in 0..5 {
        w.run(Command::BeginSenderSession { caller, after: first, run: second }).unwrap();
    }
    w.tell();

    w.register(ann.id, chat);
    let Ok(Answer::Published(_)) =
        w.ask(Query::Published { shard: chat.shard(SHARDS), accounts: vec![bob.id] })
    else {
        panic!("the account's own report has registered it")
    };
    let mut pen = bob.pen(w, 0, chat);
    let append =
        Append { run: Some(0), is_quiet: None, read_to: None, ..pen.draft(w, pen.message(10)) };
    assert_eq!(stale(pen.post(w, &append)), StaleReason::SenderSession { least: 2 });
}

#[test]
fn a_shard_knows_every_moment_that_it_has_been_through_and_none_of_another_history() {
    let play = |fork_at: u64| {
        let mut kv = Kv::in_memory();
        let (mut shard, mut moments) = (Shard::open(&Config::default(), 0, 0, &kv), Vec::new());
        for index in 1..=700 {
            // The first are of version 1, and have no hash.
            let command = vec![if index < 10 { 1 } else { 2 }, 0xff, u8::from(index == fork_at)];
            shard.apply(index, &command.into(), &mut kv);
            moments.push(shard.moment());
            if index % 85 == 0 {
                shard.flush(&mut kv);
                shard = Shard::open(&Config::default(), 0, index, &kv);
            }
        }
        (shard, kv, moments)
    };
    let (shard, kv, _) = play(0);
    for fork_at in [10, 255, 256, 700, 701] {
        let passed = play(fork_at).2.into_iter().filter(|it| shard.has_passed(*it, &kv));
        assert!(passed.map(|it| it.commands).eq(1..fork_at), "forked at {fork_at}");
    }
    assert!(!shard.has_passed(Moment { commands: 701, ..Moment::default() }, &kv));
}
