//! Applied state on a real disk: keys and the index of history in one tree, history in segments.

use std::fs;
use std::ops::{Bound, Range};
use std::path::{Path, PathBuf};

use bytes::Bytes;

use super::segments::{Segments, numbered};
use super::tree::{Pairs, Tree};
use super::{DiskError, Piece, Slot, StateStore, StateWrite, View, sync_folder};

const ERASE_STEP_KEYS: usize = 200_000;
/// A file by this name says that the tree was found to be damaged.
const CONDEMNED: &str = "condemned";

// A key in the tree is its slot, one of these, and then its own bytes.
const CHECKPOINT: u8 = 0;
const KEY: u8 = 1;
const RUN: u8 = 2;
const PREFIX_BYTES: usize = 5;

pub(super) struct State {
    tree: Tree,
    dir: PathBuf,
    history: PathBuf,
}

fn key(slot: Slot, space: u8, rest: &[u8]) -> Vec<u8> {
    [&slot.to_be_bytes()[..], &[space], rest].concat()
}

/// Each number is its length and then its significant bytes, which is short and sorts rightly.
fn run_key(slot: Slot, log: u64, last: u64) -> Vec<u8> {
    let mut key = Vec::with_capacity(PREFIX_BYTES + 18);
    key.extend(slot.to_be_bytes().into_iter().chain([RUN]));
    for number in [log, last] {
        let zeros = number.leading_zeros() as usize / 8;
        key.push(8 - zeros as u8);
        key.extend_from_slice(&number.to_be_bytes()[zeros..]);
    }
    key
}

fn take_number(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let (length, rest) = bytes.split_first()?;
    let (digits, rest) = rest.split_at_checked(usize::from(*length))?;
    Some((digits.iter().fold(0, |number, digit| number << 8 | u64::from(*digit)), rest))
}

/// The log and the records of the run that an index entry names.
fn read_run(
    segments: &mut Segments,
    (key, place): (Bytes, Bytes),
) -> Result<(u64, Vec<(u64, Bytes)>), DiskError> {
    let parse = || {
        let (log, rest) = take_number(&key[PREFIX_BYTES..])?;
        Some((log, take_number(rest)?.0, postcard::from_bytes(&place).ok()?))
    };
    let (log, last, place) =
        parse().ok_or_else(|| DiskError::Damaged("a bad index entry".into()))?;
    Ok((log, segments.read(log, last, place)?))
}

impl State {
    pub(super) fn open(dir: &Path, cache_bytes: u64) -> Result<Self, DiskError> {
        if dir.join(CONDEMNED).exists() {
            return Err(DiskError::Damaged("the last run found the tree damaged".into()));
        }
        let history = dir.join("history");
        fs::create_dir_all(&history)?;
        let tree = Tree::open(&dir.join("tree"), cache_bytes)?;
        sync_folder(dir)?;
        Ok(Self { tree, dir: dir.into(), history })
    }

    fn between(&self, from: Vec<u8>, to: Vec<u8>) -> Pairs {
        self.tree.range((Bound::Included(from), Bound::Excluded(to)))
    }

    /// A damaged table can be neither compacted nor erased, so the next start leaves it all behind.
    fn condemn_if_damaged<T>(&self, outcome: Result<T, DiskError>) -> Result<T, DiskError> {
        if let Err(DiskError::Damaged(cause)) = &outcome {
            fs::write(self.dir.join(CONDEMNED), cause)?;
        }
        outcome
    }

    fn erase_keys(&self, slot: Slot, from: Vec<u8>) -> Result<Option<Bytes>, DiskError> {
        let mut pairs = self.between(from, key(slot + 1, 0, &[]));
        let step = pairs
            .by_ref()
            .take(ERASE_STEP_KEYS)
            .map(|pair| pair.map(|(key, _)| (key.to_vec(), None)));
        self.tree.write(step.collect::<Result<_, _>>()?)?;
        Ok(pairs.next().transpose()?.map(|(key, _)| key))
    }
}

impl StateStore for State {
    fn write(&self, writes: &[StateWrite]) -> Result<(), DiskError> {
        let mut sorted = Vec::new();
        for StateWrite { slot, checkpoint, keys, records } in writes {
            sorted.extend(
                checkpoint
                    .iter()
                    .map(|checkpoint| (key(*slot, CHECKPOINT, &[]), Some(checkpoint.clone()))),
            );
            sorted.extend(keys.iter().map(|(name, value)| (key(*slot, KEY, name), value.clone())));
            if !records.is_empty() {
                for (log, last, place) in Segments::new(&self.history, *slot).append(records)? {
                    let place = postcard::to_stdvec(&place).expect("numbers always serialise");
                    sorted.push((run_key(*slot, log, last), Some(place.into())));
                }
            }
        }
        self.condemn_if_damaged(self.tree.write(sorted))
    }

    fn compact(&self) -> Result<bool, DiskError> {
        self.condemn_if_damaged(self.tree.compact())
    }

    fn slots(&self) -> Result<Vec<Slot>, DiskError> {
        let mut slots = numbered(&self.history)?;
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
        self.tree.get(&key(slot, CHECKPOINT, &[]))
    }

    fn get(&self, slot: Slot, name: &[u8]) -> Result<Option<Bytes>, DiskError> {
        self.tree.get(&key(slot, KEY, name))
    }

    fn scan(
        &self,
        slot: Slot,
        prefix: &[u8],
        from: Bound<&[u8]>,
        visit: &mut dyn FnMut(Bytes, Bytes) -> bool,
    ) -> Result<(), DiskError> {
        let end =
            lsm_tree::range::prefix_to_range(&key(slot, KEY, prefix)).1.map(|end| end.to_vec());
        for pair in self.tree.range((from.map(|name| key(slot, KEY, name)), end)) {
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
        let mut segments = Segments::new(&self.history, slot);
        for entry in self.between(run_key(slot, log, positions.start), run_key(slot, log, u64::MAX))
        {
            let (_, records) = read_run(&mut segments, entry?)?;
            let mut records = records.into_iter().filter(|(pos, _)| *pos >= positions.start);
            if !records.all(|(pos, record)| {
                pos < positions.end && visit(pos, record) && pos + 1 < positions.end
            }) {
                break;
            }
        }
        Ok(())
    }

    fn view(&self, slot: Slot) -> View {
        let mut segments = Segments::new(&self.history, slot);
        let mut pieces = move |(key, value): (Bytes, Bytes)| {
            if key[PREFIX_BYTES - 1] == KEY {
                return Ok(vec![Ok(Piece::Key(key.slice(PREFIX_BYTES..), value))]);
            }
            let (log, records) = read_run(&mut segments, (key, value))?;
            Ok(records
                .into_iter()
                .map(|(pos, record)| Ok(Piece::Record(log, pos, record)))
                .collect())
        };
        let pairs = self.tree.sweep(&key(slot, KEY, &[]), &key(slot + 1, 0, &[]));
        Box::new(pairs.flat_map(move |pair| {
            pair.and_then(&mut pieces).unwrap_or_else(|error| vec![Err(error)])
        }))
    }

    fn erase(&self, slot: Slot, from: Bytes) -> Result<Option<Bytes>, DiskError> {
        Segments::new(&self.history, slot).erase()?;
        self.condemn_if_damaged(self.erase_keys(slot, from.to_vec().max(key(slot, 0, &[]))))
    }
}
