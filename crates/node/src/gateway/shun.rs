//! Tells devices which nodes to shun: those that are silent or slow, and this one while it is cut off.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lanternpost_replica::{Cause, Liveness, NodeState};
use lanternpost_wire::{Answer, FromNode, NodeId, Notice, encode};

use crate::{
    ConnId, Output,
    gateway::{Context, Gateway},
};

/// A node speaks of others only while it has heard from half the cluster within this long. One that is
/// cut off finds its peers silent one by one, and would otherwise blame the first.
const LATELY_MS: u64 = 90;
/// How long a node is isolated before it says so.
const ISOLATED_MS: u64 = 50;
/// The list is repeated this often to those who should have left, and still have not.
const REPEAT_MS: u64 = 10_000;
/// News that is not urgent is spread over this many sweeps.
const SWEEPS_TO_TELL: usize = 20;

#[derive(Debug, Default)]
pub(crate) struct Shun {
    heard_ms: BTreeMap<NodeId, u64>,
    isolated_since_ms: Option<u64>,
    /// What devices are told now, as a list and as a frame.
    nodes: BTreeSet<NodeId>,
    notice: Bytes,
    /// Rises whenever the list is worth sending again.
    version: u64,
    repeat_at_ms: u64,
    /// Whether the list may be out of date.
    pub is_due: bool,
    /// The list that all devices were last sent.
    told_to_all: BTreeSet<NodeId>,
    untold: Vec<ConnId>,
    told_per_sweep: usize,
}

impl Shun {
    pub fn hear(&mut self, peer: NodeId, now_ms: u64) {
        self.heard_ms.insert(peer, now_ms);
    }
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
        let is_news = !self.shun.nodes.is_empty() || session.shun_version != 0;
        if is_news && session.shun_version != self.shun.version {
            session.shun_version = self.shun.version;
            cx.outputs.push_back(Output::ToDevice { conn, frame: self.shun.notice.clone() });
        }
    }

    /// Brings the list up to date, and at once tells those who must move or need not after all.
    pub(crate) fn review_shunned(&mut self, cx: &mut Context) {
        let Some(nodes) = self.unfit_nodes(cx) else { return };
        self.shun.is_due = false;
        let (me, now_ms) = (self.config.me, cx.now_ms);
        let repeats = nodes.contains(&me) && now_ms >= self.shun.repeat_at_ms;
        if nodes == self.shun.nodes && !repeats {
            return;
        }
        let changed: BTreeSet<_> = nodes.symmetric_difference(&self.shun.nodes).copied().collect();
        // A process that dies closes its connections. Otherwise only this tells a device that its
        // standby is gone.
        let concerns_all = nodes
            .difference(&self.shun.nodes)
            .any(|node| cx.cluster.liveness(*node) != Liveness::Down);
        // Devices must hear that a zone is back, or their standbys would go on avoiding it.
        let is_back = !self.shun.told_to_all.is_subset(&nodes);
        self.shun.notice = encode(&FromNode::Notice(Notice::Shun(nodes.iter().copied().collect())));
        self.shun.nodes = nodes;
        self.shun.version += 1;
        self.shun.repeat_at_ms = now_ms + REPEAT_MS;
        let urgent = self.sessions.matching(|session| {
            changed.contains(&me) || session.watches.is_some_and(|node| changed.contains(&node))
        });
        urgent.into_iter().for_each(|conn| self.advise(cx, conn));
        if concerns_all || is_back || repeats {
            self.shun.told_to_all = self.shun.nodes.clone();
            self.shun.untold =
                self.sessions.matching(|session| is_back || session.watches.is_none());
            self.shun.told_per_sweep = self.shun.untold.len().div_ceil(SWEEPS_TO_TELL);
        }
    }

    pub(crate) fn sweep_shunned(&mut self, cx: &mut Context) {
        self.router.leave_slow_nodes(cx.now_ms, cx.cluster);
        self.review_shunned(cx);
        let Shun { untold, told_per_sweep, .. } = &mut self.shun;
        let told = untold.split_off(untold.len().saturating_sub(*told_per_sweep));
        told.into_iter().for_each(|conn| self.advise(cx, conn));
    }

    /// `None` while this node can't tell whether the trouble is its own.
    fn unfit_nodes(&mut self, cx: &Context) -> Option<BTreeSet<NodeId>> {
        let (me, now_ms) = (self.config.me, cx.now_ms);
        let members = cx.cluster.map().into_iter().flat_map(|map| map.nodes.values());
        let serving =
            members.filter(|node| matches!(node.state, NodeState::Active | NodeState::Draining));
        let (reached, silent): (BTreeSet<_>, BTreeSet<_>) = serving
            .map(|node| node.info.id)
            .partition(|node| *node == me || cx.cluster.liveness(*node) == Liveness::Up);
        let all = reached.len() + silent.len();
        if all == 0 || 2 * reached.len() < all {
            let since_ms = *self.shun.isolated_since_ms.get_or_insert(now_ms);
            // Whatever it still reaches is cut off with it.
            return (now_ms >= since_ms + ISOLATED_MS).then(|| &reached | &[me].into());
        }
        self.shun.isolated_since_ms = None;
        let heard_ms = &self.shun.heard_ms;
        let is_lively = |node: &&NodeId| {
            **node == me || heard_ms.get(node).is_some_and(|at_ms| now_ms < at_ms + LATELY_MS)
        };
        let is_sure = 2 * reached.iter().filter(is_lively).count() >= all;
        // A gateway writes nothing for its devices, so a slow disk is no reason to leave it.
        let slow = cx.cluster.slow_nodes().filter(|slow| slow.cause != Cause::Disk);
        let slow: BTreeSet<_> = slow.map(|slow| slow.node).collect();
        if slow.contains(&me) {
            return Some(slow);
        }
        // A peer that is heard, but doesn't hear this node, is no worse for devices than this one.
        let is_gone =
            |node: &&NodeId| cx.cluster.liveness(**node) == Liveness::Down || !is_lively(node);
        let gone = Vec::from_iter(silent.iter().filter(is_gone).copied());
        (is_sure || gone.is_empty()).then(|| slow.into_iter().chain(gone).collect())
    }
}
