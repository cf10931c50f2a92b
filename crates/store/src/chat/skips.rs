//! The places that a shard's logs skip after a power cut.
//!
//! A shard can't tell a power cut from a rollback, after which devices hold entries that it has lost.
//! So each log leaves out as many places as it may have used since its disks were last written.

use lanternpost_replica::{INDEX_ERA_SHIFT, Kv};
use lanternpost_wire::{ERA_SHIFT, LEAST_SKIP};
use serde::{Deserialize, Serialize};

use crate::keys::Space;

/// Beyond [`LEAST_SKIP`], a place is skipped for each so much of the time that may be lost.
const MS_PER_PLACE: u64 = 250;
/// A clock that is far ahead spends no more than this, which is 97 days' worth.
const MOST_SKIP: u64 = 1 << 25;
/// No log skips into the upper half of its era's places.
const SKIPPABLE: u64 = 1 << (ERA_SHIFT - 1);
/// A log that has been idle for more skips than this makes some of them twice.
const KEPT: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Skips {
    /// The restores and the Raft term of the latest. Terms begin anew at a restore.
    cause: (u64, u64),
    pub at_ms: Option<u64>,
    /// The count of the era that `totals` are of.
    restores: u64,
    /// For each of the latest: the shard's index, and the places that it and all before it skip.
    totals: Vec<(u64, u64)>,
}

impl Skips {
    pub fn load(kv: &Kv) -> Self {
        Space::Skips.key().get(kv).unwrap_or_default()
    }

    /// Whether a shard at `index` has yet to skip for the end of `term`.
    pub fn is_due(&self, term: u64, index: u64) -> bool {
        term > 0 && self.cause < (index >> INDEX_ERA_SHIFT, term)
    }

    /// Whether one was made in the era that so many `restores` have begun.
    pub fn has_any(&self, restores: u64) -> bool {
        self.restores == restores && !self.totals.is_empty()
    }

    /// Adds one at the time `now_ms`, in a shard whose last entry is of `written_ms`.
    pub fn add(
        &mut self,
        term: u64,
        (index, restores): (u64, u64),
        (written_ms, now_ms): (Option<u64>, u64),
    ) {
        if std::mem::replace(&mut self.restores, restores) != restores {
            self.totals.clear();
        }
        let lost_ms =
            written_ms.max(self.at_ms).map_or(0, |last_ms| now_ms.saturating_sub(last_ms));
        let places = MOST_SKIP.min(LEAST_SKIP + lost_ms / MS_PER_PLACE);
        self.totals.push((index, self.total_at(index) + places));
        self.totals.drain(..self.totals.len().saturating_sub(KEPT));
        (self.cause, self.at_ms) = ((index >> INDEX_ERA_SHIFT, term), Some(now_ms));
    }

    fn total_at(&self, index: u64) -> u64 {
        self.totals.iter().rfind(|(at, _)| *at <= index).map_or(0, |(_, total)| *total)
    }

    /// The place after `seq`, which was written at the shard's `index`, now that there have been so many
    /// `restores`. Devices may hold entries that were lost, so their places are skipped.
    pub fn place_after(&self, (seq, index): (u64, u64), restores: u64) -> u64 {
        let (first, is_this_era) = (restores << ERA_SHIFT, self.restores == restores);
        let due = if is_this_era { self.total_at(u64::MAX) - self.total_at(index) } else { 0 };
        let last = seq.max(first);
        (last + due).min(first + SKIPPABLE).max(last) + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_start_from_the_same_disks_skips_what_an_earlier_one_used() {
        let start = |now_ms| {
            let mut skips = Skips::default();
            skips.add(2, (10, 0), (Some(1_000), now_ms));
            assert!(!skips.is_due(2, 11) && skips.is_due(3, 11));
            assert_eq!(skips.place_after((20_000, 11), 0), 20_001);
            assert_eq!(skips.place_after((5, 9), 1), (1 << ERA_SHIFT) + 1);
            skips.place_after((5, 9), 0)
        };
        assert_eq!([0, 1_000, 61_000].map(start), [6, 6, 246].map(|it| it + LEAST_SKIP));
    }

    #[test]
    fn no_clock_and_no_number_of_power_cuts_uses_up_an_era() {
        let mut skips = Skips::default();
        (1..1_000).for_each(|n| skips.add(n, (n, 0), (None, u64::MAX * (n % 2))));
        assert_eq!(skips.totals.len(), KEPT);
        assert_eq!(skips.place_after((5, 0), 0), SKIPPABLE + 1);
        assert_eq!(skips.place_after((SKIPPABLE + 7, 0), 0), SKIPPABLE + 8);
    }
}
