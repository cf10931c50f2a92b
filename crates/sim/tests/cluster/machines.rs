//! Copies are counted by machines, however many lanes those have.

use std::collections::BTreeSet;

use lanternpost_client::SendStatus;
use lanternpost_replica::{MemoryDisk, Role, ShardStatus, Tuning, lane_of};
use lanternpost_sim::{Drag, Setup, Who, World};
use lanternpost_store::Placed;
use lanternpost_wire::{ChatId, NodeId};

/// With two lanes, this shard is in the second.
const SHARD: u16 = 1;

fn restart(world: &mut World, id: NodeId, lanes: u8) {
    world.set_lanes(id, lanes);
    world.kill_node(id);
    world.start_node(id);
}

fn wipe(world: &mut World, id: NodeId) {
    world.kill_node(id);
    *world.disk(id) = MemoryDisk::new();
    world.start_node(id);
}

fn replicas(world: &World, id: NodeId) -> impl Iterator<Item = ShardStatus> {
    world.node_status(id).into_iter().flat_map(|it| it.shards).filter(|it| it.shard == SHARD)
}

/// The machines of the shard's voters, as its leader has them.
fn machines(world: &World) -> BTreeSet<NodeId> {
    let all = world.node_ids().into_iter().flat_map(|id| replicas(world, id));
    all.filter(|it| it.role == Role::Leader).flat_map(|it| it.voters).collect()
}

fn settle(world: &mut World) {
    let is_whole = |world: &mut World| {
        let mut nodes = world.node_ids().into_iter().flat_map(|id| world.node_status(id));
        world.is_serving()
            && nodes.all(|it| it.waiting.is_empty() && it.shards.iter().all(|it| it.in_place))
    };
    world.run_for(1_000);
    assert!(world.run_until(120_000, is_whole), "{:#?}", world.node_status(2));
}

/// Three nodes whose shard takes half a minute to copy, a device, and its chat in that shard.
fn with_a_large_shard(lanes: u8) -> (World, Who, String) {
    assert_eq!(lane_of(SHARD, 2), 1);
    let tuning = Tuning { copy_bytes_per_s: 150_000, ..Setup::default().tuning };
    let mut world =
        World::with(1, Setup { nodes: 3, lanes, shards: 2, tuning, ..Setup::default() });
    let ada = world.sign_up("ada").0;
    let chat = (0..).map(|n| format!("bo{n}")).find(|name| {
        let bo = world.sign_up(name).0;
        world.set_online(bo, false);
        ChatId::direct(&world.keys(ada).0, &world.keys(bo).0).shard(2) == SHARD
    });
    let chat = format!("@{}", chat.expect("the range has no end"));
    for n in 0..80 {
        let text = format!("{n:02} ").repeat(20_000);
        assert_eq!(world.send(ada, &chat, &text).status, SendStatus::Saved);
    }
    (world, ada, chat)
}

#[test]
fn old_disks_wait_in_a_lane_that_the_nodes_which_know_better_have_given_up() {
    let mut world = World::with(1, Setup { nodes: 6, lanes: 2, shards: 12, ..Setup::default() });
    let map = world.node(1).unwrap().host().map().unwrap().clone();
    let homes = &map.placement[usize::from(SHARD)];
    let snapshots = Vec::from_iter(homes.iter().map(|id| world.disk(*id).copy()));
    let others = map.nodes.keys().filter(|id| !homes.contains(id));
    // A second restart closes the lanes that were emptied.
    for &id in homes.iter().chain(others.clone()).chain(others) {
        restart(&mut world, id, 1);
        settle(&mut world);
    }
    world.sign_up("ada");

    homes.iter().for_each(|id| world.kill_node(*id));
    for (&id, disk) in homes.iter().zip(snapshots) {
        world.set_lanes(id, 2);
        world.put_machine_back(id, disk);
    }
    let serves = |world: &mut World| !machines(world).is_empty();
    assert!(!world.run_until(20_000, serves), "the old disks serve");

    homes.iter().for_each(|id| restart(&mut world, *id, 2));
    assert!(!world.run_until(20_000, serves), "they serve after a restart");
    world.trust_disks(&[]);
    assert!(world.run_until(20_000, serves));
}

#[test]
fn a_second_lane_is_no_second_copy() {
    let (mut world, ada, chat) = with_a_large_shard(1);
    restart(&mut world, 1, 2);
    world.run_for(10_000);
    for (id, left) in [(2, &[1, 3][..]), (3, &[1])] {
        wipe(&mut world, id);
        assert!(world.run_until(5_000, |world| machines(world).iter().eq(left)));
    }
    assert!(world.run_until(300_000, |world| world.leader(SHARD).is_some()));
    assert!(machines(&world).len() > 1, "it serves from one machine");
    assert_eq!(world.send(ada, &chat, "more").status, SendStatus::Saved);
}

#[test]
fn a_shard_outlasts_a_further_fault_while_a_node_is_rebuilt_with_fewer_lanes() {
    let reboot = |world: &mut World, id| {
        world.cut_power(id);
        world.start_node(id);
    };
    for fault in [reboot, wipe] {
        let (mut world, ada, chat) = with_a_large_shard(2);
        world.set_lanes(1, 1);
        wipe(&mut world, 1);
        world.run_for(6_000);
        assert_eq!(replicas(&world, 1).count(), 0, "it was rebuilt too soon");
        fault(&mut world, 2);
        settle(&mut world);
        assert_eq!(world.send(ada, &chat, "more").status, SendStatus::Saved);
    }
}

#[test]
fn a_slow_node_takes_one_verdict_while_the_nodes_numbers_of_lanes_differ() {
    let mut world = World::with(1, Setup { nodes: 7, lanes: 3, shards: 12, ..Setup::default() });
    restart(&mut world, 7, 2);
    settle(&mut world);
    world.set_drag(2, Drag { delay_ms: 100, ..Drag::default() });
    world.run_for(10_000);
    for lane in world.lanes(1) {
        assert_eq!(Vec::from_iter(lane.host().status().slow.iter().map(|it| it.node)), [2]);
    }
}

#[test]
fn sound_shards_serve_when_lanes_are_raised_while_the_map_has_no_leader() {
    let mut world = World::with(1, Setup { nodes: 5, lanes: 1, shards: 12, ..Setup::default() });
    let map = world.node(1).unwrap().host().map().unwrap().clone();
    let down = &map.keepers[..2];
    let is_sound = |shard| !down.iter().all(|id| map.placement[usize::from(shard)].contains(id));
    let mut people = Vec::from_iter((0..12).map(|n| format!("ada{n}")).map(|name| {
        let (who, name) = (world.sign_up(&name).0, format!("@{name}"));
        world.say(who, &name, "before");
        (who, name, world.keys(who).0)
    }));
    people.retain(|(.., id)| is_sound(id.shard(12)) && is_sound(ChatId::direct(id, id).shard(12)));
    assert!(people.len() > 3);

    down.iter().for_each(|id| world.kill_node(*id));
    for id in map.nodes.keys().filter(|id| !down.contains(id)) {
        restart(&mut world, *id, 3);
        world.run_for(4_000);
    }
    for (who, name, _) in people {
        assert_eq!(world.send(who, &name, "after").status, SendStatus::Saved);
    }
}
