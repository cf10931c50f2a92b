//! A device that holds a saved message back is not current, and says what it waits for.

use lanternpost_client::{ChangeStatus, ChatReply, Command, Error, HeldFor};
use lanternpost_wire::Target;

use super::*;

fn held(world: &mut World, who: Who) -> Vec<(HeldFor, String)> {
    let ChatReply::Held(held) = world.chat(who, ChatCommand::Held) else { panic!("no list") };
    held.into_iter().map(|it| (it.waits_for, it.name)).collect()
}

/// The device's reports of whether it is current and of what it holds, from event number `from`.
fn reports(world: &World, who: Who, from: usize) -> Vec<&'static str> {
    let report = |event: &Event| match event {
        Event::Current => Some("current"),
        Event::Holding => Some("holding"),
        Event::Behind => Some("behind"),
        Event::Chat(ChatEvent::Held { held, .. }) => {
            Some(["held", "released"][usize::from(held.is_empty())])
        }
        _ => None,
    };
    let mut reports: Vec<_> = world.events(who)[from..].iter().filter_map(report).collect();
    reports.dedup();
    reports
}

fn sync_error(world: &mut World, who: Who) -> Option<Error> {
    world.call(who, Command::Sync).err()
}

/// Has `by` remove `target`, and loses every chain end.
pub(super) fn remove_without_cuts(world: &mut World, by: Who, target: Who) -> Command {
    on_appends(world, by, Verdict::Drop, |append| {
        matches!(append.entry.body, Body::ChainEnd { .. })
    });
    let remove = Command::Remove(vec![world.keys(target).1.id()]);
    world.start(by, remove.clone());
    world.run_for(500);
    remove
}

#[test]
fn a_message_that_waits_for_a_removal_keeps_the_device_from_being_current() {
    let (mut world, [ada, bob], _) = club(1);
    let phone = world.link(&[ada]);
    world.crash(bob);
    world.change(&[phone], Command::Rotate);
    world.say(phone, "club", "last words");
    remove_without_cuts(&mut world, ada, phone);
    world.crash(ada);
    world.release();

    let from = world.events(bob).len();
    world.restart(bob);
    for _ in 0..2 {
        assert_eq!(sync_error(&mut world, bob), Some(Error::Held));
        assert_eq!(held(&mut world, bob), [(HeldFor::Removal, "ada".into())]);
        let status = world.status(bob);
        assert_eq!((status.current, status.account_current), (false, true));
        world.run_for(60_000);
    }
    assert_eq!(reports(&world, bob, from), ["held", "holding"]);
    assert!(world.shown(bob).is_empty());

    world.restart(ada);
    world.run_for(5_000);
    assert_eq!(world.shown(bob), ["last words"]);
    assert_eq!(reports(&world, bob, from), ["held", "holding", "released", "current"]);
    assert!(world.status(bob).current);
}

#[test]
fn an_unfinished_removal_that_hides_no_message_leaves_the_device_current() {
    let (mut world, [ada, bob]) = people(2);
    let phone = world.link(&[ada]);
    world.crash(bob);
    world.create_group(phone, "club", &["bob"]);
    remove_without_cuts(&mut world, ada, phone);
    world.restart(bob);
    world.sync(bob);
    assert_eq!(held(&mut world, bob), []);
}

#[test]
fn a_removal_that_is_never_finished_costs_a_new_device_only_what_the_removed_one_signed() {
    let (mut world, [ada, bob], _) = club(8);
    let (cyd, shares) = world.sign_up("cyd");
    let phone = world.link(&[ada]);
    let chat = world.create_group(ada, "work", &["bob", "cyd"]);
    world.create_group(phone, "by phone", &["bob", "cyd"]);
    ["work", "@cyd"].into_iter().for_each(|chat| _ = world.say(phone, chat, "held"));
    world.say(ada, "work", "from ada");
    world.say(bob, "work", "from bob");
    remove_without_cuts(&mut world, ada, phone);
    world.crash(ada);
    world.release();

    let (linked, code) = world.offer("cyd");
    world.change(&[cyd], Command::Approve { code });
    world.call(linked, Command::Joined).expect("it is in");
    let mut texts = vec!["from ada", "from bob"];
    let mut carry_on = |world: &mut World, new: Who| {
        assert_eq!(world.texts_while_holding(new, "work"), texts);
        assert_eq!(held(world, new), vec![(HeldFor::Removal, "ada".to_owned()); 2]);
        ["work", "@ada", "@bob"].into_iter().for_each(|chat| _ = world.say(new, chat, "hello"));
        texts.push("hello");
        // For all that anyone can tell, a thief chose these members.
        let sent = world.send(new, "by phone", "secret");
        assert!(matches!(sent.status, SendStatus::Refused(why) if why.contains("removal")));
    };
    carry_on(&mut world, linked);
    let recovered = world.add_device();
    let recover = Command::Recover { shares, label: "new".into() };
    world.call(recovered, recover).expect("it is recovered");
    carry_on(&mut world, recovered);

    world.restart(ada);
    world.run_for(10_000);
    assert!(world.texts(recovered, &chat.to_string()).contains(&"held".to_owned()));
    world.say(recovered, "by phone", "at last");
}

#[test]
fn a_sync_that_finishes_its_own_accounts_removal_ends_current() {
    let (mut world, [ada, _], _) = club(3);
    let (phone, laptop) = (world.link(&[ada]), world.link(&[ada]));
    world.crash(laptop);
    world.say(phone, "club", "last words");
    remove_without_cuts(&mut world, ada, phone);
    world.crash(ada);
    world.release();
    world.restart(laptop);
    assert_eq!(world.texts(laptop, "club"), ["last words"]);
}

/// Bob has left, so the chain end reaches his tablet only in a proof, and it names an epoch that the
/// tablet has not heard of. The tablet has had an empty proof before.
#[test]
fn a_proof_that_needs_facts_is_asked_for_again_before_the_sync_ends() {
    for seed in 0..10 {
        let (mut world, [ada, bob], chat) = club(seed);
        let (phone, tablet) = (world.link(&[ada]), world.link(&[bob]));
        world.set_online(tablet, false);
        world.change(&[phone], Command::Rotate);
        world.say(phone, "club", "last words");
        world.chat(bob, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
        let remove = remove_without_cuts(&mut world, ada, phone);
        world.set_online(tablet, true);
        assert_eq!(sync_error(&mut world, tablet), Some(Error::Held));
        world.run_for(20_000);
        world.set_online(tablet, false);

        world.restart(ada);
        world.change(&[ada], Command::Rotate);
        world.release();
        world.disconnect(ada);
        assert_eq!(world.change(&[ada], remove), ChangeStatus::Confirmed);
        world.set_online(tablet, true);
        let began_ms = world.now_ms();
        assert_eq!(world.texts(tablet, "club"), ["last words"]);
        assert!(world.now_ms() - began_ms < 1_000, "it sat out a pause between tries");
    }
}

#[test]
fn a_device_that_was_current_says_when_facts_do_not_come() {
    let (mut world, [ada, bob], _) = club(4);
    // A move to his home node would be reported instead.
    world.run_for(5_000);
    let (account, from) = (world.keys(ada).0, world.events(bob).len());
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Answer { result, .. }, Some(Request::Facts { account: of, .. }))
            if who == bob && *of == account =>
        {
            *result = Err(lanternpost_wire::Failure::Unknown);
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    world.change(&[ada], Command::Rotate);
    world.say(ada, "club", "under a new epoch");
    world.run_for(3_000);
    assert_eq!(reports(&world, bob, from), ["behind", "held"]);
    assert_eq!(held(&mut world, bob), [(HeldFor::Facts, "ada".into())]);
    assert_eq!(sync_error(&mut world, bob), Some(Error::NotCurrent));
    assert!(!world.status(bob).current);
    world.release();
    assert_eq!(world.texts(bob, "club"), ["under a new epoch"]);
}

#[test]
fn hints_that_go_round_in_a_circle_hold_nothing_back() {
    let (mut world, [ada, bob], club) = club(5);
    world.say(ada, "@bob", "hello");
    world.sync(bob);
    world.crash(bob);
    let direct = world.say(ada, "@bob", "one").chat;
    world.say(ada, "club", "two");
    let later = Target {
        chat: club,
        seq: log(&mut world, ada, club).len() as u64,
        entry: Default::default(),
        rank: 0,
    };
    world.filter(move |_, frame| {
        if let Some(entries) = fetched(frame) {
            let first = entries.iter_mut().filter(|it| it.entry.chat == direct);
            first.for_each(|it| it.hints = vec![later]);
        }
        Verdict::Pass
    });
    world.restart(bob);
    world.sync(bob);
    assert_eq!(world.shown(bob).len(), 3);
}

/// Leaves the account of `phone` unsettled.
fn remove_itself(world: &mut World, phone: Who) {
    let device = world.keys(phone).1.id();
    world.change(&[phone], Command::Remove(vec![device]));
}

#[test]
fn a_sync_settles_the_account_before_it_ends() {
    let (mut world, [ada]) = people(6);
    let phone = world.link(&[ada]);
    world.set_online(ada, false);
    remove_itself(&mut world, phone);
    world.set_online(ada, true);
    world.sync(ada);
    world.set_online(ada, false);
    assert!(world.status(ada).key_check.is_some());
}

#[test]
fn a_rotation_that_never_left_does_not_outdate_devices_that_have_synced_since() {
    let (mut world, [ada]) = people(7);
    let (phone, laptop) = (world.link(&[ada]), world.link(&[ada]));
    world.set_online(laptop, false);
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who == ada && matches!(call.request, Request::Submit(_)) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    remove_itself(&mut world, phone);
    world.run_for(400);
    world.set_online(ada, false);
    world.release();
    world.set_online(laptop, true);
    world.sync(laptop);
    let root = world.status(laptop).root;
    world.set_online(ada, true);
    world.run_for(5_000);
    assert_eq!(world.status(ada).root, root);
}

#[test]
fn a_message_that_waits_is_reported_however_often_the_device_reconnects() {
    let (mut world, [ada, bob], _) = club(41);
    let direct = world.say(ada, "@bob", "hello").chat;
    world.sync(bob);
    world.stop(bob);
    world.say(ada, "@bob", "first");
    world.say(ada, "club", "second");
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who == bob => match &mut call.request {
            Request::Read(read) if read.chat == direct => Verdict::Drop,
            Request::ChangesSince { backlog, .. } => {
                *backlog = None;
                Verdict::Pass
            }
            _ => Verdict::Pass,
        },
        _ => Verdict::Pass,
    });
    world.restart(bob);
    for _ in 0..6 {
        world.run_for(1_000);
        world.say(ada, "club", "more");
        world.run_for(100);
        world.set_online(bob, false);
        world.run_for(10);
        world.set_online(bob, true);
    }
    world.run_for(1_000);
    assert_eq!(held(&mut world, bob), [(HeldFor::EarlierMessage, "ada".into())]);
}

/// A `watch` says `ready` once its sync has ended, and the list is all that qualifies that.
#[test]
fn a_conversation_is_released_only_once_all_that_it_held_has_been_shown() {
    let (mut world, [ada, bob], _) = club(42);
    let phone = world.link(&[ada]);
    let direct = world.say(ada, "@bob", "hello").chat;
    world.sync(bob);
    world.crash(bob);
    world.change(&[phone], Command::Rotate);
    for (chat, text) in [("club", "one"), ("@bob", "two"), ("club", "three")] {
        world.say(phone, chat, text);
    }
    let remove = remove_without_cuts(&mut world, ada, phone);
    world.run_for(1_000);
    withhold(&mut world, bob, move |it| {
        it.entry.chat == direct || matches!(it.entry.body, Body::ChainEnd { .. })
    });
    world.restart(bob);
    assert!(world.run_until(5_000, |world| reports(world, bob, 0).last() == Some(&"holding")));

    withhold(&mut world, bob, move |it| it.entry.chat == direct);
    world.disconnect(ada);
    world.start(ada, remove);
    assert!(world.run_until(30_000, |world| world.shown(bob).len() > 1));
    assert_eq!(world.shown(bob), ["hello", "one"]);
    assert_ne!(held(&mut world, bob), [], "\"three\" still waits");

    world.release();
    world.sync(bob);
    assert_eq!((world.shown(bob).len(), held(&mut world, bob)), (4, vec![]));
}
