//! `watch` on a model of the device.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lanternpost_client::{
    AccountId, ChatId, ChatReply, Content, Membership, Message, MessageId, SyncState,
};
use lanternpost_platform::timeout;

use super::*;
use crate::device::Device;

/// Runs `watch` on a device whose owner leaves one call unanswered, and afterwards closes.
async fn watch_behind_a_slow_owner(is_slow: fn(&Ask) -> bool) -> Result<Outcome, Error> {
    let (folder, has_stalled) = (Path::new("unused"), AtomicBool::new(false));
    let device = Device::answered_by(move |command| {
        std::future::ready(match command {
            _ if is_slow(&command) && !has_stalled.swap(true, Ordering::Relaxed) => {
                Err(Error::HomeInUse("this device".into()))
            }
            Ask::Sync if has_stalled.load(Ordering::Relaxed) => Err(Error::Closed),
            Ask::Sync => Err(Error::Unreachable),
            Ask::Chat(ChatCommand::Inbox { .. }) => {
                Ok(Reply::Chat(ChatReply::Messages(Vec::new())))
            }
            _ => panic!("the model lacks a command"),
        })
    });
    let (me, index, warned, is_aside) = Default::default();
    let app = App {
        device,
        home: crate::native::Folder::at(folder),
        me,
        index,
        warned,
        is_aside,
        syncs: false,
    };
    let (out, _lines) = Out::channel();
    app.watch(Resume { after: Some("start".into()) }, &out).await
}

#[tokio::test]
async fn a_watch_that_is_catching_up_outlasts_a_slow_owner() {
    let sync: fn(&Ask) -> bool = |it| matches!(it, Ask::Sync);
    for is_slow in [sync, |it| matches!(it, Ask::Chat(ChatCommand::Inbox { .. }))] {
        let ended = watch_behind_a_slow_owner(is_slow).await;
        assert!(matches!(ended, Ok(Outcome::Done)), "{:?}", ended.err());
    }
}

#[tokio::test]
async fn a_watch_that_is_stopped_before_it_has_shown_all_does_not_say_ready() {
    let (folder, has_read) = (Path::new("unused"), Arc::new(AtomicBool::new(false)));
    let (out, mut lines) = Out::channel();
    let stop = out.stopper();
    let waiting = Message {
        id: MessageId([1; 16]),
        chat: ChatId::default(),
        seq: 1,
        account: AccountId([2; 32]),
        from: "bob".into(),
        device: DeviceId::default(),
        n: 1,
        at_ms: 0,
        content: "unshown".into(),
        position: 1,
        former_seqs: Vec::new(),
        trail: 0,
        is_repair: false,
    };
    let device = Device::answered_by(move |command| {
        let (stop, has_read, waiting) = (stop.clone(), has_read.clone(), waiting.clone());
        async move {
            match command {
                Ask::Sync => Ok(Reply::Done),
                Ask::Chat(ChatCommand::Held) => Ok(Reply::Chat(ChatReply::Held(Vec::new()))),
                Ask::Chat(ChatCommand::Inbox { .. }) => {
                    // There is one thread, so the sync ends meanwhile.
                    for _ in 0..100 {
                        tokio::task::yield_now().await;
                    }
                    has_read.store(true, Ordering::Relaxed);
                    Ok(Reply::Chat(ChatReply::Messages(vec![waiting])))
                }
                _ if has_read.load(Ordering::Relaxed) => {
                    stop.cancel();
                    std::future::pending().await
                }
                _ => Err(Error::Unreachable),
            }
        }
    });
    let (account, name) = (AccountId([1; 32]), "ada".into());
    let me = Membership { account, device: DeviceId::default(), name };
    let (me, (index, warned, is_aside)) = (Arc::new(me.into()), Default::default());
    let app = App {
        device,
        home: crate::native::Folder::at(folder),
        me,
        index,
        warned,
        is_aside,
        syncs: false,
    };
    let ended = app.watch(Resume { after: Some("start".into()) }, &out).await;
    assert!(matches!(ended, Ok(Outcome::Done)), "{:?}", ended.err());
    drop(out);
    while let Some(line) = lines.recv().await {
        assert_ne!(serde_json::to_value(line).unwrap()["event"], "ready");
    }
}

#[tokio::test]
async fn a_watch_looks_for_messages_after_it_has_learned_that_none_is_held() {
    let asked = Arc::new(std::sync::Mutex::new(Vec::new()));
    let (folder, noted) = (Path::new("unused"), asked.clone());
    let device = Device::answered_by(move |command| {
        let (name, reply) = match command {
            Ask::Sync => return std::future::ready(Err(Error::Held)),
            Ask::Chat(ChatCommand::Held) => ("held", ChatReply::Held(Vec::new())),
            Ask::Chat(ChatCommand::Inbox { .. }) => ("inbox", ChatReply::Messages(Vec::new())),
            _ => return std::future::ready(Err(Error::Unreachable)),
        };
        noted.lock().unwrap().push(name);
        std::future::ready(Ok(Reply::Chat(reply)))
    });
    let (me, index, warned, is_aside) = Default::default();
    let app = App {
        device,
        home: crate::native::Folder::at(folder),
        me,
        index,
        warned,
        is_aside,
        syncs: false,
    };
    let (out, mut lines) = Out::channel();
    let ready = async {
        while let Some(line) = lines.recv().await {
            let line = serde_json::to_value(line).unwrap();
            assert_ne!(line["event"], "offline");
            if line["event"] == "ready" {
                break;
            }
        }
    };
    tokio::select! {
        biased;
        () = ready => {}
        _ = app.watch(Resume { after: Some("start".into()) }, &out) => {}
    }
    assert!(asked.lock().unwrap().ends_with(&["held", "inbox"]), "{asked:?}");
}

#[tokio::test]
async fn a_watch_that_starts_in_an_outage_says_so_before_its_sync_gives_up() {
    let (folder, told) = (Path::new("unused"), tokio_util::sync::CancellationToken::new());
    let (heard, syncs) = (told.clone(), std::sync::atomic::AtomicUsize::new(0));
    let device = Device::answered_by(move |command| {
        let is_sync = matches!(command, Ask::Sync);
        let (heard, earlier) = (heard.clone(), syncs.fetch_add(is_sync.into(), Ordering::Relaxed));
        async move {
            Ok(Reply::Chat(match command {
                Ask::Sync if earlier < 2 => {
                    let is_told = timeout(Duration::from_secs(60), heard.cancelled()).await.is_ok();
                    return Err(if is_told { Error::NotCurrent } else { Error::Closed });
                }
                Ask::Sync => return Err(Error::Held),
                Ask::Chat(ChatCommand::Held) => ChatReply::Held(Vec::new()),
                Ask::Chat(ChatCommand::Backlogs) => ChatReply::Backlogs(Vec::new()),
                Ask::Chat(ChatCommand::Inbox { .. }) => ChatReply::Messages(Vec::new()),
                _ => return Err(Error::Unreachable),
            }))
        }
    });
    let (me, index, warned, is_aside) = Default::default();
    let app = App {
        device,
        home: crate::native::Folder::at(folder),
        me,
        index,
        warned,
        is_aside,
        syncs: false,
    };
    let (out, mut lines) = Out::channel();
    let offline_until_ready = async {
        let mut offline = 0;
        loop {
            let line = serde_json::to_value(lines.recv().await).unwrap();
            match line["event"].as_str() {
                Some("offline") => {
                    offline += 1;
                    told.cancel();
                }
                Some("ready") => return offline,
                _ => {}
            }
        }
    };
    tokio::select! {
        biased;
        offline = offline_until_ready => assert_eq!(offline, 3, "at first, and after each sync that fails"),
        ended = app.watch(Resume { after: Some("start".into()) }, &out) => panic!("it was not said: {:?}", ended.err()),
    }
}

#[tokio::test]
async fn a_watch_that_has_a_link_to_finish_waits_out_an_outage() {
    let answers = std::sync::Mutex::new(vec![Error::NoAccount, Error::Unreachable]);
    let mut app = crate::model::app(Path::new("unused"), move |command| match command {
        Ask::Status => Err(answers.lock().unwrap().pop().unwrap()),
        _ => Err(Error::NoAccount),
    });
    app.me = Default::default();
    let (out, mut lines) = Out::channel();
    let watch = crate::Command::Watch(Resume { after: None });
    let (ended, line) = tokio::join!(app.run(watch, out), lines.recv());
    assert_eq!(serde_json::to_value(line).unwrap()["event"], "offline");
    assert_eq!(ended.err(), Some(Error::NoAccount));
}

#[tokio::test]
async fn a_watch_says_once_that_its_device_is_not_approved_and_waits_until_it_is_declined() {
    let declined = Error::Refused("declined".into());
    let answers = vec![declined.clone(), Error::NotApproved, Error::NotApproved];
    let answers = std::sync::Mutex::new(answers);
    let mut app = crate::model::app(Path::new("unused"), move |command| match command {
        Ask::Status => Err(answers.lock().unwrap().pop().unwrap()),
        _ => Err(Error::NoAccount),
    });
    app.me = Default::default();
    let (out, mut lines) = Out::channel();
    let events = async {
        let mut events = Vec::new();
        while let Some(line) = lines.recv().await {
            events.push(serde_json::to_value(line).unwrap()["event"].clone());
        }
        events
    };
    let watch = crate::Command::Watch(Resume { after: None });
    let (ended, events) = tokio::join!(app.run(watch, out), events);
    assert_eq!(ended.err(), Some(declined));
    assert_eq!(events, ["warning", "offline"]);
}

#[tokio::test]
async fn a_watch_that_has_a_link_to_finish_says_offline_before_its_timeout() {
    let (folder, (out, mut lines)) = (Path::new("unused"), Out::channel());
    let device = Device::answered_by(|command| async move {
        if matches!(command, Ask::Status) {
            sleep(Duration::from_secs(60)).await;
        }
        Err(Error::NoAccount)
    });
    let (me, index, warned, is_aside) = Default::default();
    let app = App {
        device,
        home: crate::native::Folder::at(folder),
        me,
        index,
        warned,
        is_aside,
        syncs: false,
    };
    tokio::select! {
        biased;
        line = lines.recv() => assert_eq!(serde_json::to_value(line).unwrap()["event"], "offline"),
        _ = app.join_and_watch(Resume { after: None }, &out) => panic!("it was not said"),
    }
}

#[tokio::test]
async fn a_watch_that_has_a_link_to_finish_ends_when_it_is_stopped() {
    let (folder, (out, _lines)) = (Path::new("unused"), Out::channel());
    let stop = out.stopper();
    let device = Device::answered_by(move |command| {
        let stop = stop.clone();
        async move {
            if matches!(command, Ask::Status) {
                stop.cancel();
                std::future::pending::<()>().await;
            }
            Err(Error::NoAccount)
        }
    });
    let (me, index, warned, is_aside) = Default::default();
    let app = App {
        device,
        home: crate::native::Folder::at(folder),
        me,
        index,
        warned,
        is_aside,
        syncs: false,
    };
    let watch = app.join_and_watch(Resume { after: None }, &out);
    let ended = timeout(Duration::from_secs(20), watch).await.expect("it ends");
    assert!(matches!(ended, Ok(Outcome::Done)));
}

#[tokio::test]
async fn a_watch_that_starts_under_a_suspension_or_a_bar_waits_for_its_end() {
    let barred = Error::Barred { by: DeviceId::default() };
    let suspended = Error::Restricted(lanternpost_wire::Limit::Suspended);
    watch_waits_out_two_causes(vec![barred, suspended.clone(), suspended]).await;
}

#[tokio::test]
async fn a_watch_that_starts_in_quarantine_waits_for_its_end() {
    let barred = Error::Barred { by: DeviceId::default() };
    let why = Error::Quarantined;
    watch_waits_out_two_causes(vec![barred, why.clone(), why]).await;
}

async fn watch_waits_out_two_causes(syncs: Vec<Error>) {
    let syncs = std::sync::Mutex::new(syncs);
    let app = crate::model::app(Path::new("unused"), move |command| {
        Ok(Reply::Chat(match command {
            Ask::Sync => return Err(syncs.lock().unwrap().pop().unwrap_or(Error::Held)),
            Ask::Chat(ChatCommand::Era) => ChatReply::Era(0),
            Ask::Chat(ChatCommand::Held) => ChatReply::Held(Vec::new()),
            Ask::Chat(ChatCommand::Backlogs) => ChatReply::Backlogs(Vec::new()),
            Ask::Chat(ChatCommand::Inbox { .. }) => ChatReply::Messages(Vec::new()),
            Ask::Chat(ChatCommand::Recorded { .. }) => ChatReply::Recorded(Vec::new()),
            Ask::Chat(ChatCommand::Settled) => ChatReply::Unsettled(Vec::new()),
            _ => return Err(Error::Unreachable),
        }))
    });
    let (out, mut lines) = Out::channel();
    let until_ready = async {
        let mut events = Vec::new();
        while events.last().is_none_or(|event| event != "ready") {
            events.push(serde_json::to_value(lines.recv().await).unwrap()["event"].clone());
        }
        events
    };
    tokio::select! {
        biased;
        events = until_ready => {
            assert_eq!(events[..4], ["warning", "offline", "warning", "offline"]);
        }
        ended = app.watch(Resume { after: Some("start".into()) }, &out) => panic!("{:?}", ended.err()),
    }
}

#[tokio::test]
async fn a_watch_that_has_waited_for_the_blocks_is_online_only_once_it_has_synced() {
    let message = |seq: u8| Message {
        id: MessageId([seq; 16]),
        chat: ChatId::default(),
        seq: seq.into(),
        account: AccountId([2; 32]),
        from: "bob".into(),
        device: DeviceId::default(),
        n: seq.into(),
        at_ms: 0,
        content: "text".into(),
        position: seq.into(),
        former_seqs: Vec::new(),
        trail: 0,
        is_repair: false,
    };
    // The second message's push is lost, so only a sync fetches it.
    let (is_healed, has_synced) = (Arc::new(AtomicBool::new(false)), AtomicBool::new(false));
    let heal = is_healed.clone();
    let app = crate::model::app(Path::new("unused"), move |command| {
        let last = 1 + u8::from(has_synced.load(Ordering::Relaxed));
        let since = |after| (1..=last).map(message).filter(move |it| it.position > after);
        Ok(Reply::Chat(match command {
            Ask::Sync => {
                has_synced.store(true, Ordering::Relaxed);
                return Ok(Reply::Done);
            }
            Ask::Chat(ChatCommand::Era) => ChatReply::Era(0),
            Ask::Chat(ChatCommand::Backlogs) => ChatReply::Backlogs(Vec::new()),
            Ask::Chat(ChatCommand::Held) => ChatReply::Held(Vec::new()),
            Ask::Chat(ChatCommand::Inbox { after, .. }) => {
                ChatReply::Messages(since(after).collect())
            }
            Ask::Chat(ChatCommand::Recorded { after, .. }) => {
                ChatReply::Recorded(since(after).map(|it| (it.position, it)).collect())
            }
            Ask::Chat(ChatCommand::History { .. }) => ChatReply::Messages(Vec::new()),
            Ask::Chat(ChatCommand::ReadOwnChatForInbox) => {
                ChatReply::OwnChat(lanternpost_client::OwnChatRead {
                    is_current: is_healed.load(Ordering::Relaxed),
                    is_held: false,
                    early: Vec::new(),
                    inbox: last.into(),
                })
            }
            Ask::Chat(ChatCommand::Info(_)) => return Err(Error::NotFound("chat".into())),
            Ask::Chat(ChatCommand::List) => ChatReply::Chats(Vec::new()),
            _ => return Err(Error::Unreachable),
        }))
    });
    let (out, mut lines) = Out::channel();
    let seen = DeviceStatus { state: SyncState::Current, ..DeviceStatus::default() };
    let (beat, device_status) = watch::channel(seen.clone());
    beat.send_modify(|it| it.chats += 1);
    let reader = Reader::new(&app, Resume { after: Some("start".into()) }, &out).await.unwrap();
    let shown_when_online = async {
        let mut shown = 0;
        loop {
            let line = serde_json::to_value(lines.recv().await).unwrap();
            heal.fetch_or(line["event"] == "offline", Ordering::Relaxed);
            shown += usize::from(line.get("id").is_some());
            if line["event"] == "online" {
                return shown;
            }
        }
    };
    tokio::select! {
        shown = shown_when_online => assert_eq!(shown, 2),
        ended = Watch::new(reader, seen, ToldHeld::default()).run(device_status) => panic!("{:?}", ended.err()),
    }
}

#[tokio::test]
async fn a_repaired_text_is_printed_as_an_event_and_not_as_a_second_message() {
    let message = |seq: u8, position, content| Message {
        id: MessageId([seq; 16]),
        chat: ChatId::default(),
        seq: seq.into(),
        account: AccountId([2; 32]),
        from: "bob".into(),
        device: DeviceId::default(),
        n: seq.into(),
        at_ms: 0,
        content,
        position,
        former_seqs: Vec::new(),
        trail: 0,
        is_repair: false,
    };
    let inbox = [
        message(1, 1, Content::Unreadable),
        message(2, 2, "second".into()),
        Message { is_repair: true, ..message(1, 3, "first".into()) },
    ];
    let app = crate::model::app(Path::new("unused"), move |command| {
        let since = |after| inbox.iter().filter(move |it| it.position > after).cloned();
        Ok(Reply::Chat(match command {
            Ask::Sync => return Ok(Reply::Done),
            Ask::Chat(ChatCommand::Era) => ChatReply::Era(0),
            Ask::Chat(ChatCommand::Backlogs) => ChatReply::Backlogs(Vec::new()),
            Ask::Chat(ChatCommand::Held) => ChatReply::Held(Vec::new()),
            Ask::Chat(ChatCommand::Inbox { after, .. }) => {
                ChatReply::Messages(since(after).collect())
            }
            Ask::Chat(ChatCommand::Recorded { after, .. }) => {
                ChatReply::Recorded(since(after).map(|it| (it.position, it)).collect())
            }
            Ask::Chat(ChatCommand::History { .. }) => ChatReply::Messages(Vec::new()),
            Ask::Chat(ChatCommand::ReadOwnChatForInbox) => {
                let (early, inbox) = (Vec::new(), 3);
                ChatReply::OwnChat(lanternpost_client::OwnChatRead {
                    is_current: true,
                    is_held: false,
                    early,
                    inbox,
                })
            }
            Ask::Chat(ChatCommand::Info(_)) => return Err(Error::NotFound("chat".into())),
            Ask::Chat(ChatCommand::Settled) => ChatReply::Unsettled(Vec::new()),
            Ask::Chat(ChatCommand::List) => ChatReply::Chats(Vec::new()),
            _ => return Err(Error::Unreachable),
        }))
    });
    let (out, mut lines) = Out::channel();
    let printed = async {
        let mut printed = Vec::new();
        while printed.len() < 3 {
            let line = serde_json::to_value(lines.recv().await).unwrap();
            printed.extend(line.get("id").is_some().then_some(line));
        }
        printed
    };
    let printed = tokio::select! {
        biased;
        printed = printed => printed,
        ended = app.watch(Resume { after: Some("start".into()) }, &out) => panic!("{:?}", ended.err()),
    };
    assert!(printed[0].get("text").is_none() && printed[1]["text"] == "second", "{printed:?}");
    assert!(printed[2]["event"] == "repaired" && printed[2]["value"] == "first", "{printed:?}");
    assert_eq!(printed[2]["target"], printed[0]["id"]);
}

/// A device with one message of bob's, whose settings and account's shard answer as `answer` says.
fn device_with_a_message(
    answer: impl Fn(&Ask) -> Option<Result<Reply, Error>> + Send + Sync + 'static,
) -> App {
    let message = Message {
        id: MessageId([1; 16]),
        chat: ChatId::default(),
        seq: 1,
        account: BOB,
        from: "bob".into(),
        device: DeviceId::default(),
        n: 1,
        at_ms: 0,
        content: "text".into(),
        position: 1,
        former_seqs: Vec::new(),
        trail: 0,
        is_repair: false,
    };
    crate::model::app(Path::new("unused"), move |command| {
        let since = |after| (after == 0).then(|| message.clone());
        answer(&command).unwrap_or_else(|| {
            Ok(Reply::Chat(match command {
                Ask::CountRemoved => return Ok(Reply::Count(1)),
                Ask::Chat(ChatCommand::Era) => ChatReply::Era(0),
                Ask::Chat(ChatCommand::Inbox { after, .. }) => {
                    ChatReply::Messages(Vec::from_iter(since(after)))
                }
                Ask::Chat(ChatCommand::Recorded { after, .. }) => {
                    ChatReply::Recorded(Vec::from_iter(since(after).map(|it| (1, it))))
                }
                Ask::Chat(ChatCommand::ReadOwnChatForInbox) => own_chat(true),
                Ask::Chat(ChatCommand::Info(_)) => return Err(Error::NotFound("chat".into())),
                _ => return Err(Error::Unreachable),
            }))
        })
    })
}

const BOB: AccountId = AccountId([2; 32]);

fn own_chat(is_current: bool) -> ChatReply {
    let (is_held, early) = Default::default();
    ChatReply::OwnChat(lanternpost_client::OwnChatRead { is_current, is_held, early, inbox: 1 })
}

/// The first line of a running `watch` that gets a single device status, and how long that takes. The device
/// is in the state `then` from a moment later.
async fn first_line(app: &App, then: SyncState) -> (serde_json::Value, Duration) {
    let ((out, mut lines), began) = (Out::channel(), lanternpost_platform::Instant::now());
    let seen = DeviceStatus { state: SyncState::Current, ..DeviceStatus::default() };
    let (beat, device_status) = watch::channel(seen.clone());
    beat.send_modify(|it| it.chats += 1);
    let reader = Reader::new(app, Resume { after: Some("start".into()) }, &out).await.unwrap();
    let reading = async {
        sleep(Duration::from_millis(1)).await;
        beat.send_if_modified(|it| std::mem::replace(&mut it.state, then) != then);
        timeout(Duration::from_secs(60), lines.recv()).await.expect("it prints a line")
    };
    tokio::select! {
        line = reading => (serde_json::to_value(line).unwrap(), began.elapsed()),
        ended = Watch::new(reader, seen, ToldHeld::default()).run(device_status) => panic!("{:?}", ended.err()),
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_says_offline_in_time_while_its_printing_waits_for_the_cluster() {
    let model = device_with_a_message(|_| None);
    let inner = model.device.clone();
    let device = Device::answered_by(move |command| {
        let asks_cluster = matches!(command, Ask::Chat(ChatCommand::ReadOwnChatForInbox));
        let reply = inner.call(command);
        async move { if asks_cluster { std::future::pending().await } else { reply.await } }
    });
    let (line, took) = first_line(&App { device, ..model }, SyncState::Offline).await;
    assert_eq!((line["event"].as_str(), took.as_secs()), (Some("offline"), 2));
}

#[tokio::test(start_paused = true)]
async fn a_watch_whose_node_has_lost_the_others_is_offline_until_it_has_caught_up() {
    let app = crate::model::app(Path::new("unused"), |command| {
        Ok(Reply::Chat(match command {
            Ask::Chat(ChatCommand::Era) => ChatReply::Era(0),
            Ask::Chat(ChatCommand::Backlogs) => ChatReply::Backlogs(Vec::new()),
            Ask::Chat(ChatCommand::Inbox { .. }) => ChatReply::Messages(Vec::new()),
            _ => return Err(Error::Unreachable),
        }))
    });
    let (out, mut lines) = Out::channel();
    let seen = DeviceStatus { state: SyncState::Current, ..DeviceStatus::default() };
    let (beat, device_status) = watch::channel(seen.clone());
    let reader = Reader::new(&app, Resume { after: Some("start".into()) }, &out).await.unwrap();
    let story = async {
        let mut said = Vec::new();
        for state in [SyncState::Behind, SyncState::Behind, SyncState::Current] {
            beat.send_modify(|it| it.state = state);
            let line = timeout(2 * OFFLINE_AFTER, lines.recv()).await.ok();
            said.push(serde_json::to_value(line).unwrap()["event"].as_str().map(str::to_owned));
        }
        said
    };
    tokio::select! {
        said = story => assert_eq!(said, [Some("offline".into()), None, Some("online".into())]),
        ended = Watch::new(reader, seen, ToldHeld::default()).run(device_status) => panic!("{:?}", ended.err()),
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_prints_a_message_once_the_doubt_about_a_block_has_ended_with_no_news() {
    let healed = lanternpost_platform::Instant::now() + Duration::from_secs(5);
    let app = device_with_a_message(move |command| match command {
        _ if lanternpost_platform::Instant::now() >= healed => None,
        Ask::Chat(ChatCommand::ReadOwnChatForInbox) => Some(Ok(Reply::Chat(own_chat(false)))),
        Ask::Acquaintances { after } => {
            let blocked = after.is_none().then_some((BOB, lanternpost_client::Stance::Blocked));
            Some(Ok(Reply::Stances(Vec::from_iter(blocked))))
        }
        _ => None,
    });
    let (line, took) = first_line(&app, SyncState::Current).await;
    assert!(line["text"] == "text" && took.as_secs() >= 5, "{line}");
}

#[tokio::test(start_paused = true)]
async fn a_watch_prints_a_message_that_a_slow_owner_has_failed_to_hand_it() {
    let has_failed = AtomicBool::new(false);
    let app = device_with_a_message(move |command| {
        let is_read = matches!(command, Ask::Chat(ChatCommand::Inbox { .. }));
        (is_read && !has_failed.swap(true, Ordering::Relaxed))
            .then(|| Err(Error::HomeInUse("it".into())))
    });
    assert_eq!(first_line(&app, SyncState::Current).await.0["text"], "text");
}
