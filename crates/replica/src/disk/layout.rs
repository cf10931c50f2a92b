//! How one slot's history is divided into generations.
//!
//! Flushes append to a generation of tier 0. A generation that has grown to its tier's size takes no
//! more, and is moved, in the order of its logs, to the end of one in the next tier. So each move
//! puts more of a conversation side by side. The top tier is moved only by a *sweep*, which
//! rewrites every generation without the records that have [moved](crate::moved) off the disks.

use serde::{Deserialize, Deserializer, Serialize};

use super::Tiers;

pub(super) const TOP_TIER: u8 = 3;
/// A sweep is due once one byte in this many has moved off the disks.
const BYTES_PER_SWEPT: u64 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Layout {
    /// The number of the next generation.
    next: u64,
    /// Oldest first: each log's positions rise from one to the next.
    pub generations: Vec<Generation>,
    /// How much had moved off the disks when the last sweep began. Until the first, the record ends before it.
    #[serde(skip_serializing_if = "is_zero", deserialize_with = "unless_ended")]
    swept_bytes: u64,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

fn unless_ended<'a, D: Deserializer<'a>>(rest: D) -> Result<u64, D::Error> {
    Ok(Deserialize::deserialize(rest).unwrap_or_default())
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Generation {
    pub number: u64,
    pub tier: u8,
    pub bytes: u64,
    /// Set once it is being moved: the extents that end before this log and position have gone.
    pub moved: Option<(u64, u64)>,
}

impl Layout {
    pub(super) fn empty() -> Self {
        Self { next: 1, generations: Vec::new(), swept_bytes: 0 }
    }

    /// History that version 0.2.0 wrote is one generation, which goes to the top in one move.
    pub(super) fn unsorted(bytes: u64) -> Self {
        let generation = Generation { number: 0, tier: TOP_TIER - 1, bytes, moved: None };
        Self { next: 1, generations: vec![generation], swept_bytes: 0 }
    }

    /// The generation that takes new records. Those that come `sorted` skip the lower tiers, unless
    /// older records are there.
    pub(super) fn for_new(&mut self, sorted: bool) -> &mut Generation {
        let skips = sorted && self.generations.iter().all(|it| it.tier == TOP_TIER);
        let at = self.open_before(self.generations.len(), if skips { TOP_TIER } else { 0 });
        &mut self.generations[at]
    }

    /// The place of the open generation of `tier` that comes right before `at`. It is made if need be.
    pub(super) fn open_before(&mut self, at: usize, tier: u8) -> usize {
        if self.generations[..at].last().is_some_and(|it| it.tier == tier && it.is_open()) {
            return at - 1;
        }
        self.generations.insert(at, Generation { number: self.next, tier, bytes: 0, moved: None });
        self.next += 1;
        at
    }

    /// The place of the generation to move next. Lower tiers go first, and in each only the oldest
    /// may go, or it would overtake.
    pub(super) fn due(&self, tiers: Tiers) -> Option<usize> {
        let lower = (0..TOP_TIER).find_map(|tier| {
            let at = self.generations.iter().position(|it| it.tier == tier)?;
            let full = tiers.first_bytes.saturating_mul(tiers.growth.saturating_pow(tier.into()));
            let oldest = &self.generations[at];
            (!oldest.is_open() || oldest.bytes >= full).then_some(at)
        });
        lower.or_else(|| self.generations.iter().position(|it| !it.is_open()))
    }

    /// Begins a sweep if that is due, now that `moved_bytes` have moved in all.
    pub(super) fn sweep(&mut self, moved_bytes: u64) {
        let stale_bytes = moved_bytes.saturating_sub(self.swept_bytes);
        let held_bytes: u64 = self.generations.iter().map(|it| it.bytes).sum();
        if stale_bytes > held_bytes / BYTES_PER_SWEPT
            && self.generations.iter().all(Generation::is_open)
        {
            self.generations.iter_mut().for_each(|it| it.moved = Some((0, 0)));
            self.swept_bytes = moved_bytes;
        }
    }

    /// Whether a generation has been moved to its end, so that no extent in its files is named any more.
    pub(super) fn is_gone(&self, number: u64) -> bool {
        number < self.next && self.generations.iter().all(|it| it.number != number)
    }
}

impl Generation {
    pub(super) fn is_half_moved(&self) -> bool {
        self.moved > Some((0, 0))
    }

    fn is_open(&self) -> bool {
        self.moved.is_none() && self.number != 0
    }
}
