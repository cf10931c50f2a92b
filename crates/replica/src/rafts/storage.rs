//! The replicas' side of disk work: loading, flushes, and replicas' coming and going.

use std::collections::VecDeque;
use std::collections::btree_map::Entry;
use std::mem::take;

use bytes::Bytes;

use super::RaftHost;
use crate::backup::restored_slot;
use crate::context::Context;
use crate::control::NodeControl;
use crate::disk::{LogOp, Regrouped, Slot, Space, StateWrite};
use crate::frame::Capacity;
use crate::frame::Item;
use crate::group::{Group, Keep};
use crate::job::{Outcome, Work};
use crate::log_writer::STALL_MS;
use crate::room::Room;
use crate::shared::Shared;
use crate::stored::{
    self, Checkpoint, LAST_SLOT_KEY, MAP_GROUP, Members, NODE_SLOT, ORIGIN, PARTIAL_KEY,
    REPLICA_KEY, ReplicaId, ReplicaRecord, replica_id,
};
use crate::{DiskError, Done, Event, Machine, NodeId, ShardId};

/// How often free space is looked at.
const SURVEY_MS: u64 = 250;
/// As [`STALL_MS`], for other work, some of which takes seconds on a sound disk.
const STATE_STALL_MS: u64 = 60_000;
/// The same for a step of compaction, a copy or the scrub, which no device waits for.
const BULK_STALL_MS: u64 = 5 * STATE_STALL_MS;
/// The longest that commands pile up behind a write, before they go to the followers without it.
const BATCH_MS: u64 = 3;
/// After freezing a shard for a flush, a lane freezes none for a millisecond for each so many keys. That
/// is about four times as long as it took.
const SEALED_KEYS_PER_MS: usize = 128;
/// Before that, its machine writes back so many rows in each millisecond. All at once they take several.
const WRITTEN_ROWS_PER_MS: usize = 64;
/// So many waiting chores get their turn between two flushes, each of which leaves up to two.
const CHORES_PER_FLUSH: usize = 4;
/// A file of the log can go only once a purge has copied forward the old entries that groups still hold.
/// That pays if at most one group in this many holds any.
const GROUPS_PER_HOLDER: usize = 4;
/// How long after a purge has run out of space the next may begin. That one reads the whole log.
const PURGE_RETRY_MS: u64 = 5_000;
/// A damaged replica is opened again once its shard has not served for this long.
const VOTE_DAMAGED_AFTER_MS: u64 = 3 * STALL_MS;

#[derive(Default)]
pub(super) struct Storage {
    pub batch_at_ms: u64,
    /// A flush waits for space.
    flush_is_stuck: bool,
    pub log_bytes: u64,
    low_on_space: bool,
    /// As last surveyed, less what copies have stored since.
    pub free_bytes: Option<u64>,
    /// Whether a purge has been ordered since the last trim, and has not failed.
    is_purged: bool,
    purge_after_ms: u64,
    flush: Flush,
    pub flush_at_ms: u64,
    /// When the next shard may be frozen.
    seal_at_ms: u64,
    /// The write to the log that holds all that the sealed flush covers.
    flush_after_write: u64,
    /// How many of the unflushed bytes the flush under way covers.
    flushing_bytes: u64,
    /// Work for the state queue, and when the work that is out began.
    pub chores: VecDeque<Work>,
    state_since_ms: Option<u64>,
    /// How many of the chores go before the next flush.
    chores_due: usize,
    /// When the bulk queue's work began, if any is out.
    bulk_since_ms: Option<u64>,
    /// Until then, copies go before compaction.
    copies_first_until_ms: u64,
    /// Old log is read for one replica of a share at a time, which leaves the other readers to commands.
    reading_old_log: Vec<ShardId>,
    must_compact: bool,
    must_regroup: bool,
    /// The free space that background work may use.
    room_bytes: u64,
    survey_at_ms: u64,
    weigh_at_ms: u64,
    /// As of the last survey that has weighed the replicas.
    pub capacity: Option<Capacity>,
    /// Work that must wait until a write to the log is durable.
    deferred: VecDeque<(u64, Work)>,
    /// Slots that the log did not name at the start.
    leftovers: Vec<Slot>,
    /// Slots whose erasing ran out of space.
    half_erased: Vec<Slot>,
    last_slot: Slot,
    /// Since when a read that a command waits for has been failing, and one of the scrub.
    reads_fail_since_ms: Option<u64>,
    pub scrub_fails_since_ms: Option<u64>,
}

/// A damaged or removed replica. Its data is kept until the shard is known to be safe elsewhere.
pub(super) struct Retired {
    id: ReplicaId,
    slot: Slot,
    /// It is sound, or has lost only keys, or those and its checkpoint, so a copy can build on it.
    is_salvaged: bool,
    /// It is no longer a member, so no one needs its vote.
    is_removed: bool,
    /// The committed entry that removed it, and the other nodes that were members.
    removal: Option<(stored::Position, Vec<crate::NodeId>)>,
    /// Since when its shard counts as not having served, or as whole if it is removed.
    led_ms: u64,
}

impl Retired {
    pub(super) fn salvaged_slot(&self) -> Option<Slot> {
        self.is_salvaged.then_some(self.slot)
    }
}

#[derive(Default)]
enum Flush {
    #[default]
    Idle,
    /// Shards are frozen one at a time, with pauses, so that a message meets at most one long round.
    Sealing(Vec<ShardId>, Vec<StateWrite>),
    Sealed(Vec<StateWrite>),
    Writing,
}

impl Storage {
    /// When the flush that is beginning takes its next step.
    pub(super) fn next_seal_ms(&self) -> Option<u64> {
        matches!(self.flush, Flush::Sealing(..)).then_some(self.seal_at_ms)
    }

    pub(super) fn is_hung(&self, now_ms: u64) -> bool {
        let has_lasted = |since_ms: Option<u64>, ms| since_ms.is_some_and(|it| now_ms >= it + ms);
        has_lasted(self.reads_fail_since_ms, STALL_MS)
            || has_lasted(self.state_since_ms, STATE_STALL_MS)
            || has_lasted(self.bulk_since_ms, BULK_STALL_MS)
            || has_lasted(self.scrub_fails_since_ms, STATE_STALL_MS)
    }

    pub(super) fn lacks_space(&self) -> bool {
        self.low_on_space || self.flush_is_stuck
    }

    /// `None` until the first survey.
    pub(super) fn room(&self, cx: &Context<impl Machine>) -> Option<Room> {
        Some(Room {
            free_bytes: self.free_bytes?,
            unflushed_bytes: cx.shared.unflushed_bytes,
            reserve_bytes: cx.control.config.tuning.reserve_bytes,
        })
    }

    pub(super) fn new_slot(&mut self) -> Slot {
        self.last_slot += 1;
        self.last_slot
    }

    /// Erases a slot that the log doesn't name.
    fn erase(&mut self, slot: Slot) {
        self.chores.push_back(Work::Erase(slot, Bytes::new()));
    }
}

impl<M: Machine> RaftHost<M> {
    pub(super) fn found_group(&mut self, cx: &mut Context<M>, shard: ShardId, homes: &[NodeId]) {
        if !homes.contains(&cx.control.me()) {
            return;
        }
        let mut voters: Vec<_> = homes.iter().map(|node| replica_id(*node, ORIGIN.index)).collect();
        voters.sort_unstable();
        let members = Members { date: ORIGIN.index, voters, ..Members::default() };
        let (slot, commands) = if cx.control.restored.is_some() && shard != MAP_GROUP {
            let checkpoint = match cx.shared.disk.state.checkpoint(restored_slot(shard)) {
                Err(error @ crate::DiskError::Failed(_)) => return cx.shared.fail(error),
                checkpoint => checkpoint.ok().flatten(),
            };
            // Without its restored state it stays missing, and gets a copy.
            let Some(restored) =
                checkpoint.and_then(|bytes| stored::decode::<Checkpoint>(&bytes).ok())
            else {
                return;
            };
            (restored_slot(shard), restored.commands)
        } else {
            (self.storage.new_slot(), 0)
        };
        let base = Checkpoint { at: ORIGIN, commands, members };
        self.open_group(
            cx,
            slot,
            ReplicaRecord::new(shard, replica_id(cx.control.me(), ORIGIN.index), base),
        );
    }

    pub fn load(&mut self, cx: &mut Context<M>) -> Result<(), DiskError> {
        let logged = cx.shared.disk.log.slots();
        let stored = cx.shared.disk.state.slots()?;
        if logged.is_empty() && !stored.is_empty() {
            return Err(DiskError::Failed(
                "`state` holds data but `log` does not, as after an unfinished restore; put its \
                 own log back, or empty the whole data folder"
                    .into(),
            ));
        }
        let used = cx.shared.disk.log.get(NODE_SLOT, LAST_SLOT_KEY);
        let used = used.map_or(Ok(NODE_SLOT), |bytes| stored::decode(&bytes))?;
        self.storage.last_slot = logged.iter().chain(&stored).copied().fold(used, Slot::max);
        self.storage.flush_at_ms = cx.control.config.tuning.flush_every_ms;
        for &slot in &logged {
            if let Some(record) = cx.shared.disk.log.get(slot, REPLICA_KEY) {
                self.open_group(cx, slot, stored::decode(&record)?);
            }
        }
        let gapped = self.groups.values().filter(|it| cx.shared.disk.state.has_gap(it.kv.slot()));
        for shard in Vec::from_iter(gapped.map(|group| group.replica.shard())) {
            self.close_group(cx, shard);
        }
        for &slot in logged.iter().filter(|slot| **slot != NODE_SLOT) {
            let stored = |key| cx.shared.disk.log.get(slot, key);
            if let (None, Some(shard)) = (stored(REPLICA_KEY), stored(PARTIAL_KEY)) {
                self.load_partial(cx, stored::decode(&shard)?, slot);
            }
        }
        self.storage.must_regroup = true;
        // Before founding, state without a log is a restored backup. After, it is a leftover.
        if cx.control.cluster.is_some() || cx.control.restored.is_none() {
            self.storage.leftovers.extend(stored.iter().filter(|slot| !logged.contains(slot)));
        }
        cx.shared.log.put_mark();
        cx.shared.log.speak_after_write = cx.shared.log.next_write;
        self.groups.values().for_each(|group| _ = group.kv.take_blocking_reads());
        cx.shared.failure.clone().map_or(Ok(()), Err)
    }

    pub fn retry_reads(&mut self) {
        let failing = self.groups.values_mut().filter_map(|group| group.retry_reads());
        self.storage.reads_fail_since_ms = failing.min();
    }

    /// Opens a replica in place of whatever the node had of its shard.
    pub(super) fn open_group(&mut self, cx: &mut Context<M>, slot: Slot, record: ReplicaRecord) {
        let (shard, id) = (record.shard, record.id);
        if let Some(replaced) = self.groups.get_mut(&shard) {
            replaced.membership.removed = true;
            replaced.kv.mark_lost();
        }
        self.close_group(cx, shard);
        self.retired.remove(&shard).into_iter().for_each(|old| self.discard(cx, old.slot));
        // Only a founding comes before the cluster is known. A disk that is known to be old may have
        // been through it already, so what it founds is whole in none of its incarnations.
        let known = &cx.control.incarnations;
        let may_repeat = cx.control.cluster.is_none() && known.old_before > 0;
        let incarnation = if may_repeat { Default::default() } else { known.own };
        let opened = Group::open(cx, slot, record, incarnation);
        match opened.and_then(|group| group.kv.failure().map_or(Ok(group), Err)) {
            Ok(mut group) => {
                group.has_failed_a_copy = self.copies.failed.remove(&shard);
                self.groups.insert(shard, Box::new(group));
                self.check_files(cx, shard, slot);
                self.share_memory(cx);
                self.enqueue(cx, shard);
                cx.shared.must_ask = true;
            }
            Err(error @ (DiskError::Failed(_) | DiskError::Full)) => return cx.shared.fail(error),
            Err(error) => {
                tracing::error!(shard, %error, "a replica can't be opened; it will be rebuilt");
                let checkpoint = cx.shared.disk.state.checkpoint(slot).ok().flatten();
                let is_salvaged = checkpoint.is_some_and(|it| it == stored::NO_CHECKPOINT)
                    || cx.shared.disk.state.has_gap(slot);
                let (is_removed, led_ms) = (false, cx.now_ms);
                self.retired.insert(
                    shard,
                    Retired { id, slot, is_salvaged, is_removed, removal: None, led_ms },
                );
            }
        }
        cx.shared.news = true;
        cx.shared.report(shard, Event::Reset { shard });
    }

    /// Ends a replica that was removed, or is damaged.
    pub fn close_group(&mut self, cx: &mut Context<M>, shard: ShardId) {
        let Some(mut group) = self.groups.remove(&shard) else { return };
        group.abandon(cx);
        if let Some(error) = group.kv.failure() {
            return cx.shared.fail(error);
        }
        self.share_memory(cx);
        let others =
            group.replica.applied.members.all().filter(|id| *id != group.replica.record.id);
        let retired = Retired {
            removal: group.membership.removal.map(|at| (at, others.map(stored::node_of).collect())),
            id: group.replica.record.id,
            slot: group.kv.slot(),
            is_salvaged: group.membership.removed && !group.voting_damaged && !group.kv.is_lost()
                || cx.shared.disk.state.has_gap(group.kv.slot()),
            is_removed: group.membership.removed,
            led_ms: cx.now_ms,
        };
        self.retired.insert(shard, retired);
        if group.membership.removed {
            group.shelve(cx);
        } else {
            tracing::error!(shard, "a replica is damaged; it will be rebuilt");
            for node in group.replica.applied.members.all().map(stored::node_of) {
                cx.send(node, &Item::Missing(shard, group.replica.record.id));
            }
        }
        cx.shared.news = true;
        cx.shared.report(shard, Event::Reset { shard });
    }

    fn share_memory(&mut self, cx: &mut Context<M>) {
        let replicas = self.groups.values().filter(|group| group.machine.is_some()).count();
        for machine in self.groups.values_mut().filter_map(|group| group.machine.as_mut()) {
            machine.share(&cx.shared.machines, replicas);
        }
        self.share_row_cache(cx);
    }

    /// Leaders get more, since they answer the queries.
    fn share_row_cache(&mut self, cx: &Context<M>) {
        let shares = |group: &Group<M>| if group.replica.is_leader() { 6 } else { 1 };
        let all: usize = self.groups.values().map(|group| shares(group)).sum();
        let room_bytes = cx.control.config.tuning.room_for_rows(&*cx.shared.disk.state);
        for group in self.groups.values_mut() {
            group.kv.keep_rows(room_bytes / all * shares(group));
        }
    }

    pub(super) fn discard(&mut self, cx: &mut Context<M>, slot: Slot) {
        let used = stored::encode(&self.storage.last_slot);
        cx.shared.log.ops.push(LogOp::Put(NODE_SLOT, LAST_SLOT_KEY, used));
        cx.shared.log.ops.push(LogOp::Remove(slot));
        self.storage
            .deferred
            .push_back((cx.shared.log.next_write, Work::Erase(slot, Bytes::new())));
    }

    /// Whether commands should become entries now. Followers can then store them while this node
    /// waits out the gap between its own writes. Behind a write they pile up for a moment.
    pub(super) fn take_batch_turn(&mut self, cx: &mut Context<M>) -> bool {
        let (storage, now_ms) = (&mut self.storage, cx.now_ms);
        let is_due = !cx.shared.log.holds_up_entries(now_ms) || now_ms >= storage.batch_at_ms;
        if is_due {
            storage.batch_at_ms = now_ms + BATCH_MS;
        }
        is_due
    }

    /// Looks after damaged and removed replicas, which are still better than none.
    pub fn tick_retired(&mut self, cx: &mut Context<M>) {
        for (shard, mut retired) in take(&mut self.retired) {
            let claim = cx.control.directory.get(&shard).copied().filter(|_| !retired.is_removed);
            if let Some((leader, _)) = claim {
                if !cx.control.homes(shard).contains(&cx.control.me()) {
                    // No copy will replace it, and its vote may be needed until it is removed.
                    cx.send(leader, &Item::Ask(shard, cx.control.round, ORIGIN));
                }
                // The leader of an idle shard would never find out by itself. This must follow the
                // question, which the leader takes as a sign of a replica.
                cx.send(leader, &Item::Missing(shard, retired.id));
            }
            if let Some((at, others)) = &retired.removal
                && cx.control.leader(shard).is_none()
            {
                // They may have crashed before they stored that commit, and would wait for this voter.
                for node in others {
                    cx.send(*node, &Item::Ask(shard, cx.control.round, *at));
                    cx.send(*node, &Item::Missing(shard, retired.id));
                }
            }
            if retired.is_removed {
                // A shard counts as whole a write before its members have stored that.
                if !cx.control.is_whole(shard) {
                    retired.led_ms = cx.now_ms;
                } else if retired.removal.is_none() || cx.now_ms >= retired.led_ms + 2 * STALL_MS {
                    match retired.is_salvaged && !cx.shared.disk.state.has_gap(retired.slot) {
                        true => self.keep_as_partial(cx, shard, retired.slot),
                        false => self.discard(cx, retired.slot),
                    }
                    continue;
                }
            } else if claim.is_some_and(|(_, claim)| claim.serving) {
                // A leader may last only until it has removed another damaged voter, so the time
                // without one is forgotten no faster than it passed.
                retired.led_ms = cx.now_ms.min(retired.led_ms + 2 * cx.control.tick_ms());
            } else if cx.now_ms >= retired.led_ms + VOTE_DAMAGED_AFTER_MS
                && self.is_disk_settled(cx.control, cx.shared)
                && let Some(Ok(record)) = cx
                    .shared
                    .disk
                    .log
                    .get(retired.slot, REPLICA_KEY)
                    .map(|record| stored::decode(&record))
            {
                // The shard needs its vote. It serves until the others can do without it.
                self.open_group(cx, retired.slot, record);
                self.with_group(cx, shard, |group, cx| {
                    group.start_voting_damaged(cx, VOTE_DAMAGED_AFTER_MS)
                });
                continue;
            }
            self.retired.insert(shard, retired);
        }
    }

    /// Erases a damaged replica that was being moved away, once its group has removed it and is whole.
    pub(super) fn drop_retired(&mut self, cx: &mut Context<M>, shard: ShardId, members: &Members) {
        if let Entry::Occupied(retired) = self.retired.entry(shard)
            && !retired.get().is_removed
            && members.have_removed(retired.get().id)
            && !cx.control.homes(shard).contains(&cx.control.me())
            && cx.control.is_whole(shard)
        {
            let slot = retired.remove().slot;
            self.discard(cx, slot);
            cx.shared.news = true;
        }
    }

    /// Whether a replica that may still be a member is set aside.
    pub(super) fn is_set_aside(&self, shard: ShardId) -> bool {
        self.retired.get(&shard).is_some_and(|retired| !retired.is_removed)
    }

    /// Whether all that was queued for the disk a while ago is on it.
    fn is_disk_settled(&self, control: &NodeControl, shared: &Shared<M>) -> bool {
        matches!(self.storage.flush, Flush::Idle)
            && !shared.log.is_stuck
            && !shared.log.is_stalled(control.now_ms)
    }

    pub fn start_jobs(&mut self, cx: &mut Context<M>) {
        let now_ms = cx.now_ms;
        if self.storage.bulk_since_ms.is_none()
            && let Some(work) = self.next_bulk_work(cx)
        {
            self.storage.bulk_since_ms = Some(cx.now_ms);
            cx.shared.start(work);
        }
        self.read_old_log(cx);
        self.advance_flush(cx);
        if self.storage.state_since_ms.is_none()
            && let Some(work) = self.next_state_work(cx)
        {
            self.storage.state_since_ms = Some(now_ms);
            cx.shared.start(work);
        }
    }

    fn read_old_log(&mut self, cx: &mut Context<M>) {
        while self.storage.reading_old_log.is_empty()
            && let Some(shard) = self.starved.pop_front()
        {
            if let Some(wanted) =
                self.groups.get(&shard).and_then(|group| group.replica.take_wanted())
            {
                self.storage.reading_old_log.push(shard);
                cx.shared.start(Work::OldLog(shard, wanted));
            }
        }
    }

    /// Under heavy writes compaction is never done. So copies get the queue for as long as its last step had it.
    fn next_bulk_work(&mut self, cx: &mut Context<M>) -> Option<Work> {
        let is_copying = self.copies.is_active() || self.partials.is_active();
        let yields = is_copying && cx.now_ms < self.storage.copies_first_until_ms;
        let compacts =
            !yields && self.storage.room_bytes > 0 && take(&mut self.storage.must_compact);
        compacts.then_some(Work::Compact).or_else(|| self.next_read(cx))
    }

    fn advance_flush(&mut self, cx: &mut Context<M>) {
        let (storage, tuning) = (&mut self.storage, &cx.control.config.tuning);
        match &mut storage.flush {
            Flush::Idle
                if cx.now_ms >= storage.flush_at_ms
                    || cx.shared.unflushed_bytes >= tuning.flush_after_bytes =>
            {
                storage.flush_at_ms = cx.now_ms + tuning.flush_every_ms;
                storage.flushing_bytes = cx.shared.unflushed_bytes;
                storage.flush = Flush::Sealing(self.groups.keys().copied().collect(), Vec::new());
            }
            Flush::Sealing(..) if cx.now_ms >= storage.seal_at_ms => {
                if !self.seal_next(cx)
                    && let Flush::Sealing(_, writes) = take(&mut self.storage.flush)
                {
                    self.storage.flush = Flush::Sealed(writes);
                    self.storage.flush_after_write =
                        cx.shared.log.next_write - u64::from(cx.shared.log.ops.is_empty());
                }
            }
            _ => {}
        }
    }

    /// False if no shard was left to seal.
    fn seal_next(&mut self, cx: &mut Context<M>) -> bool {
        let Flush::Sealing(shards, writes) = &mut self.storage.flush else { return false };
        let has_time = cx.shared.unflushed_bytes < 2 * cx.control.config.tuning.flush_after_bytes;
        let next = shards.last().and_then(|shard| self.groups.get_mut(shard));
        if has_time && next.is_some_and(|group| group.flush_part(WRITTEN_ROWS_PER_MS)) {
            self.storage.seal_at_ms = cx.now_ms + 1;
            return true;
        }
        let mut rest = std::iter::from_fn(|| shards.pop());
        let write = rest.find_map(|shard| self.groups.get_mut(&shard)?.seal(cx));
        let Some(write) = write else { return false };
        if has_time {
            self.storage.seal_at_ms = cx.now_ms + (write.keys.len() / SEALED_KEYS_PER_MS) as u64;
        }
        writes.push(write);
        true
    }

    fn next_state_work(&mut self, cx: &mut Context<M>) -> Option<Work> {
        let storage = &mut self.storage;
        if cx.now_ms >= storage.survey_at_ms {
            storage.survey_at_ms = cx.now_ms + SURVEY_MS;
            let weighs = cx.now_ms >= storage.weigh_at_ms && cx.control.misses_a_node();
            if weighs {
                storage.weigh_at_ms = cx.now_ms + cx.control.config.tuning.replace_after_ms / 8;
            }
            let slots = self.groups.range(..MAP_GROUP).map(|it| it.1.kv.slot());
            return Some(Work::Survey(weighs.then(|| slots.collect())));
        }
        // A leader applies entries ahead of its own log. State that is ahead of the log costs a
        // restart its vote for a while, which is worth risking only to make room on a full disk.
        if !storage.flush_is_stuck
            && storage.chores_due == 0
            && (cx.shared.log.mark.writes >= storage.flush_after_write || cx.shared.log.is_stuck)
            && let Flush::Sealed(writes) = &mut storage.flush
        {
            let mut writes = take(writes);
            let slots: Vec<_> = self.groups.values().map(|group| group.kv.slot()).collect();
            writes.retain(|write| slots.contains(&write.slot));
            writes.sort_by_key(|write| write.slot);
            storage.flush = Flush::Writing;
            return Some(Work::Flush(writes));
        }
        // A flush that waits for space may hold writes of the replica that the slot once was.
        if let Some(Work::Begin { slot, .. }) = storage.chores.front()
            && let Flush::Sealing(_, writes) | Flush::Sealed(writes) = &mut storage.flush
        {
            writes.retain(|write| write.slot != *slot);
        }
        storage.chores_due = storage.chores_due.saturating_sub(1);
        storage.chores.pop_front().or_else(|| {
            let sound =
                self.groups.values().filter(|it| !it.voting_damaged && it.kv.damage().is_none());
            let (slots, tiers) = (sound.map(|it| it.kv.slot()), cx.control.config.tuning.tiers());
            take(&mut storage.must_regroup)
                .then(|| Work::Regroup(slots.collect(), tiers, storage.room_bytes))
        })
    }

    pub fn take_outcome(&mut self, cx: &mut Context<M>, done: Done) {
        match done.0 {
            Outcome::Log(_) | Outcome::Load(..) | Outcome::Retry => {}
            Outcome::OldLog(shard, _) => self.storage.reading_old_log.retain(|it| *it != shard),
            Outcome::Answer(..)
            | Outcome::Receive(..)
            | Outcome::Supply(..)
            | Outcome::Digest(..)
            | Outcome::Patch(..)
            | Outcome::Scrub(_) => self.storage.bulk_since_ms = None,
            Outcome::Compact(_) => {
                let took_ms = self.storage.bulk_since_ms.take().map_or(0, |it| cx.now_ms - it);
                self.storage.copies_first_until_ms = cx.now_ms + took_ms;
            }
            Outcome::Space(_) | Outcome::Survey(..) => self.storage.state_since_ms = None,
            _ => (self.storage.state_since_ms, self.storage.must_compact) = (None, true),
        }
        let outcome = match done.0 {
            Outcome::Log(result) => {
                (cx.shared.log.written(result, cx.now_ms)).map(|write| self.log_written(cx, write))
            }
            Outcome::Flush(writes, result) => self.flushed(cx, writes, result),
            Outcome::Compact(result) => {
                result.map(|has_more| self.storage.must_compact |= has_more)
            }
            Outcome::Space(Err(DiskError::Full)) | Outcome::Survey(Err(DiskError::Full), _) => {
                self.storage.is_purged = false;
                self.storage.purge_after_ms = cx.now_ms + PURGE_RETRY_MS;
                Ok(())
            }
            Outcome::Space(result) => result.map(|space| self.surveyed(cx, space)),
            Outcome::Survey(result, replica_bytes) => result.map(|space| {
                if let Some(replica_bytes) = replica_bytes {
                    let free_bytes = space.free_bytes;
                    self.storage.capacity = Some(Capacity { free_bytes, replica_bytes });
                }
                self.surveyed(cx, space)
            }),
            Outcome::Erase(slot, Err(DiskError::Full)) => {
                self.storage.half_erased.push(slot);
                Ok(())
            }
            Outcome::Erase(slot, result) => result
                .map(|rest| self.storage.chores.extend(rest.map(|from| Work::Erase(slot, from)))),
            Outcome::Regroup(result) => result.map(|step| self.regrouped(step)),
            Outcome::Duplicate(_, Err(error @ DiskError::Failed(_))) => Err(error),
            Outcome::Duplicate(shard, result) => {
                self.duplicated(cx, shard, result);
                Ok(())
            }
            Outcome::Begin(copy, result) => {
                let outcome = result.as_ref().map(|_| ()).map_err(DiskError::clone);
                self.received(cx, copy, result.ok().flatten());
                outcome
            }
            Outcome::Receive(copy, received) => {
                self.received(cx, copy, received);
                Ok(())
            }
            Outcome::Store(result) => {
                self.parts_stored(cx, result.is_ok());
                result
            }
            Outcome::Repair(shard, damage, result) => {
                self.tried_repair(shard, &damage, &result);
                result.map(|_| self.storage.must_regroup = true)
            }
            Outcome::Answer(copy, result) => {
                self.part_read(cx, copy, result);
                Ok(())
            }
            Outcome::Supply(to, shard, asked, records) => {
                if let Some(records) = records {
                    cx.send(to, &Item::records(shard, asked, records));
                }
                Ok(())
            }
            Outcome::OldLog(shard, old) => {
                self.with_group(cx, shard, |group, _| group.replica.feed_laggards(old));
                Ok(())
            }
            Outcome::Load(shard, loaded) => {
                self.with_group(cx, shard, |group, cx| group.take_loaded(cx, loaded));
                Ok(())
            }
            Outcome::Retry => Ok(()),
            Outcome::Digest(shard, at, result) => {
                self.digest_step_done(cx, (shard, at), result);
                Ok(())
            }
            Outcome::Patch(shard, step) => {
                self.patch_step_done(cx.now_ms, shard, step);
                Ok(())
            }
            Outcome::Scrub(result) => {
                self.scrubbed(cx, result);
                Ok(())
            }
        };
        match outcome {
            Ok(()) | Err(DiskError::Full) => {}
            Err(error) => cx.shared.fail(error),
        }
    }

    /// The log has reached this `write`.
    pub fn log_written(&mut self, cx: &mut Context<M>, write: u64) {
        self.end_waits_for_log(cx, write);
        for shard in take(&mut self.unsynced) {
            self.with_group(cx, shard, |group, cx| group.replica.synced(cx, write));
            // A share may hear of the next write before the group advances.
            if self.groups.get(&shard).is_some_and(|group| !group.replica.is_synced()) {
                self.unsynced.insert(shard);
            }
        }
    }

    /// The same, for all that waits but the groups.
    pub fn end_waits_for_log(&mut self, cx: &mut Context<M>, write: u64) {
        self.answer_questions(cx);
        while let Some((_, work)) = self.storage.deferred.pop_front_if(|(after, _)| *after <= write)
        {
            self.storage.chores.push_back(work);
        }
    }

    fn flushed(
        &mut self,
        cx: &mut Context<M>,
        writes: Vec<StateWrite>,
        result: Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        if let Err(error) = result {
            self.storage.flush = Flush::Sealed(writes);
            self.storage.flush_is_stuck = true;
            return Err(error);
        }
        (self.storage.flush, self.storage.must_regroup) = (Flush::Idle, true);
        cx.shared.unflushed_bytes -= self.storage.flushing_bytes;
        self.share_row_cache(cx);
        // Only leaders are asked for backlogs.
        let led = self.groups.values().filter(|group| group.replica.is_leader()).count().max(1);
        let keep_bytes = cx.control.config.tuning.recent_history_bytes / led;
        let mut dropped = Vec::new();
        for group in self.groups.values_mut() {
            let keep_bytes = if group.replica.is_leader() { keep_bytes } else { 0 };
            dropped.extend(group.flush_done(cx, keep_bytes));
        }
        let has_trimmed = self.trim_logs(cx);
        self.storage.chores.push_back(Work::Free(writes, dropped));
        self.storage.chores_due = self.storage.chores.len().min(CHORES_PER_FLUSH);
        let holders = self.groups.values().filter(|group| group.replica.holds_log()).count();
        if has_trimmed && holders * GROUPS_PER_HOLDER <= self.groups.len() {
            self.order_purge(cx);
        }
        Ok(())
    }

    fn log_crowds_disk(&self, cx: &Context<M>) -> bool {
        self.storage.room(cx).is_some_and(|room| self.storage.log_bytes > room.most_log_bytes())
    }

    /// Drops the flushed entries that no one needs, or that there is no room for. False if there were none.
    fn trim_logs(&mut self, cx: &mut Context<M>) -> bool {
        let (log_bytes, tuning) = (self.storage.log_bytes, &cx.control.config.tuning);
        let crowds_disk = self.log_crowds_disk(cx);
        let fills_disk = self.storage.lacks_space() && log_bytes > tuning.reserve_bytes;
        let queued = cx.shared.log.ops.len();
        let mut spare_bytes = self.storage.room(cx).map_or(0, Room::least_kept_bytes);
        let mut spares =
            |bytes| spare_bytes.checked_sub(bytes).map(|it| spare_bytes = it).is_some();
        for group in self.groups.values_mut() {
            // A replica that has just been sent a copy needs all the log since that began.
            let factor = if group.replica.feeds_laggard(cx) { 8 } else { 1 };
            let is_over = log_bytes > tuning.retain_log_bytes.saturating_mul(factor);
            let has_room = |keep: &Keep| {
                !is_over && (!crowds_disk || spares(group.replica.kept_bytes(*keep)))
                    || self.copies.needs_log(group.replica.shard())
            };
            let keep = [Keep::ForAll, Keep::ForReplicas].into_iter().find(has_room);
            group.trim(cx, keep.filter(|_| !fills_disk).unwrap_or(Keep::Nothing));
        }
        let has_trimmed = cx.shared.log.ops.len() > queued;
        self.storage.is_purged &= !has_trimmed;
        has_trimmed
    }

    /// Purges the log once the trims so far are durable.
    fn order_purge(&mut self, cx: &Context<M>) {
        let write = cx.shared.log.next_write - u64::from(cx.shared.log.ops.is_empty());
        self.storage.deferred.push_back((write, Work::Purge));
        self.storage.is_purged = true;
    }

    fn regrouped(&mut self, step: Regrouped) {
        // Each part of a copy would wait for a step, so then there is only one after each flush.
        let is_copying = self.copies.is_active() || self.partials.is_active();
        self.storage.must_regroup |= step.has_more && !is_copying;
        for (slot, error) in step.failures {
            let group = self.groups.values().find(|group| group.kv.slot() == slot);
            group.into_iter().for_each(|group| group.kv.note_failure(&error));
        }
    }

    fn surveyed(&mut self, cx: &mut Context<M>, space: Space) {
        self.storage.log_bytes = space.log_bytes;
        self.storage.room_bytes =
            space.free_bytes.saturating_sub(cx.shared.disk.state.compaction_bytes());
        // Once every shard serves, the cluster needs nothing that was set aside or left over. Until
        // then the log may be an old one, and a leftover the last copy of a shard.
        let needs_room = cx.shared.disk.was_damaged && self.storage.room_bytes == 0;
        if (needs_room || !self.storage.leftovers.is_empty()) && cx.control.is_cluster_served() {
            take(&mut self.storage.leftovers).into_iter().for_each(|it| self.storage.erase(it));
            if needs_room {
                cx.shared.disk.was_damaged = false;
                self.storage.chores.push_back(Work::DiscardDamaged);
            }
        }
        if self.storage.room_bytes > 0 {
            take(&mut self.storage.half_erased).into_iter().for_each(|it| self.storage.erase(it));
        }
        self.storage.free_bytes = Some(space.free_bytes);
        let Some(room) = self.storage.room(cx) else { return };
        self.storage.low_on_space = !room.fits_commands();
        self.storage.flush_is_stuck = !room.fits_flush();
        // None of this may wait for a flush, which may be waiting for the room.
        self.evict_partials(cx, room);
        if self.log_crowds_disk(cx) {
            self.trim_logs(cx);
            if !self.storage.is_purged && cx.now_ms >= self.storage.purge_after_ms {
                self.order_purge(cx);
            }
        }
    }
}
