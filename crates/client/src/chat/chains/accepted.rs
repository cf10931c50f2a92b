//! The hash of every entry that a conversation has accepted, by its place.
//!
//! A hint may name any of them, however much has been accepted since. With these it is met without a call.

use std::collections::BTreeMap;

use lanternpost_wire::{ChatId, LogHash};

use crate::chat::common::tables::Table;
use crate::storage::{Db, Key};

/// How many places share a row. Each commit writes the last row again.
const BLOCK_PLACES: u64 = 32;

/// The entries of one row, each with its place in that row.
type Block = Vec<(u8, LogHash)>;

pub struct Accepted {
    chat: ChatId,
    /// The rows that this batch has used, each with whether it has changed.
    blocks: BTreeMap<u64, (Block, bool)>,
}

impl Accepted {
    pub fn new(chat: ChatId) -> Self {
        Self { chat, blocks: BTreeMap::new() }
    }

    pub fn insert(&mut self, db: &Db, seq: u64, hash: LogHash) {
        let (block, is_changed) = self.block_of(db, seq);
        block.retain(|(place, _)| *place != place_in_block(seq));
        block.push((place_in_block(seq), hash));
        *is_changed = true;
    }

    pub fn contains(&mut self, db: &Db, seq: u64, hash: LogHash) -> bool {
        self.block_of(db, seq).0.contains(&(place_in_block(seq), hash))
    }

    pub fn save(&mut self, db: &mut Db) {
        for (number, (block, is_changed)) in std::mem::take(&mut self.blocks) {
            if is_changed {
                db.put(key(self.chat, number), &block);
            }
        }
    }

    fn block_of(&mut self, db: &Db, seq: u64) -> &mut (Block, bool) {
        let number = seq / BLOCK_PLACES;
        let load = || (db.get(&key(self.chat, number)).unwrap_or_default(), false);
        self.blocks.entry(number).or_insert_with(load)
    }
}

fn place_in_block(seq: u64) -> u8 {
    (seq % BLOCK_PLACES) as u8
}

fn key(chat: ChatId, number: u64) -> Key {
    Table::AcceptedHashes.of(chat).u64(number)
}
