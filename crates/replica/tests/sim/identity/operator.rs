//! Going on without lost voters, on an operator's word.

use lanternpost_replica::NodeState;

use super::*;
use crate::world::info;

#[test]
fn nodes_that_were_given_up_and_come_back_do_not_go_on_by_themselves() {
    let mut world = World::serving(1, 5, 10, 3);
    world.load = 0.0;
    world.settle();
    [4, 5].into_iter().for_each(|id| world.kill(id));
    world.run(500);
    assert!(world.host(1).status().leaderless > 0);
    world.trust_disks(&[4, 5]);
    world.load = 0.2;
    world.run_until(2_000, |world| world.host(1).status().leaderless == 0);
    world.run(500);
    [4, 5].into_iter().for_each(|id| world.start(id));
    world.cuts.extend([(4, 5), (5, 4)]);
    world.run(40);
    partition(&mut world, &[4, 5]);
    world.run(2_000);
    assert!(world.host(4).status().shards.iter().all(|shard| shard.role != Role::Leader));
    world.cuts.clear();
    world.run(6_000);
    world.host(1).admin(Admin::Resume(4));
    world.settle();
}

/// Nodes 1 and 2 are given up, and return while node 3 is away. Those that are `told` get its fences.
fn return_after_being_given_up(seed: u64, told: &[NodeId]) {
    let mut world = World::serving(seed, 3, 2, 3);
    world.load = 0.0;
    world.settle();
    [1, 2].into_iter().for_each(|id| world.kill(id));
    world.run(500);
    world.trust_disks(&[1, 2]);
    world.run_until(2_000, |world| world.host(3).status().leaderless == 0);
    world.run(500);
    let incarnation_table = world.host(3).incarnation_table();
    world.kill(3);
    [1, 2].into_iter().for_each(|id| world.start(id));
    told.iter().for_each(|id| world.host(*id).hear_incarnation_table(&incarnation_table));
    world.load = 0.2;
    assert!(!saves(&mut world), "nodes that were given up saved a command");
    world.start(3);
    world.settle();
}

#[test]
fn a_majority_that_was_given_up_saves_nothing_once_it_has_a_survivors_fences() {
    for (seed, told) in (0..6).zip([&[1, 2][..], &[1], &[2]].into_iter().cycle()) {
        return_after_being_given_up(seed, told);
    }
}

#[test]
#[should_panic(expected = "nodes that were given up saved a command")]
fn limit_a_majority_that_was_given_up_and_reaches_no_survivor_saves_nothing() {
    return_after_being_given_up(0, &[]);
}

#[test]
fn fences_change_nothing_after_a_plain_restart_or_in_another_cluster() {
    let mut other = World::serving(2, 3, 2, 3);
    [1, 2].into_iter().for_each(|id| other.kill(id));
    other.run(500);
    other.trust_disks(&[1, 2]);
    other.run(10);
    let mut world = World::serving(1, 3, 2, 3);
    let heard =
        [world.host(3).incarnation_table(), other.host(3).incarnation_table(), b"{}".to_vec()];
    (1..=3).for_each(|id| world.kill(id));
    for id in [1, 2] {
        world.start(id);
        heard
            .iter()
            .for_each(|incarnation_table| world.host(id).hear_incarnation_table(incarnation_table));
    }
    assert!(saves(&mut world));
}

#[test]
fn a_node_that_was_given_up_does_not_bring_lost_entries_back() {
    for (seed, old_disks) in (0..6).zip([&[1, 2][..], &[1]].into_iter().cycle()) {
        let mut world = World::serving(seed, 3, 1, 3);
        world.config.tuning.replace_after_ms = 600_000;
        world.config.tuning.retain_log_bytes = 1 << 30;
        world.load = 0.0;
        world.run(1_500);
        let kept = world.checker.length(0) as usize;
        (1..=3).for_each(|id| world.kill(id));
        let old = [1, 2].map(|id| world.node(id).disk.copy());
        // What is saved now will be on node 3 alone. Node 2 is put back too, or else is away.
        old_disks.iter().chain(&[3]).for_each(|id| world.start(*id));
        world.load = 0.2;
        assert!(saves(&mut world));
        world.load = 0.0;
        world.run(1_500);
        world.kill(3);
        (1..).zip(old).for_each(|(id, disk)| restart_on(&mut world, id, disk));
        world.checker.outputs.get_mut(&0).unwrap().truncate(kept);
        world.run(500);
        world.trust_disks(&[3]);
        world.load = 0.2;
        assert!(saves(&mut world));

        world.start(3);
        world.run_until(1_000, |world| world.host(3).liveness(1) == Liveness::Up);
        assert_eq!(world.host(3).applied(0), None, "it serves what the others have lost");
        world.settle();
    }
}

#[test]
fn an_operators_word_picks_the_best_disk_that_is_left() {
    let mut world = World::serving(1, 3, 4, 3);
    let old = world.node(1).disk.copy();
    partition(&mut world, &[3]);
    assert!(saves(&mut world));
    world.kill(3);
    world.reboot(2);
    world.start(2);
    restart_on(&mut world, 1, old);
    assert!(!saves(&mut world));
    let era = world.begin_era();
    world.host(1).trust_disk(&[3], era);
    world.run(500);
    assert!(is_waiting(&mut world, 1), "it must first catch up from node 2");
    world.trust_disks(&[3]);
    assert!(saves(&mut world));
}

#[test]
fn an_operators_word_revives_every_shard_that_has_a_voter_left() {
    for seed in 0..40 {
        let (nodes, replicas, dead) =
            [(5, 3, 2), (3, 3, 2), (6, 5, 3), (4, 3, 2)][seed as usize % 4];
        let mut world = World::serving(seed, nodes, 6, replicas);
        world.load = 0.0;
        world.settle();
        // Replicas are on the move, so the survivors may disagree about the members.
        world.host(1).admin(Admin::Drain(nodes - seed as NodeId % 3));
        world.run(seed * 13 % 400);
        let gone: Vec<_> = (nodes - dead + 1..=nodes).collect();
        gone.iter().for_each(|id| world.reboot(*id));
        if seed % 3 == 0 {
            world.reboot(1);
            world.start(1);
        }
        world.run(500);
        // A crash just after the word must leave no two replicas with different members.
        world.config.tuning.flush_every_ms = 1;
        for ms in [seed * 7 % 150, 2_000] {
            world.kill(1);
            world.start(1);
            world.run(100);
            world.trust_disks(&gone);
            world.run(ms);
        }
        assert_eq!(world.host(1).status().leaderless, 0, "seed {seed}");
        world.load = 0.2;
        gone.iter().for_each(|id| restart_on(&mut world, *id, MemoryDisk::new()));
        world.run(6_000);
        world.settle();
    }
}

#[test]
fn a_survivor_that_missed_a_change_of_members_does_not_go_on_alone() {
    let mut world = World::serving(1, 3, 1, 3);
    world.start(4);
    world.run(1_000);
    partition(&mut world, &[1]);
    world.host(3).admin(Admin::Drain(2));
    world.run_until(3_000, |world| voters(world, 4).len() == 4);
    assert!(saves(&mut world));
    world.load = 0.0;
    world.run(200);
    [2, 3].into_iter().for_each(|id| world.kill(id));
    world.cuts.clear();
    world.run(500);
    world.trust_disks(&[2, 3]);
    world.load = 0.2;
    assert!(saves(&mut world));
    assert_eq!(voters(&mut world, 1), [1, 4]);
}

#[test]
fn survivors_agree_on_the_members_after_a_crash_just_after_an_operators_word() {
    for ms in (0..120).step_by(3) {
        let mut world = World::new(ms, 5, 1, 5);
        (world.config.tuning.flush_every_ms, world.disk_ms) = (1, 0);
        (1..=5).for_each(|id| world.start(id));
        world.settle();
        world.load = 0.0;
        world.run(200);
        (3..=5).for_each(|id| world.kill(id));
        world.run(100);
        world.trust_disks(&[3, 4, 5]);
        world.run(ms);
        (1..=2).for_each(|id| world.kill(id));
        (1..=2).for_each(|id| world.start(id));
        world.run(1_000);
        // With no leader the word has to be given again, and one of them may be behind till then.
        if world.host(1).leader(0).is_some() {
            assert_eq!(voters(&mut world, 1), voters(&mut world, 2), "after {ms} ms");
        }
    }
}

#[test]
fn a_replica_that_was_replaced_long_ago_does_not_go_on_in_place_of_its_successor() {
    let mut world = World::new(1, 8, 16, 3);
    world.config.tuning.replace_after_ms = 15_000;
    (1..=8).for_each(|id| world.start(id));
    world.settle();
    let map = world.host(1).map().unwrap().clone();
    let spares_map = |homes: &Vec<NodeId>| homes.iter().all(|it| !map.keepers.contains(it));
    let shard = map.placement.iter().position(spares_map).unwrap();
    let [a, b, stale] = map.placement[shard][..].try_into().unwrap();
    let homes = |world: &mut World| {
        let via = world.running()[0];
        world.host(via).map().unwrap().placement[shard].clone()
    };
    world.kill(stale);
    world.run(25_000);
    let successor = homes(&mut world).into_iter().find(|it| ![a, b].contains(it)).unwrap();
    world.load = 0.0;
    world.run(1_500);
    let saved = world.host(successor).applied(shard as u16);
    [a, b, successor].into_iter().for_each(|id| world.kill(id));
    world.start(stale);
    world.run_until(10_000, |world| !homes(world).contains(&successor));
    world.start(successor);
    world.run(1_000);
    world.trust_disks(&[a, b]);
    world.run(3_000);
    let leader = world.host(stale).leader(shard as u16).expect("the shard goes on");
    assert_eq!(world.host(leader).applied(shard as u16), saved, "saved commands were lost");
}

fn state_of(world: &mut World, at: NodeId, node: NodeId) -> NodeState {
    world.host(at).map().unwrap().nodes[&node].state
}

fn set(world: &mut World, via: NodeId, node: NodeId, state: NodeState) {
    let seen = world.host(via).map().unwrap().version;
    world.host(via).admin(Admin::Set { node, state, seen });
}

#[test]
fn a_restart_undoes_nothing_once_a_node_has_acted_on_an_operators_word() {
    for seed in 0..20 {
        let mut world = World::serving(seed, 3, 6, 3);
        world.load = 0.0;
        world.settle();
        [1, 2].into_iter().for_each(|id| world.kill(id));
        world.run(500);
        world.trust_disks(&[1, 2]);
        world.run_until(3_000, |world| {
            world.host(3).status().leaderless == 0 && !world.host(3).is_acting_on_trust()
        });
        for _ in 0..2 {
            let probe = world.host(3).probe_disk();
            world.run_until(1_000, |world| world.host(3).has_probed(probe));
        }
        world.kill(3);
        world.start(3);
        world.run(2_000);
        assert_eq!(world.host(3).status().leaderless, 0, "seed {seed}");
        world.host(3).admin(Admin::Reserve(info(4)));
        world.run_until(1_000, |world| world.host(3).map().unwrap().nodes.contains_key(&4));
    }
}

#[test]
fn a_node_that_was_given_up_does_not_bring_back_a_map_that_undoes_later_changes() {
    for lost_changes in 1..=3 {
        let mut world = World::serving(1, 3, 2, 3);
        world.load = 0.0;
        world.settle();
        world.kill(3);
        world.run(500);
        (0..lost_changes).for_each(|it| _ = world.host(1).admin(Admin::Reserve(info(5 + it))));
        world.run(1_000);
        [1, 2].into_iter().for_each(|id| world.kill(id));
        world.start(3);
        world.run(500);
        world.trust_disks(&[1, 2]);
        world.run(1_000);
        world.host(3).admin(Admin::Reserve(info(4)));
        world.run_until(1_000, |world| world.host(3).map().unwrap().nodes.contains_key(&4));
        for id in [1, 2] {
            world.start(id);
            world.run(2_000);
        }
        for id in 1..=3 {
            let map = world.host(id).map().unwrap();
            assert!(map.nodes.contains_key(&4), "node {id} lacks the later change");
        }
    }
}

#[test]
fn a_drain_or_resume_that_was_held_up_does_not_undo_a_later_one() {
    use NodeState::{Active, Draining};
    for (held_up, later) in [(Draining, Active), (Active, Draining)] {
        let mut world = World::serving(1, 4, 2, 3);
        set(&mut world, 1, 4, later);
        world.run(2_000);
        partition(&mut world, &[2]);
        set(&mut world, 2, 4, held_up);
        world.run(2_000);
        set(&mut world, 1, 4, later);
        world.run(1_000);
        world.cuts.clear();
        world.run(3_000);
        assert_eq!(state_of(&mut world, 1, 4), later);
        set(&mut world, 2, 4, held_up);
        world.run_until(2_000, |world| state_of(world, 1, 4) == held_up);
    }
}

#[test]
fn resuming_a_node_that_is_down_ends_its_drain_and_then_leaves_the_map_alone() {
    for is_drained in [true, false] {
        let mut world = World::serving(1, 5, 4, 3);
        world.load = 0.0;
        world.settle();
        if is_drained {
            set(&mut world, 1, 5, NodeState::Draining);
            world.run(3_000);
        }
        world.kill(5);
        world.run(10_000);
        let seen = world.host(1).map().unwrap().version;
        set(&mut world, 1, 5, NodeState::Active);
        world.run(3_000);
        assert_eq!(state_of(&mut world, 1, 5), NodeState::Dead);
        assert_eq!(world.host(1).map().unwrap().version - seen, 1 + u64::from(is_drained));
        world.start(5);
        world.run_until(20_000, |world| state_of(world, 1, 5) == NodeState::Active);
    }
}

#[test]
fn no_old_map_returns_although_the_trusted_disk_missed_an_earlier_word() {
    assert_no_old_map_returns(1);
}

#[test]
fn no_old_map_returns_although_the_word_that_was_missed_had_been_repeated() {
    assert_no_old_map_returns(3);
}

/// Node 3 misses some `words`, and is then given one. No clock says which came later.
fn assert_no_old_map_returns(words: usize) {
    let mut world = World::serving(1, 3, 2, 3);
    world.load = 0.0;
    world.settle();
    [2, 3].into_iter().for_each(|id| world.kill(id));
    world.run(500);
    for _ in 0..words {
        world.trust_disks(&[2, 3]);
        world.run(1_000);
    }
    (5..9).for_each(|id| _ = world.host(1).admin(Admin::Reserve(info(id))));
    world.run_until(5_000, |world| world.host(1).map().unwrap().nodes.len() == 7);
    world.kill(1);
    world.start(3);
    world.run(500);
    world.trust_disks(&[1, 2]);
    world.run(1_000);
    world.host(3).admin(Admin::Reserve(info(4)));
    world.run_until(1_000, |world| world.host(3).map().unwrap().nodes.contains_key(&4));
    world.start(1);
    world.run(2_000);
    let map = world.host(3).map().unwrap();
    assert!(map.nodes.contains_key(&4), "an old map has undone a later change");
}
