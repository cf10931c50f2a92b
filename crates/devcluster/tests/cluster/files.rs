//! Files' pieces on real disks, and in real backups.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lanternpost_wire::{Failure, Outage};

use crate::commands::Shell;
use crate::uploader::Uploader;
use crate::world::{Cluster, PATIENCE, wait_until};

/// The pieces in a node's data, or in a backup.
pub fn pieces_in(dir: &Path) -> Vec<PathBuf> {
    let all = walkdir::WalkDir::new(dir.join("files")).min_depth(3).into_iter().flatten();
    all.map(walkdir::DirEntry::into_path).collect()
}

pub fn flip_a_bit(path: &Path) -> Vec<u8> {
    let sound = fs::read(path).unwrap();
    fs::write(path, [&[sound[0] ^ 1], &sound[1..]].concat()).unwrap();
    sound
}

#[test]
fn a_settled_cluster_has_every_piece_after_wipes_damage_and_the_loss_of_its_founders() {
    let mut cluster = Cluster::new(3);
    let mut uploader = Uploader::sign_up(&cluster);
    let on = |cluster: &Cluster, node: usize| pieces_in(&cluster.nodes()[node].data);
    cluster.kill(2).unwrap();
    uploader.send(&cluster, 0).unwrap();
    cluster.revive(2);
    wait_until("the node has what it missed", || on(&cluster, 2).len() == 2);
    for node in 0..2 {
        cluster.wipe(node).unwrap();
        cluster.revive(node);
        wait_until("the node has its pieces again", || on(&cluster, node).len() == 2);
    }
    cluster.kill(2).unwrap();
    let path = on(&cluster, 2).remove(0);
    let sound = flip_a_bit(&path);
    cluster.revive(2);
    wait_until("the scrub mends the piece", || fs::read(&path).unwrap() == sound);

    let new = [(); 3].map(|()| cluster.add_node().unwrap());
    cluster.wait_ready(PATIENCE).unwrap();
    cluster.drain(&[0, 1, 2], 2 * PATIENCE).unwrap();
    assert_eq!(Vec::from_iter((0..6).map(|node| on(&cluster, node).len())), [0, 0, 0, 2, 2, 2]);
    uploader.check(&cluster, new[1]).unwrap();
}

#[test]
fn a_node_that_is_down_with_the_only_copy_of_a_file_is_removed_only_if_that_is_given_up() {
    let mut cluster = Cluster::new(3);
    let mut uploader = Uploader::sign_up(&cluster);
    uploader.send(&cluster, 0).unwrap();
    let new = [(); 3].map(|()| cluster.add_node().unwrap());
    cluster.wait_ready(PATIENCE).unwrap();
    let old = ["n1", "n2", "n3"].map(String::from);
    old.iter().for_each(|name| cluster.operator().drain(name).unwrap());
    cluster.wait_settled(2 * PATIENCE).unwrap();
    // As if the shards had moved, and the pieces had yet to follow.
    cluster.kill_together(&[0, 1, 2, 3, 4, 5]).unwrap();
    new.iter().for_each(|it| fs::remove_dir_all(cluster.nodes()[*it].data.join("files")).unwrap());
    new.iter().for_each(|it| cluster.restart(*it).unwrap());
    wait_until("the files alone hold the removal up", || {
        let refusal = cluster.operator().remove(&old, Duration::ZERO, &mut |_| ()).unwrap_err();
        refusal.to_string().contains("0 s: n1 may have the only copy of files of 1 shards")
    });
    let operator = cluster.dir().join("operator");
    Shell::new()
        .run(&format!("cluster --operator {} remove n1 n2 n3 --give-up-files", operator.display()));
}

#[test]
fn status_fails_while_a_piece_is_lost_unless_that_is_given_up() {
    let mut cluster = Cluster::new(3);
    let (shell, mut uploader) = (Shell::new(), Uploader::sign_up(&cluster));
    let status = format!("cluster --operator {} status", cluster.dir().join("operator").display());
    uploader.send(&cluster, 0).unwrap();
    cluster.wait_settled(PATIENCE).unwrap();
    // A node that runs may still be writing a sound copy.
    cluster.kill_together(&[0, 1, 2]).unwrap();
    cluster.nodes().iter().flat_map(|it| pieces_in(&it.data)).for_each(|it| drop(flip_a_bit(&it)));
    (0..3).for_each(|node| cluster.restart(node).unwrap());
    wait_until("the loss is all that is wrong", || {
        let output = shell.output(&format!("{status} --give-up-files"));
        let said = String::from_utf8_lossy(&output.stdout);
        output.status.success() && said.matches("no node has 2 pieces").count() == 3
    });
    assert_eq!(shell.output(&status).status.code(), Some(4));
    uploader.store(&cluster, 0, &uploader.saved[0].1).unwrap();
    wait_until("the loss is over", || shell.output(&status).status.success());
}

#[test]
fn files_are_backed_up_verified_and_restored() {
    let mut cluster = Cluster::new(3);
    let (shell, dir) = (Shell::new(), cluster.backup_dir());
    let operator = format!("cluster --operator {}", cluster.dir().join("operator").display());
    let (mut uploader, verify) =
        (Uploader::sign_up(&cluster), format!("cluster verify {}", dir.display()));
    uploader.send(&cluster, 0).unwrap();
    shell.run(&format!("{operator} backup {}", dir.display()));
    let [path, _] = pieces_in(&dir).try_into().unwrap();
    let sound = flip_a_bit(&path);
    shell.fails(&verify, "would lack a file");
    fs::write(path, sound).unwrap();

    uploader.send(&cluster, 1).unwrap();
    cluster.follow(PATIENCE).unwrap();
    assert_eq!(pieces_in(&dir).len(), 4);
    uploader.send(&cluster, 2).unwrap();
    wait_until("the follower has the third file", || pieces_in(&dir).len() == 6);
    cluster.kill_follower().unwrap();
    cluster.follow(PATIENCE).unwrap();
    shell.run(&verify);
    cluster.kill_together(&[0, 1, 2]).unwrap();
    let new = cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    uploader.check(&cluster, new[0]).unwrap();
}

#[test]
fn a_file_can_be_sent_only_once_a_follower_has_it_or_has_stopped() {
    let mut cluster = Cluster::new(1);
    let mut uploader = Uploader::sign_up(&cluster);
    cluster.follow(PATIENCE).unwrap();
    for files in 1..=5 {
        uploader.upload(&cluster, 0).unwrap();
        assert_eq!(pieces_in(&cluster.backup_dir()).len(), 2 * files);
    }
    cluster.kill_follower().unwrap();
    uploader.send(&cluster, 0).unwrap();
}

#[test]
fn a_file_is_not_sent_while_a_follower_makes_cuts_but_cannot_copy_it() {
    let mut cluster = Cluster::new(1);
    let (mut uploader, dir) = (Uploader::sign_up(&cluster), cluster.backup_dir());
    cluster.follow(PATIENCE).unwrap();
    uploader.send(&cluster, 0).unwrap();
    let (files, aside) = (dir.join("files"), dir.join("aside"));
    fs::rename(&files, &aside).unwrap();
    fs::write(&files, "not a folder").unwrap();
    let pieces = [bytes::Bytes::from_static(b"a photo")];
    let is_refused = |uploader: &Uploader| {
        let outcome = uploader.store(&cluster, 0, &pieces);
        matches!(outcome, Err(Failure::Unavailable { why: Outage::BackupBehind, .. }))
    };
    assert!(is_refused(&uploader));
    wait_until("the file has waited for 8 s", || {
        cluster.status().ok().and_then(|status| status.backup).is_some_and(|it| it.files_behind)
    });
    assert!(is_refused(&uploader));
    uploader.say(&cluster, 0, None);

    fs::remove_file(&files).unwrap();
    fs::rename(&aside, &files).unwrap();
    wait_until("the file may be sent", || uploader.store(&cluster, 0, &pieces).is_ok());
    assert_eq!(pieces_in(&dir).len(), 3);
}

#[test]
fn a_backup_asks_again_for_a_piece_that_no_node_had() {
    let cluster = Cluster::new(1);
    let (shell, mut uploader, dir) =
        (Shell::new(), Uploader::sign_up(&cluster), cluster.backup_dir());
    let operator = cluster.dir().join("operator");
    let back_up = format!("cluster --operator {} backup {}", operator.display(), dir.display());
    uploader.send(&cluster, 0).unwrap();
    let (piece, aside) =
        (pieces_in(&cluster.nodes()[0].data).remove(0), cluster.dir().join("aside"));
    fs::rename(&piece, &aside).unwrap();
    shell.run(&back_up);
    assert_eq!(pieces_in(&dir).len(), 1);
    fs::rename(&aside, &piece).unwrap();
    shell.run(&back_up);
    assert_eq!(pieces_in(&dir).len(), 2);
}

#[test]
fn a_backup_says_which_files_it_lacks_and_takes_them_once_it_can() {
    let cluster = Cluster::new(1);
    let (shell, dir) = (Shell::new(), cluster.backup_dir());
    let operator = format!("cluster --operator {}", cluster.dir().join("operator").display());
    let back_up = || shell.run(&format!("{operator} backup {}", dir.display()));
    let verify = || lanternpost_admin::verify_backup(&dir).map_err(|error| format!("{error:#}"));
    let mut uploader = Uploader::sign_up(&cluster);
    uploader.send(&cluster, 0).unwrap();
    flip_a_bit(&pieces_in(&cluster.nodes()[0].data)[0]);
    assert!(back_up().contains("It lacks 1 pieces of files"));
    assert_eq!((verify().unwrap().lost_pieces, pieces_in(&dir).len()), (1, 1));

    uploader.store(&cluster, 0, &uploader.saved[0].1).unwrap();
    assert!(back_up().starts_with("Backed up 2 MiB"));
    assert_eq!((verify().unwrap().lost_pieces, pieces_in(&dir).len()), (0, 2));

    fs::remove_dir_all(dir.join("files")).unwrap();
    assert!(verify().unwrap_err().contains("is missing or cut short"));
    back_up();
    assert_eq!((verify().unwrap().files_behind_s, pieces_in(&dir).len()), (None, 2));
}

#[test]
fn a_backup_that_has_its_cut_but_not_its_files_is_not_called_whole() {
    let mut cluster = Cluster::new(1);
    Uploader::sign_up(&cluster).send(&cluster, 0).unwrap();
    wait_until("the node reports its first file", || {
        let report = cluster.status().ok().and_then(|mut status| status.nodes.pop()?.report);
        report.is_some_and(|it| it.files.has_files)
    });
    // Reading a pipe never ends, so the piece is neither copied nor called lost.
    let (piece, dir) = (pieces_in(&cluster.nodes()[0].data).remove(0), cluster.backup_dir());
    fs::remove_file(&piece).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(piece).status().unwrap().success());
    assert!(cluster.follow(Duration::ZERO).is_err());
    wait_until("status says that a fresh cut lacks files", || {
        let backup = cluster.status().ok().and_then(|status| status.backup);
        backup.is_some_and(|it| it.age_ms.is_some() && it.files_behind)
    });
    Shell::new()
        .fails(&format!("cluster verify {}", dir.display()), "not finished copying the files");
}

#[test]
fn texts_go_on_when_files_reach_their_limit_or_the_disks_reserve() {
    let mut cluster = Cluster::new(1);
    let (shell, mut uploader) = (Shell::new(), Uploader::sign_up(&cluster));
    let operator = cluster.dir().join("operator");
    let limit = |how| {
        shell
            .run(&format!("cluster --operator {} account limit uploader {how}", operator.display()))
    };
    uploader.send(&cluster, 0).unwrap();
    limit("--files 2MiB");
    let refusal = uploader.send(&cluster, 0).unwrap_err().to_string();
    assert!(refusal.contains("files would pass their limit of 2.0 MiB"), "{refusal}");
    uploader.say(&cluster, 0, None);

    limit("--default");
    cluster.configure(0, |settings| settings.files.reserve_bytes = Some(1 << 60)).unwrap();
    cluster.kill(0).unwrap();
    cluster.revive(0);
    let refusal = uploader.send(&cluster, 0);
    assert!(
        matches!(refusal, Err(Failure::Unavailable { why: Outage::DiskFull, .. })),
        "{refusal:?}"
    );
    assert!(cluster.status_from(1).to_string().contains("down to the reserve"));
    uploader.say(&cluster, 0, None);
    uploader.check(&cluster, 0).unwrap();
}
