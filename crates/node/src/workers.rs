//! One of a node's workers: the gateway of some of its devices, which any thread may run.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use lanternpost_store::Outcome;
use lanternpost_wire::{Answer, Failure, Request, Version, limits::MAX_CALLS_IN_FLIGHT};

use crate::{
    Checked, Config, ConnId, Output, Time,
    channels::{self, Channels, Progress, ToLane, ToWorker, lock},
    gateway::{self, Common, Event, Gateway, Load, Session, WAITING_BYTES},
    links::Routes,
    message::PeerMessage,
    shard_task::ShardTaskId,
    time::{Moment, QUIET_MS},
    view::{ClusterView, Snapshot},
};

/// How soon a worker looks again at whether it may take the calls that wait.
const DOUBT_POLL_MS: u64 = 5;

/// A worker. Feed it any number of inputs, have it advance, then take every output and every departure.
///
/// A connection may begin on any worker. It moves to its account's when it signs in.
pub struct Worker {
    index: usize,
    channels: Arc<Channels>,
    gateway: Gateway,
    config: Config,
    common: Arc<Common>,
    /// What the gateway has counted.
    stats: crate::Stats,
    links: Routes,
    /// Each lane's, as of this turn.
    snapshots: Vec<Arc<Snapshot>>,
    moment: Moment,
    now_ms: u64,
    /// Its own part of the published view's load.
    load: Load,
    progress: Progress,
    /// For each report of usage that the hub awaits, the gateway's mark.
    usage_marks: VecDeque<u64>,
    /// Whether it has had input since its last turn.
    has_input: bool,
    calls: VecDeque<(ConnId, Checked)>,
    /// Connections that move once their open calls have ended, each with its new worker and later calls.
    leaving: BTreeMap<ConnId, (usize, Vec<Checked>)>,
    departures: VecDeque<(ConnId, Departure)>,
    outputs: VecDeque<Output>,
    mail: Vec<ToWorker>,
    to_lane: Vec<ToLane>,
}

/// A connection on its way to another worker.
pub struct Departure {
    /// The worker to [adopt](Worker::adopt) it.
    pub to: usize,
    session: Box<Session>,
    calls: Vec<Checked>,
}

impl Worker {
    pub(crate) fn new(
        index: usize,
        config: Config,
        channels: Arc<Channels>,
        common: Arc<Common>,
    ) -> Self {
        let desks = channels.routing_lanes();
        let snapshots =
            Vec::from_iter(desks.iter().map(|it| lock(&it.published_view).snapshot.clone()));
        let moment = Moment::default();
        let cluster = ClusterView::new(&snapshots, &moment);
        Self {
            index,
            links: Routes::new(config.me, channels.lane_count),
            gateway: Gateway::new(&config, (index, channels.workers.len()), cluster),
            config,
            common,
            stats: Default::default(),
            channels,
            snapshots,
            moment,
            now_ms: 0,
            load: Load::default(),
            progress: Progress::default(),
            usage_marks: VecDeque::new(),
            has_input: false,
            calls: VecDeque::new(),
            leaving: BTreeMap::new(),
            departures: VecDeque::new(),
            outputs: VecDeque::new(),
            mail: Vec::new(),
            to_lane: Vec::new(),
        }
    }

    /// Its number among its node's workers.
    pub fn index(&self) -> usize {
        self.index
    }

    /// Gives it a place for the older part of its inbox.
    pub fn set_inbox_file(&mut self, file: Box<dyn crate::InboxFile>) {
        self.gateway.inbox.set_file(file);
    }

    /// What its inbox has answered since the last call. It keeps nothing before the first.
    #[doc(hidden)]
    pub fn take_inbox_answers(&mut self) -> Vec<crate::InboxAnswer> {
        std::mem::take(self.gateway.inbox.answers.get_or_insert_default())
    }

    /// A device has connected.
    pub fn connected(&mut self, conn: ConnId) {
        self.gateway(|it, cx| it.adopt(cx, conn, Session::default()));
    }

    /// Takes over a connection from another worker. Its number may be a new one.
    pub fn adopt(&mut self, conn: ConnId, Departure { session, calls, .. }: Departure) {
        self.gateway(|it, cx| it.adopt(cx, conn, *session));
        calls.into_iter().for_each(|call| self.call(conn, call));
    }

    /// A device has called.
    pub fn call(&mut self, conn: ConnId, call: Checked) {
        self.has_input = true;
        self.calls.push_back((conn, call));
    }

    /// A device's connection has closed. Its calls that were already forwarded still run.
    pub fn disconnected(&mut self, conn: ConnId) {
        self.has_input = true;
        self.leaving.remove(&conn);
        self.gateway(|it, cx| it.disconnected(cx, conn));
    }

    /// Asks devices to leave these connections for others, evenly over the next `span_ms`.
    pub fn send_away(&mut self, conns: Vec<ConnId>, span_ms: u64) {
        self.gateway(|it, cx| it.handle(cx, Event::SendAway(conns, span_ms)));
    }

    /// Takes the result of an [`Output::File`].
    pub fn file_done(&mut self, ticket: u64, result: Result<Answer, Failure>) {
        self.has_input = true;
        self.gateway(|it, cx| it.step_done(cx, ticket, 0, result.map(Outcome::Answer)));
    }

    /// Takes an [`Output::WakeWorker`].
    pub fn wake(&mut self) {
        self.has_input = true;
    }

    /// Acts on all input since the last turn, and on timers. A worker that is at hand for
    /// [`NodeLane::advance`](crate::NodeLane::advance) needs no other turn.
    pub fn advance(&mut self, now: Time) {
        if self.is_due(now) {
            self.turn(now, None);
        }
    }

    /// The next thing for the runtime to do.
    pub fn next_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// A connection that this worker has given up, behind all its outputs.
    pub fn next_departure(&mut self) -> Option<(ConnId, Departure)> {
        self.departures.pop_front()
    }

    /// When a turn is due if nothing else happens, on the steady clock.
    pub fn wake_at_ms(&self) -> Option<u64> {
        let held_ms = self.holds_calls().then_some(self.now_ms + DOUBT_POLL_MS);
        let dues_ms = [
            self.has_input.then_some(0),
            held_ms,
            self.gateway.router.wake_at_ms(),
            self.gateway.moves_at_ms(),
        ];
        dues_ms.into_iter().flatten().min()
    }

    /// The cluster's active version, which is no older than any that this worker has told a device of.
    pub fn active_version(&self) -> Version {
        ClusterView::new(&self.snapshots, &self.moment).active_version()
    }

    /// What the frames of its [`Output::ToCrowd`]s hold.
    pub fn shared_memory(&self) -> &crate::SharedMemory {
        &self.gateway.shared_memory
    }

    /// Whether calls wait for a lane, so that no more should be read.
    pub fn holds_calls(&self) -> bool {
        self.moment.holds_calls && !self.calls.is_empty()
    }

    /// The [seniority](crate::Seniority) without which a message would be refused for load, so that its
    /// signature need not be checked.
    pub fn excess(&mut self) -> u8 {
        if self.gateway.router.scheduler.is_full() {
            let all = lock(&self.channels.published_view).load;
            self.gateway.set_others_load(all.combine(self.load, usize::wrapping_sub));
        }
        self.gateway.router.scheduler.excess()
    }

    pub(crate) fn is_due(&self, now: Time) -> bool {
        !self.calls.is_empty() || self.wake_at_ms().is_some_and(|at_ms| at_ms <= now.steady_ms)
    }

    pub(crate) fn gateway<R>(
        &mut self,
        act: impl FnOnce(&mut Gateway, &mut gateway::Context) -> R,
    ) -> R {
        let Self {
            gateway, snapshots, moment, links, outputs, now_ms, config, common, stats, ..
        } = self;
        let cluster = ClusterView::new(snapshots, moment);
        act(
            gateway,
            &mut gateway::Context {
                now_ms: *now_ms,
                config,
                common,
                cluster,
                links,
                outputs,
                stats,
            },
        )
    }

    /// A lane `within` whose turn this is needs no waking.
    pub(crate) fn turn(&mut self, now: Time, within: Option<u8>) {
        self.has_input = false;
        let mut mail = std::mem::take(&mut self.mail);
        std::mem::swap(&mut mail, &mut lock(&self.channels.workers[self.index].mail));
        self.read_published_view(now);
        for item in mail.drain(..) {
            self.hear(item);
            // An answer must reach its session before the pushes that follow it.
            self.gateway(Gateway::finish_done);
        }
        self.mail = mail;
        self.gateway.sessions.lose_track();
        while let Some((conn, call)) = self.calls.pop_front_if(|_| !self.moment.holds_calls) {
            self.take_call(conn, call);
        }
        self.gateway(Gateway::advance);
        self.see_off();
        self.report(within);
    }

    fn read_published_view(&mut self, now: Time) {
        let published_view = *lock(&self.channels.published_view);
        self.moment = published_view.moment.unwrap_or_default().run_on(now);
        self.gateway.read_index_batches.is_busy = false;
        for (desk, snapshot) in self.channels.lanes.iter().zip(&mut self.snapshots) {
            let lane = lock(&desk.published_view);
            if !Arc::ptr_eq(snapshot, &lane.snapshot) {
                *snapshot = lane.snapshot.clone();
            }
            self.gateway.read_index_batches.is_busy |= lane.are_read_index_batches_busy;
            self.moment.holds_calls |= now.steady_ms > lane.at_ms + QUIET_MS;
        }
        self.now_ms = self.now_ms.max(self.moment.at.steady_ms);
        self.gateway.set_others_load(published_view.load.combine(self.load, usize::wrapping_sub));
        self.gateway.set_headroom(published_view.has_headroom);
    }

    fn hear(&mut self, mail: ToWorker) {
        match mail {
            ToWorker::Answer { from, ticket, ended } => {
                self.gateway.router.answered(from, ticket, ended, self.now_ms)
            }
            ToWorker::Delivery(at, delivery) => {
                self.gateway(|it, cx| it.deliver(cx, at, &delivery))
            }
            ToWorker::Signal(reader, relayed) => {
                self.gateway(|it, cx| it.handle(cx, Event::Signal(reader, relayed)))
            }
            ToWorker::ReadIndexBatch(group, part) => {
                self.gateway(|it, cx| it.read_index_batch_ended(cx, group, &part))
            }
            ToWorker::Sweep => {
                self.progress.sweeps += 1;
                self.gateway(Gateway::sweep_shards);
                self.gateway(Gateway::sweep_sessions);
            }
            ToWorker::ReportUsage => {
                let mark = self.gateway(|it, cx| it.meter.report_usage(cx, &mut it.router));
                self.usage_marks.push_back(mark);
            }
            ToWorker::Act(act) => self.gateway(act),
        }
    }

    fn take_call(&mut self, conn: ConnId, call: Checked) {
        match (self.leaving.get_mut(&conn), &call.request) {
            (Some((_, calls)), request) if !matches!(request, Ok(Request::Ping)) => {
                let bytes = calls.iter().map(|call| call.bytes).sum::<u64>();
                if calls.len() < MAX_CALLS_IN_FLIGHT && bytes < WAITING_BYTES {
                    calls.push(call);
                } else {
                    self.gateway(|it, cx| it.refuse_as_too_many(cx, conn, &call));
                }
            }
            (None, Ok(Request::SignIn(proof) | Request::SignInStandby(proof)))
                if self.channels.worker_of(&proof.account) != self.index =>
            {
                self.leaving.insert(conn, (self.channels.worker_of(&proof.account), vec![call]));
            }
            _ => self.gateway(|it, cx| it.admit(cx, conn, call)),
        }
    }

    /// Lets those go that are leaving, and are owed nothing more here.
    fn see_off(&mut self) {
        let is_owed = |conn| self.gateway.sessions.get(conn).is_some_and(|it| it.open_calls > 0);
        let is_free = |conn: &ConnId, _: &mut _| self.calls.is_empty() && !is_owed(*conn);
        for (conn, (to, calls)) in Vec::from_iter(self.leaving.extract_if(.., is_free)) {
            if let Some(session) = self.gateway(|it, cx| it.disconnected(cx, conn)) {
                self.departures.push_back((conn, Departure { to, session: session.into(), calls }));
            }
        }
    }

    /// Presence is among its messages to each lane, so those go ahead of what they must precede.
    fn post_to_lanes(&mut self, within: Option<u8>) {
        let shards = ClusterView::new(&self.snapshots, &self.moment)
            .map()
            .map_or(1, |it| it.placement.len() as u16);
        let ask = || self.gateway.read_index_batches.ask(shards, self.channels.lane_count);
        let (worker, groups) = (self.index, Vec::from_iter(std::iter::from_fn(ask)));
        let ended =
            Vec::from_iter(std::iter::from_fn(|| self.gateway.plans.next_ended_shard_task()));
        let ended = || ended.iter().filter(|it| it.0 != ShardTaskId::Wakeups);
        for (lane, desk) in (0..).zip(&self.channels.lanes) {
            let mail = &mut self.to_lane;
            if lane < self.channels.lane_count {
                let links = self.links.lane(lane);
                mail.extend(std::iter::from_fn(|| links.next_own()).map(ToLane::Message));
                mail.extend(links.take_frames().map(ToLane::Frames));
                let own = groups.iter().filter(|(.., lanes)| lanes >> lane & 1 == 1);
                mail.extend(own.map(|&(group, wanted, _)| ToLane::ReadIndexBatch {
                    worker,
                    group,
                    wanted,
                }));
            }
            mail.extend(
                ended().map(|&(shard_task, is_done)| ToLane::ShardTaskEnded(shard_task, is_done)),
            );
            let can_wait =
                |it: &ToLane| matches!(it, ToLane::Message(PeerMessage::Presence { .. }));
            if within != Some(lane) && !mail.iter().all(can_wait) {
                self.outputs.push_back(Output::WakeLane(lane));
            }
            if !mail.is_empty() {
                channels::append(&desk.mail, mail);
            }
        }
    }

    fn report(&mut self, within: Option<u8>) {
        self.post_to_lanes(within);
        let Self { gateway, progress, channels, .. } = self;
        while self.usage_marks.pop_front_if(|mark| gateway.meter.has_reported(*mark)).is_some() {
            progress.usage_reports += 1;
        }
        progress.stats = gateway.stats(self.stats);
        *lock(&channels.workers[self.index].progress) = *progress;
        let before = std::mem::replace(&mut self.load, gateway.load());
        let growth = self.load.combine(before, usize::wrapping_sub);
        let mut published_view = lock(&channels.published_view);
        published_view.load = published_view.load.combine(growth, usize::wrapping_add);
    }
}
