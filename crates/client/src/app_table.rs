//! Rows for the application's own use: in the cache, or under [`Command::VAULT_PREFIX`] in the vault.

use bytes::Bytes;

use crate::storage::{Db, Direction, Key, Table};
use crate::{AppRow, Command};

impl Command {
    /// The application's rows whose keys begin with this outlast the cache, and deleting one erases
    /// it from the disk. A read covers either these rows or the others, as its first key does.
    pub const VAULT_PREFIX: &[u8] = b"vault/";
}

pub(crate) fn read(
    db: &Db,
    from: &[u8],
    to: &[u8],
    backward: bool,
    limit: usize,
) -> Vec<(Bytes, Bytes)> {
    let direction = if backward { Direction::Backward } else { Direction::Forward };
    let rows = db.range(&table(from), (from, to), direction, limit);
    rows.into_iter().map(|(key, value)| (key.into(), value)).collect()
}

/// Returns whether `expect` held, and so whether anything was written.
pub(crate) fn write(db: &mut Db, expect: Option<AppRow>, batch: Vec<AppRow>) -> bool {
    if expect.is_some_and(|(key, value)| db.get(&place(&key)) != value) {
        return false;
    }
    for (key, value) in batch {
        match value {
            Some(value) => db.put(place(&key), &value),
            None if key.starts_with(Command::VAULT_PREFIX) => db.erase(place(&key)),
            None => db.delete(place(&key)),
        }
    }
    true
}

fn table(key: &[u8]) -> Key {
    if key.starts_with(Command::VAULT_PREFIX) { Table::AppVault } else { Table::App }.key()
}

fn place(key: &[u8]) -> Key {
    table(key).bytes(key)
}
