//! What a node notes for its scrub and its trimming.

use lanternpost_backup::Op;
use lanternpost_replica::ShardId;
use lanternpost_store::OldSegment;
use serde::{Deserialize, Serialize};

use crate::receipts::RECEIPTS;

/// How much of an object's end is compared.
const END_BYTES: usize = 16;

/// What a node's scrub and trimming have done since it began to write to the bucket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upkeep {
    /// How much the scrub has read.
    pub checked_bytes: u64,
    /// How many objects it has found lost or damaged.
    pub damaged: u64,
    /// The shards that are being copied again for that reason.
    pub mending: Vec<ShardId>,
    /// How many such objects of old history no disk has any more, and have yet to be put back.
    pub lost: usize,
    /// The first of those in each shard.
    pub wanted: Vec<(ShardId, OldSegment)>,
    /// How many objects it has deleted.
    pub deleted: u64,
    /// Why its last trimming has failed.
    pub untrimmed: Option<String>,
    /// Why a restore would refuse, on account of a backup that was copied to the bucket.
    #[serde(default)]
    pub rival: Option<String>,
}

/// An object that the store has said it has, and may not have synced.
pub(super) struct Recent {
    pub name: String,
    pub bytes: u64,
    pub end: Vec<u8>,
    pub at_ms: u64,
}

impl Recent {
    pub fn of(op: &Op) -> Option<Self> {
        let Op::Put { name, bytes } = op else { return None };
        if name.starts_with(RECEIPTS) {
            return None;
        }
        let end = bytes.rchunks(END_BYTES).next()?.to_vec();
        Some(Self { name: name.clone(), bytes: bytes.len() as u64, end, at_ms: 0 })
    }
}
