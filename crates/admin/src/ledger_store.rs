//! A store of objects, for commands that block.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use lanternpost_backup::{Op, Reply};
use lanternpost_bucket::Objects;
use lanternpost_server::ledger::Store;
use tokio::runtime::{Builder, Runtime};

/// How many operations are under way at once.
const AT_ONCE: usize = 32;
const THREADS: usize = 4;

/// Its requests run on threads of its own, so the caller may be inside a runtime, or in none.
pub(crate) struct LedgerStore {
    store: Arc<Store>,
    /// It is there until the drop.
    runtime: Option<Runtime>,
}

impl LedgerStore {
    pub fn new(store: Store) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
        Ok(Self { store: store.into(), runtime: Some(runtime) })
    }

    pub fn run(&self, op: Op) -> Result<Reply> {
        self.run_all([op])?.pop().context("the operation has no answer")
    }

    /// The answers, in order. It ends at the first failure.
    pub fn run_all(&self, ops: impl IntoIterator<Item = Op>) -> Result<Vec<Reply>> {
        let answers = stream::iter(ops).map(|op| Objects::run(self, op)).buffered(AT_ONCE);
        futures_executor::block_on(answers.try_collect()).map_err(anyhow::Error::msg)
    }
}

impl Objects for LedgerStore {
    fn run(&self, op: Op) -> BoxFuture<'_, Result<Reply, String>> {
        let (store, (done, answer)) = (self.store.clone(), futures_channel::oneshot::channel());
        if let Some(runtime) = &self.runtime {
            runtime.spawn(async move { done.send(store.run(op).await) });
        }
        answer.map(|it| it.unwrap_or_else(|_| Err("the store has failed".into()))).boxed()
    }
}

impl Drop for LedgerStore {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
