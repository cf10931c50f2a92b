//! Conversations after the cluster has been restored from a backup.

use std::collections::BTreeSet;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use lanternpost::stage::{Running, Stage};
use lanternpost_server::Settings;

use crate::{PROGRAM, World, numbered, send_all, shell, watch, world};

/// Takes a backup, does `lost`, loses the cluster, and founds it again on the same addresses.
pub fn restore_after(stage: &mut Stage, lost: impl FnOnce() -> Result<()>) -> Result<Vec<Running>> {
    let dir = stage.cluster.dir().to_owned();
    let command = |line: &str| {
        let mut command = Command::new(PROGRAM);
        command.current_dir(&dir).args(line.split(' '));
        command
    };
    shell(&mut command("cluster backup kept"))?;
    lost()?;
    stage.cluster.kill_together(&[0, 1, 2])?;
    let nodes = stage.cluster.nodes();
    let sites: Vec<_> = nodes.iter().map(|node| format!("{}={}", node.name, node.addr)).collect();
    shell(&mut command(&format!("cluster restore kept {}", sites.join(" "))))?;
    let mut running = Vec::new();
    for name in nodes.iter().map(|node| &node.name) {
        let join = format!("node join operator/{name}.token --dir new-{name} --backup kept");
        shell(command(&join).arg("--no-run"))?;
        // The port for metrics may be another test's.
        let folder = dir.join(format!("new-{name}"));
        let wakeups = Settings::load(&dir.join(name))?.wakeups;
        Settings { http: None, wakeups, ..Settings::load(&folder)? }.save(&folder)?;
        running.push(Running::start(&mut command(&format!("node run --dir new-{name}")))?);
    }
    shell(&mut command("cluster wait --within 60"))?;
    Ok(running)
}

#[test]
fn edits_deletions_and_replies_reach_devices_from_before_and_after_a_restore() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    let old = alice.send("@bob", "old")?;
    bob.run(&["sync"])?.done()?;
    let _nodes = restore_after(&mut stage, || Ok(()))?;

    let (typo, regret) = (alice.send("@bob", "tpyo")?, alice.send("@bob", "regret")?);
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    laptop.run(&["sync"])?.done()?;
    laptop.run(&["edit", "@bob", &typo, "typo"])?.done()?;
    laptop.run(&["edit", "@bob", &old, "older"])?.done()?;
    alice.run(&["delete", "@bob", &regret])?.done()?;
    assert!(bob.run(&["sync"])?.done()?.column("event").contains(&"edited".to_owned()));
    bob.run(&["reply", "@alice", &typo, "which?"])?.done()?;

    for (home, chat) in [(&alice, "@bob"), (&laptop, "@bob"), (&bob, "@alice")] {
        let history = home.run(&["history", chat])?.done()?;
        assert_eq!(history.texts(), ["older", "typo", "which?"], "{}", home.name);
        assert_eq!(history.last()?["reply_to"]["excerpt"], "typo", "{}", home.name);
    }
    Ok(())
}

#[test]
fn a_block_that_a_restore_lost_does_not_undo_a_later_unblock() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    let _nodes = restore_after(&mut stage, || alice.run(&["block", "bob"])?.done().map(drop))?;
    laptop.run(&["unblock", "bob", "--timeout", "60"])?.done()?;
    alice.run(&["sync", "--timeout", "60"])?.done()?;
    bob.send("@alice", "hello")?;
    assert_eq!(laptop.texts(&["sync", "--timeout", "60"])?, ["hello"]);
    Ok(())
}

#[test]
fn a_message_that_moves_while_sync_waits_for_the_blocks_is_printed() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    bob.send("@alice", "first")?;
    laptop.run(&["sync"])?.done()?;
    let send = || bob.run(&["send", "@alice", "moved", "--key", "k", "--timeout", "60"])?.done();
    // The laptop holds it, and has not printed it.
    let _nodes =
        restore_after(&mut stage, || send().and(laptop.run(&["chats"])?.done()).map(drop))?;
    bob.run(&["sync", "--timeout", "60"])?.done()?;
    // That ends the quarantine. Nothing has moved yet.
    [&alice, &laptop].into_iter().try_for_each(|it| it.run(&["chats"])?.done().map(drop))?;
    send()?;
    send_all(&alice, "@alice", &numbered("note", 6000))?;
    let printed = laptop.texts(&["sync", "--timeout", "60"])?;
    assert_eq!(printed.iter().filter(|text| *text == "moved").count(), 1);
    Ok(())
}

#[test]
fn a_removal_from_a_group_outlasts_a_restore() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    let (carol, _) = stage.sign_up("carol", "carol")?;
    alice.run(&["group", "create", "club", "@bob", "@carol"])?.done()?;
    bob.run(&["contact", "add", "alice"])?.done()?;
    let _nodes = restore_after(&mut stage, || {
        alice.run(&["group", "remove", "club", "@carol"])?.done()?;
        alice.run(&["group", "create", "new", "@bob"])?.done()?;
        bob.run(&["sync"])?.done().map(drop)
    })?;

    // The admin has not connected since.
    bob.send("club", "without carol")?;
    bob.send("new", "here again")?;
    assert_eq!(alice.texts(&["history", "club"])?, ["without carol"]);
    assert_eq!(alice.texts(&["history", "new"])?, ["here again"]);
    assert_eq!(carol.texts(&["history", "club"])?, [""; 0]);
    Ok(())
}

#[test]
fn blocks_read_marks_and_seq_agree_on_devices_from_before_and_after_a_restore() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    stage.sign_up("pest", "pest")?;
    let tablet = stage.link("alice", "tablet", &[&alice])?;
    bob.send("@alice", "kept")?;
    let _nodes = restore_after(&mut stage, || {
        send_all(&bob, "@alice", &numbered("lost", 5))?;
        alice.run(&["block", "@bob"])?.done()?;
        tablet.run(&["sync"])?.done()?;
        alice.run(&["unblock", "@bob"])?.done()?;
        alice.run(&["block", "@pest"])?.done()?;
        alice.run(&["read", "@bob"])?.done().map(drop)
    })?;

    // The tablet, which missed the unblocking, has the last word.
    alice.run(&["sync"])?.done()?;
    tablet.run(&["sync"])?.done()?;
    let laptop = stage.link("alice", "laptop", &[&alice, &tablet])?;
    let all_have = |unread: usize| -> Result<()> {
        let mut seqs = BTreeSet::new();
        for home in [&alice, &tablet, &laptop] {
            let chats = home.run(&["chats"])?.done()?;
            assert_eq!(chats.last()?["unread"], unread, "{}", home.name);
            seqs.insert(chats.last()?["last"]["seq"].as_u64());
            let people = home.run(&["contact", "list"])?.done()?;
            assert_eq!((people.field("name")?, people.field("standing")?), ("pest", "blocked"));
        }
        assert!(seqs.len() == 1 && !seqs.contains(&None), "{seqs:?}");
        Ok(())
    };
    bob.send("@alice", "new")?;
    all_have(1)?;
    for reader in [&alice, &laptop] {
        reader.run(&["read", "@bob"])?.done()?;
        all_have(0)?;
        bob.send("@alice", "newer")?;
        all_have(1)?;
    }
    Ok(())
}

#[test]
fn a_device_that_stays_connected_gives_a_lost_block_back() -> Result<()> {
    let World { mut stage, alice, .. } = world()?;
    let tablet = stage.link("alice", "tablet", &[&alice])?;
    let _watching = watch(&alice)?;
    let _nodes = restore_after(&mut stage, || alice.run(&["block", "@bob"])?.done().map(drop))?;
    let deadline = Instant::now() + Duration::from_secs(60);
    while tablet.run(&["contact", "list"])?.done()?.column("standing") != ["blocked"] {
        assert!(Instant::now() < deadline, "the block has not come back");
    }
    Ok(())
}

#[test]
fn no_removal_is_confirmed_while_the_ledger_is_down_and_each_says_when_there_is_none() -> Result<()>
{
    let World { mut stage, alice, shares, .. } = world()?;
    let phone = stage.link("alice", "phone", &[&alice])?.device()?;
    alice.run(&["group", "create", "club", "@bob"])?.done()?;
    let remove_all = |shares: &[String]| -> Result<_> {
        let ran = [
            alice.run(&["group", "remove", "club", "@bob"])?.done()?,
            alice.run(&["device", "remove", &phone])?.done()?,
            alice.run_with(&["shares", "replace"], &shares.join("\n"))?.done()?,
        ];
        let mut backed_up = Vec::new();
        for ran in &ran {
            let line = ran.last()?;
            // Shares are printed before the change, so only their exit code says that all is well.
            if ran.lines.len() > 1 || line["shares"].is_null() {
                assert_eq!(line["status"], "confirmed", "{line}");
            }
            backed_up.push(line["backed_up"].as_bool());
        }
        assert_eq!(ran[2].lines[0]["shares"], ran[2].last()?["shares"]);
        let shares: Vec<String> = serde_json::from_value(ran[2].last()?["shares"].clone())?;
        Ok((backed_up, shares))
    };

    stage.cluster.follow(Duration::from_secs(60))?;
    stage.cluster.kill_follower()?;
    for removal in [&["group", "remove", "club", "@bob"][..], &["device", "remove", &phone]] {
        let ran = alice.run(&[&["--timeout", "5"], removal].concat())?;
        assert!(ran.code == 4 && ran.stderr.contains("ledger"), "{}", ran.stderr);
    }
    stage.cluster.operator().retire_backup(&stage.cluster.backup_dir())?;
    let (backed_up, shares) = remove_all(&shares)?;
    assert_eq!(backed_up, [Some(false); 3]);
    stage.cluster.follow(Duration::from_secs(60))?;
    assert_eq!(remove_all(&shares)?.0, [None; 3]);
    Ok(())
}

#[test]
fn a_closing_outlasts_a_restore_and_undoing_it_returns_no_seat() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    let club = alice.run(&["group", "create", "club", "@bob"])?.done()?.field("chat")?.to_owned();
    alice.send("club", "before")?;
    bob.send("@alice", "hello")?;
    let operator = stage.cluster.dir().join("operator").to_string_lossy().into_owned();
    let operate =
        |verb| bob.run(&["cluster", "--operator", &operator, "account", verb, "alice"])?.done();
    let _nodes = restore_after(&mut stage, || operate("close").map(drop))?;

    assert_eq!(operate("show")?.last()?["closed"], true);
    for (home, chat) in [(&alice, "club"), (&bob, "@alice")] {
        let ran = home.run(&["send", chat, "refused", "--timeout", "60"])?;
        let said = format!("{:?} {}", ran.lines, ran.stderr);
        assert!(ran.code != 0 && said.contains("operator has closed"), "{said}");
    }
    let status = alice.run(&["status"])?;
    assert_eq!((status.code, &status.last()?["closed"]), (3, &true.into()));
    bob.send(&club, "without her")?;

    operate("reopen")?;
    alice.send("@bob", "back")?;
    assert_eq!(alice.run(&["status"])?.done()?.last()?["closed"], false);
    assert_ne!(alice.run(&["send", &club, "refused"])?.code, 0);
    bob.run(&["group", "add", &club, "@alice"])?.done()?;
    alice.send(&club, "after")?;
    assert_eq!(alice.texts(&["history", &club])?, ["before", "after"]);
    assert_eq!(alice.texts(&["history", "@bob"])?, ["hello", "back"]);
    Ok(())
}

#[test]
fn the_warning_of_a_restore_outlasts_a_failed_write_and_a_silent_owner() -> Result<()> {
    let World { mut stage, alice, .. } = world()?;
    alice.send("@bob", "kept")?;
    let _nodes = restore_after(&mut stage, || alice.send("@bob", "lost").map(drop))?;
    let mut owner = alice.spawn(&["send", "@bob", "--lines", "--keep-trying"])?;
    owner.write("after\n")?;
    owner.until(|line| line["status"] == "saved")?;
    let full = std::fs::File::options().write(true).open("/dev/full")?;
    alice.command().arg("sync").stderr(full).status()?;
    assert!(alice.run(&["sync"])?.stderr.contains("has lost recent data"));
    Ok(())
}

#[test]
fn commands_that_need_no_new_message_do_not_wait_out_a_quarantine() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    stage.link("alice", "laptop", &[&alice])?;
    let _nodes = restore_after(&mut stage, || Ok(()))?;
    bob.send("@alice", "withheld")?;
    let began = Instant::now();
    let said = alice.run(&["chats", "--timeout", "90"])?.stderr;
    assert!(said.contains("the cluster has been restored, and may have lost"), "{said}");
    alice.run(&["block", "bob", "--timeout", "90"])?.done()?;
    assert!(began.elapsed() < Duration::from_secs(90));
    Ok(())
}
