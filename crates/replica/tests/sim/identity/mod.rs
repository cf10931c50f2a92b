//! Twins, old and empty disks and reboots: what each guard is there for.

mod disks;
mod members;
mod moves;
mod operator;
mod term_bumps;
mod twins;

use lanternpost_replica::{
    Admin, DiskError, Liveness, MemoryDisk, NodeId, OpenError, Outside, Role,
};

use crate::world::{TWIN, World};

/// Cuts these machines off from all others, and breaks their links to them.
fn partition(world: &mut World, side: &[NodeId]) {
    world.cuts.clear();
    let machines = || (1..=7).flat_map(|id| [id, TWIN + id]);
    for (a, b) in side.iter().flat_map(|a| machines().map(move |b| (*a, b))) {
        if !side.contains(&b) {
            world.cuts.extend([(a, b), (b, a)]);
            world.close(a, b);
        }
    }
}

/// Whether anything is saved in the next two seconds.
fn saves(world: &mut World) -> bool {
    world.run(500);
    let before = world.checker.saved;
    world.run(1_500);
    world.checker.saved > before
}

fn is_waiting(world: &mut World, id: NodeId) -> bool {
    let shards = world.host(id).status().shards;
    !shards.is_empty() && shards.iter().all(|shard| shard.role == Role::Waiting)
}

fn voters(world: &mut World, id: NodeId) -> Vec<NodeId> {
    world.host(id).status().shards.pop().map_or(Vec::new(), |shard| shard.voters)
}

fn restart_on(world: &mut World, id: NodeId, disk: MemoryDisk) {
    world.kill(id);
    world.node(id).disk = disk;
    world.start(id);
}

fn reboot_on(world: &mut World, id: NodeId, disk: MemoryDisk) {
    world.reboot(id);
    restart_on(world, id, disk);
}

/// Node 1 is being rebuilt and has no room yet, so nodes 2 and 3 are the only voters.
fn two_voters(seed: u64) -> World {
    let mut world = World::serving(seed, 3, 1, 3);
    restart_on(&mut world, 1, MemoryDisk::new());
    world.run_until(1_000, |world| voters(world, 2) == [2, 3]);
    world.node(1).disk.set_fault(Some(DiskError::Full));
    world.run(1_000);
    assert_eq!(voters(&mut world, 3), [2, 3]);
    world
}
