//! How much work a gateway takes on, going by how fast it has lately been ended.
//!
//! By Little's law, work that finds as much ahead of it as ends in some time waits about that long.

/// The longest wait that new work is let in for. Devices start to doubt a node after a second.
const WAIT_MS: u64 = 250;
/// Allowed at first, so that a burst after a lull, or work that waits out a failover, is not refused.
const FIRST_FLOOR: usize = 2_048;
/// The floor sinks to this while a queue stands, so that even a slow node answers in time.
const LAST_FLOOR: usize = 256;

#[derive(Debug)]
pub(crate) struct Room {
    window_ms: u64,
    ended: usize,
    ended_before: usize,
    /// The least work that has been open in this window.
    least_open: usize,
    floor: usize,
}

impl Default for Room {
    fn default() -> Self {
        Self { window_ms: 0, ended: 0, ended_before: 0, least_open: 0, floor: FIRST_FLOOR }
    }
}

impl Room {
    pub fn note_ended(&mut self) {
        self.ended += 1;
    }

    pub fn advance(&mut self, now_ms: u64, open: usize) {
        self.least_open = self.least_open.min(open);
        let passed_ms = now_ms.saturating_sub(self.window_ms);
        if passed_ms < WAIT_MS {
            return;
        }
        self.ended_before = (std::mem::take(&mut self.ended) as u64 * WAIT_MS / passed_ms) as usize;
        let stands = std::mem::replace(&mut self.least_open, open) > self.ended_before;
        let floor = if stands { self.floor * 3 / 4 } else { self.floor * 9 / 8 };
        (self.window_ms, self.floor) = (now_ms, floor.clamp(LAST_FLOOR, FIRST_FLOOR));
    }

    /// How many pieces of work may be open.
    pub fn get(&self) -> usize {
        self.ended_before.max(self.floor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(room: &mut Room, ended: usize, open: usize, now_ms: u64) -> usize {
        (0..ended).for_each(|_| room.note_ended());
        room.advance(now_ms, open);
        room.get()
    }

    #[test]
    fn room_follows_the_rate_down_to_a_floor() {
        let mut room = Room::default();
        let rooms = [(10_000, 250), (10_000, 750), (10, 1_000)]
            .map(|(ended, now_ms)| after(&mut room, ended, 0, now_ms));
        assert_eq!(rooms, [10_000, 5_000, FIRST_FLOOR]);
    }

    #[test]
    fn the_floor_outlasts_a_failover_but_not_a_standing_queue() {
        let mut room = Room::default();
        let rooms: Vec<_> = (1..=12).map(|nth| after(&mut room, 300, 900, nth * 250)).collect();
        assert!(rooms[2] > 1_000 && rooms[11] == 300, "{rooms:?}");
        let calm = (13..=40).map(|nth| after(&mut room, 300, 5, nth * 250));
        assert_eq!(calm.last(), Some(FIRST_FLOOR));
    }
}
