//! An account's part in [the roll call](crate::roll_call) after a restore (S10).
//!
//! A device whose removal was lost checks in like any other, so one device's word is not enough.

use lanternpost_identity::{
    self as identity, AccountId, DeviceId, Fact, FactSecrets, Journal, Refusal,
};
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{Answer, Attendance, Denial, Quarantine};
use minicbor::{Decode, Encode};

use super::dispute::Dispute;
use super::{Accounts, Terms};
use crate::keys::Space;
use crate::roll_call::RollCall;
use crate::{Caller, Change, WakeupList};

#[derive(Encode, Decode)]
struct Row {
    #[n(0)]
    era: u64,
    /// The members at the restore, less those that a lost fact has put out.
    #[n(1)]
    witnesses: Vec<DeviceId>,
    /// The devices that have checked in, and from when that counts.
    #[n(2)]
    present: Vec<(DeviceId, u64)>,
    /// Whether the shares have made a change since the restore.
    #[n(3)]
    has_used_shares: bool,
    /// Whether it was vouched for in an earlier roll call, whose quarantine this one continues.
    #[n(4)]
    was_vouched_for: bool,
    /// The members whose links were lost, and are back. They are awaited too, but vouch for nothing.
    #[n(5)]
    returned: Option<Vec<DeviceId>>,
}

pub(super) struct Roll {
    call: RollCall,
    row: Row,
}

impl Roll {
    pub fn load(call: RollCall, journal: &Journal, kv: &Kv) -> Self {
        let stored = Space::AccountRoll.of(journal.account()).get(kv).map(|Tagged::<Row>(it)| it);
        let new = Row {
            era: call.era,
            witnesses: journal.members(),
            present: Vec::new(),
            has_used_shares: false,
            was_vouched_for: false,
            returned: None,
        };
        let row = match stored.map(|row| Self { call, row }) {
            Some(it) if it.row.era == call.era => it.row,
            Some(it) if call.continues(it.row.era) => match it.is_vouched_for(journal) {
                true => Row { was_vouched_for: true, ..new },
                false => Row { era: call.era, present: Vec::new(), ..it.row },
            },
            _ => new,
        };
        Self { call, row }
    }

    fn save(&self, account: &AccountId, kv: &mut Kv) {
        Space::AccountRoll.of(account).put(kv, &Tagged(&self.row));
    }

    fn is_present(&self, device: DeviceId) -> bool {
        self.row.present.iter().any(|&(it, ms)| it == device && self.call.counts(ms))
    }

    /// Whether two of the witnesses that `count` have checked in, or the only one has.
    fn has_two(&self, count: impl Fn(DeviceId) -> bool) -> bool {
        let counted = || self.row.witnesses.iter().copied().filter(|it| count(*it));
        counted().filter(|it| self.is_present(*it)).count() >= counted().count().min(2)
    }

    /// Any of these that stays away may be the only one that knows of a lost change.
    fn awaited(&self, journal: &Journal) -> impl Iterator<Item = DeviceId> {
        // Of two members, the returned one could have removed only the other, which need not have returned it.
        let returned = self.row.returned.iter().flatten().filter(|_| journal.members().len() > 2);
        let all = self.row.witnesses.iter().chain(returned).copied();
        all.filter(|&it| journal.is_member(it) && !self.is_present(it))
    }

    fn awaits_a_witness(&self, journal: &Journal) -> bool {
        !self.row.was_vouched_for && self.awaited(journal).next().is_some()
    }

    /// Removing the other witnesses is not enough for this, since a thief would do just that.
    fn is_vouched_for(&self, journal: &Journal) -> bool {
        self.row.was_vouched_for || self.has_two(|_| true) && !self.awaits_a_witness(journal)
    }

    /// Whether a device that one voter links alone has a vote. A witness with none may be an accomplice.
    fn gives_votes(&self, journal: &Journal, kv: &Kv) -> bool {
        let dispute = Dispute::at(self.call.times(), journal, kv);
        self.has_two(|_| true) && self.has_two(|it| dispute.has_voter(it))
    }

    /// Gives a vote to the members that were linked too early for one, as if they were linked now.
    fn enfranchise(&self, journal: &Journal, kv: &mut Kv) {
        let (account, holders) = (journal.account(), journal.holders_today());
        let mut dispute = Dispute::load(&account, kv);
        let mut early = holders.members.clone();
        early.retain(|it| dispute.is_open() && !dispute.has_voter(*it));
        let is_quiet = !dispute.guards_grants() && dispute.is_spent(&holders, 0);
        if !early.is_empty() && is_quiet && self.gives_votes(journal, kv) {
            dispute.add_voters(early.into_iter());
            dispute.save(&account, kv);
        }
    }

    fn quarantine(&self, journal: &Journal) -> Option<Quarantine> {
        let is_alone = journal.members().len() == 1;
        self.call
            .quarantine
            .filter(|_| !(is_alone || self.row.has_used_shares) && self.awaits_a_witness(journal))
    }

    pub fn attendance(&self, device: DeviceId, journal: &Journal, kv: &Kv) -> Attendance {
        let (Self { call, row }, quarantine) = (self, self.quarantine(journal));
        Attendance {
            owes_account: journal.is_member(device) && !row.present.contains(&(device, 0)),
            owes_groups: call.asks_for_groups
                && quarantine.is_none()
                && call.groups_from_ms(&journal.account(), kv) != Some(0),
            quarantine,
            awaited: self
                .awaited(journal)
                .filter(|it| quarantine.is_some() && *it != device)
                .collect(),
        }
    }

    /// Refuses a new fact that has to wait. A second replacement of the same shares could never be
    /// undone (J4), so the shares alone don't vouch for one.
    pub fn check(&self, fact: &Fact, journal: &Journal) -> Result<(), Refusal> {
        let is_grant = fact.change().is_some_and(identity::Change::is_grant);
        if self.call.quarantine.is_none() || !is_grant {
            return Ok(());
        }
        if super::replaces_shares(fact, journal) && !self.is_vouched_for(journal) {
            return Err(Refusal::SharesInQuarantine);
        }
        match self.quarantine(journal) {
            Some(_) if journal.recovery_key() != Some(fact.author()) => Err(Refusal::InQuarantine),
            _ => Ok(()),
        }
    }

    /// Awaits the devices that lost facts have added to those `before`.
    fn await_returned(&mut self, before: &[DeviceId], journal: &Journal) {
        let joined =
            Vec::from_iter(journal.members().into_iter().filter(|it| !before.contains(it)));
        if !joined.is_empty() {
            self.row.returned.get_or_insert_default().extend(joined);
        }
    }

    /// Facts have been admitted to `journal`, which `were_lost` or are new.
    pub fn note(mut self, journal: &Journal, were_lost: bool, by_shares: bool, kv: &mut Kv) {
        let Row { witnesses, has_used_shares, .. } = &mut self.row;
        *has_used_shares |= by_shares;
        if were_lost {
            witnesses.retain(|it| journal.is_member(*it));
        }
        if witnesses.is_empty() {
            *witnesses = journal.members();
        }
        self.save(&journal.account(), kv);
    }
}

impl Accounts {
    /// As [`Accounts::submit`], during a roll call.
    pub(crate) fn submit_in(
        &mut self,
        call: RollCall,
        id: &AccountId,
        facts: Vec<(Fact, FactSecrets)>,
        (terms, index): (Terms, u64),
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let (_, journal) = self.load(id, kv)?;
        let members = journal.members();
        let (mut roll, were_lost) = (Roll::load(call, journal, kv), terms.origin.has_receipts());
        let mut by_shares = false;
        for (fact, _) in facts.iter().filter(|it| !were_lost && !journal.contains(it.0.id())) {
            roll.check(fact, journal).map_err(|refusal| Denial::Fact(refusal.to_string()))?;
            by_shares |= journal.recovery_key() == Some(fact.author());
        }
        let (before, terms) =
            (journal.len(), Terms { is_vouched_for: roll.gives_votes(journal, kv), ..terms });
        let result = self.submit(id, facts, Some(terms), index, kv)?;
        let journal = self.journals.open(id, kv);
        if journal.len() > before {
            if were_lost && call.quarantine.is_some() && terms.rules.awaits_all_who_may_know() {
                roll.await_returned(&members, journal);
            }
            roll.note(journal, were_lost, by_shares, kv);
        }
        Ok(result)
    }

    /// A wake-up carries its message, so an account in quarantine is woken only for alerts.
    pub(crate) fn withhold_wakeups(&mut self, call: RollCall, list: &mut WakeupList, kv: &Kv) {
        if call.quarantine.is_none() || list.subscribers.is_empty() {
            return;
        }
        let journal = self.journals.open(&list.account, kv);
        if Roll::load(call, journal, kv).quarantine(journal).is_some() {
            (list.latest, list.mentions) = (None, Vec::new());
        }
    }

    pub(crate) fn check_in(
        &mut self,
        call: RollCall,
        Caller { account, device }: Caller,
        is_silent: bool,
        kv: &mut Kv,
    ) -> Result<Option<Change>, Denial> {
        let (_, journal) = self.load(&account, kv)?;
        let (mut roll, from_ms) = (Roll::load(call, journal, kv), call.counts_from_ms(is_silent));
        let (before, Row { witnesses, present, .. }) = (roll.quarantine(journal), &mut roll.row);
        if journal.is_member(device) && present.iter().all(|it| it.0 != device || from_ms < it.1) {
            present.retain(|(it, _)| {
                *it != device && (witnesses.contains(it) || journal.is_member(*it))
            });
            present.push((device, from_ms));
            roll.save(&account, kv);
            roll.enfranchise(journal, kv);
        }
        Ok((roll.quarantine(journal) != before).then_some(Change::Registered(account)))
    }
}
