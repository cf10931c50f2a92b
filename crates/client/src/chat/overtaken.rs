//! Messages that later ones of their sender were shown ahead of, when the device starts over.
//!
//! A live chain may begin in the middle, on the store's word that the rest is history. Starting
//! over forgets that word, and the skipped messages would be news that comes too late. A sender
//! uses its numbers again once the store has lost data, so a skipped message is known by its id too.

use std::collections::BTreeMap;

use lanternpost_identity::DeviceId;
use lanternpost_wire::{ChatId, ERA_SHIFT, MessageId, Stored};
use serde::{Deserialize, Serialize};

use super::chain::Chain;
use super::ids;
use super::log::Lane;
use super::tables::Table;
use crate::storage::Db;

/// The start of a chain that was skipped.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Skipped {
    /// Its last number.
    n: u64,
    /// The sender's highest id that was held. Whatever it writes later has a higher one.
    id: MessageId,
    /// The cluster's count of restores. A place of a later one is new, whatever its sender's clock.
    restores: u64,
}

pub(super) struct Overtaken(BTreeMap<(ChatId, DeviceId), Skipped>);

impl Overtaken {
    pub fn load(db: &Db) -> Self {
        Self(Table::Overtaken.all(db).into_iter().collect())
    }

    /// Notes what the saved live chains of `chat` have skipped, before they are forgotten.
    pub fn keep(&mut self, db: &mut Db, chat: ChatId, restores: u64) {
        for (suffix, chain) in db.scan::<Chain>(&Table::Chains.of(chat), &[], usize::MAX) {
            if let Some(anchor) = chain.anchor
                && let Some(device) = suffix.strip_suffix(&[Lane::Live as u8])
                && let Ok(device) = device.try_into().map(DeviceId)
                && let Some(id) = ids::highest(db, chat, device)
            {
                let n = self.0.get(&(chat, device)).map_or(0, |old| old.n).max(anchor.n);
                let skipped = Skipped { n, id, restores };
                db.put(Table::Overtaken.of(chat).bytes(&device.0), &((chat, device), skipped));
                self.0.insert((chat, device), skipped);
            }
        }
    }

    pub fn contains(&self, Stored { seq, entry, .. }: &Stored) -> bool {
        self.0.get(&(entry.chat, entry.device)).is_some_and(|skipped| {
            entry.n <= skipped.n && entry.id < skipped.id && seq >> ERA_SHIFT <= skipped.restores
        })
    }
}
