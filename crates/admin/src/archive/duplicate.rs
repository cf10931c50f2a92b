//! Copying a backup's folder, which may be growing.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use lanternpost_replica::{ShardId, sync_path};
use lanternpost_server::audit::{self, AuditLog};
use lanternpost_server::files;

use super::{Backup, BackupSummary, LedgerFolder, MANIFEST, Manifest, Pieces, log};
use crate::ledger_reading::read_store;

/// Copies the latest cut in `from` to the new folder `to`, and has `verify` read the copy.
pub(crate) fn copy_backup(
    from: &Path,
    to: &Path,
    verify: fn(&Path) -> Result<BackupSummary>,
) -> Result<BackupSummary> {
    let backup = Backup::open(from)?;
    // A copy that lacks files can still be restored, so it is kept.
    let verdict = make_folder(to, |dir| backup.copy_to(dir).map(|()| verify(dir)))?;
    verdict.with_context(|| format!("the copy in {} is not whole", to.display()))
}

/// Has `fill` write the new folder `to`. That gets its name last, so an interrupted try can be repeated.
pub(crate) fn make_folder<T>(to: &Path, fill: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
    let cannot = || format!("can't create {}", to.display());
    ensure!(to.symlink_metadata().is_err(), "{}, since it exists", cannot());
    let name = to.file_name().with_context(cannot)?;
    let unfinished = to.with_file_name(format!(".{}.unfinished", name.display()));
    let _lock = claim_empty(&unfinished).with_context(cannot)?;
    let filled = fill(&unfinished)?;
    fs::rename(&unfinished, to).and_then(|()| sync_path(to)).with_context(cannot)?;
    Ok(filled)
}

/// Makes and locks a folder, or empties one that an earlier try has left.
fn claim_empty(dir: &Path) -> Result<File> {
    match fs::DirBuilder::new().mode(0o700).create(dir) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists && !dir.is_symlink() => {}
        made => made?,
    }
    let folder = File::open(dir)?;
    ensure!(folder.try_lock().is_ok(), "another command is writing it");
    for entry in dir.read_dir()? {
        let entry = entry?;
        let remove = if entry.file_type()?.is_dir() { fs::remove_dir_all } else { fs::remove_file };
        remove(entry.path())?;
    }
    Ok(folder)
}

impl Backup {
    /// A follower deletes what only earlier cuts need. The copy then moves on to its latest cut.
    pub(super) fn copy_to(mut self, to: &Path) -> Result<()> {
        let mut whole = BTreeSet::new();
        while let Err(error) = self.manifest.copy_files(&self.dir, to, &mut whole) {
            let later = Self::open(&self.dir)?;
            if later.manifest.copies == self.manifest.copies {
                return Err(error);
            }
            self = later;
        }
        for outdated in whole.difference(&self.manifest.names(to, |_| true)?) {
            fs::remove_file(to.join(outdated))?;
        }
        Pieces::of(&self.dir).duplicate(self.cut.points.len() as ShardId, &Pieces::of(to))?;
        // The check of the copy reports a list that can't be read.
        match self.addresses() {
            Ok(addresses) => files::write_json(&to.join(super::ADDRESSES), &addresses)?,
            Err(_) => files::write(&to.join(super::ADDRESSES), "")?,
        }
        // Tokens name a backup of 0.2.0 by its manifest, so that stays as it is.
        let first =
            (self.manifest.version == 1).then(|| files::read_text(&self.dir.join(MANIFEST)));
        // After the messages, so that it has every change that they depend on.
        let original = LedgerFolder::original(&self.dir)?;
        let mut log = AuditLog::load(&self.dir)?;
        for ledger in LedgerFolder::all(&self.dir)? {
            match ledger.is_outrun_beside(original.as_ref()) {
                true => read_store(&ledger.open()?, &mut log)?,
                false => ledger.copy_into(to)?,
            }
        }
        audit::append(to, &Vec::from_iter(log.lines().map(|(_, line)| line.clone())))?;
        let (era, from) = (self.latest_era(), self.dir.clone());
        let copy = Self { dir: to.into(), ..self };
        copy.gather_old_history(&from)?;
        if era != copy.latest_era() {
            copy.note_restore(era)?;
        }
        sync_path(to)?;
        match first {
            Some(text) => files::write(&to.join(MANIFEST), &text?),
            None => copy.manifest.save(&File::open(to)?, to),
        }
    }
}

impl Manifest {
    /// Copies the files that it names, apart from those that are `whole` already.
    fn copy_files(&self, from: &Path, to: &Path, whole: &mut BTreeSet<String>) -> Result<()> {
        for name in &self.names(from, |_| true)? - &*whole {
            // A backup of 0.2.0 has no log.
            if self.version == 1 && name == log::name(self.log.file) {
                continue;
            }
            fs::copy(from.join(&name), to.join(&name))
                .and_then(|_| File::open(to.join(&name))?.sync_all())
                .with_context(|| format!("can't copy {}", from.join(&name).display()))?;
            if name != log::name(self.log.file) {
                whole.insert(name);
            }
        }
        Ok(())
    }
}
