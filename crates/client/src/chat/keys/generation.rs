//! What is kept of one key record, and the ways to open its key (K3, K7).

use bytes::Bytes;
use lanternpost_crypto::{Hash, Seal, Secret};
use lanternpost_identity::EpochId;
use lanternpost_wire::{ChatId, KeyRecord, Stored, Tip};
use serde::{Deserialize, Serialize};

use super::cipher::{self, Channel};
use crate::Ctx;
use crate::chat::common::facts::{self, Author};
use crate::chat::common::tables::Table;
use crate::storage::{Db, Key};

/// How far ahead to look for a key whose links lead back to the one wanted.
const MAX_LINKS: usize = 512;

/// What is kept of a key record.
#[derive(Serialize, Deserialize)]
pub struct Generation {
    pub seq: u64,
    pub author: Author,
    pub n: u64,
    pub hash: Hash,
    /// Whether its author's chain has accepted it.
    pub chained: bool,

    pub info: Bytes,
    commitment: Hash,
    previous: Option<Bytes>,
    way_in: WayIn,
}

#[derive(Serialize, Deserialize)]
enum WayIn {
    Open(Secret),
    /// This account wrote the record.
    Derive {
        epoch: EpochId,
        roster_digest: Hash,
    },
    /// These two only keep the next one's tag at 4, where it is stored.
    Unused2(Never),
    Unused3(Never),
    /// Another account wrote the record.
    Given {
        seal: Option<(EpochId, Seal)>,
        roster_digest: Hash,
    },
}

#[derive(Serialize, Deserialize)]
enum Never {}

/// Why a channel key is not at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoKey {
    /// The key record has not come.
    Record,
    /// It is sealed to an epoch of this account whose fact or secret has not come.
    Fact,
    /// What was sealed is not the key, or the epoch that it was sealed to is spoiled.
    Junk,
}

impl Generation {
    pub fn new(cx: &Ctx, stored: &Stored, record: &KeyRecord, hash: Hash) -> Self {
        let me = cx.me().account;
        let epoch = record.roster.iter().find(|seat| seat.account == me).map(|seat| seat.epoch);
        let roster_digest = cipher::roster_digest(&record.roster);
        let way_in = match epoch {
            Some(epoch) if stored.entry.account == me => WayIn::Derive { epoch, roster_digest },
            _ => WayIn::Given { seal: epoch.zip(stored.seal.clone()), roster_digest },
        };
        Self {
            seq: stored.seq,
            author: Author::of(&stored.entry),
            n: stored.entry.n,
            hash,
            chained: false,

            info: record.info.clone(),
            commitment: record.commitment,
            previous: record.previous.clone(),
            way_in,
        }
    }

    pub fn chained(self) -> Self {
        Self { chained: true, ..self }
    }

    pub fn tip(&self) -> Tip {
        Tip { n: self.n, hash: self.hash }
    }

    pub fn key(channel: Channel) -> Key {
        Table::Generations.of(channel.chat).u64(channel.generation)
    }

    pub fn load(db: &Db, channel: Channel) -> Option<Self> {
        db.get(&Self::key(channel))
    }

    pub fn save(&self, db: &mut Db, channel: Channel) {
        db.put(Self::key(channel), self);
    }

    /// The earliest record after `generation`, with its number.
    pub fn after(db: &Db, chat: ChatId, generation: u64) -> Option<(u64, Self)> {
        let from = generation.checked_add(1)?.to_be_bytes();
        let (suffix, found) = db.scan(&Table::Generations.of(chat), &from, 1).pop()?;
        Some((u64::from_be_bytes(suffix.try_into().ok()?), found))
    }

    fn opened(&self) -> Option<&Secret> {
        match &self.way_in {
            WayIn::Open(key) => Some(key),
            _ => None,
        }
    }

    fn commits_to(&self, key: &Secret) -> bool {
        match &self.way_in {
            WayIn::Open(known) => known == key,
            WayIn::Derive { roster_digest, .. } | WayIn::Given { roster_digest, .. } => {
                cipher::commitment(key, roster_digest) == self.commitment
            }
            WayIn::Unused2(never) | WayIn::Unused3(never) => match *never {},
        }
    }

    /// Keeps `key` if it is the one that the record commits to.
    fn adopt(&mut self, db: &mut Db, channel: Channel, key: Option<Secret>) -> Option<Secret> {
        let key = key.filter(|key| self.commits_to(key))?;
        self.way_in = WayIn::Open(key.clone());
        self.save(db, channel);
        Some(key)
    }

    /// Opens this generation with the account's own seal.
    fn open(&mut self, cx: &mut Ctx, channel: Channel) -> Result<Secret, NoKey> {
        let key = match &self.way_in {
            WayIn::Open(key) => return Ok(key.clone()),
            WayIn::Given { seal: None, .. } => return Err(NoKey::Junk),
            WayIn::Derive { epoch, roster_digest } => {
                let root = own_root(cx, *epoch)?;
                let secret = cx.keyring().secret(&cx.db, *epoch).ok_or_else(|| why_closed(cx))?;
                Some(channel.derive(&secret, &root, roster_digest))
            }
            WayIn::Given { seal: Some((epoch, seal)), .. } => unseal(cx, channel, *epoch, seal)?,
            WayIn::Unused2(never) | WayIn::Unused3(never) => match *never {},
        };
        self.adopt(&mut cx.db, channel, key).ok_or(NoKey::Junk)
    }

    /// Tries each repair that has come.
    fn open_repaired(&mut self, cx: &mut Ctx, channel: Channel) -> Result<Secret, NoKey> {
        let prefix = Table::Repairs.of(channel.chat).u64(channel.generation);
        let mut why = NoKey::Junk;
        for (suffix, (epoch, seal)) in cx.db.scan::<(EpochId, Seal)>(&prefix, &[], usize::MAX) {
            match unseal(cx, channel, epoch, &seal) {
                Ok(key) => {
                    cx.db.delete(prefix.clone().bytes(&suffix));
                    if let Some(key) = self.adopt(&mut cx.db, channel, key) {
                        return Ok(key);
                    }
                }
                Err(NoKey::Fact) => why = NoKey::Fact,
                Err(_) => {}
            }
        }
        Err(why)
    }
}

fn own_root(cx: &mut Ctx, epoch: EpochId) -> Result<Hash, NoKey> {
    facts::root_at(cx, cx.me().account, epoch).ok_or(NoKey::Fact)
}

/// Why one of the account's own epochs is not open.
fn why_closed(cx: &Ctx) -> NoKey {
    let facts = cx.journal(&cx.me().account).map_or(0, |journal| journal.len());
    if facts > cx.session_state.facts_opened { NoKey::Fact } else { NoKey::Junk }
}

fn unseal(
    cx: &mut Ctx,
    channel: Channel,
    epoch: EpochId,
    seal: &Seal,
) -> Result<Option<Secret>, NoKey> {
    own_root(cx, epoch)?;
    let kem = cx.keyring().kem(&cx.db, epoch).ok_or_else(|| why_closed(cx))?;
    Ok(channel.unseal(seal, &kem))
}

/// Keeps a seal that answers one of this account's key requests.
pub fn keep_repair(db: &mut Db, channel: Channel, seq: u64, epoch: EpochId, seal: &Seal) {
    if Generation::load(db, channel).is_none_or(|row| row.opened().is_none()) {
        db.put(Table::Repairs.of(channel.chat).u64(channel.generation).u64(seq), &(epoch, seal));
    }
}

/// Every channel key that has been opened.
#[cfg(feature = "testing")]
pub fn all_keys(db: &Db) -> Vec<Secret> {
    let rows = Table::Generations.all::<Generation>(db);
    rows.iter().filter_map(|row| row.opened().cloned()).collect()
}

/// The key of `channel`, by the cheapest way that opens it.
pub fn open(cx: &mut Ctx, channel: Channel) -> Result<Secret, NoKey> {
    let mut row = Generation::load(&cx.db, channel).ok_or(NoKey::Record)?;
    if let Some(key) = row.opened().cloned().or_else(|| open_by_links(cx, channel, &mut row)) {
        return Ok(key);
    }
    match row.open(cx, channel) {
        Err(NoKey::Junk) => row.open_repaired(cx, channel),
        opened => opened,
    }
}

/// Opens the latest generation that links back to `wanted`, and every one on the way down. So a
/// backlog costs one KEM opening, not one for each generation.
fn open_by_links(cx: &mut Ctx, wanted: Channel, row: &mut Generation) -> Option<Secret> {
    let mut later: Vec<(Channel, Generation)> = Vec::new();
    let mut channel = wanted;
    while later.len() < MAX_LINKS && later.last().is_none_or(|(_, row)| row.opened().is_none()) {
        channel.generation = channel.generation.checked_add(1)?;
        match Generation::load(&cx.db, channel).filter(|next| next.previous.is_some()) {
            Some(next) => later.push((channel, next)),
            None => break,
        }
    }
    let mut linked = None;
    for (channel, mut next) in later.into_iter().rev() {
        let key = next.adopt(&mut cx.db, channel, linked).or_else(|| next.open(cx, channel).ok());
        linked = key.zip(next.previous).and_then(|(key, link)| channel.follow(&key, &link));
    }
    row.adopt(&mut cx.db, wanted, linked)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_opens_only_a_record_that_commits_to_it_with_that_records_own_roster() {
        let (key, roster_digest) = (Secret::from_bytes([1; 32]), Hash([2; 32]));
        let record = |commitment| Generation {
            seq: 1,
            author: Author {
                account: Default::default(),
                device: Default::default(),
                epoch: Default::default(),
            },
            n: 1,
            hash: Hash::default(),
            chained: true,
            info: Bytes::new(),
            commitment,
            previous: None,
            way_in: WayIn::Given { seal: None, roster_digest },
        };
        assert!(record(cipher::commitment(&key, &roster_digest)).commits_to(&key));
        assert!(!record(cipher::commitment(&key, &Hash([3; 32]))).commits_to(&key));
        let of_version_0_1 = key.commitment("lanternpost 1 channel key commitment");
        assert!(!record(of_version_0_1).commits_to(&key));
    }
}
