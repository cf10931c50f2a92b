//! What the user has typed and not sent. It is in the vault, so it outlasts the page and the cache.

use std::collections::BTreeMap;

use lanternpost_client::{AppRow, Error};

use crate::command::Draft;
use crate::index::{Index, Row, encode};
use crate::queued::Queued;
use crate::{App, Line, Out, Outcome, Quote, Target};

const ROW: &[u8] = b"vault/drafts1";

type Drafts = BTreeMap<String, Draft>;

impl App {
    pub(crate) async fn keep_draft(&self, chat: &str, mut draft: Draft) -> Result<Outcome, Error> {
        if let Some((at, typed)) = &mut draft.edit
            && let Ok(own) = self.text_of(chat, *at).await
        {
            typed.take_if(|typed| Some(&*typed) == own.as_ref());
        }
        let keep = |drafts: &mut Drafts| {
            drafts.insert(chat.to_owned(), draft.clone());
            drafts.retain(|_, draft| *draft != Draft::default());
            Ok(Outcome::Done)
        };
        Row::update(&self.device, ROW, keep).await
    }

    /// What to write so as to empty the part of a draft that has become `sent`.
    pub(crate) async fn drafts_without(&self, sent: &Queued) -> Result<Vec<AppRow>, Error> {
        let (_, mut drafts) = Row::read::<Drafts>(&self.device, ROW).await?;
        match drafts.get_mut(&sent.chat).filter(|_| sent.file.is_none()) {
            Some(draft) if sent.edit.is_some() => draft.edit = None,
            Some(draft) => *draft = Draft::default(),
            None => return Ok(Vec::new()),
        }
        drafts.retain(|_, draft| *draft != Draft::default());
        Ok(vec![(ROW.into(), Some(encode(&drafts)))])
    }

    pub(crate) async fn list_drafts(&self, out: &Out) -> Result<Outcome, Error> {
        let mut index = self.index().await?;
        for (chat, Draft { text, reply_to, edit }) in
            Row::read::<Drafts>(&self.device, ROW).await?.1
        {
            let reply_to = self.quote(&mut index, &chat, reply_to).await;
            let is_edit_typed = matches!(edit, Some((_, Some(_))));
            let mut dropped_edit = None;
            let edit = match edit {
                Some((at, typed)) => {
                    let text = match self.text_of(&chat, at).await {
                        Ok(Some(own)) => typed.or(Some(own)),
                        Ok(None) => {
                            dropped_edit = typed;
                            None
                        }
                        Err(_) => typed,
                    };
                    self.quote(&mut index, &chat, Some(at)).await.zip(text)
                }
                None => None,
            };
            out.emit(Line::Draft { chat, text, reply_to, edit, is_edit_typed, dropped_edit })
                .await?;
        }
        Ok(Outcome::Done)
    }

    /// A message's text as it now stands. `None` if it has been deleted.
    pub(crate) async fn text_of(&self, chat: &str, at: Target) -> Result<Option<String>, Error> {
        let page = self.index().await?.page(self.chat_info(chat).await?.chat, at.seq).await?;
        Ok(page.post(at).ok_or(Error::NotCurrent)?.text().ok().map(str::to_owned))
    }

    /// Only a message's place is kept, so its text leaves a draft too when it is deleted.
    pub(crate) async fn quote(
        &self,
        index: &mut Index,
        chat: &str,
        at: Option<Target>,
    ) -> Option<Quote> {
        let at = at?;
        let found = async { index.quote(self.chat_info(chat).await?.chat, at).await };
        Some(found.await.unwrap_or(at.into()))
    }
}
