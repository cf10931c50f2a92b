//! One device's messages keep their order across conversations (D5).
//!
//! A message carries hints to the sender's earlier ones. Only those are named that a reader would
//! not already wait for, through the chain or through another hinted message's own hints.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::limits::MAX_HINTS;
use lanternpost_wire::{Audience, ChatId, Hint, Position, account_prefix};
use serde::{Deserialize, Serialize};

use super::Chats;
use super::chain::ChainId;
use super::held::Waiter;
use super::roster::Rosters;
use super::tables::Table;
use crate::Ctx;
use crate::storage::{Db, Key};

/// How many conversations' latest messages are remembered.
const MAX_MARKS: usize = 1024;
const MAX_VOID_HINTS: usize = 1024;

/// This device's latest saved message to one set of readers.
#[derive(Serialize, Deserialize)]
struct Mark {
    at: Position,
    /// The generation that first had these readers.
    cohort: u64,
    /// Its hints cover every mark whose `saved` is at most this.
    begun: u64,
    saved: u64,
    #[serde(skip)]
    readers: Option<Arc<[AccountId]>>,
}

impl Mark {
    fn key(&self) -> Key {
        Table::Marks.of(self.at.chat).u64(self.cohort)
    }
}

/// Marks in the order of their saving, loaded at the first send.
#[derive(Default)]
pub(super) struct Marks(Option<Vec<Mark>>);

impl Marks {
    fn all(&mut self, db: &Db) -> &mut Vec<Mark> {
        self.0.get_or_insert_with(|| {
            let mut marks = Table::Marks.all::<Mark>(db);
            marks.sort_by_key(|mark| mark.saved);
            marks
        })
    }

    /// What a message that is sealed now will have covered.
    pub fn now(&mut self, db: &Db) -> u64 {
        self.all(db).last().map_or(0, |mark| mark.saved)
    }

    pub fn saved(&mut self, db: &mut Db, at: Position, cohort: u64, begun: u64) {
        let mut mark = Mark { at, cohort, begun, saved: self.now(db) + 1, readers: None };
        let marks = self.all(db);
        if let Some(index) =
            marks.iter().rposition(|old| (old.at.chat, old.cohort) == (at.chat, cohort))
        {
            let old = marks.remove(index);
            (mark.at, mark.begun) = (at.max(old.at), begun.max(old.begun));
        } else if marks.len() == MAX_MARKS {
            db.delete(marks.remove(0).key());
        }
        db.put(mark.key(), &mark);
        marks.push(mark);
    }

    /// As [`saved`](Self::saved), for a message that came with no answer to say what it covers.
    pub fn seen(&mut self, db: &mut Db, at: Position, cohort: u64) {
        let is_marked = |mark: &Mark| mark.at.chat == at.chat && mark.at.seq >= at.seq;
        if !self.all(db).iter().rev().any(is_marked) {
            self.saved(db, at, cohort, 0);
        }
    }

    /// The hints for a message to the present members of `chat`.
    pub fn hints(&mut self, cx: &Ctx, rosters: &mut Rosters, chat: ChatId) -> Vec<Hint> {
        let roster = rosters.get(&cx.db, chat);
        let (cohort, readers) = (roster.cohort, roster.accounts.clone());
        let own: Arc<[AccountId]> = Arc::new([cx.me().account]);
        let (mut hints, mut covered_for_all) = (Vec::new(), 0);
        let mut covered: BTreeMap<AccountId, u64> = BTreeMap::new();
        for mark in self.all(&cx.db).iter_mut().rev() {
            if mark.saved <= covered_for_all || hints.len() == MAX_HINTS {
                break;
            }
            if (mark.at.chat, mark.cohort) == (chat, cohort) {
                covered_for_all = mark.begun;
                continue;
            }
            if mark.readers.is_none() {
                let roster = rosters.get(&cx.db, mark.at.chat);
                mark.readers =
                    (roster.generation >= mark.cohort).then(|| roster.readers(mark.cohort));
            }
            // In a rebuilt cache, only this account is known to be a reader at first.
            let theirs = mark.readers.as_ref().unwrap_or(&own);
            let (few, many) =
                if theirs.len() < readers.len() { (theirs, &readers) } else { (&readers, theirs) };
            let mut needy = Vec::new();
            for account in few.iter().filter(|account| many.binary_search(account).is_ok()) {
                let covered = covered.entry(*account).or_default();
                if *covered < mark.saved {
                    *covered = mark.begun.max(*covered);
                    needy.push(account);
                }
            }
            if mark.at.chat != chat && !needy.is_empty() {
                needy.retain(|account| **account != cx.me().account);
                let audience = if needy.len() + 1 == readers.len() {
                    Audience::Everyone
                } else {
                    Audience::Only(needy.into_iter().map(account_prefix).collect())
                };
                hints.push(Hint { target: mark.at, audience });
            }
        }
        hints
    }
}

impl Chats {
    /// Whether `device`'s entry at `target` has been shown, or never will be as a new message.
    pub(super) fn is_met(&mut self, cx: &Ctx, device: DeviceId, target: Position) -> bool {
        let Position { chat, seq } = target;
        self.void_hints.contains(&(device, target))
            || self.logs.get(chat).is_some_and(|log| {
                log.boundary >= Some(seq)
                    || self.chains.get(&cx.db, ChainId::live(chat, device)).seq >= seq
                    || log.has_read(seq)
                        && !self.held.holds(Waiter::Roster(chat))
                        && !self.rosters.get(&cx.db, chat).could_read(&cx.me().account, seq)
            })
    }

    pub(super) fn void_hint(&mut self, device: DeviceId, target: Position) {
        if self.void_hints.len() == MAX_VOID_HINTS {
            self.void_hints.pop_front();
        }
        self.void_hints.push_back((device, target));
    }
}
