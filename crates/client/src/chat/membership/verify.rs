//! Follows a conversation's key records in order, checking each (D1, D2).
//!
//! This sender sessions apart from the senders' chains, so that a gap in the chain of a record's author holds
//! back no one else.

use lanternpost_wire::{Body, Members, Origin, RosterEntry};

use super::MemberState;
use super::evidence::{Candidate, Evidence};
use super::legacy::ratify;
use crate::Ctx;
use crate::chat::chains::Chains;
use crate::chat::common::facts::{self, AuthorStatus, Safety};
use crate::chat::keys::generation::Generation;
use crate::chat::wait::Wait;

/// The facts of a conversation this small are fetched at once, so that no message waits for them.
const PREFETCH_ACCOUNTS: usize = 32;

impl MemberState {
    /// Verifies as many of the records at hand as it can, and says what stops it.
    pub fn verify(&mut self, cx: &mut Ctx, evidence: &mut Evidence<'_>) -> Result<(), Wait> {
        let before = self.roster.generation;
        let verdict = self.verify_all(cx, evidence);
        if self.roster.generation != before {
            prefetch_facts(cx, &self.roster.seats);
        }
        verdict
    }

    fn verify_all(&mut self, cx: &mut Ctx, evidence: &mut Evidence<'_>) -> Result<(), Wait> {
        // A group's first fact may rest on the records before it, and the later ones rest on facts.
        let verdict = self.verify_records(cx, evidence);
        if !self.is_behind() && self.exchange.is_idle() {
            return verdict;
        }
        match self.admit(cx, evidence) {
            Ok(()) => self.verify_records(cx, evidence),
            Err(wait) => Err(verdict.err().filter(|it| *it != Wait::GroupFacts).unwrap_or(wait)),
        }
    }

    fn verify_records(&mut self, cx: &mut Ctx, evidence: &mut Evidence<'_>) -> Result<(), Wait> {
        loop {
            let next =
                self.roster.verified_to().and_then(|it| Generation::after(&cx.db, self.chat, it));
            let next_seq = next.as_ref().map_or(u64::MAX, |(_, row)| row.seq);
            self.check_leavings(cx, evidence.chains, next_seq)?;
            let Some(next) = next else { return Ok(()) };
            self.verify_record(cx, evidence, next)?;
        }
    }

    /// Verifies the records that were left to the backfill. What stops that holds no new message back.
    pub fn verify_older(&mut self, cx: &mut Ctx, evidence: &mut Evidence<'_>) -> Result<(), Wait> {
        while let Some(older) = &self.roster.older
            && let Some(next) = Generation::after(&cx.db, self.chat, older.generation)
            && next.1.seq <= self.roster.deferred_to()
        {
            self.verify_record(cx, evidence, next)?;
        }
        Ok(())
    }

    /// Applies a record, or drops it.
    fn verify_record(
        &mut self,
        cx: &mut Ctx,
        evidence: &mut Evidence<'_>,
        (generation, row): (u64, Generation),
    ) -> Result<(), Wait> {
        let entry = evidence.keys.unverified(&cx.db, generation);
        if let Some(Body::Key(record)) = entry.as_ref().map(|it| &it.body) {
            if self.roster.generation == 0 {
                prefetch_facts(cx, &record.roster);
            }
            if self.is_authentic(cx, evidence.chains, generation, &row)? {
                self.apply(cx, evidence, Candidate { row: &row, record })?;
                evidence.keys.verified(&mut cx.db, generation);
                return Ok(());
            }
        }
        evidence.keys.reject(&mut cx.db, generation);
        Ok(())
    }

    /// Whether a member device wrote the record. One that it signed after its chain end stands only if
    /// another device has built on it.
    fn is_authentic(
        &self,
        cx: &mut Ctx,
        chains: &mut Chains,
        generation: u64,
        row: &Generation,
    ) -> Result<bool, Wait> {
        Ok(match row.author.status(cx) {
            AuthorStatus::Unknown => return Err(Wait::Facts(row.author.account)),
            AuthorStatus::Stranger => false,
            AuthorStatus::Member => true,
            AuthorStatus::Out => {
                !chains.is_past_chain_end(cx, &row.author, row.n)
                    || Generation::after(&cx.db, self.chat, generation)
                        .is_some_and(|(_, next)| next.author.device != row.author.device)
            }
        })
    }

    /// Moves the roster on to `record`, if it follows. If it does not, something before it is
    /// missing.
    fn apply(
        &mut self,
        cx: &mut Ctx,
        evidence: &mut Evidence<'_>,
        candidate @ Candidate { row, record }: Candidate<'_>,
    ) -> Result<(), Wait> {
        let me = cx.me().account;
        let joins = self.roster.is_absent_before(&me, row.seq);
        match record.origin {
            _ if row.seq <= self.roster.deferred_to() => {
                return self.apply_older(cx, evidence, candidate);
            }
            _ if row.seq <= self.roster.seq => return Err(Wait::Record),
            Origin::Direct => self.check_direct(candidate)?,
            _ if record.heads.is_empty() => self.check_old_record(cx, evidence, candidate)?,
            _ => {
                let is_next = record.generation == self.roster.generation + 1
                    || joins && evidence.log.has_control(row.seq - 1);
                self.check_by_facts(cx, evidence, candidate, is_next)?;
                self.view_mut().witness(cx, row.author, &record.heads);
                self.witness_last_facts(cx, row.author);
            }
        }
        let is_sound = row.author.status(cx) == AuthorStatus::Member;
        // This device builds on a change only after it has seen that the change counts.
        if joins || row.author.device == cx.me().device {
            self.roster.unratified.clear();
        }
        ratify(&mut self.roster, &row.author, is_sound, record);
        self.roster.advance(&me, row.seq, record);
        self.safe_with_own_facts = None;
        self.exchange.wants_seat |= self.roster.awaits_seat(&me);
        Ok(())
    }

    /// Stops unless `record` is the next of a one-to-one conversation, whose id names its members.
    fn check_direct(&self, Candidate { row, record }: Candidate<'_>) -> Result<(), Wait> {
        let before = self.roster.seated(row.seq);
        let is_next = record.generation == self.roster.generation + 1
            && Members::after_key(before.as_ref(), &self.chat, &row.author.account, record).is_ok();
        if is_next { Ok(()) } else { Err(Wait::Record) }
    }

    /// Stops unless `record` is the next that this account may read, and fits the facts that the
    /// store's log had by then.
    pub(super) fn check_by_facts(
        &mut self,
        cx: &mut Ctx,
        evidence: &mut Evidence<'_>,
        candidate @ Candidate { row, record }: Candidate<'_>,
        is_next: bool,
    ) -> Result<(), Wait> {
        let unfit = if self.is_behind() { Wait::GroupFacts } else { Wait::Record };

        let view = self.roster.facts().filter(|_| is_next).ok_or(unfit)?;
        let state = match view.is_listed() && view.listing.last_seq <= row.seq {
            true => &view.state,
            false => self.held(&cx.db).ok_or(unfit)?.0.state_at(row.seq),
        };
        let (is_fit, title) = (candidate.fits(state), state.title());
        // Facts that are yet to come may be from before it.
        let is_settled = !self.is_behind()
            || self.roster.facts().is_some_and(|it| row.seq <= it.listing.last_seq);
        if !(is_fit && is_settled) {
            return Err(unfit);
        }

        if title.is_some_and(|it| self.known_title(&cx.db, &it).is_none()) {
            self.learn_title(cx, evidence.keys, record.generation);
        }
        Ok(())
    }
}

fn prefetch_facts(cx: &mut Ctx, seats: &[RosterEntry]) {
    for seat in seats.iter().filter(|_| seats.len() <= PREFETCH_ACCOUNTS) {
        if matches!(facts::safety(cx, seat.account, seat.epoch), Safety::NoFacts | Safety::Unknown)
        {
            cx.want_facts(seat.account);
        }
    }
}
