//! Gathers the questions of what moved, so that many share one round of barriers and answers.
//!
//! Each returning device asks dozens of shards, and each question costs five packets if it is
//! served alone. No message waits for one that a crowd has not delayed already.

/// The least time between two rounds, unless this many questions wait.
const GAP_MS: u64 = 10;
const ENOUGH: usize = 64;

#[derive(Debug)]
pub(crate) struct Gather<T> {
    waiting: Vec<T>,
    next_ms: u64,
}

impl<T> Gather<T> {
    pub fn new() -> Self {
        Self { waiting: Vec::new(), next_ms: 0 }
    }

    pub fn push(&mut self, item: T) {
        self.waiting.push(item);
    }

    pub fn wake_at_ms(&self) -> Option<u64> {
        (!self.waiting.is_empty()).then_some(self.next_ms)
    }

    /// All that wait, if it is time for a round.
    pub fn take(&mut self, now_ms: u64) -> Vec<T> {
        if self.waiting.is_empty() || now_ms < self.next_ms && self.waiting.len() < ENOUGH {
            return Vec::new();
        }
        self.next_ms = now_ms + GAP_MS;
        std::mem::take(&mut self.waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_alone_goes_at_once_and_a_stream_goes_in_rounds() {
        let mut gather = Gather::new();
        let mut taken = |now_ms, count| {
            (0..count).for_each(|_| gather.push(()));
            gather.take(now_ms).len()
        };
        let rounds = [(100, 1), (101, 3), (109, 1), (110, 0), (111, ENOUGH), (500, 1)];
        assert_eq!(rounds.map(|(now_ms, count)| taken(now_ms, count)), [1, 0, 0, 4, ENOUGH, 1]);
    }
}
