//! What an operator is told of the ledger, and how it is named, moved, copied and given up.

use std::path::Path;

use lanternpost_admin::{BackupEvent, LedgerState, Operator, RestoreOptions, Restoring};
use lanternpost_client::{ChangeStatus, Client};
use lanternpost_server::files;
use lanternpost_server::ledger::Access;

use super::{A_WHILE, Ada, SENDS_WITHIN, cut_power, keep_ledger_in, wait_for};
use crate::commands::Shell;
use crate::founding::{copy_operator, site};
use crate::s3_server::{KEY_ID, S3Server};
use crate::world::{Cluster, PATIENCE, wait_until};

pub fn command(cluster: &Cluster, line: &str) -> String {
    format!("cluster --operator {}/operator {line}", cluster.dir().display())
}

/// The exit code of `cluster status`, and what it prints.
fn status(cluster: &Cluster) -> (Option<i32>, String) {
    let output = Shell::new().output(&command(cluster, "status"));
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

pub fn followed(nodes: usize) -> (Cluster, Ada) {
    let mut cluster = Cluster::with(nodes, |it| it.replicas = nodes as u8);
    let ada = Ada::sign_up(&cluster);
    cluster.follow(PATIENCE).unwrap();
    (cluster, ada)
}

/// Tokens for a node at the first one's address.
pub fn begin_restore(
    cluster: &Cluster,
    operator: &Operator,
    from: &Path,
) -> anyhow::Result<Restoring> {
    let options = RestoreOptions { missed: Some(0), ..Default::default() };
    operator.restore_with(from, &[site("new", &cluster.nodes()[0].addr)], &options)
}

/// A further follower, which runs until the test ends.
fn start_follower(cluster: &Cluster, dir: &Path) -> impl Iterator<Item = BackupEvent> + use<> {
    let (operator, dir) =
        (Operator::open(&cluster.dir().join("operator")).unwrap(), dir.to_owned());
    let (tell, events) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        operator.follow(&dir, &mut |event| {
            tell.send(event).ok();
            Ok(())
        })
    });
    std::iter::from_fn(move || events.recv_timeout(PATIENCE).ok())
}

pub fn follow_too(cluster: &Cluster, dir: &Path) {
    assert!(start_follower(cluster, dir).any(|event| event == BackupEvent::Ready));
}

#[test]
fn while_the_follower_is_away_messages_go_on_a_thief_is_barred_and_nothing_is_confirmed() {
    let mut cluster = Cluster::new(3);
    assert!(status(&cluster).1.contains("there is no ledger"));
    let ada = Ada::sign_up(&cluster);
    cluster.follow(PATIENCE).unwrap();
    assert!(status(&cluster).1.contains("has every change"));
    assert!(ada.saves(&ada.phone, PATIENCE));

    cluster.pause_follower(true).unwrap();
    wait_for(&cluster, LedgerState::Down);
    let (code, said) = status(&cluster);
    assert!(
        code == Some(4) && said.contains("is down") && said.contains("retire-backup"),
        "{said}"
    );
    let removal = ada.runtime.block_on(ada.phone.with_timeout(A_WHILE).remove(vec![ada.stolen.1]));
    assert!(!matches!(removal, Ok(ChangeStatus::Confirmed | ChangeStatus::ConfirmedWithoutBackup)));
    assert!(!ada.saves(&ada.stolen.0, A_WHILE) && ada.saves(&ada.phone, PATIENCE));

    cluster.pause_follower(false).unwrap();
    wait_for(&cluster, LedgerState::Whole);
    ada.remove_stolen();
}

#[test]
fn a_power_cut_begins_no_quarantine() {
    let (mut cluster, ada) = followed(3);
    ada.remove_stolen();
    ada.phone.set_online(false);
    cluster.kill_follower().unwrap();
    cut_power(&mut cluster);
    cluster.restart_all().unwrap();
    cluster.wait_for_status("all wait", |it| it.nodes.iter().all(|node| node.report.is_some()));
    assert!(!ada.saves(&ada.tablet, A_WHILE));
    assert!(status(&cluster).1.contains("Start or mend its follower"));
    let elsewhere = Shell::new();
    let refusal = cluster.operator().keep_ledger_in(&Access::SharedFolder(elsewhere.path("")));
    assert!(refusal.unwrap_err().to_string().contains("only while every shard serves"));
    cluster.follow(PATIENCE).unwrap();
    ada.assert_removal_holds_with_no_quarantine();
}

#[test]
fn only_the_followers_own_folder_spares_a_restore_the_quarantine() {
    let ((mut cluster, ada), shell) = (followed(1), Shell::new());
    let own = cluster.backup_dir();
    shell.run(&format!("cluster copy-backup {} copied", own.display()));
    crate::founding::back_up(&cluster, &shell.path("single"));
    cluster.kill(0).unwrap();
    cluster.kill_follower().unwrap();
    files::copy_dir(&own, &shell.path("by-hand")).unwrap();
    for cold in ["copied", "single", "by-hand"] {
        let restoring = begin_restore(&cluster, cluster.operator(), &shell.path(cold)).unwrap();
        assert!(restoring.begins_quarantine, "{cold}");
        assert_eq!(restoring.unused_ledger.as_deref(), own.to_str());
    }
    // None of them has claimed the ledger, so the old node can go on.
    cluster.revive(0);
    cluster.follow(PATIENCE).unwrap();
    ada.remove_stolen();
    cluster.kill(0).unwrap();
    for _ in 0..2 {
        assert!(!begin_restore(&cluster, cluster.operator(), &own).unwrap().begins_quarantine);
    }
}

#[test]
fn a_folder_that_a_restored_cluster_has_left_is_cold_whatever_the_operators_folder_knows() {
    let ((mut cluster, _ada), shell) = (followed(1), Shell::new());
    let (first, stale) = (cluster.backup_dir(), copy_operator(&cluster, &shell.path("stale")));
    cluster.kill(0).unwrap();
    cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    cut_power(&mut cluster);
    for operator in [cluster.operator(), &stale] {
        assert!(begin_restore(&cluster, operator, &first).unwrap().begins_quarantine);
    }
}

#[test]
fn a_copy_of_the_operators_folder_learns_from_the_ledger_which_eras_it_has_missed() {
    let ((mut cluster, _ada), shell) = (followed(1), Shell::new());
    let stale = copy_operator(&cluster, &shell.path("stale"));
    cluster.operator().trust_disks(&cluster.status().unwrap()).unwrap();
    let trusted = cluster.operator().report(&cluster.nodes()[0].addr).unwrap().era;
    cluster.kill(0).unwrap();
    let sites = [site("new", &cluster.nodes()[0].addr)];
    let restoring = stale.restore(&cluster.backup_dir(), &sites).unwrap();
    let count = |era: u64| era >> lanternpost_wire::ERA_SHIFT;
    assert!(count(restoring.tokens[0].restore.as_ref().unwrap().era) > count(trusted));
    assert!(!restoring.begins_quarantine);
}

#[test]
fn old_nodes_go_on_after_a_restore_has_begun_only_by_trust_disk() {
    let (mut cluster, ada) = followed(1);
    ada.remove_stolen();
    ada.phone.set_online(false);
    cluster.kill(0).unwrap();
    begin_restore(&cluster, cluster.operator(), &cluster.backup_dir()).unwrap();
    cluster.restart(0).unwrap();
    let stopped = cluster.wait_for_status("all have stopped", |it| {
        it.ledger.state == LedgerState::Superseded && it.unavailable == it.shards
    });
    assert!(!ada.saves(&ada.tablet, A_WHILE));
    cluster.operator().trust_disks(&stopped).unwrap();
    ada.assert_removal_holds_with_no_quarantine();
    wait_for(&cluster, LedgerState::Whole);
}

#[test]
fn a_lost_ledger_is_not_begun_anew_until_it_is_retired() {
    let ((mut cluster, ada), shell) = (followed(1), Shell::new());
    let (dir, away) = (cluster.backup_dir(), cluster.dir().join("away"));
    let (retire, stale) = (format!("retire-backup {}", dir.display()), shell.path("stale"));
    shell.fails(&command(&cluster, &retire), "stop it");
    let stale = copy_operator(&cluster, &stale);
    cluster.kill_follower().unwrap();
    // As when its disk is not mounted.
    std::fs::rename(&dir, &away).unwrap();
    let mut events = start_follower(&cluster, &dir);
    assert!(events.any(|event| {
        assert_ne!(event, BackupEvent::Ready);
        matches!(event, BackupEvent::Behind(why) if why.contains("is not the ledger"))
    }));
    assert_eq!(cluster.status().unwrap().ledger.state, LedgerState::Down);
    shell.fails(&command(&cluster, "trust-disk"), "nothing was changed");
    assert!(shell.run(&command(&cluster, &retire)).contains("has every change"));
    assert!(events.any(|event| event == BackupEvent::Ready));
    ada.remove_stolen();

    // Once the old folder is back, the nodes tell it that it is retired.
    follow_too(&cluster, &away);
    wait_until("it is marked", || {
        cluster.operator().report(&cluster.nodes()[0].addr).unwrap().ledger.has_marked_retirement
    });
    cluster.kill(0).unwrap();
    assert!(begin_restore(&cluster, &stale, &away).unwrap().begins_quarantine);
}

#[test]
fn retiring_a_ledger_that_shards_wait_for_lets_them_go_on_in_quarantine() {
    let (mut cluster, ada) = followed(3);
    ada.phone.set_online(false);
    cluster.kill_follower().unwrap();
    cut_power(&mut cluster);
    cluster.restart_all().unwrap();
    cluster.wait_for_status("all wait", |it| it.nodes.iter().all(|node| node.report.is_some()));
    cluster.operator().retire_backup(&cluster.backup_dir()).unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    assert!(!ada.saves(&ada.tablet, A_WHILE));
    [&ada.phone, &ada.stolen.0].into_iter().for_each(|it| it.set_online(true));
    wait_until("the quarantine ends", || ada.saves(&ada.tablet, SENDS_WITHIN));
}

#[test]
fn a_ledger_is_not_retired_for_nodes_that_a_later_recovery_has_left_behind() {
    let (mut cluster, _ada) = followed(1);
    cluster.snapshot_disk(0).unwrap();
    cluster.operator().trust_disks(&cluster.status().unwrap()).unwrap();
    cluster.kill_follower().unwrap();
    cluster.roll_back_disk(0).unwrap();
    cut_power(&mut cluster);
    cluster.restart(0).unwrap();
    cluster.wait_for_status("it answers", |_| true);
    let shell = Shell::new();
    let retire = format!("retire-backup {}", cluster.backup_dir().display());
    shell.fails(&command(&cluster, &retire), "from before a later restore");
    shell.run(&command(&cluster, "trust-disk --without-ledger"));
    wait_for(&cluster, LedgerState::None);
}

#[test]
fn a_second_follower_is_cold_until_the_ledger_is_moved_to_it() {
    let ((mut cluster, ada), shell) = (followed(1), Shell::new());
    let (first, second) = (cluster.backup_dir(), cluster.dir().join("second"));
    let stale = copy_operator(&cluster, &shell.path("stale"));
    let moving = command(&cluster, &format!("ledger {}", second.display()));
    shell.fails(&moving, "no follower");
    follow_too(&cluster, &second);
    assert_eq!(cluster.status().unwrap().ledger.place.as_deref(), first.to_str());
    cluster.wait_settled(PATIENCE).unwrap();
    assert!(shell.run(&moving).contains("second\" has every change"));
    wait_until("the first is marked", || {
        cluster.operator().report(&cluster.nodes()[0].addr).unwrap().ledger.has_marked_retirement
    });
    cluster.kill_follower().unwrap();
    ada.remove_stolen();
    cluster.kill(0).unwrap();
    assert!(begin_restore(&cluster, &stale, &first).unwrap().begins_quarantine);
    assert!(!begin_restore(&cluster, cluster.operator(), &second).unwrap().begins_quarantine);
}

#[test]
fn a_folder_that_is_moved_stays_the_ledger_and_nothing_waits_at_its_old_path() {
    let (mut cluster, ada) = followed(1);
    let moved = cluster.dir().join("moved");
    cluster.kill_follower().unwrap();
    std::fs::rename(cluster.backup_dir(), &moved).unwrap();
    follow_too(&cluster, &moved);
    ada.remove_stolen();
    let status = cluster.wait_for_status("one follower is listed", |it| {
        matches!(&it.followers[..], [only] if only.running && Path::new(&only.folder.path) == moved)
    });
    assert_eq!(status.ledger.place.as_deref(), moved.to_str());
}

#[test]
fn a_damaged_record_is_found_by_verify_and_is_restored_without_only_on_the_operators_word() {
    let ((mut cluster, ada), shell) = (followed(1), Shell::new());
    ada.remove_stolen();
    cluster.kill(0).unwrap();
    cluster.kill_follower().unwrap();
    let dir = cluster.backup_dir();
    let mut files = walkdir::WalkDir::new(&dir).into_iter().flatten().map(|it| it.into_path());
    let second = files.find(|it| it.ends_with("0000000000000001")).unwrap();
    let (record, verify) =
        (second.with_file_name("0000000000000000"), format!("cluster verify {}", dir.display()));
    crate::files::flip_a_bit(&record);
    shell.fails(&verify, "is damaged");
    std::fs::remove_file(record).unwrap();
    shell.fails(&verify, "is missing");
    let restore = format!("restore {} new={}", dir.display(), cluster.nodes()[0].addr);
    shell.fails(&command(&cluster, &restore), "--without-ledger");
    let output = shell.output(&command(&cluster, &format!("{restore} --without-ledger")));
    assert!(
        output.status.success() && String::from_utf8_lossy(&output.stderr).contains("quarantine")
    );
}

#[test]
fn the_loss_of_a_last_record_is_found_by_verify_and_before_a_restore_claims() {
    let ((mut cluster, ada), shell) = (followed(1), Shell::new());
    ada.remove_stolen();
    cluster.kill_follower().unwrap();
    let dir = cluster.backup_dir();
    // So the backup has applied every record.
    cluster.operator().back_up(&dir, &mut |_| Ok(())).unwrap();
    cluster.kill(0).unwrap();
    let verify = format!("cluster verify {}", dir.display());
    assert!(shell.output(&verify).status.success());
    let paths = || {
        let files = walkdir::WalkDir::new(&dir).sort_by_file_name().into_iter().flatten();
        Vec::from_iter(files.filter(|it| it.file_type().is_file()).map(|it| it.into_path()))
    };
    let records = paths().into_iter().filter(|it| it.iter().any(|part| part == "records"));
    let last = records.max_by_key(|it| it.file_name().map(std::ffi::OsStr::to_owned)).unwrap();
    std::fs::remove_file(last).unwrap();
    shell.fails(&verify, "is missing");
    let (restore, before) =
        (format!("restore {} new={}", dir.display(), cluster.nodes()[0].addr), paths());
    shell.fails(&command(&cluster, &restore), "--without-ledger");
    assert_eq!(paths(), before, "the ledger was claimed");
}

#[test]
fn a_local_cluster_notices_that_every_disk_was_put_back() {
    let mut cluster = Cluster::with(1, |it| (it.replicas, it.has_ledger) = (1, true));
    assert_eq!(cluster.status().unwrap().ledger.state, LedgerState::Whole);
    let ada = Ada::sign_up(&cluster);
    cluster.snapshot_disk(0).unwrap();
    ada.remove_stolen();
    ada.phone.set_online(false);
    cluster.roll_back_disk(0).unwrap();
    cut_power(&mut cluster);
    cluster.restart(0).unwrap();
    let forked = wait_for(&cluster, LedgerState::Forked);
    assert!(!ada.saves(&ada.stolen.0, A_WHILE));
    cluster.operator().trust_disks(&forked).unwrap();
    ada.assert_removal_holds_with_no_quarantine();
}

#[test]
fn whole_folders_from_before_the_ledger_are_reminded_of_it_by_the_operators_next_command() {
    let (mut cluster, store) = (Cluster::with(1, |it| it.replicas = 1), Shell::new());
    let ada = Ada::sign_up(&cluster);
    cluster.snapshot_disk(0).unwrap();
    cluster.operator().keep_ledger_in(&Access::SharedFolder(store.path(""))).unwrap();
    wait_for(&cluster, LedgerState::Whole);
    ada.remove_stolen();
    ada.phone.set_online(false);
    cluster.roll_back_disk(0).unwrap();
    for note in ["ledger.json", "ledger-access.json"] {
        std::fs::remove_file(cluster.dir().join("n1").join(note)).unwrap();
    }
    cut_power(&mut cluster);
    cluster.restart(0).unwrap();
    cluster.operator().trust_disks(&wait_for(&cluster, LedgerState::Forked)).unwrap();
    ada.assert_removal_holds_with_no_quarantine();
}

mod bucket {
    use super::*;

    #[test]
    #[ignore = "it needs the program `garage`, which .ci/run installs"]
    fn a_ledger_moves_to_a_bucket_that_later_nodes_use_too() {
        let ((mut cluster, ada), shell, mut server) =
            (followed(1), Shell::new(), S3Server::garage());
        let (url, key) = (server.access().url(), server.s3.credentials.display());
        let naming = |url: &str| format!("ledger {url} --region here --credentials {key}");
        shell.fails(&command(&cluster, &naming(&format!("{url}-mistyped"))), "NoSuchBucket");
        server.ask_garage(&format!("bucket deny --write files --key {KEY_ID}")).unwrap();
        shell.fails(&command(&cluster, &naming(&url)), "AccessDenied");
        assert_eq!(cluster.status().unwrap().ledger.state, LedgerState::Whole);
        server.ask_garage(&format!("bucket allow --write files --key {KEY_ID}")).unwrap();
        assert!(shell.run(&command(&cluster, &naming(&url))).contains("has every change"));
        let new = cluster.add_node().unwrap();
        cluster.wait_ready(PATIENCE).unwrap();
        cluster.drain(&[0], PATIENCE).unwrap();
        // As if its token had been made earlier.
        cluster.stop(new).unwrap();
        std::fs::remove_file(cluster.dir().join("n2/ledger-access.json")).unwrap();
        cluster.revive(new);
        wait_for(&cluster, LedgerState::Whole);
        cluster.kill_follower().unwrap();
        ada.remove_stolen();

        server.kill();
        let said = wait_for(&cluster, LedgerState::Down).to_string();
        assert!(said.contains(&url) && said.contains("refused"), "{said}");
        assert!(ada.saves(&ada.phone, PATIENCE));
        shell.run(&command(&cluster, &format!("retire-backup {url}")));
        wait_for(&cluster, LedgerState::None);
        ada.runtime.block_on(ada.phone.rotate()).unwrap();
    }

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn a_cluster_that_was_restored_without_its_ledger_begins_none_beside_it_unasked() {
        let (mut cluster, server) = (Cluster::with(1, |it| it.replicas = 1), S3Server::minio());
        let shell = Shell::new();
        keep_ledger_in(&cluster, &server);
        crate::founding::back_up(&cluster, &shell.path("kept"));
        cluster.kill(0).unwrap();
        let options = RestoreOptions { without_ledger: true, ..Default::default() };
        let sites = [site("new", &cluster.nodes()[0].addr)];
        let restoring = cluster.operator().restore_with(&shell.path("kept"), &sites, &options);
        let _new =
            crate::founding::join(&shell, &restoring.unwrap().tokens[0], "new", "--backup kept");
        cluster.wait_settled(PATIENCE).unwrap();
        assert!(shell.run(&command(&cluster, "upgrade")).contains("There is no ledger"));
        let (url, key) = (server.access().url(), server.s3.credentials.display());
        let naming = command(&cluster, &format!("ledger {url} --region here --credentials {key}"));
        shell.fails(&naming, "has a live ledger");
        shell.run(&command(&cluster, &format!("retire-backup {url}")));
        shell.run(&naming);
    }

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn a_single_backup_beside_a_live_ledger_loses_no_change_however_often_it_is_restored() {
        let (mut cluster, mut server) = (Cluster::with(1, |it| it.replicas = 1), S3Server::minio());
        let backup = cluster.backup_dir();
        crate::founding::back_up(&cluster, &backup);
        let ada = Ada::sign_up(&cluster);
        keep_ledger_in(&cluster, &server);
        ada.remove_stolen();
        cluster.kill(0).unwrap();
        server.kill();
        let refusal = begin_restore(&cluster, cluster.operator(), &backup).err().unwrap();
        assert!(refusal.to_string().contains("--without-ledger"), "{refusal:#}");
        server.start();
        cluster.restore().unwrap();
        cluster.wait_ready(PATIENCE).unwrap();
        ada.runtime.block_on(ada.phone.rotate()).unwrap();
        let epoch = |device: &Client| ada.runtime.block_on(device.status()).unwrap().epoch;
        let rotated = epoch(&ada.phone);
        ada.phone.set_online(false);
        cut_power(&mut cluster);
        std::fs::rename(backup, cluster.backup_dir()).unwrap();
        cluster.restore().unwrap();
        cluster.wait_ready(PATIENCE).unwrap();
        ada.assert_removal_holds_with_no_quarantine();
        assert_eq!(epoch(&ada.tablet), rotated);
    }
}
