//! The end of a replica's history that is in memory: what is not yet flushed, and what was flushed last.
//!
//! Flushes are kept whole and dropped oldest first. So memory has the end of every log with no hole in it,
//! and keeping it costs nothing for each record. See `journal/decisions/backlogs-from-memory.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::Page;
use crate::disk::Records;

/// A read looks into each flush that is kept.
const MOST_FLUSHES: usize = 16;
/// What a record takes beyond its bytes: its key and handle in a map that is part full, and the allocator's rounding.
const RECORD_OVERHEAD_BYTES: usize = 112;

#[derive(Default)]
pub(super) struct Tail {
    pub fresh: Records,
    pub sealed: Arc<Records>,
    /// The latest flushes, oldest first.
    kept: VecDeque<Flush>,
    /// The latest [date](super::Kv::date) so far.
    date: u64,
    /// Memory has all the records that are dated after this.
    pub horizon: Option<u64>,
}

struct Flush {
    records: Arc<Records>,
    bytes: usize,
    date: u64,
}

impl Tail {
    pub fn date(&mut self, date: u64) {
        self.date = self.date.max(date);
        self.horizon.get_or_insert(date);
    }

    /// Adds a log's records within `positions` to `page`, in order.
    pub fn read(&self, log: u64, positions: &Range<u64>, page: &mut Page) {
        let keys = (log, positions.start)..(log, positions.end.max(positions.start));
        let layers = || self.kept.iter().map(|it| &*it.records).chain([&*self.sealed, &self.fresh]);
        // Most reads are of the newest records, and need look no further back than their first.
        let newer = layers().rev().position(|layer| layer.contains_key(&keys.start));
        let older = newer.map_or(0, |newer| self.kept.len() + 1 - newer);
        let mut records = layers().skip(older).flat_map(|layer| layer.range(keys.clone()));
        records.all(|(&(_, pos), record)| page.push(pos, record.clone()));
    }

    /// Counts the sealed records as flushed. Returns the flushes that no longer fit in `keep_bytes`.
    pub fn release(&mut self, keep_bytes: usize) -> Vec<Arc<Records>> {
        let records = std::mem::take(&mut self.sealed);
        if keep_bytes > 0 && !records.is_empty() {
            let bytes = records.values().map(|record| record.len() + RECORD_OVERHEAD_BYTES).sum();
            self.kept.push_back(Flush { records, bytes, date: self.date });
        } else if !records.is_empty() {
            self.horizon = self.horizon.map(|_| self.date);
        }
        self.shrink(keep_bytes)
    }

    /// Returns the flushes that do not fit in `keep_bytes`.
    pub fn shrink(&mut self, keep_bytes: usize) -> Vec<Arc<Records>> {
        let mut total_bytes = 0;
        let fitting = self.kept.iter().rev().take(MOST_FLUSHES).take_while(|flush| {
            total_bytes += flush.bytes;
            total_bytes <= keep_bytes
        });
        let dropped = self.kept.len() - fitting.count();
        let dates = self.kept.range(..dropped).map(|flush| flush.date);
        self.horizon = self.horizon.map(|horizon| dates.fold(horizon, u64::max));
        self.kept.drain(..dropped).map(|flush| flush.records).collect()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use crate::Kv;
    use crate::disk::StateWrite;

    const RECORD_BYTES: usize = 1_000 + super::RECORD_OVERHEAD_BYTES;

    fn record(pos: u64) -> (u64, Bytes) {
        (pos, vec![pos as u8; 1_000].into())
    }

    /// Flushes positions 0 to 9 of log 7 in twos, and leaves 10 and 11 unflushed.
    fn filled(keep_bytes: usize) -> Kv {
        let mut kv = Kv::in_memory();
        for pos in 0..12 {
            kv.date(100 + pos);
            kv.append(7, pos, record(pos).1);
            if pos % 2 == 1 && pos < 10 {
                let (keys, records) = kv.seal();
                let write = StateWrite { slot: 0, checkpoint: None, keys, records };
                kv.history.0.store.write(&[write]).unwrap();
                kv.release(keep_bytes);
            }
        }
        kv
    }

    fn in_memory(kv: &Kv) -> Vec<u64> {
        kv.history().in_memory(7, 0..99, usize::MAX).into_iter().map(|(pos, _)| pos).collect()
    }

    #[test]
    fn every_range_reads_the_same_however_much_is_kept() {
        for kept in 0..12 {
            let kv = filled(kept * RECORD_BYTES);
            let history = kv.history();
            for (from, to) in (0..14).flat_map(|from| (from..14).map(move |to| (from, to))) {
                let expected = Vec::from_iter((from..to.min(12)).map(record));
                assert_eq!(history.records(7, from..to, usize::MAX), Ok(expected.clone()));
                let page = expected.into_iter().take(3).collect();
                assert_eq!(history.records(7, from..to, 2_500), Ok(page));
            }
        }
    }

    #[test]
    fn memory_has_the_whole_flushes_that_fit_and_no_others() {
        assert_eq!(in_memory(&filled(5 * RECORD_BYTES)), [6, 7, 8, 9, 10, 11]);
        assert_eq!(in_memory(&filled(0)), [10, 11]);
    }

    #[test]
    fn the_horizon_is_the_date_of_the_last_record_that_memory_may_lack() {
        let horizons = [0, 5, 12].map(|kept| filled(kept * RECORD_BYTES).history().horizon());
        assert_eq!(horizons, [109, 105, 100].map(Some));
        assert_eq!(Kv::in_memory().history().horizon(), None);
    }

    #[test]
    fn a_flush_that_is_too_large_to_keep_leaves_no_hole() {
        let mut kv = filled(usize::MAX);
        kv.append(7, 12, vec![0; 1 << 20].into());
        kv.seal();
        assert_eq!(kv.release(100 * RECORD_BYTES).len(), 6);
        assert_eq!(in_memory(&kv), [0; 0]);
    }
}
