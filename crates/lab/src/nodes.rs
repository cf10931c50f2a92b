//! The servers under test: how they are metered and made to fail.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternpost_devcluster::{LocalCluster, LocalOptions};
use lanternpost_server::{LinkFaults, Usage};
use lanternpost_wire::ClusterFile;
use tempfile::TempDir;

use crate::schedule::Fault;
use crate::workload::EventKind;

/// How long a restarted node may take to be back in all its shards.
const RESTART_PATIENCE: Duration = Duration::from_secs(120);

/// What one server has used since it was first started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// User and system time.
    pub cpu_s: f64,
    /// The memory that it holds now.
    pub memory_bytes: u64,
    /// The most memory that it has held.
    pub peak_memory_bytes: u64,
}

impl From<Usage> for Reading {
    fn from(Usage { cpu, memory_bytes, peak_memory_bytes }: Usage) -> Self {
        Self { cpu_s: cpu.as_secs_f64(), memory_bytes, peak_memory_bytes }
    }
}

/// Servers that can be metered, and perhaps made to fail.
pub trait Servers: Send {
    /// Reads each server's use. Empty if that cannot be known.
    fn read(&mut self) -> Vec<Reading>;

    /// The same for the fronts before them.
    fn read_fronts(&mut self) -> Vec<Reading> {
        Vec::new()
    }

    /// The same for the generators.
    fn read_generators(&mut self) -> Vec<Reading> {
        Vec::new()
    }

    /// The bytes on each one's disk.
    fn stored_bytes(&mut self) -> Vec<u64>;

    /// Begins a fault on these servers. Returns false if it is left to be injected from outside.
    fn begin(&mut self, fault: &Fault, servers: &[usize]) -> Result<bool>;

    /// Ends a fault that [`Self::begin`] injected. `open` are the others still in force.
    fn end(&mut self, fault: &Fault, servers: &[usize], open: &[(Fault, Vec<usize>)])
    -> Result<()>;

    /// Fails if a server has stopped that was not made to.
    fn check_alive(&mut self, _faulty: &BTreeSet<usize>) -> Result<()> {
        Ok(())
    }
}

/// Node processes that this lab started, in a folder that goes with them.
pub struct Local {
    /// The processes.
    pub cluster: LocalCluster,
    /// How devices reach them.
    pub file: ClusterFile,
    _dir: Option<TempDir>,
}

impl Local {
    /// Starts `count` nodes of `program` in `dir`, which is kept, or else in a temporary folder.
    pub fn start(
        program: &Path,
        dir: Option<&Path>,
        count: usize,
        adjust: impl FnOnce(&mut LocalOptions),
    ) -> Result<Self> {
        let temporary =
            dir.is_none().then(|| TempDir::with_prefix("lanternpost-lab-")).transpose()?;
        let dir =
            dir.or(temporary.as_ref().map(TempDir::path)).context("no folder for the nodes")?;
        let mut options = LocalOptions::new(program, dir, count);
        adjust(&mut options);
        let cluster = LocalCluster::start(options)?;
        let file = read_cluster_file(&cluster.cluster_file())?;
        Ok(Self { cluster, file, _dir: temporary })
    }
}

/// Reads a `cluster.json`.
pub fn read_cluster_file(path: &Path) -> Result<ClusterFile> {
    let parse = || anyhow::Ok(ClusterFile::parse(&std::fs::read_to_string(path)?)?);
    parse().with_context(|| format!("cannot read the cluster file {}", path.display()))
}

impl Servers for Local {
    fn read(&mut self) -> Vec<Reading> {
        (0..self.cluster.nodes().len()).map(|index| self.cluster.usage(index).into()).collect()
    }

    fn stored_bytes(&mut self) -> Vec<u64> {
        (0..self.cluster.nodes().len()).map(|index| self.cluster.stored_bytes(index)).collect()
    }

    fn begin(&mut self, fault: &Fault, nodes: &[usize]) -> Result<bool> {
        let (cluster, size) = (&mut self.cluster, fault.size);
        let others = Vec::from_iter((0..cluster.nodes().len()).filter(|it| !nodes.contains(it)));
        let ms = |ms: u32| Duration::from_millis(ms.into());
        let link =
            LinkFaults { delay_ms: size.ms.into(), loss_share: size.share, mbit_s: size.mbit_s };
        match fault.kind {
            EventKind::Partition => cluster.isolate(nodes)?,
            EventKind::Split => cluster.cut(nodes, &others)?,
            EventKind::OneWay => cluster.cut_one_way(nodes, &others)?,
            EventKind::Kill | EventKind::Wipe => cluster.kill_together(nodes)?,
            _ => {}
        }
        for &node in nodes {
            match fault.kind {
                EventKind::Wipe => cluster.wipe(node)?,
                EventKind::Pause => cluster.pause(node)?,
                EventKind::Stutter => cluster.stutter(node, ms(size.ms), ms(size.every_ms)),
                EventKind::SlowDisk => cluster.slow_disk(node, ms(size.ms))?,
                EventKind::BadLink => cluster.degrade_link(node, link)?,
                EventKind::Restart => {
                    cluster.stop(node)?;
                    cluster.restart(node)?;
                    cluster.wait_ready(RESTART_PATIENCE)?;
                    cluster.wait_at_rest(RESTART_PATIENCE)?;
                }
                _ => {}
            }
        }
        Ok(true)
    }

    fn end(&mut self, fault: &Fault, nodes: &[usize], open: &[(Fault, Vec<usize>)]) -> Result<()> {
        use EventKind::{BadLink, Kill, OneWay, Partition, Pause, SlowDisk, Split, Stutter, Wipe};
        let ends_by_heal = |kind| matches!(kind, Partition | Split | OneWay | SlowDisk | BadLink);
        match fault.kind {
            Pause | Stutter => nodes.iter().try_for_each(|&node| self.cluster.resume(node)),
            Kill | Wipe => nodes.iter().try_for_each(|&node| self.cluster.restart(node)),
            kind if ends_by_heal(kind) => {
                self.cluster.heal()?;
                let mut others = open.iter().filter(|(fault, _)| ends_by_heal(fault.kind));
                others.try_for_each(|(fault, nodes)| self.begin(fault, nodes).map(drop))
            }
            _ => Ok(()),
        }
    }

    fn check_alive(&mut self, faulty: &BTreeSet<usize>) -> Result<()> {
        for node in (0..self.cluster.nodes().len()).filter(|node| !faulty.contains(node)) {
            ensure!(
                self.cluster.is_running(node),
                "node {node} stopped by itself:\n{}",
                self.cluster.log_tail(node)
            );
        }
        Ok(())
    }
}
