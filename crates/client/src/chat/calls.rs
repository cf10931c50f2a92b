//! What each call to the store was for, so that its answer finds the way back.

use lanternpost_wire::{Answer, Denial, Failure, Request};

use crate::calls::{ProofStep, Purpose, Tag};
use crate::chat::log::Log;
use crate::chat::wait::Waiter;
use crate::{Ctx, Lost};

/// Makes a call about the conversation of `log`.
pub fn call(cx: &mut Ctx, log: &Log, purpose: Purpose, request: Request) {
    cx.request(Tag::Conversation { chat: log.chat, rewinds: log.rewinds, purpose }, request);
}

/// Asks for a conversation's head, this device's tip there, and its latest key record.
pub fn open(cx: &mut Ctx, log: &Log, for_outbox: bool) {
    let purpose = Purpose::Open { head: log.head, tip_n: log.tip.n, for_outbox };
    call(cx, log, purpose, Request::Open(log.chat));
}

pub fn prove(cx: &mut Ctx, log: &Log, waiter: Option<Waiter>, step: ProofStep) {
    call(cx, log, Purpose::Proof(waiter, Box::new(step)), step.request());
}

/// Why the store will never do what was asked, if that is what it said. A bar may be lifted.
pub fn denial(answer: &Result<Answer, Lost>) -> Option<&Denial> {
    match answer {
        Err(Lost::Failed(Failure::Denied(denial))) if *denial != Denial::Barred => Some(denial),
        _ => None,
    }
}

/// Whether the store said that it has nothing of the conversation for this account.
pub fn is_absent(answer: &Result<Answer, Lost>) -> bool {
    matches!(denial(answer), Some(Denial::NoSuchChat | Denial::NotInChat))
}
