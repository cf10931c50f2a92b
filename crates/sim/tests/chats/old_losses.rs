//! A device changes a group from before facts only as far as it knows the store to have lost changes.

use lanternpost_client::{Space, Storage};
use lanternpost_group::Fact;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{Members, Origin};

use super::admins::appoint;
use super::by_hand::OldGroup;
use super::missed::{edit, make_cache_0_3_0s};
use super::restores::{members, reads, restore, wake};
use super::*;

fn last_seq(world: &mut World, who: Who, chat: ChatId) -> u64 {
    log(world, who, chat).last().expect("an entry").seq
}

/// Leaves the note that version 0.4.0 kept when it read a log again, whose last change was at `seq`.
fn note_as_0_4_0(world: &mut World, who: Who, chat: ChatId, seq: u64, known: [Who; 2]) {
    let known = known.map(|who| world.keys(who).0);
    let origin = Origin::Group { creator: known[0], nonce: [7; 16] };
    let members = Members::founded(origin, &known[0], &known).expect("a group");
    let (root, nobody) = (Fact::import(&members).expect("a group").id(), &known[..0]);
    let note = Tagged((root, seq, known, &known[..1], nobody, nobody, None::<u8>, nobody));
    let row = ([&[220][..], &chat.0].concat(), postcard::to_stdvec(&note).ok());
    world.stop(who);
    world.storage(who).commit(Space::Cache, [row].into_iter().collect()).expect("it is written");
}

#[test]
fn a_member_who_returns_as_an_admin_undoes_nothing_that_it_missed() {
    for (is_note_old, is_restored) in [(false, false), (true, false), (true, true)] {
        let (mut world, [ada, bob, cyd], old @ OldGroup(chat)) = OldGroup::club(1);
        let dee = world.sign_up("dee").0;
        old.leave(&mut world, bob);
        let left = last_seq(&mut world, ada, chat);
        world.sync(bob);
        world.stop(bob);
        old.remove(&mut world, ada, cyd);
        old.add(&mut world, ada, dee);
        if is_restored {
            let backup = world.back_up();
            restore(&mut world, &backup, &[bob]);
        }
        world.chat(ada, add(chat, "bob"));
        let mut lie = false_fork();
        world.filter(move |who, frame| {
            if let Frame::Down(FromNode::Answer { result: Ok(answer), .. }, _) = frame
                && who == bob
            {
                lie(answer);
            }
            Verdict::Pass
        });
        wake(&mut world, bob);
        if is_note_old {
            note_as_0_4_0(&mut world, bob, chat, left, [ada, cyd]);
            wake(&mut world, bob);
        }
        world.chat(ada, appoint(chat, "bob"));
        world.run_for(10_000);
        assert_eq!(members(&mut world, ada, chat), "ada dee bob", "{is_note_old} {is_restored}");
        world.say(bob, &chat.to_string(), "back");
        assert!(reads(&mut world, dee, "back") && !reads(&mut world, cyd, "back"));
    }
}

#[test]
fn a_member_whose_whole_stay_was_lost_undoes_nothing_that_came_after() {
    let (mut world, [ada, cyd], old @ OldGroup(chat)) = OldGroup::club(2);
    let [dee, eve] = ["dee", "eve"].map(|name| world.sign_up(name).0);
    let backup = world.back_up();
    old.add(&mut world, ada, eve);
    old.leave(&mut world, eve);
    world.sync(eve);
    restore(&mut world, &backup, &[eve]);
    old.remove(&mut world, ada, cyd);
    old.add(&mut world, ada, dee);
    world.chat(ada, add(chat, "eve"));
    world.chat(ada, appoint(chat, "eve"));
    wake(&mut world, eve);
    world.run_for(10_000);
    assert_eq!(members(&mut world, ada, chat), "ada dee eve");
}

#[test]
fn a_lost_removal_outlasts_the_repeat_of_the_addition_before_it() {
    for (is_repeat_old, is_sleeper_first) in [(true, true), (false, true), (false, false)] {
        let (mut world, [ada, bob], old @ OldGroup(chat)) = OldGroup::club(3);
        let (cyd, laptop) = (world.sign_up("cyd").0, world.link(&[ada]));
        let backup = world.back_up();
        if is_repeat_old {
            world.stop(laptop);
        }
        old.add(&mut world, ada, cyd);
        let added = last_seq(&mut world, ada, chat);
        world.stop(laptop);
        old.remove(&mut world, ada, cyd);
        world.sync(ada);
        restore(&mut world, &backup, &[ada, laptop]);
        let [first, second] = if is_sleeper_first { [laptop, ada] } else { [ada, laptop] };
        wake(&mut world, first);
        world.run_for(5_000);
        if is_repeat_old {
            old.add_again(&mut world, laptop, cyd, added);
        }
        wake(&mut world, second);
        world.run_for(5_000);
        assert_eq!(members(&mut world, ada, chat), "ada bob", "{is_repeat_old} {is_sleeper_first}");
        world.say(bob, "club", "after");
        assert!(reads(&mut world, ada, "after") && !reads(&mut world, cyd, "after"));
        world.chat(ada, add(chat, "cyd"));
        world.run_for(5_000);
        world.say(bob, "club", "welcome");
        assert!(reads(&mut world, cyd, "welcome"));
    }
}

#[test]
fn a_second_restore_repeats_no_addition_that_has_been_ended_since_the_first() {
    let (mut world, [ada, _], old @ OldGroup(chat)) = OldGroup::club(4);
    let [cyd, dee] = ["cyd", "dee"].map(|name| world.sign_up(name).0);
    let older = world.back_up();
    old.add(&mut world, ada, dee);
    let newer = world.back_up();
    old.add(&mut world, ada, cyd);
    restore(&mut world, &newer, &[]);
    world.run_for(5_000);
    world.chat(ada, remove(chat, "cyd"));
    restore(&mut world, &older, &[]);
    world.run_for(10_000);
    assert_eq!(members(&mut world, ada, chat), "ada bob dee");
}

#[test]
fn a_second_reading_that_an_update_begins_hides_no_lost_removal() {
    let (mut world, [ada, bob, cyd, dee], old @ OldGroup(chat)) = OldGroup::club(9);
    world.say(bob, &chat.to_string(), "at 5");
    old.remove(&mut world, ada, dee);
    edit(&mut world, bob, chat, "at 7");
    world.sync(ada);
    let backup = world.back_up_as_follower();
    old.remove(&mut world, ada, cyd);
    world.sync(ada);
    restore(&mut world, &backup, &[ada, bob, cyd]);
    make_cache_0_3_0s(&mut world, ada);
    wake(&mut world, ada);
    world.run_for(10_000);
    assert_eq!(members(&mut world, ada, chat), "ada bob");
}

#[test]
fn a_lost_leaving_outlasts_an_old_programs_repeat_of_the_addition() {
    let (mut world, [ada, bob], old @ OldGroup(chat)) = OldGroup::club(10);
    let cyd = world.sign_up("cyd").0;
    let backup = world.back_up_as_follower();
    old.add(&mut world, ada, cyd);
    let added = last_seq(&mut world, cyd, chat);
    [ada, bob].into_iter().for_each(|who| world.set_online(who, false));
    old.leave(&mut world, cyd);
    world.sync(cyd);
    world.set_online(cyd, false);
    restore(&mut world, &backup, &[]);
    world.rebuild(ada);
    world.set_online(ada, true);
    world.sync(ada);
    old.add_again(&mut world, ada, cyd, added);
    world.set_online(cyd, true);
    world.run_for(10_000);
    assert_eq!(members(&mut world, ada, chat), "ada bob");
}

#[test]
fn a_member_who_saw_a_departure_that_the_backup_has_writes_once_the_lost_return_is_repeated() {
    let (mut world, [ada, bob, cyd, dee], old @ OldGroup(chat)) = OldGroup::club(11);
    old.leave(&mut world, cyd);
    let backup = world.back_up_as_follower();
    old.remove(&mut world, ada, dee);
    world.sync(bob);
    world.stop(bob);
    old.add(&mut world, ada, cyd);
    restore(&mut world, &backup, &[bob]);
    world.run_for(5_000);
    wake(&mut world, bob);
    world.say(bob, "club", "after");
    assert_eq!(members(&mut world, bob, chat), "ada bob cyd");
    assert!(reads(&mut world, cyd, "after") && !reads(&mut world, dee, "after"));
}

/// Each of three devices has seen one change more: cyd's leaving, her return, and perhaps her removal.
#[test]
fn the_last_of_someones_lost_comings_and_goings_stands_in_whatever_order_devices_connect() {
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    for (order, is_removed) in orders.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, [ada, bob, cyd], old @ OldGroup(chat)) = OldGroup::club(12);
        let [tablet, laptop] = [cyd, ada].map(|who| world.link(&[who]));
        let backup = world.back_up_as_follower();
        old.leave(&mut world, cyd);
        for who in [tablet, bob] {
            world.sync(who);
            world.stop(who);
        }
        old.add(&mut world, ada, cyd);
        world.sync(laptop);
        world.stop(laptop);
        if is_removed {
            old.remove(&mut world, ada, cyd);
        }
        world.sync(ada);
        restore(&mut world, &backup, &[ada, bob, cyd, tablet, laptop]);
        for who in order.map(|at| [tablet, laptop, ada][at]).into_iter().chain([bob, cyd]) {
            wake(&mut world, who);
            world.run_for(5_000);
        }
        let expected = if is_removed { "ada bob" } else { "ada bob cyd" };
        assert_eq!(members(&mut world, bob, chat), expected, "{order:?}");
        world.say(bob, "club", "after");
        assert_eq!(reads(&mut world, tablet, "after"), !is_removed, "{order:?}");
        let end = last_seq(&mut world, ada, chat);
        world.run_for(30_000);
        assert_eq!(last_seq(&mut world, ada, chat), end, "{order:?}");
    }
}

#[test]
fn a_lost_return_outlasts_an_old_programs_repeat_of_the_removal() {
    let (mut world, [ada, bob, cyd], old @ OldGroup(chat)) = OldGroup::club(13);
    let laptop = world.link(&[ada]);
    let backup = world.back_up_as_follower();
    world.stop(laptop);
    old.remove(&mut world, ada, cyd);
    let removed = last_seq(&mut world, ada, chat);
    old.add(&mut world, ada, cyd);
    world.sync(ada);
    restore(&mut world, &backup, &[ada, laptop]);
    wake(&mut world, laptop);
    old.remove_again(&mut world, laptop, cyd, removed);
    wake(&mut world, ada);
    world.run_for(5_000);
    assert_eq!(members(&mut world, ada, chat), "ada bob cyd");
    world.say(bob, "club", "after");
    assert!(reads(&mut world, cyd, "after"));
    world.chat(laptop, remove(chat, "cyd"));
    world.run_for(5_000);
    assert_eq!(members(&mut world, ada, chat), "ada bob");
}

#[test]
fn a_member_whose_return_was_lost_still_knows_who_had_come_in_its_absence() {
    let (mut world, [ada, bob], old @ OldGroup(chat)) = OldGroup::club(14);
    let cyd = world.sign_up("cyd").0;
    old.leave(&mut world, bob);
    old.add(&mut world, ada, cyd);
    let backup = world.back_up_as_follower();
    old.add(&mut world, ada, bob);
    restore(&mut world, &backup, &[ada]);
    world.run_for(5_000);
    wake(&mut world, ada);
    world.run_for(5_000);
    world.say(bob, &chat.to_string(), "back");
    assert!(reads(&mut world, cyd, "back"));
}

#[test]
fn a_return_outlasts_the_loss_of_the_import_that_it_rests_on() {
    let (mut world, [ada, bob, cyd, dee], old @ OldGroup(chat)) = OldGroup::club(15);
    let tablet = world.link(&[ada]);
    let backup = world.back_up_as_follower();
    old.remove(&mut world, ada, dee);
    world.chat(ada, remove(chat, "cyd"));
    world.sync(tablet);
    world.stop(tablet);
    world.chat(ada, add(chat, "cyd"));
    restore(&mut world, &backup, &[ada, bob, cyd, tablet]);
    [tablet, ada, bob, cyd].into_iter().for_each(|who| wake(&mut world, who));
    world.run_for(10_000);
    assert_eq!(members(&mut world, ada, chat), "ada bob cyd", "her return is lost");
}

#[test]
fn a_member_whose_whole_stay_was_lost_writes_after_returning() {
    let (mut world, [ada, _], old @ OldGroup(chat)) = OldGroup::club(2);
    let [dee, eve] = ["dee", "eve"].map(|name| world.sign_up(name).0);
    let backup = world.back_up_as_follower();
    old.add(&mut world, ada, eve);
    old.leave(&mut world, eve);
    world.sync(eve);
    restore(&mut world, &backup, &[eve]);
    old.add(&mut world, ada, dee);
    world.chat(ada, add(chat, "eve"));
    wake(&mut world, eve);
    world.say(eve, &chat.to_string(), "back");
    assert!(reads(&mut world, dee, "back"));
}

#[test]
fn a_member_whose_whole_stay_was_lost_writes_to_no_one_whom_it_saw_go() {
    let (mut world, [ada, _, cyd], old @ OldGroup(chat)) = OldGroup::club(16);
    let eve = world.sign_up("eve").0;
    let backup = world.back_up_as_follower();
    old.add(&mut world, ada, eve);
    old.remove(&mut world, ada, cyd);
    old.leave(&mut world, eve);
    world.sync(eve);
    restore(&mut world, &backup, &[ada, cyd, eve]);
    world.rebuild(ada);
    world.sync(ada);
    world.chat(ada, add(chat, "eve"));
    wake(&mut world, eve);
    let status = world.send(eve, &chat.to_string(), "secret").status;
    assert!(matches!(&status, SendStatus::Refused(why) if why.contains("@cyd")), "{status:?}");
}

#[test]
#[should_panic = "her return is lost"]
fn known_issue_a_lost_return_outlasts_a_leaving_that_0_4_0_repeats() {
    let (mut world, [ada, bob, cyd], old @ OldGroup(chat)) = OldGroup::club(17);
    let backup = world.back_up_as_follower();
    old.leave(&mut world, cyd);
    old.add(&mut world, ada, cyd);
    let all = [ada, bob, cyd].map(|who| world.keys(who).0);
    restore(&mut world, &backup, &[ada]);
    let origin = Origin::Group { creator: all[0], nonce: [7; 16] };
    let import = Fact::import(&Members::founded(origin, &all[0], &all).unwrap()).unwrap();
    let pen = super::by_hand::Pen::of(&mut world, cyd);
    let leaving = pen.fact(&import, lanternpost_group::Change::Leave);
    let append = pen.append(&mut world, chat, Body::Group { heads: vec![leaving.id()] });
    let facts = vec![import.bytes().clone(), leaving.bytes().clone()];
    ask_as(&mut world, cyd, Request::ChangeGroup { append, facts });
    wake(&mut world, ada);
    world.run_for(10_000);
    assert_eq!(members(&mut world, ada, chat), "ada bob cyd", "her return is lost");
}

#[test]
fn a_lost_leaving_stands_although_an_old_program_was_the_one_that_noticed_the_loss() {
    let (mut world, [ada, bob], old @ OldGroup(chat)) = OldGroup::club(18);
    let cyd = world.sign_up("cyd").0;
    let backup = world.back_up_as_follower();
    old.add(&mut world, ada, cyd);
    [ada, bob].into_iter().for_each(|who| world.sync(who));
    [ada, bob].into_iter().for_each(|who| world.stop(who));
    old.leave(&mut world, cyd);
    restore(&mut world, &backup, &[ada, bob]);
    world.stop(cyd);
    // Such a program keeps only its ledger.
    let rows = [185, 220].map(|table| ([&[table][..], &chat.0].concat(), None));
    world.storage(cyd).commit(Space::Cache, rows.into()).expect("it is written");
    [ada, cyd].into_iter().for_each(|who| wake(&mut world, who));
    assert_eq!(members(&mut world, ada, chat), "ada bob");
}

#[test]
fn someone_whose_joining_was_lost_hears_of_a_later_return() {
    for has_seen_removal in [false, true] {
        let (mut world, [ada, bob], old @ OldGroup(chat)) = OldGroup::club(19);
        let cyd = world.sign_up("cyd").0;
        let backup = world.back_up_as_follower();
        let mut steps = [(OldGroup::remove as fn(_, &mut _, _, _), bob), (OldGroup::add, cyd)];
        steps.rotate_left(has_seen_removal.into());
        steps.into_iter().for_each(|(step, who)| step(old, &mut world, ada, who));
        world.sync(cyd);
        world.stop(cyd);
        old.add(&mut world, ada, bob);
        restore(&mut world, &backup, &[cyd]);
        wake(&mut world, cyd);
        world.say(cyd, &chat.to_string(), "after");
        assert!(reads(&mut world, bob, "after"));
    }
}
