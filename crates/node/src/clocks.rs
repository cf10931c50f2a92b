//! The time that labels entries. A label is kept for ever, so one wrong clock must not decide it.

use std::collections::BTreeMap;

use lanternpost_wire::NodeId;

use crate::Time;

/// How far this node's clock may be from most others, as last heard, and still be used.
const TOLERANCE_MS: u64 = 2_000;
/// A peer's reading counts for this long.
const READING_LASTS_MS: u64 = 1_000;
/// How long the last vote outweighs the nodes in reach, when those are too few for a new one.
const VOTE_LASTS_MS: u64 = 3_600_000;

/// The earliest and the latest of some clocks that agree.
type Bounds = (u64, u64);

/// What peers have said the time is.
#[derive(Debug, Default)]
pub(crate) struct Clocks {
    /// How many nodes the cluster has, or 0 if that is not known.
    nodes: usize,
    /// Each reading, with this node's steady time when it came.
    readings: BTreeMap<NodeId, Time>,
    /// What most of the cluster's nodes last agreed on, run on to the last sweep.
    vote_ms: Option<Bounds>,
    /// What most of those in reach agree on. They may be the few whose clocks are wrong.
    guess_ms: Option<Bounds>,
    /// The steady times of the last sweep, and of the last vote.
    swept_ms: u64,
    voted_at_ms: u64,
}

impl Clocks {
    pub fn hear(&mut self, peer: NodeId, unix_ms: u64, now: Time) {
        self.readings.insert(peer, Time { unix_ms, ..now });
        if self.vote_ms.is_none() {
            self.sweep(now, self.nodes);
        }
    }

    /// Goes on as if `ms` had passed on every clock.
    pub fn skip(&mut self, ms: u64) {
        self.readings.values_mut().for_each(|heard| heard.unix_ms += ms);
        for (from, to) in self.vote_ms.iter_mut().chain(&mut self.guess_ms) {
            (*from, *to) = (*from + ms, *to + ms);
        }
    }

    /// The time by the last vote, for a peer that may have had none.
    pub fn voted_ms(&self, now: Time) -> Option<u64> {
        self.vote_ms.map(|_| self.unix_ms(now))
    }

    /// Goes by a peer's vote until this node can take its own.
    pub fn borrow_vote(&mut self, unix_ms: u64, now: Time) {
        self.sweep(now, self.nodes);
        self.vote_ms.get_or_insert((unix_ms, unix_ms));
    }

    /// Takes a new vote if most of the cluster's `nodes` agree. Otherwise the last one runs on.
    pub fn sweep(&mut self, now: Time, nodes: usize) {
        self.nodes = nodes;
        self.readings.retain(|_, heard| now.steady_ms <= heard.steady_ms + READING_LASTS_MS);
        let run_on = |heard: &Time| {
            heard.unix_ms.saturating_add(now.steady_ms.saturating_sub(heard.steady_ms))
        };
        let mut times: Vec<u64> = self.readings.values().chain([&now]).map(run_on).collect();
        times.sort_unstable();
        let most_of = |count: usize| {
            let mut spans = times.windows(count / 2 + 1).map(|span| (span[0], span[count / 2]));
            spans.find(|(from, to)| count > 0 && to - from <= TOLERANCE_MS)
        };
        self.guess_ms = most_of(times.len());
        let is_old = now.steady_ms > self.voted_at_ms + VOTE_LASTS_MS;
        let vote = most_of(nodes).or(self.guess_ms.filter(|_| is_old));
        if vote.is_some() {
            self.voted_at_ms = now.steady_ms;
        }
        let passed_ms = now.steady_ms - std::mem::replace(&mut self.swept_ms, now.steady_ms);
        let run_on = |ms: u64| ms.saturating_add(passed_ms);
        self.vote_ms = vote.or(self.vote_ms.map(|(from, to)| (run_on(from), run_on(to))));
    }

    /// This node's own time, unless most clocks say that it is ahead, or that it is behind.
    pub fn unix_ms(&self, now: Time) -> u64 {
        let run_on = |ms: u64| ms.saturating_add(now.steady_ms.saturating_sub(self.swept_ms));
        let bounds_ms = self.vote_ms.or(self.guess_ms).map(|(from, to)| (run_on(from), run_on(to)));
        let agreed_ms = bounds_ms.map_or(now.unix_ms, |(from, to)| now.unix_ms.clamp(from, to));
        if agreed_ms.abs_diff(now.unix_ms) > TOLERANCE_MS { agreed_ms } else { now.unix_ms }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn label_s(own_s: u64, peers_s: &[u64], age_ms: u64) -> u64 {
        let (mut clocks, now) =
            (Clocks::default(), Time { steady_ms: age_ms, unix_ms: own_s * 1000 });
        clocks.nodes = peers_s.len() + 1;
        (1..).zip(peers_s).for_each(|(peer, at_s)| clocks.hear(peer, at_s * 1000, Time::default()));
        clocks.sweep(now, peers_s.len() + 1);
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
        clocks.sweep(start, 3);
        let later = Time { steady_ms: 60_000, unix_ms: 900_000 };
        clocks.sweep(later, 3);
        assert_eq!(clocks.unix_ms(later), 110_000);
        let much_later = Time { steady_ms: VOTE_LASTS_MS + 1, unix_ms: 9_000_000 };
        clocks.sweep(much_later, 3);
        assert_eq!(clocks.unix_ms(much_later), 9_000_000);
    }
}
