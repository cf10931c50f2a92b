//! Reads of the tree that memory can answer, and no others.
//!
//! `lsm-tree` has no such read. So each table is opened a second time, on the same cache, but with a
//! descriptor that can't be read from. A block that is not cached then fails at once. It is fetched from
//! the system's page cache if that has it, and the read is repeated.

use std::cell::Cell;
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::iter;
use std::ops::Bound;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::merge::Merger;
use lsm_tree::table::Table;
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::{Cache, DescriptorTable, InternalValue, SeqNo, TreeId, UserKey};

use super::Miss;
use super::fresh_keys::FreshKeys;
use super::page_cache::PageCache;

/// Far more descriptors than a tree has tables, since one that was evicted would be opened for real.
const DESCRIPTORS: usize = 1 << 40;
/// An open table's path, key range and other figures.
const OPEN_TABLE_BYTES: usize = 1 << 10;
/// How often one scan may fetch from the page cache. A longer one is left to a reader thread.
const FETCHES_PER_SCAN: usize = 24;

/// Opens tables for reading from the cache alone.
pub(super) struct Opener {
    tree: TreeId,
    cache: Arc<Cache>,
    descriptors: Arc<DescriptorTable>,
    unreadable: Arc<File>,
    page_cache: PageCache,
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
    /// Only a table that this process has flushed has it.
    keys: Option<Arc<FreshKeys>>,
    opener: Arc<Opener>,
}

impl Opener {
    pub(super) fn new(
        tree: TreeId,
        cache: Arc<Cache>,
        page_cache: PageCache,
    ) -> io::Result<Arc<Self>> {
        let unreadable = Arc::new(File::options().write(true).open("/dev/null")?);
        let descriptors = Arc::new(DescriptorTable::new(DESCRIPTORS));
        Ok(Arc::new(Self { tree, cache, descriptors, unreadable, page_cache }))
    }

    /// Opens `runs`, but for the tables that `earlier` has already.
    pub(super) fn open(
        self: &Arc<Self>,
        runs: &[Vec<Table>],
        earlier: &CachedTables,
        keys_of: impl Fn(&Table) -> Option<Arc<FreshKeys>>,
    ) -> CachedTables {
        let known: HashMap<_, _> =
            earlier.runs.iter().flatten().map(|it| (it.table.id(), it)).collect();
        let open = |table: &Table| match known.get(&table.id()) {
            Some(&known) => Some(known.clone()),
            None => self.open_table(table, keys_of(table)).map(Arc::new),
        };
        let mut pinned_bytes = runs.iter().flatten().map(pinned_bytes).sum();
        let runs: Option<Vec<Vec<_>>> =
            runs.iter().map(|run| run.iter().map(open).collect()).collect();
        let (is_whole, runs) = (runs.is_some(), runs.unwrap_or_default());
        let filters = runs.iter().flatten().filter_map(|it| it.keys.as_ref());
        pinned_bytes += filters.map(|it| it.bytes()).sum::<usize>();
        CachedTables { is_whole, runs, pinned_bytes }
    }

    fn open_table(
        self: &Arc<Self>,
        table: &Table,
        keys: Option<Arc<FreshKeys>>,
    ) -> Option<CachedTable> {
        let (path, checksum, seqno) =
            (table.path.to_path_buf(), table.checksum(), table.global_seqno());
        let (cache, descriptors) = (self.cache.clone(), Some(self.descriptors.clone()));
        let open =
            || Table::recover(path, checksum, seqno, self.tree, cache, descriptors, false, false);
        let table = catch_unwind(AssertUnwindSafe(open)).ok()?.ok()?;
        self.descriptors.insert_for_table((self.tree, table.id()).into(), self.unreadable.clone());
        Some(CachedTable { table, keys, opener: self.clone() })
    }
}

impl CachedTable {
    fn get(&self, key: &[u8], hash: u64) -> Result<Option<InternalValue>, Miss> {
        let (table, page_cache) = (&self.table, &self.opener.page_cache);
        let get = || table.get(key, SeqNo::MAX, hash).map_err(|_| Miss);
        get()
            .or_else(|Miss| page_cache.fetch_filter(table, key).and_then(|()| get()))
            .or_else(|Miss| page_cache.fetch_pairs(table, key, 1).and_then(|()| get()))
    }

    fn range<'a>(
        &'a self,
        (mut from, to): (Bound<UserKey>, Bound<UserKey>),
        fetches_left: &'a Cell<usize>,
    ) -> impl Iterator<Item = lsm_tree::Result<InternalValue>> + 'a {
        let mut items = self.table.range((from.clone(), to.clone()));
        iter::from_fn(move || {
            // The block that `from` lies in may have no later key, and then the next one is needed.
            for blocks in 1.. {
                let error = match items.next()? {
                    Ok(item) => {
                        from = Bound::Excluded(item.key.user_key.clone());
                        return Some(Ok(item));
                    }
                    Err(error) => error,
                };
                let left = fetches_left.replace(fetches_left.get().saturating_sub(1));
                let first = first_key(from.as_ref().map(|key| &**key));
                if left == 0
                    || self.opener.page_cache.fetch_pairs(&self.table, first, blocks).is_err()
                {
                    return Some(Err(error));
                }
                items = self.table.range((from.clone(), to.clone()));
            }
            None
        })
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
            if run.iter().all(|it| it.keys.as_ref().is_some_and(|keys| !keys.may_have(hash))) {
                continue;
            }
            let Some(holder) = from_key(run, key).first() else { continue };
            if holder.table.metadata.key_range.contains_key(key)
                && let Some(item) = holder.get(key, hash)?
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
        let fetches_left = Cell::new(FETCHES_PER_SCAN);
        let read_run = |run| {
            let overlaps =
                |it: &&Arc<CachedTable>| it.table.metadata.key_range.overlaps_with_bounds(&bounds);
            let tables = from_key(run, first_key(bounds.0)).iter().filter(overlaps);
            tables.flat_map(|it| it.range(owned.clone(), &fetches_left))
        };
        let runs = self.runs()?.iter().map(|run| read_run(run.as_slice()));
        let mut last = None;
        for item in Merger::new(runs.collect()) {
            let item = item.map_err(|_| Miss)?;
            // A key's newest version comes first.
            let is_newest = last.replace(item.key.user_key.clone()) != last;
            if is_newest
                && !item.is_tombstone()
                && !visit(item.key.user_key.into(), item.value.into())
            {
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

fn first_key(from: Bound<&[u8]>) -> &[u8] {
    match from {
        Bound::Included(key) | Bound::Excluded(key) => key,
        Bound::Unbounded => &[],
    }
}

/// A run's tables from the first that may hold `key`.
fn from_key<'a>(run: &'a [Arc<CachedTable>], key: &[u8]) -> &'a [Arc<CachedTable>] {
    &run[run.partition_point(|it| **it.table.metadata.key_range.max() < *key)..]
}

pub(super) type Keys = (Bound<Vec<u8>>, Bound<Vec<u8>>);

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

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

    fn use_page_cache(tree: &Tree, is_used: bool) {
        let pause = if is_used { Duration::ZERO } else { Duration::from_secs(3_600) };
        tree.version().cached.runs[0][0].opener.page_cache.pause(pause);
    }

    #[test]
    fn it_misses_until_the_tree_has_read_the_block() {
        let dir = tempfile::tempdir().unwrap();
        let tree = Tree::open(dir.path(), 64 << 20).unwrap();
        tree.write(vec![(vec![1], Change::Put("one".into()))]).unwrap();
        use_page_cache(&tree, false);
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
    fn it_knows_what_a_new_table_lacks_without_reading_any_of_it() {
        let dir = tempfile::tempdir().unwrap();
        let tree = Tree::open(dir.path(), 64 << 20).unwrap();
        tree.write([1, 3].map(|key| (vec![key], Change::Put("value".into()))).into()).unwrap();
        use_page_cache(&tree, false);
        assert_eq!([[1], [2]].map(|key| tree.version().cached.get(&key)), [Err(Miss), Ok(None)]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn it_reads_what_the_page_cache_has_unless_that_is_long_or_damaged() {
        // The folder for temporary files may be of a kind that has no such reads.
        let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let tree = Tree::open(dir.path(), 64 << 20).unwrap();
        let key = |number: u32| number.to_be_bytes().to_vec();
        let value = |number: u32| Bytes::from(format!("{number:0200}"));
        tree.write((0..40_000).map(|it| (key(2 * it), Change::Put(value(it)))).collect()).unwrap();
        let (version, path) = (tree.version(), tree.version().cached.runs[0][0].table.path.clone());
        let mut bytes = std::fs::read(&*path).unwrap();
        let at = bytes.windows(200).position(|it| it == value(39_000)).unwrap();
        bytes[at] ^= 1;
        std::fs::write(&*path, bytes).unwrap();

        for first in (0..30_000).step_by(97) {
            assert_eq!(version.cached.get(&key(2 * first)), Ok(Some(value(first))));
            assert_eq!(version.cached.get(&key(2 * first + 81)), Ok(None));
            let keys = (Bound::Excluded(key(2 * first)), Bound::Included(key(2 * first + 120)));
            let expected = (first + 1..=first + 60).map(|it| (key(2 * it).into(), value(it)));
            assert_eq!(range(&version.cached, keys), Ok(expected.collect()));
        }
        let long = (Bound::Included(key(62_000)), Bound::Included(key(70_000)));
        assert_eq!(range(&version.cached, long), Err(Miss));
        assert_eq!(version.cached.get(&key(78_000)), Err(Miss));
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
            for nth in 0..200 {
                use_page_cache(&tree, nth % 4 == 0);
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
