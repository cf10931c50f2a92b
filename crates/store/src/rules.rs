//! The versions of the store's rules.

use lanternpost_wire::Version;

/// Which rules judge a command. A log replays under those that it was written under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rules {
    /// There are no ballots (S9).
    V3,
    V4,
    V5,
    V6,
}

impl Rules {
    pub fn of(version: Version) -> Self {
        match version {
            ..=3 => Self::V3,
            4 => Self::V4,
            5 => Self::V5,
            6.. => Self::V6,
        }
    }

    /// Whether each opening of a shard is followed by a [`Renewal`](crate::Renewal).
    pub fn renews_device_sets(self) -> bool {
        self >= Self::V6
    }

    pub fn has_ballots(self) -> bool {
        self >= Self::V4
    }
}
