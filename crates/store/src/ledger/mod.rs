//! A shard's side of the ledger, which is outside the nodes and ahead of every fact.
//!
//! A shard that is *recording* does not make a change to an account, a name or a group at once. It
//! judges the change and keeps the result as *prepared*, where no query looks. Prepared changes are
//! gathered into one [`Record`] at a time. The leader writes that, and then has it applied with
//! [`LedgerStep::Written`]. Only a loss of rights acts sooner.

mod gate;
pub(crate) mod record;

use bytes::Bytes;
use lanternpost_backup::Claim as LedgerClaim;
use lanternpost_cbor as cbor;
use minicbor::{Decode, Encode};

pub use gate::{Closed, Gate, GateStep};
pub use lanternpost_backup::LEDGER_VERSION;
pub use record::{BadRecord, check_record, replay_steps};

/// When a shard opens. A restore replays before the shard's index is of its era.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct OpeningDate {
    /// The cluster's era from then on.
    #[n(0)]
    pub era: u64,
    /// The Unix time.
    #[n(1)]
    pub at_ms: u64,
}

/// What a shard's leader logs. A step under another claim than the shard's does nothing, except that
/// `Open` and `Replay` take up a higher one. In a recovery, that drops what was prepared under the old,
/// but for what bars someone and still follows.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum LedgerStep {
    /// Begins to record, with record 0. If it `copies`, the records also carry all earlier rows. It ends
    /// a replay, and is to be repeated while that [lasts](LedgerState::is_replaying). It `is_whole`
    /// if a whole ledger has been replayed, so that the era has lost no change.
    #[n(0)]
    Open {
        #[n(0)]
        claim: LedgerClaim,
        #[n(1)]
        copies: bool,
        #[n(2)]
        date: OpeningDate,
        #[n(3)]
        is_whole: bool,
    },
    /// The ledger has this record, and no higher claim. Applies it, and fixes the next.
    #[n(1)]
    Written {
        #[n(0)]
        claim: LedgerClaim,
        #[n(1)]
        number: u64,
    },
    /// While the ledger `is_down`, only changes that bar someone are taken, and waits stand still.
    #[n(2)]
    Reach {
        #[n(0)]
        claim: LedgerClaim,
        #[n(1)]
        is_down: bool,
    },
    /// There is no ledger any more, so what is prepared is applied unwritten, unless it `drops` that and
    /// no one is barred by it. It is to be repeated until the shard has no [claim](LedgerState::claim).
    #[n(4)]
    End {
        #[n(0)]
        claim: LedgerClaim,
        #[n(1)]
        drops: bool,
    },
    /// Installs some of a record, and judges nothing. These come from [`replay_steps`].
    #[n(5)]
    Replay {
        #[n(0)]
        claim: LedgerClaim,
        #[cbor(n(1), with = "cbor::bytes")]
        parts: Bytes,
        #[n(2)]
        date: OpeningDate,
    },
}

/// How far a shard has come with its ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LedgerState {
    /// Set while it is recording or replaying.
    pub claim: Option<LedgerClaim>,
    /// How many records it has applied under that claim, which is the number of the next.
    pub applied: u64,
    /// Whether that record is [fixed](crate::Shard::unwritten).
    pub has_record: bool,
    /// As the last [`LedgerStep::Reach`] said, unless a record has been written since.
    pub is_down: bool,
    /// Whether some of its earlier rows are yet to be in an applied record.
    pub is_copying: bool,
    /// The applied record that has the last of them.
    pub copied_through: Option<u64>,
    /// Whether a replay has yet to end.
    pub is_replaying: bool,
}

/// Prepared changes, as the ledger is to hold them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// The claim that it is written under.
    pub claim: LedgerClaim,
    /// Its place among that claim's records, from 0.
    pub number: u64,
    /// The only content that it will ever have.
    pub bytes: Bytes,
}
