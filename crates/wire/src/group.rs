//! How a group's facts travel. The crate `lanternpost-group` says what they mean.

use bytes::Bytes;
use lanternpost_crypto::{Hash, id_type};
use lanternpost_identity::Fact;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::cbor;

id_type! {
    /// A fact of a group.
    pub struct GroupFactId([u8; 32]);
}

/// A fact that the store holds, or has held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct HeldFact {
    /// As its author made them.
    #[cbor(n(0), with = "cbor::bytes")]
    pub bytes: Bytes,
    /// Shows the store that it once admitted the fact.
    #[n(1)]
    pub receipt: Hash,
    /// The place of the entry that brought it into the log.
    #[n(2)]
    pub seq: u64,
    /// The grants that lead from the first fact of its signer's account to that device. They stand in for an
    /// account that the store has lost, and come with only one of the signer's facts in a call.
    #[n(3)]
    pub credentials: Vec<Fact>,
    /// When the cluster admitted it, in Unix milliseconds, unless that was before version 6 or a loss.
    /// The fact's own time is only its signer's word.
    #[n(4)]
    pub admitted_ms: Option<u64>,
}

/// From this version on, whatever bars someone is taken without the ledger, and devices can give it back.
pub const BARS_VERSION: crate::Version = 7;

/// An expulsion or a leaving that bars while it waits for the ledger. Any member can give it back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct HeldBar {
    /// Their receipts are good only together with `seats`.
    #[n(0)]
    pub facts: Vec<HeldFact>,
    /// The facts that have given the seats which it ends, or may yet. It ends no other seat.
    #[n(1)]
    pub seats: Vec<GroupFactId>,
}

impl HeldBar {
    /// One that has no receipts yet.
    pub fn new(facts: Vec<Bytes>, seats: Vec<GroupFactId>) -> Self {
        let (receipt, seq, admitted_ms) = Default::default();
        let held = |bytes| HeldFact { bytes, receipt, seq, credentials: Vec::new(), admitted_ms };
        Self { facts: facts.into_iter().map(held).collect(), seats }
    }
}

/// A place in the store's list of a group's facts. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct FactCursor {
    /// How many facts come before it.
    #[n(0)]
    pub count: u64,
    /// A running hash of those facts and their places.
    #[n(1)]
    pub hash: Hash,
}

impl FactCursor {
    /// The place after a further fact, which the entry at `seq` has brought.
    pub fn after(self, fact: GroupFactId, seq: u64) -> Self {
        let parts = [&self.hash.0[..], &fact.0, &seq.to_be_bytes()];
        Self { count: self.count + 1, hash: Hash::of("lanternpost 1 group cursor", &parts) }
    }
}

/// A sender session of a group's facts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct GroupFacts {
    /// Whether the sender session begins at the start, as it does if the store has lost the cursor's place.
    #[n(0)]
    pub from_start: bool,
    /// Parents first.
    #[n(1)]
    pub facts: Vec<HeldFact>,
    /// The place after them.
    #[n(2)]
    pub next: FactCursor,
    /// Whether the page was full.
    #[n(3)]
    pub more: bool,
    /// The bars that are in force, for a member.
    #[n(4)]
    pub bars: Option<Vec<HeldBar>>,
}
