//! Backups in a bucket: having the nodes write one, and what `cluster status` says of it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lanternpost_backup::{Choice, Mark};
use lanternpost_node::backup::STOPPED_MS;
use lanternpost_server::control::{LedgerOrder, Report};
use lanternpost_server::ledger::Access;
use serde::Serialize;

use super::backup_status::KEEPS_UP_MS;
use super::{BackupEvent, BackupState, ClusterStatus, Operator, lock};
use crate::{BackupPlace, BackupSummary};

/// How long a command waits while the nodes report trouble, and no shard gets further.
const STUCK: Duration = Duration::from_secs(30);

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
        let copying = BTreeSet::from_iter(all.clone().flat_map(|it| &it.copying_files));
        let mut ages = BTreeMap::new();
        for (shard, age_ms) in all.clone().flat_map(|it| &it.ages_ms) {
            ages.entry(shard).and_modify(|it| *it = *age_ms.min(it)).or_insert(*age_ms);
        }
        ages.retain(|shard, _| !copying.contains(shard));
        let (uncopied_shards, oldest_ms) = (shards.saturating_sub(ages.len()), ages.into_values().max());
        let (age_ms, cause) =
            (oldest_ms.filter(|_| uncopied_shards == 0), all.clone().find_map(|it| it.trouble.clone()));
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

impl Operator {
    /// Keeps the key to a bucket in the operator's folder, once it has proved to work.
    pub fn add_bucket(&self, access: &Access) -> Result<()> {
        let listed = self.open_ledger(access)?.run(Mark::list());
        listed.with_context(|| format!("can't use {}", access.place()))?;
        lock(&self.dir).and_then(|_lock| access.save(&self.dir))
    }

    /// Has the nodes keep the ledger and a backup where `access` leads, from now on. Returns once that
    /// backup is whole.
    pub fn back_up_continuously(
        &self,
        access: &Access,
        tell: &mut dyn FnMut(BackupEvent) -> Result<()>,
    ) -> Result<()> {
        self.keep_ledger_in(access)?;
        self.back_up_beside_ledger(access)?;
        self.await_bucket_backup(tell)
    }

    /// Has the nodes back up beside the ledger that has just been named there.
    pub(super) fn back_up_beside_ledger(&self, access: &Access) -> Result<()> {
        let is_named = |it: &ClusterStatus| it.ledger.live() == Some(access.place());
        self.wait(STUCK, |it| (!is_named(it)).then(|| it.ledger.to_string()))?;
        let status = self.status()?;
        let word = status.ledger.choice.clone().filter(|_| is_named(&status));
        let word = Choice { has_backup: true, ..word.context("the ledger has moved meanwhile")? };
        self.order_ledger(status.best_addr()?, LedgerOrder::Learn(word.clone()))?;
        let _lock = lock(&self.dir)?;
        let mut roster = self.roster()?;
        roster.see_ledger(word);
        self.save(&roster)
    }

    /// Brings the bucket at `url` up to all that is saved. Unless the nodes write there, this machine
    /// takes a backup into a temporary folder, and copies that.
    pub fn back_up_to_bucket(
        &self,
        url: &Path,
        tell: &mut dyn FnMut(BackupEvent) -> Result<()>,
    ) -> Result<BackupSummary> {
        let bucket = BackupPlace::find(url, &self.dir)?;
        let written = self.status()?.bucket_backup.map(|it| it.place);
        if written.as_deref() == crate::backup_place::bucket_url(url) {
            self.await_bucket_backup(tell)?;
            return bucket.measure();
        }
        let scratch = tempfile::tempdir().context("can't make a temporary folder")?;
        self.back_up(scratch.path(), tell)?;
        BackupPlace::folder(scratch.path()).copy_to(&bucket)
    }

    /// Waits until the bucket has all that was saved before the call, and a ledger that is on its way.
    fn await_bucket_backup(&self, tell: &mut dyn FnMut(BackupEvent) -> Result<()>) -> Result<()> {
        let (began, mut moved, mut least) = (Instant::now(), Instant::now(), usize::MAX);
        loop {
            let waited_ms = began.elapsed().as_millis() as u64;
            let ClusterStatus { bucket_backup, shards: of, ledger, .. } = self.status()?;
            let backup = bucket_backup.context("the nodes no longer back up to the bucket")?;
            if backup.age_ms.is_some_and(|ms| ms < waited_ms) && !ledger.is_on_its_way() {
                return Ok(());
            } else if backup.uncopied_shards < least {
                (least, moved) = (backup.uncopied_shards, Instant::now());
                tell(BackupEvent::Copied { shards: of - least, of })?;
            } else if backup.state == BackupState::Behind && !ledger.has_failed() {
                moved = Instant::now();
            }
            ensure!(
                moved.elapsed() < STUCK || backup.state == BackupState::Following,
                "the nodes go on trying, but {backup}; {ledger}"
            );
            std::thread::sleep(Duration::from_millis(200));
        }
    }
}
