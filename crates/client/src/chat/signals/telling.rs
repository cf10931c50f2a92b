//! Sends this device's receipts, and word of its typing.

use std::collections::BTreeMap;

use lanternpost_wire::{
    Answer, ChatId, Failure, MAX_SIGNAL_MEMBERS, MAX_SIGNALS, Request, Signal, TYPING_GAP_MS,
};

use super::PLACE;
use crate::api::chat::{ChatReply, Message};
use crate::calls::Tag;
use crate::chat::commands::received::received;
use crate::chat::common::tables::Table;
use crate::chat::common::timing::{Alarm, Retry};
use crate::chat::history;
use crate::chat::keys::statement::{Anchor, Statement};
use crate::chat::schedule::Scheduler;
use crate::chat::sending::compose::Stop;
use crate::{CommandId, Ctx, Lost, Reply};

const MAX_RETRY_MS: u64 = 400;
/// How many of its own account's messages a receipt passes over, so that those cause no new one.
const OWN_MESSAGES: usize = 16;

#[derive(Clone, Copy)]
pub enum Subject {
    /// With the `seq` up to which the user has read.
    Receipt(u64),
    Typing(bool),
}

/// One command's signals.
struct Batch {
    deadline_ms: u64,
    retry: Retry,
    waiting: BTreeMap<ChatId, Subject>,
    sent: BTreeMap<ChatId, Statement>,
    shed: Vec<ChatId>,
}

#[derive(Default)]
pub struct Telling {
    batches: BTreeMap<CommandId, Batch>,
}

impl Telling {
    pub fn begin(&mut self, id: CommandId, deadline_ms: u64, waiting: BTreeMap<ChatId, Subject>) {
        let (retry, sent, shed) = Default::default();
        self.batches.insert(id, Batch { deadline_ms, retry, waiting, sent, shed });
    }

    pub fn step(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler, alarm: &mut Alarm) {
        for (command, mut batch) in std::mem::take(&mut self.batches) {
            if cx.online() && !batch.waiting.is_empty() && batch.retry.due_ms <= cx.now_ms {
                let blocked = scheduler.shared.blocked.clone();
                batch.waiting.retain(|chat, _| {
                    let roster = &scheduler.get(&cx.db, *chat).members.roster;
                    !blocked.iter().any(|it| roster.is_member(it))
                });
                send(cx, scheduler, command, &mut batch);
            }
            let is_over = batch.waiting.is_empty() && batch.sent.is_empty();
            if is_over || cx.removed() || alarm.is_due(cx, batch.deadline_ms) {
                batch.shed.extend(batch.waiting.keys().chain(batch.sent.keys()));
                cx.reply(command, Ok(Reply::Chat(ChatReply::Shed(batch.shed))));
                continue;
            }
            if !batch.waiting.is_empty() {
                alarm.is_due(cx, batch.retry.due_ms);
            }
            self.batches.insert(command, batch);
        }
    }

    pub fn on_answer(
        &mut self,
        cx: &mut Ctx,
        command: CommandId,
        chats: Vec<ChatId>,
        answer: &Result<Answer, Lost>,
    ) {
        let Some(batch) = self.batches.get_mut(&command) else { return };
        for chat in chats {
            match (batch.sent.remove(&chat), answer) {
                (Some(told), Ok(Answer::Shed(shed))) if !shed.contains(&chat) => {
                    if matches!(told, Statement::Receipt { .. }) {
                        cx.db.put(Table::OwnReceipts.of(chat), &told);
                    }
                }
                (_, Err(Lost::Failed(Failure::Denied(_)))) => {}
                _ => batch.shed.push(chat),
            }
        }
    }
}

fn send(cx: &mut Ctx, scheduler: &mut Scheduler, command: CommandId, batch: &mut Batch) {
    let mut signals = Vec::new();
    batch.waiting.retain(|&chat, subject| match compose(cx, scheduler, chat, *subject) {
        Ok((statement, signal)) => {
            batch.sent.insert(chat, statement);
            signals.push(signal);
            false
        }
        Err(stop) => matches!(stop, Stop::Wait | Stop::Rekey),
    });
    batch.retry.back_off(cx, 0, MAX_RETRY_MS);
    for part in signals.chunks(MAX_SIGNALS) {
        let chats = part.iter().map(|it| it.chat).collect();
        cx.request(Tag::Signals { command, chats }, Request::Signals(part.to_vec()));
    }
}

fn compose(
    cx: &mut Ctx,
    scheduler: &mut Scheduler,
    chat: ChatId,
    subject: Subject,
) -> Result<(Statement, Signal), Stop> {
    let knows_heads = scheduler.shared.listing.has_heard();
    let (me, it) = (cx.me().account, scheduler.get(&cx.db, chat));
    let (roster, n) = (&it.members.roster, it.log.tip.n);
    if !roster.is_member(&me)
        || !(2..=MAX_SIGNAL_MEMBERS).contains(&roster.member_count())
        || it.log.stop.is_some()
    {
        return Err(Stop::Needless);
    }
    if !(knows_heads && it.log.is_caught_up() && it.log.checkpoints.are_sure()) {
        return Err(Stop::Wait);
    }
    let statement = match subject {
        // It would leave out a message that waits a moment for its author's facts.
        Subject::Receipt(_) if it.holds.unhinted().any(|is_reported| !is_reported) => {
            return Err(Stop::Wait);
        }
        Subject::Receipt(read) => receipt(cx, scheduler, chat, read),
        Subject::Typing(is_typing) => {
            let said =
                cx.db.get::<(u64, u64)>(&Table::Typing.of(chat)).filter(|(_, then)| *then == n);
            let is_news = match said {
                Some((at_ms, _)) if is_typing => cx.now_ms.abs_diff(at_ms) >= TYPING_GAP_MS,
                // By then the word has lapsed.
                Some((at_ms, _)) => cx.now_ms.abs_diff(at_ms) < 2 * TYPING_GAP_MS,
                None => is_typing,
            };
            is_news.then_some(Statement::Typing { after: it.log.head, is_typing })
        }
    };
    let statement = statement.ok_or(Stop::Needless)?;
    let (key, channel) = scheduler.update(cx, chat, |cx, it, around| {
        (it.sender(around).signal_key(cx), it.keys.channel(it.members.roster.generation))
    });
    let (key, signing) = (key?, cx.me().signing.clone());
    match subject {
        Subject::Typing(true) => cx.db.put(Table::Typing.of(chat), &(cx.now_ms, n)),
        Subject::Typing(false) => cx.db.delete(Table::Typing.of(chat)),
        Subject::Receipt(_) => {}
    }
    Ok((statement, statement.seal((channel, &key), (me, &signing), &mut cx.rng)))
}

/// What this device can truly say that it has, unless it has said so already. That leaves out all from
/// before its account joined, up to a message that lacks its key, and from one that is held back.
fn receipt(cx: &mut Ctx, scheduler: &mut Scheduler, chat: ChatId, read: u64) -> Option<Statement> {
    let held = received(cx, scheduler, chat).held.into_iter().map(|(_, after)| after);
    let (me, it) = (cx.me().account, scheduler.get(&cx.db, chat));
    let joined = it.members.roster.joined_by(it.log.head)?;
    let (last, rollbacks) = (it.log.last_message, it.log.last_message & !PLACE);
    let locked = Table::Locked.all_of::<u64>(&cx.db, chat).into_iter().filter(|it| *it > rollbacks);
    let first = locked.map(|seq| (seq & PLACE) + 1).fold(joined, u64::max);
    let end = rollbacks | held.fold(last & PLACE, u64::min);

    let told = cx.db.get::<Statement>(&Table::OwnReceipts.of(chat));
    let mut anchor = |seq: u64| {
        let latest = history::before(cx, chat, seq + 1, OWN_MESSAGES);
        let theirs = latest.iter().rfind(|it| it.account != me);
        let Message { seq, id, .. } = *theirs.or(latest.get(OWN_MESSAGES - 1))?;
        (seq >= rollbacks | first).then_some(Anchor { seq: seq & PLACE, id })
    };
    let read_before = match told {
        Some(Statement::Receipt { read: Some(it), .. })
            if anchor(rollbacks | it.seq) == Some(it) =>
        {
            rollbacks | it.seq
        }
        _ => 0,
    };
    let (delivered, read) = (anchor(end)?, anchor(read.max(read_before).min(end)));
    Some(Statement::Receipt { first, delivered, read }).filter(|it| Some(*it) != told)
}
