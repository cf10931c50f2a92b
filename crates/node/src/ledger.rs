//! What a node asks of its cluster's ledger, and what it reports of that.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_backup::{Choice, Halt, LedgerId, Op, Place, Reply};
use lanternpost_replica::{NodeId, ShardId};
use serde::{Deserialize, Serialize};

/// An operation on a ledger. The runtime tries it once, and answers within about five seconds,
/// unless it [may be slow](LedgerRequest::may_be_slow).
#[derive(Clone, Debug)]
pub struct LedgerRequest {
    /// For [`crate::NodeLane::ledger_done`].
    pub ticket: LedgerTicket,
    /// The ledger, or 0 for a read of old history.
    pub ledger: LedgerId,
    /// Where it is, as in its [`Choice`].
    pub place: String,
    /// What to do there.
    pub op: Op,
}

impl LedgerRequest {
    /// Whether a late answer is still of use, so that the runtime waits as long as for any store.
    pub fn may_be_slow(&self) -> bool {
        self.ticket.asker == Asker::OldHistory
    }
}

/// Names a [`LedgerRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LedgerTicket {
    pub(crate) asker: Asker,
    pub(crate) number: u64,
}

/// The part of a node that waits for an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Asker {
    Shard(ShardId),
    Naming,
    Removals,
    Reach,
    OldHistory,
}

/// The answer, or the cause of a failure in words for an operator.
pub type LedgerResult = Result<Reply, String>;

/// One node's view of the ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerStatus {
    /// The latest word that it has heard, if a ledger was ever named.
    pub choice: Option<Choice>,
    /// Whether it has written into the last retired ledger that this is retired.
    pub has_marked_retirement: bool,
    /// The nodes whose removal it has seen in the ledger.
    #[serde(default)]
    pub removed_nodes: BTreeSet<NodeId>,
    /// Why it can't reach the ledger, if other nodes can. It then leads as little as it can.
    #[serde(default)]
    pub cut: Option<String>,
    /// A ledger in which the runtime's scrub has found damage.
    #[serde(default)]
    pub damaged: Option<LedgerId>,
    /// The shards that it leads.
    pub shards: BTreeMap<ShardId, ShardLedger>,
}

/// How one shard stands with the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLedger {
    /// How far it has come.
    pub stage: LedgerStage,
    /// Whether it takes messages.
    pub serves: bool,
    /// Why the ledger does not answer, if it has not for a while.
    pub outage: Option<String>,
    /// How many records it has written under its claim, while it copies its earlier rows.
    #[serde(default)]
    pub copied_records: u64,
    /// Its ledger, and the place there after the last record that it has applied.
    #[serde(default)]
    pub next: Option<(LedgerId, Place)>,
}

/// See [`ShardLedger`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LedgerStage {
    /// It uses no ledger.
    Without,
    /// It is claiming the ledger, or applying what that has.
    Opening,
    /// Its changes wait for the ledger, which lacks some earlier ones.
    Copying,
    /// The ledger has all that it has, but it is in quarantine, and so may itself lack changes.
    InQuarantine,
    /// The ledger has all its changes.
    Whole,
    /// It can't go on with the ledger.
    Halted(Halt),
    /// The ledger that it waited for has been retired, so it waits for `trust-disk`.
    AwaitsRecovery,
}
