//! How much of its machine's processor time a node leaves unused.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use super::pace::blend;

/// Below this share of all its processors, a node has time to spare.
const SPARE_BELOW: f64 = 0.8;

pub(super) struct Headroom {
    cpus: f64,
    used: Duration,
    counted_at: Instant,
    share: f64,
}

fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

impl Headroom {
    pub fn new(now: Instant) -> Self {
        let cpus = std::thread::available_parallelism().map_or(1, usize::from) as f64;
        Self { cpus, used: process_cpu(), counted_at: now, share: 0.0 }
    }

    pub fn measure(&mut self, now: Instant) {
        let before = std::mem::replace(&mut self.used, process_cpu());
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        let each = self.used.saturating_sub(before).as_secs_f64() / self.cpus;
        self.share = blend(self.share, each, passed);
    }

    pub fn is_ample(&self) -> bool {
        self.share < SPARE_BELOW
    }
}
