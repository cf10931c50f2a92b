//! Where history ends and news begins, for a device that starts with no cache.
//!
//! Shards give their heads at different moments, so a message below one head may follow news above
//! another. The heads are therefore taken twice. The second heads are the boundary. Whatever lies
//! below the first was saved before any of the second was read, so only history can precede it. What
//! lies between the two is the *overlap*: history that keeps its turn in its sender's order (D5).
//!
//! If an outage or a restart draws this out, heads may lie above messages that came long after the
//! device began. Only the store's times can then tell those from history.

use std::collections::BTreeMap;

use lanternpost_wire::{ChatId, Checkpoint, Head};

use crate::Ctx;
use crate::calls::Purpose;
use crate::chat::calls;
use crate::chat::common::watchers::Topic;
use crate::chat::history_checkpoints;
use crate::chat::schedule::Scheduler;
use crate::cluster_time::ClusterTime;
use crate::ctx::Kept;
use crate::signal::NotedHead;

/// How long the first heads wait for a shard that is out of reach. After that, the others go ahead,
/// and all the history on that shard is overlap.
const PATIENCE_MS: u64 = 1_000;

/// They are kept only until the boundary is known.
#[derive(Default)]
pub struct FirstHeads {
    heads: BTreeMap<ChatId, u64>,
    /// Whether they are still being taken, which must end before any boundary is asked for.
    pub is_taking: bool,
    /// When the latest conversation was found.
    found_ms: u64,
    /// Where history ends in conversations that will not have been read soon.
    unread: Vec<Head>,
}

impl FirstHeads {
    pub fn new(is_taking: bool) -> Self {
        Self { is_taking, ..Self::default() }
    }

    /// Adds one answer's heads, and stops taking them if no more are to be expected.
    pub fn take(&mut self, now_ms: u64, heads: &[Head], complete: bool) {
        for head in heads {
            if self.heads.insert(head.chat, head.seq).is_none() {
                self.found_ms = now_ms;
            }
        }
        let has_waited = !self.heads.is_empty() && now_ms >= self.found_ms + PATIENCE_MS;
        self.is_taking = !complete && !has_waited;
    }

    /// Takes both heads from the device that linked this one. A conversation that moved between
    /// the first and the second is listed with both. The second is its first checkpoint, so the device
    /// notices if the store has other entries in those places by now (D10).
    pub fn take_both(
        &mut self,
        cx: &mut Ctx,
        scheduler: &mut Scheduler,
        mut heads: Vec<NotedHead>,
    ) {
        heads.sort_by_key(|head| (head.chat, head.seq));
        for listed in heads.chunk_by(|a, b| a.chat == b.chat) {
            let NotedHead { chat, seq, hash, by_ms, lacks_history_checkpoints } =
                listed[listed.len() - 1];
            self.heads.insert(chat, listed[0].seq);
            match hash.map(|hash| Checkpoint { seq, hash }) {
                Some(end) if listed[0].seq == 0 => self.bound_unlisted(cx, scheduler, chat, end),
                Some(end) => {
                    self.bound(cx, scheduler, chat, seq);
                    scheduler.update(cx, chat, |_, it, _| it.log.checkpoints.see_head(end));
                }
                None => self.bound(cx, scheduler, chat, seq),
            }
            scheduler.update(cx, chat, |cx, it, _| {
                it.log.date_boundary(by_ms, cx.restores());
                it.log.is_boundary_old = by_ms == 0;
            });
            let is_unread = listed[0].seq == 0 || scheduler.get(&cx.db, chat).log.split > 0;
            if let Some(hash) = hash.filter(|_| lacks_history_checkpoints && is_unread) {
                self.unread.push(Head { chat, seq, hash, at_ms: by_ms, uptime: None });
            }
        }
    }

    /// As [`bound`](Self::bound), for a conversation that may be muted. The store is not expected to
    /// list it, so `end` is compared with the log only once that is heard of.
    fn bound_unlisted(
        &mut self,
        cx: &mut Ctx,
        scheduler: &mut Scheduler,
        chat: ChatId,
        end: Checkpoint,
    ) {
        if scheduler.get(&cx.db, chat).log.boundary.is_none() {
            self.bound(cx, scheduler, chat, end.seq);
            scheduler.update(cx, chat, |_, it, _| {
                it.log.checkpoints.see_head(end);
                it.log.listed = it.log.listed.max(end.seq);
            });
        }
    }

    /// For a head that is found late. Whatever the store has taken since `began` is news, and so
    /// all that lies below the head is overlap.
    pub fn spare_news(
        &mut self,
        cx: &mut Ctx,
        scheduler: &mut Scheduler,
        head: &Head,
        began: ClusterTime,
    ) {
        if scheduler.get(&cx.db, head.chat).log.boundary.is_some() {
            return;
        }
        let at = ClusterTime::from(head);
        let since_ms = cx.now_ms.saturating_sub(cx.session_state.signed_in_steady_ms);
        let now = cx.session_state.signed_in.plus(since_ms);
        if at.rests_on_dates(began, now) {
            cx.warn(Kept::NewsByClocks);
        }
        if at.has_reached(began) && !at.is_misdated_before(began, now) {
            self.heads.remove(&head.chat);
            scheduler.update(cx, head.chat, |_, it, _| {
                (it.log.news_ms, it.log.news_uptime) = (Some(began.date_ms), began.uptime)
            });
        }
    }

    /// Takes a second head that this device has asked for itself.
    pub fn take_second(
        &mut self,
        cx: &mut Ctx,
        scheduler: &mut Scheduler,
        head: &Head,
        is_muted: bool,
    ) {
        if scheduler.get(&cx.db, head.chat).log.boundary.is_some() {
            return;
        }
        match is_muted {
            true => self.bound_unlisted(cx, scheduler, head.chat, head.end()),
            false => self.bound(cx, scheduler, head.chat, head.seq),
        }
        scheduler
            .update(cx, head.chat, |cx, it, _| it.log.date_boundary(head.at_ms, cx.restores()));
        let log = &scheduler.get(&cx.db, head.chat).log;
        if (is_muted || log.split > 0) && log.news_ms.is_none() {
            self.unread.push(*head);
        }
    }

    /// Ends the history of `chat` at `seq`, unless it has an end already.
    fn bound(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler, chat: ChatId, seq: u64) {
        if scheduler.get(&cx.db, chat).log.boundary.is_none() {
            let first = self.heads.remove(&chat).unwrap_or(0);
            scheduler.update(cx, chat, |cx, it, _| it.log.set_boundary(&mut cx.db, first, seq));
            scheduler.shared.watchers.notify(Topic::Advanced(chat));
        }
    }

    /// From here on, whatever else is found is new. Returns how many calls for history checkpoints it has made.
    pub fn close_history(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler) -> usize {
        for chat in scheduler.all(&cx.db) {
            self.bound(cx, scheduler, chat, 0);
        }
        let heads = history_checkpoints::pick(std::mem::take(self).unread);
        for head in &heads {
            let log = &scheduler.get(&cx.db, head.chat).log;
            calls::call(
                cx,
                log,
                Purpose::HistoryCheckpoints(head.end()),
                history_checkpoints::request(head, history_checkpoints::HISTORY_CHECKPOINT_ENTRIES),
            );
        }
        scheduler.baseline().boundary = Some(0);
        heads.len()
    }
}
