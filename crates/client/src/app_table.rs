//! A table in the cache for the application's own use.

use bytes::Bytes;

use crate::AppRow;
use crate::storage::{Db, Direction, Key, Table};

pub(crate) fn read(
    db: &Db,
    from: &[u8],
    to: &[u8],
    backward: bool,
    limit: usize,
) -> Vec<(Bytes, Bytes)> {
    let direction = if backward { Direction::Backward } else { Direction::Forward };
    let rows = db.range(&Table::App.key(), (from, to), direction, limit);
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
            None => db.delete(place(&key)),
        }
    }
    true
}

fn place(key: &[u8]) -> Key {
    Table::App.key().bytes(key)
}
