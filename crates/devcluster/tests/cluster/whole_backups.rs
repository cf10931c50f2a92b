//! `verify` and `restore` agree on whether a backup is whole.

use std::fs;
use std::path::{Path, PathBuf};

use lanternpost_admin::{RestoreOptions, convert_backup, verify_backup};

use crate::commands::Shell;
use crate::files::pieces_in;
use crate::founding::{back_up, site};
use crate::uploader::Uploader;
use crate::world::{Cluster, PATIENCE};

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    paths.flat_map(|it| if it.is_dir() { files_in(&it) } else { vec![it] }).collect()
}

fn restore(cluster: &Cluster, dir: &Path, options: &RestoreOptions) -> Result<(), String> {
    let sites = [site("a", &cluster.nodes()[0].addr)];
    cluster.operator().restore_with(dir, &sites, options).map(drop).map_err(|it| format!("{it:#}"))
}

#[track_caller]
fn assert_both_refuse(cluster: &Cluster, dir: &Path, words: &str) {
    let verified = verify_backup(dir).map(drop).map_err(|it| format!("{it:#}"));
    for outcome in [verified, restore(cluster, dir, &RestoreOptions::default())] {
        assert!(outcome.as_ref().is_err_and(|it| it.contains(words)), "{outcome:?}");
    }
}

#[test]
fn a_backup_of_objects_is_restored_only_whole_or_on_request() {
    let mut cluster = Cluster::with(1, |it| it.shards = 2);
    let (dir, objects) = (cluster.backup_dir(), cluster.dir().join("objects"));
    Uploader::sign_up(&cluster).send(&cluster, 0).unwrap();
    back_up(&cluster, &dir);
    convert_backup(&dir, &objects).unwrap();
    cluster.kill(0).unwrap();
    let rows = files_in(&objects.join("backup/rows")).remove(0);
    let whole = fs::read(&rows).unwrap();
    fs::write(&rows, Vec::from_iter(whole.iter().map(|it| it ^ 1))).unwrap();
    assert_both_refuse(&cluster, &objects, "backup/rows/");
    fs::write(&rows, whole).unwrap();
    fs::remove_file(files_in(&objects.join("backup/files")).remove(0)).unwrap();
    assert_both_refuse(&cluster, &objects, "--give-up-files");
    let give_up = RestoreOptions { give_up_files: true, ..Default::default() };
    assert_eq!(restore(&cluster, &objects, &give_up), Ok(()));
}

#[test]
fn a_restore_asks_about_every_node_that_its_backup_knows() {
    let mut cluster = Cluster::with(1, |it| it.shards = 2);
    let (dir, other) = (cluster.backup_dir(), crate::commands::free_addr());
    cluster.follow(PATIENCE).unwrap();
    cluster.kill(0).unwrap();
    cluster.kill_follower().unwrap();
    let addresses = dir.join("addresses.json");
    fs::write(&addresses, "").unwrap();
    assert_both_refuse(&cluster, &dir, "where its nodes are");
    fs::remove_file(&addresses).unwrap();
    assert_both_refuse(&cluster, &dir, "where its nodes are");
    fs::write(&addresses, format!("[{other:?}]")).unwrap();
    let refusal = restore(&cluster, &dir, &RestoreOptions::default()).unwrap_err();
    assert!(refusal.ends_with(&format!("--off {other}")), "{refusal}");
    let off = RestoreOptions { off: vec![other], ..Default::default() };
    assert_eq!(restore(&cluster, &dir, &off), Ok(()));
}

#[test]
fn damage_to_the_ledger_that_stops_a_restore_is_found_by_verify() {
    let mut cluster = Cluster::with(1, |it| it.shards = 2);
    let dir = cluster.backup_dir();
    cluster.follow(PATIENCE).unwrap();
    cluster.kill(0).unwrap();
    cluster.kill_follower().unwrap();
    let all = files_in(&dir);
    let of_kind = |kind| all.iter().find(|it| it.to_string_lossy().contains(kind)).unwrap();
    let line = of_kind("/marks/").ancestors().nth(2).unwrap().join("audit").join("0".repeat(64));
    fs::create_dir_all(line.parent().unwrap()).unwrap();
    fs::write(&line, "not what its name says").unwrap();
    assert_both_refuse(&cluster, &dir, "is damaged");
    fs::remove_file(line).unwrap();
    verify_backup(&dir).unwrap();
    fs::remove_file(of_kind("/bases/")).unwrap();
    assert_both_refuse(&cluster, &dir, "the ledger has lost");
}

#[test]
fn a_node_refuses_a_copy_of_the_backup_that_has_lost_a_file() {
    for has_objects in [false, true] {
        let (mut cluster, shell) = (Cluster::with(1, |it| it.shards = 2), Shell::new());
        let (dir, copy) = (cluster.backup_dir(), shell.path("copy"));
        Uploader::sign_up(&cluster).send(&cluster, 0).unwrap();
        back_up(&cluster, &dir);
        match has_objects {
            true => convert_backup(&dir, &copy).unwrap(),
            false => fs::rename(dir, &copy).unwrap(),
        }
        cluster.kill(0).unwrap();
        let sites = [site("a", &cluster.nodes()[0].addr)];
        let token = cluster.operator().restore(&copy, &sites).unwrap().tokens.remove(0);
        fs::write(shell.path("a.token"), token.to_string()).unwrap();
        let pieces =
            if has_objects { files_in(&copy.join("backup/files")) } else { pieces_in(&copy) };
        let join = "node join a.token --dir a --backup copy --no-run";
        fs::rename(&pieces[0], shell.path("aside")).unwrap();
        shell.fails(join, "--give-up-files");
        fs::rename(shell.path("aside"), &pieces[0]).unwrap();
        shell.run(join);
    }
}
