//! How a follower makes cuts of its latest rounds.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_replica::ShardId;

use super::{Follower, Goal, ROUND_MS, Replicas};
use crate::backup::{ConsistentCut, CutAge, Head, Point, TIERS_VERSION, Tiers};

/// How long cuts wait for a shard to find a leader, before they go on without it.
pub(super) const FAILOVER_MS: u64 = 700;

/// A round after which the backup had all that was committed before that round began.
#[derive(Clone)]
pub(super) struct Stand {
    began_ms: u64,
    /// The shards for which that is not known, since they had no leader.
    behind: Vec<ShardId>,
    /// Where the log of each copy ended that had come so far.
    ends: BTreeMap<u64, u64>,
}

impl Follower {
    /// When the round began whose messages the last cut has even without a ledger.
    pub fn cut_began_ms(&self) -> Option<u64> {
        self.stands.front().map(|it| it.began_ms)
    }

    fn has_tiers(&self) -> bool {
        self.catalog.active_version >= Some(TIERS_VERSION)
    }

    fn rounds_per_cut(&self) -> usize {
        if self.has_tiers() { 3 } else { 1 }
    }

    /// Keeps this round if the backup holds it, and says so. `ends` are the leaders' notes.
    pub(super) fn stand(&mut self, shards: &[Replicas], ends: &[Option<u64>], now_ms: u64) -> bool {
        let behind = self.leaderless.clone();
        let may_go_on = self.goal == Goal::Follow
            && behind.len() < ends.len()
            && self.whole_ms.is_some_and(|whole_ms| now_ms >= whole_ms + FAILOVER_MS);
        let is_reached = |shard: usize, head: &Head| match ends[shard] {
            _ if self.round.pinned.contains(&head.copy) => false,
            Some(end) => head.checked == end,
            None => shards[shard].iter().all(|(_, commit)| commit.index <= head.last.index),
        };
        let reached =
            Vec::from_iter(self.catalog.heads.iter().enumerate().map(|(shard, heads)| {
                Vec::from_iter(heads.iter().filter(|head| is_reached(shard, head)))
            }));
        if !(behind.is_empty() || may_go_on) || reached.iter().any(Vec::is_empty) {
            return false;
        }
        let ends = reached.iter().flatten().map(|head| (head.copy, head.checked)).collect();
        let (stand, rounds) =
            (Stand { began_ms: self.round.began_ms, behind, ends }, self.rounds_per_cut());
        // If no shard has moved since the last one, all of them stood so at one moment.
        let is_still = |last: &Stand| (&last.ends, &last.behind) == (&stand.ends, &stand.behind);
        let count = if self.stands.back().is_some_and(is_still) { rounds } else { 1 };
        self.stands.extend(std::iter::repeat_n(stand, count));
        self.stands.drain(..self.stands.len().saturating_sub(rounds));
        true
    }

    /// The cut of the latest stands, if each shard has a whole copy that has been through them all.
    pub(super) fn cut(&self) -> Option<ConsistentCut> {
        let stands = Some(&self.stands).filter(|it| it.len() == self.rounds_per_cut())?;
        let behind = BTreeSet::from_iter(stands.iter().flat_map(|it| it.behind.iter().copied()));
        let point = |shard, &Head { copy, bytes, from, last, checked, moments, .. }: &Head| {
            let end = |nth: usize| stands[nth].ends.get(&copy).copied();
            let (messages, accounts) = (end(0)?, end(stands.len() / 2)?);
            bytes.and(end(stands.len() - 1))?;
            // What rests on a shard that is behind can be mended in a log, but not inside a copy.
            let before = self.catalog.point(shard).filter(|before| before.copy == copy);
            let whole_until = if behind.is_empty() { messages } else { before?.whole_until };
            let term =
                if checked == last.index { Some(last.term) } else { before.and_then(|it| it.term) };
            let moment = moments.map(|(_, checked)| checked);
            let tiers = self.has_tiers().then_some(Tiers { messages, accounts });
            Some(Point { copy, from, until: checked, whole_until, moment, term, tiers })
        };
        let heads = (0..).zip(&self.catalog.heads);
        let newest = heads.map(|(shard, heads)| heads.iter().rev().find_map(|it| point(shard, it)));
        let points = newest.collect::<Option<_>>()?;
        Some(ConsistentCut { points, behind: behind.into_iter().collect(), is_followed: false })
    }

    /// How old the cut of this round was when its notes were in.
    pub(super) fn age(&self) -> Option<CutAge> {
        let began_ms = self.round.began_ms;
        self.cut_began_ms().filter(|_| self.has_tiers()).map(|first_ms| CutAge {
            with_ledger_ms: self.round.phase_ms - began_ms,
            tiers_ms: began_ms - first_ms,
        })
    }

    /// Whether a further round at once would make a cut, or one whose messages are much less old.
    pub(super) fn has_stale_tiers(&self) -> bool {
        let rounds = self.rounds_per_cut();
        let is_stale = |it: &Stand| {
            it.behind != self.leaderless
                || it.began_ms + rounds as u64 * ROUND_MS < self.round.began_ms
        };
        self.stands.len() < rounds || self.stands.iter().any(is_stale)
    }
}
