//! Groups that versions 0.2.0 and 0.3.0 wrote go on as facts.

use super::admins::{admins, appoint, info, rename, story};
use super::by_hand::{OldGroup, Pen, Tale};
use super::restores::{leave, members, reads, restore, wake};
use super::*;

#[test]
fn an_old_group_keeps_its_members_admin_and_history_whatever_is_done_first() {
    for first in 0..4 {
        let (mut world, [ada, bob, cyd, dee], old @ OldGroup(chat)) = OldGroup::club(1);
        let [eve, fay] = ["eve", "fay"].map(|name| world.sign_up(name).0);
        world.say(ada, "club", "one");
        old.remove(&mut world, ada, dee);
        old.leave_as_in_0_2_0(&mut world, ada);
        old.add(&mut world, bob, eve);
        world.say(eve, "club", "two");
        match first {
            0 => old.leave(&mut world, cyd),
            1 => _ = world.chat(cyd, leave(chat)),
            2 => _ = world.chat(bob, remove(chat, "cyd")),
            _ => [add(chat, "fay"), remove(chat, "cyd")]
                .into_iter()
                .for_each(|it| _ = world.chat(bob, it)),
        }
        world.say(eve, "club", "three");
        for change in [add(chat, "fay"), add(chat, "dee"), appoint(chat, "eve")] {
            world.chat(bob, change);
        }
        world.say(fay, &chat.to_string(), "four");
        for who in [bob, dee, eve, fay] {
            let laptop = world.link(&[who]);
            for who in [who, laptop] {
                assert_eq!(members(&mut world, who, chat), "bob eve fay dee", "{first}");
                assert_eq!(admins(&mut world, who, chat), "bob eve");
            }
            assert_eq!(world.texts(who, "club"), world.texts(laptop, "club"));
        }
        assert_eq!(world.texts(bob, "club"), ["one", "two", "three", "four"]);
        assert_eq!(world.texts(cyd, "club"), ["one", "two"]);
        assert_eq!(world.texts(dee, "club"), ["one", "four"]);
        assert!(story(&mut world, bob, chat).contains(&"@bob added @eve".to_owned()));
        world.chat(eve, rename(chat, "choir"));
        let shown = info(&mut world, dee, chat);
        assert_eq!((shown.title.as_str(), shown.former_titles), ("choir", vec!["club".to_owned()]));
    }
}

#[test]
fn an_import_that_a_restore_has_lost_is_given_back_with_the_changes_after_it() {
    let (mut world, [ada, bob, cyd], OldGroup(chat)) = OldGroup::club(2);
    let (dee, backup) = (world.sign_up("dee").0, world.back_up());
    for change in [remove(chat, "cyd"), add(chat, "dee"), leave(chat)] {
        world.chat(ada, change);
    }
    restore(&mut world, &backup, &[ada, cyd]);
    world.say(bob, "club", "after");
    wake(&mut world, cyd);
    assert!(reads(&mut world, dee, "after") && !reads(&mut world, cyd, "after"));
    assert_eq!(members(&mut world, dee, chat), "bob dee");
}

#[test]
fn whoever_saw_an_old_departure_that_a_restore_has_lost_sends_nothing_until_it_is_made_again() {
    for is_imported in [false, true] {
        let (mut world, [ada, bob, cyd], old @ OldGroup(chat)) = OldGroup::club(3);
        let backup = world.back_up();
        old.remove(&mut world, ada, cyd);
        if is_imported {
            world.chat(ada, appoint(chat, "bob"));
        }
        restore(&mut world, &backup, &[ada, cyd]);
        for _ in 0..2 {
            let status = world.send(bob, "club", "secret").status;
            assert!(
                matches!(&status, SendStatus::Refused(why) if why.contains("@cyd")),
                "{status:?}"
            );
            world.restart(bob);
        }
        [ada, cyd].into_iter().for_each(|who| wake(&mut world, who));
        world.chat(ada, remove(chat, "cyd"));
        world.say(bob, "club", "after");
        assert!(reads(&mut world, ada, "after") && !reads(&mut world, cyd, "after"));
    }
}

#[test]
fn an_import_must_have_the_members_that_the_old_records_give() {
    for is_rebuilt in [false, true] {
        let (mut world, [ada, bob], OldGroup(chat)) = OldGroup::club(4);
        let (eve, mut tale) = (world.sign_up("eve").0, Tale::begin(&mut world, bob, chat));
        let Body::Key(record) = &tale.log[0].entry.body else { panic!("no record") };
        let accounts = [ada, bob, eve].map(|who| world.keys(who).0);
        let members = lanternpost_wire::Members::founded(record.origin, &accounts[0], &accounts);
        let import = lanternpost_group::Fact::import(&members.expect("ada made it"));
        tale.add(&Pen::of(&mut world, eve), import.expect("a group"));
        assert_eq!(tale.fools(&mut world, bob, eve, is_rebuilt), (false, false));
    }
}

#[test]
fn an_old_leaving_stays_in_the_log_once_the_group_has_facts() {
    for returns in [false, true] {
        let (mut world, [ada, bob, cyd], old @ OldGroup(chat)) = OldGroup::club(5);
        old.leave(&mut world, ada);
        world.chat(bob, if returns { add(chat, "ada") } else { rename(chat, "choir") });
        for who in [bob, cyd, world.link(&[cyd])] {
            let log = story(&mut world, who, chat);
            assert_eq!(log[log.len() - 2], "@ada left or was removed", "{log:?}");
        }
    }
}
