//! A shard's accounts: their journals (S1, S2, S7, S8), and what they owe their conversations (S3).

mod ballot;
mod dispute;
mod early_bars;
mod given_up;
mod installing;
mod journals;
mod limits;
mod orders;
mod outbox;
mod preview;
mod proposals;
mod query;
mod reconcile;
mod recovering;
mod roll;
mod ruling;
pub(crate) mod tenure;
pub(crate) mod unconnected;
mod v3_votes;
pub(crate) mod wakeups;

use std::collections::BTreeSet;

use dispute::{Dispute, Scene};
use early_bars::BarsInForce;
pub(crate) use early_bars::EarlyBars;
pub(crate) use installing::Before;
use journals::{Journals, Writing};
use lanternpost_crypto::PublicKey;
use lanternpost_identity::{
    AccountId, Audience, Candidate, DeviceId, Fact, FactSecrets, FullFact, Invalid, Journal,
    Referee, Refusal,
};
use lanternpost_replica::{Kv, ShardId};
use lanternpost_wire::limits::{MAX_SUBMITTED_FACTS, MAX_SUBMITTED_SIGNATURES};
use lanternpost_wire::{Answer, Denial, SenderSession, Version};
use outbox::Outbox;
pub(crate) use preview::Preview;
use proposals::Proposals;
use ruling::Ruling;
use serde::{Deserialize, Serialize};
use tenure::Tenure;

use crate::keys::Space;
use crate::rules::Rules;
use crate::{AccountChange, Bar, Caller, Change, DeviceSet, Origin, Times, sender_sessions};

/// As [`AccountChange::bars`].
type Bars = Vec<(DeviceId, Option<DeviceId>)>;

/// What S7 and S8 judge a batch of facts by.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub times: Times,
    pub origin: Origin,
    pub rules: Rules,
    /// Whether enough of the account's devices have checked in since a restore (S10).
    pub is_vouched_for: bool,
    /// Whether some of the account's facts are only prepared.
    pub has_unseen_facts: bool,
    /// False if the last restore has replayed a whole ledger.
    pub may_lack_changes: bool,
}

/// Takes a first fact without its seals, which a sign-up of version 0.2.0 did not keep.
struct Bare;

impl Referee for Bare {
    fn is_restoring(&self) -> bool {
        true
    }
}

/// S8. Takes lost facts at any time if together they change no one, whatever each does alone.
struct Together;

impl Referee for Together {
    fn rule(&mut self, _: Candidate<'_>) -> Result<(), Refusal> {
        Ok(())
    }

    fn is_restoring(&self) -> bool {
        true
    }

    fn allows_no_change(&self) -> bool {
        true
    }
}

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

    /// Takes note of new facts in `journal`, which had these `holders`, and returns those that are out.
    fn note_facts(
        &mut self,
        journal: &Journal,
        holders: &[DeviceId],
        arrival: Option<(Origin, Times)>,
        index: u64,
        kv: &mut Kv,
    ) -> Vec<PublicKey> {
        let out = holders.iter().filter(|key| !journal.is_holder(**key));
        if let Some((origin, times)) = arrival {
            let who = |device| Caller { account: journal.account(), device };
            out.clone().for_each(|it| unconnected::remove(&who(*it), kv));
            let joined = journal.members().into_iter().filter(|it| !holders.contains(it));
            joined.for_each(|it| unconnected::insert(&who(it), origin, times, kv));
        }
        let out: Vec<_> = out.map(DeviceId::key).collect();
        self.index = index;
        if !out.is_empty() {
            self.removal_index = index;
        }
        out
    }

    fn device_set(&self, journal: &Journal) -> DeviceSet {
        let epoch = journal.published_epoch().unwrap_or_default();
        DeviceSet { index: self.index, epoch, devices: journal.members() }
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
        self.outbox.undo(0);
    }

    pub(crate) fn create(
        &mut self,
        id: &AccountId,
        first: FullFact,
        (index, version): (u64, Version),
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        if first.fact.id().0 != id.0 {
            return Err(Denial::Fact(Invalid::WrongAccount.to_string()));
        }
        if Space::Abandoned.of(id).get(kv) == Some(true) {
            return Err(Denial::Abandoned);
        }
        let account = Account::load(id, kv).unwrap_or_default();
        let is_bare = version > 3 && first.secrets.are_missing();
        let created = self.admit(id, account, (&[first], is_bare), None, index, kv)?;
        // Only now, so that they aren't told the first device set: theirs is at least as new.
        self.register_awaiting(id, kv);
        Ok(created)
    }

    fn register_awaiting(&mut self, id: &AccountId, kv: &mut Kv) {
        if let Some(shards) = Space::Awaiting.of(id).get::<BTreeSet<ShardId>>(kv) {
            Space::Awaiting.of(id).delete(kv);
            shards.into_iter().for_each(|at| self.reregister(id, at, kv));
        }
    }

    /// `terms` is `None` for a command of version 0.2.0, to which S7 and S8 don't apply.
    pub(crate) fn submit(
        &mut self,
        id: &AccountId,
        facts: Vec<(Fact, FactSecrets)>,
        terms: Option<Terms>,
        index: u64,
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let batch: Vec<_> =
            facts.into_iter().map(|(fact, secrets)| FullFact { fact, secrets }).collect();
        Denial::check_limit("the number of facts submitted", batch.len(), MAX_SUBMITTED_FACTS)?;
        let signatures = batch.iter().map(|full| full.fact.signers().count()).sum();
        Denial::check_limit("the number of signatures", signatures, MAX_SUBMITTED_SIGNATURES)?;
        self.admit(id, Account::load(id, kv)?, (&batch, false), terms, index, kv)
    }

    fn admit(
        &mut self,
        id: &AccountId,
        mut account: Account,
        (batch, is_bare): (&[FullFact], bool),
        terms: Option<Terms>,
        index: u64,
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        self.journals.edited.push(*id);
        let journal = self.journals.open(id, kv);
        if let Some(terms) = terms.filter(|it| it.origin == Origin::New) {
            let screen =
                if terms.rules.has_ballots() { is_taken_back } else { v3_votes::is_taken_back };
            if screen(batch, journal, kv)? {
                let dispute = Dispute::under(terms, journal, kv);
                if terms.rules.ignores_spared_facts() {
                    let pending = dispute.describe(terms.times.now_ms, journal, kv);
                    return Ok((Answer::Pending(pending), None));
                }
                return self.save_dispute(id, dispute, false, (terms.times, index), kv);
            }
        }
        let holders = journal.holders();
        let recovery = journal.recovery_key();
        // Groups must know whether an account has only one device (G9). Recovery passes through none.
        let was_alone =
            journal.members().len() <= 1 && terms.is_some_and(|it| it.rules >= Rules::V5);
        let mut ruling = terms.map(|it| {
            let is_held = it.rules.has_ballots() && recovering::is_held(journal, it.times, kv);
            Ruling::new(Dispute::under(it, journal, kv), it, is_held)
        });
        let is_together = batch.len() > 1 && terms.is_some_and(|it| it.origin == Origin::Lost);
        let admitted = match &mut ruling {
            _ if is_together => journal.admit_under(&mut Together, &mut Writing(kv), batch),
            Some(ruling) => journal.admit_under(ruling, &mut Writing(kv), batch),
            None if is_bare => journal.admit_under(&mut Bare, &mut Writing(kv), batch),
            None => journal.admit(&mut Writing(kv), batch),
        };
        let admitted = match admitted {
            Ok(admitted) if admitted.added.is_empty() => return Ok((Answer::Done, None)),
            Ok(admitted) => admitted,
            // Its author can't make it again on heads that no device has been given.
            Err(Refusal::Behind | Refusal::Voids)
                if let Some(terms) = terms.filter(|it| it.has_unseen_facts)
                    && let Some(dispute) = early_bars::as_vote(batch, terms, journal, kv) =>
            {
                return self.save_dispute(id, dispute, false, (terms.times, index), kv);
            }
            Err(Refusal::Behind | Refusal::StaleSelfRemoval) => {
                let parents = batch.iter().flat_map(|full| full.fact.parents());
                let have: Vec<_> = parents.copied().collect();
                let missed = journal.facts_since(&have, Audience::Own).into_iter();
                return Ok((Answer::Missed(query::page_of_facts(journal, missed, kv)), None));
            }
            Err(Refusal::Pending) => {
                let (terms, Ruling { deferred, .. }) =
                    terms.zip(ruling).expect("only a ruling defers a fact");
                if !terms.rules.has_ballots() {
                    deferred.signers.iter().for_each(|it| v3_votes::count_vote(id, *it, kv));
                }
                let mut dispute = Dispute::under(terms, journal, kv);
                let holders = &journal.holders_today();
                let scene = Scene { holders, now_ms: terms.times.now_ms, rules: terms.rules };
                dispute.sign(&deferred.devices, &deferred.signers, scene);
                return self.save_dispute(id, dispute, false, (terms.times, index), kv);
            }
            Err(Refusal::Invalid(Invalid::MissingParent))
                if let Some(terms) = terms
                    && terms.origin.has_receipts()
                    && batch.iter().any(|full| replaces_shares(&full.fact, journal)) =>
            {
                let mut dispute = Dispute::under(terms, journal, kv);
                dispute.await_lost_facts(&journal.holders_today(), terms.times.now_ms);
                return self.save_dispute(id, dispute, false, (terms.times, index), kv);
            }
            Err(Refusal::Barred) => return Err(Denial::Barred),
            Err(refusal) => return Err(Denial::Fact(refusal.to_string())),
        };
        let mut added = batch.iter().filter(|it| admitted.added.contains(&it.fact.id()));
        let is_by_shares = added.any(|it| Some(it.fact.author()) == recovery);
        if is_by_shares {
            recovering::release(id, kv);
        }
        let arrival = terms.filter(|it| it.rules >= Rules::V5).map(|it| (it.origin, it.times));
        let out = account.note_facts(journal, &holders, arrival, index, kv);
        if let Some(terms) = terms.filter(|it| it.rules.holds_resignations()) {
            let is_by_shares = is_by_shares && terms.origin == Origin::New;
            let how = (is_by_shares, terms.origin == Origin::New && terms.rules.dates_links());
            Tenure::note(id, (&holders, &journal.members()), how, terms.times, kv);
        }
        let bars = ruling.map(|ruling| ruling.dispute.save(id, kv)).unwrap_or_default();
        if !out.is_empty() || !bars.is_empty() || admitted.published.is_some() || was_alone {
            self.outbox.publish(*id, account.device_set(journal), &account.shards, kv);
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

    /// Stores `dispute`, and publishes its bars. Devices are told if it has changed, or in any case
    /// if the caller `has_news`.
    fn save_dispute(
        &mut self,
        id: &AccountId,
        mut dispute: Dispute,
        has_news: bool,
        (times, index): (Times, u64),
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let (mut account, journal) = (Account::load(id, kv)?, self.journals.open(id, kv));
        let is_news = has_news || dispute != Dispute::load(id, kv);
        let bars = dispute.save(id, kv);
        let change = is_news.then(|| account.change(journal, Vec::new(), bars.clone()));
        if !bars.is_empty() {
            account.index = index;
            account.save(id, kv);
            self.outbox.publish(*id, account.device_set(journal), &account.shards, kv);
            note_if_told(&self.outbox, id, kv);
            dispute = Dispute::load(id, kv);
        }
        Ok((Answer::Pending(dispute.describe(times.now_ms, journal, kv)), change))
    }

    /// The registration and the device set are one step, so no later device set can miss shard `at`.
    pub(crate) fn register(
        &mut self,
        id: &AccountId,
        at: ShardId,
        kv: &mut Kv,
    ) -> Result<(DeviceSet, Option<Change>), Denial> {
        let (mut account, journal) = self.load(id, kv)?;
        let change = account.shards.binary_search(&at).err().map(|place| {
            account.shards.insert(place, at);
            account.save(id, kv);
            Change::Registered(*id)
        });
        Ok((account.device_set(journal), change))
    }

    /// As [`sender_sessions::begin`].
    pub(crate) fn begin_sender_session(
        &mut self,
        who: &Caller,
        after: SenderSession,
        run: SenderSession,
        kv: &mut Kv,
    ) -> SenderSession {
        let latest = sender_sessions::begin(who, after, run, kv);
        self.outbox.renew_sender_sessions(who.account, kv);
        latest
    }

    /// Shard `at` has the account's device set of `index`.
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

/// Whether `batch` has a removal that its author has declined since. A fact that someone else has
/// declined is refused, and so is one that adds a key which has given its link up.
fn is_taken_back(batch: &[FullFact], journal: &Journal, kv: &Kv) -> Result<bool, Denial> {
    let ballots = dispute::load_ballots(&journal.account(), kv);
    for fact in batch.iter().map(|full| &full.fact).filter(|it| !journal.contains(it.id())) {
        let Some(change) = fact.change() else { continue };
        given_up::check(&journal.account(), change, kv)?;
        proposals::check_not_declined(fact, &ballots)?;
        let ballot = ballots.of(fact.author()).filter(|it| journal.is_member(it.device));
        let mut targets = change.removed().iter().filter(|it| journal.is_member(**it));
        if ballot.is_some_and(|ballot| targets.any(|it| ballot.spares.contains(it))) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether `fact` replaces the recovery key in force. If a restore has lost it, the owner's shares
/// work only once the facts before it are back, so those are taken however late they come (S8).
fn replaces_shares(fact: &Fact, journal: &Journal) -> bool {
    journal.recovery_key() == Some(fact.author())
        && fact.change().is_some_and(|change| change.recovery().is_some())
}

/// The bars that go with the account's latest device set. Any change to them makes a later one.
pub(crate) fn bars(id: &AccountId, device_set: &DeviceSet, kv: &Kv) -> Vec<Bar> {
    let (bars, index) = (BarsInForce::load(id, kv), device_set.index);
    let bar = |&device| Some(Bar { account: *id, device, by: bars.by(device)?, index });
    let suspension = crate::Quota::load(id, kv).is_suspended.then(|| Bar::suspension(*id, index));
    device_set.devices.iter().filter_map(bar).chain(suspension).collect()
}

/// When the account's dispute is to end, if one is open on the present count.
pub(crate) fn dispute_ends_ms(id: &AccountId, times: Times, rules: Rules, kv: &Kv) -> Option<u64> {
    Dispute::load(id, kv).ends_ms(times, rules)
}

/// Once no shard is owed a device set, every bar holds everywhere.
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
