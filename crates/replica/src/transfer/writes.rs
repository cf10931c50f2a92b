//! Keys and records as a value of their own, for a backup that is kept as objects.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::{Cursor, Piece, unpack};
use crate::DiskError;
use crate::disk::Snapshot;

/// Some of a shard's state, or of its changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Writes {
    /// Each with its value, unless it is deleted.
    pub keys: BTreeMap<Bytes, Option<Bytes>>,
    /// By log and position.
    pub records: BTreeMap<(u64, u64), Bytes>,
}

impl Writes {
    /// These, and then the `later` ones.
    pub fn then(mut self, later: Self) -> Self {
        self.keys.extend(later.keys);
        self.records.extend(later.records);
        self
    }

    /// As a chunk of a shard's copy.
    pub fn encode(&self) -> Vec<u8> {
        let mut chunk = Vec::new();
        for (key, value) in self.keys.clone() {
            match value {
                Some(value) => Piece::Key(key, value).write(&mut chunk),
                None => Piece::Gone(key).write(&mut chunk),
            }
        }
        self.records.iter().for_each(|(at, record)| Self::encode_record(&mut chunk, *at, record));
        chunk
    }

    /// Adds one record to a chunk.
    pub(super) fn encode_record(chunk: &mut Vec<u8>, (log, pos): (u64, u64), record: &Bytes) {
        Piece::Record(log, pos, record.clone()).write(chunk);
    }

    /// Reads a chunk.
    pub fn decode(chunk: &Bytes) -> Result<Self, DiskError> {
        let write = unpack(0, chunk)?;
        let keys = Arc::unwrap_or_clone(write.keys);
        Ok(Self { keys, records: Arc::unwrap_or_clone(write.records) })
    }
}

/// All of a shard's keys, and then the records that a receiver lacks. Reading it blocks.
pub struct Pages {
    state: Box<dyn Snapshot>,
    /// The last position that the receiver has of each log.
    ends: BTreeMap<u64, u64>,
    page_bytes: usize,
    next: Option<Cursor>,
}

impl Pages {
    pub(crate) fn new(
        state: Box<dyn Snapshot>,
        ends: BTreeMap<u64, u64>,
        page_bytes: usize,
    ) -> Self {
        Self { state, ends, page_bytes, next: Some(Cursor::START) }
    }

    fn keys(&mut self, first: &[u8]) -> Result<Writes, DiskError> {
        let (mut page, mut bytes) = (Writes::default(), 0);
        self.next = Some(Cursor::Record(0, 0));
        for pair in self.state.keys(first) {
            let (key, value) = pair?;
            if bytes >= self.page_bytes {
                self.next = Some(Cursor::Key(key));
                break;
            }
            bytes += key.len() + value.len();
            page.keys.insert(key, Some(value));
        }
        Ok(page)
    }

    fn records(&mut self, (first_log, first_pos): (u64, u64)) -> Result<Writes, DiskError> {
        let (mut page, mut bytes, mut from) = (Writes::default(), 0, Some(first_log));
        while self.next.is_none()
            && let Some(log) = from.map(|from| self.state.next_log(from)).transpose()?.flatten()
        {
            let held = self.ends.get(&log).map_or(0, |end| end.saturating_add(1));
            let start = if log == first_log { held.max(first_pos) } else { held };
            self.state.records(log, start..u64::MAX, &mut |pos, record| {
                if bytes >= self.page_bytes {
                    self.next = Some(Cursor::Record(log, pos));
                } else {
                    bytes += record.len();
                    page.records.insert((log, pos), record);
                }
                self.next.is_none()
            })?;
            from = log.checked_add(1);
        }
        Ok(page)
    }
}

impl Iterator for Pages {
    type Item = Result<Writes, DiskError>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(match self.next.take()? {
            Cursor::Key(first) => self.keys(&first),
            Cursor::Record(log, pos) => self.records((log, pos)),
        })
    }
}
