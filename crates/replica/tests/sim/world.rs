//! Hosts, a network and disks on one seeded clock.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lanternpost_replica::{
    Config, Disk, Event, Host, Job, Lane, MemoryDisk, NodeId, NodeInfo, Refusal, Role, ShardId,
    Tuning,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::checker::{Checker, Open};
use crate::toy::{LOGS, Toy, number};

pub struct World {
    pub rng: ChaCha8Rng,
    pub now_ms: u64,
    pub nodes: BTreeMap<NodeId, Node>,
    /// Every node's settings, but for `me` and `seed`.
    pub config: Config,
    /// Directions in which frames are held up, with the link still open.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// The frames in flight on each open link, with their arrival times.
    links: BTreeMap<(NodeId, NodeId), std::collections::VecDeque<(u64, Bytes)>>,
    pub checker: Checker,
    /// The chance of a request in each millisecond.
    pub load: f64,
    pub command_bytes: usize,
    pub disk_ms: u64,
    /// A hash of all traffic, to show that a seed repeats.
    pub trace: crc32fast::Hasher,
    last_command: u64,
}

#[derive(Default)]
pub struct Node {
    pub host: Option<Host<Toy>>,
    pub disk: MemoryDisk,
    pub paused: bool,
    jobs: BTreeMap<Lane, (u64, Job)>,
    has_input: bool,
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
            replace_after_ms: 4_000,
            ..Tuning::default()
        };
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            now_ms: 0,
            nodes: BTreeMap::new(),
            config: Config {
                me: info(0),
                founders: (1..=nodes).map(info).collect(),
                shards,
                replicas,
                seed: 0,
                tuning,
            },
            cuts: BTreeSet::new(),
            links: BTreeMap::new(),
            checker: Checker::default(),
            load: 0.2,
            command_bytes: 8,
            disk_ms: 3,
            trace: crc32fast::Hasher::new(),
            last_command: 0,
        }
    }

    /// A cluster on memory disks that has been serving for a while.
    pub fn serving(seed: u64, nodes: NodeId, shards: ShardId, replicas: u8) -> Self {
        let mut world = Self::new(seed, nodes, shards, replicas);
        (1..=nodes).for_each(|id| world.start(id));
        world.settle();
        world.run(1_500);
        world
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
        let disk = self.node(id).disk.disk();
        self.start_on(id, disk);
    }

    pub fn start_on(&mut self, id: NodeId, disk: Disk) {
        let config = Config { me: info(id), seed: self.rng.random(), ..self.config.clone() };
        self.node(id).host =
            Some(Host::open(config, (), disk, self.now_ms).expect("the disk opens"));
    }

    /// Ends a node at once. Each of its writes that is under way is either kept or lost.
    pub fn kill(&mut self, id: NodeId) {
        let node = self.node(id);
        (node.host, node.paused) = (None, false);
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
                self.input(to, |host| host.link_down(from));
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
        let token = self.host(id).propose(shard, command.into())?;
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

    fn step(&mut self) {
        self.now_ms += 1;
        let running = self.running();
        if self.now_ms.is_multiple_of(7) {
            self.mend_links(&running);
        }
        let shard =
            self.rng.random_bool(self.load).then(|| self.rng.random_range(0..self.config.shards));
        for id in running {
            if self.node(id).paused {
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
        for (a, b) in ids.iter().flat_map(|a| ids.iter().map(|b| (*a, *b))).filter(|(a, b)| a < b) {
            let is_clear = !self.cuts.contains(&(a, b))
                && !self.cuts.contains(&(b, a))
                && !self.nodes[&a].paused
                && !self.nodes[&b].paused;
            let is_known = |node: NodeId, peer| {
                self.nodes[&node]
                    .host
                    .as_ref()
                    .is_some_and(|host| host.liveness(peer) != lanternpost_replica::Liveness::Down)
            };
            let is_open = self.links.contains_key(&(a, b));
            if is_clear && is_open && !(is_known(a, b) && is_known(b, a)) {
                self.close(a, b);
            } else if is_clear
                && !is_open
                && running.contains(&a)
                && running.contains(&b)
                && self.rng.random_bool(0.3)
            {
                for (from, to) in [(a, b), (b, a)] {
                    self.links.insert((from, to), Default::default());
                    self.input(to, |host| host.link_up(from));
                }
            }
        }
    }

    fn step_node(&mut self, id: NodeId) {
        let now_ms = self.now_ms;
        let node = self.nodes.get_mut(&id).expect("a node");
        let host = node.host.as_mut().expect("a running node");
        for (&(from, _), frames) in
            self.links.iter_mut().filter(|(pair, _)| pair.1 == id && !self.cuts.contains(pair))
        {
            while let Some((_, frame)) = frames.pop_front_if(|(at_ms, _)| *at_ms <= now_ms) {
                host.receive(from, frame);
                node.has_input = true;
            }
        }
        for (_, (_, job)) in node.jobs.extract_if(.., |_, (at_ms, _)| *at_ms <= now_ms) {
            host.job_done(job.run());
            node.has_input = true;
        }
        if !std::mem::take(&mut node.has_input) && now_ms < host.wake_at_ms() {
            return;
        }
        host.advance(now_ms);
        while let Some(event) = host.next_event() {
            match event {
                Event::Send { to, frame, urgent } => {
                    self.trace.update(&frame);
                    let at_ms = now_ms + self.rng.random_range(1..=3) + if urgent { 0 } else { 20 };
                    self.links.get_mut(&(id, to)).into_iter().for_each(|frames| {
                        // Frames that were waiting ride with this one.
                        frames
                            .iter_mut()
                            .rev()
                            .take_while(|(due_ms, _)| *due_ms > at_ms)
                            .for_each(|(due_ms, _)| *due_ms = at_ms);
                        frames.push_back((at_ms, frame.clone()));
                    });
                }
                Event::Job(job) => {
                    let slowness = if job.lane() == Lane::Log { 1 } else { 10 };
                    let at_ms = now_ms + self.rng.random_range(0..=self.disk_ms * slowness);
                    assert!(
                        node.jobs.insert(job.lane(), (at_ms, job)).is_none(),
                        "two jobs in one lane"
                    );
                }
                Event::Applied { shard, index, output, token } => {
                    self.checker.applied(id, shard, index, output, token)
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
