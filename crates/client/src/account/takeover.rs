//! When a recovery took the account from its old devices. Mail since then is the new device's news,
//! however much later that device finishes joining.

use lanternpost_identity::{AccountId, FactId};
use serde::{Deserialize, Serialize};

use crate::Ctx;
use crate::cluster_time::ClusterTime;
use crate::storage::Table;

#[derive(Serialize, Deserialize)]
struct Takeover {
    /// The recovery's first fact.
    fact: FactId,
    /// The cluster's time, from before that was submitted.
    at: ClusterTime,
}

/// Notes that `fact` is about to be submitted. False if an earlier one has taken effect.
pub(super) fn begin(cx: &mut Ctx, account: AccountId, fact: FactId) -> bool {
    let is_first = began(cx, account).is_none();
    if is_first {
        cx.db.put(Table::Takeover.key(), &Takeover { fact, at: cx.session_state.signed_in });
    }
    is_first
}

/// `None` unless a recovery by this device has taken effect.
pub(super) fn began(cx: &Ctx, account: AccountId) -> Option<ClusterTime> {
    let Takeover { fact, at } = cx.db.get(&Table::Takeover.key())?;
    cx.journal(&account)?.contains(fact).then_some(at)
}
