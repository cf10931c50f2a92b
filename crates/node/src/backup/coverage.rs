//! What a following backup holds, as far as this node has heard.
//!
//! A cut by markers holds all that a node had heard of before that round's marker reached it. So at
//! version 5, a gateway that has seen a removal finished need only wait for a saved cut whose marker it
//! saw later. A file waits for its followers' own word, and takes a cut only as a sign that they run.

use std::collections::BTreeMap;

use lanternpost_replica::ShardId;
use lanternpost_wire::BackedUp;
use serde::{Deserialize, Serialize};

/// A backup whose last cut is this old has stopped. It is within a command's default time limit.
pub const STOPPED_MS: u64 = 8_000;

/// How far a following backup is behind, as far as one node has heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lag {
    /// The age of the last cut of the shard that is furthest behind, among the cuts that this node
    /// took part in. `None` if some shard has had none since the node started.
    pub age_ms: Option<u64>,
    /// For how many shards the backup has stopped.
    pub stopped_shards: usize,
}

#[derive(Clone, Default)]
pub(crate) struct Coverage {
    pub is_followed: bool,
    /// The ledger beside which the nodes back up, if they do. That always counts as a follower that runs.
    pub bucket: Option<u64>,
    /// Whether a cluster that [waited for its first backup](crate::Config::awaits_backup) has had it.
    pub has_been_whole: bool,
    /// How many markers have been seen here.
    pub markers: u64,
    /// How many saved cuts have been heard of.
    pub saves: u64,
    /// For each shard: the count of markers, and the time, at which its last saved cut began here.
    saved: BTreeMap<ShardId, (u64, u64)>,
    /// For each shard: when the last saved cut began that this node answered in time for.
    dated_ms: BTreeMap<ShardId, u64>,
    /// How much older than that the last cut's messages are without a ledger.
    pub tiers_ms: u64,
    /// By run.
    followers: BTreeMap<u64, Heard>,
    /// When the backup has stopped for the shards that have had no cut.
    expected_ms: u64,
}

/// What is known of one run of a follower.
#[derive(Clone, Default)]
struct Heard {
    folder: Option<u64>,
    /// Until when it counts as running.
    ends_ms: u64,
    /// The count of markers at which its last saved cut began here.
    saved: u64,
    /// When its last cut of all shards began here, or else when it was first heard.
    whole_ms: u64,
}

/// A wait for a cut of `shards` that begins after the node's first `markers`.
pub(crate) struct Wait {
    pub shards: Vec<ShardId>,
    pub markers: u64,
    pub since_ms: u64,
}

impl Coverage {
    pub fn expect_from(&mut self, now_ms: u64) {
        self.expected_ms = now_ms + STOPPED_MS;
    }

    /// A peer has waited for longer, so a restart here doesn't make the backup seem alive.
    pub fn expect_by(&mut self, at_ms: u64) {
        self.expected_ms = self.expected_ms.min(at_ms);
    }

    /// When the backup has stopped for all shards, unless a cut comes.
    pub fn stops_at_ms(&self) -> u64 {
        self.saved.values().map(|saved| saved.1 + STOPPED_MS).fold(self.expected_ms, u64::max)
    }

    /// A follower has begun a round, and counts as running for `lasts_ms` from now.
    pub fn hear(&mut self, run: u64, folder: Option<u64>, now_ms: u64, lasts_ms: u64) {
        self.followers.retain(|_, heard| now_ms < heard.ends_ms);
        let heard =
            self.followers.entry(run).or_insert(Heard { whole_ms: now_ms, ..Heard::default() });
        heard.ends_ms = heard.ends_ms.max(now_ms + lasts_ms.min(STOPPED_MS));
        heard.folder = heard.folder.or(folder);
    }

    /// For how much longer a run counts as running, and its folder.
    pub fn known(&self, run: u64, now_ms: u64) -> (u64, Option<u64>) {
        let Some(heard) = self.followers.get(&run) else { return (0, None) };
        (heard.ends_ms.saturating_sub(now_ms), heard.folder)
    }

    /// The runs that count as running.
    pub fn running(&self, now_ms: u64) -> Vec<u64> {
        let running = self.followers.iter().filter(|(_, heard)| now_ms < heard.ends_ms);
        running.map(|it| *it.0).chain(self.bucket).collect()
    }

    /// A folder has one follower at a time, so any other run of it has ended.
    pub fn hear_folder(&mut self, run: u64, folder: u64) {
        self.followers.retain(|other, heard| *other == run || heard.folder != Some(folder));
        self.followers.entry(run).and_modify(|heard| heard.folder = Some(folder));
    }

    pub fn saved(
        &mut self,
        run: u64,
        shards: impl Iterator<Item = ShardId>,
        markers: u64,
        began_ms: u64,
    ) {
        self.followers.entry(run).and_modify(|heard| heard.saved = markers);
        for shard in shards {
            let saved = self.saved.entry(shard).or_default();
            *saved = (markers, began_ms).max(*saved);
        }
        self.saves += 1;
    }

    pub fn date(&mut self, shards: impl Iterator<Item = ShardId>, began_ms: u64) {
        for shard in shards {
            let dated_ms = self.dated_ms.entry(shard).or_default();
            *dated_ms = began_ms.max(*dated_ms);
        }
    }

    pub fn saved_all(&mut self, run: u64, began_ms: u64) {
        self.followers.entry(run).and_modify(|heard| heard.whole_ms = began_ms);
    }

    /// How far the slowest of the running followers is behind.
    pub fn slowest_ms(&self, now_ms: u64) -> u64 {
        let running = self.followers.values().filter(|heard| now_ms < heard.ends_ms);
        running.map(|heard| now_ms.saturating_sub(heard.whole_ms)).max().unwrap_or(0)
    }

    pub fn lag(&self, shards: ShardId, has_ledger: bool, now_ms: u64) -> Lag {
        let more_ms = if has_ledger { 0 } else { self.tiers_ms };
        let began_ms = (0..shards).map(|shard| self.dated_ms.get(&shard)).min();
        Lag {
            age_ms: began_ms.flatten().map(|began_ms| now_ms - began_ms + more_ms),
            stopped_shards: (0..shards).filter(|shard| self.has_stopped(shard, now_ms)).count(),
        }
    }

    /// Whether anything is to be waited for.
    pub fn is_backed_up(&self) -> bool {
        self.is_followed || self.bucket.is_some()
    }

    /// How the wait has ended, if it has. With a bucket only files wait, and they look again at each sweep.
    pub fn verdict(&self, wait: &Wait, now_ms: u64) -> Option<BackedUp> {
        if self.bucket.is_some() {
            return (now_ms > wait.since_ms).then_some(BackedUp::Yes);
        }
        let is_held = |shard| self.saved.get(shard).is_some_and(|saved| saved.0 > wait.markers);
        if wait.shards.iter().all(is_held) {
            // Another follower's cut may have crossed this one, and have more entries but not these.
            let is_settled = |heard: &Heard| {
                heard.saved > wait.markers
                    || now_ms >= heard.ends_ms.min(wait.since_ms + STOPPED_MS)
            };
            return self.followers.values().all(is_settled).then_some(BackedUp::Yes);
        }
        let is_over = now_ms >= wait.since_ms + STOPPED_MS
            || wait.shards.iter().any(|shard| self.has_stopped(shard, now_ms));
        is_over.then_some(BackedUp::No)
    }

    fn has_stopped(&self, shard: &ShardId, now_ms: u64) -> bool {
        now_ms >= self.saved.get(shard).map_or(self.expected_ms, |saved| saved.1 + STOPPED_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "it waits for a later start")]
    fn known_issue_a_change_does_not_wait_for_a_follower_that_fails_at_each_start() {
        let mut coverage = Coverage::default();
        coverage.hear(1, Some(1), 0, STOPPED_MS);
        coverage.saved(1, 0..1, 2, 100);
        for (run, now_ms) in [(2, 0), (3, 2_000), (4, 4_000)] {
            coverage.hear(run, None, now_ms, STOPPED_MS);
            coverage.hear_folder(run, 2);
        }
        let verdict = coverage.verdict(&Wait { shards: vec![0], markers: 1, since_ms: 0 }, 5_000);
        assert_eq!(verdict, Some(BackedUp::Yes), "it waits for a later start");
    }

    #[test]
    fn a_follower_that_keeps_up_does_not_hide_one_that_runs_and_is_behind() {
        let mut coverage = Coverage::default();
        for (run, began_ms) in [(1, 1_000), (2, 5_000)] {
            coverage.hear(run, None, 5_000, STOPPED_MS);
            coverage.saved_all(run, began_ms);
        }
        assert_eq!(coverage.slowest_ms(5_100), 4_100);
    }
}
