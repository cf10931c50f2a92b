//! Takes others' signals in the conversations that the app has asked about, and believes only what it can check.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_identity::{AccountId, DeviceId, MAX_MEMBERS};
use lanternpost_wire::{
    Answer, ChatId, ERA_SHIFT, MAX_SIGNAL_MEMBERS, MAX_WATCHED_CHATS, Request, Signal,
    TYPING_GAP_MS,
};

use super::PLACE;
use crate::api::chat::{Activity, ChatEvent, ChatReply, MessageReceipt};
use crate::calls::Tag;
use crate::chat::calls;
use crate::chat::common::facts::{self, AuthorStatus};
use crate::chat::common::tables::Table;
use crate::chat::common::timing::Alarm;
use crate::chat::conversation::Conversation;
use crate::chat::history;
use crate::chat::keys::generation;
use crate::chat::keys::statement::{Anchor, Statement};
use crate::chat::schedule::Scheduler;
use crate::{CommandId, Ctx, Event, Lost, Reply};

const TYPING_LAPSES_MS: u64 = TYPING_GAP_MS * 3 / 2;
/// How long after a question has failed the app is prompted to ask again.
const RETRY_MS: u64 = 5_000;
/// The most stretches that are kept for one account. The oldest go.
const MAX_STRETCHES: usize = 8;
/// After so many later messages, no one is still shown as typing.
const LATER_MESSAGES: usize = 32;

#[derive(Clone, Copy, Default, PartialEq)]
enum Question {
    #[default]
    Unasked,
    /// To be asked once the device is online.
    Wanted,
    Open(u64),
    Answered,
    Failed {
        retry_ms: u64,
    },
}

#[derive(Default)]
struct Watch {
    chat: ChatId,
    question: Question,
    /// The commands that wait for the answer, with their deadlines.
    callers: Vec<(CommandId, u64)>,
    /// Signals that name a device, a key or a message that has yet to come, each with when it came.
    unchecked: BTreeMap<(DeviceId, bool), (Signal, u64)>,
    /// The accounts whose facts have been asked for.
    awaited: BTreeSet<AccountId>,
    /// How far the conversation had come when those were last looked at.
    checked_at: Option<(u64, u64, bool)>,
    /// Until when each account is typing, and after which `seq`.
    typing: BTreeMap<AccountId, (u64, u64)>,
    has_news: bool,
}

#[derive(Default)]
pub struct Hearing {
    /// In the order of their last questions, as the node has them.
    watches: Vec<Watch>,
    questions: u64,
}

impl Hearing {
    /// With a deadline, the command waits for a new answer from the cluster.
    pub fn ask(&mut self, cx: &Ctx, chat: ChatId, id: CommandId, deadline_ms: Option<u64>) {
        let known = self.watches.iter().position(|it| it.chat == chat);
        let mut watch =
            known.map_or(Watch { chat, ..Watch::default() }, |at| self.watches.remove(at));
        watch.callers.push((id, deadline_ms.unwrap_or(cx.now_ms)));
        let asks = deadline_ms.is_some() || watch.question == Question::Unasked;
        if asks {
            watch.question = Question::Wanted;
        }
        self.watches.insert(known.filter(|_| !asks).unwrap_or(self.watches.len()), watch);
    }

    /// Pushes may have been missed. Nothing is asked again until the app shows that it is still looking.
    pub fn on_interruption(&mut self) {
        for watch in self.watches.iter_mut().filter(|it| it.question == Question::Answered) {
            (watch.question, watch.has_news) = (Question::Unasked, true);
        }
    }

    pub fn on_journal(&mut self, account: AccountId) {
        for watch in &mut self.watches {
            watch.awaited.remove(&account);
            watch.checked_at = None;
        }
    }

    pub fn on_push(&mut self, cx: &mut Ctx, signal: Signal) {
        if let Some(watch) = self.watches.iter_mut().find(|it| it.chat == signal.chat) {
            watch.take(cx, signal);
        }
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Ctx,
        chat: ChatId,
        number: u64,
        answer: Result<Answer, Lost>,
    ) {
        let is_it = |it: &&mut Watch| (it.chat, it.question) == (chat, Question::Open(number));
        let Some(watch) = self.watches.iter_mut().find(is_it) else { return };
        watch.has_news = true;
        watch.question = match answer {
            Ok(Answer::Signals(all)) => {
                all.into_iter().filter(|it| it.chat == chat).for_each(|it| watch.take(cx, it));
                Question::Answered
            }
            Err(Lost::Link) => Question::Wanted,
            _ if calls::denial(&answer).is_some() => Question::Answered,
            _ => Question::Failed { retry_ms: cx.now_ms + RETRY_MS },
        };
    }

    pub fn step(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler, alarm: &mut Alarm) {
        for watch in &mut self.watches {
            if watch.question == Question::Wanted && cx.online() {
                self.questions += 1;
                let (chat, number) = (watch.chat, self.questions);
                cx.request(Tag::WatchSignals { chat, number }, Request::WatchSignals(chat));
                watch.question = Question::Open(number);
            }
            watch.step(cx, scheduler, alarm);
        }
        while self.watches.len() > MAX_WATCHED_CHATS && self.watches[0].callers.is_empty() {
            self.watches.remove(0);
        }
    }
}

impl Watch {
    fn take(&mut self, cx: &mut Ctx, signal: Signal) {
        if self.unchecked.len() >= 2 * MAX_SIGNAL_MEMBERS * MAX_MEMBERS {
            return;
        }
        if facts::device_status(cx, signal.account, signal.device) == AuthorStatus::Unknown
            && self.awaited.insert(signal.account)
        {
            cx.want_facts(signal.account);
        }
        self.unchecked.insert((signal.device, signal.is_receipt), (signal, cx.now_ms));
        self.checked_at = None;
    }

    fn step(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler, alarm: &mut Alarm) {
        if matches!(self.question, Question::Failed { retry_ms } if alarm.is_due(cx, retry_ms)) {
            (self.question, self.has_news) = (Question::Unasked, true);
        }
        let typists = Vec::from_iter(self.typing.keys().copied());
        if !(self.unchecked.is_empty() && self.typing.is_empty()) {
            self.check(cx, scheduler.get(&cx.db, self.chat));
        }
        self.typing.retain(|_, (until_ms, _)| cx.online() && !alarm.is_due(cx, *until_ms));
        if std::mem::take(&mut self.has_news) || !self.typing.keys().eq(&typists) {
            cx.emit(Event::Chat(ChatEvent::Activity(self.chat)));
        }
        let is_open = matches!(self.question, Question::Wanted | Question::Open(_))
            || !self.awaited.is_empty();
        for (id, deadline_ms) in std::mem::take(&mut self.callers) {
            if is_open && !cx.removed() && !alarm.is_due(cx, deadline_ms) {
                self.callers.push((id, deadline_ms));
                continue;
            }
            let activity = Activity {
                receipts: cx.db.get(&Table::Receipts.of(self.chat)).unwrap_or_default(),
                typing: self.typing.keys().copied().collect(),
                is_current: self.question == Question::Answered,
            };
            cx.reply(id, Ok(Reply::Chat(ChatReply::Activity(activity))));
        }
    }

    fn check(&mut self, cx: &mut Ctx, it: &Conversation) {
        let now = (it.log.last_message, it.members.roster.generation, it.holds.is_empty());
        if self.checked_at.replace(now) == Some(now) {
            return;
        }
        let mut unchecked = std::mem::take(&mut self.unchecked);
        unchecked.retain(|_, (signal, came_ms)| self.accept(cx, it, signal, *came_ms).is_none());
        self.unchecked = unchecked;
        self.typing.retain(|account, (_, after)| {
            let later = history::after(cx, it.chat, *after, LATER_MESSAGES);
            later.len() < LATER_MESSAGES && later.iter().all(|it| it.account != *account)
        });
    }

    /// `None` if it can't be believed, or not yet.
    fn accept(
        &mut self,
        cx: &mut Ctx,
        it: &Conversation,
        signal: &Signal,
        came_ms: u64,
    ) -> Option<()> {
        let &Signal { account, device, generation, .. } = signal;
        let is_member = account != cx.me().account
            && it.members.roster.had_seat(&account, generation)
            && facts::device_status(cx, account, device) == AuthorStatus::Member;
        let key = is_member.then(|| generation::open(cx, it.keys.channel(generation)))?.ok()?;
        let rollbacks = it.log.last_message & !PLACE;
        match Statement::open(signal, &key)? {
            Statement::Typing { is_typing: false, .. } => drop(self.typing.remove(&account)),
            Statement::Typing { after, .. } => {
                self.typing.insert(account, (came_ms + TYPING_LAPSES_MS, rollbacks | after));
            }
            Statement::Receipt { first, delivered, read } => {
                let mut find = |Anchor { seq, id }| {
                    let seq = rollbacks | seq & PLACE;
                    let found = history::before(cx, it.chat, seq + 1, 1).pop()?;
                    ((found.seq, found.id) == (seq, id)).then_some(seq)
                };
                let (delivered, read) = (find(delivered)?, read.map_or(Some(0), find)?);
                // This device may hold messages that the cluster has lost, and the other never had.
                let first = (rollbacks | first & PLACE).max(delivered >> ERA_SHIFT << ERA_SHIFT);
                let skipped = Some(rollbacks | it.log.skipped_to).filter(|it| *it < delivered);
                let first = first.max(skipped.filter(|it| it & PLACE > 0).map_or(0, |it| it + 1));
                let read = if read < first { 0 } else { read.min(delivered) };
                self.has_news |=
                    keep(cx, it.chat, MessageReceipt { account, first, delivered, read });
            }
        }
        Some(())
    }
}

/// Adds a receipt to those that are stored, and says whether it told anything new.
fn keep(cx: &mut Ctx, chat: ChatId, mut new: MessageReceipt) -> bool {
    let key = Table::Receipts.of(chat);
    let mut all: Vec<MessageReceipt> = cx.db.get(&key).unwrap_or_default();
    match all.binary_search_by_key(&(new.account, new.first), |it| (it.account, it.first)) {
        Ok(at) => {
            (new.delivered, new.read) =
                (new.delivered.max(all[at].delivered), new.read.max(all[at].read));
            if std::mem::replace(&mut all[at], new) == new {
                return false;
            }
        }
        Err(at) => all.insert(at, new),
    }
    let oldest = all.partition_point(|it| it.account < new.account);
    if all.get(oldest + MAX_STRETCHES).is_some_and(|it| it.account == new.account) {
        all.remove(oldest);
    }
    cx.db.put(key, &all);
    true
}
