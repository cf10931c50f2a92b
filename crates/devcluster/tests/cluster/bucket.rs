//! Files' pieces in a real S3 server.

use std::fs;
use std::path::PathBuf;

use lanternpost_server::pieces::S3Settings;
use lanternpost_wire::{Failure, Outage};

use crate::commands::free_addr;
use crate::files::{flip_a_bit, pieces_in};
use crate::s3_server::S3Server;
use crate::uploader::Uploader;
use crate::world::{Cluster, PATIENCE, wait_until};

pub fn restart_with(cluster: &mut Cluster, nodes: &[usize], s3: &S3Settings) {
    for &node in nodes {
        cluster.kill(node).unwrap();
        cluster.configure(node, |settings| settings.files.s3 = Some(s3.clone())).unwrap();
        cluster.restart(node).unwrap();
    }
}

fn blames_bucket(result: Result<(), Failure>) -> bool {
    matches!(result, Err(Failure::Unavailable { why: Outage::Bucket, .. }))
}

#[test]
#[ignore = "it needs the program `garage`, which .ci/run installs"]
fn files_move_to_garage_and_outlast_its_death_and_a_restore() {
    move_files_to(S3Server::garage());
}

#[test]
#[ignore = "it needs the program `minio`, which .ci/run installs"]
fn files_move_to_minio_and_outlast_its_death_and_a_restore() {
    move_files_to(S3Server::minio());
}

fn move_files_to(mut server: S3Server) {
    let mut cluster = Cluster::new(3);
    server.s3.skip_backups = true;
    let mut uploader = Uploader::sign_up(&cluster);
    uploader.send(&cluster, 0).unwrap();
    restart_with(&mut cluster, &[0, 1, 2], &server.s3);
    cluster.wait_ready(PATIENCE).unwrap();
    uploader.send(&cluster, 1).unwrap();
    cluster.wait_settled(PATIENCE).unwrap();
    let on_disks = Vec::from_iter(cluster.nodes().iter().flat_map(|node| pieces_in(&node.data)));
    assert_eq!(on_disks, Vec::<PathBuf>::new());

    server.kill();
    assert!(
        blames_bucket(uploader.send(&cluster, 0)) && blames_bucket(uploader.check(&cluster, 0))
    );
    uploader.say(&cluster, 0, None);
    server.start();
    uploader.send(&cluster, 2).unwrap();

    cluster.follow(PATIENCE).unwrap();
    assert_eq!(pieces_in(&cluster.backup_dir()), Vec::<PathBuf>::new());
    cluster.kill_together(&[0, 1, 2]).unwrap();
    let new = cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    restart_with(
        &mut cluster,
        &new,
        &S3Settings { bucket: "mistyped".into(), ..server.s3.clone() },
    );
    assert!(blames_bucket(uploader.check(&cluster, new[0])));
    restart_with(&mut cluster, &new, &server.s3);
    uploader.check(&cluster, new[0]).unwrap();
}

#[test]
#[ignore = "it needs the program `garage`, which .ci/run installs"]
fn an_abandoned_upload_is_deleted_from_garage() {
    let (garage, mut cluster) = (S3Server::garage(), Cluster::new(1));
    restart_with(&mut cluster, &[0], &garage.s3);
    let mut uploader = Uploader::sign_up(&cluster);
    uploader.upload(&cluster, 0).unwrap();
    uploader.send(&cluster, 0).unwrap();
    let holds = |count| {
        let info = garage.ask_garage("bucket info files").unwrap();
        info.lines().any(|line| line.split_whitespace().eq(["Objects:", count]))
    };
    wait_until("Garage has counted the pieces", || holds("4"));
    cluster.jump_clock(0, 2 * lanternpost_wire::limits::UPLOAD_LIFE_MS as i64).unwrap();
    wait_until("the unsent ones are gone", || holds("2"));
    uploader.check(&cluster, 0).unwrap();
}

#[test]
#[ignore = "it needs the program `garage`, which .ci/run installs"]
fn sending_a_file_again_mends_an_object_that_garage_has_damaged() {
    let (garage, mut cluster) = (S3Server::garage(), Cluster::new(1));
    restart_with(&mut cluster, &[0], &garage.s3);
    let mut uploader = Uploader::sign_up(&cluster);
    uploader.send(&cluster, 0).unwrap();
    let blocks = walkdir::WalkDir::new(garage.dir.path().join("data")).min_depth(3);
    blocks.into_iter().for_each(|block| drop(flip_a_bit(block.unwrap().path())));
    uploader.check(&cluster, 0).unwrap_err();
    wait_until("the damage is counted", || {
        uploader.check(&cluster, 0).is_err()
            && cluster.operator().status().is_ok_and(|it| it.has_unreadable_files())
    });
    for _ in 0..2 {
        let error = cluster.operator().back_up(&cluster.backup_dir(), &mut |_| Ok(())).unwrap_err();
        assert!(error.to_string().contains("lists and fails to read"), "{error}");
        assert!(
            lanternpost_admin::verify_backup(&cluster.backup_dir()).unwrap().unreadable_pieces > 0
        );
    }
    cluster.follow(Default::default()).ok();
    cluster.wait_for_status("a follower lacks them", |status| {
        status.backup.is_some_and(|it| it.age_ms.is_some() && it.files_behind)
    });
    uploader.store(&cluster, 0, &uploader.saved[0].1).unwrap();
    cluster.follow(PATIENCE).unwrap();
    uploader.check(&cluster, 0).unwrap();
}

#[test]
fn a_node_does_not_start_without_the_buckets_credentials() {
    let mut cluster = Cluster::new(1);
    let credentials = cluster.dir().join("credentials");
    fs::write(&credentials, "only-a-secret\n").unwrap();
    let endpoint = format!("http://{}", free_addr());
    let s3 = S3Settings {
        endpoint,
        region: "here".into(),
        bucket: "files".into(),
        credentials,
        skip_backups: false,
    };
    restart_with(&mut cluster, &[0], &s3);
    wait_until("the node ends", || !cluster.is_running(0));
    let log = cluster.log_tail(0);
    assert!(
        log.contains("must hold an access key's id") && !log.contains("only-a-secret"),
        "{log}"
    );
}

#[test]
#[ignore = "it needs the program `garage`, which .ci/run installs"]
fn a_backup_brings_back_files_that_were_lost_with_their_bucket() {
    let (garage, mut cluster) = (S3Server::garage(), Cluster::new(1));
    restart_with(&mut cluster, &[0], &garage.s3);
    let mut uploader = Uploader::sign_up(&cluster);
    uploader.send(&cluster, 0).unwrap();
    cluster.follow(PATIENCE).unwrap();
    drop(garage);
    cluster.kill(0).unwrap();
    let new = cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    uploader.check(&cluster, new[0]).unwrap();
}

#[test]
#[ignore = "it needs the program `garage`, which .ci/run installs"]
fn a_running_follower_copies_the_bucket_once_it_is_no_longer_skipped() {
    let (garage, mut cluster) = (S3Server::garage(), Cluster::new(1));
    restart_with(&mut cluster, &[0], &S3Settings { skip_backups: true, ..garage.s3.clone() });
    Uploader::sign_up(&cluster).send(&cluster, 0).unwrap();
    cluster.follow(PATIENCE).unwrap();
    assert_eq!(pieces_in(&cluster.backup_dir()), Vec::<PathBuf>::new());
    assert_eq!(lanternpost_admin::verify_backup(&cluster.backup_dir()).unwrap().pieces_left_out, 2);
    restart_with(&mut cluster, &[0], &garage.s3);
    wait_until("the follower has the pieces", || pieces_in(&cluster.backup_dir()).len() == 2);
}

#[test]
#[ignore = "it needs the program `garage`, which .ci/run installs"]
fn a_node_is_removed_only_once_its_files_are_in_the_other_nodes_garage() {
    let (garages, mut cluster) = (
        [(); 2].map(|()| S3Server::garage()),
        Cluster::with(1, |options| {
            (options.replicas, options.tuning.copy_bytes_per_s) = (1, 2 << 20);
        }),
    );
    restart_with(&mut cluster, &[0], &garages[0].s3);
    let mut uploader = Uploader::sign_up(&cluster);
    (0..10).for_each(|_| uploader.send(&cluster, 0).unwrap());
    let new = cluster.add_node().unwrap();
    restart_with(&mut cluster, &[new], &garages[1].s3);
    cluster.wait_ready(PATIENCE).unwrap();
    cluster.drain(&[0], PATIENCE).unwrap();
    uploader.check(&cluster, new).unwrap();
}

#[test]
#[ignore = "it needs the program `garage`, which .ci/run installs"]
fn the_status_tells_that_garage_is_dead() {
    let (mut garage, mut cluster) = (S3Server::garage(), Cluster::with(1, |it| it.replicas = 1));
    restart_with(&mut cluster, &[0], &garage.s3);
    let mut uploader = Uploader::sign_up(&cluster);
    uploader.send(&cluster, 0).unwrap();
    cluster.wait_settled(PATIENCE).unwrap();
    garage.kill();
    wait_until("the node notices", || {
        cluster.operator().status().is_ok_and(|it| it.has_failing_bucket())
    });
    assert!(blames_bucket(uploader.send(&cluster, 0)));
    let status = format!("cluster --operator {} status", cluster.dir().join("operator").display());
    let said = crate::commands::Shell::new().output(&status).stdout;
    assert!(String::from_utf8_lossy(&said).contains("bucket"), "the status is silent");
}
