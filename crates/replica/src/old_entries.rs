//! Reads entries back from the log, for a follower that is behind.

use std::ops::Range;

use raft::eraftpb::Entry;

use crate::disk::{LogStore, Slot};

/// About the most that one message carries, and so the most that is read back at once.
pub(crate) const MESSAGE_BYTES: usize = 128 << 10;

/// Entries that are no longer cached. None are there until they are read, or if that fails.
pub(crate) struct OldEntries {
    pub slot: Slot,
    pub indexes: Range<u64>,
    pub entries: Vec<Entry>,
}

impl OldEntries {
    /// Waits for the disk.
    pub(crate) fn read(self, store: &dyn LogStore) -> Self {
        let entries = store.entries(self.slot, self.indexes.clone(), MESSAGE_BYTES);
        Self { entries: entries.unwrap_or_default(), ..self }
    }
}
