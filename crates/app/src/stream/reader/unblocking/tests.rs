//! Readers of the home's place, on a model of the device, while a block begins or ends.

use std::path::Path;
use std::sync::{Arc, Mutex};

use lanternpost_client::{
    ChatCommand, ChatInfo, ChatRef, ChatReply, Command, Content, MessageId, OwnChatRead, Received,
    Reply,
};

mod unseen;

use super::*;
use crate::note::{Note, Setting};
use crate::out::Lines;
use crate::stream::printing::print;
use crate::stream::reader::Batch;
use crate::{App, ContactStatus, Out, Resume};

const ME: AccountId = AccountId([1; 32]);
const BOB: AccountId = AccountId([2; 32]);
const CYD: AccountId = AccountId([3; 32]);
/// The settings are withheld while the last message says this.
const GAP: &str = "gap";
const BOBS_GROUP: ChatId = ChatId([7; 16]);
const CYDS_GROUP: ChatId = ChatId([8; 16]);

fn group(chat: ChatId, founder: AccountId) -> ChatReply {
    ChatReply::Info(ChatInfo {
        seniors: Vec::new(),
        former_titles: Vec::new(),
        chat,
        title: "club".into(),
        group: true,
        creator: Some(founder),
        added_by: Some(founder),
        has_quit: false,
        was_demoted: false,
        members: Vec::new(),
        left: false,
        answered: false,
        last_seq: 99,
        last_at_ms: 0,
    })
}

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

fn setting(position: u64, standing: ContactStatus) -> Message {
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
            ChatCommand::History { chat, after, .. } => {
                ChatReply::Messages(since(after).filter(|it| chat == it.chat.into()).collect())
            }
            ChatCommand::Received(_) => {
                ChatReply::Received(Received { up_to: u64::MAX, held: Vec::new() })
            }
            ChatCommand::ReadOwnChat { .. } | ChatCommand::ReadOwnChatForInbox => {
                let (early, inbox) = (Vec::new(), all.len() as u64);
                let is_held = all.last().is_some_and(|it| it.content.text() == Some(GAP));
                ChatReply::OwnChat(OwnChatRead { is_current: !is_held, is_held, early, inbox })
            }
            ChatCommand::Info(ChatRef::Id(BOBS_GROUP)) => group(BOBS_GROUP, BOB),
            ChatCommand::Info(ChatRef::Id(CYDS_GROUP)) => group(CYDS_GROUP, CYD),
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
    let standing =
        |is_blocked| if is_blocked { ContactStatus::Blocked } else { ContactStatus::Stranger };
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

fn in_group(chat: ChatId, account: AccountId, position: u64, text: &str) -> Message {
    Message { chat, ..message(account, position, text.into()) }
}

/// Bob is blocked, and then each of `steps` enters the inbox and is read. Counts the hellos, for the
/// home's place and for a caller who resumes from its last line.
async fn hellos_after(steps: &[&[Message]]) -> [usize; 2] {
    let all = Arc::new(Mutex::new(vec![setting(1, ContactStatus::Blocked)]));
    let home = tempfile::tempdir().unwrap();
    let app = app_with(home.path(), all.clone());
    let (mut hellos, mut places) = ([0; 2], [None, Some("start".to_owned())]);
    for step in steps {
        all.lock().unwrap().extend_from_slice(step);
        for (hellos, place) in hellos.iter_mut().zip(&mut places) {
            let (app, after, (out, mut lines)) = (&app, place.clone(), Out::channel());
            let reading = async move {
                Reader::new(app, Resume { after }, &out).await.unwrap().drain().await.unwrap();
            };
            tokio::join!(reading, async {
                while let Some(line) = lines.recv().await {
                    let line = serde_json::to_value(line).unwrap();
                    *hellos += usize::from(line["text"] == "hello");
                    *place = line["position"].as_str().map(str::to_owned).or(place.take());
                }
            });
        }
    }
    hellos
}

#[tokio::test]
async fn a_muted_groups_message_is_printed_after_an_unblock() {
    let late = [setting(2, ContactStatus::Stranger), in_group(BOBS_GROUP, BOB, 3, "hello")];
    assert_eq!(hellos_after(&[&[], &late]).await, [1; 2]);
}

/// It is in the inbox early if a command has named the group by its id.
#[tokio::test]
async fn a_muted_groups_message_is_printed_after_an_unblock_although_it_came_early() {
    let early = [in_group(BOBS_GROUP, BOB, 2, "hello"), message(CYD, 3, "other".into())];
    assert_eq!(hellos_after(&[&early]).await, [0; 2]);
    let steps: [&[Message]; 3] = [&early, &[setting(4, ContactStatus::Stranger)], &[]];
    assert_eq!(hellos_after(&steps).await, [1; 2], "it was passed over for good");
}

#[tokio::test]
async fn an_unblock_prints_nothing_that_was_hidden_in_a_shared_group() {
    let accept = message(ME, 2, Note::Setting(Setting::Accept(BOBS_GROUP)).into());
    for (chat, first) in [
        (BOBS_GROUP, in_group(BOBS_GROUP, CYD, 2, "other")),
        (BOBS_GROUP, accept),
        (CYDS_GROUP, message(CYD, 2, "other".into())),
    ] {
        // The one-to-one message starts a list, which must not bring the group's with it.
        let (waits, hidden) = (message(BOB, 3, "waits".into()), in_group(chat, BOB, 4, "hello"));
        let early = [first, waits, hidden, message(CYD, 5, "other".into())];
        assert_eq!(hellos_after(&[&early, &[setting(6, ContactStatus::Stranger)]]).await, [0; 2]);
    }
}

#[tokio::test]
async fn a_block_that_is_in_doubt_holds_back_no_one_else_and_loses_nothing() {
    let texts = [(BOB, 2, "hello"), (CYD, 3, "hello"), (CYD, 4, GAP)];
    let early = texts.map(|(from, position, text)| in_group(CYDS_GROUP, from, position, text));
    assert_eq!(hellos_after(&[&early]).await, [1; 2]);
    assert_eq!(hellos_after(&[&early, &[setting(5, ContactStatus::Stranger)], &[]]).await, [2; 2]);
}

/// A setting as this version makes it, which has a date.
fn set_at(position: u64, at_ms: u64, setting: Setting) -> Message {
    let note = Note::Set { replaces: Default::default(), setting };
    Message { at_ms, ..message(ME, position, note.into()) }
}

fn unblock_at(position: u64, at_ms: u64) -> Message {
    let standing = ContactStatus::Stranger;
    set_at(position, at_ms, Setting::Person { account: BOB, name: "bob".into(), standing })
}

#[tokio::test]
async fn a_muted_groups_message_is_printed_although_the_group_has_been_answered_since() {
    let accept = |position, at_ms| set_at(position, at_ms, Setting::Accept(BOBS_GROUP));
    for (at_ms, late) in [
        (10, [unblock_at(4, 20), accept(5, 30)]),
        // The group's shard has a clock that is ahead.
        (99, [unblock_at(4, 20), accept(5, 30)]),
        (10, [accept(4, 20), unblock_at(5, 30)]),
        (10, [unblock_at(4, 20), in_group(BOBS_GROUP, CYD, 5, "other")]),
        (10, [unblock_at(4, 20), in_group(BOBS_GROUP, ME, 5, "mine")]),
    ] {
        let hello = Message { at_ms, ..in_group(BOBS_GROUP, BOB, 2, "hello") };
        let early = [hello, message(CYD, 3, "other".into())];
        assert_eq!(hellos_after(&[&early, &late, &[]]).await, [1; 2]);
    }
}

/// A restore can lose an unblock, which its device gives back later.
#[tokio::test]
async fn a_message_that_was_saved_after_an_unblock_is_printed_although_it_came_first() {
    for (at_ms, expected) in [(10, 0), (30, 1)] {
        let hello = Message { at_ms, ..in_group(CYDS_GROUP, BOB, 2, "hello") };
        let early = [hello, message(CYD, 3, "other".into())];
        assert_eq!(hellos_after(&[&early, &[unblock_at(4, 20)], &[]]).await, [expected; 2]);
    }
}

#[tokio::test]
async fn a_later_setting_does_not_move_the_end_of_a_block() {
    for (at_ms, expected) in [(10, 0), (30, 1)] {
        let hello = Message { at_ms, ..in_group(CYDS_GROUP, BOB, 2, "hello") };
        let early = [hello, message(CYD, 3, "other".into())];
        let late = [unblock_at(4, 40), unblock_at(5, 20)];
        assert_eq!(hellos_after(&[&early, &late, &[]]).await, [expected; 2]);
    }
}

/// The lines of a reader whose output is closed after `most` of them.
async fn read_at_most(app: &App, after: Option<String>, most: usize) -> Vec<serde_json::Value> {
    let (out, mut lines) = Out::channel();
    let reading = async move {
        Reader::new(app, Resume { after }, &out).await.unwrap().drain().await.ok();
    };
    let printing = async move {
        let mut printed = Vec::new();
        while printed.len() < most
            && let Some(line) = lines.recv().await
        {
            printed.push(serde_json::to_value(line).unwrap());
        }
        printed
    };
    tokio::join!(reading, printing).1
}

#[tokio::test]
async fn a_reader_that_is_stopped_amid_an_unblock_prints_no_edit_of_a_hidden_message() {
    let hidden = in_group(CYDS_GROUP, BOB, 2, "hidden");
    let on = crate::Target { seq: hidden.seq, id: hidden.id };
    let edit = Note::Mark { on, kind: MarkKind::Edit, value: "edited".into() };
    let edit = Message { chat: CYDS_GROUP, ..message(BOB, 6, edit.into()) };
    for mut place in [None, Some("start".to_owned())] {
        let mut inbox = vec![setting(1, ContactStatus::Blocked), hidden.clone()];
        inbox.extend((3..6).map(|position| message(BOB, position, position.to_string().into())));
        inbox.extend([edit.clone(), message(CYD, 7, "other".into())]);
        let (home, all) = (tempfile::tempdir().unwrap(), Arc::new(Mutex::new(inbox)));
        let (app, mut texts) = (app_with(home.path(), all.clone()), Vec::new());
        let mut unblock = Some(setting(8, ContactStatus::Stranger));
        for most in [usize::MAX, 1, usize::MAX] {
            for line in read_at_most(&app, place.clone(), most).await {
                place = line["position"].as_str().map(str::to_owned);
                texts.push(line["text"].clone());
            }
            all.lock().unwrap().extend(unblock.take());
        }
        // A line at which the output closes may be printed again.
        texts.dedup();
        assert_eq!(texts, ["other", "3", "4", "5"]);
    }
}

#[tokio::test]
async fn an_edit_that_an_unblock_prints_leaves_earlier_messages_hidden() {
    let on = crate::Target { seq: 1, id: MessageId([99; 16]) };
    let edit = Note::Mark { on, kind: MarkKind::Edit, value: "edited".into() };
    let inbox = vec![
        setting(1, ContactStatus::Blocked),
        in_group(CYDS_GROUP, BOB, 2, "hidden"),
        Message { chat: CYDS_GROUP, ..message(BOB, 3, edit.into()) },
        message(BOB, 4, "one".into()),
        message(BOB, 5, "two".into()),
    ];
    let (home, all) = (tempfile::tempdir().unwrap(), Arc::new(Mutex::new(inbox)));
    let app = app_with(home.path(), all.clone());
    read_at_most(&app, None, usize::MAX).await;
    all.lock().unwrap().push(setting(6, ContactStatus::Stranger));
    read_at_most(&app, None, usize::MAX).await;
    for (chat, expected) in [(CYDS_GROUP, vec![2]), (ChatId::direct(&ME, &BOB), vec![])] {
        let unprinted = Unprinted(&app.device).between(chat, 0, 9).await.unwrap();
        assert_eq!(Vec::from_iter(unprinted), expected);
    }
}
