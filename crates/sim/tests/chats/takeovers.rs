//! An owner removes those to whom her stolen device has given a group (G9).

use lanternpost_client::Command;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;

use super::admins::{appoint, demote, info, remove_in_absence};
use super::restores::{leave, restore, wake};
use super::*;

/// Ada's phone has handed her club to mal, who has brought eve in.
fn taken() -> (World, [Who; 5], ChatId) {
    let (mut world, [ada, bob], chat) = club(36);
    let [mal, eve] = ["mal", "eve"].map(|name| world.sign_up(name).0);
    let phone = world.link(&[ada]);
    world.sync(phone);
    for change in [add(chat, "mal"), appoint(chat, "mal"), demote(chat, "ada")] {
        world.chat(phone, change);
    }
    world.sync(mal);
    world.chat(mal, add(chat, "eve"));
    world.chat(mal, appoint(chat, "eve"));
    (world, [ada, bob, phone, mal, eve], chat)
}

fn is_refused(world: &mut World, who: Who, command: ChatCommand) -> bool {
    matches!(world.call(who, Command::Chat(command)), Err(lanternpost_client::Error::Refused(_)))
}

fn roles(world: &mut World, who: Who, chat: ChatId) -> String {
    world.sync(who);
    let all = info(world, who, chat).members.into_iter();
    Vec::from_iter(all.map(|it| it.name + if it.admin { "*" } else { "" })).join(" ")
}

#[test]
fn the_accomplice_goes_with_all_whom_it_brought_whether_or_not_the_owner_is_still_in() {
    for way_out in ["none", "left", "removed"] {
        let (mut world, [ada, bob, phone, mal, eve], chat) = taken();
        match way_out {
            "left" => _ = world.chat(phone, leave(chat)),
            "removed" => _ = world.chat(mal, remove(chat, "ada")),
            _ => {}
        }
        remove_in_absence(&mut world, ada, phone);
        world.chat(ada, remove(chat, "mal"));
        let left = if way_out == "none" { "ada bob*" } else { "bob*" };
        assert_eq!(roles(&mut world, bob, chat), left);
        assert!(is_refused(&mut world, mal, remove(chat, "bob")));
        world.chat(bob, add(chat, "ada"));
        world.say(bob, "club", "secret");
        world.run_for(1_000);
        let reads = [ada, mal, eve].map(|who| world.shown(who).contains(&"secret".into()));
        assert_eq!(reads, [true, false, false]);
    }
}

#[test]
fn it_takes_a_removed_device_and_touches_only_those_who_gained_and_only_once() {
    let (mut world, [ada, bob, phone, ..], chat) = taken();
    assert!(is_refused(&mut world, ada, remove(chat, "mal")));
    remove_in_absence(&mut world, ada, phone);
    assert!(is_refused(&mut world, ada, remove(chat, "bob")));
    world.chat(ada, demote(chat, "mal"));
    assert_eq!(roles(&mut world, ada, chat), "ada bob* mal");
    world.chat(ada, remove(chat, "mal"));
    world.chat(bob, add(chat, "mal"));
    assert!(is_refused(&mut world, ada, remove(chat, "mal")));
    assert_eq!(roles(&mut world, ada, chat), "ada bob* mal");
}

#[test]
fn a_handing_over_is_final_after_three_days() {
    let (mut world, [ada, bob, phone, ..], chat) = taken();
    world.skip(REMOVAL_WAIT_MS);
    world.run_for(2_000);
    remove_in_absence(&mut world, ada, phone);
    assert!(is_refused(&mut world, ada, remove(chat, "mal")));
    assert_eq!(roles(&mut world, bob, chat), "ada bob mal* eve*");
}

#[test]
fn a_member_gives_the_undoing_back_after_a_restore() {
    let (mut world, [ada, bob, phone, mal, _], chat) = taken();
    remove_in_absence(&mut world, ada, phone);
    let backup = world.back_up();
    world.chat(ada, remove(chat, "mal"));
    world.sync(bob);
    restore(&mut world, &backup, &[ada, bob]);
    wake(&mut world, bob);
    assert!(is_refused(&mut world, mal, remove(chat, "bob")));
    assert_eq!(roles(&mut world, bob, chat), "ada bob*");
}

#[test]
fn an_accomplice_who_has_removed_everyone_goes_too() {
    let (mut world, [ada, _, phone, mal, _], chat) = taken();
    for name in ["ada", "bob"] {
        world.chat(mal, remove(chat, name));
    }
    remove_in_absence(&mut world, ada, phone);
    for _ in 0..2 {
        world.chat(ada, remove(chat, "mal"));
    }
    assert!(is_refused(&mut world, mal, add(chat, "bob")));
}
