//! Bugs at the edges of the promises. Each test asks for what the promise says, and each
//! known issue fails.

use lanternpost_client::{
    ChangeStatus, ChatCommand, ChatEvent, ChatId, ChatRef, ChatReply, Command, Event, Outgoing,
    Person, SendId, SendStatus, Sent,
};
use lanternpost_crypto::Seal;
use lanternpost_sim::{Backup, Frame, Verdict, Who, World};
use lanternpost_wire::limits::PIPELINE_WINDOW;
use lanternpost_wire::{Answer, FromNode, Request};

/// Ada, bob and cyd, in ada's group `club`.
fn club(seed: u64) -> (World, [Who; 3], ChatId) {
    let mut world = World::new(seed, 3);
    let devices = ["ada", "bob", "cyd"].map(|name| world.sign_up(name).0);
    let chat = world.create_group(devices[0], "club", &["bob", "cyd"]);
    devices.iter().for_each(|&who| world.sync(who));
    (world, devices, chat)
}

fn restore(world: &mut World, backup: &Backup) {
    world.restore(backup);
    world.run_for(8_000);
}

fn send_under_key(world: &mut World, who: Who, chat: ChatId) -> Sent {
    let (chat, key) = (ChatRef::Id(chat), Some("key".into()));
    let send = ChatCommand::Send { chat, content: "keyed".into(), key };
    let ticket = world.start(who, Command::Chat(send));
    world.finish_send(ticket)
}

/// Has `reader` show a message of which `sender` hears nothing, and switches the sender off.
fn leave_unconfirmed(world: &mut World, sender: Who, reader: Who) {
    world.say(sender, "club", "before");
    world.filter(move |who, frame| match frame {
        Frame::Down(..) if who == sender => Verdict::Drop,
        _ => Verdict::Pass,
    });
    assert_eq!(world.send(sender, "club", "in doubt").status, SendStatus::Unconfirmed);
    assert_eq!(world.shown(reader), ["before", "in doubt"]);
    world.crash(sender);
    world.release();
}

/// How a device's unconfirmed sends have ended.
fn settled(world: &World, who: Who) -> Vec<SendStatus> {
    let end = |event: &Event| match event {
        Event::Chat(ChatEvent::Settled { status, .. }) => Some(status.clone()),
        _ => None,
    };
    world.events(who).iter().filter_map(end).collect()
}

#[test]
fn a_send_that_was_shown_is_not_refused_after_a_restore() {
    let (mut world, [ada, bob, _], _) = club(1);
    let backup = world.back_up();
    leave_unconfirmed(&mut world, ada, bob);
    restore(&mut world, &backup);
    world.restart(ada);
    world.run_for(30_000);
    assert_eq!(settled(&world, ada), [SendStatus::Unconfirmed]);
    assert!(
        matches!(world.chat(ada, ChatCommand::Unsettled), ChatReply::Unsettled(it) if it.is_empty())
    );

    // A send that began after the restore can still be called refused.
    world.say(ada, "club", "after");
    world.filter(|_, frame| match frame {
        Frame::Up(call) if matches!(call.request, Request::Append(_)) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    assert_eq!(world.send(ada, "club", "never").status, SendStatus::Unconfirmed);
    world.run_for(5_000);
    assert!(matches!(settled(&world, ada).last(), Some(SendStatus::Refused(_))));
}

#[test]
#[should_panic(expected = "the send stays unconfirmed for good")]
fn limit_a_send_that_is_in_doubt_at_a_restore_ends_as_saved_or_refused() {
    let (mut world, [ada, bob, _], _) = club(1);
    let backup = world.back_up();
    leave_unconfirmed(&mut world, ada, bob);
    restore(&mut world, &backup);
    world.restart(ada);
    world.run_for(30_000);
    // It was shown, so a refusal would be untrue.
    assert_eq!(settled(&world, ada), [SendStatus::Saved], "the send stays unconfirmed for good");
}

#[test]
fn a_removed_devices_send_under_a_new_key_ends_as_refused_after_a_long_chain() {
    send_under_a_new_key_when_removed(1 + PIPELINE_WINDOW);
    send_under_a_new_key_when_removed(2_500);
}

#[test]
fn a_removed_device_does_not_refuse_a_key_that_it_used_far_back_and_has_forgotten() {
    let (mut world, [ada, _, _], chat) = club(17);
    let laptop = world.link(&[ada]);
    assert_eq!(send_under_key(&mut world, laptop, chat).status, SendStatus::Saved);
    (0..2_500).for_each(|_| _ = world.say(laptop, "club", "later"));
    world.remove(&[ada], laptop);
    world.rebuild(laptop);
    let first = send_under_key(&mut world, laptop, chat).status;
    world.run_for(30_000);
    let end = settled(&world, laptop).pop().unwrap_or(first);
    assert!(!matches!(end, SendStatus::Refused(_)), "{end:?}");
}

#[test]
fn a_removed_devices_send_under_a_new_key_ends_as_refused() {
    send_under_a_new_key_when_removed(1);
}

fn send_under_a_new_key_when_removed(earlier: usize) {
    let (mut world, [ada, bob, _], chat) = club(17);
    let laptop = world.link(&[ada]);
    let removal = Command::Remove(vec![world.keys(laptop).1.id()]);
    (0..earlier).for_each(|_| _ = world.say(laptop, "club", "before"));
    world.crash(laptop);
    assert_eq!(world.change(&[ada], removal), ChangeStatus::Confirmed);
    world.restart(laptop);
    let first = send_under_key(&mut world, laptop, chat).status;
    world.run_for(30_000);
    assert_eq!(world.texts(bob, "club"), vec!["before"; earlier]);
    let end = settled(&world, laptop).pop().unwrap_or(first);
    assert!(matches!(end, SendStatus::Refused(_)), "the send stays unconfirmed for good");
}

#[test]
fn a_key_whose_first_try_a_restore_may_have_lost_is_saved_again_or_never_refused() {
    for is_removed in [false, true] {
        let (mut world, [ada, bob, cyd], chat) = club(15);
        world.say(bob, "club", "before");
        let backup = world.back_up();
        world.filter(move |who, frame| match frame {
            Frame::Down(..) if who == bob => Verdict::Drop,
            _ => Verdict::Pass,
        });
        assert_eq!(send_under_key(&mut world, bob, chat).status, SendStatus::Unconfirmed);
        assert_eq!(world.shown(cyd), ["before", "keyed"]);
        world.crash(bob);
        world.release();
        restore(&mut world, &backup);
        if is_removed {
            let people = vec![Person::Name("bob".into())];
            world.chat(ada, ChatCommand::RemoveFromGroup { chat: chat.into(), people });
        }
        world.restart(bob);
        world.run_for(30_000);
        world.chat(bob, ChatCommand::TakeSettled);
        let sent = send_under_key(&mut world, bob, chat);
        let expected = if is_removed { SendStatus::Unconfirmed } else { SendStatus::Saved };
        assert_eq!((&sent.status, sent.is_worth_repeating()), (&expected, false));
        world.run_for(5_000);
        assert!(settled(&world, bob).iter().all(|end| *end == SendStatus::Unconfirmed));
        assert_eq!(world.shown(cyd), ["before", "keyed"]);
    }
}

#[test]
fn a_key_that_0_2_0_left_in_doubt_keeps_its_id_after_a_restore() {
    for is_removed in [false, true] {
        let (mut world, [ada, bob, cyd], chat) = club(15);
        world.say(bob, "club", "before");
        let backup = world.back_up();
        world.filter(move |who, frame| match frame {
            Frame::Down(..) if who == bob => Verdict::Drop,
            _ => Verdict::Pass,
        });
        let signature = world.keys(bob).1.signing().sign("lanternpost 1 send key", b"key");
        let hash = lanternpost_crypto::Hash::of("lanternpost 1 keyed message id", &[&signature.0]);
        let id = lanternpost_wire::MessageId(std::array::from_fn(|at| hash.0[at]));
        let first =
            ChatCommand::Submit(Outgoing::new(chat.into(), SendId::Callers(id), "keyed".into()));
        let ticket = world.start(bob, Command::Chat(first));
        assert_eq!(world.finish_send(ticket).status, SendStatus::Unconfirmed);
        world.crash(bob);
        world.release();
        restore(&mut world, &backup);
        if is_removed {
            let people = vec![Person::Name("bob".into())];
            world.chat(ada, ChatCommand::RemoveFromGroup { chat: chat.into(), people });
        }
        world.restart(bob);
        world.run_for(30_000);
        assert_eq!(settled(&world, bob), [SendStatus::Unconfirmed]);
        let sent = send_under_key(&mut world, bob, chat);
        let expected = if is_removed { SendStatus::Unconfirmed } else { SendStatus::Saved };
        assert_eq!((sent.id, &sent.status, sent.is_worth_repeating()), (id, &expected, false));
        world.run_for(5_000);
        assert_eq!(world.shown(cyd), ["before", "keyed"]);
    }
}

/// How a send that was shown ends after a rollback, which may lose its sender's message before it too.
fn end_after_a_rollback(loses_more: bool, skips: bool, behind_ms: i64) -> Vec<SendStatus> {
    let (mut world, [ada, bob, _], _) = club(16);
    let earlier = world.copy_disks();
    world.say(ada, "club", "before");
    world.run_for(1_000);
    let later = world.copy_disks();
    world.sync(ada);
    world.filter(move |who, frame| match frame {
        Frame::Down(..) if who == ada => Verdict::Drop,
        _ => Verdict::Pass,
    });
    assert_eq!(world.send(ada, "club", "in doubt").status, SendStatus::Unconfirmed);
    assert_eq!(world.shown(bob), ["before", "in doubt"]);
    world.crash(ada);
    world.release();
    world.node_ids().into_iter().for_each(|node| world.skew_clock(node, -behind_ms));
    let disks = if loses_more { earlier } else { later };
    if skips {
        world.roll_back_and_skip(disks)
    } else {
        world.roll_back(disks)
    }
    world.restart(ada);
    world.run_for(30_000);
    settled(&world, ada)
}

#[test]
fn a_send_that_was_shown_is_not_refused_after_a_rollback_that_lost_the_one_before_it() {
    assert_eq!(end_after_a_rollback(true, false, 0), [SendStatus::Unconfirmed]);
}

#[test]
fn a_send_that_was_shown_is_not_refused_after_a_rollback_that_lost_nothing_else() {
    let ends = end_after_a_rollback(false, true, 0);
    assert_eq!(ends, [SendStatus::Unconfirmed], "a message that was shown is called refused");
}

#[test]
fn a_send_that_was_shown_is_not_refused_after_a_rollback_that_set_the_clocks_back() {
    assert_eq!(end_after_a_rollback(false, true, 3_600_000), [SendStatus::Unconfirmed]);
}

#[test]
#[should_panic(expected = "a message that was shown is called refused")]
fn limit_a_send_that_was_shown_is_not_refused_after_a_rollback_that_skips_nothing() {
    let ends = end_after_a_rollback(false, false, 0);
    assert_eq!(ends, [SendStatus::Unconfirmed], "a message that was shown is called refused");
}

/// The sender and every disk end as in the story above. Only a later send can be refused.
#[test]
fn a_send_that_was_lost_on_its_way_is_refused_unless_a_power_cut_follows() {
    let (mut world, [ada, bob, _], _) = club(16);
    world.say(ada, "club", "before");
    world.sync(ada);
    world.filter(move |who, _| if who == ada { Verdict::Drop } else { Verdict::Pass });
    assert_eq!(world.send(ada, "club", "in doubt").status, SendStatus::Unconfirmed);
    world.crash(ada);
    world.release();
    world.node_ids().into_iter().for_each(|node| world.cut_power(node));
    world.node_ids().into_iter().for_each(|node| world.start_node(node));
    world.restart(ada);
    world.run_for(30_000);
    assert_eq!(settled(&world, ada), [SendStatus::Unconfirmed]);

    world.run_for(40_000);
    world.say(ada, "club", "after");
    world.sync(ada);
    world.filter(|_, frame| match frame {
        Frame::Up(call) if matches!(call.request, Request::Append(_)) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    assert_eq!(world.send(ada, "club", "later").status, SendStatus::Unconfirmed);
    world.release();
    world.run_for(30_000);
    let ends = settled(&world, ada);
    assert!(matches!(ends[..], [_, SendStatus::Refused(_)]), "{ends:?}");
    assert_eq!(world.shown(bob), ["before", "after"]);
}

#[test]
fn a_send_that_was_shown_is_not_refused_after_a_restore_and_its_senders_removal() {
    let (mut world, [ada, bob, cyd], chat) = club(11);
    let backup = world.back_up();
    leave_unconfirmed(&mut world, bob, cyd);
    restore(&mut world, &backup);
    let people = vec![Person::Name("bob".into())];
    world.chat(ada, ChatCommand::RemoveFromGroup { chat: chat.into(), people });
    world.restart(bob);
    world.run_for(30_000);
    assert_eq!(settled(&world, bob), [SendStatus::Unconfirmed]);
}

#[test]
fn a_removed_device_settles_its_unconfirmed_send() {
    let (mut world, [ada, bob, _], _) = club(2);
    let laptop = world.link(&[ada]);
    let removal = Command::Remove(vec![world.keys(laptop).1.id()]);
    leave_unconfirmed(&mut world, laptop, bob);
    assert_eq!(world.change(&[ada], removal), ChangeStatus::Confirmed);
    world.restart(laptop);
    world.run_for(30_000);
    assert!(world.status(laptop).removed);
    assert_eq!(settled(&world, laptop), [SendStatus::Saved], "the send is never settled");
}

#[test]
fn a_later_sync_settles_the_send_of_a_device_that_already_knows_of_its_removal() {
    let (mut world, [ada, bob, _], _) = club(2);
    let laptop = world.link(&[ada]);
    let removal = Command::Remove(vec![world.keys(laptop).1.id()]);
    leave_unconfirmed(&mut world, laptop, bob);
    assert_eq!(world.change(&[ada], removal), ChangeStatus::Confirmed);
    world.filter(|_, frame| match frame {
        Frame::Up(call) if matches!(call.request, Request::CancelAttempts { .. }) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.restart(laptop);
    assert!(world.status(laptop).removed);
    world.crash(laptop);
    world.release();
    world.restart(laptop);
    assert!(world.call(laptop, Command::Sync).is_err());
    assert_eq!(settled(&world, laptop), [SendStatus::Saved], "the sync ended first");
}

#[test]
fn a_refusal_in_an_outage_says_that_another_copy_of_the_home_may_have_used_the_key() {
    let (mut world, [ada, bob, _], chat) = club(3);
    world.say(ada, "club", "before");
    world.sync(ada);
    let copy = world.storage(ada).snapshot();
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(_), _) if who == ada => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let twin = world.add_device_on(copy, Default::default());
    assert_eq!(send_under_key(&mut world, twin, chat).status, SendStatus::Saved);
    assert_eq!(world.texts(bob, "club"), ["before", "keyed"]);
    world.node_ids().into_iter().for_each(|node| world.kill_node(node));
    world.run_for(2_000);
    let sent = send_under_key(&mut world, ada, chat);
    assert!(matches!(&sent.status, SendStatus::Refused(why) if why.contains("is unknown")));
    assert_eq!(sent.key, Some(lanternpost_client::KeyStatus::Unknown));
}

#[test]
#[should_panic(expected = "the contact can't write to the account")]
fn limit_a_contact_that_holds_an_overtaken_replacement_of_shares_can_still_write() {
    let mut world = World::new(5, 3);
    let (phone, shares) = world.sign_up("ada");
    let tablet = world.link(&[phone]);
    let (bob, _) = world.sign_up("bob");
    world.say(bob, "@ada", "kept");
    let backup = world.back_up_as_follower();
    world.crash(tablet);
    world.replace_shares(phone, &shares).expect("they are replaced");
    world.say(phone, "@bob", "lost");
    world.sync(bob);
    [phone, bob].into_iter().for_each(|who| world.crash(who));
    restore(&mut world, &backup);
    world.restart(tablet);
    world.replace_shares(tablet, &shares).expect("they are replaced again");
    world.restart(bob);
    world.run_for(30_000);
    world.send(bob, "@ada", "this would give the fact back");
    world.run_for(30_000);
    let status = world.send(bob, "@ada", "after").status;
    assert_eq!(status, SendStatus::Saved, "the contact can't write to the account");
}

#[test]
fn history_stays_history_after_a_link_during_a_shards_outage() {
    let (mut world, [ada, bob, _], chat) = club(7);
    let (tablet, code) = world.offer("ada");
    [ada, tablet].into_iter().for_each(|who| world.crash(who));
    world.say(bob, "club", "old");
    // The group's shard is out of the approver's reach.
    world.filter(move |who, frame| match frame {
        _ if who != ada => Verdict::Pass,
        Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) => {
            moved.heads.retain(|head| head.chat != chat);
            moved.backlog.retain(|stored| stored.entry.chat != chat);
            moved.complete = false;
            Verdict::Pass
        }
        Frame::Down(_, Some(Request::Read(_) | Request::Open(_))) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.restart(ada);
    let approval = Command::Approve { code };
    let early = world.call(ada, approval.clone());
    world.release();
    assert_eq!(world.change(&[ada], approval), ChangeStatus::Done);
    world.say(bob, "club", "new");
    world.restart(tablet);
    assert_eq!(world.texts(tablet, "club"), ["old", "new"]);
    assert_eq!(world.shown(tablet), ["new"], "history is shown as new");
    assert!(early.is_err_and(|it| it.is_passing()));
}

#[test]
fn a_repaired_text_is_marked_and_its_message_keeps_its_place_in_its_senders_order() {
    let (mut world, [ada, bob, cyd], _) = club(8);
    let (victim, mut rng) = (world.keys(cyd).0, world.rng.clone());
    world.set_online(cyd, false);
    world.change(&[ada], Command::Rotate);
    world.run_for(100);
    world.filter(move |who, frame| {
        if let Frame::Up(call) = frame
            && let Request::Append(append) = &mut call.request
            && who == ada
        {
            let seals = append.seals.iter_mut().filter(|(account, _)| *account == victim);
            seals.for_each(|(_, seal)| *seal = Seal::junk(&mut rng));
        }
        Verdict::Pass
    });
    world.say(ada, "club", "spoiler");
    world.release();
    let first = world.say(bob, "club", "first").id;
    let second = world.say(bob, "@cyd", "second").id;
    [ada, bob].into_iter().for_each(|who| world.crash(who));
    world.set_online(cyd, true);
    world.run_for(11_000);
    let inbox = |world: &mut World| {
        let read = world.chat(cyd, ChatCommand::Inbox { after: 0, limit: 9 });
        let ChatReply::Messages(all) = read else { panic!("no inbox") };
        Vec::from_iter(all.into_iter().filter(|it| it.from == "bob"))
    };
    // A reader takes what there is before the repair.
    inbox(&mut world);
    world.restart(bob);
    world.run_for(20_000);
    let (repairs, new): (Vec<_>, Vec<_>) =
        inbox(&mut world).into_iter().partition(|it| it.is_repair);
    assert_eq!(
        Vec::from_iter(repairs.iter().map(|it| (it.id, it.content.text()))),
        [(first, Some("first"))]
    );
    assert_eq!(
        Vec::from_iter(new.iter().map(|it| it.id)),
        [first, second],
        "the repaired text is out of order"
    );
}

#[test]
fn a_message_that_is_saved_again_from_far_back_has_one_seq() {
    let mut world = World::new(10, 3);
    let (ada, _) = world.sign_up("ada");
    let chat = world.create_group(ada, "club", &[]);
    let backup = world.back_up();
    assert_eq!(send_under_key(&mut world, ada, chat).status, SendStatus::Saved);
    for _ in 0..64 {
        let tickets = Vec::from_iter((0..256).map(|_| world.start_send(ada, "club", "lost")));
        for ticket in tickets {
            assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
        }
    }
    restore(&mut world, &backup);
    assert_eq!(send_under_key(&mut world, ada, chat).status, SendStatus::Saved);
    let laptop = world.link(&[ada]);
    let [old, new] = [ada, laptop].map(|who| {
        let history = world.history(who, "club");
        history.iter().find(|it| it.content.text() == Some("keyed")).expect("it is held").seq
    });
    assert_eq!(old, new, "the message has two seqs");
}

#[test]
fn a_message_in_flight_at_a_restore_is_given_no_second_seq() {
    for (is_kept, is_resumed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, [ada, bob, _], chat) = club(12);
        world.say(ada, "club", "before");
        let older = world.back_up();
        world.filter(move |who, frame| match frame {
            Frame::Down(..) if who == ada => Verdict::Drop,
            _ => Verdict::Pass,
        });
        let (chat, id) = (ChatRef::Id(chat), lanternpost_wire::MessageId([0xff; 16]));
        let first =
            ChatCommand::Submit(Outgoing::new(chat.clone(), SendId::Fresh(id), "in flight".into()));
        let mut ticket = world.start(ada, Command::Chat(first));
        world.run_for(100);
        let backup = if is_kept { world.back_up() } else { older };
        world.restore(&backup);
        world.release();
        if is_resumed {
            world.crash(ada);
            world.restart(ada);
            let again = ChatCommand::Submit(
                Outgoing::new(chat.clone(), SendId::Fresh(id), "in flight".into()).resumed(),
            );
            ticket = world.start(ada, Command::Chat(again));
        }
        let sent = world.finish_send(ticket);
        world.run_for(5_000);
        let end = settled(&world, ada).pop().unwrap_or(sent.status.clone());
        assert_eq!(end, if is_kept { SendStatus::Saved } else { SendStatus::Unconfirmed });
        assert!(is_kept || sent.cause.is_some() && sent.is_worth_repeating());
        assert!(
            matches!(world.chat(ada, ChatCommand::Unsettled), ChatReply::Unsettled(it) if it.is_empty())
        );
        world.say(ada, "club", "after");

        let laptop = world.link(&[bob]);
        let place = |event: &Event| match event {
            Event::Chat(ChatEvent::Message(message)) => Some((message.id, message.seq)),
            _ => None,
        };
        let shown = Vec::from_iter(world.events(bob).iter().filter_map(place));
        assert_eq!(world.shown(bob), ["before", "in flight", "after"]);
        for (who, count) in [(bob, 3), (laptop, 2 + usize::from(is_kept))] {
            let held = world.history(who, "club");
            assert_eq!(held.len(), count);
            assert!(held.iter().all(|it| shown.contains(&(it.id, it.seq))), "it has two seqs");
        }

        // Whoever names it again has it saved, and no one is shown it twice.
        let named =
            ChatCommand::Submit(Outgoing::new(chat, SendId::InHome(id), "in flight".into()));
        let ticket = world.start(ada, Command::Chat(named));
        assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
        assert_eq!(world.texts(laptop, "club").len(), 3);
        assert_eq!(world.shown(bob), ["before", "in flight", "after"]);
    }
}

#[test]
#[should_panic(expected = "it was shown under another seq")]
fn limit_a_message_that_is_saved_again_under_its_key_keeps_the_seq_under_which_it_was_shown() {
    let (mut world, [ada, bob, _], _) = club(12);
    world.say(ada, "club", "before");
    let backup = world.back_up();
    world.filter(move |who, frame| match frame {
        Frame::Down(..) if who == ada => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let ticket = world.start_send_under(ada, "club", "in flight", Some("key"));
    world.run_for(100);
    assert_eq!(world.shown(bob), ["before", "in flight"]);
    world.restore(&backup);
    world.release();
    assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    world.run_for(2_000);

    let laptop = world.link(&[bob]);
    let held = Vec::from_iter(world.history(laptop, "club").iter().map(|it| it.seq));
    assert_eq!(held.len(), 2);
    let seq = |event: &Event| match event {
        Event::Chat(ChatEvent::Message(message)) => Some(message.seq),
        _ => None,
    };
    let shown = Vec::from_iter(world.events(bob).iter().filter_map(seq));
    assert_eq!(shown, held, "it was shown under another seq");
}

#[test]
fn a_removed_device_learns_whether_its_send_under_a_key_was_saved() {
    for arrives in [true, false] {
        let (mut world, [ada, bob, _], chat) = club(13);
        let laptop = world.link(&[ada]);
        let removal = Command::Remove(vec![world.keys(laptop).1.id()]);
        world.say(laptop, "club", "before");
        world.filter(move |who, frame| match frame {
            _ if who != laptop => Verdict::Pass,
            Frame::Up(call) if matches!(call.request, Request::Append(_)) && !arrives => {
                Verdict::Drop
            }
            Frame::Down(FromNode::Notice(_), _) => Verdict::Drop,
            Frame::Down(
                _,
                Some(
                    Request::Append(_)
                    | Request::CancelAttempts { .. }
                    | Request::Read(_)
                    | Request::ChangesSince { .. },
                ),
            ) => Verdict::Drop,
            _ => Verdict::Pass,
        });
        assert_eq!(send_under_key(&mut world, laptop, chat).status, SendStatus::Unconfirmed);
        world.crash(laptop);
        world.release();
        assert_eq!(world.change(&[ada], removal), ChangeStatus::Confirmed);
        world.say(bob, "club", "later");
        world.filter(move |who, frame| {
            if let Frame::Down(FromNode::Answer { result: Ok(Answer::Chat(state)), .. }, _) = frame
            {
                assert!(
                    who != laptop || (state.head, &state.key, &state.reseat) == (0, &None, &None)
                );
            }
            Verdict::Pass
        });
        world.restart(laptop);
        assert!(world.call(laptop, Command::Sync).is_err());
        let ends =
            Vec::from_iter(settled(&world, laptop).iter().map(|it| *it == SendStatus::Saved));
        assert_eq!(ends, [arrives]);
        assert_eq!(world.texts(bob, "club").contains(&"keyed".to_owned()), arrives);
    }
}

#[test]
fn a_removed_device_with_a_long_chain_settles_its_send_once() {
    let (mut world, [ada, _, _], chat) = club(17);
    let laptop = world.link(&[ada]);
    let removal = Command::Remove(vec![world.keys(laptop).1.id()]);
    (0..=PIPELINE_WINDOW).for_each(|_| _ = world.say(laptop, "club", "before"));
    world.crash(laptop);
    assert_eq!(world.change(&[ada], removal), ChangeStatus::Confirmed);
    world.restart(laptop);
    assert_eq!(send_under_key(&mut world, laptop, chat).status, SendStatus::Unconfirmed);
    world.run_for(30_000);
    assert!(
        matches!(settled(&world, laptop)[..], [SendStatus::Refused(_)]),
        "the send is never settled"
    );
    assert!(
        matches!(world.chat(laptop, ChatCommand::Unsettled), ChatReply::Unsettled(it) if it.is_empty())
    );
}

#[test]
fn a_removed_device_settles_a_send_under_a_key_that_it_had_to_encrypt_again() {
    let (mut world, [ada, bob, _], chat) = club(14);
    let laptop = world.link(&[ada]);
    let removal = Command::Remove(vec![world.keys(laptop).1.id()]);
    world.say(laptop, "club", "before");
    let mut is_deaf = false;
    world.filter(move |who, frame| match frame {
        _ if who != laptop => Verdict::Pass,
        Frame::Down(FromNode::Notice(_), _) => Verdict::Drop,
        Frame::Down(FromNode::Answer { result, .. }, _) => {
            is_deaf |= matches!(result, Ok(Answer::Saved(_)));
            if is_deaf { Verdict::Drop } else { Verdict::Pass }
        }
        _ => Verdict::Pass,
    });
    // The laptop misses the new key, so the store refuses its first copy.
    let people = vec![Person::Name("cyd".into())];
    world.chat(ada, ChatCommand::RemoveFromGroup { chat: chat.into(), people });
    assert_eq!(send_under_key(&mut world, laptop, chat).status, SendStatus::Unconfirmed);
    assert_eq!(world.shown(bob), ["before", "keyed"]);
    world.crash(laptop);
    world.release();
    assert_eq!(world.change(&[ada], removal), ChangeStatus::Confirmed);
    world.restart(laptop);
    world.run_for(30_000);
    assert_eq!(settled(&world, laptop), [SendStatus::Saved], "the send is never settled");
}
