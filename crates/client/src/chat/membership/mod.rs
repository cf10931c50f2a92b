//! Who is in a conversation, as far as signatures show it (D1, D2, S5).
//!
//! The members are stated by key records and leavings. `verify` follows those in order and moves
//! the `roster` on. A device that joins late has to start somewhere: `joining` and
//! `succession` say what it may believe. `ledger`, `departures` and `memory` keep what must outlast a restore.

mod departures;
mod joining;
pub mod ledger;
mod memory;
mod ratify;
pub mod roster;
mod succession;
mod verify;

use lanternpost_wire::ChatId;

use self::ledger::{Ledger, Losses};
use self::roster::Roster;
use self::succession::Succession;
pub use self::verify::Evidence;
use crate::Ctx;
use crate::chat::common::tables::Table;
use crate::chat::common::tracked::Tracked;
use crate::chat::keys::Keys;
use crate::chat::keys::cipher::Channel;
use crate::chat::keys::generation::{Generation, NoKey};
use crate::storage::Db;

/// A conversation's verified members, and the state of verifying more.
pub struct MemberState {
    chat: ChatId,
    pub roster: Tracked<Roster>,
    /// If the latest generation has passed D3 on other accounts' facts as they are now: how many
    /// facts this account had then.
    pub safe_with_own_facts: Option<usize>,
    /// The line of admins, while a joiner reads it.
    succession: Option<Box<Succession>>,
    losses: Losses,
    /// Whether the ledger has changed since [`take_ledger_change`](Self::take_ledger_change).
    is_ledger_changed: bool,
}

impl MemberState {
    pub fn load(db: &Db, chat: ChatId, losses: Losses) -> Self {
        Self {
            chat,
            roster: Roster::load(db, chat),
            safe_with_own_facts: None,
            succession: None,
            losses,
            is_ledger_changed: false,
        }
    }

    pub fn ledger(&self) -> Ledger {
        Ledger::new(self.chat, self.losses)
    }

    pub fn take_ledger_change(&mut self) -> bool {
        std::mem::take(&mut self.is_ledger_changed)
    }

    /// What is kept of the key record of `generation`.
    pub fn record(&self, db: &Db, generation: u64) -> Option<Generation> {
        Generation::load(db, Channel { chat: self.chat, generation })
    }

    pub fn lacks_title(&self) -> bool {
        self.roster.is_group() && self.roster.title.is_none()
    }

    /// Opens a group's title. Every record repeats it, and the first that opens counts.
    pub fn read_title(&mut self, cx: &mut Ctx, keys: &mut Keys) {
        if !self.lacks_title() {
            return;
        }
        for generation in [self.roster.first, self.roster.generation] {
            let key = keys.get(cx, generation);
            if key == Err(NoKey::Fact) {
                return;
            }
            if let Ok(key) = key
                && let Some(row) = self.record(&cx.db, generation)
                && let Some(title) = keys.channel(generation).decrypt_title(&key, &row.info)
                && !title.is_empty()
            {
                self.roster.title = Some(title);
                return;
            }
        }
    }

    pub fn save(&mut self, db: &mut Db) {
        self.roster.save(db, || Table::Rosters.of(self.chat));
    }
}
