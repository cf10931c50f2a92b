//! How much longer commands may take, because the line is busy with something large that gets further.
//!
//! That is an upload, or what must be fetched whole before it is of use: facts, secrets, and the list of
//! conversations. A backlog is not, since live messages can keep it from ever ending.

use std::collections::BTreeMap;

use lanternpost_wire::{Answer, Call, Failure, Request, cbor};

/// Of this many milliseconds of a transfer, one still counts. So every command ends, within as many timeouts.
const SLOWDOWN: u64 = 60;
/// Less than this is no large transfer, and a shorter time is not worth telling of.
const LEAST_BYTES: usize = 16 << 10;
const LEAST_MS: u64 = 100;
/// What takes longer than on so slow a line has waited for the cluster.
const SLOWEST_BYTES_PER_MS: u64 = 1;
/// A transfer has ended once nothing has moved for this long.
const GAP_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Extension {
    /// When each open call for such pages left.
    asked: BTreeMap<u64, u64>,
    /// Up to when time has been counted.
    counted_ms: u64,
    /// What the present transfer has moved, and the time that it has earned since that was last taken.
    bytes: usize,
    earned_ms: u64,
}

impl Extension {
    pub(super) fn note_sent(&mut self, now_ms: u64, call: &Call) {
        if let Request::Facts { .. }
        | Request::Secrets(_)
        | Request::SecretsFor { .. }
        | Request::GroupFacts { .. }
        | Request::ChangesSince { backlog: None, .. } = call.request
        {
            self.asked.insert(call.id, now_ms);
        }
    }

    pub(super) fn note_answer(&mut self, now_ms: u64, id: u64, result: &Result<Answer, Failure>) {
        if let (Some(asked_ms), Ok(page)) = (self.asked.remove(&id), result) {
            self.note_moved(now_ms, (cbor::encoded_len(page), asked_ms));
        }
    }

    /// So many bytes have arrived, which set out at `since_ms`.
    pub(super) fn note_moved(&mut self, now_ms: u64, (bytes, since_ms): (usize, u64)) {
        if since_ms > self.counted_ms + GAP_MS {
            (self.bytes, self.earned_ms) = (0, 0);
        }
        let took_ms = now_ms.saturating_sub(since_ms.max(self.counted_ms));
        self.earned_ms += took_ms.min(bytes as u64 / SLOWEST_BYTES_PER_MS);
        (self.bytes, self.counted_ms) = (self.bytes.saturating_add(bytes), now_ms);
    }

    /// More of one long frame has travelled since `since_ms`.
    pub(super) fn note_trickle(&mut self, now_ms: u64, since_ms: u64, is_uploading: bool) {
        if is_uploading || !self.asked.is_empty() {
            self.note_moved(now_ms, (LEAST_BYTES / 4, since_ms));
        }
    }

    pub(super) fn on_link_closed(&mut self) {
        self.asked.clear();
    }

    /// The time by which deadlines are now to be put off.
    pub(super) fn take_ms(&mut self) -> Option<u64> {
        let is_due = self.bytes >= LEAST_BYTES && self.earned_ms >= LEAST_MS;
        is_due.then(|| std::mem::take(&mut self.earned_ms) * (SLOWDOWN - 1) / SLOWDOWN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_that_a_large_transfer_takes_is_given_back() {
        let given_ms = |steps: &[(u64, usize, u64)]| -> u64 {
            let mut extension = Extension::default();
            let give = |&(since_ms, bytes, now_ms)| {
                extension.note_moved(now_ms, (bytes, since_ms));
                extension.take_ms()
            };
            steps.iter().filter_map(give).sum()
        };
        assert_eq!(given_ms(&[(0, 64_000, 6_000), (0, 64_000, 12_000)]), 11_800);
        assert_eq!(given_ms(&[(0, 64_000, 5), (5, 64_000, 10)]), 0, "a fast line");
        assert_eq!(given_ms(&[(0, 500, 4_000), (4_000, 500, 8_000)]), 0, "a slow cluster");
        assert_eq!(given_ms(&[(0, 9_000, 600), (60_000, 9_000, 60_600)]), 0, "two small ones");
    }
}
