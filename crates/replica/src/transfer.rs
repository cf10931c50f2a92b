//! Making one replica's state equal to another's, by sending only what it lacks.
//!
//! The receiver sums up what it has from some place on: a digest of each key with its value, and the
//! last record of each log. The sender answers with what differs, up to some later place. A log is
//! only ever added to, and [a record depends on those before it](crate::Kv::append), so if the sender
//! has the receiver's last record, it has all the earlier ones too. It makes no difference whether
//! they come from an old replica, from a copy that was broken off, or are none. Records that have
//! [moved](crate::moved) are neither compared nor sent.

mod inventory;
mod runs;
mod writes;

use std::collections::HashMap;
use std::mem::take;
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_cbor as cbor;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

pub(crate) use self::inventory::answer;
pub use self::inventory::{Chunks, Inventory};
pub use self::writes::{Pages, Writes};
use crate::disk::{Keys, Records, Slot, Snapshot, StateWrite};
use crate::{DiskError, moved};

/// How much of a shard travels at once.
pub(crate) const CHUNK_BYTES: usize = 1 << 20;
const SUMMARY_KEYS: usize = 4_096;
/// Each costs both sides a read.
const SUMMARY_LOGS: usize = 128;

type Digest = [u8; 16];
/// A log's last position and the digest of that record, or else zero and the digest of a key.
type Held = (u64, Digest);

/// A place in a shard's state. All keys come before all records.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode)]
pub(crate) enum Cursor {
    #[n(0)]
    Key(#[cbor(n(0), with = "cbor::bytes")] Bytes),
    #[n(1)]
    Record(#[n(0)] u64, #[n(1)] u64),
}

/// What a receiver has from one place on.
#[derive(Clone, Encode, Decode)]
pub(crate) struct Summary {
    #[n(0)]
    pub from: Cursor,
    /// The first place that it says nothing of.
    #[cbor(n(1), with = "cbor::option")]
    until: Option<Cursor>,
    /// Each key with its value, in order.
    #[cbor(n(2), with = "cbor::bytes")]
    keys: Vec<Digest>,
    /// Each log, with its last position and that record.
    #[n(3)]
    logs: Vec<(u64, u64, Digest)>,
}

/// What a receiver lacks from one place on.
#[derive(Encode, Decode)]
pub(crate) struct Part {
    #[n(0)]
    from: Cursor,
    /// The first place that it does not cover.
    #[cbor(n(1), with = "cbor::option")]
    pub next: Option<Cursor>,
    /// Which keys of the summary are to stay as they are.
    #[n(2)]
    kept: Vec<bool>,
    /// [`Piece`]s, one after another.
    #[cbor(n(3), with = "cbor::bytes")]
    pub pieces: Bytes,
    /// About the space that the whole shard takes, if the sender says.
    #[n(4)]
    pub shard_bytes: Option<u64>,
}

/// A part that is being read.
#[derive(Default)]
struct Draft {
    kept: Vec<bool>,
    pieces: Vec<u8>,
    /// The last place at which it could end, and how many bytes of the pieces come before that.
    until: Option<Cursor>,
    bytes: usize,
}

#[derive(Serialize, Deserialize)]
enum Piece<B> {
    Key(B, B),
    Record(u64, u64, B),
    /// Deletes a key, in a backup's increment.
    Gone(B),
}

impl Cursor {
    pub(crate) const START: Self = Self::Key(Bytes::new());
}

fn digest(name: &[u8], value: &[u8]) -> Digest {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&(name.len() as u64).to_le_bytes()).update(name).update(value);
    let hash = hasher.finalize();
    std::array::from_fn(|at| hash.as_bytes()[at])
}

impl Summary {
    /// That of a receiver that has nothing from `from` on.
    pub(crate) fn empty(from: Cursor) -> Self {
        Self { from, until: None, keys: Vec::new(), logs: Vec::new() }
    }

    /// Roughly its size in a frame.
    pub(crate) fn bytes(&self) -> u64 {
        (size_of_val(&self.keys[..]) + size_of_val(&self.logs[..])) as u64
    }

    pub(crate) fn of(state: &dyn Snapshot, from: Cursor) -> Result<Self, DiskError> {
        let mut summary = Self::empty(from.clone());
        let mut next = match from {
            Cursor::Record(log, 0) => Some(log),
            // The sender has compared that log already, and its last parts may not be stored yet.
            Cursor::Record(log, _) => log.checked_add(1),
            Cursor::Key(first) => {
                for pair in state.keys(&first) {
                    let (name, value) = pair?;
                    if !summary.add(&Cursor::Key(name.clone()), (0, digest(&name, &value))) {
                        return Ok(summary);
                    }
                }
                Some(0)
            }
        };
        while summary.until.is_none()
            && let Some(log) = next.map(|from| state.next_log(from)).transpose()?.flatten()
        {
            let last = state.last(log)?.unwrap_or_default();
            state.records(log, last..u64::MAX, &mut |pos, record| {
                summary.add(&Cursor::Record(log, 0), (pos, digest(&[], &record)));
                false
            })?;
            next = log.checked_add(1);
        }
        Ok(summary)
    }

    /// Takes in the next key or log. If it is full, it ends there and says so.
    fn add(&mut self, place: &Cursor, (last, digest): Held) -> bool {
        match *place {
            Cursor::Key(_) if self.keys.len() < SUMMARY_KEYS => self.keys.push(digest),
            Cursor::Record(log, _) if self.logs.len() < SUMMARY_LOGS => {
                self.logs.push((log, last, digest))
            }
            _ => self.until = Some(place.clone()),
        }
        self.until.is_none()
    }

    /// As [`Summary::answer`], but damage only ends the part, unless it comes first.
    pub(crate) fn answer_up_to_damage(
        &self,
        state: &dyn Snapshot,
    ) -> Result<Option<Part>, DiskError> {
        let mut draft = Draft::default();
        match self.read(state, &mut draft) {
            Err(DiskError::Damaged(_)) if draft.until.is_some() => {
                draft.pieces.truncate(draft.bytes);
                Ok(Some(self.part(draft.until.take(), &mut draft)))
            }
            outcome => outcome,
        }
    }

    fn part(&self, next: Option<Cursor>, draft: &mut Draft) -> Part {
        let (kept, pieces) = (take(&mut draft.kept), take(&mut draft.pieces).into());
        Part { from: self.from.clone(), next, kept, pieces, shard_bytes: None }
    }

    /// About a chunk of what the receiver lacks of `state`. `None` if it has records that `state`
    /// has not, so that nothing can be built on it.
    pub(crate) fn answer(&self, state: &dyn Snapshot) -> Result<Option<Part>, DiskError> {
        self.read(state, &mut Draft::default())
    }

    fn read(&self, state: &dyn Snapshot, draft: &mut Draft) -> Result<Option<Part>, DiskError> {
        draft.kept = vec![false; self.keys.len()];
        let part = |next, draft: &mut Draft| Ok(Some(self.part(next, draft)));
        let is_covered = |at: &Cursor| self.until.as_ref().is_none_or(|until| at < until);
        let mut next = match &self.from {
            Cursor::Record(log, pos) => Some((*log, *pos)),
            Cursor::Key(first) => {
                let held: HashMap<_, _> = self.keys.iter().zip(0..).collect();
                for pair in state.keys(first) {
                    let (name, value) = pair?;
                    let at = Cursor::Key(name.clone());
                    if !is_covered(&at) {
                        return part(self.until.clone(), draft);
                    } else if draft.pieces.len() >= CHUNK_BYTES {
                        return part(Some(at), draft);
                    }
                    match (!held.is_empty()).then(|| held.get(&digest(&name, &value))).flatten() {
                        Some(&nth) => draft.kept[nth] = true,
                        None => Piece::Key(name.clone(), value).write(&mut draft.pieces),
                    }
                    draft.reach(Cursor::Key([&name[..], &[0]].concat().into()));
                }
                if is_covered(&Cursor::Record(0, 0)) {
                    draft.reach(Cursor::Record(0, 0));
                }
                Some((0, 0))
            }
        };
        let mut ends = self.logs.iter().peekable();
        while let Some((from_log, from_pos)) = next
            && let Some(log) = state.next_log(from_log)?
            && is_covered(&Cursor::Record(log, 0))
        {
            let mut end = ends.next_if(|(held, ..)| *held <= log);
            let floor = state.floor(log)?;
            end.take_if(|&mut &(held, last, _)| held == log && last < floor);
            let start = end.map_or(if log == from_log { from_pos } else { 0 }, |end| end.1);
            let mut stop = None;
            state.records(log, start.max(floor)..u64::MAX, &mut |pos, record| {
                if end.is_some() {
                    return end.take_if(|end| **end == (log, pos, digest(&[], &record))).is_some();
                }
                stop = (draft.pieces.len() >= CHUNK_BYTES).then_some(Cursor::Record(log, pos));
                stop.is_none()
                    .then(|| Piece::Record(log, pos, record).write(&mut draft.pieces))
                    .is_some()
            })?;
            if end.is_some() {
                return Ok(None);
            } else if stop.is_some() {
                return part(stop, draft);
            }
            next = log.checked_add(1).map(|log| (log, 0));
            next.into_iter().for_each(|(log, pos)| draft.reach(Cursor::Record(log, pos)));
        }
        if ends.next().is_some() { Ok(None) } else { part(self.until.clone(), draft) }
    }
}

impl Draft {
    fn reach(&mut self, until: Cursor) {
        (self.until, self.bytes) = (Some(until), self.pieces.len());
    }
}

impl Part {
    /// The next chunk of all of `state`.
    pub(crate) fn whole(state: &dyn Snapshot, from: Cursor) -> Result<Self, DiskError> {
        Ok(Summary::empty(from).answer(state)?.expect("an empty receiver has no records"))
    }

    /// What must be written to `state`, which the summary was made of. That counts as damaged if a floor would
    /// sink, as after `trust-disk`, since it may have given up the records in between.
    pub(crate) fn changes(
        &self,
        slot: Slot,
        state: &dyn Snapshot,
    ) -> Result<StateWrite, DiskError> {
        let mut write = unpack(slot, &self.pieces)?;
        if let Cursor::Key(first) = &self.from {
            let keys = Arc::make_mut(&mut write.keys);
            for (pair, is_kept) in state.keys(first).zip(&self.kept) {
                let (name, old) = pair?;
                if !is_kept && self.next.as_ref().is_none_or(|it| Cursor::Key(name.clone()) < *it) {
                    let is_floor = moved::is_floor_key(&name);
                    let new = keys.entry(name).or_insert(None);
                    if is_floor && moved::number(new.clone())? < moved::number(Some(old))? {
                        return Err(DiskError::Damaged("it has moved more than the sender".into()));
                    }
                }
            }
        }
        Ok(write)
    }
}

impl Piece<Bytes> {
    fn write(&self, pieces: &mut Vec<u8>) {
        postcard::to_io(self, pieces).expect("pieces always serialise");
    }
}

/// The keys and records in a chunk.
pub(crate) fn unpack(slot: Slot, pieces: &Bytes) -> Result<StateWrite, DiskError> {
    let (mut keys, mut records, mut rest) = (Keys::new(), Records::new(), &pieces[..]);
    while !rest.is_empty() {
        let piece: Piece<&[u8]>;
        (piece, rest) = postcard::take_from_bytes(rest)
            .map_err(|error| DiskError::Damaged(error.to_string()))?;
        match piece {
            Piece::Key(name, value) => {
                keys.insert(pieces.slice_ref(name), Some(pieces.slice_ref(value)));
            }
            Piece::Gone(name) => {
                keys.insert(pieces.slice_ref(name), None);
            }
            Piece::Record(log, pos, record) => {
                records.insert((log, pos), pieces.slice_ref(record));
            }
        }
    }
    Ok(StateWrite { slot, checkpoint: None, keys: Arc::new(keys), records: Arc::new(records) })
}

#[cfg(test)]
mod tests;
