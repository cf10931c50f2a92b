//! Comparing a backup of any kind with the one that nodes have written to a bucket.

use futures_executor::block_on;

use super::Cut;
use super::choosing::{live_heads, rank, rank_of};
use crate::format::Head;
use crate::{Error, Objects};

/// Two backups that both keep up end within this time of each other, with a folder's whole seconds.
const ALIKE_MS: u64 = 3_000;

/// How far a backup reaches.
pub struct Extent {
    /// The latest era that it holds.
    pub era: u64,
    /// The Unix time at which it ends.
    pub at_ms: u64,
    /// Each shard's count of commands.
    pub commands: Vec<u64>,
}

impl Extent {
    /// Whether the nodes' backup in `objects` has more of some shard than a backup that keeps up may lack.
    /// Clocks that disagree can only make it say yes.
    pub fn is_outrun_in(&self, objects: &dyn Objects) -> Result<bool, Error> {
        let heads = block_on(live_heads(objects, Some(self.commands.len() as u16)))?.found;
        let is_further = |head: &Head, commands| {
            rank(head) > rank_of(self.era, commands)
                && head.stamp.at_ms.abs_diff(self.at_ms) > ALIKE_MS
        };
        let mut pairs = heads.iter().zip(&self.commands);
        Ok(pairs.any(|(head, commands)| head.iter().any(|it| is_further(it, *commands))))
    }
}

impl Cut {
    /// How far it reaches.
    pub fn extent(&self) -> Extent {
        Extent {
            era: self.eras().1,
            at_ms: self.heads.iter().map(|it| it.stamp.at_ms).max().unwrap_or(0),
            commands: self.heads.iter().map(|it| it.stamp.moment.commands).collect(),
        }
    }
}
