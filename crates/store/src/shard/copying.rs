//! Copies the rows that a shard had before it began to record, a page for each record.
//!
//! The shard serves meanwhile. A row that changes is in the record of its change too, and whichever of
//! the two comes later has the later value.

use std::ops::ControlFlow;

use bytes::Bytes;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{ChatId, Entry};
use serde::{Deserialize, Serialize};

use crate::chat::Chats;
use crate::keys::{InLedger, Space, Suffix, decode};
use crate::ledger::record::{GroupPart, Part, Row};
use crate::{Caller, FileQuota, Quota};

/// Every replica reads a page between two commands, so it is small.
const PAGE_BYTES: usize = 128 << 10;
const PAGE_ROWS: usize = 256;

pub(super) fn begin(kv: &mut Kv) {
    Space::Copied.key().delete(kv);
}

/// How far the copy has come.
#[derive(Default, Serialize, Deserialize)]
struct Cursor {
    /// The last key that is copied whole.
    after: Bytes,
    /// If the next is a group's, how many of its facts are copied.
    facts: (Bytes, u64),
}

/// Adds the next page to `parts`, and breaks if that is the last.
pub(super) fn next_page(parts: &mut Vec<Part>, chats: &Chats, kv: &mut Kv) -> ControlFlow<()> {
    let mut cursor: Cursor = Space::Copied.key().get(kv).unwrap_or_default();
    let mut spaces = Vec::from_iter(Space::ALL.iter().filter(|(_, held)| *held != InLedger::No));
    spaces.retain(|(space, _)| cursor.after.first() <= Some(&(*space as u8)));
    spaces.sort_by_key(|(space, _)| *space as u8);
    let (mut rows, mut bytes) = (0, 0);
    for (space, _) in spaces {
        for (key, value) in kv.scan(space.key().bytes(), Some(&cursor.after), PAGE_ROWS - rows) {
            let done = if cursor.facts.0 == key { cursor.facts.1 } else { 0 };
            let (part, rest) = copy(*space, (key.clone(), value), done, chats, kv);
            (rows, bytes) = (rows + 1, bytes + part.as_ref().map_or(0, Part::bytes));
            parts.extend(part);
            match rest {
                Some(done) => cursor.facts = (key, done),
                None => cursor.after = key,
            }
            if rest.is_some() || rows == PAGE_ROWS || bytes >= PAGE_BYTES {
                Space::Copied.key().put(kv, &cursor);
                return ControlFlow::Continue(());
            }
        }
    }
    ControlFlow::Break(())
}

/// What the ledger holds for one row. If a group has more facts than those `done` and these, how many
/// are then done.
fn copy(
    space: Space,
    (key, value): (Bytes, Bytes),
    done: u64,
    chats: &Chats,
    kv: &Kv,
) -> (Option<Part>, Option<u64>) {
    let mut rest = Suffix::of(&key);
    let part = match space {
        Space::Restricted => Some(restrictions(AccountId(rest.take()), kv)),
        Space::Group => {
            let (part, rest) = chats.copy_facts(ChatId(rest.take()), done, PAGE_BYTES, kv);
            return (Some(Part::Group(part)), rest);
        }
        Space::LastFact => {
            let (account, chat) = (AccountId(rest.take()), ChatId(rest.take()));
            let cut =
                chats.chain_end_of(&Caller { account, device: DeviceId(rest.take()) }, chat, kv);
            cut.map(chain_end)
        }
        Space::LostChainEnd => Some(chain_end(decode::<Tagged<Entry>>(&value).0)),
        _ => Some(Part::Rows(vec![Row { key, value: Some(value) }])),
    };
    (part, None)
}

fn chain_end(cut: Entry) -> Part {
    Part::Group(GroupPart { chat: cut.chat, chain_ends: vec![cut], ..GroupPart::default() })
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
