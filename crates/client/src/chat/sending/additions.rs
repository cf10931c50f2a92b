//! Additions that are saved, and wait for what the new members have missed to be passed on (D12).
//!
//! The caller may close the device as soon as it is answered, which would leave that undone.

use lanternpost_wire::ChatId;

use crate::api::chat::ChatReply;
use crate::chat::common::timing::Alarm;
use crate::{CommandId, Ctx, Error, Reply};

#[derive(Default)]
pub struct Additions(Vec<Caller>);

struct Caller {
    id: CommandId,
    /// A backlog gets only half of the time that is left, since the backup is waited for next.
    read_by_ms: u64,
    deadline_ms: u64,
}

/// Whether this device has something to pass on.
#[derive(Clone, Copy)]
pub enum Owed {
    Nothing,
    /// Nothing so far, but the conversation has yet to be read to its end.
    Unknown,
    Something,
}

impl Additions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn hold(&mut self, cx: &Ctx, commands: Vec<CommandId>, deadline_ms: u64) {
        let read_by_ms = cx.now_ms.midpoint(deadline_ms);
        self.0.extend(commands.into_iter().map(|id| Caller { id, read_by_ms, deadline_ms }));
    }

    pub fn extend(&mut self, by_ms: u64) {
        self.0.iter_mut().for_each(|it| it.deadline_ms = it.deadline_ms.saturating_add(by_ms));
    }

    /// Answers the callers whose wait is over.
    pub fn answer(&mut self, cx: &mut Ctx, chat: ChatId, owed: Owed, alarm: &mut Alarm) {
        let may_wait = !cx.removed() && cx.shut_out().is_none();
        self.0.retain(|caller| {
            let done = Ok(Reply::Chat(ChatReply::Chat(chat)));
            let (due_ms, reply) = match owed {
                Owed::Nothing => (cx.now_ms, done),
                Owed::Unknown => (caller.read_by_ms, done),
                Owed::Something => (caller.deadline_ms, Err(Error::Unconfirmed)),
            };
            let waits = may_wait && !alarm.is_due(cx, due_ms);
            if !waits {
                cx.reply(caller.id, reply);
            }
            waits
        });
    }
}
