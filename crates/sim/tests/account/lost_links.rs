//! A restore that has lost a link with no receipt, as version 0.2.0 made them (S8).

use lanternpost_client::{ChangeStatus, Command};
use lanternpost_sim::{Frame, Verdict, Who, World};
use lanternpost_wire::{Answer, FromNode, Request};

use crate::restores::restore;
use crate::{ada_with, assert_agree};

fn set_grant(grant: u8) -> Command {
    Command::SetPolicy { grant: Some(grant), revoke: None }
}

/// Two devices link a fifth, and a restore loses that. The others raise `grant` before the last
/// signer is back. Returns that signer, the other three members, and the new device. If it
/// `has_connected`, the signer has done so between the upgrade and the restore.
fn lose_a_link_and_raise_the_grant(has_connected: bool) -> (World, [Who; 5]) {
    let (mut world, [phone, signer, tablet, laptop], _) = ada_with(1);
    let backup = world.back_up_as_follower();
    [tablet, laptop].into_iter().for_each(|who| world.crash(who));
    world.filter(|_, frame| {
        match frame {
            Frame::Down(FromNode::Answer { result: Ok(Answer::Facts(page)), .. }, _) => {
                page.receipts.clear();
            }
            Frame::Down(FromNode::Answer { result: Ok(answer @ Answer::Receipt(_)), .. }, _) => {
                *answer = Answer::Done;
            }
            _ => {}
        }
        Verdict::Pass
    });
    if has_connected {
        // A home of 0.2.0 has no receipts for the earlier facts either.
        world.rebuild(signer);
        world.sync(signer);
    }
    let new = world.link(&[phone, signer]);
    [phone, signer, new].into_iter().for_each(|who| world.crash(who));
    world.release();
    if has_connected {
        world.restart(signer);
        world.sync(signer);
        world.crash(signer);
    }
    restore(&mut world, &backup);
    world.rebuild(phone);
    [tablet, laptop].into_iter().for_each(|who| world.restart(who));
    assert_eq!(world.change(&[tablet, laptop], set_grant(3)), ChangeStatus::Done);
    [signer, new].into_iter().for_each(|who| world.restart(who));
    world.run_for(30_000);
    (world, [signer, phone, tablet, laptop, new])
}

#[test]
fn a_link_gets_its_receipt_at_the_next_sign_in_and_then_comes_back_past_a_raised_grant() {
    let (mut world, devices @ [signer, ..]) = lose_a_link_and_raise_the_grant(true);
    assert!(world.call(signer, Command::Sync).is_ok(), "the signer is not current");
    assert_agree(&mut world, &devices);
}

#[test]
#[should_panic(expected = "the signer is not current")]
fn limit_a_lost_link_with_no_receipt_comes_back_although_the_grant_has_been_raised() {
    let (mut world, devices @ [signer, ..]) = lose_a_link_and_raise_the_grant(false);
    assert!(world.call(signer, Command::Sync).is_ok(), "the signer is not current");
    assert_agree(&mut world, &devices);
}

#[test]
fn a_lost_link_with_no_receipt_comes_back_once_the_grant_is_as_it_was() {
    let (mut world, devices @ [signer, phone, tablet, laptop, new]) =
        lose_a_link_and_raise_the_grant(false);
    assert_eq!(world.change(&[tablet, laptop, phone], set_grant(2)), ChangeStatus::Done);
    world.run_for(30_000);
    [signer, new].into_iter().for_each(|who| world.sync(who));
    assert_agree(&mut world, &devices);
}

#[test]
fn a_link_that_was_never_admitted_does_not_get_past_a_raised_grant_by_being_called_lost() {
    let (mut world, devices @ [phone, stolen, tablet, laptop], _) = ada_with(2);
    let (_, code) = world.offer("ada");
    let ChangeStatus::Pending(proposal) = world.change(&[phone], Command::Approve { code }) else {
        panic!("one of four devices has added a fifth")
    };
    let (kept, seen) = std::sync::mpsc::channel();
    world.filter(move |_, frame| {
        if let Frame::Up(call) = frame
            && let Request::Submit(facts) = &call.request
        {
            kept.send(facts.clone()).unwrap();
            return Verdict::Drop;
        }
        Verdict::Pass
    });
    world.call(stolen, Command::Sign(proposal)).unwrap_err();
    world.release();
    world.change(&[tablet], Command::Decline(proposal));
    let (backup, (account, keys)) = (world.back_up(), world.keys(stolen));
    restore(&mut world, &backup);
    assert_eq!(world.change(&[tablet, laptop], set_grant(3)), ChangeStatus::Done);
    let answer = world.ask(1, account, &keys, Request::Resubmit(seen.recv().unwrap()));
    assert!(answer.is_err(), "two signatures have met a grant of three");
    assert_agree(&mut world, &devices);
}
