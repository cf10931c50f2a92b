//! What gateways say to each other, batched for each link. A node talks to itself the same way.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use lanternpost_cbor as cbor;
use lanternpost_replica::{Fate, Priority, Refusal, ShardId, Terms};
use lanternpost_store::{Commit, Query, Reply};
use lanternpost_wire::NodeId;
use minicbor::{Decode, Encode};

use crate::{Channel, Output, feed::Delivery, summary::Update};

/// A frame is closed once it is this long.
const FRAME_BYTES: usize = 1 << 20;
/// A page of history that is longer than this goes as bulk. A shorter one holds nothing up.
const BULK_BYTES: usize = 16 << 10;

/// Names one stretch of following a shard, so that what an earlier one left in flight is ignored.
pub(crate) type FollowId = u32;

#[derive(Debug, Encode, Decode)]
pub(crate) enum PeerMessage {
    #[n(0)]
    Ask {
        #[n(0)]
        ticket: u64,
        #[n(1)]
        shard: ShardId,
        #[n(2)]
        work: Work,
    },
    #[n(1)]
    Answer {
        #[n(0)]
        ticket: u64,
        #[n(1)]
        ended: Ended,
    },
    /// The sender has, or no longer has, an active session of an account with this prefix.
    #[n(2)]
    Presence {
        #[cbor(n(0), with = "cbor::bytes")]
        prefix: [u8; 8],
        #[n(1)]
        online: bool,
    },
    /// Asks for the shard's changes after `since`, or from now on.
    #[n(3)]
    Follow {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        id: FollowId,
        #[n(2)]
        since: Option<u64>,
        /// How far the shard had leapt in the history that `since` is from.
        #[n(3)]
        leap: u64,
        /// The last entry that the sender's summary covers.
        #[cbor(n(4), with = "cbor::option")]
        heard: Option<Commit>,
    },
    #[n(4)]
    Unfollow {
        #[n(0)]
        shard: ShardId,
    },
    #[n(5)]
    Feed {
        #[n(0)]
        shard: ShardId,
        #[n(1)]
        id: FollowId,
        #[n(2)]
        news: News,
    },
    #[n(6)]
    Clock(#[n(0)] crate::clocks::Reading),
    /// The receiver's last `Clock` was so many milliseconds ahead when it came.
    #[n(50)]
    ClockLead(#[n(0)] u64),
    #[n(8)]
    Backup(#[n(0)] crate::backup::Word),
    /// Begins a round. Answering it answers all earlier ones.
    #[n(9)]
    AskTerms {
        #[n(0)]
        round: u64,
        #[n(1)]
        haste: Haste,
    },
    /// It follows all that the sender's feeds had to say by then.
    #[n(10)]
    Terms {
        #[n(0)]
        round: u64,
        #[n(1)]
        haste: Haste,
        #[n(2)]
        terms: Terms,
    },
    /// It is sent as a link opens, and now and then.
    #[n(11)]
    RunningTime(#[n(0)] crate::running_time::Count),
}

/// Whether a message is worth a packet of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub(crate) enum Haste {
    #[n(0)]
    Lazy,
    #[n(1)]
    Urgent,
}

impl PeerMessage {
    fn haste(&self) -> Haste {
        match self {
            Self::AskTerms { haste, .. } | Self::Terms { haste, .. } => *haste,
            Self::Ask { work, .. } => work.haste(),
            // These matter only to what follows them on the link, or can wait.
            Self::Presence { .. }
            | Self::Clock(_)
            | Self::ClockLead(_)
            | Self::RunningTime(_)
            | Self::Backup(_)
            | Self::Feed { news: News::Progress(_) | News::Summary(_), .. } => Haste::Lazy,
            _ => Haste::Urgent,
        }
    }
}

#[derive(Debug, Encode, Decode)]
pub(crate) enum News {
    /// What the follower's accounts should get of the command at `index`.
    #[n(0)]
    Change {
        #[n(0)]
        index: u64,
        #[n(1)]
        delivery: Delivery,
    },
    /// Nothing else up to this index concerns the follower.
    #[n(1)]
    Progress(#[n(0)] u64),
    /// The feed starts after `index`, which is not where it was asked to.
    #[n(2)]
    Gap {
        #[n(0)]
        index: u64,
        #[n(1)]
        leap: u64,
    },
    /// The sender has no replica to feed from.
    #[n(3)]
    Ended,
    #[n(4)]
    Summary(#[n(0)] Update),
}

/// Something for a shard to do.
#[derive(Clone, Debug, Encode, Decode)]
pub(crate) enum Work {
    #[n(0)]
    Command(#[cbor(n(0), with = "cbor::bytes")] Bytes),
    #[n(1)]
    Query(#[n(0)] Query, #[n(1)] Barrier),
    /// Answered with the finished frame for `call`.
    #[n(2)]
    Page {
        #[n(0)]
        query: Query,
        #[n(1)]
        call: u64,
        #[n(2)]
        barrier: Barrier,
    },
    /// A command that holds these times. Its leader refuses it if they are out of date.
    #[n(50)]
    Dated(#[cbor(n(0), with = "cbor::bytes")] Bytes, #[n(1)] lanternpost_store::Times),
}

impl Work {
    /// For the question, and for its answer.
    fn haste(&self) -> Haste {
        match self {
            Self::Query(_, Barrier::Passed(_, haste)) => *haste,
            _ => Haste::Urgent,
        }
    }

    /// Whether it reads history that no live message is waiting for.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Page { query: Query::Read { read, .. }, .. } if !read.is_short())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) enum Barrier {
    /// Only a leader answers, once it has heard from a majority.
    #[n(0)]
    With,
    /// Any replica answers.
    #[n(1)]
    Without,
    /// A round has stood in for it. A replica answers if it has applied this index.
    #[n(2)]
    Passed(#[n(0)] u64, #[n(1)] Haste),
}

#[derive(Debug, Encode, Decode)]
pub(crate) enum Ended {
    #[n(0)]
    Reply(#[n(0)] Reply),
    #[n(1)]
    Frame(#[cbor(n(0), with = "cbor::bytes")] Bytes),
    #[n(2)]
    Refused(#[n(0)] Refusal),
    #[n(3)]
    Failed(#[n(0)] Fate),
}

/// Who waits for an outcome. A peer that restarts reuses tickets, but never a link.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Asker {
    pub node: NodeId,
    link: u64,
    ticket: u64,
    is_bulk: bool,
    haste: Haste,
}

#[derive(Debug, Default)]
struct Link {
    number: u64,
    frames: Vec<Vec<u8>>,
    bulk_frames: Vec<Vec<u8>>,
    urgent: bool,
}

#[derive(Debug)]
pub(crate) struct Links {
    pub me: NodeId,
    open: BTreeMap<NodeId, Link>,
    opened: u64,
    own: VecDeque<PeerMessage>,
}

impl Links {
    pub fn new(me: NodeId) -> Self {
        Self { me, open: BTreeMap::new(), opened: 0, own: VecDeque::new() }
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
        }
    }

    pub fn broadcast(&mut self, message: PeerMessage) {
        self.send_to_peers(&message);
        self.own.push_back(message);
    }

    pub fn send_to_peers(&mut self, message: &PeerMessage) {
        self.open.values_mut().for_each(|link| link.push(message));
    }

    pub fn send_to_each(&mut self, message_for: impl Fn(NodeId) -> PeerMessage) {
        self.open.iter_mut().for_each(|(peer, link)| link.push(&message_for(*peer)));
    }

    pub fn asker(&self, node: NodeId, ticket: u64, work: &Work) -> Asker {
        let link = self.open.get(&node).map_or(0, |link| link.number);
        Asker { node, link, ticket, is_bulk: work.is_bulk(), haste: work.haste() }
    }

    pub fn answer(&mut self, asker: Asker, ended: Ended) {
        let is_long = matches!(&ended, Ended::Frame(frame) if frame.len() > BULK_BYTES);
        let answer = PeerMessage::Answer { ticket: asker.ticket, ended };
        match self.open.get_mut(&asker.node).filter(|link| link.number == asker.link) {
            Some(link) if asker.is_bulk && is_long => append(&mut link.bulk_frames, &answer),
            Some(link) if asker.haste == Haste::Lazy => append(&mut link.frames, &answer),
            Some(link) => link.push(&answer),
            None if asker.node == self.me => self.own.push_back(answer),
            None => {}
        }
    }

    pub fn next_own(&mut self) -> Option<PeerMessage> {
        self.own.pop_front()
    }

    /// The peers for which something must leave at once.
    pub fn urgent_peers(&self) -> impl Iterator<Item = NodeId> {
        self.open.iter().filter(|(_, link)| link.urgent).map(|(peer, _)| *peer)
    }

    pub fn flush(&mut self, outputs: &mut VecDeque<Output>) {
        for (&to, link) in &mut self.open {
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

impl Link {
    fn push(&mut self, message: &PeerMessage) {
        self.urgent |= message.haste() == Haste::Urgent;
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
    use super::*;

    #[test]
    fn unknown_messages_and_fields_are_skipped_and_a_malformed_field_is_an_error() {
        let between = |odd: cbor::Unknown| {
            let [first, last] = [1, 3].map(|it| cbor::to_vec(&PeerMessage::ClockLead(it)));
            parse(&[first, cbor::to_vec(&odd), last].concat()).map(|it| format!("{it:?}")).ok()
        };
        assert_eq!(between(cbor::Unknown::new(900, (2,))).unwrap(), "[ClockLead(1), ClockLead(3)]");
        let longer = between(cbor::Unknown::new(50, (2, "later")));
        assert_eq!(longer.unwrap(), "[ClockLead(1), ClockLead(2), ClockLead(3)]");
        assert_eq!(between(cbor::Unknown::new(50, ("no time",))), None);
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
