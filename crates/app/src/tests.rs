use std::path::Path;

use lanternpost_client::{ChatCommand, ChatReply};
use lanternpost_platform::Instant;

use super::*;

#[tokio::test]
async fn a_key_is_unconfirmed_if_its_chat_may_not_be_looked_up() {
    let app = model::app(Path::new("unused"), |_| Err(Error::Barred { by: Default::default() }));
    let send = Send { chat: "@bob".into(), key: Some("order-7".into()), ..Send::default() };
    let Ok(Err(why)) = app.prepare_send(&send).await else { panic!("it has no line") };
    assert_eq!(sending::unplaced(&send, &why).status, SendStatus::Unconfirmed);
}

#[tokio::test(start_paused = true)]
async fn a_settings_calls_share_one_timeout() {
    let mut app = model::app(Path::new("unused"), |command| match command {
        Ask::Chat(ChatCommand::Backlogs) => Ok(Reply::Chat(ChatReply::Backlogs(Vec::new()))),
        _ => Err(Error::Unreachable),
    });
    app.syncs = true;
    let ((out, _lines), deadline) = (Out::channel(), app.deadline());
    let app = app.synced_to_set(&out).await.unwrap();
    for _ in 0..2 {
        lanternpost_platform::sleep(app.device.timeout() / 4).await;
        assert_eq!(Instant::now() + app.device.timeout(), deadline);
    }
}
