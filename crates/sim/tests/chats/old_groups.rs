//! Groups that versions 0.2.0 and 0.3.0 wrote go on as facts.

use super::admins::{admins, appoint, info, rename, story};
use super::by_hand::{OldGroup, Pen, Tale};
use super::restores::{leave, members, reads, restore, wake};
use super::*;

#[test]
fn an_old_group_keeps_its_members_admin_and_history_whatever_is_done_first() {
    for first in 0..4 {
        let (mut world, [ada, bob, cyd, dee], old @ OldGroup(chat)) = OldGroup::club(1);
        let [eve, fay] = ["eve", "fay"].map(|name| world.sign_up(name).0);
        world.say(ada, "club", "one");
        old.remove(&mut world, ada, dee);
        old.leave_as_in_0_2_0(&mut world, ada);
        old.add(&mut world, bob, eve);
        world.say(eve, "club", "two");
        match first {
            0 => old.leave(&mut world, cyd),
            1 => _ = world.chat(cyd, leave(chat)),
            2 => _ = world.chat(bob, remove(chat, "cyd")),
            _ => [add(chat, "fay"), remove(chat, "cyd")]
                .into_iter()
                .for_each(|it| _ = world.chat(bob, it)),
        }
        world.say(eve, "club", "three");
        for change in [add(chat, "fay"), add(chat, "dee"), appoint(chat, "eve")] {
            world.chat(bob, change);
        }
        world.say(fay, &chat.to_string(), "four");
        for who in [bob, dee, eve, fay] {
            let laptop = world.link(&[who]);
            for who in [who, laptop] {
                assert_eq!(members(&mut world, who, chat), "bob eve fay dee", "{first}");
                assert_eq!(admins(&mut world, who, chat), "bob eve");
            }
            assert_eq!(world.texts(who, "club"), world.texts(laptop, "club"));
        }
        assert_eq!(world.texts(bob, "club"), ["one", "two", "three", "four"]);
        assert_eq!(world.texts(cyd, "club"), ["one", "two"]);
        assert_eq!(world.texts(dee, "club"), ["one", "four"]);
        assert!(story(&mut world, bob, chat).contains(&"@bob added @eve".to_owned()));
        world.chat(eve, rename(chat, "choir"));
        let shown = info(&mut world, dee, chat);
        assert_eq!((shown.title.as_str(), shown.former_titles), ("choir", vec!["club".to_owned()]));
    }
}

#[test]
fn an_import_that_a_restore_has_lost_is_given_back_with_the_changes_after_it() {
    let (mut world, [ada, bob, cyd], OldGroup(chat)) = OldGroup::club(2);
    let (dee, backup) = (world.sign_up("dee").0, world.back_up());
    for change in [remove(chat, "cyd"), add(chat, "dee"), leave(chat)] {
        world.chat(ada, change);
    }
    restore(&mut world, &backup, &[ada, cyd]);
    world.say(bob, "club", "after");
    wake(&mut world, cyd);
    assert!(reads(&mut world, dee, "after") && !reads(&mut world, cyd, "after"));
    assert_eq!(members(&mut world, dee, chat), "bob dee");
}

#[test]
fn whoever_saw_an_old_departure_that_a_restore_has_lost_sends_nothing_until_it_is_made_again() {
    for is_imported in [false, true] {
        let (mut world, [ada, bob, cyd], old @ OldGroup(chat)) = OldGroup::club(3);
        let backup = world.back_up();
        old.remove(&mut world, ada, cyd);
        if is_imported {
            world.chat(ada, appoint(chat, "bob"));
        }
        restore(&mut world, &backup, &[ada, cyd]);
        for _ in 0..2 {
            let status = world.send(bob, "club", "secret").status;
            assert!(
                matches!(&status, SendStatus::Refused(why) if why.contains("@cyd")),
                "{status:?}"
            );
            world.restart(bob);
        }
        [ada, cyd].into_iter().for_each(|who| wake(&mut world, who));
        world.chat(ada, remove(chat, "cyd"));
        world.say(bob, "club", "after");
        assert!(reads(&mut world, ada, "after") && !reads(&mut world, cyd, "after"));
    }
}

#[test]
fn a_made_up_leaving_tells_a_stranger_nothing_of_who_talks_to_whom() {
    let (mut world, [ada, bob, cyd, eve]) = people(11);
    world.say(ada, "@bob", "hello");
    let [ada, bob, cyd] = [ada, bob, cyd].map(|who| world.keys(who).0);
    let answers = [(ada, bob), (ada, cyd), (cyd, bob)].map(|(account, other)| {
        let (chat, pen) = (ChatId::direct(&account, &other), Pen::of(&mut world, eve));
        let mut forger = pen.clone();
        forger.signer.account = account;
        let body = Body::LeaveAt { generation: 1, record_seq: 1 };
        let leaving =
            lanternpost_wire::SignedLeaving::of(&forger.entry(chat, Default::default(), body));
        let body = Body::GivenBack { generation: 1, leaving: leaving.expect("a leaving").into() };
        let (append, (account, keys)) = (pen.append(&mut world, chat, body), world.keys(eve));
        world.ask(1, account, &keys, Request::Append(append))
    });
    assert!(answers.iter().all(|it| *it == answers[0]), "{answers:?}");
}

#[test]
fn an_accomplice_cannot_hand_in_a_leaving_that_a_thief_has_signed() {
    let (mut world, [ada, bob], OldGroup(chat)) = OldGroup::club(12);
    let body = Body::LeaveAt { generation: 1, record_seq: 1 };
    let signed = Pen::of(&mut world, ada).entry(chat, Default::default(), body);
    let leaving = lanternpost_wire::SignedLeaving::of(&signed).expect("a leaving").into();
    let (pen, (account, keys)) = (Pen::of(&mut world, bob), world.keys(bob));
    let append = pen.append(&mut world, chat, Body::GivenBack { generation: 1, leaving });
    let answer = world.ask(1, account, &keys, Request::Append(append));
    assert!(answer.is_err(), "{answer:?}");
    assert_eq!(members(&mut world, ada, chat), "ada bob");
}

#[test]
fn a_device_that_knows_less_of_an_old_group_than_the_backup_makes_nothing_again() {
    let (mut world, [ada, bob, cyd], old @ OldGroup(chat)) = OldGroup::club(8);
    let laptop = world.link(&[ada]);
    world.sync(laptop);
    world.stop(laptop);
    old.leave(&mut world, cyd);
    let mut lie = false_fork();
    world.filter(move |who, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(answer), .. }, _) = frame
            && who == laptop
        {
            lie(answer);
        }
        Verdict::Pass
    });
    wake(&mut world, laptop);
    world.run_for(5_000);
    assert_eq!(members(&mut world, bob, chat), "ada bob");
}

#[test]
fn an_import_must_have_the_members_that_the_old_records_give() {
    for is_rebuilt in [false, true] {
        let (mut world, [ada, bob], OldGroup(chat)) = OldGroup::club(4);
        let (eve, mut tale) = (world.sign_up("eve").0, Tale::begin(&mut world, bob, chat));
        let Body::Key(record) = &tale.log[0].entry.body else { panic!("no record") };
        let accounts = [ada, bob, eve].map(|who| world.keys(who).0);
        let members = lanternpost_wire::Members::founded(record.origin, &accounts[0], &accounts);
        let import = lanternpost_group::Fact::import(&members.expect("ada made it"));
        tale.add(&Pen::of(&mut world, eve), import.expect("a group"));
        assert_eq!(tale.fools(&mut world, bob, eve, is_rebuilt), (false, false));
    }
}

#[test]
fn an_old_leaving_stays_in_the_log_once_the_group_has_facts() {
    for returns in [false, true] {
        let (mut world, [ada, bob, cyd], old @ OldGroup(chat)) = OldGroup::club(5);
        old.leave(&mut world, ada);
        world.chat(bob, if returns { add(chat, "ada") } else { rename(chat, "choir") });
        for who in [bob, cyd, world.link(&[cyd])] {
            let log = story(&mut world, who, chat);
            assert_eq!(log[log.len() - 2], "@ada left or was removed", "{log:?}");
        }
    }
}

#[test]
fn a_member_who_returns_after_the_import_writes_to_those_who_came_in_its_absence() {
    let (mut world, [ada, bob], old @ OldGroup(chat)) = OldGroup::club(11);
    let dee = world.sign_up("dee").0;
    old.leave(&mut world, bob);
    world.sync(bob);
    old.add(&mut world, ada, dee);
    world.chat(ada, add(chat, "bob"));
    world.say(ada, "club", "welcome");
    for (who, text) in [(bob, "from the phone"), (world.link(&[bob]), "from the laptop")] {
        world.sync(who);
        world.say(who, &chat.to_string(), text);
        assert!(reads(&mut world, dee, text));
    }
}

#[test]
fn an_old_removal_that_a_restore_has_lost_stops_its_admin_although_old_records_have_followed() {
    let (mut world, [ada, bob, cyd, dee], old @ OldGroup(chat)) = OldGroup::club(12);
    let backup = world.back_up();
    old.remove(&mut world, ada, cyd);
    world.sync(ada);
    restore(&mut world, &backup, &[ada, cyd]);
    old.leave(&mut world, dee);
    old.rekey(&mut world, bob);
    [ada, cyd].into_iter().for_each(|who| wake(&mut world, who));
    world.run_for(10_000);
    super::old_losses::assert_refuses_cyd(&mut world, ada, chat);
    world.chat(ada, remove(chat, "cyd"));
    assert_eq!(members(&mut world, ada, chat), "ada bob");
    world.say(bob, "club", "after");
    assert!(reads(&mut world, ada, "after") && !reads(&mut world, cyd, "after"));
}

#[test]
fn a_member_can_vouch_for_an_old_addition_whose_devices_removal_is_unfinished() {
    use lanternpost_client::Command;
    let (mut world, [phone, bob], old @ OldGroup(chat)) = OldGroup::club(23);
    let (laptop, cyd) = (world.link(&[phone]), world.sign_up("cyd").0);
    world.crash(bob);
    old.add(&mut world, phone, cyd);
    world.crash(cyd);
    super::held::remove_without_cuts(&mut world, laptop, phone);
    world.crash(laptop);
    world.rebuild(bob);
    let vouch = |name: &str| {
        let people = vec![Person::Name(name.into())];
        Command::Chat(ChatCommand::Vouch { chat: chat.into(), people })
    };
    assert!(matches!(world.send(bob, &chat.to_string(), "early").status, SendStatus::Refused(_)));
    assert!(world.call(bob, vouch("ada")).is_err_and(|why| why.to_string().contains("@cyd")));
    world.call(bob, vouch("cyd")).expect("it is saved");
    world.say(bob, &chat.to_string(), "still here");
    world.restart(cyd);
    world.run_for(2_000);
    assert_eq!([cyd, phone].map(|who| world.shown(who).len()), [1, 0]);
}
