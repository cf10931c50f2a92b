//! Keeps the bars that wait for the ledger in a group, and gives back those that a recovery has dropped.

use lanternpost_group::Fact;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{ChatId, HeldBar};

use super::MemberState;
use super::roster::note_bars;
use crate::chat::common::tables::Table;
use crate::chat::keys::cipher::Channel;
use crate::storage::Db;

#[derive(Default)]
pub(super) struct Bars {
    /// Whether the vault has any.
    pub are_held: bool,
    /// Those that the store neither lists nor has applied. Nothing is sent until it has been offered them.
    pub lost: Vec<HeldBar>,
}

pub(super) fn load(db: &Db, chat: ChatId) -> Vec<HeldBar> {
    db.get::<Tagged<_>>(&Table::HeldBars.of(chat)).unwrap_or_default().0
}

impl MemberState {
    /// Takes the bars that are `listed` at the end of the store's list of facts.
    pub(super) fn take_bars(&mut self, db: &mut Db, listed: Vec<HeldBar>) {
        // They keep their seats, so nothing else says that they miss edits and deletions (D12).
        let facts = listed.iter().flat_map(|it| &it.facts);
        for fact in facts.filter_map(|it| Fact::from_trusted(it.bytes.clone()).ok()) {
            let channel = Channel { chat: self.chat, generation: self.roster.generation };
            note_bars(db, channel, fact.losers());
        }
        let mut lost = load(db, self.chat);
        lost.retain(|bar| {
            let facts = bar.facts.iter().filter_map(|it| Fact::from_trusted(it.bytes.clone()).ok());
            let Some(id) = facts.last().map(|it| it.id()) else { return false };
            let mut incoming = self.exchange.incoming.iter().flat_map(|it| &it.facts);
            !listed.iter().any(|it| is_same(it, bar))
                && !incoming.any(|(it, _)| it.id() == id)
                && !self.holds_any(db, &[id])
        });
        self.save_bars(db, [listed, lost.clone()].concat());
        self.exchange.bars.lost = lost;
    }

    pub(super) fn save_bars(&mut self, db: &mut Db, all: Vec<HeldBar>) {
        let key = Table::HeldBars.of(self.chat);
        self.exchange.bars.are_held = !all.is_empty();
        match all {
            _ if all == load(db, self.chat) => {}
            _ if all.is_empty() => db.delete(key),
            _ => db.put(key, &Tagged(all)),
        }
    }
}

fn is_same(one: &HeldBar, other: &HeldBar) -> bool {
    one.facts.iter().map(|it| &it.bytes).eq(other.facts.iter().map(|it| &it.bytes))
}
