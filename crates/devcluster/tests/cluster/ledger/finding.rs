//! A recovery finds the live ledger, and knows an outdated one, from whichever operator's folder it is run.

use lanternpost_admin::{LedgerState, RestoreOptions};
use lanternpost_server::files;
use lanternpost_server::ledger::Access;
use lanternpost_wire::ERA_SHIFT;

use super::operating::{begin_restore, command, followed};
use super::{Ada, cut_power, keep_ledger_in, wait_for};
use crate::commands::Shell;
use crate::founding::{back_up, copy_operator, join, site};
use crate::s3_server::S3Server;
use crate::world::{Cluster, PATIENCE, wait_until};

fn lone() -> Cluster {
    Cluster::with(1, |it| it.replicas = 1)
}

fn keep_ledger_in_folder(cluster: &Cluster, shell: &Shell) {
    std::fs::create_dir(shell.path("store")).unwrap();
    cluster.operator().keep_ledger_in(&Access::SharedFolder(shell.path("store"))).unwrap();
    wait_for(cluster, LedgerState::Whole);
}

#[test]
fn a_ledger_that_has_gone_back_is_refused_by_a_folder_that_has_seen_more() {
    let (mut cluster, shell) = (lone(), Shell::new());
    let ada = Ada::sign_up(&cluster);
    keep_ledger_in_folder(&cluster, &shell);
    back_up(&cluster, &shell.path("nightly"));
    files::copy_dir(&shell.path("store"), &shell.path("snapshot")).unwrap();
    ada.remove_stolen();
    cluster.status().unwrap();
    cluster.kill(0).unwrap();
    std::fs::remove_dir_all(shell.path("store")).unwrap();
    std::fs::rename(shell.path("snapshot"), shell.path("store")).unwrap();
    let refusal =
        begin_restore(&cluster, cluster.operator(), &shell.path("nightly")).err().unwrap();
    assert!(format!("{refusal:#}").contains("that this folder has seen"), "{refusal:#}");
}

#[test]
fn any_folder_can_go_back_before_a_restore_is_founded_and_that_ends_its_tokens() {
    let ((mut cluster, ada), shell) = (followed(1), Shell::new());
    let other = copy_operator(&cluster, &shell.path("other"));
    ada.remove_stolen();
    ada.phone.set_online(false);
    cluster.kill(0).unwrap();
    cluster.kill_follower().unwrap();
    let backup = cluster.backup_dir();
    let token = begin_restore(&cluster, &other, &backup).unwrap().tokens.remove(0);
    files::copy_dir(&backup, &shell.path("copy")).unwrap();
    cluster.restart(0).unwrap();
    cluster.wait_for_status("it answers", |_| true);
    let _follower =
        shell.start(&command(&cluster, &format!("backup {} --follow", backup.display())));
    let stopped = cluster.wait_for_status("all have stopped", |it| {
        it.ledger.state == LedgerState::Superseded && it.unavailable == it.shards
    });
    cluster.operator().trust_disks(&stopped).unwrap();
    ada.assert_removal_holds_with_no_quarantine();
    wait_for(&cluster, LedgerState::Whole);
    let era = cluster.operator().report(&cluster.nodes()[0].addr).unwrap().era;
    assert!(era >> ERA_SHIFT > token.restore.as_ref().unwrap().era >> ERA_SHIFT);

    cluster.kill(0).unwrap();
    let _new = join(&shell, &token, "new", "--backup copy");
    let refusal = other.wait_settled(PATIENCE).unwrap_err();
    assert!(format!("{refusal:#}").contains("tokens found nothing"), "{refusal:#}");
}

#[test]
fn a_closing_that_was_refused_does_not_take_effect_at_a_recovery() {
    let (mut cluster, _ada) = followed(1);
    cluster.kill_follower().unwrap();
    cluster.wait_for_status("every shard has noticed", |it| {
        let mut shards =
            it.nodes.iter().flat_map(|it| &it.report).flat_map(|it| it.ledger.shards.values());
        shards.all(|it| it.outage.is_some())
    });
    cluster.operator().close_account("ada").err().unwrap();
    cluster.follow(PATIENCE).unwrap();
    cluster.operator().trust_disks(&wait_for(&cluster, LedgerState::Whole)).unwrap();
    assert!(!cluster.operator().account("ada").unwrap().closed);
}

#[test]
fn a_folder_that_first_meets_the_cluster_after_a_restore_uses_the_ledger_for_an_earlier_backup() {
    let (mut cluster, shell) = (lone(), Shell::new());
    let late = copy_operator(&cluster, &shell.path("late"));
    keep_ledger_in_folder(&cluster, &shell);
    Access::SharedFolder(shell.path("store")).save(&shell.path("late")).unwrap();
    let monday = cluster.backup_dir();
    back_up(&cluster, &monday);
    cluster.kill(0).unwrap();
    cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    wait_for(&cluster, LedgerState::Whole);
    late.status().unwrap();
    cut_power(&mut cluster);
    assert!(!begin_restore(&cluster, &late, &monday).unwrap().begins_quarantine);
}

#[test]
fn a_ledger_is_not_replayed_over_a_backup_of_a_cluster_that_was_restored_without_it() {
    let (mut cluster, shell) = (lone(), Shell::new());
    keep_ledger_in_folder(&cluster, &shell);
    let stale = copy_operator(&cluster, &shell.path("stale"));
    back_up(&cluster, &shell.path("kept"));
    cluster.kill(0).unwrap();
    let options = RestoreOptions { without_ledger: true, ..Default::default() };
    let sites = [site("new", &cluster.nodes()[0].addr)];
    let restoring = cluster.operator().restore_with(&shell.path("kept"), &sites, &options).unwrap();
    let new = join(&shell, &restoring.tokens[0], "new", "--backup kept");
    cluster.wait_settled(PATIENCE).unwrap();
    back_up(&cluster, &shell.path("later"));
    drop(new);
    assert!(begin_restore(&cluster, &stale, &shell.path("later")).unwrap().begins_quarantine);
}

#[test]
fn a_follower_that_began_on_a_copy_of_the_ledgers_folder_verifies() {
    let ((cluster, ada), shell) = (followed(1), Shell::new());
    let copy = shell.path("copy");
    shell.run(&format!("cluster copy-backup {} copy", cluster.backup_dir().display()));
    ada.remove_stolen();
    super::operating::follow_too(&cluster, &copy);
    shell.run("cluster verify copy");
    shell.run("cluster copy-backup copy monday");
}

#[test]
fn a_ledger_that_was_away_at_the_founding_is_left_for_a_folder_that_has_met_the_new_nodes() {
    let ((mut cluster, _ada), shell) = (followed(1), Shell::new());
    let (dir, away) = (cluster.backup_dir(), cluster.dir().join("away"));
    let other = copy_operator(&cluster, &shell.path("other"));
    cluster.kill(0).unwrap();
    cluster.kill_follower().unwrap();
    let token = begin_restore(&cluster, cluster.operator(), &dir).unwrap().tokens.remove(0);
    files::copy_dir(&dir, &shell.path("sent")).unwrap();
    std::fs::rename(&dir, &away).unwrap();
    let new = join(&shell, &token, "new", "--backup sent");
    cluster.operator().vouch_for_founding().unwrap();
    cluster.wait_settled(PATIENCE).unwrap();
    other.status().unwrap();
    drop(new);
    assert!(begin_restore(&cluster, &other, &away).unwrap().begins_quarantine);
}

#[test]
#[should_panic = "it passes for the live one"]
fn known_issue_a_ledger_that_was_retired_out_of_reach_is_known_by_a_folder_from_before() {
    let ((mut cluster, _ada), shell) = (followed(1), Shell::new());
    let (dir, away) = (cluster.backup_dir(), cluster.dir().join("away"));
    let stale = copy_operator(&cluster, &shell.path("stale"));
    cluster.kill_follower().unwrap();
    std::fs::rename(&dir, &away).unwrap();
    wait_until("it is retired", || cluster.operator().retire_backup(&dir).is_ok());
    cluster.kill(0).unwrap();
    let restoring = begin_restore(&cluster, &stale, &away).unwrap();
    assert!(restoring.begins_quarantine, "it passes for the live one");
}

mod bucket {
    use lanternpost_backup::{Op, Reply};
    use lanternpost_server::ledger::Store;
    use lanternpost_server::token::InvitationKey;

    use super::super::let_backups_part;
    use super::*;

    fn key(server: &S3Server) -> String {
        format!("--region here --credentials {}", server.s3.credentials.display())
    }

    /// The recorded keys are in the audit log.
    fn back_up_without_keys(cluster: &Cluster, dir: &std::path::Path) {
        back_up(cluster, dir);
        for file in ["audit.jsonl", "standing.list"] {
            std::fs::remove_file(dir.join(file)).unwrap();
        }
    }

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn a_folder_that_knows_nothing_of_the_ledger_takes_its_key_from_the_backup() {
        let (mut cluster, server, shell) = (lone(), S3Server::minio(), Shell::new());
        let other = copy_operator(&cluster, &shell.path("other"));
        keep_ledger_in(&cluster, &server);
        back_up(&cluster, &shell.path("nightly"));
        cluster.kill(0).unwrap();
        let restoring = begin_restore(&cluster, &other, &shell.path("nightly")).unwrap();
        assert!(!restoring.begins_quarantine);
    }

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn a_folder_that_knows_nothing_of_the_ledger_asks_for_its_key_and_then_uses_it() {
        let (mut cluster, server, shell) = (lone(), S3Server::minio(), Shell::new());
        copy_operator(&cluster, &shell.path("other"));
        keep_ledger_in(&cluster, &server);
        back_up_without_keys(&cluster, &shell.path("nightly"));
        cluster.kill(0).unwrap();
        let restore =
            format!("cluster --operator other restore nightly new={}", cluster.nodes()[0].addr);
        shell.fails(&restore, &format!("ledger is in {}", server.access().url()));
        let output = shell.output(&format!("{restore} {}", key(&server)));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && !said.contains("quarantine"), "{said}");
    }

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn a_removal_outlasts_a_restore_while_the_ledger_moves() {
        let (mut cluster, server, shell) = (lone(), S3Server::minio(), Shell::new());
        let ada = Ada::sign_up(&cluster);
        keep_ledger_in(&cluster, &server);
        back_up(&cluster, &cluster.backup_dir());
        ada.remove_stolen();
        [&ada.phone, &ada.tablet].into_iter().for_each(|it| it.set_online(false));
        keep_ledger_in_folder(&cluster, &shell);
        cluster.kill(0).unwrap();
        // As if the nodes had been lost before their first write there.
        std::fs::remove_dir_all(shell.path("store")).unwrap();
        std::fs::create_dir(shell.path("store")).unwrap();
        std::fs::remove_file(cluster.dir().join("operator/ledger-seen.json")).unwrap();
        cluster.restore().unwrap();
        cluster.wait_ready(PATIENCE).unwrap();
        ada.stolen.0.set_online(true);
        let synced = ada.runtime.block_on(ada.stolen.0.sync());
        assert!(matches!(synced, Err(lanternpost_client::Error::Removed { .. })), "{synced:?}");
    }

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn the_live_ledger_is_known_at_another_address_and_its_backup_moves_with_one_word() {
        let (cluster, server, shell) = (lone(), S3Server::minio(), Shell::new());
        let url = server.access().url();
        let other = url.replace("http://", "HTTP://");
        shell.run(&command(&cluster, &format!("backup {url} --follow {}", key(&server))));
        shell.run(&command(&cluster, &format!("verify {other} {}", key(&server))));
        shell.fails(&command(&cluster, &format!("retire-backup {other}")), "these nodes use");
        shell.run(&command(&cluster, &format!("ledger {other}")));
        wait_until("the move is logged", || {
            cluster.log_tail(0).contains(&format!("and a backup in {other:?}"))
        });
        assert!(!cluster.log_tail(0).contains("moves the ledger"));
        let status = wait_for(&cluster, LedgerState::Whole);
        assert_eq!(status.bucket_backup.unwrap().place, other);
    }

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn a_ledger_is_found_by_its_id_when_its_address_is_gone() {
        let (mut cluster, server, shell) = (lone(), S3Server::minio(), Shell::new());
        // It has no key to the known address, which is then as good as gone.
        copy_operator(&cluster, &shell.path("other"));
        keep_ledger_in(&cluster, &server);
        back_up_without_keys(&cluster, &shell.path("nightly"));
        cluster.kill(0).unwrap();
        let other = server.access().url().replace("http://", "HTTP://");
        let restore = format!("restore nightly new={} --ledger {other}", cluster.nodes()[0].addr);
        let output = shell.output(&format!("cluster --operator other {restore} {}", key(&server)));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && !said.contains("quarantine"), "{said}");
    }

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn a_bucket_at_another_address_passes_for_the_ledgers_only_on_the_operators_word() {
        let (mut cluster, server, shell) = (lone(), S3Server::minio(), Shell::new());
        let mirror = S3Server::minio();
        let (url, other) = (server.access().url(), mirror.access().url());
        shell.run(&command(&cluster, &format!("backup {url} --follow {}", key(&server))));
        shell.run(&command(&cluster, &format!("backup {url}")));
        cluster.kill(0).unwrap();
        let open = |it: &S3Server| {
            let key = InvitationKey::load(&cluster.dir().join("operator")).unwrap();
            Store::in_bucket(&it.access(), &key.0).unwrap()
        };
        super::super::runtime().block_on(async {
            let (from, to) = (open(&server), open(&mirror));
            let all = from.run(Op::list("", "")).await;
            for name in all.unwrap().names().unwrap() {
                let object = from.run(Op::Get { name: name.into() }).await;
                let Ok(Reply::Object(Some(bytes))) = object else { panic!("{name} is gone") };
                to.run(Op::Put { name: name.into(), bytes }).await.unwrap();
            }
        });
        drop(server);
        let restore = format!("restore {other} new={} {}", cluster.nodes()[0].addr, key(&mirror));
        shell.fails(&command(&cluster, &restore), &format!("--ledger {other:?}"));
        let output = shell.output(&command(&cluster, &format!("{restore} --ledger {other}")));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && !said.contains("quarantine"), "{said}");
    }

    #[test]
    #[ignore = "it needs the program `minio`, which .ci/run installs"]
    fn a_folder_is_outrun_only_by_a_bucket_that_has_more_commands() {
        let (mut cluster, server, shell) = (lone(), S3Server::minio(), Shell::new());
        let (url, stale) = (server.access().url(), shell.path("stale"));
        shell.run(&command(&cluster, &format!("backup {url} --follow {}", key(&server))));
        shell.run(&command(&cluster, &format!("backup {url}")));
        back_up(&cluster, &stale);
        let_backups_part();
        // After a restore, a log's indexes and its count of commands are far apart.
        cluster.kill(0).unwrap();
        let node = cluster.restore_from(url.as_ref()).unwrap()[0];
        cluster.wait_ready(PATIENCE).unwrap();
        wait_for(&cluster, LedgerState::Whole);
        shell.run(&command(&cluster, &format!("backup {url}")));
        let_backups_part();
        cluster.follow(PATIENCE).unwrap();
        cluster.kill(node).unwrap();
        cluster.kill_follower().unwrap();
        let current = begin_restore(&cluster, cluster.operator(), &cluster.backup_dir()).unwrap();
        assert!(!current.replaces_later_backup);
        let restore = format!("restore {} new={}", stale.display(), cluster.nodes()[0].addr);
        for option in ["", " --give-up-messages"] {
            shell
                .fails(&command(&cluster, &format!("{restore}{option}")), "is later than this one");
        }
        let output = shell.output(&command(&cluster, &format!("{restore} --give-up-later-backup")));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && said.contains("may have later messages"), "{said}");
    }
}

#[test]
fn a_rehearsal_that_reaches_only_the_ledger_does_not_stop_the_live_cluster() {
    let (cluster, shell) = (lone(), Shell::new());
    let ada = Ada::sign_up(&cluster);
    keep_ledger_in_folder(&cluster, &shell);
    back_up(&cluster, &shell.path("nightly"));
    copy_operator(&cluster, &shell.path("other"));
    // On the rehearsal's network, no node has the live one's address.
    let (live, unused) = (cluster.nodes()[0].addr.clone(), "127.0.0.1:1");
    for file in ["other/roster.json", "nightly/addresses.json"] {
        let text = std::fs::read_to_string(shell.path(file)).unwrap();
        std::fs::write(shell.path(file), text.replace(&live, unused)).unwrap();
    }
    let restore = format!("cluster --operator other restore nightly new={unused}");
    shell.fails(&restore, "a cluster still runs on the ledger");
    ada.remove_stolen();
    shell.run(&format!("{restore} --stop-old-nodes"));
    wait_for(&cluster, LedgerState::Superseded);
}

#[test]
fn a_suspension_from_an_outage_comes_back_after_a_restore() {
    let ((mut cluster, _ada), shell) = (followed(1), Shell::new());
    cluster.kill_follower().unwrap();
    wait_for(&cluster, LedgerState::Down);
    shell.fails(&command(&cluster, "account suspend ada"), "the ledger is down");
    cluster.kill(0).unwrap();
    cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    assert!(!cluster.operator().account("ada").unwrap().suspended);
    shell.run(&command(&cluster, "wait"));
    assert!(cluster.operator().account("ada").unwrap().suspended);
    shell.run(&command(&cluster, "account resume ada"));
    shell.run(&command(&cluster, "wait"));
    assert!(!cluster.operator().account("ada").unwrap().suspended);
}

#[test]
fn a_ledger_that_has_lost_an_old_record_is_reported_and_left_to_the_operator() {
    let mut cluster = Cluster::with(1, |it| {
        (it.replicas, it.shards, it.tuning.scrub_every_ms) = (1, 1, 1_000);
    });
    let (shell, ada) = (Shell::new(), Ada::sign_up(&cluster));
    keep_ledger_in_folder(&cluster, &shell);
    back_up(&cluster, &shell.path("nightly"));
    ada.remove_stolen();
    ada.phone.set_online(false);
    let first = cluster.status().unwrap().ledger.choice.unwrap().id;
    let entries = |dir| std::fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    let claim = entries(shell.path(&format!("store/{first:016x}/00000/records"))).min().unwrap();
    std::fs::write(entries(claim).min().unwrap(), "damaged").unwrap();
    wait_for(&cluster, LedgerState::Damaged);
    assert_eq!(cluster.status().unwrap().ledger.choice.unwrap().live(), Some(first));
    shell.run(&command(&cluster, "retire-backup dev"));
    cluster.operator().keep_ledger_in(&Access::SharedFolder(shell.path("store"))).unwrap();
    cluster.wait_for_status("a new ledger is whole", |it| {
        let is_new = it.ledger.choice.as_ref().is_some_and(|word| word.id > first);
        is_new && it.ledger.state == LedgerState::Whole
    });
    cluster.kill(0).unwrap();
    cluster.restore_from(&shell.path("nightly")).unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    ada.assert_removal_holds_with_no_quarantine();
}
