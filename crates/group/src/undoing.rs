//! Reversing what a stolen device did to a group, with ordinary facts.
//!
//! The facts are read again without the thief's, without the acts of admins whom it appointed, and
//! without those of the account's earlier undoings. The changes that lead from the present state to that
//! one are then an admin's to sign, so they give no one a power. They don't move the goal either, so an
//! undoing can be interrupted, repeated or widened. But whoever an undoing has removed stays out, since
//! undoings that disagree leave that seat in doubt.
//!
//! Before version 7 an undoing did not mark its facts. So where the account has only given back what
//! its thief had given and then taken, that is no decision either.

use std::collections::{BTreeSet, HashMap};

use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_wire::Cause;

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
    /// Those whom only a skipped fact has appointed.
    planted: BTreeSet<AccountId>,
    /// What the thief has done, and someone with the right has done too.
    upheld: Vec<(AccountId, Kind)>,
    /// All that the thief has done so far.
    stolen: Vec<(AccountId, Kind)>,
    /// The seats and posts that the thief has taken, and that no one has given back or taken since.
    taken: Vec<(AccountId, Kind)>,
}

impl Group {
    /// What the facts of `owner` that `is_stolen` picks have done, and how to reverse it.
    pub fn undoing(&self, owner: AccountId, is_stolen: impl Fn(&Fact) -> bool) -> Undoing {
        let mut logged = HashMap::<_, Vec<_>>::new();
        self.log().into_iter().for_each(|it| logged.entry(it.fact).or_default().push(it));
        let (mut rightful, mut acts, mut skipped) = (Rightful::default(), Vec::new(), Vec::new());
        for at in self.graph.ordered(&self.graph.indices(&self.graph.heads).unwrap_or_default()) {
            let fact = &self.graph.nodes[at].fact;
            let events = logged.remove(&fact.id()).unwrap_or_default();
            let is_thiefs = is_stolen(fact)
                || fact.acting_admin().is_some_and(|it| rightful.planted.contains(&it));
            // Another account's undoing counts, as does its thief, of whom this one knows nothing.
            let is_undoing = fact.cause() == Some(Cause::Undoing) && fact.author() == Some(owner);
            if is_thiefs || is_undoing && !fact.change().is_departure() {
                rightful.skip(&events);
                skipped.push(fact.change());
            } else {
                rightful.take(fact, &events, is_undoing, fact.author() == Some(owner));
            }
            for event in events.into_iter().filter(|it| it.effect != Effect::Void) {
                match event.kind {
                    Kind::Succeeded => rightful.succeed(event.account),
                    _ => {
                        rightful.note(&event, is_thiefs);
                        acts.extend(is_thiefs.then_some(event));
                    }
                }
            }
        }
        let changes = rightful.changes_from(self.state(), &skipped);
        let stands = |it: Event| {
            let is_due = changes.iter().any(|change| reverses(change, &it));
            (it, is_due || rightful.upheld.contains(&(it.account, it.kind)))
        };
        Undoing { acts: acts.into_iter().map(stands).collect(), changes }
    }
}

impl Rightful {
    /// A fact counts even if it has no event, since the thief may only have come first.
    fn take(&mut self, fact: &Fact, events: &[Event], is_undoing: bool, is_owners: bool) {
        let effect = |account| events.iter().find(|it| it.account == account).map(|it| it.effect);
        let (kind, accounts) = match fact.change() {
            Change::Create { creator, .. } => return self.appoint(*creator),
            Change::Import { members, admin, .. } => {
                members.iter().for_each(|it| self.seat(*it));
                return self.appoint(*admin);
            }
            Change::Rename(_) if events.iter().any(|it| it.effect == Effect::Void) => return,
            Change::Rename(title) => return self.title = Some(*title),
            // One that a restore has repeated is spent.
            Change::Close(_) if events.is_empty() => return,
            Change::Add(accounts) => (Kind::Added, &accounts[..]),
            Change::Appoint(_) => (Kind::Appointed, fact.change().targets()),
            Change::Demote(_) => (Kind::Demoted, fact.losers()),
            Change::Remove(_) | Change::Leave | Change::Close(_) => (Kind::Removed, fact.losers()),
        };
        for &account in accounts.iter().filter(|it| effect(**it) != Some(Effect::Void)) {
            let is_thiefs_too = self.stolen.contains(&(account, kind));
            if is_owners && is_thiefs_too && self.taken.contains(&(account, kind)) {
                continue;
            }
            let before = (self.members.len(), self.admins.len());
            match kind {
                Kind::Added => self.seat(account),
                Kind::Appointed => self.appoint(account),
                _ => {
                    self.members.retain(|it| *it != account || kind == Kind::Demoted);
                    self.admins.retain(|it| *it != account);
                }
            }
            if before == (self.members.len(), self.admins.len()) {
                continue;
            }
            let is_ended = |it: Kind| it != Kind::Added || kind == Kind::Removed;
            self.upheld.retain(|it| it.0 != account || !is_ended(it.1));
            let repeats = is_thiefs_too || effect(account).is_none();
            self.upheld.extend((is_undoing || repeats).then_some((account, kind)));
            let is_seated = kind == Kind::Appointed && self.members.len() > before.0;
            self.upheld.extend(is_seated.then_some((account, Kind::Added)));
        }
    }

    fn note(&mut self, &Event { account, kind, .. }: &Event, is_thiefs: bool) {
        self.stolen.extend(is_thiefs.then_some((account, kind)));
        let lost: &[_] = match kind {
            Kind::Removed => &[Kind::Added, Kind::Appointed],
            Kind::Demoted => &[Kind::Appointed],
            _ => &[],
        };
        self.taken.retain(|it| it.0 != account || it.1 != kind && !lost.contains(&it.1));
        self.taken.extend(lost.iter().filter(|_| is_thiefs).map(|it| (account, *it)));
    }

    fn skip(&mut self, events: &[Event]) {
        let appointed = events.iter().filter(|it| it.kind == Kind::Appointed);
        self.planted.extend(appointed.map(|it| it.account).filter(|it| !self.admins.contains(it)));
    }

    fn succeed(&mut self, heir: AccountId) {
        self.planted.remove(&heir);
        if self.admins.is_empty() && self.members.contains(&heir) {
            self.appoint(heir);
        }
    }

    fn seat(&mut self, account: AccountId) {
        if !self.members.contains(&account) {
            self.members.push(account);
        }
    }

    fn appoint(&mut self, account: AccountId) {
        self.seat(account);
        self.planted.remove(&account);
        if !self.admins.contains(&account) {
            self.admins.push(account);
        }
    }

    fn changes_from(&self, now: &State, skipped: &[&Change]) -> Vec<Change> {
        if skipped.is_empty() {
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
            skipped.iter().any(|it| matches!(it, Change::Rename(_))) && now.title() != self.title;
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
