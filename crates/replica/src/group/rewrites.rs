//! Which keys a replica's latest flushes have written, so that it can lend the others as they are.
//!
//! These notes are kept in the log, since the tree could lose them along with the keys.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::{Keys, LogOp, LogStore, Slot};
use crate::kv::{KeyRead, Lent};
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

/// Whether the notes show that `read`, which finds `lent` at the end of `span`, did at its start too.
pub(super) fn is_unchanged(
    log: &dyn LogStore,
    slot: Slot,
    span: Range<Position>,
    read: &KeyRead,
    lent: &Lent,
) -> bool {
    let notes: Vec<_> = REWRITES_KEYS.filter_map(|key| note_at(log, slot, key)).collect();
    let found: BTreeSet<_> = lent.keys().map(hash).collect();
    let (start, mut until) = (span.start, span.end);
    while let Some(note) = notes.iter().find(|note| note.until == until && note.after < until)
        // No note says when a record was appended.
        && !lent.has_records()
        && !note.put.iter().any(|hash| found.contains(hash))
        && !note.deleted.iter().any(|key| read.covers(key))
    {
        if note.after.index <= start.index {
            return (note.after..until).contains(&start);
        }
        until = note.after;
    }
    false
}
