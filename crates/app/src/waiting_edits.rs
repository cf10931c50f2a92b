//! The texts that each waiting edit was meant to replace, so that it undoes no edit that it never saw.

use std::collections::BTreeMap;

use lanternpost_client::{ChatCommand, Error, MessageId};
use lanternpost_crypto::Hash;

use crate::device::ask_chat;
use crate::index::Row;
use crate::queued::{Item, Queued};
use crate::{App, invalid};

const ROW: &[u8] = b"vault/replaced texts";

type Replaced = BTreeMap<MessageId, Vec<Hash>>;

fn digest(edit: MessageId, text: &str) -> Hash {
    Hash::of("lanternpost replaced text", &[&edit.0, text.as_bytes()])
}

impl App {
    /// Those are its message's text now, if the device knows that, and the texts of the edits that are
    /// `waiting` before it.
    pub(crate) async fn note_replaced(&self, new: &Queued, waiting: &[Item]) -> Result<(), Error> {
        let Some(target) = new.edit else { return Ok(()) };
        let now = self.text_of(&new.chat, target).await.unwrap_or(None);
        let edits = waiting.iter().map(|it| &it.message).filter(|it| it.edit == new.edit);
        let texts = edits.chain([new]).map(|it| &it.text).chain(&now);
        let digests = Vec::from_iter(texts.map(|it| digest(new.id, it)));
        Row::update(&self.device, ROW, |all: &mut Replaced| {
            all.entry(new.id).or_insert_with(|| digests.clone());
            Ok(())
        })
        .await
    }

    pub(crate) async fn forget_replaced(&self, old: &Queued) -> Result<(), Error> {
        if old.edit.is_some() {
            Row::update(&self.device, ROW, |all: &mut Replaced| Ok(all.remove(&old.id))).await?;
        }
        Ok(())
    }

    pub(crate) async fn check_not_edited(&self, message: &Queued) -> Result<(), Error> {
        let Some(target) = message.edit else { return Ok(()) };
        let (_, all) = Row::read::<Replaced>(&self.device, ROW).await?;
        let Some(digests) = all.get(&message.id) else { return Ok(()) };
        let chat = self.chat_info(&message.chat).await?.chat;
        // First, since a device that is caught up by then has all that it will ever get.
        let has_all = self.device.device_status().borrow().state.is_current();
        let read = ask_chat!(self.device, ChatCommand::ReadChat(chat) => OwnChat).await?;
        let page = self.index().await?.page(chat, target.seq).await?;
        let is_unseen = |text| !digests.contains(&digest(message.id, text));
        match page.post(target) {
            Some(post) if post.latest_edit().is_some() && post.text().is_ok_and(is_unseen) => {
                Err(invalid("another of your devices has edited that message meanwhile"))
            }
            None if !has_all => Err(Error::Unreachable),
            _ if read.is_current || read.is_held => Ok(()),
            _ => Err(Error::Unreachable),
        }
    }
}
