//! The connections that have pages or key records waiting, which are written between rounds of messages.
//!
//! Their bytes have been paid for, and all else on those connections waits behind them. So however
//! few rounds a busy node makes, none waits for long: its device would take the link for dead.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// How many are written in any round.
const EACH_ROUND: usize = 2;
/// One that has waited for this long is written too.
const LONGEST_WAIT: Duration = Duration::from_millis(50);

/// Slots, each with when it came.
#[derive(Default)]
pub(super) struct BulkWrites(VecDeque<(usize, Instant)>);

impl BulkWrites {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, slot: usize, now: Instant) {
        self.0.push_back((slot, now));
    }

    /// The next to write in a round that has `written` so many.
    pub fn next(&mut self, written: usize, now: Instant) -> Option<usize> {
        let is_due =
            |(_, since): &mut (_, Instant)| written < EACH_ROUND || now - *since >= LONGEST_WAIT;
        self.0.pop_front_if(is_due).map(|(slot, _)| slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most that a round writes, and the longest wait, if `each` come in every round.
    fn play(round: Duration, each: impl Fn(u32) -> usize) -> (usize, Duration) {
        let (mut queue, start, mut came) = (BulkWrites::default(), Instant::now(), Vec::new());
        let (mut most, mut longest) = (0, Duration::ZERO);
        for (number, now) in (0..500).map(|it| (it, start + it * round)) {
            for _ in 0..each(number) {
                queue.push(came.len(), now);
                came.push(now);
            }
            for (written, slot) in (0..).map_while(|it| Some((it + 1, queue.next(it, now)?))) {
                (most, longest) = (most.max(written), longest.max(now - came[slot]));
            }
        }
        (most, longest)
    }

    #[test]
    fn a_burst_is_spread_over_quick_rounds_and_slow_rounds_build_no_queue() {
        let burst = play(Duration::from_micros(200), |round| if round == 0 { 200 } else { 0 });
        assert_eq!(burst.0, EACH_ROUND);
        assert_eq!(play(Duration::from_millis(25), |_| 8).1, LONGEST_WAIT);
    }
}
