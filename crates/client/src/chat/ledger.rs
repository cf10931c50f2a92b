//! The latest change that this device has seen to each account's membership of a group. Unlike a
//! roster it outlasts a restore, so the two then differ by exactly what was lost.
//!
//! A change is dated by its place, and places are never used twice. An entry that repeats a lost
//! change carries the original's date in its id. So the latest change wins on every device, in
//! whatever order they are repeated.

use std::collections::BTreeSet;

use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_wire::{ChatId, ERA_SHIFT, KeyRecord, MessageId};
use serde::{Deserialize, Serialize};

use super::cipher::Channel;
use super::generation::Generation;
use super::roster::Roster;
use super::tables::Table;
use crate::Ctx;
use crate::storage::{Db, Key};

/// Begins the id of an entry that repeats a change.
const REPEAT: [u8; 4] = [0xff; 4];
/// The date of a joining that came before this account's own.
const LONG_AGO: u64 = 1;

/// An account's latest joining or going. Of two with one date, a going is the later.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Line {
    pub date: u64,
    pub is_out: bool,
    /// Its order among those of the same date.
    rank: usize,
    pub account: AccountId,
    /// The cluster's count of restores when the store's log last showed it.
    pub logged_in: u64,
}

/// What is known of an entry that changes members.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Dated {
    date: u64,
    is_counted: bool,
}

/// One group's lines.
#[derive(Clone, Copy)]
pub(super) struct Ledger {
    chat: ChatId,
    restores: u64,
}

/// The id for an entry that repeats a change of `date`.
pub(super) fn repeat_id(date: u64, random: [u8; 4]) -> MessageId {
    let head = u64::from(u32::from_be_bytes(REPEAT)) << 32 | u64::from(u32::from_be_bytes(random));
    MessageId((u128::from(head) << 64 | u128::from(date)).to_be_bytes())
}

/// Notes the date of a key record or leaving, if its id says that it is a repeat.
pub(super) fn note_repeat(db: &mut Db, chat: ChatId, id: MessageId, hash: &Hash, seq: u64) {
    if id.0.starts_with(&REPEAT) && db.get::<Dated>(&date_key(chat, hash)).is_none() {
        let date = seq.min(u128::from_be_bytes(id.0) as u64);
        db.put(date_key(chat, hash), &Dated { date, is_counted: false });
    }
}

/// Whether this device has verified the change with this hash before.
pub(super) fn has_counted(db: &Db, chat: ChatId, hash: &Hash) -> bool {
    db.get::<Dated>(&date_key(chat, hash)).is_some_and(|dated| dated.is_counted)
}

fn date_key(chat: ChatId, hash: &Hash) -> Key {
    Table::Dates.of(chat).bytes(&hash.0)
}

impl Ledger {
    /// A cache that an earlier version filled has rosters but no ledgers, and gets one here.
    pub fn open(cx: &mut Ctx, chat: ChatId, roster: &Roster) -> Self {
        let (ledger, me) = (Self { chat, restores: cx.restores() }, cx.me().account);
        let db = &mut cx.db;
        if roster.generation > 0 && ledger.line(db, &me).is_none() {
            for (rank, &account) in roster.everyone().enumerate() {
                let date = roster.left_at(&account).unwrap_or(roster.seq);
                let is_out = !roster.is_member(&account);
                ledger.put(db, Line { date, is_out, rank, account, logged_in: u64::MAX });
            }
            for generation in roster.first..=roster.generation {
                if let Some(row) = Generation::load(db, Channel { chat, generation }) {
                    ledger.count(db, &row.hash, row.seq);
                }
            }
        }
        ledger
    }

    /// Oldest first.
    pub fn lines(self, db: &Db) -> Vec<Line> {
        let rows = db.scan(&Table::Ledger.of(self.chat), &[], usize::MAX);
        let mut lines: Vec<Line> = rows.into_iter().map(|(_, line)| line).collect();
        lines.sort_unstable();
        lines
    }

    /// Counts a verified record. `joiner` is this account, if the record lets it in.
    pub fn count_record(
        self,
        db: &mut Db,
        row: &Generation,
        record: &KeyRecord,
        joiner: Option<&AccountId>,
    ) {
        let known = self.count(db, &row.hash, row.seq);
        let date = known.map_or(row.seq, |known| known.date);
        if let Some(me) = joiner.filter(|_| record.generation > 1) {
            if known.is_none_or(|known| !known.is_counted) {
                self.join(db, me, record, date);
            }
            for (rank, seat) in record.roster.iter().enumerate() {
                let line = self.line(db, &seat.account);
                let line = line.unwrap_or(self.new_line(LONG_AGO, false, rank, seat.account));
                self.put(db, Line { logged_in: line.logged_in.max(self.restores), ..line });
            }
        }
        for (accounts, is_out) in [(&record.added, false), (&record.removed, true)] {
            for (rank, &account) in accounts.iter().enumerate() {
                // If disks were put back by hand, a new change can have a lower place in its era.
                let is_of_era = |line: Line| line.date >> ERA_SHIFT == date >> ERA_SHIFT;
                if known.is_none() && self.line(db, &account).is_some_and(is_of_era) {
                    self.forget(db, &account);
                }
                self.offer(db, self.new_line(date, is_out, rank, account));
            }
        }
    }

    /// Notes that `account` went at `date`, unless it is known to have joined since.
    pub fn count_going(self, db: &mut Db, account: AccountId, date: u64) {
        self.offer(db, self.new_line(date, true, 0, account));
    }

    pub fn count_leaving(self, db: &mut Db, account: AccountId, hash: &Hash, seq: u64) {
        let date = self.count(db, hash, seq).map_or(seq, |known| known.date);
        self.count_going(db, account, date);
    }

    pub fn forget(self, db: &mut Db, account: &AccountId) {
        db.delete(self.key(account));
    }

    /// Fixes an entry's date, so that the store can't offer it again as news. Returns what was
    /// known of it.
    fn count(self, db: &mut Db, hash: &Hash, seq: u64) -> Option<Dated> {
        let known = db.get::<Dated>(&date_key(self.chat, hash));
        let date = known.map_or(seq, |known| known.date);
        db.put(date_key(self.chat, hash), &Dated { date, is_counted: true });
        known
    }

    /// A joiner has missed changes, so the record's word replaces what it knew. But if it is only
    /// getting its place back, it still holds against those whom it saw go.
    fn join(self, db: &mut Db, me: &AccountId, record: &KeyRecord, date: u64) {
        let is_invited = self.line(db, me).is_none_or(|line| line.date < date);
        let seated: BTreeSet<_> = record.roster.iter().map(|seat| seat.account).collect();
        for line in self.lines(db) {
            let is_seated = seated.contains(&line.account);
            if line.is_out == is_seated && (!line.is_out || is_invited && line.date < date) {
                self.forget(db, &line.account);
            }
        }
    }

    fn new_line(self, date: u64, is_out: bool, rank: usize, account: AccountId) -> Line {
        Line { date, is_out, rank, account, logged_in: self.restores }
    }

    fn offer(self, db: &mut Db, line: Line) {
        let order = |line: Line| (line.date, line.is_out);
        if self.line(db, &line.account).is_none_or(|known| order(known) <= order(line)) {
            self.put(db, line);
        }
    }

    fn put(self, db: &mut Db, line: Line) {
        db.put(self.key(&line.account), &line);
    }

    fn line(self, db: &Db, account: &AccountId) -> Option<Line> {
        db.get(&self.key(account))
    }

    fn key(self, account: &AccountId) -> Key {
        Table::Ledger.of(self.chat).bytes(&account.0)
    }
}
