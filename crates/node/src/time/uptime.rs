//! The cluster's [`Uptime`]. Unlike the running time, it runs on through outages, is good to a link's
//! delay, and is never saved.

use std::num::NonZeroU32;

use lanternpost_crypto::Hash;
use lanternpost_wire::{NodeId, Uptime};

use super::clocks::ROUNDING_MS;
use crate::Time;

#[derive(Default)]
pub(crate) struct UptimeClock {
    /// With this node's steady time then.
    known: Option<(Uptime, u64)>,
}

impl UptimeClock {
    pub fn read(&self, now: Time) -> Option<Uptime> {
        self.known.map(|(uptime, at_ms)| uptime.plus(now.steady_ms.saturating_sub(at_ms)))
    }

    /// Begins a count, unless it has heard of one. Only one node at a time should.
    pub fn begin(&mut self, me: NodeId, now: Time) {
        self.known.get_or_insert_with(|| {
            let parts = [now.unix_ms, now.steady_ms, me.into()].map(u64::to_be_bytes);
            let [a, b, c, d, ..] = Hash::of("lanternpost 5 uptime", &[parts.as_flattened()]).0;
            let origin = NonZeroU32::MIN | u32::from_be_bytes([a, b, c, d]);
            (Uptime { origin, ms: 0 }, now.steady_ms)
        });
    }

    /// A peer's word is never early, so the highest count is the best. Of two origins, the older wins.
    pub fn hear(&mut self, heard: Uptime, now: Time) {
        if self.read(now).is_none_or(|own| heard.ms > own.plus(ROUNDING_MS).ms) {
            self.known = Some((heard, now.steady_ms));
        }
    }
}
