//! Invites devices back to a node that has returned, a few at a time.
//!
//! A device prefers the node that leads its account's shard, but hears which that is only as it signs
//! in. So one that has left a failed node would stay away for as long as its connection lasted.

use lanternpost_store::Placed;
use lanternpost_wire::{NodeId, Notice};

use crate::gateway::{
    Context,
    sessions::{Sessions, User},
};
use crate::{ConnId, view::ClusterView};

/// How long after a change of leader the first device is invited. A node's shards take 10 s to return.
const SETTLE_MS: u64 = 15_000;
/// The invitations are spread over this long, since each move costs a connect.
const SPREAD_MS: u64 = 60_000;
/// A few devices need not take that long.
const LONGEST_GAP_MS: u64 = 500;

#[derive(Debug)]
pub(super) struct Homes {
    /// Cores take turns to invite.
    core: u64,
    cores: u64,
    review_at_ms: Option<u64>,
    /// Connections that may be away from home, each with when to look at it, the earliest last.
    away: Vec<(u64, ConnId)>,
}

impl Homes {
    pub fn new((core, cores): (usize, usize)) -> Self {
        Self { core: core as u64, cores: cores as u64, review_at_ms: None, away: Vec::new() }
    }

    pub fn leader_changed(&mut self, now_ms: u64) {
        self.review_at_ms.get_or_insert(now_ms + SETTLE_MS);
    }

    pub fn sweep(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        while let Some((_, conn)) = self.away.pop_if(|(at_ms, _)| *at_ms <= cx.now_ms) {
            if let Some(user) = sessions.user(conn)
                && let Some(home) = new_home(user, cx.cluster)
            {
                user.home = Some(home);
                cx.notify(conn, Notice::Home(home));
            }
        }
        let is_due = |at_ms: &mut u64| *at_ms <= cx.now_ms && self.away.is_empty();
        if self.review_at_ms.take_if(is_due).is_some() {
            let away = sessions.matching(|session| {
                session.user.as_ref().is_some_and(|user| new_home(user, cx.cluster).is_some())
            });
            let (count, Homes { core, cores, .. }) = (away.len() as u64, &*self);
            let spread_ms = SPREAD_MS.min(count * cores * LONGEST_GAP_MS);
            let timed = |(nth, conn)| {
                (cx.now_ms + spread_ms * (nth * cores + core) / (count * cores), conn)
            };
            self.away = (0..count).rev().zip(away).map(timed).collect();
        }
    }
}

/// The device's home, if that is not the one that it was told. A leader that only stands in is none.
fn new_home(user: &User, cluster: ClusterView) -> Option<NodeId> {
    let shard = user.account.shard(cluster.shards().ok()?);
    let first = *cluster.map()?.placement.get(usize::from(shard))?.first()?;
    let is_news = user.takes_pushes() && user.home != Some(first);
    (is_news && cluster.leading_node(shard) == Some(first)).then_some(first)
}
