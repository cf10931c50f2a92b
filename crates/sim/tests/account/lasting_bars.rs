//! A bar that was reported outlasts a recovery, and what was called off stays off.

use lanternpost_client::{ChangeStatus, ChatCommand, ChatId, Command, Error, Person, SendStatus};
use lanternpost_sim::{BUCKET, Setup, Who, World};
use lanternpost_store::Restriction;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;

use crate::ledger::{BARRED, club, cut_ledger, cut_power, expel, has_read};
use crate::outvoting::restrict;
use crate::{assert_agree, removal};

/// The ledger fails, and `ada` bars her stolen device and Bob.
fn bar_both(world: &mut World, ada: Who, stolen: Who, chat: ChatId) {
    let remove = removal(world, stolen);
    for change in [remove, expel(chat, "bob")] {
        assert_eq!(world.call(ada, change).err(), Some(BARRED));
    }
}

/// Restores from the backup as it was before the outage, and from the whole ledger.
fn restore_after(world: &mut World, outage: impl FnOnce(&mut World)) {
    world.run_for(3_000);
    let backup = world.stop_following().expect("a backup");
    cut_ledger(world);
    outage(world);
    world.node_ids().into_iter().for_each(|id| world.cut_power(id));
    world.set_ledger_up(BUCKET, true);
    assert!(world.restore_with(&backup, Some(BUCKET)));
    world.await_whole_ledger();
}

fn add(chat: ChatId, name: &str) -> ChatCommand {
    ChatCommand::AddToGroup { chat: chat.into(), people: vec![Person::Name(name.into())] }
}

#[test]
fn trusted_disks_keep_their_bars_although_no_device_gives_them_back() {
    for (has_landed, is_retired) in [(false, false), (true, false), (false, true)] {
        let (mut world, [ada, stolen], [bob, cyd], chat) = club(31);
        let dee = world.sign_up("dee").0;
        match has_landed {
            true => world.hold_ledger_puts(),
            false => cut_ledger(&mut world),
        }
        world.crash(cyd);
        bar_both(&mut world, ada, stolen, chat);
        restrict(&mut world, dee, Restriction::Suspend);
        world.say(ada, "club", "secret");
        world.crash(ada);
        world.set_ledger_up(BUCKET, false);
        cut_power(&mut world);
        if is_retired {
            world.retire_ledger();
        }
        world.take_held_puts()(&mut world);
        world.trust_disks(&[]);
        world.run_for(5_000);
        world.set_ledger_up(BUCKET, true);
        world.run_for(30_000);

        let case = format!("{has_landed} {is_retired}");
        let synced = world.call(stolen, Command::Sync);
        assert!(matches!(synced, Err(Error::Removed { .. })), "{case}: {synced:?}");
        assert!(
            !has_read(&mut world, bob, "secret") && !has_read(&mut world, stolen, "secret"),
            "{case}"
        );
        assert_ne!(world.send(dee, "@cyd", "spam").status, SendStatus::Saved, "{case}");
        [ada, cyd].into_iter().for_each(|who| world.restart(who));
        assert_agree(&mut world, &[ada]);
        world.say(cyd, "club", "later");
        assert!(
            has_read(&mut world, ada, "later") && !has_read(&mut world, bob, "later"),
            "{case}"
        );
    }
}

#[test]
fn a_backup_from_the_time_of_an_outage_keeps_its_bars() {
    for ledger in [Some(BUCKET), None] {
        let (mut world, [ada, stolen], [bob, cyd], chat) = club(36);
        world.crash(cyd);
        cut_ledger(&mut world);
        bar_both(&mut world, ada, stolen, chat);
        world.say(ada, "club", "secret");
        world.crash(ada);
        world.run_for(3_000);
        let backup = world.stop_following().expect("a backup");
        world.node_ids().into_iter().for_each(|id| world.cut_power(id));
        world.set_ledger_up(BUCKET, true);
        if ledger.is_none() {
            *world.ledger_store(BUCKET) = Default::default();
        }
        assert_eq!(world.restore_with(&backup, ledger), ledger.is_some());
        world.run_for(30_000);
        let synced = world.call(stolen, Command::Sync);
        assert!(matches!(synced, Err(Error::Removed { .. })), "{ledger:?}: {synced:?}");
        assert!(!has_read(&mut world, bob, "secret"), "{ledger:?}");
        world.restart(ada);
        assert_eq!(world.change(&[ada], Command::Rotate), ChangeStatus::Done);
    }
}

#[test]
fn a_backup_s_waiting_expulsion_is_not_repeated_against_a_later_seat() {
    let (mut world, [ada], [bob, cyd], chat) = club(32);
    cut_ledger(&mut world);
    assert_eq!(world.call(ada, expel(chat, "bob")).err(), Some(BARRED));
    world.run_for(3_000);
    let backup = world.backup_so_far();
    world.set_ledger_up(BUCKET, true);
    world.run_for(10_000);
    world.chat(ada, add(chat, "bob"));
    world.stop_following();
    assert!(world.restore_with(&backup, Some(BUCKET)));
    world.await_whole_ledger();
    world.say(cyd, "club", "welcome back");
    assert!(has_read(&mut world, bob, "welcome back"));
}

#[test]
fn a_bar_that_a_restore_has_lost_returns_with_any_device_that_has_seen_it() {
    for (is_restarted, is_down_again) in [(false, false), (true, false), (true, true)] {
        let (mut world, [ada, laptop, stolen], [bob, cyd], chat) = club(33);
        restore_after(&mut world, |world| {
            bar_both(world, ada, stolen, chat);
            [laptop, cyd].into_iter().for_each(|who| world.sync(who));
            let away = [ada, stolen, bob, laptop, cyd];
            away[..if is_restarted { 5 } else { 3 }].iter().for_each(|who| world.crash(*who));
        });
        if is_down_again {
            cut_ledger(&mut world);
        }
        let case = format!("{is_restarted} {is_down_again}");
        if is_restarted {
            world.restart(cyd);
        }
        world.say(cyd, "club", "for the club");
        if is_restarted {
            world.restart(laptop);
        }
        world.sync(laptop);
        world.say(cyd, "@ada", "for ada");
        [stolen, bob].into_iter().for_each(|who| world.restart(who));
        assert!(!has_read(&mut world, bob, "for the club"), "{case}");
        assert!(!has_read(&mut world, stolen, "for ada"), "{case}");
        assert_ne!(world.send(stolen, "@cyd", "it is me").status, SendStatus::Saved, "{case}");

        world.set_ledger_up(BUCKET, true);
        world.run_for(10_000);
        world.restart(ada);
        world.sync(ada);
        assert_agree(&mut world, &[ada, laptop]);
    }
}

#[test]
fn a_device_that_keeps_a_bar_reads_its_messages_offline() {
    let (mut world, [ada], [_, cyd], chat) = club(38);
    cut_ledger(&mut world);
    assert_eq!(world.call(ada, expel(chat, "bob")).err(), Some(BARRED));
    world.sync(cyd);
    world.crash(cyd);
    world.node_ids().into_iter().for_each(|id| world.cut_power(id));
    world.restart(cyd);
    let began_ms = world.now_ms();
    world.chat(cyd, ChatCommand::Recorded { after: 0, limit: 100, only: None });
    assert!(world.now_ms() < began_ms + 100);
}

#[test]
fn a_lost_bar_does_not_return_once_it_has_ended() {
    let (mut world, [ada, laptop, tablet, found], [bob, cyd], chat) = club(34);
    let both = Command::Remove([tablet, found].map(|it| crate::id(&mut world, it)).into());
    restore_after(&mut world, |world| {
        for change in [both, expel(chat, "bob")] {
            assert_eq!(world.call(ada, change).err(), Some(BARRED));
        }
        for who in [laptop, cyd] {
            world.sync(who);
            world.crash(who);
        }
    });
    world.sync(ada);
    let Ok(lanternpost_client::Reply::Proposals(waiting)) = world.call(ada, Command::Proposals)
    else {
        panic!("no proposals");
    };
    world.call(ada, Command::Decline(waiting[0].proposal)).unwrap();
    world.run_for(10_000);
    world.chat(ada, add(chat, "bob"));
    for who in [laptop, cyd] {
        world.restart(who);
        world.sync(who);
    }
    world.say(cyd, "club", "all is well");
    for who in [bob, tablet, found] {
        assert!(has_read(&mut world, who, "all is well"), "{who:?}");
    }
}

#[test]
fn the_time_in_which_an_account_is_closed_does_not_count_for_a_thief() {
    for has_ledger in [false, true] {
        let (mut world, [phone, laptop, thief], _) = crate::ada_with(37);
        if has_ledger {
            world.use_bucket_ledger();
        }
        let (account, both) =
            (world.keys(thief).0, [phone, laptop].map(|it| crate::id(&mut world, it)));
        world.call(thief, Command::Remove(both.into())).unwrap();
        [phone, laptop, thief].into_iter().for_each(|who| world.crash(who));
        assert!(world.set_closed(account, "ada", true));
        world.skip(2 * REMOVAL_WAIT_MS);
        assert!(world.set_closed(account, "ada", false));
        world.skip(REMOVAL_WAIT_MS - 600_000);
        world.restart(thief);
        world.sync(thief);
        assert_eq!(world.status(thief).members.len(), 3);
        world.skip(1_200_000);
        world.sync(thief);
        assert_eq!(world.status(thief).members.len(), 1, "the wait never ends");
    }
}

#[test]
fn a_leaving_that_was_called_off_stays_off_after_a_restore() {
    let mut world = World::with(35, Setup { holds_resignations: true, ..Setup::default() });
    world.follow();
    world.use_bucket_ledger();
    let [phone, _] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    let (laptop, chat) = (world.link(&[phone]), world.create_group(phone, "club", &["bob"]));
    world.sync(laptop);
    let leave = Command::Chat(ChatCommand::LeaveGroup(chat.into()));
    assert!(matches!(world.call(phone, leave.clone()), Err(Error::ResignsLater { .. })));
    world.run_for(3_000);
    let backup = world.stop_following().expect("a backup");
    world.call(laptop, Command::WithdrawResignation(chat)).unwrap();
    assert!(world.restore_with(&backup, Some(BUCKET)));
    world.await_whole_ledger();
    let error = world.call(phone, leave).unwrap_err();
    assert!(error.to_string().contains("called this off"), "{error}");
}

#[test]
fn a_device_asks_again_for_what_its_shares_barred_in_an_outage_or_says_that_it_cannot() {
    for has_laptop in [false, true] {
        let mut world = World::new(37, 3);
        let ((ada, shares), bob) = (world.sign_up("ada"), world.sign_up("bob").0);
        let stolen = world.link(&[ada]);
        if has_laptop {
            world.link(&[ada]);
        }
        world.follow();
        world.use_bucket_ledger();
        restore_after(&mut world, |world| {
            // As a command does, which begins before its device is online.
            world.crash(ada);
            world.restart(ada);
            let error = world.call(ada, Command::Recover { shares, label: String::new() }).err();
            assert!(error.is_some_and(|it| it.is_unconfirmed()));
            world.crash(ada);
        });
        world.restart(ada);
        world.run_for(20_000);
        world.say(bob, "@ada", "secret");
        let is_told = format!("{:?}", world.events(ada)).contains("`lanternpost shares use` again");
        assert_eq!(is_told, has_laptop);
        assert!(is_told || !has_read(&mut world, stolen, "secret"));
    }
}
