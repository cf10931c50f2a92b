//! Sends devices elsewhere a few at a time, so that the nodes which take them stay calm.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use lanternpost_wire::Notice;

use crate::gateway::{Context, sessions::Sessions};
use crate::{ConnId, Limits};

/// With the time to hand shards over, this stays within the 30 s that supervisors usually allow.
const LONGEST_MS: u64 = 20_000;

#[derive(Debug, Default)]
pub(super) struct Leaving(BinaryHeap<Reverse<(u64, ConnId)>>);

impl Limits {
    /// How long it takes to send so many `connections` elsewhere. Half are standbys, which cost little.
    pub fn leaving_ms(&self, connections: u64) -> u64 {
        (connections * 500 / u64::from(self.moves_per_s.max(1))).min(LONGEST_MS)
    }
}

impl Leaving {
    /// Has `conns` told to go, evenly over the next `span_ms`.
    pub fn add(&mut self, now_ms: u64, conns: Vec<ConnId>, span_ms: u64) {
        let count = conns.len() as u64;
        let timed = |(nth, conn)| Reverse((now_ms + span_ms * nth / count, conn));
        self.0.extend((0..count).zip(conns).map(timed));
    }

    /// Tells those that are due, and returns whether any are left.
    pub fn tell(&mut self, cx: &mut Context, sessions: &Sessions) -> bool {
        while let Some(&Reverse((at_ms, conn))) = self.0.peek()
            && at_ms <= cx.now_ms
        {
            self.0.pop();
            if sessions.get(conn).is_some() {
                cx.notify(conn, Notice::GoAway);
            }
        }
        !self.0.is_empty()
    }
}
