//! A standby that has signed in can take over the pushes of a link that is lost.
//!
//! The device then *rests* on it: it shows what is pushed, but has no active link and is not current.
//! It signs in there once it has anything to do, or else when the node has said. So the idle devices of
//! a failed node hold up no one's messages.

use lanternpost_crypto::SigningKey;
use lanternpost_identity::AccountId;
use lanternpost_wire::{
    Answer, Failure, LONGEST_REST_MS, Notice, Request, SignIn, TAKEOVER_VERSION,
};

use super::{Link, Session, SessionEvent};
use crate::Output;

/// How long the device waits for a standby to sign in or to take over, before it goes on without that.
const ANSWER_MS: u64 = 400;
/// How long it waits for that to happen unasked, which spares a failed node's crowd a call each.
const UNASKED_MS: u64 = 100;
/// If a front says that the node has failed, its crowd waits for so many parts of the standby's spread, up to a limit.
/// The standby's node needs half of that to tell them all, and pushes any news at once meanwhile.
const UNASKED_PARTS: u64 = 8;
const LONGEST_UNASKED_MS: u64 = 10_000;
/// How long an answer that has come ahead of the sign-in's may wait for that, and still be acted on.
pub const KEPT_AHEAD_MS: u64 = 500;
/// The longest that a device goes without a standby, whatever a node says.
const LONGEST_SPREAD_MS: u64 = 120_000;

/// How far a spare has come towards taking over.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cover {
    None,
    SigningIn {
        call: u64,
        until_ms: u64,
    },
    /// It is tried again with the next ping.
    Refused,
    /// If it is lost, its successor is dialled within `spread_ms`.
    Ready {
        spread_ms: u64,
    },
    /// The active link is lost. If its node has failed, this one takes over unasked.
    Awaited {
        until_ms: u64,
    },
    Asked {
        until_ms: u64,
    },
    Pushing {
        until_ms: u64,
    },
}

impl Link {
    pub(super) fn is_pushing(&self) -> bool {
        matches!(self.cover, Cover::Pushing { .. })
    }

    pub(super) fn is_answered_by(&self, id: u64) -> bool {
        matches!(self.cover, Cover::SigningIn { call, .. } if call == id)
    }

    /// A standby that is refused still reports on the active link's node.
    pub(super) fn on_standby_sign_in(&mut self, result: Result<Answer, Failure>) {
        self.cover = match result {
            Ok(Answer::StandingBy { spread_ms }) => {
                Cover::Ready { spread_ms: LONGEST_SPREAD_MS.min(spread_ms.into()) }
            }
            _ => Cover::Refused,
        };
    }
}

impl<T> Session<T> {
    /// Gives the member's key with which standbys are to sign in, or takes it away.
    pub(crate) fn set_signer(&mut self, signer: Option<(AccountId, SigningKey)>) {
        self.signer = signer.map(Box::new);
    }

    /// Whether the active link had signed in as a standby, so that its node takes a member's calls at once.
    pub(crate) fn has_stood_by(&self) -> bool {
        self.active.as_ref().is_some_and(|link| {
            !matches!(link.cover, Cover::None | Cover::SigningIn { .. } | Cover::Refused)
        })
    }

    /// Passes on that the active link's node wants devices gone, unless a standby is there to take over. The
    /// device would only ask that node for its facts, and so could not rest.
    pub(super) fn hear_dismissal(&mut self) {
        let covers = |it: &Link| matches!(it.cover, Cover::Ready { .. } | Cover::Pushing { .. });
        if !self.spares.iter().any(|it| it.is_sound_standby() && covers(it)) {
            self.session_events.push_back(SessionEvent::Notice(Notice::GoAway));
        }
    }

    fn can_sign_standbys_in(&self) -> bool {
        self.signer.is_some() && self.member.is_some() && self.versions.agreed() >= TAKEOVER_VERSION
    }

    pub(super) fn sign_standbys_in(&mut self, now_ms: u64) {
        let (true, Some((account, key))) = (self.can_sign_standbys_in(), self.signer.as_deref())
        else {
            return;
        };
        for spare in self.spares.iter_mut().filter(|it| it.cover == Cover::None) {
            let Some(binding) = &spare.binding else { continue };
            let proof = SignIn::new(*account, key, binding);
            let frame = self.calls.untracked(Request::SignInStandby(proof));
            let until_ms = now_ms + ANSWER_MS + spare.handshake_ms;
            spare.cover = Cover::SigningIn { call: frame.id, until_ms };
            self.outputs.push_back(Output::Send { link: spare.id, frame });
        }
    }

    /// Whether a move that no failure forces should wait for the spare at `at` to sign in. Its node
    /// then has the last moments, so that no push is lost between the two links.
    pub(super) fn awaits_cover(&mut self, now_ms: u64, at: usize) -> bool {
        match self.spares[at].cover {
            Cover::None => self.can_sign_standbys_in(),
            Cover::SigningIn { until_ms, .. } => !self.due(now_ms, until_ms),
            _ => false,
        }
    }

    /// Takes what the spare at `at` says unasked, as a session that has signed in.
    pub(super) fn hear_standby(&mut self, now_ms: u64, at: usize, notice: Notice) {
        let link = &mut self.spares[at];
        match notice {
            Notice::TakenOver { wait_ms } => {
                // If only the front had lost the node, the wait may have outlasted what was kept.
                self.is_needed |= matches!(link.cover, Cover::Asked { .. })
                    && link.passage.failed_node.is_some_and(|(node, _)| !link.avoids(node));
                link.cover =
                    Cover::Pushing { until_ms: now_ms + LONGEST_REST_MS.min(wait_ms.into()) };
                // The lease was the other node's.
                self.session_events.push_back(SessionEvent::Notice(Notice::LeaseLapsed));
            }
            Notice::Entry(_) if link.is_pushing() => {
                self.session_events.push_back(SessionEvent::Notice(notice))
            }
            Notice::Account { .. } | Notice::Resync | Notice::RenewCursor if link.is_pushing() => {
                self.is_needed = true
            }
            Notice::Out | Notice::Role => link.cover = Cover::Refused,
            _ => {}
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.calls.is_idle() && !(self.is_needed || self.hurried || self.has_work)
    }

    /// Says whether the device rests on its standby, and begins that if it should.
    pub(super) fn rests(&mut self, now_ms: u64) -> bool {
        let is_idle = self.is_idle();
        let Some(at) = self.spares.iter().position(Link::is_sound_standby).filter(|_| is_idle)
        else {
            return false;
        };
        let cover = self.spares[at].cover;
        let is_in_vain = self.sent_away || self.spares[at].passage.is_beside_lost;
        let is_lost = self.sent_away
            || self
                .active
                .as_ref()
                .is_none_or(|link| link.passage.is_blocked && !self.bides() || link.is_unfit());
        let rests = match cover {
            Cover::Pushing { until_ms } | Cover::Asked { until_ms }
                if !self.due(now_ms, until_ms) =>
            {
                true
            }
            Cover::Ready { spread_ms } if is_lost && !is_in_vain => {
                let is_in_crowd = self.spares[at].passage.has_node_failed(now_ms);
                let crowd_ms = if is_in_crowd { spread_ms / UNASKED_PARTS } else { 0 };
                let until_ms =
                    now_ms + self.nodes.jitter(crowd_ms.clamp(UNASKED_MS, LONGEST_UNASKED_MS));
                self.spares[at].cover = Cover::Awaited { until_ms };
                !self.due(now_ms, until_ms)
            }
            Cover::Awaited { until_ms } if !is_in_vain && !self.due(now_ms, until_ms) => true,
            Cover::Ready { .. } if !is_lost => false,
            Cover::Ready { .. } | Cover::Awaited { .. } => {
                let spare = &mut self.spares[at];
                let until_ms = now_ms + ANSWER_MS + spare.handshake_ms;
                spare.cover = Cover::Asked { until_ms };
                let frame = self.calls.untracked(Request::TakeOver);
                self.outputs.push_back(Output::Send { link: spare.id, frame });
                !self.due(now_ms, until_ms)
            }
            _ => false,
        };
        if rests && self.active.is_some() {
            self.reject_node(now_ms);
        }
        rests
    }
}
