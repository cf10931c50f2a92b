//! The hub's thread: it feeds the node all that has arrived, advances it once, and carries out the result.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use lanternpost_node::{Node, Output};
use lanternpost_replica::{AdminError, Token};
use mio::{Events, Poll};
use tokio::sync::oneshot;

use super::Shared;
use super::bad_link::BadLink;
use super::devices::HUB;
use super::front::Dialler;
use super::headroom::{Headroom, process_cpu};
use super::input::Input;
use super::links::Links;
use super::pace::Pace;
use super::peer_check::Presence;
use super::shift::Shift;
use super::staffing::Staffing;
use super::workers::Workers;
use crate::faults::Faults;

const TEND_EVERY: Duration = Duration::from_millis(50);
/// How long a stopping node waits for others to take over what it leads, and for devices to leave.
const HAND_OVER: Duration = Duration::from_secs(3);
/// How long it then goes on forwarding, for peers that have yet to hear who took over.
const LINGER: Duration = Duration::from_millis(100);
/// How long it stands still to see who is at a broken link's address. That machine has just answered.
const GLANCE: Duration = Duration::from_millis(200);
/// Peers would take the node for alive, and some of its devices' calls and of its errands would wait for ever.
const LONGEST_STUCK_MS: u64 = 15_000;

pub(super) struct Driver {
    shared: Arc<Shared>,
    node: Node,
    poll: Poll,
    workers: Workers,
    links: Links,
    shift: Shift,
    changes: BTreeMap<Token, oneshot::Sender<Result<(), AdminError>>>,
    faults: Faults,
    bad_link: BadLink,
    presence: Presence,
    /// The fences that looks bring from peers.
    incarnation_table: (mpsc::Sender<Vec<u8>>, mpsc::Receiver<Vec<u8>>),
    stop_at: Option<Instant>,
}

impl Driver {
    pub fn new(
        shared: Arc<Shared>,
        node: Node,
        poll: Poll,
        workers: Workers,
        dialler: Dialler,
    ) -> Self {
        let settings = &shared.settings;
        Self {
            links: Links::new(settings.node.id, dialler, settings.limits.link_bytes()),
            shift: Shift::new(shared.clone(), HUB),
            changes: BTreeMap::new(),
            faults: Faults::default(),
            bad_link: BadLink::on(&shared.wire),
            presence: Presence::default(),
            incarnation_table: mpsc::channel(),
            stop_at: None,
            shared,
            node,
            poll,
            workers,
        }
    }

    pub fn run(mut self) -> Result<()> {
        let (mut events, mut mail) = (Events::with_capacity(256), Vec::new());
        self.take(Input::Faults);
        self.follow_map();
        if self.must_end() {
            return Ok(());
        }
        let mut tend_at = Instant::now();
        let mut timeout = Duration::ZERO;
        let (mut pace, mut round) = (Pace::new(tend_at), Duration::ZERO);
        let mut headroom = Headroom::new(tend_at, process_cpu());
        let mut staffing = Staffing::new(self.shared.crew.cores(), tend_at);
        loop {
            self.shared.hub.wait(&mut self.poll, &mut events, timeout, &mut mail)?;
            let now = Instant::now();
            events
                .iter()
                .filter(|event| !self.shift.note(event))
                .for_each(|event| self.links.note(event));
            mail.drain(..).for_each(|input| self.take(input));
            self.shift.take_in(self.poll.registry(), now)?;
            let taken_in = Instant::now();
            self.links.read(&mut self.node, now);
            if now >= tend_at {
                tend_at = now + TEND_EVERY;
                self.shared
                    .hub_seen_ms
                    .store((now - self.shared.started).as_millis() as u64, Relaxed);
                self.links.judge_rivals(&mut self.node, self.poll.registry(), now);
                if self.links.is_refused(now) {
                    bail!(crate::counter::twin(&self.shared.settings.node.name));
                }
                if self.node.stuck_ms() > LONGEST_STUCK_MS {
                    bail!(
                        "stopping, since one of the node's cores has not run for {LONGEST_STUCK_MS} ms"
                    );
                }
                let worked = self.shared.crew.take_work();
                let needed = staffing.hands(&worked, now);
                let is_forced = self.faults.forces_gateway_threads;
                self.shared.set_hands(if is_forced { self.shared.crew.cores() } else { needed });
                self.links.tend(&mut self.node, now);
                self.shared.peer_check.note_incarnation_table(&self.node);
                pace.note(worked.iter().sum());
                round = pace.round(self.node.stats().saved, now);
                headroom.note(now, process_cpu(), worked.iter().copied().max().unwrap_or_default());
                let is_busy = headroom.is_used_up() || pace.is_saturated();
                self.node.host_mut().set_busy(is_busy);
                self.node.set_headroom(!is_busy && headroom.is_ample());
                self.node.host_mut().set_append_gap(pace.append_gap_ms());
                self.shared.round_us.store(round.as_micros() as u64, Relaxed);
                if self.has_stopped(now) {
                    match self.node.host().leading() {
                        0 => tracing::info!("stopped, having handed over all it led"),
                        left => tracing::info!("stopped, with no one to take over {left} shards"),
                    }
                    return Ok(());
                }
            }
            self.node.advance(self.shared.time(), &mut self.shift.cores());
            if self.must_end() {
                return Ok(());
            }
            let again = self.carry_out(now)? || self.links.has_unread();
            self.shared.counters.core_rounds.record(taken_in.elapsed());
            let done = self.shift.give_out(now);
            let due_in =
                self.shared.until(self.node.wake_at_ms(), done).min(self.shift.due_in(done));
            let dues = self.links.write_at().into_iter().chain(self.bad_link.due_at());
            let wake_at = dues.fold(tend_at, Instant::min);
            timeout = if again { Duration::ZERO } else { due_in.min(wake_at - done) };
            let rest = (now + round - done).min(timeout);
            std::thread::sleep(rest);
            timeout -= rest;
        }
    }

    /// Asked before any output, so that a node that returns after a restore or `trust-disk` saves nothing.
    fn must_end(&mut self) -> bool {
        if let Some(look) = self.links.look_at_broken(&self.node, &self.incarnation_table.0) {
            look.ends_within(GLANCE);
        }
        let begin_look = || {
            let look = self.links.look_around(&self.node, &self.incarnation_table.0);
            move |wait| look.ends_within(wait)
        };
        let is_outdated = || self.shared.peer_check.is_outdated();
        let is_to_stop = || is_outdated() || self.shared.is_signalled.load(Relaxed);
        let has_caught_up = self.presence.catch_up(begin_look, is_to_stop);
        self.incarnation_table.1.try_iter().for_each(|incarnation_table| {
            self.node.host_mut().hear_incarnation_table(&incarnation_table)
        });
        !has_caught_up || is_outdated()
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Link(peer, link) => {
                self.bad_link.forget(peer);
                self.links.adopt(&mut self.node, self.poll.registry(), peer, *link)
            }
            Input::DialEnded(peer) => self.links.dial_later(peer),
            Input::JobDone(done) => self.node.job_done(done),
            Input::ReadDone(done) => self.node.read_done(done),
            Input::Visit(visit) => visit(&mut self.node),
            Input::Change(change, answer) => {
                tracing::info!("an operator asks: {change:?}");
                self.changes.insert(self.node.host_mut().admin(change), answer);
            }
            Input::Faults => {
                self.faults = self.shared.faults.borrow().clone();
                self.shared.offsets.follow(&self.faults);
                self.links.deaf_to.clone_from(&self.faults.deaf_to);
                self.presence.is_blind = self.faults.clocks_miss_pauses;
                self.bad_link.faults = self.faults.link;
            }
            Input::Stop => {
                if !self.shared.stopping.swap(true, Relaxed) {
                    tracing::info!("handing over, to stop");
                    self.stop_at = Some(Instant::now() + HAND_OVER);
                    self.node.step_aside();
                } else {
                    self.stop_at = Some(Instant::now());
                }
            }
        }
    }

    fn next_output(&mut self, now: Instant) -> Option<Output> {
        let mut outputs = std::iter::from_fn(|| self.node.next_output());
        outputs
            .find_map(|output| self.bad_link.pass(output, now))
            .or_else(|| self.bad_link.pop(now))
    }

    /// Returns whether that gave the node more to do.
    fn carry_out(&mut self, now: Instant) -> Result<bool> {
        let mut map_changed = false;
        while let Some(output) = self.next_output(now) {
            match output {
                Output::WakeCore(core) => self.shared.tell_core(core, super::devices::Input::Wake),
                Output::ToDevice { .. }
                | Output::Close(_)
                | Output::File(..)
                | Output::WakeLane(_) => {
                    unreachable!("only cores ask for these")
                }
                Output::ToPeer { to, channel, frame, priority } => {
                    self.links.send(to, channel, frame, priority)
                }
                Output::Job(job) => self.workers.run(job),
                Output::Read(job) => self.workers.read(job),
                Output::FileLogEnd(shard, end) => {
                    self.shared.files.wait().service.set_log_end(shard, end)
                }
                Output::MapChanged => map_changed = true,
                Output::AdminDone { token, result } => {
                    // The operator may have hung up.
                    self.changes.remove(&token).map(|answer| answer.send(result));
                }
                Output::Wakeup(job) => super::wakeups::post(&self.shared, job),
                Output::Ledger(request) => super::ledger::send(&self.shared, *request),
                Output::NoteLedger(word) => self.shared.ledger.note(word),
                Output::Fatal(error) => {
                    bail!("stopping, since {error} ({})", self.shared.settings.data.display())
                }
            }
        }
        if map_changed {
            self.follow_map();
        }
        Ok(self.links.flush(&mut self.node, now))
    }

    fn follow_map(&mut self) {
        self.links.refresh(&mut self.node);
        self.shared.peer_check.note_removed(&self.node);
        if let Some(map) = self.node.host().map() {
            self.shared.files.wait().service.set_map(map);
        }
    }

    fn has_stopped(&mut self, now: Instant) -> bool {
        let Some(stop_at) = &mut self.stop_at else { return false };
        let stats = self.node.stats();
        let host = self.node.host();
        let is_idle = host.leading() == 0 && stats.open_calls == 0 && stats.connections == 0;
        let is_idle = is_idle && !self.shared.wakeups.are_under_way();
        if host.is_alone() || is_idle && !self.node.holds_wakeups() {
            *stop_at = (now + LINGER).min(*stop_at);
        }
        now >= *stop_at
    }
}
