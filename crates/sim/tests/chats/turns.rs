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
