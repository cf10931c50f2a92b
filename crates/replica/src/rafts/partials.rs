//! Receiving a copy of a shard.
//!
//! It goes into a *partial* slot, which no replica uses. That slot starts as whatever the node has of
//! the shard, and it outlasts senders and restarts until the copy is whole.
//!
//! A copy goes on only while the rest of it fits, beside the rest of the others. Otherwise its slot is
//! erased, and offers of its shard are refused until there is room.

use std::collections::{BTreeMap, BTreeSet};

use super::RaftHost;
use crate::context::Context;
use crate::disk::{LogOp, Slot, StateWrite, Steps};
use crate::frame::{Chunk, ChunkAnswer, ChunkBody, Item};
use crate::job::{Received, Work};
use crate::room::{Need, Room};
use crate::stored::{self, Checkpoint, PARTIAL_KEY, Position, ReplicaId, ReplicaRecord, added_at};
use crate::transfer::{Cursor, Part};
use crate::{DiskError, Machine, NodeId, NodeState, ShardId};

const MAX_RECEIVING: usize = 8;

#[derive(Default)]
pub(super) struct Partials {
    held: BTreeMap<ShardId, Partial>,
    /// Shards whose replicas here have turned out to be nothing to build on.
    unusable: BTreeSet<ShardId>,
    /// Until then, slots are kept even of shards that the map gives to others.
    keep_until_ms: u64,
    /// The slots that parts are being stored in, each with whether the last part is among them.
    storing: BTreeMap<Slot, bool>,
    storing_bytes: u64,
    /// The shards whose copies did not fit, each with the room that it needs at least, and how far
    /// the node's replica had come, if it has one.
    too_large: BTreeMap<ShardId, (u64, Option<Position>)>,
}

struct Partial {
    slot: Slot,
    /// It may be changed once this write to the log is durable. `None` while it is being duplicated.
    ready_after: Option<u64>,
    copy: Option<Receiving>,
    /// Parts that have been answered, with their sizes.
    unstored: Vec<(StateWrite, u64)>,
    /// The size of all the parts that it has taken since the node started.
    taken_bytes: u64,
    reached: Option<Reached>,
    active_ms: u64,
}

/// All before `next` is as it was after so many commands.
struct Reached {
    commands: u64,
    next: Cursor,
    /// The round of questions. Only a new one can follow a loss, and give the count another meaning.
    round: u32,
}

struct Receiving {
    from: NodeId,
    id: ReplicaId,
    copy: u64,
    /// The state that the parts so far are of.
    checkpoint: Option<Checkpoint>,
    /// What has arrived of a part that takes several frames.
    front: Vec<u8>,
    /// One that has yet to be looked at.
    part: Option<Box<(Part, Checkpoint)>>,
    /// About how much is yet to come, once a part has said so.
    due_bytes: Option<u64>,
}

impl<M: Machine> RaftHost<M> {
    /// Takes up a partial slot that the log names.
    pub(super) fn load_partial(&mut self, cx: &mut Context<M>, shard: ShardId, slot: Slot) {
        let partial = Partial::new(slot, Some(0), 0);
        if let Some(older) = self.partials.held.insert(shard, partial) {
            self.discard(cx, older.slot);
        }
    }

    /// Keeps the data of a replica that has been removed, in case the shard comes back.
    pub(super) fn keep_as_partial(&mut self, cx: &mut Context<M>, shard: ShardId, slot: Slot) {
        if self.partials.held.contains_key(&shard) {
            return self.discard(cx, slot);
        }
        cx.shared.log.ops.push(LogOp::Remove(slot));
        self.name_partial(cx, shard, slot, cx.shared.log.next_write);
    }

    fn name_partial(&mut self, cx: &mut Context<M>, shard: ShardId, slot: Slot, ready_after: u64) {
        cx.shared.log.ops.push(LogOp::Put(slot, PARTIAL_KEY, stored::encode(&shard)));
        self.partials.held.insert(shard, Partial::new(slot, Some(ready_after), cx.now_ms));
    }

    /// Its sender is told, since that copies the shard to no one else while it awaits an answer.
    fn drop_partial(&mut self, cx: &mut Context<M>, shard: ShardId) {
        let Some(partial) = self.partials.held.remove(&shard) else { return };
        if let Some(Receiving { from, copy, .. }) = partial.copy {
            cx.send(from, &Item::ChunkAnswer(copy, Box::new(ChunkAnswer::Refused)));
        }
        self.discard(cx, partial.slot);
    }

    /// Erases the unfinished copies whose space is needed.
    pub(super) fn evict_partials(&mut self, cx: &mut Context<M>, room: Room) {
        let named = self.partials.held.iter().filter(|(_, it)| it.ready_after.is_some());
        let shards = named.map(|(shard, _)| *shard).filter(|it| !room.keeps_copy(need(cx, *it)));
        for shard in Vec::from_iter(shards) {
            self.drop_for_room(cx, shard);
        }
    }

    fn drop_for_room(&mut self, cx: &mut Context<M>, shard: ShardId) {
        let Some(partial) = self.partials.held.get(&shard) else { return };
        let bytes = partial.taken_bytes.saturating_add(partial.due_bytes());
        tracing::warn!(shard, bytes, "the disk has no room for a copy");
        self.note_too_large(shard, bytes);
        self.drop_partial(cx, shard);
    }

    fn note_too_large(&mut self, shard: ShardId, bytes: u64) {
        self.partials
            .too_large
            .insert(shard, (bytes, self.groups.get(&shard).map(|it| it.replica.last())));
    }

    /// The shards whose copies did not fit, and whose replicas have got no further since.
    pub(super) fn cramped(&self) -> impl Iterator<Item = ShardId> {
        let is_stuck =
            |shard, last| self.groups.get(shard).is_none_or(|it| Some(it.replica.last()) == last);
        let refused = self.partials.too_large.iter();
        refused.filter(move |(shard, (_, last))| is_stuck(shard, *last)).map(|(shard, _)| *shard)
    }

    /// Whether so much more of a shard fits, beside all that the copies under way are yet to store.
    fn fits_copy(&self, cx: &Context<M>, shard: ShardId, bytes: u64) -> bool {
        let due = self.partials.held.values().map(Partial::due_bytes);
        let unstored = [self.partials.unstored_bytes(), self.partials.storing_bytes];
        let bytes = due.chain(unstored).fold(bytes, u64::saturating_add);
        self.storage.room(cx).is_some_and(|room| room.fits_copies(bytes, need(cx, shard)))
    }

    pub fn tick_partials(&mut self, cx: &mut Context<M>) {
        let (now_ms, patience_ms) = (cx.now_ms, cx.control.config.tuning.replace_after_ms);
        let me = cx.control.map().and_then(|map| map.nodes.get(&cx.control.me()));
        if me.is_some_and(|me| me.state == NodeState::Dead) {
            // Its shards may come back only once other nodes have returned too.
            self.partials.keep_until_ms = now_ms + patience_ms;
        }
        for (shard, mut partial) in std::mem::take(&mut self.partials.held) {
            partial
                .copy
                .take_if(|copy| !self.is_copy_alive(cx.control, copy.from, partial.active_ms));
            let is_wanted = match self.groups.contains_key(&shard) {
                // The replica may have caught up from another leader's log.
                true => now_ms < partial.active_ms + patience_ms,
                false => {
                    now_ms < self.partials.keep_until_ms
                        || cx.control.homes(shard).contains(&cx.control.me())
                }
            };
            if is_wanted || partial.copy.is_some() || partial.ready_after.is_none() {
                self.partials.held.insert(shard, partial);
            } else {
                self.discard(cx, partial.slot);
            }
        }
    }

    pub(super) fn take_chunk(
        &mut self,
        cx: &mut Context<M>,
        from: NodeId,
        Chunk { shard, to, copy, body }: Chunk,
    ) {
        if matches!(body, ChunkBody::Offer | ChunkBody::OfferOf(_)) {
            let (checkpoint, front, part, due_bytes) = Default::default();
            let offered = Receiving { from, id: to, copy, checkpoint, front, part, due_bytes };
            self.take_offer(cx, shard, offered);
        }
        let refuse = Item::ChunkAnswer(copy, Box::new(ChunkAnswer::Refused));
        let Some(Partial { slot, copy: Some(current), reached, active_ms, .. }) =
            self.partials.held.get_mut(&shard).filter(|it| it.is_receiving(copy))
        else {
            return cx.send(from, &refuse);
        };
        *active_ms = cx.now_ms;
        match body {
            ChunkBody::Offer | ChunkBody::OfferOf(_) => {
                reached.take_if(|it| {
                    it.round != cx.control.round
                        || !matches!(body, ChunkBody::OfferOf(commands) if commands == it.commands)
                });
                let from = reached.as_ref().map_or(Cursor::START, |it| it.next.clone());
                self.storage.chores.push_back(Work::Begin { copy, slot: *slot, from });
            }
            ChunkBody::Part(_, checkpoint) if !checkpoint.is_sound() => cx.send(from, &refuse),
            ChunkBody::Front(bytes) => {
                current.front.extend_from_slice(&bytes);
                cx.send(from, &Item::ChunkAnswer(copy, Box::new(ChunkAnswer::More)));
            }
            ChunkBody::Part(mut part, checkpoint) => {
                let checkpoint = *checkpoint;
                if !current.front.is_empty() {
                    current.front.extend_from_slice(&part.pieces);
                    part.pieces = std::mem::take(&mut current.front).into();
                }
                current.checkpoint = Some(checkpoint.clone());
                current.part = Some(Box::new((part, checkpoint)));
            }
            ChunkBody::Diverged => {
                tracing::warn!(
                    shard,
                    "the leader lacks history that is here; copying all of its own"
                );
                self.start_afresh(cx, shard);
            }
        }
    }

    /// Begins to receive, or else prepares to. The sender repeats an offer that was refused.
    fn take_offer(&mut self, cx: &mut Context<M>, shard: ShardId, copy: Receiving) {
        let others = self.partials.held.iter().filter(|(other, _)| **other != shard);
        let busy = others.filter(|(_, it)| it.copy.is_some() || it.ready_after.is_none());
        if cx.control.disk_full || busy.count() >= MAX_RECEIVING {
            return;
        }
        let needed_bytes = self.partials.too_large.remove(&shard).map_or(0, |it| it.0);
        if !self.fits_copy(cx, shard, needed_bytes) {
            self.note_too_large(shard, needed_bytes);
            return;
        }
        if !self.partials.held.contains_key(&shard) {
            let slot = self.storage.new_slot();
            let old =
                self.groups.get(&shard).filter(|it| !it.voting_damaged).map(|it| it.kv.slot());
            let old = old.or_else(|| self.retired.get(&shard)?.salvaged_slot());
            if let Some(old) = old.filter(|_| !self.partials.unusable.contains(&shard)) {
                let steps = cx.shared.disk.state.clone().duplicate(old, slot);
                self.storage.chores.push_back(Work::Duplicate(shard, steps));
                self.partials.held.insert(shard, Partial::new(slot, None, 0));
            } else {
                self.name_partial(cx, shard, slot, 0);
            }
        }
        let is_ready =
            |it: &&mut Partial| it.ready_after.is_some_and(|at| at <= cx.shared.log.mark.writes);
        if let Some(partial) = self.partials.held.get_mut(&shard).filter(is_ready) {
            // A new copy builds on what the disk has, so all of an earlier one must be there.
            let is_stored =
                partial.unstored.is_empty() && !self.partials.storing.contains_key(&partial.slot);
            partial.copy = is_stored.then_some(copy);
        }
    }

    /// The log names a duplicate only once it is complete, since half of one has gaps in its logs.
    pub(super) fn duplicated(
        &mut self,
        cx: &mut Context<M>,
        shard: ShardId,
        result: Result<Option<Steps>, DiskError>,
    ) {
        let Some(slot) = self.partials.held.get(&shard).map(|partial| partial.slot) else { return };
        match result {
            Ok(Some(steps)) => self.storage.chores.push_back(Work::Duplicate(shard, steps)),
            Ok(None) => self.name_partial(cx, shard, slot, 0),
            Err(error) => {
                tracing::warn!(shard, %error, "a copy can't build on the replica that is here");
                self.start_afresh(cx, shard);
            }
        }
    }

    fn start_afresh(&mut self, cx: &mut Context<M>, shard: ShardId) {
        self.partials.unusable.insert(shard);
        self.drop_partial(cx, shard);
    }

    /// The next part to look at, while there is room for its write.
    pub(super) fn next_received(&mut self, cx: &mut Context<M>) -> Option<Work> {
        let has_room = self.partials.unstored_bytes() < cx.control.config.tuning.flush_after_bytes;
        let waiting = self.partials.held.values_mut().filter(|_| has_room);
        let oldest = waiting
            .filter_map(|it| Some((it.slot, it.active_ms, it.copy.as_mut()?)))
            .filter(|(_, _, current)| current.part.is_some())
            .min_by_key(|(_, active_ms, _)| *active_ms);
        let (slot, _, current) = oldest?;
        Some(Work::Receive { copy: current.copy, slot, part: current.part.take()? })
    }

    /// Asks for the next part without waiting for this one to be stored.
    pub(super) fn received(&mut self, cx: &mut Context<M>, copy: u64, received: Option<Received>) {
        let mut partials = self.partials.held.iter_mut();
        let Some((&shard, partial)) = partials.find(|(_, it)| it.is_receiving(copy)) else {
            return;
        };
        let Some(Receiving { from, ref checkpoint, ref mut due_bytes, .. }) = partial.copy else {
            return;
        };
        let answer = match received {
            Some(Received::Sound { write, wants, lacks_bytes }) => {
                let bytes = write.as_ref().map_or(0, |(_, bytes)| *bytes);
                *due_bytes = due_bytes.or(lacks_bytes).map(|due| due.saturating_sub(bytes));
                partial.taken_bytes += bytes;
                if let Some(Checkpoint { commands, .. }) = *checkpoint {
                    let (next, round) =
                        (wants.as_ref().map(|it| it.from.clone()), cx.control.round);
                    partial.reached = next.map(|next| Reached { commands, next, round });
                }
                partial.unstored.extend(write);
                partial.active_ms = cx.now_ms;
                if self.fits_copy(cx, shard, 0) {
                    wants.map(ChunkAnswer::Wants)
                } else {
                    self.drop_for_room(cx, shard);
                    None
                }
            }
            Some(Received::Damaged) => {
                self.start_afresh(cx, shard);
                None
            }
            None => {
                partial.copy = None;
                Some(ChunkAnswer::Refused)
            }
        };
        if let Some(answer) = answer {
            cx.send(from, &Item::ChunkAnswer(copy, Box::new(answer)));
        }
        self.start_storing();
    }

    /// One write takes all the parts that have gathered behind the last, since it costs several syncs
    /// whatever its size.
    fn start_storing(&mut self) {
        let bytes = self.partials.unstored_bytes();
        let mut waiting: Vec<_> =
            self.partials.held.values_mut().filter(|it| !it.unstored.is_empty()).collect();
        if !waiting.is_empty() && self.partials.storing.is_empty() {
            waiting.sort_by_key(|partial| partial.slot);
            let writes = waiting.into_iter().flat_map(|it| std::mem::take(&mut it.unstored));
            let writes: Vec<_> = writes.map(|(write, _)| write).collect();
            self.partials.storing =
                writes.iter().map(|write| (write.slot, write.checkpoint.is_some())).collect();
            self.partials.storing_bytes = bytes;
            self.storage.chores.push_back(Work::Store(writes));
        }
    }

    pub(super) fn parts_stored(&mut self, cx: &mut Context<M>, is_stored: bool) {
        let bytes = std::mem::take(&mut self.partials.storing_bytes);
        self.storage.free_bytes = self.storage.free_bytes.map(|free| free.saturating_sub(bytes));
        for (slot, is_whole) in std::mem::take(&mut self.partials.storing) {
            let partial = self.partials.held.iter_mut().find(|(_, it)| it.slot == slot);
            let Some((&shard, partial)) = partial.filter(|_| is_whole || !is_stored) else {
                continue;
            };
            // Later parts would leave a gap behind those that were not stored.
            partial.unstored.clear();
            partial.reached = None;
            let Some(Receiving { from, id, copy, checkpoint, .. }) = partial.copy.take() else {
                continue;
            };
            let mut answer = ChunkAnswer::Refused;
            if let Some(checkpoint) = checkpoint.filter(|_| is_stored) {
                self.partials.held.remove(&shard);
                self.partials.unusable.remove(&shard);
                self.install(cx, shard, id, slot, checkpoint);
                answer = ChunkAnswer::Whole;
            }
            cx.send(from, &Item::ChunkAnswer(copy, Box::new(answer)));
        }
        self.start_storing();
    }

    /// Switches to a whole copy, unless the node has something newer.
    fn install(
        &mut self,
        cx: &mut Context<M>,
        shard: ShardId,
        id: ReplicaId,
        slot: Slot,
        base: Checkpoint,
    ) {
        let mut record = ReplicaRecord::new(shard, id, base);
        let mut recovery = None;
        if let Some(old) = self.groups.get(&shard) {
            if added_at(old.replica.record.id) > added_at(id)
                || old.replica.record.id == id && old.replica.holds(record.trimmed)
            {
                return self.discard(cx, slot);
            }
            if old.replica.record.id == id {
                // The same replica goes on, with the promises that it has made.
                (record.term, record.vote) = old.replica.promises();
                recovery = Some(old.recovery.clone());
            }
        }
        self.open_group(cx, slot, record);
        if let Some(recovery) = recovery {
            self.with_group(cx, shard, |group, cx| group.inherit(cx, recovery));
        }
        cx.shared.must_review = true;
    }
}

fn need(cx: &Context<impl Machine>, shard: ShardId) -> Need {
    let claim = cx.control.directory.get(&shard);
    let saves = claim.is_some_and(|(_, claim)| claim.serving && !claim.disks_full);
    // The map is small, and it is how full disks get more nodes.
    if saves && shard != stored::MAP_GROUP { Need::Redundancy } else { Need::Majority }
}

impl Partials {
    fn unstored_bytes(&self) -> u64 {
        self.held.values().flat_map(|it| &it.unstored).map(|(_, bytes)| bytes).sum()
    }

    pub(super) fn is_active(&self) -> bool {
        self.held.values().any(|partial| partial.copy.is_some())
    }
}

impl Partial {
    fn new(slot: Slot, ready_after: Option<u64>, active_ms: u64) -> Self {
        Self {
            slot,
            ready_after,
            copy: None,
            unstored: Vec::new(),
            taken_bytes: 0,
            reached: None,
            active_ms,
        }
    }

    fn due_bytes(&self) -> u64 {
        self.copy.as_ref().and_then(|copy| copy.due_bytes).unwrap_or(0)
    }

    fn is_receiving(&self, copy: u64) -> bool {
        self.copy.as_ref().is_some_and(|current| current.copy == copy)
    }
}
