//! Old key records that changed the members on one device's word (D2). They are judged as facts are.

use std::collections::BTreeSet;

use lanternpost_identity::AccountId;
use lanternpost_wire::{KeyRecord, Origin};

use crate::Ctx;
use crate::chat::chains::{Chains, proof};
use crate::chat::common::facts::{Author, AuthorStatus};
use crate::chat::keys::generation::Generation;
use crate::chat::membership::roster::{Latest, Roster, UnratifiedChange};
use crate::chat::membership::{MemberState, Warrant};
use crate::storage::Db;

impl MemberState {
    /// The latest such change by an out device for which there is no `warrant`.
    pub fn doubtful_old_change(
        &self,
        cx: &mut Ctx,
        chains: &mut Chains,
        warrant: Warrant,
    ) -> Option<Generation> {
        let mut earlier = &self.roster.unratified[..];
        while let Some((change, rest)) = earlier.split_last() {
            earlier = rest;
            let Some(row) = self.record(&cx.db, change.generation) else { continue };
            if row.author.status(cx) != AuthorStatus::Out
                || row.chained && chains.has_reached_chain_end(cx, &row.author)
            {
                continue;
            }
            if !proof::is_proved(&cx.db, self.chat, &row.hash) {
                if warrant == Warrant::Proof
                    || !self.roster.witnessed.contains(&change.generation)
                    || chains.counting_chain_end(cx, &row.author).is_some()
                {
                    return Some(row);
                }
                continue;
            }
            // Its author was a member when it built on the earlier ones.
            if may_vouch(earlier, &row.author) {
                break;
            }
        }
        None
    }

    /// Those whom such changes have brought in after this account, if the group has no facts yet.
    pub fn old_newcomers(&self, db: &Db) -> Option<BTreeSet<AccountId>> {
        let (roster, first_seq) = (&self.roster, self.record(db, self.roster.first)?.seq);
        let has_stayed = |it: &AccountId| {
            (roster.first..=roster.generation).all(|generation| roster.had_seat(it, generation))
                && Latest::load(db, self.chat, it).is_some_and(|latest| latest.seq <= first_seq)
        };
        let added = roster.unratified.iter().flat_map(|change| &change.added).copied();
        let added = added.filter(|it| !has_stayed(it));
        Some(BTreeSet::from_iter(added))
            .filter(|it| !it.is_empty() && self.roster.facts().is_none())
    }
}

/// Drops the changes that `record` vouches for by building on them, and notes its own.
pub fn ratify(roster: &mut Roster, author: &Author, is_sound: bool, record: &KeyRecord) {
    let changes = &mut roster.unratified;
    if is_sound && may_vouch(changes, author) {
        changes.retain(|change| change.device == author.device);
    }
    if record.origin == Origin::Direct || record.added.is_empty() && record.removed.is_empty() {
        return;
    }
    let earlier = changes.iter().position(|change| change.device == author.device);
    let mut added = earlier.map(|at| changes.remove(at).added).unwrap_or_default();
    added.extend(record.added.iter().filter(|account| **account != author.account));
    changes.push(UnratifiedChange { generation: record.generation, device: author.device, added });
    roster.witnessed.extend(is_sound.then_some(record.generation));
    roster.witnessed.retain(|generation| changes.iter().any(|it| it.generation == *generation));
}

/// Whether `author`'s account is in the group without the help of `changes`.
fn may_vouch(changes: &[UnratifiedChange], author: &Author) -> bool {
    !changes.iter().any(|change| change.added.contains(&author.account))
}
