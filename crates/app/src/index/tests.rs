use std::time::Duration;

use lanternpost_client::{DeviceId, MessageId};
use lanternpost_crypto::Secret;

use super::*;
use crate::note::{MarkKind, Setting};
use crate::{Placeholder, Standing};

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
    let key = async || Ok(Secret::from_bytes([1; 32]));
    let device = Device::open(home.path(), key, Duration::from_secs(600)).await.unwrap();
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
async fn a_flood_of_settings_stops_growing_the_index_and_later_ones_still_count() {
    const FLOOD: u64 = 110_000;
    let home = tempfile::tempdir().unwrap();
    let key = async || Ok(Secret::from_bytes([1; 32]));
    let device = Device::open(home.path(), key, Duration::from_secs(600)).await.unwrap();
    let me = AccountId::default();
    let ids = |seq: u64| {
        let bytes = (u64::MAX - seq).to_be_bytes();
        (
            AccountId(std::array::from_fn(|at| bytes[at % 8])),
            ChatId(std::array::from_fn(|at| bytes[at % 8])),
        )
    };
    let (mut index, mut counts) = (Index::load(device, me).await.unwrap(), Vec::new());
    for seq in 1..=2 * FLOOD {
        let ((account, chat), standing) = (ids(seq), Standing::Blocked);
        let person = Setting::Person { account, name: "x".into(), standing };
        for setting in [person, Setting::Accept(chat), Setting::Read { chat, seq: 1 }] {
            let note = message(seq, Note::Setting(setting).into());
            index.fold(Message { chat: ChatId::direct(&me, &me), ..note }).await.unwrap();
        }
        if seq % FLOOD == 0 {
            index.advance(seq);
            counts.push(index.settings().kept().count());
            assert!(index.blocks(&account) && index.settings().accepted.contains_key(&chat));
        }
    }
    assert_eq!(counts, [300_000; 2]);
}

#[tokio::test]
async fn a_block_that_waits_for_its_turn_counts_for_every_process_until_a_later_setting() {
    let home = tempfile::tempdir().unwrap();
    let key = async || Ok(Secret::from_bytes([1; 32]));
    let device = Device::open(home.path(), key, Duration::from_secs(600)).await.unwrap();
    let (me, account) = (AccountId::default(), AccountId([1; 32]));
    let set = |seq, standing| {
        let note = Note::Setting(Setting::Person { account, name: "bob".into(), standing });
        Message { chat: ChatId::direct(&me, &me), ..message(seq, note.into()) }
    };
    let block = [set(5, Standing::Blocked)];
    let mut index = Index::load(device.clone(), me).await.unwrap();
    assert!(index.fold_early(&block) && index.save().await.unwrap());

    let mut index = Index::load(device, me).await.unwrap();
    index.fold(set(4, Standing::Contact)).await.unwrap();
    assert!(index.blocks(&account) && !index.fold_early(&block));
    index.fold(set(6, Standing::Stranger)).await.unwrap();
    assert!(!index.fold_early(&block) && !index.blocks(&account));
}

#[tokio::test]
async fn a_label_that_waits_for_its_turn_counts_if_its_own_device_has_set_it() {
    let home = tempfile::tempdir().unwrap();
    let key = async || Ok(Secret::from_bytes([1; 32]));
    let device = Device::open(home.path(), key, Duration::from_secs(600)).await.unwrap();
    let (me, tablet, other) = (AccountId::default(), DeviceId([1; 32]), DeviceId([2; 32]));
    let rename = |seq, device, label: &str| {
        let note = Note::Setting(Setting::Label { device: tablet, label: label.into() });
        Message { chat: ChatId::direct(&me, &me), device, ..message(seq, note.into()) }
    };
    let mut index = Index::load(device, me).await.unwrap();
    index.fold(rename(4, tablet, "work")).await.unwrap();
    let early = [rename(5, tablet, "kids"), rename(6, other, "forged")];
    assert!(index.fold_early(&early) && !index.fold_early(&early));
    assert_eq!(index.settings().label(&tablet).unwrap(), "kids");
}
