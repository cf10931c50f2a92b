//! How long silence is put up with. It grows under overload and shrinks again in calm.
//!
//! A starved node looks silent, and failing over from it adds work that starves the others.

/// Below the time after which a driver may close a quiet link.
const MOST_MS: u64 = 4_000;
/// What was gained falls to about a third in this long.
const FADE_MS: u64 = 8_000;
/// One stall, however long, is a freeze. Only lateness that goes on is overload.
const MOST_PER_ROUND_MS: u64 = 200;

/// Time allowed beyond the usual limit on silence.
#[derive(Clone, Copy, Default)]
pub(crate) struct Patience {
    extra_us: u64,
}

impl Patience {
    /// The limit. It is the usual one times a power of two, so that it seldom changes.
    pub(crate) fn limit_ms(self, usual_ms: u64) -> u64 {
        let times = (1 + self.extra_us / 1_000 / usual_ms.max(1)).next_power_of_two();
        (usual_ms * times).min(MOST_MS).max(usual_ms)
    }

    /// This node's own round came late.
    pub(crate) fn add_lateness(&mut self, late_ms: u64) {
        self.extra_us =
            (self.extra_us + late_ms.min(MOST_PER_ROUND_MS) * 1_000).min(MOST_MS * 1_000);
    }

    /// A peer that was given up after `limit_ms` has spoken after `quiet_ms`.
    pub(crate) fn learn(&mut self, limit_ms: u64, quiet_ms: u64) {
        // After a much longer silence, giving it up was right.
        if quiet_ms < 4 * limit_ms {
            self.extra_us = self.extra_us.max((limit_ms * 3 / 2).min(MOST_MS) * 1_000);
        }
    }

    pub(crate) fn fade(&mut self, passed_ms: u64) {
        self.extra_us -= self.extra_us * passed_ms.min(FADE_MS) / FADE_MS;
    }
}
