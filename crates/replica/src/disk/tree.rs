//! One sorted map on disk, in an LSM tree.
//!
//! The host's own recent writes are the memtable and its log is the journal, so a flush arrives
//! sorted and becomes a table directly. Compaction runs only when asked, and returns its errors.

mod narrow;

use std::collections::BTreeSet;
use std::fs;
use std::ops::Bound;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError, RwLock};

use bytes::Bytes;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::{PartitioningPolicy, PinningPolicy};
use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::table::Table;
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, DescriptorTable, SeqNo, SequenceNumberCounter, UserKey,
};
use xxhash_rust::xxh3::xxh3_128;

use super::cached::{CachedTables, Keys, Opener};
use super::fresh_keys::FreshKeys;
use super::paced::TablePacer;
use super::page_cache::PageCache;
use super::turn::Turn;
use super::{DiskError, Pairs, read_twice, strays};

const OPEN_FILES: usize = 256;
pub(super) const TABLE_BYTES: u64 = 16 << 20;
/// About the most that one step of compaction writes before it frees any.
pub(super) const TABLES_PER_COMPACTION: u64 = 16;
/// Tables grow so that a tree has about this many at most. Choosing a compaction blocks flushes, and takes
/// time by the square of their number. See `journal/measurements/faults-at-full-size.md`.
const MOST_TABLES: u64 = 2_048;
/// Compaction starts at the first number of fresh tables, and writers help at the second.
const FRESH_TABLES: (u8, usize) = (6, 24);
/// Past this many, writers wait for compaction. `lsm-tree` stores their number in one byte, and can't
/// open a tree again that had more than 255.
const MOST_FRESH_TABLES: usize = 64;
/// How much of the newest tables is checked at a start.
const VERIFY_BYTES: u64 = 64 << 20;

pub(super) type Changes = Vec<(Vec<u8>, Change)>;
type Range = Box<dyn DoubleEndedIterator<Item = Result<(Bytes, Bytes), DiskError>> + Send>;

pub(super) enum Change {
    Put(Bytes),
    Delete,
    /// Deletes a key that was put once. The two vanish as soon as compaction brings them together.
    Retract,
}

pub(super) struct Tree {
    tree: AnyTree,
    version: RwLock<Arc<Version>>,
    /// Held during a compaction. A second one beside it would find the fresh tables taken, and do nothing.
    compacting: Mutex<()>,
    /// It is taken after `compacting`.
    turn: Turn,
    pacer: TablePacer,
    /// The tables that a reader may have been given, and perhaps some that are gone.
    published: Mutex<BTreeSet<u64>>,
    /// Holds nothing.
    no_cache: Arc<Cache>,
    opener: Arc<Opener>,
}

/// Reads of one version of the tree. The tree's own reads wait while it syncs a new version, which
/// would stall a lane's thread. These are closures because a version's type can't be named.
pub(super) struct Version {
    get: Box<GetFn>,
    range: Box<dyn Fn(Keys) -> Range + Send + Sync>,
    /// The tables of each run, in order. Their files last as long as they do.
    runs: Vec<Vec<Table>>,
    pub cached: CachedTables,
    no_cache: Arc<Cache>,
}

type GetFn = dyn Fn(&[u8]) -> lsm_tree::Result<Option<Bytes>> + Send + Sync;

impl From<lsm_tree::Error> for DiskError {
    fn from(error: lsm_tree::Error) -> Self {
        match error {
            lsm_tree::Error::Io(error) => error.into(),
            other => Self::Damaged(other.to_string()),
        }
    }
}

impl Version {
    fn of(
        tree: &AnyTree,
        no_cache: Arc<Cache>,
        opener: &Arc<Opener>,
        earlier: &CachedTables,
        keys_of: impl Fn(&Table) -> Option<Arc<FreshKeys>>,
    ) -> Arc<Self> {
        let (tables, version) =
            (tree.current_version(), tree.get_version_history_lock().latest_version());
        let runs = tables.iter_levels().flat_map(|level| level.iter());
        let runs: Vec<_> = runs.map(|run| run.iter().cloned().collect()).collect();
        let cached = opener.open(&runs, earlier, keys_of);
        let get = move |key: &[u8]| {
            let hash = standard_bloom::Builder::get_hash(key);
            let runs = tables.iter_levels().flat_map(|level| level.iter());
            let found = runs
                .filter_map(|run| run.get_for_key(key)?.get(key, SeqNo::MAX, hash).transpose())
                .next();
            // A copy, so that a value that a machine keeps doesn't hold its whole block in memory.
            Ok(found
                .transpose()?
                .filter(|item| !item.is_tombstone())
                .map(|item| Bytes::copy_from_slice(&item.value)))
        };
        let range =
            move |keys: Keys| -> Range {
                let items =
                    lsm_tree::Tree::create_internal_range(version.clone(), &keys, SeqNo::MAX, None);
                Box::new(items.map(|item| {
                    Ok(item.map(|item| (item.key.user_key.into(), item.value.into()))?)
                }))
            };
        Arc::new(Self { get: Box::new(get), range: Box::new(range), runs, cached, no_cache })
    }

    /// The tables that hold no keys but these.
    pub(super) fn tables_within(
        &self,
        keys: &std::ops::Range<Vec<u8>>,
    ) -> impl Iterator<Item = &Table> {
        self.runs.iter().flatten().filter(|table| {
            let held = &table.metadata.key_range;
            keys.start[..] <= held.min()[..] && held.max()[..] < keys.end[..]
        })
    }

    pub(super) fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok((self.get)(key)?)
    }

    /// The pairs within `keys`.
    pub(super) fn range(&self, keys: Keys) -> Range {
        (self.range)(keys)
    }

    /// As [`Version::range`], for reading much, once. It goes to the files, and leaves the cache to the
    /// blocks that are in use.
    pub(super) fn sweep(self: &Arc<Self>, from: &[u8], to: &[u8]) -> Pairs {
        let version = self.clone();
        let bounds = (Bound::Included(from), Bound::Excluded(to));
        let read_run = |run: &Vec<Table>| {
            let overlaps = |table: &&Table| table.metadata.key_range.overlaps_with_bounds(&bounds);
            let tables: Vec<_> = run.iter().filter(overlaps).cloned().collect();
            let (keys, cache) = (UserKey::from(from)..UserKey::from(to), self.no_cache.clone());
            tables.into_iter().flat_map(move |table| reopen(table, &cache).range(keys.clone()))
        };
        let newest = MvccStream::new(Merger::new(version.runs.iter().map(read_run).collect()));
        Box::new(newest.filter_map(move |item| {
            let _files = &version;
            match item {
                Ok(item) if item.is_tombstone() => None,
                Ok(item) => Some(Ok((item.key.user_key.into(), item.value.into()))),
                Err(error) => Some(Err(error.into())),
            }
        }))
    }
}

impl Tree {
    pub(super) fn open(dir: &Path, cache_bytes: u64) -> Result<Self, DiskError> {
        let opened = Self::open_unverified(dir, cache_bytes)?;
        let mut checked_bytes = 0;
        for table in opened.tree.current_version().iter_tables() {
            let path = dir.join(format!("tables/{}", table.id()));
            checked_bytes += path.metadata()?.len();
            if checked_bytes <= VERIFY_BYTES {
                verify(&path, table.checksum().into_u128())?;
            }
        }
        Ok(opened)
    }

    /// Damage to a table then shows only when its block is read.
    pub(super) fn open_unverified(dir: &Path, cache_bytes: u64) -> Result<Self, DiskError> {
        verify_manifest(dir)?;
        // Opening deletes what the manifest doesn't name, and the last run may not have synced that.
        if dir.try_exists()? {
            super::sync_folder(dir)?;
        }
        strays::move_out(&dir.join("tables"), |entry| {
            let is_number = |name: &str| name.parse().is_ok_and(|id: u64| id.to_string() == name);
            entry.path().is_dir() || !entry.file_name().to_str().is_some_and(is_number)
        })?;
        let (seqno, turn) = (SequenceNumberCounter::default(), Turn::default());
        let files = Arc::new(DescriptorTable::new(OPEN_FILES));
        let open = || {
            lsm_tree::Config::new(dir, seqno.clone(), seqno.clone())
                .use_cache(Arc::new(Cache::with_capacity_bytes(cache_bytes)))
                .use_descriptor_table(Some(files.clone()))
                // Indexes and filters live in the cache, in pieces. Only each table's top-level index
                // stays in memory: about 0.7 MiB for each GiB of tables.
                .index_block_pinning_policy(PinningPolicy::all(false))
                .filter_block_pinning_policy(PinningPolicy::all(false))
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
                .filter_block_partitioning_policy(PartitioningPolicy::all(true))
                .with_compaction_filter_factory(Some(Arc::new(turn.clone())))
                .open()
        };
        let tree = catch_unwind(AssertUnwindSafe(open)).map_err(DiskError::from_recovery)??;
        seqno.set(tree.get_highest_persisted_seqno().map_or(1, |highest| highest + 1));
        let AnyTree::Standard(inner) = &tree else { unreachable!("no values are kept apart") };
        let pacer = TablePacer::new(dir.join("tables"), inner.table_id_counter.clone());
        turn.pace_by(pacer.clone());
        let no_cache = Arc::new(Cache::with_capacity_bytes(0));
        let page_cache = PageCache::new(tree.id(), files);
        let opener = Opener::new(tree.id(), tree.tree_config().cache.clone(), page_cache)
            .map_err(|error| DiskError::Failed(format!("/dev/null: {error}")))?;
        let version =
            Version::of(&tree, no_cache.clone(), &opener, &CachedTables::default(), |_| None);
        Ok(Self {
            version: RwLock::new(version),
            opener,
            compacting: Mutex::default(),
            turn,
            pacer,
            published: Mutex::new(tree.current_version().iter_tables().map(Table::id).collect()),
            no_cache,
            tree,
        })
    }

    /// Makes all of `sorted` durable, or none.
    pub(super) fn write(&self, sorted: Changes) -> Result<(), DiskError> {
        if sorted.is_empty() {
            return Ok(());
        }
        if self.tree.l0_run_count() > FRESH_TABLES.1 && self.compacting.try_lock().is_ok() {
            self.compact()?;
        }
        while self.tree.l0_run_count() > MOST_FRESH_TABLES {
            if !self.compact()? && self.tree.l0_run_count() > MOST_FRESH_TABLES {
                return Err(DiskError::Failed("the tree can't be compacted".into()));
            }
        }
        self.tidy_after(self.in_turn(|| self.add_table(sorted)).map_err(DiskError::in_write))
    }

    fn add_table(&self, sorted: Changes) -> Result<(), DiskError> {
        let (mut table, mut pacer) = (self.tree.ingestion()?, self.pacer.clone());
        let hashes = sorted.iter().map(|(key, _)| standard_bloom::Builder::get_hash(key));
        let keys = Arc::new(FreshKeys::of(hashes));
        for (key, change) in sorted {
            pacer.count(key.len() + if let Change::Put(it) = &change { it.len() } else { 0 })?;
            match change {
                Change::Put(value) => table.write(&key[..], value)?,
                Change::Delete => table.write_tombstone(&key[..])?,
                Change::Retract => table.write_weak_tombstone(&key[..])?,
            }
        }
        // No other table can be added meanwhile, since this has the turn.
        let ids = || BTreeSet::from_iter(self.tree.current_version().iter_tables().map(Table::id));
        let before = ids();
        table.finish()?;
        let new = &ids() - &before;
        self.publish_with(|table| new.contains(&table.id()).then(|| keys.clone()));
        Ok(())
    }

    /// Does one step of compaction, and says whether there was one to do.
    pub(super) fn compact(&self) -> Result<bool, DiskError> {
        self.tidy_after(self.merge_tables())
    }

    /// How large compaction makes a table.
    pub(super) fn table_bytes(&self) -> u64 {
        let bytes: u64 = self.version().runs.iter().flatten().map(|it| it.metadata.file_size).sum();
        TABLE_BYTES.max(bytes / MOST_TABLES)
    }

    fn merge_tables(&self) -> Result<bool, DiskError> {
        let _turn = self.compacting.lock().unwrap_or_else(PoisonError::into_inner);
        let before = self.tree.current_version().id();
        let strategy = Leveled::default()
            .with_table_target_size(self.table_bytes())
            .with_l0_threshold(FRESH_TABLES.0);
        let strategy = Arc::new(strategy);
        read_twice(|| self.in_turn(|| Ok(self.tree.compact(strategy.clone(), SeqNo::MAX)?)))?;
        self.publish();
        Ok(self.tree.current_version().id() != before)
    }

    /// Drops the tables that lie wholly within `keys`, unread. Other tables may then show older values there.
    pub(super) fn drop_tables(&self, keys: std::ops::Range<Vec<u8>>) -> Result<(), DiskError> {
        let drop = || {
            let _turn = self.compacting.lock().unwrap_or_else(PoisonError::into_inner);
            self.in_turn(|| Ok(self.tree.drop_range(keys)?))?;
            // The earlier versions would keep the files until the next compaction.
            let dir = &self.tree.tree_config().path;
            self.tree.get_version_history_lock().maintenance(dir, SeqNo::MAX)?;
            self.publish();
            Ok(())
        };
        self.tidy_after(drop().map_err(DiskError::in_write))
    }

    /// Whether [`Tree::drop_tables`] would drop any.
    pub(super) fn has_table_within(&self, keys: &std::ops::Range<Vec<u8>>) -> bool {
        self.version().tables_within(keys).next().is_some()
    }

    /// If `change` fails, and leaves another manifest on the disk than in memory, no other follows.
    fn in_turn(&self, change: impl FnOnce() -> Result<(), DiskError>) -> Result<(), DiskError> {
        self.turn.during(|| {
            change().map_err(|error| {
                let id = self.tree.current_version().id().to_le_bytes();
                let current = fs::read(self.tree.tree_config().path.join("current"));
                if current.is_ok_and(|it| it.starts_with(&id)) { error } else { self.turn.close() }
            })
        })
    }

    /// A node goes on after a write that ran out of space, so that must have changed nothing, and must
    /// not keep the space that it took.
    fn tidy_after<T>(&self, outcome: Result<T, DiskError>) -> Result<T, DiskError> {
        if matches!(outcome, Err(DiskError::Full)) {
            let _no_merge = self.compacting.lock();
            self.turn.during(|| self.delete_unpublished())?;
        }
        outcome
    }

    fn delete_unpublished(&self) -> Result<(), DiskError> {
        let dir = &self.tree.tree_config().path;
        // The error may have come after the new version was in place.
        self.publish();
        let published = self.published.lock().unwrap_or_else(PoisonError::into_inner);
        for entry in fs::read_dir(dir.join("tables"))? {
            let entry = entry?;
            let id = entry.file_name().to_str().and_then(|name| name.parse().ok());
            if id.is_some_and(|id| !published.contains(&id)) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    /// The tree as it is now, however long that is kept.
    pub(super) fn version(&self) -> Arc<Version> {
        self.version.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn publish(&self) {
        self.publish_with(|_| None);
    }

    fn publish_with(&self, keys_of: impl Fn(&Table) -> Option<Arc<FreshKeys>>) {
        // One publisher at a time, so that an older version can't replace a newer one.
        let _turn = self.tree.get_flush_lock();
        let version = Version::of(
            &self.tree,
            self.no_cache.clone(),
            &self.opener,
            &self.version().cached,
            keys_of,
        );
        let mut published = self.published.lock().unwrap_or_else(PoisonError::into_inner);
        let tables: Vec<_> = version.runs.iter().flatten().map(Table::id).collect();
        if published.len() > 2 * tables.len() + OPEN_FILES {
            let dir = self.tree.tree_config().path.join("tables");
            published.retain(|id| dir.join(id.to_string()).try_exists().unwrap_or(true));
        }
        published.extend(tables);
        let _freed_outside_the_lock = std::mem::replace(
            &mut *self.version.write().unwrap_or_else(PoisonError::into_inner),
            version,
        );
    }
}

/// The same table behind another cache. If its file can't be opened again, the table as it is.
fn reopen(table: Table, cache: &Arc<Cache>) -> Table {
    let (path, checksum, seqno) =
        (table.path.to_path_buf(), table.checksum(), table.global_seqno());
    let open = || Table::recover(path, checksum, seqno, 0, cache.clone(), None, false, false);
    catch_unwind(AssertUnwindSafe(open)).ok().and_then(Result::ok).unwrap_or(table)
}

/// `lsm-tree` stores its manifest's checksum but never checks it, and a flipped bit there can bring
/// old values back.
fn verify_manifest(dir: &Path) -> Result<(), DiskError> {
    if !dir.join("current").try_exists()? {
        // It would begin a new tree, and the next start would delete the tables as left over.
        return match super::has_entries(&dir.join("tables"))? {
            true => Err(DiskError::Damaged("the tree's manifest is missing".into())),
            false => Ok(()),
        };
    }
    let current = fs::read(dir.join("current"))?;
    let fields =
        current.split_first_chunk().and_then(|(id, rest)| Some((*id, *rest.first_chunk()?)));
    let (id, checksum) =
        fields.ok_or_else(|| DiskError::Damaged("the tree's manifest is cut short".into()))?;
    verify(&dir.join(format!("v{}", u64::from_le_bytes(id))), u128::from_le_bytes(checksum))
}

fn verify(path: &Path, checksum: u128) -> Result<(), DiskError> {
    let is_whole = xxh3_128(&fs::read(path)?) == checksum;
    is_whole
        .then_some(())
        .ok_or_else(|| DiskError::Damaged(format!("{} fails its checksum", path.display())))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn writers_wait_for_a_long_compaction_before_the_tree_becomes_unreadable() {
        let dir = tempfile::tempdir().unwrap();
        let tree = Tree::open(dir.path(), 1 << 20).unwrap();
        let write =
            |n: u16| tree.write(vec![(vec![0], Change::Put(n.to_string().into()))]).unwrap();
        std::thread::scope(|scope| {
            let _compaction = tree.compacting.lock().unwrap();
            let writer = scope.spawn(|| (0..300).for_each(write));
            while tree.tree.l0_run_count() <= MOST_FRESH_TABLES {
                std::thread::sleep(std::time::Duration::from_millis(5));
            }
            std::thread::sleep(std::time::Duration::from_millis(300));
            assert_eq!(
                (tree.tree.l0_run_count(), writer.is_finished()),
                (MOST_FRESH_TABLES + 1, false)
            );
        });
        drop(tree);
        let reopened = Tree::open(dir.path(), 1 << 20).unwrap();
        assert_eq!(reopened.version().get(&[0]), Ok(Some("299".into())));
    }

    #[test]
    fn a_sweep_reads_one_version_whole_and_caches_nothing() {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let tree = Tree::open(dir.path(), 64 << 20).unwrap();
        let (mut model, mut sweeps) = (BTreeMap::new(), Vec::new());
        // Enough for runs of several tables.
        for round in 0..20u8 {
            let mut key = || rng.random_range(0..8_000u16).to_be_bytes().to_vec();
            let value =
                |nth: usize| (!nth.is_multiple_of(5)).then(|| Bytes::from(vec![round; 8_000]));
            let batch: BTreeMap<_, _> = (0..800).map(|nth| (key(), value(nth))).collect();
            let change = |value: Option<Bytes>| value.map_or(Change::Delete, Change::Put);
            tree.write(batch.clone().into_iter().map(|(key, it)| (key, change(it))).collect())
                .unwrap();
            model.extend(batch);
            while tree.compact().unwrap() {}

            let (a, b) = (key(), key());
            let (from, to) = (a.clone().min(b.clone()), a.max(b));
            let live = |(key, value): (&Vec<u8>, &Option<Bytes>)| {
                Some((Bytes::from(key.clone()), value.clone()?))
            };
            let expected: Vec<_> = model.range(from.clone()..to.clone()).filter_map(live).collect();
            sweeps.push((tree.version().sweep(&from, &to), expected));
        }
        assert!(tree.version().runs.iter().any(|run| run.len() > 1));
        let cached_bytes = || tree.tree.tree_config().cache.size();
        let before = cached_bytes();
        for (sweep, expected) in sweeps {
            assert!(sweep.map(Result::unwrap).eq(expected));
        }
        assert_eq!((cached_bytes(), tree.no_cache.size()), (before, 0));
    }
}
