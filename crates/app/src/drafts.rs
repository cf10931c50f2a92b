//! What the user has typed and not sent. It is in the vault, so it outlasts the page and the cache.

use std::collections::BTreeMap;

use lanternpost_client::Error;

use crate::command::Draft;
use crate::index::{Index, Row};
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
        self.change_draft(chat, |kept| kept.clone_from(&draft)).await
    }

    /// Empties the part of a draft that has been sent.
    pub(crate) async fn clear_draft(&self, chat: &str, is_edit: bool) -> Result<Outcome, Error> {
        self.change_draft(chat, |draft| match is_edit {
            true => draft.edit = None,
            false => *draft = Draft::default(),
        })
        .await
    }

    async fn change_draft(
        &self,
        chat: &str,
        change: impl Fn(&mut Draft),
    ) -> Result<Outcome, Error> {
        let keep = |drafts: &mut Drafts| {
            change(drafts.entry(chat.to_owned()).or_default());
            drafts.retain(|_, draft| *draft != Draft::default());
            Ok(Outcome::Done)
        };
        Row::update(&self.device, ROW, keep).await
    }

    pub(crate) async fn list_drafts(&self, out: &Out) -> Result<Outcome, Error> {
        let mut index = self.index().await?;
        for (chat, Draft { text, reply_to, edit }) in
            Row::read::<Drafts>(&self.device, ROW).await?.1
        {
            let reply_to = self.quote(&mut index, &chat, reply_to).await;
            let is_edit_typed = matches!(edit, Some((_, Some(_))));
            let edit = match edit {
                Some((at, typed)) => {
                    // What was typed is mostly the message's text, so it goes when that is deleted.
                    let text = match self.text_of(&chat, at).await {
                        Ok(own) => own.map(|own| typed.unwrap_or(own)),
                        Err(_) => typed,
                    };
                    self.quote(&mut index, &chat, Some(at)).await.zip(text)
                }
                None => None,
            };
            out.emit(Line::Draft { chat, text, reply_to, edit, is_edit_typed }).await?;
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
