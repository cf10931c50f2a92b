//! Where history ends and news begins, for a device that starts with no cache.
//!
//! Shards give their heads at different moments, so a message below one head may follow news above
//! another. The heads are therefore taken twice. The second heads are the boundary. Whatever lies
//! below the first was saved before any of the second was read, so only history can precede it. What
//! lies between the two is the *fringe*: history that keeps its place in its sender's order (D5).

use std::collections::BTreeMap;

use lanternpost_wire::{ChatId, Head};

use super::Chats;
use crate::Ctx;

/// How long the first heads wait for a shard that is out of reach. After that, the others go ahead,
/// and all the history on that shard is fringe.
const PATIENCE_MS: u64 = 1_000;

/// The first heads. They are kept only until the boundary is known.
#[derive(Default)]
pub(super) struct Survey {
    heads: BTreeMap<ChatId, u64>,
    /// Whether they are still being taken, which must end before any boundary is asked for.
    pub is_open: bool,
    /// When the latest conversation was found.
    found_ms: u64,
}

impl Survey {
    /// Adds one answer's heads, and closes the survey if no more are to be expected.
    pub fn take(&mut self, now_ms: u64, heads: &[Head], complete: bool) {
        for head in heads {
            if self.heads.insert(head.chat, head.seq).is_none() {
                self.found_ms = now_ms;
            }
        }
        let has_waited = !self.heads.is_empty() && now_ms >= self.found_ms + PATIENCE_MS;
        self.is_open = !complete && !has_waited;
    }
}

impl Chats {
    /// Places up to `heads` are history. A conversation that moved between the first heads and the
    /// second is listed with both. With `None`, the device takes the heads itself.
    pub(crate) fn set_history_boundary(&mut self, cx: &mut Ctx, heads: Option<Vec<(ChatId, u64)>>) {
        let Some(mut heads) = heads.filter(|_| !self.sync.knows_boundary) else { return };
        heads.sort_unstable();
        for listed in heads.chunk_by(|a, b| a.0 == b.0) {
            let ((chat, first), (_, second)) = (listed[0], listed[listed.len() - 1]);
            self.survey.heads.insert(chat, first);
            self.bound(cx, chat, second);
        }
        self.close_history(cx);
    }

    /// Starts taking the first heads, unless it is too late for that.
    pub(super) fn begin_survey(&mut self) {
        let is_open = !self.sync.knows_boundary && !self.logs.has_any_boundary();
        self.survey = Survey { is_open, ..Survey::default() };
        if is_open {
            self.sync.list_all();
        }
    }

    /// Ends the history of `chat` at `seq`, unless it has an end already.
    pub(super) fn bound(&mut self, cx: &mut Ctx, chat: ChatId, seq: u64) {
        let log = self.logs.edit(chat);
        if log.boundary.is_none() {
            log.set_boundary(&mut cx.db, self.survey.heads.remove(&chat).unwrap_or(0), seq);
        }
    }

    /// From here on, whatever else is found is new.
    pub(super) fn close_history(&mut self, cx: &mut Ctx) {
        for chat in self.logs.chats() {
            self.bound(cx, chat, 0);
            self.note_backlog(chat, cx.now_ms);
        }
        self.survey = Survey::default();
        self.logs.default_boundary = Some(0);
        self.sync.knows_boundary = true;
        self.sync.save(&mut cx.db);
    }
}
