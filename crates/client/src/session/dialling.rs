//! When to dial, and what a failed dial means.
//!
//! A dial that nothing answers costs no node anything, so many may be open and they follow each
//! other quickly. A dial that has *reached* a server may be queueing there for its handshake, so
//! few are open, far apart, and one that fails slowly makes the device pause.
//!
//! Every dial through a front counts as reached, since it costs a handshake before anything is heard.
//! A front finds the live nodes by itself, so there is nothing to sweep for.
//!
//! A crowded node says how long to wait, or hangs up. Where several addresses stay silent
//! instead, the device *skims*: as few handshakes are open, but the newest gives way to the next.

use lanternpost_wire::{Busy, NodeId, Purpose};

use super::crowding::SPREAD_MS;
use super::line::Line;
use super::nodes::Need;
use super::standby::{Member, STANDBY_AFTER_MS, Watch};
use super::takeover::Cover;
use super::{DEAD_MS, Link, Session};
use crate::{LinkId, Output};

/// A dial that has not finished by now is raced by another.
const HEDGE_DIAL_MS: u64 = 300;
/// The same while someone waits, if nothing at all has answered it.
const HURRIED_HEDGE_MS: u64 = 200;
/// The same for a tunnel that has opened. Its front is well, and would have refused a silent node.
const HEDGE_TUNNEL_MS: u64 = 2_000;
/// While a command waits, the second of two tunnels that have yet to open gives way after this long.
const RETRY_TUNNEL_MS: u64 = 1_000;
/// The gap between unanswered dials halves down to this.
const LEAST_GAP_MS: u64 = 10;
const MAX_REACHED: usize = 3;
const MAX_TUNNELS: usize = 2;
/// Past this many spares the oldest unanswered dial is given up.
const MAX_SPARES: usize = 64;
/// A dial that has gone unanswered this long no longer stands in for a new one.
const UNANSWERED_MS: u64 = 2_000;
/// A handshake that fails after this long has waited in a queue.
const CROWDED_MS: u64 = 1_000;
/// Silence that lasts this much longer than the sign-in did, while an answer is awaited, has
/// the standby dialled at once.
const LATE_MS: u64 = 200;
/// A sweep that skims is spread over this long, within these bounds on the gap between its dials.
const SKIM_MS: u64 = 15_000;
const SKIM_GAP_MS: (u64, u64) = (HEDGE_DIAL_MS, 4 * HEDGE_DIAL_MS);
/// The gap also leaves a handshake this many of its line's round trips.
const SKIM_ROUND_TRIPS: u64 = 3;
/// Past this many failed standbys in a row, the wait for the next doubles, as many times again.
const FREE_STANDBYS: u32 = 3;
/// Longer than a node keeps anyone in line.
const LONGEST_LINE_MS: u64 = 22_000;
const NO_NODE_FIT_MS: u64 = 1_000;
/// The least time between pings while a link waits for a standby, and so is the device's only watch, and
/// the same while nodes say that they are crowded, or a front watches the node.
const UNGUARDED_PING_MS: (u64, u64) = (1_000, 4_000);
/// It is also at least this many times as long as the sign-in took.
const SIGN_INS_PER_PING: u64 = 4;

impl Link {
    /// Whether its node expected a crowd to be still connecting at this time.
    fn is_crowded(&self, at_ms: u64) -> bool {
        self.busy_until_ms.is_some_and(|until_ms| at_ms < until_ms)
    }

    /// Since when its handshake has been due. A node that says to wait can put that off, but not for ever.
    pub(super) fn waiting_since_ms(&self) -> u64 {
        let told_ms =
            self.busy_until_ms.map_or(0, |until_ms| until_ms.saturating_sub(DEAD_MS - CROWDED_MS));
        told_ms.clamp(self.dialled_ms, self.dialled_ms + LONGEST_LINE_MS)
    }
}

impl<T> Session<T> {
    pub(super) fn dial(&mut self, now_ms: u64) {
        let refused = self.spares.is_empty() && self.refusals.suggest_moving(now_ms);
        let purpose = match self.active.is_none() || self.doubted(now_ms) || refused {
            false => Purpose::Standby,
            true if self.is_urgent => Purpose::Urgent,
            true if self.hurried => Purpose::Hurried,
            true => Purpose::Usual,
        };
        let urgent = purpose != Purpose::Standby;
        if purpose > Purpose::Usual {
            self.leave_lines(now_ms, purpose);
        }
        if self.active.is_none() || self.spares.iter().any(Link::is_sound_standby) {
            self.crowding.forget(Purpose::Standby);
        }
        if !urgent {
            for purpose in [Purpose::Usual, Purpose::Hurried, Purpose::Urgent] {
                self.crowding.forget(purpose);
            }
            self.nodes.drop_sweep();
            // Sweeps that failed while the link was in doubt must not delay its standby.
            if self.member.is_some() {
                self.nodes.relent();
            }
        }
        loop {
            let from_ms = if urgent { self.sweep_due_ms(now_ms) } else { self.standby_due_ms() };
            let paced_ms = self.nodes.next_dial_ms(self.hurried && urgent).max(self.rest_until_ms);
            let paced_ms =
                paced_ms.max(self.crowding.next_dial_ms(&self.nodes.list, purpose, self.hurried));
            if !from_ms.is_some_and(|from_ms| self.due(now_ms, from_ms.max(paced_ms))) {
                return;
            }
            self.dial_next(now_ms, purpose);
        }
    }

    /// Gives up the dials that wait in a line for a lesser purpose. An urgent device does not wait to be told so.
    fn leave_lines(&mut self, now_ms: u64, purpose: Purpose) {
        for at in (0..self.spares.len()).rev() {
            let link = &self.spares[at];
            if link.purpose >= purpose || link.binding.is_some() || !link.is_reached() {
                continue;
            }
            let (is_told, late_ms) =
                (link.busy_until_ms.is_some(), link.dialled_ms + HEDGE_DIAL_MS);
            if is_told || purpose == Purpose::Urgent && self.due(now_ms, late_ms) {
                self.drop_spare(at);
            }
        }
    }

    /// Closes a spare that has not failed, so its node may be dialled again.
    pub(super) fn drop_spare(&mut self, at: usize) {
        let link = self.spares.remove(at);
        self.outputs.push_back(Output::Close(link.id));
        self.nodes.set_swept(link.node.id, false);
    }

    fn is_skimming(&self) -> bool {
        self.active.is_none()
            && self.silent.len() >= MAX_REACHED
            && self.nodes.list.len() > MAX_REACHED
    }

    fn skim_due_ms(&self) -> u64 {
        let gap_ms = (SKIM_MS / self.nodes.list.len() as u64).clamp(SKIM_GAP_MS.0, SKIM_GAP_MS.1);
        let after = |link: &Link| {
            let round_trip_ms = link.progress_ms.map_or(0, |at_ms| at_ms - link.dialled_ms);
            link.dialled_ms + gap_ms.max(SKIM_ROUND_TRIPS * round_trip_ms)
        };
        self.spares.iter().map(after).max().unwrap_or(0)
    }

    /// Both dials may have met the same frozen front. The first stays, in case the line is just slow,
    /// and once that has timed out the device keeps failing, so a crowd makes only a few such tries.
    fn is_retrying_tunnel(&self) -> bool {
        let is_unopened =
            |link: &Link| link.is_tunnel && link.progress_ms.is_none() && link.binding.is_none();
        self.hurried
            && self.active.is_none()
            && !self.nodes.keeps_failing()
            && self.spares.len() == MAX_TUNNELS
            && self.spares.iter().all(is_unopened)
    }

    fn sweep_due_ms(&self, now_ms: u64) -> Option<u64> {
        if self.is_retrying_tunnel() {
            return self.spares.last().map(|link| link.dialled_ms + RETRY_TUNNEL_MS);
        }
        if self.is_skimming() {
            return Some(self.skim_due_ms());
        }
        let reached = self.spares.iter().filter(|link| link.is_reached());
        let count = reached.clone().count();
        let hedge_ms = HEDGE_DIAL_MS * self.nodes.caution() * count.pow(2) as u64
            + self.rest_ms().min(CROWDED_MS);
        let first_gap_ms = if self.hurried { HURRIED_HEDGE_MS } else { HEDGE_DIAL_MS };
        let gap_ms = first_gap_ms >> self.nodes.swept().saturating_sub(1).min(8);
        let after = |link: &Link| match link.is_reached() {
            true if link.is_tunnel && link.progress_ms.is_some() && link.binding.is_none() => {
                link.dialled_ms + hedge_ms.max(HEDGE_TUNNEL_MS)
            }
            true => link.dialled_ms + hedge_ms,
            false if link.dialled_ms < self.spare_sought_ms => 0,
            false => link.dialled_ms + gap_ms.max(LEAST_GAP_MS),
        };
        let most = match reached.clone().any(|it| it.is_tunnel) {
            true if self.nodes.keeps_failing() => 1,
            true => MAX_TUNNELS,
            false => MAX_REACHED,
        };
        let due_ms = self.spares.iter().map(after).max().unwrap_or(0);
        (count < most).then(|| self.raced_ms(now_ms, due_ms, HEDGE_DIAL_MS))
    }

    fn standby_due_ms(&self) -> Option<u64> {
        let Member { standby_ms, sign_in_ms, .. } =
            self.member.filter(|_| self.spares.is_empty() && self.wants_spare())?;
        // A node that has a line has no time for more handshakes, and nor have its peers.
        let active =
            self.active.as_ref().filter(|it| !self.is_in_line() || it.pinged_ms.is_some())?;
        // A late answer is no proof of silence, but a standby would know.
        let called_ms = self.calls.oldest_ms().filter(|at_ms| !active.is_crowded(*at_ms));
        let asked = called_ms.into_iter().chain(active.pinged_ms);
        let asked = asked.filter(|asked_ms| *asked_ms > self.spare_sought_ms);
        let late = |asked_ms: u64| asked_ms.max(active.heard_ms) + LATE_MS + sign_in_ms;
        // Where every answer is late, a standby is worth its handshake only once a ping is late too.
        if self.rest_ms() >= CROWDED_MS {
            return active
                .pinged_ms
                .filter(|pinged_ms| *pinged_ms > self.spare_sought_ms)
                .map(late);
        }
        Some(asked.map(late).fold(standby_ms.max(self.standby_from_ms()), u64::min))
    }

    /// Dials a node, or else puts off the next attempt.
    fn dial_next(&mut self, now_ms: u64, purpose: Purpose) {
        let urgent = purpose != Purpose::Standby;
        self.spare_sought_ms = now_ms;
        if self.is_retrying_tunnel() {
            self.drop_spare(self.spares.len() - 1);
        }
        let hopeful = |link: &&Link| link.is_reached() || now_ms < link.dialled_ms + UNANSWERED_MS;
        let links = self.active.iter().chain(&self.spares).filter(hopeful);
        let taken: Vec<_> = links.map(|link| link.node.id).collect();
        let need = match &self.active {
            None => Need::Any,
            Some(_) if !urgent && self.is_homeward() => Need::Home,
            Some(_) if !urgent => Need::Standby,
            Some(_) => Need::Second,
        };
        let Some(node) =
            self.nodes.pick(now_ms, &taken, &self.crowding.closed(now_ms, purpose), need)
        else {
            if self.nodes.swept() > 0 {
                return self.nodes.end_sweep(now_ms);
            }
            let until_ms = now_ms + self.nodes.jitter(NO_NODE_FIT_MS);
            match &mut self.member {
                Some(member) if !urgent => member.standby_ms = until_ms,
                _ => self.rest_until_ms = until_ms,
            }
            return;
        };
        if self.spares.len() >= MAX_SPARES
            && let Some(at) = self.spares.iter().position(|link| !link.is_reached())
        {
            self.fail_spare(now_ms, at);
        }
        self.nodes.set_swept(node.id, urgent);
        self.last_link += 1;
        let id = LinkId(self.last_link);
        let dial = Output::Dial { link: id, node: self.beside_active(&node), purpose };
        self.outputs.push_back(dial);
        self.spares.push(Link {
            id,
            is_tunnel: node.front().is_some(),
            node,
            binding: None,
            dialled_ms: now_ms,
            purpose,
            busy_until_ms: None,
            handshake_ms: 0,
            is_signing_in: false,
            progress_ms: None,
            is_in_frame: false,
            trickled_ms: None,
            heard_ms: now_ms,
            was_slow: false,
            line: Line::new(),
            pinged_ms: None,
            watch: Watch::Unasked,
            cover: Cover::None,
            avoided: Vec::new(),
            passage: Default::default(),
        });
        self.due(now_ms, now_ms + DEAD_MS);
    }

    /// A spare's dial has been answered. If enough others have, it or the one before it has to go.
    pub(super) fn reached(&mut self, now_ms: u64, at: usize) {
        if at == 0 {
            self.call_race_off(now_ms);
        }
        self.spares[at].progress_ms.get_or_insert(now_ms);
        if self.spares.iter().filter(|link| link.is_reached()).count() > MAX_REACHED {
            let is_shaking = |link: &Link| link.is_reached() && link.binding.is_none();
            let skimmed =
                self.spares[..at].iter().rposition(is_shaking).filter(|_| self.is_skimming());
            let link = self.spares.remove(skimmed.unwrap_or(at));
            self.outputs.push_back(Output::Close(link.id));
            match skimmed {
                Some(_) => self.nodes.avoid(now_ms, link.node.id),
                None => self.nodes.set_swept(link.node.id, false),
            }
        }
    }

    /// What nodes say of each other is about the `node` that a spare has reached, whichever was dialled.
    pub(super) fn identify(&mut self, now_ms: u64, at: usize, node: NodeId) {
        let dialled = self.spares[at].node.id;
        if node == dialled {
            return;
        }
        if self.active.as_ref().is_some_and(|link| link.node.id == node) {
            return self.fail_spare(now_ms, at);
        }
        self.nodes.avoid(now_ms, dialled);
        self.spares[at].node.id = node;
    }

    /// A crowd that gets no standbys must not keep the nodes busy with pings, so they get ever rarer.
    pub(super) fn unguarded_ping_ms(&self, now_ms: u64, heard_ms: u64) -> u64 {
        if self.active.as_ref().is_some_and(|it| it.is_crowded(heard_ms)) {
            return self.idle_ping_ms;
        }
        let (calm_ms, crowded_ms) = UNGUARDED_PING_MS;
        let is_watched = self.active.as_ref().is_some_and(|it| it.passage.is_watched());
        let least_ms =
            if is_watched || self.crowding.is_recent(now_ms) { crowded_ms } else { calm_ms };
        let by_sign_in = self.member.map_or(0, |it| SIGN_INS_PER_PING * it.sign_in_ms);
        let by_wait = heard_ms.saturating_sub(self.guarded_ms.max(self.needed_ms)) / 2;
        let by_crowd = if is_watched { self.crowd.least_ping_ms() } else { 0 };
        least_ms.max(by_sign_in).max(by_wait).max(by_crowd).min(self.idle_ping_ms)
    }

    /// What is at a spare's address has asked the device to wait.
    pub(super) fn hear_busy(&mut self, now_ms: u64, at: usize, busy: Busy) {
        let link = &mut self.spares[at];
        link.busy_until_ms = Some(self.crowding.hear(now_ms, link, busy));
        // Its first choice was only slow. A second place would double the line, and might lead away from home.
        if at == 0 && link.is_tunnel && link.purpose == Purpose::Usual {
            while self.spares[1..].last().is_some_and(|it| it.binding.is_none()) {
                self.drop_spare(self.spares.len() - 1);
            }
        }
    }

    /// An open link has been closed from the other end.
    pub(super) fn note_loss(&mut self, now_ms: u64) {
        let spread_ms = self.nodes.jitter(2 * SPREAD_MS) - SPREAD_MS;
        self.crowding.note_loss(now_ms, spread_ms);
    }

    /// A spare has been closed from the other end. One that was told when to come back has not failed.
    pub(super) fn lose_spare(&mut self, now_ms: u64, at: usize) {
        let Link { binding, busy_until_ms, .. } = self.spares[at];
        if binding.is_some() {
            self.note_loss(now_ms);
        } else if busy_until_ms.is_some() {
            return self.drop_spare(at);
        }
        self.fail_spare(now_ms, at);
    }

    pub(super) fn fail_spare(&mut self, now_ms: u64, at: usize) {
        let link = self.spares.remove(at);
        self.outputs.push_back(Output::Close(link.id));
        self.rest_until_ms = 0;
        if link.watch == Watch::Watching {
            self.guarded_ms = now_ms;
            let gap_ms = self.unguarded_ping_ms(now_ms, now_ms);
            self.first_ping_ms = now_ms + self.nodes.jitter(2 * gap_ms) - gap_ms;
        }
        self.nodes.avoid(now_ms, link.node.id);
        let queued = link.progress_ms.is_some_and(|reached_ms| now_ms >= reached_ms + CROWDED_MS);
        let is_overdue = link.binding.is_none() && now_ms >= link.dialled_ms + DEAD_MS;
        if queued && is_overdue && !link.is_tunnel {
            self.silent.extend(self.active.is_none().then_some(link.node.id));
        } else if queued {
            self.silent.clear();
        } else {
            self.silent.remove(&link.node.id);
        }
        let (queued, leaving) = (queued && !self.is_skimming(), self.is_leaving());
        let doubted = self.doubted(now_ms);
        if link.is_tunnel && link.purpose != Purpose::Standby && is_overdue {
            self.nodes.note_crowd();
        }
        match &mut self.member {
            // A lost standby says nothing of the active link, so it must not slow a failover.
            Some(member) if !leaving => {
                member.failed_standbys = if doubted { 0 } else { member.failed_standbys + 1 };
                if link.is_tunnel && is_overdue {
                    member.failed_standbys += FREE_STANDBYS;
                }
                let doublings =
                    member.failed_standbys.saturating_sub(FREE_STANDBYS).min(FREE_STANDBYS);
                member.standby_ms = now_ms + self.nodes.jitter((2 * STANDBY_AFTER_MS) << doublings);
                if let Cover::Ready { spread_ms } = link.cover {
                    member.standby_ms += self.nodes.jitter(2 * spread_ms) - spread_ms;
                }
                if doubted && link.is_tunnel {
                    self.nodes.failed(now_ms, link.node.id);
                }
            }
            _ if queued || link.binding.is_some() || link.is_tunnel => {
                self.nodes.failed(now_ms, link.node.id)
            }
            _ => {}
        }
    }
}
