//! Seeded random choices.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::workload::Dist;

/// The schedule's generator. Its output is the same on every platform.
pub type Rng = ChaCha8Rng;

/// Draws before a filtered choice gives up on luck and lists what is eligible.
const LUCKY_TRIES: usize = 64;

/// Picks an item in proportion to its weight.
pub fn weighted<T>(rng: &mut Rng, items: impl Iterator<Item = (T, f64)> + Clone) -> Option<T> {
    let mut left = rng.random::<f64>() * items.clone().map(|(_, weight)| weight).sum::<f64>();
    let mut last = None;
    for (item, weight) in items.filter(|&(_, weight)| weight > 0.0) {
        last = Some(item);
        left -= weight;
        if left < 0.0 {
            break;
        }
    }
    last
}

/// Draws from a dist; an empty one gives 0.
pub fn dist(rng: &mut Rng, dist: &Dist) -> u32 {
    weighted(rng, dist.0.iter().map(|&(lo, hi, weight)| (lo..=hi, weight)))
        .map_or(0, |range| rng.random_range(range))
}

/// Picks uniformly.
pub fn one<T: Copy>(rng: &mut Rng, items: &[T]) -> Option<T> {
    (!items.is_empty()).then(|| items[rng.random_range(0..items.len())])
}

/// The gap in seconds to the next Poisson arrival.
pub fn gap_s(rng: &mut Rng, per_s: f64) -> f64 {
    if per_s > 0.0 { -(1.0 - rng.random::<f64>()).ln() / per_s } else { f64::INFINITY }
}

/// Zipf weights over list positions.
pub struct Zipf {
    exponent: f64,
    cumulative: Vec<f64>,
}

impl Zipf {
    /// Weights `(i + 1)^-exponent`.
    pub fn new(exponent: f64) -> Self {
        Self { exponent, cumulative: Vec::new() }
    }

    fn weight(&self, index: usize) -> f64 {
        ((index + 1) as f64).powf(-self.exponent)
    }

    /// Picks among the eligible positions below `len`.
    pub fn pick(
        &mut self,
        rng: &mut Rng,
        len: usize,
        eligible: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        while self.cumulative.len() < len {
            self.cumulative
                .push(self.cumulative.last().unwrap_or(&0.0) + self.weight(self.cumulative.len()));
        }
        let table = &self.cumulative[..len];
        let total = *table.last()?;
        for _ in 0..LUCKY_TRIES {
            let point = rng.random::<f64>() * total;
            let index = table.partition_point(|&sum| sum <= point).min(len - 1);
            if eligible(index) {
                return Some(index);
            }
        }
        weighted(
            rng,
            (0..len).filter(|&index| eligible(index)).map(|index| (index, self.weight(index))),
        )
    }
}

/// A set of numbers with constant-time insertion, removal and uniform choice.
#[derive(Default)]
pub struct Pool {
    items: Vec<u32>,
    positions: Vec<Option<usize>>,
}

impl Pool {
    /// The members, in an order that depends only on the calls made so far.
    pub fn items(&self) -> &[u32] {
        &self.items
    }

    /// Adds or removes `item`.
    pub fn set(&mut self, item: u32, member: bool) {
        let slot = item as usize;
        if self.positions.len() <= slot {
            self.positions.resize(slot + 1, None);
        }
        match (self.positions[slot], member) {
            (None, true) => {
                self.positions[slot] = Some(self.items.len());
                self.items.push(item);
            }
            (Some(position), false) => {
                self.items.swap_remove(position);
                self.positions[slot] = None;
                if let Some(&moved) = self.items.get(position) {
                    self.positions[moved as usize] = Some(position);
                }
            }
            _ => {}
        }
    }
}
