//! Rules G3 to G7 of `docs/groups.md`, with whole sets of ancestors and nothing kept between calls.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_group::{Change, Fact, FactId};
use lanternpost_identity::AccountId;

/// Holders in order, each with the fact that made it one.
type Table = Vec<(AccountId, FactId)>;

#[derive(Default)]
pub struct Reference(BTreeMap<FactId, Known>);

struct Known {
    fact: Fact,
    past: BTreeSet<FactId>,
    era: u64,
    depth: usize,
    /// What the author held by, and whether it acted as an heir.
    rests_on: Vec<FactId>,
    is_by_heir: bool,
}

#[derive(Default)]
pub struct Outcome {
    seats: Table,
    posts: Table,
    skipped: BTreeSet<AccountId>,
    overtaken: BTreeSet<FactId>,
    pub void: BTreeSet<(FactId, AccountId)>,
}

impl Outcome {
    pub fn members(&self) -> Vec<AccountId> {
        self.seats.iter().map(|it| it.0).collect()
    }

    pub fn admins(&self) -> Vec<AccountId> {
        let mut heirs = self.members();
        heirs.sort_by_key(|it| self.skipped.contains(it));
        heirs.truncate(1);
        if self.posts.is_empty() { heirs } else { self.posts.iter().map(|it| it.0).collect() }
    }
}

impl Known {
    fn ends_post_of(&self, account: AccountId) -> bool {
        *self.fact.change() == Change::Demote(account) || self.ends_seat_of(account)
    }

    fn ends_seat_of(&self, account: AccountId) -> bool {
        match self.fact.change() {
            Change::Remove(all) => all.contains(&account),
            Change::Leave => self.fact.author() == Some(account),
            Change::Close(closing) => closing.account == account,
            _ => false,
        }
    }

    fn acting_admin(&self) -> Option<AccountId> {
        self.fact.author().filter(|author| !self.ends_post_of(*author))
    }

    fn crosses(&self, other: &Self) -> bool {
        self.fact != other.fact
            && !self.past.contains(&other.fact.id())
            && !other.past.contains(&self.fact.id())
    }
}

impl Reference {
    /// `facts` have their parents first.
    pub fn of<'a>(facts: impl Iterator<Item = &'a Fact>) -> Outcome {
        let mut model = Self::default();
        for fact in facts {
            let parents = || fact.parents().iter().map(|id| &model.0[id]);
            let past = parents().flat_map(|it| it.past.iter().copied().chain([it.fact.id()]));
            let past: BTreeSet<_> = past.collect();
            let then = model.reduce(&past);
            let own = then.seats.iter().chain(&then.posts).filter(|it| Some(it.0) == fact.author());
            let mut known = Known {
                era: parents().map(|it| it.era).fold(fact.era(), u64::max),
                depth: parents().map(|it| it.depth + 1).max().unwrap_or(0),
                rests_on: own.map(|it| it.1).collect(),
                is_by_heir: false,
                fact: fact.clone(),
                past,
            };
            known.is_by_heir = then.posts.is_empty()
                && known.acting_admin().is_some_and(|it| !then.skipped.contains(&it));
            model.0.insert(fact.id(), known);
        }
        model.reduce(&model.0.keys().copied().collect())
    }

    fn reduce(&self, ids: &BTreeSet<FactId>) -> Outcome {
        let mut all: Vec<_> = ids.iter().map(|id| &self.0[id]).collect();
        all.sort_by_key(|it| (it.era, it.depth, it.fact.id()));
        let mut marked = BTreeSet::new();
        loop {
            let outcome = pass(&all, &Vec::from_iter(marked.iter().map(|id| &self.0[id])));
            if outcome.overtaken.is_subset(&marked) {
                return outcome;
            }
            marked.extend(outcome.overtaken);
        }
    }
}

/// Applies `all`, given the facts that are `marked` as overtaken so far.
fn pass(all: &[&Known], marked: &[&Known]) -> Outcome {
    let skipped = marked.iter().filter_map(|it| it.fact.author()).collect();
    let mut now = Outcome { skipped, ..Outcome::default() };
    let has = |table: &Table, account| table.iter().any(|it| it.0 == account);
    for known in all {
        let id = known.fact.id();
        let repeats = |loss: &Known, at: &Known| {
            let Change::Close(this) = loss.fact.change() else { return false };
            let mut past = all.iter().filter(|it| at.past.contains(&it.fact.id()));
            loss.crosses(at)
                && past.any(|it| {
                    matches!(it.fact.change(), Change::Close(it) if it.account == this.account && it.number >= this.number)
                })
        };
        let mut seats = now.seats.iter().filter(|it| known.ends_seat_of(it.0));
        if seats.any(|seat| all.iter().any(|it| it.fact.id() == seat.1 && repeats(known, it))) {
            continue;
        }
        let crossing = || all.iter().filter(|other| known.crosses(other) && !repeats(other, known));
        let is_overtaken = known.acting_admin().is_some_and(|by| {
            let taints = |it: &&Known| {
                it.fact.author() == Some(by) && !it.past.contains(&id) && it.fact != known.fact
            };
            let is_void = |on: &FactId| now.overtaken.contains(on) || now.void.contains(&(*on, by));
            let spares = |loss: &Known| {
                let Change::Close(closing) = loss.fact.change() else { return false };
                let mut last = all.iter().filter(|it| closing.last_facts.contains(&it.fact.id()));
                last.any(|it| it.fact.id() == id || it.past.contains(&id))
            };
            let seat = all.iter().find(|it| known.rests_on.first() == Some(&it.fact.id()));
            let is_over = |loss: &Known| seat.is_some_and(|seat| repeats(loss, seat));
            all.iter()
                .any(|it| known.crosses(it) && it.ends_post_of(by) && !spares(it) && !is_over(it))
                || known.rests_on.iter().any(is_void)
                || known.is_by_heir && marked.iter().any(taints)
        });
        if is_overtaken {
            now.overtaken.insert(id);
        } else if let Some(heir) = known.fact.author().filter(|_| known.is_by_heir)
            && has(&now.seats, heir)
            && !has(&now.posts, heir)
        {
            now.posts.push((heir, id));
        }
        now.seats.retain(|it| !known.ends_seat_of(it.0));
        now.posts.retain(|it| !known.ends_post_of(it.0));
        for &account in known.fact.change().targets() {
            let mut rivals = crossing().filter(|it| it.era >= known.era);
            let (is_beaten, table) = match known.fact.change() {
                Change::Create { .. } => {
                    now.posts.push((account, id));
                    (false, &mut now.seats)
                }
                Change::Add(_) => (rivals.any(|it| it.ends_seat_of(account)), &mut now.seats),
                Change::Appoint(_) => (
                    rivals.any(|it| it.ends_post_of(account)) || !has(&now.seats, account),
                    &mut now.posts,
                ),
                _ => continue,
            };
            if is_overtaken || is_beaten {
                now.void.insert((id, account));
            } else if !has(table, account) {
                table.push((account, id));
            }
        }
    }
    now
}
