//! A shard's conversations.
//!
//! Saving a message reads three cached values, changes two of them in memory, and adds one history
//! record. Nothing is written for each member.

mod admit;
mod append;
mod authors;
mod query;
mod reader;
mod record;
mod standing;
mod state;
mod succession;
mod window;

use std::collections::VecDeque;

use lanternpost_replica::Kv;
use lanternpost_wire::ChatId;

pub(crate) use append::Proposed;
use authors::Authors;
pub(crate) use standing::published;
use state::{Circle, Log, Writer};

use crate::cache::Cache;

/// How many of the latest entries [`Growth`] remembers.
const GROWTH_ENTRIES: usize = 2048;

pub(crate) struct Chats {
    logs: Cache<Log>,
    circles: Cache<Circle>,
    writers: Cache<Writer>,
    authors: Authors,
    growth: Growth,
}

/// Which conversations the latest commands added to. It is lost at a restart, and only saves work.
struct Growth {
    /// `entries` is complete above this index.
    floor: u64,
    entries: VecDeque<(u64, ChatId)>,
}

impl Chats {
    pub(crate) fn new(cache_bytes: usize, applied: u64) -> Self {
        Self {
            logs: Cache::new(cache_bytes / 8),
            circles: Cache::new(cache_bytes / 4),
            writers: Cache::new(cache_bytes / 2),
            authors: Authors::new(cache_bytes / 8),
            growth: Growth { floor: applied, entries: VecDeque::new() },
        }
    }

    pub(crate) fn flush(&mut self, kv: &mut Kv) {
        self.logs.flush(kv);
        self.circles.flush(kv);
        self.writers.flush(kv);
    }

    pub(crate) fn trim(&mut self, kv: &mut Kv) {
        self.logs.trim(kv);
        self.circles.trim(kv);
        self.writers.trim(kv);
    }
}

impl Growth {
    fn push(&mut self, index: u64, chat: ChatId) {
        if self.entries.len() == GROWTH_ENTRIES
            && let Some((oldest, _)) = self.entries.pop_front()
        {
            self.floor = oldest;
        }
        self.entries.push_back((index, chat));
    }

    /// The conversations that grew after `since`, with repeats, if it remembers that far back.
    fn since(&self, since: u64) -> Option<impl ExactSizeIterator<Item = ChatId>> {
        let start = self.entries.partition_point(|(index, _)| *index <= since);
        (since >= self.floor).then(|| self.entries.range(start..).map(|(_, chat)| *chat))
    }
}
