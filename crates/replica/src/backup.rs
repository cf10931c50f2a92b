//! Reading a shard and its log out for a backup, and founding a cluster from one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_cbor as cbor;
use minicbor::{Decode, Encode};
use raft::eraftpb::{Entry, EntryType};
use serde::{Deserialize, Serialize};

pub use crate::disk::Outline;
use crate::disk::{Keys, LogOp, LogStore, Slot, Snapshot, StateWrite};
use crate::frame::Restored;
use crate::kv::{Pinned, Tapped};
use crate::legacy::v2_map;
use crate::stored::{
    self, ACTIVE_VERSION_KEY, CLUSTER_KEY, Checkpoint, Members, NODE_SLOT, ORIGIN, RESTORED_KEY,
    RESTORING_KEY,
};
pub use crate::transfer::{Chunks, Inventory, Pages, Writes};
use crate::transfer::{answer, unpack};
use crate::{
    ClusterMap, Config, Disk, DiskError, Kv, Machine, NodeId, Position, ShardId, Tuning, Version,
};

/// The high half of an era counts the cluster's restores, and so do the bits of a shard's index from
/// here up. So no index is used twice, and a state machine can tell the count from any of them.
pub const INDEX_ERA_SHIFT: u32 = 48;

/// One shard as it was at one moment. Reading it blocks.
pub struct Export {
    /// The last entry of the log that it reflects.
    pub at: Position,
    /// The size of the records that have [moved](Kv::move_out), and that it therefore lacks.
    pub moved_bytes: u64,
    commands: u64,
    state: Pinned,
}

impl Export {
    pub(crate) fn new(checkpoint: &Checkpoint, state: Pinned, moved_bytes: u64) -> Self {
        Self { at: checkpoint.at, moved_bytes, commands: checkpoint.commands, state }
    }

    /// The chunk that a [`Restore`] needs first. The full copy follows it, and then each increment.
    pub fn header(&self) -> Bytes {
        Self::header_at(self.commands)
    }

    /// That of a shard which has applied so many `commands`.
    pub fn header_at(commands: u64) -> Bytes {
        stored::encode(&commands).into()
    }

    /// All its keys, and the records after the last position that `ends` has of each log.
    pub fn pages(self, ends: BTreeMap<u64, u64>, page_bytes: usize) -> Pages {
        Pages::new(Box::new(self.state), ends, page_bytes)
    }

    /// The first log from `from` on that is `wanted`. This only steps through the index, and reads no record.
    pub fn find_log(
        &self,
        mut from: u64,
        wanted: impl Fn(u64, Outline) -> bool,
    ) -> Result<Option<u64>, DiskError> {
        while let Some(log) = self.state.next_log(from)? {
            if self.state.outline(log)?.is_some_and(|it| wanted(log, it)) {
                return Ok(Some(log));
            }
            let Some(next) = log.checked_add(1) else { break };
            from = next;
        }
        Ok(None)
    }

    /// The positions of a log from its floor up to its last record.
    pub fn movable(&self, log: u64) -> Result<Range<u64>, DiskError> {
        Ok(self.state.floor(log)?..self.state.last(log)?.unwrap_or(0))
    }

    /// Visits the records within `positions` that have not moved, while `visit` wants more.
    pub fn records(
        &self,
        log: u64,
        positions: Range<u64>,
        mut visit: impl FnMut(u64, Bytes) -> bool,
    ) -> Result<(), DiskError> {
        self.state.records(log, positions, &mut visit)
    }

    /// Answers an [`Inventory`](crate::Inventory), with about a mebibyte of what it lacks.
    pub fn answer(&self, question: &[u8]) -> Result<Vec<u8>, DiskError> {
        answer(&self.state, question)
    }

    /// The whole exchange, in memory: an increment on the copy that has `inventory`, and the new
    /// inventory. `None` if a full copy is needed.
    pub fn increment(&self, inventory: Vec<Bytes>) -> Result<Option<[Vec<Bytes>; 2]>, DiskError> {
        Inventory::in_memory(inventory, |question| self.answer(question))
    }
}

impl Tapped {
    /// The last write of each key, and every record.
    pub fn merged(&self) -> Writes {
        let mut writes = Writes::default();
        writes.keys.extend(self.keys.iter().cloned());
        writes.records.extend(self.records.iter().cloned());
        writes
    }
}

/// How far one replica knows its shard's log to be committed.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Commit<H> {
    /// The shard.
    #[n(0)]
    pub shard: ShardId,
    /// The replica's term.
    #[n(1)]
    pub term: u64,
    /// The last committed entry.
    #[n(2)]
    pub index: u64,
    /// Whether the replica is a voter that has forgotten none of its votes.
    #[n(3)]
    pub votes: bool,
    /// If it leads, and has applied all earlier terms: the nodes that vote.
    #[cbor(n(4), with = "cbor::option")]
    pub leads: Option<Vec<NodeId>>,
    /// The running hash of the commands up to `index`, unless it follows and has many yet to apply.
    #[n(5)]
    pub hash: Option<H>,
}

/// Consecutive committed entries of one shard's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Entries {
    /// The entry before the first.
    #[n(0)]
    pub after: Position,
    /// The last entry.
    #[n(1)]
    pub last: Position,
    /// The commands in them.
    #[cbor(n(2), with = "cbor::bytes")]
    pub commands: Vec<Bytes>,
}

/// Committed entries that are yet to be read, on a thread that may block.
pub struct LogRead {
    pub(crate) after: Position,
    pub(crate) store: Arc<dyn LogStore>,
    pub(crate) slot: Slot,
    /// Those that only the disk has.
    pub(crate) stored: Range<u64>,
    /// The rest.
    pub(crate) recent: Vec<Entry>,
}

impl LogRead {
    /// At least one entry, and then about `max_bytes`. `None` if the log has been trimmed since.
    pub fn run(self, max_bytes: usize) -> Option<Entries> {
        let Self { after, store, slot, stored, recent } = self;
        let mut entries = Vec::new();
        if !stored.is_empty() {
            entries = store.entries(slot, stored.clone(), max_bytes).ok()?;
        }
        if entries.len() == stored.count() {
            entries.extend(recent);
        }
        let last = entries.last().map(|entry| Position { term: entry.term, index: entry.index })?;
        Some(Entries { after, last, commands: commands_of(&entries) })
    }
}

pub(crate) fn commands_of(entries: &[Entry]) -> Vec<Bytes> {
    let batches = entries.iter().filter(|entry| entry.entry_type == EntryType::EntryNormal);
    batches.flat_map(|entry| commands(&entry.data)).collect()
}

/// The commands that share one entry.
pub(crate) fn commands(batch: &Bytes) -> impl Iterator<Item = Bytes> {
    let mut rest = &batch[..];
    std::iter::from_fn(move || {
        let command;
        (command, rest) = postcard::take_from_bytes::<&[u8]>(rest).ok()?;
        Some(batch.slice_ref(command))
    })
}

/// Shows `visit` each row of a shard's copy, and each deletion of one, in the order of loading.
pub fn visit_rows(
    mut chunks: Chunks,
    mut visit: impl FnMut(&[u8], Option<&[u8]>),
) -> Result<(), DiskError> {
    let _header = chunks.next().transpose()?;
    for chunk in chunks {
        unpack(0, &chunk?)?.keys.iter().for_each(|(key, value)| visit(key, value.as_deref()));
    }
    Ok(())
}

fn unreadable(shard: ShardId) -> DiskError {
    DiskError::Damaged(format!("shard {shard} can't be read back"))
}

/// The slot that a restore puts a shard in.
pub(crate) fn restored_slot(shard: ShardId) -> Slot {
    Slot::from(shard) + 1
}

impl Config {
    /// The shards that this founder holds in a cluster that is founded in `era`.
    pub fn founding_shards(&self, era: u64) -> Vec<ShardId> {
        let map = ClusterMap::found(&self.founders, self.shards, self.replicas, era);
        (0..self.shards).filter(|shard| map.homes(*shard).contains(&self.me.id)).collect()
    }
}

impl Disk {
    /// Whether it holds a whole backup, and has never been in a cluster.
    pub fn is_only_restored(&self) -> bool {
        let has = |key| self.log.get(NODE_SLOT, key).is_some();
        has(RESTORED_KEY) && !has(CLUSTER_KEY)
    }

    /// Whether it holds nothing but part of a backup, from a restore that was cut short.
    pub fn is_half_restored(&self) -> bool {
        let has = |key| self.log.get(NODE_SLOT, key).is_some();
        has(RESTORING_KEY) && !has(RESTORED_KEY) && !has(CLUSTER_KEY)
    }
}

/// A founder's disk that is being filled with its share of a backup.
///
/// Once every founder has been restored with the same era, which must be above the old cluster's,
/// they found a cluster that has the data.
pub struct Restore<M: Machine> {
    disk: Disk,
    machines: M::Config,
    restored: Restored,
    active_version: Version,
    flush_after_bytes: u64,
    unflushed_bytes: u64,
    replicas: BTreeMap<ShardId, Replica<M>>,
}

struct Replica<M> {
    machine: M,
    kv: Kv,
    commands: u64,
}

impl<M: Machine> Restore<M> {
    /// The shards that this founder is to hold.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.replicas.keys().copied()
    }

    /// How many the cluster has.
    pub fn shard_count(&self) -> u16 {
        self.restored.shards
    }

    /// Loads an export of each shard that this founder is to hold, of `config.shards` in all. The new
    /// cluster has the backup's `active_version`, if that records one.
    pub fn begin(
        disk: Disk,
        config: &Config,
        machines: &M::Config,
        era: u64,
        active_version: Option<Version>,
        chunks: &mut dyn FnMut(ShardId) -> Chunks,
    ) -> Result<Self, DiskError> {
        let active_version = active_version.unwrap_or(v2_map::ACTIVE_VERSION);
        config.check_version(active_version)?;
        let own = config.founding_shards(era).into_iter();
        let restored = Restored { era, shards: config.shards };
        Self::load((disk, &config.tuning), machines, (restored, active_version), own, chunks)
    }

    /// Loads all `shards` onto a scratch disk, so that they can be [exported](Restore::export) again.
    pub fn scratch(
        disk: Disk,
        machines: &M::Config,
        shards: u16,
        active_version: Option<Version>,
        chunks: &mut dyn FnMut(ShardId) -> Chunks,
    ) -> Result<Self, DiskError> {
        let cluster =
            (Restored { era: 0, shards }, active_version.unwrap_or(v2_map::ACTIVE_VERSION));
        Self::load((disk, &Tuning::default()), machines, cluster, 0..shards, chunks)
    }

    fn load(
        (disk, tuning): (Disk, &Tuning),
        machines: &M::Config,
        (restored, active_version): (Restored, Version),
        shards: impl Iterator<Item = ShardId>,
        chunks: &mut dyn FnMut(ShardId) -> Chunks,
    ) -> Result<Self, DiskError> {
        if !disk.log.slots().is_empty() || !disk.state.slots()?.is_empty() {
            return Err(DiskError::Failed(
                "a restore needs an empty data folder; empty it before trying again".into(),
            ));
        }
        disk.log.write(&[LogOp::Put(NODE_SLOT, RESTORING_KEY, stored::encode(&()))])?;
        let mut replicas = BTreeMap::new();
        for shard in shards {
            let (slot, mut chunks) = (restored_slot(shard), chunks(shard));
            let first = chunks
                .next()
                .ok_or_else(|| DiskError::Damaged(format!("shard {shard}'s backup is empty")))?;
            let commands = stored::decode(&first?)?;
            let (mut chunks, mut writes, mut bytes) = (chunks.peekable(), Vec::new(), 0);
            while let Some(pieces) = chunks.next().transpose()? {
                let write = unpack(slot, &pieces)?;
                // An increment may change a key again, and one write takes each key once.
                let has_keys = !write.keys.is_empty();
                writes.push(write);
                bytes += pieces.len() as u64;
                if has_keys || bytes >= tuning.flush_after_bytes || chunks.peek().is_none() {
                    disk.state.load(&std::mem::take(&mut writes))?;
                    while disk.state.compact()? {}
                    bytes = 0;
                }
            }
            let kv = Kv::new(&disk, slot);
            let machine = M::open(machines, shard, commands, &kv);
            replicas.insert(shard, Replica { machine, kv, commands });
        }
        Ok(Self {
            disk,
            machines: machines.clone(),
            restored,
            active_version,
            flush_after_bytes: tuning.flush_after_bytes,
            unflushed_bytes: 0,
            replicas,
        })
    }

    /// Applies the shard's next command, if this founder is to hold the shard.
    pub fn apply(&mut self, shard: ShardId, command: &Bytes) -> Result<(), DiskError> {
        let Some(replica) = self.replicas.get_mut(&shard) else { return Ok(()) };
        replica.commands += 1;
        replica.kv.change(|kv| replica.machine.apply(replica.commands, command, kv));
        self.unflushed_bytes += command.len().max(1) as u64;
        if self.unflushed_bytes >= self.flush_after_bytes { self.flush() } else { Ok(()) }
    }

    /// As [`Restore::apply`], for a command that no log has held.
    pub fn apply_new(&mut self, shard: ShardId, command: Bytes) -> Result<(), DiskError> {
        self.apply(shard, &M::stamp(command, self.active_version))
    }

    /// Shows `look` what these next commands of the shard would write, and leaves it as it is.
    pub fn rehearse<R>(
        &mut self,
        shard: ShardId,
        commands: &[Bytes],
        look: impl FnOnce(&[(Bytes, Option<Bytes>)], &Kv) -> Option<R>,
    ) -> Result<Option<R>, DiskError> {
        let replica = self.replicas.get(&shard).filter(|_| !commands.is_empty());
        let Some(applied) = replica.map(|it| it.commands) else { return Ok(None) };
        if self.unflushed_bytes > 0 {
            self.flush()?;
        }
        let mut kv = Kv::new(&self.disk, restored_slot(shard));
        let mut machine = M::open(&self.machines, shard, applied, &kv);
        for (index, command) in (applied + 1..).zip(commands) {
            kv.change(|kv| machine.apply(index, command, kv));
        }
        machine.flush(&mut kv);
        let writes = Vec::from_iter(Keys::clone(&kv.seal().0));
        let seen = look(&writes, &kv);
        if kv.is_lost() { Err(unreadable(shard)) } else { Ok(seen) }
    }

    /// Pins a shard as it stands, if this founder is to hold it.
    pub fn export(&mut self, shard: ShardId) -> Result<Option<Export>, DiskError> {
        if self.unflushed_bytes > 0 {
            self.flush()?;
        }
        let export = |it: &Replica<M>| Export {
            at: ORIGIN,
            moved_bytes: it.kv.moved_bytes(),
            commands: it.commands,
            state: it.kv.pin(),
        };
        Ok(self.replicas.get(&shard).map(export))
    }

    /// The shard as it stands, if this founder is to hold it.
    pub fn machine(&self, shard: ShardId) -> Option<&M> {
        self.replicas.get(&shard).map(|replica| &replica.machine)
    }

    /// Its keys and records.
    pub fn kv(&self, shard: ShardId) -> Option<&Kv> {
        self.replicas.get(&shard).map(|replica| &replica.kv)
    }

    /// Raises the version that later commands are stamped with, and that the new cluster begins with.
    pub fn activate(&mut self, version: Version) {
        self.active_version = self.active_version.max(version);
    }

    /// Marks the disk as restored.
    pub fn finish(mut self) -> Result<(), DiskError> {
        self.flush()?;
        for replica in self.replicas.values() {
            let commands = replica.commands.max(self.restored.era >> 32 << INDEX_ERA_SHIFT);
            let checkpoint = Checkpoint { at: ORIGIN, commands, members: Members::default() };
            let checkpoint = stored::encode(&checkpoint).into();
            self.disk.state.write(&[StateWrite::of_checkpoint(replica.kv.slot(), checkpoint)])?;
        }
        self.disk.log.write(&[
            LogOp::Put(NODE_SLOT, ACTIVE_VERSION_KEY, stored::encode(&self.active_version)),
            LogOp::Put(NODE_SLOT, RESTORED_KEY, stored::encode(&self.restored)),
        ])
    }

    fn flush(&mut self) -> Result<(), DiskError> {
        let mut writes = Vec::new();
        for (shard, Replica { machine, kv, .. }) in &mut self.replicas {
            machine.flush(kv);
            if kv.is_lost() {
                return Err(unreadable(*shard));
            }
            let (keys, records) = kv.seal();
            writes.push(StateWrite { slot: kv.slot(), checkpoint: None, keys, records });
        }
        self.disk.state.write(&writes)?;
        while self.disk.state.compact()? {}
        self.replicas.values_mut().for_each(|replica| drop(replica.kv.release(0)));
        self.unflushed_bytes = 0;
        Ok(())
    }
}
