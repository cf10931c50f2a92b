//! Queueing jobs, sending them in rounds, and ending them.

use lanternpost_identity::DeviceId;
use lanternpost_wire::{GroupFactId, MessageId, MissingChainEnd, Outage, Request, Tip};

use super::compose::Stop;
use super::job::{Draft, Job, Outcome, Task};
use super::outbox::{MAX_WINDOW, StoreView};
use super::own_ids::is_unasked;
use super::settle;
use super::{GroupRequest, Sender};
use crate::api::chat::{ChatReply, SendStatus, Sent};
use crate::chat::calls;
use crate::chat::common::tables::Table as ChatTable;
use crate::chat::common::timing::Retry;

use crate::calls::{Purpose, SentCopy};
use crate::storage::{Key, Table};
use crate::{CommandId, Ctx, Error, Reply};

/// The most sends that wait in one conversation.
const MAX_JOBS: usize = 100_000;
/// How long a device persists with an entry that no one is waiting for.
pub(super) const CHORE_MS: u64 = 10_000;

/// An out device, and the fact that its first chain end named.
type NamedFact = (DeviceId, GroupFactId);
/// The era, and where the account joined a group.
type Stay = (u64, Option<u64>);

impl Sender<'_> {
    pub fn enqueue(
        &mut self,
        cx: &mut Ctx,
        id: MessageId,
        task: Task,
        command: Option<CommandId>,
        deadline_ms: u64,
    ) {
        let (chat, id) = (self.chat, self.id_in_use(cx, id, &task));
        let answer = |cx: &mut Ctx, sent| {
            if let Some(command) = command {
                cx.reply(command, Ok(Reply::Chat(ChatReply::Sent(sent))));
            }
        };
        if task.may_be_repeat() {
            // Its caller may have gone, so it must not take the place of what is yet to be told.
            if deadline_ms <= cx.now_ms {
                self.doubt(cx, id, &task);
                return answer(cx, Sent::new(id, chat, SendStatus::Unconfirmed));
            }
            settle::reopen(&mut cx.db, chat, id);
        }
        if task == Task::Change(GroupRequest::Leave) {
            self.recall_leaving(cx);
        }
        let mut job =
            Job::new(self.shared.next_serial(), id, task, command, (cx.now_ms, deadline_ms));
        if let Err(why) = self.admit_repeat(cx, &mut job) {
            return answer(cx, Sent::refused(id, chat, why));
        }
        if self.outbox.jobs.len() < MAX_JOBS {
            return self.outbox.push_back(job);
        }
        let full = format!("{MAX_JOBS} sends already wait in this conversation; slow down");
        self.finish(cx, job, Outcome::Refused(Error::Unavailable(full)));
    }

    /// Queues an entry that no caller waits for, unless it is queued already.
    pub fn add_chore(&mut self, cx: &mut Ctx, task: Task) {
        self.add_chore_until(cx, task, 0);
    }

    /// The same for one that is tried at least until `deadline_ms`.
    pub fn add_chore_until(&mut self, cx: &mut Ctx, task: Task, deadline_ms: u64) {
        if !self.outbox.jobs.iter().any(|job| job.task == task && job.deadline_ms >= deadline_ms) {
            let id = self.shared.next_id(cx);
            self.enqueue(cx, id, task, None, deadline_ms.max(cx.now_ms + CHORE_MS));
        }
    }

    /// Ends the chain of one of this account's barred devices (S6). A removal must not wait behind
    /// messages, which may themselves wait for it.
    pub fn add_chain_end(&mut self, cx: &mut Ctx, cut: MissingChainEnd) {
        self.log.learn_tip(cut.own_tip);
        self.log.attempt = self.log.attempt.max(cut.attempt);
        // After a restore the chain end may be due again before the group's facts are back.
        let key = ChatTable::ChainEndFacts.of(self.chat).bytes(&cut.device.0);
        let named = cx.db.get(&key).map(|(_, fact): NamedFact| fact);
        let last_fact = named.or_else(|| self.members.fact_to_name(cx, cut.device, cut.last_fact));
        last_fact.into_iter().for_each(|fact| cx.db.put(key.clone(), &(cut.device, fact)));
        let task = Task::ChainEnd { device: cut.device, tip: cut.tip, last_fact };
        if !self.is_queued(&task) {
            (self.outbox.retry, self.outbox.store.wait_until_ms) = (Retry::default(), 0);
            self.outbox.crowded = false;
            let id = self.shared.next_id(cx);
            self.push_front(cx, id, task, cx.now_ms + CHORE_MS);
        }
    }

    /// A store that has lost all of an out device's entries asks for no chain end, so those that named
    /// facts are offered again. It turns down any that it does not lack.
    pub fn repeat_chain_ends(&mut self, cx: &mut Ctx) {
        let rows =
            cx.db.scan::<NamedFact>(&ChatTable::ChainEndFacts.of(self.chat), &[], usize::MAX);
        for (_, (device, fact)) in rows {
            self.add_chore(
                cx,
                Task::ChainEnd { device, tip: Tip::default(), last_fact: Some(fact) },
            );
        }
    }

    fn is_queued(&self, task: &Task) -> bool {
        self.outbox.jobs.iter().any(|job| job.task == *task)
    }

    fn push_front(&mut self, cx: &Ctx, id: MessageId, task: Task, deadline_ms: u64) {
        let job = Job::new(self.shared.next_serial(), id, task, None, (cx.now_ms, deadline_ms));
        self.outbox.push_front(job);
    }

    /// Ends the jobs that are past their deadline or can't succeed.
    pub(super) fn expire(&mut self, cx: &mut Ctx) {
        if cx.removed() {
            let removed = Error::Removed { by: Vec::new() };
            self.outbox.jobs.iter_mut().for_each(|job| job.denied = Some(removed.clone()));
        } else if let Some(why) = cx.shut_out() {
            // That may end, so only what a user waits for is given up.
            let jobs = self.outbox.jobs.iter_mut();
            let awaited = jobs.filter(|job| job.is_message() || !job.commands.is_empty());
            awaited.for_each(|job| job.denied = Some(why.clone()));
        }
        self.give_way();
        for job in self.outbox.take_expired(cx.now_ms) {
            let why = || job.denied.clone().unwrap_or_else(|| passing(&self.outbox.obstacle));
            let outcome = job.given_up(why);
            self.end(cx, job, outcome);
        }
        self.end_denied(cx);
    }

    /// Ends the first jobs, while they have been denied and no copy of them awaits an answer.
    fn end_denied(&mut self, cx: &mut Ctx) {
        while let Some(why) = self
            .outbox
            .jobs
            .front()
            .filter(|job| job.flying == 0)
            .and_then(|job| job.denied.clone())
            && let Some(job) = self.outbox.remove(0)
        {
            if matches!(job.task, Task::Rekey { .. }) && job.commands.is_empty() {
                // The job that needed the key would only ask for it again.
                let next = self.outbox.jobs.front_mut();
                next.into_iter().for_each(|next| next.denied = Some(why.clone()));
            }
            let outcome = job.given_up(|| why);
            self.end(cx, job, outcome);
        }
    }

    /// Finishes a job that has left the outbox with no answer that it was saved.
    fn end(&mut self, cx: &mut Ctx, job: Job, outcome: Outcome) {
        if job.round == self.outbox.round {
            self.outbox.new_round();
        }
        self.finish(cx, job, outcome);
    }

    /// Tells the callers of a job that has left the outbox.
    pub fn finish(&mut self, cx: &mut Ctx, job: Job, mut outcome: Outcome) {
        let chat = self.chat;
        let mut cause =
            (job.denied.is_some() && self.may_have_been_lost(cx, &job)).then(settle::may_be_shown);
        if let Outcome::Refused(why) = &outcome
            && self.may_be_saved(cx, &job, why)
        {
            // No repeat will ever be refused, so its caller must learn here whether one is of use.
            cause = settle::is_unknowable(&cx.db, chat, job.id).then(|| why.clone());
            self.doubt(cx, job.id, &job.task);
        }
        self.close_departure(cx, &job, &outcome);
        if job.task == Task::Change(GroupRequest::Leave) {
            outcome = self.finish_leaving(cx, outcome);
        }
        if self.unsettled.contains(job.id) && !matches!(outcome, Outcome::Done) {
            // An earlier send under this id may still turn out to be saved.
            outcome = Outcome::Unconfirmed;
        }
        if job.noted.is_some() {
            self.close_note(cx, job.id, matches!(outcome, Outcome::Unconfirmed));
        }
        if job.task.may_be_repeat() {
            settle::supersede(&mut cx.db, chat, job.id);
        }
        if matches!((&outcome, &job.task), (Outcome::Done, Task::Change(GroupRequest::Add(_)))) {
            return self.additions.hold(cx, job.commands, job.deadline_ms);
        }
        let sent = |status| Ok(ChatReply::Sent(Sent { cause, ..Sent::new(job.id, chat, status) }));
        let reply = match (outcome, job.is_message()) {
            (Outcome::Done, true) => sent(SendStatus::Saved),
            (Outcome::Refused(why), true) if job.task.outlives_home() && is_unasked(cx, &why) => {
                Ok(ChatReply::Sent(Sent::refused_unasked(job.id, chat, why)))
            }
            (Outcome::Refused(why), true) => Ok(ChatReply::Sent(Sent::refused(job.id, chat, why))),
            (Outcome::Unconfirmed, true) => sent(SendStatus::Unconfirmed),
            (Outcome::Done, false) => Ok(ChatReply::Chat(chat)),
            (Outcome::Refused(why), false) => Err(why),
            (Outcome::Unconfirmed, false) => Err(match job.obstacle {
                Some(why) if why.is_unconfirmed() => why,
                Some(_) => Error::Unwritten { has_barred: false },
                None => Error::Unconfirmed,
            }),
        };
        for command in job.commands {
            cx.reply(command, reply.clone().map(Reply::Chat));
        }
    }

    /// Tells this account's present stay in the group from its others.
    fn stay(&self, cx: &Ctx) -> Stay {
        (cx.era(), self.members.roster.joined_by(u64::MAX))
    }

    /// Where the stay is noted while a leaving is on its way.
    fn sent_leaving_key(&self) -> Key {
        Table::Leaving.key().bytes(&self.chat.0).bytes(b"sent")
    }

    /// A leaving that was sent and never ended, as after a kill, is unconfirmed.
    fn recall_leaving(&self, cx: &mut Ctx) {
        if let Some(stay) = cx.db.get::<Stay>(&self.sent_leaving_key()) {
            cx.db.put(Table::Leaving.key().bytes(&self.chat.0), &stay);
        }
    }

    /// A repeat resumes this device's unconfirmed leaving. No other leaving will do, since the store
    /// may have lost a later joining, which will be given back.
    fn finish_leaving(&mut self, cx: &mut Ctx, outcome: Outcome) -> Outcome {
        let (key, roster) = (Table::Leaving.key().bytes(&self.chat.0), &self.members.roster);
        let stay = self.stay(cx);
        cx.db.delete(self.sent_leaving_key());
        let Outcome::Refused(why) = &outcome else {
            cx.db.put(key, &stay);
            return outcome;
        };
        let has_left = matches!(why, Error::Refused(_)) && roster.has_quit(&cx.me().account);
        if !has_left || cx.db.get(&key) != Some(stay) {
            return outcome;
        }
        self.members.stay_out(self.log);
        Outcome::Done
    }

    /// Whether a message would have to ask the store about its key. If so, the caller is to ask.
    pub fn begin_asking(&mut self, cx: &Ctx) -> bool {
        self.forget_old_view(cx);
        let outbox = &mut *self.outbox;
        let must = outbox.has_messages() && outbox.store.generation > 0 && !outbox.store.opened;
        must && !std::mem::replace(&mut outbox.asking, true)
    }

    /// What the store has said holds only until the key may have changed.
    fn forget_old_view(&mut self, cx: &Ctx) {
        let generation = self.generation(cx);
        let listed_to = self.members.roster.listed_to().max(self.log.stale_seq);
        let listed_to = listed_to.max(self.log.muted_head);
        let outbox = &mut *self.outbox;
        // Another member has been quicker with a key record.
        if generation != outbox.store.generation
            && outbox.jobs.front().is_some_and(|job| !job.is_message())
            && calls::is_uploading(cx, self.chat)
        {
            outbox.new_round();
        }
        if (generation, listed_to) != (outbox.store.generation, outbox.store.listed_to) {
            outbox.store = StoreView { generation, listed_to, ..StoreView::default() };
            outbox.awaited.clear();
            (outbox.retry.due_ms, outbox.ask_retry) = (0, Retry::default());
        }
    }

    /// Sends what the window allows of the jobs that this round has not sent.
    pub(super) fn pump(&mut self, cx: &mut Ctx) {
        self.forget_old_view(cx);
        let outbox = &mut *self.outbox;
        outbox.crowded &= outbox.jobs.iter().take(MAX_WINDOW).any(|job| job.flying > 0);
        if outbox.jobs.is_empty()
            || outbox.crowded
            || !self.alarm.is_due(cx, outbox.retry.due_ms.max(outbox.store.wait_until_ms))
        {
            return;
        }
        let mut index = 0;
        while let Some(job) = self.outbox.jobs.get(index).filter(|_| index < self.outbox.window) {
            let goes_alone = !job.is_message();
            if job.round != self.outbox.round {
                let must_wait = if goes_alone { index > 0 } else { self.shared.is_handing_over };
                if job.denied.is_some() || must_wait {
                    return;
                }
                match self.next_draft(cx, index) {
                    Ok(draft) => self.transmit(cx, index, &draft),
                    Err(Stop::Needless) => {
                        let Some(job) = self.outbox.remove(index) else { return };
                        self.end(cx, job, Outcome::Done);
                        continue;
                    }
                    // The entries before it are answered first, and may change the matter.
                    Err(_) if index > 0 => return,
                    Err(Stop::Wait) => return,
                    Err(Stop::Denied(why)) => {
                        self.outbox.jobs[0].denied = Some(why);
                        self.end_denied(cx);
                        continue;
                    }
                    Err(Stop::Rekey) => {
                        let (id, task) = (
                            self.shared.next_id(cx),
                            Task::Rekey { over: self.members.roster.generation },
                        );
                        self.push_front(cx, id, task, self.outbox.jobs[0].deadline_ms);
                        continue;
                    }
                }
            }
            if goes_alone && self.outbox.ahead.is_none() {
                return;
            }
            index += 1;
        }
    }

    fn next_draft(&mut self, cx: &mut Ctx, index: usize) -> Result<Draft, Stop> {
        let job = &self.outbox.jobs[index];
        if let Some(landed) = job.landed {
            return Ok(job.drafts[landed].clone());
        }
        // A copy that is still on its way at the deadline would turn a refusal into a doubt.
        let seems_down = self.outbox.outage.unwrap_or(cx.session_state.unvouched);
        if seems_down && !job.maybe && cx.now_ms > job.last_call_ms {
            return Err(Stop::Denied(passing(&self.outbox.obstacle)));
        }
        // In a backlog the oldest job is always near its deadline, and each doubt costs the store a fence.
        let is_late = job.is_message() && cx.now_ms > job.last_crowded_call_ms;
        if is_late && !job.is_in_doubt() && cx.session.is_crowded(cx.now_ms) {
            return Err(Stop::Denied(Error::Unavailable(Outage::Overloaded.to_string())));
        }
        let draft = self.compose(cx, index, self.outbox.next.unwrap_or(self.log.tip))?;
        let drafts = &mut self.outbox.jobs[index].drafts;
        if drafts.iter().all(|old| old.tip != draft.tip) {
            drafts.push(draft.clone());
        }
        self.outbox.next = Some(draft.tip);
        Ok(draft)
    }

    fn transmit(&mut self, cx: &mut Ctx, index: usize, draft: &Draft) {
        if self.outbox.jobs[index].task == Task::Change(GroupRequest::Leave) {
            let stay = self.stay(cx);
            cx.db.put(self.sent_leaving_key(), &stay);
        }
        let (round, job) = (self.outbox.round, &mut self.outbox.jobs[index]);
        let mut append = draft.append.clone();
        append.attempt = self.log.attempt;
        let has_other_copies = job.drafts.len() > 1 && job.task.keyed_text().is_some();
        if job.task.needs_note() && job.noted != Some(append.attempt) || has_other_copies {
            settle::note(cx, self.log, job);
            job.noted = Some(append.attempt);
        }
        (job.round, job.flying) = (round, job.flying + 1);
        let copy = SentCopy { serial: job.serial, id: job.id, round, hash: draft.tip.hash };
        let facts: Vec<_> = draft.facts.iter().map(|fact| fact.bytes().clone()).collect();
        let request = if facts.is_empty() {
            Request::Append(append)
        } else {
            Request::ChangeGroup { append, facts }
        };
        calls::call(cx, self.log, Purpose::Append(copy), request);
    }
}

/// What only stood in the way until a deadline may be gone at the next try.
fn passing(obstacle: &Error) -> Error {
    match obstacle {
        Error::Refused(why) => Error::Unavailable(why.clone()),
        other => other.clone(),
    }
}
