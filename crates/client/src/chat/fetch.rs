//! Reading the logs that are behind: recent conversations first, pipelined, in bounded memory.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use lanternpost_wire::limits::PAGE_ENTRIES;
use lanternpost_wire::{Answer, ChatId, ERA_SHIFT, End, Filter, Page, Read, Request, Stored};

use super::chain::Signed;
use super::held::Waiter;
use super::log::{Lane, Log};
use super::timing::Retry;
use super::{Chats, Tag};
use crate::{Ctx, Lost};

/// The places that one read covers. So many short messages fit in a page.
const RANGE: u64 = 1024;
const MAX_READS_PER_LANE: usize = 4;
/// The most reads that are unanswered or undigested.
const MAX_READS: usize = 12;
/// The most of those that are long. Short ones are live traffic, and must not queue behind them.
const MAX_LONG_READS: usize = 8;
const SHORT_RANGE: u64 = 256;
/// How long a push that was overtaken has to arrive by itself.
const GAP_PATIENCE_MS: u64 = 20;
/// A push that is dated so long after a later place that was read is a reason to ask whether the log has shrunk.
const SUSPECT_MS: u64 = 5_000;
const MAX_RETRY_MS: u64 = 1_000;
/// How long after connecting old history stands aside for a caller who waits.
const BACKFILL_YIELDS_MS: u64 = 1_000;
const LANES: [Lane; 2] = [Lane::Live, Lane::Backfill];

/// The reading of one conversation. It exists only while there is something to read.
#[derive(Default)]
pub(super) struct Fetch {
    /// For each lane, adjoining ranges by their exclusive start.
    reads: [BTreeMap<u64, Slot>; 2],
    /// Whether the last page was empty, as where the account was no member.
    is_sparse: bool,
    control: Control,
    retry: Retry,
}

struct Slot {
    until: u64,
    state: State,
}

enum State {
    Due,
    Asked,
    Answered(Page),
}

/// The reading of key records and the like, ahead of messages.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Control {
    #[default]
    Idle,
    Due {
        after: u64,
    },
    Asked,
}

/// How many reads are open.
struct Load {
    reads: usize,
    long_reads: usize,
}

impl Load {
    fn has_room(&self, places: u64) -> bool {
        self.reads < MAX_READS && (places <= SHORT_RANGE || self.long_reads < MAX_LONG_READS)
    }

    fn add(&mut self, places: u64) {
        self.reads += 1;
        self.long_reads += usize::from(places > SHORT_RANGE);
    }
}

impl Chats {
    pub(crate) fn on_push(&mut self, cx: &mut Ctx, stored: Stored) {
        // A push can come before the device is online, and even before it has heard of a restore.
        // The round that follows that news finds the entry.
        if stored.seq >> ERA_SHIFT > cx.restores() {
            return;
        }
        self.check_era(cx);
        let chat = stored.entry.chat;
        let log = self.logs.get(chat).filter(|log| log.unread(Lane::Live).0 > stored.seq);
        if log.is_some_and(|log| stored.at_ms > log.at_ms.saturating_add(SUSPECT_MS)) {
            self.ask_head(cx, chat);
        }
        self.arrive(cx, &stored);
        self.take_in(cx, chat, vec![stored]);
    }

    /// Takes an entry of this device's that the store has saved.
    pub(super) fn on_own(&mut self, cx: &mut Ctx, signed: Signed) {
        self.arrive(cx, &signed.stored);
        self.take_signed(cx, signed.stored.entry.chat, vec![signed]);
    }

    fn arrive(&mut self, cx: &Ctx, stored: &Stored) {
        let log = self.logs.edit(stored.entry.chat);
        let patience_ms = if log.head == 0 { 0 } else { GAP_PATIENCE_MS };
        log.reach(stored.seq, stored.at_ms);
        if log.boundary.is_some() {
            log.saw(stored.seq);
        }
        self.note_backlog(stored.entry.chat, cx.now_ms + patience_ms);
    }

    pub(super) fn raise_head(&mut self, cx: &Ctx, chat: ChatId, head: u64, at_ms: u64) {
        if head > self.logs.get(chat).map_or(0, |log| log.head) {
            self.logs.edit(chat).reach(head, at_ms);
        }
        self.note_backlog(chat, cx.now_ms);
    }

    /// Starts reading `chat` at `due_ms`, if it is behind.
    pub(super) fn note_backlog(&mut self, chat: ChatId, due_ms: u64) {
        if self.logs.get(chat).is_some_and(|log| !log.is_caught_up()) {
            let retry = Retry { tries: 0, due_ms };
            self.fetches.entry(chat).or_insert_with(|| Fetch { retry, ..Fetch::default() });
        }
    }

    /// Reads the key records after the verified one, without waiting for the messages among them.
    pub(super) fn want_control(&mut self, cx: &Ctx, chat: ChatId) {
        let after = self.rosters.get(&cx.db, chat).seq;
        self.logs.edit(chat);
        let fetch = self.fetches.entry(chat).or_default();
        if fetch.control == Control::Idle {
            fetch.control = Control::Due { after };
        }
        if fetch.retry.tries == 0 {
            fetch.retry.due_ms = 0;
        }
        self.alarm.set(cx.now_ms.max(fetch.retry.due_ms));
    }

    pub(super) fn is_reading_control(&self, chat: ChatId) -> bool {
        self.fetches.get(&chat).is_some_and(|fetch| fetch.control != Control::Idle)
    }

    pub(super) fn on_control(
        &mut self,
        cx: &mut Ctx,
        chat: ChatId,
        after: u64,
        answer: Result<Answer, Lost>,
    ) {
        let Some(fetch) = self.fetches.get_mut(&chat) else { return };
        let Ok(Answer::Page(page)) = answer else {
            let is_final = super::denial(&answer).is_some();
            fetch.control = if is_final { Control::Idle } else { Control::Due { after } };
            return fetch.retry.back_off(cx, 0, MAX_RETRY_MS);
        };
        let has_more = after < page.until && page.until < page.head;
        fetch.control = if has_more { Control::Due { after: page.until } } else { Control::Idle };
        let log = self.logs.edit(chat);
        log.control_cursor = log.control_cursor.max(page.until.min(page.head));
        if !has_more && !log.has_control(log.split) {
            fetch.retry.back_off(cx, 0, MAX_RETRY_MS);
        }
        self.take_control(cx, chat, page.entries);
        self.held.wake(Waiter::Roster(chat));
        self.raise_head(cx, chat, page.head, 0);
    }

    pub(super) fn on_page(
        &mut self,
        cx: &mut Ctx,
        chat: ChatId,
        lane: Lane,
        after: u64,
        answer: Result<Answer, Lost>,
    ) {
        let Some(fetch) = self.fetches.get_mut(&chat) else { return };
        let Some(slot) = fetch.reads[lane as usize].get_mut(&after) else { return };
        // If a log now ends within what was history, its last entries may be news after a relapse.
        let history = self.logs.get(chat).map_or(0, |log| log.head.min(log.boundary.unwrap_or(0)));
        let is_usable = |page: &Page| {
            page.after <= after && page.until.min(page.head) > after && page.head >= history
        };
        match answer {
            Ok(Answer::Page(page)) if is_usable(&page) => {
                slot.state = State::Answered(page);
                fetch.retry = Retry::default();
            }
            // A page that makes no progress is from a replica that is behind.
            _ => {
                slot.state = State::Due;
                if fetch.retry.due_ms <= cx.now_ms {
                    fetch.retry.back_off(cx, 0, MAX_RETRY_MS);
                }
            }
        }
    }

    /// Whether old history is left alone for now. A cold send takes several round trips, and each
    /// would wait for a batch of it.
    pub(super) fn backfill_yields(&mut self, cx: &Ctx) -> bool {
        let due_ms = self.online_ms + BACKFILL_YIELDS_MS;
        let mut jobs = self.outboxes.values().flat_map(|outbox| &outbox.jobs);
        cx.now_ms < due_ms
            && !self.recall.needs_backlog
            && jobs.any(|job| !job.commands.is_empty())
            && !self.alarm.is_due(cx, due_ms)
    }

    /// The lanes that are being read, in the order in which they matter.
    fn by_priority(&mut self, cx: &Ctx) -> Vec<(Lane, ChatId)> {
        let lanes = if self.backfill_yields(cx) { &[Lane::Live][..] } else { &LANES };
        let mut chats: Vec<_> = self.fetches.keys().copied().collect();
        chats.sort_by_cached_key(|&chat| Reverse(self.logs.get(chat).map(|log| log.at_ms)));
        lanes.iter().flat_map(|&lane| chats.iter().map(move |&chat| (lane, chat))).collect()
    }

    /// Takes in the pages that have come, in order, until `budget` entries have been handled.
    pub(super) fn digest_pages(&mut self, cx: &mut Ctx, budget: &mut usize) {
        for (lane, chat) in self.by_priority(cx) {
            while let Some(fetch) = self.fetches.get_mut(&chat)
                && let Some(first) = fetch.reads[lane as usize].first_entry()
                && matches!(first.get().state, State::Answered(_))
            {
                if *budget == 0 {
                    return self.alarm.set(cx.now_ms);
                }
                let Slot { until, state: State::Answered(page) } = first.remove() else { break };
                let covered = page.until.min(page.head).min(until);
                fetch.is_sparse = page.entries.is_empty();
                if covered < until && !fetch.reads[lane as usize].is_empty() {
                    fetch.reads[lane as usize].insert(covered, Slot { until, state: State::Due });
                }
                *budget = budget.saturating_sub(page.entries.len());
                self.logs.edit(chat).read_to(lane, covered);
                self.take_in(cx, chat, page.entries);
                self.raise_head(cx, chat, page.head, 0);
                self.held.wake(Waiter::Roster(chat));
                self.held.wake_chains(chat);
                self.held.chains_moved = true;
                self.release_ready(cx, budget);
            }
        }
    }

    /// Forgets the conversations that are read, and asks for more of the others. If `is_hurried`,
    /// starts no long read.
    pub(super) fn ask_pages(&mut self, cx: &mut Ctx, is_hurried: bool) {
        let mut load = Load { reads: 0, long_reads: if is_hurried { MAX_LONG_READS } else { 0 } };
        self.fetches.retain(|&chat, fetch| {
            let slots = fetch.reads.iter().flatten();
            slots.for_each(|(after, slot)| load.add(slot.until - after));
            load.reads += usize::from(fetch.control == Control::Asked);
            fetch.control != Control::Idle
                || fetch.reads.iter().any(|slots| !slots.is_empty())
                || self.logs.get(chat).is_some_and(|log| !log.is_caught_up())
        });
        for (lane, chat) in self.by_priority(cx) {
            if let (Some(fetch), Some(log)) = (self.fetches.get_mut(&chat), self.logs.get(chat))
                && self.alarm.is_due(cx, fetch.retry.due_ms)
            {
                fetch.ask(cx, log, lane, &mut load, self.sync.restores);
            }
        }
    }
}

impl Fetch {
    fn ask(&mut self, cx: &mut Ctx, log: &Log, lane: Lane, load: &mut Load, restores: u64) {
        let chat = log.chat;
        let read = |after, until, filter, limit| {
            Request::Read(Read { chat, after, until, from: End::Oldest, filter, limit })
        };
        // The end of a split history can be read only with all the key records before it.
        let lacks_control = !log.has_control(log.split);
        if lacks_control && self.control == Control::Idle && load.has_room(0) {
            self.control = Control::Due { after: log.control_cursor };
        }
        if let Control::Due { after } = self.control {
            self.control = Control::Asked;
            load.add(0);
            let request = read(after, u64::MAX, Filter::Control, PAGE_ENTRIES);
            cx.request(Tag::Control { chat, after, restores }, request);
        }
        if lacks_control || log.boundary.is_none() {
            return;
        }
        let (cursor, end) = log.unread(lane);
        let slots = &mut self.reads[lane as usize];
        while slots.len() < if self.is_sparse { 1 } else { MAX_READS_PER_LANE } {
            let after = slots.last_key_value().map_or(cursor, |(_, slot)| slot.until.max(cursor));
            let until = if self.is_sparse { end } else { end.min(after.saturating_add(RANGE)) };
            // Pushes bring the short end of a busy log, so it gets one read at a time.
            let is_worth = until > after && (slots.is_empty() || end - cursor > RANGE);
            if !is_worth || !load.has_room(until - after) {
                break;
            }
            load.add(until - after);
            slots.insert(after, Slot { until, state: State::Due });
        }
        for (&after, slot) in slots.iter_mut().filter(|(_, slot)| matches!(slot.state, State::Due))
        {
            slot.state = State::Asked;
            let request = read(after, slot.until, Filter::All, RANGE as u32);
            cx.request(Tag::Page { chat, lane, after, restores }, request);
        }
    }
}
