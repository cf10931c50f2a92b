//! A node's two clocks, as the faults in force have them.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use lanternpost_node::Time;

use super::Shared;
use crate::faults::Faults;

#[derive(Default)]
pub(super) struct Offsets {
    steady_ms: AtomicU64,
    wall_ms: AtomicI64,
}

impl Offsets {
    pub fn follow(&self, faults: &Faults) {
        self.steady_ms.store(faults.timer_offset_ms, Relaxed);
        self.wall_ms.store(faults.wall_offset_ms, Relaxed);
    }
}

impl Shared {
    pub fn steady_ms(&self, now: Instant) -> u64 {
        (now - self.started).as_millis() as u64 + self.offsets.steady_ms.load(Relaxed)
    }

    /// How long it is until `at_ms` on the steady clock.
    pub fn until(&self, at_ms: u64, now: Instant) -> Duration {
        Duration::from_millis(at_ms.saturating_sub(self.steady_ms(now)))
    }

    /// Reads both clocks together, since the node takes a gap between them for a step of one.
    pub fn time(&self) -> Time {
        loop {
            let (before, wall) = (Instant::now(), SystemTime::now());
            // Otherwise the thread lost its processor between the two.
            if before.elapsed() < Duration::from_micros(500) {
                let unix_ms =
                    wall.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
                let unix_ms = unix_ms.saturating_add_signed(self.offsets.wall_ms.load(Relaxed));
                return Time { steady_ms: self.steady_ms(before), unix_ms };
            }
        }
    }
}
