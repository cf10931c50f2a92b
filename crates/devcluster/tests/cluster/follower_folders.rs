//! The folders that a follower reads and writes.

use std::fs;

use lanternpost_admin::{BackupEvent, Operator};

use crate::commands::Shell;
use crate::files::pieces_in;
use crate::uploader::Uploader;
use crate::world::{Cluster, PATIENCE, read_cluster_file, wait_until};

#[test]
fn a_follower_keeps_its_own_operators_folder_up_to_date() {
    let mut cluster = Cluster::new(1);
    let (own, backup) = (cluster.dir().join("own"), cluster.backup_dir());
    fs::create_dir(&own).unwrap();
    for file in fs::read_dir(cluster.dir().join("operator")).unwrap().flatten() {
        fs::copy(file.path(), own.join(file.file_name())).unwrap();
    }
    let (operator, (tell, events)) = (Operator::open(&own).unwrap(), std::sync::mpsc::channel());
    let file = operator.cluster_file();
    std::thread::spawn(move || operator.follow(&backup, &mut |event| Ok(tell.send(event)?)));
    assert!(events.iter().any(|event| event == BackupEvent::Ready));
    cluster.add_node().unwrap();
    wait_until("the folder has the new node", || read_cluster_file(&file).nodes.len() == 2);
}

#[test]
fn a_followers_folder_is_copied_with_its_files() {
    let mut cluster = Cluster::new(1);
    let (shell, dir) = (Shell::new(), cluster.backup_dir());
    cluster.follow(PATIENCE).unwrap();
    Uploader::sign_up(&cluster).send(&cluster, 0).unwrap();
    let copy = format!("cluster copy-backup {} copied", dir.display());
    assert!(shell.run(&copy).contains("is whole"));
    assert_eq!(pieces_in(&shell.path("copied")).len(), 2);
    shell.fails(&copy, "can't create");
}

#[test]
fn a_folder_that_a_single_backup_began_retires_the_one_at_its_path() {
    let mut cluster = Cluster::new(1);
    let listed = |cluster: &Cluster| {
        Vec::from_iter(cluster.status().unwrap().followers.iter().map(|it| it.folder.number))
    };
    cluster.follow(PATIENCE).unwrap();
    wait_until("it is listed", || listed(&cluster).len() == 1);
    let first = listed(&cluster)[0];
    cluster.kill_follower().unwrap();
    fs::remove_dir_all(cluster.backup_dir()).unwrap();
    crate::founding::back_up(&cluster, &cluster.backup_dir());
    cluster.follow(PATIENCE).unwrap();
    wait_until("it is retired", || matches!(listed(&cluster)[..], [only] if only != first));
}

#[test]
fn one_dead_follower_of_two_is_a_fault_until_it_is_retired_which_can_be_repeated() {
    let (mut cluster, shell) = (Cluster::with(1, |options| options.replicas = 1), Shell::new());
    let (folder, other) = (cluster.dir().join("operator"), cluster.dir().join("other"));
    let (operator, (tell, events)) = (Operator::open(&folder).unwrap(), std::sync::mpsc::channel());
    cluster.follow(PATIENCE).unwrap();
    std::thread::spawn(move || operator.follow(&other, &mut |event| Ok(tell.send(event)?)));
    assert!(events.iter().any(|event| event == BackupEvent::Ready));
    cluster.wait_for_status("both are listed", |it| it.followers.len() == 2);
    cluster.kill_follower().unwrap();
    cluster.wait_for_status("one is silent", |it| it.followers.iter().any(|it| !it.running));
    let command = format!("cluster --operator {}", folder.display());
    shell.fails(&format!("{command} status"), "");
    wait_until("a metric counts it", || {
        crate::raw::metric(&cluster, "lanternpost_backup_silent_followers") == 1.0
    });
    let retire = format!("{command} retire-backup {}", cluster.backup_dir().display());
    (0..2).for_each(|_| drop(shell.run(&retire)));
    wait_until("all is well", || shell.output(&format!("{command} status")).status.success());
    shell.fails(&format!("{command} retire-backup elsewhere"), "no follower is listed");
}

#[test]
fn a_copy_that_was_interrupted_can_be_repeated() {
    let (cluster, shell) = (Cluster::new(1), Shell::new());
    let dir = cluster.backup_dir();
    crate::founding::back_up(&cluster, &dir);
    let copy = format!("cluster copy-backup {} copied", dir.display());
    // The shards' files are copied in order of name, so others come before this one.
    let names = fs::read_dir(&dir).unwrap().map(|file| file.unwrap().path());
    let last = names.filter(|it| it.to_string_lossy().contains("/shard-")).max().unwrap();
    fs::rename(&last, shell.path("aside")).unwrap();
    shell.fails(&copy, "can't copy");
    assert!(!shell.path("copied").exists());
    fs::rename(shell.path("aside"), &last).unwrap();
    assert!(shell.run(&copy).contains("is whole"));
    assert_eq!(fs::read_dir(shell.path("")).unwrap().count(), 1);
}
