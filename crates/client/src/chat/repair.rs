//! Asking for a channel key that does not open, and answering others who ask (K7).

use std::collections::BTreeMap;

use lanternpost_identity::{AccountId, EpochId};
use lanternpost_wire::ChatId;
use rand::RngExt;

use super::Chats;
use super::cipher::Channel;
use super::held::Waiter;
use super::job::Task;
use super::tables::Table;
use crate::Ctx;
use crate::storage::{Db, Key};

/// In a group this small, everyone answers at once. In a larger one, each waits a random time, and
/// all but the first stand down.
const PROMPT_ACCOUNTS: usize = 4;
const WAIT_MS_PER_ACCOUNT: u64 = 20;
/// How long before a request, or an answer that was not saved, is repeated.
const REPEAT_MS: u64 = 15_000;
const MAX_REPEAT_MS: u64 = 24 * 60 * 60 * 1000;

#[derive(Default)]
pub(super) struct Repairs {
    /// Other accounts' requests: the epoch to seal to, and when.
    theirs: BTreeMap<(Channel, AccountId), (EpochId, u64)>,
    /// When this device may next ask for a key, and how long it last waited.
    ours: BTreeMap<Channel, (u64, u64)>,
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
        Self { theirs: rows.map(request).collect(), ours: BTreeMap::new() }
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

    /// Asks for a generation's key, and starts a new generation if that is the current one.
    pub(super) fn request_key(&mut self, cx: &mut Ctx, channel: Channel) {
        let roster = self.rosters.get(&cx.db, channel.chat);
        let (due_ms, waited_ms) = self.repairs.ours.entry(channel).or_insert((0, REPEAT_MS / 2));
        if *due_ms > cx.now_ms || !roster.is_member(&cx.me().account) {
            return;
        }
        *waited_ms = (*waited_ms * 2).min(MAX_REPEAT_MS);
        *due_ms = cx.now_ms + *waited_ms;
        let is_current = roster.generation == channel.generation;
        self.add_chore(cx, channel.chat, Task::Request { generation: channel.generation });
        if is_current {
            self.add_chore(cx, channel.chat, Task::Rekey { over: channel.generation });
        }
    }
}
