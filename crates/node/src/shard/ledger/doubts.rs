//! Keeps a stale clone of the nodes from claiming the shards that happen to have been quiet.
//!
//! Each shard is compared with the ledger alone, and a claim stops whoever had that shard. So a shard that
//! opens again waits until the node's other replicas have been compared too, and for good if one was behind.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lanternpost_store::ledger::{Closed, Gate};

/// For how long no replica must have been in doubt. A follower hears of its shard's closing a little late.
const QUIET_MS: u64 = 400;
/// How long a shard waits for others that are not known to be behind, so that one which is down stops no other.
const PATIENCE_MS: u64 = 10_000;
/// For how long a question, or the sight of a halt, counts. Each is repeated at every sweep.
const LASTING_MS: u64 = 2_000;

/// What a node's lanes have seen of their replicas, by the time until which each thing counts.
#[derive(Debug, Default)]
pub(super) struct Doubts {
    asked: AtomicU64,
    doubted: AtomicU64,
    halted: AtomicU64,
}

impl Doubts {
    /// Whether some shard waits, so that lanes are to look at their replicas.
    pub fn are_wanted(&self, now_ms: u64) -> bool {
        now_ms < self.asked.load(Relaxed)
    }

    /// Takes the look at a replica, whose shard `is_settled` if it has a leader that has logged all that follows a loss.
    pub fn see(&self, gate: &Gate, is_settled: bool, now_ms: u64) {
        let held = |it: Closed| it.holding.map(|it| it.next.claim);
        // A leader logs a new claim once it has found that the shard is not behind.
        let is_uncompared = gate.closed.is_some_and(|it| !it.is_recovery && gate.claim <= held(it));
        if gate.halt.is_some() {
            self.halted.fetch_max(now_ms + LASTING_MS, Relaxed);
        } else if is_uncompared || !is_settled {
            self.doubted.fetch_max(now_ms + QUIET_MS, Relaxed);
        }
    }

    /// Whether a shard may claim that has been ready to since `ready_ms`.
    pub fn allow_claim(&self, ready_ms: u64, now_ms: u64) -> bool {
        self.asked.fetch_max(now_ms + LASTING_MS, Relaxed);
        let quiet_ms = self.doubted.load(Relaxed).max(ready_ms + QUIET_MS);
        now_ms >= self.halted.load(Relaxed) && now_ms >= quiet_ms.min(ready_ms + PATIENCE_MS)
    }
}
