//! How a conversation asks to be woken by something outside itself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternpost_identity::AccountId;
use lanternpost_wire::ChatId;

/// Something that a conversation can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Topic {
    /// A fetch of this account's facts has ended.
    Facts(AccountId),
    /// More of this other conversation has been read or accepted.
    Advanced(ChatId),
    /// No conversation has anything left to read.
    AllRead,
    /// The device has found its own latest sends, so messages may be sealed.
    MaySend,
}

/// Who waits for what. A watch ends when it fires.
#[derive(Default)]
pub struct Watchers {
    waiting: BTreeMap<Topic, BTreeSet<ChatId>>,
    woken: VecDeque<(ChatId, Topic)>,
}

impl Watchers {
    pub fn watch(&mut self, chat: ChatId, topic: Topic) {
        self.waiting.entry(topic).or_default().insert(chat);
    }

    pub fn notify(&mut self, topic: Topic) {
        if let Some(chats) = self.waiting.remove(&topic) {
            self.woken.extend(chats.into_iter().map(|chat| (chat, topic)));
        }
    }

    pub fn has_woken(&self) -> bool {
        !self.woken.is_empty()
    }

    pub fn pop_woken(&mut self) -> Option<(ChatId, Topic)> {
        self.woken.pop_front()
    }
}
