//! How long a busy node lets work pile up between its threads' rounds.
//!
//! Waking a thread and sending a packet each cost more than a message's own work. A node that wakes
//! for every message spends half its CPU on that, so under steady load its threads keep a beat and
//! nobody has to wake them. A quiet node acts at once, and one with time to spare keeps a quick beat.
//!
//! Only saved entries count as load. Reads are larger and fewer, so a beat saves little on them, and
//! one busy group's reads would slow everyone's messages.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Below this many entries a second, rounds would be too empty to save anything. At twice as many, a
/// large cluster's nodes already save a fifth. See `journal/decisions/a-turns-fixed-costs.md`.
const QUIET_PER_S: f64 = 100.0;
/// Up to this many, work that shares few wake-ups takes a longer round to gather. That round grows as
/// the node's work goes from the first of these shares of one thread's time to the second.
const SPARSE_PER_S: f64 = 1_000.0;
const SPARSE_SHARES: (f64, f64) = (0.25, 0.4);
const SPARSE_ROUND: Duration = Duration::from_millis(1);
/// A sync costs several messages' work, so such work shares one among this many rounds.
const SPARSE_ROUNDS_PER_SYNC: u32 = 4;
/// The usual round is at its longest from this many, if the node also works for this share.
const BUSY_PER_S: f64 = 2_500.0;
const BUSY_SHARE: f64 = 0.33;
const LONGEST_ROUND: Duration = Duration::from_micros(600);
/// A lane that has a processor for this share of the time keeps others waiting.
const SATURATED_SHARE: f64 = 0.7;
/// How far back the load is averaged, so that one device's burst of sends doesn't slow it down.
const MEMORY: Duration = Duration::from_millis(250);

/// A rate a second, brought up to date with the `new` amount of the time that has `passed`.
pub(super) fn blend(rate: f64, new: f64, passed: Duration) -> f64 {
    (rate * MEMORY.as_secs_f64() + new) / (MEMORY + passed).as_secs_f64()
}

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// The processor time that this thread has had, and its share of late.
pub(super) struct Saturation {
    cpu: Duration,
    share: f64,
    counted_at: Instant,
}

impl Saturation {
    pub fn new(now: Instant) -> Self {
        Self { cpu: thread_cpu(), share: 0.0, counted_at: now }
    }

    /// Whether the thread has more work than it can do. One that is starved of processor time never
    /// rests either, but another node would do its work faster.
    pub fn is_saturated(&mut self, now: Instant) -> bool {
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        let before = std::mem::replace(&mut self.cpu, thread_cpu());
        self.share = blend(self.share, self.cpu.saturating_sub(before).as_secs_f64(), passed);
        self.share > SATURATED_SHARE
    }
}

pub(super) struct Pace {
    saved: u64,
    worked: Duration,
    counted_at: Instant,
    per_s: f64,
    busy: f64,
    /// How much of the round is for sparse work.
    sparse: Duration,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self {
            saved: 0,
            worked: Duration::ZERO,
            counted_at: now,
            per_s: 0.0,
            busy: 0.0,
            sparse: Duration::ZERO,
        }
    }

    /// The lanes and the workers have worked for this long.
    pub fn note(&mut self, worked: Duration) {
        self.worked += worked;
    }

    /// Takes the number of entries `saved` since the start, and gives the length of the lane's round.
    pub fn round(&mut self, saved: u64, now: Instant) -> Duration {
        let new = saved - std::mem::replace(&mut self.saved, saved);
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        self.per_s = blend(self.per_s, new as f64, passed);
        self.busy = blend(self.busy, std::mem::take(&mut self.worked).as_secs_f64(), passed);
        let by_rate = ((self.per_s - SPARSE_PER_S) / (BUSY_PER_S - SPARSE_PER_S)).clamp(0.0, 1.0);
        let (from, to) = SPARSE_SHARES;
        let need = ((self.busy - from) / (to - from)).min(self.per_s / QUIET_PER_S - 1.0);
        self.sparse = SPARSE_ROUND.mul_f64(need.clamp(0.0, 1.0 - by_rate));
        LONGEST_ROUND.mul_f64(by_rate.min(self.busy / BUSY_SHARE)) + self.sparse
    }

    /// The least time between two writes of entries to the log, to go with that round.
    pub fn append_gap_ms(&self) -> u64 {
        (SPARSE_ROUNDS_PER_SYNC * self.sparse).as_millis() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_that_never_rests_is_saturated_only_if_it_gets_the_processor() {
        let (start, span) = (Instant::now(), Duration::from_secs(60));
        let mut thread = Saturation::new(start);
        assert!(!thread.is_saturated(start + span));
        while thread_cpu() < thread.cpu + MEMORY {}
        assert!(thread.is_saturated(start + span + MEMORY / 10));
    }

    #[test]
    fn only_lasting_load_lengthens_the_round() {
        let (mut now, mut saved) = (Instant::now(), 0);
        let mut pace = Pace::new(now);
        let mut round_after = |ms: u64, per_s: u64, busy: f64| {
            let step = |_| {
                (now, saved) = (now + Duration::from_millis(50), saved + per_s / 20);
                pace.note(Duration::from_millis(50).mul_f64(busy));
                pace.round(saved, now)
            };
            (0..ms / 50).map(step).fold(Duration::ZERO, |_, round| round)
        };
        assert_eq!(round_after(50, 5_000, 1.0), Duration::ZERO);
        assert_eq!(round_after(5_000, 80, 1.0), Duration::ZERO);
        assert_eq!(round_after(5_000, 900, 0.2), Duration::ZERO);
        assert_eq!(round_after(5_000, 220, 0.5), SPARSE_ROUND);
        assert_eq!(round_after(1_000, 3_000, 1.0), LONGEST_ROUND);
        let at_ease = round_after(5_000, 3_000, BUSY_SHARE / 2.0);
        assert_eq!(at_ease.as_micros(), LONGEST_ROUND.as_micros() / 2);
        assert_eq!(round_after(1_000, 100_000, 1.0), LONGEST_ROUND);
        assert_eq!(round_after(2_000, 0, 1.0), Duration::ZERO);
    }
}
