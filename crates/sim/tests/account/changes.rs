//! Removals, policies and rotations.

use lanternpost_client::{ChangeStatus, Command, Error, Event, Reply, Signer, Warning};
use lanternpost_crypto::Seal;
use lanternpost_sim::{Frame, Verdict};
use lanternpost_wire::{Answer, FromNode, Request};

use crate::{ada_with, assert_agree, at_every_step, change_status, count_events, id, removal};

#[test]
fn a_removed_device_says_who_removed_it_even_with_its_cache_gone() {
    let (mut world, [ada, stolen], _) = ada_with(1);
    let by = vec![Signer::Device(id(&mut world, ada))];
    world.remove(&[ada], stolen);
    world.run_for(500);
    assert_eq!(count_events(&world, stolen, |event| matches!(event, Event::Removed { .. })), 1);
    assert!(world.nodes_of(stolen).is_empty());
    for _ in 0..2 {
        let status = world.status(stolen);
        assert_eq!((status.removed, &status.removed_by), (true, &by));
        assert_eq!(
            world.call(stolen, Command::Rotate).unwrap_err(),
            Error::Removed { by: by.clone() }
        );
        assert_eq!(
            world.call(stolen, Command::Sync).unwrap_err(),
            Error::Removed { by: by.clone() }
        );
        world.rebuild(stolen);
    }
}

#[test]
fn a_removal_whose_author_dies_at_any_step_is_finished_by_another_device() {
    at_every_step(|die| {
        let (mut world, [a, b, stolen], _) = ada_with(2);
        let (bob, _) = world.sign_up("bob");
        world.set_online(bob, false);
        world.say(stolen, "@bob", "before");
        world.sync(a);
        let remove = removal(&mut world, stolen);
        let finished = die(&mut world, a, remove.clone()).is_ok();
        world.run_for(3_000);
        let status = world.status(b);
        if status.members.len() == 3 {
            assert_eq!(change_status(world.call(b, remove)), Ok(ChangeStatus::Confirmed));
        }
        assert!(!status.removing);
        // Bob hears of the removal first, so only a chain end can make the message count.
        world.set_online(bob, true);
        assert_eq!(world.texts(bob, "@ada"), ["before"]);
        world.restart(a);
        assert_agree(&mut world, &[a, b]);
        finished
    });
}

#[test]
fn a_removal_is_not_confirmed_while_its_cuts_are_missing() {
    let (mut world, [ada, stolen], _) = ada_with(3);
    world.sign_up("bob");
    world.say(stolen, "@bob", "before");
    world.filter(|_, frame| match frame {
        Frame::Up(call) if matches!(call.request, Request::Append(_)) => Verdict::Hold,
        _ => Verdict::Pass,
    });
    let remove = removal(&mut world, stolen);
    assert_eq!(change_status(world.call(ada, remove.clone())), Ok(ChangeStatus::Removing));
    assert!(world.status(ada).removing);
    world.release();
    assert_eq!(change_status(world.call(ada, remove)), Ok(ChangeStatus::Confirmed));
}

#[test]
fn a_stricter_policy_makes_removals_wait_and_a_late_signature_voids_no_device() {
    let (mut world, [a, b, stolen], _) = ada_with(4);
    let policy = |revoke| Command::SetPolicy { grant: None, revoke: Some(revoke) };
    assert!(matches!(world.call(a, policy(0)), Err(Error::Invalid(_))));
    assert!(matches!(world.call(a, policy(3)), Err(Error::Invalid(_))));
    assert_eq!(world.change(&[a, b], policy(2)), ChangeStatus::Done);
    let remove = removal(&mut world, stolen);
    let ChangeStatus::Pending(proposal) = world.change(&[a], remove) else { panic!("revoke is 2") };

    let late = world.link(&[stolen, b]);
    let preview = Command::PreviewRemoval(vec![id(&mut world, stolen)]);
    let Ok(Reply::RemovalPreview(preview)) = world.call(b, preview) else { panic!() };
    let late_id = id(&mut world, late);
    assert_eq!((preview.approved, preview.voided), (vec![late_id], vec![]));
    let ChangeStatus::Pending(afresh) = world.change(&[b], Command::Sign(proposal)) else {
        panic!("the first signer knew nothing of the new device")
    };
    assert_eq!(world.change(&[a], Command::Sign(afresh)), ChangeStatus::Confirmed);
    assert_agree(&mut world, &[a, b, late]);
    assert!(world.status(stolen).removed);
}

#[test]
fn a_device_can_remove_itself_and_the_others_settle() {
    let (mut world, [a, b], _) = ada_with(5);
    world.sign_up("bob");
    world.say(b, "@bob", "goodbye");
    let remove = removal(&mut world, b);
    assert_eq!(change_status(world.call(b, remove)), Ok(ChangeStatus::Done));
    assert_agree(&mut world, &[a]);
    assert_eq!(world.texts(a, "@bob"), ["goodbye"]);
}

#[test]
fn a_removal_is_finished_after_a_restart_even_if_the_sign_in_is_answered_from_before_it() {
    let (mut world, [a, b], _) = ada_with(5);
    let (bob, _) = world.sign_up("bob");
    world.say(b, "@bob", "goodbye");
    world.filter(|_, frame| match frame {
        Frame::Up(call) if matches!(call.request, Request::Removal) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let remove = removal(&mut world, b);
    assert_eq!(change_status(world.call(b, remove)), Ok(ChangeStatus::Done));
    world.run_for(2_000);
    assert!(world.status(a).removing);
    world.crash(a);
    // With no majority, the answer comes from a replica that has only the first two facts.
    world.filter(move |who, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::Welcome(welcome)), .. }, _) = frame
            && who == a
        {
            (welcome.current, welcome.facts, welcome.removing) = (false, 2, false);
        }
        Verdict::Pass
    });
    world.restart(a);
    world.run_for(5_000);
    world.rebuild(bob);
    world.run_for(5_000);
    assert_eq!(world.history(bob, "@ada").len(), 1, "the removed device's chain has no cut");
    assert!(!world.status(a).removing);
}

#[test]
fn a_device_that_cannot_open_the_sending_epoch_rotates_and_warns() {
    let (mut world, [a, b], _) = ada_with(6);
    let mut junk = Some(Seal::junk(&mut world.rng));
    world.filter(move |who, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::Secrets(secrets)), .. }, _) = frame
            && who == b
            && junk.is_some()
        {
            secrets[0].1.seal = junk.take();
        }
        Verdict::Pass
    });
    world.change(&[a], Command::Rotate);
    // One rotation by b replaces that epoch, and one by a then links to it, so that b opens it too.
    assert_eq!(assert_agree(&mut world, &[a, b]).epoch, 4);
    let opened = world.with_device(b, |device, _| device.secrets()).unwrap().unwrap().epochs;
    assert_eq!(opened.len(), 5);
    assert_eq!(
        count_events(&world, b, |event| matches!(
            event,
            Event::Warning(Warning::SpoiledEpoch { .. })
        )),
        1
    );
}

#[test]
fn a_full_disk_is_named_and_resets_nothing() {
    let (mut world, [a, b], _) = ada_with(7);
    let before = assert_agree(&mut world, &[a, b]);
    world.storage(a).fill_after(Some(0));
    let error = world.call(a, Command::Rotate).unwrap_err();
    assert!(error.to_string().contains("the disk is full"), "{error}");
    assert_eq!(world.status(b).root, before.root, "nothing may leave before it is committed");
    world.change(&[b], Command::Rotate);
    world.run_for(10_000);
    world.storage(a).fill_after(None);
    assert_eq!(assert_agree(&mut world, &[a, b]).epoch, before.epoch + 1);
}

#[test]
fn with_no_majority_a_change_fails_and_status_is_not_current() {
    let (mut world, [ada], _) = ada_with(8);
    let before = world.status(ada);
    [1, 2].into_iter().for_each(|node| world.kill_node(node));
    world.run_for(1_000);
    assert_eq!(world.call(ada, Command::Rotate).unwrap_err(), Error::Unreachable);
    assert_eq!(world.call(ada, Command::Sync).unwrap_err(), Error::NotCurrent);
    let started_ms = world.now_ms();
    assert!(!world.status(ada).current);
    assert!(world.now_ms() - started_ms < 3_000);
    [1, 2].into_iter().for_each(|node| world.start_node(node));
    world.sync(ada);
    assert_eq!(world.status(ada), before);
}

#[test]
fn a_send_that_meets_a_full_disk_fails_only_if_it_never_left() {
    let mut ends = Vec::new();
    for commits in 0..4 {
        let (mut world, [ada], _) = ada_with(9);
        let (bob, _) = world.sign_up("bob");
        world.say(ada, "@bob", "first");
        world.run_for(1_000);
        world.storage(ada).fill_after(Some(commits));
        let ticket = world.start_send(ada, "@bob", "second");
        let end = world.finish(ticket);
        world.storage(ada).fill_after(None);
        world.run_for(5_000);
        let shown = world.texts(bob, "@ada").len() == 2;
        assert!(end.is_ok() || !shown, "full after {commits} commits: {end:?}");
        ends.push((end.is_ok(), shown));
    }
    assert!(ends.contains(&(true, true)) && ends.contains(&(false, false)));
}

#[test]
fn a_new_device_finishes_a_removal_that_lands_just_behind_its_sign_in() {
    let (mut world, [old], _) = ada_with(10);
    let (bob, _) = world.sign_up("bob");
    world.set_online(bob, false);
    world.say(old, "@bob", "goodbye");
    let (new, code) = world.offer("ada");
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who == new && matches!(call.request, Request::Facts { .. }) => {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    world.change(&[old], Command::Approve { code });
    world.run_for(500);
    let leave = removal(&mut world, old);
    world.change(&[old], leave);
    world.release();
    world.run_for(1_500);
    world.set_online(bob, true);
    assert_eq!(world.texts(bob, "@ada"), ["goodbye"]);
}

#[test]
fn a_change_that_the_cluster_has_taken_is_not_called_unreachable() {
    for is_declining in [false, true] {
        let (mut world, [ada, tablet, laptop], _) = ada_with(40);
        let command = if is_declining {
            let set = Command::SetPolicy { grant: None, revoke: Some(2) };
            let ChangeStatus::Pending(proposal) = world.change(&[tablet], set) else { panic!() };
            Command::Decline(proposal)
        } else {
            Command::Remove(vec![id(&mut world, tablet), id(&mut world, laptop)])
        };
        // The link fails after the answer to a removal, and just before that to a decline.
        let mut is_cut = false;
        world.filter(move |who, frame| {
            let Frame::Down(_, request) = frame else { return Verdict::Pass };
            is_cut |= request.is_some_and(crate::is_decline);
            let verdict = if is_cut && who == ada { Verdict::Drop } else { Verdict::Pass };
            is_cut |= matches!(request, Some(Request::Submit(_)));
            verdict
        });
        assert_eq!(world.call(ada, command).err(), Some(Error::Unconfirmed));
    }
}

#[test]
fn a_sign_in_with_no_majority_reports_no_removal_that_was_never_stored() {
    let (mut world, [ada, old, stolen], _) = ada_with(5);
    world.remove(&[ada], old);
    world.run_for(3_000);
    [2, 3].into_iter().for_each(|node| world.kill_node(node));
    world.run_for(5_000);
    world.restart(ada);
    let remove = removal(&mut world, stolen);
    assert_eq!(world.call(ada, remove).err(), Some(Error::Unreachable));
    let status = world.status(ada);
    assert!(!status.removing && !status.account_current, "{status:?}");
}

#[test]
fn setting_a_number_takes_back_the_devices_request_for_another_value_of_it() {
    let (mut world, [a, _, stolen], _) = ada_with(31);
    let set = |grant, revoke| Command::SetPolicy { grant, revoke };
    let ChangeStatus::Pending(weak) = world.change(&[a], set(Some(1), None)) else { panic!() };
    let ChangeStatus::Pending(other) = world.change(&[a], set(None, Some(2))) else { panic!() };
    assert_eq!(world.change(&[a], set(Some(2), None)), ChangeStatus::Done);
    assert!(matches!(world.call(stolen, Command::Sign(weak)), Err(Error::NotFound(_))));
    assert_eq!(world.change(&[stolen], Command::Sign(other)), ChangeStatus::Done);
}

#[test]
fn a_pending_policy_outlasts_a_replacement_of_the_shares() {
    let (mut world, [a, b, c], shares) = ada_with(32);
    let strict = Command::SetPolicy { grant: None, revoke: Some(2) };
    let ChangeStatus::Pending(first) = world.change(&[a], strict) else { panic!() };
    let shares = world.replace_shares(a, &shares).unwrap();
    let ChangeStatus::Pending(afresh) = world.change(&[b], Command::Sign(first)) else { panic!() };
    assert_eq!(world.change(&[a], Command::Sign(afresh)), ChangeStatus::Done);
    assert_agree(&mut world, &[a, b, c]);
    assert!(matches!(world.call(c, Command::Proposals), Ok(Reply::Proposals(it)) if it.is_empty()));
    let remove = removal(&mut world, c);
    assert!(matches!(world.change(&[a], remove), ChangeStatus::Pending(_)));
    world.recover(&shares);
}

#[test]
fn declining_a_policy_also_declines_the_request_that_was_made_afresh() {
    let (mut world, [a, b, c], shares) = ada_with(33);
    let strict = Command::SetPolicy { grant: None, revoke: Some(2) };
    let ChangeStatus::Pending(first) = world.change(&[a], strict) else { panic!() };
    world.replace_shares(a, &shares).unwrap();
    let ChangeStatus::Pending(afresh) = world.change(&[b], Command::Sign(first)) else { panic!() };
    assert_eq!(world.change(&[b], Command::Decline(first)), ChangeStatus::Done);
    assert!(matches!(world.call(c, Command::Proposals), Ok(Reply::Proposals(it)) if it.is_empty()));
    assert!(matches!(world.call(c, Command::Sign(afresh)), Err(Error::NotFound(_))));
}
