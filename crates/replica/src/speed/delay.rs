//! Tells within a few frames that a link has begun to delay everything.
//!
//! After a pause or a lost packet, late frames come all at once. From a starved process they come as
//! far apart as they are late. Only a delayed link brings a steady stream of frames that are all late.

/// What a round trip must take beyond twice the link's best.
pub(super) const LEAST_DELAY_MS: u64 = 50;
/// The stream must last this long, and have at least this many frames in each round trip.
const STREAM_MS: u64 = 20;
const FRAMES_PER_TRIP: u64 = 3;
/// Where every link queues now and then, it must outlast that noise, up to a limit.
const LONGEST_STREAM_MS: u64 = 1_000;

/// A link's latest round trips.
#[derive(Clone, Copy, Default)]
pub(super) struct Delay {
    /// When the last one ended, and how long it took.
    at_ms: u64,
    pub trip_ms: u64,
    /// When the stream of late ones began, if one is under way.
    late_since_ms: Option<u64>,
}

impl Delay {
    pub(super) fn note(&mut self, now_ms: u64, trip_ms: u64, best_ms: u64) {
        let gap_ms = now_ms - std::mem::replace(&mut self.at_ms, now_ms);
        let since_ms = self.late_since_ms.filter(|_| gap_ms * FRAMES_PER_TRIP <= trip_ms);
        let is_late = trip_ms >= 2 * best_ms + LEAST_DELAY_MS;
        self.late_since_ms = is_late.then(|| since_ms.unwrap_or(now_ms));
        self.trip_ms = trip_ms;
    }

    /// Whether the frame that came at `now_ms` was part of a stream that proves a delay.
    pub(super) fn is_proven(&self, now_ms: u64, noise_ms: u64) -> bool {
        let stream_ms = noise_ms.clamp(STREAM_MS, LONGEST_STREAM_MS);
        self.at_ms == now_ms && self.late_since_ms.is_some_and(|it| now_ms >= it + stream_ms)
    }

    /// Whether this link, whose best trip is `best_ms`, has been quick while `other` was delayed.
    pub(super) fn is_quick_beside(&self, other: &Self, best_ms: u64) -> bool {
        self.at_ms + other.trip_ms / 2 >= other.at_ms
            && self.trip_ms.saturating_sub(best_ms) < other.trip_ms / 4
    }
}
