//! While someone looks at what the device says of itself, it has to tell of a silent line within 5 s.
//!
//! Its node then sends pulses, each of which wakes the device twice, where a ping takes five times. A pulse
//! that is late makes the device offline at once, and a page or `watch` says that if it lasts for 2 s.
//! See `journal/decisions/pulses.md`.

use lanternpost_wire::{PULSE_MS, PULSE_VERSION, Request};

use super::Session;
use crate::Output;

/// A line that has been silent for this long counts as lost, and is pinged.
const OVERDUE_MS: u64 = PULSE_MS + 350;
/// A node that sends no pulses is pinged after this long.
const PING_MS: u64 = 1_500;
/// For this long, slow answers count as a sign that the node is short of time.
const SLOW_MS: u64 = 30_000;

#[derive(Default)]
pub(super) struct Sight {
    since_ms: u64,
    until_ms: u64,
    /// Whether the active link's node has been asked for pulses.
    pub(super) has_pulses: bool,
    /// When the last one came.
    pub(super) pulsed_ms: u64,
}

impl<T> Session<T> {
    /// Someone looks at what the device says of itself, for so long.
    pub(crate) fn note_sight(&mut self, now_ms: u64, for_ms: u64) {
        if now_ms >= self.sight.until_ms {
            self.sight.since_ms = now_ms;
        }
        self.sight.until_ms = self.sight.until_ms.max(now_ms.saturating_add(for_ms));
        self.due(now_ms, now_ms + 1);
    }

    /// Since when the active link has been silent, if that is to be told of soon. A crowd's pings must not
    /// keep the nodes busy, whoever looks.
    fn silent_in_sight_ms(&self, now_ms: u64) -> Option<u64> {
        let is_slow = self.rest_ms() > 0 && now_ms < self.calls.lag_noted_ms + SLOW_MS;
        let is_calm = !(self.is_in_line() || self.crowding.is_recent(now_ms) || is_slow);
        let is_watched = now_ms < self.sight.until_ms && self.is_welcomed && is_calm;
        let heard_ms = self.active.as_ref().filter(|_| is_watched)?.heard_ms;
        Some(heard_ms.max(self.sight.pulsed_ms).max(self.sight.since_ms))
    }

    /// Whether someone who looks is to be told that the device is offline, although it still has its link.
    pub(crate) fn is_overdue(&self, now_ms: u64) -> bool {
        self.silent_in_sight_ms(now_ms).is_some_and(|since_ms| now_ms >= since_ms + OVERDUE_MS)
    }

    /// Turns pulses on or off, and says by when the active link is to be pinged for sight's sake.
    pub(super) fn watch_for_sight(&mut self, now_ms: u64) -> Option<u64> {
        let wants_pulses = now_ms < self.sight.until_ms && self.versions.agreed() >= PULSE_VERSION;
        let link = self.active.as_ref().filter(|_| self.is_welcomed)?.id;
        if std::mem::replace(&mut self.sight.has_pulses, wants_pulses) != wants_pulses {
            let frame = self.calls.untracked(Request::Pulses(wants_pulses));
            self.outputs.push_back(Output::Send { link, frame });
        }
        let since_ms = self.silent_in_sight_ms(now_ms)?;
        self.due(now_ms, since_ms + OVERDUE_MS);
        Some(since_ms + if wants_pulses { OVERDUE_MS } else { PING_MS })
    }
}
