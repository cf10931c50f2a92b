//! A restore that has been begun founds its cluster only when asked, and only if the old one stayed down.

use lanternpost_server::Token;

use crate::commands::{Shell, free_addr};
use crate::declarations::restore_boldly;
use crate::founding::{Lone, back_up, join, site};
use crate::world::{Cluster, PATIENCE, People, read_cluster_file, wait_until};

/// Kills every node, and makes the token of a restore onto a new address.
fn begin(cluster: &mut Cluster, shell: &Shell) -> Token {
    back_up(cluster, &shell.path("kept"));
    (0..cluster.nodes().len()).for_each(|node| cluster.kill(node).unwrap());
    let sites = [site("new", &free_addr())];
    restore_boldly(cluster.operator(), &shell.path("kept"), &sites).tokens.remove(0)
}

fn start(cluster: &Cluster, shell: &Shell, token: &Token) -> Lone {
    let node = join(shell, token, "new", "--backup kept");
    wait_until("it could found", || {
        cluster.operator().report(&token.node.addr).is_ok_and(|it| it.founding_disk.is_some())
    });
    node
}

fn bring_back_the_first(cluster: &mut Cluster) {
    cluster.restart(0).unwrap();
    wait_until("it answers", || cluster.operator().report(&cluster.nodes()[0].addr).is_ok());
}

fn assert_refused(cluster: &Cluster, token: &Token, cause: &str) {
    cluster.operator().status().unwrap();
    let refusal = format!("{:#}", cluster.operator().wait_settled(PATIENCE).unwrap_err());
    assert!(refusal.contains(cause), "{refusal}");
    assert!(cluster.operator().report(&token.node.addr).unwrap().map.is_none());
}

#[test]
fn a_restore_is_founded_only_by_a_wait_and_only_once_no_old_node_answers() {
    let (mut cluster, shell) = (Cluster::new(3), Shell::new());
    let token = begin(&mut cluster, &shell);
    let _new = start(&cluster, &shell, &token);
    assert_eq!(cluster.operator().status().unwrap().era, 0);
    bring_back_the_first(&mut cluster);
    assert_refused(&cluster, &token, "first stop n1");
    cluster.kill(0).unwrap();
    cluster.operator().wait_settled(PATIENCE).unwrap();
}

#[test]
fn a_restores_tokens_end_once_the_old_cluster_serves_or_closes_an_account() {
    for closes in [false, true] {
        let (mut cluster, shell) = (Cluster::new(1), Shell::new());
        let _people = People::sign_up(&cluster.cluster_file(), 2);
        let name = cluster.operator().accounts(1).unwrap().0.remove(0).name;
        let token = begin(&mut cluster, &shell);
        bring_back_the_first(&mut cluster);
        cluster.wait_ready(PATIENCE).unwrap();
        match closes {
            true => drop(cluster.operator().close_account(&name).unwrap()),
            false => cluster.operator().wait_settled(PATIENCE).unwrap(),
        }
        assert_eq!(read_cluster_file(&cluster.operator().cluster_file()).nodes.len(), 1);
        cluster.kill(0).unwrap();
        let _new = start(&cluster, &shell, &token);
        assert_refused(&cluster, &token, "run `cluster restore` again");
    }
}

#[test]
fn an_invitation_notes_that_a_restore_was_given_up_and_that_holds_up_nothing_later() {
    let (mut cluster, shell) = (Cluster::new(1), Shell::new());
    begin(&mut cluster, &shell);
    bring_back_the_first(&mut cluster);
    let addr = cluster.nodes()[0].addr.clone();
    wait_until("it serves", || {
        cluster.operator().report(&addr).is_ok_and(|it| it.unready.is_empty())
    });
    cluster.operator().invite(1, None, None).unwrap();
    assert_eq!(read_cluster_file(&cluster.operator().cluster_file()).nodes.len(), 1);
    cluster.kill(0).unwrap();
    cluster.operator().invite(1, None, None).unwrap();
    cluster.operator().token(&site("n1", &addr)).unwrap();
}
