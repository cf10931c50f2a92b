//! Storage in memory, for load generators, simulators and tests.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use super::{Batch, Direction, Range, Rows, Space, Storage, take};
use crate::Error;

/// A disk that lives in memory. Clones share it, so a device can be closed and opened again.
#[derive(Clone, Default)]
pub struct MemoryStorage(Arc<Mutex<Disk>>);

type Blob = Box<[u8]>;

#[derive(Clone, Default)]
struct Disk {
    spaces: [BTreeMap<Blob, Blob>; 2],
    commits_left: Option<u64>,
    rows_scanned: usize,
}

impl MemoryStorage {
    /// An independent copy, as if the device's folder had been copied.
    #[must_use]
    pub fn snapshot(&self) -> Self {
        Self(Arc::new(Mutex::new(self.disk().clone())))
    }

    /// Deletes the cache. The device must be closed.
    pub fn clear_cache(&self) {
        self.disk().spaces[Space::Cache as usize].clear();
    }

    /// Makes the disk full after so many more commits, or with `None` frees it.
    pub fn fill_after(&self, commits: Option<u64>) {
        self.disk().commits_left = commits;
    }

    /// How many rows all scans have returned.
    pub fn rows_scanned(&self) -> usize {
        self.disk().rows_scanned
    }

    fn disk(&self) -> MutexGuard<'_, Disk> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl fmt::Debug for MemoryStorage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("MemoryStorage")
    }
}

impl Storage for MemoryStorage {
    fn get(&self, space: Space, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        Ok(self.disk().spaces[space as usize].get(key).map(|value| value.to_vec()))
    }

    fn scan(
        &self,
        space: Space,
        range: Range<'_>,
        direction: Direction,
        limit: usize,
    ) -> Result<Rows, Error> {
        let mut disk = self.disk();
        let rows = disk.spaces[space as usize].range::<[u8], _>(range);
        let rows = take(rows.map(|(key, value)| (key.to_vec(), value.to_vec())), direction, limit);
        disk.rows_scanned += rows.len();
        Ok(rows)
    }

    fn commit(&mut self, space: Space, batch: Batch) -> Result<(), Error> {
        let mut disk = self.disk();
        match &mut disk.commits_left {
            Some(0) => return Err(Error::disk(self.location(), "the disk is full")),
            Some(left) => *left -= 1,
            None => {}
        }
        let rows = &mut disk.spaces[space as usize];
        for (key, value) in batch {
            match value {
                Some(value) => rows.insert(key.into(), value.into()),
                None => rows.remove(key.as_slice()),
            };
        }
        Ok(())
    }

    fn location(&self) -> String {
        "memory".to_owned()
    }
}
