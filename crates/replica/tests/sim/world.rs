//! Hosts, a network and disks on one seeded clock.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lanternpost_replica::{
    Config, Disk, Event, Host, Job, JobQueue, Liveness, MemoryDisk, NodeId, NodeInfo, OpenError,
    Outside, Priority, Refusal, Role, ShardId, Tuning,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::checker::{Checker, Open};
use crate::toy::{LOGS, Toy, number};

/// A frame, with when it arrives.
type Flying = (u64, Priority, Bytes);

/// Machine `TWIN + n` runs under the name of node `n`.
pub const TWIN: NodeId = 100;

pub struct World {
    pub rng: ChaCha8Rng,
    pub now_ms: u64,
    pub nodes: BTreeMap<NodeId, Node>,
    /// Every node's settings, but for `me` and `seed`.
    pub config: Config,
    /// Directions in which frames are held up, with the link still open.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// Added to all that the first of a pair sends to the second.
    pub queues_ms: BTreeMap<(NodeId, NodeId), u64>,
    /// The frames in flight on each open link, with their arrival times.
    links: BTreeMap<(NodeId, NodeId), std::collections::VecDeque<Flying>>,
    pub checker: Checker,
    /// The chance of a request in each millisecond.
    pub load: f64,
    pub command_bytes: usize,
    pub disk_ms: u64,
    /// The chance that a read misses the cache, on nodes that start from now on.
    pub miss_rate: f64,
    /// How many zones there are, how many of them are far from the rest, and how far one way.
    zones: (NodeId, NodeId, u64),
    /// Whether any host has ever found a node slow.
    pub has_demoted: bool,
    /// A hash of all traffic, to show that a seed repeats.
    pub trace: crc32fast::Hasher,
    pub largest_frame_bytes: usize,
    /// A count of this thread's reads of files, and how many of those were made by hosts themselves.
    pub file_reads: Option<(fn() -> u64, u64)>,
    last_command: u64,
    era: u64,
}

#[derive(Default)]
pub struct Node {
    pub host: Option<Host<Toy>>,
    pub disk: MemoryDisk,
    pub outside: Outside,
    pub paused: bool,
    pub drag: Drag,
    /// Writes to its log hang, while other work goes on.
    pub holds_log: bool,
    /// The same for the reads that commands wait for.
    pub holds_loads: bool,
    /// The same for compaction.
    pub holds_compaction: bool,
    pub jobs: BTreeMap<JobQueue, (u64, Job)>,
    loads: Vec<(u64, Job)>,
    has_input: bool,
}

/// What slows a node.
#[derive(Clone, Copy, Default)]
pub struct Drag {
    pub disk_ms: u64,
    /// Added to all that it sends.
    pub delay_ms: u64,
    /// It is paused for the first of these times in each of the second.
    pub stutter_ms: Option<(u64, u64)>,
}

pub fn info(id: NodeId) -> NodeInfo {
    NodeInfo { id, name: format!("n{id}"), addr: String::new(), zone: String::new() }
}

impl World {
    /// A cluster whose nodes have yet to be started.
    pub fn new(seed: u64, nodes: NodeId, shards: ShardId, replicas: u8) -> Self {
        let tuning = Tuning {
            flush_every_ms: 700,
            retain_log_bytes: 4_000,
            // The toy has few keys, and its reads are to meet the disks' faults.
            row_cache_bytes: 0,
            replace_after_ms: 4_000,
            ..Tuning::default()
        };
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            now_ms: 0,
            nodes: BTreeMap::new(),
            config: Config {
                version: 5,
                me: info(0),
                founders: (1..=nodes).map(info).collect(),
                shards,
                replicas,
                seed: 0,
                tuning,
            },
            cuts: BTreeSet::new(),
            queues_ms: BTreeMap::new(),
            links: BTreeMap::new(),
            checker: Checker::default(),
            load: 0.2,
            command_bytes: 8,
            disk_ms: 3,
            miss_rate: 0.0,
            zones: (1, 0, 0),
            has_demoted: false,
            trace: crc32fast::Hasher::new(),
            largest_frame_bytes: 0,
            file_reads: None,
            last_command: 0,
            era: 0,
        }
    }

    /// A cluster on memory disks that has been serving for a while.
    pub fn serving(seed: u64, nodes: NodeId, shards: ShardId, replicas: u8) -> Self {
        Self::new(seed, nodes, shards, replicas).serving_in(5)
    }

    /// Founds the cluster in a version of the protocol, and has it serve for a while.
    pub fn serving_in(mut self, version: u16) -> Self {
        self.config.version = version;
        (1..=self.config.founders.len() as NodeId).for_each(|id| self.start(id));
        self.settle();
        self.run(1_500);
        self
    }

    /// Deals the founders out to zones, of which the first `far` are `one_way_ms` from all others.
    pub fn set_zones(&mut self, zones: NodeId, far: NodeId, one_way_ms: u64) {
        self.zones = (zones, far, one_way_ms);
        self.config.founders.iter_mut().for_each(|it| it.zone = format!("z{}", it.id % zones));
    }

    pub fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.entry(id).or_default()
    }

    pub fn host(&mut self, id: NodeId) -> &mut Host<Toy> {
        self.node(id).host.as_mut().expect("the node is running")
    }

    pub fn running(&self) -> Vec<NodeId> {
        self.nodes.iter().filter(|(_, node)| node.host.is_some()).map(|(id, _)| *id).collect()
    }

    pub fn start(&mut self, id: NodeId) {
        let (miss_rate, seed) = (self.miss_rate, self.now_ms + u64::from(id));
        self.node(id).disk.set_miss_rate(miss_rate, seed);
        let disk = self.node(id).disk.disk();
        self.start_on(id, disk);
    }

    pub fn start_on(&mut self, id: NodeId, disk: Disk) {
        self.try_start_on(id, disk).expect("the disk opens");
    }

    pub fn try_start_on(&mut self, id: NodeId, disk: Disk) -> Result<(), OpenError> {
        let founder = self.config.founders.iter().find(|it| it.id == id % TWIN);
        let me = founder.cloned().unwrap_or_else(|| info(id % TWIN));
        let config = Config { me, seed: self.rng.random(), ..self.config.clone() };
        let outside = self.node(id).outside.clone();
        let host = Host::open_with(config, (), disk, outside, self.now_ms)?;
        self.node(id).host = Some(host);
        Ok(())
    }

    /// Ends a node, and its machine's memory of it.
    pub fn reboot(&mut self, id: NodeId) {
        self.kill(id);
        self.node(id).outside = self.node(id).outside.rebooted();
    }

    /// The same, but the last count stays in its folder.
    pub fn reboot_in_place(&mut self, id: NodeId) {
        self.kill(id);
        let before = self.node(id).outside.clone();
        let count = Some(before.counter.read()).filter(|it| !it.is_empty());
        self.reboot(id);
        self.node(id).outside.earlier_count = count.unwrap_or(before.earlier_count);
    }

    /// Starts a second process as node `id`, on another machine.
    pub fn start_twin(&mut self, id: NodeId, disk: MemoryDisk) {
        self.node(TWIN + id).disk = disk;
        self.start(TWIN + id);
    }

    /// Takes away for good one of the two machines that run as node `id`.
    pub fn end_twin(&mut self, id: NodeId, twin_stays: bool) {
        self.kill(TWIN + id);
        for other in self.nodes.keys().copied().collect::<Vec<_>>() {
            self.close(TWIN + id, other);
        }
        let twin = self.nodes.remove(&(TWIN + id)).expect("a twin");
        if twin_stays {
            self.kill(id);
            self.nodes.insert(id, twin);
        }
    }

    /// Gives every running node an operator's word.
    pub fn trust_disks(&mut self, gone: &[NodeId]) {
        let era = self.begin_era();
        for id in self.running() {
            self.input(id, |host| host.trust_disk(gone, era));
        }
    }

    /// The era that the operator's folder gives next, if its clock is of no help.
    pub fn begin_era(&mut self) -> u64 {
        self.era += 1 << 32 | 1;
        self.era
    }

    /// Ends a node at once. Each of its writes that is under way is either kept or lost.
    pub fn kill(&mut self, id: NodeId) {
        let node = self.node(id);
        (node.host, node.paused, node.loads) = (None, false, Vec::new());
        for (_, job) in std::mem::take(&mut node.jobs).into_values() {
            self.rng.random_bool(0.5).then(|| job.run());
        }
        self.node(id).disk.power_loss();
        self.checker.open.retain(|(node, _), _| *node != id);
    }

    /// Breaks a link, losing what is in flight. It is dialled again shortly.
    pub fn close(&mut self, a: NodeId, b: NodeId) {
        for (from, to) in [(a, b), (b, a)] {
            if self.links.remove(&(from, to)).is_some() {
                self.input(to, |host| host.link_down(from % TWIN));
            }
        }
    }

    /// Cuts a node off from all others, silently.
    pub fn isolate(&mut self, id: NodeId) {
        self.cuts.extend(self.nodes.keys().flat_map(|other| [(id, *other), (*other, id)]));
    }

    fn input(&mut self, id: NodeId, give: impl FnOnce(&mut Host<Toy>)) {
        let node = self.node(id);
        node.has_input = true;
        node.host.as_mut().map(give);
    }

    pub fn propose(&mut self, id: NodeId, shard: ShardId) -> Result<(), Refusal> {
        self.last_command += 1;
        let mut command = self.last_command.to_be_bytes().to_vec();
        command.resize(self.command_bytes, 7);
        let token = self.host(id).propose(shard, command.clone().into())?;
        self.checker.open.insert((id, token), Open::Proposal(self.last_command));
        self.node(id).has_input = true;
        Ok(())
    }

    pub fn barrier(&mut self, id: NodeId, shard: ShardId) -> Result<(), Refusal> {
        let token = self.host(id).read_barrier(shard)?;
        self.checker.open.insert((id, token), Open::Barrier(self.checker.length(shard)));
        Ok(())
    }

    pub fn run(&mut self, ms: u64) {
        (0..ms).for_each(|_| self.step());
    }

    /// Runs until `done`, and returns the time that took.
    #[track_caller]
    pub fn run_until(&mut self, limit_ms: u64, mut done: impl FnMut(&mut Self) -> bool) -> u64 {
        let start_ms = self.now_ms;
        while !done(self) {
            if self.now_ms >= start_ms + limit_ms {
                let statuses: Vec<_> =
                    self.running().into_iter().map(|id| self.host(id).status()).collect();
                panic!("not done after {limit_ms} ms: {statuses:?}");
            }
            self.run(5);
        }
        self.now_ms - start_ms
    }

    /// Whether every shard is led, and whole on just the nodes where it belongs.
    pub fn is_whole(&mut self) -> bool {
        let statuses: Vec<_> =
            self.running().into_iter().map(|id| self.host(id).status()).collect();
        let shards = || statuses.iter().flat_map(|status| &status.shards);
        let copies = usize::from(self.config.replicas).min(self.nodes.len());
        let versions: BTreeSet<_> = self
            .running()
            .into_iter()
            .map(|id| self.host(id).map().map(|map| map.version))
            .collect();
        versions.len() == 1
            && statuses.iter().all(|status| {
                status.leaderless == 0 && status.waiting.is_empty() && status.map_is_whole
            })
            && shards().count() == usize::from(self.config.shards) * copies
            && shards().all(|shard| {
                shard.in_place && shard.healthy_voters == copies && shard.role != Role::Learner
            })
    }

    /// Waits until the cluster is whole, and checks that every replica has every command.
    #[track_caller]
    pub fn settle(&mut self) {
        self.run_until(30_000, Self::is_whole);
        let load = std::mem::take(&mut self.load);
        self.run_until(30_000, |world| {
            let mut replicas = world
                .nodes
                .values()
                .flat_map(|node| &node.host)
                .flat_map(|host| host.status().shards);
            replicas.all(|shard| shard.applied == world.checker.length(shard.shard))
                && world.checker.open.is_empty()
                && world.is_whole()
        });
        self.load = load;
        for host in self.nodes.values_mut().flat_map(|node| &mut node.host) {
            for (shard, outputs) in &self.checker.outputs {
                let read = |_: &mut Toy, kv: &lanternpost_replica::Kv| {
                    (0..LOGS).flat_map(|log| kv.records(log, 0..u64::MAX, usize::MAX)).collect()
                };
                let Some(records): Option<BTreeMap<_, _>> = host.read(*shard, read) else {
                    continue;
                };
                assert!(
                    records
                        .values()
                        .map(|record| number(record))
                        .eq(outputs.iter().map(|(id, _)| *id)),
                    "history differs"
                );
            }
        }
        self.run_until(30_000, Self::is_whole);
    }

    /// Lets the cluster come to rest, and checks that a shard's replicas hold the same keys and records.
    #[track_caller]
    pub fn compare_states(&mut self) {
        let load = std::mem::take(&mut self.load);
        self.settle();
        self.load = load;
        for shard in 0..self.config.shards {
            let hosts = self.nodes.values_mut().flat_map(|node| &mut node.host);
            let states: Vec<_> = hosts
                .filter_map(|host| host.export(shard))
                .map(|export| export.increment(Vec::new()).expect("a readable replica"))
                .collect();
            assert!(states.len() > 1 && states.iter().all(|it| *it == states[0]), "states differ");
        }
    }

    fn step(&mut self) {
        self.now_ms += 1;
        let running = self.running();
        if self.now_ms.is_multiple_of(7) {
            self.mend_links(&running);
        }
        let shard =
            self.rng.random_bool(self.load).then(|| self.rng.random_range(0..self.config.shards));
        for id in running {
            let stutter_ms = self.node(id).drag.stutter_ms;
            let stutters = stutter_ms.is_some_and(|(ms, every_ms)| self.now_ms % every_ms < ms);
            if self.node(id).paused || stutters {
                continue;
            }
            // Every node is asked, so that a deposed leader would be caught answering.
            if let Some(shard) = shard {
                let _refused = if self.rng.random_bool(0.8) {
                    self.propose(id, shard)
                } else {
                    self.barrier(id, shard)
                };
            }
            self.step_node(id);
        }
    }

    fn mend_links(&mut self, running: &[NodeId]) {
        let ids: Vec<_> = self.nodes.keys().copied().collect();
        for (a, b) in ids
            .iter()
            .flat_map(|a| ids.iter().map(|b| (*a, *b)))
            .filter(|(a, b)| a < b && a % TWIN != b % TWIN)
        {
            let is_clear = !self.cuts.contains(&(a, b))
                && !self.cuts.contains(&(b, a))
                && !self.nodes[&a].paused
                && !self.nodes[&b].paused;
            let is_known = |node: NodeId, peer: NodeId| {
                self.nodes[&node]
                    .host
                    .as_ref()
                    .is_some_and(|host| host.liveness(peer % TWIN) != Liveness::Down)
            };
            let is_open = self.links.contains_key(&(a, b));
            if is_clear && is_open && !(is_known(a, b) && is_known(b, a)) {
                self.close(a, b);
            } else if is_clear
                && !is_open
                && running.contains(&a)
                && running.contains(&b)
                && self.rng.random_bool(0.3)
                && self.make_way(a, b)
                && self.make_way(b, a)
            {
                for (from, to) in [(a, b), (b, a)] {
                    self.links.insert((from, to), Default::default());
                    self.input(to, |host| host.link_up(from % TWIN));
                }
            }
        }
    }

    /// The machine at the other end of a machine's link to the node named `peer`.
    fn far_end(&self, machine: NodeId, peer: NodeId) -> Option<NodeId> {
        [peer, TWIN + peer].into_iter().find(|end| self.links.contains_key(&(machine, *end)))
    }

    /// A node has one link to each name. A server keeps the one that works, but nothing may rest on
    /// that, so here twins sometimes take each other's links.
    fn make_way(&mut self, at: NodeId, newcomer: NodeId) -> bool {
        let Some(other) = self.far_end(at, newcomer % TWIN) else { return true };
        if self.host(at).liveness(other % TWIN) == Liveness::Up && self.rng.random_bool(0.98) {
            return false;
        }
        self.close(at, other);
        true
    }

    fn step_node(&mut self, id: NodeId) {
        let now_ms = self.now_ms;
        let node = self.nodes.get_mut(&id).expect("a node");
        let host = node.host.as_mut().expect("a running node");
        let mut counted = |act: &mut dyn FnMut()| {
            let Some((count, total)) = &mut self.file_reads else { return act() };
            let before = count();
            act();
            // Counting is a read too.
            *total += count() - before - 1;
        };
        for (&(from, _), frames) in
            self.links.iter_mut().filter(|(pair, _)| pair.1 == id && !self.cuts.contains(pair))
        {
            while let Some((.., frame)) = frames.pop_front_if(|(at_ms, ..)| *at_ms <= now_ms) {
                counted(&mut || host.receive(from % TWIN, frame.clone()));
                node.has_input = true;
            }
        }
        let (is_hung, holds_log) = (node.disk.is_hung(), node.holds_log);
        let holds_compaction = node.holds_compaction;
        let is_done = |queue: &JobQueue, (at_ms, job): &mut (u64, Job)| {
            let is_held = is_hung || holds_compaction && *queue == JobQueue::Bulk;
            *at_ms <= now_ms && !(is_held && job.writes() || holds_log && *queue == JobQueue::Log)
        };
        let loads = node.loads.extract_if(.., |(at_ms, _)| *at_ms <= now_ms && !node.holds_loads);
        for (_, job) in node.jobs.extract_if(.., is_done).map(|(_, job)| job).chain(loads) {
            host.job_done(job.run());
            node.has_input = true;
        }
        if !std::mem::take(&mut node.has_input) && now_ms < host.wake_at_ms() {
            return;
        }
        counted(&mut || host.advance(now_ms));
        self.has_demoted |= host.slow_nodes().next().is_some();
        let events = Vec::from_iter(std::iter::from_fn(|| host.next_event()));
        for event in events {
            match event {
                Event::Send { to, frame, priority } => {
                    self.trace.update(&frame);
                    self.largest_frame_bytes = self.largest_frame_bytes.max(frame.len());
                    let at_ms = now_ms + self.rng.random_range(1..=3);
                    let at_ms = at_ms
                        + match priority {
                            Priority::Urgent => 0,
                            Priority::Lazy => 20,
                            Priority::Bulk => self.rng.random_range(0..4_u64).pow(3),
                        };
                    let (zones, far, one_way_ms) = self.zones;
                    let is_far = id % zones != to % zones && (id % zones).min(to % zones) < far;
                    let at_ms = at_ms + node.drag.delay_ms + if is_far { one_way_ms } else { 0 };
                    let at_ms = at_ms + self.queues_ms.get(&(id, to)).unwrap_or(&0);
                    let to = if self.links.contains_key(&(id, to)) { to } else { TWIN + to };
                    self.links.get_mut(&(id, to)).into_iter().for_each(|frames| {
                        // It passes the bulk frames that are due later. Others ride with it.
                        let is_later = |(due_ms, ..): &Flying| *due_ms > at_ms;
                        let mut passed = Vec::new();
                        if priority != Priority::Bulk {
                            let from = frames.iter().position(is_later).unwrap_or(frames.len());
                            for (due_ms, priority, frame) in frames.split_off(from) {
                                match priority {
                                    Priority::Bulk => passed.push((due_ms, priority, frame)),
                                    _ => frames.push_back((due_ms.min(at_ms), priority, frame)),
                                }
                            }
                        }
                        frames.push_back((at_ms, priority, frame.clone()));
                        frames.extend(passed);
                    });
                }
                Event::Job(job) if job.queue() == JobQueue::Load => {
                    node.loads.push((now_ms + self.rng.random_range(0..=self.disk_ms.min(3)), job));
                }
                Event::Job(job) => {
                    let slowness = if job.queue() == JobQueue::Log { 1 } else { 10 };
                    let at_ms = now_ms + self.rng.random_range(0..=self.disk_ms * slowness);
                    let at_ms = at_ms + if job.writes() { node.drag.disk_ms } else { 0 };
                    assert!(
                        node.jobs.insert(job.queue(), (at_ms, job)).is_none(),
                        "two jobs in one queue"
                    );
                }
                Event::Applied { shard, index, output, token } => {
                    self.checker.applied(id, shard, index, *output, token)
                }
                Event::Failed { token, fate, .. } => self.checker.failed(id, token, fate),
                Event::Readable { shard, token } => {
                    self.checker.readable(id, token, host.applied(shard))
                }
                Event::Fatal(_) => return self.kill(id),
                _ => {}
            }
        }
    }
}
