//! One device's messages keep their order across conversations (D5).
//!
//! A message carries hints to the sender's earlier ones. Only those are named that a reader would
//! not already wait for, through the chain or through another hinted message's own hints.

use std::collections::BTreeMap;

use lanternpost_identity::DeviceId;
use lanternpost_wire::limits::{MAX_HINT_READERS, MAX_HINTS};
use lanternpost_wire::{Audience, ChatId, Hint, Position, Stored, account_prefix};
use serde::{Deserialize, Serialize};

use super::Chats;
use super::chain::ChainId;
use super::generation::Generation;
use super::held::{Wait, Waiter};
use super::job::Draft;
use super::roster::Roster;
use super::tables::Table;
use crate::Ctx;
use crate::storage::{Db, Key};

/// How many conversations' latest messages are remembered. One entry can name them all.
const MAX_MARKS: usize = MAX_HINTS;
const MAX_VOID_HINTS: usize = 1024;

/// The accounts that can read a message, by prefix and in order.
type Readers = Vec<[u8; 8]>;

/// This device's latest saved message to one set of readers.
#[derive(Serialize, Deserialize)]
struct Mark {
    at: Position,
    /// A generation that had these readers: the first, unless they had changed when it was marked.
    cohort: u64,
    /// Its hints cover every mark whose `saved` is at most this.
    begun: u64,
    saved: u64,
    /// Stored apart, since it never changes, and loaded when needed.
    #[serde(skip)]
    readers: Option<Readers>,
}

impl Mark {
    fn key(&self, table: Table) -> Key {
        table.of(self.at.chat).u64(self.cohort)
    }

    fn readers(&mut self, db: &Db) -> &Readers {
        let key = self.key(Table::MarkReaders);
        self.readers.get_or_insert_with(|| db.get(&key).unwrap_or_default())
    }

    fn delete(&self, db: &mut Db) {
        db.delete(self.key(Table::Marks));
        db.delete(self.key(Table::MarkReaders));
    }
}

/// Marks in the order of their saving, loaded at the first send.
#[derive(Default)]
pub(super) struct Marks {
    loaded: Option<Vec<Mark>>,
}

impl Marks {
    fn all(&mut self, db: &Db) -> &mut Vec<Mark> {
        self.loaded.get_or_insert_with(|| {
            let mut marks = Table::Marks.all::<Mark>(db);
            marks.sort_by_key(|mark| mark.saved);
            marks
        })
    }

    /// What a message that is sealed now will have covered.
    pub fn now(&mut self, db: &Db) -> u64 {
        self.all(db).last().map_or(0, |mark| mark.saved)
    }

    /// The place of this device's latest saved message in `chat`.
    pub fn latest(&mut self, db: &Db, chat: ChatId) -> Option<u64> {
        self.all(db).iter().filter(|mark| mark.at.chat == chat).map(|mark| mark.at.seq).max()
    }

    /// Whether older marks are being dropped.
    pub fn is_full(&mut self, db: &Db) -> bool {
        self.all(db).len() == MAX_MARKS
    }

    /// Marks a message that `draft` describes. Without one, it is taken to cover nothing.
    pub fn saved(&mut self, cx: &mut Ctx, roster: &Roster, at: Position, draft: Option<&Draft>) {
        let (cohort, begun) = match draft {
            Some(draft) => (draft.cohort, draft.begun),
            None => (roster.cohort.min(Generation::at(&cx.db, roster, at)), 0),
        };
        self.insert(cx, roster, at, cohort, begun);
    }

    fn insert(&mut self, cx: &mut Ctx, roster: &Roster, at: Position, cohort: u64, begun: u64) {
        let mut mark = Mark { at, cohort, begun, saved: self.now(&cx.db) + 1, readers: None };
        let marks = self.all(&cx.db);
        let is_same = |old: &Mark| (old.at.chat, old.cohort) == (at.chat, cohort);
        if let Some(old) = marks.iter().rposition(is_same).map(|index| marks.remove(index)) {
            (mark.at, mark.begun, mark.readers) =
                (at.max(old.at), begun.max(old.begun), old.readers);
        } else {
            let mut readers: Readers = roster.readers(cohort).iter().map(account_prefix).collect();
            if readers.is_empty() {
                readers.push(account_prefix(&cx.me().account));
            }
            // The chain orders this message after earlier ones here, for all who can read both.
            marks.retain_mut(|old| {
                let is_implied = old.at.chat == at.chat
                    && old.at < at
                    && old.readers(&cx.db).iter().all(|it| readers.binary_search(it).is_ok());
                if is_implied {
                    old.delete(&mut cx.db);
                }
                !is_implied
            });
            if marks.len() == MAX_MARKS {
                marks.remove(0).delete(&mut cx.db);
            }
            cx.db.put(mark.key(Table::MarkReaders), &readers);
        }
        cx.db.put(mark.key(Table::Marks), &mark);
        marks.push(mark);
    }

    /// Marks a message that was read back from the store, unless all its readers are told of it, or
    /// of a later one in its conversation.
    pub fn seen(&mut self, cx: &mut Ctx, roster: &Roster, at: Position, generation: u64) {
        let cohort = roster.cohort.min(generation);
        let is_marked = self.all(&cx.db).iter_mut().rev().any(|mark| {
            let is_later = mark.at.chat == at.chat && mark.at.seq >= at.seq;
            is_later
                && (mark.cohort == cohort || {
                    let told = mark.readers(&cx.db);
                    let readers = roster.readers(cohort);
                    readers.iter().all(|it| told.binary_search(&account_prefix(it)).is_ok())
                })
        });
        if !is_marked {
            self.insert(cx, roster, at, cohort, 0);
        }
    }

    /// The hints for a message to the present members of `chat`.
    pub fn hints(&mut self, cx: &Ctx, roster: &Roster, chat: ChatId) -> Vec<Hint> {
        let readers: Readers = roster.accounts.iter().map(account_prefix).collect();
        let me = account_prefix(&cx.me().account);
        let (mut hints, mut covered_for_all, mut named) = (Vec::new(), 0, 0);
        let mut covered = BTreeMap::new();
        for mark in self.all(&cx.db).iter_mut().rev() {
            let Mark { at: target, cohort, begun, saved, .. } = *mark;
            if saved <= covered_for_all {
                break;
            }
            if (target.chat, cohort) == (chat, roster.cohort) {
                covered_for_all = begun;
                continue;
            }
            let theirs = mark.readers(&cx.db);
            let (few, many) =
                if theirs.len() < readers.len() { (theirs, &readers) } else { (&readers, theirs) };
            let mut needy = Vec::new();
            for &reader in few.iter().filter(|reader| many.binary_search(reader).is_ok()) {
                let covered = covered.entry(reader).or_insert(0);
                if *covered < saved {
                    *covered = begun.max(*covered);
                    needy.push(reader);
                }
            }
            if target.chat != chat && !needy.is_empty() {
                needy.retain(|reader| *reader != me);
                let is_everyone = needy.len() + 1 == readers.len();
                named += if is_everyone { 0 } else { needy.len() };
                if named > MAX_HINT_READERS {
                    break;
                }
                let audience = if is_everyone { Audience::Everyone } else { Audience::Only(needy) };
                hints.push(Hint { target, audience });
            }
        }
        hints
    }
}

impl Chats {
    /// Holds back another device's entry until those that it names have had their turn.
    pub(super) fn await_hints(&mut self, cx: &Ctx, stored: &Stored) -> Result<(), Wait> {
        let (chat, device) = (stored.entry.chat, stored.entry.device);
        if device == cx.me().device || self.logs.edit(chat).is_old(stored.seq) {
            return Ok(());
        }
        let mut hints = stored.hints.iter().filter(|hint| hint.chat != chat);
        let unmet = hints.find(|hint| !self.is_met(cx, device, **hint));
        unmet.map_or(Ok(()), |&target| Err(Wait::Hint { device, target }))
    }

    /// Whether `device`'s entry at `target`, and all that precedes it, has been shown or never will
    /// be as a new message.
    pub(super) fn is_met(&mut self, cx: &Ctx, device: DeviceId, target: Position) -> bool {
        let Position { chat, seq } = target;
        self.void_hints.contains(&(device, target))
            || self.logs.get(chat).is_some_and(|log| {
                log.is_old(seq)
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
