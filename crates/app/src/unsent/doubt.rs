//! Finding out how a message's tries ended, when it must not be tried again.

use lanternpost_client::{Abandoned, ChatCommand, ChatId, Command, Error, SendStatus};

use crate::device::ask_chat;
use crate::queued::Queued;
use crate::{App, Sent};

impl App {
    /// Sends nothing. If no try has saved it, it is refused with `why`. While that is not known, the
    /// error is `why`, and the doubt stays.
    pub(super) async fn end_of_tries(&self, message: &Queued, why: Error) -> Result<Sent, Error> {
        let id = message.id;
        // A send passes through these three lists in this order.
        let is_overdue = !self.device.overdue().is_ok_and(|it| !it.contains(&id));
        let open = ask_chat!(self.device, ChatCommand::Unsettled => Unsettled).await?;
        if is_overdue || open.iter().any(|it| it.id == id) {
            return Err(why);
        }
        let ended = ask_chat!(self.device, ChatCommand::Settled => Unsettled).await?;
        // A try that never found its conversation has an end of its own, which says less.
        let ends = ended.into_iter().filter(|it| it.id == id);
        let Some(end) = ends.max_by_key(|it| it.chat != ChatId::default()) else {
            // `sync` has printed its end, or a process died before it could note that.
            let chat = self.destination(&message.chat).await?;
            let settle = ChatCommand::Abandon(Abandoned { chat, id, keyed: None });
            return self.device.call(Command::Chat(settle)).await.and(Err(why));
        };
        match end.status {
            SendStatus::Saved => Ok(end.into()),
            SendStatus::Refused(_) => Ok(Sent { chat: Some(end.chat), ..Sent::refused(id, &why) }),
            SendStatus::Unconfirmed => Err(why),
        }
    }
}
