//! A whole zone is lost, in each way that can happen, and nobody waits long.

use std::collections::BTreeSet;

use lanternpost_sim::{Setup, Who, World};
use lanternpost_wire::NodeId;

const PEOPLE: usize = 48;
/// A node is given up after 300 ms. Then come an election, and each device's move.
const SOON_MS: u64 = 500;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    /// From the other zones, while devices still reach it.
    Split,
    /// From devices too.
    CutOff,
    Freeze,
    Power,
}

const LOSSES: [Loss; 4] = [Loss::Split, Loss::CutOff, Loss::Freeze, Loss::Power];

/// People who each write to the next.
struct Ring {
    world: World,
    people: Vec<Who>,
    rounds: usize,
}

impl Ring {
    fn new(seed: u64, nodes: u16, zones: u16, replicas: u8) -> Self {
        let setup = Setup { nodes, zones, replicas, shards: 2 * nodes, ..Setup::default() };
        let mut world = World::with(seed, setup);
        let people = (0..PEOPLE).map(|nth| world.sign_up(&format!("person{nth}")).0).collect();
        let mut ring = Self { world, people, rounds: 0 };
        ring.round();
        ring.world.run_for(8_000);
        ring
    }

    fn lose(&mut self, nodes: &[NodeId], loss: Loss) {
        if matches!(loss, Loss::Split | Loss::CutOff) {
            self.world.partition(nodes);
        }
        for &node in nodes {
            match loss {
                Loss::Freeze => self.world.set_frozen(node, true),
                Loss::Power => self.world.cut_power(node),
                Loss::Split | Loss::CutOff => {}
            }
            self.world.set_reachable(node, loss == Loss::Split);
        }
    }

    /// Everyone sends a message. Returns how long it took until all were shown.
    fn round(&mut self) -> u64 {
        self.rounds += 1;
        let Self { world, people, rounds } = self;
        let text = |to: usize| format!("{rounds} for {to}");
        for (nth, who) in people.iter().enumerate() {
            let to = (nth + 1) % PEOPLE;
            world.start_send(*who, &format!("@person{to}"), &text(to));
        }
        let began_ms = world.now_ms();
        let mut waiting: Vec<_> = people.iter().enumerate().collect();
        world.run_until(30_000, |world| {
            waiting.retain(|(nth, who)| !world.shown(**who).contains(&text(*nth)));
            waiting.is_empty()
        });
        world.now_ms() - began_ms
    }

    /// Whether every device has links into two zones, and none to `lost` nodes.
    fn is_guarded_without(&self, lost: &[NodeId]) -> bool {
        self.people.iter().all(|who| {
            let nodes = self.world.nodes_of(*who);
            let zones: BTreeSet<_> = nodes.iter().map(|node| self.world.zone_of(*node)).collect();
            zones.len() == 2 && nodes.iter().all(|node| !lost.contains(node))
        })
    }
}

#[test]
fn every_message_is_shown_within_half_a_second_of_the_loss_of_a_zone_of_eight() {
    for (seed, loss) in (0..).zip(LOSSES) {
        let mut ring = Ring::new(seed, 24, 3, 3);
        assert!(ring.is_guarded_without(&[]));
        let zone = ring.world.zone_around(1 + seed as NodeId);
        assert_eq!(zone.len(), 8);
        ring.lose(&zone, loss);
        let took_ms = ring.round();
        println!("{loss:?}: {took_ms} ms");
        assert!(took_ms <= SOON_MS, "{loss:?}: {took_ms} ms");
    }
}

/// With five replicas in five zones, every shard keeps its majority.
#[test]
fn a_second_node_that_fails_while_a_zone_is_out_costs_no_more() {
    for (seed, loss) in (0..).zip(LOSSES) {
        let mut ring = Ring::new(seed, 10, 5, 5);
        let zone = ring.world.zone_around(1);
        ring.lose(&zone, loss);
        ring.world.run_for(5_000);
        assert!(ring.is_guarded_without(&zone), "{loss:?}");
        ring.lose(&[2], Loss::Freeze);
        let took_ms = ring.round();
        println!("{loss:?}, then a freeze: {took_ms} ms");
        assert!(took_ms <= SOON_MS, "{loss:?}: {took_ms} ms");
    }
}

#[test]
fn standbys_return_to_a_zone_that_is_back() {
    let mut ring = Ring::new(5, 6, 2, 3);
    let zone = ring.world.zone_around(1);
    ring.lose(&zone, Loss::Freeze);
    ring.world.run_for(8_000);
    assert!(ring.people.iter().all(|who| ring.world.nodes_of(*who).len() == 2));
    let mut nodes = ring.people.iter().flat_map(|who| ring.world.nodes_of(*who));
    assert!(nodes.all(|it| !zone.contains(&it)));
    for node in zone {
        ring.world.set_frozen(node, false);
        ring.world.set_reachable(node, true);
    }
    ring.world.run_for(6_000);
    assert!(ring.is_guarded_without(&[]));
}

#[test]
fn a_device_that_moves_by_choice_soon_has_a_standby_again() {
    let mut ring = Ring::new(4, 6, 2, 3);
    ring.lose(&ring.world.zone_around(1), Loss::Freeze);
    ring.world.run_for(5_000);
    let (dials, mut unguarded_ms) = (ring.world.dials(), [0; PEOPLE]);
    for _ in 0..700 {
        ring.world.run_for(10);
        for (who, ms) in ring.people.iter().zip(&mut unguarded_ms) {
            *ms = if ring.world.nodes_of(*who).len() == 2 { 0 } else { *ms + 10 };
            assert!(*ms <= 200);
        }
    }
    assert!(ring.world.dials() > dials, "some have tried another node for a majority");
}

#[test]
fn a_device_that_connects_while_its_home_zone_is_out_tries_another_zone_next() {
    for (seed, loss) in (0..).zip(LOSSES) {
        let mut ring = Ring::new(seed, 9, 3, 3);
        ring.people.iter().for_each(|who| ring.world.stop(*who));
        ring.lose(&ring.world.zone_around(1), loss);
        ring.world.run_for(1_000);
        ring.people.iter().for_each(|who| ring.world.restart(*who));
        let took_ms = ring.round();
        println!("{loss:?}, newcomers: {took_ms} ms");
        assert!(took_ms <= if loss == Loss::Split { 100 } else { 400 }, "{loss:?}: {took_ms} ms");
    }
}

#[test]
fn a_device_with_no_standby_is_told_by_its_own_node_that_it_is_cut_off() {
    let mut ring = Ring::new(1, 9, 3, 3);
    for who in &ring.people {
        ring.world.config(*who).failover = lanternpost_client::Failover::Background;
        ring.world.restart(*who);
    }
    ring.round();
    ring.lose(&ring.world.zone_around(1), Loss::Split);
    let took_ms = ring.round();
    println!("no standby: {took_ms} ms");
    assert!(took_ms <= 600, "{took_ms} ms");
}

#[test]
fn a_zone_that_is_cut_off_lures_no_device_from_a_sound_node() {
    let mut ring = Ring::new(2, 24, 3, 3);
    let zone = ring.world.zone_around(1);
    let on = |world: &World, who: &Who| world.nodes_of(*who)[0];
    let mut others = ring.people.clone();
    others.retain(|who| !zone.contains(&on(&ring.world, who)));
    let places = |world: &World| others.iter().map(|who| on(world, who)).collect::<Vec<_>>();
    let before = places(&ring.world);
    ring.lose(&zone, Loss::Split);
    assert!(!ring.world.run_until(3_000, |world| places(world) != before));
}

#[test]
fn a_node_that_some_peers_do_not_hear_lures_no_device_from_them() {
    let mut ring = Ring::new(4, 9, 3, 3);
    let is_on_it = |world: &World, who: &Who| world.nodes_of(*who).first() == Some(&1);
    let mut others = ring.people.clone();
    others.retain(|who| !is_on_it(&ring.world, who));
    [2, 3, 5].into_iter().for_each(|peer| ring.world.set_blocked(1, peer, true));
    assert!(!ring.world.run_until(3_000, |world| others.iter().any(|who| is_on_it(world, who))));
}

#[test]
fn devices_do_not_hop_between_zones_that_are_all_cut_off() {
    let mut ring = Ring::new(3, 6, 3, 3);
    let places = |ring: &Ring| -> Vec<_> {
        ring.people.iter().map(|who| ring.world.nodes_of(*who)[0]).collect()
    };
    let first = places(&ring);
    [1, 2].into_iter().for_each(|node| ring.lose(&ring.world.zone_around(node), Loss::Split));
    // A device may move to a standby that has yet to notice. Its calls are then refused, which
    // is a reason of its own to try other nodes now and then. The rest have none.
    ring.world.run_for(1_000);
    let (before, dials) = (places(&ring), ring.world.dials());
    ring.world.run_for(60_000);
    let after = places(&ring);
    let stayed: Vec<_> = (0..PEOPLE).filter(|nth| first[*nth] == before[*nth]).collect();
    assert!(stayed.len() >= PEOPLE / 3 && stayed.iter().all(|nth| after[*nth] == first[*nth]));
    let each = (ring.world.dials() - dials) / PEOPLE;
    assert!(each <= 30, "{each} dials a minute");
    ring.world.heal();
    assert!(ring.round() <= 2_000);
}
