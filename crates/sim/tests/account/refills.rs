//! Facts that a contact gives back without their secrets, which the account's device then supplies.

use lanternpost_client::{Command, Event};
use lanternpost_sim::{Backup, Frame, Verdict, Who, World};
use lanternpost_wire::{Answer, LostFact, Request};

use crate::ada_with;

/// Bob has seen ada's latest facts, and is the first to come to a cluster that has lost them.
fn contact_gives_back(world: &mut World, [ada, bob]: [Who; 2], backup: &Backup) {
    give_back_bare(world, [ada, bob], backup);
    world.restart(ada);
    world.set_online(ada, true);
    world.run_for(20_000);
}

/// Leaves both switched off.
fn give_back_bare(world: &mut World, both: [Who; 2], backup: &Backup) {
    give_back_after(world, both, |world| world.restore(backup));
}

fn give_back_after(world: &mut World, [ada, bob]: [Who; 2], loss: impl FnOnce(&mut World)) {
    let ((account, _), (contact, keys)) = (world.keys(ada), world.keys(bob));
    [ada, bob].into_iter().for_each(|who| world.crash(who));
    let seen = world.ask(1, contact, &keys, Request::Facts { account, after: 1 });
    let Ok(Answer::Facts(page)) = seen else { panic!("no facts") };
    loss(world);
    world.run_for(20_000);
    assert!(!page.receipts.is_empty());
    for (fact, (_, receipt)) in page.facts.into_iter().zip(page.receipts) {
        let lost = Box::new(LostFact { fact, secrets: Default::default(), receipt });
        assert_eq!(world.ask(1, contact, &keys, Request::GiveBack(lost)), Ok(Answer::Done));
    }
}

#[test]
fn a_device_opens_its_own_epoch_although_it_first_fetched_that_without_secrets() {
    let (mut world, [ada], _) = ada_with(1);
    let (bob, _) = world.sign_up("bob");
    world.say(bob, "@ada", "hello");
    world.sync(ada);
    let backup = world.back_up();
    let mut has_submitted = false;
    world.filter(move |who, frame| {
        has_submitted |=
            matches!(&frame, Frame::Up(it) if matches!(it.request, Request::Submit(_)));
        let is_lost = has_submitted && who == ada && matches!(frame, Frame::Down(..));
        if is_lost { Verdict::Drop } else { Verdict::Pass }
    });
    world.start(ada, Command::Rotate);
    world.run_for(500);
    world.restart(ada);
    world.set_online(ada, false);
    world.release();
    contact_gives_back(&mut world, [ada, bob], &backup);
    let secrets = world.with_device(ada, |device, _| device.secrets()).unwrap().unwrap();
    assert_eq!(secrets.epochs.len() as u64, world.status(ada).epoch + 1, "an epoch stays shut");
}

#[test]
fn a_rotation_is_published_once_the_facts_after_it_have_their_secrets_too() {
    let (mut world, [ada], _) = ada_with(2);
    let (bob, _) = world.sign_up("bob");
    let (chat, (account, keys)) = (world.say(bob, "@ada", "hello").chat, world.keys(ada));
    let published = |world: &mut World| {
        let answer =
            world.ask(1, account, &keys, Request::Register { chat, accounts: vec![account] });
        let Ok(Answer::Published(epochs)) = answer else { panic!("no epoch: {answer:?}") };
        epochs[0].1
    };
    let (before, backup) = (published(&mut world), world.back_up());
    world.change(&[ada], Command::Rotate);
    let laptop = world.link(&[ada]);
    world.crash(laptop);
    contact_gives_back(&mut world, [ada, bob], &backup);
    assert_ne!(published(&mut world), before, "contacts still seal to the epoch before it");
}

/// Ada's laptop first connects when bob has given its link back, and both he and her phone are off.
/// Their conversation has had ten keys. Returns the phone and the laptop.
fn join_without_secrets() -> (World, [Who; 2]) {
    let (mut world, [phone], _) = ada_with(3);
    let (bob, _) = world.sign_up("bob");
    for _ in 0..10 {
        world.say(bob, "@ada", "old");
        world.change(&[phone], Command::Rotate);
        world.run_for(1_000);
    }
    let backup = world.back_up();
    let (laptop, code) = world.offer("ada");
    world.crash(laptop);
    world.change(&[phone], Command::Approve { code });
    give_back_bare(&mut world, [phone, bob], &backup);
    world.restart(laptop);
    (world, [phone, laptop])
}

#[test]
fn a_device_that_lacks_many_keys_waits_for_them_all_at_once() {
    let (mut world, [_, laptop]) = join_without_secrets();
    let began_ms = world.now_ms();
    let is_current =
        |world: &mut World| world.events(laptop).iter().any(|it| matches!(it, Event::Current));
    assert!(world.run_until(200_000, is_current));
    let took_ms = world.now_ms() - began_ms;
    assert!(took_ms < 15_000, "it took {took_ms} ms");
    assert_eq!(world.history(laptop, "@bob").len(), 10);
}

#[test]
fn a_device_that_joined_without_its_links_secrets_reads_its_history_once_they_are_back() {
    for is_on in [true, false] {
        let (mut world, [phone, laptop]) = join_without_secrets();
        world.run_for(120_000);
        if !is_on {
            world.crash(laptop);
        }
        world.restart(phone);
        world.sync(phone);
        world.run_for(2_000);
        if !is_on {
            world.restart(laptop);
            world.sync(laptop);
        }
        assert_eq!(world.texts(laptop, "@bob"), ["old"; 10], "its history stays unreadable");
    }
}

#[test]
fn a_device_supplies_secrets_although_a_contact_has_hidden_a_rollback_from_it() {
    let (mut world, [ada], _) = ada_with(5);
    let (bob, _) = world.sign_up("bob");
    let (chat, (account, keys)) = (world.say(bob, "@ada", "hello").chat, world.keys(ada));
    let published = |world: &mut World| {
        world.ask(1, account, &keys, Request::Register { chat, accounts: vec![account] }).unwrap()
    };
    world.sync(ada);
    let disks = world.copy_disks();
    world.change(&[ada], Command::Rotate);
    world.run_for(1_000);
    let rotated = published(&mut world);
    give_back_after(&mut world, [ada, bob], |world| world.roll_back_and_skip(disks));
    assert_ne!(published(&mut world), rotated);
    world.restart(ada);
    world.run_for(20_000);
    assert_eq!(published(&mut world), rotated);
}
