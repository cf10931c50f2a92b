//! What gateways say to each other, batched for each link. A node talks to itself the same way.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use lanternpost_replica::{Fate, Priority, Refusal, ShardId, Terms};
use lanternpost_store::{Commit, Query, Reply};
use lanternpost_wire::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Channel, Output, feed::Delivery, summary::Update};

/// The first byte of a gateway's frame. Messages follow it, each after four bytes of length.
const PEER_VERSION: u8 = 2;
/// A frame is closed once it is this long.
const FRAME_BYTES: usize = 1 << 20;
/// A page of history that is longer than this goes as bulk. A shorter one holds nothing up.
const BULK_BYTES: usize = 16 << 10;

/// Names one stretch of following a shard, so that what an earlier one left in flight is ignored.
pub(crate) type FollowId = u32;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    Ask {
        ticket: u64,
        shard: ShardId,
        work: Work,
    },
    Answer {
        ticket: u64,
        ended: Ended,
    },
    /// The sender has, or no longer has, an active session of an account with this prefix.
    Presence {
        prefix: [u8; 8],
        online: bool,
    },
    /// Asks for the shard's changes after `since`, or from now on.
    Follow {
        shard: ShardId,
        id: FollowId,
        since: Option<u64>,
        /// How far the shard had leapt in the history that `since` is from.
        leap: u64,
        /// The last entry that the sender's summary covers.
        heard: Option<Commit>,
    },
    Unfollow {
        shard: ShardId,
    },
    Feed {
        shard: ShardId,
        id: FollowId,
        news: News,
    },
    /// The sender's Unix time in milliseconds.
    Clock(u64),
    /// The same as most nodes have it. It is sent as a link opens.
    VotedClock(u64),
    Backup(crate::backup::Word),
    /// Begins a round. Answering it answers all earlier ones.
    AskTerms {
        round: u64,
        haste: Haste,
    },
    /// It follows all that the sender's feeds had to say by then.
    Terms {
        round: u64,
        haste: Haste,
        terms: Terms,
    },
    /// It is sent as a link opens, and now and then.
    RunningTime(crate::running_time::Count),
}

/// Whether a message is worth a packet of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Haste {
    Lazy,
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
            | Self::RunningTime(_)
            | Self::Backup(_)
            | Self::Feed { news: News::Progress(_) | News::Summary(_), .. } => Haste::Lazy,
            _ => Haste::Urgent,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum News {
    /// What the follower's accounts should get of the command at `index`.
    Change {
        index: u64,
        delivery: Delivery,
    },
    /// Nothing else up to this index concerns the follower.
    Progress(u64),
    /// The feed starts after `index`, which is not where it was asked to.
    Gap {
        index: u64,
        leap: u64,
    },
    /// The sender has no replica to feed from.
    Ended,
    Summary(Update),
}

/// Something for a shard to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Work {
    Command(Bytes),
    Query(Query, Barrier),
    /// Answered with the finished frame for `call`.
    Page {
        query: Query,
        call: u64,
        barrier: Barrier,
    },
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Barrier {
    /// Only a leader answers, once it has heard from a majority.
    With,
    /// Any replica answers.
    Without,
    /// A round has stood in for it. A replica answers if it has applied this index.
    Passed(u64, Haste),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Ended {
    Reply(Reply),
    Frame(Bytes),
    Refused(Refusal),
    Failed(Fate),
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
    let mut frame = frames.pop_if(|frame| frame.len() < FRAME_BYTES).unwrap_or_else(|| {
        let mut frame = Vec::with_capacity(2048);
        frame.push(PEER_VERSION);
        frame
    });
    frame.extend([0; 4]);
    let start = frame.len();
    let mut frame = postcard::to_io(message, frame).expect("messages serialise to memory");
    let length = (frame.len() - start) as u32;
    frame[start - 4..start].copy_from_slice(&length.to_le_bytes());
    frames.push(frame);
}

pub(crate) fn is_of_another_version(frame: &[u8]) -> bool {
    frame.first().is_some_and(|version| *version != PEER_VERSION)
}

/// The messages in a frame, or `None` if it is of another version or is cut short. One that does not
/// parse, such as a later release's, is left out.
pub(crate) fn parse(frame: &[u8]) -> Option<Vec<PeerMessage>> {
    let mut rest = frame.strip_prefix(&[PEER_VERSION])?;
    let mut messages = Vec::new();
    while !rest.is_empty() {
        let (length, after) = rest.split_first_chunk()?;
        let message;
        (message, rest) = after.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        match postcard::from_bytes(message) {
            Ok(message) => messages.push(message),
            Err(_) => tracing::error!("a peer's message is of an unknown format"),
        }
    }
    Some(messages)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_that_does_not_parse_takes_no_other_with_it() {
        let mut frames = Vec::new();
        (1..=3).for_each(|it| append(&mut frames, &PeerMessage::Clock(it)));
        // The second one's kind, which its time follows, becomes one that does not exist.
        let at = frames[0].len() - (frames[0].len() - 1) / 3 - 2;
        frames[0][at] = 100;
        let messages = parse(&frames[0]);
        assert!(matches!(
            messages.as_deref(),
            Some([PeerMessage::Clock(1), PeerMessage::Clock(3)])
        ));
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
