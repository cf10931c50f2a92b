//! The cluster's receipts for facts, and giving back a contact's facts that it has lost (S8).
//!
//! A device that holds a lost removal sends nothing to that account, so it must not depend on the
//! account's own devices to bring the removal back. A thief would never do so.

use std::collections::BTreeSet;

use lanternpost_identity::{AccountId, FactId, FactSecrets, FullFact};
use lanternpost_wire::{LostFact, Receipt, Request};

use crate::Ctx;
use crate::storage::{Key, Table};

fn key(fact: FactId) -> Key {
    Table::Receipts.key().bytes(&fact.0)
}

impl Ctx {
    /// Notes that the cluster, in this era, has held the fact or counted it as a vote.
    pub(crate) fn keep_receipt(&mut self, fact: FactId, receipt: Receipt) {
        self.db.put(key(fact), &(receipt, self.era()));
    }

    pub(crate) fn has_receipt(&self, fact: FactId) -> bool {
        self.db.get::<()>(&key(fact)).is_some()
    }

    pub(crate) fn receipt(&self, fact: FactId) -> Option<Receipt> {
        self.db.get::<(Receipt, u64)>(&key(fact)).map(|(receipt, _)| receipt)
    }

    /// Whether the cluster has held the fact, or counted it as a vote, since it last lost data.
    pub(crate) fn is_seen_in_era(&self, fact: FactId) -> bool {
        self.db.get::<(Receipt, u64)>(&key(fact)).is_some_and(|(_, era)| era == self.era())
    }

    /// A fact without its secrets, if there is a receipt to give it back with.
    pub(crate) fn bare_fact(&self, account: AccountId, fact: FactId) -> Option<FullFact> {
        let fact = self.receipt(fact).and_then(|_| self.journal(&account)?.fact(&self.db, fact))?;
        Some(FullFact { fact, secrets: FactSecrets::default() })
    }

    /// The oldest fact of a contact that the cluster has lost, and has not refused.
    pub(crate) fn next_lost_fact(&self, account: AccountId) -> Option<FactId> {
        let journal = self.journal(&account).filter(|_| self.era() > 0)?;
        let lost = journal.len().saturating_sub(self.fact_cursor(account) as usize);
        let is_unseen = |fact: &FactId| {
            self.db.get::<(Receipt, u64)>(&key(*fact)).is_some_and(|(_, era)| era != self.era())
        };
        let lost = journal.ids().rev().filter(is_unseen).take(lost);
        lost.filter(|fact| !self.contacts.was_refused(&account, fact)).last()
    }

    /// The call that gives a contact's fact back. A removal takes along the facts before it that the
    /// cluster has refused, since it may undo them.
    pub(crate) fn give_back(&self, account: AccountId, id: FactId) -> Option<Request> {
        let lost = self.lost_fact(account, id)?;
        let removes = lost.fact.change().is_some_and(|change| !change.removed().is_empty());
        let mut past = BTreeSet::from_iter(lost.fact.parents().iter().copied());
        let mut all = vec![lost];
        for id in self.journal(&account)?.ids().rev().take_while(|_| removes) {
            if past.contains(&id) && self.contacts.was_refused(&account, &id) {
                let earlier = self.lost_fact(account, id)?;
                past.extend(earlier.fact.parents());
                all.push(earlier);
            }
        }
        all.reverse();
        Some(match all.len() {
            1 => Request::GiveBack(Box::new(all.pop()?)),
            _ => Request::GiveBackTogether(all),
        })
    }

    fn lost_fact(&self, account: AccountId, id: FactId) -> Option<LostFact> {
        let FullFact { fact, secrets } = self.bare_fact(account, id)?;
        Some(LostFact { fact, secrets, receipt: self.receipt(id)? })
    }
}
