//! Groups that share a title.
//!
//! Only a group's own shard knows of it. So a device tells its account's others when it takes up a
//! group whose title another has. They then don't take that other for the only one in an outage.

use bytes::Bytes;
use lanternpost_wire::{ChatId, cbor};

use crate::Ctx;
use crate::chat::common::tables::Table;
use crate::chat::content::NAMESAKE;
use crate::chat::schedule::Scheduler;
use crate::chat::sending::job::Task;
use crate::chat::sending::outbox::Founding;

/// The most groups that one note names besides the new one.
const MAX_OLDER: usize = 64;

fn own_chat(cx: &Ctx) -> ChatId {
    ChatId::direct(&cx.me().account, &cx.me().account)
}

/// This device is about to create `chat`, rename it or first write in it, under `title`.
pub fn tell(cx: &mut Ctx, scheduler: &mut Scheduler, chat: ChatId, title: &str) {
    let me = cx.me().account;
    if cx.journal(&me).is_some_and(|it| it.members().len() == 1) {
        return;
    }
    let others = scheduler.titled(cx, title).into_iter().filter(|it| *it != chat);
    let older = Vec::from_iter(others.take(MAX_OLDER));
    if older.is_empty() {
        return;
    }
    let envelope = Bytes::from([&NAMESAKE[..], &cbor::to_vec(&(chat, older))].concat());
    scheduler.update(cx, own_chat(cx), |cx, conversation, around| {
        let mut sender = conversation.sender(around);
        sender.outbox.founding = Some(Founding::direct([me, me]));
        sender.add_chore(cx, Task::disclosure(envelope));
    });
}

/// The groups that other devices have taken up under the title of `chat`.
pub fn told(cx: &Ctx, chat: ChatId) -> Vec<ChatId> {
    Table::Namesakes.all_of(&cx.db, chat)
}

/// Whether `title` may also be that of a group on a shard that has not answered.
pub fn may_lack(cx: &mut Ctx, scheduler: &mut Scheduler, title: &str) -> bool {
    if scheduler.shared.knows_heads {
        return false;
    }
    let titled = scheduler.titled(cx, title);
    titled.iter().flat_map(|it| told(cx, *it)).any(|it| !titled.contains(&it))
        || !scheduler.get(&cx.db, own_chat(cx)).log.is_caught_up()
}
