//! Keeps a device from adding to an overload. A refusal costs a node almost as much as it saves, so
//! after one the device refuses its own heavy calls for as long as the node asks.
//! Then it starts slowly, so that what is refused does not grow with its backlog.

use lanternpost_wire::{Body, Failure, Outage, Request};

/// The least that a pause lasts. It doubles while refusals recur.
const FIRST_PAUSE_MS: u64 = 250;
const LAST_PAUSE_MS: u64 = 1_000;
/// The most that a node can ask for.
const LONGEST_PAUSE_MS: u64 = 4_000;
/// How long after a pause the slow start lasts.
const CAUTION_MS: u64 = 2_000;
/// How long after it the backlog may last, whose oldest sends are near their deadlines.
const BACKLOG_MS: u64 = 10_000;
/// The heavy calls that may leave when a pause ends. Each answer allows this many more.
const CREDIT: u32 = 2;
/// What a call that is past that allowance waits.
const CREDIT_WAIT_MS: u64 = 100;

/// Heavy calls that pause together. A refusal pauses its own lane and those after it, since a node
/// may put off catching up and still take messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    Live,
    CatchUp,
}

impl Lane {
    /// Changes to the account, and cuts, have none: they always go.
    pub(super) fn of(request: &Request) -> Option<Self> {
        match request {
            Request::Append(append) if matches!(append.entry.body, Body::ChainEnd { .. }) => None,
            Request::Append(_) | Request::Open(_) => Some(Self::Live),
            Request::Read(read) if read.is_short() => Some(Self::Live),
            Request::Read(_) | Request::ChangesSince { .. } => Some(Self::CatchUp),
            _ => None,
        }
    }
}

/// What a device knows of one lane's overload.
#[derive(Default)]
pub(super) struct Overload {
    pause_ms: u64,
    until_ms: u64,
    credit: u32,
}

impl Overload {
    /// A node says that it is overloaded. `jitter` draws a time of up to its argument.
    pub(super) fn note(&mut self, now_ms: u64, retry_ms: u32, jitter: impl FnOnce(u64) -> u64) {
        self.credit = CREDIT;
        if now_ms < self.until_ms {
            return;
        }
        let doubled_ms = if self.is_within(now_ms, CAUTION_MS) { self.pause_ms * 2 } else { 0 };
        self.pause_ms = doubled_ms.clamp(FIRST_PAUSE_MS, LAST_PAUSE_MS);
        let asked_ms = u64::from(retry_ms).min(LONGEST_PAUSE_MS);
        self.until_ms = now_ms + jitter(self.pause_ms).max(asked_ms);
    }

    /// A node has done what it was asked.
    pub(super) fn note_served(&mut self) {
        self.credit = self.credit.saturating_add(CREDIT);
    }

    /// Whether calls that waited out a pause may still be queued.
    pub(super) fn is_recent(&self, now_ms: u64) -> bool {
        self.is_within(now_ms, BACKLOG_MS)
    }

    fn is_within(&self, now_ms: u64, span_ms: u64) -> bool {
        self.pause_ms > 0 && now_ms < self.until_ms + span_ms
    }

    /// The answer that a call gets without being sent, if any.
    pub(super) fn refusal(&mut self, now_ms: u64) -> Option<Failure> {
        if !self.is_within(now_ms, CAUTION_MS) {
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
    fn pauses_last_as_long_as_a_node_asks_and_double_while_overload_recurs() {
        let mut overload = Overload::default();
        let pause_after = |(now_ms, asked_ms)| {
            overload.note(now_ms, asked_ms, |span_ms| span_ms);
            match overload.refusal(now_ms) {
                Some(Failure::Unavailable { retry_ms, .. }) => retry_ms,
                _ => 0,
            }
        };
        let unasked = [10_000, 10_100, 10_300, 11_000, 12_000, 60_000].map(|now_ms| (now_ms, 0));
        let asked = [(70_000, 2_500), (80_000, u32::MAX)];
        let pauses: Vec<_> = unasked.into_iter().chain(asked).map(pause_after).collect();
        assert_eq!(pauses, [250, 150, 500, 1000, 1000, 250, 2_500, 4_000]);
    }

    #[test]
    fn after_a_pause_calls_leave_as_fast_as_answers_come() {
        let mut overload = Overload::default();
        let sent = |overload: &mut Overload, now_ms| {
            (0..50).filter(|_| overload.refusal(now_ms).is_none()).count()
        };
        assert_eq!(sent(&mut overload, 0), 50);
        overload.note(1_000, 0, |span_ms| span_ms);
        assert_eq!([1_249, 1_250, 1_300].map(|ms| sent(&mut overload, ms)), [0, 2, 0]);
        (0..2).for_each(|_| overload.note_served());
        assert_eq!([1_400, 3_250].map(|ms| sent(&mut overload, ms)), [4, 50]);
    }
}
