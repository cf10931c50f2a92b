//! Keeps one working connection to the cluster, and replaces it when it fails or falls silent.
//!
//! All calls use the *active* link. *Spare* links are its possible successors: they are dialled
//! when there is no active link, when that one is in doubt, or to stand by. A doubted link is
//! given up only once a spare is open, so a slow network costs a dial and never an outage.

mod calls;
mod dialling;
mod nodes;
mod overload;
mod refusals;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use lanternpost_crypto::SigningKey;
use lanternpost_identity::AccountId;
use lanternpost_wire::{
    Answer, Binding, Failure, FromNode, NodeAddress, NodeId, Notice, Outage, Request, SignIn,
};

use self::calls::Calls;
pub(crate) use self::calls::Lost;
use self::nodes::Nodes;
use self::overload::{Lane, Overload};
use self::refusals::Refusals;
use crate::{Failover, Input, LinkId, Output};

/// A call with no answer for this long is followed by a ping, and a ping by doubt.
const DOUBT_MS: u64 = 1_000;
/// A dial or a ping with no answer for this long has failed.
const DEAD_MS: u64 = 6_000;
/// A node answers every call, so one that waits this long shows a broken link.
const CALL_MS: u64 = 30_000;
/// An idle link is pinged this often, which bounds how long a dead one goes unnoticed.
const IDLE_PING_MS: u64 = 15_000;
/// A standby link is pinged less often: it only has to outlast middleboxes.
const STANDBY_PING_MS: u64 = 60_000;
/// The standby is dialled within this long of a sign-in, so that devices don't all dial at once.
const STANDBY_AFTER_MS: u64 = 2_000;
/// How often a link is pinged while it waits for a standby, and so is the device's only watch.
const UNGUARDED_PING_MS: u64 = 1_000;
/// A link that has lasted this long shows that the network is well again.
const STEADY_MS: u64 = 10_000;
const MAX_PATIENCE: u64 = 32;
/// The most patience that a small call gets, which bounds how long a dead link can hold it up.
const SMALL_CALL_PATIENCE: u64 = 4;
/// A long call may be on its way up a slow link, unseen. It gets one patience for this much.
const BYTES_PER_PATIENCE: u64 = 8 * 1024;

/// What the rest of the device hears from the session.
pub(crate) enum Happening<T> {
    /// There is an active link, not yet signed in.
    Up,
    /// It is gone, and all its calls have ended.
    Down,
    Answer(T, Result<Answer, Lost>),
    Notice(Notice),
}

struct Link {
    id: LinkId,
    node: NodeAddress,
    /// Set once the link is open.
    binding: Option<Binding>,
    dialled_ms: u64,
    /// When its last [`Input::Progress`] came.
    progress_ms: Option<u64>,
    heard_ms: u64,
    /// When a ping left that nothing has followed yet.
    pinged_ms: Option<u64>,
    /// The sign-in call that makes this link a standby.
    standby_call: Option<u64>,
}

impl Link {
    /// Whether something has answered at its address, so that it may be costing a node work.
    fn is_reached(&self) -> bool {
        self.binding.is_some() || self.progress_ms.is_some()
    }
}

/// `T` says what a call was for.
pub(crate) struct Session<T> {
    pub(crate) outputs: VecDeque<Output>,
    pub(crate) happenings: VecDeque<Happening<T>>,
    /// Whether the device may connect at all.
    pub(crate) wanted: bool,
    /// Whether someone is waiting on a command.
    pub(crate) hurried: bool,
    failover: Failover,
    nodes: Nodes,
    calls: Calls<(T, Option<Lane>)>,
    refusals: Refusals,
    /// By lane.
    overloads: [Overload; 2],
    last_link: u64,
    active: Option<Link>,
    spares: Vec<Link>,
    /// The active link's node has asked devices to leave, or another has reported it silent.
    leaving: bool,
    /// Multiplies the waits before a link is doubted. It grows when doubts keep recurring.
    patience: u64,
    idle_ping_ms: u64,
    /// Set while signed in as a member: the credentials for a standby, and when to dial one.
    member: Option<(AccountId, SigningKey, u64)>,
    /// Whether to move to the home node once no call is open. Done once, to settle a new device.
    homing: bool,
    /// Until when to look for no successor to a doubted link, because no node was fit.
    rest_until_ms: u64,
    spare_sought_ms: u64,
    wake_ms: Option<u64>,
}

impl<T> Session<T> {
    pub(crate) fn new(failover: Failover, seed: u64) -> Self {
        let mut nodes = Nodes::new(seed);
        Self {
            outputs: VecDeque::new(),
            happenings: VecDeque::new(),
            wanted: true,
            hurried: false,
            failover,
            idle_ping_ms: IDLE_PING_MS * 3 / 4 + nodes.jitter(IDLE_PING_MS / 4),
            nodes,
            calls: Calls::new(),
            refusals: Refusals::default(),
            overloads: Default::default(),
            last_link: 0,
            active: None,
            spares: Vec::new(),
            leaving: false,
            patience: 1,
            member: None,
            homing: false,
            rest_until_ms: 0,
            spare_sought_ms: 0,
            wake_ms: None,
        }
    }

    pub(crate) fn set_nodes(&mut self, nodes: Vec<NodeAddress>) {
        self.nodes.list = nodes;
    }

    pub(crate) fn set_home(&mut self, home: Option<NodeId>) {
        self.nodes.home = home;
    }

    /// The active link's binding and address.
    pub(crate) fn link(&self) -> Option<(Binding, &str)> {
        self.active.as_ref().and_then(|link| Some((link.binding?, link.node.addr.as_str())))
    }

    /// Whether the active link has been heard from lately. After a sleep it has not.
    pub(crate) fn is_fresh(&self, now_ms: u64) -> bool {
        let lately = |link: &Link| now_ms <= link.heard_ms + IDLE_PING_MS + self.doubt_ms();
        self.active.as_ref().is_some_and(lately) && !self.unanswered(now_ms)
    }

    /// The active link is signed in as a member, whose account `home` leads.
    pub(crate) fn signed_in(
        &mut self,
        now_ms: u64,
        account: AccountId,
        key: SigningKey,
        home: Option<NodeId>,
    ) {
        self.nodes.relent();
        self.homing |= self.nodes.home.is_none();
        self.nodes.home = home.or(self.nodes.home);
        self.member = Some((account, key, now_ms + self.nodes.jitter(STANDBY_AFTER_MS)));
    }

    pub(crate) fn call(&mut self, now_ms: u64, tag: T, request: Request) {
        let lane = Lane::of(&request);
        match (&self.active, lane.and_then(|lane| self.overloads[lane as usize].refusal(now_ms))) {
            (None, _) => self.refuse(tag),
            (Some(_), None) => self.calls.push((tag, lane), request),
            (Some(_), Some(failure)) => {
                self.happenings.push_back(Happening::Answer(tag, Err(Lost::Failed(failure))));
            }
        }
    }

    /// Whether the store has lately refused calls for load, and so answers slowly.
    pub(crate) fn is_crowded(&self, now_ms: u64) -> bool {
        self.overloads[Lane::Live as usize].is_recent(now_ms)
    }

    /// Ends a call without sending it.
    pub(crate) fn refuse(&mut self, tag: T) {
        self.happenings.push_back(Happening::Answer(tag, Err(Lost::NotSent)));
    }

    /// Closes every link. The session dials afresh if it is still wanted.
    pub(crate) fn hang_up(&mut self) {
        self.close_active();
        self.close_spares();
        self.nodes.forgive();
    }

    /// Gives up the active link, whose node is of no use.
    pub(crate) fn reject_node(&mut self, now_ms: u64) {
        if let Some(link) = &self.active {
            if now_ms >= link.dialled_ms + STEADY_MS {
                self.nodes.forgive();
            }
            self.nodes.failed(now_ms, link.node.id);
        }
        self.close_active();
    }

    pub(crate) fn handle(&mut self, now_ms: u64, input: Input) {
        let id = input.link();
        let Some(link) = self.active.as_mut().filter(|link| link.id == id) else {
            return self.handle_spare(now_ms, input);
        };
        (link.heard_ms, link.pinged_ms) = (now_ms, None);
        match input {
            Input::Connected(..) => {}
            Input::Progress(_) => link.progress_ms = Some(now_ms),
            Input::Closed(_) => self.reject_node(now_ms),
            Input::Frame(_, FromNode::Answer { id, result }) => {
                let (tag, lane) = self.calls.answered(id).unzip();
                match (&result, lane.flatten()) {
                    (Err(Failure::Unavailable { why: Outage::NoMajority, .. }), _) => {
                        self.refusals.note(now_ms)
                    }
                    (
                        Err(Failure::Unavailable { why: Outage::Overloaded, retry_ms }),
                        Some(lane),
                    ) => {
                        for overload in &mut self.overloads[lane as usize..] {
                            overload.note(now_ms, *retry_ms, |span_ms| self.nodes.jitter(span_ms));
                        }
                    }
                    (Ok(_), Some(lane)) => self.overloads[lane as usize].note_served(),
                    _ => {}
                }
                let answer = |tag| Happening::Answer(tag, result.map_err(Lost::Failed));
                self.happenings.extend(tag.map(answer));
            }
            Input::Frame(_, FromNode::Notice(notice)) => {
                self.leaving |= notice == Notice::GoAway;
                self.happenings.push_back(Happening::Notice(notice))
            }
        }
    }

    fn handle_spare(&mut self, now_ms: u64, input: Input) {
        let Some(at) = self.spares.iter().position(|link| link.id == input.link()) else { return };
        let link = &mut self.spares[at];
        (link.heard_ms, link.pinged_ms) = (now_ms, None);
        match input {
            Input::Connected(_, binding) => link.binding = Some(binding),
            Input::Frame(_, FromNode::Notice(Notice::Silent(node))) => {
                self.leaving |= self.active.as_ref().is_some_and(|active| active.node.id == node);
            }
            Input::Closed(_)
            | Input::Frame(
                _,
                FromNode::Notice(Notice::GoAway) | FromNode::Answer { result: Err(_), .. },
            ) => {
                self.fail_spare(now_ms, at);
            }
            Input::Progress(_) => self.reached(now_ms, at),
            Input::Frame(..) => {}
        }
    }

    /// Does whatever the time and the inputs so far call for.
    pub(crate) fn step(&mut self, now_ms: u64) {
        self.wake_ms = None;
        if !self.wanted || self.nodes.list.is_empty() {
            return self.hang_up();
        }
        if let Some(link) = self.active.as_ref().map(|link| link.id) {
            while let Some(frame) = self.calls.release(now_ms) {
                self.outputs.push_back(Output::Send { link, frame });
            }
        }
        self.watch_active(now_ms);
        self.watch_spares(now_ms);
        self.promote(now_ms);
        self.stand_by(now_ms);
        self.dial(now_ms);
    }

    pub(crate) fn next_wake_ms(&self) -> Option<u64> {
        self.wake_ms
    }

    /// Whether `at_ms` has come. If not, the session wakes for it.
    fn due(&mut self, now_ms: u64, at_ms: u64) -> bool {
        if at_ms > now_ms {
            self.wake_ms = Some(self.wake_ms.map_or(at_ms, |wake_ms| wake_ms.min(at_ms)));
        }
        at_ms <= now_ms
    }

    /// How long silence may last before a ping, and again after it before the link is doubted.
    fn doubt_ms(&self) -> u64 {
        let most = |bytes: u64| (bytes / BYTES_PER_PATIENCE).max(SMALL_CALL_PATIENCE);
        DOUBT_MS * self.calls.oldest_bytes().map_or(1, most).min(self.patience)
    }

    fn unanswered(&self, now_ms: u64) -> bool {
        let pinged_ms = self.active.as_ref().and_then(|link| link.pinged_ms);
        pinged_ms.is_some_and(|pinged_ms| now_ms >= pinged_ms + self.doubt_ms())
    }

    fn doubted(&self, now_ms: u64) -> bool {
        self.leaving || self.unanswered(now_ms)
    }

    fn watch_active(&mut self, now_ms: u64) {
        let Some(link) = &self.active else { return };
        let Link { id, heard_ms, pinged_ms, dialled_ms, progress_ms, .. } = *link;
        if heard_ms >= dialled_ms + STEADY_MS * self.patience {
            self.patience = 1;
        }
        let waiting_ms = self.calls.oldest_ms();
        let ping_ms = match waiting_ms {
            Some(sent_ms) => heard_ms.max(sent_ms) + self.doubt_ms(),
            None if self.is_unguarded() => heard_ms + UNGUARDED_PING_MS,
            None => heard_ms + self.idle_ping_ms,
        };
        let pinged_ms =
            pinged_ms.or_else(|| self.due(now_ms, ping_ms).then(|| self.ping(id, now_ms)));
        self.active.iter_mut().for_each(|link| link.pinged_ms = pinged_ms);
        if let Some(pinged_ms) = pinged_ms {
            self.due(now_ms, pinged_ms + self.doubt_ms());
        }
        let dead_ms = pinged_ms.map(|pinged_ms| pinged_ms + self.doubt_ms() + DEAD_MS);
        let stuck_ms = waiting_ms.map(|sent_ms| {
            let moving_ms =
                progress_ms.unwrap_or(0).clamp(sent_ms, sent_ms + CALL_MS * MAX_PATIENCE);
            moving_ms + CALL_MS * self.patience
        });
        if dead_ms.into_iter().chain(stuck_ms).any(|at_ms| self.due(now_ms, at_ms)) {
            self.reject_node(now_ms);
        }
    }

    fn watch_spares(&mut self, now_ms: u64) {
        for at in (0..self.spares.len()).rev() {
            let Link { id, binding, dialled_ms, heard_ms, pinged_ms, .. } = self.spares[at];
            let mut asked_ms = if binding.is_some() { pinged_ms } else { Some(dialled_ms) };
            // Whatever silenced the active link may have silenced this one too.
            let unproven = self.active.as_ref().and_then(|link| link.pinged_ms) > Some(heard_ms);
            let unproven = unproven && self.unanswered(now_ms) && !self.leaving;
            if asked_ms.is_none() && (unproven || self.due(now_ms, heard_ms + STANDBY_PING_MS)) {
                asked_ms = Some(self.ping(id, now_ms));
                self.spares[at].pinged_ms = asked_ms;
            }
            if asked_ms.is_some_and(|asked_ms| self.due(now_ms, asked_ms + DEAD_MS)) {
                self.fail_spare(now_ms, at);
            }
        }
    }

    /// Makes an open spare the active link, if there is reason to.
    fn promote(&mut self, now_ms: u64) {
        let (doubted, idle) = (self.doubted(now_ms), self.calls.oldest_ms().is_none());
        // A call that is cut off may yet take effect, so a send could no longer be called refused.
        let refused = idle && self.refusals.suggest_moving(now_ms);
        let better = |spare: &Link| {
            let homeward = self.homing && idle && Some(spare.node.id) == self.nodes.home;
            spare.binding.is_some()
                && spare.pinged_ms.is_none()
                && (self.active.is_none() || doubted || refused || homeward)
        };
        let Some(at) = self.spares.iter().position(better) else { return };
        let mut link = self.spares.remove(at);
        if doubted {
            self.patience = (self.patience * if self.leaving { 1 } else { 2 }).min(MAX_PATIENCE);
            self.reject_node(now_ms);
        }
        self.refusals.moved(now_ms);
        self.homing &= self.active.is_none() && !doubted;
        self.close_active();
        self.close_spares();
        (link.heard_ms, link.pinged_ms) = (now_ms, None);
        self.active = Some(link);
        self.nodes.drop_sweep();
        self.happenings.push_back(Happening::Up);
    }

    /// Signs in an open spare as the standby, and closes spares that have no purpose left.
    fn stand_by(&mut self, now_ms: u64) {
        let Some(watched) = self.active.as_ref().map(|link| link.node.id) else { return };
        if self.doubted(now_ms) || self.refusals.suggest_moving(now_ms) {
            return;
        }
        if !self.wants_spare() {
            return self.close_spares();
        }
        // What is left of a sweep may include dials that nothing will answer.
        self.spares.sort_by_key(|spare| !spare.is_reached());
        for spare in self.spares.drain(self.spares.len().min(1)..) {
            self.outputs.push_back(Output::Close(spare.id));
        }
        if let (Some((account, key, _)), Some(spare)) = (&self.member, self.spares.first_mut())
            && let (Some(binding), None) = (spare.binding, spare.standby_call)
        {
            self.homing &= Some(spare.node.id) == self.nodes.home;
            let sign_in = SignIn { standby: Some(watched), ..SignIn::new(*account, key, &binding) };
            let frame = self.calls.untracked(Request::SignIn(sign_in));
            spare.standby_call = Some(frame.id);
            self.outputs.push_back(Output::Send { link: spare.id, frame });
        }
    }

    /// Whether a healthy active link should have a spare beside it.
    fn wants_spare(&self) -> bool {
        let away = |link: &Link| self.nodes.home.is_some_and(|home| home != link.node.id);
        let homing = self.homing && self.active.as_ref().is_some_and(away);
        self.member.is_some()
            && self.nodes.list.len() > 1
            && (self.failover == Failover::Standby || homing)
    }

    fn is_unguarded(&self) -> bool {
        let standing_by = self.spares.iter().any(|spare| spare.standby_call.is_some());
        self.failover == Failover::Standby && self.wants_spare() && !standing_by
    }

    fn ping(&mut self, link: LinkId, now_ms: u64) -> u64 {
        self.outputs.push_back(Output::Send { link, frame: self.calls.untracked(Request::Ping) });
        now_ms
    }

    fn close_active(&mut self) {
        let Some(link) = self.active.take() else { return };
        self.outputs.push_back(Output::Close(link.id));
        let lost = self.calls.abandon().map(|((tag, _), lost)| Happening::Answer(tag, Err(lost)));
        self.happenings.extend(lost.chain([Happening::Down]));
        (self.leaving, self.member, self.rest_until_ms) = (false, None, 0);
    }

    fn close_spares(&mut self) {
        self.outputs.extend(self.spares.drain(..).map(|link| Output::Close(link.id)));
    }
}
