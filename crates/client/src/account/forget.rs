//! Giving up lost facts that the cluster refuses, if the account does not need them (S8).

use lanternpost_identity::{Change, Fact, Journal, MemoryKv};

use super::flow::Env;

/// Goes on from the cluster's facts, as a rebuilt device would, if that lets no key back in. The lost
/// ones are removals whose only effect is to void a policy, or policies that a later one outranks.
pub(super) fn needless_facts(env: &mut Env<'_>) {
    let Ok(journal) = env.journal() else { return };
    if !env.own.holds_lost_facts(env.cx) || !env.own.has_all_secrets(env.cx) {
        return;
    }
    let (account, db) = (journal.account(), &env.cx.db);
    let (kept, lost): (Vec<_>, Vec<_>) = journal.ids().partition(|id| env.cx.is_seen_in_era(*id));
    let lost = Vec::from_iter(lost.iter().filter_map(|id| journal.fact(db, *id)));
    let only_removes = |fact: &Fact| {
        only_rotates(fact) || fact.change().is_some_and(|it| !it.removed().is_empty())
    };
    let only_sets_policy = |fact: &Fact| only_rotates(fact) || is_old_policy(fact);
    let are_removals = lost.iter().all(only_removes);
    if kept.len() as u64 != env.cx.fact_cursor(account)
        || !are_removals && !lost.iter().all(only_sets_policy)
    {
        return;
    }
    let facts = Vec::from_iter(kept.iter().filter_map(|id| journal.fact(db, *id)));
    let mut rest = Journal::new(account);
    rest.insert(&mut MemoryKv::new(), facts.clone());
    let is_needless = match are_removals {
        true => rest.policy() != journal.policy(),
        // Such a policy outranks any that names no restore (J5).
        false => rest.policy() == journal.policy() && rest.restored_ms() > 0,
    };
    if rest.len() == kept.len()
        && (rest.members(), rest.recovery_key()) == (journal.members(), journal.recovery_key())
        && is_needless
    {
        env.cx.replace_journal(account, facts);
        env.own.on_journal_shortened(env.cx, rest.len());
    }
}

fn only_rotates(fact: &Fact) -> bool {
    fact.change() == Some(&Change::EpochRotated)
}

/// Whether it sets a policy, keeps the shares, and names no restore.
fn is_old_policy(fact: &Fact) -> bool {
    matches!(fact.change(), Some(Change::PolicyChanged { recovery: None, .. }))
        && fact.restored_ms() == 0
}
