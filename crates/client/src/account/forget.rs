//! Giving up a lost removal that the cluster refuses because all that it would do is void a policy (S8).

use lanternpost_identity::{Change, Fact, Journal, MemoryKv};

use super::flow::Env;

/// Goes on from the cluster's facts, as a rebuilt device would, if that lets no key back in.
pub(super) fn needless_removals(env: &mut Env<'_>) {
    let Ok(journal) = env.journal() else { return };
    if !env.own.holds_lost_facts(env.cx) || !env.own.has_all_secrets(env.cx) {
        return;
    }
    let (account, db) = (journal.account(), &env.cx.db);
    let (kept, lost): (Vec<_>, Vec<_>) = journal.ids().partition(|id| env.cx.is_seen_in_era(*id));
    let grants_nothing = |fact: Fact| {
        fact.change().is_some_and(|it| *it == Change::EpochRotated || !it.removed().is_empty())
    };
    if kept.len() as u64 != env.cx.fact_cursor(account)
        || !lost.iter().all(|id| journal.fact(db, *id).is_some_and(grants_nothing))
    {
        return;
    }
    let facts = Vec::from_iter(kept.iter().filter_map(|id| journal.fact(db, *id)));
    let mut rest = Journal::new(account);
    rest.insert(&mut MemoryKv::new(), facts.clone());
    if rest.len() == kept.len()
        && (rest.members(), rest.recovery_key()) == (journal.members(), journal.recovery_key())
        && rest.policy() != journal.policy()
    {
        env.cx.replace_journal(account, facts);
        env.own.on_journal_shortened(env.cx, rest.len());
    }
}
