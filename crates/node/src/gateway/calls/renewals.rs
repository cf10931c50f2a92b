//! Has connected devices renew their cursors, so that the inboxes can answer them when they have to move.
//!
//! A renewal is an ordinary question, so no promise rests on it. The node picks the time, since only it
//! knows whether it has a line.

use std::collections::BTreeSet;

use lanternpost_wire::{Notice, TAKEOVER_VERSION};

use crate::gateway::{Context, sessions::Sessions};
use crate::{ConnId, Limits};

/// A cursor may get this old with inboxes of this size, and in proportion with smaller ones. That is
/// about a tenth of their reach at the daily peak.
const OLDEST: (u64, usize) = (20 * 60_000, 256 << 20);
const LEAST_MS: u64 = 60_000;
/// Devices that have come in a crowd are spread out again.
const MOST_PER_SWEEP: usize = 20;

/// When each connection last asked what has changed.
#[derive(Default)]
pub(crate) struct Renewals(BTreeSet<(u64, ConnId)>);

fn oldest_ms(limits: &Limits) -> u64 {
    (OLDEST.0 * limits.inbox_bytes.min(OLDEST.1) as u64 / OLDEST.1 as u64).max(LEAST_MS)
}

impl Renewals {
    pub(super) fn note_question(&mut self, now_ms: u64, sessions: &mut Sessions, conn: ConnId) {
        self.forget(sessions, conn);
        if let Some(session) = sessions.get_mut(conn) {
            session.asked_ms = now_ms;
            self.0.insert((now_ms, conn));
        }
    }

    pub fn forget(&mut self, sessions: &Sessions, conn: ConnId) {
        sessions.get(conn).into_iter().for_each(|it| _ = self.0.remove(&(it.asked_ms, conn)));
    }

    /// While a shard has no leader, a device that asked would only find that it is not current.
    pub fn sweep(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        let Some(until_ms) = cx.now_ms.checked_sub(oldest_ms(&cx.config.limits)) else { return };
        let are_all_led = |shards| (0..shards).all(|shard| cx.cluster.leader(shard).is_some());
        if self.0.first().is_none_or(|(asked_ms, _)| *asked_ms >= until_ms)
            || cx.cluster.active_version() < TAKEOVER_VERSION
            || !cx.cluster.shards().is_ok_and(are_all_led)
        {
            return;
        }
        for (_, conn) in self.0.extract_if(..(until_ms, 0), |_| true).take(MOST_PER_SWEEP) {
            if let Some(user) = sessions.user(conn).filter(|it| it.takes_pushes()) {
                user.is_renewing = true;
                cx.notify(conn, Notice::RenewCursor);
            }
        }
    }
}
