//! While someone waits, a first dial that is late is raced early, since its node may be in a lost zone.
//!
//! The line's round trip is not known until that dial is answered. If that happens first, the second is
//! closed before it has cost any node a handshake.

use super::{Link, Session};

/// A first dial is late after this long, and so many of its line's round trips once those are known.
const RACE_MS: u64 = 50;
const ROUND_TRIPS: u64 = 4;

impl<T> Session<T> {
    /// When the next dial of a sweep is due, which but for a race would be at `usual_ms`.
    /// The third comes no sooner after the first than `third_ms`, as if there had been no race.
    pub(super) fn raced_ms(&self, now_ms: u64, usual_ms: u64, third_ms: u64) -> u64 {
        match &self.spares[..] {
            [first] if self.nodes.swept() == 1 && self.may_race(now_ms, first) => {
                let trip_ms = first.progress_ms.map_or(0, |at_ms| at_ms - first.dialled_ms);
                usual_ms.min(first.dialled_ms + RACE_MS + ROUND_TRIPS * trip_ms)
            }
            [first, _] if self.nodes.swept() == 2 && self.may_race(now_ms, first) => {
                usual_ms.max(first.dialled_ms + third_ms)
            }
            _ => usual_ms,
        }
    }

    /// The first dial is being answered, so its line was only slow.
    pub(super) fn call_race_off(&mut self, now_ms: u64) {
        if let [first, second] = &self.spares[..]
            && self.nodes.swept() == 2
            && self.may_race(now_ms, first)
            && !first.is_reached()
            && !second.is_reached()
        {
            self.drop_spare(1);
        }
    }

    /// A front knows by itself which nodes are silent, and a crowd must not double its handshakes.
    fn may_race(&self, now_ms: u64, first: &Link) -> bool {
        self.hurried
            && self.active.is_none()
            && !(first.is_tunnel || self.nodes.keeps_failing() || self.crowding.is_recent(now_ms))
    }
}
