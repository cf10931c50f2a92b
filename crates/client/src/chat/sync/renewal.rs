//! After its account has removed a device or rotated, a device replaces the keys of the busier
//! conversations at once. Their next senders would otherwise do so while a person waits.
//!
//! The store refuses every message under a stale key in any case, but by then it has seen it.

use lanternpost_identity::{Change, EpochId};
use lanternpost_wire::ChatId;

use crate::Ctx;
use crate::chat::common::facts;
use crate::chat::common::tables::Table;
use crate::chat::common::timing::Alarm;
use crate::chat::log::Log;
use crate::chat::schedule::Scheduler;
use crate::chat::sending::job::Task;

/// Time for the store to publish the epoch, and for a removal's chain ends to go first.
const DELAY_MS: u64 = 100;
const ACTIVE_WITHIN_MS: u64 = 14 * 24 * 60 * 60 * 1000;
const MAX_CHATS: usize = 256;
/// A larger group's record is too costly to write before it is needed.
const MAX_ACCOUNTS: usize = 128;
const AT_ONCE: usize = 8;

#[derive(Default)]
pub struct Renewal {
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

    /// Plans a renewal if this device has just brought about a new published epoch.
    pub fn plan(&mut self, cx: &mut Ctx) {
        let Some(epoch) = facts::own_epoch(cx) else { return };
        if self.epoch.replace(epoch).is_none_or(|earlier| earlier == epoch) {
            return;
        }
        let Some(fact) = cx.journal(&cx.me().account).and_then(|it| it.fact(&cx.db, epoch)) else {
            return;
        };
        if fact.author() != cx.me().device || matches!(fact.change(), Some(Change::DeviceAdded(_)))
        {
            return;
        }
        self.plan_since(cx, cx.now_ms.saturating_sub(ACTIVE_WITHIN_MS));
        self.postpone(cx.now_ms);
    }

    /// Plans a renewal of the latest conversations among those that were active since `since_ms`.
    pub fn plan_since(&mut self, cx: &Ctx, since_ms: u64) {
        let mut logs = Table::Logs.all::<Log>(&cx.db);
        logs.retain(|log| log.at_ms >= since_ms);
        logs.sort_by_key(|log| log.at_ms);
        self.chats =
            logs[logs.len().saturating_sub(MAX_CHATS)..].iter().map(|log| log.chat).collect();
    }

    pub fn is_done(&self, scheduler: &Scheduler) -> bool {
        let outboxes = scheduler.active().filter_map(|(it, _)| it.outbox.as_ref());
        let mut jobs = outboxes.flat_map(|outbox| &outbox.jobs);
        self.chats.is_empty() && !jobs.any(|job| matches!(job.task, Task::Renew { .. }))
    }

    pub fn step(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler, alarm: &mut Alarm) {
        while !self.chats.is_empty()
            && scheduler.load().outboxes < AT_ONCE
            && alarm.is_due(cx, self.due_ms)
            && let Some(chat) = self.chats.pop()
        {
            let roster = &scheduler.get(&cx.db, chat).members.roster;
            if roster.seats.len() <= MAX_ACCOUNTS && roster.is_member(&cx.me().account) {
                let task = Task::Renew { over: roster.generation };
                scheduler.update(cx, chat, |cx, it, around| it.sender(around).add_chore(cx, task));
            }
        }
    }
}
