//! A gap in one shard's feed makes a node doubt all its sessions, so it must be rare.

use lanternpost_sim::{Drag, Setup, Who, World};

fn resyncs(world: &World) -> u64 {
    world.node_ids().iter().filter_map(|id| world.node(*id)).map(|it| it.stats().resyncs).sum()
}

/// So many people, who all connect to node 1 and have each written a note.
fn crowd(setup: Setup, count: usize) -> (World, Vec<Who>) {
    let mut world = World::with(1, setup);
    world.node_ids()[1..].iter().for_each(|node| world.set_reachable(*node, false));
    let people = Vec::from_iter((0..count).map(|at| world.sign_up(&format!("user{at}")).0));
    (0..count).for_each(|at| _ = world.say(people[at], &format!("@user{at}"), "first"));
    world.run_for(3_000);
    (world, people)
}

/// Each writes a note, 20 ms after the last.
fn write(world: &mut World, people: &[Who]) {
    for (at, who) in people.iter().enumerate() {
        world.start_send(*who, &format!("@user{at}"), "note");
        world.run_for(20);
    }
}

#[test]
fn a_node_that_comes_back_to_a_leader_that_applies_late_misses_nothing() {
    let setup = Setup { nodes: 4, shards: 12, miss_rate: 0.5, ..Setup::default() };
    let (mut world, people) = crowd(setup, 30);
    let before = resyncs(&world);
    world.set_drag(2, Drag { load_ms: 150, ..Drag::default() });
    for _ in 0..4 {
        write(&mut world, &people);
        world.reset_link(1, 2);
    }
    world.set_drag(2, Drag::default());
    world.run_for(10_000);
    assert_eq!(resyncs(&world), before);
}
