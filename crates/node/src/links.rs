//! What gateways say to each other, batched for each link. A node talks to itself the same way.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use lanternpost_replica::{Fate, Refusal, ShardId};
use lanternpost_store::{Query, Reply};
use lanternpost_wire::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Channel, Output, feed::Delivery};

/// The first byte of a gateway's frame. Messages follow it back to back.
const PEER_VERSION: u8 = 1;
/// A frame is closed once it is this long.
const FRAME_BYTES: usize = 1 << 20;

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
}

impl PeerMessage {
    /// Whether some released version can't parse it. Such a node drops the frame, so the message
    /// gets one to itself. That goes for a new kind of query, reply or news too.
    fn is_addition(&self) -> bool {
        match self {
            Self::Ask { .. }
            | Self::Answer { .. }
            | Self::Presence { .. }
            | Self::Follow { .. }
            | Self::Unfollow { .. }
            | Self::Feed { .. } => false,
            Self::Clock(_) | Self::VotedClock(_) => true,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum News {
    /// What the follower's accounts should get of the command at `index`.
    Change { index: u64, delivery: Delivery },
    /// Nothing else up to this index concerns the follower.
    Progress(u64),
    /// The feed starts after this index, which is not where it was asked to.
    Gap(u64),
    /// The sender has no replica to feed from.
    Ended,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Barrier {
    /// Only a leader answers, once it has heard from a majority.
    With,
    /// Any replica answers.
    Without,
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
}

#[derive(Debug, Default)]
struct Link {
    number: u64,
    frames: Vec<Vec<u8>>,
    /// Whether the last frame takes no more.
    is_closed: bool,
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

    /// Drops the message if there is no link.
    pub fn send(&mut self, to: NodeId, message: PeerMessage) {
        if to == self.me {
            self.own.push_back(message);
        } else if let Some(link) = self.open.get_mut(&to) {
            link.push(&message);
        }
    }

    pub fn broadcast(&mut self, message: PeerMessage) {
        self.open.values_mut().for_each(|link| link.push(&message));
        self.own.push_back(message);
    }

    pub fn asker(&self, node: NodeId, ticket: u64) -> Asker {
        Asker { node, link: self.open.get(&node).map_or(0, |link| link.number), ticket }
    }

    pub fn answer(&mut self, asker: Asker, ended: Ended) {
        if self.asker(asker.node, asker.ticket).link == asker.link {
            self.send(asker.node, PeerMessage::Answer { ticket: asker.ticket, ended });
        }
    }

    pub fn next_own(&mut self) -> Option<PeerMessage> {
        self.own.pop_front()
    }

    pub fn flush(&mut self, outputs: &mut VecDeque<Output>) {
        for (&to, link) in &mut self.open {
            let urgent = std::mem::take(&mut link.urgent);
            let send = |frame: Vec<u8>| Output::ToPeer {
                to,
                channel: Channel::Gateway,
                frame: frame.into(),
                urgent,
            };
            outputs.extend(link.frames.drain(..).map(send));
        }
    }
}

impl Link {
    fn push(&mut self, message: &PeerMessage) {
        // These matter only to what follows them on the link, or can wait.
        self.urgent |= !matches!(
            message,
            PeerMessage::Presence { .. }
                | PeerMessage::Clock(_)
                | PeerMessage::Feed { news: News::Progress(_), .. }
        );
        let goes_alone = message.is_addition();
        let may_join = !std::mem::replace(&mut self.is_closed, goes_alone) && !goes_alone;
        let last = self.frames.pop_if(|frame| may_join && frame.len() < FRAME_BYTES);
        let frame = last.unwrap_or_else(|| {
            let mut frame = Vec::with_capacity(2048);
            frame.push(PEER_VERSION);
            frame
        });
        self.frames
            .push(postcard::to_extend(message, frame).expect("messages serialise to memory"));
    }
}

/// The messages in a frame, or `None` if it is of another version or does not parse.
pub(crate) fn parse(frame: &[u8]) -> Option<Vec<PeerMessage>> {
    let mut rest = frame.strip_prefix(&[PEER_VERSION])?;
    let mut messages = Vec::new();
    while !rest.is_empty() {
        let message;
        (message, rest) = postcard::take_from_bytes(rest).ok()?;
        messages.push(message);
    }
    Some(messages)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_that_older_nodes_do_not_know_shares_its_frame_with_no_other() {
        let (mut links, mut outputs) = (Links::new(1), VecDeque::new());
        links.up(2);
        links.send(2, PeerMessage::Clock(1));
        links.send(2, PeerMessage::VotedClock(2));
        links.send(2, PeerMessage::Unfollow { shard: 3 });
        links.send(2, PeerMessage::Unfollow { shard: 4 });
        links.flush(&mut outputs);
        let counts = outputs.iter().map(|output| match output {
            Output::ToPeer { frame, .. } => parse(frame).map(|messages| messages.len()),
            _ => None,
        });
        assert_eq!(counts.collect::<Vec<_>>(), [Some(1), Some(1), Some(2)]);
    }
}
