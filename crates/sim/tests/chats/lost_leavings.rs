//! A restore loses an admin's leaving (D7).

use lanternpost_sim::Backup;

use super::by_hand::{OldGroup, Pen, Tale, listed};
use super::restores::{leave, members, reads, restore, wake};
use super::*;
use lanternpost_wire::limits::{MAX_CREDENTIALS, REMOVAL_WAIT_MS};

/// Ada, the admin, leaves after a backup, and all see it. Eve is in no group.
fn admin_leaves(seed: u64) -> (World, [Who; 4], ChatId, Backup) {
    let (mut world, [ada, bob, cyd], chat) = club(seed);
    let (eve, _) = world.sign_up("eve");
    let backup = world.back_up();
    world.chat(ada, leave(chat));
    [bob, cyd].into_iter().for_each(|who| world.sync(who));
    (world, [ada, bob, cyd, eve], chat, backup)
}

#[test]
fn a_group_carries_on_although_its_departed_admin_never_connects_after_a_restore() {
    for is_successor_away in [false, true] {
        let (mut world, [ada, bob, cyd, eve], chat, backup) = admin_leaves(1);
        let away = if is_successor_away { bob } else { cyd };
        restore(&mut world, &backup, &[ada, away]);
        if is_successor_away {
            outwait_absent_admins(&mut world);
        }
        world.say(if is_successor_away { cyd } else { bob }, "club", "hello");
        wake(&mut world, away);
        world.chat(bob, add(chat, "eve"));
        world.say(eve, "club", "joined");
        world.rebuild(cyd);
        assert_eq!(world.texts(cyd, "club"), ["hello", "joined"]);
        wake(&mut world, ada);
        assert!(!reads(&mut world, ada, "hello"));
        world.chat(bob, add(chat, "ada"));
        world.say(ada, "club", "back");
        assert_eq!(members(&mut world, eve, chat), "bob cyd eve ada");
    }
}

#[test]
fn the_leavings_of_an_admin_and_of_its_successor_both_come_back() {
    let (mut world, [ada, bob, cyd, eve], chat, backup) = admin_leaves(2);
    world.chat(bob, add(chat, "eve"));
    world.chat(bob, leave(chat));
    world.sync(cyd);
    restore(&mut world, &backup, &[ada, bob]);
    world.say(cyd, "club", "hello");
    assert!(reads(&mut world, eve, "hello"));
    assert_eq!(members(&mut world, eve, chat), "cyd eve");
}

#[test]
fn the_successor_repeats_what_the_admin_changed_before_it_left() {
    let (mut world, [ada, bob, cyd], chat) = club(3);
    let (eve, _) = world.sign_up("eve");
    let backup = world.back_up();
    world.chat(ada, remove(chat, "cyd"));
    world.chat(ada, add(chat, "eve"));
    world.chat(ada, leave(chat));
    restore(&mut world, &backup, &[ada]);
    world.say(bob, "club", "hello");
    assert!(reads(&mut world, eve, "hello") && !reads(&mut world, cyd, "hello"));
}

#[test]
fn a_leaving_comes_back_from_a_device_that_had_never_written_and_outlasts_its_removal() {
    let (mut world, [ada, bob], chat) = club(4);
    let tablet = world.link(&[ada]);
    let backup = world.back_up();
    world.crash(ada);
    world.chat(tablet, leave(chat));
    restore(&mut world, &backup, &[tablet]);
    world.say(bob, "club", "hello");
    world.skip(2 * lanternpost_wire::limits::REMOVAL_WAIT_MS);
    world.run_for(2_000);
    world.restart(ada);
    world.restart(tablet);
    world.remove(&[ada], tablet);
    world.run_for(1_000);
    world.rebuild(bob);
    world.say(bob, "club", "again");
    assert_eq!(members(&mut world, bob, chat), "bob");
}

/// Gives `leaving` back to the store, and has a lying store list it once more. Ada stays in.
fn offer_again(
    world: &mut World,
    [ada, bob]: [Who; 2],
    chat: ChatId,
    leaving: lanternpost_wire::HeldFact,
) {
    ask_as(
        world,
        bob,
        Request::ReturnFacts { chat, facts: vec![leaving.clone()], cuts: Vec::new(), seats: None },
    );
    assert_eq!(members(world, ada, chat), "bob ada");
    let leaving = lanternpost_group::Fact::from_trusted(leaving.bytes).expect("a fact");
    let mut tale = Tale::begin(world, bob, chat);
    assert!(tale.add(&Pen::of(world, ada), leaving).fools(world, bob, ada, false).0);
}

#[test]
fn an_old_leaving_cannot_be_given_back_once_its_account_has_returned() {
    let (mut world, [ada, bob], chat) = club(5);
    let backup = world.back_up();
    world.chat(ada, leave(chat));
    let leaving = listed(&mut world, bob, chat).pop().unwrap();
    restore(&mut world, &backup, &[]);
    world.chat(bob, add(chat, "ada"));
    let backup = world.back_up();
    restore(&mut world, &backup, &[]);

    offer_again(&mut world, [ada, bob], chat, leaving);
}

/// Ada is first to connect after the restore. With no cache, her device knows nothing of her leaving.
/// She removes the members and adds eve, and either she or eve adds bob again.
#[test]
fn a_departed_admin_gains_nothing_by_removing_the_members_and_having_one_added_again() {
    for (is_by_guest, is_awake) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut world, [ada, bob, cyd, eve], chat, backup) = admin_leaves(6);
        if is_awake {
            // Bob sees it all, and can't give the leaving back.
            refuse_returns(&mut world);
            restore(&mut world, &backup, &[ada, cyd]);
            assert!(matches!(world.send(bob, "club", "early").status, SendStatus::Refused(_)));
        } else {
            restore(&mut world, &backup, &[ada, bob, cyd]);
        }
        world.rebuild(ada);
        world.sync(ada);
        ["bob", "cyd"].into_iter().for_each(|name| _ = world.chat(ada, remove(chat, name)));
        world.chat(ada, add(chat, "eve"));
        if !is_by_guest {
            world.chat(ada, add(chat, "bob"));
        }
        world.chat(ada, leave(chat));
        if is_by_guest {
            world.sync(eve);
            world.chat(eve, add(chat, "bob"));
        }
        if !is_awake {
            world.restart(bob);
        }
        world.sync(bob);
        world.run_for(2_000);
        for _ in 0..2 {
            let status = world.send(bob, "club", "secret").status;
            assert!(!reads(&mut world, eve, "secret"), "the departed admin's guest reads on");
            assert!(matches!(status, SendStatus::Refused(_)), "{status:?}");
            // Nor does it help to have him read the log again.
            let backup = world.back_up();
            world.send(eve, &chat.to_string(), "lost");
            restore(&mut world, &backup, &[]);
        }
    }
}

#[test]
fn a_group_carries_on_although_only_a_later_member_saw_its_admin_add_someone_and_leave() {
    let (mut world, [ada, bob, cyd], chat) = club(7);
    world.sign_up("eve");
    let backup = world.back_up();
    world.crash(bob);
    world.chat(ada, add(chat, "eve"));
    world.chat(ada, leave(chat));
    restore(&mut world, &backup, &[ada]);
    wake(&mut world, bob);
    assert_eq!(
        world.send(cyd, "club", "hello").status,
        SendStatus::Saved,
        "the group stays silent"
    );
}

fn assert_the_group_carries_on(world: &mut World, who: Who) {
    world.run_for(30_000);
    let status = world.send(who, "club", "hello").status;
    assert_eq!(status, SendStatus::Saved, "the group stays silent");
}

#[test]
#[should_panic(expected = "the group stays silent")]
fn limit_a_group_carries_on_although_its_admins_lost_leaving_is_older_than_facts() {
    let (mut world, [ada, bob, _], old @ OldGroup(chat)) = OldGroup::club(8);
    let backup = world.back_up();
    old.leave_as_in_0_2_0(&mut world, ada);
    assert_eq!(members(&mut world, bob, chat), "bob cyd");
    restore(&mut world, &backup, &[ada]);
    assert_the_group_carries_on(&mut world, bob);
}

#[test]
fn a_group_carries_on_although_its_departed_admin_wrote_a_key_after_the_restore() {
    let (mut world, [ada, bob, cyd, _], _, backup) = admin_leaves(9);
    restore(&mut world, &backup, &[ada, bob, cyd]);
    // With no cache, her device knows nothing of her leaving.
    world.rebuild(ada);
    world.sync(ada);
    world.change(&[ada], lanternpost_client::Command::Rotate);
    world.say(ada, "club", "under a new key");
    world.crash(ada);
    [bob, cyd].into_iter().for_each(|who| wake(&mut world, who));
    assert_the_group_carries_on(&mut world, bob);
}

#[test]
fn a_group_carries_on_although_a_rollback_has_lost_its_admins_leaving() {
    let (mut world, [ada, bob, cyd], chat) = club(10);
    let disks = world.copy_disks();
    world.chat(ada, leave(chat));
    [bob, cyd].into_iter().for_each(|who| world.sync(who));
    world.crash(ada);
    world.roll_back(disks);
    assert_the_group_carries_on(&mut world, bob);
    let (eve, _) = world.sign_up("eve");
    world.chat(bob, add(chat, "eve"));
    assert_the_group_carries_on(&mut world, eve);
    wake(&mut world, ada);
    assert!(!reads(&mut world, ada, "hello"));
    assert_eq!(members(&mut world, cyd, chat), "bob cyd eve");
}

#[test]
fn someone_whose_joining_a_rollback_has_lost_stays_out_once_it_has_left() {
    let (mut world, [ada, _], chat) = club(40);
    let (cyd, _) = world.sign_up("cyd");
    let disks = world.copy_disks();
    world.chat(ada, add(chat, "cyd"));
    world.sync(cyd);
    world.crash(ada);
    world.roll_back(disks);
    world.sync(cyd);
    world.chat(cyd, leave(chat));
    wake(&mut world, ada);
    assert_eq!(members(&mut world, ada, chat), "ada bob");
}

#[test]
fn a_leaving_that_a_rollback_has_lost_cannot_be_given_back_once_its_account_has_returned() {
    let (mut world, [ada, bob], chat) = club(11);
    let disks = world.copy_disks();
    world.chat(ada, leave(chat));
    let leaving = listed(&mut world, bob, chat).pop().unwrap();
    world.roll_back(disks);
    world.run_for(10_000);
    world.chat(bob, add(chat, "ada"));

    offer_again(&mut world, [ada, bob], chat, leaving);
}

/// Cyd is out while bob returns. He then is the admin, and has no successor to speak for him.
#[test]
fn someone_whom_the_admin_adds_takes_its_word_for_a_return_that_they_missed() {
    let (mut world, [ada, bob, cyd], chat) = club(12);
    let backup = world.back_up();
    world.chat(bob, leave(chat));
    world.sync(cyd);
    world.chat(cyd, leave(chat));
    world.chat(ada, add(chat, "bob"));
    world.sync(bob);
    restore(&mut world, &backup, &[]);
    world.run_for(5_000);
    world.chat(ada, leave(chat));
    world.chat(bob, add(chat, "cyd"));
    assert_the_group_carries_on(&mut world, cyd);
    assert!(reads(&mut world, bob, "hello"));
}

/// The first backup has ada add eve again, and the second has ada as the admin once more.
#[test]
fn a_lost_joining_is_taken_from_whoever_made_it_although_another_admin_has_repeated_it_since() {
    let (mut world, [ada, bob], chat) = club(13);
    let (eve, _) = world.sign_up("eve");
    let backup = world.back_up();
    world.chat(ada, add(chat, "eve"));
    world.chat(ada, leave(chat));
    [bob, eve].into_iter().for_each(|who| world.sync(who));
    restore(&mut world, &backup, &[ada]);
    world.run_for(5_000);
    world.say(eve, "club", "added by bob");
    restore(&mut world, &backup, &[bob]);
    wake(&mut world, ada);
    world.run_for(5_000);
    wake(&mut world, bob);
    assert_the_group_carries_on(&mut world, eve);
}

/// Ada gives a removal back, not knowing of the return.
#[test]
fn a_joining_outlasts_a_restore_although_whoever_made_it_has_left_too() {
    let (mut world, [ada, bob, cyd], chat) = club(14);
    let backup = world.back_up();
    world.chat(ada, remove(chat, "cyd"));
    world.chat(ada, leave(chat));
    world.chat(bob, add(chat, "cyd"));
    world.chat(bob, leave(chat));
    world.sync(cyd);

    restore(&mut world, &backup, &[bob, cyd]);
    world.run_for(5_000);
    [bob, cyd].into_iter().for_each(|who| wake(&mut world, who));

    assert_the_group_carries_on(&mut world, cyd);
}

#[test]
fn someone_whose_stay_a_restore_has_lost_can_be_added_by_an_admin_who_is_new_to_them() {
    let (mut world, [ada], chat) = club(15);
    let [cyd, eve] = ["cyd", "eve"].map(|name| world.sign_up(name).0);
    let backup = world.back_up();
    world.chat(ada, add(chat, "eve"));
    world.chat(ada, remove(chat, "eve"));
    world.sync(eve);
    restore(&mut world, &backup, &[]);
    world.chat(ada, add(chat, "cyd"));
    world.chat(ada, leave(chat));
    world.sync(cyd);
    world.chat(cyd, add(chat, "eve"));
    assert_the_group_carries_on(&mut world, eve);
}

#[test]
fn a_group_carries_on_although_a_rollback_has_lost_its_admins_second_leaving() {
    let (mut world, [ada, bob], chat) = club(16);
    for (leaver, heir, name) in [(ada, bob, "ada"), (bob, ada, "bob")] {
        world.chat(leaver, leave(chat));
        world.chat(heir, add(chat, name));
        world.sync(leaver);
    }
    let disks = world.copy_disks();
    world.chat(ada, leave(chat));
    world.sync(bob);
    world.crash(ada);
    world.roll_back(disks);
    assert_the_group_carries_on(&mut world, bob);
}

/// A group is in quarantine for as long as an admin stays away, and for three days at most.
fn outwait_absent_admins(world: &mut World) {
    world.skip(REMOVAL_WAIT_MS);
    world.run_for(5_000);
}

/// Eve signs up after a backup, joins the group, leaves it, and never connects again.
fn newcomer_leaves(seed: u64) -> (World, [Who; 3], ChatId, Backup) {
    let (mut world, [ada, bob, cyd], chat) = club(seed);
    let backup = world.back_up();
    let (eve, _) = world.sign_up("eve");
    world.crash(bob);
    world.chat(ada, add(chat, "eve"));
    world.sync(eve);
    world.chat(eve, leave(chat));
    world.crash(eve);
    (world, [ada, bob, cyd], chat, backup)
}

#[test]
fn the_leaving_of_a_lost_account_holds_back_no_later_removal() {
    let (mut world, [ada, bob, cyd], chat, backup) = newcomer_leaves(40);
    world.chat(ada, remove(chat, "cyd"));
    restore(&mut world, &backup, &[cyd]);
    world.crash(ada);
    wake(&mut world, bob);
    world.say(bob, &chat.to_string(), "secret");
    let laptop = world.link(&[bob]);
    assert_eq!(members(&mut world, laptop, chat), "ada bob");
    [ada, cyd].into_iter().for_each(|who| wake(&mut world, who));
    assert!(reads(&mut world, ada, "secret") && !reads(&mut world, cyd, "secret"));
}

#[test]
fn those_who_saw_a_lost_account_leave_go_on_sending() {
    let (mut world, [ada, bob, cyd], chat, backup) = newcomer_leaves(41);
    restore(&mut world, &backup, &[ada]);
    outwait_absent_admins(&mut world);
    wake(&mut world, bob);
    for (who, text) in [(cyd, "one"), (bob, "two")] {
        world.say(who, &chat.to_string(), text);
    }
    wake(&mut world, ada);
    assert_eq!(world.texts(ada, "club"), ["one", "two"]);
}

#[test]
fn a_leaving_comes_back_although_it_follows_that_of_a_lost_account() {
    let (mut world, [ada, bob, cyd], chat, backup) = newcomer_leaves(42);
    world.chat(cyd, leave(chat));
    restore(&mut world, &backup, &[]);
    wake(&mut world, bob);
    world.say(bob, &chat.to_string(), "hello");
    assert!(reads(&mut world, ada, "hello"));
    assert_eq!(members(&mut world, bob, chat), "ada bob");
}

/// Eve signs up after a backup, and as an admin adds dee and removes cyd. She never connects again.
fn newcomer_rules(seed: u64) -> (World, [Who; 4], ChatId, Backup) {
    let (mut world, [ada, bob, cyd], chat) = club(seed);
    let (dee, _) = world.sign_up("dee");
    let backup = world.back_up_as_follower();
    let (eve, _) = world.sign_up("eve");
    world.crash(bob);
    world.chat(ada, add(chat, "eve"));
    world.chat(ada, super::admins::appoint(chat, "eve"));
    world.sync(eve);
    world.chat(eve, add(chat, "dee"));
    world.chat(eve, remove(chat, "cyd"));
    world.sync(ada);
    world.crash(eve);
    (world, [ada, bob, cyd, dee], chat, backup)
}

#[test]
fn a_lost_admins_changes_come_back_and_outlast_a_second_restore_without_those_who_saw_them() {
    let (mut world, [ada, bob, cyd, dee], chat, backup) = newcomer_rules(43);
    restore(&mut world, &backup, &[cyd, dee]);
    world.crash(ada);
    wake(&mut world, bob);
    world.say(bob, &chat.to_string(), "secret");
    wake(&mut world, cyd);
    assert!(!reads(&mut world, cyd, "secret"));
    restore(&mut world, &backup, &[cyd]);
    let laptop = world.link(&[bob]);
    world.sync(laptop);
    world.say(laptop, &chat.to_string(), "again");
    [cyd, dee].into_iter().for_each(|who| wake(&mut world, who));
    assert!(reads(&mut world, dee, "again") && !reads(&mut world, cyd, "again"));
}

#[test]
fn no_device_is_given_a_fact_whose_lost_signer_it_would_wait_for() {
    for is_left_out in [true, false] {
        let (mut world, [ada, bob, cyd], chat, backup) = newcomer_leaves(42);
        world.chat(cyd, leave(chat));
        let (account, keys) = world.keys(cyd);
        let others = Request::Facts { account, after: 0 };
        let Ok(Answer::Facts(others)) = world.ask(1, account, &keys, others) else { panic!() };
        world.filter(move |_, frame| {
            if let Frame::Up(lanternpost_wire::Call {
                request: Request::ReturnFacts { facts, .. },
                ..
            }) = frame
            {
                let wrong = if is_left_out { Vec::new() } else { others.facts.clone() };
                facts.iter_mut().for_each(|it| it.credentials.clone_from(&wrong));
            }
            Verdict::Pass
        });
        restore(&mut world, &backup, &[]);
        wake(&mut world, bob);
        world.say(bob, &chat.to_string(), "hello");
        assert!(reads(&mut world, ada, "hello"));
    }
}

/// Eve signs up after a backup, and `ages` into the device that it returns. That one removes cyd, and never
/// connects again. Whether cyd reads what bob, who slept, sends once ada has connected after a restore.
fn reads_on_behind(ages: impl FnOnce(&mut World, Who) -> Who) -> bool {
    let (mut world, [ada, bob, cyd], chat) = club(44);
    let backup = world.back_up();
    let (first, _) = world.sign_up("eve");
    world.crash(bob);
    let eve = ages(&mut world, first);
    world.chat(ada, add(chat, "eve"));
    world.chat(ada, super::admins::appoint(chat, "eve"));
    world.sync(eve);
    world.chat(eve, remove(chat, "cyd"));
    world.sync(ada);
    restore(&mut world, &backup, &[first, eve]);
    outwait_absent_admins(&mut world);
    wake(&mut world, bob);
    world.say(bob, &chat.to_string(), "secret");
    reads(&mut world, cyd, "secret")
}

#[test]
fn a_removal_comes_back_although_its_signers_lost_account_had_a_long_past() {
    assert!(!reads_on_behind(|world, first| {
        for _ in 0..MAX_CREDENTIALS {
            world.change(&[first], lanternpost_client::Command::Rotate);
        }
        world.link(&[first])
    }));
}

#[test]
fn a_removal_comes_back_although_its_lost_signer_ends_a_long_line_of_devices() {
    remove_from_the_end_of_a_line(MAX_CREDENTIALS);
}

#[test]
#[should_panic(expected = "cyd reads on")]
fn known_issue_a_removal_comes_back_although_its_lost_signer_ends_a_line_of_257_devices() {
    remove_from_the_end_of_a_line(MAX_CREDENTIALS + 1);
}

fn remove_from_the_end_of_a_line(devices: usize) {
    let reads_on = reads_on_behind(|world, first| {
        (1..devices).fold(first, |old, _| {
            let new = world.link(&[old]);
            world.remove(&[new, old], old);
            world.crash(old);
            new
        })
    });
    assert!(!reads_on, "cyd reads on");
}
