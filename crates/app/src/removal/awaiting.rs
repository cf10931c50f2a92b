//! Undoing a thief's settings once its removal, which the command left unfinished, is confirmed.

use std::time::Duration;

use lanternpost_client::{ChangeInfo, Command as Ask, Error, Reply};
use lanternpost_identity::DeviceId;
use lanternpost_platform::timeout;

use super::LABELS_WAIT;
use super::thefts::Theft;
use crate::device::{Pulse, ask};
use crate::{App, Event, Out, Outcome};

/// How soon a failed undoing is tried again, if the account has no news before.
const RETRY_GAP: Duration = Duration::from_secs(10);
/// How often an idle device looks for an undoing that another command has left.
const IDLE_GAP: Duration = Duration::from_secs(300);

impl App {
    /// Does `work`, and meanwhile finishes each undoing that falls due.
    pub(crate) async fn undoing_thefts<T>(&self, work: impl Future<Output = T>, out: &Out) -> T {
        let mut pulse = self.device.pulse();
        let undoing = async {
            loop {
                let news = |now: &Pulse| (now.account, now.state.has_synced());
                let seen @ (_, has_synced) = news(&pulse.borrow_and_update());
                if has_synced {
                    self.review_thefts(true, out).await.ok();
                }
                let is_idle =
                    !has_synced || self.awaited_thefts().await.is_ok_and(|it| it.is_empty());
                let gap = if is_idle { IDLE_GAP } else { RETRY_GAP };
                let changed = timeout(gap, pulse.wait_for(|now| news(now) != seen));
                if changed.await.is_ok_and(|it| it.is_err()) {
                    return std::future::pending().await;
                }
            }
        };
        tokio::select! {
            biased;
            done = work => done,
            never = Box::pin(undoing) => never,
        }
    }

    /// The undoing comes first if it can, so that `sync` prints what a thief's block has hidden.
    pub(crate) async fn sync_and_undo(
        &self,
        from: crate::Resume,
        out: &Out,
    ) -> Result<Outcome, Error> {
        if self.awaited_thefts().await?.is_empty() {
            return self.sync(from, out).await;
        }
        timeout(LABELS_WAIT, Box::pin(self.review_thefts(true, out))).await.ok();
        let outcome = self.sync(from.clone(), out).await?;
        if outcome != Outcome::Done {
            return Ok(outcome);
        }
        let (outcome, message) = match Box::pin(self.review_thefts(true, out)).await {
            Ok(false) => return Ok(outcome),
            Ok(true) if from.after.is_none() => return self.sync(from, out).await,
            // A second pass from the caller's place would print its lines twice.
            Ok(true) => (
                Outcome::Unconfirmed,
                "run `sync` again for any messages that those settings hid".into(),
            ),
            Err(error) => {
                (outcome, format!("a stolen device's settings are not undone yet: {error}"))
            }
        };
        out.emit(Event::Warning { message }).await?;
        Ok(outcome)
    }

    /// Comes around a vote and after a list of proposals, so that retiring a device which was spared undoes nothing.
    pub(crate) async fn forget_spared(&self, out: &Out) {
        timeout(LABELS_WAIT, Box::pin(self.review_thefts(false, out))).await.ok();
    }

    /// Returns whether it has undone anything.
    async fn review_thefts(&self, may_undo: bool, out: &Out) -> Result<bool, Error> {
        let awaited = self.awaited_thefts().await?;
        if awaited.is_empty() {
            return Ok(false);
        }
        // In this order, a removal that is made meanwhile shows in one of the two.
        let waiting = ask!(self.device, Ask::Proposals, Reply::Proposals(all) => all).await?;
        self.devices().await?;
        let status = ask!(self.device, Ask::LocalStatus, Reply::Status(it) => it).await?;
        if status.removed || !status.account_current {
            return Ok(false);
        }
        let is_asked = |id: &DeviceId| {
            let mut own = waiting.iter().filter(|it| it.signed_by.contains(&status.device));
            own.any(|it| matches!(&it.change, ChangeInfo::Remove(all) if all.contains(id)))
        };
        let (mut due, mut dropped) = (Vec::new(), Vec::new());
        for (id, theft) in awaited {
            match status.members.contains(&id) {
                true if is_asked(&id) => self.amend_theft(id, theft, Theft::still_awaited).await?,
                false if !theft.may_have_been_spared() => due.push((id, theft)),
                _ => dropped.push((id, theft)),
            }
        }
        let why = "will not be undone, since its removal was called off or is long past; if it was stolen, run `device remove` with --undo-hours again";
        self.stop_awaiting(dropped, why, out).await?;
        if may_undo
            && !due.is_empty()
            && !status.removing
            && ask!(self.device, Ask::ConfirmRemovals, Reply::Change(it) => it)
                .await?
                .is_confirmed()
        {
            Box::pin(self.undo_settings(&Vec::from_iter(due.iter().map(|it| it.0)), out)).await?;
            self.stop_awaiting(due, "are now undone", out).await?;
            return Ok(true);
        }
        Ok(false)
    }

    async fn stop_awaiting(
        &self,
        thefts: Vec<(DeviceId, Theft)>,
        fate: &str,
        out: &Out,
    ) -> Result<(), Error> {
        for (id, theft) in thefts {
            let message = format!("the latest settings of device {id:.8} {fate}");
            out.emit(Event::Warning { message }).await?;
            self.amend_theft(id, theft, Theft::not_awaited).await?;
        }
        Ok(())
    }
}
