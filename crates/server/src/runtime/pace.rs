//! How long a busy node lets work pile up between its threads' rounds.
//!
//! Waking a thread and sending a packet each cost more than a message's own work. A node that wakes
//! for every message spends half its CPU on that, so under steady load its threads keep a beat and
//! nobody has to wake them. A quiet node acts at once, and one with time to spare keeps a quick beat.
//!
//! Only saved entries count as load. Reads are larger and fewer, so a beat saves little on them, and
//! one busy group's reads would slow everyone's messages.

use std::time::{Duration, Instant};

/// Below this many entries a second, rounds would be too empty to save anything.
const QUIET_PER_S: f64 = 1_000.0;
/// The core's round is at its longest from this many, if it also works for this share of its time.
const BUSY_PER_S: f64 = 2_500.0;
const BUSY_SHARE: f64 = 0.33;
const LONGEST_ROUND: Duration = Duration::from_micros(600);
/// How far back the load is averaged, so that one device's burst of sends doesn't slow it down.
const MEMORY: Duration = Duration::from_millis(250);

pub(super) struct Pace {
    saved: u64,
    worked: Duration,
    counted_at: Instant,
    per_s: f64,
    busy: f64,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self { saved: 0, worked: Duration::ZERO, counted_at: now, per_s: 0.0, busy: 0.0 }
    }

    /// The core has worked for this long.
    pub fn note(&mut self, worked: Duration) {
        self.worked += worked;
    }

    /// Takes the number of entries `saved` since the start, and gives the length of the core's round.
    pub fn round(&mut self, saved: u64, now: Instant) -> Duration {
        let new = saved - std::mem::replace(&mut self.saved, saved);
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        let memory_s = MEMORY.as_secs_f64();
        let blend = |old: f64, new: f64| (old * memory_s + new) / (memory_s + passed.as_secs_f64());
        self.per_s = blend(self.per_s, new as f64);
        self.busy = blend(self.busy, std::mem::take(&mut self.worked).as_secs_f64());
        let by_rate = (self.per_s - QUIET_PER_S) / (BUSY_PER_S - QUIET_PER_S);
        LONGEST_ROUND.mul_f64(by_rate.min(self.busy / BUSY_SHARE).clamp(0.0, 1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
        assert_eq!(round_after(5_000, 900, 1.0), Duration::ZERO);
        assert_eq!(round_after(1_000, 3_000, 1.0), LONGEST_ROUND);
        let at_ease = round_after(5_000, 3_000, BUSY_SHARE / 2.0);
        assert_eq!(at_ease.as_micros(), LONGEST_ROUND.as_micros() / 2);
        assert_eq!(round_after(1_000, 100_000, 1.0), LONGEST_ROUND);
        assert_eq!(round_after(2_000, 0, 1.0), Duration::ZERO);
    }
}
