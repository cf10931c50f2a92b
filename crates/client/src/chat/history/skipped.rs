//! The placeholders of entries whose kinds were unknown to the version that received them.

use std::collections::BTreeMap;

use lanternpost_identity::AccountId;
use lanternpost_wire::{Body, ChatId, Position, Version};

use super::{Row, Text};
use crate::chat::common::tables::Table;
use crate::storage::Db;
use crate::{Ctx, Direction};

/// Lists the placeholder at `at`, for any version later than `by` to look at.
pub(super) fn list(db: &mut Db, by: Version, at: Position) {
    db.put(Table::Skipped.key().bytes(&by.to_be_bytes()).bytes(&at.chat.0).u64(at.seq), &at);
}

/// Takes those that earlier versions have left off the list.
pub fn take_due(cx: &mut Ctx) -> BTreeMap<ChatId, Vec<u64>> {
    let (table, own) = (Table::Skipped.key(), cx.config.version().to_be_bytes());
    let mut due = BTreeMap::<_, Vec<_>>::new();
    for (suffix, Position { chat, seq }) in
        cx.db.range(&table, (&[], &own), Direction::Forward, usize::MAX)
    {
        cx.db.delete(table.clone().bytes(&suffix));
        due.entry(chat).or_default().push(seq);
    }
    due
}

/// If the placeholder at `at` turns out to be a message of someone who `had_seat`, this has it wait
/// for its key, and returns the generation. Otherwise it is left for a later version.
pub fn parse(cx: &mut Ctx, at: Position, had_seat: impl Fn(AccountId, u64) -> bool) -> Option<u64> {
    let (version, mut row) = (cx.config.version(), cx.db.get::<Row>(&Row::key(at))?);
    let Text::Skipped { root, payload, .. } = row.text else { return None };
    let message = Body::Unknown { skippable: true, payload }.as_message(version);
    let Some((generation, ciphertext)) = message.filter(|it| had_seat(row.account, it.0)) else {
        list(&mut cx.db, version, at);
        return None;
    };
    row.text = Text::Locked { generation, root, ciphertext };
    cx.db.put(Row::key(at), &row);
    row.list_if_placeholder(&mut cx.db, at);
    Some(generation)
}
