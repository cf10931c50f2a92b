//! Replicas whose contents differ although every checksum is sound.

use lanternpost_replica::NodeId;

use crate::chaos;
use crate::toy::{COLD_COMMAND_BYTES, cold_key};
use crate::world::World;

fn compared_often(seed: u64) -> World {
    let mut world = World::new(seed, 3, 1, 3);
    world.config.tuning.scrub_every_ms = 4_000;
    let mut world = world.serving_in(7);
    (world.command_bytes, world.load) = (COLD_COMMAND_BYTES, 1.0);
    world.run_until(60_000, |world| world.checker.length(0) > 2_500);
    world.load = 0.0;
    world.run(3 * world.config.tuning.flush_every_ms);
    world
}

fn differences(world: &mut World) -> [u64; 3] {
    [1, 2, 3].map(|id| world.host(id).status().differences)
}

fn falsify(world: &mut World, id: NodeId, at: u64) {
    world.node(id).disk.falsify_key(&cold_key(at));
}

#[test]
fn a_replica_that_differs_is_found_and_rebuilt() {
    for (odd, load) in [1, 2, 3].into_iter().flat_map(|id| [(id, 0.0), (id, 0.3)]) {
        let mut world = compared_often(u64::from(odd));
        world.load = load;
        falsify(&mut world, odd, 2_000);
        world.run(20_000);
        assert_eq!(differences(&mut world), [1, 2, 3].map(|id| u64::from(id == odd)));
        world.compare_states();
    }
}

#[test]
fn replicas_that_all_differ_say_so_and_give_nothing_up() {
    let mut world = compared_often(4);
    [1, 2].into_iter().for_each(|id| falsify(&mut world, id, u64::from(id) * 1_000));
    world.run(10_000);
    for id in 1..=3 {
        let status = world.host(id).status();
        assert!(status.waiting.iter().any(|it| it.contains("differ")), "{status:?}");
        assert_eq!(status.copied_bytes, 0);
    }
}

#[test]
fn no_fault_makes_sound_replicas_seem_to_differ() {
    chaos::for_each_seed(|seed| {
        let mut world = compared_often(seed);
        (world.command_bytes, world.load) = (8, 0.1);
        for _ in 0..3 {
            chaos::shake(&mut world, 2);
            chaos::heal(&mut world);
            world.run(5_000);
            assert_eq!(differences(&mut world), [0; 3]);
        }
    });
}
