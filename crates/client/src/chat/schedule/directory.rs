//! The conversations that are in memory. One is loaded when it is first needed.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_identity::DeviceId;
use lanternpost_wire::ChatId;

use crate::Ctx;
use crate::calls::ChainId;
use crate::chat::common::tables::Table;
use crate::chat::conversation::{Baseline, Conversation};
use crate::chat::receiving::{Other, Others};
use crate::chat::wait::{Wait, Waiter};
use crate::storage::Db;

pub struct Directory {
    pub baseline: Baseline,
    loaded: BTreeMap<ChatId, Box<Conversation>>,
    /// Those used since the last save.
    used: BTreeSet<ChatId>,
    /// The one that is taking its turn, and so is not in `loaded`.
    lent: Option<ChatId>,
    /// Whether any conversation had something to read when that turn began.
    are_reading: bool,
}

impl Directory {
    pub fn new(baseline: Baseline) -> Self {
        let (loaded, used) = Default::default();
        Self { baseline, loaded, used, lent: None, are_reading: false }
    }

    /// Every conversation that has a log, or is in memory without one. This reads a whole table.
    pub fn all(&self, db: &Db) -> BTreeSet<ChatId> {
        let mut all = Table::Logs.chats(db);
        all.extend(self.loaded.keys());
        all
    }

    pub fn if_loaded(&self, chat: ChatId) -> Option<&Conversation> {
        self.loaded.get(&chat).map(Box::as_ref)
    }

    pub fn get(&mut self, db: &Db, chat: ChatId) -> &mut Conversation {
        assert_ne!(self.lent, Some(chat), "a conversation is not one of its own others");
        self.used.insert(chat);
        let load = || Box::new(Conversation::load(db, chat, self.baseline));
        self.loaded.entry(chat).or_insert_with(load)
    }

    /// Takes a conversation out for its turn, during which it may look at the others.
    pub fn lend(&mut self, db: &Db, chat: ChatId, are_reading: bool) -> Box<Conversation> {
        (self.lent, self.are_reading) = (Some(chat), are_reading);
        let load = || Box::new(Conversation::load(db, chat, self.baseline));
        self.loaded.remove(&chat).unwrap_or_else(load)
    }

    pub fn give_back(&mut self, conversation: Box<Conversation>) {
        self.lent = None;
        self.used.insert(conversation.chat);
        self.loaded.insert(conversation.chat, conversation);
    }

    /// Writes what has changed, and drops the conversations that were only looked for.
    pub fn save(&mut self, db: &mut Db, is_active: impl Fn(ChatId) -> bool) {
        for chat in std::mem::take(&mut self.used) {
            let Some(conversation) = self.loaded.get_mut(&chat) else { continue };
            conversation.save(db);
            if !conversation.log.exists() && !is_active(chat) {
                self.loaded.remove(&chat);
            }
        }
    }
}

impl Others for Directory {
    fn look_at(&mut self, cx: &Ctx, chat: ChatId) -> Other<'_> {
        let Conversation { log, members, chains, fetch, holds, .. } = self.get(&cx.db, chat);
        Other { log, roster: &members.roster, chains, fetch, holds }
    }

    fn are_reading(&self) -> bool {
        self.are_reading
    }

    fn waits_of(&self, device: DeviceId) -> BTreeMap<ChatId, Wait> {
        let waits = self.loaded.iter().filter_map(|(&chat, conversation)| {
            let hold = conversation.holds.get(Waiter::Chain(ChainId::live(chat, device)))?;
            hold.hides_something.then_some((chat, hold.wait))
        });
        waits.collect()
    }
}
