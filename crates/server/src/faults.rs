//! Faults that a node of a local cluster acts out. Only a node that listens on loopback takes any.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use lanternpost_replica::NodeId;
use serde::{Deserialize, Serialize};

/// The faults in force on one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Faults {
    /// Peers from which nothing is read.
    pub deaf_to: BTreeSet<NodeId>,
    /// Whether nothing is read from devices or written to them.
    pub no_devices: bool,
    /// Added to the time of day.
    pub wall_offset_ms: i64,
    /// Added to the clock that timers run on.
    pub timer_offset_ms: u64,
    /// Whether it misses its own freezes, as a virtual machine does whose clocks are paused with it.
    pub clocks_miss_pauses: bool,
    // Only for tests: at light load these threads cost CPU and gain nothing. See
    // journal/decisions/a-hub-and-cores.md.
    /// Runs every gateway on a thread of its own, as only a busy node would.
    pub forces_gateway_threads: bool,
    /// Added to each write to the disk, those under way included. The largest value hangs the disk.
    pub disk_delay_ms: u64,
    /// Nodes that differ in this share no memory, as if on different machines. It is read at a start.
    pub machine: u32,
    // Only for tests: it shows trimming within seconds, but a store that syncs late could lose the backup. See
    // journal/decisions/keeping-a-bucket.md.
    /// Whether it folds, copies and trims its backup in a bucket every second or so. It is read at a start.
    pub hurries_bucket: bool,
    /// What befalls the frames that it sends.
    pub link: LinkFaults,
}

/// What befalls the frames that a node sends, to peers and devices alike. The default is a sound link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LinkFaults {
    /// Added to each frame's way.
    pub delay_ms: u64,
    /// The share of packets that have to be sent again.
    pub loss_share: f64,
    /// The most that the node can send in all.
    pub mbit_s: Option<f64>,
}

impl Faults {
    /// A missing file means no faults.
    pub fn load(path: &Path) -> Result<Self> {
        if path.exists() { crate::files::read_json(path) } else { Ok(Self::default()) }
    }
}
