//! Streaming a shard to a replica that can't catch up from the log.
//!
//! One chunk of a copy is in flight at a time, so memory is bounded whatever the shard's size.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::RngExt;

use super::Host;
use super::scrub::SCRUB;
use crate::disk::{Slot, View};
use crate::frame::{Chunk, Item};
use crate::job::{CHUNK_BYTES, Work};
use crate::stored::{self, Checkpoint, ReplicaId, ReplicaRecord, added_at, node_of};
use crate::{DiskError, Machine, NodeId, ShardId};

const MAX_SENDING: usize = 4;
const MAX_RECEIVING: usize = 8;
/// A copy that makes no progress for this long is given up.
const PATIENCE_MS: u64 = 30_000;

#[derive(Default)]
pub(super) struct Copies {
    sending: BTreeMap<u64, Sending>,
    receiving: BTreeMap<ShardId, Receiving>,
    /// What may still be sent under the rate limit.
    allowance_bytes: i64,
    pub sent_bytes: u64,
}

struct Sending {
    shard: ShardId,
    to: ReplicaId,
    term: u64,
    checkpoint: Checkpoint,
    /// The rest of the shard, unless a job has it or it is used up.
    view: Option<View>,
    chunks: u64,
    awaits_answer: bool,
    active_ms: u64,
}

struct Receiving {
    from: NodeId,
    id: ReplicaId,
    copy: u64,
    slot: Slot,
    chunks: u64,
    checkpoint: Option<Checkpoint>,
    active_ms: u64,
}

impl Copies {
    pub(super) fn is_sending(&self, shard: ShardId) -> bool {
        self.sending.values().any(|copy| copy.shard == shard)
    }
}

impl<M: Machine> Host<M> {
    pub(super) fn tick_copies(&mut self) {
        let (cx, copies) = (&mut self.cx, &mut self.copies);
        let refill_bytes = (cx.config.tuning.copy_bytes_per_s * cx.tick_ms() / 1_000).max(1) as i64;
        copies.allowance_bytes =
            (copies.allowance_bytes + refill_bytes).min(refill_bytes.max(CHUNK_BYTES as i64));
        // A link that has broken since the last step may have lost it.
        let is_alive = |node, active_ms: u64| {
            cx.links.up(node).is_some_and(|peer| peer.since_ms <= active_ms)
                && cx.now_ms < active_ms + PATIENCE_MS
        };
        copies.sending.retain(|_, copy| {
            let is_leading = self.groups.get(&copy.shard).is_some_and(|group| {
                group.is_leader()
                    && group.term() == copy.term
                    && group.applied.members.all().any(|id| id == copy.to)
            });
            is_leading && is_alive(node_of(copy.to), copy.active_ms)
        });
        for (_, copy) in
            copies.receiving.extract_if(.., |_, copy| !is_alive(copy.from, copy.active_ms))
        {
            self.storage.erase(copy.slot);
        }
        for (&shard, group) in &mut self.groups {
            if copies.sending.len() < MAX_SENDING
                && let Some(to) = group.needs_copy()
                && cx.links.up(node_of(to)).is_some_and(|peer| !peer.beat.disk_full)
                && !copies.is_sending(shard)
            {
                let (checkpoint, view) = group.pin();
                let (term, view) = (group.term(), Some(view));
                let copy = Sending {
                    shard,
                    to,
                    term,
                    checkpoint,
                    view,
                    chunks: 0,
                    awaits_answer: false,
                    active_ms: cx.now_ms,
                };
                copies.sending.insert(cx.rng.random_range(SCRUB + 1..=u64::MAX), copy);
            }
        }
    }

    /// The next chunk to read, for a copy or else for the scrub.
    pub(super) fn next_read(&mut self) -> Option<Work> {
        let is_ready =
            |sending: &Sending| !sending.awaits_answer && self.copies.allowance_bytes > 0;
        let ready = self.copies.sending.iter().filter(|(_, sending)| is_ready(sending));
        let Some((&copy, _)) = ready.min_by_key(|(_, sending)| sending.active_ms) else {
            return self.next_scrub();
        };
        Some(Work::Read { copy, view: self.copies.sending.get_mut(&copy)?.view.take()? })
    }

    pub(super) fn chunk_read(
        &mut self,
        copy: u64,
        result: Result<(Bytes, Option<View>), DiskError>,
    ) {
        if copy == SCRUB {
            return self.scrubbed(result.map(|(_, rest)| rest));
        }
        let Some(mut sending) = self.copies.sending.remove(&copy) else { return };
        let (shard, to) = (sending.shard, sending.to);
        let pieces;
        (pieces, sending.view) = match result {
            Ok(read) => read,
            Err(DiskError::Failed(_)) => return,
            Err(error) => {
                tracing::error!(shard, %error, "a replica can't be read for a copy");
                return self.with_group(shard, |group, _| group.kv.mark_lost());
            }
        };
        self.copies.allowance_bytes -= pieces.len() as i64;
        self.copies.sent_bytes += pieces.len() as u64;
        let checkpoint = sending.view.is_none().then(|| sending.checkpoint.clone());
        let chunk = Chunk { shard, to, copy, number: sending.chunks, pieces, checkpoint };
        self.cx.links.send(node_of(to), &Item::Chunk(Box::new(chunk)));
        sending.chunks += 1;
        sending.awaits_answer = true;
        self.copies.sending.insert(copy, sending);
    }

    pub(super) fn take_chunk_answer(&mut self, copy: u64, is_stored: bool) {
        let Some(sending) = self.copies.sending.remove(&copy).filter(|_| is_stored) else { return };
        if sending.view.is_some() {
            self.copies.sending.insert(
                copy,
                Sending { awaits_answer: false, active_ms: self.cx.now_ms, ..sending },
            );
        } else {
            self.with_group(sending.shard, |group, _| {
                if group.term() == sending.term {
                    group.copied(sending.to, sending.checkpoint.at.index);
                }
            });
        }
    }

    pub(super) fn take_chunk(&mut self, from: NodeId, chunk: Chunk) {
        let Chunk { shard, to: id, copy, number, pieces, checkpoint } = chunk;
        let receiving = &mut self.copies.receiving;
        if number == 0 {
            receiving.remove(&shard).into_iter().for_each(|old| self.storage.erase(old.slot));
            if receiving.len() < MAX_RECEIVING && !self.cx.disk_full {
                let slot = self.storage.new_slot();
                receiving.insert(
                    shard,
                    Receiving { from, id, copy, slot, chunks: 0, checkpoint: None, active_ms: 0 },
                );
            }
        }
        let Some(current) = receiving
            .get_mut(&shard)
            .filter(|current| (current.copy, current.chunks) == (copy, number))
        else {
            return self.cx.links.send(from, &Item::ChunkAnswer(copy, false));
        };
        let encoded = checkpoint.as_ref().map(|checkpoint| stored::encode(checkpoint).into());
        (current.chunks, current.checkpoint, current.active_ms) =
            (number + 1, checkpoint, self.cx.now_ms);
        self.storage.chores.push_back(Work::Receive {
            slot: current.slot,
            pieces,
            checkpoint: encoded,
        });
    }

    pub(super) fn chunk_stored(&mut self, slot: Slot, is_stored: bool) {
        let Some((shard, mut copy)) =
            self.copies.receiving.extract_if(.., |_, copy| copy.slot == slot).next()
        else {
            return;
        };
        self.cx.links.send(copy.from, &Item::ChunkAnswer(copy.copy, is_stored));
        match copy.checkpoint.take() {
            _ if !is_stored => self.storage.erase(slot),
            Some(checkpoint) => self.install(shard, copy.id, slot, checkpoint),
            None => drop(self.copies.receiving.insert(shard, copy)),
        }
    }

    /// Switches to a whole copy, unless the node has something newer.
    fn install(&mut self, shard: ShardId, id: ReplicaId, slot: Slot, base: Checkpoint) {
        let mut record = ReplicaRecord::new(shard, id, base);
        let mut doubt = None;
        if let Some(old) = self.groups.get(&shard) {
            if added_at(old.record.id) > added_at(id)
                || old.record.id == id && old.holds(record.trimmed)
            {
                return self.storage.erase(slot);
            }
            if old.record.id == id {
                // The same replica goes on, with the promises that it has made.
                (record.term, record.vote) = old.promises();
                doubt = Some(old.doubt.clone());
            }
        }
        self.open_group(slot, record);
        if let Some(doubt) = doubt {
            self.with_group(shard, |group, cx| group.inherit(cx, doubt));
        }
        self.must_review = true;
    }
}
