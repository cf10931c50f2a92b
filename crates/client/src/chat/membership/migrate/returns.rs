//! Bringing back someone whose departure and return the store has lost, where no fact can be given back.
//!
//! A device that saw only the departure repeats it. So each repeat says, in its entry's id, as of which
//! lost place it speaks, and the later place wins. Versions 0.2.0 and 0.3.0 did the same.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_group::{Change, Fact};
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::MessageId;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::lost_changes::{OldChange, Present, Repeat};
use crate::Ctx;
use crate::chat::chains::signed::Signed;
use crate::chat::common::tables::Table;
use crate::chat::keys::generation::Generation;
use crate::chat::membership::MemberState;
use crate::storage::{Db, Key};

/// Stands for the place of a joining that came before this account's own.
const LONG_AGO: u64 = 1;

/// An account's latest joining or departure. The rows of versions 0.2.0 and 0.3.0 begin so.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Latest {
    /// Where it was first made.
    pub first_seq: u64,
    pub is_out: bool,
    _rank: usize,
    pub account: AccountId,
    _reading: u64,
    /// Where a log last showed it.
    seq: u64,
}

impl Latest {
    /// Whether it is a joining whose place is known.
    fn is_joining(&self) -> bool {
        !self.is_out && self.first_seq > LONG_AGO
    }
}

/// The lost place as of which an entry speaks, if it is a repeat.
pub(super) fn repeated_seq(id: MessageId) -> Option<u64> {
    let end = u128::from_be_bytes(id.0) as u64;
    match id.0 {
        [0xff, 0xff, 0xff, 0xff, ..] => Some(end),
        [0xff, 0xff, 0xff, 0xfc, ..] => Some(end & ((1 << 48) - 1)),
        _ => None,
    }
}

impl MemberState {
    /// The id for the entry that repeats `change`, if that adds someone or takes someone out.
    pub fn id_of_repeat(&self, cx: &mut Ctx, change: &Change) -> Option<MessageId> {
        let seq = match change.joiners() {
            [account] => self.latest(&cx.db, account).filter(Latest::is_joining)?.first_seq,
            _ if change.is_departure() => {
                let leaver = change.targets().first().unwrap_or(&cx.me().account);
                self.known_as_of(&cx.db).or_else(|| Some(self.latest(&cx.db, leaver)?.first_seq))?
            }
            _ => return None,
        };
        let head = u64::from(u32::MAX) << 32 | u64::from(cx.rng.random::<u32>());
        Some(MessageId((u128::from(head) << 64 | u128::from(seq)).to_be_bytes()))
    }

    /// Puts additions in their first order, since a joiner reads the places only of those after its own.
    pub(super) fn order_additions(&self, db: &Db, repeats: &mut [Repeat]) {
        let mut slots = Vec::from_iter(repeats.iter_mut().filter_map(|it| match it {
            Repeat::Change(Change::Add(accounts)) => accounts.first_mut(),
            _ => None,
        }));
        let mut accounts = Vec::from_iter(slots.iter().map(|it| **it));
        accounts.sort_by_cached_key(|it| self.latest(db, it).map(|it| it.first_seq));
        slots.iter_mut().zip(accounts).for_each(|(slot, account)| **slot = account);
    }

    /// Keeps the place that a repeat names, under its fact, or else under its hash.
    pub(in crate::chat::membership) fn note_repeat(&self, db: &mut Db, signed: &Signed) {
        let entry = &signed.stored.entry;
        if let Some(seq) = repeated_seq(entry.id) {
            let name = entry.body.heads().first().map_or(&signed.hash.0, |fact| &fact.0);
            db.put(self.repeat_key(entry.device, name), &seq);
        }
    }

    /// The place that `device` gave its fact or old leaving of that `name`.
    pub(super) fn repeated_at(&self, db: &Db, device: DeviceId, name: &[u8; 32]) -> Option<u64> {
        db.get(&self.repeat_key(device, name))
    }

    pub(super) fn place_of_repeat(&self, db: &Db, fact: &Fact) -> Option<u64> {
        self.repeated_at(db, fact.signer().filter(|_| fact.at_ms() == 0)?.device, &fact.id().0)
    }

    fn repeat_key(&self, device: DeviceId, name: &[u8; 32]) -> Key {
        Table::Repeats.of(self.chat).bytes(&device.0).bytes(name)
    }

    pub(super) fn latest(&self, db: &Db, account: &AccountId) -> Option<Latest> {
        db.get(&Table::Ledger.of(self.chat).bytes(&account.0))
    }

    /// Takes a verified old change, unless a later one of the same account is known.
    pub(super) fn note_latest(&self, db: &mut Db, change: &OldChange) {
        let (seq, first_seq) = (change.seq, change.first_seq.min(change.seq));
        let came = change.came.iter().map(|it| (*it, false));
        for (account, is_out) in came.chain(change.went.iter().map(|it| (*it, true))) {
            let undone = Table::UndoneReturns.of(self.chat).bytes(&account.0);
            let later = self.latest(db, &account).filter(|it| it.first_seq > first_seq);
            if is_out && first_seq < seq && later.is_some_and(|it| !it.is_out) {
                db.put(undone, &seq);
            } else if db.get::<u64>(&undone).is_some() {
                db.delete(undone);
            }
            if later.is_none() {
                let latest = Latest { first_seq, is_out, _rank: 0, account, _reading: 0, seq };
                db.put(Table::Ledger.of(self.chat).bytes(&account.0), &latest);
            }
        }
    }

    /// Takes the changes that people have made since the import, since they may be lost with it.
    pub(super) fn note_dated_facts(&self, db: &mut Db) {
        let Some((held, view)) = self.held.as_ref().zip(self.roster.facts()) else { return };
        for fact in held.group.facts().filter(|it| it.at_ms() > 0) {
            if let Some(seq) = held.seq_of(&fact.id(), &view.listing) {
                let (came, went) = (fact.change().joiners().to_vec(), leavers(fact).to_vec());
                self.note_latest(db, &OldChange { seq, first_seq: seq, came, went });
            }
        }
    }

    /// The lost changes that repeats of earlier ones have undone, and the lost returns that they yet may.
    /// Each is an account, and whether it should be out.
    pub(super) fn overruled(&self, db: &Db, present: &Present) -> Vec<(AccountId, bool)> {
        let records = Table::Generations.all_of::<Generation>(db, self.chat);
        let logged = BTreeSet::from_iter(records.into_iter().map(|it| it.seq));
        let mut facts = BTreeMap::<_, Vec<_>>::new();
        for fact in &present.facts[1..] {
            for account in leavers(fact).iter().chain(fact.change().joiners()) {
                facts.entry(account).or_default().push(fact);
            }
        }
        let is_lost = |it: &Latest| {
            let facts = facts.get(&it.account).map_or(&[][..], Vec::as_slice);
            let is_older = |fact: &&Fact| present.as_of(fact).is_some_and(|seq| seq < it.first_seq);
            let is_member = present.state.is_member(&it.account);
            let is_missed = if !it.is_joining() {
                it.is_out && is_member && !facts.is_empty()
            } else if is_member {
                !logged.contains(&it.seq)
            } else {
                // Anything may have followed an old entry while this account was out.
                let undone = db.get(&Table::UndoneReturns.of(self.chat).bytes(&it.account.0));
                !facts.is_empty() || undone > self.roster.joined_by(u64::MAX)
            };
            is_missed && facts.iter().all(is_older)
        };
        let ledger = Table::Ledger.all_of::<Latest>(db, self.chat);
        ledger.into_iter().filter(is_lost).map(|it| (it.account, it.is_out)).collect()
    }
}

fn leavers(fact: &Fact) -> &[AccountId] {
    if fact.change().is_departure() { fact.losers() } else { &[] }
}
