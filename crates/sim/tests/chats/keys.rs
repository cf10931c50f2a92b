//! A generation whose seal is junk is repaired, or given up on without blocking anyone (K3, K7).

use lanternpost_client::Command;
use lanternpost_crypto::Seal;

use super::receiving::save;
use super::*;

/// Ada starts a generation whose seal for cyd is junk, while cyd sleeps.
fn spoiled_for_cyd(seed: u64) -> (World, [Who; 3], ChatId) {
    let (mut world, [ada, bob, cyd], chat) = club(seed);
    let (victim, mut rng) = (world.keys(cyd).0, world.rng.clone());
    // Neither may start a sound generation first.
    [bob, cyd].into_iter().for_each(|who| world.set_online(who, false));
    on_appends(&mut world, ada, Verdict::Pass, move |append| {
        let seals = append.seals.iter_mut().filter(|(account, _)| *account == victim);
        seals.for_each(|(_, seal)| *seal = Seal::junk(&mut rng));
        true
    });
    world.change(&[ada], Command::Rotate);
    world.run_for(100);
    world.say(ada, "club", "spoiler");
    world.release();
    world.set_online(bob, true);
    world.say(bob, "club", "honest");
    (world, [ada, bob, cyd], chat)
}

fn requests(world: &mut World, who: Who, chat: ChatId) -> usize {
    log(world, who, chat)
        .iter()
        .filter(|it| matches!(it.entry.body, Body::KeyRequest { .. }))
        .count()
}

#[test]
fn a_junk_seal_is_repaired_by_any_member_and_stays_repaired() {
    let (mut world, [ada, _, cyd], chat) = spoiled_for_cyd(1);
    world.crash(ada);
    world.set_online(cyd, true);
    world.run_for(1_000);
    assert_eq!(world.shown(cyd), ["spoiler", "honest"]);
    world.say(cyd, "club", "thanks");
    world.rebuild(cyd);
    assert_eq!(world.texts(cyd, "club"), ["spoiler", "honest", "thanks"]);
    assert_eq!(requests(&mut world, cyd, chat), 1);
}

#[test]
fn a_later_generations_link_opens_it_with_no_request() {
    let (mut world, [_, bob, cyd], chat) = spoiled_for_cyd(2);
    world.change(&[bob], Command::Rotate);
    world.run_for(100);
    world.say(bob, "club", "later");
    world.set_online(cyd, true);
    assert_eq!(world.texts(cyd, "club"), ["spoiler", "honest", "later"]);
    assert_eq!(requests(&mut world, cyd, chat), 0);
}

#[test]
fn with_no_one_to_repair_it_placeholders_show_until_someone_does() {
    let (mut world, [ada, bob, cyd], _) = spoiled_for_cyd(3);
    world.crash(ada);
    world.crash(bob);
    world.set_online(cyd, true);
    world.run_for(11_000);
    assert_eq!(world.shown(cyd), ["?", "?"]);
    world.restart(cyd);
    world.restart(bob);
    world.run_for(1_000);
    assert_eq!(world.texts(cyd, "club"), ["spoiler", "honest"]);
    let repaired =
        world.events(cyd).iter().filter(|it| matches!(it, Event::Chat(ChatEvent::Repaired(_))));
    assert_eq!((repaired.count(), world.shown(cyd).len()), (2, 2));
}

#[test]
fn a_reader_that_was_handed_a_placeholder_gets_the_text_once_it_is_repaired() {
    let (mut world, [ada, bob, cyd], _) = spoiled_for_cyd(3);
    let inbox = |world: &mut World| {
        let read = world.chat(cyd, ChatCommand::Inbox { after: 0, limit: 9 });
        let lanternpost_client::ChatReply::Messages(all) = read else { panic!("not messages") };
        assert!(all.is_sorted_by(|a, b| a.position < b.position));
        all.iter().map(|it| it.content.text().unwrap_or("?").to_owned()).collect::<Vec<_>>()
    };
    world.crash(ada);
    world.crash(bob);
    world.set_online(cyd, true);
    world.run_for(11_000);
    assert_eq!(inbox(&mut world), ["?", "?"]);
    world.restart(cyd);
    world.restart(bob);
    world.run_for(1_000);
    assert_eq!(inbox(&mut world), ["?", "?", "spoiler", "honest"]);
}

#[test]
fn a_wait_for_a_key_ends_although_the_clock_has_gone_back() {
    let (mut world, [ada, bob, cyd], _) = spoiled_for_cyd(3);
    world.crash(ada);
    world.crash(bob);
    world.set_online(cyd, true);
    world.run_for(1_000);
    world.skew_device_clock(cyd, -3_600_000);
    world.restart(cyd);
    world.run_for(11_000);
    assert_eq!(world.shown(cyd), ["?", "?"]);
    world.restart(bob);
    world.run_for(20_000);
    assert_eq!(world.texts(cyd, "club"), ["spoiler", "honest"]);
}

#[test]
fn a_key_is_repaired_after_the_asker_or_all_the_others_have_left() {
    for asker_leaves in [true, false] {
        let (mut world, [ada, bob, cyd], chat) = spoiled_for_cyd(6);
        if asker_leaves {
            world.chat(ada, remove(chat, "cyd"));
        } else {
            for who in [bob, ada] {
                world.chat(who, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
            }
        }
        world.crash(ada);
        world.set_online(cyd, true);
        world.run_for(1_000);
        assert_eq!(world.texts(cyd, &chat.to_string()), ["spoiler", "honest"]);
        world.crash(bob);
        world.rebuild(cyd);
        assert_eq!(world.texts(cyd, &chat.to_string()), ["spoiler", "honest"]);
    }
}

#[test]
fn someone_who_has_left_is_given_the_keys_of_their_own_time_only() {
    let (mut world, [ada, bob], group) = club(7);
    world.chat(ada, remove(group, "bob"));
    let chat = world.say(bob, "@ada", "hello").chat;
    for (group, generation, answers) in [(group, 2, 0), (ChatId([9; 16]), 1, 0), (group, 1, 1)] {
        let before = log(&mut world, ada, chat);
        let request = forge(&mut world, bob, &before, |entry| Body::GroupKeyRequest {
            group,
            generation,
            epoch: entry.epoch,
        });
        save(&mut world, bob, request);
        world.run_for(2_000);
        assert_eq!(log(&mut world, ada, chat).len(), before.len() + 1 + answers);
    }
}

#[test]
fn a_joiner_is_not_given_a_key_from_before_its_time() {
    let (mut world, [ada, _], chat) = club(4);
    let (cyd, _) = world.sign_up("cyd");
    world.chat(ada, add(chat, "cyd"));
    world.say(cyd, "club", "hello");
    let before = log(&mut world, ada, chat);
    let request = forge(&mut world, cyd, &before, |entry| Body::KeyRequest {
        generation: 1,
        epoch: entry.epoch,
    });
    save(&mut world, cyd, request);
    world.run_for(2_000);
    assert_eq!(log(&mut world, ada, chat).len(), before.len() + 1);
}

#[test]
fn a_device_that_rotates_replaces_its_conversations_keys_before_anyone_needs_them() {
    let (mut world, [ada, bob], chat) = club(5);
    world.change(&[ada], Command::Rotate);
    world.run_for(500);
    let calls = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = calls.clone();
    world.filter(move |who, frame| {
        let is_call = matches!(frame, Frame::Up(call) if call.request != Request::Ping);
        count.set(count.get() + usize::from(who == bob && is_call));
        Verdict::Pass
    });
    world.say(bob, "club", "one round trip");
    assert_eq!(calls.get(), 1);
    assert!(matches!(
        log(&mut world, bob, chat)[3].entry.body,
        Body::Message { generation: 2, .. }
    ));
}

#[test]
fn a_key_is_asked_for_again_soon_although_the_clock_has_leapt_ahead() {
    let (mut world, [_, _, cyd], _) = spoiled_for_cyd(8);
    let is_request = |append: &Append| matches!(append.entry.body, Body::KeyRequest { .. });
    world.filter(move |_, frame| match frame {
        Frame::Up(call) if matches!(&call.request, Request::Append(it) if is_request(it)) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.set_online(cyd, true);
    world.run_for(1_000);
    world.skew_device_clock(cyd, 365 * 86_400_000);
    world.run_for(12_000);
    world.release();
    world.run_for(40_000);
    assert_eq!(world.texts(cyd, "club"), ["spoiler", "honest"]);
}

/// Cyd has made a key after ada's removal of her phone, and the store keeps that removal from bob.
#[test]
fn someone_who_has_not_heard_of_a_removal_hands_no_later_key_to_an_earlier_epoch() {
    let (mut world, [ada, bob, cyd], chat) = club(9);
    let phone = world.link(&[ada]);
    world.say(phone, "club", "hello");
    world.sync(bob);
    let before = log(&mut world, ada, chat);
    let Body::Key(first) = &before[0].entry.body else { panic!("no record") };
    let old = first.roster[0];
    let request =
        forge(&mut world, phone, &before, |_| Body::KeyRequest { generation: 2, epoch: old.epoch });
    let offered = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let seen = offered.clone();
    world.filter(move |who, frame| {
        match frame {
            Frame::Up(call) => match &call.request {
                Request::Facts { account, .. } if who == bob && *account == old.account => {
                    return Verdict::Drop;
                }
                Request::Append(it) if who == ada && matches!(it.entry.body, Body::Key(_)) => {
                    return Verdict::Drop;
                }
                Request::Append(it) if who == bob => seen.borrow_mut().push(it.entry.body.clone()),
                _ => {}
            },
            Frame::Down(FromNode::Answer { result: Ok(Answer::Chat(state)), .. }, _)
                if who == bob =>
            {
                state.reseat.iter_mut().for_each(|seats| seats[0] = old)
            }
            _ => {}
        }
        Verdict::Pass
    });
    world.remove(&[ada], phone);
    world.crash(ada);
    world.say(cyd, "club", "secret");
    world.change(&[bob], Command::Rotate);
    world.run_for(2_000);
    push(&mut world, bob, &Stored { seq: 2, ..request });
    world.run_for(25_000);
    let mut records = 0;
    for body in offered.take() {
        match body {
            Body::Key(record) if record.roster[0] == old => {
                assert_eq!((record.generation, record.previous), (3, None));
                records += 1;
            }
            body => assert!(!matches!(body, Body::KeyRepair { .. }), "he has answered the phone"),
        }
    }
    assert!(records > 0, "the store has not misled him");
}

#[test]
fn placeholders_still_open_after_their_log_has_been_read_afresh() {
    let (mut world, [ada, bob, cyd], _) = spoiled_for_cyd(3);
    let backup = world.back_up();
    world.say(ada, "club", "lost");
    [ada, bob].into_iter().for_each(|who| world.crash(who));
    world.set_online(cyd, true);
    world.run_for(11_000);
    assert_eq!(world.shown(cyd), ["?", "?", "?"]);
    world.restore(&backup);
    world.run_for(30_000);
    world.restart(bob);
    world.run_for(60_000);
    assert_eq!(world.texts(cyd, "club")[..2], ["spoiler", "honest"]);
}

/// The earlier answers may have gone to an epoch that a thief had spoiled.
#[test]
fn a_request_for_a_new_epoch_is_answered_at_once_however_many_answers_came_before() {
    let (mut world, [ada, bob], chat) = club(12);
    world.say(bob, "club", "hello");
    let is_answered = |world: &mut World| {
        let before = log(world, ada, chat);
        let request =
            forge(world, bob, &before, |it| Body::KeyRequest { generation: 1, epoch: it.epoch });
        save(world, bob, request);
        world.run_for(1_000);
        let is_answer = |it: &Stored| matches!(it.entry.body, Body::KeyRepair { .. });
        log(world, ada, chat)[before.len()..].iter().any(is_answer)
    };
    assert_eq!([(); 3].map(|()| is_answered(&mut world)), [true, true, false]);
    world.change(&[bob], Command::Rotate);
    world.run_for(1_000);
    world.say(bob, "club", "at the new epoch");
    assert!(is_answered(&mut world), "the new epoch had to wait");
}

#[test]
fn a_direct_request_is_answered_by_a_holder_that_has_yet_to_read_the_group() {
    for (seed, loses_cache) in (13..).zip([false, true].repeat(3)) {
        let (mut world, [ada, bob], group) = club(seed);
        world.set_online(ada, false);
        world.change(&[bob], Command::Rotate);
        world.say(bob, "club", "under a key that ada has not heard of");
        world.chat(bob, ChatCommand::LeaveGroup(ChatRef::Id(group)));
        let chat = world.say(bob, "@ada", "hello").chat;
        let before = log(&mut world, bob, chat);
        let ask = |it: &Entry| Body::GroupKeyRequest { group, generation: 2, epoch: it.epoch };
        let request = forge(&mut world, bob, &before, ask);
        save(&mut world, bob, request);
        world.crash(ada);
        if loses_cache {
            world.storage(ada).clear_cache();
        }
        world.weather.torn = 0.5;
        world.restart(ada);
        world.set_online(ada, true);
        world.run_for(30_000);
        let is_answer = |it: &Stored| matches!(it.entry.body, Body::GroupKeyRepair { .. });
        assert!(log(&mut world, bob, chat).iter().any(is_answer), "seed {seed}");
    }
}

#[test]
fn a_message_waits_for_a_withheld_key_record_with_which_its_readers_stay_began() {
    for is_return in [false, true] {
        let (mut world, [ada, bob, _]) = people(31);
        let chat = world.create_group(ada, "club", &["cyd"]);
        if is_return {
            world.chat(ada, add(chat, "bob"));
            world.chat(ada, remove(chat, "bob"));
        }
        world.sync(bob);
        world.stop(bob);
        world.chat(ada, add(chat, "bob"));
        let joined = log(&mut world, ada, chat).len() as u64;
        world.say(ada, "club", "first");
        world.change(&[ada], lanternpost_client::Command::Rotate);
        world.say(ada, "club", "second");

        withhold(&mut world, bob, move |it| it.entry.chat == chat && it.seq == joined);
        world.restart(bob);
        world.run_for(3_000);
        assert_eq!(world.shown(bob), [""; 0], "a return: {is_return}");
        world.filter(|_, _| Verdict::Pass);
        world.run_for(30_000);
        assert_eq!(world.shown(bob), ["first", "second"], "a return: {is_return}");
    }
}

#[test]
fn a_message_cannot_be_passed_off_as_one_from_before_its_reader_joined() {
    // Who replaces the key between the two messages, and whether the stay's first record is hidden too.
    for (rotator, is_record_hidden) in
        [(None, false), (Some(0), false), (Some(1), false), (Some(1), true)]
    {
        let (mut world, [ada, bob, cyd]) = people(32);
        let chat = world.create_group(ada, "club", &["cyd"]);
        let name = chat.to_string();
        world.say(cyd, &name, "not for bob");
        world.stop(bob);
        world.chat(ada, add(chat, "bob"));
        let joined = log(&mut world, ada, chat).len() as u64;
        world.say(cyd, &name, "first");
        if let Some(who) = rotator.map(|at| [cyd, ada][at]) {
            world.change(&[who], Command::Rotate);
            world.run_for(1_000);
        }
        world.say(cyd, &name, "second");

        world.filter(move |who, frame| {
            if let Some(entries) = fetched(frame).filter(|_| who == bob) {
                entries
                    .retain(|it| it.seq != joined + 1 && !(is_record_hidden && it.seq == joined));
                entries
                    .iter_mut()
                    .filter(|it| it.prev_seq == joined + 1)
                    .for_each(|it| it.prev_seq = 1);
            }
            Verdict::Pass
        });
        world.restart(bob);
        world.run_for(3_000);
        assert_eq!(world.shown(bob), [""; 0], "{rotator:?} {is_record_hidden}");
        world.filter(|_, _| Verdict::Pass);
        world.run_for(60_000);
        assert_eq!(world.shown(bob), ["first", "second"], "{rotator:?} {is_record_hidden}");
    }
}

/// Leaves out the entry at `seq`, and says that the next of its chain follows one from before.
fn pass_off(world: &mut World, reader: Who, seq: u64) {
    world.filter(move |who, frame| {
        if let Some(entries) = fetched(frame).filter(|_| who == reader) {
            entries.retain(|it| it.seq != seq);
            entries.iter_mut().filter(|it| it.prev_seq == seq).for_each(|it| it.prev_seq = 1);
        }
        Verdict::Pass
    });
}

#[test]
fn a_rebuilt_sender_says_when_its_last_message_was_although_it_has_not_read_that() {
    for is_rekeyed in [false, true] {
        let (mut world, [ada, bob, cyd]) = people(33);
        let chat = world.create_group(ada, "club", &["cyd"]);
        let name = chat.to_string();
        world.say(cyd, &name, "not for bob");
        world.stop(bob);
        world.chat(ada, add(chat, "bob"));
        world.say(cyd, &name, "first");
        let first = log(&mut world, ada, chat).len() as u64;
        if is_rekeyed {
            world.change(&[ada], Command::Rotate);
            world.run_for(1_000);
        }
        world.filter(move |who, frame| match frame {
            Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) => {
                moved.backlog.clear();
                Verdict::Pass
            }
            Frame::Down(_, Some(Request::Read(read)))
                if who == cyd && read.filter == Filter::All =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        world.rebuild(cyd);
        world.say(cyd, &name, "second");

        pass_off(&mut world, bob, first);
        world.restart(bob);
        world.run_for(3_000);
        assert_eq!(world.shown(bob), [""; 0], "{is_rekeyed}");
        world.release();
        world.run_for(60_000);
        assert_eq!(world.shown(bob), ["first", "second"], "{is_rekeyed}");
    }
}

#[test]
fn a_message_that_was_passed_off_behind_a_placeholder_is_found_once_that_opens() {
    let (mut world, [ada, bob, cyd]) = people(34);
    let chat = world.create_group(ada, "club", &["cyd"]);
    let name = chat.to_string();
    world.say(cyd, &name, "not for bob");
    let (victim, mut rng) = (world.keys(bob).0, world.rng.clone());
    world.stop(bob);
    on_appends(&mut world, ada, Verdict::Pass, move |append| {
        let seals = append.seals.iter_mut().filter(|(account, _)| *account == victim);
        seals.for_each(|(_, seal)| *seal = lanternpost_crypto::Seal::junk(&mut rng));
        true
    });
    world.chat(ada, add(chat, "bob"));
    world.say(cyd, &name, "first");
    let first = log(&mut world, ada, chat).len() as u64;
    world.say(cyd, &name, "second");
    [ada, cyd].into_iter().for_each(|who| world.stop(who));

    pass_off(&mut world, bob, first);
    world.restart(bob);
    world.run_for(15_000);
    let history = ChatCommand::History { chat: chat.into(), after: 0, limit: 9 };
    let held = world.chat(bob, history);
    assert!(matches!(held, lanternpost_client::ChatReply::Messages(all) if all.len() == 1));
    world.release();
    world.restart(ada);
    world.run_for(60_000);
    assert_eq!(world.texts(bob, &name), ["first", "second"]);
    assert!(world.shown(bob).contains(&"first".to_owned()));
}

#[test]
#[should_panic(expected = "the first was passed off")]
fn limit_a_message_from_before_0_4_0_shows_a_joiner_that_another_was_withheld() {
    let (mut world, [ada, bob, cyd]) = people(35);
    let chat = world.create_group(ada, "club", &["cyd"]);
    world.say(cyd, &chat.to_string(), "not for bob");
    world.stop(bob);
    world.chat(ada, add(chat, "bob"));
    world.say(cyd, &chat.to_string(), "first");
    let entries = log(&mut world, ada, chat);
    // An envelope with no sequel, as those versions wrote it.
    let second = super::receiving::seal(&mut world, cyd, &entries, Some(b"\x01\x00second"));
    super::receiving::save(&mut world, cyd, second);
    pass_off(&mut world, bob, entries.len() as u64);
    world.restart(bob);
    world.run_for(3_000);
    assert!(world.shown(bob) != ["second"], "the first was passed off");
}
