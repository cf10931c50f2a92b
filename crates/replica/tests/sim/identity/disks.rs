//! Kills, reboots, and disks that are old, empty or another's.

use super::*;

#[test]
fn after_all_are_killed_a_majority_serves() {
    for (nodes, replicas, away) in [(3, 3, 1), (5, 3, 1), (5, 5, 2)] {
        let mut world = World::serving(1, nodes, 8, replicas);
        (1..=nodes).for_each(|id| world.kill(id));
        (1..=nodes - away).for_each(|id| world.start(id));
        world.run_until(1_000, |world| world.host(1).status().leaderless == 0);
    }
}

#[test]
fn after_all_reboot_it_takes_all_or_an_operator() {
    let mut world = World::serving(1, 3, 4, 3);
    (1..=3).for_each(|id| world.reboot(id));
    (1..=3).for_each(|id| world.start(id));
    world.settle();
    (1..=3).for_each(|id| world.reboot(id));
    (1..=2).for_each(|id| world.start(id));
    assert!(!saves(&mut world));
    // A restart that the counter vouches for must not end a doubt from before it.
    (1..=2).for_each(|id| world.kill(id));
    (1..=2).for_each(|id| world.start(id));
    assert!(!saves(&mut world));
    world.trust_disks(&[3]);
    assert!(saves(&mut world));
}

#[test]
fn a_run_behind_a_partition_is_not_forgotten() {
    for reboots in [false, true] {
        let mut world = World::serving(1, 3, 4, 3);
        world.kill(1);
        let old = world.node(1).disk.copy();
        world.run(500);
        partition(&mut world, &[1, 2]);
        world.start(1);
        assert!(saves(&mut world));
        partition(&mut world, &[1, 3]);
        if reboots {
            reboot_on(&mut world, 1, old)
        } else {
            restart_on(&mut world, 1, old)
        }
        assert!(!saves(&mut world));
        world.cuts.clear();
        world.settle();
    }
}

#[test]
fn a_machine_that_is_put_back_with_its_memory_is_caught_by_a_peer_that_remembers() {
    let mut world = World::serving(1, 3, 4, 3);
    let (old, count) = (world.node(1).disk.copy(), world.node(1).outside.counter.read());
    partition(&mut world, &[3]);
    assert!(saves(&mut world));
    world.kill(1);
    world.node(1).outside.counter.write(&count).unwrap();
    restart_on(&mut world, 1, old);
    // Node 2 must tell at once, and pass that on, though node 1 never hears from it.
    world.run_until(500, |world| world.host(1).liveness(2) != Liveness::Down);
    world.cuts.insert((2, 1));
    world.run(50);
    partition(&mut world, &[1]);
    world.run(50);
    partition(&mut world, &[2]);
    assert!(!saves(&mut world));
    world.cuts.clear();
    world.settle();
}

/// Saves commands on nodes 1 and 2 alone, and has `put_back` take the cluster to before them.
fn save_and_go_back(put_back: impl FnOnce(&mut World, [(Outside, MemoryDisk); 2])) {
    let mut world = World::serving(1, 3, 4, 3);
    partition(&mut world, &[3]);
    world.run(1_000);
    let old = [1, 2].map(|id| {
        let node = world.node(id);
        let machine = node.outside.rebooted();
        machine.counter.write(&node.outside.counter.read()).unwrap();
        (machine, node.disk.copy())
    });
    assert!(saves(&mut world));
    [1, 2].into_iter().for_each(|id| world.kill(id));
    world.cuts.clear();
    put_back(&mut world, old);
    assert!(!saves(&mut world));
}

#[test]
#[should_panic(expected = "lost commands")]
fn limit_most_disks_that_are_put_back_across_a_reboot_lose_nothing() {
    save_and_go_back(|world, old| {
        (1..).zip(old).for_each(|(id, (_, disk))| reboot_on(world, id, disk));
    });
}

#[test]
fn data_folders_that_are_put_back_alone_across_a_reboot_wait() {
    save_and_go_back(|world, old| {
        for (id, (_, disk)) in (1..).zip(old) {
            world.reboot_in_place(id);
            restart_on(world, id, disk);
        }
    });
}

#[test]
#[should_panic(expected = "lost commands")]
fn limit_a_machine_that_is_put_back_with_its_memory_and_meets_no_witness_loses_nothing() {
    save_and_go_back(|world, [(machine, disk), _]| {
        world.node(1).outside = machine;
        restart_on(world, 1, disk);
    });
}

/// Node 2 holds more than two nodes that stopped together, just as it would with a forged end to its log.
#[test]
fn what_only_a_crashed_node_holds_is_kept_since_another_disk_may_be_an_old_one() {
    let mut world = World::serving(1, 3, 4, 3);
    world.reboot(3);
    let stopped = world.node(1).disk.copy();
    assert!(saves(&mut world));
    (1..=2).for_each(|id| world.reboot(id));
    world.node(1).disk = stopped;
    (1..=3).for_each(|id| world.start(id));
    world.settle();
}

#[test]
fn one_disk_that_is_put_back_and_meets_no_witness_waits() {
    for start_on in [restart_on, reboot_on] {
        save_and_go_back(|world, [(_, disk), _]| start_on(world, 1, disk));
    }
}

#[test]
fn an_old_disk_is_known_after_a_reboot_too_if_a_peer_saw_more() {
    let mut world = World::serving(1, 3, 4, 3);
    let old = world.node(1).disk.copy();
    world.run(500);
    world.kill(3);
    reboot_on(&mut world, 1, old);
    world.run(500);
    assert!(world.host(1).status().waiting[0].contains("its disk is an old one"));
}

#[test]
fn restarts_do_not_hide_an_old_disk_from_a_peer_that_saw_more() {
    for stop in [World::kill, World::reboot] {
        let mut world = World::serving(1, 3, 4, 3);
        let old = [1, 2].map(|id| world.node(id).disk.copy());
        world.run(500);
        partition(&mut world, &[3]);
        assert!(saves(&mut world));
        [1, 2].into_iter().for_each(|id| world.kill(id));
        (1..).zip(old).for_each(|(id, disk)| reboot_on(&mut world, id, disk));
        // Once before node 3 has told them, and once after.
        for _ in 0..2 {
            world.run(500);
            [1, 2].into_iter().for_each(|id| stop(&mut world, id));
            [1, 2].into_iter().for_each(|id| world.start(id));
            world.cuts.clear();
            assert!(!saves(&mut world));
            assert!(world.host(1).status().waiting[0].contains("its disk is an old one"));
        }
    }
}

/// In a container that has no `/dev/shm` of its host, each turn of a crash loop is a reboot.
#[test]
fn no_number_of_reboots_hides_an_old_disk_from_a_peer_that_saw_more() {
    let mut world = World::serving(1, 3, 4, 3);
    let old = [1, 2].map(|id| world.node(id).disk.copy());
    world.run(500);
    partition(&mut world, &[3]);
    assert!(saves(&mut world));
    [1, 2].into_iter().for_each(|id| world.kill(id));
    (1..).zip(old).for_each(|(id, disk)| reboot_on(&mut world, id, disk));
    for _ in 0..200 {
        world.run(50);
        [1, 2].into_iter().for_each(|id| world.reboot(id));
        [1, 2].into_iter().for_each(|id| world.start(id));
    }
    world.cuts.clear();
    assert!(!saves(&mut world));
    assert!(world.host(1).status().waiting[0].contains("its disk is an old one"));
}

#[test]
fn a_peer_that_saw_more_still_tells_after_a_run_too_short_to_hear_it() {
    let mut world = World::serving(1, 3, 4, 3);
    let old = world.node(1).disk.copy();
    world.run(500);
    world.kill(3);
    reboot_on(&mut world, 1, old);
    world.run_until(500, |world| world.host(1).liveness(2) != Liveness::Down);
    world.cuts.insert((2, 1));
    world.run(200);
    world.kill(1);
    world.cuts.clear();
    world.start(1);
    world.run(500);
    assert!(world.host(1).status().waiting[0].contains("its disk is an old one"));
}

#[test]
fn when_every_disk_goes_back_the_nodes_say_so_and_wait() {
    for nodes in [1, 3] {
        let mut world = World::serving(1, nodes, 4, 3);
        let old: Vec<_> = (1..=nodes).map(|id| world.node(id).disk.copy()).collect();
        world.run(500);
        (1..=nodes).for_each(|id| world.kill(id));
        (1..).zip(old).for_each(|(id, disk)| restart_on(&mut world, id, disk));
        world.run(100);
        (1..=nodes).for_each(|id| world.kill(id));
        (1..=nodes).for_each(|id| world.start(id));
        assert!(!saves(&mut world));
        assert!(world.host(1).status().waiting[0].contains("its disk is an old one"));
    }
}

#[test]
fn a_rebooted_disk_beside_an_empty_or_old_one_waits() {
    for is_empty in [false, true] {
        let mut world = World::serving(1, 3, 4, 3);
        let old = [1, 2].map(|id| world.node(id).disk.copy());
        partition(&mut world, &[3]);
        assert!(saves(&mut world));
        [1, 2, 3].into_iter().for_each(|id| world.kill(id));
        world.cuts.clear();
        let [first, second] = old;
        reboot_on(&mut world, 1, first);
        restart_on(&mut world, 2, if is_empty { MemoryDisk::new() } else { second });
        world.start(3);
        assert!(!saves(&mut world));
    }
}

#[test]
fn a_sole_voter_that_has_had_fellows_since_does_not_go_on_alone() {
    let mut world = World::serving(1, 1, 4, 3);
    (2..=3).for_each(|id| world.start(id));
    world.run_until(2_000, |world| world.host(1).map().is_some_and(|map| map.nodes.len() == 3));
    world.run(10);
    let old = world.node(1).disk.copy();
    world.run(2_000);
    partition(&mut world, &[1]);
    reboot_on(&mut world, 1, old);
    world.run(2_000);
    assert!(is_waiting(&mut world, 1));
    world.cuts.clear();
    world.settle();
}

/// Grows a cluster from node 1, cuts that off and ends it. Returns its machine and disk from before.
fn grown_from_one() -> (World, Outside, MemoryDisk) {
    let mut world = World::serving(1, 1, 4, 3);
    world.run(500);
    let (machine, old) = (world.node(1).outside.rebooted(), world.node(1).disk.copy());
    (2..=3).for_each(|id| world.start(id));
    world.run_until(2_000, |world| world.host(1).map().is_some_and(|map| map.nodes.len() == 3));
    world.settle();
    partition(&mut world, &[1]);
    world.reboot(1);
    (world, machine, old)
}

fn leads_alone(world: &mut World) -> bool {
    // The checker would otherwise fail first, on a command that the old disk saves.
    let load = std::mem::take(&mut world.load);
    world.run(2_000);
    world.load = load;
    world.host(1).status().shards.iter().any(|shard| shard.role == Role::Leader)
}

#[test]
fn a_sole_founder_that_reboots_on_a_disk_from_before_it_had_fellows_waits() {
    let (mut world, _, old) = grown_from_one();
    restart_on(&mut world, 1, old);
    assert!(!leads_alone(&mut world));
    world.reboot(1);
    world.start(1);
    assert!(!leads_alone(&mut world), "another reboot made it forget");
    world.cuts.clear();
    world.settle();
    assert!(saves(&mut world));
}

#[test]
fn a_sole_founder_whose_old_disk_was_trusted_needs_no_second_word() {
    let (mut world, _, old) = grown_from_one();
    restart_on(&mut world, 1, old);
    assert!(!leads_alone(&mut world));
    [2, 3].into_iter().for_each(|id| world.kill(id));
    world.trust_disks(&[2, 3]);
    assert!(leads_alone(&mut world));
    world.reboot(1);
    world.start(1);
    assert!(leads_alone(&mut world));
}

#[test]
fn a_lone_disk_that_was_once_trusted_waits_if_its_cluster_has_grown_since() {
    let mut world = World::serving(1, 1, 4, 3);
    world.load = 0.0;
    world.run(500);
    let first = world.node(1).disk.copy();
    world.host(1).probe_disk();
    world.run(500);
    restart_on(&mut world, 1, first);
    assert!(!leads_alone(&mut world), "the counter did not catch it");
    world.trust_disks(&[]);
    assert!(leads_alone(&mut world));
    let trusted = world.node(1).disk.copy();
    (2..=3).for_each(|id| world.start(id));
    world.run_until(2_000, |world| world.host(1).map().is_some_and(|map| map.nodes.len() == 3));
    world.settle();
    partition(&mut world, &[1]);
    reboot_on(&mut world, 1, trusted);
    assert!(!leads_alone(&mut world), "a disk from before the cluster grew leads alone");
    world.cuts.clear();
    world.settle();
}

#[test]
#[should_panic(expected = "a machine from before the cluster grew leads alone")]
fn limit_a_sole_founder_whose_whole_machine_is_from_before_it_had_fellows_waits() {
    let (mut world, machine, old) = grown_from_one();
    world.node(1).outside = machine;
    restart_on(&mut world, 1, old);
    assert!(!leads_alone(&mut world), "a machine from before the cluster grew leads alone");
}

#[test]
fn empty_disks_found_no_second_cluster() {
    // Either the counter or the node's own record is enough.
    for outside in [Outside::clone as fn(&Outside) -> Outside, Outside::rebooted] {
        let mut world = World::serving(1, 3, 4, 3);
        (1..=3).for_each(|id| world.kill(id));
        let disks: Vec<_> = (1..=3).map(|id| std::mem::take(&mut world.node(id).disk)).collect();
        for id in 1..=3 {
            world.node(id).outside = outside(&world.node(id).outside);
            world.start(id);
        }
        world.run(2_000);
        assert!(world.host(1).map().is_none());
        (1..=3).for_each(|id| world.kill(id));
        (1..).zip(disks).for_each(|(id, disk)| restart_on(&mut world, id, disk));
        world.settle();
    }
}

#[test]
fn disks_that_are_mounted_late_need_no_operator() {
    let mut world = World::serving(1, 3, 4, 3);
    (1..=2).for_each(|id| world.kill(id));
    let disks = [1, 2].map(|id| std::mem::take(&mut world.node(id).disk));
    (1..=2).for_each(|id| world.start(id));
    assert!(!saves(&mut world));
    (1..).zip(disks).for_each(|(id, disk)| restart_on(&mut world, id, disk));
    world.settle();
}

#[test]
fn another_clusters_disk_is_refused() {
    let mut world = World::serving(1, 1, 1, 1);
    world.kill(1);
    world.node(1).outside = Outside { authority: 7, ..Outside::default() };
    let disk = world.node(1).disk.disk();
    assert_eq!(world.try_start_on(1, disk), Err(OpenError::OtherCluster));
}

#[test]
fn a_current_disk_serves_after_a_boot_without_it() {
    for seed in 0..20 {
        let mut world = World::serving(seed, 3, 1, 3);
        let disk = world.node(3).disk.clone();
        for mounted in [MemoryDisk::default(), disk] {
            (1..=3).for_each(|id| world.reboot(id));
            (world.node(3).disk, world.disk_ms) = (mounted, 150);
            for id in [3, 2, 1] {
                world.start(id);
                world.run(500);
            }
            world.disk_ms = 3;
            world.run(1_000);
        }
        world.run(15_000);
        assert!(saves(&mut world), "seed {seed}: the shard has stopped");
    }
}

#[test]
#[should_panic(expected = "two sound disks wait")]
fn known_issue_a_majority_serves_after_a_power_cut_from_which_one_node_does_not_return() {
    let mut world = World::serving(1, 3, 1, 3);
    (1..=3).for_each(|id| world.reboot_in_place(id));
    (1..=2).for_each(|id| world.start(id));
    world.run(10_000);
    assert!(saves(&mut world), "two sound disks wait");
}
