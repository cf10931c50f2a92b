//! Nodes whose work takes time, so that they can be asked for more than they can do.
//!
//! Such a node works in turns. A turn takes all that peers and disks have brought, and a batch of
//! devices' calls, and makes one handshake. Its outputs leave when it has been paid for, and the next begins then.

use std::collections::VecDeque;

use lanternpost_node::{ConnId, HandshakeQueue, Output};
use lanternpost_wire::NodeId;

use super::{Step, World};

/// As many as a real node reads from its sockets at once.
const CALLS_PER_TURN: usize = 256;
const LOAD_MEMORY_US: f64 = 250_000.0;

/// Something that a node pays for. The prices are in the proportions of a profile of real nodes.
#[derive(Clone, Copy)]
pub(super) enum Cost {
    /// Taking a connection and reading its first message, even if only to refuse it.
    Accept,
    Handshake,
    /// Reading a call, even if only to refuse it.
    Call,
    /// Checking a call and taking it through the gateway.
    Admission,
    /// A frame of this many bytes, at either end of a link between nodes.
    PeerFrame(usize),
    DeviceFrame(usize),
    Read,
    Write,
}

impl Cost {
    fn us(self) -> f64 {
        match self {
            Self::Accept => 100.0,
            Self::Handshake => 600.0,
            Self::Call => 20.0,
            Self::Admission => 60.0,
            Self::PeerFrame(bytes) => 2.0 + bytes as f64 / 25.0,
            Self::DeviceFrame(bytes) => 20.0 + bytes as f64 / 100.0,
            Self::Read => 100.0,
            Self::Write => 10.0,
        }
    }

    pub fn of(output: &Output) -> Option<Self> {
        match output {
            Output::ToCrowd { frame, .. } => Some(Self::DeviceFrame(frame.bytes())),
            Output::ToDevice { frame, .. } => Some(Self::DeviceFrame(frame.len())),
            Output::ToPeer { frame, .. } => Some(Self::PeerFrame(frame.len())),
            Output::Read(_) => Some(Self::Read),
            Output::Job(_) => Some(Self::Write),
            _ => None,
        }
    }
}

/// A machine's processor. The default takes no time.
#[derive(Default)]
pub(super) struct Cpu {
    cores: Option<f64>,
    /// Work since the last turn ended, and all work so far.
    owed_us: f64,
    spent_us: f64,
    free_at_us: u64,
    /// Calls that are still in their sockets, each with when it came and its connection.
    unread: VecDeque<(u64, ConnId, Step)>,
    /// The usual line and that of the hurried, which take turns.
    handshakes: [VecDeque<Step>; 2],
    last_line: usize,
    pub queue: HandshakeQueue,
    /// The share of the last quarter of a second or so in which it worked.
    load: f64,
    /// How long the call that is being read has waited.
    pub waited_ms: u64,
}

impl Cpu {
    pub fn spend(&mut self, cost: Cost) {
        self.owed_us += cost.us();
        self.spent_us += cost.us();
    }

    pub fn is_limited(&self) -> bool {
        self.cores.is_some()
    }

    pub fn free_at_ms(&self) -> u64 {
        self.free_at_us / 1_000
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty() || self.handshakes.iter().any(|line| !line.is_empty())
    }

    /// As a node's runtime judges it.
    pub fn is_saturated(&self) -> bool {
        self.load > 0.7
    }

    /// Pays for a turn that begins now, and says how long it takes.
    pub fn end_turn(&mut self, now_ms: u64) -> u64 {
        let owed_us = std::mem::take(&mut self.owed_us);
        let took_us = self.cores.map_or(0.0, |cores| owed_us / cores);
        let passed_us = (now_ms * 1_000).saturating_sub(self.free_at_us) as f64 + took_us;
        self.load = (self.load * LOAD_MEMORY_US + took_us) / (LOAD_MEMORY_US + passed_us);
        self.free_at_us = self.free_at_us.max(now_ms * 1_000) + took_us as u64;
        self.free_at_ms() - now_ms
    }
}

impl World {
    /// Gives a machine this share of a core from now on. With `None`, its work takes no time.
    pub fn set_cpu(&mut self, id: NodeId, cores: Option<f64>) {
        self.note(format_args!("node {id} has {cores:?} cores"));
        self.slot(id).cpu.cores = cores;
    }

    /// What all machines' work so far would have taken on one core.
    pub fn cpu_ms(&self) -> u64 {
        self.nodes.values().map(|slot| slot.cpu.spent_us).sum::<f64>() as u64 / 1_000
    }

    /// Has a node `read` a call, in its next turn if its work takes time.
    pub(super) fn read_in_turn(
        &mut self,
        id: NodeId,
        (conn, is_urgent): (ConnId, bool),
        read: impl FnOnce(&mut World) + 'static,
    ) {
        let (now_ms, cpu) = (self.now_ms, &mut self.slot(id).cpu);
        if cpu.cores.is_none() && !cpu.has_unread() {
            return read(self);
        }
        cpu.unread.push_back((now_ms, conn, Box::new(read)));
        if is_urgent {
            cpu.unread.make_contiguous().sort_by_key(|(_, other, _)| *other != conn);
        }
        self.wake_node(id, now_ms);
    }

    /// The same for a handshake.
    pub(super) fn greet_in_turn(
        &mut self,
        id: NodeId,
        is_hurried: bool,
        greet: impl FnOnce(&mut World) + 'static,
    ) {
        let (now_ms, cpu) = (self.now_ms, &mut self.slot(id).cpu);
        if cpu.cores.is_none() {
            return greet(self);
        }
        cpu.handshakes[usize::from(is_hurried)].push_back(Box::new(greet));
        self.wake_node(id, now_ms);
    }

    /// The same for one that passes all others.
    pub(super) fn greet_first(&mut self, id: NodeId, greet: impl FnOnce(&mut World) + 'static) {
        self.slot(id).cpu.handshakes[1].push_front(Box::new(greet));
        self.wake_node(id, self.now_ms);
    }

    pub(super) fn read_calls(&mut self, id: NodeId) {
        let Cpu { handshakes, last_line, .. } = &mut self.slot(id).cpu;
        *last_line ^= usize::from(!handshakes[*last_line ^ 1].is_empty());
        if let Some(greet) = handshakes[*last_line].pop_front() {
            greet(self);
        }
        for _ in 0..CALLS_PER_TURN {
            let Some((came_ms, _, read)) = self.slot(id).cpu.unread.pop_front() else { break };
            self.slot(id).cpu.waited_ms = self.now_ms - came_ms;
            read(self);
        }
        self.slot(id).cpu.waited_ms = 0;
    }
}
