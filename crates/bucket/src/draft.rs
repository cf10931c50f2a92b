//! Trying writes out on a store, which never sees them.

use std::sync::{Mutex, PoisonError};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use lanternpost_backup::{MemoryStore, Op, Reply};

use crate::Objects;

/// A store as it would be after what is put here. It deletes nothing there.
pub(crate) struct Draft<'a> {
    store: &'a dyn Objects,
    added: Mutex<MemoryStore>,
}

impl<'a> Draft<'a> {
    /// One with nothing added.
    pub fn of(store: &'a dyn Objects) -> Self {
        Self { store, added: Mutex::default() }
    }
}

impl Objects for Draft<'_> {
    fn run(&self, op: Op) -> BoxFuture<'_, Result<Reply, String>> {
        let own = self.added.lock().unwrap_or_else(PoisonError::into_inner).run(&op);
        let answer = async move {
            let mut names = match own {
                Reply::Object(None) => return self.store.run(op).await,
                Reply::Names(names) => names,
                own => return Ok(own),
            };
            let most = if matches!(op, Op::First { .. }) { 1 } else { usize::MAX };
            let Reply::Names(stored) = self.store.run(op).await? else {
                return Err("the store's answer makes no sense".into());
            };
            names.extend(stored);
            names.sort_unstable();
            names.dedup();
            names.truncate(most);
            Ok(Reply::Names(names))
        };
        answer.boxed()
    }
}
