//! Saying `offline`. That runs beside the printing, which may itself be waiting for the cluster.

use lanternpost_client::{Error, SyncState};
use lanternpost_platform::{Instant, sleep_until};
use tokio::sync::watch;

use super::OFFLINE_AFTER;
use crate::device::DeviceStatus;
use crate::{Event, Out};

#[derive(Clone, Copy, Default)]
struct State {
    /// Whether messages wait for the blocks, which counts as being without the cluster.
    is_stuck: bool,
    /// Whether `offline` is the last word.
    is_told: bool,
}

#[derive(Default)]
pub(super) struct Outage(watch::Sender<State>);

impl Outage {
    pub(super) fn is_told(&self) -> bool {
        self.0.borrow().is_told
    }

    pub(super) fn set_stuck(&self, is_stuck: bool) {
        self.0.send_modify(|it| it.is_stuck = is_stuck);
    }

    /// For whoever has printed all that came meanwhile.
    pub(super) async fn end(&self, out: &Out) -> Result<(), Error> {
        out.emit(Event::Online).await?;
        self.0.send_modify(|it| it.is_told = false);
        Ok(())
    }

    /// Says `offline` whenever the device has been without the cluster for [`OFFLINE_AFTER`]. Its own
    /// node may be all that is left of that, so `stalled` says when a device that is behind gets nowhere.
    pub(super) async fn keep_telling<T, F: Future<Output = ()>>(
        &self,
        device_status: watch::Receiver<DeviceStatus>,
        stalled: impl Fn() -> F,
        out: &Out,
    ) -> Result<T, Error> {
        tokio::select! {
            biased;
            failed = self.tell_of_losses(device_status.clone(), out) => failed,
            failed = self.tell_of_stalls(device_status, stalled, out) => failed,
        }
    }

    async fn tell(&self, out: &Out) -> Result<(), Error> {
        if self.0.send_if_modified(|it| !std::mem::replace(&mut it.is_told, true)) {
            out.emit(Event::Offline).await?;
        }
        Ok(())
    }

    async fn tell_of_stalls<T, F: Future<Output = ()>>(
        &self,
        mut device_status: watch::Receiver<DeviceStatus>,
        stalled: impl Fn() -> F,
        out: &Out,
    ) -> Result<T, Error> {
        let (mut state, is_behind) =
            (self.0.subscribe(), |it: &DeviceStatus| it.state == SyncState::Behind);
        loop {
            state.wait_for(|it| !it.is_told).await.map_err(|_| Error::Closed)?;
            device_status.wait_for(is_behind).await.map_err(|_| Error::Closed)?;
            let has_stalled = tokio::select! {
                biased;
                _ = device_status.wait_for(|it| !is_behind(it)) => false,
                () = stalled() => true,
            };
            if has_stalled {
                self.tell(out).await?;
            }
        }
    }

    async fn tell_of_losses<T>(
        &self,
        mut device_status: watch::Receiver<DeviceStatus>,
        out: &Out,
    ) -> Result<T, Error> {
        let (mut state, mut due) = (self.0.subscribe(), None);
        loop {
            let State { is_stuck, is_told } = *state.borrow_and_update();
            let is_lost = is_stuck || !device_status.borrow_and_update().state.has_synced();
            due = (is_lost && !is_told).then(|| due.unwrap_or(Instant::now() + OFFLINE_AFTER));
            if due.is_some_and(|at| at <= Instant::now()) {
                self.tell(out).await?;
                continue;
            }
            tokio::select! {
                changed = device_status.changed() => changed.map_err(|_| Error::Closed)?,
                _ = state.changed() => {}
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {}
            }
        }
    }
}
