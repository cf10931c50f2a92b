//! Tells devices which nodes to avoid.

use std::collections::BTreeSet;

use bytes::Bytes;
use lanternpost_replica::Liveness;
use lanternpost_wire::{Answer, FromNode, NodeId, Notice, encode};

use crate::{
    ConnId,
    gateway::{Context, sessions::Sessions},
};

/// The list is repeated this often to those who should have left, and still have not.
const REPEAT_MS: u64 = 10_000;
/// News that is not urgent is spread over this many sweeps, or over more if it would come faster than this.
const SWEEPS_TO_TELL: usize = 20;
const MOST_PER_SWEEP: usize = 320;
/// A node's urgent news goes to so many devices in the time of one's move. That takes a quarter of one core.
const URGENT_PER_MOVE: u64 = 32;
/// After those with news and so many more, it goes to a quarter as many. Such a crowd comes through fronts, which have it wait.
const QUICKLY_TOLD: usize = 2_000;

#[derive(Debug, Default)]
pub(super) struct Avoid {
    /// What devices are told now, as a list and as a frame.
    nodes: BTreeSet<NodeId>,
    notice: Bytes,
    /// Rises whenever the list is worth sending again.
    version: u64,
    repeat_at_ms: u64,
    /// The list that all devices were last sent.
    told_to_all: BTreeSet<NodeId>,
    untold: Vec<ConnId>,
    told_per_sweep: usize,
    /// Those who must move or need not after all, and when the next of them are told.
    urgent: Vec<ConnId>,
    urgent_at_us: u64,
    /// How many more are told at the full pace.
    quick: usize,
    /// The node's, which share its paces.
    cores: usize,
}

impl Avoid {
    pub fn new(cores: usize) -> Self {
        Self { notice: notice(&BTreeSet::new()), cores, ..Self::default() }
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
        self.advise(cx, sessions, conn);
        let frame = encode(&FromNode::Answer { id: call, result: Ok(Answer::Done) });
        cx.send(conn, frame);
    }

    pub fn names(&self, node: NodeId) -> bool {
        self.nodes.contains(&node)
    }

    /// Sends the list, unless the connection has it or there is nothing to say.
    pub fn advise(&mut self, cx: &mut Context, sessions: &mut Sessions, conn: ConnId) {
        let Some(session) = sessions.get_mut(conn) else { return };
        let is_news = !self.nodes.is_empty() || session.avoid_version != 0;
        if is_news && session.avoid_version != self.version {
            session.avoid_version = self.version;
            cx.send(conn, self.notice.clone());
        }
    }

    /// Takes the latest list, and finds those to whom it is [urgent](Self::next_urgent).
    pub fn update(&mut self, cx: &mut Context, sessions: &mut Sessions, nodes: BTreeSet<NodeId>) {
        let (me, now_ms) = (cx.config.me, cx.now_ms);
        let repeats = nodes.contains(&me) && now_ms >= self.repeat_at_ms;
        if nodes == self.nodes && !repeats {
            return;
        }
        let changed: BTreeSet<_> = nodes.symmetric_difference(&self.nodes).copied().collect();
        // A process that dies closes its connections. Otherwise only this tells a device that its
        // standby is gone.
        let concerns_all =
            nodes.difference(&self.nodes).any(|node| cx.cluster.liveness(*node) != Liveness::Down);
        // Devices must hear that a zone is back, or their standbys would go on avoiding it.
        let is_back = !self.told_to_all.is_subset(&nodes);
        self.notice = notice(&nodes);
        self.nodes = nodes;
        (self.version, self.quick) = (self.version + 1, QUICKLY_TOLD / self.cores);
        self.repeat_at_ms = now_ms + REPEAT_MS;
        let concerned = match changed.contains(&me) {
            true => sessions.matching(|_| true),
            false => sessions.watching(&changed).collect(),
        };
        // A node that all should leave has no better use for its time.
        if self.nodes.contains(&me) {
            concerned.into_iter().for_each(|conn| self.advise(cx, sessions, conn));
        } else {
            self.urgent.extend(concerned);
            self.urgent.sort_unstable();
            self.urgent.dedup();
        }
        if concerns_all || is_back || repeats {
            self.told_to_all = self.nodes.clone();
            self.untold = sessions.matching(|session| is_back || session.watches.is_none());
            let most = if repeats { usize::MAX } else { MOST_PER_SWEEP.div_ceil(self.cores) };
            self.told_per_sweep = self.untold.len().div_ceil(SWEEPS_TO_TELL).min(most);
        }
    }

    /// Puts `conns` ahead of the others, with the last of them first.
    pub fn hurry(&mut self, conns: Vec<ConnId>) {
        self.quick += conns.len();
        self.urgent.extend(conns);
    }

    /// The next who is to be [advised](Self::advise), if that is due.
    pub fn next_urgent(&mut self, cx: &Context, sessions: &Sessions) -> Option<ConnId> {
        let is_done = |conn| sessions.get(conn).is_none_or(|it| it.avoid_version == self.version);
        while self.urgent.pop_if(|conn| is_done(*conn)).is_some() {}
        self.urgent_at_ms().filter(|at_ms| *at_ms <= cx.now_ms)?;
        let per_s = URGENT_PER_MOVE * u64::from(cx.config.limits.moves_per_s.max(1));
        let per_s = if self.quick > 0 { per_s } else { per_s / 4 };
        self.quick = self.quick.saturating_sub(1);
        let gap_us = self.cores as u64 * 1_000_000 / per_s;
        self.urgent_at_us = self.urgent_at_us.max(cx.now_ms * 1_000) + gap_us;
        self.urgent.pop()
    }

    pub fn urgent_at_ms(&self) -> Option<u64> {
        (!self.urgent.is_empty()).then_some(self.urgent_at_us / 1_000)
    }

    pub fn sweep(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        let Avoid { untold, told_per_sweep, .. } = self;
        let told = untold.split_off(untold.len().saturating_sub(*told_per_sweep));
        told.into_iter().for_each(|conn| self.advise(cx, sessions, conn));
    }
}

fn notice(nodes: &BTreeSet<NodeId>) -> Bytes {
    encode(&FromNode::Notice(Notice::Avoid(nodes.iter().copied().collect())))
}
