//! Incarnations: the stretches of a node's life in which it provably forgot nothing.
//!
//! A process that finds all of the last one's writes on its disk goes on with the same incarnation, as
//! if that one had only paused. Any other begins a new one. Every node stores the latest incarnation
//! of every other, passes that on ahead of all else it says, and ignores earlier ones. So of two
//! processes with one name, the earlier is fenced off by the time the later may vote.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The tag of no process. It stands for "every incarnation of this number is over".
const ENDED: u32 = u32::MAX;
const ANY_DISK: u32 = u32::MAX;
/// Incarnations on different disks took one number. That shows neither disk to be old.
const SEVERAL_DISKS: u32 = ANY_DISK - 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Incarnation {
    #[n(0)]
    pub number: u64,
    /// The disk that it began on, as in [`Mark`](crate::stored::Mark).
    #[n(1)]
    pub disk: u32,
    /// Tells apart two that began from copies of one disk.
    #[n(2)]
    tag: u32,
}

impl Incarnation {
    pub(crate) fn next(self, disk: u32, random: u32) -> Self {
        Self { number: self.number + 1, disk, tag: random % ENDED }
    }

    /// Itself, with a number of at least `least`.
    pub(crate) fn raised_to(self, least: u64) -> Self {
        Self { number: self.number.max(least), ..self }
    }

    /// Ends all up to this one and up to `date`, whichever disks they had.
    pub(crate) fn given_up(self, date: u64) -> Self {
        Self { disk: ANY_DISK, ..self.raised_to(date).ended() }
    }

    /// Ends this one, and shows no disk to be old. Doing that again changes nothing.
    pub(crate) fn vacated(self) -> Self {
        match self.disk {
            SEVERAL_DISKS | ANY_DISK => self,
            _ => Self { number: self.number + 1, disk: SEVERAL_DISKS, tag: ENDED },
        }
    }

    pub(crate) fn is_of_disk(self, disk: u32) -> bool {
        [disk, ANY_DISK].contains(&self.disk)
    }

    pub(crate) fn ended(self) -> Self {
        Self { tag: ENDED, ..self }
    }

    /// The later of two. Two that share a number end each other.
    pub(crate) fn latest(self, other: Self) -> Self {
        let later = std::cmp::max_by_key(self, other, |it| (it.number, it.disk));
        if self.number != other.number || self == other {
            return later;
        }
        let disk = if self.disk == other.disk { self.disk } else { later.disk.max(SEVERAL_DISKS) };
        Self { disk, ..later.ended() }
    }
}

/// The latest incarnation of each node.
pub(crate) type IncarnationTable = BTreeMap<NodeId, Incarnation>;

/// What a node stores of incarnations.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Incarnations {
    pub own: Incarnation,
    /// The disk is known to lack writes that were made before the incarnation of this number.
    pub old_before: u64,
    pub others: IncarnationTable,
}

impl Incarnations {
    /// Takes in news of another node, and says whether it was news.
    pub(crate) fn learn(&mut self, node: NodeId, heard: Incarnation) -> bool {
        let latest = self.others.get(&node).map_or(heard, |known| known.latest(heard));
        self.others.insert(node, latest) != Some(latest)
    }
}
