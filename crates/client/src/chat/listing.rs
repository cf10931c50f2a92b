//! Whether the device knows where each of its conversations ends.
//!
//! The store *lists* the conversations that have moved, in answer to `ChangesSince`. Pushes then keep
//! that knowledge up until they are interrupted.

use crate::chat::common::timing::Retry;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Round {
    #[default]
    Due,
    Asked,
    /// Asked, but too early for someone who has since wanted a fresh answer.
    Outdated,
    Done,
}

/// The questions are numbered from 1. These are the latest of each kind.
#[derive(Clone, Copy, Default)]
pub struct Questions {
    pub asked: u64,
    /// Answered with all that the shards within reach had to say.
    pub answered: u64,
    /// Answered by every shard.
    pub complete: u64,
    /// Refused, since the account is suspended.
    pub denied: u64,
}

#[derive(Default)]
pub struct Listing {
    round: Round,
    pub retry: Retry,
    pub questions: Questions,
    has_heard: bool,
    /// The serials at which the latest question was asked, at which the latest that had any answer
    /// was, and at which pushes were last interrupted.
    asked_at: u64,
    heard_at: u64,
    interrupted_at: u64,
}

impl Listing {
    /// Whether the head of every conversation is known, and kept up by pushes.
    pub fn is_complete(&self) -> bool {
        self.round == Round::Done
    }

    pub fn is_asked(&self) -> bool {
        matches!(self.round, Round::Asked | Round::Outdated)
    }

    /// Whether the store has said what moved since the device was opened, or last saw it lose data.
    pub fn has_heard(&self) -> bool {
        self.has_heard
    }

    /// Whether the store has yet to say what has moved, and no shard has been found out of reach.
    pub fn is_awaited(&self) -> bool {
        !self.is_complete() && self.questions.answered == self.questions.complete
    }

    /// Whether pushes from before `serial` may have been missed, and the store has said nothing since.
    pub fn has_slept_before(&self, serial: u64) -> bool {
        self.heard_at < self.interrupted_at.min(serial)
    }

    /// When the next question is to be asked, if one is.
    pub fn due_ms(&self) -> Option<u64> {
        (self.round == Round::Due).then_some(self.retry.due_ms)
    }

    /// Only the answer to a question that is asked from now on will complete it.
    pub fn renew(&mut self) {
        self.retry = Retry::default();
        self.round = if self.is_asked() { Round::Outdated } else { Round::Due };
    }

    pub fn on_interruption(&mut self, serial: u64) {
        self.interrupted_at = serial;
        self.renew();
    }

    /// The store has lost data, so all that it has said is void.
    pub fn forget(&mut self) {
        self.has_heard = false;
        self.renew();
    }

    pub fn on_asked(&mut self, serial: u64, may_complete: bool) {
        self.round = if may_complete { Round::Asked } else { Round::Outdated };
        (self.questions.asked, self.asked_at) = (self.questions.asked + 1, serial);
    }

    /// The open question has had an answer that can be used. It stays open while that is taken in.
    pub fn on_heard(&mut self) {
        (self.has_heard, self.heard_at) = (true, self.asked_at);
    }

    /// The open question has ended, with or without a list of all that has moved.
    pub fn on_ended(&mut self, is_whole: bool) {
        self.round = if is_whole && self.round == Round::Asked { Round::Done } else { Round::Due };
    }
}
