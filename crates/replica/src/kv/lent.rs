//! Reads of keys that one replica makes for another.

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
}

/// The pairs that a [`KeyRead`] has found.
#[derive(Encode, Decode)]
pub(crate) struct Lent {
    #[n(0)]
    read: KeyRead,
    #[n(1)]
    pairs: Vec<(Blob, Blob)>,
    #[n(2)]
    is_all: bool,
}

impl Lent {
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
        }
    }

    pub(crate) fn of(read: &Read) -> Option<Self> {
        match read.clone() {
            Read::Key(key) => Some(Self::Key(Blob(key))),
            Read::Scan { prefix, after } => Some(Self::Scan(Blob(prefix), after.map(Blob))),
            Read::Records { .. } => None,
        }
    }
}

impl Kv {
    /// Waits for the disk. `None` if any read of this `Kv` has failed.
    pub(crate) fn lend(&self, read: &KeyRead) -> Option<Lent> {
        let (mut pairs, mut is_all) = (Vec::new(), true);
        match read {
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
        (!self.is_lost()).then(|| Lent { read: read.clone(), pairs, is_all })
    }

    /// Lets `lent` stand for what is flushed. It is of this replica's present state, so it differs
    /// from that only in keys that later writes cover anyway.
    pub(crate) fn borrow(&self, lent: Lent, loaded: &mut Loaded) -> Read {
        let mut pairs = lent.pairs.into_iter().map(|(key, value)| (key.0, value.0));
        let (read, found) = match lent.read {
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

    /// Takes the reads that have met damaged keys out of `loaded`, so that they don't lose the replica.
    pub(crate) fn take_damaged_keys(&self, loaded: &mut Loaded) -> Vec<Read> {
        let is_damaged = |(read, error): &mut (Read, DiskError)| {
            read.is_of_keys() && matches!(error, DiskError::Damaged(_))
        };
        loaded.failed.extract_if(.., is_damaged).map(|(read, _)| read).collect()
    }
}
