//! Up to when a device has had its messages on one connection. It is woken for later ones once it leaves.
//!
//! A phone can fall asleep without hanging up, so only its calls are proof. A call can cross a push,
//! so each names the last push that came before it.

use std::collections::VecDeque;

use lanternpost_wire::{LogHash, Request};

use crate::gateway::Checked;

/// The calls that end a sync may have left before a later message could be shown.
const SYNC_END_MS: u64 = 5_000;
/// How much earlier than its push a message may be dated by the node that wakes.
const PUSH_LAG_MS: u64 = 250;
const MAX_UNCONFIRMED: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct Received {
    call_ms: u64,
    /// When it last asked what has changed.
    sync_ms: u64,
    /// Pushes that no call has named, with their times. `None` unless it may be woken.
    unconfirmed: Option<VecDeque<(LogHash, u64)>>,
}

impl Received {
    pub fn note_call(&mut self, call: &Checked, now_ms: u64) {
        self.call_ms = now_ms;
        match call.request {
            Ok(Request::ChangesSince { .. }) => self.sync_ms = now_ms,
            Ok(Request::Foreground(_) | Request::Subscribe(_)) => {
                self.unconfirmed.get_or_insert_default();
            }
            _ => {}
        }
        if let Some(all) = &mut self.unconfirmed
            && let Some(at) = all.iter().rposition(|it| Some(it.0) == call.last_push)
        {
            all.drain(..=at);
        }
    }

    /// An entry that `is_own` wakes no one, but a call may name it.
    pub fn note_push(&mut self, hash: LogHash, is_own: bool, now_ms: u64) {
        let Some(all) = &mut self.unconfirmed else { return };
        if all.len() == MAX_UNCONFIRMED {
            all[1].1 = all[1].1.min(all[0].1);
            all.pop_front();
        }
        all.push_back((hash, if is_own { u64::MAX } else { now_ms.saturating_sub(PUSH_LAG_MS) }));
    }

    pub fn until_ms(&self) -> u64 {
        if self.call_ms < self.sync_ms + SYNC_END_MS {
            return self.sync_ms;
        }
        let pushes = self.unconfirmed.iter().flatten().map(|it| it.1);
        pushes.fold(self.call_ms, u64::min).max(self.sync_ms)
    }
}
