//! Says when the idle devices that a standby has taken over are to sign in.
//!
//! They are shown their messages meanwhile, so nothing waits for them. Each is given a time on a timetable
//! that even a busy node can keep, and is called in sooner while its node has time to spare.
//! That can take minutes, so one that may lack something has an early time, and is called in first.

use std::collections::VecDeque;

use lanternpost_wire::{LONGEST_REST_MS, Notice};

use crate::{
    ConnId,
    gateway::{
        Context,
        sessions::{Sessions, User},
    },
};

/// So many are no crowd, and need not wait.
pub(super) const FEW: usize = 32;
/// The timetable has them this far apart. If a crowd does not fit, the same times are given again.
const GAP_MS: u64 = 32;
/// The latest time of a device that may lack something. It has to be in step within 30 s of the failure.
const LONGEST_LACK_MS: u64 = 18_000;
/// A crowd also waits for the shards of the lost node to have new leaders.
const SETTLE_MS: u64 = 500;
/// A worker calls in so many on one sweep. With their new standbys, that takes about an eighth of it.
const CALLED_PER_SWEEP: usize = 12;
/// It waits while so many of them have yet to be welcomed, but no longer than this for any.
const MOST_CALLED: usize = 3 * CALLED_PER_SWEEP;
const LAPSE_MS: u64 = 2_000;

#[derive(Default)]
pub(crate) struct Resting {
    /// When the device that was last told to wait is to sign in.
    last_turn_ms: u64,
    settled_ms: u64,
    /// How many nodes were lost when the crowd came. Every node then has a crowd, so they share the pace of one.
    lost_nodes: usize,
    /// Each with its time. Some may have signed in or gone since.
    line: VecDeque<(ConnId, u64)>,
    /// Each with when its call lapses.
    called: Vec<(ConnId, u64)>,
}

impl Resting {
    pub(super) fn expect_crowd(&mut self, now_ms: u64, lost_nodes: usize) {
        (self.settled_ms, self.lost_nodes) = (now_ms + SETTLE_MS, lost_nodes);
        self.last_turn_ms = self.last_turn_ms.max(self.settled_ms + FEW as u64 * GAP_MS);
    }

    /// Gives `conn` its time, unless it need not wait.
    pub(super) fn join(&mut self, now_ms: u64, conn: ConnId, may_lack: bool) -> Option<u64> {
        let few_ms = FEW as u64 * GAP_MS;
        let ahead_ms = match (self.last_turn_ms + GAP_MS).saturating_sub(now_ms) {
            ahead_ms if ahead_ms > LONGEST_REST_MS => SETTLE_MS + few_ms,
            ahead_ms => ahead_ms,
        };
        self.last_turn_ms = now_ms + ahead_ms;
        if may_lack && ahead_ms > LONGEST_LACK_MS {
            // These are scattered over the timetable, so folding it spreads them evenly.
            let first_ms = SETTLE_MS + few_ms;
            let turn_ms = now_ms + first_ms + ahead_ms % (LONGEST_LACK_MS - first_ms);
            self.line.push_front((conn, turn_ms));
            return Some(turn_ms);
        }
        let turn_ms = (ahead_ms > few_ms).then_some(self.last_turn_ms)?;
        self.line.push_back((conn, turn_ms));
        Some(turn_ms)
    }

    /// Forgets those whose time has come.
    pub(super) fn sweep(&mut self, now_ms: u64) {
        while self.line.pop_front_if(|(_, turn_ms)| *turn_ms <= now_ms).is_some() {}
    }

    /// For a sweep on which the node has time to spare.
    pub fn call_in(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        if cx.now_ms < self.settled_ms {
            return;
        }
        let is_coming = |user: &mut User| user.turn_ms.is_some() || user.is_signing_in();
        self.called.retain(|&(conn, lapse_ms)| {
            cx.now_ms < lapse_ms && sessions.user(conn).is_some_and(is_coming)
        });
        let pace = CALLED_PER_SWEEP.div_ceil(self.lost_nodes.max(1));
        let most = MOST_CALLED.min(self.called.len() + pace);
        while self.called.len() < most
            && let Some((conn, _)) = self.line.pop_front()
        {
            if let Some(turn_ms) = sessions.user(conn).and_then(|it| it.turn_ms.as_mut()) {
                *turn_ms = cx.now_ms;
                cx.notify(conn, Notice::RenewCursor);
                self.called.push((conn, cx.now_ms + LAPSE_MS));
            }
            if self.line.is_empty() {
                self.last_turn_ms = self.last_turn_ms.min(cx.now_ms + FEW as u64 * GAP_MS);
            }
        }
    }
}
