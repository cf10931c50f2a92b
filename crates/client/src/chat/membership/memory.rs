//! What a device remembers of a conversation's members while it reads the log afresh.

use std::collections::BTreeSet;

use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_wire::{Members, Origin, or_default};
use serde::{Deserialize, Serialize};

use super::MemberState;
use super::ledger::{self, Change};
use super::roster::Roster;
use crate::Ctx;
use crate::chat::chains::Chains;
use crate::chat::common::facts::AuthorStatus;
use crate::chat::common::tables::Table;
use crate::chat::keys::generation::Generation;
use crate::chat::log::Log;
use crate::storage::Db;

/// The record by which this account first joined a group, and who may be its admin after a restore:
/// that record's author, and the members that it last knew. Without this the store could claim a
/// restore, and anyone could then offer this account a roster of their choosing.
#[derive(Serialize, Deserialize)]
struct KnownAdmins {
    first: Hash,
    admins: Vec<AccountId>,
    /// The authors of such records in all readings of the log. An older backup can make any the admin.
    #[serde(deserialize_with = "or_default")]
    adders: BTreeSet<AccountId>,
}

impl MemberState {
    /// Notes what must be believed of the roster, now that the store may have lost some of it.
    pub fn remember(&self, cx: &mut Ctx) {
        if self.roster.is_group() {
            self.keep_known_admins(&mut cx.db);
            self.prune_ledger(cx);
        }
        if let Some(members) = self.roster.members(u64::MAX) {
            cx.db.put(Table::LastMembers.of(self.chat), &members);
        }
    }

    /// Forgets the roster, which must have been [remembered](Self::remember).
    pub fn rewind(&mut self, is_rollback: bool) {
        *self.roster = Roster::titled(self.roster.title.take());
        (self.safe_with_own_facts, self.succession) = (None, None);
        self.losses.rewinds += 1;
        self.losses.rollbacks += u64::from(is_rollback);
    }

    /// The members before the latest rewind that found this device knowing them.
    pub fn last_members(&self, db: &Db) -> Option<Members> {
        db.get(&Table::LastMembers.of(self.chat))
    }

    /// The ledger's changes that the store's log contradicts, oldest first.
    pub fn lost_changes(&self, cx: &Ctx) -> Vec<Change> {
        let mut changes = self.ledger().changes(&cx.db);
        changes.retain(|it| it.is_out == self.roster.is_member(&it.account) && !broken(Rule::D7));
        changes
    }

    /// The user has repeated a leaving, and an account that is out can write nothing. A rollback may
    /// have lost a joining in between, so the device leaves again if that is repeated.
    pub fn stay_out(&self, cx: &mut Ctx, log: &Log) {
        let me = cx.me().account;
        self.ledger().count_departure(&mut cx.db, me, log.head);
    }

    /// The store has saved the user's change at `seq`, and a rewind keeps it from being verified yet.
    pub fn note_saved_change(
        &self,
        db: &mut Db,
        seq: u64,
        added: &[AccountId],
        removed: &[AccountId],
    ) {
        if self.last_members(db).is_some() {
            self.ledger().count_saved(db, seq, added, removed);
        }
    }

    /// The same for a group's first record, of which this device has verified nothing.
    pub fn note_saved_founding(&mut self, db: &mut Db, seq: u64, members: &Members, title: &str) {
        if members.origin != Origin::Direct && self.roster.generation == 0 {
            self.roster.title = Some(title.to_owned());
            db.put(Table::LastMembers.of(self.chat), members);
            let added: Vec<_> = members.list.iter().map(|member| member.account).collect();
            self.note_saved_change(db, seq, &added, &[]);
        }
    }

    /// Whether what was known before a rewind allows `row` as the record that lets this account in.
    pub(super) fn is_by_known_admin(&self, cx: &mut Ctx, row: &Generation) -> bool {
        self.known_admins_for(&cx.db, row).is_none_or(|known| {
            known.contains(&row.author.account) && row.author.status(cx) == AuthorStatus::Member
        })
    }

    /// Whether the record that lets this account in is by none of those, so that it will never do.
    pub fn is_let_in_by_stranger(&self, db: &Db) -> bool {
        Generation::after(db, self.chat, 0).is_some_and(|(_, row)| {
            self.known_admins_for(db, &row).is_some_and(|it| !it.contains(&row.author.account))
        })
    }

    /// The accounts that `row` has to be by, if it is in doubt.
    fn known_admins_for(&self, db: &Db, row: &Generation) -> Option<Vec<AccountId>> {
        if self.roster.generation > 0 || ledger::has_counted(db, self.chat, &row.hash) {
            return None;
        }
        let known = db.get::<KnownAdmins>(&Table::KnownAdmins.of(self.chat))?;
        (known.first != row.hash).then(|| known.admins.into_iter().chain(known.adders).collect())
    }

    fn keep_known_admins(&self, db: &mut Db) {
        let first = self.record(db, self.roster.first);
        if let Some((first, members)) = first.zip(self.roster.members(u64::MAX)) {
            let key = Table::KnownAdmins.of(self.chat);
            let mut adders = db.get::<KnownAdmins>(&key).map(|it| it.adders).unwrap_or_default();
            adders.insert(first.author.account);
            let admins = members.list.iter().map(|member| member.account).collect();
            db.put(key, &KnownAdmins { first: first.hash, admins, adders });
        }
    }

    /// Takes out of the ledger the joinings that must not be replayed.
    fn prune_ledger(&self, cx: &mut Ctx) {
        let ledger = self.ledger();
        if self.last_members(&cx.db).is_none() {
            // Nothing has been lost yet. Someone who left, and dated that back, stays out.
            for Change { account, date, .. } in self.lost_changes(cx) {
                ledger.count_departure(&mut cx.db, account, date);
            }
        }
    }

    /// Whoever a thief may have brought in is not brought in again. This is only for a log that is about
    /// to be read afresh, which counts again each joining that the store still has.
    pub fn disown_unvouched(&self, cx: &mut Ctx, chains: &mut Chains) {
        let (ledger, me) = (self.ledger(), cx.me().account);
        if self.unvouched_change(cx, chains).is_some() {
            let added = self.roster.unratified.iter().flat_map(|change| &change.added);
            added.filter(|&&it| it != me).for_each(|&it| ledger.disown(&mut cx.db, it));
        }
    }
}
