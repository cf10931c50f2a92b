//! Where a reader began to pass over each blocked account's messages.

use std::collections::BTreeMap;

use lanternpost_client::AccountId;
use serde::{Deserialize, Serialize};

/// The positions from which an account's messages have been passed over.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Passed {
    pub first: u64,
    /// Those before this one are printed or hidden for good.
    pub next: u64,
}

impl From<u64> for Passed {
    fn from(first: u64) -> Self {
        Self { first, next: first }
    }
}

pub(super) type Aside = BTreeMap<AccountId, Passed>;

pub(super) fn set_aside(all: &mut Aside, account: AccountId, more: Passed) {
    let it = all.entry(account).or_insert(more);
    *it = Passed { first: it.first.min(more.first), next: it.next.min(more.next) };
}
