//! Folding the settings. They have a cursor of their own, so they wait for no other conversation.

use std::sync::Arc;

use lanternpost_client::{AccountId, ChatCommand, ChatId, Error, Message};

use super::{BATCH, Row, Settings, UNSAVED_AT_REST, settings_in};
use crate::device::{Device, ask_chat};

/// A release that folds differently changes it, and so folds everything anew.
const KEY: &[u8] = b"settings4";

/// The account's conversation with itself, as far as it has been folded.
pub(super) struct OwnChat {
    me: AccountId,
    row: Row,
    cursor: u64,
    saved_cursor: u64,
    pub settings: Arc<Settings>,
}

impl OwnChat {
    pub(super) async fn load(device: &Device, me: AccountId) -> Result<Self, Error> {
        let (row, (cursor, settings)) = Row::read(device, KEY).await?;
        Ok(Self { me, row, cursor, saved_cursor: cursor, settings })
    }

    /// Folds in what the device has stored since the last time, and the messages that have come
    /// `early`. Those count for every process, and folding them again later makes no difference.
    pub(super) async fn refresh(
        &mut self,
        device: &Device,
        early: &[Message],
    ) -> Result<(), Error> {
        loop {
            let (after, only) = (self.cursor, Some(self.chat()));
            let read = ChatCommand::Recorded { after, limit: BATCH, only };
            let batch = ask_chat!(device, read => Recorded).await?;
            self.fold(batch.iter().map(|(_, message)| message));
            self.cursor = batch.last().map_or(after, |(cursor, _)| *cursor);
            if batch.len() == BATCH {
                continue;
            }
            let is_due = self.cursor - self.saved_cursor >= UNSAVED_AT_REST as u64;
            let is_news = self.fold(early);
            if !(is_news || is_due) {
                return Ok(());
            }
            self.saved_cursor = self.cursor;
            let before = self.row.clone();
            match self.row.replace(device, &(self.cursor, &self.settings), Vec::new()).await {
                Ok(false) => *self = Self::load(device, self.me).await?,
                // Any process can fold these again.
                Err(Error::Disk { .. }) if !is_news => {
                    self.row = before;
                    return Ok(());
                }
                saved => return saved.map(drop),
            }
        }
    }

    fn chat(&self) -> ChatId {
        ChatId::direct(&self.me, &self.me)
    }

    /// False if none is news.
    pub(super) fn fold<'a>(&mut self, messages: impl IntoIterator<Item = &'a Message>) -> bool {
        let (own, mut is_news) = ((self.me, self.chat()), false);
        for message in messages.into_iter().filter(|it| (it.account, it.chat) == own) {
            for (version, setting) in settings_in(message) {
                is_news |= self.settings.version_of(&setting).is_some_and(|it| it < version);
                Arc::make_mut(&mut self.settings).apply((version, message.at_ms), setting);
            }
        }
        if is_news {
            Arc::make_mut(&mut self.settings).trim();
        }
        is_news
    }
}
