//! One replica's stored state: recent writes in memory, over what has been flushed.

use std::ops::{Bound, Range};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use crate::disk::{Keys, Piece, Records, Slot, StateStore, View};
use crate::{DiskError, MemoryDisk};

/// A shard's ordered keys and write-once history.
///
/// Reads can't fail here. If the disk is damaged they come back empty, and the host throws away
/// whatever was computed from them along with the replica.
pub struct Kv {
    fresh: Keys,
    sealed: Arc<Keys>,
    history: History,
}

/// Reads one replica's history from any thread. It sees every record as soon as it is appended.
#[derive(Clone)]
pub struct History(Arc<Shared>);

/// The replica is damaged or no longer on this node. Another replica can serve the read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node no longer has a readable replica of the shard")]
pub struct HistoryError;

struct Shared {
    slot: Slot,
    store: Arc<dyn StateStore>,
    tail: Mutex<Tail>,
    lost: AtomicBool,
}

#[derive(Default)]
struct Tail {
    fresh: Records,
    sealed: Arc<Records>,
}

impl Kv {
    /// An empty store that is never flushed, for testing a machine alone.
    pub fn in_memory() -> Self {
        Self::new(MemoryDisk::new().disk().state, 0)
    }

    /// The value under `key`.
    pub fn get(&self, key: &[u8]) -> Option<Bytes> {
        if let Some(recent) = self.fresh.get(key).or_else(|| self.sealed.get(key)) {
            return recent.clone();
        }
        let shared = &self.history.0;
        shared.checked(shared.store.get(shared.slot, key)).ok().flatten()
    }

    /// Sets the value under `key`, which must be shorter than 60,000 bytes.
    pub fn put(&mut self, key: &[u8], value: impl Into<Bytes>) {
        self.fresh.insert(Bytes::copy_from_slice(key), Some(value.into()));
    }

    /// Removes `key`.
    pub fn delete(&mut self, key: &[u8]) {
        self.fresh.insert(Bytes::copy_from_slice(key), None);
    }

    /// The first `limit` pairs, in key order, whose keys start with `prefix` and are above `after`.
    pub fn scan(&self, prefix: &[u8], after: Option<&[u8]>, limit: usize) -> Vec<(Bytes, Bytes)> {
        let from =
            after.filter(|key| *key >= prefix).map_or(Bound::Included(prefix), Bound::Excluded);
        if after.is_some_and(|key| key > prefix && !key.starts_with(prefix)) {
            return Vec::new();
        }
        let mut found = Keys::new();
        for layer in [&self.fresh, &*self.sealed] {
            let mut live = 0;
            for (key, value) in layer.range::<[u8], _>((from, Bound::Unbounded)) {
                if live == limit || !key.starts_with(prefix) {
                    break;
                }
                live += usize::from(
                    found.entry(key.clone()).or_insert_with(|| value.clone()).is_some(),
                );
            }
        }
        let shared = &self.history.0;
        let mut live = 0;
        let outcome = shared.store.scan(shared.slot, prefix, from, &mut |key, value| {
            live += usize::from(found.entry(key).or_insert(Some(value)).is_some());
            live < limit
        });
        shared.checked(outcome).ok();
        found.into_iter().filter_map(|(key, value)| Some((key, value?))).take(limit).collect()
    }

    /// Adds a record for good. Within a log, each position must be above all earlier ones.
    pub fn append(&mut self, log: u64, pos: u64, record: Bytes) {
        self.history.0.tail().fresh.insert((log, pos), record);
    }

    /// The record at one position.
    pub fn record(&self, log: u64, pos: u64) -> Option<Bytes> {
        self.records(log, pos..pos.saturating_add(1), 0).pop().map(|(_, record)| record)
    }

    /// As [`History::records`].
    pub fn records(&self, log: u64, positions: Range<u64>, max_bytes: usize) -> Vec<(u64, Bytes)> {
        self.history
            .records(log, positions, max_bytes)
            .inspect_err(|_| self.mark_lost())
            .unwrap_or_default()
    }

    /// A handle that reads this replica's history from other threads.
    pub fn history(&self) -> History {
        self.history.clone()
    }

    pub(crate) fn new(store: Arc<dyn StateStore>, slot: Slot) -> Self {
        let shared = Shared { slot, store, tail: Mutex::default(), lost: AtomicBool::new(false) };
        Self { fresh: Keys::new(), sealed: Arc::default(), history: History(Arc::new(shared)) }
    }

    pub(crate) fn slot(&self) -> Slot {
        self.history.0.slot
    }

    /// Whether a read has failed, here or on another thread.
    pub(crate) fn is_lost(&self) -> bool {
        self.history.0.lost.load(Ordering::Acquire)
    }

    pub(crate) fn mark_lost(&self) {
        self.history.0.lost.store(true, Ordering::Release);
    }

    /// Freezes the recent writes for a flush. They stay readable until [`Kv::release`].
    pub(crate) fn seal(&mut self) -> (Arc<Keys>, Arc<Records>) {
        self.sealed = Arc::new(std::mem::take(&mut self.fresh));
        let mut tail = self.history.0.tail();
        tail.sealed = Arc::new(std::mem::take(&mut tail.fresh));
        (self.sealed.clone(), tail.sealed.clone())
    }

    /// Everything, flushed or not, as it is now.
    pub(crate) fn view(&self) -> View {
        if self.is_lost() {
            return Box::new(std::iter::once(Err(DiskError::Damaged(
                "an earlier read failed".into(),
            ))));
        }
        let shared = &self.history.0;
        let mut keys = Keys::clone(&self.sealed);
        keys.append(&mut self.fresh.clone());
        let (mut fresh, sealed) = {
            let tail = shared.tail();
            (tail.fresh.clone(), tail.sealed.clone())
        };
        fresh.append(&mut Records::clone(&sealed));
        let live =
            keys.iter().filter_map(|(key, value)| Some(Piece::Key(key.clone(), value.clone()?)));
        let records = fresh.into_iter().map(|((log, pos), record)| Piece::Record(log, pos, record));
        let recent: Vec<_> = live.chain(records).map(Ok).collect();
        // A flush under way may or may not have put the sealed writes in the store.
        let flushed = shared.store.view(shared.slot).filter(move |piece| match piece {
            Ok(Piece::Key(key, _)) => !keys.contains_key(key),
            Ok(Piece::Record(log, pos, _)) => !sealed.contains_key(&(*log, *pos)),
            Err(_) => true,
        });
        Box::new(flushed.chain(recent))
    }

    /// Forgets the sealed writes, which the store now has.
    pub(crate) fn release(&mut self) {
        self.sealed = Arc::default();
        self.history.0.tail().sealed = Arc::default();
    }
}

impl Drop for Kv {
    fn drop(&mut self) {
        self.mark_lost();
    }
}

impl History {
    /// A log's records within `positions`, in order, up to and including the one that reaches
    /// `max_bytes`.
    pub fn records(
        &self,
        log: u64,
        positions: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<(u64, Bytes)>, HistoryError> {
        if positions.is_empty() {
            return Ok(Vec::new());
        }
        // Memory first: a flush that ends in between then shows a record twice, not never.
        let mut recent = Page::new(max_bytes);
        {
            let tail = self.0.tail();
            let keys = (log, positions.start)..(log, positions.end);
            let mut both = tail.sealed.range(keys.clone()).chain(tail.fresh.range(keys));
            both.all(|(&(_, pos), record)| recent.push(pos, record.clone()));
        }
        let flushed =
            positions.start..recent.records.first().map_or(positions.end, |(pos, _)| *pos);
        let mut page = Page::new(max_bytes);
        if !flushed.is_empty() {
            let push = &mut |pos, record| page.push(pos, record);
            match self.0.store.records(self.0.slot, log, flushed, push) {
                // Running out of open files, say, is no reason to rebuild the replica.
                Err(DiskError::Failed(_)) => return Err(HistoryError),
                outcome => self.0.checked(outcome)?,
            }
        }
        recent.records.into_iter().all(|(pos, record)| page.push(pos, record));
        if self.0.lost.load(Ordering::Acquire) { Err(HistoryError) } else { Ok(page.records) }
    }
}

impl std::fmt::Debug for History {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("History").field(&self.0.slot).finish()
    }
}

impl Shared {
    fn tail(&self) -> MutexGuard<'_, Tail> {
        self.tail.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn checked<T>(&self, outcome: Result<T, DiskError>) -> Result<T, HistoryError> {
        outcome.map_err(|error| {
            if !self.lost.swap(true, Ordering::AcqRel) {
                tracing::error!(%error, "a replica can't be read");
            }
            HistoryError
        })
    }
}

/// Records collected up to a size.
struct Page {
    records: Vec<(u64, Bytes)>,
    room_bytes: usize,
}

impl Page {
    fn new(max_bytes: usize) -> Self {
        Self { records: Vec::new(), room_bytes: max_bytes.max(1) }
    }

    /// Takes the record if there is room, and says whether there is room for another.
    fn push(&mut self, pos: u64, record: Bytes) -> bool {
        if self.room_bytes > 0 {
            self.room_bytes = self.room_bytes.saturating_sub(record.len());
            self.records.push((pos, record));
        }
        self.room_bytes > 0
    }
}
