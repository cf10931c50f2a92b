//! Holds frames for devices back while their thread has no time to spare.
//!
//! A write costs about the same whatever it carries. So a thread that is running out of time lets
//! frames for one device pile up and leave together, and any other thread writes at once.

use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_millis(50);
const SHORTEST_HOLD: Duration = Duration::from_millis(2);
const LONGEST_HOLD: Duration = Duration::from_millis(40);
/// With fewer frames than this in a window, writes are not what keeps the thread busy.
const MANY_FRAMES: usize = 1_000;
/// A thread holds frames for longer above the first of these shares of its time, and for less below
/// the second.
const HOLD_ABOVE: f64 = 0.9;
const RELEASE_BELOW: f64 = 0.75;

pub(super) struct Gathering {
    hold: Duration,
    written_at: Instant,
    window_from: Instant,
    waited: Duration,
    frames: usize,
}

impl Gathering {
    pub fn new(now: Instant) -> Self {
        Self {
            hold: Duration::ZERO,
            written_at: now,
            window_from: now,
            waited: Duration::ZERO,
            frames: 0,
        }
    }

    /// Notes that the thread `waited` until `now`, and then had this many `frames` to send.
    pub fn note(&mut self, now: Instant, waited: Duration, frames: usize) {
        self.waited += waited;
        self.frames += frames;
        let window = now - self.window_from;
        if window < WINDOW {
            return;
        }
        let busy = 1.0 - self.waited.div_duration_f64(window);
        if self.frames < MANY_FRAMES {
            self.hold = Duration::ZERO;
        } else if busy > HOLD_ABOVE {
            self.hold = (self.hold * 2).clamp(SHORTEST_HOLD, LONGEST_HOLD);
        } else if busy < RELEASE_BELOW {
            self.hold =
                Some(self.hold * 7 / 8).filter(|hold| *hold >= SHORTEST_HOLD).unwrap_or_default();
        }
        (self.window_from, self.waited, self.frames) = (now, Duration::ZERO, 0);
    }

    /// How long until the next writes are due.
    pub fn left(&self, now: Instant) -> Duration {
        self.written_at + self.hold - now
    }

    /// How long to let calls pile up too, so that their signatures are checked in larger batches.
    pub fn read_pause(&self) -> Duration {
        self.hold / 4
    }

    pub fn written(&mut self, now: Instant) {
        self.written_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_is_saturated_with_frames_holds_them() {
        let mut now = Instant::now();
        let mut gathering = Gathering::new(now);
        let mut hold_after = |windows, idle_percent, frames| {
            for _ in 0..windows {
                now += WINDOW;
                gathering.note(now, WINDOW * idle_percent / 100, frames);
            }
            gathering.written(now);
            gathering.left(now)
        };
        assert_eq!(hold_after(20, 15, 5_000), Duration::ZERO);
        assert_eq!(hold_after(20, 0, 100), Duration::ZERO);
        assert_eq!(hold_after(6, 5, 5_000), LONGEST_HOLD);
        assert_eq!(hold_after(30, 50, 5_000), Duration::ZERO);
    }
}
