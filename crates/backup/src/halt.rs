//! Why a shard can't go on with its ledger.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// What no repeat of a request can mend.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    thiserror::Error,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[serde(rename_all = "snake_case")]
pub enum Halt {
    /// Someone else has opened the ledger since.
    #[error("a later recovery has claimed the ledger")]
    #[n(0)]
    Superseded,
    /// The disks lack records or an opening that the ledger has, and no operator has begun a recovery.
    #[error("the disks lack changes that the ledger has")]
    #[n(1)]
    Forked,
    /// The ledger lacks something that it once had, or an object is not as it was written.
    #[error("the ledger has lost or damaged some of what it held")]
    #[n(2)]
    Damaged,
    /// The cluster may have gone on without it.
    #[error("the ledger is a copy, has been retired, or was left behind by a restore")]
    #[n(3)]
    Dead,
}
