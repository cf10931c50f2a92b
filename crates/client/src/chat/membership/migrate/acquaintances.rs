//! Whom a device may seal to once the store has lost a group's old key records.
//!
//! No fact can bring such a change back. So the device keeps the members that it knew, and beyond
//! them believes only in those whom one of them has added since.

use std::collections::BTreeSet;

use lanternpost_group::Change;
use lanternpost_identity::AccountId;
use lanternpost_wire::cbor::Tagged;
use minicbor::{Decode, Encode};

use super::returns::Latest;
use crate::chat::common::tables::Table;
use crate::chat::membership::MemberState;
use crate::chat::membership::evidence::Candidate;
use crate::storage::Db;

#[derive(Encode, Decode)]
struct Acquaintances {
    /// That of the latest key record that had been read.
    #[n(0)]
    seq: u64,
    #[n(1)]
    accounts: BTreeSet<AccountId>,
}

impl MemberState {
    /// `None` if the store has lost nothing that facts don't cover.
    pub fn acquaintances(&mut self, db: &Db) -> Option<BTreeSet<AccountId>> {
        let mut accounts = self.stored_acquaintances(db)?.accounts;
        let is_import_newer = self.is_import_newer(db);
        self.held(db);
        for fact in self.held.iter().flat_map(|held| held.group.facts()) {
            match fact.change() {
                Change::Import { members, .. } if is_import_newer => accounts.extend(members),
                Change::Add(added) if fact.author().is_some_and(|it| accounts.contains(&it)) => {
                    let as_of = self.place_of_repeat(db, fact);
                    let has_gone_since = |account| {
                        let latest = as_of.and_then(|_| self.latest(db, account));
                        latest.is_some_and(|it| it.is_out && Some(it.first_seq) > as_of)
                    };
                    accounts.extend(added.iter().filter(|it| !has_gone_since(it)))
                }
                _ => {}
            }
        }
        Some(accounts)
    }

    /// Whether the group was imported while this account was out, with nothing lost that it had seen.
    /// The line of admins has then proved the members who came in its absence.
    fn is_import_newer(&self, db: &Db) -> bool {
        let root = self.roster.facts().and_then(|view| view.root);
        self.was_out_at_import() && root.is_some_and(|root| !self.has_lost_old_changes(db, root))
    }

    pub(super) fn was_out_at_import(&self) -> bool {
        self.roster.facts().is_some_and(|view| {
            view.listing.first_seq > 0 && view.listing.stays.iter().all(|&(joined, _)| joined > 0)
        })
    }

    /// Notes a group's present members, before what shows them is given up.
    pub fn keep_acquaintances(&mut self, db: &mut Db) {
        let Some(members) = self.roster.members().filter(|_| self.roster.is_group()) else {
            return;
        };
        let members = BTreeSet::from_iter(members.list.iter().map(|member| member.account));
        let mut accounts = self.acquaintances(db).unwrap_or_else(|| members.clone());
        // The store's members lack those whose joinings it has lost.
        let before_loss = self.known_members(db);
        let was_in = |it: &AccountId| match &before_loss {
            Some(all) => all.contains(it),
            None => self.latest(db, it).is_some_and(|it| !it.is_out),
        };
        accounts.retain(|it| members.contains(it) || was_in(it));
        let seq = self.stored_acquaintances(db).map_or(0, |it| it.seq).max(self.roster.seq);
        self.put_acquaintances(db, &Acquaintances { seq, accounts });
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

    /// An earlier version was still making up for lost changes in this group.
    pub fn take_over_ledger(&mut self, db: &mut Db) {
        if db.get::<()>(&Table::Replays.of(self.chat)).is_some() {
            let rows = Table::Ledger.all_of::<Latest>(db, self.chat);
            let seq = rows.iter().map(|it| it.first_seq).max().unwrap_or(0);
            let accounts = rows.iter().filter(|it| !it.is_out).map(|it| it.account).collect();
            self.put_acquaintances(db, &Acquaintances { seq, accounts });
            db.delete(Table::Replays.of(self.chat));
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
            known.accounts.extend(&record.added);
            known.accounts.extend(record.roster.iter().filter(|_| joins).map(|seat| seat.account));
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
