//! The standby: an idle connection to a node in another zone, which says when to leave the active one.

use lanternpost_wire::{NodeId, Request};

use super::takeover::Cover;
use super::{Link, Session};
use crate::{Failover, Output};

/// The standby is dialled within this long of a sign-in, so that devices don't all dial at once.
pub(super) const STANDBY_AFTER_MS: u64 = 1_000;
/// A slow sign-in suggests a crowd, whose first connections matter more. So the standby waits this
/// many times as long as the sign-in took, up to a limit, or until the node expects that crowd to be in.
const SIGN_INS_TO_WAIT: u64 = 8;
const LONGEST_SIGN_IN_MS: u64 = 2_000;
/// The time between two replacements of a standby for its zone. It doubles, since the other zones
/// may be out of reach.
const FIRST_REPLACE_MS: u64 = 4_000;
const LAST_REPLACE_MS: u64 = 60_000;

/// What is kept while the device is signed in as a member, or waits to become one.
#[derive(Clone, Copy)]
pub(super) struct Member {
    /// When to dial a standby.
    pub(super) standby_ms: u64,
    /// How long it took to get from needing this link to the answer to its sign-in.
    pub(super) sign_in_ms: u64,
    /// How many standbys in a row have failed while the active link was well.
    pub(super) failed_standbys: u32,
}

/// How far a spare has come in standing by.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Watch {
    Unasked,
    /// By the call with this id.
    Asked(u64),
    /// Its node has answered, and so has said whom to avoid.
    Watching,
}

impl Link {
    /// Whether this link's node said last that `node` should be avoided.
    pub(super) fn avoids(&self, node: NodeId) -> bool {
        self.avoided.contains(&node)
    }

    /// Whether its node says that it is itself of no use.
    pub(super) fn is_unfit(&self) -> bool {
        self.avoids(self.node.id)
    }

    /// Whether it is a standby whose node has nothing against itself.
    pub(super) fn is_sound_standby(&self) -> bool {
        self.watch == Watch::Watching && !self.is_unfit()
    }
}

impl<T> Session<T> {
    /// The active link is signed in as a member, whose account `home` leads.
    pub(crate) fn signed_in(&mut self, now_ms: u64, home: Option<NodeId>) {
        self.nodes.relent();
        self.homing |= self.nodes.home.is_none();
        self.nodes.home = home.or(self.nodes.home);
        let took_ms = (now_ms - self.needed_ms).min(LONGEST_SIGN_IN_MS);
        let sign_in_ms = self.member.map_or(took_ms, |member| member.sign_in_ms);
        let spread_ms = if self.moved_by_choice { 0 } else { STANDBY_AFTER_MS };
        let crowded_until_ms = self.active.as_ref().and_then(|link| link.busy_until_ms);
        let crowd_ms = crowded_until_ms.map_or(0, |until_ms| until_ms.saturating_sub(now_ms));
        let wait_ms =
            self.nodes.jitter(spread_ms + (SIGN_INS_TO_WAIT * sign_in_ms).max(2 * crowd_ms));
        self.member = Some(Member { standby_ms: now_ms + wait_ms, sign_in_ms, failed_standbys: 0 });
    }

    /// Moves to `home` once no call is open. A standby elsewhere makes way for the link there.
    pub(super) fn go_home(&mut self, home: NodeId) {
        (self.nodes.home, self.homing) = (Some(home), true);
        self.nodes.welcome_back(home);
        if self.is_homeward() && self.spares.iter().all(|spare| spare.node.id != home) {
            self.close_spares();
        }
        self.homing &= self.is_homeward();
    }

    /// The device has yet to become a member. Someone waits for that, so it needs a standby too.
    pub(crate) fn awaits_approval(&mut self, now_ms: u64) {
        if self.member.is_none() {
            self.signed_in(now_ms, None);
        }
    }

    /// Whether the active link's node has asked devices to leave, or the standby's or a front says to.
    pub(super) fn is_leaving(&self) -> bool {
        self.active.as_ref().is_some_and(|active| {
            let is_pushing = |spare: &Link| spare.is_pushing() && !spare.is_unfit();
            let is_accused = active.passage.is_blocked || self.accusers().next().is_some();
            self.sent_away
                || active.is_unfit()
                || self.spares.iter().any(is_pushing)
                || is_accused && !self.bides()
        })
    }

    /// The spares that say to avoid the active link's node, and have nothing against their own.
    pub(super) fn accusers(&self) -> impl Iterator<Item = &Link> {
        let node = self.active.as_ref().map(|link| link.node.id);
        self.spares
            .iter()
            .filter(move |it| node.is_some_and(|node| it.avoids(node)) && !it.is_unfit())
    }

    /// Whether the device stays with a node that is accused, since that may pass. It has nothing to do,
    /// and the standby takes over as soon as there is news, or the node is lost for good.
    pub(super) fn bides(&self) -> bool {
        self.is_idle() && self.accusers().any(|spare| matches!(spare.cover, Cover::Ready { .. }))
    }

    /// Takes the list of the spare at `at`.
    pub(super) fn hear_spare_avoid(&mut self, now_ms: u64, at: usize, nodes: Vec<NodeId>) {
        let bided = self.bides();
        let spare = &mut self.spares[at];
        self.nodes.hear(now_ms, spare.node.id, &nodes);
        spare.avoided = nodes;
        let Some(active) = &mut self.active else { return };
        // With no other link, even a node that is cut off can say that a send is refused.
        if spare.is_unfit() {
            self.fail_spare(now_ms, at);
        } else if bided && !spare.avoids(active.node.id) && active.passage.is_blocked {
            // A front does not take its word back, so the node has to show that it is well.
            let id = active.id;
            active.passage.is_blocked = false;
            active.pinged_ms.get_or_insert(now_ms);
            self.ping(id, now_ms);
        }
    }

    /// Takes the active link's list of nodes to avoid.
    pub(super) fn avoid_as_told(&mut self, now_ms: u64, nodes: Vec<NodeId>) {
        let Some(link) = &mut self.active else { return };
        self.nodes.hear(now_ms, link.node.id, &nodes);
        let was_unfit = link.is_unfit();
        link.avoided = nodes;
        let is_dismissed = link.is_unfit() && !was_unfit;
        let lost = |spare: &Link| link.avoids(spare.node.id);
        if let Some(at) = self.spares.iter().position(lost) {
            self.fail_spare(now_ms, at);
        }
        if is_dismissed {
            self.hear_dismissal();
        }
    }

    /// Asks open spares to stand by, and closes those that have no purpose left.
    pub(super) fn stand_by(&mut self, now_ms: u64) {
        let Some(watched) = self.active.as_ref().map(|link| link.node.id) else { return };
        if !self.is_leaving() {
            if self.unanswered(now_ms) || self.refusals.suggest_moving(now_ms) {
                return;
            }
            if !self.wants_spare() {
                return self.close_spares();
            }
            self.part_fronts(now_ms);
            let is_guarded = self.spares.iter().any(Link::is_sound_standby);
            if let Some(member) = self.member.as_mut().filter(|_| is_guarded) {
                member.failed_standbys = 0;
            }
            if self.has_misplaced_standby() {
                if self.due(now_ms, self.keep_standby_until_ms) {
                    return self.replace_standby(now_ms);
                }
            } else if is_guarded {
                self.misplaced_standbys = 0;
            }
            // What is left of a sweep may include dials that nothing will answer.
            self.spares.sort_by_key(|spare| !spare.is_reached());
            for spare in self.spares.drain(self.spares.len().min(1)..) {
                self.outputs.push_back(Output::Close(spare.id));
            }
        }
        for spare in &mut self.spares {
            if spare.binding.is_some() && spare.watch == Watch::Unasked {
                self.homing &= Some(spare.node.id) == self.nodes.home;
                let frame = self.calls.untracked(Request::Standby(watched));
                (spare.watch, spare.pinged_ms) = (Watch::Asked(frame.id), Some(now_ms));
                self.outputs.push_back(Output::Send { link: spare.id, frame });
            }
        }
        if self.sent_away || !self.is_leaving() {
            self.sign_standbys_in(now_ms);
        }
    }

    fn replace_standby(&mut self, now_ms: u64) {
        let keep_ms = FIRST_REPLACE_MS << self.misplaced_standbys;
        self.keep_standby_until_ms = now_ms + keep_ms.min(LAST_REPLACE_MS);
        self.misplaced_standbys += u32::from(keep_ms < LAST_REPLACE_MS);
        // A node that the device has left can't take its report back, so the present links decide.
        let links = || self.active.iter().chain(&self.spares);
        self.nodes.acquit(|node| !links().any(|link| link.avoids(node)));
        self.fail_spare(now_ms, 0);
    }

    /// Whether the standby shares the active link's zone, although another zone has a sound node.
    fn has_misplaced_standby(&self) -> bool {
        let (Some(active), [spare]) = (&self.active, &self.spares[..]) else { return false };
        let is_shared =
            |zone: &&Vec<NodeId>| [active, spare].iter().all(|it| zone.contains(&it.node.id));
        let is_sound = |node: &NodeId| !active.avoids(*node) && !spare.avoids(*node);
        let mut others = self.nodes.zones.iter().filter(|zone| !is_shared(zone)).flatten();
        spare.watch == Watch::Watching
            && !self.is_homeward()
            && self.nodes.zones.iter().any(|zone| is_shared(&zone))
            && others.any(is_sound)
    }

    /// Whether a healthy active link should have a spare beside it.
    pub(super) fn wants_spare(&self) -> bool {
        self.member.is_some()
            && self.nodes.list.len() > 1
            && (self.failover == Failover::Standby || self.is_homeward())
    }

    /// Whether the next spare is for moving to the home node.
    pub(super) fn is_homeward(&self) -> bool {
        let away = |link: &Link| self.nodes.home.is_some_and(|home| home != link.node.id);
        self.homing && self.active.as_ref().is_some_and(away)
    }

    pub(super) fn is_unguarded(&self) -> bool {
        let standing_by = self.spares.iter().any(|spare| spare.watch != Watch::Unasked);
        self.failover == Failover::Standby
            && self.wants_spare()
            && !standing_by
            && !self.is_in_line()
    }
}
