//! New messages and events, as `sync` and `watch` show them.

mod aside;
mod blocks;
mod stall;

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::FutureExt;
use lanternpost_client::{
    ChatCommand, ChatId, Command as Ask, Content, Error, Message, MessageId, Reply, SendStatus,
    Sent,
};
use lanternpost_platform::{Instant, sleep, sleep_until};
use tokio::sync::watch;

use self::aside::{Aside, List, Passed, set_aside};
use crate::device::{Pulse, ask, ask_chat};
use crate::held::{ToldHeld, is_quarantine};
use crate::index::Index;
use crate::news::News;
use crate::note::{MarkKind, Note, Target};
use crate::printed::Unprinted;
use crate::shown::{Doubt, Shown};
use crate::stances::ToldBlocks;
use crate::turn::Turn;
use crate::{Amended, App, Body, Event, Line, Missed, Out, Outcome, Placeholder, Resume, signers};

/// How many messages are read from the inbox at once.
const BATCH: usize = 512;
/// A power cut loses what was reserved and not yet printed, and each reserving costs an fsync. So what
/// waits is reserved in this many parts, unless it fills a batch.
const PARTS: usize = 8;
/// A shorter outage, such as a failover, is not worth a line.
const OFFLINE_AFTER: Duration = Duration::from_secs(2);
const RETRY_GAP: Duration = Duration::from_secs(1);
const FOLLOW_GAP: Duration = Duration::from_millis(25);
const FOLLOW_LOADING: Duration = Duration::from_secs(1);

/// Consecutive positions in the inbox, each with its line if it has one.
type Lines = Vec<(u64, Option<Line>)>;

#[derive(Default)]
struct Batch {
    lines: Lines,
    /// What was set aside when these were judged, and what has to be before the place moves past them.
    list: List,
    aside: Aside,
}

struct Reader<'a> {
    app: &'a App,
    out: &'a Out,
    /// The caller's own place in the inbox. `None` shares the home's.
    own: Option<u64>,
    /// What belongs to that place.
    aside: Aside,
    /// Whether the last batch was left empty, because a block has ended whose messages come first.
    is_preceded: bool,
    /// Each with the pulse at which it was read.
    titles: BTreeMap<ChatId, (u64, String)>,
    /// The cluster has confirmed the settings since the inbox reached this position.
    confirmed: u64,
    /// The blocks that stand in for those of the settings, while these are out of reach.
    told: Option<ToldBlocks>,
    /// Whether the next message waits for that.
    is_stuck: bool,
    /// Whether the settings were out of reach at the last try.
    has_warned: bool,
    /// Whether a refusal waits for the end of a command that may yet save that message.
    withholds: bool,
}

impl App {
    pub(crate) async fn sync(&self, from: Resume, out: &Out) -> Result<Outcome, Error> {
        let mut reader = Reader::new(self, from, out).await?;
        let caught_up = reader.catch_up().await?;
        if out.is_stopped() {
            return Ok(Outcome::Unconfirmed);
        }
        if matches!(caught_up, Ok(()) | Err(Error::Held)) {
            if let Some(news) = reader.news() {
                match news.tell().await {
                    _ if out.is_stopped() => return Ok(Outcome::Unconfirmed),
                    Err(Error::Unreachable) => return Err(Error::NotCurrent),
                    told => drop(told?),
                }
            }
            self.learn_names().await?;
            // The next sync tries again.
            self.send_profile().await.ok();
        }
        if matches!(caught_up, Err(Error::Held | Error::NotCurrent)) {
            ToldHeld::default().update(self.held().await?, out).await?;
        }
        reader.end(caught_up).await
    }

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
        let mut pulse = self.device.pulse();
        let seen = pulse.borrow_and_update().clone();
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
                Err(error)
                    if matches!(error, Error::Restricted(_) | Error::Barred { .. })
                        || is_quarantine(&error) =>
                {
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
        out.emit(Event::Ready).await?;
        let watching = self.telling_stances(self.watch_on(reader, (pulse, seen), told_held));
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
        let unread = || async {
            let backlogs = ask_chat!(self.device, ChatCommand::Backlogs => Backlogs).await;
            (!self.is_trickling().await).then_some(backlogs)
        };
        let telling = async {
            if !*is_told {
                stall::stalled(self.device.pulse(), unread).await;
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

    /// The part of `watch` that follows `ready`.
    async fn watch_on(
        &self,
        mut reader: Reader<'_>,
        (mut pulse, mut seen): (watch::Receiver<Pulse>, Pulse),
        mut told_held: ToldHeld,
    ) -> Result<Outcome, Error> {
        let out = reader.out;
        let (mut lost_at, mut offline, mut barred_by) = (None, false, None);
        // Whether messages have waited for the blocks since it was last online.
        let mut has_waited = false;
        loop {
            let overdue = lost_at.unwrap_or_else(Instant::now) + OFFLINE_AFTER;
            tokio::select! {
                biased;
                () = out.stopped() => return Ok(Outcome::Done),
                () = sleep_until(overdue), if lost_at.is_some() && !offline => {
                    offline = true;
                    out.emit(Event::Offline).await?;
                }
                changed = pulse.changed() => changed.map_err(|_| Error::Closed)?,
                () = sleep(RETRY_GAP), if reader.is_stuck || reader.withholds || has_waited => {}
            }
            let now = pulse.borrow_and_update().clone();
            let drained = match now.held != seen.held {
                true => reader.drain_and_list_held().await.map(Some),
                false => reader.drain().await.map(|()| None),
            };
            let held = match drained {
                // The owner is suspended. Its next pulse will bring this process back here.
                Err(Error::HomeInUse(_)) => continue,
                drained => drained?,
            };
            if out.is_stopped() {
                return Ok(Outcome::Done);
            }
            if let Some(held) = held {
                told_held.update(held, out).await?;
            }
            if now.account != seen.account {
                let status = ask!(self.device, Ask::LocalStatus, Reply::Status(it) => it).await?;
                if status.removed {
                    return reader.end(Err(Error::Removed { by: status.removed_by })).await;
                }
                if let Some(by) = status.barred_by.filter(|by| barred_by != Some(*by)) {
                    out.emit(Event::Warning { message: Error::Barred { by }.to_string() }).await?;
                }
                barred_by = status.barred_by;
            }
            let has_news = !seen.has_synced || (now.account, now.held) != (seen.account, seen.held);
            if now.warnings != seen.warnings || now.has_synced && has_news {
                self.give_back(out).await?;
            }
            self.warn(out).await?;
            let mut is_online = now.has_synced && !reader.is_stuck;
            has_waited |= reader.is_stuck;
            // The connection may have lasted all along, so only a sync shows that nothing is missing.
            if is_online && offline && has_waited {
                let caught_up = async {
                    if !matches!(reader.catch_up().await?, Ok(()) | Err(Error::Held)) {
                        return Ok(false);
                    }
                    told_held.update(reader.drain_and_list_held().await?, out).await?;
                    Ok(!reader.is_stuck && !out.is_stopped())
                };
                is_online = match caught_up.await {
                    Err(Error::HomeInUse(_)) => false,
                    caught_up => caught_up?,
                };
            }
            has_waited &= !is_online;
            lost_at = if is_online { None } else { lost_at.or(Some(Instant::now())) };
            if is_online && std::mem::take(&mut offline) {
                out.emit(Event::Online).await?;
            }
            seen = now;
        }
    }

    pub(crate) async fn follow(&self, out: &Out) -> Result<Outcome, Error> {
        let _view = self.device.view();
        loop {
            match self.telling_stances(self.emit_changes(out)).await {
                // A commit that fails takes every open command with it, but what is stored can still be read.
                Err(Error::Disk { cause, .. }) => out.emit(Event::StorageFailed { cause }).await?,
                ended => return ended,
            }
            sleep(crate::sending::RETRY_PAUSE).await;
        }
    }

    async fn emit_changes(&self, out: &Out) -> Result<Outcome, Error> {
        let mut pulse = self.device.pulse();
        let warned = self.old_warnings(&pulse.borrow());
        let (mut warnings, mut synced_at) = (Vec::new(), None);
        // The lines, and the pulse that they were read at.
        let mut held = (None, Vec::new());
        loop {
            let mut now = pulse.borrow_and_update().clone();
            let member = self.me.initialized()
                || !matches!(self.device.call(Ask::LocalStatus).await, Err(Error::NoAccount));
            // History loads without events, so the index's cursor is what tells of it.
            let loaded = if member { self.index().await.map(|it| it.cursor()) } else { Ok(0) };
            let is_suspended = matches!(loaded, Err(Error::HomeInUse(_)));
            let loaded = match loaded {
                // The owner is suspended. The page stays, with what the user is typing.
                Err(Error::HomeInUse(_)) => {
                    (now.has_synced, now.caught_up, now.current) = (false, false, false);
                    0
                }
                loaded => loaded?,
            };
            let (chats, account) = (format!("{}.{loaded}", now.chats), now.account.to_string());
            let (vault, signals) = (now.vault.to_string(), now.signals.to_string());
            if member && !is_suspended && held.0 != Some(now.held) {
                held = (Some(now.held), self.held().await?.into_iter().map(Into::into).collect());
            }
            let (current, caught_up, held) = (now.current, now.caught_up, held.1.clone());
            out.emit(Event::Changed {
                chats,
                account,
                vault,
                signals,
                current,
                caught_up,
                held,
                member,
            })
            .await?;
            if member
                && now.has_synced
                && (now.warnings != warnings || synced_at != Some((now.account, now.held)))
            {
                self.give_back(out).await?;
            }
            synced_at = now.has_synced.then_some((now.account, now.held));
            self.warn_page(&warned, &now, out).await?;
            warnings = now.warnings;
            sleep(FOLLOW_GAP).await;
            tokio::select! {
                () = out.stopped() => return Ok(Outcome::Done),
                () = sleep(FOLLOW_LOADING), if !now.has_synced => {}
                changed = pulse.changed() => changed.map_err(|_| Error::Closed)?,
            }
        }
    }
}

/// Prints a batch. False if the command is stopped, or another reader of the home's place moves on.
async fn print(
    batch: Lines,
    mut shown: Option<Shown>,
    app: &App,
    out: &Out,
) -> Result<bool, Error> {
    let length = if batch.len() == BATCH { BATCH } else { batch.len().div_ceil(PARTS) };
    let mut rest = batch.into_iter();
    loop {
        let part = Vec::from_iter(rest.by_ref().take(length));
        let Some(&(last, _)) = part.last().filter(|_| !out.is_stopped()) else {
            return Ok(part.is_empty());
        };
        if let Some(shown) = &mut shown
            && !shown.reserve(&app.device, last).await?
        {
            return Ok(false);
        }
        let mut claim = |position| shown.as_mut().map(|shown| shown.claim(position));
        let lines = part.into_iter().filter_map(|(position, line)| Some((line?, claim(position))));
        out.deliver(lines.collect()).await?;
        if let Some(shown) = &mut shown
            && !shown.pass(last)?
        {
            return Ok(false);
        }
    }
}

/// Names the messages that are in doubt, of which there can be no more than a batch. A message that
/// was due is named even if its author has been blocked since.
async fn tell_missed(app: &App, doubt: Doubt, out: &Out) -> Result<(), Error> {
    let (doubted, unprinted) = (doubt.positions(), Unprinted(&app.device));
    let after = (doubted.start() - 1).max(doubted.end().saturating_sub(BATCH as u64));
    let read = ChatCommand::Inbox { after, limit: BATCH };
    let (all, settings) = (ask_chat!(app.device, read => Messages).await?, app.settings().await?);
    let mut due = Vec::new();
    for message in all.iter().filter(|it| doubted.contains(&it.position)) {
        let may_be_hidden =
            matches!(doubt, Doubt::Reserved(_)) && settings.blocks(&message.account);
        if !(may_be_hidden && unprinted.contains(message).await?) {
            due.push(message);
        }
    }
    let messages =
        Vec::from_iter(due.iter().map(|it| Missed { id: it.id, chat: it.chat, seq: it.seq }));
    let line = (!messages.is_empty()).then(|| (Event::Missed { messages }.into(), None));
    out.deliver(line.into_iter().collect()).await?;
    unprinted.add(due).await
}

impl<'a> Reader<'a> {
    async fn new(app: &'a App, from: Resume, out: &'a Out) -> Result<Self, Error> {
        let (own, titles, confirmed, is_stuck, has_warned) = Default::default();
        let (aside, is_preceded, withholds) = Default::default();
        let mut reader = Self {
            app,
            out,
            own,
            aside,
            is_preceded,
            titles,
            confirmed,
            told: None,
            is_stuck,
            has_warned,
            withholds,
        };
        let Some(typed) = from.after else { return Ok(reader) };
        reader.own = Some(0);
        if typed.trim() != "start" {
            let number = typed.trim().split_once('-').and_then(|(number, _)| number.parse().ok());
            let number: u64 = number.filter(|number| *number > 0).ok_or_else(|| {
                Error::Invalid("--after takes `start`, or the `position` field of a line".into())
            })?;
            let mut aside = Aside::new();
            for part in typed.trim().split('-').skip(2) {
                let (back, further) = part.split_once('x').unwrap_or((part, "0"));
                let (Ok(back), Ok(further)) = (back.parse(), further.parse()) else { continue };
                for it in reader.inbox((number - 1).saturating_sub(back), 1).await? {
                    let next = it.position.min(number);
                    aside.insert(
                        it.account,
                        Passed { first: next.saturating_sub(further).max(1), next },
                    );
                }
            }
            match reader.inbox(number - 1, 1).await?.first() {
                Some(last) if last.position == number && position(last, &aside) == typed.trim() => {
                    (reader.own, reader.aside) = (Some(number), aside);
                }
                _ => out.emit(Event::Reset).await?,
            }
        }
        Ok(reader)
    }

    /// Syncs, showing messages as they come. The inner result is the sync's own.
    async fn catch_up(&mut self) -> Result<Result<(), Error>, Error> {
        let (app, out) = (self.app, self.out);
        let mut pulse = app.device.pulse();
        let done = tokio_util::sync::CancellationToken::new();
        let syncing = async {
            let _done = done.drop_guard_ref();
            tokio::select! {
                ended = app.catch_up(out) => ended,
                () = out.stopped() => Err(Error::Closed),
                () = done.cancelled() => Err(Error::Closed),
            }
        };
        let showing = async {
            let _done = done.drop_guard_ref();
            while let Some(Ok(())) = done.run_until_cancelled(pulse.changed()).await {
                self.drain().await?;
            }
            self.drain().await
        };
        let deadline = Instant::now() + app.device.timeout();
        let (ended, mut shown) = tokio::join!(syncing, showing);
        let has_synced = matches!(ended, Ok(()) | Err(Error::Held));
        let may_wait = || has_synced && Instant::now() < deadline && !out.is_stopped();
        while self.is_stuck && shown.is_ok() && may_wait() {
            // Printing can lag behind the sync, and a device that is removed meanwhile waits in vain.
            if app.is_removed().await {
                return Ok(app.device.call(Ask::Sync).await.map(drop));
            }
            sleep(FOLLOW_GAP).await;
            shown = self.drain().await;
        }
        let is_behind = self.is_stuck && has_synced;
        shown.map(|()| if is_behind { Err(Error::NotCurrent) } else { ended })
    }

    async fn end(&self, ended: Result<(), Error>) -> Result<Outcome, Error> {
        if let Err(Error::Removed { by }) = &ended {
            self.out.emit(Event::Removed { by: signers(by) }).await?;
        }
        ended.map(|()| Outcome::Done)
    }

    /// The list is read first, so whatever it no longer has is shown before that is told.
    async fn drain_and_list_held(&mut self) -> Result<Vec<lanternpost_client::Held>, Error> {
        let held = self.app.held().await?;
        self.drain().await.map(|()| held)
    }

    /// Shows all that is new. The home's place moves before a line is printed, so no two processes
    /// print the same message.
    async fn drain(&mut self) -> Result<(), Error> {
        let (app, out) = (self.app, self.out);
        // The batch that follows a full one is made ready while that is printed.
        let mut ahead = None;
        while !out.is_stopped() {
            if ahead.is_none() && !self.print_unblocked().await? {
                break;
            }
            let (mut shown, after) = self.place().await?;
            let Batch { lines, mut list, aside } = match ahead.take() {
                Some((from, batch)) if from == after => batch,
                Some(_) => continue,
                None => self.batch(after).await?,
            };
            let Some(&(last, _)) = lines.last() else {
                if self.is_preceded { continue } else { break }
            };
            if !self.go_by(&aside, &mut list, shown.as_mut()).await? {
                continue;
            }
            let is_full = lines.len() == BATCH;
            // The device would answer this only after reading the next batch, with the printer idle.
            if let Some(shown) = shown.as_mut().filter(|_| is_full && !out.is_stopped())
                && !shown.reserve(&app.device, last).await?
            {
                continue;
            }
            let next =
                async { if is_full { self.batch(last).await } else { Ok(Batch::default()) } };
            let (printed, next) = tokio::join!(print(lines, shown, app, out), next);
            let is_printed = printed?;
            self.own = self.own.map(|_| last);
            ahead = Some((last, next?)).filter(|(_, batch)| !batch.lines.is_empty());
            // What has come meanwhile has a pulse of its own, and may never stop coming.
            if is_printed && ahead.is_none() && !self.is_preceded {
                break;
            }
        }
        if self.own.is_none() {
            self.tell_settled().await?;
        }
        Ok(())
    }

    /// The home's place if this reader shares it, and the position that the reader has reached.
    async fn place(&self) -> Result<(Option<Shown>, u64), Error> {
        if let Some(own) = self.own {
            return Ok((None, own));
        }
        let (app, out) = (self.app, self.out);
        let tell = |doubted| tell_missed(app, doubted, out).boxed();
        let shown = Shown::read(&*app.home, &app.device, tell).await?;
        let position = shown.position;
        Ok((Some(shown), position))
    }

    /// Neither printing a message nor passing it over can be undone, and the push that tells of a
    /// block or its end can come after the next message. So the batch ends before another account's
    /// message, unless the cluster has confirmed the settings since that came.
    async fn batch(&mut self, after: u64) -> Result<Batch, Error> {
        let (messages, mut lines) = (self.inbox(after, BATCH).await?, Vec::new());
        (self.is_stuck, self.is_preceded) = (false, false);
        if messages.is_empty() {
            return Ok(Batch::default());
        }
        let me = self.app.me().await?.account;
        let is_in_doubt = |confirmed, it: &Message| it.position > confirmed && it.account != me;
        let mut is_futile = false;
        if messages.iter().any(|message| is_in_doubt(self.confirmed, message)) {
            let out = self.out;
            tokio::select! {
                futile = self.confirm_settings() => is_futile = futile?,
                () = out.stopped() => return Ok(Batch::default()),
            }
        }
        let (mut index, list) = (self.index().await?, self.aside().await?);
        let (mut aside, mut undecided) = (list.all.clone(), Vec::new());
        self.is_preceded = aside.keys().any(|account| !index.blocks(account));
        if self.is_preceded {
            return Ok(Batch::default());
        }
        for message in &messages {
            let is_unconfirmed = is_in_doubt(self.confirmed, message);
            self.is_stuck = is_unconfirmed && !is_futile;
            if self.is_stuck {
                break;
            }
            let may_be_lifted = index.blocks(&message.account)
                && (is_unconfirmed
                    || self.told.as_ref().is_some_and(|it| it.doubted.contains(&message.account)));
            undecided.extend(may_be_lifted.then_some(message));
            if index.blocks(&message.account) {
                set_aside(&mut aside, message.account, message.position.into());
            }
            lines
                .push((message.position, self.line(&mut index, message, (message, &aside)).await?));
        }
        // A message that has moved since it was read, as after a restore, was looked for in vain.
        if lines.iter().any(|(_, line)| line.is_none()) {
            let now = self.inbox(after, lines.len()).await?;
            if messages.iter().zip(&now).any(|(then, now)| then.seq != now.seq) {
                return Box::pin(self.batch(after)).await;
            }
        }
        self.note_undecided(&undecided).await?;
        self.note_hidden(&index, &messages[..lines.len()]).await?;
        Ok(Batch { lines, list, aside })
    }

    /// The device forgets how a send ended only once that is printed. A repeat does no harm.
    async fn tell_settled(&mut self) -> Result<(), Error> {
        let app = self.app;
        // Whoever has the turn looks again after it, for what came while others were kept out.
        while !self.out.is_stopped() && !self.settled().await?.is_empty() {
            if let Turn::Taken = app.in_turn("settled.lock", self.print_settled()).await? {
                break;
            }
        }
        Ok(())
    }

    async fn print_settled(&mut self) -> Result<(), Error> {
        let (mut told, mut printed) = (Vec::new(), Ok(()));
        for sent in self.settled().await? {
            let line = Event::Settled(sent.clone().into()).into();
            printed = self.out.deliver(vec![(line, None)]).await;
            if printed.is_err() {
                break;
            }
            told.push(sent);
        }
        self.app.device.call(Ask::Chat(ChatCommand::ForgetSettled(told))).await?;
        printed
    }

    /// How sends have ended, except for refusals that a later try may undo unasked.
    async fn settled(&mut self) -> Result<Vec<Sent>, Error> {
        let app = self.app;
        let all = || ask_chat!(app.device, ChatCommand::Settled => Unsettled);
        let mut settled = all().await?;
        self.withholds = false;
        if settled.iter().any(|sent| sent.status != SendStatus::Saved) {
            let mut tried = app.home.trying();
            tried.extend(app.unsent_ids().await?);
            // A try that has ended meanwhile has taken its refusal back.
            let still = all().await?.into_iter().map(|sent| ((sent.chat, sent.id), sent.status));
            let still = BTreeMap::from_iter(still);
            let is_final =
                |sent: &Sent| sent.status == SendStatus::Saved || !tried.contains(&sent.id);
            self.withholds = !settled.iter().all(is_final);
            settled.retain(|sent| {
                is_final(sent) && still.get(&(sent.chat, sent.id)) == Some(&sent.status)
            });
        }
        Ok(settled)
    }

    async fn inbox(&self, after: u64, limit: usize) -> Result<Vec<Message>, Error> {
        ask_chat!(self.app.device, ChatCommand::Inbox { after, limit } => Messages).await
    }

    /// Whether the inbox has the message at `seq` of the same conversation after `message`. An account's
    /// devices can overtake each other there.
    async fn is_yet_to_come(&self, message: &Message, seq: u64) -> Result<bool, Error> {
        let read = ChatCommand::History { chat: message.chat.into(), after: seq - 1, limit: 1 };
        let later = ask_chat!(self.app.device, read => Messages).await?;
        Ok(later.first().is_some_and(|it| it.position > message.position))
    }

    /// A message shows as it now stands, so a mark that came before its target needs no line,
    /// and nor does an edit that a later one has replaced.
    async fn line(
        &mut self,
        index: &mut Index,
        message: &Message,
        (last, aside): (&Message, &Aside),
    ) -> Result<Option<Line>, Error> {
        let (id, chat) = (message.id, message.chat);
        let position = self.own.map(|_| position(last, aside));
        if index.blocks(&message.account) {
            return Ok(None);
        }
        if let Some(Note::Mark { on, kind, value }) = Note::parse(&message.content) {
            let on = index.locate(chat, message.seq, on).await?;
            let page = index.page(chat, on.seq).await?;
            let Some(post) = page.post(on) else { return Ok(None) };
            let by_author = post.author().account == message.account;
            let from = index.name_of(message.account, &message.from);
            let it = Amended { id, chat, from, target: on.id, value, file: None, position };
            let stands = match kind {
                MarkKind::Delete => by_author,
                MarkKind::Edit => post.latest_edit() == Some(message.seq),
                MarkKind::Reaction if message.is_repair => {
                    post.latest_reaction(message.account) == Some(message.seq)
                }
                MarkKind::Reaction => match post.latest_reaction(message.account) {
                    Some(seq) if seq > message.seq => self.is_yet_to_come(message, seq).await?,
                    _ => post.text().is_ok(),
                },
            };
            let event = match kind {
                _ if message.is_repair => Event::Revised { change: kind.event(), it },
                MarkKind::Reaction => Event::Reaction(it),
                MarkKind::Edit => Event::Edited(it),
                MarkKind::Delete => Event::Retracted(it),
            };
            return Ok(stands.then(|| event.into()));
        }
        let page = index.page(chat, message.seq).await?;
        let Some(post) = page.post(Target { seq: message.seq, id }) else { return Ok(None) };
        let mut shown = index.show(chat, post).await?;
        if message.is_repair {
            let value = if let Body::Text(text) = shown.body { text } else { String::new() };
            let from = index.name_of(message.account, &message.from);
            return Ok(Some(
                Event::Repaired(Amended {
                    id,
                    chat,
                    from,
                    target: id,
                    value,
                    file: shown.file,
                    position,
                })
                .into(),
            ));
        }
        if message.content == Content::Unreadable {
            // If its key has been repaired since, the text comes at a later position.
            shown.body = Body::Event(Placeholder::Unreadable);
            (shown.reply_to, shown.file, shown.mentions_me) = (None, None, false);
            shown.mentions.clear();
        }
        (shown.position, shown.title) = (position, Some(self.title(chat).await?));
        Ok(Some(shown.into()))
    }

    /// A pushed message can arrive before its conversation's members. The id then stands in.
    async fn title(&mut self, chat: ChatId) -> Result<String, Error> {
        let now = self.app.device.pulse().borrow().titles;
        if let Some((_, title)) = self.titles.get(&chat).filter(|(then, _)| *then == now) {
            return Ok(title.clone());
        }
        match self.app.chat_info(&chat.to_string()).await {
            Err(Error::NotFound(_)) => Ok(chat.to_string()),
            info => Ok(self.titles.entry(chat).insert_entry((now, info?.title)).get().1.clone()),
        }
    }

    /// A caller with a place of its own is not told of the account.
    fn news(&self) -> Option<News<'a>> {
        let done = self.out.stopper().child_token();
        self.own.is_none().then_some(News { app: self.app, out: self.out, done })
    }
}

/// A place in the inbox, with enough of the message's id and trail to tell if the inbox has been
/// rebuilt or put back since. It ends with how far back each account's messages were set aside.
fn position(last: &Message, aside: &Aside) -> String {
    let mark = u128::from_be_bytes(last.id.0) ^ u128::from(last.trail);
    let place = format!("{}-{}", last.position, crate::text::Short(MessageId(mark.to_be_bytes())));
    aside.values().fold(place, |all, it| match (last.position - it.next, it.next - it.first) {
        (back, 0) => format!("{all}-{back}"),
        (back, further) => format!("{all}-{back}x{further}"),
    })
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};

    use lanternpost_client::{AccountId, ChatReply, DeviceId, Membership};
    use lanternpost_platform::timeout;

    use super::*;
    use crate::device::Device;

    /// Runs `watch` on a device whose owner leaves one call unanswered, and afterwards closes.
    async fn watch_behind_a_slow_owner(is_slow: fn(&Ask) -> bool) -> Result<Outcome, Error> {
        let (folder, has_stalled) = (Path::new("unused"), AtomicBool::new(false));
        let device = Device::answered_by(move |command| {
            std::future::ready(match command {
                _ if is_slow(&command) && !has_stalled.swap(true, Ordering::Relaxed) => {
                    Err(Error::HomeInUse("this device".into()))
                }
                Ask::Sync if has_stalled.load(Ordering::Relaxed) => Err(Error::Closed),
                Ask::Sync => Err(Error::Unreachable),
                Ask::Chat(ChatCommand::Inbox { .. }) => {
                    Ok(Reply::Chat(ChatReply::Messages(Vec::new())))
                }
                _ => panic!("the model lacks a command"),
            })
        });
        let (me, index, warned, is_aside) = Default::default();
        let app = App {
            device,
            home: crate::native::Folder::at(folder),
            me,
            index,
            warned,
            is_aside,
            syncs: false,
        };
        let (out, _lines) = Out::channel();
        app.watch(Resume { after: Some("start".into()) }, &out).await
    }

    #[tokio::test]
    async fn a_watch_that_is_catching_up_outlasts_a_slow_owner() {
        let sync: fn(&Ask) -> bool = |it| matches!(it, Ask::Sync);
        for is_slow in [sync, |it| matches!(it, Ask::Chat(ChatCommand::Inbox { .. }))] {
            let ended = watch_behind_a_slow_owner(is_slow).await;
            assert!(matches!(ended, Ok(Outcome::Done)), "{:?}", ended.err());
        }
    }

    #[tokio::test]
    async fn a_watch_that_is_stopped_before_it_has_shown_all_does_not_say_ready() {
        let (folder, has_read) = (Path::new("unused"), Arc::new(AtomicBool::new(false)));
        let (out, mut lines) = Out::channel();
        let stop = out.stopper();
        let waiting = Message {
            id: MessageId([1; 16]),
            chat: ChatId::default(),
            seq: 1,
            account: AccountId([2; 32]),
            from: "bob".into(),
            device: DeviceId::default(),
            n: 1,
            at_ms: 0,
            content: "unshown".into(),
            position: 1,
            former_seqs: Vec::new(),
            trail: 0,
            is_repair: false,
        };
        let device = Device::answered_by(move |command| {
            let (stop, has_read, waiting) = (stop.clone(), has_read.clone(), waiting.clone());
            async move {
                match command {
                    Ask::Sync => Ok(Reply::Done),
                    Ask::Chat(ChatCommand::Held) => Ok(Reply::Chat(ChatReply::Held(Vec::new()))),
                    Ask::Chat(ChatCommand::Inbox { .. }) => {
                        // There is one thread, so the sync ends meanwhile.
                        for _ in 0..100 {
                            tokio::task::yield_now().await;
                        }
                        has_read.store(true, Ordering::Relaxed);
                        Ok(Reply::Chat(ChatReply::Messages(vec![waiting])))
                    }
                    _ if has_read.load(Ordering::Relaxed) => {
                        stop.cancel();
                        std::future::pending().await
                    }
                    _ => Err(Error::Unreachable),
                }
            }
        });
        let (account, name) = (AccountId([1; 32]), "ada".into());
        let me = Membership { account, device: DeviceId::default(), name };
        let (me, (index, warned, is_aside)) = (Arc::new(me.into()), Default::default());
        let app = App {
            device,
            home: crate::native::Folder::at(folder),
            me,
            index,
            warned,
            is_aside,
            syncs: false,
        };
        let ended = app.watch(Resume { after: Some("start".into()) }, &out).await;
        assert!(matches!(ended, Ok(Outcome::Done)), "{:?}", ended.err());
        drop(out);
        while let Some(line) = lines.recv().await {
            assert_ne!(serde_json::to_value(line).unwrap()["event"], "ready");
        }
    }

    #[tokio::test]
    async fn a_watch_looks_for_messages_after_it_has_learned_that_none_is_held() {
        let asked = Arc::new(std::sync::Mutex::new(Vec::new()));
        let (folder, noted) = (Path::new("unused"), asked.clone());
        let device = Device::answered_by(move |command| {
            let (name, reply) = match command {
                Ask::Sync => return std::future::ready(Err(Error::Held)),
                Ask::Chat(ChatCommand::Held) => ("held", ChatReply::Held(Vec::new())),
                Ask::Chat(ChatCommand::Inbox { .. }) => ("inbox", ChatReply::Messages(Vec::new())),
                _ => return std::future::ready(Err(Error::Unreachable)),
            };
            noted.lock().unwrap().push(name);
            std::future::ready(Ok(Reply::Chat(reply)))
        });
        let (me, index, warned, is_aside) = Default::default();
        let app = App {
            device,
            home: crate::native::Folder::at(folder),
            me,
            index,
            warned,
            is_aside,
            syncs: false,
        };
        let (out, mut lines) = Out::channel();
        let ready = async {
            while let Some(line) = lines.recv().await {
                let line = serde_json::to_value(line).unwrap();
                assert_ne!(line["event"], "offline");
                if line["event"] == "ready" {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            () = ready => {}
            _ = app.watch(Resume { after: Some("start".into()) }, &out) => {}
        }
        assert!(asked.lock().unwrap().ends_with(&["held", "inbox"]), "{asked:?}");
    }

    #[tokio::test]
    async fn a_watch_that_starts_in_an_outage_says_so_before_its_sync_gives_up() {
        let (folder, told) = (Path::new("unused"), tokio_util::sync::CancellationToken::new());
        let (heard, syncs) = (told.clone(), std::sync::atomic::AtomicUsize::new(0));
        let device = Device::answered_by(move |command| {
            let is_sync = matches!(command, Ask::Sync);
            let (heard, earlier) =
                (heard.clone(), syncs.fetch_add(is_sync.into(), Ordering::Relaxed));
            async move {
                Ok(Reply::Chat(match command {
                    Ask::Sync if earlier < 2 => {
                        let is_told =
                            timeout(Duration::from_secs(60), heard.cancelled()).await.is_ok();
                        return Err(if is_told { Error::NotCurrent } else { Error::Closed });
                    }
                    Ask::Sync => return Err(Error::Held),
                    Ask::Chat(ChatCommand::Held) => ChatReply::Held(Vec::new()),
                    Ask::Chat(ChatCommand::Backlogs) => ChatReply::Backlogs(Vec::new()),
                    Ask::Chat(ChatCommand::Inbox { .. }) => ChatReply::Messages(Vec::new()),
                    _ => return Err(Error::Unreachable),
                }))
            }
        });
        let (me, index, warned, is_aside) = Default::default();
        let app = App {
            device,
            home: crate::native::Folder::at(folder),
            me,
            index,
            warned,
            is_aside,
            syncs: false,
        };
        let (out, mut lines) = Out::channel();
        let offline_until_ready = async {
            let mut offline = 0;
            loop {
                let line = serde_json::to_value(lines.recv().await).unwrap();
                match line["event"].as_str() {
                    Some("offline") => {
                        offline += 1;
                        told.cancel();
                    }
                    Some("ready") => return offline,
                    _ => {}
                }
            }
        };
        tokio::select! {
            biased;
            offline = offline_until_ready => assert_eq!(offline, 3, "at first, and after each sync that fails"),
            ended = app.watch(Resume { after: Some("start".into()) }, &out) => panic!("it was not said: {:?}", ended.err()),
        }
    }

    #[tokio::test]
    async fn a_watch_that_has_a_link_to_finish_waits_out_an_outage() {
        let answers = std::sync::Mutex::new(vec![Error::NoAccount, Error::Unreachable]);
        let mut app = crate::model::app(Path::new("unused"), move |command| match command {
            Ask::Status => Err(answers.lock().unwrap().pop().unwrap()),
            _ => Err(Error::NoAccount),
        });
        app.me = Default::default();
        let (out, mut lines) = Out::channel();
        let watch = crate::Command::Watch(Resume { after: None });
        let (ended, line) = tokio::join!(app.run(watch, out), lines.recv());
        assert_eq!(serde_json::to_value(line).unwrap()["event"], "offline");
        assert_eq!(ended.err(), Some(Error::NoAccount));
    }

    #[tokio::test]
    async fn a_watch_says_once_that_its_device_is_not_approved_and_waits_until_it_is_declined() {
        let declined = Error::Refused("declined".into());
        let answers = vec![declined.clone(), Error::NotApproved, Error::NotApproved];
        let answers = std::sync::Mutex::new(answers);
        let mut app = crate::model::app(Path::new("unused"), move |command| match command {
            Ask::Status => Err(answers.lock().unwrap().pop().unwrap()),
            _ => Err(Error::NoAccount),
        });
        app.me = Default::default();
        let (out, mut lines) = Out::channel();
        let events = async {
            let mut events = Vec::new();
            while let Some(line) = lines.recv().await {
                events.push(serde_json::to_value(line).unwrap()["event"].clone());
            }
            events
        };
        let watch = crate::Command::Watch(Resume { after: None });
        let (ended, events) = tokio::join!(app.run(watch, out), events);
        assert_eq!(ended.err(), Some(declined));
        assert_eq!(events, ["warning", "offline"]);
    }

    #[tokio::test]
    async fn a_watch_that_has_a_link_to_finish_says_offline_before_its_timeout() {
        let (folder, (out, mut lines)) = (Path::new("unused"), Out::channel());
        let device = Device::answered_by(|command| async move {
            if matches!(command, Ask::Status) {
                sleep(Duration::from_secs(60)).await;
            }
            Err(Error::NoAccount)
        });
        let (me, index, warned, is_aside) = Default::default();
        let app = App {
            device,
            home: crate::native::Folder::at(folder),
            me,
            index,
            warned,
            is_aside,
            syncs: false,
        };
        tokio::select! {
            biased;
            line = lines.recv() => assert_eq!(serde_json::to_value(line).unwrap()["event"], "offline"),
            _ = app.join_and_watch(Resume { after: None }, &out) => panic!("it was not said"),
        }
    }

    #[tokio::test]
    async fn a_watch_that_has_a_link_to_finish_ends_when_it_is_stopped() {
        let (folder, (out, _lines)) = (Path::new("unused"), Out::channel());
        let stop = out.stopper();
        let device = Device::answered_by(move |command| {
            let stop = stop.clone();
            async move {
                if matches!(command, Ask::Status) {
                    stop.cancel();
                    std::future::pending::<()>().await;
                }
                Err(Error::NoAccount)
            }
        });
        let (me, index, warned, is_aside) = Default::default();
        let app = App {
            device,
            home: crate::native::Folder::at(folder),
            me,
            index,
            warned,
            is_aside,
            syncs: false,
        };
        let watch = app.join_and_watch(Resume { after: None }, &out);
        let ended = timeout(Duration::from_secs(20), watch).await.expect("it ends");
        assert!(matches!(ended, Ok(Outcome::Done)));
    }

    #[tokio::test]
    async fn a_watch_that_starts_under_a_suspension_or_a_bar_waits_for_its_end() {
        let barred = Error::Barred { by: DeviceId::default() };
        let suspended = Error::Restricted(lanternpost_wire::Limit::Suspended);
        watch_waits_out_two_causes(vec![barred, suspended.clone(), suspended]).await;
    }

    #[tokio::test]
    async fn a_watch_that_starts_in_quarantine_waits_for_its_end() {
        let barred = Error::Barred { by: DeviceId::default() };
        let why = Error::Quarantined;
        watch_waits_out_two_causes(vec![barred, why.clone(), why]).await;
    }

    async fn watch_waits_out_two_causes(syncs: Vec<Error>) {
        let syncs = std::sync::Mutex::new(syncs);
        let app = crate::model::app(Path::new("unused"), move |command| {
            Ok(Reply::Chat(match command {
                Ask::Sync => return Err(syncs.lock().unwrap().pop().unwrap_or(Error::Held)),
                Ask::Chat(ChatCommand::Era) => ChatReply::Era(0),
                Ask::Chat(ChatCommand::Held) => ChatReply::Held(Vec::new()),
                Ask::Chat(ChatCommand::Backlogs) => ChatReply::Backlogs(Vec::new()),
                Ask::Chat(ChatCommand::Inbox { .. }) => ChatReply::Messages(Vec::new()),
                Ask::Chat(ChatCommand::Recorded { .. }) => ChatReply::Recorded(Vec::new()),
                Ask::Chat(ChatCommand::Settled) => ChatReply::Unsettled(Vec::new()),
                _ => return Err(Error::Unreachable),
            }))
        });
        let (out, mut lines) = Out::channel();
        let until_ready = async {
            let mut events = Vec::new();
            while events.last().is_none_or(|event| event != "ready") {
                events.push(serde_json::to_value(lines.recv().await).unwrap()["event"].clone());
            }
            events
        };
        tokio::select! {
            biased;
            events = until_ready => {
                assert_eq!(events[..4], ["warning", "offline", "warning", "offline"]);
            }
            ended = app.watch(Resume { after: Some("start".into()) }, &out) => panic!("{:?}", ended.err()),
        }
    }

    #[tokio::test]
    async fn a_watch_that_has_waited_for_the_blocks_is_online_only_once_it_has_synced() {
        let message = |seq: u8| Message {
            id: MessageId([seq; 16]),
            chat: ChatId::default(),
            seq: seq.into(),
            account: AccountId([2; 32]),
            from: "bob".into(),
            device: DeviceId::default(),
            n: seq.into(),
            at_ms: 0,
            content: "text".into(),
            position: seq.into(),
            former_seqs: Vec::new(),
            trail: 0,
            is_repair: false,
        };
        // The second message's push is lost, so only a sync fetches it.
        let (is_healed, has_synced) = (Arc::new(AtomicBool::new(false)), AtomicBool::new(false));
        let heal = is_healed.clone();
        let app = crate::model::app(Path::new("unused"), move |command| {
            let last = 1 + u8::from(has_synced.load(Ordering::Relaxed));
            let since = |after| (1..=last).map(message).filter(move |it| it.position > after);
            Ok(Reply::Chat(match command {
                Ask::Sync => {
                    has_synced.store(true, Ordering::Relaxed);
                    return Ok(Reply::Done);
                }
                Ask::Chat(ChatCommand::Era) => ChatReply::Era(0),
                Ask::Chat(ChatCommand::Backlogs) => ChatReply::Backlogs(Vec::new()),
                Ask::Chat(ChatCommand::Held) => ChatReply::Held(Vec::new()),
                Ask::Chat(ChatCommand::Inbox { after, .. }) => {
                    ChatReply::Messages(since(after).collect())
                }
                Ask::Chat(ChatCommand::Recorded { after, .. }) => {
                    ChatReply::Recorded(since(after).map(|it| (it.position, it)).collect())
                }
                Ask::Chat(ChatCommand::History { .. }) => ChatReply::Messages(Vec::new()),
                Ask::Chat(ChatCommand::ReadOwnChat { .. }) => {
                    ChatReply::OwnChat(lanternpost_client::OwnChatRead {
                        is_current: is_healed.load(Ordering::Relaxed),
                        is_held: false,
                        early: Vec::new(),
                        inbox: last.into(),
                    })
                }
                Ask::Chat(ChatCommand::Info(_)) => return Err(Error::NotFound("chat".into())),
                Ask::Chat(ChatCommand::List) => ChatReply::Chats(Vec::new()),
                _ => return Err(Error::Unreachable),
            }))
        });
        let (out, mut lines) = Out::channel();
        let seen = Pulse { has_synced: true, caught_up: true, ..Pulse::default() };
        let (beat, pulse) = watch::channel(seen.clone());
        beat.send_modify(|it| it.chats += 1);
        let reader = Reader::new(&app, Resume { after: Some("start".into()) }, &out).await.unwrap();
        let shown_when_online = async {
            let mut shown = 0;
            loop {
                let line = serde_json::to_value(lines.recv().await).unwrap();
                heal.fetch_or(line["event"] == "offline", Ordering::Relaxed);
                shown += usize::from(line.get("id").is_some());
                if line["event"] == "online" {
                    return shown;
                }
            }
        };
        tokio::select! {
            shown = shown_when_online => assert_eq!(shown, 2),
            ended = app.watch_on(reader, (pulse, seen), ToldHeld::default()) => panic!("{:?}", ended.err()),
        }
    }

    #[tokio::test]
    async fn a_repaired_text_is_printed_as_an_event_and_not_as_a_second_message() {
        let message = |seq: u8, position, content| Message {
            id: MessageId([seq; 16]),
            chat: ChatId::default(),
            seq: seq.into(),
            account: AccountId([2; 32]),
            from: "bob".into(),
            device: DeviceId::default(),
            n: seq.into(),
            at_ms: 0,
            content,
            position,
            former_seqs: Vec::new(),
            trail: 0,
            is_repair: false,
        };
        let inbox = [
            message(1, 1, Content::Unreadable),
            message(2, 2, "second".into()),
            Message { is_repair: true, ..message(1, 3, "first".into()) },
        ];
        let app = crate::model::app(Path::new("unused"), move |command| {
            let since = |after| inbox.iter().filter(move |it| it.position > after).cloned();
            Ok(Reply::Chat(match command {
                Ask::Sync => return Ok(Reply::Done),
                Ask::Chat(ChatCommand::Era) => ChatReply::Era(0),
                Ask::Chat(ChatCommand::Backlogs) => ChatReply::Backlogs(Vec::new()),
                Ask::Chat(ChatCommand::Held) => ChatReply::Held(Vec::new()),
                Ask::Chat(ChatCommand::Inbox { after, .. }) => {
                    ChatReply::Messages(since(after).collect())
                }
                Ask::Chat(ChatCommand::Recorded { after, .. }) => {
                    ChatReply::Recorded(since(after).map(|it| (it.position, it)).collect())
                }
                Ask::Chat(ChatCommand::History { .. }) => ChatReply::Messages(Vec::new()),
                Ask::Chat(ChatCommand::ReadOwnChat { .. }) => {
                    let (early, inbox) = (Vec::new(), 3);
                    ChatReply::OwnChat(lanternpost_client::OwnChatRead {
                        is_current: true,
                        is_held: false,
                        early,
                        inbox,
                    })
                }
                Ask::Chat(ChatCommand::Info(_)) => return Err(Error::NotFound("chat".into())),
                Ask::Chat(ChatCommand::Settled) => ChatReply::Unsettled(Vec::new()),
                Ask::Chat(ChatCommand::List) => ChatReply::Chats(Vec::new()),
                _ => return Err(Error::Unreachable),
            }))
        });
        let (out, mut lines) = Out::channel();
        let printed = async {
            let mut printed = Vec::new();
            while printed.len() < 3 {
                let line = serde_json::to_value(lines.recv().await).unwrap();
                printed.extend(line.get("id").is_some().then_some(line));
            }
            printed
        };
        let printed = tokio::select! {
            biased;
            printed = printed => printed,
            ended = app.watch(Resume { after: Some("start".into()) }, &out) => panic!("{:?}", ended.err()),
        };
        assert!(printed[0].get("text").is_none() && printed[1]["text"] == "second", "{printed:?}");
        assert!(printed[2]["event"] == "repaired" && printed[2]["value"] == "first", "{printed:?}");
        assert_eq!(printed[2]["target"], printed[0]["id"]);
    }
}
