//! Copies the rows that a shard had before it began to record, a page for each record.
//!
//! The shard serves meanwhile. A row that changes is in the record of its change too, and whichever of
//! the two comes later has the later value. A page says which keys it spans, so that a replay also deletes the rows
//! that had gone before the copy began.

use std::ops::ControlFlow;

use bytes::Bytes;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{ChatId, Entry};
use serde::{Deserialize, Serialize};

use crate::chat::Chats;
use crate::keys::{InLedger, Space, Suffix, decode};
use crate::ledger::record::{Ending, GroupPart, Part, Row, Span};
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
    let (first, after) = (parts.len(), cursor.after.clone());
    let span = |through| Part::Span(Span { after, through });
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
                parts.insert(first, span(Some(cursor.after)));
                return ControlFlow::Continue(());
            }
        }
    }
    parts.insert(first, span(None));
    ControlFlow::Break(())
}

/// Deletions of the rows in `span` that the ledger holds as they are, and that can ever be deleted.
pub(super) fn clearing(Span { after, through }: &Span, kv: &Kv) -> Vec<Row> {
    let is_within = |key: &[u8]| through.as_ref().is_none_or(|last| key <= &last[..]);
    let mut rows = Vec::new();
    for &(space, held) in Space::ALL {
        let prefix = [space as u8];
        let mut last =
            Some(after.clone()).filter(|_| held == InLedger::Row && space != Space::Journal);
        while let Some(after) = last.filter(|it| is_within(it) && is_within(&prefix)) {
            let page = kv.scan(&prefix, Some(&after), PAGE_ROWS);
            last = page.get(PAGE_ROWS - 1).map(|(key, _)| key.clone());
            let keys = page.into_iter().map(|(key, _)| key).filter(|key| is_within(key));
            rows.extend(keys.map(|key| Row { key, value: None }));
        }
    }
    rows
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
            let who = Caller { account, device: DeviceId(rest.take()) };
            chats.chain_end_of(&who, chat, kv).map(chain_end).or_else(|| {
                let authors = vec![(who, chats.uncut_membership_index(&who, chat, kv)?)];
                Some(Part::Group(GroupPart { chat, authors, ..GroupPart::default() }))
            })
        }
        Space::Ending => {
            let (chat, endings) = (ChatId(rest.take()), vec![decode::<Tagged<Ending>>(&value).0]);
            Some(Part::Group(GroupPart { chat, endings, ..GroupPart::default() }))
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
