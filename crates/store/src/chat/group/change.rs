//! Whether an entry, and the new facts that come with it, fit a group's present heads.

use lanternpost_group::{Change, Fact, Invalid, Signer};
use lanternpost_wire::limits::MAX_GROUP_HISTORY_BYTES;
use lanternpost_wire::{Body, Denial, Entry, Members, StaleReason, era_rank};

use super::admission::{AdmissionContext, Effect, Objection, require};
use super::{Step, may_begin};
use crate::chat::device_set::{held, seats};
use crate::closure;

impl AdmissionContext<'_> {
    pub(in crate::chat) fn admit_facts(&self, entry: &Entry) -> Result<Effect, Objection> {
        let mut step = Step::new(entry.chat, self.kv);
        let mut bytes = step.after.bytes as usize;
        for encoded in &self.new.facts {
            let fact = Fact::from_trusted(encoded.clone()).map_err(Denial::from)?;
            require(fact.chat() == entry.chat, Denial::from(Invalid::OtherGroup))?;
            require(is_by_author(&fact, entry), Denial::BadSignature)?;
            let follows = !step.facts.is_empty() || fact.parents() == step.after.state.heads();
            require(follows && self.is_timely(&fact), StaleReason::Heads)?;
            step.after.state.push(&fact).map_err(Denial::from)?;
            bytes += encoded.len();
            step.facts.push(fact);
        }
        let is_on_heads = entry.body.heads() == step.after.state.heads();
        if step.facts.is_empty() {
            require(matches!(entry.body, Body::Key(_)), Denial::from(Invalid::Missing))?;
            require(is_on_heads, StaleReason::Heads)?;
        } else if !step.only_shrinks(self.member_list) {
            self.new.limit.map_or(Ok(()), |limit| Err(Denial::Limit(limit)))?;
            Denial::check_limit("the size of the group's changes", bytes, MAX_GROUP_HISTORY_BYTES)?;
        }
        require(is_on_heads, Denial::from(Invalid::Malformed))?;
        let members = step.members().ok_or(StaleReason::Heads)?;
        self.admit_members(entry, &members)?;
        Ok(Effect { members: Some(members), step: Some(Box::new(step)) })
    }

    fn is_timely(&self, fact: &Fact) -> bool {
        match fact.change() {
            Change::Import { .. } if self.member_list.is_none() => false,
            change if change.is_root() => may_begin(fact, self.member_list),
            _ => era_rank(fact.era()) <= era_rank(self.new.era),
        }
    }

    fn admit_members(&self, entry: &Entry, members: &Members) -> Result<(), Objection> {
        let is_new = |account: &_| !self.member_list.is_some_and(|it| it.holds(account));
        let mut newcomers: Vec<_> =
            members.list.iter().map(|it| it.account).filter(is_new).collect();
        closure::check_open(&entry.account, &newcomers, self.kv)?;
        newcomers.retain(|account| held(account, self.kv).is_none());
        require(newcomers.is_empty(), StaleReason::Unregistered(newcomers))?;
        let Body::Key(record) = &entry.body else { return Ok(()) };
        let lists = [&record.added, &record.removed, &record.restated];
        let is_sound = record.origin == members.origin
            && lists.iter().all(|list| list.is_empty())
            && members.get(&entry.account).is_some();
        require(is_sound, Denial::BadRoster)?;
        let seats = seats(members, self.kv).map_err(StaleReason::Unregistered)?;
        let is_seated = seats.iter().any(|seat| seat.account == entry.account);
        require(is_seated, StaleReason::Unregistered(vec![entry.account]))?;
        require(seats == record.roster, StaleReason::Roster(seats))
    }
}

fn is_by_author(fact: &Fact, &Entry { account, device, epoch, .. }: &Entry) -> bool {
    match fact.change() {
        Change::Create { creator, .. } => *creator == account,
        Change::Import { .. } => true,
        _ => fact.signer() == Some(Signer { account, device, epoch }),
    }
}
