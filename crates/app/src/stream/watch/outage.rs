//! Saying `offline`. That runs beside the printing, which may itself be waiting for the cluster.

use lanternpost_client::Error;
use lanternpost_platform::{Instant, sleep_until};
use tokio::sync::watch;

use super::OFFLINE_AFTER;
use crate::device::Pulse;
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

    /// Says `offline` whenever the device has been without the cluster for [`OFFLINE_AFTER`].
    pub(super) async fn keep_telling<T>(
        &self,
        mut pulse: watch::Receiver<Pulse>,
        out: &Out,
    ) -> Result<T, Error> {
        let (mut state, mut due) = (self.0.subscribe(), None);
        loop {
            let State { is_stuck, is_told } = *state.borrow_and_update();
            let is_lost = is_stuck || !pulse.borrow_and_update().state.has_synced();
            due = (is_lost && !is_told).then(|| due.unwrap_or(Instant::now() + OFFLINE_AFTER));
            if due.is_some_and(|at| at <= Instant::now()) {
                self.0.send_modify(|it| it.is_told = true);
                out.emit(Event::Offline).await?;
                continue;
            }
            tokio::select! {
                changed = pulse.changed() => changed.map_err(|_| Error::Closed)?,
                _ = state.changed() => {}
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {}
            }
        }
    }
}
