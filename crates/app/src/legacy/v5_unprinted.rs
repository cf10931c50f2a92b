//! The unprinted messages of 0.5.0, which kept a span for each device and each of two causes.

use std::collections::BTreeMap;

use lanternpost_client::{AccountId, AppRow, ChatCommand, ChatId, Command, DeviceId, Error};

use crate::device::{Device, ask_chat};
use crate::index::{BATCH, Row};

/// The account, the first `seq`, and the last with its date.
type Spans = BTreeMap<DeviceId, (AccountId, u64, (u64, u64))>;

/// Replaces a conversation's spans with a `row` for each of their messages.
pub(crate) async fn unprinted(
    device: &Device,
    chat: ChatId,
    row: fn((ChatId, u64)) -> AppRow,
) -> Result<(), Error> {
    for prefix in [&b"hidden1/"[..], b"unprinted1/"] {
        let key = [prefix, chat.as_ref()].concat();
        let (old, spans) = Row::read::<Spans>(device, &key).await?;
        if !old.exists() {
            continue;
        }
        let mut batch = vec![(key.into(), None)];
        for (author, (_, first, (last, _))) in spans {
            let mut after = first.saturating_sub(1);
            while after < last {
                let read = ChatCommand::History { chat: chat.into(), after, limit: BATCH };
                let page = ask_chat!(device, read => Messages).await?;
                after = page.last().map_or(last, |it| it.seq);
                let spanned = page.iter().filter(|it| it.device == author && it.seq <= last);
                batch.extend(spanned.map(|it| row((chat, it.position))));
            }
        }
        device.call(Command::AppWrite { expect: None, batch }).await?;
    }
    Ok(())
}
