//! One group's part of the shared log, as Raft reads it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::disk::{LogOp, LogStore, Slot, Space};
use crate::old_entries::OldEntries;
use crate::room::Room;
use crate::stored::{self, KEPT_KEY, Position, ReplicaId};

/// Applied entries stay in memory for slow followers up to this size.
const CACHE_BYTES: usize = 256 << 10;
/// Reading one entry back means reading the whole write that it was part of.
const READ_ENTRIES: u64 = 256;
/// The sizes of entries that have left the cache are added up in runs of about this size.
const RUN_BYTES: u64 = 16 << 10;

/// For whom flushed entries are kept. A backup's copy takes no room on any node, so it gives way first.
#[derive(Clone, Copy)]
pub(crate) enum Keep {
    ForAll,
    ForReplicas,
    Nothing,
}

/// Recent entries are in memory, always including all that are not yet applied. Older ones are read
/// back only for a follower that is behind, on another thread.
pub(super) struct Log {
    pub initial: RaftState,
    pub store: Arc<dyn LogStore>,
    pub slot: Slot,
    pub trimmed: Position,
    /// The entry before the first cached one.
    pub before: Position,
    pub cache: VecDeque<Entry>,
    pub cache_bytes: usize,
    /// The last index and the size of each run of entries between `trimmed` and `before`.
    pub runs: VecDeque<(u64, u64)>,
    /// The last entry of each term that ends between `trimmed` and `before`.
    pub term_ends: VecDeque<Position>,
    /// The first old entry that a follower waits for.
    pub wanted: Cell<Option<u64>>,
    /// Set only while they are being sent.
    pub old: Option<OldEntries>,
    /// Followers that need entries which are gone.
    pub stranded: RefCell<BTreeSet<ReplicaId>>,
}

impl Log {
    pub(super) fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        while let Some(replaced) = self.cache.pop_back_if(|entry| entry.index >= first.index) {
            self.cache_bytes -= replaced.data.len();
        }
        self.cache_bytes += entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        self.cache.extend(entries.iter().cloned());
    }

    pub(super) fn cached(&self, index: u64) -> Option<&Entry> {
        self.cache.get(index.checked_sub(self.before.index + 1)? as usize)
    }

    /// Drops cached entries that are applied, and that either no follower needs or don't fit.
    pub(super) fn evict(&mut self, applied: u64, shared: u64) {
        while let Some(entry) = self.cache.pop_front_if(|entry| {
            entry.index <= applied && (entry.index <= shared || self.cache_bytes > CACHE_BYTES)
        }) {
            self.cache_bytes -= entry.data.len();
            let (_, bytes) = self.runs.pop_back_if(|run| run.1 < RUN_BYTES).unwrap_or_default();
            self.runs.push_back((entry.index, bytes + entry.data.len() as u64));
            self.term_ends.extend((entry.term != self.before.term).then_some(self.before));
            self.before = Position { term: entry.term, index: entry.index };
        }
    }

    /// Finds where each term ends among the entries that are only on the disk. Those that can't be
    /// read count as trimmed.
    pub(super) fn find_terms(&mut self) {
        let mut start = self.trimmed;
        while start.term != self.before.term {
            let Some((end, next)) = self.end_of_term(start) else {
                self.trimmed = self.before;
                return self.term_ends.clear();
            };
            self.term_ends.push_back(end);
            start = next;
        }
    }

    /// The write that tells the next start the size of the entries after `after`, up to `flushed`.
    pub(super) fn note_size(&self, after: u64, flushed: u64) -> LogOp {
        let after = after.max(self.trimmed.index);
        let note = (after, flushed, self.bytes_between(after, flushed));
        LogOp::Put(self.slot, KEPT_KEY, stored::encode(&note))
    }

    /// Finds the size of the entries that are only on the disk. Without a note of it, that takes reading
    /// them, so they count as endless unless space is short and they are small enough to be spared.
    pub(super) fn find_size(&mut self, reserve_bytes: u64) {
        let (after, last) = (self.trimmed.index, self.before.index);
        let read = || {
            let Space { free_bytes, log_bytes } =
                (after < last).then(|| self.store.space())?.ok()?;
            let room = Room { free_bytes, unflushed_bytes: 0, reserve_bytes };
            (log_bytes > room.most_log_bytes() / 2).then_some(())?;
            let most_bytes = room.least_kept_bytes() as usize;
            self.store.entries(self.slot, after + 1..last + 1, most_bytes).ok()
        };
        let noted = || stored::decode(&self.store.get(self.slot, KEPT_KEY)?).ok();
        let (from, _, bytes): (u64, u64, u64) = read()
            .filter(|entries| entries.last().is_some_and(|it| it.index == last))
            .map(|entries| (after, last, entries.iter().map(|it| it.data.len() as u64).sum()))
            .or_else(noted)
            .filter(|(_, until, _)| *until == last)
            .unwrap_or((after, last, u64::MAX));
        self.runs.extend([(from, u64::MAX), (last, bytes)]);
    }

    /// The last entry with the term of `from`, and the one after it.
    fn end_of_term(&self, from: Position) -> Option<(Position, Position)> {
        let (mut low, mut high) = (from, self.before);
        while low.index + 1 < high.index {
            let index = low.index.midpoint(high.index);
            let term = self.store.entries(self.slot, index..index + 1, 0).ok()?.first()?.term;
            *if term == from.term { &mut low } else { &mut high } = Position { term, index };
        }
        Some((low, high))
    }

    pub(super) fn trim(&mut self, to: Position) {
        self.evict(to.index, to.index);
        self.trimmed = to;
        self.term_ends.retain(|end| end.index > to.index);
        self.runs.retain(|(last, _)| *last > to.index);
    }

    /// At least the size of the entries after `after`, up to `until`.
    pub(super) fn bytes_between(&self, after: u64, until: u64) -> u64 {
        if until <= after {
            return 0;
        }
        let cached = self.cache.iter().take_while(|entry| entry.index <= until);
        let sizes =
            self.runs.iter().copied().chain(cached.map(|it| (it.index, it.data.len() as u64)));
        sizes.filter(|(last, _)| *last > after).map(|(_, bytes)| bytes).fold(0, u64::saturating_add)
    }

    /// The read that a follower waits for, if one does.
    pub(super) fn take_wanted(&self) -> Option<OldEntries> {
        let from = self.wanted.take()?;
        let until = (self.before.index + 1).min(from + READ_ENTRIES);
        Some(OldEntries { slot: self.slot, indexes: from..until, entries: Vec::new() })
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let max_bytes = max_size.into().map_or(usize::MAX, |size| size as usize);
        if low <= self.trimmed.index {
            return Err(StorageError::Compacted.into());
        }
        if low <= self.before.index {
            let Some(old) = self.old.as_ref().filter(|old| old.indexes.start == low) else {
                self.wanted.set(self.wanted.get().or(Some(low)));
                return Err(StorageError::LogTemporarilyUnavailable.into());
            };
            // Entries that can't be read count as trimmed: the follower then gets a copy instead.
            let mut entries: Vec<_> =
                old.entries.iter().take((high - low) as usize).cloned().collect();
            raft::util::limit_size(&mut entries, Some(max_bytes as u64));
            return if entries.is_empty() {
                Err(StorageError::Compacted.into())
            } else {
                Ok(entries)
            };
        }
        let offset = |index| (index - self.before.index - 1) as usize;
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let before = bytes;
            bytes += entry.data.len();
            before == 0 || bytes <= max_bytes
        };
        Ok(self.cache.range(offset(low)..offset(high)).take_while(fits).cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index > self.before.index {
            return self
                .cached(index)
                .map(|entry| entry.term)
                .ok_or(StorageError::Unavailable.into());
        }
        match index {
            _ if index == self.before.index => Ok(self.before.term),
            _ if index < self.trimmed.index => Err(StorageError::Compacted.into()),
            _ if index == self.trimmed.index => Ok(self.trimmed.term),
            _ => {
                let at = self.term_ends.partition_point(|end| end.index < index);
                Ok(self.term_ends.get(at).unwrap_or(&self.before).term)
            }
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.trimmed.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.before.index + self.cache.len() as u64)
    }

    /// Shards are streamed outside Raft, so this only notes who needs one.
    fn snapshot(&self, _: u64, to: u64) -> raft::Result<Snapshot> {
        self.stranded.borrow_mut().insert(to);
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
