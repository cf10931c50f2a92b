//! A message names only some of its sender's earlier ones, and relies on those to name the rest.
//! These are the ways in which such a chain of hints could break (D5, P8).

use std::cell::Cell;
use std::rc::Rc;

use lanternpost_client::Command;

use super::*;

/// The ways in which a device comes to have no cache.
#[derive(Clone, Copy, Debug)]
enum Start {
    Link,
    Recover,
    Rebuild,
}

/// Ada and bob share the groups `x`, `y` and `z`. Also returns bob's recovery shares.
fn three_groups(seed: u64) -> (World, [Who; 2], [ChatId; 3], Vec<String>) {
    let (mut world, [ada]) = people(seed);
    let (bob, shares) = world.sign_up("bob");
    let chats = ["x", "y", "z"].map(|title| world.create_group(ada, title, &["bob"]));
    world.sync(bob);
    (world, [ada, bob], chats, shares)
}

/// What `reader` shows from now on, if the entries of `late` reach it after all others.
fn shown_with_late(world: &mut World, reader: Who, late: ChatId) -> Vec<String> {
    let before = world.shown(reader).len();
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::Read(read))) if who == reader && read.chat == late => {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    world.restart(reader);
    world.run_for(500);
    world.release();
    world.sync(reader);
    world.shown(reader).split_off(before)
}

/// Bob's new device, or its approver, asks for the `round`th time where his conversations stand.
/// The shard of `x` answers at once, and the others after ada has said `a` there and `b` in `y`.
/// Returns the new device, which has been given nothing of `x`.
fn begin_across_a_torn_answer(start: Start, round: u32) -> (World, [Who; 2]) {
    let (mut world, [ada, bob], [x, ..], shares) = three_groups(1);
    // Each new group may owe bob a notice, and the question that it prompts must not be counted.
    world.run_for(200);
    let (asker, reader, command) = match start {
        Start::Link => {
            let (new, code) = world.offer("bob");
            world.start(new, Command::Joined);
            (bob, new, Command::Approve { code })
        }
        Start::Recover => {
            let new = world.add_device();
            (new, new, Command::Recover { shares, label: "new".into() })
        }
        Start::Rebuild => {
            world.rebuild(bob);
            (bob, bob, Command::Sync)
        }
    };
    let held_call = Rc::new(Cell::new(None));
    let (held, mut count) = (held_call.clone(), 0);
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who == asker && matches!(call.request, Request::ChangesSince { .. }) => {
            count += 1;
            if count != round {
                return Verdict::Pass;
            }
            held.set(Some(call.id));
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    world.start(asker, command);
    let was_asked = world.run_until(1_000, |_| held_call.get().is_some());
    assert!(was_asked, "{start:?} has no round {round}");
    world.say(ada, "x", "a");
    world.say(ada, "y", "b");
    let a_seq = log(&mut world, ada, x).len() as u64;
    world.release();
    world.filter(move |who, frame| match frame {
        Frame::Down(
            FromNode::Answer { id, result: Ok(Answer::ChangesSince(moved)) },
            Some(Request::ChangesSince { cursor, .. }),
        ) if who == asker && held_call.get() == Some(*id) => {
            moved.heads.iter_mut().filter(|it| it.chat == x).for_each(|it| it.seq = a_seq - 1);
            moved.cursor = cursor.clone();
            Verdict::Pass
        }
        Frame::Down(FromNode::Notice(Notice::Entry(_)), _) if who == reader => Verdict::Drop,
        Frame::Down(_, Some(Request::Read(read))) if who == reader && read.chat == x => {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    world.run_for(1_500);
    world.crash(reader);
    (world, [ada, reader])
}

#[test]
fn order_holds_across_the_line_between_history_and_news() {
    for round in [1, 2] {
        for start in [Start::Link, Start::Recover, Start::Rebuild] {
            // `c` follows `b` by a hint, or by its chain.
            for last in ["z", "y"] {
                let (mut world, [ada, reader]) = begin_across_a_torn_answer(start, round);
                world.say(ada, last, "c");
                let x = world.history(ada, "x")[0].chat;
                let shown = shown_with_late(&mut world, reader, x);
                let expected = if round == 1 { &["c"][..] } else { &["a", "c"] };
                assert_eq!(shown, expected, "{start:?}, round {round}, in {last}");
                assert_eq!(
                    [world.texts(reader, "x")[0].clone(), world.texts(reader, "y")[0].clone()],
                    ["a", "b"]
                );
            }
        }
    }
}

#[test]
fn a_rebuilt_device_reads_what_it_can_while_a_shard_is_out_of_reach_and_keeps_order() {
    let (mut world, [ada, bob], [x, y, _], _) = three_groups(2);
    let cyd = world.sign_up("cyd").0;
    world.say(ada, "x", "old");
    world.filter(move |who, frame| match frame {
        Frame::Down(
            FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. },
            Some(Request::ChangesSince { cursor, .. }),
        ) if who == bob => {
            // The shard of `y` does not answer, and the others have nothing to add.
            moved.heads.retain(|head| head.chat != y && cursor.is_empty());
            moved.complete = false;
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    world.rebuild(bob);
    let before = world.shown(bob).len();
    world.run_for(3_000);
    world.say(ada, "z", "news");
    world.run_for(100);
    assert_eq!(world.shown(bob)[before..], ["news"]);

    world.crash(bob);
    world.say(ada, "x", "a");
    world.say(ada, "y", "b");
    world.say(ada, "z", "c");
    world.say(cyd, "@ada", "elsewhere");
    assert_eq!(shown_with_late(&mut world, bob, x), ["a", "b", "c"]);
    assert_eq!(world.texts(bob, "y"), ["b"]);
}

#[test]
fn a_rebuilt_device_does_not_ask_for_cuts_that_only_wait_behind_a_hint() {
    let (mut world, [mut ada, bob], [x, y, _], _) = three_groups(2);
    for _ in 0..8 {
        let next = world.link(&[ada]);
        world.say(next, &x.to_string(), "first");
        world.say(next, &y.to_string(), "second");
        world.remove(&[next], ada);
        ada = next;
    }
    let reads = Rc::new(Cell::new(0));
    let counted = reads.clone();
    world.filter(move |who, frame| match frame {
        // The first heads lack both groups, so all their history has to keep its turn.
        Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _)
            if who == bob =>
        {
            moved.heads.retain(|head| ![x, y].contains(&head.chat));
            (moved.complete, moved.cursor) = Default::default();
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    world.rebuild(bob);
    world.run_for(3_000);
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::Read(read))) if who == bob && read.chat == x => Verdict::Drop,
        Frame::Down(_, Some(Request::Read(read))) if who == bob && read.chat == y => {
            counted.set(counted.get() + 1);
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    world.run_for(8_000);
    assert!((1..=6).contains(&reads.get()), "{} reads", reads.get());
    world.filter(|_, _| Verdict::Pass);
    world.restart(bob);
    assert_eq!(world.texts(bob, "y"), ["second"; 8]);
}

#[test]
fn order_holds_whatever_the_reader_has_to_do_with_the_conversation_between() {
    type Step = fn(&mut World, [Who; 2], ChatId);
    let nothing: Step = |_, _, _| {};
    let removed: Step = |world, [ada, _], y| _ = world.chat(ada, remove(y, "bob"));
    let leaves: Step = |world, [_, bob], y| {
        world.restart(bob);
        world.chat(bob, ChatCommand::LeaveGroup(ChatRef::Id(y)));
        world.crash(bob);
    };
    let added: Step = |world, [ada, _], y| _ = world.chat(ada, add(y, "bob"));
    let cases: [(Step, Step, &[&str]); 4] = [
        (removed, nothing, &["a", "c"]),
        (leaves, nothing, &["a", "c"]),
        (removed, added, &["a", "c"]),
        (nothing, removed, &["a", "b", "c"]),
    ];
    for (before, after, expected) in cases {
        let (mut world, [ada, bob], [x, y, _], _) = three_groups(3);
        world.crash(bob);
        before(&mut world, [ada, bob], y);
        world.say(ada, "x", "a");
        world.say(ada, "y", "b");
        after(&mut world, [ada, bob], y);
        world.say(ada, "z", "c");
        assert_eq!(shown_with_late(&mut world, bob, x), expected);
    }
}

#[test]
fn order_holds_through_a_message_that_is_unreadable_refused_or_unconfirmed() {
    for (verdict, expected) in [(Verdict::Pass, &["a", "?", "c"][..]), (Verdict::Drop, &["a", "c"])]
    {
        let (mut world, [ada, bob], [x, y, _], _) = three_groups(4);
        world.crash(bob);
        world.say(ada, "x", "a");
        let keys = world.keys(ada).1;
        on_appends(&mut world, ada, verdict, move |append| {
            let entry = std::sync::Arc::make_mut(&mut append.entry);
            entry.body = Body::Message { generation: 1, ciphertext: vec![7; 60].into() };
            entry.sign(keys.signing());
            entry.chat == y
        });
        world.timeout_ms = 500;
        world.send(ada, "y", "b");
        world.filter(|_, _| Verdict::Pass);
        world.timeout_ms = 10_000;
        world.say(ada, "z", "c");
        assert_eq!(shown_with_late(&mut world, bob, x), expected);
    }
}

#[test]
fn order_holds_for_a_sender_that_has_since_been_removed() {
    let (mut world, [ada, bob], [x, ..], _) = three_groups(5);
    let laptop = world.link(&[ada]);
    world.crash(bob);
    for (chat, text) in [("x", "a"), ("y", "b"), ("z", "c")] {
        world.say(ada, chat, text);
    }
    world.remove(&[laptop], ada);
    assert_eq!(shown_with_late(&mut world, bob, x), ["a", "b", "c"]);
}

#[test]
fn a_save_that_is_learned_after_a_reader_was_removed_is_still_hinted_to_that_reader() {
    for is_rewound in [false, true] {
        let (mut world, [ada, bob], [x, ..], _) = three_groups(6);
        let laptop = world.link(&[ada]);
        world.crash(bob);
        let copy = world.storage(ada).snapshot();
        lose_answers(&mut world, ada);
        world.start_send(ada, "x", "a");
        world.run_for(20);
        world.crash(ada);
        world.release();
        if is_rewound {
            *world.storage(ada) = copy;
        }
        world.chat(laptop, remove(x, "bob"));
        // Its fence is answered only once it knows the new members, and before it reads `a`.
        world.filter(move |who, frame| match frame {
            Frame::Down(_, Some(Request::CancelAttempts { .. })) if who == ada => Verdict::Hold,
            _ => Verdict::Pass,
        });
        world.restart(ada);
        world.run_for(100);
        world.release();
        world.sync(ada);
        world.say(ada, "z", "c");
        assert_eq!(shown_with_late(&mut world, bob, x), ["a", "c"]);
    }
}

#[test]
fn a_rebuilt_sender_hints_at_a_message_that_it_finds_deep_in_history() {
    let (mut world, [ada, bob], [x, ..], _) = three_groups(7);
    let laptop = world.link(&[ada]);
    world.crash(bob);
    let copy = world.storage(ada).snapshot();
    world.say(ada, "x", "a");
    world.crash(ada);
    say_all(&mut world, laptop, "x", &numbered(2_200));
    *world.storage(ada) = copy;
    world.rebuild(ada);
    world.sync(ada);
    world.say(ada, "z", "c");
    let mut shown = shown_with_late(&mut world, bob, x);
    shown.retain(|text| text == "a" || text == "c");
    assert_eq!(shown, ["a", "c"]);
}

#[test]
fn order_holds_after_sends_to_a_hundred_conversations_at_once() {
    let (mut world, [ada, bob]) = people(8);
    let titles: Vec<_> = (0..100).map(|number| format!("g{number}")).collect();
    titles.iter().for_each(|title| _ = world.create_group(ada, title, &["bob"]));
    world.sync(bob);
    world.crash(bob);
    let sends: Vec<_> = titles.iter().map(|title| world.start_send(ada, title, "all")).collect();
    let chats: Vec<_> = sends.into_iter().map(|send| world.finish_send(send).chat).collect();
    let direct = world.say(ada, "@bob", "last").chat;
    let hints = log(&mut world, ada, direct).pop().expect("it is there").hints;
    assert_eq!(hints.len(), chats.len());
    let oldest = hints.last().expect("there are some").chat;
    assert_eq!(shown_with_late(&mut world, bob, oldest)[100..], ["last"]);
}

#[test]
fn after_a_restore_a_sender_finds_its_messages_again_before_it_sends() {
    for restarts in [false, true] {
        let (mut world, [ada, bob], [x, ..], _) = three_groups(9);
        world.crash(bob);
        world.say(ada, "x", "a");
        world.filter(move |who, frame| match frame {
            Frame::Down(FromNode::Answer { result: Ok(Answer::Welcome(welcome)), .. }, _)
                if who == ada =>
            {
                welcome.era += 1;
                Verdict::Pass
            }
            Frame::Down(_, Some(Request::Read(read))) if who == ada && read.chat == x => {
                Verdict::Hold
            }
            _ => Verdict::Pass,
        });
        world.disconnect(ada);
        world.run_for(500);
        if restarts {
            world.restart(ada);
        }
        let send = world.start_send(ada, "z", "c");
        world.run_for(1_500);
        world.release();
        assert_eq!(world.finish_send(send).status, SendStatus::Saved);
        assert_eq!(shown_with_late(&mut world, bob, x), ["a", "c"]);
    }
}

#[test]
fn hints_past_their_limits_are_refused() {
    use lanternpost_wire::limits::{MAX_HINT_READERS, MAX_HINTS};
    use lanternpost_wire::{Audience, Failure, Hint, Target};
    let (mut world, [ada, _], [x, y, _], _) = three_groups(10);
    let (log, (account, keys)) = (log(&mut world, ada, x), world.keys(ada));
    let entry =
        forge(&mut world, ada, &log, |it| Body::KeyRequest { generation: 1, epoch: it.epoch })
            .entry;
    let each = MAX_HINT_READERS / MAX_HINTS;
    for (count, named, fits) in
        [(MAX_HINTS + 1, 0, false), (MAX_HINTS, each + 1, false), (MAX_HINTS, each, true)]
    {
        let audience = Audience::Only(vec![[0; 8]; named]);
        let hints = vec![Hint { target: Target::new(y, 1, &Default::default()), audience }; count];
        let append = Append {
            run: None,
            is_quiet: None,
            read_to: None,
            file: None,
            amends: None,
            attempt: 0,
            key_record: Default::default(),
            entry: entry.clone(),
            seals: Vec::new(),
            hints,
        };
        match world.ask(1, account, &keys, Request::Append(append)) {
            Ok(Answer::Saved(_)) if fits => {}
            Err(Failure::Denied(why)) if !fits => {
                assert!(why.to_string().contains("hints"), "{why}")
            }
            other => panic!("{count} hints for {named} accounts each: {other:?}"),
        }
    }
}

/// Ada's folder is put back to before she said `a` in `x`, in the middle of a long backlog there.
/// She is down, and bob has seen none of it.
fn rewind_behind_a_backlog(seed: u64) -> (World, [Who; 2], ChatId) {
    let (mut world, [ada, bob], [x, ..], _) = three_groups(seed);
    let laptop = world.link(&[ada]);
    world.crash(bob);
    world.crash(ada);
    let copy = world.storage(ada).snapshot();
    say_all(&mut world, laptop, "x", &numbered(1_200));
    world.restart(ada);
    world.say(ada, "x", "a");
    // Her last entry there is no message.
    world.sign_up("cyd");
    world.chat(ada, add(x, "cyd"));
    world.crash(ada);
    say_all(&mut world, laptop, "x", &numbered(1_200));
    *world.storage(ada) = copy;
    (world, [ada, bob], x)
}

/// Keeps back the answers to `who` about `chat`: those to its reads of messages, or all of them.
fn stall(world: &mut World, who: Who, chat: ChatId, is_out_of_reach: bool) {
    world.filter(move |to, frame| {
        let is_held = match frame {
            Frame::Down(_, Some(Request::Read(read))) => {
                read.chat == chat && (is_out_of_reach || read.filter == Filter::All)
            }
            Frame::Down(_, Some(Request::Proof { chat: of, .. })) => *of == chat && is_out_of_reach,
            _ => false,
        };
        if to == who && is_held { Verdict::Hold } else { Verdict::Pass }
    });
}

#[test]
fn a_rewound_sender_with_a_long_backlog_does_not_overtake_what_it_has_forgotten() {
    for (loses_cache, restarts) in [(false, false), (false, true), (true, false)] {
        let (mut world, [ada, bob], x) = rewind_behind_a_backlog(11);
        stall(&mut world, ada, x, false);
        if loses_cache {
            world.rebuild(ada);
        } else {
            world.restart(ada);
        }
        if restarts {
            world.run_for(1_000);
            world.restart(ada);
        }
        let send = world.start_send(ada, "@bob", "c");
        world.run_for(2_000);
        world.release();
        assert_eq!(world.finish_send(send).status, SendStatus::Saved);
        let mut shown = shown_with_late(&mut world, bob, x);
        shown.retain(|text| text == "a" || text == "c");
        assert_eq!(shown, ["a", "c"]);
    }
}

#[test]
fn a_first_send_waits_for_no_backlog_that_holds_nothing_forgotten_nor_for_a_silent_shard() {
    for (loses_cache, is_out_of_reach, limit_ms) in
        [(false, false, 100), (true, false, 100), (false, true, 100)]
    {
        let (mut world, [ada, bob], [x, _, z], _) = three_groups(12);
        world.say(ada, "x", "a");
        world.sign_up("cyd");
        world.chat(ada, add(x, "cyd"));
        // After a crash it can't know that a silent shard hides nothing.
        if is_out_of_reach {
            world.stop(ada)
        } else {
            world.crash(ada)
        }
        say_all(&mut world, bob, "x", &numbered(2_400));
        stall(&mut world, ada, x, is_out_of_reach);
        if loses_cache {
            world.rebuild(ada);
        } else {
            world.restart(ada);
        }
        let start_ms = world.now_ms();
        world.say(ada, &z.to_string(), "c");
        let took_ms = world.now_ms() - start_ms;
        assert!(took_ms <= limit_ms, "{took_ms} ms, {loses_cache}, {is_out_of_reach}");
    }
}

#[test]
fn order_holds_however_many_conversations_a_sender_has_written_in_since() {
    use lanternpost_wire::limits::MAX_HINTS;
    // With bob in them, and all at once, there are more messages to name than an entry has room for.
    for is_with_bob in [false, true] {
        let (mut world, [ada, bob], [x, ..], _) = three_groups(21);
        let names: &[&str] = if is_with_bob { &["bob"] } else { &[] };
        world.say(bob, "@ada", "hello");
        world.say(ada, "@bob", "hello");
        let create = |number| world.create_group(ada, &format!("g{number}"), names).to_string();
        let groups: Vec<_> = (0..MAX_HINTS + 8).map(create).collect();
        world.sync(bob);
        world.crash(bob);
        // Each is begun before any is known to be saved, so none stands for another.
        world.filter(move |_, frame| match frame {
            Frame::Down(_, Some(Request::Append(it))) if it.entry.chat != x => Verdict::Hold,
            _ => Verdict::Pass,
        });
        let first = world.start_send(ada, "x", "first");
        let (at_once, in_turn) = groups.split_at(if is_with_bob { groups.len() } else { 0 });
        let sends: Vec<_> = at_once.iter().map(|it| world.start_send(ada, it, "many")).collect();
        world.finish_send(first);
        world.filter(|_, _| Verdict::Pass);
        world.release();
        for send in sends {
            assert_eq!(world.finish_send(send).status, SendStatus::Saved);
        }
        in_turn.iter().for_each(|chat| _ = world.say(ada, chat, "many"));
        world.say(ada, "y", "last");
        let shown = shown_while_unread(&mut world, bob, x);
        assert!(!shown.contains(&"last".to_owned()), "with bob: {is_with_bob}");
        world.sync(bob);
        assert_eq!(world.shown(bob).last().unwrap(), "last");
    }
}

/// What `reader` shows in its first seconds, while it is given no entry of `late`.
fn shown_while_unread(world: &mut World, reader: Who, late: ChatId) -> Vec<String> {
    world.filter(move |_, frame| match frame {
        Frame::Down(_, Some(Request::Read(read))) if read.chat == late => Verdict::Hold,
        frame => {
            fetched(frame).into_iter().for_each(|all| all.retain(|it| it.entry.chat != late));
            Verdict::Pass
        }
    });
    world.restart(reader);
    world.run_for(1_500);
    let shown = world.shown(reader);
    world.filter(|_, _| Verdict::Pass);
    world.release();
    shown
}
