//! A version of part of the tree, for a reader that may take minutes.
//!
//! A version keeps the files of all its tables, so a whole one comes to double the tree's size.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::table::Table;
use lsm_tree::{InternalValue, UserKey};

use super::{Keys, Range, Version};

type Runs = Arc<Vec<Vec<Table>>>;

impl Version {
    /// The same version, but only of the tables that have any of `keys`. No other keys may be read in it.
    pub(in crate::disk) fn narrow(&self, keys: &Keys) -> Arc<Self> {
        let runs = Vec::from_iter(self.runs.iter().map(|run| overlapping(run, keys)));
        let for_get = Runs::new(runs.clone());
        let for_range = for_get.clone();
        let get = move |key: &[u8]| {
            let only = (Bound::Included(key.to_vec()), Bound::Included(key.to_vec()));
            Ok(read(&for_get, only).next().transpose()?.map(|item| Bytes::from(item.value)))
        };
        let range = move |keys| -> Range {
            let pair = |item: InternalValue| (item.key.user_key.into(), item.value.into());
            Box::new(read(&for_range, keys).map(move |item| Ok(item.map(pair)?)))
        };
        let (cached, no_cache) = (Default::default(), self.no_cache.clone());
        Arc::new(Self { get: Box::new(get), range: Box::new(range), runs, cached, no_cache })
    }
}

fn overlapping(run: &[Table], (from, to): &Keys) -> Vec<Table> {
    let bounds = (from.as_ref().map(Vec::as_slice), to.as_ref().map(Vec::as_slice));
    let overlaps =
        |table: &Table, to| table.metadata.key_range.overlaps_with_bounds(&(bounds.0, to));
    let first = run.partition_point(|table| !overlaps(table, Bound::Unbounded));
    run[first..].iter().take_while(|table| overlaps(table, bounds.1)).cloned().collect()
}

fn read(
    runs: &Runs,
    keys: Keys,
) -> impl DoubleEndedIterator<Item = lsm_tree::Result<InternalValue>> + Send + use<> {
    let bounds = (keys.0.clone().map(UserKey::from), keys.1.clone().map(UserKey::from));
    let read_run = |run: &Vec<Table>| {
        let bounds = bounds.clone();
        overlapping(run, &keys).into_iter().flat_map(move |table| table.range(bounds.clone()))
    };
    let files = runs.clone();
    MvccStream::new(Merger::new(runs.iter().map(read_run).collect())).filter(move |item| {
        let _files = &files;
        !item.as_ref().is_ok_and(InternalValue::is_tombstone)
    })
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::Disk;
    use crate::disk::StateWrite;

    #[test]
    fn a_snapshot_of_one_slot_keeps_none_of_the_others_dead_tables() {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let state = Disk::open(dir.path()).unwrap().state;
        let mut value = vec![0; 200_000];
        let mut write = |keys: u8| {
            rng.fill_bytes(&mut value);
            let value = Bytes::from(value.clone());
            let keys = Arc::new((0..keys).map(|n| (vec![n].into(), Some(value.clone()))).collect());
            let write = |slot| StateWrite {
                slot,
                checkpoint: None,
                keys: Arc::clone(&keys),
                records: Arc::default(),
            };
            state.write(&Vec::from_iter((1..=16).map(write))).unwrap();
            while state.compact().unwrap() {}
            value
        };
        let tables = || {
            let files = std::fs::read_dir(dir.path().join("state/tree/tables")).unwrap();
            files.map(|it| it.unwrap().metadata().unwrap().len()).sum::<u64>()
        };
        let values = [25, 1, 1, 1, 1, 1, 1].map(&mut write);
        let (before, snapshot) = (tables(), state.snapshot(2));
        let _later = [25, 1, 1, 1, 1, 1].map(&mut write);
        assert!(tables() < before * 3 / 2, "{before} bytes became {}", tables());
        let expected = (0..25).map(|n| values[if n == 0 { 6 } else { 0 }].clone());
        assert!(snapshot.keys(&[]).map(|pair| pair.unwrap().1).eq(expected));
    }
}
