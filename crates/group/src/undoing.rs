//! Reversing what a stolen device did to a group, with ordinary facts.
//!
//! The log is read again without the thief's facts, and without the acts of admins whom it appointed.
//! The changes that lead from the present state to that one are then an admin's to sign, so they give
//! no one a power, and once they are made there are none left to make.

use std::collections::BTreeSet;

use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;

use crate::{Change, Effect, Event, Fact, Group, Kind, State};

/// What a thief has done to a group, and what is left to reverse of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Undoing {
    /// Its acts and its accomplices', oldest first, each with whether it still has its effect.
    pub acts: Vec<(Event, bool)>,
    /// What reverses them, in this order. Whoever has to go goes first.
    pub changes: Vec<Change>,
}

/// The group as it would be without the thief.
#[derive(Default)]
struct Rightful {
    members: Vec<AccountId>,
    /// Most senior first.
    admins: Vec<AccountId>,
    title: Option<Hash>,
}

impl Group {
    /// What the facts that `is_stolen` picks have done, and how to reverse it.
    pub fn undoing(&self, is_stolen: impl Fn(&Fact) -> bool) -> Undoing {
        let (mut rightful, mut planted, mut acts) = (Rightful::default(), BTreeSet::new(), vec![]);
        for event in self.log().into_iter().filter(|it| it.effect != Effect::Void) {
            let fact = self.get(&event.fact).expect("the log is of facts that are held");
            let is_thiefs = event.by.is_some()
                && (is_stolen(fact) || fact.acting_admin().is_some_and(|it| planted.contains(&it)));
            match event.kind {
                Kind::Appointed if is_thiefs && !rightful.admins.contains(&event.account) => {
                    planted.insert(event.account);
                }
                Kind::Removed | Kind::Left | Kind::Closed | Kind::Demoted => {
                    planted.remove(&event.account);
                }
                _ => {}
            }
            if is_thiefs { acts.push(event) } else { rightful.take(&event, fact) }
        }
        let changes = rightful.changes_from(self.state(), &acts);
        let stands = |it: Event| (it, changes.iter().any(|change| reverses(change, &it)));
        Undoing { acts: acts.into_iter().map(stands).collect(), changes }
    }
}

impl Rightful {
    fn take(&mut self, event: &Event, fact: &Fact) {
        let account = event.account;
        match (event.kind, fact.change()) {
            (Kind::Imported, Change::Import { admin, .. }) if *admin != account => {
                self.seat(account)
            }
            (Kind::Created | Kind::Imported | Kind::Appointed, _) => self.appoint(account),
            (Kind::Added, _) => self.seat(account),
            (Kind::Succeeded, _) if self.admins.is_empty() && self.members.contains(&account) => {
                self.appoint(account);
            }
            (Kind::Demoted, _) => self.admins.retain(|it| *it != account),
            (Kind::Removed | Kind::Left | Kind::Closed, _) => {
                self.members.retain(|it| *it != account);
                self.admins.retain(|it| *it != account);
            }
            (Kind::Renamed, Change::Rename(title)) => self.title = Some(*title),
            (Kind::Succeeded | Kind::Renamed, _) => {}
        }
    }

    fn seat(&mut self, account: AccountId) {
        if !self.members.contains(&account) {
            self.members.push(account);
        }
    }

    fn appoint(&mut self, account: AccountId) {
        self.seat(account);
        if !self.admins.contains(&account) {
            self.admins.push(account);
        }
    }

    fn changes_from(&self, now: &State, acts: &[Event]) -> Vec<Change> {
        if acts.is_empty() {
            return Vec::new();
        }
        let gone = Vec::from_iter(now.members().filter(|it| !self.members.contains(it)));
        let back = Vec::from_iter(self.members.iter().copied().filter(|it| !now.is_member(it)));
        let mut admins = now.admins();
        admins.retain(|it| !gone.contains(it));
        // Rank is the order of appointment, so from the first one out of place all are appointed anew.
        let mut in_place = 0;
        admins.retain(|it| {
            let is_in_place = self.admins.get(in_place) == Some(it);
            in_place += usize::from(is_in_place);
            !is_in_place
        });
        let is_renamed =
            acts.iter().any(|it| it.kind == Kind::Renamed) && now.title() != self.title;
        let mut changes = Vec::from_iter((!gone.is_empty()).then_some(Change::Remove(gone)));
        changes.extend(admins.into_iter().map(Change::Demote));
        changes.extend((!back.is_empty()).then_some(Change::Add(back)));
        changes.extend(self.admins[in_place..].iter().copied().map(Change::Appoint));
        // An imported group's first title has no commitment.
        changes.extend(is_renamed.then(|| Change::Rename(self.title.unwrap_or_default())));
        changes
    }
}

fn reverses(change: &Change, act: &Event) -> bool {
    match (change, act.kind) {
        (Change::Rename(_), kind) => kind == Kind::Renamed,
        (Change::Remove(_), Kind::Added | Kind::Appointed)
        | (Change::Demote(_), Kind::Appointed)
        | (Change::Add(_), Kind::Removed | Kind::Left)
        | (Change::Appoint(_), Kind::Removed | Kind::Left | Kind::Demoted) => {
            change.targets().contains(&act.account)
        }
        _ => false,
    }
}
