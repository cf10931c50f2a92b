//! How many bytes of history may be on their way to a gateway without holding up its messages.
//!
//! Pages share links, disks and CPUs with messages, and no node knows which of those runs out
//! first. So it watches the result, as LEDBAT does: history gets less whenever saving a message
//! takes longer than it has at the best of recent times.

/// Enough to keep one device reading at full speed.
pub(crate) const MOST_BYTES: usize = 4 << 20;
/// Catching up goes on, however slow messages are.
const LEAST_BYTES: usize = 256 << 10;
/// History may double the time that a message takes to be saved, and add this.
const SLACK_MS: u64 = 20;
/// A verdict takes this long and this many messages. With fewer, there is no one to yield to.
const SPELL_MS: u64 = 100;
const SPELL_MESSAGES: u64 = 8;
const QUIET_MS: u64 = 1_000;
/// The best time is forgotten after one to two of these, since the network may have changed.
const MEMORY_MS: u64 = 60_000;

#[derive(Debug)]
pub(crate) struct Headroom {
    bytes: usize,
    began_ms: u64,
    messages: u64,
    took_ms: u64,
    /// The least mean of any spell, in the stretch of memory so numbered and in the one before.
    best_ms: [u64; 2],
    stretch: u64,
}

impl Default for Headroom {
    fn default() -> Self {
        let best_ms = [u64::MAX; 2];
        Self { bytes: MOST_BYTES, began_ms: 0, messages: 0, took_ms: 0, best_ms, stretch: 0 }
    }
}

impl Headroom {
    pub fn note_saved(&mut self, took_ms: u64) {
        self.messages += 1;
        self.took_ms += took_ms;
    }

    pub fn advance(&mut self, now_ms: u64) {
        let is_enough = self.messages >= SPELL_MESSAGES;
        if now_ms < self.began_ms + if is_enough { SPELL_MS } else { QUIET_MS } {
            return;
        }
        if std::mem::replace(&mut self.stretch, now_ms / MEMORY_MS) != self.stretch {
            self.best_ms = [u64::MAX, self.best_ms[0]];
        }
        self.bytes = if is_enough { self.judge(self.took_ms / self.messages) } else { MOST_BYTES };
        (self.began_ms, self.messages, self.took_ms) = (now_ms, 0, 0);
    }

    fn judge(&mut self, mean_ms: u64) -> usize {
        self.best_ms[0] = self.best_ms[0].min(mean_ms);
        let best_ms = self.best_ms[0].min(self.best_ms[1]);
        let is_slow = mean_ms > 2 * best_ms + SLACK_MS;
        let bytes = if is_slow { self.bytes / 4 * 3 } else { self.bytes / 8 * 9 };
        bytes.clamp(LEAST_BYTES, MOST_BYTES)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_yields_only_while_messages_are_slower_than_they_can_be() {
        let (mut headroom, mut now_ms) = (Headroom::default(), 0);
        let mut bytes_after = |secs, per_spell, took_ms| {
            for _ in 0..secs * 10 {
                (0..per_spell).for_each(|_| headroom.note_saved(took_ms));
                now_ms += SPELL_MS;
                headroom.advance(now_ms);
            }
            headroom.bytes()
        };
        assert_eq!(bytes_after(5, 50, 80), MOST_BYTES, "distance is no delay");
        assert_eq!(bytes_after(2, 50, 200), LEAST_BYTES);
        assert_eq!(bytes_after(4, 50, 90), MOST_BYTES);
        assert_eq!(bytes_after(2, 50, 200), LEAST_BYTES);
        assert_eq!(bytes_after(1, 0, 0), MOST_BYTES, "no one is held up");
        assert_eq!(bytes_after(120, 50, 200), MOST_BYTES, "this is the new normal");
    }
}
