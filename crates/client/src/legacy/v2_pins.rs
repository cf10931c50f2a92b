//! Version 0.2.0 kept the account that each name was first seen with in the cache.

use lanternpost_identity::AccountId;

use crate::storage::{Db, Table};

/// Moves them to the vault, where any that 0.3.0 has put there stay.
pub(crate) fn move_to_vault(db: &mut Db) {
    for (name, account) in db.scan::<AccountId>(&Table::CachedPins.key(), &[], usize::MAX) {
        let key = Table::Pins.key().bytes(&name);
        if db.get::<AccountId>(&key).is_none() {
            db.put(key, &account);
        }
        db.delete(Table::CachedPins.key().bytes(&name));
    }
}
