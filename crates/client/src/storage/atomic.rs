//! One transaction over both spaces, each of which commits by itself.
//!
//! A transaction that writes to both puts the cache's batch into the vault's, as a redo record. The
//! vault's commit decides it. Until the cache has taken its batch, reads see that batch over the
//! cache, and no other transaction commits.
//!
//! The cache may be deleted, or put back from a copy, while the device is closed. So each of its
//! commits leaves a version that no other has, and a redo record holds only for the version that it names.

use std::mem;

use bytes::Bytes;
use lanternpost_wire::to_bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Batch, Direction, Range, Rows, Space, Storage, scan_through};
use crate::Error;

/// The key of the cache's version.
const VERSION: [u8; 1] = [160];
/// The key of the vault's [`Redo`], if it has one.
const REDO: [u8; 1] = [161];

#[derive(Serialize, Deserialize)]
struct Redo {
    /// The version of the cache that lacks these writes and nothing else.
    base: u64,
    writes: Vec<(Bytes, Option<Bytes>)>,
}

pub(super) struct Atomic {
    storage: Box<dyn Storage>,
    /// `None` for a cache that is new, or was last written by a release before 0.5.0.
    version: Option<u64>,
    next_version: u64,
    /// What the vault has committed for the cache, and the cache has not taken yet.
    unapplied: Batch,
    may_have_redo: bool,
}

impl Atomic {
    /// `first_version` must be random. Call [`recover`](Self::recover) before anything else.
    pub(super) fn new(storage: Box<dyn Storage>, first_version: u64) -> Self {
        let unapplied = Batch::new();
        Self { storage, version: None, next_version: first_version, unapplied, may_have_redo: true }
    }

    /// Takes up a transaction that was cut short. It only reads, so it works on a full disk.
    pub(super) fn recover(&mut self) -> Result<(), Error> {
        self.version = self.record(Space::Cache, &VERSION)?;
        if let Some(version) = self.version
            && let Some(Redo { base, writes }) = self.record(Space::Vault, &REDO)?
            && base == version
        {
            let writes = writes.into_iter();
            self.unapplied =
                writes.map(|(key, value)| (key.into(), value.map(Vec::from))).collect();
        }
        Ok(())
    }

    pub(super) fn get(&self, space: Space, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        match self.unapplied.get(key).filter(|_| space == Space::Cache) {
            Some(written) => Ok(written.clone()),
            None => self.storage.get(space, key),
        }
    }

    pub(super) fn scan(
        &self,
        space: Space,
        range: Range<'_>,
        direction: Direction,
        limit: usize,
    ) -> Result<Rows, Error> {
        let stored = |limit| self.storage.scan(space, range, direction, limit);
        match space {
            Space::Vault => stored(limit),
            Space::Cache => scan_through(&self.unapplied, range, direction, limit, stored),
        }
    }

    /// Makes both batches durable, or neither.
    pub(super) fn commit(&mut self, [mut vault, cache]: [Batch; 2]) -> Result<(), Error> {
        if vault.is_empty() && cache.is_empty() {
            return Ok(());
        }
        self.apply()?;
        if vault.is_empty() {
            return self.commit_cache(cache).map(drop);
        }
        if !cache.is_empty() {
            let base = self.version.map_or_else(|| self.commit_cache(Batch::new()), Ok)?;
            let copy = Bytes::copy_from_slice;
            let writes = cache.iter().map(|(key, value)| (copy(key), value.as_deref().map(copy)));
            vault.insert(REDO.into(), Some(to_bytes(&Redo { base, writes: writes.collect() })));
        } else if self.may_have_redo {
            vault.insert(REDO.into(), None);
        }
        self.storage.commit(Space::Vault, vault)?;
        (self.may_have_redo, self.unapplied) = (!cache.is_empty(), cache);
        // This transaction stands. A fault that lasts fails the next one.
        self.apply().ok();
        Ok(())
    }

    pub(super) fn scrub(&mut self) -> Result<(), Error> {
        self.storage.scrub()
    }

    /// The error for a stored record that makes no sense.
    pub(super) fn damaged(&self, cause: impl std::fmt::Display) -> Error {
        Error::disk(self.storage.location(), format!("a record is damaged ({cause})"))
    }

    fn apply(&mut self) -> Result<(), Error> {
        if !self.unapplied.is_empty() {
            self.commit_cache(self.unapplied.clone())?;
            self.unapplied.clear();
        }
        Ok(())
    }

    /// Returns the cache's new version.
    fn commit_cache(&mut self, mut batch: Batch) -> Result<u64, Error> {
        let following = self.next_version.wrapping_add(1);
        let version = mem::replace(&mut self.next_version, following);
        batch.insert(VERSION.into(), Some(to_bytes(&version)));
        self.storage.commit(Space::Cache, batch)?;
        self.version = Some(version);
        Ok(version)
    }

    fn record<T: DeserializeOwned>(&self, space: Space, key: &[u8]) -> Result<Option<T>, Error> {
        let decode = |bytes: Vec<u8>| postcard::from_bytes(&bytes).map_err(|it| self.damaged(it));
        self.storage.get(space, key)?.map(decode).transpose()
    }
}
