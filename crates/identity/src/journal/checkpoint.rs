//! Saving the reduction, so that no one replays it (J7).
//!
//! Records are written in segments, and a full segment never changes. The checkpoint holds the
//! summary and the last, partial segment, so an ordinary account loads with one read. Every record
//! carries its own reduction, so a late fact needs no earlier checkpoint, and compaction can't
//! decide anything.

use std::borrow::Cow;

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

use super::{Journal, Record, Summary};
use crate::kv::Table;
use crate::{AccountId, Corrupt, Kv};

const FORMAT: u8 = 1;
const SEGMENT_RECORDS: usize = 64;

#[derive(Serialize, Deserialize)]
struct Checkpoint<'a> {
    format: u8,
    segments: u32,
    summary: Cow<'a, Summary>,
    tail: Cow<'a, [Record]>,
}

impl Journal {
    /// Opens `account`'s journal from its checkpoint, reading no fact and checking no signature.
    /// It is empty if `kv` has none. `kv` must be the caller's own: no checkpoint is ever taken
    /// from another party.
    pub fn load(kv: &(impl Kv + ?Sized), account: AccountId) -> Result<Self, Corrupt> {
        let mut journal = Self::new(account);
        let parse = |it: &[u8]| postcard::from_bytes::<Checkpoint>(it).ok();
        let Some(checkpoint) = Table::Checkpoint.read(kv, account, &[], parse) else {
            return Ok(journal);
        };
        let checkpoint = checkpoint.filter(|it| it.format == FORMAT);
        let Checkpoint { segments, summary, tail, .. } = checkpoint.ok_or(Corrupt)?;
        // The count is bounded, so that a damaged one fails below and not for want of memory.
        let expected = (segments as usize).min(1 << 14) * SEGMENT_RECORDS + tail.len() + 1;
        journal.records.reserve(expected);
        journal.positions = HashTable::with_capacity(expected);
        let folded = segments as usize * SEGMENT_RECORDS;
        while journal.len() < folded {
            if journal.load_volume(kv, folded)? {
                continue;
            }
            let number = (journal.len() / SEGMENT_RECORDS) as u32;
            let segment: Vec<Record> =
                Table::Segment.get(kv, account, &number.to_be_bytes()).ok_or(Corrupt)?;
            if segment.len() != SEGMENT_RECORDS {
                return Err(Corrupt);
            }
            segment.into_iter().for_each(|record| journal.index(record));
        }
        tail.into_owned().into_iter().for_each(|record| journal.index(record));
        journal.summary = summary.into_owned();
        Ok(journal)
    }

    /// Saves what has changed since the journal had `saved_len` facts.
    pub(super) fn save(&self, kv: &mut (impl Kv + ?Sized), saved_len: usize) {
        let (segments, tail) = self.records.as_chunks::<SEGMENT_RECORDS>();
        for (number, segment) in segments.iter().enumerate().skip(saved_len / SEGMENT_RECORDS) {
            Table::Segment.put(kv, self.account, &(number as u32).to_be_bytes(), &&segment[..]);
        }
        self.save_volumes(kv, saved_len);
        let checkpoint = Checkpoint {
            format: FORMAT,
            segments: segments.len() as u32,
            summary: Cow::Borrowed(&self.summary),
            tail: tail.into(),
        };
        Table::Checkpoint.put(kv, self.account, &[], &checkpoint);
    }
}
