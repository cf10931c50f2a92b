//! Typed access to storage, inside the transaction that is always open.
//!
//! No call here can fail. The first error is kept and fails the next commit instead, and since
//! nothing leaves a device before its commit, whatever was computed from a failed read is dropped.

use std::borrow::Cow;
use std::cell::RefCell;
use std::fmt::Display;
use std::mem;
use std::ops::Bound;

use lanternpost_identity::Kv;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::atomic::Atomic;
use super::{Batch, Direction, Space, Storage, scan_through};
use crate::legacy::v1_rows;
use crate::{Error, JournalPool};

/// A place in storage. Keys are not encrypted, so they hold ids and numbers only.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Key {
    space: Space,
    bytes: Vec<u8>,
}

impl Key {
    /// Tables below 32 belong to the account and the session, the rest to conversations.
    pub(crate) fn new(space: Space, table: u8) -> Self {
        let mut bytes = Vec::with_capacity(64);
        bytes.push(table);
        Self { space, bytes }
    }

    pub(crate) fn bytes(mut self, part: &[u8]) -> Self {
        self.bytes.extend_from_slice(part);
        self
    }

    /// Appends a number so that keys sort by it.
    pub(crate) fn u64(self, number: u64) -> Self {
        self.bytes(&number.to_be_bytes())
    }

    /// The lowest key that is above every key with this prefix.
    fn successor(&self) -> Option<Vec<u8>> {
        let last = self.bytes.iter().rposition(|&byte| byte != u8::MAX)?;
        let mut next = self.bytes[..=last].to_vec();
        next[last] += 1;
        Some(next)
    }
}

/// The tables of everything but conversations.
#[derive(Clone, Copy)]
pub(crate) enum Table {
    /// The device's keys, cluster and account.
    Profile = 0,
    /// Recovery shares that the user has not been handed yet.
    Unshown = 1,
    /// What the last sign-in said.
    Session = 2,
    /// Journals and opened epochs, in the identity crate's own layout.
    Journals = 3,
    /// How far each account's facts have been fetched.
    FactCursor = 4,
    /// How far this account's secrets have been fetched.
    Progress = 5,
    /// As `Pins`, where version 0.2.0 kept them.
    CachedPins = 6,
    /// The application's own.
    App = 7,
    /// Facts with all their seals, in case the cluster loses them.
    WholeFacts = 8,
    /// The cluster's receipts for facts.
    Receipts = 9,
    /// One row or none: the cluster has lost data, and may have facts back without their secrets.
    Refill = 11,
    // 12 and 30 have been used.
    /// By proposal: a decline that has had no answer.
    Declining = 27,
    /// The account that each name was first seen with. The cluster can't be trusted to give it back.
    Pins = 10,
    /// The application's own, for what the cluster can't give back.
    AppVault = 16,
    /// How often this device had been declined when it last asked to be linked.
    Declines = 17,
    /// One row or none: a secret has been deleted, and the vault's files may still hold a copy.
    Unscrubbed = 14,
    /// The offer that this device has left, while it waits to be approved.
    Offer = 15,
    /// One row: the device's latest sender session, and whether this home knows how it ended.
    SenderSessions = 20,
    /// The conversations that the user has accepted on this device.
    Accepted = 21,
    /// One row or none: when the blocks of removed devices were last ended.
    StancesReviewed = 203,
    /// By chat: a leaving that this device has made, and has not yet called confirmed.
    Leaving = 22,
    /// The votes and declines that version 0.3.0 noted.
    Votes = 29,
    /// One row or none: the targets of removals that ended as unconfirmed.
    Unanswered = 207,
    /// One row or none: the targets of removals that wait for the cluster's ledger.
    UnwrittenRemovals = 225,
    /// One row or none: the recovery key has asked for those.
    UnwrittenRecovery = 251,
    /// One row: the latest ballot of each of the account's devices, with its receipt.
    Ballots = 170,
    /// One row: the words with which links were lately given up.
    GivenUp = 171,
    /// One row or none: the facts whose secrets the cluster lacked when they were fetched.
    BareFacts = 172,
    /// One row or none: the device has at some time subscribed to wake-ups.
    Subscribed = 177,
    // 160 and 161 belong to `atomic`, and 169 to `sqlite`.
    /// One row or none: the warnings that may not have reached the user.
    Warnings = 162,
    /// One row or none: when a recovery began, until it has made this device a member.
    Takeover = 163,
    /// One row or none: the authority that has replaced the cluster's first.
    Authority = 231,
}

impl Table {
    pub(crate) fn key(self) -> Key {
        let in_vault = matches!(
            self,
            Self::Profile
                | Self::Offer
                | Self::Pins
                | Self::SenderSessions
                | Self::Accepted
                | Self::Unshown
                | Self::Unscrubbed
                | Self::AppVault
                | Self::Declines
                | Self::Votes
                | Self::Unanswered
                | Self::UnwrittenRemovals
                | Self::UnwrittenRecovery
                | Self::Ballots
                | Self::GivenUp
                | Self::Subscribed
                | Self::Warnings
                | Self::Takeover
                | Self::Authority
        );
        Key::new(if in_vault { Space::Vault } else { Space::Cache }, self as u8)
    }
}

pub(crate) struct Db {
    storage: Atomic,
    writes: [Batch; 2],
    failure: RefCell<Option<Error>>,
    scrub: bool,
    /// Holds the facts that were not written here.
    pub(crate) pool: Option<JournalPool>,
}

impl Kv for Db {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let own = self.read(&Table::Journals.key().bytes(key)).map(Cow::into_owned);
        own.or_else(|| self.pool.as_ref()?.fact(key))
    }

    fn put(&mut self, key: &[u8], value: Vec<u8>) {
        let key = Table::Journals.key().bytes(key);
        self.writes[key.space as usize].insert(key.bytes, Some(value));
    }
}

impl Db {
    /// `nonce` must be random.
    pub(crate) fn new(storage: Box<dyn Storage>, nonce: u64) -> Self {
        let mut db = Self {
            storage: Atomic::new(storage, nonce),
            writes: Default::default(),
            failure: RefCell::new(None),
            scrub: false,
            pool: None,
        };
        let recovered = db.storage.recover();
        // If the disk is too full for it, the device still opens, and tries again at its next start.
        if db.latch(recovered).is_some() && db.read(&Table::Unscrubbed.key()).is_some() {
            db.scrub().ok();
        }
        db
    }

    pub(crate) fn get<T: DeserializeOwned>(&self, key: &Key) -> Option<T> {
        self.decode(key, &self.read(key)?)
    }

    pub(crate) fn put<T: Serialize + ?Sized>(&mut self, key: Key, value: &T) {
        let encoded = postcard::to_stdvec(value).map_err(|cause| self.damaged(cause));
        if let Some(bytes) = self.latch(encoded) {
            self.writes[key.space as usize].insert(key.bytes, Some(bytes));
        }
    }

    pub(crate) fn delete(&mut self, key: Key) {
        self.writes[key.space as usize].insert(key.bytes, None);
    }

    /// Deletes a secret from the vault, leaving no old copy in its files.
    pub(crate) fn erase(&mut self, key: Key) {
        self.scrub = true;
        self.put(Table::Unscrubbed.key(), &());
        self.delete(key);
    }

    /// Fails the next commit.
    pub(crate) fn fail(&self, error: Error) {
        self.failure.borrow_mut().get_or_insert(error);
    }

    /// The error for a stored record that makes no sense.
    pub(crate) fn damaged(&self, cause: impl Display) -> Error {
        self.storage.damaged(cause)
    }

    /// Rows under `prefix` whose suffix is at least `from`, lowest first, each with its suffix.
    pub(crate) fn scan<T: DeserializeOwned>(
        &self,
        prefix: &Key,
        from: &[u8],
        limit: usize,
    ) -> Vec<(Vec<u8>, T)> {
        let start = [&prefix.bytes, from].concat();
        self.rows(prefix, &start, prefix.successor(), Direction::Forward, limit)
    }

    /// Rows under `prefix` whose suffix is below `before`, highest first, each with its suffix.
    pub(crate) fn scan_back<T: DeserializeOwned>(
        &self,
        prefix: &Key,
        before: Option<&[u8]>,
        limit: usize,
    ) -> Vec<(Vec<u8>, T)> {
        let end = before.map(|end| [&prefix.bytes, end].concat()).or_else(|| prefix.successor());
        self.rows(prefix, &prefix.bytes, end, Direction::Backward, limit)
    }

    /// Rows under `prefix` whose suffix is in `from..to`, each with its suffix.
    pub(crate) fn range<T: DeserializeOwned>(
        &self,
        prefix: &Key,
        (from, to): (&[u8], &[u8]),
        direction: Direction,
        limit: usize,
    ) -> Vec<(Vec<u8>, T)> {
        let [start, end] = [from, to.max(from)].map(|suffix| [&prefix.bytes, suffix].concat());
        self.rows(prefix, &start, Some(end), direction, limit)
    }

    /// Makes the open transaction durable, in both spaces or in neither.
    pub(crate) fn commit(&mut self) -> Result<(), Error> {
        let writes = mem::take(&mut self.writes);
        if let Some(error) = self.failure.take() {
            return Err(error);
        }
        self.storage.commit(writes)?;
        if mem::take(&mut self.scrub) { self.scrub() } else { Ok(()) }
    }

    fn scrub(&mut self) -> Result<(), Error> {
        self.storage.scrub()?;
        self.storage.commit([Batch::from([(Table::Unscrubbed.key().bytes, None)]), Batch::new()])
    }

    fn read(&self, key: &Key) -> Option<Cow<'_, [u8]>> {
        match self.writes[key.space as usize].get(&key.bytes) {
            Some(written) => written.as_deref().map(Cow::Borrowed),
            None => self.latch(self.storage.get(key.space, &key.bytes))?.map(Cow::Owned),
        }
    }

    fn rows<T: DeserializeOwned>(
        &self,
        prefix: &Key,
        start: &[u8],
        end: Option<Vec<u8>>,
        direction: Direction,
        limit: usize,
    ) -> Vec<(Vec<u8>, T)> {
        let range =
            (Bound::Included(start), end.as_deref().map_or(Bound::Unbounded, Bound::Excluded));
        let stored = |limit| self.storage.scan(prefix.space, range, direction, limit);
        let writes = &self.writes[prefix.space as usize];
        let rows = self.latch(scan_through(writes, range, direction, limit, stored));
        (rows.into_iter().flatten())
            .filter_map(|(key, value)| {
                Some((key[prefix.bytes.len()..].to_vec(), self.decode(prefix, &value)?))
            })
            .collect()
    }

    fn decode<T: DeserializeOwned>(&self, key: &Key, bytes: &[u8]) -> Option<T> {
        let row = postcard::from_bytes(bytes);
        let row = row.or_else(|cause| v1_rows::read(key.bytes[0], bytes).ok_or(cause));
        self.latch(row.map_err(|cause| self.damaged(cause)))
    }

    fn latch<T>(&self, result: Result<T, Error>) -> Option<T> {
        result.map_err(|error| self.fail(error)).ok()
    }
}
