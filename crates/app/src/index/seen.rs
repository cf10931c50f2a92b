//! Which messages of a conversation a read mark covers.

use std::collections::BTreeMap;

use lanternpost_client::{DeviceId, MessageId, Received};

use crate::note::{Seen, place};

/// All marks share one row, so one that would name more devices moves back instead.
const MAX_BEHIND: usize = 8;
/// An id whose first bytes are further than this from its message's date holds no time.
const MAX_CLOCK_ERROR_MS: u64 = 24 * 3_600_000;

impl Seen {
    pub(crate) fn up_to(seq: u64) -> Self {
        Self { up_to: place(seq), behind: BTreeMap::new() }
    }

    /// All that a device has received up to `seq`.
    pub(crate) fn of(received: &Received, seq: u64) -> Self {
        let mut seen = Self::up_to(place(seq).min(received.up_to));
        received.held.iter().for_each(|&(device, last)| seen.stop_at(device, last));
        seen
    }

    /// The last place that it covers.
    pub(crate) fn end(&self) -> u64 {
        self.up_to
    }

    /// It covers everyone's messages up to this place.
    pub(crate) fn floor(&self) -> u64 {
        self.behind.values().copied().fold(self.up_to, u64::min)
    }

    pub(crate) fn covers(&self, device: &DeviceId, seq: u64) -> bool {
        place(seq) <= self.end_for(device)
    }

    fn end_for(&self, device: &DeviceId) -> u64 {
        self.behind.get(device).copied().unwrap_or(self.up_to)
    }

    /// Leaves out the messages that `device` has sent after the place `seq`.
    pub(crate) fn stop_at(&mut self, device: DeviceId, seq: u64) {
        self.behind.insert(device, self.end_for(&device).min(place(seq)));
        if self.behind.len() > MAX_BEHIND {
            self.up_to = self.behind.values().copied().max().unwrap_or(0);
        }
        self.behind.retain(|_, end| *end < self.up_to);
    }

    /// Makes it cover what `other` does too.
    pub(crate) fn join(&mut self, other: &Self) {
        let up_to = self.up_to.max(other.up_to);
        let devices = self.behind.keys().chain(other.behind.keys());
        let ends = devices.map(|it| (*it, self.end_for(it).max(other.end_for(it))));
        *self = Self { up_to, behind: ends.filter(|(_, end)| *end < up_to).collect() };
    }

    /// False for one that only a changed client would write.
    pub(super) fn is_sound(&self) -> bool {
        self.up_to == place(self.up_to)
            && self.behind.len() <= MAX_BEHIND
            && self.behind.values().all(|end| *end < self.up_to)
    }
}

/// Up to 0.3.0, the account's own message marked all before it. The ids of that time have a zero
/// bit after their six bytes of time, and later ones have a one.
pub(crate) fn is_former_mark(id: MessageId, at_ms: u64) -> bool {
    let id = u128::from_be_bytes(id.0);
    id & 1 << 79 == 0 && at_ms.abs_diff((id >> 80) as u64) < MAX_CLOCK_ERROR_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_join_covers_just_what_either_mark_does_and_a_mark_stays_small() {
        let mark = |up_to, held: &[(u8, u64)]| {
            let mut seen = Seen::up_to(up_to);
            held.iter().for_each(|&(device, seq)| seen.stop_at(DeviceId([device; 32]), seq));
            assert!(held.iter().all(|&(it, seq)| !seen.covers(&DeviceId([it; 32]), seq + 1)));
            seen
        };
        let crowd = Vec::from_iter((0..20).map(|device| (device, u64::from(device) + 2)));
        let all = [mark(5, &[]), mark(9, &[(1, 3), (2, 7)]), mark(9, &[(2, 4)]), mark(30, &crowd)];
        for (a, b) in all.iter().flat_map(|a| all.iter().map(move |b| (a, b))) {
            let mut both = a.clone();
            both.join(b);
            assert!(both.is_sound());
            for device in (0..21).map(|it| DeviceId([it; 32])) {
                assert_eq!(both.end_for(&device), a.end_for(&device).max(b.end_for(&device)));
            }
        }
    }
}
