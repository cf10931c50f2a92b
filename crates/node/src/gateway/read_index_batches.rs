//! Rounds: one read barrier for all shards, shared by all the calls that wait for one.
//!
//! A gateway asks every node for its terms, and counts the majorities itself. That takes two messages
//! for each pair of nodes, however many devices return. A quiet gateway sends them at once. A busy one
//! lets them ride with other traffic, and so too the questions that follow a ReadIndex batch, and their answers.
//! Then a returning device costs no packets of its own between nodes.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Deref;
use std::sync::Arc;

use lanternpost_replica::{Confirmed, LeadChange, Liveness, ShardId, Terms};
use lanternpost_wire::NodeId;

use crate::gateway::{follow::Follower, rate::Bucket};
use crate::links::Links;
use crate::message::{PeerMessage, Urgency};
use crate::view::ClusterView;

/// How far ahead of its rate of questions a burst may run, and how long the gateway then counts as busy.
const BURST_MS: u64 = 2_000;
const BUSY_MS: u64 = 500;
/// The least time between a busy gateway's ReadIndex batches, for each peer that they ask.
const GAP_PER_PEER_MS: u64 = 1;
/// How long a ReadIndex batch waits for a node that seems well. Shards that it leaves out are asked one by one.
/// That is far more work, so a busy node's patience stretches it.
const PATIENCE_MS: u64 = 400;

/// What a ReadIndex batch has found. A shard that is missing needs a barrier of its own.
#[derive(Clone, Debug)]
pub(crate) struct Leaders {
    by_shard: Arc<[Option<Found>]>,
    pub(super) urgency: Urgency,
    /// The shards that hold a caller's conversations, if its sign-in has found them since the batch.
    pub(super) callers_shards: Option<Vec<ShardId>>,
}

/// With what [`Follower::is_fed`] has said of it.
type Found = (Confirmed, Option<u64>);

impl Leaders {
    fn found(&self, shard: ShardId) -> Option<Found> {
        *self.by_shard.get(usize::from(shard))?
    }

    pub fn at(&self, shard: ShardId) -> Option<Confirmed> {
        self.found(shard).map(|it| it.0)
    }

    /// If the workers have been handed all up to the shard's confirmed index: that, and the feed's stretch.
    pub fn fed(&self, shard: ShardId) -> Option<(u64, u64)> {
        let (confirmed, stretch) = self.found(shard)?;
        Some((confirmed.index, stretch?))
    }

    /// Adds what another lane has found.
    pub fn join(self, other: Self) -> Self {
        let shards = 0..self.shards().max(other.shards());
        let by_shard = shards.map(|shard| self.found(shard).or(other.found(shard))).collect();
        Self { by_shard, urgency: self.urgency.min(other.urgency), callers_shards: None }
    }

    pub fn shards(&self) -> ShardId {
        self.by_shard.len() as ShardId
    }
}

/// One worker's calls that wait for ReadIndex batches.
pub(crate) struct Waiters<W> {
    /// Those that the hub has yet to hear of.
    next: Vec<W>,
    asked: VecDeque<Vec<W>>,
    count: usize,
    /// As [`ReadIndexBatches::is_busy`].
    pub is_busy: bool,
}

impl<W> Waiters<W> {
    pub fn new() -> Self {
        Self { next: Vec::new(), asked: VecDeque::new(), count: 0, is_busy: false }
    }

    pub fn join(&mut self, waiter: W) {
        self.count += 1;
        self.next.push(waiter);
    }

    pub fn waiting(&self) -> usize {
        self.count
    }

    /// How many have joined since the last time, if any have. They will end together.
    pub fn ask(&mut self) -> Option<usize> {
        let calls = Some(self.next.len()).filter(|calls| *calls > 0)?;
        self.asked.push_back(std::mem::take(&mut self.next));
        Some(calls)
    }

    pub fn end_oldest(&mut self) -> Vec<W> {
        let ended = self.asked.pop_front().unwrap_or_default();
        self.count -= ended.len();
        ended
    }
}

struct ReadIndexBatch<W> {
    number: u64,
    began_ms: u64,
    urgency: Urgency,
    waiters: Vec<W>,
}

/// `W` says who waits.
pub(crate) struct ReadIndexBatches<W> {
    /// Those who came after the last ReadIndex batch began.
    next: Vec<W>,
    /// Whether any of them stands for a call. Otherwise the batch can ride with other traffic.
    has_calls: bool,
    open: VecDeque<ReadIndexBatch<W>>,
    last_number: u64,
    /// When a busy gateway's next ReadIndex batch may begin.
    next_at_ms: u64,
    questions: Bucket,
    questions_per_s: u32,
    busy_until_ms: u64,
    /// Each linked node's latest answer, and the ReadIndex batch that it was for.
    answers: BTreeMap<NodeId, (u64, Terms)>,
}

impl<W> ReadIndexBatches<W> {
    pub fn new(questions_per_s: u32) -> Self {
        Self {
            next: Vec::new(),
            has_calls: false,
            open: VecDeque::new(),
            last_number: 0,
            next_at_ms: 0,
            questions: Bucket::default(),
            questions_per_s,
            busy_until_ms: 0,
            answers: BTreeMap::new(),
        }
    }

    /// `waiter` stands for so many `calls`.
    pub fn join(&mut self, waiter: W, calls: usize, now_ms: u64, links: &Links) {
        let fits = |_| self.questions.charge(now_ms, links.peers(), self.questions_per_s, BURST_MS);
        if !(0..calls).all(fits) {
            self.busy_until_ms = now_ms + BUSY_MS;
        }
        self.has_calls |= calls > 0;
        self.next.push(waiter);
    }

    /// Whether calls come so fast that they share lazy ReadIndex batches.
    pub fn is_busy(&self, now_ms: u64) -> bool {
        now_ms < self.busy_until_ms || self.questions_per_s == 0
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        (!self.next.is_empty()).then_some(self.next_at_ms)
    }

    /// Begins a ReadIndex batch, if someone waits for one and it is due.
    pub fn begin(&mut self, now_ms: u64, links: &mut Links) {
        if self.next.is_empty() {
            return;
        }
        let is_lazy = self.is_busy(now_ms) || !self.has_calls;
        let urgency = if is_lazy { Urgency::Lazy } else { Urgency::Urgent };
        if urgency == Urgency::Lazy && now_ms < self.next_at_ms {
            return;
        }
        (self.last_number, self.has_calls) = (self.last_number + 1, false);
        self.next_at_ms = now_ms + GAP_PER_PEER_MS * links.peers();
        let (number, waiters) = (self.last_number, std::mem::take(&mut self.next));
        self.open.push_back(ReadIndexBatch { number, began_ms: now_ms, urgency, waiters });
        links.broadcast(PeerMessage::AskTerms { read_index_batch: number, urgency });
    }

    pub fn hear_answer(&mut self, from: NodeId, read_index_batch: u64, terms: Terms) {
        self.answers.insert(from, (read_index_batch, terms));
    }

    pub fn hear_changes(&mut self, from: NodeId, read_index_batch: u64, changes: Vec<LeadChange>) {
        if let Some((number, terms)) = self.answers.get_mut(&from) {
            *number = read_index_batch;
            terms.change(changes);
        }
    }

    pub fn last_number(&self) -> u64 {
        self.last_number
    }

    /// The latest ReadIndex batch that `peer` has answered on its present link, or zero.
    pub fn answered_by(&self, peer: NodeId) -> u64 {
        self.answers.get(&peer).map_or(0, |(number, _)| *number)
    }

    pub fn link_down(&mut self, peer: NodeId) {
        self.answers.remove(&peer);
    }

    /// The oldest ReadIndex batch, if it has ended.
    pub fn next_ended<F: Deref<Target = Follower>>(
        &mut self,
        now_ms: u64,
        cluster: ClusterView,
        links: &Links,
        follower: impl FnOnce() -> F,
    ) -> Option<(Vec<W>, Leaders)> {
        let ReadIndexBatch { number, began_ms, urgency, .. } = *self.open.front()?;
        let is_awaited = |node: NodeId| {
            self.answers.get(&node).is_none_or(|(read_index_batch, _)| *read_index_batch < number)
                && cluster.liveness(node) == Liveness::Up
                && (node == links.me || cluster.slow_nodes().all(|slow| slow.node != node))
        };
        let patience_ms = PATIENCE_MS * cluster.patience();
        if now_ms < began_ms + patience_ms && links.nodes().any(is_awaited) {
            return None;
        }
        let fresh =
            self.answers.iter().filter(|(_, (read_index_batch, _))| *read_index_batch >= number);
        let leaders = Terms::confirm(&fresh.map(|(node, (_, terms))| (*node, terms)).collect());
        let shards = cluster.map().map_or(1, |map| map.placement.len() as ShardId);
        let follower = follower();
        let own = |shard| leaders.get(&shard).copied().filter(|_| cluster.lane().has(shard));
        let found = |shard| own(shard).map(|it| (it, follower.is_fed(shard, it, number)));
        let by_shard = (0..shards).map(found).collect();
        Some((self.open.pop_front()?.waiters, Leaders { by_shard, urgency, callers_shards: None }))
    }
}
