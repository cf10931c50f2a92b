//! Votes and withdrawals that a paused node passes on late (S7).

use std::cell::RefCell;
use std::rc::Rc;

use lanternpost_client::{ChangeStatus, Command, Error};
use lanternpost_sim::{Frame, Verdict, Who, World};
use lanternpost_wire::Request;

use crate::lost_votes::{ask, can_send, signers};
use crate::restores::restore;
use crate::{ada_with, assert_agree, id, removal};

/// Keeps a copy of the first vote, removal or decline of `who`. Until [`World::release`], the
/// cluster gets none of them unless one `arrives`. The result passes the copy on.
fn keep_a_copy(world: &mut World, who: Who, arrives: bool) -> impl FnOnce(&mut World) + use<> {
    let (copy, (account, keys)) = (Rc::new(RefCell::new(None)), world.keys(who));
    let kept = copy.clone();
    world.filter(move |from, frame| match frame {
        Frame::Up(call)
            if from == who && matches!(call.request, Request::Submit(_) | Request::Cast(_)) =>
        {
            kept.borrow_mut().get_or_insert_with(|| call.request.clone());
            if arrives { Verdict::Pass } else { Verdict::Drop }
        }
        _ => Verdict::Pass,
    });
    move |world| {
        world.ask(1, account, &keys, copy.take().expect("it was sent")).expect("it is answered");
        world.run_for(1_000);
    }
}

#[test]
fn a_late_withdrawal_lifts_no_later_bar() {
    for arrives in [true, false] {
        let (mut world, [phone, lost, stolen], _) = ada_with(1);
        let proposal = ask(&mut world, phone, &[lost, stolen]);
        let pass_on = keep_a_copy(&mut world, phone, arrives);
        let declined = world.call(phone, Command::Decline(proposal));
        assert_eq!(declined.err(), (!arrives).then_some(Error::Unconfirmed));
        world.release();
        ask(&mut world, phone, &[lost, stolen]);
        pass_on(&mut world);
        assert!(!can_send(&mut world, stolen), "the bar is gone");
        world.call(phone, Command::Decline(proposal)).unwrap();
        assert!(can_send(&mut world, stolen));
    }
}

#[test]
fn a_withdrawal_that_is_repeated_after_a_restore_lifts_no_later_bar() {
    // The backup has none of the device's two votes, or else the first.
    for has_a_vote in [false, true] {
        let (mut world, [phone, lost, stolen], _) = ada_with(7);
        let early = world.back_up();
        let proposal = ask(&mut world, phone, &[lost, stolen]);
        let late = world.back_up();
        ask(&mut world, phone, &[lost, stolen]);
        world.call(phone, Command::Decline(proposal)).unwrap();
        world.stop(phone);
        restore(&mut world, if has_a_vote { &late } else { &early });
        let (copies, seen) = std::sync::mpsc::channel();
        world.filter(move |_, frame| {
            if let Frame::Up(call) = frame
                && matches!(call.request, Request::Cast(_) | Request::ReturnBallots(_))
            {
                copies.send(call.request.clone()).unwrap();
            }
            Verdict::Pass
        });
        world.restart(phone);
        world.sync(phone);
        assert!(can_send(&mut world, stolen), "the declined bar is back");
        ask(&mut world, phone, &[lost, stolen]);
        world.release();
        let (account, keys) = world.keys(phone);
        for copy in seen.try_iter() {
            world.ask(1, account, &keys, copy).unwrap();
        }
        world.run_for(1_000);
        assert!(!can_send(&mut world, stolen), "the bar is gone");
    }
}

#[test]
fn a_late_request_does_not_undo_its_decline() {
    for arrives in [true, false] {
        let (mut world, [phone, laptop, tablet], _) = ada_with(2);
        let pass_on = keep_a_copy(&mut world, phone, arrives);
        let devices = [laptop, tablet].map(|it| id(&mut world, it)).into();
        assert_eq!(world.call(phone, Command::Remove(devices)).is_ok(), arrives);
        world.release();
        world.restart(phone);
        let proposal = ask(&mut world, phone, &[laptop, tablet]);
        world.call(phone, Command::Decline(proposal)).unwrap();
        pass_on(&mut world);
        assert!(signers(&mut world, phone).is_empty(), "the vote is back");
        ask(&mut world, phone, &[laptop, tablet]);
        assert!(!can_send(&mut world, tablet));
    }
}

#[test]
fn a_decline_goes_through_although_a_copy_of_its_request_overtakes_it() {
    let (mut world, [phone, laptop, tablet], _) = ada_with(3);
    let pass_on = keep_a_copy(&mut world, phone, true);
    let proposal = ask(&mut world, phone, &[laptop, tablet]);
    world.filter(|_, frame| match frame {
        Frame::Up(call) if crate::is_decline(&call.request) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    let declining = world.start(phone, Command::Decline(proposal));
    world.run_for(200);
    pass_on(&mut world);
    world.release();
    world.finish(declining).unwrap();
    assert!(can_send(&mut world, tablet));
}

#[test]
fn a_device_that_has_been_outvoted_carries_no_removal() {
    let (mut world, [phone, laptop, loser], _) = ada_with(4);
    let [own, hers, its] = [phone, laptop, loser].map(|it| id(&mut world, it));
    ask(&mut world, phone, &[laptop, loser]);
    world.stop(phone);
    // No one gets to write the removal that the laptop's vote carries.
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::Submit(_) | Request::Pending)) if who == laptop => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.start(laptop, Command::Remove(vec![own, its]));
    world.run_for(500);
    world.crash(laptop);
    world.release();
    world.call(loser, Command::Remove(vec![own, hers])).ok();
    let members = world.status(loser).members;
    assert!(members.contains(&own) && members.contains(&hers), "the loser has won");
}

#[test]
fn a_removed_devices_late_vote_does_not_undo_its_decline() {
    let (mut world, [phone, laptop, tablet], _) = ada_with(5);
    let command = removal(&mut world, phone);
    world.change(&[tablet], command);
    let pass_on = keep_a_copy(&mut world, phone, true);
    let proposal = ask(&mut world, phone, &[tablet]);
    world.call(phone, Command::Decline(proposal)).unwrap();
    pass_on(&mut world);
    assert!(signers(&mut world, laptop).is_empty(), "the vote is back");
}

#[test]
fn a_late_decline_leaves_a_later_proposal_standing() {
    let (mut world, [phone, laptop, tablet], _) = ada_with(6);
    let (new, code) = world.offer("ada");
    let approve = Command::Approve { code };
    let ChangeStatus::Pending(proposal) = world.change(&[phone], approve.clone()) else {
        panic!("one of three devices has added a fourth")
    };
    let pass_on = keep_a_copy(&mut world, phone, true);
    world.call(phone, Command::Decline(proposal)).unwrap();
    world.change(&[phone], approve);
    pass_on(&mut world);
    assert!(world.call(laptop, Command::Sign(proposal)).is_ok(), "the proposal is gone");
    assert_agree(&mut world, &[phone, laptop, tablet, new]);
}
