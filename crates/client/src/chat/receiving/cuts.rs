//! Holding an out device's entries until they are shown to lead to its chain end (D2).

use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_wire::{Answer, Body, Tip};

use super::Receiver;
use super::holds::Hold;
use crate::calls::{ChainId, Lane, ProofStep};
use crate::chat::calls;
use crate::chat::chains::proof::{self, ProofOutcome};
use crate::chat::chains::signed::Signed;
use crate::chat::chains::{ChainEnd, PARKED_ROWS};
use crate::chat::common::facts::{self, Author, AuthorStatus};
use crate::chat::wait::{Wait, Waiter};
use crate::{Ctx, Lost};

impl Receiver<'_> {
    /// Holds back the next entry of a chain unless D2 lets it count.
    pub(super) fn check_chain_end(
        &mut self,
        cx: &mut Ctx,
        id: ChainId,
        signed: &Signed,
        status: AuthorStatus,
    ) -> Result<(), Wait> {
        let (author, here) = (Author::of(&signed.stored.entry), signed.tip());
        let is_proved = self.holds.get(Waiter::Chain(id)).is_some_and(|it| it.proved >= here.n);
        if is_proved || broken(Rule::D2) {
            return Ok(());
        }
        let cut = self.chains.cut(&cx.db, author.account, author.device);
        if status == AuthorStatus::Member {
            // A chain end for a member means that facts are missing.
            let is_cut =
                |cut: ChainEnd| here.n > cut.tip.n && cut.by.status(cx) != AuthorStatus::Stranger;
            return if cut.is_some_and(is_cut) { Err(Wait::Facts(author.account)) } else { Ok(()) };
        }
        // What the live lane accepted vouches for the history before it.
        let anchor = match id.lane {
            Lane::Live => None,
            Lane::Backfill => {
                let live = self.chains.get(&cx.db, id.device, Lane::Live);
                live.anchor.filter(|_| live.account == author.account)
            }
        };
        let ends = [anchor, cut.filter(|cut| cut.counts(cx)).map(|cut| cut.tip)];
        if ends.contains(&Some(here)) {
            return Ok(());
        }
        if ends != [None; 2] && self.link(cx, id, here, &ends) {
            self.note_proved_chain_ends(cx, id);
            return Ok(());
        }
        match cut.map(|cut| cut.by.status(cx)) {
            Some(AuthorStatus::Unknown) => Err(Wait::Facts(author.account)),
            _ => {
                let by_proof = self.members.roster.has_ever_left(&cx.me().account);
                Err(Wait::ChainEnd { of: author, by_proof })
            }
        }
    }

    /// The chain ends among a chain's proved entries count at once. The messages before them may wait
    /// for their turns behind those of the very devices that they end.
    fn note_proved_chain_ends(&mut self, cx: &mut Ctx, id: ChainId) {
        let Some(&Hold { n: mut from, proved, .. }) = self.holds.get(Waiter::Chain(id)) else {
            return;
        };
        while from <= proved {
            let rows = id.parked(&cx.db, from, PARKED_ROWS);
            let Some(next) = rows.last().and_then(|it| it.stored.entry.n.checked_add(1)) else {
                return;
            };
            for signed in rows.iter().filter(|it| it.stored.entry.n <= proved) {
                let entry = &signed.stored.entry;
                if let Body::ChainEnd { device, .. } = entry.body
                    && facts::journal(cx, entry.account).is_some_and(|it| it.is_out(device))
                {
                    self.note_chain_end(cx, signed, true);
                }
            }
            from = next;
        }
    }

    /// Follows the parked entries from `first` for as long as each hashes to the next, and says
    /// whether they reach one of `ends`.
    fn link(&mut self, cx: &Ctx, id: ChainId, first: Tip, ends: &[Option<Tip>]) -> bool {
        let Some(hold) = self.holds.get_mut(Waiter::Chain(id)) else { return false };
        let is_short = |linked: &Tip| ends.iter().flatten().all(|end| linked.n <= end.n);
        let mut linked = hold.linked.filter(|it| it.n >= first.n && is_short(it)).unwrap_or(first);
        let mut rows = Vec::new().into_iter();
        while !ends.contains(&Some(linked)) {
            if rows.len() == 0 {
                rows = id.parked(&cx.db, linked.n.saturating_add(1), PARKED_ROWS).into_iter();
            }
            match rows.next().filter(|next| next.follows(&linked)) {
                Some(next) => linked = next.tip(),
                None => break,
            }
        }
        hold.linked = Some(linked);
        if ends.contains(&Some(linked)) {
            hold.proved = linked.n;
        }
        hold.proved >= first.n
    }

    /// Asks for the part of a chain that was written while this account was no member.
    pub(super) fn ask_proof(&mut self, cx: &mut Ctx, id: ChainId, author: &Author, from_n: u64) {
        let Some(first) = id.parked(&cx.db, from_n, 1).pop() else { return };
        self.link(cx, id, first.tip(), &[]);
        let linked = self.holds.get(Waiter::Chain(id)).and_then(|hold| hold.linked);
        let step = ProofStep::first(
            self.chat,
            author.account,
            author.device,
            linked.unwrap_or(first.tip()),
        );
        calls::prove(cx, self.log, Some(Waiter::Chain(id)), step);
    }

    /// Takes one answer of a proof. Says whether the proof has ended, for better or worse.
    pub fn on_proof(
        &mut self,
        cx: &mut Ctx,
        waiter: Option<Waiter>,
        step: ProofStep,
        answer: Result<Answer, Lost>,
    ) -> bool {
        let answered = answer.is_ok() || calls::denial(&answer).is_some();
        let proof = if let Ok(Answer::Proof(proof)) = answer { Some(*proof) } else { None };
        if step.is_ahead() {
            for (waiter, step) in self.holds.proofs.take_ahead(cx, step, proof) {
                let outcome = self.holds.proofs.resume(cx, step);
                self.go_on_proving(cx, Some(waiter), step.held, outcome);
            }
            return false;
        }
        let Some(proof) = proof else {
            waiter.into_iter().for_each(|waiter| self.holds.end_probe(cx, waiter, answered));
            return true;
        };
        let step = step.settle(&proof);
        let outcome = self.holds.proofs.follow(cx, step, proof);
        self.go_on_proving(cx, waiter, step.held, outcome)
    }

    /// Says whether the proof of `held` has ended.
    fn go_on_proving(
        &mut self,
        cx: &mut Ctx,
        waiter: Option<Waiter>,
        held: Tip,
        outcome: ProofOutcome,
    ) -> bool {
        match outcome {
            ProofOutcome::Next(next) => {
                self.ask_next(cx, waiter, next);
                return false;
            }
            ProofOutcome::Page(next) => {
                calls::prove(cx, self.log, waiter, next);
                return false;
            }
            ProofOutcome::NeedsFacts(account) => {
                cx.want_facts(account);
                waiter.into_iter().for_each(|it| self.holds.end_probe_for_facts(cx, it));
                return true;
            }
            ProofOutcome::Proved => self.take_proved(cx, waiter, held),
            ProofOutcome::DeadEnd => {}
        }
        waiter.into_iter().for_each(|waiter| self.holds.end_probe(cx, waiter, true));
        true
    }

    /// The proof has reached another device that is out, so more are likely to follow. What is kept
    /// for looking ahead lasts only while something is held.
    fn ask_next(&mut self, cx: &mut Ctx, waiter: Option<Waiter>, next: ProofStep) {
        if let Some(waiter) = waiter.filter(|waiter| self.holds.contains(*waiter)) {
            if self.holds.proofs.pause(waiter, next) {
                return;
            }
            for ahead in self.holds.proofs.look_ahead(cx, &next) {
                calls::prove(cx, self.log, None, ahead);
            }
        }
        calls::prove(cx, self.log, waiter, next);
    }

    /// Whether the chain end of `author` is itself among the entries that wait for a proof not yet tried.
    /// That proof makes the chain end count, and so may leave nothing to ask here.
    pub(super) fn follows_from_later_proof(&mut self, cx: &Ctx, author: &Author) -> bool {
        let Some(cut) = self.chains.cut(&cx.db, author.account, author.device) else {
            return false;
        };
        let next = self.chains.cut(&cx.db, author.account, cut.by.device);
        let id =
            ChainId { chat: self.chat, device: cut.by.device, lane: self.log.lane_of(cut.seq) };
        let is_untried = |hold: &Hold| {
            matches!(hold.wait, Wait::ChainEnd { by_proof: true, .. }) && hold.answers == 0
        };
        // Cuts that name each other's devices must not wait for each other.
        next.is_none_or(|next| next.seq > cut.seq)
            && self.holds.get(Waiter::Chain(id)).is_some_and(is_untried)
    }

    fn take_proved(&mut self, cx: &mut Ctx, waiter: Option<Waiter>, entry: Tip) {
        let Some(chain @ Waiter::Chain(id)) = waiter else {
            proof::note_proved(&mut cx.db, self.chat, &entry.hash);
            return self.holds.wake(Waiter::Roster(self.chat));
        };
        match self.holds.get_mut(chain) {
            Some(Hold { wait: Wait::Departure { .. }, .. }) => {
                proof::note_proved(&mut cx.db, self.chat, &entry.hash)
            }
            Some(hold) if hold.linked == Some(entry) => {
                hold.proved = entry.n;
                self.note_proved_chain_ends(cx, id);
            }
            _ => {}
        }
    }
}
