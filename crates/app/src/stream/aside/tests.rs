//! Readers of the home's place, on a model of the device, while a block begins or ends.

use std::path::Path;
use std::sync::{Arc, Mutex};

use lanternpost_client::{ChatCommand, ChatReply, Command, Content, MessageId, OwnChatRead, Reply};

use super::*;
use crate::note::{Note, Setting};
use crate::out::Lines;
use crate::stream::{Batch, print};
use crate::{App, Out, Resume, Standing};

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

/// An app whose device has `held` in its inbox.
fn app_with(home: &Path, held: Arc<Mutex<Vec<Message>>>) -> App {
    crate::model::app(home, move |command| {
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
    })
}

async fn count_hellos(mut lines: Lines) -> usize {
    let mut count = 0;
    while let Some(line) = lines.recv().await {
        count += usize::from(serde_json::to_value(line).unwrap()["text"] == "hello");
    }
    count
}

/// What happens between two steps of the slow reader.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Meanwhile {
    Nothing,
    /// The block begins or ends, and the other reader prints what was set aside.
    OtherLooks,
    /// The same, and the other reader goes on to the end of the inbox.
    OtherDrains,
}

/// A slow reader judges a message of bob's, notes what it sets aside, and moves the home's place. Something
/// happens before the second step and before the third. Counts that message's lines once no block is left.
async fn lines_of_a_race(mut is_blocked: bool, between: [Meanwhile; 2], dies: bool) -> usize {
    let standing = |is_blocked| if is_blocked { Standing::Blocked } else { Standing::Stranger };
    let hello = message(BOB, 2, "hello".into());
    let all = Arc::new(Mutex::new(vec![setting(1, standing(is_blocked)), hello]));
    let home = tempfile::tempdir().unwrap();
    let app = app_with(home.path(), all.clone());
    let (out, lines) = Out::channel();
    let reading = async move {
        let reader = async || Reader::new(&app, Resume { after: None }, &out).await.unwrap();
        let (mut slow, mut other) = (reader().await, reader().await);
        let set = |is_blocked| {
            let mut all = all.lock().unwrap();
            let position = all.len() as u64 + 1;
            all.push(setting(position, standing(is_blocked)));
        };
        let mut meanwhile = async |what| {
            if what != Meanwhile::Nothing {
                is_blocked = !is_blocked;
                set(is_blocked);
                other.print_unblocked().await.unwrap();
            }
            if what == Meanwhile::OtherDrains {
                other.drain().await.unwrap();
            }
        };
        let (mut shown, after) = slow.place().await.unwrap();
        let Batch { lines, mut list, aside } = slow.batch(after).await.unwrap();
        meanwhile(between[0]).await;
        let may_print = match dies {
            true => shown.as_mut().unwrap().begin_edition().map(|_| false),
            false => slow.go_by(&aside, &mut list, shown.as_mut()).await,
        };
        meanwhile(between[1]).await;
        if may_print.unwrap() {
            print(lines, shown, &app, &out).await.unwrap();
        }
        set(false);
        other.drain().await.unwrap();
        slow.drain().await.unwrap();
    };
    tokio::join!(reading, count_hellos(lines)).1
}

#[tokio::test]
async fn a_message_is_printed_once_although_two_readers_race_a_block_or_its_end() {
    let all = [Meanwhile::Nothing, Meanwhile::OtherLooks, Meanwhile::OtherDrains];
    for between in all.into_iter().flat_map(|first| all.map(|second| [first, second])) {
        for (is_blocked, dies) in [(true, false), (false, false), (true, true), (false, true)] {
            let lines = lines_of_a_race(is_blocked, between, dies).await;
            assert_eq!(lines, 1, "blocked: {is_blocked}, {between:?}, dies: {dies}");
        }
    }
}

/// Bob is blocked, writes in a group of his own, and is unblocked. Counts that message's lines. It is
/// in the inbox early if a command has named the muted group by its id.
async fn lines_from_a_muted_group(is_fetched_early: bool) -> usize {
    let hello = |at| Message { chat: ChatId([7; 16]), ..message(BOB, at, "hello".into()) };
    let (early, late) = match is_fetched_early {
        true => (vec![hello(2)], vec![setting(3, Standing::Stranger)]),
        false => (Vec::new(), vec![setting(2, Standing::Stranger), hello(3)]),
    };
    let all = Arc::new(Mutex::new(vec![setting(1, Standing::Blocked)]));
    let home = tempfile::tempdir().unwrap();
    let (app, (out, lines)) = (app_with(home.path(), all.clone()), Out::channel());
    let reading = async move {
        for messages in [early, late] {
            all.lock().unwrap().extend(messages);
            Reader::new(&app, Resume { after: None }, &out).await.unwrap().drain().await.unwrap();
        }
    };
    tokio::join!(reading, count_hellos(lines)).1
}

#[tokio::test]
async fn a_muted_groups_message_is_printed_after_an_unblock() {
    assert_eq!(lines_from_a_muted_group(false).await, 1);
}

#[tokio::test]
#[should_panic(expected = "it was passed over for good")]
async fn known_issue_a_muted_groups_message_is_printed_after_an_unblock_although_it_came_early() {
    assert_eq!(lines_from_a_muted_group(true).await, 1, "it was passed over for good");
}
