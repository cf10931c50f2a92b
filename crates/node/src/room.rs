//! How much work a gateway takes on, going by how fast it has lately been ended.
//!
//! By Little's law, work that finds as much ahead of it as ends in some time waits about that long.

/// The longest wait that new work is let in for. Devices start to doubt a node after a second.
const WAIT_MS: u64 = 250;
/// Always allowed, so that a burst after a lull, or work that waits out a failover, is not refused.
const LEAST: usize = 2_048;

#[derive(Debug, Default)]
pub(crate) struct Room {
    window_ms: u64,
    ended: usize,
    ended_before: usize,
}

impl Room {
    pub fn note_ended(&mut self) {
        self.ended += 1;
    }

    pub fn advance(&mut self, now_ms: u64) {
        let passed_ms = now_ms.saturating_sub(self.window_ms);
        if passed_ms >= WAIT_MS {
            self.ended_before =
                (std::mem::take(&mut self.ended) as u64 * WAIT_MS / passed_ms) as usize;
            self.window_ms = now_ms;
        }
    }

    /// How many pieces of work may be open.
    pub fn get(&self) -> usize {
        self.ended_before.max(LEAST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_follows_the_rate_down_to_a_floor() {
        let mut room = Room::default();
        let mut after = |ended, now_ms| {
            (0..ended).for_each(|_| room.note_ended());
            room.advance(now_ms);
            room.get()
        };
        assert_eq!(
            [after(10_000, 250), after(10_000, 750), after(10, 1_000)],
            [10_000, 5_000, LEAST]
        );
    }
}
