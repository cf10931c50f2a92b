//! Backlogs and history: complete, each message once, and never in the way of new traffic.

use std::cell::Cell;
use std::rc::Rc;

use lanternpost_client::{ChatReply, Command, Content, Reply};

use super::*;

#[test]
fn a_device_killed_again_and_again_while_catching_up_holds_each_message_once() {
    let (mut world, [ada, bob, cyd], _) = club(1);
    world.crash(cyd);
    let texts = numbered(3_000);
    for (chunk, sender) in texts.chunks(250).zip([ada, bob].into_iter().cycle()) {
        say_all(&mut world, sender, "club", chunk);
        world.change(&[sender], Command::Rotate);
    }
    let mut partial = 0;
    for life_ms in 1..40 {
        world.restart(cyd);
        world.run_for(life_ms);
        partial += usize::from((1..texts.len()).contains(&world.shown(cyd).len()));
    }
    assert!(partial > 0, "no run was cut short halfway");
    assert_eq!(world.texts(cyd, "club"), texts);
    assert_eq!(world.shown(cyd).len(), texts.len());
}

#[test]
fn a_sleeper_sends_before_it_has_read_its_backlog() {
    let (mut world, [ada, bob]) = people(2);
    let tablet = world.link(&[ada]);
    world.say(bob, "@ada", "hello");
    world.sync(tablet);
    world.set_online(tablet, false);
    for round in 0..20 {
        world.change(&[ada], Command::Rotate);
        world.say(bob, "@ada", &round.to_string());
    }
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::Read(read)))
            if who == tablet && read.filter == Filter::All =>
        {
            Verdict::Hold
        }
        Frame::Down(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }, _) => {
            moved.backlog.clear();
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    world.set_online(tablet, true);
    world.say(tablet, "@bob", "awake");
    assert_eq!(world.shown(tablet), ["hello"]);
    world.release();
    assert_eq!(world.texts(tablet, "@bob").len(), 22);
}

#[test]
fn the_end_of_a_long_history_and_new_messages_come_before_the_rest() {
    let (mut world, [ada]) = people(3);
    let (old, shares) = world.sign_up("cyd");
    let texts = numbered(3_000);
    for (chunk, (sender, chat)) in
        texts.chunks(100).zip([(old, "@ada"), (ada, "@cyd")].into_iter().cycle())
    {
        say_all(&mut world, sender, chat, chunk);
    }
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::Read(read)))
            if read.filter == Filter::All && read.until < 2_900 =>
        {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    let new = world.add_device();
    world.call(new, Command::Recover { shares, label: "new".into() }).expect("it recovers");
    world.say(ada, "@cyd", "news");
    world.run_for(200);
    assert_eq!(world.shown(new), ["news"]);
    let held = world.history(new, "@ada");
    assert!((50..=65).contains(&held.len()), "{}", held.len());
    world.release();
    assert_eq!(world.texts(new, "@ada"), [&texts[..], &["news".to_owned()]].concat());
    assert_eq!(world.shown(new), ["news"]);
}

#[test]
fn proofs_of_an_accounts_past_devices_do_not_each_fetch_all_the_later_cuts() {
    const PAST_DEVICES: usize = 40;
    let (mut world, [ada, mut bob], chat) = club(4);
    for round in 0..PAST_DEVICES {
        let next = world.link(&[bob]);
        world.say(bob, "club", &round.to_string());
        let leaves = round % 4 == 0;
        if leaves {
            world.chat(bob, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
        }
        world.remove(&[next], bob);
        world.crash(std::mem::replace(&mut bob, next));
        if leaves {
            world.chat(ada, add(chat, "bob"));
            world.sync(bob);
        }
    }
    let proofs = Rc::new(Cell::new(0));
    let counted = proofs.clone();
    world.filter(move |_, frame| {
        let is_proof = matches!(frame, Frame::Down(_, Some(Request::Proof { .. })));
        counted.set(counted.get() + usize::from(is_proof));
        Verdict::Pass
    });
    world.rebuild(bob);
    world.say(bob, &chat.to_string(), "cold");
    assert_eq!(world.texts(bob, "club"), [numbered(PAST_DEVICES), vec!["cold".into()]].concat());
    assert!(proofs.get() <= 4 * PAST_DEVICES, "{} proofs", proofs.get());
}

#[test]
fn a_cut_that_a_node_made_up_holds_back_no_proof_once_the_node_stops_lying() {
    let (mut world, [ada, first], chat) = club(5);
    let [second, third] = [(); 2].map(|()| world.link(&[first]));
    world.say(first, "club", "hello");
    world.chat(first, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
    world.remove(&[second], first);
    let (liar, middle) = (world.keys(ada).1, world.keys(second).1.id());
    world.skip(lanternpost_wire::limits::REMOVAL_WAIT_MS);
    world.run_for(2_000);
    world.remove(&[third], second);
    let lies = Rc::new(Cell::new(0));
    let count = lies.clone();
    world.filter(move |_, frame| {
        if let Frame::Down(
            FromNode::Answer { result: Ok(Answer::Proof(proof)), .. },
            Some(Request::Proof { device, .. }),
        ) = frame
            && let Some(cut) = proof.cut.as_mut().filter(|_| *device == middle && count.get() == 0)
        {
            let entry = std::sync::Arc::make_mut(&mut cut.entry);
            (entry.device, entry.epoch) = (liar.id(), Default::default());
            entry.sign(liar.signing());
            count.set(1);
        }
        Verdict::Pass
    });
    world.rebuild(third);
    world.run_for(10_000);
    assert_eq!((lies.get(), world.texts(third, "club")), (1, vec!["hello".to_owned()]));
}

fn read_own_chat(world: &mut World, who: Who, anew: bool) -> bool {
    match world.call(who, Command::Chat(ChatCommand::ReadOwnChat { anew })) {
        Ok(Reply::Chat(ChatReply::OwnChat(read))) => read.is_current,
        other => panic!("{other:?}"),
    }
}

#[test]
fn the_own_chat_is_read_without_word_from_other_shards_and_never_on_trust() {
    let (mut world, [ada]) = people(40);
    let tablet = world.link(&[ada]);
    world.set_online(tablet, false);
    assert!(!read_own_chat(&mut world, tablet, false));
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::ChangesSince { .. })) if who == tablet => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.set_online(tablet, true);
    assert!(read_own_chat(&mut world, tablet, false), "it has yet to begin");

    world.set_online(tablet, false);
    let texts = numbered(2_000);
    say_all(&mut world, ada, "@ada", &texts);
    world.set_online(tablet, true);
    assert!(read_own_chat(&mut world, tablet, false));
    assert_eq!(world.shown(tablet), texts);
}

#[test]
fn reading_the_own_chat_anew_finds_what_a_late_push_would_have_brought() {
    let (mut world, [ada]) = people(41);
    let tablet = world.link(&[ada]);
    world.sync(tablet);
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(Notice::Entry(_)), _) if who == tablet => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.say(ada, "@ada", "a setting");
    assert!(read_own_chat(&mut world, tablet, true));
    assert_eq!(world.shown(tablet), ["a setting"]);
}

#[test]
fn the_own_chat_is_read_though_it_waits_for_a_message_on_a_shard_that_is_down() {
    let (mut world, [ada, _bob], club) = club(42);
    let tablet = world.link(&[ada]);
    world.sync(tablet);
    world.filter(move |who, frame| match frame {
        _ if who != tablet => Verdict::Pass,
        Frame::Down(FromNode::Notice(Notice::Entry(it)), _) if it.entry.chat == club => {
            Verdict::Drop
        }
        Frame::Down(_, Some(Request::Open(chat))) if *chat == club => Verdict::Hold,
        Frame::Down(_, Some(Request::Read(read))) if read.chat == club => Verdict::Hold,
        Frame::Down(_, Some(Request::ChangesSince { .. })) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.say(ada, "club", "first");
    let setting = Content::App { kind: Content::FIRST_APP_KIND, bytes: vec![7] };
    world.say(ada, "@ada", "second");
    let chat = "@ada".parse().unwrap();
    world.chat(ada, ChatCommand::Send { chat, content: setting.clone(), key: None });

    let ChatReply::OwnChat(read) = world.chat(tablet, ChatCommand::ReadOwnChat { anew: true })
    else {
        panic!("another kind of reply")
    };
    assert!(read.is_current);
    assert_eq!(Vec::from_iter(read.early.into_iter().map(|it| it.content)), [setting]);
    assert!(world.shown(tablet).is_empty(), "nothing is shown before its turn");
    world.release();
    world.sync(tablet);
    assert_eq!(world.shown(tablet)[..2], ["first", "second"]);
}

#[test]
fn a_block_that_cannot_be_verified_yet_is_waited_for() {
    let (mut world, [ada]) = people(43);
    let tablet = world.link(&[ada]);
    world.sync(tablet);
    // The account's shard is down for the tablet, which so can't learn of the new epoch.
    world.filter(move |who, frame| match frame {
        _ if who != tablet => Verdict::Pass,
        Frame::Down(FromNode::Notice(Notice::Entry(_)), _) => Verdict::Pass,
        Frame::Down(_, Some(Request::Open(_) | Request::Read(_) | Request::Check { .. })) => {
            Verdict::Pass
        }
        Frame::Down(FromNode::Notice(_), _) | Frame::Down(_, Some(_)) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.change(&[ada], Command::Rotate);
    world.say(ada, "@ada", "a setting");
    waits_for_the_setting(&mut world, tablet);
}

/// Whether a reader may go on with all its settings, and whether it may without.
fn leave_to_go_on(world: &mut World, who: Who) -> (bool, bool) {
    match world.chat(who, ChatCommand::ReadOwnChat { anew: true }) {
        ChatReply::OwnChat(read) => (read.is_current, read.is_held),
        other => panic!("{other:?}"),
    }
}

fn waits_for_the_setting(world: &mut World, who: Who) {
    for _ in 0..3 {
        let leave = leave_to_go_on(world, who);
        assert_eq!(leave, (false, false), "its reader goes on without a saved setting");
        world.run_for(5_000);
    }
    world.release();
    world.run_for(30_000);
    assert_eq!(leave_to_go_on(world, who), (true, false));
    assert_eq!(world.shown(who), ["a setting"]);
}

#[test]
fn a_block_by_a_device_whose_removal_is_unfinished_is_waited_for() {
    let (mut world, [ada]) = people(44);
    let (phone, tablet) = (world.link(&[ada]), world.link(&[ada]));
    world.sync(tablet);
    world.crash(tablet);
    world.say(phone, "@ada", "a setting");
    world.filter(|_, frame| match frame {
        Frame::Up(call) => match &call.request {
            Request::Append(it) if matches!(it.entry.body, Body::ChainEnd { .. }) => Verdict::Hold,
            _ => Verdict::Pass,
        },
        _ => Verdict::Pass,
    });
    let removal = Command::Remove(vec![world.keys(phone).1.id()]);
    world.start(ada, removal);
    world.run_for(500);
    world.crash(ada);
    world.restart(tablet);
    waits_for_the_setting(&mut world, tablet);
}

#[test]
fn a_message_that_the_store_withholds_from_the_own_chat_holds_back_no_other_sender() {
    let (mut world, [ada]) = people(45);
    let tablet = world.link(&[ada]);
    world.say(ada, "@ada", "first");
    world.sync(tablet);
    world.crash(tablet);
    let withheld = world.say(ada, "@ada", "withheld").id;
    world.say(ada, "@ada", "last");
    world.filter(move |_, frame| {
        fetched(frame).into_iter().for_each(|all| all.retain(|it| it.entry.id != withheld));
        Verdict::Pass
    });
    world.restart(tablet);
    world.run_for(5_000);
    assert_eq!(leave_to_go_on(&mut world, tablet), (false, true));
}

/// Bob has left, and a device of ada's has written `count` messages since and been removed.
fn after_a_long_chain(count: usize) -> (World, Who) {
    let (mut world, [ada, bob], chat) = club(6);
    world.say(ada, "club", "before bob left");
    world.chat(bob, ChatCommand::LeaveGroup(chat.into()));
    say_all(&mut world, ada, "club", &numbered(count));
    let laptop = world.link(&[ada]);
    world.remove(&[laptop], ada);
    // For half a second a node may give out ada's facts without the removal, and those call for no proof.
    world.run_for(1_000);
    (world, bob)
}

#[test]
fn a_long_proof_comes_in_pages_and_goes_on_after_a_restart() {
    let (mut world, bob) = after_a_long_chain(5_000);
    world.crash(bob);
    world.storage(bob).clear_cache();
    let largest = Rc::new(Cell::new(0));
    // Each process lives to see two pages.
    for _ in 0..4 {
        let (mut pages, largest) = (0, largest.clone());
        world.filter(move |_, frame| match frame {
            Frame::Down(FromNode::Answer { result: Ok(Answer::Proof(proof)), .. }, _)
                if !proof.digests.is_empty() =>
            {
                largest.set(proof.digests.len().max(largest.get()));
                pages += 1;
                if pages > 2 { Verdict::Drop } else { Verdict::Pass }
            }
            _ => Verdict::Pass,
        });
        world.restart(bob);
        world.run_for(1_000);
    }
    assert_eq!(world.texts(bob, "club"), ["before bob left"]);
    assert_eq!(largest.get(), 1024);
}

#[test]
fn a_page_of_a_proof_that_does_not_lead_to_the_one_before_proves_nothing() {
    let (mut world, bob) = after_a_long_chain(1_500);
    world.filter(|_, frame| {
        if let Frame::Down(
            FromNode::Answer { result: Ok(Answer::Proof(proof)), .. },
            Some(Request::Proof { until: Some(_), .. }),
        ) = frame
        {
            proof.digests[0].0[0] ^= 1;
        }
        Verdict::Pass
    });
    world.rebuild(bob);
    assert_eq!(world.texts_while_holding(bob, "club"), [""; 0]);
    world.release();
    assert_eq!(world.texts(bob, "club"), ["before bob left"]);
}
