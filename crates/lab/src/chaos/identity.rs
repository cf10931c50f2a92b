//! Faults after which a node must prove that its name and its disk are its own and current.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lanternpost_devcluster::TwinData;
use rand::RngExt;

use super::nemesis::Nemesis;

/// How long a node may take to refuse to run.
const REFUSAL: Duration = Duration::from_secs(30);
const TWIN: &str = "another process is running as node";
const STRANDED: &str = "reaches none of the nodes that its token names";

impl Nemesis {
    pub(super) fn start_twin(&mut self) -> Result<()> {
        // A twin of a damaged disk could stop for that reason first.
        let node = self.pick(usize::MAX).into_iter().find(|node| self.damaged != Some(*node));
        self.hit = node.into_iter().collect();
        let (node, data) = (node.unwrap_or(0), self.twin_data());
        let mut twin = self.cluster.start_twin(node, data)?;
        if data == TwinData::Empty && self.cluster.has_outlived_its_seeds(node)? {
            // No node hears of this twin, so none can refuse it.
            return self.await_refusal(STRANDED, |_| {
                Some(twin.log()).filter(|log| log.contains(STRANDED))
            });
        }
        self.await_refusal(TWIN, |_| (!twin.is_running()).then(|| twin.log()))
    }

    pub(super) fn let_twin_take_over(&mut self) -> Result<()> {
        let node = self.pick_for_damage();
        self.cluster.pause(node)?;
        // A twin that knows no node could take over nothing.
        let (drawn, needs_data) = (self.twin_data(), self.cluster.has_outlived_its_seeds(node)?);
        let data = if needs_data { TwinData::Copied } else { drawn };
        let mut twin = self.cluster.start_twin(node, data)?;
        self.hold(1.0)?;
        // Whichever of the two holds the name when they meet, the other has to stop.
        self.expect_exit(&[node]);
        self.cluster.resume(node)?;
        self.await_refusal(TWIN, |it| match it.cluster.is_running(node) {
            true => (!twin.is_running()).then(|| twin.log()),
            false => Some(it.cluster.log_tail(node)),
        })?;
        drop(twin);
        self.kill(&[node])
    }

    fn twin_data(&mut self) -> TwinData {
        if self.rng.random() { TwinData::Copied } else { TwinData::Empty }
    }

    pub(super) fn swap_disks(&mut self) -> Result<()> {
        let nodes = self.pick(2);
        self.kill(&nodes)?;
        self.cluster.swap_disks(nodes[0], nodes[1])?;
        for &node in &nodes {
            self.cluster.restart(node)?;
            self.await_refusal("belongs to node", |it| {
                (!it.cluster.is_running(node)).then(|| it.cluster.log_tail(node))
            })?;
        }
        self.cluster.swap_disks(nodes[0], nodes[1])
    }

    pub(super) fn reboot(&mut self) -> Result<()> {
        let node = self.pick_for_damage();
        self.cluster.snapshot_disk(node)?;
        self.hold(0.5)?;
        self.kill(&[node])?;
        self.cluster.reboot(node)?;
        if self.rng.random() {
            self.cluster.roll_back_disk(node)?;
        }
        self.hold(0.5)
    }

    pub(super) fn reboot_all(&mut self) -> Result<()> {
        // With a lost disk among them, only an operator could tell that the others' are current.
        if let Some(node) = self.damaged.take() {
            self.kill(&[node])?;
            self.cluster.wipe(node)?;
            self.restart(node)?;
            self.await_health()?;
        }
        let nodes = self.pick(usize::MAX);
        self.kill(&nodes)?;
        nodes.iter().try_for_each(|node| self.cluster.reboot(*node))?;
        self.hold(1.0)
    }

    /// Waits until `last_words` gives the log of a process that has given up, which must name `cause`.
    fn await_refusal(
        &mut self,
        cause: &str,
        mut last_words: impl FnMut(&mut Self) -> Option<String>,
    ) -> Result<()> {
        let started = Instant::now();
        loop {
            if let Some(log) = last_words(self) {
                ensure!(log.contains(cause), "a node stopped without saying {cause:?}:\n{log}");
                return Ok(());
            }
            ensure!(started.elapsed() < REFUSAL, "no node stopped to say {cause:?}");
            self.wait(Duration::from_millis(50))?;
        }
    }
}
