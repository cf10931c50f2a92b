//! Fetches each page of a contact's journal once, for all the devices that want it at the same time.
//!
//! An account's first message to a large group makes all of the group's devices ask for its facts.
//! Any replica may answer that, however old, so the answer is kept for a moment. A device that finds
//! a fact missing asks for the rest, and shares only a fetch that begins after it has asked.

use std::collections::{BTreeMap, VecDeque};

use lanternpost_identity::AccountId;
use lanternpost_store::{Outcome, Query};
use lanternpost_wire::Outage;

use super::{Caller, Waiter};
use crate::gateway::{
    Context, Gateway,
    plan::{Step, StepResult},
    receipt,
    router::Freshness,
};
use crate::outage::unavailable;
use crate::shared_frame::{SharedMemory, Template, is_crowd};

const KEEP_MS: u64 = 500;

/// Whose facts, and after how many.
pub(super) type PageId = (AccountId, u64);

struct Fetch {
    callers: Vec<Caller>,
    /// Those who have asked too late for it.
    next: Vec<Caller>,
}

struct Kept {
    answer: Template,
    fetched_ms: u64,
    /// How often it has been asked for.
    copies: usize,
}

pub(crate) struct Journals {
    memory: SharedMemory,
    fetches: BTreeMap<PageId, Fetch>,
    kept: BTreeMap<PageId, Kept>,
    /// When each is next looked at, soonest first.
    reviews: VecDeque<(u64, PageId)>,
    kept_bytes: usize,
}

impl Journals {
    pub fn new(memory: SharedMemory) -> Self {
        let (fetches, kept, reviews, kept_bytes) = Default::default();
        Self { memory, fetches, kept, reviews, kept_bytes }
    }

    /// A page that is still on its way to devices stays, so that the next fetch adds no second copy of it.
    pub fn trim(&mut self, now_ms: u64) {
        for _ in 0..self.reviews.len() {
            let is_over = self.kept_bytes > self.memory.cache_bytes();
            let Some((_, id)) = self.reviews.pop_front_if(|it| it.0 <= now_ms || is_over) else {
                return;
            };
            if self.kept.get(&id).is_some_and(|it| it.answer.is_in_use()) {
                self.reviews.push_back((now_ms + KEEP_MS, id));
            } else {
                self.kept_bytes -= self.kept.remove(&id).map_or(0, |it| it.answer.frame().len());
            }
        }
    }

    fn keep(&mut self, now_ms: u64, id: PageId, frame: bytes::Bytes) {
        self.trim(now_ms);
        if let Some(same) = self.kept.get_mut(&id).filter(|it| *it.answer.frame() == frame) {
            same.fetched_ms = now_ms;
            return;
        }
        self.kept_bytes += frame.len();
        let new = Kept { answer: self.memory.answer(frame), fetched_ms: now_ms, copies: 0 };
        match self.kept.insert(id, new) {
            Some(old) => self.kept_bytes -= old.answer.frame().len(),
            None => self.reviews.push_back((now_ms + KEEP_MS, id)),
        }
    }
}

impl Gateway {
    /// Answers with a page of another account's facts.
    pub(super) fn share_journal(&mut self, cx: &mut Context, caller: Caller, id: PageId) {
        let (Journals { kept, fetches, .. }, is_first_page) = (&mut self.journals, id.1 == 0);
        if is_first_page && kept.get(&id).is_some_and(|it| cx.now_ms < it.fetched_ms + KEEP_MS) {
            return self.answer_with_kept(cx, caller, id);
        }
        match fetches.get_mut(&id) {
            Some(fetch) if is_first_page => fetch.callers.push(caller),
            Some(fetch) => fetch.next.push(caller),
            None => self.fetch_journal(cx, id, vec![caller]),
        }
    }

    fn fetch_journal(
        &mut self,
        cx: &mut Context,
        id @ (account, after): PageId,
        callers: Vec<Caller>,
    ) {
        self.journals.fetches.insert(id, Fetch { callers, next: Vec::new() });
        let freshness = if after == 0 { Freshness::Any } else { Freshness::BestEffort };
        let step = Step::Ask(Query::Facts { account, after, own: false }, freshness);
        match cx.cluster.shards() {
            Ok(shards) => self.router.route(cx, step.task(shards), Waiter::Journal(id)),
            Err(failure) => self.journal_fetched(cx, id, Err(failure), false),
        }
    }

    pub(super) fn journal_fetched(
        &mut self,
        cx: &mut Context,
        id @ (_, after): PageId,
        result: StepResult,
        current: bool,
    ) {
        let Some(Fetch { callers, mut next }) = self.journals.fetches.remove(&id) else { return };
        let mut callers = callers.into_iter();
        // Whoever has joined the fetch of a first page may have asked after its barrier.
        let is_current_for_all = current && after > 0;
        if let Some(first) = callers.next() {
            self.call_done(cx, first, result.clone(), current);
        }
        match &result {
            Ok(Outcome::Facts(page))
                if callers.len() > 0 && after > 0 || after == 0 && !page.facts.is_empty() =>
            {
                let receipts = receipt::for_page(&cx.config.receipt_key, page, None);
                self.journals.keep(cx.now_ms, id, page.frame(0, receipts, is_current_for_all));
                callers.for_each(|caller| self.answer_with_kept(cx, caller, id));
            }
            _ => callers.for_each(|it| self.call_done(cx, it, result.clone(), is_current_for_all)),
        }
        // A shard that is out of reach must not cost them a second wait.
        if matches!(result, Err(lanternpost_wire::Failure::Unavailable { .. })) {
            next.drain(..).for_each(|caller| self.call_done(cx, caller, result.clone(), false));
        }
        if !next.is_empty() {
            self.fetch_journal(cx, id, next);
        }
    }

    fn answer_with_kept(&mut self, cx: &mut Context, caller: Caller, id: PageId) {
        let Journals { kept, memory, .. } = &mut self.journals;
        let Some(kept) = kept.get_mut(&id) else { unreachable!("its caller has just seen it") };
        kept.copies += 1;
        let frame = kept.answer.answering(caller.id);
        if !is_crowd(kept.copies, frame.bytes()) {
            self.answer_with_frame(cx, caller, frame.to_bytes());
        } else if memory.is_tight() {
            self.answer(cx, caller, Err(unavailable(Outage::Overloaded)));
        } else if self.end_call(cx, caller) {
            cx.send_shared(caller.conn, frame);
        }
    }
}
