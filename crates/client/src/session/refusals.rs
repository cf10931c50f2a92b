//! Tells when a node keeps finding no majority, which may be its own trouble and not the shard's.

use super::Session;

/// Refusals must have gone on this long. An ordinary failover is over sooner.
const STREAK_MS: u64 = 1_000;
/// A longer pause between two refusals ends their streak.
const GAP_MS: u64 = 3_000;
/// The least time between two moves. It doubles while moving does not help.
const FIRST_REST_MS: u64 = 2_000;
const LAST_REST_MS: u64 = 16_000;

#[derive(Default)]
pub(super) struct Refusals {
    first_ms: u64,
    last_ms: u64,
    rest_ms: u64,
    rest_until_ms: u64,
}

impl Refusals {
    pub(super) fn note(&mut self, now_ms: u64) {
        if now_ms > self.last_ms + GAP_MS {
            (self.first_ms, self.rest_ms) = (now_ms, 0);
        }
        self.last_ms = now_ms;
    }

    /// Whether another node is worth a try.
    pub(super) fn suggest_moving(&self, now_ms: u64) -> bool {
        let ongoing = now_ms <= self.last_ms + GAP_MS;
        ongoing && self.last_ms >= (self.first_ms + STREAK_MS).max(self.rest_until_ms)
    }

    /// The device is on another node now, which gets its own chance.
    pub(super) fn moved(&mut self, now_ms: u64) {
        if self.suggest_moving(now_ms) {
            self.rest_ms = (self.rest_ms * 2).clamp(FIRST_REST_MS, LAST_REST_MS);
            self.rest_until_ms = now_ms + self.rest_ms;
        }
        self.first_ms = now_ms;
    }
}

impl<T> Session<T> {
    /// The node has answered from a replica that may be behind, since it found no majority.
    pub(crate) fn note_stale_answer(&mut self, now_ms: u64) {
        self.refusals.note(now_ms);
    }
}
