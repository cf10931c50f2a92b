//! Many Raft groups on one node, sharing one write-ahead log and one link to each peer.
//!
//! [`Host`] does no writing, opens no socket and reads no clock. Its driver feeds it frames, finished
//! [`Job`]s and the time, calls [`Host::advance`], and carries out the [`Event`]s that result. What
//! the shards hold is up to a [`Machine`].

mod api;
mod backup;
mod config;
mod context;
mod disk;
mod frame;
mod group;
mod host;
mod incarnation;
mod job;
mod kv;
mod links;
mod map;
mod migrate;
mod outside;
mod patience;
mod placement;
mod preload;
mod speed;
mod status;
mod stored;
mod transfer;

/// Ways in for the fuzz targets. Each check panics on a broken rule, and says whether the input parsed.
#[cfg(feature = "fuzzing")]
pub mod fuzzing {
    pub use crate::disk::fuzzing::{check_history, history_seeds};
    pub use crate::host::fuzzing::{check_peers, peers_seeds};
}

pub use api::{Event, Fate, Liveness, Machine, NodeId, Priority, Refusal, ShardId, Token, Version};
pub use backup::{Chunks, Commit, Entries, Export, INDEX_ERA_SHIFT, Inventory, LogRead, Restore};
pub use config::{Config, Tuning};
pub use disk::{Disk, DiskError, MemoryDisk, sync_path};
pub use host::{Confirmed, DiskProbe, Host, Terms};
pub use job::{Done, Job, Lane};
pub use kv::{History, HistoryError, Kv, Load, Loaded};
pub use map::{Admin, AdminError, ClusterMap, Member, NodeInfo, NodeState};
pub use outside::{Counter, OpenError, Outside};
pub use preload::{Preload, Preloading};
pub use speed::{Cause, Slow};
pub use status::{ReadCounts, Role, ShardStatus, Status};
pub use stored::Position;
