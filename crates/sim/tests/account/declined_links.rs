//! A link that is listed again after its decline, and that one device could now complete alone.

use std::sync::mpsc;

use lanternpost_client::{ChangeStatus, Command, Error, Event, Warning};
use lanternpost_identity::ProposalId;
use lanternpost_sim::{Frame, Verdict, Who, World};

use crate::lost_votes::signers;
use crate::restores::restore;
use crate::{ada_with, assert_agree, count_events};

fn approve(world: &mut World, who: Who, code: String) -> ProposalId {
    match world.change(&[who], Command::Approve { code }) {
        ChangeStatus::Pending(proposal) => proposal,
        other => panic!("{other:?}"),
    }
}

/// Leaves `who` as the only device, so that it needs no other signature.
fn use_shares(world: &mut World, who: Who, shares: Vec<String>) {
    world.call(who, Command::Recover { shares, label: String::new() }).expect("they work");
    world.sync(who);
    world.run_for(5_000);
}

fn assert_stays_out(world: &mut World, member: Who, new: Who) {
    assert!(world.status(member).members.len() == 1, "the declined device has joined");
    assert!(world.call(new, Command::Sync).is_err());
}

/// The phone approves a link, and a restore loses its decline, which the phone may have made itself.
fn lose_a_decline(is_own: bool) -> (World, [Who; 2], Vec<String>) {
    let (mut world, [phone, laptop, _], shares) = ada_with(1);
    let (new, code) = world.offer("ada");
    let proposal = approve(&mut world, phone, code);
    let backup = world.back_up();
    if !is_own {
        world.stop(phone);
    }
    world.change(&[if is_own { phone } else { laptop }], Command::Decline(proposal));
    world.stop(laptop);
    restore(&mut world, &backup);
    world.restart(phone);
    (world, [phone, new], shares)
}

#[test]
fn a_link_whose_decline_a_restore_has_lost_does_not_complete_by_itself() {
    for is_own in [true, false] {
        let (mut world, [phone, new], shares) = lose_a_decline(is_own);
        use_shares(&mut world, phone, shares);
        assert_stays_out(&mut world, phone, new);
    }
}

#[test]
fn a_proposal_whose_decline_a_restore_has_lost_is_not_listed_again() {
    let (mut world, [phone, _], _) = lose_a_decline(true);
    world.sync(phone);
    assert!(signers(&mut world, phone).is_empty(), "it is listed again");
}

#[test]
fn a_link_from_before_a_restore_completes_once_it_is_signed_again() {
    let (mut world, [phone, _, _], shares) = ada_with(2);
    let (new, code) = world.offer("ada");
    let proposal = approve(&mut world, phone, code);
    let backup = world.back_up();
    restore(&mut world, &backup);
    use_shares(&mut world, phone, shares);
    let says_so = |event: &Event| matches!(event, Event::Warning(Warning::Failed(why)) if why.to_string().contains("sign it again"));
    assert!(count_events(&world, phone, says_so) > 0, "the user was not told");
    world.change(&[phone], Command::Sign(proposal));
    world.sync(phone);
    assert_agree(&mut world, &[phone, new]);
}

/// The phone repeats an approval. The first one arrives once the second has been declined.
fn approve_late(is_own: bool) -> (World, [Who; 2], Vec<String>) {
    let (mut world, [phone, laptop, _], shares) = ada_with(3);
    let (new, code) = world.offer("ada");
    let (late, seen) = mpsc::channel();
    world.filter(move |_, frame| match frame {
        Frame::Up(call) if crate::is_signature(&call.request) => {
            late.send(call.request.clone()).expect("it is heard");
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let first = world.call(phone, Command::Approve { code: code.clone() });
    assert_eq!(first.err(), Some(Error::Unconfirmed));
    world.release();
    let proposal = approve(&mut world, phone, code);
    let (account, keys) = world.keys(phone);
    if !is_own {
        world.stop(phone);
    }
    world.change(&[if is_own { phone } else { laptop }], Command::Decline(proposal));
    world.ask(1, account, &keys, seen.recv().expect("it was sent")).ok();
    world.restart(phone);
    (world, [phone, new], shares)
}

#[test]
fn a_late_approval_does_not_complete_a_declined_link() {
    for is_own in [true, false] {
        let (mut world, [phone, new], shares) = approve_late(is_own);
        use_shares(&mut world, phone, shares);
        assert_stays_out(&mut world, phone, new);
    }
}

#[test]
fn a_late_first_attempt_does_not_list_a_declined_proposal() {
    let (mut world, [phone, _], _) = approve_late(true);
    assert!(signers(&mut world, phone).is_empty(), "it is listed again");
}

/// As [`lose_a_decline`], but the cluster is started on old copies of its disks.
fn roll_back_a_decline(is_own: bool) {
    let (mut world, [phone, laptop, _], shares) = ada_with(4);
    let (new, code) = world.offer("ada");
    let proposal = approve(&mut world, phone, code);
    let disks = world.copy_disks();
    if !is_own {
        world.stop(phone);
    }
    world.change(&[if is_own { phone } else { laptop }], Command::Decline(proposal));
    world.crash(phone);
    world.roll_back(disks);
    world.run_for(30_000);
    world.restart(phone);
    use_shares(&mut world, phone, shares);
    assert_stays_out(&mut world, phone, new);
}

#[test]
fn a_link_that_its_approver_declined_does_not_complete_after_a_rollback() {
    roll_back_a_decline(true);
}

#[test]
fn a_link_that_another_device_declined_does_not_complete_after_a_rollback() {
    roll_back_a_decline(false);
}
