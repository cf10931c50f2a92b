use std::time::Duration;

use lanternpost_client::{ChatReply, DeviceId, MessageId, Options, Received, Reply};
use lanternpost_crypto::Secret;

use super::*;
use crate::note::{MarkKind, Setting};
use crate::{App, ContactStatus, Placeholder, Protection};

fn message(seq: u64, content: Content) -> Message {
    Message {
        id: MessageId([seq as u8; 16]),
        chat: ChatId::default(),
        seq,
        account: AccountId::default(),
        from: "ada".into(),
        device: DeviceId::default(),
        n: 1,
        at_ms: 0,
        content,
        position: 0,
        former_seqs: Vec::new(),
        trail: 0,
        is_repair: false,
    }
}

#[tokio::test]
async fn a_deletion_and_a_reply_that_come_first_find_their_target_however_rollbacks_number_it() {
    let home = tempfile::tempdir().unwrap();
    let options = Options::home(home.path(), Secret::from_bytes([1; 32]));
    let app =
        App::alone(options, Protection::Key, crate::native::Folder::at("unused".as_ref()).spool())
            .unwrap()
            .0;
    let device = app.device.with_timeout(Duration::from_secs(600));
    let after = |rollbacks: u64, place: u64| rollbacks << Message::RELAPSE_SHIFT | place;
    for (early, late) in [(1, 0), (0, 1), (2, 1), (1, 1), (0, 0)] {
        let mut index = Index::load(device.clone(), AccountId::default()).await.unwrap();
        let text = message(after(late, 5), Content::Text("oops".into()));
        let (chat, to) = (text.chat, Target { seq: 5, id: text.id });
        let delete = Note::Mark { on: to, kind: MarkKind::Delete, value: String::new() };
        let reply = message(after(early, 8), Note::Reply { to, text: "what?".into() }.into());
        let [target, answer] = [&text, &reply].map(|it| Target { seq: it.seq, id: it.id });
        for message in [reply, message(after(early, 9), delete.into()), text] {
            index.fold(message).await.unwrap();
        }

        let page = index.page(chat, target.seq).await.unwrap();
        assert_eq!(page.post(target).unwrap().text(), Err(Placeholder::Deleted), "{early} {late}");
        let page = index.page(chat, answer.seq).await.unwrap();
        let quote = index.show(chat, page.post(answer).unwrap()).await.unwrap().reply_to.unwrap();
        assert!(early < late || quote.seq == target.seq, "{early} {late}");
    }
}

#[tokio::test]
async fn a_reply_to_a_place_that_a_restore_has_lost_quotes_the_message_where_it_was_saved_again() {
    let home = tempfile::tempdir().unwrap();
    let options = Options::home(home.path(), Secret::from_bytes([1; 32]));
    let app =
        App::alone(options, Protection::Key, crate::native::Folder::at("unused".as_ref()).spool())
            .unwrap()
            .0;
    let device = app.device.with_timeout(Duration::from_secs(600));
    for (has_held_it, reply_seq) in [(true, 6), (true, 1 << 32 | 1), (false, 1 << 32 | 900)] {
        let mut index = Index::load(device.clone(), AccountId::default()).await.unwrap();
        let lost = message(5, Content::Text("at noon?".into()));
        let (chat, to) = (lost.chat, Target { seq: 5, id: lost.id });
        let reply = message(reply_seq, Note::Reply { to, text: "yes".into() }.into());
        let (answer, seq) = (Target { seq: reply.seq, id: reply.id }, 1 << 32 | 2);
        let former_seqs = Vec::from_iter(has_held_it.then_some(5));
        let again = Message { seq, former_seqs, ..lost.clone() };
        for message in has_held_it.then_some(lost).into_iter().chain([reply, again]) {
            index.fold(message).await.unwrap();
        }
        let page = index.page(chat, answer.seq).await.unwrap();
        let quote = index.show(chat, page.post(answer).unwrap()).await.unwrap().reply_to.unwrap();
        assert_eq!((quote.seq, quote.excerpt.as_str()), (seq, "at noon?"));
    }
}

#[tokio::test]
async fn what_a_full_disk_does_not_take_of_the_index_is_read_from_memory() {
    let last = 2 * UNSAVED_AT_REST as u64;
    let stored = |seq: u64| (seq, message(seq, Content::Text(seq.to_string())));
    let device = Device::answered_by(move |command| {
        std::future::ready(match command {
            lanternpost_client::Command::AppRead { .. } => Ok(Reply::AppRows(Vec::new())),
            lanternpost_client::Command::Chat(ChatCommand::Recorded { after, .. }) => {
                Ok(Reply::Chat(ChatReply::Recorded((after + 1..=last).map(stored).collect())))
            }
            _ => Err(Error::Disk { path: "cache".into(), cause: "it is full".into() }),
        })
    });
    OwnChat::load(&device, ME).await.unwrap().refresh(&device, &[]).await.unwrap();
    let mut index = Index::load(device, ME).await.unwrap();
    index.refresh().await.unwrap();
    for (seq, Message { chat, id, .. }) in [1, last].map(stored) {
        let page = index.page(chat, seq).await.unwrap();
        assert_eq!(page.post(Target { seq, id }).unwrap().text(), Ok(&*seq.to_string()));
    }
}

const ME: AccountId = AccountId([1; 32]);
const BOB: AccountId = AccountId([2; 32]);

fn own(seq: u64, note: Note) -> Message {
    Message { chat: ChatId::direct(&ME, &ME), account: ME, at_ms: seq, ..message(seq, note.into()) }
}

/// A message that replaces what `own_chat` has, with `seq` as its date.
fn set(own_chat: &OwnChat, seq: u64, setting: Setting) -> [Message; 1] {
    [own(seq, Note::Set { replaces: own_chat.settings.to_pass(&setting), setting })]
}

fn bob(standing: ContactStatus) -> Setting {
    Setting::Person { account: BOB, name: "bob".into(), standing }
}

async fn empty_own_chat() -> (Device, OwnChat) {
    let nothing = |_| Ok(Reply::Chat(ChatReply::Recorded(Vec::new())));
    let device = crate::model::app("unused".as_ref(), nothing).device;
    (device.clone(), OwnChat::load(&device, ME).await.unwrap())
}

fn highest() -> Version {
    table::decode(&table::encode(&u64::MAX)).unwrap()
}

#[tokio::test]
async fn a_flood_of_settings_stops_growing_the_index_and_later_ones_still_count() {
    const FLOOD: u64 = 110_000;
    let ids = |seq: u64| {
        let bytes = (u64::MAX - seq).to_be_bytes();
        (
            AccountId(std::array::from_fn(|at| bytes[at % 8])),
            ChatId(std::array::from_fn(|at| bytes[at % 8])),
        )
    };
    let ((_, mut own_chat), mut counts, mut flood) =
        (empty_own_chat().await, Vec::new(), Vec::new());
    for seq in 1..=2 * FLOOD {
        let ((account, chat), standing) = (ids(seq), ContactStatus::Blocked);
        let person = Setting::Person { account, name: "x".into(), standing };
        let all = [person, Setting::Accept(chat), Setting::Read { chat, seq: 1 }];
        if seq % FLOOD != 0 {
            flood.extend(all.map(|setting| own(seq, Note::Set { replaces: highest(), setting })));
            continue;
        }
        own_chat.fold(&std::mem::take(&mut flood));
        for setting in all {
            own_chat.fold(&set(&own_chat, seq, setting));
        }
        let settings = &own_chat.settings;
        counts.push(settings.kept().count());
        assert!(settings.blocks(&account) && settings.accepted.contains_key(&chat));
    }
    assert_eq!(counts, [300_000; 2]);
}

#[tokio::test]
async fn a_setting_replaces_a_thiefs_highest_one_an_old_releases_and_one_from_a_fast_clock() {
    let setting = || bob(ContactStatus::Blocked);
    for before in [
        own(1, Note::Set { replaces: highest(), setting: setting() }),
        own(1, Note::Kept(vec![Kept::Versioned { version: highest(), setting: setting() }])),
        own(1 << 41, Note::Setting(setting())),
        own(1 << 39, Note::Set { replaces: Version::default(), setting: setting() }),
    ] {
        let (_, mut own_chat) = empty_own_chat().await;
        assert!(own_chat.fold([&before]) && own_chat.settings.blocks(&BOB));
        own_chat.fold(&set(&own_chat, 2, bob(ContactStatus::Stranger)));
        assert!(!own_chat.fold([&before]) && !own_chat.settings.blocks(&BOB));
    }
}

#[tokio::test]
async fn a_block_that_waits_for_its_turn_counts_for_every_process_until_a_later_setting() {
    let (device, mut own_chat) = empty_own_chat().await;
    let [contact, block, unblock] =
        [(4, ContactStatus::Contact), (5, ContactStatus::Blocked), (6, ContactStatus::Stranger)]
            .map(|(seq, standing)| set(&own_chat, seq, bob(standing)));
    own_chat.refresh(&device, &block).await.unwrap();

    let mut own_chat = OwnChat::load(&device, ME).await.unwrap();
    own_chat.fold(&contact);
    assert!(own_chat.settings.blocks(&BOB) && !own_chat.fold(&block));
    own_chat.fold(&unblock);
    assert!(!own_chat.fold(&block) && !own_chat.settings.blocks(&BOB));
}

#[tokio::test]
async fn a_label_that_waits_for_its_turn_counts_if_its_own_device_has_set_it() {
    let (_, mut own_chat) = empty_own_chat().await;
    let (tablet, other) = (DeviceId([1; 32]), DeviceId([2; 32]));
    let rename = |seq, device, label: &str| {
        let note = Note::Setting(Setting::Label { device: tablet, label: label.into() });
        Message { device, ..own(seq, note) }
    };
    own_chat.fold([&rename(4, tablet, "work")]);
    let early = [rename(5, tablet, "kids"), rename(6, other, "forged")];
    assert!(own_chat.fold(&early) && !own_chat.fold(&early));
    assert_eq!(own_chat.settings.label(&tablet).unwrap(), "kids");
}

#[tokio::test]
async fn a_read_mark_leaves_out_only_the_messages_that_wait_and_an_old_answer_still_marks() {
    let (device, _) = empty_own_chat().await;
    let (mut index, chat) = (Index::load(device, ME).await.unwrap(), ChatId::default());
    let held = DeviceId([3; 32]);
    let id = |seq: u64, bit: u128| MessageId((bit << 79 | u128::from(seq)).to_be_bytes());
    for seq in 1..=9 {
        let text = Message { account: BOB, id: id(seq, 1), ..message(seq, "hi".into()) };
        let text = match seq {
            2 => Message { account: ME, id: id(seq, 0), ..text },
            4 => Message { account: ME, ..text },
            7 => Message { device: held, ..text },
            _ => text,
        };
        index.fold(text).await.unwrap();
    }
    let count = async |seen| {
        crate::unread::unread(&index, Walk::newest_first(chat), ReadMarks::default().and(seen))
            .await
    };
    let seen = Seen::of(&Received { up_to: u64::MAX, held: vec![(held, 6)] }, 9);
    let counts = [count(None).await, count(Some(&seen)).await];
    assert_eq!(
        counts.map(|it| it.map(|it| (it.count, it.first))),
        [Ok((6, Some(3))), Ok((1, Some(7)))]
    );
}
