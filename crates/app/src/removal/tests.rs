//! Labels, on a model of a device that is behind with its settings.

use std::path::Path;
use std::sync::{Arc, Mutex};

use lanternpost_client::{
    ChatCommand, ChatId, ChatReply, DeviceInfo, Membership, Message, MessageId, OwnChatRead,
};
use lanternpost_identity::AccountId;
use tokio::sync::OnceCell;

use super::*;
use crate::device::Device;
use crate::note::{Note, Setting};

const ME: AccountId = AccountId([1; 32]);
const X: DeviceId = DeviceId([2; 32]);
const Y: DeviceId = DeviceId([3; 32]);

fn renaming((seq, (device, label)): (u64, (DeviceId, &str))) -> Message {
    Message {
        id: MessageId([seq as u8; 16]),
        chat: ChatId::direct(&ME, &ME),
        seq,
        account: ME,
        from: "ada".into(),
        device,
        n: seq,
        at_ms: 0,
        content: Note::Setting(Setting::Label { device, label: label.into() }).into(),
        position: 0,
        former_seqs: Vec::new(),
        trail: 0,
        is_repair: false,
    }
}

/// The device has read that X is `work`, and not that this label has since passed to Y.
fn app(can_read_on: bool) -> App {
    let all: Vec<_> = (1..).zip([(X, "work"), (X, "kids"), (Y, "work")]).map(renaming).collect();
    let (read, folder) = (Mutex::new(1), Path::new("unused"));
    let answer = move |command| {
        let mut read = read.lock().unwrap();
        let since = |after| all[..*read].iter().filter(move |it| it.seq > after).cloned();
        let reply = match command {
            Ask::Devices => Reply::Devices(vec![member(X, "first"), member(Y, "second")]),
            Ask::Notices => Reply::Notices(Vec::new()),
            Ask::Sync => Reply::Done,
            Ask::AppRead { .. } => Reply::AppRows(Vec::new()),
            Ask::AppWrite { .. } => Reply::AppWritten(true),
            Ask::Chat(command) => Reply::Chat(match command {
                ChatCommand::Era => ChatReply::Era(0),
                ChatCommand::Held => ChatReply::Held(Vec::new()),
                ChatCommand::Backlogs => ChatReply::Backlogs(Vec::new()),
                ChatCommand::History { after, .. } => ChatReply::Messages(since(after).collect()),
                ChatCommand::Recorded { after, .. } => {
                    ChatReply::Recorded(since(after).map(|it| (it.seq, it)).collect())
                }
                ChatCommand::ReadOwnChat { .. } => {
                    *read = if can_read_on { all.len() } else { 1 };
                    let (is_held, early, inbox) = Default::default();
                    ChatReply::OwnChat(OwnChatRead {
                        is_current: can_read_on,
                        is_held,
                        early,
                        inbox,
                    })
                }
                _ => panic!("the model lacks a command"),
            }),
            _ => panic!("the model lacks a command"),
        };
        std::future::ready(Ok(reply))
    };
    let device = Device::answered_by(answer);
    let me = Membership { account: ME, device: DeviceId::default(), name: "ada".into() };
    let (me, (index, warned, is_aside)) = (Arc::new(OnceCell::from(me)), Default::default());
    App {
        device,
        home: crate::native::Folder::at(folder),
        me,
        index,
        warned,
        is_aside,
        syncs: true,
    }
}

fn member(device: DeviceId, label: &str) -> DeviceInfo {
    DeviceInfo { device, label: label.into(), approved_by: Vec::new() }
}

async fn find(app: &App, label: &str) -> Result<DeviceId, Error> {
    Ok(app.find_devices(&[label.into()]).await?.0[0].0)
}

#[tokio::test]
async fn a_label_means_the_device_that_has_it_now() {
    assert_eq!(find(&app(true), "work").await, Ok(Y));
}

#[tokio::test]
async fn while_the_labels_cannot_be_read_only_a_first_one_names_a_device() {
    let app = app(false);
    let (renamed, first) = tokio::join!(find(&app, "work"), find(&app, "second"));
    assert!(matches!(renamed, Err(Error::Unavailable(_))), "{renamed:?}");
    assert_eq!(first, Ok(Y));
}
