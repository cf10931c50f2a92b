//! Printing lines under the home's place, and naming those that a reader may have failed to print.

use lanternpost_client::{ChatCommand, Error};

use super::BATCH;
use crate::device::ask_chat;
use crate::printed::Unprinted;
use crate::shown::{Doubt, Shown};
use crate::{App, Event, Line, Missed, Out};

/// A power cut loses what was reserved and not yet printed, and each reserving costs an fsync. So what
/// waits is reserved in this many parts, unless it fills a batch.
const PARTS: usize = 8;

/// Consecutive positions in the inbox, each with its line if it has one.
pub(super) type Lines = Vec<(u64, Option<Line>)>;

/// Prints a batch. False if the command is stopped, or another reader of the home's place moves on.
pub(super) async fn print(
    batch: Lines,
    mut shown: Option<Shown>,
    app: &App,
    out: &Out,
) -> Result<bool, Error> {
    let length = if batch.len() == BATCH { BATCH } else { batch.len().div_ceil(PARTS) };
    let mut rest = batch.into_iter();
    loop {
        let part = Vec::from_iter(rest.by_ref().take(length));
        let Some(&(last, _)) = part.last().filter(|_| !out.is_stopped()) else {
            return Ok(part.is_empty());
        };
        if let Some(shown) = &mut shown
            && !shown.reserve(&app.device, last).await?
        {
            return Ok(false);
        }
        let mut claim = |position| shown.as_mut().map(|shown| shown.claim(position));
        let lines = part.into_iter().filter_map(|(position, line)| Some((line?, claim(position))));
        out.deliver(lines.collect()).await?;
        if let Some(shown) = &mut shown
            && !shown.pass(last)?
        {
            return Ok(false);
        }
    }
}

/// Names the messages that are in doubt, of which there can be no more than a batch. A message that
/// was due is named even if its author has been blocked since.
pub(super) async fn tell_missed(app: &App, doubt: Doubt, out: &Out) -> Result<(), Error> {
    let (doubted, unprinted) = (doubt.positions(), Unprinted(&app.device));
    let after = (doubted.start() - 1).max(doubted.end().saturating_sub(BATCH as u64));
    let read = ChatCommand::Inbox { after, limit: BATCH };
    let (all, settings) = (ask_chat!(app.device, read => Messages).await?, app.settings().await?);
    let mut due = Vec::new();
    for message in all.iter().filter(|it| doubted.contains(&it.position)) {
        let may_be_hidden =
            matches!(doubt, Doubt::Reserved(_)) && settings.blocks(&message.account);
        if !(may_be_hidden && unprinted.contains(message).await?) {
            due.push(message);
        }
    }
    let messages =
        Vec::from_iter(due.iter().map(|it| Missed { id: it.id, chat: it.chat, seq: it.seq }));
    let line = (!messages.is_empty()).then(|| (Event::Missed { messages }.into(), None));
    out.deliver(line.into_iter().collect()).await?;
    unprinted.add(due).await
}
