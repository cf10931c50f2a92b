//! Fuzzes what gateways and shards say to each other, and the relayed links that can carry it.

use std::collections::{BTreeMap, VecDeque};

use lanternpost_cbor::to_vec;
use lanternpost_wire::{NodeId, Signal};

use crate::message::{KeptReceipt, PeerMessage, Relayed, RelayedLinkPacket, Urgency};
use crate::relayed_link::{Arrival, RelayedLinks};
use crate::{Channel, links};

const NODES: NodeId = 4;

/// The input is read twice. As a frame, it must mean the same once written again. As steps for four
/// nodes, it must not make a relayed link skip, repeat or reorder a frame.
pub fn check(input: &[u8]) -> bool {
    let mut network = Network::after(input);

    let messages = links::parse(input).unwrap_or_default();
    let is_accepted = !messages.is_empty();
    for message in messages {
        let frame = to_vec(&message);
        let again = links::parse(&frame).expect("it was just written");
        assert_eq!(Vec::from_iter(again.iter().flat_map(to_vec)), frame);
        if let PeerMessage::RelayedLink(packet) = message {
            network.node(0).take(1, packet, 0);
        }
    }
    is_accepted
}

/// An offer of a relayed link, a signal and a receipt.
pub fn seeds() -> Vec<Vec<u8>> {
    let mut node = RelayedLinks::new(2);
    node.set_direct(1, true);
    node.offer(0, 1, 7, 0);
    let (chat, account, device) = Default::default();
    let signal =
        Signal { chat, account, device, generation: 1, is_receipt: true, ciphertext: "x".into() };
    let relayed = Relayed { signal: signal.clone(), readers: vec![account], bars: Vec::new() };
    let signals = [
        PeerMessage::Signal(relayed.into(), Urgency::Lazy),
        PeerMessage::Receipt(1, KeptReceipt { signal, at_ms: 2, seq: 3 }),
    ];
    let offers = node.outgoing.into_iter().map(|(_, packet)| PeerMessage::RelayedLink(packet));
    offers.chain(signals).map(|message| to_vec(&message)).collect()
}

/// The step at which a relayed link's sender saw it open, and a frame's number since then.
type Stamp = [u64; 2];

#[derive(Default)]
struct Network {
    nodes: BTreeMap<NodeId, RelayedLinks>,
    in_flight: BTreeMap<(NodeId, NodeId), VecDeque<RelayedLinkPacket>>,
    sent: BTreeMap<(NodeId, NodeId), Stamp>,
    received: BTreeMap<(NodeId, NodeId), Stamp>,
    steps: u64,
    now_ms: u64,
}

impl Network {
    /// The nodes begin in a ring, so each has two ways round to the one opposite.
    fn after(steps: &[u8]) -> Self {
        let mut network = Self::default();
        for me in 0..NODES {
            let node = network.nodes.entry(me).or_insert(RelayedLinks::new(me));
            node.members.extend(0..NODES);
            node.set_direct((me + 1) % NODES, true);
            node.set_direct((me + NODES - 1) % NODES, true);
        }
        steps.iter().for_each(|step| network.step(*step));
        network
    }

    fn node(&mut self, id: NodeId) -> &mut RelayedLinks {
        self.nodes.get_mut(&id).expect("one of the four")
    }

    fn step(&mut self, step: u8) {
        let [me, offset] = [step & 3, step >> 2 & 3].map(NodeId::from);
        let peer = (me + 1 + offset % 3) % NODES;
        self.steps += 1;
        let (id, now_ms) = (self.steps, self.now_ms);
        match step >> 4 {
            kind @ 0..=2 => drop(self.node(me).set_direct(peer, kind > 0)),
            kind @ 3..=5 => {
                self.node(me).offer(peer, (peer + NodeId::from(kind) - 2) % NODES, id, now_ms)
            }
            6 => drop(self.in_flight.entry((peer, me)).or_default().pop_front()),
            7 => {
                self.now_ms += 1_000;
                self.node(me).expire(now_ms);
            }
            8..=10 => self.send(me, peer),
            _ => self.deliver(peer, me),
        }
        while let Some((to, packet)) = self.node(me).outgoing.pop_front() {
            self.in_flight.entry((me, to)).or_default().push_back(packet);
        }
    }

    fn send(&mut self, from: NodeId, to: NodeId) {
        let Some(stamp) = self.sent.get_mut(&(from, to)) else { return };
        stamp[1] += 1;
        let frame = to_vec(&*stamp).into();
        let packet = self.node(from).wrap(to, Channel::Replica, &frame);
        self.node(from).outgoing.extend(packet);
    }

    fn deliver(&mut self, via: NodeId, to: NodeId) {
        let Some(packet) = self.in_flight.entry((via, to)).or_default().pop_front() else { return };
        let now_ms = self.now_ms;
        match self.node(to).take(via, packet, now_ms) {
            Some((from, Arrival::Up)) => {
                self.sent.insert((to, from), [self.steps, 0]);
                self.received.remove(&(from, to));
            }
            Some((from, Arrival::Frame(_, frame))) => {
                let stamp: Stamp = minicbor::decode(&frame).expect("as it was sent");
                let last = self.received.insert((from, to), stamp).unwrap_or([stamp[0], 0]);
                assert_eq!(stamp, [last[0], last[1] + 1]);
            }
            Some((_, Arrival::Down)) | None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn steps_can_carry_a_frame_over_a_relayed_link() {
        let [offer, there, back, send] = [&[0x54][..], &[0xb9, 0xba], &[0xb1, 0xb0], &[0x84]];
        let network = super::Network::after(&[offer, there, back, send, there].concat());
        assert_eq!(network.received[&(0, 2)][1], 1);
    }
}
