//! What a node knows of each peer, and what it has yet to send it.

use std::collections::BTreeMap;

use crate::frame::{Beat, Item, Sighting};
use crate::patience::Patience;
use crate::stored::Mark;
use crate::{Liveness, NodeId};

/// A frame is closed once it is this long.
const FRAME_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Links {
    pub peers: BTreeMap<NodeId, Peer>,
}

pub(crate) struct Peer {
    pub linked: bool,
    /// Its frames are of another version or cluster.
    pub foreign: bool,
    /// When its last frame on this link came.
    pub heard_ms: Option<u64>,
    /// How long it may stay quiet now, and what its own false alarms add to that.
    pub limit_ms: u64,
    pub patience: Patience,
    /// When it was last heard, if it has since been given up on a link that is still open.
    given_up: Option<u64>,
    /// It has been heard within the usual limit, which is what a witness goes by.
    pub is_prompt: bool,
    pub liveness: Liveness,
    /// When it last became up, or stopped being up.
    pub since_ms: u64,
    pub beat: Beat,
    /// A heartbeat has news for it, and should go at once.
    pub beat_due: bool,
    /// Something in the outbox is waited for.
    pub urgent: bool,
    /// It has been sent a frame since the last round of heartbeats, which is as good as one.
    pub spoken_to: bool,
    /// Its latest run, and the one before.
    pub latest: Option<Sighting>,
    pub earlier: Option<Sighting>,
    /// The bodies of the frames to send.
    pub outbox: Vec<Vec<u8>>,
}

impl Links {
    pub(crate) fn entry(&mut self, node: NodeId, now_ms: u64) -> &mut Peer {
        self.peers.entry(node).or_insert_with(|| Peer {
            linked: false,
            foreign: false,
            heard_ms: None,
            limit_ms: 0,
            patience: Patience::default(),
            given_up: None,
            is_prompt: false,
            liveness: Liveness::Down,
            since_ms: now_ms,
            beat: Beat::default(),
            beat_due: false,
            urgent: false,
            spoken_to: false,
            latest: None,
            earlier: None,
            outbox: Vec::new(),
        })
    }

    /// The peer, if it is up.
    pub(crate) fn up(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node).filter(|peer| peer.liveness == Liveness::Up)
    }

    /// Queues an item, unless the peer has gone quiet: nothing piles up behind a dead link.
    pub(crate) fn send(&mut self, to: NodeId, item: &Item) {
        if let Some(peer) = self.peers.get_mut(&to).filter(|peer| peer.heard_ms.is_some()) {
            peer.urgent |= !matches!(item, Item::Raft(_, message) if message.is_routine());
            peer.push(item);
        }
    }

    /// Sends the next heartbeats at once.
    pub(crate) fn beat_soon(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.beat_due = true);
    }

    /// This node may have missed a peer's whole run, so it can't vouch for any stop that it saw.
    pub(crate) fn forget_stops(&mut self) {
        for sighting in self.peers.values_mut().filter_map(|peer| peer.latest.as_mut()) {
            sighting.watched_stop = false;
        }
    }
}

impl Peer {
    pub(crate) fn push(&mut self, item: &Item) {
        let mut body = self
            .outbox
            .pop_if(|body| body.len() < FRAME_BYTES)
            .unwrap_or_else(|| Vec::with_capacity(2048));
        postcard::to_io(item, &mut body).expect("items always serialise");
        self.outbox.push(body);
    }

    /// Notes a frame, and says whether it is the first of a new run.
    pub(crate) fn hear(&mut self, mark: Mark, now_ms: u64) -> bool {
        self.beat_due |= self.heard_ms.replace(now_ms).is_none();
        if let Some(heard_ms) = self.given_up.take() {
            self.patience.learn(self.limit_ms, now_ms - heard_ms);
        }
        let before = self.latest.replace(Sighting { mark, watched_stop: false });
        let restarted = before.is_none_or(|before| before.mark.run != mark.run);
        if restarted {
            self.earlier = before;
            self.beat = Beat::default();
            self.beat_due = true;
        }
        restarted
    }

    pub(crate) fn close(&mut self) {
        if let Some(latest) = self.latest.as_mut().filter(|_| self.is_prompt) {
            latest.watched_stop = true;
        }
        self.linked = false;
        self.given_up = None;
        self.is_prompt = false;
        self.heard_ms = None;
        self.beat.hears = None;
        self.outbox.clear();
    }

    /// Works out its liveness, as seen by this node's `run`, which itself allows `own_ms` of silence.
    pub(crate) fn judge(&mut self, run: u32, now_ms: u64, usual_ms: u64, own_ms: u64) -> Liveness {
        if let Some(heard_ms) = self.heard_ms {
            self.limit_ms = self.patience.limit_ms(usual_ms).max(own_ms).max(self.beat.silence_ms);
            if now_ms - heard_ms >= self.limit_ms {
                self.given_up = self.heard_ms.take();
                self.beat.hears = None;
                self.beat_due = true;
            }
        }
        self.is_prompt = self.beat.hears == Some(run)
            && self.heard_ms.is_some_and(|heard_ms| now_ms - heard_ms < usual_ms);
        match self.linked {
            false => Liveness::Down,
            true if self.beat.hears == Some(run) => Liveness::Up,
            true => Liveness::Silent,
        }
    }
}
