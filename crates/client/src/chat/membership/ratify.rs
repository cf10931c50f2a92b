//! Changes of members that rest on one device's word (D2).
//!
//! If that device turns out to be stolen, the thief may have seated an accomplice. So nothing is
//! sealed to the members until the change leads to the device's cut, or another has built on it.
//! A device that verified the change before it heard of the removal need not wait for the cut.
//! A store that lies could have had it build on the change then, so waiting would protect nothing.

use std::collections::BTreeSet;

use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_wire::{KeyRecord, Origin};

use super::MemberState;
use super::roster::{Roster, UnratifiedChange};
use crate::Ctx;
use crate::chat::chains::{Chains, proof};
use crate::chat::common::facts::{Author, AuthorStatus};
use crate::chat::keys::generation::Generation;

impl MemberState {
    /// The latest change by an out device that no cut vouches for yet.
    pub fn unvouched_change(&self, cx: &mut Ctx, chains: &mut Chains) -> Option<Generation> {
        self.unvouched_but(cx, chains, &BTreeSet::new())
    }

    /// The same, but for those that this device verified while their authors were in.
    pub fn doubtful_change(&self, cx: &mut Ctx, chains: &mut Chains) -> Option<Generation> {
        self.unvouched_but(cx, chains, &self.roster.witnessed)
    }

    /// The generations in `trusted` are passed over only until there is a cut to judge them by.
    fn unvouched_but(
        &self,
        cx: &mut Ctx,
        chains: &mut Chains,
        trusted: &BTreeSet<u64>,
    ) -> Option<Generation> {
        let mut earlier = &self.roster.unratified[..];
        while let Some((change, rest)) = earlier.split_last().filter(|_| !broken(Rule::D2)) {
            earlier = rest;
            let Some(row) = self.record(&cx.db, change.generation) else { continue };
            if row.author.status(cx) != AuthorStatus::Out
                || row.chained && chains.has_reached_cut(cx, &row.author)
            {
                continue;
            }
            if !proof::is_proved(&cx.db, self.chat, &row.hash) {
                if !trusted.contains(&change.generation)
                    || chains.counting_cut(cx, &row.author).is_some()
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
