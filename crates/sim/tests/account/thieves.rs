//! One device is not the account (S7), even after a restore (S8).

use std::cell::Cell;
use std::rc::Rc;

use lanternpost_client::{
    ChangeStatus, Command, Error, Event, ProposalInfo, Reply, SendStatus, SignUp,
};
use lanternpost_identity::{Change, FullFact, ProposalId};
use lanternpost_sim::{Frame, Setup, Verdict, Who, World};
use lanternpost_store::Placed;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{
    Answer, Call, Denial, Failure, FromNode, LostFact, Notice, Receipt, Request, Role,
};

use crate::races::Loot;
use crate::{ada_with, assert_agree, change_status, count_events, id, removal};

fn pending(world: &mut World, who: Who, targets: &[Who]) -> ProposalId {
    let devices = targets.iter().map(|target| id(world, *target)).collect();
    match world.change(&[who], Command::Remove(devices)) {
        ChangeStatus::Pending(proposal) => proposal,
        other => panic!("it is {other:?}"),
    }
}

fn waiting(world: &mut World, who: Who) -> Vec<ProposalInfo> {
    let Ok(Reply::Proposals(all)) = world.call(who, Command::Proposals) else { panic!() };
    all
}

fn wait_out(world: &mut World) {
    world.skip(REMOVAL_WAIT_MS);
    world.run_for(2_000);
}

fn submit(world: &mut World, who: Who, full: FullFact) -> Result<Answer, Failure> {
    let (account, keys) = world.keys(who);
    world.ask(1, account, &keys, Request::Submit(vec![(full.fact, full.secrets)]))
}

#[test]
fn a_barred_device_is_told_why_and_catches_up_once_the_others_outvote_the_thief() {
    let (mut world, [a, b, stolen], _) = ada_with(1);
    let (bob, _) = world.sign_up("bob");
    world.say(a, "@bob", "before");
    let (keys, by) = (world.status(a).key_check, id(&mut world, stolen));
    pending(&mut world, stolen, &[a, b]);
    world.say(bob, "@ada", "meanwhile");
    assert_eq!(world.call(a, Command::Sync).unwrap_err(), Error::Barred { by });
    let began_ms = world.now_ms();
    let refusal = format!("{:?}", world.send(a, "@bob", "barred").status);
    assert!(refusal.contains("Refused") && refusal.contains(&format!("{by:.8}")), "{refusal}");
    assert!(world.now_ms() < began_ms + 1_000);
    let status = world.status(a);
    assert_eq!((status.barred_by, status.removed, status.current), (Some(by), false, false));
    assert_eq!((status.key_check, world.shown(a)), (keys, Vec::new()));

    let answer = pending(&mut world, a, &[stolen]);
    assert_eq!(world.change(&[b], Command::Sign(answer)), ChangeStatus::Confirmed);
    assert_agree(&mut world, &[a, b]);
    assert_eq!(world.texts(a, "@bob"), ["before", "meanwhile"]);
    world.link(&[a]);
}

#[test]
fn a_device_that_the_thief_removed_keeps_its_vote_in_either_order() {
    for out_votes_last in [false, true] {
        let (mut world, [out, b, stolen], _) = ada_with(2);
        world.remove(&[stolen], out);
        pending(&mut world, stolen, &[b]);
        let (_, code) = world.offer("ada");
        assert!(matches!(
            world.change(&[stolen], Command::Approve { code }),
            ChangeStatus::Pending(_)
        ));
        let [first, last] = if out_votes_last { [b, out] } else { [out, b] };
        let answer = pending(&mut world, first, &[stolen]);
        world.change(&[last], Command::Sign(answer));
        assert_agree(&mut world, &[b]);
        world.link(&[b]);
    }
}

#[test]
fn one_signature_covers_a_removal_whose_targets_have_different_votes() {
    // The earlier vote is a removed device's, which decides nothing, or a member's, which carries.
    for is_carried in [false, true] {
        let (mut world, [a, b, c, out, x, y], _) = ada_with(20);
        world.remove(&[a], out);
        pending(&mut world, if is_carried { c } else { out }, &[x]);
        let both = pending(&mut world, a, &[x, y]);
        world.run_for(2_000);
        assert_eq!(world.status(b).members.len(), if is_carried { 4 } else { 5 });
        assert!(waiting(&mut world, b).iter().all(|info| info.proposal != both));
        assert_eq!(world.change(&[b], Command::Sign(both)), ChangeStatus::Confirmed);
        assert_eq!(world.status(b).members.len(), 3);
        assert_agree(&mut world, &[a, b, c]);
    }
}

#[test]
fn an_id_signs_nothing_once_one_of_its_targets_no_longer_waits() {
    let (mut world, [a, b, out, x, y], _) = ada_with(21);
    world.remove(&[a], out);
    let both = pending(&mut world, a, &[x, y]);
    world.change(&[a], Command::Decline(both));
    pending(&mut world, out, &[x]);
    assert!(matches!(world.call(b, Command::Sign(both)), Err(Error::NotFound(_))));
    assert_eq!(pending(&mut world, a, &[x, y]), both);
    assert_eq!(world.change(&[b], Command::Sign(both)), ChangeStatus::Confirmed);
    assert_agree(&mut world, &[a, b]);
}

#[test]
fn a_signer_that_has_not_heard_of_the_target_still_removes_it() {
    let (mut world, [a, b, out], _) = ada_with(22);
    world.run_for(2_000);
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(_), _) if who == b => Verdict::Hold,
        _ => Verdict::Pass,
    });
    let new = world.link(&[a, out]);
    world.remove(&[a], out);
    let proposal = pending(&mut world, a, &[new]);
    assert_eq!(world.change(&[b], Command::Sign(proposal)), ChangeStatus::Confirmed);
    assert!(matches!(world.call(new, Command::Sync), Err(Error::Removed { .. })));
}

#[test]
fn a_listed_removal_of_an_unknown_device_is_never_confirmed() {
    let (mut world, [a, b, out, x], _) = ada_with(23);
    let (bob, _) = world.sign_up("bob");
    let stranger = id(&mut world, bob);
    world.remove(&[a], out);
    pending(&mut world, out, &[x]);
    world.filter(move |_, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::Pending(it)), .. }, _) = frame {
            it.removals.iter_mut().for_each(|removal| removal.device = stranger);
        }
        Verdict::Pass
    });
    let proposal = waiting(&mut world, b)[0].proposal;
    assert!(matches!(world.call(b, Command::Sign(proposal)), Err(Error::NotFound(_))));
}

#[test]
fn on_a_tie_the_bars_stay_for_good_and_the_shares_decide() {
    let (mut world, [a, lost, stolen], shares) = ada_with(3);
    pending(&mut world, stolen, &[a, lost]);
    world.crash(lost);
    pending(&mut world, a, &[stolen]);
    for _ in 0..3 {
        wait_out(&mut world);
        world.sync(stolen);
        let (_, code) = world.offer("ada");
        assert!(matches!(
            world.change(&[stolen], Command::Approve { code }),
            ChangeStatus::Pending(_)
        ));
        assert!(world.status(a).barred_by.is_some());
    }
    world.call(a, Command::Recover { shares, label: String::new() }).unwrap();
    assert_agree(&mut world, &[a]);
}

#[test]
fn a_removed_device_can_neither_bar_the_survivor_nor_stop_its_wait() {
    let (mut world, [a, lost, stolen], _) = ada_with(4);
    world.remove(&[a], stolen);
    pending(&mut world, a, &[lost]);
    pending(&mut world, stolen, &[a]);
    world.say(a, "@ada", "not barred");
    wait_out(&mut world);
    world.sync(a);
    assert_agree(&mut world, &[a]);
    let late = removal(&mut world, a);
    assert!(matches!(world.call(stolen, late), Err(Error::Removed { .. })));
}

#[test]
fn a_running_survivor_finishes_its_removals_and_its_link_unasked() {
    let (mut world, [a, b, c], _) = ada_with(5);
    let (new, code) = world.offer("ada");
    world.change(&[a], Command::Approve { code });
    world.remove(&[a], b);
    pending(&mut world, a, &[c]);
    world.skip(REMOVAL_WAIT_MS - 5_000);
    world.run_for(2_000);
    world.restart(a);
    world.run_for(1_000);
    assert_eq!(world.status(a).members.len(), 2);
    world.run_for(5_000);
    world.call(new, Command::Joined).unwrap();
    assert_agree(&mut world, &[a, new]);
}

#[test]
fn only_its_signer_takes_a_pending_removal_back_and_that_lifts_the_bars() {
    let (mut world, [a, b, c, d], _) = ada_with(6);
    let proposal = pending(&mut world, a, &[b, c]);
    let [info] = &waiting(&mut world, d)[..] else { panic!("one proposal") };
    assert!(info.proposal == proposal && info.bars && info.wait_ms.is_some());
    for other in [b, d] {
        assert!(matches!(world.call(other, Command::Decline(proposal)), Err(Error::Refused(_))));
    }
    world.change(&[a], Command::Decline(proposal));
    assert_agree(&mut world, &[a, b, c, d]);
    world.remove(&[a], b);
}

#[test]
fn a_thief_who_ignores_its_bar_is_pushed_nothing_and_can_change_nothing() {
    let (mut world, [a, lost, stolen], _) = ada_with(7);
    let mut loot = Loot::take(&mut world, stolen);
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(Notice::Role), _) if who == stolen => Verdict::Hold,
        _ => Verdict::Pass,
    });
    pending(&mut world, a, &[lost, stolen]);
    world.say(a, "@ada", "secret");
    assert_ne!(world.send(stolen, "@ada", "thief").status, SendStatus::Saved);
    assert!(world.shown(stolen).is_empty());
    let rotation = loot.sign(&mut world, &loot.keyring.clone(), Change::EpochRotated);
    assert_eq!(submit(&mut world, stolen, rotation), Err(Denial::Barred.into()));
}

#[test]
fn a_barred_device_cannot_open_an_epoch_with_a_removal_that_puts_no_one_out() {
    let (mut world, [a, b, former, stolen], _) = ada_with(21);
    let mut loot = Loot::take(&mut world, stolen);
    let again = Change::remove([id(&mut world, former)]);
    world.remove(&[a], former);
    pending(&mut world, a, &[b, stolen]);
    let again = loot.sign(&mut world, &loot.keyring.clone(), again);
    assert_eq!(submit(&mut world, stolen, again), Err(Denial::Barred.into()));
}

#[test]
fn a_removal_that_is_dated_back_undoes_no_approval_and_no_policy() {
    let (mut world, [stolen, a], _) = ada_with(8);
    let mut before_b = Loot::take(&mut world, stolen);
    let b = world.link(&[a]);
    let void_b = Change::remove([id(&mut world, a)]);
    let void_b = before_b.sign(&mut world, &before_b.keyring.clone(), void_b);
    assert!(matches!(submit(&mut world, stolen, void_b), Err(Failure::Denied(_))));

    let former = world.link(&[a, b]);
    let grant = |grant| Command::SetPolicy { grant: Some(grant), revoke: None };
    world.change(&[a, b], grant(1));
    let mut while_lax = Loot::take(&mut world, stolen);
    world.change(&[former], grant(2));
    let leave = removal(&mut world, former);
    world.change(&[former], leave);
    let void_policy = Change::remove([id(&mut world, former)]);
    let void_policy = while_lax.sign(&mut world, &while_lax.keyring.clone(), void_policy);
    assert!(matches!(submit(&mut world, stolen, void_policy), Err(Failure::Denied(_))));
    assert_eq!(assert_agree(&mut world, &[a, b, stolen]).grant, 2);
}

#[test]
fn the_only_device_cannot_remove_itself_and_any_other_can() {
    let (mut world, [a, b], _) = ada_with(9);
    let leave = removal(&mut world, b);
    for _ in 0..2 {
        assert_eq!(change_status(world.call(b, leave.clone())), Ok(ChangeStatus::Done));
    }
    let leave = removal(&mut world, a);
    assert!(world.call(a, leave).unwrap_err().to_string().contains("only device"));
    assert_agree(&mut world, &[a]);
}

#[test]
fn a_wait_that_a_backup_holds_starts_again_after_the_restore() {
    let (mut world, [a, b, stolen], _) = ada_with(10);
    pending(&mut world, stolen, &[a, b]);
    let backup = world.back_up();
    world.crash(stolen);
    wait_out(&mut world);
    world.restore(&backup);
    world.restart(stolen);
    world.run_for(10_000);
    assert_eq!(world.status(stolen).members.len(), 3);
}

#[test]
fn a_link_that_a_device_without_a_vote_has_signed_says_so_and_a_voter_completes_it() {
    let (mut world, [a, b], _) = ada_with(10);
    let backup = world.back_up_as_follower();
    world.crash(b);
    world.restore(&backup);
    world.run_for(10_000);
    let linked_alone = world.link(&[a]);
    // While a vote is open, no check-in gives it one.
    let remove = removal(&mut world, linked_alone);
    let ChangeStatus::Pending(vote) = world.change(&[a], remove) else { panic!("it is out") };
    world.restart(b);
    world.sync(b);
    world.call(a, Command::Decline(vote)).unwrap();
    let voter = world.link(&[a, b]);
    let (_, code) = world.offer("ada");
    let status = world.change(&[a, linked_alone], Command::Approve { code });
    let ChangeStatus::Pending(link) = status else { panic!("it is {status:?}") };
    let non_voters = [id(&mut world, linked_alone)];
    assert_eq!(waiting(&mut world, a)[0].non_voters, non_voters);
    assert_eq!(world.change(&[voter], Command::Sign(link)), ChangeStatus::Done);

    pending(&mut world, a, &[b]);
    assert_eq!(waiting(&mut world, a)[0].non_voters, non_voters);
}

#[test]
fn a_new_removal_does_not_pass_for_a_lost_one() {
    let (mut world, [a, stolen], _) = ada_with(11);
    let backup = world.back_up();
    world.restore(&backup);
    world.run_for(10_000);
    let (mut loot, (account, keys)) = (Loot::take(&mut world, stolen), world.keys(stolen));
    let Ok(Answer::Facts(page)) =
        world.ask(1, account, &keys, Request::Facts { account, after: 0 })
    else {
        panic!()
    };
    let evict = Change::remove([id(&mut world, a)]);
    let FullFact { fact, secrets } = loot.sign(&mut world, &loot.keyring.clone(), evict);
    for receipt in [page.receipts[1].1.clone(), Receipt::default()] {
        let lost = LostFact { fact: fact.clone(), secrets: secrets.clone(), receipt };
        let answer = world.ask(1, account, &keys, Request::GiveBack(Box::new(lost)));
        assert_eq!(answer, Err(Denial::BadSignature.into()));
    }
    assert_agree(&mut world, &[a, stolen]);
}

#[test]
fn a_receipt_that_is_kept_for_later_puts_no_one_out() {
    let (mut world, [a, b, stolen], _) = ada_with(12);
    let (backup, (account, keys)) = (world.back_up(), world.keys(stolen));
    let (mut loot, evict) = (Loot::take(&mut world, stolen), Change::remove([id(&mut world, a)]));
    let full = loot.sign(&mut world, &loot.keyring.clone(), evict);
    [a, b, stolen].into_iter().for_each(|who| world.crash(who));
    let FullFact { fact, secrets } = full;
    world.ask(1, account, &keys, Request::Submit(vec![(fact.clone(), secrets.clone())])).unwrap();
    let Ok(Answer::Facts(page)) =
        world.ask(1, account, &keys, Request::Facts { account, after: 3 })
    else {
        panic!()
    };
    world.restore(&backup);
    world.run_for(10_000);
    wait_out(&mut world);
    [a, b].into_iter().for_each(|who| world.restart(who));
    world.change(&[b], Command::Remove(vec![keys.id()]));
    let lost = LostFact { fact, secrets, receipt: page.receipts[0].1.clone() };
    assert!(world.ask(1, account, &keys, Request::GiveBack(Box::new(lost))).is_err());
    assert_agree(&mut world, &[a, b]);
}

/// A cluster with invitations, a backup, then dana, who has written to bob and is asleep.
fn dana_is_lost(seed: u64) -> (World, Who, Who, SignUp) {
    let mut world = World::with(seed, Setup { invitations: true, ..Setup::default() });
    let [bob, dana] = [(); 2].map(|()| world.add_device());
    let [as_bob, as_dana] = ["bob", "dana"]
        .map(|name| SignUp { invitation: Some(world.invite()), ..SignUp::new(name, "") });
    world.call(bob, Command::SignUp(as_bob)).expect("bob signs up");
    let backup = world.back_up();
    world.call(dana, Command::SignUp(as_dana.clone())).expect("dana signs up");
    world.say(dana, "@bob", "lost");
    world.sync(bob);
    world.crash(dana);
    world.restore(&backup);
    world.run_for(10_000);
    let as_dana = SignUp { invitation: Some(world.invite()), ..as_dana };
    (world, bob, dana, as_dana)
}

#[test]
fn a_lost_account_returns_without_an_invitation_and_a_stranger_gets_none_of_its_mail() {
    let (mut world, bob, dana, as_dana) = dana_is_lost(13);
    let stranger = world.add_device();
    world.call(stranger, Command::SignUp(as_dana)).unwrap();
    world.rebuild(bob);
    assert_ne!(world.send(bob, "@dana", "early").status, SendStatus::Saved);

    world.restart(dana);
    world.sync(dana);
    let (cyd, invitation) = (world.add_device(), Some(world.invite()));
    world.call(cyd, Command::SignUp(SignUp { invitation, ..SignUp::new("cyd", "") })).unwrap();
    world.say(bob, "@dana", "from bob");
    world.say(cyd, "@dana", "from cyd");
    world.sync(dana);
    world.sync(stranger);
    assert_eq!(world.shown(dana), ["from bob", "from cyd"]);
    assert!(world.shown(stranger).is_empty());
}

#[test]
fn a_lost_account_that_comes_too_late_for_its_name_is_told_so() {
    let (mut world, _, dana, as_dana) = dana_is_lost(14);
    let stranger = world.add_device();
    world.call(stranger, Command::SignUp(as_dana)).unwrap();
    wait_out(&mut world);
    world.restart(dana);
    let error = world.call(dana, Command::Sync).unwrap_err();
    assert!(matches!(&error, Error::AccountLost(why) if why.contains("taken its name")), "{error}");
}

#[test]
fn a_device_whose_own_removal_was_lost_gives_it_back_and_votes() {
    let (mut world, [out, b, stolen], _) = ada_with(15);
    let backup = world.back_up();
    let evict = removal(&mut world, out);
    world.crash(b);
    world.change(&[stolen], evict);
    world.run_for(1_000);
    let thief = id(&mut world, stolen);
    world.crash(stolen);
    world.restore(&backup);
    world.restart(b);
    world.run_for(10_000);
    for who in [out, b] {
        world.change(&[who], Command::Remove(vec![thief]));
    }
    assert_agree(&mut world, &[b]);
}

#[test]
fn the_approver_that_loses_the_twelfth_place_is_told_even_after_a_restart() {
    let (mut world, devices, _) = ada_with::<11>(16);
    let [won, lost] = [0, 1].map(|at| {
        let (_, code) = world.offer("ada");
        let status = world.change(&[devices[at]], Command::Approve { code });
        let ChangeStatus::Pending(proposal) = status else { panic!("it takes two") };
        Command::Sign(proposal)
    });
    world.crash(devices[1]);
    world.change(&[devices[2]], won);
    assert!(world.call(devices[3], lost).unwrap_err().to_string().contains("12 devices"));
    world.restart(devices[1]);
    let warnings = |world: &mut World, who| {
        world.sync(who);
        let is_told = |it: &Event| matches!(it, Event::Warning(why) if why.to_string().contains("12 devices"));
        count_events(world, who, is_told)
    };
    assert_eq!([0, 1, 1].map(|at| warnings(&mut world, devices[at])), [0, 1, 1]);
}

#[test]
fn a_device_that_is_barred_before_it_has_joined_is_told_why() {
    let (mut world, [a, b], _) = ada_with(17);
    let (new, code) = world.offer("ada");
    world.crash(new);
    let before = world.status(a).members;
    world.change(&[a], Command::Approve { code });
    let mut targets = world.status(a).members;
    targets.retain(|device| !before.contains(device));
    targets.push(id(&mut world, b));
    world.change(&[a], Command::Remove(targets));
    world.restart(new);
    world.run_for(2_000);
    assert!(matches!(world.call(new, Command::Sync), Err(Error::Barred { .. })));
}

#[test]
fn a_gateway_that_missed_a_bar_finds_it_although_the_thief_only_listens() {
    let mut setup = Setup::default();
    setup.limits.ring_bytes = 0;
    let mut world = World::with(18, setup);
    let a = world.sign_up("ada").0;
    let [lost, stolen] = [(); 2].map(|()| world.link(&[a]));
    world.run_for(5_000);
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who == stolen && call.request != Request::Ping => Verdict::Hold,
        Frame::Down(FromNode::Notice(_), _) if who == stolen => Verdict::Hold,
        _ => Verdict::Pass,
    });
    let gateway = world.nodes_of(stolen)[0];
    let cut_off = |world: &mut World, is_cut| {
        for other in world.node_ids().into_iter().filter(|node| *node != gateway) {
            world.set_blocked(gateway, other, is_cut);
            world.set_blocked(other, gateway, is_cut);
        }
        world.run_for(5_000);
    };
    cut_off(&mut world, true);
    pending(&mut world, a, &[lost, stolen]);
    world.say(a, "@ada", "missed");
    cut_off(&mut world, false);
    assert_eq!(world.nodes_of(stolen)[0], gateway);
    let pushed = Rc::new(Cell::new(0));
    let count = pushed.clone();
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who == stolen && call.request != Request::Ping => Verdict::Hold,
        Frame::Down(FromNode::Notice(notice), _) if who == stolen => {
            count.set(count.get() + u32::from(matches!(notice, Notice::Entry(_))));
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    world.say(a, "@ada", "secret");
    world.run_for(1_000);
    assert_eq!(pushed.get(), 0);
}

#[test]
fn a_thief_who_signed_in_on_a_stale_answer_is_found_out_by_its_first_send() {
    let mut world = World::with(21, Setup { nodes: 5, ..Setup::default() });
    let a = world.sign_up("ada").0;
    let [lost, stolen] = [(); 2].map(|()| world.link(&[a]));
    world.say(stolen, "@ada", "before");
    world.run_for(5_000);
    world.set_online(stolen, false);
    let map = world.node(1).and_then(|node| node.host().map()).expect("a map").clone();
    let shard = world.keys(a).0.shard(map.placement.len() as u16);
    let replicas = &map.placement[usize::from(shard)];
    let gateway = (1..=5).find(|node| !replicas.contains(node)).expect("two nodes hold none");

    // The gateway hears of the bar while the thief is away, and so will not hear of it again.
    world.partition(&replicas[..1]);
    world.run_for(5_000);
    pending(&mut world, a, &[lost, stolen]);
    world.run_for(1_000);
    [a, lost].into_iter().for_each(|who| world.crash(who));
    // Now it reaches only the replica that missed the bar.
    replicas[1..].iter().for_each(|node| world.partition(&[*node]));
    world.set_blocked(gateway, replicas[0], false);
    world.set_blocked(replicas[0], gateway, false);
    (1..=5).for_each(|node| world.set_reachable(node, node == gateway));
    world.run_for(5_000);
    let is_in = Rc::new(Cell::new(false));
    let welcomed = is_in.clone();
    world.filter(move |_, frame| match frame {
        Frame::Down(FromNode::Answer { result: Ok(Answer::Welcome(welcome)), .. }, _) => {
            welcomed.set(welcome.role == Role::Member && !welcome.current);
            welcome.current = true;
            Verdict::Pass
        }
        Frame::Down(FromNode::Notice(_), _) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.set_online(stolen, true);
    world.run_for(15_000);
    assert!(is_in.get(), "the stale replica did not let it in");

    // It only sends, since any other call would have its role asked for.
    world.filter(|_, frame| match frame {
        Frame::Up(Call { request: Request::Ping | Request::Append(_), .. }) => Verdict::Pass,
        Frame::Up(_) | Frame::Down(FromNode::Notice(_), _) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.heal();
    world.run_for(3_000);
    world.send(stolen, "@ada", "this one may slip through");
    world.run_for(100);
    assert_ne!(world.send(stolen, "@ada", "thief").status, SendStatus::Saved);
}

#[test]
fn a_lost_replacement_of_the_shares_never_voids_a_later_one() {
    let (mut world, [a, b], first) = ada_with(19);
    let replace = |world: &mut World, who| world.replace_shares(who, &first).unwrap();
    let backup = world.back_up_as_follower();
    world.crash(b);
    replace(&mut world, a);
    world.crash(a);
    world.restore(&backup);
    world.restart(b);
    world.run_for(10_000);
    let latest = replace(&mut world, b);
    world.restart(a);
    world.run_for(10_000);
    world.recover(&latest);
}

#[test]
fn a_thief_who_claims_to_be_a_standby_is_barred_like_any_other() {
    let (mut world, [a, lost, stolen], _) = ada_with(20);
    world.filter(move |who, frame| {
        if let Frame::Up(Call { request: request @ Request::Ping, .. }) = frame
            && who == stolen
        {
            *request = Request::Standby(u16::MAX);
        }
        Verdict::Pass
    });
    world.restart(stolen);
    world.say(stolen, "@ada", "before");
    world.run_for(20_000);
    let removal = Change::remove([lost, stolen].map(|who| id(&mut world, who)));
    let (mut loot, (account, keys)) = (Loot::take(&mut world, a), world.keys(a));
    let FullFact { fact, secrets } = loot.sign(&mut world, &loot.keyring.clone(), removal);
    [a, lost].into_iter().for_each(|who| world.crash(who));
    world.run_for(500);
    let elsewhere = world.nodes_of(stolen)[0] % 3 + 1;
    let answer = world.ask(elsewhere, account, &keys, Request::Submit(vec![(fact, secrets)]));
    assert!(matches!(answer, Ok(Answer::Pending(_))));
    world.run_for(100);
    assert_ne!(world.send(stolen, "@ada", "thief").status, SendStatus::Saved);
}

#[test]
fn lifting_a_bar_does_not_erase_the_answer_to_it() {
    let (mut world, [a, b, stolen], _) = ada_with(21);
    let bars = pending(&mut world, stolen, &[a, b]);
    let answer = pending(&mut world, a, &[stolen]);
    let targets = vec![id(&mut world, a), id(&mut world, b)];
    let (account, keys) = world.keys(stolen);
    world.cast(account, &keys, |ballot| ballot.spare(&targets)).expect("they are its own votes");
    assert_ne!(pending(&mut world, stolen, &[b]), bars);
    world.change(&[b], Command::Sign(answer));
    assert_agree(&mut world, &[a, b]);
}

#[test]
fn a_barred_device_cannot_open_an_epoch_with_a_removal_of_a_member_either() {
    for names_former in [false, true] {
        let (mut world, [a, b, former, stolen], _) = ada_with(22);
        let mut loot = Loot::take(&mut world, stolen);
        let named = if names_former { vec![b, former] } else { vec![b] };
        let change = Change::remove(named.into_iter().map(|who| id(&mut world, who)));
        world.remove(&[a], former);
        pending(&mut world, a, &[b, stolen]);
        let before = world.status(a);
        let fact = loot.sign(&mut world, &loot.keyring.clone(), change);
        _ = submit(&mut world, stolen, fact);
        let after = world.status(a);
        assert_eq!((after.root, after.key_check), (before.root, before.key_check));
    }
}

#[test]
fn a_barred_device_is_told_why_it_cannot_look_a_name_up() {
    let (mut world, [phone, lost, stolen], _) = ada_with(1);
    world.sign_up("dan");
    let targets = [lost, stolen].map(|it| id(&mut world, it)).to_vec();
    world.crash(lost);
    assert!(!world.change(&[phone], Command::Remove(targets)).is_confirmed());
    world.restart(stolen);
    let began_ms = world.now_ms();
    let ended = world.call(stolen, Command::Contact { name: "dan".into() });
    assert!(matches!(ended, Err(Error::Barred { .. })), "it blames the network: {ended:?}");
    assert!(world.now_ms() - began_ms < world.timeout_ms, "it waits out its timeout");
}

#[test]
fn a_barred_device_is_told_why_it_cannot_change_a_group() {
    use lanternpost_client::{ChatCommand, ChatRef, Person};
    let (mut world, [phone, lost, stolen], _) = ada_with(1);
    world.sign_up("dan");
    let chat = world.create_group(phone, "club", &["dan"]);
    world.sync(stolen);
    let targets = [lost, stolen].map(|it| id(&mut world, it)).to_vec();
    assert!(!world.change(&[phone], Command::Remove(targets)).is_confirmed());
    world.restart(stolen);
    let (chat, people) = (ChatRef::Id(chat), vec![Person::Name("dan".into())]);
    for change in [
        ChatCommand::LeaveGroup(chat.clone()),
        ChatCommand::RemoveFromGroup { chat: chat.clone(), people: people.clone() },
        ChatCommand::AddToGroup { chat, people },
        ChatCommand::CreateGroup { title: "other".into(), people: Vec::new() },
    ] {
        let began_ms = world.now_ms();
        let ended = world.call(stolen, Command::Chat(change));
        assert!(matches!(ended, Err(Error::Barred { .. })), "it blames the network: {ended:?}");
        assert!(world.now_ms() - began_ms < world.timeout_ms, "it waits out its timeout");
    }
}

pub(crate) fn outvote(world: &mut World, stolen: Who, hers: [Who; 2]) {
    pending(world, stolen, &hers);
    let remove = removal(world, stolen);
    hers.into_iter().for_each(|who| _ = world.call(who, remove.clone()));
    world.run_for(3_000);
    assert!(world.status(stolen).removed, "two votes leave the thief in");
}

#[test]
fn a_third_device_that_is_linked_soon_after_a_restore_has_a_vote() {
    let (mut world, [a, stolen], _) = ada_with(51);
    let backup = world.back_up();
    world.restore(&backup);
    world.run_for(30_000);
    let b = world.link(&[a]);
    outvote(&mut world, stolen, [a, b]);
}

#[test]
fn a_device_that_is_linked_after_a_restore_has_a_vote_if_the_thief_votes_first() {
    let (mut world, [a, stolen], _) = ada_with(51);
    world.crash(a);
    let backup = world.back_up_as_follower();
    world.restore(&backup);
    world.run_for(30_000);
    let b = world.link(&[stolen]);
    let mut hers = world.status(stolen).members;
    hers.retain(|it| *it != id(&mut world, stolen));
    world.change(&[stolen], Command::Remove(hers));
    world.restart(a);
    world.run_for(5_000);
    outvote(&mut world, stolen, [a, b]);
}

#[test]
fn a_device_that_is_linked_after_restoring_an_old_backup_votes_beside_its_approver() {
    let mut world = World::founded_by(4, 51, Default::default());
    let a = world.sign_up("ada").0;
    let stolen = world.link(&[a]);
    let backup = world.back_up();
    world.node_ids().into_iter().for_each(|id| world.install(id, lanternpost_wire::VERSION));
    world.restore(&backup);
    world.run_for(30_000);
    let b = world.link(&[a]);
    outvote(&mut world, stolen, [a, b]);
}

#[test]
fn an_erased_device_whose_link_a_thief_completes_does_not_tie_the_vote() {
    let (mut world, [a, b, stolen], _) = ada_with(52);
    let erased = world.link(&[a, stolen]);
    world.crash(erased);
    outvote(&mut world, stolen, [a, b]);
}

#[test]
fn two_abandoned_links_do_not_tie_the_vote() {
    let (mut world, [a, b, stolen], _) = ada_with(52);
    for _ in 0..2 {
        let erased = world.link(&[a, stolen]);
        world.crash(erased);
    }
    outvote(&mut world, stolen, [a, b]);
}

#[test]
fn two_abandoned_links_of_her_own_do_not_tie_the_vote() {
    let (mut world, [a, b, stolen], _) = ada_with(52);
    for _ in 0..2 {
        let (erased, code) = world.offer("ada");
        world.crash(erased);
        assert_eq!(world.change(&[a, b], Command::Approve { code }), ChangeStatus::Done);
    }
    outvote(&mut world, stolen, [a, b]);
}

/// Ada has three devices, and two links that never connected and that a restore had lost.
fn with_two_returned_links() -> (World, [Who; 3]) {
    let (mut world, [a, b, stolen], _) = ada_with(52);
    let backup = world.back_up();
    for _ in 0..2 {
        let (erased, code) = world.offer("ada");
        world.crash(erased);
        assert_eq!(world.change(&[a, b], Command::Approve { code }), ChangeStatus::Done);
    }
    world.restore(&backup);
    world.run_for(30_000);
    (world, [a, b, stolen])
}

/// Until then they may be an owner's sleeping devices, and the two that are barred a thief's.
#[test]
fn two_abandoned_links_that_were_given_back_tie_the_vote_for_only_three_days() {
    let (mut world, [a, b, stolen]) = with_two_returned_links();
    pending(&mut world, stolen, &[a, b]);
    let remove = removal(&mut world, stolen);
    for (wait_ms, is_out) in [(0, false), (lanternpost_wire::limits::REMOVAL_WAIT_MS, true)] {
        world.skip(wait_ms);
        world.run_for(5_000);
        [a, b].into_iter().for_each(|who| _ = world.call(who, remove.clone()));
        world.run_for(3_000);
        assert_eq!(world.status(stolen).removed, is_out);
        assert!(!world.status(a).removed && !world.status(b).removed);
    }
}

#[test]
#[should_panic(expected = "two votes leave the thief in")]
fn limit_two_abandoned_links_that_were_given_back_do_not_tie_the_vote() {
    let (mut world, [a, b, stolen]) = with_two_returned_links();
    outvote(&mut world, stolen, [a, b]);
}

#[test]
#[should_panic(expected = "two votes leave the thief in")]
fn limit_two_links_that_joined_and_were_erased_do_not_tie_the_vote() {
    let (mut world, [a, b, stolen], _) = ada_with(52);
    for _ in 0..2 {
        let erased = world.link(&[a, b]);
        world.crash(erased);
    }
    outvote(&mut world, stolen, [a, b]);
}

#[test]
fn declining_a_removal_also_ends_the_one_that_was_asked_for_afresh() {
    let (mut world, [a, b, c, d], _) = ada_with(53);
    world.change(&[a, b], Command::SetPolicy { grant: None, revoke: Some(2) });
    let first = pending(&mut world, a, &[d]);
    world.link(&[a, d]);
    let afresh = world.change(&[b], Command::Sign(first));
    assert!(matches!(afresh, ChangeStatus::Pending(it) if it != first));
    assert_eq!(world.change(&[b], Command::Decline(first)), ChangeStatus::Done);
    assert_eq!(waiting(&mut world, c), []);
}
