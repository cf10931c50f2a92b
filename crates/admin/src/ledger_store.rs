//! A ledger's store, for commands that block.

use anyhow::{Context, Result, anyhow};
use futures_util::{StreamExt, TryStreamExt, stream};
use lanternpost_backup::{Op, Reply};
use lanternpost_server::ledger::Store;
use tokio::runtime::{Builder, Runtime};

/// How many operations are under way at once.
const AT_ONCE: usize = 32;

pub(crate) struct LedgerStore {
    store: Store,
    /// It is there until the drop.
    runtime: Option<Runtime>,
}

impl LedgerStore {
    pub fn new(store: Store) -> Result<Self> {
        Ok(Self { store, runtime: Some(Builder::new_current_thread().enable_all().build()?) })
    }

    pub fn run(&self, op: Op) -> Result<Reply> {
        self.run_all([op])?.pop().context("the operation has no answer")
    }

    /// The answers, in order. It ends at the first failure.
    pub fn run_all(&self, ops: impl IntoIterator<Item = Op> + Send) -> Result<Vec<Reply>> {
        let runtime = self.runtime.as_ref().context("the store is closed")?;
        let run = || {
            let answers = stream::iter(ops).map(|op| self.store.run(op)).buffered(AT_ONCE);
            runtime.block_on(answers.try_collect())
        };
        // On a thread of its own, since the caller may be inside a runtime.
        let answers = std::thread::scope(|scope| scope.spawn(run).join());
        answers.map_err(|_| anyhow!("the store has failed"))?.map_err(anyhow::Error::msg)
    }
}

impl Drop for LedgerStore {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
