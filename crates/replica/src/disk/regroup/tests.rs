use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use super::*;
use crate::disk::layout::TOP_TIER;
use crate::disk::segments::Extent;
use crate::disk::tree::Change;
use crate::disk::{Keys, Records, Snapshot, StateStore, StateWrite};
use crate::moved;

const SLOT: Slot = 1;
const LOGS: u64 = 12;
const TINY: Tiers = Tiers { first_bytes: 300, growth: 5, step_bytes: u64::MAX };

/// A store, and the records that it should have.
struct Rig {
    dir: TempDir,
    state: State,
    model: Records,
    rng: StdRng,
}

fn open(dir: &Path) -> State {
    State::open(dir, 1 << 20).unwrap()
}

pub(in crate::disk) fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() { copy_folder(&from, &to) } else { _ = fs::copy(from, to).unwrap() }
    }
}

fn read_all(snapshot: &dyn Snapshot) -> Result<Records, DiskError> {
    let (mut records, mut from) = (Records::new(), 0);
    while let Some(log) = snapshot.next_log(from)? {
        let (mut before, outline) = (None, snapshot.outline(log)?.unwrap());
        let mut room_bytes = outline.most_bytes;
        snapshot.records(log, 0..u64::MAX, &mut |pos, record| {
            assert!(before.replace(pos) < Some(pos), "a record is repeated or out of order");
            assert!(outline.first <= pos && record.len() as u64 <= room_bytes);
            room_bytes -= record.len() as u64;
            records.insert((log, pos), record).is_none()
        })?;
        assert_eq!((snapshot.last(log)?, Some(outline.last)), (before, before));
        from = log + 1;
    }
    Ok(records)
}

impl Rig {
    fn new(seed: u64) -> Self {
        let dir = TempDir::new().unwrap();
        let state = open(dir.path());
        Self { dir, state, model: Records::new(), rng: StdRng::seed_from_u64(seed) }
    }

    /// New records for a few logs, with gaps between their positions.
    fn draw(&mut self, count: usize) -> Records {
        let mut records = Records::new();
        for _ in 0..count {
            let log = self.rng.random_range(0..LOGS);
            let last = self.model.range((log, 0)..(log + 1, 0)).next_back().map(|(at, _)| at.1);
            let at = (log, last.map_or(0, |last| last + 1) + self.rng.random_range(0..2));
            let record = Bytes::from(vec![self.rng.random(); self.rng.random_range(0..200)]);
            self.model.insert(at, record.clone());
            records.insert(at, record);
        }
        records
    }

    fn flush(&mut self) {
        let records = Arc::new(self.draw(8));
        let write = StateWrite { slot: SLOT, checkpoint: None, keys: Arc::default(), records };
        self.state.write(&[write]).unwrap();
    }

    /// As version 0.2.0 would have: plain segment numbers, no first positions, and no layout.
    fn flush_as_before(&mut self) {
        let mut batch = Batch::default();
        self.draw(8).iter().for_each(|(&(log, pos), record)| batch.push(log, pos, record));
        let extents =
            Segments::new(&self.state.flushed(SLOT).dir, 0).append(batch, &mut Vec::new()).unwrap();
        let entry = |extent: Extent| {
            let place =
                postcard::to_stdvec(&(extent.segment, extent.offset, extent.length)).unwrap();
            (Index::of(SLOT, 0).put(&extent).0, Change::Put(place.into()))
        };
        self.state.commit(extents.into_iter().map(entry).collect()).unwrap();
    }

    fn step(&self) -> Regrouped {
        while self.state.compact().unwrap() {}
        self.state.regroup(&[SLOT], TINY, u64::MAX).unwrap()
    }

    fn rest(&self) {
        while self.step().has_more {}
    }

    /// Takes a step, and starts again from what a crash before or after its commit would leave.
    fn crash_in_step(&mut self) {
        let (next, from) = (TempDir::new().unwrap(), self.dir.path());
        let is_committed: bool = self.rng.random();
        copy_folder(&from.join("history"), &next.path().join("history"));
        if !is_committed {
            copy_folder(&from.join("tree"), &next.path().join("tree"));
        }
        self.step();
        copy_folder(&from.join("history"), &next.path().join("history"));
        if is_committed {
            copy_folder(&from.join("tree"), &next.path().join("tree"));
        }
        self.state = open(next.path());
        self.dir = next;
    }

    fn check(&mut self) {
        assert_eq!(read_all(&self.state.flushed(SLOT)).unwrap(), self.model);
        let (log, start) = (self.rng.random_range(0..LOGS), self.rng.random_range(0..100));
        let (end, mut found) = (start + self.rng.random_range(1..30), Vec::new());
        let visit = &mut |pos, _| (found.push(pos), true).1;
        self.state.records(SLOT, log, start..end, visit).unwrap();
        assert!(self.model.range((log, start)..(log, end)).map(|(at, _)| at.1).eq(found));
    }

    /// Moves some of each log off the disk. The model keeps what must stay.
    fn move_some(&mut self) {
        let (mut keys, mut bytes) = (Keys::new(), self.state.flushed(SLOT).moved_bytes().unwrap());
        for log in 0..LOGS {
            let places = Vec::from_iter(self.model.range((log, 0)..(log + 1, 0)).map(|it| *it.0));
            let Some(floor) = places.get(self.rng.random_range(0..=places.len())) else { continue };
            let gone = self.model.extract_if((log, 0)..*floor, |_, _| true);
            bytes += gone.map(|(_, record)| record.len() as u64).sum::<u64>();
            keys.insert(moved::floor_key(log).into(), Some(moved::encode(&floor.1)));
        }
        keys.insert(moved::TOTAL_KEY.into(), Some(moved::encode(&bytes)));
        let (keys, records) = (Arc::new(keys), Arc::default());
        self.state.write(&[StateWrite { slot: SLOT, checkpoint: None, keys, records }]).unwrap();
    }

    /// What the disk has from each log's floor on.
    fn unmoved(&self) -> Result<Records, DiskError> {
        let (flushed, mut records) = (self.state.flushed(SLOT), Records::new());
        for log in 0..LOGS {
            let visit = &mut |pos, record| records.insert((log, pos), record).is_none();
            flushed.records(log, flushed.floor(log)?..u64::MAX, visit)?;
        }
        Ok(records)
    }

    fn layout(&self) -> Layout {
        self.state.flushed(SLOT).layout().unwrap().clone()
    }

    fn files(&self) -> Vec<(u64, u32, PathBuf)> {
        let mut files = segments::list(&self.state.flushed(SLOT).dir).unwrap();
        files.sort();
        files
    }

    #[track_caller]
    fn assert_no_leftovers(&self) {
        let named = BTreeSet::from_iter(self.layout().generations.iter().map(|it| it.number));
        assert_eq!(BTreeSet::from_iter(self.files().iter().map(|file| file.0)), named);
    }
}

#[test]
fn crashes_between_and_within_steps_lose_nothing() {
    for seed in 0..4 {
        let mut rig = Rig::new(seed);
        (0..seed % 2 * 30).for_each(|_| rig.flush_as_before());
        let mut half_moved = BTreeSet::new();
        for _ in 0..150 {
            match rig.rng.random_range(0..10) {
                0..3 => rig.flush(),
                3..5 => rig.crash_in_step(),
                _ => _ = rig.step(),
            }
            rig.check();
            let moving = rig.layout().generations.into_iter().filter(|it| it.moved.is_some());
            half_moved.extend(moving.map(|it| it.number));
        }
        rig.rest();
        rig.check();
        rig.assert_no_leftovers();
        assert_eq!(rig.layout().generations[0].tier, TOP_TIER);
        assert!(!half_moved.is_empty() && half_moved.contains(&0) == (seed % 2 == 1));
    }
}

#[test]
fn sweeps_give_up_what_has_moved_and_nothing_else_whenever_they_crash() {
    for seed in 0..4 {
        let mut rig = Rig::new(seed);
        (0..seed % 2 * 30).for_each(|_| rig.flush_as_before());
        for _ in 0..150 {
            match rig.rng.random_range(0..20) {
                0..7 => rig.flush(),
                7..10 => rig.crash_in_step(),
                10 => rig.move_some(),
                _ => _ = rig.step(),
            }
            assert_eq!(rig.unmoved().unwrap(), rig.model);
        }
        (0..5).for_each(|_| rig.move_some());
        rig.rest();
        assert_eq!(rig.unmoved().unwrap(), rig.model);
        let on_disk: u64 = rig.files().iter().map(|it| it.2.metadata().unwrap().len()).sum();
        let needed: usize = rig.model.values().map(|record| record.len() + 8).sum();
        assert!(on_disk <= needed as u64 * 3 / 2, "{on_disk} bytes for {needed}");
    }
}

#[test]
fn an_extent_that_has_partly_moved_is_repaired_from_its_floor() {
    let mut rig = Rig::new(6);
    let records = Arc::new(rig.draw(200));
    rig.state
        .write(&[StateWrite { slot: SLOT, checkpoint: None, keys: Arc::default(), records }])
        .unwrap();
    rig.move_some();
    let path = &rig.files()[0].2;
    fs::write(path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    while let Err(error) = rig.unmoved() {
        let DiskError::DamagedRecords { log, positions, .. } = error else { panic!("{error}") };
        assert_eq!(positions.start, rig.state.flushed(SLOT).floor(log).unwrap());
        let named = rig.model.range((log, positions.start)..(log, positions.end));
        let records: Vec<_> = named.map(|(at, record)| (at.1, record.clone())).collect();
        assert!(rig.state.repair(SLOT, log, &records).unwrap());
    }
    assert_eq!(rig.unmoved().unwrap(), rig.model);
}

#[test]
fn old_history_ends_up_side_by_side() {
    let mut rig = Rig::new(1);
    (0..60).for_each(|_| rig.flush_as_before());
    let extents =
        |rig: &Rig| rig.state.flushed(SLOT).extents(&rig.layout().generations[0], (0, 0), END);
    assert!(extents(&rig).count() > 300);
    rig.rest();
    assert!(extents(&rig).count() < 30);
    rig.check();
    rig.assert_no_leftovers();
}

#[test]
fn a_snapshot_keeps_its_files_until_it_is_dropped() {
    let mut rig = Rig::new(2);
    let mut snapshots = Vec::new();
    for _ in 0..20 {
        rig.flush();
        snapshots.push((rig.state.snapshot(SLOT), rig.model.clone()));
        rig.rest();
    }
    // From both ends in turn: the going of one must free nothing that another names.
    while let Some((snapshot, model)) = snapshots.pop() {
        snapshots.reverse();
        assert_eq!(read_all(&*snapshot).unwrap(), model);
        drop(snapshot);
        rig.rest();
    }
    rig.assert_no_leftovers();
}

#[test]
fn a_move_that_would_not_fit_is_not_begun() {
    let mut rig = Rig::new(3);
    (0..30).for_each(|_| rig.flush_as_before());
    let bytes = rig.layout().generations[0].bytes;
    assert!(!rig.state.regroup(&[SLOT], TINY, bytes - 1).unwrap().has_more);
    assert!(rig.state.regroup(&[SLOT], TINY, bytes).unwrap().has_more);
}

#[test]
fn damage_is_named_and_repaired_in_any_generation() {
    let mut rig = Rig::new(4);
    (0..40).for_each(|_| rig.flush_as_before());
    let mut repairs = 0;
    for _ in 0..40 {
        rig.flush();
        let files = rig.files();
        let path = &files[rig.rng.random_range(0..files.len())].2;
        let mut bytes = fs::read(path).unwrap();
        let at = rig.rng.random_range(0..bytes.len());
        match rig.rng.random_range(0..4) {
            0 => bytes.truncate(at.max(bytes.len().saturating_sub(500)).max(1)),
            _ => bytes[at] ^= 1 << rig.rng.random_range(0..8),
        }
        fs::write(path, bytes).unwrap();
        rig.step();
        rig.step();
        while let Err(error) = read_all(&rig.state.flushed(SLOT)) {
            let DiskError::DamagedRecords { log, positions, .. } = error else { panic!("{error}") };
            let named = rig.model.range((log, positions.start)..(log, positions.end));
            let records: Vec<_> = named.map(|(at, record)| (at.1, record.clone())).collect();
            assert!(!rig.state.repair(SLOT, log, &records[1..]).unwrap(), "one is missing");
            assert!(rig.state.repair(SLOT, log, &records).unwrap());
            repairs += 1;
        }
        rig.check();
    }
    rig.rest();
    rig.check();
    assert!(repairs > 15, "only {repairs} flips hit a run");
}

#[test]
fn a_duplicate_and_its_original_go_their_own_ways() {
    let mut rig = Rig::new(5);
    (0..30).for_each(|_| rig.flush_as_before());
    rig.flush();
    (0..3).for_each(|_| _ = rig.step());
    rig.flush();
    let (state, mut model) = (Arc::new(rig.state), rig.model.clone());
    let mut steps = state.clone().duplicate(SLOT, 2);
    while steps().unwrap() {}
    for (slot, record) in [(SLOT, "old"), (2, "new")] {
        let records = Arc::new(Records::from([((0, 1_000), Bytes::from(record))]));
        let write = StateWrite { slot, checkpoint: None, keys: Arc::default(), records };
        model.extend(Records::clone(&write.records));
        state.load(&[write]).unwrap();
        while state.regroup(&[slot], TINY, u64::MAX).unwrap().has_more {}
        assert_eq!(read_all(&state.flushed(slot)).unwrap(), model);
        assert_eq!(state.erase(slot, Bytes::new()), Ok(None));
    }
}

#[test]
fn erasing_a_replica_frees_the_space_of_its_keys() {
    let mut rig = Rig::new(6);
    let tables = rig.dir.path().join("tree/tables");
    let taken = |state: &State| -> u64 {
        while state.compact().unwrap() {}
        fs::read_dir(&tables).unwrap().map(|it| it.unwrap().metadata().unwrap().len()).sum()
    };
    let pair = |number: u32| {
        let value: Vec<u8> = (0..1_000).map(|_| rig.rng.random()).collect();
        (number.to_be_bytes().to_vec().into(), Some(value.into()))
    };
    let (keys, records) = (Arc::new((0..1_000).map(pair).collect()), Arc::default());
    rig.state.load(&[StateWrite { slot: SLOT, checkpoint: None, keys, records }]).unwrap();
    let before = taken(&rig.state);
    assert_eq!(rig.state.erase(SLOT, Bytes::new()), Ok(None));
    let after = taken(&rig.state);
    assert!(after < before / 2, "{after} of {before} bytes are still taken");
}

#[test]
fn erasing_brings_back_no_old_value_and_spares_the_neighbours() {
    let rig = Rig::new(7);
    let write = |slot: Slot, numbers: std::ops::Range<u32>, value: Option<&'static [u8]>| {
        let pair = |number: u32| (number.to_be_bytes().to_vec().into(), value.map(Bytes::from));
        let keys = Arc::new(numbers.map(pair).collect());
        StateWrite { slot, checkpoint: None, keys, records: Arc::default() }
    };
    let checkpoint = StateWrite::of_checkpoint(SLOT, "at".into());
    // One table spans all three slots. The later ones, which hide its values, are dropped.
    let [before, own, after] = [SLOT - 1, SLOT, SLOT + 1].map(|it| write(it, 0..9, Some(b"old")));
    rig.state.write(&[before, checkpoint, own, after]).unwrap();
    rig.state.write(&[write(SLOT, 0..4, Some(b"new"))]).unwrap();
    rig.state.write(&[write(SLOT, 4..9, None)]).unwrap();
    assert_eq!(rig.state.erase(SLOT, Bytes::new()), Ok(None));
    assert_eq!(rig.state.slots(), Ok(vec![SLOT - 1, SLOT + 1]));
    for slot in [SLOT - 1, SLOT + 1] {
        assert_eq!(rig.state.get(slot, &8u32.to_be_bytes()), Ok(Some("old".into())));
    }
}
