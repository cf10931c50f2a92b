//! Records that have *moved* from the disks to objects elsewhere.
//!
//! Each log has a *floor*. The records below it have moved, and are no part of the replica any more: no copy
//! has them, and regrouping leaves them out. An index of *runs* says where they are. Floors and runs are
//! ordinary keys, so they reach every copy and backup. A log's last record never moves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_cbor as cbor;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::DiskError;

/// The first byte of the keys of floors, runs and their total. A machine writes no such key itself.
pub const MOVED_KEYS: u8 = 0xf0;
/// The size of all runs.
pub(crate) const TOTAL_KEY: &[u8] = &[MOVED_KEYS, 0];
const FLOORS: [u8; 2] = [MOVED_KEYS, 1];
const RUNS: [u8; 2] = [MOVED_KEYS, 2];

/// Names an object of moved records.
pub type ObjectId = [u8; 16];

/// Records of one log that follow each other in an object. They can be read and checked alone.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode,
)]
pub struct Run {
    /// The object.
    #[cbor(n(0), with = "cbor::bytes")]
    pub object: ObjectId,
    /// Where in it they begin.
    #[n(1)]
    pub offset: u32,
    /// Their length.
    #[n(2)]
    pub bytes: u32,
    /// The log.
    #[n(3)]
    pub log: u64,
    /// The position of the first.
    #[n(4)]
    pub first: u64,
    /// That of the last.
    #[n(5)]
    pub last: u64,
    /// The start of their hash.
    #[cbor(n(6), with = "cbor::bytes")]
    pub(crate) check: [u8; 16],
}

/// A run's records, with their positions.
pub type RunRecords = Arc<[(u64, Bytes)]>;

/// The runs that one reader has been given, and those that it has lacked.
#[derive(Debug, Default)]
pub struct Fetched {
    /// It is to be given them, and to read again.
    pub wanted: BTreeSet<Run>,
    /// Nothing is taken out of these, so every try gets further than the last.
    pub runs: BTreeMap<Run, RunRecords>,
    /// It has waited or read enough, so an answer that comes in pages should end its page.
    pub is_hurried: bool,
}

pub(crate) fn check_of(bytes: &[u8]) -> [u8; 16] {
    let hash = blake3::derive_key("lanternpost 6 moved run", bytes);
    std::array::from_fn(|at| hash[at])
}

pub(crate) fn floor_key(log: u64) -> Vec<u8> {
    [&FLOORS[..], &log.to_be_bytes()].concat()
}

pub(crate) fn is_floor_key(key: &[u8]) -> bool {
    key.starts_with(&FLOORS)
}

pub(crate) fn runs_prefix(log: u64) -> Vec<u8> {
    [&RUNS[..], &log.to_be_bytes()].concat()
}

/// That of the run which ends at `last`.
pub(crate) fn run_key(log: u64, last: u64) -> Vec<u8> {
    [&runs_prefix(log)[..], &last.to_be_bytes()].concat()
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("numbers always serialise").into()
}

pub(crate) fn decode<T: serde::de::DeserializeOwned>(value: &[u8]) -> Result<T, DiskError> {
    postcard::from_bytes(value).map_err(|_| DiskError::Damaged("a bad row of moved history".into()))
}

/// A floor or the total, which is 0 while it has no row.
pub(crate) fn number(value: Option<Bytes>) -> Result<u64, DiskError> {
    value.map_or(Ok(0), |it| decode(&it))
}
