//! Links between nodes are cut, so that every node lacks one.

use lanternpost_replica::Liveness;

use crate::uploader::Uploader;
use crate::world::{Cluster, wait_until};

fn await_all_served(cluster: &Cluster, missing_links: usize) {
    wait_until("every node reaches every leader", || {
        let nodes = cluster.status().into_iter().flat_map(|status| status.nodes);
        let served = nodes.filter_map(|node| node.report).filter(|report| {
            let missing = report.status.peers.iter().filter(|peer| peer.1 != Liveness::Up);
            missing.count() == missing_links && report.status.leaderless == 0
        });
        served.count() == 4
    });
}

#[test]
fn every_node_serves_although_each_lacks_a_link_and_says_that_it_does() {
    let mut cluster = Cluster::new(4);
    let mut uploader = Uploader::sign_up(&cluster);
    cluster.cut(&[0], &[1]).unwrap();
    cluster.cut(&[2], &[3]).unwrap();
    await_all_served(&cluster, 1);
    (0..4).for_each(|node| uploader.send(&cluster, node).unwrap());
    cluster.heal().unwrap();
    await_all_served(&cluster, 0);
    (0..4).for_each(|node| uploader.check(&cluster, node).unwrap());
}
