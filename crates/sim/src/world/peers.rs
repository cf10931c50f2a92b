//! The links between nodes. Like TCP, a link delivers in order or breaks, and a partition holds its
//! frames back until it heals or the link times out.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_node::Channel;
use lanternpost_wire::NodeId;

use super::World;

const REDIAL_MS: u64 = 100;
/// How long a link may stay silent before its ends give it up.
const LINK_TIMEOUT_MS: u64 = 5_000;

/// By sender and receiver.
#[derive(Default)]
pub(super) struct Peers(BTreeMap<(NodeId, NodeId), Route>);

#[derive(Default)]
struct Route {
    last_arrival_ms: u64,
    blocked: bool,
    silent_since_ms: Option<u64>,
    held: Vec<(u64, Channel, Bytes)>,
}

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

    /// Resets the link between two nodes. They soon dial again.
    pub fn reset_link(&mut self, a: NodeId, b: NodeId) {
        self.drop_link(a, b);
        self.drop_link(b, a);
    }

    pub(super) fn reset_links_of(&mut self, dead: NodeId) {
        for peer in self.node_ids() {
            let (link, now_ms) = (self.link_at(peer, dead), self.now_ms);
            let route = self.route(dead, peer);
            if !route.blocked {
                let delay_ms = route.last_arrival_ms.saturating_sub(now_ms) + 1;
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
                    .is_some_and(|node| node.host().peers().iter().any(|peer| peer.id == b))
            {
                self.reset_link(a, b);
                let link = self.next_number();
                for (at, peer) in [(a, b), (b, a)] {
                    self.slot(at).process.as_mut().map(|process| process.links.insert(peer, link));
                    self.operate(at, move |node| node.link_up(peer));
                }
            }
        }
        self.after(REDIAL_MS, Self::mend_links);
    }

    pub(super) fn send_to_peer(
        &mut self,
        from: NodeId,
        to: NodeId,
        channel: Channel,
        frame: Bytes,
    ) {
        let Some(link) = self.link_at(from, to) else { return };
        self.witness(&frame);
        let (now_ms, latency_ms) = (self.now_ms, self.latency_ms(self.weather.late_inside));
        let route = self.route(from, to);
        route.last_arrival_ms = route.last_arrival_ms.max(now_ms + latency_ms);
        let delay_ms = route.last_arrival_ms - now_ms;
        self.after(delay_ms, move |world| world.arrive(from, to, link, channel, frame));
    }

    fn arrive(&mut self, from: NodeId, to: NodeId, link: u64, channel: Channel, frame: Bytes) {
        if self.link_at(to, from) != Some(link) {
            return;
        }
        match self.route(from, to) {
            route if route.blocked => route.held.push((link, channel, frame)),
            _ => self.operate(to, move |node| node.peer_frame(from, channel, frame)),
        }
    }

    fn drop_link(&mut self, at: NodeId, peer: NodeId) {
        if self.slot(at).process.as_mut().and_then(|process| process.links.remove(&peer)).is_some()
        {
            self.operate(at, move |node| node.link_down(peer));
        }
    }

    fn link_at(&self, at: NodeId, peer: NodeId) -> Option<u64> {
        self.process(at)?.links.get(&peer).copied()
    }

    fn route(&mut self, from: NodeId, to: NodeId) -> &mut Route {
        self.peers.0.entry((from, to)).or_default()
    }

    fn pairs(&self) -> Vec<(NodeId, NodeId)> {
        let ids = || self.nodes.keys().copied();
        ids().flat_map(|a| ids().map(move |b| (a, b))).filter(|(a, b)| a != b).collect()
    }
}
