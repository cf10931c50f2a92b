//! Small clusters that earlier versions stored, which every later one must still read.
//!
//! Each archive in `tests/fixtures` holds a one-node cluster and a device's home, as the binary left
//! them. Their keys protect nothing else. Never replace one. Number 2 is by commit `6cc6501`, 3 by
//! version 0.2.0, and 4 by 0.3.0. A release adds its archive to [`released`](crate::released).

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use lanternpost::stage::{Home, Stage};
use lanternpost_devcluster::{LocalNode, Ports};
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

/// Gives the nodes free ports, as their old ones may be taken, and returns the claims on both kinds.
pub fn move_nodes(cluster: &Path) -> Result<[Ports; 2]> {
    let nodes: Vec<LocalNode> = serde_json::from_slice(&fs::read(cluster.join("nodes.json"))?)?;
    let (old, mut new) = (Ports::of(&nodes), Ports::default());
    let lists = ["nodes.json", "cluster.json", "operator/cluster.json", "operator/roster.json"];
    let settings = nodes.iter().map(|node| cluster.join(&node.name).join("node.toml"));
    let backups = ["backup-0", "backup-cold"].map(|it| cluster.join(it).join("addresses.json"));
    let mut files = Vec::from_iter(settings.chain(lists.map(|file| cluster.join(file))));
    files.extend(backups.into_iter().filter(|it| it.exists()));
    for node in &nodes {
        let (addr, http) = (new.take()?, new.take()?);
        for file in &files {
            let text = fs::read_to_string(file)?;
            fs::write(file, text.replace(&node.addr, &addr).replace(&node.http, &http))?;
        }
        give_node_its_own_machine(&cluster.join(&node.name))?;
    }
    Ok([old, new])
}

/// Every run has the same node, which would take another run's count of writes for its own.
pub fn name_a_new_machine(faults: &Path) -> Result<()> {
    Ok(fs::write(faults, format!(r#"{{"machine": {}}}"#, rand::random::<u32>()))?)
}

fn give_node_its_own_machine(node: &Path) -> Result<()> {
    name_a_new_machine(&node.join("machine.json"))?;
    let settings = fs::read_to_string(node.join("node.toml"))?.replace("faults = ", "# ");
    Ok(fs::write(node.join("node.toml"), format!("faults = \"machine.json\"\n{settings}"))?)
}

#[test]
fn stored_data_of_every_format_still_opens() -> Result<()> {
    let archives = fs::read_dir(fixtures())?.collect::<Result<Vec<_>, _>>()?;
    ensure!(!archives.is_empty(), "there are no fixtures");
    for archive in archives {
        let folder = TempDir::new()?;
        shell(Command::new("tar").arg("-xzf").arg(archive.path()).arg("-C").arg(folder.path()))?;
        let _ports = move_nodes(&folder.path().join("cluster"))?;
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
