//! The shared log, on `raft-engine`.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::{fs, io};

use raft::eraftpb::Entry;
use raft_engine::{Command, Engine, LogBatch, MessageExt, ReadableSize};

use super::{DiskError, FSYNC, LogOp, LogStore, Slot, Space};

/// Space that is held back until the disk fills, so that votes and the writes under way still fit.
const BALLAST_BYTES: u64 = 2 << 20;

pub(super) struct Wal {
    engine: Engine,
    dir: PathBuf,
}

struct Entries;

impl MessageExt for Entries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

impl From<raft_engine::Error> for DiskError {
    fn from(error: raft_engine::Error) -> Self {
        use raft_engine::Error::{
            Codec, Corruption, EntryCompacted, EntryNotFound, Io, Protobuf, TryAgain,
        };
        match error {
            // It asks to try again only when it ran out of space.
            TryAgain(_) => Self::Full,
            Io(error) => error.into(),
            Corruption(_) | Codec(_) | Protobuf(_) | EntryCompacted | EntryNotFound => {
                Self::Damaged(error.to_string())
            }
            other => Self::Failed(other.to_string()),
        }
    }
}

impl Wal {
    pub(super) fn open(dir: &Path) -> Result<Self, DiskError> {
        fs::create_dir_all(dir)?;
        free_bytes(dir)?;
        let config = raft_engine::Config {
            dir: dir
                .to_str()
                .ok_or_else(|| DiskError::Failed("the data folder's path is not UTF-8".into()))?
                .into(),
            // Commands are mostly ciphertext.
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize::mb(4),
            purge_threshold: ReadableSize::mb(8),
            ..raft_engine::Config::default()
        };
        let engine = catch_unwind(|| Engine::open(config));
        let engine = engine.map_err(|_| DiskError::Damaged("the log has a hole".into()))??;
        Ok(Self { engine, dir: dir.into() })
    }

    /// `raft-engine` reports a failed fsync by panicking.
    fn writing<T>(&self, write: impl FnOnce() -> raft_engine::Result<T>) -> Result<(), DiskError> {
        let outcome = catch_unwind(AssertUnwindSafe(write));
        outcome.map_err(|_| DiskError::Failed("the log could not be synced".into()))??;
        Ok(())
    }
}

impl LogStore for Wal {
    fn write(&self, ops: &[LogOp]) -> Result<(), DiskError> {
        let mut batch = LogBatch::with_capacity(ops.len());
        for op in ops {
            match op {
                LogOp::Append(slot, entries) => {
                    batch.add_entries::<Entries>((*slot).into(), entries)?
                }
                LogOp::Put(slot, key, value) => {
                    batch.put((*slot).into(), vec![*key], value.clone())?
                }
                LogOp::Trim(slot, index) => {
                    batch.add_command((*slot).into(), Command::Compact { index: index + 1 })
                }
                LogOp::Remove(slot) => batch.add_command((*slot).into(), Command::Clean),
            }
        }
        self.writing(|| self.engine.write(&mut batch, FSYNC))
    }

    fn slots(&self) -> Vec<Slot> {
        let mut slots: Vec<_> =
            self.engine.raft_groups().into_iter().filter_map(|id| id.try_into().ok()).collect();
        slots.sort_unstable();
        slots
    }

    fn get(&self, slot: Slot, key: u8) -> Option<Vec<u8>> {
        self.engine.get(slot.into(), &[key])
    }

    fn span(&self, slot: Slot) -> Option<Range<u64>> {
        Some(self.engine.first_index(slot.into())?..self.engine.last_index(slot.into())? + 1)
    }

    fn entries(
        &self,
        slot: Slot,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, DiskError> {
        let mut entries = Vec::new();
        self.engine.fetch_entries_to::<Entries>(
            slot.into(),
            indexes.start,
            indexes.end,
            Some(max_bytes),
            &mut entries,
        )?;
        Ok(entries)
    }

    fn purge(&self) -> Result<(), DiskError> {
        self.writing(|| self.engine.purge_expired_files())
    }

    fn space(&self) -> Result<Space, DiskError> {
        Ok(Space {
            free_bytes: free_bytes(&self.dir)?,
            log_bytes: self.engine.get_used_size() as u64,
        })
    }
}

/// The disk's free space. It drops the ballast when that runs out, and takes it back when it can.
fn free_bytes(dir: &Path) -> io::Result<u64> {
    let stats = rustix::fs::statvfs(dir)?;
    let (free_bytes, ballast) = (stats.f_bavail * stats.f_frsize, dir.join("ballast"));
    if free_bytes < BALLAST_BYTES / 2 && ballast.exists() {
        fs::remove_file(ballast)?;
    } else if free_bytes > 4 * BALLAST_BYTES && !ballast.exists() {
        fs::write(ballast, vec![0; BALLAST_BYTES as usize])?;
    }
    Ok(free_bytes)
}
