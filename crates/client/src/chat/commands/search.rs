//! Looking for new groups and renamings before a name is taken to mean an old one.
//!
//! Only a question that is asked after the command will do, since a connection can be dead unnoticed.

use crate::api::chat::ChatReply;
use crate::chat::schedule::{Scheduler, titles};
use crate::chat::shared::Shared;
use crate::{CommandId, Ctx, Error, Reply};

/// How long a shard that gives no answer is waited for. A failover takes less.
const SHARD_PATIENCE_MS: u64 = 2_000;

/// A [`FindGroups`](crate::ChatCommand::FindGroups) that has yet to be answered.
pub struct Search {
    id: CommandId,
    deadline_ms: u64,
    /// It needs the answer to a later `ChangesSince` than this one.
    too_early: u64,
    /// When the first such answer came.
    heard_ms: Option<u64>,
    /// When it stops waiting for what it lacks.
    pub due_ms: u64,
}

impl Search {
    pub fn begin(id: CommandId, deadline_ms: u64, shared: &mut Shared) -> Self {
        shared.listing.renew();
        shared.titles_asked.clear();
        let too_early = shared.listing.questions.asked;
        Self { id, deadline_ms, too_early, heard_ms: None, due_ms: deadline_ms }
    }

    pub fn extend(&mut self, by_ms: u64) {
        self.deadline_ms = self.deadline_ms.saturating_add(by_ms);
    }

    /// Answers the command, or says that it still waits.
    pub fn waits(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler) -> bool {
        let questions = scheduler.shared.listing.questions;
        let has_heads = questions.complete > self.too_early;
        if questions.answered > self.too_early {
            let heard_ms = *self.heard_ms.get_or_insert(cx.now_ms);
            let half_ms = self.deadline_ms.saturating_sub(heard_ms) / 2;
            self.due_ms =
                heard_ms + if has_heads { half_ms } else { half_ms.min(SHARD_PATIENCE_MS) };
        }
        // A device that may read nothing learns the cause from its next command.
        let is_hopeless =
            cx.removed() || cx.shut_out().is_some() || questions.denied > self.too_early;
        let is_due = cx.now_ms >= self.due_ms;
        let is_reading = self.heard_ms.is_some() && titles::seek_renamings(cx, scheduler);
        let has_all = has_heads && !titles::may_lack_groups(scheduler);
        let reply = match self.heard_ms {
            _ if is_hopeless => Ok(Reply::Chat(ChatReply::Done)),
            Some(_) if !is_reading && has_all => Ok(Reply::Chat(ChatReply::Done)),
            Some(_) if !is_reading && is_due => Ok(Reply::Chat(ChatReply::SomeGroups)),
            _ if cx.now_ms < self.deadline_ms => {
                self.due_ms = if is_due { self.deadline_ms } else { self.due_ms };
                return true;
            }
            Some(_) => Err(Error::NotCurrent),
            None => Err(cx.why_unanswered()),
        };
        cx.reply(self.id, reply);
        false
    }
}
