//! Receipts and typing: who hears them, what outlasts a fault, and that none claims too much.

use std::cell::RefCell;
use std::rc::Rc;

use lanternpost_client::{
    Activity, ChatCommand, ChatEvent, ChatId, ChatReply, Command, Event, Person, Stance,
};
use lanternpost_sim::{Frame, Setup, Verdict, Who, World};
use lanternpost_store::Placed;
use lanternpost_wire::{
    Answer, Call, Failure, FromNode, MAX_SIGNAL_MEMBERS, Notice, Request, Signal,
};

type Log = Rc<RefCell<Vec<(Who, Signal)>>>;

fn friends(seed: u64) -> (World, Who, Who, ChatId) {
    let mut world = World::with(seed, Setup { nodes: 5, miss_rate: 0.3, ..Setup::default() });
    let [ada, bo] = ["ada", "bo"].map(|name| world.sign_up(name).0);
    let chat = world.say(ada, "@bo", "one").chat;
    // New devices move to their home nodes, and miss whatever is typed meanwhile.
    world.run_for(5_000);
    (world, ada, bo, chat)
}

fn receipt(world: &mut World, who: Who, chat: ChatId, read: u64) {
    world.sync(who);
    let reply = world.chat(who, ChatCommand::SendReceipts(vec![(chat, read)]));
    assert!(matches!(reply, ChatReply::Shed(shed) if shed.is_empty()));
    world.run_for(500);
}

fn typing(world: &mut World, who: Who, chat: ChatId, is_typing: bool) {
    world.chat(who, ChatCommand::SendTyping { chat, is_typing });
    world.run_for(500);
}

fn activity(world: &mut World, who: Who, chat: ChatId, anew: bool) -> Activity {
    let ChatReply::Activity(it) = world.chat(who, ChatCommand::Activity { chat, anew }) else {
        panic!()
    };
    it
}

/// The texts that `who` takes to be delivered to `other`, and those that it takes to be read.
fn ticks(world: &mut World, who: Who, other: Who, chat: ChatId) -> [String; 2] {
    let (all, account) = (world.history(who, &chat.to_string()), world.keys(other).0);
    let mut receipts = activity(world, who, chat, true).receipts;
    receipts.retain(|it| it.account == account);
    [false, true].map(|is_read| {
        let covered = all.iter().filter(|message| {
            let ends =
                receipts.iter().map(|it| (it.first, if is_read { it.read } else { it.delivered }));
            ends.into_iter().any(|(first, last)| (first..=last).contains(&message.seq))
        });
        Vec::from_iter(covered.filter_map(|it| it.content.text())).join(" ")
    })
}

/// From now on, the signals that devices send and those that they are given.
fn record(world: &mut World) -> [Log; 2] {
    let logs = <[Log; 2]>::default();
    let [sent, given] = logs.clone();
    world.filter(move |who, frame| {
        let (log, all) = match frame {
            Frame::Up(Call { request: Request::Signals(all), .. }) => (&sent, all.clone()),
            Frame::Down(FromNode::Notice(Notice::Signal(it)), _) => (&given, vec![it.clone()]),
            Frame::Down(FromNode::Answer { result: Ok(Answer::Signals(all)), .. }, _) => {
                (&given, all.clone())
            }
            _ => return Verdict::Pass,
        };
        log.borrow_mut().extend(all.into_iter().map(|it| (who, it)));
        Verdict::Pass
    });
    logs
}

#[test]
fn receipts_are_pushed_only_to_one_who_looks_and_are_sent_once() {
    for seed in 0..4 {
        let (mut world, ada, bo, chat) = friends(seed);
        let [sent, given] = record(&mut world);
        receipt(&mut world, bo, chat, 0);
        assert_eq!(given.take(), []);
        assert_eq!(ticks(&mut world, ada, bo, chat), ["one", ""]);

        let (one, before) = (world.history(bo, "@ada")[0].seq, world.events(ada).len());
        ["two", "three"].into_iter().for_each(|text| _ = world.say(ada, "@bo", text));
        receipt(&mut world, bo, chat, one);
        let is_news = |it: &Event| matches!(it, Event::Chat(ChatEvent::Activity(_)));
        assert!(world.events(ada)[before..].iter().any(is_news));
        assert_eq!(activity(&mut world, ada, chat, false).receipts[0].read, one);

        world.say(bo, "@ada", "mine");
        receipt(&mut world, bo, chat, 0);
        assert_eq!(sent.take().len(), 2);
        assert_eq!(ticks(&mut world, ada, bo, chat), ["one two three", "one"]);
    }
}

#[test]
fn a_sleeping_sender_is_not_woken_and_finds_its_receipt_after_a_rolling_restart() {
    for seed in 0..4 {
        let (mut world, ada, bo, chat) = friends(seed);
        world.subscribe(ada);
        world.run_for(1_000);
        world.set_online(ada, false);
        receipt(&mut world, bo, chat, u64::MAX);
        typing(&mut world, bo, chat, true);
        for node in world.node_ids() {
            world.kill_node(node);
            world.run_for(3_000);
            world.start_node(node);
            world.run_for(20_000);
        }
        let leader = world.leader(chat.shard(Setup::default().shards)).unwrap();
        world.kill_node(leader);
        world.run_for(3_000);
        assert_eq!(world.take_wakeups(ada), []);
        world.set_online(ada, true);
        assert_eq!(ticks(&mut world, ada, bo, chat), ["one", "one"], "seed {seed}");

        world.set_online(ada, false);
        let known = activity(&mut world, ada, chat, false);
        assert_eq!((known.receipts.len(), known.typing, known.is_current), (1, vec![], false));
    }
}

#[test]
fn typing_is_paced_and_ends_with_a_stop_a_message_or_silence() {
    let (mut world, ada, bo, chat) = friends(1);
    let [sent, _] = record(&mut world);
    let typists = |world: &mut World| activity(world, ada, chat, false).typing.len();
    world.sync(bo);
    activity(&mut world, ada, chat, true);
    for _ in 0..50 {
        typing(&mut world, bo, chat, true);
        assert_eq!(typists(&mut world), 1);
    }
    assert_eq!(sent.take().len(), 3);
    typing(&mut world, bo, chat, false);
    assert_eq!(typists(&mut world), 0);

    typing(&mut world, bo, chat, true);
    world.say(bo, "@ada", "done");
    world.run_for(500);
    let (_, late) = sent.take().pop().unwrap();
    world.inject(ada, &FromNode::Notice(Notice::Signal(late)));
    world.run_for(500);
    assert_eq!(typists(&mut world), 0);

    typing(&mut world, bo, chat, true);
    assert_eq!(typists(&mut world), 1);
    world.crash(bo);
    world.run_for(15_000);
    assert_eq!(typists(&mut world), 0);
}

#[test]
fn devices_that_have_used_signals_only_ping_once_they_are_idle() {
    let (mut world, ada, bo, chat) = friends(2);
    activity(&mut world, ada, chat, true);
    receipt(&mut world, bo, chat, u64::MAX);
    typing(&mut world, bo, chat, true);
    world.run_for(5_000);
    world.filter(|_, frame| {
        if let Frame::Up(call) = frame {
            assert!(matches!(call.request, Request::Ping | Request::Standby(_)), "{call:?}");
        }
        Verdict::Pass
    });
    world.run_for(120_000);
}

#[test]
fn no_stranger_past_member_or_removed_device_gets_a_signal_or_sends_one() {
    let (mut world, ada, bo, _) = friends(3);
    let [cy, eve] = ["cy", "eve"].map(|name| world.sign_up(name).0);
    let stolen = world.link(&[ada]);
    let chat = world.create_group(ada, "club", &["bo", "cy"]);
    world.say(ada, "club", "hello");
    let [sent, given] = record(&mut world);
    for who in [cy, stolen, eve, ada] {
        world.sync(who);
        activity(&mut world, who, chat, true);
        typing(&mut world, who, chat, true);
    }
    let (old, keys) = (sent.take(), [cy, stolen, eve].map(|who| (who, world.keys(who))));
    let people = vec![Person::Name("cy".into())];
    world.chat(ada, ChatCommand::RemoveFromGroup { chat: chat.into(), people });
    world.remove(&[ada], stolen);
    activity(&mut world, bo, chat, true);
    given.take();
    receipt(&mut world, bo, chat, u64::MAX);
    typing(&mut world, bo, chat, true);
    assert!(sent.take().iter().all(|(_, it)| it.generation > old[0].1.generation + 1));

    for (who, (account, keys)) in keys {
        let answer = world.ask(1, account, &keys, Request::WatchSignals(chat));
        assert!(matches!(answer, Err(Failure::Denied(_))) || answer == Ok(Answer::Signals(vec![])));
        let own = old.iter().filter(|it| it.0 == who || who == eve).map(|it| it.1.clone());
        world.ask(1, account, &keys, Request::Signals(own.collect())).ok();
    }
    world.run_for(1_000);
    assert_eq!(Vec::from_iter(given.take().into_iter().map(|it| it.0)), [ada, ada]);
}

#[test]
fn the_cluster_passes_nothing_either_way_across_a_block() {
    let (mut world, ada, bo, chat) = friends(4);
    receipt(&mut world, bo, chat, 0);
    let block =
        Command::SetStance { account: world.keys(ada).0, stance: Stance::Blocked, turn: u64::MAX };
    world.call(bo, block).unwrap();
    let [sent, given] = record(&mut world);
    [ada, bo].into_iter().for_each(|who| _ = activity(&mut world, who, chat, true));
    [ada, bo].into_iter().for_each(|who| typing(&mut world, who, chat, true));
    assert_eq!((sent.take().len(), given.take()), (2, vec![]));
}

#[test]
fn a_receipt_covers_nothing_from_while_its_author_was_out_of_the_group() {
    let (mut world, ada, bo, _) = friends(5);
    world.sign_up("cy");
    let chat = world.create_group(ada, "club", &["cy"]);
    let people = || vec![Person::Name("bo".into())];
    for (absent, present) in [("before", "first"), ("between", "second")] {
        world.say(ada, "club", absent);
        world.chat(ada, ChatCommand::AddToGroup { chat: chat.into(), people: people() });
        world.say(ada, "club", present);
        receipt(&mut world, bo, chat, u64::MAX);
        ticks(&mut world, ada, bo, chat);
        world.chat(bo, ChatCommand::LeaveGroup(chat.into()));
    }
    assert_eq!(ticks(&mut world, ada, bo, chat), ["first second", "first second"]);
}

#[test]
fn a_receipt_covers_no_message_that_the_cluster_lost_on_its_way() {
    for loss in ["restore", "rollback", "rollback with a skip"] {
        let (mut world, ada, bo, chat) = friends(6);
        world.sync(bo);
        world.set_online(bo, false);
        let (backup, disks) = (world.back_up(), world.copy_disks());
        world.say(ada, "@bo", "lost");
        match loss {
            "restore" => world.restore(&backup),
            "rollback" => world.roll_back(disks),
            _ => world.roll_back_and_skip(disks),
        }
        world.run_for(5_000);
        ["two", "three"].into_iter().for_each(|text| _ = world.say(ada, "@bo", text));
        world.set_online(bo, true);
        receipt(&mut world, bo, chat, u64::MAX);
        assert_eq!(world.texts(ada, "@bo"), ["one", "lost", "two", "three"]);
        assert_eq!(ticks(&mut world, ada, bo, chat), ["two three", "two three"]);
    }
}

#[test]
fn a_device_that_has_never_written_is_believed_and_a_stale_key_is_replaced_first() {
    let (mut world, ada, bo, chat) = friends(7);
    let laptop = world.link(&[bo]);
    world.change(&[ada], Command::Rotate);
    world.crash(ada);
    world.run_for(1_000);
    let [sent, _] = record(&mut world);
    receipt(&mut world, laptop, chat, 0);
    world.restart(ada);
    world.sync(ada);
    assert_eq!(ticks(&mut world, ada, bo, chat), ["one", ""]);
    assert_eq!(sent.take()[0].1.generation, 2);
}

#[test]
fn a_large_group_has_no_signals() {
    let (mut world, ada, bo, _) = friends(8);
    let names = Vec::from_iter((2..MAX_SIGNAL_MEMBERS).map(|n| format!("member{n}")));
    names.iter().map(String::as_str).chain(["last"]).for_each(|name| _ = world.sign_up(name));
    let names = Vec::from_iter(names.iter().map(String::as_str).chain(["bo"]));
    let (chat, [sent, given]) = (world.create_group(ada, "all", &names), record(&mut world));
    world.say(ada, "all", "small");
    receipt(&mut world, bo, chat, 0);
    let people = vec![Person::Name("last".into())];
    world.chat(ada, ChatCommand::AddToGroup { chat: chat.into(), people });
    world.say(ada, "all", "large");
    receipt(&mut world, bo, chat, u64::MAX);
    typing(&mut world, bo, chat, true);
    let [(_, only)] = &sent.take()[..] else { panic!() };

    activity(&mut world, ada, chat, true);
    let (account, keys) = world.keys(bo);
    world.ask(1, account, &keys, Request::Signals(vec![only.clone()])).unwrap();
    world.run_for(1_000);
    assert_eq!(given.take(), []);
}

#[test]
fn a_busy_node_sheds_signals_while_it_still_takes_every_other_call() {
    let (mut world, _, bo, chat) = friends(9);
    let [sent, _] = record(&mut world);
    receipt(&mut world, bo, chat, 0);
    let signals = Request::Signals(vec![sent.take().remove(0).1]);
    let mut calls = vec![Request::StanceTurn; 900];
    calls.extend([signals.clone(), Request::StanceTurn]);
    let (account, keys) = world.keys(bo);
    let answers = world.ask_all(1, (account, &keys), calls, 10_000);
    assert!(answers.len() == 903 && answers.iter().all(Result::is_ok));
    assert!(answers.contains(&Ok(Answer::Shed(vec![chat]))));
    assert_eq!(world.ask(1, account, &keys, signals), Ok(Answer::Shed(vec![])));
}

#[test]
fn a_burst_of_signals_is_pushed_in_a_batch_and_in_order() {
    let (mut world, ada, bo, chat) = friends(10);
    let [sent, given] = record(&mut world);
    activity(&mut world, ada, chat, true);
    receipt(&mut world, bo, chat, 0);
    let (like, (account, keys)) = (sent.take().remove(0).1, world.keys(bo));
    let burst = Vec::from_iter((0..60).map(|generation| Signal { generation, ..like.clone() }));
    given.take();
    world.ask(1, account, &keys, Request::Signals(burst.clone())).expect("they are taken");
    world.run_for(200);
    assert!((1..20).contains(&given.borrow().len()));
    world.run_for(600);
    assert!(given.take().into_iter().map(|it| it.1).eq(burst));
}

#[test]
fn no_signal_reaches_a_shunned_account_that_joins_while_it_waits() {
    for is_shunned in [false, true] {
        let (mut world, [ada, bob], chat) = super::club(9);
        let dee = world.sign_up("dee").0;
        world.stop(bob);
        world.chat(ada, super::add(chat, "dee"));
        world.say(dee, &chat.to_string(), "there?");
        let shunned = Vec::from_iter(is_shunned.then_some(world.keys(dee).0));
        world.restart(bob);
        world.start(bob, Command::Chat(ChatCommand::KeepSignalsFrom(shunned)));
        world.chat(bob, ChatCommand::SendReceipts(vec![(chat, 0)]));
        world.run_for(500);
        assert_eq!(ticks(&mut world, dee, bob, chat)[0].is_empty(), is_shunned);
    }
}

#[test]
fn no_picture_reaches_a_shunned_account_that_joins_while_it_waits() {
    use lanternpost_client::{ChatReply, Content, SendStatus};
    let (mut world, [ada, bob], chat) = super::club(9);
    let dee = world.sign_up("dee").0;
    world.stop(bob);
    world.chat(ada, super::add(chat, "dee"));
    let shunned = vec![world.keys(dee).0];
    world.restart(bob);
    world.start(bob, Command::Chat(ChatCommand::KeepSignalsFrom(shunned)));
    for (picture, may_go) in [(Some("jpeg"), false), (Some(""), true), (None, true)] {
        let bytes = lanternpost_wire::to_bytes(&(7u8, "Bob", picture, [0u8; 32]));
        let content = Content::App { kind: Content::FIRST_APP_KIND, bytes };
        let send = ChatCommand::Send { chat: chat.into(), content, key: None };
        let ChatReply::Sent(sent) = world.chat(bob, send) else { panic!("not a send") };
        assert_eq!(sent.status == SendStatus::Saved, may_go, "{picture:?}");
    }
}
