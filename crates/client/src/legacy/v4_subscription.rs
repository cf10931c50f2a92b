//! Under 0.4.0, the application kept its wake-ups' subscription in the cache, which can't rebuild it.

use bytes::Bytes;

use crate::storage::{Db, Table};

const CACHED: &[u8] = b"subscription";
const KEPT: &[u8] = b"vault/subscription";

pub(crate) fn move_to_vault(db: &mut Db) {
    let cached = Table::App.key().bytes(CACHED);
    if let Some(row) = db.get::<Bytes>(&cached) {
        db.put(Table::AppVault.key().bytes(KEPT), &row);
        db.delete(cached);
    }
}
