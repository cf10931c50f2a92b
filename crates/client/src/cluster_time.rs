//! A moment as the cluster tells it.

use lanternpost_wire::{Head, Stored, Uptime};
use serde::{Deserialize, Serialize};

/// How far a date may lie ahead of the cluster's present through a link's delay alone.
const DELAY_MS: u64 = 5_000;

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

    /// Whether wrong clocks could have made [`has_reached`](Self::has_reached) wrong. If the cluster has been
    /// up from `other` until `now`, a moment of another uptime is earlier, and dates can only be wrong
    /// by calling it later.
    pub fn rests_on_dates(self, other: Self, now: Self) -> bool {
        let compares =
            |it: Self| it.uptime.zip(other.uptime).and_then(|(a, b)| a.has_reached(b)).is_some();
        !compares(self) && (!compares(now) || self.uptime.is_some() && self.has_reached(other))
    }

    /// Whether it is from before the restart after which the cluster has been up from `other` until `now`.
    /// Nodes that were apart can have two uptimes at once, so this overrules only a date that lies in
    /// the future, and is therefore wrong.
    pub fn is_misdated_before(self, other: Self, now: Self) -> bool {
        let (Some(own), Some(then), Some(present)) = (self.uptime, other.uptime, now.uptime) else {
            return false;
        };
        then.origin == present.origin
            && own.origin != then.origin
            && self.date_ms > now.date_ms.saturating_add(DELAY_MS)
    }

    /// So much later.
    pub fn plus(self, ms: u64) -> Self {
        Self { date_ms: self.date_ms.saturating_add(ms), uptime: self.uptime.map(|it| it.plus(ms)) }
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
