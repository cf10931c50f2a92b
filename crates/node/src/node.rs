//! One lane of a node: its links to peers, and the turn in which it passes their messages to its shards
//! and to the workers, and theirs to each other.

mod ledger;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use lanternpost_replica::{BackupFolder, Done, Event, Export, ShardId, node_of_host};
use lanternpost_store::{AccountLimits, Applied, Outcome, Placed};
use lanternpost_wire::{Failure, NodeId, NodeList, Retired, Version};

use crate::{
    Channel, Config, Host, Inquiry, Output, Priority, ReadDone, Stats, Time, Worker,
    backup::{Answering, Ask, Lag, Pin, Point, Reader},
    channels::{self, Channels, LaneView, Outgoing, ToLane, ToWorker, lock},
    gateway::{self, Heard, Relay},
    influx::Influx,
    links::{self, Links},
    message::{PeerMessage, RelayedLinkPacket},
    relayed_link::{Arrival, RelayedLinks},
    removals::Removals,
    shard::{self, Backups, Naming, Shards},
    time::{Moment, Timekeeper},
    view::{ClusterView, Snapshot},
    wakeup::{Addressee, WakeupFate, WakeupMessage},
};

/// The gap between rounds of housekeeping.
const SWEEP_MS: u64 = 100;
/// A lane reads no link while this much mail waits for a worker.
const MOST_MAIL: usize = 1 << 16;

/// One lane of a storage node. With its other lanes, if any, and its [`Worker`]s, that is the whole node.
/// The first lane also does what is done once: it keeps the clocks and the map, and speaks to devices
/// of other nodes.
///
/// Feed it any number of inputs, call [`NodeLane::advance`] once, then take every output.
pub struct NodeLane {
    relay: Relay,
    channels: Arc<Channels>,
    workers: Outgoing,
    mail: Vec<ToLane>,
    snapshot: Arc<Snapshot>,
    /// Whether the snapshot is to be taken again before it is next used.
    is_snapshot_stale: bool,
    /// How many reports of usage the workers have been asked for.
    usage_reports: u64,
    shards: Shards,
    backups: Backups,
    naming: Naming,
    removals: Removals,
    host: Host,
    time: Timekeeper,
    links: Links,
    relayed_links: RelayedLinks,
    /// Peers' messages, which wait for the time that `advance` brings.
    inputs: VecDeque<Input>,
    outputs: VecDeque<Output>,
    ledger_reach: crate::ledger_reach::LedgerReach,
    sweep_at_ms: u64,
    influx: Influx,
}

enum Input {
    Messages(NodeId, Vec<PeerMessage>),
    LinkUp(NodeId),
    LinkDown(NodeId),
}

impl NodeLane {
    /// A node with one lane. Nothing that is stored or sent depends on the number of `workers`.
    pub fn new(config: Config, host: Host, workers: usize) -> (Self, Vec<Worker>) {
        let (mut lanes, workers) = Self::with_lanes(config, vec![host], workers);
        (lanes.remove(0), workers)
    }

    /// Wraps the opened hosts of all of a node's lanes, which are in order.
    pub fn with_lanes(
        config: Config,
        hosts: Vec<Host>,
        workers: usize,
    ) -> (Vec<Self>, Vec<Worker>) {
        let (limits, count) = (config.limits.for_lane(hosts.len()), hosts[0].lane().count);
        let (common, of_shards) = (Arc::new(gateway::Common::new(limits)), Default::default());
        let mut removals = Removals::default();
        let briefing = minicbor::decode::<crate::Briefing>(hosts[0].briefing()).unwrap_or_default();
        removals.learn(config.me, hosts[0].map(), &briefing.removed.unwrap_or_default());
        let parts = Vec::from_iter(hosts.iter().map(|it| (Backups::open(it), Links::new(it.id()))));
        let snapshots = Vec::from_iter(hosts.iter().zip(&parts).map(|(host, (backups, links))| {
            Arc::new(Snapshot::of(host, None, &backups.coverage, links, &removals))
        }));
        let channels = Arc::new(Channels::new(workers, count, &snapshots));
        let mut lanes = Vec::<Self>::new();
        for ((host, (backups, links)), snapshot) in hosts.into_iter().zip(parts).zip(snapshots) {
            lanes.push(Self {
                relay: Relay::new(limits, common.clone()),
                channels: channels.clone(),
                workers: Outgoing((0..workers).map(|_| Vec::new()).collect()),
                mail: Vec::new(),
                snapshot,
                is_snapshot_stale: false,
                usage_reports: 0,
                shards: Shards::new(limits, &of_shards),
                links,
                backups,
                naming: Naming::default(),
                removals: removals.clone(),
                time: Timekeeper::open(&host, lanes.first().map(|it| &it.time)),
                relayed_links: RelayedLinks::new(host.id()),
                host,
                inputs: VecDeque::new(),
                outputs: VecDeque::new(),
                ledger_reach: Default::default(),
                sweep_at_ms: 0,
                influx: Influx::default(),
            });
        }
        let worker = |index| Worker::new(index, config.clone(), channels.clone(), common.clone());
        (lanes, (0..workers).map(worker).collect())
    }

    /// Its number among its node's lanes.
    pub fn lane(&self) -> u8 {
        self.host.lane().index
    }

    fn is_first(&self) -> bool {
        self.lane() == 0
    }

    /// Whether workers reach any shard through it. Otherwise it only hands its replicas over.
    fn routes(&self) -> bool {
        self.lane() < self.channels.lane_count
    }

    /// Whether some worker is so far behind with its mail that no link should be read.
    pub fn is_backed_up(&self) -> bool {
        self.channels.workers.iter().any(|worker| lock(&worker.mail).len() >= MOST_MAIL)
    }

    /// Says whether its machine has processor time to spare, in which returning devices are served sooner.
    pub fn set_headroom(&mut self, has_headroom: bool) {
        lock(&self.channels.published_view).has_headroom =
            has_headroom && self.host.patience() == 1;
    }

    /// A link to `peer` is open. It replaces any other.
    pub fn link_up(&mut self, peer: NodeId) {
        if self.relayed_links.set_direct(peer, true) {
            self.close_link(peer);
        }
        self.open_link(peer, false);
    }

    /// The link to `peer` has closed.
    pub fn link_down(&mut self, peer: NodeId) {
        self.relayed_links.set_direct(peer, false);
        self.close_link(peer);
    }

    fn open_link(&mut self, peer: NodeId, is_relayed_link: bool) {
        self.host.link_up(peer);
        self.host.set_relayed_link(peer, is_relayed_link);
        self.inputs.push_back(Input::LinkUp(peer));
    }

    fn close_link(&mut self, peer: NodeId) {
        self.host.link_down(peer);
        self.inputs.push_back(Input::LinkDown(peer));
    }

    fn take_packet(&mut self, via: NodeId, packet: RelayedLinkPacket) {
        match self.relayed_links.take(via, packet, self.now_ms()) {
            Some((peer, Arrival::Up)) => {
                tracing::warn!("there is no link to node {peer}; going through node {via}");
                self.close_link(peer);
                self.open_link(peer, true);
            }
            Some((peer, Arrival::Frame(channel, frame))) => self.peer_frame(peer, channel, frame),
            Some((peer, Arrival::Down)) => self.close_link(peer),
            None => {}
        }
    }

    fn tend_relayed_links(&mut self) {
        let now = self.time.now;
        let nodes = self.host.map_of_hosts().into_iter().flat_map(|map| map.nodes.values());
        let members = nodes.filter(|it| it.state.is_in_cluster()).map(|it| it.info.id);
        self.relayed_links.members =
            members.filter(|id| !self.removals.lost.contains(&node_of_host(*id))).collect();
        self.relayed_links.expire(now.steady_ms).into_iter().for_each(|peer| self.close_link(peer));
        for (peer, via) in self.host.needed_relayed_links() {
            self.relayed_links.offer(peer, via, now.unix_ms ^ now.steady_ms << 42, now.steady_ms);
        }
    }

    /// Takes a peer's frame.
    pub fn peer_frame(&mut self, from: NodeId, channel: Channel, frame: Bytes) {
        self.relay.fitness.hear(from, self.now_ms());
        match channel {
            Channel::Replica => self.host.receive(from, frame),
            Channel::Gateway => match links::parse(&frame) {
                Ok(mut messages) => {
                    // The host acts on its frames at once, and a marker must come before them.
                    for message in messages.extract_if(.., |it| {
                        matches!(it, PeerMessage::Backup(_) | PeerMessage::RelayedLink(_))
                    }) {
                        self.hear(from, message);
                    }
                    self.inputs.push_back(Input::Messages(from, messages));
                }
                Err(error) => tracing::error!(from, %error, "a peer's frame is malformed"),
            },
        }
    }

    /// Takes the result of an [`Output::Wakeup`].
    pub fn wakeup_done(&mut self, to: Addressee, fate: WakeupFate) {
        self.links.send(self.links.me, PeerMessage::Wakeup(WakeupMessage::Ended(to.into(), fate)));
    }

    /// Takes the result of an [`Output::Job`].
    pub fn job_done(&mut self, done: Done) {
        self.host.job_done(done);
    }

    /// Takes the result of an [`Output::Read`].
    pub fn read_done(&mut self, done: ReadDone) {
        self.shards(|it, cx| it.read_done(cx, done));
    }

    /// Acts on all input since the last call, and on timers. The workers that are `at_hand` take their
    /// turns within this one, so that a call goes as far as it can. The rest are woken.
    pub fn advance(&mut self, now: Time, at_hand: &mut [&mut Worker]) {
        let found = lock(&self.channels.published_view).moment;
        self.time.advance(now, found);
        if self.sweep_at_ms == 0 {
            self.backups(Backups::resume);
        }
        self.follow_era();
        if now.steady_ms >= self.sweep_at_ms {
            self.tend_relayed_links();
        }
        while let Some(input) = self.inputs.pop_front() {
            self.take(input);
        }
        if now.steady_ms >= self.sweep_at_ms {
            self.sweep();
        }
        self.settle(at_hand);
        // Events can lead to more work for the host, such as the next step of a plan.
        loop {
            self.shards(Shards::advance_host);
            self.take_events();
            self.shards(Shards::answer_read_index_batches);
            if !self.settle(at_hand) {
                break;
            }
        }
        self.links.urgent_peers().for_each(|peer| self.host.time_link(peer));
        self.take_events();
        self.follow_era();
        self.links.flush(&mut self.outputs);
        self.pass_saved();
        self.publish();
        let with_mail = self.workers.0.iter().enumerate().filter(|(_, mail)| !mail.is_empty());
        self.outputs.extend(with_mail.map(|(worker, _)| Output::WakeWorker(worker)));
    }

    /// The next thing for the runtime to do. A turn has no effect on devices until its outputs are
    /// taken, so a node that wakes after a restore can still stop without confirming anything.
    pub fn next_output(&mut self) -> Option<Output> {
        // A bulk frame could be overtaken, so none of a relayed link's is one.
        let hand_over = |(to, packet)| {
            let frame = lanternpost_cbor::to_vec(&PeerMessage::RelayedLink(packet)).into();
            Output::ToPeer { to, channel: Channel::Gateway, frame, priority: Priority::Urgent }
        };
        if let Some(packet) = self.relayed_links.outgoing.pop_front() {
            return Some(hand_over(packet));
        }
        let output = self.outputs.pop_front()?;
        if let Output::ToPeer { to, channel, frame, .. } = &output
            && let Some(packet) = self.relayed_links.wrap(*to, *channel, frame)
        {
            return Some(hand_over(packet));
        }
        if let Output::WakeWorker(worker) = output {
            self.post_to(worker);
        }
        Some(output)
    }

    /// When [`NodeLane::advance`] is due if nothing else happens, on the steady clock.
    pub fn wake_at_ms(&self) -> u64 {
        let due_ms = self.host.wake_at_ms().min(self.sweep_at_ms);
        self.relay.read_index_batches.wake_at_ms().map_or(due_ms, |at_ms| at_ms.min(due_ms))
    }

    /// Hands over leadership and sends devices elsewhere within `span_ms`, before a stop.
    pub fn step_aside(&mut self, span_ms: u64) {
        self.tell_workers_once(move || gateway::Event::Stopping(span_ms));
        self.host.step_aside();
    }

    /// Whether it may owe wake-ups that no next leader has been told of.
    pub fn holds_wakeups(&self) -> bool {
        self.shards.wakeups.holds_any()
    }

    /// For how long the first lane has run without some worker or lane doing so.
    pub fn stuck_ms(&self) -> u64 {
        let lanes = self.channels.lanes.iter().map(|lane| lock(&lane.published_view).sweeps);
        let least = self.channels.progress().map(|worker| worker.sweeps).chain(lanes).min();
        (self.channels.sweeps.load(Relaxed) - least.unwrap_or(0)) * SWEEP_MS
    }

    /// Counters and sizes, as of each worker's last turn.
    pub fn stats(&self) -> Stats {
        self.channels.progress().fold(Stats::default(), |sum, worker| sum + worker.stats)
    }

    /// The replication host, for status.
    pub fn host(&self) -> &Host {
        &self.host
    }

    /// The replication host, for operators' requests. Its events belong to the node.
    pub fn host_mut(&mut self) -> &mut Host {
        &mut self.host
    }

    /// The nodes whose certificates no longer count, once it has the map.
    pub fn retired(&self) -> Option<Retired> {
        self.host.map().map(|map| self.removals.retired(map))
    }

    /// The cluster's nodes, as devices are told of them.
    pub fn node_list(&self) -> NodeList {
        gateway::Addresses::of(self.host.map(), self.retired().unwrap_or_default()).nodes
    }

    /// Starts on an operator's inquiry. `reply` is dropped uncalled if the node knows no cluster.
    pub fn inquire(
        &mut self,
        inquiry: Inquiry,
        reply: impl FnOnce(Result<Outcome, Failure>) + Send + 'static,
    ) {
        self.workers
            .tell_first(|it, cx| it.handle(cx, gateway::Event::Inquiry(inquiry, Box::new(reply))));
    }

    /// Sets the limits of an account that has none of its own.
    pub fn set_account_limits(&mut self, defaults: AccountLimits) {
        self.workers.tell_all(move |it, cx| it.handle(cx, gateway::Event::AccountLimits(defaults)));
    }

    /// Starts reporting all that accounts have used here. Returns a mark for [`NodeLane::has_reported`].
    pub fn report_usage(&mut self) -> u64 {
        self.workers.send_all(|| ToWorker::ReportUsage);
        self.usage_reports += 1;
        self.usage_reports
    }

    /// Whether every report up to `mark` has been answered or given up. Later ones don't count.
    pub fn has_reported(&self, mark: u64) -> bool {
        self.channels.progress().all(|worker| worker.usage_reports >= mark)
    }

    /// To be called on every node before [`NodeLane::trust_disk`] on any.
    pub fn brief(&mut self, briefing: &crate::Briefing) {
        self.host.keep_briefing(minicbor::to_vec(briefing).expect("a vector takes any length"));
        self.learn_removals(briefing.removed.as_deref().unwrap_or_default());
    }

    /// As [`Host::trust_disk`](lanternpost_replica::Host::trust_disk), and mends what that can break.
    pub fn trust_disk(&mut self, gone: &[NodeId], era: u64) {
        self.host.trust_disk(gone, era);
        self.follow_era();
    }

    /// As [`Host::is_acting_on_trust`](lanternpost_replica::Host::is_acting_on_trust), or a shard
    /// that this node leads has yet to jump.
    pub fn is_acting_on_trust(&mut self) -> bool {
        self.host.is_acting_on_trust() || self.shards(Shards::must_jump)
    }

    /// Takes a follower's question. Every lane is to be asked, and the answers [joined](Answering::join).
    pub fn ask_for_backup(&mut self, ask: Ask) -> Answering {
        self.backups(|it, cx| it.ask(cx, ask))
    }

    /// How far a following backup is behind. `None` if none has ever followed this cluster.
    pub fn backup_lag(&self) -> Option<Lag> {
        let has_ledger = self.naming.choice.as_ref().is_some_and(|it| !it.is_retired);
        self.backups.lag(&self.host, has_ledger, self.now_ms())
    }

    /// How far the slowest of the running followers is behind.
    pub fn slowest_follower_ms(&self) -> u64 {
        self.backups.slowest_ms(self.now_ms())
    }

    /// The followers that shards wait for after a reboot, each with whether it has spoken here lately.
    pub fn followers(&self) -> Vec<(BackupFolder, bool)> {
        self.backups.followers(&self.host, self.now_ms())
    }

    /// Has no node wait for this follower, until it speaks again.
    pub fn retire_follower(&mut self, folder: &BackupFolder) {
        self.backups(|it, cx| it.list(cx, folder, false));
    }

    /// The newest version that every running backup speaks, if any runs.
    pub fn backup_version(&self) -> Option<Version> {
        self.backups.version(self.now_ms())
    }

    /// Pins a shard for a backup, and keeps its log from there on. A replica that has yet to
    /// reach the backup's last `cut` can't say whether the shard has been through it, and refuses.
    pub fn export(
        &mut self,
        shard: ShardId,
        reader: Reader,
        cut: Option<Point>,
    ) -> Option<(Pin, Export)> {
        self.backups(|it, cx| it.export(cx, shard, reader, cut))
    }

    /// Has its logs skip no places, for tests of rollbacks that lose more than is skipped.
    pub fn reuse_places(&mut self) {
        self.shards.reuse_places();
    }

    /// Adds to the running time, for tests of waits that are too long to play. The first lane goes last.
    #[doc(hidden)]
    pub fn skip(&mut self, ms: u64) {
        if let Ok(from) = self.time.change_running(|it| it.times(self.host.map())) {
            self.shards(|it, cx| it.skip(cx, from, ms));
        }
        self.time.skip(ms);
    }

    fn now_ms(&self) -> u64 {
        self.time.now.steady_ms
    }

    fn relay<R>(&mut self, act: impl FnOnce(&mut Relay, ClusterView, &mut Links) -> R) -> R {
        self.refresh_snapshot();
        let lanes = std::slice::from_ref(&self.snapshot);
        act(&mut self.relay, ClusterView::new(lanes, &Moment::default()), &mut self.links)
    }

    fn refresh_snapshot(&mut self) {
        if std::mem::take(&mut self.is_snapshot_stale) || self.snapshot.is_behind(&self.host) {
            let before = Some(&*self.snapshot);
            self.snapshot = Snapshot::of(
                &self.host,
                before,
                &self.backups.coverage,
                &self.links,
                &self.removals,
            )
            .into();
        }
    }

    /// To be called before mail is posted.
    fn publish(&mut self) {
        self.refresh_snapshot();
        if self.is_first() {
            let moment = self.time.moment(&self.host);
            lock(&self.channels.published_view).moment = Some(moment);
        }
        *lock(&self.channels.lanes[usize::from(self.lane())].published_view) = LaneView {
            snapshot: self.snapshot.clone(),
            are_read_index_batches_busy: self.relay.read_index_batches.is_busy(self.now_ms()),
            at_ms: self.now_ms(),
            sweeps: self.channels.sweeps.load(Relaxed),
        };
    }

    /// For what concerns the whole node, which every lane finds out for itself.
    fn tell_workers_once(&mut self, event: impl Fn() -> gateway::Event + Copy + Send + 'static) {
        if self.is_first() {
            self.workers.tell_all(move |it, cx| it.handle(cx, event()));
        }
    }

    fn pass_saved(&mut self) {
        let saved = self.shards.wakeups.take_saved();
        if !saved.is_empty() {
            let saved = Arc::<[_]>::from(saved);
            self.channels.tell_lanes(Some(self.lane()), || ToLane::Saved(saved.clone()));
        }
    }

    fn pass_to_lanes(&self, message: impl Fn() -> PeerMessage) {
        self.channels.tell_lanes(Some(self.lane()), || ToLane::Passed(message()));
    }

    /// Returns whether there was any mail.
    fn post_to(&mut self, worker: usize) -> bool {
        let mail = Some(&mut self.workers.0[worker]).filter(|mail| !mail.is_empty());
        mail.map(|mail| channels::append(&self.channels.workers[worker].mail, mail)).is_some()
    }

    fn shards<R>(&mut self, act: impl FnOnce(&mut Shards, &mut shard::Context) -> R) -> R {
        let now_ms = self.now_ms();
        let Self { shards, host, time, links, outputs, .. } = self;
        act(
            shards,
            &mut shard::Context {
                now_ms,
                unix_ms: time.unix_ms(),
                running: &time.running,
                host,
                links,
                outputs,
            },
        )
    }

    fn backups<R>(&mut self, act: impl FnOnce(&mut Backups, &mut shard::Context) -> R) -> R {
        let now_ms = self.now_ms();
        self.is_snapshot_stale = true;
        let Self { backups, host, time, links, outputs, .. } = self;
        act(
            backups,
            &mut shard::Context {
                now_ms,
                unix_ms: time.unix_ms(),
                running: &time.running,
                host,
                links,
                outputs,
            },
        )
    }

    fn follow_era(&mut self) {
        if let Some(word) = self.shards(Shards::follow_era) {
            self.time.change_running(|it| it.begin_generation(word));
            self.tell_workers_once(|| gateway::Event::EraBegan);
        }
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Messages(from, messages) => {
                messages.into_iter().for_each(|it| self.hear(from, it))
            }
            Input::LinkUp(peer) => {
                self.forget_link(peer);
                self.links.up(peer);
                self.backups(|it, cx| it.link_up(cx, peer));
                self.naming(|it, cx| it.link_up(cx, peer));
                self.tell_removals(peer);
                self.time.link_up(peer, &mut self.links);
                self.relay(|it, cluster, links| it.link_up(peer, cluster, links));
                if let (lane, true) = (self.lane(), self.routes()) {
                    self.workers.tell_all(move |_, cx| cx.links.lane(lane).up(peer));
                }
            }
            Input::LinkDown(peer) => self.forget_link(peer),
        }
    }

    fn forget_link(&mut self, peer: NodeId) {
        if self.links.reaches(peer) {
            self.links.down(peer);
            self.relay.link_down(self.host.lane(), peer);
            self.is_snapshot_stale = true;
            if let (lane, true) = (self.lane(), self.routes()) {
                self.workers.tell_all(move |it, cx| {
                    cx.links.lane(lane).down(peer);
                    it.handle(cx, gateway::Event::LinkDown(lane, peer))
                });
            }
            self.shards.link_down(peer);
        }
    }

    /// Passes messages within the node until there are none. True if any asked something of the host.
    fn settle(&mut self, at_hand: &mut [&mut Worker]) -> bool {
        let mut asked = false;
        loop {
            self.advance_relay();
            self.start_shard_tasks();
            self.run_workers(at_hand);
            self.take_mail();
            let now_ms = self.now_ms();
            self.relay(|it, cluster, links| it.read_index_batches.begin(now_ms, cluster, links));
            let mut quiet = true;
            while let Some(message) = self.links.next_own() {
                quiet = false;
                asked |= matches!(message, PeerMessage::Ask { .. } | PeerMessage::AskTerms { .. });
                self.hear(self.links.me, message);
            }
            if quiet {
                return asked;
            }
        }
    }

    fn advance_relay(&mut self) {
        let now_ms = self.now_ms();
        if self.is_first()
            && let Some(nodes) =
                self.relay(|it, cluster, links| it.review(links.me, now_ms, cluster))
        {
            self.workers.tell_all(move |it, cx| it.handle(cx, gateway::Event::Avoid(nodes)));
        }
        while let Some((waiters, leaders)) =
            self.relay(|it, cluster, links| it.next_ended(now_ms, cluster, links))
        {
            for waiter in waiters {
                match waiter {
                    gateway::BatchWaiter::Worker(worker, group) => self.workers.0[worker]
                        .push(ToWorker::ReadIndexBatch(group, leaders.clone())),
                    gateway::BatchWaiter::Leases(began) => {
                        let leases = self.relay.leases_after(began, &leaders);
                        self.workers
                            .tell_all(move |it, cx| it.handle(cx, gateway::Event::Leases(leases)));
                    }
                }
            }
        }
    }

    fn run_workers(&mut self, at_hand: &mut [&mut Worker]) {
        if !at_hand.is_empty() {
            self.publish();
        }
        for worker in at_hand {
            if self.post_to(worker.index()) || worker.is_due(self.time.now) {
                worker.turn(self.time.now, Some(self.lane()));
            }
        }
    }

    fn take_mail(&mut self) {
        let (mut mail, now_ms) = (std::mem::take(&mut self.mail), self.now_ms());
        std::mem::swap(&mut mail, &mut lock(&self.channels.lanes[usize::from(self.lane())].mail));
        if !mail.is_empty() {
            self.host.hear_lanes_version();
        }
        for item in mail.drain(..) {
            match item {
                ToLane::Message(PeerMessage::Presence { prefix, online, is_standby }) => {
                    self.relay.announce(prefix, online, is_standby, &mut self.links)
                }
                ToLane::Message(message) => self.links.send(self.links.me, message),
                ToLane::Frames(frames) => self.links.absorb(frames),
                ToLane::ReadIndexBatch { worker, group, wanted } => self
                    .relay
                    .read_index_batches
                    .join(gateway::BatchWaiter::Worker(worker, group), wanted, now_ms, &self.links),
                ToLane::ShardTaskEnded(shard_task, has_succeeded) => {
                    self.shards.shard_task_ended(shard_task, has_succeeded, now_ms);
                    self.start_shard_tasks();
                }
                ToLane::Passed(PeerMessage::ChangeThrottle(accounts)) => {
                    self.shards(|it, cx| it.throttle_changes(cx, &accounts))
                }
                ToLane::Passed(message) => self.hear(self.links.me, message),
                ToLane::Saved(saved) => self.shards.wakeups.hear_saved(&saved, now_ms),
            }
        }
        self.mail = mail;
    }

    fn start_shard_tasks(&mut self) {
        for shard_task in self.shards(Shards::take_shard_tasks) {
            self.workers.tell_first(|it, cx| it.handle(cx, gateway::Event::ShardTask(shard_task)));
        }
    }

    fn hear(&mut self, from: NodeId, message: PeerMessage) {
        match message {
            PeerMessage::Ask { ticket, shard, work } => {
                self.shards(|it, cx| it.ask(cx, (from, ticket), shard, work))
            }
            PeerMessage::Presence { prefix, online, .. } => {
                self.shards.presence.set(from, prefix, online)
            }
            PeerMessage::Homes(homes) => self.shards.set_homes(from, homes),
            PeerMessage::Follow { shard, id, since, index_jump, hash } => {
                let since = since.map(|index| shard::Since { index, index_jump, hash });
                self.shards(|it, cx| it.follow(cx, (from, id), shard, since));
            }
            PeerMessage::Unfollow { shard } => self.shards.unfollow(from, shard),
            PeerMessage::AskTerms { read_index_batch, urgency } => {
                self.shards.hear_read_index_batch(from, read_index_batch, urgency)
            }

            PeerMessage::Answer { ticket, ended } => {
                let worker = gateway::asking_worker(ticket, self.workers.0.len());
                self.workers.0[worker].push(ToWorker::Answer { from, ticket, ended });
            }
            PeerMessage::Terms { read_index_batch, terms, .. } => {
                self.relay.read_index_batches.hear_answer(from, read_index_batch, terms)
            }
            PeerMessage::TermsChanged { read_index_batch, changes, .. } => {
                self.relay.read_index_batches.hear_changes(from, read_index_batch, changes)
            }
            PeerMessage::Progress(progress) => self.relay.hear_progress(from, progress),
            PeerMessage::Feed { shard, id, news } => {
                match self.relay.hear_news(from, (shard, id), news) {
                    Heard::Delivery(index, it) => {
                        self.workers.deliver(&self.channels, (shard, index), it)
                    }
                    Heard::Gap => self
                        .workers
                        .tell_all(move |it, cx| it.handle(cx, gateway::Event::Gap(shard))),
                    Heard::Nothing => {}
                }
            }

            PeerMessage::Clock(reading) => self.time.hear_clock(from, reading, &mut self.links),
            PeerMessage::RunningTime(count) => self.time.change_running(|it| it.hear(count)),
            // While lanes are mixed, these come to each of them.
            PeerMessage::Wakeup(WakeupMessage::Watch(shard, _)) if !self.host.lane().has(shard) => {
            }
            PeerMessage::Signal(relayed, _) if !self.has(&relayed.signal.chat) => {}
            PeerMessage::Wakeup(word) => {
                if let WakeupMessage::Watch(shard, is_on) = word {
                    self.workers.tell_all(move |it, cx| {
                        it.handle(cx, gateway::Event::WatchDevices(shard, from, is_on))
                    });
                }
                self.shards(|it, cx| it.wakeups.hear(cx, from, &word));
            }
            PeerMessage::Signal(relayed, _) => self.workers.relay(&self.channels, relayed.into()),
            PeerMessage::Receipt(shard, receipt) => self.shards.keep_receipt(shard, receipt),
            PeerMessage::ChangeThrottle(accounts) => {
                self.pass_to_lanes(|| PeerMessage::ChangeThrottle(accounts.clone()));
                self.shards(|it, cx| it.throttle_changes(cx, &accounts))
            }
            PeerMessage::Ledger(word) => self.learn_ledger(word),
            PeerMessage::LedgerReach(yes) => self.ledger_reach.hear(yes, self.now_ms()),
            PeerMessage::Removed(nodes) => self.learn_removals(&nodes),
            PeerMessage::RelayedLink(packet) => self.take_packet(from, packet),
            PeerMessage::Backup(word) => self.backups(|it, cx| it.hear(cx, word)),
        }
    }

    /// Whether the shard of `id` is one of this lane's.
    fn has(&self, id: &impl Placed) -> bool {
        self.host.map().is_none_or(|map| self.host.lane().has(id.shard(map.placement.len() as u16)))
    }

    fn take_events(&mut self) {
        let mut has_news = false;
        while let Some(event) = self.host.next_event() {
            // The host is ahead of all its events, so one snapshot does for them.
            let is_news = matches!(
                event,
                Event::Leader { .. } | Event::Peer { .. } | Event::Verdict | Event::MapChanged
            );
            self.is_snapshot_stale |= is_news && !std::mem::replace(&mut has_news, true);
            self.handle(event);
        }
    }

    fn handle(&mut self, event: Event<Applied>) {
        match event {
            Event::Send { to, frame, priority } => {
                self.outputs.push_back(Output::ToPeer {
                    to,
                    channel: Channel::Replica,
                    frame,
                    priority,
                });
            }
            Event::Job(job) => self.outputs.push_back(Output::Job(job)),
            Event::Applied { .. }
            | Event::Readable { .. }
            | Event::Failed { .. }
            | Event::Reset { .. } => self.shards(|it, cx| it.handle(cx, event)),
            Event::Leader { shard, leader } => {
                self.relay(|it, cluster, links| it.follower().align(shard, cluster, links));
                if self.host.lane().has(shard) {
                    self.workers.tell_all(move |it, cx| {
                        it.handle(cx, gateway::Event::LeaderChanged(shard, leader))
                    });
                }
                if let Some(leader) = leader {
                    self.time.change_running(|it| it.note_leader(leader == self.links.me));
                }
                self.shards(|it, cx| it.leader_changed(cx, shard, leader));
            }
            Event::Peer { node, liveness } => {
                self.relay(Relay::review_homes);
                self.relay.fitness.is_due = true;
                let lane = self.lane();
                self.workers.tell_all(move |it, cx| {
                    it.handle(cx, gateway::Event::LivenessChanged(lane, node, liveness))
                });
            }
            Event::Verdict => self.relay.fitness.is_due = true,
            Event::MapChanged => {
                self.time.map_changed(&self.host);
                self.tell_workers_once(|| gateway::Event::MapChanged);
                // A node that waited for its first map has been telling devices to avoid it.
                self.relay.fitness.is_due = true;
                self.outputs.push_back(Output::MapChanged);
            }
            Event::AdminDone { token, result } => {
                self.outputs.push_back(Output::AdminDone { token, result })
            }
            Event::Fatal(error) => self.outputs.push_back(Output::Fatal(error)),
        }
    }

    fn sweep(&mut self) {
        self.sweep_at_ms = self.now_ms() + SWEEP_MS;
        self.shards(Shards::sweep);
        self.backups(Backups::sweep);
        self.weigh_ledger_reach();
        if self.is_first() {
            self.naming(Naming::sweep);
            self.mark_removals();
        }
        let now_ms = self.now_ms();
        let connections = self.stats().connections;
        self.relay.fitness.connections = connections;
        let is_filling = self.influx.is_on(now_ms, connections);
        self.host.set_filling(is_filling);
        self.relay(|it, cluster, links| it.sweep(now_ms, cluster, links));
        let unix_ms = self.time.unix_ms();
        if self.routes() {
            self.relay.renew_leases(gateway::Began { steady_ms: now_ms, unix_ms }, &self.links);
        }
        self.time.sweep_running(&mut self.host, &mut self.links);
        let date_ms = self.time.date_ms();
        self.shards(|it, cx| it.review_all(cx, date_ms));
        self.start_shard_tasks();
        if self.is_first() {
            self.time.sweep_clocks(&mut self.links);
            self.workers.send_all(|| ToWorker::Sweep);
            self.channels.sweeps.fetch_add(1, Relaxed);
        }
    }
}
