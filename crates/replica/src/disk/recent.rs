//! The runs that were read last. A page of history looks into the same few many times, for its
//! authors, key records and seals.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use super::segments::Run;
use super::{DiskError, RUN_BYTES, Slot};

const RUNS: usize = 128;

type Records = Arc<[(u64, Bytes)]>;
/// A slot, a log, a last position and a length. Records never change, so these say what a run holds.
type Name = (Slot, u64, u64, usize);

/// The most recently used comes first.
#[derive(Default)]
pub(super) struct RecentRuns(Mutex<VecDeque<(Name, Records)>>);

impl RecentRuns {
    pub(super) fn get_or_read(
        &self,
        slot: Slot,
        run: &Run,
        read: impl FnOnce() -> Result<Vec<(u64, Bytes)>, DiskError>,
    ) -> Result<Records, DiskError> {
        let name = (slot, run.log, run.last, run.length);
        let known = {
            let mut runs = self.lock();
            runs.iter().position(|(other, _)| *other == name).and_then(|at| runs.remove(at))
        };
        let records =
            known.map_or_else(|| read().map(Records::from), |(_, records)| Ok(records))?;
        if run.length <= 2 * RUN_BYTES {
            let mut runs = self.lock();
            runs.push_front((name, records.clone()));
            let _freed_outside_the_lock = (runs.len() > RUNS).then(|| runs.pop_back());
            drop(runs);
        }
        Ok(records)
    }

    pub(super) fn forget(&self, slot: Slot) {
        self.lock().retain(|(name, _)| name.0 != slot);
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<(Name, Records)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
