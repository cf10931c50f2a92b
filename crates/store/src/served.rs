//! How far the cluster's running time had come, as far as this shard's disputes need to know (S7).
//!
//! A dispute is closed only when it is next looked at, and a restore begins a new count. So while
//! one may be open, the shard's leader writes the time into the log, and a backup has it too.

use lanternpost_replica::Kv;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use serde::{Deserialize, Serialize};

use crate::Times;
use crate::keys::Space;

/// A dispute that ends so shortly before a backup may be open again after its restore.
const TICK_MS: u64 = 60_000;

/// The latest time that the shard has noted, and for how long it wants later ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    seen: Times,
    until_ms: u64,
}

impl Watch {
    /// Whether a [`Command::Tick`](crate::Command::Tick) is due.
    pub fn is_due(self, times: Times) -> bool {
        let next_ms = self.until_ms.min(self.seen.now_ms + TICK_MS);
        self.is_on() && (times.restored_ms != self.seen.restored_ms || times.now_ms >= next_ms)
    }

    fn is_on(self) -> bool {
        self.seen.now_ms < self.until_ms
    }
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Served {
    pub watch: Watch,
    /// The last time that was noted before each restore, oldest first.
    earlier: Vec<Times>,
}

impl Served {
    pub fn load(kv: &Kv) -> Self {
        Space::Served.key().get(kv).unwrap_or_default()
    }

    /// Notes the time, and that a dispute is open until `until_ms`.
    pub fn note(times: Times, until_ms: u64, kv: &mut Kv) -> Watch {
        let Self { mut watch, mut earlier } = Self::load(kv);
        if watch.seen.restored_ms != times.restored_ms {
            earlier.push(watch.seen);
            watch.until_ms = if watch.is_on() { times.restored_ms + REMOVAL_WAIT_MS } else { 0 };
        }
        watch = Watch { seen: times, until_ms: watch.until_ms.max(until_ms) };
        Space::Served.key().put(kv, &Self { watch, earlier });
        watch
    }

    /// Whether a dispute that was to last until `until_ms`, on the count that began at `restored_ms`,
    /// was over before the latest restore. Each restore that found it open gave it three days more.
    pub fn has_outlasted(&self, (restored_ms, until_ms): (u64, u64), times: Times) -> bool {
        let all = self.earlier.iter().chain([&self.watch.seen]);
        let since = all.skip_while(|seen| seen.restored_ms != restored_ms);
        since.filter(|seen| seen.restored_ms != times.restored_ms).any(|seen| {
            let is_first = seen.restored_ms == restored_ms;
            seen.now_ms >= if is_first { until_ms } else { seen.restored_ms + REMOVAL_WAIT_MS }
        })
    }
}
