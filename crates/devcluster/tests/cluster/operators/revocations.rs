//! What a revocation outlasts, when it is done, and what a node does that may have missed one.

use std::sync::Barrier;

use lanternpost_server::audit::AuditLog;

use super::*;

#[test]
fn a_revocation_outlasts_the_rotation_of_every_nodes_audit_log() {
    let mut cluster = Cluster::new(1);
    let ada = add(&cluster, "ada");
    run(&cluster, "operator", "operator revoke ada");
    cluster.kill(0).unwrap();
    std::fs::remove_file(node_dir(&cluster, 0).join("audit.jsonl")).unwrap();
    cluster.restart(0).unwrap();
    assert!(is_refused_by(&cluster, &ada, 0));
}

#[test]
fn a_revocation_on_half_of_the_nodes_is_not_done() {
    let mut cluster = Cluster::new(2);
    add(&cluster, "ada");
    cluster.kill(1).unwrap();
    fails(&cluster, "operator", "operator revoke ada", "most nodes have not saved");
}

#[test]
fn a_node_that_hears_no_one_obeys_only_the_authority() {
    let mut cluster = Cluster::new(3);
    add(&cluster, "ada");
    cluster.kill_together(&[1, 2]).unwrap();
    let (ada, order) = (cluster.dir().join("ada"), Order::DropOutgoingAuthority);
    assert!(answer(&cluster, &ada, &order).contains("hears neither the ledger nor most nodes"));
    assert!(answer(&cluster, &ada, &Order::Report).contains("Report"));
    let trust = "trust-disk --yes --off n2,n3";
    fails(&cluster, "ada", trust, "--authority");
    run(&cluster, "ada", &format!("--authority operator/authority.key {trust}"));
}

#[test]
fn a_node_that_reaches_only_the_ledger_hears_of_a_revocation_there() {
    let mut cluster = Cluster::with(3, |it| it.has_ledger = true);
    cluster.wait_for_status("the ledger is whole", |it| it.ledger.state == LedgerState::Whole);
    let (ada, founder) = (add(&cluster, "ada"), cluster.dir().join("operator"));
    cluster.isolate(&[0]).unwrap();
    // It has read the ledger once it obeys by that alone.
    wait_until("it obeys", || {
        answer(&cluster, &founder, &Order::DropOutgoingAuthority).contains("Done")
    });
    cluster.pause(0).unwrap();
    assert!(cluster.operator().revoke_operator(&"ada".parse().unwrap()).unwrap().is_in_ledger);
    cluster.kill_together(&[1, 2]).unwrap();
    cluster.resume(0).unwrap();
    wait_until("it refuses her", || is_refused_by(&cluster, &ada, 0));
}

#[test]
fn of_two_operators_who_revoke_each_other_at_once_one_is_left() {
    let cluster = Cluster::new(3);
    let (both, start) = ([add(&cluster, "ada"), add(&cluster, "bob")], Barrier::new(2));
    std::thread::scope(|scope| {
        for (operator, other) in both.iter().zip(["bob", "ada"]) {
            let start = &start;
            scope.spawn(move || (start.wait(), operator.revoke_operator(&other.parse().unwrap())));
        }
    });
    assert_eq!(run(&cluster, "operator", "operator list").matches("revoked by").count(), 1);
}

#[test]
fn a_node_with_an_empty_disk_refuses_a_revoked_one() {
    let mut cluster = Cluster::new(3);
    run(&cluster, "operator", "revoke-node n3");
    wait_until("it has been told that it is out", || !cluster.is_running(2));
    cluster.kill_together(&[0, 1]).unwrap();
    cluster.wipe(0).unwrap();
    cluster.restart(0).unwrap();
    assert!(!is_refused_by(&cluster, cluster.operator(), 0));
    let said = answer(&cluster, &node_dir(&cluster, 2), &Order::AuditDigests);
    assert!(said.contains("needs the operator's"), "{said}");
    let said = answer(&cluster, &node_dir(&cluster, 1), &Order::FetchKeys);
    assert!(said.contains("with no map"), "{said}");
}

#[test]
fn a_node_that_is_off_is_not_revoked_unasked_if_shards_need_it_back() {
    let mut cluster = Cluster::new(3);
    cluster.kill_together(&[0, 1]).unwrap();
    fails(&cluster, "operator", "revoke-node n2", "would stop without n2");
}

#[test]
fn a_revoked_node_gives_up_its_address() {
    let cluster = Cluster::new(3);
    run(&cluster, "operator", "revoke-node n3");
    cluster.wait_for_status("the others serve", |it| it.unavailable == 0);
    assert!(cluster.operator().has_removed(cluster.nodes()[2].id).unwrap());
    fails(&cluster, "operator", "resume n3", "is revoked");
    run(&cluster, "operator", &format!("token n4={}", cluster.nodes()[2].addr));
}

#[test]
fn an_act_is_dated_by_the_clusters_clock() {
    let mut cluster = Cluster::new(3);
    let (day_ms, founder) = (86_400_000, cluster.dir().join("operator"));
    (0..3).for_each(|node| cluster.jump_clock(node, -30 * day_ms).unwrap());
    let yesterday_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - day_ms as u64;
    wait_until("an act has that date", || {
        answer(&cluster, &founder, &Order::DropOutgoingAuthority);
        cluster.operator().audit().unwrap().0.iter().any(|it| it.at_ms < yesterday_ms)
    });
}

fn lines_in(dir: PathBuf) -> String {
    AuditLog::load(&dir).unwrap().lines().map(|(_, line)| line.as_str()).collect()
}

#[test]
fn a_copy_of_a_backup_has_its_revocations_and_acts() {
    let cluster = Cluster::new(1);
    add(&cluster, "ada");
    for line in ["operator revoke ada", "backup single", "copy-backup single copy"] {
        run(&cluster, "operator", line);
    }
    let lines = lines_in(cluster.dir().join("copy"));
    assert!(lines.contains("revocation") && lines.contains("adds the operator ada"), "{lines}");
}

#[test]
fn a_follower_that_is_not_the_ledger_keeps_revocations_and_acts() {
    let mut cluster = Cluster::with(1, |it| it.has_ledger = true);
    cluster.wait_for_status("the ledger is whole", |it| it.ledger.state == LedgerState::Whole);
    cluster.follow(PATIENCE).unwrap();
    add(&cluster, "ada");
    run(&cluster, "operator", "operator revoke ada");
    wait_until("its folder has both", || {
        let lines = lines_in(cluster.backup_dir());
        lines.contains("revocation") && lines.contains("adds the operator ada")
    });
}

#[test]
fn an_addition_that_was_interrupted_is_finished_by_repeating_it_and_leaves_one_key() {
    let cluster = Cluster::new(1);
    // No file can take a folder's name.
    let obstacle = cluster.dir().join("ada/cluster.json");
    std::fs::create_dir_all(&obstacle).unwrap();
    fails(&cluster, "operator", "operator add ada --out ada", "can't write");
    std::fs::remove_dir(obstacle).unwrap();
    add(&cluster, "ada");
    assert_eq!(run(&cluster, "ada", "operator list").matches("ada").count(), 1);
}
