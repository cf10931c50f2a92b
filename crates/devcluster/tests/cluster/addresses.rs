//! Where nodes listen, and what becomes of one that has moved or been removed.

use std::net::TcpStream;

use lanternpost_server::Settings;

use crate::commands::free_addr;
use crate::world::{Cluster, PATIENCE, People, wait_until};

#[test]
fn a_node_that_was_removed_while_dead_says_so_and_stops() {
    // The node with the higher number dials first, so both orders count.
    let mut cluster = Cluster::new(5);
    cluster.kill(0).unwrap();
    cluster.drain(&[0], PATIENCE).unwrap();
    cluster.kill(4).unwrap();
    cluster.drain(&[4], PATIENCE).unwrap();
    for node in [0, 4] {
        cluster.restart(node).unwrap();
        wait_until("it has stopped", || !cluster.is_running(node));
        assert!(cluster.log_tail(node).contains("has been removed from the cluster"));
    }
    assert!(cluster.status_from(3).is_healthy());
}

#[test]
fn a_node_listens_at_its_new_address() {
    let mut cluster = Cluster::new(3);
    let people = People::sign_up(&cluster.cluster_file(), 3);
    // The second has settings as 0.2.0 wrote them.
    for (node, says_where_it_joined) in [(0, true), (1, false)] {
        let addr = free_addr();
        cluster.stop(node).unwrap();
        let move_it = |settings: &mut Settings| {
            settings.node.addr.clone_from(&addr);
            settings.joined_at.take_if(|_| !says_where_it_joined);
        };
        cluster.configure(node, move_it).unwrap();
        cluster.restart(node).unwrap();
        cluster.wait_for_status("it answers there", |status| {
            let moved = &status.nodes[node];
            moved.info.addr == addr && moved.report.is_some() && status.is_healthy()
        });
    }
    people.all_send();
}

#[test]
fn nodes_that_all_move_in_a_power_cut_are_found_by_their_follower() {
    let mut cluster = Cluster::new(3);
    cluster.follow(PATIENCE).unwrap();
    cluster.kill_follower().unwrap();
    let roster = cluster.dir().join("operator/roster.json");
    let mut listed = std::fs::read_to_string(&roster).unwrap();
    let moves = Vec::from_iter(cluster.nodes().iter().map(|it| (it.addr.clone(), free_addr())));
    cluster.kill_together(&[0, 1, 2]).unwrap();
    for (node, (old, new)) in moves.iter().enumerate() {
        cluster.reboot(node).unwrap();
        let move_it = |settings: &mut Settings| {
            (settings.node.addr, settings.listen) = (new.clone(), new.parse().unwrap());
            settings.seeds.iter_mut().zip(&moves).for_each(|(seed, it)| seed.addr = it.1.clone());
        };
        cluster.configure(node, move_it).unwrap();
        listed = listed.replace(old, new);
    }
    std::fs::write(roster, listed).unwrap();
    // A command that meets only the first must not take the map's word for the others.
    cluster.restart(0).unwrap();
    cluster.wait_for_status("one answers", |_| true);
    cluster.restart_all().unwrap();
    cluster.wait_for_status("all answer", |it| it.nodes.iter().all(|node| node.report.is_some()));
    cluster.follow(PATIENCE).unwrap();
    cluster.wait_settled(PATIENCE).unwrap();
}

#[test]
fn a_node_whose_name_has_an_ipv6_address_listens_on_both_families() {
    let mut cluster = Cluster::new(1);
    let port = free_addr().parse::<std::net::SocketAddr>().unwrap().port();
    cluster.stop(0).unwrap();
    let name_it = |settings: &mut Settings| {
        // Without brackets it is no address, so it goes to the resolver as a name does.
        settings.node.addr = format!("::1:{port}");
        settings.listen = ([0, 0, 0, 0], port).into();
        settings.faults = None;
    };
    cluster.configure(0, name_it).unwrap();
    cluster.restart(0).unwrap();
    wait_until("it answers on both", || {
        ["127.0.0.1", "::1"].iter().all(|ip| TcpStream::connect((*ip, port)).is_ok())
    });
}
