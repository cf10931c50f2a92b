//! Entries of kinds that only a newer version knows.
//!
//! One that may be skipped becomes a placeholder. Any other stops its conversation: it and all that
//! follows it wait. The device keeps everything, so it needs no network to go on after an update.

use std::collections::BTreeSet;

use lanternpost_wire::cbor::Unknown;
use lanternpost_wire::{Body, Position};

use super::Receiver;
use super::accept::Fate;
use crate::Ctx;
use crate::chat::chains::signed::Signed;
use crate::chat::common::facts;
use crate::chat::common::tables::Table;
use crate::chat::history::{Text, skipped};
use crate::chat::wait::Wait;

impl Receiver<'_> {
    /// Makes the placeholder of a member's entry. It may be a message, and a link in a chain of hints.
    pub(super) fn skip(
        &mut self,
        cx: &mut Ctx,
        signed: &Signed,
        payload: &Unknown,
    ) -> Result<Fate, Wait> {
        let (stored, entry, roster) = (&signed.stored, &signed.stored.entry, &self.members.roster);
        let at = Position { chat: self.chat, seq: stored.seq };
        if !roster.is_member(&entry.account)
            && !roster.had_seat(&entry.account, roster.generation_at(&cx.db, at))
        {
            return Err(Wait::Record);
        }
        self.await_hints(cx, stored)?;
        let root =
            facts::root_at(cx, entry.account, entry.epoch).ok_or(Wait::Facts(entry.account))?;
        Ok(Fate::Show(Text::Skipped { by: cx.config.version(), root, payload: payload.clone() }))
    }

    /// Opens those of the placeholders at `places` whose kinds this version knows.
    pub fn open_skipped(&mut self, cx: &mut Ctx, places: &[u64]) {
        let (chat, roster) = (self.chat, &self.members.roster);
        let had_seat = |account, generation| roster.had_seat(&account, generation);
        let parse = |&seq| skipped::parse(cx, Position { chat, seq }, had_seat);
        for generation in places.iter().filter_map(parse).collect::<BTreeSet<_>>() {
            match self.keys.get(cx, generation) {
                Ok(key) => self.shared.history.unlock(cx, self.keys.channel(generation), &key),
                Err(_) => _ = self.repair.keys.await_key(cx, generation, false),
            }
        }
    }

    /// Puts off the effect of an entry that stops the conversation, or follows one that has, and says
    /// whether it has done so. A chain end is about the entries before it, which it must still release.
    pub(super) fn defer(&mut self, cx: &mut Ctx, signed: &Signed) -> bool {
        let (seq, body) = (signed.stored.seq, &signed.stored.entry.body);
        if stops(cx, body) && !self.log.is_stopped_at(seq) {
            self.log.stop = Some(seq);
        }
        if matches!(body, Body::Unknown { .. }) && !self.log.is_stopped_at(seq) {
            self.log.understood = self.log.understood.max(Some((seq, signed.hash)));
        }
        let is_deferred = self.log.is_stopped_at(seq) && !matches!(body, Body::ChainEnd { .. });
        if is_deferred {
            cx.db.put(Table::Deferred.of(self.chat).u64(seq), signed);
        }
        is_deferred
    }

    /// Holds an entry that is at or after the stop. The stop ends once the entry at its place is
    /// understood: the program has been updated, or the store has stopped lying.
    pub(super) fn await_update(&mut self, cx: &mut Ctx, signed: &Signed) -> Result<(), Wait> {
        let seq = signed.stored.seq;
        if self.log.stop == Some(seq) && !stops(cx, &signed.stored.entry.body) {
            let mut deferred = Table::Deferred.all_of::<Signed>(&cx.db, self.chat);
            deferred.retain(|it| it.stored.seq != seq || it.hash == signed.hash);
            Table::Deferred.clear_of(&mut cx.db, self.chat);
            self.log.stop = None;
            self.note_all(cx, &deferred);
            self.holds.wake_chains();
        }
        if self.log.is_stopped_at(seq) { Err(Wait::Update) } else { Ok(()) }
    }
}

fn stops(cx: &Ctx, body: &Body) -> bool {
    !body.is_skippable() && !body.is_known_to(cx.config.version())
}
