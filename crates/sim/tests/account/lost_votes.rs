//! A restore that has lost a pending removal (S7).

use lanternpost_client::{ChangeStatus, Command, Error, Event, Reply, SendStatus, Warning};
use lanternpost_identity::ProposalId;
use lanternpost_sim::{Frame, Verdict, Who, World};
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{Call, Failure, FromNode, Outage, Request};

use crate::restores::restore;
use crate::{ada_with, assert_agree, count_events, id, removal};

pub fn ask(world: &mut World, by: Who, targets: &[Who]) -> ProposalId {
    let devices = targets.iter().map(|it| id(world, *it)).collect();
    match world.change(&[by], Command::Remove(devices)) {
        ChangeStatus::Pending(proposal) => proposal,
        other => panic!("{other:?}"),
    }
}

pub fn can_send(world: &mut World, who: Who) -> bool {
    world.restart(who);
    world.send(who, "@ada", "hello").status == SendStatus::Saved
}

pub fn signers(world: &mut World, who: Who) -> Vec<usize> {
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
fn an_older_copy_of_a_home_does_not_ask_again_for_a_declined_removal() {
    let (mut world, [phone, laptop, tablet], _) = ada_with(12);
    let proposal = ask(&mut world, phone, &[laptop, tablet]);
    let copy = world.storage(phone).snapshot();
    world.call(phone, Command::Decline(proposal)).unwrap();
    world.stop(phone);
    *world.storage(phone) = copy;
    world.restart(phone);
    world.sync(phone);
    assert!(can_send(&mut world, tablet));
}

#[test]
fn a_removal_that_failed_for_certain_is_not_asked_for_after_a_restore() {
    let (mut world, [phone, laptop, tablet], _) = ada_with(13);
    let backup = world.back_up();
    world.filter(|_, frame| {
        match frame {
            Frame::Up(Call { request: Request::Submit(facts), .. }) => facts.clear(),
            Frame::Down(
                FromNode::Answer { result, .. },
                Some(Request::Submit(_) | Request::Pending),
            ) => {
                *result = Err(Failure::Unavailable { why: Outage::NoMajority, retry_ms: 60_000 });
            }
            _ => {}
        }
        Verdict::Pass
    });
    let devices = [laptop, tablet].map(|it| id(&mut world, it)).into();
    assert_eq!(world.call(phone, Command::Remove(devices)).err(), Some(Error::Unreachable));
    world.stop(phone);
    world.release();
    restore(&mut world, &backup);
    world.restart(phone);
    world.sync(phone);
    assert!(can_send(&mut world, tablet));
}

#[test]
fn an_outvoted_removal_is_not_asked_for_again() {
    for has_heard in [true, false] {
        let (mut world, [phone, laptop, stolen], _) = ada_with(4);
        let backup = world.back_up();
        ask(&mut world, stolen, &[phone, laptop]);
        let command = removal(&mut world, stolen);
        if !has_heard {
            world.crash(stolen);
        }
        assert!(!world.change(&[phone], command.clone()).is_confirmed());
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
    let before = signers(&mut world, phone);
    world.crash(phone);
    restore(&mut world, &backup);
    assert!(!can_send(&mut world, lost));
    world.restart(phone);
    world.run_for(5_000);
    assert_eq!(signers(&mut world, phone), before);
}

#[test]
fn an_answer_comes_back_as_an_answer_with_the_bar_that_it_answered() {
    let (mut world, [phone, lost, stolen], _) = ada_with(8);
    let backup = world.back_up();
    ask(&mut world, phone, &[lost, stolen]);
    ask(&mut world, stolen, &[phone]);
    let before = signers(&mut world, phone);
    world.crash(phone);
    restore(&mut world, &backup);
    assert!(!can_send(&mut world, stolen), "the bar is gone");
    let Ok(Reply::Proposals(all)) = world.call(stolen, Command::Proposals) else { panic!() };
    let thief = id(&mut world, stolen);
    assert!(
        all.iter().all(|it| it.bars != (it.signed_by == [thief])),
        "the answer has become a request"
    );
    world.restart(phone);
    world.sync(phone);
    assert!(can_send(&mut world, phone) && !can_send(&mut world, stolen));
    world.run_for(5_000);
    assert_eq!(signers(&mut world, phone), before);
}

#[test]
fn a_removal_can_be_declined_before_it_has_been_asked_for_again() {
    let (mut world, [phone, laptop, tablet], _) = ada_with(9);
    let backup = world.back_up();
    let proposal = ask(&mut world, phone, &[laptop, tablet]);
    world.crash(phone);
    restore(&mut world, &backup);
    world.restart(phone);
    world.call(phone, Command::Decline(proposal)).unwrap();
    world.run_for(5_000);
    assert!(signers(&mut world, phone).is_empty());
    assert!(can_send(&mut world, tablet));
}

#[test]
fn a_bar_outlasts_a_restore_while_the_device_that_set_it_is_away() {
    let (mut world, [phone, lost, stolen], _) = ada_with(6);
    let backup = world.back_up();
    ask(&mut world, phone, &[lost, stolen]);
    world.crash(phone);
    restore(&mut world, &backup);
    assert!(!can_send(&mut world, stolen), "the bar is gone");
}

#[test]
fn a_bar_outlasts_a_restore_while_all_who_saw_it_are_away() {
    let (mut world, [phone, lost, stolen], _) = ada_with(6);
    let backup = world.back_up();
    world.set_online(stolen, false);
    ask(&mut world, phone, &[lost, stolen]);
    [phone, lost].into_iter().for_each(|who| world.crash(who));
    restore(&mut world, &backup);
    world.set_online(stolen, true);
    assert!(!can_send(&mut world, stolen), "the bar is gone");
}

#[test]
fn a_removed_device_repeats_a_vote_that_a_restore_has_lost() {
    for (is_restarted, is_carried) in [(false, true), (true, true), (false, false)] {
        let (mut world, [phone, laptop, stolen], _) = ada_with(7);
        let command = removal(&mut world, phone);
        world.change(&[stolen], command);
        let backup = world.back_up();
        [laptop, stolen].into_iter().for_each(|who| world.set_online(who, false));
        ask(&mut world, phone, &[stolen]);
        if is_restarted {
            world.stop(phone);
        }
        restore(&mut world, &backup);
        if is_restarted {
            world.restart(phone);
            world.run_for(3_000);
        }
        world.set_online(laptop, true);
        assert!(signers(&mut world, laptop) == [1], "the vote is gone");

        match is_carried {
            true => world.remove(&[laptop], stolen),
            false => world.skip(2 * lanternpost_wire::limits::REMOVAL_WAIT_MS),
        }
        world.run_for(70_000);
        assert!(world.nodes_of(phone).is_empty(), "it stays connected with no open vote");
    }
}

#[test]
fn a_removed_devices_vote_comes_back_from_that_device_or_from_another() {
    for is_from_itself in [true, false] {
        let (mut world, [phone, laptop, stolen], _) = ada_with(7);
        let command = removal(&mut world, phone);
        world.change(&[stolen], command);
        world.set_online(laptop, !is_from_itself);
        let backup = world.back_up();
        ask(&mut world, phone, &[stolen]);
        world.run_for(1_000);
        [phone, stolen].into_iter().for_each(|who| world.stop(who));
        restore(&mut world, &backup);
        if is_from_itself {
            world.restart(phone);
            assert!(matches!(world.call(phone, Command::Sync), Err(Error::Removed { .. })));
        }
        world.set_online(laptop, true);
        assert!(signers(&mut world, laptop) == [1], "the vote is gone");
    }
}

#[test]
fn a_device_asks_again_for_a_removal_that_a_rollback_has_lost() {
    let (mut world, [phone, lost, stolen], _) = ada_with(10);
    let disks = world.copy_disks();
    ask(&mut world, phone, &[lost, stolen]);
    world.roll_back(disks);
    world.run_for(30_000);
    world.sync(phone);
    assert!(!can_send(&mut world, stolen), "the bar is gone");
}

/// With `has_synced`, the device connects between the command and the restore.
fn lose_a_removal_whose_answer_never_came(has_synced: bool) {
    let (mut world, [phone, lost, stolen], _) = ada_with(11);
    let backup = world.back_up();
    let mut has_asked = false;
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if matches!(call.request, Request::Submit(_)) => {
            has_asked = true;
            Verdict::Pass
        }
        Frame::Down(..) if who == phone && has_asked => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let devices = [lost, stolen].map(|it| id(&mut world, it)).into();
    assert_eq!(world.call(phone, Command::Remove(devices)).err(), Some(Error::Unconfirmed));
    world.stop(phone);
    world.release();
    assert!(!can_send(&mut world, stolen), "the vote never arrived");
    if has_synced {
        world.restart(phone);
        world.sync(phone);
        world.stop(phone);
    }
    restore(&mut world, &backup);
    world.restart(phone);
    world.sync(phone);
    assert!(!can_send(&mut world, stolen), "the bar is gone");
}

#[test]
fn a_device_asks_again_for_a_lost_removal_that_it_has_only_seen_listed() {
    lose_a_removal_whose_answer_never_came(true);
}

#[test]
fn a_device_asks_again_for_a_lost_removal_whose_answer_never_came() {
    lose_a_removal_whose_answer_never_came(false);
}

#[test]
fn an_unconfirmed_removal_that_was_seen_not_to_have_arrived_is_not_asked_for_after_a_restore() {
    let (mut world, [phone, laptop, tablet], _) = ada_with(11);
    let backup = world.back_up();
    world.filter(|_, frame| match frame {
        Frame::Up(Call { request: Request::Submit(_), .. }) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let devices = [laptop, tablet].map(|it| id(&mut world, it)).into();
    assert_eq!(world.call(phone, Command::Remove(devices)).err(), Some(Error::Unconfirmed));
    world.release();
    world.sync(phone);
    world.stop(phone);
    restore(&mut world, &backup);
    world.restart(phone);
    world.sync(phone);
    assert!(can_send(&mut world, tablet));
}

/// The phone has barred the others, and a restore has lost that. The phone has just started.
fn lose_bars(seed: u64) -> (World, [Who; 3]) {
    let (mut world, [phone, lost, stolen], _) = ada_with(seed);
    let backup = world.back_up();
    ask(&mut world, phone, &[lost, stolen]);
    world.stop(phone);
    restore(&mut world, &backup);
    world.restart(phone);
    (world, [phone, lost, stolen])
}

#[test]
fn a_device_cannot_leave_before_it_has_asked_again() {
    let (mut world, [phone, _, stolen]) = lose_bars(14);
    // Its ballot is slow to come back, so that the store can't object.
    let own = id(&mut world, phone);
    world.filter(|_, frame| match frame {
        Frame::Up(Call { request: Request::ReturnBallots(_), .. }) => Verdict::Hold,
        Frame::Up(Call { request: Request::Submit(_), .. }) => panic!("it leaves without its bars"),
        _ => Verdict::Pass,
    });
    assert!(world.call(phone, Command::Remove(vec![own])).is_err());
    world.release();
    let left = world.call(phone, Command::Remove(vec![own]));
    assert!(matches!(&left, Err(Error::Refused(why)) if why.contains("lift")), "{left:?}");
    assert!(format!("{left:?}").contains("still pending"), "{left:?}");
    world.sync(phone);
    assert!(!can_send(&mut world, stolen), "the bar is gone");
}

#[test]
fn listing_the_proposals_brings_the_bars_back() {
    let (mut world, [phone, _, stolen]) = lose_bars(15);
    assert_eq!(signers(&mut world, phone), [1]);
    world.crash(phone);
    assert!(!can_send(&mut world, stolen), "the bar is gone");
}

#[test]
fn a_removal_can_be_declined_although_it_has_come_back_together_with_another() {
    let (mut world, [phone, a, b, c, d], _) = ada_with(16);
    let backup = world.back_up();
    ask(&mut world, phone, &[a, b]);
    world.run_for(1_000);
    let second = ask(&mut world, phone, &[c, d]);
    restore(&mut world, &backup);
    world.call(phone, Command::Decline(second)).unwrap();
    assert!(can_send(&mut world, c) && !can_send(&mut world, a));
}

/// The phone has barred the others by mistake and declined that. A restore loses the laptop's answer.
fn lose_an_answer(seed: u64) -> (World, [Who; 3], ProposalId) {
    let (mut world, [phone, laptop, tablet], _) = ada_with(seed);
    let backup = world.back_up();
    let mistake = ask(&mut world, phone, &[laptop, tablet]);
    let answer = ask(&mut world, laptop, &[phone]);
    world.call(phone, Command::Decline(mistake)).expect("it is declined");
    restore(&mut world, &backup);
    world.sync(laptop);
    (world, [phone, laptop, tablet], answer)
}

#[test]
fn a_lost_answer_is_not_cast_under_another_devices_bar() {
    // The seed decides whether the bar comes back before its decline.
    for seed in 17..25 {
        let (mut world, [phone, laptop, stolen], _) = lose_an_answer(seed);
        ask(&mut world, stolen, &[phone, laptop]);
        world.run_for(5_000);
        assert_eq!(signers(&mut world, laptop), [1], "the laptop has voted with the thief");
        ask(&mut world, phone, &[stolen]);
        let command = removal(&mut world, stolen);
        world.change(&[laptop], command);
        assert_agree(&mut world, &[phone, laptop]);
    }
}

#[test]
fn a_lost_answer_ends_when_it_is_declined_or_its_three_days_are_over() {
    for is_declined in [true, false] {
        let (mut world, [phone, laptop, tablet], answer) = lose_an_answer(18);
        if is_declined {
            world.call(laptop, Command::Decline(answer)).unwrap();
        } else {
            world.skip(REMOVAL_WAIT_MS);
            world.run_for(5_000);
            world.sync(laptop);
        }
        ask(&mut world, phone, &[laptop, tablet]);
        world.run_for(5_000);
        assert_eq!(signers(&mut world, phone), [1]);
    }
}

#[test]
fn a_decline_that_a_restore_has_lost_is_repeated() {
    let (mut world, [phone, laptop, tablet], _) = ada_with(19);
    let proposal = ask(&mut world, phone, &[laptop, tablet]);
    let backup = world.back_up();
    world.call(phone, Command::Decline(proposal)).unwrap();
    for _ in 0..2 {
        restore(&mut world, &backup);
        world.sync(phone);
        assert!(can_send(&mut world, tablet), "the bar is back");
    }
}

#[test]
fn a_removed_device_repeats_a_decline_that_a_restore_has_lost() {
    for command in [Command::Sync, Command::Proposals] {
        let (mut world, [phone, laptop, tablet], _) = ada_with(23);
        let out = removal(&mut world, laptop);
        world.change(&[phone], out);
        let proposal = ask(&mut world, laptop, &[phone]);
        let backup = world.back_up();
        world.call(laptop, Command::Decline(proposal)).unwrap();
        world.stop(laptop);
        restore(&mut world, &backup);
        world.restart(laptop);
        let is_sync = matches!(command, Command::Sync);
        let ended = world.call(laptop, command);
        assert_eq!(matches!(ended, Err(Error::Removed { .. })), is_sync, "{ended:?}");
        world.crash(laptop);
        assert!(signers(&mut world, tablet).is_empty(), "the vote is back");
    }
}

#[test]
fn a_removed_device_that_has_declined_is_told_that_it_is_out_while_it_is_offline() {
    let (mut world, [phone, laptop, _], _) = ada_with(24);
    let out = removal(&mut world, laptop);
    world.change(&[phone], out);
    let proposal = ask(&mut world, laptop, &[phone]);
    world.call(laptop, Command::Decline(proposal)).unwrap();
    world.set_online(laptop, false);
    world.restart(laptop);
    let began_ms = world.now_ms();
    assert!(matches!(world.call(laptop, Command::Sync), Err(Error::Removed { .. })));
    assert!(world.now_ms() - began_ms < 2_000);
}

#[test]
fn a_repeated_decline_leaves_a_later_request_standing() {
    for is_rewound in [false, true] {
        let (mut world, [phone, lost, stolen], _) = ada_with(20);
        let proposal = ask(&mut world, phone, &[lost, stolen]);
        let early = world.back_up();
        world.call(phone, Command::Decline(proposal)).unwrap();
        let copy = world.storage(phone).snapshot();
        ask(&mut world, phone, &[lost, stolen]);
        let late = world.back_up();
        world.stop(phone);
        if is_rewound {
            *world.storage(phone) = copy;
        }
        restore(&mut world, if is_rewound { &late } else { &early });
        world.restart(phone);
        world.sync(phone);
        assert!(!can_send(&mut world, stolen), "the bar is gone");
    }
}

/// A restore revives a vote that the phone has declined, and loses a thief's request.
fn revive_a_declined_vote(is_thief_first: bool) {
    let (mut world, [phone, laptop, stolen], _) = ada_with(21);
    let proposal = ask(&mut world, phone, &[laptop, stolen]);
    let backup = world.back_up();
    world.call(phone, Command::Decline(proposal)).expect("it is declined");
    ask(&mut world, stolen, &[phone, laptop]);
    [phone, stolen].into_iter().for_each(|who| world.stop(who));
    restore(&mut world, &backup);
    for who in if is_thief_first { [stolen, phone] } else { [phone, stolen] } {
        world.restart(who);
        world.run_for(5_000);
    }
    assert!(!world.status(laptop).removed, "a declined vote was counted");
}

#[test]
fn a_declined_vote_does_not_count_after_a_restore() {
    revive_a_declined_vote(false);
}

#[test]
fn a_declined_vote_does_not_count_after_a_restore_although_its_device_is_away() {
    revive_a_declined_vote(true);
}

#[test]
fn a_bar_comes_back_although_its_device_is_barred_first() {
    let (mut world, [phone, laptop, stolen, old], _) = ada_with(22);
    let command = removal(&mut world, old);
    world.change(&[phone], command);
    let backup = world.back_up();
    ask(&mut world, phone, &[stolen]);
    ask(&mut world, laptop, &[phone]);
    assert!(!can_send(&mut world, stolen));
    world.stop(phone);
    restore(&mut world, &backup);
    world.sync(laptop);
    world.restart(phone);
    world.run_for(5_000);
    assert!(!can_send(&mut world, stolen), "the bar is gone");
}

#[test]
fn a_backup_that_follows_has_a_bar_once_it_is_reported() {
    for seed in 0..4 {
        let (mut world, [phone, lost, stolen], _) = ada_with(seed);
        world.follow();
        ask(&mut world, phone, &[lost, stolen]);
        let backup = world.stop_following().expect("a backup follows");
        world.crash(phone);
        restore(&mut world, &backup);
        assert!(!can_send(&mut world, stolen), "the bar is gone");
    }
}

#[test]
fn a_pending_removal_says_that_the_backup_has_stopped() {
    let (mut world, [phone, lost, stolen], _) = ada_with(8);
    world.follow();
    world.stop_following();
    ask(&mut world, phone, &[lost, stolen]);
    let says_so = |event: &Event| matches!(event, Event::Warning(Warning::Failed(why)) if why.to_string().contains("backup has stopped"));
    assert_eq!(count_events(&world, phone, says_so), 1);
}
