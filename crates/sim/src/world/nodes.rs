//! The nodes' processes and disks.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use lanternpost_crypto::{Hash, OperatorKey, Signature, SigningKey};
use lanternpost_node::{Invitation, InvitationKeys, NodeLane, Output, Time, Worker};
use lanternpost_replica::{Admin, Job, MemoryDisk, NodeInfo, Outside, host_id};
use lanternpost_wire::{NodeId, Version};
use rand::RngExt;

use super::World;
use super::cpu::{Cost, Cpu};
use super::workers::{Turn, Workers};

/// A machine, a run of its node, and one of its lanes.
pub(super) type LaneRun = ((NodeId, u64), u8);
type Input = Box<dyn FnOnce(&mut Process)>;

/// Machine `TWIN + n` runs under the name of node `n`. No device knows its address.
pub(super) const TWIN: NodeId = 100;

/// A machine.
#[derive(Default)]
pub(super) struct Slot {
    pub disk: MemoryDisk,
    /// One for each lane that it has ever run.
    pub outside: Vec<Outside>,
    /// How many lanes it is set to, and the most that it has run.
    pub lanes: Option<u8>,
    pub most_lanes: u8,
    /// As it is kept beside the settings.
    pub ledger_note: Option<lanternpost_backup::Choice>,
    /// The version of the program that is installed.
    version: Version,
    /// The era that `outside` is from. A restored cluster has new nodes.
    era: u64,
    pub process: Option<Process>,
    clock_skew_ms: i64,
    pub dragging: super::drag::Dragging,
    pub cpu: Cpu,
}

/// One run of a node.
pub(super) struct Process {
    pub lanes: Vec<NodeLane>,
    pub workers: Workers,
    pub load_shedder: lanternpost_node::LoadShedder,
    pub files: super::files::Files,
    pub run: u64,
    /// The number of its link from each lane to each other end.
    pub links: BTreeMap<(u8, NodeId), u64>,
    /// While it is frozen: what has come meanwhile.
    pub frozen: Option<Vec<Input>>,
    wake_ms: u64,
    /// The outputs of the turn that is under way, each with its worker or its lane.
    unpaid: Vec<(usize, Output)>,
    /// How much of the time that the world has skipped is behind it.
    skipped_ms: u64,
    /// How far its steady clock is ahead of the world's.
    pub(super) steady_skew_ms: i64,
}

impl Process {
    fn skip_to(&mut self, skipped_ms: u64) {
        if self.skipped_ms < skipped_ms {
            let ms = skipped_ms - std::mem::replace(&mut self.skipped_ms, skipped_ms);
            self.lanes.iter_mut().rev().for_each(|lane| lane.skip(ms));
        }
    }
}

/// A node with no zone.
pub(super) fn info(id: NodeId) -> NodeInfo {
    NodeInfo {
        id,
        name: format!("node{id}"),
        addr: format!("node{id}.invalid:1"),
        zone: String::new(),
    }
}

fn cluster_key() -> lanternpost_crypto::Secret {
    lanternpost_crypto::Secret::from_bytes([7; 32])
}

pub(super) fn operator() -> SigningKey {
    SigningKey::from_seed(&lanternpost_crypto::Secret::from_bytes([8; 32]))
}

pub(super) fn operator_key() -> OperatorKey {
    OperatorKey::Ed25519(operator().public())
}

fn invitation_keys() -> InvitationKeys {
    let is_signed = |digest: &Hash, signature: &[u8]| {
        signature
            .try_into()
            .is_ok_and(|it| operator().public().verify("", &digest.0, &Signature(it)))
    };
    InvitationKeys { shared: cluster_key(), is_signed: Arc::new(is_signed) }
}

impl World {
    /// An invitation, for a cluster that asks for one.
    pub fn invite(&mut self) -> String {
        self.invite_until(None)
    }

    /// The same, with the Unix time at which it expires.
    pub fn invite_until(&mut self, expires_at_s: Option<u32>) -> String {
        let sign = |digest: &Hash| Ok::<_, Infallible>(operator().sign("", &digest.0).0.to_vec());
        let Ok(code) = Invitation::mint(
            (&cluster_key(), self.present_era),
            None,
            expires_at_s,
            &mut self.rng,
            sign,
        );
        code
    }

    /// An invitation as version 0.2.0 made it.
    pub fn tagged_code(nonce: u8) -> String {
        let tag =
            Hash::of("lanternpost 1 invitation tag", &[cluster_key().as_bytes(), &[nonce; 10]]);
        [nonce; 10].iter().chain(&tag.0[..14]).map(|byte| format!("{byte:02x}")).collect()
    }

    /// Every node's number, running or not.
    pub fn node_ids(&self) -> Vec<NodeId> {
        self.nodes.range(..TWIN).map(|(id, _)| *id).collect()
    }

    /// A node's zone, numbered from 0, if the cluster has any.
    pub fn zone_of(&self, id: NodeId) -> Option<u16> {
        (id - 1).checked_rem(self.setup.zones)
    }

    /// The nodes that share a zone with `id`, and `id` itself.
    pub fn zone_around(&self, id: NodeId) -> Vec<NodeId> {
        let zone = self.zone_of(id);
        let shares =
            |other: &NodeId| *other == id || zone.is_some() && self.zone_of(*other) == zone;
        self.node_ids().into_iter().filter(shares).collect()
    }

    /// The node's first lane, if it is running.
    pub fn node(&self, id: NodeId) -> Option<&NodeLane> {
        self.process(id).map(|process| &process.lanes[0])
    }

    /// Whether every running node knows a leader for every shard.
    pub fn is_serving(&self) -> bool {
        self.nodes.keys().flat_map(|id| self.lanes(*id)).map(NodeLane::host).all(|host| {
            let mut own = (0..self.setup.shards).filter(|shard| host.lane().has(*shard));
            host.map().is_some() && own.all(|shard| host.leader(shard).is_some())
        })
    }

    /// Starts a new machine, which joins the cluster by itself.
    pub fn add_node(&mut self) -> NodeId {
        let id = self.node_ids().len() as NodeId + 1;
        self.nodes.insert(id, Slot { version: self.version, ..Slot::default() });
        self.start_node(id);
        id
    }

    /// Replaces a node's program. That takes effect when it next starts.
    pub fn install(&mut self, id: NodeId, version: Version) {
        self.note(format_args!("node {id} is given version {version}"));
        self.slot(id).version = version;
    }

    /// Gives each node in turn today's program, and then activates its version.
    pub fn upgrade_all(&mut self) {
        for node in self.node_ids() {
            self.kill_node(node);
            self.install(node, lanternpost_wire::VERSION);
            self.start_node(node);
            self.run_for(3_000);
        }
        assert!(self.activate(1, lanternpost_wire::VERSION), "it could not be activated");
        self.run_for(3_000);
    }

    /// The version of a node's program.
    pub fn installed(&self, id: NodeId) -> Version {
        self.nodes[&id].version
    }

    /// Asks a node to activate `version`, and says whether it has.
    pub fn activate(&mut self, via: NodeId, version: Version) -> bool {
        let awake = self.slot(via).process.as_mut().filter(|it| it.frozen.is_none());
        let is_active = awake.is_some_and(|it| it.lanes[0].host_mut().activate(version).is_ok());
        self.wake_node(via, self.now_ms);
        is_active
    }

    /// Starts a node on its disk, unless it is running.
    pub fn start_node(&mut self, id: NodeId) {
        self.start_node_at(id, self.now_ms);
    }

    /// The same, with its steady clock at this time. A real process starts at 0.
    pub fn start_node_at(&mut self, id: NodeId, steady_ms: u64) {
        if self.node(id).is_some() {
            return;
        }
        self.note(format_args!("node {id} starts"));
        let config = self.node_config(id);
        let schedule = self.setup.threads.then_some(config.seed);
        let era = self.era;
        if std::mem::replace(&mut self.slot(id).era, era) != era {
            self.slot(id).outside.clear();
        }
        let hosts = match self.open_lanes(id, &config, steady_ms) {
            Ok(hosts) => hosts,
            Err(error) => return self.note(format_args!("node {id} can't open its disk: {error}")),
        };
        let (mut lanes, workers) = NodeLane::with_lanes(
            lanternpost_node::Config {
                holds_resignations: self.setup.holds_resignations,
                me: id % TWIN,
                invitation_key: self.setup.invitations.then(invitation_keys),
                awaits_backup: self.setup.awaits_backup,
                receipt_key: cluster_key(),
                are_files_backed_up: true,
                wakeups: super::push::config(),
                operator_key: operator_key(),
                limits: self.setup.limits,
            },
            hosts,
            self.setup.workers,
        );
        self.slot(id).ledger_note.iter().for_each(|it| lanes[0].learn_ledger(it.clone()));
        let (run, files) = (self.next_number(), self.start_files(id));
        let steady_skew_ms = steady_ms as i64 - self.now_ms as i64;
        self.slot(id).process = Some(Process {
            workers: Workers::new(workers, lanes.len(), schedule),
            lanes,
            load_shedder: Default::default(),
            files,
            run,
            links: BTreeMap::new(),
            frozen: None,
            wake_ms: u64::MAX,
            unpaid: Vec::new(),
            skipped_ms: self.skipped_ms,
            steady_skew_ms,
        });
        self.give_files_the_map(id);
        self.wake_node(id, self.now_ms);
    }

    /// Starts a second process as node `id`, on another machine.
    pub fn start_twin(&mut self, id: NodeId, disk: MemoryDisk) {
        self.nodes.insert(TWIN + id, Slot { disk, version: self.version, ..Slot::default() });
        self.start_node(TWIN + id);
    }

    /// Kills every twin.
    pub fn end_twins(&mut self) {
        let twins: Vec<_> = self.nodes.range(TWIN..).map(|(id, _)| *id).collect();
        twins.into_iter().for_each(|twin| self.kill_node(twin));
    }

    /// Kills node `id`, and tries to start it once on a copy of node `other`'s disk.
    pub fn start_on_disk_of(&mut self, id: NodeId, other: NodeId) {
        self.kill_node(id);
        let theirs = self.disk(other).copy();
        let own = std::mem::replace(self.disk(id), theirs);
        self.start_node(id);
        assert!(self.node(id).is_none(), "node {id} runs on the data of node {other}");
        *self.disk(id) = own;
    }

    /// Gives every node an operator's word that the disks will do, and that these nodes are `gone`.
    pub fn trust_disks(&mut self, gone: &[NodeId]) {
        let era = self.brief_nodes();
        for id in self.node_ids() {
            let gone = gone.to_vec();
            self.operate_lanes(id, move |node| node.trust_disk(&gone, era));
        }
    }

    /// The first step of [`World::trust_disks`]. Returns the era.
    pub fn brief_nodes(&mut self) -> u64 {
        let next = self.present_era + (1 << lanternpost_wire::ERA_SHIFT | 1);
        let era = next + (self.unix_ms() / 1000).saturating_sub((next as u32).into());
        let trusted = Some(self.present_era).filter(|it| *it != self.era);
        self.present_era = era;
        self.note(format_args!("an operator trusts the disks"));
        let nodes = self.node_ids().into_iter().filter_map(|id| self.node_status(id));
        let serving = nodes.flat_map(|it| it.shards).filter(|it| {
            let running = it.voters.iter().filter(|id| self.node(**id).is_some()).count();
            it.role == lanternpost_replica::Role::Leader
                && it.healthy_voters.min(running) * 2 > it.voters.len()
        });
        let mut serving = Vec::from_iter(serving.map(|it| it.shard));
        let waits = (0..self.setup.shards).any(|shard| !serving.contains(&shard));
        if lanternpost_node::Briefing::doubts_all(waits, trusted, self.unix_ms()) {
            serving.clear();
        }
        let briefing = lanternpost_node::Briefing {
            era,
            closures: self.closures.clone(),
            serving,
            ..Default::default()
        };
        for id in self.node_ids() {
            let briefing = briefing.clone();
            self.operate_lanes(id, move |node| node.brief(&briefing));
        }
        era
    }

    /// Ends a node's process. Its connections are reset, and all that it wrote stays.
    pub fn kill_node(&mut self, id: NodeId) {
        self.note(format_args!("node {id} is killed"));
        self.slot(id).process = None;
        self.reset_links_of(id);
        self.let_fronts_lose(id);
        self.reset_connections_to(id);
    }

    /// Kills a node, and loses its machine's count of its writes.
    pub(super) fn reboot(&mut self, id: NodeId) {
        self.kill_node(id);
        self.slot(id).outside.iter_mut().for_each(|it| *it = it.rebooted());
    }

    /// Starts a node on a snapshot of its whole machine, which knows nothing that `disk` doesn't.
    pub fn put_machine_back(&mut self, id: NodeId, disk: MemoryDisk) {
        self.kill_node(id);
        (self.slot(id).disk, self.slot(id).outside) = (disk, Vec::new());
        self.slot(id).ledger_note = None;
        self.start_node(id);
    }

    /// Cuts a node's power. It falls silent, and loses the writes that were not synced.
    pub fn cut_power(&mut self, id: NodeId) {
        self.note(format_args!("node {id} loses power"));
        self.slot(id).process = None;
        self.slot(id).disk.power_loss();
        self.slot(id).outside.iter_mut().for_each(|it| *it = it.rebooted());
    }

    /// Freezes a running node, or wakes it.
    pub fn set_frozen(&mut self, id: NodeId, frozen: bool) {
        self.note(format_args!("node {id} frozen: {frozen}"));
        let Some(process) = &mut self.slot(id).process else { return };
        if frozen {
            process.frozen.get_or_insert_default();
        } else if let Some(backlog) = process.frozen.take() {
            process.wake_ms = u64::MAX;
            backlog.into_iter().for_each(|input| input(process));
            self.wake_node(id, self.now_ms);
        }
    }

    /// A node's disk: to copy it, to make it fail, or to replace it while the node is down.
    pub fn disk(&mut self, id: NodeId) -> &mut MemoryDisk {
        &mut self.slot(id).disk
    }

    /// Sets how far a node's wall clock is ahead.
    pub fn skew_clock(&mut self, id: NodeId, skew_ms: i64) {
        self.note(format_args!("node {id}'s clock is {skew_ms} ms ahead"));
        self.slot(id).clock_skew_ms = skew_ms;
    }

    /// Moves a node's steady clock. It may go back only by as long as the node has been frozen,
    /// which makes that a suspension.
    pub fn move_steady_clock(&mut self, id: NodeId, by_ms: i64) {
        self.slot(id).process.iter_mut().for_each(|process| process.steady_skew_ms += by_ms);
    }

    /// Does something to a node's first lane, if it is running, as its operator or runtime would.
    pub fn operate(&mut self, id: NodeId, input: impl FnOnce(&mut NodeLane) + 'static) {
        if let Some(run) = self.process(id).map(|process| process.run) {
            self.feed_node((id, run), 0, input);
        }
    }

    /// Makes an operator's request at node `via`.
    pub fn admin(&mut self, via: NodeId, request: Admin) {
        self.note(format_args!("node {via} is asked {request:?}"));
        self.operate(via, |node| _ = node.host_mut().admin(request));
    }

    pub(super) fn node_config(&mut self, id: NodeId) -> lanternpost_replica::Config {
        let info = |id| NodeInfo {
            zone: self.zone_of(id).map(|zone| format!("zone{zone}")).unwrap_or_default(),
            ..info(id)
        };
        lanternpost_replica::Config {
            me: info(id % TWIN),
            founders: (1..=self.setup.nodes).map(info).collect(),
            shards: self.setup.shards,
            replicas: self.setup.replicas,
            seed: self.rng.random(),
            version: self.nodes[&id].version,
            tuning: self.setup.tuning.clone(),
        }
    }

    pub(super) fn process(&self, id: NodeId) -> Option<&Process> {
        self.nodes.get(&id)?.process.as_ref()
    }

    pub(super) fn slot(&mut self, id: NodeId) -> &mut Slot {
        self.nodes.get_mut(&id).expect("there is such a node")
    }

    /// Gives `input` to a lane of that run of the node. Inputs of one millisecond are acted on together.
    pub(super) fn feed_node(
        &mut self,
        (id, run): (NodeId, u64),
        lane: u8,
        input: impl FnOnce(&mut NodeLane) + 'static,
    ) {
        self.feed(id, run, move |process| {
            process.workers.wake_lane(lane);
            input(&mut process.lanes[usize::from(lane)])
        });
    }

    /// The same for one of its workers.
    pub(super) fn feed_worker(
        &mut self,
        (id, run): (NodeId, u64),
        worker: usize,
        input: impl FnOnce(&mut Worker) + 'static,
    ) {
        self.feed(id, run, move |process| input(&mut process.workers.all[worker]));
    }

    pub(super) fn feed(
        &mut self,
        id: NodeId,
        run: u64,
        input: impl FnOnce(&mut Process) + 'static,
    ) {
        let (skipped_ms, began) = (self.skipped_ms, self.meter.begin());
        let Some(process) = self.slot(id).process.as_mut().filter(|process| process.run == run)
        else {
            return;
        };
        match &mut process.frozen {
            Some(backlog) => backlog.push(Box::new(input)),
            None => {
                process.skip_to(skipped_ms);
                input(process);
            }
        }
        self.meter.end(began);
        self.wake_node(id, self.now_ms);
    }

    pub(super) fn wake_node(&mut self, id: NodeId, at_ms: u64) {
        let at_ms = at_ms.max(self.slot(id).cpu.free_at_ms());
        let Some(process) =
            self.slot(id).process.as_mut().filter(|process| at_ms < process.wake_ms)
        else {
            return;
        };
        process.wake_ms = at_ms;
        self.after(at_ms - self.now_ms, move |world| world.advance_node(id));
    }

    fn advance_node(&mut self, id: NodeId) {
        let (steady_ms, unix_ms, skipped_ms) = (self.now_ms, self.unix_ms(), self.skipped_ms);
        if !self.process(id).is_some_and(|it| it.wake_ms == steady_ms && it.frozen.is_none()) {
            return;
        }
        self.carry_out(id);
        self.read_calls(id);
        let began = self.meter.begin();
        let slot = self.slot(id);
        let Some(process) = slot.process.as_mut() else { return };
        process.wake_ms = u64::MAX;
        process.skip_to(skipped_ms);
        if slot.cpu.is_limited() {
            process.lanes.iter_mut().for_each(|it| it.host_mut().set_busy(slot.cpu.is_saturated()));
        }
        let now = Time {
            steady_ms: steady_ms.saturating_add_signed(process.steady_skew_ms),
            unix_ms: unix_ms.saturating_add_signed(slot.clock_skew_ms),
        };
        let Turn { outputs, moves, wake_ms } = process.workers.advance(&mut process.lanes, now);
        let wake_ms = wake_ms.saturating_add_signed(-process.steady_skew_ms);
        let wake_ms = if slot.cpu.has_unread() { 0 } else { wake_ms };
        outputs.iter().filter_map(|(_, it)| Cost::of(it)).for_each(|cost| slot.cpu.spend(cost));
        process.unpaid = outputs;
        let took_ms = slot.cpu.end_turn(steady_ms);
        self.meter.end(began);
        self.compare_inbox_answers(id);
        moves.into_iter().for_each(|(conn, worker)| self.note_move(conn, worker));
        match took_ms {
            0 => {
                self.wake_node(id, wake_ms.max(steady_ms + 1));
                self.carry_out(id);
            }
            took_ms => {
                self.after(took_ms, move |world| world.carry_out(id));
                self.wake_node(id, wake_ms);
            }
        }
    }

    /// Lets the outputs of a node's last turn leave, if that has ended.
    fn carry_out(&mut self, id: NodeId) {
        let (now_ms, slot) = (self.now_ms, self.slot(id));
        let Some(process) = slot.process.as_mut().filter(|_| slot.cpu.free_at_ms() <= now_ms)
        else {
            return;
        };
        let (run, outputs) = (process.run, std::mem::take(&mut process.unpaid));
        for (part, output) in outputs {
            let (worker, lane) = (part, ((id, run), part as u8));
            self.meter.note(&output);
            match output {
                Output::ToDevice { conn, frame } => {
                    self.hold_down(id, conn, frame.len());
                    self.send_down(conn, &frame)
                }
                Output::ToCrowd { conn, frame } => {
                    self.hold_down(id, conn, frame.bytes());
                    self.send_down(conn, &frame.to_bytes())
                }
                Output::Close(conn) => self.close_from_node(conn),
                Output::ToPeer { to, channel, frame, priority } => {
                    self.send_to_peer((host_id(id, lane.1), to), channel, frame, priority)
                }
                Output::Job(job) => match self.slot(id).dragging.drag.job_ms(&job) {
                    0 => self.start_job(lane, job),
                    ms => self.after(ms, move |world| world.start_job(lane, job)),
                },
                Output::Read(read) => {
                    let read = move |world: &mut Self| {
                        world.work(lane, || read.run(), NodeLane::read_done)
                    };
                    match self.slot(id).dragging.drag.read_ms {
                        0 => read(self),
                        ms => self.after(ms, read),
                    }
                }
                Output::Fatal(_) => return self.kill_node(id),
                Output::File(ticket, task) => self.run_file_task(id, task, move |world, result| {
                    world.feed_worker((id, run), worker, move |worker| {
                        worker.file_done(ticket, result)
                    })
                }),
                Output::FileLogEnd(shard, end) => self.set_file_log_end(id, shard, end),
                Output::MapChanged => self.give_files_the_map(id),
                Output::Ledger(request) => self.ask_ledger(lane, *request),
                Output::NoteLedger(choice) => self.slot(id).ledger_note = Some(choice),
                Output::AdminDone { .. } | Output::WakeWorker(_) | Output::WakeLane(_) => {}
                Output::Wakeup(job) => self.post_wakeup(lane, *job),
            }
        }
        self.poll_files(id);
    }

    /// A write waits for as long as the disk is hung.
    fn start_job(&mut self, lane @ ((id, _), _): LaneRun, job: Job) {
        if job.writes() && self.slot(id).disk.is_hung() {
            self.after(20, move |world| world.start_job(lane, job));
        } else {
            self.work(lane, || job.run(), NodeLane::job_done);
        }
    }

    /// A crash can come before the work, or between the work and the news of it.
    fn work<T: 'static>(
        &mut self,
        ((id, run), lane): LaneRun,
        work: impl FnOnce() -> T + 'static,
        done: fn(&mut NodeLane, T),
    ) {
        let start_ms = self.latency_ms(self.weather.late_inside) - 1;
        self.after(start_ms, move |world| {
            if world.process(id).is_some_and(|process| process.run == run) {
                let began = world.meter.begin();
                let (result, end_ms) = (work(), world.rng.random_range(0..2));
                world.meter.end(began);
                world.after(end_ms, move |world| {
                    world.feed_node((id, run), lane, move |node| done(node, result))
                });
            }
        });
    }
}
