//! Nodes die, stop and lose their disks while people send.

use std::time::{Duration, Instant};

use lanternpost_client::SendStatus;

use crate::raw::{get, tcp};
use crate::world::{Cluster, PATIENCE, People, wait_until};

/// Does `fault` to each of three nodes in turn under load, and starts that node again.
fn to_each_node(fault: impl Fn(&mut Cluster, usize)) {
    to_each_node_of(Cluster::new(3), fault);
}

fn to_each_node_of(mut cluster: Cluster, fault: impl Fn(&mut Cluster, usize)) {
    let mut people = People::sign_up(&cluster.cluster_file(), 8);
    people.start_chatting();
    for node in 0..3 {
        people.wait_for_saves(20);
        fault(&mut cluster, node);
        people.wait_for_saves(20);
        cluster.revive(node);
    }
    people.stop();
    people.assert_no_send_failed();
    people.check(&cluster.cluster_file());
}

#[test]
fn killing_any_node_under_load_loses_nothing() {
    to_each_node(|cluster, node| cluster.kill(node).unwrap());
}

#[test]
fn killing_or_stopping_nodes_with_several_lanes_loses_nothing() {
    to_each_node_of(Cluster::with(3, |options| options.lanes = Some(3)), |cluster, node| {
        if node == 1 { cluster.stop(node) } else { cluster.kill(node) }.unwrap()
    });
}

#[test]
fn gateways_that_move_between_threads_and_are_killed_there_lose_nothing() {
    let mut cluster = Cluster::with(3, |options| options.limits.socket_threads = 3);
    let mut people = People::sign_up(&cluster.cluster_file(), 8);
    people.start_chatting();
    let wait_for_threads = |cluster: &Cluster, node: usize| {
        wait_until("each gateway has a thread", || {
            let page = get(tcp(&cluster.nodes()[node].http), "/metrics");
            page.lines().any(|line| line == "lanternpost_core_threads 3")
        })
    };
    for node in 0..3 {
        cluster.force_gateway_threads(node).unwrap();
        wait_for_threads(&cluster, node);
    }
    for node in 0..3 {
        people.wait_for_saves(20);
        cluster.kill(node).unwrap();
        people.wait_for_saves(20);
        cluster.revive(node);
        wait_for_threads(&cluster, node);
    }
    people.wait_for_saves(20);
    people.stop();
    people.assert_no_send_failed();
    people.check(&cluster.cluster_file());
}

#[test]
fn wiping_every_disk_in_turn_loses_nothing() {
    to_each_node(|cluster, node| cluster.wipe(node).unwrap());
}

#[test]
fn a_rolling_restart_fails_no_send() {
    to_each_node(|cluster, node| {
        cluster.stop(node).unwrap();
        assert!(cluster.log_tail(node).ends_with("stopped, having handed over all it led"));
    });
}

#[test]
fn without_a_majority_a_send_is_refused_and_never_appears() {
    let mut cluster = Cluster::new(3);
    let people = People::sign_up(&cluster.cluster_file(), 4);
    cluster.kill_together(&[0, 1]).unwrap();
    cluster.wait_for_status("the last node is alone", |status| status.unavailable == 12);
    people.wait_until_stranded_at(&cluster.cluster_file(), &cluster.nodes()[2].addr);
    for person in 0..4 {
        let status = people.send(person, Duration::from_secs(1));
        assert!(matches!(status, SendStatus::Refused(_)), "{status:?}");
    }
    cluster.restart(0).unwrap();
    people.all_send();
    people.check(&cluster.cluster_file());
}

#[test]
fn killing_all_nodes_at_once_loses_nothing() {
    let mut cluster = Cluster::new(3);
    let mut people = People::sign_up(&cluster.cluster_file(), 8);
    people.start_chatting();
    for _ in 0..3 {
        people.wait_for_saves(40);
        cluster.kill_together(&[0, 1, 2]).unwrap();
        cluster.restart_all().unwrap();
        cluster.wait_ready(PATIENCE).unwrap();
    }
    people.wait_for_saves(20);
    people.check(&cluster.cluster_file());
}

#[test]
fn an_old_disk_and_a_stale_one_make_no_majority() {
    let mut cluster = Cluster::new(3);
    let people = People::sign_up(&cluster.cluster_file(), 4);
    cluster.snapshot_disk(1).unwrap();
    cluster.kill(2).unwrap();
    people.all_send();
    cluster.isolate(&[0]).unwrap();
    cluster.roll_back_disk(1).unwrap();
    cluster.restart_all().unwrap();
    for person in 0..4 {
        assert_ne!(people.send(person, Duration::from_secs(1)), SendStatus::Saved);
    }
    cluster.heal().unwrap();
    people.all_send();
    people.check(&cluster.cluster_file());
}

#[test]
#[should_panic(expected = "are stored")]
fn the_check_notices_when_every_disk_goes_back() {
    let mut cluster = Cluster::new(1);
    let people = People::sign_up(&cluster.cluster_file(), 3);
    cluster.snapshot_disk(0).unwrap();
    people.all_send();
    people.clients.iter().for_each(|client| people.runtime.block_on(client.sync()).unwrap());
    cluster.roll_back_disk(0).unwrap();
    cluster.reboot(0).unwrap();
    cluster.revive(0);
    people.check(&cluster.cluster_file());
}

#[test]
fn a_cluster_is_not_called_healthy_until_a_wiped_node_holds_its_replicas_again() {
    let mut cluster = Cluster::new(3);
    for node in (0..3).cycle().take(9) {
        cluster.wait_settled(PATIENCE).unwrap();
        cluster.wipe(node).unwrap();
        cluster.restart(node).unwrap();
        // Asked without a pause, since the leaders are mistaken only for a moment.
        let deadline = Instant::now() + PATIENCE;
        let statuses = std::iter::repeat_with(|| cluster.status());
        let mut statuses = statuses.take_while(|_| Instant::now() < deadline).flatten();
        let status = statuses.find(|status| status.is_healthy()).unwrap();
        let held = &status.nodes[node].report.as_ref().unwrap().status;
        assert_eq!(held.shards.len(), status.shards);
        assert!(held.keeps_map && held.map_is_whole);
    }
}

#[test]
fn a_cluster_is_not_called_healthy_in_the_moment_before_leaders_miss_a_frozen_node() {
    let mut cluster = Cluster::new(5);
    cluster.wait_settled(PATIENCE).unwrap();
    cluster.pause(0).unwrap();
    let status = cluster.status().unwrap();
    assert!(status.nodes[0].replicas > 0);
    assert!(status.degraded >= status.nodes[0].replicas, "{status}");
}

#[test]
fn a_bad_block_among_a_replicas_keys_costs_none_of_its_history() {
    let mut cluster = Cluster::with(3, |options| {
        (options.shards, options.tuning.flush_every_ms) = (1, 200);
    });
    let mut people = People::sign_up(&cluster.cluster_file(), 8);
    people.start(20_000, Duration::from_millis(50));
    people.wait_for_saves(300);
    people.stop();
    let state = cluster.nodes()[0].data.join("state");
    let history = || lanternpost_server::bytes_under(&state.join("history"));
    wait_until("the history is flushed", || history() > 6_000_000);
    cluster.stop(0).unwrap();
    // A stop may leave a table that is not in use, as of a compaction. Opening a copy deletes those.
    let copy = tempfile::tempdir().unwrap();
    let mut cp = std::process::Command::new("cp");
    cp.arg("-R").arg(cluster.nodes()[0].data.join(".")).arg(copy.path());
    assert!(cp.status().unwrap().success());
    drop(lanternpost_replica::Disk::open(copy.path()).unwrap());
    let tables = state.join("tree/tables").read_dir().unwrap().map(|it| it.unwrap().path());
    let in_use = copy.path().join("state/tree/tables");
    let tables = tables.filter(|path| in_use.join(path.file_name().unwrap()).exists());
    // The largest table begins with the accounts' keys, and ends with the index of history.
    let table = tables.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = std::fs::read(&table).unwrap();
    bytes[100] ^= 1;
    std::fs::write(table, bytes).unwrap();
    cluster.revive(0);
    assert!(cluster.nodes()[0].data.join("damaged/0/tree").exists());
    let reports = cluster.status_from(3).nodes.into_iter().filter_map(|node| node.report);
    let copied: u64 = reports.map(|report| report.status.copied_bytes).sum();
    assert!(copied > 0 && copied < history() / 2, "{copied}");
    cluster.kill(1).unwrap();
    people.all_send();
    people.check(&cluster.cluster_file());
}

/// Linux closes a dead process's files from the highest down, and peers stand still until its port refuses.
#[test]
#[cfg(target_os = "linux")]
fn a_nodes_port_is_the_first_to_close_when_it_dies() {
    let cluster = Cluster::new(3);
    let (node, read) = (&cluster.nodes()[0], |path| std::fs::read_to_string(path).unwrap());
    let files = std::fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap().flatten();
    let highest = files.max_by_key(|it| it.file_name().to_string_lossy().parse::<u32>().unwrap());
    let socket = std::fs::read_link(highest.unwrap().path()).unwrap().display().to_string();
    let port = node.addr.parse::<std::net::SocketAddr>().unwrap().port();
    let is_port = |line: &str| {
        let fields = Vec::from_iter(line.split_whitespace());
        let listens = fields[1].ends_with(&format!(":{port:04X}")) && fields[3] == "0A";
        listens && socket == format!("socket:[{}]", fields[9])
    };
    assert!(read("/proc/net/tcp").lines().any(is_port), "{socket} is not its port");
}
