//! Reading a log that is behind: pipelined, and in bounded memory.

use std::collections::BTreeMap;

use lanternpost_wire::limits::PAGE_ENTRIES;
use lanternpost_wire::{Answer, ChatId, End, Failure, Filter, Outage, Page, Read, Request};

use crate::calls::{Lane, Purpose};
use crate::chat::calls;
use crate::chat::common::timing::{Alarm, Retry};
use crate::chat::log::Log;
use crate::{Ctx, Error, Event, Lost, Warning};

/// The entries that one read covers. So many short messages fit in a page.
const RANGE: u64 = 1024;
/// A read of at most this many is live traffic, and must not queue behind long ones.
const SHORT_RANGE: u64 = 256;
/// How often a user is told that old history is out of reach.
const TELL_EVERY_MS: u64 = 600_000;
const MAX_READS_PER_LANE: usize = 4;
const MAX_RETRY_MS: u64 = 1_000;

/// The reads of one conversation that are unanswered or undigested.
#[derive(Default)]
pub struct Fetch {
    /// For each lane, adjoining ranges by their exclusive start.
    reads: [BTreeMap<u64, Slot>; 2],
    /// Whether the last page was empty, as where the account was no member.
    is_sparse: bool,
    control: Control,
    retry: Retry,
}

struct Slot {
    until: u64,
    state: SlotState,
}

enum SlotState {
    Due,
    Asked,
    /// It has yet to be linked to what was read before (D10).
    Loose(Page),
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
    Asked {
        skips_to: u64,
    },
}

/// A read that a conversation will start once the device has room for it.
#[derive(Clone, Copy)]
pub enum NextRead {
    /// The end of a split history can be read only with all the key records before it.
    Control,
    Range {
        lane: Lane,
        after: u64,
        until: u64,
    },
}

impl NextRead {
    pub fn lane(self) -> Lane {
        match self {
            Self::Control => Lane::Live,
            Self::Range { lane, .. } => lane,
        }
    }

    pub fn is_long(self) -> bool {
        matches!(self, Self::Range { after, until, .. } if until - after > SHORT_RANGE)
    }
}

impl Fetch {
    /// Whether there is anything to read or to digest.
    pub fn is_reading(&self, log: &Log) -> bool {
        self.is_reading_control()
            || self.reads.iter().any(|slots| !slots.is_empty())
            || !log.is_caught_up()
    }

    /// How many reads in a row have got no answer.
    pub fn failures(&self) -> u32 {
        self.retry.tries
    }

    /// Whether the latest read got no answer.
    pub fn is_failing(&self) -> bool {
        self.retry.tries > 0
    }

    pub fn is_reading_control(&self) -> bool {
        self.control != Control::Idle
    }

    /// How many reads are open, and how many of those are long.
    pub fn open_reads(&self) -> (usize, usize) {
        let slots = self.reads.iter().flatten();
        let long = slots.clone().filter(|(after, slot)| slot.until - **after > SHORT_RANGE);
        (slots.count() + usize::from(matches!(self.control, Control::Asked { .. })), long.count())
    }

    /// Asks for nothing before `due_ms`.
    pub fn start_at(&mut self, due_ms: u64) {
        *self = Self { retry: Retry { tries: 0, due_ms }, ..Self::default() };
    }

    /// Reads the key records above `after`, without waiting for the messages among them.
    pub fn want_control(&mut self, after: u64) {
        if self.control == Control::Idle {
            self.control = Control::Due { after };
        }
        if self.retry.tries == 0 {
            self.retry.due_ms = 0;
        }
    }

    /// The reading of key records goes on above `seq`, since the backfill will bring the rest.
    pub fn skip_control(&mut self, log: &mut Log, seq: u64) {
        log.control_cursor = seq;
        self.control = match self.control {
            Control::Idle | Control::Due { .. } => Control::Due { after: seq },
            Control::Asked { .. } => Control::Asked { skips_to: seq },
        };
    }

    pub fn next_read(&self, log: &Log, now_ms: u64) -> Option<NextRead> {
        if self.retry.due_ms > now_ms {
            return None;
        }
        if !log.has_control(log.split) {
            return (self.control == Control::Idle).then_some(NextRead::Control);
        }
        log.boundary?;
        Lane::BOTH.into_iter().find_map(|lane| {
            let ((cursor, end), slots) = (log.unread(lane), &self.reads[lane as usize]);
            let after = slots.last_key_value().map_or(cursor, |(_, slot)| slot.until.max(cursor));
            let until = if self.is_sparse { end } else { end.min(after.saturating_add(RANGE)) };
            // Pushes bring the short end of a busy log, so it gets one read at a time.
            let is_deep = !self.is_sparse && end.saturating_sub(cursor) > RANGE;
            let most = if is_deep && !self.is_failing() { MAX_READS_PER_LANE } else { 1 };
            (until > after && slots.len() < most).then_some(NextRead::Range { lane, after, until })
        })
    }

    /// Starts the [`next_read`](Self::next_read).
    pub fn start_read(&mut self, cx: &mut Ctx, log: &Log) {
        match self.next_read(log, cx.now_ms) {
            Some(NextRead::Control) => self.control = Control::Due { after: log.control_cursor },
            Some(NextRead::Range { lane, after, until }) => {
                self.reads[lane as usize].insert(after, Slot { until, state: SlotState::Due });
            }
            None => return,
        }
        self.ask(cx, log);
    }

    /// Repeats the reads that failed, when that is due.
    pub fn step(&mut self, cx: &mut Ctx, log: &Log, alarm: &mut Alarm) {
        for slot in self.reads.iter_mut().flat_map(BTreeMap::values_mut) {
            slot.state = match std::mem::replace(&mut slot.state, SlotState::Due) {
                SlotState::Loose(page) if !log.checkpoints.is_loose(page.end()) => {
                    SlotState::Answered(page)
                }
                state => state,
            };
        }
        if !self.is_reading(log) {
            *self = Self::default();
        } else if alarm.is_due(cx, self.retry.due_ms) {
            self.ask(cx, log);
        }
    }

    fn ask(&mut self, cx: &mut Ctx, log: &Log) {
        let read = |after, until, filter, limit| {
            Request::Read(Read {
                chat: log.chat,
                after,
                until,
                from: End::Oldest,
                filter,
                limit,
                bytes: None,
            })
        };
        if let Control::Due { after } = self.control {
            self.control = Control::Asked { skips_to: 0 };
            let request = read(after, u64::MAX, Filter::Control, PAGE_ENTRIES);
            calls::call(cx, log, Purpose::Control { after }, request);
        }
        for (lane, slots) in Lane::BOTH.into_iter().zip(&mut self.reads) {
            for (&after, slot) in slots.iter_mut() {
                if matches!(slot.state, SlotState::Due) {
                    slot.state = SlotState::Asked;
                    let request = read(after, slot.until, Filter::All, RANGE as u32);
                    calls::call(cx, log, Purpose::Page { lane, after }, request);
                }
            }
        }
    }

    /// Takes the answer to a read of key records, and returns the page that is to be taken in.
    pub fn on_control(
        &mut self,
        cx: &mut Ctx,
        log: &mut Log,
        after: u64,
        answer: Result<Answer, Lost>,
    ) -> Option<Page> {
        let skips_to = if let Control::Asked { skips_to } = self.control { skips_to } else { 0 };
        let due = |after: u64| Control::Due { after: after.max(skips_to) };
        let Ok(Answer::Page(page)) = answer else {
            tell_if_out_of_reach(cx, &answer);
            let is_final = calls::denial(&answer).is_some();
            self.control = if is_final { Control::Idle } else { due(after) };
            self.retry.back_off(cx, 0, MAX_RETRY_MS);
            return None;
        };
        let has_more = after < page.until && page.until < page.head;
        self.control = if has_more { due(page.until) } else { Control::Idle };
        log.control_cursor = log.control_cursor.max(page.until.min(page.head));
        if !has_more && !log.has_control(log.split) {
            self.retry.back_off(cx, 0, MAX_RETRY_MS);
        }
        Some(page)
    }

    /// Keeps a page until its turn to be digested.
    pub fn on_page(
        &mut self,
        cx: &mut Ctx,
        log: &Log,
        (lane, after): (Lane, u64),
        answer: Result<Answer, Lost>,
    ) {
        let Some(slot) = self.reads[lane as usize].get_mut(&after) else { return };
        let is_usable = |page: &Page| page.after <= after && page.until.min(page.head) > after;
        match answer {
            Ok(Answer::Page(page)) if is_usable(&page) => {
                let is_loose = log.checkpoints.is_loose(page.end());
                slot.state =
                    if is_loose { SlotState::Loose(page) } else { SlotState::Answered(page) };
                self.retry = Retry::default();
            }
            // A page that makes no progress is from a replica that is behind.
            answer => {
                tell_if_out_of_reach(cx, &answer);
                slot.state = SlotState::Due;
                // A shard that is down must keep no room from the others.
                if answer.is_err() {
                    self.reads[lane as usize].split_off(&after);
                }
                if self.retry.due_ms <= cx.now_ms {
                    self.retry.back_off(cx, 0, MAX_RETRY_MS);
                }
            }
        }
    }

    /// Has the pages that wait for a link read again.
    pub fn forget_loose_pages(&mut self) {
        let slots = self.reads.iter_mut().flat_map(BTreeMap::values_mut);
        for slot in slots.filter(|it| matches!(it.state, SlotState::Loose(_))) {
            slot.state = SlotState::Due;
        }
    }

    pub fn has_loose_page(&self) -> bool {
        self.reads.iter().flatten().any(|(_, slot)| matches!(slot.state, SlotState::Loose(_)))
    }

    /// Whether the next page of `lane` has come.
    pub fn has_page(&self, lane: Lane) -> bool {
        let first = self.reads[lane as usize].values().next();
        first.is_some_and(|slot| matches!(slot.state, SlotState::Answered(_)))
    }

    /// That page, and the `seq` up to which it covers the lane.
    pub fn take_page(&mut self, lane: Lane) -> Option<(Page, u64)> {
        if !self.has_page(lane) {
            return None;
        }
        let slots = &mut self.reads[lane as usize];
        let (_, Slot { until, state: SlotState::Answered(page) }) = slots.pop_first()? else {
            return None;
        };
        let covered = page.until.min(page.head).min(until);
        self.is_sparse = page.entries.is_empty();
        if covered < until && !slots.is_empty() {
            slots.insert(covered, Slot { until, state: SlotState::Due });
        }
        Some((page, covered))
    }
}

/// A sync only says that the device is not current, and its user would blame the network.
fn tell_if_out_of_reach(cx: &mut Ctx, answer: &Result<Answer, Lost>) {
    if let Err(Lost::Failed(Failure::Unavailable { why: why @ Outage::OldHistory, .. })) = answer
        && cx.told_of_old_history_ms.is_none_or(|at_ms| cx.now_ms >= at_ms + TELL_EVERY_MS)
    {
        cx.told_of_old_history_ms = Some(cx.now_ms);
        cx.emit(Event::Warning(Warning::Failed(Error::Unavailable(why.to_string()))));
    }
}

/// A short read of the entries that end at `until`, for something that was missed.
pub fn newest(chat: ChatId, until: u64) -> Read {
    let limit = SHORT_RANGE as u32;
    Read { chat, after: 0, until, from: End::Newest, filter: Filter::All, limit, bytes: None }
}
