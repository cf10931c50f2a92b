//! Finding out how an unconfirmed send ended, even after a crash (D6).
//!
//! Before a message first leaves, the vault notes its id. The note goes once the outcome of
//! every copy is certain. To settle, the device fences, after which no copy can be admitted, and
//! then looks for the id in its own chain.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_wire::limits::PIPELINE_WINDOW;
use lanternpost_wire::{Answer, ChatId, ChatState, MessageId, Position, Request, Saved};
use serde::{Deserialize, Serialize};

use super::job::Job;
use super::log::Log;
use super::tables::Table;
use super::timing::Retry;
use super::{ChatEvent, Chats, SendStatus, Sent, Tag};
use crate::storage::{Db, Key};
use crate::{Ctx, Event, Lost};

const MAX_RETRY_MS: u64 = 2_000;
/// Several conversations' worth of full pipelines.
const MAX_TOLD_REFUSED: usize = 4 * PIPELINE_WINDOW;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Note {
    chat: ChatId,
    id: MessageId,
    /// No copy has a higher attempt number.
    attempt: u32,
    /// Every copy has a higher `n`.
    after_n: u64,
}

/// One conversation's unconfirmed sends.
#[derive(Default)]
pub(super) struct Settling {
    unfenced: BTreeMap<MessageId, Note>,
    /// Fenced, and older than the ids that the store remembers: the chain itself will tell.
    fenced: Vec<MessageId>,
    asking: bool,
    retry: Retry,
}

impl Settling {
    pub fn start_over(&mut self) {
        self.unfenced.values_mut().for_each(|note| note.after_n = 0);
    }
}

fn key(chat: ChatId, id: MessageId) -> Key {
    Table::Unsettled.of(chat).bytes(&id.0)
}

/// Notes that a copy of `id` is about to leave.
pub(super) fn note(db: &mut Db, log: &Log, id: MessageId, is_noted: bool) {
    let earlier = is_noted.then(|| db.get::<Note>(&key(log.chat, id))).flatten();
    let after_n = earlier.map_or(log.tip.n, |note| note.after_n.min(log.tip.n));
    db.put(key(log.chat, id), &Note { chat: log.chat, id, attempt: log.attempt, after_n });
}

/// The sends that a crash left open.
pub(super) fn load(db: &Db) -> BTreeMap<ChatId, Settling> {
    let mut all = BTreeMap::<_, Settling>::new();
    for note in Table::Unsettled.all::<Note>(db) {
        all.entry(note.chat).or_default().unfenced.insert(note.id, note);
    }
    all
}

/// Forgets how an earlier send under `id` ended, since a later one has its own answer.
pub(super) fn supersede(db: &mut Db, chat: ChatId, id: MessageId) {
    let key = Table::Settled.of(chat).bytes(&id.0);
    if db.get::<()>(&key).is_some() {
        db.delete(key);
    }
}

/// Takes back the refusal of an earlier send under `id`, which no one has read yet.
pub(super) fn reopen(db: &mut Db, chat: ChatId, id: MessageId) {
    let key = Table::Settled.of(chat).bytes(&id.0);
    if db.get::<Sent>(&key).is_some_and(|sent| sent.status != SendStatus::Saved) {
        db.delete(key);
    }
}

/// Drops the ends that have been told, but not a later one under the same id.
pub(super) fn forget(db: &mut Db, told: &[Sent]) {
    for sent in told {
        let key = Table::Settled.of(sent.chat).bytes(&sent.id.0);
        if db.get::<Sent>(&key).as_ref() == Some(sent) {
            db.delete(key);
        }
    }
}

impl Chats {
    pub(super) fn take_settled(&mut self, db: &mut Db) -> Vec<Sent> {
        let settled = self.tell_settled(db);
        Table::Settled.clear(db);
        settled
    }

    pub(super) fn tell_settled(&mut self, db: &Db) -> Vec<Sent> {
        let settled: Vec<Sent> = Table::Settled.all(db);
        let refused = settled.iter().filter(|sent| sent.status != SendStatus::Saved);
        let ids: BTreeSet<_> = refused.clone().map(|sent| sent.id).collect();
        self.told_refused.retain(|sent| !ids.contains(&sent.id));
        self.told_refused.extend(refused.cloned());
        self.told_refused.drain(..self.told_refused.len().saturating_sub(MAX_TOLD_REFUSED));
        settled
    }

    /// A noted message has left its outbox.
    pub(super) fn close_note(
        &mut self,
        cx: &mut Ctx,
        chat: ChatId,
        id: MessageId,
        unconfirmed: bool,
    ) {
        if !unconfirmed {
            cx.db.delete(key(chat, id));
        } else if let Some(note) = cx.db.get(&key(chat, id)) {
            self.settling.entry(chat).or_default().unfenced.insert(id, note);
        }
    }

    /// Drops the note on a message all of whose copies were turned down, though it may be sent
    /// again. Whoever opens the device next would otherwise need a majority to refuse it.
    pub(super) fn clear_doubt(&mut self, cx: &mut Ctx, chat: ChatId, job: &mut Job) {
        if !job.is_in_doubt() && !self.is_settling(chat, job.id) && job.noted.take().is_some() {
            cx.db.delete(key(chat, job.id));
        }
    }

    /// As [`clear_doubt`](Self::clear_doubt), for every queued message.
    pub(super) fn clear_doubts(&mut self, cx: &mut Ctx) {
        let mut outboxes = std::mem::take(&mut self.outboxes);
        for (&chat, outbox) in &mut outboxes {
            outbox.jobs.iter_mut().for_each(|job| self.clear_doubt(cx, chat, job));
        }
        self.outboxes = outboxes;
    }

    /// Puts a queued message in doubt if the vault knows of a save that history lacks. That save
    /// ended a note, and may have been this message's.
    pub(super) fn doubt_if_forgotten(&mut self, cx: &mut Ctx, chat: ChatId, id: MessageId) {
        let Some(seq) = self.marks.latest(&cx.db, chat) else { return };
        let found = super::history::after(cx, chat, seq.saturating_sub(1), 1);
        if found.first().is_some_and(|message| message.seq == seq) || self.is_settling(chat, id) {
            return;
        }
        let attempt = self.logs.edit(chat).attempt;
        if let Some(job) = self.outbox(chat).jobs.iter_mut().rfind(|job| job.id == id) {
            (job.maybe, job.noted) = (true, Some(attempt));
            cx.db.put(key(chat, id), &Note { chat, id, attempt, after_n: 0 });
        }
    }

    /// Nothing more is sent in a conversation until its fence is in place, so that an unconfirmed
    /// message can only come before later ones.
    pub(super) fn is_fencing(&self, chat: ChatId) -> bool {
        self.settling.get(&chat).is_some_and(|it| it.asking || !it.unfenced.is_empty())
    }

    pub(crate) fn is_settling(&self, chat: ChatId, id: MessageId) -> bool {
        self.settling
            .get(&chat)
            .is_some_and(|it| it.unfenced.contains_key(&id) || it.fenced.contains(&id))
    }

    pub(super) fn unsettled(&self) -> Vec<Sent> {
        let of_chat = self.settling.iter().flat_map(|(&chat, settling)| {
            let ids = settling.unfenced.keys().chain(&settling.fenced);
            ids.map(move |&id| Sent { id, chat, status: SendStatus::Unconfirmed })
        });
        of_chat.collect()
    }

    pub(super) fn settle_all(&mut self, cx: &mut Ctx) {
        for chat in self.settling.keys().copied().collect::<Vec<_>>() {
            let has_read = self.has_read_own_chain(cx, chat);
            let Some(settling) = self.settling.get_mut(&chat).filter(|it| !it.asking) else {
                continue;
            };
            let fenced = if has_read { std::mem::take(&mut settling.fenced) } else { Vec::new() };
            if let Some(noted) = settling.unfenced.values().map(|note| note.attempt).max() {
                if self.alarm.is_due(cx, settling.retry.due_ms) {
                    settling.asking = true;
                    let attempt = noted.max(self.logs.edit(chat).attempt).saturating_add(1);
                    cx.request(Tag::Fence(chat), Request::Fence { chat, attempt });
                }
            } else if settling.fenced.is_empty() {
                self.settling.remove(&chat);
            }
            for id in fenced {
                let saved = self.history.ids.contains(&cx.db, chat, cx.me().device, id);
                self.settled(cx, chat, id, saved);
            }
        }
    }

    pub(super) fn on_fence(&mut self, cx: &mut Ctx, chat: ChatId, answer: Result<Answer, Lost>) {
        let Some(settling) = self.settling.get_mut(&chat) else { return };
        settling.asking = false;
        settling.retry.back_off(cx, 1, MAX_RETRY_MS);
        let Ok(Answer::Chat(state)) = answer else { return };
        let ChatState { tip, attempt, recent, .. } = &*state;
        let ended: Vec<_> =
            settling.unfenced.extract_if(.., |_, note| note.attempt < *attempt).collect();
        let forgotten_n = tip.n.saturating_sub(recent.len() as u64);
        for (id, note) in ended {
            match recent.iter().find(|(other, _)| *other == id) {
                Some((_, saved)) => self.settle_saved(cx, chat, id, saved),
                None if forgotten_n <= note.after_n => self.settled(cx, chat, id, false),
                None => self.settling.entry(chat).or_default().fenced.push(id),
            }
        }
        self.take_state(cx, chat, &state);
        self.outboxes.get_mut(&chat).into_iter().for_each(|outbox| outbox.new_round());
    }

    /// The store saved an entry whose job has ended.
    pub(super) fn on_late_save(&mut self, cx: &mut Ctx, chat: ChatId, id: MessageId, saved: Saved) {
        let log = self.logs.edit(chat);
        log.learn_tip(saved.tip);
        let is_read = log.has_read(saved.seq) && log.head >= saved.seq;
        if self.settling.get_mut(&chat).is_some_and(|it| it.unfenced.remove(&id).is_some()) {
            self.settle_saved(cx, chat, id, &saved);
        }
        if !is_read && cx.online() {
            self.ask_head(cx, chat);
        }
    }

    fn settle_saved(&mut self, cx: &mut Ctx, chat: ChatId, id: MessageId, saved: &Saved) {
        let roster = self.rosters.get(&cx.db, chat);
        self.marks.saved(cx, roster, Position { chat, seq: saved.seq }, None);
        self.settled(cx, chat, id, true);
    }

    fn settled(&self, cx: &mut Ctx, chat: ChatId, id: MessageId, saved: bool) {
        let status = match saved {
            true => SendStatus::Saved,
            false => SendStatus::Refused("it was not saved before its deadline".to_owned()),
        };
        let mut jobs = self.outboxes.get(&chat).into_iter().flat_map(|outbox| &outbox.jobs);
        let repeat = jobs.find(|job| job.id == id);
        if repeat.is_none_or(|job| job.noted.is_none()) {
            cx.db.delete(key(chat, id));
        }
        // A repeat under the same id may yet be saved, and has the last word.
        if saved || repeat.is_none() {
            let sent = Sent { id, chat, status: status.clone() };
            cx.db.put(Table::Settled.of(chat).bytes(&id.0), &sent);
        }
        cx.emit(Event::Chat(ChatEvent::Settled { id, chat, status }));
    }
}
