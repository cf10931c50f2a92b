//! Which of a conversation's records may leave the disks, and what stays in their place.
//!
//! No command may need the bucket, and nor may a page of recent messages. So messages move, and the seals
//! of keys that have been replaced, which are most of a key record. Controls and groups' facts stay. Rows keep what
//! else is asked of old messages: their authors, and their ids.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use lanternpost_crypto::Hash;
use lanternpost_identity::DeviceId;
use lanternpost_replica::{DiskError, Export, Kv, Outline};
use lanternpost_wire::limits::PIPELINE_WINDOW;
use lanternpost_wire::{Body, LogHash, MessageId, Saved};
use serde::{Deserialize, Serialize};

use super::record::{Authorship, Control, Message, Record, SEALS_PER_ENTRY};
use super::shelf::{Author, Shelf};
use super::state::Writer;
use crate::keys::{Key, Space, decode, encode};
use crate::old_history::MovedNotes;

/// A segment ends once its drop would write about so many rows, since the shard waits for that.
const MOST_ROWS: usize = 512;

/// Records on their way to a segment, by log and position.
pub type OldRecords = BTreeMap<(u64, u64), Bytes>;

/// With the window's two bytes, a fresh id passes for an old one once in 10^12 sends, or less.
type Print = [u8; 5];

/// The messages of one device in one epoch. [`MovedNotes`] are a list of these.
#[derive(Serialize, Deserialize)]
struct Note {
    shelf: Shelf,
    /// The place of the record that names their author.
    named_at: u64,
    /// Who that is, unless that record has moved before.
    author: Option<Author>,
    messages: MovedMessages,
}

/// The latest of a device's messages in one conversation that have moved.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct MovedMessages {
    prints: Vec<Print>,
    /// The last one's id, place, time and running hash.
    last: (MessageId, u64, u64, LogHash),
}

/// How much a segment takes.
#[derive(Clone, Copy, Debug)]
pub struct SegmentSizes {
    /// A log is passed over until it has so much to move, which keeps the index small and the runs long.
    pub least_log_bytes: usize,
    /// About the most in all.
    pub most_bytes: usize,
}

/// The records of the next segment, from a log and position on, and where the one after that begins.
/// It waits for the disk.
pub fn pick_old_records(
    shard: &Export,
    from: (u64, u64),
    sizes: SegmentSizes,
) -> Result<(OldRecords, Option<(u64, u64)>), DiskError> {
    let (mut picked, mut next, mut bytes, mut rows) = (OldRecords::new(), from, 0, 0);
    while bytes < sizes.most_bytes && rows < MOST_ROWS {
        let (log, begun) = match next {
            (first, 0) => (shard.find_log(first, |log, it| may_move(log, it, sizes))?, 0),
            (log, begun) => (Some(log), begun),
        };
        let Some(log) = log else { return Ok((picked, None)) };
        next = (log + 1, 0);
        let (shelf, Range { start, mut end }) = (Shelf::of(log), shard.movable(log)?);
        if log == shelf.seals() {
            end = end.min(current_seals(shard, shelf, start)?);
        }
        let (mut own, mut own_bytes, mut authors) = (Vec::new(), 0, BTreeSet::new());
        shard.records(log, start.max(begun)..end, |pos, record| {
            if own_bytes >= sizes.least_log_bytes.max(sizes.most_bytes - bytes) {
                next = (log, pos);
                return false;
            }
            own_bytes += record.len();
            authors.extend(message(log, &record).map(|it| it.named_at(pos)));
            own.push(((log, pos), record));
            true
        })?;
        if begun > 0 || own_bytes >= sizes.least_log_bytes {
            picked.extend(own);
            (bytes, rows) = (bytes + own_bytes, rows + 1 + authors.len());
        }
    }
    Ok((picked, Some(next)))
}

/// Whether a log is worth reading. Most are too short, or have the seals of only one key.
fn may_move(log: u64, Outline { first, last, most_bytes }: Outline, sizes: SegmentSizes) -> bool {
    let shelf = Shelf::of(log);
    most_bytes >= sizes.least_log_bytes as u64
        && (log == shelf.entries()
            || log == shelf.seals() && first / SEALS_PER_ENTRY < last / SEALS_PER_ENTRY)
}

/// Where the seals of the latest key record begin, or 0 if none is after the `floor`.
fn current_seals(shard: &Export, shelf: Shelf, floor: u64) -> Result<u64, DiskError> {
    let mut latest = 0;
    shard.records(shelf.controls(), floor / SEALS_PER_ENTRY..u64::MAX, |seq, record| {
        if matches!(decode::<Control>(&record).entry.body, Body::Key(_)) {
            latest = seq;
        }
        true
    })?;
    Ok(latest * SEALS_PER_ENTRY)
}

fn message(log: u64, record: &[u8]) -> Option<Message> {
    let record = (log == Shelf::of(log).entries()).then(|| decode(record))?;
    if let Record::Message(message) = record { Some(message) } else { None }
}

fn print(id: &MessageId) -> Print {
    let hash = Hash::of("lanternpost 6 moved id", &[&id.0]);
    std::array::from_fn(|at| hash.0[at])
}

pub(super) fn author_key(shelf: Shelf, named_at: u64) -> Key {
    Space::MovedAuthor.of(shelf.0.to_be_bytes()).and(named_at.to_be_bytes())
}

impl Message {
    /// The place of the record that names the author of this one, which is at `seq`.
    pub(super) fn named_at(&self, seq: u64) -> u64 {
        match self.author {
            Authorship::Named(_) => seq,
            Authorship::As(distance) => seq - distance,
        }
    }
}

impl MovedNotes {
    /// Those of a segment.
    pub fn of(records: &OldRecords) -> Self {
        let mut notes = BTreeMap::new();
        for (&(log, seq), record) in records {
            let Some(it) = message(log, record) else { continue };
            let (shelf, named_at) = (Shelf::of(log), it.named_at(seq));
            let author =
                if let Authorship::Named(author) = it.author { Some(author) } else { None };
            let fresh = || Note { shelf, named_at, author, messages: MovedMessages::default() };
            let messages = &mut notes.entry((log, named_at)).or_insert_with(fresh).messages;
            messages.prints.push(print(&it.id));
            messages.last = (it.id, seq, it.at_ms, it.added.hash);
        }
        notes.values_mut().for_each(|note| note.messages.trim());
        Self(encode(&Vec::from_iter(notes.into_values())))
    }
}

pub(crate) fn keep_notes(notes: &MovedNotes, kv: &mut Kv) {
    for Note { shelf, named_at, author, messages } in
        postcard::from_bytes::<Vec<_>>(&notes.0).unwrap_or_default()
    {
        author.iter().for_each(|author| author_key(shelf, named_at).put(kv, author));
        let Some(Author { device, .. }) = author_key(shelf, named_at).get(kv) else { continue };
        let mut all = MovedMessages::load(shelf, &device, kv);
        all.prints.extend(messages.prints);
        all.last = messages.last;
        all.trim();
        MovedMessages::key(shelf, &device).put(kv, &all);
    }
}

impl MovedMessages {
    fn key(shelf: Shelf, device: &DeviceId) -> Key {
        Space::MovedMessages.of(shelf.0.to_be_bytes()).and(device)
    }

    pub fn load(shelf: Shelf, device: &DeviceId, kv: &Kv) -> Self {
        Self::key(shelf, device).get(kv).unwrap_or_default()
    }

    fn trim(&mut self) {
        self.prints.drain(..self.prints.len().saturating_sub(PIPELINE_WINDOW));
    }

    pub fn has(&self, id: &MessageId) -> bool {
        self.prints.contains(&print(id))
    }

    /// What `writer` was told of its last entry, if that is one of these.
    pub fn receipt(&self, writer: &Writer) -> Option<(MessageId, Saved)> {
        let (id, seq, at_ms, hash) = self.last;
        (seq == writer.seq).then_some((id, Saved { seq, at_ms, hash, tip: writer.tip }))
    }
}
