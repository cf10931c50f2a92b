//! Follows a change to a group with its confirmation, so that the caller waits for both.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use lanternpost_wire::ChatId;

use crate::ctx::Signal;
use crate::{ChatReply, Command, CommandId, Error, Reply};

/// The open [`Command::Confirmed`]s, with their deadlines, and their groups once the change is saved.
#[derive(Default)]
pub(crate) struct Confirmations(BTreeMap<CommandId, (u64, Option<ChatId>)>);

impl Confirmations {
    pub fn begin(&mut self, id: CommandId, deadline_ms: u64) {
        self.0.insert(id, (deadline_ms, None));
    }

    /// Takes a command's reply. It gives the caller's, or the step that comes first.
    pub fn on_reply(
        &mut self,
        id: CommandId,
        reply: Result<Reply, Error>,
    ) -> ControlFlow<Result<Reply, Error>, Signal> {
        ControlFlow::Break(match (self.0.remove(&id), reply) {
            (Some((deadline_ms, None)), Ok(Reply::Chat(ChatReply::Chat(chat)))) => {
                self.0.insert(id, (deadline_ms, Some(chat)));
                let confirm = Command::ConfirmGroup(chat).into();
                return ControlFlow::Continue(Signal::Resume(id, deadline_ms, confirm));
            }
            (Some((_, Some(chat))), Ok(Reply::Change(status))) if status.is_confirmed() => {
                Ok(Reply::Chat(ChatReply::Chat(chat)))
            }
            (Some((_, Some(_))), _) => Err(Error::Unconfirmed),
            (_, reply) => reply,
        })
    }
}
