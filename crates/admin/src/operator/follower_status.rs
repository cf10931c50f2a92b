//! What `status` says of each follower.

use std::collections::BTreeMap;
use std::fmt;

use lanternpost_replica::BackupFolder;
use lanternpost_server::control::Report;
use serde::Serialize;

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
