//! A standby has signed in already, so a send's question about its key need not wait for the next sign-in.
//!
//! The question leaves ahead of that sign-in, and the two overlap. Its answer is of use only once the device
//! has heard how its account stands, so it is kept until then.

use lanternpost_wire::{Answer, ChatId, Request};

use crate::calls::{Purpose, Tag};
use crate::chat::schedule::Scheduler;
use crate::session::KEPT_AHEAD_MS;
use crate::{Ctx, Lost};

/// An answer, with the call of its conversation's that it stands for.
type Answered = (Tag, Result<Answer, Lost>);

/// Each with when it came.
#[derive(Default)]
pub struct Ahead(Vec<(u64, Tag, Answer)>);

impl Ahead {
    /// For a link that has just become the active one.
    pub fn ask(cx: &mut Ctx, scheduler: &mut Scheduler) {
        if !cx.session.has_stood_by() || cx.removed() || cx.shut_out().is_some() {
            return;
        }
        scheduler.update_active(cx, |cx, it, around| {
            if it.outbox.is_some() && it.sender(around).begin_asking(cx) {
                let (chat, rewinds) = (it.chat, it.log.rewinds);
                let purpose =
                    Purpose::Open { head: it.log.head, tip_n: it.log.tip.n, for_outbox: true };
                let tag = crate::ctx::Tag::Chat(Tag::Ahead { chat, rewinds, purpose });
                cx.session.call(cx.now_ms, tag, Request::Open(chat));
            }
        });
    }

    /// Gives an answer back, unless it is to be kept. A failure may be the standby's alone, so it counts for nothing.
    pub fn keep(
        &mut self,
        cx: &Ctx,
        (chat, rewinds, purpose): (ChatId, u64, Purpose),
        answer: Result<Answer, Lost>,
    ) -> Option<Answered> {
        let tag = Tag::Conversation { chat, rewinds, purpose };
        match answer {
            Ok(answer) if !cx.online() => {
                self.0.push((cx.now_ms, tag, answer));
                None
            }
            answer => Some((tag, answer.or(Err(Lost::NotSent)))),
        }
    }

    /// All that is kept. It counts only if the device has come online on the same link, and soon.
    pub fn take(&mut self, cx: &Ctx) -> Vec<Answered> {
        let judged = self.0.drain(..).map(|(at_ms, tag, answer)| {
            let holds = cx.online() && cx.now_ms <= at_ms + KEPT_AHEAD_MS;
            (tag, holds.then_some(answer).ok_or(Lost::NotSent))
        });
        judged.collect()
    }
}
