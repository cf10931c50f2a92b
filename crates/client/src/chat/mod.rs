//! Everything that a device does in conversations.
//!
//! An entry comes in through `fetch` (or a push), has its signature checked in `intake`, and is
//! judged in `accept`. Key records go to `verify`. What must wait is parked by `held` and fetched
//! by `probe`. What is shown goes to `history`.
//!
//! A command goes through `commands` to a conversation's `outbox`, is signed in `compose` or
//! `rekey`, and ends in `answer`, or in `settle` if no answer came.
//!
//! Changes of members also go to `ledger`, from which `put_back` repeats those that a restore lost.

mod accept;
mod answer;
pub(crate) mod api;
mod boundary;
mod chain;
pub mod cipher;
mod commands;
mod compose;
mod content;
mod cut;
mod facts;
mod fetch;
mod first_sight;
mod generation;
mod handle;
mod held;
mod history;
mod ids;
mod intake;
mod job;
mod ledger;
mod log;
mod moved;
mod order;
mod outbox;
mod overtaken;
mod own_ids;
mod probe;
mod put_back;
mod recall;
mod rekey;
mod renew;
mod repair;
mod roster;
mod settle;
mod succession;
mod tables;
mod timing;
mod verify;

use std::collections::{BTreeMap, VecDeque};

pub use api::*;
use lanternpost_crypto::Secret;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{Answer, Denial, Failure, Position, Read};

use crate::{Ctx, Error, Lost};

/// The most entries of a backlog that one commit takes, so that live traffic gets its turn.
const BATCH_ENTRIES: usize = 4096;
/// The same while a send is under way, each of whose round trips waits for a commit.
const HURRIED_BATCH_ENTRIES: usize = 512;
/// How long a backlog is left alone after connecting, for the sake of a send that was waiting.
const HEAD_START_MS: u64 = 150;

/// What a request was for. `restores` tells an answer from before the device started over.
#[derive(Debug)]
pub(crate) enum Tag {
    Moved { restores: u64 },
    Page { chat: ChatId, lane: log::Lane, after: u64, restores: u64 },
    Control { chat: ChatId, after: u64, restores: u64 },
    Search { chat: ChatId, until: u64, restores: u64 },
    Probe(held::Waiter, Box<Read>),
    HintHead(held::Waiter, Position),
    Proof(Box<cut::ProofStep>),
    Latest(ChatId),
    Open { chat: ChatId, known: (u64, u64), restores: u64, for_outbox: bool },
    Register(ChatId),
    Append(answer::Sending),
    Fence(ChatId),
}

/// A device's conversations.
pub(crate) struct Chats {
    sync: moved::Sync,
    survey: boundary::Survey,
    logs: log::Logs,
    fetches: BTreeMap<ChatId, fetch::Fetch>,
    rosters: roster::Rosters,
    unverified: generation::Unverified,
    successions: BTreeMap<ChatId, succession::Succession>,
    /// Whether the table of goings that need no proof may have rows.
    may_have_excused: bool,
    keys: generation::Keys,
    chains: chain::Chains,
    cuts: cut::Cuts,
    held: held::Held,
    void_hints: VecDeque<(DeviceId, Position)>,
    history: history::History,
    repairs: repair::Repairs,

    calls: Vec<commands::Call>,
    calls_due: bool,
    failed_name: Option<(String, Error)>,
    outboxes: BTreeMap<ChatId, Box<outbox::Outbox>>,
    /// By conversation, and by how often the device had started over.
    searches: BTreeMap<(ChatId, u64), own_ids::Search>,
    /// Set for good by [`ChatCommand::HoldSends`].
    holds_sends: bool,
    settling: BTreeMap<ChatId, settle::Settling>,
    /// The latest sends that [`ChatCommand::TakeSettled`] has called refused.
    told_refused: VecDeque<Sent>,
    renewal: renew::Renewal,
    doubts: put_back::Doubts,
    marks: order::Marks,
    recall: recall::Recall,
    serial: u64,
    last_id: u128,

    online_ms: u64,
    alarm: timing::Alarm,
}

impl Chats {
    pub(crate) fn open(cx: &mut Ctx) -> Self {
        let sync = moved::Sync::load(&cx.db);
        let mut chats = Self {
            logs: log::Logs::load(&cx.db, sync.knows_boundary.then_some(0)),
            survey: Default::default(),
            fetches: BTreeMap::new(),
            rosters: Default::default(),
            unverified: Default::default(),
            successions: BTreeMap::new(),
            may_have_excused: true,
            keys: Default::default(),
            chains: Default::default(),
            cuts: Default::default(),
            held: held::Held::load(&cx.db),
            void_hints: VecDeque::new(),
            history: history::History::load(cx, sync.relapses),
            repairs: repair::Repairs::load(cx),
            calls: Vec::new(),
            calls_due: false,
            failed_name: None,
            outboxes: BTreeMap::new(),
            searches: BTreeMap::new(),
            holds_sends: false,
            settling: settle::load(&cx.db),
            told_refused: VecDeque::new(),
            renewal: Default::default(),
            doubts: put_back::Doubts::load(&cx.db),
            marks: Default::default(),
            recall: recall::Recall::load(cx),
            serial: 0,
            last_id: 0,
            online_ms: 0,
            alarm: Default::default(),
            sync,
        };
        chats.begin_survey();
        chats.logs.chats().into_iter().for_each(|chat| chats.note_backlog(chat, 0));
        chats
    }

    pub(crate) fn on_online(&mut self, cx: &mut Ctx) {
        self.online_ms = cx.now_ms;
        self.check_era(cx);
        self.refresh(cx);
        for outbox in self.outboxes.values_mut() {
            outbox.retry.due_ms = 0;
        }
        // If the account has a new epoch, a waiting send will probably need new key records too.
        let (me, epoch) = (cx.me().account, facts::own_epoch(cx));
        for chat in self.outboxes.keys().copied().collect::<Vec<_>>() {
            let seats = &self.rosters.get(&cx.db, chat).seats;
            if seats.iter().any(|seat| seat.account == me && Some(seat.epoch) != epoch) {
                self.want_control(cx, chat);
            }
        }
    }

    pub(crate) fn on_offline(&mut self, _: &mut Ctx) {
        self.sync.begin_round();
    }

    /// Begins a round of catching up.
    pub(crate) fn refresh(&mut self, cx: &mut Ctx) {
        self.sync.begin_round();
        self.held.renew(cx.now_ms);
        self.doubts.hurry();
    }

    /// Whether all that the store had, and would hand over, has been taken in.
    pub(crate) fn is_current(&self) -> bool {
        self.sync.is_done()
            && self.fetches.is_empty()
            && self.held.is_quiet()
            && self.settling.is_empty()
            && !self.outboxes.values().any(|it| it.is_repairing() || it.is_putting_back())
    }

    /// Whether it is known where history ends and new messages begin.
    pub(crate) fn has_boundary(&self) -> bool {
        self.sync.knows_boundary
    }

    pub(crate) fn on_journal(&mut self, cx: &mut Ctx, account: AccountId) {
        self.held.on_journal(account, account == cx.me().account);
        if account == cx.me().account {
            self.repairs.may_open = true;
            self.plan_renewal(cx);
        }
        self.rosters.doubt(&account);
        for outbox in self.outboxes.values_mut() {
            outbox.awaited.remove(&account);
        }
    }

    pub(crate) fn on_answer(&mut self, cx: &mut Ctx, tag: Tag, answer: Result<Answer, Lost>) {
        let now = self.sync.restores;
        match tag {
            Tag::Moved { restores } => self.on_moved(cx, restores, answer),
            Tag::Page { restores, .. }
            | Tag::Control { restores, .. }
            | Tag::Search { restores, .. }
                if restores != now => {}
            Tag::Page { chat, lane, after, .. } => self.on_page(cx, chat, lane, after, answer),
            Tag::Control { chat, after, .. } => self.on_control(cx, chat, after, answer),
            Tag::Search { chat, until, .. } => self.on_search(cx, chat, until, answer),
            Tag::Probe(waiter, read) => self.on_probe(cx, waiter, *read, answer),
            Tag::HintHead(waiter, target) => self.on_hint_head(cx, waiter, target, answer),
            Tag::Proof(step) => self.on_proof(cx, *step, answer),
            Tag::Latest(chat) => self.on_latest(cx, chat, answer),
            Tag::Open { chat, known, restores, for_outbox } => {
                let known = if restores == now { known } else { (0, 0) };
                self.on_open(cx, chat, known, for_outbox, answer);
            }
            Tag::Register(chat) => self.on_register(chat, answer),
            Tag::Append(sending) => self.on_append(cx, sending, answer),
            Tag::Fence(chat) => self.on_fence(cx, chat, answer),
        }
    }

    /// Does all the work that is due, and writes what the batch has changed.
    pub(crate) fn flush(&mut self, cx: &mut Ctx) {
        self.alarm = Default::default();
        let mut budget =
            if self.outboxes.is_empty() { BATCH_ENTRIES } else { HURRIED_BATCH_ENTRIES };
        self.release_ready(cx, &mut budget);
        self.digest_pages(cx, &mut budget);
        self.watch_calls(cx);
        self.recall(cx);
        self.pump_all(cx);
        if cx.online() {
            self.settle_all(cx);
            self.ask_moved(cx);
            self.probe(cx);
            self.renew(cx);
            self.put_back(cx);
            self.request_keys(cx);
            self.answer_requests(cx);
            let is_hurried = !self.recall.needs_backlog
                && !self.outboxes.is_empty()
                && !self.alarm.is_due(cx, self.online_ms + HEAD_START_MS);
            self.ask_pages(cx, is_hurried);
        }
        if self.is_current() {
            self.end_first_sights(cx);
            self.searches.retain(|(chat, _), _| self.outboxes.contains_key(chat));
            // A title that no group has is certain only now.
            self.watch_calls(cx);
        }
        if self.held.has_ready() {
            self.alarm.set(cx.now_ms);
        }
        self.save(cx);
    }

    pub(crate) fn next_wake_ms(&self) -> Option<u64> {
        self.alarm.0
    }

    /// Every channel key that has been opened.
    pub(crate) fn secrets(&self, cx: &Ctx) -> Vec<Secret> {
        generation::all_keys(&cx.db)
    }

    fn save(&mut self, cx: &mut Ctx) {
        self.logs.save(&mut cx.db);
        self.rosters.save(&mut cx.db);
        self.unverified.save(&mut cx.db);
        self.chains.save(&mut cx.db);
        self.history.save(&mut cx.db);
        self.keys.clear();
        self.cuts.clear();
    }
}

/// Why the store will never do what was asked, if that is what it said.
fn denial(answer: &Result<Answer, Lost>) -> Option<&Denial> {
    match answer {
        Err(Lost::Failed(Failure::Denied(denial))) => Some(denial),
        _ => None,
    }
}
