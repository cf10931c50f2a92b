//! Reading a shard out for a backup, and founding a cluster from backups.

use bytes::Bytes;

use crate::disk::{LogOp, Slot, View};
use crate::frame::Restored;
use crate::job::{pack_chunk, unpack_chunk};
use crate::stored::{self, Checkpoint, Members, NODE_SLOT, ORIGIN, RESTORED_KEY};
use crate::{ClusterMap, Config, Disk, DiskError, ShardId};

/// The high half of an era counts the cluster's restores, and so do the bits of a shard's index from
/// here up. So no index is used twice, and a state machine can tell the count from any of them.
pub const INDEX_ERA_SHIFT: u32 = 48;

/// One shard as it was at one moment, in chunks of about a mebibyte. Reading it blocks.
pub struct Export {
    commands: Option<u64>,
    view: Option<View>,
}

/// The chunks of one [`Export`], read back.
pub type Chunks = Box<dyn Iterator<Item = Result<Bytes, DiskError>>>;

impl Export {
    pub(crate) fn new(commands: u64, view: View) -> Self {
        Self { commands: Some(commands), view: Some(view) }
    }
}

impl Iterator for Export {
    type Item = Result<Bytes, DiskError>;

    fn next(&mut self) -> Option<Self::Item> {
        if let Some(commands) = self.commands.take() {
            return Some(Ok(stored::encode(&commands).into()));
        }
        Some(pack_chunk(self.view.take()?).map(|(pieces, rest)| {
            self.view = rest;
            pieces
        }))
    }
}

/// The slot that a restore puts a shard in.
pub(crate) fn restored_slot(shard: ShardId) -> Slot {
    Slot::from(shard) + 1
}

impl Disk {
    /// Fills an empty founder's disk with its share of a backup of `config.shards` shards.
    ///
    /// Once every founder has been restored with the same `era`, which must be above the old
    /// cluster's, they found a cluster that has the data.
    pub fn restore(
        &self,
        config: &Config,
        era: u64,
        chunks: &mut dyn FnMut(ShardId) -> Chunks,
    ) -> Result<(), DiskError> {
        if !self.log.slots().is_empty() || !self.state.slots()?.is_empty() {
            return Err(DiskError::Failed("a restore needs an empty data folder".into()));
        }
        let map = ClusterMap::found(&config.founders, config.shards, config.replicas, era);
        for shard in (0..config.shards).filter(|shard| map.homes(*shard).contains(&config.me.id)) {
            let (slot, mut chunks) = (restored_slot(shard), chunks(shard));
            let first = chunks
                .next()
                .ok_or_else(|| DiskError::Damaged(format!("shard {shard}'s backup is empty")))?;
            let checkpoint = Checkpoint {
                at: ORIGIN,
                commands: stored::decode::<u64>(&first?)?.max(era >> 32 << INDEX_ERA_SHIFT),
                members: Members::default(),
            };
            for pieces in chunks {
                self.state.write(&[unpack_chunk(slot, &pieces?, None)?])?;
                while self.state.compact()? {}
            }
            self.state.write(&[unpack_chunk(
                slot,
                &[],
                Some(stored::encode(&checkpoint).into()),
            )?])?;
        }
        let restored = Restored { era, shards: config.shards };
        self.log.write(&[LogOp::Put(NODE_SLOT, RESTORED_KEY, stored::encode(&restored))])
    }
}
