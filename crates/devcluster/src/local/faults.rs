//! What can be done to a local cluster's processes, disks, links and clocks.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use lanternpost_server::faults::{Faults, LinkFaults};
use lanternpost_server::files;
use rustix::process::Signal;

use super::{LocalCluster, name};

/// Links that are cut go silent, as on a real network: nothing is closed, and what was sent may
/// still arrive after a heal. Cuts add up until [`LocalCluster::heal`], and outlast restarts.
impl LocalCluster {
    /// Kills a node with SIGKILL.
    pub fn kill(&mut self, index: usize) -> Result<()> {
        self.kill_together(&[index])
    }

    /// Kills several nodes with SIGKILL before waiting for any.
    pub fn kill_together(&mut self, indexes: &[usize]) -> Result<()> {
        indexes.iter().try_for_each(|&index| self.processes[index].signal(Signal::KILL))?;
        indexes.iter().try_for_each(|&index| self.processes[index].wait_for_exit())
    }

    /// Kills a node, and loses its machine's memory of it. It stays down until restarted.
    pub fn reboot(&mut self, index: usize) -> Result<()> {
        self.kill(index)?;
        lanternpost_server::counter::forget(&self.node_dir(index))
    }

    /// Freezes a node, with its connections open.
    pub fn pause(&mut self, index: usize) -> Result<()> {
        self.processes[index].set_paused(true)
    }

    /// Has a node miss its later freezes, as if its clocks were paused with it.
    pub fn hide_pauses(&mut self, index: usize) -> Result<()> {
        self.set_faults(index, |faults| faults.clocks_miss_pauses = true)
    }

    /// Has a node run each gateway on a thread of its own from now on, as only a busy one would.
    pub fn force_gateway_threads(&mut self, index: usize) -> Result<()> {
        self.set_faults(index, |faults| faults.forces_gateway_threads = true)
    }

    /// Has a node fold and trim its backup in a bucket within seconds, from its next start on.
    pub fn hurry_bucket(&mut self, index: usize) -> Result<()> {
        self.set_faults(index, |faults| faults.hurries_bucket = true)
    }

    /// Lets a frozen or stuttering node go on.
    pub fn resume(&mut self, index: usize) -> Result<()> {
        self.processes[index].set_paused(false)
    }

    /// Freezes a node for the first `frozen` of each `period`, until it is resumed.
    pub fn stutter(&mut self, index: usize, frozen: Duration, period: Duration) {
        self.processes[index].stutter(frozen, period);
    }

    /// Kills a node and empties its disk. It stays down until restarted.
    pub fn wipe(&mut self, index: usize) -> Result<()> {
        self.kill(index)?;
        files::empty_dir(&self.nodes[index].data)
    }

    /// Keeps a copy of a node's disk, in place of any earlier one. A running node is frozen meanwhile.
    pub fn snapshot_disk(&mut self, index: usize) -> Result<()> {
        self.copy_disk(index, &self.snapshot_dir(index))
    }

    pub(super) fn copy_disk(&mut self, index: usize, copy: &Path) -> Result<()> {
        files::empty_dir(copy)?;
        let awake = self.processes[index].is_awake();
        self.pause(index)?;
        let copied = files::copy_dir(&self.nodes[index].data, copy);
        self.processes[index].set_paused(!awake)?;
        copied
    }

    /// Kills a node and puts back its last [snapshot](Self::snapshot_disk). It stays down until restarted.
    /// As when one disk holds its whole folder, no count of later writes is left there.
    pub fn roll_back_disk(&mut self, index: usize) -> Result<()> {
        self.roll_back_data(index)?;
        lanternpost_server::counter::forget_earlier_count(&self.node_dir(index));
        Ok(())
    }

    /// The same for its data folder alone.
    pub fn roll_back_data(&mut self, index: usize) -> Result<()> {
        let copy = self.snapshot_dir(index);
        ensure!(fs::exists(&copy)?, "node {} has no snapshot", name(index));
        self.wipe(index)?;
        files::copy_dir(&copy, &self.nodes[index].data)
    }

    /// Makes each write to a node's disk take this much longer, until [`Self::mend_disk`].
    pub fn slow_disk(&mut self, index: usize, delay: Duration) -> Result<()> {
        let delay_ms = u64::try_from(delay.as_millis()).unwrap_or(u64::MAX);
        self.set_faults(index, |faults| faults.disk_delay_ms = delay_ms)
    }

    /// Makes writes to a node's disk wait until [`Self::mend_disk`]. Reads go on.
    pub fn hang_disk(&mut self, index: usize) -> Result<()> {
        self.slow_disk(index, Duration::MAX)
    }

    /// Ends a disk's slowness or hang.
    pub fn mend_disk(&mut self, index: usize) -> Result<()> {
        self.slow_disk(index, Duration::ZERO)
    }

    fn snapshot_dir(&self, index: usize) -> PathBuf {
        self.node_dir(index).join("snapshot")
    }

    /// Stops what the nodes `from` send from reaching the nodes `to`. The other way stays open.
    pub fn cut_one_way(&mut self, from: &[usize], to: &[usize]) -> Result<()> {
        let senders: Vec<_> = from.iter().map(|&index| self.nodes[index].id).collect();
        to.iter()
            .try_for_each(|&index| self.set_faults(index, |faults| faults.deaf_to.extend(&senders)))
    }

    /// Delays, loses or throttles what a node sends, in place of any earlier such fault.
    pub fn degrade_link(&mut self, index: usize, link: LinkFaults) -> Result<()> {
        self.set_faults(index, |faults| faults.link = link)
    }

    /// Cuts all links between two sets of nodes, both ways.
    pub fn cut(&mut self, these: &[usize], those: &[usize]) -> Result<()> {
        self.cut_one_way(these, those)?;
        self.cut_one_way(those, these)
    }

    /// Cuts nodes off from all devices.
    pub fn cut_devices(&mut self, indexes: &[usize]) -> Result<()> {
        indexes
            .iter()
            .try_for_each(|&index| self.set_faults(index, |faults| faults.no_devices = true))
    }

    /// Leaves these nodes able to reach each other, but no other node and no device.
    pub fn isolate(&mut self, indexes: &[usize]) -> Result<()> {
        let others: Vec<usize> =
            (0..self.nodes.len()).filter(|index| !indexes.contains(index)).collect();
        self.cut(indexes, &others)?;
        self.cut_devices(indexes)
    }

    /// Mends every link that was cut or degraded, and every slow or hung disk. Clocks stay as they are.
    pub fn heal(&mut self) -> Result<()> {
        (0..self.nodes.len()).try_for_each(|index| {
            self.set_faults(index, |faults| {
                faults.deaf_to.clear();
                faults.no_devices = false;
                faults.disk_delay_ms = 0;
                faults.link = LinkFaults::default();
            })
        })
    }

    /// Moves a node's wall clock. A forward jump moves its timers too, as waking from suspend does.
    pub fn jump_clock(&mut self, index: usize, by_ms: i64) -> Result<()> {
        self.set_faults(index, |faults| {
            faults.wall_offset_ms += by_ms;
            faults.timer_offset_ms += u64::try_from(by_ms).unwrap_or(0);
        })
    }

    fn set_faults(&mut self, index: usize, change: impl FnOnce(&mut Faults)) -> Result<()> {
        let path = self.node_dir(index).join("faults.json");
        let mut faults = Faults::load(&path)?;
        change(&mut faults);
        files::replace(&path, &serde_json::to_vec(&faults)?)?;
        self.processes[index].poke();
        Ok(())
    }
}
