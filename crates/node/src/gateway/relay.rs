//! What a lane does once for the gateways of all workers: presence, following, ReadIndex batches, and judging
//! which nodes devices should avoid. So peers see one gateway, however many workers there are.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use lanternpost_replica::{Lane, ShardId};
use lanternpost_wire::NodeId;

use super::{
    Leaders,
    allowance::Allowances,
    feed_lease::{Began, FeedLeases, Renewal},
    fitness::{Fitness, Unfit},
    follow::{Follower, Heard},
    presence::Announcer,
    read_index_batches::{ReadIndexBatches, Wanted},
    shard_set::ShardSet,
};
use crate::{
    Limits,
    links::Links,
    message::{FollowId, News, Progress, Urgency},
    view::ClusterView,
};

/// The ends of periods take one part in so many of the inboxes' memory.
pub(super) const PERIODS_SHARE: usize = 4;

/// What the gateways of one node share.
pub(crate) struct Common {
    /// Each lane's relay writes its own shards. It may be ahead of what a gateway has been handed, but never behind.
    follower: RwLock<Follower>,
    /// A guest on any worker can bring an account's fact.
    allowances: Mutex<Allowances>,
    /// Until when some gateway wants leases on the shards' feeds.
    pub(super) leases_wanted_ms: AtomicU64,
    laps: AtomicU64,
}

impl Common {
    pub fn new(limits: Limits) -> Self {
        let follower = Follower::new(limits.inbox_bytes / PERIODS_SHARE).into();
        Self { follower, allowances: Mutex::default(), leases_wanted_ms: 0.into(), laps: 1.into() }
    }

    /// A count that rises with each sweep, from 1. A worker that is handed a change finds it no lower than it
    /// was when that was heard, which no two threads' clocks would promise.
    pub(super) fn lap(&self) -> u64 {
        self.laps.load(Relaxed)
    }

    pub(super) fn follower(&self) -> RwLockReadGuard<'_, Follower> {
        self.follower.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn allowances(&self) -> MutexGuard<'_, Allowances> {
        self.allowances.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Who waits for a ReadIndex batch.
pub(crate) enum BatchWaiter {
    /// With the number of its group of calls.
    Worker(usize, u64),
    Leases(Began),
}

pub(crate) struct Relay {
    pub common: Arc<Common>,
    pub read_index_batches: ReadIndexBatches<BatchWaiter>,
    pub renewal: Renewal,
    pub fitness: Fitness,
    presence: Announcer,
}

impl Relay {
    pub fn new(limits: Limits, common: Arc<Common>) -> Self {
        Self {
            common,
            read_index_batches: ReadIndexBatches::new(limits.round_questions_per_s),
            renewal: Renewal::default(),
            fitness: Fitness::new(limits),
            presence: Announcer::default(),
        }
    }

    pub fn follower(&self) -> RwLockWriteGuard<'_, Follower> {
        self.common.follower.write().unwrap_or_else(PoisonError::into_inner)
    }

    /// An account has gained its first active session here, or lost its last.
    pub fn announce(&mut self, prefix: [u8; 8], online: bool, is_standby: bool, links: &mut Links) {
        self.presence.announce(prefix, online, is_standby, links);
    }

    /// Tells the shards if this node has become a home, or is one no longer.
    pub fn review_homes(&mut self, cluster: ClusterView, links: &mut Links) {
        if let Some(since) = self.presence.review(cluster, links) {
            self.follower().set_homes(cluster.lane(), &since);
        }
    }

    pub fn hear_news(&mut self, from: NodeId, feed: (ShardId, FollowId), news: News) -> Heard {
        self.follower().hear(from, feed, news, self.common.lap())
    }

    pub fn hear_progress(&mut self, from: NodeId, progress: Progress) {
        self.follower().hear_progress(from, progress, self.read_index_batches.last_number());
    }

    /// Any ReadIndex batch that has ended.
    pub fn next_ended(
        &mut self,
        now_ms: u64,
        cluster: ClusterView,
        links: &Links,
    ) -> Option<(Vec<BatchWaiter>, Leaders)> {
        self.read_index_batches.next_ended(now_ms, cluster, links, || self.common.follower())
    }

    pub fn link_up(&mut self, peer: NodeId, cluster: ClusterView, links: &mut Links) {
        self.presence.link_up(peer, links);
        self.follower().align_all(cluster, links);
    }

    pub fn link_down(&mut self, lane: &Lane, peer: NodeId) {
        self.follower().link_down(lane, peer);
        self.read_index_batches.link_down(peer);
    }

    pub fn sweep(&mut self, now_ms: u64, cluster: ClusterView, links: &mut Links) {
        self.common.allowances().sweep(now_ms);
        self.common.laps.fetch_add(1, Relaxed);
        self.review_homes(cluster, links);
        let batches = &self.read_index_batches;
        self.follower()
            .time_sources(cluster.lane(), batches.last_number(), |it| batches.answered_by(it));
        self.follower().sweep(cluster, links);
        self.fitness.is_due = true;
    }

    /// Renews the leases on the shards' feeds, if that is due.
    pub fn renew_leases(&mut self, now: Began, links: &Links) {
        let wanted_ms = self.common.leases_wanted_ms.load(Relaxed);
        if self.renewal.begins(now.steady_ms, wanted_ms) {
            let calls = usize::from(now.steady_ms < wanted_ms);
            let can_wait = calls == 0 || self.read_index_batches.is_busy(now.steady_ms);
            let urgency = if can_wait { Urgency::Lazy } else { Urgency::Urgent };
            let wanted = Wanted { shards: ShardSet::ALL, calls, urgency };
            self.read_index_batches.join(BatchWaiter::Leases(now), wanted, now.steady_ms, links);
        }
    }

    pub fn leases_after(&mut self, began: Began, leaders: &Leaders) -> FeedLeases {
        self.renewal.end(began, leaders)
    }

    /// The nodes to avoid, if those are due to be reviewed and this node can tell.
    pub fn review(&mut self, me: NodeId, now_ms: u64, cluster: ClusterView) -> Option<Unfit> {
        let nodes =
            self.fitness.is_due.then(|| self.fitness.unfit_nodes(me, now_ms, cluster))??;
        self.fitness.is_due = false;
        Some(nodes)
    }
}
