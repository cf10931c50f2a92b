//! A host's place among its node's lanes, and the little that those tell each other.
//!
//! Each lane is a whole host, with its own disk, incarnation, fences and links, and a replica changes
//! lanes as it changes nodes. But a node's lanes are lost together, so copies are counted by nodes.
//! See `journal/decisions/lanes.md`.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU16, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::ids::{HostId, host_id, lane_of, node_of_host};
use crate::stored::Charter;
use crate::{ClusterMap, NodeId, ShardId, Version};

/// The first version whose nodes can have several lanes.
pub const LANES_VERSION: Version = 6;

/// One of a node's lanes. The default is a node's only one.
#[derive(Clone)]
pub struct Lane {
    /// Its number, from 0.
    pub index: u8,
    /// Among how many lanes the shards are divided. A lane whose number is not below that only hands
    /// its replicas over.
    pub count: u8,
    /// How many lanes run.
    pub running: u8,
    board: Arc<Mutex<Board>>,
    /// The highest that any lane has heard of.
    pub(crate) active_version: Arc<AtomicU16>,
    /// A bit for each lane that is sending copies.
    copying: Arc<AtomicU32>,
}

/// What a node's lanes share. Each looks at it at every tick, and nothing needs it sooner.
#[derive(Default)]
pub(crate) struct Board {
    /// The newest that any of them has.
    pub cluster: Option<Arc<(Charter, ClusterMap)>>,
    pub era: u64,
    pub times_old: TimesOld,
    /// How many lanes each peer runs that the first lane hears.
    pub peers: BTreeMap<NodeId, u8>,
    pub lanes: Vec<LaneState>,
    /// For each lane: the longest round trip to each node that the others have timed in its window.
    trips_ms: BTreeMap<u8, BTreeMap<NodeId, u64>>,
    /// The same, for the links that they have proved to be delayed.
    delays_ms: BTreeMap<u8, BTreeMap<NodeId, u64>>,
}

/// How often a node's lanes have found its disk old.
#[derive(Clone, Copy, Default)]
pub(crate) struct TimesOld {
    pub all: u64,
    /// The same, but for what the node's own counts have shown at this start.
    pub binding: u64,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct LaneState {
    /// Its disk's number, once it is open.
    pub disk: Option<u32>,
    /// It has a replica that belongs in another lane.
    pub has_strays: bool,
    pub is_hung: bool,
    /// Each of its own shards has a leader.
    pub is_served: bool,
}

impl Lane {
    /// All the lanes of one process. At least `count` of them run.
    pub fn all(count: u8, running: u8) -> Vec<Self> {
        let running = running.max(count);
        let lanes = vec![LaneState::default(); running.into()];
        let board = Arc::new(Mutex::new(Board { lanes, ..Board::default() }));
        let (active_version, copying) = Default::default();
        let first = Self { index: 0, count, running, board, active_version, copying };
        (0..running).map(|index| Self { index, ..first.clone() }).collect()
    }

    /// Whether a shard belongs in this lane.
    pub fn has(&self, shard: ShardId) -> bool {
        lane_of(shard, self.count) == self.index
    }

    /// Its part of the node's rate of copies, which the lanes that are copying share evenly.
    pub(crate) fn share_of(&self, bytes_per_s: u64, is_copying: bool) -> u64 {
        let (own, all) = (1 << self.index, self.copying.load(Ordering::Relaxed));
        if (all & own != 0) != is_copying {
            self.copying.fetch_xor(own, Ordering::Relaxed);
        }
        bytes_per_s / u64::from((all | own).count_ones())
    }

    /// Tells the other lanes of round trips to hosts. A node's traffic is divided among its lanes, so
    /// each alone would meet too few of a peer's short stalls.
    pub(crate) fn pass_trips(&self, trips_ms: &[(HostId, u64)]) {
        let others = (0..self.running).filter(|lane| *lane != self.index && !trips_ms.is_empty());
        for lane in others {
            let mut board = self.board();
            let theirs = board.trips_ms.entry(lane).or_default();
            for &(host, ms) in trips_ms {
                let most_ms = theirs.entry(node_of_host(host)).or_default();
                *most_ms = ms.max(*most_ms);
            }
        }
    }

    /// Takes what the others have [passed](Self::pass_trips), by this lane's peers.
    pub(crate) fn take_trips(&self) -> impl Iterator<Item = (HostId, u64)> {
        let trips_ms = self.board().trips_ms.remove(&self.index).unwrap_or_default();
        trips_ms.into_iter().map(|(node, ms)| (host_id(node, self.index), ms))
    }

    /// Tells the other lanes of the delays that this one has proved, and adds those that they have. Each
    /// alone has so few frames that its proof may wait for a heartbeat.
    pub(crate) fn share_delays(&self, delays_ms: &mut Vec<(HostId, u64)>) {
        if self.running == 1 {
            return;
        }
        let mut board = self.board();
        for lane in (0..self.running).filter(|lane| *lane != self.index && !delays_ms.is_empty()) {
            let own = delays_ms.iter().map(|&(host, ms)| (node_of_host(host), ms));
            board.delays_ms.entry(lane).or_default().extend(own);
        }
        let theirs = board.delays_ms.remove(&self.index).into_iter().flatten();
        delays_ms.extend(theirs.map(|(node, ms)| (host_id(node, self.index), ms)));
    }

    pub(crate) fn board(&self) -> MutexGuard<'_, Board> {
        self.board.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Default for Lane {
    fn default() -> Self {
        Self::all(1, 1).remove(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_lanes_that_are_copying_share_the_rate() {
        let lanes = Lane::all(4, 4);
        let steps = [(0, true), (2, true), (0, true), (2, false), (0, true)];
        let shares = steps.map(|(at, is_copying): (usize, _)| lanes[at].share_of(64, is_copying));
        assert_eq!(shares, [64, 32, 32, 32, 64]);
    }
}
