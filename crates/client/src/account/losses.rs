//! What this device holds of its account that the store has lost, or the reverse.

use std::collections::BTreeSet;

use lanternpost_identity::{AccountId, FactId, FactSecrets, FullFact, Journal, OwnSecrets};

use crate::Ctx;
use crate::storage::{Key, Table};

/// The sign-up of version 0.2.0 kept none of the seals, so a home that ran nothing else has none to give.
pub(super) fn first_fact(cx: &Ctx, journal: &Journal) -> Option<FullFact> {
    let id = journal.ids().next()?;
    cx.db.get(&whole_key(id)).or_else(|| {
        let fact = journal.fact(&cx.db, id).filter(|_| journal.len() == 1)?;
        Some(FullFact { fact, secrets: FactSecrets::default() })
    })
}

/// Whether the account has returned with no seal for its shares. A rotation gives them one.
pub(super) fn is_unsealed(cx: &Ctx, journal: &Journal) -> bool {
    journal.len() == 1 && first_fact(cx, journal).is_some_and(|it| it.secrets.are_missing())
}

/// Version 0.2.0 gave no receipts, and version 0.3.0 fetched only that of the first fact again.
pub(super) fn lacks_receipts(cx: &Ctx, account: AccountId) -> bool {
    cx.journal(&account).is_some_and(|it| it.ids().take(2).any(|fact| !cx.has_receipt(fact)))
}

pub(super) fn must_refill(cx: &Ctx) -> bool {
    cx.db.get(&Table::Refill.key()) == Some(true)
}

/// The replacement of the shares that is in force, if the cluster may lack it or its secrets.
pub(super) fn lost_replacement(cx: &Ctx, journal: &Journal) -> Option<FactId> {
    let replacement = journal.recovery_grant().filter(|grant| grant.0 != journal.account().0)?;
    let is_lost =
        journal.len() as u64 > cx.fact_cursor(journal.account()) && !cx.is_seen_in_era(replacement);
    (is_lost || must_refill(cx)).then_some(replacement)
}

pub(super) fn is_bare(secrets: &OwnSecrets) -> bool {
    secrets.seals_hash == FactSecrets::default().seals_hash()
}

/// The facts whose secrets this device was not given.
pub(super) fn lacking(cx: &Ctx) -> BTreeSet<FactId> {
    cx.db.get(&Table::BareFacts.key()).unwrap_or_default()
}

/// Notes which of `secrets` are still to come.
pub(super) fn note(cx: &mut Ctx, secrets: &[(FactId, OwnSecrets)]) {
    let before = lacking(cx);
    let mut after = before.clone();
    for (id, own) in secrets {
        _ = if is_bare(own) { after.insert(*id) } else { after.remove(id) };
    }
    if after != before {
        cx.db.put(Table::BareFacts.key(), &after);
    }
}

/// Where a fact is kept whole, if this device wrote it or was given all its seals.
pub(super) fn whole_key(fact: lanternpost_identity::FactId) -> Key {
    Table::WholeFacts.key().bytes(&fact.0)
}
