//! Backups of files through forks, pauses and losses.

use std::fs;
use std::time::Duration;

use lanternpost_admin::verify_backup;

use crate::commands::Shell;
use crate::files::{flip_a_bit, pieces_in};
use crate::uploader::Uploader;
use crate::world::{Cluster, PATIENCE, wait_until};

fn back_up(cluster: &Cluster) -> anyhow::Result<lanternpost_admin::BackupSummary> {
    cluster.operator().back_up(&cluster.backup_dir(), &mut |_| Ok(()))
}

#[test]
fn a_backup_takes_the_files_of_a_history_that_reused_its_positions() {
    let mut cluster = Cluster::new(1);
    let mut uploader = Uploader::sign_up(&cluster);
    cluster.stop(0).unwrap();
    cluster.snapshot_disk(0).unwrap();
    cluster.revive(0);
    (0..3).for_each(|_| drop(uploader.upload(&cluster, 0).unwrap()));
    back_up(&cluster).unwrap();
    cluster.kill(0).unwrap();
    cluster.roll_back_disk(0).unwrap();
    cluster.reboot(0).unwrap();
    cluster.revive(0);
    uploader.send(&cluster, 0).unwrap();
    back_up(&cluster).unwrap_err();
    cluster.operator().trust_disks(&cluster.status().unwrap()).unwrap();
    back_up(&cluster).unwrap();
    assert_eq!(pieces_in(&cluster.backup_dir()).len(), 8);
    let folders = fs::read_dir(cluster.backup_dir()).unwrap().map(|it| it.unwrap().path());
    let kept = Vec::from_iter(folders.filter(|it| it.join("backup.json").exists()));
    verify_backup(&kept[0]).unwrap();
    cluster.kill(0).unwrap();
    let new = cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    uploader.check(&cluster, new[0]).unwrap();
}

#[test]
fn files_are_sent_under_a_follower_while_a_node_is_frozen() {
    let mut cluster = Cluster::new(3);
    let uploader = Uploader::sign_up(&cluster);
    cluster.follow(PATIENCE).unwrap();
    cluster.pause(0).unwrap();
    // Each of the follower's threads gets a turn. Three tries are about what a device makes.
    for file in 0..8 {
        let pieces = [vec![file].into()];
        assert!((0..3).any(|_| uploader.store(&cluster, 1, &pieces).is_ok()));
    }
}

#[test]
fn verify_dates_missing_files_from_before_a_followers_pause() {
    let mut cluster = Cluster::new(1);
    let (mut uploader, dir) = (Uploader::sign_up(&cluster), cluster.backup_dir());
    cluster.follow(PATIENCE).unwrap();
    uploader.send(&cluster, 0).unwrap();
    wait_until("no file is behind", || {
        verify_backup(&dir).is_ok_and(|it| it.files_behind_s.is_none())
    });
    cluster.pause_follower(true).unwrap();
    fs::remove_dir(dir.join("files/unfinished")).unwrap();
    fs::write(dir.join("files/unfinished"), "so no piece can be written").unwrap();
    let sent_s = std::time::UNIX_EPOCH.elapsed().as_ref().map(Duration::as_secs).unwrap();
    uploader.send(&cluster, 0).unwrap();
    cluster.pause_follower(false).unwrap();
    cluster.wait_for_status("cuts go on without the file", |status| {
        status.backup.as_ref().is_some_and(|it| it.files_behind)
    });
    wait_until("a cut lacks it", || verify_backup(&dir).unwrap().files_behind_s.is_some());
    let summary = verify_backup(&dir).unwrap();
    assert!(summary.taken_at_s - summary.files_behind_s.unwrap() <= sent_s, "{summary:?}");
    wait_until("it has the message", || verify_backup(&dir).unwrap().uncopied_pieces == 2);
    cluster.kill(0).unwrap();
    cluster.kill_follower().unwrap();
    let sites = [crate::founding::site("a", &cluster.nodes()[0].addr)];
    let refusal = cluster.operator().restore(&dir, &sites).map(drop).unwrap_err();
    assert!(refusal.to_string().contains("yet to copy 2 pieces"), "{refusal:#}");
}

#[test]
fn a_restore_leaves_files_out_only_if_they_are_given_up() {
    let mut cluster = Cluster::new(1);
    Uploader::sign_up(&cluster).send(&cluster, 0).unwrap();
    back_up(&cluster).unwrap();
    cluster.kill(0).unwrap();
    let (shell, dir, operator) =
        (Shell::new(), cluster.backup_dir(), cluster.dir().join("operator"));
    let (operator, addr) = (operator.display(), &cluster.nodes()[0].addr);
    let restore = format!("cluster --operator {operator} restore {} a={addr}", dir.display());
    flip_a_bit(&pieces_in(&dir)[0]);
    shell.fails(&restore, "is damaged");
    fs::remove_dir_all(dir.join("files")).unwrap();
    shell.fails(&restore, "--give-up-files");
    shell.run(&format!("{restore} --give-up-files"));
}

#[test]
fn a_backup_gets_past_a_lost_piece_while_a_node_is_down() {
    let mut cluster = Cluster::new(3);
    let mut uploader = Uploader::sign_up(&cluster);
    cluster.kill(2).unwrap();
    uploader.send(&cluster, 0).unwrap();
    cluster.kill_together(&[0, 1]).unwrap();
    cluster.nodes().iter().flat_map(|it| pieces_in(&it.data)).for_each(|it| drop(flip_a_bit(&it)));
    (0..2).for_each(|node| cluster.restart(node).unwrap());
    uploader.send(&cluster, 0).unwrap();
    assert_eq!(back_up(&cluster).unwrap().lost_pieces, 2);
    assert_eq!(pieces_in(&cluster.backup_dir()).len(), 2);
}

#[test]
fn a_follower_that_ends_a_power_cut_claims_no_files_that_it_missed() {
    let mut cluster = Cluster::new(1);
    let (mut uploader, dir) = (Uploader::sign_up(&cluster), cluster.backup_dir());
    cluster.follow(PATIENCE).unwrap();
    uploader.send(&cluster, 0).unwrap();
    cluster.kill_follower().unwrap();
    let stopped_s = verify_backup(&dir).unwrap().taken_at_s;
    uploader.send(&cluster, 0).unwrap();
    // A folder in each piece's place keeps it from being copied.
    let data = cluster.nodes()[0].data.clone();
    for piece in pieces_in(&data) {
        fs::create_dir_all(dir.join(piece.strip_prefix(&data).unwrap())).ok();
    }
    cluster.reboot(0).unwrap();
    cluster.restart(0).unwrap();
    wait_until("it answers", || cluster.status().is_ok());
    let operator = lanternpost_admin::Operator::open(&cluster.dir().join("operator")).unwrap();
    let folder = dir.clone();
    std::thread::spawn(move || operator.follow(&folder, &mut |_| Ok(())));
    wait_until("it has a new cut", || verify_backup(&dir).unwrap().taken_at_s > stopped_s);
    let summary = verify_backup(&dir).unwrap();
    assert!(summary.taken_at_s - summary.files_behind_s.unwrap() <= stopped_s, "{summary:?}");
}

#[test]
fn a_backup_whose_lists_miss_a_sent_file_is_not_whole() {
    for is_in_the_log in [false, true] {
        let mut cluster = Cluster::with(1, |options| options.shards = 1);
        let (mut uploader, dir) = (Uploader::sign_up(&cluster), cluster.backup_dir());
        if is_in_the_log {
            back_up(&cluster).unwrap();
        }
        uploader.send(&cluster, 0).unwrap();
        back_up(&cluster).unwrap();
        verify_backup(&dir).unwrap();
        // The list keeps its position, as when 0.4.0 passed over a piece after a rollback.
        let (path, is_position) = (dir.join("files/list-0"), |it: &&[u8]| it[8..40] == [0; 32]);
        let list = fs::read(&path).unwrap();
        fs::write(path, Vec::from_iter(list.chunks(48).filter(is_position)).concat()).unwrap();
        cluster.kill(0).unwrap();
        let sites = [crate::founding::site("a", &cluster.nodes()[0].addr)];
        let restored = cluster.operator().restore(&dir, &sites).map(drop);
        for error in [verify_backup(&dir).map(drop), restored].map(Result::unwrap_err) {
            assert!(format!("{error:#}").contains("2 pieces that its messages need"), "{error:#}");
        }
    }
}
