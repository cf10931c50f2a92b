//! Faults that are not one node's clean death: slow disks, links and processes, and a lost zone.

use std::time::Duration;

use anyhow::Result;
use lanternpost_server::LinkFaults;
use rand::RngExt;

use super::nemesis::Nemesis;

const ZONES: usize = 3;

impl Nemesis {
    pub(super) fn slow_disks(&mut self) -> Result<()> {
        let count = self.rng.random_range(1..=2);
        for node in self.pick(count) {
            let delay = Duration::from_millis(20 << self.rng.random_range(0..8));
            self.cluster.slow_disk(node, delay)?;
        }
        self.hold(1.0)
    }

    pub(super) fn degrade_link(&mut self) -> Result<()> {
        let (node, mut link) = (self.pick_one(), LinkFaults::default());
        match self.rng.random_range(0..3) {
            0 => link.delay_ms = self.rng.random_range(20..=400),
            1 => link.loss_share = self.rng.random_range(0.01..=0.1),
            _ => link.mbit_s = Some(self.rng.random_range(1.0..=10.0)),
        }
        self.cluster.degrade_link(node, link)?;
        self.hold(1.0)
    }

    pub(super) fn stutter(&mut self) -> Result<()> {
        let node = self.pick_one();
        let period = Duration::from_millis(self.rng.random_range(50..=800));
        self.cluster.stutter(node, period.mul_f64(self.rng.random_range(0.2..=0.9)), period);
        self.hold(1.0)?;
        self.cluster.resume(node)
    }

    pub(super) fn lose_zone(&mut self) -> Result<()> {
        let zone = self.pick_one() % ZONES;
        let (nodes, others): (Vec<_>, Vec<_>) =
            self.all_but(&[]).into_iter().partition(|node| node % ZONES == zone);
        self.hit.extend(&nodes);
        match self.rng.random_range(0..4) {
            0 => self.cluster.isolate(&nodes),
            1 => self.cluster.cut(&nodes, &others),
            2 => nodes.iter().try_for_each(|node| self.cluster.pause(*node)),
            _ => self.kill(&nodes),
        }?;
        self.hold(1.0)?;
        nodes.iter().try_for_each(|node| self.cluster.resume(*node))
    }
}
