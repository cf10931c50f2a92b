//! A backlog is shown in the order of its conversation, but no one waits for another's gap (P9).

use lanternpost_client::Command;

use super::*;

/// Dee is away while the others write their names in the group, in turn.
fn names_in_turn(seed: u64, before_bob: impl FnOnce(&mut World, Who)) -> (World, Who, ChatId) {
    let (mut world, [ada, bob, cyd, dee], chat) = club(seed);
    world.stop(dee);
    world.say(ada, "club", "ada");
    before_bob(&mut world, bob);
    world.say(bob, "club", "bob");
    world.say(cyd, "club", "cyd");
    (world, dee, chat)
}

/// Holds back the answers to those calls of `reader` that are `picked`.
fn delay(world: &mut World, reader: Who, picked: impl Fn(&Request) -> bool + 'static) {
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(request)) if who == reader && picked(request) => Verdict::Hold,
        _ => Verdict::Pass,
    });
}

#[test]
fn a_backlog_is_in_order_although_one_senders_facts_have_to_be_fetched() {
    let (mut world, [ada, bob, cyd]) = people(1);
    let dee = world.sign_up("dee").0;
    world.stop(dee);
    world.create_group(ada, "club", &NAMES[1..]);
    for (who, name) in [ada, bob, cyd].into_iter().zip(NAMES) {
        world.say(who, "club", name);
    }
    world.say(cyd, "@dee", "direct");
    let slow = world.keys(bob).0;
    delay(
        &mut world,
        dee,
        move |it| matches!(it, Request::Facts { account, .. } if *account == slow),
    );
    world.restart(dee);
    world.run_for(300);
    world.release();
    world.sync(dee);
    assert_eq!(world.shown(dee), ["ada", "bob", "cyd", "direct"]);
}

#[test]
fn a_backlog_is_in_order_although_one_message_follows_a_long_backlog_elsewhere() {
    let (mut world, dee, _) =
        names_in_turn(2, |world, bob| say_all(world, bob, "@dee", &numbered(3_000)));
    world.set_round_trip(dee, 600);
    world.timeout_ms = 60_000;
    world.restart(dee);
    world.sync(dee);
    let shown = world.shown(dee);
    assert_eq!(shown.len(), 3_003);
    assert_eq!(shown[3_001..], ["bob", "cyd"]);
}

#[test]
fn a_backlog_does_not_wait_for_a_sender_whose_other_conversation_is_silent() {
    let (mut world, dee, chat) =
        names_in_turn(3, |world, bob| _ = world.say(bob, "@dee", "direct"));
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::Read(read))) if who == dee && read.chat != chat => {
            Verdict::Hold
        }
        frame => {
            fetched(frame).into_iter().for_each(|all| all.retain(|it| it.entry.chat == chat));
            Verdict::Pass
        }
    });
    world.restart(dee);
    world.run_for(600);
    assert_eq!(world.shown(dee), ["ada", "cyd"]);
    world.release();
    world.sync(dee);
    assert_eq!(world.shown(dee), ["ada", "cyd", "direct", "bob"]);
}

#[test]
fn a_backlog_does_not_wait_at_all_for_a_gap_in_this_conversation_or_another() {
    for place in ["club", "@dee"] {
        let mut withheld = None;
        let (mut world, dee, _) = names_in_turn(4, |world, bob| {
            withheld = Some(world.say(bob, place, "withheld").id);
            world.say(bob, place, "after the gap");
        });
        withhold(&mut world, dee, move |it| Some(it.entry.id) == withheld);
        world.restart(dee);
        world.run_for(200);
        assert_eq!(world.shown(dee), ["ada", "cyd"], "{place}");
    }
}

#[test]
fn a_backlog_waits_for_no_call_about_a_message_that_reading_did_not_bring() {
    let mut withheld = None;
    let (mut world, dee, _) =
        names_in_turn(6, |world, bob| withheld = Some(world.say(bob, "@dee", "withheld").id));
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::Read(read))) if who == dee && read.from == End::Newest => {
            Verdict::Hold
        }
        frame => {
            fetched(frame)
                .into_iter()
                .for_each(|all| all.retain(|it| Some(it.entry.id) != withheld));
            Verdict::Pass
        }
    });
    world.restart(dee);
    world.run_for(200);
    assert_eq!(world.shown(dee), ["ada", "cyd"]);
}

#[test]
fn a_pushed_message_waits_for_no_other_sender() {
    let (mut world, [_, bob, cyd, dee], _) = club(5);
    let slow = world.keys(bob).0;
    delay(
        &mut world,
        dee,
        move |it| matches!(it, Request::Facts { account, .. } if *account == slow),
    );
    world.change(&[bob], Command::Rotate);
    world.say(bob, "club", "bob");
    world.say(cyd, "club", "cyd");
    world.run_for(20);
    assert_eq!(world.shown(dee), ["cyd"]);
}

#[test]
fn a_backlog_waits_once_however_many_senders_need_a_silent_shard() {
    let (mut world, [ada, dee]) = people(7);
    let names = Vec::from_iter((0..8).map(|nth| format!("member{nth}")));
    let members = Vec::from_iter(names.iter().map(|name| world.sign_up(name).0));
    let others = names.iter().map(String::as_str).chain([NAMES[1]]);
    world.create_group(ada, "club", &Vec::from_iter(others));
    members.iter().for_each(|who| _ = world.say(*who, "club", "hello"));
    world.sync(dee);
    world.stop(dee);
    for &who in &members {
        world.say(who, "club", "under known keys");
        world.change(&[who], Command::Rotate);
        world.say(who, "club", "held");
    }
    world.say(ada, "club", "well");
    let silent = Vec::from_iter(members.iter().map(|who| world.keys(*who).0));
    delay(
        &mut world,
        dee,
        move |it| matches!(it, Request::Facts { account, .. } if silent.contains(account)),
    );
    world.restart(dee);
    world.run_for(800);
    assert!(world.shown(dee).contains(&"well".into()));
}

#[test]
fn a_backlog_is_in_order_although_one_sender_has_first_added_the_reader_to_another_group() {
    for seed in 0..4 {
        let (mut world, [ada, bob, cyd], _) = club(seed);
        let other = world.create_group(bob, "other", &["cyd"]);
        world.say(bob, "other", "before");
        world.say(cyd, "other", "before");
        world.sync(ada);
        world.stop(ada);
        world.chat(bob, add(other, "ada"));
        if seed % 2 == 0 {
            world.say(bob, "other", "welcome");
        }
        world.say(bob, "club", "question");
        world.say(cyd, "club", "answer");
        world.restart(ada);
        world.sync(ada);
        assert!(world.shown(ada).ends_with(&["question".into(), "answer".into()]), "seed {seed}");
    }
}

#[test]
fn a_backlog_is_in_order_for_a_member_who_has_left_and_come_back() {
    let (mut world, [ada, bob, cyd], chat) = club(8);
    world.say(bob, "club", "hello");
    world.sync(cyd);
    world.chat(cyd, ChatCommand::LeaveGroup(chat.into()));
    world.stop(cyd);
    world.say(bob, "club", "while cyd is out");
    world.chat(ada, add(chat, "cyd"));
    let texts = numbered(6);
    texts
        .iter()
        .zip([bob, ada].iter().cycle())
        .for_each(|(it, who)| _ = world.say(*who, "club", it));
    world.restart(cyd);
    world.sync(cyd);
    assert_eq!(world.shown(cyd)[1..], texts);
}

#[test]
fn a_backlog_is_in_order_although_a_sender_has_replaced_two_devices_in_turn() {
    let (mut world, [phone, bob, cyd], _) = club(9);
    let tablet = world.link(&[phone]);
    world.sync(cyd);
    world.stop(cyd);
    let texts = numbered(5);
    for (text, who) in texts.iter().zip([tablet, bob, tablet, bob, phone]) {
        world.say(who, "club", text);
    }
    world.remove(&[phone], tablet);
    let laptop = world.link(&[phone]);
    world.remove(&[laptop], phone);
    world.restart(cyd);
    world.sync(cyd);
    assert_eq!(world.shown(cyd), texts);
}

/// Members write in three groups, come, go and replace their devices, while one reader is away.
#[test]
fn every_backlog_is_in_order_through_joinings_returns_and_replaced_devices() {
    use rand::{RngExt, SeedableRng};
    for seed in 0..24 {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut world, [ada, bob, cyd, dee]) = people(seed);
        let chats = ["a", "b", "c"].map(|title| world.create_group(ada, title, &NAMES[1..3]));
        let (mut writers, mut is_in) = ([ada, bob, cyd], [false; 3]);
        for round in 0..3 {
            world.stop(dee);
            let known = world.shown(dee).len();
            for step in 0..24 {
                let (writer, group) = (rng.random_range(0..3), rng.random_range(0..3));
                match rng.random_range(0..12) {
                    0 => {
                        let next = world.link(&[writers[writer]]);
                        world.remove(&[next], writers[writer]);
                        world.sync(next);
                        writers[writer] = next;
                    }
                    1..=3 => {
                        is_in[group] ^= true;
                        let change = if is_in[group] { add } else { remove };
                        world.chat(writers[0], change(chats[group], "dee"));
                    }
                    _ => {
                        let text = format!("{group} {round} {step:02}");
                        world.say(writers[writer], &chats[group].to_string(), &text);
                    }
                }
            }
            world.restart(dee);
            world.sync(dee);
            let shown = world.shown(dee).split_off(known);
            for group in ["0", "1", "2"] {
                let texts = Vec::from_iter(shown.iter().filter(|it| it.starts_with(group)));
                assert!(texts.is_sorted(), "seed {seed}: {texts:?}");
            }
        }
    }
}
