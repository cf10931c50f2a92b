use std::path::Path;

use futures_util::future::BoxFuture;
use lanternpost_client::{ChatCommand, ChatReply, MessageId};
use lanternpost_platform::sleep;

use super::*;
use crate::device::{Answer, Handle};

#[tokio::test]
async fn a_key_is_unconfirmed_if_its_chat_may_not_be_looked_up() {
    let app = model::app(Path::new("unused"), |_| Err(Error::Barred { by: Default::default() }));
    let send = Send { chat: "@bob".into(), key: Some("order-7".into()), ..Send::default() };
    let Ok(Err(why)) = app.prepare_send(&send).await else { panic!("it has no line") };
    assert_eq!(sending::unplaced(&send, &why).status, SendStatus::Unconfirmed);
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
    app.device = Device::new(SlowLine(app.device.clone()), app.device.pulse(), App::TIMEOUT);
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
        let reply = self.0.call(command);
        Box::pin(async move {
            let reply = reply.await;
            if matches!(reply, Err(Error::Unreachable)) {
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
#[should_panic(expected = "it outlasted its timeout")]
async fn known_issue_a_setting_outlasts_its_timeout_in_an_outage() {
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
    app.device = Device::new(Outage(app.device.clone()), app.device.pulse(), App::TIMEOUT);
    app.syncs = true;
    let ((out, _lines), began) = (Out::channel(), lanternpost_platform::Instant::now());
    assert_eq!(app.run(Command::Block { name: "bob".into() }, out).await, Err(Error::Unreachable));
    assert!(began.elapsed() < App::TIMEOUT * 3 / 2, "it outlasted its timeout");
}
