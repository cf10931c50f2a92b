//! Following an owner that was started before the program was upgraded.
//!
//! An owner hangs up on a command that it does not know, so it is never sent one.

use lanternpost_client::{ChatCommand, ChatReply, Command, Error, Reply};

/// What to do with a command for an owner that states no revision.
pub(super) enum Adapted {
    Ask(Command),
    Answer(Result<Reply, Error>),
}

pub(super) fn adapt(command: Command) -> Adapted {
    match command {
        Command::Chat(ChatCommand::SendNew { chat, id, content }) => {
            Adapted::Ask(Command::Chat(ChatCommand::SendWithId { chat, id, content }))
        }
        // The owner keeps them, for a reader of its own release or for the next owner.
        Command::Chat(ChatCommand::Settled) => {
            Adapted::Answer(Ok(Reply::Chat(ChatReply::Unsettled(Vec::new()))))
        }
        Command::Chat(ChatCommand::ForgetSettled(_)) => {
            Adapted::Answer(Ok(Reply::Chat(ChatReply::Done)))
        }
        Command::CheckShare(_) => Adapted::Answer(Err(Error::Invalid(
            "an older Lanternpost has this device open; stop it first".into(),
        ))),
        command => Adapted::Ask(command),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternpost_client::{Content, MessageId};
    use lanternpost_crypto::Secret;

    use super::super::Device;
    use super::super::protocol::{self, Hello, Request, Response, VERSION};
    use super::super::rendezvous::Rendezvous;
    use super::*;

    #[tokio::test]
    async fn an_older_owner_is_sent_only_commands_that_it_knows() {
        let home = tempfile::tempdir().unwrap();
        let mut rendezvous = Rendezvous::claim(home.path()).unwrap().unwrap();
        let listener = rendezvous.listen(home.path()).unwrap();
        let owner = tokio::spawn(async move {
            let (mut reader, mut writer) = protocol::split(listener.accept().await.unwrap().0);
            let hello = Hello { version: VERSION.into(), key: Secret::from_bytes([1; 32]) };
            writer.write(hello).await.unwrap();
            let mut heard = Vec::new();
            while let Some(Request { id, command, .. }) = reader.read().await {
                heard.push(command);
                writer.write(Response::Reply(id, Box::new(Ok(Reply::Done)))).await.unwrap();
            }
            heard
        });
        let unlock = async || Err(Error::Closed);
        let device = Device::open(home.path(), unlock, Duration::from_secs(60)).await.unwrap();
        let chat = |command| device.call(Command::Chat(command));
        let (id, content) = (MessageId([2; 16]), Content::from("hello"));
        chat(ChatCommand::SendNew { chat: "@bob".parse().unwrap(), id, content }).await.unwrap();
        let settled = chat(ChatCommand::Settled).await;
        chat(ChatCommand::ForgetSettled(Vec::new())).await.unwrap();
        let checked = device.call(Command::CheckShare(String::new())).await;
        device.close().await;

        let heard = owner.await.unwrap();
        assert!(matches!(
            heard[..],
            [Command::Chat(ChatCommand::SendWithId { id: sent, .. })] if sent == id
        ));
        assert!(matches!(settled, Ok(Reply::Chat(ChatReply::Unsettled(all))) if all.is_empty()));
        assert!(matches!(checked, Err(Error::Invalid(_))));
    }
}
