//! `watch`: printing new messages as they come, and saying when the cluster is out of reach.

mod outage;
mod stall;

use std::time::Duration;

use lanternpost_client::{ChatCommand, Command as Ask, DeviceId, Error, Reply};
use lanternpost_platform::sleep;
use tokio::sync::watch;

use self::outage::Outage;
use super::reader::Reader;
use crate::device::{DeviceStatus, ask, ask_chat};
use crate::held::ToldHeld;
use crate::{App, Event, Out, Outcome, Resume};

/// A shorter outage, such as a failover, is not worth a line.
const OFFLINE_AFTER: Duration = Duration::from_secs(2);
const RETRY_GAP: Duration = Duration::from_secs(1);

impl App {
    /// Only the cluster can say that a link which was left waiting has been approved. It waits for
    /// that, since an approval that a restore has lost looks like none, and comes back by itself.
    pub(crate) async fn join_and_watch(&self, from: Resume, out: &Out) -> Result<Outcome, Error> {
        let (mut is_told, mut has_warned) = (false, false);
        while let Err(error) = tokio::select! {
            biased;
            me = self.telling_offline(self.me(), &mut is_told, out) => me,
            () = out.stopped() => return Ok(Outcome::Done),
        } {
            match error {
                Error::NotApproved if has_warned => {}
                Error::NotApproved => {
                    has_warned = true;
                    out.emit(Event::Warning { message: error.to_string() }).await?;
                    out.emit(Event::Offline).await?;
                }
                Error::Unreachable => out.emit(Event::Offline).await?,
                error => return Err(error),
            }
            is_told = true;
            tokio::select! {
                () = out.stopped() => return Ok(Outcome::Done),
                () = sleep(RETRY_GAP) => {}
            }
        }
        self.watch(from, out).await
    }

    pub(crate) async fn watch(&self, from: Resume, out: &Out) -> Result<Outcome, Error> {
        let mut reader = Reader::new(self, from, out).await?;
        let mut device_status = self.device.device_status();
        let seen = device_status.borrow_and_update().clone();
        let (mut told_held, mut offline, mut told_why) = (ToldHeld::default(), false, None);
        loop {
            let catching_up = async {
                let caught_up = reader.catch_up().await?;
                if matches!(caught_up, Ok(()) | Err(Error::Held | Error::NotCurrent)) {
                    let held = reader.drain_and_list_held().await?;
                    if !out.is_stopped() {
                        told_held.update(held, out).await?;
                    }
                }
                Ok(caught_up)
            };
            let caught_up = match self.telling_offline(catching_up, &mut offline, out).await {
                // The owner is slow or suspended. Each try waits for it anew.
                Err(Error::HomeInUse(_)) | Ok(Err(Error::HomeInUse(_))) => continue,
                caught_up => caught_up?,
            };
            match caught_up {
                // A stop ends the printing early, whatever the sync has come to.
                Ok(()) | Err(Error::Held) if out.is_stopped() => return Ok(Outcome::Done),
                Ok(()) | Err(Error::Held) => break,
                Err(Error::Closed) => return Ok(Outcome::Done),
                Err(Error::NotCurrent | Error::Unreachable) => {
                    offline = true;
                    out.emit(Event::Offline).await?;
                }
                // A suspension, a bar or a quarantine may end, as it may after `ready`.
                Err(error @ (Error::Restricted(_) | Error::Barred { .. } | Error::Quarantined)) => {
                    let message = error.to_string();
                    if told_why.replace(message.clone()).as_ref() != Some(&message) {
                        out.emit(Event::Warning { message }).await?;
                        offline = true;
                        out.emit(Event::Offline).await?;
                    }
                    tokio::select! {
                        () = out.stopped() => return Ok(Outcome::Done),
                        () = sleep(RETRY_GAP) => {}
                    }
                }
                Err(error) => return reader.end(Err(error)).await,
            }
        }
        let (news, mut told_at) = (reader.news(), None);
        if let Some(news) = &news {
            told_at = (news.tell().await == Ok(true)).then_some(seen.account);
        }
        self.warn(out).await?;
        // Otherwise the first message would wait for this answer, behind any burst that it is part of.
        drop(self.device.call(Ask::Chat(ChatCommand::ReadOwnChatForInbox)));
        out.emit(Event::Ready).await?;
        let watching = self.telling_stances(Watch::new(reader, seen, told_held).run(device_status));
        let Some(news) = news else { return watching.await };
        // Side by side, so that messages never wait for the account's shard.
        let watching = async {
            let _done = news.done.drop_guard_ref();
            watching.await
        };
        tokio::join!(watching, news.keep_telling(told_at)).0
    }

    /// Awaits `work`, and meanwhile says `offline` if the device gets nowhere, unless that `is_told`.
    async fn telling_offline<T>(
        &self,
        work: impl Future<Output = Result<T, Error>>,
        is_told: &mut bool,
        out: &Out,
    ) -> Result<T, Error> {
        let telling = async {
            if !*is_told {
                self.stalled(self.device.device_status()).await;
                out.emit(Event::Offline).await?;
                *is_told = true;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            ended = work => ended,
            failed = telling => failed,
        }
    }

    async fn stalled(&self, device_status: watch::Receiver<DeviceStatus>) {
        let unread = || async {
            let backlogs = ask_chat!(self.device, ChatCommand::Backlogs => Backlogs).await;
            (!self.is_trickling().await).then_some(backlogs)
        };
        stall::stalled(device_status, unread).await
    }
}

/// The part of `watch` that follows `ready`.
struct Watch<'a> {
    reader: Reader<'a>,
    /// The last device status that has been acted on in full.
    seen: DeviceStatus,
    told_held: ToldHeld,
    barred_by: Option<DeviceId>,
    /// Whether messages have waited for the blocks since it was last online.
    has_waited: bool,
}

impl<'a> Watch<'a> {
    fn new(reader: Reader<'a>, seen: DeviceStatus, told_held: ToldHeld) -> Self {
        Self { reader, seen, told_held, barred_by: None, has_waited: false }
    }

    async fn run(mut self, device_status: watch::Receiver<DeviceStatus>) -> Result<Outcome, Error> {
        let (outage, app, out) = (Outage::default(), self.reader.app, self.reader.out);
        let stalled = || app.stalled(device_status.clone());
        tokio::select! {
            biased;
            ended = self.keep_printing(device_status.clone(), &outage) => ended,
            failed = outage.keep_telling(device_status.clone(), stalled, out) => failed,
        }
    }

    async fn keep_printing(
        &mut self,
        mut device_status: watch::Receiver<DeviceStatus>,
        outage: &Outage,
    ) -> Result<Outcome, Error> {
        let (out, mut has_failed) = (self.reader.out, false);
        loop {
            // No device status tells of the end of these.
            let is_unfinished = has_failed || self.has_waited || self.reader.is_unfinished();
            tokio::select! {
                biased;
                () = out.stopped() => return Ok(Outcome::Done),
                changed = device_status.changed() => changed.map_err(|_| Error::Closed)?,
                () = sleep(RETRY_GAP), if is_unfinished => {}
            }
            has_failed = match self.act(&mut device_status, outage).await {
                // The owner is slow or suspended.
                Err(Error::HomeInUse(_)) => true,
                acted => acted.map(|()| false)?,
            };
        }
    }

    /// Prints what the latest device status tells of.
    async fn act(
        &mut self,
        device_status: &mut watch::Receiver<DeviceStatus>,
        outage: &Outage,
    ) -> Result<(), Error> {
        let (app, out) = (self.reader.app, self.reader.out);
        let (was_offline, now) = (outage.is_told(), device_status.borrow_and_update().clone());
        self.print(now.held != self.seen.held).await?;
        outage.set_stuck(self.reader.is_stuck);
        if out.is_stopped() {
            return Ok(());
        }
        if now.account != self.seen.account {
            self.check_standing().await?;
        }
        let (seen, has_synced) = (&self.seen, now.state.has_synced());
        let has_news =
            !seen.state.has_synced() || (now.account, now.held) != (seen.account, seen.held);
        if now.warnings != seen.warnings || has_synced && has_news {
            app.give_back(out).await?;
        }
        app.warn(out).await?;
        self.has_waited |= self.reader.is_stuck;
        let mut is_online = now.state.is_caught_up() && !self.reader.is_stuck;
        // The connection may have lasted all along, so only a sync shows that nothing is missing.
        if is_online && was_offline && self.has_waited {
            is_online = self.catch_up().await?;
        }
        if is_online && was_offline && device_status.borrow().state.is_caught_up() {
            outage.end(out).await?;
        }
        self.has_waited &= outage.is_told() || !is_online;
        self.seen = now;
        Ok(())
    }

    async fn print(&mut self, lists_held: bool) -> Result<(), Error> {
        if !lists_held {
            return self.reader.drain().await;
        }
        let (held, out) = (self.reader.drain_and_list_held().await?, self.reader.out);
        if out.is_stopped() { Ok(()) } else { self.told_held.update(held, out).await }
    }

    /// Whether a sync has ended well, and all that it brought is printed.
    async fn catch_up(&mut self) -> Result<bool, Error> {
        if !matches!(self.reader.catch_up().await?, Ok(()) | Err(Error::Held)) {
            return Ok(false);
        }
        self.print(true).await?;
        Ok(!self.reader.is_stuck && !self.reader.out.is_stopped())
    }

    /// Fails if the device has been removed, and warns of a new bar.
    async fn check_standing(&mut self) -> Result<(), Error> {
        let (app, out) = (self.reader.app, self.reader.out);
        let status = ask!(app.device, Ask::LocalStatus, Reply::Status(it) => it).await?;
        if status.removed {
            self.reader.end(Err(Error::Removed { by: status.removed_by })).await?;
        }
        if let Some(by) = status.barred_by.filter(|by| self.barred_by != Some(*by)) {
            out.emit(Event::Warning { message: Error::Barred { by }.to_string() }).await?;
        }
        self.barred_by = status.barred_by;
        Ok(())
    }
}

#[cfg(test)]
mod tests;
