//! The time by which an account's waits are measured: how long the cluster has served since it was
//! founded or restored. It runs on steady clocks, so no wall clock can shorten a wait.

use lanternpost_replica::ClusterMap;
use lanternpost_store::{IndexJump, Times};
use lanternpost_wire::{Failure, Outage};

use crate::{message::Count, outage::unavailable};

/// A peer's count is taken only if it is this far ahead. Otherwise two nodes would keep passing each
/// other by what they round off.
const TOLERANCE_MS: u64 = 1_000;
/// A node that knows no leader for this long stops counting, since no owner could answer.
const OUTAGE_MS: u64 = 30_000;
/// After a pause, what a node had heard before it is stale, and it may believe that it still leads.
const WAKING_MS: u64 = 3_000;
/// A command whose time is further behind its leader's was dated by a node that has slept.
const OUTDATED_MS: u64 = 60_000;
const TELL_EVERY_MS: u64 = 1_000;
/// So much is lost if all nodes stop, which lengthens a wait.
const SAVE_EVERY_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RunningTime {
    pub count: Count,
    /// The steady time up to which it has counted.
    counted_at_ms: u64,
    /// The steady time at which it last knew a leader for some shard.
    served_at_ms: u64,
    /// The steady time before which its count can't become current.
    awake_at_ms: u64,
    tell_at_ms: u64,
    /// The generation and the count that are on disk.
    saved: (u64, u64),
}

impl RunningTime {
    pub fn from_saved(saved @ (generation, ms): (u64, u64)) -> Self {
        Self { count: Count { generation, ms, is_current: false }, saved, ..Self::default() }
    }

    pub fn advance(&mut self, steady_ms: u64) {
        // Another lane may have read the clock later.
        let passed_ms = steady_ms.saturating_sub(self.counted_at_ms);
        self.counted_at_ms += passed_ms;
        if !self.count.is_current {
            return;
        }
        if passed_ms < OUTAGE_MS {
            self.count.ms += passed_ms;
        } else {
            // It was frozen, or its clock has jumped. Only its peers know if the cluster has served.
            (self.count.is_current, self.awake_at_ms) = (false, steady_ms + WAKING_MS);
        }
    }

    fn is_awake(&self) -> bool {
        self.counted_at_ms >= self.awake_at_ms
    }

    pub fn hear(&mut self, heard: Count) {
        if heard.generation < self.count.generation {
            return;
        }
        if heard.generation > self.count.generation || heard.ms > self.count.ms + TOLERANCE_MS {
            (self.count.generation, self.count.ms) = (heard.generation, heard.ms);
        }
        self.count.is_current |= heard.is_current && self.is_awake();
    }

    /// Counts from zero in a new era, unless a peer's count of that era has come first.
    pub fn begin_generation(&mut self, recovery_id: u64) {
        if recovery_id > self.count.generation {
            (self.count.generation, self.count.ms, self.tell_at_ms) = (recovery_id, 0, 0);
            self.count.is_current = false;
        }
    }

    /// A node that leads a shard has caught up: it has heard the counts of most of the replicas.
    pub fn note_leader(&mut self, is_this_node: bool) {
        self.served_at_ms = self.counted_at_ms;
        if is_this_node && !self.count.is_current && self.is_awake() {
            (self.count.is_current, self.tell_at_ms) = (true, 0);
        }
    }

    /// Stops counting in an outage. True if peers are due to be told the count.
    pub fn sweep(&mut self) -> bool {
        self.count.is_current &= self.counted_at_ms < self.served_at_ms + OUTAGE_MS;
        let is_due = self.counted_at_ms >= self.tell_at_ms;
        if is_due {
            self.tell_at_ms = self.counted_at_ms + TELL_EVERY_MS;
        }
        is_due
    }

    /// The generation and the count, if they are due to be saved.
    pub fn take_unsaved(&mut self) -> Option<(u64, u64)> {
        let counted = (self.count.generation, self.count.ms);
        (counted >= (self.saved.0, self.saved.1 + SAVE_EVERY_MS)).then(|| {
            self.saved = counted;
            counted
        })
    }

    pub fn times(&self, map: Option<&ClusterMap>) -> Result<Times, Failure> {
        let map = map.filter(|_| self.count.is_current).ok_or(unavailable(Outage::NoMajority))?;
        Ok(self.counted_times(map))
    }

    /// Whether a wait that began at `times` would end too soon. A machine can be paused with all
    /// its clocks, so the node that dates a command can't know. A leader that still commits can.
    pub fn has_outlived(&self, times: Times, map: Option<&ClusterMap>) -> bool {
        map.map(|map| self.counted_times(map)).is_some_and(|own| {
            own.restored_ms != times.restored_ms || own.now_ms > times.now_ms + OUTDATED_MS
        })
    }

    /// Each era counts on from a time that tells it from every other.
    fn counted_times(&self, map: &ClusterMap) -> Times {
        let era = IndexJump::era_of(self.count.generation).unwrap_or(map.era);
        let restored_ms = lanternpost_wire::restored_ms(era);
        Times { now_ms: restored_ms + self.count.ms, restored_ms }
    }
}
