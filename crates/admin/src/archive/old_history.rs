//! The old history that a backup's shards have given up, which it has as the bucket's objects.

use std::path::Path;

use anyhow::{Context, Result};
use lanternpost_bucket::old;
use lanternpost_replica::{ShardId, visit_rows};
use lanternpost_server::ledger::Store;
use lanternpost_store::{OLD_HISTORY_VERSION, OldSegment, OldSegments};

use super::Backup;
use crate::ledger_store::LedgerStore;

/// The folder with which those objects' names begin.
const FOLDER: &str = "backup";

/// Has the backup in `dir` use the objects of the one around it.
pub(super) fn share_with(dir: &Path) -> std::io::Result<()> {
    match dir.with_file_name(FOLDER).exists() {
        true => std::os::unix::fs::symlink(Path::new("..").join(FOLDER), dir.join(FOLDER)),
        false => Ok(()),
    }
}

pub(super) fn objects_in(dir: &Path) -> Result<LedgerStore> {
    LedgerStore::new(Store::in_folder(dir)?)
}

impl Backup {
    /// Reads it all, and returns its size.
    pub(crate) fn verify_old_history(&self) -> Result<u64> {
        let mut sizes = self.old_segments()?.into_iter().map(|(shard, segments)| {
            anyhow::Ok(old::verify(shard, &segments, &objects_in(&self.dir)?)?)
        });
        let sum = sizes.try_fold(0, |sum, bytes| bytes.map(|it| sum + it));
        sum.context("the backup lacks old history, which is lost unless its bucket still has it")
    }

    /// Copies it from another folder, but for what is damaged there, which only the check of the copy reports.
    pub(super) fn gather_old_history(&self, from: &Path) -> Result<()> {
        for (shard, segments) in self.old_segments()? {
            match old::copy(shard, &segments, &objects_in(from)?, &objects_in(&self.dir)?) {
                Err(lanternpost_bucket::Error::Damaged(_)) => {}
                copied => copied?,
            }
        }
        Ok(())
    }

    /// Those that have left the disks, of each shard that has any.
    fn old_segments(&self) -> Result<Vec<(ShardId, Vec<OldSegment>)>> {
        if self.active_version() < Some(OLD_HISTORY_VERSION) {
            return Ok(Vec::new());
        }
        let mut shards = Vec::from_iter(self.cut.points.iter().map(|_| OldSegments::default()));
        for (shard, segments) in (0..).zip(&mut shards) {
            visit_rows(self.chunks(shard), |key, value| segments.see_row(key, value))?;
        }
        self.cut.walk(self.log(), |stretch, _| {
            let segments = &mut shards[usize::from(stretch.shard)];
            stretch.entries.commands.iter().for_each(|command| segments.see_command(command));
            Ok(())
        })?;
        let dropped = shards.iter().map(|it| Vec::from_iter(it.dropped().copied()));
        Ok((0..).zip(dropped).filter(|it| !it.1.is_empty()).collect())
    }
}
