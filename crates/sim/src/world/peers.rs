//! The links between nodes. Like TCP, a link delivers in order or breaks, and a partition holds its
//! frames back until it heals or the link times out. Bulk frames have a connection of their own, on
//! which they can be late but never early.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use lanternpost_node::{Channel, Priority};
use lanternpost_wire::NodeId;

use super::World;
use super::cpu::Cost;
use super::nodes::TWIN;

const REDIAL_MS: u64 = 100;
/// How long a link may stay silent before its ends give it up.
const LINK_TIMEOUT_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Peers {
    /// By sender and receiver.
    routes: BTreeMap<(NodeId, NodeId), Route>,
    straggler: Option<(Straggler, u64)>,
}

#[derive(Default)]
struct Route {
    /// The connection for frames that are not bulk, and the other.
    pipes: [Pipe; 2],
    blocked: bool,
    silent_since_ms: Option<u64>,
    held: Vec<(u64, Channel, Bytes)>,
    urgent_frames: u64,
}

#[derive(Default)]
struct Pipe {
    last_arrival_ms: u64,
    /// The frames on their way, each with its link, and how many have come before them.
    flying: VecDeque<(u64, Channel, Bytes)>,
    landed: usize,
}

/// A kind of message that nodes rely on to come before what is sent after it. Each has its tag.
#[derive(Clone, Copy, Debug)]
pub enum Straggler {
    /// A shard's answer to a gateway.
    Answer = 1,
    /// Word that an account is connected to a gateway, or no longer is.
    Presence = 2,
    /// A backup's marker.
    Marker = 8,
}

impl Straggler {
    /// The other messages of a frame, and those of this kind.
    fn split(self, frame: &[u8]) -> [Bytes; 2] {
        let (mut parts, mut from) = ([Vec::new(), Vec::new()], minicbor::Decoder::new(frame));
        while let start = from.position()
            && start < frame.len()
        {
            let mut head = from.probe();
            let tag = head.array().and_then(|_| head.u32()).expect("a message begins with its tag");
            from.skip().expect("a node sends whole messages");
            parts[usize::from(tag == self as u32)].extend(&frame[start..from.position()]);
        }
        parts.map(Bytes::from)
    }
}

const LIVE: usize = 0;
const BULK: usize = 1;

impl World {
    /// Stops what `from` sends from reaching `to`, or lets it through again.
    pub fn set_blocked(&mut self, from: NodeId, to: NodeId, blocked: bool) {
        let route = self.route(from, to);
        if std::mem::replace(&mut route.blocked, blocked) != blocked {
            let held = std::mem::take(&mut route.held);
            self.note(format_args!("node {from} to node {to} blocked: {blocked}"));
            held.into_iter()
                .for_each(|(link, channel, frame)| self.arrive(from, to, link, channel, frame));
        }
    }

    /// Cuts `side` off from the other nodes, both ways. Devices still reach every node.
    pub fn partition(&mut self, side: &[NodeId]) {
        for (a, b) in self.pairs().into_iter().filter(|(a, b)| side.contains(a) != side.contains(b))
        {
            self.set_blocked(a, b, true);
        }
    }

    /// Ends every partition.
    pub fn heal(&mut self) {
        self.pairs().into_iter().for_each(|(a, b)| self.set_blocked(a, b, false));
    }

    /// Whether some node hears another although their own link is cut.
    pub(crate) fn has_detour(&mut self) -> bool {
        self.pairs().into_iter().any(|(a, b)| {
            self.is_blocked(b, a)
                && self
                    .node(a)
                    .is_some_and(|it| it.host().liveness(b) == lanternpost_replica::Liveness::Up)
        })
    }

    /// How many frames between nodes have been worth a packet of their own.
    pub fn urgent_frames(&self) -> u64 {
        self.peers.routes.values().map(|route| route.urgent_frames).sum()
    }

    /// Breaks the order of every link, as no real one does: what follows a message of this kind
    /// overtakes it by so many milliseconds. That shows what rests on the order.
    pub fn set_straggler(&mut self, straggler: Option<(Straggler, u64)>) {
        self.peers.straggler = straggler;
    }

    /// Resets the link between two nodes. They soon dial again.
    pub fn reset_link(&mut self, a: NodeId, b: NodeId) {
        self.drop_link(a, b);
        self.drop_link(b, a);
    }

    pub(super) fn reset_links_of(&mut self, dead: NodeId) {
        for peer in self.nodes.keys().copied().collect::<Vec<_>>() {
            let (link, now_ms) = (self.link_at(peer, dead), self.now_ms);
            let route = self.route(dead, peer);
            if !route.blocked {
                let delay_ms = route.pipes[LIVE].last_arrival_ms.saturating_sub(now_ms) + 1;
                self.after(delay_ms, move |world| {
                    if world.link_at(peer, dead) == link {
                        world.drop_link(peer, dead);
                    }
                });
            }
        }
    }

    /// Does what the nodes' runtimes would: gives up silent links, and dials missing ones.
    pub(super) fn mend_links(&mut self) {
        let now_ms = self.now_ms;
        for (a, b) in self.pairs() {
            let awake = |id| self.process(id).is_some_and(|process| process.frozen.is_none());
            let reachable =
                awake(a) && awake(b) && !self.route(a, b).blocked && !self.route(b, a).blocked;
            if !reachable {
                if *self.route(a, b).silent_since_ms.get_or_insert(now_ms) + LINK_TIMEOUT_MS
                    <= now_ms
                {
                    self.drop_link(a, b);
                }
                continue;
            }
            self.route(a, b).silent_since_ms = None;
            let linked = self.link_at(a, b).is_some() && self.link_at(a, b) == self.link_at(b, a);
            if !linked
                && self
                    .node(a)
                    .is_some_and(|node| node.host().peers().iter().any(|peer| peer.id == b % TWIN))
                && self.make_way(a, b)
                && self.make_way(b, a)
            {
                self.reset_link(a, b);
                let link = self.next_number();
                for (at, peer) in [(a, b), (b, a)] {
                    self.slot(at).process.as_mut().map(|process| process.links.insert(peer, link));
                    self.operate(at, move |node| node.link_up(peer % TWIN));
                }
            }
        }
        self.after(REDIAL_MS, Self::mend_links);
    }

    /// The machine at the other end of a machine's link to the node named `peer`.
    fn far_end(&self, machine: NodeId, peer: NodeId) -> Option<NodeId> {
        [peer, TWIN + peer].into_iter().find(|end| self.link_at(machine, *end).is_some())
    }

    /// A node has one link to each name, which twins take from each other now and then.
    fn make_way(&mut self, at: NodeId, newcomer: NodeId) -> bool {
        let Some(other) = self.far_end(at, newcomer % TWIN).filter(|it| *it != newcomer) else {
            return true;
        };
        let gives_way = self.process(other).is_none() || self.chance(0.2);
        if gives_way {
            self.reset_link(at, other);
        }
        gives_way
    }

    pub(super) fn send_to_peer(
        &mut self,
        (from, to): (NodeId, NodeId),
        channel: Channel,
        mut frame: Bytes,
        priority: Priority,
    ) {
        let to = self.far_end(from, to).unwrap_or(to);
        let Some(link) = self.link_at(from, to) else { return };
        self.witness(&frame);
        if let (Channel::Gateway, Some((kind, delay_ms))) = (channel, self.peers.straggler) {
            let late;
            [frame, late] = kind.split(&frame);
            self.after(delay_ms, move |world| world.arrive(from, to, link, channel, late));
        }
        let (now_ms, latency_ms) = (self.now_ms, self.latency_ms(self.weather.late_inside));
        let (which, drag_ms) = match priority {
            Priority::Bulk => (BULK, self.bulk_drag_ms(from, frame.len())),
            _ => (LIVE, self.drag_ms(from, frame.len())),
        };
        let Route { pipes, urgent_frames, .. } = self.route(from, to);
        *urgent_frames += u64::from(priority == Priority::Urgent);
        let at_ms = pipes[LIVE].last_arrival_ms.max(now_ms + latency_ms + drag_ms);
        let pipe = &mut pipes[which];
        pipe.last_arrival_ms = pipe.last_arrival_ms.max(at_ms);
        let delay_ms = pipe.last_arrival_ms - now_ms;
        pipe.flying.push_back((link, channel, frame));
        let sent = pipe.landed + pipe.flying.len();
        self.after(delay_ms, move |world| world.land((from, to), which, sent));
    }

    /// A machine's link is quick again, so what had queued up behind it arrives now.
    pub(super) fn drain_links_of(&mut self, from: NodeId) {
        for to in self.nodes.keys().copied().collect::<Vec<_>>() {
            for which in [LIVE, BULK] {
                let now_ms = self.now_ms;
                let pipe = &mut self.route(from, to).pipes[which];
                pipe.last_arrival_ms = now_ms;
                let sent = pipe.landed + pipe.flying.len();
                self.land((from, to), which, sent);
            }
        }
    }

    /// Delivers the first `sent` frames of a connection, unless they have come already.
    fn land(&mut self, (from, to): (NodeId, NodeId), which: usize, sent: usize) {
        while let pipe = &mut self.route(from, to).pipes[which]
            && pipe.landed < sent
            && let Some((link, channel, frame)) = pipe.flying.pop_front()
        {
            pipe.landed += 1;
            self.arrive(from, to, link, channel, frame);
        }
    }

    fn arrive(&mut self, from: NodeId, to: NodeId, link: u64, channel: Channel, frame: Bytes) {
        if self.link_at(to, from) != Some(link) {
            return;
        }
        match self.route(from, to) {
            route if route.blocked => route.held.push((link, channel, frame)),
            _ => {
                self.slot(to).cpu.spend(Cost::PeerFrame(frame.len()));
                self.operate(to, move |node| node.peer_frame(from % TWIN, channel, frame))
            }
        }
    }

    fn drop_link(&mut self, at: NodeId, peer: NodeId) {
        if self.slot(at).process.as_mut().and_then(|process| process.links.remove(&peer)).is_some()
        {
            self.operate(at, move |node| node.link_down(peer % TWIN));
        }
    }

    fn link_at(&self, at: NodeId, peer: NodeId) -> Option<u64> {
        self.process(at)?.links.get(&peer).copied()
    }

    pub(super) fn is_blocked(&mut self, from: NodeId, to: NodeId) -> bool {
        self.route(from, to).blocked
    }

    fn route(&mut self, from: NodeId, to: NodeId) -> &mut Route {
        self.peers.routes.entry((from, to)).or_default()
    }

    fn pairs(&self) -> Vec<(NodeId, NodeId)> {
        let ids = || self.nodes.keys().copied();
        ids()
            .flat_map(|a| ids().map(move |b| (a, b)))
            .filter(|(a, b)| a % TWIN != b % TWIN)
            .collect()
    }
}
