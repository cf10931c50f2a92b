//! The logs that a conversation is stored in, and how they name an author.

use lanternpost_identity::{AccountId, DeviceId, EpochId};
use serde::{Deserialize, Serialize};

/// Numbers a conversation's four history logs. It is the shard's index at the first entry.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Shelf(pub u64);

impl Shelf {
    /// The one that has `log`.
    pub fn of(log: u64) -> Self {
        Self(log >> 2)
    }

    /// A [`Record`] at every place.
    pub fn entries(self) -> u64 {
        self.0 << 2
    }

    /// A [`Control`] at the place of each entry that is not a message.
    pub fn controls(self) -> u64 {
        self.0 << 2 | 1
    }

    /// Each seal apart, so that a reader fetches only its own.
    pub fn seals(self) -> u64 {
        self.0 << 2 | 2
    }

    /// A group's facts.
    pub fn facts(self) -> u64 {
        self.0 << 2 | 3
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Author {
    pub account: AccountId,
    pub device: DeviceId,
    pub epoch: EpochId,
}
