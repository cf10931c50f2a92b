//! Putting a home under a new key: its files are copied, and the copies later take their places.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use lanternpost_crypto::Secret;

use super::{CACHE, HomeStorage, VAULT, open_files};
use crate::Error;

const COPY: &str = ".next";
/// What SQLite keeps beside a file.
const LOGS: [&str; 2] = ["-wal", "-journal"];

impl HomeStorage {
    /// Leaves a durable copy under `key` beside each file, and closes the home. Nothing may open it
    /// before [`HomeStorage::adopt_copies`] or [`HomeStorage::discard_copies`] has succeeded.
    pub fn copy_under(self, key: &Secret) -> Result<(), Error> {
        Self::discard_copies(&self.dir)?;
        let paths = places(&self.dir).map(|place| with_suffix(&place, COPY));
        let mut copies = open_files(&self.dir, paths, key)?;
        self.copy(&mut copies)?;
        copies.iter().try_for_each(|copy| {
            // The copy is renamed without its log.
            let emptied = copy.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE);");
            emptied.map_err(|cause| copy.failed(cause))?;
            sync_folder_of(&copy.path).map_err(|cause| Error::disk(copy.path.display(), cause))
        })
    }

    /// Puts the copies in their files' places. If that is cut short, it must be repeated.
    pub fn adopt_copies(dir: &Path) -> Result<(), Error> {
        places(dir).iter().try_for_each(|place| {
            let (copy, failed) = (with_suffix(place, COPY), |it| Error::disk(place.display(), it));
            if copy.try_exists().map_err(failed)? {
                // SQLite would replay the old file's log into the new one.
                remove(place, &LOGS).and_then(|()| sync_folder_of(place)).map_err(failed)?;
                fs::rename(copy, place).map_err(failed)?;
            }
            sync_folder_of(place).map_err(failed)
        })
    }

    /// Deletes the copies, whole or not.
    pub fn discard_copies(dir: &Path) -> Result<(), Error> {
        places(dir).map(|place| with_suffix(&place, COPY)).iter().try_for_each(|copy| {
            let removed = remove(copy, &LOGS).and_then(|()| remove(copy, &[""]));
            removed.map_err(|cause| Error::disk(copy.display(), cause))
        })
    }
}

/// Where the vault and the cache really are, which a link may put on another disk.
fn places(dir: &Path) -> [PathBuf; 2] {
    [VAULT, CACHE].map(|name| dir.join(name)).map(|path| path.canonicalize().unwrap_or(path))
}

fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}

fn remove(path: &Path, suffixes: &[&str]) -> io::Result<()> {
    let paths = suffixes.iter().map(|suffix| with_suffix(path, suffix));
    paths.filter(|path| path.exists()).try_for_each(fs::remove_file)
}

fn sync_folder_of(path: &Path) -> io::Result<()> {
    match File::open(path.with_file_name(".")) {
        // The cache's folder may be deleted at any step.
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
        folder => folder?.sync_all(),
    }
}
