//! Reads that one replica makes for another.

use std::ops::Range;

use bytes::Bytes;
use lanternpost_cbor::bytes::Blob;
use minicbor::{Decode, Encode};

use super::attempt::{Found, SCAN_BYTES};
use super::{Kv, Loaded, Read};
use crate::DiskError;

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
}

impl Lent {
    pub(crate) fn has_records(&self) -> bool {
        !self.records.is_empty()
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.pairs.iter().map(|(key, _)| &key.0[..])
    }
}

impl KeyRead {
    /// Whether it could have found `key`.
    pub(crate) fn covers(&self, key: &[u8]) -> bool {
        match self {
            Self::Key(own) => own.0 == key,
            Self::Scan(prefix, _) => key.starts_with(&prefix.0),
            Self::Records(..) => false,
        }
    }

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
        (!self.is_lost()).then(|| Lent { read: read.clone(), pairs, is_all, records })
    }

    /// Lets `lent` stand for what is flushed. It is of this replica's present state, so it differs
    /// from that only in keys that later writes cover anyway.
    pub(crate) fn borrow(&self, lent: Lent, loaded: &mut Loaded) -> Read {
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
        read
    }

    /// Takes the reads that have met damaged keys, or a damaged index of history, out of `loaded`, so
    /// that they don't lose the replica.
    pub(crate) fn take_damaged_keys(&self, loaded: &mut Loaded) -> Vec<Read> {
        let is_damaged =
            |(_, error): &mut (Read, DiskError)| matches!(error, DiskError::Damaged(_));
        loaded.failed.extract_if(.., is_damaged).map(|(read, _)| read).collect()
    }
}
