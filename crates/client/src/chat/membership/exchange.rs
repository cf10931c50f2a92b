//! Fetching a group's facts, and giving back those that the store has lost (D7).

use std::collections::BTreeSet;

use lanternpost_crypto::Hash;
use lanternpost_group::{Fact, FactId, Invalid};
use lanternpost_identity::AccountId;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::limits::MAX_RETURNED_CHAIN_ENDS;
use lanternpost_wire::{
    Answer, Body, Entry, FactCursor, Failure, GroupFacts, HeldBar, HeldFact, Origin, Request,
    Stored,
};

use super::bars::{self, Bars};
use super::view::GroupView;
use super::{MemberState, credentials, pages};
use crate::chat::calls;

use crate::calls::Purpose;
use crate::chat::common::tables::Table;
use crate::chat::common::timing::{Alarm, Retry};
use crate::chat::log::Log;
use crate::storage::Db;
use crate::{Ctx, Error, Lost};

const MAX_RETRY_MS: u64 = 1_000;
/// The longest pause before facts that the store has not taken are offered again.
const MAX_REST_MS: u64 = 10 * 60 * 1000;
/// The first such pause is about a second.
const FIRST_REST_DOUBLINGS: u32 = 7;
/// How long lost facts wait for their signers' accounts to be mended.
const SIGNERS_PATIENCE_MS: u64 = 2_000;
const SIGNERS_POLL_MS: u64 = 10;

#[derive(Default)]
pub struct Exchange {
    is_due: bool,
    pub(super) is_asking: bool,
    pub(super) retry: Retry,
    pub(super) bars: Bars,
    /// The latest entry that tells of facts which have not been asked for, and its heads.
    cue: Option<(u64, Vec<FactId>)>,
    /// The entries that have been cues since a fact last came. Reading one again asks nothing.
    cued: BTreeSet<u64>,
    pub(super) incoming: Option<Incoming>,
    /// What is left to give back, parents first.
    lost: Vec<HeldFact>,
    /// The chain ends that are left to give back, once those facts have gone.
    lost_chain_ends: Vec<Entry>,
    /// The accounts that signed those facts, and until when the offer waits for them.
    signers: (BTreeSet<AccountId>, u64),
    /// Whether that has just been done, so that the next list is the store's answer.
    has_offered: bool,
    /// Whether the store has agreed to the last offer.
    is_accepted: bool,
    /// Set while the store does not list facts that it has been offered.
    rest: Option<Retry>,
    /// Whether facts may have come back after a loss, so that the key may need bringing up to date.
    pub wants_key: bool,
    /// Whether this account seemed to lack a seat. It may only have read its facts ahead of its record.
    pub(super) wants_seat: bool,
    /// Whether facts that were held have been listed anew, so that their chain ends may be lost.
    pub wants_chain_ends: bool,
    /// The latest generation whose record has been searched for a title, and that title.
    pub(super) title_sought: Option<(u64, Hash)>,
    /// What was wrong with the store's last list.
    pub fault: Option<Error>,
}

/// Pages of the store's list whose signatures are good. Nothing else of them is checked yet.
#[derive(Default)]
pub(super) struct Incoming {
    pub from_start: bool,
    pub facts: Vec<(Fact, HeldFact)>,
    pub next: FactCursor,
    pub is_complete: bool,
    /// Whether any of them is kept in [`pages`].
    pub is_long: bool,
}

impl Exchange {
    /// A signer's own facts go back first where they can, since credentials don't show that it is still in.
    fn awaits_signers(&mut self, cx: &Ctx) -> bool {
        let (accounts, until_ms) = &mut self.signers;
        accounts.retain(|&it| {
            cx.now_ms < *until_ms
                && (cx.contacts.is_fetching(it) || cx.next_lost_fact(it).is_some())
        });
        !accounts.is_empty()
    }

    /// How many cuts go back with the next `count` facts. The store takes none ahead of its fact.
    fn chain_ends_with(&self, count: usize) -> usize {
        if count == self.lost.len() {
            self.lost_chain_ends.len().min(MAX_RETURNED_CHAIN_ENDS)
        } else {
            0
        }
    }

    pub fn is_idle(&self) -> bool {
        !self.is_due && !self.is_asking && self.incoming.is_none() && self.rest.is_none()
    }
}

impl MemberState {
    /// Takes the answer to giving the last lost bar back. If it is in force again, the next list has it.
    pub fn on_bar_returned(&mut self, cx: &mut Ctx, answer: Result<Answer, Lost>) {
        let it = &mut self.exchange;
        it.is_asking = false;
        let is_over = match &answer {
            Err(Lost::Failed(Failure::Unwritten(barred))) => !barred.members.is_empty(),
            answer => answer.is_ok() || calls::denial(answer).is_some(),
        };
        if !is_over {
            return it.retry.back_off(cx, 1, MAX_RETRY_MS);
        }
        let (returned, mut all) = (it.bars.lost.pop(), bars::load(&cx.db, self.chat));
        all.retain(|bar| Some(bar) != returned.as_ref());
        self.save_bars(&mut cx.db, all);
    }

    /// Whether nothing may be sent or verified until facts have been exchanged.
    pub fn is_behind(&self) -> bool {
        self.roster.view.as_ref().is_some_and(|view| view.is_behind)
    }

    /// Whether this device is to see to the key, now that the records are read. It says so once.
    pub fn takes_up_key(&mut self, me: &AccountId) -> bool {
        let lacks_seat =
            std::mem::take(&mut self.exchange.wants_seat) && self.roster.awaits_seat(me);
        std::mem::take(&mut self.exchange.wants_key) || lacks_seat
    }

    /// Takes the heads that an entry names, which may call for a fetch.
    pub fn cue(&mut self, stored: &Stored) {
        let (seq, heads) = (stored.seq, stored.entry.body.heads());
        if stored.entry.is_bar_marker() && self.roster.origin != Some(Origin::Direct) {
            if self.exchange.cued.insert(seq) {
                self.fall_behind();
            }
            return;
        }
        let is_known = heads.is_empty()
            || self.roster.origin == Some(Origin::Direct)
            || self.roster.view.as_ref().is_some_and(|it| it.listing.covers(seq, heads));
        if !is_known && self.exchange.cued.insert(seq) {
            self.exchange.cue = self.exchange.cue.take().max(Some((seq, heads.to_vec())));
            self.view_mut().is_behind = true;
        }
    }

    /// The store has other facts than it has listed, or may have.
    pub fn fall_behind(&mut self) {
        (self.exchange.is_due, self.exchange.has_offered) = (true, false);
        self.view_mut().is_behind = true;
    }

    /// As [`fall_behind`](Self::fall_behind), if the store may have lost facts although its log
    /// stands up to `seq`.
    pub fn suspect_loss(&mut self, seq: u64) {
        let is_beyond = |view: &GroupView| !view.is_listed() || view.listing.last_seq > seq;
        if self.roster.facts().is_some_and(is_beyond)
            || self.is_behind()
            || self.exchange.bars.are_held
        {
            self.fall_behind();
        }
    }

    /// The store has said that this account is not in the group. If the facts held say otherwise, one
    /// side lacks some, so this has them exchanged and returns true.
    pub fn disputes_absence(&mut self, me: &AccountId) -> bool {
        let is_in = self.roster.facts().is_some_and(|view| view.state.is_member(me));
        if is_in {
            self.fall_behind();
        }
        is_in
    }

    /// Whether the store may lack facts that this device holds.
    pub fn has_unreturned(&self) -> bool {
        let (it, is_in) =
            (&self.exchange, self.roster.facts().is_some_and(|it| it.listing.is_in()));
        self.is_behind() || it.rest.is_some() && (is_in || !it.is_accepted)
    }

    /// Asks for the store's list again, and holds nothing up for it.
    pub fn recheck(&mut self) {
        self.exchange.is_due |= self.roster.view.is_some() && self.exchange.lost.is_empty();
    }

    /// Keeps a chain end that names a fact, since that fact may need it after a loss.
    pub fn keep_chain_end(&self, db: &mut Db, cut: &Entry) {
        if let (Body::ChainEnd { device, last_fact: Some(_), .. }, None) =
            (&cut.body, &cut.original)
        {
            let key = Table::NamingChainEnds.of(self.chat).bytes(&cut.device.0).bytes(&device.0);
            db.put(key, &Tagged(cut));
        }
    }

    /// Facts that were held have been listed anew, so the chain ends that named them may be lost.
    pub(super) fn plan_chain_ends(&mut self, db: &Db) {
        let kept = Table::NamingChainEnds.all_of(db, self.chat).into_iter();
        self.exchange.lost_chain_ends = kept.map(|Tagged(cut)| cut).collect();
        self.exchange.wants_chain_ends = true;
    }

    /// Makes the next call, if one is due.
    pub fn exchange_facts(&mut self, cx: &mut Ctx, log: &Log, alarm: &mut Alarm) {
        let (Some(view), it) = (&self.roster.view, &mut self.exchange) else { return };
        let has_page_due = it.incoming.as_ref().map(|incoming| !incoming.is_complete);
        let is_due = it.is_due
            || has_page_due.unwrap_or_else(|| {
                view.is_behind || it.rest.is_some_and(|rest| alarm.is_due(cx, rest.due_ms))
            });
        if !is_due || it.is_asking || !alarm.is_due(cx, it.retry.due_ms) {
            return;
        }
        if !it.lost.is_empty() && it.awaits_signers(cx) {
            return alarm.set(cx.now_ms + SIGNERS_POLL_MS);
        }
        it.is_asking = true;
        if std::mem::take(&mut it.is_due) {
            it.lost.clear();
            it.bars.lost.clear();
        }
        let chat = self.chat;
        if it.lost.is_empty() && it.lost_chain_ends.is_empty() {
            if let Some(HeldBar { facts, seats }) = it.bars.lost.last().cloned() {
                let request =
                    Request::ReturnFacts { chat, facts, cuts: Vec::new(), seats: Some(seats) };
                return calls::call(cx, log, Purpose::ReturnBar, request);
            }
            it.cue = None;
            it.incoming.iter_mut().for_each(|incoming| incoming.is_complete = false);
            while let Some(page) = pages::after(&cx.db, chat, self.next_place()) {
                self.take_page(cx, page);
            }
            let request = Request::GroupFacts { chat, after: self.next_place(), bytes: None };
            return calls::call(cx, log, Purpose::GroupFacts, request);
        }
        let kept = self.held.as_ref().map(|held| held.credentials()).unwrap_or_default();
        let facts = credentials::next_offer(cx, &it.lost, kept);
        let cuts =
            it.lost_chain_ends.iter().take(it.chain_ends_with(facts.len())).cloned().collect();
        cx.db.put(Table::OwedRecords.of(chat), &());
        let purpose = Purpose::ReturnFacts(facts.len());
        calls::call(cx, log, purpose, Request::ReturnFacts { chat, facts, cuts, seats: None });
    }

    /// The place after which the store's list is to go on.
    fn next_place(&self) -> FactCursor {
        let listed = || self.roster.view.as_ref().map(|view| view.listing.cursor);
        self.exchange.incoming.as_ref().map(|it| it.next).or_else(listed).unwrap_or_default()
    }

    pub fn on_facts(&mut self, cx: &mut Ctx, answer: Result<Answer, Lost>) {
        self.exchange.is_asking = false;
        let page = match answer {
            Ok(Answer::GroupFacts(page)) => page,
            _ if calls::is_absent(&answer) => GroupFacts { from_start: true, ..<_>::default() },
            _ => {
                self.exchange.is_due = true;
                return self.exchange.retry.back_off(cx, 1, MAX_RETRY_MS);
            }
        };
        if page.from_start && self.exchange.incoming.as_ref().is_some_and(|it| it.is_long) {
            pages::forget(&mut cx.db, self.chat);
        }
        pages::keep(&mut cx.db, self.chat, self.next_place(), &page);
        self.take_page(cx, page);
    }

    fn take_page(&mut self, cx: &mut Ctx, page: GroupFacts) {
        let encoded = page.facts.iter().map(|it| it.bytes.clone()).collect();
        let facts = match Fact::verify_all(encoded, &cx.config.operator_key, &mut cx.rng) {
            Ok(facts) => facts,
            Err(invalid) => return self.reject_list(cx, invalid),
        };
        let earlier = self.exchange.incoming.take().filter(|_| !page.from_start);
        let listed = self.roster.view.as_ref().filter(|_| !page.from_start);
        let next = listed.map(|view| view.listing.cursor).unwrap_or_default();
        let mut incoming = earlier.unwrap_or(Incoming {
            from_start: page.from_start,
            next,
            ..Incoming::default()
        });
        incoming.is_complete = !page.more || facts.is_empty();
        incoming.is_long |= !incoming.is_complete;
        for (fact, held) in facts.into_iter().zip(page.facts) {
            // The store's own cursor could cover facts that it has left out.
            incoming.next = incoming.next.after(fact.id(), held.seq);
            incoming.facts.push((fact, held));
        }
        if self.exchange.incoming.insert(incoming).is_complete {
            self.take_bars(&mut cx.db, page.bars.unwrap_or_default());
        }
    }

    /// Takes the answer to giving `count` facts back.
    pub fn on_returned(&mut self, cx: &mut Ctx, count: usize, answer: Result<Answer, Lost>) {
        let it = &mut self.exchange;
        it.is_asking = false;
        it.is_accepted = answer.is_ok();
        if answer.is_ok() {
            it.lost_chain_ends.drain(..it.chain_ends_with(count));
            it.lost.drain(..count);
            it.wants_key = true;
        } else if calls::denial(&answer).is_some() {
            (it.lost, it.lost_chain_ends) = Default::default();
        } else {
            return it.retry.back_off(cx, 1, MAX_RETRY_MS);
        }
        it.has_offered = (count > 0 || it.has_offered) && it.lost.is_empty() && !it.is_due;
    }

    /// Drops a list that no honest store would give. It may hide a departure, so nothing is sent.
    pub(super) fn reject_list(&mut self, cx: &mut Ctx, invalid: Invalid) {
        let it = &mut self.exchange;
        it.fault = Some(match invalid {
            Invalid::Unsupported => Error::Upgrade,
            _ => Error::refused(format!("the cluster's record of this group is wrong: {invalid}")),
        });
        it.incoming = None;
        pages::forget(&mut cx.db, self.chat);
        it.retry.back_off(cx, 1, MAX_RETRY_MS);
        self.view_mut().is_behind = true;
    }

    /// The store's list has been taken to its end. Plans to give back what it lacks.
    pub(super) fn end_fetch(&mut self, cx: &mut Ctx, has_grown: bool) {
        let (me, key) = (cx.me().account, Table::Unreturned.of(self.chat));
        let lost = match self.roster.facts().is_some_and(|view| !view.is_listed()) {
            true => self.held(&cx.db).map(|(held, view)| held.unlisted(&view.listing)),
            false => None,
        };
        let (view, it) = (self.roster.view.get_or_insert_default(), &mut self.exchange);
        let (was_resting, has_offered) = (it.rest.is_some(), std::mem::take(&mut it.has_offered));
        match lost {
            Some(lost) if !has_offered => {
                // Others must be able to check the signers, whose own facts may be lost too.
                let facts = lost.iter().filter_map(|it| Fact::from_trusted(it.bytes.clone()).ok());
                let authors = facts.filter_map(|fact| fact.author()).filter(|it| *it != me);
                it.signers = (authors.collect(), cx.now_ms + SIGNERS_PATIENCE_MS);
                it.signers.0.iter().for_each(|&it| cx.want_facts(it));
                it.lost = lost;
            }
            // A past member is not told whether they have been taken, or lost again.
            Some(_) => {
                self.news.is_refused |= !was_resting && (!it.is_accepted || view.listing.is_in());
                let rest = it.rest.get_or_insert(Retry { tries: FIRST_REST_DOUBLINGS, due_ms: 0 });
                rest.back_off(cx, 0, MAX_REST_MS);
                cx.db.put(key, &());
            }
            _ if was_resting => {
                it.rest = None;
                cx.db.delete(key);
            }
            _ => {}
        }
        if has_grown {
            it.cued.retain(|seq| *seq > view.listing.last_seq);
        }
        it.cue.take_if(|(seq, heads)| view.listing.covers(*seq, heads));
        (it.retry, it.fault) = (Retry::default(), None);
        view.is_behind = view.is_behind && it.is_due
            || it.cue.is_some()
            || !it.lost.is_empty()
            || !it.lost_chain_ends.is_empty()
            || !it.bars.lost.is_empty();
        it.wants_seat |= has_grown && self.roster.awaits_seat(&me);
    }

    /// Takes up offering the facts that the store did not take in an earlier sender session.
    pub(super) fn resume_exchange(&mut self, cx: &Ctx) {
        self.exchange.wants_key |= cx.db.get::<()>(&Table::OwedRecords.of(self.chat)).is_some();
        self.exchange.bars.are_held = !bars::load(&cx.db, self.chat).is_empty();
        if cx.db.get::<()>(&Table::Unreturned.of(self.chat)).is_some() {
            self.exchange.rest = Some(Retry { tries: FIRST_REST_DOUBLINGS, due_ms: 0 });
        }
    }
}
