//! Turns a follower's folder into objects. Its log is applied on a scratch disk, so they hold no command.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result};
use lanternpost_bucket::{Cut, Error, Findings, Import, Objects};
use lanternpost_files::PieceName;
use lanternpost_replica::{Disk, Restore};
use lanternpost_server::ledger::Store;

use super::old_history::objects_in;
use super::{Backup, Pieces, make_folder, read_latest};
use crate::ledger_store::LedgerStore;

/// Writes the latest cut in `dir` to `to`. The temporary folder needs room for all its shards.
pub(crate) fn import(dir: &Path, to: &dyn Objects) -> Result<(Cut, Findings)> {
    read_latest(dir, |backup| backup.import(to))
}

/// Writes a follower's folder to the new folder `to`, as the objects that a bucket would have.
pub fn convert_backup(from: &Path, to: &Path) -> Result<()> {
    make_folder(to, |dir| import(from, &LedgerStore::new(Store::in_folder(dir)?)?).map(drop))
}

impl Backup {
    fn import(&self, to: &dyn Objects) -> Result<(Cut, Findings)> {
        self.check_file_lists()?;
        let (pieces, coverage) = (Pieces::of(&self.dir), &self.manifest.files);
        let scratch = tempfile::tempdir().context("can't make a temporary folder")?;
        let mut loaded = Restore::scratch(
            Disk::open(scratch.path())?,
            &Default::default(),
            self.cut.points.len() as u16,
            self.active_version(),
            &mut |shard| self.chunks(shard),
        )?;
        let later = self.cut.load(self.log(), &mut loaded, false)?;
        let (lost, mut listed) = (BTreeSet::from_iter(pieces.lost()), BTreeSet::new());
        for shard in 0..self.cut.points.len() as u16 {
            pieces.walk(shard, |name| name.map(|name| _ = listed.insert(name)))?;
        }
        // A piece that the folder once had, or has yet to copy, is not one that the cluster has lost.
        let piece = |name: &PieceName| match pieces.read(name) {
            Ok(bytes) => Ok(Some(bytes)),
            Err(_) if !listed.contains(name) && (coverage.is_empty() || lost.contains(name)) => {
                Ok(None)
            }
            Err(_) => Err(Error::Damaged(name.path())),
        };
        let import = Import {
            authority: self.authority().into(),
            version: self.active_version(),
            eras: (self.era(), self.latest_era()),
            at_ms: self.manifest.taken_at_s * 1000,
            leaves_files_out: coverage.is_empty() && !pieces.exist(),
        };
        Ok(import.write((loaded, later), piece, (&objects_in(&self.dir)?, to))?)
    }
}
