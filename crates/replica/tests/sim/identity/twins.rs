//! Twins, and the fencing of earlier incarnations.

use super::*;

/// Node 3's twin takes over, and saves commands that node 1 lacks.
fn taken_over() -> World {
    let mut world = World::serving(1, 3, 4, 3);
    partition(&mut world, &[3]);
    let copy = world.node(3).disk.copy();
    world.start_twin(3, copy);
    world.run(1_000);
    partition(&mut world, &[2, TWIN + 3]);
    world.cuts.extend([(1, 3), (3, 1)]);
    assert!(saves(&mut world));
    world
}

#[test]
fn a_node_whose_twin_took_over_makes_no_majority_with_a_stale_one() {
    let mut world = taken_over();
    // The fence has to outlast a restart of the node that holds it.
    [1, 2, TWIN + 3].into_iter().for_each(|id| world.kill(id));
    world.start(1);
    world.cuts.clear();
    assert!(!saves(&mut world));
    assert!(world.host(3).status().waiting[0].contains("its disk is an old one"));
    world.end_twin(3, false);
    world.start(2);
    world.settle();
}

#[test]
fn a_twin_is_not_answered_until_its_fence_is_on_disk() {
    let mut world = World::serving(1, 3, 4, 3);
    world.node(1).disk.set_fault(Some(DiskError::Full));
    world.run(500);
    partition(&mut world, &[3]);
    let copy = world.node(3).disk.copy();
    world.start_twin(3, copy);
    world.run(2_000);
    assert!(is_waiting(&mut world, TWIN + 3));
    world.node(1).disk.set_fault(None);
    world.run_until(2_000, |world| !is_waiting(world, TWIN + 3));
}

#[test]
fn of_two_twins_that_start_at_once_each_may_get_one_fellow_but_neither_votes() {
    let mut world = World::serving(1, 3, 4, 3);
    world.reboot(3);
    let copy = world.node(3).disk.copy();
    partition(&mut world, &[1, 3]);
    world.start(3);
    world.start_twin(3, copy);
    assert!(!saves(&mut world));
    world.cuts.clear();
    world.run(3_000);
    world.end_twin(3, true);
    world.start(3);
    world.settle();
}

#[test]
fn with_five_replicas_an_acknowledgement_dies_with_its_incarnation() {
    let mut world = World::serving(1, 5, 1, 5);
    world.load = 0.0;
    world.settle();
    let leader = world.host(1).leader(0).unwrap();
    let others: Vec<_> = (1..=5).filter(|id| *id != leader).collect();
    let [forgets, late, c, d] = others[..] else { panic!("five nodes") };
    let old = world.node(forgets).disk.copy();
    // The leader's link to one node is slow, and it hears nothing from the rest for a moment.
    world.cuts.extend([late, c, d].map(|id| (leader, id)));
    world.propose(leader, 0).unwrap();
    world.barrier(leader, 0).unwrap();
    world.run(20);
    world.cuts.extend([forgets, c, d].into_iter().flat_map(|id| [(leader, id), (id, leader)]));
    reboot_on(&mut world, forgets, old);
    world.run_until(200, |world| !is_waiting(world, forgets));
    assert_eq!(world.checker.open.len(), 1, "the read has to be asked for again");
    let saved = world.checker.saved;
    world.cuts.remove(&(leader, late));
    world.run(30);
    assert_eq!(world.checker.saved, saved, "two disks of five have it");
}

#[test]
fn an_acknowledgement_that_comes_after_the_fence_is_ignored() {
    let mut world = World::serving(1, 5, 1, 5);
    world.load = 0.0;
    world.settle();
    let leader = world.host(1).leader(0).unwrap();
    let others: Vec<_> = (1..=5).filter(|id| *id != leader).collect();
    let [first, late, c, d] = others[..] else { panic!("five nodes") };
    let copy = world.node(first).disk.copy();
    world.cuts.extend([late, c, d].map(|id| (leader, id)));
    world.cuts.extend([(first, leader), (TWIN + first, leader)]);
    world.propose(leader, 0).unwrap();
    world.run(20);
    world.cuts.insert((leader, first));
    for id in [late, c, d] {
        world.cuts.insert((first, id));
        world.close(first, id);
    }
    world.start_twin(first, copy);
    world.run_until(200, |world| !is_waiting(world, TWIN + first));
    let saved = world.checker.saved;
    world.cuts.retain(|cut| ![(first, leader), (leader, late)].contains(cut));
    world.run(30);
    assert_eq!(world.checker.saved, saved, "only the leader and one follower count");
}

#[test]
fn with_five_replicas_a_vote_dies_with_its_incarnation() {
    let mut world = World::serving(1, 5, 1, 5);
    world.load = 0.0;
    world.settle();
    let leader = world.host(1).leader(0).unwrap();
    let term = |world: &mut World, id| world.host(id).status().shards[0].term;
    let before = term(&mut world, leader);
    world.host(leader).step_aside();
    let stood = (0..500).find_map(|_| {
        world.run(1);
        (1..=5).find(|id| term(&mut world, *id) > before)
    });
    let candidate = stood.unwrap();
    let others: Vec<_> = (1..=5).filter(|id| ![leader, candidate].contains(id)).collect();
    let [forgets, late, other] = others[..] else { panic!("five nodes") };
    let old = world.node(forgets).disk.copy();
    world.cuts.extend([late, other, leader].map(|id| (candidate, id)));
    world.run(20);
    world.cuts.insert((forgets, candidate));
    reboot_on(&mut world, forgets, old);
    world.run_until(60, |world| !is_waiting(world, forgets));
    world.cuts.remove(&(candidate, late));
    world.run(15);
    assert_eq!(term(&mut world, late), before + 1);
    assert_ne!(world.host(candidate).status().shards[0].role, Role::Leader);
}
