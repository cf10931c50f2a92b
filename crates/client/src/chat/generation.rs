//! A conversation's key records, and the ways to open them (K3, K7).

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_crypto::{Hash, Seal, Secret};
use lanternpost_identity::EpochId;
use lanternpost_wire::{ChatId, Entry, KeyRecord, Position, Stored, Tip};
use serde::{Deserialize, Serialize};

use super::cipher::{self, Channel};
use super::facts::{self, Author};
use super::roster::Roster;
use super::tables::Table;
use crate::Ctx;
use crate::storage::{Db, Key};

/// How far ahead to look for a key whose links lead back to the one wanted.
const MAX_LINKS: usize = 512;

/// What is kept of a key record.
#[derive(Serialize, Deserialize)]
pub(super) struct Generation {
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
    /// As version 0.1 kept a record that came with a seal.
    Sealed {
        epoch: EpochId,
        seal: Seal,
    },
    /// The same, for one that came with none.
    Shut,
    /// Another account wrote the record.
    Given {
        seal: Option<(EpochId, Seal)>,
        roster_digest: Hash,
    },
}

/// Why a channel key is not at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum NoKey {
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

    /// The verified generation that was current at a place.
    pub fn at(db: &Db, roster: &Roster, Position { chat, seq }: Position) -> u64 {
        let is_before = |&generation: &u64| {
            Self::load(db, Channel { chat, generation }).is_some_and(|row| row.seq < seq)
        };
        (roster.first..=roster.generation).rev().find(is_before).unwrap_or(0)
    }

    fn opened(&self) -> Option<&Secret> {
        match &self.way_in {
            WayIn::Open(key) => Some(key),
            _ => None,
        }
    }

    fn commits_to(&self, key: &Secret) -> bool {
        let is_bound = match &self.way_in {
            WayIn::Open(known) => known == key,
            WayIn::Derive { roster_digest, .. } | WayIn::Given { roster_digest, .. } => {
                cipher::commitment(key, roster_digest) == self.commitment
            }
            WayIn::Sealed { .. } | WayIn::Shut => false,
        };
        is_bound || cipher::bare_commitment(key) == self.commitment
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
            WayIn::Shut | WayIn::Given { seal: None, .. } => return Err(NoKey::Junk),
            WayIn::Derive { epoch, roster_digest } => {
                let root = own_root(cx, *epoch)?;
                let secret = cx.keyring().secret(&cx.db, *epoch).ok_or_else(|| why_shut(cx))?;
                Some(channel.derive(&secret, &root, roster_digest))
            }
            WayIn::Sealed { epoch, seal } | WayIn::Given { seal: Some((epoch, seal)), .. } => {
                unseal(cx, channel, *epoch, seal)?
            }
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
fn why_shut(cx: &Ctx) -> NoKey {
    let facts = cx.journal(&cx.me().account).map_or(0, |journal| journal.len());
    if facts > cx.standing.facts_opened { NoKey::Fact } else { NoKey::Junk }
}

fn unseal(
    cx: &mut Ctx,
    channel: Channel,
    epoch: EpochId,
    seal: &Seal,
) -> Result<Option<Secret>, NoKey> {
    own_root(cx, epoch)?;
    let kem = cx.keyring().kem(&cx.db, epoch).ok_or_else(|| why_shut(cx))?;
    Ok(channel.unseal(seal, &kem))
}

/// Keeps a seal that answers one of this account's key requests.
pub(super) fn keep_repair(db: &mut Db, channel: Channel, seq: u64, epoch: EpochId, seal: &Seal) {
    if Generation::load(db, channel).is_none_or(|row| row.opened().is_none()) {
        db.put(Table::Repairs.of(channel.chat).u64(channel.generation).u64(seq), &(epoch, seal));
    }
}

/// Every channel key that has been opened.
pub(super) fn all_keys(db: &Db) -> Vec<Secret> {
    let rows = Table::Generations.all::<Generation>(db);
    rows.iter().filter_map(|row| row.opened().cloned()).collect()
}

/// Whole key records, until their rosters have been verified. Most are verified in the batch that
/// brings them, and so are never written.
#[derive(Default)]
pub(super) struct Unverified(BTreeMap<Channel, Arc<Entry>>);

impl Unverified {
    fn key(channel: Channel) -> Key {
        Table::Unverified.of(channel.chat).u64(channel.generation)
    }

    pub fn insert(&mut self, channel: Channel, entry: Arc<Entry>) {
        self.0.insert(channel, entry);
    }

    pub fn get(&self, db: &Db, channel: Channel) -> Option<Arc<Entry>> {
        self.0.get(&channel).cloned().or_else(|| db.get(&Self::key(channel)))
    }

    pub fn remove(&mut self, db: &mut Db, channel: Channel) {
        if self.0.remove(&channel).is_none() {
            db.delete(Self::key(channel));
        }
    }

    pub fn save(&mut self, db: &mut Db) {
        for (channel, entry) in std::mem::take(&mut self.0) {
            db.put(Self::key(channel), &entry);
        }
    }
}

/// The channel keys in use in this batch. A key is opened only when something needs it.
#[derive(Default)]
pub(super) struct Keys(BTreeMap<Channel, Secret>);

impl Keys {
    pub fn get(&mut self, cx: &mut Ctx, channel: Channel) -> Result<Secret, NoKey> {
        if let Some(key) = self.0.get(&channel) {
            return Ok(key.clone());
        }
        let mut row = Generation::load(&cx.db, channel).ok_or(NoKey::Record)?;
        let key = match row.opened().cloned().or_else(|| open_by_links(cx, channel, &mut row)) {
            Some(key) => key,
            None => match row.open(cx, channel) {
                Err(NoKey::Junk) => row.open_repaired(cx, channel)?,
                opened => opened?,
            },
        };
        self.0.insert(channel, key.clone());
        Ok(key)
    }

    pub fn clear(&mut self) {
        self.0.clear();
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
