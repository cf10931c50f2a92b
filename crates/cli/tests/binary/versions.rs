//! What a program tells its user when others are newer.

use std::time::Duration;

use anyhow::Result;
use lanternpost::stage::{Home, Ran, Running, Stage};
use lanternpost_client::{Client, ClusterFile, Error, Options};
use lanternpost_wire::{OLDEST_VERSION, next};

use crate::{PROGRAM, World, world};

const PATIENCE: Duration = Duration::from_secs(120);

fn run_updated(home: &Home, args: &[&str]) -> Result<Ran> {
    Running::start(home.command().env(next::VARIABLE, "1").arg("--json").args(args))?
        .finish()?
        .done()
}

fn upgrade(stage: &mut Stage) -> Result<()> {
    for node in 0..3 {
        stage.cluster.kill(node)?;
        stage.cluster.install_next_version(node, true);
        stage.cluster.restart(node)?;
    }
    stage.cluster.wait_ready(PATIENCE)?;
    stage.cluster.wait_settled(PATIENCE)?;
    let mut command = std::process::Command::new(PROGRAM);
    command.env("LANTERNPOST_OPERATOR", stage.cluster.dir().join("operator"));
    crate::shell(command.env(next::VARIABLE, "1").args(["cluster", "upgrade"]))
}

#[test]
fn entries_of_a_newer_version_are_announced_and_then_open_after_an_update() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    alice.send("@bob", "hello")?;
    bob.send("@alice", "hello")?;
    alice.run(&["group", "create", "club", "@bob"])?.done()?;
    bob.run(&["sync"])?.done()?;
    upgrade(&mut stage)?;
    run_updated(&alice, &["send", "@bob", "next: skipped"])?;
    run_updated(&alice, &["send", "@bob", "plain"])?;
    run_updated(&alice, &["send", "club", "next! stops"])?;
    run_updated(&alice, &["send", "@bob", "later"])?;

    let sync = bob.run(&["sync"])?;
    assert_eq!((sync.code, sync.texts()), (4, vec!["plain".into()]));
    assert!(sync.column("event").contains(&"unreadable".into()));
    let mut waits = sync.column("waits_for");
    waits.sort();
    assert_eq!(waits, ["earlier_message", "update"]);
    assert!(sync.column("reason").concat().contains("update Lanternpost"));
    let refused = bob.run(&["send", "club", "no"])?;
    assert_eq!(refused.code, 3);
    assert!(format!("{refused:?}").contains("upgrade this program"), "{refused:?}");

    let sync = run_updated(&bob, &["sync"])?;
    assert_eq!(sync.column("value"), ["next: skipped"]);
    assert_eq!(sync.texts(), ["next! stops", "later"]);
    let history = run_updated(&bob, &["history", "@alice"])?.texts();
    assert_eq!(history, ["hello", "hello", "next: skipped", "plain", "later"]);
    run_updated(&bob, &["send", "club", "yes"]).map(drop)
}

#[test]
fn a_change_to_contacts_that_needs_an_update_does_not_blame_the_network() -> Result<()> {
    let World { mut stage, alice, .. } = world()?;
    alice.run(&["block", "bob"])?.done()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    upgrade(&mut stage)?;
    run_updated(&laptop, &["send", "@alice", "next! stops"])?;
    assert_eq!(alice.run(&["sync"])?.column("waits_for"), ["update"]);
    for args in
        [&["unblock", "bob"][..], &["contact", "add", "bob"], &["safety", "bob", "--verify"]]
    {
        let ran = alice.run(args)?;
        assert!(ran.code == 3 && ran.stderr.contains("yourself; update Lanternpost"), "{ran:?}");
    }
    Ok(())
}

#[test]
fn a_device_that_is_too_old_is_told_to_update() -> Result<()> {
    let stage = Stage::start(PROGRAM.as_ref())?;
    let cluster = ClusterFile::parse(&std::fs::read_to_string(stage.cluster.cluster_file())?)?;
    let mut options = Options::memory(cluster);
    options.config.version = Some(OLDEST_VERSION - 1);
    tokio::runtime::Runtime::new()?.block_on(async {
        let client = Client::open(options, |_| ())?.with_timeout(Duration::from_secs(10));
        assert_eq!(client.link("alice", "old").await.err(), Some(Error::TooOld));
        Ok(())
    })
}
