//! The node: its inputs, and the turn in which it acts on them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use lanternpost_replica::{Done, Event, Liveness, Refusal};
use lanternpost_store::{Applied, Change};
use lanternpost_wire::{Checkpoint, NodeId, Notice, Request, Version};

use crate::{
    Channel, Config, ConnId, Host, Output, ReadDone, Stats, Time,
    addresses::Addresses,
    allowance::Allowances,
    backup,
    calls::{AfterRound, Journals, Lanes, Meter, Paused, Running, Waiter, Withheld},
    clocks::Clocks,
    feed::Feed,
    follow::{Follower, Heard},
    links::{self, Ended, Links, PeerMessage, Work},
    outbox::Outbox,
    reconcile::Reconciling,
    rounds::Rounds,
    router::Router,
    running_time::RunningTime,
    serve::{Means, Server},
    sessions::{Session, Sessions},
    shun::Shun,
};

/// The gap between rounds of housekeeping.
const SWEEP_MS: u64 = 100;
/// A connection that is neither signed in nor a standby is closed after one to two such spells
/// without a call.
const GUEST_IDLE_MS: u64 = 300_000;

/// One storage node.
///
/// Feed it any number of inputs, call [`Node::advance`] once, then take every output.
pub struct Node {
    pub(crate) config: Config,
    pub(crate) host: Host,
    pub(crate) now: Time,
    pub(crate) clocks: Clocks,
    pub(crate) running_time: RunningTime,
    pub(crate) addresses: Addresses,
    pub(crate) links: Links,
    pub(crate) router: Router<Waiter>,
    pub(crate) sessions: Sessions,
    pub(crate) shun: Shun,
    pub(crate) allowances: Allowances,
    pub(crate) meter: Meter,
    pub(crate) plans: BTreeMap<u64, Running>,
    pub(crate) last_plan: u64,
    pub(crate) journals: Journals,
    pub(crate) outbox: Outbox,
    pub(crate) reconciling: Reconciling,
    pub(crate) backups: backup::Source,
    pub(crate) awaiting_backup: backup::Waiting<Paused>,
    pub(crate) rounds: Rounds<AfterRound>,
    pub(crate) resyncs: BTreeSet<ConnId>,
    pub(crate) outputs: VecDeque<Output>,
    pub(crate) stats: Stats,
    /// The connection that a shard's latest answer told of a saved entry, and that entry's place.
    pub(crate) just_saved: Option<(ConnId, Checkpoint)>,
    pub(crate) lanes: Lanes,
    /// Connections whose keys' roles are to be asked again, since no current answer has come.
    pub(crate) doubted: BTreeSet<ConnId>,
    pub(crate) withheld: Withheld,
    /// Calls and peers' messages, which wait for the time that `advance` brings.
    inputs: VecDeque<Input>,
    server: Server,
    pub(crate) feed: Feed,
    pub(crate) follower: Follower,
    sweep_at_ms: u64,
    guests_checked_ms: u64,
    /// Whether a gap has been heard that the sessions have yet to be doubted for.
    pub(crate) lost_track: bool,
    stopping: bool,
    /// The active version that signed-in devices have been told of.
    announced_version: Version,
}

enum Input {
    Call(ConnId, crate::Checked),
    Gateway(NodeId, Vec<PeerMessage>),
    LinkUp(NodeId),
    LinkDown(NodeId),
}

impl Node {
    /// Wraps an opened host.
    pub fn new(config: Config, host: Host) -> Self {
        Self {
            addresses: Addresses::of(host.map()),
            backups: backup::Source::open(&host),
            awaiting_backup: backup::Waiting::new(),
            rounds: Rounds::new(config.limits.round_questions_per_s),
            running_time: RunningTime::from_saved(host.saved_running_time()),
            announced_version: host.active_version(),
            host,
            now: Time::default(),
            clocks: Clocks::default(),
            links: Links::new(config.me),
            router: Router::new(config.limits.open_calls),
            sessions: Sessions::default(),
            shun: Shun::default(),
            allowances: Allowances::default(),
            meter: Meter::default(),
            plans: BTreeMap::new(),
            journals: Journals::default(),
            last_plan: 0,
            outbox: Outbox::default(),
            reconciling: Reconciling::default(),
            resyncs: BTreeSet::new(),
            outputs: VecDeque::new(),
            stats: Stats::default(),
            just_saved: None,
            lanes: Lanes::default(),
            doubted: BTreeSet::new(),
            withheld: Withheld::default(),
            inputs: VecDeque::new(),
            server: Server::new(config.limits.open_reads),
            feed: Feed::default(),
            follower: Follower::new(config.limits.summary_bytes),
            sweep_at_ms: 0,
            guests_checked_ms: 0,
            lost_track: false,
            stopping: false,
            config,
        }
    }

    /// A device has connected.
    pub fn connected(&mut self, conn: ConnId) {
        let session = Session { last_call_ms: self.now.steady_ms, ..Session::default() };
        self.sessions.by_conn.insert(conn, session);
        if self.stopping {
            self.notify(conn, Notice::GoAway);
        }
        self.advise(conn);
    }

    /// A device has called.
    pub fn call(&mut self, conn: ConnId, call: crate::Checked) {
        self.inputs.push_back(Input::Call(conn, call));
    }

    /// A device's connection has closed. Its calls that were already forwarded still run.
    pub fn disconnected(&mut self, conn: ConnId) {
        if let Some(user) = self.sessions.user(conn) {
            self.lanes.forget(conn, user);
        }
        self.sessions.set_user(conn, None, &mut self.links);
        self.sessions.by_conn.remove(&conn);
        self.doubted.remove(&conn);
        self.withheld.forget(conn);
        self.router.scheduler.forget(conn);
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
        self.shun.hear(from, self.now.steady_ms);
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
                    self.inputs.push_back(Input::Gateway(from, messages));
                }
                Err(error) => tracing::error!(from, %error, "a peer's frame is malformed"),
            },
        }
    }

    /// Takes the result of an [`Output::Job`].
    pub fn job_done(&mut self, done: Done) {
        self.host.job_done(done);
    }

    /// Takes the result of an [`Output::Read`].
    pub fn read_done(&mut self, done: ReadDone) {
        let (server, mut means) = self.serving();
        server.read_done(done, &mut means);
    }

    /// Acts on all input since the last call, and on timers.
    pub fn advance(&mut self, now: Time) {
        self.now = now;
        self.clocks.advance(now);
        self.running_time.advance(now.steady_ms);
        if self.sweep_at_ms == 0 {
            self.resume_backups();
        }
        self.follow_era();
        self.take_inputs();
        if now.steady_ms >= self.sweep_at_ms {
            self.sweep();
        }
        self.settle();
        // Events can lead to more work for the host, such as the next step of a plan.
        loop {
            self.server.start_barriers();
            self.host.advance(now.steady_ms);
            while let Some(event) = self.host.next_event() {
                self.handle(event);
            }
            self.tell_terms();
            if !self.settle() {
                break;
            }
        }
        if self.shun.is_due {
            self.review_shunned();
        }
        self.links.urgent_peers().for_each(|peer| self.host.time_link(peer));
        while let Some(event) = self.host.next_event() {
            self.handle(event);
        }
        self.links.flush(&mut self.outputs);
    }

    /// The next thing for the runtime to do.
    pub fn next_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// When [`Node::advance`] is due if nothing else happens, on the steady clock.
    pub fn wake_at_ms(&self) -> u64 {
        self.host
            .wake_at_ms()
            .min(self.sweep_at_ms)
            .min(self.router.wake_at_ms().unwrap_or(u64::MAX))
            .min(self.rounds.wake_at_ms().unwrap_or(u64::MAX))
    }

    /// Hands over leadership and sends devices elsewhere, before a stop.
    pub fn step_aside(&mut self) {
        self.stopping = true;
        self.report_usage();
        self.host.step_aside();
        self.send_all_away();
    }

    /// Counters and sizes.
    pub fn stats(&self) -> Stats {
        let scheduler = &self.router.scheduler;
        Stats {
            connections: self.sessions.by_conn.len() as u64,
            accounts_online: self.sessions.accounts_online() as u64,
            open_calls: (scheduler.open() + scheduler.waiting() + self.rounds.waiting()) as u64,
            ..self.stats
        }
    }

    /// The replication host, for status.
    pub fn host(&self) -> &Host {
        &self.host
    }

    /// The replication host, for operators' requests. Its events belong to the node.
    pub fn host_mut(&mut self) -> &mut Host {
        &mut self.host
    }

    /// A call is dated when it is taken, so calls wait while the time is in doubt.
    fn take_inputs(&mut self) {
        let mut waiting = VecDeque::new();
        while let Some(input) = self.inputs.pop_front() {
            match input {
                Input::Call(..) if self.clocks.are_in_doubt() || !waiting.is_empty() => {
                    waiting.push_back(input);
                }
                _ => self.take(input),
            }
        }
        if self.clocks.are_in_doubt() {
            self.inputs = waiting;
        } else {
            waiting.into_iter().for_each(|call| self.take(call));
        }
    }

    fn take(&mut self, input: Input) {
        match input {
            // It is never refused for load, which would only cost another handshake.
            Input::Call(
                conn,
                crate::Checked { id, request: Ok(Request::Standby(watched)), .. },
            ) => self.stand_by(conn, id, watched),
            Input::Call(conn, call) => self.admit(conn, call),
            Input::Gateway(from, messages) => {
                for message in messages {
                    self.hear(from, message);
                    // An answer must reach its session before the pushes that follow it.
                    self.finish_done();
                }
            }
            Input::LinkUp(peer) => {
                self.forget_link(peer);
                self.links.up(peer);
                self.tell_of_backups(peer);
                self.links.send(peer, PeerMessage::RunningTime(self.running_time.count));
                self.clocks.forget_link(peer);
                self.links.send(peer, PeerMessage::Clock(self.clocks.reading_for(peer, self.now)));
                self.sessions.announce_all(peer, &mut self.links);
                self.follower.align_all(&self.host, &mut self.links);
            }
            Input::LinkDown(peer) => self.forget_link(peer),
        }
    }

    fn forget_link(&mut self, peer: NodeId) {
        if self.links.reaches(peer) {
            self.links.down(peer);
            self.router.lost(peer, self.now.steady_ms);
            self.follower.link_down(peer);
            self.feed.link_down(peer);
            self.rounds.link_down(peer);
        }
    }

    /// Runs the gateway until it has nothing left to do. True if it asked anything of the host.
    fn settle(&mut self) -> bool {
        let mut asked = false;
        loop {
            self.router.advance(self.now.steady_ms, &self.host, &mut self.links);
            self.resume_backed_up();
            self.resume_confirmed();
            self.finish_done();
            self.carry_standings();
            self.rounds.begin(self.now.steady_ms, &mut self.links);
            let mut quiet = true;
            while let Some(message) = self.links.next_own() {
                quiet = false;
                asked |= matches!(message, PeerMessage::Ask { .. } | PeerMessage::AskTerms { .. });
                self.hear(self.config.me, message);
                self.finish_done();
            }
            if quiet {
                break;
            }
        }
        self.lose_track();
        asked
    }

    fn hear(&mut self, from: NodeId, message: PeerMessage) {
        match message {
            PeerMessage::Ask { ticket, shard, work } => {
                self.leap_first(shard);
                let asker = self.links.asker(from, ticket, &work);
                if matches!(work, Work::Dated(_, times) if self.has_outlived(times)) {
                    return self.links.answer(asker, Ended::Refused(Refusal::Busy));
                }
                let (server, mut means) = self.serving();
                server.ask(asker, shard, work, &mut means);
            }
            PeerMessage::Answer { ticket, ended } => {
                self.just_saved = None;
                self.router.answered(from, ticket, ended, self.now.steady_ms);
            }
            PeerMessage::Presence { prefix, online } => self.feed.presence(from, prefix, online),
            PeerMessage::Follow { shard, id, since, leap, heard } => {
                let since = since
                    .filter(|it| self.feed.knows(shard, (leap, *it), &self.host, self.config.me));
                self.feed.follow((from, id), shard, (since, heard), &self.host, &mut self.links);
            }
            PeerMessage::Clock(reading) => {
                self.clocks.hear(from, reading, self.now);
                if reading.is_first() {
                    let answer = self.clocks.reading_for(from, self.now);
                    self.links.send(from, PeerMessage::Clock(answer));
                }
                if let Some(lead_ms) = Clocks::lead_of(reading.unix_ms, self.now) {
                    self.links.send(from, PeerMessage::ClockLead(lead_ms));
                }
            }
            PeerMessage::ClockLead(lead_ms) => self.clocks.hear_lead(from, lead_ms, self.now),
            PeerMessage::RunningTime(count) => self.running_time.hear(count),
            PeerMessage::Backup(word) => self.hear_of_backups(word),
            PeerMessage::AskTerms { round, haste } => self.rounds.hear_question(from, round, haste),
            PeerMessage::Terms { round, terms, .. } => self.rounds.hear_answer(from, round, terms),
            PeerMessage::Unfollow { shard } => self.feed.unfollow(from, shard),
            PeerMessage::Feed { shard, id, news } => {
                match self.follower.hear(from, shard, id, news) {
                    Heard::Delivery(index, delivery) => self.deliver((shard, index), delivery),
                    Heard::Gap => self.lost_track = true,
                    Heard::Nothing => {}
                }
            }
        }
    }

    fn handle(&mut self, event: Event<Applied>) {
        let now_ms = self.now.steady_ms;
        let (server, mut means) = self.serving();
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
            Event::Applied { shard, index, output: Applied { work, change }, token } => {
                let gateway = token.and_then(|token| server.applied(token, work, &mut means));
                if matches!(change, Some(Change::Account(_))) {
                    self.outbox.may_owe(shard);
                }
                self.feed.applied((shard, index), change, gateway, now_ms, &mut self.links);
            }
            Event::Readable { shard, token } => server.readable(shard, token, &mut means),
            Event::Failed { token, fate, .. } => server.failed(token, fate, means.links),
            Event::Leader { shard, leader } => {
                self.follower.align(shard, &self.host, &mut self.links);
                self.router.leader_changed(shard, leader, now_ms);
                self.outbox.may_owe(shard);
                leader.into_iter().for_each(|leader| self.note_leader(leader));
                if leader == Some(self.config.me) {
                    self.check_era_of(shard);
                }
            }
            Event::Reset { shard } => self.feed.reset(shard, &mut self.links),
            Event::Peer { node, liveness } => {
                if liveness != Liveness::Up {
                    self.router.lost(node, now_ms);
                }
                self.shun.is_due = true;
            }
            Event::MapChanged => {
                self.update_addresses();
                self.outputs.push_back(Output::MapChanged);
            }
            Event::AdminDone { token, result } => {
                self.outputs.push_back(Output::AdminDone { token, result })
            }
            Event::Fatal(error) => self.outputs.push_back(Output::Fatal(error)),
        }
    }

    /// Answers rounds. The host has just advanced, so it has applied what it can.
    fn tell_terms(&mut self) {
        for (node, (round, haste)) in self.rounds.take_questions() {
            self.feed.summarise_for(node, &mut self.host, &mut self.links);
            self.links.send(node, PeerMessage::Terms { round, haste, terms: self.host.terms() });
        }
    }

    fn serving(&mut self) -> (&mut Server, Means<'_>) {
        let means =
            Means { host: &mut self.host, links: &mut self.links, outputs: &mut self.outputs };
        (&mut self.server, means)
    }

    fn sweep(&mut self) {
        self.sweep_at_ms = self.now.steady_ms + SWEEP_MS;
        self.feed.sweep(self.now.steady_ms, self.config.limits.ring_bytes, &mut self.links);
        let period_ms = self.config.limits.summary_period_ms;
        self.feed.summarise(self.now.steady_ms, period_ms, &mut self.host, &mut self.links);
        self.follower.sweep(&self.host, &mut self.links);
        self.outbox.retry_failed();
        self.allowances.sweep(self.now.steady_ms);
        self.sweep_meter();
        self.sweep_backups();
        self.sweep_running_time();
        self.sweep_reconciling();
        self.clocks.sweep(self.now, self.addresses.nodes.addresses.len());
        self.links.send_to_each(|peer| PeerMessage::Clock(self.clocks.reading_for(peer, self.now)));
        self.send_resyncs();
        self.check_doubted();
        self.tell_addresses();
        self.announce_version();
        self.close_idle_guests();
        self.sweep_shunned();
    }

    fn announce_version(&mut self) {
        let active = self.host.active_version();
        if std::mem::replace(&mut self.announced_version, active) < active {
            for conn in self.sessions.matching(|session| session.user.is_some()) {
                self.notify(conn, Notice::Active(active));
            }
        }
    }

    fn close_idle_guests(&mut self) {
        if self.now.steady_ms < self.guests_checked_ms + GUEST_IDLE_MS {
            return;
        }
        let since_ms = std::mem::replace(&mut self.guests_checked_ms, self.now.steady_ms);
        let idle = |session: &Session| {
            session.user.is_none() && session.watches.is_none() && session.last_call_ms < since_ms
        };
        for conn in self.sessions.matching(idle) {
            self.outputs.push_back(Output::Close(conn));
            self.disconnected(conn);
        }
    }
}
