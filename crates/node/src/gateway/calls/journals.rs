//! Contacts' journals that were fetched a moment ago.
//!
//! An account's first message to a large group makes all of the group's devices ask for its facts
//! at once. Any replica may answer that, however old, so one answer can serve them all. A device
//! that finds a fact missing asks for the rest, and that question is never shared.

use std::collections::{BTreeMap, VecDeque};

use lanternpost_identity::AccountId;
use lanternpost_store::{Outcome, Query};
use lanternpost_wire::EncodedFacts;

use super::{Caller, Waiter};
use crate::gateway::{
    Context, Gateway,
    plan::{Step, StepResult},
    router::Freshness,
};

const KEEP_MS: u64 = 500;
/// About 3 KB each.
const MAX_KEPT_FACTS: usize = 4096;
/// A kept page is answered at once, so no lane bounds how many copies of it a burst of calls makes.
const MAX_KEPT_PAGE_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Journals {
    /// Who waits for each fetch that is under way.
    waiting: BTreeMap<AccountId, Vec<Caller>>,
    kept: BTreeMap<AccountId, EncodedFacts>,
    /// When each was fetched, oldest first.
    ages: VecDeque<(u64, AccountId)>,
    kept_facts: usize,
}

impl Journals {
    fn trim(&mut self, now_ms: u64) {
        while let Some(&(fetched_ms, account)) = self.ages.front()
            && (fetched_ms + KEEP_MS <= now_ms || self.kept_facts > MAX_KEPT_FACTS)
        {
            self.ages.pop_front();
            self.kept_facts -= self.kept.remove(&account).map_or(0, |page| page.facts.len());
        }
    }
}

impl Gateway {
    /// Answers with the first page of another account's facts.
    pub(super) fn share_journal(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        account: AccountId,
        shards: u16,
    ) {
        self.journals.trim(cx.now_ms);
        if let Some(page) = self.journals.kept.get(&account).cloned() {
            return self.answer_with_facts(cx, caller, &page, false);
        }
        if let Some(waiting) = self.journals.waiting.get_mut(&account) {
            return waiting.push(caller);
        }
        self.journals.waiting.insert(account, vec![caller]);
        let step = Step::Ask(Query::Facts { account, after: 0, own: false }, Freshness::Any);
        self.route(cx, step.task(shards), Waiter::Journal(account));
    }

    pub(super) fn journal_fetched(
        &mut self,
        cx: &mut Context,
        account: AccountId,
        result: StepResult,
        current: bool,
    ) {
        let callers = self.journals.waiting.remove(&account).unwrap_or_default();
        if let Ok(Outcome::Facts(page)) = &result
            && !page.facts.is_empty()
            && page.facts.iter().map(|(_, fact)| fact.len()).sum::<usize>() <= MAX_KEPT_PAGE_BYTES
        {
            let journals = &mut self.journals;
            journals.kept.insert(account, page.clone());
            journals.ages.push_back((cx.now_ms, account));
            journals.kept_facts += page.facts.len();
            journals.trim(cx.now_ms);
        }
        // The others may have asked after the barrier.
        for (nth, &caller) in callers.iter().enumerate() {
            self.call_done(cx, caller, result.clone(), current && nth == 0);
        }
    }
}
