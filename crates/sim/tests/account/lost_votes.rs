//! A restore that has lost a pending removal (S7).

use lanternpost_client::{ChangeStatus, Command, Reply, SendStatus};
use lanternpost_identity::ProposalId;
use lanternpost_sim::{Who, World};

use crate::restores::restore;
use crate::{ada_with, id, removal};

fn ask(world: &mut World, by: Who, targets: &[Who]) -> ProposalId {
    let devices = targets.iter().map(|it| id(world, *it)).collect();
    match world.change(&[by], Command::Remove(devices)) {
        ChangeStatus::Pending(proposal) => proposal,
        other => panic!("{other:?}"),
    }
}

fn can_send(world: &mut World, who: Who) -> bool {
    world.restart(who);
    world.send(who, "@ada", "hello").status == SendStatus::Saved
}

fn signers(world: &mut World, who: Who) -> Vec<usize> {
    let listed = world.call(who, Command::Proposals);
    let Ok(Reply::Proposals(all)) = listed else { panic!("{listed:?}") };
    all.iter().map(|it| it.signed_by.len()).collect()
}

#[test]
fn a_device_asks_again_for_a_removal_that_a_restore_has_lost() {
    let (mut world, [phone, lost, stolen], _) = ada_with(1);
    let backup = world.back_up();
    let proposal = ask(&mut world, phone, &[lost, stolen]);
    for _ in 0..2 {
        restore(&mut world, &backup);
        assert!(!can_send(&mut world, stolen), "the bar is gone");
    }
    world.call(phone, Command::Decline(proposal)).unwrap();
    assert!(can_send(&mut world, stolen));
}

#[test]
fn one_sync_brings_the_bars_back() {
    let (mut world, [phone, lost, stolen], _) = ada_with(2);
    let backup = world.back_up();
    ask(&mut world, phone, &[lost, stolen]);
    world.crash(phone);
    restore(&mut world, &backup);
    world.restart(phone);
    world.sync(phone);
    world.crash(phone);
    assert!(!can_send(&mut world, stolen), "the bar is gone");
}

#[test]
fn a_declined_removal_is_not_asked_for_again() {
    let (mut world, [phone, laptop, tablet], _) = ada_with(3);
    let backup = world.back_up();
    let proposal = ask(&mut world, phone, &[laptop, tablet]);
    world.call(phone, Command::Decline(proposal)).unwrap();
    world.crash(phone);
    restore(&mut world, &backup);
    world.restart(phone);
    world.sync(phone);
    assert!(signers(&mut world, phone).is_empty());
    assert!(can_send(&mut world, tablet));
}

#[test]
fn an_outvoted_removal_is_not_asked_for_again() {
    for has_heard in [true, false] {
        let (mut world, [phone, laptop, stolen], _) = ada_with(4);
        let backup = world.back_up();
        ask(&mut world, stolen, &[phone, laptop]);
        if !has_heard {
            world.crash(stolen);
        }
        ask(&mut world, phone, &[stolen]);
        let command = removal(&mut world, stolen);
        assert!(world.change(&[laptop], command).is_confirmed());
        restore(&mut world, &backup);
        assert!(!can_send(&mut world, stolen));
        world.run_for(5_000);
        assert!(signers(&mut world, phone).is_empty());
        assert!(can_send(&mut world, phone) && can_send(&mut world, laptop));
    }
}

#[test]
fn a_barred_device_repeats_its_answer() {
    let (mut world, [phone, lost, stolen], _) = ada_with(5);
    let backup = world.back_up();
    ask(&mut world, stolen, &[phone, lost]);
    ask(&mut world, phone, &[stolen]);
    world.crash(phone);
    restore(&mut world, &backup);
    assert!(!can_send(&mut world, lost));
    world.restart(phone);
    world.run_for(5_000);
    assert_eq!(signers(&mut world, phone), [1, 1]);
}

#[test]
#[should_panic(expected = "the bar is gone")]
fn known_issue_a_bar_outlasts_a_restore_while_the_device_that_set_it_is_away() {
    let (mut world, [phone, lost, stolen], _) = ada_with(6);
    let backup = world.back_up();
    ask(&mut world, phone, &[lost, stolen]);
    world.crash(phone);
    restore(&mut world, &backup);
    assert!(!can_send(&mut world, stolen), "the bar is gone");
}

#[test]
#[should_panic(expected = "the vote is gone")]
fn known_issue_a_removed_device_repeats_a_vote_that_a_restore_has_lost() {
    let (mut world, [phone, laptop, stolen], _) = ada_with(7);
    let command = removal(&mut world, phone);
    world.change(&[stolen], command);
    let backup = world.back_up();
    ask(&mut world, phone, &[stolen]);
    restore(&mut world, &backup);
    assert!(signers(&mut world, laptop) == [1], "the vote is gone");
}
