//! The time by which an account's waits are measured: how long the cluster has served since it was
//! founded or restored. It runs on steady clocks, so no wall clock can shorten a wait.

use lanternpost_store::{Leap, Times};
use lanternpost_wire::{Failure, NodeId, Outage};
use minicbor::{Decode, Encode};

use crate::{Node, links::PeerMessage, router::unavailable};

/// A peer's count is taken only if it is this far ahead. Otherwise two nodes would keep passing each
/// other by what they round off.
const TOLERANCE_MS: u64 = 1_000;
/// A node that knows no leader for this long stops counting, since no owner could answer.
const OUTAGE_MS: u64 = 30_000;
/// After a pause, what a node had heard before it is stale, and it may believe that it still leads.
const WAKING_MS: u64 = 3_000;
/// A command whose time is further behind its leader's was dated by a node that has slept.
const OUTDATED_MS: u64 = 60_000;
const TELL_EVERY_MS: u64 = 1_000;
/// So much is lost if all nodes stop, which lengthens a wait.
const SAVE_EVERY_MS: u64 = 60_000;

/// One node's count.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub(crate) struct Count {
    /// The word of the `trust-disk` since which it counts, or 0. A count of a later generation
    /// replaces any other, so that those of nodes which return shorten no wait.
    #[n(0)]
    generation: u64,
    #[n(1)]
    ms: u64,
    /// Whether it has caught up since the node's start or last outage. Only then does it run, or
    /// get used: a wait that began at a count which is behind would end early.
    #[n(2)]
    is_current: bool,
}

#[derive(Debug, Default)]
pub(crate) struct RunningTime {
    pub count: Count,
    /// The steady time up to which it has counted.
    counted_at_ms: u64,
    /// The steady time at which it last knew a leader for some shard.
    served_at_ms: u64,
    /// The steady time before which its count can't become current.
    awake_at_ms: u64,
    tell_at_ms: u64,
    /// The generation and the count that are on disk.
    saved: (u64, u64),
}

impl RunningTime {
    pub fn from_saved(saved @ (generation, ms): (u64, u64)) -> Self {
        Self { count: Count { generation, ms, is_current: false }, saved, ..Self::default() }
    }

    pub fn advance(&mut self, steady_ms: u64) {
        let passed_ms = steady_ms - std::mem::replace(&mut self.counted_at_ms, steady_ms);
        if !self.count.is_current {
            return;
        }
        if passed_ms < OUTAGE_MS {
            self.count.ms += passed_ms;
        } else {
            // It was frozen, or its clock has jumped. Only its peers know if the cluster has served.
            (self.count.is_current, self.awake_at_ms) = (false, steady_ms + WAKING_MS);
        }
    }

    fn is_awake(&self) -> bool {
        self.counted_at_ms >= self.awake_at_ms
    }

    pub fn hear(&mut self, heard: Count) {
        if heard.generation < self.count.generation {
            return;
        }
        if heard.generation > self.count.generation || heard.ms > self.count.ms + TOLERANCE_MS {
            (self.count.generation, self.count.ms) = (heard.generation, heard.ms);
        }
        self.count.is_current |= heard.is_current && self.is_awake();
    }

    /// Counts from zero in a new era, unless a peer's count of that era has come first.
    pub fn begin_generation(&mut self, word: u64) {
        if word > self.count.generation {
            (self.count.generation, self.count.ms, self.tell_at_ms) = (word, 0, 0);
            self.count.is_current = false;
        }
    }
}

impl Node {
    /// Adds to the running time, for tests of waits that are too long to play.
    #[doc(hidden)]
    pub fn skip(&mut self, ms: u64) {
        self.running_time.count.ms += ms;
        self.clocks.skip(ms);
    }

    /// A node that leads a shard has caught up: it has heard the counts of most of the replicas.
    pub(crate) fn note_leader(&mut self, leader: NodeId) {
        let time = &mut self.running_time;
        time.served_at_ms = self.now.steady_ms;
        if leader == self.config.me && !time.count.is_current && time.is_awake() {
            (time.count.is_current, time.tell_at_ms) = (true, 0);
        }
    }

    pub(crate) fn sweep_running_time(&mut self) {
        let Some(shards) = self.host.map().map(|map| map.placement.len() as u16) else { return };
        let leaders = (0..shards).filter_map(|shard| self.host.leader(shard));
        if let Some(leader) = leaders.max_by_key(|leader| *leader == self.config.me) {
            self.note_leader(leader);
        }
        let time = &mut self.running_time;
        time.count.is_current &= self.now.steady_ms < time.served_at_ms + OUTAGE_MS;
        if self.now.steady_ms >= time.tell_at_ms {
            time.tell_at_ms = self.now.steady_ms + TELL_EVERY_MS;
            self.links.send_to_peers(&PeerMessage::RunningTime(time.count));
        }
        let Count { generation, ms, .. } = time.count;
        if (generation, ms) >= (time.saved.0, time.saved.1 + SAVE_EVERY_MS) {
            time.saved = (generation, ms);
            self.host.save_running_time(time.saved);
        }
    }

    pub(crate) fn times(&self) -> Result<Times, Failure> {
        let times = self.counted_times().filter(|_| self.running_time.count.is_current);
        times.ok_or(unavailable(Outage::NoMajority))
    }

    /// Whether a wait that began at `times` would end too soon. A machine can be paused with all
    /// its clocks, so the node that dates a command can't know. A leader that still commits can.
    pub(crate) fn has_outlived(&self, times: Times) -> bool {
        self.counted_times().is_some_and(|own| {
            own.restored_ms != times.restored_ms || own.now_ms > times.now_ms + OUTDATED_MS
        })
    }

    /// Each era counts on from a time that tells it from every other.
    fn counted_times(&self) -> Option<Times> {
        let (Count { generation, ms, .. }, map) = (self.running_time.count, self.host.map()?);
        let restored_ms =
            lanternpost_wire::restored_ms(Leap::era_of(generation).unwrap_or(map.era));
        Some(Times { now_ms: restored_ms + ms, restored_ms })
    }
}
