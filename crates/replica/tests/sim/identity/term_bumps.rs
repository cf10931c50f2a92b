//! Replicas that still hold a history which an operator's word has given up.

use lanternpost_replica::ShardStatus;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::*;

/// A cluster at rest with one shard, in which no node is replaced by itself.
fn resting(seed: u64, nodes: NodeId) -> World {
    let mut world = World::new(seed, nodes, 1, 3);
    world.config.tuning.replace_after_ms = 600_000;
    if seed % 4 >= 2 {
        world.config.tuning.retain_log_bytes = 1 << 30;
    }
    (1..=nodes).for_each(|id| world.start(id));
    world.settle();
    world.run(300);
    rest(&mut world);
    world
}

fn rest(world: &mut World) {
    world.load = 0.0;
    world.run(1_500);
}

fn work(world: &mut World, ms: u64) {
    world.load = 0.2;
    world.run(ms);
}

/// Copies of some nodes' disks, and how many commands the shard had by then.
type Snapshot = (Vec<(NodeId, MemoryDisk)>, usize);

fn snapshot(world: &mut World, nodes: &[NodeId]) -> Snapshot {
    let disks = nodes.iter().map(|id| (*id, world.node(*id).disk.copy())).collect();
    (disks, world.checker.length(0) as usize)
}

/// Ends all nodes, starts those of the snapshot on its disks, and gives the others up.
fn go_back(world: &mut World, (disks, kept): Snapshot) {
    world.load = 0.0;
    world.running().into_iter().for_each(|id| world.kill(id));
    world.checker.give_up(0, kept);
    disks.into_iter().for_each(|(id, disk)| restart_on(world, id, disk));
    trust(world);
}

fn trust(world: &mut World) {
    world.run(500);
    let gone = world.nodes.iter().filter(|(_, node)| node.host.is_none()).map(|(id, _)| *id);
    world.trust_disks(&Vec::from_iter(gone));
    world.load = 0.2;
    assert!(saves(world), "the shard does not go on");
}

/// Whatever was saved must outlast a restart of each node in turn.
fn assert_holds(world: &mut World) {
    world.load = 0.2;
    world.run(2_000);
    for id in world.running() {
        world.reboot(id);
        world.start(id);
        world.run(1_500);
    }
    world.compare_states();
}

fn drain(world: &mut World, via: NodeId, id: NodeId) {
    world.host(via).admin(Admin::Drain(id));
}

#[test]
fn nodes_that_return_do_not_stop_a_trusted_disk_from_before_its_last_reboot() {
    let mut world = resting(1, 3);
    let old = snapshot(&mut world, &[1]);
    for _ in 0..2 {
        world.reboot(1);
        world.start(1);
        work(&mut world, 1_500);
    }
    rest(&mut world);
    (1..=3).for_each(|id| world.reboot(id));
    go_back(&mut world, old);
    rest(&mut world);
    [2, 3].into_iter().for_each(|id| world.start(id));
    world.run(5_000);
    assert!(!is_waiting(&mut world, 1), "the trusted node has stopped");
    assert_holds(&mut world);
}

#[test]
fn a_replica_that_was_rebuilt_in_the_lost_history_does_not_replace_the_present_one() {
    for seed in 0..4 {
        let mut world = resting(seed, 3);
        let old = snapshot(&mut world, &[1, 3]);
        work(&mut world, 20_000);
        restart_on(&mut world, 2, MemoryDisk::new());
        world.run(1_000);
        world.settle();
        go_back(&mut world, old);
        world.start(2);
        assert_holds(&mut world);
    }
}

/// Both histories add the replica of node 2 at about the same index.
#[test]
fn no_id_of_the_lost_history_is_given_again() {
    for (seed, pad) in (0..12).zip((0..4).cycle()) {
        let mut world = resting(seed, 3);
        let old = snapshot(&mut world, &[1, 3]);
        for _ in 0..pad {
            let leader = world.host(1).leader(0).unwrap();
            world.propose(leader, 0).unwrap();
            world.run(50);
        }
        restart_on(&mut world, 2, MemoryDisk::new());
        world.run(1_000);
        world.settle();
        work(&mut world, 2_000);
        world.load = 0.0;
        (1..=3).for_each(|id| world.kill(id));
        world.checker.give_up(0, old.1);
        old.0.into_iter().for_each(|(id, disk)| restart_on(&mut world, id, disk));
        world.run(500);
        world.trust_disks(&[2]);
        world.run(1_500);
        world.start(2);
        world.run(2_000);
        assert_holds(&mut world);
    }
}

/// The word changes no member here, since the trusted disks know nothing of node 4's replica.
#[test]
fn a_replica_that_only_the_lost_history_knows_puts_no_one_out() {
    for seed in 0..4 {
        let mut world = resting(seed, 3);
        let old = snapshot(&mut world, &[1, 2, 3]);
        work(&mut world, 20_000);
        world.start(4);
        world.run(1_000);
        drain(&mut world, 1, 3);
        world.run(3_000);
        world.settle();
        go_back(&mut world, old);
        world.start(4);
        world.run(3_000);
        assert_holds(&mut world);
    }
}

/// Nodes 1 and 3 get new disks in the lost history, so no fence of node 2's covers them.
fn give_up_an_unknown_majority(seed: u64) -> World {
    let mut world = resting(seed, 3);
    let old = snapshot(&mut world, &[2]);
    for id in [1, 3, 1, 3] {
        replace_disks(&mut world, &[id]);
    }
    go_back(&mut world, old);
    rest(&mut world);
    [1, 3].into_iter().for_each(|id| world.start(id));
    world
}

#[test]
fn a_majority_that_no_fence_covers_saves_nothing_once_it_has_a_survivors_lists() {
    for seed in 0..4 {
        let mut world = give_up_an_unknown_majority(seed);
        let incarnation_table = world.host(2).incarnation_table();
        world.kill(2);
        [1, 3].into_iter().for_each(|id| world.host(id).hear_incarnation_table(&incarnation_table));
        world.load = 0.2;
        assert!(!saves(&mut world), "nodes that were given up saved a command");
        world.start(2);
        assert_holds(&mut world);
    }
}

#[test]
fn a_majority_that_no_fence_covers_stops_once_it_hears_the_present_leader() {
    for seed in 0..4 {
        let mut world = give_up_an_unknown_majority(seed);
        // No copy ends meanwhile.
        [1, 3].into_iter().for_each(|id| world.node(id).disk.set_free_bytes(Some(15 << 20)));
        world.run(500);
        let serve = [1, 3].map(|id| world.host(id).applied(0));
        assert_eq!(serve, [None, None], "they serve what was given up");
        [1, 3].into_iter().for_each(|id| world.node(id).disk.set_free_bytes(None));
        assert_holds(&mut world);
    }
}

/// The lost history moves the shard to nodes 5 to 7, of which the trusted disks know nothing. Those
/// return, and hear only what one of the others tells a starting node: a `holder` of the shard, or not.
fn assert_later_nodes_are_shut_out(gone: &[NodeId], holder: bool) {
    let mut world = resting(1, 4);
    let old = snapshot(&mut world, &[1, 2, 3, 4]);
    (5..=7).for_each(|id| world.start(id));
    world.run(2_000);
    (1..=4).for_each(|id| drain(&mut world, 1, id));
    work(&mut world, 5_000);
    world.settle();
    rest(&mut world);
    world.running().into_iter().for_each(|id| world.kill(id));
    world.checker.give_up(0, old.1);
    old.0.into_iter().for_each(|(id, disk)| restart_on(&mut world, id, disk));
    world.run(500);
    world.trust_disks(gone);
    world.load = 0.2;
    assert!(saves(&mut world));
    rest(&mut world);
    let homes = world.host(1).map().unwrap().placement[0].clone();
    let incarnation_table =
        world.host((1..=4).find(|id| homes.contains(id) == holder).unwrap()).incarnation_table();
    (1..=4).for_each(|id| world.kill(id));
    for id in 5..=7 {
        world.start(id);
        world.host(id).hear_incarnation_table(&incarnation_table);
    }
    world.load = 0.2;
    assert!(!saves(&mut world), "nodes that were given up saved a command");
}

#[test]
fn nodes_that_were_given_up_are_shut_out_by_one_that_does_not_hold_their_shard() {
    assert_later_nodes_are_shut_out(&[5, 6, 7], false);
}

#[test]
fn nodes_that_not_even_the_operator_knows_of_are_shut_out_by_one_that_holds_their_shard() {
    assert_later_nodes_are_shut_out(&[], true);
}

/// The command dies once it has reached `reached` of the three nodes that are left, and is repeated.
#[test]
fn an_interrupted_word_shuts_no_survivor_out() {
    for (seed, reached) in (0..8).zip([1, 2].into_iter().cycle()) {
        let mut world = World::serving(seed, 5, 10, 3);
        rest(&mut world);
        world.settle();
        [4, 5].into_iter().for_each(|id| world.kill(id));
        world.run(500);
        let era = world.begin_era();
        (1..=reached).for_each(|id| world.host(id).trust_disk(&[4, 5], era));
        work(&mut world, 1_000 * seed + 500);
        assert_eq!(world.host(3).era(), era);
        assert!(!is_waiting(&mut world, 3), "seed {seed}");
        world.trust_disks(&[4, 5]);
        world.run(1_000);
        world.run_until(5_000, |world| (1..=3).all(|id| world.host(id).status().leaderless == 0));
        [4, 5].into_iter().for_each(|id| world.start(id));
        world.run(6_000);
        assert_holds(&mut world);
    }
}

/// Node 3 goes on by a word, and rebuilds node 2. Node 1 misses that, and gets a word later. No clock
/// says which came first.
#[test]
fn no_history_returns_although_the_trusted_disks_missed_an_earlier_word() {
    let mut world = resting(1, 3);
    let (_, kept) = snapshot(&mut world, &[]);
    [1, 2].into_iter().for_each(|id| world.kill(id));
    trust(&mut world);
    replace_disks(&mut world, &[2]);
    rest(&mut world);
    [2, 3].into_iter().for_each(|id| world.kill(id));
    world.checker.give_up(0, kept);
    // Its next incarnation is past the one that the first word fenced off.
    world.reboot(1);
    world.start(1);
    world.run(500);
    world.trust_disks(&[2, 3]);
    world.load = 0.2;
    assert!(saves(&mut world));
    rest(&mut world);
    world.start(2);
    // Its list does not have node 1.
    let incarnation_table = world.host(2).incarnation_table();
    world.host(1).hear_incarnation_table(&incarnation_table);
    world.run(5_000);
    let saved = Some(world.checker.length(0));
    let has_all = (1..=2).all(|id| world.host(id).applied(0) == saved);
    assert!(has_all, "the history of an earlier word has returned");
    world.start(3);
    assert_holds(&mut world);
}

/// Node 4 is replacing node 3, and has all that is saved, but nodes 1 and 2 die before they promote it.
/// Node 3 is down, since before it heard of node 4's replica unless it `knows`. Gives that time's snapshot.
fn leave_a_learner(seed: u64, knows: bool) -> (World, Snapshot) {
    let mut world = resting(seed, 3);
    world.start(4);
    world.run_until(2_000, |world| world.host(1).map().unwrap().nodes.contains_key(&4));
    drain(&mut world, 1, 4);
    world.run(3_000);
    world.settle();
    world.node(4).drag.delay_ms = 150;
    world.run(2_000);
    let early = (!knows).then(|| snapshot(&mut world, &[1, 2, 3]));
    if !knows {
        world.kill(3);
        work(&mut world, 20_000);
        world.load = 0.0;
    }
    world.host(1).admin(Admin::Resume(4));
    world.run(100);
    drain(&mut world, 1, 3);
    // The copy waits for this disk.
    world.node(4).drag.disk_ms = 400;
    world.run(if knows { 400 } else { 0 });
    world.kill(3);
    let old = early.unwrap_or_else(|| snapshot(&mut world, &[1, 2, 3]));
    world.node(4).disk.set_fault(knows.then_some(DiskError::Full));
    work(&mut world, if knows { 20_000 } else { 300 });
    world.node(4).disk.set_fault(None);
    world.load = 0.0;
    world.run_until(20_000, |world| {
        let has_all = |it: &ShardStatus| it.applied == world.checker.length(0);
        world.nodes[&4].host.as_ref().unwrap().status().shards.iter().any(has_all)
    });
    [1, 2].into_iter().for_each(|id| world.kill(id));
    world.node(4).drag = Default::default();
    world.run(1_000);
    assert_eq!(voters(&mut world, 4), [1, 2, 3]);
    assert!(world.checker.length(0) as usize > old.1);
    (world, old)
}

fn replace_disks(world: &mut World, nodes: &[NodeId]) {
    nodes.iter().for_each(|id| restart_on(world, *id, MemoryDisk::new()));
    world.run(6_000);
}

#[test]
fn a_learner_that_holds_a_lost_history_is_rebuilt() {
    for (seed, knows) in (0..8).zip([false, true].into_iter().cycle()) {
        let (mut world, (mut disks, kept)) = leave_a_learner(seed, knows);
        go_back(&mut world, (disks.split_off(2), kept));
        world.start(4);
        world.run(3_000);
        replace_disks(&mut world, &[1, 2]);
        assert_holds(&mut world);
    }
}

#[test]
fn a_learner_that_has_the_best_log_goes_on_in_place_of_a_lost_majority() {
    for seed in 0..12 {
        let (mut world, _) = leave_a_learner(seed, seed % 2 == 0);
        // With no voter left, it goes on alone.
        if seed % 3 > 0 {
            world.start(3);
        }
        if seed % 4 < 2 {
            world.reboot(4);
            world.start(4);
        }
        trust(&mut world);
        if seed % 3 == 0 {
            // It may have no copy of the map yet.
            world.start(3);
            trust(&mut world);
        }
        replace_disks(&mut world, &[1, 2]);
        assert_holds(&mut world);
    }
}

#[test]
fn a_learner_that_has_the_best_log_goes_on_beside_voters_on_old_disks() {
    for seed in 0..12 {
        let (mut world, (disks, _)) = leave_a_learner(seed, seed % 2 == 0);
        let back = disks.into_iter().skip(seed as usize % 3 % 2);
        back.for_each(|(id, disk)| restart_on(&mut world, id, disk));
        trust(&mut world);
        if seed % 3 == 1 {
            replace_disks(&mut world, &[1]);
        }
        assert_holds(&mut world);
    }
}

/// Rebuilds a replica, moves one, or has a node restart, and gives that some time under load.
fn stir(world: &mut World) {
    let running = world.running();
    let [a, b] = [(); 2].map(|()| *running.choose(&mut world.rng).unwrap());
    match world.rng.random_range(0..5) {
        0 => restart_on(world, a, MemoryDisk::new()),
        1 => drain(world, a, b),
        2 => _ = world.host(a).admin(Admin::Resume(b)),
        3 => {
            world.reboot(a);
            world.start(a);
        }
        _ => {}
    }
    let ms = world.rng.random_range(0..2_000);
    work(world, ms);
}

/// Some nodes go back to old disks and are trusted, once or twice. The others return, together or
/// not, with whatever they had. `SEEDS=FIRST..END` runs other seeds.
#[test]
fn nothing_saved_after_a_word_is_lost_whichever_nodes_return() {
    crate::chaos::for_each_seed(|seed| {
        let nodes = 3 + seed as NodeId % 3;
        let mut world = resting(seed, nodes);
        for _ in 0..=seed % 2 {
            rest(&mut world);
            // Both the shard and the map need a voter.
            let map = world.host(1).map().unwrap().clone();
            let needed =
                [&map.placement[0], &map.keepers].map(|it| *it.choose(&mut world.rng).unwrap());
            let (trusted, mut others): (Vec<_>, Vec<_>) =
                (1..=nodes).partition(|id| needed.contains(id) || world.rng.random_bool(0.4));
            let old = snapshot(&mut world, &trusted);
            work(&mut world, 500);
            for _ in 0..world.rng.random_range(0..6) {
                world.settle();
                stir(&mut world);
            }
            go_back(&mut world, old);
            others.shuffle(&mut world.rng);
            for id in others {
                world.start(id);
                let incarnation_table = world.host(trusted[0]).incarnation_table();
                world.host(id).hear_incarnation_table(&incarnation_table);
                let ms = if seed % 4 < 2 { 0 } else { world.rng.random_range(0..3_000) };
                world.run(ms);
            }
            (1..=nodes).for_each(|id| _ = world.host(id).admin(Admin::Resume(id)));
            world.run(1_000);
            assert_holds(&mut world);
        }
    });
}
