//! Changes that wait at an account for more signatures.

use lanternpost_crypto::Hash;
use lanternpost_identity::{
    AccountId, DeviceId, Fact, Invalid, Journal, MAX_NOTE_BYTES, Proposal, ProposalId,
};
use lanternpost_replica::Kv;
use lanternpost_wire::Denial;
use lanternpost_wire::limits::MAX_PROPOSALS;
use serde::{Deserialize, Serialize};

use crate::keys::{Key, Space, encode};

/// The most that one holder's waiting proposals take. Those of every holder then fit one frame.
const MAX_BYTES_EACH: usize = MAX_NOTE_BYTES + 16 * 1024;

/// Oldest first, each with the holder that brought it. A holder can crowd out only its own.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Proposals(Vec<(DeviceId, Proposal)>);

impl Proposals {
    pub fn load(account: &AccountId, kv: &Kv) -> Self {
        Space::Proposals.of(account).get(kv).unwrap_or_default()
    }

    /// Returns how many there are.
    pub fn save(&self, account: &AccountId, kv: &mut Kv) -> u32 {
        Space::Proposals.of(account).put(kv, self);
        self.0.len() as u32
    }

    pub fn into_list(self) -> Vec<Proposal> {
        self.0.into_iter().map(|(_, proposal)| proposal).collect()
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

/// The latest proposals that were declined. A signature may be on its way.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Declined(Vec<Decline>);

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
    pub fn add(account: &AccountId, id: ProposalId, held: Option<&Proposal>, kv: &mut Kv) {
        let Self(mut all) = Self::load(account, kv);
        if !all.iter().any(|it| it.stands && it.id == id) {
            all.push(Decline { id, mark: held.and_then(Self::mark), stands: true });
            all.drain(..all.len().saturating_sub(Self::MOST));
            Self::key(account).put(kv, &Self(all));
        }
    }

    pub fn remove(account: &AccountId, id: ProposalId, kv: &mut Kv) {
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
    pub fn check_copy(account: &AccountId, copy: &Proposal, kv: &Kv) -> Result<(), Denial> {
        let (id, mark) = (copy.id(), Self::mark(copy));
        let is_same = |it: &Decline| (it.id, it.mark) == (id, mark);
        Self::refuse_if(mark.is_some() && Self::load(account, kv).0.iter().any(is_same))
    }

    /// A fact with one signer needs no proposal, so a thief can't stop it by declining one in advance.
    pub fn check(fact: &Fact, journal: &Journal, kv: &Kv) -> Result<(), Denial> {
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
