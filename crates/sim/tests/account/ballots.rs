//! Attempts to misuse ballots, and their receipts (S9).

use lanternpost_client::{ChangeInfo, ChangeStatus, Command, Error, Event, Reply};
use lanternpost_client::{Space, Storage};
use lanternpost_identity::Change;
use lanternpost_sim::{Frame, Verdict, Who, World};
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{Act, Answer, Cast, Denial, Failure, HeldBallot, Request, Round, Weight};

use crate::lost_votes::{ask, can_send, signers};
use crate::races::Loot;
use crate::restores::restore;
use crate::{ada_with, assert_agree, count_events, id, removal};

/// The ballot of `whose`, as any device of the account can fetch it.
fn ballot_of(world: &mut World, whose: Who) -> HeldBallot {
    let (account, keys) = world.keys(whose);
    let answer = world.ask(1, account, &keys, Request::Pending);
    let Ok(Answer::Pending(pending)) = answer else { panic!("{answer:?}") };
    pending.ballots.into_iter().find(|it| it.signed.ballot.device == keys.id()).expect("it has one")
}

/// Makes calls with the keys of `who`, even while that device is off.
fn steal(
    world: &mut World,
    who: Who,
) -> impl Fn(&mut World, Request) -> Result<Answer, Failure> + use<> {
    let (account, keys) = world.keys(who);
    move |world, request| world.ask(1, account, &keys, request)
}

#[test]
fn a_declined_vote_completes_nothing_while_all_who_hold_the_decline_are_away() {
    // The backup has the vote, or else the thief brings it back.
    for is_in_backup in [true, false] {
        let (mut world, [phone, laptop, tablet, stolen], _) = ada_with(1);
        let early = world.back_up_as_follower();
        let mistake = ask(&mut world, phone, &[laptop, tablet]);
        let (late, vote) = (world.back_up_as_follower(), ballot_of(&mut world, phone));
        world.call(phone, Command::Decline(mistake)).unwrap();
        let ((account, keys), target) = (world.keys(stolen), id(&mut world, laptop));
        [phone, laptop, tablet, stolen].into_iter().for_each(|who| world.stop(who));
        restore(&mut world, if is_in_backup { &late } else { &early });
        world.ask(1, account, &keys, Request::ReturnBallots(vec![vote])).unwrap();
        let answer = world.cast(account, &keys, |ballot| ballot.ask(&[target]));
        let Ok(Answer::Pending(pending)) = answer else { panic!("{answer:?}") };
        let removal = pending.removals.iter().find(|it| it.device == target).unwrap();
        assert!(removal.signed_by.len() == 2 && removal.wait_ms != Some(0), "{removal:?}");
        world.restart(phone);
        world.sync(phone);
        assert_eq!(signers(&mut world, phone), [1]);
        assert!(can_send(&mut world, tablet));
    }
}

#[test]
fn a_vote_from_before_a_restore_counts_again_once_its_device_connects() {
    for is_in_backup in [true, false] {
        let (mut world, [phone, laptop, lost, stolen], _) = ada_with(2);
        let early = world.back_up();
        let proposal = ask(&mut world, phone, &[lost, stolen]);
        let late = world.back_up();
        world.stop(phone);
        restore(&mut world, if is_in_backup { &late } else { &early });
        assert!(!world.change(&[laptop], Command::Sign(proposal)).is_confirmed());
        assert!(!can_send(&mut world, stolen), "the bar is gone");
        world.restart(phone);
        world.sync(phone);
        assert_agree(&mut world, &[phone, laptop]);
    }
}

#[test]
fn a_removal_that_falls_due_as_its_device_starts_and_syncs_is_made_once() {
    for seed in 0..8 {
        let (mut world, [phone, laptop, lost, stolen], _) = ada_with(seed);
        let backup = world.back_up();
        let proposal = ask(&mut world, phone, &[lost, stolen]);
        world.stop(phone);
        restore(&mut world, &backup);
        assert!(!world.change(&[laptop], Command::Sign(proposal)).is_confirmed());
        world.stop(laptop);
        world.restart(phone);
        world.sync(phone);
        world.run_for(1_000);
        let Ok(Reply::Notices(log)) = world.call(phone, Command::Notices) else { panic!("no log") };
        let removals = log.iter().filter(|it| matches!(it.change, ChangeInfo::Remove(_)));
        assert_eq!(removals.count(), 1, "seed {seed}");
    }
}

#[test]
fn a_barred_thief_cannot_wait_out_a_vote_that_is_in_doubt() {
    let (mut world, [phone, laptop, stolen], _) = ada_with(3);
    let mut loot = Loot::take(&mut world, stolen);
    let (evict, thief) = (Change::remove([id(&mut world, laptop)]), steal(&mut world, stolen));
    let mistake = ask(&mut world, phone, &[laptop, stolen]);
    let backup = world.back_up();
    world.call(phone, Command::Decline(mistake)).unwrap();
    [phone, laptop, stolen].into_iter().for_each(|who| world.stop(who));
    restore(&mut world, &backup);
    world.skip(REMOVAL_WAIT_MS);
    world.run_for(5_000);
    let full = loot.sign(&mut world, &loot.keyring.clone(), evict);
    let answer = thief(&mut world, Request::Submit(vec![(full.fact, full.secrets)]));
    assert!(matches!(answer, Ok(Answer::Pending(_))), "{answer:?}");
}

#[test]
fn a_thief_can_neither_alter_a_ballot_nor_cast_anothers() {
    let (mut world, [phone, lost, stolen], _) = ada_with(4);
    let (bob, _) = world.sign_up("bob");
    ask(&mut world, phone, &[lost, stolen]);
    ask(&mut world, stolen, &[phone]);
    let [hers, mut answer] = [phone, stolen].map(|who| ballot_of(&mut world, who));
    assert_eq!(std::mem::replace(&mut answer.votes[0].1, Weight::Bars), Weight::Answers);
    let recast = Cast { signed: hers.signed.clone(), after: 0, act: Act::Renew };
    for (who, request) in [
        (stolen, Request::ReturnBallots(vec![answer])),
        (stolen, Request::Cast(Box::new(recast))),
        (bob, Request::ReturnBallots(vec![hers])),
    ] {
        assert_eq!(steal(&mut world, who)(&mut world, request), Err(Denial::BadSignature.into()));
    }
}

#[test]
fn a_thief_cannot_use_up_an_answer_by_returning_it_without_its_bar() {
    let (mut world, [phone, lost, stolen], _) = ada_with(5);
    let backup = world.back_up();
    ask(&mut world, stolen, &[phone, lost]);
    ask(&mut world, phone, &[stolen]);
    let (answer, (account, keys)) = (ballot_of(&mut world, phone), world.keys(stolen));
    let target = id(&mut world, phone);
    [phone, lost, stolen].into_iter().for_each(|who| world.stop(who));
    restore(&mut world, &backup);
    world.ask(1, account, &keys, Request::ReturnBallots(vec![answer])).unwrap();
    let barred = world.cast(account, &keys, |ballot| ballot.ask(&[target]));
    let Ok(Answer::Pending(pending)) = barred else { panic!("{barred:?}") };
    let waits: Vec<_> = pending.removals.iter().map(|it| it.wait_ms).collect();
    assert_eq!(waits, [None, None], "the thief wins by waiting");
}

#[test]
fn ballots_come_back_to_the_same_end_in_any_order() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let (mut world, [phone, laptop, stolen], _) = ada_with(11);
        let (backup, thief) = (world.back_up(), steal(&mut world, stolen));
        let mistake = ask(&mut world, phone, &[laptop, stolen]);
        ask(&mut world, laptop, &[phone]);
        let [bars, answer] = [phone, laptop].map(|who| ballot_of(&mut world, who));
        world.call(phone, Command::Decline(mistake)).unwrap();
        let lost = [bars, answer, ballot_of(&mut world, phone)];
        [phone, laptop, stolen].into_iter().for_each(|who| world.stop(who));
        restore(&mut world, &backup);
        for at in order {
            thief(&mut world, Request::ReturnBallots(vec![lost[at].clone()])).unwrap();
        }
        world.restart(laptop);
        assert!(signers(&mut world, laptop).is_empty(), "{order:?}");
    }
}

#[test]
fn a_lapsed_vote_comes_back_neither_with_its_receipt_nor_with_the_next_ballot() {
    let (mut world, [phone, laptop, stolen], _) = ada_with(6);
    let mistake = ask(&mut world, phone, &[laptop, stolen]);
    ask(&mut world, laptop, &[phone]);
    let old = [phone, laptop].map(|who| ballot_of(&mut world, who));
    world.call(phone, Command::Decline(mistake)).unwrap();
    world.skip(REMOVAL_WAIT_MS);
    world.run_for(5_000);
    steal(&mut world, stolen)(&mut world, Request::ReturnBallots(old.into())).unwrap();
    assert!(signers(&mut world, phone).is_empty(), "the vote is back");
    world.change(&[laptop], Command::SetPolicy { grant: Some(3), revoke: None });
    assert_eq!(signers(&mut world, phone), [1], "more waits than the policy");
}

#[test]
fn an_older_copy_of_a_home_votes_over_a_decline_that_comes_back_later() {
    let (mut world, [phone, lost, stolen], _) = ada_with(7);
    let (backup, copy) = (world.back_up(), world.storage(phone).snapshot());
    for _ in 0..2 {
        let mistake = ask(&mut world, phone, &[lost, stolen]);
        world.call(phone, Command::Decline(mistake)).unwrap();
    }
    let (decline, thief) = (ballot_of(&mut world, phone), steal(&mut world, stolen));
    let remove = Command::Remove([lost, stolen].map(|who| id(&mut world, who)).into());
    [phone, lost, stolen].into_iter().for_each(|who| world.stop(who));
    *world.storage(phone) = copy;
    restore(&mut world, &backup);
    world.restart(phone);
    world.change(&[phone], remove);
    thief(&mut world, Request::ReturnBallots(vec![decline])).unwrap();
    assert!(!can_send(&mut world, stolen), "the bar is gone");
}

#[test]
fn where_removals_take_two_a_thiefs_ballot_neither_bars_nor_declines_its_own_removal() {
    let (mut world, [phone, laptop, stolen], _) = ada_with(8);
    world.change(&[phone, stolen], Command::SetPolicy { grant: None, revoke: Some(2) });
    let Loot { keyring, journal, kv } = Loot::take(&mut world, stolen);
    let foreseen =
        keyring.propose(&kv, &journal, Change::remove([keyring.id()]), &[], &mut world.rng);
    let target = id(&mut world, phone);
    let cast = world.cast(keyring.account(), keyring.keys(), |ballot| {
        ballot.decline(Round { proposal: foreseen.id(), number: u64::MAX });
        ballot.ask(&[target])
    });
    assert!(matches!(cast, Ok(Answer::Pending(pending)) if pending.removals.is_empty()));
    let remove = removal(&mut world, stolen);
    assert_eq!(world.change(&[phone], remove.clone()), ChangeStatus::Pending(foreseen.id()));
    assert_eq!(world.change(&[laptop], remove), ChangeStatus::Confirmed);
}

#[test]
fn a_removal_that_is_still_running_does_not_undo_its_decline() {
    let (mut world, [phone, laptop, tablet], _) = ada_with(9);
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::Submit(_))) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    let devices = [laptop, tablet].map(|who| id(&mut world, who)).into();
    let removing = world.start(phone, Command::Remove(devices));
    world.run_for(200);
    let Ok(Reply::Proposals(listed)) = world.call(phone, Command::Proposals) else { panic!() };
    world.call(phone, Command::Decline(listed[0].proposal)).unwrap();
    world.release();
    assert!(matches!(world.finish(removing), Err(Error::Refused(_))));
    assert!(can_send(&mut world, tablet));
}

#[test]
fn a_device_whose_ballots_are_the_clusters_asks_for_none() {
    let (mut world, [phone, _, _, _], _) = ada_with(10);
    ballot_of(&mut world, phone);
    world.run_for(2_000);
    world.filter(|_, frame| {
        let asks = matches!(frame, Frame::Up(call) if call.request == Request::Pending);
        assert!(!asks, "a sign-in has cost another call");
        Verdict::Pass
    });
    world.restart(phone);
    world.sync(phone);
}

#[test]
fn what_0_3_0_noted_of_a_lost_decline_is_cast_and_of_a_lost_bar_is_told() {
    let (mut world, [phone, laptop, tablet, stolen], _) = ada_with(12);
    ask(&mut world, phone, &[laptop, tablet]);
    let backup = world.back_up();
    let note = |world: &mut World, who| Some([&[1][..], &id(world, who).0, &[0, 0]].concat());
    let notes = [
        (vec![29], note(&mut world, stolen)),
        (b"\x1dwithdrawals".to_vec(), note(&mut world, laptop)),
    ];
    world.stop(phone);
    world.storage(phone).commit(Space::Vault, notes.into()).unwrap();
    restore(&mut world, &backup);
    world.restart(phone);
    (0..2).for_each(|_| world.sync(phone));
    let says_so = |it: &Event| matches!(it, Event::Warning(why) if why.to_string().contains("repeat the removal"));
    assert_eq!(count_events(&world, phone, says_so), 1);
    assert!(can_send(&mut world, laptop) && !can_send(&mut world, tablet));
}

#[test]
fn a_decline_of_0_3_0_goes_on_a_ballot_before_any_restore_unless_a_vote_followed_it() {
    let (mut world, [phone, laptop, tablet, stolen], _) = ada_with(13);
    ask(&mut world, phone, &[tablet, stolen]);
    let [declined, asked_again] = [laptop, tablet].map(|who| id(&mut world, who));
    let notes = [&[2][..], &declined.0, &[0, 0], &asked_again.0, &[0, 0]].concat();
    world.stop(phone);
    let notes = [(b"\x1dwithdrawals".to_vec(), Some(notes))];
    world.storage(phone).commit(Space::Vault, notes.into()).unwrap();
    world.restart(phone);
    (0..2).for_each(|_| world.sync(phone));
    assert_eq!(ballot_of(&mut world, phone).signed.ballot.spares, [declined]);
    assert!(!can_send(&mut world, tablet));
}

#[test]
fn a_link_that_is_on_no_ballot_as_those_of_0_3_0_are_is_approved_only_by_its_code() {
    let (mut world, [phone, laptop, _], _) = ada_with(14);
    let approval = Command::Approve { code: world.offer("ada").1 };
    let ChangeStatus::Pending(proposal) = world.change(&[phone], approval.clone()) else {
        panic!("one of three devices has added a fourth")
    };
    let (account, keys) = world.keys(phone);
    let forget = |ballot: &mut lanternpost_wire::Ballot| {
        ballot.approvals.clear();
        Act::Renew
    };
    world.cast(account, &keys, forget).unwrap();
    let signed = world.call(laptop, Command::Sign(proposal));
    assert!(signed.is_err_and(|it| it.to_string().contains("approve that device's code")));
    assert_eq!(world.change(&[laptop], approval), ChangeStatus::Done);
}
