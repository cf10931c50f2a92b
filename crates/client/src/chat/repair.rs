//! Asking for a channel key that does not open, and answering others who ask (K7).
//!
//! Both happen in the key's own conversation, unless one of the two accounts has left it. Then they
//! use their own conversation, which no one can leave.

use std::collections::BTreeMap;

use lanternpost_identity::{AccountId, EpochId};
use lanternpost_wire::{ChatId, Stored};
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::Chats;
use super::cipher::Channel;
use super::generation::{self, Generation};
use super::held::{Wait, Waiter};
use super::job::Task;
use super::log::{Lane, Log};
use super::outbox::Founding;
use super::tables::Table;
use crate::Ctx;
use crate::storage::{Db, Key};

/// In a group this small, everyone answers at once. In a larger one, each waits a random time, and
/// all but the first stand down.
const PROMPT_ACCOUNTS: usize = 4;
const WAIT_MS_PER_ACCOUNT: u64 = 20;
/// How many accounts are asked at a time in their own conversations.
const ASKED_ASIDE: usize = 2;
/// How long before a request, or an answer that was not saved, is repeated.
const REPEAT_MS: u64 = 15_000;
/// How long messages wait for a repair before they show as placeholders.
const PATIENCE_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct Repairs {
    /// Other accounts' requests: the epoch to seal to, and when.
    theirs: BTreeMap<(Channel, AccountId), (EpochId, u64)>,
    /// The generations that this device can't open.
    ours: BTreeMap<Channel, Shut>,
    /// Whether a seal or a secret has come that may open one of them.
    pub may_open: bool,
}

#[derive(Serialize, Deserialize)]
struct Shut {
    chat: ChatId,
    generation: u64,
    since_ms: u64,
    /// When to ask for it next. The waits double.
    due_ms: u64,
}

impl Shut {
    fn next_due_ms(&self, now_ms: u64) -> u64 {
        now_ms + now_ms.saturating_sub(self.since_ms).max(REPEAT_MS)
    }
}

fn shut_key(channel: Channel) -> Key {
    Table::Shut.of(channel.chat).u64(channel.generation)
}

fn key(channel: Channel, account: AccountId) -> Key {
    Table::Requests.of(channel.chat).u64(channel.generation).bytes(&account.0)
}

impl Repairs {
    pub fn load(Ctx { db, now_ms, .. }: &Ctx) -> Self {
        let rows = Table::Requests.all::<(ChatId, u64, AccountId, EpochId)>(db).into_iter();
        let request = |(chat, generation, account, epoch)| {
            ((Channel { chat, generation }, account), (epoch, 0))
        };
        // The clock that gave these times may have been ahead.
        let ours = Table::Shut.all::<Shut>(db).into_iter().map(|mut shut| {
            shut.since_ms = shut.since_ms.min(*now_ms);
            shut.due_ms = shut.due_ms.min(shut.next_due_ms(*now_ms));
            shut
        });
        let ours = ours.map(|it| (Channel { chat: it.chat, generation: it.generation }, it));
        Self { theirs: rows.map(request).collect(), ours: ours.collect(), may_open: true }
    }

    pub fn is_open(&self, channel: Channel, account: AccountId) -> bool {
        self.theirs.contains_key(&(channel, account))
    }

    pub fn answered(&mut self, db: &mut Db, channel: Channel, account: AccountId) {
        if self.theirs.remove(&(channel, account)).is_some() {
            db.delete(key(channel, account));
        }
    }
}

impl Chats {
    pub(super) fn note_request(
        &mut self,
        cx: &mut Ctx,
        channel: Channel,
        account: AccountId,
        epoch: EpochId,
    ) {
        if account == cx.me().account {
            return;
        }
        let others =
            self.rosters.get(&cx.db, channel.chat).seats.len().saturating_sub(PROMPT_ACCOUNTS);
        let due_ms = cx.now_ms + cx.rng.random_range(0..=others as u64 * WAIT_MS_PER_ACCOUNT);
        self.repairs.theirs.insert((channel, account), (epoch, due_ms));
        cx.db.put(key(channel, account), &(channel.chat, channel.generation, account, epoch));
    }

    /// Takes an answer to `account`'s request for the key of `channel`.
    pub(super) fn note_repair(
        &mut self,
        cx: &mut Ctx,
        stored: &Stored,
        channel: Channel,
        account: AccountId,
        epoch: EpochId,
    ) {
        let (me, by) = (cx.me().account, stored.entry.account);
        // Whoever sealed junk could answer with more, so others don't stand down for it.
        let author = Generation::load(&cx.db, channel).map(|row| row.author.account);
        if by == me || author != Some(by) {
            self.repairs.answered(&mut cx.db, channel, account);
        }
        if let Some(seal) = stored.seal.as_ref().filter(|_| account == me) {
            generation::keep_repair(&mut cx.db, channel, stored.seq, epoch, seal);
        }
    }

    pub(super) fn answer_requests(&mut self, cx: &mut Ctx) {
        let me = cx.me().account;
        let mut due = Vec::new();
        for (&(channel, account), (epoch, due_ms)) in &mut self.repairs.theirs {
            let [log, aside] = [channel.chat, ChatId::direct(&me, &account)]
                .map(|chat| self.logs.get(chat).filter(|log| log.head > 0));
            // An answer may be further on in either log.
            if self.sync.is_done()
                && log.iter().chain(&aside).all(|log| log.is_caught_up())
                && !self.held.holds(Waiter::Roster(channel.chat))
                && self.alarm.is_due(cx, *due_ms)
            {
                *due_ms = cx.now_ms + REPEAT_MS;
                let shares =
                    |log: &Log| self.rosters.get(&cx.db, log.chat).are_members([me, account]);
                let way = log.map(shares).and_then(|shares| if shares { log } else { aside });
                due.push((way.map(|log| log.chat), channel, account, *epoch));
            }
        }
        for (way, channel, account, epoch) in due {
            match way {
                Some(chat) => self.add_chore(cx, chat, Task::Repair { channel, account, epoch }),
                None => self.repairs.answered(&mut cx.db, channel, account),
            }
        }
    }

    /// Holds a message back for a while, in the hope that its key is repaired. After that it shows
    /// as a placeholder, so that its sender's later messages get through.
    pub(super) fn await_repair(&mut self, cx: &mut Ctx, channel: Channel) -> Result<(), Wait> {
        let Channel { chat, generation } = channel;
        let shut = self.repairs.ours.entry(channel).or_insert_with(|| {
            let shut = Shut { chat, generation, since_ms: cx.now_ms, due_ms: 0 };
            cx.db.put(shut_key(channel), &shut);
            shut
        });
        let until_ms = shut.since_ms + PATIENCE_MS;
        // A later record's link may still open it, and a member is soon answered.
        let has_hope = !self.logs.edit(chat).is_read(Lane::Live)
            || self.rosters.get(&cx.db, chat).is_member(&cx.me().account);
        if has_hope && cx.now_ms < until_ms { Err(Wait::Key { until_ms }) } else { Ok(()) }
    }

    /// Uses the keys that have been repaired and asks for the others. If the current generation is
    /// one of those, starts another.
    pub(super) fn request_keys(&mut self, cx: &mut Ctx) {
        let may_open = std::mem::take(&mut self.repairs.may_open);
        for (channel, mut shut) in std::mem::take(&mut self.repairs.ours) {
            if may_open && let Ok(key) = self.keys.get(cx, channel) {
                cx.db.delete(shut_key(channel));
                self.history.unlock(cx, channel, &key);
                continue;
            }
            if self.logs.get(channel.chat).is_some_and(|log| log.is_read(Lane::Live))
                && self.alarm.is_due(cx, shut.due_ms)
            {
                self.ask_for_key(cx, channel, shut.due_ms > 0);
                shut.due_ms = shut.next_due_ms(cx.now_ms);
                cx.db.put(shut_key(channel), &shut);
            }
            self.repairs.ours.insert(channel, shut);
        }
    }

    /// Asks in the key's conversation. Those who can't be reached there are asked if no one else was
    /// given the key, or if asking there has not helped.
    fn ask_for_key(&mut self, cx: &mut Ctx, channel: Channel, is_repeat: bool) {
        let (me, Channel { chat, generation }) = (cx.me().account, channel);
        let roster = self.rosters.get(&cx.db, chat);
        let (is_member, is_current) = (roster.is_member(&me), roster.generation == generation);
        let holders = roster.readers(generation);
        let others = holders.iter().copied().filter(|&account| account != me);
        let (here, gone): (Vec<_>, Vec<_>) = others.partition(|&it| roster.are_members([me, it]));
        if is_member {
            self.add_chore(cx, chat, Task::Request(channel));
            if is_current {
                self.add_chore(cx, chat, Task::Rekey { over: generation });
            }
        }
        if is_repeat || here.is_empty() {
            for &account in gone.sample(&mut cx.rng, ASKED_ASIDE) {
                let aside = ChatId::direct(&me, &account);
                self.outbox(aside).founding = Some(Founding::direct([me, account]));
                self.add_chore(cx, aside, Task::Request(channel));
            }
        }
    }
}
