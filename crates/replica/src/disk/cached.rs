//! Reads of the tree that its block cache can answer, and no others.
//!
//! `lsm-tree` has no such read. So each table is opened a second time, on the same cache, but with a
//! descriptor that can't be read from. A block that is not cached then fails at once.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::ops::Bound;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::table::Table;
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::{Cache, DescriptorTable, SeqNo, TreeId, UserKey};

use super::Miss;

/// Far more descriptors than a tree has tables, since one that was evicted would be opened for real.
const DESCRIPTORS: usize = 1 << 40;
/// An open table's path, key range and other figures.
const OPEN_TABLE_BYTES: usize = 1 << 10;

/// Opens tables for reading from the cache alone.
pub(super) struct Opener {
    tree: TreeId,
    cache: Arc<Cache>,
    descriptors: Arc<DescriptorTable>,
    unreadable: Arc<File>,
}

/// One version of the tree.
#[derive(Default)]
pub(super) struct CachedTables {
    /// The tables of each run in order, newest run first.
    runs: Vec<Vec<Arc<CachedTable>>>,
    /// Unless every table could be opened, every read misses.
    is_whole: bool,
    /// What the open tables hold outside the cache. It grows with the tree.
    pub pinned_bytes: usize,
}

struct CachedTable {
    table: Table,
    opener: Arc<Opener>,
}

impl Opener {
    pub(super) fn new(tree: TreeId, cache: Arc<Cache>) -> io::Result<Arc<Self>> {
        let unreadable = Arc::new(File::options().write(true).open("/dev/null")?);
        let descriptors = Arc::new(DescriptorTable::new(DESCRIPTORS));
        Ok(Arc::new(Self { tree, cache, descriptors, unreadable }))
    }

    /// Opens `runs`, but for the tables that `earlier` has already.
    pub(super) fn open(
        self: &Arc<Self>,
        runs: &[Vec<Table>],
        earlier: &CachedTables,
    ) -> CachedTables {
        let known: HashMap<_, _> =
            earlier.runs.iter().flatten().map(|it| (it.table.id(), it)).collect();
        let open = |table: &Table| match known.get(&table.id()) {
            Some(&known) => Some(known.clone()),
            None => self.open_table(table).map(Arc::new),
        };
        let pinned_bytes = runs.iter().flatten().map(pinned_bytes).sum();
        let runs: Option<_> = runs.iter().map(|run| run.iter().map(open).collect()).collect();
        CachedTables { is_whole: runs.is_some(), runs: runs.unwrap_or_default(), pinned_bytes }
    }

    fn open_table(self: &Arc<Self>, table: &Table) -> Option<CachedTable> {
        let (path, checksum, seqno) =
            (table.path.to_path_buf(), table.checksum(), table.global_seqno());
        let (cache, descriptors) = (self.cache.clone(), Some(self.descriptors.clone()));
        let open =
            || Table::recover(path, checksum, seqno, self.tree, cache, descriptors, false, false);
        let table = catch_unwind(AssertUnwindSafe(open)).ok()?.ok()?;
        self.descriptors.insert_for_table((self.tree, table.id()).into(), self.unreadable.clone());
        Some(CachedTable { table, opener: self.clone() })
    }
}

impl Drop for CachedTable {
    fn drop(&mut self) {
        self.opener.descriptors.remove_for_table(&(self.opener.tree, self.table.id()).into());
    }
}

impl CachedTables {
    pub(super) fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Miss> {
        let hash = standard_bloom::Builder::get_hash(key);
        for run in self.runs()? {
            let Some(holder) = from_key(run, key).first() else { continue };
            if holder.table.metadata.key_range.contains_key(key)
                && let Some(item) = holder.table.get(key, SeqNo::MAX, hash).map_err(|_| Miss)?
            {
                // A copy, so that a value that a machine keeps doesn't hold its whole block in memory.
                return Ok((!item.is_tombstone()).then(|| Bytes::copy_from_slice(&item.value)));
            }
        }
        Ok(None)
    }

    /// Visits the pairs within `keys`, for as long as the visitor wants more.
    pub(super) fn range(
        &self,
        keys: Keys,
        visit: &mut dyn FnMut(Bytes, Bytes) -> bool,
    ) -> Result<(), Miss> {
        let bounds = (keys.0.as_ref().map(Vec::as_slice), keys.1.as_ref().map(Vec::as_slice));
        let owned = (bounds.0.map(UserKey::from), bounds.1.map(UserKey::from));
        let first = match bounds.0 {
            Bound::Included(key) | Bound::Excluded(key) => key,
            Bound::Unbounded => &[],
        };
        let read_run = |run| {
            let tables = from_key(run, first).iter().map(|it| &it.table);
            let overlaps = |table: &&Table| table.metadata.key_range.overlaps_with_bounds(&bounds);
            let tables: Vec<_> = tables.filter(overlaps).collect();
            tables.into_iter().flat_map(|table| table.range(owned.clone()))
        };
        let runs = self.runs()?.iter().map(|run| read_run(run.as_slice()));
        for item in MvccStream::new(Merger::new(runs.collect())) {
            let item = item.map_err(|_| Miss)?;
            if !item.is_tombstone() && !visit(item.key.user_key.into(), item.value.into()) {
                break;
            }
        }
        Ok(())
    }

    fn runs(&self) -> Result<&[Vec<Arc<CachedTable>>], Miss> {
        self.is_whole.then_some(&self.runs[..]).ok_or(Miss)
    }
}

/// A table is open twice, each time with the top levels of its index and its filter.
fn pinned_bytes(table: &Table) -> usize {
    let filter_bytes = table.regions.filter_tli.map_or(0, |it| it.size() as usize);
    2 * (OPEN_TABLE_BYTES + table.pinned_block_index_size() + filter_bytes)
}

/// A run's tables from the first that may hold `key`.
fn from_key<'a>(run: &'a [Arc<CachedTable>], key: &[u8]) -> &'a [Arc<CachedTable>] {
    &run[run.partition_point(|it| **it.table.metadata.key_range.max() < *key)..]
}

pub(super) type Keys = (Bound<Vec<u8>>, Bound<Vec<u8>>);

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::super::tree::{Change, Tree};
    use super::*;

    fn range(tables: &CachedTables, keys: Keys) -> Result<Vec<(Bytes, Bytes)>, Miss> {
        let mut pairs = Vec::new();
        let outcome = tables.range(keys, &mut |key, value| {
            pairs.push((key, value));
            true
        });
        outcome.map(|()| pairs)
    }

    #[test]
    fn it_misses_until_the_tree_has_read_the_block() {
        let dir = tempfile::tempdir().unwrap();
        let tree = Tree::open(dir.path(), 64 << 20).unwrap();
        tree.write(vec![(vec![1], Change::Put("one".into()))]).unwrap();
        let (version, all) = (tree.version(), (Bound::Unbounded, Bound::Unbounded));
        for _ in 0..2 {
            assert_eq!(version.cached.get(&[1]), Err(Miss));
            assert_eq!(range(&version.cached, all.clone()), Err(Miss));
        }
        version.get(&[1]).unwrap();
        assert_eq!(version.cached.get(&[1]), Ok(Some("one".into())));
        assert_eq!(range(&version.cached, all), Ok(vec![(vec![1].into(), "one".into())]));
    }

    #[test]
    fn whatever_is_cached_it_is_right_or_it_misses() {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let tree = Tree::open(dir.path(), 16 << 20).unwrap();
        let (mut model, mut outcomes) = (BTreeMap::new(), BTreeMap::new());
        let key = |number: u16| number.to_be_bytes().to_vec();
        // Enough for runs of several tables.
        for round in 0..20u8 {
            let value =
                |nth: usize| (!nth.is_multiple_of(5)).then(|| Bytes::from(vec![round; 8_000]));
            let batch: BTreeMap<_, _> =
                (0..800).map(|nth| (key(rng.random_range(0..8_000)), value(nth))).collect();
            let change = |value: Option<Bytes>| value.map_or(Change::Delete, Change::Put);
            tree.write(batch.clone().into_iter().map(|(key, it)| (key, change(it))).collect())
                .unwrap();
            model.extend(batch);
            while tree.compact().unwrap() {}

            let version = tree.version();
            for _ in 0..200 {
                let first = rng.random_range(0..8_000);
                let keys = (Bound::Excluded(key(first)), Bound::Excluded(key(first + 9)));
                if rng.random() {
                    version.get(&key(first)).unwrap();
                    version.range(keys.clone()).take(rng.random_range(0..20)).for_each(drop);
                }
                let value = version.cached.get(&key(first));
                let expected = model.get(&key(first)).cloned().flatten();
                assert!(value.iter().all(|value| *value == expected));
                let pairs = range(&version.cached, keys.clone());
                let live = model
                    .range(keys)
                    .filter_map(|(key, it)| Some((key.clone().into(), it.clone()?)));
                let expected: Vec<_> = live.collect();
                assert!(pairs.iter().all(|pairs| *pairs == expected));
                for outcome in [("get", value.is_ok()), ("range", pairs.is_ok())] {
                    *outcomes.entry(outcome).or_insert(0) += 1;
                }
            }
        }
        assert!(outcomes.len() == 4 && outcomes.values().all(|it| *it > 200), "{outcomes:?}");
        assert!(tree.version().cached.runs.iter().any(|run| run.len() > 1));
    }
}
