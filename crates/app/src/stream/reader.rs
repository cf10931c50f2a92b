//! Reading the inbox from a place, and printing each message that no block hides.

mod unblocking;

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use lanternpost_client::{ChatCommand, Command as Ask, Error, Message};
use lanternpost_platform::{Instant, sleep};

use self::unblocking::List;
use super::aside::{Aside, set_aside};
use super::blocks::Blocks;
use super::lines::LineMaker;
use super::printing::{Lines, print, tell_missed};
use super::settled::Settled;
use super::{BATCH, inbox, position};
use crate::cursor::Cursor;
use crate::device::ask_chat;
use crate::index::Index;
use crate::news::News;
use crate::printed::Unprinted;
use crate::shown::Shown;
use crate::{App, Event, Line, Out, Outcome, Resume, signers};

const STUCK_POLL: Duration = Duration::from_millis(25);
/// In a cluster that has been restored, a sync that ends within this time prints only then.
const AFTER_RESTORE: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Batch {
    lines: Lines,
    /// What was set aside when these were judged, and what has to be before the place moves past them.
    list: List,
    aside: Aside,
}

pub(super) struct Reader<'a> {
    pub app: &'a App,
    pub out: &'a Out,
    /// The caller's own place in the inbox. `None` shares the home's.
    own: Option<u64>,
    /// What belongs to that place.
    aside: Aside,
    /// The home's place. It stays open, so it is that home's even if the folder is moved.
    cursor: Option<Arc<dyn Cursor>>,
    blocks: Blocks<'a>,
    /// Whether the next message waits for the cluster to confirm the blocks.
    pub is_stuck: bool,
    /// Whether the last batch was left empty, because a block has ended whose messages come first.
    is_preceded: bool,
    lines: LineMaker<'a>,
    settled: Settled<'a>,
}

impl<'a> Reader<'a> {
    pub(super) async fn new(app: &'a App, from: Resume, out: &'a Out) -> Result<Self, Error> {
        let (own, aside) = match from.after {
            None => (None, Aside::new()),
            Some(typed) => match position::read(app, &typed).await? {
                Some((own, aside)) => (Some(own), aside),
                None => out.emit(Event::Reset).await.map(|()| (Some(0), Aside::new()))?,
            },
        };
        let (blocks, lines) = (Blocks::new(app, out), LineMaker::new(app));
        let settled = Settled::new(app, out);
        let cursor = own.is_none().then(|| app.home.cursor()).transpose()?;
        Ok(Self {
            app,
            out,
            own,
            aside,
            cursor,
            blocks,
            is_stuck: false,
            is_preceded: false,
            lines,
            settled,
        })
    }

    /// Whether it may have more to print later, although the device reports no news.
    pub(super) fn is_unfinished(&self) -> bool {
        self.is_stuck || self.settled.withholds || self.blocks.has_doubts()
    }

    /// Syncs, showing messages as they come. The inner result is the sync's own.
    pub(super) async fn catch_up(&mut self) -> Result<Result<(), Error>, Error> {
        let (app, out) = (self.app, self.out);
        let mut device_status = app.device.device_status();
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
            let began = Instant::now();
            while let Some(Ok(())) = done.run_until_cancelled(device_status.changed()).await {
                // A deletion that a restore has lost comes again under a new key, and so after its text.
                if let Some(left) = AFTER_RESTORE.checked_sub(began.elapsed())
                    && ask_chat!(app.device, ChatCommand::Era => Era).await.is_ok_and(|it| it > 0)
                {
                    done.run_until_cancelled(sleep(left)).await;
                }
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
            sleep(STUCK_POLL).await;
            shown = self.drain().await;
        }
        let is_behind = self.is_stuck && has_synced;
        shown.map(|()| if is_behind { Err(Error::NotCurrent) } else { ended })
    }

    pub(super) async fn end(&self, ended: Result<(), Error>) -> Result<Outcome, Error> {
        if let Err(Error::Removed { by }) = &ended {
            self.out.emit(Event::Removed { by: signers(by) }).await?;
        }
        ended.map(|()| Outcome::Done)
    }

    /// The list is read first, so whatever it no longer has is shown before that is told.
    pub(super) async fn drain_and_list_held(
        &mut self,
    ) -> Result<Vec<lanternpost_client::Held>, Error> {
        let held = self.app.held().await?;
        self.drain().await.map(|()| held)
    }

    /// Shows all that is new. The home's place moves before a line is printed, so no two processes
    /// print the same message.
    pub(super) async fn drain(&mut self) -> Result<(), Error> {
        let drained = self.print_batches().await;
        if drained.is_err() && self.cursor.is_some() {
            // A line that it has taken and not printed then counts as a dead reader's, and is named.
            self.cursor = self.app.home.cursor().ok().or(self.cursor.take());
        }
        drained
    }

    async fn print_batches(&mut self) -> Result<(), Error> {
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
            // What has come meanwhile has a device status of its own, and may never stop coming.
            if is_printed && ahead.is_none() && !self.is_preceded {
                break;
            }
        }
        if self.own.is_none() {
            self.settled.tell().await?;
        }
        Ok(())
    }

    /// The home's place if this reader shares it, and the position that the reader has reached.
    async fn place(&self) -> Result<(Option<Shown>, u64), Error> {
        let Some(cursor) = self.cursor.clone() else { return Ok((None, self.own.unwrap_or(0))) };
        let (app, out) = (self.app, self.out);
        let tell = |doubted| tell_missed(app, doubted, out).boxed();
        let shown = Shown::read(cursor, &app.device, tell).await?;
        let position = shown.position;
        Ok((Some(shown), position))
    }

    /// Neither printing a message nor passing it over can be undone, and the push that tells of a
    /// block or its end can come after the next message. So the batch ends before another account's
    /// message, unless the cluster has confirmed the settings since that came.
    async fn batch(&mut self, after: u64) -> Result<Batch, Error> {
        let (messages, mut lines) = (inbox(self.app, after, BATCH).await?, Vec::new());
        (self.is_stuck, self.is_preceded) = (false, false);
        if messages.is_empty() {
            return Ok(Batch::default());
        }
        let me = self.app.me().await?.account;
        let is_in_doubt = |confirmed, it: &Message| it.position > confirmed && it.account != me;
        let mut is_futile = false;
        if messages.iter().any(|message| is_in_doubt(self.blocks.confirmed(), message)) {
            let out = self.out;
            tokio::select! {
                futile = self.blocks.confirm() => is_futile = futile?,
                () = out.stopped() => return Ok(Batch::default()),
            }
        }
        let (mut index, list) = (self.blocks.index().await?, self.aside().await?);
        let (mut aside, mut undecided) = (list.all.clone(), Vec::new());
        self.is_preceded = aside.keys().any(|account| !index.blocks(account));
        if self.is_preceded {
            return Ok(Batch::default());
        }
        for message in &messages {
            let is_unconfirmed = is_in_doubt(self.blocks.confirmed(), message);
            self.is_stuck = is_unconfirmed && !is_futile;
            if self.is_stuck {
                break;
            }
            let may_be_lifted = index.blocks(&message.account)
                && (is_unconfirmed || self.blocks.doubts(&message.account));
            undecided.extend(may_be_lifted.then_some(message));
            if index.blocks(&message.account) {
                set_aside(&mut aside, message.account, message.position.into());
            }
            lines
                .push((message.position, self.line(&mut index, message, (message, &aside)).await?));
        }
        // A message that has moved since it was read, as after a restore, was looked for in vain.
        if lines.iter().any(|(_, line)| line.is_none()) {
            let now = inbox(self.app, after, lines.len()).await?;
            if messages.iter().zip(&now).any(|(then, now)| then.seq != now.seq) {
                return Box::pin(self.batch(after)).await;
            }
        }
        self.note_undecided(&undecided).await?;
        if self.own.is_none() {
            let hidden = messages[..lines.len()].iter().filter(|it| index.blocks(&it.account));
            Unprinted(&self.app.device).add(Vec::from_iter(hidden)).await?;
        }
        Ok(Batch { lines, list, aside })
    }

    /// The line of `message`, for a reader that has come as far as `last`.
    async fn line(
        &mut self,
        index: &mut Index,
        message: &Message,
        (last, aside): (&Message, &Aside),
    ) -> Result<Option<Line>, Error> {
        self.lines.line(index, message, self.own.map(|_| position::write(last, aside))).await
    }

    /// A caller with a place of its own is not told of the account.
    pub(super) fn news(&self) -> Option<News<'a>> {
        let done = self.out.stopper().child_token();
        self.own.is_none().then_some(News { app: self.app, out: self.out, done })
    }
}
