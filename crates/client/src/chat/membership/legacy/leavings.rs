//! Leavings that are entries of the log, as they were before groups had facts.

use lanternpost_wire::{Position, SignedLeaving};

use super::succession::is_well_formed;
use crate::Ctx;
use crate::calls::Lane;
use crate::chat::chains::Chains;
use crate::chat::chains::signed::Signed;
use crate::chat::common::facts::{self, Author, AuthorStatus};
use crate::chat::membership::MemberState;
use crate::chat::membership::roster::{Latest, Leaving};
use crate::chat::wait::Wait;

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
        if is_new && is_well_formed(entry) && self.is_before_facts(seq) {
            self.roster.signed.extend(SignedLeaving::of(entry).map(|it| (seq, it)));
            let (author, n, hash) = (Author::of(entry), entry.n, signed.hash);
            let leaving = Leaving { author, n, hash, chained: false, checked: false };
            self.roster.leavings.insert(seq, leaving);
            self.roster.leaves_by.insert(seq, by);
        }
    }

    /// Verifies the leavings before the entry `before`.
    pub fn check_leavings(
        &mut self,
        cx: &mut Ctx,
        chains: &mut Chains,
        before: u64,
    ) -> Result<(), Wait> {
        let unchecked = self.roster.leavings.range(..before).filter(|(_, it)| !it.checked);
        for (seq, leaving) in unchecked.map(|(&seq, &it)| (seq, it)).collect::<Vec<_>>() {
            let Leaving { author, n, .. } = leaving;
            let counts = match author.status(cx) {
                AuthorStatus::Unknown => return Err(Wait::Facts(author.account)),
                AuthorStatus::Stranger => false,
                AuthorStatus::Member => true,
                AuthorStatus::Out => !chains.is_past_chain_end(cx, &author, n),
            };
            let signed = self.roster.signed.get(&seq).copied();
            let given = signed.filter(|it| it.account != author.account);
            if given.is_some() && self.roster.leaves_by.get(&seq) != Some(&self.roster.generation) {
                // It has come ahead of the record by which it is to be judged.
                continue;
            }
            if counts && given.map_or(Ok(true), |it| self.may_come_back(cx, &it, &author))? {
                self.roster.leavings.insert(seq, Leaving { checked: true, ..leaving });
                let leaver = given.map_or(author.account, |it| it.account);
                Latest::note(&mut cx.db, Position { chat: self.chat, seq }, leaver, true);
            } else {
                self.roster.leavings.remove(&seq);
                self.roster.signed.remove(&seq);
            }
        }
        Ok(())
    }

    /// Whether a leaving that `by` gives back is from its account's present stay (D7). It is on no
    /// chain, so no chain end can vouch for it: it counts unless its author was out at its account's seat.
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
}
