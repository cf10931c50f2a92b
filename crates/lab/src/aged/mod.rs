//! A store with a year of history: making one quickly, and measuring what it costs to use.
//!
//! The folder is a [`LocalCluster`]'s, with `aged.json` and the
//! homes of a few real devices beside the nodes. Those devices have slept through the year.

mod load;
mod make;
mod measure;
mod writer;
mod year;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use lanternpost_client::{Options, Secret};
use lanternpost_devcluster::LocalCluster;
use lanternpost_wire::ChatId;
use rustix::fs::Advice;
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

pub(crate) use self::load::Pager;
pub(crate) use self::make::MakeArgs;
pub(crate) use self::measure::{catch_up, return_of_last_node};
use crate::commands::Output;

const MANIFEST: &str = "aged.json";
pub(crate) const MB: f64 = 1e6;
const PATIENCE: Duration = Duration::from_secs(3_600);

/// Makes a store that holds a year of history, or measures one.
#[derive(clap::Args)]
pub struct AgedArgs {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Founds a cluster in an empty folder, and fills it with uneven, bursty conversations.
    Make(make::MakeArgs),
    /// Starts such a cluster, has real devices read and check their year, and measures the costs.
    Measure(measure::MeasureArgs),
}

impl AgedArgs {
    /// Says whether every message was read back right.
    pub async fn run(self, out: Output) -> Result<bool> {
        match self.command {
            Command::Make(args) => out.print(&args.run().await?).map(|()| true),
            Command::Measure(args) => {
                let findings = args.run().await?;
                out.print(&findings).map(|()| findings.violations == 0)
            }
        }
    }
}

/// What an aged store holds for its real devices.
#[derive(Serialize, Deserialize)]
pub struct Aged {
    /// How many nodes it has. Each holds every shard.
    pub nodes: usize,
    /// For each reader, its conversations and how many messages the year added to each.
    pub readers: Vec<Vec<(ChatId, u64)>>,
}

impl Aged {
    /// Reads the folder's manifest.
    pub fn load(dir: &Path) -> Result<Self> {
        let text = fs::read_to_string(dir.join(MANIFEST))
            .with_context(|| format!("{} holds no aged store", dir.display()))?;
        Ok(serde_json::from_str(&text)?)
    }

    /// A copy, in the empty folder `scratch`, of a reader's device as it was before the year.
    pub fn reader(dir: &Path, reader: usize, scratch: &Path) -> Result<Options> {
        copy_folder(&home(dir, reader), scratch)?;
        Ok(device(scratch))
    }

    /// What the `nth` message, from 0, that the year added to a reader's conversation says.
    pub fn text(chat: ChatId, nth: u64) -> String {
        format!("{nth} {chat} ").chars().cycle().take(writer::text_bytes(nth)).collect()
    }
}

fn home(dir: &Path, reader: usize) -> PathBuf {
    dir.join(format!("readers/{reader}"))
}

/// These devices guard nothing, so their key is a constant.
fn device(home: &Path) -> Options {
    Options::home(home, Secret::from_bytes([0; 32]))
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// One figure of Linux's `io` file for a process or a thread.
fn io_figure(task: &Path, name: &str) -> Result<u64> {
    let text = fs::read_to_string(task.join("io"))?;
    let figure = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    Ok(figure.with_context(|| format!("{} has no {name}", task.display()))?.parse()?)
}

/// A figure of input and output for the threads with these names, over all nodes.
fn used(cluster: &LocalCluster, threads: &[&str], figure: &str) -> Result<f64> {
    let mut total = 0;
    for node in cluster.nodes() {
        for task in fs::read_dir(format!("/proc/{}/task", node.pid))? {
            let task = task?.path();
            let name = fs::read_to_string(task.join("comm")).unwrap_or_default();
            if threads.contains(&name.trim()) {
                total += io_figure(&task, figure).unwrap_or_default();
            }
        }
    }
    Ok(total as f64)
}

/// Opens each file under a folder. Those that vanish meanwhile are passed over.
fn files(dir: &Path) -> impl Iterator<Item = File> {
    let files = WalkDir::new(dir).into_iter().flatten().filter(|it| it.file_type().is_file());
    files.filter_map(|entry| File::open(entry.path()).ok())
}

/// Drops what has been written of a file from the system's cache.
fn forget(file: &File) {
    rustix::fs::fadvise(file, 0, None, Advice::DontNeed).ok();
}
