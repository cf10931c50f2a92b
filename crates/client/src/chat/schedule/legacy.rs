//! Versions 0.2.0 and 0.3.0 kept no signed entries, so what they read must be read again to be passed on.
//! Version 0.4.0 neither kept reactions for that, nor took those that were passed to it.

use lanternpost_wire::Position;

use super::Scheduler;
use crate::Ctx;
use crate::api::chat::Message;
use crate::api::content::Amendment;
use crate::chat::common::tables::Table;
use crate::chat::history;
use crate::chat::log::Log;
use crate::chat::membership::roster::Roster;
use crate::chat::repair::missed::absentees;

const PAGE: usize = 512;

impl Scheduler {
    /// Begins that second reading for each group that needs it, when a cache is first opened.
    pub(super) fn convert_groups(&mut self, cx: &mut Ctx, logs: &[Log]) {
        let is_converted = Table::MissedChecked.key();
        if cx.db.get::<()>(&is_converted).is_some() {
            return;
        }
        for log in logs {
            let roster = Roster::load(&cx.db, log.chat);
            if roster.is_group() && must_read_again(cx, &roster, log) {
                self.update(cx, log.chat, |cx, it, around| it.read_again(cx, around.shared));
            }
            cx.db.delete(Table::MissedChecked.of(log.chat));
            cx.db.delete(Table::MissedEditsChecked.of(log.chat));
        }
        self.save(&mut cx.db);
        cx.db.put(is_converted, &());
    }
}

/// Whether a member has missed an amendment that an earlier release read.
fn must_read_again(cx: &mut Ctx, roster: &Roster, log: &Log) -> bool {
    let (chat, last) = (log.chat, log.last_message);
    if cx.db.get::<()>(&Table::MissedChecked.of(chat)).is_some() {
        return false;
    }
    if cx.db.get::<()>(&Table::MissedEditsChecked.of(chat)).is_some() {
        let me = cx.me().account;
        if roster.is_member(&me) && roster.has_ever_left(&me) {
            return true;
        }
    }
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
