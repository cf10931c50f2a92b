//! Random faults, one schedule per seed. `SEEDS=FIRST..END` runs others.

use lanternpost_replica::{Admin, DiskError, MemoryDisk, NodeId, OpenError};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::world::{Drag, TWIN, World};

fn any_node(world: &mut World) -> NodeId {
    *world.nodes.keys().choose(&mut world.rng).expect("a node")
}

/// A fault that loses nothing that a disk has synced. Any number may strike at once.
fn disturb(world: &mut World, reboots: bool) {
    let (a, b) = (any_node(world), any_node(world));
    let count = world.nodes.range(..TWIN).count() as NodeId;
    match world.rng.random_range(0..20) {
        0 if reboots => world.reboot(a),
        2 if reboots && world.rng.random() => {
            world.running().into_iter().for_each(|id| world.reboot_in_place(id));
        }
        0 | 1 => world.kill(a),
        2 => world.running().into_iter().for_each(|id| world.kill(id)),
        3 => world.isolate(a),
        4 => drop(world.cuts.insert((a, b))),
        5 => world.close(a, b),
        6 => world.node(a).paused = true,
        7 => world.node(a).disk.set_fault(Some(DiskError::Full)),
        8 => world.node(a).disk.set_fault(Some(DiskError::Failed("fsync".into()))),
        9 => world.disk_ms = *[0, 3, 40].choose(&mut world.rng).expect("a choice"),
        10 => {
            let request = if world.rng.random() { Admin::Drain } else { Admin::Resume }(b % TWIN);
            world.node(a).host.as_mut().map(|host| host.admin(request));
        }
        11 if count < 7 => world.start(count + 1),
        12 => world.cuts.clear(),
        13 => heal(world),
        16 => world.node(a).disk.set_hung(true),
        17 => world.node(a).drag.disk_ms = world.rng.random_range(20..400),
        18 => world.node(a).drag.delay_ms = world.rng.random_range(20..400),
        19 => world.node(a).drag.stutter_ms = Some((world.rng.random_range(30..240), 250)),
        _ => revive(world, a),
    }
}

/// Some faults in a row, of those that need no operator afterwards.
pub fn shake(world: &mut World, faults: usize) {
    for _ in 0..faults {
        disturb(world, false);
        let longest_ms = *[10, 200, 1_500, 4_000].choose(&mut world.rng).expect("a choice");
        let ms = world.rng.random_range(0..longest_ms);
        world.run(ms);
    }
}

/// A fault of a disk that changes no stored byte.
fn trouble_disk(world: &mut World) {
    let (id, seed) = (any_node(world), world.rng.random());
    match world.rng.random_range(0..8) {
        0 => world.node(id).disk.set_read_errors(0.02, seed),
        1 => world.node(id).disk.set_read_errors(1.0, seed),
        2 => world.nodes.values().for_each(|node| node.disk.set_read_errors(0.3, seed)),
        3 => world.node(id).disk.set_free_bytes(Some(15 << 20)),
        4 => world.nodes.values().for_each(|node| node.disk.set_free_bytes(Some(15 << 20))),
        _ => {}
    }
}

fn revive(world: &mut World, id: NodeId) {
    world.node(id).disk.set_read_errors(0.0, 0);
    world.node(id).disk.set_free_bytes(None);
    world.node(id).paused = false;
    world.node(id).drag = Drag::default();
    world.node(id).disk.set_fault(None);
    world.node(id).disk.set_hung(false);
    if world.node(id).host.is_none() {
        world.start(id);
    }
}

pub fn heal(world: &mut World) {
    world.cuts.clear();
    world.disk_ms = 3;
    world.nodes.keys().copied().collect::<Vec<_>>().into_iter().for_each(|id| revive(world, id));
}

/// Gives one node another's data folder, which it must refuse.
fn swap_folders(world: &mut World) {
    let (a, b) = (any_node(world), any_node(world));
    if a != b {
        world.kill(a);
        let disk = world.node(b).disk.copy().disk();
        assert_eq!(world.try_start_on(a, disk), Err(OpenError::OtherNode(format!("n{b}"))));
    }
}

/// What makes one node forget, which only a whole cluster is sure to survive.
#[derive(Clone, Copy)]
enum Loss {
    Damage,
    Wipe,
    RollBack,
    /// The machine goes back with its memory, and so does its counter.
    RollBackMachine,
    Twin,
    EmptyTwin,
}

/// Prepares a loss, and returns the step that brings it about.
fn lose_data(world: &mut World, victim: NodeId) -> impl FnOnce(&mut World) + use<> {
    use Loss::{Damage, EmptyTwin, RollBack, RollBackMachine, Twin, Wipe};
    let kinds = [Damage, Wipe, RollBack, RollBack, RollBackMachine, Twin, Twin, EmptyTwin];
    let kind = *kinds.choose(&mut world.rng).expect("a choice");
    let node = world.node(victim);
    let disk = if let Wipe | EmptyTwin = kind { MemoryDisk::new() } else { node.disk.copy() };
    let count = node.outside.counter.read();
    let pause_ms = world.rng.random_range(400..2_000);
    if let RollBackMachine = kind {
        // Only a peer that remembers can tell, so this one strikes with every node in reach.
        world.run(pause_ms);
        world.kill(victim);
        world.node(victim).outside.counter.write(&count).expect("memory");
        world.node(victim).disk = disk.clone();
        world.start(victim);
        world.run(300);
    } else if world.rng.random() {
        let other = any_node(world);
        world.isolate(other);
        world.run(pause_ms);
    }
    move |world: &mut World| match kind {
        Damage => {
            let pick = world.rng.random_range(0..100);
            world.node(victim).disk.damage(pick);
        }
        Wipe | RollBack => {
            if world.rng.random() {
                world.kill(victim)
            } else {
                world.reboot(victim)
            }
            world.node(victim).disk = disk;
        }
        RollBackMachine => {}
        Twin | EmptyTwin => world.start_twin(victim, disk),
    }
}

fn run(seed: u64, also: fn(&mut World)) -> World {
    let (nodes, replicas) = [(3, 3), (3, 3), (4, 3), (5, 3), (5, 5)][seed as usize % 5];
    // The first round's faults strike while the cluster is being founded.
    let mut world = World::new(seed, nodes, 4, replicas);
    // Damage must be found within its round, or the next round's lost disk would be a second one.
    world.config.tuning.scrub_every_ms = 4_000;
    world.miss_rate = [0.0, 0.1, 1.0][seed as usize % 3];
    (1..=nodes).for_each(|id| world.start(id));
    for round in 0..3 {
        let reboots = world.rng.random_bool(0.4);
        // As many nodes forget as a shard can do without.
        let most = if round > 0 && world.rng.random_bool(0.8) { replicas / 2 } else { 0 };
        let victims = world.nodes.keys().copied().sample(&mut world.rng, most.into());
        if round > 0 && victims.is_empty() {
            swap_folders(&mut world);
        }
        let mut losses = Vec::new();
        for victim in &victims {
            // An old disk may come back after runs that some of the nodes never saw.
            let step = world.rng.random_range(0..12_u32).saturating_sub(5);
            world.cuts.clear();
            losses.push((step, lose_data(&mut world, *victim)));
        }
        for step in 0..12 {
            losses.extract_if(.., |(at, _)| *at == step).for_each(|(_, strike)| strike(&mut world));
            disturb(&mut world, reboots);
            also(&mut world);
            let longest_ms = *[10, 200, if round == 0 { 50 } else { 1_500 }]
                .choose(&mut world.rng)
                .expect("a choice");
            let ms = world.rng.random_range(0..longest_ms);
            world.run(ms);
        }
        for twin in world.nodes.range(TWIN..).map(|(id, _)| *id).collect::<Vec<_>>() {
            let twin_stays = world.rng.random();
            world.end_twin(twin - TWIN, twin_stays);
        }
        heal(&mut world);
        if !victims.is_empty() && reboots {
            // One disk is known to have forgotten, and no node can know that the rebooted ones have not.
            world.run(1_000);
            world.trust_disks(&[]);
        }
        // Long enough for open requests to end and for nodes given up as dead to be taken back.
        world.run(11_000);
        world.settle();
    }
    world.compare_states();
    world
}

#[test]
fn random_faults_lose_nothing_and_heal() {
    for_each_seed(|seed| assert!(run(seed, |_| ()).checker.saved > 500));
}

#[test]
fn random_faults_beside_failing_reads_and_low_space_lose_nothing_and_heal() {
    for_each_seed(|seed| assert!(run(seed, trouble_disk).checker.saved > 500));
}

#[test]
fn random_faults_beside_disks_that_are_mounted_late_lose_nothing_and_heal() {
    for_each_seed(|seed| {
        let (nodes, replicas) = [(3, 3), (3, 3), (4, 3), (5, 5), (5, 5)][seed as usize % 5];
        let mut world = World::serving(seed, nodes, 3, replicas);
        let mut unmounted = Vec::new();
        for id in (1..=nodes).sample(&mut world.rng, (replicas / 2).into()) {
            shake(&mut world, 2);
            world.kill(id);
            unmounted.push((id, std::mem::take(&mut world.node(id).disk)));
            world.start(id);
        }
        shake(&mut world, 4);
        for (id, disk) in unmounted {
            if world.rng.random_bool(0.7) {
                world.kill(id);
                world.node(id).disk = disk;
                world.start(id);
            }
            shake(&mut world, 3);
        }
        heal(&mut world);
        world.run(11_000);
        world.compare_states();
    });
}

pub fn for_each_seed(story: fn(u64)) {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..40".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    let seeds = first.parse().expect("a number")..end.parse().expect("a number");
    let failed: Vec<u64> =
        seeds.filter(|seed| std::panic::catch_unwind(|| story(*seed)).is_err()).collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn a_seed_repeats_exactly() {
    assert_eq!(run(3, |_| ()).trace.finalize(), run(3, |_| ()).trace.finalize());
}

#[test]
#[should_panic(expected = "lost commands")]
fn the_checker_notices_disks_that_ignore_syncs() {
    let mut world = World::serving(1, 3, 4, 3);
    world.nodes.values().for_each(|node| node.disk.ignore_syncs());
    world.run(500);
    (1..=3).for_each(|id| world.reboot(id));
    heal(&mut world);
    world.run(2_000);
}
