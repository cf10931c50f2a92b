//! What the operator has decided holds after `trust-disk`.

use lanternpost_admin::{Operator, RestoreOptions};
use lanternpost_client::{Client, Options, SignUp};

use crate::commands::{Shell, free_addr};
use crate::founding::{copy_operator, site};
use crate::world::{Cluster, PATIENCE, People, read_cluster_file, wait_until};

#[test]
fn a_repeated_closing_outranks_a_reopening_that_had_not_arrived() {
    let (cluster, shell) = (Cluster::new(1), Shell::new());
    let _people = People::sign_up(&cluster.cluster_file(), 2);
    let name = cluster.operator().accounts(1).unwrap().0.remove(0).name;
    cluster.operator().close_account(&name).unwrap();
    let other = copy_operator(&cluster, &shell.path("other"));
    // As a `reopen` leaves its folder if it is killed before it tells the cluster.
    let path = shell.path("other/closures.json");
    let mut all: Vec<serde_json::Value> = lanternpost_server::files::read_json(&path).unwrap();
    let mut reopening = all[0].clone();
    reopening["at_ms"] = (all[0]["at_ms"].as_u64().unwrap() + 1).into();
    reopening["signature"].take();
    all.push(reopening);
    lanternpost_server::files::write_json(&path, &all).unwrap();

    cluster.operator().close_account(&name).unwrap();
    other.trust_disks(&other.status().unwrap()).unwrap();
    assert!(other.account(&name).unwrap().closed);
}

#[test]
fn a_trusted_disk_that_missed_a_nodes_removal_is_given_it_again() {
    let mut cluster = Cluster::new(1);
    cluster.snapshot_disk(0).unwrap();
    let id = cluster.operator().token(&site("leaked", &free_addr())).unwrap().node.id;
    cluster.operator().remove(&["leaked".into()], PATIENCE, &mut |_| ()).unwrap();
    cluster.roll_back_disk(0).unwrap();
    cluster.reboot(0).unwrap();
    cluster.revive(0);
    let state = || {
        let map = cluster.operator().report(&cluster.nodes()[0].addr).unwrap().map.unwrap();
        map.nodes.get(&id).map(|member| member.state)
    };
    assert_eq!(state(), None);
    cluster.operator().trust_disks(&cluster.status().unwrap()).unwrap();
    assert_eq!(state(), Some(lanternpost_replica::NodeState::Removed));
}

#[test]
fn an_account_can_be_closed_by_its_id() {
    let cluster = Cluster::new(1);
    let _people = People::sign_up(&cluster.cluster_file(), 2);
    let info = cluster.operator().accounts(1).unwrap().0.remove(0);
    cluster.operator().close_account(&info.account.to_string()).unwrap();
    assert!(cluster.operator().account(&info.name).unwrap().closed);
}

#[test]
fn a_node_logs_a_closing_and_a_reopening() {
    let cluster = Cluster::new(1);
    let _people = People::sign_up(&cluster.cluster_file(), 2);
    let info = cluster.operator().accounts(1).unwrap().0.remove(0);
    let logs = |change| {
        let line = format!("the operator founder {change} the account {}", info.name);
        wait_until("it is logged", || cluster.log_tail(0).contains(&line));
    };
    cluster.operator().close_account(&info.name).unwrap();
    logs("closes");
    cluster.operator().reopen_account(&info.name).unwrap();
    logs("reopens");
}

#[test]
fn a_name_that_spells_anothers_id_closes_only_its_own_account() {
    let cluster = Cluster::new(1);
    let _people = People::sign_up(&cluster.cluster_file(), 2);
    let victim = cluster.operator().accounts(1).unwrap().0.remove(0);
    let (name, file) = (victim.account.to_string(), read_cluster_file(&cluster.cluster_file()));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let abuser = Client::open(Options::memory(file), drop).unwrap().with_timeout(PATIENCE);
    runtime.block_on(abuser.sign_up(SignUp::new(&name, "phone"))).unwrap();
    let doubt = cluster.operator().close_account(&name).err().unwrap().to_string();
    assert!(doubt.contains("both"), "{doubt}");
    cluster.operator().close_account(&format!("@{name}")).unwrap();
    assert!(cluster.operator().account(&format!("@{name}")).unwrap().closed);
    assert!(!cluster.operator().account(&victim.name).unwrap().closed);
}

#[test]
fn disks_are_not_trusted_while_a_node_that_runs_cannot_be_told_of_a_closing() {
    let cluster = Cluster::new(3);
    let _people = People::sign_up(&cluster.cluster_file(), 2);
    let name = cluster.operator().accounts(1).unwrap().0.remove(0).name;
    cluster.operator().close_account(&name).unwrap();
    let mut status = cluster.status_from(3);
    let hidden = status.nodes[2].info.id;
    status.nodes[2].report = None;
    for report in status.nodes.iter_mut().flat_map(|node| &mut node.report) {
        report.status.peers = vec![(hidden, lanternpost_replica::Liveness::Up)];
    }
    let refusal = cluster.operator().trust_disks(&status).unwrap_err().to_string();
    assert!(refusal.contains("n3 runs, but"), "{refusal}");
}

#[test]
fn a_follower_that_was_retired_after_a_power_cut_is_restored_with_a_quarantine() {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    let (folder, away) = (cluster.backup_dir(), cluster.dir().join("away"));
    let sites = [site("new", &cluster.nodes()[0].addr)];
    let options = RestoreOptions { missed: Some(0), ..Default::default() };
    let begins_quarantine = |operator: &Operator| {
        operator.restore_with(&away, &sites, &options).unwrap().begins_quarantine
    };
    cluster.follow(PATIENCE).unwrap();
    cluster.kill(0).unwrap();
    cluster.kill_follower().unwrap();
    std::fs::rename(&folder, &away).unwrap();
    assert!(!begins_quarantine(&copy_operator(&cluster, &shell.path("other"))));

    cluster.reboot(0).unwrap();
    cluster.restart(0).unwrap();
    wait_until("it is retired", || cluster.operator().retire_backup(&folder).is_ok());
    cluster.kill(0).unwrap();
    assert!(begins_quarantine(cluster.operator()));
}

#[test]
fn an_account_that_a_restore_has_lost_can_be_closed_and_is_so_when_it_returns() {
    let mut cluster = Cluster::new(1);
    crate::founding::back_up(&cluster, &cluster.backup_dir());
    let (file, runtime) =
        (read_cluster_file(&cluster.cluster_file()), tokio::runtime::Runtime::new().unwrap());
    let _entered = runtime.enter();
    let ada = Client::open(Options::memory(file), drop).unwrap().with_timeout(PATIENCE);
    runtime.block_on(ada.sign_up(SignUp::new("ada", "phone"))).unwrap();
    ada.set_online(false);
    let lost = cluster.operator().account("ada").unwrap().account;
    cluster.kill(0).unwrap();
    cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    assert!(cluster.operator().close_account(&lost.to_string()).unwrap().0.closed);
    ada.set_online(true);
    let sent =
        runtime.block_on(ada.send(lanternpost_client::ChatRef::Name("ada".into()), "note".into()));
    assert!(format!("{sent:?}").contains("closed"), "{sent:?}");
}
