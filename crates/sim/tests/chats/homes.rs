//! A home that is an old copy or one of two (D9), and what `saved` says of a repeated key.

use lanternpost_client::{ChatReply, Command, Content, Error, Reply, Sent, Warning};

use lanternpost_store::Placed;
use lanternpost_wire::NodeId;

use super::*;

fn copies_reported(world: &World, who: Who) -> usize {
    let is_copy = |event: &&Event| matches!(event, Event::Warning(Warning::HomeCopied));
    world.events(who).iter().filter(is_copy).count()
}

/// Plays a shard that is out of reach for `cut_off`, and holds `chat`.
fn lose_shard(world: &mut World, cut_off: Vec<Who>, chat: ChatId) {
    world.filter(move |who, frame| match frame {
        _ if !cut_off.contains(&who) => Verdict::Pass,
        Frame::Down(
            FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. },
            Some(request),
        ) => {
            let Request::ChangesSince { cursor, .. } = request else { return Verdict::Pass };
            moved.heads.retain(|head| head.chat != chat);
            moved.backlog.retain(|stored| stored.entry.chat != chat);
            (moved.cursor, moved.complete) = (cursor.clone(), false);
            Verdict::Pass
        }
        Frame::Down(_, Some(Request::Read(Read { chat: of, .. }) | Request::Open(of)))
            if *of == chat =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
}

fn send_keyed(world: &mut World, who: Who, text: &str) -> Result<Sent, Error> {
    let (chat, key) = (ChatRef::Title("club".into()), Some("key".into()));
    match world.call(who, Command::Chat(ChatCommand::Send { chat, content: text.into(), key }))? {
        Reply::Chat(lanternpost_client::ChatReply::Sent(sent)) => Ok(sent),
        other => panic!("not a send's answer: {other:?}"),
    }
}

fn is_saved(outcome: &Result<Sent, Error>) -> bool {
    outcome.as_ref().is_ok_and(|sent| sent.status == SendStatus::Saved)
}

#[test]
fn a_device_that_is_rebuilt_while_a_shard_is_down_shows_all_that_comes_later_and_nothing_older() {
    for (has_other_chat, keeps_running) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        let (mut world, [ada, bob], club) = club(31);
        let (cyd, _) = world.sign_up("cyd");
        world.say(ada, "club", "old");
        if has_other_chat {
            world.say(ada, "@bob", "old");
        }
        world.sync(bob);
        world.run_for(100);
        let before = world.shown(bob).len();
        lose_shard(&mut world, vec![bob], club);
        world.rebuild(bob);
        world.run_for(5_000);
        if !keeps_running {
            world.crash(bob);
        }
        world.say(cyd, "@bob", "in a new chat");
        world.run_for(5_000);
        world.say(ada, "club", "on the shard that was down");
        world.say(ada, "@bob", "last");
        world.release();
        if !keeps_running {
            world.restart(bob);
        }
        world.sync(bob);
        let mut shown = world.shown(bob).split_off(before);
        shown.retain(|text| text != "in a new chat");
        assert_eq!(shown, ["on the shard that was down", "last"]);
        assert_eq!(world.shown(bob).len(), before + 3);
    }
}

#[test]
fn a_rewound_home_sends_nothing_for_as_long_as_a_shard_hides_what_it_has_forgotten() {
    for was_running in [false, true] {
        let (mut world, [ada, bob], club) = club(1);
        world.say(ada, "@bob", "before");
        if !was_running {
            world.stop(ada);
        }
        let copy = world.storage(ada).snapshot();
        if !was_running {
            world.restart(ada);
        }
        world.stop(bob);
        world.say(ada, "club", "first");
        world.stop(ada);
        *world.storage(ada) = copy;
        lose_shard(&mut world, vec![ada], club);
        world.restart(ada);
        world.timeout_ms = 60_000;
        let SendStatus::Refused(why) = world.send(ada, "@bob", "refused").status else {
            panic!("it did not wait");
        };
        assert!(why.contains("earlier messages"), "{why}");
        assert_eq!(copies_reported(&world, ada), usize::from(!was_running));

        world.release();
        world.say(ada, "@bob", "second");
        lose_shard(&mut world, vec![bob], club);
        world.restart(bob);
        world.run_for(3_000);
        world.release();
        world.sync(bob);
        assert_eq!(world.shown(bob), ["before", "first", "second"]);
    }
}

#[test]
fn a_home_that_stopped_in_good_order_sends_while_another_shard_is_out_of_reach() {
    let (mut world, [ada, _], club) = club(2);
    world.say(ada, "club", "first");
    lose_shard(&mut world, vec![ada], club);
    for text in ["second", "third"] {
        world.stop(ada);
        // A process that sends nothing may end in any way.
        world.restart(ada);
        world.run_for(100);
        world.restart(ada);
        let start_ms = world.now_ms();
        world.say(ada, "@bob", text);
        assert!(world.now_ms() - start_ms < 100);
    }
    assert_eq!(copies_reported(&world, ada), 0);
}

#[test]
fn two_copies_of_a_home_that_run_at_once_are_both_told_and_keep_one_order() {
    let (mut world, [ada, bob], club) = club(3);
    world.stop(ada);
    world.stop(bob);
    let copy = world.storage(ada).snapshot();
    world.restart(ada);
    let twin = world.add_device_on(copy, Default::default());
    let texts = numbered(6);
    for (text, (who, chat)) in texts.iter().zip([(ada, "club"), (twin, "@bob")].repeat(3)) {
        world.say(who, chat, text);
        world.run_for(50);
    }
    assert!(copies_reported(&world, ada) > 0 && copies_reported(&world, twin) > 0);
    lose_shard(&mut world, vec![bob], club);
    world.restart(bob);
    world.run_for(1_000);
    world.release();
    world.sync(bob);
    assert_eq!(world.shown(bob), texts);
}

#[test]
fn a_run_whose_answer_a_crash_lost_is_not_taken_for_another_copys() {
    let (mut world, [ada, _], _) = club(4);
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::BeginSenderSession { .. })) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    for _ in 0..3 {
        world.start_send(ada, "club", "never");
        world.run_for(100);
        world.restart(ada);
    }
    world.release();
    world.say(ada, "club", "saved");
    assert_eq!(copies_reported(&world, ada), 0);
}

#[test]
fn another_text_under_a_used_key_is_never_called_saved() {
    type Forget = fn(&mut World, Who, lanternpost_client::MemoryStorage);
    let ways: [Forget; 3] = [
        |_, _, _| {},
        |world, ada, _| world.rebuild(ada),
        |world, ada, copy| {
            world.crash(ada);
            *world.storage(ada) = copy;
            world.restart(ada);
        },
    ];
    for (forget, since) in ways.into_iter().flat_map(|way| [(way, 0), (way, 300)]) {
        let (mut world, [ada, bob], _) = club(5);
        world.config(ada).keep_messages = Some(1);
        let copy = world.storage(ada).snapshot();
        assert!(is_saved(&send_keyed(&mut world, ada, "91% full")));
        say_all(&mut world, ada, "club", &numbered(since));
        forget(&mut world, ada, copy);
        let status = send_keyed(&mut world, ada, "99% full").expect("it is answered").status;
        assert!(matches!(&status, SendStatus::Refused(why) if why.contains("key")), "{status:?}");
        assert!(is_saved(&send_keyed(&mut world, ada, "91% full")));
        assert_eq!(world.texts(bob, "club").len(), 1 + since);
    }
}

#[test]
fn of_two_texts_that_are_sent_at_once_under_one_key_only_the_first_is_saved() {
    let (mut world, [ada, _], chat) = club(6);
    let tickets = ["one", "other", "one"].map(|text| {
        let send =
            ChatCommand::Send { chat: chat.into(), content: text.into(), key: Some("key".into()) };
        world.start(ada, Command::Chat(send))
    });
    let saved = tickets.map(|ticket| world.finish_send(ticket).status == SendStatus::Saved);
    assert_eq!(saved, [true, false, true]);
}

#[test]
fn a_key_that_is_repeated_after_a_loss_saves_its_text_again() {
    for is_restore in [false, true] {
        let (mut world, [ada, bob], _) = club(7);
        let (backup, disks) = (world.back_up(), world.copy_disks());
        world.stop(bob);
        assert!(is_saved(&send_keyed(&mut world, ada, "text")));
        world.stop(ada);
        if is_restore {
            world.restore(&backup);
            world.run_for(8_000);
        } else {
            world.roll_back(disks);
        }
        world.restart(ada);
        assert!(is_saved(&send_keyed(&mut world, ada, "text")));
        // A reader of the lost text would drop another under its id.
        assert!(!is_saved(&send_keyed(&mut world, ada, "other")));
        world.restart(bob);
        assert_eq!(world.texts(bob, "club"), ["text"]);
    }
}

#[test]
fn a_repeated_key_is_not_called_saved_on_the_homes_word_alone() {
    let (mut world, [ada, _], _) = club(8);
    assert!(is_saved(&send_keyed(&mut world, ada, "text")));
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::Check { .. })) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.timeout_ms = 1_000;
    assert!(!is_saved(&send_keyed(&mut world, ada, "text")));
    world.set_online(ada, false);
    assert_eq!(
        send_keyed(&mut world, ada, "text").map(|it| it.status),
        Ok(SendStatus::Unconfirmed)
    );
}

#[test]
fn a_key_is_compared_in_a_cache_that_holds_only_its_id() {
    use lanternpost_client::{Direction, Space, Storage};
    use std::ops::Bound::{Excluded, Included};

    let (mut world, [ada, bob], _) = club(9);
    assert!(is_saved(&send_keyed(&mut world, ada, "text")));
    // The store recognises only the latest ids.
    say_all(&mut world, ada, "club", &numbered(300));
    world.stop(ada);
    // Version 0.2.0 had no table 70.
    let (storage, table) = (world.storage(ada), (Included(&[70][..]), Excluded(&[71][..])));
    let rows = storage.scan(Space::Cache, table, Direction::Forward, 999).expect("it is memory");
    assert_eq!(rows.len(), 301);
    let deletions = rows.into_iter().map(|(key, _)| (key, None)).collect();
    storage.commit(Space::Cache, deletions).expect("it is memory");
    world.restart(ada);
    assert!(!is_saved(&send_keyed(&mut world, ada, "other")));
    assert!(is_saved(&send_keyed(&mut world, ada, "text")));
    assert_eq!(world.texts(bob, "club").len(), 301);
}

#[test]
fn two_copies_of_a_home_keep_one_order_before_either_hears_of_the_other() {
    let (mut world, [ada, bob], club) = club(3);
    world.stop(bob);
    world.say(ada, "@bob", "before");
    let copy = world.storage(ada).snapshot();
    let twin = world.add_device_on(copy, Default::default());
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(_), _) if who == ada => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.say(twin, "club", "first");
    world.say(ada, "@bob", "second");
    lose_shard(&mut world, vec![bob], club);
    world.restart(bob);
    world.run_for(1_000);
    world.release();
    world.sync(bob);
    let why = "the first was saved before the second was begun";
    assert_eq!(world.shown(bob), ["before", "first", "second"], "{why}");
}

#[test]
fn two_copies_of_a_home_keep_one_order_when_a_run_ends_with_a_message_on_its_way() {
    let (mut world, [ada, bob], club) = club(3);
    world.stop(ada);
    let copy = world.storage(ada).snapshot();
    let twin = world.add_device_on(copy, Default::default());
    world.say(twin, "@bob", "before");
    world.stop(bob);
    on_appends(&mut world, twin, Verdict::Hold, |_| true);
    let ticket = world.start_send(twin, "club", "first");
    world.run_for(200);
    world.restart(ada);
    world.say(ada, "@bob", "meanwhile");
    world.release();
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(_), _) if who == ada => Verdict::Hold,
        _ => Verdict::Pass,
    });
    assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    world.say(ada, "@bob", "second");
    lose_shard(&mut world, vec![bob], club);
    world.restart(bob);
    world.run_for(1_000);
    world.release();
    world.sync(bob);
    let place = |text| world.shown(bob).iter().position(|it| it == text).expect("it is shown");
    assert!(place("first") < place("second"), "the first was saved before the second was begun");
}

#[test]
fn two_copies_of_a_home_keep_one_order_on_a_shard_that_their_account_joins_later() {
    let on_two_shards = |seed| {
        let setup = lanternpost_sim::Setup { shards: 32, ..Default::default() };
        let mut world = World::with(seed, setup);
        let both @ [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let club = world.create_group(ada, "club", &["bob"]);
        let direct = ChatId::direct(&world.keys(ada).0, &world.keys(bob).0);
        (direct.shard(32) != club.shard(32)).then_some((world, both, club))
    };
    let (mut world, [ada, bob], club) = (3..).find_map(on_two_shards).expect("a seed");
    world.sync(bob);
    world.stop(bob);
    world.say(ada, "club", "before");
    let copy = world.storage(ada).snapshot();
    let twin = world.add_device_on(copy, Default::default());
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(_), _) if who == ada => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.say(twin, "club", "first");
    assert_ne!(world.send(ada, "@bob", "second").chat.shard(32), club.shard(32));
    assert_eq!(copies_reported(&world, ada), 1, "the new shard took a message of an ended run");
    lose_shard(&mut world, vec![bob], club);
    world.restart(bob);
    world.run_for(1_000);
    world.release();
    world.sync(bob);
    assert_eq!(world.shown(bob), ["before", "first", "second"]);
}

#[test]
fn two_copies_of_a_home_that_send_without_pause_both_get_their_messages_saved() {
    for seed in 0..8 {
        let (mut world, [ada, bob], _) = club(seed);
        world.say(ada, "@bob", "before");
        let copy = world.storage(ada).snapshot();
        let twin = world.add_device_on(copy, Default::default());
        let mut tickets = Vec::new();
        for text in numbered(100) {
            tickets.push(world.start_send(ada, "club", &text));
            tickets.push(world.start_send(
                twin,
                if seed % 2 == 0 { "@bob" } else { "club" },
                &text,
            ));
            world.run_for(1 << seed);
        }
        for ticket in tickets {
            assert_eq!(world.finish_send(ticket).status, SendStatus::Saved, "seed {seed}");
        }
        world.sync(bob);
        assert_eq!(world.shown(bob).len(), 201);
    }
}

/// Each copy ends the other's run while that one's message is on its way, unless one of them pauses.
#[test]
fn two_copies_of_a_home_on_slow_lines_do_not_end_each_others_runs_for_ever() {
    for seed in 0..8 {
        let (mut world, [ada, bob], _) = club(seed);
        world.say(ada, "@bob", "before");
        let copy = world.storage(ada).snapshot();
        let twin = world.add_device_on(copy, Default::default());
        world.restart(ada);
        world.run_for(1_000);
        let mut tickets = Vec::new();
        for step in 0..50 {
            world.filter(|_, frame| match frame {
                Frame::Up(call) if matches!(call.request, Request::Append(_)) => Verdict::Hold,
                Frame::Down(_, Some(Request::ChangesSince { .. })) => Verdict::Hold,
                _ => Verdict::Pass,
            });
            if let Some(&(who, chat)) = [(ada, "club"), (twin, "@bob")].get(step) {
                tickets.push(world.start_send(who, chat, "slow"));
            }
            world.run_for(100);
            world.release();
        }
        assert_eq!(world.shown(bob), ["before", "slow", "slow"], "seed {seed}");
        for ticket in tickets {
            assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
        }
    }
}

/// As after a restore that has taken the account's shard back further than the others.
#[test]
fn a_home_sends_although_a_shard_knows_of_a_run_that_its_account_does_not() {
    let (mut world, [ada, _], _) = club(3);
    let (account, keys) = world.keys(ada);
    // Too many to reach by trying one after another.
    let end = Request::EndSenderSessions { before: 1_000 };
    assert_eq!(world.ask(1, account, &keys, end), Ok(Answer::Done));
    world.say(ada, "club", "saved");
    assert_eq!(copies_reported(&world, ada), 0);
}

#[test]
fn a_first_message_is_refused_while_the_shard_of_its_own_account_is_out_of_reach() {
    let (mut world, [ada, _], _) = club(2);
    world.stop(ada);
    world.filter(|_, frame| match frame {
        Frame::Up(call) if matches!(call.request, Request::BeginSenderSession { .. }) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.restart(ada);
    assert!(matches!(world.send(ada, "club", "never").status, SendStatus::Refused(_)));
}

#[test]
fn an_inbox_that_is_refilled_in_another_order_has_other_trails() {
    let (mut world, [bot, ann, bo, cy]) = people(30);
    let name = |world: &mut World| format!("@{}", world.status(bot).name);
    let (to, senders) = (name(&mut world), [ann, bo, cy]);
    world.say(ann, &to, "before");
    world.sync(bot);
    world.stop(bot);
    let copy = world.storage(bot).snapshot();
    let chats = senders.map(|who| world.say(who, &to, "hello").chat);
    // Each copy gets the three conversations one after another.
    let mut trails = |order: [usize; 3]| {
        let home = world.add_device_on(copy.snapshot(), Default::default());
        for taken in 1..=3 {
            let later = Vec::from_iter(order[taken..].iter().map(|at| chats[*at]));
            world.filter(move |_, frame| {
                if let Frame::Down(
                    FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. },
                    Some(Request::ChangesSince { cursor, .. }),
                ) = frame
                {
                    moved.heads.retain(|head| !later.contains(&head.chat));
                    moved.backlog.retain(|stored| !later.contains(&stored.entry.chat));
                    (moved.cursor, moved.complete) = (cursor.clone(), false);
                }
                Verdict::Pass
            });
            world.restart(home);
            world.run_for(1_000);
            world.crash(home);
            world.release();
        }
        world.restart(home);
        let read = world.chat(home, ChatCommand::Inbox { after: 0, limit: 9 });
        let lanternpost_client::ChatReply::Messages(all) = read else { panic!("no inbox") };
        world.stop(home);
        assert_eq!(Vec::from_iter(all[1..].iter().map(|it| it.chat)), order.map(|at| chats[at]));
        Vec::from_iter(all.iter().map(|it| (it.position, it.id, it.trail)))
    };
    let (first, again, other) = (trails([0, 1, 2]), trails([0, 1, 2]), trails([2, 1, 0]));
    assert_eq!((&first, first[0]), (&again, other[0]));
    assert_eq!((first[2].0, first[2].1), (other[2].0, other[2].1));
    assert_ne!(
        first[2].2, other[2].2,
        "the place looks the same, though another message precedes it"
    );
}

#[test]
fn a_rebuild_in_an_outage_shows_nothing_again_although_its_node_is_a_little_slow() {
    let (mut world, [ada, bob], _) = club(32);
    world.say(ada, "club", "old");
    world.sync(bob);
    world.filter(|_, frame| {
        match frame {
            Frame::Down(FromNode::Answer { result: Ok(Answer::Welcome(it)), .. }, _) => {
                it.now_ms -= 1_500
            }
            Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(it)), .. }, _) => {
                it.complete = false
            }
            _ => {}
        }
        Verdict::Pass
    });
    world.rebuild(bob);
    world.run_for(3_000);
    world.release();
    assert_eq!(world.texts(bob, "club"), ["old"]);
    assert_eq!(world.shown(bob), ["old"]);
}

/// Bob is rebuilt while the club's shard is down. After `wait_ms` ada writes there, with every
/// node's clock set back by `back_ms`.
fn assert_news_is_shown_after_a_rebuild_in_an_outage(wait_ms: u64, back_ms: i64) {
    let (mut world, [ada, bob], club) = club(33);
    world.say(ada, "club", "old");
    world.sync(bob);
    lose_shard(&mut world, vec![bob], club);
    world.rebuild(bob);
    world.run_for(200);
    world.node_ids().into_iter().for_each(|node| world.skew_clock(node, -back_ms));
    world.run_for(wait_ms);
    world.say(ada, "club", "new");
    world.run_for(5_000);
    world.release();
    assert_eq!(world.texts(bob, "club"), ["old", "new"]);
    assert_eq!(world.shown(bob), ["old", "new"], "news was taken for history");
}

#[test]
fn a_rebuild_in_an_outage_shows_what_is_sent_three_seconds_later() {
    assert_news_is_shown_after_a_rebuild_in_an_outage(3_000, 0);
}

#[test]
fn a_rebuild_in_an_outage_shows_what_is_sent_a_second_later() {
    assert_news_is_shown_after_a_rebuild_in_an_outage(1_000, 0);
}

/// Ada writes through one node, and bob reads through another. `fault` strikes the clock of one of
/// them just before she writes and he is rebuilt. She writes again as soon as he has signed in.
fn assert_a_rebuild_tells_news_from_history_after(fault: impl Fn(&mut World, NodeId)) {
    for struck in [1, 2] {
        let (mut world, [ada, bob], club) = club(37);
        for (who, node) in [(ada, 1), (bob, 2)] {
            (1..=3).for_each(|other| world.set_reachable(other, other == node));
            world.restart(who);
            world.sync(who);
        }
        world.set_reachable(1, true);
        fault(&mut world, struck);
        world.say(ada, "club", "old");
        world.sync(bob);
        lose_shard(&mut world, vec![bob], club);
        world.set_reachable(1, false);
        world.rebuild(bob);
        world.run_for(40);
        world.say(ada, "club", "new");
        world.run_for(3_000);
        world.release();
        assert_eq!(world.texts(bob, "club"), ["old", "new"]);
        assert_eq!(world.shown(bob), ["old", "new"], "node {struck} was struck");
    }
}

#[test]
fn a_rebuild_in_an_outage_tells_news_from_history_just_after_a_clock_has_slipped() {
    for by_ms in [100, -100, 60, -60, 19, -19] {
        assert_a_rebuild_tells_news_from_history_after(|world, node| world.skew_clock(node, by_ms));
    }
}

#[test]
fn a_rebuild_in_an_outage_shows_what_is_sent_after_the_clocks_were_set_back() {
    assert_news_is_shown_after_a_rebuild_in_an_outage(3_000, 60_000);
}

#[test]
fn a_rebuild_warns_only_if_all_nodes_restart_before_it_has_found_a_chat() {
    for restarts in [false, true] {
        let (mut world, [ada, bob], club) = club(36);
        world.say(ada, "club", "old");
        world.sync(bob);
        lose_shard(&mut world, vec![bob], club);
        world.rebuild(bob);
        world.run_for(3_000);
        let nodes = if restarts { world.node_ids() } else { Vec::new() };
        nodes.iter().for_each(|node| world.kill_node(*node));
        for node in nodes {
            world.skew_clock(node, -60_000);
            world.start_node(node);
        }
        world.run_for(10_000);
        world.say(ada, "club", "new");
        world.release();
        assert_eq!(world.texts(bob, "club"), ["old", "new"]);
        let is_warning = |it: &Event| matches!(it, Event::Warning(Warning::NewsByClocks));
        assert_eq!(world.events(bob).iter().any(is_warning), restarts);
    }
}

#[test]
fn a_rebuild_in_an_outage_shows_nothing_again_after_all_nodes_have_restarted_slow() {
    let (mut world, [ada, bob], club) = club(37);
    world.say(ada, "club", "old");
    world.sync(bob);
    let nodes = world.node_ids();
    nodes.iter().for_each(|node| world.kill_node(*node));
    for node in nodes {
        world.skew_clock(node, -60_000);
        world.start_node(node);
    }
    world.run_for(10_000);
    lose_shard(&mut world, vec![bob], club);
    world.rebuild(bob);
    world.run_for(3_000);
    world.release();
    assert_eq!(world.texts(bob, "club"), ["old"]);
    assert_eq!(world.shown(bob), ["old"], "a message was shown again");
}

#[test]
fn a_rebuild_in_an_outage_shows_nothing_again_although_two_clocks_stray_apart() {
    let (mut world, [ada, bob], club) = club(34);
    let set_clocks = |world: &mut World, skew_ms| {
        world.node_ids().into_iter().for_each(|node| world.skew_clock(node, skew_ms));
        world.run_for(10);
    };
    set_clocks(&mut world, 1_500);
    world.say(ada, "club", "old");
    world.sync(bob);
    set_clocks(&mut world, -1_500);
    lose_shard(&mut world, vec![bob], club);
    world.rebuild(bob);
    world.run_for(3_000);
    world.release();
    assert_eq!(world.texts(bob, "club"), ["old"]);
    assert_eq!(world.shown(bob), ["old"], "a message was shown again");
}

/// The nodes restart with clocks of which no two agree, so there is no vote. Bob's own node is right.
#[test]
fn a_rebuild_in_an_outage_shows_nothing_again_although_the_clocks_have_no_majority() {
    let (mut world, [ada, bob], club) = club(35);
    let nodes = world.node_ids();
    nodes.iter().for_each(|node| world.kill_node(*node));
    for (&node, skew_ms) in nodes.iter().zip([0, 3_600_000, 7_200_000]) {
        world.skew_clock(node, skew_ms);
        world.start_node(node);
    }
    world.set_reachable(nodes[0], false);
    world.run_for(5_000);
    world.say(ada, "club", "old");
    world.sync(bob);
    nodes.iter().for_each(|&node| world.set_reachable(node, node == nodes[0]));
    lose_shard(&mut world, vec![bob], club);
    world.rebuild(bob);
    world.run_for(10_000);
    world.release();
    assert_eq!(world.texts(bob, "club"), ["old"]);
    assert_eq!(world.shown(bob), ["old"], "a message was shown again");
}

#[test]
fn a_send_to_a_new_name_ends_as_soon_as_its_device_hears_of_its_removal() {
    let (mut world, [ada, _]) = people(36);
    let laptop = world.link(&[ada]);
    world.set_online(laptop, false);
    world.remove(&[ada], laptop);
    let (ticket, began_ms) = (world.start_send(laptop, "@bob", "hello"), world.now_ms());
    world.set_online(laptop, true);
    let sent = world.finish_send(ticket);
    assert!(matches!(sent.cause, Some(Error::Removed { .. })), "{sent:?}");
    assert!(world.now_ms() < began_ms + 2_000, "it waited out its timeout");
}

#[test]
fn an_old_copy_of_a_removed_device_does_not_refuse_a_key_that_was_saved() {
    let (mut world, [phone, _], chat) = club(61);
    let bot = world.link(&[phone]);
    world.sync(bot);
    world.say(bot, "club", "hello");
    world.stop(bot);
    let copy = world.storage(bot).snapshot();
    world.restart(bot);
    let send = |world: &mut World, who| {
        let send =
            ChatCommand::Send { chat: chat.into(), content: "pay".into(), key: Some("17".into()) };
        let ticket = world.start(who, Command::Chat(send));
        world.finish_send(ticket).status
    };
    assert_eq!(send(&mut world, bot), SendStatus::Saved);
    world.remove(&[phone], bot);
    world.stop(bot);
    let old = world.add_device_on(copy, Default::default());
    assert!(!matches!(send(&mut world, old), SendStatus::Refused(_)));
}

#[test]
fn a_process_that_was_seen_to_end_counts_as_stopped_only_if_it_knew_its_sends() {
    let (mut world, [ada, _], club) = club(1);
    world.say(ada, "@bob", "before");
    world.stop(ada);
    let mut sends_as = |this, ended, is_shard_lost| {
        world.config(ada).lineage = Some(lanternpost_client::Lineage { this, ended });
        if is_shard_lost {
            lose_shard(&mut world, vec![ada], club);
        }
        world.restart(ada);
        let status = world.send(ada, "@bob", &format!("from {this}")).status;
        world.crash(ada);
        status == SendStatus::Saved
    };
    assert!(sends_as(1, None, false));
    assert!(sends_as(2, Some(1), true));
    assert!(!sends_as(3, Some(1), true));
    assert!(!sends_as(4, Some(3), true));
}

#[test]
fn a_crash_counts_as_a_stop_only_for_the_home_that_was_last_at_rest() {
    for (is_copy, is_in_doubt) in [(false, false), (true, false), (false, true)] {
        let (mut world, [ada, _], club) = club(1);
        world.config(ada).lineage = Some(lanternpost_client::Lineage { this: 100, ended: None });
        world.config(ada).counts_rests = true;
        world.restart(ada);
        world.say(ada, "@bob", "first");
        let copy = world.storage(ada).snapshot();
        if is_in_doubt {
            on_appends(&mut world, ada, Verdict::Drop, |_| true);
        }
        world.send(ada, "club", "second");
        let ended = world.with_device(ada, |it, _| it.at_rest()).expect("it is up");
        world.crash(ada);
        if is_copy {
            *world.storage(ada) = copy;
        }
        world.config(ada).lineage = Some(lanternpost_client::Lineage { this: 200, ended });
        lose_shard(&mut world, vec![ada], club);
        world.restart(ada);
        let is_saved = world.send(ada, "@bob", "third").status == SendStatus::Saved;
        assert_eq!(is_saved, !is_copy && !is_in_doubt);
    }
}

#[test]
#[should_panic(expected = "earlier messages")]
fn known_issue_a_page_that_was_closed_long_ago_sends_while_another_shard_is_down() {
    let (mut world, [ada, _], club) = club(1);
    world.config(ada).lineage = Some(lanternpost_client::Lineage { this: 1, ended: None });
    world.say(ada, "@bob", "before");
    world.crash(ada);
    world.config(ada).lineage = Some(lanternpost_client::Lineage { this: 2, ended: None });
    lose_shard(&mut world, vec![ada], club);
    world.restart(ada);
    assert_eq!(world.send(ada, "@bob", "after").status, SendStatus::Saved);
}

#[test]
fn a_reaction_under_0_4_0_answers_a_chat_on_every_device() {
    use std::ops::Bound::{Excluded, Included};

    use lanternpost_client::{Direction, Space, Storage};
    let mut world = World::new(1, 3);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(bob, "@ada", "hello");
    world.sync(ada);
    let bytes = lanternpost_wire::to_bytes(&(1u8, 1u64, [0u8; 16], 1u8, "+"));
    let (chat, content) =
        (|| "@bob".parse().unwrap(), Content::App { kind: Content::FIRST_APP_KIND, bytes });
    world.chat(ada, ChatCommand::Send { chat: chat(), content, key: None });
    world.sync(ada);
    world.stop(ada);

    // Version 0.4.0 would have set `answered`, which follows these fields in the rows of table 33.
    type Before = ([u8; 16], [u64; 2], Option<u64>, [u64; 4], lanternpost_wire::Tip, u32, u64);
    let (storage, table) = (world.storage(ada), (Included(&[33][..]), Excluded(&[34][..])));
    for (key, mut row) in storage.scan(Space::Cache, table, Direction::Forward, 9).unwrap() {
        let at = row.len() - postcard::take_from_bytes::<Before>(&row).unwrap().1.len();
        row[at] = 1;
        storage.commit(Space::Cache, [(key, Some(row))].into_iter().collect()).unwrap();
    }
    world.restart(ada);
    let [old, new] = [ada, world.link(&[ada])].map(|who| {
        world.sync(who);
        matches!(world.chat(who, ChatCommand::Info(chat())), ChatReply::Info(it) if it.answered)
    });
    assert_eq!(old, new, "her devices disagree");
}

#[test]
fn a_subscription_that_0_4_0_cached_outlasts_the_cache_once_the_home_has_been_opened() {
    use lanternpost_client::{Command, Reply};
    let (mut world, [ada]) = people(1);
    let row = bytes::Bytes::from_static(b"its key");
    let batch = vec![("subscription".into(), Some(row.clone()))];
    world.call(ada, Command::AppWrite { expect: None, batch }).expect("it is written");
    world.stop(ada);
    world.restart(ada);
    world.rebuild(ada);
    let (from, to) = ("vault/subscription".into(), "vault/t".into());
    let read = world.call(ada, Command::AppRead { from, to, backward: false, limit: 1 });
    assert!(matches!(&read, Ok(Reply::AppRows(rows)) if rows.iter().any(|it| it.1 == row)));
}

#[test]
fn a_sender_session_that_one_restore_loses_and_the_next_brings_back_shows_no_copy() {
    let (mut world, [ada, _], _) = club(32);
    world.use_bucket_ledger();
    let older = world.back_up();
    world.restart(ada);
    world.say(ada, "club", "lost at first");
    for backup in [older, world.back_up()] {
        world.restore(&backup);
        world.restart(ada);
        world.sync(ada);
    }
    world.say(ada, "club", "after");
    assert_eq!(copies_reported(&world, ada), 0);
}
