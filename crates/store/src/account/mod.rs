//! A shard's accounts: their journals (S1, S2), and what they owe their conversations (S3).

mod journals;
mod outbox;
mod proposals;
mod query;

use journals::{Journals, Writing};
use lanternpost_crypto::PublicKey;
use lanternpost_identity::{
    AccountId, Audience, DeviceId, Fact, FullFact, Invalid, Journal, Proposal, ProposalId, Refusal,
};
use lanternpost_replica::{Kv, ShardId};
use lanternpost_wire::limits::{MAX_SUBMITTED_FACTS, MAX_SUBMITTED_SIGNATURES};
use lanternpost_wire::{Answer, Denial};
use outbox::Outbox;
use proposals::Proposals;
use serde::{Deserialize, Serialize};

use crate::keys::Space;
use crate::{AccountChange, Change, Standing};

pub(crate) struct Accounts {
    journals: Journals,
    pub outbox: Outbox,
}

/// What the shard keeps of an account besides its journal.
#[derive(Default, Serialize, Deserialize)]
struct Account {
    /// The shard's index at the last fact.
    index: u64,
    /// The index at which a holder last went out.
    removal_index: u64,
    /// Every removal up to this index is confirmed.
    confirmed_index: u64,
    proposals: u32,
    /// The shards that have registered, in rising order.
    shards: Vec<ShardId>,
}

impl Account {
    fn load(id: &AccountId, kv: &Kv) -> Result<Self, Denial> {
        Space::Account.of(id).get(kv).ok_or(Denial::NoSuchAccount)
    }

    fn save(&self, id: &AccountId, kv: &mut Kv) {
        Space::Account.of(id).put(kv, self);
    }

    fn is_removing(&self) -> bool {
        self.removal_index > self.confirmed_index
    }

    fn standing(&self, journal: &Journal) -> Standing {
        let epoch = journal.published_epoch().unwrap_or_default();
        Standing { index: self.index, epoch, devices: journal.members() }
    }

    fn change(&self, journal: &Journal, out: Vec<PublicKey>) -> Change {
        let (account, facts) = (journal.account(), journal.len() as u64);
        Change::Account(AccountChange { account, index: self.index, facts, out })
    }
}

impl Accounts {
    pub(crate) fn open(kv: &Kv) -> Self {
        Self { journals: Journals::default(), outbox: Outbox::open(kv) }
    }

    pub(crate) fn create(
        &mut self,
        id: &AccountId,
        first: FullFact,
        index: u64,
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        if first.fact.id().0 != id.0 {
            return Err(Denial::Fact(Invalid::WrongAccount.to_string()));
        }
        if Space::Abandoned.of(id).get(kv) == Some(true) {
            return Err(Denial::NameTaken);
        }
        self.admit(id, Account::load(id, kv).unwrap_or_default(), &[first], index, kv)
    }

    pub(crate) fn submit(
        &mut self,
        id: &AccountId,
        batch: &[FullFact],
        index: u64,
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        Denial::check_limit("the number of facts submitted", batch.len(), MAX_SUBMITTED_FACTS)?;
        let signatures = batch.iter().map(|full| full.fact.signers().count()).sum();
        Denial::check_limit("the number of signatures", signatures, MAX_SUBMITTED_SIGNATURES)?;
        self.admit(id, Account::load(id, kv)?, batch, index, kv)
    }

    fn admit(
        &mut self,
        id: &AccountId,
        mut account: Account,
        batch: &[FullFact],
        index: u64,
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let journal = self.journals.open(id, kv);
        let holders = journal.holders();
        let admitted = match journal.admit(&mut Writing(kv), batch) {
            Ok(admitted) if admitted.added.is_empty() => return Ok((Answer::Done, None)),
            Ok(admitted) => admitted,
            Err(Refusal::Behind | Refusal::StaleSelfRemoval) => {
                let parents = batch.iter().flat_map(|full| full.fact.parents());
                let have: Vec<_> = parents.copied().collect();
                let missed = journal.facts_since(&have, Audience::Own).into_iter();
                return Ok((Answer::Missed(query::page_of_facts(journal, missed, kv)), None));
            }
            Err(refusal) => return Err(Denial::Fact(refusal.to_string())),
        };
        let out = holders.iter().filter(|key| !journal.is_holder(**key));
        let out: Vec<_> = out.map(DeviceId::key).collect();
        account.index = index;
        if !out.is_empty() {
            account.removal_index = index;
        }
        if !out.is_empty() || admitted.published.is_some() {
            self.outbox.publish(*id, account.standing(journal), &account.shards);
        }
        if account.proposals > 0 {
            let facts = batch.iter().map(|full| &full.fact);
            let mut proposals = Proposals::load(id, kv);
            proposals.prune(&facts.filter_map(Fact::proposal_id).collect::<Vec<_>>(), journal);
            account.proposals = proposals.save(id, kv);
        }
        account.save(id, kv);
        Ok((Answer::Done, Some(account.change(journal, out))))
    }

    pub(crate) fn propose(
        &mut self,
        id: &AccountId,
        by: &PublicKey,
        proposal: Proposal,
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let add =
            |all: &mut Proposals, journal: &Journal| all.add(DeviceId(by.0), proposal, journal);
        let (proposals, change) = self.edit_proposals(id, by, add, kv)?;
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
        Ok((proposals, account.change(journal, Vec::new())))
    }

    /// The registration and the standing are one step, so no later standing can miss shard `at`.
    pub(crate) fn register(
        &mut self,
        id: &AccountId,
        at: ShardId,
        kv: &mut Kv,
    ) -> Result<(Standing, Option<Change>), Denial> {
        let (mut account, journal) = self.load(id, kv)?;
        let change = account.shards.binary_search(&at).err().map(|place| {
            account.shards.insert(place, at);
            account.save(id, kv);
            Change::Registered(*id)
        });
        Ok((account.standing(journal), change))
    }

    fn load(&mut self, id: &AccountId, kv: &Kv) -> Result<(Account, &Journal), Denial> {
        Ok((Account::load(id, kv)?, self.journals.open(id, kv)))
    }
}

/// Creating and abandoning exclude each other at one shard, so no clock decides who has a name.
pub(crate) fn abandon(id: &AccountId, kv: &mut Kv) -> Result<(), Denial> {
    if Account::load(id, kv).is_ok() {
        return Err(Denial::NameTaken);
    }
    Space::Abandoned.of(id).put(kv, &true);
    Ok(())
}

pub(crate) fn confirm(id: &AccountId, index: u64, kv: &mut Kv) -> Result<(), Denial> {
    let mut account = Account::load(id, kv)?;
    account.confirmed_index = account.confirmed_index.max(index.min(account.index));
    account.save(id, kv);
    Ok(())
}

fn require_holder(journal: &Journal, key: &PublicKey) -> Result<(), Denial> {
    match DeviceId(key.0) {
        key if journal.is_holder(key) => Ok(()),
        key if journal.is_out(key) => Err(Denial::Removed),
        _ => Err(Denial::NotAMember),
    }
}
