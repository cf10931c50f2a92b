//! Each fault, from its beginning to its heal.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::Serialize;

use super::disks::{SmallDisk, flip_bits};
use super::nemesis::{Nemesis, PATIENCE};

/// What can be done to a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// One node dies, and restarts.
    Kill,
    /// Two nodes die. One restarts well before the other.
    KillTwo,
    /// All nodes die at once, and restart.
    KillAll,
    /// A majority of the nodes that keep the shard map die.
    KillMap,
    /// One node dies again and again while it is starting.
    CrashLoop,
    /// One node freezes with its connections open.
    Freeze,
    /// One or two nodes reach no other node and no device.
    Partition,
    /// The nodes form two sides. Devices reach both.
    Split,
    /// Two nodes lose each other, and keep all their other links.
    CutLink,
    /// One node can only send to the others, or only hear them.
    OneWay,
    /// The node that leads most shards loses the other nodes, and keeps its devices.
    IsolateLeader,
    /// Every node is silent to devices, which then all return at once.
    Storm,
    /// One node restarts with an empty disk.
    Wipe,
    /// One node restarts with an old disk.
    RollBack,
    /// The same, beside a node that fell behind, while the other current nodes are cut off.
    RollBackCutOff,
    /// One node restarts with bits flipped in its files.
    FlipBits,
    /// One or two disks fill up under their running nodes. It mounts a tmpfs for each.
    FullDisk,
    /// Clocks jump forwards and back, by seconds or by days.
    ClockJump,
    /// Each node in turn is stopped and started, as for an upgrade.
    RollingRestart,
    /// A node joins, and then another is drained, each with a fault while shards move.
    Move,
    /// One or two disks take 20 ms to 2.5 s longer over each write.
    SlowDisk,
    /// One disk takes no more writes, and reports no error.
    HungDisk,
    /// What one node sends is delayed, partly lost or throttled.
    BadLink,
    /// One node is frozen for part of every 50 to 800 ms.
    Stutter,
    /// Every third node, which is one zone of three, is cut off, frozen or killed.
    Zone,
    /// The backup that follows is killed or frozen, and then goes on.
    StopBackup,
    /// Every node is lost for good, and the cluster is restored from that backup.
    Restore,
    /// A second process starts under a running node's name, from a copy or from its token.
    Twin,
    /// The same while the node is frozen, so that the twin takes its place for a while.
    TwinTakesOver,
    /// Two nodes start with each other's data folders.
    SwapDisks,
    /// One machine reboots, with its own disk or with an old one.
    Reboot,
    /// All machines reboot at once.
    RebootAll,
}

impl Nemesis {
    /// Injects `fault` and heals it. The cluster has yet to recover when this returns.
    pub(super) fn inflict(&mut self, fault: Fault) -> Result<()> {
        match fault {
            Fault::Kill => self.kill_some(1)?,
            Fault::KillTwo => {
                let nodes = self.pick(2);
                self.kill(&nodes)?;
                self.hold(0.5)?;
                self.restart(nodes[0])?;
                self.hold(0.5)?;
            }
            Fault::KillAll => self.kill_some(usize::MAX)?,
            Fault::KillMap => {
                let keepers = self.map_keepers()?;
                let majority = keepers.sample(&mut self.rng, keepers.len() / 2 + 1).copied();
                let majority: Vec<_> = majority.collect();
                self.kill(&majority)?;
                self.hold(1.0)?;
            }
            Fault::CrashLoop => {
                let node = self.pick_one();
                for _ in 0..5 {
                    self.kill(&[node])?;
                    self.restart(node)?;
                    let up = Duration::from_millis(self.rng.random_range(10..600));
                    self.wait(up)?;
                }
            }
            Fault::Freeze => {
                let node = self.pick_one();
                self.cluster.pause(node)?;
                self.hold(1.0)?;
                self.cluster.resume(node)?;
            }
            Fault::Partition | Fault::Split | Fault::CutLink | Fault::OneWay => self.cut(fault)?,
            Fault::IsolateLeader => {
                let status = self.cluster.status()?;
                let leader =
                    status.nodes.iter().max_by_key(|node| node.leads).context("no node")?;
                let leader = self.note(usize::from(leader.info.id) - 1);
                self.cluster.cut(&[leader], &self.all_but(&[leader]))?;
                self.hold(1.0)?;
            }
            Fault::Storm => {
                self.cluster.cut_devices(&self.all_but(&[]))?;
                self.hold(1.0)?;
            }
            Fault::Wipe => {
                let node = self.pick_for_damage();
                self.kill(&[node])?;
                self.cluster.wipe(node)?;
                self.damaged = None;
                self.hold(0.5)?;
            }
            Fault::RollBack => {
                let node = self.pick_for_damage();
                self.cluster.snapshot_disk(node)?;
                self.hold(1.0)?;
                self.kill(&[node])?;
                self.cluster.roll_back_disk(node)?;
            }
            Fault::RollBackCutOff => self.roll_back_beside_a_laggard()?,
            Fault::FlipBits => {
                let node = self.pick_for_damage();
                self.kill(&[node])?;
                flip_bits(&self.cluster.nodes()[node].data, &mut self.rng)?;
                self.damaged = Some(node);
            }
            Fault::FullDisk => self.fill_disks()?,
            Fault::ClockJump => self.jump_clocks()?,
            Fault::RollingRestart => {
                for node in self.pick(usize::MAX) {
                    self.cluster.stop(node)?;
                    self.restart(node)?;
                    self.await_health()?;
                }
            }
            Fault::Move => self.move_shards()?,
            Fault::SlowDisk => self.slow_disks()?,
            Fault::HungDisk => {
                let node = self.pick_one();
                self.cluster.hang_disk(node)?;
                self.hold(1.0)?;
            }
            Fault::BadLink => self.degrade_link()?,
            Fault::StopBackup => self.stop_backup()?,
            Fault::Restore => self.restore()?,
            Fault::Stutter => self.stutter()?,
            Fault::Zone => self.lose_zone()?,
            Fault::Twin => self.start_twin()?,
            Fault::TwinTakesOver => self.let_twin_take_over()?,
            Fault::SwapDisks => self.swap_disks()?,
            Fault::Reboot => self.reboot()?,
            Fault::RebootAll => self.reboot_all()?,
        }
        self.heal()
    }

    fn kill_some(&mut self, count: usize) -> Result<()> {
        let nodes = self.pick(count);
        self.kill(&nodes)?;
        self.hold(1.0)
    }

    fn map_keepers(&self) -> Result<Vec<usize>> {
        let status = self.cluster.status()?;
        let reports = status.nodes.iter().filter_map(|node| node.report.as_ref());
        let voters = reports.map(|report| &report.status.map_voters).max_by_key(|all| all.len());
        Ok(voters.into_iter().flatten().map(|id| usize::from(*id) - 1).collect())
    }

    fn cut(&mut self, fault: Fault) -> Result<()> {
        let most = (self.all_but(&[]).len() / 2).max(1);
        let count = match fault {
            Fault::CutLink => 2,
            Fault::OneWay => 1,
            _ => self.rng.random_range(1..=most),
        };
        let these = self.pick(count);
        let those = self.all_but(&these);
        match fault {
            Fault::Partition => self.cluster.isolate(&these),
            Fault::CutLink => self.cluster.cut(&these[..1], &these[1..]),
            Fault::OneWay if self.rng.random() => self.cluster.cut_one_way(&these, &those),
            Fault::OneWay => self.cluster.cut_one_way(&those, &these),
            _ => self.cluster.cut(&these, &those),
        }?;
        self.hold(1.0)
    }

    /// What is saved while the laggard is away rests on the victim and one other node. Then the
    /// victim forgets it, and meets only the laggard: together they look like a majority.
    fn roll_back_beside_a_laggard(&mut self) -> Result<()> {
        let victim = self.pick_for_damage();
        let laggard = *self.all_but(&[victim]).choose(&mut self.rng).context("too few nodes")?;
        self.note(laggard);
        self.cluster.snapshot_disk(victim)?;
        self.cluster.isolate(&[laggard])?;
        self.hold(0.5)?;
        self.kill(&[victim])?;
        self.cluster.roll_back_disk(victim)?;
        // The current nodes are frozen while the cut moves, so that they send nothing across.
        let current = self.all_but(&[victim, laggard]);
        current.iter().try_for_each(|node| self.cluster.pause(*node))?;
        self.cluster.heal()?;
        self.cluster.isolate(&current)?;
        current.iter().try_for_each(|node| self.cluster.resume(*node))?;
        self.restart(victim)?;
        self.hold(1.0)
    }

    fn fill_disks(&mut self) -> Result<()> {
        let count = self.rng.random_range(1..=2);
        for node in self.pick(count) {
            self.cluster.stop(node)?;
            let disk = SmallDisk::mount(&self.cluster.nodes()[node].data)?;
            self.small_disks.insert(node, disk);
            self.restart(node)?;
            self.await_health()?;
        }
        // Whatever a node frees is taken again.
        for _ in 0..20 {
            self.small_disks.values().try_for_each(SmallDisk::fill)?;
            self.hold(0.05)?;
        }
        self.small_disks.values().try_for_each(SmallDisk::free)
    }

    fn jump_clocks(&mut self) -> Result<()> {
        let count = self.rng.random_range(1..=3);
        let mut jumps = Vec::new();
        for node in self.pick(count) {
            let size_ms = 2_000 << self.rng.random_range(0..18);
            let by_ms = if self.rng.random() { size_ms } else { -size_ms };
            self.cluster.jump_clock(node, by_ms)?;
            jumps.push((node, by_ms));
        }
        self.hold(1.0)?;
        jumps.into_iter().try_for_each(|(node, by_ms)| self.cluster.jump_clock(node, -by_ms))
    }

    fn move_shards(&mut self) -> Result<()> {
        let joiner = self.cluster.add_node()?;
        self.note(joiner);
        self.disturb_a_move()?;
        self.await_health()?;

        // One address in the devices' cluster file has to last, as the operator's guide says. A
        // device that knows only retired nodes can't find the cluster.
        let leaver = self.pick_one();
        let leaver = if self.cluster.nodes()[leaver].addr == self.cluster.nodes()[0].addr {
            self.note(joiner)
        } else {
            leaver
        };
        self.cluster.operator().drain(&self.cluster.nodes()[leaver].name)?;
        self.disturb_a_move()?;
        self.await_health()?;
        self.damaged.take_if(|node| *node == leaver);
        self.cluster.drain(&[leaver], PATIENCE)
    }

    fn disturb_a_move(&mut self) -> Result<()> {
        // A move that is over before it is seen leaves an ordinary fault, and is not counted.
        let moving = self.poll(Duration::from_secs(10), |status| status.moving > 0)?;
        self.moves_disturbed += u32::from(moving.is_ok());
        let faults = [Fault::Kill, Fault::Freeze, Fault::Partition, Fault::IsolateLeader];
        let fault = faults[self.rng.random_range(0..faults.len())];
        self.inflict(fault)
    }
}
