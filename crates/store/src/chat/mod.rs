//! A shard's conversations.
//!
//! Saving a message reads three cached values, changes two of them in memory, and adds one history
//! record. Nothing is written for each member.

mod added_by;
mod admit;
mod append;
mod authors;
mod bars;
mod changes;
mod device_set;
mod endings;
mod group;
mod legacy;
mod listeners;
mod moving;
mod pace;
mod query;
mod reader;
mod record;
mod redact;
mod requests;
mod screen;
mod shelf;
mod skips;
mod state;
mod succession;
mod window;

use lanternpost_replica::Kv;

pub use crate::command::Consent;
pub use crate::cursor::{Commit, ShardCursor};
pub use crate::device_set::Bar;
pub(crate) use admit::{Proposed, Stage};
use authors::Authors;
pub use bars::Asker;
use bars::Bars;
use changes::Growth;
pub(crate) use device_set::{await_device_set, check_reader, published};
pub(crate) use group::group_state;
pub(crate) use group::{
    LostSigners, Occasion, keep_lost_chain_end, lacking, last_facts, withdraw_resignation,
};
pub use group::{NEEDS_SECOND_DEVICE, NewFacts, RESIGNATIONS_VERSION};
pub(crate) use moving::keep_notes;
pub use moving::{OldRecords, SegmentSizes, pick_old_records};
pub use redact::Offered;
use skips::Skips;
pub(crate) use state::expelled;
use state::{Log, MemberList, Writer};

use crate::cache::Cache;
use crate::keys::Space;

pub(crate) struct Chats {
    logs: Cache<Log>,
    circles: Cache<MemberList>,
    writers: Cache<Writer>,
    authors: Authors,
    growth: Growth,
    skips: Skips,
    /// As they were before the commands that can be undone, if those have changed them.
    kept_skips: Option<Skips>,
    pub bars: Bars,
}

impl Chats {
    pub(crate) fn new(cache_bytes: usize, kv: &Kv) -> Self {
        let mut chats = Self {
            logs: Cache::new(),
            circles: Cache::new(),
            writers: Cache::new(),
            authors: Authors::new(cache_bytes / 8),
            growth: Growth::open(kv),
            skips: Skips::load(kv),
            kept_skips: None,
            bars: Bars::open(kv),
        };
        chats.resize(cache_bytes);
        chats
    }

    pub(crate) fn must_skip(&self, term: u64, index: u64) -> bool {
        self.skips.is_due(term, index)
    }

    pub(crate) fn has_skipped(&self, restores: u64) -> bool {
        self.skips.has_any(restores)
    }

    /// Has every log skip places before its next entry. `place` is the shard's index and its restores.
    pub(crate) fn skip(&mut self, term: u64, place: (u64, u64), at_ms: u64, kv: &mut Kv) {
        if self.must_skip(term, place.0) {
            let last = self.growth.last_chat().and_then(|chat| self.logs.peek(&chat, kv));
            let written_ms = last.map(|log| log.at_ms);
            self.kept_skips.get_or_insert_with(|| self.skips.clone());
            self.skips.add(term, place, (written_ms, at_ms));
            Space::Skips.key().put(kv, &self.skips);
        }
    }

    pub(crate) fn resize(&mut self, cache_bytes: usize) {
        self.logs.budget_bytes = cache_bytes / 8;
        self.circles.budget_bytes = cache_bytes / 4;
        self.writers.budget_bytes = cache_bytes / 2;
        self.authors.resize(cache_bytes / 8);
    }

    pub(crate) fn flush(&mut self, kv: &mut Kv) {
        self.logs.flush(kv);
        self.circles.flush(kv);
        self.writers.flush(kv);
        self.growth.flush(kv);
    }

    pub(crate) fn flush_part(&mut self, rows: usize, kv: &mut Kv) -> bool {
        self.logs.flush_part(rows, kv)
            || self.circles.flush_part(rows, kv)
            || self.writers.flush_part(rows, kv)
    }

    pub(crate) fn keep(&mut self, kv: &mut Kv) {
        self.logs.keep(kv);
        self.circles.keep(kv);
        self.writers.keep(kv);
        self.bars.keep();
        self.growth.keep();
        self.kept_skips = None;
    }

    /// Takes back the commands after the one at `index`.
    pub(crate) fn undo(&mut self, index: u64) {
        self.logs.undo();
        self.circles.undo();
        self.writers.undo();
        self.bars.undo();
        self.kept_skips.take().into_iter().for_each(|kept| self.skips = kept);
        self.growth.undo(index);
    }
}
