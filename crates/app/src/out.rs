//! The way from a command to whoever shows its lines.

use std::future::poll_fn;
use std::task::{Context, Poll, ready};

use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use crate::{Error, Line, Outcome};

const QUEUED_LINES: usize = 256;

/// Tells a command that a line, and so every earlier one, has been shown.
type Receipt = oneshot::Sender<()>;

/// Where a command's lines go. A command waits for a slow reader.
#[derive(Clone, Debug)]
pub struct Out {
    lines: mpsc::Sender<(Line, Option<Receipt>)>,
    stop: CancellationToken,
}

/// A command's lines. Asking for the next one says that the earlier ones have been shown.
#[derive(Debug)]
pub struct Lines {
    lines: mpsc::Receiver<(Line, Option<Receipt>)>,
    owed: Option<Receipt>,
}

impl Out {
    /// A sink, and the lines that reach it.
    pub fn channel() -> (Self, Lines) {
        let (sender, lines) = mpsc::channel(QUEUED_LINES);
        (Self { lines: sender, stop: CancellationToken::new() }, Lines { lines, owed: None })
    }

    /// Cancelling this ends a `watch` at a point where it has shown all that it took.
    pub fn stopper(&self) -> CancellationToken {
        self.stop.clone()
    }

    pub(crate) async fn emit(&self, line: impl Into<Line>) -> Result<(), Error> {
        self.lines.send((line.into(), None)).await.map_err(|_| Error::Closed)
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
    pub(crate) async fn deliver(&self, mut lines: Vec<Line>) -> Result<(), Error> {
        let Some(last) = lines.pop() else { return Ok(()) };
        self.finish(lines).await?;
        let (receipt, shown) = oneshot::channel();
        self.lines.send((last, Some(receipt))).await.map_err(|_| Error::Closed)?;
        shown.await.map_err(|_| Error::Closed)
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
        self.confirm();
        let next = ready!(self.lines.poll_recv(context));
        Poll::Ready(self.open(next))
    }

    /// As [`Lines::recv`], for a thread outside the runtime.
    pub fn blocking_recv(&mut self) -> Option<Line> {
        self.confirm();
        let next = self.lines.blocking_recv();
        self.open(next)
    }

    /// Whether a reader that buffers its output must write it out before it asks for more.
    pub fn must_flush(&self) -> bool {
        self.owed.is_some() || self.lines.is_empty()
    }

    fn confirm(&mut self) {
        if let Some(receipt) = self.owed.take() {
            receipt.send(()).ok();
        }
    }

    fn open(&mut self, next: Option<(Line, Option<Receipt>)>) -> Option<Line> {
        let (line, receipt) = next?;
        self.owed = receipt;
        Some(line)
    }
}
