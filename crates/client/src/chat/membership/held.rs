//! The facts of a group that a device holds, and where the store's log has each.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_group::{Fact, FactId, Group, Signer, State};
use lanternpost_identity::{AccountId, Fact as AccountFact};
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::{ChatId, HeldFact};
use minicbor::{Decode, Encode};

use super::view::Listing;
use crate::chat::common::tables::Table;
use crate::storage::{Db, Key};

pub struct HeldFacts {
    /// That of the rows. Facts on another first fact are kept apart, and are never forgotten.
    prefix: Key,
    pub group: Group,
    rows: BTreeMap<FactId, Row>,
    /// Those that the store lists, in its order, each with its `seq`.
    listed: Vec<(u64, Fact)>,
    /// At the end of that list.
    end: Replay,
    /// At the key record that was last checked.
    at_record: Replay,
}

#[derive(Encode, Decode)]
struct Row {
    /// Parents have lower ones.
    #[n(0)]
    index: u64,
    #[n(1)]
    fact: HeldFact,
    /// The [`Listing::number`] that its `seq` is from.
    #[n(2)]
    listing: u64,
    /// Whether its signer was in when this device took it.
    #[n(3)]
    is_witnessed: bool,
}

/// The members after the first `count` listed facts.
#[derive(Default)]
struct Replay {
    count: usize,
    state: State,
}

/// What the facts of one entry did.
pub struct Turnover {
    pub seq: u64,
    pub came: Vec<AccountId>,
    pub went: Vec<AccountId>,
    pub is_renamed: bool,
}

impl HeldFacts {
    pub fn load(db: &Db, chat: ChatId, root: FactId, listing: &Listing) -> Self {
        let prefix = Table::GroupFacts.of(chat).bytes(&root.0);
        let (mut facts, mut rows, mut listed) = (Vec::new(), BTreeMap::new(), Vec::new());
        for (_, Tagged(row)) in db.scan::<Tagged<Row>>(&prefix, &[], usize::MAX) {
            match Fact::from_trusted(row.fact.bytes.clone()) {
                Ok(fact) => {
                    listed.extend(
                        (row.listing == listing.number).then(|| (row.fact.seq, fact.clone())),
                    );
                    rows.insert(fact.id(), row);
                    facts.push(fact);
                }
                Err(cause) => db.fail(db.damaged(cause)),
            }
        }
        listed.sort_by_key(|(seq, _)| *seq);
        let mut group = Group::new(chat);
        group.extend(facts).unwrap_or_else(|cause| db.fail(db.damaged(cause)));
        let state = group.state_at(&listing.heads).unwrap_or_default().into_owned();
        let end = Replay { count: listed.len(), state };
        Self { prefix, group, rows, listed, end, at_record: Replay::default() }
    }

    /// The store's list is to be read from its start.
    pub fn unlist(&mut self) {
        (self.listed, self.end, self.at_record) = Default::default();
    }

    /// Keeps the next fact of the store's list, which `group` has already.
    pub fn list(
        &mut self,
        db: &mut Db,
        (fact, mut held): (Fact, HeldFact),
        listing: &Listing,
        is_signer_in: bool,
    ) {
        let new = (self.rows.len() as u64, is_signer_in);
        let (index, is_witnessed) =
            self.rows.get(&fact.id()).map_or(new, |row| (row.index, row.is_witnessed));
        if let Some(row) = self.rows.get_mut(&fact.id()).filter(|_| held.credentials.is_empty()) {
            held.credentials = std::mem::take(&mut row.fact.credentials);
        }
        held.admitted_ms = self.admitted_ms(&fact.id()).or(held.admitted_ms);
        let seq = held.seq;
        let row = Row { index, fact: held, listing: listing.number, is_witnessed };
        db.put(self.prefix.clone().u64(index), &Tagged(&row));
        self.rows.insert(fact.id(), row);
        self.listed.push((seq, fact));
    }

    /// Moves past the next entry among the newly listed facts.
    pub fn next_turnover(&mut self) -> Option<Turnover> {
        self.end.advance(&self.group, &self.listed)
    }

    /// What the facts that the store lists reduce to.
    pub fn listed_state(&self) -> &State {
        &self.end.state
    }

    /// The same as of the entry at `seq`. It is quick if the `seq`s rise.
    pub fn state_at(&mut self, seq: u64) -> &State {
        if self.listed.last().is_none_or(|(last, _)| *last <= seq) {
            return &self.end.state;
        }
        if self.listed[..self.at_record.count].last().is_some_and(|(last, _)| *last > seq) {
            self.at_record = Replay::default();
        }
        while self.listed[self.at_record.count].0 <= seq {
            self.at_record.advance(&self.group, &self.listed);
        }
        &self.at_record.state
    }

    /// The last fact that the entries up to `seq` have brought.
    pub fn last_listed_by(&self, seq: u64) -> Option<FactId> {
        Some(self.listed[..self.listed.partition_point(|it| it.0 <= seq)].last()?.1.id())
    }

    /// Where the store's present log has a fact.
    pub fn seq_of(&self, fact: &FactId, listing: &Listing) -> Option<u64> {
        self.rows.get(fact).filter(|row| row.listing == listing.number).map(|row| row.fact.seq)
    }

    /// When a fact was made: by the cluster's word if this device has that, since a thief can misdate its own.
    pub fn date_ms(&self, fact: &FactId) -> u64 {
        self.admitted_ms(fact).or_else(|| self.group.get(fact).map(Fact::at_ms)).unwrap_or(0)
    }

    fn admitted_ms(&self, fact: &FactId) -> Option<u64> {
        self.rows.get(fact)?.fact.admitted_ms
    }

    /// Those that the store does not list, parents first.
    pub fn unlisted(&self, listing: &Listing) -> Vec<HeldFact> {
        let rows = self.group.facts().map(|fact| &self.rows[&fact.id()]);
        rows.filter(|row| row.listing != listing.number).map(|row| row.fact.clone()).collect()
    }

    /// Those that have come with facts, by their signers.
    pub fn credentials(&self) -> BTreeMap<Signer, Vec<AccountFact>> {
        let rows = self.rows.iter().filter(|(_, row)| !row.fact.credentials.is_empty());
        rows.filter_map(|(id, row)| {
            Some((self.group.get(id)?.signer()?, row.fact.credentials.clone()))
        })
        .collect()
    }

    pub fn is_witnessed(&self, fact: &FactId) -> bool {
        self.rows.get(fact).is_some_and(|row| row.is_witnessed)
    }

    pub fn set_witnessed(&mut self, db: &mut Db, fact: &FactId, is_witnessed: bool) {
        if let Some(row) = self.rows.get_mut(fact).filter(|it| it.is_witnessed != is_witnessed) {
            row.is_witnessed = is_witnessed;
            db.put(self.prefix.clone().u64(row.index), &Tagged(&*row));
        }
    }
}

impl Replay {
    fn advance(&mut self, group: &Group, listed: &[(u64, Fact)]) -> Option<Turnover> {
        let entry = listed[self.count..].chunk_by(|a, b| a.0 == b.0).next()?;
        self.count += entry.len();
        let (facts, title) = (entry.iter().map(|(_, fact)| fact), self.state.title());
        let (before, after): (BTreeSet<_>, BTreeSet<_>);
        if is_line(self.state.heads(), facts.clone()) {
            let named = facts
                .clone()
                .flat_map(|it| it.change().targets().iter().copied().chain(it.author()));
            before = named.clone().filter(|it| self.state.is_member(it)).collect();
            facts.for_each(|fact| self.state.push(fact).expect("it is valid on its parents"));
            after = named.filter(|it| self.state.is_member(it)).collect();
        } else {
            let mut heads: BTreeSet<_> = self.state.heads().iter().copied().collect();
            for fact in facts {
                heads.retain(|head| !fact.parents().contains(head));
                heads.insert(fact.id());
            }
            before = self.state.members().collect();
            self.state =
                group.state_at(&Vec::from_iter(heads)).expect("they are held").into_owned();
            after = self.state.members().collect();
        }
        let (came, went) = (&after - &before, &before - &after);
        let (came, went) = (Vec::from_iter(came), Vec::from_iter(went));
        Some(Turnover { seq: entry[0].0, came, went, is_renamed: title != self.state.title() })
    }
}

/// Whether each of `facts` builds on exactly the one before it, and the first on `heads`.
pub fn is_line<'a>(heads: &[FactId], mut facts: impl Iterator<Item = &'a Fact>) -> bool {
    let mut last = None;
    facts.all(|fact| match last.replace(fact.id()) {
        Some(last) => fact.parents() == [last],
        None => fact.parents() == heads,
    })
}
