//! The signs of life that a socket thread gives by itself. Idle devices send most of a node's calls.

/// A worker that has not run for this long may be stuck, which a pong must not hide.
const WORKER_QUIET_MS: u64 = 200;
/// Pings that come faster go to the worker, which limits a connection's rate.
const LEAST_GAP_MS: u64 = 500;
/// How often a device is told that its long frame is still arriving.
const UPLOAD_GAP_MS: u64 = 500;

/// One connection's pings.
#[derive(Default)]
pub(super) struct Pings {
    next_ms: u64,
    /// When to tell of the frame that is partly here, if one is.
    upload_due_ms: Option<u64>,
}

impl Pings {
    /// Whether the ping that comes at `now_ms` is answered on the spot.
    pub fn skips_worker(&mut self, now_ms: u64, hub_seen_ms: u64) -> bool {
        let is_idle = now_ms >= std::mem::replace(&mut self.next_ms, now_ms + LEAST_GAP_MS);
        is_idle && now_ms < hub_seen_ms + WORKER_QUIET_MS
    }

    /// Whether the bytes that have just come earn a pong. The device's own ping is behind its frame.
    pub fn shows_upload(&mut self, now_ms: u64, is_partial: bool) -> bool {
        let was_due =
            self.upload_due_ms.take_if(|due_ms| !is_partial || now_ms >= *due_ms).is_some();
        if is_partial {
            self.upload_due_ms.get_or_insert(now_ms + UPLOAD_GAP_MS);
        }
        is_partial && was_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_pings_and_any_ping_to_a_stuck_worker_go_to_the_worker() {
        let mut pings = Pings::default();
        assert!(pings.skips_worker(1_000, 990));
        assert!(!pings.skips_worker(1_010, 990));
        assert!(pings.skips_worker(15_000, 14_950));
        assert!(!pings.skips_worker(30_000, 29_000));
    }
}
