//! The latest change that this device has seen to each account's membership of a group. Unlike a
//! roster it outlasts a restore, so the two then differ by exactly what was lost.
//!
//! A change is dated by its place, and places are never used twice. An entry that repeats a lost
//! change carries the original's date in its id. So the latest change wins on every device, in
//! whatever order they are repeated.

use std::collections::BTreeSet;

use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_wire::{ChatId, KeyRecord, MessageId};
use serde::{Deserialize, Serialize};

use super::cipher::Channel;
use super::generation::Generation;
use super::roster::Roster;
use super::tables::Table;
use crate::storage::{Db, Key};

/// Begins the id of an entry that repeats a change.
const REPEAT: [u8; 4] = [0xff; 4];
/// Stands for the date of an entry that has been counted.
const COUNTED: u64 = 0;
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
}

/// One group's lines.
#[derive(Clone, Copy)]
pub(super) struct Ledger(ChatId);

/// The id for an entry that repeats a change of `date`.
pub(super) fn repeat_id(date: u64, random: [u8; 4]) -> MessageId {
    let head = u64::from(u32::from_be_bytes(REPEAT)) << 32 | u64::from(u32::from_be_bytes(random));
    MessageId((u128::from(head) << 64 | u128::from(date)).to_be_bytes())
}

/// Notes the date of a key record or leaving, if its id says that it is a repeat.
pub(super) fn note_repeat(db: &mut Db, chat: ChatId, id: MessageId, hash: &Hash, seq: u64) {
    let ledger = Ledger(chat);
    if id.0.starts_with(&REPEAT) && ledger.date(db, hash).is_none() {
        let date = u128::from_be_bytes(id.0) as u64;
        db.put(ledger.date_key(hash), &date.min(seq).max(LONG_AGO));
    }
}

/// Whether this device has verified the change with this hash before.
pub(super) fn has_counted(db: &Db, chat: ChatId, hash: &Hash) -> bool {
    Ledger(chat).date(db, hash) == Some(COUNTED)
}

impl Ledger {
    /// A cache that an earlier version filled has rosters but no ledgers, and gets one here.
    pub fn open(db: &mut Db, chat: ChatId, me: &AccountId, roster: &Roster) -> Self {
        let ledger = Self(chat);
        if roster.generation > 0 && ledger.line(db, me).is_none() {
            for (rank, &account) in roster.everyone().enumerate() {
                let date = roster.left_at(&account).unwrap_or(roster.seq);
                ledger.put(db, Line { date, is_out: !roster.is_member(&account), rank, account });
            }
            for generation in roster.first..=roster.generation {
                if let Some(row) = Generation::load(db, Channel { chat, generation }) {
                    db.put(ledger.date_key(&row.hash), &COUNTED);
                }
            }
        }
        ledger
    }

    /// Oldest first.
    pub fn lines(self, db: &Db) -> Vec<Line> {
        let rows = db.scan(&Table::Ledger.of(self.0), &[], usize::MAX);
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
        let repeated = self.date(db, &row.hash);
        if repeated == Some(COUNTED) {
            return;
        }
        db.put(self.date_key(&row.hash), &COUNTED);
        if let Some(me) = joiner {
            self.join(db, me, record, repeated);
        }
        for (accounts, is_out) in [(&record.added, false), (&record.removed, true)] {
            for (rank, &account) in accounts.iter().enumerate() {
                let line = Line { date: repeated.unwrap_or(row.seq), is_out, rank, account };
                match repeated {
                    Some(_) => self.offer(db, line),
                    // Even if disks were put back by hand, and places are being used again.
                    None => self.put(db, line),
                }
            }
        }
    }

    /// Notes that `account` went at `date`, unless it is known to have joined since.
    pub fn count_going(self, db: &mut Db, account: AccountId, date: u64) {
        self.offer(db, Line { date, is_out: true, rank: 0, account });
    }

    pub fn count_leaving(self, db: &mut Db, account: AccountId, hash: &Hash, seq: u64) {
        let date = self.date(db, hash).unwrap_or(seq);
        if date != COUNTED {
            db.put(self.date_key(hash), &COUNTED);
            self.count_going(db, account, date);
        }
    }

    pub fn forget(self, db: &mut Db, account: &AccountId) {
        db.delete(self.key(account));
    }

    /// A joiner has missed changes, so the record's word replaces what it knew. But if it is only
    /// getting its place back, it still holds against those whom it saw go.
    fn join(self, db: &mut Db, me: &AccountId, record: &KeyRecord, repeated: Option<u64>) {
        let is_invited = self
            .line(db, me)
            .is_none_or(|line| line.is_out && repeated.is_none_or(|date| date > line.date));
        let seated: BTreeSet<_> = record.roster.iter().map(|seat| seat.account).collect();
        for Line { account, is_out, .. } in self.lines(db) {
            let is_refuted = match is_out {
                true => is_invited && seated.contains(&account),
                false => record.generation > 1 && !seated.contains(&account),
            };
            if is_refuted {
                self.forget(db, &account);
            }
        }
        for (rank, seat) in record.roster.iter().enumerate().filter(|_| record.generation > 1) {
            self.offer(db, Line { date: LONG_AGO, is_out: false, rank, account: seat.account });
        }
    }

    fn offer(self, db: &mut Db, line: Line) {
        let order = |line: Line| (line.date, line.is_out);
        if self.line(db, &line.account).is_none_or(|known| order(known) < order(line)) {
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
        Table::Ledger.of(self.0).bytes(&account.0)
    }

    fn date(self, db: &Db, hash: &Hash) -> Option<u64> {
        db.get(&self.date_key(hash))
    }

    fn date_key(self, hash: &Hash) -> Key {
        Table::Dates.of(self.0).bytes(&hash.0)
    }
}
