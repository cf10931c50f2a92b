//! Takes work to the shard that must do it, and brings back one result for each piece.
//!
//! A command is sent again only after a definite refusal. So a result other than
//! [`Failure::Unknown`] speaks for every copy that left this node.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use lanternpost_replica::{Fate, Liveness, Refusal, ShardId};
use lanternpost_store::{Outcome, Query};
use lanternpost_wire::{Failure, NodeId, Outage};

use crate::{
    gateway::{
        Context,
        admission::{Class, Permit, Scheduler, Yield},
    },
    links::Routes,
    message::{Barrier, Ended, PeerMessage, Urgency, Work},
    outage::unavailable,
    view::ClusterView,
};

/// How long work waits for a shard to find a leader: longer than a failover.
const HOLD_MS: u64 = 800;
/// Busy nodes take longer even to hand a shard over, so their patience stretches that, up to this.
const LONGEST_HOLD_MS: u64 = 4_000;
/// How long work may go unanswered by a node that seems alive.
const ANSWER_MS: u64 = 5_000;
/// How long work waits for a slow node that no longer leads its shard.
const SLOW_MS: u64 = 300;
/// How soon work is offered again after a refusal that no change of leader follows.
const RETRY_MS: u64 = 10;

/// How new an answer must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Freshness {
    /// It reflects all that was saved before the question.
    Current,
    /// Current, given that a ReadIndex batch since the question found the shard at this index.
    AtLeast(u64, Urgency),
    /// Current if a majority is in reach, else whatever a replica holds.
    BestEffort,
    /// Whatever a replica holds, since the answer never becomes false. Denials are current.
    Any,
}

#[derive(Debug)]
pub(crate) struct Task {
    pub shard: ShardId,
    pub work: Work,
    pub freshness: Freshness,
}

#[derive(Debug)]
pub(crate) enum Got {
    Outcome { outcome: Outcome, current: bool },
    Frame(Bytes),
}

#[derive(Debug)]
struct Pending<W> {
    task: Task,
    waiter: W,
    permit: Permit,
    sent_to: Option<NodeId>,
    /// Replicas that could not answer without a barrier.
    unable: Vec<NodeId>,
}

/// `W` says who waits for a result.
#[derive(Debug)]
pub(crate) struct Router<W> {
    /// By ticket, which is the order of arrival.
    pending: BTreeMap<u64, Pending<W>>,
    held: BTreeMap<ShardId, BTreeSet<u64>>,
    leaderless_since_ms: BTreeMap<ShardId, u64>,
    retry_at_ms: u64,
    /// Tickets go up by the number of workers, so that each names the worker that gave it.
    last_ticket: u64,
    workers: u64,
    command_bytes: usize,
    /// Work is not pending until this lets it start.
    pub scheduler: Scheduler<(Task, W)>,
    done: VecDeque<(W, Result<Got, Failure>)>,
}

impl<W> Router<W> {
    pub fn new(most_open: usize, (worker, workers): (usize, usize)) -> Self {
        Self {
            pending: BTreeMap::new(),
            held: BTreeMap::new(),
            leaderless_since_ms: BTreeMap::new(),
            retry_at_ms: 0,
            last_ticket: worker as u64,
            workers: workers as u64,
            command_bytes: 0,
            scheduler: Scheduler::new(most_open),
            done: VecDeque::new(),
        }
    }

    pub fn command_bytes(&self) -> usize {
        self.command_bytes
    }

    pub fn next_done(&mut self) -> Option<(W, Result<Got, Failure>)> {
        self.done.pop_front()
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        (!self.held.is_empty()).then_some(self.retry_at_ms)
    }

    pub fn route(&mut self, cx: &mut Context, task: Task, waiter: impl Into<W>) {
        self.route_as(cx, task.class(), task, waiter);
    }

    pub fn route_as(&mut self, cx: &mut Context, class: Class, task: Task, waiter: impl Into<W>) {
        self.scheduler.join(class, cx.now_ms, (task, waiter.into()));
        self.begin_due(cx.now_ms, cx.cluster, cx.links);
    }

    /// Returns whether anything began.
    pub fn begin_due(&mut self, now_ms: u64, cluster: ClusterView, links: &mut Routes) -> bool {
        let before = self.last_ticket;
        while let Some((permit, work)) = self.scheduler.next(now_ms) {
            self.begin(permit, work, cluster, links);
        }
        self.last_ticket != before
    }

    fn begin(
        &mut self,
        permit: Permit,
        (task, waiter): (Task, W),
        cluster: ClusterView,
        links: &mut Routes,
    ) {
        let now_ms = permit.began_ms;
        self.last_ticket += self.workers;
        let (ticket, shard) = (self.last_ticket, task.shard);
        self.command_bytes += task.command_bytes();
        let pending = Pending { task, waiter, permit, sent_to: None, unable: Vec::new() };
        self.pending.insert(ticket, pending);
        // Work that is held goes first, so that a device's entries stay in order.
        if self.held.contains_key(&shard) || !self.dispatch(ticket, now_ms, cluster, links) {
            self.hold(ticket, shard, now_ms);
        }
    }

    /// Takes a node's answer to the ask with this [number](Task::number).
    pub fn answered(&mut self, from: NodeId, number: u64, ended: Ended, now_ms: u64) {
        let ticket = number / 2;
        if self.pending.get(&ticket).is_some_and(|it| it.task.number(ticket) == number) {
            self.end_attempt(from, ticket, ended, now_ms);
        }
    }

    fn end_attempt(&mut self, from: NodeId, ticket: u64, ended: Ended, now_ms: u64) {
        let Some(pending) = self.pending.get_mut(&ticket).filter(|p| p.sent_to == Some(from))
        else {
            return;
        };
        let shard = pending.task.shard;
        let current = pending.task.barrier() != Barrier::Without;
        let result = match ended {
            Ended::Frame(frame) => Ok(Got::Frame(frame)),
            Ended::Reply(Ok(Outcome::InDoubt)) => Err(unavailable(Outage::InDoubt)),
            Ended::Reply(Ok(Outcome::Quarantined(why))) => Err(unavailable(why)),
            Ended::Reply(Ok(Outcome::Throttled)) => Err(unavailable(Outage::RateLimited)),
            Ended::Reply(Ok(Outcome::LedgerDown)) => Err(unavailable(Outage::LedgerDown)),
            Ended::Reply(Ok(Outcome::OutOfReach)) => Err(unavailable(Outage::OldHistory)),
            Ended::Reply(Ok(Outcome::Unwritten(barred))) => Err(Failure::Unwritten(barred)),
            Ended::Reply(Ok(outcome)) => Ok(Got::Outcome { outcome, current }),
            Ended::Reply(Err(denial)) if current => Err(denial.into()),
            Ended::Reply(Err(_)) => {
                pending.unable.push(from);
                pending.task.freshness = Freshness::Current;
                return self.hold(ticket, shard, now_ms);
            }
            Ended::Refused(Refusal::NotLeader(_) | Refusal::NoMajority)
            | Ended::Failed(Fate::Never) => {
                match pending.task.barrier() {
                    Barrier::With => {}
                    Barrier::Without => pending.unable.push(from),
                    Barrier::Passed(..) => pending.task.freshness = Freshness::Current,
                }
                return self.hold(ticket, shard, now_ms);
            }
            Ended::Refused(Refusal::Busy) => Err(unavailable(Outage::Overloaded)),
            Ended::Refused(Refusal::DiskFull) => Err(unavailable(Outage::DiskFull)),
            Ended::Refused(Refusal::TooLarge) => {
                Err(lanternpost_wire::Denial::Malformed("too large to store".into()).into())
            }
            Ended::Failed(Fate::Unknown) => Err(Failure::Unknown),
        };
        self.finish(ticket, now_ms, result);
    }

    /// Stops waiting for a host that has gone silent or down, as one lane finds.
    pub fn lost(&mut self, lane: u8, host: NodeId, cx: &Context) {
        self.give_up(host, cx.now_ms, |it| cx.cluster.of(it.task.shard).lane().index == lane);
    }

    /// Stops waiting for answers that are stuck behind a slow node's link, if another node can do the work.
    pub fn leave_slow_nodes(&mut self, now_ms: u64, cluster: ClusterView) {
        for slow in cluster.each_lane().flat_map(ClusterView::slow_nodes) {
            self.give_up(slow.node, now_ms, |pending| {
                (slow.is_far_behind() || now_ms >= pending.permit.began_ms + SLOW_MS)
                    && cluster.leader(pending.task.shard).is_some_and(|leader| leader != slow.node)
            });
        }
    }

    fn give_up(&mut self, node: NodeId, now_ms: u64, is_due: impl Fn(&Pending<W>) -> bool) {
        let there = self.pending.iter().filter(|(_, it)| it.sent_to == Some(node) && is_due(it));
        let tickets: Vec<_> =
            there.map(|(&ticket, pending)| (ticket, pending.task.is_command())).collect();
        for (ticket, is_command) in tickets {
            let fate = if is_command { Fate::Unknown } else { Fate::Never };
            self.end_attempt(node, ticket, Ended::Failed(fate), now_ms);
        }
    }

    pub fn leader_changed(&mut self, shard: ShardId, leader: Option<NodeId>, now_ms: u64) {
        match leader {
            Some(_) => {
                self.leaderless_since_ms.remove(&shard);
                self.retry_at_ms = now_ms;
            }
            None => _ = self.leaderless_since_ms.entry(shard).or_insert(now_ms),
        }
    }

    /// Offers held work again, and gives up on work that is overdue.
    pub fn advance(&mut self, now_ms: u64, cluster: ClusterView, links: &mut Routes) {
        self.scheduler.advance(now_ms);
        while let Some((&ticket, oldest)) = self.pending.first_key_value()
            && now_ms >= oldest.permit.began_ms + ANSWER_MS
        {
            let maybe_proposed = oldest.sent_to.is_some() && oldest.task.is_command();
            let failure =
                if maybe_proposed { Failure::Unknown } else { unavailable(Outage::Overloaded) };
            self.finish(ticket, now_ms, Err(failure));
        }
        while let Some((_, waiter)) = self.scheduler.next_overdue(now_ms) {
            self.done.push_back((waiter, Err(unavailable(Outage::Overloaded))));
        }
        if now_ms >= self.retry_at_ms {
            self.retry_at_ms = now_ms + RETRY_MS;
            for (shard, tickets) in std::mem::take(&mut self.held) {
                for ticket in tickets {
                    if !self.dispatch(ticket, now_ms, cluster, links) {
                        self.hold(ticket, shard, now_ms);
                    }
                }
            }
        }
        self.begin_due(now_ms, cluster, links);
    }

    /// Sends the work or ends it. False if it has to wait.
    fn dispatch(
        &mut self,
        ticket: u64,
        now_ms: u64,
        cluster: ClusterView,
        links: &mut Routes,
    ) -> bool {
        let Some(pending) = self.pending.get_mut(&ticket) else { return true };
        let Task { shard, freshness, .. } = pending.task;
        let (cluster, links) = (cluster.of(shard), links.of(shard));
        let alive = |node: &NodeId| *node == links.me || cluster.liveness(*node) == Liveness::Up;
        let leader = cluster.leader(shard).filter(|node| alive(node) && links.reaches(*node));
        let began_ms = pending.permit.began_ms;
        let waiting_since_ms =
            self.leaderless_since_ms.get(&shard).map_or(began_ms, |&since| since.min(began_ms));
        let hold_ms = (HOLD_MS * cluster.patience()).min(LONGEST_HOLD_MS);
        let overdue = now_ms >= waiting_since_ms + hold_ms;
        // A replica that is behind denies this, but the one that fed the entry can allow it.
        let holds_push = matches!(pending.task.work, Work::Query(Query::MayRead { .. }, _));
        let takes_any = freshness == Freshness::Any || (holds_push && leader.is_none());

        let (to, barrier) = if takes_any || (overdue && freshness == Freshness::BestEffort) {
            let replicas = cluster.hosts_of(shard);
            let mut able = leader.iter().chain(replicas.into_iter().flatten());
            let to = able.find(|node| alive(node) && !pending.unable.contains(node));
            (to.copied(), Barrier::Without)
        } else if let Freshness::AtLeast(index, urgency) = freshness {
            (leader.filter(|_| !overdue), Barrier::Passed(index, urgency))
        } else {
            (leader.filter(|_| !overdue), Barrier::With)
        };
        match to {
            Some(to) => {
                pending.task.set_barrier(barrier);
                pending.sent_to = Some(to);
                let (ticket, work) = (pending.task.number(ticket), pending.task.work.clone());
                links.send(to, PeerMessage::Ask { ticket, shard, work });
            }
            None if overdue || pending.task.is_command() && !may_elect(cluster, shard) => {
                self.finish(ticket, now_ms, Err(unavailable(Outage::NoMajority)))
            }
            None => return false,
        }
        true
    }

    fn hold(&mut self, ticket: u64, shard: ShardId, now_ms: u64) {
        if let Some(pending) = self.pending.get_mut(&ticket) {
            pending.sent_to = None;
            if self.held.is_empty() {
                self.retry_at_ms = self.retry_at_ms.max(now_ms + 1);
            }
            self.held.entry(shard).or_default().insert(ticket);
        }
    }

    fn finish(&mut self, ticket: u64, now_ms: u64, result: Result<Got, Failure>) {
        if let Some(pending) = self.pending.remove(&ticket) {
            self.command_bytes -= pending.task.command_bytes();
            let yielded = match &result {
                Ok(Got::Frame(frame)) => Yield::Page(frame.len()),
                Ok(_) if pending.task.is_command() => Yield::Saved,
                _ => Yield::Other,
            };
            self.scheduler.ended(pending.permit, now_ms, yielded);
            self.done.push_back((pending.waiter, result));
        }
    }
}

/// The worker that waits for the answer to the ask with this [number](Task::number).
pub(crate) fn asking_worker(number: u64, workers: usize) -> usize {
    (number / 2 % workers as u64) as usize
}

/// Whether enough of a shard's nodes are linked to this one for a leader to be worth waiting for.
/// A command that is held past its sender's deadline ends unconfirmed, where it could be refused.
fn may_elect(cluster: ClusterView, shard: ShardId) -> bool {
    cluster.hosts_of(shard).is_none_or(|nodes| {
        2 * nodes.iter().filter(|node| cluster.liveness(**node) != Liveness::Down).count()
            > nodes.len()
    })
}

impl Task {
    fn class(&self) -> Class {
        match &self.work {
            Work::Query(Query::SignIn { .. }, _) => Class::SignIn,
            Work::Query(Query::ChangesSince { .. } | Query::Shards { .. }, _) => Class::Return,
            _ if self.is_command() => Class::Write,
            _ => Class::Live,
        }
    }

    /// What an ask is called on a link. A node may be asked first without a barrier and then with
    /// one, and a late answer to the first must not pass for current.
    fn number(&self, ticket: u64) -> u64 {
        2 * ticket + u64::from(self.barrier() == Barrier::Without)
    }

    fn is_command(&self) -> bool {
        matches!(self.work, Work::Command(_) | Work::Dated(..))
    }

    fn command_bytes(&self) -> usize {
        match &self.work {
            Work::Command(bytes) | Work::Dated(bytes, _) => bytes.len(),
            Work::Query(..) | Work::Page { .. } => 0,
        }
    }

    fn barrier(&self) -> Barrier {
        match self.work {
            Work::Command(_) | Work::Dated(..) => Barrier::With,
            Work::Query(_, barrier) | Work::Page { barrier, .. } => barrier,
        }
    }

    fn set_barrier(&mut self, to: Barrier) {
        if let Work::Query(_, barrier) | Work::Page { barrier, .. } = &mut self.work {
            *barrier = to;
        }
    }
}
