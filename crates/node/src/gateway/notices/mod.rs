//! Tells devices of the cluster: its nodes, its version, where to connect, and which shards are silent.

mod addresses;
mod avoid;
mod homes;
mod silence;

use std::collections::BTreeSet;

use lanternpost_wire::{NodeId, Notice, Version};

pub(crate) use self::addresses::Addresses;
use self::{avoid::Avoid, homes::Homes, silence::Silence};
use crate::{
    ConnId,
    gateway::{Context, sessions::Sessions},
    view::ClusterView,
};

pub(crate) struct Notices {
    addresses: Addresses,
    avoid: Avoid,
    homes: Homes,
    silence: Silence,
    /// The active version that signed-in devices have been told of.
    announced_version: Version,
    is_stopping: bool,
}

impl Notices {
    /// `place` is its core's number, and how many there are.
    pub fn new(place: (usize, usize), cluster: ClusterView) -> Self {
        Self {
            addresses: Addresses::of(cluster.map(), cluster.retired()),
            avoid: Avoid::new(),
            homes: Homes::new(place),
            silence: Silence::default(),
            announced_version: cluster.active_version(),
            is_stopping: false,
        }
    }

    pub fn addresses(&self) -> &Addresses {
        &self.addresses
    }

    /// Tells a new connection what it must know at once.
    pub fn greet(&mut self, cx: &mut Context, sessions: &mut Sessions, conn: ConnId) {
        if self.is_stopping {
            cx.notify(conn, Notice::GoAway);
        }
        self.avoid.advise(cx, sessions, conn);
    }

    /// Makes `conn` a standby for its device's connection to `watched`, and answers `call`.
    pub fn stand_by(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        conn: ConnId,
        call: u64,
        watched: NodeId,
    ) {
        self.avoid.stand_by(cx, sessions, conn, call, watched);
    }

    /// A connection that signs in is a standby no longer.
    pub fn end_standby(&mut self, cx: &mut Context, sessions: &mut Sessions, conn: ConnId) {
        sessions.get_mut(conn).into_iter().for_each(|session| session.watches = None);
        self.avoid.advise(cx, sessions, conn);
    }

    pub fn avoid(&mut self, cx: &mut Context, sessions: &mut Sessions, nodes: BTreeSet<NodeId>) {
        self.avoid.update(cx, sessions, nodes);
    }

    pub fn map_changed(&mut self, cx: &mut Context, sessions: &Sessions) {
        self.addresses.update(cx, sessions);
    }

    pub fn leader_changed(&mut self, now_ms: u64) {
        self.homes.leader_changed(now_ms);
    }

    /// Sends all devices elsewhere, and any that come later.
    pub fn send_all_away(&mut self, cx: &mut Context, sessions: &Sessions) {
        self.is_stopping = true;
        for conn in sessions.matching(|_| true) {
            cx.notify(conn, Notice::GoAway);
        }
    }

    /// Goes on telling of the nodes' addresses and the active version.
    pub fn sweep_map(&mut self, cx: &mut Context, sessions: &Sessions) {
        self.addresses.sweep(cx, sessions);
        let active = cx.cluster.active_version();
        if std::mem::replace(&mut self.announced_version, active) < active {
            for conn in sessions.matching(|session| session.user.is_some()) {
                cx.notify(conn, Notice::Active(active));
            }
        }
    }

    /// Goes on telling of nodes and shards that have failed or returned.
    pub fn sweep_failures(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        self.avoid.sweep(cx, sessions);
        self.silence.sweep(cx, sessions);
        self.homes.sweep(cx, sessions);
    }
}
