//! Fronts behind a balancer that picks one at random, and passes over the dead but not the frozen.
//!
//! A front reads nothing, so only its faults, its notices and its holding of unhurried pings are played.

use std::collections::BTreeMap;

use lanternpost_client::{Input, LinkId};
use lanternpost_node::ConnId;
use lanternpost_wire::{
    Call, FrontId, FrontNotice, LINK_ROUND_MS, LINK_SILENCE_MS, NodeAddress, NodeId, TunnelTerms,
};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::connections::DOWN;
use super::{Step, Who, World};

/// Silence is noticed at the first of a link's beats after its limit.
const NOTICED_MS: u64 = LINK_SILENCE_MS + 100;

#[derive(Default)]
pub(super) struct Fronts {
    /// Those that run, each with what waits for it if it is frozen.
    all: BTreeMap<FrontId, Option<Vec<Step>>>,
    tunnels: BTreeMap<ConnId, Tunnel>,
    /// The unhurried calls that wait for a link's round.
    unhurried: BTreeMap<(Who, LinkId), Call>,
}

#[derive(Clone, Copy)]
struct Tunnel {
    front: FrontId,
    node: NodeId,
    beside: Option<FrontId>,
}

impl Fronts {
    /// What waits for the connection's front, if that is frozen.
    pub fn held_on(&mut self, conn: ConnId) -> Option<&mut Vec<Step>> {
        self.all.get_mut(&self.tunnels.get(&conn)?.front)?.as_mut()
    }

    fn those(&self, is_meant: impl Fn(Tunnel) -> bool) -> Vec<ConnId> {
        self.tunnels.iter().filter(|(_, it)| is_meant(**it)).map(|(conn, _)| *conn).collect()
    }
}

impl World {
    /// While any front runs, devices dial through one.
    pub fn start_front(&mut self) -> FrontId {
        let front = self.next_number();
        let all = &mut self.connections.fronts.all;
        all.insert(front, None);
        if all.values().filter(|it| it.is_none()).count() == 2 {
            self.tell_tunnels(FrontNotice::TryAnother, |it| it.beside == Some(it.front));
        }
        front
    }

    /// The fronts of a device's connections, oldest connection first.
    pub fn fronts_of(&self, who: Who) -> Vec<FrontId> {
        let own = self.connections.by_link.iter().filter(|((of, _), _)| *of == who);
        own.filter_map(|(_, conn)| Some(self.connections.fronts.tunnels.get(conn)?.front)).collect()
    }

    /// Ends a front's process.
    pub fn kill_front(&mut self, front: FrontId) {
        self.note(format_args!("front {front} is killed"));
        self.connections.fronts.all.remove(&front);
        let own = self.connections.fronts.those(|it| it.front == front);
        own.into_iter().for_each(|conn| self.reset(conn));
        self.tell_tunnels(FrontNotice::Lost(front), |it| it.beside == Some(front));
    }

    /// Holds back all that passes through a front, or lets it through again.
    pub fn set_front_frozen(&mut self, front: FrontId, is_frozen: bool) {
        self.note(format_args!("front {front} frozen: {is_frozen}"));
        let held = self.connections.fronts.all.insert(front, is_frozen.then(Vec::new));
        held.flatten().into_iter().flatten().for_each(|step| step(self));
        self.after(NOTICED_MS, move |world| {
            if is_frozen && world.connections.fronts.all.get(&front).is_some_and(Option::is_some) {
                world.tell_tunnels(FrontNotice::Lost(front), |it| it.beside == Some(front));
            }
        });
    }

    /// Has the fronts notice that a node has said nothing from now on.
    pub fn let_fronts_miss(&mut self, node: NodeId) {
        self.after(NOTICED_MS, move |world| {
            world.tell_tunnels(FrontNotice::NodeSilent, |it| it.node == node)
        });
    }

    /// Fronts say why they close the tunnels of a node that has died.
    pub(super) fn let_fronts_lose(&mut self, node: NodeId) {
        self.tell_tunnels(FrontNotice::NodeSilent, |it| it.node == node)
    }

    /// Sends a call, behind any unhurried one that its front still holds.
    pub(super) fn send_by_any_way(&mut self, who: Who, link: LinkId, call: Call, may_wait: bool) {
        if let Some(held) = self.connections.fronts.unhurried.remove(&(who, link)) {
            self.send_up(who, link, held);
        }
        if !may_wait {
            return self.send_up(who, link, call);
        }
        let (wait_ms, id) = (self.rng.random_range(0..=LINK_ROUND_MS), call.id);
        let conn = self.connections.by_link.get(&(who, link)).copied();
        self.connections.fronts.unhurried.insert((who, link), call);
        self.after(wait_ms, move |world| {
            let all = &mut world.connections.fronts.unhurried;
            let held = all.extract_if((who, link)..=(who, link), |_, it| it.id == id).next();
            if world.connections.by_link.get(&(who, link)).copied() == conn {
                held.into_iter().for_each(|(_, call)| world.send_up(who, link, call));
            }
        });
    }

    pub(super) fn dial_by_any_way(
        &mut self,
        (who, run, link): (Who, u64, LinkId),
        node: &NodeAddress,
        purpose: lanternpost_wire::Purpose,
    ) {
        let fronts = &self.connections.fronts.all;
        if fronts.is_empty() {
            return self.dial((who, run, link), node.id, purpose);
        }
        let (&front, held) = fronts.iter().choose(&mut self.rng).expect("there is one");
        let terms = TunnelTerms { takes_notices: true, ..TunnelTerms::of(&node.addr) };
        if held.is_some() {
            return;
        }
        let is_refused =
            terms.rule_out(front, fronts.values().filter(|it| it.is_none()).count() as u32);
        let notice = if is_refused { FrontNotice::TryAnother } else { FrontNotice::Through(front) };
        self.after(1, move |world| world.feed_device(who, run, Input::Front(link, notice)));
        if is_refused {
            return self.after(2, move |world| world.feed_device(who, run, Input::Closed(link)));
        }
        self.dial((who, run, link), node.id, purpose);
        if let Some(&conn) = self.connections.by_link.get(&(who, link)) {
            let tunnel = Tunnel { front, node: node.id, beside: terms.beside };
            self.connections.fronts.tunnels.insert(conn, tunnel);
        }
    }

    fn tell_tunnels(&mut self, notice: FrontNotice, is_meant: impl Fn(Tunnel) -> bool) {
        for conn in self.connections.fronts.those(is_meant) {
            let say = move |link| Input::Front(link, notice);
            self.in_order(conn, DOWN, move |world| world.reach_device(conn, say));
        }
    }
}
