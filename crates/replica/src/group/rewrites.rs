//! Which keys a replica's latest flushes have written, so that it can lend the others as they are.
//!
//! These notes are kept in the log, since the tree could lose them along with the keys.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disk::{Keys, LogOp, LogStore, Slot};
use crate::kv::Lent;
use crate::patch::{self, Written};
use crate::stored::{self, Position, REWRITES_KEYS};

/// What one flush has written. From version 0.7.0, the sum of the put keys' whole hashes follows it.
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
    patch::short(patch::hash(key))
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
        let mut sum = 0u64;
        for (key, value) in keys {
            match value {
                Some(_) => {
                    let hash = patch::hash(key);
                    note.put.push(patch::short(hash));
                    sum = sum.wrapping_add(hash);
                }
                None => note.deleted.push(key.to_vec()),
            }
        }
        LogOp::Put(slot, key, stored::encode(&(note, sum)))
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
    let mut changed = BTreeSet::new();
    for (note, ()) in notes_over(log, slot, span)? {
        let put = BTreeSet::from_iter(&note.put);
        changed.extend(lent.keys().filter(|key| put.contains(&hash(key))).map(Vec::from));
        changed.extend(note.deleted.into_iter().filter(|key| lent.covers(key)));
    }
    Some(changed)
}

/// All that the flushes over `span` have written, if the notes can tell.
pub(crate) fn written_since(
    log: &dyn LogStore,
    slot: Slot,
    span: Range<Position>,
) -> Option<Written> {
    let mut written = Written::default();
    for (note, sum) in notes_over(log, slot, span)? {
        written.puts.push((note.put, sum));
        written.deleted.extend(note.deleted);
    }
    Some(written)
}

/// Those that cover `span` with no gap, each with what follows it.
fn notes_over<T: DeserializeOwned>(
    log: &dyn LogStore,
    slot: Slot,
    span: Range<Position>,
) -> Option<Vec<(Note, T)>> {
    let all =
        REWRITES_KEYS.filter_map(|key| stored::decode::<(Note, T)>(&log.get(slot, key)?).ok());
    let (mut all, mut over, mut until) = (Vec::from_iter(all), Vec::new(), span.end);
    loop {
        let at = all.iter().position(|(note, _)| note.until == until && note.after < until)?;
        let after = all[at].0.after;
        over.push(all.swap_remove(at));
        if after.index <= span.start.index {
            return (after..until).contains(&span.start).then_some(over);
        }
        until = after;
    }
}
