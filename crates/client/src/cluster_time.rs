//! A moment as the cluster tells it.

use lanternpost_wire::{Head, Stored, Uptime};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClusterTime {
    pub date_ms: u64,
    pub uptime: Option<Uptime>,
}

impl ClusterTime {
    /// Whether it is no earlier than `other`. Dates can be wrong, so they decide only if uptimes can't.
    pub fn has_reached(self, other: Self) -> bool {
        let by_uptime = self.uptime.zip(other.uptime).and_then(|(own, it)| own.has_reached(it));
        by_uptime.unwrap_or(self.date_ms >= other.date_ms)
    }

    /// Moved on, if need be, to just after `other`.
    pub fn after(self, other: Self) -> Self {
        let later = |own| other.uptime.filter(|it| it.has_reached(own) == Some(true));
        Self {
            date_ms: self.date_ms.max(other.date_ms.saturating_add(1)),
            uptime: self.uptime.map(|own| later(own).map_or(own, |it| it.plus(1))),
        }
    }
}

impl From<&Head> for ClusterTime {
    fn from(head: &Head) -> Self {
        Self { date_ms: head.at_ms, uptime: head.uptime }
    }
}

impl From<&Stored> for ClusterTime {
    fn from(stored: &Stored) -> Self {
        Self { date_ms: stored.at_ms, uptime: stored.uptime }
    }
}
