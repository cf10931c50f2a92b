//! An account's rates hold across the nodes, which report what it has used after the fact.

use std::collections::BTreeSet;

use lanternpost_client::{ChatCommand, Command, Person, SendStatus};
use lanternpost_node::AccountLimits;
use lanternpost_sim::{Drag, Who, World};
use lanternpost_store::Placed;

/// Five at once, and a sixth since the debt falls below the burst the moment after it has reached it.
const MOST_CHATS: usize = 6;

/// Three nodes, and a pest who has one group with `@other`.
fn town(seed: u64) -> (World, Who) {
    let mut world = World::new(seed, 3);
    let limits = AccountLimits { burst_chats: 5, chats_per_hour: 2, ..Default::default() };
    for node in world.node_ids() {
        world.operate(node, move |node| node.set_account_limits(limits));
    }
    let pest = world.sign_up("pest").0;
    world.sign_up("other");
    world.create_group(pest, "first", &["other"]);
    (world, pest)
}

/// Makes one more group, or checks the refusal.
fn makes_group(world: &mut World, who: Who) -> bool {
    let (title, people) = ("more".into(), vec![Person::Name("other".into())]);
    let made = world.call(who, Command::Chat(ChatCommand::CreateGroup { title, people }));
    let refusal = made.err().map(|error| error.to_string());
    let is_clear = |it: &String| it.contains("2 new conversations an hour; try again in");
    assert!(refusal.iter().all(is_clear), "{refusal:?}");
    refusal.is_none()
}

#[test]
fn new_conversations_have_a_rate_and_old_ones_go_on() {
    for seed in 1..=5 {
        let (mut world, pest) = town(seed);
        let made = 1 + (1..9).filter(|_| makes_group(&mut world, pest)).count();
        assert_eq!(made, MOST_CHATS, "seed {seed}");
        let refused = format!("{:?}", world.send(pest, "@other", "hi").status);
        assert!(refused.contains("Refused") && refused.contains("new conversations"), "{refused}");
        assert_eq!(world.send(pest, "first", "hi").status, SendStatus::Saved);
    }
}

#[test]
fn a_device_gains_no_conversation_by_moving_once_its_use_is_reported() {
    let (mut world, pest) = town(1);
    let (mut made, mut gateways) = (1, BTreeSet::new());
    for turn in 1..9 {
        world.run_for(100);
        (1..=3).for_each(|node| world.set_reachable(node, node == turn % 3 + 1));
        world.disconnect(pest);
        made += usize::from(makes_group(&mut world, pest));
        gateways.insert(world.nodes_of(pest)[0]);
    }
    assert_eq!((made, gateways.len()), (MOST_CHATS, 3));
}

/// How many bytes the owner saves once another device, on another node, has used up the account's 2 MiB.
/// Meanwhile the leader of the account's shard sends all `delay_ms` late.
fn saved_past_the_total(seed: u64, delay_ms: u64) -> usize {
    let mut world = World::new(seed, 3);
    let limits = AccountLimits { total_bytes: 2 << 20, ..Default::default() };
    for node in world.node_ids() {
        world.operate(node, move |node| node.set_account_limits(limits));
    }
    let (owner, _) = (world.sign_up("owner").0, world.sign_up("friend"));
    let other = world.link(&[owner]);
    let shard = world.keys(owner).0.shard(lanternpost_sim::Setup::default().shards);
    let slow = world.leader(shard).expect("it has a leader");
    for (who, gateway) in [(other, slow), (owner, slow % 3 + 1)] {
        (1..=3).for_each(|node| world.set_reachable(node, node == gateway));
        world.disconnect(who);
        world.say(who, "@friend", "hello");
        (1..=3).for_each(|node| world.set_reachable(node, true));
    }
    let text = "x".repeat(60_000);
    let fill = |world: &mut World, who| {
        (0..70)
            .take_while(|_| world.send(who, "@friend", &text).status == SendStatus::Saved)
            .count()
    };
    assert!(fill(&mut world, other) < 70);
    world.set_drag(slow, Drag { delay_ms, ..Drag::default() });
    fill(&mut world, owner) * text.len()
}

#[test]
fn nodes_share_what_an_account_has_stored() {
    for seed in 1..=6 {
        assert!(saved_past_the_total(seed, 0) <= 512 << 10, "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "the limit is passed by too much")]
fn known_issue_a_limit_holds_while_the_accounts_shard_is_slow() {
    for seed in 1..=6 {
        assert!(saved_past_the_total(seed, 250) <= 1 << 20, "the limit is passed by too much");
    }
}
