//! The time that labels entries. A label is kept for ever, so one wrong clock must not decide it.

use std::collections::BTreeMap;

use lanternpost_wire::NodeId;

use crate::Time;

/// How far this node's clock may be from most others, as last heard, and still be used.
const TOLERANCE_MS: u64 = 2_000;
/// A peer's reading counts for this long.
const READING_LASTS_MS: u64 = 1_000;
/// How long a vote runs on while no peer is heard, as in a cluster that has shrunk to one node.
const ALONE_MS: u64 = 3_600_000;

/// What peers have said the time is.
#[derive(Debug, Default)]
pub(crate) struct Clocks {
    /// Each reading, with this node's steady time when it came.
    readings: BTreeMap<NodeId, Time>,
    /// The times that a majority of all clocks are at or after, and at or before.
    bounds_ms: Option<(u64, u64)>,
    /// The steady time of the last sweep.
    swept_ms: u64,
    /// The steady time of the last reading.
    heard_ms: u64,
}

impl Clocks {
    pub fn hear(&mut self, peer: NodeId, unix_ms: u64, now: Time) {
        self.readings.insert(peer, Time { unix_ms, ..now });
        self.heard_ms = now.steady_ms;
        if self.bounds_ms.is_none() {
            self.sweep(now);
        }
    }

    /// The time by the last vote, for a peer that may have had none.
    pub fn voted_ms(&self, now: Time) -> Option<u64> {
        self.bounds_ms.map(|_| self.unix_ms(now))
    }

    /// Goes by a peer's vote until this node can take its own.
    pub fn borrow_vote(&mut self, unix_ms: u64, now: Time) {
        self.sweep(now);
        self.bounds_ms.get_or_insert((unix_ms, unix_ms));
    }

    /// Takes a new vote among the recent readings. With too few, the last vote runs on, until
    /// this node and its only peer agree on the time.
    pub fn sweep(&mut self, now: Time) {
        self.readings.retain(|_, heard| now.steady_ms <= heard.steady_ms + READING_LASTS_MS);
        let mut times: Vec<u64> = self.readings.values().map(|heard| heard.unix_ms).collect();
        times.sort_unstable();
        let majority = times.len().div_ceil(2) + 1;
        let others = times.len().checked_sub(majority);
        let passed_ms = now.steady_ms - std::mem::replace(&mut self.swept_ms, now.steady_ms);
        let run_on = |ms: u64| ms.saturating_add(passed_ms);
        let vote = others.map(|others| (times[others], times[majority - 1]));
        let shared = times.first().filter(|ms| ms.abs_diff(now.unix_ms) <= TOLERANCE_MS);
        let last = self.bounds_ms.filter(|_| now.steady_ms <= self.heard_ms + ALONE_MS);
        self.bounds_ms = vote
            .or(shared.map(|&ms| (ms, ms)))
            .or(last.map(|(from, to)| (run_on(from), run_on(to))));
    }

    /// This node's own time, unless a majority of clocks say that it is ahead, or that it is behind.
    pub fn unix_ms(&self, now: Time) -> u64 {
        let agreed_ms =
            self.bounds_ms.map_or(now.unix_ms, |(from, to)| now.unix_ms.clamp(from, to));
        if agreed_ms.abs_diff(now.unix_ms) > TOLERANCE_MS { agreed_ms } else { now.unix_ms }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn label_s(own_s: u64, peers_s: &[u64], age_ms: u64) -> u64 {
        let (mut clocks, now) =
            (Clocks::default(), Time { steady_ms: age_ms, unix_ms: own_s * 1000 });
        (1..).zip(peers_s).for_each(|(peer, at_s)| clocks.hear(peer, at_s * 1000, Time::default()));
        clocks.sweep(now);
        clocks.unix_ms(now) / 1000
    }

    #[test]
    fn only_a_majority_overrules_a_clock() {
        assert_eq!([label_s(900, &[50, 51], 0), label_s(1, &[50, 51], 0)], [51, 50]);
        assert_eq!(label_s(900, &[50, 50, 51, 900], 0), 51);
        assert_eq!(label_s(52, &[50, 51], 0), 52);
        assert_eq!([label_s(50, &[900], 0), label_s(50, &[50, 900, 900], 0)], [50, 50]);
        assert_eq!(label_s(900, &[50, 51], READING_LASTS_MS + 1), 52);
    }

    #[test]
    fn the_last_vote_runs_on_once_peers_are_gone() {
        let (mut clocks, start) = (Clocks::default(), Time::default());
        (1..=2).for_each(|peer| clocks.hear(peer, 50_000, start));
        clocks.sweep(start);
        let later = Time { steady_ms: 60_000, unix_ms: 900_000 };
        clocks.sweep(later);
        assert_eq!(clocks.unix_ms(later), 110_000);
        let much_later = Time { steady_ms: ALONE_MS + 1, unix_ms: 9_000_000 };
        clocks.sweep(much_later);
        assert_eq!(clocks.unix_ms(much_later), 9_000_000);
    }
}
