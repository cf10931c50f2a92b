//! The turn to switch the tree to a new manifest.
//!
//! `lsm-tree` syncs a manifest after switching to it, and forgets it if that fails. Its next write
//! would empty the very file that is in use. So whoever has failed looks at the disk before the next
//! may begin. A compaction gives its turn back while it merges, or flushes would wait for all of it.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, ThreadId};

use lsm_tree::compaction::filter::{CompactionFilter, Context, Factory, ItemAccessor, Verdict};

use super::DiskError;
use super::paced::TablePacer;

#[derive(Clone, Default)]
pub(super) struct Turn(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    holder: Option<ThreadId>,
    is_closed: bool,
    pacer: Option<TablePacer>,
}

/// Watches one merge.
struct Merge(Turn, Option<TablePacer>);

impl Turn {
    /// Runs `work` in its turn.
    pub(super) fn during<T>(
        &self,
        work: impl FnOnce() -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        self.take()?;
        let outcome = catch_unwind(AssertUnwindSafe(work));
        self.give_back();
        outcome.unwrap_or_else(|stop| Err(*stop.downcast().unwrap_or_else(|it| resume_unwind(it))))
    }

    /// Has later merges paced.
    pub(super) fn pace_by(&self, pacer: TablePacer) {
        self.state().pacer = Some(pacer);
    }

    /// Gives no one another turn.
    pub(super) fn close(&self) -> DiskError {
        self.state().is_closed = true;
        closed()
    }

    fn take(&self) -> Result<(), DiskError> {
        let free = self.0.1.wait_while(self.state(), |state| state.holder.is_some());
        let mut state = free.unwrap_or_else(PoisonError::into_inner);
        if state.is_closed {
            return Err(closed());
        }
        state.holder = Some(thread::current().id());
        Ok(())
    }

    fn give_back(&self) {
        self.state().holder.take_if(|holder| *holder == thread::current().id());
        self.0.1.notify_all();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn closed() -> DiskError {
    DiskError::Failed("the tree's manifest could not be synced".into())
}

/// A filter is all that `lsm-tree` tells when a merge begins and ends.
impl Factory for Turn {
    fn name(&self) -> &str {
        "turn"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        self.give_back();
        Box::new(Merge(self.clone(), self.state().pacer.clone()))
    }
}

impl CompactionFilter for Merge {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        if let Some(pacer) = &mut self.1 {
            pacer.count(item.key().len() + item.value()?.len())?;
        }
        Ok(Verdict::Keep)
    }

    /// It can return no error, so it unwinds to [`Turn::during`]. The library holds no lock here.
    fn finish(self: Box<Self>) {
        self.0.take().unwrap_or_else(|error| resume_unwind(Box::new(error)));
    }
}
