//! How long a busy node lets work pile up between its threads' rounds.
//!
//! Waking a thread and sending a packet each cost more than a message's own work. A node that wakes
//! for every message spends half its CPU on that, so under steady load its threads keep a beat and
//! nobody has to wake them. A quiet node acts at once.
//!
//! Only saved entries count as load. Reads are larger and fewer, so a beat saves little on them, and
//! one busy group's reads would slow everyone's messages.

use std::time::{Duration, Instant};

/// Below this many entries a second, rounds would be too empty to save anything.
const QUIET_PER_S: f64 = 1_000.0;
/// From this many, the core's round is at its longest.
const BUSY_PER_S: f64 = 2_500.0;
const LONGEST_ROUND: Duration = Duration::from_micros(600);
/// How far back the rate is averaged, so that one device's burst of sends doesn't slow it down.
const MEMORY: Duration = Duration::from_millis(250);

pub(super) struct Pace {
    saved: u64,
    counted_at: Instant,
    per_s: f64,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self { saved: 0, counted_at: now, per_s: 0.0 }
    }

    /// Takes the number of entries `saved` since the start, and gives the length of the core's round.
    pub fn round(&mut self, saved: u64, now: Instant) -> Duration {
        let new = saved - std::mem::replace(&mut self.saved, saved);
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        let memory_s = MEMORY.as_secs_f64();
        self.per_s = (self.per_s * memory_s + new as f64) / (memory_s + passed.as_secs_f64());
        let share = (self.per_s - QUIET_PER_S) / (BUSY_PER_S - QUIET_PER_S);
        LONGEST_ROUND.mul_f64(share.clamp(0.0, 1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_load_lengthens_the_round() {
        let (mut now, mut saved) = (Instant::now(), 0);
        let mut pace = Pace::new(now);
        let mut round_after = |ms: u64, per_s: u64| {
            let step = |_| {
                (now, saved) = (now + Duration::from_millis(50), saved + per_s / 20);
                pace.round(saved, now)
            };
            (0..ms / 50).map(step).fold(Duration::ZERO, |_, round| round)
        };
        assert_eq!(round_after(50, 5_000), Duration::ZERO);
        assert_eq!(round_after(5_000, 900), Duration::ZERO);
        assert_eq!(round_after(1_000, 3_000), LONGEST_ROUND);
        assert_eq!(round_after(1_000, 100_000), LONGEST_ROUND);
        assert_eq!(round_after(2_000, 0), Duration::ZERO);
    }
}
