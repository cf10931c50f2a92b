//! Tells devices which nodes to avoid.

use std::collections::BTreeSet;

use bytes::Bytes;
use lanternpost_replica::Liveness;
use lanternpost_wire::{Answer, FromNode, NodeId, Notice, encode};

use crate::{
    ConnId, Output,
    gateway::{Context, Gateway},
};

/// The list is repeated this often to those who should have left, and still have not.
const REPEAT_MS: u64 = 10_000;
/// News that is not urgent is spread over this many sweeps.
const SWEEPS_TO_TELL: usize = 20;

#[derive(Debug, Default)]
pub(crate) struct Avoid {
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
}

impl Avoid {
    pub fn new() -> Self {
        Self { notice: notice(&BTreeSet::new()), ..Self::default() }
    }
}

fn notice(nodes: &BTreeSet<NodeId>) -> Bytes {
    encode(&FromNode::Notice(Notice::Avoid(nodes.iter().copied().collect())))
}

impl Gateway {
    /// Makes `conn` a standby for its device's connection to `watched`. That needs no sign-in: it
    /// gets nothing that a guest does not, only sooner.
    pub(crate) fn stand_by(&mut self, cx: &mut Context, conn: ConnId, call: u64, watched: NodeId) {
        let Some(session) = self.sessions.by_conn.get_mut(&conn) else { return };
        session.watches = Some(watched);
        self.stats.calls += 1;
        self.advise(cx, conn);
        let frame = encode(&FromNode::Answer { id: call, result: Ok(Answer::Done) });
        cx.outputs.push_back(Output::ToDevice { conn, frame });
    }

    /// Sends the list, unless the connection has it or there is nothing to say.
    pub(crate) fn advise(&mut self, cx: &mut Context, conn: ConnId) {
        let Some(session) = self.sessions.by_conn.get_mut(&conn) else { return };
        let is_news = !self.avoid.nodes.is_empty() || session.avoid_version != 0;
        if is_news && session.avoid_version != self.avoid.version {
            session.avoid_version = self.avoid.version;
            cx.outputs.push_back(Output::ToDevice { conn, frame: self.avoid.notice.clone() });
        }
    }

    /// Takes the latest list, and at once tells those who must move or need not after all.
    pub(crate) fn avoid(&mut self, cx: &mut Context, nodes: BTreeSet<NodeId>) {
        let (me, now_ms) = (self.config.me, cx.now_ms);
        let repeats = nodes.contains(&me) && now_ms >= self.avoid.repeat_at_ms;
        if nodes == self.avoid.nodes && !repeats {
            return;
        }
        let changed: BTreeSet<_> = nodes.symmetric_difference(&self.avoid.nodes).copied().collect();
        // A process that dies closes its connections. Otherwise only this tells a device that its
        // standby is gone.
        let concerns_all = nodes
            .difference(&self.avoid.nodes)
            .any(|node| cx.cluster.liveness(*node) != Liveness::Down);
        // Devices must hear that a zone is back, or their standbys would go on avoiding it.
        let is_back = !self.avoid.told_to_all.is_subset(&nodes);
        self.avoid.notice = notice(&nodes);
        self.avoid.nodes = nodes;
        self.avoid.version += 1;
        self.avoid.repeat_at_ms = now_ms + REPEAT_MS;
        let urgent = self.sessions.matching(|session| {
            changed.contains(&me) || session.watches.is_some_and(|node| changed.contains(&node))
        });
        urgent.into_iter().for_each(|conn| self.advise(cx, conn));
        if concerns_all || is_back || repeats {
            self.avoid.told_to_all = self.avoid.nodes.clone();
            self.avoid.untold =
                self.sessions.matching(|session| is_back || session.watches.is_none());
            self.avoid.told_per_sweep = self.avoid.untold.len().div_ceil(SWEEPS_TO_TELL);
        }
    }

    pub(crate) fn sweep_avoided(&mut self, cx: &mut Context) {
        self.router.leave_slow_nodes(cx.now_ms, cx.cluster);
        let Avoid { untold, told_per_sweep, .. } = &mut self.avoid;
        let told = untold.split_off(untold.len().saturating_sub(*told_per_sweep));
        told.into_iter().for_each(|conn| self.advise(cx, conn));
    }
}
