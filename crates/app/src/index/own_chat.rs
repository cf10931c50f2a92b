//! Folding the settings. They have a cursor of their own, so they wait for no other conversation.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_client::{
    AccountId, ChatCommand, ChatId, Command, Error, Message, MessageId, Reply,
};
use serde::{Deserialize, Serialize};

use super::version::{Statement, statements_in};
use super::{BATCH, Row, Settings, UNSAVED_AT_REST};
use crate::device::{Device, ask, ask_chat};

/// A release that folds differently changes it, and so folds everything anew.
const KEY: &[u8] = b"settings5";
const FORMER_KEY: &[u8] = b"settings4";

/// The account's conversation with itself, as far as it has been folded.
pub(super) struct OwnChat {
    me: AccountId,
    row: Row,
    progress: Progress,
    saved_cursor: u64,
    pub settings: Arc<Settings>,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    cursor: u64,
    /// What has been folded before its turn, and would be lost if the fold began again.
    early: BTreeMap<MessageId, Vec<Statement>>,
}

impl OwnChat {
    pub(super) async fn load(device: &Device, me: AccountId) -> Result<Self, Error> {
        let (row, (progress, settings)) = Row::read::<(Progress, _)>(device, KEY).await?;
        Ok(Self { me, row, saved_cursor: progress.cursor, progress, settings })
    }

    /// Folds in what the device has stored since the last time, and the messages that have come
    /// `early`. Those count for every process, and folding them again later makes no difference.
    pub(super) async fn refresh(
        &mut self,
        device: &Device,
        early: &[Message],
    ) -> Result<(), Error> {
        let mut is_news = false;
        loop {
            let (after, only) = (self.progress.cursor, Some(self.chat()));
            let read = ChatCommand::Recorded { after, limit: BATCH, only };
            let batch = ask_chat!(device, read => Recorded).await?;
            self.fold(batch.iter().map(|(_, message)| message));
            batch.iter().for_each(|(_, it)| drop(self.progress.early.remove(&it.id)));
            self.progress.cursor = batch.last().map_or(after, |(cursor, _)| *cursor);
            if batch.len() == BATCH {
                continue;
            }
            for message in early {
                if self.fold([message]) {
                    self.progress.early.insert(message.id, statements_in(message));
                    is_news = true;
                }
            }
            if self.judge_thefts(device).await? {
                continue;
            }
            let is_due = self.progress.cursor.abs_diff(self.saved_cursor) >= UNSAVED_AT_REST as u64;
            if !(is_news || is_due) {
                return Ok(());
            }
            self.saved_cursor = self.progress.cursor;
            let (before, former) = (self.row.clone(), (Bytes::from_static(FORMER_KEY), None));
            match self.row.replace(device, &(&self.progress, &self.settings), vec![former]).await {
                Ok(false) => (*self, is_news) = (Self::load(device, self.me).await?, false),
                // Any process can fold these again.
                Err(Error::Disk { .. }) if !is_news => {
                    self.row = before;
                    return Ok(());
                }
                saved => return saved.map(drop),
            }
        }
    }

    /// Begins the fold again if other thefts count than before, and says whether it did.
    async fn judge_thefts(&mut self, device: &Device) -> Result<bool, Error> {
        if self.settings.reports.is_empty() {
            return Ok(false);
        }
        let departures = ask!(device, Command::Departures, Reply::Departures(all) => all).await?;
        let thefts = self.settings.reports.judge(&departures);
        if thefts == self.settings.thefts {
            return Ok(false);
        }
        let mut settings = self.settings.anew(thefts);
        self.progress.early.values().flatten().for_each(|it| _ = settings.hear(it.clone()));
        (self.settings, self.progress.cursor, self.saved_cursor) = (Arc::new(settings), 0, 0);
        Ok(true)
    }

    fn chat(&self) -> ChatId {
        ChatId::direct(&self.me, &self.me)
    }

    /// False if none is news.
    pub(super) fn fold<'a>(&mut self, messages: impl IntoIterator<Item = &'a Message>) -> bool {
        let (own, mut is_news) = ((self.me, self.chat()), false);
        for said in
            messages.into_iter().filter(|it| (it.account, it.chat) == own).flat_map(statements_in)
        {
            is_news |= Arc::make_mut(&mut self.settings).hear(said);
        }
        if is_news {
            Arc::make_mut(&mut self.settings).trim();
        }
        is_news
    }
}

/// Shows `read` all that the account's devices have said, as far as this one has stored it.
pub(crate) async fn replay(
    device: &Device,
    me: AccountId,
    mut read: impl FnMut(Statement),
) -> Result<(), Error> {
    let (own, mut after) = (ChatId::direct(&me, &me), 0);
    loop {
        let next = ChatCommand::Recorded { after, limit: BATCH, only: Some(own) };
        let batch = ask_chat!(device, next => Recorded).await?;
        let messages =
            batch.iter().map(|(_, it)| it).filter(|it| (it.account, it.chat) == (me, own));
        messages.flat_map(statements_in).for_each(&mut read);
        match batch.last() {
            Some((cursor, _)) if batch.len() == BATCH => after = *cursor,
            _ => return Ok(()),
        }
    }
}
