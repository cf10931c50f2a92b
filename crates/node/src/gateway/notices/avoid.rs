//! Tells devices which nodes to avoid.
//!
//! All hear of a node that is lost. Of one that is doubted, only those hear who could use it: the standbys
//! that watch it, new connections, and its own callers. No one else gives up a connection for it.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use lanternpost_replica::Liveness;
use lanternpost_wire::{Answer, FromNode, NodeId, Notice, encode};

use crate::{
    ConnId,
    gateway::{
        Context,
        fitness::Unfit,
        sessions::{Session, Sessions},
    },
};

/// The list is repeated this often to those who should have left, and still have not.
const REPEAT_MS: u64 = 10_000;
/// News that is not urgent is spread over this many sweeps, or over more if it would come faster than this.
const SWEEPS_TO_TELL: usize = 20;
const MOST_PER_SWEEP: usize = 320;
/// A node's urgent news goes to so many devices in the time of one's move. That takes a quarter of one worker.
const URGENT_PER_MOVE: u64 = 32;
/// After those with news and so many more, it goes to a quarter as many. Such a crowd comes through fronts, which have it wait.
const QUICKLY_TOLD: usize = 2_000;

#[derive(Debug, Default)]
pub(super) struct Avoid {
    unfit: Unfit,
    /// How often this node's place in the list has been worth saying again.
    repeats: u64,
    repeat_at_ms: u64,
    /// The list that all devices were last sent.
    told_to_all: BTreeSet<NodeId>,
    untold: Vec<ConnId>,
    told_per_sweep: usize,
    /// Those who must move or need not after all, and when the next of them are told.
    urgent: Vec<ConnId>,
    /// Those who go before them, since they have news.
    hurried: Vec<ConnId>,
    urgent_at_us: u64,
    /// How many more are told at the full pace.
    quick: usize,
    /// The node's, which share its paces.
    workers: usize,
}

impl Avoid {
    pub fn new(workers: usize) -> Self {
        Self { workers, ..Self::default() }
    }

    /// Makes `conn` a standby for its device's connection to `watched`. That needs no sign-in: it
    /// gets nothing that a guest does not, only sooner.
    pub fn stand_by(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        conn: ConnId,
        call: u64,
        watched: NodeId,
    ) {
        if sessions.get(conn).is_none() {
            return;
        }
        sessions.set_watched(conn, Some(watched));
        cx.stats.calls += 1;
        self.tell_all_of_it(cx, sessions, conn);
        let frame = encode(&FromNode::Answer { id: call, result: Ok(Answer::Done) });
        cx.send(conn, frame);
    }

    pub fn names(&self, node: NodeId) -> bool {
        self.unfit.lost.contains(&node) || self.unfit.doubted.contains(&node)
    }

    pub fn is_doubted(&self, node: NodeId) -> bool {
        self.unfit.doubted.contains(&node)
    }

    /// Names the lost nodes, and a doubted one that the connection watches, or already knows to be this one.
    pub fn advise(&self, cx: &mut Context, sessions: &mut Sessions, conn: ConnId) {
        let Some(session) = sessions.get_mut(conn) else { return };
        let concerns = [session.watches, session.avoids_this_node.then_some(cx.config.me)];
        let doubted = self.unfit.doubted.iter().filter(|node| concerns.contains(&Some(**node)));
        self.tell(cx, conn, session, doubted.copied());
    }

    /// Names all doubted nodes too.
    pub fn tell_all_of_it(&self, cx: &mut Context, sessions: &mut Sessions, conn: ConnId) {
        if let Some(session) = sessions.get_mut(conn) {
            self.tell(cx, conn, session, self.unfit.doubted.iter().copied());
        }
    }

    /// Sends the list with these `doubted` nodes, unless the connection has it.
    fn tell(
        &self,
        cx: &mut Context,
        conn: ConnId,
        session: &mut Session,
        doubted: impl IntoIterator<Item = NodeId>,
    ) {
        let mut nodes = Vec::from_iter(self.unfit.lost.iter().copied().chain(doubted));
        nodes.sort_unstable();
        session.avoids_this_node = nodes.contains(&cx.config.me);
        let said = (&nodes, session.avoids_this_node.then_some(self.repeats));
        let digest = if nodes.is_empty() { 0 } else { FixedState::default().hash_one(said) | 1 };
        if std::mem::replace(&mut session.avoids, digest) != digest {
            cx.notify(conn, Notice::Avoid(nodes));
        }
    }

    /// Takes the latest judgement, and finds those to whom it is [urgent](Self::next_urgent).
    pub fn update(&mut self, cx: &mut Context, sessions: &mut Sessions, unfit: Unfit) {
        let (me, now_ms) = (cx.config.me, cx.now_ms);
        let repeats = unfit.lost.contains(&me) && now_ms >= self.repeat_at_ms;
        if unfit == self.unfit && !repeats {
            return;
        }
        let before = std::mem::replace(&mut self.unfit, unfit);
        let Unfit { lost, doubted } = &self.unfit;
        let changed = &(lost ^ &before.lost) | &(&self.unfit.blamed_by(me) ^ &before.blamed_by(me));
        // A process that dies closes its connections. Otherwise only this tells a device that its
        // standby is gone.
        let concerns_all =
            lost.difference(&before.lost).any(|node| cx.cluster.liveness(*node) != Liveness::Down);
        // Devices must hear that a zone is back, or their standbys would go on avoiding it.
        let is_back = !self.told_to_all.is_subset(lost);
        self.repeats += u64::from(repeats);
        self.quick = QUICKLY_TOLD / self.workers;
        self.repeat_at_ms = now_ms + REPEAT_MS;
        let mut concerned = match changed.contains(&me) {
            true => sessions.matching(|_| true),
            false => sessions.watching(&changed).collect(),
        };
        if before.doubted.contains(&me) && !doubted.contains(&me) {
            concerned.extend(sessions.matching(|it| it.avoids_this_node));
        }
        // A node that all should leave has no better use for its time.
        if lost.contains(&me) {
            concerned.into_iter().for_each(|conn| self.advise(cx, sessions, conn));
        } else {
            self.urgent.extend(concerned);
            self.urgent.sort_unstable();
            self.urgent.dedup();
        }
        if concerns_all || is_back || repeats {
            self.told_to_all = lost.clone();
            self.untold = sessions.matching(|session| is_back || session.watches.is_none());
            let most = if repeats { usize::MAX } else { MOST_PER_SWEEP.div_ceil(self.workers) };
            self.told_per_sweep = self.untold.len().div_ceil(SWEEPS_TO_TELL).min(most);
        }
    }

    /// Puts `conns` ahead of the others, with the last of them first.
    pub fn hurry(&mut self, conns: Vec<ConnId>) {
        self.quick += conns.len();
        self.hurried.extend(conns);
    }

    /// The next who is to be [advised](Self::advise), if that is due, and whether its device is to move.
    pub fn next_urgent(&mut self, cx: &Context, sessions: &Sessions) -> Option<(ConnId, bool)> {
        for conns in [&mut self.hurried, &mut self.urgent] {
            while conns.pop_if(|conn| sessions.get(*conn).is_none()).is_some() {}
        }
        self.urgent_at_ms().filter(|at_ms| *at_ms <= cx.now_ms)?;
        let per_s = URGENT_PER_MOVE * u64::from(cx.config.limits.moves_per_s.max(1));
        let per_s = if self.quick > 0 { per_s } else { per_s / 4 };
        self.quick = self.quick.saturating_sub(1);
        let gap_us = self.workers as u64 * 1_000_000 / per_s;
        self.urgent_at_us = self.urgent_at_us.max(cx.now_ms * 1_000) + gap_us;
        let is_lost = |conn| {
            sessions
                .get(conn)
                .and_then(|it| it.watches)
                .is_some_and(|it| self.unfit.lost.contains(&it))
        };
        let hurried = self.hurried.pop().map(|conn| (conn, true));
        hurried.or_else(|| self.urgent.pop().map(|conn| (conn, is_lost(conn))))
    }

    pub fn urgent_at_ms(&self) -> Option<u64> {
        (self.urgent.len() + self.hurried.len() > 0).then_some(self.urgent_at_us / 1_000)
    }

    pub fn sweep(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        let Avoid { untold, told_per_sweep, .. } = self;
        let told = untold.split_off(untold.len().saturating_sub(*told_per_sweep));
        told.into_iter().for_each(|conn| self.advise(cx, sessions, conn));
    }
}
