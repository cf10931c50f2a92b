//! The extents that were read last. A page of history looks into the same few many times, for its
//! authors, key records and seals.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;

use super::segments::Extent;
use super::{DiskError, EXTENT_BYTES, Slot};

const EXTENTS: usize = 128;

type Records = Arc<[(u64, Bytes)]>;
/// A slot, a log, a last position and a length. Records never change, so these say what an extent holds.
type Name = (Slot, u64, u64, usize);

/// The most recently used comes first.
#[derive(Default)]
pub(super) struct RecentExtents(Mutex<VecDeque<(Name, Records)>>);

impl RecentExtents {
    pub(super) fn get_or_read(
        &self,
        slot: Slot,
        extent: &Extent,
        read: impl FnOnce() -> Result<Vec<(u64, Bytes)>, DiskError>,
    ) -> Result<Records, DiskError> {
        let name = (slot, extent.log, extent.last, extent.length);
        let known = {
            let mut extents = self.lock();
            extents.iter().position(|(other, _)| *other == name).and_then(|at| extents.remove(at))
        };
        let records =
            known.map_or_else(|| read().map(Records::from), |(_, records)| Ok(records))?;
        if extent.length <= 2 * EXTENT_BYTES {
            let mut extents = self.lock();
            extents.push_front((name, records.clone()));
            let _freed_outside_the_lock = (extents.len() > EXTENTS).then(|| extents.pop_back());
            drop(extents);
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
