//! Decides how many threads besides the hub's run workers.

use std::time::{Duration, Instant};

/// A thread that works for more of its time than this gets help.
const STRAINED: f64 = 0.8;
/// The hub gets its first only if that holds twice in a row. A flush strains it once, and the workers then
/// cost a seventh more for as long as they are away.
const SPELLS_FOR_FIRST: u32 = 2;
/// Threads go back to sleep if the rest would then work for less than this.
const AT_EASE: f64 = 0.6;
/// For how long that must hold. Help comes at once, since a queue costs more than a thread.
const CALM: Duration = Duration::from_millis(500);

pub(super) struct PoolSizer {
    workers: usize,
    hands: usize,
    /// How many times in a row a thread with workers has been strained.
    spells: u32,
    counted_at: Instant,
    /// The time since calm was last judged, and the work that would have to be shared by fewer.
    passed: Duration,
    worked: Duration,
}

impl PoolSizer {
    pub fn new(workers: usize, now: Instant) -> Self {
        Self {
            workers,
            hands: 0,
            spells: 0,
            counted_at: now,
            passed: Duration::ZERO,
            worked: Duration::ZERO,
        }
    }

    /// Takes how long each thread has `worked` since the last call, the hub's first. Waiting for a
    /// processor counts as work, so a hub that is starved is rid of its devices too.
    pub fn hands(&mut self, worked: &[Duration], now: Instant) -> usize {
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        let with_workers = |hands: usize| worked.iter().skip(hands.min(1));
        let fewer = self.hands.next_power_of_two() / 2;
        self.passed += passed;
        self.worked += with_workers(fewer).sum::<Duration>();
        let mut watched = with_workers(self.hands);
        let is_strained = watched.any(|worked| *worked > passed.mul_f64(STRAINED));
        self.spells = if is_strained { self.spells.saturating_add(1) } else { 0 };
        if is_strained && (self.hands > 0 || self.spells >= SPELLS_FOR_FIRST) {
            self.hands = (2 * self.hands).clamp(1, self.workers);
        } else if self.passed < CALM {
            return self.hands;
        } else if self.worked < self.passed.mul_f64(AT_EASE * fewer.max(1) as f64) {
            self.hands = fewer;
        }
        (self.passed, self.worked) = (Duration::ZERO, Duration::ZERO);
        self.hands
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_come_at_once_go_after_a_calm_and_stay_under_steady_load() {
        let (mut now, step) = (Instant::now(), Duration::from_millis(50));
        let mut pool_size = PoolSizer::new(6, now);
        // The hub's work and that of all workers, each in threads.
        let mut hands_under = |hub: f64, workers: f64| {
            let mut all = Vec::new();
            for _ in 0..100 {
                let shares = match pool_size.hands {
                    0 => vec![hub + workers],
                    hands => [vec![hub], vec![workers / hands as f64; hands]].concat(),
                };
                now += step;
                let worked = Vec::from_iter(shares.iter().map(|it| step.mul_f64(it.min(1.0))));
                all.push(pool_size.hands(&worked, now));
            }
            all.dedup();
            all
        };
        assert_eq!(hands_under(0.3, 0.4), [0]);
        assert_eq!(hands_under(0.9, 0.3), [0, 1]);
        assert_eq!(hands_under(0.9, 9.0), [2, 4, 6]);
        assert_eq!(hands_under(0.5, 1.0), [6, 4, 2]);
        assert_eq!(hands_under(0.3, 0.4), [2, 1]);
        assert_eq!(hands_under(0.2, 0.3), [1, 0]);
    }

    #[test]
    fn one_strained_spell_brings_no_thread_and_two_do() {
        let start = Instant::now();
        let mut pool_size = PoolSizer::new(6, start);
        let spell = |(nth, ms)| {
            pool_size.hands(&[Duration::from_millis(ms)], start + nth * Duration::from_millis(50))
        };
        assert_eq!(Vec::from_iter((1_u32..).zip([50, 20, 50, 50]).map(spell)), [0, 0, 0, 1]);
    }
}
