//! How far the cluster's running time had come, as far as this shard's disputes need to know (S7).
//!
//! A dispute is closed only when it is next looked at, and a restore begins a new count. So while
//! one may be open, the shard's leader writes the time into the log, and a backup has it too.
//!
//! The cluster may serve while this shard does not, and then no owner here can answer. So the shard
//! has a time of its own, which leaves out the long gaps between those entries. Nor can an
//! owner answer while the ledger is down, so that time is left out too.

use lanternpost_replica::Kv;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use serde::{Deserialize, Serialize};

use crate::Times;
use crate::keys::Space;
use crate::rules::Rules;

/// A dispute that ends so shortly before a backup may be open again after its restore.
const TICK_MS: u64 = 60_000;
/// The same for a ledger, each of whose records costs a write and stays for good.
const LEDGER_TICK_MS: u64 = 60 * TICK_MS;
/// The most that a gap between two noted times counts for.
const MAX_GAP_MS: u64 = 5 * TICK_MS;

/// The latest time that the shard has noted, and for how long it wants later ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    seen: Times,
    until_ms: u64,
    /// How far the shard's time is behind the cluster's, on the count of `seen`. It has its own row.
    #[serde(skip)]
    behind_ms: u64,
    /// Whether that row exists. Before version 5, the time was not watched for bars.
    #[serde(skip)]
    covers_bars: bool,
    /// Whether the ledger is down, so that no owner can answer.
    #[serde(skip)]
    stands_still: bool,
}

impl Watch {
    /// Whether a tick under version 5 is needed for bars that an earlier version may have set.
    pub fn may_miss_bars(self) -> bool {
        !self.covers_bars && self.seen != Times::default()
    }

    /// Whether a [`Command::Tick`](crate::Command::Tick) is due at the `cluster`'s time.
    pub fn is_due(self, cluster: Times) -> bool {
        let own = self.on_count_of(cluster);
        let next_ms = own.wanted_until_ms().min(own.seen.now_ms + TICK_MS) + own.behind_ms;
        cluster.restored_ms != self.seen.restored_ms || (own.is_on() && cluster.now_ms >= next_ms)
    }

    /// The fewest ticks by which all of `ms` after the cluster's time `from` count, for tests.
    #[doc(hidden)]
    pub fn ticks(self, from: Times, ms: u64) -> impl Iterator<Item = Times> {
        let own = self.on_count_of(from);
        let wanted_ms = (own.wanted_until_ms() + own.behind_ms).saturating_sub(from.now_ms);
        let step_ms = MAX_GAP_MS - 2 * TICK_MS;
        (1..=ms.min(wanted_ms).div_ceil(step_ms))
            .map(move |step| Times { now_ms: from.now_ms + ms.min(step * step_ms), ..from })
    }

    /// Whether the ledger is to be told the time, now that the watch has moved on from `before`.
    pub(crate) fn is_news_since(self, before: Self) -> bool {
        let ticks = |it: Self| it.seen.now_ms / LEDGER_TICK_MS;
        before.is_on()
            && self.seen.restored_ms == before.seen.restored_ms
            && (!self.is_on() || ticks(self) > ticks(before))
    }

    /// The same, with the shard's time stopped or running.
    pub(crate) fn stopped(self, stands_still: bool) -> Self {
        Self { stands_still, ..self }
    }

    /// The latest time that the shard has noted.
    pub(crate) fn seen(self) -> Times {
        self.seen
    }

    /// The shard's time, when the cluster's is `cluster`.
    pub(crate) fn date(self, cluster: Times, rules: Rules) -> Times {
        self.advanced(cluster, 0, rules).seen
    }

    /// As it is at the `cluster`'s time, if a dispute is open until `until_ms` of the shard's.
    pub(crate) fn advanced(self, cluster: Times, until_ms: u64, rules: Rules) -> Self {
        let mut own = self.on_count_of(cluster);
        if own.is_on() && rules.discounts_outages() {
            let latest_ms = own.seen.now_ms + if own.stands_still { 0 } else { MAX_GAP_MS };
            own.behind_ms = own.behind_ms.max(cluster.now_ms.saturating_sub(latest_ms));
        }
        if rules.discounts_outages() && self.may_miss_bars() {
            own.until_ms = own.until_ms.max(own.seen.now_ms + REMOVAL_WAIT_MS);
        }
        own.covers_bars |= rules.discounts_outages();
        own.seen.now_ms = cluster.now_ms.saturating_sub(own.behind_ms);
        own.until_ms = own.until_ms.max(until_ms);
        own
    }

    /// A restore begins a new count.
    fn on_count_of(self, Times { restored_ms, .. }: Times) -> Self {
        if restored_ms == self.seen.restored_ms {
            return self;
        }
        let was_open = self.seen.now_ms < self.until_ms;
        let until_ms = if was_open { restored_ms + REMOVAL_WAIT_MS } else { 0 };
        Self { seen: Times { now_ms: restored_ms, restored_ms }, until_ms, behind_ms: 0, ..self }
    }

    /// A restore opens a dispute in every account, whether or not anyone looks at it.
    fn wanted_until_ms(self) -> u64 {
        match self.seen.is_soon_after_restore() {
            true => self.until_ms.max(self.seen.restored_ms + REMOVAL_WAIT_MS),
            false => self.until_ms,
        }
    }

    fn is_on(self) -> bool {
        self.seen.now_ms < self.wanted_until_ms()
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
        let mut served: Self = Space::Served.key().get(kv).unwrap_or_default();
        if let Some(behind_ms) = Space::Unserved.key().get(kv) {
            (served.watch.behind_ms, served.watch.covers_bars) = (behind_ms, true);
        }
        served
    }

    /// Notes that `era` has lost no change, since a whole ledger has been replayed for it.
    pub fn note_whole_era(era: u64, kv: &mut Kv) {
        Space::WholeEra.key().put(kv, &lanternpost_wire::restored_ms(era));
    }

    /// Whether the last restore before `times` may have lost changes, which devices then give back (S8).
    pub fn may_lack_changes(times: Times, kv: &Kv) -> bool {
        times.restored_ms != 0 && Space::WholeEra.key().get(kv) != Some(times.restored_ms)
    }

    /// Stores the watch as it has [`advanced`](Watch::advanced).
    pub fn note(old: Watch, cluster: Times, until_ms: u64, rules: Rules, kv: &mut Kv) -> Watch {
        let mut earlier = Self::load(kv).earlier;
        if old.seen.restored_ms != cluster.restored_ms {
            earlier.push(old.seen);
        }
        let watch = old.advanced(cluster, until_ms, rules);
        Space::Served.key().put(kv, &Self { watch, earlier });
        if (watch.behind_ms, watch.covers_bars) != (old.behind_ms, old.covers_bars) {
            Space::Unserved.key().put(kv, &watch.behind_ms);
        }
        watch
    }

    /// The last time on each count, oldest first. The ledger may know of later ones than a backup does.
    pub fn reached(kv: &Kv) -> Vec<Times> {
        let Self { watch, mut earlier } = Self::load(kv);
        earlier.push(watch.seen);
        for told in Space::TimeReached.key().get::<Vec<Times>>(kv).unwrap_or_default() {
            let at = earlier.partition_point(|it| it.restored_ms < told.restored_ms);
            match earlier.get_mut(at).filter(|it| it.restored_ms == told.restored_ms) {
                Some(own) => own.now_ms = own.now_ms.max(told.now_ms),
                None => earlier.insert(at, told),
            }
        }
        earlier
    }

    /// Whether a dispute that was to last until `until_ms`, on the count that began at `restored_ms`,
    /// was over before the latest restore. Each restore that found it open gave it three days more.
    pub fn has_outlasted((restored_ms, until_ms): (u64, u64), times: Times, kv: &Kv) -> bool {
        let all = Self::reached(kv).into_iter();
        let since = all.skip_while(|seen| seen.restored_ms != restored_ms);
        since.filter(|seen| seen.restored_ms != times.restored_ms).any(|seen| {
            let is_first = seen.restored_ms == restored_ms;
            seen.now_ms >= if is_first { until_ms } else { seen.restored_ms + REMOVAL_WAIT_MS }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_does_not_use_up_the_wait_of_a_bar_from_version_4() {
        let at = |now_ms| Times { now_ms, restored_ms: 0 };
        let barred = Watch::default().advanced(at(1_000), 0, Rules::V4);
        let upgraded = barred.advanced(at(2_000), 0, Rules::V5);
        assert!(barred.may_miss_bars() && !upgraded.may_miss_bars());
        assert_eq!(upgraded.date(at(REMOVAL_WAIT_MS), Rules::V5), at(2_000 + MAX_GAP_MS));
    }
}
