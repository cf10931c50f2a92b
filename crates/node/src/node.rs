//! The node: its inputs, and the turn in which it passes them to its gateway and its shards.

use std::collections::VecDeque;

use bytes::Bytes;
use lanternpost_replica::{Done, Event, Export, ShardId};
use lanternpost_store::{AccountLimits, Applied, Outcome};
use lanternpost_wire::{Failure, NodeId, NodeList, Retired, Version};

use crate::{
    Channel, Checked, Config, ConnId, Host, Inquiry, Output, ReadDone, Stats, Time,
    backup::{Answering, Ask, Lag, Pin, Point, Reader},
    errand::Errand,
    gateway::{self, Gateway},
    links::{self, Links},
    message::PeerMessage,
    shard::{self, Backups, Shards},
    time::Timekeeper,
    view::ClusterView,
    wakeup::{Addressee, WakeupFate, Word},
};

/// The gap between rounds of housekeeping.
const SWEEP_MS: u64 = 100;

/// One storage node.
///
/// Feed it any number of inputs, call [`Node::advance`] once, then take every output.
pub struct Node {
    gateway: Gateway,
    shards: Shards,
    backups: Backups,
    host: Host,
    time: Timekeeper,
    links: Links,
    /// Calls and peers' messages, which wait for the time that `advance` brings.
    inputs: VecDeque<Input>,
    outputs: VecDeque<Output>,
    sweep_at_ms: u64,
}

enum Input {
    Call(ConnId, Checked),
    Messages(NodeId, Vec<PeerMessage>),
    LinkUp(NodeId),
    LinkDown(NodeId),
}

impl Node {
    /// Wraps an opened host.
    pub fn new(config: Config, host: Host) -> Self {
        let (time, backups) = (Timekeeper::open(&host), Backups::open(&host));
        Self {
            shards: Shards::new(config.limits),
            links: Links::new(config.me),
            gateway: Gateway::new(config, ClusterView::new(&host, &time, &backups.coverage)),
            backups,
            host,
            time,
            inputs: VecDeque::new(),
            outputs: VecDeque::new(),
            sweep_at_ms: 0,
        }
    }

    /// A device has connected.
    pub fn connected(&mut self, conn: ConnId) {
        self.gateway(|it, cx| it.connected(cx, conn));
    }

    /// A device has called.
    pub fn call(&mut self, conn: ConnId, call: Checked) {
        self.inputs.push_back(Input::Call(conn, call));
    }

    /// A device's connection has closed. Its calls that were already forwarded still run.
    pub fn disconnected(&mut self, conn: ConnId) {
        self.gateway(|it, cx| it.disconnected(cx, conn));
    }

    /// A link to `peer` is open. It replaces any other.
    pub fn link_up(&mut self, peer: NodeId) {
        self.host.link_up(peer);
        self.inputs.push_back(Input::LinkUp(peer));
    }

    /// The link to `peer` has closed.
    pub fn link_down(&mut self, peer: NodeId) {
        self.host.link_down(peer);
        self.inputs.push_back(Input::LinkDown(peer));
    }

    /// Takes a peer's frame.
    pub fn peer_frame(&mut self, from: NodeId, channel: Channel, frame: Bytes) {
        self.gateway.hear_from(from, self.now_ms());
        match channel {
            Channel::Replica => self.host.receive(from, frame),
            Channel::Gateway => match links::parse(&frame) {
                Ok(mut messages) => {
                    // The host acts on its frames at once, and a marker must come before them.
                    for message in
                        messages.extract_if(.., |it| matches!(it, PeerMessage::Backup(_)))
                    {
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
        self.links.send(self.links.me, PeerMessage::Wakeup(Word::Ended(to.into(), fate)));
    }

    /// Takes the result of an [`Output::Job`].
    pub fn job_done(&mut self, done: Done) {
        self.host.job_done(done);
    }

    /// Takes the result of an [`Output::Read`].
    pub fn read_done(&mut self, done: ReadDone) {
        self.shards(|it, cx| it.read_done(cx, done));
    }

    /// Takes the result of an [`Output::File`].
    pub fn file_done(&mut self, ticket: u64, result: Result<lanternpost_wire::Answer, Failure>) {
        self.gateway(|it, cx| it.step_done(cx, ticket, 0, result.map(Outcome::Answer)));
    }

    /// Acts on all input since the last call, and on timers.
    pub fn advance(&mut self, now: Time) {
        self.time.advance(now);
        if self.sweep_at_ms == 0 {
            self.backups(Backups::resume);
        }
        self.follow_era();
        self.take_inputs();
        if now.steady_ms >= self.sweep_at_ms {
            self.sweep();
        }
        self.settle();
        // Events can lead to more work for the host, such as the next step of a plan.
        loop {
            self.shards(Shards::advance_host);
            self.take_events();
            self.shards(Shards::answer_rounds);
            if !self.settle() {
                break;
            }
        }
        self.gateway(Gateway::end_turn);
        self.links.urgent_peers().for_each(|peer| self.host.time_link(peer));
        self.take_events();
        self.links.flush(&mut self.outputs);
    }

    /// The next thing for the runtime to do.
    pub fn next_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// When [`Node::advance`] is due if nothing else happens, on the steady clock.
    pub fn wake_at_ms(&self) -> u64 {
        let due_ms = self.host.wake_at_ms().min(self.sweep_at_ms);
        self.gateway.wake_at_ms().map_or(due_ms, |at_ms| at_ms.min(due_ms))
    }

    /// Hands over leadership and sends devices elsewhere, before a stop.
    pub fn step_aside(&mut self) {
        self.gateway(Gateway::step_aside);
        self.host.step_aside();
    }

    /// Whether a message would be refused for load, so that its signature need not be checked.
    pub fn is_full(&self) -> bool {
        self.gateway.is_full()
    }

    /// Counters and sizes.
    pub fn stats(&self) -> Stats {
        self.gateway.stats()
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
        self.host.map().map(gateway::retired)
    }

    /// The cluster's nodes, as devices are told of them.
    pub fn node_list(&self) -> NodeList {
        gateway::Addresses::of(self.host.map()).nodes
    }

    /// Starts on an operator's inquiry. `reply` is dropped uncalled if the node knows no cluster.
    pub fn inquire(
        &mut self,
        inquiry: Inquiry,
        reply: impl FnOnce(Result<Outcome, Failure>) + Send + 'static,
    ) {
        self.gateway(|it, cx| it.inquire(cx, inquiry, reply));
    }

    /// Sets the limits of an account that has none of its own.
    pub fn set_account_limits(&mut self, defaults: AccountLimits) {
        self.gateway.set_account_limits(defaults);
    }

    /// Starts reporting all that accounts have used here. Returns a mark for [`Node::has_reported`].
    pub fn report_usage(&mut self) -> u64 {
        self.gateway(Gateway::report_usage)
    }

    /// Whether every report up to `mark` has been answered or given up. Later ones don't count.
    pub fn has_reported(&self, mark: u64) -> bool {
        self.gateway.has_reported(mark)
    }

    /// As [`Host::trust_disk`](lanternpost_replica::Host::trust_disk), and mends what that can break.
    pub fn trust_disk(&mut self, gone: &[NodeId], era: u64) {
        self.host.trust_disk(gone, era);
        self.follow_era();
    }

    /// As [`Host::is_acting_on_trust`](lanternpost_replica::Host::is_acting_on_trust), or a shard
    /// that this node leads has yet to leap.
    pub fn is_acting_on_trust(&mut self) -> bool {
        self.host.is_acting_on_trust() || self.shards(Shards::must_leap)
    }

    /// Takes a follower's question.
    pub fn ask_for_backup(&mut self, ask: Ask) -> Answering {
        self.backups(|it, cx| it.ask(cx, ask))
    }

    /// How far a following backup is behind. `None` if none has ever followed this cluster.
    pub fn backup_lag(&self) -> Option<Lag> {
        self.backups.lag(&self.host, self.now_ms())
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

    /// Adds to the running time, for tests of waits that are too long to play.
    #[doc(hidden)]
    pub fn skip(&mut self, ms: u64) {
        self.time.running.count.ms += ms;
        self.time.clocks.skip(ms);
    }

    fn now_ms(&self) -> u64 {
        self.time.now.steady_ms
    }

    pub(crate) fn gateway<R>(
        &mut self,
        act: impl FnOnce(&mut Gateway, &mut gateway::Context) -> R,
    ) -> R {
        let now_ms = self.now_ms();
        let Self { gateway, backups, host, time, links, outputs, .. } = self;
        let cluster = ClusterView::new(host, time, &backups.coverage);
        act(gateway, &mut gateway::Context { now_ms, cluster, links, outputs })
    }

    fn shards<R>(&mut self, act: impl FnOnce(&mut Shards, &mut shard::Context) -> R) -> R {
        let now_ms = self.now_ms();
        let Self { shards, host, time, links, outputs, .. } = self;
        act(shards, &mut shard::Context { now_ms, time, host, links, outputs })
    }

    fn backups<R>(&mut self, act: impl FnOnce(&mut Backups, &mut shard::Context) -> R) -> R {
        let now_ms = self.now_ms();
        let Self { backups, host, time, links, outputs, .. } = self;
        act(backups, &mut shard::Context { now_ms, time, host, links, outputs })
    }

    fn follow_era(&mut self) {
        if let Some(word) = self.shards(Shards::follow_era) {
            self.time.running.begin_generation(word);
            self.gateway(Gateway::begin_era);
        }
    }

    /// A call is dated when it is taken, so calls wait while the time is in doubt.
    fn take_inputs(&mut self) {
        let mut waiting = VecDeque::new();
        while let Some(input) = self.inputs.pop_front() {
            match input {
                Input::Call(..) if self.time.clocks.are_in_doubt() || !waiting.is_empty() => {
                    waiting.push_back(input);
                }
                _ => self.take(input),
            }
        }
        if self.time.clocks.are_in_doubt() {
            self.inputs = waiting;
        } else {
            waiting.into_iter().for_each(|call| self.take(call));
        }
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Call(conn, call) => self.gateway(|it, cx| it.call(cx, conn, call)),
            Input::Messages(from, messages) => {
                for message in messages {
                    self.hear(from, message);
                    // An answer must reach its session before the pushes that follow it.
                    self.gateway(Gateway::finish_done);
                }
            }
            Input::LinkUp(peer) => {
                self.forget_link(peer);
                self.links.up(peer);
                self.backups(|it, cx| it.link_up(cx, peer));
                self.time.link_up(peer, &mut self.links);
                self.gateway(|it, cx| it.link_up(cx, peer));
            }
            Input::LinkDown(peer) => self.forget_link(peer),
        }
    }

    fn forget_link(&mut self, peer: NodeId) {
        if self.links.reaches(peer) {
            self.links.down(peer);
            self.gateway.link_down(peer, self.now_ms());
            self.shards.link_down(peer);
        }
    }

    /// Runs the gateway until it has nothing left to do. True if it asked anything of the host.
    fn settle(&mut self) -> bool {
        let mut asked = false;
        loop {
            self.gateway(Gateway::advance);
            self.end_errands();
            self.start_errands(Shards::take_debts);
            self.gateway(Gateway::begin_round);
            let mut quiet = true;
            while let Some(message) = self.links.next_own() {
                quiet = false;
                asked |= matches!(message, PeerMessage::Ask { .. } | PeerMessage::AskTerms { .. });
                self.hear(self.links.me, message);
                self.gateway(Gateway::finish_done);
            }
            self.end_errands();
            if quiet {
                break;
            }
        }
        self.gateway.lose_track();
        asked
    }

    fn start_errands(&mut self, due: impl FnOnce(&mut Shards, &mut shard::Context) -> Vec<Errand>) {
        for errand in self.shards(due) {
            self.gateway(|it, cx| it.run_errand(cx, errand));
        }
    }

    fn end_errands(&mut self) {
        while let Some((errand, has_succeeded)) = self.gateway.next_ended_errand() {
            self.shards.errand_ended(errand, has_succeeded, self.now_ms());
        }
    }

    fn hear(&mut self, from: NodeId, message: PeerMessage) {
        let now = self.time.now;
        match message {
            PeerMessage::Ask { ticket, shard, work } => {
                self.shards(|it, cx| it.ask(cx, (from, ticket), shard, work))
            }
            PeerMessage::Presence { prefix, online } => self.shards.presence(from, prefix, online),
            PeerMessage::Follow { shard, id, since, leap, heard } => {
                let since = since.map(|index| (leap, index));
                self.shards(|it, cx| it.follow(cx, (from, id), shard, since, heard));
            }
            PeerMessage::Unfollow { shard } => self.shards.unfollow(from, shard),
            PeerMessage::AskTerms { round, haste } => self.shards.hear_round(from, round, haste),

            PeerMessage::Answer { ticket, ended } => {
                self.gateway.hear_answer(from, ticket, ended, now.steady_ms)
            }
            PeerMessage::Terms { round, terms, .. } => self.gateway.hear_terms(from, round, terms),
            PeerMessage::Feed { shard, id, news } => {
                self.gateway(|it, cx| it.hear_feed(cx, from, (shard, id), news))
            }

            PeerMessage::Clock(reading) => self.time.hear_clock(from, reading, &mut self.links),
            PeerMessage::RunningTime(count) => self.time.running.hear(count),
            PeerMessage::Wakeup(word) => {
                if let Word::Watch(shard, is_on) = word {
                    self.gateway.watch_devices(shard, from, is_on);
                }
                self.shards(|it, cx| it.wakeups.hear(cx, from, &word));
            }
            PeerMessage::Backup(word) => self.backups(|it, cx| it.hear(cx, word)),
        }
    }

    fn take_events(&mut self) {
        while let Some(event) = self.host.next_event() {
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
            Event::Applied { shard, index, output, token } => {
                self.shards(|it, cx| it.applied(cx, (shard, index), output, token))
            }
            Event::Readable { shard, token } => self.shards(|it, cx| it.readable(cx, shard, token)),
            Event::Failed { token, fate, .. } => self.shards(|it, cx| it.failed(cx, token, fate)),
            Event::Reset { shard } => self.shards(|it, cx| it.reset(cx, shard)),
            Event::Leader { shard, leader } => {
                self.gateway(|it, cx| it.leader_changed(cx, shard, leader));
                if let Some(leader) = leader {
                    self.time.running.note_leader(leader == self.links.me);
                }
                self.shards(|it, cx| it.leader_changed(cx, shard, leader));
            }
            Event::Peer { node, liveness } => {
                self.gateway.liveness_changed(node, liveness, self.now_ms())
            }
            Event::Verdict => self.gateway.verdict_changed(),
            Event::MapChanged => {
                self.time.map_changed(&self.host);
                self.gateway(Gateway::update_addresses);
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
        self.end_errands();
        self.shards(Shards::sweep);
        self.gateway(Gateway::sweep_shards);
        self.backups(Backups::sweep);
        self.time.sweep_running(&mut self.host, &mut self.links);
        for shard in 0..self.shards(|_, cx| cx.shards()) {
            self.start_errands(|it, cx| it.review(cx, shard));
        }
        self.time.sweep_clocks(&mut self.links);
        self.gateway(Gateway::sweep_sessions);
    }
}
