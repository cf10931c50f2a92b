//! Invites devices back to a node that has returned, as fast as that node takes them.
//!
//! A device prefers the node that leads its account's shard, but hears which that is only as it signs
//! in. So one that has left a failed node would stay away for as long as its connection lasted.
//!
//! A device hangs up here once its home has taken it. So few invitations are open at once, and a home
//! that is slow slows them down without having to say so.

use std::collections::{BTreeMap, VecDeque};

use lanternpost_replica::{Liveness, ShardId};
use lanternpost_store::Placed;
use lanternpost_wire::{NodeId, Notice};

use super::avoid::Avoid;
use crate::gateway::{
    Context,
    presence::is_well,
    sessions::{Sessions, User},
};
use crate::{ConnId, view::ClusterView};

/// For this long after a node or a leader has changed, it looks this often for devices that are away.
const WATCH_MS: u64 = 30_000;
const REVIEW_MS: u64 = 500;
/// As many invitations may be open as are sent in this long, or else the least number.
const WINDOW_MS: u64 = 300;
const LEAST_WINDOW: u64 = 4;
/// A device that is still here after this long is busy, or can't reach its home.
const LAPSE_MS: u64 = 2_000;
/// It is invited again this much later, since it may have given up.
const AGAIN_MS: u64 = 10_000;
/// A node with few devices of its own can't tell its share, and takes no more than this.
const MOST_SHARE: f64 = 0.5;
/// Invitations that were not sent for longer than this are not made up for.
const BURST_MS: u64 = 20;

#[derive(Debug, Default)]
pub(super) struct Homes {
    watch_until_ms: u64,
    review_at_ms: u64,
    ways: BTreeMap<NodeId, Way>,
    /// The invitations that have lapsed, each with when it may be repeated.
    lapsed: VecDeque<(ConnId, u64)>,
    /// Each shard's home at the last look, and whether that led it.
    homes: Vec<Option<(NodeId, bool)>>,
    /// How many devices have a home that is up, but still rest, or wait for it to lead their shard again.
    early: usize,
    /// How many are at home here.
    residents: u64,
}

/// The devices that are to move to one node.
#[derive(Debug, Default)]
struct Way {
    uninvited: VecDeque<ConnId>,
    /// Each with when that lapses.
    invited: Vec<(ConnId, u64)>,
    next_us: u64,
    /// How many have been invited in all.
    sent: u64,
}

impl Homes {
    /// A node has come or gone, or a shard has another leader.
    pub fn stir(&mut self, now_ms: u64) {
        self.watch_until_ms = now_ms + WATCH_MS;
    }

    /// How many devices are soon to move from here to their homes.
    pub fn away(&self) -> usize {
        let on_way = self.ways.values().map(|it| it.uninvited.len() + it.invited.len());
        self.early + on_way.sum::<usize>()
    }

    /// Looks for devices that are away, if that is due. Returns whether any are to be invited.
    pub fn sweep(&mut self, cx: &mut Context, sessions: &mut Sessions) -> bool {
        if cx.now_ms >= self.watch_until_ms {
            (self.early, self.lapsed) = Default::default();
        } else if cx.now_ms >= self.review_at_ms {
            self.review_at_ms = cx.now_ms + REVIEW_MS;
            self.review(cx, sessions);
        }
        !self.ways.is_empty()
    }

    /// Invites those whose turn has come, and returns whether any are still on their way.
    ///
    /// Homes that return together, as a zone's do, share the pace of one.
    pub fn invite(&mut self, cx: &mut Context, sessions: &mut Sessions, avoid: &mut Avoid) -> bool {
        let homes = self.ways.len() as u64;
        self.ways.retain(|home, way| {
            way.invited.retain(|(conn, _)| sessions.get(*conn).is_some());
            let lapsed = way.invited.extract_if(.., |(_, at_ms)| *at_ms <= cx.now_ms);
            self.lapsed.extend(lapsed.map(|(conn, _)| (conn, cx.now_ms + AGAIN_MS)));
            way.invite(cx, sessions, avoid, *home, homes * way.gap_us(cx, self.residents));
            !way.uninvited.is_empty() || !way.invited.is_empty()
        });
        !self.ways.is_empty()
    }

    fn review(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        let (cluster, me) = (cx.cluster, cx.config.me);
        self.ways.values_mut().for_each(|way| way.uninvited.clear());
        self.early = 0;
        while let Some((conn, _)) = self.lapsed.pop_front_if(|(_, at_ms)| *at_ms <= cx.now_ms) {
            sessions.user(conn).into_iter().for_each(|user| user.home = None);
        }
        let Ok(shards) = cluster.shards() else { return };
        let homes = Vec::from_iter((0..shards).map(|shard| home_of_shard(shard, cluster)));
        let before = std::mem::replace(&mut self.homes, homes);
        // Sessions are read only where there may be something to do, since they are many and far apart.
        let may_move = |(shard, now): (usize, &Option<(NodeId, bool)>)| {
            let is_elsewhere = |(home, _)| home != me && cluster.liveness(home) == Liveness::Up;
            before.get(shard) != Some(now) || now.is_some_and(is_elsewhere)
        };
        let may_move = Vec::from_iter(self.homes.iter().enumerate().map(may_move));
        let (mut residents, mut conns) = (0, Vec::new());
        for (account, own) in sessions.served() {
            let shard = usize::from(account.shard(shards));
            residents += self.homes[shard].filter(|it| it.0 == me).map_or(0, |_| own.len() as u64);
            conns.extend(own.iter().filter(|_| may_move[shard]));
        }
        self.residents = residents;
        conns.sort_unstable();
        for conn in conns {
            let Some(user) = sessions.user(conn) else { continue };
            match home_of(user, cluster) {
                // It signs in here first, where the inbox can answer it.
                Some((home, true)) if user.turn_ms.is_some() => {
                    self.early += usize::from(home != me)
                }
                Some((home, true)) if user.home == Some(home) => {}
                Some((home, true)) if home == me => tell(cx, user, conn, home),
                Some((home, true)) => self.ways.entry(home).or_default().uninvited.push_back(conn),
                Some((home, false)) => {
                    // It may have signed in here just before that node gave the shard up.
                    user.home.take_if(|told| *told == home && home != me);
                    // A demoted node may lead nothing for as long as it runs.
                    self.early += usize::from(home != me && is_well(home, cluster));
                }
                None => {}
            }
        }
    }
}

impl Way {
    /// Other nodes invite too, so this one has only a share of the home's rate. That is its share of the
    /// home's devices, of which each worker has about as many as there are `residents` here.
    fn gap_us(&self, cx: &Context, residents: u64) -> u64 {
        let nodes = cx.cluster.map().into_iter().flat_map(|map| map.nodes.values());
        let senders = nodes.filter(|it| it.state.is_in_cluster()).count().max(2) as f64 - 1.0;
        let share = (self.sent + self.uninvited.len() as u64) as f64 / residents.max(1) as f64;
        let per_s = f64::from(cx.config.limits.moves_per_s.max(1))
            * share.min(MOST_SHARE).max(1.0 / senders);
        (1e6 / per_s).max(1.0) as u64
    }

    fn invite(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        avoid: &mut Avoid,
        home: NodeId,
        gap_us: u64,
    ) {
        let window = (WINDOW_MS * 1_000 / gap_us).max(LEAST_WINDOW) as usize;
        self.next_us = self.next_us.max(cx.now_ms.saturating_sub(BURST_MS) * 1_000);
        while self.next_us < cx.now_ms * 1_000
            && !avoid.names(home)
            && self.invited.len() < window
            && let Some(conn) = self.uninvited.pop_front()
        {
            // It may not have heard yet that its home is no longer to be avoided.
            avoid.advise(cx, sessions, conn);
            if let Some(user) = sessions.user(conn)
                && home_of(user, cx.cluster) == Some((home, true))
            {
                // A home that has restarted can answer only a cursor from after that.
                if cx.cluster.active_version() >= lanternpost_wire::TAKEOVER_VERSION {
                    cx.notify(conn, Notice::RenewCursor);
                }
                tell(cx, user, conn, home);
                self.invited.push((conn, cx.now_ms + LAPSE_MS));
                (self.next_us, self.sent) = (self.next_us + gap_us, self.sent + 1);
            }
        }
    }
}

fn tell(cx: &mut Context, user: &mut User, conn: ConnId, home: NodeId) {
    user.home = Some(home);
    cx.notify(conn, Notice::Home(home));
}

/// A member's home, and whether that leads its shard. A leader that only stands in is no home.
fn home_of(user: &User, cluster: ClusterView) -> Option<(NodeId, bool)> {
    let shard = user.account.shard(cluster.shards().ok()?);
    home_of_shard(shard, cluster).filter(|_| user.takes_pushes())
}

fn home_of_shard(shard: ShardId, cluster: ClusterView) -> Option<(NodeId, bool)> {
    let first = *cluster.map()?.placement.get(usize::from(shard))?.first()?;
    Some((first, cluster.leading_node(shard) == Some(first)))
}
