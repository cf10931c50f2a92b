//! How far a conversation's log has been read.
//!
//! A cursor only saves fetching. What has been shown is decided by each sender's chain, so an
//! entry may come twice, early or from any source.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_crypto::Hash;
use lanternpost_wire::{ChatId, Stored, Tip, Uptime};
use serde::{Deserialize, Serialize};

use crate::calls::{Lane, Reach};
use crate::chat::checkpoints::Checkpoints;
use crate::chat::common::tables::Table;
use crate::chat::common::tracked::Tracked;
use crate::cluster_time::ClusterTime;
use crate::storage::Db;

/// History longer than this is split, so that its end is usable before the rest has loaded.
const UNSPLIT_ENTRIES: u64 = 2048;
/// How much of a split history the live lane takes.
const RECENT_ENTRIES: u64 = 64;
/// The most entries remembered beyond the cursor. Any others are simply fetched again.
const MAX_AHEAD: usize = 4096;

#[derive(Default, Serialize, Deserialize)]
pub struct Log {
    pub chat: ChatId,
    /// The last `seq` known to exist for this account.
    pub head: u64,
    pub at_ms: u64,
    /// Entries up to this `seq` are history. Nothing is accepted until it is known.
    pub boundary: Option<u64>,
    pub split: u64,
    /// For each lane, the `seq` up to which the store has handed over everything.
    cursors: [u64; 2],
    /// The same for key records and leavings alone.
    pub control_cursor: u64,
    /// The end of this device's chain at the store, as last heard.
    pub tip: Tip,
    pub attempt: u32,
    pub last_message: u64,
    pub answered: bool,
    pub checkpoints: Checkpoints,
    /// The `seq` up to which the device's `ChangesSince` cursor covers it.
    pub listed: u64,
    /// How often it has been rewound. An answer from before a rewind is void.
    pub rewinds: u64,
    /// How many of those times the store used a `seq` again.
    pub rollbacks: u64,
    /// When the store took an entry that is no earlier than the end of history, or zero.
    pub boundary_ms: u64,
    /// If the boundary was found late, the time from which entries below it are news too.
    pub news_ms: Option<u64>,
    /// The cluster's count of restores when `boundary_ms` was heard.
    pub boundary_restores: u64,
    /// Whether version 0.2.0 drew the boundary. It could not have seen an entry that 0.4.0 signed.
    pub is_boundary_old: bool,
    /// The `seq` of the store's latest marker that the key was stale.
    pub stale_seq: u64,
    /// The latest head that it was heard to have while it was muted.
    pub muted_head: u64,
    /// The last place that was seen of what rollbacks have lost, if the store has skipped it.
    pub skipped_to: u64,
    /// With `news_ms`.
    pub news_uptime: Option<Uptime>,
    /// How many of the last entries of history may follow news elsewhere. Stored apart.
    #[serde(skip)]
    overlap: u64,
    /// The place of the first entry that this version neither knows nor may skip.
    #[serde(skip)]
    pub stop: Option<u64>,
    /// The latest entry of a later version's kind that may not be skipped, if this program knows it.
    #[serde(skip)]
    pub understood: Option<(u64, Hash)>,
    /// The `seq` of the last message that this device remembers sending, if the store still has it.
    #[serde(skip)]
    pub last_sent: u64,
    /// Entries beyond the live cursor that were pushed.
    #[serde(skip)]
    ahead: BTreeSet<u64>,
    /// For each conversation that hints here have named, how far this log reached when the store was
    /// last asked about that one.
    #[serde(skip)]
    pub confirmed: BTreeMap<ChatId, Reach>,
    /// How far it reached when the store was last asked about all conversations, and listed them.
    #[serde(skip)]
    pub confirmed_to_all: Reach,
    /// Whether it is to be read again, although nothing is lost.
    #[serde(skip)]
    pub wants_rewind: bool,
    /// Whether the store has lost a message of this device's that the cache knew nothing of.
    #[serde(skip)]
    pub has_lost_own: bool,
    /// Whether this process has written a key record in it.
    #[serde(skip)]
    pub has_rekeyed: bool,
}

impl Log {
    /// A log that is new to this device gets `boundary`.
    pub fn load(db: &Db, chat: ChatId, boundary: Option<u64>) -> Tracked<Self> {
        let stored = db.get::<Self>(&Table::Logs.of(chat)).map(|mut log| {
            if log.checkpoints.reach() == 0 {
                log.checkpoints = Checkpoints::unhashed(log.head);
            }
            // A stored entry begins with its place.
            log.stop = db.scan(&Table::Deferred.of(chat), &[], 1).pop().map(|(_, seq)| seq);
            let overlap = db.get::<(ChatId, u64)>(&Table::Overlaps.of(chat));
            Self { overlap: overlap.map_or(0, |(_, overlap)| overlap), ..log }
        });
        Tracked::new(stored, || Self { chat, boundary, ..Self::default() })
    }

    /// Forgets every position at the store, and keeps what describes local history.
    pub fn rewind(&mut self, db: &mut Db, reuses_places: bool) {
        Table::Deferred.clear_of(db, self.chat);
        let Self { chat, at_ms, boundary, attempt, last_message, answered, overlap, .. } = *self;
        *self = Self {
            chat,
            at_ms,
            boundary,
            attempt,
            last_message,
            answered,
            overlap,
            boundary_ms: self.boundary_ms,
            news_ms: self.news_ms,
            news_uptime: self.news_uptime,
            boundary_restores: self.boundary_restores,
            is_boundary_old: self.is_boundary_old,
            has_lost_own: self.has_lost_own,
            rewinds: self.rewinds + 1,
            rollbacks: self.rollbacks + u64::from(reuses_places),
            skipped_to: self.skipped_to,
            ..Self::default()
        };
    }

    /// Rises with every rollback that has lost something which this device saw.
    pub fn losses(&self) -> u64 {
        self.rollbacks.saturating_add(self.skipped_to)
    }

    /// Replaces the end of history, which stays true only while the store uses no `seq` twice.
    pub fn reset_boundary(&mut self, db: &mut Db, boundary: Option<u64>) {
        let old = self.boundary.unwrap_or(0).saturating_sub(self.overlap);
        (self.boundary, self.overlap) = (boundary, 0);
        self.doubt_history(db, old);
    }

    /// Above `seq`, what lies within history may be news, and so keeps its turn.
    pub fn doubt_history(&mut self, db: &mut Db, seq: u64) {
        self.overlap = self.overlap.max(self.boundary.unwrap_or(0).saturating_sub(seq));
        db.put(Table::Overlaps.of(self.chat), &(self.chat, self.overlap));
    }

    /// The log has an entry at `seq`, of this time, or zero if that is not known. Its `seq` says
    /// whether it is the latest, never its time.
    pub fn reach(&mut self, seq: u64, at_ms: u64) {
        if seq >= self.head {
            self.head = seq;
            self.at_ms = if at_ms == 0 { self.at_ms } else { at_ms };
        }
    }

    /// The message of `stored` is held at `seq`.
    pub fn note_message(&mut self, seq: u64, stored: &Stored) {
        if seq > self.last_message {
            self.last_message = seq;
            let is_head = stored.seq >= self.head;
            self.at_ms = if is_head { stored.at_ms } else { self.at_ms.max(stored.at_ms) };
        }
    }

    /// History ends at `boundary`, and nothing up to `old` follows any news.
    pub fn set_boundary(&mut self, db: &mut Db, old: u64, boundary: u64) {
        let old = old.min(boundary);
        (self.boundary, self.overlap) = (Some(boundary), boundary - old);
        self.split_history(boundary);
        if self.overlap > 0 {
            db.put(Table::Overlaps.of(self.chat), &(self.chat, self.overlap));
        }
    }

    /// Notes a time that is no earlier than the end of history, unless one is known.
    pub fn date_boundary(&mut self, at_ms: u64, restores: u64) {
        if self.boundary.is_some() && self.boundary_ms == 0 {
            (self.boundary_ms, self.boundary_restores) = (at_ms, restores);
        }
    }

    /// Leaves most of a long old history to the backfill, in an unread log that reaches `head`.
    pub fn split_history(&mut self, head: u64) {
        let old = self.boundary.unwrap_or(0).saturating_sub(self.overlap).min(head);
        self.split = if old > UNSPLIT_ENTRIES { old - RECENT_ENTRIES } else { 0 };
        self.cursors = [self.split, 0];
    }

    /// Whether an entry is history. A restore that follows a rollback hides it, so once the log has
    /// been rewound, the entry's time has to agree.
    pub fn is_history(&self, stored: &Stored) -> bool {
        let is_later = self.rewinds > 0 && (1..stored.at_ms).contains(&self.boundary_ms);
        let news = self.news_ms.map(|date_ms| ClusterTime { date_ms, uptime: self.news_uptime });
        let is_news = news.is_some_and(|news| ClusterTime::from(stored).has_reached(news))
            || self.is_boundary_old && stored.entry.version > 1;
        self.boundary >= Some(stored.seq) && !is_later && !is_news
    }

    /// Whether the entry at `seq` is history, and so is all that its sender had saved before it.
    pub fn is_old(&self, seq: u64) -> bool {
        self.boundary.is_some_and(|boundary| seq <= boundary.saturating_sub(self.overlap))
    }

    pub fn is_stopped_at(&self, seq: u64) -> bool {
        self.stop.is_some_and(|stop| seq >= stop)
    }

    pub fn lane_of(&self, seq: u64) -> Lane {
        if seq > self.split { Lane::Live } else { Lane::Backfill }
    }

    /// The entries of `lane` that are still to be read: above the first number, up to the second.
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

    /// How many entries of both lanes are still to be read.
    pub fn backlog(&self) -> u64 {
        let spans = Lane::BOTH.into_iter().map(|lane| self.unread(lane));
        spans.map(|(cursor, end)| end.saturating_sub(cursor)).fold(0, u64::saturating_add)
    }

    /// Whether the lane of `seq` has been read up to it.
    pub fn has_read(&self, seq: u64) -> bool {
        self.cursors[self.lane_of(seq) as usize] >= seq
    }

    /// Whether every key record and leaving up to `seq` has been handed over.
    pub fn has_control(&self, seq: u64) -> bool {
        self.control_reach() >= seq
    }

    pub fn control_reach(&self) -> u64 {
        let mut covered = self.control_cursor.max(self.cursors[Lane::Backfill as usize]);
        if covered >= self.split {
            covered = covered.max(self.cursors[Lane::Live as usize]);
        }
        covered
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

    /// Whether more has been seen of it than the `ChangesSince` cursor covers.
    pub fn is_unlisted(&self) -> bool {
        self.checkpoints.reach() > self.listed
    }

    pub fn learn_tip(&mut self, tip: Tip) {
        if tip.n > self.tip.n {
            self.tip = tip;
        }
    }
}
