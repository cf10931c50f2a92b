//! Keeps a device from adding to an overload, and from idling once there is room again.
//!
//! As in TCP, a refusal halves the number of calls that may be open, and answers widen it. So calls
//! leave as fast as they are answered. A device pauses only if even one at a time is refused.

use lanternpost_wire::{Body, Failure, Outage, Request};

const FIRST_PAUSE_MS: u64 = 250;
const LAST_PAUSE_MS: u64 = 4_000;
/// A node queues reads before it refuses them, so few are refused and the pause can be short.
const LAST_CATCH_UP_PAUSE_MS: u64 = 1_000;
/// What a call that finds the window full waits.
const FULL_WAIT_MS: u64 = 100;
/// For this long after a refusal, the window grows by one for each windowful of answers.
/// Then it grows by one for each answer.
const CAUTION_MS: u64 = 2_000;
/// After this long, there is no window.
const MEMORY_MS: u64 = 10_000;

/// What holds a call back. A node may refuse to let a device catch up, and still take its messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    /// Nothing does: changes to the account, and cuts, always go.
    Free,
    /// The window, as it was after being narrowed so many times.
    Live(u64),
    CatchUp,
}

/// A wait that doubles while refusals recur.
#[derive(Default)]
struct Pause {
    span_ms: u64,
    until_ms: u64,
}

impl Pause {
    fn begin(&mut self, now_ms: u64, most_ms: u64, jitter: impl FnOnce(u64) -> u64) {
        if now_ms >= self.until_ms {
            let doubled_ms = if now_ms < self.until_ms + CAUTION_MS { self.span_ms * 2 } else { 0 };
            self.span_ms = doubled_ms.clamp(FIRST_PAUSE_MS, most_ms);
            self.until_ms = now_ms + jitter(self.span_ms);
        }
    }
}

#[derive(Default)]
pub(super) struct Overload {
    /// The live calls that await an answer, and how many may.
    open: u32,
    width: u32,
    /// Answers since the window last grew.
    served: u32,
    narrowed: u64,
    refused_ms: Option<u64>,
    live: Pause,
    catch_up: Pause,
}

impl Overload {
    /// Lets `request` leave, or gives the answer that it gets without being sent.
    pub(super) fn admit(&mut self, now_ms: u64, request: &Request) -> Result<Lane, Failure> {
        let live = Lane::Live(self.narrowed);
        let lane = match request {
            Request::Append(append) if matches!(append.entry.body, Body::Cut { .. }) => Lane::Free,
            Request::Append(_) | Request::Open(_) => live,
            Request::Read(read) if read.is_short() => live,
            Request::Read(_) | Request::Moved { .. } => Lane::CatchUp,
            _ => Lane::Free,
        };
        let wait_ms = match lane {
            Lane::Free => 0,
            Lane::Live(_) if self.is_full(now_ms) => FULL_WAIT_MS,
            Lane::Live(_) => self.live.until_ms.saturating_sub(now_ms),
            Lane::CatchUp => self.catch_up.until_ms.saturating_sub(now_ms),
        };
        if wait_ms > 0 {
            return Err(Failure::Unavailable { why: Outage::Overloaded, retry_ms: wait_ms as u32 });
        }
        self.open += u32::from(lane == live);
        Ok(lane)
    }

    /// A node says that it is overloaded. Calls that were open together count as one.
    /// `jitter` draws a time of up to its argument.
    pub(super) fn refused(&mut self, now_ms: u64, lane: Lane, jitter: impl FnOnce(u64) -> u64) {
        if lane == Lane::CatchUp {
            self.catch_up.begin(now_ms, LAST_CATCH_UP_PAUSE_MS, jitter);
        } else if lane == Lane::Live(self.narrowed) {
            if self.open == 1 && self.width == 1 {
                self.live.begin(now_ms, LAST_PAUSE_MS, jitter);
            }
            (self.width, self.served) = (self.open.div_ceil(2), 0);
            (self.narrowed, self.refused_ms) = (self.narrowed + 1, Some(now_ms));
        }
        self.ended(lane);
    }

    /// A node has done what it was asked.
    pub(super) fn served(&mut self, now_ms: u64, lane: Lane) {
        if let Lane::Live(_) = lane {
            self.live.span_ms /= 2;
            self.served += 1;
            if self.served >= self.width || !self.is_recent(now_ms) {
                (self.width, self.served) = (self.width.saturating_add(1), 0);
            }
        }
        self.ended(lane);
    }

    /// A call has ended in a way that says nothing of load.
    pub(super) fn ended(&mut self, lane: Lane) {
        self.open -= u32::from(matches!(lane, Lane::Live(_)));
    }

    /// Whether a message has to wait for an answer before it leaves.
    pub(super) fn is_full(&self, now_ms: u64) -> bool {
        self.open >= self.width && self.was_refused_within(now_ms, MEMORY_MS)
    }

    /// Whether messages have lately been refused.
    pub(super) fn is_recent(&self, now_ms: u64) -> bool {
        self.was_refused_within(now_ms, CAUTION_MS)
    }

    fn was_refused_within(&self, now_ms: u64, span_ms: u64) -> bool {
        self.refused_ms.is_some_and(|at_ms| now_ms < at_ms.max(self.live.until_ms) + span_ms)
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_wire::ChatId;

    use super::*;

    const LIVE: Request = Request::Open(ChatId([0; _]));

    fn moved() -> Request {
        Request::Moved { cursor: Default::default() }
    }

    /// The calls that leave, of 64.
    fn offer(overload: &mut Overload, now_ms: u64) -> Vec<Lane> {
        (0..64).filter_map(|_| overload.admit(now_ms, &LIVE).ok()).collect()
    }

    fn wait_ms(overload: &mut Overload, now_ms: u64, request: &Request) -> u32 {
        match overload.admit(now_ms, request) {
            Err(Failure::Unavailable { retry_ms, .. }) => retry_ms,
            admitted => {
                admitted.into_iter().for_each(|lane| overload.ended(lane));
                0
            }
        }
    }

    #[test]
    fn refusals_halve_the_window_with_no_pause_and_answers_widen_it() {
        let mut overload = Overload::default();
        let mut round = |(now_ms, is_refused)| {
            let open = offer(&mut overload, now_ms);
            for &lane in &open {
                match is_refused {
                    true => overload.refused(now_ms, lane, |span_ms| span_ms),
                    false => overload.served(now_ms, lane),
                }
            }
            open.len()
        };
        let crowded = [true, true, true, true, false, false].map(|is_refused| (0, is_refused));
        assert_eq!(crowded.map(&mut round), [64, 32, 16, 8, 4, 5]);
        let calm = [2_000, 2_000, 10_000].map(|now_ms| (now_ms, false));
        assert_eq!(calm.map(&mut round), [6, 12, 64]);
    }

    #[test]
    fn pauses_double_while_even_one_call_at_a_time_is_refused() {
        let mut overload = Overload::default();
        let mut pause_after = |now_ms| {
            let lane = overload.admit(now_ms, &LIVE).unwrap();
            overload.refused(now_ms, lane, |span_ms| span_ms);
            assert_eq!(wait_ms(&mut overload, now_ms, &Request::Removal), 0);
            wait_ms(&mut overload, now_ms, &LIVE)
        };
        let pauses = [10_000, 10_100, 10_400, 11_000, 60_000].map(&mut pause_after);
        assert_eq!(pauses, [0, 250, 500, 1000, 250]);
    }

    #[test]
    fn a_device_that_may_not_catch_up_goes_on_sending() {
        let mut overload = Overload::default();
        let lane = overload.admit(0, &moved()).unwrap();
        overload.refused(0, lane, |span_ms| span_ms);
        assert_eq!(wait_ms(&mut overload, 50, &moved()), 200);
        assert_eq!(offer(&mut overload, 50).len(), 64);
        assert!(!overload.is_recent(50));
    }
}
