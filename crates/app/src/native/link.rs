//! The calls of this process that wait for whichever process runs the device.

use std::collections::VecDeque;

use lanternpost_client::Error;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Interval, MissedTickBehavior, interval};
use tokio_util::sync::CancellationToken;

use super::call::{Call, OVERDUE_CHECK, give_up};
use super::overdue::Overdue;
use super::viewers::Views;
use crate::device_status::DeviceStatus;

/// A request to leave the device to other processes. It lasts until what is sent back is dropped.
pub(super) type Pause = oneshot::Sender<oneshot::Sender<()>>;

/// The task behind a [`Shared`].
pub(super) struct Link {
    pub calls: mpsc::UnboundedReceiver<Call>,
    /// Calls that wait for an owner, oldest first.
    pub orphans: VecDeque<Call>,
    pub device_status: watch::Sender<DeviceStatus>,
    pub closing: CancellationToken,
    pub overdue: Overdue,
    pub views: Views,
}

pub(super) fn overdue_check() -> Interval {
    let mut check = interval(OVERDUE_CHECK);
    check.set_missed_tick_behavior(MissedTickBehavior::Delay);
    check
}

impl Link {
    /// Ends calls that have waited too long for a stalled owner.
    pub(super) fn give_up(&self, calls: Vec<Call>) {
        give_up(calls, &Error::HomeInUse("this device".into()), &self.overdue);
    }

    /// The next call to submit, or `None` once the device is to close.
    pub(super) async fn next(&mut self) -> Option<Call> {
        if let Some(call) = self.orphans.pop_front() {
            return Some(call);
        }
        self.closing.run_until_cancelled(self.calls.recv()).await?
    }
}
