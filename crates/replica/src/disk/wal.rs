//! The shared log, on `raft-engine`.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use raft::eraftpb::Entry;
use raft_engine::internals::{FileId, FileNameExt, LogQueue};
use raft_engine::{Command, Engine, LogBatch, MessageExt, ReadableSize};

use super::spares::{FILE_BYTES, Spares};
use super::{DiskError, FSYNC, LogOp, LogStore, Slot, Space};

pub(super) struct Wal {
    engine: Engine<Spares>,
    spares: Arc<Spares>,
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
        let spares = Arc::new(Spares::new(dir));
        let config = raft_engine::Config {
            dir: dir
                .to_str()
                .ok_or_else(|| DiskError::Failed("the data folder's path is not UTF-8".into()))?
                .into(),
            // Commands are mostly ciphertext.
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(FILE_BYTES),
            purge_threshold: ReadableSize(FILE_BYTES),
            enable_log_recycle: false,
            ..raft_engine::Config::default()
        };
        let engine = catch_unwind(|| Engine::open_with_file_system(config, spares.clone()));
        let engine = engine.map_err(DiskError::from_recovery)??;
        Ok(Self { engine, spares })
    }

    /// `raft-engine` reports a failed fsync by panicking.
    fn writing<T>(
        &self,
        queue: LogQueue,
        write: impl FnOnce() -> raft_engine::Result<T>,
    ) -> Result<(), DiskError> {
        let outcome = catch_unwind(AssertUnwindSafe(write));
        let Err(error) =
            outcome.map_err(|_| DiskError::Failed("the log could not be synced".into()))?
        else {
            return Ok(());
        };
        // Out of space, it may create its next file, fail to start it, and go on in the last one. At
        // a start, that one's unfinished end would then count as damage.
        let next = FileId { queue, seq: self.engine.file_span(queue).1 + 1 };
        self.spares
            .remove(&next.build_file_name())
            .map_err(|error| DiskError::Failed(error.to_string()))?;
        Err(error.into())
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
        self.writing(LogQueue::Append, || self.engine.write(&mut batch, FSYNC))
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
        self.writing(LogQueue::Rewrite, || self.engine.purge_expired_files())
    }

    fn space(&self) -> Result<Space, DiskError> {
        Ok(Space {
            free_bytes: self.spares.restock()?,
            log_bytes: self.engine.get_used_size() as u64,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn put(wal: &Wal, value: Vec<u8>) {
        wal.write(&[LogOp::Put(1, 0, value)]).unwrap();
    }

    #[test]
    fn a_file_that_could_not_be_started_does_not_spoil_the_log() {
        let (live, crashed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let wal = Wal::open(live.path()).unwrap();
        let out_of_space = || -> raft_engine::Result<()> {
            fs::write(live.path().join("0000000000000002.raftlog"), [])?;
            Err(std::io::Error::from(std::io::ErrorKind::StorageFull).into())
        };
        assert_eq!(wal.writing(LogQueue::Append, out_of_space), Err(DiskError::Full));
        put(&wal, vec![7]);
        for file in fs::read_dir(live.path()).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), crashed.path().join(file.file_name())).unwrap();
        }
        assert_eq!(Wal::open(crashed.path()).unwrap().get(1, 0), Some(vec![7]));
    }

    #[test]
    fn no_spare_can_bring_old_writes_back() {
        let dir = tempfile::tempdir().unwrap();
        let file = |seq| dir.path().join(FileId { queue: LogQueue::Append, seq }.build_file_name());
        drop(Wal::open(dir.path()).unwrap());
        // Twice, a crash comes between a spare's renaming and the writing of its header.
        fs::write(file(2), [0; 4_096]).unwrap();
        let wal = Wal::open(dir.path()).unwrap();
        (1..=20).for_each(|number| put(&wal, vec![number; 1 << 20]));
        wal.purge().unwrap();
        let next = wal.engine.file_span(LogQueue::Append).1 + 1;
        drop(wal);
        fs::rename(dir.path().join("spare-1"), file(next)).unwrap();
        assert_eq!(Wal::open(dir.path()).unwrap().get(1, 0).unwrap()[0], 20);
    }
}
