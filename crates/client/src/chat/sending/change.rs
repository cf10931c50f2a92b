//! Turning a user's wish into signed facts, and the entry that brings them into the log (S5).

use lanternpost_group::{Change, Draft, Fact, Signer, State};
use lanternpost_wire::{Body, Denial};

use super::Sender;
use super::compose::{Parts, Question, Stop};
use super::job::{Job, Outcome, Task, Wish};
use crate::Ctx;
use crate::chat::membership::Repeat;
use crate::chat::wait::Waiter;

/// How long one try to repeat a lost change lasts.
const REPEAT_MS: u64 = 10_000;

impl Sender<'_> {
    /// Queues a lost change, unless it is queued already.
    pub fn add_repeat(&mut self, cx: &mut Ctx, repeat: Repeat) {
        let (id, task) = match repeat {
            Repeat::Change(it) => {
                (self.members.id_of_repeat(cx, &it), Task::Change(Wish::Repeat(it)))
            }
            Repeat::Leaving(it) => (None, Task::GiveBack(it)),
        };
        if !self.outbox.jobs.iter().any(|job| job.task == task) {
            let id = id.unwrap_or_else(|| self.shared.next_id(cx));
            self.enqueue(cx, id, task, None, cx.now_ms + REPEAT_MS);
        }
    }

    /// The entry for the job at `index`. Adds the `facts` that go with it.
    pub(super) fn change(
        &mut self,
        cx: &mut Ctx,
        (index, wish): (usize, &Wish),
        signer: Signer,
        facts: &mut Vec<Fact>,
    ) -> Result<Parts, Stop> {
        if self.members.holds_any(&cx.db, &self.outbox.jobs[index].heads) {
            return Err(Stop::Needless);
        }
        let (mut state, root) = self.starting_point(cx, wish)?;
        facts.extend(root);
        for change in wish.changes(signer.account) {
            let (chat, parents) = (self.chat, state.heads().to_vec());
            let (era, at_ms) = match wish {
                Wish::Repeat(_) => (0, 0),
                _ => (
                    cx.session_state.cluster_era,
                    self.outbox.jobs[index].signed_ms.unwrap_or(cx.now_ms),
                ),
            };
            let fact =
                Fact::sign(Draft { chat, parents, era, at_ms, signer, change }, &cx.me().signing);
            state.push(&fact).map_err(|invalid| self.deny_if_current(cx, invalid.into()))?;
            facts.push(fact);
        }
        if let Wish::Create { title, .. } | Wish::Rename(title) = wish {
            self.members.keep_title(&mut cx.db, title);
        }
        let heads = state.heads().to_vec();
        let parts = match wish {
            Wish::Leave | Wish::Repeat(Change::Leave) => (Body::Group { heads }, Vec::new()),
            // A repeat brings no key, since its author may be about to go.
            Wish::Appoint(_) | Wish::Demote(_) | Wish::HandOver(_) | Wish::Repeat(_) => {
                self.check_no_doubt(cx, &state)?;
                (Body::Group { heads }, Vec::new())
            }
            Wish::Create { .. } => {
                self.group_record(cx, &state, &Vec::from_iter(state.members()))?
            }
            Wish::Add(accounts) => self.group_record(cx, &state, accounts)?,
            Wish::Remove(_) | Wish::Rename(_) => self.group_record(cx, &state, &[])?,
        };
        let heads = &mut self.outbox.jobs[index].heads;
        if !heads.ends_with(state.heads()) {
            heads.extend(state.heads());
        }
        Ok(parts)
    }

    /// The state that new facts build on, and the first fact if that is to go with them.
    fn starting_point(&mut self, cx: &mut Ctx, wish: &Wish) -> Result<(State, Option<Fact>), Stop> {
        let &Wish::Create { nonce, .. } = wish else {
            match wish {
                Wish::Repeat(change) => self.check_repeat(cx, &Repeat::Change(change.clone()))?,
                _ => self.check_members(cx)?,
            }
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

    /// Stops unless `repeat` is still due, by all that the store's facts say.
    pub(super) fn check_repeat(&mut self, cx: &mut Ctx, repeat: &Repeat) -> Result<(), Stop> {
        if self.members.is_behind() || self.holds.contains(Waiter::Roster(self.chat)) {
            return Err(Stop::Wait);
        }
        if !self.members.repeats(&cx.db, &cx.me().account).contains(repeat) {
            return Err(Stop::Needless);
        }
        if let Repeat::Change(change) = repeat
            && change.joiners().iter().any(|it| self.outbox.store.unregistered.contains(it))
        {
            return Err(self.ask(cx, Question::Register(change.joiners().to_vec())));
        }
        Ok(())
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
            maybe: true,
            ..rest
        });
    }
}
