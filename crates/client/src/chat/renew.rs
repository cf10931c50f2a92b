//! After its account has removed a device or rotated, a device replaces the keys of the busier
//! conversations at once. Their next senders would otherwise do so while a person waits.
//!
//! Nothing depends on this: the store refuses every message under a stale key in any case.

use lanternpost_identity::{Change, EpochId};
use lanternpost_wire::ChatId;

use super::job::Task;
use super::{Chats, facts};
use crate::Ctx;

/// Time for the store to publish the epoch, and for a removal's cuts to go first.
const DELAY_MS: u64 = 100;
const ACTIVE_WITHIN_MS: u64 = 14 * 24 * 60 * 60 * 1000;
const MAX_CHATS: usize = 256;
/// A larger group's record is too costly to write before it is needed.
const MAX_ACCOUNTS: usize = 128;
const AT_ONCE: usize = 8;

#[derive(Default)]
pub(super) struct Renewal {
    /// The sending epoch, when it was last looked at.
    epoch: Option<EpochId>,
    /// The conversations still to do, most recently active last.
    chats: Vec<ChatId>,
    due_ms: u64,
}

impl Renewal {
    pub fn postpone(&mut self, now_ms: u64) {
        self.due_ms = now_ms + DELAY_MS;
    }
}

impl Chats {
    /// Plans a renewal if this device has just brought about a new published epoch.
    pub(super) fn plan_renewal(&mut self, cx: &mut Ctx) {
        let Some(epoch) = facts::own_epoch(cx) else { return };
        if self.renewal.epoch.replace(epoch).is_none_or(|earlier| earlier == epoch) {
            return;
        }
        let Some(fact) = cx.journal(&cx.me().account).and_then(|it| it.fact(&cx.db, epoch)) else {
            return;
        };
        if fact.author() != cx.me().device || matches!(fact.change(), Some(Change::DeviceAdded(_)))
        {
            return;
        }
        let at_ms = |chat: &ChatId| self.logs.get(*chat).map_or(0, |log| log.at_ms);
        let mut chats = self.logs.chats();
        chats.retain(|chat| at_ms(chat).saturating_add(ACTIVE_WITHIN_MS) > cx.now_ms);
        chats.sort_by_key(at_ms);
        self.renewal.chats = chats.split_off(chats.len().saturating_sub(MAX_CHATS));
        self.renewal.postpone(cx.now_ms);
    }

    pub(super) fn renew(&mut self, cx: &mut Ctx) {
        while !self.renewal.chats.is_empty()
            && self.outboxes.len() < AT_ONCE
            && self.alarm.is_due(cx, self.renewal.due_ms)
            && let Some(chat) = self.renewal.chats.pop()
        {
            let roster = self.rosters.get(&cx.db, chat);
            if roster.seats.len() <= MAX_ACCOUNTS && roster.is_member(&cx.me().account) {
                let task = Task::Renew { over: roster.generation };
                self.add_chore(cx, chat, task);
            }
        }
    }
}
