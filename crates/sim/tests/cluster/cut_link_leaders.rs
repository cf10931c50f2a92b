//! Links between nodes are cut, and other nodes reach both ends.

use lanternpost_replica::{Admin, NodeInfo};
use lanternpost_sim::{Setup, World};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};

fn leaders(world: &World, node: u16) -> Vec<Option<u16>> {
    world.node_status(node).expect("it runs").leaders
}

#[test]
fn removals_syncs_and_sends_go_on_beside_one_cut_link() {
    for (seed, nodes, is_one_way) in [(1, 3, false), (2, 3, true), (3, 5, false), (4, 7, true)] {
        let mut world = World::new(seed, nodes);
        let people = ["ada", "bo", "cy"].map(|name| {
            let laptop = world.sign_up(name).0;
            let phone = world.link(&[laptop]);
            let groups = [0, 1, 2, 3, 4, 5].map(|n| format!("{name}-{n}"));
            for group in &groups {
                world.create_group(phone, group, &[]);
                world.say(phone, group, "before");
            }
            (laptop, phone, groups)
        });
        world.run_for(3_000);
        let before = leaders(&world, 3);
        world.set_blocked(1, 2, true);
        world.set_blocked(2, 1, !is_one_way);
        world.run_for(5_000);
        for (laptop, phone, groups) in people {
            world.sync(laptop);
            world.remove(&[laptop], phone);
            groups.iter().for_each(|group| _ = world.say(laptop, group, "after"));
        }
        world.heal();
        assert!(world.run_until(10_000, |world| leaders(world, 1) == before), "seed {seed}");
    }
}

#[test]
fn a_node_that_is_dead_or_has_lost_most_links_moves_no_other_nodes_shards() {
    for is_dead in [true, false] {
        let mut world = World::new(1, 5);
        world.run_for(3_000);
        let before = leaders(&world, 4);
        match is_dead {
            true => world.kill_node(5),
            false => (1..=3).for_each(|node| world.set_blocked(5, node, true)),
        }
        world.run_for(10_000);
        for (before, now) in before.into_iter().zip(leaders(&world, 1)) {
            assert!(now.is_some() && (now == before || before == Some(5)), "{before:?}, {now:?}");
        }
    }
}

#[test]
fn a_change_of_the_map_hands_nothing_back_to_the_ends_of_a_cut() {
    let mut world = World::new(1, 5);
    world.run_for(3_000);
    world.set_blocked(1, 2, true);
    world.set_blocked(2, 1, true);
    world.run_for(8_000);
    world.add_node();
    for _ in 0..100 {
        world.run_for(100);
        let led = leaders(&world, 3);
        assert!(!led.contains(&Some(1)) && !led.contains(&Some(2)), "{led:?}");
    }
}

#[test]
fn a_full_leader_hands_over_although_its_fellows_lack_a_link() {
    let mut world = World::with(1, Setup { nodes: 5, shards: 1, ..Setup::default() });
    world.run_for(3_000);
    let host = world.node(1).unwrap().host();
    let (leader, replicas) = (host.leader(0).unwrap(), host.map().unwrap().placement[0].clone());
    let outsider = (1..=5).find(|node| !replicas.contains(node)).unwrap();
    let (ada, _) = world.sign_up("ada");
    for &peer_replica in replicas.iter().filter(|node| **node != leader) {
        world.set_blocked(peer_replica, outsider, true);
        world.set_blocked(outsider, peer_replica, true);
    }
    world.run_for(8_000);
    world.disk(leader).set_free_bytes(Some(0));
    world.run_for(8_000);
    assert_ne!(world.node(leader).unwrap().host().leader(0), Some(leader));
    world.say(ada, "@ada", "saved by the other two");
}

#[test]
fn a_shard_is_served_at_every_node_although_each_of_its_replicas_lacks_a_link() {
    let mut world = World::new(1, 6);
    world.run_for(3_000);
    [1, 3, 5].into_iter().for_each(|node| world.set_blocked(node, node + 1, true));
    world.run_for(10_000);
    let is_served = |node| leaders(&world, node).iter().all(Option::is_some);
    assert!((1..=6).all(is_served), "some node reaches no leader");
}

#[test]
fn messages_and_removals_go_round_cut_links_while_the_third_node_changes() {
    let mut world = World::new(1, 6);
    (2..=6).for_each(|node| world.set_reachable(node, false));
    let (laptop, bob) = (world.sign_up("ada").0, world.sign_up("bob").0);
    let phone = world.link(&[laptop]);
    let groups = Vec::from_iter((0..24).map(|n| format!("club {n}")));
    groups.iter().for_each(|group| _ = world.create_group(laptop, group, &["bob"]));
    groups.iter().for_each(|group| _ = world.say(phone, group, "before"));
    world.run_for(3_000);
    let before = leaders(&world, 1);
    // Node 1 keeps only its links to nodes 3 and 4.
    for (a, b) in [(1, 2), (1, 5), (1, 6), (3, 4), (5, 6), (2, 3)] {
        world.set_blocked(a, b, true);
    }
    let write = |world: &mut World| {
        world.run_for(10_000);
        groups.iter().for_each(|group| _ = world.say(laptop, group, "after"));
    };
    write(&mut world);
    world.remove(&[laptop], phone);
    world.kill_node(3);
    write(&mut world);
    world.start_node(3);
    world.heal();
    write(&mut world);
    assert!(world.run_until(20_000, |world| leaders(world, 1) == before));
    world.sync(bob);
    assert_eq!(world.shown(bob).len(), 4 * groups.len());
}

/// Up to `most` pairs of nodes, so that the two of each still have a neighbour in common.
fn random_cuts(seed: u64, nodes: u16, most: usize) -> Vec<(u16, u16)> {
    let mut pairs = Vec::from_iter((1..=nodes).flat_map(|a| (1..a).map(move |b| (a, b))));
    pairs.shuffle(&mut StdRng::seed_from_u64(seed));
    let mut cuts = Vec::new();
    for pair in pairs {
        cuts.push(pair);
        let is_linked = |a: u16, b: u16| !cuts.contains(&(a.max(b), a.min(b)));
        let is_bridged =
            |&(a, b): &_| (1..=nodes).any(|via| is_linked(a, via) && is_linked(via, b));
        if cuts.len() > most || !cuts.iter().all(is_bridged) {
            cuts.pop();
        }
    }
    cuts
}

#[test]
fn every_node_serves_and_the_map_changes_while_any_two_nodes_have_a_neighbour_in_common() {
    for seed in 0..12 {
        let nodes = 4 + seed as u16 % 4;
        let mut world = World::new(seed, nodes);
        let (ada, bob) = (world.sign_up("ada").0, world.sign_up("bob").0);
        let groups = Vec::from_iter((0..8).map(|n| format!("club {n}")));
        groups.iter().for_each(|group| _ = world.create_group(ada, group, &["bob"]));
        world.run_for(3_000);
        let cuts = random_cuts(seed, nodes, 3 << (seed % 3));
        cuts.iter().for_each(|&(a, b)| world.set_blocked(a, b, true));
        world.run_for(12_000);
        for group in &groups {
            for node in 1..=nodes {
                assert!(
                    !leaders(&world, node).contains(&None),
                    "seed {seed}, node {node}: {cuts:?}"
                );
            }
            world.say(ada, group, "round");
            world.run_for(1_000);
        }
        assert_eq!(world.shown(bob).len(), groups.len(), "seed {seed}");
        for node in 1..=nodes {
            let listed =
                |world: &World| world.node(node).unwrap().host().map().unwrap().nodes.clone();
            let (id, name) = (100 + node, format!("new{node}"));
            let info = NodeInfo { id, addr: name.clone(), name, ..listed(&world)[&1].info.clone() };
            world.admin(node, Admin::Reserve(info));
            let is_made = world.run_until(3_000, |world| listed(world).contains_key(&id));
            assert!(is_made, "seed {seed}, node {node}: {cuts:?}");
        }
    }
}

#[test]
#[should_panic(expected = "some node reaches no leader")]
fn known_issue_a_node_uses_a_shard_whose_leader_is_three_links_away() {
    let mut world = World::new(1, 6);
    world.run_for(3_000);
    (3..=6).for_each(|a| (1..a - 1).for_each(|b| world.set_blocked(a, b, true)));
    world.run_for(15_000);
    let led = |node| Vec::from_iter(leaders(&world, node).iter().map(Option::is_some));
    assert!(led(3).contains(&true));
    assert!((1..=6).all(|node| led(node) == led(3)), "some node reaches no leader");
}
