//! A gateway's one answer to overload: what starts now, what waits, and what is refused.
//!
//! 1. The *window* is as much work as has lately ended in [`PERIOD_MS`]. By Little's law, that is
//!    about how long work then waits.
//! 2. Live work never queues. Once the window is full, the [`LoadShedder`] refuses messages unchecked.
//! 3. Returning devices take [`Turns`]. What one asks once it has had its turn waits behind no newcomer.
//! 4. Other work queues by [`Class`]. It starts in that order while the window is under half full,
//!    and past that each class keeps a share.
//! 5. History also has a budget of bytes, which shrinks while messages are slow to be saved.
//! 6. What a removal or a recovery waits for is refused by none of these, and queues nowhere, as long as its
//!    caller has a part of the [`Reserve`].

mod load;
mod load_shedder;
mod readers;
mod reserve;
#[cfg(test)]
mod tests;
mod turns;

use std::collections::VecDeque;

pub(crate) use load::Load;
use load_shedder::MOST_SENIORITY;
pub(crate) use load_shedder::Spacing;
pub use load_shedder::{LoadShedder, Seniority, Visit};
pub(crate) use readers::Reader;
use readers::Readers;
pub(crate) use reserve::{Claimant, Reserve};
pub(crate) use turns::{Turn, Turns};

use crate::ConnId;

/// How often the window and the budget are set. Devices start to doubt a node after four of these.
const PERIOD_MS: u64 = 250;
/// The least window: at first enough for a burst or a failover, and less while a queue stands.
const FIRST_FLOOR: usize = 2_048;
const LAST_FLOOR: usize = 256;
/// Each class may always have the window, divided by this, open.
const SHARES: usize = 32;
/// A worker asks for no role unprompted while it waits for so many.
const MOST_RECHECKS: usize = 32;
/// Work that has queued for this long is refused. A device drops its link after 30 s.
const OVERDUE_MS: u64 = 10_000;
/// The budget is enough to keep one device reading at full speed, and never so little as to stop it.
const MOST_BYTES: usize = 4 << 20;
const LEAST_BYTES: usize = 256 << 10;
/// History may double the time that a message takes to be saved, and add this.
const SLACK_MS: u64 = 20;
/// If even the quickest message of a period took this long to be saved, a queue stands somewhere.
const SLOW_SAVE_MS: u64 = 100;
/// With fewer messages in a period, there is no one to yield to.
const FEW_MESSAGES: u64 = 2;
/// The best time creeps up by this each period, since the network may have changed.
const CREEP_US: u64 = 125;

/// Kinds of work, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    /// A message, or another command.
    Write,
    Live,
    /// A step of "what moved". It has had its turn already, and takes no part of the window.
    Return,
    /// A send may be waiting for it.
    SignIn,
    /// A role that is asked for again. These come in crowds.
    Recheck,
    /// A page for a reader that has had little, and for any other.
    Read,
    Bulk,
}

const CLASSES: [Class; 7] = [
    Class::Write,
    Class::Live,
    Class::Return,
    Class::SignIn,
    Class::Recheck,
    Class::Read,
    Class::Bulk,
];

/// Open work, to be given back to [`Scheduler::ended`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Permit {
    class: Class,
    reader: Option<Reader>,
    pub began_ms: u64,
}

/// What open work came to.
pub(crate) enum Yield {
    Saved,
    Page(usize),
    Other,
}

#[derive(Debug)]
struct Queue<T> {
    /// Each with when it came.
    waiting: VecDeque<(u64, Option<Reader>, T)>,
    open: usize,
    /// The mean of about the last 16 pages.
    usual_bytes: usize,
}

/// What has happened since the window was last set.
#[derive(Debug, Default)]
struct Period {
    began_ms: u64,
    /// The node's [`Load::ended`] by then.
    ended: usize,
    least_open: usize,
    saved: u64,
    saving_ms: u64,
    has_quick_save: bool,
}

/// `T` is a piece of work.
#[derive(Debug)]
pub(crate) struct Scheduler<T> {
    queues: [Queue<T>; CLASSES.len()],
    readers: Readers<T>,
    /// Reads of closed connections, which end without having started.
    abandoned: Vec<T>,
    most_open: usize,
    /// What the node's other workers have taken on.
    pub others: Load,
    ended: usize,
    period: Period,
    window: usize,
    floor: usize,
    budget_bytes: usize,
    /// The least that saving a message has taken, as the mean of a period.
    best_us: u64,
    pub are_all_saves_slow: bool,
    /// With a budget of less than a page, bulk work rests between pages.
    rest_until_ms: u64,
}

impl<T> Scheduler<T> {
    pub fn new(most_open: usize) -> Self {
        Self {
            queues: CLASSES.map(|_| Queue { waiting: VecDeque::new(), open: 0, usual_bytes: 0 }),
            readers: Readers::new(),
            abandoned: Vec::new(),
            most_open,
            others: Load::default(),
            ended: 0,
            period: Period::default(),
            window: FIRST_FLOOR.min(most_open),
            floor: FIRST_FLOOR,
            budget_bytes: MOST_BYTES,
            best_us: u64::MAX,
            are_all_saves_slow: false,
            rest_until_ms: 0,
        }
    }

    pub fn open(&self) -> usize {
        self.queues.iter().map(|queue| queue.open).sum()
    }

    pub fn open_live(&self) -> usize {
        self.queues[Class::Write as usize].open + self.queues[Class::Live as usize].open
    }

    /// The fewest returning devices to serve at once. Each asks many shards, outside the window.
    pub fn least_turns(&self) -> usize {
        (self.open_live() / 2).min(self.own_window() / 8)
    }

    /// This worker's part of the window, by its part of the open work.
    fn own_window(&self) -> usize {
        self.window * self.load().open_in_window / self.open_in_window().max(1)
    }

    pub fn load(&self) -> Load {
        let (open, waiting, ended) = (self.open(), self.waiting(), self.ended);
        let open_in_window = self.open_in_window() - self.others.open_in_window;
        let writes = self.queues[Class::Write as usize].open;
        Load { open, open_in_window, writes, waiting, ended, ..Load::default() }
    }

    /// On all workers.
    fn open_in_window(&self) -> usize {
        self.open() - self.queues[Class::Return as usize].open + self.others.open_in_window
    }

    pub fn waiting(&self) -> usize {
        self.queues.iter().map(|queue| queue.waiting.len()).sum::<usize>() + self.readers.held()
    }

    /// Other calls mostly prepare sends, so they never keep messages from half of the window.
    pub fn is_full(&self) -> bool {
        let open = self.open_in_window();
        let writes = self.queues[Class::Write as usize].open + self.others.writes;
        open >= self.most_open || open >= self.window && writes >= self.window / 2
    }

    /// How often a sender must have been refused to be let in now. The most senior may fill half a window more.
    pub fn excess(&self) -> u8 {
        let open = self.open_in_window();
        let steps =
            open.saturating_sub(self.window) * 2 * usize::from(MOST_SENIORITY) / self.window.max(1);
        match self.is_full() {
            false => 0,
            true if open >= self.most_open => u8::MAX,
            true => (1 + steps).try_into().unwrap_or(u8::MAX),
        }
    }

    /// Whether there is room for work that can be done without. That ends before anything else waits.
    pub fn has_time_to_spare(&self) -> bool {
        self.open_in_window() < self.window / 3
    }

    /// How many further roles may be asked for that no call waits for.
    pub fn room_for_rechecks(&self) -> usize {
        let Queue { waiting, open, .. } = &self.queues[Class::Recheck as usize];
        MOST_RECHECKS.saturating_sub(waiting.len() + open)
    }

    /// Whether to take a new call that begins with work of this class.
    /// A refused call comes back, so a queue takes all that it has the memory for.
    pub fn admits(&self, class: Class) -> bool {
        match class {
            // Messages that got past the load_shedder have been paid for, and refusing one would void the
            // rest of its chain.
            Class::Write => !self.is_full() || self.admits(Class::Live),
            Class::Live => self.open_in_window() < self.most_open.min(2 * self.window),
            Class::Read | Class::Bulk => self.waiting() + self.others.waiting < 4 * self.most_open,
            // Reads are counted apart, so that a flood of them keeps no one from signing in.
            _ => self.queues[class as usize].waiting.len() < 4 * self.most_open,
        }
    }

    fn stood_ms(&self, class: Class, now_ms: u64) -> u64 {
        self.queues[class as usize].waiting.front().map_or(0, |(came_ms, ..)| now_ms - came_ms)
    }

    /// Queues work, which [`Scheduler::next`] gives back when it may start.
    pub fn join(&mut self, class: Class, now_ms: u64, work: T) {
        self.queues[class as usize].waiting.push_back((now_ms, None, work));
    }

    /// The same for a page, whose class depends on its reader. False if it is refused.
    pub fn join_read(&mut self, reader: Reader, now_ms: u64, work: T) -> bool {
        let is_admitted = self.admits(Class::Read);
        if is_admitted {
            self.readers.hold(reader, now_ms, work);
            self.release(reader, now_ms);
        }
        is_admitted
    }

    fn release(&mut self, reader: Reader, now_ms: u64) {
        let is_bulk_moving = self.stood_ms(Class::Bulk, now_ms) < SLACK_MS;
        while let Some((class, work)) = self.readers.release(reader, is_bulk_moving) {
            self.queues[class as usize].waiting.push_back((now_ms, Some(reader), work));
        }
    }

    /// Nobody is left to answer on this connection, so its reads need not start.
    pub fn forget(&mut self, conn: ConnId) {
        self.abandoned.extend(self.readers.forget(conn));
    }

    /// The next work that may start.
    pub fn next(&mut self, now_ms: u64) -> Option<(Permit, T)> {
        loop {
            let class = CLASSES.into_iter().find(|class| self.may_start(*class, now_ms))?;
            let queue = &mut self.queues[class as usize];
            let (_, reader, work) = queue.waiting.pop_front()?;
            if reader.is_none_or(|reader| self.readers.knows(reader)) {
                queue.open += 1;
                return Some((Permit { class, reader, began_ms: now_ms }, work));
            }
            self.abandoned.push(work);
        }
    }

    fn may_start(&self, class: Class, now_ms: u64) -> bool {
        let Queue { waiting, open, usual_bytes } = &self.queues[class as usize];
        let budget_bytes = match class {
            Class::Write | Class::Live | Class::Return => return !waiting.is_empty(),
            Class::Bulk if now_ms < self.rest_until_ms => 0,
            Class::Bulk => self.budget_bytes,
            _ => MOST_BYTES,
        };
        !waiting.is_empty()
            && open * usual_bytes < budget_bytes
            && (self.open_in_window() < self.window / 2 || *open < self.share(class))
    }

    /// A device can't send before it has signed in and read what it lacks. With less than this,
    /// those who have would keep the window full, and all others out.
    fn share(&self, class: Class) -> usize {
        let least = self.window.div_ceil(SHARES);
        match class {
            Class::SignIn | Class::Recheck | Class::Read => {
                (self.open_live() / 2).min(self.own_window() / 4).max(least)
            }
            _ => least,
        }
    }

    /// Takes out a read whose connection has closed, if there is one.
    pub fn next_abandoned(&mut self) -> Option<T> {
        self.abandoned.pop()
    }

    /// Takes out work that has queued for too long, if there is any.
    pub fn next_overdue(&mut self, now_ms: u64) -> Option<T> {
        let class =
            CLASSES.into_iter().find(|class| self.stood_ms(*class, now_ms) >= OVERDUE_MS)?;
        let (_, reader, work) = self.queues[class as usize].waiting.pop_front()?;
        reader.into_iter().for_each(|reader| self.note_read(reader, now_ms, 0));
        Some(work)
    }

    pub fn ended(&mut self, permit: Permit, now_ms: u64, yielded: Yield) {
        let (queue, took_ms) = (&mut self.queues[permit.class as usize], now_ms - permit.began_ms);
        queue.open -= 1;
        self.ended += usize::from(permit.class != Class::Return);
        let mut bytes = 0;
        match yielded {
            Yield::Saved => {
                self.period.saved += 1;
                self.period.saving_ms += took_ms;
                self.period.has_quick_save |= took_ms < SLOW_SAVE_MS;
            }
            Yield::Page(page_bytes) => {
                bytes = page_bytes;
                queue.usual_bytes = (queue.usual_bytes * 15 + bytes) / 16;
                let excess = bytes.saturating_sub(self.budget_bytes);
                let rest_ms = took_ms * excess as u64 / self.budget_bytes as u64;
                self.rest_until_ms =
                    (self.rest_until_ms.max(now_ms) + rest_ms).min(now_ms + PERIOD_MS);
            }
            Yield::Other => {}
        }
        permit.reader.into_iter().for_each(|reader| self.note_read(reader, now_ms, bytes));
    }

    fn note_read(&mut self, reader: Reader, now_ms: u64, bytes: usize) {
        self.readers.note_ended(reader, now_ms, bytes);
        self.release(reader, now_ms);
    }

    /// Sets the window and the budget, once a period has passed.
    pub fn advance(&mut self, now_ms: u64) {
        let open = self.open_in_window();
        self.period.least_open = self.period.least_open.min(open);
        let passed_ms = now_ms.saturating_sub(self.period.began_ms);
        if passed_ms < PERIOD_MS {
            return;
        }
        let ever = self.ended + self.others.ended;
        let next = Period { began_ms: now_ms, ended: ever, least_open: open, ..Period::default() };
        let Period { ended, least_open, saved, saving_ms, has_quick_save, .. } =
            std::mem::replace(&mut self.period, next);
        self.are_all_saves_slow =
            !has_quick_save && self.queues[Class::Write as usize].open >= FEW_MESSAGES as usize;

        let ended = ((ever - ended) as u64 * PERIOD_MS / passed_ms) as usize;
        let floor = if least_open > ended { self.floor * 3 / 4 } else { self.floor * 9 / 8 };
        self.floor = floor.clamp(LAST_FLOOR, FIRST_FLOOR);
        self.window = ended.max(self.floor).min(self.most_open);

        // No node knows whether a link, a disk or a CPU runs out first, so it watches the result,
        // as LEDBAT does.
        let mut bytes = self.budget_bytes / 8 * 9;
        if saved >= FEW_MESSAGES {
            let mean_us = saving_ms * 1_000 / saved;
            self.best_us = self.best_us.saturating_add(CREEP_US).min(mean_us);
            let target_us = 2 * self.best_us + SLACK_MS * 1_000;
            if mean_us > target_us {
                bytes = (self.budget_bytes as u64 * target_us / (2 * mean_us)) as usize;
            }
        }
        self.budget_bytes = bytes.clamp(LEAST_BYTES, MOST_BYTES);
        self.readers.sweep(now_ms);
    }
}
