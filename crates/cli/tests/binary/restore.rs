//! Conversations after the cluster has been restored from a backup.

use std::process::Command;

use anyhow::Result;
use lanternpost::stage::{Running, Stage};
use lanternpost_server::Settings;

use crate::{PROGRAM, World, shell, world};

/// Takes a backup, loses the cluster, and founds it again on the same addresses.
fn back_up_and_restore(stage: &mut Stage) -> Result<Vec<Running>> {
    let dir = stage.cluster.dir().to_owned();
    let command = |line: &str| {
        let mut command = Command::new(PROGRAM);
        command.current_dir(&dir).args(line.split(' '));
        command
    };
    shell(&mut command("cluster backup kept"))?;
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
        Settings { http: None, ..Settings::load(&folder)? }.save(&folder)?;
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
    let _nodes = back_up_and_restore(&mut stage)?;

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
