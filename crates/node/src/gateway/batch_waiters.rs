//! A worker's part in [ReadIndex batches](super::read_index_batches): who waits, and for which shards.

use std::collections::BTreeMap;

use lanternpost_replica::{ShardId, lane_of};

use super::read_index_batches::{Leaders, Wanted};
use super::shard_set::ShardSet;
use crate::message::Urgency;

struct Group<W> {
    waiters: Vec<W>,
    /// How many lanes have yet to answer, and what the others have found.
    lanes_left: u32,
    found: Leaders,
}

pub(crate) struct Waiters<W> {
    /// By urgency, those that no lane has heard of yet.
    next: [(Vec<W>, ShardSet); 2],
    asked: BTreeMap<u64, Group<W>>,
    last_group: u64,
    count: usize,
    /// As [`ReadIndexBatches::is_busy`](super::read_index_batches::ReadIndexBatches::is_busy).
    pub is_busy: bool,
}

impl<W> Waiters<W> {
    pub fn new() -> Self {
        let (next, asked) = Default::default();
        Self { next, asked, last_group: 0, count: 0, is_busy: false }
    }

    /// `waiter` needs the batch to confirm `shards`, of which there is at least one.
    pub fn join(&mut self, waiter: W, shards: ShardSet, urgency: Urgency) {
        let next = &mut self.next[urgency as usize];
        next.0.push(waiter);
        next.1 = next.1.with(shards);
        self.count += 1;
    }

    pub fn waiting(&self) -> usize {
        self.count
    }

    /// Makes a group of those that have joined since the last time, which will end together. Returns its
    /// number, what it wants, and a bit for each lane that is to hear of it.
    pub fn ask(&mut self, shards: ShardId, lanes: u8) -> Option<(u64, Wanted, u64)> {
        let has_some = |it: &Urgency| !self.next[*it as usize].0.is_empty();
        let urgency = [Urgency::Urgent, Urgency::Lazy].into_iter().find(has_some)?;
        let (waiters, wanted) = std::mem::take(&mut self.next[urgency as usize]);
        let bits = wanted.below(shards).fold(0, |bits, shard| bits | 1 << lane_of(shard, lanes));
        let (calls, bits) = (waiters.len(), u64::max(bits, 1));
        let (lanes_left, found) = (bits.count_ones(), Leaders::none(shards));
        self.last_group += 1;
        self.asked.insert(self.last_group, Group { waiters, lanes_left, found });
        Some((self.last_group, Wanted { shards: wanted, calls, urgency }, bits))
    }

    /// Takes one lane's part. With the last, the group has ended.
    pub fn hear(&mut self, number: u64, part: &Leaders) -> Option<(Vec<W>, Leaders)> {
        let group = self.asked.get_mut(&number)?;
        group.found.add(part);
        group.lanes_left -= 1;
        if group.lanes_left > 0 {
            return None;
        }
        let Group { waiters, found, .. } = self.asked.remove(&number)?;
        self.count -= waiters.len();
        Some((waiters, found))
    }
}
