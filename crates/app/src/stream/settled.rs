//! Printing how unconfirmed sends have ended.

use std::collections::BTreeMap;

use lanternpost_client::{ChatCommand, Command as Ask, Error, MessageId, SendStatus, Sent};

use crate::device::ask_chat;
use crate::turn::Turn;
use crate::{App, Event, Out};

pub(super) struct Settled<'a> {
    app: &'a App,
    out: &'a Out,
    /// Whether a refusal waits for the end of a command that may yet save that message.
    pub withholds: bool,
}

impl<'a> Settled<'a> {
    pub(super) fn new(app: &'a App, out: &'a Out) -> Self {
        Self { app, out, withholds: false }
    }

    /// The device forgets how a send ended only once that is printed. A repeat does no harm.
    pub(super) async fn tell(&mut self) -> Result<(), Error> {
        let app = self.app;
        // Whoever has the turn looks again after it, for what came while others were kept out.
        while !self.out.is_stopped() && !self.ended().await?.is_empty() {
            if let Turn::Taken = app.in_turn("settled.lock", self.print()).await? {
                break;
            }
        }
        Ok(())
    }

    async fn print(&mut self) -> Result<(), Error> {
        let (mut told, mut printed) = (Vec::new(), Ok(()));
        for sent in self.ended().await? {
            let line = Event::Settled(sent.clone().into()).into();
            printed = self.out.deliver(vec![(line, None)]).await;
            if printed.is_err() {
                break;
            }
            told.push(sent);
        }
        self.app.device.call(Ask::Chat(ChatCommand::ForgetSettled(told))).await?;
        printed
    }

    /// How sends have ended, except for refusals that a later try may undo unasked.
    async fn ended(&mut self) -> Result<Vec<Sent>, Error> {
        let app = self.app;
        let all = || ask_chat!(app.device, ChatCommand::Settled => Unsettled);
        let mut settled = all().await?;
        self.withholds = false;
        if settled.iter().any(|sent| sent.status != SendStatus::Saved) {
            let (marked, queued) = (app.home.trying(), app.unsent_ids().await?);
            // While the marks can't be read, any send may have one.
            let is_tried = |id: &MessageId| {
                queued.contains(id) || !marked.as_ref().is_ok_and(|it| !it.contains(id))
            };
            // A try that has ended meanwhile has taken its refusal back.
            let still = all().await?.into_iter().map(|sent| ((sent.chat, sent.id), sent.status));
            let still = BTreeMap::from_iter(still);
            let is_final = |sent: &Sent| sent.status == SendStatus::Saved || !is_tried(&sent.id);
            self.withholds = !settled.iter().all(is_final);
            settled.retain(|sent| {
                is_final(sent) && still.get(&(sent.chat, sent.id)) == Some(&sent.status)
            });
        }
        Ok(settled)
    }
}

#[cfg(test)]
mod tests {
    use lanternpost_client::{ChatId, ChatReply, Reply};

    use super::*;

    #[tokio::test]
    async fn no_refusal_is_final_while_the_marks_of_running_commands_cannot_be_read() {
        let (home, (out, _lines)) = (tempfile::tempdir().unwrap(), Out::channel());
        let app = crate::model::app(home.path(), |_| {
            let (id, chat) = (MessageId([1; 16]), ChatId([2; 16]));
            let status = SendStatus::Refused("late".into());
            let sent = Sent { id, chat, status, cause: None, key: None };
            Ok(Reply::Chat(ChatReply::Unsettled(vec![sent])))
        });
        let (mut settled, marks) = (Settled::new(&app, &out), home.path().join("trying"));
        std::fs::write(&marks, "no folder").unwrap();
        assert_eq!((settled.ended().await.unwrap().len(), settled.withholds), (0, true));
        std::fs::remove_file(marks).unwrap();
        assert_eq!((settled.ended().await.unwrap().len(), settled.withholds), (1, false));
    }
}
