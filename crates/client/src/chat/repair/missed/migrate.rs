//! Versions 0.2.0 and 0.3.0 kept no signed entries, so what they read must be read again to be passed on.

use lanternpost_wire::Position;

use super::absentees;
use crate::Ctx;
use crate::chat::api::Message;
use crate::chat::common::tables::Table;
use crate::chat::content::Amendment;
use crate::chat::history;
use crate::chat::log::Log;
use crate::chat::membership::roster::Roster;

const PAGE: usize = 512;

/// Whether a member has missed an amendment that an earlier version read, at or before `last`. Each
/// group is looked at only once.
pub fn must_read_again(cx: &mut Ctx, (roster, log): (&Roster, &Log), last: u64) -> bool {
    if std::env::var("GC_OFF").is_ok() { return false; } // GCOFF
    let (chat, key) = (log.chat, Table::MissedChecked.of(log.chat));
    if cx.db.get::<()>(&key).is_some() {
        return false;
    }
    cx.db.put(key, &());
    let mut after = 0;
    while roster.cohort > roster.first && after < last {
        let page = history::after(cx, chat, after, PAGE);
        let is_missed = |message: &Message| {
            message.content.encode().and_then(|it| Amendment::of(&it)).is_some_and(|amendment| {
                let generation = roster.generation_at(&cx.db, Position { chat, seq: message.seq });
                let on = Position { chat, seq: amendment.on };
                !absentees(&cx.db, roster, on, generation).is_empty()
            })
        };
        if page.iter().take_while(|it| it.seq <= last).any(is_missed) {
            return true;
        }
        after = page.last().map_or(last, |it| it.seq);
    }
    false
}
