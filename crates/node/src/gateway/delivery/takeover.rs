//! Has standbys take over: each is pushed the last moments, and all that follows.
//!
//! That only shows messages sooner. It makes no device current, so it may miss any entry or repeat it.
//! Each device still signs in and asks what has changed, but an idle one is told to wait for its time.
//!
//! When a node is lost, each standby takes over with its next news, or else in its turn. Those that have
//! just had news go first. So no message waits for idle devices.

use std::collections::{BTreeSet, VecDeque};

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_wire::{Body, FromNode, NodeId, Notice, Stored, encode};

use crate::{
    ConnId,
    gateway::{
        Context,
        router::Router,
        sessions::{Check, Session, Sessions, Trust, User},
    },
};

/// How far back the last moments reach. A frozen node is noticed in a fraction of that.
const MOMENTS_MS: u64 = 1_500;
/// About the most that a core keeps of them.
const MOST_BYTES: usize = 8 << 20;
/// What an entry counts for besides a message's ciphertext, and what any other entry does.
const MESSAGE_BYTES: usize = 1 << 10;
const OTHER_BYTES: usize = 8 << 10;
/// Idle devices are told to sign in this far apart. With their new standbys, that takes about an eighth of a core.
const GAP_MS: u64 = 8;
/// So many are no crowd, and need not wait.
const FEW: u64 = 32;
/// A crowd also waits for the shards of the lost node to have new leaders.
const SETTLE_MS: u64 = 500;
/// A crowd that does not fit in this long is given the same times again.
const LONGEST_WAIT_MS: u64 = 20_000;

/// An entry that a standby of `reader` was not pushed.
struct Moment {
    at_ms: u64,
    reader: AccountId,
    /// Its shard, and its index there.
    at: (ShardId, u64),
    stored: Stored,
    /// The number of the reader's moment before this one.
    previous: Option<u64>,
}

impl Moment {
    fn bytes(&self) -> usize {
        match &self.stored.entry.body {
            Body::Message { ciphertext, .. } => MESSAGE_BYTES + ciphertext.len(),
            _ => OTHER_BYTES,
        }
    }
}

#[derive(Default)]
pub(crate) struct Takeovers {
    /// Oldest first.
    moments: VecDeque<Moment>,
    /// The number of the oldest.
    first: u64,
    bytes: usize,
    /// The nodes whose standbys here have taken over.
    lost: BTreeSet<NodeId>,
    /// When the device that was last told to wait is to sign in.
    last_turn_ms: u64,
}

impl Takeovers {
    /// Keeps an entry for `reader`, whose standbys take over first if they watch a node that is lost.
    pub(super) fn keep(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        router: &mut Router<impl From<Check>>,
        (reader, at): (AccountId, (ShardId, u64)),
        stored: Stored,
    ) {
        if !self.lost.is_empty() {
            for conn in sessions.conns_of(&reader) {
                self.begin_if_lost(cx, sessions, router, conn);
            }
        }
        let Some(local) = sessions.local_mut(&reader) else { return };
        let previous = local.last_moment.replace(self.first + self.moments.len() as u64);
        let moment = Moment { at_ms: cx.now_ms, reader, at, stored, previous };
        self.bytes += moment.bytes();
        self.moments.push_back(moment);
        self.sweep(cx.now_ms);
    }

    pub(super) fn sweep(&mut self, now_ms: u64) {
        while let Some(old) = self
            .moments
            .pop_front_if(|it| self.bytes > MOST_BYTES || it.at_ms + MOMENTS_MS < now_ms)
        {
            self.bytes -= old.bytes();
            self.first += 1;
        }
    }

    /// Some shard may have lost what is kept here.
    pub fn forget(&mut self) {
        self.first += self.moments.len() as u64;
        (self.moments, self.bytes) = Default::default();
    }

    /// Takes the nodes that devices should avoid. A node that is among them can't tell who has failed.
    ///
    /// Returns the standbys of newly lost nodes that have news, in the order in which that came.
    pub fn avoid(
        &mut self,
        cx: &Context,
        sessions: &Sessions,
        nodes: &BTreeSet<NodeId>,
    ) -> Vec<ConnId> {
        let lost = if nodes.contains(&cx.config.me) { BTreeSet::new() } else { nodes.clone() };
        let new = &lost - &self.lost;
        self.lost = lost;
        if new.is_empty() {
            return Vec::new();
        }
        let is_hit = |it: &Session| it.watches.is_some_and(|node| new.contains(&node));
        if sessions.all().filter(|it| is_hit(it)).nth(FEW as usize).is_some() {
            self.last_turn_ms = self.last_turn_ms.max(cx.now_ms + SETTLE_MS);
        }
        let readers = self.moments.iter().flat_map(|it| sessions.of(&it.reader));
        readers.map(|(conn, _)| conn).filter(|it| sessions.get(*it).is_some_and(is_hit)).collect()
    }

    /// As [`Self::begin`], if `conn` watches a node that is lost.
    pub fn begin_if_lost(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        router: &mut Router<impl From<Check>>,
        conn: ConnId,
    ) {
        if sessions.get(conn).and_then(|it| it.watches).is_some_and(|it| self.lost.contains(&it)) {
            self.begin(cx, sessions, router, conn);
        }
    }

    /// Has `conn` take over, if it stands by for a member.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        router: &mut Router<impl From<Check>>,
        conn: ConnId,
    ) {
        let is_ready = |it: &&mut User| it.is_standing_by && it.is_member() && !it.is_signing_in();
        let Some(user) = sessions.user(conn).filter(is_ready) else { return };
        let wait_ms = self.next_wait_ms(cx.now_ms);
        (user.is_standing_by, user.turn_ms) = (false, (wait_ms > 0).then_some(cx.now_ms + wait_ms));
        let (account, may_read) = (user.account, user.quarantine.is_none());
        sessions.announce(&account, cx.links);
        cx.notify(conn, Notice::TakenOver { wait_ms: wait_ms as u32 });
        if may_read && !sessions.is_suspended(&account) {
            let moment = |number: u64| self.moments.get(number.checked_sub(self.first)? as usize);
            let last = sessions.local_mut(&account).and_then(|it| moment(it.last_moment?));
            let news = Vec::from_iter(std::iter::successors(last, |it| moment(it.previous?)));
            news.into_iter().rev().for_each(|moment| push(cx, sessions, router, conn, moment));
        }
    }

    fn next_wait_ms(&mut self, now_ms: u64) -> u64 {
        let ahead_ms = match (self.last_turn_ms + GAP_MS).saturating_sub(now_ms) {
            ahead_ms if ahead_ms > LONGEST_WAIT_MS => SETTLE_MS,
            ahead_ms => ahead_ms,
        };
        self.last_turn_ms = now_ms + ahead_ms;
        if ahead_ms > FEW * GAP_MS { ahead_ms } else { 0 }
    }
}

fn push(
    cx: &mut Context,
    sessions: &mut Sessions,
    router: &mut Router<impl From<Check>>,
    conn: ConnId,
    moment: &Moment,
) {
    let frame = encode(&FromNode::Notice(Notice::Entry(moment.stored.clone())));
    cx.stats.pushes += 1;
    if sessions.user(conn).is_some_and(|user| user.trust == Trust::Watched) {
        cx.send(conn, frame);
    } else {
        sessions.push_if_allowed(cx, router, conn, moment.at, frame);
    }
}
