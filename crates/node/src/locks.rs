//! Locks around what a node's threads share.

use std::sync::{Mutex, MutexGuard, PoisonError};

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Moves `batch` to the end of `queue`.
pub(crate) fn append<T>(queue: &Mutex<Vec<T>>, batch: &mut Vec<T>) {
    match &mut *lock(queue) {
        empty if empty.is_empty() => std::mem::swap(empty, batch),
        queue => queue.append(batch),
    }
}
