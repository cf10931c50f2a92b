//! Reading the message in a wake-up without the device, which may be closed or in use.

use std::collections::BTreeMap;

use lanternpost_crypto::{Hash, Secret};
use lanternpost_identity::{AccountId, DeviceId, EpochId};
use lanternpost_wire::{Body, ChatId, ENTRY_CONTEXT, Entry, cbor};
use serde::{Deserialize, Serialize};

use super::describe::info;
use crate::Ctx;
use crate::api::chat::{Content, PreviewKeys};
use crate::chat::common::facts;
use crate::chat::keys::cipher::{Channel, Ratchet};
use crate::chat::keys::generation;
use crate::chat::schedule::Scheduler;

/// Each takes the loading of a journal.
const MAX_AUTHORS: usize = 500;

#[derive(Default, Serialize, Deserialize)]
struct Table {
    chats: BTreeMap<ChatId, Chat>,
    authors: BTreeMap<AccountId, Author>,
    own_name: String,
}

#[derive(Serialize, Deserialize)]
struct Chat {
    title: String,
    is_group: bool,
    members: Vec<AccountId>,
    key: Secret,
}

#[derive(Serialize, Deserialize)]
struct Author {
    name: String,
    epoch: EpochId,
    root: Hash,
    devices: Vec<DeviceId>,
}

/// What a notification can say of a conversation.
///
/// It is provisional. The message's author has been checked against what the device knew when it made
/// the [`PreviewKeys`], and its place in the conversation has not been checked at all.
#[derive(Clone, PartialEq, Eq)]
pub struct Preview {
    /// The conversation's title.
    pub title: String,
    /// Whether it is a group.
    pub is_group: bool,
    /// The author's name and what it wrote, if these keys open that.
    pub message: Option<(String, Content)>,
    /// Whether that mentions this account.
    pub mentions_me: bool,
}

pub fn preview_keys(cx: &mut Ctx, scheduler: &mut Scheduler, chats: &[ChatId]) -> PreviewKeys {
    let mut table = Table { own_name: cx.me().name.clone(), ..Table::default() };
    for &chat in chats {
        let Some(info) = info(cx, scheduler, chat, None) else { continue };
        let generation = scheduler.get(&cx.db, chat).members.roster.generation;
        let Ok(key) = generation::open(cx, Channel { chat, generation }) else { continue };
        let mut members = Vec::from_iter(info.members.iter().map(|it| it.account));
        members.retain(|account| table.add_author(cx, *account).is_some());
        table.chats.insert(chat, Chat { title: info.title, is_group: info.group, members, key });
    }
    PreviewKeys(lanternpost_wire::to_bytes(&table))
}

impl Table {
    fn add_author(&mut self, cx: &mut Ctx, account: AccountId) -> Option<()> {
        if !self.authors.contains_key(&account) {
            let journal =
                (self.authors.len() < MAX_AUTHORS).then(|| facts::journal(cx, account))??;
            let (name, epoch) = (journal.name().to_owned(), journal.sending_epoch()?);
            let (root, devices) = (journal.root_at(epoch)?, journal.members());
            self.authors.insert(account, Author { name, epoch, root, devices });
        }
        Some(())
    }

    fn read(&self, chat: ChatId, entry: &[u8]) -> Option<(String, Content)> {
        let entry: Entry = cbor::from_slice(entry).ok()?;
        let Entry { account, device, epoch, n, id, .. } = entry;
        let Body::Message { generation, ref ciphertext } = entry.body else { return None };
        let (known, author) = (self.chats.get(&chat)?, self.authors.get(&account)?);
        let is_sound = (entry.chat, epoch) == (chat, author.epoch)
            && known.members.contains(&account)
            && author.devices.contains(&device)
            && device.key().verify(ENTRY_CONTEXT, &entry.hash().0, &entry.signature);
        let at = is_sound.then_some(Ratchet { root: author.root, device, n, id })?;
        let envelope = Channel { chat, generation }.decrypt(&known.key, &at, ciphertext)?;
        Some((author.name.clone(), Content::decode(&envelope)))
    }
}

impl PreviewKeys {
    /// Takes the fields of a [`Wakeup::Messages`](crate::Wakeup::Messages). `None` for a conversation
    /// that these keys were not made for.
    pub fn open(&self, chat: ChatId, entry: Option<&[u8]>) -> Option<Preview> {
        let mut table: Table = postcard::from_bytes(&self.0).ok()?;
        let message = entry.and_then(|entry| table.read(chat, entry));
        let Chat { title, is_group, .. } = table.chats.remove(&chat)?;
        let text = message.as_ref().and_then(|(_, content)| content.text());
        let mentions_me = text.is_some_and(|it| crate::mentions(it, &table.own_name));
        Some(Preview { title, is_group, message, mentions_me })
    }
}
