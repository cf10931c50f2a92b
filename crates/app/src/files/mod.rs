//! Sending and forwarding files, and finding the one that a message carries.

mod exchange;
mod waiting;

use std::sync::Arc;

use futures_util::{FutureExt, TryStreamExt};
use lanternpost_client::{
    Attachment, ChatCommand, ChatId, Content, Error, KeyStatus, Location, NewFile, StoredFile,
    Transfers, Upload, image_type, is_video, remove_location,
};
use lanternpost_crypto::Hash;
use lanternpost_platform::unblock;

pub use self::exchange::FileOrder;
pub(crate) use self::waiting::uploaded;
use crate::device::ask_chat;
use crate::held::despite_held;
use crate::names::Purpose;
use crate::sending::{Destination, next_id, report_unplaced};
pub use crate::spool::{Spool, Spooling};
use crate::{App, Event, MessageRef, Out, Outcome, Send, SendStatus, Sent, Target, invalid};

impl App {
    pub(crate) fn transfers(&self) -> Transfers {
        let device = self.device.clone();
        Transfers::new(device.timeout(), move |it, limit| {
            device.with_timeout(limit).call(it).boxed()
        })
    }

    /// Uploads a file, and sends the message that carries it.
    pub(crate) async fn send_upload(
        &self,
        (send, to): (Send, &Destination),
        (upload, content): (&Upload, impl Future<Output = Content>),
        out: &Out,
    ) -> Result<Outcome, Error> {
        let (transfers, total) = (self.transfers(), upload.file.bytes);
        let progress = |done| out.offer(Event::Transfer { done, total });
        let deadline = self.deadline();
        let failure = transfers.upload(upload, &progress).await.err();
        // What is left is only to ask how an earlier try ended.
        let app = match failure.is_some() && !send.keep_trying {
            true => self.until(deadline.max(self.device.now() + self.device.timeout() / 10)),
            false => self.clone(),
        };
        let sent = match failure {
            Some(why @ Error::Invalid(_)) => return Err(why),
            // Under a key, only the conversation can say that no earlier try has saved it.
            Some(why) if send.key.is_none() && !(send.keep_trying && why.may_end()) => {
                Sent::refused(next_id(), &why)
            }
            _ => {
                let message = (content.await, Some(upload));
                let sent = app.submit_message(to, message, send.key, send.keep_trying).await?;
                let is_for_the_file = sent.status == SendStatus::Refused
                    && !matches!(sent.key, Some(KeyStatus::Saved | KeyStatus::Taken));
                match failure.filter(|_| is_for_the_file && !send.keep_trying) {
                    Some(why) => {
                        Sent { chat: sent.chat, key: sent.key, ..Sent::refused(sent.id, &why) }
                    }
                    None => sent,
                }
            }
        };
        self.report_answer(sent, out).await
    }

    /// Sends a message's text and file as this account's own. A file's pieces pass through as
    /// they are, unless a location has to be taken out.
    pub(crate) async fn forward(
        &self,
        message: MessageRef,
        send: Send,
        out: &Out,
    ) -> Result<Outcome, Error> {
        let (app, chat, at) = match self.find_as_it_stands(&message, out).await? {
            Ok(found) => found,
            Err(why) => {
                return report_unplaced(&send, &why, out).await;
            }
        };
        let text = self.text_of(&chat.to_string(), at).await?.ok_or_else(deleted)?;
        let to = match app.prepare_send(&send).await? {
            Ok((_, to)) => to,
            Err(why) => {
                return report_unplaced(&send, &why, out).await;
            }
        };
        let Some(original) = self.attachment(chat, at).await? else {
            let sending = app.submit_message(&to, (text.into(), None), send.key, false);
            return self.report_answer(sending.await?, out).await;
        };
        let (transfers, file) = (self.transfers(), Arc::new(original.file.clone()));
        let cleaned = match send.keep_location {
            true => Ok(None),
            false => without_location(&transfers, chat, &file).await,
        };
        let upload = match cleaned {
            Ok(Some(cleaned)) => transfers.encrypt(&to.chat, &cleaned).await?,
            Ok(None) => {
                let described = (file.key.clone(), file.bytes, file.hashes.clone());
                let fetch = move |index| transfers.ciphertext(chat, &file, index);
                self.transfers().address(&to.chat, described, fetch).await?
            }
            Err(why @ Error::Invalid(_)) => return Err(why),
            Err(why) => return report_unplaced(&send, &why, out).await,
        };
        // Another program may have made the thumbnail.
        let mut thumbnail = original.thumbnail.to_vec();
        if !send.keep_location && remove_location(&mut thumbnail).is_err() {
            thumbnail.clear();
        }
        let (file, thumbnail) = ((*upload.file).clone(), thumbnail.into());
        let copy = Attachment { file, thumbnail, caption: text, reply_to: None, ..original };
        app.send_upload((send, &to), (&upload, std::future::ready(copy.into())), out).await
    }

    /// An old view could spread what has been deleted or edited since, or what a block hides. So the
    /// message's conversation and the settings must be current. The inner error is why they are not.
    /// It also gives the home in which to go on, with the time that the sync has not lost.
    async fn find_as_it_stands(
        &self,
        message: &MessageRef,
        out: &Out,
    ) -> Result<Result<(Self, ChatId, Target), Error>, Error> {
        let hurried = self.until(self.device.now() + self.device.timeout() / 2);
        let app = match despite_held(hurried.catch_up(out).await) {
            Ok(()) => self.clone(),
            // The sync may have lacked only shards that have neither.
            Err(Error::NotCurrent) if self.is_vouched_for(&message.chat).await == Ok(true) => {
                hurried
            }
            Err(why) => return Ok(Err(why)),
        };
        let synced = self.clone().without_sync();
        let (chat, at, _) = synced.find_message(message, Purpose::Read, out).await?;
        let is_held = self.held().await?.iter().any(|held| held.chat == chat);
        Ok(if is_held { Err(Error::Held) } else { Ok((app, chat, at)) })
    }

    /// Whether their own shards vouch for all that the device shows of this chat and of the settings.
    async fn is_vouched_for(&self, chat: &str) -> Result<bool, Error> {
        let read = ChatCommand::ReadChat(self.chat_info(chat).await?.chat);
        let (chat, settings) =
            tokio::try_join!(ask_chat!(self.device, read => OwnChat), self.read_settings())?;
        Ok(chat.is_current && chat.early.is_empty() && (settings.is_current || settings.is_held))
    }

    /// The file of a message that must have one.
    pub(crate) async fn file_of(&self, chat: ChatId, at: Target) -> Result<Attachment, Error> {
        self.attachment(chat, at).await?.ok_or_else(|| invalid("that message has no file"))
    }

    /// The index has only a file's name and size, so that its pages stay small.
    async fn attachment(&self, chat: ChatId, at: Target) -> Result<Option<Attachment>, Error> {
        let mut index = self.index().await?;
        let page = index.page(chat, at.seq).await?;
        // A blocked account's deletions are not fetched.
        if index.hides(page.post(at).filter(|post| post.text().is_ok()).ok_or_else(deleted)?) {
            return Err(invalid("you have blocked that message's author; unblock them first"));
        }
        let after = at.seq.saturating_sub(1);
        let read = ChatCommand::History { chat: chat.into(), after, limit: 1 };
        let message = ask_chat!(self.device, read => Messages).await?.pop();
        let message =
            message.filter(|it| (it.seq, it.id) == (at.seq, at.id)).ok_or_else(deleted)?;
        Ok(if let Content::File(file) = message.content { Some(*file) } else { None })
    }
}

/// `None` if the file has no location. Its contents decide that, and not the type that its sender named.
async fn without_location(
    transfers: &Transfers,
    chat: ChatId,
    file: &Arc<StoredFile>,
) -> Result<Option<NewFile>, Error> {
    let mut contents = transfers.piece(chat, file, 0).await?;
    if image_type(&contents).is_none() && !is_video(&contents) {
        return Ok(None);
    }
    let mut rest = transfers.download(chat, file, 1);
    while let Some(piece) = rest.try_next().await? {
        contents.extend(piece);
    }
    unblock(move || {
        let digest = |contents: &[u8]| Hash::of("lanternpost forwarded file", &[contents]);
        let before = digest(&contents);
        remove_location(&mut contents)?;
        let has_changed = digest(&contents) != before;
        has_changed.then(|| NewFile::new("", contents, Location::Keep)).transpose()
    })
    .await
}

fn deleted() -> Error {
    Error::NotFound("that message has been deleted".into())
}
