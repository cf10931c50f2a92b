//! The storage that journals and keyrings are kept in.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::AccountId;

/// A byte map. Every key starts with the account's id, so one map can hold many accounts.
///
/// The puts of one call must become durable together or not at all. An implementation that can
/// fail remembers the error and fails its transaction; the caller then drops the
/// [`Journal`](crate::Journal) and loads it again.
pub trait Kv {
    /// The value last put under `key`.
    fn get(&self, key: &[u8]) -> Option<Vec<u8>>;
    /// Shows `look` that value, if there is one. A map that can lend it saves the copy.
    fn view(&self, key: &[u8], look: &mut dyn FnMut(&[u8])) {
        self.get(key).inspect(|value| look(value));
    }
    /// Sets `key`.
    fn put(&mut self, key: &[u8], value: Vec<u8>);
}

/// A [`Kv`] in memory.
pub type MemoryKv = BTreeMap<Vec<u8>, Vec<u8>>;

impl Kv for MemoryKv {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        BTreeMap::get(self, key).cloned()
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) {
        self.insert(key.to_vec(), value);
    }
}

/// Scratch writes on top of a map that stays as it is.
pub(crate) struct Overlay<'a, K: ?Sized>(pub &'a K, pub MemoryKv);

impl<K: Kv + ?Sized> Kv for Overlay<'_, K> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        Kv::get(&self.1, key).or_else(|| self.0.get(key))
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) {
        self.1.put(key, value);
    }
}

/// The kinds of value kept for an account.
#[derive(Clone, Copy)]
pub(crate) enum Table {
    Checkpoint = 0,
    Segment = 1,
    Fact = 2,
    Secrets = 3,
    Epoch = 4,
    Volume = 5,
    /// Who has signed facts of a later version.
    LaterSigners = 6,
}

impl Table {
    pub fn key(self, account: AccountId, name: &[u8]) -> Vec<u8> {
        [&account.0[..], &[self as u8], name].concat()
    }

    pub fn get<T: DeserializeOwned>(
        self,
        kv: &(impl Kv + ?Sized),
        account: AccountId,
        name: &[u8],
    ) -> Option<T> {
        self.read(kv, account, name, |value| postcard::from_bytes(value).ok())?
    }

    /// What `read` makes of a value, if there is one.
    pub fn read<T>(
        self,
        kv: &(impl Kv + ?Sized),
        account: AccountId,
        name: &[u8],
        read: impl Fn(&[u8]) -> T,
    ) -> Option<T> {
        let mut found = None;
        kv.view(&self.key(account, name), &mut |value| found = Some(read(value)));
        found
    }

    pub fn put(
        self,
        kv: &mut (impl Kv + ?Sized),
        account: AccountId,
        name: &[u8],
        value: &impl Serialize,
    ) {
        kv.put(&self.key(account, name), crate::encode(value));
    }
}
