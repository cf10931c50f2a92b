//! A time that no wall clock can move.

use std::num::NonZeroU32;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// How long some node or other of a cluster has been running, by steady clocks. It orders events
/// although dates are wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Uptime {
    /// Names the moment from which it counts. There is a new one after all nodes have been down.
    #[n(0)]
    pub origin: NonZeroU32,
    /// The time since then.
    #[n(1)]
    pub ms: u64,
}

impl Uptime {
    /// So much later.
    pub fn plus(self, ms: u64) -> Self {
        Self { ms: self.ms.saturating_add(ms), ..self }
    }

    /// Whether it is no earlier than `other`. `None` if they have different origins.
    pub fn has_reached(self, other: Self) -> Option<bool> {
        (self.origin == other.origin).then_some(self.ms >= other.ms)
    }
}
