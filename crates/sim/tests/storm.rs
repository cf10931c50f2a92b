//! Every node is away for two minutes while people keep writing, and then all return.
//!
//! It is a program of its own, because it watches the whole process's heap.

use lanternpost_client::{Command, Reply, SendStatus};
use lanternpost_sim::{Who, World};
use peak_alloc::PeakAlloc;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const DEVICES: usize = 200;
const SLICE_MS: u64 = 100;

fn next(number: usize) -> String {
    format!("@user{}", (number + 1) % DEVICES)
}

/// Lets `ms` pass, and gives the number of attempts to connect in each slice of it.
fn dials_by_slice(world: &mut World, ms: u64) -> Vec<usize> {
    let slice = |_| {
        let before = world.dials();
        world.run_for(SLICE_MS);
        world.dials() - before
    };
    (0..ms / SLICE_MS).map(slice).collect()
}

/// Twenty seconds of the outage, in which everyone's send is refused.
fn try_in_vain(world: &mut World, devices: &[Who]) -> Vec<usize> {
    let send = |(number, who): (usize, &Who)| {
        world.run_for(1);
        world.start_send(*who, &next(number), "refused")
    };
    let sends: Vec<_> = devices.iter().enumerate().map(send).collect();
    world.run_for(15_000 - DEVICES as u64);
    for send in sends {
        assert!(matches!(world.finish_send(send).status, SendStatus::Refused(_)));
    }
    dials_by_slice(world, 5_000)
}

#[test]
fn a_reconnect_storm_is_spread_out_bounded_in_memory_and_over_within_30_s() {
    let mut world = World::new(1, 3);
    let devices: Vec<_> = (0..DEVICES).map(|at| world.sign_up(&format!("user{at}")).0).collect();
    devices.iter().enumerate().for_each(|(at, who)| _ = world.say(*who, &next(at), "before"));
    world.run_for(10_000);
    let calm_bytes = HEAP.current_usage();

    world.node_ids().into_iter().for_each(|node| world.kill_node(node));
    world.run_for(100);
    try_in_vain(&mut world, &devices);
    let early_bytes = HEAP.current_usage();
    let idle: Vec<_> = (0..5).flat_map(|_| try_in_vain(&mut world, &devices)).collect();
    let grown_bytes = HEAP.current_usage().saturating_sub(early_bytes) / DEVICES;

    HEAP.reset_peak_usage();
    world.node_ids().into_iter().for_each(|node| world.start_node(node));
    let (returned_ms, returning) = (world.now_ms(), dials_by_slice(&mut world, 10_000));
    let send = |(at, who): (usize, &Who)| world.start_send(*who, &next(at), "after");
    let _sends: Vec<_> = devices.iter().enumerate().map(send).collect();
    let has_all = |world: &mut World| devices.iter().all(|who| world.shown(*who).len() == 2);
    assert!(world.run_until(20_000, has_all));
    let peak_bytes = HEAP.peak_usage().saturating_sub(calm_bytes) / DEVICES;
    for who in &devices {
        assert_eq!(world.shown(*who), ["before", "after"]);
        let status = world.call(*who, Command::LocalStatus);
        assert!(matches!(status, Ok(Reply::Status(status)) if status.current));
    }
    assert!(world.now_ms() - returned_ms < 30_000);

    let busiest = |dials: &[usize]| dials.iter().copied().max().unwrap_or(0);
    let each_minute = idle.iter().sum::<usize>() * 600 / idle.len() / DEVICES;
    println!(
        "{each_minute} attempts a minute each; at most {} a slice, and {} on return; \
         {grown_bytes} bytes more each in the outage, and {peak_bytes} at the peak",
        busiest(&idle),
        busiest(&returning),
    );
    assert!((1..=60).contains(&each_minute));
    assert!(busiest(&idle).max(busiest(&returning)) < DEVICES / 4);
    assert!(grown_bytes < 1024 && peak_bytes < 64 * 1024);
}
