//! Data that earlier versions stored, which every later one must still read.
//!
//! Each archive in `tests/fixtures` holds a one-node cluster and a device's home, as the binary left
//! them. Their keys protect nothing else. Never replace one. At each release, add one that the
//! released binary has written. Number 2 is by commit `6cc6501`, 3 by version 0.2.0, and 4 by 0.3.0.
//!
//! ```sh
//! FIXTURE=5 WRITER=/path/to/lanternpost cargo test -p lanternpost --test binary -- --ignored write_a_fixture
//! ```

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use lanternpost::stage::{Home, Stage};
use lanternpost_server::{LocalNode, Ports, Tuning};
use tempfile::TempDir;

use crate::{PROGRAM, shell};

/// From before and after a change of keys, and from after the node's last flush.
const DIRECT: [&str; 3] = ["hello", "héllo 🏮", "only in the log"];
const GROUP: [&str; 1] = ["to the group"];

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn stage(program: &str, folder: TempDir) -> Result<Stage> {
    Stage::within(program.as_ref(), folder, "ab".repeat(32), |options| {
        (options.nodes, options.shards, options.tuning.flush_every_ms) = (1, 4, 100);
    })
}

fn check_history(home: &Home, flags: &[&str]) -> Result<()> {
    assert_eq!(home.texts(&[&["history", "@bob"], flags].concat())?, DIRECT);
    assert_eq!(home.texts(&[&["history", "garden"], flags].concat())?, GROUP);
    Ok(())
}

/// Gives the node a free port, as its old one may be taken.
fn move_node(cluster: &Path, ports: &mut Ports) -> Result<()> {
    let nodes: Vec<LocalNode> = serde_json::from_slice(&fs::read(cluster.join("nodes.json"))?)?;
    // A new address that was also an old one would be replaced twice.
    let _old = Ports::of(&nodes);
    let (addr, http) = (ports.take()?, ports.take()?);
    for file in [
        "nodes.json",
        "cluster.json",
        "n1/node.toml",
        "operator/cluster.json",
        "operator/roster.json",
    ] {
        let text = fs::read_to_string(cluster.join(file))?;
        fs::write(
            cluster.join(file),
            text.replace(&nodes[0].addr, &addr).replace(&nodes[0].http, &http),
        )?;
    }
    Ok(())
}

/// Every run has the same node, which would take another run's count of writes for its own.
fn give_node_its_own_machine(node: &Path) -> Result<()> {
    fs::write(node.join("machine.json"), format!(r#"{{"machine": {}}}"#, std::process::id()))?;
    let settings = fs::read_to_string(node.join("node.toml"))?;
    Ok(fs::write(node.join("node.toml"), format!("faults = \"machine.json\"\n{settings}"))?)
}

#[test]
fn stored_data_of_every_format_still_opens() -> Result<()> {
    let archives = fs::read_dir(fixtures())?.collect::<Result<Vec<_>, _>>()?;
    ensure!(!archives.is_empty(), "there are no fixtures");
    for archive in archives {
        let folder = TempDir::new()?;
        shell(Command::new("tar").arg("-xzf").arg(archive.path()).arg("-C").arg(folder.path()))?;
        let mut ports = Ports::default();
        move_node(&folder.path().join("cluster"), &mut ports)?;
        give_node_its_own_machine(&folder.path().join("cluster/n1"))?;
        let shares = fs::read_to_string(folder.path().join("shares.txt"))?;
        let file = folder.path().join("cluster/cluster.json");
        let stage = stage(PROGRAM, folder)?;
        let laptop = stage.home("laptop");
        check_history(&laptop, &["--no-sync"])?;
        // The home's cursors, chains and keys still serve. This refusal gives it the new address.
        ensure!(laptop.run(&["link", "alice", "--cluster", &file.to_string_lossy()])?.code != 0);
        assert_eq!(laptop.texts(&["sync"])?, [DIRECT[1]], "the one message that was still unread");
        laptop.send("@alice", "from the old home")?;
        laptop.run(&["group", "add", "garden", "@bob"])?.done()?;
        // The node alone, through a device that has only the shares.
        let (recovered, ran) = stage.join("recovered", &["recover"], &shares)?;
        ran.done()?;
        check_history(&recovered, &[])?;
        assert_eq!(recovered.texts(&["history", "@alice"])?, ["from the old home"]);
        recovered.send("@bob", "and it goes on")?;
        recovered.send("garden", "and so does the group")?;
    }
    Ok(())
}

#[test]
#[ignore = "adds a file to the repository"]
fn write_a_fixture() -> Result<()> {
    let name = std::env::var("FIXTURE").context("set FIXTURE to the new format's number")?;
    let writer = std::env::var("WRITER").context("set WRITER to the released binary")?;
    let archive = fixtures().join(format!("{name}.tar.gz"));
    ensure!(!archive.exists(), "{} exists, and must stay as it is", archive.display());
    let folder = TempDir::new()?;
    let root = folder.path().to_owned();
    let mut stage = stage(&writer, folder)?;
    let (phone, shares) = stage.sign_up("alice", "phone")?;
    let (bob, _) = stage.sign_up("bob", "bob")?;
    phone.send("@bob", DIRECT[0])?;
    phone.run(&["group", "create", "garden", "@bob"])?.done()?;
    let laptop = stage.link("alice", "laptop", &[&phone])?;
    laptop.run(&["device", "remove", &phone.device()?])?.done()?;
    bob.send("@alice", DIRECT[1])?;
    laptop.send("garden", GROUP[0])?;
    laptop.run(&["rotate"])?.done()?;
    laptop.run(&["group", "remove", "garden", "@bob"])?.done()?;

    stage.cluster.stop(0)?;
    stage.cluster.configure(0, |settings| {
        settings.tuning = Tuning::default();
        // Loading made these absolute.
        (settings.data, settings.faults) = ("data".into(), None);
    })?;
    stage.cluster.restart(0)?;
    laptop.send("@bob", DIRECT[2])?;
    check_history(&laptop, &[])?;
    stage.cluster.kill(0)?;

    // These paths are worked out again when the cluster is resumed.
    let mut node = stage.cluster.nodes()[0].clone();
    (node.data, node.log, node.argv) = Default::default();
    fs::write(root.join("cluster/nodes.json"), serde_json::to_vec(&[node])?)?;
    fs::write(root.join("shares.txt"), shares.join("\n"))?;
    let mut tar = Command::new("tar");
    tar.args([
        "--exclude=spare-*",
        "--exclude=node.log",
        "--exclude=owner",
        "--numeric-owner",
        "-czf",
    ])
    .arg(archive);
    shell(tar.arg("-C").arg(root).args(["cluster", "laptop", "shares.txt"]))
}
