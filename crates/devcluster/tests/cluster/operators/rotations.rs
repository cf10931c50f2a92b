//! Replacements of the authority that are repeated, interrupted, or followed by a loss.

use super::*;

/// Has `folder` begin a replacement, in which no node takes a new key.
fn interrupt_rotation(cluster: &Cluster, folder: &str) {
    // No file can take a folder's name.
    let obstacle = node_dir(cluster, 0).join("outgoing-authority.crt");
    std::fs::create_dir(&obstacle).unwrap();
    let line = "--authority operator/authority.key authority rotate";
    fails(cluster, folder, line, "still counts at n1");
    std::fs::remove_dir(&obstacle).unwrap();
}

#[test]
fn a_device_goes_on_after_each_replacement() {
    let cluster = Cluster::new(1);
    let people = People::sign_up(&cluster.cluster_file(), 2);
    let (runtime, home) = (tokio::runtime::Runtime::new().unwrap(), tempfile::tempdir().unwrap());
    let (_entered, file) = (runtime.enter(), read_cluster_file(&cluster.cluster_file()));
    for round in 0..3 {
        run(&cluster, "operator", "authority rotate");
        let options = Options::home(home.path(), Secret::from_bytes([7; 32])).cluster(file.clone());
        let device = Client::open(options, drop).unwrap().with_timeout(PATIENCE);
        if round == 0 {
            runtime.block_on(device.sign_up(SignUp::new("ada", "first"))).unwrap();
        }
        runtime.block_on(device.sync()).unwrap();
        runtime.block_on(device.close());
    }
    people.all_send();
}

#[test]
fn any_folder_sees_and_finishes_a_replacement_and_whoever_began_it_stays_out() {
    let cluster = Cluster::new(3);
    add(&cluster, "eve");
    interrupt_rotation(&cluster, "eve");
    assert!(run(&cluster, "operator", "status").contains("authority rotate"));
    run(&cluster, "operator", "operator revoke eve");
    fails(&cluster, "eve", "status", "founder has revoked it");
    run(&cluster, "operator", "authority rotate");
    fails(&cluster, "eve", "status", "no longer counts");
    assert!(!run(&cluster, "operator", "status").contains("authority rotate"));
}

#[test]
fn a_replacement_is_finished_without_a_node_that_has_died_in_it() {
    let mut cluster = Cluster::new(3);
    interrupt_rotation(&cluster, "operator");
    cluster.kill(2).unwrap();
    fails(&cluster, "operator", "authority rotate", "`cluster revoke-node n3`");
    cluster.wait_for_status("the others serve", |it| it.unavailable == 0);
    for line in ["revoke-node n3", "authority rotate", "token n4=SPARE"] {
        run(&cluster, "operator", line);
    }
}

#[test]
fn the_newest_key_and_any_folder_restore_a_cluster_that_was_lost_in_a_replacement() {
    let mut cluster = Cluster::new(1);
    cluster.follow(PATIENCE).unwrap();
    add(&cluster, "ada");
    interrupt_rotation(&cluster, "operator");
    cluster.kill(0).unwrap();
    cluster.kill_follower().unwrap();
    let (backup, key) = (cluster.backup_dir(), "--authority operator/authority.key");
    let restore = format!("{key} restore {} n1={}", backup.display(), cluster.nodes()[0].addr);
    for folder in ["operator", "ada"] {
        fails(&cluster, folder, &restore, "`cluster operator add` makes");
        run(&cluster, folder, &format!("{key} operator add rescue --out from-{folder}"));
    }
    run(&cluster, "from-ada", &restore);
}

fn copy_folder(cluster: &Cluster, from: &str, to: &str) {
    let mut copy = std::process::Command::new("cp");
    assert!(copy.current_dir(cluster.dir()).args(["-a", from, to]).status().unwrap().success());
}

fn invited_to(cluster: &Cluster, folder: &str) -> String {
    run(cluster, folder, "invite --link").split('/').nth(2).unwrap().into()
}

#[test]
fn a_new_authority_takes_no_setting_over_from_a_rival() {
    let cluster = Cluster::with(1, |it| it.invitations = true);
    run(&cluster, "operator", "front https://first.example.org");
    copy_folder(&cluster, "operator", "thief");
    let obstacle = node_dir(&cluster, 0).join("outgoing-authority.crt");
    std::fs::create_dir(&obstacle).unwrap();
    fails(&cluster, "thief", "authority rotate", "still counts at n1");
    std::fs::remove_dir(&obstacle).unwrap();
    run(&cluster, "thief", "front https://thief.example.org");
    run(&cluster, "operator", "authority rotate");
    assert_eq!(invited_to(&cluster, "operator"), "first.example.org");
}
