//! A node as the gateway of the devices that are connected to it.
//!
//! It checks calls (`gate`), keeps sessions (`sessions`, `calls`), turns each call into work for
//! shards (`plan`), decides when that may start (`admission`), takes it to their leaders (`router`),
//! and follows their changes (`follow`) to push them (`deliver`). It reaches shards only by
//! messages, even those of its own node. Each core has one, and `relay` has what they do together.

mod addresses;
mod admission;
mod allowance;
mod avoid;
mod calls;
mod deliver;
mod feed_lease;
mod fitness;
mod follow;
mod gate;
mod homes;
mod operate;
mod plan;
mod rate;
mod read_index_batches;
mod receipt;
mod received;
mod relay;
mod router;
mod sessions;
mod silence;
mod summary;
mod told;
mod wakeups;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use lanternpost_replica::{Liveness, ShardId};
use lanternpost_wire::{NodeId, Notice, Request, Version};

pub(crate) use self::{
    addresses::{Addresses, retired},
    admission::Load,
    calls::WAITING_BYTES,
    feed_lease::Began,
    follow::Heard,
    read_index_batches::Leaders,
    relay::{BatchWaiter, Common, Relay},
    router::asking_core,
    sessions::Session,
};
pub use self::{
    admission::{LoadShedder, Visit},
    gate::{Checked, Gate, Parsed},
    operate::Inquiry,
};
use self::{
    avoid::Avoid,
    calls::{
        AfterReadIndexBatch, AwaitingBackup, Journals, Lanes, Meter, Owner, Returns, Running,
        Waiter, Withheld,
    },
    homes::Homes,
    read_index_batches::Waiters,
    router::Router,
    sessions::Sessions,
    told::Told,
};
use crate::{
    Config, ConnId, Output, Stats,
    errand::{Errand, ErrandId},
    links::Links,
    message::Ended,
    view::ClusterView,
};

/// A connection that is neither signed in nor a standby is closed after one to two such spells
/// without a call.
const GUEST_IDLE_MS: u64 = 300_000;

/// All that a gateway has of the rest of its node.
pub(crate) struct Context<'a> {
    /// On the steady clock.
    pub now_ms: u64,
    pub cluster: ClusterView<'a>,
    pub links: &'a mut Links,
    pub outputs: &'a mut VecDeque<Output>,
}

pub(crate) struct Gateway {
    config: Config,
    addresses: Addresses,
    router: Router<Waiter>,
    common: Arc<Common>,
    read_index_batches: Waiters<AfterReadIndexBatch>,
    signal_batches: calls::SignalBatches,
    sessions: Sessions,
    avoid: Avoid,
    silence: silence::Silence,
    leasing: feed_lease::Leasing,
    homes: Homes,
    meter: Meter,
    lanes: Lanes,
    returns: Returns,
    spacing: admission::Spacing,
    journals: Journals,
    plans: BTreeMap<u64, Running>,
    last_plan: u64,
    awaiting_backup: AwaitingBackup,
    /// With whether each succeeded.
    ended_errands: VecDeque<(ErrandId, bool)>,
    resyncs: BTreeSet<ConnId>,
    told: Told,
    watchers: wakeups::Watchers,
    /// Connections whose keys' roles are to be asked again, since no current answer has come.
    doubted: BTreeSet<ConnId>,
    withheld: Withheld,
    /// Whether a gap has been heard that the sessions have yet to be doubted for.
    lost_track: bool,
    guests_checked_ms: u64,
    stopping: bool,
    /// The active version that signed-in devices have been told of.
    announced_version: Version,
    stats: Stats,
}

impl Gateway {
    /// `place` is its core's number, and how many there are.
    pub fn new(
        config: Config,
        place: (usize, usize),
        common: Arc<Common>,
        cluster: ClusterView,
    ) -> Self {
        Self {
            addresses: Addresses::of(cluster.map()),
            router: Router::new(config.limits.open_calls, place),
            common,
            read_index_batches: Waiters::new(),
            signal_batches: Default::default(),
            sessions: Sessions::default(),
            avoid: Avoid::new(),
            silence: Default::default(),
            leasing: Default::default(),
            homes: Homes::new(place),
            meter: Meter::default(),
            lanes: Lanes::default(),
            returns: Returns::new(place.1),
            spacing: Default::default(),
            journals: Journals::default(),
            plans: BTreeMap::new(),
            last_plan: 0,
            awaiting_backup: AwaitingBackup::default(),
            ended_errands: VecDeque::new(),
            resyncs: BTreeSet::new(),
            told: Told::default(),
            watchers: Default::default(),
            doubted: BTreeSet::new(),
            withheld: Withheld::default(),
            lost_track: false,
            guests_checked_ms: 0,
            stopping: false,
            announced_version: cluster.active_version(),
            stats: Stats::default(),
            config,
        }
    }

    pub fn connected(&mut self, cx: &mut Context, conn: ConnId) {
        self.adopt(cx, conn, Session::default());
    }

    /// Takes on a session that has no user and no open call.
    pub fn adopt(&mut self, cx: &mut Context, conn: ConnId, session: Session) {
        // Each core numbers its lists of nodes to avoid by itself.
        let avoid_version = if session.avoid_version == 0 { 0 } else { u64::MAX };
        let session = Session { last_call_ms: cx.now_ms, avoid_version, ..session };
        self.sessions.by_conn.insert(conn, session);
        if self.stopping {
            self.notify(cx, conn, Notice::GoAway);
        }
        self.advise(cx, conn);
    }

    /// Whether some call of the connection has yet to be answered.
    pub fn owes(&self, conn: ConnId) -> bool {
        self.sessions.by_conn.get(&conn).is_some_and(|session| session.open_calls > 0)
    }

    /// Returns what is left of the session.
    pub fn disconnected(&mut self, cx: &mut Context, conn: ConnId) -> Option<Session> {
        if let Some(user) = self.sessions.user(conn) {
            self.lanes.forget(conn, user);
        }
        self.set_foreground(cx, conn, false);
        self.sessions.set_user(conn, None, cx.links);
        self.doubted.remove(&conn);
        self.withheld.forget(conn);
        self.router.scheduler.forget(conn);
        self.sessions.by_conn.remove(&conn)
    }

    pub fn call(&mut self, cx: &mut Context, conn: ConnId, call: Checked) {
        match call.request {
            // It is never refused for load, which would only cost another handshake.
            Ok(Request::Standby(watched)) => self.stand_by(cx, conn, call.id, watched),
            _ => self.admit(cx, conn, call),
        }
    }

    pub fn link_down(&mut self, peer: NodeId, now_ms: u64) {
        self.router.lost(peer, now_ms);
        self.watchers.link_down(peer);
    }

    pub fn hear_answer(&mut self, from: NodeId, ticket: u64, ended: Ended, now_ms: u64) {
        self.router.answered(from, ticket, ended, now_ms);
    }

    /// Some shard's changes may have been missed.
    pub fn hear_gap(&mut self) {
        self.lost_track = true;
    }

    pub fn leader_changed(&mut self, cx: &mut Context, shard: ShardId, leader: Option<NodeId>) {
        self.router.leader_changed(shard, leader, cx.now_ms);
        self.router.leave_slow_nodes(cx.now_ms, cx.cluster);
        self.homes.leader_changed(cx.now_ms);
    }

    pub fn liveness_changed(&mut self, node: NodeId, liveness: Liveness, now_ms: u64) {
        if liveness != Liveness::Up {
            self.router.lost(node, now_ms);
        }
    }

    /// Has every device sign in again, to hear of a new era.
    pub fn begin_era(&mut self, cx: &mut Context) {
        self.close_where(cx, |session| session.user.is_some());
    }

    pub fn run_errand(&mut self, cx: &mut Context, errand: Errand) {
        self.run_plan(cx, Owner::Errand(errand.id()), plan::errand(errand));
    }

    /// An errand that has ended, and whether it succeeded.
    pub fn next_ended_errand(&mut self) -> Option<(ErrandId, bool)> {
        self.ended_errands.pop_front()
    }

    /// Goes on with all that waited for a leader, a backup or an answer.
    pub fn advance(&mut self, cx: &mut Context) {
        self.router.advance(cx.now_ms, cx.cluster, cx.links);
        self.resume_backed_up(cx);
        self.finish_done(cx);
        // What has just ended may have queued pages, or made room for them.
        while self.router.begin_due(cx.now_ms, cx.cluster, cx.links) {
            self.finish_done(cx);
        }
    }

    /// How many calls have begun to wait for a ReadIndex batch, if any have.
    pub fn ask_for_read_index_batch(&mut self) -> Option<usize> {
        self.read_index_batches.ask()
    }

    pub fn set_read_index_batches_busy(&mut self, is_busy: bool) {
        self.read_index_batches.is_busy = is_busy;
    }

    pub fn set_others_load(&mut self, load: Load) {
        self.router.scheduler.others = load;
        self.returns.turns.spare_elsewhere = load.places.saturating_sub(load.turns);
    }

    pub fn load(&self) -> Load {
        Load {
            command_bytes: self.router.command_bytes(),
            line_bytes: self.returns.bytes as usize,
            pieces: self.lanes.pieces,
            turns: self.returns.turns.open(),
            places: self.returns.turns.places(),
            ..self.router.scheduler.load()
        }
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        self.router.wake_at_ms()
    }

    /// Sends devices elsewhere, before a stop.
    pub fn step_aside(&mut self, cx: &mut Context) {
        self.stopping = true;
        self.report_usage(cx);
        self.send_all_away(cx);
    }

    pub fn stats(&self) -> Stats {
        let scheduler = &self.router.scheduler;
        Stats {
            connections: self.sessions.by_conn.len() as u64,
            open_calls: (scheduler.open() + scheduler.waiting() + self.read_index_batches.waiting())
                as u64,
            in_line: self.returns.turns.waiting() as u64,
            ..self.stats
        }
    }

    /// The housekeeping of what it follows at shards, and owes them.
    pub fn sweep_shards(&mut self, cx: &mut Context) {
        self.told.sweep();
        self.sweep_meter(cx);
        self.awaiting_backup.is_due = true;
    }

    /// The housekeeping of what it tells devices.
    pub fn sweep_sessions(&mut self, cx: &mut Context) {
        self.sweep_returns(cx);
        self.send_resyncs(cx);
        self.check_doubted(cx);
        self.tell_addresses(cx);
        self.announce_version(cx);
        self.close_idle_guests(cx);
        self.sweep_avoided(cx);
        self.tell_of_silence(cx);
        self.sweep_leases(cx);
        self.sweep_homes(cx);
        self.sweep_signals(cx);
        self.tell_new_watchers(cx);
    }

    fn announce_version(&mut self, cx: &mut Context) {
        let active = cx.cluster.active_version();
        if std::mem::replace(&mut self.announced_version, active) < active {
            for conn in self.sessions.matching(|session| session.user.is_some()) {
                self.notify(cx, conn, Notice::Active(active));
            }
        }
    }

    fn close_idle_guests(&mut self, cx: &mut Context) {
        if cx.now_ms < self.guests_checked_ms + GUEST_IDLE_MS {
            return;
        }
        let since_ms = std::mem::replace(&mut self.guests_checked_ms, cx.now_ms);
        self.close_where(cx, |session| {
            session.user.is_none() && session.watches.is_none() && session.last_call_ms < since_ms
        });
    }

    fn close_where(&mut self, cx: &mut Context, is_picked: impl Fn(&Session) -> bool) {
        for conn in self.sessions.matching(is_picked) {
            cx.outputs.push_back(Output::Close(conn));
            self.disconnected(cx, conn);
        }
    }
}
