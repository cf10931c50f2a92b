//! Reads all stored state slowly, to find damage while the other replicas can still repair it. A
//! pass begins at each start, unless one was under way, and then rarely.

use super::Host;
use crate::disk::LogOp;
use crate::job::Work;
use crate::stored::{self, NODE_SLOT, SCRUB_KEY};
use crate::transfer::Cursor;
use crate::{Disk, DiskError, Machine, ShardId};

/// One chunk is read this often, which is about 10 MB/s.
const GAP_MS: u64 = 100;
/// Its place is saved after this many chunks.
const SAVE_EVERY: u32 = 64;

pub(super) struct Scrub {
    /// Where the pass goes on.
    at: (ShardId, Cursor),
    due_ms: u64,
    unsaved_chunks: u32,
    /// The log holds a place other than the start.
    is_saved: bool,
}

impl Scrub {
    pub(super) fn load(disk: &Disk) -> Self {
        let saved = disk.log.get(NODE_SLOT, SCRUB_KEY).and_then(|it| stored::decode(&it).ok());
        let at = saved.unwrap_or((0, Cursor::START));
        Self { is_saved: at != (0, Cursor::START), at, due_ms: 0, unsaved_chunks: 0 }
    }
}

impl<M: Machine> Host<M> {
    pub(super) fn next_scrub(&mut self) -> Option<Work> {
        if self.cx.now_ms < self.scrub.due_ms {
            return None;
        }
        let mut rest = self.groups.range(self.scrub.at.0..);
        let Some((&shard, group)) = rest.find(|(_, group)| !group.limping) else {
            self.end_scrub();
            return None;
        };
        if shard != self.scrub.at.0 {
            self.scrub.at = (shard, Cursor::START);
        }
        let from = self.scrub.at.1.clone();
        group.kv.damage().is_none().then(|| Work::Scrub(group.kv.pin_flushed(), from))
    }

    /// The replica has noted any damage itself. The same place is read again once that is repaired.
    pub(super) fn scrubbed(&mut self, result: Result<Option<Cursor>, DiskError>) {
        let (shard, scrub) = (self.scrub.at.0, &mut self.scrub);
        let failing_since_ms = self.storage.scrub_fails_since_ms.take();
        match (result, shard.checked_add(1)) {
            (Ok(Some(next)), _) => {
                (scrub.at.1, scrub.due_ms) = (next, self.cx.now_ms + GAP_MS);
                scrub.unsaved_chunks += 1;
                if scrub.unsaved_chunks == SAVE_EVERY {
                    self.save_scrub();
                }
            }
            (Err(DiskError::DamagedRecords { .. }), _) => {}
            (Err(error @ (DiskError::Failed(_) | DiskError::Full)), _) => {
                scrub.due_ms = self.cx.now_ms + GAP_MS;
                self.storage.scrub_fails_since_ms = failing_since_ms.or_else(|| {
                    tracing::warn!(shard, %error, "the scrub can't read a replica");
                    Some(self.cx.now_ms)
                });
            }
            (_, Some(next)) => scrub.at = (next, Cursor::START),
            (_, None) => self.end_scrub(),
        }
    }

    fn end_scrub(&mut self) {
        self.storage.scrub_fails_since_ms = None;
        self.scrub.at = (0, Cursor::START);
        self.scrub.due_ms = self.cx.now_ms + self.cx.config.tuning.scrub_every_ms;
        self.scrub.unsaved_chunks = 0;
        if self.scrub.is_saved {
            self.save_scrub();
        }
    }

    fn save_scrub(&mut self) {
        (self.scrub.is_saved, self.scrub.unsaved_chunks) = (self.scrub.at != (0, Cursor::START), 0);
        self.cx.ops.push(LogOp::Put(NODE_SLOT, SCRUB_KEY, stored::encode(&self.scrub.at)));
    }
}
