//! A node as the gateway of the devices that are connected to it.
//!
//! It checks calls (`gate`), keeps sessions (`sessions`), takes each call from admission to its answer
//! (`calls`), turns it into work for shards (`plan`), decides when that may start (`admission`), takes
//! it to their leaders (`router`), and follows their changes (`follow`) to push them (`delivery`) and to keep
//! them for devices that are away (`inbox`). It
//! reaches shards only by messages, even those of its own node. Each worker has one, and `relay` has what
//! they do together.
//!
//! [`Gateway`] only sets the order of things. Each of its parts owns its state, is lent the sessions or
//! the router where it needs them, and never calls back.

mod admission;
mod allowance;
mod batch_waiters;
mod calls;
mod delivery;
mod feed_lease;
mod fitness;
mod follow;
mod gate;
mod inbox;
mod notices;
mod operate;
mod periods;
mod plan;
mod presence;
mod rate;
mod read_index_batches;
mod receipt;
mod relay;
mod router;
mod sessions;
mod shard_set;
mod wakeups;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_identity::AccountId;
use lanternpost_replica::{Liveness, ShardId};
use lanternpost_store::AccountLimits;
use lanternpost_wire::{Denial, Failure, FromNode, NodeId, Notice, encode};

pub(crate) use self::{
    admission::Load,
    calls::WAITING_BYTES,
    feed_lease::Began,
    follow::Heard,
    notices::Addresses,
    read_index_batches::{Leaders, Wanted},
    relay::{BatchWaiter, Common, Relay},
    router::asking_worker,
    sessions::Session,
};
pub use self::{
    admission::{LoadShedder, Seniority, Visit},
    gate::{Checked, Gate, Parsed},
    operate::Inquiry,
};
use self::{
    admission::{Reserve, Spacing},
    batch_waiters::Waiters,
    calls::{
        AfterReadIndexBatch, Arrival, CatchUp, CostlyCalls, Journals, Meter, Owner, Plans,
        Renewals, Waiter,
    },
    delivery::Pushes,
    feed_lease::FeedLeases,
    fitness::Unfit,
    inbox::Inbox,
    notices::{Notices, Pulses},
    router::Router,
    sessions::Sessions,
    wakeups::Watchers,
};
use crate::{
    Config, ConnId, Output, SharedFrame, SharedMemory, Stats,
    links::Routes,
    message::{Delivery, Relayed},
    shard_task::ShardTask,
    view::ClusterView,
};

/// All that a gateway has of the rest of its node.
pub(crate) struct Context<'a> {
    /// On the steady clock.
    pub now_ms: u64,
    pub config: &'a Config,
    pub common: &'a Common,
    pub cluster: ClusterView<'a>,
    pub links: &'a mut Routes,
    pub outputs: &'a mut VecDeque<Output>,
    pub stats: &'a mut Stats,
}

impl Context<'_> {
    fn send(&mut self, conn: ConnId, frame: Bytes) {
        self.outputs.push_back(Output::ToDevice { conn, frame });
    }

    fn send_shared(&mut self, conn: ConnId, frame: SharedFrame) {
        self.outputs.push_back(Output::ToCrowd { conn, frame });
    }

    fn notify(&mut self, conn: ConnId, notice: Notice) {
        self.send(conn, encode(&FromNode::Notice(notice)));
    }
}

/// Which of so many `workers` has all of an account's connections to a node, and so its limits and its inbox.
pub(crate) fn worker_of(account: &AccountId, workers: usize) -> usize {
    let [.., a, b] = account.0;
    usize::from(u16::from_le_bytes([a, b])) % workers
}

/// What a lane tells a gateway, besides changes and answers.
pub(crate) enum Event {
    /// With the lane that has lost it.
    LinkDown(u8, NodeId),
    LeaderChanged(ShardId, Option<NodeId>),
    /// With the lane that says so. The first speaks for the node.
    LivenessChanged(u8, NodeId, Liveness),
    MapChanged,
    /// Every device is to sign in again, to hear of the new era.
    EraBegan,
    /// This shard's changes may have been missed.
    Gap(ShardId),
    /// The nodes that devices should avoid.
    Avoid(Unfit),
    Leases(FeedLeases),
    /// Whether a node wants to hear which of a shard's devices are connected.
    WatchDevices(ShardId, NodeId, bool),
    /// Another's signal, for the devices of an account.
    Signal(AccountId, Arc<Relayed>),
    /// The limits of an account that has none of its own.
    AccountLimits(AccountLimits),
    ShardTask(ShardTask),
    /// The reply is dropped uncalled if the node knows no cluster.
    Inquiry(Inquiry, operate::Reply),
    /// The node is about to stop, so devices are to go elsewhere within so many milliseconds.
    Stopping(u64),
    /// The same, for some connections.
    SendAway(Vec<ConnId>, u64),
}

pub(crate) struct Gateway {
    pub sessions: Sessions,
    pub router: Router<Waiter>,
    pub read_index_batches: Waiters<AfterReadIndexBatch>,
    pub plans: Plans,
    pub meter: Meter,
    pub inbox: Inbox,
    pub shared_memory: SharedMemory,
    costly: CostlyCalls,
    arrivals: Vec<Arrival>,
    spacing: Spacing,
    reserve: Reserve,
    catch_up: CatchUp,
    renewals: Renewals,
    journals: Journals,
    pushes: Pushes,
    notices: Notices,
    pulses: Pulses,
    watchers: Watchers,
    /// Its worker's number, and how many there are.
    place: (usize, usize),
    has_headroom: bool,
}

impl Gateway {
    /// `place` is its worker's number, and how many there are.
    pub fn new(config: &Config, place: (usize, usize), cluster: ClusterView) -> Self {
        let inbox_bytes = config.limits.inbox_bytes;
        let shared_memory = SharedMemory::new(config.limits.shared_frame_bytes / place.1);
        Self {
            inbox: Inbox::new((inbox_bytes - inbox_bytes / relay::PERIODS_SHARE) / place.1),
            place,
            has_headroom: false,
            sessions: Sessions::default(),
            router: Router::new(config.limits.open_calls, place),
            read_index_batches: Waiters::new(),
            plans: Plans::default(),
            meter: Meter::default(),
            costly: CostlyCalls::default(),
            arrivals: Vec::new(),
            spacing: Spacing::default(),
            reserve: Reserve::default(),
            catch_up: CatchUp::new(place.1),
            renewals: Renewals::default(),
            journals: Journals::new(shared_memory.clone()),
            pushes: Pushes::new(shared_memory.clone(), config.limits.moment_bytes / place.1),
            shared_memory,
            notices: Notices::new(cluster, place.1),
            pulses: Pulses::default(),
            watchers: Watchers::default(),
        }
    }

    /// Takes on a session that has no user and no open call.
    pub fn adopt(&mut self, cx: &mut Context, conn: ConnId, session: Session) {
        self.sessions.insert(conn, Session { last_call_ms: cx.now_ms, ..session });
        self.notices.greet(cx, &mut self.sessions, conn);
    }

    /// Returns what is left of the session.
    pub fn disconnected(&mut self, cx: &mut Context, conn: ConnId) -> Option<Session> {
        if let Some(user) = self.sessions.user(conn) {
            self.costly.forget(conn, user);
        }
        self.watchers.set_foreground(cx, &mut self.sessions, conn, false);
        self.router.scheduler.forget(conn);
        self.pulses.set(conn, false);
        self.renewals.forget(&self.sessions, conn);
        self.sessions.remove(conn, cx.links)
    }

    pub fn handle(&mut self, cx: &mut Context, event: Event) {
        match event {
            Event::LinkDown(lane, peer) => {
                self.router.lost(lane, peer, cx);
                self.watchers.link_down(lane, peer, cx);
            }
            Event::LeaderChanged(shard, leader) => {
                self.router.leader_changed(shard, leader, cx.now_ms);
                self.router.leave_slow_nodes(cx.now_ms, cx.cluster);
                self.notices.cluster_changed(cx.now_ms);
            }
            Event::LivenessChanged(.., Liveness::Up) => self.notices.cluster_changed(cx.now_ms),
            Event::LivenessChanged(lane, host, _) => self.router.lost(lane, host, cx),
            Event::MapChanged => self.notices.map_changed(cx, &self.sessions),
            Event::EraBegan => {
                self.pushes.takeovers.forget(|_| true);
                self.close(cx, self.sessions.matching(|it| it.user.is_some()), None)
            }
            Event::Gap(shard) => {
                self.pushes.takeovers.forget(|it| it == shard);
                self.inbox.note_gap(shard);
                self.sessions.hear_gap(cx, shard)
            }
            Event::Avoid(unfit) => {
                let nodes = unfit.blamed_by(cx.config.me);
                let with_news = self.pushes.takeovers.avoid(cx, &self.sessions, nodes);
                self.notices.avoid(cx, &mut self.sessions, unfit, with_news)
            }
            Event::Leases(leases) => self.pushes.leasing.renew(leases),
            Event::WatchDevices(shard, node, is_on) => {
                self.watchers.watch_devices(shard, node, is_on)
            }
            Event::Signal(reader, relayed) => {
                self.pushes.signals.relay(cx, &self.sessions, reader, relayed)
            }
            Event::AccountLimits(defaults) => self.meter.set_defaults(defaults),
            Event::ShardTask(shard_task) => {
                self.run_plan(cx, Owner::ShardTask(shard_task.id()), plan::shard_task(shard_task))
            }
            Event::Inquiry(inquiry, reply) => {
                if let Some(planned) = inquiry.plan(cx, reply) {
                    self.run_plan(cx, Owner::Nobody, planned);
                }
            }
            Event::SendAway(conns, span_ms) => self.notices.send_away(cx.now_ms, conns, span_ms),
            Event::Stopping(span_ms) => {
                self.meter.report_usage(cx, &mut self.router);
                self.notices.send_all_away(cx, &self.sessions, span_ms);
            }
        }
    }

    /// Acts on the change at this index of a shard.
    pub fn deliver(&mut self, cx: &mut Context, at: (ShardId, u64), change: &Delivery) {
        let Self { sessions, router, inbox, place: (worker, workers), .. } = self;
        match change {
            Delivery::Entry { saved, readers, answered } => {
                let own = readers.iter().filter(|it| worker_of(it, *workers) == *worker);
                inbox.add_entry((at, cx.common.lap()), saved, own);
                sessions.lose_track();
                self.pushes.push_entry(cx, sessions, router, at, (saved, readers), *answered)
            }
            Delivery::DeviceSets(all) => {
                all.iter().for_each(|(id, it)| delivery::heed_device_set(sessions, id, it))
            }
            Delivery::Closed(account) => self.shut_out(cx, account),
            Delivery::Several(all) => all.iter().for_each(|it| self.deliver(cx, at, it)),
            Delivery::Account(change) => delivery::push_account(cx, sessions, router, change),
            Delivery::Restricted(account, quota) => {
                self.meter.learn_quota(cx, sessions, account, **quota)
            }
            Delivery::Registered(account) => {
                inbox.add_doubt((at, cx.common.lap()), account);
                delivery::heed_registration(cx, sessions, router, account)
            }
        }
    }

    /// Goes on with all that waited for a leader, a backup or an answer.
    pub fn advance(&mut self, cx: &mut Context) {
        self.notices.advance(cx, &mut self.sessions, |cx, sessions, conn| {
            self.pushes.takeovers.begin_if_lost(cx, sessions, &mut self.router, conn)
        });
        self.router.advance(cx.now_ms, cx.cluster, cx.links);
        for (owner, planned) in self.plans.take_backed_up(cx) {
            self.run_plan(cx, owner, planned);
        }
        self.finish_done(cx);
        // What has just ended may have queued pages, or made room for them.
        while self.router.begin_due(cx.now_ms, cx.cluster, cx.links) {
            self.finish_done(cx);
        }
    }

    /// When further devices are to be asked to move.
    pub fn moves_at_ms(&self) -> Option<u64> {
        self.notices.due_at_ms()
    }

    pub fn set_others_load(&mut self, load: Load) {
        self.router.scheduler.others = load;
        self.catch_up.set_others_load(load);
    }

    /// A crowd could also fill a narrow link, and every message would then be slow to be saved.
    pub fn set_headroom(&mut self, has_headroom: bool) {
        self.has_headroom = has_headroom && !self.router.scheduler.are_all_saves_slow;
        self.catch_up.set_headroom(self.has_headroom);
    }

    pub fn load(&self) -> Load {
        let (command_bytes, pieces) = (self.router.command_bytes(), self.costly.pieces());
        let routed = self.router.scheduler.load();
        self.catch_up.load(Load {
            command_bytes,
            pieces,
            open: routed.open + self.unrouted(),
            ..routed
        })
    }

    /// `counts`, with how things stand now.
    pub fn stats(&self, counts: Stats) -> Stats {
        let scheduler = &self.router.scheduler;
        Stats {
            connections: self.sessions.all().len() as u64,
            open_calls: (scheduler.open() + scheduler.waiting() + self.read_index_batches.waiting())
                as u64,
            accounts_online: self.sessions.accounts_served(),
            in_line: self.catch_up.waiting() as u64,
            away_from_home: self.notices.away_from_home() as u64,
            ..counts
        }
    }

    /// The housekeeping of what it follows at shards, and owes them.
    pub fn sweep_shards(&mut self, cx: &mut Context) {
        self.pushes.forget_old_answers();
        self.meter.sweep(cx, &mut self.router);
        self.plans.sweep();
        self.journals.trim(cx.now_ms);
    }

    /// The housekeeping of what it tells devices.
    pub fn sweep_sessions(&mut self, cx: &mut Context) {
        self.catch_up.sweep(cx, &mut self.sessions, self.router.scheduler.least_turns());
        if self.catch_up.waiting() == 0 {
            self.renewals.sweep(cx, &mut self.sessions);
            if self.has_headroom && self.router.scheduler.has_time_to_spare() {
                self.pushes.takeovers.resting.call_in(cx, &mut self.sessions);
            }
        }
        self.sessions.send_resyncs(cx, &mut self.router);
        self.sessions.check_doubted(cx, &mut self.router);
        self.notices.sweep_map(cx, &self.sessions);
        let idle = self.sessions.idle_guests(cx.now_ms);
        self.close(cx, idle, None);
        self.router.leave_slow_nodes(cx.now_ms, cx.cluster);
        self.notices.sweep_failures(cx, &mut self.sessions);
        self.pushes.sweep(cx, &self.sessions);
        self.pulses.sweep(cx);
        self.watchers.tell_new_watchers(cx, &self.sessions);
    }

    /// Ends the connections of an account that has been closed. Its devices hear why when they sign in.
    fn shut_out(&mut self, cx: &mut Context, account: &AccountId) {
        self.close(cx, self.sessions.conns_of(account), Some(Denial::Closed.into()));
    }

    fn close(&mut self, cx: &mut Context, conns: Vec<ConnId>, why: Option<Failure>) {
        for conn in conns {
            if let Some(why) = &why {
                cx.notify(conn, Notice::Closing(why.clone()));
            }
            cx.outputs.push_back(Output::Close(conn));
            self.disconnected(cx, conn);
        }
    }
}
