//! What a group has of the rest of its node.

use raft::eraftpb::Entry;

use crate::control::NodeControl;
use crate::frame::Item;
use crate::shared::Shared;
use crate::{Machine, NodeId, ShardId};

/// About what the log stores with an entry that has a write to itself.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

/// Replicas may read what the node's control knows, but never change it.
pub(crate) struct Context<'a, M: Machine> {
    /// As [`NodeControl::now_ms`].
    pub now_ms: u64,
    pub control: &'a NodeControl,
    pub shared: &'a mut Shared<M>,
    /// About how many more bytes of shards' entries may be run in this round, dry runs included.
    pub apply_bytes: usize,
}

impl<'a, M: Machine> Context<'a, M> {
    pub fn new(control: &'a NodeControl, shared: &'a mut Shared<M>) -> Self {
        Self { now_ms: control.now_ms, control, shared, apply_bytes: usize::MAX }
    }

    pub fn send(&mut self, to: NodeId, item: &Item) {
        self.shared.outboxes.send(&self.control.links, to, item);
    }

    /// Whether entries may be stored. A full disk takes them only where the shard can't commit
    /// without it. Their leader then takes no commands, so they are few: those that were under way, a
    /// new leader's first, changes of members, and the map's.
    pub fn take_room(&mut self, shard: ShardId, entries: &[Entry]) -> bool {
        if !self.control.disk_full {
            return true;
        }
        let is_needed =
            self.control.directory.get(&shard).is_some_and(|(_, claim)| claim.disks_full);
        let fits = is_needed && !self.shared.reserve_spent;
        if fits {
            let sizes = entries.iter().map(|entry| entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES);
            self.shared.reserve_used_bytes += sizes.sum::<u64>();
            self.shared.reserve_spent = self.shared.has_used_reserve(&self.control.config);
        }
        fits
    }

    /// Whether flushes have fallen so far behind that memory would grow without bound.
    pub fn is_backed_up(&self, flushes: u64) -> bool {
        self.shared.unflushed_bytes
            > self.control.config.tuning.flush_after_bytes.max(1 << 20) * flushes
    }
}
