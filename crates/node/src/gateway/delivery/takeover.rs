//! Has standbys take over: each is pushed the last moments, and all that follows.
//!
//! That only shows messages sooner. It makes no device current, so it may miss any entry or repeat it.
//! Each device still signs in and asks what has changed, but an idle one is told to wait for its time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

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
/// Idle devices are told to sign in this far apart. That takes about a quarter of a core.
const GAP_MS: u64 = 2;
/// So many are no crowd, and need not wait.
const FEW: u64 = 32;
/// A crowd also waits for the shards of the lost node to have new leaders.
const SETTLE_MS: u64 = 500;
const LONGEST_WAIT_MS: u64 = 20_000;

/// An entry that a standby of `reader` was not pushed.
struct Moment {
    at_ms: u64,
    reader: AccountId,
    /// Its shard, and its index there.
    at: (ShardId, u64),
    stored: Stored,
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
    bytes: usize,
    /// The nodes whose standbys here have taken over.
    lost: BTreeSet<NodeId>,
    /// When the device that was last told to wait is to sign in, but for [`SETTLE_MS`].
    last_turn_ms: u64,
}

impl Takeovers {
    pub(super) fn keep(
        &mut self,
        now_ms: u64,
        reader: AccountId,
        at: (ShardId, u64),
        stored: Stored,
    ) {
        let moment = Moment { at_ms: now_ms, reader, at, stored };
        self.bytes += moment.bytes();
        self.moments.push_back(moment);
        self.sweep(now_ms);
    }

    pub(super) fn sweep(&mut self, now_ms: u64) {
        while let Some(old) = self
            .moments
            .pop_front_if(|it| self.bytes > MOST_BYTES || it.at_ms + MOMENTS_MS < now_ms)
        {
            self.bytes -= old.bytes();
        }
    }

    /// Some shard may have lost what is kept here.
    pub fn forget(&mut self) {
        (self.moments, self.bytes) = Default::default();
    }

    /// Takes the nodes that devices should avoid. A node that is among them can't tell who has failed.
    pub fn avoid(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        router: &mut Router<impl From<Check>>,
        nodes: &BTreeSet<NodeId>,
    ) {
        let lost = if nodes.contains(&cx.config.me) { BTreeSet::new() } else { nodes.clone() };
        let new = &lost - &self.lost;
        self.lost = lost;
        if !new.is_empty() {
            let conns =
                sessions.matching(|it: &Session| it.watches.is_some_and(|it| new.contains(&it)));
            self.begin(cx, sessions, router, conns);
        }
    }

    /// Has those of `conns` take over that stand by for a member. Those with news go first.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        router: &mut Router<impl From<Check>>,
        mut conns: Vec<ConnId>,
    ) {
        conns.retain(|conn| {
            let user = sessions.user(*conn).filter(|it| it.is_member() && !it.is_signing_in());
            user.is_some_and(|it| std::mem::take(&mut it.is_standing_by))
        });
        let news = self.news(sessions, &conns);
        conns.sort_by_key(|conn| !news.contains_key(conn));
        let is_crowd = conns.len() as u64 > FEW;
        for conn in conns {
            if let Some(&mut User { account, .. }) = sessions.user(conn) {
                sessions.announce(&account, cx.links);
            }
            self.last_turn_ms =
                (self.last_turn_ms + GAP_MS).clamp(cx.now_ms, cx.now_ms + LONGEST_WAIT_MS);
            let ahead_ms = self.last_turn_ms - cx.now_ms;
            let wait_ms =
                if is_crowd || ahead_ms > FEW * GAP_MS { SETTLE_MS + ahead_ms } else { 0 };
            cx.notify(conn, Notice::TakenOver { wait_ms: wait_ms as u32 });
            let moments = news.get(&conn).into_iter().flatten().map(|nth| &self.moments[*nth]);
            moments.for_each(|moment| push(cx, sessions, router, conn, moment));
        }
    }

    /// The last moments of each of `conns` that has any, by their places in the queue.
    fn news(&self, sessions: &mut Sessions, conns: &[ConnId]) -> BTreeMap<ConnId, Vec<usize>> {
        let mut readers = BTreeMap::<_, Vec<_>>::new();
        for &conn in conns {
            if let Some(user) = sessions.user(conn).filter(|it| it.quarantine.is_none()) {
                readers.entry(user.account).or_default().push(conn);
            }
        }
        readers.retain(|account, _| !sessions.is_suspended(account));
        let mut news = BTreeMap::<_, Vec<_>>::new();
        for (nth, moment) in self.moments.iter().enumerate() {
            for &conn in readers.get(&moment.reader).into_iter().flatten() {
                news.entry(conn).or_default().push(nth);
            }
        }
        news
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
