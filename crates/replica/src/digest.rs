//! A digest of one replica's state, which is read a step at a time.
//!
//! It covers every key, and the last record of each log, which [depends on those before it](crate::Kv::append).

use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3;

use crate::DiskError;
use crate::disk::Snapshot;
use crate::kv::Pinned;
use crate::transfer::{CHUNK_BYTES, Cursor};

/// Each costs a read.
const LOGS_PER_STEP: usize = 128;

pub(crate) type Digest = [u8; 16];

/// One that is under way.
pub(crate) struct Reading {
    state: Pinned,
    next: Cursor,
    hasher: Xxh3,
}

pub(crate) enum Progress {
    More(Box<Reading>),
    Done(Digest),
}

impl Reading {
    pub(crate) fn new(state: Pinned) -> Box<Self> {
        Box::new(Self { state, next: Cursor::START, hasher: Xxh3::new() })
    }

    /// Waits for the disk.
    pub(crate) fn step(mut self: Box<Self>) -> Result<Progress, DiskError> {
        let next = match self.next.clone() {
            Cursor::Key(from) => Some(self.add_keys(&from)?),
            Cursor::Record(from, _) => self.add_logs(from)?,
        };
        Ok(match next {
            Some(next) => {
                self.next = next;
                Progress::More(self)
            }
            None => Progress::Done(self.hasher.digest128().to_le_bytes()),
        })
    }

    fn add_keys(&mut self, from: &Bytes) -> Result<Cursor, DiskError> {
        let mut bytes = 0;
        for pair in self.state.keys(from) {
            let (key, value) = pair?;
            if bytes >= CHUNK_BYTES {
                return Ok(Cursor::Key(key));
            }
            bytes += key.len() + value.len();
            add(&mut self.hasher, &key, &value);
        }
        Ok(Cursor::Record(0, 0))
    }

    /// Replicas give up moved records at different times, and a pinned state has none of those.
    fn add_logs(&mut self, mut from: u64) -> Result<Option<Cursor>, DiskError> {
        for _ in 0..LOGS_PER_STEP {
            let Some(log) = self.state.next_log(from)? else { return Ok(None) };
            let last = self.state.last(log)?.unwrap_or_default();
            self.state.records(log, last..u64::MAX, &mut |pos, record| {
                add(&mut self.hasher, [log, pos].map(u64::to_le_bytes).as_flattened(), &record);
                false
            })?;
            let Some(next) = log.checked_add(1) else { return Ok(None) };
            from = next;
        }
        Ok(Some(Cursor::Record(from, 0)))
    }
}

fn add(hasher: &mut Xxh3, name: &[u8], value: &[u8]) {
    for part in [name, value] {
        hasher.update(&(part.len() as u64).to_le_bytes());
        hasher.update(part);
    }
}
