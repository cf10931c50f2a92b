//! A store of objects, for commands that block.

mod window;

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use lanternpost_backup::{Op, Reply};
use lanternpost_bucket::{Failure, Link, Objects, SILENT, SLOW_DOWN, pause_ms, persist};
use lanternpost_server::ledger::Store;
use tokio::runtime::{Builder, Runtime};

use self::window::Window;

/// How many operations are under way at once.
const AT_ONCE: usize = 32;
/// So many receive the answers, and so many check them.
const THREADS: usize = 8;
/// A request is repeated until none at all has been answered for this long.
const PATIENCE: Duration = Duration::from_millis(500);
/// The same, with a store that is silent, or asks for a pause.
const LONG_PATIENCE: Duration = Duration::from_secs(30);

/// Its requests run on threads of its own, so the caller may be inside a runtime, or in none.
pub(crate) struct LedgerStore {
    line: Arc<Line>,
    /// It is there until the drop.
    runtime: Option<Runtime>,
}

struct Line {
    store: Store,
    window: Window,
    answered_at: Mutex<Instant>,
}

impl Link for Line {
    fn ask(&self, op: Op, patience_ms: u64) -> BoxFuture<'_, Result<Reply, String>> {
        self.store.run_within(op, Duration::from_millis(patience_ms)).boxed()
    }

    fn sleep(&self, ms: u64) -> BoxFuture<'_, ()> {
        tokio::time::sleep(Duration::from_millis(ms)).boxed()
    }
}

impl Line {
    async fn run(&self, op: Op) -> Result<Reply, Failure> {
        let (began, answered_at) =
            (Instant::now(), || self.answered_at.lock().unwrap_or_else(PoisonError::into_inner));
        let goes_on = |cause: &str| {
            let is_busy = [SILENT, SLOW_DOWN].contains(&cause);
            began.max(*answered_at()).elapsed() < if is_busy { LONG_PATIENCE } else { PATIENCE }
        };
        persist(self, op, goes_on).await.inspect(|_| *answered_at() = Instant::now())
    }

    async fn probe(&self) -> Result<(), Failure> {
        let (began, mut failures) = (Instant::now(), 0);
        loop {
            match self.store.probe().await {
                Err(cause) if cause == SLOW_DOWN && began.elapsed() < LONG_PATIENCE => {
                    self.sleep(pause_ms(failures, &cause)).await;
                    failures += 1;
                }
                outcome => return outcome.map_err(Failure::Unanswered),
            }
        }
    }
}

impl LedgerStore {
    pub fn new(store: Store) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
        let line = Line { store, window: Window::new(), answered_at: Instant::now().into() }.into();
        Ok(Self { line, runtime: Some(runtime) })
    }

    pub fn run(&self, op: Op) -> Result<Reply> {
        self.run_all([op])?.pop().context("the operation has no answer")
    }

    /// The answers, in order. It ends at the first that is given up.
    pub fn run_all(&self, ops: impl IntoIterator<Item = Op>) -> Result<Vec<Reply>> {
        let answers = stream::iter(ops).map(|op| self.begin(op)).buffered(AT_ONCE);
        Ok(futures_executor::block_on(answers.try_collect())?)
    }

    /// Fails unless the store takes objects, and lists them as a backup and a ledger need.
    pub fn probe(&self) -> Result<()> {
        self.run_all(self.line.store.probe_writes())?;
        let line = self.line.clone();
        Ok(futures_executor::block_on(self.spawn(async move { line.probe().await }))?)
    }

    fn begin(&self, op: Op) -> BoxFuture<'static, Result<Reply, Failure>> {
        let line = self.line.clone();
        self.spawn(async move { line.window.admit(&op, line.run(op.clone())).await })
    }

    fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> BoxFuture<'static, Result<T, Failure>> {
        let (done, answer) = futures_channel::oneshot::channel();
        if let Some(runtime) = &self.runtime {
            runtime.spawn(async move { done.send(work.await).ok() });
        }
        let failed = |_| Err(Failure::Unanswered("the store has failed".into()));
        answer.map(move |it| it.unwrap_or_else(failed)).boxed()
    }
}

impl Objects for LedgerStore {
    fn run(&self, op: Op) -> BoxFuture<'_, Result<Reply, String>> {
        self.begin(op.clone()).map(move |it| it.or_else(|it| it.or_damaged(&op))).boxed()
    }

    fn readers(&self) -> usize {
        THREADS
    }
}

impl Drop for LedgerStore {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests;
