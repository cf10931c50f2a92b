//! The real binary on a real cluster, used as people and scripts use it.

mod account;
mod attachments;
mod changed_client;
mod conversation;
mod crashes;
mod everyday;
mod fixtures;
mod front;
mod held;
mod library;
mod names;
mod page;
mod processes;
mod profiles;
mod proxy;
mod reading;
mod receipts;
mod released;
mod restore;
mod shares;
mod terminal;
mod thefts;
mod unsent;
mod upgrade;
mod versions;
mod wakeups;

use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use lanternpost::stage::{Home, Running, Stage};
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

const PROGRAM: &str = env!("CARGO_BIN_EXE_lanternpost");

/// A cluster with two accounts of one device each.
struct World {
    stage: Stage,
    alice: Home,
    bob: Home,
    /// Alice's.
    shares: Vec<String>,
}

fn world() -> Result<World> {
    let stage = Stage::start(PROGRAM.as_ref())?;
    let (alice, shares) = stage.sign_up("alice", "alice")?;
    let (bob, _) = stage.sign_up("bob", "bob")?;
    Ok(World { stage, alice, bob, shares })
}

/// Makes an admin's resignation, which an only device can do at once with its shares.
fn resign(home: &Home, shares: &[String], args: &[&str]) -> Result<()> {
    assert_eq!(home.run(args)?.code, 5);
    home.run_with(&["shares", "use"], &shares[..2].join("\n"))?.done()?;
    home.run(args)?.done().map(drop)
}

fn numbered(word: &str, count: usize) -> Vec<String> {
    (0..count).map(|number| format!("{word} {number}")).collect()
}

fn send_all(home: &Home, chat: &str, texts: &[String]) -> Result<()> {
    home.run_with(&["send", chat, "--lines"], &texts.join("\n"))?.done().map(drop)
}

/// Starts `watch`, and waits until it has caught up.
fn watch(home: &Home) -> Result<Running> {
    let watch = home.spawn(&["watch"])?;
    watch.until(|line| line["event"] == "ready")?;
    Ok(watch)
}

fn signal(running: &Running, name: &str) -> Result<()> {
    shell(Command::new("sh").args(["-c", &format!("kill -{name} {}", running.child.id())]))?;
    if ["STOP", "TSTP"].contains(&name) {
        // On a busy machine its threads may run on for a while after the signal is sent.
        let stopped = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(Pid::from_child(&running.child)), stopped)?;
    }
    Ok(())
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    shell(Command::new("cp").arg("-Rp").args([from, to]))
}

fn shell(command: &mut Command) -> Result<()> {
    ensure!(command.status()?.success(), "{command:?} failed");
    Ok(())
}

#[test]
fn the_demo_passes() -> Result<()> {
    let ran = Running::start(Command::new(PROGRAM).args(["--json", "demo"]))?.finish()?.done()?;
    assert!(ran.field("title")?.starts_with("Everything above was as promised"));
    Ok(())
}
