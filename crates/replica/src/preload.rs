//! Applying commands straight to a stopped node's state, so that the lab can age a store quickly.

use std::sync::Arc;

use bytes::Bytes;

use crate::disk::{Records, StateWrite};
use crate::stored::{self, Checkpoint, MAP_GROUP, REPLICA_KEY, ReplicaRecord};
use crate::{Disk, DiskError, Kv, Machine, Position, ShardId, Tuning};

/// A stopped node's replicas, as they were last flushed.
///
/// What is applied here passes no log. So the caller must give every replica of a shard the same
/// state, and the logs must hold no command that was not flushed.
pub struct Preload<M> {
    disk: Disk,
    /// In the order of their slots.
    pub replicas: Vec<Preloading<M>>,
}

/// One replica of a [`Preload`].
pub struct Preloading<M> {
    /// Its shard.
    pub shard: ShardId,
    machine: M,
    kv: Kv,
    checkpoint: Checkpoint,
    flushes: Vec<Arc<Records>>,
}

impl<M: Machine> Preload<M> {
    /// Opens every shard's replica on `disk`.
    pub fn open(disk: Disk, machines: &M::Config) -> Result<Self, DiskError> {
        let (mut slots, mut replicas) = (disk.log.slots(), Vec::new());
        slots.sort_unstable();
        for slot in slots {
            let Some(record) = disk.log.get(slot, REPLICA_KEY) else { continue };
            let ReplicaRecord { shard, .. } = stored::decode(&record)?;
            if shard == MAP_GROUP {
                continue;
            }
            let unflushed = || DiskError::Failed(format!("shard {shard} was never flushed"));
            let checkpoint = disk.state.checkpoint(slot)?.ok_or_else(unflushed)?;
            let checkpoint: Checkpoint = stored::decode(&checkpoint)?;
            let kv = Kv::new(&disk, slot);
            let machine = M::open(machines, shard, checkpoint.commands, &kv);
            replicas.push(Preloading { shard, machine, kv, checkpoint, flushes: Vec::new() });
        }
        Ok(Self { disk, replicas })
    }

    /// Where each replica is kept and how far it has come. Nodes that agree in this can take each
    /// other's `state` folder.
    pub fn positions(&self) -> Vec<(u32, ShardId, Position)> {
        self.replicas.iter().map(|it| (it.kv.slot(), it.shard, it.checkpoint.at)).collect()
    }

    /// Writes all that was applied, and does the background work that this makes due.
    pub fn save(&mut self) -> Result<(), DiskError> {
        let mut writes = Vec::new();
        for Preloading { machine, kv, checkpoint, flushes, .. } in &mut self.replicas {
            let slot = kv.slot();
            let flush =
                |records| StateWrite { slot, checkpoint: None, keys: Arc::default(), records };
            writes.extend(flushes.drain(..).map(flush));
            machine.flush(kv);
            if kv.is_lost() {
                return Err(DiskError::Damaged("a replica can't be read back".into()));
            }
            let ((keys, records), checkpoint) = (kv.seal(), stored::encode(checkpoint).into());
            writes.push(StateWrite { slot, checkpoint: Some(checkpoint), keys, records });
        }
        self.disk.state.write(&writes)?;
        let slots: Vec<_> = self.replicas.iter().map(|replica| replica.kv.slot()).collect();
        loop {
            while self.disk.state.compact()? {}
            let step = self.disk.state.regroup(&slots, Tuning::default().tiers(), u64::MAX)?;
            step.failures.into_iter().try_for_each(|(_, error)| Err(error))?;
            if !step.has_more {
                break;
            }
        }
        self.replicas.iter_mut().for_each(|replica| drop(replica.kv.release(0)));
        Ok(())
    }
}

impl<M: Machine> Preloading<M> {
    /// Applies the shard's next command.
    pub fn apply(&mut self, command: &Bytes) -> M::Output {
        self.checkpoint.commands += 1;
        self.kv.change(|kv| self.machine.apply(self.checkpoint.commands, command, kv))
    }

    /// Looks at the replica.
    pub fn read<R>(&mut self, look: impl FnOnce(&mut M, &Kv) -> R) -> R {
        look(&mut self.machine, &self.kv)
    }

    /// Has the records since the last call laid out on disk as one flush would lay them out.
    pub fn end_flush(&mut self) {
        self.flushes.push(Arc::new(self.kv.seal_records()));
    }
}
