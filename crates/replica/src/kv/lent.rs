//! Reads that one replica makes for another.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use lanternpost_cbor::bytes::Blob;
use minicbor::{Decode, Encode};

use super::attempt::{Found, SCAN_BYTES};
use super::{Kv, Loaded, Read};
use crate::{DiskError, Version};

/// A scan is made in steps of so many keys, until it has enough.
const SCAN_STEP: usize = 16;

#[derive(Clone, Encode, Decode)]
pub(crate) enum KeyRead {
    #[n(0)]
    Key(#[n(0)] Blob),
    /// A prefix, and the key to begin after.
    #[n(1)]
    Scan(#[n(0)] Blob, #[n(1)] Option<Blob>),
    /// A log, its positions, and how many bytes are enough.
    #[n(2)]
    Records(#[n(0)] u64, #[n(1)] Range<u64>, #[n(2)] usize),
}

/// What a [`KeyRead`] has found.
#[derive(Encode, Decode)]
pub(crate) struct Lent {
    #[n(0)]
    read: KeyRead,
    #[n(1)]
    pairs: Vec<(Blob, Blob)>,
    #[n(2)]
    is_all: bool,
    #[n(3)]
    records: Vec<(u64, Blob)>,
    /// The keys of a scan that the lender has written since, which the borrower must read itself.
    #[n(4)]
    changed: Option<Vec<Blob>>,
}

/// The first version whose replicas heed [`Lent::changed`].
pub(crate) const PARTIAL_LOANS_VERSION: Version = 7;

impl Lent {
    pub(crate) fn has_records(&self) -> bool {
        !self.records.is_empty()
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.pairs.iter().map(|(key, _)| &key.0[..])
    }

    /// Whether its read would have found `key`.
    pub(crate) fn covers(&self, key: &[u8]) -> bool {
        match &self.read {
            KeyRead::Key(own) => own.0 == key,
            KeyRead::Scan(prefix, after) => {
                key.starts_with(&prefix.0)
                    && after.as_ref().is_none_or(|after| after.0 < key)
                    && (self.is_all || self.keys().last() >= Some(key))
            }
            KeyRead::Records(..) => false,
        }
    }

    /// Leaves the `changed` keys to the borrower. `None` if that leaves it the very key that it can't read.
    pub(crate) fn without(mut self, changed: BTreeSet<Vec<u8>>) -> Option<Self> {
        self.pairs.retain(|(key, _)| !changed.contains(&key.0[..]));
        let is_of_use = changed.is_empty() || matches!(self.read, KeyRead::Scan(..));
        self.changed = Some(changed.into_iter().map(|key| Blob(key.into())).collect());
        is_of_use.then_some(self)
    }
}

impl KeyRead {
    pub(crate) fn of(read: &Read) -> Self {
        match read.clone() {
            Read::Key(key) => Self::Key(Blob(key)),
            Read::Scan { prefix, after } => Self::Scan(Blob(prefix), after.map(Blob)),
            Read::Records { log, from, to, max_bytes } => Self::Records(log, from..to, max_bytes),
        }
    }
}

impl Kv {
    /// Waits for the disk. `None` if any read of this `Kv` has failed.
    pub(crate) fn lend(&self, read: &KeyRead) -> Option<Lent> {
        let (mut pairs, mut is_all, mut records) = (Vec::new(), true, Vec::new());
        match read {
            KeyRead::Records(log, positions, _) if positions.start < self.floor(*log) => {
                return None;
            }
            KeyRead::Records(log, positions, bytes) => {
                let found = self.records(*log, positions.clone(), *bytes);
                records.extend(found.into_iter().map(|(pos, record)| (pos, Blob(record))));
            }
            KeyRead::Key(Blob(key)) => pairs.extend(self.get(key).map(|it| (key.clone(), it))),
            KeyRead::Scan(Blob(prefix), after) => {
                let (mut after, mut bytes) = (after.clone().map(|key| key.0), 0);
                is_all = false;
                while !is_all && bytes < SCAN_BYTES {
                    let step = self.scan(prefix, after.as_deref(), SCAN_STEP);
                    bytes += step.iter().map(|(key, it)| key.len() + it.len()).sum::<usize>();
                    (is_all, after) = (step.len() < SCAN_STEP, step.last().map(|it| it.0.clone()));
                    pairs.extend(step);
                }
            }
        }
        let pairs = pairs.into_iter().map(|(key, value)| (Blob(key), Blob(value))).collect();
        (!self.is_lost()).then(|| Lent {
            read: read.clone(),
            pairs,
            is_all,
            records,
            changed: None,
        })
    }

    /// Lets `lent` stand for what is flushed. It is of this replica's present state, so it differs
    /// from that only in keys that later writes cover anyway.
    ///
    /// It waits for the disk if the lender has left keys out, and gives `None` if one of those is damaged.
    pub(crate) fn borrow(&self, mut lent: Lent, loaded: &mut Loaded) -> Option<Read> {
        for key in lent.changed.take().into_iter().flatten() {
            let own = match self.fresh.get(&key.0).or_else(|| self.sealed.get(&key.0)) {
                Some(recent) => recent.clone(),
                None => self.wait_for(|store| store.get(self.slot(), &key.0)).ok()?,
            };
            lent.pairs.extend(own.map(|value| (key, Blob(value))));
        }
        lent.pairs.sort_by(|a, b| a.0.0.cmp(&b.0.0));
        // The scan could not go on from an empty page.
        if lent.pairs.is_empty() && !lent.is_all {
            return None;
        }
        let mut pairs = lent.pairs.into_iter().map(|(key, value)| (key.0, value.0));
        let (read, found) = match lent.read {
            KeyRead::Records(log, Range { start: from, end: to }, max_bytes) => {
                let records = lent.records.into_iter().map(|(pos, record)| (pos, record.0));
                (Read::Records { log, from, to, max_bytes }, Found::Records(records.collect()))
            }
            KeyRead::Key(key) => (Read::Key(key.0), Found::Value(pairs.next().map(|it| it.1))),
            KeyRead::Scan(prefix, after) => {
                let after: Option<Bytes> = after.map(|key| key.0);
                (Read::Scan { prefix: prefix.0, after }, Found::Pairs(pairs.collect(), lent.is_all))
            }
        };
        loaded.align(&self.version);
        loaded.insert(read.clone(), found);
        Some(read)
    }

    /// Takes the reads that have met damaged keys, or a damaged index of history, out of `loaded`, so
    /// that they don't lose the replica.
    pub(crate) fn take_damaged_keys(&self, loaded: &mut Loaded) -> Vec<Read> {
        let is_damaged =
            |(_, error): &mut (Read, DiskError)| matches!(error, DiskError::Damaged(_));
        loaded.failed.extract_if(.., is_damaged).map(|(read, _)| read).collect()
    }
}
