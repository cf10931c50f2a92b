//! The pages of a long list of a group's facts, which are kept so that a later process need not fetch them.
//!
//! They are as the store gave them, and are checked again. The list's end always comes from the store,
//! which starts afresh if it no longer has what they hold.

use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{ChatId, FactCursor, GroupFacts};

use crate::chat::common::tables::Table;
use crate::storage::{Db, Key};

fn key(chat: ChatId, after: FactCursor) -> Key {
    Table::FactPages.of(chat).bytes(&after.hash.0)
}

/// Keeps the answer to a call for the facts `after` a place, if more is to follow.
pub(super) fn keep(db: &mut Db, chat: ChatId, after: FactCursor, page: &GroupFacts) {
    if page.more && !page.facts.is_empty() {
        db.put(
            key(chat, if page.from_start { FactCursor::default() } else { after }),
            &Tagged(page),
        );
    }
}

/// The kept page that follows `after`.
pub(super) fn after(db: &Db, chat: ChatId, after: FactCursor) -> Option<GroupFacts> {
    db.get(&key(chat, after)).map(|Tagged(page)| page)
}

pub(super) fn forget(db: &mut Db, chat: ChatId) {
    Table::FactPages.clear_of(db, chat);
}
