//! Finding out which conversations have grown.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternpost_wire::{Answer, ChatId, Moved, Request};
use serde::{Deserialize, Serialize};

use super::tables::Table;
use super::timing::Retry;
use super::{Chats, Tag};
use crate::storage::Db;
use crate::{Ctx, Lost};

const MAX_RETRY_MS: u64 = 2_000;

/// A device's place in the store as a whole.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Sync {
    cursor: Bytes,
    era: Option<u64>,
    /// How often the store has lost data with no new era, and so has used places again.
    pub relapses: u64,
    /// How often the device has started over since it was opened.
    #[serde(skip)]
    pub restores: u64,
    /// False in a new or rebuilt cache, until it has been found where history ends.
    pub knows_boundary: bool,
    #[serde(skip)]
    round: Round,
    #[serde(skip)]
    retry: Retry,
    /// The heads that were known when the open question was asked.
    #[serde(skip)]
    known: BTreeMap<ChatId, u64>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Round {
    #[default]
    Due,
    Asked,
    /// Asked, but too early for someone who has since wanted a fresh answer.
    Outdated,
    Done,
}

impl Sync {
    pub fn load(db: &Db) -> Self {
        db.get(&Table::Sync.key()).unwrap_or_default()
    }

    pub fn save(&self, db: &mut Db) {
        db.put(Table::Sync.key(), self);
    }

    /// Whether the head of every conversation is known, and kept up by pushes.
    pub fn is_done(&self) -> bool {
        self.round == Round::Done
    }

    /// Makes the next answer list every conversation, whether or not it has grown.
    pub fn list_all(&mut self) {
        self.cursor = Bytes::new();
    }

    pub fn begin_round(&mut self) {
        self.retry = Retry::default();
        self.round = match self.round {
            Round::Asked | Round::Outdated => Round::Outdated,
            Round::Due | Round::Done => Round::Due,
        };
    }
}

impl Chats {
    pub(super) fn check_era(&mut self, cx: &mut Ctx) {
        let era = Some(cx.era());
        if self.sync.era != era {
            if self.sync.era.is_some() {
                self.start_over(cx);
            }
            cx.db.put(Table::Restores.key(), &cx.restores());
            self.sync.era = era;
            self.sync.save(&mut cx.db);
        }
    }

    /// The store has lost data, so its places and this device's chain mean something else now.
    /// Everything is read again. Messages that are held stay, and their ids keep them from showing
    /// twice.
    pub(super) fn start_over(&mut self, cx: &mut Ctx) {
        self.save(cx);
        let restores = cx.db.get(&Table::Restores.key()).unwrap_or(0);
        let is_relapse = restores >= cx.restores();
        let mut titles = Vec::new();
        for chat in self.logs.chats() {
            self.history.overtaken.keep(&mut cx.db, chat, restores, is_relapse);
            self.read_title(cx, chat);
            self.keep_sponsors(cx, chat);
            self.remember_members(cx, chat);
            titles.extend(self.rosters.get(&cx.db, chat).title.take().map(|title| (chat, title)));
        }
        for table in Table::FROM_THE_STORE {
            table.clear(&mut cx.db);
        }
        self.logs.start_over(&mut cx.db, self.sync.knows_boundary && !is_relapse);
        self.rosters = Default::default();
        for (chat, title) in titles {
            self.rosters.edit(&cx.db, chat).title = Some(title);
        }
        self.held = Default::default();
        self.marks = Default::default();
        self.recall = super::recall::Recall::after_loss(cx);
        self.repairs = Default::default();
        self.fetches.clear();
        self.void_hints.clear();
        self.outboxes.values_mut().for_each(|outbox| outbox.start_over());
        self.settling.values_mut().for_each(|settling| settling.start_over());
        self.sync.restores += 1;
        if is_relapse {
            self.sync.relapses += 1;
            self.history.relapses = self.sync.relapses;
        }
        self.sync.list_all();
        self.begin_survey();
        self.sync.begin_round();
        self.sync.save(&mut cx.db);
    }

    pub(super) fn ask_moved(&mut self, cx: &mut Ctx) {
        if self.sync.round == Round::Due && self.alarm.is_due(cx, self.sync.retry.due_ms) {
            self.sync.round = Round::Asked;
            let head = |chat| Some((chat, self.logs.get(chat)?.head));
            self.sync.known = self.logs.chats().into_iter().filter_map(head).collect();
            let request = Request::Moved { cursor: self.sync.cursor.clone() };
            cx.request(Tag::Moved { restores: self.sync.restores }, request);
        }
    }

    pub(super) fn on_moved(&mut self, cx: &mut Ctx, restores: u64, answer: Result<Answer, Lost>) {
        let is_fresh = std::mem::take(&mut self.sync.round) == Round::Asked;
        let known = std::mem::take(&mut self.sync.known);
        let Moved { heads, cursor, complete } = match answer {
            Ok(Answer::Moved(moved)) if restores == self.sync.restores => moved,
            _ => return self.sync.retry.back_off(cx, 1, MAX_RETRY_MS),
        };
        // The store may have lost data. The cursor stays until that is known.
        if let Some(head) = heads.iter().find(|head| known.get(&head.chat) > Some(&head.seq)) {
            self.ask_head(cx, head.chat);
            return self.sync.retry.back_off(cx, 0, MAX_RETRY_MS);
        }
        if heads.is_empty() && !complete {
            self.sync.retry.back_off(cx, 1, MAX_RETRY_MS);
        }
        for head in &heads {
            if !self.survey.is_open {
                self.bound(cx, head.chat, head.seq);
            }
            self.raise_head(cx, head.chat, head.seq, head.at_ms);
        }
        if self.survey.is_open {
            self.survey.take(cx.now_ms, &heads, complete);
            self.sync.cursor = cursor;
            if !self.survey.is_open {
                self.sync.list_all();
                self.sync.begin_round();
            }
            return;
        }
        if complete && !self.sync.knows_boundary {
            self.close_history(cx);
        }
        if complete && is_fresh {
            self.sync.round = Round::Done;
        }
        if cursor != self.sync.cursor {
            self.sync.cursor = cursor;
            self.sync.save(&mut cx.db);
        }
    }
}
