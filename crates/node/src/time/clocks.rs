//! The time that labels entries. A label is kept for ever, so one wrong clock must not decide it.

use std::collections::BTreeMap;

use lanternpost_wire::{Failure, NodeId, Outage};

use crate::Time;
use crate::message::Reading;
use crate::outage::unavailable;

/// How far this node's clock may be from most others, as last heard, and still be used.
pub(super) const TOLERANCE_MS: u64 = 2_000;
/// A peer's reading counts for this long.
const READING_LASTS_MS: u64 = 1_000;
/// How long the last vote outweighs the nodes in reach, when those are too few for a new one.
const VOTE_LASTS_MS: u64 = 3_600_000;
/// How long after a break calls wait for a vote, and how long peers have to settle the time.
const DOUBT_MS: u64 = 2_000;
/// Clocks are read in whole milliseconds, so two that agree can seem this far apart.
pub(super) const ROUNDING_MS: u64 = 2;
/// How long calls wait for peers to judge this node's clock.
const JUDGING_MS: u64 = 500;
/// A reading whose age is less by this much is worth a vote at once.
const SHARPER_MS: u64 = 20;

/// The earliest and the latest of some clocks that agree.
type Bounds = (u64, u64);

/// A peer's reading, with this node's steady time when it came.
#[derive(Debug)]
struct Heard {
    at: Time,
    /// It was on its way for no longer than this.
    age_ms: u64,
    /// Whether it answers a stamp. Otherwise its age is only that of this process.
    is_answer: bool,
}

impl Heard {
    /// What the peer's clock can show by now.
    fn bounds(&self, now: Time) -> Bounds {
        let passed_ms = now.steady_ms.saturating_sub(self.at.steady_ms);
        let least_ms = self.at.unix_ms.saturating_add(passed_ms);
        (least_ms, least_ms.saturating_add(self.age_ms))
    }
}

fn allows((from, to): Bounds, unix_ms: u64) -> bool {
    unix_ms.clamp(from, to).abs_diff(unix_ms) <= ROUNDING_MS
}

/// What peers have said the time is.
#[derive(Debug, Default)]
pub(crate) struct Clocks {
    /// How many nodes the cluster has, or 0 if that is not known.
    nodes: usize,
    readings: BTreeMap<NodeId, Heard>,
    /// Each peer's last stamp, with this node's steady time when it came.
    stamps_ms: BTreeMap<NodeId, (u64, u64)>,
    /// The steady time of the first turn.
    started_ms: Option<u64>,
    /// Earlier stamps prove nothing, since a break or a step has followed them.
    least_stamp_ms: u64,
    /// How exact the vote is, while it is only a peer's.
    borrowed_age_ms: Option<u64>,
    /// At the last sweep, most of the cluster's clocks were no earlier than the first of these
    /// times, and most were no later than the second. This node's own is not among them.
    proved_ms: Option<Bounds>,
    /// What most of the cluster's nodes last agreed on, run on to the last sweep.
    vote_ms: Option<Bounds>,
    /// What most of those in reach agree on. They may be the few whose clocks are wrong.
    guess_ms: Option<Bounds>,
    /// What the least delayed readings showed at the last sweep, of those that most clocks allow.
    sharpest_ms: Option<Bounds>,
    /// The steady times of the last sweep, and of the last vote.
    swept_ms: u64,
    voted_at_ms: u64,
    /// This node's clocks at its last turn.
    last: Time,
    /// The steady time of a *break* that no vote has followed. That is a jump forward of either
    /// clock, and only peers can say whether the node was frozen or suspended, or a clock has jumped.
    break_ms: Option<u64>,
    /// Whether peers have judged its clock since it started, and since the last *step*. That is a
    /// turn in which its two clocks part, and only peers can say which was right.
    is_judged: bool,
    /// The steady time at which calls stop waiting for that.
    judged_by_ms: u64,
    /// The last steady time at which it had no peer's reading.
    alone_ms: u64,
}

impl Clocks {
    pub fn new(nodes: usize) -> Self {
        Self { nodes, ..Self::default() }
    }

    /// To be called at the start of each turn.
    pub fn advance(&mut self, now: Time) {
        let last = std::mem::replace(&mut self.last, now);
        let passed_ms = now.steady_ms - last.steady_ms;
        let clock_jump_ms = passed_ms.max(now.unix_ms.saturating_sub(last.unix_ms));
        let is_break = clock_jump_ms > TOLERANCE_MS && self.vote_ms.is_some();
        let is_step = now.unix_ms.abs_diff(last.unix_ms.saturating_add(passed_ms)) > ROUNDING_MS;
        if is_break {
            (self.break_ms, self.voted_at_ms) = (Some(now.steady_ms), now.steady_ms);
        }
        if self.started_ms.is_none() {
            (self.started_ms, self.judged_by_ms) =
                (Some(now.steady_ms), now.steady_ms + JUDGING_MS);
        } else if is_break || is_step {
            (self.is_judged, self.judged_by_ms) = (false, now.steady_ms + JUDGING_MS);
            self.least_stamp_ms = last.steady_ms + 1;
            self.readings.clear();
            self.stamps_ms.clear();
            self.sweep(now, self.nodes);
        }
        if self.readings.is_empty() {
            self.alone_ms = now.steady_ms;
        }
        // Its peers know no better, and together they may be a majority that must serve.
        self.break_ms.take_if(|_| now.steady_ms >= self.alone_ms + DOUBT_MS);
    }

    /// Whether calls are to wait, since a vote may come at any moment. A node that has just started
    /// holds none, or devices would take it for dead.
    pub fn are_in_doubt(&self) -> bool {
        self.break_ms.is_some_and(|at_ms| self.last.steady_ms < at_ms + DOUBT_MS)
            || (self.awaits_judgement() && self.least_stamp_ms > 0)
    }

    fn awaits_judgement(&self) -> bool {
        self.nodes > 1 && !self.is_judged && self.last.steady_ms < self.judged_by_ms
    }

    /// The time for something that is kept. After a start, a step or a break there is none until peers
    /// are heard.
    pub fn date(&self, now: Time) -> Result<u64, Failure> {
        let is_known = self.break_ms.is_none() && !self.awaits_judgement();
        is_known.then(|| self.unix_ms(now)).ok_or_else(|| unavailable(Outage::NoMajority))
    }

    /// What to tell `peer` now.
    pub fn reading_for(&self, peer: NodeId, now: Time) -> Reading {
        let stamp = self.stamps_ms.get(&peer);
        Reading {
            unix_ms: now.unix_ms,
            stamp_ms: now.steady_ms,
            echo_ms: stamp.map(|(stamp_ms, came_ms)| (*stamp_ms, now.steady_ms - came_ms)),
            voted_ms: self.vote_ms.and(self.date(now).ok()),
            uptime: None,
        }
    }

    /// The next link to `peer` may be to another process, with another steady clock.
    pub fn forget_link(&mut self, peer: NodeId) {
        self.stamps_ms.remove(&peer);
    }

    pub fn hear(&mut self, peer: NodeId, reading: Reading, now: Time) {
        self.stamps_ms.insert(peer, (reading.stamp_ms, now.steady_ms));
        // No link is older than this process.
        let (stamp_ms, held_ms) = reading.echo_ms.unwrap_or((self.started_ms.unwrap_or(0), 0));
        if stamp_ms < self.least_stamp_ms {
            return;
        }
        let age_ms = now.steady_ms.saturating_sub(stamp_ms.saturating_add(held_ms));
        if self.readings.is_empty() && !self.is_judged {
            self.judged_by_ms = now.steady_ms + JUDGING_MS;
        }
        let at = Time { unix_ms: reading.unix_ms, ..now };
        let heard = Heard { at, age_ms, is_answer: !reading.is_first() };
        let earlier = self.readings.insert(peer, heard);
        let is_sharper = earlier.is_some_and(|it| it.age_ms > age_ms + SHARPER_MS);
        if self.vote_ms.is_none() || self.break_ms.is_some() || !self.is_judged || is_sharper {
            self.sweep(now, self.nodes);
        }
        if let Some(unix_ms) = reading.voted_ms {
            self.borrow_vote(unix_ms, age_ms, now);
            let vote_ms = (unix_ms, unix_ms.saturating_add(age_ms));
            self.is_judged |= !reading.is_first() && allows(vote_ms, now.unix_ms);
        }
    }

    /// A reading's delay only widens its bounds, so no delay can move a clock that is right.
    fn judge(&mut self, now: Time) {
        let (mut earliest, mut latest): (Vec<u64>, Vec<u64>) =
            self.readings.values().map(|heard| heard.bounds(now)).unzip();
        earliest.sort_unstable();
        latest.sort_unstable();
        let half = self.nodes.max(earliest.len()) / 2;
        self.proved_ms = earliest.into_iter().nth_back(half).zip(latest.into_iter().nth(half));

        let answers = self.readings.values().filter(|heard| heard.is_answer);
        let agreeing = answers.clone().filter(|heard| allows(heard.bounds(now), now.unix_ms));
        self.is_judged |= agreeing.count() >= self.nodes / 2 || answers.count() + 1 >= self.nodes;
    }

    /// Goes on as if `ms` had passed on every clock.
    pub fn skip(&mut self, ms: u64) {
        let heard = self.readings.values_mut().map(|heard| &mut heard.at);
        heard.chain([&mut self.last]).for_each(|it| it.unix_ms += ms);
        for (from, to) in
            [&mut self.vote_ms, &mut self.guess_ms, &mut self.proved_ms, &mut self.sharpest_ms]
                .into_iter()
                .flatten()
        {
            (*from, *to) = (*from + ms, *to + ms);
        }
    }

    /// Goes by a peer's vote until this node can take its own.
    fn borrow_vote(&mut self, unix_ms: u64, age_ms: u64, now: Time) {
        let is_sharper = self.borrowed_age_ms.is_some_and(|earlier_ms| age_ms < earlier_ms);
        if self.vote_ms.is_none() || self.break_ms.is_some() || is_sharper {
            let swept_ms = unix_ms.saturating_sub(now.steady_ms - self.swept_ms);
            self.vote_ms = Some((swept_ms, swept_ms.saturating_add(age_ms)));
            (self.borrowed_age_ms, self.break_ms) = (Some(age_ms), None);
        }
    }

    /// Takes a new vote if most of the cluster's `nodes` agree. Otherwise the last one runs on.
    pub fn sweep(&mut self, now: Time, nodes: usize) {
        self.nodes = nodes;
        self.readings.retain(|_, heard| now.steady_ms <= heard.at.steady_ms + READING_LASTS_MS);
        // A peer's clock is taken to be as near to this one as the reading's age allows.
        let run_on = |heard: &Heard| {
            let (from, to) = heard.bounds(now);
            now.unix_ms.clamp(from, to)
        };
        let mut times: Vec<u64> = self.readings.values().map(run_on).chain([now.unix_ms]).collect();
        times.sort_unstable();
        self.judge(now);
        let most_of = |count: usize| {
            let mut spans = times.windows(count / 2 + 1).map(|span| (span[0], span[count / 2]));
            spans.find(|(from, to)| count > 0 && to - from <= TOLERANCE_MS)
        };
        self.guess_ms = most_of(times.len());
        let is_old = now.steady_ms > self.voted_at_ms + VOTE_LASTS_MS;
        let vote = most_of(nodes).or(self.guess_ms.filter(|_| is_old));
        if vote.is_some() {
            (self.voted_at_ms, self.break_ms, self.borrowed_age_ms) = (now.steady_ms, None, None);
        }
        let passed_ms = now.steady_ms - std::mem::replace(&mut self.swept_ms, now.steady_ms);
        let run_on = |ms: u64| ms.saturating_add(passed_ms);
        self.vote_ms = vote.or(self.vote_ms.map(|(from, to)| (run_on(from), run_on(to))));
        self.sharpest_ms = self.sharpest(now);
    }

    fn sharpest(&self, now: Time) -> Option<Bounds> {
        let (least_ms, most_ms) = self.proved_ms.or(self.vote_ms)?;
        let all = self.readings.values().map(|heard| heard.bounds(now));
        let allowed = all.filter(|(from, to)| *from <= most_ms && *to >= least_ms);
        let age_ms = allowed.clone().map(|(from, to)| to - from).min()?;
        let sharp = allowed.filter(|(from, to)| to - from <= age_ms + ROUNDING_MS);
        let (from, to) = sharp.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))?;
        Some((from.max(least_ms), to.min(most_ms)))
    }

    /// This node's own time, unless most clocks say that it is ahead, or that it is behind.
    pub fn unix_ms(&self, now: Time) -> u64 {
        let run_on = |ms: u64| ms.saturating_add(now.steady_ms.saturating_sub(self.swept_ms));
        let by_now = |bounds: Option<Bounds>| bounds.map(|(from, to)| (run_on(from), run_on(to)));
        let nearest = |unix_ms: u64| move |(from, to): Bounds| unix_ms.clamp(from, to);
        let agreed_ms = by_now(self.vote_ms.or(self.guess_ms)).map(nearest(now.unix_ms));
        let overruled_ms = agreed_ms.filter(|ms| ms.abs_diff(now.unix_ms) > TOLERANCE_MS);
        let rough_ms = overruled_ms.unwrap_or(now.unix_ms);
        let proved_ms =
            by_now(self.proved_ms).filter(|it| self.nodes > 0 && !allows(*it, rough_ms));
        // Clocks that agree on nothing don't outweigh the last vote.
        let is_likely = |ms: &u64| self.vote_ms.is_none() || ms.abs_diff(rough_ms) <= TOLERANCE_MS;
        let unix_ms = proved_ms.map(nearest(rough_ms)).filter(is_likely).unwrap_or(rough_ms);
        // A clock that is known to be wrong says nothing of where in those bounds the time lies.
        let sharpest_ms = by_now(self.sharpest_ms).filter(|_| unix_ms != now.unix_ms);
        sharpest_ms.map(nearest(unix_ms)).filter(is_likely).unwrap_or(unix_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A reading that answers the stamp `asked_ms` at once.
    fn answer(unix_ms: u64, asked_ms: u64) -> Reading {
        Reading { unix_ms, stamp_ms: 0, echo_ms: Some((asked_ms, 0)), voted_ms: None, uptime: None }
    }

    fn label_s(own_s: u64, peers_s: &[u64], age_ms: u64) -> u64 {
        let (mut clocks, now) =
            (Clocks::default(), Time { steady_ms: age_ms, unix_ms: own_s * 1000 });
        clocks.nodes = peers_s.len() + 1;
        for (peer, at_s) in (1..).zip(peers_s) {
            clocks.hear(peer, answer(at_s * 1000, 0), Time::default());
        }
        clocks.sweep(now, peers_s.len() + 1);
        clocks.unix_ms(now) / 1000
    }

    #[test]
    fn only_a_majority_overrules_a_clock() {
        assert_eq!([label_s(900, &[50, 51], 0), label_s(1, &[50, 51], 0)], [51, 50]);
        assert_eq!(label_s(900, &[50, 50, 51, 900], 0), 51);
        assert_eq!(label_s(52, &[50, 51], 0), 51);
        assert_eq!([label_s(50, &[900], 0), label_s(50, &[50, 900, 900], 0)], [50, 50]);
        assert_eq!(label_s(900, &[50, 51], READING_LASTS_MS + 1), 52);
    }

    /// A node of three that has had a vote, and is then frozen for a minute.
    fn thawed() -> (Clocks, Time) {
        let (mut clocks, start) = (Clocks::default(), Time { steady_ms: 0, unix_ms: 50_000 });
        clocks.advance(start);
        clocks.hear(1, answer(start.unix_ms, 0), start);
        clocks.sweep(start, 3);
        let now = Time { steady_ms: 60_000, unix_ms: 110_000 };
        clocks.advance(now);
        (clocks, now)
    }

    #[test]
    fn readings_that_have_waited_through_a_freeze_overrule_nothing() {
        let (mut clocks, now) = thawed();
        (1..=2).for_each(|peer| clocks.hear(peer, answer(50_100, 0), now));
        clocks.sweep(now, 3);
        assert_eq!((clocks.unix_ms(now), clocks.are_in_doubt()), (110_000, true));
        clocks.hear(1, answer(110_000, now.steady_ms), now);
        assert_eq!((clocks.unix_ms(now), clocks.are_in_doubt()), (110_000, false));
    }

    #[test]
    fn a_clock_that_is_behind_is_not_set_by_readings_that_have_waited() {
        let (mut clocks, now) = thawed();
        (1..=2).for_each(|peer| clocks.hear(peer, answer(200_000, 0), now));
        assert!(clocks.are_in_doubt());
        let now = Time { steady_ms: now.steady_ms + 300, unix_ms: now.unix_ms + 300 };
        (1..=2).for_each(|peer| clocks.hear(peer, answer(202_300, now.steady_ms), now));
        clocks.sweep(now, 3);
        assert_eq!((clocks.unix_ms(now), clocks.are_in_doubt()), (202_300, false));
    }

    #[test]
    fn readings_that_have_waited_overrule_nothing_although_their_nodes_then_fall_silent() {
        let (mut clocks, woke) = thawed();
        (1..=2).for_each(|peer| clocks.hear(peer, answer(50_100, 0), woke));
        for ms in (0..=READING_LASTS_MS).step_by(50) {
            let now = Time { steady_ms: woke.steady_ms + ms, unix_ms: woke.unix_ms + ms };
            clocks.advance(now);
            clocks.sweep(now, 3);
            assert_eq!(clocks.unix_ms(now), now.unix_ms);
        }
    }

    #[test]
    fn readings_that_are_all_late_set_no_clock_back() {
        for asked_ms in [0, 60_000] {
            let (mut clocks, woke) = thawed();
            for ms in (5_000..9_000).step_by(100) {
                let now = Time { steady_ms: woke.steady_ms + ms, unix_ms: woke.unix_ms + ms };
                // Turns go on, so there is no further break.
                clocks.last = now;
                clocks.advance(now);
                let unix_ms = now.unix_ms - 5_000;
                let late = Reading { voted_ms: Some(unix_ms), ..answer(unix_ms, asked_ms) };
                (1..=2).for_each(|peer| clocks.hear(peer, late, now));
                clocks.sweep(now, 3);
                assert_eq!(clocks.date(now).ok(), (asked_ms > 0).then_some(now.unix_ms));
            }
        }
    }

    #[test]
    fn calls_stop_waiting_although_no_peer_is_heard() {
        let (mut clocks, now) = thawed();
        for (ms, is_in_doubt) in [(DOUBT_MS - 1, true), (DOUBT_MS, false)] {
            clocks.advance(Time { steady_ms: now.steady_ms + ms, unix_ms: now.unix_ms + ms });
            assert_eq!(clocks.are_in_doubt(), is_in_doubt);
        }
    }

    #[test]
    fn calls_wait_for_a_moment_after_a_step_and_not_for_rounding() {
        for (by_ms, waits_ms) in [(ROUNDING_MS, 0), (ROUNDING_MS + 1, 500), (101, 500)] {
            let (mut clocks, start) = (Clocks::default(), Time { steady_ms: 0, unix_ms: 50_000 });
            clocks.advance(start);
            clocks.hear(1, answer(start.unix_ms, 0), start);
            clocks.sweep(start, 3);
            for ms in (0..1_000).step_by(50) {
                clocks.advance(Time { steady_ms: ms, unix_ms: start.unix_ms + ms + by_ms });
                assert_eq!(clocks.are_in_doubt(), ms < waits_ms);
            }
        }
    }

    #[test]
    fn a_node_that_starts_dates_nothing_until_peers_have_judged_its_clock() {
        for (ahead_ms, alone_ms) in [(0, 0), (1_779, 0), (1_779, 1_500), (900_000, 0)] {
            let mut clocks = Clocks::new(3);
            let at = |ms: u64| Time { steady_ms: ms, unix_ms: 50_000 + ahead_ms + ms };
            clocks.advance(at(0));
            assert!(clocks.date(at(0)).is_err() && !clocks.are_in_doubt());
            let (now, right_ms) = (at(alone_ms), 50_000 + alone_ms);
            clocks.advance(now);
            clocks.hear(1, Reading { echo_ms: None, ..answer(right_ms, 0) }, now);
            assert!(clocks.date(now).is_err(), "a reading of unknown age has judged it");
            clocks.hear(1, answer(right_ms, alone_ms), now);
            assert_eq!(clocks.date(now).is_err(), ahead_ms > 0);
            clocks.hear(2, answer(right_ms, alone_ms), now);
            assert_eq!((clocks.are_in_doubt(), clocks.date(now)), (false, Ok(right_ms)));
        }
    }

    #[test]
    fn a_jump_of_the_steady_clock_dates_nothing_although_no_peer_is_heard() {
        let (mut clocks, start) = (Clocks::default(), Time { steady_ms: 0, unix_ms: 50_000 });
        clocks.advance(start);
        clocks.hear(1, answer(start.unix_ms, 0), start);
        clocks.sweep(start, 3);
        for ms in (0..=10_000).step_by(100) {
            let now = Time { steady_ms: 400_000 + ms, unix_ms: start.unix_ms + ms };
            clocks.advance(now);
            clocks.sweep(now, 3);
            assert!(clocks.date(now).is_err(), "a call would be dated at {ms} ms");
        }
        // One peer that has had no break is enough.
        let lent = Reading { voted_ms: Some(60_000), ..answer(900_000, clocks.last.steady_ms) };
        clocks.hear(1, lent, clocks.last);
        assert_eq!(clocks.date(clocks.last), Ok(60_000));
    }

    #[test]
    fn the_last_vote_runs_on_once_peers_are_gone() {
        let (mut clocks, start) = (Clocks::default(), Time::default());
        (1..=2).for_each(|peer| clocks.hear(peer, answer(50_000, 0), start));
        clocks.sweep(start, 3);
        let later = Time { steady_ms: 60_000, unix_ms: 900_000 };
        clocks.sweep(later, 3);
        assert_eq!(clocks.unix_ms(later), 110_000);
        let much_later = Time { steady_ms: VOTE_LASTS_MS + 1, unix_ms: 9_000_000 };
        clocks.sweep(much_later, 3);
        assert_eq!(clocks.unix_ms(much_later), 9_000_000);
    }
}
