//! Votes, proposals and declines as versions 0.2.0 and 0.3.0 logged them. A replica that replays
//! such a log must reach the state of one that applied it then. No new command comes here.

use lanternpost_crypto::{Hash, PublicKey};
use lanternpost_identity::{
    AccountId, DeviceId, Fact, FactId, FullFact, Journal, Proposal, ProposalId,
};
use lanternpost_replica::Kv;
use lanternpost_wire::{Answer, Denial, Vote};
use serde::{Deserialize, Serialize};

use super::dispute::{Dispute, Scene};
use super::proposals::{Proposals, check_not_made};
use super::{Accounts, Terms, require_holder};
use crate::keys::{Key, Space};
use crate::rules::Rules;
use crate::{Caller, Change, Origin, Times};

impl Accounts {
    pub(crate) fn vote(
        &mut self,
        &Caller { account, device }: &Caller,
        (targets, vote): (&[DeviceId], Vote),
        (times, index): (Times, u64),
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let latest = Voter::load(&account, device, kv).turn;
        match &vote {
            Vote::Withdraw { facts, .. } => Voter::withdraw(&account, device, facts, kv),
            Vote::Sign => count_vote(&account, device, kv),
        }
        let (_, journal) = self.load(&account, kv)?;
        let terms = Terms {
            times,
            origin: Origin::New,
            rules: Rules::V3,
            is_vouched_for: false,
            has_unseen_facts: false,
            may_lack_changes: true,
        };
        let (mut dispute, holders) = (Dispute::under(terms, journal, kv), journal.holders_today());
        let scene = Scene { holders: &holders, now_ms: times.now_ms, rules: terms.rules };
        match vote {
            Vote::Withdraw { turn, .. } if turn < latest => {}
            Vote::Withdraw { .. } => dispute.withdraw(targets, device, scene),
            Vote::Sign if dispute.has_voter(device) && !journal.is_member(device) => {
                dispute.sign(targets, &[device], scene);
            }
            Vote::Sign => return Err(Denial::Removed),
        }
        self.save_dispute(&account, dispute, false, (times, index), kv)
    }

    pub(crate) fn propose(
        &mut self,
        id: &AccountId,
        by: &PublicKey,
        proposal: Proposal,
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        Declined::check_copy(id, &proposal, kv)?;
        let proposed = proposal.id();
        let add =
            |all: &mut Proposals, journal: &Journal| all.add(DeviceId(by.0), proposal, journal);
        let (proposals, change) = self.edit_proposals(id, by, add, kv)?;
        Declined::remove(id, proposed, kv);
        Ok((Answer::Proposals(proposals.into_list()), Some(change)))
    }

    pub(crate) fn withdraw(
        &mut self,
        id: &AccountId,
        by: &PublicKey,
        proposal: &ProposalId,
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let withdraw = |all: &mut Proposals, _: &Journal| all.withdraw(DeviceId(by.0), proposal);
        Ok((Answer::Done, Some(self.edit_proposals(id, by, withdraw, kv)?.1)))
    }

    /// Either the proposal has been completed, and this is denied, or it never will be.
    pub(crate) fn decline(
        &mut self,
        id: &AccountId,
        by: &PublicKey,
        (proposal, mark): (&ProposalId, Hash),
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let (_, journal) = self.load(id, kv)?;
        require_holder(journal, by)?;
        check_not_made(*proposal, journal, kv)?;
        let held = Proposals::load(id, kv).into_list().into_iter().find(|it| it.id() == *proposal);
        if held.as_ref().is_some_and(|held| held.mark() != mark) {
            return Ok((Answer::Done, None));
        }
        let withdrawn = self.withdraw(id, by, proposal, kv)?;
        // A target could otherwise propose its own removal, and decline it just before each signature.
        let held = held.filter(|it| !it.change.removed().contains(&DeviceId(by.0)));
        Declined::add(id, *proposal, held.as_ref(), kv);
        Ok(withdrawn)
    }

    fn edit_proposals(
        &mut self,
        id: &AccountId,
        by: &PublicKey,
        edit: impl FnOnce(&mut Proposals, &Journal) -> Result<(), Denial>,
        kv: &mut Kv,
    ) -> Result<(Proposals, Change), Denial> {
        let (mut account, journal) = self.load(id, kv)?;
        require_holder(journal, by)?;
        let mut proposals = Proposals::load(id, kv);
        edit(&mut proposals, journal)?;
        account.proposals = proposals.save(id, kv);
        account.save(id, kv);
        Ok((proposals, account.change(journal, Vec::new(), Vec::new())))
    }
}

/// As [`super::is_taken_back`].
pub(super) fn is_taken_back(
    batch: &[FullFact],
    journal: &Journal,
    kv: &Kv,
) -> Result<bool, Denial> {
    batch.iter().try_for_each(|full| Declined::check(&full.fact, journal, kv))?;
    let first = batch.first().map(|full| &full.fact).filter(|it| !journal.contains(it.id()));
    let voter = |fact: &Fact| Voter::load(&journal.account(), fact.author(), kv);
    Ok(first.is_some_and(|fact| voter(fact).withdrawn.contains(&fact.id())))
}

pub(super) fn count_vote(account: &AccountId, device: DeviceId, kv: &mut Kv) {
    let mut voter = Voter::load(account, device, kv);
    voter.turn += 1;
    Voter::key(account, device).put(kv, &voter);
}

#[derive(Default, Serialize, Deserialize)]
struct Voter {
    /// How often the device has voted.
    turn: u64,
    /// The latest of its facts that it has taken back.
    withdrawn: Vec<FactId>,
}

impl Voter {
    const MOST: usize = 32;

    fn key(account: &AccountId, device: DeviceId) -> Key {
        Space::Dispute.of(account).and(device.0)
    }

    fn load(account: &AccountId, device: DeviceId, kv: &Kv) -> Self {
        Self::key(account, device).get(kv).unwrap_or_default()
    }

    fn withdraw(account: &AccountId, device: DeviceId, facts: &[FactId], kv: &mut Kv) {
        let mut voter = Self::load(account, device, kv);
        voter.withdrawn.retain(|fact| !facts.contains(fact));
        voter.withdrawn.extend(facts);
        voter.withdrawn.drain(..voter.withdrawn.len().saturating_sub(Self::MOST));
        Self::key(account, device).put(kv, &voter);
    }
}

/// The latest proposals that were declined. A signature may be on its way.
#[derive(Default, Serialize, Deserialize)]
struct Declined(Vec<Decline>);

#[derive(Serialize, Deserialize)]
struct Decline {
    id: ProposalId,
    mark: Option<Hash>,
    /// Whether the proposal has not been made again since.
    stands: bool,
}

impl Declined {
    const MOST: usize = 64;

    fn key(account: &AccountId) -> Key {
        Space::Proposals.of(account).and("declined")
    }

    fn load(account: &AccountId, kv: &Kv) -> Self {
        Self::key(account).get(kv).unwrap_or_default()
    }

    /// Later copies of `held` are refused too.
    fn add(account: &AccountId, id: ProposalId, held: Option<&Proposal>, kv: &mut Kv) {
        let Self(mut all) = Self::load(account, kv);
        if !all.iter().any(|it| it.stands && it.id == id) {
            all.push(Decline { id, mark: held.and_then(Self::mark), stands: true });
            all.drain(..all.len().saturating_sub(Self::MOST));
            Self::key(account).put(kv, &Self(all));
        }
    }

    fn remove(account: &AccountId, id: ProposalId, kv: &mut Kv) {
        let Self(mut all) = Self::load(account, kv);
        if let Some(decline) = all.iter_mut().find(|it| it.stands && it.id == id) {
            decline.stands = false;
            Self::key(account).put(kv, &Self(all));
        }
    }

    fn mark(proposal: &Proposal) -> Option<Hash> {
        (!proposal.note.is_empty()).then(|| proposal.mark())
    }

    /// Refuses a signature that was added before the proposal was declined.
    fn check_copy(account: &AccountId, copy: &Proposal, kv: &Kv) -> Result<(), Denial> {
        let (id, mark) = (copy.id(), Self::mark(copy));
        let is_same = |it: &Decline| (it.id, it.mark) == (id, mark);
        Self::refuse_if(mark.is_some() && Self::load(account, kv).0.iter().any(is_same))
    }

    /// A fact with one signer needs no proposal, so a thief can't stop it by declining one in advance.
    fn check(fact: &Fact, journal: &Journal, kv: &Kv) -> Result<(), Denial> {
        let is_open = fact.signers().count() > 1 && !journal.contains(fact.id());
        let is_declined =
            |id| Self::load(&journal.account(), kv).0.iter().any(|it| it.stands && it.id == id);
        Self::refuse_if(is_open && fact.proposal_id().is_some_and(is_declined))
    }

    fn refuse_if(is_declined: bool) -> Result<(), Denial> {
        match is_declined {
            true => Err(Denial::Fact("that proposal has been declined".into())),
            false => Ok(()),
        }
    }
}
