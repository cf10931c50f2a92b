//! Reads all stored state slowly, to find damage while the other replicas can still repair it. A
//! pass begins at each start, unless one was under way, and then rarely.
//!
//! Reads find damage one run at a time, so a repair says nothing of the rest. A replica that has shown
//! damage is therefore a *suspect* until all of it has been read, which goes ahead of the pass.

use std::collections::BTreeMap;

use super::RaftHost;
use crate::context::Context;
use crate::disk::{LogOp, Slot};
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
    /// How far each suspect has been read.
    suspects: BTreeMap<(ShardId, Slot), Cursor>,
    suspect_due_ms: u64,
    /// The suspect that the read under way is of.
    reading: Option<(ShardId, Slot)>,
    /// The damaged runs that were found since there was last no suspect.
    finds: u64,
}

impl Scrub {
    pub(super) fn load(disk: &Disk) -> Self {
        Self::new(disk.log.get(NODE_SLOT, SCRUB_KEY).and_then(|it| stored::decode(&it).ok()))
    }

    pub(super) fn new(saved: Option<(ShardId, Cursor)>) -> Self {
        let at = saved.unwrap_or((0, Cursor::START));
        Self {
            is_saved: at != (0, Cursor::START),
            at,
            due_ms: 0,
            unsaved_chunks: 0,
            suspects: BTreeMap::new(),
            suspect_due_ms: 0,
            reading: None,
            finds: 0,
        }
    }
}

impl<M: Machine> RaftHost<M> {
    /// The shards whose replicas have damaged history, or may have more than was repaired.
    pub(super) fn damaged_histories(&self) -> impl Iterator<Item = ShardId> {
        let damaged = self.groups.iter().filter(|(shard, group)| {
            group.kv.damage().is_some()
                || self.scrub.suspects.contains_key(&(**shard, group.kv.slot()))
        });
        damaged.map(|(shard, _)| *shard)
    }

    /// Files that are gone or cut short show at once, however far off the pass is.
    pub(super) fn check_files(&mut self, cx: &mut Context<M>, shard: ShardId, slot: Slot) {
        if cx.shared.disk.state.is_cut_short(slot) != Ok(false) {
            tracing::warn!(shard, "a replica's files of history may not be whole, so it is read");
            self.scrub.suspects.insert((shard, slot), Cursor::START);
        }
    }

    /// One damaged run casts doubt on its replica, and a second one on the whole disk.
    pub(super) fn suspect(&mut self, damaged: ShardId) {
        self.scrub.finds += 1;
        for (&shard, group) in &self.groups {
            if shard == damaged || self.scrub.finds == 2 {
                self.scrub.suspects.entry((shard, group.kv.slot())).or_insert(Cursor::START);
            }
        }
    }

    pub(super) fn next_scrub(&mut self, cx: &mut Context<M>) -> Option<Work> {
        let (scrub, groups) = (&mut self.scrub, &self.groups);
        let before = scrub.suspects.len();
        scrub.suspects.retain(|(shard, slot), _| {
            groups.get(shard).is_some_and(|group| group.kv.slot() == *slot && !group.voting_damaged)
        });
        if scrub.suspects.len() < before {
            // No later read may come to end the failure of one that is gone.
            self.storage.scrub_fails_since_ms = None;
        }
        if scrub.suspects.is_empty() {
            scrub.finds = 0;
        }
        let mut suspects = scrub.suspects.iter().map(|(at, from)| (at, from, &groups[&at.0].kv));
        if let Some((at, from, kv)) = suspects.find(|(_, _, kv)| kv.damage().is_none()) {
            scrub.reading = (cx.now_ms >= scrub.suspect_due_ms).then_some(*at);
            return scrub.reading.map(|_| Work::Scrub(kv.pin_flushed(), from.clone()));
        }
        if cx.now_ms < self.scrub.due_ms {
            return None;
        }
        let mut rest = self.groups.range(self.scrub.at.0..);
        let Some((&shard, group)) = rest.find(|(_, group)| !group.voting_damaged) else {
            self.end_scrub(cx);
            return None;
        };
        if shard != self.scrub.at.0 {
            self.scrub.at = (shard, Cursor::START);
        }
        let from = self.scrub.at.1.clone();
        group.kv.damage().is_none().then(|| Work::Scrub(group.kv.pin_flushed(), from))
    }

    /// The replica has noted any damage itself. The same place is read again once that is repaired.
    pub(super) fn scrubbed(
        &mut self,
        cx: &mut Context<M>,
        result: Result<Option<Cursor>, DiskError>,
    ) {
        let (shard, scrub) = (self.scrub.at.0, &mut self.scrub);
        let failing_since_ms = self.storage.scrub_fails_since_ms.take();
        let suspect = scrub.reading.take();
        match (result, suspect) {
            (Ok(Some(next)), Some(suspect)) => {
                scrub.suspects.entry(suspect).and_modify(|from| *from = next);
                scrub.suspect_due_ms = cx.now_ms + GAP_MS;
            }
            (Ok(Some(next)), None) => {
                (scrub.at.1, scrub.due_ms) = (next, cx.now_ms + GAP_MS);
                scrub.unsaved_chunks += 1;
                if scrub.unsaved_chunks == SAVE_EVERY {
                    self.save_scrub(cx);
                }
            }
            (Err(DiskError::DamagedRecords { .. }), _) => {}
            (Err(error @ (DiskError::Failed(_) | DiskError::Full)), _) => {
                scrub.suspect_due_ms = cx.now_ms + GAP_MS;
                scrub.due_ms = scrub.due_ms.max(scrub.suspect_due_ms);
                let shard = suspect.map_or(shard, |(shard, _)| shard);
                self.storage.scrub_fails_since_ms = failing_since_ms.or_else(|| {
                    tracing::warn!(shard, %error, "the scrub can't read a replica");
                    Some(cx.now_ms)
                });
            }
            (_, Some(suspect)) => drop(scrub.suspects.remove(&suspect)),
            (_, None) => match shard.checked_add(1) {
                Some(next) => scrub.at = (next, Cursor::START),
                None => self.end_scrub(cx),
            },
        }
    }

    fn end_scrub(&mut self, cx: &mut Context<M>) {
        self.storage.scrub_fails_since_ms = None;
        self.scrub.at = (0, Cursor::START);
        self.scrub.due_ms = cx.now_ms + cx.control.config.tuning.scrub_every_ms;
        self.scrub.unsaved_chunks = 0;
        if self.scrub.is_saved {
            self.save_scrub(cx);
        }
    }

    fn save_scrub(&mut self, cx: &mut Context<M>) {
        (self.scrub.is_saved, self.scrub.unsaved_chunks) = (self.scrub.at != (0, Cursor::START), 0);
        cx.shared.log.ops.push(LogOp::Put(NODE_SLOT, SCRUB_KEY, stored::encode(&self.scrub.at)));
    }
}
