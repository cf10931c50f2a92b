//! Faults that a node of a local cluster acts out. Only a node that listens on loopback takes any.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use lanternpost_replica::NodeId;
use serde::{Deserialize, Serialize};

/// The faults in force on one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Faults {
    /// Peers from which nothing is read.
    pub deaf_to: BTreeSet<NodeId>,
    /// Whether nothing is read from devices or written to them.
    pub no_devices: bool,
    /// Added to the time of day.
    pub wall_offset_ms: i64,
    /// Added to the clock that timers run on.
    pub timer_offset_ms: u64,
}

impl Faults {
    /// A missing file means no faults.
    pub fn load(path: &Path) -> Result<Self> {
        if path.exists() { crate::files::read_json(path) } else { Ok(Self::default()) }
    }
}
