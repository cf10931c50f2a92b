//! Finishing what a command had to leave for later: the undoing of a theft, and an admin's resignation.

use std::time::Duration;

use lanternpost_client::Error;
use lanternpost_platform::{sleep, timeout};

use crate::device::DeviceStatus;
use crate::removal::Undoings;
use crate::resignations::{Resignations, Told};
use crate::{App, Event, Out, Outcome, Resume};

/// How soon a failed background task is tried again, if the account has no news before.
const RETRY_GAP: Duration = Duration::from_secs(10);
/// How often an idle device looks for a background task that has fallen due.
const IDLE_GAP: Duration = Duration::from_secs(300);
/// How long a sync waits for an undoing before it prints anything, and a watch for a command's own.
const HEAD_START: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(crate) struct BackgroundTasks<'a> {
    pub app: &'a App,
    pub out: &'a Out,
}

impl BackgroundTasks<'_> {
    /// Does `work`, and meanwhile each background task that falls due. If it `tells`, it also warns of
    /// other devices' resignations, which the page shows by itself.
    pub(crate) async fn during<T>(self, tells: bool, work: impl Future<Output = T>) -> T {
        let Self { app, out } = self;
        let (mut device_status, undoings) = (app.device.device_status(), Undoings { app, out });
        let (resignations, mut told) = (Resignations { app, out }, Told::new());
        let running = async {
            loop {
                let news = |now: &DeviceStatus| (now.account, now.state.has_synced());
                let seen @ (_, has_synced) = news(&device_status.borrow_and_update());
                let mut is_idle = true;
                if has_synced {
                    if undoings.are_just_ordered().await {
                        sleep(HEAD_START).await;
                    }
                    undoings.carry_on().await.ok();
                    is_idle = resignations.finish_due().await.is_ok()
                        && undoings.are_awaited().await == Ok(false);
                    if tells {
                        Box::pin(resignations.tell_of_others(&mut told)).await.ok();
                    }
                }
                let gap = if is_idle { IDLE_GAP } else { RETRY_GAP };
                let changed = timeout(gap, device_status.wait_for(|now| news(now) != seen));
                if changed.await.is_ok_and(|it| it.is_err()) {
                    return std::future::pending().await;
                }
            }
        };
        tokio::select! {
            biased;
            done = work => done,
            never = Box::pin(running) => never,
        }
    }

    pub(crate) async fn sync(self, from: Resume) -> Result<Outcome, Error> {
        let Self { app, out } = self;
        let outcome = self.sync_and_undo(from).await?;
        if outcome == Outcome::Done {
            let resignations = Resignations { app, out };
            if let Err(error) = Box::pin(resignations.finish_due()).await {
                let message =
                    format!("a resignation from a group is due, and not made yet: {error}");
                out.emit(Event::Warning { message }).await?;
            }
            Box::pin(resignations.tell_of_others(&mut Told::new())).await.ok();
        }
        Ok(outcome)
    }

    /// The undoing comes first if it can, so that `sync` prints what a thief's block has hidden.
    async fn sync_and_undo(self, from: Resume) -> Result<Outcome, Error> {
        let Self { app, out } = self;
        let undoings = Undoings { app, out };
        if !undoings.are_awaited().await? {
            return app.sync(from, out).await;
        }
        timeout(HEAD_START, Box::pin(undoings.carry_on())).await.ok();
        let outcome = app.sync(from.clone(), out).await?;
        let (outcome, message) = match Box::pin(undoings.carry_on()).await {
            Ok(false) => return Ok(outcome),
            Ok(true) if from.after.is_none() => return app.sync(from, out).await,
            // A second pass from the caller's place would print its lines twice.
            Ok(true) => (
                Outcome::Unconfirmed,
                "run `sync` again for any messages that those settings hid".into(),
            ),
            Err(error) => (outcome, format!("what a stolen device did is not undone yet: {error}")),
        };
        out.emit(Event::Warning { message }).await?;
        Ok(outcome)
    }
}
