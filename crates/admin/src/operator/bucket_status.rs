//! What `cluster status` says of the backup that the nodes write to a bucket.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use lanternpost_node::backup::STOPPED_MS;
use lanternpost_server::control::Report;
use serde::Serialize;

use super::BackupState;
use super::backup_status::KEEPS_UP_MS;

/// A job that is held up for this long counts as a failure, although the backup may keep up.
const STALLED_MS: u64 = 60_000;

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
    /// Why the job that has been held up longest on any node is, or why a restore would refuse.
    pub cause: Option<String>,
    /// For how long that job has been held up.
    pub stalled_ms: u64,
    /// How many objects the running nodes have found lost or damaged there.
    pub damaged_objects: u64,
    /// How many shards are being copied again for that reason.
    pub mending_shards: usize,
    /// How many of the objects are old history that has yet to be put back.
    pub lost_objects: usize,
    /// Why what is no longer needed there is not deleted.
    pub untrimmed: Option<String>,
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
        let upkeep = || all.clone().map(|it| &it.upkeep);
        let stalled = all.clone().filter(|it| it.trouble.is_some()).max_by_key(|it| it.stalled_ms);
        let stalled_ms = stalled.map_or(0, |it| it.stalled_ms);
        let rival = upkeep().find_map(|it| it.rival.as_ref());
        let cause = rival.map(|why| format!("a restore would refuse, since {why}"));
        let cause = cause.or_else(|| stalled?.trouble.clone());
        let age_ms = oldest_ms.filter(|_| uncopied_shards == 0);
        let state = match age_ms {
            _ if rival.is_some() => BackupState::Stopped,
            Some(..=KEEPS_UP_MS) => BackupState::Following,
            _ if oldest_ms >= Some(STOPPED_MS) => BackupState::Stopped,
            None if cause.is_some() => BackupState::Stopped,
            _ => BackupState::Behind,
        };
        Some(Self {
            place: choice.place.clone(),
            state,
            age_ms,
            uncopied_shards,
            cause,
            stalled_ms,
            damaged_objects: upkeep().map(|it| it.damaged).sum(),
            mending_shards: upkeep().map(|it| it.mending.len()).sum(),
            lost_objects: upkeep().map(|it| it.lost).sum(),
            untrimmed: upkeep().find_map(|it| it.untrimmed.clone()),
        })
    }

    /// Whether a restore may lose more than it should, or some job has long been held up.
    pub fn has_failed(&self) -> bool {
        self.state == BackupState::Stopped
            || self.lost_objects + self.mending_shards > 0
            || self.stalled_ms >= STALLED_MS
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
        }?;
        if self.state == BackupState::Following && self.stalled_ms >= STOPPED_MS {
            let cause = self.cause.as_deref().unwrap_or_default();
            write!(f, "\na job there has been held up for {} s: {cause}", self.stalled_ms / 1_000)?;
        }
        if self.damaged_objects > 0 {
            write!(f, "\nthe bucket has lost or damaged {} objects; ", self.damaged_objects)?;
            match (self.lost_objects, self.mending_shards) {
                (0, 0) => write!(f, "they are mended, but check the store"),
                (0, shards) => write!(f, "{shards} shards are being copied again"),
                (lost, _) => write!(
                    f,
                    "{lost} are old history, which is out of reach until a follower or \
                     `cluster mend BACKUP` puts it back"
                ),
            }?;
        }
        self.untrimmed.iter().try_for_each(|why| {
            write!(f, "\nthe bucket is not trimmed ({why}); its key must be allowed to delete")
        })
    }
}
