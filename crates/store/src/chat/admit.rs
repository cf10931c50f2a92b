//! Whether an entry may be added to its conversation (S4 to S6). Nothing here changes state.

use std::collections::BTreeMap;

use lanternpost_crypto::{Hash, Seal};
use lanternpost_identity::AccountId;
use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_wire::{
    Append, Body, Denial, Entry, KeyRecord, LogHash, Members, Origin, StaleReason, next,
};

use super::device_set::{held, seats};
use super::group::admission::{AdmissionContext, Effect, Objection, require};
use super::group::{NewFacts, fact_to_repeat, has_facts};
use super::state::{Access, KeyState, Status};
use crate::{Caller, closure, sender_sessions};

impl AdmissionContext<'_> {
    /// If the entry is admitted, its seals are left in the order of their seats.
    pub fn admit(&self, append: &mut Append) -> Result<Effect, Objection> {
        let entry = &*append.entry;
        let (log, writer) = (self.log, self.writer);
        require(writer.status == Status::Unbarred || broken(Rule::S4), Denial::Removed)?;
        require(self.may_write(entry), Denial::NotInChat)?;
        require(append.attempt >= writer.attempt, StaleReason::Attempt)?;
        if let Some(run) = append.run {
            let least = sender_sessions::least(
                &Caller { account: entry.account, device: entry.device },
                self.kv,
            );
            require(run >= least, StaleReason::SenderSession { least })?;
        }
        require((entry.n, entry.prev) == (writer.tip.n + 1, writer.tip.hash), StaleReason::Chain)?;
        let is_unnamed = [append.key_record, log.record].contains(&LogHash::default())
            || matches!(entry.body, Body::Group { .. });
        require(is_unnamed || append.key_record == log.record, StaleReason::Generation)?;
        require(append.read_to.is_none_or(|seq| seq >= log.must_read), StaleReason::Heads)?;
        if let Body::Key(record) = &entry.body {
            require(record.generation == log.generation + 1, StaleReason::Generation)?;
            let effect = match record.heads.is_empty() {
                true => Effect { members: Some(self.after_key(entry, record)?), step: None },
                false => self.admit_facts(entry)?,
            };
            let others = record.roster.iter().map(|seat| seat.account);
            sort_seals(&mut append.seals, others.filter(|account| *account != entry.account))?;
            return Ok(effect);
        }
        let member_list = self.member_list.ok_or(StaleReason::Generation)?;
        let mut sealed_to = None;
        let mut members = None;
        let is_under_current_key = |generation| {
            require(generation == log.generation, StaleReason::Generation)?;
            if log.key == KeyState::Current || broken(Rule::S4) {
                return Ok(());
            }
            self.check_open(&entry.account, &member_list.members)?;
            Err(Objection::NeedsKey)
        };
        match &entry.body {
            Body::Message { generation, .. } => is_under_current_key(*generation)?,
            body @ Body::Unknown { .. } => {
                is_under_current_key(next::message(body).ok_or(Denial::Unsupported)?.0)?
            }
            Body::Leave | Body::LeaveAt { .. } | Body::GivenBack { .. } => {
                members = Some(self.admit_old_leaving(entry, &member_list.members)?)
            }
            Body::ChainEnd { device, tip, last_fact } => {
                let named = Caller { account: entry.account, device: *device };
                let is_repeat =
                    last_fact.is_some() && fact_to_repeat(&entry.chat, &named, self.kv).is_some();
                let due = self.target.is_some_and(|out| {
                    (out.account, out.tip) == (entry.account, *tip)
                        && (out.status == Status::Barred || is_repeat)
                });
                require(due && (tip.n > 0 || last_fact.is_some()), StaleReason::ChainEnd)?;
            }
            Body::KeyRequest { generation, .. } | Body::KeyRepair { generation, .. }
                if !(1..=log.generation).contains(generation) =>
            {
                return Err(StaleReason::Generation.into());
            }
            Body::KeyRequest { epoch, .. } | Body::GroupKeyRequest { epoch, .. } => {
                // A device that is out may know any older epoch.
                let published = held(&entry.account, self.kv).map(|device_set| device_set.epoch);
                require(published == Some(*epoch), Denial::WrongEpoch)?;
            }
            Body::KeyRepair { account, .. } | Body::GroupKeyRepair { account, .. } => {
                require(member_list.holds(account), Denial::BadRoster)?;
                sealed_to = Some(*account);
            }
            Body::Key(_) => {}
            Body::Group { .. } => return self.admit_facts(entry),
        }
        sort_seals(&mut append.seals, sealed_to.into_iter())?;
        Ok(Effect { members, step: None })
    }

    /// A one-to-one conversation gets no new key while either account is closed.
    fn check_open(&self, author: &AccountId, members: &Members) -> Result<(), Denial> {
        let pair = members.list.iter().take_while(|_| members.origin == Origin::Direct);
        closure::check_open(author, &Vec::from_iter(pair.map(|it| it.account)), self.kv)
    }

    /// Who may found a conversation is for its first key record to show.
    fn may_write(&self, entry: &Entry) -> bool {
        let has_left = || Access::key(&entry.account, &entry.chat).get::<Access>(self.kv).is_some();
        self.member_list.is_none_or(|member_list| member_list.holds(&entry.account))
            || matches!(entry.body, Body::ChainEnd { .. }) && has_left()
    }

    fn after_key(&self, entry: &Entry, record: &KeyRecord) -> Result<Members, Objection> {
        let before = self.member_list.map(|member_list| &member_list.members);
        let is_group = before.is_some_and(|it| it.origin != Origin::Direct);
        let needs_heads = !self.new.facts.is_empty() || is_group && has_facts(&entry.chat, self.kv);
        require(!needs_heads, StaleReason::Heads)?;
        // A roster that a leaving has overtaken is out of date rather than wrong.
        let expected = match before {
            Some(before) => before.changed(&entry.account, &record.added, &record.removed)?,
            None => Members::after_key(None, &entry.chat, &entry.account, record)?,
        };
        self.check_open(&entry.account, &expected)?;
        let seats = seats(&expected, self.kv).map_err(StaleReason::Unregistered)?;
        require(seats == record.roster, StaleReason::Roster(seats))?;
        Ok(Members::after_key(before, &entry.chat, &entry.account, record)?)
    }
}

/// Checks that there is exactly one seal for each of `accounts`, and puts them in that order.
fn sort_seals(
    seals: &mut Vec<(AccountId, Seal)>,
    accounts: impl Iterator<Item = AccountId>,
) -> Result<(), Denial> {
    let count = seals.len();
    let mut given: BTreeMap<_, _> = seals.drain(..).collect();
    for account in accounts {
        seals.push(given.remove_entry(&account).ok_or(Denial::BadRoster)?);
    }
    if seals.len() == count { Ok(()) } else { Err(Denial::BadRoster) }
}

/// An entry that has been committed to the shard's log.
pub(crate) struct Proposed {
    pub append: Append,
    pub new: NewFacts,
    pub hash: Hash,
    pub membership_index: u64,
    pub at_ms: u64,
    pub uptime: Option<lanternpost_wire::Uptime>,
    pub index: u64,
    /// How many eras have followed the first.
    pub restores: u64,
    /// The command's version.
    pub version: lanternpost_wire::Version,
    /// Its size.
    pub bytes: u64,
    pub stage: Stage,
    /// The members that are barred while their removal waits for the ledger.
    pub expelled: Vec<AccountId>,
}

/// What is to become of an entry that is admitted.
#[derive(Clone)]
pub(crate) enum Stage {
    /// It is saved.
    Final,
    /// Nothing, since the ledger must first have it. It is answered `Unwritten` with those who would
    /// go, or else turned down with the `objection`.
    Judging { objection: Option<StaleReason> },
    /// It is saved, and has had its turn. It was prepared at the shard's `index`.
    Written { index: u64 },
}
