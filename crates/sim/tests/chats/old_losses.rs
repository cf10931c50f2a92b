//! The store loses changes of a group from before facts. No device makes them again, and none writes
//! to someone whom it saw go.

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

pub(super) fn assert_refuses_cyd(world: &mut World, who: Who, chat: ChatId) {
    let status = world.send(who, &chat.to_string(), "secret").status;
    assert!(matches!(&status, SendStatus::Refused(why) if why.contains("@cyd")), "{status:?}");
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
    assert_refuses_cyd(&mut world, ada, chat);
}

#[test]
fn an_earlier_releases_repeat_of_an_addition_does_not_vouch_for_someone_who_was_seen_to_go() {
    let (mut world, [ada, bob], old @ OldGroup(chat)) = OldGroup::club(3);
    let (cyd, laptop) = (world.sign_up("cyd").0, world.link(&[ada]));
    let backup = world.back_up_as_follower();
    world.stop(laptop);
    old.add(&mut world, ada, cyd);
    let added = last_seq(&mut world, ada, chat);
    old.remove(&mut world, ada, cyd);
    [ada, bob].into_iter().for_each(|who| world.sync(who));
    restore(&mut world, &backup, &[ada, laptop]);
    wake(&mut world, laptop);
    old.add_again(&mut world, laptop, cyd, added);
    wake(&mut world, ada);
    [ada, bob].into_iter().for_each(|who| assert_refuses_cyd(&mut world, who, chat));
    world.chat(ada, add(chat, "cyd"));
    world.say(bob, "club", "welcome");
    assert!(reads(&mut world, cyd, "welcome"));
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
    world.chat(ada, add(chat, "bob"));
    world.say(bob, &chat.to_string(), "back");
    assert!(reads(&mut world, cyd, "back"));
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
    assert_refuses_cyd(&mut world, eve, chat);
}
