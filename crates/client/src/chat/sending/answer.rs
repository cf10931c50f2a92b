//! What the store's answers mean for an outbox.

use lanternpost_wire::{
    Answer, Body, ChatState, Checkpoint, Denial, Failure, Outage, Saved, Stale, StaleReason,
    Stored, Target,
};

use super::Sender;
use super::job::{Job, Task};
use super::names::names;
use super::outbox::{MAX_WINDOW, Outbox, RekeyTurn};
use crate::calls::SentCopy;
use crate::chat::calls;
use crate::chat::chains::signed::Signed;
use crate::chat::common::timing::Retry;
use crate::chat::history::last_sent::Coverage;
use crate::chat::history::own_texts::OwnText;
use crate::chat::keys::cipher::Channel;
use crate::chat::membership::roster::note_bars;
use crate::error::refusal;
use crate::{Ctx, Error, Lost};

/// A new leader takes tens of milliseconds, so retries stay close together at first.
const MAX_RETRY_MS: u64 = 400;
const MAX_WAIT_MS: u64 = 2_000;
/// What an overloaded store is offered, so that its refusals don't grow with the backlog.
const CROWDED_WINDOW: usize = 2;

/// A job that the store has saved. Its entry is to be received before its callers are told.
pub struct SavedJob {
    pub job: Job,
    /// `None` if what the store saved was signed in an earlier sender session.
    pub entry: Option<Signed>,
}

impl Sender<'_> {
    pub fn on_append(
        &mut self,
        cx: &mut Ctx,
        copy: SentCopy,
        answer: Result<Answer, Lost>,
    ) -> Option<SavedJob> {
        let Some(index) = self.outbox.jobs.iter().position(|job| job.serial == copy.serial) else {
            if let Ok(Answer::Saved(saved)) = answer {
                self.on_late_save(cx, copy.id, saved);
            }
            return None;
        };
        let is_this_round = copy.round == self.outbox.round;
        let is_disputed =
            calls::is_absent(&answer) && self.members.disputes_absence(&cx.me().account);
        let job = &mut self.outbox.jobs[index];
        job.flying -= 1;
        job.obstacle.take_if(|_| !matches!(answer, Err(Lost::Link | Lost::NotSent)));
        match answer {
            Ok(Answer::Saved(saved)) => return self.on_saved(cx, index, &copy, saved),
            Ok(Answer::Stale(stale)) => self.on_stale(cx, index, stale, is_this_round),
            Err(Lost::Failed(Failure::Denied(denial))) if is_lasting(&denial) && !is_disputed => {
                job.denied = Some(match denial {
                    Denial::PeerClosed(account) => {
                        Error::refused(format!("{denial} ({})", names(cx, &[account])))
                    }
                    _ => refusal(&denial),
                });
                self.outbox.new_round();
            }
            failed => {
                let failure = match failed {
                    Err(Lost::Failed(failure)) => Some(failure),
                    Err(Lost::NotSent) => None,
                    Ok(_) | Err(Lost::Link) => Some(Failure::Unknown),
                };
                job.maybe |= failure.as_ref().is_some_and(Failure::is_uncertain);
                failure.iter().for_each(|failure| self.heed_ledger(cx, index, failure));
                self.drop_needless_note(cx, index);
                if is_this_round {
                    self.outbox.on_failure(cx, failure);
                }
            }
        }
        None
    }

    fn on_saved(
        &mut self,
        cx: &mut Ctx,
        index: usize,
        copy: &SentCopy,
        saved: Saved,
    ) -> Option<SavedJob> {
        let (Saved { seq, at_ms, hash, tip }, outbox) = (saved, &mut *self.outbox);
        self.log.learn_tip(tip);
        if index > 0 {
            outbox.mark_landed(tip);
        }
        let job = &mut outbox.jobs[index];
        if job.drafts.iter().all(|draft| draft.tip != tip) && job.task.keyed_text().is_some() {
            // The store knows a repeat by its id alone.
            job.id_taken_at = Some(seq);
            outbox.new_round();
            calls::open(cx, self.log, false);
            return None;
        }
        let mut job = outbox.remove(index)?;
        let was_expected = copy.round == outbox.round && copy.hash == tip.hash;
        if !was_expected && job.landed.is_none() && job.drafts.last().is_none_or(|it| it.tip != tip)
        {
            outbox.new_round();
        }
        outbox.window = (outbox.window + 1).min(MAX_WINDOW);
        (outbox.retry, outbox.outage) = (Retry::default(), Some(false));
        let draft = std::mem::take(&mut job.drafts).into_iter().find(|draft| draft.tip == tip);
        if job.is_message() {
            cx.sender_sessions.on_saved();
            self.remember_saved(cx, &saved, draft.as_ref().map(|it| it.coverage));
        }
        let Some(entry) = draft.map(|draft| draft.append.entry) else {
            calls::open(cx, self.log, false);
            return Some(SavedJob { job, entry: None });
        };
        if let Some(text) = job.task.keyed_text() {
            // The entry may have to wait for an earlier one of this device's that is yet to be read.
            OwnText::save(&mut cx.db, self.log, job.id, Some(text));
        }
        if !job.is_message() && matches!(entry.body, Body::Message { .. }) {
            // The store has taken a bid, so the job behind it may write the record.
            self.outbox.store.turn = RekeyTurn::Ours;
        }
        if matches!(entry.body, Body::Key(_)) {
            // Nothing later has been sent, unless it was to a log that the store has lost.
            if !std::mem::replace(&mut self.log.has_rekeyed, true) && self.log.head < seq {
                self.shared.last_sent.forget(&mut cx.db, self.chat, seq);
            }
        }
        // The `seq` of the entry before it is not known, and no later than its own.
        let stored = Stored {
            seq,
            prev_seq: seq,
            at_ms,
            hash,
            entry,
            hints: Vec::new(),
            seal: None,
            uptime: None,
        };
        Some(SavedJob { job, entry: Some(Signed { stored, hash: tip.hash }) })
    }

    /// Notes a saved message for later ones to hint at. If the conversation has been forgotten since
    /// it was sealed, so have its readers, and it must be read back like any forgotten message.
    pub(super) fn remember_saved(
        &mut self,
        cx: &mut Ctx,
        saved: &Saved,
        coverage: Option<Coverage>,
    ) {
        let (roster, seq) = (&self.members.roster, saved.seq);
        let is_unread =
            cx.sender_sessions.may_have_forgotten() && !self.log.has_control(seq.saturating_sub(1));
        if coverage.is_none() && (roster.generation == 0 || is_unread) {
            self.log.checkpoints.see_head(Checkpoint { seq, hash: saved.hash });
            self.log.reach(seq, 0);
            return cx.sender_sessions.forget(&mut cx.db);
        }
        let target = Target::new(self.chat, seq, &saved.tip.hash);
        self.shared.last_sent.saved(cx, roster, target, coverage);
    }

    fn on_stale(&mut self, cx: &mut Ctx, index: usize, stale: Stale, is_this_round: bool) {
        let is_behind = stale.tip.n < self.log.tip.n;
        self.log.learn_tip(stale.tip);
        self.log.attempt = self.log.attempt.max(stale.attempt);
        if let StaleReason::SenderSession { least } = stale.reason {
            cx.on_sender_session_refused(least);
        }
        if !is_this_round {
            return;
        }
        if stale.tip.n == self.log.tip.n && stale.tip != self.log.tip {
            // What this device took for the end of its chain was in a log that the store has lost.
            self.log.checkpoints.doubt();
            self.log.tip = stale.tip;
        }
        let (outbox, roster) = (&mut *self.outbox, &self.members.roster);
        outbox.mark_landed(stale.tip);
        outbox.store_generation = stale.generation;
        outbox.outage = Some(false);
        outbox.new_round();
        outbox.retry.back_off(cx, 3, MAX_RETRY_MS);
        if stale.generation < roster.generation || is_behind && outbox.retry.tries > 1 {
            return calls::open(cx, self.log, false);
        }
        let job = &mut outbox.jobs[index];
        let is_same_generation =
            job.drafts.last().is_some_and(|it| it.generation == stale.generation);
        if stale.reason == StaleReason::Generation && is_same_generation {
            // The store has another key record under that number, or a later entry that must be read.
            self.log.checkpoints.doubt();
            self.fetch.want_control(roster.seq);
        }
        let store = &mut outbox.store;
        match stale.reason {
            StaleReason::Chain => outbox.window = (outbox.window / 2).max(8),
            StaleReason::ChainEnd => job.denied = Some(Error::refused("the cut is not due")),
            StaleReason::Heads => {
                self.members.fall_behind();
                self.want_records();
            }
            _ if stale.generation != store.generation => {}
            StaleReason::Attempt | StaleReason::Generation | StaleReason::SenderSession { .. } => {}
            StaleReason::Barred(accounts) => {
                let channel = Channel { chat: self.chat, generation: stale.generation };
                note_bars(&mut cx.db, channel, &accounts);
                store.barred = accounts;
            }
            StaleReason::Unregistered(accounts) => store.unregistered = accounts,
            StaleReason::TooSoon { retry_ms } => {
                store.wait_until_ms = cx.now_ms + u64::from(retry_ms).min(MAX_WAIT_MS);
            }
            StaleReason::Wait { retry_ms } => {
                // A member can keep taking the turn and never use it. The store takes anyone's record.
                let since_ms = *store.waited_since_ms.get_or_insert(cx.now_ms);
                let is_overdue = cx.now_ms >= since_ms + MAX_WAIT_MS;
                store.turn = if is_overdue { RekeyTurn::Ours } else { RekeyTurn::Stale };
                store.wait_until_ms = cx.now_ms + u64::from(retry_ms).min(MAX_WAIT_MS);
            }
            StaleReason::Roster(seats) => {
                store.turn = RekeyTurn::Ours;
                store.take_seats(&seats);
                let wrote_record = job
                    .drafts
                    .last()
                    .is_some_and(|it| matches!(it.append.entry.body, Body::Key(_)));
                // Someone may have left.
                if wrote_record || seats.len() != roster.member_count() {
                    self.want_records();
                }
            }
        }
    }

    /// Takes the answer to an `Open`, which the outbox itself has asked for if `is_own_question`.
    pub fn on_open(&mut self, cx: &Ctx, is_own_question: bool, answer: Result<Answer, Lost>) {
        let mut is_absent = calls::is_absent(&answer);
        if let Ok(Answer::Chat(state)) = &answer {
            is_absent = state.key.is_none() && state.reseat.is_none();
            self.take_state(state);
            let stands = |seq: &u64| state.recent.iter().any(|(_, saved)| saved.seq == *seq);
            let sent = self.shared.last_sent.latest(&cx.db, self.chat).filter(stands);
            if let Some(seq) = sent.filter(|seq| *seq != self.log.last_sent) {
                self.log.last_sent = seq;
            }
        }
        match answer {
            _ if !is_own_question => {}
            _ if is_absent && self.members.disputes_absence(&cx.me().account) => {
                self.outbox.asking = false
            }
            Ok(Answer::Chat(state)) => {
                self.outbox.asking = false;
                self.outbox.learn(*state);
            }
            failed => self.outbox.on_failed_question(failed),
        }
    }

    pub(super) fn take_state(&mut self, state: &ChatState) {
        self.log.learn_tip(state.tip);
        self.log.attempt = self.log.attempt.max(state.attempt);
        self.log.reach(state.head, 0);
        self.outbox.mark_landed(state.tip);
    }

    pub fn on_register(&mut self, answer: Result<Answer, Lost>) {
        let Ok(Answer::Published(epochs)) = answer else {
            return self.outbox.on_failed_question(answer);
        };
        self.outbox.asking = false;
        self.outbox.store.unregistered.clear();
        // What the conversation itself has said is at least as recent.
        for (account, epoch) in epochs {
            self.outbox.store.epochs.entry(account).or_insert(epoch);
        }
    }
}

impl Outbox {
    fn learn(&mut self, state: ChatState) {
        let record = state.key.as_ref().and_then(|key| match &key.entry.body {
            Body::Key(record) => Some(record),
            _ => None,
        });
        // A member whose joining has been given back is shown no earlier record.
        let Some(seats) = state.reseat.as_ref().or(record.map(|it| &it.roster)) else {
            return self.on_failed_question(Err(Lost::Failed(Denial::NotInChat.into())));
        };
        self.store_generation = record.map_or(self.store_generation, |it| it.generation);
        let store = &mut self.store;
        if record.is_none_or(|it| it.generation == store.generation) {
            store.opened = true;
            store.own_seq = state.recent.last().map_or(0, |(_, saved)| saved.seq);
            store.take_seats(seats);
            if state.reseat.is_some() && store.turn == RekeyTurn::Unknown {
                store.turn = RekeyTurn::Stale;
            }
        }
    }

    pub(super) fn on_failed_question(&mut self, answer: Result<Answer, Lost>) {
        self.asking = false;
        match answer {
            Err(Lost::Failed(Failure::Denied(denial))) if is_lasting(&denial) => {
                let first =
                    self.jobs.iter_mut().find(|job| !matches!(job.task, Task::ChainEnd { .. }));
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
                let wait_ms = u64::from(retry_ms).min(MAX_WAIT_MS.max(cx.session.rest_ms()));
                self.retry.due_ms = self.retry.due_ms.max(cx.now_ms + wait_ms);
                self.outage = Some(true);
                self.crowded = why == Outage::Overloaded;
                self.window = if self.crowded { CROWDED_WINDOW } else { (self.window / 2).max(8) };
                self.obstacle = Error::refused(why);
            }
            Some(Failure::Denied(denial)) => {
                self.store.epochs.clear();
                self.obstacle = refusal(&denial);
            }
            Some(failure @ Failure::Unwritten(_)) => {
                self.retry.due_ms = cx.now_ms + Lost::Failed(failure).retry_ms();
            }
            Some(Failure::Unknown) | None => {}
        }
    }
}

/// The others can come from a node that has not yet heard what this device has.
fn is_lasting(denial: &Denial) -> bool {
    !matches!(denial, Denial::WrongEpoch | Denial::NotSignedIn | Denial::BadRoster)
}
