//! The keys of fronts and buckets, and the link: all folders and nodes have the same, whoever set them.

use std::io::Read;
use std::net::TcpStream;

use lanternpost_server::front_key;
use lanternpost_wire::{FrontKey, OnBehalf};

use super::*;

const FRONT: &str = "front https://chat.example.org";

#[test]
fn a_new_front_key_keeps_the_apps_address() {
    let cluster = Cluster::with(1, |it| it.invitations = true);
    run(&cluster, "operator", &format!("{FRONT} --app https://app.example.net"));
    assert!(!run(&cluster, "operator", &format!("{FRONT} --new-key")).contains("--serve-app"));
    assert!(run(&cluster, "operator", "invite --link").starts_with("https://app.example.net"));
    let line = format!("{FRONT} --app https://chat.example.org");
    assert!(run(&cluster, "operator", &line).contains("--serve-app"));
}

#[test]
fn every_folder_invites_to_the_front_that_was_named_last() {
    let cluster = Cluster::with(1, |it| it.invitations = true);
    run(&cluster, "operator", FRONT);
    add(&cluster, "ada");
    run(&cluster, "ada", "front https://moved.example.org");
    assert!(run(&cluster, "operator", "invite --link").starts_with("https://moved.example.org"));
}

#[test]
fn a_link_ends_with_the_revocation_of_whoever_named_it() {
    let cluster = Cluster::with(1, |it| it.invitations = true);
    run(&cluster, "operator", FRONT);
    add(&cluster, "eve");
    run(&cluster, "eve", &format!("{FRONT} --app https://eve.example.net"));
    for line in ["operator revoke eve", "authority rotate"] {
        run(&cluster, "operator", line);
        fails(&cluster, "operator", "invite --link", "has been revoked");
    }
    run(&cluster, "operator", FRONT);
    assert!(run(&cluster, "operator", "invite --link").starts_with("https://chat.example.org"));
}

fn key_in(cluster: &Cluster, folder: &str) -> FrontKey {
    front_key::load(&cluster.dir().join(folder)).unwrap()
}

/// Only a node that has taken the preamble answers a bad TLS record with an alert.
fn takes(cluster: &Cluster, node: usize, key: &FrontKey) -> bool {
    let Ok(mut socket) = TcpStream::connect(&cluster.nodes()[node].addr) else { return false };
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let bytes = [&key.vouch(OnBehalf::OfItself)[..], &[22, 3, 1, 0, 4, 1, 0, 0, 0]].concat();
    socket.write_all(&bytes).and_then(|()| socket.read_exact(&mut [0])).is_ok()
}

fn await_change(cluster: &Cluster, node: usize, (leaked, new): (&FrontKey, &FrontKey)) {
    wait_until("it takes the new key", || takes(cluster, node, new));
    assert!(!takes(cluster, node, leaked));
}

#[test]
fn a_node_that_was_away_or_is_new_gets_the_fronts_key_by_itself() {
    let mut cluster = Cluster::new(3);
    let leaked = key_in(&cluster, "operator");
    ["ada", "bob"].into_iter().for_each(|name| drop(add(&cluster, name)));
    cluster.kill(2).unwrap();
    run(&cluster, "ada", &format!("{FRONT} --new-key"));
    let new = key_in(&cluster, "ada");
    cluster.restart(2).unwrap();
    (0..3).for_each(|node| await_change(&cluster, node, (&leaked, &new)));
    cluster.wait_ready(PATIENCE).unwrap();
    let added = cluster.add_node().unwrap();
    await_change(&cluster, added, (&leaked, &new));

    assert!(answer(&cluster, &cluster.dir().join("bob"), &Order::FetchKeys).contains("only nodes"));
    assert!(run(&cluster, "bob", FRONT).contains("only with --authority"));
    run(&cluster, "operator", FRONT);
    assert_eq!(key_in(&cluster, "operator").0, new.0);
}

#[test]
fn the_fronts_key_outlasts_its_makers_revocation_a_rotation_and_a_restore() {
    let mut cluster = Cluster::new(1);
    cluster.follow(PATIENCE).unwrap();
    let leaked = key_in(&cluster, "operator");
    add(&cluster, "ada");
    run(&cluster, "ada", &format!("{FRONT} --new-key"));
    let new = key_in(&cluster, "ada");
    for line in ["operator revoke ada", "authority rotate"] {
        run(&cluster, "operator", line);
        await_change(&cluster, 0, (&leaked, &new));
    }
    cluster.follow(PATIENCE).unwrap();
    cluster.kill(0).unwrap();
    let restored = cluster.restore().unwrap()[0];
    await_change(&cluster, restored, (&leaked, &new));
}

#[test]
fn a_key_that_no_node_has_comes_back_from_the_authority_and_the_old_one_never() {
    let mut cluster = Cluster::new(1);
    let leaked = key_in(&cluster, "operator");
    add(&cluster, "ada");
    run(&cluster, "ada", &format!("{FRONT} --new-key"));
    cluster.kill(0).unwrap();
    std::fs::remove_file(node_dir(&cluster, 0).join("keyring.json")).unwrap();
    cluster.restart(0).unwrap();
    wait_until("the status says so", || {
        try_as(&cluster, "ada", "status").is_err_and(|it| it.contains("n1 lacks the fronts' key"))
    });
    assert!(!takes(&cluster, 0, &leaked));
    cluster.status().unwrap();
    await_change(&cluster, 0, (&leaked, &key_in(&cluster, "ada")));
}

#[test]
fn a_key_that_was_copied_to_the_nodes_by_hand_is_recorded_by_the_folder_that_has_it() {
    let mut cluster = Cluster::new(3);
    let (leaked, new) = (key_in(&cluster, "operator"), FrontKey([7; 32]));
    add(&cluster, "ada");
    cluster.kill(0).unwrap();
    front_key::save(&node_dir(&cluster, 0), &new).unwrap();
    cluster.revive(0);
    cluster.wait_for_status("they differ", |it| it.key_trouble().is_some());
    fails(&cluster, "ada", "status", "differ in the fronts' key");
    front_key::save(&cluster.dir().join("ada"), &new).unwrap();
    wait_until("they agree", || try_as(&cluster, "ada", "status").is_ok());
    (0..3).for_each(|node| await_change(&cluster, node, (&leaked, &new)));
}

#[test]
fn the_status_tells_of_a_fronts_key_that_all_nodes_have_and_nothing_records() {
    let mut cluster = Cluster::new(1);
    cluster.kill(0).unwrap();
    front_key::save(&node_dir(&cluster, 0), &FrontKey([7; 32])).unwrap();
    cluster.revive(0);
    cluster.wait_for_status("it says so", |it| it.key_trouble().is_some());
    fails(&cluster, "operator", "status", "is not recorded");
}

#[test]
fn a_link_that_only_one_folder_has_is_recorded_for_all() {
    let (cluster, other) = (Cluster::with(1, |it| it.invitations = true), Cluster::new(1));
    add(&cluster, "ada");
    run(&other, "operator", &format!("{FRONT} --app https://app.example.net"));
    let file = |cluster: &Cluster| cluster.dir().join("operator/link.txt");
    std::fs::copy(file(&other), file(&cluster)).unwrap();
    cluster.status().unwrap();
    run(&cluster, "ada", &format!("{FRONT} --new-key"));
    assert!(run(&cluster, "ada", "invite --link").starts_with("https://app.example.net"));
}

mod bucket {
    use super::*;
    use crate::s3_server::S3Server;

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn a_node_that_is_off_holds_up_no_key_to_a_bucket() {
        let (mut cluster, server) = (Cluster::new(3), S3Server::minio());
        let (url, key) = (server.access().url(), server.s3.credentials.display());
        let line = format!("ledger {url} --region here --credentials {key}");
        run(&cluster, "operator", &line);
        cluster.kill(2).unwrap();
        run(&cluster, "operator", &line);
    }

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn a_node_gets_the_key_to_a_bucket_that_the_maker_of_its_token_never_had() {
        let (mut cluster, server) = (Cluster::new(1), S3Server::minio());
        let (url, key) = (server.access().url(), server.s3.credentials.display());
        let [_, bob] = ["ada", "bob"].map(|name| add(&cluster, name));
        run(&cluster, "ada", &format!("ledger {url} --region here --credentials {key}"));
        let added = cluster.add_node().unwrap();
        // Its peer has the key too.
        cluster.wait_ready(PATIENCE).unwrap();
        cluster.stop(added).unwrap();
        std::fs::remove_file(node_dir(&cluster, added).join("keyring.json")).unwrap();
        cluster.restart(added).unwrap();
        wait_until("it has a way to the ledger", || {
            bob.report(&cluster.nodes()[added].addr).is_ok_and(|it| it.ledger_routes.contains(&url))
        });
    }
}
