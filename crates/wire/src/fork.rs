//! What tells one history from another: of a conversation's log, and of a device's home.

use lanternpost_cbor as cbor;
use lanternpost_crypto::{Hash, Signature, id_type};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

id_type! {
    /// The running hash of a log up to some entry. It is zero for the entries that were saved before
    /// logs had one. It tells accidents apart, and proves nothing against the store that makes it.
    pub struct LogHash([u8; 8]);
}

/// A place in a log, with the running hash there. Two logs that share one are the same up to it.
/// The default is the start of every log.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
pub struct Checkpoint {
    /// The place.
    #[n(0)]
    pub seq: u64,
    /// The running hash.
    #[n(1)]
    pub hash: LogHash,
}

/// An entry of a device's history, as far as it is needed to tell that entry from news.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct HistoryCheckpoint {
    /// Where the log has it.
    #[n(0)]
    pub at: Checkpoint,
    /// Stands for its device and id, which every attempt to save it shares.
    #[cbor(n(1), with = "cbor::bytes")]
    pub name: [u8; 8],
}

/// One stretch in which a device sent messages, from a start of its process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SenderSession {
    /// One more than that of the sender session before it. Zero until the device has had a sender session.
    #[n(0)]
    pub number: u64,
    /// Random, so that two copies of a home never begin the same run.
    #[cbor(n(1), with = "cbor::bytes")]
    pub tag: [u8; 8],
}

impl LogHash {
    /// The first bytes of `hash`.
    pub fn of(hash: &Hash) -> Self {
        Self(std::array::from_fn(|at| hash.0[at]))
    }

    /// What an entry adds to the running hash. The signature stands for the entry. The time makes it
    /// another if it is saved again after a loss.
    pub fn step(at_ms: u64, signature: &Signature) -> Self {
        Self::of(&Hash::of("lanternpost 1 log step", &[&at_ms.to_be_bytes(), &signature.0]))
    }
}

impl Checkpoint {
    /// The checkpoint of the next entry, which is at `seq` and adds `step`.
    pub fn next(&self, seq: u64, step: LogHash) -> Self {
        let parts: [&[u8]; 3] = [&self.seq.to_be_bytes(), &self.hash.0, &step.0];
        Self { seq, hash: LogHash::of(&Hash::of("lanternpost 1 log hash", &parts)) }
    }
}
