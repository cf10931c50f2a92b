//! A conversation's channel keys, one for each generation.

pub mod cipher;
pub mod generation;
pub mod statement;

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternpost_crypto::Secret;
use lanternpost_wire::{ChatId, Entry, KeyRecord};

use self::cipher::Channel;
use self::generation::{Generation, NoKey};
use crate::Ctx;
use crate::chat::chains::signed::Signed;
use crate::chat::common::tables::Table;
use crate::storage::{Db, Key};

/// The key records and keys in use in this batch. The rest are in storage.
pub struct Keys {
    chat: ChatId,
    /// A key is opened only when something needs it.
    opened: BTreeMap<u64, Secret>,
    /// Whole key records, until their rosters have been verified. Most are verified in the batch
    /// that brings them, and so are never written.
    unverified: BTreeMap<u64, Arc<Entry>>,
}

impl Keys {
    pub fn new(chat: ChatId) -> Self {
        Self { chat, opened: BTreeMap::new(), unverified: BTreeMap::new() }
    }

    pub fn channel(&self, generation: u64) -> Channel {
        Channel { chat: self.chat, generation }
    }

    pub fn get(&mut self, cx: &mut Ctx, generation: u64) -> Result<Secret, NoKey> {
        if let Some(key) = self.opened.get(&generation) {
            return Ok(key.clone());
        }
        let key = generation::open(cx, self.channel(generation))?;
        self.opened.insert(generation, key.clone());
        Ok(key)
    }

    /// Keeps a record whose roster has yet to be verified.
    pub fn add_record(&mut self, cx: &mut Ctx, signed: &Signed, record: &KeyRecord) {
        let channel = self.channel(record.generation);
        if Generation::load(&cx.db, channel).is_some_and(|row| row.hash == signed.hash) {
            return;
        }
        if cx.db.get::<u64>(&Table::Begun.of(self.chat)).is_none_or(|it| signed.stored.at_ms < it) {
            cx.db.put(Table::Begun.of(self.chat), &signed.stored.at_ms);
        }
        Generation::new(cx, &signed.stored, record, signed.hash).save(&mut cx.db, channel);
        self.unverified.insert(record.generation, signed.stored.entry.clone());
        self.opened.clear();
    }

    /// The whole entry of a record that waits to be verified.
    pub fn unverified(&self, db: &Db, generation: u64) -> Option<Arc<Entry>> {
        let fresh = self.unverified.get(&generation).cloned();
        fresh.or_else(|| db.get(&self.unverified_key(generation)))
    }

    /// The record has been verified, so its whole entry is no longer needed.
    pub fn verified(&mut self, db: &mut Db, generation: u64) {
        if self.unverified.remove(&generation).is_none() {
            db.delete(self.unverified_key(generation));
        }
    }

    /// Drops a record that does not count.
    pub fn reject(&mut self, db: &mut Db, generation: u64) {
        db.delete(Generation::key(self.channel(generation)));
        self.opened.clear();
        self.verified(db, generation);
    }

    pub fn save(&mut self, db: &mut Db) {
        self.opened.clear();
        for (generation, entry) in std::mem::take(&mut self.unverified) {
            db.put(self.unverified_key(generation), &entry);
        }
    }

    pub fn rewind(&mut self, db: &mut Db) {
        *self = Self::new(self.chat);
        for table in [Table::Generations, Table::Unverified, Table::Repairs] {
            table.clear_of(db, self.chat);
        }
    }

    fn unverified_key(&self, generation: u64) -> Key {
        Table::Unverified.of(self.chat).u64(generation)
    }
}
