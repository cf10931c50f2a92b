//! A cluster that has lost facts, as after a restore from a backup.

use std::cell::RefCell;
use std::rc::Rc;

use lanternpost_client::{ChangeStatus, Command, Event, SendStatus, Warning};
use lanternpost_identity::{Change, FullFact};
use lanternpost_sim::{Backup, Frame, Verdict, Who, World};
use lanternpost_wire::{Answer, Denial, FromNode, Request};

use crate::races::Loot;
use crate::{ada_with, assert_agree, count_events, id};

#[test]
fn a_removal_outlasts_a_restore_from_an_older_backup_while_its_author_is_away() {
    let (mut world, [phone, stolen], _) = ada_with(5);
    let (bob, _) = world.sign_up("bob");
    let (backup, remove) = (world.back_up(), crate::removal(&mut world, stolen));
    world.crash(stolen);
    assert_eq!(world.change(&[phone], remove), ChangeStatus::Confirmed);
    world.crash(phone);
    restore(&mut world, &backup);
    world.send(bob, "@ada", "after");
    world.restart(stolen);
    world.run_for(10_000);
    assert!(world.shown(stolen).is_empty(), "a removed device has read a new message");
}

#[test]
fn a_store_that_lost_a_removal_gets_it_back_from_its_author() {
    let (mut world, [a, b, stolen], _) = ada_with(6);
    let (bob, _) = world.sign_up("bob");
    world.say(a, "@bob", "kept");
    let backup = world.copy_disks();
    let stolen_id = id(&mut world, stolen);
    world.crash(stolen);
    world.change(&[b], Command::Rotate);
    world.change(&[a], Command::Remove(vec![stolen_id]));
    world.say(bob, "@ada", "lost by the store");
    let before = assert_agree(&mut world, &[a, b]);

    world.roll_back(backup);
    assert!(
        count_events(&world, a, |event| matches!(event, Event::Warning(Warning::StoreRestored)))
            > 0
    );
    assert_eq!(assert_agree(&mut world, &[a, b]).root, before.root);
    world.restart(stolen);
    assert!(world.status(stolen).removed);
    world.say(bob, "@ada", "after");
    world.sync(b);
    assert_eq!(world.shown(b).last().map(String::as_str), Some("after"));
}

#[test]
fn a_store_that_lost_a_recovery_gets_it_back_and_repeating_it_changes_nothing() {
    let (mut world, [lost], shares) = ada_with(7);
    let (bob, _) = world.sign_up("bob");
    world.say(lost, "@bob", "kept");
    world.crash(lost);
    let backup = world.copy_disks();
    let heir = world.recover(&shares);
    world.say(bob, "@ada", "lost by the store");
    let before = world.status(heir);

    world.roll_back(backup);
    assert_eq!(assert_agree(&mut world, &[heir]).root, before.root);
    world.call(heir, Command::Recover { shares, label: String::new() }).unwrap();
    assert_eq!(assert_agree(&mut world, &[heir]).root, before.root);
    world.say(bob, "@ada", "after");
    world.sync(heir);
    assert_eq!(world.shown(heir).last().map(String::as_str), Some("after"));
}

pub fn restore(world: &mut World, backup: &Backup) {
    world.restore(backup);
    world.run_for(20_000);
}

/// Lets a removal that `who` has asked for alone become final.
pub fn wait_out(world: &mut World, who: Who) {
    world.skip(lanternpost_wire::limits::REMOVAL_WAIT_MS);
    world.run_for(2_000);
    world.sync(who);
}

/// Asserts that `stolen` is shut out, and that `bob` and `member` can write to each other.
pub fn assert_removal_holds(world: &mut World, stolen: Who, member: Who, bob: Who) {
    world.restart(stolen);
    assert!(world.status(stolen).removed);
    world.say(bob, "@ada", "after");
    world.say(member, "@bob", "reply");
    for (who, chat) in [(member, "@bob"), (bob, "@ada")] {
        let texts = world.texts(who, chat);
        assert!(texts.ends_with(&["after".into(), "reply".into()]), "{chat}: {texts:?}");
    }
}

#[test]
fn a_lost_removal_whose_author_is_gone_comes_back_from_another_member() {
    let (mut world, [a, b, stolen], _) = ada_with(8);
    let (bob, _) = world.sign_up("bob");
    world.say(stolen, "@bob", "kept");
    let backup = world.back_up_as_follower();
    world.change(&[a], Command::Rotate);
    world.remove(&[a], stolen);
    world.say(bob, "@ada", "lost by the store");
    let before = assert_agree(&mut world, &[a, b]);
    let gone = id(&mut world, a);
    [a, b, stolen].into_iter().for_each(|who| world.crash(who));

    restore(&mut world, &backup);
    assert_ne!(world.send(bob, "@ada", "under the old key").status, SendStatus::Saved);
    world.restart(b);
    world.run_for(5_000);
    let after = world.status(b);
    assert_eq!((after.root, after.removing), (before.root, false));
    assert_removal_holds(&mut world, stolen, b, bob);
    world.change(&[b], Command::Remove(vec![gone]));
    wait_out(&mut world, b);
    let new = world.link(&[b]);
    assert_eq!(world.texts(new, "@bob"), ["kept", "after", "reply"]);
}

#[test]
fn a_lost_add_and_removal_come_back_although_the_store_has_gained_a_fact() {
    let (mut world, [a, b, sleeper, stolen], _) = ada_with(9);
    let (bob, _) = world.sign_up("bob");
    world.say(a, "@bob", "kept");
    let backup = world.back_up();
    world.crash(sleeper);
    let new = world.link(&[b, a]);
    world.remove(&[a], stolen);
    world.say(bob, "@ada", "lost by the store");
    world.sync(b);
    [a, b, new, stolen].into_iter().for_each(|who| world.crash(who));

    restore(&mut world, &backup);
    world.restart(sleeper);
    world.change(&[sleeper], Command::Rotate);
    world.restart(b);
    world.run_for(10_000);
    [a, new].into_iter().for_each(|who| world.restart(who));
    assert_agree(&mut world, &[a, b, sleeper, new]);
    assert_removal_holds(&mut world, stolen, new, bob);
}

#[test]
fn a_lost_removal_that_no_member_holds_is_made_again() {
    let (mut world, [a, sleeper, stolen], _) = ada_with(10);
    let (bob, _) = world.sign_up("bob");
    world.say(stolen, "@bob", "kept");
    let backup = world.back_up();
    let stolen_id = id(&mut world, stolen);
    [sleeper, stolen].into_iter().for_each(|who| world.crash(who));
    world.change(&[a], Command::Remove(vec![stolen_id]));
    world.say(bob, "@ada", "lost by the store");
    [a, bob].into_iter().for_each(|who| world.crash(who));

    restore(&mut world, &backup);
    world.restart(sleeper);
    world.change(&[sleeper], Command::Remove(vec![stolen_id]));
    // The new removal does not descend from the one that bob holds, and need not.
    wait_out(&mut world, sleeper);
    world.restart(bob);
    assert_removal_holds(&mut world, stolen, sleeper, bob);
}

#[test]
fn a_lost_removal_that_no_member_holds_comes_back_from_a_contact() {
    let (mut world, [a, sleeper, stolen], _) = ada_with(10);
    let (bob, _) = world.sign_up("bob");
    world.say(stolen, "@bob", "kept");
    let backup = world.back_up_as_follower();
    let stolen_id = id(&mut world, stolen);
    [sleeper, stolen].into_iter().for_each(|who| world.crash(who));
    world.change(&[a], Command::Remove(vec![stolen_id]));
    world.say(bob, "@ada", "lost by the store");
    world.crash(a);

    restore(&mut world, &backup);
    assert_ne!(world.send(bob, "@ada", "under the old key").status, SendStatus::Saved);
    world.restart(stolen);
    assert!(world.status(stolen).removed);
    world.restart(sleeper);
    world.run_for(3_000);
    assert_eq!(
        count_events(&world, sleeper, |it| matches!(
            it,
            Event::Warning(Warning::SpoiledEpoch { .. })
        )),
        0
    );
    assert_removal_holds(&mut world, stolen, sleeper, bob);
}

#[test]
fn facts_that_a_contact_gave_back_get_their_secrets_from_a_member() {
    let (mut world, [a, stolen], shares) = ada_with(16);
    let (bob, _) = world.sign_up("bob");
    world.say(a, "@bob", "kept");
    let backup = world.back_up();
    world.remove(&[a], stolen);
    world.say(bob, "@ada", "lost by the store");
    let (before, (account, keys)) = (world.status(a), world.keys(a));
    [a, stolen].into_iter().for_each(|who| world.crash(who));

    restore(&mut world, &backup);
    assert_ne!(world.send(bob, "@ada", "no key is published").status, SendStatus::Saved);
    let removal = world.ask(1, account, &keys, Request::Removal);
    assert!(matches!(removal, Ok(Answer::Removal(it)) if it.facts == 3 && it.unsettled));
    world.restart(a);
    assert_eq!(assert_agree(&mut world, &[a]).root, before.root);
    assert_removal_holds(&mut world, stolen, a, bob);
    world.crash(bob);
    let heir = world.recover(&shares);
    assert_eq!(world.texts(heir, "@bob"), ["kept", "after", "reply"]);
}

#[test]
fn a_device_linked_after_the_backup_gets_back_in_by_itself() {
    let (mut world, [a, stolen], _) = ada_with(11);
    let (bob, _) = world.sign_up("bob");
    world.say(stolen, "@bob", "kept");
    let backup = world.back_up_as_follower();
    let new = world.link(&[a]);
    world.remove(&[a], stolen);
    world.say(bob, "@ada", "lost by the store");
    let before = assert_agree(&mut world, &[a, new]);
    [a, stolen].into_iter().for_each(|who| world.crash(who));

    restore(&mut world, &backup);
    assert_eq!(world.status(new).root, before.root);
    assert_removal_holds(&mut world, stolen, new, bob);
    assert_eq!(world.change(&[new], Command::Rotate), ChangeStatus::Done);
}

#[test]
fn a_lost_recovery_stands_although_the_thief_writes_first_after_the_restore() {
    let (mut world, [stolen], shares) = ada_with(12);
    let (bob, _) = world.sign_up("bob");
    world.say(stolen, "@bob", "kept");
    let backup = world.back_up();
    world.crash(stolen);
    let heir = world.recover(&shares);
    world.say(bob, "@ada", "lost by the store");
    [heir, bob].into_iter().for_each(|who| world.crash(who));

    restore(&mut world, &backup);
    world.restart(stolen);
    world.change(&[stolen], Command::Rotate);
    let accomplice = world.link(&[stolen]);
    world.restart(heir);
    world.run_for(10_000);
    assert_agree(&mut world, &[heir]);
    assert!(world.status(accomplice).removed);
    world.restart(bob);
    assert_removal_holds(&mut world, stolen, heir, bob);
}

#[test]
fn an_account_made_after_the_backup_signs_up_again_by_itself() {
    let (mut world, [ada], _) = ada_with(13);
    let backup = world.back_up();
    let (bob, _) = world.sign_up("bob");
    world.change(&[bob], Command::Rotate);
    world.say(bob, "@ada", "lost by the store");
    let before = world.status(bob);

    restore(&mut world, &backup);
    assert_eq!(assert_agree(&mut world, &[bob]).root, before.root);
    world.say(bob, "@ada", "after");
    assert_eq!(world.texts(ada, "@bob").last().map(String::as_str), Some("after"));
}

#[test]
fn without_signing_in_a_removed_device_still_gets_no_fact_in() {
    let (mut world, [ada, stolen], _) = ada_with(14);
    let mut loot = Loot::take(&mut world, stolen);
    world.remove(&[ada], stolen);
    let (before, thief) = (world.status(ada).root, loot.keyring.clone());
    let FullFact { fact, secrets } = loot.sign(&mut world, &thief, Change::EpochRotated);
    let answer = Rc::new(RefCell::new(None));
    let seen = answer.clone();
    world.filter(move |_, frame| {
        match frame {
            Frame::Up(call) if matches!(call.request, Request::PutOffer { .. }) => {
                call.request = Request::Submit(vec![(fact.clone(), secrets.clone())]);
            }
            Frame::Down(FromNode::Answer { result, .. }, Some(Request::Submit(_))) => {
                *seen.borrow_mut() = Some(result.clone());
            }
            _ => {}
        }
        Verdict::Pass
    });
    let guest = world.add_device();
    world.call(guest, Command::Link { name: "ada".into(), label: String::new() }).unwrap_err();
    assert_eq!(answer.take(), Some(Err(Denial::Removed.into())));
    assert_eq!(world.status(ada).root, before);
}

#[test]
fn a_process_that_lives_for_one_command_gives_the_lost_facts_back() {
    for command in [Command::Sync, Command::Rotate] {
        let (mut world, [ada, stolen], _) = ada_with(15);
        (0..20).for_each(|_| _ = world.change(&[ada], Command::Rotate));
        let backup = world.back_up();
        let stolen_id = id(&mut world, stolen);
        world.crash(stolen);
        world.change(&[ada], Command::Remove(vec![stolen_id]));
        world.crash(ada);

        restore(&mut world, &backup);
        world.restart(ada);
        world.call(ada, command).unwrap();
        world.crash(ada);
        world.restart(stolen);
        assert!(world.status(stolen).removed);
    }
}

#[test]
fn a_removal_that_comes_back_after_its_cut_was_lost_is_finished_again() {
    let (mut world, [ada, stolen], _) = ada_with(17);
    let (bob, _) = world.sign_up("bob");
    world.say(stolen, "@bob", "kept");
    let backup = world.back_up();
    world.remove(&[ada], stolen);
    world.say(bob, "@ada", "lost by the store");
    world.crash(stolen);
    world.run_for(3_000);
    // The removal comes back only once ada has settled on a node, so no sign-in tells her of it.
    world.filter(|_, frame| match frame {
        Frame::Up(call) if matches!(call.request, Request::GiveBack(_)) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    restore(&mut world, &backup);
    world.release();
    world.run_for(2_000);
    let (account, keys) = world.keys(ada);
    let removal = world.ask(1, account, &keys, Request::Removal);
    assert!(matches!(removal, Ok(Answer::Removal(it)) if it.facts == 3 && it.is_confirmed()));
    assert_removal_holds(&mut world, stolen, ada, bob);
}

#[test]
fn a_device_that_holds_a_lost_fact_without_its_secrets_carries_on() {
    let days = [0, 2 * lanternpost_wire::limits::REMOVAL_WAIT_MS];
    for (away_ms, is_removal) in days.into_iter().flat_map(|ms| [(ms, false), (ms, true)]) {
        for is_restore in [true, false] {
            let (mut world, [a, b, stolen], _) = ada_with(18);
            let (bob, _) = world.sign_up("bob");
            world.say(b, "@bob", "kept");
            let (backup, disks) = (world.back_up_as_follower(), world.copy_disks());
            world.filter(move |who, frame| match frame {
                Frame::Down(_, Some(Request::Secrets(_))) if who == b => Verdict::Drop,
                _ => Verdict::Pass,
            });
            let change =
                if is_removal { crate::removal(&mut world, stolen) } else { Command::Rotate };
            world.change(&[a], change);
            world.run_for(200);
            let [ours, its] = [a, b].map(|who| match world.call(who, Command::LocalStatus) {
                Ok(lanternpost_client::Reply::Status(status)) => (status.root, status.key_check),
                other => panic!("no status: {other:?}"),
            });
            assert!(ours.0 == its.0 && ours.1 != its.1, "it has the fact, and not the key");
            [a, b, stolen, bob].into_iter().for_each(|who| world.crash(who));
            world.release();

            if is_restore {
                restore(&mut world, &backup)
            } else {
                world.roll_back(disks)
            }
            world.skip(away_ms);
            [b, bob].into_iter().for_each(|who| world.restart(who));
            world.run_for(10_000);
            let case = format!("away {away_ms}, removal {is_removal}, restore {is_restore}");
            assert!(world.call(b, Command::Sync).is_ok(), "{case}");
            assert_eq!(world.send(b, "@bob", "back").status, SendStatus::Saved, "{case}");
        }
    }
}

#[test]
fn a_lost_removal_holds_whether_its_author_or_a_contact_gives_it_back() {
    for is_contact_first in [false, true] {
        let (mut world, [ada, stolen], _) = ada_with(17);
        let (bob, _) = world.sign_up("bob");
        world.say(stolen, "@bob", "kept");
        let backup = world.back_up();
        world.remove(&[ada], stolen);
        world.say(bob, "@ada", "lost by the store");
        world.crash(stolen);
        // Ada signs in before the removal is back, and asks about removals only when she has cause.
        world.filter(move |who, frame| match frame {
            Frame::Up(call) if matches!(call.request, Request::GiveBack(_)) => {
                if (who == ada) == is_contact_first { Verdict::Hold } else { Verdict::Pass }
            }
            _ => Verdict::Pass,
        });
        restore(&mut world, &backup);
        world.release();
        world.run_for(5_000);
        assert_removal_holds(&mut world, stolen, ada, bob);
    }
}
