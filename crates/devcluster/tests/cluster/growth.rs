//! The cluster changes size, and rebuilds nodes, while people send.

use std::time::{Duration, Instant};

use crate::world::{Cluster, PATIENCE, People};

fn grow_and_shrink(shards: u16, most: usize, fewest: usize, count: usize) {
    let mut cluster = Cluster::with(3, |options| options.shards = shards);
    let mut people = People::sign_up(&cluster.cluster_file(), count);
    people.start_chatting();
    people.wait_for_saves(200);
    let assert_even = |cluster: &Cluster, nodes: usize| {
        cluster.wait_settled(5 * PATIENCE).unwrap();
        let status = cluster.status_from(nodes);
        let held: Vec<usize> = status
            .nodes
            .iter()
            .filter(|node| node.report.is_some())
            .map(|node| node.replicas)
            .collect();
        assert_eq!(held.len(), nodes, "{status}");
        assert!(
            held.iter().all(|held| held.abs_diff(3 * usize::from(shards) / nodes) <= 1),
            "{status}"
        );
    };

    let started = Instant::now();
    for _ in 3..most {
        cluster.add_node().unwrap();
    }
    cluster.wait_ready(PATIENCE).unwrap();
    assert_even(&cluster, most);
    println!("grew to {most} nodes in {:.1?}", started.elapsed());
    people.wait_for_saves(20);

    // The founders go too, so that the devices are left with no address from their cluster file.
    let started = Instant::now();
    cluster.drain(&Vec::from_iter(0..most - fewest), 5 * PATIENCE).unwrap();
    assert_even(&cluster, fewest);
    println!("shrank to {fewest} nodes in {:.1?}", started.elapsed());
    people.wait_for_saves(20);
    people.stop();
    people.assert_no_send_failed();
    people.check(&cluster.cluster_file());
}

#[test]
fn a_cluster_outgrows_and_retires_its_founders() {
    grow_and_shrink(12, 6, 3, 6);
}

#[test]
#[ignore = "starts 24 processes"]
fn a_cluster_grows_to_24_nodes_and_shrinks_to_5() {
    grow_and_shrink(256, 24, 5, 48);
}

#[test]
fn a_node_that_stays_dead_is_replaced() {
    let mut cluster = Cluster::with(4, |options| options.tuning.replace_after_ms = 1_000);
    let mut people = People::sign_up(&cluster.cluster_file(), 6);
    people.start_chatting();
    cluster.kill(0).unwrap();
    cluster.wait_for_status("the others hold its replicas", |status| {
        status.nodes[1..].iter().all(|node| node.replicas == 12)
    });
    cluster.wait_settled(PATIENCE).unwrap();
    cluster.kill(1).unwrap();
    people.wait_for_saves(20);
    people.check(&cluster.cluster_file());
}

#[test]
#[ignore = "writes 5 GB"]
fn a_node_that_holds_ten_times_its_memory_is_rebuilt_within_it() {
    const MEMORY_BYTES: u64 = 128 << 20;
    const MESSAGE_BYTES: usize = 16_000;
    const PEOPLE: usize = 16;
    let mut cluster = Cluster::with(3, |options| options.limits.memory_mib = MEMORY_BYTES >> 20);
    let mut people = People::sign_up(&cluster.cluster_file(), PEOPLE);
    people.start(MESSAGE_BYTES, Duration::from_millis(20));
    for _ in 0..10 {
        people.wait_for_saves((MEMORY_BYTES as usize).div_ceil(MESSAGE_BYTES * PEOPLE));
    }
    people.stop();
    people.start_chatting();
    cluster.wipe(0).unwrap();
    let started = Instant::now();
    cluster.restart(0).unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    cluster.wait_settled(10 * PATIENCE).unwrap();
    let peaks = [0, 1, 2].map(|node| cluster.usage(node).peak_memory_bytes);
    println!(
        "rebuilt {} MiB in {:.1?}; peak MiB {:?}",
        cluster.stored_bytes(0) >> 20,
        started.elapsed(),
        peaks.map(|peak| peak >> 20)
    );
    assert!(cluster.stored_bytes(0) >= 10 * MEMORY_BYTES);
    assert!(peaks.iter().all(|&peak| peak <= MEMORY_BYTES));
    people.stop();
    people.assert_no_send_failed();
    people.check(&cluster.cluster_file());
}
