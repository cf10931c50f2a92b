//! The authors that recent messages refer to.
//!
//! A record names its author only once an epoch, and later ones point back at it. Following each
//! pointer on disk would cost more than the rest of a short page.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use quick_cache::unsync::Cache;

use super::shelf::{Author, Shelf};

/// An author, its place, and the cache's own bookkeeping, which includes places that it has evicted.
const ENTRY_BYTES: usize = 224;

type Named = Cache<(u64, u64), Author>;

/// Authors by the place of the record that names them. History never changes, so none goes stale.
#[derive(Clone)]
pub(super) struct Authors(Arc<Mutex<Named>>);

impl Authors {
    pub fn new(budget_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(Cache::new(budget_bytes / ENTRY_BYTES))))
    }

    pub fn resize(&self, budget_bytes: usize) {
        self.named().set_capacity((budget_bytes / ENTRY_BYTES) as u64);
    }

    pub fn get(&self, shelf: Shelf, seq: u64) -> Option<Author> {
        self.named().get(&(shelf.0, seq)).copied()
    }

    pub fn keep(&self, shelf: Shelf, seq: u64, author: Author) {
        let mut named = self.named();
        if named.get(&(shelf.0, seq)).is_none() {
            named.insert((shelf.0, seq), author);
        }
    }

    fn named(&self) -> MutexGuard<'_, Named> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
