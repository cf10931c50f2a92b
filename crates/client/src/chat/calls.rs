//! What each call to the store was for, so that its answer finds the way back.

use lanternpost_wire::{Answer, ChatId, Denial, Failure, Request};

use crate::calls::{ProofStep, Purpose, SentCopy, Tag};
use crate::chat::log::Log;
use crate::chat::wait::Waiter;
use crate::{Ctx, Lost, ctx};

/// Makes a call about the conversation of `log`.
pub fn call(cx: &mut Ctx, log: &Log, purpose: Purpose, request: Request) {
    cx.request(Tag::Conversation { chat: log.chat, rewinds: log.rewinds, purpose }, request);
}

/// Asks for a conversation's head, this device's tip there, and its latest key record.
pub fn open(cx: &mut Ctx, log: &Log, for_outbox: bool) {
    let purpose = Purpose::Open { head: log.head, tip_n: log.tip.n, for_outbox };
    call(cx, log, purpose, Request::Open(log.chat));
}

/// Gives up the copies that have not wholly left, and that `round` has made useless.
pub fn withdraw_copies(cx: &mut Ctx, chat: ChatId, round: u64) {
    cx.session.withdraw(|tag| copy_in(tag, chat).is_some_and(|it| it.round != round));
}

/// Whether a copy waits for the line, or has left only in part.
pub fn is_uploading(cx: &Ctx, chat: ChatId) -> bool {
    cx.session.is_uploading(|tag| copy_in(tag, chat).is_some())
}

fn copy_in(tag: &ctx::Tag, of: ChatId) -> Option<&SentCopy> {
    match tag {
        ctx::Tag::Chat(Tag::Conversation { chat, purpose: Purpose::Append(copy), .. }) => {
            (*chat == of).then_some(copy)
        }
        _ => None,
    }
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
