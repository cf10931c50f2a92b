//! What a group has of the rest of its node.

use raft::eraftpb::{Entry, EntryType, Message};

use crate::control::NodeControl;
use crate::frame::Item;
use crate::shared::Shared;
use crate::stored::MAP_GROUP;
use crate::{Machine, NodeId, ShardId};

/// About what the log stores with an entry that has a write to itself.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

/// Replicas may read what the node's control knows, but never change it.
pub(crate) struct Context<'a, M: Machine> {
    /// As [`NodeControl::now_ms`].
    pub now_ms: u64,
    pub control: &'a NodeControl,
    pub shared: &'a mut Shared<M>,
}

impl<'a, M: Machine> Context<'a, M> {
    pub fn new(control: &'a NodeControl, shared: &'a mut Shared<M>) -> Self {
        Self { now_ms: control.now_ms, control, shared }
    }

    pub fn send(&mut self, to: NodeId, item: &Item) {
        self.shared.outboxes.send(&self.control.links, to, item);
    }

    /// Whether an append's entries may be stored. A full disk takes them only where the shard can't
    /// commit without it, and out of its reserve. A backlog stops first, and then the commands that were
    /// under way. So some is always left for a new leader's first entry, changes of members, and the map.
    pub fn take_room(&mut self, shard: ShardId, append: &Message) -> bool {
        if !self.control.disk_full {
            return true;
        }
        let is_needed =
            self.control.directory.get(&shard).is_some_and(|(_, claim)| claim.disks_full);
        let sizes = append.entries.iter().map(|it| it.data.len() as u64 + ENTRY_OVERHEAD_BYTES);
        let used_bytes = self.shared.reserve_used_bytes + sizes.sum::<u64>();
        let has_commands = |entry: &&Entry| {
            shard != MAP_GROUP
                && entry.entry_type == EntryType::EntryNormal
                && !entry.data.is_empty()
        };
        let reserve_bytes = self.shared.reserve_bytes;
        let most_bytes = match append.entries.iter().rfind(has_commands) {
            Some(last) if last.index < append.commit => reserve_bytes / 16 * 3,
            Some(_) => reserve_bytes / 4,
            None => u64::MAX,
        };
        let fits = is_needed && !self.shared.reserve_spent && used_bytes <= most_bytes;
        if fits {
            self.shared.reserve_used_bytes = used_bytes;
            self.shared.reserve_spent = self.shared.has_used_reserve();
        }
        fits
    }

    /// Whether flushes have fallen so far behind that memory would grow without bound.
    pub fn is_backed_up(&self, flushes: u64) -> bool {
        self.shared.unflushed_bytes
            > self.control.config.tuning.flush_after_bytes.max(1 << 20) * flushes
    }
}
