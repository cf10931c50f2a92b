//! A shard that is down holds back only the senders who need it (P9).

use std::cell::Cell;
use std::rc::Rc;

use lanternpost_sim::Setup;
use lanternpost_store::Placed;
use lanternpost_wire::{Failure, Outage};

use super::*;

/// Fails the calls of `victim` that are `picked`, as a shard without a majority does.
fn fail(
    world: &mut World,
    victim: Who,
    picked: impl Fn(&Request) -> bool + 'static,
) -> Rc<Cell<u32>> {
    let failed = Rc::new(Cell::new(0));
    let count = failed.clone();
    world.filter(move |who, frame| {
        if let Frame::Down(FromNode::Answer { result, .. }, Some(request)) = frame
            && who == victim
            && picked(request)
        {
            count.set(count.get() + 1);
            *result = Err(Failure::Unavailable { why: Outage::NoMajority, retry_ms: 0 });
        }
        Verdict::Pass
    });
    failed
}

#[test]
fn backlogs_that_cannot_be_read_keep_no_room_from_another() {
    let (mut world, [ada, bob, cyd]) = people(1);
    let healthy = world.create_group(cyd, "healthy", &["bob"]);
    let dead = ["a", "b", "c", "d", "e", "f", "g", "h", "i"]
        .map(|it| world.create_group(ada, it, &["bob"]));
    world.sync(bob);
    world.stop(bob);
    say_all(&mut world, cyd, "healthy", &numbered(600));
    dead.iter().for_each(|it| say_all(&mut world, ada, &it.to_string(), &numbered(600)));
    fail(&mut world, bob, move |it| matches!(it, Request::Read(it) if dead.contains(&it.chat)));
    world.restart(bob);
    world.run_for(10_000);
    let read = ChatCommand::History { chat: healthy.into(), after: 0, limit: 1000 };
    let lanternpost_client::ChatReply::Messages(all) = world.chat(bob, read) else { panic!() };
    assert_eq!(all.len(), 600);
}

#[test]
fn an_edit_does_not_wait_for_the_facts_of_whoever_wrote_its_key() {
    let (mut world, [ada, bob, cyd], chat) = club(2);
    world.say(cyd, "club", "typo");
    world.sync(bob);
    world.stop(bob);
    world.change(&[ada], lanternpost_client::Command::Rotate);
    world.say(ada, "club", "held");
    missed::edit(&mut world, cyd, chat, "mended");
    world.say(cyd, "club", "later");
    let hers = world.keys(ada).0;
    let failed = fail(
        &mut world,
        bob,
        move |it| matches!(it, Request::Facts { account, .. } if *account == hers),
    );
    world.restart(bob);
    world.run_for(10_000);
    assert!(failed.get() > 0);
    assert_eq!(world.shown(bob).last().map(String::as_str), Some("later"));
}

#[test]
fn with_each_node_down_in_turn_a_message_needs_only_its_own_shards() {
    const SHARDS: u16 = 16;
    let mut judged = 0;
    for (seed, turn) in (1..6).flat_map(|seed| (0..7).map(move |turn| (seed, turn))) {
        let mut world =
            World::with(seed, Setup { nodes: 7, shards: SHARDS, replicas: 1, ..<_>::default() });
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        let [first, second] = ["first", "second"].map(|it| world.create_group(ada, it, &["bob"]));
        let needed = [second.shard(SHARDS), world.keys(bob).0.shard(SHARDS)];
        world.say(ada, "first", "shown");
        world.chat(ada, ChatCommand::RenameGroup { chat: first.into(), title: "renamed".into() });
        world.sync(bob);
        world.stop(bob);
        world.say(ada, "second", "news");
        let down = world.node_ids()[turn];

        if needed.iter().all(|it| world.leader(*it) != Some(down)) {
            judged += u32::from(world.leader(first.shard(SHARDS)) == Some(down));
            world.kill_node(down);
            world.restart(bob);
            world.run_for(20_000);
            assert_eq!(world.shown(bob).last().map(String::as_str), Some("news"), "{seed} {turn}");
        }
    }
    assert!(judged > 0);
}

#[test]
fn one_conversation_is_confirmed_by_its_own_shard_alone() {
    let (mut world, [ada, bob], healthy) = club(3);
    let dead = world.create_group(ada, "dead", &["bob"]);
    world.sync(bob);
    world.stop(bob);
    world.say(ada, "club", "news");
    fail(&mut world, bob, move |it| match it {
        Request::Open(chat) => *chat == dead,
        other => matches!(other, Request::ChangesSince { .. }),
    });
    world.restart(bob);
    for chat in [healthy, dead] {
        let read = world.chat(bob, ChatCommand::ReadChat(chat));
        let lanternpost_client::ChatReply::OwnChat(read) = read else { panic!() };
        assert_eq!(read.is_current, chat == healthy);
        assert_eq!(world.shown(bob), ["news"]);
    }
}

#[test]
#[should_panic(expected = "it waits for the founder")]
fn known_issue_a_new_member_reads_a_group_whose_founders_shard_is_down() {
    let (mut world, [ada, bob, cyd]) = people(61);
    let chat = world.create_group(ada, "club", &["cyd"]);
    world.stop(bob);
    world.chat(ada, add(chat, "bob"));
    world.say(cyd, "club", "from cyd");
    let hers = world.keys(ada).0;
    let is_hers =
        move |it: &Request| matches!(it, Request::Facts { account, .. } if *account == hers);
    let failed = fail(&mut world, bob, is_hers);
    world.restart(bob);
    world.run_for(10_000);
    assert!(failed.get() > 0);
    assert_eq!(world.shown(bob), ["from cyd"], "it waits for the founder");
}

#[test]
fn a_new_member_needs_only_one_replica_of_the_founders_shard() {
    const SHARDS: u16 = 16;
    let mut judged = 0;
    for seed in 0..12 {
        let mut world = World::with(seed, Setup { nodes: 7, shards: SHARDS, ..<_>::default() });
        let [ada, bob, cyd] = ["ada", "bob", "cyd"].map(|name| world.sign_up(name).0);
        let shards = [ada, bob, cyd].map(|who| world.keys(who).0.shard(SHARDS));
        world.stop(bob);
        let chat = world.create_group(ada, "club", &["bob", "cyd"]);
        world.sync(cyd);
        world.say(cyd, &chat.to_string(), "from cyd");
        let voters = |shard| {
            let all = world.node_status(world.leader(shard).unwrap()).unwrap().shards;
            all.into_iter().find(|it| it.shard == shard).unwrap().voters
        };
        let down = Vec::from_iter(voters(shards[0]).into_iter().take(2));
        let is_up = |it: &_| !down.iter().all(|node| voters(*it).contains(node));
        if [shards[1], shards[2], chat.shard(SHARDS)].iter().all(is_up) {
            down.into_iter().for_each(|node| world.kill_node(node));
            world.restart(bob);
            world.run_for(20_000);
            assert_eq!(world.shown(bob), ["from cyd"], "{seed}");
            world.say(bob, &chat.to_string(), "from bob");
            judged += 1;
        }
    }
    assert!(judged > 0);
}
