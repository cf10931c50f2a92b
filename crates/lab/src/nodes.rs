//! The servers under test: injects a schedule's faults into them, and meters what they use.

use std::collections::{BTreeSet, VecDeque};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternpost_devcluster::{LocalCluster, LocalOptions};
use lanternpost_server::LinkFaults;
use lanternpost_wire::ClusterFile;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::clock::Clock;
use crate::record::{self, Record};
use crate::schedule::{Fault, Schedule};
use crate::workload::{EventKind, Target};
use crate::{Micros, SECOND_US};

/// How many readings, a second apart, decide which node is busiest.
const BUSY_READINGS: usize = 11;
/// How long a restarted node may take to be back in all its shards.
const RESTART_PATIENCE: Duration = Duration::from_secs(120);

/// What one server has used since it was first started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    /// User and system time.
    pub cpu_s: f64,
    /// The most memory that it has held.
    pub peak_memory_bytes: u64,
}

/// Servers that can be metered, and perhaps made to fail.
pub trait Servers: Send {
    /// Reads each server's use. Empty if that cannot be known.
    fn read(&mut self) -> Vec<Reading>;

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
        let usages = (0..self.cluster.nodes().len()).map(|index| self.cluster.usage(index));
        usages
            .map(|usage| Reading {
                cpu_s: usage.cpu.as_secs_f64(),
                peak_memory_bytes: usage.peak_memory_bytes,
            })
            .collect()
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
                    cluster.wait_settled(RESTART_PATIENCE)?;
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

/// What happened to the servers during the phases.
#[derive(Default)]
pub struct Watched {
    faults: Vec<record::Fault>,
    usage: Option<record::Usage>,
}

impl Watched {
    /// Adds it to a record, with what the servers store by now.
    pub fn add_to(self, record: &mut Record, servers: &mut dyn Servers) {
        record.faults = self.faults;
        let stored = servers.stored_bytes();
        record.run.usage = self.usage.map(|usage| record::Usage {
            stored_bytes: stored.iter().sum(),
            least_stored_bytes: stored.iter().copied().min().unwrap_or(0),
            ..usage
        });
    }
}

/// In the order in which things due at one instant are done.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    Read,
    EndPhase,
    Begin(usize),
    End(usize),
}

/// Follows the schedule's phases and faults until the last phase ends. Faults block, so this belongs on the
/// runtime's main thread, where no device runs.
pub async fn watch(
    servers: &mut dyn Servers,
    schedule: &Schedule,
    clock: &Clock,
) -> Result<Watched> {
    let mut tasks: Vec<(Micros, Task)> =
        (0..=schedule.end_us() / SECOND_US).map(|s| (s * SECOND_US, Task::Read)).collect();
    tasks.extend(
        std::iter::once(&0).chain(&schedule.phase_ends_us).map(|&at_us| (at_us, Task::EndPhase)),
    );
    for (nth, fault) in schedule.faults.iter().enumerate() {
        tasks.extend([(fault.from_us, Task::Begin(nth)), (fault.until_us, Task::End(nth))]);
    }
    tasks.sort();
    let mut rng = ChaCha8Rng::seed_from_u64(schedule.steps.len() as u64);
    let (mut watched, mut recent, mut cpu_s) = (Watched::default(), VecDeque::new(), Vec::new());
    let mut open = std::collections::BTreeMap::<usize, (Fault, Vec<usize>)>::new();
    for (at_us, task) in tasks {
        clock.sleep_until(at_us).await;
        let faulty = open.values().flat_map(|(_, nodes)| nodes).copied().collect();
        match task {
            Task::Read => {
                servers.check_alive(&faulty)?;
                recent.push_front(servers.read());
                recent.truncate(BUSY_READINGS);
            }
            Task::EndPhase => {
                cpu_s.push(servers.read().iter().map(|reading| reading.cpu_s).sum::<f64>())
            }
            Task::Begin(nth) => {
                let fault @ Fault { kind, until_us, .. } = schedule.faults[nth];
                let mut nodes = pick(&fault, schedule.zones, &recent, &faulty, &mut rng);
                let from_us = clock.now_us();
                if servers.begin(&fault, &nodes)? {
                    tracing::info!("{kind:?} of nodes {nodes:?}");
                    open.insert(nth, (fault, nodes.clone()));
                } else {
                    tracing::info!("now due, from outside: {kind:?} of nodes {nodes:?}");
                    nodes.clear();
                }
                watched.faults.push(record::Fault { kind, nodes, from_us, until_us });
            }
            Task::End(nth) => {
                if let Some((fault, nodes)) = open.remove(&nth) {
                    servers.end(&fault, &nodes, &open.values().cloned().collect::<Vec<_>>())?;
                }
            }
        }
    }
    watched.usage = servers.read().iter().map(|reading| reading.peak_memory_bytes).max().map(
        |peak_memory_bytes| {
            let phase_cpu_s = cpu_s.windows(2).map(|pair| pair[1] - pair[0]).collect();
            record::Usage { phase_cpu_s, peak_memory_bytes, ..Default::default() }
        },
    );
    Ok(watched)
}

/// Picks a fault's healthy nodes. `recent` has the latest readings first.
fn pick(
    fault: &Fault,
    zones: usize,
    recent: &VecDeque<Vec<Reading>>,
    faulty: &BTreeSet<usize>,
    rng: &mut ChaCha8Rng,
) -> Vec<usize> {
    let (Some(now), Some(then)) = (recent.front(), recent.back()) else { return Vec::new() };
    let mut healthy: Vec<usize> =
        (0..now.len().min(then.len())).filter(|node| !faulty.contains(node)).collect();
    healthy.shuffle(rng);
    if let (Target::Zone, Some(&first)) = (fault.target, healthy.first()) {
        healthy.retain(|node| node % zones == first % zones);
        return healthy;
    }
    if fault.target == Target::Busiest {
        let busy_s = |node: usize| now[node].cpu_s - then[node].cpu_s;
        healthy.sort_by(|&a, &b| busy_s(b).total_cmp(&busy_s(a)));
    }
    healthy.truncate(fault.count as usize);
    healthy
}
