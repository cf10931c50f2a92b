//! Background writes reach the disk in small steps. Synced whole, they would hold up the log's own syncs.

use std::fs::File;
use std::io;
use std::path::PathBuf;

use lsm_tree::SequenceNumberCounter;

use super::FSYNC;

/// How much is written between syncs.
pub(super) const STEP_BYTES: usize = 256 << 10;
/// A table that is being written is among so many of the newest, since others are made beside it.
const NEWEST_TABLES: u64 = 3;

/// Paces the tables that `lsm-tree` writes. It gives out no file, so they are opened again by name.
#[derive(Clone)]
pub(super) struct TablePacer {
    folder: PathBuf,
    next_id: SequenceNumberCounter,
    unsynced_bytes: usize,
    /// The newest tables at the last step, each with its length.
    synced: Vec<(u64, u64)>,
}

impl TablePacer {
    pub(super) fn new(folder: PathBuf, next_id: SequenceNumberCounter) -> Self {
        Self { folder, next_id, unsynced_bytes: 0, synced: Vec::new() }
    }

    /// Counts bytes that go into a table, and syncs that if they complete a step.
    pub(super) fn count(&mut self, bytes: usize) -> io::Result<()> {
        self.unsynced_bytes += bytes;
        if self.unsynced_bytes < STEP_BYTES || !FSYNC {
            return Ok(());
        }
        self.unsynced_bytes = 0;
        let (next, earlier) = (self.next_id.get(), std::mem::take(&mut self.synced));
        for id in next.saturating_sub(NEWEST_TABLES)..next {
            // One that can't be opened is gone, or else is synced at its end.
            let Ok(file) = File::open(self.folder.join(id.to_string())) else { continue };
            let table = (id, file.metadata()?.len());
            if !earlier.contains(&table) {
                file.sync_data()?;
            }
            self.synced.push(table);
        }
        Ok(())
    }
}
