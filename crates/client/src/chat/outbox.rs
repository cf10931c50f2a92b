//! A conversation's queue of unsaved entries, and the rounds in which they are sent (S4, D6).
//!
//! Messages are pipelined, each chained to the one before. They may follow a key record that
//! changes no member. Any other entry goes alone. The first
//! failure in a round starts the next, which sends everything unsaved again from the store's tip.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternpost_crypto::Secret;
use lanternpost_identity::{AccountId, EpochId};
use lanternpost_wire::limits::PIPELINE_WINDOW;
use lanternpost_wire::{ChatId, MessageId, MissingCut, Origin, Outage, Request, Tip};
use rand::RngExt;

use super::compose::Stop;
use super::job::{Draft, Job, Outcome, Task};
use super::timing::Retry;
use super::{ChatReply, Chats, SendStatus, Sent, Tag};
use crate::{CommandId, Ctx, Error, Reply};

/// Half of what the store remembers, so that a retry always finds its id there.
pub(super) const MAX_WINDOW: usize = PIPELINE_WINDOW / 2;
/// The most sends that wait in one conversation.
const MAX_JOBS: usize = 100_000;
/// How long a device persists with an entry that no one is waiting for.
const CHORE_MS: u64 = 10_000;

/// What it takes to found a conversation.
pub(super) struct Founding {
    pub origin: Origin,
    pub accounts: Vec<AccountId>,
    pub title: String,
}

impl Founding {
    /// That of the conversation of two accounts, or of one with itself.
    pub fn direct(accounts: [AccountId; 2]) -> Self {
        let accounts = BTreeSet::from(accounts).into_iter().collect();
        Self { origin: Origin::Direct, accounts, title: String::new() }
    }
}

/// What the store has said of the current generation.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Turn {
    #[default]
    Unknown,
    /// It is stale, and another sender may be replacing it.
    Stale,
    /// This device is to replace it.
    Ours,
}

/// What has been learned from the store under one generation.
#[derive(Default)]
pub(super) struct Hearsay {
    pub generation: u64,
    pub turn: Turn,
    /// Whether `Open` has been answered.
    pub opened: bool,
    /// Published epochs.
    pub epochs: BTreeMap<AccountId, EpochId>,
    /// Accounts that the store wants registered.
    pub unregistered: Vec<AccountId>,
    /// When to send again, while another device writes the key record.
    pub wait_until_ms: u64,
}

pub(super) struct Outbox {
    pub chat: ChatId,
    pub jobs: VecDeque<Job>,
    /// The ids of the queued messages.
    ids: BTreeSet<MessageId>,
    pub founding: Option<Founding>,
    pub hearsay: Hearsay,
    /// The latest generation that the store has named.
    pub store_generation: u64,
    /// Accounts whose facts are being fetched.
    pub awaited: BTreeSet<AccountId>,
    /// Whether an `Open` or a `Register` is unanswered.
    pub asking: bool,
    pub ask_retry: Retry,
    pub round: u64,
    /// The last entry sent in this round.
    pub next: Option<Tip>,
    /// The generation whose record has just been sent, with its key, while messages may follow it.
    pub ahead: Option<(u64, Secret)>,
    pub window: usize,
    pub retry: Retry,
    /// Whether the store's last answer was that it can't take anything.
    pub outage: Option<bool>,
    /// Set by a refusal for load: the next round waits for the copies that are still on their way.
    pub crowded: bool,
    /// What stood in the way last.
    pub obstacle: Error,
    /// No job's deadline is earlier.
    deadline_ms: u64,
}

impl Outbox {
    fn new(chat: ChatId) -> Self {
        Self {
            chat,
            jobs: VecDeque::new(),
            ids: BTreeSet::new(),
            founding: None,
            hearsay: Hearsay::default(),
            store_generation: 0,
            awaited: BTreeSet::new(),
            asking: false,
            ask_retry: Retry::default(),
            round: 1,
            next: None,
            ahead: None,
            window: MAX_WINDOW,
            retry: Retry::default(),
            outage: None,
            crowded: false,
            obstacle: Error::Unreachable,
            deadline_ms: u64::MAX,
        }
    }

    pub fn new_round(&mut self) {
        self.round += 1;
        self.next = None;
    }

    pub fn start_over(&mut self) {
        self.new_round();
        (self.hearsay, self.store_generation) = (Hearsay::default(), 0);
        for job in &mut self.jobs {
            job.drafts.clear();
            job.landed = None;
        }
    }

    pub fn push_front(&mut self, job: Job) {
        self.deadline_ms = self.deadline_ms.min(job.deadline_ms);
        self.jobs.push_front(job);
        self.new_round();
    }

    pub fn is_putting_back(&self) -> bool {
        let mut first = self.jobs.iter().take_while(|job| !job.is_message());
        first.any(|job| matches!(job.task, Task::PutBack(_)))
    }

    /// Whether a key request or a repair is on its way.
    pub fn is_repairing(&self) -> bool {
        let first = self.jobs.front().map(|job| &job.task);
        matches!(first, Some(Task::Request { .. } | Task::Repair { .. }))
    }
}

impl Chats {
    pub(super) fn outbox(&mut self, chat: ChatId) -> &mut Outbox {
        self.outboxes.entry(chat).or_insert_with(|| Box::new(Outbox::new(chat)))
    }

    /// A fresh id, above this device's earlier ones.
    pub(super) fn next_id(&mut self, cx: &mut Ctx) -> MessageId {
        let drawn = u128::from(cx.now_ms) << 80 | cx.rng.random::<u128>() >> 49;
        let stepped = self.last_id + 1 + (drawn & u128::from(u32::MAX));
        self.last_id = drawn.max(stepped);
        MessageId(self.last_id.to_be_bytes())
    }

    pub(super) fn job(
        &mut self,
        cx: &Ctx,
        id: MessageId,
        task: Task,
        command: Option<CommandId>,
        deadline_ms: u64,
    ) -> Job {
        self.serial += 1;
        Job::new(self.serial, id, task, command, (cx.now_ms, deadline_ms))
    }

    pub(super) fn enqueue(
        &mut self,
        cx: &mut Ctx,
        chat: ChatId,
        id: MessageId,
        task: Task,
        command: Option<CommandId>,
        deadline_ms: u64,
    ) {
        if let Task::Message { keyed: true, .. } = task {
            super::settle::reopen(&mut cx.db, chat, id);
        }
        let job = self.job(cx, id, task, command, deadline_ms);
        let outbox = self.outbox(chat);
        if outbox.jobs.len() >= MAX_JOBS {
            let full = Error::refused(format!(
                "{MAX_JOBS} sends already wait in this conversation; slow down"
            ));
            return self.finish(cx, chat, job, Outcome::Refused(full));
        }
        if job.is_message()
            && !outbox.ids.insert(id)
            && let Some(first) = outbox.jobs.iter_mut().find(|queued| queued.id == id)
        {
            return first.commands.extend(command);
        }
        outbox.deadline_ms = outbox.deadline_ms.min(deadline_ms);
        outbox.jobs.push_back(job);
    }

    /// Queues an entry that no caller waits for, unless it is queued already.
    pub(super) fn add_chore(&mut self, cx: &mut Ctx, chat: ChatId, task: Task) {
        if self.outbox(chat).jobs.iter().any(|job| job.task == task) {
            return;
        }
        let (id, deadline_ms) = (self.next_id(cx), cx.now_ms + CHORE_MS);
        if let Task::Cut { .. } = task {
            // A removal must not wait behind messages, which may themselves wait for it.
            let job = self.job(cx, id, task, None, deadline_ms);
            let outbox = self.outbox(chat);
            (outbox.retry, outbox.hearsay.wait_until_ms) = (Retry::default(), 0);
            outbox.crowded = false;
            outbox.push_front(job);
        } else {
            self.enqueue(cx, chat, id, task, None, deadline_ms);
        }
        self.alarm.set(cx.now_ms);
    }

    /// Ends the chains of this account's barred devices (S6).
    pub(crate) fn write_cuts(&mut self, cx: &mut Ctx, cuts: Vec<MissingCut>) {
        self.renewal.postpone(cx.now_ms);
        for MissingCut { chat, device, tip, own_tip, attempt } in cuts {
            let log = self.logs.edit(chat);
            log.learn_tip(own_tip);
            log.attempt = log.attempt.max(attempt);
            self.add_chore(cx, chat, Task::Cut { device, tip });
        }
    }

    pub(super) fn pump_all(&mut self, cx: &mut Ctx) {
        for (chat, mut outbox) in std::mem::take(&mut self.outboxes) {
            self.expire(cx, &mut outbox);
            if cx.online() && !self.is_fencing(chat) {
                self.pump(cx, &mut outbox);
                outbox.ahead = None;
            }
            if !outbox.jobs.is_empty() {
                self.alarm.set(outbox.deadline_ms);
                self.outboxes.insert(chat, outbox);
            }
        }
    }

    /// The commands that wait for a message to be saved.
    pub(crate) fn open_sends(&self) -> impl Iterator<Item = (CommandId, Sent)> {
        self.outboxes.iter().flat_map(|(&chat, outbox)| {
            outbox.jobs.iter().filter(|job| job.is_message()).flat_map(move |job| {
                let sent = Sent { id: job.id, chat, status: SendStatus::Unconfirmed };
                job.commands.iter().map(move |command| (*command, sent.clone()))
            })
        })
    }

    /// Whether a copy of any message awaits its answer.
    pub(super) fn has_messages_flying(&self) -> bool {
        let mut jobs = self.outboxes.values().flat_map(|outbox| &outbox.jobs);
        jobs.any(|job| job.is_message() && job.flying > 0)
    }

    /// Ends the jobs that are past their deadline or can't succeed.
    fn expire(&mut self, cx: &mut Ctx, outbox: &mut Outbox) {
        if cx.removed() {
            let removed = Error::Removed { by: Vec::new() };
            outbox.jobs.iter_mut().for_each(|job| job.denied = Some(removed.clone()));
        }
        if outbox.deadline_ms <= cx.now_ms {
            outbox.deadline_ms = u64::MAX;
            for job in std::mem::take(&mut outbox.jobs) {
                if job.deadline_ms > cx.now_ms {
                    outbox.deadline_ms = outbox.deadline_ms.min(job.deadline_ms);
                    outbox.jobs.push_back(job);
                } else {
                    let outcome =
                        job.given_up(|| job.denied.clone().unwrap_or(outbox.obstacle.clone()));
                    self.end(cx, outbox, job, outcome);
                }
            }
        }
        while self.end_denied(cx, outbox) {}
    }

    /// Ends the first job if it has been denied and no copy of it awaits an answer.
    fn end_denied(&mut self, cx: &mut Ctx, outbox: &mut Outbox) -> bool {
        let Some(job) = outbox.jobs.pop_front_if(|job| job.denied.is_some() && job.flying == 0)
        else {
            return false;
        };
        let why = job.denied.clone().unwrap_or(Error::Unreachable);
        if matches!(job.task, Task::Rekey { .. }) && job.commands.is_empty() {
            // The job that needed the key would only ask for it again.
            outbox.jobs.front_mut().into_iter().for_each(|next| next.denied = Some(why.clone()));
        }
        let outcome = job.given_up(|| why);
        self.end(cx, outbox, job, outcome);
        true
    }

    /// Finishes a job that has been taken out of `outbox` with no answer that it was saved.
    fn end(&mut self, cx: &mut Ctx, outbox: &mut Outbox, job: Job, outcome: Outcome) {
        if job.round == outbox.round {
            outbox.new_round();
        }
        self.conclude(cx, outbox, job, outcome);
    }

    pub(super) fn conclude(
        &mut self,
        cx: &mut Ctx,
        outbox: &mut Outbox,
        job: Job,
        outcome: Outcome,
    ) {
        outbox.ids.remove(&job.id);
        self.finish(cx, outbox.chat, job, outcome);
    }

    fn finish(&mut self, cx: &mut Ctx, chat: ChatId, job: Job, mut outcome: Outcome) {
        if job.noted.is_some() {
            self.close_note(cx, chat, job.id, matches!(outcome, Outcome::Unconfirmed));
        } else if self.is_settling(chat, job.id) && !matches!(outcome, Outcome::Done) {
            // An earlier send under this id may still turn out to be saved.
            outcome = Outcome::Unconfirmed;
        }
        if matches!(job.task, Task::Message { keyed: true, .. }) {
            super::settle::supersede(&mut cx.db, chat, job.id);
        }
        let sent = |status| Ok(ChatReply::Sent(Sent { id: job.id, chat, status }));
        let reply = match (outcome, job.is_message()) {
            (Outcome::Done, true) => sent(SendStatus::Saved),
            (Outcome::Refused(why), true) => sent(SendStatus::Refused(why.to_string())),
            (Outcome::Unconfirmed, true) => sent(SendStatus::Unconfirmed),
            (Outcome::Done, false) => Ok(ChatReply::Chat(chat)),
            (Outcome::Refused(why), false) => Err(why),
            (Outcome::Unconfirmed, false) => Err(Error::Unconfirmed),
        };
        for command in job.commands {
            cx.reply(command, reply.clone().map(Reply::Chat));
        }
    }

    /// Sends what the window allows of the jobs that this round has not sent.
    fn pump(&mut self, cx: &mut Ctx, outbox: &mut Outbox) {
        let generation = self.rosters.get(&cx.db, outbox.chat).generation;
        if generation != outbox.hearsay.generation {
            outbox.hearsay = Hearsay { generation, ..Hearsay::default() };
            outbox.awaited.clear();
            (outbox.retry.due_ms, outbox.ask_retry) = (0, Retry::default());
        }
        outbox.crowded &= outbox.jobs.iter().take(MAX_WINDOW).any(|job| job.flying > 0);
        if outbox.crowded
            || !self.alarm.is_due(cx, outbox.retry.due_ms.max(outbox.hearsay.wait_until_ms))
        {
            return;
        }
        let mut index = 0;
        while let Some(job) = outbox.jobs.get(index).filter(|_| index < outbox.window) {
            let goes_alone = !job.is_message();
            if job.round != outbox.round {
                let must_wait = if goes_alone { index > 0 } else { self.holds_sends };
                if job.denied.is_some() || must_wait {
                    return;
                }
                match self.next_draft(cx, outbox, index) {
                    Ok(draft) => self.transmit(cx, outbox, index, &draft),
                    Err(Stop::Needless) => {
                        let Some(job) = outbox.jobs.remove(index) else { return };
                        self.end(cx, outbox, job, Outcome::Done);
                        continue;
                    }
                    // The entries before it are answered first, and may change the matter.
                    Err(_) if index > 0 => return,
                    Err(Stop::Wait) => return,
                    Err(Stop::Denied(why)) => {
                        outbox.jobs[0].denied = Some(why);
                        while self.end_denied(cx, outbox) {}
                        continue;
                    }
                    Err(Stop::Rekey) => {
                        let (id, task) = (self.next_id(cx), Task::Rekey { over: generation });
                        let job = self.job(cx, id, task, None, outbox.jobs[0].deadline_ms);
                        outbox.push_front(job);
                        continue;
                    }
                }
            }
            if goes_alone && outbox.ahead.is_none() {
                return;
            }
            index += 1;
        }
    }

    fn next_draft(
        &mut self,
        cx: &mut Ctx,
        outbox: &mut Outbox,
        index: usize,
    ) -> Result<Draft, Stop> {
        let job = &outbox.jobs[index];
        if let Some(landed) = job.landed {
            return Ok(job.drafts[landed].clone());
        }
        // A copy that is still on its way at the deadline would turn a refusal into a doubt.
        let seems_down = outbox.outage.unwrap_or(cx.standing.unvouched);
        if seems_down && !job.maybe && cx.now_ms > job.last_call_ms {
            return Err(Stop::Denied(outbox.obstacle.clone()));
        }
        // In a backlog the oldest job is always near its deadline, and each doubt costs the store a fence.
        let is_late = job.is_message() && cx.now_ms > job.last_crowded_call_ms;
        if is_late && !job.is_in_doubt() && cx.session.is_crowded(cx.now_ms) {
            return Err(Stop::Denied(Error::refused(Outage::Overloaded)));
        }
        let after = outbox.next.unwrap_or(self.logs.edit(outbox.chat).tip);
        let draft = self.compose(cx, outbox, index, after)?;
        let drafts = &mut outbox.jobs[index].drafts;
        if drafts.iter().all(|old| old.tip != draft.tip) {
            drafts.push(draft.clone());
        }
        outbox.next = Some(draft.tip);
        Ok(draft)
    }

    fn transmit(&mut self, cx: &mut Ctx, outbox: &mut Outbox, index: usize, draft: &Draft) {
        let (chat, job) = (outbox.chat, &mut outbox.jobs[index]);
        let log = self.logs.edit(chat);
        let mut append = draft.append.clone();
        append.attempt = log.attempt;
        if job.is_message() && job.noted != Some(log.attempt) {
            super::settle::note(&mut cx.db, log, job.id, job.noted.is_some());
            job.noted = Some(log.attempt);
        }
        (job.round, job.flying) = (outbox.round, job.flying + 1);
        let sending = super::answer::Sending {
            chat,
            serial: job.serial,
            id: job.id,
            round: outbox.round,
            hash: draft.tip.hash,
        };
        cx.request(Tag::Append(sending), Request::Append(append));
    }
}
