//! When replicas' contents are [compared](crate::group::Comparison), and how fast they are read for that.

use super::RaftHost;
use crate::context::Context;
use crate::digest::{Digest, Progress};
use crate::frame::COMPARISONS_VERSION;
use crate::job::Work;
use crate::stored::{MAP_GROUP, Position};
use crate::{DiskError, Machine, NodeId, ShardId};

/// A shard is compared this often, unless the scrub runs more often still.
const EVERY_MS: u64 = 24 * 3_600_000;
/// The first comparison waits for this share of that time, as does one that follows an unfinished one.
const SOONER: u64 = 24;
/// One step is read this often, which is at most 10 MB/s.
const GAP_MS: u64 = 100;
/// A host looks for a shard that is due this often.
const LOOK_EVERY_MS: u64 = 1_000;
/// The most states that a host keeps pinned.
const MOST_READINGS: usize = 4;

#[derive(Default)]
pub(super) struct Comparisons {
    look_at_ms: u64,
    read_at_ms: u64,
    /// How often a replica here has differed.
    pub differences: u64,
}

impl<M: Machine> RaftHost<M> {
    pub fn tick_comparisons(&mut self, cx: &mut Context<M>) {
        let now_ms = cx.now_ms;
        if now_ms < self.comparisons.look_at_ms || cx.control.active_version < COMPARISONS_VERSION {
            return;
        }
        self.comparisons.look_at_ms = now_ms + LOOK_EVERY_MS;
        self.groups.values_mut().for_each(|group| group.comparison.expire(now_ms));
        if self.readings() > 0 || cx.control.speeds.is_busy() {
            return;
        }
        let every_ms = EVERY_MS.min(cx.control.config.tuning.scrub_every_ms);
        let due = self.groups.range_mut(..MAP_GROUP).find_map(|(shard, group)| {
            let (last_ms, was_whole) = *group.comparison.last.get_or_insert((now_ms, false));
            // Shards that were opened together are not compared together.
            let soon_ms = every_ms / SOONER * (64 + u64::from(*shard % 64)) / 64;
            let is_due = now_ms >= last_ms + if was_whole { every_ms } else { soon_ms };
            let voters = group.replica.applied.members.voters.len();
            (is_due
                && group.is_serving()
                && voters > 1
                && group.healthy_voters(cx.control) == voters)
                .then_some(*shard)
        });
        if let Some(shard) = due {
            self.with_group(cx, shard, |group, cx| group.begin_comparison(cx));
        }
    }

    pub(super) fn take_comparison(&mut self, cx: &mut Context<M>, shard: ShardId, at: Position) {
        if self.readings() < MOST_READINGS {
            self.with_group(cx, shard, |group, cx| group.join_comparison(cx, at));
        }
    }

    pub(super) fn take_digest(
        &mut self,
        cx: &mut Context<M>,
        from: NodeId,
        (shard, at): (ShardId, Position),
        digest: Digest,
    ) {
        let mut differs = false;
        self.with_group(cx, shard, |group, cx| differs = group.take_digest(cx, from, at, digest));
        self.comparisons.differences += u64::from(differs);
    }

    pub(super) fn next_digest_step(&mut self, now_ms: u64) -> Option<Work> {
        if now_ms < self.comparisons.read_at_ms {
            return None;
        }
        self.comparisons.read_at_ms = now_ms + GAP_MS;
        self.groups.iter_mut().find_map(|(shard, group)| {
            let (at, reading) = group.comparison.take_reading()?;
            Some(Work::Digest(*shard, at, reading))
        })
    }

    pub(super) fn digest_step_done(
        &mut self,
        cx: &mut Context<M>,
        (shard, at): (ShardId, Position),
        result: Result<Progress, DiskError>,
    ) {
        let mut differs = false;
        self.with_group(cx, shard, |group, cx| differs = group.take_step(cx, at, result));
        self.comparisons.differences += u64::from(differs);
    }

    fn readings(&self) -> usize {
        self.groups.values().filter(|group| group.comparison.is_reading()).count()
    }
}
