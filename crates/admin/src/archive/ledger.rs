//! The ledger in a follower's folder.
//!
//! Its folder is named after its own [identity](files::identity). So a copy, by whatever tool, is known
//! for one: it can be read, but a claim in it would stop no one.

use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lanternpost_backup::{Chain, LEDGER_VERSION, Place, is_sound, record_before};
use lanternpost_replica::{sync_path, visit_rows};
use lanternpost_server::files;
use lanternpost_server::ledger::Store;
use lanternpost_store::Recorded;
use walkdir::WalkDir;

use super::Backup;
use crate::ledger_store::LedgerStore;

const PREFIX: &str = "ledger-";
const UNNAMED: &str = ".ledger";

/// A ledger's folder, or a copy of one.
pub(crate) struct LedgerFolder {
    pub path: PathBuf,
    /// That of the original.
    pub identity: u64,
}

impl LedgerFolder {
    /// Where `backup` has the ledger with this identity, or a copy of it.
    pub fn of(backup: &Path, identity: u64) -> Self {
        Self { path: backup.join(format!("{PREFIX}{identity:016x}")), identity }
    }

    /// The one in `backup` that is no copy.
    pub fn original(backup: &Path) -> Result<Option<Self>> {
        for folder in Self::all(backup)? {
            if files::identity(&folder.path)? == folder.identity {
                return Ok(Some(folder));
            }
        }
        Ok(None)
    }

    /// Finds or makes the original. It needs the lock of the backup's writer.
    pub fn for_follower(backup: &Path) -> Result<Self> {
        if let Some(found) = Self::original(backup)? {
            return Ok(found);
        }
        let unnamed = backup.join(UNNAMED);
        let make = || -> Result<Self> {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&unnamed)?;
            let folder = Self::of(backup, files::identity(&unnamed)?);
            fs::rename(&unnamed, &folder.path)?;
            sync_path(&folder.path)?;
            ensure!(
                files::identity(&folder.path)? == folder.identity,
                "its file system does not keep the numbers of its files"
            );
            Ok(folder)
        };
        make().with_context(|| format!("can't keep a ledger in {}", backup.display()))
    }

    pub fn all(backup: &Path) -> Result<Vec<Self>> {
        let identity = |entry: fs::DirEntry| {
            u64::from_str_radix(entry.file_name().to_str()?.strip_prefix(PREFIX)?, 16).ok()
        };
        let entries = backup.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let entries = entries.with_context(|| format!("can't read {}", backup.display()))?;
        Ok(entries.into_iter().filter_map(identity).map(|it| Self::of(backup, it)).collect())
    }

    /// A follower that runs on a copy goes on, while the copy of the ledger stands still. `original` is
    /// that of the same backup.
    pub fn is_outrun_beside(&self, original: Option<&Self>) -> bool {
        original.is_some_and(|it| it.identity != self.identity)
    }

    pub fn open(&self) -> Result<LedgerStore> {
        LedgerStore::new(Store::in_folder(&self.path)?)
    }

    /// The names of its objects. A name with `#` is that of a write that has not ended.
    fn names(&self) -> impl Iterator<Item = Result<String>> {
        let entries = WalkDir::new(&self.path).into_iter();
        let entries = entries.filter_entry(|it| {
            it.depth() == 0 || !it.file_name().as_encoded_bytes().contains(&b'#')
        });
        entries
            .filter(|it| !it.as_ref().is_ok_and(|it| it.file_type().is_dir()))
            .map(|entry| Ok(entry?.path().strip_prefix(&self.path)?.to_string_lossy().into_owned()))
    }

    /// Checks each file by itself.
    pub fn verify(&self) -> Result<()> {
        for name in self.names() {
            let (name, path) = name.map(|name| (name.clone(), self.path.join(name)))?;
            let bytes =
                fs::read(&path).with_context(|| format!("can't read {}", path.display()))?;
            ensure!(is_sound(&name, bytes.into()), "{} is damaged", path.display());
            if let Some(before) = record_before(&name).map(|it| self.path.join(it)) {
                ensure!(before.exists(), "{} is missing", before.display());
            }
        }
        Ok(())
    }

    pub(super) fn copy_into(&self, backup: &Path) -> Result<()> {
        let copy = Self::of(backup, self.identity).path;
        fs::create_dir(&copy)?;
        for name in self.names() {
            // The listing of a folder that grows can have a record and miss the one before it.
            let names = std::iter::successors(Some(name?), |it| record_before(it));
            let paths = names.map(|name| (self.path.join(&name), copy.join(name)));
            for (from, to) in paths.take_while(|(from, to)| from.exists() && !to.exists()) {
                to.parent().iter().try_for_each(fs::create_dir_all)?;
                fs::copy(&from, to).with_context(|| format!("can't copy {}", from.display()))?;
            }
        }
        // One sync for each of so many small files would take hours.
        Ok(rustix::fs::syncfs(File::open(copy)?)?)
    }
}

impl Backup {
    /// Visits the commands that follow each shard's copy.
    pub fn visit_commands(&self, mut visit: impl FnMut(u16, &[u8])) -> Result<()> {
        self.cut.walk(self.log(), |stretch, _| {
            stretch.entries.commands.iter().for_each(|command| visit(stretch.shard, command));
            Ok(())
        })?;
        Ok(())
    }

    /// The last record that each shard has applied. Nothing in a ledger shows that its last one is gone.
    pub fn last_records(&self) -> Result<Vec<(Chain, Place)>> {
        if self.active_version() < Some(LEDGER_VERSION) {
            return Ok(Vec::new());
        }
        let mut shards = Vec::from_iter(self.cut.points.iter().map(|_| Recorded::default()));
        for (shard, recorded) in (0..).zip(&mut shards) {
            visit_rows(self.chunks(shard), |key, value| recorded.see_row(key, value))?;
        }
        self.visit_commands(|shard, command| shards[usize::from(shard)].see_command(command))?;
        let last = |(shard, recorded): (_, Recorded)| {
            recorded.last().map(|(ledger, place)| (Chain { ledger, shard }, place))
        };
        Ok((0..).zip(shards).filter_map(last).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_stays_the_ledger_when_it_is_moved_and_no_copy_is_one() -> Result<()> {
        let top = tempfile::tempdir()?;
        let [first, moved, copied] = ["first", "moved", "copied"].map(|it| top.path().join(it));
        fs::create_dir(&first)?;
        let identity = LedgerFolder::for_follower(&first)?.identity;
        fs::rename(first, &moved)?;
        assert_eq!(LedgerFolder::for_follower(&moved)?.identity, identity);
        files::copy_dir(&moved, &copied)?;
        assert!(LedgerFolder::original(&copied)?.is_none());
        assert_ne!(LedgerFolder::for_follower(&copied)?.identity, identity);
        Ok(())
    }
}
