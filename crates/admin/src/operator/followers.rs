//! The followers that shards wait for after a reboot, and retiring them.

use std::path::Path;

use anyhow::{Result, ensure};
use lanternpost_replica::BackupFolder;
use lanternpost_server::control::Order;
use lanternpost_server::files;
use serde::{Deserialize, Serialize};

use super::{ClusterStatus, FollowerStatus, ORDER_TIMEOUT, Operator};

const LAST_SERVED: &str = "last-served.json";
/// A follower that runs is taken to have made a cut within this time.
const MOST_LAG_S: u64 = 600;

/// The last time that shards were seen to serve in a cluster that a backup has followed.
#[derive(Serialize, Deserialize)]
struct LastServed {
    at_s: u64,
    /// The numbers of the folders whose followers ran.
    running: Vec<u64>,
}

impl Operator {
    /// Notes which followers the cluster goes on with, if any shard serves.
    pub(super) fn note_if_serving(&self, status: &ClusterStatus) {
        if !status.serving.is_empty() && (status.backup.is_some() || !status.followers.is_empty()) {
            // A follower that fails at each start still speaks.
            let has_stopped = status.backup.is_some_and(|it| it.stopped_shards == status.shards);
            self.note_serving(if has_stopped { &[] } else { &status.followers });
        }
    }

    /// No command fails for want of this note.
    fn note_serving(&self, followers: &[FollowerStatus]) {
        let running = followers.iter().filter(|it| it.running).map(|it| it.folder.number);
        let at_s = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let note = LastServed { at_s, running: running.collect() };
        files::write_json(&self.dir.join(LAST_SERVED), &note).ok();
    }

    /// Notes that the follower of `dir` is ready, and so has replaced any of those `listed` at its path.
    pub(super) fn note_ready(
        &self,
        dir: &Path,
        number: u64,
        listed: &[FollowerStatus],
    ) -> Result<()> {
        let folder = BackupFolder { number, path: dir.canonicalize()?.to_string_lossy().into() };
        let mut all =
            Vec::from_iter(listed.iter().filter(|it| it.folder.path != folder.path).cloned());
        all.push(FollowerStatus { folder, running: true });
        self.note_serving(&all);
        Ok(())
    }

    /// The cluster has gone on without any cut of this folder that is from before this time.
    pub(super) fn left_behind_s(&self, folder: u64) -> Option<u64> {
        let LastServed { at_s, running } = files::read_json(&self.dir.join(LAST_SERVED)).ok()?;
        Some(if running.contains(&folder) {
            at_s.saturating_sub(MOST_LAG_S)
        } else {
            at_s.saturating_add(1)
        })
    }

    /// Has the nodes wait for no silent follower whose folder is or was at `path`.
    pub fn retire_backup(&self, path: &Path) -> Result<()> {
        let status = self.status()?;
        let here = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let named = status
            .followers
            .iter()
            .filter(|it| [path, &here].contains(&Path::new(&it.folder.path)));
        let (running, silent): (Vec<_>, Vec<_>) = named.partition(|it| it.running);
        // The command may have run before, on a machine that does not have the folder.
        let is_retired = crate::archive::Backup::open(path).is_ok_and(|backup| {
            backup.authority() == self.credentials.authority
                && status.followers.iter().all(|it| it.folder.number != backup.folder())
        });
        ensure!(
            running.len() + silent.len() > 0 || is_retired,
            "no follower is listed at {path:?}; the nodes that answer list {:?}",
            Vec::from_iter(status.followers.iter().map(|it| &it.folder.path))
        );
        ensure!(
            !silent.is_empty() || is_retired,
            "the follower of {path:?} has spoken in the last 8 s; stop it, and then try again"
        );
        self.note_serving(&status.followers);
        for node in status.nodes.iter().filter(|node| node.report.is_some()) {
            let mut line = self.call(&node.info.addr, ORDER_TIMEOUT)?;
            for follower in &silent {
                line.ask(&Order::RetireBackup(follower.folder.clone()))?;
            }
        }
        // The folder may be lost, or on another machine.
        crate::archive::Backup::retire(path).ok();
        Ok(())
    }
}
