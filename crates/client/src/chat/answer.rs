//! What the store's answers mean for an outbox.

use std::collections::BTreeMap;

use lanternpost_crypto::Hash;
use lanternpost_wire::{
    Answer, Body, ChatId, ChatState, Denial, Failure, MessageId, Outage, Position, Request, Saved,
    Stale, StaleReason, Stored, Tip,
};

use super::chain::Signed;
use super::job::{Outcome, Task};
use super::outbox::{MAX_WINDOW, Outbox, Turn};
use super::timing::Retry;
use super::{Chats, Tag};
use crate::{Ctx, Error, Lost};

/// A new leader takes tens of milliseconds, so retries stay close together at first.
const MAX_RETRY_MS: u64 = 400;
const MAX_WAIT_MS: u64 = 2_000;
/// What an overloaded store is offered, so that its refusals don't grow with the backlog.
const CROWDED_WINDOW: usize = 2;

/// One copy of a job, on its way.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sending {
    pub(super) chat: ChatId,
    pub(super) serial: u64,
    pub(super) id: MessageId,
    pub(super) round: u64,
    pub(super) hash: Hash,
}

impl Chats {
    pub(super) fn on_append(
        &mut self,
        cx: &mut Ctx,
        sending: Sending,
        answer: Result<Answer, Lost>,
    ) {
        let chat = sending.chat;
        let index = self
            .outboxes
            .get(&chat)
            .and_then(|outbox| outbox.jobs.iter().position(|job| job.serial == sending.serial));
        let Some((index, mut outbox)) =
            index.and_then(|index| Some((index, self.outboxes.remove(&chat)?)))
        else {
            if let Ok(Answer::Saved(saved)) = answer {
                self.on_late_save(cx, chat, sending.id, saved);
            }
            return;
        };
        let job = &mut outbox.jobs[index];
        job.flying -= 1;
        let is_current = sending.round == outbox.round;
        match answer {
            Ok(Answer::Saved(saved)) => self.on_saved(cx, &mut outbox, index, &sending, saved),
            Ok(Answer::Stale(stale)) => self.on_stale(cx, &mut outbox, index, stale, is_current),
            Err(Lost::Failed(Failure::Denied(denial))) if is_lasting(&denial) => {
                job.denied = Some(refusal(&denial));
                outbox.new_round();
            }
            failed => {
                let failure = match failed {
                    Err(Lost::Failed(failure)) => Some(failure),
                    Err(Lost::NotSent) => None,
                    Ok(_) | Err(Lost::Link) => Some(Failure::Unknown),
                };
                job.maybe |= failure == Some(Failure::Unknown);
                self.clear_doubt(cx, chat, job);
                if is_current {
                    outbox.on_failure(cx, failure);
                }
            }
        }
        self.outboxes.insert(chat, outbox);
    }

    fn on_saved(
        &mut self,
        cx: &mut Ctx,
        outbox: &mut Outbox,
        index: usize,
        sending: &Sending,
        saved: Saved,
    ) {
        let chat = outbox.chat;
        self.logs.edit(chat).learn_tip(saved.tip);
        if index > 0 {
            outbox.mark_landed(saved.tip);
        }
        let Some(mut job) = outbox.jobs.remove(index) else { return };
        let was_expected = sending.round == outbox.round && sending.hash == saved.tip.hash;
        if !was_expected
            && job.landed.is_none()
            && job.drafts.last().is_none_or(|it| it.tip != saved.tip)
        {
            outbox.new_round();
        }
        outbox.window = (outbox.window + 1).min(MAX_WINDOW);
        (outbox.retry, outbox.outage) = (Retry::default(), Some(false));
        let draft =
            std::mem::take(&mut job.drafts).into_iter().find(|draft| draft.tip == saved.tip);
        if job.is_message() {
            let roster = self.rosters.get(&cx.db, chat);
            self.marks.saved(cx, roster, Position { chat, seq: saved.seq }, draft.as_ref());
        }
        let mut is_done = true;
        match draft {
            Some(draft) => {
                let entry = draft.append.entry;
                if !job.is_message() && matches!(entry.body, Body::Message { .. }) {
                    (outbox.hearsay.turn, is_done) = (Turn::Ours, false);
                }
                // The place of the entry before it is not known, and no later than its own.
                let Saved { seq, at_ms, tip } = saved;
                let stored =
                    Stored { seq, prev_seq: seq, at_ms, entry, hints: Vec::new(), seal: None };
                let signed = Signed { stored, hash: tip.hash };
                if let Task::Cut { .. } = job.task {
                    // It may lie beyond what the account can read, if that has left.
                    self.note_cut(cx, &signed, false);
                    self.ask_head(cx, chat);
                } else {
                    self.on_own(cx, signed);
                }
            }
            None => self.ask_head(cx, chat),
        }
        if is_done {
            self.conclude(cx, outbox, job, Outcome::Done);
        }
    }

    fn on_stale(
        &mut self,
        cx: &mut Ctx,
        outbox: &mut Outbox,
        index: usize,
        stale: Stale,
        is_current: bool,
    ) {
        let chat = outbox.chat;
        let log = self.logs.edit(chat);
        let is_behind = stale.tip.n < log.tip.n;
        log.learn_tip(stale.tip);
        log.attempt = log.attempt.max(stale.attempt);
        if !is_current {
            return;
        }
        outbox.mark_landed(stale.tip);
        outbox.store_generation = stale.generation;
        outbox.outage = Some(false);
        outbox.new_round();
        outbox.retry.back_off(cx, 3, MAX_RETRY_MS);
        let roster = self.rosters.get(&cx.db, chat);
        if stale.generation < roster.generation || is_behind && outbox.retry.tries > 1 {
            return self.ask_head(cx, chat);
        }
        let job = &mut outbox.jobs[index];
        let hearsay = &mut outbox.hearsay;
        match stale.reason {
            StaleReason::Chain => outbox.window = (outbox.window / 2).max(8),
            StaleReason::Cut => job.denied = Some(Error::refused("the cut is not due")),
            _ if stale.generation != hearsay.generation => {}
            StaleReason::Attempt | StaleReason::Generation => {}
            StaleReason::Unregistered(accounts) => hearsay.unregistered = accounts,
            StaleReason::Wait { retry_ms } => {
                hearsay.turn = Turn::Stale;
                hearsay.wait_until_ms = cx.now_ms + u64::from(retry_ms).min(MAX_WAIT_MS);
            }
            StaleReason::Roster(seats) => {
                hearsay.turn = Turn::Ours;
                hearsay.epochs.extend(seats.iter().map(|seat| (seat.account, seat.epoch)));
                let wrote_record = job
                    .drafts
                    .last()
                    .is_some_and(|it| matches!(it.append.entry.body, Body::Key(_)));
                // Someone may have left.
                if wrote_record || seats.len() + roster.leavings.len() != roster.seats.len() {
                    self.want_control(cx, chat);
                }
            }
        }
    }

    /// Asks where a conversation ends. A push does not come for this device's own entries.
    pub(super) fn ask_head(&mut self, cx: &mut Ctx, chat: ChatId) {
        cx.request(self.open_tag(chat, false), Request::Open(chat));
    }

    pub(super) fn open_tag(&self, chat: ChatId, for_outbox: bool) -> Tag {
        let known = self.logs.get(chat).map_or((0, 0), |log| (log.head, log.tip.n));
        Tag::Open { chat, known, restores: self.sync.restores, for_outbox }
    }

    /// Takes what the store says of `chat`, which was known to reach `head`, and this device's
    /// chain there `tip_n`, when it was asked.
    pub(super) fn on_open(
        &mut self,
        cx: &mut Ctx,
        chat: ChatId,
        (head, tip_n): (u64, u64),
        for_outbox: bool,
        answer: Result<Answer, Lost>,
    ) {
        let is_gone = super::denial(&answer)
            .is_some_and(|why| matches!(why, Denial::NoSuchChat | Denial::NotInChat));
        let has_shrunk = |state: &ChatState| state.head < head || state.tip.n < tip_n;
        if is_gone && head > 0 || matches!(&answer, Ok(Answer::Chat(state)) if has_shrunk(state)) {
            cx.store_behind();
            self.start_over(cx);
        }
        if let Ok(Answer::Chat(state)) = &answer {
            self.take_state(cx, chat, state);
        } else if !for_outbox && super::denial(&answer).is_none() {
            self.sync.begin_round();
        }
        let Some(outbox) = self.outboxes.get_mut(&chat).filter(|_| for_outbox) else { return };
        match answer {
            Ok(Answer::Chat(state)) => {
                outbox.asking = false;
                outbox.learn(*state);
            }
            failed => outbox.on_failed_question(failed),
        }
    }

    pub(super) fn take_state(&mut self, cx: &mut Ctx, chat: ChatId, state: &ChatState) {
        let log = self.logs.edit(chat);
        log.learn_tip(state.tip);
        log.attempt = log.attempt.max(state.attempt);
        self.raise_head(cx, chat, state.head, 0);
        if let Some(outbox) = self.outboxes.get_mut(&chat) {
            outbox.mark_landed(state.tip);
        }
    }

    pub(super) fn on_register(&mut self, chat: ChatId, answer: Result<Answer, Lost>) {
        let Some(outbox) = self.outboxes.get_mut(&chat) else { return };
        let Ok(Answer::Published(epochs)) = answer else {
            return outbox.on_failed_question(answer);
        };
        outbox.asking = false;
        outbox.hearsay.unregistered.clear();
        // What the conversation itself has said is at least as recent.
        for (account, epoch) in epochs {
            outbox.hearsay.epochs.entry(account).or_insert(epoch);
        }
    }
}

impl Outbox {
    /// Finds the drafts that the store's chain holds, given that it holds `tip`.
    fn mark_landed(&mut self, tip: Tip) {
        let mut drafts = BTreeMap::new();
        for (index, job) in self.jobs.iter().enumerate().take(2 * MAX_WINDOW) {
            for (at, draft) in job.drafts.iter().enumerate() {
                drafts.insert(draft.tip.hash, (index, at, draft.append.entry.prev));
            }
        }
        let mut hash = tip.hash;
        while let Some((index, at, prev)) = drafts.remove(&hash) {
            self.jobs[index].landed = Some(at);
            hash = prev;
        }
    }

    fn learn(&mut self, state: ChatState) {
        let Some(Body::Key(record)) = state.key.as_ref().map(|key| &key.entry.body) else {
            return self.on_failed_question(Err(Lost::Failed(Denial::NotInChat.into())));
        };
        self.store_generation = record.generation;
        let hearsay = &mut self.hearsay;
        if record.generation == hearsay.generation {
            hearsay.opened = true;
            let seats = state.reseat.as_ref().unwrap_or(&record.roster);
            hearsay.epochs.extend(seats.iter().map(|seat| (seat.account, seat.epoch)));
            if state.reseat.is_some() && hearsay.turn == Turn::Unknown {
                hearsay.turn = Turn::Stale;
            }
        }
    }

    fn on_failed_question(&mut self, answer: Result<Answer, Lost>) {
        self.asking = false;
        match answer {
            Err(Lost::Failed(Failure::Denied(denial))) if is_lasting(&denial) => {
                let first = self.jobs.iter_mut().find(|job| !matches!(job.task, Task::Cut { .. }));
                first.into_iter().for_each(|job| job.denied = Some(refusal(&denial)));
                self.ask_retry = Retry::default();
            }
            Err(Lost::Failed(failure)) => {
                (self.outage, self.obstacle) = (Some(true), Error::refused(failure))
            }
            _ => {}
        }
    }

    fn on_failure(&mut self, cx: &mut Ctx, failure: Option<Failure>) {
        self.new_round();
        self.retry.back_off(cx, 1, MAX_RETRY_MS);
        match failure {
            Some(Failure::Unavailable { why, retry_ms }) => {
                self.retry.due_ms =
                    self.retry.due_ms.max(cx.now_ms + u64::from(retry_ms).min(MAX_WAIT_MS));
                self.outage = Some(true);
                self.crowded = why == Outage::Overloaded;
                self.window = if self.crowded { CROWDED_WINDOW } else { (self.window / 2).max(8) };
                self.obstacle = Error::refused(why);
            }
            Some(Failure::Denied(denial)) => {
                self.hearsay.epochs.clear();
                self.obstacle = refusal(&denial);
            }
            Some(Failure::Unknown) | None => {}
        }
    }
}

/// The others can come from a node that has not yet heard what this device has.
fn is_lasting(denial: &Denial) -> bool {
    !matches!(denial, Denial::WrongEpoch | Denial::NotSignedIn | Denial::BadRoster)
}

pub(super) fn refusal(denial: &Denial) -> Error {
    match denial {
        Denial::Removed => Error::Removed { by: Vec::new() },
        Denial::NoSuchChat | Denial::NoSuchAccount => Error::NotFound(denial.to_string()),
        _ => Error::refused(denial),
    }
}
