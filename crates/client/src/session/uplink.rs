//! Keeps what a device uploads to about a second of its line, so that no urgent call waits longer.
//!
//! An answer shows that all which was sent before its call has arrived. Entries and pieces of files wait
//! here while a window of them has yet to, and a long one leaves in [parts](Part), which are answered at once.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use lanternpost_wire::{Body, Call, ChatId, Part, Request, cbor, encode};

/// What a link may have on its way at first, and again after a pause. TCP allows about as much.
const FIRST_WINDOW_BYTES: usize = 16 << 10;
const LEAST_WINDOW_BYTES: usize = 4 << 10;
const PAUSE_MS: u64 = 2_000;
/// How long the window may queue on the line.
const QUEUE_MS: usize = 700;
/// Each byte that arrives widens the window by at most this many.
const GROWTH: usize = 3;
const PARTS_PER_WINDOW: usize = 8;
const LEAST_PART_BYTES: usize = 1 << 10;
/// Calls of this size, such as most texts, may pass the window by [`SHORT_ROOM_BYTES`] together.
const SHORT_BYTES: usize = 2 << 10;
const SHORT_ROOM_BYTES: usize = 48 << 10;

/// A call that may leave, and what it is for. One of the uplink's own is for nothing.
pub(super) type Released<T> = (Option<T>, Request);

/// One link's uploads. `T` says what a call is for.
pub(super) struct Uplink<T> {
    window_bytes: usize,
    /// Totals, of the calls that count.
    released_bytes: u64,
    sent_bytes: u64,
    arrived_bytes: u64,
    marks: VecDeque<Mark>,
    /// When bytes were last seen to have arrived, and the least time that this has taken.
    arrived_ms: u64,
    least_trip_ms: u64,
    waiting: VecDeque<Waiting<T>>,
    /// The frame of the first that waits and how much of it has left, once any has.
    begun: Option<(Bytes, usize)>,
    /// Whether the node answers the last call that was released without waiting for the store.
    will_hear: bool,
}

/// A call that has left, with the totals then.
struct Mark {
    id: u64,
    sent_ms: u64,
    sent_bytes: u64,
    arrived_bytes: u64,
}

struct Waiting<T> {
    tag: T,
    request: Request,
    bytes: usize,
}

impl<T> Default for Uplink<T> {
    fn default() -> Self {
        Self {
            window_bytes: FIRST_WINDOW_BYTES,
            released_bytes: 0,
            sent_bytes: 0,
            arrived_bytes: 0,
            marks: VecDeque::new(),
            arrived_ms: 0,
            least_trip_ms: u64::MAX,
            waiting: VecDeque::new(),
            begun: None,
            will_hear: false,
        }
    }
}

impl<T> Uplink<T> {
    /// Gives the call back if it may leave at once. A conversation's calls keep their order.
    pub(super) fn offer(&mut self, now_ms: u64, tag: T, request: Request) -> Option<Released<T>> {
        let Some(bytes) = weight(&request) else { return Some((Some(tag), request)) };
        if self.flying_bytes() == 0 && now_ms >= self.arrived_ms + PAUSE_MS {
            self.window_bytes = self.window_bytes.min(FIRST_WINDOW_BYTES);
        }
        let room_bytes =
            self.window_bytes + if bytes <= SHORT_BYTES { SHORT_ROOM_BYTES } else { 0 };
        let may_pass = self.flying_bytes() < room_bytes
            && bytes <= self.whole_bytes()
            && self.waiting.iter().rev().all(|it| chat_of(&it.request) != chat_of(&request));
        // A change to the account waits for no conversation's upload.
        let is_urgent = matches!(&request, Request::Submit(facts)
            if bytes <= FIRST_WINDOW_BYTES
                || !self.waiting.is_empty()
                || facts.iter().filter_map(|it| it.0.change()).any(|it| !it.removed().is_empty()));
        if may_pass || is_urgent {
            return Some(self.let_go(Some(tag), request, bytes));
        }
        self.waiting.push_back(Waiting { tag, request, bytes });
        None
    }

    /// The next call that the window has room for. Whole ones pass an upload in parts.
    pub(super) fn release(&mut self, may_split: bool) -> Option<Released<T>> {
        if self.waiting.is_empty() {
            self.waiting.shrink_to_fit();
            return None;
        }
        if self.flying_bytes() >= self.window_bytes {
            return (!std::mem::replace(&mut self.will_hear, true))
                .then_some((None, Request::Ping));
        }
        let (most_bytes, mut behind) = (self.whole_bytes(), BTreeSet::new());
        let whole = self.waiting.iter().enumerate().position(|(at, it)| {
            behind.insert(chat_of(&it.request))
                && (it.bytes <= most_bytes || !may_split)
                && (at > 0 || self.begun.is_none())
        });
        if let Some(Waiting { tag, request, bytes }) = whole.and_then(|at| self.waiting.remove(at))
        {
            return Some(self.let_go(Some(tag), request, bytes));
        }
        let first = &self.waiting[0].request;
        let (frame, offset) =
            self.begun.get_or_insert_with(|| (encode(&Call::new(0, first.clone())), 0));
        let part =
            Part::of(frame, *offset, LEAST_PART_BYTES.max(self.window_bytes / PARTS_PER_WINDOW));
        *offset += part.bytes.len();
        let last = self.begun.take_if(|_| part.is_last()).and_then(|_| self.waiting.pop_front());
        let bytes = part.bytes.len();
        Some(self.let_go(last.map(|it| it.tag), Request::Part(part), bytes))
    }

    fn let_go(&mut self, tag: Option<T>, request: Request, bytes: usize) -> Released<T> {
        self.released_bytes += bytes as u64;
        self.will_hear = tag.is_none();
        (tag, request)
    }

    /// Takes back the calls that have not wholly left and are `unwanted`. Also says whether the node has
    /// parts of one.
    pub(super) fn withdraw(&mut self, unwanted: impl Fn(&T) -> bool) -> (Vec<T>, bool) {
        if !self.holds(&unwanted) {
            return (Vec::new(), false);
        }
        let dropped = self.begun.take_if(|_| unwanted(&self.waiting[0].tag));
        let (gone, kept): (VecDeque<_>, _) =
            self.waiting.drain(..).partition(|it| unwanted(&it.tag));
        self.waiting = kept;
        (gone.into_iter().map(|it| it.tag).collect(), dropped.is_some())
    }

    /// Whether such a call has yet to leave wholly.
    pub(super) fn holds(&self, is_meant: impl Fn(&T) -> bool) -> bool {
        self.waiting.iter().any(|it| is_meant(&it.tag))
    }

    /// Notes a call that goes onto the line.
    pub(super) fn note_sent(&mut self, now_ms: u64, call: &Call) {
        let Some(bytes) = weight(&call.request).filter(|bytes| *bytes > 0) else { return };
        self.sent_bytes += bytes as u64;
        let Self { sent_bytes, arrived_bytes, .. } = *self;
        self.marks.push_back(Mark { id: call.id, sent_ms: now_ms, sent_bytes, arrived_bytes });
    }

    /// Takes the answer to the call `id`. If more waits behind the bytes that have thus arrived, it
    /// gives their number, and when the last of them left.
    pub(super) fn note_answer(&mut self, now_ms: u64, id: u64) -> Option<(usize, u64)> {
        let count = self.marks.partition_point(|it| it.id <= id);
        let mark = self.marks.drain(..count).next_back()?;
        let bytes = (mark.sent_bytes - self.arrived_bytes) as usize;
        let trip_ms = now_ms.saturating_sub(mark.sent_ms).max(1);
        (self.arrived_bytes, self.arrived_ms) = (mark.sent_bytes, now_ms);
        self.least_trip_ms = self.least_trip_ms.min(trip_ms);
        let meanwhile_bytes = mark.sent_bytes - mark.arrived_bytes;
        let fit_bytes = meanwhile_bytes * (QUEUE_MS as u64 + self.least_trip_ms) / trip_ms;
        let fit_bytes = fit_bytes.min((self.window_bytes + GROWTH * bytes) as u64) as usize;
        // While nothing waits, the line was not full, or the store was slow.
        let is_full = !self.waiting.is_empty();
        let least_bytes = if is_full { LEAST_WINDOW_BYTES } else { self.window_bytes };
        self.window_bytes = fit_bytes.max(least_bytes);
        is_full.then_some((bytes, mark.sent_ms))
    }

    /// When bytes last arrived, or zero if none wait behind them.
    pub(super) fn advanced_ms(&self) -> u64 {
        if self.waiting.is_empty() { 0 } else { self.arrived_ms }
    }

    /// Whether so much is on its way that it may take long.
    pub(super) fn is_loaded(&self) -> bool {
        self.flying_bytes() >= FIRST_WINDOW_BYTES / 2
    }

    /// Starts afresh for another link, and gives the calls that had not wholly left.
    pub(super) fn abandon(&mut self) -> impl Iterator<Item = T> + use<T> {
        std::mem::take(self).waiting.into_iter().map(|it| it.tag)
    }

    fn flying_bytes(&self) -> usize {
        (self.released_bytes - self.arrived_bytes) as usize
    }

    /// The longest call that leaves whole.
    fn whole_bytes(&self) -> usize {
        let is_slow = self.window_bytes < FIRST_WINDOW_BYTES;
        (self.window_bytes / PARTS_PER_WINDOW).max(if is_slow {
            SHORT_BYTES
        } else {
            FIRST_WINDOW_BYTES
        })
    }
}

/// The size of a call that counts against the window. A removal waits for chain ends, so they don't.
fn weight(request: &Request) -> Option<usize> {
    match request {
        Request::Append(it) if matches!(it.entry.body, Body::ChainEnd { .. }) => None,
        Request::Part(part) => Some(part.bytes.len()),
        Request::Submit(_) => Some(cbor::encoded_len(request)),
        _ => chat_of(request).map(|_| cbor::encoded_len(request)),
    }
}

/// The conversation that a call uploads something to.
fn chat_of(request: &Request) -> Option<ChatId> {
    match request {
        Request::PutPiece { chat, .. } | Request::ReturnFacts { chat, .. } => Some(*chat),
        _ => request.append().map(|it| it.entry.chat),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A line of `rate` bytes a second and a round trip of 50 ms, to a node that answers at once.
    #[derive(Default)]
    struct Line {
        uplink: Uplink<&'static str>,
        rate: u64,
        now_ms: u64,
        last_id: u64,
        free_ms: u64,
        answers: VecDeque<(u64, u64, Option<&'static str>)>,
        so_far: Vec<u8>,
        /// The longest that a call would have waited for the line.
        longest_wait_ms: u64,
        done: Vec<(&'static str, u64)>,
    }

    impl Line {
        fn offer(&mut self, tag: &'static str, chat: u8, bytes: usize) {
            let (chat, ciphertext) = (ChatId([chat; 16]), vec![7; bytes].into());
            let request =
                Request::PutPiece { chat, file: Default::default(), index: 0, ciphertext };
            self.uplink.offer(self.now_ms, tag, request).into_iter().for_each(|it| self.send(it));
        }

        fn send(&mut self, (tag, request): Released<&'static str>) {
            if let Request::Part(part) = &request {
                assert_eq!(part.join(&mut self.so_far).unwrap().is_some(), tag.is_some());
            }
            self.last_id += 1;
            let call = Call::new(self.last_id, request);
            self.uplink.note_sent(self.now_ms, &call);
            self.free_ms =
                self.free_ms.max(self.now_ms) + encode(&call).len() as u64 * 1_000 / self.rate;
            self.longest_wait_ms = self.longest_wait_ms.max(self.free_ms - self.now_ms);
            self.answers.push_back((self.free_ms + 50, call.id, tag));
        }

        fn run_until(&mut self, end_ms: u64) {
            loop {
                while let Some(it) = self.uplink.release(true) {
                    self.send(it);
                }
                let Some((at_ms, id, tag)) = self.answers.pop_front_if(|it| it.0 <= end_ms) else {
                    return self.now_ms = end_ms;
                };
                self.now_ms = at_ms;
                self.uplink.note_answer(at_ms, id);
                self.done.extend(tag.map(|tag| (tag, at_ms)));
            }
        }
    }

    #[test]
    fn an_upload_fills_any_line_and_holds_about_a_second_of_it() {
        for (rate, most_wait_ms) in
            [(6_000, 3_000), (32_000, 1_100), (1 << 20, 1_100), (50 << 20, 50)]
        {
            for (count, bytes) in [(1, 1_200_000), (120, 10_000)] {
                let mut line = Line { rate, ..Line::default() };
                (0..count).for_each(|_| line.offer("upload", 1, bytes));
                line.run_until(1_000_000);
                let least_ms = 1_200_000 * 1_000 / rate;
                assert_eq!(line.done.len(), count);
                assert!(
                    line.done[count - 1].1 <= least_ms * 11 / 10 + 250,
                    "{rate}: {:?}",
                    line.done
                );
                let most_wait_ms = most_wait_ms + (count > 1) as u64 * 10_000_000 / rate;
                assert!(line.longest_wait_ms <= most_wait_ms, "{rate}: {}", line.longest_wait_ms);
            }
        }
    }

    #[test]
    fn only_calls_of_other_conversations_pass_an_upload() {
        let mut line = Line { rate: 32_000, ..Line::default() };
        line.offer("key", 1, 1_200_000);
        line.offer("text under it", 1, 100);
        line.run_until(5_000);
        line.offer("long text", 2, 10_000);
        line.offer("text", 3, 100);
        line.run_until(7_000);
        assert_eq!(line.done.len(), 2);
        line.run_until(60_000);
        let order = Vec::from_iter(line.done.iter().map(|it| it.0));
        assert_eq!(order, ["text", "long text", "key", "text under it"]);
    }

    #[test]
    fn an_upload_that_is_withdrawn_frees_the_line() {
        let mut line = Line { rate: 32_000, ..Line::default() };
        line.offer("old key", 1, 1_200_000);
        line.offer("file", 2, 50_000);
        line.run_until(5_000);
        assert_eq!(line.uplink.withdraw(|tag| *tag == "old key"), (vec!["old key"], true));
        line.run_until(8_000);
        assert!(matches!(line.done[..], [("file", _)]));
    }
}
