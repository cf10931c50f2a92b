//! The line that stands for a message of the inbox.

use std::collections::BTreeMap;

use lanternpost_client::{ChatCommand, ChatId, Content, Error, Message};

use crate::device::ask_chat;
use crate::index::Index;
use crate::note::{MarkKind, Note, Target};
use crate::{Amended, App, Body, Event, Line, Placeholder};

pub(super) struct LineMaker<'a> {
    app: &'a App,
    /// Each with the device status at which it was read.
    titles: BTreeMap<ChatId, (u64, String)>,
}

impl<'a> LineMaker<'a> {
    pub(super) fn new(app: &'a App) -> Self {
        Self { app, titles: BTreeMap::new() }
    }

    /// Whether the inbox has the message at `seq` of the same conversation after `message`. An account's
    /// devices can overtake each other there.
    async fn is_yet_to_come(&self, message: &Message, seq: u64) -> Result<bool, Error> {
        let read = ChatCommand::History { chat: message.chat.into(), after: seq - 1, limit: 1 };
        let later = ask_chat!(self.app.device, read => Messages).await?;
        Ok(later.first().is_some_and(|it| it.position > message.position))
    }

    /// A message shows as it now stands, so a mark that came before its target needs no line,
    /// and nor does an edit that a later one has replaced.
    pub(super) async fn line(
        &mut self,
        index: &mut Index,
        message: &Message,
        position: Option<String>,
    ) -> Result<Option<Line>, Error> {
        let (id, chat) = (message.id, message.chat);
        if index.blocks(&message.account) {
            return Ok(None);
        }
        if let Some(Note::Mark { on, kind, value }) = Note::parse(&message.content) {
            let on = index.locate(chat, message.seq, on).await?;
            let page = index.page(chat, on.seq).await?;
            let Some(post) = page.post(on) else { return Ok(None) };
            let by_author = post.author().account == message.account;
            let from = index.name_of(message.account, &message.from);
            let it = Amended { id, chat, from, target: on.id, value, file: None, position };
            let stands = match kind {
                MarkKind::Delete => by_author,
                MarkKind::UnreadEdit => false,
                MarkKind::Edit => post.latest_edit() == Some(message.seq),
                MarkKind::Reaction if message.is_repair => {
                    post.latest_reaction(message.account) == Some(message.seq)
                }
                MarkKind::Reaction => match post.latest_reaction(message.account) {
                    Some(seq) if seq > message.seq => self.is_yet_to_come(message, seq).await?,
                    _ => post.text().is_ok(),
                },
            };
            let event = match kind {
                _ if message.is_repair => Event::Revised { change: kind.event(), it },
                MarkKind::Reaction => Event::Reaction(it),
                MarkKind::Edit | MarkKind::UnreadEdit => Event::Edited(it),
                MarkKind::Delete => Event::Retracted(it),
            };
            return Ok(stands.then(|| event.into()));
        }
        let page = index.page(chat, message.seq).await?;
        let Some(post) = page.post(Target { seq: message.seq, id }) else { return Ok(None) };
        let mut shown = index.show(chat, post).await?;
        if message.is_repair {
            let value = if let Body::Text(text) = shown.body { text } else { String::new() };
            let from = index.name_of(message.account, &message.from);
            return Ok(Some(
                Event::Repaired(Amended {
                    id,
                    chat,
                    from,
                    target: id,
                    value,
                    file: shown.file,
                    position,
                })
                .into(),
            ));
        }
        if message.content == Content::Unreadable {
            // If its key has been repaired since, the text comes at a later position.
            shown.body = Body::Event(Placeholder::Unreadable);
            (shown.reply_to, shown.file, shown.mentions_me) = (None, None, false);
            shown.mentions.clear();
        }
        (shown.position, shown.title) = (position, Some(self.title(chat).await?));
        Ok(Some(shown.into()))
    }

    /// A pushed message can arrive before its conversation's members. The id then stands in.
    async fn title(&mut self, chat: ChatId) -> Result<String, Error> {
        let now = self.app.device.device_status().borrow().titles;
        if let Some((_, title)) = self.titles.get(&chat).filter(|(then, _)| *then == now) {
            return Ok(title.clone());
        }
        match self.app.chat_info(&chat.to_string()).await {
            Err(Error::NotFound(_)) => Ok(chat.to_string()),
            info => Ok(self.titles.entry(chat).insert_entry((now, info?.title)).get().1.clone()),
        }
    }
}
