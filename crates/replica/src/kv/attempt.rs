//! Reading a replica without waiting for the disk.
//!
//! Within an *attempt*, a read that memory can't answer is a *miss*: it comes back empty, and is noted.
//! Whatever the attempt computed is then thrown away. Another thread loads what was missed, and the
//! attempt is made again. A read that fails is not loaded, so no attempt ever goes on from one.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;

use super::Page;
use crate::DiskError;
use crate::disk::{Miss, Slot, StateStore, read_twice};
use crate::read_watch::ReadWatch;

/// A scan that has missed loads this much, which seldom leaves its next page to miss too.
pub(super) const SCAN_BYTES: usize = 128 << 10;

thread_local! {
    /// It belongs to the thread, since a [`History`](super::History) that is made during an attempt
    /// may be read in it, or be sent to a thread that can wait.
    static ATTEMPT: RefCell<Option<Attempt>> = const { RefCell::new(None) };
}

struct Attempt {
    loaded: Loaded,
    missed: Vec<Read>,
}

/// One read of what has been flushed.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Read {
    Key(Bytes),
    Scan { prefix: Bytes, after: Option<Bytes> },
    Records { log: u64, from: u64, to: u64, max_bytes: usize },
}

#[derive(Clone)]
pub(super) enum Found {
    Value(Option<Bytes>),
    /// The first pairs of a scan, and whether those are all.
    Pairs(Arc<[(Bytes, Bytes)]>, bool),
    Records(Vec<(u64, Bytes)>),
}

/// What earlier attempts have found in the cache, or had loaded for them. Unlike the cache it evicts
/// nothing, so every attempt gets further than the last. It is also much quicker to search.
#[derive(Default)]
pub struct Loaded {
    /// It holds for one replica until its next flush ends.
    version: Option<Version>,
    found: BTreeMap<Read, Found>,
    pub(super) failed: Vec<(Read, DiskError)>,
    bytes: usize,
}

/// Names what one replica has flushed, by its address.
pub(super) type Version = Arc<()>;

/// The reads that an attempt has missed.
pub struct Load {
    pub(super) store: Arc<dyn StateStore>,
    pub(super) slot: Slot,
    pub(super) reads: Vec<Read>,
    pub(super) loaded: Loaded,
    pub(super) watch: ReadWatch,
}

/// Runs `attempt`, and returns the reads that it missed. Its result is good only if there are none.
pub(super) fn run<R>(loaded: &mut Loaded, attempt: impl FnOnce() -> R) -> (R, Vec<Read>) {
    /// Ends the attempt even if it panics.
    struct End;
    impl Drop for End {
        fn drop(&mut self) {
            ATTEMPT.take();
        }
    }
    ATTEMPT.set(Some(Attempt { loaded: std::mem::take(loaded), missed: Vec::new() }));
    let _end = End;
    let result = attempt();
    let mut ended = ATTEMPT.take().expect("attempts don't nest");
    *loaded = ended.loaded;
    ended.missed.sort_unstable();
    ended.missed.dedup();
    (result, ended.missed)
}

pub(super) fn is_on() -> bool {
    ATTEMPT.with_borrow(Option::is_some)
}

pub(super) fn has_missed() -> bool {
    ATTEMPT.with_borrow(|attempt| attempt.as_ref().is_some_and(|it| !it.missed.is_empty()))
}

fn recall(read: impl FnOnce() -> Read) -> Option<Found> {
    ATTEMPT.with_borrow(|attempt| {
        let found = &attempt.as_ref()?.loaded.found;
        if found.is_empty() { None } else { found.get(&read()).cloned() }
    })
}

fn remember(read: impl FnOnce() -> (Read, Found)) {
    ATTEMPT.with_borrow_mut(|attempt| {
        if let Some(attempt) = attempt {
            let (read, found) = read();
            attempt.loaded.insert(read, found);
        }
    });
}

fn miss(read: Read) -> Miss {
    ATTEMPT.with_borrow_mut(|attempt| attempt.as_mut().map(|it| it.missed.push(read)));
    Miss
}

/// As [`StateStore::get`], from memory. Outside an attempt, that is the cache alone.
pub(super) fn get(store: &dyn StateStore, slot: Slot, key: &[u8]) -> Result<Option<Bytes>, Miss> {
    let read = || Read::Key(Bytes::copy_from_slice(key));
    match recall(read) {
        Some(Found::Value(value)) => Ok(value),
        _ => {
            let value = store.cache().get(slot, key).map_err(|Miss| miss(read()))?;
            remember(|| (read(), Found::Value(value.clone())));
            Ok(value)
        }
    }
}

/// As [`StateStore::scan`], from memory.
pub(super) fn scan(
    store: &dyn StateStore,
    slot: Slot,
    prefix: &[u8],
    after: Option<&[u8]>,
    visit: &mut dyn FnMut(Bytes, Bytes) -> bool,
) -> Result<(), Miss> {
    let mut after = after.map(Bytes::copy_from_slice);
    loop {
        let read = || Read::Scan { prefix: Bytes::copy_from_slice(prefix), after: after.clone() };
        match recall(read) {
            Some(Found::Pairs(pairs, is_all)) => {
                if !pairs.iter().all(|(key, value)| visit(key.clone(), value.clone())) || is_all {
                    return Ok(());
                }
                after = pairs.last().map(|(key, _)| key.clone());
            }
            _ => {
                let (from, mut pairs, mut is_all) =
                    (start(prefix, after.as_deref()), Vec::new(), true);
                let outcome = store.cache().scan(slot, prefix, from, &mut |key, value| {
                    pairs.push((key.clone(), value.clone()));
                    is_all = visit(key, value);
                    is_all
                });
                outcome.map_err(|Miss| miss(read()))?;
                remember(|| (read(), Found::Pairs(pairs.into(), is_all)));
                return Ok(());
            }
        }
    }
}

/// As [`StateStore::records`], from memory.
pub(super) fn records(
    store: &dyn StateStore,
    (slot, log): (Slot, u64),
    positions: Range<u64>,
    page: &mut Page,
) -> Result<(), Miss> {
    let (from, to, max_bytes) = (positions.start, positions.end, page.room_bytes);
    let read = || Read::Records { log, from, to, max_bytes };
    match recall(read) {
        Some(Found::Records(records)) => {
            records.into_iter().all(|(pos, record)| page.push(pos, record));
            Ok(())
        }
        _ => {
            let push = &mut |pos, record| page.push(pos, record);
            store.cache().records(slot, log, positions, push).map_err(|Miss| miss(read()))
        }
    }
}

/// Where a scan begins.
pub(super) fn start<'a>(prefix: &'a [u8], after: Option<&'a [u8]>) -> Bound<&'a [u8]> {
    after.map_or(Bound::Included(prefix), Bound::Excluded)
}

impl Read {
    /// Keys are cached, so a miss says that the cache is cold. History is not.
    pub(crate) fn is_of_keys(&self) -> bool {
        !matches!(self, Self::Records { .. })
    }

    fn run(&self, store: &dyn StateStore, slot: Slot) -> Result<Found, DiskError> {
        match self {
            Self::Key(key) => store.get(slot, key).map(Found::Value),
            Self::Scan { prefix, after } => {
                let (mut pairs, mut bytes) = (Vec::new(), 0);
                store.scan(slot, prefix, start(prefix, after.as_deref()), &mut |key, value| {
                    bytes += key.len() + value.len();
                    pairs.push((key, value));
                    bytes < SCAN_BYTES
                })?;
                Ok(Found::Pairs(pairs.into(), bytes < SCAN_BYTES))
            }
            &Self::Records { log, from, to, max_bytes } => {
                let mut page = Page::new(max_bytes);
                store.records(slot, log, from..to, &mut |pos, record| page.push(pos, record))?;
                Ok(Found::Records(page.records))
            }
        }
    }
}

impl Found {
    fn bytes(&self) -> usize {
        match self {
            Self::Value(value) => value.as_ref().map_or(0, Bytes::len),
            Self::Pairs(pairs, _) => pairs.iter().map(|(key, it)| key.len() + it.len()).sum(),
            Self::Records(records) => records.iter().map(|(_, record)| record.len()).sum(),
        }
    }
}

impl Loaded {
    /// The reads that have ended, well or badly.
    pub(crate) fn reads(&self) -> impl Iterator<Item = &Read> {
        self.found.keys().chain(self.failed.iter().map(|(read, _)| read))
    }

    /// The reads of `version` that have failed.
    pub(super) fn take_failed(&mut self, version: &Version) -> Vec<(Read, DiskError)> {
        let failed = std::mem::take(&mut self.failed);
        if self.is_of(version) { failed } else { Vec::new() }
    }

    /// Roughly the memory that it takes.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes + self.found.len() * size_of::<(Read, Found)>()
    }

    pub(crate) fn clear(&mut self) {
        (self.found, self.bytes) = Default::default();
    }

    /// Takes in what `other` has, if that is of the same version.
    pub(crate) fn extend(&mut self, other: Self) {
        if other.version.as_ref().is_some_and(|version| self.is_of(version)) {
            self.bytes += other.bytes;
            self.found.extend(other.found);
        }
    }

    /// Forgets everything, unless it is of `version`.
    pub(super) fn align(&mut self, version: &Version) {
        if !self.is_of(version) {
            *self = Self { version: Some(version.clone()), ..Self::default() };
        }
    }

    pub(super) fn insert(&mut self, read: Read, found: Found) {
        self.bytes += found.bytes();
        self.found.insert(read, found);
    }

    fn is_of(&self, version: &Version) -> bool {
        self.version.as_ref().is_some_and(|own| Arc::ptr_eq(own, version))
    }
}

impl Load {
    pub(crate) fn reads(&self) -> usize {
        self.reads.len()
    }

    /// Waits for the disk.
    pub fn run(self) -> Loaded {
        let Self { store, slot, reads, mut loaded, watch } = self;
        for read in reads {
            match watch.time(|| read_twice(|| read.run(&*store, slot))) {
                Ok(found) => loaded.insert(read, found),
                Err(error) => {
                    if matches!(error, DiskError::Failed(_)) {
                        let (store, read) = (store.clone(), read.clone());
                        watch.note_failure(move || {
                            matches!(read.run(&*store, slot), Err(DiskError::Failed(_)))
                        });
                    }
                    loaded.failed.push((read, error));
                }
            }
        }
        loaded
    }
}

impl fmt::Debug for Load {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Load").field(&self.reads.len()).finish()
    }
}

impl fmt::Debug for Loaded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Loaded").field(&self.found.len()).finish()
    }
}
