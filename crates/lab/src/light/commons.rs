//! What a generator's light devices hold and work out once for all of them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use lanternpost_client::bare::Dialler;
use lanternpost_client::cipher::{self, Channel};
use lanternpost_client::{Options, Shaping};
use lanternpost_crypto::{Hash, KemPublic, Secret};
use lanternpost_group::Title;
use lanternpost_identity::{AccountId, EpochId};
use lanternpost_wire::{
    ChatId, ENTRY_CONTEXT, Entry, Facts, GroupFactId, KeyRecord, LogHash, Origin, RosterEntry,
    Stored, account_prefix, to_bytes,
};
use parking_lot::{Mutex, RwLock};

use crate::dormant::{Founder, Reader};
use crate::driver::Stage;
use crate::{ChatNo, MessageNo};

pub(super) struct Commons {
    pub ledger: Ledger,
    pub dialler: Dialler,
    pub shaping: Shaping,
    /// Set if devices send receipts and typing.
    pub signals: std::sync::OnceLock<super::signal_state::SignalCounts>,
}

impl Commons {
    pub fn new(
        stage: Arc<Stage>,
        accounts: Arc<Accounts>,
        options: &Options,
        shaping: Shaping,
    ) -> Result<Self> {
        let counter = stage.clone();
        let dialler = Dialler::new(options.clone(), Arc::new(move |frame| counter.count(frame)))?;
        let dialler = dialler.verifying_by(crate::credulous::verifier());
        Ok(Self {
            ledger: Ledger::new(stage, accounts),
            dialler,
            shaping,
            signals: Default::default(),
        })
    }
}

/// The keys of accounts.
pub(crate) struct Accounts {
    /// This generator's light ones.
    pub(super) light: HashMap<AccountId, Founder>,
    /// Each fetched epoch of any other, with its place among that account's facts.
    epochs: RwLock<HashMap<EpochId, (u64, KemPublic)>>,
}

impl Accounts {
    pub(super) fn new(light: HashMap<AccountId, Founder>) -> Self {
        Self { light, epochs: RwLock::default() }
    }

    pub(super) fn learn(&self, account: AccountId, page: &Facts) {
        if self.light.contains_key(&account) {
            return;
        }
        for (place, fact) in (0..page.next).rev().zip(page.facts.iter().rev()) {
            let is_new = !self.epochs.read().contains_key(&fact.id());
            if let Some(key) = fact.epoch_key().filter(|_| is_new) {
                self.epochs.write().insert(fact.id(), (place, key.clone()));
            }
        }
    }

    /// Whether a device that has fetched `count` of an account's facts knows `epoch`.
    pub(super) fn covers(&self, account: AccountId, count: u64, epoch: EpochId) -> bool {
        let is_among = || self.epochs.read().get(&epoch).is_some_and(|(place, _)| *place < count);
        count > 0 && (self.light.contains_key(&account) || is_among())
    }

    pub(super) fn reader(&self, seat: RosterEntry) -> Option<Reader> {
        match self.light.get(&seat.account) {
            Some(founder) => Some(founder.reader()),
            None => Some(Reader { seat, key: self.epochs.read().get(&seat.epoch)?.1.clone() }),
        }
    }
}

/// A key record, opened.
pub(super) struct Generation {
    pub number: u64,
    seq: u64,
    pub record: LogHash,
    pub key: Secret,
    pub origin: Origin,
    pub heads: Vec<GroupFactId>,
    pub title: Option<Title>,
    /// The seated accounts by prefix, in order.
    pub readers: Vec<[u8; 8]>,
}

/// The signatures that have been checked, and the key records that have been opened.
pub(super) struct Ledger {
    pub stage: Arc<Stage>,
    pub accounts: Arc<Accounts>,
    pub chats: HashMap<ChatId, ChatNo>,
    /// By conversation.
    generations: Vec<Mutex<Vec<Arc<Generation>>>>,
    /// By message, the fingerprint of the last copy that is known to be signed.
    signed: Vec<AtomicU64>,
    /// By message, its log's running hash as the first reader had it, or 0.
    placed: Vec<AtomicU64>,
    /// The fingerprints of the seals that have opened, each with its reader and key record.
    seals: Mutex<HashSet<LogHash>>,
    /// By place, the fingerprints of the entries that setup found from earlier runs.
    earlier: Mutex<HashMap<(ChatId, u64), LogHash>>,
}

fn fingerprint(entry: &Entry, hash: &Hash) -> u64 {
    let both = Hash::of("lanternpost lab fingerprint", &[&hash.0, &entry.signature.0]);
    u64::from_le_bytes(LogHash::of(&both).0)
}

impl Ledger {
    pub fn new(stage: Arc<Stage>, accounts: Arc<Accounts>) -> Self {
        let numbers = 0..stage.schedule.chats.len() as ChatNo;
        Self {
            chats: numbers.clone().map(|chat| (stage.chat(chat), chat)).collect(),
            generations: numbers.map(|_| Mutex::default()).collect(),
            signed: stage.schedule.messages.iter().map(|_| AtomicU64::default()).collect(),
            placed: stage.schedule.messages.iter().map(|_| AtomicU64::default()).collect(),
            seals: Mutex::default(),
            earlier: Mutex::default(),
            stage,
            accounts,
        }
    }

    /// Whether setup has met this, and it is no message of this run's.
    pub fn is_old(&self, entry: &Entry) -> bool {
        self.stage.clock.now_us() < 0 && self.stage.identify(entry.id).is_none()
    }

    /// Whether setup found this very entry, signed, at this place and time and after the same log.
    pub fn is_as_found(&self, Stored { seq, at_ms, hash, entry, .. }: &Stored) -> bool {
        let parts = [&entry.hash().0[..], &entry.signature.0, &at_ms.to_le_bytes(), &hash.0];
        let print = LogHash::of(&Hash::of("lanternpost lab earlier entry", &parts));
        let place = (entry.chat, *seq);
        if let Some(&found) = self.earlier.lock().get(&place) {
            return found == print;
        }
        self.is_old(entry)
            && (entry.is_marker() || self.is_signed(entry))
            && *self.earlier.lock().entry(place).or_insert(print) == print
    }

    /// Whether a message is as its author signed it, and follows the same log for every reader.
    pub fn is_sound(&self, stored @ Stored { entry, hash, .. }: &Stored) -> bool {
        let Some((message, _)) = self.stage.identify(entry.id) else {
            return self.is_as_found(stored);
        };
        let hash = u64::from_le_bytes(hash.0);
        let first = self.placed[message as usize].compare_exchange(0, hash, Relaxed, Relaxed);
        self.is_signed(entry) && first.err().is_none_or(|first| first == hash)
    }

    /// Notes that a light device has signed `entry`, so that its readers need only compare.
    pub fn vouch(&self, message: MessageNo, entry: &Entry, hash: &Hash) {
        self.signed[message as usize].store(fingerprint(entry, hash), Relaxed);
    }

    /// Whether every byte of `entry` is as its author signed it.
    pub fn is_signed(&self, entry: &Entry) -> bool {
        let hash = entry.hash();
        let print = fingerprint(entry, &hash);
        let known = self.stage.identify(entry.id).map(|(it, _)| &self.signed[it as usize]);
        if known.is_some_and(|known| known.load(Relaxed) == print) {
            return true;
        }
        let is_signed = entry.device.key().verify(ENTRY_CONTEXT, &hash.0, &entry.signature);
        if let Some(known) = known.filter(|_| is_signed) {
            known.store(print, Relaxed);
        }
        is_signed
    }

    /// The latest opened generation before a place in a log.
    pub fn generation_at(&self, chat: ChatNo, seq: u64) -> Option<Arc<Generation>> {
        let opened = self.generations[chat as usize].lock();
        opened.iter().filter(|it| it.seq < seq).max_by_key(|it| it.seq).cloned()
    }

    /// Opens a key record as `me`. `None` if it is unsigned, or its key or the seal for `me` is wrong.
    /// Setup has too many seals to open each, and only sees that they are there.
    pub fn open(
        &self,
        me: &Founder,
        chat: ChatNo,
        stored: &Stored,
        record: &KeyRecord,
    ) -> Option<Arc<Generation>> {
        let generation = self.open_once(me, chat, stored, record)?;
        let Stored { entry, seal, .. } = stored;
        if entry.account == me.account {
            return Some(generation);
        }
        let seal = seal.as_ref()?;
        if self.is_old(entry) {
            return Some(generation);
        }
        let parts = [&generation.record.0[..], &entry.signature.0, &me.account.0, &to_bytes(seal)];
        let print = LogHash::of(&Hash::of("lanternpost lab seal", &parts));
        if !self.seals.lock().contains(&print) {
            let channel = Channel { chat: entry.chat, generation: record.generation };
            (me.unseal(channel, seal)? == generation.key && self.is_signed(entry)).then_some(())?;
            self.seals.lock().insert(print);
        }
        Some(generation)
    }

    /// The same without regard to the seal, if another device has opened the record.
    fn open_once(
        &self,
        me: &Founder,
        chat: ChatNo,
        Stored { seq, entry, seal, .. }: &Stored,
        record: &KeyRecord,
    ) -> Option<Arc<Generation>> {
        let hash = LogHash::of(&entry.hash());
        let mut opened = self.generations[chat as usize].lock();
        if let Some(known) = opened.iter().rfind(|it| it.record == hash) {
            return Some(known.clone());
        }
        let channel = Channel { chat: entry.chat, generation: record.generation };
        let digest = cipher::roster_digest(&record.roster);
        let key = match self.accounts.light.get(&entry.account) {
            Some(author) => author.channel_key(channel, &digest),
            None => me.unseal(channel, seal.as_ref()?)?,
        };
        if cipher::commitment(&key, &digest) != record.commitment || !self.is_signed(entry) {
            return None;
        }
        let mut readers: Vec<_> =
            record.roster.iter().map(|seat| account_prefix(&seat.account)).collect();
        readers.sort_unstable();
        opened.push(Arc::new(Generation {
            number: record.generation,
            seq: *seq,
            record: hash,
            origin: record.origin,
            heads: record.heads.clone(),
            title: channel.decrypt_salted_title(&key, &record.info),
            key,
            readers,
        }));
        opened.last().cloned()
    }
}
