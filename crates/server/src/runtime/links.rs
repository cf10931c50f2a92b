//! The core thread's links to its peers: one ordered TLS connection to each.
//!
//! The core reads and writes them itself, so a message between nodes passes through no other thread.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lanternpost_node::{Channel, Node};
use lanternpost_replica::{NodeId, NodeInfo, NodeState};
use mio::event::Event;
use mio::{Registry, Token};

use super::front::Dialler;
use super::stream::{Scratch, Stream};

/// A frame is its channel, its length as four big-endian bytes, and its payload.
const HEADER_BYTES: usize = 5;
const REPLICA: u8 = 0;
const GATEWAY: u8 = 1;
const MAX_FRAME_BYTES: usize = 32 << 20;
/// What one link may read before the node acts on it.
const TURN_BYTES: usize = 256 * 1024;
/// Failover doesn't wait for this. It only rids the link of TCP's long waits between retries.
/// It is long, since closing a link to a peer that is merely starved would start elections.
const SILENCE: Duration = Duration::from_secs(15);
/// How long the node with the higher number waits between dials.
const REDIAL: Duration = Duration::from_millis(100);
/// The other node dials too, in case it is unknown to the first, but late, so that they seldom cross.
const LATE_REDIAL: Duration = Duration::from_secs(2);
/// How long a removed node keeps its links, to finish its devices' calls.
const FAREWELL: Duration = Duration::from_secs(10);
/// How long a frame that isn't urgent waits for one that is.
const RIDE_ALONG: Duration = Duration::from_millis(20);

struct Link {
    stream: Stream,
    heard: Instant,
    /// Whether all that is queued should be written as soon as the socket takes it.
    urgent: bool,
    /// When it becomes urgent in any case.
    write_at: Option<Instant>,
}

/// A peer that should have a link.
struct Wanted {
    addr: String,
    /// `None` while a dial is under way.
    dial_at: Option<Instant>,
}

pub(super) struct Links {
    me: NodeId,
    links: BTreeMap<NodeId, Link>,
    wanted: BTreeMap<NodeId, Wanted>,
    /// Nodes that have left for good, whose certificates no longer count, and since when.
    banned: BTreeMap<NodeId, Instant>,
    pub deaf_to: BTreeSet<NodeId>,
    max_unsent_bytes: usize,
    dialler: Dialler,
    scratch: Scratch,
}

impl Links {
    pub fn new(me: NodeId, dialler: Dialler, max_unsent_bytes: usize) -> Self {
        Self {
            me,
            links: BTreeMap::new(),
            wanted: BTreeMap::new(),
            banned: BTreeMap::new(),
            deaf_to: BTreeSet::new(),
            max_unsent_bytes,
            dialler,
            scratch: Scratch::new(TURN_BYTES),
        }
    }

    /// Follows the node's list of peers.
    pub fn refresh(&mut self, node: &mut Node) {
        let mut before = std::mem::take(&mut self.wanted);
        for NodeInfo { id, addr, .. } in
            node.host().peers().into_iter().filter(|peer| peer.id != self.me)
        {
            let first = Instant::now() + if id < self.me { Duration::ZERO } else { LATE_REDIAL };
            let dial_at = before.remove(&id).map_or(Some(first), |wanted| wanted.dial_at);
            self.wanted.insert(id, Wanted { addr, dial_at });
        }
        let members = node.host().map().into_iter().flat_map(|map| &map.nodes);
        for (&id, _) in members.filter(|(_, member)| member.state == NodeState::Removed) {
            self.banned.entry(id).or_insert_with(Instant::now);
            self.wanted.remove(&id);
        }
    }

    /// Takes on a new connection, in place of any older one: the peer has given that up.
    pub fn adopt(
        &mut self,
        node: &mut Node,
        registry: &Registry,
        peer: NodeId,
        mut stream: Stream,
    ) {
        if self.banned.contains_key(&peer) || stream.register(registry, Token(peer.into())).is_err()
        {
            return;
        }
        self.drop_link(node, peer, "it was replaced");
        self.links
            .insert(peer, Link { stream, heard: Instant::now(), urgent: false, write_at: None });
        tracing::info!("linked to node {peer}");
        node.link_up(peer);
    }

    /// Sets the time of the next dial, should one be needed.
    pub fn dial_later(&mut self, peer: NodeId) {
        let wait = if peer < self.me { REDIAL } else { LATE_REDIAL };
        self.wanted.entry(peer).and_modify(|wanted| wanted.dial_at = Some(Instant::now() + wait));
    }

    fn drop_link(&mut self, node: &mut Node, peer: NodeId, why: impl std::fmt::Display) {
        if self.links.remove(&peer).is_some() {
            tracing::info!("lost the link to node {peer}: {why}");
            if peer > self.me {
                self.dial_later(peer);
            }
            node.link_down(peer);
        }
    }

    pub fn note(&mut self, event: &Event) {
        if let Some(link) = self.links.get_mut(&(event.token().0 as NodeId)) {
            link.stream.note(event);
        }
    }

    pub fn has_unread(&self) -> bool {
        self.links
            .iter()
            .any(|(peer, link)| link.stream.is_readable() && !self.deaf_to.contains(peer))
    }

    /// Gives the node what has arrived on each link.
    pub fn read(&mut self, node: &mut Node, now: Instant) {
        let mut failed = Vec::new();
        for (&peer, link) in &mut self.links {
            if link.stream.is_readable() && !self.deaf_to.contains(&peer) {
                link.heard = now;
                let read = link.stream.read(&mut self.scratch);
                failed.extend(
                    deliver(node, peer, &mut link.stream)
                        .and(read)
                        .err()
                        .map(|error| (peer, error)),
                );
            }
        }
        failed.into_iter().for_each(|(peer, error)| self.drop_link(node, peer, error));
    }

    /// Queues a frame. With no link it is lost, as the node has been told.
    pub fn send(&mut self, peer: NodeId, channel: Channel, frame: Bytes, urgent: bool) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.urgent |= urgent;
            link.stream.push(if channel == Channel::Replica { REPLICA } else { GATEWAY }, frame);
        }
    }

    /// When [`Links::flush`] has something to write that has waited long enough.
    pub fn write_at(&self) -> Option<Instant> {
        self.links.values().filter_map(|link| link.write_at).min()
    }

    /// Writes what is due. Returns whether a link was lost, which the node has to act on.
    pub fn flush(&mut self, node: &mut Node, now: Instant) -> bool {
        let mut failed = Vec::new();
        for (&peer, link) in
            self.links.iter_mut().filter(|(_, link)| link.stream.unsent_bytes() > 0)
        {
            if !link.urgent && now < *link.write_at.get_or_insert(now + RIDE_ALONG) {
                continue;
            }
            let flushed = link.stream.flush(&mut self.scratch, header);
            (link.urgent, link.write_at) = (link.stream.unsent_bytes() > 0, None);
            match flushed {
                Err(error) => failed.push((peer, error)),
                Ok(_) if link.stream.unsent_bytes() > self.max_unsent_bytes => {
                    failed.push((peer, io::Error::other("too much was waiting for it")));
                }
                Ok(_) => {}
            }
        }
        let lost = !failed.is_empty();
        failed.into_iter().for_each(|(peer, error)| self.drop_link(node, peer, error));
        lost
    }

    /// Closes links that have gone silent or whose node has left, and dials where a link is missing.
    pub fn tend(&mut self, node: &mut Node, now: Instant) {
        let ended: Vec<(NodeId, &str)> = (self.links.iter())
            .filter_map(|(peer, link)| {
                match self.banned.get(peer).is_some_and(|&since| now - since > FAREWELL) {
                    true => Some((*peer, "it has left the cluster")),
                    false => (now - link.heard > SILENCE).then_some((*peer, "it went silent")),
                }
            })
            .collect();
        ended.into_iter().for_each(|(peer, why)| self.drop_link(node, peer, why));
        for (&peer, wanted) in &mut self.wanted {
            let missing = !self.links.contains_key(&peer) && !self.deaf_to.contains(&peer);
            if missing && wanted.dial_at.take_if(|at| *at <= now).is_some() {
                self.dialler.dial(peer, wanted.addr.clone());
            }
        }
    }
}

fn header(channel: u8, length: usize, out: &mut Vec<u8>) {
    out.push(channel);
    out.extend((length as u32).to_be_bytes());
}

fn deliver(node: &mut Node, peer: NodeId, stream: &mut Stream) -> io::Result<()> {
    let mut rest = &stream.inbound[..];
    while let Some(([channel, length @ ..], body)) = rest.split_first_chunk::<HEADER_BYTES>() {
        let length = u32::from_be_bytes(*length) as usize;
        let channel = match *channel {
            REPLICA if length <= MAX_FRAME_BYTES => Channel::Replica,
            GATEWAY if length <= MAX_FRAME_BYTES => Channel::Gateway,
            _ => return Err(io::Error::other("it sent a malformed frame")),
        };
        let Some((frame, after)) = body.split_at_checked(length) else { break };
        node.peer_frame(peer, channel, Bytes::copy_from_slice(frame));
        rest = after;
    }
    stream.consume(stream.inbound.len() - rest.len());
    Ok(())
}
