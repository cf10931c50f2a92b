//! What a node reports of its shards' old history.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_replica::{Kv, ObjectId, ShardId};
use lanternpost_store::{Holdup, OldHistory, Times};
use serde::{Deserialize, Serialize};

/// One node's view of old history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldHistoryReport {
    /// The shards that it leads, and that have been told to move their history.
    pub shards: BTreeMap<ShardId, ShardOldHistory>,
    /// Why old history can't be read, if its last try has failed.
    pub trouble: Option<String>,
    /// Some of the objects that its reads have found missing or damaged, until they are back.
    pub damaged: BTreeSet<(ShardId, ObjectId)>,
}

/// How far one shard has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardOldHistory {
    /// Its policy and its segments.
    pub state: OldHistory,
    /// The size of all that has left its disks.
    pub moved_bytes: u64,
    /// What keeps the next segment there.
    pub holdup: Option<Holdup>,
}

impl OldHistoryReport {
    /// Adds what another lane says.
    pub fn join(mut self, other: Self) -> Self {
        self.shards.extend(other.shards);
        self.damaged.extend(other.damaged);
        Self { trouble: self.trouble.or(other.trouble), ..self }
    }
}

impl ShardOldHistory {
    pub(crate) fn of(kv: &Kv, times: Option<Times>, runs: &[u64]) -> Option<Self> {
        let state = OldHistory::load(kv);
        let policy = state.policy.as_ref()?;
        let holdup =
            state.first_waiting(kv).zip(times).and_then(|(it, at)| it.holdup(policy, at, runs));
        Some(Self { state, moved_bytes: kv.moved_bytes(), holdup })
    }
}

/// What a lane with a cache of this size may have asked for.
pub(crate) fn most_asked_bytes(cache_bytes: usize) -> usize {
    (2 * cache_bytes).clamp(8 << 20, 32 << 20)
}

/// What it keeps for reads that it has refused: that of a few of the largest.
pub(crate) const MOST_KEPT_BYTES: usize = 16 << 20;
