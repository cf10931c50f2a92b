//! Under churn, every node is destroyed or rolled back, and no honest device helps afterwards.

use lanternpost_admin::LedgerState;

use super::churn::Churn;
use super::{cut_power, keep_ledger_in, wait_for};
use crate::s3_server::S3Server;
use crate::world::{Cluster, PATIENCE};

/// With a bucket, the follower is lost first, so that the backup lacks many changes.
fn destroy_all(bucket: Option<&S3Server>) {
    let mut cluster = Cluster::new(3);
    bucket.iter().for_each(|server| keep_ledger_in(&cluster, server));
    cluster.follow(PATIENCE).unwrap();
    let churn = Churn::start(&cluster);
    churn.wait_for(3);
    if bucket.is_some() {
        cluster.kill_follower().unwrap();
    }
    churn.wait_for(3);
    cut_power(&mut cluster);
    let witnesses = churn.stop();
    cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    witnesses.check();
    cluster.follow(PATIENCE).unwrap();
    wait_for(&cluster, LedgerState::Whole);
}

/// Each disk goes back to a different moment. With a bucket, there is no follower at all.
fn roll_back_all(bucket: Option<&S3Server>) {
    let mut cluster = Cluster::new(3);
    match bucket {
        Some(server) => keep_ledger_in(&cluster, server),
        None => cluster.follow(PATIENCE).unwrap(),
    }
    let churn = Churn::start(&cluster);
    for node in 0..3 {
        churn.wait_for(1);
        cluster.snapshot_disk(node).unwrap();
    }
    churn.wait_for(5);
    let all = cut_power(&mut cluster);
    let witnesses = churn.stop();
    all.iter().for_each(|node| cluster.roll_back_disk(*node).unwrap());
    cluster.restart_all().unwrap();
    let status = cluster.wait_for_status("the loss is noticed", |it| {
        let has_forked = it.backup.is_some_and(|it| it.forked_shards > 0);
        (has_forked || it.ledger.state == LedgerState::Forked)
            && it.nodes.iter().all(|node| node.report.is_some())
    });
    cluster.operator().trust_disks(&status).unwrap();
    witnesses.check();
    wait_for(&cluster, LedgerState::Whole);
}

#[test]
fn a_folder_brings_back_every_change_of_nodes_that_were_destroyed() {
    destroy_all(None);
}

#[test]
fn a_folder_brings_back_every_change_of_nodes_that_were_rolled_back() {
    roll_back_all(None);
}

mod bucket {
    use super::*;

    #[test]
    #[ignore = "it needs the program `garage`, which .ci/run installs"]
    fn garage_brings_back_every_change_of_nodes_that_were_destroyed() {
        destroy_all(Some(&S3Server::garage()));
    }

    #[test]
    #[ignore = "it needs the program `garage`, which .ci/run installs"]
    fn garage_brings_back_every_change_of_nodes_that_were_rolled_back() {
        roll_back_all(Some(&S3Server::garage()));
    }

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn minio_brings_back_every_change_of_nodes_that_were_destroyed() {
        destroy_all(Some(&S3Server::minio()));
    }

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn minio_brings_back_every_change_of_nodes_that_were_rolled_back() {
        roll_back_all(Some(&S3Server::minio()));
    }
}
