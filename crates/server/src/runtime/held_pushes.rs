//! Lets a busy node's pushes to one device share a write.
//!
//! A write costs about the same whatever it carries. So a push that closely follows a write waits
//! for more, as in Nagle's algorithm. Any other frame leaves at once, and takes the pushes along.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

use lanternpost_node::ConnId;

/// More than this fills a TLS record, and gains nothing by waiting.
const MOST_BYTES: usize = 16 << 10;

/// One connection's state.
#[derive(Default)]
pub(super) struct Hold {
    /// Pushes wait until then.
    until: Option<Instant>,
    bytes: usize,
}

impl Hold {
    /// For a connection that is written to `now`.
    pub fn after_write(now: Instant, gap: Duration) -> Self {
        Self { until: Some(now + gap), bytes: 0 }
    }

    /// Whether some of its `unsent` bytes should leave.
    pub fn is_due(&self, unsent: usize, now: Instant) -> bool {
        unsent > if self.until > Some(now) { self.bytes } else { 0 }
    }
}

/// The connections that have pushes waiting, by when those are due.
#[derive(Default)]
pub(super) struct HeldPushes(BinaryHeap<Reverse<(Instant, ConnId)>>);

impl HeldPushes {
    /// Holds a push if it may wait. It has taken the connection's unsent bytes from `before` to `after`.
    pub fn offer(
        &mut self,
        conn: ConnId,
        hold: &mut Hold,
        (before, after): (usize, usize),
        now: Instant,
    ) {
        if let Some(until) = hold.until.filter(|until| *until > now)
            && before == hold.bytes
            && after <= MOST_BYTES
        {
            self.0.extend((before == 0).then_some(Reverse((until, conn))));
            hold.bytes = after;
        }
    }

    pub fn due_at(&self) -> Option<Instant> {
        self.0.peek().map(|Reverse((at, _))| *at)
    }

    /// A connection whose wait has ended. It may have been written to since, or closed.
    pub fn next_due(&mut self, now: Instant) -> Option<ConnId> {
        self.due_at().filter(|at| *at <= now)?;
        self.0.pop().map(|Reverse((_, conn))| conn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP: Duration = Duration::from_millis(40);

    #[test]
    fn pushes_behind_a_write_leave_together_after_the_gap_or_with_another_frame() {
        let (now, mut held) = (Instant::now(), HeldPushes::default());
        let mut hold = Hold::after_write(now, GAP);
        held.offer(7, &mut hold, (0, 100), now);
        held.offer(7, &mut hold, (100, 200), now + GAP / 2);
        assert!(!hold.is_due(200, now + GAP / 2) && hold.is_due(201, now + GAP / 2));
        assert!(hold.is_due(200, now + GAP));
        let ended = [GAP / 2, GAP, GAP].map(|passed| held.next_due(now + passed));
        assert_eq!(ended, [None, Some(7), None]);
    }

    #[test]
    fn no_push_waits_on_a_quiet_connection_or_node_behind_another_frame_or_past_a_record() {
        let (now, mut held) = (Instant::now(), HeldPushes::default());
        for (mut hold, unsent, at) in [
            (Hold::default(), (0, 100), now),
            (Hold::after_write(now, GAP), (0, 100), now + GAP),
            (Hold::after_write(now, Duration::ZERO), (0, 100), now),
            (Hold::after_write(now, GAP), (50, 150), now),
            (Hold::after_write(now, GAP), (0, MOST_BYTES + 1), now),
        ] {
            held.offer(7, &mut hold, unsent, at);
            assert!(hold.is_due(unsent.1, at) && held.due_at().is_none());
        }
    }
}
