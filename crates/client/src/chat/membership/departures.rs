//! Every departure of one account from a group that this device has seen, and whether a return is
//! known to have followed it (D7). Dates can't say so, since a rollback uses them again.

use lanternpost_identity::AccountId;
use lanternpost_wire::ChatId;

use crate::chat::common::tables::Table;
use crate::storage::{Db, Key};

/// Each departure is noted with the count of returns so far, so one write ends them all.
#[derive(Clone, Copy)]
pub struct Departures {
    chat: ChatId,
    account: AccountId,
}

impl Departures {
    pub fn of(chat: ChatId, account: AccountId) -> Self {
        Self { chat, account }
    }

    /// Notes a departure, unless it has been seen before.
    pub fn note(self, db: &mut Db, tag: u32) {
        if db.get::<u64>(&self.key(tag)).is_none() {
            let returns = self.returns(db).unwrap_or(1);
            db.put(self.key(tag), &returns);
            db.put(self.returns_key(), &returns);
        }
    }

    pub fn is_ended(self, db: &Db, tag: u32) -> bool {
        db.get::<u64>(&self.key(tag)).is_some_and(|before| before < self.returns(db).unwrap_or(1))
    }

    pub fn end(self, db: &mut Db, tag: u32) {
        db.put(self.key(tag), &0u64);
    }

    pub fn end_all(self, db: &mut Db) {
        if let Some(returns) = self.returns(db) {
            db.put(self.returns_key(), &(returns + 1));
        }
    }

    /// It counts from 1, and is absent until the account has departed.
    fn returns(self, db: &Db) -> Option<u64> {
        db.get(&self.returns_key())
    }

    fn returns_key(self) -> Key {
        Table::Returns.of(self.chat).bytes(&self.account.0)
    }

    fn key(self, tag: u32) -> Key {
        Table::Departures.of(self.chat).bytes(&self.account.0).u64(tag.into())
    }
}
