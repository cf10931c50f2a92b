//! Copies the rows that a shard had before it began to record, a page for each record.
//!
//! The shard serves meanwhile. A row that changes is in the record of its change too, and whichever of
//! the two comes later has the later value.

use std::ops::ControlFlow;

use bytes::Bytes;
use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;

use crate::keys::{InLedger, Space};
use crate::ledger::record::{Part, Row};
use crate::{FileQuota, Quota};

/// Every replica reads a page between two commands, so it is small.
const PAGE_BYTES: usize = 128 << 10;
const PAGE_ROWS: usize = 256;

pub(super) fn begin(kv: &mut Kv) {
    Space::Copied.key().delete(kv);
}

/// Adds the next page to `parts`, and breaks if that is the last.
pub(super) fn next_page(parts: &mut Vec<Part>, kv: &mut Kv) -> ControlFlow<()> {
    let after = kv.get(Space::Copied.key().bytes()).unwrap_or_default();
    let mut spaces = Vec::from_iter(Space::ALL.iter().filter(|(_, held)| *held != InLedger::No));
    spaces.retain(|(space, _)| after.first() <= Some(&(*space as u8)));
    spaces.sort_by_key(|(space, _)| *space as u8);
    let (mut rows, mut bytes) = (0, 0);
    for (space, _) in spaces {
        for (key, value) in kv.scan(space.key().bytes(), Some(&after), PAGE_ROWS - rows) {
            let part = copy(*space, key.clone(), value, kv);
            (rows, bytes) = (rows + 1, bytes + part.bytes());
            parts.push(part);
            if rows == PAGE_ROWS || bytes >= PAGE_BYTES {
                kv.put(Space::Copied.key().bytes(), key);
                return ControlFlow::Continue(());
            }
        }
    }
    ControlFlow::Break(())
}

fn copy(space: Space, key: Bytes, value: Bytes, kv: &Kv) -> Part {
    match (space, account_in(&key)) {
        (Space::Restricted, Some(account)) => restrictions(account, kv),
        _ => Part::Rows(vec![Row { key, value: Some(value) }]),
    }
}

/// What an operator has set for `account`.
pub(super) fn restrictions(account: AccountId, kv: &Kv) -> Part {
    let file_bytes = FileQuota::load(&account, kv).limit_bytes;
    Part::Restrictions(account, Quota::load(&account, kv).restrictions(file_bytes))
}

/// The account that follows the space in `key`.
pub(super) fn account_in(key: &[u8]) -> Option<AccountId> {
    key.get(1..)?.first_chunk().copied().map(AccountId)
}
