//! The log's manifest: which files it must have, and how much of the last rewritten one.
//!
//! `raft-engine` opens whatever it finds. It skips all files before a missing one, and takes damage
//! in a queue's last file for a write that a crash cut short. At the end of the append queue that
//! lowers the count of writes, which shows an old disk. Anywhere else nothing would show it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use raft_engine::internals::{FileId, FileNameExt, LogQueue};
use serde::{Deserialize, Serialize};

use super::{DiskError, sync_folder};

pub(super) const FILE: &str = "manifest";
const VERSION: u8 = 1;
/// It is overwritten in place and fits one sector, so a write is whole and needs no new space.
const BYTES: usize = 128;

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    /// The first and last file of each queue. Later ones may have been started since.
    pub append: (u64, u64),
    pub rewrite: (u64, u64),
    /// How much of the last rewritten file was synced.
    pub rewritten_bytes: u64,
}

impl Manifest {
    /// `None` for a log that is new or older than manifests. So is one that fails its own checksum:
    /// that says nothing against the log.
    pub(super) fn load(dir: &Path) -> io::Result<Option<Self>> {
        let bytes = match fs::read(dir.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        let whole = bytes
            .split_last_chunk()
            .filter(|(body, sum)| crc32fast::hash(body).to_le_bytes() == **sum);
        Ok(match whole.and_then(|(body, _)| postcard::from_bytes(body).ok()) {
            Some((VERSION, manifest)) => Some(manifest),
            _ => None,
        })
    }

    /// Makes all that it names durable, and then itself.
    pub(super) fn save(&self, dir: &Path) -> io::Result<()> {
        File::open(self.last_rewritten().build_file_path(dir))?.sync_data()?;
        sync_folder(dir)?;
        let mut bytes = postcard::to_stdvec(&(VERSION, self)).expect("numbers always serialise");
        bytes.resize(BYTES, 0);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let path = dir.join(FILE);
        let file = File::options().write(true).create(true).truncate(false).open(&path);
        match file.and_then(|file| file.write_all_at(&bytes, 0).and_then(|()| file.sync_data())) {
            // A full disk that copies on write gets space only from the files that are about to go.
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                if path.exists() {
                    fs::remove_file(path)?;
                }
                sync_folder(dir)
            }
            outcome => outcome,
        }
    }

    /// Checks a log that has been opened, and has these spans of files.
    pub(super) fn check(
        &self,
        dir: &Path,
        append: (u64, u64),
        rewrite: (u64, u64),
    ) -> Result<(), DiskError> {
        let covers = |found: (u64, u64), due: (u64, u64)| found.0 <= due.0 && due.1 <= found.1;
        if !covers(append, self.append) || !covers(rewrite, self.rewrite) {
            return Err(DiskError::Damaged("a file of the log is missing".into()));
        }
        let path = self.last_rewritten().build_file_path(dir);
        if path.metadata()?.len() < self.rewritten_bytes {
            return Err(DiskError::Damaged(format!("{} has lost synced writes", path.display())));
        }
        Ok(())
    }

    fn last_rewritten(&self) -> FileId {
        FileId { queue: LogQueue::Rewrite, seq: self.rewrite.1 }
    }
}
