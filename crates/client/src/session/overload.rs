//! Keeps a device from adding to an overload. A refusal costs a node almost as much as it saves, so
//! after one the device refuses its own heavy calls for a while, and longer each time.

use lanternpost_wire::{Body, Failure, Outage, Request};

const FIRST_PAUSE_MS: u64 = 250;
const LAST_PAUSE_MS: u64 = 4_000;

#[derive(Default)]
pub(super) struct Overload {
    pause_ms: u64,
    until_ms: u64,
}

impl Overload {
    /// A node says that it is overloaded. `jitter` draws a time of up to its argument.
    pub(super) fn note(&mut self, now_ms: u64, jitter: impl FnOnce(u64) -> u64) {
        if now_ms < self.until_ms {
            return;
        }
        let doubled_ms = if self.is_recent(now_ms) { self.pause_ms * 2 } else { 0 };
        self.pause_ms = doubled_ms.clamp(FIRST_PAUSE_MS, LAST_PAUSE_MS);
        self.until_ms = now_ms + jitter(self.pause_ms);
    }

    /// Whether a pause is on, or has just ended.
    pub(super) fn is_recent(&self, now_ms: u64) -> bool {
        self.pause_ms > 0 && now_ms < self.until_ms + LAST_PAUSE_MS / 2
    }

    /// The answer that `request` gets without being sent, if any. Changes to the account, and cuts,
    /// always go.
    pub(super) fn refusal(&self, now_ms: u64, request: &Request) -> Option<Failure> {
        let heavy = match request {
            Request::Append(append) => !matches!(append.entry.body, Body::Cut { .. }),
            Request::Read(_) | Request::Moved { .. } | Request::Open(_) => true,
            _ => false,
        };
        let retry_ms = self.until_ms.saturating_sub(now_ms) as u32;
        (heavy && retry_ms > 0)
            .then_some(Failure::Unavailable { why: Outage::Overloaded, retry_ms })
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
}
