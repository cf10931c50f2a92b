//! The shared log, on `raft-engine`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock};

use raft::eraftpb::Entry;
use raft_engine::internals::{EventListener, FileBlockHandle, FileId, FileNameExt, LogQueue};
use raft_engine::{Command, Engine, LogBatch, MessageExt, ReadableSize};

use super::manifest::Manifest;
use super::spares::{FILE_BYTES, Spares};
use super::{DiskError, FSYNC, LogOp, LogStore, Slot, Space, strays};

pub(super) struct Wal {
    dir: PathBuf,
    /// `None` only once it has failed to open again.
    files: RwLock<Option<Files>>,
    /// `raft-engine` forgets which slots were removed if a purge fails to write that down, and its
    /// next purge would delete the only record of it. Opening the log again recalls them.
    has_failed_a_purge: AtomicBool,
    /// Opening it again also brings back rewritten entries whose trim was in a purged file. This has the
    /// last of those in each slot, until the next write trims them.
    revived: Mutex<BTreeMap<Slot, u64>>,
}

/// The log, as it is open.
struct Files {
    engine: Engine<Spares>,
    spares: Arc<Spares>,
    dir: PathBuf,
    rewritten: Arc<Rewritten>,
    /// The index after each slot's last append, even if that has been trimmed.
    ends: Mutex<BTreeMap<Slot, u64>>,
    /// Held by a purge, and by a write that replaces entries or removes a slot. `raft-engine` lists a slot's
    /// old entries and then moves them in batches. It panics if others have taken their indexes in between.
    moving: Mutex<()>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Where the rewrite queue's last write ends: its file's number, and an offset.
#[derive(Default)]
struct Rewritten(Mutex<(u64, u64)>);

impl Rewritten {
    fn end(&self) -> MutexGuard<'_, (u64, u64)> {
        lock(&self.0)
    }
}

impl EventListener for Rewritten {
    fn on_append_log_file(&self, write: FileBlockHandle) {
        if write.id.queue == LogQueue::Rewrite {
            *self.end() = (write.id.seq, write.offset + write.len as u64);
        }
    }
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
        let files = RwLock::new(Some(Files::open(dir)?));
        Ok(Self {
            dir: dir.into(),
            files,
            has_failed_a_purge: false.into(),
            revived: Mutex::default(),
        })
    }

    fn with<T>(&self, work: impl FnOnce(&Files) -> T) -> T {
        let files = self.files.read().unwrap_or_else(PoisonError::into_inner);
        work(files.as_ref().expect("the log could not be opened again"))
    }

    fn open_again(&self) -> Result<(), DiskError> {
        let mut files = self.files.write().unwrap_or_else(PoisonError::into_inner);
        // The old one goes first, since it holds the folder's lock.
        let before = files.take().map(|old| old.spans()).unwrap_or_default();
        let new = Files::open(&self.dir).map_err(|it| DiskError::Failed(it.to_string()))?;
        let mut revived = self.revived();
        for (slot, span) in files.insert(new).spans() {
            let first = before.get(&slot).map_or(span.end, |before| before.start);
            if span.start < first {
                let last = revived.entry(slot).or_default();
                *last = (first - 1).max(*last);
            }
        }
        Ok(())
    }

    fn revived(&self) -> MutexGuard<'_, BTreeMap<Slot, u64>> {
        lock(&self.revived)
    }
}

impl Files {
    fn open(dir: &Path) -> Result<Self, DiskError> {
        let (spares, rewritten) = (Arc::new(Spares::new(dir)), Arc::<Rewritten>::default());
        strays::move_out(dir, |entry| {
            let name = entry.file_name();
            let is_copy = |name| FileId::parse_file_name(name) != file_named(name);
            name.to_str().is_none_or(|name| !name.is_ascii() || is_copy(name))
        })?;
        let spans = [span(dir, LogQueue::Append)?, span(dir, LogQueue::Rewrite)?];
        forget_cached_writes(dir, spans)?;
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
        let open = || Engine::open_with(config, spares.clone(), vec![rewritten.clone()]);
        let engine = catch_unwind(open).map_err(DiskError::from_recovery)??;
        let (append, rewrite) =
            (engine.file_span(LogQueue::Append), engine.file_span(LogQueue::Rewrite));
        // It leaves out any file that it fails to look at.
        if spans.iter().zip([append, rewrite]).any(|(due, found)| due.is_some_and(|it| it != found))
        {
            return Err(DiskError::Failed("a file of the log could not be looked at".into()));
        }
        Manifest::load(dir)?.map_or(Ok(()), |manifest| manifest.check(dir, append, rewrite))?;
        let last = FileId { queue: LogQueue::Rewrite, seq: rewrite.1 };
        *rewritten.end() = (last.seq, last.build_file_path(dir).metadata()?.len());
        let (ends, moving) = Default::default();
        let wal = Self { engine, spares, dir: dir.into(), rewritten, ends, moving };
        lock(&wal.ends).extend(wal.spans().into_iter().map(|(slot, span)| (slot, span.end)));
        wal.save_manifest()?;
        Ok(wal)
    }

    fn slots(&self) -> impl Iterator<Item = Slot> {
        self.engine.raft_groups().into_iter().filter_map(|id| id.try_into().ok())
    }

    fn span(&self, slot: Slot) -> Option<Range<u64>> {
        Some(self.engine.first_index(slot.into())?..self.engine.last_index(slot.into())? + 1)
    }

    fn spans(&self) -> BTreeMap<Slot, Range<u64>> {
        self.slots().filter_map(|slot| Some((slot, self.span(slot)?))).collect()
    }

    fn save_manifest(&self) -> Result<(), DiskError> {
        let (append, rewrite) =
            (self.engine.file_span(LogQueue::Append), self.engine.file_span(LogQueue::Rewrite));
        let (seq, end) = *self.rewritten.end();
        let rewritten_bytes = if seq == rewrite.1 { end } else { 0 };
        let saved = Manifest { append, rewrite, rewritten_bytes }.save(&self.dir);
        saved.map_err(|error| DiskError::Failed(error.to_string()))
    }

    /// Changes whenever a purge lets go of a file.
    fn first_files(&self) -> [u64; 2] {
        [LogQueue::Append, LogQueue::Rewrite].map(|queue| self.engine.file_span(queue).0)
    }

    fn entries(
        &self,
        slot: Slot,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, DiskError> {
        loop {
            let (mut entries, files) = (Vec::new(), self.first_files());
            match self.engine.fetch_entries_to::<Entries>(
                slot.into(),
                indexes.start,
                indexes.end,
                Some(max_bytes),
                &mut entries,
            ) {
                // A purge has moved the entries since they were looked up.
                Err(_) if self.first_files() != files => {}
                outcome => return Ok(outcome.map(|_| entries)?),
            }
        }
    }

    fn write<'a>(&self, ops: impl Iterator<Item = &'a LogOp> + Clone) -> Result<(), DiskError> {
        let (mut batch, mut ends) = (batch_of(ops.clone())?, lock(&self.ends));
        let replaces = |op: &LogOp| match op {
            LogOp::Append(slot, new) => {
                new.first().zip(ends.get(slot)).is_some_and(|(first, end)| first.index < *end)
            }
            LogOp::Remove(_) => true,
            LogOp::Put(..) | LogOp::Trim(..) => false,
        };
        let _alone = ops.clone().any(replaces).then(|| lock(&self.moving));
        self.writing(LogQueue::Append, || self.engine.write(&mut batch, FSYNC))?;
        for op in ops {
            match op {
                LogOp::Append(slot, new) => ends.extend(new.last().map(|it| (*slot, it.index + 1))),
                LogOp::Remove(slot) => _ = ends.remove(slot),
                LogOp::Put(..) | LogOp::Trim(..) => {}
            }
        }
        Ok(())
    }

    fn purge(&self) -> Result<(), DiskError> {
        let outcome = self.writing(LogQueue::Rewrite, || {
            let _alone = lock(&self.moving);
            self.engine.purge_expired_files()
        });
        // A purge that ran out of space may still have let go of some files.
        if matches!(outcome, Ok(()) | Err(DiskError::Full)) && self.spares.has_purged() {
            self.save_manifest()?;
            self.spares.release_purged()?;
        }
        outcome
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

pub(super) fn has_files(dir: &Path) -> std::io::Result<bool> {
    Ok(span(dir, LogQueue::Append)?.is_some())
}

/// The numbers of the first and last file of writes, and the last one's path.
pub(super) fn last_file(dir: &Path) -> std::io::Result<Option<((u64, u64), PathBuf)>> {
    let path = |seq| FileId { queue: LogQueue::Append, seq }.build_file_path(dir);
    Ok(span(dir, LogQueue::Append)?.map(|files| (files, path(files.1))))
}

/// `raft-engine` panics on a name that it can't slice, and takes a file's copy for that file.
fn file_named(name: &str) -> Option<FileId> {
    let id = name.is_ascii().then(|| FileId::parse_file_name(name))?;
    id.filter(|id| id.build_file_name() == name)
}

/// The first and last of a queue's newest files that follow each other without a gap.
fn span(dir: &Path, queue: LogQueue) -> std::io::Result<Option<(u64, u64)>> {
    if !dir.try_exists()? {
        return Ok(None);
    }
    let mut numbers = BTreeSet::new();
    for entry in fs::read_dir(dir)? {
        let id = entry?.file_name().to_str().and_then(file_named);
        numbers.extend(id.filter(|id| id.queue == queue).map(|id| id.seq));
    }
    let first = |last| (0..=last).rev().take_while(|number| numbers.contains(number)).last();
    Ok(numbers.last().and_then(|&last| Some((first(last)?, last))))
}

/// Makes recovery read what the disk holds. After a failed fsync, Linux keeps the pages that it could
/// not write in its cache, marked as written. That ends the node, so only a queue's last file has any.
fn forget_cached_writes(dir: &Path, spans: [Option<(u64, u64)>; 2]) -> std::io::Result<()> {
    for (queue, span) in [LogQueue::Append, LogQueue::Rewrite].into_iter().zip(spans) {
        if let Some((_, seq)) = span {
            let file = File::open(FileId { queue, seq }.build_file_path(dir))?;
            // Only clean pages can be dropped. If this fails, the next start drops those too.
            file.sync_data().map_err(std::io::Error::other)?;
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
    }
    Ok(())
}

fn batch_of<'a>(ops: impl Iterator<Item = &'a LogOp>) -> Result<LogBatch, DiskError> {
    let mut batch = LogBatch::with_capacity(ops.size_hint().0);
    for op in ops {
        match op {
            LogOp::Append(slot, entries) => {
                batch.add_entries::<Entries>((*slot).into(), entries)?
            }
            LogOp::Put(slot, key, value) => batch.put((*slot).into(), vec![*key], value.clone())?,
            LogOp::Trim(slot, index) => {
                batch.add_command((*slot).into(), Command::Compact { index: index + 1 })
            }
            LogOp::Remove(slot) => batch.add_command((*slot).into(), Command::Clean),
        }
    }
    Ok(batch)
}

impl LogStore for Wal {
    fn write(&self, ops: &[LogOp]) -> Result<(), DiskError> {
        self.with(|files| {
            let mut revived = self.revived();
            let trims =
                Vec::from_iter(revived.iter().map(|(slot, last)| LogOp::Trim(*slot, *last)));
            files.write(trims.iter().chain(ops))?;
            revived.clear();
            Ok(())
        })
    }

    fn slots(&self) -> Vec<Slot> {
        let mut slots: Vec<_> = self.with(|files| files.slots().collect());
        slots.sort_unstable();
        slots
    }

    fn get(&self, slot: Slot, key: u8) -> Option<Vec<u8>> {
        self.with(|files| files.engine.get(slot.into(), &[key]))
    }

    fn span(&self, slot: Slot) -> Option<Range<u64>> {
        self.with(|files| files.span(slot))
    }

    fn entries(
        &self,
        slot: Slot,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, DiskError> {
        self.with(|files| files.entries(slot, indexes, max_bytes))
    }

    fn purge(&self) -> Result<(), DiskError> {
        if self.has_failed_a_purge.swap(false, Relaxed) {
            self.open_again()?;
        }
        self.with(Files::purge).inspect_err(|_| self.has_failed_a_purge.store(true, Relaxed))
    }

    fn space(&self) -> Result<Space, DiskError> {
        let log_bytes = self.with(|files| files.engine.get_used_size()) as u64;
        Ok(Space { free_bytes: self.with(|files| files.spares.restock())?, log_bytes })
    }
}

#[cfg(test)]
mod tests;
