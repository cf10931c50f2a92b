//! A ledger that moves while its follower is down says so, or stays where it is.

use lanternpost_admin::LedgerState;
use lanternpost_server::ledger::Access;

use super::operating::{begin_restore, command, follow_too, followed};
use super::wait_for;
use crate::commands::Shell;
use crate::founding::copy_operator;
use crate::world::{Cluster, wait_until};

fn stop_follower(cluster: &mut Cluster) {
    cluster.kill_follower().unwrap();
    wait_for(cluster, LedgerState::Down);
}

/// A folder from before the move can't reach the new ledger, so it must begin a quarantine.
fn move_while_the_follower_is_down(is_to_follower: bool) {
    let ((mut cluster, _ada), shell) = (followed(1), Shell::new());
    let (stale, next) = (copy_operator(&cluster, &shell.path("stale")), cluster.dir().join("next"));
    if is_to_follower {
        follow_too(&cluster, &next);
        stop_follower(&mut cluster);
        cluster.operator().keep_ledger_with(&next).unwrap();
    } else {
        std::fs::create_dir(&next).unwrap();
        stop_follower(&mut cluster);
        cluster.operator().keep_ledger_in(&Access::SharedFolder(next)).unwrap();
    }
    wait_for(&cluster, LedgerState::Whole);
    cluster.kill(0).unwrap();
    assert!(begin_restore(&cluster, &stale, &cluster.backup_dir()).unwrap().begins_quarantine);
}

#[test]
fn a_stopped_followers_folder_is_told_of_a_move_to_a_store() {
    move_while_the_follower_is_down(false);
}

#[test]
fn a_stopped_followers_folder_is_told_of_a_move_to_another_follower() {
    move_while_the_follower_is_down(true);
}

#[test]
fn a_ledger_whose_folder_nothing_reaches_moves_only_once_it_is_retired() {
    let ((mut cluster, _ada), shell) = (followed(1), Shell::new());
    let (dir, store) = (cluster.backup_dir(), shell.path("store"));
    stop_follower(&mut cluster);
    std::fs::rename(&dir, cluster.dir().join("away")).unwrap();
    std::fs::create_dir(&store).unwrap();
    let store = Access::SharedFolder(store);
    let refusal = cluster.operator().keep_ledger_in(&store).unwrap_err();
    assert!(format!("{refusal:#}").contains("must be told where it moves"), "{refusal:#}");
    shell.fails(&command(&cluster, "ledger elsewhere"), "must be told where it moves");
    assert_eq!(cluster.status().unwrap().ledger.place.as_deref(), dir.to_str());
    wait_until("it is retired", || cluster.operator().retire_backup(&dir).is_ok());
    cluster.operator().keep_ledger_in(&store).unwrap();
    wait_for(&cluster, LedgerState::Whole);
}
