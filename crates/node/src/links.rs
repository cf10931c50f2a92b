//! Carries messages in order, batched for each link. A node talks to itself the same way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternpost_cbor as cbor;
use lanternpost_replica::{Priority, ShardId, host_id, lane_of};
use lanternpost_wire::NodeId;

use crate::{
    Channel, Output,
    message::{Asker, Ended, PeerMessage, Urgency, Work},
};

/// A frame is closed once it is this long.
const FRAME_BYTES: usize = 1 << 20;
/// A page of history that is longer than this goes as bulk. A shorter one holds nothing up.
const BULK_BYTES: usize = 16 << 10;

#[derive(Debug, Default)]
struct Link {
    number: u64,
    frames: Vec<Vec<u8>>,
    bulk_frames: Vec<Vec<u8>>,
    urgent: bool,
}

/// What a worker has for one link.
#[derive(Debug)]
pub(crate) struct Frames(NodeId, Link);

/// Each lane has one, of which each worker has a copy. All hear of every link that opens, and so number them alike.
#[derive(Debug)]
pub(crate) struct Links {
    pub me: NodeId,
    open: BTreeMap<NodeId, Link>,
    opened: u64,
    /// The links that may have frames. A turn looks at no other.
    unsent: BTreeSet<NodeId>,
    own: VecDeque<PeerMessage>,
}

impl Links {
    pub fn new(me: NodeId) -> Self {
        Self { me, open: BTreeMap::new(), opened: 0, unsent: BTreeSet::new(), own: VecDeque::new() }
    }

    pub fn up(&mut self, peer: NodeId) {
        self.opened += 1;
        self.open.insert(peer, Link { number: self.opened, ..Link::default() });
    }

    pub fn down(&mut self, peer: NodeId) {
        self.open.remove(&peer);
    }

    pub fn reaches(&self, node: NodeId) -> bool {
        node == self.me || self.open.contains_key(&node)
    }

    /// This node, and all that it has a link to.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.open.keys().copied().chain([self.me])
    }

    pub fn peers(&self) -> u64 {
        self.open.len() as u64
    }

    /// Drops the message if there is no link.
    pub fn send(&mut self, to: NodeId, message: PeerMessage) {
        if to == self.me {
            self.own.push_back(message);
        } else if let Some(link) = self.open.get_mut(&to) {
            link.push(&message);
            self.unsent.insert(to);
        }
    }

    pub fn broadcast(&mut self, message: PeerMessage) {
        self.send_to_peers(&message);
        self.own.push_back(message);
    }

    pub fn send_to_peers(&mut self, message: &PeerMessage) {
        self.open.values_mut().for_each(|link| link.push(message));
        self.unsent.extend(self.open.keys());
    }

    pub fn send_to_each(&mut self, message_for: impl Fn(NodeId) -> PeerMessage) {
        self.open.iter_mut().for_each(|(peer, link)| link.push(&message_for(*peer)));
        self.unsent.extend(self.open.keys());
    }

    pub fn asker(&self, node: NodeId, ticket: u64, work: &Work) -> Asker {
        let link = self.open.get(&node).map_or(0, |link| link.number);
        Asker { node, link, ticket, is_bulk: work.is_bulk(), urgency: work.urgency() }
    }

    pub fn answer(&mut self, asker: Asker, ended: Ended) {
        let is_long = matches!(&ended, Ended::Frame(frame) if frame.len() > BULK_BYTES);
        let answer = PeerMessage::Answer { ticket: asker.ticket, ended };
        let link = self.open.get_mut(&asker.node).filter(|link| link.number == asker.link);
        self.unsent.extend(link.is_some().then_some(asker.node));
        match link {
            Some(link) if asker.is_bulk && is_long => append(&mut link.bulk_frames, &answer),
            Some(link) if asker.urgency == Urgency::Lazy => append(&mut link.frames, &answer),
            Some(link) => link.push(&answer),
            None if asker.node == self.me => self.own.push_back(answer),
            None => {}
        }
    }

    pub fn next_own(&mut self) -> Option<PeerMessage> {
        self.own.pop_front()
    }

    /// Takes what is unsent, for the hub to [absorb](Self::absorb).
    pub fn take_frames(&mut self) -> impl Iterator<Item = Frames> {
        std::iter::from_fn(|| self.unsent.pop_first()).filter_map(|to| {
            let link = self.open.get_mut(&to)?;
            Some(Frames(
                to,
                std::mem::replace(link, Link { number: link.number, ..Link::default() }),
            ))
        })
    }

    /// Sends a worker's frames, unless they were meant for an earlier link.
    pub fn absorb(&mut self, Frames(to, theirs): Frames) {
        let Some(link) = self.open.get_mut(&to).filter(|it| it.number == theirs.number) else {
            return;
        };
        self.unsent.insert(to);
        link.urgent |= theirs.urgent;
        link.bulk_frames.extend(theirs.bulk_frames);
        for frame in theirs.frames {
            match link.frames.last_mut().filter(|last| last.len() + frame.len() < FRAME_BYTES) {
                Some(last) => last.extend(frame),
                None => link.frames.push(frame),
            }
        }
    }

    /// The peers for which something must leave at once.
    pub fn urgent_peers(&self) -> impl Iterator<Item = NodeId> {
        self.unsent.iter().copied().filter(|peer| self.open.get(peer).is_some_and(|it| it.urgent))
    }

    pub fn flush(&mut self, outputs: &mut VecDeque<Output>) {
        while let Some(to) = self.unsent.pop_first() {
            let Some(link) = self.open.get_mut(&to) else { continue };
            let urgent = std::mem::take(&mut link.urgent);
            let live = if urgent { Priority::Urgent } else { Priority::Lazy };
            for (frames, priority) in
                [(&mut link.frames, live), (&mut link.bulk_frames, Priority::Bulk)]
            {
                outputs.extend(frames.drain(..).map(|frame| Output::ToPeer {
                    to,
                    channel: Channel::Gateway,
                    frame: frame.into(),
                    priority,
                }));
            }
        }
    }
}

/// A worker's ways to the cluster. What concerns a shard goes through that shard's lane.
#[derive(Debug)]
pub(crate) struct Routes(Vec<Links>);

impl Routes {
    pub fn new(me: NodeId, lanes: u8) -> Self {
        Self((0..lanes).map(|lane| Links::new(host_id(me, lane))).collect())
    }

    pub fn of(&mut self, shard: ShardId) -> &mut Links {
        self.lane(lane_of(shard, self.0.len() as u8))
    }

    pub fn lane(&mut self, lane: u8) -> &mut Links {
        &mut self.0[usize::from(lane)]
    }

    /// Each lane passes this on ahead of any later question.
    pub fn announce(&mut self, prefix: [u8; 8], online: bool, is_standby: bool) {
        self.0
            .iter_mut()
            .for_each(|it| it.send(it.me, PeerMessage::Presence { prefix, online, is_standby }));
    }
}

impl Link {
    fn push(&mut self, message: &PeerMessage) {
        self.urgent |= message.urgency() == Urgency::Urgent;
        append(&mut self.frames, message);
    }
}

fn append(frames: &mut Vec<Vec<u8>>, message: &PeerMessage) {
    let open = frames.pop_if(|frame| frame.len() < FRAME_BYTES);
    let mut frame = open.unwrap_or_else(|| Vec::with_capacity(2048));
    cbor::append(&mut frame, message);
    frames.push(frame);
}

/// The messages in a frame, which is a row of CBOR values, less those that only a later release knows.
pub(crate) fn parse(frame: &[u8]) -> Result<Vec<PeerMessage>, cbor::Error> {
    cbor::open::all_known(&mut minicbor::Decoder::new(frame))
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn unknown_messages_and_fields_are_skipped_and_a_malformed_field_is_an_error() {
        let between = |odd: cbor::Unknown| {
            let [first, last] = [1, 3].map(|it| cbor::to_vec(&PeerMessage::Unfollow { shard: it }));
            parse(&[first, cbor::to_vec(&odd), last].concat()).map(|it| format!("{it:?}")).ok()
        };
        assert_eq!(
            between(cbor::Unknown::new(900, (2,))).unwrap(),
            "[Unfollow { shard: 1 }, Unfollow { shard: 3 }]"
        );
        let longer = between(cbor::Unknown::new(4, (2, "later")));
        assert_eq!(
            longer.unwrap(),
            "[Unfollow { shard: 1 }, Unfollow { shard: 2 }, Unfollow { shard: 3 }]"
        );
        assert_eq!(between(cbor::Unknown::new(4, ("no time",))), None);
    }

    #[test]
    fn only_long_pages_that_no_message_waits_for_go_as_bulk() {
        let mut links = Links::new(1);
        links.up(2);
        let priority_of = |(is_bulk, bytes)| {
            let asker = links.asker(2, 7, &Work::Command(Bytes::new()));
            links.answer(Asker { is_bulk, ..asker }, Ended::Frame(vec![0; bytes].into()));
            let mut outputs = VecDeque::new();
            links.flush(&mut outputs);
            match outputs.make_contiguous() {
                [Output::ToPeer { to: 2, priority, .. }] => *priority,
                other => panic!("{other:?}"),
            }
        };
        let answers = [(true, BULK_BYTES + 1), (true, BULK_BYTES), (false, BULK_BYTES + 1)];
        assert_eq!(answers.map(priority_of), [Priority::Bulk, Priority::Urgent, Priority::Urgent]);
    }
}
