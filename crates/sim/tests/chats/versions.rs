//! Devices of different versions in one conversation.

use std::cell::Cell;
use std::rc::Rc;

use lanternpost_client::{ChatReply, Command, Content, Error, HeldFor, Message, Warning};
use lanternpost_wire::{Denial, OLDEST_VERSION, cbor::Unknown, next};

use super::admins::appoint;
use super::receiving::seal;
use super::restores::{leave, members};
use super::*;

fn update(world: &mut World, who: Who) {
    world.config(who).version = Some(next::VERSION);
    world.restart(who);
}

fn install_on_nodes(world: &mut World) {
    for node in world.node_ids() {
        world.kill_node(node);
        world.install(node, next::VERSION);
        world.start_node(node);
        world.run_for(2_000);
    }
}

/// As [`club`], with the next version active, and only ada updated.
fn mixed<const N: usize>(seed: u64) -> (World, [Who; N], ChatId) {
    let (mut world, devices, chat) = club::<N>(seed);
    install_on_nodes(&mut world);
    update(&mut world, devices[0]);
    world.sync(devices[0]);
    assert!(world.activate(1, next::VERSION));
    world.run_for(1_000);
    (world, devices, chat)
}

fn unread(world: &mut World, who: Who) -> Vec<(Content, bool)> {
    let command = ChatCommand::Unread { reader: "test".into(), limit: 99, take: true };
    let ChatReply::Messages(messages) = world.chat(who, command) else { panic!("no messages") };
    messages.into_iter().map(|Message { content, is_repair, .. }| (content, is_repair)).collect()
}

fn held(world: &mut World, who: Who) -> Vec<(ChatId, HeldFor)> {
    assert_eq!(world.call(who, Command::Sync).err(), Some(Error::Held));
    let ChatReply::Held(held) = world.chat(who, ChatCommand::Held) else { panic!("no list") };
    held.into_iter().map(|it| (it.chat, it.waits_for)).collect()
}

#[test]
fn a_kind_that_may_be_skipped_is_a_placeholder_that_opens_offline_after_an_update() {
    let (mut world, [ada, bob], chat) = mixed(1);
    let texts = ["one", "next: two", "three"];
    texts.iter().for_each(|text| _ = world.say(ada, "club", text));
    world.chat(ada, ChatCommand::LeaveGroup(chat.into()));
    world.sync(bob);
    assert!(log(&mut world, bob, chat)[1].entry.original.is_some(), "it has the new field");
    let shown = ["one".into(), Content::Unreadable, "three".into()].map(|it| (it, false));
    assert_eq!(unread(&mut world, bob), shown);
    world.restart(bob);
    assert_eq!(unread(&mut world, bob), []);

    world.filter(|_, _| Verdict::Drop);
    update(&mut world, bob);
    world.restart(bob);
    assert_eq!(unread(&mut world, bob), [("next: two".into(), true)]);
    world.filter(|_, _| Verdict::Pass);
    assert_eq!(world.texts(bob, "club"), texts);
    assert_eq!(unread(&mut world, bob), []);
}

#[test]
fn any_other_kind_stops_its_conversation_and_keeps_each_senders_order_until_an_update() {
    for (seed, is_online) in [(2, true), (3, false)] {
        let (mut world, [ada, bob, cyd], chat) = mixed(seed);
        update(&mut world, cyd);
        world.create_group(ada, "choir", &["bob"]);
        world.set_online(bob, is_online);
        world.say(cyd, "club", "one");
        world.say(ada, "choir", "before");
        world.say(ada, "club", "next! two");
        world.say(cyd, "club", "three");
        world.chat(ada, remove(chat, "cyd"));
        world.say(ada, "club", "four");
        world.say(ada, "@bob", "after");
        world.set_online(bob, true);
        let direct = ChatId::direct(&world.keys(ada).0, &world.keys(bob).0);
        for _ in 0..2 {
            let mut waits = held(&mut world, bob);
            waits.sort_by_key(|(_, what)| *what);
            assert_eq!(waits, [(direct, HeldFor::EarlierMessage), (chat, HeldFor::Update)]);
            assert_eq!(world.texts_while_holding(bob, "club"), ["one"]);
            assert_eq!(world.send(bob, &chat.to_string(), "no").cause, Some(Error::Upgrade));
            world.say(bob, "@ada", "yes");
            world.restart(bob);
        }
        let mut elsewhere = world.shown(bob);
        elsewhere.retain(|text| text != "one");
        assert_eq!(elsewhere, ["before"]);

        update(&mut world, bob);
        world.say(bob, &chat.to_string(), "five");
        assert_eq!(world.texts(bob, "club"), ["one", "next! two", "three", "four", "five"]);
        let order = ["four", "after"].map(|text| world.shown(bob).iter().position(|it| it == text));
        assert!(order[0].is_some() && order[0] < order[1]);
    }
}

#[test]
fn a_device_that_has_yet_to_read_up_to_a_stop_sends_nothing_after_it() {
    let (mut world, [ada, bob, cyd], chat) = mixed(10);
    update(&mut world, cyd);
    world.sync(cyd);
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Notice(Notice::Entry(_)), _) if who != ada => Verdict::Drop,
        Frame::Down(_, Some(Request::Read(read))) if who != ada && read.filter == Filter::All => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    say_all(&mut world, ada, "club", &["one", "next! two", "three"].map(String::from));
    assert_eq!(world.send(bob, &chat.to_string(), "no").cause, Some(Error::Upgrade));
    world.say(cyd, &chat.to_string(), "four");
    world.filter(|_, _| Verdict::Pass);
    assert_eq!(world.texts(ada, "club"), ["one", "next! two", "three", "four"]);
}

#[test]
fn a_device_that_has_yet_to_read_up_to_a_stop_changes_no_member_after_it() {
    for is_rekeyed in [false, true] {
        let (mut world, [ada, bob, cyd], chat) = mixed(11);
        world.chat(ada, appoint(chat, "bob"));
        update(&mut world, cyd);
        [bob, cyd].into_iter().for_each(|who| world.sync(who));
        world.filter(move |who, frame| match frame {
            Frame::Down(FromNode::Notice(Notice::Entry(_)), _) if who != ada => Verdict::Drop,
            _ => Verdict::Pass,
        });
        world.say(ada, "club", "next! one");
        if is_rekeyed {
            world.change(&[ada], Command::Rotate);
            world.say(ada, "club", "two");
        }
        let change = if is_rekeyed { appoint(chat, "cyd") } else { leave(chat) };
        assert_eq!(world.call(bob, Command::Chat(change)).err(), Some(Error::Upgrade));
        world.chat(cyd, leave(chat));
        world.release();
        assert_eq!(members(&mut world, ada, chat), "ada bob");
    }
}

#[test]
fn a_stop_outlasts_a_restore_only_if_its_entry_does() {
    for is_in_backup in [false, true] {
        let (mut world, [ada, bob], chat) = mixed(9);
        world.version = next::VERSION;
        let early = world.back_up();
        world.say(ada, "club", "next! one");
        let late = world.back_up();
        assert_eq!(held(&mut world, bob), [(chat, HeldFor::Update)]);
        world.restore(if is_in_backup { &late } else { &early });
        world.run_for(10_000);
        world.restart(bob);
        world.say(ada, "club", "two");
        if is_in_backup {
            assert_eq!(held(&mut world, bob), [(chat, HeldFor::Update)]);
            update(&mut world, bob);
        }
        world.say(bob, &chat.to_string(), "three");
        let texts = &["next! one", "two", "three"][usize::from(!is_in_backup)..];
        assert_eq!(world.texts(bob, "club"), texts);
    }
}

#[test]
fn a_device_can_be_removed_while_one_of_its_conversations_is_stopped() {
    let (mut world, [ada, bob], chat) = mixed(4);
    let phone = world.link(&[bob]);
    world.say(phone, &chat.to_string(), "one");
    world.say(ada, "club", "next! two");
    assert_eq!(held(&mut world, bob), [(chat, HeldFor::Update)]);
    world.remove(&[bob], phone);
    world.rebuild(ada);
    assert_eq!(world.texts(ada, "club"), ["one", "next! two"]);
}

#[test]
fn a_stop_that_the_store_made_up_ends_with_the_lie() {
    let (mut world, [ada, bob], chat) = club(5);
    let entries = log(&mut world, ada, chat);
    let forged = forge(&mut world, ada, &entries, |_| next::body(false, 1, b"x"));
    push(&mut world, bob, &forged);
    world.set_online(bob, false);
    world.say(ada, "club", "one");
    // Too long for the true entry to come with the heads.
    world.skip(24 * 60 * 60 * 1000);
    world.set_online(bob, true);
    assert_eq!(world.texts(bob, "club"), ["one"]);
    world.say(bob, &chat.to_string(), "two");
}

#[test]
fn nodes_refuse_kinds_and_fields_that_are_invented_or_not_yet_active() {
    let (mut world, [ada, _], chat) = club(6);
    world.say(ada, "club", "one");
    install_on_nodes(&mut world);
    let offer = |world: &mut World, change: &dyn Fn(&mut Entry)| {
        let (entries, (account, keys)) = (log(world, ada, chat), world.keys(ada));
        let mut entry = (*seal(world, ada, &entries, Some(b"\x01\0x")).entry).clone();
        change(&mut entry);
        entry.sign(keys.signing());
        let (attempt, seals, hints, key_record, run) = Default::default();
        let append = Append {
            attempt,
            entry: entry.into(),
            seals,
            hints,
            key_record,
            run,
            is_quiet: None,
            read_to: None,
            file: None,
            amends: None,
        };
        world.ask(1, account, &keys, Request::Append(append)).map(drop)
    };
    let unsupported = Err(Denial::Unsupported.into());
    for text in [b"field", b"next:", b"next!"] {
        assert_eq!(offer(&mut world, &|entry| next::rewrite(entry, text)), unsupported);
    }
    assert!(world.activate(1, next::VERSION));
    world.run_for(1_000);
    for skippable in [true, false] {
        let body = Body::Unknown { skippable, payload: Unknown::new(999, (1,)) };
        assert_eq!(offer(&mut world, &|entry| entry.body = body.clone()), unsupported);
    }
    assert_eq!(offer(&mut world, &|entry| next::rewrite(entry, b"next!")), Ok(()));
}

#[test]
fn a_newer_device_uses_its_version_only_once_that_is_active() {
    let (mut world, [ada, bob]) = people(7);
    let echoes = Rc::new(Cell::new(0));
    let counted = echoes.clone();
    world.filter(move |_, frame| {
        if let Frame::Down(FromNode::Answer { result, .. }, Some(Request::Unknown(_))) = frame {
            assert_eq!(*result, Ok(Answer::Turn(next::VERSION.into())));
            counted.set(counted.get() + 1);
        }
        Verdict::Pass
    });
    update(&mut world, ada);
    world.say(ada, "@bob", "next! on old nodes");
    install_on_nodes(&mut world);
    world.say(ada, "@bob", "next! on new nodes");
    assert_eq!((world.texts(bob, "@ada").len(), echoes.get()), (2, 0));
    assert!(world.activate(1, next::VERSION));
    world.run_for(1_000);
    assert_eq!(echoes.get(), 1);
}

#[test]
fn a_device_that_is_too_old_is_warned_and_goes_on_after_an_update() {
    let (mut world, [ada]) = people(8);
    world.config(ada).version = Some(OLDEST_VERSION - 1);
    world.restart(ada);
    world.run_for(1_000);
    let is_told = |it: &Event| matches!(it, Event::Warning(Warning::Failed(Error::TooOld)));
    assert!(world.events(ada).iter().any(is_told));
    update(&mut world, ada);
    world.say(ada, "@ada", "back");
}
