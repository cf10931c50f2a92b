//! A host's settings.

use serde::{Deserialize, Serialize};

use crate::disk::{StateStore, Tiers};
use crate::{DiskError, NodeInfo, Version};

/// Who a node is, and the cluster that it belongs to.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node. If it is not among the founders, it asks them to let it join.
    pub me: NodeInfo,
    /// The cluster's first nodes. A cluster is founded once all of them meet with empty disks.
    pub founders: Vec<NodeInfo>,
    /// How many shards the cluster is founded with. It never changes.
    pub shards: u16,
    /// How many replicas each shard has, where there are that many nodes.
    pub replicas: u8,
    /// Must differ on every start of a node: it names the run, and a new disk.
    pub seed: u64,
    /// The newest version that this program speaks.
    pub version: Version,
    /// Timings and bounds.
    pub tuning: Tuning,
}

/// Timings and bounds. None of them affects whether an answer is right.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The gap between heartbeats to each peer.
    pub heartbeat_ms: u64,
    /// How long a peer may stay quiet before its shards fail over.
    pub silence_ms: u64,
    /// The least time between two writes to the log. Under load it is doubled, and more commands share an fsync.
    pub write_gap_ms: u64,
    /// How long a proposal or barrier may stay open before it fails.
    pub request_timeout_ms: u64,
    /// How long a node may stay out of reach before its replicas are rebuilt on others.
    pub replace_after_ms: u64,
    /// How long applied state may stay only in memory and the log.
    pub flush_every_ms: u64,
    /// How many bytes of commands may be applied before a flush starts early.
    pub flush_after_bytes: u64,
    /// How much flushed history the shards that a node leads keep in memory, for devices that return.
    pub recent_history_bytes: usize,
    /// How much memory keeps the values that a node's replicas have read lately.
    pub row_cache_bytes: usize,
    /// How much log a node keeps for replicas that are behind. Past it, they get a copy instead.
    /// Its index takes up to a tenth as much memory.
    pub retain_log_bytes: u64,
    /// How much new history a replica gathers before it regroups that by conversation.
    pub regroup_after_bytes: u64,
    /// How many times as much it gathers before the second regrouping, and again before the third.
    pub regroup_growth: u64,
    /// The most history that one step of regrouping holds in memory.
    #[serde(skip)]
    pub regroup_step_bytes: u64,
    /// How many bytes of commands may be proposed and not yet applied.
    #[serde(skip)]
    pub proposed_bytes: u64,
    /// How fast a node sends copies of shards.
    pub copy_bytes_per_s: u64,
    /// The rest between two readings of all stored state, which look for damage.
    pub scrub_every_ms: u64,
    /// A disk with less free space than this counts as full.
    pub reserve_bytes: u64,
    /// The longest command.
    pub max_command_bytes: usize,
}

impl Tuning {
    /// The row cache makes way for the memory that grows with the data, so that their sum stays the same.
    pub(crate) fn room_for_rows(&self, state: &dyn StateStore) -> usize {
        self.row_cache_bytes.saturating_sub(state.pinned_bytes())
    }

    pub(crate) fn tiers(&self) -> Tiers {
        Tiers {
            first_bytes: self.regroup_after_bytes,
            growth: self.regroup_growth,
            step_bytes: self.regroup_step_bytes,
        }
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            heartbeat_ms: 50,
            silence_ms: 300,
            write_gap_ms: 1,
            request_timeout_ms: 3_000,
            replace_after_ms: 300_000,
            flush_every_ms: 30_000,
            flush_after_bytes: 32 << 20,
            recent_history_bytes: 512 << 20,
            row_cache_bytes: 1 << 30,
            retain_log_bytes: 1 << 30,
            regroup_after_bytes: 2 << 20,
            regroup_growth: 32,
            regroup_step_bytes: u64::MAX,
            proposed_bytes: 32 << 20,
            copy_bytes_per_s: 64 << 20,
            scrub_every_ms: 7 * 24 * 3_600 * 1_000,
            reserve_bytes: 16 << 20,
            max_command_bytes: 4 << 20,
        }
    }
}

impl Config {
    pub(crate) fn check_version(&self, needed: Version) -> Result<(), DiskError> {
        let own = self.version;
        if needed <= own { Ok(()) } else { Err(DiskError::Newer { needed, own }) }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::Disk;
    use crate::disk::StateWrite;

    #[test]
    fn the_row_cache_gives_up_what_a_larger_tree_keeps_in_memory() {
        let [small, large] = [500u32, 8_000].map(|count| {
            let dir = tempfile::tempdir().unwrap();
            let state = Disk::open(dir.path()).unwrap().state;
            let put = |n: u32| (n.to_be_bytes().to_vec().into(), Some(vec![0; 4_096].into()));
            let (keys, records) = (Arc::new((0..count).map(put).collect()), Arc::default());
            state.write(&[StateWrite { slot: 1, checkpoint: None, keys, records }]).unwrap();
            (state.pinned_bytes(), Tuning::default().room_for_rows(&*state))
        });
        assert!(large.0 > small.0 + 2_000, "{small:?}, then {large:?}");
        assert_eq!(large.0 + large.1, small.0 + small.1);
    }
}
