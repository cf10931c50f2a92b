//! A node's removal outlasts the disks that recorded it.

use lanternpost_node::Briefing;
use lanternpost_replica::{Admin, MemoryDisk, NodeState};
use lanternpost_sim::World;

const STAYING: [u16; 3] = [1, 2, 3];

/// Removes node 4, and then puts the others' whole machines back to before that.
fn lose_a_removal(world: &mut World) {
    let disks: [MemoryDisk; 3] = STAYING.map(|id| world.disk(id).copy());
    world.admin(1, Admin::Remove(4));
    world.run_for(5_000);
    assert!(refuses(world, 1));
    world.node_ids().into_iter().for_each(|id| world.kill_node(id));
    STAYING.into_iter().zip(disks).for_each(|(id, disk)| world.put_machine_back(id, disk));
    world.run_for(5_000);
    let map = world.node(1).expect("it runs").host().map().expect("a map");
    assert_eq!(map.nodes[&4].state, NodeState::Active);
}

fn refuses(world: &World, id: u16) -> bool {
    let node = world.node(id).expect("it runs");
    let is_listed = node.node_list().addresses.iter().any(|it| it.id == 4);
    node.retired().expect("a list").nodes.contains(&4) && !is_listed
}

#[test]
fn the_ledger_keeps_a_removed_node_out_after_a_rollback() {
    let mut world = World::new(1, 4);
    world.use_bucket_ledger();
    lose_a_removal(&mut world);
    assert!(STAYING.iter().all(|id| refuses(&world, *id)));
}

#[test]
fn a_briefing_keeps_a_removed_node_out_of_nodes_that_restart_or_missed_it() {
    let mut world = World::new(2, 4);
    lose_a_removal(&mut world);
    assert!(!refuses(&world, 1));
    world.kill_node(3);
    world.operate(1, |it| it.brief(&Briefing { removed: Some(vec![4]), ..Briefing::default() }));
    world.run_for(500);
    assert!(refuses(&world, 1) && refuses(&world, 2));
    [1, 2].into_iter().for_each(|id| world.kill_node(id));
    STAYING.into_iter().for_each(|id| world.start_node(id));
    world.run_for(2_000);
    assert!(STAYING.iter().all(|id| refuses(&world, *id)));
}
