//! Blocking disk work, which a host hands to its driver.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

use crate::digest::{Progress, Reading};
use crate::disk::{
    EXTENT_BYTES, LogOp, Records, Regrouped, Slot, Snapshot, Space, StateStore, StateWrite, Steps,
    Tiers,
};
use crate::kv::{Damage, Load, Loaded, Pinned};
use crate::old_entries::OldEntries;
use crate::outside::Count;
use crate::patch::{Draft, Step};
use crate::stored::{self, Checkpoint, NO_CHECKPOINT, Position};
use crate::transfer::{Cursor, Part, Summary};
use crate::{Counter, Disk, DiskError, History, NodeId, ShardId};

/// Jobs of different queues may run at once. A host has at most one job out per queue, but for
/// [`JobQueue::Load`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobQueue {
    /// The commit path: one write and one fsync for all groups.
    Log,
    /// Flushes, regrouping, received copies and tidying.
    State,
    /// Compaction, and reading or comparing whole shards to copy or check them.
    Bulk,
    /// Short reads that commands or followers wait for. Many may run at once, and end in any order.
    Load,
}

/// Blocking disk work.
pub struct Job {
    disk: Disk,
    /// Boxed, since every event and output is as large as a job.
    work: Box<Work>,
}

/// A job's result.
pub struct Done(pub(crate) Outcome);

pub(crate) enum Work {
    /// A write to the log, and what the counter is then raised to.
    Log(Vec<LogOp>, Option<(Arc<dyn Counter>, Count)>),
    Flush(Vec<StateWrite>),
    /// Frees what was flushed, which takes too long for a lane's thread.
    Free(Vec<StateWrite>, Vec<Arc<Records>>),
    Purge,
    /// Measures the free space, and the mean size of these slots.
    Survey(Option<Vec<Slot>>),
    DiscardDamaged,
    Compact,
    Erase(Slot, Bytes),
    /// One step for these slots, within so many free bytes.
    Regroup(Vec<Slot>, Tiers, u64),
    Duplicate(ShardId, Steps),
    /// Readies a slot for a copy.
    Begin {
        copy: u64,
        slot: Slot,
        from: Cursor,
    },
    /// Turns a part of a copy into a write, and sums up what is to be asked for next.
    Receive {
        copy: u64,
        slot: Slot,
        part: Box<(Part, Checkpoint)>,
    },
    /// Stores such writes.
    Store(Vec<StateWrite>),
    Repair {
        shard: ShardId,
        slot: Slot,
        damage: Damage,
        records: Vec<(u64, Bytes)>,
    },
    /// Reads what the receiver of a copy lacks.
    Answer {
        copy: u64,
        state: Pinned,
        summary: Summary,
    },
    /// Reads what another node needs for a repair.
    Supply {
        to: NodeId,
        shard: ShardId,
        asked: Damage,
        history: History,
    },
    Scrub(Pinned, Cursor),
    Patch(ShardId, Box<Draft>),
    Digest(ShardId, Position, Box<Reading>),
    Load(ShardId, Load),
    Retry(crate::read_watch::Retry),
    /// Reads entries for a follower that is behind.
    OldLog(ShardId, OldEntries),
}

pub(crate) enum Received {
    Sound {
        /// What is yet to be stored, and about its size.
        write: Option<(StateWrite, u64)>,
        /// `None` after the last part.
        wants: Option<Summary>,
        /// About how much more the sender has than the slot. `None` before the first part.
        lacks_bytes: Option<u64>,
    },
    /// The partial copy can't be read.
    Damaged,
}

pub(crate) enum Outcome {
    /// A failed write comes back, to be tried again.
    Log(Result<(), (DiskError, Vec<LogOp>)>),
    Flush(Vec<StateWrite>, Result<(), DiskError>),
    Space(Result<Space, DiskError>),
    Survey(Result<Space, DiskError>, Option<u64>),
    Compact(Result<bool, DiskError>),
    Erase(Slot, Result<Option<Bytes>, DiskError>),
    Regroup(Result<Regrouped, DiskError>),
    /// The steps come back unless they are done.
    Duplicate(ShardId, Result<Option<Steps>, DiskError>),
    /// Both are `None` if a read has failed.
    Begin(u64, Result<Option<Received>, DiskError>),
    Receive(u64, Option<Received>),
    Store(Result<(), DiskError>),
    Repair(ShardId, Damage, Result<bool, DiskError>),
    Answer(u64, Result<Option<Part>, DiskError>),
    Supply(NodeId, ShardId, Damage, Option<Vec<(u64, Bytes)>>),
    /// Where the scrub goes on in this replica, if anywhere.
    Scrub(Result<Option<Cursor>, DiskError>),
    Patch(ShardId, Step),
    Digest(ShardId, Position, Result<Progress, DiskError>),
    Load(ShardId, Loaded),
    Retry,
    OldLog(ShardId, OldEntries),
}

impl Job {
    pub(crate) fn new(disk: &Disk, work: Work) -> Self {
        Self { disk: disk.clone(), work: Box::new(work) }
    }

    /// The thread that it belongs on.
    pub fn queue(&self) -> JobQueue {
        match *self.work {
            Work::Log(..) => JobQueue::Log,
            Work::Load(..) | Work::Retry(_) | Work::OldLog(..) => JobQueue::Load,
            Work::Answer { .. }
            | Work::Receive { .. }
            | Work::Supply { .. }
            | Work::Scrub(..)
            | Work::Digest(..)
            | Work::Patch(..)
            | Work::Compact => JobQueue::Bulk,
            _ => JobQueue::State,
        }
    }

    /// Whether it waits for the disk to take a write.
    pub fn writes(&self) -> bool {
        match self.queue() {
            JobQueue::Bulk | JobQueue::Load => matches!(*self.work, Work::Compact),
            _ => !matches!(*self.work, Work::Survey(_) | Work::Free(..)),
        }
    }

    /// Does the work.
    pub fn run(self) -> Done {
        let Disk { log, state, .. } = self.disk;
        Done(match *self.work {
            Work::Log(ops, count) => {
                let raise = |()| count.map_or(Ok(()), |(counter, count)| count.write(&*counter));
                Outcome::Log(log.write(&ops).and_then(raise).map_err(|error| (error, ops)))
            }
            Work::Flush(writes) => {
                let result = state.write(&writes);
                Outcome::Flush(writes, result)
            }
            Work::Retry(retry) => {
                retry.run();
                Outcome::Retry
            }
            Work::Load(shard, load) => Outcome::Load(shard, load.run()),
            Work::OldLog(shard, wanted) => Outcome::OldLog(shard, wanted.read(&*log)),
            Work::Purge => Outcome::Space(log.purge().and_then(|()| log.space())),
            Work::Compact => Outcome::Compact(state.compact()),
            Work::Free(_flushed, _no_longer_kept) => Outcome::Space(log.space()),
            Work::DiscardDamaged => {
                Outcome::Space(state.discard_damaged().and_then(|()| log.space()))
            }
            Work::Survey(slots) => {
                let replica_bytes = slots.map(|slots| {
                    let bytes: u64 = slots.iter().map(|it| state.snapshot(*it).bytes()).sum();
                    bytes / slots.len().max(1) as u64
                });
                Outcome::Survey(log.space(), replica_bytes)
            }
            Work::Erase(slot, from) => Outcome::Erase(slot, state.erase(slot, from)),
            Work::Regroup(slots, tiers, room_bytes) => {
                Outcome::Regroup(state.regroup(&slots, tiers, room_bytes))
            }
            Work::Duplicate(shard, mut steps) => {
                Outcome::Duplicate(shard, steps().map(|has_more| has_more.then_some(steps)))
            }
            Work::Receive { copy, slot, part } => {
                let received = receive(&*state.snapshot(slot), slot, *part);
                Outcome::Receive(copy, judge(received))
            }
            Work::Begin { copy, slot, from } => Outcome::Begin(copy, begin(&*state, slot, from)),
            Work::Store(writes) => Outcome::Store(state.load(&writes)),
            Work::Repair { shard, slot, damage, records } => {
                // An old snapshot may have come upon damage that has been dealt with since.
                let Damage { log, positions } = damage.clone();
                let held = state.snapshot(slot);
                // No peer replica has what has moved since. Any later damage is found anew.
                let has_moved = held.floor(log).is_ok_and(|floor| floor > positions.start);
                let result = match held.records(log, positions, &mut |_, _| true) {
                    Ok(()) => Ok(true),
                    Err(_) if has_moved => Ok(true),
                    Err(_) => state.repair(slot, log, &records),
                };
                Outcome::Repair(shard, damage, result)
            }
            Work::Answer { copy, state, summary } => {
                let mut answer = summary.answer_up_to_damage(&state);
                if let Ok(Some(part)) = &mut answer {
                    part.shard_bytes = Some(state.bytes());
                }
                Outcome::Answer(copy, answer)
            }
            Work::Supply { to, shard, asked, history } => {
                let records = history.records(asked.log, asked.positions.clone(), EXTENT_BYTES);
                // One that is behind says nothing, as a useless answer counts towards a rebuild.
                let rest = asked.positions.end.saturating_sub(1)..u64::MAX;
                let has_come_so_far =
                    |_: &Vec<_>| history.records(asked.log, rest, 0).is_ok_and(|it| !it.is_empty());
                let records = records.ok().filter(has_come_so_far);
                Outcome::Supply(to, shard, asked, records)
            }
            Work::Digest(shard, at, reading) => Outcome::Digest(shard, at, reading.step()),
            Work::Patch(shard, draft) => Outcome::Patch(shard, draft.step()),
            Work::Scrub(state, from) => Outcome::Scrub(Part::whole(&state, from).map(|it| it.next)),
        })
    }
}

/// Only damage is a reason to give up what has been copied so far.
fn judge(received: Result<Received, DiskError>) -> Option<Received> {
    match received {
        Err(DiskError::Failed(_) | DiskError::Full) => None,
        received => Some(received.unwrap_or(Received::Damaged)),
    }
}

fn begin(state: &dyn StateStore, slot: Slot, from: Cursor) -> Result<Option<Received>, DiskError> {
    // Should the log lose its end and name this slot as a replica's again, that must not open.
    state.load(&[StateWrite::of_checkpoint(slot, NO_CHECKPOINT.into())])?;
    let summary = Summary::of(&*state.snapshot(slot), from);
    Ok(judge(summary.map(|it| Received::Sound { write: None, wants: Some(it), lacks_bytes: None })))
}

/// It reads only places that no earlier part covers, so those need not be stored yet.
fn receive(
    held: &dyn Snapshot,
    slot: Slot,
    (part, checkpoint): (Part, Checkpoint),
) -> Result<Received, DiskError> {
    let checkpoint = part.next.is_none().then(|| stored::encode(&checkpoint).into());
    let write = StateWrite { checkpoint, ..part.changes(slot, held)? };
    let wants = part.next.map(|from| Summary::of(held, from)).transpose()?;
    let lacks_bytes = part.shard_bytes.map(|bytes| bytes.saturating_sub(held.bytes()));
    Ok(Received::Sound { write: Some((write, part.pieces.len() as u64)), wants, lacks_bytes })
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Job").field(&self.queue()).finish()
    }
}

impl fmt::Debug for Done {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Done")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;
    use crate::stored::ORIGIN;

    #[test]
    fn a_slot_that_a_copy_has_begun_on_is_no_replica_any_more() {
        let disk = MemoryDisk::new();
        let old = Checkpoint { at: ORIGIN, commands: 5, members: Default::default() };
        disk.load(&[StateWrite::of_checkpoint(1, stored::encode(&old).into())]).unwrap();
        begin(&disk, 1, Cursor::START).unwrap();
        let found = stored::decode::<Checkpoint>(&disk.checkpoint(1).unwrap().unwrap());
        assert!(matches!(found, Err(DiskError::Damaged(_))));
    }
}
