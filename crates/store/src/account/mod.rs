//! A shard's accounts: their journals (S1, S2, S7, S8), and what they owe their conversations (S3).

mod ballot;
mod dispute;
mod journals;
mod limits;
mod outbox;
mod proposals;
mod query;
mod reconcile;
mod ruling;

use std::collections::BTreeSet;

use ballot::Ballot;
use dispute::Dispute;
use journals::{Journals, Reading, Writing};
use lanternpost_crypto::{Hash, PublicKey};
use lanternpost_identity::{
    AccountId, Audience, DeviceId, Fact, FactSecrets, FullFact, Holders, Invalid, Journal,
    Proposal, ProposalId, Refusal,
};
use lanternpost_replica::{Kv, ShardId};
use lanternpost_wire::limits::{MAX_SUBMITTED_FACTS, MAX_SUBMITTED_SIGNATURES};
use lanternpost_wire::{Answer, Denial, Run, Vote};
use outbox::Outbox;
use proposals::{Declined, Proposals};
use ruling::Ruling;
use serde::{Deserialize, Serialize};

use crate::keys::Space;
use crate::{AccountChange, Bar, Caller, Change, Origin, Standing, Times, runs};

/// How many facts may have come between a device's look at a proposal and its declining that.
const LATELY: usize = 32;

/// As [`AccountChange::bars`].
type Bars = Vec<(DeviceId, Option<DeviceId>)>;

pub(crate) struct Accounts {
    journals: Journals,
    pub outbox: Outbox,
}

/// What the shard keeps of an account besides its journal.
#[derive(Default, Serialize, Deserialize)]
struct Account {
    /// The shard's index at the last fact or change of bars.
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

    fn change(&self, journal: &Journal, out: Vec<PublicKey>, bars: Bars) -> Change {
        let (account, facts) = (journal.account(), journal.len() as u64);
        Change::Account(AccountChange { account, index: self.index, facts, out, bars })
    }
}

impl Accounts {
    pub(crate) fn open(kv: &Kv) -> Self {
        Self { journals: Journals::default(), outbox: Outbox::open(kv) }
    }

    pub(crate) fn keep(&mut self) {
        self.journals.edited.clear();
        self.outbox.keep();
    }

    pub(crate) fn undo(&mut self) {
        self.journals.undo();
        self.outbox.undo();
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
            return Err(Denial::Abandoned);
        }
        let account = Account::load(id, kv).unwrap_or_default();
        let created = self.admit(id, account, &[first], None, index, kv)?;
        // Only now, so that they aren't told the first standing: theirs is at least as new.
        if let Some(shards) = Space::Awaiting.of(id).get::<BTreeSet<ShardId>>(kv) {
            Space::Awaiting.of(id).delete(kv);
            shards.into_iter().for_each(|at| self.reregister(id, at, kv));
        }
        Ok(created)
    }

    /// `terms` is `None` for a command of version 0.2.0, to which S7 and S8 don't apply.
    pub(crate) fn submit(
        &mut self,
        id: &AccountId,
        facts: Vec<(Fact, FactSecrets)>,
        terms: Option<(Times, Origin)>,
        index: u64,
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let batch: Vec<_> =
            facts.into_iter().map(|(fact, secrets)| FullFact { fact, secrets }).collect();
        Denial::check_limit("the number of facts submitted", batch.len(), MAX_SUBMITTED_FACTS)?;
        let signatures = batch.iter().map(|full| full.fact.signers().count()).sum();
        Denial::check_limit("the number of signatures", signatures, MAX_SUBMITTED_SIGNATURES)?;
        self.admit(id, Account::load(id, kv)?, &batch, terms, index, kv)
    }

    fn admit(
        &mut self,
        id: &AccountId,
        mut account: Account,
        batch: &[FullFact],
        terms: Option<(Times, Origin)>,
        index: u64,
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        self.journals.edited.push(*id);
        let journal = self.journals.open(id, kv);
        let author = batch.first().map(|full| full.fact.author()).unwrap_or_default();
        if let Some((times, Origin::New)) = terms {
            batch.iter().try_for_each(|full| Declined::check(&full.fact, journal, kv))?;
            let first =
                batch.first().map(|full| full.fact.id()).filter(|it| !journal.contains(*it));
            if first.is_some_and(|it| Ballot::load(id, author, kv).withdrawn.contains(&it)) {
                return self.edit_dispute((id, author), (times, index), kv, |_, _| Ok(()));
            }
        }
        let holders = journal.holders();
        let mut ruling = terms
            .map(|(times, origin)| Ruling::new(Dispute::at(times, journal, kv), times, origin));
        let admitted = match &mut ruling {
            Some(ruling) => journal.admit_under(ruling, &mut Writing(kv), batch),
            None => journal.admit(&mut Writing(kv), batch),
        };
        let admitted = match admitted {
            Ok(admitted) if admitted.added.is_empty() => return Ok((Answer::Done, None)),
            Ok(admitted) => admitted,
            Err(Refusal::Behind | Refusal::StaleSelfRemoval) => {
                let parents = batch.iter().flat_map(|full| full.fact.parents());
                let have: Vec<_> = parents.copied().collect();
                let missed = journal.facts_since(&have, Audience::Own).into_iter();
                return Ok((Answer::Missed(query::page_of_facts(journal, missed, kv)), None));
            }
            Err(Refusal::Pending) => {
                let Ruling { times, deferred, .. } = ruling.expect("only a ruling defers a fact");
                deferred.signers.iter().for_each(|signer| Ballot::count_vote(id, *signer, kv));
                return self.edit_dispute((id, author), (times, index), kv, |dispute, holders| {
                    dispute.sign(&deferred.devices, &deferred.signers, holders, times.now_ms);
                    Ok(())
                });
            }
            Err(Refusal::Invalid(Invalid::MissingParent))
                if let Some((times, origin)) = terms
                    && origin.has_receipts()
                    && batch.iter().any(|full| replaces_shares(&full.fact, journal)) =>
            {
                return self.edit_dispute((id, author), (times, index), kv, |dispute, holders| {
                    dispute.await_lost_facts(holders, times.now_ms);
                    Ok(())
                });
            }
            Err(Refusal::Barred) => return Err(Denial::Barred),
            Err(refusal) => return Err(Denial::Fact(refusal.to_string())),
        };
        let out = holders.iter().filter(|key| !journal.is_holder(**key));
        let out: Vec<_> = out.map(DeviceId::key).collect();
        account.index = index;
        if !out.is_empty() {
            account.removal_index = index;
        }
        let bars = ruling.map(|ruling| ruling.dispute.save(id, kv)).unwrap_or_default();
        if !out.is_empty() || !bars.is_empty() || admitted.published.is_some() {
            self.outbox.publish(*id, account.standing(journal), &account.shards, kv);
            note_if_told(&self.outbox, id, kv);
        }
        if account.proposals > 0 {
            let facts = batch.iter().map(|full| &full.fact);
            let mut proposals = Proposals::load(id, kv);
            proposals.prune(&facts.filter_map(Fact::proposal_id).collect::<Vec<_>>(), journal);
            account.proposals = proposals.save(id, kv);
        }
        account.save(id, kv);
        Ok((Answer::Done, Some(account.change(journal, out, bars))))
    }

    /// Adds or takes back the signature of `by` on the removal of `devices` (S7).
    pub(crate) fn vote(
        &mut self,
        who: &Caller,
        (devices, vote): (&[DeviceId], Vote),
        (times, index): (Times, u64),
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let latest = Ballot::load(&who.account, who.device, kv).turn;
        match &vote {
            Vote::Withdraw { facts, .. } => Ballot::withdraw(&who.account, who.device, facts, kv),
            Vote::Sign => Ballot::count_vote(&who.account, who.device, kv),
        }
        self.edit_dispute((&who.account, who.device), (times, index), kv, |dispute, holders| {
            match vote {
                Vote::Withdraw { turn, .. } if turn < latest => {}
                Vote::Withdraw { .. } => dispute.withdraw(devices, who.device, holders),
                // A member signs with a fact, so that the policy is checked.
                Vote::Sign
                    if dispute.has_voter(who.device) && !holders.members.contains(&who.device) =>
                {
                    dispute.sign(devices, &[who.device], holders, times.now_ms);
                }
                Vote::Sign => return Err(Denial::Removed),
            }
            Ok(())
        })
    }

    fn edit_dispute(
        &mut self,
        (id, asker): (&AccountId, DeviceId),
        (times, index): (Times, u64),
        kv: &mut Kv,
        edit: impl FnOnce(&mut Dispute, &Holders) -> Result<(), Denial>,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let (mut account, journal) = (Account::load(id, kv)?, self.journals.open(id, kv));
        let mut dispute = Dispute::at(times, journal, kv);
        edit(&mut dispute, &journal.holders_today())?;
        let is_news = dispute != Dispute::load(id, kv);
        let bars = dispute.save(id, kv);
        let change = is_news.then(|| account.change(journal, Vec::new(), bars.clone()));
        if !bars.is_empty() {
            account.index = index;
            account.save(id, kv);
            self.outbox.publish(*id, account.standing(journal), &account.shards, kv);
            note_if_told(&self.outbox, id, kv);
            dispute = Dispute::load(id, kv);
        }
        let turn = Ballot::load(id, asker, kv).turn;
        Ok((Answer::Pending(dispute.describe(times.now_ms, turn, kv)), change))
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
        let completes = |fact| {
            journal.fact(&Reading(kv), fact).is_some_and(|it| it.proposal_id() == Some(*proposal))
        };
        if journal.ids().rev().take(LATELY).any(completes) {
            let why = "the last signature came first, so that change has been made";
            return Err(Denial::Fact(why.into()));
        }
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

    /// As [`runs::begin`].
    pub(crate) fn begin_run(&mut self, who: &Caller, after: Run, run: Run, kv: &mut Kv) -> Run {
        let latest = runs::begin(who, after, run, kv);
        self.outbox.renew_runs(who.account, kv);
        latest
    }

    /// Shard `at` has the account's standing of `index`.
    pub(crate) fn told(&mut self, at: ShardId, id: &AccountId, index: u64, kv: &mut Kv) {
        self.outbox.told(at, id, index);
        note_if_told(&self.outbox, id, kv);
    }

    pub(crate) fn reregister(&mut self, id: &AccountId, at: ShardId, kv: &mut Kv) {
        if self.register(id, at, kv).is_err() {
            let mut shards: BTreeSet<ShardId> = Space::Awaiting.of(id).get(kv).unwrap_or_default();
            shards.insert(at);
            Space::Awaiting.of(id).put(kv, &shards);
        }
    }

    fn load(&mut self, id: &AccountId, kv: &Kv) -> Result<(Account, &Journal), Denial> {
        Ok((Account::load(id, kv)?, self.journals.open(id, kv)))
    }
}

/// Whether `fact` replaces the recovery key in force. If a restore has lost it, the owner's shares
/// work only once the facts before it are back, so those are taken however late they come (S8).
fn replaces_shares(fact: &Fact, journal: &Journal) -> bool {
    journal.recovery_key() == Some(fact.author())
        && fact.change().is_some_and(|change| change.recovery().is_some())
}

/// The bars that go with the account's latest standing. Any change to them makes a later one.
pub(crate) fn bars(id: &AccountId, standing: &Standing, kv: &Kv) -> Vec<Bar> {
    let (dispute, index) = (Dispute::load(id, kv), standing.index);
    let bar = |&device| Some(Bar { account: *id, device, by: dispute.barred_by(device)?, index });
    standing.devices.iter().filter_map(bar).collect()
}

/// When the account's dispute is to end, if one is open on the present count.
pub(crate) fn dispute_ends_ms(id: &AccountId, times: Times, kv: &Kv) -> Option<u64> {
    Dispute::load(id, kv).ends_ms(times)
}

/// Once no shard is owed a standing, every bar holds everywhere.
fn note_if_told(outbox: &Outbox, id: &AccountId, kv: &mut Kv) {
    if outbox.untold(id) == 0 {
        let mut dispute = Dispute::load(id, kv);
        dispute.note_told(true);
        dispute.save(id, kv);
    }
}

/// Creating and abandoning exclude each other at one shard, so no clock decides who has a name.
pub(crate) fn abandon(id: &AccountId, kv: &mut Kv) -> Result<(), Denial> {
    if Account::load(id, kv).is_ok() || crate::Closure::load(id, kv).is_some() {
        return Err(Denial::NameTaken);
    }
    Space::Abandoned.of(id).put(kv, &true);
    Ok(())
}

pub(crate) fn revive(id: &AccountId, kv: &mut Kv) {
    Space::Abandoned.of(id).delete(kv);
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
