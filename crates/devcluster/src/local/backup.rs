//! A backup that follows a local cluster, and the restore from it.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lanternpost_admin::BackupState;
use lanternpost_server::Settings;
use rustix::process::Signal;

use super::{LocalCluster, POLL, Site, name};

impl LocalCluster {
    /// The folder of the backup. Each restore starts a new one.
    pub fn backup_dir(&self) -> PathBuf {
        self.options.dir.join(format!("backup-{}", self.restores))
    }

    /// Starts `cluster backup --follow` unless it is running, and waits until it keeps up. The
    /// cluster's program must mount [`ClusterArgs`](lanternpost_admin::ClusterArgs) as its `cluster` command.
    pub fn follow(&mut self, timeout: Duration) -> Result<()> {
        let log = self.options.dir.join("backup.log");
        if !self.follower.is_running() {
            let [program, operator, dir] = [
                self.options.program.clone(),
                self.options.dir.join("operator"),
                self.backup_dir(),
            ]
            .map(|path| path.display().to_string());
            let argv = [&program, "cluster", "--operator", &operator, "backup", &dir, "--follow"];
            self.follower.spawn(&argv.map(String::from), &log)?;
        }
        // A cut that is younger than the call is not that of an earlier process.
        let started = Instant::now();
        loop {
            let waited_ms = started.elapsed().as_millis() as u64;
            let status = self.status().ok();
            let has_ledger = status
                .as_ref()
                .is_some_and(|it| !it.ledger.is_on_its_way() && !it.ledger.is_returning());
            let backup = status.as_ref().and_then(|status| status.backup);
            let fresh = backup.filter(|backup| backup.age_ms.is_some_and(|ms| ms < waited_ms));
            if has_ledger && fresh.is_some_and(|backup| backup.state == BackupState::Following) {
                return Ok(());
            }
            let said = || std::fs::read_to_string(&log).unwrap_or_default();
            ensure!(self.follower.is_running(), "the backup stopped:\n{}", said());
            ensure!(
                started.elapsed() < timeout,
                "the backup does not keep up: {backup:?}, {:?}",
                status.map(|it| it.ledger)
            );
            std::thread::sleep(5 * POLL);
        }
    }

    /// Whether the backup's process exists, paused or not.
    pub fn is_followed(&mut self) -> bool {
        self.follower.is_running()
    }

    /// Kills the backup's process, and waits for it.
    pub fn kill_follower(&mut self) -> Result<()> {
        self.follower.signal(Signal::KILL)?;
        self.follower.wait_for_exit()
    }

    /// Freezes the backup's process, or wakes it.
    pub fn pause_follower(&mut self, paused: bool) -> Result<()> {
        self.follower.set_paused(paused)
    }

    /// Gives up every node, which must have been killed, and founds the cluster from the backup on
    /// as many new ones, at the same addresses. Returns their indexes. Does not wait for them.
    pub fn restore(&mut self) -> Result<Vec<usize>> {
        self.restore_from(&self.backup_dir())
    }

    /// The same, from another folder, or from a bucket to which the operator's folder has a key.
    pub fn restore_from(&mut self, backup: &Path) -> Result<Vec<usize>> {
        self.restore_giving_up(backup, false)
    }

    /// The same, but it may give up a later backup in the ledger's bucket.
    pub fn restore_giving_up(
        &mut self,
        backup: &Path,
        give_up_later_backup: bool,
    ) -> Result<Vec<usize>> {
        self.kill_follower()?;
        let first = self.nodes.len();
        let old: Vec<usize> = (0..first).filter(|&index| !self.nodes[index].removed).collect();
        let mut sites = Vec::new();
        for (index, old) in (first..).zip(old) {
            let zone = Settings::load(&self.node_dir(old))?.node.zone;
            sites.push(Site { name: name(index), addr: self.nodes[old].addr.clone(), zone });
            self.nodes[old].removed = true;
            lanternpost_server::files::empty_dir(&self.nodes[old].data)?;
        }
        let mut founders = Vec::new();
        // Each copy of a local cluster's folder is a cluster of its own.
        let options = lanternpost_admin::RestoreOptions {
            missed: Some(0),
            give_up_later_backup,
            ..Default::default()
        };
        for token in self.operator.restore_with(backup, &sites, &options)?.tokens {
            let index = self.install(&token)?;
            founders.push((self.node_dir(index), token));
        }
        let load = |(dir, token): &(PathBuf, _)| {
            lanternpost_admin::restore(dir, &Settings::load(dir)?, token, backup)
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = founders.iter().map(|it| scope.spawn(move || load(it))).collect();
            threads.into_iter().try_for_each(|it| it.join().expect("a restore does not panic"))
        })?;
        self.restores += 1;
        self.restart_all()?;
        Ok((first..self.nodes.len()).collect())
    }
}
