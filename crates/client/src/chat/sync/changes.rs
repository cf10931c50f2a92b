//! Finding out which conversations have grown, and which may have lost entries (D10).
//!
//! The store refuses a cursor whose entries it has lost. A conversation of which the device has seen
//! more than the cursor covers must be listed by the next round, or else it is in doubt.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_wire::{
    Answer, ChangesSince, ChatId, Denial, Limit, Request, Uptime, WantedBacklog,
};
use serde::{Deserialize, Serialize};

use super::boundary::FirstHeads;
use crate::chat::calls;
use crate::chat::common::tables::Table;
use crate::chat::common::timing::Alarm;
use crate::chat::conversation::Baseline;
use crate::chat::log::Log;

use crate::calls::{Lane, Reach, Tag};
use crate::chat::schedule::Scheduler;
use crate::cluster_time::ClusterTime;
use crate::ctx::Kept;
use crate::signal::Boundary;
use crate::storage::Db;
use crate::{Ctx, Lost};

const MAX_RETRY_MS: u64 = 2_000;

/// A device's position in the store as a whole.
#[derive(Default, Serialize, Deserialize)]
pub struct Heads {
    cursor: Bytes,
    era: Option<u64>,
    /// Those that version 0.2.0 counted, for all conversations at once.
    rollbacks: u64,
    /// False in a new or rebuilt cache, until it has been found where history ends.
    pub knows_boundary: bool,
    /// When the store took the latest entry that the cursor covers. It only guesses where a backlog begins.
    latest_ms: u64,
    /// A time that is after all that the store had when the device first looked for the end of history.
    began_ms: Option<u64>,
    began_uptime: Option<Uptime>,
    /// Whether that search has met a shard that is out of reach, or has been interrupted.
    #[serde(skip)]
    is_late: bool,
    /// How often the cursor has been dropped since the device was opened.
    #[serde(skip)]
    resets: u64,
    /// Whether it has been since pushes were last interrupted, so that it covers no lost entry.
    #[serde(skip)]
    is_reset: bool,
    /// Whether the user has been told of a loss since then.
    #[serde(skip)]
    has_warned: bool,
    #[serde(skip)]
    first_heads: FirstHeads,
    /// The calls for history checkpoints that are open. A device that stopped before their answers would have none.
    #[serde(skip)]
    pub awaited_history_checkpoints: usize,
    /// How far each unlisted conversation had been seen when the open question was asked.
    #[serde(skip)]
    expected: BTreeMap<ChatId, u64>,
    /// How far each conversation with something left to show reached then. The answer speaks of every
    /// log that their hints name, so what an earlier process has left needs no question of its own.
    #[serde(skip)]
    unshown: Vec<(ChatId, Reach)>,
}

impl Heads {
    pub fn load(db: &Db) -> Self {
        let mut heads: Self = db.get(&Table::Sync.key()).unwrap_or_default();
        heads.is_late = heads.began_ms.is_some();
        let is_bounded = |log: &Log| log.boundary.is_some();
        // Once some history has an end, it is too late for the first heads.
        if !heads.knows_boundary && !Table::Logs.all::<Log>(db).iter().any(is_bounded) {
            (heads.first_heads, heads.cursor) = (FirstHeads::new(true), Bytes::new());
        }
        heads
    }

    pub fn baseline(&self) -> Baseline {
        Baseline { boundary: self.knows_boundary.then_some(0), rollbacks: self.rollbacks }
    }

    /// The store may lose data unseen from now on.
    pub fn on_interruption(&mut self) {
        (self.is_reset, self.has_warned) = (false, false);
    }

    pub fn set_boundary(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler, boundary: Boundary) {
        match boundary {
            _ if self.knows_boundary => {}
            Boundary::Heads(heads) => {
                self.first_heads.take_both(cx, scheduler, heads);
                self.close_history(cx, scheduler);
            }
            Boundary::Recovery { began, was_interrupted } => {
                self.is_late = was_interrupted;
                self.set_began(&mut cx.db, began);
            }
        }
    }

    /// After a restore, or a loss of the account's facts, any conversation may have lost entries.
    pub fn note_era(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler) {
        match self.era.replace(cx.era()) {
            Some(era) if era == cx.era() => {}
            Some(_) => {
                for chat in scheduler.all(&cx.db) {
                    scheduler.update(cx, chat, |_, conversation, _| conversation.on_new_era());
                }
                cx.sender_sessions.forget(&mut cx.db);
                self.reset(cx, scheduler);
                self.has_warned = true;
            }
            None => self.save(&mut cx.db),
        }
    }

    /// A conversation has forked. Others may be gone, if the store did not check the cursor.
    pub fn on_fork(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler) {
        if !self.is_reset {
            self.reset(cx, scheduler);
        }
        if !std::mem::replace(&mut self.has_warned, true) {
            cx.warn(Kept::StoreRestored);
        }
    }

    /// Drops the cursor, so that every conversation has to be listed again.
    fn reset(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler) {
        for chat in scheduler.all(&cx.db) {
            if scheduler.get(&cx.db, chat).log.exists() {
                scheduler.update(cx, chat, |_, conversation, _| conversation.log.listed = 0);
            }
        }
        scheduler.shared.listing.forget();
        (self.cursor, self.resets, self.is_reset) = (Bytes::new(), self.resets + 1, true);
        self.save(&mut cx.db);
    }

    /// Whether an answer would serve as it is, unless the sign-in tells of a loss.
    pub fn can_resume(&self) -> bool {
        self.knows_boundary && self.era.is_some()
    }

    pub fn ask_if_due(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler, alarm: &mut Alarm) {
        if scheduler.shared.listing.due_ms().is_some_and(|due_ms| alarm.is_due(cx, due_ms)) {
            self.ask(cx, scheduler);
        }
    }

    /// The device must have signed in, or be signing in.
    pub fn ask(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler) {
        if !self.knows_boundary && self.began_ms.is_none() {
            self.set_began(&mut cx.db, cx.session_state.signed_in);
        }
        let unlisted = std::mem::take(&mut scheduler.unlisted);
        let seen = |chat| {
            let log = &scheduler.get(&cx.db, chat).log;
            log.is_unlisted().then(|| (chat, log.checkpoints.reach()))
        };
        self.expected = unlisted.into_iter().filter_map(seen).collect();
        scheduler.unlisted = self.expected.keys().copied().collect();
        let unshown = scheduler.active().map(|(it, _)| it);
        let unshown = unshown.filter(|it| !it.holds.is_empty() || !it.log.is_caught_up());
        self.unshown = unshown.map(|it| (it.chat, (it.log.rewinds, it.log.head))).collect();
        let backlog = self.knows_boundary.then(|| self.wanted_backlog(cx, scheduler));
        let request = Request::ChangesSince { cursor: self.cursor.clone(), backlog };
        let serial = scheduler.shared.next_serial();
        // Bare heads are given to a suspended account too, so they vouch for no pushes.
        scheduler.shared.listing.on_asked(serial, self.knows_boundary);
        let tag = crate::ctx::Tag::Chat(Tag::ChangesSince { resets: self.resets });
        cx.session.call(cx.now_ms, tag, request);
    }

    /// The cursor's time says where a conversation's backlog begins, unless the device has seen more
    /// of it since. One that is behind is being read, and wants none.
    fn wanted_backlog(&self, cx: &Ctx, scheduler: &mut Scheduler) -> WantedBacklog {
        if self.cursor.is_empty() {
            return WantedBacklog::after(u64::MAX);
        }
        let behind = scheduler.active().filter(|(it, _)| !it.log.is_read(Lane::Live));
        let mut places = BTreeMap::from_iter(behind.map(|(it, _)| (it.chat, u64::MAX)));
        for &chat in self.expected.keys() {
            places.entry(chat).or_insert(scheduler.get(&cx.db, chat).log.head);
        }
        WantedBacklog::with_places(self.latest_ms, places)
    }

    pub fn on_changes(
        &mut self,
        cx: &mut Ctx,
        scheduler: &mut Scheduler,
        resets: u64,
        answer: Result<Answer, Lost>,
    ) {
        let is_whole = self.take_changes(cx, scheduler, resets, answer);
        scheduler.shared.listing.on_ended(is_whole);
        let unshown = std::mem::take(&mut self.unshown);
        if scheduler.shared.listing.is_complete() {
            cx.catch_up.on_listed();
            for (chat, reach) in unshown {
                scheduler.update(cx, chat, |_, it, _| it.log.confirmed_to_all = reach);
            }
            scheduler.update_active(cx, |_, conversation, _| conversation.holds.wake_hinted());
        }
    }

    /// Says whether the answer has ended the list of all that has moved.
    fn take_changes(
        &mut self,
        cx: &mut Ctx,
        scheduler: &mut Scheduler,
        resets: u64,
        answer: Result<Answer, Lost>,
    ) -> bool {
        let listing = &mut scheduler.shared.listing;
        let mut expected = std::mem::take(&mut self.expected);
        let ChangesSince { heads, cursor, complete, backlog, muted } = match answer {
            Ok(Answer::ChangesSince(moved)) if resets == self.resets => moved,
            _ => {
                self.is_late |= answer.is_err();
                if matches!(calls::denial(&answer), Some(Denial::Limit(Limit::Suspended))) {
                    listing.questions.denied = listing.questions.asked;
                }
                listing.retry.back_off(cx, 1, MAX_RETRY_MS);
                return false;
            }
        };
        if cursor.is_empty() && !self.cursor.is_empty() {
            self.reset(cx, scheduler);
            return false;
        }
        listing.on_heard();
        scheduler.shared.progress_ms = cx.now_ms;
        let questions = &mut listing.questions;
        if complete && !self.first_heads.is_taking {
            (questions.answered, questions.complete) = (questions.asked, questions.asked);
        }
        if heads.is_empty() && !complete {
            questions.answered = questions.asked;
            listing.retry.back_off(cx, 1, MAX_RETRY_MS);
        }
        let is_bounding = !self.first_heads.is_taking && !self.knows_boundary;
        if let Some(began) = self.began().filter(|_| is_bounding && self.is_late) {
            for head in heads.iter().chain(&muted) {
                self.first_heads.spare_news(cx, scheduler, head, began);
            }
        }
        // What is listed on time is history, although the clock of the sign-in may have been slow.
        if let Some(began) = self.began().filter(|_| !self.knows_boundary && !self.is_late) {
            let listed = heads.iter().chain(&muted).map(ClusterTime::from);
            self.set_began(&mut cx.db, listed.fold(began, ClusterTime::after));
        }
        self.is_late |= !complete;
        for head in &heads {
            if !self.first_heads.is_taking {
                self.first_heads.take_second(cx, scheduler, head, false);
            }
            let seen = expected.remove(&head.chat).unwrap_or(0);
            scheduler.update(cx, head.chat, |cx, it, around| {
                it.on_listed(cx, around.shared, head, seen)
            });
        }
        for head in &muted {
            scheduler.update(cx, head.chat, |_, it, _| it.log.muted_head = head.seq);
            // This device may be the only one that holds a group's lost change.
            let it = scheduler.get(&cx.db, head.chat);
            let has_grown = expected.get(&head.chat).is_some_and(|seen| *seen < head.seq);
            if it.members.roster.is_group() && it.log.listed == 0 && (self.is_reset || has_grown) {
                continue;
            }
            // A check of a conversation that was muted before it could be listed would fetch it.
            if let Some(&seen) = expected.get(&head.chat).filter(|seen| **seen <= head.seq) {
                expected.remove(&head.chat);
                scheduler.update(cx, head.chat, |_, it, _| it.log.listed = it.log.listed.max(seen));
            }
        }
        if is_bounding {
            for head in muted {
                self.first_heads.take_second(cx, scheduler, &head, true);
            }
        }
        for (chat, seen) in expected.into_iter().filter(|_| complete) {
            scheduler.update(cx, chat, |_, conversation, _| {
                conversation.log.checkpoints.doubt();
                conversation.log.listed = seen.min(conversation.log.checkpoints.reach());
            });
        }
        if let Some(latest) = heads.first().filter(|_| complete) {
            self.latest_ms = latest.at_ms;
        }
        for entries in backlog.chunk_by(|a, b| a.entry.chat == b.entry.chat) {
            scheduler.update(cx, entries[0].entry.chat, |cx, conversation, around| {
                conversation.receiver(around).on_backlog(cx, entries.to_vec());
            });
        }
        if self.first_heads.is_taking {
            self.first_heads.take(cx.now_ms, &heads, complete);
            self.cursor = cursor;
            if !self.first_heads.is_taking {
                // The next answer lists every conversation again.
                self.cursor = Bytes::new();
                scheduler.shared.listing.renew();
            }
            return false;
        }
        if complete && !self.knows_boundary {
            self.close_history(cx, scheduler);
        }
        if cursor != self.cursor {
            self.cursor = cursor;
            self.save(&mut cx.db);
        }
        complete
    }

    fn began(&self) -> Option<ClusterTime> {
        self.began_ms.map(|date_ms| ClusterTime { date_ms, uptime: self.began_uptime })
    }

    fn set_began(&mut self, db: &mut Db, began: ClusterTime) {
        (self.began_ms, self.began_uptime) = (Some(began.date_ms), began.uptime);
        self.save(db);
    }

    fn close_history(&mut self, cx: &mut Ctx, scheduler: &mut Scheduler) {
        self.awaited_history_checkpoints = self.first_heads.close_history(cx, scheduler);
        self.knows_boundary = true;
        self.save(&mut cx.db);
    }

    fn save(&self, db: &mut Db) {
        db.put(Table::Sync.key(), self);
    }
}
