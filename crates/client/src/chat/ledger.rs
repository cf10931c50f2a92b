//! The latest change that this device has seen to each account's membership of a group. Unlike a
//! roster it outlasts a restore, so the two then differ by exactly what was lost.
//!
//! A change is dated by its place, and places are never used twice. An entry that repeats a lost
//! change carries the original's date in its id. So the latest change wins on every device, in
//! whatever order they are repeated. A device that saw someone go, and finds them seated, may have
//! missed their return. It asks, and the admin answers if it knows of a later joining.

use std::collections::BTreeSet;

use lanternpost_crypto::Hash;
use lanternpost_identity::AccountId;
use lanternpost_wire::{ChatId, ERA_SHIFT, KeyRecord, MessageId};
use serde::{Deserialize, Serialize};

use super::cipher::Channel;
use super::facts::Standing;
use super::generation::Generation;
use super::roster::Roster;
use super::tables::Table;
use crate::Ctx;
use crate::storage::{Db, Key};

/// Begins an id that is a [`Stamp`].
const STAMPED: [u8; 3] = [0xff; 3];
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
    /// The reading of the store's log that last showed it, and the place.
    logged: (u64, u64),
    /// The reading in which there is an open question that bears on it.
    asked_in: Option<u64>,
    /// The date of the going before it, if it is a return.
    went: Option<u64>,
}

/// What an entry's id says of a change of members.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Stamp {
    pub claim: Claim,
    /// The seat in the entry's roster that a question or an answer is about.
    pub seat: u16,
    pub date: u64,
}

/// The numbers are part of the protocol.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Claim {
    /// The entry's own change was first made at that date.
    Repeat = 0xff,
    /// The author saw that seat's account go at that date.
    Question = 0xfe,
    /// That seat's account last joined at that date.
    Answer = 0xfd,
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
    /// Changes each time the store loses data.
    reading: u64,
    /// Whether it has done so with no new era, so that a place may have been used twice.
    has_relapsed: bool,
}

impl Stamp {
    pub fn id(self, random: [u8; 2]) -> MessageId {
        let (claim, seat, date) =
            ([self.claim as u8], self.seat.to_be_bytes(), self.date.to_be_bytes());
        let bytes = [&STAMPED[..], &claim, &seat, &random, &date].concat();
        MessageId(std::array::from_fn(|at| bytes[at]))
    }

    /// That of the entry at the place `seq`, which can't speak of anything later.
    pub fn of(id: MessageId, seq: u64) -> Option<Self> {
        let &[claim, high, low, ..] = id.0.strip_prefix(&STAMPED)? else { return None };
        let claims = [Claim::Repeat, Claim::Question, Claim::Answer];
        let claim = claims.into_iter().find(|known| *known as u8 == claim)?;
        let date = seq.min(u128::from_be_bytes(id.0) as u64);
        Some(Self { claim, seat: u16::from_be_bytes([high, low]), date })
    }
}

/// Notes the date of a key record or leaving, if its id says that it is a repeat.
pub(super) fn note_repeat(db: &mut Db, chat: ChatId, id: MessageId, hash: &Hash, seq: u64) {
    if let Some(Stamp { claim: Claim::Repeat, date, .. }) = Stamp::of(id, seq)
        && db.get::<Dated>(&date_key(chat, hash)).is_none()
    {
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
    pub fn open(cx: &mut Ctx, chat: ChatId, roster: &Roster, relapses: u64) -> Self {
        let ledger = Self { chat, reading: cx.restores() + relapses, has_relapsed: relapses > 0 };
        let (me, db) = (cx.me().account, &mut cx.db);
        if roster.generation > 0 && ledger.line(db, &me).is_none() {
            for (rank, &account) in roster.everyone().enumerate() {
                let date = roster.left_at(&account).unwrap_or(roster.seq);
                let is_out = !roster.is_member(&account);
                let line = ledger.new_line((date, date), is_out, rank, account);
                ledger.put(db, Line { logged: (0, date), ..line });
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

    /// Counts a verified change of members, which `joins` if it lets this account in.
    pub fn count_record(self, db: &mut Db, row: &Generation, record: &KeyRecord, joins: bool) {
        let known = self.count(db, &row.hash, row.seq);
        let date = known.map_or(row.seq, |known| known.date);
        if joins && record.generation > 1 {
            self.join(db, record, row.seq, known.is_none_or(|known| !known.is_counted));
        }
        for (accounts, is_out) in [(&record.added, false), (&record.removed, true)] {
            for (rank, &account) in accounts.iter().enumerate() {
                let is_outdone =
                    |line| self.may_be_reused(&line, date) && line.logged.0 != self.reading;
                if known.is_none() && self.line(db, &account).is_some_and(is_outdone) {
                    self.forget(db, &account);
                }
                self.offer(db, self.new_line((date, row.seq), is_out, rank, account));
            }
        }
    }

    /// Whether a change at the place `seq` may be later than `line`, whatever their numbers.
    pub fn may_be_reused(self, line: &Line, seq: u64) -> bool {
        self.has_relapsed && line.date >> ERA_SHIFT == seq >> ERA_SHIFT
    }

    pub fn is_asked(self, line: &Line) -> bool {
        line.asked_in == Some(self.reading)
    }

    /// Takes a question or an answer from the id of a verified record.
    pub fn hear(self, cx: &mut Ctx, stamp: Stamp, row: &Generation, record: &KeyRecord) {
        let (is_sound, db) = (row.author.standing(cx) == Standing::Member, &mut cx.db);
        let seat = record.roster.get(usize::from(stamp.seat));
        let Some(line) = seat.and_then(|seat| self.line(db, &seat.account)) else { return };
        let is_admin =
            record.roster.iter().any(|seat| seat.admin && seat.account == row.author.account);
        match stamp.claim {
            // It asks what this device would, or what this device can answer.
            Claim::Question if line.is_out == (stamp.date >= line.date) => {
                self.put(db, Line { asked_in: Some(self.reading), ..line });
            }
            // A thief may have written it, so the question is put again.
            Claim::Answer if is_admin && !is_sound && line.is_out => {
                self.put(db, Line { asked_in: None, ..line });
            }
            Claim::Answer if is_admin && is_sound => {
                self.offer(
                    db,
                    self.new_line((stamp.date, row.seq), false, line.rank, line.account),
                );
            }
            _ => {}
        }
    }

    /// Notes that `account` went at `date`, unless it is known to have joined since.
    pub fn count_going(self, db: &mut Db, account: AccountId, date: u64) {
        self.offer(db, self.new_line((date, u64::MAX), true, 0, account));
    }

    pub fn count_leaving(self, db: &mut Db, account: AccountId, hash: &Hash, seq: u64) {
        let date = self.count(db, hash, seq).map_or(seq, |known| known.date);
        self.offer(db, self.new_line((date, seq), true, 0, account));
    }

    /// Takes back the joining of `account`, which leaves the going before it, if any.
    pub fn disown(self, db: &mut Db, account: AccountId) {
        if let Some(line) = self.line(db, &account).filter(|line| !line.is_out) {
            self.forget(db, &account);
            line.went.into_iter().for_each(|date| self.count_going(db, account, date));
        }
    }

    fn forget(self, db: &mut Db, account: &AccountId) {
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

    /// A joiner has missed changes, so the record at `seq` overrides what came before it in the log.
    /// Of the changes that the log lacks, the goings still hold.
    fn join(self, db: &mut Db, record: &KeyRecord, seq: u64, is_news: bool) {
        let seated: BTreeSet<_> = record.roster.iter().map(|seat| seat.account).collect();
        for line in self.lines(db) {
            if line.is_out != seated.contains(&line.account) {
                continue;
            }
            let is_overridden = match line.logged {
                (reading, place) if reading == self.reading => place < seq,
                _ => is_news && !line.is_out,
            };
            if is_overridden {
                self.forget(db, &line.account);
            } else {
                self.put(db, Line { asked_in: None, ..line });
            }
        }
        for (rank, seat) in record.roster.iter().enumerate() {
            self.offer(db, self.new_line((LONG_AGO, seq), false, rank, seat.account));
        }
    }

    fn new_line(
        self,
        (date, seq): (u64, u64),
        is_out: bool,
        rank: usize,
        account: AccountId,
    ) -> Line {
        Line {
            date,
            is_out,
            rank,
            account,
            logged: (self.reading, seq),
            asked_in: None,
            went: None,
        }
    }

    fn offer(self, db: &mut Db, line: Line) {
        let order = |line: Line| (line.date, line.is_out);
        let known = self.line(db, &line.account);
        if known.is_none_or(|known| order(known) <= order(line)) {
            let went = known.and_then(|it| if it.is_out { Some(it.date) } else { it.went });
            self.put(db, Line { went, ..line });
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
