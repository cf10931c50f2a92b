//! The recovery key, while a device acts with it.
//!
//! What that key opens is stored encrypted under it, so a repeated recovery goes on where the last
//! one stopped. Without the shares a device has only what its own keys open, so one that is never
//! added, or is removed by a rival recovery, is left with nothing it should not have.

use bytes::Bytes;
use lanternpost_crypto::Secret;
use lanternpost_identity::{Keyring, Kv};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::Ctx;
use crate::storage::{Db, Key, Table};

const DELETED_AT_ONCE: usize = 16;

pub(super) struct Acting {
    pub(super) keyring: Keyring,
    /// How many of the journal's facts have had their secrets fetched.
    pub(super) secrets: usize,
    storage_key: Secret,
    nonces: ChaCha20Rng,
}

/// Storage as the keys in use see it: the device's own, under whatever the recovery key opened.
pub(super) struct View<'a> {
    db: &'a mut Db,
    acting: Option<&'a mut Acting>,
}

impl Acting {
    pub(super) fn new(cx: &mut Ctx, keyring: Keyring) -> Self {
        let seed = Secret::from(keyring.keys().clone());
        let storage_key = seed.derive("lanternpost 1 recovery in progress", &[]);
        let nonces = ChaCha20Rng::from_rng(&mut cx.rng);
        let mut acting = Self { keyring, secrets: 0, storage_key, nonces };
        let fetched = View { db: &mut cx.db, acting: Some(&mut acting) }.get(&[]);
        acting.secrets = fetched.and_then(|it| postcard::from_bytes(&it).ok()).unwrap_or(0);
        acting
    }

    /// Notes that the secrets of `count` more facts have been fetched.
    pub(super) fn advance(&mut self, db: &mut Db, count: usize) {
        self.secrets += count;
        let fetched = lanternpost_wire::to_bytes(&self.secrets);
        View { db, acting: Some(self) }.put(&[], fetched);
    }

    fn row(&self, key: &[u8]) -> Key {
        rows().bytes(&self.keyring.id().0).bytes(key)
    }
}

/// Whether a recovery on this device has begun, and has not come to its end.
pub(super) fn is_unfinished(db: &Db) -> bool {
    !db.scan::<()>(&rows(), &[], 1).is_empty()
}

/// Deletes what any recovery has opened.
pub(super) fn forget(db: &mut Db) {
    let mut from = Vec::new();
    loop {
        let page = db.scan::<()>(&rows(), &from, DELETED_AT_ONCE);
        let Some((last, ())) = page.last() else { return };
        from.clone_from(last);
        page.iter().for_each(|(suffix, ())| db.delete(rows().bytes(suffix)));
    }
}

fn rows() -> Key {
    Table::Progress.key().bytes(b"recovery")
}

impl<'a> View<'a> {
    pub(super) fn new(db: &'a mut Db, acting: &'a mut Option<Acting>) -> Self {
        Self { db, acting: acting.as_mut() }
    }
}

impl Kv for View<'_> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let opened = self.acting.as_deref().and_then(|acting| {
            acting.storage_key.decrypt(key, &Db::get::<Bytes>(self.db, &acting.row(key))?)
        });
        opened.or_else(|| Kv::get(self.db, key))
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) {
        match &mut self.acting {
            Some(acting) => {
                let sealed = acting.storage_key.encrypt(key, &value, &mut acting.nonces);
                Db::put(self.db, acting.row(key), &Bytes::from(sealed));
            }
            None => Kv::put(self.db, key, value),
        }
    }
}
