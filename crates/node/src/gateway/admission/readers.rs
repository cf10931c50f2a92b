//! Tells light readers of history from heavy ones.
//!
//! A page's size is not known until it comes, and its range says little: ten messages can fill it.
//! So a reader is judged by what it has had, and a light one starts slowly, as TCP does.

use std::collections::{BTreeMap, VecDeque};

use lanternpost_wire::limits::PAGE_BYTES;

use super::Class;
use crate::ConnId;

/// A reader that has had this much is heavy, until it has asked for nothing for this long.
const LIGHT_BYTES: usize = PAGE_BYTES / 2;
const IDLE_MS: u64 = 5_000;

/// A connection's short reads, or its others. They are judged apart, since a device that is
/// catching up needs key records to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Reader {
    pub conn: ConnId,
    pub is_short: bool,
}

#[derive(Debug)]
struct Record<T> {
    bytes: usize,
    released: usize,
    ended: usize,
    /// Reads that have no class yet. An earlier one is then under way.
    held: VecDeque<T>,
    seen_ms: u64,
}

#[derive(Debug)]
pub(super) struct Readers<T> {
    records: BTreeMap<Reader, Record<T>>,
    held: usize,
}

impl<T> Readers<T> {
    pub fn new() -> Self {
        Self { records: BTreeMap::new(), held: 0 }
    }

    pub fn held(&self) -> usize {
        self.held
    }

    pub fn knows(&self, reader: Reader) -> bool {
        self.records.contains_key(&reader)
    }

    fn class(&self, reader: Reader) -> Class {
        let is_heavy = self.records.get(&reader).is_some_and(|it| it.bytes >= LIGHT_BYTES);
        if is_heavy { Class::Bulk } else { Class::Read }
    }

    pub fn hold(&mut self, reader: Reader, seen_ms: u64, read: T) {
        let new = Record { bytes: 0, released: 0, ended: 0, held: VecDeque::new(), seen_ms };
        let record = self.records.entry(reader).or_insert(new);
        record.seen_ms = seen_ms;
        record.held.push_back(read);
        self.held += 1;
    }

    /// A light reader may have one page ahead of bulk work, and another for each that has come. It
    /// holds the rest back for that, unless bulk work has no wait either.
    pub fn release(&mut self, reader: Reader, is_bulk_moving: bool) -> Option<(Class, T)> {
        let class = self.class(reader);
        let record = self.records.get_mut(&reader)?;
        let class = match class {
            Class::Read if record.released > 2 * record.ended => {
                is_bulk_moving.then_some(Class::Bulk)?
            }
            class => class,
        };
        let read = record.held.pop_front()?;
        record.released += 1;
        self.held -= 1;
        Some((class, read))
    }

    pub fn note_ended(&mut self, reader: Reader, now_ms: u64, bytes: usize) {
        if let Some(record) = self.records.get_mut(&reader) {
            record.bytes = record.bytes.saturating_add(bytes);
            (record.ended, record.seen_ms) = (record.ended + 1, now_ms);
        }
    }

    /// Returns the reads that were held.
    pub fn forget(&mut self, conn: ConnId) -> Vec<T> {
        let records = [false, true].map(|is_short| self.records.remove(&Reader { conn, is_short }));
        let held = Vec::from_iter(records.into_iter().flatten().flat_map(|it| it.held));
        self.held -= held.len();
        held
    }

    pub fn sweep(&mut self, now_ms: u64) {
        self.records.retain(|_, it| now_ms < it.seen_ms + IDLE_MS || it.released > it.ended);
    }
}
