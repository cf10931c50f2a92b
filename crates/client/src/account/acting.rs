//! The recovery key, while a device acts with it.
//!
//! What that key opens stays in memory. On disk a device has only what its own keys open, so one
//! that is never added, or is removed by a rival recovery, is left with nothing it should not have.

use lanternpost_identity::{Keyring, Kv, MemoryKv};

use crate::storage::Db;

pub(super) struct Acting {
    pub(super) keyring: Keyring,
    /// How many of the journal's facts have had their secrets fetched.
    pub(super) secrets: usize,
    opened: MemoryKv,
}

/// Storage as the keys in use see it: the device's own, under whatever the recovery key opened.
pub(super) struct View<'a> {
    db: &'a mut Db,
    opened: Option<&'a mut MemoryKv>,
}

impl Acting {
    pub(super) fn new(keyring: Keyring) -> Self {
        Self { keyring, secrets: 0, opened: MemoryKv::new() }
    }
}

impl<'a> View<'a> {
    pub(super) fn new(db: &'a mut Db, acting: &'a mut Option<Acting>) -> Self {
        Self { db, opened: acting.as_mut().map(|acting| &mut acting.opened) }
    }
}

impl Kv for View<'_> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let opened = self.opened.as_deref().and_then(|opened| Kv::get(opened, key));
        opened.or_else(|| Kv::get(self.db, key))
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) {
        match &mut self.opened {
            Some(opened) => opened.put(key, value),
            None => Kv::put(self.db, key, value),
        }
    }
}
