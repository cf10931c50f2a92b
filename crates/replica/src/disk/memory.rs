//! A disk in memory, for simulators.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::{Arc, Barrier, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use raft::eraftpb::Entry;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    Disk, DiskError, LogOp, LogStore, Miss, Outline, Pairs, Records, Regrouped, Slot, Snapshot,
    Space, StateStore, StateWrite, Steps, Tiers,
};
use crate::moved;

/// A disk in memory. Clones share it, and it outlives hosts.
///
/// A [`Job`](crate::Job) syncs what it writes, so the unsynced writes at a crash are the jobs that
/// are still out. Drop one to lose it; run it and drop its result to keep it.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Inner>>);

#[derive(Default)]
struct Inner {
    contents: Contents,
    last_synced: Option<Contents>,
    fault: Option<DiskError>,
    is_hung: bool,
    history_barrier: Option<Arc<Barrier>>,
    compacts_for_ever: bool,
    free_bytes: Option<u64>,
    capacity_bytes: Option<u64>,
    /// Entries that are gone take their space until the next purge.
    unpurged_bytes: u64,
    log_overhead_bytes: u64,
    /// Damaged data has been set aside, and takes all but a little of the space.
    holds_damaged: bool,
    /// Chooses the reads that miss the cache, each with this chance.
    misses: Option<(ChaCha8Rng, f64)>,
    /// The same for the reads that fail.
    read_errors: Option<(ChaCha8Rng, f64)>,
    /// The folders of the lanes after the first. Copies and faults cover them too.
    later: Vec<MemoryDisk>,
}

#[derive(Clone, Default)]
struct Contents {
    logs: BTreeMap<Slot, Log>,
    states: BTreeMap<Slot, State>,
    files: BTreeMap<String, Bytes>,
}

#[derive(Clone, Default)]
struct Log {
    entries: BTreeMap<u64, Entry>,
    values: BTreeMap<u8, Vec<u8>>,
}

#[derive(Clone, Default)]
struct State {
    checkpoint: Option<Bytes>,
    keys: BTreeMap<Bytes, Bytes>,
    records: Records,
    damaged: bool,
    /// Only a scrub or a copy comes upon the damage.
    damaged_deep: bool,
    /// The same for the one key at or after this one.
    damaged_key: Option<Bytes>,
    /// The same for one record, by its log and position.
    damaged_record: Option<(u64, u64)>,
    /// How the reads of a snapshot fail.
    error: Option<DiskError>,
}

impl Contents {
    fn log_bytes(&self) -> u64 {
        let entries = self.logs.values().flat_map(|log| log.entries.values());
        entries.map(|entry| entry.data.len() as u64).sum()
    }
}

impl Inner {
    fn used_bytes(&self) -> u64 {
        let states = self.contents.states.values().map(State::bytes);
        self.contents.log_bytes() + self.unpurged_bytes + states.sum::<u64>()
    }
}

fn bit_flip() -> DiskError {
    DiskError::Damaged("a simulated bit flip".into())
}

impl MemoryDisk {
    /// An empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// The handle that a host opens.
    pub fn disk(&self) -> Disk {
        Disk {
            log: Arc::new(self.clone()),
            state: Arc::new(self.clone()),
            was_damaged: self.holds_damaged(),
            reads: Default::default(),
        }
    }

    /// An independent copy, to roll back to.
    pub fn copy(&self) -> Self {
        let inner = self.lock();
        let (contents, later) =
            (inner.contents.clone(), inner.later.iter().map(Self::copy).collect());
        Self(Arc::new(Mutex::new(Inner { contents, later, ..Inner::default() })))
    }

    /// The part of it that one lane opens.
    pub fn lane(&self, lane: u8) -> Self {
        let Some(at) = usize::from(lane).checked_sub(1) else { return self.clone() };
        let mut inner = self.lock();
        while inner.later.len() <= at {
            let (fault, free_bytes) = (inner.fault.clone(), inner.free_bytes);
            let last_synced = inner.last_synced.as_ref().map(|_| Contents::default());
            let part = Inner { fault, free_bytes, last_synced, ..Inner::default() };
            inner.later.push(Self(Arc::new(Mutex::new(part))));
        }
        inner.later[at].clone()
    }

    /// How many lanes have a part of it, which may be vacant.
    pub fn lanes(&self) -> u8 {
        1 + self.lock().later.len() as u8
    }

    /// Gives one lane alone what it has on `other`, which may be a copy or an empty disk.
    pub fn put_lane_back(&self, lane: u8, other: &Self) {
        let Contents { logs, states, .. } = other.lane(lane).lock().contents.clone();
        let part = self.lane(lane);
        let contents = &mut part.lock().contents;
        (contents.logs, contents.states) = (logs, states);
    }

    fn in_each_lane(&self, mut change: impl FnMut(&mut Inner)) {
        (0..self.lanes()).for_each(|lane| change(&mut self.lane(lane).lock()));
    }

    /// From now on the disk only pretends to sync, so that a checker can be shown to notice.
    pub fn ignore_syncs(&self) {
        self.in_each_lane(|it| it.last_synced = Some(it.contents.clone()));
    }

    /// Loses all that was written since [`MemoryDisk::ignore_syncs`].
    pub fn power_loss(&self) {
        self.in_each_lane(|it| {
            it.last_synced.iter().for_each(|synced| it.contents = synced.clone())
        });
    }

    /// Makes every write fail this way from now on, or work again.
    pub fn set_fault(&self, fault: Option<DiskError>) {
        self.in_each_lane(|it| it.fault.clone_from(&fault));
    }

    /// Has the disk report this much free space, or plenty. Writes work all the same.
    pub fn set_free_bytes(&self, free_bytes: Option<u64>) {
        self.in_each_lane(|it| it.free_bytes = free_bytes);
    }

    /// Has the disk report this much free space now, and less or more as its contents change.
    pub fn leave_room(&self, free_bytes: u64) {
        self.in_each_lane(|it| it.capacity_bytes = Some(it.used_bytes() + free_bytes));
    }

    /// Has the log report this much more than its entries, as a file that is mostly trimmed does.
    pub fn set_log_overhead(&self, bytes: u64) {
        self.lock().log_overhead_bytes = bytes;
    }

    /// From now on compaction always has another step to do, as under heavy writes.
    pub fn compact_for_ever(&self) {
        self.lock().compacts_for_ever = true;
    }

    /// Hangs the disk, or lets it go on. A simulator holds back each job that writes to a hung disk.
    pub fn set_hung(&self, is_hung: bool) {
        self.lock().is_hung = is_hung;
    }

    /// See [`MemoryDisk::set_hung`].
    pub fn is_hung(&self) -> bool {
        self.lock().is_hung
    }

    /// Hangs the next read of history. It waits at the barrier as it begins, and again to go on.
    pub fn hang_history(&self) -> Arc<Barrier> {
        self.lock().history_barrier.insert(Arc::new(Barrier::new(2))).clone()
    }

    /// Makes each read miss the cache with this chance. Until then none does.
    pub fn set_miss_rate(&self, chance: f64, seed: u64) {
        self.in_each_lane(|it| it.misses = Some((ChaCha8Rng::seed_from_u64(seed), chance)));
    }

    /// Makes each read fail with this chance, though no stored byte has changed.
    pub fn set_read_errors(&self, chance: f64, seed: u64) {
        self.in_each_lane(|it| it.read_errors = Some((ChaCha8Rng::seed_from_u64(seed), chance)));
    }

    /// Sets all its data aside as damaged, where it leaves too little space for a rebuild.
    pub fn set_aside(&self) {
        *self.lock() = Inner { holds_damaged: true, ..Inner::default() };
    }

    /// Whether it still has what [`MemoryDisk::set_aside`] set aside.
    pub fn holds_damaged(&self) -> bool {
        self.lock().holds_damaged
    }

    /// Makes the flushed state of one replica, chosen by `pick`, fail its checksums.
    pub fn damage(&self, pick: usize) {
        let part = self.lane((pick / 7 % usize::from(self.lanes())) as u8);
        let states = &mut part.lock().contents.states;
        let chosen = pick % states.len().max(1);
        states.values_mut().skip(chosen).take(1).for_each(|state| state.damaged = true);
    }

    /// Damages every replica where only a scrub or a copy reads, so each can still open and vote.
    pub fn damage_deep(&self) {
        self.lock().contents.states.values_mut().for_each(|state| state.damaged_deep = true);
    }

    /// Damages each replica's first key from `key` on, for every read that reaches it.
    pub fn damage_key(&self, key: &[u8]) {
        for state in self.lock().contents.states.values_mut() {
            let mut keys = state.keys.range::<[u8], _>((Bound::Included(key), Bound::Unbounded));
            state.damaged_key = keys.next().map(|(key, _)| key.clone());
        }
    }

    /// Changes the flushed value of each replica's first key from `key` on. No read fails.
    pub fn falsify_key(&self, key: &[u8]) {
        for state in self.lock().contents.states.values_mut() {
            let mut keys =
                state.keys.range_mut::<[u8], _>((Bound::Included(key), Bound::Unbounded));
            keys.next()
                .into_iter()
                .for_each(|(_, value)| *value = [value, &b"!"[..]].concat().into());
        }
    }

    /// The flushed keys of the replica that has the most, damaged or not.
    pub fn keys(&self) -> BTreeMap<Bytes, Bytes> {
        let inner = self.lock();
        let all = inner.contents.states.values().map(|state| &state.keys);
        all.max_by_key(|keys| keys.len()).cloned().unwrap_or_default()
    }

    /// The size of the flushed records, in all lanes.
    pub fn history_bytes(&self) -> u64 {
        let mut bytes = 0;
        self.in_each_lane(|it| {
            let records = it.contents.states.values().flat_map(|state| state.records.values());
            bytes += records.map(|record| record.len() as u64).sum::<u64>();
        });
        bytes
    }

    /// Damages each replica's first record. This disk takes no peer replica's records in its place.
    pub fn damage_record(&self) {
        for state in self.lock().contents.states.values_mut() {
            state.damaged_record = state.records.keys().next().copied();
        }
    }

    /// The files that are kept beside the replicas, by name.
    pub fn files(&self) -> BTreeMap<String, Bytes> {
        self.lock().contents.files.clone()
    }

    /// One of those.
    pub fn file(&self, name: &str) -> Option<Bytes> {
        self.lock().contents.files.get(name).cloned()
    }

    /// Changes those, unless writes fail.
    pub fn change_files(
        &self,
        change: impl FnOnce(&mut BTreeMap<String, Bytes>),
    ) -> Result<(), DiskError> {
        self.change(|contents| change(&mut contents.files))
    }

    fn lock(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn change(&self, change: impl FnOnce(&mut Contents)) -> Result<(), DiskError> {
        let mut inner = self.lock();
        inner.fault.clone().map_or(Ok(()), Err)?;
        change(&mut inner.contents);
        Ok(())
    }

    fn begin_read(&self) -> Result<(), DiskError> {
        let fails = self.lock().read_errors.as_mut().is_some_and(|(rng, it)| rng.random_bool(*it));
        if fails { Err(DiskError::Failed("a simulated read error".into())) } else { Ok(()) }
    }

    /// Damage is found only by a read of the disk.
    fn cached<T>(&self, read: impl FnOnce() -> Result<T, DiskError>) -> Result<T, Miss> {
        let misses = self.lock().misses.as_mut().is_some_and(|(rng, it)| rng.random_bool(*it));
        if misses { Err(Miss) } else { read().map_err(|_| Miss) }
    }

    fn state<T: Default>(
        &self,
        slot: Slot,
        read: impl FnOnce(&State) -> T,
    ) -> Result<T, DiskError> {
        self.begin_read()?;
        match self.lock().contents.states.get(&slot) {
            Some(state) if state.damaged => Err(bit_flip()),
            state => Ok(state.map(read).unwrap_or_default()),
        }
    }
}

impl LogStore for MemoryDisk {
    fn write(&self, ops: &[LogOp]) -> Result<(), DiskError> {
        let mut trimmed_bytes = 0;
        self.change(|Contents { logs, .. }| {
            for op in ops {
                match op {
                    LogOp::Append(slot, entries) => {
                        let log = logs.entry(*slot).or_default();
                        log.entries.split_off(&entries[0].index);
                        log.entries
                            .extend(entries.iter().map(|entry| (entry.index, entry.clone())));
                    }
                    LogOp::Put(slot, key, value) => {
                        drop(logs.entry(*slot).or_default().values.insert(*key, value.clone()))
                    }
                    LogOp::Trim(slot, index) => {
                        let entries = &mut logs.entry(*slot).or_default().entries;
                        let trimmed = entries.extract_if(..=index, |_, _| true);
                        trimmed_bytes += trimmed.map(|(_, it)| it.data.len() as u64).sum::<u64>();
                    }
                    LogOp::Remove(slot) => drop(logs.remove(slot)),
                }
            }
        })?;
        self.lock().unpurged_bytes += trimmed_bytes;
        Ok(())
    }

    fn slots(&self) -> Vec<Slot> {
        self.lock().contents.logs.keys().copied().collect()
    }

    fn get(&self, slot: Slot, key: u8) -> Option<Vec<u8>> {
        self.lock().contents.logs.get(&slot)?.values.get(&key).cloned()
    }

    fn span(&self, slot: Slot) -> Option<Range<u64>> {
        let inner = self.lock();
        let entries = &inner.contents.logs.get(&slot)?.entries;
        Some(*entries.first_key_value()?.0..entries.last_key_value()?.0 + 1)
    }

    fn entries(
        &self,
        slot: Slot,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, DiskError> {
        self.begin_read()?;
        let inner = self.lock();
        let log =
            inner.contents.logs.get(&slot).filter(|log| log.entries.contains_key(&indexes.start));
        let log = log.ok_or_else(|| DiskError::Damaged("a log entry is missing".into()))?;
        let mut entries = log.entries.range(indexes).map(|(_, entry)| entry.clone()).collect();
        raft::util::limit_size(&mut entries, Some(max_bytes as u64));
        Ok(entries)
    }

    fn purge(&self) -> Result<(), DiskError> {
        self.lock().unpurged_bytes = 0;
        Ok(())
    }

    fn space(&self) -> Result<Space, DiskError> {
        let inner = self.lock();
        let left_bytes = inner.capacity_bytes.map(|all| all.saturating_sub(inner.used_bytes()));
        Ok(Space {
            free_bytes: match inner.fault {
                Some(DiskError::Full) => 0,
                _ if inner.holds_damaged => 64 << 20,
                _ => inner.free_bytes.or(left_bytes).unwrap_or(u64::MAX),
            },
            log_bytes: inner.contents.log_bytes() + inner.log_overhead_bytes,
        })
    }
}

impl StateStore for MemoryDisk {
    fn write(&self, writes: &[StateWrite]) -> Result<(), DiskError> {
        self.change(|contents| {
            for write in writes {
                let state = contents.states.entry(write.slot).or_default();
                state.checkpoint = write.checkpoint.clone().or(state.checkpoint.take());
                for (key, value) in write.keys.iter() {
                    match value {
                        Some(value) => state.keys.insert(key.clone(), value.clone()),
                        None => state.keys.remove(key),
                    };
                }
                state
                    .records
                    .extend(write.records.iter().map(|(at, record)| (*at, record.clone())));
            }
        })
    }

    fn compact(&self) -> Result<bool, DiskError> {
        Ok(self.lock().compacts_for_ever)
    }

    fn slots(&self) -> Result<Vec<Slot>, DiskError> {
        self.begin_read()?;
        Ok(self.lock().contents.states.keys().copied().collect())
    }

    fn checkpoint(&self, slot: Slot) -> Result<Option<Bytes>, DiskError> {
        self.state(slot, |state| state.checkpoint.clone())
    }

    fn get(&self, slot: Slot, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        let (is_damaged, value) = self.state(slot, |state| {
            (state.damaged_key.as_deref() == Some(key), state.keys.get(key).cloned())
        })?;
        if is_damaged { Err(bit_flip()) } else { Ok(value) }
    }

    fn scan(
        &self,
        slot: Slot,
        prefix: &[u8],
        from: Bound<&[u8]>,
        visit: &mut dyn FnMut(Bytes, Bytes) -> bool,
    ) -> Result<(), DiskError> {
        let is_damaged = self.state(slot, |state| {
            let pairs = state.keys.range::<[u8], _>((from, Bound::Unbounded));
            let is_damaged = |key: &Bytes| state.damaged_key.as_ref() == Some(key);
            let mut pairs = pairs.take_while(|(key, _)| key.starts_with(prefix));
            let last = pairs.find(|&(key, it)| is_damaged(key) || !visit(key.clone(), it.clone()));
            last.is_some_and(|(key, _)| is_damaged(key))
        })?;
        if is_damaged { Err(bit_flip()) } else { Ok(()) }
    }

    fn records(
        &self,
        slot: Slot,
        log: u64,
        positions: Range<u64>,
        visit: &mut dyn FnMut(u64, Bytes) -> bool,
    ) -> Result<(), DiskError> {
        let barrier = self.lock().history_barrier.take();
        barrier.inspect(|it| _ = (it.wait(), it.wait()));
        self.state(slot, |state| {
            let keys = (log, positions.start)..(log, positions.end);
            state.records.range(keys).all(|(&(_, pos), record)| visit(pos, record.clone()));
        })
    }

    fn cache(&self) -> &dyn super::StateCache {
        self
    }

    fn snapshot(&self, slot: Slot) -> Box<dyn Snapshot> {
        let state = self.lock().contents.states.get(&slot).cloned().unwrap_or_default();
        Box::new(State { error: self.begin_read().err(), ..state })
    }

    /// It only gives up what has moved.
    fn regroup(&self, slots: &[Slot], _: Tiers, _: u64) -> Result<Regrouped, DiskError> {
        let mut inner = self.lock();
        let states = inner.contents.states.iter_mut().filter(|(slot, _)| slots.contains(slot));
        for (_, State { keys, records, .. }) in states {
            if keys.contains_key(moved::TOTAL_KEY) {
                let floor = |log| moved::number(keys.get(&moved::floor_key(log)[..]).cloned());
                records.retain(|&(log, pos), _| !floor(log).is_ok_and(|floor| pos < floor));
            }
        }
        Ok(Regrouped::default())
    }

    fn repair(&self, _: Slot, _: u64, _: &[(u64, Bytes)]) -> Result<bool, DiskError> {
        Ok(false)
    }

    fn duplicate(self: Arc<Self>, from: Slot, to: Slot) -> Steps {
        Box::new(move || {
            let state = State { checkpoint: None, ..self.state(from, State::clone)? };
            self.change(|contents| drop(contents.states.insert(to, state))).map(|()| false)
        })
    }

    fn discard_damaged(&self) -> Result<(), DiskError> {
        self.lock().holds_damaged = false;
        Ok(())
    }

    fn erase(&self, slot: Slot, _from: Bytes) -> Result<Option<Bytes>, DiskError> {
        self.change(|contents| drop(contents.states.remove(&slot))).map(|()| None)
    }
}

impl super::StateCache for MemoryDisk {
    fn get(&self, slot: Slot, key: &[u8]) -> Result<Option<Bytes>, Miss> {
        self.cached(|| StateStore::get(self, slot, key))
    }

    fn scan(
        &self,
        slot: Slot,
        prefix: &[u8],
        from: Bound<&[u8]>,
        visit: &mut dyn FnMut(Bytes, Bytes) -> bool,
    ) -> Result<(), Miss> {
        self.cached(|| StateStore::scan(self, slot, prefix, from, visit))
    }

    fn records(
        &self,
        slot: Slot,
        log: u64,
        positions: Range<u64>,
        visit: &mut dyn FnMut(u64, Bytes) -> bool,
    ) -> Result<(), Miss> {
        self.cached(|| StateStore::records(self, slot, log, positions, visit))
    }
}

impl State {
    fn check(&self) -> Result<(), DiskError> {
        self.error.clone().map_or(Ok(()), Err)?;
        if self.damaged || self.damaged_deep { Err(bit_flip()) } else { Ok(()) }
    }
}

impl Snapshot for State {
    fn bytes(&self) -> u64 {
        self.keys.values().chain(self.records.values()).map(|value| value.len() as u64).sum()
    }

    fn keys(&self, from: &[u8]) -> Pairs {
        let pairs = self.keys.range::<[u8], _>((Bound::Included(from), Bound::Unbounded));
        let read = |(key, value): (&Bytes, &Bytes)| match self.damaged_key.as_ref() == Some(key) {
            true => Err(bit_flip()),
            false => Ok((key.clone(), value.clone())),
        };
        let pairs: Vec<_> = pairs.map(read).collect();
        Box::new(self.check().err().map(Err).into_iter().chain(pairs))
    }

    fn floor(&self, log: u64) -> Result<u64, DiskError> {
        self.check()?;
        moved::number(self.keys.get(&moved::floor_key(log)[..]).cloned())
    }

    fn next_log(&self, from: u64) -> Result<Option<u64>, DiskError> {
        self.check().map(|()| self.records.range((from, 0)..).next().map(|(at, _)| at.0))
    }

    fn last(&self, log: u64) -> Result<Option<u64>, DiskError> {
        let mut records = self.records.range((log, 0)..=(log, u64::MAX));
        self.check().map(|()| records.next_back().map(|(at, _)| at.1))
    }

    fn outline(&self, log: u64) -> Result<Option<Outline>, DiskError> {
        let records = self.records.range((log, 0)..=(log, u64::MAX));
        self.check().map(|()| records.map(|(at, it)| Outline::of(at.1, it)).reduce(Outline::and))
    }

    fn records(
        &self,
        log: u64,
        positions: Range<u64>,
        visit: &mut dyn FnMut(u64, Bytes) -> bool,
    ) -> Result<(), DiskError> {
        self.check()?;
        let keys = (log, positions.start)..(log, positions.end.max(positions.start));
        if let Some((_, pos)) = self.damaged_record.filter(|at| keys.contains(at)) {
            let cause = "a simulated bit flip".into();
            return Err(DiskError::DamagedRecords { log, positions: pos..pos + 1, cause });
        }
        self.records.range(keys).all(|(&(_, pos), record)| visit(pos, record.clone()));
        Ok(())
    }
}
