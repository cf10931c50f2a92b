//! Lost facts that meet what the account has done since the restore.

use lanternpost_client::{ChangeInfo, ChangeStatus, Command, Event, Reply, SendStatus, Warning};
use lanternpost_identity::FactId;
use lanternpost_sim::{Backup, Frame, Verdict, Who, World};
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{Answer, FromNode, Notice, Request};

use crate::restores::{assert_removal_holds, restore, wait_out};
use crate::{ada_with, assert_agree, change_status, count_events, id, removal};

/// A restore loses the phone's link of a laptop, and its removal of the stolen device. Returns the
/// phone and the laptop, which are switched off, the stolen device, and a contact that knows neither fact.
fn lose_a_link_and_a_removal(seed: u64) -> (World, [Who; 4]) {
    let (mut world, [phone, stolen], _) = ada_with(seed);
    let (bob, _) = world.sign_up("bob");
    world.say(stolen, "@bob", "kept");
    let backup = world.back_up_as_follower();
    [stolen, bob].into_iter().for_each(|who| world.crash(who));
    let laptop = world.link(&[phone]);
    world.restart(stolen);
    let remove = removal(&mut world, stolen);
    world.crash(stolen);
    assert_eq!(world.change(&[phone], remove), ChangeStatus::Confirmed);
    [phone, laptop].into_iter().for_each(|who| world.crash(who));
    restore(&mut world, &backup);
    world.rebuild(stolen);
    (world, [phone, laptop, stolen, bob])
}

fn hold_back_lost_facts(world: &mut World, deaf: Who) {
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if matches!(call.request, Request::GiveBack(_)) => Verdict::Hold,
        Frame::Down(FromNode::Notice(Notice::Account { .. }), _) if who == deaf => Verdict::Drop,
        _ => Verdict::Pass,
    });
}

#[test]
fn a_removal_that_the_cluster_lacks_is_not_confirmed_however_many_facts_it_has() {
    let (mut world, [phone, _, stolen, _]) = lose_a_link_and_a_removal(1);
    hold_back_lost_facts(&mut world, phone);
    world.restart(phone);
    let remove = removal(&mut world, stolen);
    let ticket = world.start(phone, remove.clone());
    world.run_for(1_000);
    (0..4).for_each(|_| _ = world.change(&[stolen], Command::Rotate));
    assert_eq!(change_status(world.finish(ticket)), Ok(ChangeStatus::Removing));
    assert!(!world.status(stolen).removed);

    world.release();
    assert_eq!(world.change(&[phone], remove), ChangeStatus::Confirmed);
    assert!(world.status(stolen).removed);
}

#[test]
fn a_device_is_not_current_while_the_cluster_lacks_its_facts() {
    let (mut world, [phone, ..]) = lose_a_link_and_a_removal(2);
    world.filter(|_, frame| {
        if let Frame::Up(call) = frame
            && let Request::GiveBack(lost) = &mut call.request
        {
            lost.receipt.0 = [0; 32];
        }
        Verdict::Pass
    });
    world.restart(phone);
    assert!(world.call(phone, Command::Sync).is_err());
    let says_why = |event: &Event| matches!(event, Event::Warning(Warning::Failed(why)) if why.to_string().contains("restore"));
    assert_eq!(count_events(&world, phone, says_why), 1);
    assert!(!world.status(phone).account_current);

    world.release();
    world.sync(phone);
    assert!(world.status(phone).current);
}

#[test]
fn a_lost_removal_comes_back_although_its_target_has_linked_a_device() {
    for away_ms in [0, 2 * REMOVAL_WAIT_MS] {
        let (mut world, [phone, laptop, stolen, bob]) = lose_a_link_and_a_removal(3);
        world.skip(away_ms);
        world.run_for(2_000);
        let accomplice = world.link(&[stolen]);
        world.restart(phone);
        world.run_for(10_000);
        assert_ne!(world.send(stolen, "@bob", "still here").status, SendStatus::Saved);
        if away_ms > 0 {
            // So late, it counts as one device's vote against two.
            world.skip(REMOVAL_WAIT_MS);
            world.run_for(10_000);
            wait_out(&mut world, phone);
        }
        [laptop, bob].into_iter().for_each(|who| world.restart(who));
        assert_agree(&mut world, &[phone, laptop]);
        assert!(world.status(accomplice).removed);
        assert_removal_holds(&mut world, stolen, phone, bob);
    }
}

#[test]
fn a_lost_link_comes_back_from_a_member_at_any_time_and_from_no_one_else() {
    let (mut world, [phone, tablet], _) = ada_with(4);
    let backup = world.back_up();
    world.crash(tablet);
    let laptop = world.link(&[phone]);
    [phone, laptop].into_iter().for_each(|who| world.crash(who));
    restore(&mut world, &backup);
    world.skip(2 * REMOVAL_WAIT_MS);
    world.run_for(2_000);
    world.restart(tablet);
    let desktop = world.link(&[tablet]);

    world.restart(laptop);
    world.run_for(10_000);
    assert_eq!(world.status(tablet).members.len(), 3);
    world.restart(phone);
    world.run_for(30_000);
    assert_agree(&mut world, &[phone, tablet, laptop, desktop]);
    world.say(phone, "@ada", "after");
    assert_eq!(world.change(&[phone], Command::Rotate), ChangeStatus::Done);
}

#[test]
fn a_thief_cannot_bury_its_lost_removal_under_new_facts() {
    for is_by_laptop in [false, true] {
        let (mut world, [phone, laptop, stolen, _]) = lose_a_link_and_a_removal(5);
        (0..70).for_each(|_| _ = world.change(&[stolen], Command::Rotate));
        world.restart(if is_by_laptop { laptop } else { phone });
        world.run_for(30_000);
        assert!(world.status(stolen).removed);
    }
}

#[test]
fn a_removal_that_was_first_heard_of_many_facts_later_comes_back() {
    for is_by_contact in [false, true] {
        let (mut world, [phone, sleeper, stolen], _) = ada_with(6);
        let (bob, _) = world.sign_up("bob");
        world.say(stolen, "@bob", "kept");
        let (backup, remove) = (world.back_up(), removal(&mut world, stolen));
        [sleeper, stolen, bob].into_iter().for_each(|who| world.crash(who));
        world.change(&[phone], remove);
        (0..70).for_each(|_| _ = world.change(&[phone], Command::Rotate));
        let witness = if is_by_contact { bob } else { sleeper };
        world.restart(witness);
        world.say(witness, "@ada", "lost by the store");
        world.crash(phone);

        restore(&mut world, &backup);
        world.send(witness, "@ada", "after");
        world.run_for(30_000);
        world.restart(stolen);
        assert!(world.status(stolen).removed, "by a contact: {is_by_contact}");
    }
}

#[test]
fn a_device_whose_link_lies_hundreds_of_lost_facts_back_gets_back_in() {
    let (mut world, [phone], _) = ada_with(7);
    let backup = world.back_up();
    let laptop = world.link(&[phone]);
    world.crash(phone);
    (0..260).for_each(|_| _ = world.change(&[laptop], Command::Rotate));
    restore(&mut world, &backup);
    world.run_for(120_000);
    world.restart(phone);
    assert_agree(&mut world, &[phone, laptop]);
}

/// A laptop gets back in after a restore, and merges an epoch that the tablet has made without it.
/// The tablet has written a note under that epoch, and is switched off.
fn rejoin_past_a_note(seed: u64) -> (World, [Who; 2], Vec<String>) {
    let (mut world, [phone, tablet], shares) = ada_with(seed);
    let backup = world.back_up_as_follower();
    world.crash(tablet);
    let laptop = world.link(&[phone]);
    [phone, laptop].into_iter().for_each(|who| world.crash(who));
    restore(&mut world, &backup);
    world.restart(tablet);
    world.change(&[tablet], Command::Rotate);
    world.say(tablet, "@ada", "note");
    world.crash(tablet);
    world.restart(laptop);
    world.run_for(30_000);
    assert!(world.status(laptop).key_check.is_some());
    (world, [tablet, laptop], shares)
}

#[test]
#[should_panic(expected = "it shows a placeholder")]
fn limit_a_device_that_rejoins_reads_what_was_saved_meanwhile_with_no_holder_of_its_key() {
    let (mut world, [_, laptop], _) = rejoin_past_a_note(8);
    assert_eq!(world.texts(laptop, "@ada"), ["note"], "it shows a placeholder");
}

#[test]
fn a_device_that_rejoins_reads_what_was_saved_meanwhile_once_a_holder_of_its_key_connects() {
    let (mut world, [tablet, laptop], _) = rejoin_past_a_note(8);
    world.restart(tablet);
    world.run_for(5_000);
    assert_eq!(world.texts(laptop, "@ada"), ["note"]);
}

#[test]
fn new_shares_open_all_that_the_old_ones_did_whatever_their_device_could_open() {
    let (mut world, [_, laptop], shares) = rejoin_past_a_note(9);
    let shares = world.replace_shares(laptop, &shares).unwrap();
    let heir = world.recover(&shares);
    world.run_for(15_000);
    assert_eq!(world.texts(heir, "@ada"), ["note"]);
}

/// A restore loses the phone's removal of an old device, which only a sleeper has seen. Days later
/// the phone is removed too. Returns the sleeper, which is still off, the old device and two others.
fn remove_the_author_of_a_lost_removal(seed: u64) -> (World, [Who; 4]) {
    let (mut world, [phone, sleeper, old, tablet, laptop], _) = ada_with(seed);
    let (backup, remove) = (world.back_up(), removal(&mut world, old));
    [tablet, laptop].into_iter().for_each(|who| world.crash(who));
    world.set_online(old, false);
    world.change(&[phone], remove);
    world.sync(sleeper);
    let remove = removal(&mut world, phone);
    [phone, sleeper].into_iter().for_each(|who| world.crash(who));
    restore_and_wait(&mut world, &backup);
    [old, tablet, laptop].into_iter().for_each(|who| world.restart(who));
    assert_eq!(world.change(&[tablet], remove), ChangeStatus::Confirmed);
    (world, [sleeper, old, tablet, laptop])
}

#[test]
fn a_late_lost_removal_whose_author_is_out_comes_back_as_that_of_the_device_that_holds_it() {
    let (mut world, [sleeper, old, tablet, laptop]) = remove_the_author_of_a_lost_removal(10);
    world.skip(2 * REMOVAL_WAIT_MS);
    world.run_for(2_000);
    world.restart(sleeper);
    world.run_for(30_000);
    assert!(world.status(old).removed);
    assert_eq!(change_status(world.call(sleeper, Command::Rotate)), Ok(ChangeStatus::Done));
    assert_agree(&mut world, &[sleeper, tablet, laptop]);
}

#[test]
fn as_a_second_lone_removal_it_bars_at_once_and_then_takes_a_second_device_or_the_wait() {
    for waits in [false, true] {
        let (mut world, [sleeper, old, tablet, laptop]) = remove_the_author_of_a_lost_removal(20);
        world.restart(sleeper);
        world.run_for(5_000);
        assert_eq!(world.status(old).barred_by, Some(id(&mut world, sleeper)));
        if waits {
            world.skip(REMOVAL_WAIT_MS);
        } else {
            world.remove(&[tablet], old);
        }
        world.run_for(30_000);
        assert_eq!(change_status(world.call(sleeper, Command::Rotate)), Ok(ChangeStatus::Done));
        assert_agree(&mut world, &[sleeper, tablet, laptop]);
    }
}

#[test]
fn a_late_lost_removal_whose_author_is_out_comes_back_although_it_voids_a_device() {
    let (mut world, [sleeper, old, tablet, laptop]) = remove_the_author_of_a_lost_removal(24);
    world.skip(2 * REMOVAL_WAIT_MS);
    world.run_for(2_000);
    world.link(&[old, tablet]);
    world.restart(sleeper);
    world.run_for(30_000);
    world.skip(2 * REMOVAL_WAIT_MS);
    world.run_for(30_000);
    let rotated = change_status(world.call(sleeper, Command::Rotate));
    assert_eq!(rotated, Ok(ChangeStatus::Done), "the sleeper can't change its account");
    assert_agree(&mut world, &[sleeper, tablet, laptop]);
}

#[test]
fn a_late_lost_removal_that_would_only_void_a_policy_does_not_stop_its_holder() {
    bring_back_past_a_policy(false);
}

#[test]
fn a_late_lost_removal_that_would_void_a_policy_comes_back_once_that_is_set_again() {
    bring_back_past_a_policy(true);
}

fn bring_back_past_a_policy(is_set_again: bool) {
    let (mut world, [sleeper, old, tablet, laptop]) = remove_the_author_of_a_lost_removal(27);
    world.change(&[old, tablet], Command::SetPolicy { grant: None, revoke: Some(2) });
    world.remove(&[tablet, laptop], old);
    if is_set_again {
        world.change(&[tablet, laptop], Command::SetPolicy { grant: Some(3), revoke: None });
    }
    world.restart(sleeper);
    world.run_for(30_000);
    world.skip(2 * REMOVAL_WAIT_MS);
    world.run_for(30_000);
    let rotated = change_status(world.call(sleeper, Command::Rotate));
    assert_eq!(rotated, Ok(ChangeStatus::Done), "the sleeper can't change its account");
    world.restart(sleeper);
    world.sign_up("bob");
    world.say(sleeper, "@bob", "hello");
    assert_agree(&mut world, &[sleeper, tablet, laptop]);
}

/// The sleeper is given no receipts, as by version 0.2.0.
#[test]
#[should_panic(expected = "the sleeper can't change its account")]
fn limit_a_lost_removal_with_no_receipt_comes_back_where_removals_now_take_two() {
    let (mut world, [phone, sleeper, old, tablet, laptop], _) = ada_with(25);
    let (backup, remove) = (world.back_up_as_follower(), removal(&mut world, old));
    [old, tablet, laptop].into_iter().for_each(|who| world.crash(who));
    world.filter(|_, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::Facts(page)), .. }, _) = frame {
            page.receipts.clear();
        }
        Verdict::Pass
    });
    world.change(&[phone], remove);
    world.sync(sleeper);
    world.release();
    [phone, sleeper].into_iter().for_each(|who| world.crash(who));
    restore(&mut world, &backup);
    [tablet, laptop].into_iter().for_each(|who| world.restart(who));
    let stricter = Command::SetPolicy { grant: None, revoke: Some(2) };
    assert_eq!(world.change(&[tablet, laptop], stricter), ChangeStatus::Done);
    world.restart(sleeper);
    world.run_for(30_000);
    let rotated = change_status(world.call(sleeper, Command::Rotate));
    assert_eq!(rotated, Ok(ChangeStatus::Done), "the sleeper can't change its account");
}

#[test]
fn a_late_lost_removal_whose_author_is_out_comes_back_where_removals_take_two() {
    for waits in [false, true] {
        let (mut world, [sleeper, old, tablet, laptop]) = bring_back_where_removals_take_two();
        if waits {
            world.skip(REMOVAL_WAIT_MS);
        } else {
            world.remove(&[tablet, laptop], old);
        }
        world.run_for(30_000);
        let rotated = change_status(world.call(sleeper, Command::Rotate));
        assert_eq!(rotated, Ok(ChangeStatus::Done), "the sleeper can't change its account");
        assert_eq!(assert_agree(&mut world, &[sleeper, tablet, laptop]).revoke, 2);
    }
}

#[test]
fn the_other_devices_can_outvote_one_that_brings_a_kept_removal_where_removals_take_two() {
    let (mut world, [sleeper, old, tablet, laptop]) = bring_back_where_removals_take_two();
    world.remove(&[tablet, laptop], sleeper);
    world.skip(2 * REMOVAL_WAIT_MS);
    world.run_for(30_000);
    assert_eq!(world.status(old).barred_by, None);
    assert_agree(&mut world, &[old, tablet, laptop]);
}

#[test]
fn a_removal_that_has_both_votes_and_signatures_has_one_id() {
    let (mut world, [sleeper, old, tablet, laptop]) = bring_back_where_removals_take_two();
    let listed = |world: &mut World| {
        let all = world.call(laptop, Command::Proposals);
        let Ok(lanternpost_client::Reply::Proposals(all)) = all else { panic!("no list") };
        Vec::from_iter(all.iter().map(|it| (it.proposal, it.signed_by.clone())))
    };
    let one = listed(&mut world)[0].0;
    assert_eq!(world.change(&[tablet], Command::Sign(one)), ChangeStatus::Pending(one));
    assert_eq!(listed(&mut world), [(one, vec![id(&mut world, tablet)])]);
    assert_eq!(world.change(&[tablet], Command::Decline(one)), ChangeStatus::Done);
    assert_eq!(listed(&mut world), [(one, vec![id(&mut world, sleeper)])]);
    assert!(world.change(&[tablet, laptop], Command::Sign(one)).is_confirmed());
    assert!(world.status(old).removed);
}

#[test]
fn a_signature_is_taken_back_by_its_id_although_the_vote_has_gone() {
    let (mut world, [sleeper, old, tablet, laptop]) = bring_back_where_removals_take_two();
    let removal = Command::Remove(vec![id(&mut world, old)]);
    let ChangeStatus::Pending(one) = world.change(&[tablet], removal) else { panic!("no wait") };
    for who in [sleeper, tablet] {
        assert_eq!(world.change(&[who], Command::Decline(one)), ChangeStatus::Done);
    }
    let removal = Command::Remove(vec![id(&mut world, old)]);
    assert!(matches!(world.change(&[laptop], removal), ChangeStatus::Pending(_)));
}

#[test]
fn a_removal_is_signed_by_its_id_although_the_vote_has_gone() {
    let (mut world, [sleeper, old, tablet, laptop]) = bring_back_where_removals_take_two();
    let removal = Command::Remove(vec![id(&mut world, old)]);
    let ChangeStatus::Pending(one) = world.change(&[tablet], removal) else { panic!("no wait") };
    world.change(&[sleeper], Command::Decline(one));
    assert!(world.change(&[laptop], Command::Sign(one)).is_confirmed());
}

/// The sleeper's word bars the old device at once, and does not put it out.
fn bring_back_where_removals_take_two() -> (World, [Who; 4]) {
    let (mut world, all @ [sleeper, old, tablet, laptop]) = remove_the_author_of_a_lost_removal(21);
    let stricter = Command::SetPolicy { grant: None, revoke: Some(2) };
    assert_eq!(world.change(&[tablet, laptop], stricter), ChangeStatus::Done);
    world.restart(sleeper);
    world.run_for(30_000);
    let status = world.status(old);
    assert_eq!((status.barred_by, status.removed), (Some(id(&mut world, sleeper)), false));
    (world, all)
}

fn restore_and_wait(world: &mut World, backup: &Backup) {
    restore_and_wait_for(world, backup, 2 * REMOVAL_WAIT_MS);
}

fn restore_and_wait_for(world: &mut World, backup: &Backup, ms: u64) {
    restore(world, backup);
    world.skip(ms);
    world.run_for(2_000);
}

/// While one signature is enough, a thief makes a change that the owner never sees and a restore
/// loses. It keeps that until the account has three devices. Returns those, the thief's last.
fn keep_a_lost_change<T>(seed: u64, change: fn(&mut World, Who) -> T) -> (World, [Who; 3], T) {
    let (mut world, [phone, stolen], _) = ada_with(seed);
    let backup = world.back_up();
    world.crash(phone);
    let made = change(&mut world, stolen);
    world.crash(stolen);
    restore_and_wait(&mut world, &backup);
    world.restart(phone);
    let tablet = world.link(&[phone]);
    world.restart(stolen);
    world.run_for(30_000);
    (world, [phone, tablet, stolen], made)
}

#[test]
fn a_link_that_a_thief_has_kept_for_later_is_no_second_signature() {
    let (mut world, [phone, tablet, stolen], accomplice) =
        keep_a_lost_change(12, |world, thief| {
            let accomplice = world.link(&[thief]);
            world.crash(accomplice);
            accomplice
        });
    world.restart(accomplice);
    world.run_for(10_000);
    for owner in [phone, tablet] {
        let remove = removal(&mut world, owner);
        world.change(&[stolen], remove.clone());
        world.change(&[accomplice], remove);
    }
    assert!(!world.status(phone).removed && !world.status(tablet).removed);
    let remove = Command::Remove(vec![id(&mut world, stolen), id(&mut world, accomplice)]);
    assert_eq!(world.change(&[phone, tablet], remove), ChangeStatus::Confirmed);
    assert_agree(&mut world, &[phone, tablet]);
}

#[test]
fn a_policy_that_a_thief_has_kept_for_later_does_not_let_it_evict_the_owner() {
    let (mut world, [phone, tablet, stolen], ()) = keep_a_lost_change(13, |world, thief| {
        world.change(&[thief], Command::SetPolicy { grant: Some(1), revoke: None });
    });
    let remove = Command::Remove(vec![id(&mut world, phone), id(&mut world, tablet)]);
    assert!(matches!(world.change(&[stolen], remove), ChangeStatus::Pending(_)));
    let remove = removal(&mut world, stolen);
    assert_eq!(world.change(&[phone, tablet], remove), ChangeStatus::Confirmed);
    assert_agree(&mut world, &[phone, tablet]);
}

#[test]
fn only_a_member_gets_another_holders_seals_and_only_of_its_own_account() {
    let (mut world, [phone, tablet, stolen], _) = ada_with(14);
    let (bob, _) = world.sign_up("bob");
    world.change(&[phone, tablet], Command::SetPolicy { grant: Some(1), revoke: None });
    let remove = lanternpost_identity::Change::remove([id(&mut world, stolen)]);
    let mut old_view = crate::races::Loot::take(&mut world, phone);
    let late = old_view.sign(&mut world, &old_view.keyring.clone(), remove);
    let void = world.link(&[stolen]);
    let [phone_keys, stolen_keys, void_keys, bob_keys] =
        [phone, stolen, void, bob].map(|who| world.keys(who));
    let late = Request::Submit(vec![(late.fact, late.secrets)]);
    world.ask(1, phone_keys.0, &phone_keys.1, late).unwrap();
    assert_agree(&mut world, &[phone, tablet]);
    let (ada, own) = (phone_keys.0, phone_keys.1.id());
    let mut ask = |(account, keys): &(_, _), holder| {
        let epochs = vec![FactId(ada.0)];
        world.ask(1, *account, keys, Request::SecretsFor { holder, epochs })
    };
    assert!(matches!(ask(&phone_keys, own), Ok(Answer::Secrets(it)) if it.len() == 1));
    assert!(ask(&phone_keys, stolen_keys.1.id()).is_err());
    for asker in [&stolen_keys, &void_keys, &bob_keys, &(ada, bob_keys.1.clone())] {
        assert!(ask(asker, own).is_err());
    }
    assert_eq!(ask(&bob_keys, bob_keys.1.id()), Ok(Answer::Secrets(Vec::new())));
}

#[test]
fn a_device_that_waits_for_its_newest_key_is_not_current() {
    let (mut world, [phone, tablet], _) = ada_with(18);
    let local = |world: &mut World| match world.call(tablet, Command::LocalStatus) {
        Ok(lanternpost_client::Reply::Status(it)) => {
            [it.key_check.is_some(), it.account_current, it.current]
        }
        other => panic!("no status: {other:?}"),
    };
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::Secrets(_))) if who == tablet => Verdict::Hold,
        _ => Verdict::Pass,
    });
    world.change(&[phone], Command::Rotate);
    world.run_for(200);
    assert_eq!(local(&mut world), [false; 3]);
    world.release();
    world.run_for(1_000);
    assert_eq!(local(&mut world), [true; 3]);
}

#[test]
fn a_sync_that_crosses_changes_blames_no_restore() {
    let (mut world, [phone, tablet], _) = ada_with(15);
    for ms in 0..60 {
        let changes = [phone, tablet].map(|who| world.start(who, Command::Rotate));
        world.run_for(ms);
        assert_eq!(world.call(phone, Command::Sync).err(), None, "after {ms} ms");
        changes.into_iter().for_each(|ticket| _ = world.finish(ticket));
    }
    assert_eq!(count_events(&world, phone, |event| matches!(event, Event::Warning(_))), 0);
}

/// A restore loses a removal and as many rotations after it. A contact holds them all, but not their
/// secrets. Returns the phone and the contact, which are switched off.
fn lose_facts_that_a_contact_holds(seed: u64, rotations: usize) -> (World, [Who; 2]) {
    let (mut world, [phone, stolen], _) = ada_with(seed);
    let (bob, _) = world.sign_up("bob");
    world.say(phone, "@bob", "kept");
    let backup = world.back_up();
    world.remove(&[phone], stolen);
    (0..rotations).for_each(|_| _ = world.change(&[phone], Command::Rotate));
    world.say(bob, "@ada", "lost");
    [phone, stolen, bob].into_iter().for_each(|who| world.crash(who));
    restore(&mut world, &backup);
    (world, [phone, bob])
}

#[test]
fn a_fact_that_a_contact_gave_back_gets_its_secrets_from_a_member_that_fetched_it_late() {
    for rotations in [10, 70] {
        let (mut world, [phone, tablet], _) = ada_with(23);
        let (bob, _) = world.sign_up("bob");
        world.say(phone, "@bob", "kept");
        let backup = world.back_up();
        world.crash(tablet);
        (0..rotations).for_each(|_| _ = world.change(&[phone], Command::Rotate));
        world.say(bob, "@ada", "lost");
        world.restart(tablet);
        world.sync(tablet);
        [phone, tablet, bob].into_iter().for_each(|who| world.crash(who));
        restore(&mut world, &backup);
        world.restart(bob);
        world.send(bob, "@ada", "this gives the facts back");
        world.restart(tablet);
        world.run_for(30_000);
        let (account, keys) = world.keys(tablet);
        let mut facts = Vec::new();
        while let after = facts.len() as u64
            && let Answer::Facts(page) =
                world.ask(1, account, &keys, Request::Facts { account, after }).unwrap()
            && !page.facts.is_empty()
        {
            facts.extend(page.facts);
        }
        assert!(facts.len() >= 2 + rotations);
        for fact in &facts[2..] {
            let lost = Request::Secrets(vec![fact.id()]);
            let Ok(Answer::Secrets(own)) = world.ask(1, account, &keys, lost) else { panic!() };
            assert!(own[0].1.seal.is_some(), "one of {rotations} lost facts has no secrets");
        }
    }
}

#[test]
fn every_fact_that_a_contact_gave_back_gets_its_secrets_however_many_follow_it() {
    let (mut world, [phone, bob]) = lose_facts_that_a_contact_holds(22, 70);
    world.restart(bob);
    world.send(bob, "@ada", "this gives the facts back");
    world.run_for(20_000);
    world.restart(phone);
    assert_agree(&mut world, &[phone]);
    world.crash(bob);
    let laptop = world.link(&[phone]);
    assert_eq!(world.texts(laptop, "@bob")[0], "kept");
}

#[test]
fn a_fact_that_a_contact_gives_back_after_a_member_has_failed_to_gets_its_secrets() {
    let (mut world, [phone, bob]) = lose_facts_that_a_contact_holds(23, 0);
    world.filter(move |who, frame| {
        if let Frame::Up(call) = frame
            && who == phone
            && let Request::GiveBack(lost) = &mut call.request
        {
            lost.receipt.0[0] ^= 1;
        }
        Verdict::Pass
    });
    world.restart(phone);
    world.run_for(1_000);
    world.crash(phone);
    world.release();
    world.restart(bob);
    world.send(bob, "@ada", "this gives the fact back");
    world.restart(phone);
    world.run_for(5_000);
    world.say(bob, "@ada", "after");
}

#[test]
fn a_late_lost_removal_whose_author_is_out_outlasts_another_restore() {
    for is_before_it_is_back in [false, true] {
        let (mut world, [sleeper, old, tablet, laptop]) = remove_the_author_of_a_lost_removal(26);
        world.skip(2 * REMOVAL_WAIT_MS);
        world.run_for(2_000);
        let early = world.back_up();
        world.restart(sleeper);
        world.run_for(30_000);
        assert_agree(&mut world, &[sleeper, tablet, laptop]);
        let backup = if is_before_it_is_back { early } else { world.back_up() };
        [sleeper, tablet, laptop].into_iter().for_each(|who| world.crash(who));
        restore_and_wait(&mut world, &backup);
        world.rebuild(old);
        world.restart(laptop);
        world.run_for(30_000);
        assert!(world.status(old).removed);
        [sleeper, tablet].into_iter().for_each(|who| world.restart(who));
        assert_agree(&mut world, &[sleeper, tablet, laptop]);
    }
}

#[test]
fn a_member_that_crashes_while_it_supplies_secrets_goes_on_at_its_next_start() {
    for ms in (0..400).step_by(40) {
        let (mut world, [phone, bob]) = lose_facts_that_a_contact_holds(27, 70);
        world.restart(bob);
        world.send(bob, "@ada", "this gives the facts back");
        world.run_for(20_000);
        world.crash(bob);
        for _ in 0..2 {
            world.restart(phone);
            world.run_for(ms);
            world.crash(phone);
        }
        world.restart(phone);
        assert_agree(&mut world, &[phone]);
        let laptop = world.link(&[phone]);
        assert_eq!(world.texts(laptop, "@bob")[0], "kept", "after {ms} ms");
    }
}

/// The removed device has signed a policy since the restore, which the lost removal voids. The
/// sleeper holds that removal and is back. Version 0.2.0 gave no receipts.
fn lose_a_removal_that_voids_a_policy(has_receipt: bool, away_ms: u64) -> (World, [Who; 5]) {
    let (mut world, [phone, sleeper, old, tablet, laptop], _) = ada_with(26);
    world.change(&[phone, tablet], Command::SetPolicy { grant: None, revoke: Some(2) });
    world.sync(sleeper);
    let (backup, remove) = (world.back_up_as_follower(), removal(&mut world, old));
    [old, tablet, laptop].into_iter().for_each(|who| world.crash(who));
    world.filter(move |_, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::Facts(page)), .. }, _) = frame
            && !has_receipt
        {
            page.receipts.clear();
        }
        Verdict::Pass
    });
    world.change(&[sleeper, phone], remove);
    world.sync(sleeper);
    world.release();
    [phone, sleeper].into_iter().for_each(|who| world.crash(who));
    restore_and_wait_for(&mut world, &backup, away_ms);
    [old, tablet, laptop].into_iter().for_each(|who| world.restart(who));
    let stricter = Command::SetPolicy { grant: Some(3), revoke: None };
    assert_eq!(world.change(&[tablet, old], stricter), ChangeStatus::Done);
    world.restart(sleeper);
    world.run_for(30_000);
    (world, [phone, sleeper, old, tablet, laptop])
}

#[test]
fn a_lost_removal_comes_back_although_it_voids_a_policy() {
    let (mut world, [phone, sleeper, _, tablet, laptop]) =
        lose_a_removal_that_voids_a_policy(true, 0);
    world.restart(phone);
    assert_eq!(assert_agree(&mut world, &[phone, sleeper, tablet, laptop]).grant, 2);
}

#[test]
fn a_lost_removal_with_no_receipt_comes_back_although_it_voids_a_policy() {
    let (mut world, [phone, sleeper, old, tablet, laptop]) =
        lose_a_removal_that_voids_a_policy(false, 0);
    assert!(world.status(old).removed, "the removal stays lost");
    world.restart(phone);
    assert_eq!(change_status(world.call(sleeper, Command::Rotate)), Ok(ChangeStatus::Done));
    assert_eq!(assert_agree(&mut world, &[phone, sleeper, tablet, laptop]).grant, 2);
}

#[test]
fn a_late_lost_removal_with_no_receipt_comes_back_once_the_policy_is_as_it_was() {
    let (mut world, [phone, sleeper, old, tablet, laptop]) =
        lose_a_removal_that_voids_a_policy(false, 2 * REMOVAL_WAIT_MS);
    world.remove(&[tablet, laptop], old);
    world.restart(phone);
    let as_it_was = Command::SetPolicy { grant: Some(2), revoke: None };
    assert_eq!(world.change(&[tablet, laptop, sleeper], as_it_was), ChangeStatus::Done);
    world.run_for(30_000);
    assert_eq!(change_status(world.call(sleeper, Command::Rotate)), Ok(ChangeStatus::Done));
    assert_agree(&mut world, &[phone, sleeper, tablet, laptop]);
}

/// A restore loses a policy that only the sleeper holds, and the others then raise `grant` above
/// the number of its signers. The sleeper is back. Version 0.2.0 gave no receipts.
fn lose_a_policy_and_raise_the_grant(has_receipt: bool) -> (World, [Who; 4]) {
    lose_a_policy_under_a_grant_of(2, has_receipt)
}

fn lose_a_policy_under_a_grant_of(grant: u8, has_receipt: bool) -> (World, [Who; 4]) {
    let (mut world, [phone, sleeper, tablet, laptop], _) = ada_with(27);
    if grant == 1 {
        world.change(&[phone, sleeper], Command::SetPolicy { grant: Some(1), revoke: None });
    }
    let backup = world.back_up_as_follower();
    [tablet, laptop].into_iter().for_each(|who| world.crash(who));
    world.filter(move |who, frame| {
        match frame {
            Frame::Down(FromNode::Notice(Notice::Account { .. }), _) if who == phone => {
                return Verdict::Drop;
            }
            Frame::Down(FromNode::Answer { result: Ok(Answer::Facts(page)), .. }, _)
                if !has_receipt =>
            {
                page.receipts.clear();
            }
            Frame::Down(FromNode::Answer { result: Ok(answer @ Answer::Receipt(_)), .. }, _)
                if !has_receipt =>
            {
                *answer = Answer::Done;
            }
            _ => {}
        }
        Verdict::Pass
    });
    let (signers, other) =
        if grant == 1 { (&[sleeper][..], 2) } else { (&[phone, sleeper][..], 1) };
    let lost = Command::SetPolicy { grant: Some(other), revoke: None };
    assert_eq!(world.change(signers, lost), ChangeStatus::Done);
    world.sync(sleeper);
    [phone, sleeper].into_iter().for_each(|who| world.crash(who));
    world.release();
    restore(&mut world, &backup);
    world.rebuild(phone);
    [tablet, laptop].into_iter().for_each(|who| world.restart(who));
    let stricter = Command::SetPolicy { grant: Some(3), revoke: None };
    assert_eq!(world.change(&[tablet, laptop], stricter), ChangeStatus::Done);
    world.restart(sleeper);
    world.run_for(30_000);
    (world, [phone, sleeper, tablet, laptop])
}

fn assert_carries_on(world: &mut World, devices @ [_, sleeper, ..]: [Who; 4], grant: u8) {
    assert!(world.call(sleeper, Command::Sync).is_ok(), "the sleeper is not current");
    assert_eq!(change_status(world.call(sleeper, Command::Rotate)), Ok(ChangeStatus::Done));
    assert_eq!(assert_agree(world, &devices).grant, grant);
}

#[test]
fn a_lost_policy_comes_back_although_the_grant_has_been_raised() {
    let (mut world, devices) = lose_a_policy_and_raise_the_grant(true);
    assert_carries_on(&mut world, devices, 3);
}

#[test]
fn a_lost_policy_with_no_receipt_comes_back_although_the_grant_has_been_raised() {
    let (mut world, devices) = lose_a_policy_and_raise_the_grant(false);
    assert_carries_on(&mut world, devices, 3);
}

#[test]
fn a_lost_policy_with_one_signer_is_given_up_once_the_grant_has_been_raised() {
    let (mut world, devices) = lose_a_policy_under_a_grant_of(1, false);
    assert_carries_on(&mut world, devices, 3);
}

#[test]
fn a_lost_policy_with_one_signer_comes_back_once_the_grant_is_as_it_was() {
    let (mut world, devices @ [phone, _, tablet, laptop]) =
        lose_a_policy_under_a_grant_of(1, false);
    let as_it_was = Command::SetPolicy { grant: Some(1), revoke: None };
    assert_eq!(world.change(&[tablet, laptop, phone], as_it_was), ChangeStatus::Done);
    world.run_for(30_000);
    assert_carries_on(&mut world, devices, 1);
}

#[test]
fn a_lost_policy_with_no_receipt_comes_back_once_the_grant_is_as_it_was() {
    let (mut world, devices @ [phone, _, tablet, laptop]) =
        lose_a_policy_and_raise_the_grant(false);
    let grant = |grant| Command::SetPolicy { grant: Some(grant), revoke: None };
    assert_eq!(world.change(&[tablet, laptop, phone], grant(2)), ChangeStatus::Done);
    world.run_for(30_000);
    assert_carries_on(&mut world, devices, 2);
    assert_eq!(world.change(&[tablet, laptop], grant(3)), ChangeStatus::Done);
    assert_carries_on(&mut world, devices, 3);
}

/// A restore loses the first device's removal of the second. No one has a receipt, as under version
/// 0.2.0, and all are switched off. Also returns a contact that holds the removal, and the shares.
fn lose_a_removal_with_no_receipt<const N: usize>(
    seed: u64,
) -> (World, [Who; N], Who, Vec<String>) {
    let (mut world, devices, shares) = ada_with::<N>(seed);
    let (bob, _) = world.sign_up("bob");
    world.say(devices[0], "@bob", "kept");
    let backup = world.back_up_as_follower();
    world.filter(|_, frame| {
        if let Frame::Down(FromNode::Answer { result: Ok(Answer::Facts(page)), .. }, _) = frame {
            page.receipts.clear();
        }
        Verdict::Pass
    });
    world.remove(&devices[..1], devices[1]);
    world.say(devices[0], "@bob", "lost");
    world.run_for(2_000);
    world.release();
    devices.into_iter().chain([bob]).for_each(|who| world.crash(who));
    restore(&mut world, &backup);
    (world, devices, bob, shares)
}

#[test]
fn a_lost_removal_with_no_receipt_comes_back_from_a_second_device_that_holds_it() {
    let (mut world, [phone, stolen, tablet], bob, _) = lose_a_removal_with_no_receipt(40);
    [tablet, phone, bob].into_iter().for_each(|who| world.restart(who));
    world.run_for(10_000);
    assert_agree(&mut world, &[phone, tablet]);
    assert_removal_holds(&mut world, stolen, phone, bob);
}

#[test]
fn a_lost_removal_with_no_receipt_gets_no_vote_from_its_target_nor_two_from_its_author() {
    let (mut world, [thief, phone, tablet], ..) = lose_a_removal_with_no_receipt(41);
    [thief, phone].into_iter().for_each(|who| world.restart(who));
    let remove = removal(&mut world, thief);
    world.call(phone, remove).ok();
    world.run_for(10_000);
    world.rebuild(tablet);
    let Ok(Reply::Proposals(waiting)) = world.call(tablet, Command::Proposals) else { panic!() };
    let of_phone = ChangeInfo::Remove(vec![id(&mut world, phone)]);
    let signers = waiting.into_iter().find(|it| it.change == of_phone).map(|it| it.signed_by);
    assert_eq!(signers, Some(vec![id(&mut world, thief)]));
}

#[test]
fn the_shares_bring_back_a_lost_removal_with_no_receipt_on_the_device_that_holds_it() {
    for sets_policy in [false, true] {
        let (mut world, [phone, stolen], bob, shares) = lose_a_removal_with_no_receipt(42);
        if sets_policy {
            world.rebuild(stolen);
            world.change(&[stolen], Command::SetPolicy { grant: None, revoke: Some(2) });
        }
        [phone, bob].into_iter().for_each(|who| world.restart(who));
        world.run_for(10_000);
        let recovered = world.call(phone, Command::Recover { shares, label: "phone".into() });
        assert!(recovered.is_ok(), "{recovered:?}");
        assert_removal_holds(&mut world, stolen, phone, bob);
    }
}

#[test]
#[should_panic(expected = "the phone can't change its account")]
fn limit_a_lost_removal_with_no_receipt_comes_back_at_once_from_its_author_alone() {
    let (mut world, [phone, _], ..) = lose_a_removal_with_no_receipt(43);
    world.restart(phone);
    world.run_for(30_000);
    let rotated = change_status(world.call(phone, Command::Rotate));
    assert_eq!(rotated, Ok(ChangeStatus::Done), "the phone can't change its account");
}

#[test]
fn a_lost_removal_with_no_receipt_comes_back_from_its_author_alone_after_the_wait() {
    let (mut world, [phone, stolen], bob, _) = lose_a_removal_with_no_receipt(43);
    [phone, bob].into_iter().for_each(|who| world.restart(who));
    world.run_for(30_000);
    wait_out(&mut world, phone);
    assert_removal_holds(&mut world, stolen, phone, bob);
}

/// A restore loses the phone's replacement of the shares, which only a contact holds now. Returns
/// that contact, which is switched off, and the old and the new shares.
fn lose_a_replacement(seed: u64) -> (World, Who, [Vec<String>; 2]) {
    let (mut world, [phone], old) = ada_with(seed);
    let (bob, _) = world.sign_up("bob");
    world.say(bob, "@ada", "kept");
    let backup = world.back_up_as_follower();
    let new = world.replace_shares(phone, &old).expect("they are replaced");
    world.say(phone, "@bob", "lost");
    world.sync(bob);
    [phone, bob].into_iter().for_each(|who| world.crash(who));
    restore(&mut world, &backup);
    (world, bob, [old, new])
}

#[test]
fn a_contact_writes_again_once_the_owner_has_recovered_from_a_use_of_the_old_shares() {
    for away_ms in [0, 2 * REMOVAL_WAIT_MS] {
        let (mut world, bob, [old, new]) = lose_a_replacement(30);
        let by_old_shares = world.recover(&old);
        world.skip(away_ms);
        world.restart(bob);
        world.run_for(2_000);
        assert_ne!(world.send(bob, "@ada", "not for the old shares").status, SendStatus::Saved);
        world.run_for(10_000);
        assert!(world.status(by_old_shares).removed);
        let heir = world.recover(&new);
        world.say(bob, "@ada", "after");
        assert_eq!(world.texts(heir, "@bob"), ["kept", "after"]);
    }
}

/// A restore loses the phone's link and removal of a laptop, which bob has seen. After `away_ms` the
/// tablet links a desktop. Returns those two and bob, and the command that removes the phone.
fn lose_a_link_that_a_contact_holds(away_ms: u64) -> (World, [Who; 3], Command) {
    let (mut world, [phone, tablet], _) = ada_with(31);
    let (bob, _) = world.sign_up("bob");
    world.say(bob, "@ada", "kept");
    let (backup, remove) = (world.back_up_as_follower(), removal(&mut world, phone));
    world.crash(tablet);
    let laptop = world.link(&[phone]);
    world.remove(&[phone], laptop);
    world.say(phone, "@bob", "lost");
    world.sync(bob);
    [phone, laptop, bob].into_iter().for_each(|who| world.crash(who));
    restore_and_wait_for(&mut world, &backup, away_ms);
    world.restart(tablet);
    let desktop = world.link(&[tablet]);
    world.restart(bob);
    (world, [tablet, desktop, bob], remove)
}

#[test]
fn a_contact_that_holds_a_lost_link_and_its_removal_writes_again_once_their_author_is_removed() {
    for away_ms in [0, 2 * REMOVAL_WAIT_MS] {
        let (mut world, [tablet, desktop, bob], remove) = lose_a_link_that_a_contact_holds(away_ms);
        // The cluster refuses the two together too, as it would if they changed the account.
        world.filter(|_, frame| {
            if let Frame::Up(call) = frame
                && let Request::GiveBackTogether(all) = &mut call.request
            {
                all[0].receipt = Default::default();
            }
            Verdict::Pass
        });
        let status = world.send(bob, "@ada", "this offers the facts").status;
        assert_eq!(status == SendStatus::Saved, away_ms == 0, "{status:?}");

        if away_ms > 0 {
            assert_eq!(world.change(&[tablet, desktop], remove), ChangeStatus::Confirmed);
        }
        world.say(bob, "@ada", "after");
    }
}

#[test]
fn a_contact_that_holds_a_lost_link_and_its_removal_writes_while_their_author_is_away() {
    let (mut world, [.., bob], _) = lose_a_link_that_a_contact_holds(2 * REMOVAL_WAIT_MS);
    world.send(bob, "@ada", "this offers the facts");
    world.run_for(60_000);
    assert_eq!(
        world.send(bob, "@ada", "after").status,
        SendStatus::Saved,
        "the contact can't write"
    );
}

#[test]
fn lost_facts_that_come_late_and_together_change_no_one() {
    let (mut world, [phone, tablet], _) = ada_with(33);
    let (backup, (account, keys)) = (world.back_up(), world.keys(phone));
    world.crash(tablet);
    let laptop = world.link(&[phone]);
    world.change(&[phone], Command::Rotate);
    let facts = world.ask(1, account, &keys, Request::Facts { account, after: 2 });
    let Ok(Answer::Facts(page)) = facts else { panic!("no facts") };
    [phone, laptop].into_iter().for_each(|who| world.crash(who));
    restore_and_wait_for(&mut world, &backup, 2 * REMOVAL_WAIT_MS);

    let lost = |(fact, (_, receipt))| lanternpost_wire::LostFact {
        fact,
        secrets: Default::default(),
        receipt,
    };
    let all = Vec::from_iter(page.facts.into_iter().zip(page.receipts).map(lost));
    assert_eq!(all.len(), 2);
    let answer = world.ask(1, account, &keys, Request::GiveBackTogether(all));
    assert!(answer.is_err_and(|why| why.to_string().contains("would change the account")));
    world.restart(tablet);
    assert_eq!(world.status(tablet).members.len(), 2);
}

#[test]
fn a_contact_that_holds_an_overtaken_replacement_writes_again_once_it_has_rebuilt_its_cache() {
    let (mut world, bob, [old, _]) = lose_a_replacement(32);
    let tablet = world.recover(&old);
    world.replace_shares(tablet, &old).expect("they are replaced again");
    world.restart(bob);
    assert_ne!(world.send(bob, "@ada", "early").status, SendStatus::Saved);
    world.rebuild(bob);
    world.say(bob, "@ada", "after");
}

#[test]
fn a_link_and_a_removal_return_after_a_rollback() {
    for loss in ["restore", "rollback"] {
        let (mut world, [phone, laptop, old], _) = ada_with(1);
        let (backup, disks) = (world.back_up(), world.copy_disks());
        let remove = removal(&mut world, old);
        world.crash(old);
        let new = world.link(&[phone, laptop]);
        world.crash(new);
        assert_eq!(world.change(&[laptop], remove), ChangeStatus::Confirmed);
        world.sync(phone);
        [phone, laptop].into_iter().for_each(|who| world.crash(who));
        match loss {
            "restore" => restore(&mut world, &backup),
            _ => world.roll_back(disks),
        }
        [phone, laptop].into_iter().for_each(|who| world.restart(who));
        world.run_for(40_000);
        let can_sync = [phone, laptop].map(|who| world.call(who, Command::Sync).is_ok());
        assert_eq!(can_sync, [true; 2], "her devices are stuck after a {loss}");
    }
}

fn further_removal_returns_after_a_rollback(is_link_lost: bool) {
    let (mut world, [phone, laptop, old, older], _) = ada_with(1);
    let disks = world.copy_disks();
    let targets = match is_link_lost {
        true => {
            let [gone, _] = [(); 2].map(|()| world.link(&[phone, laptop]));
            vec![gone]
        }
        false => vec![old, older],
    };
    for target in targets {
        let remove = removal(&mut world, target);
        world.crash(target);
        assert_eq!(world.change(&[laptop], remove), ChangeStatus::Confirmed);
        world.skip(REMOVAL_WAIT_MS + 600_000);
        world.run_for(5_000);
    }
    world.sync(phone);
    [phone, laptop].into_iter().for_each(|who| world.crash(who));
    world.roll_back_and_skip(disks);
    [phone, laptop].into_iter().for_each(|who| world.restart(who));
    world.run_for(40_000);
    assert_eq!([phone, laptop].map(|who| world.call(who, Command::Sync).is_ok()), [true; 2]);
}

#[test]
fn a_second_lost_removal_returns_after_a_rollback() {
    further_removal_returns_after_a_rollback(false);
}

#[test]
fn the_removal_of_a_device_whose_link_was_lost_too_returns_after_a_rollback() {
    further_removal_returns_after_a_rollback(true);
}

#[test]
#[should_panic = "the second removal stays pending"]
fn known_issue_a_second_lost_removal_that_only_its_author_holds_returns_after_a_rollback() {
    let (mut world, [phone, laptop, old, older], _) = ada_with(1);
    let disks = world.copy_disks();
    world.crash(phone);
    for target in [old, older] {
        let remove = removal(&mut world, target);
        world.crash(target);
        assert_eq!(world.change(&[laptop], remove), ChangeStatus::Confirmed);
        world.skip(REMOVAL_WAIT_MS + 600_000);
        world.run_for(5_000);
    }
    world.crash(laptop);
    world.roll_back_and_skip(disks);
    [phone, laptop].into_iter().for_each(|who| world.restart(who));
    world.run_for(40_000);
    assert_eq!(world.status(phone).members.len(), 2, "the second removal stays pending");
}
