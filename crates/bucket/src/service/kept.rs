//! The latest writes of one replica.

use std::collections::VecDeque;
use std::sync::Arc;

use lanternpost_replica::Tapped;

use crate::format::Stamp;

/// Two replicas write their cached rows at different times, so the writes of one never continue another's.
#[derive(Default)]
pub(super) struct Kept {
    /// The lane of the replica.
    pub lane: u8,
    /// All writes after this count of commands are in `batches`, which are oldest first.
    pub reach: u64,
    pub batches: VecDeque<Batch>,
    /// Where they end. `None` before the first look.
    until: Option<u64>,
}

#[derive(Clone)]
pub(super) struct Batch {
    pub writes: Arc<Tapped>,
    /// Only a leader's writes are whole, since a follower leaves rows in its caches.
    pub stamp: Option<Stamp>,
    pub at_ms: u64,
    /// The same, if the shard had no later writes anywhere.
    pub current_ms: Option<u64>,
}

impl Kept {
    /// Begins anew unless `batch` is the next of the same replica.
    pub fn push(&mut self, lane: u8, batch: Batch) {
        let Tapped { since, until, .. } = *batch.writes;
        if (self.lane, self.until) != (lane, Some(since)) {
            *self = Self { lane, reach: since, ..Self::default() };
        }
        self.until = Some(until);
        self.batches.push_back(batch);
    }

    /// Where the first batch begins that has a command after this one.
    pub fn start_of(&self, commands: u64) -> Option<u64> {
        self.batches.iter().find(|it| it.writes.until > commands).map(|it| it.writes.since)
    }

    pub fn bytes(&self) -> usize {
        self.batches.iter().map(|it| it.writes.bytes).sum()
    }

    pub fn drop_oldest(&mut self) {
        self.reach = self.batches.pop_front().map_or(self.reach, |it| it.writes.until);
    }

    /// Drops what is from before `before_ms`, unless it has commands after `needed_after`.
    pub fn trim(&mut self, before_ms: u64, needed_after: u64) {
        let is_spare = |it: &Batch| it.at_ms < before_ms && it.writes.until <= needed_after;
        while self.batches.front().is_some_and(is_spare) {
            self.drop_oldest();
        }
    }
}
