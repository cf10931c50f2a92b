//! Holds the cluster while faults are done to it, and knows which nodes ought to be running.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use lanternpost_admin::ClusterStatus;
use lanternpost_devcluster::LocalCluster;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::disks::SmallDisk;

/// How long a healed cluster may take to have every replica back.
pub(super) const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(50);

pub(super) struct Nemesis {
    pub cluster: LocalCluster,
    pub rng: ChaCha8Rng,
    /// How long a fault is held.
    holds: RangeInclusive<Duration>,
    /// The nodes that the current fault has hit.
    pub hit: BTreeSet<usize>,
    /// The nodes that were killed on purpose.
    down: BTreeSet<usize>,
    /// A node whose files may hold flipped bits that it has not read yet. Three replicas survive
    /// one bad disk, so no other is harmed until this one has been wiped.
    pub damaged: Option<usize>,
    pub small_disks: BTreeMap<usize, SmallDisk>,
    /// How often a node on a bad disk stopped, and was started again as its supervisor would.
    pub supervised_restarts: u32,
    /// How many faults began while shards were seen to be moving.
    pub moves_disturbed: u32,
    /// When the whole cluster was lost, each time.
    pub losses: Vec<Instant>,
}

impl Nemesis {
    pub fn new(cluster: LocalCluster, seed: u64, holds: RangeInclusive<Duration>) -> Self {
        let (hit, down, damaged, small_disks, supervised_restarts, moves_disturbed) =
            Default::default();
        Self {
            cluster,
            rng: ChaCha8Rng::seed_from_u64(seed),
            holds,
            hit,
            down,
            damaged,
            small_disks,
            supervised_restarts,
            moves_disturbed,
            losses: Vec::new(),
        }
    }

    pub fn all_but(&self, these: &[usize]) -> Vec<usize> {
        let nodes = self.cluster.nodes();
        (0..nodes.len()).filter(|node| !nodes[*node].removed && !these.contains(node)).collect()
    }

    pub fn pick(&mut self, count: usize) -> Vec<usize> {
        let nodes: Vec<_> = self.all_but(&[]).sample(&mut self.rng, count).copied().collect();
        self.hit.extend(&nodes);
        nodes
    }

    pub fn pick_one(&mut self) -> usize {
        self.pick(1)[0]
    }

    pub fn pick_for_damage(&mut self) -> usize {
        match self.damaged {
            Some(node) => self.note(node),
            None => self.pick_one(),
        }
    }

    pub fn note(&mut self, node: usize) -> usize {
        self.hit.insert(node);
        node
    }

    pub fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        self.supervise()?;
        self.hit.extend(nodes);
        self.down.extend(nodes);
        self.cluster.kill_together(nodes)
    }

    /// Lets these nodes stop by themselves. A heal starts them again.
    pub fn expect_exit(&mut self, nodes: &[usize]) {
        self.down.extend(nodes);
    }

    pub fn restart(&mut self, node: usize) -> Result<()> {
        self.down.remove(&node);
        self.cluster.restart(node)
    }

    /// The nodes that are down are lost for good, with their disks.
    pub fn forget_nodes(&mut self) {
        (self.down, self.damaged) = Default::default();
    }

    /// Mends every link, and starts every node that was killed.
    pub fn heal(&mut self) -> Result<()> {
        self.cluster.heal()?;
        self.down.clone().into_iter().try_for_each(|node| self.restart(node))
    }

    /// Waits for `share` of a random hold.
    pub fn hold(&mut self, share: f64) -> Result<()> {
        let time = self.rng.random_range(self.holds.clone()).mul_f64(share);
        self.wait(time)
    }

    pub fn wait(&mut self, time: Duration) -> Result<()> {
        let until = Instant::now() + time;
        while let Some(left) = until.checked_duration_since(Instant::now()) {
            std::thread::sleep(left.min(POLL));
            self.supervise()?;
        }
        Ok(())
    }

    /// Only a bad disk is a reason for a node to stop by itself.
    fn supervise(&mut self) -> Result<()> {
        for node in self.all_but(&Vec::from_iter(self.down.iter().copied())) {
            if !self.cluster.is_running(node) {
                let excused = self.damaged == Some(node) || self.small_disks.contains_key(&node);
                let (name, log) = (&self.cluster.nodes()[node].name, self.cluster.log_tail(node));
                ensure!(excused, "node {name} stopped by itself:\n{log}");
                self.supervised_restarts += 1;
                self.cluster.restart(node)?;
            }
        }
        Ok(())
    }

    /// Watches the cluster until `reached` holds. The inner error is its last state if time ran out.
    pub fn poll(
        &mut self,
        timeout: Duration,
        reached: impl Fn(&ClusterStatus) -> bool,
    ) -> Result<Result<(), String>> {
        let started = Instant::now();
        loop {
            match self.cluster.status() {
                Ok(status) if reached(&status) => return Ok(Ok(())),
                _ if started.elapsed() < timeout => self.wait(POLL)?,
                last => return Ok(Err(last.map_or_else(|e| format!("{e:#}"), |s| s.to_string()))),
            }
        }
    }

    /// Waits until every node serves, and every shard is in its place with all its replicas.
    pub fn await_health(&mut self) -> Result<()> {
        let expected = self.all_but(&[]);
        let healthy = |status: &ClusterStatus| {
            let serving = status.nodes.iter().filter(|node| {
                node.report.as_ref().is_some_and(|report| {
                    report.unready.is_empty() && report.status.waiting.is_empty()
                })
            });
            let serving: Vec<_> = serving.map(|node| usize::from(node.info.id) - 1).collect();
            status.is_healthy()
                && status.moving == 0
                && expected.iter().all(|n| serving.contains(n))
        };
        self.poll(PATIENCE, healthy)?.map_err(|last| {
            anyhow!("the cluster is not whole {} s after a heal:\n{last}", PATIENCE.as_secs())
        })
    }

    /// Moves nodes from their small disks back to their own.
    pub fn restore_disks(&mut self) -> Result<()> {
        while let Some((node, disk)) = self.small_disks.pop_first() {
            self.cluster.stop(node)?;
            disk.copy_back()?;
            self.restart(node)?;
            self.await_health()?;
        }
        Ok(())
    }
}
