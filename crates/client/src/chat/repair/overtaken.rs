//! Messages that later ones of their sender were shown ahead of, when a conversation is rewound.
//!
//! A live chain may begin in the middle, on the store's word that the rest is history. A rewind
//! forgets that word, and the skipped messages would be news that comes too late. A sender
//! uses its numbers again once the store has lost data, so a skipped message is known by its key
//! too: after a rollback, no device sends under a key that it held before. A sender that was rolled
//! back along with the store can't know, so the store's time has to agree as well. Only the last
//! skipped entry needs no time, since the next one named its hash.

use std::collections::BTreeMap;

use lanternpost_crypto::Hash;
use lanternpost_identity::DeviceId;
use lanternpost_wire::{Body, ChatId, ERA_SHIFT, Stored};
use serde::{Deserialize, Serialize};

use crate::calls::{ChainId, Lane};
use crate::chat::chains::Chain;
use crate::chat::common::tables::Table;
use crate::chat::keys::cipher::Channel;
use crate::chat::keys::generation::Generation;
use crate::storage::Db;

/// The start of a chain that was skipped.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Skipped {
    /// Its last number.
    n: u64,
    /// None of it is under a later generation.
    generation: u64,
}

/// A conversation as it was held when it was rewound.
#[derive(Serialize, Deserialize)]
struct Before {
    chat: ChatId,
    /// The cluster's count of restores. A `seq` of a later one is new, whatever its key.
    restores: u64,
    is_rollback: bool,
    /// The hash of each generation's key record.
    keys: BTreeMap<u64, Hash>,
    skipped: BTreeMap<DeviceId, Skipped>,
    /// When the store took the entry that came after each of those.
    began_ms: BTreeMap<DeviceId, u64>,
    /// The hash of the last entry of each of those.
    ends: BTreeMap<DeviceId, Hash>,
    /// A lost place that the store has skipped. A higher `seq` is new too.
    skipped_to: Option<u64>,
}

/// The first entry of a live chain that begins in the middle.
#[derive(Serialize, Deserialize)]
struct Beginning {
    generation: u64,
    at_ms: Option<u64>,
}

impl Before {
    fn had(&self, db: &Db, generation: u64) -> bool {
        let is_same = |hash: &Hash| {
            let channel = Channel { chat: self.chat, generation };
            Generation::load(db, channel).is_some_and(|row| row.hash == *hash)
        };
        self.keys.get(&generation).is_some_and(is_same)
    }
}

/// One conversation, as it was before each rewind.
pub struct Overtaken(Vec<Before>);

impl Overtaken {
    pub fn load(db: &Db, chat: ChatId) -> Self {
        Self(Table::Overtaken.all_of(db, chat))
    }

    /// Notes the first entry of a live chain that begins in the middle. A key that comes later may
    /// be from after a rollback that the device has yet to notice.
    pub fn begin(db: &mut Db, Stored { entry, at_ms, .. }: &Stored) {
        let generation = match &entry.body {
            Body::Message { generation, .. } => *generation,
            Body::Key(record) => record.generation,
            _ => return,
        };
        db.put(
            Table::Beginnings.of(entry.chat).bytes(&entry.device.0),
            &Beginning { generation, at_ms: Some(*at_ms) },
        );
    }

    /// Notes the keys of `chat` and what its saved live chains still skip, before they are forgotten.
    /// If history now ends at a history checkpoint, that end is exact and covers what they skip, so nothing is guessed.
    pub fn keep(
        &mut self,
        db: &mut Db,
        chat: ChatId,
        (restores, skipped_to): (u64, Option<u64>),
        is_rollback: bool,
        ends_at_history_checkpoint: bool,
    ) {
        let chains = db.scan::<Chain>(&Table::Chains.of(chat), &[], usize::MAX);
        let (mut began_ms, mut ends) = (BTreeMap::new(), BTreeMap::new());
        let skipped = |(suffix, chain): (Vec<u8>, Chain)| {
            let device = DeviceId(suffix.strip_suffix(&[Lane::Live as u8])?.try_into().ok()?);
            // No message has been shown ahead of what it skips.
            let chain = Some(chain).filter(|it| !it.is_unproved)?;
            let older = ChainId { chat, device, lane: Lane::Backfill }.key(Table::Chains);
            let anchor =
                chain.anchor.filter(|&it| db.get::<Chain>(&older).is_none_or(|c| c.tip != it))?;
            let began = db.get::<Beginning>(&Table::Beginnings.of(chat).bytes(&device.0));
            ends.insert(device, anchor.hash);
            began_ms.extend(
                began.as_ref().and_then(|it| Some((device, it.at_ms.filter(|_| is_rollback)?))),
            );
            Some((
                device,
                Skipped { n: anchor.n, generation: began.map_or(u64::MAX, |it| it.generation) },
            ))
        };
        let skipped: BTreeMap<_, _> = chains
            .into_iter()
            .filter(|_| !ends_at_history_checkpoint)
            .filter_map(skipped)
            .collect();
        if is_rollback || !skipped.is_empty() {
            let next = |(generation, _): &(u64, _)| Generation::after(db, chat, *generation);
            let rows = std::iter::successors(Generation::after(db, chat, 0), next);
            let keys = rows.map(|(generation, row)| (generation, row.hash)).collect();
            let before =
                Before { chat, restores, is_rollback, keys, skipped, began_ms, ends, skipped_to };
            db.put(Table::Overtaken.of(chat).u64(self.0.len() as u64), &before);
            self.0.push(before);
        }
        Table::Beginnings.clear_of(db, chat);
    }

    pub fn contains(&self, db: &Db, Stored { seq, at_ms, entry, .. }: &Stored) -> bool {
        let Body::Message { generation, .. } = entry.body else { return false };
        self.0.iter().any(|before| {
            let covers = |it: &Skipped| entry.n <= it.n && generation <= it.generation;
            before.skipped.get(&entry.device).is_some_and(covers)
                && seq >> ERA_SHIFT <= before.restores
                && before.skipped_to.is_none_or(|skipped| *seq < skipped)
                && (before.began_ms.get(&entry.device).is_none_or(|began_ms| at_ms <= began_ms)
                    || before.ends.get(&entry.device).is_some_and(|end| *end == entry.hash()))
                && before.had(db, generation)
        })
    }

    /// Whether a reader might take a new message under this key for a skipped one.
    pub fn is_spent(&self, db: &Db, generation: u64) -> bool {
        self.0.iter().any(|before| before.is_rollback && before.had(db, generation))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_of_0_2_0_open() {
        use crate::legacy::v1_rows::assert_opens;
        let none = BTreeMap::<u64, Hash>::new();
        assert_opens::<Before>(Table::Overtaken as u8, (ChatId([1; 16]), 2u64, true, &none, &none));
        assert_opens::<Beginning>(Table::Beginnings as u8, 7u64);
    }
}
