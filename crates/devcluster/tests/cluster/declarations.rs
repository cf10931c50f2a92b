//! Commands that give nodes up, or that run in a copy of the operator's folder, ask for the operator's word.

use std::path::Path;

use lanternpost_admin::{Operator, RestoreOptions, Restoring, Site};
use lanternpost_server::{Token, files};
use lanternpost_wire::ERA_SHIFT;

use crate::commands::{Shell, free_addr};
use crate::founding::{back_up, copy_folder, copy_operator, join, site};
use crate::world::{Cluster, wait_until};

/// As an operator who says, rightly or not, that all old nodes are off and that the folder has missed nothing.
pub fn restore_boldly(operator: &Operator, backup: &Path, sites: &[Site]) -> Restoring {
    let off = ["n1", "n2", "n3"].map(String::from).into();
    let options = RestoreOptions { off, missed: Some(0), ..RestoreOptions::default() };
    operator.restore_with(backup, sites, &options).unwrap()
}

fn token(shell: &Shell, path: &str) -> Token {
    std::fs::read_to_string(shell.path(path)).unwrap().parse().unwrap()
}

#[test]
fn silent_nodes_are_given_up_only_once_each_is_declared_off() {
    let (mut cluster, shell) = (Cluster::new(3), Shell::new());
    let command = format!("cluster --operator {}/operator", cluster.dir().display());
    back_up(&cluster, &shell.path("kept"));
    cluster.kill_together(&[1, 2]).unwrap();
    wait_until("both are out of reach", || {
        cluster
            .status()
            .is_ok_and(|it| it.evidence().concat().matches(": out of reach").count() == 2)
    });
    shell.fails(&format!("{command} trust-disk"), "--off n2,n3");
    shell.fails(&format!("{command} trust-disk n1 --off n3"), "--off n2,n3");
    shell.run(&format!("{command} trust-disk --off n2,n3"));

    cluster.kill(0).unwrap();
    let restore = format!("{command} restore kept new={}", cluster.nodes()[0].addr);
    shell.fails(&restore, "--off n2,n3");
    shell.fails(&format!("{restore} --off n2"), "--off n2,n3");
    shell.run(&format!("{restore} --off n3,n2"));
}

#[test]
fn a_copy_of_the_folder_restores_only_once_it_is_told_what_it_has_missed() {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    ["kept", "another"].into_iter().for_each(|name| back_up(&cluster, &shell.path(name)));
    copy_operator(&cluster, &shell.path("operator"));
    let proven = copy_operator(&cluster, &shell.path("proven"));
    proven.wait_settled(crate::world::PATIENCE).unwrap();
    cluster.kill(0).unwrap();
    let addr = &cluster.nodes()[0].addr;
    let first = proven.restore(&shell.path("kept"), &[site("a", addr)]).unwrap().tokens.remove(0);
    shell.fails(&format!("cluster restore another a={addr}"), "--missed");
    shell.fails(&format!("cluster restore another a={addr} --missed 100"), "at most 63");
    shell.run(&format!("cluster restore another a={addr} --missed 1"));
    let count = |token: Token| token.restore.unwrap().era >> ERA_SHIFT;
    assert!(count(token(&shell, "operator/a.token")) > count(first));
}

#[test]
fn a_copy_of_a_folder_that_0_4_0_wrote_is_asked_what_it_has_missed() {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    back_up(&cluster, &shell.path("kept"));
    cluster.kill(0).unwrap();
    let (from, to) = (cluster.dir().join("operator"), shell.path("operator"));
    let mut roster: serde_json::Value = files::read_json(&from.join("roster.json")).unwrap();
    roster.as_object_mut().unwrap().remove("place").unwrap();
    std::fs::create_dir(&to).unwrap();
    files::write_json(&to.join("roster.json"), &roster).unwrap();
    for file in from.read_dir().unwrap().flatten().filter(|it| it.file_name() != "roster.json") {
        std::fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
    let restore = format!("cluster restore kept a={}", cluster.nodes()[0].addr);
    shell.fails(&restore, "--missed");
    shell.run(&format!("{restore} --missed 0"));
}

/// Copies a folder of 0.4.0 slowly, with the `last` files at the end, and has it restore.
fn restore_with_slow_copy(last: &[&str], keeps_times: bool) {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    back_up(&cluster, &shell.path("kept"));
    cluster.kill(0).unwrap();
    let (from, to) = (cluster.dir().join("operator"), shell.path("operator"));
    let mut roster: serde_json::Value = files::read_json(&from.join("roster.json")).unwrap();
    roster.as_object_mut().unwrap().remove("place").unwrap();
    files::write_json(&from.join("roster.json"), &roster).unwrap();
    std::fs::create_dir(&to).unwrap();
    let mut all = Vec::from_iter(from.read_dir().unwrap().flatten());
    all.sort_by_key(|file| last.iter().position(|name| file.file_name() == *name));
    for file in all {
        let copy = to.join(file.file_name());
        std::thread::sleep(std::time::Duration::from_millis(60));
        std::fs::copy(file.path(), &copy).unwrap();
        if keeps_times {
            let time = file.metadata().unwrap().modified().unwrap();
            std::fs::File::open(copy).unwrap().set_modified(time).unwrap();
        }
    }
    let output = shell.output(&format!("cluster restore kept a={}", cluster.nodes()[0].addr));
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success(), "the copy has passed for the original");
    assert!(said.contains("--missed"), "{said}");
}

#[test]
fn a_slow_copy_of_an_old_folder_is_known_by_its_kept_times_or_by_any_late_key() {
    restore_with_slow_copy(&["roster.json", "cluster.json"], true);
    restore_with_slow_copy(&["roster.json", "cluster.json", "authority.crt"], false);
}

#[test]
#[should_panic(expected = "the copy has passed for the original")]
fn known_issue_a_slow_copy_of_an_old_folder_is_known_in_any_order() {
    // On a file system without birth times every folder is asked, so the bug can't be shown there.
    let born = std::env::temp_dir().metadata().unwrap().created();
    born.expect("only birth times show whether the copy has passed for the original");
    restore_with_slow_copy(&["roster.json", "cluster.json"], false);
}

#[test]
fn a_copy_of_the_folder_from_before_the_founding_founds_only_on_the_operators_word() {
    let (shell, addr) = (Shell::new(), free_addr());
    shell.run(&format!("cluster --operator first init --shards 2 --replicas 1 a={addr}"));
    let copy = copy_folder(&shell.path("first"), &shell.path("operator"));
    let _node = join(&shell, &token(&shell, "first/a.token"), "a", "");
    wait_until("it could found", || copy.report(&addr).is_ok_and(|it| it.founding_disk.is_some()));
    wait_until("it is asked", || copy.status().is_ok());
    shell.fails("cluster wait", "--found");
    assert!(!copy.report(&addr).is_ok_and(|it| it.cluster.is_some()));
    shell.run("cluster wait --found");
}

#[test]
fn a_restore_asks_the_nodes_that_only_its_backup_knows() {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    copy_operator(&cluster, &shell.path("operator"));
    cluster.add_node().unwrap();
    wait_until("it has joined", || {
        cluster.status().is_ok_and(|it| {
            it.node("n2").is_ok_and(|it| {
                it.state == Some(lanternpost_replica::NodeState::Active)
                    && it.report.as_ref().is_some_and(|it| it.map.is_some())
            })
        })
    });
    back_up(&cluster, &shell.path("kept"));
    cluster.kill(0).unwrap();
    let addr = &cluster.nodes()[0].addr;
    shell.fails(&format!("cluster restore kept a={addr} --missed 0"), "first stop n2");
}
