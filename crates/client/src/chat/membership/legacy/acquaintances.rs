//! Whom a device may seal to once the store has lost a group's old key records.
//!
//! No fact can bring such a change back. So the device keeps the members that it knew, and beyond
//! them believes only in those whom one of them has added since.

use std::collections::BTreeSet;

use lanternpost_group::{Change, Fact};
use lanternpost_identity::AccountId;
use lanternpost_wire::cbor::Tagged;
use minicbor::{Decode, Encode};

use crate::chat::common::tables::Table;
use crate::chat::membership::MemberState;
use crate::chat::membership::evidence::Candidate;
use crate::chat::membership::roster::Latest;
use crate::storage::Db;

#[derive(Encode, Decode)]
struct Acquaintances {
    /// That of the latest key record that had been read.
    #[n(0)]
    seq: u64,
    #[n(1)]
    accounts: BTreeSet<AccountId>,
    /// Those who had been seen to go when the store lost changes. Only an admin's dated word brings them back.
    #[n(2)]
    gone: Option<BTreeSet<AccountId>>,
}

/// What 0.4.0 and 0.5.0 kept in order to make lost changes again.
#[derive(Encode, Decode)]
struct LostChanges {
    #[n(4)]
    gone: BTreeSet<AccountId>,
    #[n(8)]
    has_forked: Option<bool>,
}

impl MemberState {
    /// `None` if the store has lost nothing that facts don't cover.
    pub fn acquaintances(&mut self, db: &Db) -> Option<BTreeSet<AccountId>> {
        let Acquaintances { mut accounts, gone, .. } = self.stored_acquaintances(db)?;
        let (gone, was_out) = (gone.unwrap_or_default(), self.was_out_at_import());
        self.held(db);
        for fact in self.held.iter().flat_map(|held| held.group.facts()) {
            let is_by_acquaintance = fact.author().is_some_and(|it| accounts.contains(&it));
            let added = match fact.change() {
                // The line of admins has proved the members who came in this account's absence.
                Change::Import { members, .. } if was_out => members,
                Change::Add(added) if is_by_acquaintance => added,
                _ => continue,
            };
            // A fact with no date is no one's decision, and may be from before a lost departure.
            accounts.extend(added.iter().filter(|it| fact.at_ms() > 0 || !gone.contains(it)));
        }
        Some(accounts)
    }

    fn was_out_at_import(&self) -> bool {
        self.roster.facts().is_some_and(|view| {
            view.listing.first_seq > 0 && view.listing.stays.iter().all(|&(joined, _)| joined > 0)
        })
    }

    /// Notes a group's present members, before what shows them is given up. The store's log is the
    /// same up to `common`.
    pub fn keep_acquaintances(&mut self, db: &mut Db, common: u64) {
        let Some(members) = self.roster.members().filter(|_| self.roster.is_group()) else {
            return;
        };
        let members = BTreeSet::from_iter(members.list.iter().map(|member| member.account));
        let mut accounts = self.acquaintances(db).unwrap_or_else(|| members.clone());
        accounts.retain(|it| members.contains(it));
        let (seq, gone) = self.stored_acquaintances(db).map_or((0, None), |it| (it.seq, it.gone));
        let mut gone = gone.unwrap_or_default();
        if common < self.roster.leavings.keys().fold(self.roster.seq, |a, b| a.max(*b)) {
            gone.extend(self.roster.ever_seated());
            gone.extend(self.held.iter().flat_map(|it| it.group.facts()).flat_map(Fact::losers));
        }
        gone.retain(|it| !accounts.contains(it));
        let (seq, gone) = (seq.max(self.roster.seq), Some(gone));
        self.put_acquaintances(db, &Acquaintances { seq, accounts, gone });
    }

    /// Once the facts seat no stranger, they alone keep the group safe.
    pub fn drop_needless_acquaintances(&mut self, db: &mut Db) {
        if let Some(known) = self.acquaintances(db)
            && self
                .roster
                .facts()
                .is_some_and(|it| it.state.members().all(|it| known.contains(&it)))
        {
            db.delete(Table::Acquaintances.of(self.chat));
        }
    }

    /// An earlier release was still making up for lost changes in this group.
    pub fn take_over_losses(&mut self, db: &mut Db) {
        if db.get::<()>(&Table::Replays.of(self.chat)).is_some() {
            let rows = Table::Ledger.all_of::<Latest>(db, self.chat);
            let seq = rows.iter().map(|it| it.seq).max().unwrap_or(0);
            let accounts = rows.iter().filter(|it| !it.is_out).map(|it| it.account).collect();
            self.put_acquaintances(db, &Acquaintances { seq, accounts, gone: None });
            db.delete(Table::Replays.of(self.chat));
        }
        let key = Table::LostChanges.of(self.chat);
        if let Some(Tagged(LostChanges { gone, has_forked })) = db.get(&key) {
            if let Some(known) = self.stored_acquaintances(db).filter(|_| has_forked != Some(false))
            {
                self.put_acquaintances(db, &Acquaintances { gone: Some(gone), ..known });
            }
            db.delete(key);
        }
    }

    /// Takes a verified old record, which `joins` if it lets this account in.
    pub(super) fn introduce(
        &self,
        db: &mut Db,
        Candidate { row, record }: Candidate<'_>,
        joins: bool,
    ) {
        if let Some(mut known) = self.stored_acquaintances(db)
            && row.seq > known.seq
            && known.accounts.contains(&row.author.account)
        {
            let seated = record.roster.iter().filter(|_| joins).map(|seat| &seat.account);
            let is_gone = |it: &AccountId| known.gone.as_ref().is_some_and(|all| all.contains(it));
            known.accounts.extend(record.added.iter().chain(seated).filter(|it| !is_gone(it)));
            self.put_acquaintances(db, &known);
        }
    }

    fn stored_acquaintances(&self, db: &Db) -> Option<Acquaintances> {
        db.get(&Table::Acquaintances.of(self.chat)).map(|Tagged(known)| known)
    }

    fn put_acquaintances(&self, db: &mut Db, known: &Acquaintances) {
        db.put(Table::Acquaintances.of(self.chat), &Tagged(known));
    }
}
