//! The links between nodes. Like TCP, a link delivers in order or breaks, and a partition holds its
//! frames back until it heals or the link times out. Bulk frames have a connection of their own, on
//! which they can be late but never early.
//!
//! Each *end* of a link is one lane of one machine, and is numbered as a host is.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use lanternpost_node::{Channel, Host, NodeLane, Priority};
use lanternpost_replica::{host_id, lane_of_host, node_of_host};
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
    /// By machine.
    blocked: BTreeSet<(NodeId, NodeId)>,
    straggler: Option<(Straggler, u64)>,
}

#[derive(Default)]
struct Route {
    /// The connection for frames that are not bulk, and the other.
    pipes: [Pipe; 2],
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

/// The name that peers know an end by.
fn name_of(end: NodeId) -> NodeId {
    host_id(node_of_host(end) % TWIN, lane_of_host(end))
}

const LIVE: usize = 0;
const BULK: usize = 1;

impl World {
    /// Stops what `from` sends from reaching `to`, or lets it through again.
    pub fn set_blocked(&mut self, from: NodeId, to: NodeId, blocked: bool) {
        let all = &mut self.peers.blocked;
        if if blocked { all.insert((from, to)) } else { all.remove(&(from, to)) } {
            self.note(format_args!("node {from} to node {to} blocked: {blocked}"));
            for (from, to) in self.ends_between(from, to) {
                for (link, channel, frame) in std::mem::take(&mut self.route(from, to).held) {
                    self.arrive(from, to, link, channel, frame);
                }
            }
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
    pub(crate) fn has_relayed_link(&self) -> bool {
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

    /// Resets the links between two nodes. They soon dial again.
    pub fn reset_link(&mut self, a: NodeId, b: NodeId) {
        self.ends_between(a, b).into_iter().for_each(|(a, b)| self.reset_ends(a, b));
    }

    /// The same for the link of one lane.
    pub fn reset_lanes_link(&mut self, a: NodeId, b: NodeId, lane: u8) {
        self.reset_ends(host_id(a, lane), host_id(b, lane));
    }

    fn reset_ends(&mut self, a: NodeId, b: NodeId) {
        self.drop_link(a, b);
        self.drop_link(b, a);
    }

    pub(super) fn reset_links_of(&mut self, machine: NodeId) {
        let machines = Vec::from_iter(self.nodes.keys().copied());
        for (dead, peer) in
            Vec::from_iter(machines.iter().flat_map(|it| self.ends_between(machine, *it)))
        {
            let (link, now_ms) = (self.link_at(peer, dead), self.now_ms);
            if !self.is_blocked(dead, peer) {
                let last_ms = self.route(dead, peer).pipes[LIVE].last_arrival_ms;
                self.after(last_ms.saturating_sub(now_ms) + 1, move |world| {
                    if world.link_at(peer, dead) == link {
                        world.drop_link(peer, dead);
                    }
                });
            }
        }
    }

    /// Does what the nodes' runtimes would: gives up silent and needless links, and dials missing ones.
    pub(super) fn mend_links(&mut self) {
        let now_ms = self.now_ms;
        let machines = Vec::from_iter(self.nodes.keys().copied());
        let ends = Vec::from_iter(machines.iter().flat_map(|it| self.ends_of(*it)));
        for &a in &ends {
            let wanted = self.host_at(a).map(|host| host.peers()).unwrap_or_default();
            let is_twin = |b: NodeId| {
                node_of_host(a) != node_of_host(b)
                    && node_of_host(a) % TWIN == node_of_host(b) % TWIN
            };
            for &b in ends.iter().filter(|b| **b != a && !is_twin(**b)) {
                let awake = |end| {
                    self.host_at(end).is_some()
                        && self.process(node_of_host(end)).is_some_and(|it| it.frozen.is_none())
                };
                if !awake(a) || !awake(b) || self.is_blocked(a, b) || self.is_blocked(b, a) {
                    if *self.route(a, b).silent_since_ms.get_or_insert(now_ms) + LINK_TIMEOUT_MS
                        <= now_ms
                    {
                        self.drop_link(a, b);
                    }
                    continue;
                }
                self.route(a, b).silent_since_ms = None;
                if self.link_at(a, b).is_some() && self.link_at(a, b) == self.link_at(b, a) {
                    if self.host_at(a).is_some_and(|host| host.is_needless(name_of(b))) {
                        self.reset_ends(a, b);
                    }
                } else if wanted.iter().any(|peer| peer.id == name_of(b))
                    && self.make_way(a, b)
                    && self.make_way(b, a)
                {
                    self.open_link(a, b);
                }
            }
        }
        self.after(REDIAL_MS, Self::mend_links);
    }

    fn open_link(&mut self, a: NodeId, b: NodeId) {
        self.reset_ends(a, b);
        let link = self.next_number();
        for (at, peer) in [(a, b), (b, a)] {
            let process = self.slot(node_of_host(at)).process.as_mut();
            process.map(|process| process.links.insert((lane_of_host(at), peer), link));
            self.tell_end(at, move |lane| lane.link_up(name_of(peer)));
        }
    }

    /// How many links are open, counting each of their ends.
    pub fn link_ends(&self) -> usize {
        self.nodes.values().flat_map(|slot| &slot.process).map(|it| it.links.len()).sum()
    }

    /// The other end of the link from `end` to the host named `peer`.
    fn far_end(&self, end: NodeId, peer: NodeId) -> Option<NodeId> {
        [peer, TWIN + peer].into_iter().find(|far| self.link_at(end, *far).is_some())
    }

    /// A lane has one link to each name, which twins take from each other now and then.
    fn make_way(&mut self, at: NodeId, newcomer: NodeId) -> bool {
        let Some(other) = self.far_end(at, name_of(newcomer)).filter(|it| *it != newcomer) else {
            return true;
        };
        let gives_way = self.host_at(other).is_none() || self.chance(0.2);
        if gives_way {
            self.reset_ends(at, other);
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
            Priority::Bulk => (BULK, self.bulk_drag_ms(node_of_host(from), frame.len())),
            _ => (LIVE, self.drag_ms(node_of_host(from), frame.len())),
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
    pub(super) fn drain_links_of(&mut self, machine: NodeId) {
        for (from, to) in
            Vec::from_iter(self.nodes.keys().flat_map(|it| self.ends_between(machine, *it)))
        {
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
        if self.is_blocked(from, to) {
            return self.route(from, to).held.push((link, channel, frame));
        }
        self.slot(node_of_host(to)).cpu.spend(Cost::PeerFrame(frame.len()));
        self.tell_end(to, move |lane| lane.peer_frame(name_of(from), channel, frame))
    }

    fn drop_link(&mut self, at: NodeId, peer: NodeId) {
        let process = self.slot(node_of_host(at)).process.as_mut();
        if process.and_then(|process| process.links.remove(&(lane_of_host(at), peer))).is_some() {
            self.tell_end(at, move |lane| lane.link_down(name_of(peer)));
        }
    }

    fn tell_end(&mut self, end: NodeId, input: impl FnOnce(&mut NodeLane) + 'static) {
        if let Some(run) = self.process(node_of_host(end)).map(|process| process.run) {
            self.feed_node((node_of_host(end), run), lane_of_host(end), input);
        }
    }

    fn host_at(&self, end: NodeId) -> Option<&Host> {
        self.lanes(node_of_host(end)).get(usize::from(lane_of_host(end))).map(NodeLane::host)
    }

    fn link_at(&self, at: NodeId, peer: NodeId) -> Option<u64> {
        self.process(node_of_host(at))?.links.get(&(lane_of_host(at), peer)).copied()
    }

    pub(super) fn is_blocked(&self, from: NodeId, to: NodeId) -> bool {
        self.peers.blocked.contains(&(node_of_host(from), node_of_host(to)))
    }

    /// Every lane that a machine may have run.
    fn ends_of(&self, machine: NodeId) -> impl Iterator<Item = NodeId> + use<> {
        let lanes = self.nodes.get(&machine).map_or(1, |slot| slot.most_lanes.max(1));
        (0..lanes).map(move |lane| host_id(machine, lane))
    }

    fn ends_between(&self, from: NodeId, to: NodeId) -> Vec<(NodeId, NodeId)> {
        self.ends_of(from).flat_map(|a| self.ends_of(to).map(move |b| (a, b))).collect()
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
