//! Answers that a flow has asked for together, ahead of the steps that need them.
//!
//! They say how things stood after the flow began, as its own calls would have. They count only until it
//! makes any other call, which may change what they say.

use lanternpost_wire::{Answer, Request};

/// A flow that has waited longer than this for something else asks again.
const KEPT_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct Foreseen {
    pub(super) answers: Vec<Answer>,
    pub(super) at_ms: u64,
    /// A round of syncing that began with the questions.
    pub(super) round: Option<u64>,
}

impl Foreseen {
    /// The answer to `request`, if it is here. Otherwise the flow is to make that call, and all is forgotten.
    pub(super) fn take(&mut self, request: &Request, now_ms: u64) -> Option<Answer> {
        let fits = |answer: &Answer| {
            matches!(
                (request, answer),
                (Request::Pending, Answer::Pending(_))
                    | (Request::Proposals, Answer::Proposals(_))
                    | (Request::GetOffer(_), Answer::Offer(_))
            )
        };
        let at = self.answers.iter().position(fits).filter(|_| now_ms <= self.at_ms + KEPT_MS);
        let answer = at.map(|at| self.answers.swap_remove(at));
        if answer.is_none() {
            *self = Self::default();
        }
        answer
    }
}
