//! Faults while a shard is short of a voter, or changes its members.

use super::*;

#[test]
fn of_two_voters_the_survivor_goes_on() {
    let mut world = two_voters(1);
    world.node(1).disk.set_fault(None);
    restart_on(&mut world, 2, MemoryDisk::new());
    world.settle();
}

#[test]
fn two_voters_that_each_meet_the_others_empty_twin_do_not_both_go_on() {
    let mut world = two_voters(1);
    world.node(1).disk.set_fault(None);
    world.kill(1);
    partition(&mut world, &[2, TWIN + 3]);
    [2, 3].into_iter().for_each(|id| world.start_twin(id, MemoryDisk::new()));
    assert!(!saves(&mut world));
}

#[test]
fn a_second_wipe_at_any_moment_of_a_rebuild_stops_no_shard() {
    for seed in 0..100 {
        let mut world = World::serving(seed, 3, 1, 3);
        restart_on(&mut world, 1, MemoryDisk::new());
        world.run_until(1_000, |world| voters(world, 3) == [2, 3]);
        world.run(seed * 2);
        restart_on(&mut world, 2, MemoryDisk::new());
        world.run(2_000);
        assert!(world.host(3).leader(0).is_some(), "seed {seed}");
        // The map's group may not have dropped the first disk yet, and has then lost two of three.
        world.trust_disks(&[]);
        world.settle();
    }
}

/// Node 1 has just become the third voter. Returns the leader, and the voter that may not know yet.
fn promote_third(world: &mut World) -> (NodeId, NodeId) {
    let leader = world.host(2).leader(0).unwrap();
    world.node(1).disk.set_fault(None);
    for _ in 0..5_000 {
        if voters(world, leader).len() == 3 {
            break;
        }
        world.run(1);
    }
    (leader, 5 - leader)
}

#[test]
fn a_voter_that_may_have_been_added_is_asked_too() {
    for seed in 0..10 {
        let mut world = two_voters(seed);
        let old = [2, 3].map(|id| world.node(id).disk.copy());
        let (leader, other) = promote_third(&mut world);
        partition(&mut world, &[1, leader]);
        assert!(saves(&mut world));
        world.kill(1);
        world.cuts.clear();
        reboot_on(&mut world, leader, old[usize::from(leader) - 2].clone());
        assert!(!saves(&mut world), "seed {seed}");
        assert!(!is_waiting(&mut world, other));
        world.start(1);
        world.settle();
    }
}

/// Cuts all power at each moment of a promotion, while only the newcomer's disk is quick.
fn cut_power_during_a_promotion(before: impl Fn(u64) -> (World, NodeId), after: fn(&mut World)) {
    for seed in 0..30 {
        let (mut world, newcomer) = before(seed);
        let nodes = world.running();
        world.load = 1.0;
        for &id in nodes.iter().filter(|id| **id != newcomer) {
            world.node(id).drag.disk_ms = 40;
        }
        world.run_until(10_000, |world| !voters(world, newcomer).is_empty());
        world.run(seed * 5);
        nodes.iter().for_each(|&id| world.reboot(id));
        for &id in &nodes {
            world.node(id).drag.disk_ms = 0;
            world.start(id);
        }
        world.run(500);
        after(&mut world);
        world.settle();
    }
}

#[test]
fn a_learner_that_has_the_longest_log_after_a_power_cut_stops_no_shard() {
    let moving = |seed| {
        let mut world = World::serving(seed, 4, 1, 3);
        world.settle();
        let newcomer = (1..=4).find(|id| voters(&mut world, *id).is_empty()).unwrap();
        let leaving = newcomer % 4 + 1;
        world.host(newcomer).admin(Admin::Drain(leaving));
        (world, newcomer)
    };
    cut_power_during_a_promotion(moving, |_| ());
}

#[test]
fn beside_two_voters_such_a_learner_does_not_defeat_the_operator() {
    let rebuilding = |seed| {
        let mut world = two_voters(seed);
        world.node(1).disk.set_fault(None);
        (world, 1)
    };
    cut_power_during_a_promotion(rebuilding, |world| world.trust_disks(&[]));
}

#[test]
fn a_power_cut_while_a_third_or_fifth_voter_is_promoted_needs_no_operator() {
    let third = |seed| {
        let mut world = two_voters(seed);
        world.node(1).disk.set_fault(None);
        (world, 1)
    };
    cut_power_during_a_promotion(third, |_| ());
    let fifth = |seed| {
        let mut world = World::serving(seed, 5, 1, 5);
        restart_on(&mut world, 1, MemoryDisk::new());
        world.run_until(1_000, |world| voters(world, 2).len() == 4);
        world.node(1).disk.set_fault(Some(DiskError::Full));
        world.run(1_000);
        world.node(1).disk.set_fault(None);
        (world, 1)
    };
    cut_power_during_a_promotion(fifth, |_| ());
}

#[test]
fn what_a_new_voter_helped_to_save_outlives_a_power_cut_and_an_old_leader() {
    for seed in 0..60 {
        let mut world = two_voters(seed);
        world.load = 1.0;
        let old = [2, 3].map(|id| world.node(id).disk.copy());
        let (leader, other) = promote_third(&mut world);
        partition(&mut world, &[1, leader]);
        world.run(seed / 2);
        (1..=3).for_each(|id| world.reboot(id));
        world.node(leader).disk = old[usize::from(leader) - 2].clone();
        world.cuts.clear();
        [1, leader, other].into_iter().for_each(|id| world.start(id));
        world.run(1_000);
        world.trust_disks(&[]);
        world.settle();
    }
}

#[test]
fn the_survivor_of_two_does_not_go_on_past_a_third_voter_that_has_more() {
    for seed in 0..40 {
        let mut world = two_voters(seed);
        world.load = 1.0;
        let (leader, other) = promote_third(&mut world);
        // The leader saves what node 1 acknowledges, and may or may not tell it of its promotion.
        world.cuts.extend([(leader, other), (leader, 1)].into_iter().take(1 + seed as usize % 2));
        world.run(20);
        restart_on(&mut world, leader, MemoryDisk::new());
        [1, other].into_iter().for_each(|id| world.close(leader, id));
        world.cuts.clear();
        let saved = world.checker.length(0);
        world.run(1_000);
        let is_led = world.host(other).leader(0).is_some();
        assert!(!is_led || world.host(other).applied(0) >= Some(saved), "seed {seed}");
    }
}

#[test]
fn each_of_two_voters_has_all_that_was_saved_while_the_third_was_leaving() {
    let mut staged = 0;
    for seed in 0..16 {
        let mut world = World::serving(seed, 3, 1, 2);
        world.load = 1.0;
        let leader = world.host(1).leader(0).unwrap();
        let leaving = voters(&mut world, leader).into_iter().find(|id| *id != leader).unwrap();
        let stays = 6 - leader - leaving;
        world.host(leader).admin(Admin::Drain(leaving));
        world.run_until(5_000, |world| voters(world, leader).len() == 3);
        world.run(seed * 2);
        // Both get the removal, but only the one that leaves can store commands behind it.
        world.cuts.extend([(stays, leader), (leaving, leader)]);
        world.run(60);
        world.node(stays).disk.set_fault(Some(DiskError::Full));
        world.run(100);
        world.cuts.remove(&(leaving, leader));
        world.run(20);
        world.cuts.clear();
        world.run(500);

        // If the cut came before the leader had proposed the removal, there are still three voters.
        if voters(&mut world, leader).len() == 2 {
            staged += 1;
            // It may go on alone from here, should the leader's disk be emptied.
            assert_eq!(voters(&mut world, stays).len(), 2, "seed {seed}");
            assert_eq!(world.host(stays).applied(0), Some(world.checker.length(0)), "seed {seed}");
        }
    }
    assert!(staged >= 12, "{staged}");
}

#[test]
fn of_two_voters_a_damaged_one_keeps_its_vote() {
    let mut world = two_voters(1);
    world.node(2).disk.damage_deep();
    world.kill(2);
    world.start(2);
    world.run_until(2_000, |world| voters(world, 2).is_empty());
    world.node(1).disk.set_fault(None);
    world.run(1_000);
    assert_eq!(voters(&mut world, 3), [2, 3]);
    world.settle();
}

#[test]
fn a_disk_that_is_mounted_late_beside_a_dead_node_keeps_its_replicas() {
    for seed in 0..20 {
        let mut world = World::serving(seed, 3, 6, 3);
        world.kill(3);
        world.run(500 + seed);
        world.kill(2);
        let disk = std::mem::take(&mut world.node(2).disk);
        world.start(2);
        world.run(1_000);
        restart_on(&mut world, 2, disk);
        world.run(1_000);
        world.trust_disks(&[3]);
        world.run_until(2_000, |world| world.host(1).status().leaderless == 0);
        assert!(saves(&mut world));
        let shards = world.host(2).status().shards;
        assert_eq!(shards.len(), 6, "seed {seed}");
        assert!(shards.iter().all(|it| it.voters == [1, 2]), "seed {seed}: {shards:?}");
    }
}

#[test]
fn of_five_replicas_no_command_is_saved_on_two_disks() {
    let mut world = World::serving(1, 5, 1, 5);
    let leader = world.host(1).leader(0).unwrap();
    let others: Vec<_> = (1..=5).filter(|id| *id != leader).collect();
    world.config.tuning.replace_after_ms = 600_000;
    for &id in &others[..2] {
        restart_on(&mut world, id, MemoryDisk::new());
    }
    world.run_until(1_000, |world| others[..2].iter().all(|id| world.host(*id).map().is_some()));
    others[..2].iter().for_each(|id| world.node(*id).disk.set_fault(Some(DiskError::Full)));
    assert!(saves(&mut world));
    world.kill(others[2]);
    assert!(!saves(&mut world), "the voters are {:?}", voters(&mut world, leader));
    world.start(others[2]);
    others[..2].iter().for_each(|id| world.node(*id).disk.set_fault(None));
    world.settle();
}

/// Node 1 has no room for its rebuild, and node 2 starts without its disk, which is returned.
fn one_voter(seed: u64) -> (World, MemoryDisk) {
    let mut world = two_voters(seed);
    world.node(1).disk.set_free_bytes(Some(0));
    world.node(1).disk.set_fault(None);
    world.kill(2);
    let disk = std::mem::take(&mut world.node(2).disk);
    world.node(2).disk.set_free_bytes(Some(0));
    world.start(2);
    world.run_until(2_000, |world| voters(world, 3) == [3]);
    (world, disk)
}

#[test]
fn the_survivor_of_two_serves_only_once_it_has_a_fellow_again() {
    let (mut world, _) = one_voter(1);
    for _ in 0..2 {
        assert!(!saves(&mut world));
        assert_eq!(world.host(3).applied(0), None);
        // Neither a flush and a restart, nor a word about other disks, ends the wait.
        world.kill(3);
        world.start(3);
        world.run(500);
        world.trust_disks(&[]);
    }
    assert!(!saves(&mut world));
    assert!(world.host(3).status().waiting[0].contains("have only this copy"));
    world.node(2).disk.set_free_bytes(None);
    assert!(saves(&mut world));
    assert_eq!(voters(&mut world, 3), [3, 2]);
}

#[test]
fn the_survivor_of_two_serves_alone_if_an_operator_gives_up_the_others() {
    let (mut world, _) = one_voter(1);
    [1, 2].into_iter().for_each(|id| world.kill(id));
    assert!(!saves(&mut world));
    world.trust_disks(&[1, 2]);
    assert!(saves(&mut world));
    world.kill(3);
    world.start(3);
    assert!(saves(&mut world));
}

#[test]
fn a_removed_replica_is_kept_whole_until_its_shard_has_all_its_copies() {
    let (mut world, disk) = one_voter(1);
    disk.set_free_bytes(Some(0));
    restart_on(&mut world, 2, disk);
    world.run(2_000);
    assert!(voters(&mut world, 2).is_empty(), "it has learnt of its removal");
    // The survivor is lost too. A restart opens the removed replica, recovering.
    world.load = 0.0;
    [2, 3].into_iter().for_each(|id| world.kill(id));
    world.node(2).disk.set_free_bytes(None);
    world.start(2);
    world.run(1_000);
    assert!(is_waiting(&mut world, 2));
    world.trust_disks(&[3]);
    world.run_until(2_000, |world| world.host(2).applied(0) >= Some(world.checker.length(0)));
}

/// Of five voters, one is removed for its empty disk and then dies. The node that is returned has
/// lost its disk since.
fn four_voters_and_an_empty_disk() -> (World, NodeId) {
    let mut world = World::serving(1, 5, 1, 5);
    let leader = world.host(1).leader(0).unwrap();
    let others: Vec<_> = (1..=5).filter(|id| *id != leader).collect();
    restart_on(&mut world, others[0], MemoryDisk::new());
    world.run_until(1_000, |world| voters(world, leader).len() == 4);
    world.kill(others[0]);
    restart_on(&mut world, others[1], MemoryDisk::new());
    assert!(saves(&mut world));
    world.run(10_000);
    (world, others[1])
}

#[test]
fn of_five_replicas_a_second_is_rebuilt_while_the_first_ones_node_is_dead() {
    let (mut world, emptied) = four_voters_and_an_empty_disk();
    assert!(voters(&mut world, emptied).contains(&emptied), "it is not rebuilt");
    // It has its vote, so the shard can do without one more.
    let leader = world.host(emptied).leader(0).unwrap();
    let other = world.running().into_iter().find(|id| ![leader, emptied].contains(id)).unwrap();
    world.kill(other);
    assert!(saves(&mut world));
    for id in 1..=5 {
        if world.node(id).host.is_none() {
            world.start(id);
        }
    }
    world.compare_states();
}

#[test]
fn of_five_replicas_a_second_is_rebuilt_whenever_the_first_ones_node_fails() {
    for seed in 0..40 {
        let mut world = World::serving(seed, 5, 1, 5);
        [1, 2].into_iter().for_each(|id| restart_on(&mut world, id, MemoryDisk::new()));
        let removed = |world: &mut World| (1..=2).find(|id| !voters(world, 3).contains(id));
        world.run_until(2_000, |world| removed(world).is_some());
        let first = removed(&mut world).unwrap();
        world.run(seed / 2 * 10);
        match seed % 2 {
            0 => world.kill(first),
            _ => world.node(first).disk.set_free_bytes(Some(0)),
        }
        world.run_until(5_000, |world| {
            assert!(voters(world, 3).len() >= 4, "seed {seed}");
            voters(world, 3 - first).contains(&(3 - first))
        });
        world.kill(first);
        world.node(first).disk.set_free_bytes(None);
        world.start(first);
        world.compare_states();
    }
}

#[test]
fn of_five_replicas_both_are_rebuilt_once_a_new_node_stands_in_for_the_dead_one() {
    let (mut world, _) = four_voters_and_an_empty_disk();
    world.start(6);
    world.settle();
}
