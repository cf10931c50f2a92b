//! Lets a device act on a push without first asking for its account's settings.
//!
//! Those are in the account's chat with itself, and their pushes come from another shard, so they can
//! be overtaken. The hub therefore keeps finding out up to which moment it has passed on all of each
//! shard's changes. A session that has opened its own chat is told before any push for which that
//! moment is over [`PUSH_LEASE_MS`] old. See `journal/decisions/pushes-need-no-call.md`.

use std::sync::Arc;

use lanternpost_replica::ShardId;
use lanternpost_wire::PUSH_LEASE_MS;

use super::Leaders;

/// A lease outlasts a renewal that waits in vain for a node that has just died.
const RENEW_EVERY_MS: u64 = 300;
/// The same once workers have wanted leases, while none does. Its answers still show which links are far behind.
const IDLE_RENEW_EVERY_MS: u64 = 2_000;

/// When a ReadIndex batch began, by both clocks. The steady one stands still while a machine is
/// suspended, and the date may be set back, so a lease must hold by each.
#[derive(Clone, Copy)]
pub(crate) struct Began {
    pub steady_ms: u64,
    pub unix_ms: u64,
}

/// For each shard, a moment. All that it had saved by then has been handed to the workers.
#[derive(Clone, Default)]
pub(crate) struct FeedLeases(Arc<[Option<Began>]>);

impl FeedLeases {
    /// Takes the leases of one lane, which has none for the shards of others.
    pub fn renew(&mut self, new: &Self) {
        let at = |leases: &Self, shard: usize| *leases.0.get(shard)?;
        let shards = 0..self.0.len().max(new.0.len());
        self.0 = shards.map(|shard| at(new, shard).or(at(self, shard))).collect();
    }

    /// Whether `shard` has a lease for a push, `now_ms`, of an entry that is dated `at_ms`.
    pub fn cover(&self, shard: ShardId, now_ms: u64, at_ms: u64) -> bool {
        self.0.get(usize::from(shard)).copied().flatten().is_some_and(|it| {
            now_ms < it.steady_ms + PUSH_LEASE_MS && at_ms < it.unix_ms + PUSH_LEASE_MS
        })
    }
}

/// A lane's part.
#[derive(Default)]
pub(crate) struct Renewal {
    leases: FeedLeases,
    began_ms: u64,
}

impl Renewal {
    /// Whether a ReadIndex batch is to begin for the leases, which some worker wants until `wanted_ms`.
    pub fn begins(&mut self, now_ms: u64, wanted_ms: u64) -> bool {
        let gap_ms = if now_ms < wanted_ms { RENEW_EVERY_MS } else { IDLE_RENEW_EVERY_MS };
        let is_due = wanted_ms > 0 && now_ms >= self.began_ms + gap_ms;
        if is_due {
            self.began_ms = now_ms;
        }
        is_due
    }

    pub fn end(&mut self, began: Began, leaders: &Leaders) -> FeedLeases {
        let renewed = (0..leaders.shards()).map(|shard| {
            let is_fed = leaders.fed(shard).is_some();
            if is_fed { Some(began) } else { *self.leases.0.get(usize::from(shard))? }
        });
        self.leases = FeedLeases(renewed.collect());
        self.leases.clone()
    }
}
