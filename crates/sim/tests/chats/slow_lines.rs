//! Large things pass a slow line, and hold up no removal meanwhile (L3, L4, P5).

use lanternpost_client::{ChangeStatus, Command, Reply};

use super::*;

const FAST: u64 = 100 << 20;

/// Ada and Bob, and the names of so many others, who are away.
fn crowd(count: usize) -> (World, [Who; 2], Vec<String>, Vec<Who>) {
    let (mut world, devices) = people(1);
    let names = Vec::from_iter((0..count).map(|number| format!("user{number}")));
    let others = Vec::from_iter(names.iter().map(|name| world.sign_up(name).0));
    others.iter().for_each(|who| world.stop(*who));
    (world, devices, names, others)
}

/// A group of 62 whose key is stale, and Bob on a line where a new one takes 40 s. He has a second device.
fn stale_group() -> (World, [Who; 3]) {
    let (mut world, [ada, bob], names, others) = crowd(60);
    let stolen = world.link(&[bob]);
    let names = Vec::from_iter(names.iter().map(String::as_str).chain(["bob"]));
    world.create_group(ada, "club", &names);
    for who in [bob, stolen] {
        world.sync(who);
        world.say(who, "club", "hello");
        world.say(who, "@ada", "hello");
    }
    world.stop(ada);
    world.restart(others[0]);
    world.call(others[0], Command::Rotate).expect("it rotates");
    world.stop(others[0]);
    world.run_for(2_000);
    world.set_line(bob, [2_000, FAST]);
    (world, [ada, bob, stolen])
}

#[test]
fn one_send_gets_a_large_groups_key_through_a_slow_line_and_other_texts_pass_it() {
    let (mut world, [ada, bob, _]) = stale_group();
    let (began_ms, send) = (world.now_ms(), world.start_send(bob, "club", "under a new key"));
    world.run_for(15_000);
    world.say(bob, "@ada", "meanwhile");
    assert!(world.now_ms() < began_ms + 21_000 && world.reply(send).is_none());
    assert_eq!(world.finish_send(send).status, SendStatus::Saved);
    assert!(world.carried(bob)[0] < 100_000, "it was uploaded twice");
    world.restart(ada);
    world.sync(ada);
    assert!(world.shown(ada).contains(&"under a new key".to_owned()));
}

#[test]
fn a_removal_passes_the_upload_of_a_large_groups_key() {
    let (mut world, [_, bob, stolen]) = stale_group();
    let send = world.start_send(bob, "club", "under a new key");
    world.run_for(10_000);
    let (began_ms, thief) = (world.now_ms(), world.keys(stolen).1.id());
    let removal = world.call(bob, Command::Remove(vec![thief]));
    assert!(matches!(removal, Ok(Reply::Change(ChangeStatus::Confirmed))), "{removal:?}");
    assert!(world.now_ms() < began_ms + 16_000, "{}", world.now_ms() - began_ms);
    assert_eq!(world.finish_send(send).status, SendStatus::Saved);
}

#[test]
fn a_key_that_another_member_has_overtaken_is_not_uploaded_to_its_end() {
    let (mut world, [ada, bob, _]) = stale_group();
    let send = world.start_send(bob, "club", "slow");
    world.run_for(5_000);
    world.restart(ada);
    world.say(ada, "club", "quick");
    assert_eq!(world.finish_send(send).status, SendStatus::Saved);
    assert!(world.carried(bob)[0] < 40_000, "{:?}", world.carried(bob));
}

#[test]
fn a_large_group_is_made_and_added_to_on_a_slow_line() {
    let (mut world, [ada, bob], names, _) = crowd(60);
    world.set_line(ada, [4_000, 16_000]);
    let chat = world.create_group(ada, "club", &Vec::from_iter(names.iter().map(String::as_str)));
    world.call(ada, Command::Chat(add(chat, "bob"))).expect("Bob is added");
    world.sync(bob);
    world.say(bob, "club", "hello");
}

#[test]
fn a_send_whose_upload_gets_no_further_ends_after_its_timeout() {
    let (mut world, [_, bob, _]) = stale_group();
    let send = world.start_send(bob, "club", "cut off");
    world.run_for(20_000);
    world.filter(|_, _| Verdict::Drop);
    let cut_ms = world.now_ms();
    assert!(matches!(world.finish_send(send).status, SendStatus::Refused(_)));
    assert!(world.now_ms() <= cut_ms + world.timeout_ms + 4_000);
}

/// Bob has just been added to a group whose facts take 20 s of his line.
fn long_history() -> (World, Who) {
    let (mut world, [ada, bob], names, _) = crowd(12);
    world.stop(bob);
    let chat = world.create_group(ada, "club", &[]);
    for _ in 0..100 {
        let people = Vec::from_iter(names.iter().cloned().map(Person::Name));
        let adding = ChatCommand::AddToGroup { chat: chat.into(), people: people.clone() };
        for change in [adding, ChatCommand::RemoveFromGroup { chat: chat.into(), people }] {
            world.call(ada, Command::Chat(change)).expect("the group is changed");
        }
    }
    world.call(ada, Command::Chat(add(chat, "bob"))).expect("Bob is added");
    world.say(ada, "club", "welcome");
    world.set_line(bob, [FAST, 7_000]);
    (world, bob)
}

#[test]
fn one_sync_gets_a_long_history_of_changes_through_a_slow_line() {
    let (mut world, bob) = long_history();
    let began_ms = world.now_ms();
    world.restart(bob);
    world.call(bob, Command::Sync).expect("it syncs");
    assert!(world.now_ms() > began_ms + world.timeout_ms);
    assert_eq!(world.shown(bob), ["welcome"]);
}

#[test]
fn a_device_that_is_killed_keeps_the_pages_of_facts_that_it_has_fetched() {
    let (mut world, bob) = long_history();
    world.restart(bob);
    world.run_for(15_000);
    assert!(world.shown(bob).is_empty());
    world.crash(bob);
    world.run_for(5_000);
    world.restart(bob);
    world.run_for(15_000);
    assert_eq!(world.shown(bob), ["welcome"]);
}

#[test]
fn a_strangers_first_send_outlasts_its_timeout_while_a_long_journal_comes() {
    let (mut world, [ada, bob]) = people(1);
    for _ in 0..150 {
        world.call(ada, Command::Rotate).expect("it rotates");
    }
    world.set_line(bob, [FAST, 10_000]);
    let began_ms = world.now_ms();
    world.say(bob, "@ada", "hello");
    assert!(world.now_ms() > began_ms + world.timeout_ms);
}
