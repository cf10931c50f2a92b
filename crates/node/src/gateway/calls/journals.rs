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
    Context,
    plan::{Step, StepResult},
    router::{Freshness, Router},
};

const KEEP_MS: u64 = 500;
/// About 3 KB each.
const MAX_KEPT_FACTS: usize = 4096;
/// A kept page is answered at once, so no queue bounds how many copies of it a burst of calls makes.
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

    /// The first page of another account's facts, if it is kept. Otherwise `caller` waits for a fetch.
    pub(super) fn get(
        &mut self,
        cx: &mut Context,
        router: &mut Router<Waiter>,
        caller: Caller,
        account: AccountId,
        shards: u16,
    ) -> Option<EncodedFacts> {
        self.trim(cx.now_ms);
        if let Some(page) = self.kept.get(&account) {
            return Some(page.clone());
        }
        let waiting = self.waiting.entry(account).or_default();
        waiting.push(caller);
        if waiting.len() == 1 {
            let step = Step::Ask(Query::Facts { account, after: 0, own: false }, Freshness::Any);
            router.route(cx, step.task(shards), Waiter::Journal(account));
        }
        None
    }

    /// Returns those who have waited for the fetch, beginning with the one that caused it.
    pub(super) fn fetched(
        &mut self,
        now_ms: u64,
        account: AccountId,
        result: &StepResult,
    ) -> Vec<Caller> {
        if let Ok(Outcome::Facts(page)) = result
            && !page.facts.is_empty()
            && page.facts.iter().map(|(_, fact)| fact.len()).sum::<usize>() <= MAX_KEPT_PAGE_BYTES
        {
            self.kept.insert(account, page.clone());
            self.ages.push_back((now_ms, account));
            self.kept_facts += page.facts.len();
            self.trim(now_ms);
        }
        self.waiting.remove(&account).unwrap_or_default()
    }
}
