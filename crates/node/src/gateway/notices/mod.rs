//! Tells devices of the cluster: its nodes, its version, where to connect, and which shards are silent.

mod addresses;
mod avoid;
mod homes;
mod leaving;
mod pulses;
mod silence;

use lanternpost_wire::{NodeId, Notice, Version};

pub(crate) use self::{addresses::Addresses, pulses::Pulses};
use self::{avoid::Avoid, homes::Homes, leaving::Leaving, silence::Silence};
use crate::{
    ConnId,
    gateway::{Context, fitness::Unfit, sessions::Sessions},
    view::ClusterView,
};

/// Devices are asked to move this often, so that they arrive in no bursts.
const MOVE_GAP_MS: u64 = 10;

pub(crate) struct Notices {
    addresses: Addresses,
    avoid: Avoid,
    homes: Homes,
    leaving: Leaving,
    silence: Silence,
    /// The active version that signed-in devices have been told of.
    announced_version: Version,
    is_stopping: bool,
    /// When further devices are to be asked to move.
    moves_at_ms: Option<u64>,
}

impl Notices {
    pub fn new(cluster: ClusterView, workers: usize) -> Self {
        Self {
            addresses: Addresses::of(cluster.map(), cluster.retired()),
            avoid: Avoid::new(workers),
            homes: Homes::default(),
            leaving: Leaving::default(),
            silence: Silence::default(),
            announced_version: cluster.active_version(),
            is_stopping: false,
            moves_at_ms: None,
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
        self.avoid.tell_all_of_it(cx, sessions, conn);
    }

    /// Tells a device that has something to do if this node is doubted. It may have no standby to say so.
    pub fn warn_caller(&mut self, cx: &mut Context, sessions: &mut Sessions, conn: ConnId) {
        if self.avoid.is_doubted(cx.config.me) {
            self.avoid.tell_all_of_it(cx, sessions, conn);
        }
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

    /// Tells a connection which nodes to avoid, ahead of its turn.
    pub fn advise(&mut self, cx: &mut Context, sessions: &mut Sessions, conn: ConnId) {
        self.avoid.advise(cx, sessions, conn);
    }

    /// A connection that signs in is a standby no longer.
    pub fn end_standby(&mut self, cx: &mut Context, sessions: &mut Sessions, conn: ConnId) {
        sessions.set_watched(conn, None);
        self.avoid.tell_all_of_it(cx, sessions, conn);
    }

    /// Takes the nodes to avoid. The last of those who are `hurried` hears of them first.
    pub fn avoid(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        unfit: Unfit,
        hurried: Vec<ConnId>,
    ) {
        self.avoid.update(cx, sessions, unfit);
        self.avoid.hurry(hurried);
    }

    pub fn map_changed(&mut self, cx: &mut Context, sessions: &Sessions) {
        self.addresses.update(cx, sessions);
    }

    /// A node has come or gone, a shard has another leader, or a device has signed in far from home.
    pub fn cluster_changed(&mut self, now_ms: u64) {
        self.homes.stir(now_ms);
    }

    /// How many devices are soon to move from here to their homes.
    pub fn away_from_home(&self) -> usize {
        if self.is_stopping { 0 } else { self.homes.away() }
    }

    /// Sends all devices elsewhere over the next `span_ms`, and at once any that come later.
    pub fn send_all_away(&mut self, cx: &Context, sessions: &Sessions, span_ms: u64) {
        self.is_stopping = true;
        self.send_away(cx.now_ms, sessions.matching(|_| true), span_ms);
    }

    pub fn send_away(&mut self, now_ms: u64, conns: Vec<ConnId>, span_ms: u64) {
        self.leaving.add(now_ms, conns, span_ms);
        self.moves_at_ms = Some(now_ms);
    }

    /// When [`Self::advance`] has more to tell.
    pub fn due_at_ms(&self) -> Option<u64> {
        self.moves_at_ms.into_iter().chain(self.avoid.urgent_at_ms()).min()
    }

    /// Asks those to move whose turn has come. `take_over` gets each that is about to hear that it must.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        mut take_over: impl FnMut(&mut Context, &mut Sessions, ConnId),
    ) {
        while let Some((conn, must_move)) = self.avoid.next_urgent(cx, sessions) {
            if must_move {
                take_over(cx, sessions, conn);
            }
            self.avoid.advise(cx, sessions, conn);
        }
        if self.moves_at_ms.take_if(|at_ms| *at_ms <= cx.now_ms).is_some() {
            let are_left = self.leaving.tell(cx, sessions)
                | (!self.is_stopping && self.homes.invite(cx, sessions, &mut self.avoid));
            self.moves_at_ms = are_left.then_some(cx.now_ms + MOVE_GAP_MS);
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
        if !self.is_stopping && self.homes.sweep(cx, sessions) {
            self.moves_at_ms.get_or_insert(cx.now_ms);
        }
    }
}
