//! One group's part of the shared log, as Raft reads it.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use raft::eraftpb::{Entry, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::disk::{LogStore, Slot};
use crate::stored::{Position, ReplicaId};

/// Applied entries stay in memory for slow followers up to this size.
const CACHE_BYTES: usize = 256 << 10;

/// Recent entries are in memory, always including all that are not yet applied. Older ones are read
/// back only for a follower that is behind.
pub(super) struct Log {
    pub initial: RaftState,
    pub store: Arc<dyn LogStore>,
    pub slot: Slot,
    pub read_budget_bytes: Arc<AtomicI64>,
    pub trimmed: Position,
    /// The entry before the first cached one.
    pub before: Position,
    pub cache: VecDeque<Entry>,
    pub cache_bytes: usize,
    /// A read had to wait for the budget.
    pub starved: Cell<bool>,
    /// A follower that needs entries which are gone.
    pub stranded: Cell<Option<ReplicaId>>,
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

    /// Drops cached entries that are applied, and that either no follower needs or don't fit.
    pub(super) fn evict(&mut self, applied: u64, shared: u64) {
        while let Some(entry) = self.cache.pop_front_if(|entry| {
            entry.index <= applied && (entry.index <= shared || self.cache_bytes > CACHE_BYTES)
        }) {
            self.cache_bytes -= entry.data.len();
            self.before = Position { term: entry.term, index: entry.index };
        }
    }

    /// Entries that can't be read count as trimmed: the follower then gets a copy instead.
    fn read(&self, low: u64, high: u64, max_bytes: usize) -> raft::Result<Vec<Entry>> {
        let entries = self.store.entries(self.slot, low..high, max_bytes).ok();
        entries.filter(|entries| !entries.is_empty()).ok_or(StorageError::Compacted.into())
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
            if self.read_budget_bytes.load(Ordering::Relaxed) <= 0 {
                self.starved.set(true);
                return Err(StorageError::LogTemporarilyUnavailable.into());
            }
            let entries =
                self.read(low, high.min(self.before.index + 1).min(low + 48), max_bytes)?;
            // Reading one entry back means reading the whole write that it was part of.
            let cost_bytes: usize = entries.iter().map(|entry| entry.data.len() + 1024).sum();
            self.read_budget_bytes.fetch_sub(cost_bytes as i64, Ordering::Relaxed);
            return Ok(entries);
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
            let entry = self.cache.get((index - self.before.index - 1) as usize);
            return entry.map(|entry| entry.term).ok_or(StorageError::Unavailable.into());
        }
        match index {
            _ if index == self.before.index => Ok(self.before.term),
            _ if index < self.trimmed.index => Err(StorageError::Compacted.into()),
            _ if index == self.trimmed.index || self.trimmed.term == self.before.term => {
                Ok(self.trimmed.term)
            }
            _ => Ok(self.read(index, index + 1, 0)?[0].term),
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
        self.stranded.set(Some(to));
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
