//! A new cluster takes no sign-up before its first backup.

use lanternpost_admin::Operator;
use lanternpost_client::SignUp;

use super::{device, runtime};
use crate::commands::{Shell, free_addr};
use crate::world::{PATIENCE, read_cluster_file, wait_until};

#[test]
fn a_new_cluster_takes_sign_ups_once_it_has_had_a_backup_and_for_good() {
    let shell = Shell::new();
    shell.run(&format!("cluster init --shards 2 --replicas 1 --open-signup a={}", free_addr()));
    shell.run("node join operator/a.token --dir a --no-run");
    let node = shell.start_without_http("a");
    assert!(shell.run("cluster wait --within 60").contains("cluster backup DIR --follow"));
    let file = read_cluster_file(&shell.path("operator/cluster.json"));
    let sign_up = |name: &str| {
        runtime().block_on(async { device(&file).sign_up(SignUp::new(name, "phone")).await })
    };
    assert!(sign_up("ada").is_err_and(|it| it.to_string().contains("until it has a backup")));

    // A single backup will not do.
    shell.run("cluster backup once");
    let operator = Operator::open(&shell.path("operator")).unwrap();
    assert!(operator.status().unwrap().ledger.awaits_backup);
    let follower = shell.start("cluster backup live --follow");
    wait_until("sign-ups begin", || sign_up("ada").is_ok());

    drop(follower);
    wait_until("it is retired", || shell.output("cluster retire-backup live").status.success());
    node.interrupt();
    let _node = shell.start_without_http("a");
    operator.wait_settled(PATIENCE).unwrap();
    sign_up("bo").unwrap();
}
