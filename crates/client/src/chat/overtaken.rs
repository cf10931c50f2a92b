//! Messages that later ones of their sender were shown ahead of, when the device starts over.
//!
//! A live chain may begin in the middle, on the store's word that the rest is history. Starting
//! over forgets that word, and the skipped messages would be news that comes too late. A sender
//! uses its numbers again once the store has lost data, so a skipped message is known by its key
//! too: after a relapse, no device sends under a key that it held before.

use std::collections::BTreeMap;

use lanternpost_crypto::Hash;
use lanternpost_identity::DeviceId;
use lanternpost_wire::{Body, ChatId, ERA_SHIFT, Entry, Stored};
use serde::{Deserialize, Serialize};

use super::chain::{Chain, ChainId};
use super::cipher::Channel;
use super::generation::Generation;
use super::log::Lane;
use super::tables::Table;
use crate::storage::Db;

/// The start of a chain that was skipped.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Skipped {
    /// Its last number.
    n: u64,
    /// None of it is under a later generation.
    generation: u64,
}

/// A conversation as it was held when the device started over.
#[derive(Serialize, Deserialize)]
struct Before {
    chat: ChatId,
    /// The cluster's count of restores. A place of a later one is new, whatever its key.
    restores: u64,
    is_relapse: bool,
    /// The hash of each generation's key record.
    keys: BTreeMap<u64, Hash>,
    skipped: BTreeMap<DeviceId, Skipped>,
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

pub(super) struct Overtaken(BTreeMap<ChatId, Vec<Before>>);

impl Overtaken {
    pub fn load(db: &Db) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for before in Table::Overtaken.all::<Before>(db) {
            all.entry(before.chat).or_default().push(before);
        }
        Self(all)
    }

    /// Notes the first entry of a live chain that begins in the middle. A key that comes later may
    /// be from after a relapse that the device has yet to notice.
    pub fn begin(db: &mut Db, entry: &Entry) {
        let generation = match &entry.body {
            Body::Message { generation, .. } => *generation,
            Body::Key(record) => record.generation,
            _ => return,
        };
        db.put(Table::Beginnings.of(entry.chat).bytes(&entry.device.0), &generation);
    }

    /// Notes the keys of `chat` and what its saved live chains still skip, before they are forgotten.
    pub fn keep(&mut self, db: &mut Db, chat: ChatId, restores: u64, is_relapse: bool) {
        let chains = db.scan::<Chain>(&Table::Chains.of(chat), &[], usize::MAX);
        let skipped = |(suffix, chain): (Vec<u8>, Chain)| {
            let device = DeviceId(suffix.strip_suffix(&[Lane::Live as u8])?.try_into().ok()?);
            let older = ChainId { chat, device, lane: Lane::Backfill }.key(Table::Chains);
            let anchor =
                chain.anchor.filter(|&it| db.get::<Chain>(&older).is_none_or(|c| c.tip != it))?;
            let generation = db.get(&Table::Beginnings.of(chat).bytes(&device.0));
            Some((device, Skipped { n: anchor.n, generation: generation.unwrap_or(u64::MAX) }))
        };
        let skipped: BTreeMap<_, _> = chains.into_iter().filter_map(skipped).collect();
        if is_relapse || !skipped.is_empty() {
            let next = |(generation, _): &(u64, _)| Generation::after(db, chat, *generation);
            let rows = std::iter::successors(Generation::after(db, chat, 0), next);
            let keys = rows.map(|(generation, row)| (generation, row.hash)).collect();
            let before = Before { chat, restores, is_relapse, keys, skipped };
            let all = self.0.entry(chat).or_default();
            db.put(Table::Overtaken.of(chat).u64(all.len() as u64), &before);
            all.push(before);
        }
    }

    pub fn contains(&self, db: &Db, Stored { seq, entry, .. }: &Stored) -> bool {
        let Body::Message { generation, .. } = entry.body else { return false };
        self.of(entry.chat).any(|before| {
            let covers = |it: &Skipped| entry.n <= it.n && generation <= it.generation;
            before.skipped.get(&entry.device).is_some_and(covers)
                && seq >> ERA_SHIFT <= before.restores
                && before.had(db, generation)
        })
    }

    /// Whether a reader might take a new message under this key for a skipped one.
    pub fn is_spent(&self, db: &Db, Channel { chat, generation }: Channel) -> bool {
        self.of(chat).any(|before| before.is_relapse && before.had(db, generation))
    }

    fn of(&self, chat: ChatId) -> impl Iterator<Item = &Before> {
        self.0.get(&chat).into_iter().flatten()
    }
}
