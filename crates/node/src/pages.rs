//! Bounds the bytes of history that are on their way to a gateway.
//!
//! Pages share the links between nodes with live messages, which wait behind whatever is queued
//! there. A page's size is not known until it comes, so it is taken to be like the latest ones.

use std::collections::VecDeque;

/// Enough to keep one device reading at full speed.
const MOST_BYTES: usize = 4 << 20;
/// About how many pages the size is averaged over.
const MEMORY: usize = 16;
/// A line that is slower than this takes no one new.
const LONGEST_WAIT_MS: u64 = 2_000;

#[derive(Debug)]
pub(crate) struct Pages<T> {
    /// Each with when it came.
    line: VecDeque<(u64, T)>,
    open: usize,
    usual_bytes: usize,
}

impl<T> Pages<T> {
    pub fn new() -> Self {
        Self { line: VecDeque::new(), open: 0, usual_bytes: 0 }
    }

    /// How many have been asked for and have not come.
    pub fn open(&self) -> usize {
        self.open
    }

    /// Whether the line may be joined: it moves, and fewer than `most` are in it.
    pub fn is_moving(&self, now_ms: u64, most: usize) -> bool {
        self.line.len() < most
            && self.line.front().is_none_or(|(came_ms, _)| now_ms < came_ms + LONGEST_WAIT_MS)
    }

    pub fn join(&mut self, now_ms: u64, item: T) {
        self.line.push_back((now_ms, item));
    }

    /// The next to ask for, if there is room for it.
    pub fn next(&mut self) -> Option<T> {
        let (_, item) = self.line.pop_front_if(|_| self.open * self.usual_bytes < MOST_BYTES)?;
        self.open += 1;
        Some(item)
    }

    /// One has come, or has failed with no bytes.
    pub fn ended(&mut self, bytes: usize) {
        self.open -= 1;
        self.usual_bytes = (self.usual_bytes * (MEMORY - 1) + bytes) / MEMORY;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_large_pages_are_open_at_once_and_many_small_ones() {
        let open_after = |bytes| {
            let mut pages = Pages::new();
            (0..1_200).for_each(|_| pages.join(0, ()));
            (0..200).for_each(|_| pages.next().into_iter().for_each(|()| pages.ended(bytes)));
            while pages.next().is_some() {}
            (pages.open(), pages.is_moving(1_999, 1_000), pages.is_moving(2_000, 1_000))
        };
        assert_eq!(open_after(600_000), (7, true, false));
        assert_eq!(open_after(2_000), (1_000, true, true));
    }
}
