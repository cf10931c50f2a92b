//! Applied state on a real disk: keys and the index of history in one tree, history in segments.

use std::collections::BTreeMap;
use std::fs;
use std::ops::{Bound, Range};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use super::cached::Keys;
use super::flushed::Flushed;
use super::gap::Gap;
use super::index::{GAP, Index, KEY, LAYOUT, PREFIX_BYTES, SPARE_CHECKPOINT, key};
use super::layout::{Generation, Layout};
use super::pins::Pins;
use super::recent::RecentExtents;
use super::segments::{self, Appended, Batch, Extent, Segments};
use super::tree::{Change, Changes, Tree, Version};
use super::{
    DiskError, Miss, Pairs, Regrouped, Slot, Snapshot, StateStore, StateWrite, Steps, Tiers,
    checkpoint, read_twice, sync_folder,
};
use crate::stored;

const ERASE_STEP_KEYS: usize = 200_000;
const DUPLICATE_STEP_BYTES: usize = 8 << 20;
/// A file by this name says that the tree was found to be damaged.
pub(super) const CONDEMNED: &str = "condemned";

pub(super) struct State {
    tree: Tree,
    dir: PathBuf,
    history: PathBuf,
    pub(super) pins: Pins,
    recent: Arc<RecentExtents>,
    gaps: BTreeMap<Slot, Gap>,
}

/// A write that is being put together.
#[derive(Default)]
pub(super) struct Pending {
    pub changes: Changes,
    appended: Appended,
}

impl Pending {
    /// Makes a batch durable in a generation, and adds its extents to the changes.
    pub(super) fn append(
        &mut self,
        flushed: &Flushed,
        generation: &mut Generation,
        batch: Batch,
    ) -> Result<(), DiskError> {
        let index = Index::of(flushed.slot, generation.number);
        let segments = Segments::new(&flushed.dir, generation.number);
        for extent in segments.append(batch, &mut self.appended)? {
            generation.bytes += extent.length as u64;
            self.changes.push(index.put(&extent));
        }
        Ok(())
    }
}

pub(super) fn put_layout(slot: Slot, layout: &Layout) -> (Vec<u8>, Change) {
    (key(slot, LAYOUT, &[]), Change::Put(stored::encode(layout).into()))
}

impl State {
    pub(super) fn open(dir: &Path, cache_bytes: u64) -> Result<Self, DiskError> {
        if dir.join(CONDEMNED).try_exists()? {
            return Err(DiskError::Damaged("the last run found the tree damaged".into()));
        }
        let history = dir.join("history");
        fs::create_dir_all(&history)?;
        let tree = Tree::open(&dir.join("tree"), cache_bytes)?;
        sync_folder(dir)?;
        let (pins, recent, gaps) = Default::default();
        let mut state = Self { tree, dir: dir.into(), history, pins, recent, gaps };
        for slot in state.slots()? {
            state.gaps.extend(Gap::load(&state.tree.version(), slot)?.map(|gap| (slot, gap)));
        }
        Ok(state)
    }

    pub(super) fn flushed(&self, slot: Slot) -> Flushed {
        let _pin = self.pins.pin(slot);
        let (dir, version) = (self.folder(slot), self.tree.version());
        let gap = self.gaps.get(&slot).cloned();
        let (layout, walk) = (OnceLock::new(), OnceLock::new());
        Flushed { slot, dir, version, gap, layout, walk, recent: None, _pin }
    }

    /// Commits what `build` puts together. A write that extents out of space is tried again, so it must
    /// not keep what it has appended.
    pub(super) fn transact<T>(
        &self,
        build: impl FnOnce(&mut Pending) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        let mut pending = Pending::default();
        let outcome = build(&mut pending).and_then(|it| self.commit(pending.changes).map(|()| it));
        if matches!(outcome, Err(DiskError::Full)) {
            segments::cut_back(&pending.appended)?;
        }
        outcome
    }

    pub(super) fn commit(&self, mut changes: Changes) -> Result<(), DiskError> {
        changes.sort_by(|a, b| a.0.cmp(&b.0));
        self.condemn_if_damaged(self.tree.write(changes))
    }

    fn add(
        &self,
        writes: &[StateWrite],
        sorted: bool,
        pending: &mut Pending,
    ) -> Result<(), DiskError> {
        for writes in writes.chunk_by(|a, b| a.slot == b.slot) {
            let (slot, mut batch) = (writes[0].slot, Batch::default());
            for StateWrite { checkpoint, keys, records, .. } in writes {
                pending
                    .changes
                    .extend(checkpoint.iter().flat_map(|it| checkpoint::set(slot, Some(it))));
                pending.changes.extend(keys.iter().map(|(name, value)| {
                    (key(slot, KEY, name), value.clone().map_or(Change::Delete, Change::Put))
                }));
                records.iter().for_each(|(&(log, pos), record)| batch.push(log, pos, record));
                batch.close();
            }
            let has_history = self.gaps.get(&slot).is_none_or(|gap| gap.check_history().is_ok());
            if has_history && !batch.bytes().is_empty() {
                let flushed = self.flushed(slot);
                let mut layout =
                    self.condemn_if_damaged(read_twice(|| flushed.layout().cloned()))?;
                pending.append(&flushed, layout.for_new(sorted), batch)?;
                pending.changes.push(put_layout(slot, &layout));
            }
        }
        Ok(())
    }

    /// The cache knows of no gap.
    fn cached_version(&self, slot: Slot) -> Result<Arc<Version>, Miss> {
        if self.has_gap(slot) { Err(Miss) } else { Ok(self.tree.version()) }
    }

    fn folder(&self, slot: Slot) -> PathBuf {
        self.history.join(slot.to_string())
    }

    fn between(&self, from: Vec<u8>, to: Vec<u8>) -> Pairs {
        self.tree.version().range((Bound::Included(from), Bound::Excluded(to)))
    }

    /// A damaged table can be neither compacted nor erased, so the next start salvages the rest.
    fn condemn_if_damaged<T>(&self, outcome: Result<T, DiskError>) -> Result<T, DiskError> {
        if let Err(DiskError::Damaged(cause)) = &outcome {
            fs::write(self.dir.join(CONDEMNED), cause)?;
        }
        outcome
    }

    fn erase_keys(&self, slot: Slot, from: Vec<u8>) -> Result<Option<Bytes>, DiskError> {
        let mut pairs = self.between(from, key(slot, SPARE_CHECKPOINT, &[]));
        let step = pairs
            .by_ref()
            .take(ERASE_STEP_KEYS)
            .map(|pair| pair.map(|(key, _)| (key.to_vec(), Change::Delete)));
        let mut changes = step.collect::<Result<Changes, _>>()?;
        if !changes.is_empty() {
            changes.push((key(slot, SPARE_CHECKPOINT, &[]), Change::Delete));
        }
        self.tree.write(changes)?;
        Ok(pairs.next().transpose()?.map(|(key, _)| key))
    }

    /// Gives `to` the segments of `from`, and returns the pairs that go with them. Both may append
    /// to a file that they share, since each names only its own extents.
    fn link(&self, from: Slot, to: Slot) -> Result<Pairs, DiskError> {
        let folder = self.folder(to);
        fs::create_dir_all(&folder)?;
        for (_, _, path) in segments::list(&self.folder(from))? {
            // Not every file system has hard links, and a copy can do without a duplicate.
            fs::hard_link(&path, folder.join(path.file_name().unwrap_or_default()))
                .map_err(|error| DiskError::Damaged(format!("it can't be linked: {error}")))?;
        }
        let synced = folder.ancestors().take(2).try_for_each(sync_folder);
        synced.map_err(|error| DiskError::from(error).in_write())?;
        // A copy brings whatever keys its slot lacks, so that has no gap.
        let version = self.tree.version().narrow(&all_of(from));
        Ok(version.sweep(&key(from, KEY, &[]), &key(from, GAP, &[])))
    }
}

fn all_of(slot: Slot) -> Keys {
    (Bound::Included(key(slot, 0, &[])), Bound::Excluded(key(slot, u8::MAX, &[])))
}

/// A slot's keys from `from` on that start with `prefix`.
fn under(slot: Slot, prefix: &[u8], from: Bound<&[u8]>) -> Keys {
    let end = lsm_tree::range::prefix_to_range(&key(slot, KEY, prefix)).1;
    (from.map(|name| key(slot, KEY, name)), end.map(|end| end.to_vec()))
}

impl super::StateCache for State {
    fn get(&self, slot: Slot, name: &[u8]) -> Result<Option<Bytes>, Miss> {
        self.cached_version(slot)?.cached.get(&key(slot, KEY, name))
    }

    fn scan(
        &self,
        slot: Slot,
        prefix: &[u8],
        from: Bound<&[u8]>,
        visit: &mut dyn FnMut(Bytes, Bytes) -> bool,
    ) -> Result<(), Miss> {
        let visit = &mut |key: Bytes, value| visit(key.slice(PREFIX_BYTES..), value);
        self.cached_version(slot)?.cached.range(under(slot, prefix, from), visit)
    }

    fn records(
        &self,
        _: Slot,
        _: u64,
        _: Range<u64>,
        _: &mut dyn FnMut(u64, Bytes) -> bool,
    ) -> Result<(), Miss> {
        Err(Miss)
    }
}

impl StateStore for State {
    fn write(&self, writes: &[StateWrite]) -> Result<(), DiskError> {
        self.transact(|pending| self.add(writes, false, pending))
    }

    fn load(&self, writes: &[StateWrite]) -> Result<(), DiskError> {
        self.transact(|pending| self.add(writes, true, pending))
    }

    fn compact(&self) -> Result<bool, DiskError> {
        self.condemn_if_damaged(self.tree.compact())
    }

    fn compaction_bytes(&self) -> u64 {
        super::tree::TABLES_PER_COMPACTION * self.tree.table_bytes()
    }

    fn regroup(&self, slots: &[Slot], tiers: Tiers, room: u64) -> Result<Regrouped, DiskError> {
        self.regroup_step(slots, tiers, room)
    }

    fn slots(&self) -> Result<Vec<Slot>, DiskError> {
        let mut slots = Vec::new();
        for entry in fs::read_dir(&self.history)? {
            slots.extend(entry?.file_name().to_str().and_then(|name| name.parse::<Slot>().ok()));
        }
        let mut from = 0;
        while let Some((found, _)) =
            self.between(key(from, 0, &[]), key(Slot::MAX, 0, &[])).next().transpose()?
        {
            let slot = found.first_chunk().map_or(from, |slot| Slot::from_be_bytes(*slot));
            slots.push(slot);
            from = slot + 1;
        }
        slots.sort_unstable();
        slots.dedup();
        Ok(slots)
    }

    fn checkpoint(&self, slot: Slot) -> Result<Option<Bytes>, DiskError> {
        checkpoint::load(&self.tree.version(), slot)
    }

    fn get(&self, slot: Slot, name: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let key = key(slot, KEY, name);
        self.gaps.get(&slot).map_or(Ok(()), |gap| gap.check(&key))?;
        self.tree.version().get(&key)
    }

    fn scan(
        &self,
        slot: Slot,
        prefix: &[u8],
        from: Bound<&[u8]>,
        visit: &mut dyn FnMut(Bytes, Bytes) -> bool,
    ) -> Result<(), DiskError> {
        let keys = under(slot, prefix, from);
        let pairs = self.tree.version().range(keys.clone());
        for pair in Gap::guard(self.gaps.get(&slot), &keys, pairs) {
            let (key, value) = pair?;
            if !visit(key.slice(PREFIX_BYTES..), value) {
                break;
            }
        }
        Ok(())
    }

    fn records(
        &self,
        slot: Slot,
        log: u64,
        positions: Range<u64>,
        visit: &mut dyn FnMut(u64, Bytes) -> bool,
    ) -> Result<(), DiskError> {
        Flushed { recent: Some(self.recent.clone()), ..self.flushed(slot) }
            .records(log, positions, visit)
    }

    fn pinned_bytes(&self) -> usize {
        self.tree.version().cached.pinned_bytes
    }

    fn cache(&self) -> &dyn super::StateCache {
        self
    }

    fn snapshot(&self, slot: Slot) -> Box<dyn Snapshot> {
        let flushed = self.flushed(slot);
        Box::new(Flushed { version: flushed.version.narrow(&all_of(slot)), ..flushed })
    }

    fn repair(&self, slot: Slot, log: u64, records: &[(u64, Bytes)]) -> Result<bool, DiskError> {
        let (flushed, mut batch) = (self.flushed(slot), Batch::default());
        if !records.is_sorted_by(|a, b| a.0 < b.0) {
            return Ok(false);
        }
        records.iter().for_each(|(pos, record)| batch.push(log, *pos, record));
        let (&[new], Ok(layout)) = (batch.close(), flushed.layout()) else { return Ok(false) };
        // The same records make the same bytes, so any other length shows that some are missing,
        // unless those have moved.
        let floor = flushed.floor(log)?;
        let is_same = |old: Extent| {
            old.length == new.length
                || floor > 0 && old.first < Some(floor) && old.length > new.length
        };
        let has_it = |generation: &&Generation| {
            let old = flushed.extents(generation, (log, new.last), (log, new.last)).next();
            old.is_some_and(|old| old.is_ok_and(is_same))
        };
        let Some(generation) = layout.generations.iter().find(has_it) else { return Ok(false) };
        self.transact(|pending| pending.append(&flushed, &mut generation.clone(), batch))
            .map(|()| true)
    }

    fn is_cut_short(&self, slot: Slot) -> Result<bool, DiskError> {
        let flushed = self.flushed(slot);
        let mut missing: BTreeMap<_, _> =
            flushed.layout()?.generations.iter().map(|it| (it.number, it.bytes)).collect();
        for (generation, _, path) in segments::list(&flushed.dir)? {
            if let Some(bytes) = missing.get_mut(&generation) {
                *bytes = bytes.saturating_sub(path.metadata()?.len());
            }
        }
        Ok(missing.values().any(|bytes| *bytes > 0))
    }

    fn has_gap(&self, slot: Slot) -> bool {
        self.gaps.contains_key(&slot)
    }

    fn duplicate(self: Arc<Self>, from: Slot, to: Slot) -> Steps {
        let mut rest = None;
        Box::new(move || {
            let pairs = match &mut rest {
                Some(pairs) => pairs,
                None => rest.insert(self.link(from, to)?),
            };
            let (mut changes, mut bytes) = (Changes::new(), 0);
            while bytes < DUPLICATE_STEP_BYTES
                && let Some((name, value)) = pairs.next().transpose()?
            {
                bytes += name.len() + value.len();
                let (space, name) = (name[PREFIX_BYTES - 1], &name[PREFIX_BYTES..]);
                changes.push((key(to, space, name), Change::Put(value)));
            }
            self.commit(changes).map_err(DiskError::in_write)?;
            Ok(bytes >= DUPLICATE_STEP_BYTES)
        })
    }

    fn discard_damaged(&self) -> Result<(), DiskError> {
        let damaged = self.dir.with_file_name("damaged");
        tracing::warn!(folder = ?damaged, "short of space, and every shard serves; deleting the damaged data");
        // Failing to is no reason to stop the node.
        fs::remove_dir_all(&damaged)
            .unwrap_or_else(|error| tracing::warn!(%error, "it can't be deleted"));
        Ok(())
    }

    fn erase(&self, slot: Slot, from: Bytes) -> Result<Option<Bytes>, DiskError> {
        if self.folder(slot).try_exists()? {
            fs::remove_dir_all(self.folder(slot))?;
        }
        self.pins.forget(slot);
        self.recent.forget(slot);
        let keys = key(slot, KEY, &[])..key(slot + 1, 0, &[]);
        if from.is_empty() && self.tree.has_table_within(&keys) {
            // This comes first and lies outside `keys`, so that no crash leaves a checkpoint with
            // half a state. Whatever the other tables still show is deleted afterwards.
            self.commit(checkpoint::set(slot, None).into())?;
            self.tree.drop_tables(keys)?;
        }
        let from = from.to_vec().max(key(slot, 0, &[]));
        self.condemn_if_damaged(read_twice(|| self.erase_keys(slot, from.clone())))
    }
}
