//! The nodes' processes and disks.

use std::collections::BTreeMap;

use lanternpost_node::{Host, Node, Output, Time};
use lanternpost_replica::{Admin, Disk, MemoryDisk, NodeInfo};
use lanternpost_wire::NodeId;
use rand::RngExt;

use super::World;

type Input = Box<dyn FnOnce(&mut Node)>;

/// A machine.
#[derive(Default)]
pub(super) struct Slot {
    disk: MemoryDisk,
    pub process: Option<Process>,
    clock_skew_ms: i64,
}

/// One run of a node.
pub(super) struct Process {
    pub node: Node,
    pub run: u64,
    /// The number of its link to each peer.
    pub links: BTreeMap<NodeId, u64>,
    /// While it is frozen: what has come meanwhile.
    pub frozen: Option<Vec<Input>>,
    wake_ms: u64,
}

pub(super) fn info(id: NodeId) -> NodeInfo {
    NodeInfo {
        id,
        name: format!("node{id}"),
        addr: format!("node{id}.invalid:1"),
        zone: String::new(),
    }
}

impl World {
    /// Every node's number, running or not.
    pub fn node_ids(&self) -> Vec<NodeId> {
        self.nodes.keys().copied().collect()
    }

    /// The node, if it is running.
    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.process(id).map(|process| &process.node)
    }

    /// Whether every running node knows a leader for every shard.
    pub fn is_serving(&self) -> bool {
        let mut hosts = self.nodes.keys().filter_map(|id| self.node(*id)).map(Node::host);
        hosts.all(|host| {
            host.map().is_some() && (0..self.setup.shards).all(|shard| host.leader(shard).is_some())
        })
    }

    /// Starts a new machine, which joins the cluster by itself.
    pub fn add_node(&mut self) -> NodeId {
        let id = self.nodes.len() as NodeId + 1;
        self.nodes.insert(id, Slot::default());
        self.start_node(id);
        id
    }

    /// Starts a node on its disk, unless it is running.
    pub fn start_node(&mut self, id: NodeId) {
        if self.node(id).is_some() {
            return;
        }
        self.note(format_args!("node {id} starts"));
        let config = self.node_config(id);
        let disk: Disk = self.slot(id).disk.disk();
        let host = match Host::open(config, self.setup.store, disk, self.now_ms) {
            Ok(host) => host,
            Err(error) => return self.note(format_args!("node {id} can't open its disk: {error}")),
        };
        let node = Node::new(
            lanternpost_node::Config { me: id, invitation_key: None, limits: self.setup.limits },
            host,
        );
        let run = self.next_number();
        self.slot(id).process =
            Some(Process { node, run, links: BTreeMap::new(), frozen: None, wake_ms: u64::MAX });
        self.wake_node(id, self.now_ms);
    }

    /// Ends a node's process. Its connections are reset, and all that it wrote stays.
    pub fn kill_node(&mut self, id: NodeId) {
        self.note(format_args!("node {id} is killed"));
        self.slot(id).process = None;
        self.reset_links_of(id);
        self.reset_connections_to(id);
    }

    /// Cuts a node's power. It falls silent, and loses the writes that were not synced.
    pub fn cut_power(&mut self, id: NodeId) {
        self.note(format_args!("node {id} loses power"));
        self.slot(id).process = None;
        self.slot(id).disk.power_loss();
    }

    /// Freezes a running node, or wakes it.
    pub fn set_frozen(&mut self, id: NodeId, frozen: bool) {
        self.note(format_args!("node {id} frozen: {frozen}"));
        let Some(process) = &mut self.slot(id).process else { return };
        if frozen {
            process.frozen.get_or_insert_default();
        } else if let Some(backlog) = process.frozen.take() {
            process.wake_ms = u64::MAX;
            backlog.into_iter().for_each(|input| input(&mut process.node));
            self.wake_node(id, self.now_ms);
        }
    }

    /// A node's disk: to copy it, to make it fail, or to replace it while the node is down.
    pub fn disk(&mut self, id: NodeId) -> &mut MemoryDisk {
        &mut self.slot(id).disk
    }

    /// Sets how far a node's wall clock is ahead.
    pub fn skew_clock(&mut self, id: NodeId, skew_ms: i64) {
        self.slot(id).clock_skew_ms = skew_ms;
    }

    /// Does something to a node, if it is running, as its operator or runtime would.
    pub fn operate(&mut self, id: NodeId, input: impl FnOnce(&mut Node) + 'static) {
        if let Some(run) = self.process(id).map(|process| process.run) {
            self.feed_node(id, run, input);
        }
    }

    /// Makes an operator's request at node `via`.
    pub fn admin(&mut self, via: NodeId, request: Admin) {
        self.note(format_args!("node {via} is asked {request:?}"));
        self.operate(via, |node| _ = node.host_mut().admin(request));
    }

    pub(super) fn node_config(&mut self, id: NodeId) -> lanternpost_replica::Config {
        lanternpost_replica::Config {
            me: info(id),
            founders: (1..=self.setup.nodes).map(info).collect(),
            shards: self.setup.shards,
            replicas: self.setup.replicas,
            seed: self.rng.random(),
            tuning: self.setup.tuning.clone(),
        }
    }

    pub(super) fn process(&self, id: NodeId) -> Option<&Process> {
        self.nodes.get(&id)?.process.as_ref()
    }

    pub(super) fn slot(&mut self, id: NodeId) -> &mut Slot {
        self.nodes.get_mut(&id).expect("there is such a node")
    }

    /// Gives `input` to that run of the node. Inputs of one millisecond are acted on together.
    pub(super) fn feed_node(
        &mut self,
        id: NodeId,
        run: u64,
        input: impl FnOnce(&mut Node) + 'static,
    ) {
        let Some(process) = self.slot(id).process.as_mut().filter(|process| process.run == run)
        else {
            return;
        };
        match &mut process.frozen {
            Some(backlog) => backlog.push(Box::new(input)),
            None => input(&mut process.node),
        }
        self.wake_node(id, self.now_ms);
    }

    fn wake_node(&mut self, id: NodeId, at_ms: u64) {
        let Some(process) =
            self.slot(id).process.as_mut().filter(|process| at_ms < process.wake_ms)
        else {
            return;
        };
        process.wake_ms = at_ms;
        self.after(at_ms - self.now_ms, move |world| world.advance_node(id));
    }

    fn advance_node(&mut self, id: NodeId) {
        let (steady_ms, unix_ms) = (self.now_ms, self.unix_ms());
        let slot = self.slot(id);
        let due = |process: &&mut Process| process.wake_ms == steady_ms && process.frozen.is_none();
        let Some(process) = slot.process.as_mut().filter(due) else { return };
        process.wake_ms = u64::MAX;
        process.node.advance(Time {
            steady_ms,
            unix_ms: unix_ms.saturating_add_signed(slot.clock_skew_ms),
        });
        let outputs: Vec<_> = std::iter::from_fn(|| process.node.next_output()).collect();
        let (run, wake_ms) = (process.run, process.node.wake_at_ms().max(steady_ms + 1));
        self.wake_node(id, wake_ms);
        for output in outputs {
            match output {
                Output::ToDevice { conn, frame } => self.send_down(conn, &frame),
                Output::Close(conn) => self.close_from_node(conn),
                Output::ToPeer { to, channel, frame, .. } => {
                    self.send_to_peer(id, to, channel, frame)
                }
                Output::Job(job) => self.work(id, run, || job.run(), Node::job_done),
                Output::Read(read) => self.work(id, run, || read.run(), Node::read_done),
                Output::Fatal(_) => return self.kill_node(id),
                Output::MapChanged | Output::AdminDone { .. } => {}
            }
        }
    }

    /// A crash can come before the work, or between the work and the news of it.
    fn work<T: 'static>(
        &mut self,
        id: NodeId,
        run: u64,
        work: impl FnOnce() -> T + 'static,
        done: fn(&mut Node, T),
    ) {
        let start_ms = self.latency_ms(self.weather.late_inside) - 1;
        self.after(start_ms, move |world| {
            if world.process(id).is_some_and(|process| process.run == run) {
                let (result, end_ms) = (work(), world.rng.random_range(0..2));
                world.after(end_ms, move |world| {
                    world.feed_node(id, run, move |node| done(node, result))
                });
            }
        });
    }
}
