//! This device's latest saved messages, by which it keeps its order across conversations (D5).
//!
//! A message carries hints to the sender's earlier ones. Only those are named that a reader would
//! not already wait for, through the chain or through another hinted message's own hints.

use std::collections::BTreeMap;

use lanternpost_wire::limits::{MAX_HINT_READERS, MAX_HINTS};
use lanternpost_wire::{Audience, ChatId, Hint, LogHash, Position, Target, account_prefix};
use serde::{Deserialize, Serialize};

use crate::Ctx;
use crate::chat::common::tables::Table;
use crate::chat::membership::roster::Roster;
use crate::storage::{Db, Key};

/// The accounts that can read a message, by prefix and in order.
type Readers = Vec<[u8; 8]>;

/// This device's latest saved message to one set of readers.
#[derive(Serialize, Deserialize)]
struct SentMessage {
    at: Position,
    /// A generation that had these readers: the first, unless they had changed when it was noted.
    cohort: u64,
    /// Its hints cover every message whose `saved` is at most this.
    begun: u64,
    saved: u64,
    /// As [`Target::entry`].
    entry: LogHash,
    /// Stored apart, since it never changes, and loaded when needed.
    #[serde(skip)]
    readers: Option<Readers>,
}

/// Who can read a message, and which earlier messages its hints cover, as of its sealing.
#[derive(Clone, Copy)]
pub struct Coverage {
    cohort: u64,
    begun: u64,
}

impl SentMessage {
    fn key(&self, table: Table) -> Key {
        table.of(self.at.chat).u64(self.cohort)
    }

    fn readers(&mut self, db: &Db) -> &Readers {
        let key = self.key(Table::LastSentReaders);
        self.readers.get_or_insert_with(|| db.get(&key).unwrap_or_default())
    }

    fn delete(&self, db: &mut Db) {
        db.delete(self.key(Table::LastSent));
        db.delete(self.key(Table::LastSentReaders));
    }
}

/// The latest messages, however many conversations there are.
#[derive(Default)]
struct Messages {
    by_saved: BTreeMap<u64, SentMessage>,
    /// The `saved` of each, by its conversation and cohort.
    by_chat: BTreeMap<(ChatId, u64), u64>,
}

impl Messages {
    fn add(&mut self, sent: SentMessage) {
        self.by_chat.insert((sent.at.chat, sent.cohort), sent.saved);
        self.by_saved.insert(sent.saved, sent);
    }

    fn take(&mut self, chat: ChatId, cohort: u64) -> Option<SentMessage> {
        self.by_saved.remove(&self.by_chat.remove(&(chat, cohort))?)
    }

    /// The cohorts of those in `chat` that are `picked`.
    fn cohorts(
        &mut self,
        chat: ChatId,
        mut picked: impl FnMut(&mut SentMessage) -> bool,
    ) -> Vec<u64> {
        let here = self.by_chat.range((chat, 0)..=(chat, u64::MAX));
        let chosen =
            here.filter(|(_, saved)| self.by_saved.get_mut(saved).is_some_and(&mut picked));
        chosen.map(|((_, cohort), _)| *cohort).collect()
    }

    fn delete(&mut self, db: &mut Db, chat: ChatId, cohorts: Vec<u64>) {
        cohorts.into_iter().filter_map(|it| self.take(chat, it)).for_each(|sent| sent.delete(db));
    }
}

/// This device's latest messages, loaded at the first send.
#[derive(Default)]
pub struct LastSent {
    loaded: Option<Messages>,
    /// The highest number of a save that has been forgotten. A [`Coverage`] or a hint may still name it.
    forgotten: u64,
}

impl LastSent {
    fn all(&mut self, db: &Db) -> &mut Messages {
        self.loaded.get_or_insert_with(|| {
            let mut all = Messages::default();
            Table::LastSent.all(db).into_iter().for_each(|sent| all.add(sent));
            all
        })
    }

    /// That of a message that is sealed now to the present members.
    pub fn coverage(&mut self, db: &Db, roster: &Roster) -> Coverage {
        Coverage { cohort: roster.cohort, begun: self.now(db) }
    }

    /// Forgets those in `chat` from `seq` on, since their positions may mean something else now.
    pub fn forget(&mut self, db: &mut Db, chat: ChatId, seq: u64) {
        self.forgotten = self.now(db);
        let all = self.all(db);
        let lost = all.cohorts(chat, |sent| sent.at.seq >= seq);
        all.delete(db, chat, lost);
    }

    /// Keeps later saves above those that an earlier message has `hints` at, even if the home has
    /// forgotten them and its clock has gone back. No clock gives a rank that would leave no room.
    pub fn pass(&mut self, hints: &[Target]) {
        let ranks = hints.iter().map(|hint| hint.rank).filter(|rank| *rank < u64::MAX / 2);
        self.forgotten = ranks.fold(self.forgotten, u64::max);
    }

    /// The number of the latest save. It never goes back, or an earlier coverage would claim later saves.
    fn now(&mut self, db: &Db) -> u64 {
        self.all(db).by_saved.last_key_value().map_or(0, |(saved, _)| *saved).max(self.forgotten)
    }

    /// The `seq` of this device's latest saved message in `chat`.
    pub fn latest(&mut self, db: &Db, chat: ChatId) -> Option<u64> {
        let Messages { by_saved, by_chat } = self.all(db);
        let here = by_chat.range((chat, 0)..=(chat, u64::MAX));
        here.filter_map(|(_, saved)| Some(by_saved.get(saved)?.at.seq)).max()
    }

    /// Where they all are, the latest last.
    pub fn positions(&mut self, db: &Db) -> Vec<Position> {
        self.all(db).by_saved.values().map(|sent| sent.at).collect()
    }

    /// Notes a saved message. Without its `coverage`, it is taken to cover nothing.
    pub fn saved(
        &mut self,
        cx: &mut Ctx,
        roster: &Roster,
        target: Target,
        coverage: Option<Coverage>,
    ) {
        let at = Position { chat: target.chat, seq: target.seq };
        let (cohort, begun) = match coverage {
            Some(Coverage { cohort, begun }) => (cohort, begun),
            None => (roster.cohort.min(roster.generation_at(&cx.db, at)), 0),
        };
        self.insert(cx, roster, target, cohort, begun);
    }

    fn insert(&mut self, cx: &mut Ctx, roster: &Roster, target: Target, cohort: u64, begun: u64) {
        let (at, entry) = (Position { chat: target.chat, seq: target.seq }, target.entry);
        // Readers are told this number. A plain count would show them how much is sent to others.
        let saved = cx.now_ms.max(self.now(&cx.db) + 1);
        let mut sent = SentMessage { at, cohort, begun, saved, entry, readers: None };
        let all = self.all(&cx.db);
        if let Some(old) = all.take(at.chat, cohort) {
            (sent.begun, sent.readers) = (begun.max(old.begun), old.readers);
            if old.at > at {
                (sent.at, sent.entry) = (old.at, old.entry);
            }
        } else {
            let mut readers: Readers = roster.readers(cohort).iter().map(account_prefix).collect();
            if readers.is_empty() {
                readers.push(account_prefix(&cx.me().account));
            }
            // The chain orders this message after earlier ones here, for all who can read both.
            let implied = all.cohorts(at.chat, |old| {
                old.at < at
                    && old.readers(&cx.db).iter().all(|it| readers.binary_search(it).is_ok())
            });
            all.delete(&mut cx.db, at.chat, implied);
            cx.db.put(sent.key(Table::LastSentReaders), &readers);
        }
        cx.db.put(sent.key(Table::LastSent), &sent);
        all.add(sent);
    }

    /// Notes a message that was read back from the store, unless all its readers are told of it, or
    /// of a later one in its conversation.
    pub fn seen(&mut self, cx: &mut Ctx, roster: &Roster, at: Target, generation: u64) {
        let cohort = roster.cohort.min(generation);
        let later = self.all(&cx.db).cohorts(at.chat, |sent| {
            sent.at.seq >= at.seq
                && (sent.cohort == cohort || {
                    let told = sent.readers(&cx.db);
                    let readers = roster.readers(cohort);
                    readers.iter().all(|it| told.binary_search(&account_prefix(it)).is_ok())
                })
        });
        if later.is_empty() {
            self.insert(cx, roster, at, cohort, 0);
        }
    }

    /// The hints for a message to the present members of `chat`. If an entry has no room for them all,
    /// the last stands for the rest.
    pub fn hints(&mut self, cx: &Ctx, roster: &Roster, chat: ChatId) -> Vec<Hint> {
        let readers: Readers = roster.accounts.iter().map(account_prefix).collect();
        let me = account_prefix(&cx.me().account);
        let (mut hints, mut covered_for_all, mut named) = (Vec::new(), 0, 0);
        let mut covered = BTreeMap::new();
        for sent in self.all(&cx.db).by_saved.values_mut().rev() {
            let SentMessage { at, cohort, begun, saved, entry, .. } = *sent;
            let target = Target { chat: at.chat, seq: at.seq, entry, rank: saved };
            if saved <= covered_for_all {
                break;
            }
            if (target.chat, cohort) == (chat, roster.cohort) {
                covered_for_all = begun;
                continue;
            }
            let theirs = sent.readers(&cx.db);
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
                if named > MAX_HINT_READERS || hints.len() + 1 == MAX_HINTS {
                    hints.push(Hint {
                        target: Target::all_up_to(saved),
                        audience: Audience::Everyone,
                    });
                    break;
                }
                let audience = if is_everyone { Audience::Everyone } else { Audience::Only(needy) };
                hints.push(Hint { target, audience });
            }
        }
        hints
    }
}
