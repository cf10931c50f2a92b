//! Turning a user's request into signed facts, and the entry that brings them into the log (S5).

use lanternpost_group::{Draft, Fact, Signer, State};
use lanternpost_wire::{Body, CAUSES_VERSION, Denial};

use super::Sender;
use super::compose::{Parts, Question, Stop};
use super::job::{GroupRequest, Job, Outcome, Task};
use crate::Ctx;
use crate::chat::wait::Waiter;

impl Sender<'_> {
    /// The entry for the job at `index`. Adds the `facts` that go with it.
    pub(super) fn change(
        &mut self,
        cx: &mut Ctx,
        (index, group_request): (usize, &GroupRequest),
        signer: Signer,
        facts: &mut Vec<Fact>,
    ) -> Result<Parts, Stop> {
        if self.members.holds_any(&cx.db, &self.outbox.jobs[index].heads) {
            return Err(Stop::Needless);
        }
        let (mut state, root) = self.starting_point(cx, group_request)?;
        facts.extend(root);
        let cause = self.outbox.jobs[index]
            .cause
            .filter(|_| cx.session.versions.agreed() >= CAUSES_VERSION);
        for change in group_request.changes(signer.account) {
            let (chat, parents) = (self.chat, state.heads().to_vec());
            let era = cx.session_state.cluster_era;
            let at_ms = self.outbox.jobs[index].signed_ms.unwrap_or(cx.now_ms);
            let draft = Draft { chat, parents, era, at_ms, signer, change };
            let fact = Fact::sign_for(cause, draft, &cx.me().signing);
            state.push(&fact).map_err(|invalid| self.deny_if_current(cx, invalid.into()))?;
            facts.push(fact);
        }
        if let GroupRequest::Create { title, .. } | GroupRequest::Rename(title) = group_request {
            self.members.keep_title(&mut cx.db, title);
        }
        let heads = state.heads().to_vec();
        let parts = match group_request {
            GroupRequest::Leave => (Body::Group { heads }, Vec::new()),
            GroupRequest::Appoint(_) | GroupRequest::Demote(_) | GroupRequest::HandOver(_) => {
                self.check_no_doubt(cx, &state)?;
                (Body::Group { heads }, Vec::new())
            }
            GroupRequest::Create { .. } => {
                self.group_record(cx, &state, &Vec::from_iter(state.members()))?
            }
            GroupRequest::Add(accounts) => self.group_record(cx, &state, accounts)?,
            GroupRequest::Remove(_) | GroupRequest::Rename(_) => {
                self.group_record(cx, &state, &[])?
            }
        };
        let heads = &mut self.outbox.jobs[index].heads;
        if !heads.ends_with(state.heads()) {
            heads.extend(state.heads());
        }
        Ok(parts)
    }

    /// The state that new facts build on, and the first fact if that is to go with them.
    fn starting_point(
        &mut self,
        cx: &mut Ctx,
        group_request: &GroupRequest,
    ) -> Result<(State, Option<Fact>), Stop> {
        let &GroupRequest::Create { nonce, .. } = group_request else {
            self.check_members(cx)?;
            return Ok(self.members.store_state(&cx.db).ok_or(Denial::NotAGroup)?);
        };
        if self.members.is_behind() || self.holds.contains(Waiter::Roster(self.chat)) {
            return Err(Stop::Wait);
        }
        // An earlier try with this nonce has made it.
        if self.members.store_state(&cx.db).is_some() {
            return Err(Stop::Needless);
        }
        let (mut state, root) = (State::default(), Fact::create(cx.me().account, nonce));
        state.push(&root).map_err(Denial::from)?;
        Ok((state, Some(root)))
    }

    /// No answer that a change is not allowed rests on an old view of the group.
    pub(super) fn deny_if_current(&mut self, cx: &mut Ctx, denial: Denial) -> Stop {
        if !self.log.has_control(self.log.head)
            || self.generation(cx) < self.outbox.store_generation
        {
            self.ask(cx, Question::Records)
        } else if !self.outbox.store.opened {
            self.ask(cx, Question::State)
        } else {
            denial.into()
        }
    }

    /// Ends a job that the store has saved. A change goes on until its facts have been fetched with
    /// their receipts, so that this device can give back whatever it has called done.
    pub fn finish_saved(&mut self, cx: &mut Ctx, job: Job) {
        if !matches!(job.task, Task::Change(_)) {
            return self.finish(cx, job, Outcome::Done);
        }
        self.close_note(cx, job.id, false);
        self.close_departure(cx, &job, &Outcome::Done);
        self.members.fall_behind();
        let (serial, id) = (self.shared.next_serial(), self.shared.next_id(cx));
        let rest = Job::new(serial, id, job.task, None, (cx.now_ms, job.deadline_ms));
        self.outbox.push_front(Job {
            commands: job.commands,
            heads: job.heads,
            cause: job.cause,
            maybe: true,
            ..rest
        });
    }
}
