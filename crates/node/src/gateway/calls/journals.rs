//! Contacts' journals that were fetched a moment ago.
//!
//! An account's first message to a large group makes all of the group's devices ask for its facts
//! at once. Any replica may answer that, however old, so one answer can serve them all. A device
//! that finds a fact missing asks for the rest, and that question is never shared.
//!
//! A device that returns to such a group asks for hundreds of journals at once. They are fetched a
//! few at a time, so that other people's messages pass between them.

use std::collections::{BTreeMap, VecDeque};

use lanternpost_identity::AccountId;
use lanternpost_store::{Outcome, Query};
use lanternpost_wire::EncodedFacts;

use super::{Caller, Waiter};
use crate::{
    ConnId,
    gateway::{
        Context, Gateway,
        plan::{Step, StepResult},
        router::Freshness,
    },
};

const KEEP_MS: u64 = 500;
/// About 3 KB each.
const MAX_KEPT_FACTS: usize = 4096;
const FETCHES_PER_CONNECTION: usize = 8;

#[derive(Default)]
pub(crate) struct Journals {
    /// Who waits for each fetch that is under way.
    waiting: BTreeMap<AccountId, Vec<Caller>>,
    kept: BTreeMap<AccountId, EncodedFacts>,
    /// When each was fetched, oldest first.
    ages: VecDeque<(u64, AccountId)>,
    kept_facts: usize,
    askers: BTreeMap<ConnId, Asker>,
}

/// A connection that has begun fetches which have yet to end.
#[derive(Default)]
struct Asker {
    fetches: usize,
    line: VecDeque<(Caller, AccountId)>,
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
        let asker = self.journals.askers.entry(caller.conn).or_default();
        if asker.fetches == FETCHES_PER_CONNECTION {
            return asker.line.push_back((caller, account));
        }
        asker.fetches += 1;
        self.journals.waiting.insert(account, vec![caller]);
        let step = Step::Ask(Query::Facts { account, after: 0, own: false }, Freshness::Any);
        self.route(cx, step.task(shards), Waiter::Journal(account));
    }

    /// Gives the place of a fetch that has ended to what its connection has in line.
    fn fetch_next_for(&mut self, cx: &mut Context, conn: ConnId) {
        self.journals.askers.entry(conn).and_modify(|asker| asker.fetches -= 1);
        while let Some(asker) = self.journals.askers.get_mut(&conn)
            && asker.fetches < FETCHES_PER_CONNECTION
            && let Some((caller, account)) = asker.line.pop_front()
        {
            match cx.cluster.shards() {
                _ if !self.sessions.by_conn.contains_key(&conn) => {}
                Ok(shards) => self.share_journal(cx, caller, account, shards),
                Err(failure) => self.answer(cx, caller, Err(failure)),
            }
        }
        if self.journals.askers.get(&conn).is_some_and(|asker| asker.fetches == 0) {
            self.journals.askers.remove(&conn);
        }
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
        if let Some(first) = callers.first() {
            self.fetch_next_for(cx, first.conn);
        }
    }
}
