//! Whatever bars someone works while the ledger is down.

use lanternpost_client::{
    ChangeStatus, ChatCommand, Command, DeviceId, Error, Event, Linking, Person, Reply, SendStatus,
    Warning,
};
use lanternpost_node::Inquiry;
use lanternpost_sim::{BUCKET, Who, World};
use lanternpost_store::{Outcome, Query, Restriction};
use lanternpost_wire::{Answer, Cast, Request};

use crate::ledger::{BARRED, club, cut_ledger, cut_power, expel, has_read};
use crate::{assert_agree, id, removal};

/// How the thief shuts the owner's two devices out.
#[derive(Clone, Copy, Debug)]
enum Attack {
    BothAtOnce,
    /// The first is then out, by a fact that it can't see.
    InTurn,
}

fn attack(world: &mut World, how: Attack, thief: Who, victims: [Who; 2]) {
    let ids = victims.map(|it| id(world, it));
    let asked: Vec<Vec<DeviceId>> = match how {
        Attack::BothAtOnce => vec![ids.into()],
        Attack::InTurn => ids.map(|it| vec![it]).into(),
    };
    asked.into_iter().for_each(|devices| _ = world.call(thief, Command::Remove(devices)));
    for who in victims {
        assert_ne!(world.send(who, "club", "still here").status, SendStatus::Saved);
    }
}

#[test]
fn two_devices_outvote_a_thief_who_has_barred_them_without_the_ledger() {
    for how in [Attack::BothAtOnce, Attack::InTurn] {
        for (is_before, first) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
            let case = format!("{how:?} {is_before} {first}");
            let (mut world, [phone, laptop, thief], [bob, _], _) = club(21);
            let owners = [phone, laptop];
            if is_before {
                attack(&mut world, how, thief, owners);
                cut_ledger(&mut world);
            } else {
                cut_ledger(&mut world);
                attack(&mut world, how, thief, owners);
            }
            let remove = removal(&mut world, thief);
            let asked = world.call(owners[first], remove.clone()).err();
            assert_eq!(asked, Some(Error::UnwrittenSignature), "{case}");
            world.say(bob, "club", "early");
            assert!(has_read(&mut world, thief, "early"), "one barred device has barred: {case}");
            assert_eq!(world.call(owners[1 - first], remove).err(), Some(BARRED), "{case}");
            world.say(bob, "club", "secret");
            assert!(!has_read(&mut world, thief, "secret"), "{case}");
            assert!(!has_read(&mut world, laptop, "secret"), "a bar has lifted: {case}");

            world.set_ledger_up(BUCKET, true);
            world.run_for(20_000);
            assert!(has_read(&mut world, laptop, "secret"), "{case}");
            let synced = world.call(thief, Command::Sync);
            assert!(matches!(synced, Err(Error::Removed { .. })), "{case}: {synced:?}");
        }
    }
}

#[test]
fn a_thief_can_use_up_only_its_own_votes_and_lifts_no_bar() {
    let (mut world, [phone, laptop, thief], [bob, _], _) = club(22);
    cut_ledger(&mut world);
    attack(&mut world, Attack::BothAtOnce, thief, [phone, laptop]);
    let ((account, keys), spared) = (world.keys(thief), id(&mut world, phone));
    let mut taken = 0;
    for junk in 0..40 {
        let Ok(Answer::Pending(pending)) = world.ask(1, account, &keys, Request::Pending) else {
            panic!("no answer");
        };
        let cast = Cast::next(account, keys.signing(), &pending.ballots, |ballot| {
            ballot.against.truncate(1);
            ballot.spare(&[spared]);
            ballot.ask(&[DeviceId([junk; 32])])
        });
        let answer = world.ask(1, account, &keys, Request::Cast(cast.into()));
        taken += usize::from(answer.is_err_and(|it| it.is_uncertain()));
    }
    assert!((1..=16).contains(&taken), "{taken}");
    assert!(matches!(world.call(phone, Command::Sync), Err(Error::Barred { .. })));
    let remove = removal(&mut world, thief);
    for _ in 0..3 {
        world.call(laptop, remove.clone()).expect_err("the ledger is down");
    }
    assert_eq!(world.call(phone, remove).err(), Some(BARRED));
    world.say(bob, "club", "secret");
    assert!(!has_read(&mut world, thief, "secret"));
}

#[test]
fn a_device_whose_link_waits_for_the_ledger_can_be_removed() {
    let (mut world, [ada], [bob, _], _) = club(23);
    let tablet = world.add_device();
    let link = Command::Link { name: "ada".into(), label: "tablet".into() };
    let Ok(Reply::Linking(Linking { code, device, .. })) = world.call(tablet, link) else {
        panic!("no offer");
    };
    let remove = Command::Remove(vec![device]);
    world.set_ledger_up(BUCKET, false);
    world.call(ada, Command::Approve { code }).expect_err("the ledger is down");
    assert_eq!(world.call(ada, remove).err(), Some(BARRED));
    let stranger = world.call(ada, Command::Remove(vec![DeviceId([7; 32])]));
    assert!(matches!(stranger, Err(Error::NotFound(_))), "{stranger:?}");
    world.crash(ada);
    world.set_ledger_up(BUCKET, true);
    world.run_for(20_000);
    world.say(bob, "club", "secret");
    assert!(!has_read(&mut world, tablet, "secret"));
    world.restart(ada);
    world.sync(ada);
    assert_agree(&mut world, &[ada]);
}

#[test]
fn a_member_whose_addition_waits_for_the_ledger_can_be_removed() {
    let (mut world, [ada], [bob, cyd], chat) = club(24);
    let mal = world.sign_up("mal").0;
    world.set_ledger_up(BUCKET, false);
    let add =
        ChatCommand::AddToGroup { chat: chat.into(), people: vec![Person::Name("mal".into())] };
    let add = Command::Chat(add);
    world.call(ada, add.clone()).expect_err("the ledger is down");
    assert_eq!(world.call(ada, expel(chat, "mal")).err(), Some(BARRED));
    world.crash(ada);
    world.set_ledger_up(BUCKET, true);
    for _ in 0..100 {
        world.say(bob, "club", "secret");
        world.run_for(20);
    }
    world.run_for(10_000);
    world.say(bob, "club", "secret");
    assert!(has_read(&mut world, cyd, "secret") && !has_read(&mut world, mal, "secret"));
    world.restart(ada);
    world.sync(ada);
    world.call(ada, add).unwrap();
    world.run_for(10_000);
    world.say(bob, "club", "welcome");
    assert!(has_read(&mut world, mal, "welcome"));
}

#[test]
fn a_barred_member_is_pushed_no_marker_and_so_suspects_no_restore() {
    let (mut world, [ada], [bob, cyd], chat) = club(25);
    cut_ledger(&mut world);
    let leave = Command::Chat(ChatCommand::LeaveGroup(chat.into()));
    assert_eq!(world.call(cyd, leave).err(), Some(BARRED));
    assert_eq!(world.call(ada, expel(chat, "bob")).err(), Some(BARRED));
    world.say(ada, "club", "meanwhile");
    world.set_ledger_up(BUCKET, true);
    world.run_for(10_000);
    let people = vec![Person::Name("bob".into())];
    world.chat(ada, ChatCommand::AddToGroup { chat: chat.into(), people });
    world.say(ada, "club", "welcome back");
    assert!(has_read(&mut world, bob, "welcome back"));
    let is_warning = |it: &Event| matches!(it, Event::Warning(Warning::StoreRestored));
    assert_eq!(crate::count_events(&world, bob, is_warning), 0);
    let [hers, his] = [ada, bob].map(|who| world.history(who, "club").pop().map(|it| it.seq));
    assert_eq!(hers, his);
}

#[test]
#[should_panic(expected = "no text is saved")]
fn known_issue_texts_go_on_without_the_ledger_after_a_device_has_removed_itself() {
    for has_noticed in [false, true] {
        let (mut world, [phone, laptop], [bob, cyd], _) = club(27);
        [phone, cyd].into_iter().for_each(|who| world.crash(who));
        world.say(laptop, "club", "from the laptop");
        let leave = removal(&mut world, laptop);
        world.call(laptop, leave).unwrap();
        world.set_ledger_up(BUCKET, false);
        world.run_for(if has_noticed { 8_000 } else { 0 });
        [phone, cyd].into_iter().for_each(|who| world.restart(who));
        let sent = world.send(phone, "club", "from the phone");
        assert_eq!(sent.status, SendStatus::Saved, "no text is saved");
        world.run_for(10_000);
        for who in [phone, cyd] {
            assert!(has_read(&mut world, who, "from the laptop"), "{has_noticed}");
        }
        assert!(has_read(&mut world, bob, "from the phone"));
        assert!(world.status(phone).removing, "it is confirmed although the ledger lacks its end");

        // Whatever follows must build on what the ledger has.
        let backup = world.backup_so_far();
        world.crash(phone);
        cut_power(&mut world);
        world.trust_disks(&[]);
        world.set_ledger_up(BUCKET, true);
        world.await_whole_ledger();
        world.restart(phone);
        assert_eq!(world.change(&[phone], Command::Rotate), ChangeStatus::Done);
        let before = assert_agree(&mut world, &[phone]);
        [phone, bob, cyd].into_iter().for_each(|who| world.crash(who));
        world.stop_following();
        assert!(world.restore_with(&backup, Some(BUCKET)));
        world.await_whole_ledger();
        world.restart(phone);
        assert_eq!(assert_agree(&mut world, &[phone]).root, before.root);
    }
}

/// A restore could lose the rotation, and keep the texts that need its key.
#[test]
fn no_text_is_saved_under_a_rotation_that_the_ledger_lacks() {
    let (mut world, [phone, laptop], [bob, _], _) = club(27);
    world.crash(phone);
    let leave = removal(&mut world, laptop);
    world.call(laptop, leave).unwrap();
    cut_ledger(&mut world);
    world.restart(phone);
    assert_ne!(world.send(phone, "club", "early").status, SendStatus::Saved);
    world.set_ledger_up(BUCKET, true);
    world.run_for(30_000);
    world.say(phone, "club", "later");
    assert!(has_read(&mut world, bob, "later"));
}

#[test]
fn an_account_that_has_rotated_while_suspended_sends_once_it_is_resumed() {
    let mut world = World::new(28, 3);
    let [ada, ..] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    let tablet = world.link(&[ada]);
    let titles = ["one", "two", "three", "four"];
    for title in titles {
        world.create_group(ada, title, &["bob"]);
    }
    restrict(&mut world, ada, Restriction::Suspend);
    let remove = removal(&mut world, tablet);
    world.call(ada, remove).unwrap();
    world.run_for(10_000);
    restrict(&mut world, ada, Restriction::Resume);
    world.run_for(10_000);
    for title in titles {
        assert_eq!(world.send(ada, title, "back").status, SendStatus::Saved);
    }
}

pub(crate) fn restrict(world: &mut World, who: Who, restriction: Restriction) {
    let account = world.keys(who).0;
    let Some(Ok(Outcome::Profile { quota, .. })) = world.query(&Query::Profile { account }) else {
        panic!("there is no such account");
    };
    world.operate(1, move |node| {
        node.inquire(Inquiry::Restrict(account, restriction, quota.index), drop)
    });
    world.run_for(500);
}

#[test]
fn a_suspension_holds_without_the_ledger_and_its_end_waits_for_that() {
    let (mut world, _, [bob, _], _) = club::<1>(26);
    let is_stopped =
        |world: &mut World| world.send(bob, "club", "spam").status != SendStatus::Saved;
    restrict(&mut world, bob, Restriction::Suspend);
    world.set_ledger_up(BUCKET, false);
    restrict(&mut world, bob, Restriction::Resume);
    world.run_for(8_000);
    restrict(&mut world, bob, Restriction::Suspend);
    world.set_ledger_up(BUCKET, true);
    world.run_for(10_000);
    assert!(is_stopped(&mut world), "an earlier order has undone it");
    restrict(&mut world, bob, Restriction::Resume);
    world.run_for(10_000);
    assert!(!is_stopped(&mut world));

    cut_ledger(&mut world);
    restrict(&mut world, bob, Restriction::Suspend);
    assert!(is_stopped(&mut world));
    restrict(&mut world, bob, Restriction::Resume);
    assert!(is_stopped(&mut world));
    let backup = world.backup_so_far();
    world.set_ledger_up(BUCKET, true);
    world.run_for(10_000);
    world.stop_following();
    assert!(world.restore_with(&backup, Some(BUCKET)));
    world.await_whole_ledger();
    assert!(is_stopped(&mut world));
}
