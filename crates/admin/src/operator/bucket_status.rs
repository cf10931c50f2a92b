//! What `cluster status` says of the backup that the nodes write to a bucket.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use lanternpost_node::backup::STOPPED_MS;
use lanternpost_server::control::Report;
use serde::Serialize;

use super::BackupState;
use super::backup_status::KEEPS_UP_MS;

/// The backup that the nodes write to a bucket.
#[derive(Clone, Debug, Serialize)]
pub struct BucketBackupStatus {
    /// The bucket.
    pub place: String,
    /// How it is doing. A fork shows in the ledger's state.
    pub state: BackupState,
    /// The most that a restore would lose, if every shard's leader says.
    pub age_ms: Option<u64>,
    /// How many shards have no leader that knows the bucket to have them, with their files.
    pub uncopied_shards: usize,
    /// What has last gone wrong on some node.
    pub cause: Option<String>,
}

impl BucketBackupStatus {
    pub(super) fn of<'a>(
        shards: usize,
        reports: impl Iterator<Item = &'a Report> + Clone,
    ) -> Option<Self> {
        let choice = reports.clone().filter_map(|it| it.ledger.choice.as_ref()).max()?;
        choice.backup()?;
        let all = reports.map(|it| &it.bucket_backup);
        let copying = BTreeSet::from_iter(all.clone().flat_map(|it| &it.uncopied));
        // A leader that has just been deposed takes its shard for idle.
        let mut ages = BTreeMap::new();
        for (shard, age_ms) in all.clone().flat_map(|it| &it.ages_ms) {
            ages.entry(shard).and_modify(|it| *it = *age_ms.max(it)).or_insert(*age_ms);
        }
        ages.retain(|shard, _| !copying.contains(shard));
        let (uncopied_shards, oldest_ms) =
            (shards.saturating_sub(ages.len()), ages.into_values().max());
        let (age_ms, cause) = (
            oldest_ms.filter(|_| uncopied_shards == 0),
            all.clone().find_map(|it| it.trouble.clone()),
        );
        let state = match age_ms {
            Some(..=KEEPS_UP_MS) => BackupState::Following,
            _ if oldest_ms >= Some(STOPPED_MS) => BackupState::Stopped,
            None if cause.is_some() => BackupState::Stopped,
            _ => BackupState::Behind,
        };
        Some(Self { place: choice.place.clone(), state, age_ms, uncopied_shards, cause })
    }
}

impl fmt::Display for BucketBackupStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let state = match self.state {
            BackupState::Following => "keeps up",
            BackupState::Behind => "is behind",
            BackupState::Stopped | BackupState::Forked => "has stopped",
        };
        write!(f, "the backup in {:?} {state}", self.place)?;
        let cause = self.cause.as_ref().filter(|_| self.state != BackupState::Following);
        cause.iter().try_for_each(|cause| write!(f, " ({cause})"))?;
        match self.age_ms {
            Some(ms) => write!(f, ": a restore would lose the last {:.1} s", ms as f64 / 1e3),
            None => write!(f, ": {} shards have yet to catch up", self.uncopied_shards),
        }
    }
}
