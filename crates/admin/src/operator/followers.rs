//! The followers that shards wait for after a reboot, and retiring them.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Result, ensure};
use lanternpost_replica::BackupFolder;
use lanternpost_server::control::{Order, Report};
use lanternpost_server::files;
use serde::Serialize;

use super::{ORDER_TIMEOUT, Operator};

/// A backup that has followed the cluster, and has not been retired.
#[derive(Clone, Debug, Serialize)]
pub struct FollowerStatus {
    /// Its folder.
    #[serde(flatten)]
    pub folder: BackupFolder,
    /// Whether any node has heard from it lately.
    pub running: bool,
}

impl FollowerStatus {
    pub(super) fn of<'a>(reports: impl Iterator<Item = &'a Report>) -> Vec<Self> {
        let mut all = BTreeMap::<_, bool>::new();
        for (folder, is_heard) in reports.flat_map(|report| &report.followers) {
            *all.entry(folder.clone()).or_default() |= is_heard;
        }
        all.into_iter().map(|(folder, running)| Self { folder, running }).collect()
    }
}

impl fmt::Display for FollowerStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let path = &self.folder.path;
        match self.running {
            true => write!(f, "a follower of {path:?} runs"),
            false => write!(
                f,
                "a follower of {path:?} is silent, and shards wait for it after a power cut: start it, \
                 or if its folder is given up, run `cluster retire-backup {path:?}`"
            ),
        }
    }
}

fn note_of(folder: u64) -> String {
    format!("silent-follower-{folder:016x}.json")
}

impl Operator {
    /// Notes that the cluster confirms changes without some followers. No command fails for want of a note.
    pub(super) fn note_silent_followers(&self, followers: &[FollowerStatus]) {
        let runs = |number| followers.iter().any(|it| it.running && it.folder.number == number);
        let numbers = followers.iter().map(|it| it.folder.number);
        for number in numbers.filter(|it| !runs(*it)) {
            let now_s = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            files::write_json(&self.dir.join(note_of(number)), &now_s).ok();
        }
    }

    /// When the cluster was last seen to serve without the follower of this folder.
    pub(super) fn left_behind_s(&self, folder: u64) -> Option<u64> {
        files::read_json(&self.dir.join(note_of(folder))).ok()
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
        ensure!(
            running.len() + silent.len() > 0,
            "no follower is listed at {path:?}; the nodes that answer list {:?}",
            Vec::from_iter(status.followers.iter().map(|it| &it.folder.path))
        );
        ensure!(
            !silent.is_empty(),
            "the follower of {path:?} has spoken in the last 8 s; stop it, and then try again"
        );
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
