//! Finding out how an unconfirmed send ended, even after a crash (D6).
//!
//! Before a message or a change of members first leaves, the vault notes its id.
//! The note goes once the outcome of
//! every copy is certain. To settle, the device fences, after which no copy can be admitted, and
//! then looks for the id in its own chain. A store that has lost data since can't say that a
//! message was never saved, so such a send ends as unconfirmed for good. It is saved again only if
//! its caller has named it, since readers may have shown it under the `seq` that it had.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use lanternpost_crypto::Hash;
use lanternpost_wire::{Answer, ChatId, ChatState, MessageId, Request, Saved};
use serde::{Deserialize, Serialize};

use super::Sender;
use super::compose::Stop;
use super::job::{IdUse, Job, Task};
use crate::api::chat::{ChatEvent, SendStatus, Sent};
use crate::calls::Purpose;
use crate::chat::calls;
use crate::chat::common::tables::Table;
use crate::chat::common::timing::Retry;
use crate::chat::history::own_texts::{OwnText, TextDigest};
use crate::chat::log::Log;
use crate::storage::{Db, Key};
use crate::{Ctx, Error, Event, Lost};

const MAX_RETRY_MS: u64 = 2_000;
/// How far behind the clock of a node that has just booted may be.
const CLOCK_SLACK_MS: u64 = 60_000;

#[derive(Serialize, Deserialize)]
struct Note {
    chat: ChatId,
    id: MessageId,
    /// No copy has a higher attempt number.
    attempt: u32,
    /// Every copy has a higher `n`.
    after_n: u64,
    /// What it says, if another text may have been sent under its id.
    text: Option<TextDigest>,
    /// Another id under which it may have been saved.
    former: Option<MessageId>,
    /// A change of members is only fenced: the members themselves show how it ended.
    is_change: bool,
    /// The entry hashes of its copies. If one of them was saved, its text need not be read back.
    copies: Vec<Hash>,
    /// The cluster's restores and the log's rollbacks before the first copy left.
    losses: (u64, u64),
    /// The cluster's time then.
    left_ms: u64,
    /// The origin of its uptime then.
    origin: Option<NonZeroU32>,
}

/// What became of an unconfirmed send.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    Saved,
    /// The store does not have it, and never will.
    Absent,
    /// Nothing will ever show whether it was saved.
    Unknowable,
}

impl Finding {
    fn of(is_saved: bool) -> Self {
        if is_saved { Self::Saved } else { Self::Absent }
    }
}

impl Note {
    fn new(cx: &Ctx, log: &Log, id: MessageId, task: &Task, after_n: u64) -> Self {
        let (text, is_change) = (task.keyed_text(), !matches!(task, Task::Message { .. }));
        Self {
            chat: log.chat,
            id,
            attempt: log.attempt,
            after_n,
            text,
            former: None,
            is_change,
            copies: Vec::new(),
            losses: (cx.restores(), log.losses()),
            left_ms: cx.cluster_ms(),
            origin: origin(cx),
        }
    }

    /// Whether a copy may have left before the boot that the store dates `booted_ms`. Nodes that have
    /// all been down since may have booted with any date.
    fn may_precede(&self, cx: &Ctx, booted_ms: u64) -> bool {
        self.origin != origin(cx) || booted_ms.saturating_add(CLOCK_SLACK_MS) >= self.left_ms
    }
}

fn origin(cx: &Ctx) -> Option<NonZeroU32> {
    cx.session_state.signed_in.uptime.map(|it| it.origin)
}

/// One conversation's unconfirmed sends.
#[derive(Default)]
pub struct Unsettled {
    uncancelled: BTreeMap<MessageId, Note>,
    /// Fenced, but the store's latest ids do not say how it ended: the chain itself will tell.
    cancelled: Vec<MessageId>,
    asking: bool,
    retry: Retry,
}

impl Unsettled {
    /// Loads the sends that an earlier sender session left open.
    pub fn resume(&mut self, db: &Db, chat: ChatId) {
        let notes = Table::Unsettled.all_of::<Note>(db, chat);
        self.uncancelled = notes.into_iter().map(|note| (note.id, note)).collect();
    }

    pub fn has_unfenced(&self) -> bool {
        !self.uncancelled.is_empty()
    }

    pub fn rewind(&mut self) {
        self.uncancelled.values_mut().for_each(|note| note.after_n = 0);
    }

    pub fn is_empty(&self) -> bool {
        !self.is_cancelling() && self.cancelled.is_empty()
    }

    pub fn contains(&self, id: MessageId) -> bool {
        self.uncancelled.contains_key(&id) || self.cancelled.contains(&id)
    }

    pub fn ids(&self) -> impl Iterator<Item = MessageId> {
        let messages = self.uncancelled.values().filter(|note| !note.is_change);
        messages.map(|note| note.id).chain(self.cancelled.iter().copied())
    }

    /// Nothing more is sent in a conversation until its fence is in place, so that an unconfirmed
    /// message can only come before later ones.
    pub fn is_cancelling(&self) -> bool {
        self.asking || !self.uncancelled.is_empty()
    }
}

/// How unconfirmed sends have ended, as far as that has not been forgotten. The refusals among them
/// are kept, since the process that began such a send may wake at any time and repeat it.
pub fn tell_settled(db: &mut Db) -> Vec<Sent> {
    let settled: Vec<_> = Table::Settled.all(db).into_iter().map(as_sent).collect();
    for Sent { id, chat, status, .. } in &settled {
        if matches!(status, SendStatus::Refused(_)) && told_refused(db, *id).is_none() {
            db.put(Table::ToldRefused.key().bytes(&id.0), &(id, chat, status));
        }
    }
    settled
}

pub fn told_refused(db: &Db, id: MessageId) -> Option<Sent> {
    db.get(&Table::ToldRefused.key().bytes(&id.0)).map(as_sent)
}

/// Whether a send under `id` has been settled as saved, and that is yet to be told.
pub fn was_saved(db: &Db, chat: ChatId, id: MessageId) -> bool {
    let settled = db.get(&Table::Settled.of(chat).bytes(&id.0)).map(as_sent);
    settled.is_some_and(|sent| sent.status == SendStatus::Saved)
}

/// Whether a send under `id` has ended with no way to tell if it was saved.
pub fn is_unknowable(db: &Db, chat: ChatId, id: MessageId) -> bool {
    db.get::<()>(&Table::Unknowable.of(chat).bytes(&id.0)).is_some()
}

/// Settles a send that was given up before its conversation was found, and so never left.
pub fn never_left(cx: &mut Ctx, id: MessageId) {
    let (chat, status) = (ChatId::default(), too_late());
    keep(&mut cx.db, chat, id, &status);
    cx.emit(Event::Chat(ChatEvent::Settled { id, chat, status }));
}

fn too_late() -> SendStatus {
    SendStatus::Refused("it was not saved before its deadline".to_owned())
}

/// Why a send is not repeated unasked.
pub(super) fn may_be_shown() -> Error {
    let why = "the cluster has lost data, and may have lost this message after others were shown it; ask a recipient, or send it again";
    Error::Unavailable(why.to_owned())
}

fn keep(db: &mut Db, chat: ChatId, id: MessageId, status: &SendStatus) {
    db.put(Table::Settled.of(chat).bytes(&id.0), &(id, chat, status));
}

fn key(chat: ChatId, id: MessageId) -> Key {
    Table::Unsettled.of(chat).bytes(&id.0)
}

/// Notes that a copy of `job` is about to leave.
pub fn note(cx: &mut Ctx, log: &Log, job: &Job) {
    let mut note = Note::new(cx, log, job.id, &job.task, log.tip.n);
    if let Some(earlier) = job.noted.and_then(|_| cx.db.get::<Note>(&key(log.chat, job.id))) {
        (note.after_n, note.losses) = (earlier.after_n.min(log.tip.n), earlier.losses);
        (note.left_ms, note.origin) = (earlier.left_ms, earlier.origin);
    }
    if note.text.is_some() {
        note.copies = job.drafts.iter().map(|draft| draft.tip.hash).collect();
    }
    cx.db.put(key(log.chat, job.id), &note);
}

/// Notes that `job` may be saved anywhere in this device's chain.
pub fn note_repeat(cx: &mut Ctx, log: &Log, job: &Job) {
    let note = Note::new(cx, log, job.id, &job.task, 0);
    cx.db.put(key(log.chat, job.id), &note);
}

/// Reads a row of [`Table::Settled`].
fn as_sent((id, chat, status): (MessageId, ChatId, SendStatus)) -> Sent {
    Sent::new(id, chat, status)
}

/// Forgets how an earlier send under `id` ended, since a later one has its own answer.
pub fn supersede(db: &mut Db, chat: ChatId, id: MessageId) {
    let key = Table::Settled.of(chat).bytes(&id.0);
    if db.get::<()>(&key).is_some() {
        db.delete(key);
    }
}

/// Takes back the refusal of an earlier send under `id`, since its caller has asked for another try.
pub fn reopen(db: &mut Db, chat: ChatId, id: MessageId) {
    if told_refused(db, id).is_some() {
        db.delete(Table::ToldRefused.key().bytes(&id.0));
    }
    // One that never left has no conversation.
    for key in [chat, ChatId::default()].map(|chat| Table::Settled.of(chat).bytes(&id.0)) {
        if db.get(&key).map(as_sent).is_some_and(|sent| sent.status != SendStatus::Saved) {
            db.delete(key);
        }
    }
}

/// Drops the ends that have been told, but not a later one under the same id.
pub fn forget(db: &mut Db, told: &[Sent]) {
    for sent in told {
        let key = Table::Settled.of(sent.chat).bytes(&sent.id.0);
        if db.get(&key).map(as_sent).as_ref() == Some(sent) {
            db.delete(key);
        }
    }
}

impl Sender<'_> {
    /// Stops the message at `index` if a copy of it may have had a place in a log that is lost.
    pub(super) fn check_not_lost(&self, cx: &Ctx, index: usize) -> Result<(), Stop> {
        let is_lost = self.may_have_been_lost(cx, &self.outbox.jobs[index]);
        if is_lost { Err(Stop::Denied(may_be_shown())) } else { Ok(()) }
    }

    pub(super) fn may_have_been_lost(&self, cx: &Ctx, job: &Job) -> bool {
        let has_crossed = |note: Note| note.losses < (cx.restores(), self.log.losses());
        matches!(job.task, Task::Message { id: IdUse::None | IdUse::Try, .. })
            && (job.maybe && cx.db.get(&key(self.chat, job.id)).is_some_and(has_crossed)
                || is_unknowable(&cx.db, self.chat, job.id))
    }

    /// A noted job has left the outbox.
    pub(super) fn close_note(&mut self, cx: &mut Ctx, id: MessageId, is_unconfirmed: bool) {
        if is_unconfirmed {
            self.unsettled
                .uncancelled
                .extend(cx.db.get(&key(self.chat, id)).map(|note| (id, note)));
        } else if !self.unsettled.contains(id) {
            cx.db.delete(key(self.chat, id));
        }
    }

    /// Drops the note on a message all of whose copies were turned down, though it may be sent
    /// again. Whoever opens the device next would otherwise need a majority to refuse it.
    pub(super) fn drop_needless_note(&mut self, cx: &mut Ctx, index: usize) {
        let job = &mut self.outbox.jobs[index];
        if !job.is_in_doubt() && !self.unsettled.contains(job.id) && job.noted.take().is_some() {
            cx.db.delete(key(self.chat, job.id));
        }
    }

    /// As [`drop_needless_note`](Self::drop_needless_note), for every queued message.
    pub fn drop_needless_notes(&mut self, cx: &mut Ctx) {
        (0..self.outbox.jobs.len()).for_each(|index| self.drop_needless_note(cx, index));
    }

    /// Has the message `id` settled, which may be anywhere in this device's chain or nowhere.
    pub fn doubt(&mut self, cx: &mut Ctx, id: MessageId, task: &Task) {
        if !self.unsettled.contains(id) {
            let note = Note { former: task.former_id(), ..Note::new(cx, self.log, id, task, 0) };
            cx.db.put(key(self.chat, id), &note);
            self.unsettled.uncancelled.insert(id, note);
        }
    }

    /// Settles the fenced sends, once this device's chain has been read back. A device that is out
    /// reads no more, and has only its cache to go by.
    pub(super) fn settle_from_chain(&mut self, cx: &mut Ctx) {
        if cx.removed() || cx.online() && !self.unsettled.asking && self.has_read_own_chain(cx) {
            for id in std::mem::take(&mut self.unsettled.cancelled) {
                let note = cx.db.get::<Note>(&key(self.chat, id));
                let (text, former) = note.map(|it| (it.text, it.former)).unwrap_or_default();
                let saved = [id].into_iter().chain(former).any(|id| {
                    self.has_text(cx, id, text).unwrap_or_else(|| {
                        self.log.rewinds == 0
                            && self.shared.history.ids.contains(
                                &cx.db,
                                self.chat,
                                cx.me().device,
                                id,
                            )
                    })
                });
                let is_unread = !saved && cx.removed();
                self.settled(
                    cx,
                    id,
                    if is_unread { Finding::Unknowable } else { Finding::of(saved) },
                );
            }
        }
    }

    /// Asks the store to admit no copy of the unconfirmed sends any more.
    pub(super) fn cancel_attempts(&mut self, cx: &mut Ctx) {
        if self.unsettled.is_empty() {
            *self.unsettled = Unsettled::default();
        } else if let Some(noted) =
            self.unsettled.uncancelled.values().map(|note| note.attempt).max()
            && !self.unsettled.asking
            && self.alarm.is_due(cx, self.unsettled.retry.due_ms)
        {
            self.unsettled.asking = true;
            let attempt = noted.max(self.log.attempt).saturating_add(1);
            calls::call(
                cx,
                self.log,
                Purpose::CancelAttempts,
                Request::CancelAttempts { chat: self.chat, attempt },
            );
        }
    }

    pub fn on_cancelled(&mut self, cx: &mut Ctx, answer: Result<Answer, Lost>) {
        self.unsettled.asking = false;
        self.unsettled.retry.back_off(cx, 1, MAX_RETRY_MS);
        let Ok(Answer::Chat(state)) = answer else { return };
        self.settle_ended(cx, &state);
        self.take_state(&state);
        self.outbox.new_round();
    }

    /// Settles the sends whose attempts have ended, as far as the store's latest ids tell.
    pub fn settle_ended(
        &mut self,
        cx: &mut Ctx,
        ChatState { tip, attempt, recent, skipped_at_ms, .. }: &ChatState,
    ) {
        let ended = self.unsettled.uncancelled.extract_if(.., |_, note| note.attempt < *attempt);
        let forgotten_n = tip.n.saturating_sub(recent.len() as u64);
        for (id, note) in ended.collect::<Vec<_>>() {
            // A device that is out can't read its chain, but the store may have listed all of it.
            let is_ruled_out = |former| {
                cx.removed() && forgotten_n == 0 && recent.iter().all(|(it, _)| *it != former)
            };
            let has_one_id = note.former.is_none_or(is_ruled_out);
            let found = recent.iter().find(|(other, _)| *other == id);
            let may_be_rolled_back = skipped_at_ms.is_some_and(|at_ms| note.may_precede(cx, at_ms));
            if may_be_rolled_back && found.is_none() && !note.is_change {
                cx.db.put(Table::Unknowable.of(self.chat).bytes(&id.0), &());
            }
            match found {
                _ if note.is_change => cx.db.delete(key(self.chat, id)),
                Some((_, saved)) => self.settle_saved(cx, id, saved),
                // The store has lost the entry before it.
                None if tip.n < note.after_n => self.settled(cx, id, Finding::Unknowable),
                None if forgotten_n <= note.after_n && has_one_id => {
                    self.settled(cx, id, Finding::Absent)
                }
                // A longer list follows.
                None if cx.removed() && forgotten_n > 0 => {
                    self.unsettled.uncancelled.insert(id, note);
                }
                None => self.unsettled.cancelled.push(id),
            }
        }
    }

    /// The store saved an entry whose job has ended.
    pub(super) fn on_late_save(&mut self, cx: &mut Ctx, id: MessageId, saved: Saved) {
        self.log.learn_tip(saved.tip);
        match self.unsettled.uncancelled.remove(&id) {
            Some(Note { is_change: true, .. }) => cx.db.delete(key(self.chat, id)),
            Some(_) => self.settle_saved(cx, id, &saved),
            None => {}
        }
        let is_read = self.log.has_read(saved.seq) && self.log.head >= saved.seq;
        if !is_read && cx.online() {
            calls::open(cx, self.log, false);
        }
    }

    fn settle_saved(&mut self, cx: &mut Ctx, id: MessageId, saved: &Saved) {
        self.remember_saved(cx, saved, None);
        // Its absence from the chain says nothing until the log has been read this far.
        self.log.reach(saved.seq, 0);
        let note = cx.db.get::<Note>(&key(self.chat, id));
        let (text, copies) = note.map(|note| (note.text, note.copies)).unwrap_or_default();
        match self.has_text(cx, id, text) {
            None if text.is_some() && !(cx.removed() && copies.contains(&saved.tip.hash)) => {
                self.unsettled.cancelled.push(id)
            }
            is_same => self.settled(cx, id, Finding::of(is_same.unwrap_or(true))),
        }
    }

    /// Whether the message under `id` says `text`, once it has been read back.
    fn has_text(&self, cx: &Ctx, id: MessageId, text: Option<TextDigest>) -> Option<bool> {
        let known = OwnText::load(&cx.db, self.log, id).filter(|known| known.is_in(self.log))?;
        Some(text.is_none_or(|text| known.digest == Some(text)))
    }

    /// Whether the store may have saved the message `id`, shown it, and lost it since.
    fn may_be_lost(&self, cx: &Ctx, id: MessageId) -> bool {
        let Some(Note { text, losses: (restores, rollbacks), .. }) = cx.db.get(&key(self.chat, id))
        else {
            return false;
        };
        match OwnText::load(&cx.db, self.log, id) {
            Some(known) => text.is_none() || known.digest == text,
            None => {
                restores < cx.restores()
                    || rollbacks < self.log.losses()
                    || is_unknowable(&cx.db, self.chat, id)
            }
        }
    }

    fn settled(&self, cx: &mut Ctx, id: MessageId, finding: Finding) {
        let saved = finding == Finding::Saved;
        let status = match finding {
            Finding::Saved => SendStatus::Saved,
            Finding::Absent if !self.may_be_lost(cx, id) => too_late(),
            Finding::Absent | Finding::Unknowable => {
                cx.db.put(Table::Unknowable.of(self.chat).bytes(&id.0), &());
                SendStatus::Unconfirmed
            }
        };
        let (chat, repeat) = (self.chat, self.outbox.jobs.iter().find(|job| job.id == id));
        if repeat.is_none_or(|job| job.noted.is_none()) {
            cx.db.delete(key(chat, id));
        }
        // A repeat under the same id may yet be saved, and has the last word.
        if saved || repeat.is_none() {
            keep(&mut cx.db, chat, id, &status);
        }
        cx.emit(Event::Chat(ChatEvent::Settled { id, chat, status }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_of_0_2_0_open() {
        use crate::legacy::v1_rows::assert_opens;
        assert_opens::<Note>(
            Table::Unsettled as u8,
            (ChatId([1; 16]), MessageId([2; 16]), 3u32, 4u64),
        );
    }
}
