//! Where a device keeps its state: two ordered key-value spaces, written a batch at a time.

mod atomic;
mod db;
mod memory;
mod sqlite;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Bound;

pub(crate) use db::{Db, Key, Table};
pub use memory::MemoryStorage;
pub use sqlite::HomeStorage;

use crate::Error;

/// The two halves of a device's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Space {
    /// What cannot be fetched again: the device's keys, its account, the cluster, unsettled sends.
    Vault = 0,
    /// What the store can rebuild. It may vanish whenever the device is closed.
    Cache = 1,
}

/// The end of a range that a scan starts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Lowest key first.
    Forward,
    /// Highest key first.
    Backward,
}

/// A range of keys.
pub type Range<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

/// Keys with their values, in the order of a scan.
pub type Rows = Vec<(Vec<u8>, Vec<u8>)>;

/// Writes to one space. `None` deletes the key.
pub type Batch = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// An ordered key-value store with atomic, durable batches.
pub trait Storage: Send {
    /// The value under `key`.
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Vec<u8>>, Error>;

    /// Up to `limit` rows of `range`, which is never inverted.
    fn scan(
        &self,
        space: Space,
        range: Range<'_>,
        direction: Direction,
        limit: usize,
    ) -> Result<Rows, Error>;

    /// Applies all of `batch` durably, or none of it.
    fn commit(&mut self, space: Space, batch: Batch) -> Result<(), Error>;

    /// Overwrites whatever is left of values that were deleted from the vault.
    fn scrub(&mut self) -> Result<(), Error> {
        Ok(())
    }

    /// What to call this storage in an error message.
    fn location(&self) -> String;
}

/// Scans as if `writes` had been applied. `stored` gives so many rows of the range without them.
fn scan_through(
    writes: &Batch,
    range: Range<'_>,
    direction: Direction,
    limit: usize,
    stored: impl FnOnce(usize) -> Result<Rows, Error>,
) -> Result<Rows, Error> {
    // Writes past the `limit`th put cannot affect the answer; deletions before it each may hide
    // one stored row.
    let mut overlay = writes.range::<[u8], _>(range);
    let (mut written, mut puts) = (Vec::new(), 0);
    while puts < limit {
        let next = match direction {
            Direction::Forward => overlay.next(),
            Direction::Backward => overlay.next_back(),
        };
        let Some((key, value)) = next else { break };
        puts += usize::from(value.is_some());
        written.push((key, value));
    }
    let stored = stored(limit.saturating_add(written.len() - puts))?;
    if written.is_empty() {
        return Ok(stored);
    }
    let mut merged = BTreeMap::from_iter(stored);
    for (key, value) in written {
        match value {
            Some(value) => merged.insert(key.clone(), value.clone()),
            None => merged.remove(key),
        };
    }
    Ok(take(merged.into_iter(), direction, limit))
}

/// Takes `limit` items from one end of an ordered iterator.
fn take<I: DoubleEndedIterator>(items: I, direction: Direction, limit: usize) -> Vec<I::Item> {
    match direction {
        Direction::Forward => items.take(limit).collect(),
        Direction::Backward => items.rev().take(limit).collect(),
    }
}
