//! How long the stalls are that every link has now and then.
//!
//! On crowded machines any node stalls for tens of milliseconds, several times a second. Compared only
//! within one window, each stands out in its turn.

use std::collections::VecDeque;

use super::timing::Trips;

/// So many windows are remembered.
const WINDOWS: usize = 64;
/// So many of the worst are passed over, since one event can reach into that many.
const RARE_WINDOWS: usize = 3;

/// One link's longest stall in each of the latest windows.
#[derive(Clone, Default)]
pub(super) struct Noise {
    stalls_ms: VecDeque<u64>,
    /// What it reaches every few seconds.
    pub tail_ms: u64,
}

impl Noise {
    /// A delay that lasts through the window is no stall.
    pub(super) fn note(&mut self, trips: Trips) {
        self.stalls_ms.truncate(WINDOWS - 1);
        self.stalls_ms.push_front(trips.most_ms - trips.least_ms);
        let mut stalls_ms = Vec::from_iter(self.stalls_ms.iter().copied());
        stalls_ms.sort_unstable_by(|a, b| b.cmp(a));
        self.tail_ms = stalls_ms.get(RARE_WINDOWS).copied().unwrap_or(0);
    }
}
