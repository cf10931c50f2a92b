//! What fronts say. A standby passes through another front than the active link, and that one tells
//! of the first one's loss, so no device has to ping for it.

use lanternpost_wire::{
    Call, FrontId, FrontNotice, LINK_ROUND_MS, NodeAddress, NodeId, Request, TunnelTerms,
};

use super::{DOUBT_MS, Link, Session};
use crate::{LinkId, Output};

/// How often in a row a spare is dialled again to get another front. A balancer that picks one of two
/// at random fails that once in 256 times, and one that goes by the caller's address always does.
const TRIES_FOR_ANOTHER: u32 = 8;
/// A standby that shares its front, although there are others, is replaced within about this long. That
/// doubles each time, up to half an hour, since the balancer may always choose the same.
const SHARING_MS: u64 = 8_000;
const MOST_DOUBLINGS: u32 = 8;
/// How long before an idle link's ping is due that an unhurried one leaves: the most that a front holds
/// it, and time for its answer.
const EARLY_PING_MS: u64 = LINK_ROUND_MS + 500;

/// How the device has fared in keeping its two links on different fronts.
#[derive(Default)]
pub(super) struct Parting {
    /// How many spares in a row have been refused by the active link's own front.
    refusals: u32,
    /// How many standbys in a row have been replaced for sharing it.
    replacements: u32,
}

/// What one link has been told.
#[derive(Default)]
pub(super) struct Passage {
    front: Option<FrontId>,
    /// Its front or its node is said to be silent, and nothing has come on it since.
    pub(super) is_blocked: bool,
    /// Its front has said that the active link's is lost. No node takes over for that unasked.
    pub(super) is_beside_lost: bool,
    /// The node that the active link's front last said had failed, and when.
    pub(super) failed_node: Option<(NodeId, u64)>,
    /// When it is to be replaced, as a standby that shares the active link's front.
    part_ms: Option<u64>,
    /// The last unhurried ping's id, and when the ping was due that it is to spare.
    early_ping: Option<(u64, u64)>,
}

impl Passage {
    /// Whether a front will say if the link's node falls silent.
    pub(super) fn is_watched(&self) -> bool {
        self.front.is_some()
    }

    /// Whether the active link has just been lost with its node, and so with a crowd.
    pub(super) fn has_node_failed(&self, now_ms: u64) -> bool {
        self.failed_node.is_some_and(|(_, at_ms)| now_ms < at_ms + DOUBT_MS)
    }
}

impl<T> Session<T> {
    /// The address at which to dial a spare to `node`.
    pub(super) fn beside_active(&self, node: &NodeAddress) -> NodeAddress {
        let beside = self.active.as_ref().and_then(|link| link.passage.front);
        let takes_any = beside.is_some() && self.parting.refusals >= TRIES_FOR_ANOTHER;
        let terms = TunnelTerms { beside, takes_any, ..TunnelTerms::default() };
        NodeAddress { id: node.id, addr: terms.added_to(&node.addr) }
    }

    /// Sends an unhurried ping shortly before an idle link's is `due_ms`, if it has a front to pass that on
    /// with others. Its answer spares the other, and nothing follows from the lack of one. Says whether it has.
    pub(super) fn ping_early(&mut self, now_ms: u64, id: LinkId, due_ms: u64) -> bool {
        let is_ahead = |it: &Passage| it.early_ping.is_none_or(|(_, for_ms)| for_ms != due_ms);
        let is_wanted = self.passage(id).is_some_and(|it| it.is_watched() && is_ahead(it));
        let is_due = is_wanted && now_ms < due_ms && self.due(now_ms, due_ms - EARLY_PING_MS);
        if is_due {
            let frame = self.calls.untracked(Request::Ping);
            let links = self.active.iter_mut().chain(&mut self.spares).filter(|it| it.id == id);
            links.for_each(|it| it.passage.early_ping = Some((frame.id, due_ms)));
            self.outputs.push_back(Output::Send { link: id, frame });
        }
        is_due
    }

    pub(crate) fn is_unhurried(&self, link: LinkId, frame: &Call) -> bool {
        self.passage(link).and_then(|it| it.early_ping).is_some_and(|(id, _)| id == frame.id)
    }

    fn passage(&self, id: LinkId) -> Option<&Passage> {
        self.active.iter().chain(&self.spares).find(|it| it.id == id).map(|it| &it.passage)
    }

    pub(super) fn hear_front(&mut self, now_ms: u64, id: LinkId, notice: FrontNotice) {
        let spare = self.spares.iter().position(|link| link.id == id);
        let active = self.active.as_mut().filter(|link| link.id == id || spare.is_some());
        match (notice, spare, active) {
            (FrontNotice::Through(front), Some(at), active) => {
                self.spares[at].passage.front = Some(front);
                if active.is_some_and(|link| link.passage.front != Some(front)) {
                    self.parting = Parting::default();
                } else if self.parting.refusals >= TRIES_FOR_ANOTHER {
                    let span_ms = SHARING_MS << self.parting.replacements.min(MOST_DOUBLINGS);
                    self.spares[at].passage.part_ms = Some(now_ms + self.nodes.jitter(span_ms));
                }
            }
            (FrontNotice::Through(front), None, Some(link)) => link.passage.front = Some(front),
            // All of that front's devices hear this together.
            (FrontNotice::TryAnother, Some(at), _) if self.spares[at].passage.front.is_some() => {
                let wait_ms = self.nodes.jitter(2 * SHARING_MS) - SHARING_MS;
                self.spares[at].passage.part_ms = Some(now_ms + wait_ms);
            }
            // That has cost no node anything, so the same one is dialled again at once.
            (FrontNotice::TryAnother, Some(at), _) if self.parting.refusals < TRIES_FOR_ANOTHER => {
                self.parting.refusals += 1;
                self.dial_again(at);
            }
            // If that silence lasts, the active link's node says so, or the front closes this tunnel.
            (FrontNotice::NodeSilent, Some(at), Some(_))
                if self.spares[at].stands_by_in_a_crowd() => {}
            (FrontNotice::NodeSilent, Some(at), active) if active.is_some() || self.is_resting => {
                self.fail_spare(now_ms, at)
            }
            (FrontNotice::NodeSilent, None, Some(link)) => {
                link.passage.is_blocked = true;
                let failed = Some((link.node.id, now_ms));
                self.spares.iter_mut().for_each(|it| it.passage.failed_node = failed);
            }
            (FrontNotice::Lost(front), Some(at), active) => {
                let is_own = |link: &&mut Link| link.passage.front == Some(front);
                active.filter(is_own).into_iter().for_each(|it| it.passage.is_blocked = true);
                self.spares[at].passage.is_beside_lost = true;
            }
            _ => {}
        }
    }

    /// Replaces a standby that has shared the active link's front for long enough.
    pub(super) fn part_fronts(&mut self, now_ms: u64) {
        let part_ms = self.spares.first().and_then(|it| it.passage.part_ms);
        if part_ms.is_some_and(|part_ms| self.due(now_ms, part_ms)) {
            self.parting = Parting { refusals: 0, replacements: self.parting.replacements + 1 };
            self.dial_again(0);
        }
    }

    fn dial_again(&mut self, at: usize) {
        let link = self.spares.remove(at);
        self.nodes.set_swept(link.node.id, false);
        self.outputs.push_back(Output::Close(link.id));
    }
}
