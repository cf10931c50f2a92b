//! Signs of life for the devices that have asked for them. They cost a device less than pings would.

use std::collections::BTreeSet;

use lanternpost_wire::{Notice, PULSE_MS};

use crate::{ConnId, gateway::Context};

/// Each connection has a moment of its own in every [`PULSE_MS`], so that a crowd's pulses are spread out.
#[derive(Default)]
pub(crate) struct Pulses {
    by_moment: BTreeSet<(u64, ConnId)>,
    /// The pulses before this time have been sent.
    sent_ms: u64,
}

/// The factor is near the golden section of the period, which spreads any run of numbers.
fn place(conn: ConnId) -> (u64, ConnId) {
    (conn % PULSE_MS * 1_547 % PULSE_MS, conn)
}

impl Pulses {
    pub fn set(&mut self, conn: ConnId, is_on: bool) {
        if is_on {
            self.by_moment.insert(place(conn));
        } else {
            self.by_moment.remove(&place(conn));
        }
    }

    pub fn sweep(&mut self, cx: &mut Context) {
        let sent_ms = std::mem::replace(&mut self.sent_ms, cx.now_ms);
        let from = sent_ms % PULSE_MS;
        let until = from + cx.now_ms.saturating_sub(sent_ms).min(PULSE_MS);
        let wrapped = self.by_moment.range(..(until.saturating_sub(PULSE_MS), 0));
        for (_, conn) in self.by_moment.range((from, 0)..(until, 0)).chain(wrapped) {
            cx.notify(*conn, Notice::Pulse);
        }
    }
}
