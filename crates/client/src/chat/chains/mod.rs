//! Each sender device's hash chain in a conversation: how far it has been accepted, and where it
//! ends if the device is out.
//!
//! An out device's entries count only on the chain that ends at its *cut*, which another device of
//! its account writes (D2).

mod accepted;
pub mod proof;
pub mod signed;

use std::collections::BTreeMap;

use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{Body, ChatId, LogHash, Target, Tip};
use serde::{Deserialize, Serialize};

use self::accepted::Accepted;
use self::signed::Signed;
use crate::Ctx;
use crate::calls::{ChainId, Lane};
use crate::chat::common::facts::{Author, AuthorStatus};
use crate::chat::common::tables::Table;
use crate::storage::{Db, Key};

/// How many waiting entries are read at a time.
pub const PARKED_ROWS: usize = 256;

impl ChainId {
    pub fn live(chat: ChatId, device: DeviceId) -> Self {
        Self { chat, device, lane: Lane::Live }
    }

    pub fn in_lane(self, lane: Lane) -> Self {
        Self { lane, ..self }
    }

    pub fn key(&self, table: Table) -> Key {
        table.of(self.chat).bytes(&self.device.0).bytes(&[self.lane as u8])
    }

    /// The first `limit` waiting entries whose `n` is at least `from`.
    pub fn parked(&self, db: &Db, from: u64, limit: usize) -> Vec<Signed> {
        let rows = db.scan(&self.key(Table::Parked), &from.to_be_bytes(), limit);
        rows.into_iter().map(|(_, signed)| signed).collect()
    }

    /// Whether a waiting entry whose `n` is at least `from` is `picked`.
    pub fn any_parked(&self, db: &Db, mut from: u64, picked: impl Fn(&Signed) -> bool) -> bool {
        // It is asked at every look at a held chain, and the answer is mostly in the first rows.
        let mut limit = 1;
        loop {
            limit = PARKED_ROWS.min(2 * limit);
            let rows = self.parked(db, from, limit);
            match rows.last().and_then(|last| last.stored.entry.n.checked_add(1)) {
                Some(next) if !rows.iter().any(&picked) => from = next,
                _ => return rows.iter().any(picked),
            }
        }
    }

    pub fn parked_key(&self, n: u64) -> Key {
        self.key(Table::Parked).u64(n)
    }
}

/// The last entry that counts from an out device.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ChainEnd {
    pub tip: Tip,
    /// That of the entry that states the chain end.
    pub seq: u64,
    pub by: Author,
    /// Whether its author's own chain has accepted it.
    chained: bool,
}

impl ChainEnd {
    pub fn counts(&self, cx: &mut Ctx) -> bool {
        self.chained || self.by.status(cx) == AuthorStatus::Member
    }
}

/// A conversation's chains and cuts. Only those used in this batch are in memory.
pub struct Chains {
    chat: ChatId,
    /// Each with whether it has changed.
    chains: BTreeMap<(DeviceId, Lane), (Chain, bool)>,
    cuts: BTreeMap<(AccountId, DeviceId), Option<ChainEnd>>,
    accepted: Accepted,
}

impl Chains {
    pub fn new(chat: ChatId) -> Self {
        Self { chat, chains: BTreeMap::new(), cuts: BTreeMap::new(), accepted: Accepted::new(chat) }
    }

    pub fn get(&mut self, db: &Db, device: DeviceId, lane: Lane) -> Chain {
        let id = ChainId { chat: self.chat, device, lane };
        let load = || (db.get(&id.key(Table::Chains)).unwrap_or_default(), false);
        self.chains.entry((device, lane)).or_insert_with(load).0
    }

    /// The `seq` of the last entry of `device` that has been accepted, in either lane.
    pub fn end_of(&mut self, db: &Db, device: DeviceId) -> u64 {
        Lane::BOTH.map(|lane| self.get(db, device, lane).seq).into_iter().max().unwrap_or(0)
    }

    pub fn set(&mut self, device: DeviceId, lane: Lane, chain: Chain) {
        self.chains.insert((device, lane), (chain, true));
    }

    /// Moves a chain on to an entry that has been accepted.
    pub fn advance(&mut self, db: &Db, id: ChainId, chain: Chain) {
        self.set(id.device, id.lane, chain);
        self.accepted.insert(db, chain.seq, LogHash::of(&chain.tip.hash));
    }

    /// Whether the very entry that a hint of `device` names is known to have been accepted.
    pub fn has_accepted(&mut self, db: &Db, device: DeviceId, target: Target) -> bool {
        Lane::BOTH.into_iter().any(|lane| {
            let chain = self.get(db, device, lane);
            chain.seq == target.seq && LogHash::of(&chain.tip.hash) == target.entry
                || chain.seq > target.seq && self.accepted.contains(db, target.seq, target.entry)
        })
    }

    /// The chain end that has come for a device, whether or not it counts.
    pub fn cut(&mut self, db: &Db, account: AccountId, device: DeviceId) -> Option<ChainEnd> {
        let load = || db.get(&chain_end_key(self.chat, account, device));
        *self.cuts.entry((account, device)).or_insert_with(load)
    }

    /// Keeps the chain end that `signed` states, unless a better one is known. Says whether it was kept.
    pub fn note_chain_end(&mut self, cx: &mut Ctx, signed: &Signed, chained: bool) -> bool {
        let entry = &signed.stored.entry;
        let Body::ChainEnd { device, tip, .. } = entry.body else { return false };
        let known = self.cut(&cx.db, entry.account, device);
        let stays = known.is_some_and(|known| known.chained || !chained && known.counts(cx));
        if device == entry.device || stays {
            return false;
        }
        let cut = ChainEnd { tip, seq: signed.stored.seq, by: Author::of(entry), chained };
        cx.db.put(chain_end_key(self.chat, entry.account, device), &cut);
        self.cuts.insert((entry.account, device), Some(cut));
        true
    }

    pub fn counting_chain_end(&mut self, cx: &mut Ctx, of: &Author) -> Option<ChainEnd> {
        self.cut(&cx.db, of.account, of.device).filter(|cut| cut.counts(cx))
    }

    /// Whether an out device signed its entry `n` after its chain end.
    pub fn is_past_chain_end(&mut self, cx: &mut Ctx, of: &Author, n: u64) -> bool {
        !broken(Rule::D2) && self.counting_chain_end(cx, of).is_some_and(|cut| n > cut.tip.n)
    }

    /// Whether an out device's chain has been accepted up to exactly its chain end.
    pub fn has_reached_chain_end(&mut self, cx: &mut Ctx, of: &Author) -> bool {
        self.counting_chain_end(cx, of).is_some_and(|cut| {
            Lane::BOTH.into_iter().any(|lane| self.get(&cx.db, of.device, lane).tip == cut.tip)
        })
    }

    pub fn save(&mut self, db: &mut Db) {
        self.cuts.clear();
        self.accepted.save(db);
        for ((device, lane), (chain, is_changed)) in std::mem::take(&mut self.chains) {
            if is_changed {
                db.put(ChainId { chat: self.chat, device, lane }.key(Table::Chains), &chain);
            }
        }
    }

    pub fn rewind(&mut self, db: &mut Db) {
        *self = Self::new(self.chat);
        for table in [Table::Chains, Table::ChainEnds, Table::Proved, Table::AcceptedHashes] {
            table.clear_of(db, self.chat);
        }
    }
}

fn chain_end_key(chat: ChatId, account: AccountId, device: DeviceId) -> Key {
    Table::ChainEnds.of(chat).bytes(&account.0).bytes(&device.0)
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Chain {
    /// The account that its entries name. One key can be enrolled in two.
    pub account: AccountId,
    /// The last entry accepted.
    pub tip: Tip,
    /// Its `seq`, or 0 if there is none.
    pub seq: u64,
    /// The entry before the first one accepted, unless that began the device's chain.
    pub anchor: Option<Tip>,
    /// That of the last message accepted, or 0.
    pub generation: u64,
    /// Whether it began at this account's joining on the store's word, and has had no message since.
    pub is_unproved: bool,
}
