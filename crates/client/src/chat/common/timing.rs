//! Retries and the next time to wake.

use rand::RngExt;

use crate::Ctx;

const FIRST_WAIT_MS: u64 = 10;

/// Spaces out attempts at one thing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Retry {
    pub tries: u32,
    pub due_ms: u64,
}

impl Retry {
    /// The first `free` retries come at once. The waits then double up to `max_ms`, with jitter.
    /// They are longer while the node is slow.
    pub fn back_off(&mut self, cx: &mut Ctx, free: u32, max_ms: u64) {
        let wait_ms = self.tries.checked_sub(free).map_or(0, |doublings| {
            let most_ms = (FIRST_WAIT_MS << doublings.min(20)).min(max_ms);
            cx.rng.random_range(most_ms / 2..=most_ms)
        });
        self.tries = self.tries.saturating_add(1);
        self.due_ms = cx.now_ms + if wait_ms > 0 { wait_ms.max(cx.session.rest_ms()) } else { 0 };
    }
}

/// The earliest time at which there is work. It is worked out afresh each time that work is done.
#[derive(Default)]
pub struct Alarm(pub Option<u64>);

impl Alarm {
    pub fn set(&mut self, at_ms: u64) {
        self.0 = Some(self.0.map_or(at_ms, |earlier| earlier.min(at_ms)));
    }

    /// Whether `due_ms` has come. If not, the alarm will ring then.
    pub fn is_due(&mut self, cx: &Ctx, due_ms: u64) -> bool {
        if due_ms > cx.now_ms {
            self.set(due_ms);
        }
        due_ms <= cx.now_ms
    }
}
