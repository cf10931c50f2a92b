//! Has standbys take over: each is pushed the last moments, and all that follows.
//!
//! That only shows messages sooner. It makes no device current, so it may miss any entry or repeat it.
//! Each device still signs in and asks what has changed, but an idle one [rests](super::resting) first.
//!
//! When a node is lost, each standby takes over with its next news, or else in its turn. Those that have
//! just had news go first. So no message waits for idle devices. While it is only doubted, they have no turn.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use lanternpost_identity::AccountId;
use lanternpost_replica::ShardId;
use lanternpost_store::Placed;
use lanternpost_wire::{Body, FromNode, NodeId, Notice, Stored, encode};

use super::resting::{FEW, Resting};
use crate::{
    ConnId,
    gateway::{
        Context, presence,
        router::Router,
        sessions::{Check, Session, Sessions, Trust, User},
    },
};

/// How far back the last moments reach. A frozen node is noticed in a fraction of that.
const MOMENTS_MS: u64 = 1_500;
/// Short of a severe overload, a node had passed on all that came this long before it was seen to fail.
const HELD_BACK_MS: u64 = 10_000;
/// About the most that a worker keeps of them.
const MOST_BYTES: usize = 8 << 20;
/// What an entry counts for besides a message's ciphertext, and what any other entry does.
const MESSAGE_BYTES: usize = 1 << 10;
const OTHER_BYTES: usize = 8 << 10;
const SEAL_BYTES: usize = 1_200;

/// An entry that a standby of `reader` was not pushed.
struct Moment {
    at_ms: u64,
    reader: AccountId,
    /// Its shard, and its index there.
    at: (ShardId, u64),
    stored: Stored,
    /// The number of the reader's moment before this one.
    previous: Option<u64>,
    is_void: bool,
    /// Whether the next moment has the same entry, and so counts its bytes.
    is_shared: bool,
}

impl Moment {
    fn bytes(&self) -> usize {
        match &self.stored.entry.body {
            _ if self.is_shared && self.stored.seal.is_none() => size_of::<Self>(),
            _ if self.is_shared => size_of::<Self>() + SEAL_BYTES,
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
    most_bytes: usize,
    /// The nodes whose standbys here have taken over, and since when.
    lost: BTreeMap<NodeId, u64>,
    pub resting: Resting,
}

impl Takeovers {
    pub(super) fn within(bytes: usize) -> Self {
        Self { most_bytes: bytes.min(MOST_BYTES), ..Self::default() }
    }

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
        sessions.note_news(cx.now_ms, &reader);
        let Some(local) = sessions.local_mut(&reader) else { return };
        let previous = local.last_moment.replace(self.first + self.moments.len() as u64);
        let is_same = |it: &&mut Moment| Arc::ptr_eq(&it.stored.entry, &stored.entry);
        if let Some(last) = self.moments.back_mut().filter(is_same) {
            self.bytes -= last.bytes();
            last.is_shared = true;
            self.bytes += last.bytes();
        }
        let (at_ms, is_void, is_shared) = (cx.now_ms, false, false);
        let moment = Moment { at_ms, reader, at, stored, previous, is_void, is_shared };
        self.bytes += moment.bytes();
        self.moments.push_back(moment);
        self.sweep(cx.now_ms);
    }

    pub(super) fn sweep(&mut self, now_ms: u64) {
        self.resting.sweep(now_ms);
        while let Some(old) = self
            .moments
            .pop_front_if(|it| self.bytes > self.most_bytes || it.at_ms + MOMENTS_MS < now_ms)
        {
            self.bytes -= old.bytes();
            self.first += 1;
        }
    }

    /// These shards may have lost what is kept here.
    pub fn forget(&mut self, is_meant: impl Fn(ShardId) -> bool) {
        self.moments.iter_mut().for_each(|it| it.is_void |= is_meant(it.at.0));
    }

    /// Takes the nodes whose standbys are to take over with their next news.
    ///
    /// Returns the standbys of newly lost nodes that have news, in the order in which that came.
    pub fn avoid(
        &mut self,
        cx: &Context,
        sessions: &Sessions,
        lost: BTreeSet<NodeId>,
    ) -> Vec<ConnId> {
        self.lost.retain(|node, _| lost.contains(node));
        let new = BTreeSet::from_iter(lost.into_iter().filter(|it| !self.lost.contains_key(it)));
        self.lost.extend(new.iter().map(|node| (*node, cx.now_ms)));
        if new.is_empty() {
            return Vec::new();
        }
        let is_hit = |it: &Session| it.watches.is_some_and(|node| new.contains(&node));
        if sessions.watching(&new).nth(FEW).is_some() {
            self.resting.expect_crowd(cx.now_ms, self.lost.len());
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
        if self.lost_at_ms(sessions, conn).is_some() {
            self.begin(cx, sessions, router, conn);
        }
    }

    /// When the node that `conn` watches was lost, if it is.
    fn lost_at_ms(&self, sessions: &Sessions, conn: ConnId) -> Option<u64> {
        self.lost.get(&sessions.get(conn)?.watches?).copied()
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
        sessions.lose_track();
        let lost_at_ms = self.lost_at_ms(sessions, conn);
        let watched = sessions.get(conn).and_then(|it| it.watches);
        let Some(user) = sessions.user(conn).filter(is_ready) else { return };
        let shard = cx.cluster.shards().ok().map(|shards| user.account.shard(shards));
        let home = shard.and_then(|shard| presence::first_choice(shard, cx.cluster));
        (user.is_standing_by, user.is_displaced) = (false, lost_at_ms.is_some() || home != watched);
        let may_lack = user.news_ms + HELD_BACK_MS >= lost_at_ms.unwrap_or(cx.now_ms);
        user.turn_ms = self.resting.join(cx.now_ms, conn, may_lack);
        let wait_ms = user.turn_ms.map_or(0, |turn_ms| turn_ms - cx.now_ms);
        let (account, may_read) = (user.account, user.quarantine.is_none());
        sessions.announce(&account, cx.links);
        cx.notify(conn, Notice::TakenOver { wait_ms: wait_ms as u32 });
        if may_read && !sessions.is_suspended(&account) {
            let moment = |number: u64| self.moments.get(number.checked_sub(self.first)? as usize);
            let last = sessions.local_mut(&account).and_then(|it| moment(it.last_moment?));
            let news = Vec::from_iter(std::iter::successors(last, |it| moment(it.previous?)));
            let news = news.into_iter().rev().filter(|it| !it.is_void);
            news.for_each(|moment| push(cx, sessions, router, conn, moment));
        }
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
        sessions.push_if_allowed(
            cx,
            router,
            conn,
            moment.at,
            crate::Output::ToDevice { conn, frame },
        );
    }
}
