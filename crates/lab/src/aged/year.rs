//! When each conversation of a shard speaks, over one year.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use anyhow::Result;
use lanternpost_replica::{Preloading, Tuning};
use lanternpost_store::Shard;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, StandardNormal};

use super::writer::Conversation;

pub(super) const YEAR_MS: u64 = 365 * 24 * 3_600 * 1_000;
/// 110 billion messages a year, in 15 million conversations.
pub(super) const MEAN_MESSAGES: f64 = 7_000.0;
/// Sizes are log-normal: the median is a third of the mean, and one in a hundred is ten times it.
const SPREAD: f64 = 1.5;
const MEAN_BURST: f64 = 6.0;
/// Within a burst. It is twice the time between flushes, so most records are alone in theirs.
const MEAN_GAP_MS: f64 = 60_000.0;

/// A conversation's size, against the others'.
pub(super) fn weight(rng: &mut ChaCha8Rng) -> f64 {
    (SPREAD * rng.sample::<f64, _>(StandardNormal).min(3.0)).exp()
}

/// One shard's year, as far as it has been played.
pub(super) struct Year {
    rng: ChaCha8Rng,
    start_ms: u64,
    /// Each with the number of entries that it is to have, and has yet to get.
    pub conversations: Vec<(Conversation, u64, u64)>,
    due: BinaryHeap<Reverse<(u64, usize)>>,
    flush: u64,
}

impl Year {
    pub fn new(rng: ChaCha8Rng, start_ms: u64) -> Self {
        Self { rng, start_ms, conversations: Vec::new(), due: BinaryHeap::new(), flush: 0 }
    }

    pub fn add(&mut self, conversation: Conversation, entries: u64) {
        let at_ms = pause_ms(&mut self.rng, entries);
        self.due.push(Reverse((at_ms, self.conversations.len())));
        self.conversations.push((conversation, entries, entries));
    }

    /// Plays up to `most` entries, and says how many there were. It may end `flushes` as a node would.
    pub fn play(
        &mut self,
        replica: &mut Preloading<Shard>,
        most: usize,
        flushes: bool,
    ) -> Result<usize> {
        let flush_every_ms = Tuning::default().flush_every_ms;
        for played in 0..most {
            let Some(Reverse((at_ms, nth))) = self.due.pop() else { return Ok(played) };
            if std::mem::replace(&mut self.flush, at_ms / flush_every_ms) != self.flush && flushes {
                replica.end_flush();
            }
            let (conversation, entries, left) = &mut self.conversations[nth];
            conversation.write(replica, self.start_ms + at_ms, &mut self.rng)?;
            *left -= 1;
            let gap_ms = if self.rng.random_bool(1.0 / MEAN_BURST) {
                pause_ms(&mut self.rng, *entries)
            } else {
                (MEAN_GAP_MS * self.rng.sample::<f64, _>(Exp1)) as u64
            };
            self.due.extend((*left > 0).then_some(Reverse((at_ms + gap_ms, nth))));
        }
        Ok(most)
    }
}

/// The time between two bursts, such that `entries` take about a year.
fn pause_ms(rng: &mut ChaCha8Rng, entries: u64) -> u64 {
    let mean_ms = MEAN_BURST * YEAR_MS as f64 / entries as f64 - (MEAN_BURST - 1.0) * MEAN_GAP_MS;
    (mean_ms.max(MEAN_GAP_MS) * rng.sample::<f64, _>(Exp1)) as u64
}
