//! What people see while the ledger is down, and after a recovery from it.

use lanternpost_client::{
    ChangeInfo, ChangeStatus, ChatCommand, ChatId, ChatRef, Command, Error, Event, Notice, Person,
    Reply, Warning,
};
use lanternpost_sim::{BUCKET, Frame, Verdict, Who, World};
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{Answer, Outage, Request};

use crate::{ada_with, assert_agree, change_status, removal};

pub(crate) const BARRED: Error = Error::Unwritten { has_barred: true };

/// Ada has `N` devices, and a group with Bob and Cyd. The cluster has a ledger.
pub(crate) fn club<const N: usize>(seed: u64) -> (World, [Who; N], [Who; 2], ChatId) {
    let (mut world, devices, _) = ada_with::<N>(seed);
    world.follow();
    world.use_bucket_ledger();
    let others = ["bob", "cyd"].map(|name| world.sign_up(name).0);
    let chat = world.create_group(devices[0], "club", &["bob", "cyd"]);
    devices.iter().chain(&others).for_each(|who| _ = world.say(*who, "club", "before"));
    (world, devices, others, chat)
}

pub(crate) fn cut_ledger(world: &mut World) {
    world.set_ledger_up(BUCKET, false);
    world.run_for(8_000);
}

/// Every node loses power, and starts again while the ledger is still down.
pub(crate) fn cut_power(world: &mut World) {
    world.node_ids().into_iter().for_each(|id| world.cut_power(id));
    world.run_for(10_000);
    world.node_ids().into_iter().for_each(|id| world.start_node(id));
    world.run_for(5_000);
}

/// A recovery drops what the ledger lacks.
fn drop_prepared(world: &mut World) {
    cut_power(world);
    world.trust_disks(&[]);
    world.run_for(5_000);
    world.set_ledger_up(BUCKET, true);
    world.await_whole_ledger();
}

pub(crate) fn restore(world: &mut World) {
    let backup = world.stop_following().expect("a backup");
    assert!(world.restore_with(&backup, Some(BUCKET)));
    world.await_whole_ledger();
}

pub(crate) fn has_read(world: &mut World, who: Who, text: &str) -> bool {
    world.call(who, Command::Sync).ok();
    world.shown(who).iter().any(|it| it == text)
}

pub(crate) fn expel(chat: ChatId, name: &str) -> Command {
    let (chat, people) = (ChatRef::Id(chat), vec![Person::Name(name.into())]);
    Command::Chat(ChatCommand::RemoveFromGroup { chat, people })
}

#[test]
fn without_the_ledger_changes_are_refused_with_the_cause_and_messages_go_on() {
    let (mut world, [ada], [bob, _], chat) = club(1);
    let dee = world.sign_up("dee").0;
    cut_ledger(&mut world);
    let (code, people) = (world.offer("ada").1, vec![Person::Name("dee".into())]);
    let changes = [
        Command::Rotate,
        Command::Approve { code },
        Command::Chat(ChatCommand::CreateGroup { title: "new".into(), people: people.clone() }),
        Command::Chat(ChatCommand::AddToGroup { chat: chat.into(), people }),
    ];
    for change in changes {
        let ticket = world.start(ada, change);
        world.run_for(100);
        let began_ms = world.now_ms();
        world.say(ada, "club", "meanwhile");
        assert!(world.now_ms() < began_ms + 1_500, "a message has waited for the ledger");
        assert_eq!(
            world.finish(ticket).err(),
            Some(Error::Unavailable(Outage::LedgerDown.to_string()))
        );
    }
    world.say(dee, "@bob", "a first message");
    assert!(has_read(&mut world, bob, "a first message"));
    world.set_ledger_up(BUCKET, true);
    assert_eq!(world.change(&[ada], Command::Rotate), ChangeStatus::Done);
}

#[test]
fn a_recovery_that_loses_the_end_of_a_confirmed_removal_holds_back_no_message() {
    let (mut world, [ada, stolen], [bob, _], _) = club(11);
    world.crash(bob);
    let say = |world: &mut World, text| ["club", "@bob"].map(|it| world.say(stolen, it, text));
    say(&mut world, "kept");
    world.run_for(3_000);
    let backup = world.backup_so_far();
    say(&mut world, "lost");
    let remove = removal(&mut world, stolen);
    assert_eq!(world.change(&[ada], remove), ChangeStatus::Confirmed);
    [ada, stolen].into_iter().for_each(|who| world.crash(who));
    world.stop_following();
    assert!(world.restore_with(&backup, Some(BUCKET)));
    world.await_whole_ledger();

    world.restart(bob);
    world.sync(bob);
    assert_eq!(world.shown(bob).iter().filter(|it| *it == "kept").count(), 2);
}

#[test]
fn a_thief_is_barred_without_the_ledger_and_is_removed_once_that_is_back() {
    for (is_dropped, has_noticed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, [ada, stolen], [bob, _], _) = club(2);
        world.set_ledger_up(BUCKET, false);
        world.run_for(if has_noticed { 8_000 } else { 0 });
        let remove = removal(&mut world, stolen);
        for _ in 0..2 {
            assert_eq!(world.call(ada, remove.clone()).err(), Some(BARRED));
        }
        assert!(
            world
                .events(ada)
                .iter()
                .any(|it| matches!(it, Event::Warning(Warning::Failed(BARRED))))
        );
        world.say(bob, "club", "secret");
        assert!(has_read(&mut world, ada, "secret") && !has_read(&mut world, stolen, "secret"));
        assert!(world.status(ada).removing);

        [ada, stolen].into_iter().for_each(|who| world.crash(who));
        match is_dropped {
            true => drop_prepared(&mut world),
            false => world.set_ledger_up(BUCKET, true),
        }
        world.run_for(5_000);
        world.restart(ada);
        world.sync(ada);
        world.crash(ada);
        world.restart(stolen);
        assert!(matches!(world.call(stolen, Command::Sync), Err(Error::Removed { .. })));
        world.restart(ada);
        assert_agree(&mut world, &[ada]);
    }
}

#[test]
fn a_sync_ends_at_its_deadline_while_a_removal_is_being_repeated() {
    let (mut world, [ada, stolen], ..) = club(11);
    cut_ledger(&mut world);
    let remove = removal(&mut world, stolen);
    assert_eq!(world.call(ada, remove).err(), Some(BARRED));
    world.filter(|_, frame| match frame {
        Frame::Up(call) if matches!(call.request, Request::Submit(_)) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    world.run_for(2_500);
    world.timeout_ms = 300;
    let began_ms = world.now_ms();
    world.call(ada, Command::Sync).ok();
    assert!(world.now_ms() <= began_ms + 310);
}

/// Ada's last device is stolen, and it takes `revoke` of her devices to remove one.
fn strict_club<const N: usize>(seed: u64, revoke: u8) -> (World, [Who; N], Who) {
    let (mut world, devices, [bob, _], _) = club(seed);
    let policy = Command::SetPolicy { grant: Some(revoke), revoke: Some(revoke) };
    assert_eq!(world.change(&devices[..2], policy), ChangeStatus::Done);
    (world, devices, bob)
}

/// `signers` ask in turn, and only the last one bars.
fn bar_together(world: &mut World, signers: &[Who], stolen: Who, bob: Who) {
    let (remove, (last, others)) =
        (removal(world, stolen), signers.split_last().expect("a signer"));
    for who in others {
        assert_eq!(world.call(*who, remove.clone()).err(), Some(Error::UnwrittenSignature));
    }
    let (early, late) = (format!("early for {stolen:?}"), format!("late for {stolen:?}"));
    world.say(bob, "club", &early);
    assert!(has_read(world, stolen, &early), "too few devices have barred another");
    assert_eq!(world.call(*last, remove).err(), Some(BARRED));
    world.say(bob, "club", &late);
    assert!(has_read(world, *last, &late) && !has_read(world, stolen, &late));
}

fn assert_removed(world: &mut World, owners: &[Who], stolen: Who) {
    world.run_for(20_000);
    owners.iter().for_each(|who| world.sync(*who));
    assert!(matches!(world.call(stolen, Command::Sync), Err(Error::Removed { .. })));
    assert!(!world.shown(stolen).contains(&format!("late for {stolen:?}")));
    assert_agree(world, owners);
}

#[test]
fn a_removal_that_needs_several_signatures_bars_without_the_ledger() {
    for (revoke, has_noticed, is_dropped) in
        [(2, true, false), (2, false, false), (2, true, true), (3, true, false)]
    {
        let (mut world, [phone, laptop, desktop, stolen], bob) = strict_club(12, revoke);
        world.set_ledger_up(BUCKET, false);
        world.run_for(if has_noticed { 8_000 } else { 0 });
        let owners = [phone, laptop, desktop];
        bar_together(&mut world, &owners[..revoke.into()], stolen, bob);
        world.crash(stolen);
        match is_dropped {
            true => drop_prepared(&mut world),
            false => world.set_ledger_up(BUCKET, true),
        }
        world.run_for(20_000);
        world.restart(stolen);
        assert_removed(&mut world, &owners, stolen);
    }
}

#[test]
fn signatures_bar_behind_a_ballot_that_no_one_has_seen_and_a_queue_that_the_thief_has_filled() {
    let (mut world, [phone, laptop, first, second], bob) = strict_club(13, 2);
    world.set_ledger_up(BUCKET, false);
    world.timeout_ms = 100;
    for _ in 0..12 {
        world.call(first, Command::Rotate).expect_err("the ledger is down");
    }
    world.timeout_ms = 10_000;
    for stolen in [first, second] {
        bar_together(&mut world, &[phone, laptop], stolen, bob);
    }
    world.set_ledger_up(BUCKET, true);
    for stolen in [first, second] {
        assert_removed(&mut world, &[phone, laptop], stolen);
    }
}

#[test]
fn a_device_that_has_taken_its_vote_back_can_bar_again_without_the_ledger() {
    let (mut world, [ada, tablet, stolen], [bob, _], _) = club(14);
    let both = Command::Remove([tablet, stolen].map(|it| crate::id(&mut world, it)).into());
    let Ok(ChangeStatus::Pending(vote)) = change_status(world.call(ada, both)) else { panic!() };
    world.call(ada, Command::Decline(vote)).unwrap();
    cut_ledger(&mut world);
    bar_together(&mut world, &[ada], stolen, bob);
    world.set_ledger_up(BUCKET, true);
    world.run_for(20_000);
    assert!(!has_read(&mut world, stolen, &format!("late for {stolen:?}")));
}

#[test]
fn a_removal_that_is_signed_several_times_is_announced_once() {
    let (mut world, [ada, laptop, stolen], ..) = club(15);
    let remove = removal(&mut world, stolen);
    world.set_ledger_up(BUCKET, false);
    let tickets = [(); 3].map(|()| world.start(ada, remove.clone()));
    world.run_for(4_000);
    world.set_ledger_up(BUCKET, true);
    tickets.into_iter().for_each(|it| _ = world.finish(it));
    assert_removed(&mut world, &[ada, laptop], stolen);
    for who in [ada, laptop] {
        let is_removal =
            |it: &Event| matches!(it, Event::Notice(Notice { change: ChangeInfo::Remove(_), .. }));
        assert_eq!(crate::count_events(&world, who, is_removal), 1);
    }
}

#[test]
fn a_removal_bars_an_accomplice_whose_link_no_one_has_seen() {
    let (mut world, [ada, stolen], [bob, _], _) = club(3);
    let (accomplice, code) = world.offer("ada");
    world.set_ledger_up(BUCKET, false);
    let link = world.call(stolen, Command::Approve { code });
    assert_eq!(link.err(), Some(Error::Unwritten { has_barred: false }));
    let remove = removal(&mut world, stolen);
    assert_eq!(world.call(ada, remove).err(), Some(BARRED));
    world.say(bob, "club", "secret");
    world.set_ledger_up(BUCKET, true);
    world.run_for(20_000);
    world.say(bob, "club", "secret");
    for thief in [stolen, accomplice] {
        assert!(!has_read(&mut world, thief, "secret"));
    }
    assert!(has_read(&mut world, ada, "secret"));
}

#[test]
fn a_member_is_barred_without_the_ledger_and_is_out_once_that_is_back() {
    for (is_dropped, is_leaving) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, [ada], [bob, cyd], chat) = club(4);
        cut_ledger(&mut world);
        let (author, change) = match is_leaving {
            true => (bob, Command::Chat(ChatCommand::LeaveGroup(chat.into()))),
            false => (ada, expel(chat, "bob")),
        };
        assert_eq!(world.call(author, change).err(), Some(BARRED));
        [ada, cyd].into_iter().for_each(|who| _ = world.say(who, "club", "secret"));
        assert!(has_read(&mut world, cyd, "secret") && !has_read(&mut world, bob, "secret"));

        world.crash(author);
        match is_dropped {
            true => drop_prepared(&mut world),
            false => world.set_ledger_up(BUCKET, true),
        }
        world.run_for(5_000);
        world.restart(author);
        world.sync(author);
        world.crash(author);
        world.say(cyd, "club", "later");
        [ada, bob].into_iter().for_each(|who| world.restart(who));
        assert!(has_read(&mut world, ada, "later") && !has_read(&mut world, bob, "later"));
        assert!(is_dropped || !has_read(&mut world, bob, "secret"));
        assert_ne!(
            world.send(bob, "club", "still here").status,
            lanternpost_client::SendStatus::Saved
        );
    }
}

#[test]
fn bars_and_their_changes_outlast_a_power_cut_although_no_one_asks_again() {
    for has_landed in [false, true] {
        let (mut world, [ada, stolen], [bob, cyd], chat) = club(9);
        let remove = removal(&mut world, stolen);
        match has_landed {
            true => world.hold_ledger_puts(),
            false => cut_ledger(&mut world),
        }
        for change in [expel(chat, "bob"), remove] {
            assert_eq!(world.call(ada, change).err(), Some(BARRED));
        }
        world.say(cyd, "club", "secret");
        world.crash(ada);
        world.set_ledger_up(BUCKET, false);
        cut_power(&mut world);
        world.take_held_puts()(&mut world);
        world.set_ledger_up(BUCKET, true);
        world.await_whole_ledger();
        world.say(cyd, "club", "later");
        for (who, text) in [(stolen, "secret"), (stolen, "later"), (bob, "secret"), (bob, "later")]
        {
            assert!(!has_read(&mut world, who, text), "{who:?} reads {text}: {has_landed}");
        }
        assert!(matches!(world.call(stolen, Command::Sync), Err(Error::Removed { .. })));
        world.restart(ada);
        assert!(has_read(&mut world, ada, "secret") && has_read(&mut world, ada, "later"));
    }
}

#[test]
fn a_member_waits_for_no_message_that_its_bar_has_kept_from_it() {
    for (is_added_again, is_away) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, [ada], [bob, cyd], chat) = club(10);
        world.say(cyd, "@bob", "hello");
        if is_away {
            world.crash(bob);
        }
        cut_ledger(&mut world);
        assert_eq!(world.call(ada, expel(chat, "bob")).err(), Some(BARRED));
        world.say(cyd, "club", "secret");
        world.say(cyd, "@bob", "meanwhile");
        world.say(cyd, "club", "secret");
        world.set_ledger_up(BUCKET, true);
        world.run_for(10_000);
        let mut due = vec!["meanwhile", "later"];
        if is_added_again {
            let people = vec![Person::Name("bob".into())];
            let add = ChatCommand::AddToGroup { chat: chat.into(), people };
            world.call(ada, Command::Chat(add)).unwrap();
            world.say(cyd, "club", "welcome back");
            due.push("welcome back");
        }
        world.say(cyd, "@bob", "later");
        if is_away {
            world.restart(bob);
        }
        world.run_for(5_000);
        for text in due {
            assert!(has_read(&mut world, bob, text), "{text}: {is_added_again} {is_away}");
        }
        assert!(!has_read(&mut world, bob, "secret") && world.status(bob).current);
    }
}

#[test]
fn an_expulsion_that_has_been_applied_is_not_repeated_against_a_later_seat() {
    let (mut world, [phone, laptop], [bob, _], chat) = club(5);
    cut_ledger(&mut world);
    assert_eq!(world.call(phone, expel(chat, "bob")).err(), Some(BARRED));
    world.crash(phone);
    world.set_ledger_up(BUCKET, true);
    world.run_for(5_000);
    let people = vec![Person::Name("bob".into())];
    world.chat(laptop, ChatCommand::AddToGroup { chat: chat.into(), people });
    world.restart(phone);
    world.run_for(10_000);
    world.say(phone, "club", "welcome back");
    assert!(has_read(&mut world, bob, "welcome back"));
}

#[test]
fn a_group_that_is_founded_as_the_ledger_fails_is_never_called_refused_and_comes_to_work() {
    let (mut world, [ada], [bob, _], _) = club(6);
    world.set_ledger_up(BUCKET, false);
    let (title, people) = ("new".into(), vec![Person::Name("bob".into())]);
    let founding = world.call(ada, Command::Chat(ChatCommand::CreateGroup { title, people }));
    assert_eq!(founding.err(), Some(Error::Unwritten { has_barred: false }));
    world.set_ledger_up(BUCKET, true);
    world.run_for(10_000);
    let chat = world.say(ada, "new", "it is there").chat;
    assert!(has_read(&mut world, bob, "it is there"));
    world.say(bob, &chat.to_string(), "so it is");
}

#[test]
fn a_recovery_from_a_whole_ledger_awaits_no_device_and_opens_no_dispute() {
    let (mut world, [phone, laptop, tablet], [bob, _], _) = club(7);
    let remove = removal(&mut world, tablet);
    [laptop, tablet].into_iter().for_each(|who| world.crash(who));
    restore(&mut world);
    let (account, keys) = world.keys(phone);
    assert_eq!(world.attendance(account, &keys), Default::default());
    let Ok(Answer::Pending(pending)) = world.ask(1, account, &keys, Request::Pending) else {
        panic!("no answer");
    };
    assert_eq!((pending.voters, pending.grants_wait_ms), (Vec::new(), None));
    world.say(bob, "club", "at once");
    assert!(has_read(&mut world, phone, "at once"));
    assert_eq!(world.change(&[phone], remove), ChangeStatus::Confirmed);
}

#[test]
fn a_pending_removal_outlasts_a_recovery_and_its_wait_starts_again() {
    let (mut world, [phone, lost, stolen], _, _) = club(8);
    world.remove(&[phone], lost);
    let remove = removal(&mut world, stolen);
    assert!(matches!(change_status(world.call(phone, remove)), Ok(ChangeStatus::Pending(_))));
    [phone, stolen].into_iter().for_each(|who| world.crash(who));
    world.skip(REMOVAL_WAIT_MS / 2);
    restore(&mut world);
    world.restart(stolen);
    assert!(matches!(world.call(stolen, Command::Sync), Err(Error::Barred { .. })));
    world.restart(phone);
    let Ok(Reply::Proposals(listed)) = world.call(phone, Command::Proposals) else {
        panic!("no proposals");
    };
    assert!(
        listed[0].must_connect.is_empty() && listed[0].wait_ms > Some(REMOVAL_WAIT_MS - 60_000)
    );
}
