//! Nodes with several lanes, and changes of their number.

use lanternpost_client::SendStatus;
use lanternpost_replica::{MemoryDisk, lane_of};
use lanternpost_sim::{Setup, Who, World};
use lanternpost_store::Placed;
use lanternpost_wire::{ChatId, NodeId};

const SHARDS: u16 = 12;

struct Chatting {
    world: World,
    ada: Who,
    /// Each is shown what ada has said to them.
    others: Vec<(Who, Vec<String>)>,
}

impl Chatting {
    fn on(nodes: u16, lanes: u8) -> Self {
        let setup = Setup { nodes, lanes, shards: SHARDS, threads: true, ..Setup::default() };
        let mut world = World::with(1, setup);
        let ada = world.sign_up("ada").0;
        let others = (0..8).map(|n| (world.sign_up(&format!("bo{n}")).0, Vec::new())).collect();
        let mut chatting = Self { world, ada, others };
        chatting.say_to_all();
        chatting
    }

    fn say_to_all(&mut self) {
        for (n, (_, said)) in self.others.iter_mut().enumerate() {
            said.push(format!("text {}", said.len()));
            let sent = self.world.send(self.ada, &format!("@bo{n}"), said.last().expect("a text"));
            assert_eq!(sent.status, SendStatus::Saved);
        }
    }

    fn assert_all_is_shown(&mut self) {
        self.world.run_for(3_000);
        self.others.iter().for_each(|(who, said)| assert_eq!(&self.world.shown(*who), said));
    }

    /// Restarts each node in turn, and goes on chatting until all replicas have moved.
    fn change_lanes(&mut self, lanes: u8) {
        for id in self.world.node_ids() {
            self.world.set_lanes(id, lanes);
            self.world.kill_node(id);
            self.world.start_node(id);
            self.say_to_all();
        }
        self.settle();
    }

    fn settle(&mut self) {
        let deadline_ms = self.world.now_ms() + 60_000;
        while !is_whole(&self.world) {
            assert!(self.world.now_ms() < deadline_ms, "{:#?}", self.world.node_status(1));
            self.say_to_all();
            self.world.run_for(500);
        }
        self.assert_all_is_shown();
    }

    /// Each replica is in its lane, and each lane has links only to the same lane of each peer.
    fn assert_lanes_are_apart(&self, count: u8) {
        let nodes = self.world.node_ids();
        for lane in nodes.iter().flat_map(|id| self.world.lanes(*id)) {
            let shards = lane.host().status().shards;
            assert!(shards.iter().all(|it| lane_of(it.shard, count) == lane.lane()));
        }
        assert_eq!(self.world.link_ends(), nodes.len() * (nodes.len() - 1) * usize::from(count));
    }
}

fn is_whole(world: &World) -> bool {
    let is_well = |id: NodeId| {
        let status = world.node_status(id).expect("it runs");
        status.waiting.is_empty() && status.shards.iter().all(|it| it.in_place)
    };
    world.are_lanes_settled() && world.is_serving() && world.node_ids().into_iter().all(is_well)
}

#[test]
fn a_cluster_is_founded_with_its_lanes_and_copies_nothing() {
    for nodes in [1, 3, 7] {
        let mut it = Chatting::on(nodes, 3);
        it.assert_all_is_shown();
        it.assert_lanes_are_apart(3);
        assert!(
            it.world
                .node_ids()
                .iter()
                .all(|id| it.world.node_status(*id).unwrap().copied_bytes == 0)
        );
    }
}

#[test]
fn the_number_of_lanes_rises_and_falls_while_every_send_is_saved_and_shown() {
    for nodes in [1, 3, 5] {
        let mut it = Chatting::on(nodes, 1);
        for lanes in [3, 2, 1] {
            it.change_lanes(lanes);
            it.assert_lanes_are_apart(lanes);
        }
        it.change_lanes(1);
        assert_eq!(it.world.lanes(1).len(), 1, "a vacant lane is not opened again");
    }
}

#[test]
fn no_majority_is_on_one_node_while_all_nodes_change_lanes_at_once() {
    let mut it = Chatting::on(3, 1);
    for id in it.world.node_ids() {
        it.world.set_lanes(id, 4);
        it.world.kill_node(id);
        it.world.start_node(id);
    }
    let has_settled = it.world.run_until(60_000, |world| {
        for shard in (1..=3).flat_map(|id| world.node_status(id).unwrap().shards) {
            let on = |node| shard.voters.iter().filter(|it| **it == node).count();
            assert!((1..=3).all(|node| 2 * on(node) <= shard.voters.len()), "{shard:?}");
        }
        is_whole(world)
    });
    assert!(has_settled);
}

#[test]
fn a_node_that_joins_takes_its_replicas_straight_into_its_lanes() {
    let mut it = Chatting::on(3, 2);
    let id = it.world.add_node();
    let has_joined = it.world.run_until(30_000, |world| {
        let map = world.node(1).unwrap().host().map().unwrap();
        assert!(!map.has_mixed_lanes());
        map.nodes.contains_key(&id) && is_whole(world)
    });
    assert!(has_joined);
    it.settle();
    it.assert_lanes_are_apart(2);
}

#[test]
fn one_lane_that_is_lost_or_put_back_is_rebuilt_alone() {
    for (lane, is_lost) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut it = Chatting::on(3, 2);
        let old = if is_lost { MemoryDisk::new() } else { it.world.disk(2).copy() };
        it.say_to_all();
        it.world.put_lane_back(2, lane, &old);
        let roles = |lane: u8| it.world.lanes(2)[usize::from(lane)].host().status().shards;
        let waits =
            |it: &lanternpost_replica::ShardStatus| it.role == lanternpost_replica::Role::Waiting;
        assert!(roles(lane).iter().all(waits) && !roles(1 - lane).iter().any(waits));
        it.settle();
        it.world.kill_node(1);
        it.say_to_all();
        it.assert_all_is_shown();
    }
}

#[test]
fn trusting_a_first_lane_from_before_a_change_keeps_what_the_other_lanes_have() {
    let mut it = Chatting::on(1, 1);
    let old = it.world.copy_disks().remove(0);
    it.change_lanes(2);
    it.say_to_all();
    it.world.put_lane_back(1, 0, &old);
    it.world.run_for(3_000);
    it.world.trust_disks(&[]);
    assert!(it.world.run_until(30_000, |world| is_whole(world)), "{:#?}", it.world.node_status(1));
    let ada = it.world.keys(it.ada).0;
    let mut kept = 0;
    for (who, said) in &it.others {
        let chat = ChatId::direct(&ada, &it.world.keys(*who).0);
        if lane_of(chat.shard(SHARDS), 2) == 1 {
            it.world.rebuild(*who);
            assert_eq!(&it.world.texts(*who, "@ada"), said);
            kept += 1;
        }
    }
    assert!(kept > 0);
}

#[test]
fn a_device_that_returns_while_one_lane_is_late_misses_no_push() {
    for (lane, late_ms) in [(0, 150), (1, 150), (2, 150), (1, 600)] {
        let mut it = Chatting::on(3, 3);
        it.others.iter().for_each(|(who, _)| it.world.set_online(*who, false));
        it.say_to_all();
        for (who, _) in &it.others {
            it.world.set_online(*who, true);
        }
        (1..=3).for_each(|id| it.world.stall_lane(id, lane, late_ms * u64::from(id) / 3));
        it.say_to_all();
        it.assert_all_is_shown();
    }
}

#[test]
fn a_node_whose_disk_is_lost_amid_a_swap_that_was_held_up_costs_no_majority() {
    let mut it = Chatting::on(3, 1);
    it.world.kill_node(3);
    it.world.set_lanes(2, 2);
    it.world.kill_node(2);
    it.world.start_node(2);
    it.world.run_for(5_000);
    it.world.start_node(3);
    let is_doubled = |world: &mut World| {
        let shards = world.node_status(1).unwrap().shards;
        shards.iter().any(|it| it.voters.iter().filter(|node| **node == 2).count() == 2)
    };
    it.world.run_until(1_000, is_doubled);
    it.say_to_all();
    it.world.kill_node(2);
    *it.world.disk(2) = MemoryDisk::new();
    it.world.run_for(2_000);
    it.say_to_all();
    it.assert_all_is_shown();
}

#[test]
fn trusted_disks_do_not_wait_for_lanes_that_only_their_old_map_lists() {
    let mut world = World::with(1, Setup { lanes: 1, shards: 1, ..Setup::default() });
    let restart = |world: &mut World, id, lanes, disk: Option<MemoryDisk>| {
        world.set_lanes(id, lanes);
        world.kill_node(id);
        disk.into_iter().for_each(|disk| *world.disk(id) = disk);
        world.start_node(id);
    };
    restart(&mut world, 1, 3, None);
    let disks = world.copy_disks();
    assert!(world.node(2).unwrap().host().map().unwrap().has_mixed_lanes());
    world.sign_up("ada");
    (1..).zip(disks).for_each(|(id, disk)| restart(&mut world, id, 1, Some(disk)));
    assert!(!world.run_until(3_000, |world| world.leader(0).is_some()));
    world.trust_disks(&[]);
    assert!(world.run_until(10_000, |world| is_whole(world)), "{:#?}", world.node_status(2));
}
