//! Links that go through a third node, for a node that could not reach some shard's leader otherwise.
//!
//! A *relayed link* stands in only while the runtime has no link, and the next one replaces it. Like any link, it
//! delivers in order or breaks: its frames are numbered, and a gap ends it. The third node keeps no state.
//!
//! No certificate proves who is at the far end, so all three nodes must be in the cluster by this node's map.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use lanternpost_wire::NodeId;

use crate::Channel;
use crate::message::{RelayedLinkBody as Body, RelayedLinkPacket as Packet};

/// How long an offer waits for its answer, and how long a relayed link may stay silent.
const OFFER_MS: u64 = 2_000;
const SILENCE_MS: u64 = 5_000;

/// What a packet means for the link to its sender.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    Up,
    Frame(Channel, Bytes),
    Down,
}

struct RelayedLink {
    via: NodeId,
    id: u64,
    is_open: bool,
    ends_ms: u64,
    sent: u64,
    received: u64,
}

#[derive(Default)]
pub(crate) struct RelayedLinks {
    me: NodeId,
    direct: BTreeSet<NodeId>,
    /// The nodes of the cluster. A removed one keeps its links for a while.
    pub members: BTreeSet<NodeId>,
    all: BTreeMap<NodeId, RelayedLink>,
    /// Each with the peer to hand it to.
    pub outgoing: VecDeque<(NodeId, Packet)>,
}

impl RelayedLinks {
    pub fn new(me: NodeId) -> Self {
        Self { me, ..Self::default() }
    }

    /// Takes the runtime's word on its own link to `peer`, which ends any relayed link. Says whether one was open.
    pub fn set_direct(&mut self, peer: NodeId, is_up: bool) -> bool {
        _ = if is_up { self.direct.insert(peer) } else { self.direct.remove(&peer) };
        self.close(peer)
    }

    /// Does nothing if there is a link or an offer already. The `id` must be new, even after a restart.
    pub fn offer(&mut self, peer: NodeId, via: NodeId, id: u64, now_ms: u64) {
        if !self.direct.contains(&peer) && !self.all.contains_key(&peer) {
            let ends_ms = now_ms + OFFER_MS;
            self.all.insert(
                peer,
                RelayedLink { via, id, is_open: false, ends_ms, sent: 0, received: 0 },
            );
            self.send(peer, via, id, Body::Offer);
        }
    }

    /// Ends those that are overdue or have lost a node, and returns the peers that were linked.
    pub fn expire(&mut self, now_ms: u64) -> Vec<NodeId> {
        let ended = (self.all.iter())
            .filter(|(peer, it)| now_ms >= it.ends_ms || !self.may_speak_for(it.via, **peer));
        let mut peers = Vec::from_iter(ended.map(|(peer, _)| *peer));
        peers.retain(|peer| self.close(*peer));
        peers
    }

    /// The packet for a frame, and the peer to hand it to, if the link to `to` is a relayed link.
    pub fn wrap(
        &mut self,
        to: NodeId,
        channel: Channel,
        frame: &Bytes,
    ) -> Option<(NodeId, Packet)> {
        let relayed_link = self.all.get_mut(&to).filter(|it| it.is_open)?;
        relayed_link.sent += 1;
        let (number, is_for_replicas) = (relayed_link.sent, channel == Channel::Replica);
        let body = Body::Frame { number, is_for_replicas, frame: frame.clone() };
        Some((relayed_link.via, Packet { from: self.me, to, id: relayed_link.id, body }))
    }

    /// Takes a packet that `via` has handed over.
    pub fn take(&mut self, via: NodeId, packet: Packet, now_ms: u64) -> Option<(NodeId, Arrival)> {
        let Packet { from, to, id, .. } = packet;
        if !self.may_speak_for(via, from) {
            return None;
        } else if to != self.me {
            self.outgoing
                .extend((from == via && self.direct.contains(&to)).then_some((to, packet)));
            return None;
        }
        let has_offered = self.all.get(&from).is_some_and(|it| !it.is_open);
        let known = self.all.get_mut(&from).filter(|it| (it.via, it.id) == (via, id));
        let ends_ms = now_ms + SILENCE_MS;
        let arrival = match (packet.body, known) {
            // Of two offers that cross, that of the higher number stands.
            (Body::Offer, _) if self.direct.contains(&from) || has_offered && self.me > from => {
                None
            }
            (Body::Offer, _) => {
                self.all.insert(
                    from,
                    RelayedLink { via, id, is_open: true, ends_ms, sent: 0, received: 0 },
                );
                self.send(from, via, id, Body::Accept);
                Some(Arrival::Up)
            }
            (Body::Accept, Some(it)) if !it.is_open => {
                (it.is_open, it.ends_ms) = (true, ends_ms);
                Some(Arrival::Up)
            }
            (Body::Frame { number, is_for_replicas, frame }, Some(it))
                if it.is_open && number == it.received + 1 =>
            {
                (it.received, it.ends_ms) = (number, ends_ms);
                let channel = if is_for_replicas { Channel::Replica } else { Channel::Gateway };
                Some(Arrival::Frame(channel, frame))
            }
            (_, Some(_)) => self.close(from).then_some(Arrival::Down),
            (Body::Close, None) => None,
            (_, None) => {
                self.send(from, via, id, Body::Close);
                None
            }
        };
        Some((from, arrival?))
    }

    fn may_speak_for(&self, via: NodeId, peer: NodeId) -> bool {
        peer != self.me
            && self.direct.contains(&via)
            && [via, peer].iter().all(|node| self.members.contains(node))
    }

    /// Says whether it was open.
    fn close(&mut self, peer: NodeId) -> bool {
        let Some(RelayedLink { via, id, is_open, .. }) = self.all.remove(&peer) else {
            return false;
        };
        self.send(peer, via, id, Body::Close);
        is_open
    }

    fn send(&mut self, to: NodeId, via: NodeId, id: u64, body: Body) {
        if self.direct.contains(&via) {
            self.outgoing.push_back((via, Packet { from: self.me, to, id, body }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes 1 and 2, which both reach node 3, once they have made offers at the same time.
    fn linked() -> [RelayedLinks; 2] {
        let [mut one, mut two] = [1, 2].map(|me| {
            let mut node = RelayedLinks { members: [1, 2, 3].into(), ..RelayedLinks::new(me) };
            node.set_direct(3, true);
            node.offer(3 - me, 3, me.into(), 0);
            node
        });
        assert_eq!(pass(&mut one, &mut two), []);
        assert_eq!(pass(&mut two, &mut one), [Arrival::Up]);
        assert_eq!(pass(&mut one, &mut two), [Arrival::Up]);
        [one, two]
    }

    fn pass(from: &mut RelayedLinks, to: &mut RelayedLinks) -> Vec<Arrival> {
        from.outgoing.drain(..).filter_map(|(via, it)| Some(to.take(via, it, 0)?.1)).collect()
    }

    #[test]
    fn a_lost_frame_breaks_the_link_at_both_ends_and_none_behind_it_arrives() {
        let [mut one, mut two] = linked();
        for text in ["first", "lost", "third", "fourth"] {
            let packet = one.wrap(2, Channel::Gateway, &text.into());
            one.outgoing.extend(packet.filter(|_| text != "lost"));
        }
        let first = Arrival::Frame(Channel::Gateway, "first".into());
        assert_eq!(pass(&mut one, &mut two), [first, Arrival::Down]);
        assert_eq!(pass(&mut two, &mut one), [Arrival::Down]);
    }

    #[test]
    fn a_removed_node_neither_speaks_through_another_nor_for_one() {
        for removed in [1, 3] {
            let [mut one, mut two] = linked();
            two.members.remove(&removed);
            let packet = one.wrap(2, Channel::Replica, &"vote".into());
            one.outgoing.extend(packet);
            assert_eq!(pass(&mut one, &mut two), []);
            assert_eq!(two.expire(0), [1]);
            assert_eq!(pass(&mut two, &mut one), [Arrival::Down]);
            one.offer(2, 3, 9, 0);
            assert_eq!(pass(&mut one, &mut two), []);
        }
    }

    #[test]
    fn nothing_of_a_relayed_link_arrives_once_there_is_a_link() {
        let [mut one, mut two] = linked();
        let packet = one.wrap(2, Channel::Replica, &"late".into());
        one.outgoing.extend(packet);
        two.set_direct(1, true);
        assert_eq!(pass(&mut one, &mut two), []);
        assert_eq!(pass(&mut two, &mut one), [Arrival::Down]);
        one.offer(2, 3, 9, 0);
        assert_eq!(pass(&mut one, &mut two), []);
    }
}
