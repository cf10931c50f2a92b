//! A cluster's number of lanes.

use lanternpost_server::token::Token;

use crate::world::{Cluster, PATIENCE, People, wait_until};

fn lanes_of(cluster: &Cluster, node: usize) -> u8 {
    let mut report = None;
    wait_until("the node reports", || {
        report = cluster.operator().report(&cluster.nodes()[node].addr).ok();
        report.is_some()
    });
    report.unwrap().status.lanes
}

fn restart_with(cluster: &mut Cluster, node: usize, lanes: u8) {
    cluster.stop(node).unwrap();
    cluster.configure(node, |settings| settings.lanes = Some(lanes)).unwrap();
    cluster.revive(node);
    assert_eq!(lanes_of(cluster, node), lanes);
}

#[test]
fn the_number_of_lanes_rises_and_falls_while_people_send() {
    let mut cluster = Cluster::with(3, |options| options.shards = 6);
    let mut people = People::sign_up(&cluster.cluster_file(), 8);
    people.start_chatting();
    for lanes in [3, 2] {
        for node in 0..3 {
            people.wait_for_saves(20);
            restart_with(&mut cluster, node, lanes);
        }
    }
    people.stop();
    people.assert_no_send_failed();
    people.check(&cluster.cluster_file());
}

#[test]
fn a_new_node_gets_the_clusters_number_and_a_lost_lane_is_rebuilt() {
    let mut cluster = Cluster::with(3, |options| (options.shards, options.lanes) = (6, Some(2)));
    let people = People::sign_up(&cluster.cluster_file(), 4);
    people.all_send();
    let site = crate::founding::site("new", &crate::commands::free_addr());
    let token: Token = cluster.operator().token(&site).unwrap().to_string().parse().unwrap();
    assert_eq!(token.settings("data".into()).lanes, Some(2));

    cluster.stop(0).unwrap();
    std::fs::remove_dir_all(cluster.nodes()[0].data.join("lane-1")).unwrap();
    cluster.revive(0);
    cluster.wait_settled(PATIENCE).unwrap();
    cluster.kill(1).unwrap();
    people.all_send();
    people.check(&cluster.cluster_file());
}

#[test]
fn a_node_starts_beside_an_emptied_lane_that_it_cannot_delete() {
    let mut cluster = Cluster::with(1, |options| (options.shards, options.lanes) = (2, Some(2)));
    restart_with(&mut cluster, 0, 1);
    cluster.wait_settled(PATIENCE).unwrap();
    // No folder can be renamed to this, as none can that is a disk of its own.
    std::fs::write(cluster.nodes()[0].data.join("lane-discarded"), "").unwrap();
    restart_with(&mut cluster, 0, 1);
    assert!(cluster.nodes()[0].data.join("lane-1").exists());
}
