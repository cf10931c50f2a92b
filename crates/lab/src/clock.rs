//! The run's clock.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use crate::{Micros, SECOND_US};

/// Until a start is set, it is taken to be this far off. So setup happens at negative times, in order.
const UNSET_START_US: Micros = 30 * 86_400 * SECOND_US;

/// A monotonic clock that reads 0 when the first phase begins.
#[derive(Debug)]
pub struct Clock {
    origin: Instant,
    start_us: AtomicI64,
}

impl Default for Clock {
    fn default() -> Self {
        Self { origin: Instant::now(), start_us: UNSET_START_US.into() }
    }
}

impl Clock {
    /// The time since the clock was made.
    pub fn age_us(&self) -> Micros {
        self.origin.elapsed().as_micros() as Micros
    }

    /// Fixes the age at which the first phase begins.
    pub fn start_at_age(&self, age_us: Micros) {
        self.start_us.store(age_us, Ordering::Relaxed);
    }

    /// The time of the run.
    pub fn now_us(&self) -> Micros {
        self.age_us() - self.start_us.load(Ordering::Relaxed)
    }

    /// How long it is until a time; zero if that has passed.
    pub fn until(&self, at_us: Micros) -> Duration {
        Duration::from_micros(at_us.saturating_sub(self.now_us()).max(0) as u64)
    }

    /// Waits until a time.
    pub async fn sleep_until(&self, at_us: Micros) {
        tokio::time::sleep(self.until(at_us)).await;
    }
}
