//! Nodes that come back, and what they get back when.

use lanternpost_replica::{NodeId, NodeState};

use crate::world::World;

/// How many shards node 1 leads, as node 2 sees it.
fn led(world: &mut World) -> usize {
    (0..world.config.shards).filter(|shard| world.host(2).leader(*shard) == Some(1)).count()
}

#[test]
fn busy_leaders_hand_back_to_a_node_that_is_no_busier() {
    for busy in [2..=3, 1..=3] {
        let mut world = World::serving(1, 3, 12, 3);
        world.kill(1);
        busy.for_each(|id| world.node(id).drag.stutter_ms = Some((100, 150)));
        world.run(5_000);
        world.start(1);
        world.run_until(10_000, |world| led(world) == 4);
    }
}

#[test]
fn a_node_that_returns_takes_its_shards_back_a_few_at_a_time() {
    take_shards_back(5);
}

#[test]
#[should_panic(expected = "too many at once")]
fn known_issue_a_node_takes_its_shards_back_a_few_at_a_time_on_another_schedule() {
    take_shards_back(6);
}

fn take_shards_back(version: u16) {
    for is_killed in [true, false] {
        let mut world = World::new(2, 3, 72, 3).serving_in(version);
        if is_killed {
            world.kill(1)
        } else {
            world.isolate(1)
        }
        world.run(3_000);
        if is_killed {
            world.start(1)
        } else {
            world.cuts.clear()
        }
        let mut counts = vec![0];
        for _ in 0..13 {
            world.run(1_000);
            counts.push(led(&mut world));
        }
        let is_gradual = counts.windows(2).all(|pair| (pair[0]..=pair[0] + 5).contains(&pair[1]));
        assert!(counts.is_sorted() && counts.ends_with(&[24]), "{counts:?}");
        assert!(is_gradual, "too many at once: {counts:?}");
    }
}

#[test]
fn a_node_that_returns_leads_nothing_until_all_its_replicas_have_caught_up() {
    let mut world = World::new(3, 3, 12, 3);
    (world.command_bytes, world.config.tuning.copy_bytes_per_s) = (20_000, 1 << 20);
    (1..=3).for_each(|id| world.start(id));
    world.settle();
    world.kill(1);
    world.run(6_000);
    world.load = 0.0;
    world.start(1);
    let took_ms = world.run_until(30_000, |world| {
        assert_eq!(led(world), 0);
        (0..12).all(|shard| world.host(1).applied(shard) == Some(world.checker.length(shard)))
    });
    assert!(took_ms > 4_000, "it had too little to catch up on: {took_ms} ms");
    world.run_until(4_000, |world| led(world) == 4);
}

fn given_up(world: &mut World) -> Vec<NodeId> {
    let nodes = &world.host(1).map().unwrap().nodes;
    nodes.values().filter(|it| it.state == NodeState::Dead).map(|it| it.info.id).collect()
}

#[test]
fn an_outage_of_the_whole_cluster_counts_against_no_node() {
    for seed in 0..4 {
        let mut world = World::serving(seed, 6, 12, 3);
        let keepers = world.host(1).map().unwrap().keepers.clone();
        let last = (2..=6).find(|id| !keepers.contains(id)).unwrap();
        (1..=6).for_each(|id| world.isolate(id));
        // After a restart, they have never heard each other.
        for id in (1..=6).filter(|_| seed % 2 == 1) {
            world.kill(id);
            world.start(id);
        }
        world.run(10_000);
        world.cuts.clear();
        world.isolate(last);
        world.run(3_000);
        assert_eq!(given_up(&mut world), []);
        world.run_until(3_000, |world| given_up(world) == [last]);
    }
}
