//! Replacing absent nodes never does more harm than their absence.

use lanternpost_replica::{Admin, NodeId, NodeState};

use crate::world::World;

fn in_zones(seed: u64, nodes: NodeId, zones: NodeId) -> World {
    let mut world = World::new(seed, nodes, 12, 3);
    world.set_zones(zones, 0, 0);
    world.serving_in(5)
}

fn given_up(world: &mut World) -> Vec<NodeId> {
    let nodes = &world.host(2).map().unwrap().nodes;
    nodes.values().filter(|it| it.state == NodeState::Dead).map(|it| it.info.id).collect()
}

fn says(world: &mut World, words: &str) -> bool {
    let waiting = world.running().into_iter().flat_map(|id| world.host(id).status().waiting);
    waiting.filter(|it| it.contains(words)).count() == 1
}

fn is_rebuilt_without(world: &mut World, gone: &[NodeId]) -> bool {
    let shards = world.running().into_iter().flat_map(|id| world.host(id).status().shards);
    shards.filter(|it| it.in_place && !gone.iter().any(|id| it.voters.contains(id))).count() == 36
}

#[test]
fn a_whole_zone_is_rebuilt_only_when_an_operator_asks() {
    let mut world = in_zones(1, 6, 3);
    let placement = world.host(2).map().unwrap().placement.clone();
    [1, 4].into_iter().for_each(|id| world.kill(id));
    world.run(12_000);
    assert_eq!(world.host(2).map().unwrap().placement, placement);
    assert!(says(&mut world, "does not rebuild zone z1"));
    [1, 4].into_iter().for_each(|id| _ = world.host(2).admin(Admin::Drain(id)));
    world.run_until(30_000, |world| is_rebuilt_without(world, &[1, 4]));
    world.run_until(2_000, |world| !says(world, "does not rebuild"));
}

#[test]
fn a_lost_zone_is_healed_once_part_of_it_is_back() {
    let mut world = in_zones(2, 8, 4);
    [1, 5].into_iter().for_each(|id| world.kill(id));
    world.run(8_000);
    assert_eq!(given_up(&mut world), []);
    world.start(5);
    world.run_until(30_000, |world| is_rebuilt_without(world, &[1]));
    assert_eq!(given_up(&mut world), [1]);
}

#[test]
fn a_zone_of_one_node_is_replaced_only_if_another_zone_can_take_its_place() {
    for (zones, dead) in [(4, vec![3]), (3, vec![])] {
        let mut world = in_zones(3, 4, zones);
        world.kill(3);
        world.run(10_000);
        assert_eq!(given_up(&mut world), dead);
    }
}

#[test]
fn a_node_is_replaced_only_once_the_others_have_room_for_it() {
    let mut world = World::new(4, 4, 12, 3);
    (world.command_bytes, world.config.tuning.reserve_bytes) = (20_000, 1 << 20);
    let mut world = world.serving_in(5);
    world.run(2_000);
    (world.command_bytes, world.load) = (8, 0.02);
    world.node(3).disk.set_free_bytes(Some(3 << 20));
    world.kill(1);
    world.run(12_000);
    assert_eq!(given_up(&mut world), []);
    assert!(says(&mut world, "since n3 would need"));
    world.node(3).disk.set_free_bytes(None);
    world.run_until(30_000, |world| is_rebuilt_without(world, &[1]));
    assert!(!says(&mut world, "does not rebuild"));
}
