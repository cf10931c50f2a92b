use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use futures_util::future::BoxFuture;
use lanternpost_client::{
    ChatCommand, ChatId, ChatInfo, ChatReply, MessageId, OwnChatRead, Received,
};
use lanternpost_crypto::{FileKey, Secret};
use lanternpost_platform::{Instant, sleep};

use super::*;
use crate::device::{Answer, Handle};

#[tokio::test]
async fn a_key_is_unconfirmed_if_its_chat_may_not_be_looked_up() {
    let app = model::app(Path::new("unused"), |_| Err(Error::Barred { by: Default::default() }));
    let send = Send { chat: "@bob".into(), key: Some("order-7".into()), ..Send::default() };
    let (out, mut lines) = Out::channel();
    app.send(Send { text: Some("hi".into()), ..send }, &out).await.unwrap();
    assert_eq!(serde_json::to_value(lines.recv().await).unwrap()["status"], "unconfirmed");
}

/// A device on which a sync takes most of the usual timeout.
struct SlowLine(Device);

impl Handle for SlowLine {
    fn submit(&self, command: Ask, _: Option<MessageId>, limit: Duration) -> Answer {
        let Ask::Sync = command else { return Box::pin(self.0.call(command)) };
        let needed = App::TIMEOUT * 4 / 5;
        Box::pin(async move {
            sleep(needed.min(limit)).await;
            (needed <= limit).then_some(Reply::Done).ok_or(Error::NotCurrent)
        })
    }

    fn close(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
}

#[tokio::test(start_paused = true)]
async fn a_setting_does_not_cut_a_slow_sync_short() {
    let mut app = model::app(Path::new("unused"), |command| match command {
        Ask::Chat(ChatCommand::Backlogs) => Ok(Reply::Chat(ChatReply::Backlogs(Vec::new()))),
        _ => Err(Error::Closed),
    });
    app.device =
        Device::new(SlowLine(app.device.clone()), app.device.device_status(), App::TIMEOUT);
    app.syncs = true;
    let (out, mut lines) = Out::channel();
    let reading = async {
        while let Some(line) = lines.recv().await {
            let line = serde_json::to_string(&line).unwrap();
            assert!(!line.contains(&Error::NotCurrent.to_string()), "{line}");
        }
    };
    let (outcome, ()) = tokio::join!(app.run(Command::Mute { chat: "team".into() }, out), reading);
    // The model answers nothing that follows the sync.
    assert_eq!(outcome, Err(Error::Closed));
}

/// A device on which each call that needs the cluster takes all its time.
struct Outage(Device);

impl Handle for Outage {
    fn submit(&self, command: Ask, _: Option<MessageId>, limit: Duration) -> Answer {
        let (is_sync, reply) = (matches!(command, Ask::Sync), self.0.call(command));
        Box::pin(async move {
            let reply = reply.await;
            if matches!(reply, Err(Error::Unreachable)) || is_sync && reply.is_err() {
                sleep(limit).await;
            }
            reply
        })
    }

    fn close(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
}

#[tokio::test(start_paused = true)]
async fn a_setting_keeps_its_timeout_in_an_outage() {
    let mut app = model::app(Path::new("unused"), |command| {
        Ok(Reply::Chat(match command {
            Ask::Chat(ChatCommand::Backlogs) => ChatReply::Backlogs(Vec::new()),
            Ask::Chat(ChatCommand::Era) => ChatReply::Era(0),
            Ask::Chat(ChatCommand::Recorded { .. }) => ChatReply::Recorded(Vec::new()),
            Ask::Chat(ChatCommand::History { .. }) => ChatReply::Messages(Vec::new()),
            Ask::Chat(ChatCommand::List) => ChatReply::Chats(Vec::new()),
            Ask::Sync | Ask::Chat(ChatCommand::ReadOwnChat { .. }) | Ask::Contact { .. } => {
                return Err(Error::Unreachable);
            }
            _ => return Err(Error::Closed),
        }))
    });
    app.device = Device::new(Outage(app.device.clone()), app.device.device_status(), App::TIMEOUT);
    app.syncs = true;
    for command in [
        Command::Block { name: "bob".into() },
        Command::Unblock { name: "bob".into() },
        Command::Mute { chat: "team".into() },
        Command::Accept { chat: "@bob".into() },
    ] {
        let ((out, _lines), began) = (Out::channel(), Instant::now());
        assert_eq!(app.run(command, out).await, Err(Error::Unreachable));
        assert!(began.elapsed() < App::TIMEOUT * 11 / 10, "it outlasted its timeout");
    }
}

const TEAM: ChatId = ChatId([7; 16]);

/// The answers of a sound device that holds one group, "team".
fn with_team(command: Ask) -> Result<Reply, Error> {
    let team = ChatInfo {
        seniors: Vec::new(),
        former_titles: Vec::new(),
        chat: TEAM,
        title: "team".into(),
        group: true,
        creator: None,
        added_by: None,
        has_quit: false,
        was_demoted: false,
        members: Vec::new(),
        left: false,
        answered: true,
        last_seq: 3_000,
        last_at_ms: 0,
    };
    let command = match command {
        Ask::Chat(command) => command,
        Ask::CountRemoved | Ask::StanceTurn => return Ok(Reply::Count(0)),
        Ask::LocalStatus => return Ok(Reply::Status(model::status(true))),
        _ => return Ok(Reply::Done),
    };
    Ok(Reply::Chat(match command {
        ChatCommand::Backlogs => ChatReply::Backlogs(Vec::new()),
        ChatCommand::Era => ChatReply::Era(0),
        ChatCommand::Held => ChatReply::Held(Vec::new()),
        ChatCommand::Recorded { .. } => ChatReply::Recorded(Vec::new()),
        ChatCommand::History { .. } => ChatReply::Messages(Vec::new()),
        ChatCommand::List => ChatReply::Chats(vec![team]),
        ChatCommand::Info(_) => ChatReply::Info(team),
        ChatCommand::Namesakes(_) => ChatReply::Namesakes(Vec::new()),
        ChatCommand::FindGroups | ChatCommand::ConfirmTitle(_) => ChatReply::Done,
        ChatCommand::Received(_) => ChatReply::Received(Received { up_to: 0, held: Vec::new() }),
        ChatCommand::ReadOwnChat { .. } | ChatCommand::ReadChat(_) => {
            let early = Vec::new();
            ChatReply::OwnChat(OwnChatRead { is_current: true, is_held: false, early, inbox: 0 })
        }
        ChatCommand::Submit(lanternpost_client::Outgoing {
            id: lanternpost_client::SendId::Fresh(id),
            ..
        }) => {
            let status = lanternpost_client::SendStatus::Saved;
            ChatReply::Sent(lanternpost_client::Sent {
                id,
                chat: TEAM,
                status,
                cause: None,
                key: None,
            })
        }
        _ => return Err(Error::Closed),
    }))
}

/// How a command that syncs ends, and all that it prints.
async fn run(
    command: Command,
    answer: impl Fn(Ask) -> Result<Reply, Error> + std::marker::Send + Sync + 'static,
) -> (Result<Outcome, Error>, String) {
    let home = tempfile::tempdir().unwrap();
    let mut app = App { syncs: true, ..model::app(home.path(), answer) };
    app.device = Device::new(Outage(app.device.clone()), app.device.device_status(), App::TIMEOUT);
    let (out, mut lines) = Out::channel();
    let printing = async {
        let mut printed = String::new();
        while let Some(line) = lines.recv().await {
            printed += &line.to_json();
        }
        printed
    };
    tokio::join!(app.run(command, out), printing)
}

#[tokio::test(start_paused = true)]
async fn a_setting_whose_sync_fails_goes_only_by_a_title_that_its_groups_shard_confirms() {
    let by_id = Command::Mute { chat: TEAM.to_string() };
    for (command, is_in_reach, expected) in [
        (Command::Mute { chat: "team".into() }, false, Err(Error::Unreachable)),
        (Command::Archive { chat: "team".into() }, false, Err(Error::Unreachable)),
        (Command::Accept { chat: "team".into() }, false, Err(Error::Unreachable)),
        (Command::Mute { chat: "team".into() }, true, Ok(Outcome::Done)),
        (by_id, false, Ok(Outcome::Done)),
    ] {
        let (is_saved, began) = (Arc::new(AtomicBool::new(false)), Instant::now());
        let saves = is_saved.clone();
        let (outcome, _) = run(command, move |command| {
            saves.fetch_or(matches!(command, Ask::Chat(ChatCommand::Submit(_))), Relaxed);
            match command {
                Ask::Sync => Err(Error::Unreachable),
                Ask::Chat(ChatCommand::ReadChat(_)) if !is_in_reach => Err(Error::Unreachable),
                command => with_team(command),
            }
        })
        .await;
        assert_eq!((is_saved.load(Relaxed), outcome), (expected.is_ok(), expected));
        assert!(began.elapsed() < App::TIMEOUT * 11 / 10, "it outlasted its timeout");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_behind_a_backlog_does_not_blame_the_network() {
    let (outcome, printed) = run(Command::Read { chat: "team".into(), seq: None }, with_team).await;
    assert_eq!(outcome, Ok(Outcome::Unconfirmed));
    assert!(printed.contains("yet to fetch"), "{printed}");
}

#[tokio::test(start_paused = true)]
async fn a_home_that_changes_hands_after_a_sync_gives_no_warning_of_unsaved_settings() {
    for (needed, warns) in [(2, false), (u32::MAX, true)] {
        let syncs = AtomicU32::new(0);
        let (outcome, printed) = run(Command::CatchUp, move |command| {
            match (syncs.fetch_add(matches!(command, Ask::Sync).into(), Relaxed), command) {
                (made, Ask::CountRemoved) if made < needed => Err(Error::NotCurrent),
                (_, command) => with_team(command),
            }
        })
        .await;
        assert_eq!((outcome, printed.contains("not yet saved")), (Ok(Outcome::Done), warns));
    }
}

#[tokio::test(start_paused = true)]
async fn a_forward_counts_the_lost_time_of_its_sync() {
    let hello = lanternpost_client::Message {
        id: MessageId([9; 16]),
        chat: TEAM,
        seq: 1,
        account: Default::default(),
        from: "bob".into(),
        device: Default::default(),
        n: 1,
        at_ms: 0,
        content: "hello".into(),
        position: 1,
        former_seqs: Vec::new(),
        trail: 0,
        is_repair: false,
    };
    let message = MessageRef { chat: TEAM.to_string(), id: hello.id.to_string() };
    let (forward, began) = (
        Command::Forward { message, to: TEAM.to_string(), keep_location: false, key: None },
        Instant::now(),
    );
    let (outcome, _) = run(forward, move |command| match command {
        Ask::Sync => Err(Error::NotCurrent),
        Ask::Chat(ChatCommand::Submit(_)) => Err(Error::Unreachable),
        Ask::Chat(ChatCommand::Recorded { after: 0, .. }) => {
            Ok(Reply::Chat(ChatReply::Recorded(vec![(1, hello.clone())])))
        }
        Ask::Chat(ChatCommand::History { after: 0, .. }) => {
            Ok(Reply::Chat(ChatReply::Messages(vec![hello.clone()])))
        }
        command => with_team(command),
    })
    .await;
    assert_eq!(
        (outcome, began.elapsed().as_secs()),
        (Ok(Outcome::Refused), App::TIMEOUT.as_secs())
    );
}

#[tokio::test(start_paused = true)]
async fn a_keyed_file_counts_the_lost_time_of_its_upload() {
    let mut app = model::app(Path::new("unused"), with_team);
    let (sound, me) = (app.device.clone(), app.me().await.unwrap().clone());
    let down = Device::answered_by(move |command| {
        let (sound, me) = (sound.clone(), me.clone());
        async move {
            match command {
                Ask::Joined => Ok(Reply::Joined(me)),
                Ask::File { patience_ms, .. } => {
                    sleep(Duration::from_millis(patience_ms)).await;
                    Err(Error::Unavailable("down".into()))
                }
                Ask::Chat(ChatCommand::Submit(_)) => Err(Error::Unreachable),
                command => sound.call(command).await,
            }
        }
    });
    app.device = Device::new(Outage(down), app.device.device_status(), App::TIMEOUT);
    let send = Send { chat: TEAM.to_string(), ..Send::default() };
    let (_, to) = app.prepare_send(&send).await.unwrap().unwrap();
    let file = (FileKey(Secret::generate(&mut rand::rng())), 0, Vec::new());
    let unread = |_| Box::pin(async { Err(Error::Closed) }) as BoxFuture<'static, _>;
    let upload = app.transfers().address(&to.chat, file, unread).await.unwrap();
    let ((out, _lines), began) = (Out::channel(), Instant::now());
    let keyed = Send { key: Some("7".into()), ..send };
    app.send_upload((keyed, &to), (&upload, async { "file".into() }), &out).await.unwrap();
    assert!(began.elapsed() < App::TIMEOUT * 12 / 10, "it outlasted its timeout");
}

#[tokio::test(start_paused = true)]
async fn a_setting_keeps_its_timeout_if_only_a_later_step_lacks_its_shard() {
    let began = Instant::now();
    let (outcome, _) = run(Command::Mute { chat: TEAM.to_string() }, |command| match command {
        Ask::Sync | Ask::Chat(ChatCommand::Submit(_)) => Err(Error::Unreachable),
        command => with_team(command),
    })
    .await;
    assert!(outcome.is_err());
    assert!(began.elapsed() < App::TIMEOUT * 12 / 10, "it outlasted its timeout");
}

#[tokio::test(start_paused = true)]
async fn a_removal_by_label_keeps_its_timeout_in_an_outage() {
    let began = Instant::now();
    let removal = serde_json::from_str(r#"{"device": {"remove": {"devices": ["phone"]}}}"#);
    let (outcome, _) = run(removal.unwrap(), |command| match command {
        Ask::Devices => Ok(Reply::Devices(vec![lanternpost_client::DeviceInfo {
            device: lanternpost_client::DeviceId([2; 32]),
            label: "phone".into(),
            approved_by: Vec::new(),
        }])),
        Ask::ClusterTime => Ok(Reply::Count(0)),
        Ask::Departures => Ok(Reply::Departures(Default::default())),
        Ask::Notices => Ok(Reply::Notices(Vec::new())),
        Ask::Remove(_) | Ask::Chat(ChatCommand::ReadOwnChat { .. }) => Err(Error::Unreachable),
        command => with_team(command),
    })
    .await;
    assert_eq!(outcome, Err(Error::Unreachable));
    assert!(began.elapsed() < App::TIMEOUT * 11 / 10, "it outlasted its timeout");
}

#[tokio::test(start_paused = true)]
async fn a_profile_is_set_although_an_unrelated_shard_fails_the_sync() {
    let set = serde_json::from_str(r#"{"profile": {"set": {"name": "Ada"}}}"#).unwrap();
    let (outcome, _) = run(set, |command| match command {
        Ask::Sync => Err(Error::NotCurrent),
        command => with_team(command),
    })
    .await;
    assert_eq!(outcome, Ok(Outcome::Done));
}

#[tokio::test(start_paused = true)]
async fn a_title_that_needs_every_shard_says_to_use_the_id() {
    let (outcome, _) = run(Command::Accept { chat: "new".into() }, |command| match command {
        Ask::Sync => Err(Error::NotCurrent),
        command => with_team(command),
    })
    .await;
    assert!(
        matches!(&outcome, Err(Error::Unavailable(why)) if why.ends_with(" id")),
        "{outcome:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_setting_by_title_says_why_its_device_is_shut_out() {
    let barred = || Error::Barred { by: Default::default() };
    let (outcome, _) = run(Command::Mute { chat: "team".into() }, move |command| match command {
        Ask::Sync => Err(barred()),
        Ask::Chat(ChatCommand::ReadChat(_)) => {
            let read =
                OwnChatRead { is_current: false, is_held: false, early: Vec::new(), inbox: 0 };
            Ok(Reply::Chat(ChatReply::OwnChat(read)))
        }
        command => with_team(command),
    })
    .await;
    assert_eq!(outcome, Err(barred()));
}
