//! A title means the group that has it now, and calls keep their order however they name a chat.
//!
//! The script would put a group's id in place of its exact title, so these write `Club` for `club`.

use lanternpost_client::{ChatReply, Command, Error};
use lanternpost_store::Placed;

use super::*;

fn rename(chat: ChatId, title: &str) -> ChatCommand {
    ChatCommand::RenameGroup { chat: chat.into(), title: title.into() }
}

/// Ada's laptop has just started, and `club` was renamed after `count` messages that it has not read.
fn renamed_behind_a_backlog(count: usize) -> (World, [Who; 2], ChatId) {
    let (mut world, [phone, bob], chat) = club(1);
    let laptop = world.link(&[phone]);
    world.sync(laptop);
    world.stop(laptop);
    say_all(&mut world, bob, "club", &numbered(count));
    world.chat(phone, rename(chat, "old club"));
    world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Answer { result: Ok(Answer::Page(page)), .. }, _)
            if who == laptop && page.entries.len() > 16 =>
        {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    world.restart(laptop);
    (world, [laptop, bob], chat)
}

#[test]
fn a_search_for_groups_finds_a_renaming_ahead_of_the_backlog() {
    for count in [1500, 60] {
        let (mut world, [laptop, _], chat) = renamed_behind_a_backlog(count);
        world.chat(laptop, ChatCommand::FindGroups);
        let ChatReply::Info(info) = world.chat(laptop, ChatCommand::Info(chat.into())) else {
            panic!()
        };
        assert_eq!(info.title, "old club");
    }
}

#[test]
fn a_title_that_was_lost_behind_a_backlog_sends_nothing() {
    let (mut world, [laptop, bob], chat) = renamed_behind_a_backlog(1500);
    let ticket = world.start_send(laptop, "Club", "secret");
    world.run_for(1_000);
    world.release();
    assert!(matches!(world.finish(ticket), Err(Error::NotFound(_))));
    assert_eq!(world.texts(bob, &chat.to_string()), numbered(1500));
}

#[test]
fn a_title_waits_for_its_own_groups_shard_and_for_no_other() {
    const SHARDS: u16 = 16;
    let arrange = |seed| {
        let setup =
            lanternpost_sim::Setup { nodes: 7, shards: SHARDS, replicas: 1, ..<_>::default() };
        let mut world = World::with(seed, setup);
        let [phone, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let [chat, other] = ["club", "other"].map(|it| world.create_group(phone, it, &["bob"]));
        let [me, him] = [phone, bob].map(|who| world.keys(who).0);
        let down = world.leader(chat.shard(SHARDS)).expect("it has a leader");
        let chats = [other, ChatId::direct(&me, &me)].map(|it| it.shard(SHARDS));
        let needed = [chats, [me, him].map(|it| it.shard(SHARDS))].concat();
        let is_apart = needed.iter().all(|shard| world.leader(*shard) != Some(down));
        is_apart.then_some((world, [phone, bob], chat, down))
    };
    let (mut world, [phone, bob], chat, down) = (1..).find_map(arrange).expect("some seed fits");
    let laptop = world.link(&[phone]);
    world.sync(laptop);
    world.say(laptop, "other", "hello");
    world.stop(laptop);
    world.chat(phone, rename(chat, "old club"));
    world.kill_node(down);
    world.restart(laptop);
    let ticket = world.start_send(laptop, "Club", "secret");
    let elsewhere = ["Other", "other"].map(|it| world.start_send(laptop, it, "elsewhere"));
    for ticket in elsewhere {
        assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    }
    world.start_node(down);
    assert!(world.finish(ticket).is_err());
    assert!(world.texts(bob, &chat.to_string()).is_empty());
}

#[test]
fn a_send_by_id_does_not_overtake_one_by_title_or_by_name() {
    let (mut world, [ada, bob], chat) = club(2);
    world.stop(ada);
    world.restart(ada);
    world.start_send(ada, "Club", "first");
    world.say(ada, &chat.to_string(), "second");
    assert_eq!(world.texts(bob, "club"), ["first", "second"]);

    let cyd = world.sign_up("cyd").0;
    let chat = world.keys(cyd).0.into();
    world.start_send(ada, "@cyd", "first");
    world.chat(ada, ChatCommand::Send { chat, content: "second".into(), key: None });
    assert_eq!(world.texts(cyd, "@ada"), ["first", "second"]);
}

#[test]
fn a_send_by_id_does_not_overtake_a_removal_by_title() {
    let (mut world, [ada, bob], chat) = club(3);
    world.stop(ada);
    world.restart(ada);
    let (club, people) = (ChatRef::Title("club".into()), vec![Person::Name("bob".into())]);
    let removal =
        world.start(ada, Command::Chat(ChatCommand::RemoveFromGroup { chat: club, people }));
    world.say(ada, &chat.to_string(), "secret");
    world.finish(removal).expect("he is removed");
    assert!(world.texts(bob, "club").is_empty());
}

#[test]
fn a_title_still_leads_to_a_group_that_a_restore_has_left_without_a_key() {
    let (mut world, [ada, bob]) = people(4);
    let backup = world.back_up();
    world.create_group(ada, "club", &["bob"]);
    world.say(bob, "club", "lost");
    world.stop(ada);
    world.restore(&backup);
    world.run_for(20_000);
    world.say(bob, "Club", "here again");
}

#[test]
fn a_title_is_asked_for_although_the_link_seems_alive() {
    let (mut world, [phone, bob], chat) = club(6);
    let laptop = world.link(&[phone]);
    world.sync(laptop);
    world.say(laptop, "Club", "before");
    world.check_current(false);
    world.drop_silently(laptop);
    world.chat(phone, rename(chat, "archive"));
    let new = world.create_group(phone, "club", &[]);
    assert_eq!(world.say(laptop, "Club", "secret").chat, new);
    assert_eq!(world.texts(bob, &chat.to_string()), ["before"]);
}

#[test]
fn a_title_waits_for_the_devices_own_renamings_and_foundings() {
    let (mut world, [ada, bob], chat) = club(7);
    let cyd = world.sign_up("cyd").0;
    world.sync(ada);
    let people = vec![Person::Name("cyd".into())];
    world.start(ada, Command::Chat(rename(chat, "archive")));
    world.start(ada, Command::Chat(ChatCommand::CreateGroup { title: "club".into(), people }));
    let sends = [("Club", "secret"), ("Archive", "first"), (&chat.to_string(), "second")];
    for ticket in sends.map(|(to, text)| world.start_send(ada, to, text)) {
        assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
    }
    assert_eq!(world.texts(bob, &chat.to_string()), ["first", "second"]);
    world.sync(cyd);
    assert_eq!(world.shown(cyd), ["secret"]);
}

#[test]
fn a_sleeper_hears_of_a_second_group_of_one_title_before_it_sends() {
    for seed in 0..12 {
        let (mut world, [phone, bob], chat) = club(seed);
        let laptop = world.link(&[phone]);
        world.say(laptop, "Club", "before");
        world.check_current(false);
        world.drop_silently(laptop);
        world.create_group(phone, "club", &[]);
        let (to, content) = ("Club".parse().unwrap(), "secret".into());
        let sent =
            world.call(laptop, Command::Chat(ChatCommand::Send { chat: to, content, key: None }));
        assert!(
            matches!(&sent, Err(why) if why.to_string().contains("several")),
            "{seed}: {sent:?}"
        );
        assert_eq!(world.texts(bob, &chat.to_string()), ["before"]);
    }
}
