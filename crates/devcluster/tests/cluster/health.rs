//! Status, health checks and `wait` neither invite a step that stops a shard, nor raise a false alarm.

use std::time::Duration;

use lanternpost_admin::ClusterStatus;
use lanternpost_server::Settings;

use crate::commands::{Shell, free_addr};
use crate::raw::{get, metric, tcp};
use crate::world::{Cluster, PATIENCE, People, wait_until};

pub fn passes(cluster: &Cluster, node: usize, check: &str) -> bool {
    get(tcp(&cluster.nodes()[node].http), &format!("/health/{check}")).starts_with("HTTP/1.1 200")
}

fn risks(status: &ClusterStatus) -> Vec<String> {
    status.risks.iter().map(|risk| format!("{}: {}", risk.losing, risk.shards)).collect()
}

#[test]
fn the_first_look_at_an_idle_node_finds_its_hung_disk() {
    let mut cluster = Cluster::new(3);
    let people = People::sign_up(&cluster.cluster_file(), 3);
    cluster.wait_settled(PATIENCE).unwrap();
    wait_until("any node may stop", || passes(&cluster, 1, "safe-to-stop"));
    cluster.hang_disk(0).unwrap();
    // The node has taken the fault on once it fails a probe, and nothing else is written meanwhile.
    cluster.wait_for_status("status shows it", |status| status.to_string().contains("disk hung"));
    assert!(cluster.wait_settled(Duration::ZERO).is_err());
    assert!(passes(&cluster, 0, "alive") && !passes(&cluster, 0, "ready"));
    assert_eq!(metric(&cluster, "lanternpost_disk_hung"), 1.0);
    wait_until("the others must stay", || !passes(&cluster, 1, "safe-to-stop"));
    people.all_send();
    // A shard is rightly called unavailable while it changes its leader, but never whole.
    cluster.wait_for_status("every shard serves, and needs both of the others", |status| {
        assert_eq!(status.unavailable + status.degraded, 12, "{status}");
        status.nodes.iter().all(|node| node.report.is_some())
            && status.unavailable == 0
            && risks(status) == ["node n2: 12", "node n3: 12"]
    });

    cluster.hang_disk(1).unwrap();
    cluster.wait_for_status("no shard counts as serving", |status| status.unavailable == 12);
    cluster.heal().unwrap();
    cluster.wait_settled(PATIENCE).unwrap();
    wait_until("any node may stop", || passes(&cluster, 1, "safe-to-stop"));
    people.check(&cluster.cluster_file());
}

#[test]
fn a_node_with_a_hung_disk_can_be_removed() {
    let mut cluster = Cluster::new(4);
    let people = People::sign_up(&cluster.cluster_file(), 3);
    cluster.hang_disk(0).unwrap();
    cluster.operator().remove(&["n1".into()], PATIENCE, &mut |_| ()).unwrap();
    cluster.wait_settled(PATIENCE).unwrap();
    people.all_send();
}

#[test]
fn a_cluster_with_fewer_nodes_than_replicas_is_not_healthy_but_waiting_ends() {
    for (nodes, expected) in [(1, vec!["node n1: 12"]), (2, vec!["node n1: 12", "node n2: 12"])] {
        let cluster = Cluster::new(nodes);
        cluster.wait_settled(PATIENCE).unwrap();
        cluster.wait_for_last_hand_over();
        let status = cluster.status_from(nodes);
        assert!(!status.is_healthy() && status.to_string().contains("add nodes"), "{status}");
        assert_eq!(risks(&status), expected);
        assert!(passes(&cluster, 0, "ready") && !passes(&cluster, 0, "safe-to-stop"));
        assert!(metric(&cluster, "lanternpost_shards_degraded") > 0.0);
    }
    // An operator who asked for one replica is told the cost, and gets no alarm that never ends.
    let cluster = Cluster::with(1, |options| options.replicas = 1);
    let status = cluster.status_from(1);
    assert!(status.is_healthy() && !passes(&cluster, 0, "safe-to-stop"));
    assert!(status.to_string().contains("Losing node n1 would stop 12 shards."));
}

#[test]
fn status_names_a_zone_that_holds_a_majority_however_it_is_spelt() {
    let shell = Shell::new();
    let [a, b, c] = [(); 3].map(|()| free_addr());
    shell.run(&format!("cluster init --without-ledger --shards 6 a={a}/x b={b}/X c={c}/y"));
    let _nodes = ["a", "b", "c"].map(|name| {
        shell.run(&format!("node join operator/{name}.token --dir {name} --no-run"));
        shell.start_without_http(name)
    });
    assert_eq!(Settings::load(&shell.path("b")).unwrap().node.zone, "x");
    assert!(
        shell.run("cluster wait --within 60").ends_with("\nLosing zone x would stop 6 shards.\n")
    );
    let status = shell.healthy_status();
    assert!(status.contains("Losing zone x") && status.contains(env!("CARGO_PKG_VERSION")));
}

#[test]
fn shards_whose_leader_only_the_operator_misses_are_not_called_unavailable() {
    // A busy machine may get the node demoted. It then leads nothing, so that cluster shows nothing.
    let led_its_share = (0..5).any(|_| {
        let mut cluster = Cluster::new(3);
        cluster.stop(2).unwrap();
        // It still dials the others, but nothing answers at its address.
        cluster.configure(2, |settings| settings.listen = free_addr().parse().unwrap()).unwrap();
        cluster.restart(2).unwrap();
        let mut has_share = false;
        cluster.wait_for_status("it leads its share, and all shards count as serving", |status| {
            has_share = status.nodes[2].leads >= 4;
            (has_share || status.nodes[2].slow.is_some())
                && (status.unavailable, status.degraded) == (0, 12)
        });
        has_share
    });
    assert!(led_its_share, "it was demoted every time");
}

#[test]
fn a_restarted_node_is_not_ready_until_its_replicas_vote() {
    let mut cluster = Cluster::new(3);
    cluster.wait_settled(PATIENCE).unwrap();
    cluster.wipe(0).unwrap();
    // With no room it is sent no copies.
    let reserve = |bytes| move |settings: &mut Settings| settings.tuning.reserve_bytes = bytes;
    cluster.configure(0, reserve(1 << 60)).unwrap();
    cluster.restart(0).unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    wait_until("it says why it is not ready", || {
        get(tcp(&cluster.nodes()[0].http), "/health/ready").contains("don't vote yet")
    });
    cluster.stop(0).unwrap();
    cluster.configure(0, reserve(0)).unwrap();
    cluster.revive(0);
    wait_until("it is ready", || passes(&cluster, 0, "ready"));
}
