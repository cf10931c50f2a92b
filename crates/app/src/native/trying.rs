//! Which keyed sends a running command will try again by itself.
//!
//! No reader may print such a send as refused. The command holds a lock on a file that is named
//! after the message, so the mark ends with the process.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use lanternpost_client::{Error, MessageId};
use tempfile::NamedTempFile;

use super::absent::{files_in, unless_gone};
use crate::disk_error;

const FOLDER: &str = "trying";

/// Marks a message for as long as it lives.
pub(crate) struct Trying {
    path: PathBuf,
    _lock: File,
}

impl Trying {
    pub(crate) fn begin(home: &Path, id: MessageId) -> Result<Self, Error> {
        let folder = home.join(FOLDER);
        let mark = || {
            DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
            sweep(&folder).ok();
            // It gets its name once it is locked, or it could be swept away.
            let file = NamedTempFile::new_in(&folder)?;
            file.as_file().lock()?;
            let path = folder.join(format!("{id}.{:016x}", rand::random::<u64>()));
            Ok(Self { _lock: file.persist(&path)?, path })
        };
        mark().map_err(disk_error::<io::Error>(&folder))
    }

    pub(crate) fn ids(home: &Path) -> Result<BTreeSet<MessageId>, Error> {
        let folder = home.join(FOLDER);
        sweep(&folder).map_err(disk_error(&folder))
    }
}

impl Drop for Trying {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}

/// Deletes the marks of processes that were killed, and lists the rest.
fn sweep(folder: &Path) -> io::Result<BTreeSet<MessageId>> {
    let mut live = BTreeSet::new();
    for path in files_in(folder)? {
        let Some(id) = path.file_stem().and_then(|it| it.to_str()?.parse().ok()) else { continue };
        match unless_gone(File::open(&path))?.map(|file| file.try_lock_shared()) {
            Some(Ok(())) => drop(fs::remove_file(path)),
            Some(Err(_)) => drop(live.insert(id)),
            None => {}
        }
    }
    Ok(live)
}
