//! Which keys a replica's latest flushes have written, so that it can lend the others as they are.
//!
//! These notes are kept in the log, since the tree could lose them along with the keys.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::{Keys, LogOp, LogStore, Slot};
use crate::kv::Lent;
use crate::stored::{self, Position, REWRITES_KEYS};

/// What one flush has written.
#[derive(Serialize, Deserialize)]
struct Note {
    /// The flush before it, and its own.
    after: Position,
    until: Position,
    /// The hashes of the keys that it has put. One that matches by chance only prevents a loan.
    put: Vec<[u8; 4]>,
    /// A scan does not come upon these, so they are named in full.
    deleted: Vec<Vec<u8>>,
}

/// Writes each note in place of the oldest.
#[derive(Default)]
pub(super) struct Rewrites {
    next_key: Option<u8>,
}

fn hash(key: &[u8]) -> [u8; 4] {
    (xxh3_64(key) as u32).to_le_bytes()
}

fn note_at(log: &dyn LogStore, slot: Slot, key: u8) -> Option<Note> {
    stored::decode(&log.get(slot, key)?).ok()
}

impl Rewrites {
    /// The note of a flush of `keys`, which takes the replica over `span`.
    pub(super) fn note(
        &mut self,
        log: &dyn LogStore,
        slot: Slot,
        span: Range<Position>,
        keys: &Keys,
    ) -> LogOp {
        let oldest = || REWRITES_KEYS.min_by_key(|key| note_at(log, slot, *key).map(|it| it.until));
        let key = self.next_key.or_else(oldest).filter(|key| REWRITES_KEYS.contains(key));
        let key = key.unwrap_or(REWRITES_KEYS.start);
        self.next_key = Some(key + 1);
        let (after, until) = (span.start, span.end);
        let mut note = Note { after, until, put: Vec::new(), deleted: Vec::new() };
        for (key, value) in keys {
            match value {
                Some(_) => note.put.push(hash(key)),
                None => note.deleted.push(key.to_vec()),
            }
        }
        LogOp::Put(slot, key, stored::encode(&note))
    }
}

/// The keys in which `lent`, as read at the end of `span`, may differ from the same read at its start.
/// `None` if the notes can't tell.
pub(super) fn changed(
    log: &dyn LogStore,
    slot: Slot,
    span: Range<Position>,
    lent: &Lent,
) -> Option<BTreeSet<Vec<u8>>> {
    // No note says when a record was appended.
    if lent.has_records() {
        return None;
    }
    let notes: Vec<_> = REWRITES_KEYS.filter_map(|key| note_at(log, slot, key)).collect();
    let (start, mut until, mut changed) = (span.start, span.end, BTreeSet::new());
    loop {
        let note = notes.iter().find(|note| note.until == until && note.after < until)?;
        let put = BTreeSet::from_iter(&note.put);
        changed.extend(lent.keys().filter(|key| put.contains(&hash(key))).map(Vec::from));
        changed.extend(note.deleted.iter().filter(|key| lent.covers(key)).cloned());
        if note.after.index <= start.index {
            return (note.after..until).contains(&start).then_some(changed);
        }
        until = note.after;
    }
}
