//! The messages that a block or a crash has kept this home from printing. A send must not mark them
//! as read.

use std::collections::BTreeMap;

use lanternpost_client::{AccountId, ChatId, DeviceId, Error, Message};
use serde::{Deserialize, Serialize};

use crate::App;
use crate::index::Row;

/// From the first to the last of one device's hidden messages.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub account: AccountId,
    pub first: u64,
    /// Its `seq` and date.
    pub last: (u64, u64),
}

/// Those of one conversation.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hidden(pub BTreeMap<DeviceId, Span>);

impl Hidden {
    pub(crate) fn add(&mut self, account: AccountId, device: DeviceId, at: (u64, u64)) {
        self.widen(device, Span { account, first: at.0, last: at });
    }

    fn widen(&mut self, device: DeviceId, by: Span) {
        let span = self.0.entry(device).or_insert(by);
        (span.first, span.last) = (span.first.min(by.first), span.last.max(by.last));
    }
}

impl App {
    pub(crate) async fn hidden(&self, chat: ChatId) -> Result<Hidden, Error> {
        let (_, mut all) = Row::read::<Hidden>(&self.device, &Cause::Block.key(chat)).await?;
        let (_, missed) = Row::read::<Hidden>(&self.device, &Cause::Crash.key(chat)).await?;
        missed.0.into_iter().for_each(|(device, span)| all.widen(device, span));
        Ok(all)
    }

    pub(crate) async fn note_hidden(
        &self,
        chat: ChatId,
        cause: Cause,
        more: &Hidden,
    ) -> Result<(), Error> {
        let add = |all: &mut Hidden| {
            more.0.iter().for_each(|(device, span)| all.widen(*device, *span));
            Ok(())
        };
        if more.0.is_empty() {
            Ok(())
        } else {
            Row::update(&self.device, &cause.key(chat), add).await
        }
    }

    /// A message that was set aside has been printed, as have its sender's from the `seq` `since` on.
    pub(crate) async fn note_revealed(&self, message: &Message, since: u64) -> Result<(), Error> {
        let forget = |all: &mut Hidden| {
            if let Some(span) = all.0.get_mut(&message.device).filter(|it| it.last.0 == message.seq)
            {
                span.last.0 = since.saturating_sub(1);
            }
            all.0.retain(|_, span| span.first <= span.last.0);
            Ok(())
        };
        Row::update(&self.device, &Cause::Block.key(message.chat), forget).await
    }
}

/// Each has a row of its own, since the end of a block prints nothing that a crash has cost.
#[derive(Clone, Copy)]
pub(crate) enum Cause {
    Block,
    Crash,
}

impl Cause {
    fn key(self, chat: ChatId) -> Vec<u8> {
        match self {
            Self::Block => [b"hidden1/", chat.as_ref()].concat(),
            Self::Crash => [b"unprinted1/", chat.as_ref()].concat(),
        }
    }
}
