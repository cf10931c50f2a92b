//! The parts of a host that all its groups share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use raft::eraftpb::Entry;
use rand_chacha::ChaCha8Rng;

use crate::disk::LogOp;
use crate::frame::Claim;
use crate::group::Witness;
use crate::incarnation::Incarnations;
use crate::links::Links;
use crate::patience::Patience;
use crate::speed::Speeds;
use crate::stored::{Charter, MAP_GROUP};
use crate::{ClusterMap, Config, Disk, Event, Machine, NodeId, ReadCounts, ShardId};

/// About what the log stores with an entry that has a write to itself.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

pub(crate) struct Context<M: Machine> {
    pub config: Config,
    pub machines: M::Config,
    pub disk: Disk,
    pub rng: ChaCha8Rng,
    /// The time that this node has been awake. Its own stalls are not blamed on its peers.
    pub now_ms: u64,
    pub events: VecDeque<Event<M::Output>>,
    pub links: Links,
    pub cluster: Option<(Charter, ClusterMap)>,
    pub incarnations: Incarnations,
    /// Names the present round of questions to fellow replicas.
    pub round: u32,
    pub witness: Witness,
    pub trust: Option<Trust>,
    /// The era of the latest such word that any node is known to have had, or 0.
    pub era: u64,
    pub active_version: crate::Version,
    /// A map that the map group has just applied.
    pub applied_map: Option<ClusterMap>,
    /// The newest claim to each shard among the nodes that are up.
    pub directory: BTreeMap<ShardId, (NodeId, Claim)>,
    /// The next write to the log, and its number.
    pub ops: Vec<LogOp>,
    pub next_write: u64,
    pub unflushed_bytes: u64,
    /// Bytes that were proposed here and are not yet applied.
    pub proposed_bytes: u64,
    /// What this node's own late rounds add to every limit on silence.
    pub patience: Patience,
    pub speeds: Speeds,
    pub disk_full: bool,
    /// The entries that were taken since the disk became full.
    pub reserve_used_bytes: u64,
    /// The disk is too full to take any entry.
    pub reserve_spent: bool,
    /// A write to the disk is overdue.
    pub disk_hung: bool,
    /// This node is about to stop.
    pub stopping: bool,
    /// This node should not lead: it is stopping, or its disk is full, stalled or damaged.
    pub unfit: bool,
    /// A link that it lacks is the only reason for that.
    pub is_only_cut: bool,
    /// A group's claim or doubt has changed, so peers must be told.
    pub news: bool,
    pub elections_won: u64,
    pub reads: ReadCounts,
}

/// An operator's word that the disks within reach will do.
pub(crate) struct Trust {
    pub gone: BTreeSet<NodeId>,
    pub until_ms: u64,
}

impl<M: Machine> Context<M> {
    pub(crate) fn me(&self) -> NodeId {
        self.config.me.id
    }

    pub(crate) fn map(&self) -> Option<&ClusterMap> {
        self.cluster.as_ref().map(|(_, map)| map)
    }

    /// The nodes that should hold a group, best leader first.
    pub(crate) fn homes(&self, shard: ShardId) -> &[NodeId] {
        self.map().map_or(&[], |map| map.homes(shard))
    }

    /// Whether a shard's leader hears all the voters that it should have. No copy is erased before.
    pub(crate) fn is_whole(&self, shard: ShardId) -> bool {
        self.directory.get(&shard).is_some_and(|(_, claim)| claim.whole)
    }

    pub(crate) fn is_up(&self, node: NodeId) -> bool {
        node == self.me() || self.links.up(node).is_some()
    }

    /// Whether a peer is up, and its disk is neither full nor hung.
    pub(crate) fn takes_copies(&self, peer: NodeId) -> bool {
        self.links.up(peer).is_some_and(|peer| !peer.beat.disk_full && !peer.beat.disk_hung)
    }

    /// Whether entries may be stored. A full disk takes them only where the shard can't commit
    /// without it. Their leader then takes no commands, so they are few: those that were under way, a
    /// new leader's first, changes of members, and the map's.
    pub(crate) fn take_room(&mut self, shard: ShardId, entries: &[Entry]) -> bool {
        if !self.disk_full {
            return true;
        }
        let is_needed = self.directory.get(&shard).is_some_and(|(_, claim)| claim.disks_full);
        let fits = is_needed && !self.reserve_spent;
        if fits {
            let sizes = entries.iter().map(|entry| entry.data.len() as u64 + ENTRY_OVERHEAD_BYTES);
            self.reserve_used_bytes += sizes.sum::<u64>();
            self.reserve_spent = self.has_used_reserve();
        }
        fits
    }

    /// Entries may take a quarter of a full disk's reserve. The rest is for votes and restarts.
    pub(crate) fn has_used_reserve(&self) -> bool {
        self.reserve_used_bytes > self.config.tuning.reserve_bytes / 4
    }

    pub(crate) fn should_not_lead(&self) -> bool {
        self.unfit || self.speeds.is_slow(self.me())
    }

    /// Whether an operator has just said that a node is gone for good, and it has not come back.
    pub(crate) fn is_given_up(&self, node: NodeId) -> bool {
        self.trust.as_ref().is_some_and(|trust| trust.gone.contains(&node) && !self.is_up(node))
    }

    /// How much silence this node allows, and asks its peers to allow it.
    pub(crate) fn silence_ms(&self) -> u64 {
        self.patience.limit_ms(self.config.tuning.silence_ms)
    }

    /// The gap between two rounds of timer work.
    pub(crate) fn tick_ms(&self) -> u64 {
        (self.config.tuning.heartbeat_ms / 2).max(1)
    }

    /// Whether flushes have fallen so far behind that memory would grow without bound.
    pub(crate) fn is_backed_up(&self, flushes: u64) -> bool {
        self.unflushed_bytes > self.config.tuning.flush_after_bytes.max(1 << 20) * flushes
    }

    /// Tells the driver about a shard. The map group is not its concern.
    pub(crate) fn report(&mut self, shard: ShardId, event: Event<M::Output>) {
        if shard != MAP_GROUP {
            self.events.push_back(event);
        }
    }
}
