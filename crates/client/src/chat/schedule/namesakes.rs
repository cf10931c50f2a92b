//! Groups that share a title.
//!
//! Only a group's own shard knows of it. So a device tells its account's others when it takes up a
//! group whose title another has. They then don't take that other for the only one in an outage.

use bytes::Bytes;
use lanternpost_wire::{ChatId, cbor};

use crate::Ctx;
use crate::api::content::NAMESAKE;
use crate::chat::common::tables::Table;
use crate::chat::schedule::Scheduler;
use crate::chat::sending::job::Task;
use crate::chat::sending::outbox::{Founding, Namesake};

/// The most groups that one note names besides the new one.
const MAX_OLDER: usize = 64;
/// A failover takes less.
const PATIENCE_MS: u64 = 2_000;

pub fn own_chat(cx: &Ctx) -> ChatId {
    ChatId::direct(&cx.me().account, &cx.me().account)
}

/// This device is about to create `chat`, rename it or first write in it, under `title`. That waits
/// for the note. A message does not wait for long, since the note's shard may be down.
pub fn tell(
    cx: &mut Ctx,
    scheduler: &mut Scheduler,
    (chat, title): (ChatId, &str),
    task: &Task,
    deadline_ms: u64,
) -> Option<Namesake> {
    let me = cx.me().account;
    let others = scheduler.titled(cx, title).into_iter().filter(|it| *it != chat);
    let older = Vec::from_iter(others.take(MAX_OLDER));
    let named = *older.first()?;
    let patience_ms = PATIENCE_MS.min(deadline_ms.saturating_sub(cx.now_ms) / 2);
    let until_ms = matches!(task, Task::Message { .. }).then_some(cx.now_ms + patience_ms);
    let envelope = Bytes::from([&NAMESAKE[..], &cbor::to_vec(&(chat, older))].concat());
    scheduler.update(cx, own_chat(cx), |cx, conversation, around| {
        let mut sender = conversation.sender(around);
        sender.outbox.founding = Some(Founding::direct([me, me]));
        sender.add_chore_until(cx, Task::disclosure(envelope), deadline_ms);
    });
    Some(Namesake { older: named, until_ms })
}

/// The groups that other devices have taken up under the title of `chat`.
pub fn told(cx: &Ctx, chat: ChatId) -> Vec<ChatId> {
    Table::Namesakes.all_of(&cx.db, chat)
}

/// Whether `title` may also be that of a group on a shard that has not answered.
pub fn may_lack(cx: &mut Ctx, scheduler: &mut Scheduler, title: &str) -> bool {
    if scheduler.shared.listing.is_complete() {
        return false;
    }
    let titled = scheduler.titled(cx, title);
    titled.iter().flat_map(|it| told(cx, *it)).any(|it| !titled.contains(&it))
        || !scheduler.get(&cx.db, own_chat(cx)).log.is_caught_up()
}
