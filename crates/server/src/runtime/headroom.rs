//! How much of its machine's processor time a node leaves unused.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use super::pace::blend;

/// Below this share of all its processors, a node has time to spare.
const SPARE_BELOW: f64 = 0.8;
/// Above this, they are full.
const FULL_ABOVE: f64 = 0.9;
/// A thread that works for more of its time than this hardly rests.
const STRAINED: f64 = 0.8;

pub(super) struct Headroom {
    cpus: f64,
    used: Duration,
    counted_at: Instant,
    share: f64,
    working: f64,
}

pub(super) fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

impl Headroom {
    pub fn new(now: Instant, used: Duration) -> Self {
        let cpus = std::thread::available_parallelism().map_or(1, usize::from) as f64;
        Self { cpus, used, counted_at: now, share: 0.0, working: 0.0 }
    }

    /// Takes the processor time `used` since the start, and how long the busiest thread of the
    /// hub or the workers has `worked` since the last call. That includes its waits for a processor.
    pub fn note(&mut self, now: Instant, used: Duration, worked: Duration) {
        let new = used.saturating_sub(std::mem::replace(&mut self.used, used));
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        self.share = blend(self.share, new.as_secs_f64() / self.cpus, passed);
        self.working = blend(self.working, worked.as_secs_f64(), passed);
    }

    pub fn is_ample(&self) -> bool {
        self.share < SPARE_BELOW && self.working < STRAINED
    }

    /// Whether the node's own threads fill its processors, and not just with upkeep.
    pub fn is_used_up(&self) -> bool {
        self.share > FULL_ABOVE && self.working > STRAINED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_never_rests_is_excused_only_if_it_has_the_processors() {
        let after = |(share, working): (f64, f64)| {
            let (start, span) = (Instant::now(), Duration::from_secs(60));
            let mut it = Headroom::new(start, Duration::ZERO);
            it.note(start + span, span.mul_f64(share * it.cpus), span.mul_f64(working));
            (it.is_ample(), it.is_used_up())
        };
        let [calm, starved, compacting, overloaded] =
            [(0.3, 0.3), (0.3, 1.0), (0.97, 0.6), (0.97, 1.0)].map(after);
        assert_eq!([calm, overloaded], [(true, false), (false, true)]);
        assert_eq!([starved, compacting], [(false, false); 2]);
    }
}
