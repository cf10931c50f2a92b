//! Keeps a device from adding to an overload. A refusal costs a node almost as much as it saves, so
//! after one the device refuses its own heavy calls for a while, and longer each time.
//! Then it starts slowly, so that what is refused does not grow with its backlog.

use lanternpost_wire::{Body, Failure, Outage, Request};

const FIRST_PAUSE_MS: u64 = 250;
const LAST_PAUSE_MS: u64 = 4_000;
/// The heavy calls that may leave when a pause ends. Each answer allows this many more.
const CREDIT: u32 = 2;
/// What a call that is past that allowance waits.
const CREDIT_WAIT_MS: u64 = 100;

#[derive(Default)]
pub(super) struct Overload {
    pause_ms: u64,
    until_ms: u64,
    credit: u32,
}

impl Overload {
    /// A node says that it is overloaded. `jitter` draws a time of up to its argument.
    pub(super) fn note(&mut self, now_ms: u64, jitter: impl FnOnce(u64) -> u64) {
        self.credit = CREDIT;
        if now_ms < self.until_ms {
            return;
        }
        let doubled_ms = if self.is_recent(now_ms) { self.pause_ms * 2 } else { 0 };
        self.pause_ms = doubled_ms.clamp(FIRST_PAUSE_MS, LAST_PAUSE_MS);
        self.until_ms = now_ms + jitter(self.pause_ms);
    }

    /// A node has done what it was asked.
    pub(super) fn note_served(&mut self) {
        self.credit = self.credit.saturating_add(CREDIT);
    }

    /// Whether a pause is on, or has just ended.
    pub(super) fn is_recent(&self, now_ms: u64) -> bool {
        self.pause_ms > 0 && now_ms < self.until_ms + LAST_PAUSE_MS / 2
    }

    /// The answer that `request` gets without being sent, if any. Changes to the account, and cuts,
    /// always go.
    pub(super) fn refusal(&mut self, now_ms: u64, request: &Request) -> Option<Failure> {
        let heavy = match request {
            Request::Append(append) => !matches!(append.entry.body, Body::Cut { .. }),
            Request::Read(_) | Request::Moved { .. } | Request::Open(_) => true,
            _ => false,
        };
        if !heavy || !self.is_recent(now_ms) {
            return None;
        }
        let wait_ms = match self.until_ms.saturating_sub(now_ms) {
            0 if self.credit > 0 => {
                self.credit -= 1;
                return None;
            }
            0 => CREDIT_WAIT_MS,
            left_ms => left_ms,
        };
        Some(Failure::Unavailable { why: Outage::Overloaded, retry_ms: wait_ms as u32 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_double_while_overload_recurs_and_spare_other_calls() {
        let (mut overload, moved) =
            (Overload::default(), Request::Moved { cursor: Default::default() });
        let mut pause_after = |now_ms| {
            overload.note(now_ms, |span_ms| span_ms);
            assert_eq!(overload.refusal(now_ms, &Request::Removal), None);
            match overload.refusal(now_ms, &moved) {
                Some(Failure::Unavailable { retry_ms, .. }) => retry_ms,
                _ => 0,
            }
        };
        let pauses = [10_000, 10_100, 10_300, 11_000, 60_000].map(&mut pause_after);
        assert_eq!(pauses, [250, 150, 500, 1000, 250]);
    }

    #[test]
    fn after_a_pause_calls_leave_as_fast_as_answers_come() {
        let (mut overload, moved) =
            (Overload::default(), Request::Moved { cursor: Default::default() });
        let sent = |overload: &mut Overload, now_ms| {
            (0..50).filter(|_| overload.refusal(now_ms, &moved).is_none()).count()
        };
        assert_eq!(sent(&mut overload, 0), 50);
        overload.note(1_000, |span_ms| span_ms);
        assert_eq!([1_249, 1_250, 1_300].map(|ms| sent(&mut overload, ms)), [0, 2, 0]);
        (0..2).for_each(|_| overload.note_served());
        assert_eq!([1_400, 3_250].map(|ms| sent(&mut overload, ms)), [4, 50]);
    }
}
