//! When a link counts as silent, and how many silent links are believed.
//!
//! A false alarm moves thousands of devices, which makes other links late. So a link that has been late
//! is allowed longer, and silence on many links at once is taken for crowding.

use lanternpost_wire::LINK_SILENCE_MS;

/// The steps in which silence is counted.
pub(crate) const TICK_MS: u64 = 100;
/// The most that a link's past can raise its limit to.
const LONGEST_LIMIT_MS: u64 = 4_000;

/// Whether so many `silent` links of `all` may be due to failures. A lost zone is.
pub fn is_credible(silent: usize, all: usize) -> bool {
    silent <= all.div_ceil(3).max(2 * all / 5)
}

/// One link's silence, counted in its own ticks.
#[derive(Default)]
pub(crate) struct Silence {
    pub lasted_ms: u64,
    /// How much of that was taken on others' word, which says nothing of this link.
    assumed_ms: u64,
    is_reported: bool,
    /// The longest that has ended, which fades by half in 70 ticks.
    worst_ms: u64,
}

impl Silence {
    /// The other end has been heard, so many `ticks` after the last time.
    pub fn end(&mut self, ticks: u64) {
        let calm_ticks = ticks.saturating_sub(self.lasted_ms / TICK_MS);
        let faded_ms = (0..calm_ticks).fold(self.worst_ms, |it, _| it * 99 / 100);
        *self =
            Self { worst_ms: faded_ms.max(self.lasted_ms - self.assumed_ms), ..Self::default() };
    }

    /// Others have not heard the other end for this long.
    pub fn assume(&mut self, silent_ms: u64) {
        let more_ms = silent_ms.saturating_sub(self.lasted_ms);
        (self.lasted_ms, self.assumed_ms) = (self.lasted_ms + more_ms, self.assumed_ms + more_ms);
    }

    /// Adds a tick. Returns whether that has passed the limit.
    pub fn grow(&mut self) -> bool {
        self.lasted_ms += TICK_MS;
        let limit_ms = (2 * self.worst_ms + TICK_MS).clamp(LINK_SILENCE_MS, LONGEST_LIMIT_MS);
        self.lasted_ms >= limit_ms && !std::mem::replace(&mut self.is_reported, true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_that_has_been_late_is_allowed_longer_for_a_while() {
        let mut silence = Silence::default();
        let mut is_reported = |calm_ticks, silent_ticks| {
            (0..calm_ticks).for_each(|_| silence.end(1));
            (0..silent_ticks).filter(|_| silence.grow()).count() == 1
        };
        let spells = [(1, 2), (1, 5), (10, 8), (10, 12), (300, 4), (100, 5)];
        let reports = spells.map(|(calm, silent)| is_reported(calm, silent));
        assert_eq!(reports, [false, true, false, false, false, true]);
    }

    #[test]
    fn a_zone_may_be_silent_but_not_most_of_a_cluster() {
        let most = |all| (0..=all).rfind(|silent| is_credible(*silent, all));
        assert_eq!([1, 2, 3, 5, 24, 320].map(most), [1, 1, 1, 2, 9, 128].map(Some));
    }
}
