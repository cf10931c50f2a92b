//! Bounds the bytes of history that are on their way to a gateway, and lets short reads pass them.
//!
//! A page's size is not known until it comes, and its range says little: ten messages can fill it.
//! So readers are judged by what they have had. One that has had little lately is given passes to
//! a quick line, one at first and more as small pages come. The rest wait in the bulk line.

use std::collections::{BTreeMap, VecDeque};

use lanternpost_wire::limits::PAGE_BYTES;

use crate::ConnId;
use crate::headroom::{Headroom, MOST_BYTES};

/// About how many pages a line's size is averaged over.
const MEMORY: usize = 16;
/// A line that is slower than this takes no one new.
const LONGEST_WAIT_MS: u64 = 2_000;
/// A read that has stood in one line for this long is refused. A device drops its link after 30 s.
const OVERDUE_MS: u64 = 10_000;
/// A reader that has had this much gets no more passes.
const LIGHT_BYTES: usize = PAGE_BYTES / 2;
/// What a reader has had is forgotten once it has asked for nothing for this long.
const IDLE_MS: u64 = 5_000;
/// The longest that the bulk line rests after a page.
const LONGEST_REST_MS: u64 = 250;

/// A connection's short reads, or its others. They are judged apart, since a device that is
/// catching up needs key records to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Reader {
    pub conn: ConnId,
    pub is_short: bool,
}

/// A page that has been asked for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Turn {
    reader: Reader,
    is_quick: bool,
    began_ms: u64,
}

#[derive(Debug, Default)]
struct Record {
    bytes: usize,
    /// Its pages that have come, and its reads that have left the bulk line or skipped it.
    ended: usize,
    begun: usize,
    /// The tickets of its reads in the bulk line.
    waiting: VecDeque<u64>,
    seen_ms: u64,
}

impl Record {
    /// It may have one page open, and another for each that has come.
    fn has_pass(&self) -> bool {
        self.bytes < LIGHT_BYTES && self.begun <= 2 * self.ended
    }
}

#[derive(Debug)]
struct Line<T> {
    /// By ticket, each with when it came.
    waiting: BTreeMap<u64, (u64, Reader, T)>,
    open: usize,
    usual_bytes: usize,
}

impl<T> Line<T> {
    fn new() -> Self {
        Self { waiting: BTreeMap::new(), open: 0, usual_bytes: 0 }
    }

    fn is_moving(&self, now_ms: u64, most: usize) -> bool {
        let first = self.waiting.values().next();
        self.waiting.len() < most
            && first.is_none_or(|(came_ms, ..)| now_ms < came_ms + LONGEST_WAIT_MS)
    }

    fn next(&mut self, most_bytes: usize) -> Option<(Reader, T)> {
        let has_room = self.open * self.usual_bytes < most_bytes;
        let (_, reader, item) = self.waiting.first_entry().filter(|_| has_room)?.remove();
        self.open += 1;
        Some((reader, item))
    }

    fn next_overdue(&mut self, now_ms: u64) -> Option<(Reader, T)> {
        let first = self.waiting.first_entry().filter(|it| now_ms >= it.get().0 + OVERDUE_MS)?;
        let (_, reader, item) = first.remove();
        Some((reader, item))
    }
}

#[derive(Debug)]
pub(crate) struct Pages<T> {
    quick: Line<T>,
    bulk: Line<T>,
    records: BTreeMap<Reader, Record>,
    last_ticket: u64,
    pub headroom: Headroom,
    /// With headroom for less than a page, the bulk line rests between pages.
    rest_until_ms: u64,
}

impl<T> Pages<T> {
    pub fn new() -> Self {
        Self {
            quick: Line::new(),
            bulk: Line::new(),
            records: BTreeMap::new(),
            last_ticket: 0,
            headroom: Headroom::default(),
            rest_until_ms: 0,
        }
    }

    /// False if its line has `most` in it, or is too slow.
    pub fn join(&mut self, now_ms: u64, reader: Reader, item: T, most: usize) -> bool {
        let record = self.records.entry(reader).or_default();
        record.seen_ms = now_ms;
        let has_pass = record.has_pass() && record.waiting.is_empty();
        // One that waits for a pass need not mind how slow the bulk line is.
        let line = if record.bytes < LIGHT_BYTES { &self.quick } else { &self.bulk };
        if !line.is_moving(now_ms, most) || !has_pass && self.bulk.waiting.len() >= most {
            return false;
        }
        self.last_ticket += 1;
        let line = if has_pass {
            record.begun += 1;
            &mut self.quick
        } else {
            record.waiting.push_back(self.last_ticket);
            &mut self.bulk
        };
        line.waiting.insert(self.last_ticket, (now_ms, reader, item));
        true
    }

    /// The next to ask for, if there is room for it and fewer than `most` are open.
    pub fn next(&mut self, now_ms: u64, most: usize) -> Option<(Turn, T)> {
        self.headroom.advance(now_ms);
        if self.quick.open + self.bulk.open >= most {
            return None;
        }
        if let Some((reader, item)) = self.quick.next(MOST_BYTES) {
            return Some((Turn { reader, is_quick: true, began_ms: now_ms }, item));
        }
        let most_bytes = if now_ms < self.rest_until_ms { 0 } else { self.headroom.bytes() };
        let (reader, item) = self.bulk.next(most_bytes)?;
        let record = self.records.entry(reader).or_default();
        record.waiting.pop_front();
        record.begun += 1;
        Some((Turn { reader, is_quick: false, began_ms: now_ms }, item))
    }

    /// Takes out a read that has waited too long, if there is one.
    pub fn next_overdue(&mut self, now_ms: u64) -> Option<T> {
        if let Some((reader, item)) = self.quick.next_overdue(now_ms) {
            self.records.entry(reader).and_modify(|record| record.begun -= 1);
            return Some(item);
        }
        let (reader, item) = self.bulk.next_overdue(now_ms)?;
        self.records.entry(reader).or_default().waiting.pop_front();
        Some(item)
    }

    /// A page has come, or has failed with no bytes.
    pub fn ended(&mut self, now_ms: u64, turn: Turn, bytes: usize) {
        let line = if turn.is_quick { &mut self.quick } else { &mut self.bulk };
        line.open -= 1;
        if bytes > 0 {
            line.usual_bytes = (line.usual_bytes * (MEMORY - 1) + bytes) / MEMORY;
        }
        let headroom = self.headroom.bytes();
        if bytes > headroom {
            let rest_ms = (now_ms - turn.began_ms) * (bytes - headroom) as u64 / headroom as u64;
            self.rest_until_ms =
                (self.rest_until_ms.max(now_ms) + rest_ms).min(now_ms + LONGEST_REST_MS);
        }
        let record = self.records.entry(turn.reader).or_default();
        record.bytes = record.bytes.saturating_add(bytes);
        (record.ended, record.seen_ms) = (record.ended + 1, now_ms);
        while record.has_pass()
            && let Some(ticket) = record.waiting.pop_front()
        {
            record.begun += 1;
            let read = self.bulk.waiting.remove(&ticket);
            self.quick
                .waiting
                .extend(read.map(|(_, reader, item)| (ticket, (now_ms, reader, item))));
        }
    }

    pub fn sweep(&mut self, now_ms: u64) {
        self.records.retain(|_, it| {
            now_ms < it.seen_ms + IDLE_MS || it.begun > it.ended || !it.waiting.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLEEPER: Reader = Reader { conn: 1, is_short: false };
    const OTHER: Reader = Reader { conn: 2, is_short: false };

    fn join(pages: &mut Pages<ConnId>, now_ms: u64, reader: Reader, count: usize) -> usize {
        (0..count).filter(|_| pages.join(now_ms, reader, reader.conn, 1_000)).count()
    }

    fn open_all(pages: &mut Pages<ConnId>, now_ms: u64) -> Vec<Turn> {
        std::iter::from_fn(|| pages.next(now_ms, usize::MAX)).map(|(turn, _)| turn).collect()
    }

    /// The sleeper has had 200 pages of this size, and has asked for 800 more.
    fn busy(bytes: usize) -> (Pages<ConnId>, Vec<Turn>) {
        let mut pages = Pages::new();
        assert_eq!(join(&mut pages, 0, SLEEPER, 1_000), 1_000);
        for _ in 0..200 {
            let (turn, _) = pages.next(0, usize::MAX).unwrap();
            pages.ended(0, turn, bytes);
        }
        let open = open_all(&mut pages, 0);
        (pages, open)
    }

    #[test]
    fn few_large_pages_are_open_at_once_and_many_small_ones() {
        let open_after = |bytes| {
            let (mut pages, open) = busy(bytes);
            (open.len(), [1_999, 2_000].map(|now_ms| join(&mut pages, now_ms, SLEEPER, 1)))
        };
        assert_eq!(open_after(600_000), (7, [1, 0]));
        assert_eq!(open_after(2_000), (800, [1, 1]));
    }

    #[test]
    fn a_reader_passes_a_standing_line_for_as_long_as_its_pages_are_small() {
        let (mut pages, _) = busy(600_000);
        assert_eq!(join(&mut pages, 3_000, OTHER, 20), 20);
        let mut let_through = |bytes| {
            let open = open_all(&mut pages, 3_000);
            assert!(open.iter().all(|turn| turn.reader == OTHER));
            open.iter().for_each(|turn| pages.ended(3_000, *turn, bytes));
            open.len()
        };
        assert_eq!([900, 900, 600_000, 900].map(&mut let_through), [1, 2, 4, 0]);
    }

    #[test]
    fn a_device_that_is_catching_up_gets_its_key_records_at_once() {
        let (mut pages, _) = busy(600_000);
        assert_eq!(join(&mut pages, 3_000, Reader { is_short: true, ..SLEEPER }, 1), 1);
        assert_eq!(open_all(&mut pages, 3_000).len(), 1);
    }

    #[test]
    fn slow_messages_space_pages_out_but_never_stop_them() {
        let (mut pages, open) = busy(600_000);
        for spell in 1..=20 {
            (0..10).for_each(|_| pages.headroom.note_saved(if spell == 1 { 5 } else { 500 }));
            pages.headroom.advance(spell * 100);
        }
        open.into_iter().for_each(|turn| pages.ended(2_000, turn, 600_000));
        assert_eq!([2_249, 2_250].map(|now_ms| open_all(&mut pages, now_ms).len()), [0, 1]);
    }

    #[test]
    fn overdue_reads_leave_both_lines_and_nothing_behind() {
        let mut pages = Pages::new();
        assert_eq!(join(&mut pages, 0, OTHER, 3), 3);
        let overdue = |now_ms| std::iter::from_fn(|| pages.next_overdue(now_ms)).count();
        assert_eq!([OVERDUE_MS - 1, OVERDUE_MS].map(overdue), [0, 3]);
        pages.sweep(OVERDUE_MS);
        assert!(pages.records.is_empty() && open_all(&mut pages, OVERDUE_MS).is_empty());
    }

    #[test]
    fn a_reader_is_forgotten_once_it_has_nothing_open() {
        let mut pages = Pages::new();
        join(&mut pages, 0, OTHER, 1);
        let open = open_all(&mut pages, 0);
        pages.sweep(IDLE_MS);
        assert_eq!(pages.records.len(), 1);
        pages.ended(IDLE_MS, open[0], 10);
        pages.sweep(2 * IDLE_MS);
        assert!(pages.records.is_empty());
    }
}
