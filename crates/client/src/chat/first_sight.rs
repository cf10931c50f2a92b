//! A device's first sight of a group, in which its account's past goings need no proof (D1).
//!
//! A store could hide those goings, and offer the latest joining as the first. Proving them would
//! cost a device with no memory the group's whole history, and would protect it from nothing.
//!
//! Only the goings that come before the device has verified any roster are excused. So a store can
//! prolong a first sight only by keeping the whole group from the device.

use lanternpost_crypto::Hash;
use lanternpost_wire::{ChatId, Origin, Tip};

use super::Chats;
use super::cut::is_proved;
use super::facts::{Author, Standing};
use super::tables::Table;
use crate::Ctx;
use crate::storage::Key;

fn key(chat: ChatId, going: &Hash) -> Key {
    Table::Excused.of(chat).bytes(&going.0)
}

impl Chats {
    /// Whether no roster of `chat` has been verified, either since a restore or before it.
    fn is_unseen(&mut self, cx: &Ctx, chat: ChatId) -> bool {
        self.rosters.get(&cx.db, chat).generation == 0
            && cx.db.get::<()>(&Table::Sponsors.of(chat)).is_none()
    }

    /// Whether the first roster must wait, because the changes in the group's history have not all
    /// come.
    pub(super) fn is_first_reading(&mut self, cx: &Ctx, chat: ChatId) -> bool {
        self.is_unseen(cx, chat)
            && self
                .logs
                .get(chat)
                .is_some_and(|log| !log.has_control(log.boundary.unwrap_or(u64::MAX).min(log.head)))
    }

    /// An entry that puts this account out has come. If it came before, it is judged as of now.
    pub(super) fn note_going(&mut self, cx: &mut Ctx, chat: ChatId, going: &Hash) {
        if self.is_unseen(cx, chat) {
            cx.db.put(key(chat, going), &());
            self.may_have_excused = true;
        } else {
            cx.db.delete(key(chat, going));
        }
    }

    /// Whether this account's going is part of the first sight, and so need not be on its chain.
    pub(super) fn is_excused(&mut self, cx: &mut Ctx, chat: ChatId, going: &Hash) -> bool {
        cx.db.get::<()>(&key(chat, going)).is_some() && self.unproved_going(cx, chat).is_none()
    }

    /// A creator can't be told that it joined late, so it must really have gone once. This is its
    /// first going, if that lacks only a proof to be excused.
    pub(super) fn unproved_going(&mut self, cx: &mut Ctx, chat: ChatId) -> Option<(Author, Tip)> {
        let (me, roster) = (cx.me().account, self.rosters.get(&cx.db, chat));
        let is_founding_stay = !roster.has_rejoined()
            && matches!(roster.origin, Some(Origin::Group { creator, .. }) if creator == me);
        let (by, at, counts) = self.going(cx, chat).filter(|_| is_founding_stay)?;
        let is_sure =
            counts || by.standing(cx) == Standing::Member || is_proved(&cx.db, chat, &at.hash);
        cx.db.get(&key(chat, &at.hash)).filter(|()| !is_sure).map(|()| (by, at))
    }

    /// The device is current, so whatever it has not verified yet is no part of a first sight.
    pub(super) fn end_first_sights(&mut self, cx: &mut Ctx) {
        if std::mem::take(&mut self.may_have_excused) {
            Table::Excused.clear(&mut cx.db);
        }
    }
}
