//! Old disks that are easily taken for new ones.

use lanternpost_replica::{MemoryDisk, NodeId, Role};

use crate::world::World;

/// Has nodes 1 and 2 save what node 3 misses, and then ends them and starts node 3.
fn lose_two_disks(world: &mut World) {
    world.kill(3);
    world.run(500);
    let saved = world.checker.saved;
    world.run_until(2_000, |world| world.checker.saved > saved);
    // The checker would otherwise fail first, on a command that the old disks save.
    world.load = 0.0;
    world.run(200);
    (1..=2).for_each(|id| world.kill(id));
    world.start(3);
}

fn start_on(world: &mut World, id: NodeId, disk: MemoryDisk) {
    world.kill(id);
    world.node(id).disk = disk;
    world.start(id);
}

fn assert_they_wait(world: &mut World) {
    for _ in 0..2 {
        world.run(2_000);
        for id in 1..=2 {
            let status = world.host(id).status();
            let waits = status.shards.iter().all(|shard| shard.role == Role::Waiting);
            assert!(waits, "the old disks went on");
            assert!(status.waiting[0].contains("its disk is an old one"));
            world.kill(id);
            world.start(id);
        }
    }
}

/// A cluster, and copies of two founders' disks from before the third came.
fn with_early_copies() -> (World, [MemoryDisk; 2]) {
    let mut world = World::new(1, 3, 4, 3);
    (1..=2).for_each(|id| world.start(id));
    world.run(500);
    let early = [1, 2].map(|id| world.node(id).disk.copy());
    world.start(3);
    world.settle();
    (world, early)
}

#[test]
fn two_disks_from_before_the_founding_wait_for_an_operator() {
    let (mut world, early) = with_early_copies();
    lose_two_disks(&mut world);
    (1..).zip(early).for_each(|(id, disk)| start_on(&mut world, id, disk));
    assert_they_wait(&mut world);
}

#[test]
fn one_disk_from_before_the_founding_catches_up() {
    let (mut world, [early, _]) = with_early_copies();
    world.run(500);
    start_on(&mut world, 1, early);
    world.settle();
}

#[test]
fn starts_on_empty_folders_do_not_hide_that_a_disk_is_old() {
    for empty_folders in [1, 3] {
        let mut world = World::serving(1, 3, 4, 3);
        let old = [1, 2].map(|id| world.node(id).disk.copy());
        lose_two_disks(&mut world);
        for _ in 0..empty_folders {
            (1..=2).for_each(|id| start_on(&mut world, id, MemoryDisk::new()));
            world.run(1_000);
        }
        (1..).zip(old).for_each(|(id, disk)| start_on(&mut world, id, disk));
        assert_they_wait(&mut world);
    }
}

/// Node 3 sees nodes 1 and 2 write past their copies. They reboot, and are given those in the end.
fn put_back_after_a_reboot(starts_empty: bool) {
    let mut world = World::serving(1, 3, 4, 3);
    let old = [1, 2].map(|id| world.node(id).disk.copy());
    world.run(500);
    world.load = 0.0;
    world.run(200);
    (1..=2).for_each(|id| world.reboot(id));
    if starts_empty {
        (1..=2).for_each(|id| start_on(&mut world, id, MemoryDisk::new()));
        world.run(1_000);
    }
    (1..).zip(old).for_each(|(id, disk)| start_on(&mut world, id, disk));
    assert_they_wait(&mut world);
}

#[test]
fn two_old_disks_wait_after_a_reboot_if_a_peer_saw_more() {
    put_back_after_a_reboot(false);
}

#[test]
fn two_old_disks_wait_after_a_reboot_and_a_start_on_empty_folders() {
    put_back_after_a_reboot(true);
}
