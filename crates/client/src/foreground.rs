//! Tells the cluster whether messages are being shown here. Until they are, it goes on waking the device.
//!
//! A device that has subscribed signs in as one in the background, and says otherwise once it has
//! caught up. So a visit that is cut short, or that shows nothing, cancels no wake-up.

use lanternpost_wire::Request;

use crate::storage::{Db, Table};

const RETRY_MS: u64 = 1_000;

#[derive(Default)]
pub(crate) struct Foreground {
    /// What the gateway has been told.
    is_on: bool,
    /// When the last call failed.
    failed_ms: Option<u64>,
}

impl Foreground {
    /// Gives the sign-in's `background`. Without a subscription, no later call is worth its cost.
    pub(crate) fn sign_in(&mut self, db: &Db, background: bool) -> Option<bool> {
        let is_on = !background && db.get::<()>(&Table::Subscribed.key()).is_none();
        *self = Self { is_on, failed_ms: None };
        (!is_on).then_some(true)
    }

    /// The call that a device which has signed in is to make now, if any.
    pub(crate) fn step(
        &mut self,
        now_ms: u64,
        background: bool,
        is_caught_up: bool,
    ) -> Option<Request> {
        let is_on = !background && (self.is_on || is_caught_up);
        let is_retry = self.failed_ms.take_if(|ms| now_ms >= *ms + RETRY_MS).is_some();
        let has_changed = std::mem::replace(&mut self.is_on, is_on) != is_on;
        (has_changed || is_retry).then_some(Request::Foreground(is_on))
    }

    pub(crate) fn on_failure(&mut self, now_ms: u64) {
        self.failed_ms = Some(now_ms);
    }

    pub(crate) fn next_wake_ms(&self, now_ms: u64) -> Option<u64> {
        self.failed_ms.map(|ms| ms + RETRY_MS).filter(|ms| *ms > now_ms)
    }
}
