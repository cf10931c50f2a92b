//! Facts that reach the store after all devices have agreed without them.

use lanternpost_client::{Command, Error, Event, Quorum, SendStatus, Signer};
use lanternpost_identity::{Journal, MemoryKv};
use lanternpost_sim::{Who, World};
use lanternpost_wire::{Answer, Request};

use crate::restores::restore;
use crate::{ada_with, assert_agree, count_events, hold_submissions, removal};

#[test]
fn a_thiefs_one_removal_counts_once_although_a_contact_brings_it_back_late() {
    for seed in 0..8 {
        let (mut world, [phone, laptop, victim, stolen], _) = ada_with(seed);
        let (bob, _) = world.sign_up("bob");
        world.say(bob, "@ada", "before");
        let (backup, evict) = (world.back_up(), removal(&mut world, victim));
        [phone, laptop, victim].into_iter().for_each(|who| world.crash(who));
        world.change(&[stolen], evict);
        world.say(bob, "@ada", "lost");
        [stolen, bob].into_iter().for_each(|who| world.crash(who));
        restore(&mut world, &backup);
        world.rebuild(stolen);
        [phone, laptop, victim].into_iter().for_each(|who| world.restart(who));
        world.remove(&[phone, laptop], stolen);
        assert_agree(&mut world, &[phone, laptop, victim]);

        world.restart(bob);
        world.say(bob, "@ada", "after");
        assert_agree(&mut world, &[phone, laptop]);
        for who in [phone, laptop] {
            assert_eq!(world.shown(who), ["before", "after"], "seed {seed}");
        }
        for who in [victim, stolen] {
            assert!(world.status(who).removed, "seed {seed}");
            assert!(!world.shown(who).contains(&"after".into()), "seed {seed}");
        }
        assert_ne!(world.send(stolen, "@bob", "thief").status, SendStatus::Saved);
        world.say(phone, "@bob", "reply");
        assert_eq!(world.texts(bob, "@ada").last().unwrap(), "reply");
    }
}

#[test]
fn an_unconfirmed_recovery_that_lands_during_a_replacement_leaves_the_old_shares_in_force() {
    for (seed, after_ms) in (0..8).flat_map(|seed| [(seed, 0), (seed, 500)]) {
        let (mut world, [phone], shares) = ada_with(seed);
        world.say(phone, "@ada", "note");
        let hopeful = world.add_device();
        hold_submissions(&mut world);
        let recover = Command::Recover { shares: shares.clone(), label: "new".into() };
        assert_eq!(world.call(hopeful, recover).unwrap_err(), Error::Unconfirmed);
        assert_agree(&mut world, &[phone]);

        world.set_online(phone, false);
        let (replace, _) = world.replacement(&shares, Quorum::default());
        let ticket = world.start(phone, replace);
        world.release();
        world.run_for(200 + after_ms);
        world.set_online(phone, true);
        let outcome = world.finish(ticket);
        assert!(matches!(outcome, Err(Error::Refused(_) | Error::Removed { .. })), "{outcome:?}");
        let by_shares =
            |event: &Event| matches!(event, Event::Removed { by } if by == &[Signer::Recovery]);
        assert_eq!(count_events(&world, phone, by_shares), 1, "seed {seed}");
        let heir = world.recover(&shares);
        assert_eq!(world.texts(heir, "@ada"), ["note"]);
        assert_agree(&mut world, &[heir]);
    }
}

fn stored_journal(world: &mut World, who: Who) -> Journal {
    let (account, keys) = world.keys(who);
    let answer = world.ask(1, account, &keys, Request::Facts { account, after: 0 });
    let Ok(Answer::Facts(page)) = answer else { panic!("no facts: {answer:?}") };
    let mut journal = Journal::new(account);
    journal.insert(&mut MemoryKv::new(), page.facts);
    journal
}

#[test]
fn members_agree_with_the_store_once_they_have_merged_a_rotation_that_a_contact_gave_back() {
    for seed in 0..8 {
        let (mut world, [phone, laptop, author], _) = ada_with(seed);
        let (bob, _) = world.sign_up("bob");
        world.say(bob, "@ada", "before");
        let backup = world.back_up();
        [phone, laptop].into_iter().for_each(|who| world.crash(who));
        world.change(&[author], Command::Rotate);
        world.say(bob, "@ada", "lost");
        [author, bob].into_iter().for_each(|who| world.crash(who));
        restore(&mut world, &backup);
        world.rebuild(author);
        [phone, laptop].into_iter().for_each(|who| world.restart(who));
        world.change(&[phone], Command::Rotate);
        let before = assert_agree(&mut world, &[phone, laptop, author]);
        assert_eq!(before.root, stored_journal(&mut world, phone).root());

        world.restart(bob);
        world.say(bob, "@ada", "after");
        let after = assert_agree(&mut world, &[phone, laptop, author]);
        assert_eq!(after.epoch, before.epoch + 1, "seed {seed}: the heads were not merged once");
        assert_eq!(after.root, stored_journal(&mut world, phone).root());
        for who in [phone, laptop] {
            assert_eq!(world.shown(who), ["before", "after"], "seed {seed}");
        }
    }
}
