//! Everything that a device does in conversations.
//!
//! A [`Conversation`](conversation::Conversation) owns all the state of one: its log, members,
//! keys, chains and outbox. [`Chats`] hands each event to the conversation that it concerns, and
//! gives a turn only to those that have work.
//!
//! A module uses only those above it in this table. The simulator's `tests/layers.rs` checks that.
//!
//! | Module | Job |
//! |---|---|
//! | `common` | Tables, timers, and questions to account journals |
//! | `listing` | Whether it is known where each conversation ends |
//! | `checkpoints` | Whether all that was seen of a log is one log |
//! | `log` | How far the store's log has been read |
//! | `history_checkpoints` | How much of a new device's history a fork has left |
//! | `chains` | Each sender's hash chain, its signatures, and its chain end |
//! | `wait`, `calls` | Why an entry waits, and why a call was made |
//! | `keys` | Key records, and opening their keys |
//! | `membership` | Verifying who is in |
//! | `repair` | Keys that do not open, and messages that a rewind would show late |
//! | `history`, `shared` | The messages held, and all else that conversations share |
//! | `receiving` | From entries to messages |
//! | `sending` | From jobs to saved entries |
//! | `conversation` | One conversation, made of those parts |
//! | `schedule` | Whose turn it is |
//! | `sync`, `commands` | Work that spans conversations, and what callers ask for |
//! | `signals` | Receipts and typing |
//! | `fuzzing` | A way in for a fuzz target |

mod calls;
mod chains;
mod checkpoints;
mod commands;
mod common;
mod conversation;
#[cfg(feature = "testing")]
pub(crate) mod fuzzing;
mod history;
pub(crate) mod history_checkpoints;
mod keys;
mod listing;
mod log;
mod membership;
mod receiving;
mod repair;
mod schedule;
mod sending;
mod shared;
mod signals;
mod sync;
mod wait;

use std::collections::BTreeMap;

use lanternpost_identity::AccountId;
use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_wire::{
    Answer, ChatId, ChatState, Denial, ERA_SHIFT, Failure, Limit, MessageId, MissingChainEnd,
    Stored,
};

pub(crate) use self::chains::signed::preverify;
pub use self::commands::preview::Preview;
use self::commands::{Commands, NameState, OpenCommand};
use self::common::timing::Alarm;
use self::common::watchers::Topic;
pub use self::keys::{cipher, statement};
use self::listing::Questions;
use self::schedule::Scheduler;
use self::schedule::agenda::Priority;
use self::schedule::namesakes::own_chat;
use self::signals::hearing::Hearing;
use self::signals::telling::{Subject, Telling};
use self::sync::ahead::Ahead;
use self::sync::changes::Heads;
use self::sync::early::EarlyQuestion;
use self::sync::one_chat::{Need, OneChat};
use self::sync::own_sends::FindOwnSends;
use self::sync::renewal::Renewal;
use crate::api::chat::{ChatCommand, ChatRef, SendStatus, Sent};
use crate::calls::Purpose;
pub(crate) use crate::calls::Tag;
use crate::catch_up::Progress;
use crate::signal::Boundary;
use crate::{CommandId, Ctx, Error, Lost};

/// How long after connecting no long read starts, for the sake of a send that was waiting.
const HEAD_START_MS: u64 = 150;
/// How long after connecting old history stands aside for a caller who waits. A cold send takes
/// several round trips, and each would wait for a batch of it.
const BACKFILL_YIELDS_MS: u64 = 1_000;

/// How long after pushes have resumed a send may wait to hear that its key has not been replaced meanwhile.
const KEYS_DOUBTED_MS: u64 = 10_000;

/// A device's conversations.
pub(crate) struct Chats {
    scheduler: Scheduler,
    heads: Heads,
    early: EarlyQuestion,
    ahead: Ahead,
    /// Those that callers want read to their ends.
    awaited: BTreeMap<ChatId, OneChat>,
    own_sends: FindOwnSends,
    renewal: Renewal,
    commands: Commands,
    telling: Telling,
    hearing: Hearing,
    /// When the device last connected.
    online_ms: u64,
    /// Until when a caller who has looked a name up is taken to be about to send.
    expects_send_until_ms: u64,
    /// Whether the conversations have been told that the device is shut out.
    is_shut_out: bool,
    alarm: Alarm,
}

impl Chats {
    pub(crate) fn open(cx: &mut Ctx) -> Self {
        let heads = Heads::load(&cx.db);
        Self {
            scheduler: Scheduler::open(cx, heads.baseline()),
            heads,
            early: EarlyQuestion::None,
            ahead: Ahead::default(),
            awaited: BTreeMap::new(),
            own_sends: FindOwnSends::default(),
            renewal: Renewal::default(),
            commands: Commands::default(),
            telling: Telling::default(),
            hearing: Hearing::default(),
            online_ms: 0,
            expects_send_until_ms: 0,
            is_shut_out: false,
            alarm: Alarm::default(),
        }
    }

    pub(crate) fn progress(&self) -> Progress {
        match self.is_caught_up() {
            true if self.scheduler.load().holding == 0 || broken(Rule::D8) => Progress::Shown,
            true => Progress::Holding,
            false => Progress::Reading,
        }
    }

    /// Whether all that the store had has been read, and then either shown or reported as held.
    pub(crate) fn is_caught_up(&self) -> bool {
        self.scheduler.shared.listing.is_complete()
            && self.heads.awaited_history_checkpoints == 0
            && self.scheduler.load().unfinished == 0
    }

    /// Whether the store has been offered every fact of a group that it has lost.
    pub(crate) fn has_given_back(&self) -> bool {
        self.is_caught_up() && self.scheduler.load().exchanging == 0
    }

    /// Whether it is known where history ends and new messages begin.
    pub(crate) fn has_boundary(&self) -> bool {
        self.heads.knows_boundary
    }

    pub(crate) fn renew_keys(&mut self, cx: &Ctx) {
        self.renewal.plan_since(cx, 0);
    }

    pub(crate) fn has_renewed(&self) -> bool {
        self.renewal.is_done(&self.scheduler)
    }

    pub(crate) fn next_wake_ms(&self) -> Option<u64> {
        self.alarm.0
    }

    /// The commands that wait for a message to be saved.
    pub(crate) fn open_sends(&self) -> impl Iterator<Item = (CommandId, Sent)> {
        self.scheduler.active().flat_map(|(conversation, _)| {
            let jobs = conversation.outbox.iter().flat_map(|outbox| &outbox.jobs);
            jobs.filter(|job| job.is_message()).flat_map(|job| {
                let sent = Sent::new(job.id, conversation.chat, SendStatus::Unconfirmed);
                job.commands.iter().map(move |command| (*command, sent.clone()))
            })
        })
    }

    /// Whether there is anything to ask the store for or to send, but for what has changed.
    pub(crate) fn has_work(&self) -> bool {
        let load = self.scheduler.load();
        load.unfinished + load.outboxes > 0
    }

    /// Whether a message may be saved without the device's knowing.
    pub(crate) fn is_sending(&self) -> bool {
        let load = self.scheduler.load();
        load.messages + load.unsettled > 0
    }

    pub(crate) fn is_unsettled(&self, chat: ChatId, id: MessageId) -> bool {
        self.scheduler.if_loaded(chat).is_some_and(|it| it.unsettled.contains(id))
    }

    /// Every channel key that has been opened.
    #[cfg(feature = "testing")]
    pub(crate) fn secrets(&self, cx: &Ctx) -> Vec<lanternpost_crypto::Secret> {
        keys::generation::all_keys(&cx.db)
    }

    /// The conversations that have an unconfirmed send which the store must be asked about.
    pub(crate) fn uncancelled(&self) -> Vec<ChatId> {
        let open = self.scheduler.active().filter(|(it, _)| it.unsettled.has_unfenced());
        open.map(|(it, _)| it.chat).collect()
    }

    /// Takes what the store tells a device that is out, which is only the end of its own chain.
    pub(crate) fn on_last_entries(&mut self, cx: &mut Ctx, chat: ChatId, state: &ChatState) {
        self.scheduler.update(cx, chat, |cx, it, around| it.sender(around).settle_ended(cx, state));
    }

    /// What they held has been lost in a commit that failed.
    pub(crate) fn reopen(cx: &mut Ctx) -> Self {
        Self { early: EarlyQuestion::Withheld, ..Self::open(cx) }
    }

    /// The active link has gone or `is_new`, and the device has signed out.
    pub(crate) fn on_link_changed(&mut self, cx: &mut Ctx, is_new: bool) {
        self.take_answers_ahead(cx);
        if is_new {
            Ahead::ask(cx, &mut self.scheduler);
        }
    }

    fn take_answers_ahead(&mut self, cx: &mut Ctx) {
        for (tag, answer) in self.ahead.take(cx) {
            self.on_answer(cx, tag, answer);
        }
    }

    pub(crate) fn on_signing_in(&mut self, cx: &mut Ctx, is_member: bool) {
        if matches!(self.early, EarlyQuestion::Withheld) {
            return;
        }
        if let EarlyQuestion::Answered(resets, _) = std::mem::take(&mut self.early) {
            self.heads.on_changes(cx, &mut self.scheduler, resets, Err(Lost::Link));
        }
        if is_member && self.heads.can_resume() && !self.scheduler.shared.listing.is_asked() {
            self.scheduler.shared.on_interruption();
            self.heads.ask(cx, &mut self.scheduler);
            self.early = EarlyQuestion::Asked;
        }
    }

    pub(crate) fn on_online(&mut self, cx: &mut Ctx) {
        (self.online_ms, self.scheduler.shared.progress_ms) = (cx.now_ms, cx.now_ms);
        let early = std::mem::take(&mut self.early);
        match early {
            EarlyQuestion::None | EarlyQuestion::Withheld => self.refresh(cx),
            _ => self.on_interruption(cx),
        }
        self.heads.note_era(cx, &mut self.scheduler);
        if let EarlyQuestion::Answered(resets, answer) = early {
            self.on_answer(cx, Tag::ChangesSince { resets }, Ok(*answer));
        }
        self.take_answers_ahead(cx);
        self.scheduler.update_active(cx, |cx, conversation, _| conversation.on_online(cx));
    }

    pub(crate) fn on_offline(&mut self) {
        self.hearing.on_interruption();
        self.scheduler.shared.doubts_keys_until_ms = Some(u64::MAX);
        self.heads.on_interruption();
        self.awaited.values_mut().for_each(OneChat::on_interruption);
        self.scheduler.shared.on_interruption();
    }

    /// Has the store asked afresh what has moved.
    pub(crate) fn relist(&mut self) {
        self.scheduler.shared.listing.renew();
    }

    /// A question that is due or open brings a new cursor anyway.
    pub(crate) fn renew_cursor(&mut self) {
        if self.scheduler.shared.listing.is_complete() {
            self.relist();
        }
    }

    /// Begins a round of catching up.
    pub(crate) fn refresh(&mut self, cx: &mut Ctx) {
        self.scheduler.shared.on_interruption();
        self.on_interruption(cx);
    }

    /// Pushes may have been missed.
    fn on_interruption(&mut self, cx: &mut Ctx) {
        self.hearing.on_interruption();
        self.heads.on_interruption();
        self.awaited.values_mut().for_each(OneChat::on_interruption);
        self.scheduler.update_active(cx, |cx, conversation, _| conversation.on_interruption(cx));
    }

    pub(crate) fn on_journal(&mut self, cx: &mut Ctx, account: AccountId) {
        self.scheduler.notify(cx, Topic::Facts(account));
        self.hearing.on_journal(account);
        if account == cx.me().account {
            self.renewal.plan(cx);
        }
    }

    pub(crate) fn on_command(
        &mut self,
        cx: &mut Ctx,
        id: CommandId,
        deadline_ms: u64,
        command: ChatCommand,
    ) {
        match command {
            ChatCommand::ReadOwnChat { anew } => {
                let need = if anew { Need::FreshHead } else { Need::KnownHead };
                return self.await_end(cx, own_chat(cx), (id, deadline_ms), need);
            }
            ChatCommand::ReadOwnChatForInbox => {
                return self.await_end(cx, own_chat(cx), (id, deadline_ms), Need::HeadForInbox);
            }
            ChatCommand::ReadChat(chat) => {
                return self.await_end(cx, chat, (id, deadline_ms), Need::FreshHead);
            }
            ChatCommand::KeepSignalsFrom(accounts) => {
                self.scheduler.shared.blocked = accounts.into();
                return cx.reply(id, Ok(crate::Reply::Chat(crate::ChatReply::Done)));
            }
            ChatCommand::SendReceipts(all) => {
                let all = all.into_iter().map(|(chat, read)| (chat, Subject::Receipt(read)));
                return self.telling.begin(id, deadline_ms, all.collect());
            }
            ChatCommand::SendTyping { chat, is_typing } => {
                return self.telling.begin(
                    id,
                    deadline_ms,
                    [(chat, Subject::Typing(is_typing))].into(),
                );
            }
            ChatCommand::Activity { chat, anew } => {
                return self.hearing.ask(cx, chat, id, anew.then_some(deadline_ms));
            }
            _ => {}
        }
        if !cx.catch_up.has_ever_caught_up()
            && matches!(command, ChatCommand::Info(ChatRef::Name(_)))
        {
            self.expects_send_until_ms = cx.now_ms + BACKFILL_YIELDS_MS;
        }
        // The push that brings the group may still be on its way.
        if commands::title_of(&command).is_some_and(|it| self.scheduler.titled(cx, it).is_empty()) {
            self.relist();
        }
        let serial = self.scheduler.shared.next_serial();
        let (names, open) = (self.names(), OpenCommand::new(id, serial, deadline_ms, command));
        self.commands.attempt(cx, &mut self.scheduler, names, open);
    }

    /// Puts off the deadline of every command and job, but for signals, which are soon outdated.
    pub(crate) fn extend_deadlines(&mut self, cx: &mut Ctx, by_ms: u64) {
        self.commands.extend(by_ms);
        self.awaited.values_mut().for_each(|it| it.extend(by_ms));
        let busy = self.scheduler.active().map(|(it, _)| it);
        let busy = busy.filter(|it| it.outbox.is_some() || !it.additions.is_empty());
        for chat in Vec::from_iter(busy.map(|it| it.chat)) {
            self.scheduler.update(cx, chat, |_, it, _| {
                it.outbox.iter_mut().flat_map(|it| &mut it.jobs).for_each(|job| job.extend(by_ms));
                it.additions.extend(by_ms);
            });
        }
    }

    fn await_end(&mut self, cx: &Ctx, chat: ChatId, caller: (CommandId, u64), need: Need) {
        let inbox = self.scheduler.shared.history.inbox.last();
        self.awaited.entry(chat).or_insert(OneChat::new(chat)).wait(cx, inbox, caller, need);
    }

    pub(crate) fn on_name(&mut self, cx: &mut Ctx, name: &str, found: Result<AccountId, Error>) {
        let names =
            NameState { failed: found.as_ref().err().map(|why| (name, why)), ..self.names() };
        self.commands.retry(cx, &mut self.scheduler, names);
    }

    /// Ends the chains of this account's barred devices (S6).
    pub(crate) fn write_chain_ends(&mut self, cx: &mut Ctx, cuts: Vec<MissingChainEnd>) {
        self.renewal.postpone(cx.now_ms);
        for cut in cuts {
            self.scheduler
                .update(cx, cut.chat, |cx, it, around| it.sender(around).add_chain_end(cx, cut));
        }
    }

    pub(crate) fn set_history_boundary(&mut self, cx: &mut Ctx, boundary: Boundary) {
        self.heads.set_boundary(cx, &mut self.scheduler, boundary);
    }

    /// Entries may come now that the node's lease does not cover.
    pub(crate) fn on_unleased(&mut self) {
        self.awaited.values_mut().for_each(OneChat::on_unleased);
    }

    pub(crate) fn on_push(&mut self, cx: &mut Ctx, stored: Stored) {
        // A push can come before the device is online, and even before it has heard of a restore.
        // The round that follows that news finds the entry.
        if stored.seq >> ERA_SHIFT > cx.restores() {
            return self.on_unleased();
        }
        self.heads.note_era(cx, &mut self.scheduler);
        self.scheduler.update(cx, stored.entry.chat, |cx, conversation, around| {
            // This process has not sent it, so another copy of the home may be running.
            if stored.entry.device == cx.me().device && !conversation.has_sent(&stored.entry) {
                cx.sender_sessions.doubt();
            }
            conversation.receiver(around).on_push(cx, stored);
        });
    }

    pub(crate) fn on_signal(&mut self, cx: &mut Ctx, signal: lanternpost_wire::Signal) {
        self.hearing.on_push(cx, signal);
    }

    pub(crate) fn on_answer(&mut self, cx: &mut Ctx, tag: Tag, answer: Result<Answer, Lost>) {
        // A send may be waiting for a read, and would be denied like that read.
        if let Err(Lost::Failed(Failure::Denied(Denial::Limit(limit @ Limit::Suspended)))) = &answer
        {
            self.awaited.values_mut().for_each(OneChat::give_up);
            self.scheduler.update_active(cx, |_, conversation, _| {
                conversation
                    .outbox
                    .iter_mut()
                    .for_each(|it| it.deny_all(&Error::Restricted(*limit)));
            });
        }
        let is_of_own_chat = matches!(tag, Tag::Conversation { chat, .. } if chat == own_chat(cx));
        let brings_no_entry = matches!(
            answer,
            Err(_)
                | Ok(Answer::Done
                    | Answer::Saved(_)
                    | Answer::Chat(_)
                    | Answer::Shed(_)
                    | Answer::Signals(_))
        );
        if !(is_of_own_chat || brings_no_entry) {
            self.on_unleased();
        }
        match tag {
            Tag::ChangesSince { resets } => {
                if let Some(answer) = self.early.keep(resets, answer) {
                    self.heads.on_changes(cx, &mut self.scheduler, resets, answer);
                }
            }
            Tag::Ahead { chat, rewinds, purpose } => {
                if let Some((tag, answer)) = self.ahead.keep(cx, (chat, rewinds, purpose), answer) {
                    self.on_answer(cx, tag, answer);
                }
            }
            Tag::Signals { command, chats } => self.telling.on_answer(cx, command, chats, &answer),
            Tag::WatchSignals { chat, number } => self.hearing.on_answer(cx, chat, number, answer),
            Tag::LatestSend { chat, losses } => self.own_sends.on_answer(cx, chat, losses, answer),
            Tag::Head { chat, rewinds, purpose } => {
                if let Some(it) = self.awaited.get_mut(&chat) {
                    it.on_answer(cx, &mut self.scheduler, (purpose, rewinds), answer);
                }
            }
            Tag::Conversation { chat, rewinds, purpose } => {
                if matches!(purpose, Purpose::HistoryCheckpoints(_)) {
                    self.heads.awaited_history_checkpoints =
                        self.heads.awaited_history_checkpoints.saturating_sub(1);
                }
                let is_answered =
                    matches!(answer, Ok(Answer::Chat(_))) || calls::denial(&answer).is_some();
                if matches!(purpose, Purpose::Open { for_outbox: false, .. }) && !is_answered {
                    self.relist();
                }
                self.scheduler.update(cx, chat, |cx, conversation, around| {
                    conversation.on_answer(cx, around, (purpose, rewinds), answer);
                });
                if std::mem::take(&mut self.scheduler.shared.has_forked) {
                    self.heads.on_fork(cx, &mut self.scheduler);
                }
            }
        }
    }

    /// Does all the work that is due, and writes what the batch has changed.
    pub(crate) fn flush(&mut self, cx: &mut Ctx) {
        self.alarm = Alarm::default();
        self.note_silence(cx);
        if !std::mem::replace(&mut self.is_shut_out, cx.shut_out().is_some()) && self.is_shut_out {
            self.scheduler.notify(cx, Topic::Facts(cx.me().account));
        }
        // A device in line is pushed nothing, so it would no more hear of a stale key than one that is offline.
        let doubt = &mut self.scheduler.shared.doubts_keys_until_ms;
        if cx.session.is_in_line() {
            *doubt = Some(u64::MAX);
        } else if cx.online() && *doubt == Some(u64::MAX) {
            *doubt = Some(cx.now_ms + KEYS_DOUBTED_MS);
        }
        let last_priority = self.last_priority(cx);
        self.scheduler.receive(cx, last_priority);
        self.retry_commands(cx);
        self.open_gates(cx);
        self.telling.step(cx, &mut self.scheduler, &mut self.alarm);
        // The answer that a busy node owes will bring what the device lacks, but a caller can't wait for that.
        let is_owed = cx.session.is_in_line()
            || self.scheduler.shared.listing.is_asked() && cx.session.rest_ms() > 0;
        let may_ask = !is_owed
            || self.own_sends.needs_backlog
            || self.awaited.values().any(OneChat::is_awaited);
        self.scheduler.step_due(cx, may_ask);
        let last_priority = self.last_priority(cx);
        if cx.online() {
            self.heads.ask_if_due(cx, &mut self.scheduler, &mut self.alarm);
            self.renewal.step(cx, &mut self.scheduler, &mut self.alarm);
            let allows_long = self.own_sends.needs_backlog
                || self.scheduler.load().outboxes == 0
                || self.alarm.is_due(cx, self.online_ms + HEAD_START_MS);
            if may_ask {
                self.scheduler.start_reads(cx, last_priority, allows_long);
            }
        }
        if self.is_caught_up() {
            cx.catch_up.on_chats(self.progress());
            self.scheduler.shared.doubts_keys_until_ms = None;
            // A title that no group has is certain only now.
            self.retry_commands(cx);
        }
        self.awaited.retain(|chat, it| {
            it.step(cx, &mut self.scheduler, &mut self.alarm);
            !it.is_idle() || *chat == own_chat(cx)
        });
        self.hearing.step(cx, &mut self.scheduler, &mut self.alarm);
        let wakes = [
            self.scheduler.next_wake_ms(cx.now_ms, last_priority),
            self.commands.next_deadline_ms(),
            self.scheduler.shared.listing.due_ms().filter(|_| cx.online()),
        ];
        wakes.into_iter().flatten().for_each(|at_ms| self.alarm.set(at_ms));
        self.scheduler.save(&mut cx.db);
        cx.catch_up.on_chats(self.progress());
    }

    /// Whether the store may have lost changes to a group that this device knows of.
    pub(crate) fn may_lack_changes(&mut self, cx: &Ctx, chat: ChatId) -> bool {
        let is_informed = cx.online() && self.scheduler.shared.listing.has_heard();
        let knows_heads = self.scheduler.shared.listing.is_complete();
        let group = self.scheduler.get(&cx.db, chat);
        let is_compared = group.log.listed > 0 || knows_heads;
        !(is_informed && is_compared && group.log.checkpoints.are_sure())
            || group.members.has_unreturned()
    }

    /// The device asks nothing while the silence lasts, since all its neighbours would too.
    fn note_silence(&mut self, cx: &mut Ctx) {
        let Questions { asked, complete, .. } = self.scheduler.shared.listing.questions;
        let (account, db) = (cx.me().account, &cx.db);
        let has_ended = cx.catch_up.review_silence((asked, complete), |silent| {
            let mut chats = self.scheduler.all(db).into_iter().filter(|it| silent.hold(&it.0));
            // Another member's message can end a muting.
            silent.hold(&account.0)
                || chats.any(|chat| {
                    let log = &self.scheduler.get(db, chat).log;
                    log.head.max(log.muted_head) > 0
                })
        });
        if has_ended {
            self.scheduler.shared.listing.renew();
        }
    }

    /// Tells the conversations what the device as a whole has come to know.
    fn open_gates(&mut self, cx: &mut Ctx) {
        let may_send =
            self.own_sends.step(cx, &mut self.scheduler, &mut self.alarm, self.online_ms);
        self.scheduler.shared.may_send = may_send;
        if may_send {
            self.scheduler.notify(cx, Topic::MaySend);
        }
    }

    /// The least urgent of what is being read.
    fn last_priority(&mut self, cx: &Ctx) -> Priority {
        let has_caller = self.scheduler.load().callers > 0;
        if has_caller {
            self.expects_send_until_ms = 0;
        }
        let expects_send = !self.alarm.is_due(cx, self.expects_send_until_ms);
        let yields = (has_caller || expects_send)
            && !self.own_sends.needs_backlog
            && !self.alarm.is_due(cx, self.online_ms + BACKFILL_YIELDS_MS);
        match yields {
            true if expects_send
                || self.awaited.get(&own_chat(cx)).is_some_and(OneChat::is_awaited) =>
            {
                Priority::Settings
            }
            true => Priority::Live,
            false => Priority::History,
        }
    }

    fn names(&self) -> NameState<'static> {
        NameState { failed: None, is_complete: self.is_caught_up() }
    }

    fn retry_commands(&mut self, cx: &mut Ctx) {
        if self.commands.are_due(cx) {
            let names = self.names();
            self.commands.retry(cx, &mut self.scheduler, names);
        }
    }
}
