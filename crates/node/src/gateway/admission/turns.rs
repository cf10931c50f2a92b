//! Returning devices take turns: a few are caught up at once, and the rest wait in line.
//!
//! A wait costs nothing, where a refusal would bring the call back. The number of places follows how
//! promptly turns end. So it settles where a node's queues are short, whatever it is short of.

use std::collections::{BTreeMap, VecDeque};

/// A turn that ends within this time shows room for more, and one that does not shows too many.
const PROMPT_MS: u64 = 500;
/// With processor time to spare, it has this many times as long. It then mostly waits for the
/// slowest node or for a failover, and fewer places would not hasten those.
const HEADROOM_TIMES: u64 = 3;
/// Between distant nodes a turn takes up to five round trips with no load at all, so it has this many.
const PROMPT_TRIPS: u64 = 6;
/// A turn that takes this many times as long is waiting for a shard that is down, and gives its place up.
const STUCK_TIMES: u64 = 4;
/// A node that has had no line has this many places beyond twice those that it uses.
const SPARE_PLACES: usize = 8;
/// Or beyond this many times those, if it has time to spare.
const HEADROOM_PLACES: usize = 6;
/// Past this many, its own spare time counts for nothing, since other nodes do most of a turn's work.
const MOST_EAGER_PLACES: usize = 192;
const LEAST_PLACES: usize = 4;
/// A device is told that it waits just before it would begin to doubt the node.
const TELL_AFTER_MS: u64 = 700;

/// A place that is taken, to be given back to [`Turns::end`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Turn(u64);

/// `T` is a call.
#[derive(Debug)]
pub(crate) struct Turns<T> {
    /// Each with when it came. The first `told` know that they wait.
    line: VecDeque<(u64, T)>,
    told: usize,
    /// Those that have waited once already, and go first.
    again: VecDeque<T>,
    /// When each turn under way began, by number. Those up to `last_late` have been counted as late.
    open: BTreeMap<u64, u64>,
    last: u64,
    last_late: u64,
    /// Twice the number of places, since each turn adds or takes away half of one.
    halves: usize,
    /// They grow with the live calls that are open, so that those can't starve the line.
    least_places: usize,
    prompt_ms: u64,
    /// Each worker has a line and places of its own, and may borrow those that the others don't use.
    workers: usize,
    pub spare_elsewhere: usize,
    /// Whether the node has processor time to spare. A line then doubles the places with each round of turns.
    pub has_headroom: bool,
}

impl<T> Turns<T> {
    pub fn new(workers: usize) -> Self {
        Self {
            line: VecDeque::new(),
            told: 0,
            again: VecDeque::new(),
            open: BTreeMap::new(),
            last: 0,
            last_late: 0,
            halves: 2 * SPARE_PLACES.div_ceil(workers),
            least_places: LEAST_PLACES.div_ceil(workers),
            workers,
            spare_elsewhere: 0,
            has_headroom: false,
            prompt_ms: PROMPT_MS,
        }
    }

    pub fn waiting(&self) -> usize {
        self.again.len() + self.line.len()
    }

    pub fn open(&self) -> usize {
        self.open.len()
    }

    pub fn places(&self) -> usize {
        self.least_places.max(self.halves / 2)
    }

    fn share(&self, places: usize) -> usize {
        places.div_ceil(self.workers)
    }

    fn is_eager(&self) -> bool {
        self.has_headroom && self.places().max(self.open()) < self.share(MOST_EAGER_PLACES)
    }

    fn has_place(&self) -> bool {
        self.open() < self.places() + self.spare_elsewhere
    }

    /// Whether a newcomer may begin at once.
    pub fn is_free(&self) -> bool {
        self.waiting() == 0 && self.has_place()
    }

    pub fn join(&mut self, now_ms: u64, call: T) {
        self.line.push_back((now_ms, call));
    }

    pub fn rejoin(&mut self, call: T) {
        self.again.push_back(call);
    }

    /// The first in line, if there is a place for it.
    pub fn next(&mut self) -> Option<T> {
        if let Some(call) = self.has_place().then(|| self.again.pop_front())? {
            return Some(call);
        }
        let (_, call) = self.line.pop_front()?;
        self.told = self.told.saturating_sub(1);
        Some(call)
    }

    pub fn begin(&mut self, now_ms: u64) -> Turn {
        self.last += 1;
        self.open.insert(self.last, now_ms);
        Turn(self.last)
    }

    pub fn end(&mut self, Turn(number): Turn, now_ms: u64) {
        self.count_late(now_ms);
        self.open.remove(&number);
        if number > self.last_late {
            let times = if self.is_eager() { HEADROOM_PLACES } else { 2 };
            let is_needed = !self.line.is_empty()
                || self.halves / 2 < times * self.open.len() + self.share(SPARE_PLACES);
            self.halves = if is_needed { self.halves + 1 } else { self.halves - 1 };
            self.halves += usize::from(self.is_eager() && !self.line.is_empty());
        }
    }

    fn count_late(&mut self, now_ms: u64) {
        let unjudged = self.open.range(self.last_late + 1..);
        let prompt_ms = self.prompt_ms * if self.is_eager() { HEADROOM_TIMES } else { 1 };
        for (&number, _) in unjudged.take_while(|(_, began_ms)| now_ms > **began_ms + prompt_ms) {
            (self.last_late, self.halves) =
                (number, (self.halves - 1).max(2 * self.share(LEAST_PLACES)));
        }
    }

    /// Takes the round trip to the farthest node. It counts as longer only while few turns are open,
    /// since many may themselves have filled a narrow link.
    pub fn set_distance(&mut self, trip_ms: u64, owed: usize) {
        let prompt_ms = PROMPT_MS.max(PROMPT_TRIPS * trip_ms);
        if prompt_ms < self.prompt_ms || self.open.len() <= self.share(SPARE_PLACES).max(owed) {
            self.prompt_ms = prompt_ms;
        }
    }

    /// Lets time pass, while the line is `owed` this many places.
    pub fn advance(&mut self, now_ms: u64, owed: usize) {
        // Longer turns need more places to serve as many devices a second.
        let for_distance = self.share(SPARE_PLACES) * (self.prompt_ms / PROMPT_MS - 1) as usize;
        self.least_places = owed.max(self.share(LEAST_PLACES) + for_distance);
        self.count_late(now_ms);
        let stuck_ms = STUCK_TIMES * self.prompt_ms;
        while let Some(stuck) = self.open.first_entry().filter(|it| now_ms >= it.get() + stuck_ms) {
            stuck.remove();
        }
    }

    /// Those that have waited for long enough to be told so, each once.
    pub fn take_untold(&mut self, now_ms: u64) -> impl Iterator<Item = &T> {
        let due = self.line.partition_point(|(came_ms, _)| now_ms >= came_ms + TELL_AFTER_MS);
        self.line.range(std::mem::replace(&mut self.told, due)..due).map(|(_, call)| call)
    }
}
