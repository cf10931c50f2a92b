//! Backups are taken under load and faults, the cluster is lost, and another starts from them.

use std::fs;
use std::path::Path;
use std::process::Command;

use lanternpost_admin::BackupState;
use lanternpost_client::{Client, MessageId, Options, SignUp};

use crate::commands::{Shell, free_addr, full_pipe};
use crate::raw::metric;
use crate::world::{Cluster, PATIENCE, People, read_cluster_file, wait_until};

/// The names of the shards' copies in a backup.
fn copies(dir: &Path) -> Vec<String> {
    let names =
        dir.read_dir().unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
    let mut names: Vec<_> =
        names.filter(|name| name.starts_with("shard-") && !name.contains('.')).collect();
    names.sort();
    names
}

fn state(cluster: &Cluster) -> Option<BackupState> {
    cluster.status_from(2).backup.map(|backup| backup.state)
}

#[test]
fn a_restored_cluster_has_all_that_was_saved_before_the_backup() {
    let mut cluster = Cluster::new(4);
    let shell = Shell::new();
    let operator = cluster.dir().join("operator");
    let command = |line: &str| format!("cluster --operator {} {line}", operator.display());
    let mut people = People::sign_up(&cluster.cluster_file(), 6);
    let saved = |people: &People| -> Vec<Vec<MessageId>> {
        (0..6).map(|person| people.saved(person)).collect()
    };
    people.start_chatting();
    people.wait_for_saves(100);
    cluster.kill(3).unwrap();
    let before = saved(&people);
    shell.run(&command("backup kept"));
    shell.fails(&command("backup ."), "not empty");
    people.wait_for_saves(20);
    people.stop();
    people.assert_no_send_failed();
    let after = saved(&people);

    let sites: Vec<String> =
        cluster.nodes()[..3].iter().map(|node| format!("{}={}", node.name, node.addr)).collect();
    let restore = command(&format!("restore kept {} --off n4", sites.join(" ")));
    shell.fails(&restore, "first stop n1, n2, n3");
    cluster.kill_together(&[0, 1, 2]).unwrap();
    let shard = shell.path("kept").join(&copies(&shell.path("kept"))[5]);
    let whole = fs::read(&shard).unwrap();
    fs::write(&shard, &whole[1..]).unwrap();
    shell.fails(&restore, &format!("{} is damaged", shard.file_name().unwrap().display()));
    fs::write(&shard, whole).unwrap();
    shell.run(&restore);
    let _nodes = ["n1", "n2", "n3"].map(|name| {
        let join = format!("node join {}/{name}.token --dir {name} --no-run", operator.display());
        shell.fails(&join, "--backup");
        shell.run(&format!("{join} --backup kept"));
        shell.start_without_http(name)
    });
    shell.run(&command("wait --within 60"));

    // The devices have seen more than the cluster now holds. They carry on from where it stands.
    people.all_send();
    for (person, now) in saved(&people).iter().enumerate() {
        let mut stored = people.stored(&operator.join("cluster.json"), person);
        assert_eq!(stored.pop().as_ref(), now.last());
        assert!(stored.starts_with(&before[person]) && after[person].starts_with(&stored));
        people.wait_until_shown(person, now[now.len() - 1]);
    }
}

#[test]
fn a_backup_follows_through_the_death_of_a_node_and_its_own() {
    let mut cluster = Cluster::with(3, |options| options.tuning.flush_every_ms = 200);
    let (shell, dir) = (Shell::new(), cluster.backup_dir());
    let operator = format!("cluster --operator {}", cluster.dir().join("operator").display());
    let mut people = People::sign_up(&cluster.cluster_file(), 6);
    people.start_chatting();
    assert_eq!(state(&cluster), None);
    cluster.follow(PATIENCE).unwrap();
    let first = copies(&dir);
    shell.fails(&format!("{operator} backup {}", dir.display()), "another backup");

    cluster.kill(2).unwrap();
    people.wait_for_saves(50);
    shell.run(&format!("cluster verify {}", dir.display()));
    cluster.kill_follower().unwrap();
    wait_until("the backup is called stopped", || state(&cluster) == Some(BackupState::Stopped));
    assert!(cluster.status_from(2).to_string().contains("the backup has stopped"));
    wait_until("a metric says so", || {
        metric(&cluster, "lanternpost_backup_stopped_shards") == 12.0
    });
    assert!(metric(&cluster, "lanternpost_backup_age_seconds") >= 8.0);

    people.stop();
    cluster.follow(PATIENCE).unwrap();
    assert_eq!(copies(&dir), first, "nothing is copied twice");
    cluster.kill_together(&[0, 1]).unwrap();
    cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    shell.fails(&format!("{operator} backup {}", dir.display()), "has been restored since");
    for person in 0..6 {
        assert_eq!(people.stored(&cluster.cluster_file(), person), people.saved(person));
    }
}

#[test]
fn a_backup_follows_while_its_output_is_blocked_or_closed() {
    for is_closed in [false, true] {
        let (cluster, shell, (unread, pipe)) = (Cluster::new(1), Shell::new(), full_pipe());
        let _unread = (!is_closed).then_some(unread);
        let operator = cluster.dir().join("operator");
        let line = format!("cluster --operator {} backup live --follow", operator.display());
        let _follower = shell.start_printing_to(&line, &pipe);
        wait_until("the node hears of a saved cut", || {
            cluster.status_from(1).backup.is_some_and(|backup| backup.age_ms.is_some())
        });
    }
}

#[test]
fn a_follower_takes_a_new_disk_and_ends_at_a_signal_and_then_the_status_fails() {
    let (cluster, shell) = (Cluster::with(1, |options| options.replicas = 1), Shell::new());
    let operator = format!("cluster --operator {}", cluster.dir().join("operator").display());
    fs::create_dir_all(shell.path("disk/lost+found")).unwrap();
    let follower = shell.start(&format!("{operator} backup disk --follow"));
    let status = |code, words| {
        let output = shell.output(&format!("{operator} status"));
        output.status.code() == Some(code)
            && String::from_utf8_lossy(&output.stdout).contains(words)
    };
    wait_until("it keeps up", || status(0, "the backup keeps up"));
    follower.hang_up();
    follower.interrupt();
    wait_until("the status fails", || status(4, "the backup has stopped"));
}

#[test]
fn a_follower_finds_nodes_that_have_all_moved() {
    let mut cluster = Cluster::new(1);
    let state = |cluster: &Cluster| Some(cluster.operator().status().ok()?.backup?.state);
    cluster.follow(PATIENCE).unwrap();
    cluster.stop(0).unwrap();
    let (old, new) = (cluster.nodes()[0].addr.clone(), free_addr());
    let move_it = |settings: &mut lanternpost_server::Settings| {
        (settings.node.addr, settings.joined_at) = (new.clone(), Some(new.clone()));
        settings.listen = new.parse().unwrap();
    };
    cluster.configure(0, move_it).unwrap();
    let roster = cluster.dir().join("operator/roster.json");
    fs::write(&roster, fs::read_to_string(&roster).unwrap().replace(&old, &new)).unwrap();
    cluster.restart(0).unwrap();
    wait_until("it keeps up again", || state(&cluster) == Some(BackupState::Following));
}

#[test]
fn an_invitation_that_was_used_after_the_backup_stays_used() {
    let mut cluster = Cluster::with(1, |options| options.invitations = true);
    cluster.operator().back_up(&cluster.backup_dir(), &mut |_| Ok(())).unwrap();
    let [invitation, lost] =
        [(); 2].map(|()| cluster.operator().invite(1, None, None).unwrap().remove(0).invitation);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let file = read_cluster_file(&cluster.cluster_file());
    let sign_up = |name, code: &String| {
        let client = Client::open(Options::memory(file.clone()), drop).unwrap();
        let client = client.with_timeout(PATIENCE);
        let sign_up = SignUp { invitation: Some(code.clone()), ..SignUp::new(name, "phone") };
        runtime.block_on(client.sign_up(sign_up)).map(|_| client)
    };
    let _ada = sign_up("ada", &invitation).unwrap();
    runtime.block_on(sign_up("cyd", &lost).unwrap().close());
    cluster.kill(0).unwrap();
    cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    wait_until("the account returns", || cluster.operator().account("ada").is_ok());
    assert!(sign_up("bob", &invitation).is_err(), "one invitation made two accounts");
    let revoked = cluster.operator().revoke_invitation(&invitation);
    let error = revoked.expect_err("a used invitation was called revoked").to_string();
    assert!(error.contains("already made"), "{error}");
    let status = cluster.operator().revoke_invitation(&lost).unwrap();
    assert_eq!(status, lanternpost_admin::InvitationStatus::Expired, "its account may return");
}

#[test]
fn a_backup_that_has_fallen_behind_the_log_adds_only_what_is_new() {
    let mut cluster = Cluster::with(3, |options| {
        (options.tuning.flush_every_ms, options.tuning.retain_log_bytes) = (100, 1);
    });
    let mut people = People::sign_up(&cluster.cluster_file(), 6);
    people.start(20_000, std::time::Duration::ZERO);
    people.wait_for_saves(200);
    people.stop();
    let operator = lanternpost_admin::Operator::open(&cluster.dir().join("operator")).unwrap();
    let dir = cluster.backup_dir();
    let back_up = || operator.back_up(&dir, &mut |_| Ok(())).unwrap().bytes;
    let first = back_up();
    let (full, mut bytes) = (copies(&dir), first);
    wait_until("the nodes have trimmed what the backup needs", || {
        people.all_send();
        std::thread::sleep(std::time::Duration::from_millis(500));
        bytes = back_up();
        copies(&dir).len() > full.len()
    });
    assert!(full.iter().all(|name| dir.join(name).exists()));
    assert!(bytes < first + first / 10, "{first} grew to {bytes}");

    cluster.kill_together(&[0, 1, 2]).unwrap();
    cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    for person in 0..6 {
        assert_eq!(people.stored(&cluster.cluster_file(), person), people.saved(person));
    }
}

#[test]
fn a_single_backup_outlasts_the_death_of_a_node_that_it_copies_from() {
    let mut cluster = Cluster::with(3, |options| options.tuning.copy_bytes_per_s = 20_000);
    let _people = People::sign_up(&cluster.cluster_file(), 6);
    let (dir, operator) = (cluster.backup_dir(), cluster.dir().join("operator"));
    std::thread::scope(|scope| {
        let operator = lanternpost_admin::Operator::open(&operator).unwrap();
        let backup = scope.spawn({
            let dir = &dir;
            move || operator.back_up(dir, &mut |_| Ok(()))
        });
        wait_until("each node streams", || dir.exists() && copies(&dir).len() >= 3);
        assert!(!backup.is_finished());
        cluster.kill(1).unwrap();
        backup.join().unwrap().unwrap();
    });
    lanternpost_admin::verify_backup(&dir).unwrap();
}

#[test]
fn a_single_backup_that_finds_a_fork_fails_and_stops_the_shards() {
    let mut cluster = Cluster::new(3);
    let (shell, dir) = (Shell::new(), cluster.backup_dir());
    let operator = format!("cluster --operator {}", cluster.dir().join("operator").display());
    // These disks know of no follower.
    (0..3).for_each(|node| cluster.snapshot_disk(node).unwrap());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async {
        let options = Options::memory(read_cluster_file(&cluster.cluster_file()));
        let ada = Client::open(options, drop).unwrap().with_timeout(PATIENCE);
        ada.sign_up(SignUp::new("ada", "phone")).await.unwrap();
        ada.close().await;
    });
    crate::founding::back_up(&cluster, &dir);
    let entries = || lanternpost_admin::verify_backup(&dir).unwrap().entries;
    let before = entries();
    for node in 0..3 {
        cluster.roll_back_disk(node).unwrap();
        cluster.reboot(node).unwrap();
    }
    cluster.restart_all().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();

    shell.fails(&format!("{operator} backup {}", dir.display()), "`cluster restore`");
    assert_eq!(entries(), before, "the last good cut is kept");
    let status = shell.output(&format!("{operator} status"));
    let said = String::from_utf8_lossy(&status.stdout);
    assert!(status.status.code() == Some(4) && said.contains("have lost entries"), "{said}");

    cluster.kill_together(&[0, 1, 2]).unwrap();
    cluster.restore().unwrap();
    cluster.wait_ready(PATIENCE).unwrap();
    wait_until("the lost account is back", || cluster.operator().account("ada").is_ok());
}

#[test]
fn a_backup_of_the_first_format_restores() {
    restore_fixture(1, "restored but not extended");
}

/// One of its two shards is a full copy, and the other has an increment.
#[test]
fn a_backup_of_the_second_format_restores() {
    restore_fixture(2, "has been restored since");
}

/// Each archive holds a backup that a released version wrote, its operator's folder, and ada's shares.
/// Their keys protect nothing else. `refusal` says why the backup can't be extended afterwards.
fn restore_fixture(format: u8, refusal: &str) {
    let shell = Shell::new();
    let archive =
        format!("{}/../admin/tests/fixtures/backup-{format}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let unpacked =
        Command::new("tar").args(["-xzf", &archive]).current_dir(shell.0.path()).status();
    assert!(unpacked.unwrap().success());
    // The old node's address is not this test's to dial.
    let (roster, addr) = (shell.path("operator/roster.json"), free_addr());
    let text = fs::read_to_string(&roster).unwrap();
    let old = serde_json::from_str::<serde_json::Value>(&text).unwrap()["nodes"][0]["addr"].clone();
    fs::write(roster, text.replace(old.as_str().unwrap(), &addr)).unwrap();

    shell.run("cluster verify backup");
    shell.run(&format!("cluster restore --missed 0 backup n1={addr}"));
    shell.run("node join operator/n1.token --dir n1 --no-run --backup backup");
    // Every run has the same node, which would take another run's process for its twin.
    let machine = format!(r#"{{"machine": {}}}"#, std::process::id());
    fs::write(shell.path("n1/machine.json"), machine).unwrap();
    let mut settings = lanternpost_server::Settings::load(&shell.path("n1")).unwrap();
    settings.faults = Some("machine.json".into());
    settings.save(&shell.path("n1")).unwrap();
    let _node = shell.start_without_http("n1");
    shell.run("cluster wait --within 60");
    let shares = fs::read_to_string(shell.path("shares.txt")).unwrap();
    let history = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let options = Options::memory(read_cluster_file(&shell.path("operator/cluster.json")));
        let ada = Client::open(options, drop).unwrap().with_timeout(PATIENCE);
        ada.recover(shares.lines().take(2).map(Into::into).collect(), "new").await.unwrap();
        ada.sync().await.unwrap();
        ada.history("@bob".parse().unwrap(), 0, 10).await.unwrap()
    });
    let texts: Vec<_> = history.iter().map(|message| message.content.text().unwrap()).collect();
    assert_eq!(texts, ["hello", "from before the upgrade"]);
    shell.fails("cluster backup backup", refusal);
}
