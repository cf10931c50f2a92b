//! What an operator and a node say to each other: a line of JSON each way, in turn.

use lanternpost_replica::{Admin, ClusterMap, ShardId, ShardStatus, Status};
use serde::{Deserialize, Serialize};

/// The longest line.
pub(crate) const MAX_LINE_BYTES: u64 = 8 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Order {
    Report,
    Change(Admin),
    TrustDisk,
    /// Stops the core until `Pin`, or for a moment at most.
    Freeze,
    /// Pins the shards that the node leads for as long as the connection lasts, and lets the core go on.
    Pin,
    /// A pinned shard's chunks follow the reply.
    Export(ShardId),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Report(Box<Report>),
    Done,
    Pinned(Vec<ShardStatus>),
    Failed(String),
}

/// What a node says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The release that it runs.
    pub release: String,
    /// How long it has run.
    pub uptime_s: u64,
    /// Why devices should go elsewhere. Empty if it is ready.
    pub unready: Vec<String>,
    /// Connected devices.
    pub connections: u64,
    /// Resident memory, where the system tells.
    pub memory_bytes: u64,
    /// The most resident memory so far.
    pub peak_memory_bytes: u64,
    /// User and system time so far.
    pub cpu_s: f64,
    /// The disk space that its data takes.
    pub stored_bytes: u64,
    /// Free space on the disk of its data.
    pub disk_free_bytes: u64,
    /// Its replicas and peers.
    pub status: Status,
    /// The newest map that it has heard of.
    pub map: Option<ClusterMap>,
}
