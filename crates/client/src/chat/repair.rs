//! Asking for a channel key that does not open, and answering others who ask (K7).

use std::collections::BTreeMap;

use lanternpost_identity::{AccountId, EpochId};
use lanternpost_wire::ChatId;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::Chats;
use super::cipher::Channel;
use super::held::{Wait, Waiter};
use super::job::Task;
use super::log::Lane;
use super::tables::Table;
use crate::Ctx;
use crate::storage::{Db, Key};

/// In a group this small, everyone answers at once. In a larger one, each waits a random time, and
/// all but the first stand down.
const PROMPT_ACCOUNTS: usize = 4;
const WAIT_MS_PER_ACCOUNT: u64 = 20;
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

fn shut_key(channel: Channel) -> Key {
    Table::Shut.of(channel.chat).u64(channel.generation)
}

fn key(channel: Channel, account: AccountId) -> Key {
    Table::Requests.of(channel.chat).u64(channel.generation).bytes(&account.0)
}

impl Repairs {
    pub fn load(db: &Db) -> Self {
        let rows = Table::Requests.all::<(ChatId, u64, AccountId, EpochId)>(db).into_iter();
        let request = |(chat, generation, account, epoch)| {
            ((Channel { chat, generation }, account), (epoch, 0))
        };
        let ours = Table::Shut.all::<Shut>(db).into_iter();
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

    pub(super) fn answer_requests(&mut self, cx: &mut Ctx) {
        let requests = self.repairs.theirs.iter_mut().filter(|((channel, _), _)| {
            // An answer may be further on in the log.
            self.sync.is_done()
                && self.logs.get(channel.chat).is_some_and(|log| log.is_caught_up())
                && !self.held.holds(Waiter::Roster(channel.chat))
        });
        let mut due = Vec::new();
        for (&(channel, account), (epoch, due_ms)) in requests {
            if self.alarm.is_due(cx, *due_ms) {
                *due_ms = cx.now_ms + REPEAT_MS;
                due.push((
                    channel.chat,
                    Task::Repair { generation: channel.generation, account, epoch: *epoch },
                ));
            }
        }
        for (chat, task) in due {
            self.add_chore(cx, chat, task);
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
        // A later record's link may still open it, and only a member can ask.
        let has_hope = !self.logs.edit(chat).is_read(Lane::Live)
            || self.rosters.get(&cx.db, chat).is_member(&cx.me().account);
        if has_hope && cx.now_ms < until_ms { Err(Wait::Key { until_ms }) } else { Ok(()) }
    }

    /// Uses the keys that have been repaired and asks for the others. If the current generation is
    /// one of those, starts another.
    pub(super) fn request_keys(&mut self, cx: &mut Ctx) {
        let may_open = std::mem::take(&mut self.repairs.may_open);
        for (channel, mut shut) in std::mem::take(&mut self.repairs.ours) {
            let Channel { chat, generation } = channel;
            if may_open && let Ok(key) = self.keys.get(cx, channel) {
                cx.db.delete(shut_key(channel));
                self.history.unlock(cx, channel, &key);
                continue;
            }
            let roster = self.rosters.get(&cx.db, chat);
            let is_current = roster.generation == generation;
            if roster.is_member(&cx.me().account)
                && self.logs.get(chat).is_some_and(|log| log.is_read(Lane::Live))
                && self.alarm.is_due(cx, shut.due_ms)
            {
                shut.due_ms = cx.now_ms + cx.now_ms.saturating_sub(shut.since_ms).max(REPEAT_MS);
                cx.db.put(shut_key(channel), &shut);
                self.add_chore(cx, chat, Task::Request { generation });
                if is_current {
                    self.add_chore(cx, chat, Task::Rekey { over: generation });
                }
            }
            self.repairs.ours.insert(channel, shut);
        }
    }
}
