//! Keeps the pushes that are on their way to a device within what its line carries in under a second.
//!
//! Behind a front, a balancer and their buffers, a slow line takes pushes as quickly as a fast one, and
//! answers then wait behind them. So a WebSocket ping follows every half window, and its pong says that
//! the device has them. Pages need none of this, since the device sizes those.

use std::time::{Duration, Instant};

const FIRST_BYTES: u32 = 32 << 10;
const LEAST_BYTES: u32 = 16 << 10;
const MOST_BYTES: u32 = 4 << 20;
/// A full window doubles if its pong is this prompt, and any halves if that takes twice as long.
const PROMPT: Duration = Duration::from_millis(350);

pub(super) struct PushWindow {
    window_bytes: u32,
    /// What has left, and no pong has vouched for.
    unheard_bytes: u32,
    /// When the open ping left, and how much of that it follows.
    ping: Option<(Instant, u32)>,
}

impl Default for PushWindow {
    fn default() -> Self {
        Self { window_bytes: FIRST_BYTES, unheard_bytes: 0, ping: None }
    }
}

impl PushWindow {
    pub fn is_full(&self) -> bool {
        self.unheard_bytes >= self.window_bytes
    }

    /// A push leaves. Says whether a ping is to follow it.
    pub fn note_push(&mut self, bytes: usize, now: impl FnOnce() -> Instant) -> bool {
        self.unheard_bytes += bytes as u32;
        let is_due = self.ping.is_none() && self.unheard_bytes >= self.window_bytes / 2;
        if is_due {
            self.ping = Some((now(), self.unheard_bytes));
        }
        is_due
    }

    /// Says whether another ping is to leave at once.
    pub fn note_pong(&mut self, now: Instant) -> bool {
        let Some((sent_at, bytes)) = self.ping.take() else { return false };
        if now - sent_at > 2 * PROMPT {
            self.window_bytes = LEAST_BYTES.max(self.window_bytes / 2);
        } else if now - sent_at < PROMPT && self.is_full() {
            self.window_bytes = MOST_BYTES.min(self.window_bytes * 2);
        }
        self.unheard_bytes -= bytes;
        self.note_push(0, || now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PUSH_BYTES: usize = 2_000;

    /// Floods a line whose buffers take anything, for 20 s. Gives the most that an answer would have waited
    /// from the fifth second on, and how much of the time the line was used.
    fn flood(bytes_per_s: u64, round_trip_ms: u64) -> (Duration, f64) {
        let (mut window, start) = (PushWindow::default(), Instant::now());
        let each = Duration::from_micros(PUSH_BYTES as u64 * 1_000_000 / bytes_per_s);
        let (mut free_at, mut pong_at, mut longest, mut pushes) = (start, None, Duration::ZERO, 0);
        for ms in 0..20_000 {
            let (now, round_trip) =
                (start + Duration::from_millis(ms), Duration::from_millis(round_trip_ms));
            free_at = free_at.max(now);
            if pong_at.take_if(|at| *at <= now).is_some() && window.note_pong(now) {
                pong_at = Some(free_at + round_trip);
            }
            while !window.is_full() {
                (free_at, pushes) = (free_at + each, pushes + 1);
                if window.note_push(PUSH_BYTES, || now) {
                    pong_at = Some(free_at + round_trip);
                }
            }
            longest = if ms < 5_000 { Duration::ZERO } else { longest.max(free_at - now) };
        }
        (longest, (each * pushes).as_secs_f64() / 20.0)
    }

    #[test]
    fn a_flood_holds_an_answer_up_for_about_a_second_on_any_line_and_still_fills_it() {
        for line in [(30_000, 50), (120_000, 100), (2_000_000, 20), (5_000_000, 150)] {
            let (longest, used) = flood(line.0, line.1);
            assert!(
                longest < Duration::from_millis(1_500) && used > 0.7,
                "{line:?}: {longest:?}, {used}"
            );
        }
    }
}
