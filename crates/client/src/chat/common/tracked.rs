//! A stored row that knows when it has to be written again.

use std::ops::{Deref, DerefMut};

use serde::Serialize;

use crate::storage::{Db, Key};

/// Any mutable use of the value counts as a change.
pub struct Tracked<T> {
    value: T,
    is_stored: bool,
    is_changed: bool,
}

impl<T: Serialize> Tracked<T> {
    /// The `stored` row, or else `blank`, which is written only once it changes.
    pub fn new(stored: Option<T>, blank: impl FnOnce() -> T) -> Self {
        Self { is_stored: stored.is_some(), value: stored.unwrap_or_else(blank), is_changed: false }
    }

    /// Whether the row is stored, or will be by the end of this batch.
    pub fn exists(&self) -> bool {
        self.is_stored || self.is_changed
    }

    pub fn is_changed(&self) -> bool {
        self.is_changed
    }

    pub fn save(&mut self, db: &mut Db, key: impl FnOnce() -> Key) {
        if std::mem::take(&mut self.is_changed) {
            db.put(key(), &self.value);
            self.is_stored = true;
        }
    }
}

impl<T> Deref for Tracked<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Tracked<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.is_changed = true;
        &mut self.value
    }
}
