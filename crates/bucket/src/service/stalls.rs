//! Each job that is held up keeps its own cause, so that no other's success hides it.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::BucketService;

/// The jobs that are held up, in the order in which they came to be.
#[derive(Default)]
pub(super) struct Stalls(Mutex<BTreeMap<u64, Entry>>);

struct Entry {
    /// By the node's steady clock.
    since_ms: u64,
    cause: String,
}

impl Stalls {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<u64, Entry>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The cause of the oldest, and since when it has lasted.
    pub fn oldest(&self) -> Option<(String, u64)> {
        self.lock().values().next().map(|it| (it.cause.clone(), it.since_ms))
    }
}

/// One job's entry, from its first failure until this is dropped.
pub(super) struct Stall<'a> {
    service: &'a BucketService,
    key: Option<u64>,
}

impl BucketService {
    pub(super) fn stall(&self) -> Stall<'_> {
        Stall { service: self, key: None }
    }
}

impl Stall<'_> {
    pub fn note(&mut self, cause: String) {
        let since_ms = self.service.state().time.steady_ms;
        let mut all = self.service.stalls.lock();
        if all.is_empty() {
            tracing::warn!("the backup in the bucket is held up: {cause}");
        }
        let key = *self.key.get_or_insert_with(|| all.keys().next_back().map_or(0, |it| it + 1));
        all.entry(key).or_insert(Entry { since_ms, cause: String::new() }).cause = cause;
    }

    /// The job has got further.
    pub fn end(&mut self) {
        if let Some(key) = self.key.take() {
            self.service.stalls.lock().remove(&key);
        }
    }
}

impl Drop for Stall<'_> {
    fn drop(&mut self) {
        self.end();
    }
}
