//! The right to write a shard's records.

use std::fmt;

use lanternpost_wire::{ERA_SHIFT, era_rank};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// A count, which is an era and a start within it, and a number that no other claimant draws.
///
/// Claims sort by their counts, and so do their names.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
pub struct Claim {
    #[n(0)]
    era_rank: u64,
    #[n(1)]
    start: u64,
    #[n(2)]
    nonce: u64,
}

impl Claim {
    /// A claim of `era` at the Unix time `now_ms`, above `highest` unless that is of a later era.
    ///
    /// Nothing rests on the time. It only keeps a claim that old disks have forgotten, and that is
    /// still on its way, from stopping this one.
    pub fn above(highest: Option<Self>, era: u64, now_ms: u64, nonce: u64) -> Self {
        let era_rank = era_rank(era);
        let last = highest.filter(|it| it.era_rank == era_rank);
        Self { era_rank, start: last.map_or(0, |it| it.start.saturating_add(1)).max(now_ms), nonce }
    }

    /// The highest in the answer to [`crate::Chain::list_claims`].
    pub fn highest(reply: &crate::Reply) -> Option<Self> {
        Self::all(reply).max()
    }

    /// All those in that answer.
    pub fn all(reply: &crate::Reply) -> impl Iterator<Item = Self> {
        reply.names().into_iter().flatten().filter_map(Self::parse)
    }

    /// The era in which it was made.
    pub fn era(self) -> u64 {
        self.era_rank.rotate_left(ERA_SHIFT)
    }

    /// A name by which the highest claim sorts first.
    pub fn reversed(self) -> String {
        Self { era_rank: !self.era_rank, start: !self.start, nonce: !self.nonce }.to_string()
    }

    pub(crate) fn count(self) -> (u64, u64) {
        (self.era_rank, self.start)
    }

    /// What sorts just before the name of every claim with this count.
    pub(crate) fn count_name(self) -> String {
        format!("{:016x}-{:016x}", self.era_rank, self.start)
    }

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let mut parts = name.split('-').map(|it| u64::from_str_radix(it, 16).ok());
        let claim = Self { era_rank: parts.next()??, start: parts.next()??, nonce: parts.next()?? };
        (claim.to_string() == name).then_some(claim)
    }
}

impl fmt::Display for Claim {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{:016x}", self.count_name(), self.nonce)
    }
}
