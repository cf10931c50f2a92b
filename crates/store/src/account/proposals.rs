//! Changes that wait at an account for more signatures.

use lanternpost_identity::{
    AccountId, Change, DeviceId, Fact, Invalid, Journal, MAX_NOTE_BYTES, Proposal, ProposalId,
};
use lanternpost_replica::Kv;
use lanternpost_wire::limits::MAX_PROPOSALS;
use lanternpost_wire::{Answer, Ballot, Ballots, Denial, GiveUpLink, Round};
use serde::{Deserialize, Serialize};

use super::journals::Reading;
use super::{Accounts, given_up};
use crate::keys::{Space, encode};

/// How many facts may have come between a device's look at a proposal and its declining that.
const LATELY: usize = 32;
/// The most that one holder's waiting proposals take. Those of every holder then fit one frame.
const MAX_BYTES_EACH: usize = MAX_NOTE_BYTES + 16 * 1024;

/// Oldest first, each with the holder that brought it. A holder can crowd out only its own.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Proposals(Vec<(DeviceId, Proposal)>);

impl Proposals {
    pub fn load(account: &AccountId, kv: &Kv) -> Self {
        Space::Proposals.of(account).get(kv).unwrap_or_default()
    }

    /// Returns how many there are.
    pub fn save(&self, account: &AccountId, kv: &mut Kv) -> u32 {
        Space::Proposals.of(account).put(kv, self);
        self.count()
    }

    pub fn count(&self) -> u32 {
        self.0.len() as u32
    }

    pub fn into_list(self) -> Vec<Proposal> {
        self.0.into_iter().map(|(_, proposal)| proposal).collect()
    }

    /// Adds the signature that `ballot` lists. Others' signatures come from a listed proposal, so
    /// they never list one that has ended since.
    pub fn sign(
        &mut self,
        ballot: &Ballot,
        new: Proposal,
        ballots: &Ballots,
        journal: &Journal,
        kv: &Kv,
    ) -> Result<(), Denial> {
        let id = new.id();
        given_up::check(&journal.account(), &new.change, kv)?;
        if ballot
            .approval(id)
            .is_none_or(|it| it.round.number < ballots.open_round(id, &new.change))
        {
            return Err(declined());
        }
        let is_listed = self.0.iter().any(|(_, held)| held.id() == id);
        if !is_listed && new.signers().any(|signer| signer != ballot.device) {
            return Err(Denial::Fact("that proposal is no longer waiting".into()));
        }
        self.add(ballot.device, new, journal)
    }

    /// Either the proposal has been completed, and this is denied, or this round never will be.
    pub fn decline(
        &mut self,
        by: DeviceId,
        round: Round,
        ballots: &Ballots,
        journal: &Journal,
        kv: &Kv,
    ) -> Result<(), Denial> {
        check_not_made(round.proposal, journal, kv)?;
        match round.number < ballots.signed_round(round.proposal) {
            true => Ok(()),
            false => self.withdraw(by, &round.proposal),
        }
    }

    pub fn has_signed(&self, device: DeviceId, change: &Change) -> bool {
        self.0
            .iter()
            .any(|(_, held)| held.change == *change && held.signers().any(|it| it == device))
    }

    /// Drops those whose latest round in `signed` has been declined in `ballots`.
    pub fn drop_declined(&mut self, signed: &Ballots, ballots: &Ballots) {
        self.0.retain(|(_, held)| {
            let id = held.id();
            signed.signed_round(id) >= ballots.open_round(id, &held.change)
        });
    }

    /// Drops those that would add `device`. Returns whether there were any.
    pub fn drop_links(&mut self, device: DeviceId) -> bool {
        let before = self.0.len();
        self.0.retain(|(_, held)| held.change.device().is_none_or(|new| new.id != device));
        self.0.len() < before
    }

    pub fn add(&mut self, by: DeviceId, new: Proposal, journal: &Journal) -> Result<(), Denial> {
        Denial::check_limit("a proposal's size in bytes", encode(&new).len(), MAX_BYTES_EACH)?;
        let refuse = |invalid: Invalid| Denial::Fact(invalid.to_string());
        journal.signatures_missing(&new, None).map_err(refuse)?;
        let id = new.id();
        match self.0.iter_mut().find(|(_, held)| held.id() == id) {
            Some((owner, held)) => {
                held.merge(&new);
                // A device that brought its own removal first could otherwise crowd that out.
                if held.change.removed().contains(owner) {
                    *owner = by;
                }
            }
            None => self.0.push((by, new)),
        }
        let (mut count, mut bytes) = (0, 0);
        self.0.reverse();
        self.0.retain(|(owner, proposal)| {
            if *owner == by {
                count += 1;
                bytes += encode(proposal).len();
            }
            *owner != by || (count <= MAX_PROPOSALS && bytes <= MAX_BYTES_EACH)
        });
        self.0.reverse();
        Ok(())
    }

    /// A device can't withdraw another's proposal to remove it.
    pub fn withdraw(&mut self, by: DeviceId, id: &ProposalId) -> Result<(), Denial> {
        let Some(at) = self.0.iter().position(|(_, held)| held.id() == *id) else { return Ok(()) };
        let (owner, proposal) = &self.0[at];
        if *owner != by && proposal.change.removed().contains(&by) {
            return Err(Denial::Fact("a device can't withdraw its own removal".into()));
        }
        self.0.remove(at);
        Ok(())
    }

    /// Drops those that are `completed`, that an out holder brought, or that can't pass any more.
    pub fn prune(&mut self, completed: &[ProposalId], journal: &Journal) {
        self.0.retain(|(by, proposal)| {
            journal.is_holder(*by)
                && !completed.contains(&proposal.id())
                && journal.still_allows(proposal)
        });
    }
}

/// Refuses a new fact that completes a declined proposal. One with a single signer needs no
/// proposal, so a thief can't stop it by declining one in advance.
pub(super) fn check_not_declined(fact: &Fact, ballots: &Ballots) -> Result<(), Denial> {
    match fact.proposal_id().zip(fact.change()).filter(|_| fact.signers().count() > 1) {
        Some((id, change)) if ballots.signed_round(id) < ballots.open_round(id, change) => {
            Err(declined())
        }
        _ => Ok(()),
    }
}

pub(super) fn check_not_made(id: ProposalId, journal: &Journal, kv: &Kv) -> Result<(), Denial> {
    let completes =
        |fact| journal.fact(&Reading(kv), fact).is_some_and(|it| it.proposal_id() == Some(id));
    if journal.ids().rev().take(LATELY).any(completes) {
        let why = "the last signature came first, so that change has been made";
        return Err(Denial::Fact(why.into()));
    }
    Ok(())
}

fn declined() -> Denial {
    Denial::Fact("that proposal has been declined".into())
}

impl Accounts {
    /// Either the device has been added, and the answer names its account, or it never will be.
    pub(crate) fn give_up_link(
        &mut self,
        withdrawal: GiveUpLink,
        kv: &mut Kv,
    ) -> Result<(Answer, Option<crate::Change>), Denial> {
        let (id, device) = (withdrawal.account, withdrawal.device);
        let (mut account, journal) = self.load(&id, kv)?;
        if journal.device(device).is_some() {
            return Ok((Answer::Account(id), None));
        }
        given_up::keep(withdrawal, kv);
        let mut proposals = Proposals::load(&id, kv);
        if !proposals.drop_links(device) {
            return Ok((Answer::Done, None));
        }
        account.proposals = proposals.save(&id, kv);
        account.save(&id, kv);
        Ok((Answer::Done, Some(account.change(journal, Vec::new(), Vec::new()))))
    }
}
