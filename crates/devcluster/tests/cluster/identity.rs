//! Nodes that start twice, on the wrong data, on none, or without their peer replicas.

use std::process::Command;

use lanternpost_devcluster::TwinData;

use crate::raw::{get, tcp};
use crate::world::{Cluster, PATIENCE, PROGRAM, People, wait_until};

const TWIN: &str = "another process is running as node n3";

fn wait_for_trouble(cluster: &Cluster, index: usize, text: &str) {
    wait_until(text, || {
        let report = cluster.operator().report(&cluster.nodes()[index].addr);
        report.is_ok_and(|report| report.status.waiting.concat().contains(text))
    });
}

fn wait_for_exit(cluster: &mut Cluster, index: usize, text: &str) {
    wait_until("it exits", || !cluster.is_running(index));
    assert!(cluster.log_tail(index).contains(text), "{}", cluster.log_tail(index));
}

#[test]
fn a_twin_is_refused_by_name_and_disturbs_nothing() {
    let mut cluster = Cluster::new(3);
    let mut people = People::sign_up(&cluster.cluster_file(), 4);
    people.start_chatting();
    for data in [TwinData::Copied, TwinData::Empty] {
        let mut twin = cluster.start_twin(2, data).unwrap();
        wait_until("the twin exits", || !twin.is_running());
        assert!(twin.log().contains(TWIN), "{}", twin.log());
        assert!(cluster.is_running(2));
        cluster.wait_settled(PATIENCE).unwrap();
    }
    people.stop();
    people.assert_no_send_failed();
    people.check(&cluster.cluster_file());
}

#[test]
fn a_node_whose_token_names_only_retired_nodes_says_that_it_reaches_none() {
    let mut cluster = Cluster::new(3);
    assert!(!cluster.has_outlived_its_seeds(0).unwrap());
    (0..2).for_each(|_| _ = cluster.add_node().unwrap());
    cluster.wait_ready(PATIENCE).unwrap();
    cluster.wait_settled(PATIENCE).unwrap();
    cluster.drain(&[1, 2], PATIENCE).unwrap();
    assert!(cluster.has_outlived_its_seeds(0).unwrap());
    let twin = cluster.start_twin(0, TwinData::Empty).unwrap();
    let text = "reaches none of the nodes that its token names (n2 at ";
    wait_until(text, || twin.log().contains(text));
    assert!(!twin.log().contains("linked to node"), "{}", twin.log());
    assert!(cluster.is_running(0));
}

#[test]
fn a_twin_on_the_same_machine_is_refused_before_it_dials() {
    let mut cluster = Cluster::new(3);
    cluster.pause(2).unwrap();
    let copy = tempfile::tempdir().unwrap();
    for entry in std::fs::read_dir(cluster.dir().join("n3")).unwrap().map(Result::unwrap) {
        if entry.file_type().unwrap().is_file() {
            std::fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
        }
    }
    let twin = Command::new(PROGRAM).args(["node", "run", "--dir"]).arg(copy.path()).output();
    let twin = twin.unwrap();
    assert_eq!(twin.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&twin.stderr).contains(TWIN), "{twin:?}");
}

#[test]
fn a_node_whose_twin_took_over_while_it_was_frozen_stops_and_can_return_later() {
    let mut cluster = Cluster::new(3);
    let people = People::sign_up(&cluster.cluster_file(), 4);
    cluster.pause(2).unwrap();
    let twin = cluster.start_twin(2, TwinData::Copied).unwrap();
    wait_until("the twin has the links", || {
        (0..2).all(|index| cluster.log_tail(index).contains("node 3: it was replaced"))
    });
    people.all_send();
    cluster.resume(2).unwrap();
    wait_for_exit(&mut cluster, 2, TWIN);
    drop(twin);
    cluster.revive(2);
    people.all_send();
    people.check(&cluster.cluster_file());
}

#[test]
fn data_of_another_node_or_cluster_is_refused_and_kept() {
    let (mut cluster, mut other) = (Cluster::new(3), Cluster::new(1));
    let people = People::sign_up(&cluster.cluster_file(), 3);
    cluster.swap_disks(0, 1).unwrap();
    cluster.restart_all().unwrap();
    wait_for_exit(&mut cluster, 0, "belongs to node n2");
    wait_for_exit(&mut cluster, 1, "belongs to node n1");
    cluster.swap_disks(0, 1).unwrap();

    other.kill(0).unwrap();
    other.configure(0, |settings| settings.data.clone_from(&cluster.nodes()[0].data)).unwrap();
    other.restart(0).unwrap();
    wait_for_exit(&mut other, 0, "belongs to another cluster");

    cluster.restart(0).unwrap();
    people.all_send();
    people.check(&cluster.cluster_file());
}

#[test]
fn empty_folders_found_nothing_and_the_real_ones_still_work() {
    let mut cluster = Cluster::new(3);
    let people = People::sign_up(&cluster.cluster_file(), 3);
    for index in 0..3 {
        cluster.reboot(index).unwrap();
        cluster.snapshot_disk(index).unwrap();
        cluster.wipe(index).unwrap();
    }
    cluster.restart_all().unwrap();
    (0..3).for_each(|index| wait_for_trouble(&cluster, index, "its data folder is empty"));
    let answer = get(tcp(&cluster.nodes()[0].http), "/health/safe-to-stop");
    assert!(answer.starts_with("HTTP/1.1 503"), "{answer}");
    (0..3).for_each(|index| cluster.roll_back_disk(index).unwrap());
    cluster.restart_all().unwrap();
    people.all_send();
    people.check(&cluster.cluster_file());
}

#[test]
fn old_data_folders_are_noticed_after_a_reboot() {
    let mut cluster = Cluster::new(3);
    cluster.kill_together(&[0, 1, 2]).unwrap();
    let counts = Vec::from_iter(cluster.nodes().iter().map(|it| it.data.with_file_name("writes")));
    for (index, count) in counts.iter().enumerate() {
        cluster.reboot(index).unwrap();
        cluster.snapshot_disk(index).unwrap();
        std::fs::remove_file(count).ok();
    }
    cluster.restart_all().unwrap();
    let began = std::time::Instant::now();
    while counts.iter().any(|it| std::fs::read(it).unwrap_or_default().is_empty()) {
        assert!(began.elapsed() < PATIENCE, "a node has counted no write");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    for index in 0..3 {
        cluster.roll_back_data(index).unwrap();
        cluster.reboot(index).unwrap();
    }
    cluster.restart_all().unwrap();
    (0..3).for_each(|index| wait_for_trouble(&cluster, index, "old"));
}

#[test]
fn after_kills_a_majority_serves_but_after_reboots_it_takes_one_command() {
    let mut cluster = Cluster::new(3);
    let people = People::sign_up(&cluster.cluster_file(), 3);
    cluster.wait_settled(PATIENCE).unwrap();
    cluster.kill_together(&[0, 1, 2]).unwrap();
    (0..2).for_each(|index| cluster.restart(index).unwrap());
    people.all_send();

    (0..2).for_each(|index| cluster.reboot(index).unwrap());
    (0..2).for_each(|index| cluster.restart(index).unwrap());
    (0..2).for_each(|index| wait_for_trouble(&cluster, index, "until nodes {3} answer"));
    let output = Command::new(PROGRAM)
        .args(["cluster", "trust-disk", "--operator"])
        .arg(cluster.dir().join("operator"))
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("n3: out of reach") && text.ends_with("Every shard serves.\n"), "{text}");
    people.all_send();
    people.check(&cluster.cluster_file());
}

#[test]
fn shards_go_on_without_nodes_that_are_gone_for_good() {
    let mut cluster = Cluster::new(5);
    let people = People::sign_up(&cluster.cluster_file(), 4);
    cluster.wait_settled(PATIENCE).unwrap();
    cluster.kill_together(&[3, 4]).unwrap();
    cluster.wait_for_status("some shards stop", |status| status.unavailable > 0);
    let status = cluster.wait_for_status("no node hears the two", |status| {
        status.evidence().concat().matches("out of reach;").count() == 2
    });
    cluster.operator().trust_disks(&status).unwrap();
    cluster.drain(&[3, 4], PATIENCE).unwrap();
    people.all_send();
    people.check(&cluster.cluster_file());
}

#[test]
fn a_majority_that_was_given_up_learns_so_at_its_start_without_a_link() {
    let mut cluster = Cluster::new(3);
    cluster.wait_settled(PATIENCE).unwrap();
    cluster.kill_together(&[0, 1]).unwrap();
    let status = cluster.wait_for_status("no node hears the two", |status| {
        status.evidence().concat().matches("out of reach;").count() == 2
    });
    cluster.cut_one_way(&[0, 1], &[2]).unwrap();
    cluster.operator().trust_disks(&status).unwrap();
    (0..2).for_each(|index| cluster.restart(index).unwrap());
    (0..2).for_each(|index| wait_for_trouble(&cluster, index, "its disk is an old one"));
}
