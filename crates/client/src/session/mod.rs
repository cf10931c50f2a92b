//! Keeps one working connection to the cluster, and replaces it when it fails or falls silent.
//!
//! All calls use the *active* link. *Spare* links are its possible successors: they are dialled
//! when there is no active link, when that one is in doubt, or to stand by. A doubted link is
//! given up only once a spare is open, so a slow network costs a dial and never an outage.

mod beside;
mod calls;
mod crowd;
mod crowding;
mod dialling;
mod extension;
mod fronts;
mod line;
mod nodes;
mod overload;
mod race;
mod refusals;
mod sight;
mod standby;
mod takeover;
#[cfg(test)]
mod tests;
mod transfers;
mod uplink;
mod versions;

use std::collections::{BTreeSet, VecDeque};

use lanternpost_crypto::SigningKey;
use lanternpost_identity::AccountId;
use lanternpost_wire::{
    Answer, Binding, Denial, Failure, FromNode, NodeAddress, NodeId, Notice, Outage, Purpose,
    Request,
};

use self::calls::Calls;
pub(crate) use self::calls::Lost;
use self::crowd::Crowd;
use self::crowding::Crowding;
use self::extension::Extension;
use self::fronts::{Parting, Passage};
use self::line::Line;
use self::nodes::Nodes;
use self::overload::{Lane, Overload};
use self::refusals::Refusals;
use self::sight::Sight;
use self::standby::{Member, Watch};
use self::takeover::Cover;
pub use self::takeover::KEPT_AHEAD_MS;
use self::uplink::Uplink;
use self::versions::Versions;
use crate::{Failover, Input, LinkId, Output};

/// A call with no answer for this long is followed by a ping, and a ping by doubt.
const DOUBT_MS: u64 = 1_000;
/// The same for a sign-in, plus the time that the link's handshake took.
const FIRST_DOUBT_MS: u64 = 250;
/// A dial or a ping with no answer for this long has failed.
const DEAD_MS: u64 = 6_000;
/// A node answers every call, so one that waits this long shows a broken link.
const CALL_MS: u64 = 30_000;
/// The same for a call that waits for its turn.
const LINE_MS: u64 = 300_000;
/// The longest that a device waits for what may be on its way, before it asks.
const LONGEST_LAG_MS: u64 = 2_000;
/// An idle link is pinged this often, which bounds how long a dead one goes unnoticed.
const IDLE_PING_MS: u64 = 15_000;
/// A standby link is pinged less often: it only has to outlast middleboxes.
const STANDBY_PING_MS: u64 = 60_000;
/// A link that has lasted this long shows that the network is well again.
const STEADY_MS: u64 = 10_000;
/// By this long after a link has opened, the calls that its predecessor lost have been made again.
const REPEATED_MS: u64 = 3_000;
const MAX_PATIENCE: u64 = 32;
/// The most patience that silence gets, which bounds how long a dead link can hold a call up. A
/// long frame is no silence, in either direction: the driver reports its progress.
const SILENCE_PATIENCE: u64 = 4;

/// What the rest of the device hears from the session.
pub(crate) enum SessionEvent<T> {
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
    is_tunnel: bool,
    /// Set once the link is open.
    binding: Option<Binding>,
    dialled_ms: u64,
    purpose: Purpose,
    /// Until when its node has asked the device to wait for the handshake.
    busy_until_ms: Option<u64>,
    handshake_ms: u64,
    /// A sign-in has been made on it, and no answer of any kind has come since.
    is_signing_in: bool,
    /// When its last [`Input::Progress`] came.
    progress_ms: Option<u64>,
    /// Whether the last input was such a report, and when one last followed another.
    is_in_frame: bool,
    trickled_ms: Option<u64>,
    heard_ms: u64,
    /// Whether it has ever been silent for [`DOUBT_MS`] with a call open, and then spoken.
    was_slow: bool,
    line: Line,
    /// When a ping left that nothing has followed yet.
    pinged_ms: Option<u64>,
    watch: Watch,
    cover: Cover,
    /// The nodes that its node last said to avoid.
    avoided: Vec<NodeId>,
    passage: Passage,
}

impl Link {
    /// Whether it may be costing a server work. A front's part of a dial can't be seen from here.
    fn is_reached(&self) -> bool {
        self.binding.is_some() || self.progress_ms.is_some() || self.is_tunnel
    }
}

/// `T` says what a call was for.
pub(crate) struct Session<T> {
    pub(crate) outputs: VecDeque<Output>,
    pub(crate) session_events: VecDeque<SessionEvent<T>>,
    /// Whether the device may connect at all.
    pub(crate) wanted: bool,
    /// Whether someone is waiting on a command.
    pub(crate) hurried: bool,
    /// Whether that is a removal or a recovery.
    pub(crate) is_urgent: bool,
    /// Whether the device has calls to make, as soon as it has signed in.
    pub(crate) has_work: bool,
    /// Whether the last link left calls open, or its standby has told of something to ask for.
    is_needed: bool,
    /// Whether it has no active link, and its standby pushes or is about to.
    pub(crate) is_resting: bool,
    signer: Option<Box<(AccountId, SigningKey)>>,
    pub(crate) versions: Versions,
    failover: Failover,
    nodes: Nodes,
    /// The uplink's own are for nothing.
    calls: Calls<Option<(T, Option<Lane>)>>,
    uplink: Uplink<(T, Option<Lane>)>,
    extension: Extension,
    refusals: Refusals,
    crowding: Crowding,
    crowd: Crowd,
    /// By lane.
    overloads: [Overload; 2],
    last_link: u64,
    active: Option<Link>,
    spares: Vec<Link>,
    /// The active link's node has asked devices to leave.
    sent_away: bool,
    /// When the active link was dialled, or was promoted if it had stood by.
    needed_ms: u64,
    /// When a standby was last lost.
    guarded_ms: u64,
    /// When its pings begin after that. A node's crowd loses its standbys together, and must not ping together.
    first_ping_ms: u64,
    /// Multiplies the waits before a link is doubted. It grows when doubts keep recurring.
    patience: u64,
    idle_ping_ms: u64,
    sight: Sight,
    /// Whether the active link was promoted in the last step, so that the device may not know of it.
    is_link_new: bool,
    /// Whether the active link's latest sign-in has been welcomed.
    is_welcomed: bool,
    member: Option<Member>,
    /// Whether to move to the home node once no call is open. That settles a new device, or one that is invited.
    homing: bool,
    /// Until when to look for no successor to a doubted link, because no node was fit.
    rest_until_ms: u64,
    spare_sought_ms: u64,
    /// Until when a standby is kept although it shares the active link's zone.
    keep_standby_until_ms: u64,
    /// How many standbys in a row were replaced for that.
    misplaced_standbys: u32,
    parting: Parting,
    /// Whether the last move took the standby although nothing had failed, so that no crowd moved too.
    moved_by_choice: bool,
    /// The nodes that have taken a connection and said nothing, since any last showed life.
    silent: BTreeSet<NodeId>,
    wake_ms: Option<u64>,
}

impl<T> Session<T> {
    pub(crate) fn new(failover: Failover, seed: u64) -> Self {
        let mut nodes = Nodes::new(seed);
        Self {
            outputs: VecDeque::new(),
            session_events: VecDeque::new(),
            wanted: true,
            hurried: false,
            is_urgent: false,
            has_work: false,
            is_needed: false,
            signer: None,
            versions: Versions::default(),
            failover,
            idle_ping_ms: IDLE_PING_MS * 3 / 4 + nodes.jitter(IDLE_PING_MS / 4),
            nodes,
            calls: Calls::new(),
            uplink: Uplink::default(),
            extension: Extension::default(),
            refusals: Refusals::default(),
            crowding: Crowding::default(),
            crowd: Crowd::default(),
            overloads: Default::default(),
            last_link: 0,
            active: None,
            spares: Vec::new(),
            sent_away: false,
            needed_ms: 0,
            guarded_ms: 0,
            first_ping_ms: 0,
            sight: Sight::default(),
            patience: 1,
            is_link_new: false,
            is_welcomed: false,
            member: None,
            homing: false,
            rest_until_ms: 0,
            spare_sought_ms: 0,
            keep_standby_until_ms: 0,
            misplaced_standbys: 0,
            parting: Parting::default(),
            is_resting: false,
            moved_by_choice: false,
            silent: BTreeSet::new(),
            wake_ms: None,
        }
    }

    pub(crate) fn set_nodes(&mut self, nodes: Vec<NodeAddress>) {
        self.nodes.list = nodes;
    }

    pub(crate) fn set_zones(&mut self, zones: Vec<Vec<NodeId>>) {
        self.nodes.zones = zones;
    }

    pub(crate) fn set_home(&mut self, home: Option<NodeId>) {
        self.nodes.home = home;
    }

    /// The active link's binding and address.
    pub(crate) fn link(&self) -> Option<(Binding, &str)> {
        self.active.as_ref().and_then(|link| Some((link.binding?, link.node.addr.as_str())))
    }

    /// When the active link last carried part of a frame that takes long, or others that answers wait behind.
    pub(crate) fn trickled_ms(&self) -> Option<u64> {
        self.active.as_ref()?.trickled_ms
    }

    /// Whether the active link has been heard from lately. After a sleep it has not.
    pub(crate) fn is_fresh(&self, now_ms: u64) -> bool {
        let lately = |link: &Link| now_ms <= link.heard_ms + IDLE_PING_MS + self.doubt_ms();
        self.active.as_ref().is_some_and(lately) && !self.unanswered(now_ms)
    }

    pub(crate) fn call(&mut self, now_ms: u64, tag: T, request: Request) {
        let lane = Lane::of(&request);
        // A caller that has yet to hear of this link means the last one, on which it was signed in.
        if self.is_link_new && self.session_events.iter().any(|it| matches!(it, SessionEvent::Up)) {
            return self.refuse(tag);
        }
        if let (Some(link), Request::SignIn(_)) = (&mut self.active, &request) {
            (link.is_signing_in, self.is_welcomed) = (true, false);
        }
        match (&self.active, lane.and_then(|lane| self.overloads[lane as usize].refusal(now_ms))) {
            (None, _) => self.refuse(tag),
            (Some(_), None) => {
                if let Some((tag, request)) = self.uplink.offer(now_ms, (tag, lane), request) {
                    self.calls.push(tag, request);
                }
            }
            (Some(_), Some(failure)) => {
                self.session_events
                    .push_back(SessionEvent::Answer(tag, Err(Lost::Failed(failure))));
            }
        }
    }

    /// Whether the store has lately refused calls for load, and so answers slowly.
    pub(crate) fn is_crowded(&self, now_ms: u64) -> bool {
        self.overloads[Lane::Live as usize].is_recent(now_ms)
    }

    /// Whether the device waits for its turn to catch up.
    pub(crate) fn is_in_line(&self) -> bool {
        self.calls.in_line_ms().is_some()
    }

    /// How long something that is missing may still be on its way. Asking a slow node for it sooner
    /// would only make that node slower.
    pub(crate) fn patience_ms(&self, least_ms: u64) -> u64 {
        (2 * self.calls.lag_ms).clamp(least_ms, LONGEST_LAG_MS)
    }

    /// The least that a call which has failed waits to be made again.
    pub(crate) fn rest_ms(&self) -> u64 {
        self.calls.rest_ms()
    }

    /// Ends a call without sending it.
    pub(crate) fn refuse(&mut self, tag: T) {
        self.session_events.push_back(SessionEvent::Answer(tag, Err(Lost::NotSent)));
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
        // That is no sign of life from a node.
        if let Input::Front(_, notice) = input {
            return self.hear_front(now_ms, id, notice);
        }
        let Some(link) = self.active.as_mut().filter(|link| link.id == id) else {
            return self.handle_spare(now_ms, input);
        };
        let is_late = |sent_ms: u64| now_ms >= sent_ms.max(link.heard_ms) + DOUBT_MS;
        link.was_slow |= self.calls.oldest_ms().is_some_and(is_late);
        let heard_ms = link.heard_ms;
        // A pulse comes unasked, so it does not show that a call or a ping has arrived.
        let is_asking = link.pinged_ms.is_some() || self.calls.oldest_ms().is_some();
        if !(is_asking && matches!(input, Input::Frame(_, FromNode::Notice(Notice::Pulse)))) {
            (link.heard_ms, link.pinged_ms) = (now_ms, None);
        }
        link.passage.is_blocked = false;
        let is_progress = matches!(input, Input::Progress(_));
        if std::mem::replace(&mut link.is_in_frame, is_progress) && is_progress {
            link.trickled_ms = Some(now_ms);
            self.extension.note_trickle(now_ms, heard_ms, self.uplink.is_loaded());
        }
        if let Input::Frame(_, frame) = &input
            && let Some(request) = self.versions.hear(frame)
        {
            self.outputs.push_back(Output::Send { link: id, frame: self.calls.untracked(request) });
        }
        match input {
            Input::Certified(..) | Input::Connected(..) | Input::Busy(..) | Input::Front(..) => {}
            Input::Progress(_) => self.note_inflow(now_ms),
            Input::Closed(_) => {
                self.note_loss(now_ms);
                self.reject_node(now_ms)
            }
            Input::Frame(_, FromNode::Answer { id, mut result }) => {
                link.is_signing_in = false;
                link.line.note(now_ms, (id, &result), link.trickled_ms);
                self.extension.note_answer(now_ms, id, &result);
                if let Some(uploaded) = self.uplink.note_answer(now_ms, id) {
                    self.extension.note_moved(now_ms, uploaded);
                }
                let was_held =
                    matches!(result, Err(Failure::Unavailable { why: Outage::NoMajority, .. }));
                let (tag, lane) = self.calls.answered(id, now_ms, was_held).flatten().unzip();
                if let Ok(Answer::Welcome(welcome)) = &result {
                    (self.is_welcomed, self.nodes.second) = (true, welcome.standby);
                }
                // That speaks of the link, whose sign-in has failed or is yet to come, and not of the device.
                if !self.is_welcomed && matches!(result, Err(Failure::Denied(Denial::NotSignedIn)))
                {
                    result = Err(Failure::Unavailable { why: Outage::Other, retry_ms: 0 });
                }
                if let Err(Failure::Unavailable { retry_ms, .. }) = &mut result {
                    *retry_ms = (*retry_ms).max(self.calls.rest_ms() as u32);
                }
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
                let answer = |tag| SessionEvent::Answer(tag, result.map_err(Lost::Failed));
                self.session_events.extend(tag.map(answer));
            }
            Input::Frame(_, FromNode::Notice(Notice::Avoid(nodes))) => {
                self.avoid_as_told(now_ms, nodes)
            }
            Input::Frame(_, FromNode::Notice(Notice::GoAway)) => {
                self.sent_away = true;
                self.hear_dismissal()
            }
            Input::Frame(_, FromNode::Notice(Notice::Pulse)) => self.sight.pulsed_ms = now_ms,
            Input::Frame(_, FromNode::Notice(Notice::Home(home))) => self.go_home(home),
            Input::Frame(_, FromNode::Notice(Notice::Queued { call })) => {
                self.calls.put_in_line(call, now_ms)
            }
            Input::Frame(_, FromNode::Notice(notice)) => {
                if let Notice::Entry(stored) = &notice {
                    self.calls.last_push = Some(stored.hash);
                }
                self.session_events.push_back(SessionEvent::Notice(notice))
            }
        }
    }

    fn handle_spare(&mut self, now_ms: u64, input: Input) {
        let Some(at) = self.spares.iter().position(|link| link.id == input.link()) else { return };
        let link = &mut self.spares[at];
        (link.heard_ms, link.pinged_ms) = (now_ms, None);
        match input {
            Input::Connected(_, binding) => {
                (link.binding, link.handshake_ms) = (Some(binding), now_ms - link.dialled_ms)
            }
            Input::Frame(_, FromNode::Notice(Notice::Avoid(nodes))) => {
                self.hear_spare_avoid(now_ms, at, nodes)
            }
            Input::Frame(_, FromNode::Answer { id, result: Ok(_) })
                if link.watch == Watch::Asked(id) =>
            {
                link.watch = Watch::Watching;
            }
            Input::Frame(_, FromNode::Answer { id, result }) if link.is_answered_by(id) => {
                link.on_standby_sign_in(result);
                self.note_spread(at)
            }
            Input::Certified(_, node) => self.identify(now_ms, at, node),
            Input::Busy(_, busy) => self.hear_busy(now_ms, at, busy),
            Input::Closed(_) => self.lose_spare(now_ms, at),
            Input::Frame(
                _,
                FromNode::Notice(Notice::GoAway) | FromNode::Answer { result: Err(_), .. },
            ) => {
                self.fail_spare(now_ms, at);
            }
            Input::Progress(_) => self.reached(now_ms, at),
            Input::Frame(_, FromNode::Notice(notice)) => self.hear_standby(now_ms, at, notice),
            Input::Frame(..) | Input::Front(..) => {}
        }
    }

    /// Does whatever the time and the inputs so far call for.
    pub(crate) fn step(&mut self, now_ms: u64) {
        (self.wake_ms, self.is_link_new, self.is_resting) = (None, false, false);
        if !self.wanted || self.nodes.list.is_empty() {
            return self.hang_up();
        }
        self.review_patience(now_ms);
        // A call that makes the device move is better made on its next link.
        let is_moving = self.accusers().any(Link::is_sound_standby);
        if let Some(link) = self.active.as_mut().filter(|_| !is_moving) {
            while let Some((tag, request)) = self.uplink.release(self.versions.has_parts()) {
                self.calls.push(tag, request);
            }
            let mut has_room = link.line.room();
            let mut frames =
                Vec::from_iter(std::iter::from_fn(|| self.calls.release(now_ms, &mut has_room)));
            link.line.fit(now_ms, &mut frames);
            for call in frames.iter_mut().filter(|it| self.is_urgent && !it.request.is_traffic()) {
                call.is_urgent = Some(true);
            }
            for call in &frames {
                self.uplink.note_sent(now_ms, call);
                self.extension.note_sent(now_ms, call);
            }
            self.outputs
                .extend(frames.into_iter().map(|frame| Output::Send { link: link.id, frame }));
        }
        self.watch_active(now_ms);
        self.watch_spares(now_ms);
        self.is_resting = self.rests(now_ms);
        if self.is_resting {
            return;
        }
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
        // Until it has signed in, a device has no standby that could tell it to leave.
        match self.active.as_ref().filter(|link| link.is_signing_in && self.patience == 1) {
            Some(link) => (FIRST_DOUBT_MS + link.handshake_ms + self.rest_ms()).min(DOUBT_MS),
            None if self.calls.oldest_ms().is_none() => DOUBT_MS,
            None => (DOUBT_MS * self.patience.min(SILENCE_PATIENCE)).max(self.rest_ms()),
        }
    }

    fn unanswered(&self, now_ms: u64) -> bool {
        let pinged_ms = self.active.as_ref().and_then(|link| link.pinged_ms);
        pinged_ms.is_some_and(|pinged_ms| now_ms >= pinged_ms + self.doubt_ms())
    }

    fn doubted(&self, now_ms: u64) -> bool {
        self.is_leaving() || self.unanswered(now_ms)
    }

    /// Patience is for a slow network. It ends once a link has lasted, or has promptly answered all
    /// that the last one left open, which shows that that one was dead.
    fn review_patience(&mut self, now_ms: u64) {
        let Some(link) = &self.active else { return };
        let is_prompt = self.member.is_some()
            && !link.was_slow
            && self.calls.oldest_ms().is_none()
            && now_ms >= self.needed_ms + link.handshake_ms + REPEATED_MS;
        if is_prompt || link.heard_ms >= link.dialled_ms + STEADY_MS * self.patience {
            self.patience = 1;
        }
    }

    fn watch_active(&mut self, now_ms: u64) {
        let Some(link) = &self.active else { return };
        let Link { id, heard_ms, pinged_ms, progress_ms, is_in_frame, .. } = *link;
        let waiting_ms = self.calls.oldest_ms();
        let ping_ms = match waiting_ms {
            Some(sent_ms) => {
                // A node that speaks and has yet to answer is busy, so the gaps between pings double.
                let busy_ms = heard_ms.saturating_sub(sent_ms).min(DOUBT_MS * SILENCE_PATIENCE);
                heard_ms.max(sent_ms) + self.doubt_ms().max(if is_in_frame { 0 } else { busy_ms })
            }
            None if self.is_unguarded()
                && self.unguarded_ping_ms(now_ms, heard_ms) < self.idle_ping_ms =>
            {
                self.first_ping_ms
                    .min(heard_ms + self.idle_ping_ms)
                    .max(heard_ms + self.unguarded_ping_ms(now_ms, heard_ms))
            }
            None => {
                self.ping_early(now_ms, id, heard_ms + self.idle_ping_ms);
                heard_ms + self.idle_ping_ms
            }
        };
        let ping_ms = ping_ms.min(self.watch_for_sight(now_ms).unwrap_or(u64::MAX));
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
        let line_ms = self.calls.in_line_ms().map(|since_ms| since_ms + LINE_MS);
        if [dead_ms, stuck_ms, line_ms].into_iter().flatten().any(|at_ms| self.due(now_ms, at_ms)) {
            self.reject_node(now_ms);
        }
    }

    fn watch_spares(&mut self, now_ms: u64) {
        for at in (0..self.spares.len()).rev() {
            let link @ Link { id, binding, heard_ms, pinged_ms, .. } = &self.spares[at];
            let (id, heard_ms) = (*id, *heard_ms);
            let gap_ms = if link.is_pushing() { self.idle_ping_ms } else { STANDBY_PING_MS };
            let mut asked_ms =
                if binding.is_some() { *pinged_ms } else { Some(link.waiting_since_ms()) };
            // Whatever silenced the active link may have silenced this one too.
            let unproven = self.active.as_ref().and_then(|link| link.pinged_ms) > Some(heard_ms);
            let unproven = unproven && self.unanswered(now_ms) && !self.is_leaving();
            let ping_ms = heard_ms + gap_ms;
            let pings = asked_ms.is_none() && (unproven || self.due(now_ms, ping_ms));
            if pings {
                asked_ms = Some(self.ping(id, now_ms));
                self.spares[at].pinged_ms = asked_ms;
            }
            if (pings || asked_ms.is_none() && self.ping_early(now_ms, id, ping_ms))
                && self.spares[at].cover == Cover::Refused
            {
                self.spares[at].cover = Cover::None;
            }
            if asked_ms.is_some_and(|asked_ms| self.due(now_ms, asked_ms + DEAD_MS)) {
                self.fail_spare(now_ms, at);
            }
        }
    }

    /// Makes an open spare the active link, if there is reason to.
    fn promote(&mut self, now_ms: u64) {
        let (leaving, unanswered) = (self.is_leaving(), self.unanswered(now_ms));
        let idle = self.calls.oldest_ms().is_none() && !self.is_in_line();
        // A call that is cut off may yet take effect, so a send could no longer be called refused.
        let refused = idle && self.refusals.suggest_moving(now_ms);
        let better = |spare: &Link| {
            let homeward = self.homing && idle && Some(spare.node.id) == self.nodes.home;
            // Unless it waited for the other node's word, a device would hop between nodes that
            // are all cut off.
            let invited = leaving && spare.is_sound_standby();
            let is_open = spare.binding.is_some() && spare.pinged_ms.is_none();
            invited || (is_open && (self.active.is_none() || unanswered || refused || homeward))
        };
        let Some(at) = self.spares.iter().position(better) else { return };
        let is_planned = |active: &Link| {
            let spare = &self.spares[at];
            let has_failed =
                active.is_unfit() || active.passage.is_blocked || spare.avoids(active.node.id);
            !(has_failed || unanswered || refused)
        };
        if self.active.as_ref().is_some_and(is_planned) && self.awaits_cover(now_ms, at) {
            return;
        }
        let mut link = self.spares.remove(at);
        let doubted = leaving || unanswered;
        if doubted {
            self.patience = (self.patience * if leaving { 1 } else { 2 }).min(MAX_PATIENCE);
            self.reject_node(now_ms);
        }
        self.needed_ms = if link.watch == Watch::Unasked { link.dialled_ms } else { now_ms };
        self.moved_by_choice = !doubted && self.active.is_some() && link.watch != Watch::Unasked;
        self.refusals.moved(now_ms);
        self.spread_next_standby(now_ms, &link);
        self.homing &= self.active.is_none() && !doubted;
        self.close_active();
        self.close_spares();
        (link.heard_ms, link.pinged_ms) = (now_ms, None);
        (self.active, self.is_link_new, self.is_welcomed) = (Some(link), true, false);
        self.is_needed = false;
        self.nodes.drop_sweep();
        self.silent.clear();
        self.session_events.push_back(SessionEvent::Up);
    }

    fn ping(&mut self, link: LinkId, now_ms: u64) -> u64 {
        self.outputs.push_back(Output::Send { link, frame: self.calls.untracked(Request::Ping) });
        now_ms
    }

    fn close_active(&mut self) {
        let Some(link) = self.active.take() else { return };
        self.outputs.push_back(Output::Close(link.id));
        self.sight.has_pulses = false;
        self.is_needed |= !self.calls.is_idle();
        self.extension.on_link_closed();
        let lost = self.calls.abandon().filter_map(|(tag, lost)| Some((tag?, lost)));
        let lost = lost.chain(self.uplink.abandon().map(|tag| (tag, Lost::NotSent)));
        let lost = lost.map(|((tag, _), lost)| SessionEvent::Answer(tag, Err(lost)));
        self.session_events.extend(lost.chain([SessionEvent::Down]));
        (self.sent_away, self.member, self.rest_until_ms) = (false, None, 0);
    }

    fn close_spares(&mut self) {
        self.outputs.extend(self.spares.drain(..).map(|link| Output::Close(link.id)));
    }
}
