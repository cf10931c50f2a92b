//! A restore sets back a group whose admin changes (D7).

use lanternpost_client::Command;
use lanternpost_sim::Backup;

use super::restores::{leave, members, reads, restore, wake};
use super::*;

#[test]
fn a_joiner_whose_joining_is_repeated_remembers_who_joined_after_it() {
    let (mut world, [ada], chat) = club(1);
    let [bob, cyd, eve] = ["bob", "cyd", "eve"].map(|name| world.sign_up(name).0);
    let backup = world.back_up();
    world.chat(ada, add(chat, "bob"));
    world.chat(ada, add(chat, "cyd"));
    world.chat(ada, leave(chat));
    world.chat(bob, add(chat, "eve"));
    restore(&mut world, &backup, &[]);
    for who in [bob, cyd, eve] {
        assert_eq!(members(&mut world, who, chat), "bob cyd eve");
    }
}

#[test]
fn a_joiner_whose_joining_is_repeated_after_a_rollback_remembers_who_joined_after_it() {
    for lost_messages in [0, 5] {
        let (mut world, [ada], chat) = club(16);
        let [bob, cyd] = ["bob", "cyd"].map(|name| world.sign_up(name).0);
        let disks = world.copy_disks();
        say_all(&mut world, ada, "club", &numbered(lost_messages));
        world.chat(ada, add(chat, "bob"));
        world.chat(ada, leave(chat));
        world.chat(bob, add(chat, "cyd"));
        world.run_for(500);
        world.roll_back(disks);
        world.run_for(10_000);
        assert_eq!([bob, cyd].map(|who| members(&mut world, who, chat)), ["bob cyd"; 2]);
        world.say(cyd, "club", "hello");
        world.sync(bob);
        assert!(reads(&mut world, bob, "hello"));
    }
}

#[test]
fn adding_a_member_again_does_not_cost_it_its_seniority() {
    for leaves_first in [false, true] {
        let (mut world, [ada], chat) = club(2);
        let [bob, cyd] = ["bob", "cyd"].map(|name| world.sign_up(name).0);
        let backup = world.back_up();
        for name in ["bob", "cyd", "bob"] {
            world.chat(ada, add(chat, name));
        }
        if leaves_first {
            world.chat(ada, leave(chat));
        }
        for _ in 0..2 {
            restore(&mut world, &backup, &[]);
            let all = if leaves_first { "bob cyd" } else { "ada bob cyd" };
            assert_eq!([bob, cyd].map(|who| members(&mut world, who, chat)), [all; 2]);
        }
    }
}

#[test]
fn a_leaving_is_given_back_although_the_successor_has_removed_its_author_since() {
    let (mut world, [ada, bob, cyd], chat) = club(3);
    let backup = world.back_up();
    world.chat(ada, leave(chat));
    world.chat(bob, remove(chat, "ada"));
    restore(&mut world, &backup, &[ada]);
    world.say(cyd, "club", "hello");
    assert_eq!(members(&mut world, cyd, chat), "bob cyd");
}

#[test]
fn an_admin_who_has_returned_repeats_a_removal_from_the_time_that_it_was_out() {
    let (mut world, [ada, bob, cyd], chat) = club(4);
    let backup = world.back_up();
    world.chat(ada, leave(chat));
    world.crash(cyd);
    world.chat(bob, remove(chat, "cyd"));
    world.chat(bob, add(chat, "ada"));
    restore(&mut world, &backup, &[]);
    world.say(ada, "club", "hello");
    world.say(bob, "club", "hello");
    wake(&mut world, cyd);
    assert!(!reads(&mut world, cyd, "hello"), "a removed member reads on");
}

#[test]
fn an_admin_that_knows_of_no_loss_answers_those_who_do() {
    let (mut world, [ada, bob, cyd, dee], chat) = club(5);
    let backup = world.back_up();
    world.chat(ada, remove(chat, "cyd"));
    world.sync(dee);
    world.crash(dee);
    world.chat(ada, add(chat, "cyd"));
    restore(&mut world, &backup, &[]);
    world.chat(ada, remove(chat, "dee"));
    world.chat(ada, leave(chat));
    world.rebuild(bob);
    world.sync(bob);
    for change in [remove(chat, "cyd"), add(chat, "cyd"), add(chat, "dee")] {
        world.chat(bob, change);
    }
    wake(&mut world, dee);
    world.say(dee, "club", "hello");
    assert!(reads(&mut world, cyd, "hello"));
}

#[test]
fn someone_who_has_left_leaves_again_if_a_successor_repeats_an_older_joining() {
    let (mut world, [ada, bob], chat) = club(6);
    let (eve, _) = world.sign_up("eve");
    let backup = world.back_up();
    for change in [add(chat, "eve"), remove(chat, "bob"), add(chat, "bob")] {
        world.chat(ada, change);
    }
    world.sync(eve);
    world.crash(eve);
    world.chat(bob, leave(chat));
    restore(&mut world, &backup, &[]);
    world.chat(ada, leave(chat));
    wake(&mut world, eve);
    assert_eq!(members(&mut world, eve, chat), "eve");
}

#[test]
fn a_device_whose_joinings_all_cross_their_authors_leavings_says_so() {
    let (mut world, [ada, bob], chat) = club(7);
    let (eve, _) = world.sign_up("eve");
    let backup = world.back_up();
    world.chat(ada, add(chat, "eve"));
    world.chat(ada, leave(chat));
    world.chat(bob, leave(chat));
    world.sync(eve);
    restore(&mut world, &backup, &[ada, bob, eve]);
    // With no caches, they know nothing of what was lost.
    for (who, change) in [(ada, leave(chat)), (bob, add(chat, "eve"))] {
        world.rebuild(who);
        world.sync(who);
        world.chat(who, change);
    }
    world.restart(eve);
    world.run_for(2_000);
    assert!(admins::info(&mut world, eve, chat).left);
    assert!(admins::warnings(&world, eve).iter().any(|why| why.contains("does not count")));
}

/// Cyd sees ada go and misses her return, and is her successor, so no one can vouch for her.
fn successor_misses_the_admins_return() -> (World, Who) {
    let (mut world, [ada, bob, cyd], chat) = club(8);
    let backup = world.back_up();
    world.chat(ada, remove(chat, "bob"));
    world.sync(cyd);
    world.crash(cyd);
    world.chat(ada, add(chat, "bob"));
    world.sync(bob);
    restore(&mut world, &backup, &[]);
    world.chat(ada, leave(chat));
    wake(&mut world, cyd);
    world.run_for(30_000);
    (world, cyd)
}

#[test]
fn a_successor_can_send_although_it_slept_through_the_admins_return() {
    let (mut world, cyd) = successor_misses_the_admins_return();
    assert_eq!(
        world.send(cyd, "club", "hello").status,
        SendStatus::Saved,
        "the group stays silent"
    );
}

#[test]
fn a_return_outlasts_a_restore_although_its_account_slept_through_it_and_the_admin_left() {
    let (mut world, [ada, bob, cyd], chat) = club(9);
    let backup = world.back_up();
    world.chat(ada, remove(chat, "cyd"));
    world.sync(cyd);
    [bob, cyd].into_iter().for_each(|who| world.crash(who));
    world.chat(ada, add(chat, "cyd"));
    restore(&mut world, &backup, &[]);
    world.chat(ada, leave(chat));
    [bob, cyd].into_iter().for_each(|who| wake(&mut world, who));
    assert_eq!(members(&mut world, bob, chat), "bob cyd", "a member is put out");
}

/// Ada leaves after the backup, and bob, who is then the admin, adds her again.
fn admin_leaves_and_returns(seed: u64) -> (World, [Who; 3], ChatId, Backup) {
    let (mut world, [ada, bob, cyd], chat) = club(seed);
    let backup = world.back_up();
    world.chat(ada, leave(chat));
    world.chat(bob, add(chat, "ada"));
    (world, [ada, bob, cyd], chat, backup)
}

#[test]
fn an_admin_who_left_and_returned_does_not_get_the_post_back_by_a_restore() {
    for sleeper in [None, Some(0), Some(1), Some(2)] {
        let (mut world, all, chat, backup) = admin_leaves_and_returns(10);
        let asleep = Vec::from_iter(sleeper.map(|at| all[at]));
        for round in 0..2 {
            restore(&mut world, &backup, &asleep);
            asleep.iter().for_each(|&who| wake(&mut world, who));
            for who in all {
                assert_eq!(members(&mut world, who, chat), "bob cyd ada", "{sleeper:?} {round}");
                let text = format!("{round} from {}", who.0);
                world.say(who, "club", &text);
                all.iter().for_each(|&it| world.sync(it));
                assert_eq!(all.map(|it| reads(&mut world, it, &text)), [true; 3]);
            }
        }
    }
}

#[test]
fn an_admin_who_returned_and_has_succeeded_again_keeps_the_post() {
    let (mut world, [ada, bob], chat) = club(11);
    let backup = world.back_up();
    for (leaver, admin, name) in [(ada, bob, "ada"), (bob, ada, "bob")] {
        world.chat(leaver, leave(chat));
        world.chat(admin, add(chat, name));
    }
    restore(&mut world, &backup, &[]);
    assert_eq!([ada, bob].map(|who| members(&mut world, who, chat)), ["ada bob"; 2]);
}

#[test]
fn an_admin_who_left_and_returned_loses_the_post_although_it_writes_a_key_first() {
    let (mut world, [ada, bob, cyd], chat, backup) = admin_leaves_and_returns(12);
    restore(&mut world, &backup, &[ada, bob, cyd]);
    world.rebuild(ada);
    world.sync(ada);
    world.chat(ada, add(chat, "cyd"));
    [bob, cyd].into_iter().for_each(|who| wake(&mut world, who));
    world.say(bob, "club", "hello");
    assert_eq!(members(&mut world, cyd, chat), "bob cyd ada", "the wrong member is the admin");
}

#[test]
fn a_member_who_left_and_returned_does_not_get_its_seniority_back_by_a_restore() {
    let (mut world, [ada, bob, cyd], chat) = club(13);
    let backup = world.back_up();
    world.chat(bob, leave(chat));
    world.chat(ada, add(chat, "bob"));
    restore(&mut world, &backup, &[]);
    assert_eq!(members(&mut world, cyd, chat), "ada cyd bob", "the wrong member is next");
}

#[test]
fn someone_who_has_left_is_shown_as_out_of_a_group_that_is_founded_anew_without_them() {
    let (mut world, [ada, bob], _) = club(15);
    let before = world.back_up();
    let chat = world.create_group(ada, "later", &["bob"]);
    let with_bob = world.back_up();
    world.chat(bob, leave(chat));
    // The second restore comes before bob's leaving is back.
    refuse_returns(&mut world);
    restore(&mut world, &with_bob, &[ada]);
    restore(&mut world, &before, &[bob]);
    world.filter(|_, _| Verdict::Pass);
    [ada, bob].into_iter().for_each(|who| wake(&mut world, who));
    assert_eq!([ada, bob].map(|who| members(&mut world, who, chat)), ["ada"; 2]);
}

#[test]
fn a_successor_who_has_left_does_not_repeat_a_joining_whose_joiner_would_not_trust_it() {
    for adds_too in [false, true] {
        let (mut world, [ada, bob], chat) = club(17);
        let [dee, eve] = ["dee", "eve"].map(|name| world.sign_up(name).0);
        let backup = world.back_up();
        world.chat(ada, add(chat, "dee"));
        world.chat(ada, leave(chat));
        if adds_too {
            world.chat(bob, add(chat, "eve"));
        }
        world.chat(bob, leave(chat));
        restore(&mut world, &backup, &[ada]);
        wake(&mut world, ada);
        world.say(dee, "club", "hello");
        assert_eq!(members(&mut world, dee, chat), if adds_too { "dee eve" } else { "dee" });
        if adds_too {
            world.say(eve, "club", "hello");
        }
    }
}

#[test]
fn a_lost_return_is_repeated_by_a_successor_who_was_out_when_it_was_made() {
    for (is_removed, asleep) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, [ada, bob, cyd], chat) = club(18);
        let go = |world: &mut World, who, name| {
            match is_removed {
                true => world.chat(ada, remove(chat, name)),
                false => world.chat(who, leave(chat)),
            };
            world.run_for(500);
        };
        go(&mut world, cyd, "cyd");
        let backup = world.back_up();
        go(&mut world, bob, "bob");
        for change in [add(chat, "cyd"), add(chat, "bob"), leave(chat)] {
            world.chat(ada, change);
        }
        for round in 0..2 {
            restore(&mut world, &backup, asleep.then_some(ada).as_slice());
            if asleep {
                wake(&mut world, ada);
            }
            let lists = [bob, cyd].map(|who| members(&mut world, who, chat));
            assert!(
                lists == ["bob cyd"; 2] || lists == ["cyd bob"; 2],
                "a joining is lost: {lists:?} {is_removed} {asleep} {round}"
            );
            let text = format!("round {round}");
            world.say(cyd, "club", &text);
            world.sync(bob);
            assert!(reads(&mut world, bob, &text));
        }
    }
}

#[test]
fn a_successor_who_was_out_at_a_return_does_not_undo_the_departure_after_it() {
    for sees_it in [false, true] {
        let (mut world, [ada, bob, cyd], chat) = club(19);
        world.chat(cyd, leave(chat));
        world.run_for(500);
        let backup = world.back_up();
        world.chat(bob, leave(chat));
        world.chat(ada, add(chat, "cyd"));
        world.chat(ada, add(chat, "bob"));
        world.sync(bob);
        if !sees_it {
            world.crash(bob);
        }
        world.chat(ada, remove(chat, "cyd"));
        world.chat(ada, leave(chat));
        restore(&mut world, &backup, &[]);
        wake(&mut world, bob);
        world.run_for(5_000);
        assert_eq!(members(&mut world, bob, chat), "bob", "{sees_it}");
    }
}

/// Bob sees eve join, and both sleep from then on. Ada may remove eve, and a restore loses all that.
fn joiners_sleep_through_a_restore(is_removed: bool) -> (World, [Who; 3], ChatId, Backup) {
    let (mut world, [ada], chat) = club(20);
    let [bob, eve] = ["bob", "eve"].map(|name| world.sign_up(name).0);
    let backup = world.back_up();
    world.chat(ada, add(chat, "bob"));
    world.chat(ada, add(chat, "eve"));
    for who in [bob, eve] {
        world.sync(who);
        world.crash(who);
    }
    if is_removed {
        world.chat(ada, remove(chat, "eve"));
    }
    restore(&mut world, &backup, &[]);
    (world, [ada, bob, eve], chat, backup)
}

#[test]
fn a_successor_does_not_bring_back_someone_whose_removal_it_slept_through() {
    for (is_removed, wakes_first) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut world, [ada, bob, eve], chat, backup) =
            joiners_sleep_through_a_restore(is_removed);
        if wakes_first {
            wake(&mut world, bob);
            world.chat(ada, leave(chat));
        } else {
            world.chat(ada, leave(chat));
            wake(&mut world, bob);
        }
        wake(&mut world, eve);
        let all = if is_removed { "bob" } else { "bob eve" };
        assert_eq!(members(&mut world, bob, chat), all, "{wakes_first}");
        world.say(bob, "club", "hello");
        world.sync(eve);
        assert_eq!(reads(&mut world, eve, "hello"), !is_removed);
        restore(&mut world, &backup, &[]);
        assert_eq!(members(&mut world, bob, chat), all, "{wakes_first}");
    }
}

#[test]
fn a_successor_does_not_bring_back_someone_whose_removal_was_lost_with_the_admins_leaving() {
    for is_removed in [true, false] {
        let (mut world, [ada, bob, eve], chat, backup) =
            joiners_sleep_through_a_restore(is_removed);
        world.chat(ada, leave(chat));
        restore(&mut world, &backup, &[]);
        [bob, eve].into_iter().for_each(|who| wake(&mut world, who));
        assert_eq!(members(&mut world, bob, chat), if is_removed { "bob" } else { "bob eve" });
    }
}

#[test]
fn a_successor_whose_own_joining_was_kept_does_not_undo_a_removal_that_it_slept_through() {
    let (mut world, [ada, bob], chat) = club(21);
    let (eve, _) = world.sign_up("eve");
    let backup = world.back_up();
    world.chat(ada, add(chat, "eve"));
    for who in [bob, eve] {
        world.sync(who);
        world.crash(who);
    }
    world.chat(ada, remove(chat, "eve"));
    restore(&mut world, &backup, &[]);
    world.chat(ada, leave(chat));
    [bob, eve].into_iter().for_each(|who| wake(&mut world, who));
    assert_eq!(members(&mut world, bob, chat), "bob", "a removed member is back");
}

fn add_all(chat: ChatId, names: &[&str]) -> ChatCommand {
    let people = names.iter().map(|name| Person::Name((*name).into())).collect();
    ChatCommand::AddToGroup { chat: ChatRef::Id(chat), people }
}

fn sync_and_sleep(world: &mut World, devices: &[Who]) {
    for &who in devices {
        world.sync(who);
        world.crash(who);
    }
}

#[test]
fn a_successor_does_not_bring_back_someone_who_joined_before_it_or_with_it() {
    for records in [&[&["bob", "eve"][..]][..], &[&["eve"], &["bob"]]] {
        let (mut world, [ada], chat) = club(22);
        let [bob, eve] = ["bob", "eve"].map(|name| world.sign_up(name).0);
        let backup = world.back_up();
        records.iter().for_each(|names| _ = world.chat(ada, add_all(chat, names)));
        sync_and_sleep(&mut world, &[bob, eve]);
        world.chat(ada, remove(chat, "eve"));
        restore(&mut world, &backup, &[]);
        world.chat(ada, leave(chat));
        wake(&mut world, bob);
        assert_eq!(members(&mut world, bob, chat), "bob", "a removed member is back");
        world.say(bob, "club", "secret");
        wake(&mut world, eve);
        assert!(!reads(&mut world, eve, "secret"));
    }
}

#[test]
fn a_successor_does_not_bring_back_an_older_member_who_left_before_its_joining_was_repeated() {
    for has_admin_left_before in [false, true] {
        let (mut world, [ada, bob], chat) = club(23);
        let (eve, _) = world.sign_up("eve");
        let ([admin, old], name) =
            if has_admin_left_before { ([bob, ada], "ada") } else { ([ada, bob], "bob") };
        if has_admin_left_before {
            world.chat(ada, leave(chat));
            world.sync(bob);
            world.chat(bob, add(chat, name));
        }
        let backup = world.back_up();
        world.chat(admin, add(chat, "eve"));
        world.sync(eve);
        restore(&mut world, &backup, &[admin, eve]);
        world.chat(old, leave(chat));
        world.crash(old);
        [admin, eve].into_iter().for_each(|who| wake(&mut world, who));
        world.chat(admin, leave(chat));
        world.run_for(2_000);
        assert_eq!(members(&mut world, eve, chat), "eve", "{name} is back");
    }
}

#[test]
fn an_admin_who_leaves_hands_on_the_joining_of_an_account_that_the_restore_lost() {
    for (is_leaving_lost, is_bob_lost) in [(false, false), (true, false), (false, true)] {
        let (mut world, [ada], chat) = club(24);
        let kept = (!is_bob_lost).then(|| world.sign_up("bob").0);
        let backup = world.back_up();
        let bob = kept.unwrap_or_else(|| world.sign_up("bob").0);
        let [dee, eve] = ["dee", "eve"].map(|name| world.sign_up(name).0);
        world.chat(ada, add_all(chat, &["bob", "dee", "eve"]));
        sync_and_sleep(&mut world, &[bob, dee, eve]);
        world.chat(ada, remove(chat, "dee"));
        if is_leaving_lost {
            world.chat(ada, leave(chat));
        }
        restore(&mut world, &backup, &[]);
        if is_bob_lost {
            wake(&mut world, bob);
            world.run_for(30_000);
            world.crash(bob);
        }
        if !is_leaving_lost {
            world.chat(ada, leave(chat));
        }
        [dee, eve, bob].into_iter().for_each(|who| wake(&mut world, who));
        assert_eq!(members(&mut world, bob, chat), "bob eve", "{is_leaving_lost} {is_bob_lost}");
        world.say(bob, "club", "hello");
        [dee, eve].into_iter().for_each(|who| world.sync(who));
        assert!(reads(&mut world, eve, "hello") && !reads(&mut world, dee, "hello"));
    }
}

/// A restore loses a crowd of accounts with their joinings.
fn leave_a_lost_crowd(is_one_removed: bool) {
    let (mut world, [ada, bob], chat) = club(29);
    let backup = world.back_up();
    let mut names = Vec::from_iter((10..40).map(|n| format!("p{n}")));
    let crowd = Vec::from_iter(names.iter().map(|name| world.sign_up(name).0));
    world.chat(ada, add_all(chat, &Vec::from_iter(names.iter().map(String::as_str))));
    sync_and_sleep(&mut world, &[&[bob][..], &crowd].concat());
    if is_one_removed {
        world.chat(ada, remove(chat, &names.remove(0)));
    }
    restore(&mut world, &backup, &[]);
    world.chat(ada, leave(chat));
    crowd.into_iter().chain([bob]).for_each(|who| wake(&mut world, who));
    assert_eq!(members(&mut world, bob, chat), format!("bob {}", names.join(" ")));
}

#[test]
fn an_admin_leaves_in_time_although_the_restore_lost_a_crowd_of_accounts() {
    leave_a_lost_crowd(false);
}

#[test]
fn an_admin_leaves_a_lost_crowd_in_time_although_a_removal_was_lost_too() {
    leave_a_lost_crowd(true);
}

#[test]
fn an_admin_who_can_write_no_key_does_not_leave_a_lost_joining_behind() {
    for does_cyd_return in [true, false] {
        let (mut world, [ada, bob, cyd], chat) = club(30);
        let (spare, eve) = (world.link(&[cyd]), world.sign_up("eve").0);
        let backup = world.back_up();
        world.chat(ada, add(chat, "eve"));
        let device = world.keys(spare).1.id();
        world.call(cyd, Command::Remove(vec![device])).unwrap();
        world.crash(spare);
        world.say(ada, "club", "hello");
        sync_and_sleep(&mut world, &[bob, cyd, eve]);
        restore(&mut world, &backup, &[]);
        world.run_for(60_000);
        if does_cyd_return {
            wake(&mut world, cyd);
        } else {
            world.chat(ada, remove(chat, "cyd"));
        }
        world.chat(ada, leave(chat));
        [bob, eve].into_iter().for_each(|who| wake(&mut world, who));
        let expected = if does_cyd_return { "bob cyd eve" } else { "bob eve" };
        assert_eq!(members(&mut world, bob, chat), expected);
    }
}

#[test]
fn a_lost_joining_is_shown_as_void_if_the_admin_leaves_on_a_device_that_missed_it() {
    let (mut world, [ada, bob], chat) = club(25);
    let (laptop, eve) = (world.link(&[ada]), world.sign_up("eve").0);
    let backup = world.back_up_as_follower();
    sync_and_sleep(&mut world, &[laptop]);
    world.chat(ada, add(chat, "eve"));
    sync_and_sleep(&mut world, &[ada, bob, eve]);
    restore(&mut world, &backup, &[]);
    wake(&mut world, laptop);
    world.chat(laptop, leave(chat));
    [ada, bob, eve].into_iter().for_each(|who| wake(&mut world, who));
    for who in [bob, eve] {
        assert!(
            admins::warnings(&world, who).iter().any(|why| why.ends_with("can add @eve again"))
        );
    }
    world.chat(bob, add(chat, "eve"));
    assert_eq!(members(&mut world, eve, chat), "bob eve");
}

#[test]
fn a_successor_does_not_undo_a_removal_although_another_member_gives_the_admins_leaving_back() {
    let (mut world, [ada, bob, cyd], chat) = club(26);
    let (eve, _) = world.sign_up("eve");
    let backup = world.back_up();
    world.chat(ada, add(chat, "eve"));
    sync_and_sleep(&mut world, &[bob, eve]);
    world.chat(ada, remove(chat, "eve"));
    world.chat(ada, leave(chat));
    world.sync(cyd);
    restore(&mut world, &backup, &[ada, cyd]);
    wake(&mut world, cyd);
    world.crash(cyd);
    wake(&mut world, bob);
    assert_eq!(members(&mut world, bob, chat), "bob cyd", "a removed member is back");
}

#[test]
fn a_successor_does_not_undo_a_removal_that_it_slept_through_after_a_rollback() {
    for is_removed in [true, false] {
        let (mut world, [ada, bob], chat) = club(27);
        let (eve, _) = world.sign_up("eve");
        let disks = world.copy_disks();
        world.chat(ada, add(chat, "eve"));
        sync_and_sleep(&mut world, &[bob, eve]);
        if is_removed {
            world.chat(ada, remove(chat, "eve"));
        }
        world.roll_back(disks);
        world.sync(ada);
        world.chat(ada, leave(chat));
        [bob, eve].into_iter().for_each(|who| wake(&mut world, who));
        assert_eq!(members(&mut world, bob, chat), if is_removed { "bob" } else { "bob eve" });
    }
}

#[test]
fn a_joining_outlasts_the_leaving_of_an_admin_who_has_the_post_only_by_the_restore() {
    let (mut world, [ada, bob], chat) = club(28);
    let (eve, _) = world.sign_up("eve");
    let backup = world.back_up();
    world.chat(ada, leave(chat));
    world.sync(bob);
    world.chat(bob, add(chat, "ada"));
    sync_and_sleep(&mut world, &[ada]);
    world.chat(bob, add(chat, "eve"));
    sync_and_sleep(&mut world, &[bob, eve]);
    restore(&mut world, &backup, &[]);
    wake(&mut world, ada);
    world.chat(ada, leave(chat));
    [bob, eve].into_iter().for_each(|who| wake(&mut world, who));
    assert_eq!(members(&mut world, bob, chat), "bob eve");
    restore(&mut world, &backup, &[bob]);
    wake(&mut world, bob);
    assert_eq!(members(&mut world, bob, chat), "bob eve");
}

#[test]
fn a_successor_does_not_undo_a_removal_although_the_admins_leaving_overtakes_a_record() {
    let (mut world, [ada, bob, _], chat, _) = joiners_sleep_through_a_restore(true);
    world.sign_up("dee");
    wake(&mut world, bob);
    world.filter(|_, frame| match frame {
        Frame::Down(FromNode::Notice(Notice::Entry(stored)), _)
            if matches!(stored.entry.body, Body::Key(_)) =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.chat(ada, add(chat, "dee"));
    world.chat(ada, leave(chat));
    world.run_for(8_000);
    assert_eq!(members(&mut world, bob, chat), "bob dee", "a removed member is back");
}

#[test]
fn a_successor_does_not_undo_a_leaving_that_only_a_restored_admin_saw() {
    let (mut world, [ada, bob], chat) = club(29);
    let (eve, _) = world.sign_up("eve");
    let backup = world.back_up();
    world.chat(ada, leave(chat));
    world.sync(bob);
    ["ada", "eve"].into_iter().for_each(|name| _ = world.chat(bob, add(chat, name)));
    sync_and_sleep(&mut world, &[bob]);
    world.sync(eve);
    world.chat(eve, leave(chat));
    world.sync(ada);
    restore(&mut world, &backup, &[eve]);
    world.chat(ada, leave(chat));
    wake(&mut world, bob);
    assert_eq!(members(&mut world, bob, chat), "bob", "a member who left is back");
}
