//! What a node knows of each peer, and what it has yet to send it.

use std::collections::BTreeMap;

use crate::frame::{Heartbeat, Item};
use crate::incarnation::Incarnation;
use crate::patience::Patience;
use crate::stored::Mark;
use crate::{Liveness, NodeId, Version};

/// A frame is closed once it is this long.
const FRAME_BYTES: usize = 1 << 20;
/// How many of a peer's incarnations are remembered. A run may end before it has heard of the last.
const INCARNATIONS: usize = 4;
/// A link that often stalls may be quiet for so many such stalls, up to so many times the usual limit.
const TAILS_PER_SILENCE: u64 = 6;
const MOST_FOR_NOISE: u64 = 3;

#[derive(Clone, Default)]
pub(crate) struct Links {
    pub peers: BTreeMap<NodeId, Peer>,
    /// Some peer's [heartbeat](Peer::heartbeat_due) may be due. Between ticks, only then are all looked at.
    pub has_news: bool,
}

#[derive(Clone)]
pub(crate) struct Peer {
    pub linked: bool,
    /// That link goes through a third node, so it still counts as missing.
    pub is_relayed_link: bool,
    /// Its frames are malformed, or of another cluster.
    pub foreign: bool,
    /// The newest version that both ends speak, once it has been heard.
    pub version: Option<Version>,
    /// When its last frame on this link came.
    pub heard_ms: Option<u64>,
    /// How long it may stay quiet now, and what its own false alarms add to that.
    pub limit_ms: u64,
    pub patience: Patience,
    /// The stalls that its link has every few seconds.
    pub tail_ms: u64,
    /// When it was last heard, if it has since been given up on a link that is still open.
    given_up: Option<u64>,
    pub liveness: Liveness,
    /// When it last became up or stopped being up, or its disk hung or went on.
    pub since_ms: u64,
    /// It has caught up since it last became up.
    pub has_caught_up: bool,
    /// For how long a working cluster has been without it, and when that was last added to.
    pub missed_ms: u64,
    missed_at_ms: u64,
    pub heartbeat: Heartbeat,
    /// A heartbeat has news for it, and should go at once.
    pub heartbeat_due: bool,
    /// It has been sent a frame since the last round of heartbeats, which is as good as one.
    pub spoken_to: bool,
    /// Its latest run, and how many writes its earlier runs reached in its last few incarnations.
    pub latest: Option<(Incarnation, Mark)>,
    pub earlier: Vec<(Incarnation, u64)>,
    /// It has been sent all that this node knows of incarnations.
    pub has_incarnation_table: bool,
}

impl Links {
    pub(crate) fn entry(&mut self, node: NodeId, now_ms: u64) -> &mut Peer {
        self.peers.entry(node).or_insert_with(|| Peer {
            linked: false,
            is_relayed_link: false,
            foreign: false,
            version: None,
            heard_ms: None,
            limit_ms: 0,
            patience: Patience::default(),
            tail_ms: 0,
            given_up: None,
            liveness: Liveness::Down,
            since_ms: now_ms,
            has_caught_up: false,
            missed_ms: 0,
            missed_at_ms: now_ms,
            heartbeat: Heartbeat::default(),
            heartbeat_due: false,
            spoken_to: false,
            latest: None,
            earlier: Vec::new(),
            has_incarnation_table: false,
        })
    }

    /// The peer, if it is up.
    pub(crate) fn up(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node).filter(|peer| peer.liveness == Liveness::Up)
    }

    /// Sends the next heartbeats at once.
    pub(crate) fn heartbeat_soon(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.heartbeat_due = true);
        self.has_news = true;
    }
}

impl Peer {
    /// Notes a frame, and says whether it is the first of a new run.
    pub(crate) fn hear(&mut self, incarnation: Incarnation, mark: Mark, now_ms: u64) -> bool {
        self.heartbeat_due |= self.heard_ms.replace(now_ms).is_none();
        if let Some(heard_ms) = self.given_up.take() {
            self.patience.learn(self.limit_ms, now_ms - heard_ms);
        }
        let before = self.latest.replace((incarnation, mark));
        let restarted = before.is_none_or(|(_, before)| before.run != mark.run);
        if restarted {
            if let Some((incarnation, mark)) = before {
                self.earlier.retain(|(known, _)| *known != incarnation);
                self.earlier.truncate(INCARNATIONS - 1);
                self.earlier.insert(0, (incarnation, mark.writes));
            }
            self.heartbeat = Heartbeat::default();
            self.heartbeat_due = true;
        }
        restarted
    }

    /// Whether it is up, and its disk takes writes.
    pub(crate) fn is_working(&self) -> bool {
        self.liveness == Liveness::Up && !self.heartbeat.disk_hung
    }

    /// Adds the time since the last call to its absence, if that time `counts`.
    pub(crate) fn time_absence(&mut self, now_ms: u64, counts: bool) {
        let passed_ms = now_ms - std::mem::replace(&mut self.missed_at_ms, now_ms);
        let missed_ms = self.missed_ms + if counts { passed_ms } else { 0 };
        self.missed_ms = if self.is_working() { 0 } else { missed_ms.min(now_ms - self.since_ms) };
    }

    /// Whether it has raised no false alarm of late, and is no shorter of time than this node,
    /// which allows `usual_ms` of silence in calm and `own_ms` now.
    pub(crate) fn is_steady(&self, usual_ms: u64, own_ms: u64) -> bool {
        let calm_ms = usual_ms.max(self.heartbeat.usual_silence_ms);
        self.patience.limit_ms(usual_ms) <= calm_ms
            && self.heartbeat.silence_ms <= calm_ms.max(own_ms)
    }

    pub(crate) fn close(&mut self) {
        self.linked = false;
        self.dismiss();
    }

    /// Stops hearing the process at the other end, until it next says something that counts.
    pub(crate) fn dismiss(&mut self) {
        self.given_up = None;
        self.heard_ms = None;
        self.heartbeat.hears = None;
    }

    /// Counts it as silent from now on, if it was heard.
    pub(crate) fn give_up(&mut self) {
        if let Some(heard_ms) = self.heard_ms.take() {
            (self.given_up, self.heartbeat.hears, self.heartbeat_due) =
                (Some(heard_ms), None, true);
        }
    }

    /// How long it may stay quiet, if this node is not late itself.
    pub(crate) fn allowed_ms(&self, usual_ms: u64) -> u64 {
        let for_noise_ms = (TAILS_PER_SILENCE * self.tail_ms).min(MOST_FOR_NOISE * usual_ms);
        self.patience.limit_ms(usual_ms).max(self.heartbeat.silence_ms).max(for_noise_ms)
    }

    /// Works out its liveness, as seen by this node's `run`, which itself allows `own_ms` of silence.
    pub(crate) fn judge(&mut self, run: u32, now_ms: u64, usual_ms: u64, own_ms: u64) -> Liveness {
        if let Some(heard_ms) = self.heard_ms {
            self.limit_ms = self.allowed_ms(usual_ms).max(own_ms);
            if now_ms - heard_ms >= self.limit_ms {
                self.give_up();
            }
        }
        match self.linked {
            false => Liveness::Down,
            true if self.heartbeat.hears == Some(run) => Liveness::Up,
            true => Liveness::Silent,
        }
    }
}

#[derive(Default)]
pub(crate) struct Outboxes {
    by_peer: BTreeMap<NodeId, Outbox>,
    /// Those in which something is waited for.
    pub urgent: Vec<NodeId>,
}

/// The bodies of the frames to send to one peer.
#[derive(Default)]
pub(crate) struct Outbox {
    pub live: Vec<Vec<u8>>,
    pub bulk: Vec<Vec<u8>>,
    /// Something in it is waited for.
    pub urgent: bool,
}

impl Outboxes {
    pub(crate) fn of(&mut self, peer: NodeId) -> &mut Outbox {
        self.by_peer.entry(peer).or_default()
    }

    /// Queues an item, unless the peer has gone quiet: nothing piles up behind a dead link.
    pub(crate) fn send(&mut self, links: &Links, to: NodeId, item: &Item) {
        if links.peers.get(&to).is_some_and(|peer| peer.heard_ms.is_some()) {
            let outbox = self.by_peer.entry(to).or_default();
            if !item.is_routine() && !std::mem::replace(&mut outbox.urgent, true) {
                self.urgent.push(to);
            }
            outbox.push(item);
        }
    }

    pub(crate) fn forget(&mut self, peer: NodeId) {
        self.by_peer.get_mut(&peer).into_iter().for_each(Outbox::forget);
    }

    pub(crate) fn forget_all(&mut self) {
        self.by_peer.values_mut().for_each(Outbox::forget);
    }
}

impl Outbox {
    pub(crate) fn push(&mut self, item: &Item) {
        let bodies = if item.is_bulk() { &mut self.bulk } else { &mut self.live };
        let open = bodies.pop_if(|body| body.len() < FRAME_BYTES);
        let mut body = open.unwrap_or_else(|| Vec::with_capacity(2048));
        lanternpost_cbor::append(&mut body, item);
        bodies.push(body);
    }

    fn forget(&mut self) {
        self.live.clear();
        self.bulk.clear();
    }
}
