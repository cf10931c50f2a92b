//! A small set of shards, which may hold more than was put in.

use lanternpost_replica::ShardId;

const WORDS: usize = 4;

/// Shards whose numbers are 256 apart share a bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ShardSet([u64; WORDS]);

impl ShardSet {
    pub const ALL: Self = Self([u64::MAX; WORDS]);

    pub fn of(shards: impl IntoIterator<Item = ShardId>) -> Self {
        let mut words = [0; WORDS];
        shards.into_iter().for_each(|it| words[usize::from(it) / 64 % WORDS] |= 1 << (it % 64));
        Self(words)
    }

    pub fn with(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] | other.0[at]))
    }

    /// Those of a cluster with `count` shards, in order.
    pub fn below(self, count: ShardId) -> impl Iterator<Item = ShardId> {
        (0..count).filter(move |it| self.0[usize::from(*it) / 64 % WORDS] & 1 << (it % 64) != 0)
    }

    pub fn meets(self, other: Self) -> bool {
        self.0.iter().zip(other.0).any(|(own, other)| own & other != 0)
    }
}
