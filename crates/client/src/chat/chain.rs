//! Each sender device's hash chain: how far it has been accepted, and the entries that wait.

use std::collections::BTreeMap;

use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{ChatId, Stored, Tip};
use serde::{Deserialize, Serialize};

use super::log::Lane;
use super::tables::Table;
use crate::storage::{Db, Key};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ChainId {
    pub chat: ChatId,
    pub device: DeviceId,
    pub lane: Lane,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Chain {
    /// The account that its entries name. One key can be enrolled in two.
    pub account: AccountId,
    /// The last entry accepted.
    pub tip: Tip,
    /// Its place, or 0 if there is none.
    pub seq: u64,
    /// The entry before the first one accepted, unless that began the device's chain.
    pub anchor: Option<Tip>,
}

/// An entry that its device is known to have signed, itself or through a later entry's hash.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Signed {
    pub stored: Stored,
    pub hash: Hash,
}

impl Signed {
    pub fn tip(&self) -> Tip {
        Tip { n: self.stored.entry.n, hash: self.hash }
    }

    pub fn follows(&self, tip: &Tip) -> bool {
        let entry = &self.stored.entry;
        entry.n.checked_sub(1) == Some(tip.n) && entry.prev == tip.hash
    }
}

impl ChainId {
    pub fn live(chat: ChatId, device: DeviceId) -> Self {
        Self { chat, device, lane: Lane::Live }
    }

    pub fn in_lane(self, lane: Lane) -> Self {
        Self { lane, ..self }
    }

    pub(super) fn key(&self, table: Table) -> Key {
        table.of(self.chat).bytes(&self.device.0).bytes(&[self.lane as u8])
    }

    /// The first `limit` waiting entries whose `n` is at least `from`.
    pub(super) fn parked(&self, db: &Db, from: u64, limit: usize) -> Vec<Signed> {
        let rows = db.scan(&self.key(Table::Parked), &from.to_be_bytes(), limit);
        rows.into_iter().map(|(_, signed)| signed).collect()
    }

    pub fn parked_key(&self, n: u64) -> Key {
        self.key(Table::Parked).u64(n)
    }
}

/// The chains touched in this batch, each with whether it has changed.
#[derive(Default)]
pub(super) struct Chains(BTreeMap<ChainId, (Chain, bool)>);

impl Chains {
    pub fn get(&mut self, db: &Db, id: ChainId) -> Chain {
        let load = || (db.get(&id.key(Table::Chains)).unwrap_or_default(), false);
        self.0.entry(id).or_insert_with(load).0
    }

    pub fn set(&mut self, id: ChainId, chain: Chain) {
        self.0.insert(id, (chain, true));
    }

    pub fn save(&mut self, db: &mut Db) {
        for (id, (chain, changed)) in std::mem::take(&mut self.0) {
            if changed {
                db.put(id.key(Table::Chains), &chain);
            }
        }
    }
}
