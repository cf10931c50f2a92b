//! The place of a caller who keeps its own, as `--after` takes it.

use lanternpost_client::{Error, Message, MessageId};

use super::aside::{Aside, Passed};
use super::inbox;
use crate::App;

/// A place in the inbox, with enough of the message's id and trail to tell if the inbox has been
/// rebuilt or put back since. It ends with how far back each account's messages were set aside.
pub(super) fn write(last: &Message, aside: &Aside) -> String {
    let mark = u128::from_be_bytes(last.id.0) ^ u128::from(last.trail);
    let place = format!("{}-{}", last.position, crate::text::Short(MessageId(mark.to_be_bytes())));
    aside.values().fold(place, |all, it| match (last.position - it.next, it.next - it.first) {
        (back, 0) => format!("{all}-{back}"),
        (back, further) => format!("{all}-{back}x{further}"),
    })
}

/// The position in the inbox and what was set aside there. `None` if the inbox has changed since.
pub(super) async fn read(app: &App, typed: &str) -> Result<Option<(u64, Aside)>, Error> {
    let (typed, mut aside) = (typed.trim(), Aside::new());
    if typed == "start" {
        return Ok(Some((0, aside)));
    }
    let number = typed.split_once('-').and_then(|(number, _)| number.parse().ok());
    let number: u64 = number.filter(|number| *number > 0).ok_or_else(|| {
        Error::Invalid("--after takes `start`, or the `position` field of a line".into())
    })?;
    for part in typed.split('-').skip(2) {
        let (back, further) = part.split_once('x').unwrap_or((part, "0"));
        let (Ok(back), Ok(further)) = (back.parse(), further.parse()) else { continue };
        for it in inbox(app, (number - 1).saturating_sub(back), 1).await? {
            let next = it.position.min(number);
            aside.insert(it.account, Passed { first: next.saturating_sub(further).max(1), next });
        }
    }
    let last = inbox(app, number - 1, 1).await?.pop();
    let is_known = last.is_some_and(|it| it.position == number && write(&it, &aside) == typed);
    Ok(is_known.then_some((number, aside)))
}
