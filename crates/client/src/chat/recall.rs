//! Finding the messages that this device sent and has no marks for, before it sends more (D5).
//!
//! A folder that was put back from a copy can't tell by itself. So after a start, a message waits
//! until each conversation that is behind has been read, or the store has named the device's latest
//! message there. Only a backlog that hides a forgotten message has to be read first.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_wire::{Answer, ChatId, Request};

use super::chain::ChainId;
use super::held::Waiter;
use super::log::Lane;
use super::tables::Table;
use super::timing::Retry;
use super::{Chats, Tag};
use crate::{Ctx, Lost};

/// A backlog that is this short has so long to be read, which saves asking about it.
const SHORT_ENTRIES: u64 = 1024;
const SHORT_MS: u64 = 100;
/// How long messages wait for an answer, from a shard that may be out of reach.
const ANSWER_MS: u64 = 500;
/// The same, once marks are known to be missing.
const MISSING_MS: u64 = 5_000;
const MAX_RETRY_MS: u64 = 2_000;

#[derive(Default)]
pub(super) struct Recall {
    /// Whether messages may be sealed.
    pub allows_sending: bool,
    /// Whether they wait for a backlog to be read.
    pub needs_backlog: bool,
    /// Whether no mark can be missing any more.
    is_over: bool,
    /// When a restore was noticed, or the device started, if its marks are not all back yet.
    lost_ms: Option<u64>,
    questions: BTreeMap<ChatId, Question>,
    /// When a question was last answered, or first put.
    heard_ms: u64,
    /// The shortest that the backlog has been since a forgotten message was found, and when.
    progress: Option<(u64, u64)>,
}

/// Where this device's latest message in one conversation is.
#[derive(Default)]
struct Question {
    is_open: bool,
    retry: Retry,
    /// The place, which is 0 if the device has read that message.
    answer: Option<u64>,
}

impl Recall {
    pub fn load(cx: &Ctx) -> Self {
        let lost_ms = cx.db.get(&Table::MarksLost.key()).map(|()| cx.now_ms);
        Self { lost_ms, ..Self::default() }
    }

    /// For a store that has lost data, whose places may not mean what they did.
    pub fn after_loss(cx: &mut Ctx) -> Self {
        cx.db.put(Table::MarksLost.key(), &());
        Self::load(cx)
    }
}

impl Chats {
    /// Decides whether messages may be sealed.
    pub(super) fn recall(&mut self, cx: &mut Ctx) {
        match self.recall.lost_ms {
            _ if self.recall.is_over || !cx.online() => {}
            Some(lost_ms) => self.recall_after_loss(cx, lost_ms),
            None => self.recall_after_start(cx),
        }
    }

    /// The device has no marks at all, and reads a backlog of any length.
    fn recall_after_loss(&mut self, cx: &mut Ctx, lost_ms: u64) {
        let bounded =
            |chat: &&ChatId| self.logs.get(**chat).is_some_and(|it| it.boundary.is_some());
        let unread = self.unread(self.fetches.keys().filter(bounded), &[Lane::Live]);
        let is_read = unread == 0 && self.held.is_quiet();
        if is_read && self.sync.is_done() {
            cx.db.delete(Table::MarksLost.key());
            return self.end_recall();
        }
        let due_ms = lost_ms.max(self.online_ms) + MISSING_MS;
        self.recall.allows_sending |= is_read && self.alarm.is_due(cx, due_ms);
        self.recall.needs_backlog = !self.recall.allows_sending;
    }

    fn recall_after_start(&mut self, cx: &mut Ctx) {
        let behind = self.behind(cx);
        let unread = self.unread(behind.iter(), &[Lane::Live, Lane::Backfill]);
        let (mut unanswered, mut has_forgotten) = (Vec::new(), false);
        for chat in behind {
            match self.recall.questions.get(&chat).and_then(|question| question.answer) {
                Some(seq) => has_forgotten |= !self.is_marked(cx, chat, seq),
                None => unanswered.push(chat),
            }
        }
        if self.sync.is_done() && unanswered.is_empty() && !has_forgotten {
            return self.end_recall();
        }
        let mut jobs = self.outboxes.values().flat_map(|outbox| &outbox.jobs);
        if !jobs.any(|job| job.is_message()) {
            self.recall.allows_sending = false;
            return;
        }
        let reads_on = !unanswered.is_empty()
            && unread <= SHORT_ENTRIES
            && !self.alarm.is_due(cx, self.online_ms + SHORT_MS);
        let mut due_ms = if self.sync.is_done() { 0 } else { self.online_ms + ANSWER_MS };
        if !reads_on && !unanswered.is_empty() {
            unanswered.into_iter().for_each(|chat| self.ask_latest(cx, chat));
            due_ms = self.recall.heard_ms.max(self.online_ms) + ANSWER_MS;
        }
        if has_forgotten {
            self.recall.progress.take_if(|(least, _)| unread < *least);
            let (_, since_ms) = *self.recall.progress.get_or_insert((unread, cx.now_ms));
            due_ms = due_ms.max(since_ms.max(self.online_ms) + MISSING_MS);
        }
        self.recall.needs_backlog = reads_on || has_forgotten;
        self.recall.allows_sending = !reads_on && self.alarm.is_due(cx, due_ms);
    }

    fn end_recall(&mut self) {
        self.recall = Recall { allows_sending: true, is_over: true, ..Recall::default() };
    }

    /// The conversations that may have entries of this device's that it has not accepted.
    fn behind(&self, cx: &Ctx) -> BTreeSet<ChatId> {
        let is_unread = |chat: &ChatId| self.logs.get(*chat).is_some_and(|it| !it.is_caught_up());
        let held = self.held.all.keys().filter_map(|waiter| match waiter {
            Waiter::Chain(id) if id.device == cx.me().device => Some(id.chat),
            _ => None,
        });
        self.fetches.keys().copied().filter(is_unread).chain(held).collect()
    }

    fn unread<'a>(&self, chats: impl Iterator<Item = &'a ChatId>, lanes: &[Lane]) -> u64 {
        let logs = chats.filter_map(|&chat| self.logs.get(chat));
        let spans = logs.flat_map(|log| lanes.iter().map(|&lane| log.unread(lane)));
        spans.map(|(from, to)| to.saturating_sub(from)).fold(0, u64::saturating_add)
    }

    /// Whether the message at `seq` has its mark, or may have lost it to later ones.
    fn is_marked(&mut self, cx: &Ctx, chat: ChatId, seq: u64) -> bool {
        seq <= self.marks.latest(&cx.db, chat).unwrap_or(0)
            || self.marks.is_full(&cx.db) && self.logs.get(chat).is_some_and(|it| it.is_old(seq))
    }

    fn ask_latest(&mut self, cx: &mut Ctx, chat: ChatId) {
        let question = self.recall.questions.entry(chat).or_insert_with(|| {
            self.recall.heard_ms = cx.now_ms;
            Question::default()
        });
        if !question.is_open && self.alarm.is_due(cx, question.retry.due_ms) {
            question.is_open = true;
            let device = cx.me().device;
            let own = self.chains.get(&cx.db, ChainId::live(chat, device));
            let after_n = if own.anchor.is_some() { 0 } else { own.tip.n };
            cx.request(Tag::Latest(chat), Request::Proof { chat, device, after_n });
        }
    }

    pub(super) fn on_latest(&mut self, cx: &mut Ctx, chat: ChatId, answer: Result<Answer, Lost>) {
        let Some(question) = self.recall.questions.get_mut(&chat) else { return };
        question.is_open = false;
        question.answer = Some(match &answer {
            Ok(Answer::Proof(proof)) => proof.cut.as_ref().map_or(0, |message| message.seq),
            _ if super::denial(&answer).is_some() => 0,
            _ => return question.retry.back_off(cx, 1, MAX_RETRY_MS),
        });
        self.recall.heard_ms = cx.now_ms;
    }
}
