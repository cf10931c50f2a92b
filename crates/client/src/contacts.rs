//! The journals that a device holds, fetched as they are needed, and the names that lead to them.
//!
//! A name is pinned to the first account seen with it. If the cluster later offers another account
//! under that name, the name still leads to the first, and the second is shown with its id.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lanternpost_identity::{AccountId, FactId, Invalid, Journal, is_valid_name};

use crate::Error;

/// Something to ask the cluster about another account.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lookup {
    Facts(AccountId),
    /// A name as it was typed.
    Name(String),
    /// Returns one of the account's facts, which the cluster has lost.
    GiveBack(AccountId, FactId),
}

#[derive(Default)]
pub(crate) struct Contacts {
    pub(crate) known: BTreeMap<AccountId, Known>,
    /// Lookups that are queued or in flight, each with its failures so far.
    pub(crate) open: BTreeMap<Lookup, u32>,
    /// Lookups to send, by when.
    pub(crate) queue: BTreeSet<(u64, Lookup)>,
    /// Names that the cluster says belong to an account whose first fact has yet to prove it.
    pub(crate) unproven: BTreeMap<AccountId, Vec<String>>,
    /// The conversations that were described without an account's name, which changes them when it comes.
    pub(crate) unnamed_in: BTreeMap<AccountId, BTreeSet<lanternpost_wire::ChatId>>,
    pub(crate) wake_ms: Option<u64>,
}

pub(crate) struct Known {
    pub(crate) journal: Arc<Journal>,
    /// The era in which its facts were last fetched, and how many were.
    pub(crate) cursor: (u64, u64),
    /// What to call the account, if its name is pinned to another.
    pub(crate) alias: Option<String>,
    /// Fetches in a row that brought nothing, and when the next may leave.
    pub(crate) fruitless: u32,
    pub(crate) rest_until_ms: u64,
    /// Lost facts that the cluster would not take back. It may once the account has changed.
    pub(crate) refused: BTreeSet<FactId>,
}

impl Contacts {
    pub(crate) fn next_wake_ms(&self) -> Option<u64> {
        self.wake_ms
    }

    /// An account's journal, if it is loaded and has its first fact.
    pub(crate) fn journal(&self, account: &AccountId) -> Option<&Journal> {
        self.known.get(account).map(|known| &*known.journal).filter(|journal| !journal.is_empty())
    }

    pub(crate) fn was_refused(&self, account: &AccountId, fact: &FactId) -> bool {
        self.known.get(account).is_some_and(|known| known.refused.contains(fact))
    }

    pub(crate) fn is_fetching(&self, account: AccountId) -> bool {
        self.open.contains_key(&Lookup::Facts(account))
    }

    pub(crate) fn ask(&mut self, at_ms: u64, lookup: Lookup) {
        if let Entry::Vacant(open) = self.open.entry(lookup.clone()) {
            open.insert(0);
            self.queue.insert((at_ms, lookup));
        }
    }
}

/// Sixty digits, thirty from each account's id, in an order that both sides share.
pub(crate) fn safety_number(a: AccountId, b: AccountId) -> String {
    let ids = [a.min(b).0, a.max(b).0];
    let chunks = ids.iter().flat_map(|id| id.chunks_exact(5));
    let number = |chunk: &[u8]| chunk.iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte));
    chunks.map(|chunk| format!("{:05}", number(chunk) % 100_000)).collect::<Vec<_>>().join(" ")
}

/// A name as the cluster knows it: without its `@`, spaces around it, or capitals.
pub(crate) fn canonical_name(typed: &str) -> Result<String, Error> {
    let name = typed.trim().trim_start_matches('@').to_ascii_lowercase();
    if is_valid_name(&name) { Ok(name) } else { Err(Error::invalid(Invalid::BadName)) }
}
