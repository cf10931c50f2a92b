//! Asking the store whether a log is still the one that this device has read (D10).

use lanternpost_wire::{Answer, Checkpoint, Failure, Outage, Request};

use crate::calls::Purpose;
use crate::chat::calls;
use crate::chat::checkpoints::{Scope, Verdict};
use crate::chat::common::timing::{Alarm, Retry};
use crate::chat::common::tracked::Tracked;
use crate::chat::history_checkpoints;
use crate::chat::log::Log;
use crate::{Ctx, Lost};

/// How long a push or a page that is on its way has to link what is loose, which saves the call.
const PATIENCE_MS: u64 = 50;
/// It bounds the rate of rewinds too, which a lying store can cause at will.
const MAX_RETRY_MS: u64 = 2_000;

#[derive(Default)]
pub struct Check {
    is_asking: bool,
    /// Since when reading on could not make the checkpoints sure.
    stuck_ms: Option<u64>,
    retry: Retry,
    /// Whether something waits for it: a first message, or an answer that was dropped for want of a link.
    pub is_awaited: bool,
    /// Whether the last try has left the matter open.
    pub has_failed: bool,
    /// That of the open question, or else of the next.
    pub scope: Scope,
    /// All that was seen before this [serial](crate::chat::shared::Shared::next_serial) was drawn
    /// has been found to stand since.
    pub passed: u64,
}

impl Check {
    /// Asks if that is due. `is_stuck` if reading on will link nothing more.
    pub fn step(
        &mut self,
        cx: &mut Ctx,
        log: &mut Tracked<Log>,
        is_stuck: bool,
        serial: u64,
        alarm: &mut Alarm,
    ) {
        let seen = &log.checkpoints;
        self.stuck_ms = (is_stuck && !seen.are_sure()).then(|| self.stuck_ms.unwrap_or(cx.now_ms));
        self.is_awaited &= !seen.are_sure();
        let is_urgent = seen.are_doubted() || self.is_awaited;
        let patient_ms = self.stuck_ms.map(|it| it + cx.session.patience_ms(PATIENCE_MS));
        let due_ms = if is_urgent { Some(0) } else { patient_ms };
        if !self.is_asking && due_ms.is_some_and(|it| alarm.is_due(cx, it.max(self.retry.due_ms))) {
            (self.is_asking, self.is_awaited) = (true, false);
            let question = log.checkpoints.question(self.scope);
            let request = Request::Check { chat: log.chat, checkpoints: question.clone() };
            calls::call(cx, log, Purpose::Check { question, serial }, request);
        }
    }

    /// Whether the store is being asked, or is about to be.
    pub fn is_under_way(&self) -> bool {
        self.is_asking || self.is_awaited
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Ctx,
        log: &mut Log,
        (question, serial): (&[Checkpoint], u64),
        answer: Result<Answer, Lost>,
    ) -> Option<(Verdict, Checkpoint)> {
        (self.is_asking, self.stuck_ms) = (false, None);
        self.retry.back_off(cx, 2, MAX_RETRY_MS);
        let asked = std::mem::take(&mut self.scope);
        if let Err(Lost::Failed(Failure::Unavailable { why: Outage::OldHistory, .. })) = answer {
            self.scope = match asked {
                Scope::All => Scope::WithoutFirst,
                Scope::WithoutFirst if log.checkpoints.can_merge() => Scope::Loose,
                _ => Scope::All,
            };
        }
        self.has_failed = (answer.is_err() || asked == Scope::Loose) && self.scope == Scope::All;
        let Ok(Answer::Checked(checked)) = answer else { return None };
        if asked == Scope::Loose {
            log.checkpoints.merge(question, &checked);
            log.reach(checked.head.seq, 0);
            return None;
        }
        let verdict = log.checkpoints.answer(question, &checked);
        if asked == Scope::WithoutFirst && verdict != Verdict::Stands {
            log.checkpoints.doubt();
            return None;
        }
        let history_checkpoints = || {
            history_checkpoints::load(&cx.db, log.chat)
                .iter()
                .map(|history_checkpoint| history_checkpoint.at)
                .collect()
        };
        if let Verdict::Forked { common, .. } = verdict
            && log.checkpoints.narrow((question, &checked), common, history_checkpoints)
        {
            return None;
        }
        if verdict == Verdict::Stands {
            (self.passed, self.retry) = (serial, Retry::default());
        }
        Some((verdict, checked.head))
    }
}
