//! An account's rates hold across the nodes, which report what it has used after the fact.

use std::collections::BTreeSet;

use lanternpost_client::{ChatCommand, Command, Person, SendStatus};
use lanternpost_node::AccountLimits;
use lanternpost_sim::{Who, World};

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
