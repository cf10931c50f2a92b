//! Asking for a channel key that does not open, and answering others who ask (K7).
//!
//! Both happen in the key's own conversation, unless one of the two accounts has left it. Then they
//! use their one-to-one conversation, which no one can leave.

use std::collections::BTreeMap;

use lanternpost_crypto::{Seal, Secret};
use lanternpost_identity::{AccountId, EpochId};
use lanternpost_wire::{Body, ChatId, Stored};
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::Ctx;
use crate::chat::common::tables::Table;
use crate::chat::common::timing::Alarm;
use crate::chat::keys::Keys;
use crate::chat::keys::cipher::Channel;
use crate::chat::keys::generation::{self, Generation};
use crate::chat::membership::roster::Roster;
use crate::chat::wait::Wait;
use crate::storage::{Db, Key};

/// In a group this small, everyone answers at once. In a larger one, each waits a random time, and
/// all but the first stand down.
const PROMPT_ACCOUNTS: usize = 4;
const WAIT_MS_PER_ACCOUNT: u64 = 20;
/// How many accounts are asked at a time in their one-to-one conversations.
const ASKED_DIRECTLY: usize = 2;
/// How long before a request, or an answer that was not saved, is repeated.
const REPEAT_MS: u64 = 15_000;
/// The longest wait is about four hours.
const MAX_DOUBLINGS: u32 = 10;
/// How long messages wait for a repair before they show as placeholders.
const PATIENCE_MS: u64 = 10_000;

/// An account wants the key of `channel`, sealed to `epoch`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct KeyRequest {
    pub channel: Channel,
    pub account: AccountId,
    pub epoch: EpochId,
}

/// What has become of a request. It concerns the key's conversation, wherever it was written.
pub enum KeyNews {
    Asked(KeyRequest),
    Answered {
        request: KeyRequest,
        by: AccountId,
        seq: u64,
        seal: Option<Seal>,
    },
    /// This device will not answer it.
    Declined(KeyRequest),
}

/// An entry that a repair needs.
#[derive(Clone, PartialEq, Eq)]
pub enum KeyChore {
    Ask(Channel),
    /// The asker is in the roster of the key's generation.
    Answer(KeyRequest, Secret),
}

/// Where a chore is written.
#[derive(Clone, Copy)]
pub enum Route {
    Here,
    /// In the one-to-one conversation with this account.
    Direct(AccountId),
}

/// The repairs of one conversation's keys.
pub struct KeyRepair {
    chat: ChatId,
    /// Other accounts' requests, by generation: the epoch to seal to, and when.
    requests: BTreeMap<(u64, AccountId), (EpochId, u64)>,
    /// The generations that this device can't open.
    missing: BTreeMap<u64, MissingKey>,
    /// Whether a seal or a secret has come that may open one of them.
    pub may_open: bool,
}

#[derive(Serialize, Deserialize)]
struct MissingKey {
    chat: ChatId,
    generation: u64,
    since_ms: u64,
    /// When to ask for it next.
    due_ms: u64,
    /// How often it has been asked for. The waits double by this, since a clock may jump or sleep.
    asks: u32,
}

impl MissingKey {
    fn next_due_ms(&self, now_ms: u64) -> u64 {
        now_ms + (REPEAT_MS << self.asks.saturating_sub(2).min(MAX_DOUBLINGS))
    }

    fn key(&self) -> Key {
        Table::MissingKeys.of(self.chat).u64(self.generation)
    }
}

impl KeyNews {
    /// What `stored` says of a request, if that concerns the account `me`.
    pub fn of(stored: &Stored, me: AccountId) -> Option<Self> {
        let (chat, by) = (stored.entry.chat, stored.entry.account);
        let request = |chat, generation, account, epoch| KeyRequest {
            channel: Channel { chat, generation },
            account,
            epoch,
        };
        let answered =
            |request| Self::Answered { request, by, seq: stored.seq, seal: stored.seal.clone() };
        match stored.entry.body {
            Body::KeyRequest { generation, epoch } if by != me => {
                Some(Self::Asked(request(chat, generation, by, epoch)))
            }
            Body::GroupKeyRequest { group, generation, epoch } if by != me => {
                Some(Self::Asked(request(group, generation, by, epoch)))
            }
            Body::KeyRepair { generation, account, epoch } => {
                Some(answered(request(chat, generation, account, epoch)))
            }
            Body::GroupKeyRepair { group, generation, account, epoch }
                if [account, by].contains(&me) =>
            {
                Some(answered(request(group, generation, account, epoch)))
            }
            _ => None,
        }
    }

    /// The key's conversation.
    pub fn chat(&self) -> ChatId {
        let (Self::Asked(request) | Self::Answered { request, .. } | Self::Declined(request)) =
            self;
        request.channel.chat
    }
}

impl KeyRepair {
    pub fn new(chat: ChatId) -> Self {
        Self { chat, requests: BTreeMap::new(), missing: BTreeMap::new(), may_open: true }
    }

    pub fn resume(&mut self, Ctx { db, now_ms, .. }: &Ctx) {
        let requests = Table::Requests.all_of::<(ChatId, u64, AccountId, EpochId)>(db, self.chat);
        for (_, generation, account, epoch) in requests {
            self.requests.insert((generation, account), (epoch, 0));
        }
        for mut missing in Table::MissingKeys.all_of::<MissingKey>(db, self.chat) {
            // The clock that gave these times may have been ahead.
            missing.since_ms = missing.since_ms.min(*now_ms);
            missing.due_ms = missing.due_ms.min(missing.next_due_ms(*now_ms));
            self.missing.insert(missing.generation, missing);
        }
    }

    pub fn rewind(&mut self, db: &mut Db) {
        *self = Self::new(self.chat);
        for table in [
            Table::Requests,
            Table::Answerers,
            Table::MissingKeys,
            Table::Locked,
            Table::LockedFirsts,
        ] {
            table.clear_of(db, self.chat);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.requests.is_empty() && self.missing.is_empty()
    }

    pub fn is_unanswered(&self, request: &KeyRequest) -> bool {
        self.requests.contains_key(&(request.channel.generation, request.account))
    }

    pub fn take(&mut self, cx: &mut Ctx, roster: &Roster, news: KeyNews) {
        let me = cx.me().account;
        match news {
            KeyNews::Asked(request @ KeyRequest { channel, account, epoch }) => {
                let others = roster.seats.len().saturating_sub(PROMPT_ACCOUNTS) as u64;
                let spread_ms = cx.rng.random_range(0..=others * WAIT_MS_PER_ACCOUNT);
                // An answer costs its author more than the request cost the asker.
                let answers: u32 = cx.db.get(&answers_key(&request, me)).unwrap_or(0);
                let rest_ms =
                    answers.checked_sub(2).map_or(0, |it| REPEAT_MS << it.min(MAX_DOUBLINGS));
                let earlier = self.requests.get(&(channel.generation, account));
                let due_ms =
                    earlier.map_or(u64::MAX, |it| it.1).min(cx.now_ms + spread_ms + rest_ms);
                self.requests.insert((channel.generation, account), (epoch, due_ms));
                cx.db.put(key(&request), &(channel.chat, channel.generation, account, epoch));
            }
            KeyNews::Answered { request, by, seq, seal } => {
                // Whoever sealed junk could answer with more, so others don't stand down for it. That
                // is the record's author, or anyone whose earlier answer has left the asker asking.
                let answerer = answerer_key(&request, by);
                let is_first = cx.db.get::<()>(&answerer).is_none();
                cx.db.put(answerer, &());
                if by == me {
                    let answers: u32 = cx.db.get(&answers_key(&request, me)).unwrap_or(0);
                    cx.db.put(answers_key(&request, me), &answers.saturating_add(1));
                }
                let record = Generation::load(&cx.db, request.channel);
                if by == me || is_first && record.is_none_or(|record| record.author.account != by) {
                    self.close(&mut cx.db, &request);
                }
                if let Some(seal) = seal.filter(|_| request.account == me) {
                    generation::keep_repair(&mut cx.db, request.channel, seq, request.epoch, &seal);
                    self.may_open = true;
                }
            }
            KeyNews::Declined(request) => self.close(&mut cx.db, &request),
        }
    }

    /// The requests whose time to be answered has come.
    pub fn due_requests(&self, cx: &Ctx, alarm: &mut Alarm) -> Vec<KeyRequest> {
        let due = self.requests.iter().filter(|(_, (_, due_ms))| alarm.is_due(cx, *due_ms));
        due.map(|(&(generation, account), &(epoch, _))| KeyRequest {
            channel: Channel { chat: self.chat, generation },
            account,
            epoch,
        })
        .collect()
    }

    /// The answer to `request`, if this device can give one. It is given only to an account that
    /// the key's roster holds. `has_direct` says whether there is a one-to-one conversation with it.
    pub fn answer(
        &mut self,
        cx: &mut Ctx,
        (roster, keys): (&Roster, &mut Keys),
        request: KeyRequest,
        has_direct: bool,
        alarm: &mut Alarm,
    ) -> Option<(Route, KeyChore)> {
        let KeyRequest { channel: Channel { generation, .. }, account, epoch } = request;
        let route = match roster.are_members([cx.me().account, account]) {
            true => Some(Route::Here),
            false => has_direct.then_some(Route::Direct(account)),
        };
        let is_entitled = generation <= roster.generation && roster.had_seat(&account, generation);
        let key = is_entitled.then(|| keys.get(cx, generation).ok()).flatten();
        let Some((route, key)) = route.zip(key) else {
            self.close(&mut cx.db, &request);
            return None;
        };
        self.requests.insert((generation, account), (epoch, cx.now_ms + REPEAT_MS));
        alarm.set(cx.now_ms + REPEAT_MS);
        Some((route, KeyChore::Answer(request, key)))
    }

    /// Holds a message back for a while if there is hope that its key is repaired. After that it
    /// shows as a placeholder, so that its sender's later messages get through.
    pub fn await_key(&mut self, cx: &mut Ctx, generation: u64, has_hope: bool) -> Result<(), Wait> {
        if !self.missing.contains_key(&generation) {
            // A sender's next missing key shows only once this wait is over, so it shares the wait.
            let began = self.missing.values().map(|it| it.since_ms);
            let recent = began.filter(|since_ms| cx.now_ms < since_ms + 2 * PATIENCE_MS).min();
            let since_ms = recent.unwrap_or(cx.now_ms);
            let missing = MissingKey { chat: self.chat, generation, since_ms, due_ms: 0, asks: 0 };
            cx.db.put(missing.key(), &missing);
            self.missing.insert(generation, missing);
        }
        let until_ms = self.missing[&generation].since_ms + PATIENCE_MS;
        if has_hope && cx.now_ms < until_ms { Err(Wait::Key { until_ms }) } else { Ok(()) }
    }

    /// The missing keys that open now.
    pub fn take_repaired(&mut self, cx: &mut Ctx, keys: &mut Keys) -> Vec<(Channel, Secret)> {
        let mut repaired = Vec::new();
        if std::mem::take(&mut self.may_open) {
            self.missing.retain(|&generation, missing| {
                let Ok(key) = keys.get(cx, generation) else { return true };
                cx.db.delete(missing.key());
                repaired.push((keys.channel(generation), key));
                false
            });
        }
        repaired
    }

    /// The requests for missing keys that are due, and where to make each.
    ///
    /// Those who can't be reached in the key's conversation are asked if no one else was given the
    /// key, or if asking there has not helped.
    pub fn ask(
        &mut self,
        cx: &mut Ctx,
        roster: &Roster,
        alarm: &mut Alarm,
    ) -> Vec<(Route, Channel)> {
        let (me, mut asks) = (cx.me().account, Vec::new());
        for (&generation, missing) in &mut self.missing {
            if !alarm.is_due(cx, missing.due_ms) {
                continue;
            }
            let channel = Channel { chat: self.chat, generation };
            let holders = roster.readers(generation);
            let others = holders.iter().copied().filter(|&account| account != me);
            let (here, gone): (Vec<_>, Vec<_>) =
                others.partition(|&account| roster.are_members([me, account]));
            if roster.is_member(&me) {
                asks.push((Route::Here, channel));
            }
            if missing.due_ms > 0 || here.is_empty() {
                let asked = gone.sample(&mut cx.rng, ASKED_DIRECTLY);
                asks.extend(asked.map(|&account| (Route::Direct(account), channel)));
            }
            missing.asks += 1;
            missing.due_ms = missing.next_due_ms(cx.now_ms);
            cx.db.put(missing.key(), missing);
            alarm.set(missing.due_ms);
        }
        asks
    }

    fn close(&mut self, db: &mut Db, request: &KeyRequest) {
        if self.requests.remove(&(request.channel.generation, request.account)).is_some() {
            db.delete(key(request));
        }
    }
}

/// Where it is noted that `by` has answered `request`, at any epoch.
fn answerer_key(KeyRequest { channel, account, .. }: &KeyRequest, by: AccountId) -> Key {
    Table::Answerers.of(channel.chat).u64(channel.generation).bytes(&account.0).bytes(&by.0)
}

/// Where this account's answers are counted. Each epoch has its own count, since the answers to a
/// spoiled one were of no use.
fn answers_key(request: &KeyRequest, me: AccountId) -> Key {
    answerer_key(request, me).bytes(&request.epoch.0)
}

fn key(KeyRequest { channel, account, .. }: &KeyRequest) -> Key {
    Table::Requests.of(channel.chat).u64(channel.generation).bytes(&account.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_of_0_2_0_open() {
        use crate::legacy::v1_rows::assert_opens;
        assert_opens::<MissingKey>(Table::MissingKeys as u8, (ChatId([1; 16]), [2u64, 3, 4]));
    }
}
