//! Versions 0.2.0 and 0.3.0 kept no signed entries, so what they read must be read again to be passed on.
//! Version 0.4.0 neither kept reactions for that, nor took those that were passed to it.

use lanternpost_wire::{ChatId, Position};

use crate::Ctx;
use crate::api::chat::Message;
use crate::api::content::Amendment;
use crate::chat::common::tables::Table;
use crate::chat::history;
use crate::chat::log::Log;
use crate::chat::membership::roster::Roster;
use crate::chat::repair::missed::{Missed, absentees};

const PAGE: usize = 512;

impl Missed {
    /// Whether a member has missed an amendment that an earlier version read. Each group is looked at once.
    pub fn must_read_again(&mut self, cx: &mut Ctx, roster: &Roster) -> bool {
        roster.is_group()
            && !std::mem::replace(&mut self.is_checked, true)
            && check(cx, roster, self.chat)
    }
}

fn check(cx: &mut Ctx, roster: &Roster, chat: ChatId) -> bool {
    let key = Table::MissedChecked.of(chat);
    if cx.db.get::<()>(&key).is_some() {
        return false;
    }
    cx.db.put(key, &());
    let former = Table::MissedEditsChecked.of(chat);
    if cx.db.get::<()>(&former).is_some() {
        cx.db.delete(former);
        let me = cx.me().account;
        if roster.is_member(&me) && roster.has_ever_left(&me) {
            return true;
        }
    }
    // What this batch has read is not saved yet.
    let last = cx.db.get(&Table::Logs.of(chat)).map_or(0, |log: Log| log.last_message);
    let mut after = 0;
    while roster.cohort > roster.first && after < last {
        let page = history::after(cx, chat, after, PAGE);
        let is_missed = |message: &Message| {
            message.content.encode().and_then(|it| Amendment::of(&it)).is_some_and(|amendment| {
                let generation = roster.generation_at(&cx.db, Position { chat, seq: message.seq });
                let on = Position { chat, seq: amendment.on };
                roster.generation_at(&cx.db, on) > 0
                    && !absentees(&cx.db, roster, on, generation).is_empty()
            })
        };
        if page.iter().take_while(|it| it.seq <= last).any(is_missed) {
            return true;
        }
        after = page.last().map_or(last, |it| it.seq);
    }
    false
}
