//! The way from a command to whoever shows its lines.

use std::convert::Infallible;
use std::future::poll_fn;
use std::task::{Context, Poll, ready};

use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use crate::shown::Claim;
use crate::{Error, Line, Outcome};

/// A whole batch of `sync` fits, or the reader would wake the command for every line.
const QUEUED_LINES: usize = 512;

/// Tells a command that a line, and so every earlier one, has been shown.
type Receipt = oneshot::Sender<()>;

struct Item {
    line: Line,
    /// Taken at the last moment, so that a reader that dies leaves only this line in doubt.
    claim: Option<Claim>,
    receipt: Option<Receipt>,
}

/// Where a command's lines go. A command waits for a slow reader.
#[derive(Clone, Debug)]
pub struct Out {
    lines: mpsc::Sender<Item>,
    stop: CancellationToken,
    /// Whether the reader may pass warnings over, so that they don't count as shown.
    pub(crate) may_drop_warnings: bool,
    /// Whether the reader follows the device's changes, and so takes no answer as final.
    pub(crate) follows: bool,
}

/// A command's lines. Asking for the next one says that the earlier ones have been shown.
#[derive(Debug)]
pub struct Lines {
    lines: mpsc::Receiver<Item>,
    owed: Option<Receipt>,
    /// The last line's, if it can't be had again.
    claim: Option<Claim>,
}

impl Out {
    /// A sink, and the lines that reach it.
    pub fn channel() -> (Self, Lines) {
        let (sender, lines) = mpsc::channel(QUEUED_LINES);
        let lines = Lines { lines, owed: None, claim: None };
        (
            Self {
                lines: sender,
                stop: CancellationToken::new(),
                may_drop_warnings: false,
                follows: false,
            },
            lines,
        )
    }

    /// Cancelling this ends a `watch` at a point where it has shown all that it took.
    pub fn stopper(&self) -> CancellationToken {
        self.stop.clone()
    }

    pub(crate) async fn emit(&self, line: impl Into<Line>) -> Result<(), Error> {
        self.send(Item { line: line.into(), claim: None, receipt: None }).await
    }

    /// Emits a line that a slow reader can do without.
    pub(crate) fn offer(&self, line: impl Into<Line>) {
        self.lines.try_send(Item { line: line.into(), claim: None, receipt: None }).ok();
    }

    async fn send(&self, item: Item) -> Result<(), Error> {
        self.lines.send(item).await.map_err(|_| Error::Closed)
    }

    /// Emits a command's last lines.
    pub(crate) async fn finish(
        &self,
        lines: impl IntoIterator<Item = Line>,
    ) -> Result<Outcome, Error> {
        for line in lines {
            self.emit(line).await?;
        }
        Ok(Outcome::Done)
    }

    /// Emits lines that can't be had again, and waits until the reader has shown them.
    pub(crate) async fn deliver(&self, mut lines: Vec<(Line, Option<Claim>)>) -> Result<(), Error> {
        let Some((line, claim)) = lines.pop() else { return Ok(()) };
        for (line, claim) in lines {
            self.send(Item { line, claim, receipt: None }).await?;
        }
        let (receipt, shown) = oneshot::channel();
        self.send(Item { line, claim, receipt: Some(receipt) }).await?;
        shown.await.map_err(|_| Error::Closed)
    }

    /// Emits a line. The result ends well once the reader has shown it, and so every earlier one.
    pub(crate) async fn emit_with_receipt(
        &self,
        line: Line,
    ) -> Result<oneshot::Receiver<()>, Error> {
        let (receipt, shown) = oneshot::channel();
        self.send(Item { line, claim: None, receipt: Some(receipt) }).await.map(|()| shown)
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.stop.is_cancelled()
    }

    pub(crate) async fn stopped(&self) {
        self.stop.run_until_cancelled(self.lines.closed()).await;
    }
}

impl Lines {
    /// The next line, or `None` once the command has ended.
    pub async fn recv(&mut self) -> Option<Line> {
        poll_fn(|context| self.poll_recv(context)).await
    }

    /// As [`Lines::recv`], for a stream.
    pub fn poll_recv(&mut self, context: &mut Context<'_>) -> Poll<Option<Line>> {
        loop {
            self.confirm();
            let Some(item) = ready!(self.lines.poll_recv(context)) else {
                return Poll::Ready(None);
            };
            if let Some(line) = self.open(item) {
                return Poll::Ready(Some(line));
            }
        }
    }

    /// As [`Lines::recv`], for a thread outside the runtime.
    pub fn blocking_recv(&mut self) -> Option<Line> {
        self.blocking_recv_when(|| Ok::<_, Infallible>(())).unwrap_or_default()
    }

    /// As [`Lines::blocking_recv`], but a message is marked as shown only once `has_room` has
    /// returned. That may wait until the line can be written at once, or fail if it never can.
    pub fn blocking_recv_when<E>(
        &mut self,
        mut has_room: impl FnMut() -> Result<(), E>,
    ) -> Result<Option<Line>, E> {
        loop {
            self.confirm();
            let Some(item) = self.lines.blocking_recv() else { return Ok(None) };
            if item.claim.is_some() || item.receipt.is_some() {
                has_room()?;
            }
            if let Some(line) = self.open(item) {
                return Ok(Some(line));
            }
        }
    }

    /// Whether a reader that buffers its output must write it out before it asks for more.
    pub fn must_flush(&self) -> bool {
        self.claim.is_some() || self.owed.is_some() || self.lines.is_empty()
    }

    /// Ends the reading, because the last line could not be shown. If that was a new message, it is
    /// left for the next `sync` or `watch`. False if another has already gone past it.
    pub fn give_back(self) -> bool {
        self.claim.is_none_or(|claim| claim.give_back())
    }

    /// The last line was a warning that could not be shown. The reading goes on.
    pub fn disown_warning(&mut self) {
        self.owed = None;
    }

    fn confirm(&mut self) {
        self.claim.take().inspect(Claim::finish);
        if let Some(receipt) = self.owed.take() {
            receipt.send(()).ok();
        }
    }

    /// `None` if another reader has shown the line.
    fn open(&mut self, Item { line, claim, receipt }: Item) -> Option<Line> {
        let is_taken = claim.as_ref().is_none_or(Claim::take);
        (self.owed, self.claim) = (receipt, claim.filter(|_| is_taken));
        is_taken.then_some(line)
    }
}
