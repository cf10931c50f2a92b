//! A device that loses a node with many others asks little of the rest until it has a standby again.

use super::takeover::Cover;
use super::{Link, Session};

/// A node whose standbys are replaced over less time than this has no crowd.
const LEAST_SPREAD_MS: u64 = 1_000;
/// While a front watches its node, a device without a standby pings about so many times in that spread.
const PINGS_PER_SPREAD: u64 = 6;

#[derive(Default)]
pub(super) struct Crowd {
    /// What the last standby gave as its spread, which grows with its node's connections.
    spread_ms: u64,
    /// Until when the device does without a standby.
    standby_from_ms: u64,
}

impl Crowd {
    pub(super) fn least_ping_ms(&self) -> u64 {
        self.spread_ms / PINGS_PER_SPREAD
    }
}

impl Link {
    /// Whether replacing it, as all its node's standbys would, costs more than a stall of that node does.
    pub(super) fn stands_by_in_a_crowd(&self) -> bool {
        matches!(self.cover, Cover::Ready { spread_ms } if spread_ms >= LEAST_SPREAD_MS)
    }
}

impl<T> Session<T> {
    pub(super) fn note_spread(&mut self, at: usize) {
        if let Cover::Ready { spread_ms } = self.spares[at].cover {
            self.crowd.spread_ms = spread_ms;
        }
    }

    /// `link` becomes the active one. If several nodes are lost, all others are busy with their devices.
    pub(super) fn spread_next_standby(&mut self, now_ms: u64, link: &Link) {
        let spread_ms = self.crowd.spread_ms;
        self.crowd.standby_from_ms = match link.avoided.len() > 1 && spread_ms >= LEAST_SPREAD_MS {
            true => now_ms + self.nodes.jitter(2 * spread_ms) - spread_ms,
            false => 0,
        };
    }

    /// The earliest that a spare is dialled while nothing is late. A node paces its own invitations home.
    pub(super) fn standby_from_ms(&self) -> u64 {
        if self.is_homeward() { 0 } else { self.crowd.standby_from_ms }
    }
}
