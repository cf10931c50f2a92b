//! Follows a conversation's key records and leavings in order, checking each (D1, D2).
//!
//! This runs apart from the senders' chains, so that a gap in the chain of a record's author holds
//! back no one else.

use lanternpost_identity::AccountId;
use lanternpost_wire::{Body, KeyRecord, Members, Origin, Seat, SignedLeaving};

use super::MemberState;
use super::ledger::Stamp;
use super::ratify::ratify;
use super::roster::Leaving;
use super::succession::is_well_formed;
use crate::Ctx;
use crate::chat::chains::Chains;
use crate::chat::chains::signed::Signed;
use crate::chat::common::facts::{self, Author, AuthorStatus, Safety};
use crate::chat::keys::Keys;
use crate::chat::keys::generation::Generation;
use crate::chat::log::{Lane, Log};
use crate::chat::wait::Wait;

/// The facts of a conversation this small are fetched at once, so that no message waits for them.
const PREFETCH_ACCOUNTS: usize = 32;

/// The other parts of a conversation that its records are judged by.
pub struct Evidence<'a> {
    pub log: &'a Log,
    pub keys: &'a mut Keys,
    pub chains: &'a mut Chains,
}

/// A key record whose turn it is, and what is kept of it.
#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub row: &'a Generation,
    pub record: &'a KeyRecord,
}

impl MemberState {
    /// Keeps a leaving until its turn to be verified.
    pub fn add_leaving(&mut self, cx: &Ctx, chains: &mut Chains, signed: &Signed) {
        let (seq, entry) = (signed.stored.seq, &signed.stored.entry);
        let Some(by) = entry.body.leaves_by().filter(|by| *by >= self.roster.generation) else {
            return;
        };
        if seq <= self.roster.seq || self.roster.leavings.contains_key(&seq) {
            return;
        }
        // One that its chain has passed is an old one, offered under a new `seq`.
        let is_new = Lane::BOTH.into_iter().all(|lane| {
            let chain = chains.get(&cx.db, entry.device, lane);
            entry.n > chain.tip.n || chain.anchor.is_some_and(|anchor| entry.n <= anchor.n)
        });
        if is_new && is_well_formed(entry) {
            self.roster.signed.extend(SignedLeaving::of(entry).map(|it| (seq, it)));
            let (author, n, hash) = (Author::of(entry), entry.n, signed.hash);
            let leaving = Leaving { author, n, hash, chained: false, checked: false };
            self.roster.leavings.insert(seq, leaving);
            self.roster.leaves_by.insert(seq, by);
        }
    }

    /// Verifies as many of the records at hand as it can, and says what stops it.
    pub fn verify(&mut self, cx: &mut Ctx, evidence: &mut Evidence<'_>) -> Result<(), Wait> {
        let before = self.roster.generation;
        let verdict = self.verify_records(cx, evidence);
        if self.roster.generation != before {
            prefetch_facts(cx, &self.roster.seats);
        }
        verdict
    }

    fn verify_records(&mut self, cx: &mut Ctx, evidence: &mut Evidence<'_>) -> Result<(), Wait> {
        loop {
            let next = Generation::after(&cx.db, self.chat, self.roster.generation);
            let next_seq = next.as_ref().map_or(u64::MAX, |(_, row)| row.seq);
            self.check_leavings(cx, evidence.chains, next_seq)?;
            let Some((generation, row)) = next else { return Ok(()) };
            let entry = evidence.keys.unverified(&cx.db, generation);
            let Some((id, Body::Key(record))) = entry.as_ref().map(|it| (it.id, &it.body)) else {
                evidence.keys.reject(&mut cx.db, generation);
                continue;
            };
            if self.roster.generation == 0 {
                prefetch_facts(cx, &record.roster);
            }
            if !self.is_authentic(cx, evidence.chains, generation, &row)? {
                evidence.keys.reject(&mut cx.db, generation);
                continue;
            }
            self.apply(cx, evidence, Candidate { row: &row, record })?;
            if let Some(stamp) = Stamp::of(id, u64::MAX).filter(|_| record.origin != Origin::Direct)
            {
                self.ledger().hear(cx, stamp, (&row, record), &self.roster);
                self.is_ledger_changed = true;
            }
            evidence.keys.verified(&mut cx.db, generation);
        }
    }

    fn check_leavings(
        &mut self,
        cx: &mut Ctx,
        chains: &mut Chains,
        before: u64,
    ) -> Result<(), Wait> {
        let unchecked = self.roster.leavings.range(..before).filter(|(_, it)| !it.checked);
        for (seq, leaving) in unchecked.map(|(&seq, &it)| (seq, it)).collect::<Vec<_>>() {
            let Leaving { author, n, hash, .. } = leaving;
            let counts = match author.status(cx) {
                AuthorStatus::Unknown => return Err(Wait::Facts(author.account)),
                AuthorStatus::Stranger => false,
                AuthorStatus::Member => true,
                AuthorStatus::Out => !chains.is_past_cut(cx, &author, n),
            };
            let signed = self.roster.signed.get(&seq).copied();
            let given = signed.filter(|it| it.account != author.account);
            if given.is_some() && self.roster.leaves_by.get(&seq) != Some(&self.roster.generation)
                || self.is_ahead_of_repeats(cx, &author, seq)
            {
                // It has come ahead of the record by which it is to be judged.
                continue;
            }
            if counts && given.map_or(Ok(true), |it| self.may_come_back(cx, &it, &author))? {
                let (ledger, me) = (self.ledger(), cx.me().account);
                let db = &mut cx.db;
                if self.follows_all_repeats(&author, given.as_ref(), seq) {
                    let entry = (hash, given.as_ref(), seq);
                    ledger.forget_unrepeated(db, (&author.account, &me), entry, &self.roster);
                }
                match given {
                    Some(given) => ledger.count_given_back(db, &given, seq),
                    None => ledger.count_leaving(db, (author.account, signed), &hash, seq),
                }
                self.is_ledger_changed = true;
                self.roster.leavings.insert(seq, Leaving { checked: true, ..leaving });
            } else {
                self.roster.leavings.remove(&seq);
                self.roster.signed.remove(&seq);
            }
        }
        Ok(())
    }

    /// Whether the leaving at `seq` follows a record that is yet to be verified, which may put back what
    /// was lost or make its author the admin. The store takes no message without that record either.
    fn is_ahead_of_repeats(&self, cx: &Ctx, author: &Author, seq: u64) -> bool {
        let later = self.roster.generation + 1..u64::MAX;
        self.roster.leaves_by.get(&seq).is_some_and(|by| later.contains(by))
            && author.account != cx.me().account
            && self.last_members(&cx.db).is_some()
    }

    /// Whether the leaving at `seq` is the admin's, and its `author` has nothing to repeat. Only a
    /// successor gives a leaving back ahead of its repeats.
    fn follows_all_repeats(
        &self,
        author: &Author,
        given: Option<&SignedLeaving>,
        seq: u64,
    ) -> bool {
        let leaver = given.map_or(author.account, |it| it.account);
        self.roster.members(seq).is_some_and(|members| {
            is_admin(&members, &leaver)
                && members.after_leave(&leaver).is_ok_and(|it| !is_admin(&it, &author.account))
        })
    }

    /// Whether a leaving that `by` gives back is from its account's present stay (D7). It is on no
    /// chain, so no cut can vouch for it: it counts unless its author was out at its account's seat.
    fn may_come_back(
        &self,
        cx: &mut Ctx,
        leaving: &SignedLeaving,
        by: &Author,
    ) -> Result<bool, Wait> {
        let (roster, account) = (&*self.roster, leaving.account);
        let seat = roster.seats.iter().find(|seat| seat.account == account);
        let fits = leaving.follows(roster.last_joining) && roster.is_seated(&by.account);
        let Some(seat) = seat.filter(|_| fits) else { return Ok(false) };
        match facts::device_status(cx, account, leaving.device) {
            AuthorStatus::Unknown => Err(Wait::Facts(account)),
            AuthorStatus::Member => Ok(true),
            AuthorStatus::Stranger => Ok(false),
            AuthorStatus::Out => facts::journal(cx, account)
                .and_then(|journal| journal.is_out_at(leaving.device, seat.epoch))
                .map(|was_out| !was_out)
                .ok_or(Wait::Facts(account)),
        }
    }

    /// Whether a member device wrote the record. One that it signed after its cut stands only if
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
                !chains.is_past_cut(cx, &row.author, row.n)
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
        let (me, roster) = (cx.me().account, &*self.roster);
        let joins =
            !roster.is_seated(&me) || roster.left_at(&me).is_some_and(|left| left < row.seq);
        if row.seq <= roster.seq {
            return Err(Wait::Record);
        } else if joins && record.generation != 1 {
            self.check_joining(cx, evidence, candidate)?;
        } else if !self.is_next(candidate) {
            return Err(Wait::Record);
        }
        let named = record.added.len() + record.removed.len() + record.restated.len();
        if record.origin != Origin::Direct && named > 0 {
            self.ledger().count_record(cx, row, record, joins);
            self.is_ledger_changed = true;
        }
        let is_sound = row.author.status(cx) == AuthorStatus::Member;
        // This device builds on a change only after it has seen that the change counts.
        if joins || row.author.device == cx.me().device {
            self.roster.unratified.clear();
        }
        ratify(&mut self.roster, &row.author, is_sound, record);
        self.roster.advance(&me, row.seq, record);
        self.safe_with_own_facts = None;
        Ok(())
    }

    /// Whether `record` follows from the verified roster, by its author's right.
    fn is_next(&self, Candidate { row, record }: Candidate<'_>) -> bool {
        let (roster, author) = (&*self.roster, &row.author.account);
        record.generation == roster.generation + 1
            && (roster.keeps_members(record) && roster.is_seated(author)
                || Members::after_key(roster.members(row.seq).as_ref(), &self.chat, author, record)
                    .is_ok())
    }
}

fn is_admin(members: &Members, account: &AccountId) -> bool {
    members.get(account).is_some_and(|it| it.admin)
}

fn prefetch_facts(cx: &mut Ctx, seats: &[Seat]) {
    for seat in seats.iter().filter(|_| seats.len() <= PREFETCH_ACCOUNTS) {
        if matches!(facts::safety(cx, seat.account, seat.epoch), Safety::NoFacts | Safety::Unknown)
        {
            cx.want_facts(seat.account);
        }
    }
}
