//! Removing those to whom a stolen device has given a group (G9). That takes no entry, since this
//! account may no longer be a member.

use lanternpost_group::{Draft, Fact, Signer};
use lanternpost_wire::{Answer, Request};

use super::Sender;
use super::compose::{Question, Stop};
use super::job::{Outcome, Wish};
use crate::chat::calls;
use crate::error::refusal;
use crate::{Ctx, Lost};

impl Sender<'_> {
    /// Stops the job at `index`, and asks the store, if only that way can fulfil its `wish`.
    pub(super) fn try_undoing(
        &mut self,
        cx: &mut Ctx,
        (index, wish): (usize, &Wish),
        signer: Signer,
    ) -> Result<(), Stop> {
        if matches!(wish, Wish::Remove(_) | Wish::Demote(_))
            && cx.session.versions.agreed() >= Request::UNDO_TAKEOVER_SINCE
            && let Ok([change]) = <[_; 1]>::try_from(wish.changes(signer.account))
            && let Some((resignation, seq)) = self.members.resignation_to_undo(cx, &change)
        {
            let (chat, parents) = (self.chat, resignation.parents().to_vec());
            let (era, at_ms) = (cx.session_state.cluster_era, cx.now_ms);
            let draft = Draft { chat, parents, era, at_ms, signer, change };
            let fact = Fact::sign(draft, &cx.me().signing).bytes().clone();
            let job = &mut self.outbox.jobs[index];
            job.maybe = true;
            let serial = job.serial;
            return Err(self.ask(cx, Question::Undo { serial, seq, fact }));
        }
        Ok(())
    }

    pub fn on_undone(&mut self, cx: &mut Ctx, serial: u64, answer: Result<Answer, Lost>) {
        let outcome = match calls::denial(&answer) {
            Some(denial) => Outcome::Refused(refusal(denial)),
            None if answer.is_ok() => Outcome::Done,
            None => return self.outbox.on_failed_question(answer),
        };
        self.outbox.asking = false;
        self.members.fall_behind();
        let index = self.outbox.jobs.iter().position(|job| job.serial == serial);
        if let Some(job) = index.and_then(|index| self.outbox.remove(index)) {
            self.finish(cx, job, outcome);
        }
    }
}
