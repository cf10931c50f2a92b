//! Tells when one link alone is too thin for its traffic, so that its frames come seconds late.
//!
//! Neither node is slow, and neither is silent. The link counts as cut, so both hand over what they lead.

use super::suspicion::Hold;

/// The round trips of a clogged link take this long, and so many times those of each end's usual link.
const LEAST_TRIP_MS: u64 = 1_000;
const TIMES_USUAL: u64 = 4;
/// That must last for so many windows.
const WINDOWS: u32 = 8;

#[derive(Clone, Default)]
pub(super) struct Clog {
    late_windows: u32,
    /// The link empties as soon as nothing is led at its ends, which does not show that it is mended.
    hold: Hold,
}

impl Clog {
    /// Takes a window's shortest round trip, and the longest on the usual link of either end.
    pub(super) fn note(&mut self, now_ms: u64, least_ms: u64, usual_ms: u64) {
        if least_ms < LEAST_TRIP_MS {
            self.late_windows = 0;
        } else if least_ms < usual_ms.saturating_mul(TIMES_USUAL) {
            *self = Self::default();
        } else {
            self.late_windows += 1;
        }
        if self.late_windows >= WINDOWS {
            self.hold.renew(now_ms);
        }
    }

    pub(super) fn is_on(&self, now_ms: u64) -> bool {
        self.hold.is_on(now_ms)
    }
}
