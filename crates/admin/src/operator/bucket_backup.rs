//! Backing up to a bucket, once or for good.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lanternpost_backup::{Mark, Op};
use lanternpost_server::ledger::Access;

use super::ledger::PROBE;
use super::{BackupEvent, BackupState, ClusterStatus, Operator, lock};
use crate::{BackupPlace, BackupSummary};

/// How long a command waits while the nodes report trouble, and no shard gets further.
const STUCK: Duration = Duration::from_secs(30);

impl Operator {
    /// Keeps the key to a bucket in the operator's folder, once it has proved to read and write.
    pub fn add_bucket(&self, access: &Access) -> Result<()> {
        let probes = [Op::Put { name: PROBE.into(), bytes: Default::default() }, Mark::list()];
        self.open_ledger(access)?
            .run_all(probes)
            .with_context(|| format!("can't use {}", access.place()))?;
        lock(&self.dir).and_then(|_lock| access.save(&self.dir))
    }

    /// Has the nodes keep the ledger and a backup where `access` leads, from now on. Returns once that
    /// backup is whole.
    pub fn back_up_continuously(
        &self,
        access: &Access,
        tell: &mut dyn FnMut(BackupEvent) -> Result<()>,
    ) -> Result<()> {
        self.add_bucket(access)?;
        self.ensure_history_is_in(&access.place().text())?;
        self.name_ledger_in(access, true)?;
        self.await_bucket_backup(tell)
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
    pub(super) fn await_bucket_backup(
        &self,
        tell: &mut dyn FnMut(BackupEvent) -> Result<()>,
    ) -> Result<()> {
        let (began, mut moved, mut least) = (Instant::now(), Instant::now(), usize::MAX);
        let mut records_before = 0;
        loop {
            let waited_ms = began.elapsed().as_millis() as u64;
            let ClusterStatus { bucket_backup, shards: of, ledger, unavailable, .. } =
                self.status()?;
            let backup = bucket_backup.context("the nodes no longer back up to the bucket")?;
            if backup.age_ms.is_some_and(|ms| ms < waited_ms) && !ledger.is_on_its_way() {
                return Ok(());
            } else if backup.uncopied_shards < least {
                (least, moved) = (backup.uncopied_shards, Instant::now());
                tell(BackupEvent::Copied { shards: of - least, of })?;
            } else if ledger.copied_records > records_before
                || backup.state != BackupState::Stopped && unavailable == 0 && !ledger.has_failed()
            {
                moved = Instant::now();
            }
            records_before = ledger.copied_records;
            ensure!(moved.elapsed() < STUCK, "the nodes go on trying, but {backup}; {ledger}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }
}
