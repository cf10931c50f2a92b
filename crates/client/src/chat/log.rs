//! How far each conversation's log has been read.
//!
//! A cursor only saves fetching. What has been shown is decided by each sender's chain, so an
//! entry may come twice, early or from any source.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_wire::{ChatId, Tip};
use serde::{Deserialize, Serialize};

use super::tables::Table;
use crate::storage::Db;

/// History longer than this is split, so that its end is usable before the rest has loaded.
const UNSPLIT_ENTRIES: u64 = 2048;
/// How much of a split history the live lane takes.
const RECENT_ENTRIES: u64 = 64;
/// The most places remembered beyond the cursor. Any others are simply fetched again.
const MAX_AHEAD: usize = 4096;

/// A part of a log that is read from its start, with chains of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Lane {
    /// Everything after the split.
    Live,
    /// Old history, up to the split.
    Backfill,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Log {
    pub chat: ChatId,
    /// The last place known to exist for this account.
    pub head: u64,
    pub at_ms: u64,
    /// Places up to this one are history. Nothing is accepted until it is known.
    pub boundary: Option<u64>,
    pub split: u64,
    /// For each lane, the place up to which the store has handed over everything.
    cursors: [u64; 2],
    /// The same for key records and leavings alone.
    pub control_cursor: u64,
    /// The end of this device's chain at the store, as last heard.
    pub tip: Tip,
    pub attempt: u32,
    pub last_message: u64,
    pub answered: bool,
    /// How many of the last places of history may follow news elsewhere. Stored apart.
    #[serde(skip)]
    fringe: u64,
    /// Places beyond the live cursor that were pushed.
    #[serde(skip)]
    ahead: BTreeSet<u64>,
}

impl Log {
    /// The log has an entry at `seq`, of this time, or zero if that is not known. Its place says
    /// whether it is the latest, never its time.
    pub fn reach(&mut self, seq: u64, at_ms: u64) {
        if seq >= self.head {
            self.head = seq;
            self.at_ms = if at_ms == 0 { self.at_ms } else { at_ms };
        }
    }

    /// History ends at `boundary`, and nothing up to `old` follows any news.
    pub fn set_boundary(&mut self, db: &mut Db, old: u64, boundary: u64) {
        let old = old.min(boundary);
        (self.boundary, self.fringe) = (Some(boundary), boundary - old);
        self.split = if old > UNSPLIT_ENTRIES { old - RECENT_ENTRIES } else { 0 };
        self.cursors = [self.split, 0];
        self.save_fringe(db);
    }

    fn save_fringe(&self, db: &mut Db) {
        if self.fringe > 0 {
            db.put(Table::Fringes.of(self.chat), &(self.chat, self.fringe));
        }
    }

    /// Whether the entry at `seq` is history, and so is all that its sender had saved before it.
    pub fn is_old(&self, seq: u64) -> bool {
        self.boundary.is_some_and(|boundary| seq <= boundary.saturating_sub(self.fringe))
    }

    pub fn lane_of(&self, seq: u64) -> Lane {
        if seq > self.split { Lane::Live } else { Lane::Backfill }
    }

    /// The places of `lane` that are still to be read: above the first number, up to the second.
    pub fn unread(&self, lane: Lane) -> (u64, u64) {
        let end = if lane == Lane::Live { self.head } else { self.split };
        (self.cursors[lane as usize], end)
    }

    pub fn is_read(&self, lane: Lane) -> bool {
        let (cursor, end) = self.unread(lane);
        cursor >= end
    }

    pub fn is_caught_up(&self) -> bool {
        self.is_read(Lane::Live) && self.is_read(Lane::Backfill)
    }

    /// Whether the lane of `seq` has been read up to it.
    pub fn has_read(&self, seq: u64) -> bool {
        self.cursors[self.lane_of(seq) as usize] >= seq
    }

    /// Whether every key record and leaving up to `seq` has been handed over.
    pub fn has_control(&self, seq: u64) -> bool {
        let mut covered = self.control_cursor.max(self.cursors[Lane::Backfill as usize]);
        if covered >= self.split {
            covered = covered.max(self.cursors[Lane::Live as usize]);
        }
        covered >= seq
    }

    /// Notes that everything in `lane` up to `seq` has come.
    pub fn read_to(&mut self, lane: Lane, seq: u64) {
        let cursor = &mut self.cursors[lane as usize];
        *cursor = seq.max(*cursor);
        if lane == Lane::Live {
            while let Some(&next) = self.ahead.first().filter(|&&next| next - 1 <= *cursor) {
                *cursor = next.max(*cursor);
                self.ahead.pop_first();
            }
        }
    }

    /// Notes that the entry at `seq` has come by itself.
    pub fn saw(&mut self, seq: u64) {
        let cursor = self.cursors[Lane::Live as usize];
        if seq.checked_sub(1) == Some(cursor) {
            self.read_to(Lane::Live, seq);
        } else if seq > cursor && self.ahead.len() < MAX_AHEAD {
            self.ahead.insert(seq);
        }
    }

    pub fn learn_tip(&mut self, tip: Tip) {
        if tip.n > self.tip.n {
            self.tip = tip;
        }
    }
}

/// Every conversation's [`Log`].
pub(super) struct Logs {
    all: BTreeMap<ChatId, Log>,
    dirty: BTreeSet<ChatId>,
    /// The boundary of a conversation that is new to this device.
    pub default_boundary: Option<u64>,
}

impl Logs {
    pub fn load(db: &Db, default_boundary: Option<u64>) -> Self {
        let logs = Table::Logs.all::<Log>(db).into_iter();
        let mut all: BTreeMap<_, _> = logs.map(|log| (log.chat, log)).collect();
        for (chat, fringe) in Table::Fringes.all::<(ChatId, u64)>(db) {
            all.entry(chat).and_modify(|log| log.fringe = fringe);
        }
        Self { all, dirty: BTreeSet::new(), default_boundary }
    }

    pub fn get(&self, chat: ChatId) -> Option<&Log> {
        self.all.get(&chat)
    }

    /// The log, which will be saved with this batch.
    pub fn edit(&mut self, chat: ChatId) -> &mut Log {
        self.dirty.insert(chat);
        let boundary = self.default_boundary;
        self.all.entry(chat).or_insert_with(|| Log { chat, boundary, ..Log::default() })
    }

    pub fn has_any_boundary(&self) -> bool {
        self.all.values().any(|log| log.boundary.is_some())
    }

    pub fn chats(&self) -> Vec<ChatId> {
        self.all.keys().copied().collect()
    }

    /// Forgets every position at the store, and keeps what describes local history. Where
    /// history ends stays true only if the store uses no place again.
    pub fn start_over(&mut self, db: &mut Db, keeps_boundaries: bool) {
        for chat in self.chats() {
            let default = self.default_boundary;
            let log = self.edit(chat);
            let (boundary, fringe) =
                if keeps_boundaries { (log.boundary, log.fringe) } else { (default, 0) };
            let Log { at_ms, attempt, last_message, answered, .. } = *log;
            *log = Log {
                chat,
                at_ms,
                boundary,
                attempt,
                last_message,
                answered,
                fringe,
                ..Log::default()
            };
            log.save_fringe(db);
        }
    }

    pub fn save(&mut self, db: &mut Db) {
        while let Some(chat) = self.dirty.pop_first() {
            db.put(Table::Logs.of(chat), &self.all[&chat]);
        }
    }
}
