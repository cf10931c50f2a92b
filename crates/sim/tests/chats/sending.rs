//! A send is saved once, refused for good, or settled later (D6).

use lanternpost_client::{Abandoned, ChatReply, Command, Content, Error, Outgoing, Reply, SendId};

use super::*;

fn send_once(world: &mut World, who: Who, key: &str, text: &str) -> MessageId {
    let (chat, key) = (ChatRef::Name("bob".into()), Some(key.to_owned()));
    match world.chat(who, ChatCommand::Send { chat, content: text.into(), key }) {
        ChatReply::Sent(sent) if sent.status == SendStatus::Saved => sent.id,
        other => panic!("not saved: {other:?}"),
    }
}

#[test]
fn pipelined_sends_keep_their_order_through_bad_weather_and_rotations() {
    let (mut world, [ada, bob]) = people(1);
    world.weather.overtaken = 0.05;
    world.weather.repeated = 0.05;
    world.weather.late_ms = 20;
    world.timeout_ms = 60_000;
    let texts = numbered(600);
    let tickets: Vec<_> = texts.iter().map(|text| world.start_send(ada, "@bob", text)).collect();
    for _ in 0..3 {
        world.change(&[bob], Command::Rotate);
        world.disconnect(ada);
    }
    for ticket in tickets {
        assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    }
    assert_eq!(world.texts(bob, "@ada"), texts);
    assert_eq!(world.shown(bob), texts);
}

#[test]
fn a_refused_send_never_appears_even_if_its_duplicate_arrives_later() {
    let (mut world, [ada, bob]) = people(2);
    world.say(ada, "@bob", "before");
    on_appends(&mut world, ada, Verdict::Copy, |_| true);
    let others: Vec<_> = (1..=3).filter(|node| *node != world.nodes_of(ada)[0]).collect();
    others.iter().for_each(|&node| world.kill_node(node));
    world.run_for(2_000);
    let sent = world.send(ada, "@bob", "refused");
    assert!(matches!(sent.status, SendStatus::Refused(_)), "{sent:?}");
    others.iter().for_each(|&node| world.start_node(node));
    world.run_for(5_000);
    world.release();
    world.run_for(1_000);
    world.say(ada, "@bob", "after");
    assert_eq!(world.texts(bob, "@ada"), ["before", "after"]);
}

#[test]
fn an_unconfirmed_send_is_fenced_before_it_is_called_refused() {
    let (mut world, [ada, bob]) = people(3);
    world.say(ada, "@bob", "before");
    on_appends(&mut world, ada, Verdict::Hold, |_| true);
    let sent = world.send(ada, "@bob", "late");
    assert_eq!(sent.status, SendStatus::Unconfirmed);
    world.run_for(1_000);
    assert_eq!(settled(&world, ada), [(sent.id, false)]);
    world.release();
    world.run_for(1_000);
    assert_eq!(world.texts(bob, "@ada"), ["before"]);
}

#[test]
fn an_unconfirmed_send_that_was_saved_settles_as_saved_and_the_same_text_can_be_sent_again() {
    let (mut world, [ada, bob]) = people(4);
    world.say(ada, "@bob", "before");
    lose_answers(&mut world, ada);
    world.timeout_ms = 500;
    let sent = world.send(ada, "@bob", "twice");
    assert_eq!(sent.status, SendStatus::Unconfirmed);
    world.release();
    world.say(ada, "@bob", "twice");
    assert_eq!(settled(&world, ada), [(sent.id, true)]);
    for (who, chat) in [(ada, "@bob"), (bob, "@ada")] {
        assert_eq!(world.texts(who, chat), ["before", "twice", "twice"]);
    }
}

#[test]
fn an_entry_whose_answer_is_lost_while_the_key_goes_stale_shows_once_and_is_chained_to() {
    let (mut world, [ada, bob]) = people(5);
    let chat = world.say(ada, "@bob", "4").chat;
    lose_answers(&mut world, ada);
    let five = world.start_send(ada, "@bob", "5");
    world.run_for(50);
    world.release();
    world.set_online(ada, false);
    world.change(&[bob], Command::Rotate);
    world.say(bob, "@ada", "new key");
    let six = world.start_send(ada, "@bob", "6");
    world.set_online(ada, true);
    for ticket in [five, six] {
        assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    }
    assert_eq!(world.texts(bob, "@ada"), ["4", "5", "new key", "6"]);
    let log = log(&mut world, ada, chat);
    assert_eq!(log.last().map(|six| six.entry.prev), Some(log[2].entry.hash()));
}

#[test]
fn after_a_crash_at_any_step_the_first_send_shows_before_the_second_if_it_was_saved() {
    let mut outcomes = std::collections::BTreeSet::new();
    for delay_ms in 0..24 {
        let (mut world, [ada, bob]) = people(6);
        world.say(ada, "@bob", "before");
        if delay_ms % 2 == 1 {
            world.change(&[bob], Command::Rotate);
        }
        if delay_ms % 3 == 2 {
            on_appends(&mut world, ada, Verdict::Hold, |_| true);
        }
        let first = world.start_send(ada, "@bob", "first");
        world.run_for(delay_ms);
        world.crash(ada);
        let answered = world.finish(first).is_ok();
        world.filter(|_, _| Verdict::Pass);
        world.restart(ada);
        world.say(ada, "@bob", "second");
        world.release();
        world.run_for(500);
        let saved = answered || settled(&world, ada).iter().any(|(_, saved)| *saved);
        let expected =
            if saved { &["before", "first", "second"][..] } else { &["before", "second"] };
        assert_eq!(world.shown(bob), expected, "killed after {delay_ms} ms");
        outcomes.insert((answered, saved, settled(&world, ada).len()));
    }
    assert!(outcomes.is_superset(&[(true, true, 0), (false, true, 1), (false, false, 1)].into()));
}

#[test]
fn a_rewound_device_regains_everything_and_its_new_message_shows_once() {
    let (mut world, [ada, bob]) = people(7);
    world.say(ada, "@bob", "one");
    let copy = world.storage(ada).snapshot();
    world.say(ada, "@bob", "two");
    world.change(&[ada], Command::Rotate);
    world.say(bob, "@ada", "three");
    world.say(ada, "@bob", "four");
    world.crash(ada);
    *world.storage(ada) = copy;
    world.restart(ada);
    world.say(ada, "@bob", "five");
    assert_eq!(world.texts(ada, "@bob"), ["one", "two", "three", "four", "five"]);
    world.sync(bob);
    assert_eq!(world.shown(bob), ["one", "two", "four", "five"]);
}

#[test]
fn two_copies_of_a_device_can_send_at_once() {
    let (mut world, [ada, bob]) = people(8);
    world.say(ada, "@bob", "first");
    let copy = world.storage(ada).snapshot();
    let clone = world.add_device_on(copy, Default::default());
    let texts = numbered(40);
    let senders = [ada, clone].into_iter().cycle();
    let tickets: Vec<_> =
        senders.zip(&texts).map(|(who, text)| world.start_send(who, "@bob", text)).collect();
    for ticket in tickets {
        assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    }
    let mut got = world.texts(bob, "@ada").split_off(1);
    got.sort_by_key(|text| text.parse::<usize>().ok());
    assert_eq!(got, texts);
}

#[test]
fn a_keyed_send_is_saved_once_even_long_after_and_with_the_cache_deleted() {
    let (mut world, [ada, bob]) = people(9);
    let id = send_once(&mut world, ada, "order 17", "paid");
    assert_eq!(send_once(&mut world, ada, "order 17", "paid"), id);
    say_all(&mut world, ada, "@bob", &numbered(2_500));
    world.rebuild(ada);
    assert_eq!(send_once(&mut world, ada, "order 17", "paid"), id);
    assert_ne!(send_once(&mut world, ada, "order 18", "paid"), id);
    let Answer::Chat(state) = ({
        let chat = world.history(bob, "@ada")[0].chat;
        ask_as(&mut world, ada, Request::Open(chat))
    }) else {
        panic!("not a state")
    };
    assert_eq!(state.head, 2_503, "one key record, and each message once");
}

#[test]
fn both_sides_can_open_a_conversation_at_once() {
    let (mut world, [ada, bob]) = people(10);
    let tickets = [world.start_send(ada, "@bob", "hi"), world.start_send(bob, "@ada", "hi")];
    for ticket in tickets {
        assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    }
    assert_eq!(world.texts(ada, "@bob"), ["hi", "hi"]);
    assert_eq!(world.texts(bob, "@ada"), ["hi", "hi"]);
}

#[test]
fn bad_sends_fail_at_once_and_name_the_cause() {
    let (mut world, [ada, _]) = people(11);
    let mut error = |chat: &str, content: Content| {
        let Ok(chat) = chat.parse();
        world
            .call(ada, Command::Chat(ChatCommand::Send { chat, content, key: None }))
            .expect_err("it fails")
    };
    assert!(matches!(error("@nobody", "hi".into()), Error::NoSuchName(_)));
    assert!(matches!(error("no such group", "hi".into()), Error::NotFound(_)));
    assert!(matches!(error("@bob", Content::Unreadable), Error::Invalid(_)));
    assert!(error("@bob", "x".repeat(65_537).into()).to_string().contains("65536 bytes"));
    world.say(ada, "@bob", &"x".repeat(65_536));
    assert!(world.now_ms() < 5_000);
}

#[test]
fn full_disks_on_a_majority_of_nodes_are_named_and_nothing_unsaved_is_called_saved() {
    let (mut world, [ada, bob]) = people(12);
    let fill = |world: &mut World, node, text| {
        world.disk(node).set_fault(Some(lanternpost_replica::DiskError::Full));
        let sent = world.send(ada, "@bob", text);
        world.run_for(5_000);
        sent
    };
    assert_eq!(fill(&mut world, 1, "one full").status, SendStatus::Saved);
    let doubtful = fill(&mut world, 2, "two full");
    assert_ne!(doubtful.status, SendStatus::Saved);
    let status = world.send(bob, "@ada", "refused").status;
    assert!(matches!(&status, SendStatus::Refused(why) if why.contains("disk")), "{status:?}");

    (1..=2).for_each(|node| world.disk(node).set_fault(None));
    world.run_for(10_000);
    world.say(ada, "@bob", "room again");
    let late = settled(&world, ada).contains(&(doubtful.id, true)).then_some("two full");
    let expected = [Some("one full"), late, Some("room again")].into_iter().flatten();
    assert_eq!(world.texts(bob, "@ada"), expected.collect::<Vec<_>>());
}

#[test]
fn sends_begun_with_no_majority_are_refused_and_never_left_unconfirmed() {
    for seed in 0..40 {
        let (mut world, [ada, _]) = people(seed);
        world.say(ada, "@bob", "before");
        let survivor = 1 + seed as u16 % 3;
        (1..=3).filter(|node| *node != survivor).for_each(|node| world.kill_node(node));
        world.run_for(500);
        if seed % 2 == 1 {
            world.restart(ada);
        }
        (world.timeout_ms, world.weather.late, world.weather.late_ms) = (2_000, 0.5, 40);
        let send = |text: &String| {
            world.run_for(70);
            world.start_send(ada, "@bob", text)
        };
        for (at, ticket) in
            numbered(80).iter().map(send).collect::<Vec<_>>().into_iter().enumerate()
        {
            let status = world.finish_send(ticket).status;
            assert!(matches!(status, SendStatus::Refused(_)), "{status:?}: send {at}, seed {seed}");
        }
    }
}

#[test]
fn a_send_that_was_turned_down_is_still_refused_after_a_hand_over() {
    // The first copies wait at the node, and later ones are turned down at once.
    for (after_ms, is_kept) in (100..2_000).step_by(190).flat_map(|ms| [(ms, true), (ms, false)]) {
        let (mut world, [ada, _]) = people(after_ms);
        let chat = ChatRef::Id(world.say(ada, "@bob", "before").chat);
        let others: Vec<_> = (1..=3).filter(|node| *node != world.nodes_of(ada)[0]).collect();
        others.iter().for_each(|&node| world.kill_node(node));
        world.run_for(100);
        let (id, hi) = (MessageId([7; 16]), || Content::from("hi"));
        let kept = ChatCommand::Submit(Outgoing::new(chat.clone(), SendId::InHome(id), hi()));
        let new = ChatCommand::Submit(Outgoing::new(chat.clone(), SendId::Fresh(id), hi()));
        let again = ChatCommand::Submit(Outgoing::new(chat, SendId::Fresh(id), hi()).resumed());
        let (first, repeat) = if is_kept { (kept.clone(), kept) } else { (new, again) };
        world.start(ada, Command::Chat(first));
        world.run_for(after_ms);
        let held = world.chat(ada, ChatCommand::HoldSends);
        let still_new = Vec::from_iter((!is_kept).then_some(id));
        assert!(matches!(held, lanternpost_client::ChatReply::Unsent(ids) if ids == still_new));
        world.run_for(after_ms % 400);
        world.crash(ada);
        world.restart(ada);
        let ticket = world.start(ada, Command::Chat(repeat));
        let status = world.finish_send(ticket).status;
        assert!(matches!(status, SendStatus::Refused(_)), "{status:?} after {after_ms} ms");
    }
}

#[test]
fn a_send_that_is_repeated_after_a_kill_is_refused_only_if_it_was_not_saved() {
    for (was_saved, cache_is_behind) in [(true, true), (false, true), (false, false)] {
        let (mut world, [ada, _]) = people(13);
        let chat = ChatRef::Id(world.say(ada, "@bob", "before").chat);
        let (id, content) = (MessageId([7; 16]), Content::from("hi"));
        if was_saved {
            world.chat(
                ada,
                ChatCommand::Submit(Outgoing::new(chat.clone(), SendId::Callers(id), "hi".into())),
            );
        }
        (1..=2).for_each(|node| world.kill_node(node));
        world.crash(ada);
        if cache_is_behind {
            world.storage(ada).clear_cache();
        }
        world.restart(ada);
        let ticket = world.start(
            ada,
            Command::Chat(ChatCommand::Submit(
                Outgoing::new(chat, SendId::Fresh(id), content).resumed(),
            )),
        );
        let status = world.finish_send(ticket).status;
        assert_eq!(status == SendStatus::Unconfirmed, cache_is_behind, "{status:?}");
        (1..=2).for_each(|node| world.start_node(node));
        world.run_for(20_000);
        assert_eq!(
            settled(&world, ada),
            Vec::from_iter(cache_is_behind.then_some((id, was_saved)))
        );
        assert_eq!(world.texts(ada, "@bob").len(), 1 + usize::from(was_saved));
    }
}

#[test]
fn a_send_that_is_repeated_under_a_new_owner_is_never_both_refused_and_saved() {
    // The repeat comes before the fence, after it, and after a reader has taken its outcome.
    for (pause_ms, is_read_first) in [(0, false), (1_000, false), (1_000, true)] {
        let (mut world, [ada, bob]) = people(14);
        let chat = ChatRef::Id(world.say(ada, "@bob", "before").chat);
        let (id, content) = (MessageId([7; 16]), Content::from("hi"));
        on_appends(&mut world, ada, Verdict::Drop, |_| true);
        let first =
            ChatCommand::Submit(Outgoing::new(chat.clone(), SendId::Callers(id), content.clone()));
        world.start(ada, Command::Chat(first));
        world.run_for(50);
        world.crash(ada);
        on_appends(&mut world, ada, Verdict::Hold, |_| true);
        world.restart(ada);
        world.run_for(pause_ms);
        let take = |world: &mut World| match world.chat(ada, ChatCommand::TakeSettled) {
            ChatReply::Unsettled(sends) => sends.len(),
            other => panic!("not a list: {other:?}"),
        };
        let mut refusals = if is_read_first { take(&mut world) } else { 0 };
        let again = ChatCommand::Submit(Outgoing::new(chat, SendId::Fresh(id), content).resumed());
        let ticket = world.start(ada, Command::Chat(again));
        world.run_for(500);
        refusals += take(&mut world);
        world.release();
        let is_saved = world.finish_send(ticket).status == SendStatus::Saved;
        assert_eq!((refusals, is_saved), (usize::from(is_read_first), !is_read_first));
        assert_eq!(world.texts(bob, "@ada").len(), 1 + usize::from(is_saved));
    }
}

#[test]
fn a_send_with_little_time_is_refused_when_most_nodes_are_known_to_be_dead() {
    for survivor in 1..=3 {
        for (after_ms, timeout_ms) in [(20, 200), (20, 500), (150, 200), (150, 500), (20, 1_000)] {
            let (mut world, [ada, _]) = people(after_ms + timeout_ms);
            world.say(ada, "@bob", "before");
            (1..=3).filter(|node| *node != survivor).for_each(|node| world.kill_node(node));
            world.run_for(after_ms);
            world.timeout_ms = timeout_ms;
            let ticket = world.start_send(ada, "@bob", "hi");
            let status = world.finish_send(ticket).status;
            assert!(matches!(status, SendStatus::Refused(_)), "{status:?} in {timeout_ms} ms");
        }
    }
}

#[test]
fn a_late_answer_that_it_was_saved_stands_while_the_fence_is_refused() {
    use lanternpost_wire::{Failure, Outage};

    let (mut world, [ada, bob]) = people(14);
    let chat = ChatRef::Id(world.say(ada, "@bob", "before").chat);
    world.admit_lost_pushes();
    world.filter(move |who, frame| match frame {
        _ if who != ada => Verdict::Pass,
        Frame::Down(_, Some(Request::Append(_))) => Verdict::Hold,
        Frame::Down(FromNode::Answer { result, .. }, Some(Request::CancelAttempts { .. })) => {
            *result = Err(Failure::Unavailable { why: Outage::Overloaded, retry_ms: 250 });
            Verdict::Pass
        }
        Frame::Down(FromNode::Notice(_), _) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.timeout_ms = 500;
    let id = MessageId([7; 16]);
    let send = ChatCommand::Submit(Outgoing::new(chat, SendId::Callers(id), "late".into()));
    let ticket = world.start(ada, Command::Chat(send));
    assert_eq!(world.finish_send(ticket).status, SendStatus::Unconfirmed);
    world.run_for(700);
    world.release();
    world.run_for(3_000);
    assert_eq!(world.texts(bob, "@ada"), ["before", "late"]);
    assert_eq!(settled(&world, ada), [(id, true)]);
}

#[test]
fn a_refusal_that_was_told_binds_every_later_owner() {
    let (mut world, [ada, bob]) = people(15);
    let chat = ChatRef::Id(world.say(ada, "@bob", "before").chat);
    let (id, content) = (MessageId([7; 16]), Content::from("pay"));
    on_appends(&mut world, ada, Verdict::Drop, |_| true);
    let first =
        ChatCommand::Submit(Outgoing::new(chat.clone(), SendId::Fresh(id), content.clone()));
    world.start(ada, Command::Chat(first));
    world.run_for(50);
    world.crash(ada);
    world.release();
    world.restart(ada);
    world.run_for(1_000);
    assert_eq!(take_settled(&mut world, ada), [(id, false)]);
    world.rebuild(ada);
    let ticket = world.start(
        ada,
        Command::Chat(ChatCommand::Submit(
            Outgoing::new(chat, SendId::Fresh(id), content).resumed(),
        )),
    );
    assert!(matches!(world.finish_send(ticket).status, SendStatus::Refused(_)));
    assert_eq!(world.texts(bob, "@ada"), ["before"]);
}

fn take_settled(world: &mut World, who: Who) -> Vec<(MessageId, bool)> {
    let ChatReply::Unsettled(sends) = world.chat(who, ChatCommand::TakeSettled) else {
        panic!("not a list")
    };
    sends.iter().map(|sent| (sent.id, sent.status == SendStatus::Saved)).collect()
}

fn send_under_key(world: &mut World, who: Who, text: &str) -> lanternpost_client::Sent {
    let (chat, key) = (ChatRef::Name("bob".into()), Some("key".to_owned()));
    let send = ChatCommand::Send { chat, content: text.into(), key };
    let ticket = world.start(who, Command::Chat(send));
    world.finish_send(ticket)
}

#[test]
fn a_key_that_the_home_has_forgotten_is_not_refused_while_the_cluster_is_down() {
    for (is_rewound, was_saved) in [(false, true), (true, true), (true, false)] {
        let (mut world, [ada, bob]) = people(16);
        world.say(ada, "@bob", "before");
        world.stop(ada);
        let copy = world.storage(ada).snapshot();
        world.restart(ada);
        if was_saved {
            send_once(&mut world, ada, "key", "ship it");
        }
        world.stop(ada);
        match is_rewound {
            true => *world.storage(ada) = copy,
            false => world.storage(ada).clear_cache(),
        }
        (1..=3).for_each(|node| world.kill_node(node));
        world.restart(ada);
        let sent = send_under_key(&mut world, ada, "ship it");
        assert_eq!(sent.status, SendStatus::Unconfirmed);
        (1..=3).for_each(|node| world.start_node(node));
        world.run_for(30_000);
        assert_eq!(take_settled(&mut world, ada), [(sent.id, was_saved)]);
        assert_eq!(world.texts(bob, "@ada").len(), 1 + usize::from(was_saved));
    }
}

#[test]
fn a_key_that_is_known_to_be_unused_is_refused_while_the_cluster_is_down() {
    // The process has sent a message, or has only caught up, with its cache or without.
    for (start, dead) in [0, 1, 2].into_iter().flat_map(|start| [(start, 2), (start, 3)]) {
        let (mut world, [ada, _]) = people(17);
        world.say(ada, "@bob", "before");
        match start {
            0 => {}
            1 => world.restart(ada),
            _ => world.rebuild(ada),
        }
        world.sync(ada);
        (1..=dead).for_each(|node| world.kill_node(node));
        world.run_for(2_000);
        let status = send_under_key(&mut world, ada, "new").status;
        assert!(matches!(status, SendStatus::Refused(_)), "{status:?} after start {start}");
    }
}

#[test]
fn a_new_key_is_refused_in_an_outage_where_a_rewound_home_cannot_read_its_own_cut() {
    for has_left in [false, true] {
        let mut world = World::new(6, 3);
        let ((lost, shares), bob) = (world.sign_up("ada"), world.sign_up("bob").0);
        let chat = ChatRef::Id(world.create_group(bob, "club", &["ada"]));
        world.say(lost, "club", "before");
        let people = vec![lanternpost_client::Person::Name("ada".into())];
        match has_left {
            true => world.chat(lost, ChatCommand::LeaveGroup(chat.clone())),
            false => world.chat(bob, ChatCommand::RemoveFromGroup { chat: chat.clone(), people }),
        };
        // It cuts the lost device's chain in the group, and its home is then put back.
        let ada = world.recover(&shares);
        world.stop(ada);
        let copy = world.storage(ada).snapshot();
        world.restart(ada);
        world.say(ada, "@bob", "forgotten");
        world.stop(ada);
        *world.storage(ada) = copy;
        world.restart(ada);
        world.sync(ada);
        world.say(ada, "@bob", "again");

        (1..=2).for_each(|node| world.kill_node(node));
        world.run_for(2_000);
        let send = ChatCommand::Send { chat, content: "new".into(), key: Some("key".into()) };
        let ticket = world.start(ada, Command::Chat(send));
        let status = world.finish_send(ticket).status;
        assert!(matches!(status, SendStatus::Refused(_)), "{status:?}");
    }
}

#[test]
fn a_send_that_its_caller_has_abandoned_is_settled_however_far_it_got() {
    for steps in 0..4 {
        let (mut world, [ada, bob]) = people(18);
        let chat = ChatRef::Id(world.say(ada, "@bob", "before").chat);
        let id = MessageId([7; 16]);
        let send =
            ChatCommand::Submit(Outgoing::new(chat.clone(), SendId::Fresh(id), "first".into()));
        let is_saved = steps >= 2;
        if is_saved {
            world.chat(ada, send.clone());
        }
        if steps == 3 {
            // The store no longer lists it among the device's latest.
            say_all(&mut world, ada, "@bob", &numbered(600));
        }
        world.set_online(ada, false);
        world.chat(ada, ChatCommand::Abandon(Abandoned { chat, id, keyed: None }));
        world.crash(ada);
        world.restart(ada);
        world.set_online(ada, true);
        world.run_for(2_000);
        if steps == 1 {
            // The request itself is read only now, long past its deadline.
            let timeout_ms = std::mem::replace(&mut world.timeout_ms, 0);
            world.chat(ada, send);
            world.timeout_ms = timeout_ms;
        }
        assert_eq!(take_settled(&mut world, ada), [(id, is_saved)], "after {steps} steps");
        assert_eq!(world.texts(bob, "@ada").contains(&"first".to_owned()), is_saved);
    }
}

#[test]
fn one_key_gives_each_conversation_its_own_id() {
    let (mut world, [ada, _], club) = club(19);
    let direct = send_once(&mut world, ada, "monday", "report");
    let key = Some("monday".to_owned());
    let send = ChatCommand::Send { chat: club.into(), content: "report".into(), key };
    let ChatReply::Sent(sent) = world.chat(ada, send) else { panic!("not a send's answer") };
    assert_eq!(sent.status, SendStatus::Saved);
    assert_ne!(sent.id, direct);
    let ChatReply::SendKeys(keys) = world.chat(ada, ChatCommand::SendKeys(club.into())) else {
        panic!("not keys")
    };
    assert_eq!(keys.id("monday"), sent.id);
}

#[test]
fn a_key_that_version_0_2_has_used_is_still_saved_only_once() {
    for (since, is_rebuilt) in [(0, false), (0, true), (600, false), (600, true)] {
        let (mut world, [ada, bob]) = people(20);
        let signature = world.keys(ada).1.signing().sign("lanternpost 1 send key", b"key");
        let hash = lanternpost_crypto::Hash::of("lanternpost 1 keyed message id", &[&signature.0]);
        let (chat, id) =
            (ChatRef::Name("bob".into()), MessageId(std::array::from_fn(|at| hash.0[at])));
        world.chat(ada, ChatCommand::Submit(Outgoing::new(chat, SendId::Fresh(id), "paid".into())));
        say_all(&mut world, ada, "@bob", &numbered(since));
        if is_rebuilt {
            // The repeat must not depend on history having been read.
            world.filter(move |who, frame| match frame {
                Frame::Down(
                    FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. },
                    _,
                ) => {
                    moved.backlog.clear();
                    Verdict::Pass
                }
                Frame::Down(
                    _,
                    Some(Request::Read(Read {
                        from: End::Oldest,
                        filter: Filter::All,
                        after: 0,
                        until,
                        ..
                    })),
                ) if who == ada && *until > 2 => Verdict::Drop,
                _ => Verdict::Pass,
            });
            world.rebuild(ada);
        }
        assert_eq!(send_once(&mut world, ada, "key", "paid"), id);
        assert!(matches!(send_under_key(&mut world, ada, "other").status, SendStatus::Refused(_)));
        world.release();
        assert_eq!(world.texts(bob, "@ada").len(), 1 + since);
    }
}

/// Runs `change` until it is given up, while the network holds back all that it writes.
fn give_up(world: &mut World, who: Who, change: ChatCommand) {
    world.filter(move |of, frame| match frame {
        Frame::Up(call) if of == who && call.request.append().is_some() => Verdict::Hold,
        // The device is gone before it can do anything about it.
        Frame::Up(call) if of == who && matches!(call.request, Request::CancelAttempts { .. }) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let timeout_ms = std::mem::replace(&mut world.timeout_ms, 500);
    assert_eq!(world.call(who, Command::Chat(change)).err(), Some(Error::Unconfirmed));
    world.timeout_ms = timeout_ms;
}

#[test]
fn a_change_of_members_that_was_given_up_never_undoes_a_later_one() {
    for kind in ["add", "remove", "leave"] {
        let (mut world, [ada, bob, cyd]) = people(21);
        let laptop = world.link(&[ada]);
        let names = if kind == "add" { &["bob"][..] } else { &["bob", "cyd"] };
        let chat = world.create_group(ada, "club", names);
        [laptop, cyd].into_iter().for_each(|who| world.sync(who));
        let (who, first, second) = match kind {
            "add" => (ada, add(chat, "cyd"), remove(chat, "cyd")),
            "remove" => (ada, remove(chat, "cyd"), add(chat, "cyd")),
            _ => (cyd, ChatCommand::LeaveGroup(chat.into()), add(chat, "cyd")),
        };
        give_up(&mut world, who, first);
        world.chat(laptop, second);
        world.release();
        world.run_for(500);
        world.disconnect(who);
        world.say(bob, "club", "for members");
        world.sync(cyd);
        assert_eq!(world.shown(cyd).len(), usize::from(kind != "add"), "{kind}");
    }
}

#[test]
fn a_change_of_members_that_was_given_up_is_fenced() {
    let (mut world, [ada, bob, cyd], chat) = club(22);
    on_appends(&mut world, ada, Verdict::Hold, |_| true);
    world.timeout_ms = 500;
    let removal = world.call(ada, Command::Chat(remove(chat, "cyd")));
    assert_eq!(removal.err(), Some(Error::Unconfirmed));
    world.run_for(200);
    world.release();
    world.run_for(500);
    world.say(bob, "club", "for members");
    world.sync(cyd);
    assert_eq!(world.shown(cyd), ["for members"]);
    assert_eq!(take_settled(&mut world, ada), []);
}

#[test]
fn a_resumed_send_that_a_fence_found_saved_is_not_refused_while_it_cannot_be_read_back() {
    for is_told_first in [false, true] {
        let (mut world, [ada, bob]) = people(23);
        let chat = ChatRef::Id(world.say(bob, "@ada", "hello").chat);
        world.sync(ada);
        let (id, content) = (MessageId([7; 16]), Content::from("hi"));
        world.admit_lost_pushes();
        world.filter(move |who, frame| match frame {
            Frame::Down(
                _,
                Some(Request::Append(_) | Request::Read(_) | Request::ChangesSince { .. }),
            )
            | Frame::Down(FromNode::Notice(Notice::Entry(_)), _)
                if who == ada =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        let first =
            ChatCommand::Submit(Outgoing::new(chat.clone(), SendId::Fresh(id), content.clone()));
        world.start(ada, Command::Chat(first));
        world.run_for(200);
        world.rebuild(ada);
        if is_told_first {
            world.run_for(1_000);
            assert_eq!(take_settled(&mut world, ada), [(id, true)]);
        }
        let ticket = world.start(
            ada,
            Command::Chat(ChatCommand::Submit(
                Outgoing::new(chat, SendId::Fresh(id), content).resumed(),
            )),
        );
        let status = world.finish_send(ticket).status;
        assert_eq!(world.shown(bob), ["hi"]);
        assert!(!matches!(status, SendStatus::Refused(_)), "{status:?}");
    }
}

#[test]
fn a_refusal_that_was_told_ends_a_resumed_send_under_a_key_but_not_a_new_one() {
    let (mut world, [ada, bob]) = people(24);
    let chat = ChatRef::Id(world.say(ada, "@bob", "before").chat);
    on_appends(&mut world, ada, Verdict::Drop, |_| true);
    let id = send_under_key(&mut world, ada, "pay").id;
    world.release();
    world.run_for(1_000);
    assert_eq!(take_settled(&mut world, ada), [(id, false)]);
    world.restart(ada);
    let again =
        ChatCommand::Submit(Outgoing::new(chat, SendId::Key("key".into()), "pay".into()).resumed());
    let resume = |world: &mut World| {
        let ticket = world.start(ada, Command::Chat(again.clone()));
        world.finish_send(ticket).status
    };
    assert!(matches!(resume(&mut world), SendStatus::Refused(_)));
    assert_eq!(world.texts(bob, "@ada"), ["before"]);
    assert_eq!(send_once(&mut world, ada, "key", "pay"), id);
    assert_eq!(resume(&mut world), SendStatus::Saved);
    assert_eq!(world.texts(bob, "@ada"), ["before", "pay"]);
}

#[test]
fn a_send_is_refused_at_once_if_a_suspension_stops_the_reads_that_it_waits_for() {
    use lanternpost_wire::{Denial, Limit};

    for has_sent in [false, true] {
        let (mut world, [ada, bob]) = people(25);
        world.say(bob, "@ada", "hello");
        world.sync(ada);
        if has_sent {
            world.say(ada, "@bob", "before");
        }
        world.stop(ada);
        world.change(&[bob], Command::Rotate);
        world.say(bob, "@ada", "under a new key");
        world.filter(|_, frame| {
            if let Frame::Down(
                FromNode::Answer { result, .. },
                Some(Request::Read(_) | Request::ChangesSince { .. } | Request::Open(_)),
            ) = frame
            {
                *result = Err(Denial::Limit(Limit::Suspended).into());
            }
            Verdict::Pass
        });
        world.restart(ada);
        let began_ms = world.now_ms();
        world.chat(ada, ChatCommand::ReadOwnChat { anew: false });
        let status = world.send(ada, "@bob", "hi").status;
        assert!(
            matches!(&status, SendStatus::Refused(why) if why.contains("suspended")),
            "{status:?}"
        );
        assert!(world.now_ms() - began_ms < 500, "it took {} ms", world.now_ms() - began_ms);
    }
}

#[test]
fn a_save_that_is_yet_to_be_read_back_puts_only_its_own_key_in_doubt() {
    let (mut world, [ada, _]) = people(18);
    world.say(ada, "@bob", "before");
    world.sync(ada);
    world.admit_lost_pushes();
    world.filter(move |who, frame| match frame {
        _ if who != ada => Verdict::Pass,
        Frame::Down(FromNode::Notice(_), _)
        | Frame::Down(_, Some(Request::Read(_) | Request::Append(_))) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.timeout_ms = 500;
    assert_eq!(send_under_key(&mut world, ada, "ship it").status, SendStatus::Unconfirmed);
    world.run_for(1_000);
    (1..=3).for_each(|node| world.kill_node(node));
    world.run_for(2_000);
    let (chat, key) = (ChatRef::Name("bob".into()), Some("unused".to_owned()));
    let new = ChatCommand::Send { chat, content: "new".into(), key };
    let ticket = world.start(ada, Command::Chat(new));
    let status = world.finish_send(ticket).status;
    assert!(matches!(status, SendStatus::Refused(_)), "{status:?}");
    assert_eq!(send_under_key(&mut world, ada, "ship it").status, SendStatus::Unconfirmed);
}

#[test]
fn a_new_key_is_refused_in_an_outage_where_the_device_cannot_read_its_own_cut() {
    for restarts in [false, true] {
        let (mut world, [_, bob], chat) = club(21);
        let phone = world.link(&[bob]);
        world.say(phone, "club", "from the phone");
        world.chat(bob, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
        world.remove(&[bob], phone);
        if restarts {
            world.restart(bob);
        }
        world.sync(bob);
        (1..=3).for_each(|node| world.kill_node(node));
        world.run_for(2_000);
        let (chat, key) = (ChatRef::Id(chat), Some("key".to_owned()));
        let send = ChatCommand::Send { chat, content: "new".into(), key };
        let ticket = world.start(bob, Command::Chat(send));
        let status = world.finish_send(ticket).status;
        assert!(matches!(status, SendStatus::Refused(_)), "{status:?}, restarts: {restarts}");
    }
}

#[test]
fn a_saved_send_that_is_abandoned_is_settled_as_saved_without_the_cache() {
    for to in ["name", "id", "group"] {
        let (mut world, [ada, _]) = people(19);
        let chat = match to {
            "name" => ChatRef::Name("bob".into()),
            "id" => ChatRef::Id(world.say(ada, "@bob", "before").chat),
            _ => ChatRef::Id(world.create_group(ada, "club", &["bob"])),
        };
        let id = MessageId([7; 16]);
        world.chat(
            ada,
            ChatCommand::Submit(Outgoing::new(chat.clone(), SendId::Fresh(id), "hi".into())),
        );
        world.stop(ada);
        world.storage(ada).clear_cache();
        (1..=3).for_each(|node| world.kill_node(node));
        world.restart(ada);
        world.chat(ada, ChatCommand::Abandon(Abandoned { chat, id, keyed: None }));
        (1..=3).for_each(|node| world.start_node(node));
        world.run_for(30_000);
        assert_eq!(take_settled(&mut world, ada), [(id, true)], "by {to}");
    }
}

#[test]
fn a_later_try_takes_back_the_refusal_of_a_send_whose_conversation_was_not_found() {
    let (mut world, [ada, _]) = people(20);
    let (chat, id) = (ChatRef::Name("bob".into()), MessageId([7; 16]));
    world.chat(ada, ChatCommand::Abandon(Abandoned { chat: chat.clone(), id, keyed: None }));
    let again = ChatCommand::Submit(Outgoing::new(chat, SendId::Callers(id), "hi".into()));
    let ticket = world.start(ada, Command::Chat(again));
    assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    assert_eq!(take_settled(&mut world, ada), []);
}

#[test]
fn an_id_that_a_rewound_home_has_forgotten_is_not_refused_while_the_cluster_is_down() {
    for (knows_bob, was_saved) in [(true, true), (true, false), (false, true)] {
        let (mut world, [ada, bob]) = people(22);
        if knows_bob {
            world.say(ada, "@bob", "before");
        }
        world.stop(ada);
        let copy = world.storage(ada).snapshot();
        world.restart(ada);
        let (chat, id) = (ChatRef::Name("bob".into()), MessageId([7; 16]));
        let send = ChatCommand::Submit(Outgoing::new(chat, SendId::Callers(id), "ship it".into()));
        if was_saved {
            world.chat(ada, send.clone());
        }
        world.stop(ada);
        *world.storage(ada) = copy;
        (1..=3).for_each(|node| world.kill_node(node));
        world.restart(ada);
        match world.call(ada, Command::Chat(send)) {
            Ok(Reply::Chat(ChatReply::Sent(sent))) => {
                assert_eq!(sent.status, SendStatus::Unconfirmed)
            }
            other => assert!(!knows_bob && other.is_err(), "{other:?}"),
        }
        (1..=3).for_each(|node| world.start_node(node));
        world.run_for(30_000);
        assert_eq!(
            take_settled(&mut world, ada),
            Vec::from_iter(knows_bob.then_some((id, was_saved)))
        );
        let texts = world.texts(bob, "@ada");
        assert_eq!(texts.len(), usize::from(knows_bob) + usize::from(was_saved));
    }
}

#[test]
fn a_key_that_was_called_saved_is_not_refused_while_its_entry_waits_for_an_earlier_one() {
    let (mut world, [ada, _]) = people(23);
    world.say(ada, "@bob", "before");
    world.sync(ada);
    let deafen = |world: &mut World, to_appends: bool| {
        world.filter(move |who, frame| match frame {
            _ if who != ada => Verdict::Pass,
            Frame::Down(FromNode::Notice(_), _) => Verdict::Drop,
            // The search for an id goes backwards, and takes nothing into history.
            Frame::Down(_, Some(Request::Read(read)))
                if read.until < u64::MAX || read.after > 0 =>
            {
                Verdict::Drop
            }
            Frame::Down(_, Some(Request::Append(_))) if to_appends => Verdict::Drop,
            _ => Verdict::Pass,
        })
    };
    deafen(&mut world, true);
    world.timeout_ms = 500;
    assert_eq!(world.send(ada, "@bob", "unread").status, SendStatus::Unconfirmed);
    world.run_for(1_000);
    deafen(&mut world, false);
    assert_eq!(send_under_key(&mut world, ada, "ship it").status, SendStatus::Saved);
    (1..=3).for_each(|node| world.kill_node(node));
    world.run_for(2_000);
    assert_eq!(send_under_key(&mut world, ada, "ship it").status, SendStatus::Unconfirmed);
}

#[test]
fn a_key_that_the_store_has_called_taken_is_not_refused_while_its_text_cannot_be_read() {
    let (mut world, [ada, bob]) = people(26);
    world.say(ada, "@bob", "before");
    world.sync(ada);
    let copy = world.storage(ada).snapshot();
    let twin = world.add_device_on(copy, Default::default());
    world.admit_lost_pushes();
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::Append(_))) => Verdict::Pass,
        Frame::Down(..) if who == ada => Verdict::Drop,
        _ => Verdict::Pass,
    });
    send_once(&mut world, twin, "key", "ship it");
    world.timeout_ms = 500;
    assert_eq!(send_under_key(&mut world, ada, "ship it").status, SendStatus::Unconfirmed);
    world.release();
    world.timeout_ms = 10_000;
    assert_eq!(world.texts(bob, "@ada"), ["before", "ship it"]);
}

#[test]
fn a_key_that_was_called_saved_is_not_refused_while_its_log_is_in_doubt() {
    let (mut world, [ada, bob]) = people(27);
    send_once(&mut world, ada, "earlier", "before");
    world.sync(ada);
    world.admit_lost_pushes();
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::Append(_))) => Verdict::Pass,
        Frame::Down(..) if who == ada => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.say(bob, "@ada", "unheard");
    world.timeout_ms = 500;
    // The repeat of the earlier key puts the log in doubt while the first send is on its way.
    let [first, repeat] = [("key", "ship it"), ("earlier", "before")].map(|(key, text)| {
        let (chat, key) = (ChatRef::Name("bob".into()), Some(key.to_owned()));
        world.start(ada, Command::Chat(ChatCommand::Send { chat, content: text.into(), key }))
    });
    assert_eq!(world.finish_send(first).status, SendStatus::Saved);
    assert_eq!(world.finish_send(repeat).status, SendStatus::Unconfirmed);
    assert_eq!(send_under_key(&mut world, ada, "ship it").status, SendStatus::Unconfirmed);
}

/// Denies all that a suspension denies, for as long as the filter stands.
fn suspend(world: &mut World, who: Who) {
    use lanternpost_wire::{Denial, Limit};

    world.filter(move |of, frame| {
        if let Frame::Down(
            FromNode::Answer { result, .. },
            Some(Request::Read(_) | Request::ChangesSince { .. } | Request::Open(_)),
        ) = frame
            && of == who
        {
            *result = Err(Denial::Limit(Limit::Suspended).into());
        }
        Verdict::Pass
    });
}

#[test]
fn a_key_that_the_home_has_forgotten_is_not_refused_while_its_account_is_suspended() {
    for loss in ["a copy of a running home", "a copy of a stopped home", "the cache"] {
        let (mut world, [ada, _]) = people(28);
        world.say(ada, "@bob", "before");
        if loss == "a copy of a stopped home" {
            world.stop(ada);
        }
        let copy = world.storage(ada).snapshot();
        if !world.is_up(ada) {
            world.restart(ada);
        }
        let id = send_once(&mut world, ada, "key", "ship it");
        world.stop(ada);
        match loss {
            "the cache" => world.storage(ada).clear_cache(),
            _ => *world.storage(ada) = copy,
        }
        suspend(&mut world, ada);
        world.restart(ada);
        let status = send_under_key(&mut world, ada, "ship it").status;
        assert_eq!(status, SendStatus::Unconfirmed, "{loss}");
        world.release();
        world.run_for(30_000);
        assert_eq!(take_settled(&mut world, ada), [(id, true)], "{loss}");
    }
}

#[test]
fn a_key_that_a_running_homes_copy_has_forgotten_is_not_refused_while_a_shard_is_silent() {
    let (mut world, [ada, _]) = people(29);
    world.say(ada, "@bob", "before");
    let copy = world.storage(ada).snapshot();
    let id = send_once(&mut world, ada, "key", "ship it");
    world.crash(ada);
    *world.storage(ada) = copy;
    world.filter(move |who, frame| match frame {
        Frame::Down(
            _,
            Some(Request::Read(_) | Request::ChangesSince { .. } | Request::Open(_)),
        ) if who == ada => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.restart(ada);
    world.timeout_ms = 2_000;
    assert_eq!(send_under_key(&mut world, ada, "ship it").status, SendStatus::Unconfirmed);
    world.release();
    world.run_for(30_000);
    assert_eq!(take_settled(&mut world, ada), [(id, true)]);
}

#[test]
fn a_key_that_the_home_has_forgotten_is_not_refused_on_a_barred_or_removed_device() {
    for is_removed in [false, true] {
        let (mut world, [ada, _]) = people(30);
        let (laptop, phone) = (world.link(&[ada]), world.link(&[ada]));
        world.say(ada, "@bob", "before");
        let copy = world.storage(ada).snapshot();
        send_once(&mut world, ada, "key", "ship it");
        let [device, other] = [ada, phone].map(|who| world.keys(who).1.id());
        world.crash(ada);
        *world.storage(ada) = copy;
        // A removal of two devices by one has to wait, and bars them meanwhile.
        let targets = if is_removed { vec![device] } else { vec![device, other] };
        world.change(&[laptop], Command::Remove(targets));
        world.restart(ada);
        let status = send_under_key(&mut world, ada, "ship it").status;
        assert_eq!(status, SendStatus::Unconfirmed, "removed: {is_removed}");
        let SendStatus::Refused(why) = world.send(ada, "@bob", "without a key").status else {
            panic!("a new send is still refused");
        };
        assert_eq!(why.contains("was removed"), is_removed, "{why}");
    }
}

#[test]
fn a_new_key_that_a_suspension_left_in_doubt_is_settled_as_not_saved() {
    let (mut world, [ada, bob]) = people(31);
    world.say(ada, "@bob", "before");
    world.crash(ada);
    suspend(&mut world, ada);
    world.restart(ada);
    let sent = send_under_key(&mut world, ada, "ship it");
    assert_eq!(sent.status, SendStatus::Unconfirmed);
    world.crash(ada);
    world.release();
    world.restart(ada);
    world.run_for(30_000);
    assert_eq!(take_settled(&mut world, ada), [(sent.id, false)]);
    assert_eq!(world.texts(bob, "@ada"), ["before"]);
    assert_eq!(send_once(&mut world, ada, "key", "ship it"), sent.id);
    assert_eq!(world.texts(bob, "@ada"), ["before", "ship it"]);
}

#[test]
fn a_lookup_that_is_denied_does_not_make_a_name_look_free() {
    let (mut world, [ada, _]) = people(77);
    world.filter(|_, frame| {
        if let Frame::Down(FromNode::Answer { result, .. }, _) = frame
            && matches!(result, Ok(Answer::Account(_)))
        {
            *result = Err(lanternpost_wire::Failure::Denied(lanternpost_wire::Denial::Removed));
        }
        Verdict::Pass
    });
    let ticket = world.start_send(ada, "@bob", "hello");
    let ended = world.finish(ticket);
    assert!(matches!(ended, Err(lanternpost_client::Error::Removed { .. })), "{ended:?}");
}

#[test]
fn a_conversation_is_founded_although_its_accounts_new_secret_is_late() {
    for is_group in [false, true] {
        let (mut world, [phone, _]) = people(40);
        let laptop = world.link(&[phone]);
        world.say(laptop, "@ada", "before");
        world.sync(laptop);
        world.start(phone, Command::Rotate);
        if is_group {
            world.create_group(laptop, "club", &["bob"]);
        }
        let sent = world.send(laptop, if is_group { "club" } else { "@bob" }, "first");
        assert_eq!(sent.status, SendStatus::Saved);
    }
}
