//! The values that were read lately, by key. A look into the tree asks a filter and an index of each
//! level, even when all their blocks are cached. See `journal/decisions/cheap-returns.md`.
//!
//! It holds only present values, since every write and every undoing takes its key out.

use std::hash::{Hash, Hasher};

use arrayvec::ArrayVec;
use bytes::Bytes;
use quick_cache::unsync::Cache;
use quick_cache::{Equivalent, Weighter};

/// Longer keys and values are not kept.
const KEY_BYTES: usize = 68;
const VALUE_BYTES: usize = 16 << 10;
/// What a row takes beyond its value: its key, its handle, and the cache's bookkeeping, which
/// includes keys that it has evicted.
const ROW_BYTES: usize = 256;

pub(super) struct Rows {
    cache: Cache<Key, Option<Bytes>, BySize>,
    /// The most room that this cache has had.
    most_bytes: usize,
}

#[derive(PartialEq, Eq)]
struct Key(ArrayVec<u8, KEY_BYTES>);

#[derive(Clone)]
struct BySize;

impl Rows {
    /// It keeps next to nothing until it is given room. The cache scales both numbers alike.
    pub fn new() -> Self {
        Self { cache: Cache::with_weighter(12, 4 << 10, BySize), most_bytes: 0 }
    }

    /// The cache never gives up the room for its most rows, so one that has shrunk much is made anew.
    pub fn resize(&mut self, bytes: usize) {
        self.cache.set_capacity(bytes as u64);
        self.most_bytes = self.most_bytes.max(bytes);
        if bytes < self.most_bytes / 3 * 2 {
            let mut large = std::mem::replace(self, Self::new());
            self.resize(bytes);
            large.cache.drain().for_each(|(key, value)| self.cache.insert(key, value));
        }
    }

    /// The inner `None` says that the key is known to be absent.
    pub fn get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.cache.get(key).cloned()
    }

    pub fn keep(&mut self, key: &[u8], value: &Option<Bytes>) {
        if value.as_ref().is_none_or(|value| value.len() <= VALUE_BYTES)
            && let Ok(key) = key.try_into()
        {
            self.cache.insert(Key(key), value.clone());
        }
    }

    pub fn forget(&mut self, key: &[u8]) {
        self.cache.remove(key);
    }
}

impl Hash for Key {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0[..].hash(state);
    }
}

impl Equivalent<Key> for [u8] {
    fn equivalent(&self, key: &Key) -> bool {
        *self == key.0[..]
    }
}

impl Weighter<Key, Option<Bytes>> for BySize {
    fn weight(&self, _: &Key, value: &Option<Bytes>) -> u64 {
        (ROW_BYTES + value.as_ref().map_or(0, Bytes::len)) as u64
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::Kv;
    use crate::disk::StateWrite;

    type Model = BTreeMap<u8, Bytes>;

    fn play(kv: &mut Kv, model: &mut Model, rng: &mut StdRng) {
        for _ in 0..20 {
            let (key, value) = (rng.random_range(0..30), Bytes::from(vec![rng.random(); 50]));
            match rng.random_range(0..8) {
                0 => drop((kv.put(&[key], value.clone()), model.insert(key, value))),
                1 => drop((kv.delete(&[key]), model.remove(&key))),
                _ => assert_eq!(kv.get(&[key]).as_ref(), model.get(&key)),
            }
        }
    }

    #[test]
    fn a_former_leader_gives_its_room_back() {
        let mut rows = Rows::new();
        rows.resize(6 << 20);
        (0..100_000_u32).for_each(|key| rows.keep(&key.to_le_bytes(), &None));
        rows.resize(1 << 20);
        assert!(rows.cache.memory_used().total() <= 1 << 20 && rows.cache.len() > 3_000);
    }

    #[test]
    fn no_write_undoing_or_flush_leaves_an_old_value_and_the_room_is_kept_to() {
        const ROOM_BYTES: usize = 20 * ROW_BYTES;
        let (mut kv, mut model, mut rng) =
            (Kv::in_memory(), Model::new(), StdRng::seed_from_u64(1));
        kv.keep_rows(ROOM_BYTES);
        for round in 0..1_000 {
            play(&mut kv, &mut model, &mut rng);
            kv.test_dry_run(|kv| play(kv, &mut model.clone(), &mut rng));
            if round % 7 == 0 {
                let (keys, records) = kv.seal();
                play(&mut kv, &mut model, &mut rng);
                let write = StateWrite { slot: 0, checkpoint: None, keys, records };
                kv.history.0.store.write(&[write]).unwrap();
                kv.release(0);
            }
            assert!((1..=ROOM_BYTES as u64).contains(&kv.rows.borrow().cache.weight()));
        }
    }
}
