//! Two readers of the home's place, on a model of the device, while a block ends.

use std::sync::{Arc, Mutex};

use futures_util::FutureExt;
use lanternpost_client::{ChatCommand, ChatReply, Command, Content, MessageId, OwnChatRead, Reply};

use super::*;
use crate::note::{Note, Setting};
use crate::shown::Shown;
use crate::stream::print;
use crate::{Out, Resume, Standing};

const ME: AccountId = AccountId([1; 32]);
const BOB: AccountId = AccountId([2; 32]);

fn message(account: AccountId, position: u64, content: Content) -> Message {
    Message {
        id: MessageId([position as u8; 16]),
        chat: ChatId::direct(&ME, &account),
        seq: position,
        account,
        from: "bob".into(),
        device: Default::default(),
        n: position,
        at_ms: 0,
        content,
        position,
        former_seqs: Vec::new(),
        trail: 0,
        is_repair: false,
    }
}

fn setting(position: u64, standing: Standing) -> Message {
    let setting = Setting::Person { account: BOB, name: "bob".into(), standing };
    message(ME, position, Note::Setting(setting).into())
}

/// One reader sets bob's message aside. The block ends, and the other reader looks at what is aside:
/// before the first has moved the home's place if it `is_early`. Counts the lines for that message.
async fn lines_after_an_unblock(is_early: bool) -> usize {
    let hello = message(BOB, 2, "hello".into());
    let all = Arc::new(Mutex::new(vec![setting(1, Standing::Blocked), hello]));
    let (home, held) = (tempfile::tempdir().unwrap(), all.clone());
    let app = crate::model::app(home.path(), move |command| {
        let all = held.lock().unwrap();
        let since = |after| all.iter().filter(move |it| it.position > after).cloned();
        let Command::Chat(command) = command else { return Err(Error::Unreachable) };
        Ok(Reply::Chat(match command {
            ChatCommand::Era => ChatReply::Era(0),
            ChatCommand::Inbox { after, limit } => {
                ChatReply::Messages(since(after).take(limit).collect())
            }
            ChatCommand::Recorded { after, .. } => {
                ChatReply::Recorded(since(after).map(|it| (it.position, it)).collect())
            }
            ChatCommand::History { .. } => ChatReply::Messages(Vec::new()),
            ChatCommand::ReadOwnChat { .. } => {
                let (early, inbox) = (Vec::new(), all.len() as u64);
                ChatReply::OwnChat(OwnChatRead { is_current: true, is_held: false, early, inbox })
            }
            ChatCommand::Info(_) => return Err(Error::NotFound("chat".into())),
            ChatCommand::Settled => ChatReply::Unsettled(Vec::new()),
            ChatCommand::List => ChatReply::Chats(Vec::new()),
            _ => return Err(Error::Unreachable),
        }))
    });
    let (out, mut lines) = Out::channel();
    let reading = async move {
        let reader = async || Reader::new(&app, Resume { after: None }, &out).await.unwrap();
        let (mut first, mut second) = (reader().await, reader().await);
        let place = Shown::read(&app.home, &app.device, |_| async { Ok(()) }.boxed()).await;
        let batch = first.batch(0).await.unwrap();
        all.lock().unwrap().push(setting(3, Standing::Stranger));
        if is_early {
            second.print_unblocked(0).await.unwrap();
        }
        print(batch, Some(place.unwrap()), &app, &out).await.unwrap();
        second.drain().await.unwrap();
        first.drain().await.unwrap();
    };
    let counting = async {
        let mut count = 0;
        while let Some(line) = lines.recv().await {
            count += usize::from(serde_json::to_value(line).unwrap()["text"] == "hello");
        }
        count
    };
    tokio::join!(reading, counting).1
}

#[tokio::test]
async fn what_one_reader_has_set_aside_is_printed_once_by_another() {
    assert_eq!(lines_after_an_unblock(false).await, 1);
}

#[tokio::test]
#[should_panic(expected = "it is printed once")]
async fn known_issue_a_message_is_printed_although_two_readers_race_an_unblock() {
    assert_eq!(lines_after_an_unblock(true).await, 1, "it is printed once");
}
